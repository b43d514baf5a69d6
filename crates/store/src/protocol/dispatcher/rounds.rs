//! Rounds: gathers from many slabs that complete together, and cost one request for each lender.
//!
//! A round asks only one of each pair of lenders, as far as their loads allow. The gathers that go to one lender leave as a *bundle*, in which each has its slab's
//! epoch. A bundle is tried once. If anything goes wrong it falls apart, and its gathers are tried again one by one: so fences,
//! timeouts and blame only ever deal with one slab.

use farside_wire::data::MAX_PARTS;
use farside_wire::{Class, Epoch, MAX_ELEMENTS, SlabId, Version};

use super::{Dispatcher, LinkId, Payload, Pending};
use crate::protocol::outcome::{Completion, Unreachable};
use crate::protocol::view::{Route, Slab};

/// A gather, with the route by which its lender was chosen.
#[derive(Clone, Copy)]
pub(crate) struct Part<G> {
    pub id: SlabId,
    pub epoch: Epoch,
    pub version: Version,
    pub gather: G,
}

/// A round that is not complete.
pub(super) struct Round {
    requests: usize,
    result: Result<(), Unreachable>,
}

struct Bundle<G> {
    link: LinkId,
    bytes: usize,
    parts: Vec<Part<G>>,
}

impl<P: Payload> Dispatcher<P> {
    /// Takes gathers of one width, each with the bytes that it reads. There is one completion for all, which fails if any has.
    pub fn handle_round(&mut self, token: u64, gathers: impl IntoIterator<Item = (Slab, u32, P::Gather)>) {
        self.rounds.insert(token, Round { requests: 1, result: Ok(()) });
        let (mut bundles, mut last_slab) = (Vec::<Bundle<P::Gather>>::new(), None);
        for (slab, bytes, gather) in gathers {
            let Some(&Route { id, epoch, ref written, ref copies, .. }) = self.route(slab) else { continue };
            let (part, copies) = (Part { id, epoch, version: written.version.get(), gather }, copies.clone());
            self.count_traffic(id, false, bytes);
            // A slab comes in several pieces so that its copies can share them.
            let is_first_piece = last_slab.replace(slab) != Some(slab);
            let asked = self.lenders.already_asked(&copies, self.now).filter(|_| self.balances && is_first_piece);
            let Some(peer) = asked.or_else(|| self.lenders.choose(&copies, Class::Demand, self.now)) else {
                let slot = self.add_to_round(token, id, P::bundle(&[part], self.tag));
                self.park(slot);
                continue;
            };
            let (link, bytes) = (LinkId::direct(Class::Demand, peer), bytes as usize);
            self.lenders.expect(link, bytes as u64);
            // An element has at least one byte, so this keeps both of a request's limits.
            let has_room = |it: &Bundle<_>| it.parts.len() < MAX_PARTS && it.bytes + bytes <= MAX_ELEMENTS;
            let index = bundles.iter().rposition(|it| it.link == link && has_room(it)).unwrap_or_else(|| {
                bundles.push(Bundle { link, bytes: 0, parts: Vec::with_capacity(MAX_PARTS) });
                bundles.len() - 1
            });
            bundles[index].bytes += bytes;
            bundles[index].parts.push(part);
        }
        bundles.into_iter().for_each(|bundle| self.send_bundle(token, bundle));
        self.complete_in_round(token, Ok(()));
    }

    fn send_bundle(&mut self, token: u64, Bundle { link, bytes, mut parts }: Bundle<P::Gather>) {
        self.tag = self.tag.wrapping_add(1);
        let Part { id, epoch, .. } = parts[0];
        let payload = P::bundle(&parts, self.tag);
        if parts.len() == 1 {
            parts.clear();
        }
        let slot = self.add_to_round(token, id, payload);
        let request = &mut self.pending[slot];
        (request.epoch, request.links, request.parts) = (epoch, 1, parts);
        self.lenders.push(link, slot, bytes as u64);
    }

    fn add_to_round(&mut self, token: u64, id: SlabId, payload: P) -> usize {
        self.rounds.get_mut(&token).expect("the round is not complete").requests += 1;
        let slot = self.add(token, id, Class::Demand, payload);
        self.pending[slot].is_in_round = true;
        slot
    }

    /// Parks the gathers of a bundle that has failed. Each takes over its age and its troubles.
    pub(super) fn unbundle(&mut self, slot: usize) {
        let Pending { token, serial, failures, losses, next_try_at, parts, .. } = self.pending.remove(slot);
        for part in parts {
            let slot = self.add_to_round(token, part.id, P::bundle(&[part], self.tag));
            let request = &mut self.pending[slot];
            (request.serial, request.failures) = (serial, failures);
            (request.losses, request.next_try_at) = (losses.clone(), next_try_at);
            self.park(slot);
        }
        self.complete_in_round(token, Ok(()));
    }

    pub(super) fn complete_in_round(&mut self, token: u64, result: Result<(), Unreachable>) {
        let round = self.rounds.get_mut(&token).expect("the round is not complete");
        round.requests -= 1;
        if round.result.is_ok() {
            round.result = result;
        }
        if round.requests == 0 {
            self.completions
                .extend(self.rounds.remove(&token).map(|Round { result, .. }| Completion { token, result }));
        }
    }
}
