//! Decides which of a channel's replies and writes travel packed, and holds the buffer that they pass through.
//!
//! Packing pays if the link is the narrowest place and the data shrinks. Both are measured. The codec may take only as much
//! time as the channel has lately spent waiting, and a slab whose data does not shrink is tried less and less often.

use std::time::{Duration, Instant};

use farside_governor::allowance::Allowance;
use farside_governor::backoff::Backoff;
use farside_wire::data::{Pattern, Shape};
use farside_wire::packing::{self, PAGE_BYTES};

use crate::protocol::Slab;

/// A shorter reply takes a round trip however much it shrinks.
const MIN_REPLY_BYTES: usize = 4 * PAGE_BYTES;
/// Packing has not paid for its extra copy unless the data has shrunk by one part in this many.
const LEAST_SAVING: usize = 8;

pub(crate) struct Packer {
    is_enabled: bool,
    allowance: Allowance,
    /// By slab, for reads of ranges, reads of rows, and writes: a column may shrink where whole rows do not.
    backoffs: Vec<[Backoff; 3]>,
    buffer: Vec<u8>,
}

impl Packer {
    pub fn new(is_enabled: bool) -> Self {
        let (allowance, backoffs, buffer) = Default::default();
        Self { is_enabled: is_enabled && packing::is_supported(), allowance, backoffs, buffer }
    }

    /// Whether a read asks for a packed reply.
    pub fn wants_packed(&mut self, slab: Slab, shape: &Shape) -> bool {
        // A lender gathers more slowly than a link carries, so packing would only lengthen the round.
        shape.pattern != Pattern::Elements && shape.reply_data_bytes() >= MIN_REPLY_BYTES && self.may_try(slab, shape)
    }

    /// The length of a write's data as blocks, if it is to go packed.
    pub fn measure_write(&mut self, slab: Slab, shape: &Shape, data: &[u8]) -> Option<usize> {
        if shape.pattern != Pattern::Range || data.len() < PAGE_BYTES || !self.may_try(slab, shape) {
            return None;
        }
        let began = Instant::now();
        let packed_bytes = packing::packed_bytes(data);
        self.handle_work(began.elapsed());
        self.handle_packed(slab, shape, packed_bytes).then_some(packed_bytes)
    }

    fn may_try(&mut self, slab: Slab, shape: &Shape) -> bool {
        farside_wire::knob!("PACK", 3) >> usize::from(shape.is_write) & 1 == 1 && self.is_enabled && self.allowance.is_left() && self.backoff(slab, shape).take_chance()
    }

    pub fn handle_wait(&mut self, waited: Duration) {
        self.allowance.earn(waited);
    }

    pub fn handle_work(&mut self, worked: Duration) {
        self.allowance.spend(worked);
    }

    /// Says whether shrinking to this length pays.
    pub fn handle_packed(&mut self, slab: Slab, shape: &Shape, packed_bytes: usize) -> bool {
        let has_paid = packed_bytes <= shape.payload_bytes() - shape.payload_bytes() / LEAST_SAVING;
        let backoff = self.backoff(slab, shape);
        if has_paid {
            backoff.succeed()
        } else {
            backoff.fail()
        }
        has_paid
    }

    /// Lends the buffer, which is at least this long. Give it back with [`Self::keep_buffer`].
    pub fn take_buffer(&mut self, bytes: usize) -> Vec<u8> {
        if self.buffer.len() < bytes {
            self.buffer = vec![0; bytes];
        }
        std::mem::take(&mut self.buffer)
    }

    pub fn keep_buffer(&mut self, buffer: Vec<u8>) {
        self.buffer = buffer;
    }

    fn backoff(&mut self, slab: Slab, shape: &Shape) -> &mut Backoff {
        if self.backoffs.len() <= slab.index() {
            self.backoffs.resize(slab.index() + 1, Default::default());
        }
        &mut self.backoffs[slab.index()][if shape.is_write { 2 } else { usize::from(shape.pattern == Pattern::Rows) }]
    }
}
