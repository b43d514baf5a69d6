//! What one channel knows of each lender, and its choice among the copies of a slab.

use std::time::Duration;

use arrayvec::ArrayVec;
use farside_wire::{Class, SlabId};

use super::links::{LinkId, Queue};
use super::replies::{Load, Replies};
use crate::protocol::config::HEARTBEAT_PERIOD;
use crate::protocol::view::{Contact, Peer};

/// One more system call to send costs the job about as much as waiting behind this many bytes.
pub(super) const SEND_COST_BYTES: u64 = 32 << 10;
/// The same for a lender that is copying a slab. Its delay would tell, but only by holding up a whole round of a gather.
const COPYING_COST_BYTES: u64 = 1 << 20;
/// About what a lender serves in a microsecond.
const BYTES_PER_US: u64 = 1 << 10;
/// How long a lender is the last choice after it failed a request. By then the coordinator has asked it.
const SHUN_FOR: Duration = HEARTBEAT_PERIOD;

/// How long two lenders are written to directly after their relay failed. They may be unable to reach each other.
const SHUN_RELAY_FOR: Duration = Duration::from_secs(60);

struct Relay {
    tail: Peer,
    queue: Queue,
    shunned_until: Duration,
}

struct Lender {
    contact: Contact,
    /// By class.
    queues: [Queue; 3],
    relays: Vec<Relay>,
    /// By class, the last batch that had a request for it.
    batches: [u64; 3],
    /// What a round has chosen it for, and has yet to queue.
    expected_bytes: u64,
    /// By class.
    delays_us: [u16; 3],
    shunned_until: Duration,
    /// Until when a read of it counts as having just been late.
    late_until: Duration,
    replies: Replies,
}

impl Lender {
    /// Where its relay to `tail` is, or would go.
    fn relay_index(&self, tail: Peer) -> usize {
        self.relays.iter().take_while(|relay| relay.tail != tail).count()
    }

    fn queued_bytes(&self) -> u64 {
        let queues = self.queues.iter().chain(self.relays.iter().map(|relay| &relay.queue));
        self.expected_bytes + queues.map(Queue::queued_bytes).sum::<u64>()
    }
}

pub(super) struct Lenders {
    all: Vec<Lender>,
    /// The links that have requests.
    busy: Vec<LinkId>,
    obeys_credit: bool,
    balances: bool,
    /// Which of two lenders relays to the other. Channels differ in this, so that the work is shared.
    relays_upwards: bool,
    /// Counts sends: all requests of one batch to one link leave with one system call.
    batch: u64,
    /// The latest prefetch of this batch.
    last_prefetch: Option<(SlabId, Peer)>,
    rng: fastrand::Rng,
}

impl Lenders {
    pub fn new(obeys_credit: bool, balances: bool, seed: u64) -> Self {
        Self {
            all: Vec::new(),
            busy: Vec::new(),
            obeys_credit,
            balances,
            relays_upwards: seed.is_multiple_of(2),
            batch: 1,
            last_prefetch: None,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Takes over the coordinator's list, and tells which lenders have gone down.
    pub fn update(&mut self, contacts: &[Contact], gone_down: &mut Vec<Peer>) {
        for (peer, &contact) in (0..).map(Peer).zip(contacts) {
            if let Some(lender) = self.all.get_mut(peer.index()) {
                if std::mem::replace(&mut lender.contact, contact).is_up && !contact.is_up {
                    gone_down.push(peer);
                }
            } else {
                let queues = Class::ALL.map(|_| Queue::new(self.obeys_credit));
                self.all.push(Lender {
                    contact,
                    queues,
                    relays: Vec::new(),
                    batches: [0; 3],
                    expected_bytes: 0,
                    delays_us: [0; 3],
                    shunned_until: Duration::ZERO,
                    late_until: Duration::ZERO,
                    replies: Replies::default(),
                });
            }
        }
    }

    pub fn contact(&self, peer: Peer) -> &Contact {
        &self.all[peer.index()].contact
    }

    /// Since when one of the link's lenders has not replied on this channel: to anything, or to a request like this one.
    pub fn mute_since(&self, link: LinkId, like: Option<Load>) -> Duration {
        let replies = link.peers().map(|peer| &self.all[peer.index()].replies);
        replies.map(|replies| like.map_or(replies.last(), |load| replies.last_like(load))).min().unwrap_or_default()
    }

    pub fn note_reply(&mut self, link: LinkId, serial: u64, load: Load, now: Duration) {
        let oldest = &mut self.queue_mut(link).oldest_answered;
        *oldest = serial.min(*oldest);
        link.peers().for_each(|peer| self.all[peer.index()].replies.add(load, now));
    }

    pub fn busy(&self) -> &[LinkId] {
        &self.busy
    }

    pub fn queue(&self, link: LinkId) -> &Queue {
        let lender = &self.all[link.peer.index()];
        link.tail.map_or(&lender.queues[link.class as usize], |tail| &lender.relays[lender.relay_index(tail)].queue)
    }

    pub fn queue_mut(&mut self, link: LinkId) -> &mut Queue {
        let lender = &mut self.all[link.peer.index()];
        match link.tail.map(|tail| lender.relay_index(tail)) {
            Some(index) => &mut lender.relays[index].queue,
            None => &mut lender.queues[link.class as usize],
        }
    }

    /// The link on which one of the two lenders relays to the other, unless that has failed lately.
    pub fn relay(&mut self, pair: [Peer; 2], now: Duration) -> Option<LinkId> {
        if !pair.iter().all(|&peer| self.contact(peer).relays) {
            return None;
        }
        let [peer, tail] = if (pair[0] < pair[1]) == self.relays_upwards { pair } else { [pair[1], pair[0]] };
        let lender = &mut self.all[peer.index()];
        let index = lender.relay_index(tail);
        if index == lender.relays.len() {
            lender.relays.push(Relay { tail, queue: Queue::new(self.obeys_credit), shunned_until: Duration::ZERO });
        }
        (now >= lender.relays[index].shunned_until).then_some(LinkId {
            class: Class::WriteBack,
            peer,
            tail: Some(tail),
        })
    }

    /// Every link that depends on the lender.
    pub fn links_through(&self, through: Peer) -> Vec<LinkId> {
        let relays = (0..).map(Peer).zip(&self.all).flat_map(|(peer, lender)| {
            lender.relays.iter().map(move |relay| LinkId { class: Class::WriteBack, peer, tail: Some(relay.tail) })
        });
        let direct = Class::ALL.map(|class| LinkId::direct(class, through));
        relays.filter(|link| link.peers().any(|peer| peer == through)).chain(direct).collect()
    }

    /// Counts bytes as queued on the link until its lender's next [`Self::push`].
    pub fn expect(&mut self, link: LinkId, bytes: u64) {
        let lender = &mut self.all[link.peer.index()];
        lender.batches[link.class as usize] = self.batch;
        lender.expected_bytes += bytes;
    }

    pub fn push(&mut self, link: LinkId, slot: usize, bytes: u64) {
        if self.queue(link).is_empty() {
            self.busy.push(link);
        }
        let lender = &mut self.all[link.peer.index()];
        (lender.batches[link.class as usize], lender.expected_bytes) = (self.batch, 0);
        self.queue_mut(link).push(slot, bytes);
    }

    pub fn pop(&mut self, link: LinkId, credit_bytes: u32, delay_us: u16) -> usize {
        self.all[link.peer.index()].delays_us[link.class as usize] = delay_us;
        let slot = self.queue_mut(link).pop(credit_bytes);
        if self.queue(link).is_empty() {
            self.busy.retain(|&busy| busy != link);
        }
        slot
    }

    pub fn clear(&mut self, link: LinkId) -> impl Iterator<Item = usize> + use<> {
        self.busy.retain(|&busy| busy != link);
        self.queue_mut(link).clear()
    }

    pub fn end_batch(&mut self) {
        self.batch += 1;
        self.last_prefetch = None;
    }

    pub fn shun(&mut self, peer: Peer, now: Duration) {
        self.all[peer.index()].shunned_until = now + SHUN_FOR;
    }

    pub fn note_late(&mut self, link: LinkId, now: Duration) {
        if link.class != Class::WriteBack {
            self.all[link.peer.index()].late_until = now + SHUN_FOR;
        }
    }

    pub fn was_another_late(&self, peer: Peer, now: Duration) -> bool {
        self.all.iter().enumerate().any(|(index, lender)| index != peer.index() && now < lender.late_until)
    }

    pub fn shun_relay(&mut self, peer: Peer, tail: Peer, now: Duration) {
        let lender = &mut self.all[peer.index()];
        let index = lender.relay_index(tail);
        lender.relays[index].shunned_until = now + SHUN_RELAY_FOR;
        // There is another way, so the next try need not wait any longer than this one did.
        lender.relays[index].queue.forget_abandonments();
    }

    /// Whether nothing is known against asking it.
    pub fn is_well(&self, peer: Peer, now: Duration) -> bool {
        let lender = &self.all[peer.index()];
        lender.contact.is_up && !lender.contact.is_copying && lender.shunned_until <= now
    }

    /// The least busy of the copies to which an urgent request is about to be sent anyway, unless a further send would bring the replies sooner.
    pub fn already_asked(&self, copies: &[Peer], now: Duration) -> Option<Peer> {
        let is_asked = |peer: &Peer| {
            let lender = &self.all[peer.index()];
            // The send, the receive, and the same at the lender. What was queued earlier has counted in the first choice of it.
            lender.batches[Class::Demand as usize] == self.batch
                && self.is_well(*peer, now)
                && lender.expected_bytes < 4 * SEND_COST_BYTES
        };
        copies.iter().copied().filter(is_asked).min_by_key(|peer| self.all[peer.index()].queued_bytes())
    }

    /// Like [`Self::choose`], but a batch's consecutive prefetches from one slab take the same copy, and so one send.
    pub fn choose_for(&mut self, slab: SlabId, copies: &[Peer], class: Class, now: Duration) -> Option<Peer> {
        if class != Class::Prefetch {
            return self.choose(copies, class, now);
        }
        let suits = |&(last, peer): &(SlabId, Peer)| last == slab && copies.contains(&peer) && self.is_well(peer, now);
        self.last_prefetch =
            self.last_prefetch.filter(suits).or_else(|| Some((slab, self.choose(copies, class, now)?)));
        self.last_prefetch.map(|(_, peer)| peer)
    }

    /// The copy to read from, if any is up: the one that should answer first, counting the cost of asking.
    ///
    /// Only two copies are compared. News of delays is old, and all would flock to the best of a hot slab's many.
    pub fn choose(&mut self, copies: &[Peer], class: Class, now: Duration) -> Option<Peer> {
        let first = if self.balances { self.rng.usize(..copies.len().max(1)) } else { 0 };
        let in_turn = copies[first..].iter().chain(&copies[..first]).copied();
        let compared: ArrayVec<Peer, 2> = in_turn.filter(|&peer| self.contact(peer).is_up).take(2).collect();
        let chosen = compared.iter().copied().min_by_key(|peer| {
            let lender = &self.all[peer.index()];
            let send_bytes = if lender.batches[class as usize] == self.batch { 0 } else { SEND_COST_BYTES };
            let copying_bytes = if lender.contact.is_copying { COPYING_COST_BYTES } else { 0 };
            let delay_bytes = u64::from(lender.delays_us[class as usize]) * BYTES_PER_US;
            let cost_bytes = lender.queued_bytes() + send_bytes + copying_bytes + delay_bytes;
            (lender.shunned_until.saturating_sub(now), if self.balances { cost_bytes } else { 0 })
        });
        // A lender that is passed over sends no news of its delay, so the old news must fade.
        for peer in compared.iter().filter(|&&peer| Some(peer) != chosen) {
            let delay_us = &mut self.all[peer.index()].delays_us[class as usize];
            *delay_us -= delay_us.div_ceil(8);
        }
        chosen
    }
}
