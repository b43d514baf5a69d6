//! A channel's copy of the routes that it uses, and its count of their traffic.

use farside_wire::{Epoch, SlabId};

use super::lenders::SEND_COST_BYTES;
use crate::protocol::view::{Notice, Route, Slab, View};

/// The coordinator hears of a slab's traffic in lumps of these sizes. All a job's threads together must not hold back as
/// much as a small slab's worth of reads.
const READ_NOTICE_BYTES: u32 = 64 << 10;
const WRITE_NOTICE_BYTES: u32 = 256 << 10;

#[derive(Default)]
struct Known {
    /// Of the view when the route was copied. No view that has a route is of generation zero.
    generation: u64,
    route: Option<Route>,
    read_bytes: u32,
    written_bytes: u32,
}

#[derive(Default)]
pub(super) struct Routes {
    known: Vec<Known>,
}

impl Routes {
    /// The slab's route as of `generation` or later; `None` if it was released.
    pub fn get(&mut self, slab: Slab, generation: u64, view: &View) -> Option<&Route> {
        if slab.index() >= self.known.len() {
            self.known.resize_with(slab.index() + 1, Known::default);
        }
        let known = &mut self.known[slab.index()];
        if known.generation != generation {
            (known.generation, known.route) = (generation, view.read().routes.get(slab.index()).cloned().flatten());
        }
        known.route.as_ref()
    }

    /// Raises the slab's version, unless it has been released. That must come before anybody hears of the completion.
    ///
    /// Returns whether the write may complete: not if its slab has had more [audits](crate::protocol::write_count) since it was sent.
    pub fn count_acknowledged_write(&self, id: SlabId, epoch: Epoch, audits: u64, notices: &mut Vec<Notice>) -> bool {
        let Some(route) = self.known[Slab::of(id).index()].route.as_ref().filter(|route| route.id == id) else {
            return true;
        };
        let (version, audits_now) = route.written.count(epoch);
        if version.needs_new_epoch() {
            notices.push(Notice::Fence(id, epoch));
        }
        audits_now == audits
    }

    /// Counts traffic to a slab whose route is known.
    pub fn count(&mut self, id: SlabId, is_write: bool, bytes: u32) -> Option<Notice> {
        let known = &mut self.known[Slab::of(id).index()];
        let count = if is_write { &mut known.written_bytes } else { &mut known.read_bytes };
        // However small a write is, each copy of its slab costs it a system call.
        *count += if is_write { bytes.max(SEND_COST_BYTES.try_into().expect("it is small")) } else { bytes };
        let bytes =
            (*count >= if is_write { WRITE_NOTICE_BYTES } else { READ_NOTICE_BYTES }).then(|| std::mem::take(count))?;
        Some(if is_write { Notice::Written(id) } else { Notice::Read(id, bytes) })
    }
}
