//! Taking a heap's snapshots into the guardian's own memory, when they cannot stay on the lenders.
//!
//! It is given up if the machine has no room, if a line cannot be read, or if a child has synced and so relies on two copies.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use farside_abi::LINE_BYTES;
use farside_launch::memory::{MEMINFO, spare_bytes};
use farside_store::Unreachable;

use super::copies::Place;
use super::heap::Heap;
use super::readers::Effort;
use super::{Guardian, Outcome};

/// Snapshots take at most this fraction of the memory that is to spare.
const SPARE_DIVISOR: u64 = 2;

pub(crate) struct Rescue {
    pub heap: u32,
    /// Their addresses and places. The last is being read.
    lines: Vec<(usize, Place)>,
    effort: Effort,
}

impl Guardian {
    pub(crate) fn begin_rescue(&mut self, heap: u32) {
        self.go_on_rescuing(Rescue { heap, lines: Vec::new(), effort: Effort::default() });
    }

    /// Call it once all that the heap's process has sent has been heard.
    pub(crate) fn take_rescued(&mut self, mut rescue: Rescue, result: Result<Vec<u8>, Unreachable>) {
        let Some((heap, _)) = self.heaps.get(&rescue.heap) else { return };
        match (result, rescue.lines.pop()) {
            (Ok(bytes), Some(line)) => (heap.borrow_mut().keep(line, bytes), rescue.effort = Effort::default()).0,
            _ if rescue.effort.has_outlasted(self.settings.unreachable_timeout) => {
                return heap.borrow_mut().answer();
            }
            _ => {}
        }
        self.go_on_rescuing(rescue);
    }

    fn go_on_rescuing(&mut self, mut rescue: Rescue) {
        let Some((heap, unborn)) = self.heaps.get(&rescue.heap) else { return };
        let heap: &mut Heap = &mut heap.borrow_mut();
        let mut is_possible = heap.synced.is_empty() && heap.socket.is_some();
        if is_possible && rescue.lines.is_empty() {
            rescue.lines = heap.far_lines();
            let bytes = (rescue.lines.len() * LINE_BYTES) as u64;
            is_possible = bytes <= spare_bytes(Path::new(MEMINFO)).unwrap_or(0) / SPARE_DIVISOR;
        }
        let Some(&(_, place)) = rescue.lines.last().filter(|_| is_possible) else {
            if is_possible {
                self.job_state.orphaned_heaps.rescuer.store(std::process::id(), SeqCst);
                heap.free_the_parent(unborn.as_ref().map(|snapshot| snapshot.borrow().fork));
            }
            return heap.answer();
        };
        let copies = Arc::clone(&heap.copies);
        self.readers.start(move |connections| {
            let mut bytes = vec![0; LINE_BYTES];
            let result = rescue.effort.read(&copies, place, &mut bytes, connections);
            Outcome::Rescued(rescue, result.map(|()| bytes))
        });
    }
}
