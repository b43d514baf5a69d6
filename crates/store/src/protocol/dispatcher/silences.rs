//! What a channel does about connections that are quiet: it has their lenders probed, asks another copy, and in the end gives them up.

use super::links::{LATE_DIVISOR, Silence};
use super::{Class, Dispatcher, LinkId, Notice, Payload, Pending, Slab, SlabId};
use crate::protocol::view::{Copies, Peer};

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
                Silence::Probe if self.is_late_alone(link) => self.hedge(link),
                Silence::Probe => {
                    self.lenders.note_late(link, self.now);
                    self.doubt(link);
                }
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

    /// Takes the link's reads to other copies. That would hide a path which loses large packets, so the lender is probed with one,
    /// but only if it has answered nothing as large since the last time. On a full link each such probe makes more reads late.
    fn hedge(&mut self, link: LinkId) {
        let mute_since = self.lenders.mute_since(link, Some(self.pending[self.lenders.queue(link).slot(0)].load()));
        if self.last_hedge.replace((link.peer, self.now)).is_some_and(|(peer, at)| peer == link.peer && mute_since < at)
        {
            self.notices.push(Notice::Stalled(link.peer));
        }
        self.abandoned.push(link);
        self.lenders.note_late(link, self.now);
        self.doubt(link);
        self.lenders.clear(link).for_each(|slot| self.leave_link(slot, false));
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

    /// Whether that is the first try of a read which is late, while no other lender's is or has just been, and which another could serve.
    /// A reply goes straight to the caller's memory, so two lenders cannot be asked at once: the connection has to go. That is
    /// done once in a patience at most, and soon not at all in a cluster that is late everywhere.
    fn is_late_alone(&mut self, link: LinkId) -> bool {
        let is_late = |link: LinkId| {
            link.class != Class::WriteBack
                && self.lenders.queue(link).quiet_for(self.now) >= self.patience / LATE_DIVISOR
        };
        self.balances
            && self.last_hedge.is_none_or(|(_, at)| self.now >= at + self.patience)
            && is_late(link)
            && !self.lenders.was_another_late(link.peer, self.now)
            && self.lenders.busy().iter().all(|&other| other.peer == link.peer || !is_late(other))
            && self.pending[self.lenders.queue(link).slot(0)].failures == 0
            && self
                .copies_awaited(link)
                .iter()
                .all(|copies| copies.iter().any(|&peer| peer != link.peer && self.is_prompt(peer)))
    }

    /// Whether the lender is well, and does not itself say that requests take it long. In a storm all do.
    fn is_prompt(&self, peer: Peer) -> bool {
        self.lenders.is_well(peer, self.now) && self.lenders.contact(peer).slowest_request.is_zero()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use farside_wire::{Epoch, JobId, Secret, Version};

    use super::super::tests::{contact, route};
    use super::super::{Config, Part, Reply, Status, View};
    use super::*;

    struct Read;

    impl Payload for Read {
        type Gather = ();

        fn is_write(&self) -> bool {
            false
        }

        fn bytes(&self) -> u32 {
            2048
        }

        fn stamp(&mut self, _: SlabId, _: Epoch, _: Version, _: u32) {}

        fn bundle(_: &[Part<()>], _: u32) -> Self {
            Self
        }
    }

    const PATIENCE: Duration = Duration::from_millis(400);

    fn with_a_read() -> Dispatcher<Read> {
        let (view, contacts) = (Arc::<View>::default(), vec![contact(Duration::ZERO); 2]);
        view.change(|it| (it.contacts, it.routes, it.patience) = (contacts, vec![Some(route(0, 0))], PATIENCE));
        let mut dispatcher = Dispatcher::new(view, &Config::new(JobId(1), Secret::from_bytes(b"")), 0);
        dispatcher.handle_request(Slab(0), Class::Demand, 0, Read);
        dispatcher
    }

    #[test]
    fn reads_that_are_late_at_every_lender_keep_their_connections_and_seldom_wake_their_thread() {
        let (mut dispatcher, mut now, mut wakes, mut closed) = (with_a_read(), Duration::ZERO, 0, 0);
        for _ in 0..100 {
            let (link, asked_at) = (dispatcher.busy_links()[0], now);
            while now < asked_at + PATIENCE / 2 {
                dispatcher.handle_time(now);
                closed += usize::from(dispatcher.poll_abandoned() == Some(link));
                (now, wakes) = (now + dispatcher.next_check(), wakes + 1);
            }
            let reply = Reply { tag: 0, status: Status::Done, credit_bytes: u32::MAX, delay_us: 0 };
            dispatcher.handle_replies(dispatcher.busy_links()[0], &[reply]);
            dispatcher.handle_request(Slab(0), Class::Demand, 0, Read);
        }
        assert!(closed == 1 && wakes <= 400, "{closed} connections were closed, in {wakes} wakes");
    }

    #[test]
    fn one_late_read_goes_elsewhere_and_costs_its_lender_no_large_probe() {
        let mut dispatcher = with_a_read();
        let first = dispatcher.busy_links()[0];
        [Duration::ZERO, PATIENCE / 2].into_iter().for_each(|now| dispatcher.handle_time(now));
        assert_ne!(dispatcher.busy_links()[0], first);
        assert!(!dispatcher.poll_notices().any(|notice| notice == Notice::Stalled(first.peer)));
    }
}
