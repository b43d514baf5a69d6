//! Writes that wait for the repair of their slab. That may take minutes, so they must not hold up the writes to other slabs.
//!
//! A write that can be made again from the caller's memory is *withdrawn*: it fails at once. Any other is *held*: it keeps its place
//! among its slab's writes and completes on two hosts, as ever, but its caller is told, and may move its bytes out of the way.
//! Held writes can be many, so only the first few of each slab are looked at while they wait.

use super::{Dispatcher, Payload};
use crate::protocol::outcome::{Completion, Unreachable};
use crate::protocol::view::Slab;

/// A write that has not completed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeldWrite(usize);

impl<P: Payload> Dispatcher<P> {
    /// Names a write that has become held, with its token. Call it until there is none, before any completion is acted on.
    pub fn poll_held(&mut self) -> Option<(u64, HeldWrite)> {
        // One that has completed since may have left its slot to another.
        let slot =
            std::iter::from_fn(|| self.held.pop()).find(|&it| self.pending.get(it).is_some_and(|it| it.is_held))?;
        Some((self.pending[slot].token, HeldWrite(slot)))
    }

    /// `None` if the write with this token has completed.
    pub fn held_payload(&mut self, token: u64, HeldWrite(slot): HeldWrite) -> Option<&mut P> {
        self.pending.get_mut(slot).filter(|request| request.token == token).map(|request| &mut request.payload)
    }

    /// Takes a new write, whose slab has parked ones.
    pub(super) fn park_behind(&mut self, slot: usize) {
        if self.must_withdraw(slot) {
            return self.withdraw(slot);
        }
        let request = &mut self.pending[slot];
        let writes = self.writes.get_mut(&request.id).expect("an incomplete write is counted");
        if !request.is_held && writes.queued.is_empty() {
            return self.park(slot);
        }
        request.parked_at = self.now;
        writes.parked += 1;
        writes.queued.push_back(slot);
    }

    /// Whether a write that is on no link is to be withdrawn now. If it is to wait for a repair instead, it becomes held.
    pub(super) fn must_withdraw(&mut self, slot: usize) -> bool {
        let id = self.pending[slot].id;
        if self.pending[slot].is_held {
            return false;
        }
        let Some(route) = self.route(Slab::of(id)).filter(|route| route.id == id && route.awaits_repair) else {
            return false;
        };
        let (awaits_fence, request) = (route.awaits_fence, &mut self.pending[slot]);
        if request.token & Completion::WITHDRAWABLE != 0 {
            // One that has been sent may still be on its way, and only this channel knows that.
            return request.failures == 0 || awaits_fence;
        }
        request.is_held = true;
        // Not every caller asks for them.
        self.held.retain(|&slot| self.pending.contains(slot));
        self.held.push(slot);
        false
    }

    pub(super) fn withdraw(&mut self, slot: usize) {
        let blame = self.blame(self.pending[slot].id, true);
        self.complete(slot, blame.map_or(Ok(()), |blame| Err(Unreachable { is_withdrawn: true, ..blame })));
    }

    /// A write leaves the parked requests, during a pass over those. If it was its slab's last there, the queued ones take its place.
    pub(super) fn uncount_parked(&mut self, slot: usize) {
        let (id, parked_at) = (self.pending[slot].id, self.pending[slot].parked_at);
        let writes = self.writes.get_mut(&id).expect("an incomplete write is counted");
        writes.parked -= 1;
        if writes.parked == writes.queued.len() {
            for slot in std::mem::take(&mut writes.queued) {
                // Time that did not count against the first does not count against these.
                self.pending[slot].parked_at = self.pending[slot].parked_at.max(parked_at);
                self.parked.push(slot);
                self.is_stirred = true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use farside_wire::{Class, JobId, Secret};

    use super::super::tests::{Write, contact, route};
    use super::super::{Config, Route, View, Writing};
    use super::*;

    /// A write to a slab that awaits a repair, and whose copies are at first not sure to be fenced before the next write.
    /// Returns whether it has been withdrawn by then, and once they are.
    fn withdrawals(token: u64, was_sent: bool) -> [bool; 2] {
        let (view, patience) = (Arc::<View>::default(), Duration::from_secs(1));
        let set_route = |route| view.change(|it| it.routes = vec![Some(route)]);
        let in_repair =
            |awaits_fence| Route { writing: Writing::Held, awaits_repair: true, awaits_fence, ..route(0, 0) };
        view.change(|it| (it.contacts, it.patience) = (vec![contact(patience); 2], patience));
        set_route(if was_sent { route(0, 0) } else { in_repair(false) });

        let mut dispatcher = Dispatcher::new(Arc::clone(&view), &Config::new(JobId(1), Secret::from_bytes(b"")), 0);
        dispatcher.handle_request(Slab(0), Class::WriteBack, token, Write(8));
        let links = dispatcher.busy_links().to_vec();
        assert_eq!(links.is_empty(), !was_sent);
        for link in links {
            dispatcher.handle_loss(link);
        }

        let mut completions = Vec::new();
        [false, true].map(|awaits_fence| {
            set_route(in_repair(awaits_fence));
            dispatcher.handle_time(patience);
            dispatcher.poll_completions(&mut completions);
            assert!(completions.iter().all(|it| it.result.as_ref().is_err_and(|error| error.is_withdrawn)));
            !completions.is_empty()
        })
    }

    #[test]
    fn a_write_that_may_still_land_is_withdrawn_only_once_a_fence_is_sure_to_come() {
        assert_eq!(withdrawals(Completion::WITHDRAWABLE, true), [false, true]);
    }

    #[test]
    fn a_write_that_was_never_sent_is_withdrawn_at_once() {
        assert_eq!(withdrawals(Completion::WITHDRAWABLE, false), [true, true]);
    }

    #[test]
    fn a_write_that_cannot_be_made_again_is_never_withdrawn() {
        assert_eq!([true, false].map(|was_sent| withdrawals(0, was_sent)), [[false; 2]; 2]);
    }
}
