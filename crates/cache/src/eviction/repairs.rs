//! Dirty pages stay in place while their slab awaits a repair, and others leave in their stead.
//!
//! Their write-back would wait for that repair, fill its lane's window, and hold up whoever touched those pages again. So eviction
//! passes over them. Write-backs that were in flight at the loss are *withdrawn*, and their pages are mapped again, still dirty.
//! Once such pages are about half of all that could leave, they are sent all the same, and the job waits.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use super::Evictor;
use crate::address::PageSet;
use crate::lines::LineGuard;
use crate::protocol::State;
use crate::sys;

/// Eviction may be ahead by one part in so many of the capacity, with what it has passed over.
const LEAD_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct Repairs {
    /// By how much more has lately been passed over than evicted.
    lead_bytes: AtomicUsize,
    withdrawals: AtomicU64,
}

impl Repairs {
    pub fn note_eviction(&self, bytes: usize) {
        // Without a repair this writes nothing.
        _ = self.lead_bytes.fetch_update(Relaxed, Relaxed, |lead| (lead > 0).then(|| lead.saturating_sub(bytes)));
    }

    /// Call it under the line's lock, before its pages are dirty again.
    pub fn note_withdrawal(&self) {
        self.withdrawals.fetch_add(1, SeqCst);
    }
}

impl Evictor {
    /// How many write-backs have been withdrawn so far. Whoever has counted on any to complete must look at the lines again.
    pub(crate) fn withdrawals(&self) -> u64 {
        self.repairs.withdrawals.load(SeqCst)
    }

    /// Whether it has dirty pages whose write-back would wait for a repair.
    pub(crate) fn stays_for_repair(&self, line: &LineGuard) -> bool {
        matches!(line.state(), State::Dirty | State::DirtyPages) && self.lanes.awaits_repair(line.place().slab)
    }

    /// Makes a line the last to be tried again. False if too many have been.
    pub(super) fn pass_over(&self, line: &mut LineGuard) -> bool {
        let (bytes, most_bytes) = (line.pages().mapped.bytes(), self.budget.capacity_bytes() / LEAD_DIVISOR);
        let lengthen = |lead: usize| (lead < most_bytes).then_some(lead + bytes);
        let may_stay = self.repairs.lead_bytes.fetch_update(Relaxed, Relaxed, lengthen).is_ok();
        if may_stay {
            line.runs.renew(&PageSet::ALL, sys::now_ns());
            line.touch();
        }
        may_stay
    }
}
