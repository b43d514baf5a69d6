//! Writes that are *held* until their slab has been repaired. Whoever needs such a write's memory back can move its bytes elsewhere.
//!
//! Nothing else about the write changes. It keeps its order, and its ticket is done only when two hosts have it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Lane, LaneGuard, Ticket, index_of};

impl Ticket {
    /// If it is for a held write that still uses its caller's memory, the room that [`Self::move_held`] needs.
    pub fn held_bytes(self) -> Option<usize> {
        Some(self.slot?.held_bytes.load(Relaxed)).filter(|&bytes| bytes > 0 && !self.is_done())
    }

    /// Copies a held write's bytes to `room`, unless it has completed. Either way its caller's memory is then free.
    ///
    /// # Safety
    /// [`Self::held_bytes`] has named a size. So many bytes at `room` stay valid, and untouched by others, while `keeper` lives.
    pub unsafe fn move_held(self, room: *mut u8, keeper: Arc<dyn Send + Sync>) {
        let Some(slot) = self.slot else { return };
        let inner = &mut *slot.lane.lock().inner;
        let token = &mut inner.tokens[index_of(slot.token)];
        let held = token.held.filter(|_| !self.is_done());
        if let Some(transfer) = held.and_then(|held| inner.channel.held_transfer(token.for_store(), held)) {
            // SAFETY: as the caller promises; the token has the keeper until the write has completed.
            unsafe { transfer.move_body(room) };
            token.keeper = Some(keeper);
            slot.held_bytes.store(0, Relaxed);
        }
    }

    /// The lane of its request, unless that was done from the start.
    pub fn lane(self) -> Option<&'static Lane> {
        self.slot.map(|slot| slot.lane)
    }
}

impl LaneGuard {
    /// Marks the writes that have become held.
    pub(super) fn note_held_writes(&mut self) {
        let inner = &mut *self.inner;
        while let Some((number, held)) = inner.channel.poll_held() {
            let bytes = inner.channel.held_transfer(number, held).expect("it has just been named").body_bytes();
            let token = &mut inner.tokens[index_of(number)];
            if token.held.replace(held).is_none() {
                token.slot.held_bytes.store(bytes.max(1), Relaxed);
                self.lane.held_writes.fetch_add(1, Relaxed);
            }
        }
    }
}
