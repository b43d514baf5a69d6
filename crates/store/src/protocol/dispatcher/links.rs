//! The requests on each of a channel's connections: their order, their credit, and how long they have been waiting.

use std::collections::VecDeque;
use std::time::Duration;

use farside_wire::Class;

use crate::protocol::config::LEAST_PATIENCE;
use crate::protocol::view::Peer;

/// What a connection may send before its first reply says more.
pub(crate) const FIRST_CREDIT_BYTES: u64 = 256 << 10;
/// A reply is late after one part in this many of the patience.
pub(super) const LATE_DIVISOR: u32 = 8;
/// A connection that is quiet for this long has its lender probed, and again after each such time. That time doubles, up to half the
/// patience, whenever a probe proves needless.
const PROBE_AFTER: Duration = LEAST_PATIENCE.checked_div(LATE_DIVISOR).unwrap();
/// If the lender answers probes, it may just be busy. Its connection is given up after this many times the patience.
const ABANDON_AFTER_PATIENCES: u32 = 4;
/// That time doubles with each connection given up in a row, up to this often, in case the way is slow.
const MAX_DOUBLINGS: u32 = 4;

/// A connection: each class has its own to each lender, so that an urgent reply never queues behind a large one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LinkId {
    pub class: Class,
    pub peer: Peer,
    /// The lender to which `peer` relays the link's writes, and which answers through it.
    pub tail: Option<Peer>,
}

impl LinkId {
    pub fn direct(class: Class, peer: Peer) -> Self {
        Self { class, peer, tail: None }
    }

    /// The lenders that answer each request, in the order in which their trailers come.
    pub fn peers(self) -> impl Iterator<Item = Peer> {
        std::iter::once(self.peer).chain(self.tail)
    }
}

pub(super) enum Silence {
    Tolerable,
    Probe,
    Abandon,
}

/// One connection's requests, oldest first: those that credit has admitted, then those that wait for it.
pub(super) struct Queue {
    /// Each request's slot and size.
    requests: VecDeque<(usize, u64)>,
    /// The lowest serial of a request that this connection has answered.
    pub oldest_answered: u64,
    /// How many requests, from the oldest on, were already here at the last reply, or at [`Self::note_closed`].
    pub advanced: usize,
    admitted: usize,
    admitted_bytes: u64,
    queued_bytes: u64,
    credit_bytes: u64,
    obeys_credit: bool,
    has_progressed: bool,
    quiet_since: Duration,
    probed_at: Duration,
    probe_after: Duration,
    abandoned_in_a_row: u32,
}

impl Queue {
    pub fn new(obeys_credit: bool) -> Self {
        Self {
            requests: VecDeque::new(),
            oldest_answered: u64::MAX,
            advanced: 0,
            admitted: 0,
            admitted_bytes: 0,
            queued_bytes: 0,
            credit_bytes: FIRST_CREDIT_BYTES,
            obeys_credit,
            has_progressed: true,
            quiet_since: Duration::ZERO,
            probed_at: Duration::ZERO,
            probe_after: PROBE_AFTER,
            abandoned_in_a_row: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn admitted(&self) -> usize {
        self.admitted
    }

    /// The slot of the admitted request at this place in the queue.
    pub fn slot(&self, place: usize) -> usize {
        assert!(place < self.admitted);
        self.requests[place].0
    }

    pub fn push(&mut self, slot: usize, bytes: u64) {
        self.has_progressed |= self.is_empty();
        self.requests.push_back((slot, bytes));
        self.queued_bytes += bytes;
        self.admit();
    }

    /// Takes the oldest request, whose reply came with this credit.
    pub fn pop(&mut self, credit_bytes: u32) -> usize {
        let (slot, bytes) = self.requests.pop_front().expect("a reply has a request");
        self.advanced = self.requests.len();
        self.admitted -= 1;
        self.admitted_bytes -= bytes;
        self.queued_bytes -= bytes;
        (self.credit_bytes, self.has_progressed, self.abandoned_in_a_row) = (credit_bytes.into(), true, 0);
        self.admit();
        slot
    }

    /// Takes all requests, as their connection is gone.
    pub fn clear(&mut self) -> impl Iterator<Item = usize> + use<> {
        let fresh = Self { abandoned_in_a_row: self.abandoned_in_a_row, ..Self::new(self.obeys_credit) };
        std::mem::replace(self, fresh).requests.into_iter().map(|(slot, _)| slot)
    }

    /// Its connection was closed by the other side. If that had ever answered, it speaks for the requests that came later too.
    pub fn note_closed(&mut self) {
        if self.oldest_answered != u64::MAX {
            self.advanced = self.requests.len();
        }
    }

    pub fn forget_abandonments(&mut self) {
        self.abandoned_in_a_row = 0;
    }

    pub fn note_progress(&mut self) {
        self.has_progressed = true;
    }

    pub fn quiet_for(&self, now: Duration) -> Duration {
        if self.has_progressed { Duration::ZERO } else { now - self.quiet_since }
    }

    /// How long it may stay quiet before its next probe.
    pub fn next_probe(&self, now: Duration) -> Duration {
        if self.has_progressed { self.probe_after } else { (self.probed_at + self.probe_after).saturating_sub(now) }
    }

    /// `slowest_request` is what the link's lenders say. While they are that slow, silence proves nothing.
    pub fn judge_silence(&mut self, now: Duration, patience: Duration, slowest_request: Duration) -> Silence {
        if std::mem::take(&mut self.has_progressed) {
            let probe_after =
                if self.probed_at > self.quiet_since { self.probe_after * 2 } else { self.probe_after * 63 / 64 };
            self.probe_after = probe_after.min(patience / 2).max(PROBE_AFTER);
            (self.quiet_since, self.probed_at) = (now, now);
        }
        if now - self.quiet_since >= patience * (ABANDON_AFTER_PATIENCES << self.abandoned_in_a_row) + slowest_request {
            self.abandoned_in_a_row = MAX_DOUBLINGS.min(self.abandoned_in_a_row + 1);
            Silence::Abandon
        } else if now - self.probed_at >= self.probe_after {
            self.probed_at = now;
            Silence::Probe
        } else {
            Silence::Tolerable
        }
    }

    fn admit(&mut self) {
        while let Some(&(_, bytes)) = self.requests.get(self.admitted)
            && (self.admitted == 0 || self.admitted_bytes + bytes <= self.credit_bytes || !self.obeys_credit)
        {
            self.admitted += 1;
            self.admitted_bytes += bytes;
        }
    }
}
