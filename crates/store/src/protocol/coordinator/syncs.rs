//! Syncs: finding out that every slab has two complete copies, on evidence that is no older than the question.
//!
//! What the job believes of a lender may be a heartbeat old. So once no slab is known to lack a copy, a *liveness probe* asks every
//! lender that holds any. An answer on the job's session proves that the lender still has them all. If a slab loses a copy
//! meanwhile, the liveness probe is held again after its repair.

use std::time::Duration;

use super::peers::Peers;
use crate::protocol::outcome::Unreachable;

struct Pending {
    ticket: u64,
    began: Duration,
    liveness_probe: Option<u64>,
}

#[derive(Default)]
pub(super) struct Syncs {
    pending: Vec<Pending>,
    pub ended: Vec<(u64, Result<(), Unreachable>)>,
}

impl Syncs {
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn begin(&mut self, ticket: u64, now: Duration) {
        self.pending.push(Pending { ticket, began: now, liveness_probe: None });
    }

    /// No slab is known to have fewer than two copies in reach.
    pub fn call_the_roll(&mut self, peers: &mut Peers) {
        self.pending.retain_mut(|sync| {
            let liveness_probe = *sync.liveness_probe.get_or_insert_with(|| peers.next_liveness_probe());
            let is_done = peers.have_holders_answered(liveness_probe);
            self.ended.extend(is_done.then_some((sync.ticket, Ok(()))));
            !is_done
        });
    }

    /// Only answers to commands that are sent from now on count.
    pub fn forget_answers(&mut self) {
        for sync in &mut self.pending {
            sync.liveness_probe = None;
        }
    }

    pub fn fail(&mut self, error: &Unreachable) {
        self.ended.extend(self.pending.drain(..).map(|sync| (sync.ticket, Err(error.clone()))));
    }

    /// Some slab lacks a copy. `stuck` tells of one for which nothing could be done for the whole timeout.
    pub fn await_repair(&mut self, now: Duration, timeout: Duration, stuck: impl Fn() -> Option<Unreachable>) {
        self.pending.retain_mut(|sync| {
            sync.liveness_probe = None;
            let Some(error) = (now - sync.began >= timeout).then(&stuck).flatten() else { return true };
            self.ended.push((sync.ticket, Err(error)));
            false
        });
    }
}
