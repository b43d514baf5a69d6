//! How long a channel waits for each lender, and for how much. From that the coordinator tells which are slow.

use std::time::Duration;

use super::LinkId;
use super::lenders::SEND_COST_BYTES;
use crate::protocol::config::BALANCING_PERIOD;
use crate::protocol::view::{Notice, Peer, Wait};

#[derive(Clone, Default)]
struct Count {
    wait: Wait,
    counted_to: Duration,
    /// The serial of the newest request when the last round trip ended. A later one makes another trip.
    trip_began_after: u64,
}

#[derive(Default)]
pub(super) struct Waits {
    /// By [`Peer`].
    counts: Vec<Count>,
    /// Since `now`.
    awaited: Vec<LinkId>,
    pub was_left_alone: bool,
    /// Those that have answered while the channel was left alone, and nobody knows how soon.
    excused: Vec<Peer>,
    now: Duration,
    told_at: Duration,
}

impl Waits {
    /// The request with this `serial` has been answered. `newest` is that of the latest to be submitted.
    pub fn handle_reply(&mut self, link: LinkId, bytes: u64, serial: u64, newest: u64) {
        for peer in link.peers() {
            let count = count_of(&mut self.counts, peer);
            count.wait.bytes += bytes + SEND_COST_BYTES;
            if serial > count.trip_began_after {
                (count.wait.trips, count.trip_began_after) = (count.wait.trips + 1, newest);
            }
        }
    }

    /// The link's requests are waiting in the job, so the time from the last [`Self::handle_time`] to the next is not its lenders'.
    pub fn handle_unasked(&mut self, link: LinkId) {
        self.awaited.retain(|&awaited| awaited != link);
    }

    pub fn handle_progress(&mut self, link: LinkId) {
        if self.was_left_alone {
            for peer in link.peers() {
                if !self.excused.contains(&peer) {
                    self.excused.push(peer);
                }
            }
        }
    }

    /// Lets time pass. From now on the channel waits for these links.
    pub fn handle_time(&mut self, now: Duration, busy: &[LinkId], notices: &mut Vec<Notice>) {
        for (link, peer) in self.awaited.drain(..).flat_map(|link| link.peers().map(move |peer| (link, peer))) {
            let count = count_of(&mut self.counts, peer);
            if !self.excused.contains(&peer) {
                count.wait.time += now - std::mem::replace(&mut count.counted_to, now).max(self.now);
                count.wait.is_shared |= link.tail.is_some();
            }
        }
        if std::mem::take(&mut self.was_left_alone) {
            self.excused.clear();
        }
        self.awaited.extend_from_slice(busy);
        self.now = now;
        if now >= self.told_at + BALANCING_PERIOD {
            self.told_at = now;
            let waits = (0..).map(Peer).zip(self.counts.iter_mut().map(|count| std::mem::take(&mut count.wait)));
            let waits = waits.filter(|(_, wait)| *wait != Wait::default());
            notices.extend(waits.map(|(peer, wait)| Notice::Waited(peer, wait)));
        }
    }
}

fn count_of(counts: &mut Vec<Count>, peer: Peer) -> &mut Count {
    counts.resize(counts.len().max(peer.index() + 1), Count::default());
    &mut counts[peer.index()]
}

#[cfg(test)]
mod tests {
    use farside_wire::Class;

    use super::*;

    #[test]
    fn a_lender_is_not_charged_for_the_time_in_which_the_job_holds_its_writes_back() {
        let links = [0, 1].map(|peer| LinkId::direct(Class::WriteBack, Peer(peer)));
        let (mut waits, mut notices) = (Waits::default(), Vec::new());
        waits.handle_time(Duration::ZERO, &links, &mut notices);
        waits.handle_unasked(links[0]);
        waits.handle_time(BALANCING_PERIOD, &links, &mut notices);
        assert!(matches!(notices[..], [Notice::Waited(Peer(1), wait)] if wait.time == BALANCING_PERIOD));
    }
}
