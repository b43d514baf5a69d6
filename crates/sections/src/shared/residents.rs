//! Samples the lines that runahead comes to, and maps those that the governor makes [residents](farside_governor::residents).
//!
//! They are ordinary mapped lines, which the cache may evict like any other. The grant only says how many there may be.

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Home, Intent, Room, Want};
use farside_governor::grants;
use farside_governor::residents::{Residents, SAMPLED_VISITS};
use parking_lot::Mutex;

use crate::governing::meter::invest;

static RESIDENTS: Mutex<Option<(Residents, Room)>> = Mutex::new(None);

/// One thread's samples that it has not handed in yet.
#[derive(Default)]
pub(crate) struct Visits {
    unsampled: usize,
    lines: Vec<usize>,
}

impl Visits {
    /// Runahead has come to a sector in a mapped line.
    #[inline]
    pub fn note(&mut self, address: usize) {
        self.unsampled += 1;
        if self.unsampled == SAMPLED_VISITS {
            self.sample(address);
        }
    }

    #[cold]
    fn sample(&mut self, address: usize) {
        self.unsampled = 0;
        self.lines.push(address / LINE_BYTES);
    }

    /// It has come to these, which are not at hand.
    pub fn note_wants(&mut self, wants: &[Want]) {
        wants.iter().for_each(|want| self.note(want.address()));
    }

    /// Hands them in if they are worth a lock, and maps a line if one has been chosen.
    pub fn hand_in(&mut self, cache: &Cache) {
        if self.lines.len() < SAMPLED_VISITS {
            return;
        }
        let Some(mut guard) = RESIDENTS.try_lock() else { return self.lines.clear() };
        let (residents, room) = guard.get_or_insert_with(|| (Residents::default(), cache.buffers.room()));
        let bytes = cache.budget_bytes();
        if self.lines.drain(..).fold(false, |_, line| residents.note(line, bytes / LINE_BYTES)) {
            let renew = |line| {
                let is_kept = cache.home(line * LINE_BYTES) == Home::Mapped;
                is_kept.then(|| cache.pager.hold(line * LINE_BYTES)).is_some()
            };
            residents.end_window(room.ask(grants::Want { bytes, stake: 1.0 }) / LINE_BYTES, renew);
        }
        // The lock is kept, so that no window ends while the line is on its way.
        if let Some(start) =
            residents.admit().map(|line| line * LINE_BYTES).filter(|&start| cache.shared.is_shared(start))
        {
            invest(|| _ = cache.pager.require(start, Intent::Read));
        }
    }
}
