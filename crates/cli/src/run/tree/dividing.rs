//! Moves the budget among the job's processes. Evicting takes time, so a child waits for its room: before it starts, and before it grows.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_governor::processes::{Claim, divide};
use farside_launch::Seat;

use super::{Program, Tree};

/// A process counts as busy for this long after it has started, or has used far memory.
const BUSY_TIME: Duration = Duration::from_secs(1);
/// What a child may take without asking: its first 8 MiB of heap, the runtime, and some code.
const START_BYTES: u64 = 24 << 20;
/// The longest wait for room. Its holder may be stopped, or unable to evict.
const ROOM_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(2);

impl Tree {
    pub(super) fn divide_budget(&mut self) {
        if self.programs.values().any(|it| it.first_members.is_none() && it.seat.share_bytes.load(SeqCst) == 0) {
            self.make_room(0);
        }
        self.set_shares(0, true);
    }

    pub(super) fn make_room_for_a_start(&mut self) {
        if self.settings.has_far_children {
            self.make_room(START_BYTES);
        }
    }

    /// Waits until every process is within its new share. After one wait in vain there is no other, until they all have been.
    fn make_room(&mut self, spare_bytes: u64) {
        let is_over = |it: &Program| {
            (1..it.seat.local_bytes.load(SeqCst)).contains(&it.seat.share_bytes.load(SeqCst)) && !it.has_ended()
        };
        let start = Instant::now();
        loop {
            self.set_shares(spare_bytes, false);
            let lacks_room = self.programs.values().any(is_over);
            if !lacks_room || self.lacks_room || start.elapsed() > ROOM_TIMEOUT {
                self.lacks_room = lacks_room;
                return;
            }
            std::thread::sleep(POLL_PERIOD);
        }
    }

    /// Leaves `spare_bytes` to nobody. A process that has no share yet waits for one, and gets it only if it `may_grow`.
    fn set_shares(&mut self, mut spare_bytes: u64, may_grow: bool) {
        let mut others_bytes = if self.settings.has_far_children { self.locals.bytes() } else { 0 };
        let (mut local_bytes, mut far, mut claims) =
            (others_bytes.min(self.locals.further_bytes()), Vec::new(), Vec::new());
        for Program { seat, activity, first_members, .. } in self.programs.values_mut() {
            let Seat { share_bytes, fixed_bytes, cached_bytes, heap_bytes, activity: count, local_bytes: size, .. } =
                seat;
            let [share_bytes, fixed_bytes, cached_bytes, heap_bytes, count, size] =
                [share_bytes, fixed_bytes, cached_bytes, heap_bytes, count, size].map(|figure| figure.load(SeqCst));
            local_bytes += size;
            if activity.0 != count || share_bytes == 0 && seat.is_far.load(SeqCst) {
                *activity = (count, Instant::now());
            }
            let is_busy = activity.1.elapsed() < BUSY_TIME;
            if first_members.is_some() {
                others_bytes += size;
                // Most children stay tiny, so they have one such allowance between them.
                spare_bytes = spare_bytes.max(if is_busy { START_BYTES.saturating_sub(size) } else { 0 });
            } else {
                let is_starved = seat.is_starved.load(SeqCst);
                claims.push(Claim { share_bytes, fixed_bytes, cached_bytes, heap_bytes, is_busy, is_starved });
                far.push(*seat);
            }
        }
        let sharing = self.census.sharing();
        others_bytes += sharing.inherited_bytes;
        let shares =
            divide(self.settings.local_memory_bytes, others_bytes + spare_bytes, sharing.repeated_bytes, &claims);
        far.iter()
            .zip(shares)
            .filter(|(seat, _)| may_grow || seat.share_bytes.load(SeqCst) > 0)
            .for_each(|(seat, bytes)| seat.share_bytes.store(bytes, SeqCst));
        if self.programs.len() > 1 || others_bytes > 0 {
            let heap_bytes = claims.iter().map(|claim| claim.heap_bytes).sum();
            let local_bytes =
                local_bytes.saturating_sub(sharing.repeated_bytes.saturating_sub(sharing.inherited_bytes));
            self.watch.note_sums(local_bytes, heap_bytes, self.commons.peak_reserved_bytes.load(SeqCst));
        }
    }
}
