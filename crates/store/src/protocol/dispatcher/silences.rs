//! What a channel does about connections that are quiet: it has their lenders probed, asks another copy, and in the end gives them up.

use super::links::Silence;
use super::{Class, Dispatcher, LinkId, Notice, Payload, Pending, Slab, SlabId};
use crate::protocol::view::Copies;

/// A read is late after one part in this many of the patience. A channel takes late reads elsewhere once in a whole patience at most,
/// so that adds little to the load of a cluster that is late everywhere.
const LATE_DIVISOR: u32 = 8;

impl<P: Payload> Dispatcher<P> {
    pub(super) fn judge_silences(&mut self) {
        // Backwards, as losing a link takes it off the list.
        for index in (0..self.lenders.busy().len()).rev() {
            let link = self.lenders.busy()[index];
            let slowest_request = link.peers().map(|peer| self.lenders.contact(peer).slowest_request).sum();
            match self.lenders.queue_mut(link).judge_silence(self.now, self.patience, slowest_request) {
                Silence::Tolerable => {}
                Silence::Probe if self.waits_for_a_dropped_copy(link) => {
                    self.abandoned.push(link);
                    self.clear(link);
                }
                Silence::Probe if self.is_late_alone(link) => {
                    self.hedge_at = self.now + self.patience;
                    self.abandoned.push(link);
                    self.doubt(link);
                    self.notices.push(Notice::Stalled(link.peer));
                    self.lenders.clear(link).for_each(|slot| self.leave_link(slot, false));
                }
                Silence::Probe => self.doubt(link),
                Silence::Abandon => {
                    self.notices.push(match link.tail {
                        None => Notice::Stalled(link.peer),
                        Some(tail) => Notice::RelayStalled([link.peer, tail]),
                    });
                    self.abandoned.push(link);
                    self.lose(link);
                }
            }
        }
    }

    /// Where the slabs are that the link's oldest request reads.
    fn copies_awaited(&mut self, link: LinkId) -> Vec<Copies> {
        let Pending { id, parts, .. } = &self.pending[self.lenders.queue(link).slot(0)];
        let ids: Vec<SlabId> = parts.iter().map(|part| part.id).chain([*id]).collect();
        let copies = |id| self.route(Slab::of(id)).filter(|route| route.id == id).map(|route| route.copies.clone());
        ids.into_iter().filter_map(copies).collect()
    }

    /// Whether that is a read of a copy that has left the route. A slab moves off a hot lender, and
    /// the read would wait there for seconds, only to be refused.
    fn waits_for_a_dropped_copy(&mut self, link: LinkId) -> bool {
        link.class != Class::WriteBack && self.copies_awaited(link).iter().any(|copies| !copies.contains(&link.peer))
    }

    /// Whether that is the first try of a read which is late, while no other lender's is, and which another could serve.
    /// A reply goes straight to the caller's memory, so two lenders cannot be asked at once: the connection has to go.
    fn is_late_alone(&mut self, link: LinkId) -> bool {
        let is_late = |link: LinkId| {
            link.class != Class::WriteBack
                && self.lenders.queue(link).quiet_for(self.now) >= self.patience / LATE_DIVISOR
        };
        self.balances
            && self.now >= self.hedge_at
            && is_late(link)
            && self.lenders.busy().iter().all(|&other| other.peer == link.peer || !is_late(other))
            && self.pending[self.lenders.queue(link).slot(0)].failures == 0
            && self
                .copies_awaited(link)
                .iter()
                .all(|copies| copies.iter().any(|&peer| peer != link.peer && self.lenders.is_well(peer, self.now)))
    }
}
