//! Finds the lenders that answer, but far more slowly than the others. Every write waits for both copies, so one sets a job's pace.
//!
//! A lender *lags* in a period if the job has waited far longer for it than for the median lender, both for each byte and for each
//! round trip, and that is not for the lender's load. By bytes alone, a lender that gets a job's small requests would lag wherever round trips
//! are slow. So in a cluster that is merely busy none does, and one that serves far more than the others is left to [`super::heat`].
//! Nor does one whose round trips are as short as the job's own waits for a core could make them seem.
//! A relayed write does not tell which of its lenders was slow, so one that lags again gets its writes directly. If it goes on
//! lagging it is *slow*: it gets no new slabs, is read last, and the job's copies move off it where there is room.

use std::collections::BTreeMap;
use std::time::Duration;

use farside_wire::control::Command;

use super::REVIEW_PERIOD;
use super::peers::Peers;
use crate::protocol::view::{Peer, Wait};

/// A lender lags if a byte takes it this many times as long as the median. See journal/store-slow-lenders.md.
const LAG_FACTOR: f64 = 3.0;
/// A round trip may wait for a core so many times, in the job or in a lender on the same machine.
const WAKES_PER_TRIP: u32 = 8;
/// A longer delay is rather a suspension.
const LONGEST_OWN_DELAY: Duration = Duration::from_millis(25);
/// It is kept out of relays once it has lagged in this many more periods than not, and is slow after twice as many.
const LAGS_TO_DOUBT: u32 = 2;
/// It gets another chance after this long without a lag.
const SLOW_FOR: Duration = Duration::from_secs(300);
/// At most this many are slow at a time, and at most one lender in this many.
const MAX_SLOW: usize = 4;

#[derive(Default)]
pub(super) struct Pace {
    /// In this period.
    waits: BTreeMap<Peer, Wait>,
    /// In this and the last few. A job that waits for one lender all through a period learns nothing of the others in it.
    recent: BTreeMap<Peer, Figures>,
    /// When each slow lender last lagged.
    slow: BTreeMap<Peer, Duration>,
    /// The longest that the job has lately waited for a core.
    own_delay: Duration,
}

/// One lender in the last few periods.
#[derive(Debug, Default)]
struct Figures {
    /// The means for a period, of the sums over the job's channels.
    seconds: f64,
    bytes: f64,
    trips: f64,
    /// The bytes a second that it reads and writes, for all jobs.
    load: f64,
}

impl Pace {
    pub fn handle_wait(&mut self, peer: Peer, wait: Wait) {
        let sum = self.waits.entry(peer).or_default();
        (sum.time, sum.bytes, sum.trips) = (sum.time + wait.time, sum.bytes + wait.bytes, sum.trips + wait.trips);
        sum.is_shared |= wait.is_shared;
    }

    pub fn handle_own_delay(&mut self, delay: Duration) {
        self.own_delay = self.own_delay.max(delay.min(LONGEST_OWN_DELAY));
    }

    /// Ends a period, and returns the lenders that have become slow.
    pub fn review(&mut self, peers: &mut Peers) -> Vec<Peer> {
        let waits = std::mem::take(&mut self.waits);
        for (peer, wait) in &waits {
            // If a doubted lender's figures were forgotten, this period stands for the earlier ones too.
            let is_afresh = peers[*peer].lags >= LAGS_TO_DOUBT && !self.recent.contains_key(peer);
            let weight = if is_afresh { 2.0 } else { 1.0 };
            let sum = self.recent.entry(*peer).or_default();
            sum.seconds += weight * wait.time.as_secs_f64();
            sum.bytes += weight * wait.bytes as f64;
            sum.trips += weight * f64::from(wait.trips);
        }
        self.recent.retain(|&peer, sum| {
            let [seconds, bytes, trips] = [sum.seconds, sum.bytes, sum.trips].map(|figure| figure / 2.0);
            *sum = Figures { seconds, bytes, trips, load: peers[peer].load.bytes_per_s };
            (seconds >= 1e-3 || bytes >= 1024.0) && peers[peer].is_up()
        });
        let (lagging, mut found) = (lagging(&self.recent, self.own_delay), Vec::new());
        self.own_delay -= self.own_delay / 4;
        let time_of = |peer: Peer| waits.get(&peer).map_or(Duration::ZERO, |wait| wait.time);
        let most_slow = MAX_SLOW.min(peers.iter().filter(|(_, lender)| lender.is_up()).count() / MAX_SLOW);
        self.slow.retain(|&peer, &mut at| peers.now < at + SLOW_FOR && !peers[peer].seems_dead());
        for peer in (0..).map(Peer).take(peers.iter().count()) {
            // One long wait must not count again in the periods after it.
            let is_awaited = time_of(peer).as_secs_f64() > REVIEW_PERIOD.as_secs_f64() / LAG_FACTOR;
            let (lags, before) = (is_awaited && lagging.contains(&peer), peers[peer].lags);
            // What it is awaited for beyond any other is not due to a relay.
            let stands_out = || waits.keys().all(|&it| it == peer || time_of(it) + REVIEW_PERIOD < time_of(peer));
            // Relayed writes that are still queued neither convict nor acquit. An acquittal would fill that queue again.
            let is_undecided = is_awaited && waits[&peer].is_shared && before >= LAGS_TO_DOUBT;
            peers[peer].lags = match lags {
                _ if is_undecided && !(lags && stands_out()) => before,
                true => (before + 1).min(2 * LAGS_TO_DOUBT),
                false => before.saturating_sub(1),
            };
            // Its next waits are its own. Those that it has shared must not weigh on them.
            if peers[peer].lags >= LAGS_TO_DOUBT && waits.get(&peer).is_some_and(|wait| wait.is_shared) {
                self.recent.remove(&peer);
            }
            if peers[peer].lags == 2 * LAGS_TO_DOUBT && (self.slow.len() < most_slow || self.slow.contains_key(&peer)) {
                found.extend(self.slow.insert(peer, peers.now).is_none().then_some(peer));
            }
            peers[peer].is_doubted = peers[peer].lags >= if peers[peer].is_doubted { 1 } else { LAGS_TO_DOUBT };
            let is_slow = self.slow.contains_key(&peer);
            if peers[peer].has_session && std::mem::replace(&mut peers[peer].is_slow, is_slow) != is_slow {
                peers.send(peer, Command::FindSlow(is_slow));
            }
        }
        found
    }
}

fn lagging(lenders: &BTreeMap<Peer, Figures>, own_delay: Duration) -> Vec<Peer> {
    // A relay makes two lenders seem slow, and the median must be that of the others.
    if lenders.len() < 4 {
        return Vec::new();
    }
    let median = |figure: fn(&Figures) -> f64| {
        let mut all: Vec<f64> = lenders.values().map(figure).collect();
        *all.select_nth_unstable_by((lenders.len() - 1) / 2, f64::total_cmp).1
    };
    let (usual_pace, usual_seconds) = (median(|it| it.seconds / it.bytes.max(1.0)), median(|it| it.seconds));
    let usual_trip = median(|it| it.seconds / it.trips);
    let is_late = |it: &Figures| it.seconds > LAG_FACTOR * (it.bytes * usual_pace).max(it.trips * usual_trip);
    let borne_load = lenders.values().filter(|it| !is_late(it)).map(|it| it.load).fold(0.0, f64::max);
    let period = REVIEW_PERIOD.as_secs_f64();
    let lags = |it: &Figures| {
        let matters = it.seconds > usual_seconds + period / LAG_FACTOR;
        // Another bears as much without being late, or would move it in half the time for which this one is awaited.
        let is_load_light = it.load <= borne_load || 2.0 * it.load * period * usual_pace < it.seconds.min(period);
        let may_be_own = it.seconds <= it.trips * (own_delay * WAKES_PER_TRIP).as_secs_f64();
        is_late(it) && matters && is_load_light && !may_be_own
    };
    lenders.iter().filter(|(_, it)| lags(it)).map(|(&peer, _)| peer).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::coordinator::peers::Loss;

    /// Seven lenders each move 100 MB for the job in 0.2 s, and 800 MB in all.
    fn lags(seconds: f64, load: f64) -> bool {
        let usual = (1..8).map(|peer| (Peer(peer), Figures { seconds: 0.2, bytes: 100e6, trips: 50.0, load: 800e6 }));
        let all = usual.chain([(Peer(0), Figures { seconds, bytes: 100e6, trips: 50.0, load })]).collect();
        lagging(&all, Duration::ZERO) == [Peer(0)]
    }

    #[test]
    fn a_lender_that_gets_the_small_requests_lags_only_if_its_round_trips_are_slower_too() {
        let lags = |trips: f64| {
            let usual = (1..4).map(|peer| (Peer(peer), Figures { seconds: 0.1, bytes: 20e6, trips: 10.0, load: 20e6 }));
            let small = Figures { seconds: 2.0, bytes: trips * 36e3, trips, load: 1e6 };
            lagging(&usual.chain([(Peer(0), small)]).collect(), Duration::ZERO) == [Peer(0)]
        };
        assert!(!lags(200.0) && lags(20.0));
    }

    /// The figures are those of a job on crowded cores, beside healthy lenders.
    #[test]
    fn a_lender_does_not_lag_by_as_little_as_the_job_itself_waits_for_a_core() {
        let figures = [
            (1e-4, 119e3, 0.3, 82e6),
            (1e-3, 31e3, 0.2, 30e6),
            (0.737, 5.2e6, 144.0, 7e6),
            (1.041, 85e6, 2408.0, 64e6),
        ];
        let all = (0..)
            .map(Peer)
            .zip(figures.map(|(seconds, bytes, trips, load)| Figures { seconds, bytes, trips, load }))
            .collect();
        assert_eq!([100, 3000].map(|delay_us| lagging(&all, Duration::from_micros(delay_us)).len()), [1, 0]);
    }

    /// Lender 0 is slow, and relays writes to lender 1. Then it dies, and lender 1 gets its writes directly.
    #[test]
    fn the_partner_of_a_slow_lender_is_not_convicted_by_the_waits_that_they_shared() {
        let (mut peers, mut pace) = (Peers::with_lenders(&[1; 8]), Pace::default());
        let usual = Wait { time: Duration::from_millis(400), bytes: 10 << 20, trips: 10, is_shared: false };
        let relayed = Wait { time: Duration::from_secs(3), bytes: 1 << 20, trips: 1, is_shared: true };
        for _ in 0..6 {
            for peer in 0..8 {
                pace.handle_wait(Peer(peer), if peer < 2 { relayed } else { usual });
            }
            assert_eq!(pace.review(&mut peers), []);
        }
        assert!(peers[Peer(1)].is_doubted);

        peers.handle_loss(Peer(0), Loss::Refused);
        for _ in 0..6 {
            for peer in 1..8 {
                pace.handle_wait(Peer(peer), usual);
            }
            assert_eq!(pace.review(&mut peers), []);
        }
        assert!(!peers[Peer(1)].is_doubted);
    }

    #[test]
    fn a_doubted_lender_that_is_awaited_all_the_time_is_convicted_by_its_first_two_periods_without_relays() {
        let (mut peers, mut pace) = (Peers::with_lenders(&[1; 8]), Pace::default());
        let usual = Wait { time: Duration::from_millis(250), bytes: 10 << 20, trips: 10, is_shared: false };
        let mut review = |is_shared| {
            pace.handle_wait(Peer(0), Wait { time: REVIEW_PERIOD, bytes: 1 << 20, trips: 1, is_shared });
            for peer in 1..8 {
                pace.handle_wait(Peer(peer), usual);
            }
            pace.review(&mut peers)
        };
        for _ in 0..6 {
            assert_eq!(review(true), []);
        }
        assert_eq!([review(false), review(false)], [vec![], vec![Peer(0)]]);
    }

    #[test]
    fn a_lender_that_is_late_because_it_carries_more_than_the_others_does_not_lag() {
        assert!(lags(4.0, 300e6) && lags(4.0, 800e6));
        assert!(!lags(4.0, 1000e6) && !lags(0.5, 300e6));
    }
}
