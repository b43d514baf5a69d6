//! The heaps that forked children still read. Such an *orphaned heap* outlasts its process, and the job lasts as long.
//!
//! A process lists its heap before a fork, and strikes it out when the last snapshot has been released. If the process has gone
//! by then, the job's guardian strikes it out, and the agent sees to it that the heap is freed.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

/// One for each process slot, and three times as many whose processes have gone.
const MOST: usize = 1024;

/// All zeros is its first value.
#[repr(C)]
pub struct OrphanedHeaps {
    /// Each is 0, or has the number of a heap in its low half, and its guardian's process id in the high one.
    places: [AtomicU64; MOST],
    /// What those without a process have on the lenders, counting one copy.
    pub left_bytes: AtomicU64,
    /// The process id of a guardian that has snapshots in its own memory, or 0. Those are no orphaned heaps, but die with it.
    pub rescuer: AtomicU32,
}

impl OrphanedHeaps {
    /// False if there are too many.
    pub fn add(&self, heap: u32, guardian: u32) -> bool {
        let entry = entry_of(heap, guardian);
        self.places.iter().any(|place| place.compare_exchange(0, entry, SeqCst, SeqCst).is_ok())
    }

    /// Strikes out those that are `chosen`, by their heap and their guardian.
    pub fn remove(&self, mut chosen: impl FnMut(u32, u32) -> bool) {
        for place in &self.places {
            let _ =
                place.fetch_update(SeqCst, SeqCst, |entry| halves(entry).filter(|it| chosen(it.0, it.1)).map(|_| 0));
        }
    }

    /// Names another guardian for the heaps of one that has been replaced.
    pub fn pass_on(&self, from: u32, to: u32) {
        for place in &self.places {
            let _ = place.fetch_update(SeqCst, SeqCst, |entry| {
                halves(entry).filter(|&(_, guardian)| guardian == from).map(|(heap, _)| entry_of(heap, to))
            });
        }
    }

    /// Whether the heap with this number is one.
    pub fn has(&self, heap: u32) -> bool {
        self.heaps().any(|number| number == heap)
    }

    /// The numbers of all.
    pub fn heaps(&self) -> impl Iterator<Item = u32> {
        self.places.iter().filter_map(|place| Some(halves(place.load(SeqCst))?.0))
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.places.iter().all(|place| place.load(SeqCst) == 0)
    }
}

fn entry_of(heap: u32, guardian: u32) -> u64 {
    u64::from(guardian) << u32::BITS | u64::from(heap)
}

#[expect(clippy::cast_possible_truncation, reason = "that takes the low half")]
fn halves(entry: u64) -> Option<(u32, u32)> {
    (entry != 0).then_some((entry as u32, (entry >> u32::BITS) as u32))
}
