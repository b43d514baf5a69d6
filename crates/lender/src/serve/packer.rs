//! Packs the replies that jobs ask to have packed, as far as the worker has time to spare.
//!
//! A job asks when it has been waiting, but cannot tell whether for the link or for this lender. If it is the lender,
//! packing would only make it wait longer. So a worker that is never idle sends its blocks verbatim, unless they are all zeros.

use std::rc::Rc;
use std::time::{Duration, Instant};

use farside_governor::allowance::Allowance;
use farside_wire::packing;

use crate::serve::buffers::{Buffer, Buffers};

#[derive(Default)]
pub(crate) struct Packer {
    allowance: Allowance,
    /// The worker's idle time, as of the last piece.
    idle: Duration,
}

impl Packer {
    /// Packs a piece of a reply, and leaves `room_bytes` behind it. The worker has been `idle` for so long since it began.
    pub fn pack(&mut self, data: &[u8], room_bytes: usize, idle: Duration, buffers: &Rc<Buffers>) -> Buffer {
        self.allowance.earn(idle.saturating_sub(self.idle));
        self.idle = self.idle.max(idle);
        let (mut piece, began) = (buffers.take(packing::max_packed_bytes(data.len()) + room_bytes), Instant::now());
        let shrinks = self.allowance.is_left() || data.chunks(packing::PAGE_BYTES).all(is_zero);
        let packed_bytes = packing::pack(data, shrinks, &mut piece);
        if shrinks {
            self.allowance.spend(began.elapsed());
        }
        piece.shrink(packed_bytes + room_bytes)
    }
}

fn is_zero(page: &[u8]) -> bool {
    *page == [0; packing::PAGE_BYTES][..page.len()]
}
