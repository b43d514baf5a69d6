//! What one channel knows of each lender, and its choice among the copies of a slab.

use std::time::Duration;

use farside_wire::Class;

use super::links::{LinkId, Queue};
use crate::protocol::view::{Contact, Peer};

/// One more system call to send costs the job about as much as waiting behind this many bytes.
const SEND_COST_BYTES: u64 = 32 << 10;
/// About what a lender serves in a microsecond.
const BYTES_PER_US: u64 = 1 << 10;
/// How long a lender is the last choice after it failed a request.
const SHUN_FOR: Duration = Duration::from_secs(1);

pub(super) struct Lender {
    pub contact: Contact,
    /// By class.
    queues: [Queue; 3],
    /// By class, the last batch that had a request for it.
    batches: [u64; 3],
    delay_us: u16,
    shunned_until: Duration,
}

pub(super) struct Lenders {
    all: Vec<Lender>,
    /// The links that have requests.
    busy: Vec<LinkId>,
    obeys_credit: bool,
    balances: bool,
    /// Counts sends: all requests of one batch to one link leave with one system call.
    batch: u64,
    rng: fastrand::Rng,
}

impl Lenders {
    pub fn new(obeys_credit: bool, balances: bool, seed: u64) -> Self {
        Self {
            all: Vec::new(),
            busy: Vec::new(),
            obeys_credit,
            balances,
            batch: 1,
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
                self.all.push(Lender { contact, queues, batches: [0; 3], delay_us: 0, shunned_until: Duration::ZERO });
            }
        }
    }

    pub fn contact(&self, peer: Peer) -> &Contact {
        &self.all[peer.index()].contact
    }

    pub fn busy(&self) -> &[LinkId] {
        &self.busy
    }

    pub fn queue(&self, link: LinkId) -> &Queue {
        &self.all[link.peer.index()].queues[link.class as usize]
    }

    pub fn queue_mut(&mut self, link: LinkId) -> &mut Queue {
        &mut self.all[link.peer.index()].queues[link.class as usize]
    }

    pub fn push(&mut self, link: LinkId, slot: usize, bytes: u64) {
        if self.queue(link).is_empty() {
            self.busy.push(link);
        }
        self.all[link.peer.index()].batches[link.class as usize] = self.batch;
        self.queue_mut(link).push(slot, bytes);
    }

    pub fn pop(&mut self, link: LinkId, credit_bytes: u32, delay_us: u16) -> usize {
        self.all[link.peer.index()].delay_us = delay_us;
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
    }

    pub fn shun(&mut self, peer: Peer, now: Duration) {
        self.all[peer.index()].shunned_until = now + SHUN_FOR;
    }

    /// The copy to read from, if any is up: the one that should answer first, counting the cost of asking.
    pub fn choose(&mut self, copies: &[Peer], class: Class, now: Duration) -> Option<Peer> {
        let first = if self.balances { self.rng.usize(..copies.len()) } else { 0 };
        let in_turn = copies[first..].iter().chain(&copies[..first]).copied();
        let chosen = in_turn.filter(|&peer| self.contact(peer).is_up).min_by_key(|peer| {
            let lender = &self.all[peer.index()];
            let queued_bytes: u64 = lender.queues.iter().map(Queue::queued_bytes).sum();
            let send_bytes = if lender.batches[class as usize] == self.batch { 0 } else { SEND_COST_BYTES };
            let cost_bytes = queued_bytes + send_bytes + u64::from(lender.delay_us) * BYTES_PER_US;
            (lender.shunned_until.saturating_sub(now), if self.balances { cost_bytes } else { 0 })
        });
        // A lender that is passed over sends no news of its delay, so the old news must fade.
        for peer in copies.iter().filter(|&&peer| Some(peer) != chosen) {
            let delay_us = &mut self.all[peer.index()].delay_us;
            *delay_us -= delay_us.div_ceil(8);
        }
        chosen
    }
}
