//! How long a channel waits for each lender, and for how much. From that the coordinator tells which are slow.

use std::time::Duration;

use super::LinkId;
use super::lenders::SEND_COST_BYTES;
use crate::protocol::view::{Notice, Peer, Wait};

/// The coordinator is told once in this much of a channel's time.
const PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Waits {
    /// By [`Peer`], each with the time up to which it is counted.
    counts: Vec<(Wait, Duration)>,
    /// Since `now`.
    awaited: Vec<LinkId>,
    now: Duration,
    told_at: Duration,
}

impl Waits {
    pub fn handle_reply(&mut self, link: LinkId, bytes: u64) {
        link.peers().for_each(|peer| count_of(&mut self.counts, peer).0.bytes += bytes + SEND_COST_BYTES);
    }

    /// Lets time pass. From now on the channel waits for these links.
    pub fn handle_time(&mut self, now: Duration, busy: &[LinkId], notices: &mut Vec<Notice>) {
        for (link, peer) in self.awaited.drain(..).flat_map(|link| link.peers().map(move |peer| (link, peer))) {
            let (wait, counted_to) = count_of(&mut self.counts, peer);
            wait.time += now - std::mem::replace(counted_to, now).max(self.now);
            wait.is_shared |= link.tail.is_some();
        }
        self.awaited.extend_from_slice(busy);
        self.now = now;
        if now >= self.told_at + PERIOD {
            self.told_at = now;
            let counts = (0..).map(Peer).zip(self.counts.drain(..)).filter(|(_, (wait, _))| *wait != Wait::default());
            notices.extend(counts.map(|(peer, (wait, _))| Notice::Waited(peer, wait)));
        }
    }
}

fn count_of(counts: &mut Vec<(Wait, Duration)>, peer: Peer) -> &mut (Wait, Duration) {
    counts.resize(counts.len().max(peer.index() + 1), Default::default());
    &mut counts[peer.index()]
}
