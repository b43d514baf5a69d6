//! Finds the lenders that answer, but far more slowly than the others. Every write waits for both copies, so one sets a job's pace.
//!
//! A lender *lags* in a period if two things hold. The job has waited far longer for it than for the usual lender, both for each byte and
//! for each round trip. And its *rate of service* is low: what it has moved for all jobs, in the time for which it was awaited, is under
//! half of what other lenders move. A long queue makes a lender late, but does not lower that rate. So a busy lender never lags, and one
//! that serves far more than the others is left to [`super::heat`].
//! Nor does one whose round trips are as short as the job's own waits for a core could make them seem.
//!
//! A relayed write does not tell which of its lenders was slow, so one that lags again gets its writes directly. If it goes on lagging,
//! the job *finds* it slow, and tells it so. From its jobs' findings the lender gives [one verdict](farside_wire::control::Room::is_slow) to
//! all jobs, so that those which have not waited for it yet never need to. A host or a rack is slow if most of its lenders are.
//!
//! Among three lenders, a slow one shares a relay with each of the others, so all seem late alike. There it first gets its writes
//! directly because it is *outrun*: both others have lately moved far more than it has. Only lags can make it slow.
//!
//! A slow lender gets no new slabs, is read last, and the job's copies move off it where there is room. See journal/store-slow-lenders.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farside_wire::Member;
use farside_wire::control::Command;

use super::REVIEW_PERIOD;
use super::peers::Peers;
use crate::protocol::view::{Peer, Wait};

/// A lender lags if a byte takes it this many times as long as the usual lender.
const LAG_FACTOR: f64 = 3.0;
/// A round trip may wait for a core so many times, in the job or in a lender on the same machine.
const WAKES_PER_TRIP: u32 = 8;
/// A longer delay is rather a suspension.
const LONGEST_OWN_DELAY: Duration = Duration::from_millis(25);
/// It is kept out of relays once it has lagged in this many more periods than not, and is slow after twice as many.
const LAGS_TO_DOUBT: u32 = 2;
/// A lender's peak load fades by this factor in each period. It must outlast the seconds in which the job waits only for a slow lender.
const PEAK_FADING: f64 = 0.875;
/// It gets another chance after this long without a lag.
const SLOW_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Pace {
    /// In this period.
    waits: BTreeMap<Peer, Wait>,
    /// In this and the last few. A job that waits for one lender all through a period learns nothing of the others in it.
    recent: BTreeMap<Peer, Figures>,
    /// When each lender that the job has found slow last lagged.
    found: BTreeMap<Peer, Duration>,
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
    /// The most that this has lately been.
    peak_load: f64,
    /// Some of the latest period's wait was for relayed writes.
    is_shared: bool,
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
            let is_shared = waits.get(&peer).is_some_and(|wait| wait.is_shared);
            let load = peers[peer].load.bytes_per_s;
            let peak_load = load.max(sum.peak_load * PEAK_FADING);
            *sum = Figures { seconds, bytes, trips, load, peak_load, is_shared };
            (seconds >= 1e-3 || bytes >= 1024.0) && peers[peer].is_up()
        });
        let (lagging, suspects) = (lagging(&self.recent, self.own_delay), suspects(&self.recent));
        let outrun = outrun_among_three(&self.recent);
        self.own_delay -= self.own_delay / 4;
        let time_of = |peer: Peer| waits.get(&peer).map_or(Duration::ZERO, |wait| wait.time);
        // Slowness is relative to the others, so they must be the majority.
        let max_slow = peers.iter().filter(|(_, lender)| lender.is_up()).count().saturating_sub(1) / 2;
        let is_a_lender_lost = peers.iter().any(|(_, lender)| !lender.is_up() && lender.has_copies());
        self.found.retain(|&peer, &mut at| peers.now < at + SLOW_FOR && !peers[peer].seems_dead());
        for peer in (0..).map(Peer).take(peers.iter().count()) {
            // One long wait must not count again in the periods after it.
            let is_awaited = time_of(peer).as_secs_f64() > REVIEW_PERIOD.as_secs_f64() / LAG_FACTOR;
            let (lags, before) = (is_awaited && lagging.contains(&peer), peers[peer].lags);
            // What it is awaited for beyond any other is not due to a relay.
            let stands_out = || waits.keys().all(|&it| it == peer || time_of(it) + REVIEW_PERIOD < time_of(peer));
            // Relayed writes that are still queued neither convict nor acquit. An acquittal would fill that queue again.
            let is_undecided = is_awaited && waits[&peer].is_shared && before >= LAGS_TO_DOUBT;
            // A repair fills its links, and the job's requests queue behind that.
            let is_in_repair = is_a_lender_lost && peers[peer].pulls_in + peers[peer].pulls_out > 0;
            peers[peer].lags = match lags {
                true if is_in_repair => before,
                _ if is_undecided && !(lags && stands_out()) => before,
                true => (before + 1).min(2 * LAGS_TO_DOUBT),
                false if is_awaited && outrun == Some(peer) && before < LAGS_TO_DOUBT && !is_in_repair => {
                    before + u32::from(waits[&peer].is_shared)
                }
                // Its partners' figures still hold the waits that they shared with it, and must not acquit it.
                false if is_awaited && outrun == Some(peer) => before,
                // Among several slow lenders the job waits for one after another. A lull acquits none of them.
                false if !waits.contains_key(&peer) || suspects.contains_key(&peer) => before,
                false => before.saturating_sub(1),
            };
            // Its next waits are its own. Those that it has shared must not weigh on them.
            if peers[peer].lags >= LAGS_TO_DOUBT && waits.get(&peer).is_some_and(|wait| wait.is_shared) {
                self.recent.remove(&peer);
            }
            if lags
                && peers[peer].lags == 2 * LAGS_TO_DOUBT
                && (self.found.len() < max_slow || self.found.contains_key(&peer))
            {
                self.found.insert(peer, peers.now);
            }
            peers[peer].is_doubted = peers[peer].lags >= if peers[peer].is_doubted { 1 } else { LAGS_TO_DOUBT };
            let is_found = self.found.contains_key(&peer);
            if peers[peer].has_session && std::mem::replace(&mut peers[peer].was_found_slow, is_found) != is_found {
                peers.send(peer, Command::FindSlow(is_found));
            }
        }
        let slow = self.slow_lenders(peers, max_slow);
        let mut newly_slow = Vec::new();
        for peer in (0..).map(Peer).take(peers.iter().count()) {
            let was_slow = std::mem::replace(&mut peers[peer].is_slow, slow.contains(&peer));
            if peers[peer].is_slow && !was_slow && peers[peer].has_copies() {
                newly_slow.push(peer);
            }
        }
        newly_slow
    }

    /// The job's own findings, then the lenders' verdicts, then whole hosts and racks, as far as that leaves `max_slow` at most.
    /// Its own count even against the verdict, as only this job's way to the lender may be slow.
    fn slow_lenders(&self, peers: &Peers, max_slow: usize) -> BTreeSet<Peer> {
        let up = peers.iter().filter(|(_, lender)| lender.is_up());
        let mut slow = BTreeSet::from_iter(self.found.keys().copied());
        let admit = |slow: &mut BTreeSet<Peer>, more: Vec<Peer>| {
            if slow.len() + more.iter().filter(|peer| !slow.contains(peer)).count() <= max_slow {
                slow.extend(more);
            }
        };
        for (peer, _) in up.clone().filter(|(_, lender)| lender.room.is_slow) {
            admit(&mut slow, vec![peer]);
        }
        let domains: [fn(&Member) -> &str; 2] = [|member| &member.host, Member::rack];
        for domain in domains {
            for name in BTreeSet::from_iter(slow.iter().map(|&peer| domain(&peers[peer].member))) {
                let all = Vec::from_iter(up.clone().filter(|(_, it)| domain(&it.member) == name).map(|(peer, _)| peer));
                if 2 * all.iter().filter(|peer| slow.contains(peer)).count() > all.len() {
                    admit(&mut slow, all);
                }
            }
        }
        slow
    }
}

/// The suspects that have cost the job much time, and more than its own waits for a core could explain.
fn lagging(lenders: &BTreeMap<Peer, Figures>, own_delay: Duration) -> Vec<Peer> {
    let lags = |(peer, usual_seconds): &(Peer, f64)| {
        let Figures { seconds, trips, .. } = lenders[peer];
        seconds > usual_seconds + REVIEW_PERIOD.as_secs_f64() / LAG_FACTOR
            && seconds > trips * (own_delay * WAKES_PER_TRIP).as_secs_f64()
    };
    suspects(lenders).into_iter().filter(lags).map(|(peer, _)| peer).collect()
}

/// The lenders that are late and have a low rate of service, each with the time for which a usual one is awaited.
fn suspects(lenders: &BTreeMap<Peer, Figures>) -> BTreeMap<Peer, f64> {
    if lenders.len() < 3 {
        return BTreeMap::new();
    }
    // A relay makes two lenders seem slow. So those are compared with the lower quartile, and the others with the median.
    // Among three that would be the quickest, which is so only by chance.
    let by_quartile = suspects_beside(lenders, (lenders.len() - 1) / 4)
        .filter(|(peer, _)| lenders[peer].is_shared && lenders.len() > 3);
    suspects_beside(lenders, (lenders.len() - 1) / 2).chain(by_quartile).collect()
}

/// If the job uses three lenders: the one that it waits for the longest, if that has lately moved far less than each of the others.
fn outrun_among_three(lenders: &BTreeMap<Peer, Figures>) -> Option<Peer> {
    let (&peer, longest) = lenders.iter().max_by(|one, other| one.1.seconds.total_cmp(&other.1.seconds))?;
    let quicker = lenders.values().filter(|it| it.peak_load > LAG_FACTOR * longest.peak_load).count();
    (lenders.len() == 3 && quicker == 2).then_some(peer)
}

/// The usual figure is that of the given `rank`, from the least.
fn suspects_beside(lenders: &BTreeMap<Peer, Figures>, rank: usize) -> impl Iterator<Item = (Peer, f64)> {
    let usual = |figure: fn(&Figures) -> f64| {
        let mut all: Vec<f64> = lenders.values().map(figure).collect();
        *all.select_nth_unstable_by(rank, f64::total_cmp).1
    };
    let (usual_pace, usual_seconds) = (usual(|it| it.seconds / it.bytes.max(1.0)), usual(|it| it.seconds));
    let usual_trip = usual(|it| it.seconds / it.trips);
    let is_late = move |it: &Figures| it.seconds > LAG_FACTOR * (it.bytes * usual_pace).max(it.trips * usual_trip);
    // A lender can move at least what it moves for all jobs, and at least as fast as it has served this one.
    let mut loads = Vec::from_iter(lenders.values().filter(|it| !is_late(it)).map(|it| it.load));
    loads.sort_unstable_by(f64::total_cmp);
    let usual_rate = loads.get(loads.len() / 2).map_or(0.0, |&load| load).max(usual_pace.recip());
    let period = REVIEW_PERIOD.as_secs_f64();
    let is_suspect = move |it: &Figures| is_late(it) && 2.0 * it.load * period / it.seconds.min(period) < usual_rate;
    lenders.iter().filter(move |(_, it)| is_suspect(it)).map(move |(&peer, _)| (peer, usual_seconds))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::coordinator::peers::Loss;

    /// Seven lenders each move 100 MB for the job in 0.2 s, and 800 MB in all.
    fn lags(seconds: f64, load: f64) -> bool {
        let usual = (1..8).map(|peer| {
            (Peer(peer), Figures { seconds: 0.2, bytes: 100e6, trips: 50.0, load: 800e6, ..Figures::default() })
        });
        let all = usual
            .chain([(Peer(0), Figures { seconds, bytes: 100e6, trips: 50.0, load, ..Figures::default() })])
            .collect();
        lagging(&all, Duration::ZERO) == [Peer(0)]
    }

    #[test]
    fn a_lender_that_gets_the_small_requests_lags_only_if_its_round_trips_are_slower_too() {
        let lags = |trips: f64| {
            let usual = (1..4).map(|peer| {
                (Peer(peer), Figures { seconds: 0.1, bytes: 20e6, trips: 10.0, load: 20e6, ..Figures::default() })
            });
            let small = Figures { seconds: 2.0, bytes: trips * 36e3, trips, load: 1e6, ..Figures::default() };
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
            .zip(figures.map(|(seconds, bytes, trips, load)| Figures {
                seconds,
                bytes,
                trips,
                load,
                ..Figures::default()
            }))
            .collect();
        assert_eq!([100, 3000].map(|delay_us| lagging(&all, Duration::from_micros(delay_us)).len()), [1, 0]);
    }

    /// Lender 0 is slow, and relays writes to lender 1. Then it dies, and lender 1 gets its writes directly.
    #[test]
    fn the_partner_of_a_slow_lender_is_not_convicted_by_the_waits_that_they_shared() {
        let (mut peers, mut pace) = (Peers::with_lenders(&[1; 8]), Pace::default());
        let usual = Wait { time: Duration::from_millis(400), bytes: 10 << 20, trips: 10, is_shared: false };
        (0..8).for_each(|peer| peers.charge(Peer(peer), 0));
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
        peers.charge(Peer(0), 0);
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

    /// Lender 0 is late in each period, and the others are not.
    fn slow_after_late_periods(mut peers: Peers) -> Vec<u32> {
        let (mut pace, lenders) = (Pace::default(), peers.iter().count());
        let wait = |time| Wait { time, bytes: 1 << 20, trips: 1, is_shared: false };
        for _ in 0..12 {
            for peer in (0..).map(Peer).take(lenders) {
                pace.handle_wait(peer, wait(if peer.0 == 0 { REVIEW_PERIOD } else { REVIEW_PERIOD / 50 }));
            }
            pace.review(&mut peers);
        }
        slow(&peers)
    }

    #[test]
    fn the_source_of_a_repair_is_not_found_slow() {
        let slow_with = |pulls_out| {
            let mut peers = Peers::with_lenders(&[1; 8]);
            peers.charge(Peer(7), 0);
            peers.handle_loss(Peer(7), Loss::Refused);
            peers[Peer(0)].pulls_out = pulls_out;
            slow_after_late_periods(peers)
        };
        assert_eq!([0, 2].map(slow_with), [vec![0], vec![]]);
    }

    #[test]
    fn a_late_lender_lags_only_if_it_moves_far_less_than_the_others() {
        assert!(lags(4.0, 300e6));
        assert!(!lags(4.0, 800e6) && !lags(4.0, 1000e6) && !lags(0.5, 300e6));
    }

    #[test]
    fn six_of_sixteen_are_found_although_they_relay_to_six_others() {
        let (mut peers, mut pace) = (Peers::with_lenders(&[1; 16]), Pace::default());
        for _ in 0..5 {
            for peer in (0..16).map(Peer) {
                let is_shared = !peers[peer].is_doubted;
                let is_late = peer.0 < 6 || (peer.0 < 12 && is_shared);
                let time = if is_late { 2 * REVIEW_PERIOD } else { REVIEW_PERIOD / 10 };
                pace.handle_wait(peer, Wait { time, bytes: 1 << 20, trips: 1, is_shared });
            }
            pace.review(&mut peers);
        }
        assert_eq!(slow(&peers), [0, 1, 2, 3, 4, 5]);
    }

    /// All three seem late until the relayed writes of lender 0 have ended, ten periods after it was doubted. The others move much
    /// only in the first period and once those have ended. Returns whether lender 0 was ever doubted, and the slow ones.
    fn judge_three(peak_load: f64, direct_wait: Duration) -> (bool, Vec<u32>) {
        let (mut peers, mut pace) = (Peers::with_lenders(&[1; 3]), Pace::default());
        let mut doubted_periods = 0;
        for period in 0..30 {
            let is_relayed = doubted_periods < 10;
            for peer in (0..3).map(Peer) {
                let (time, load) = match (peer.0, is_relayed) {
                    (0, true) => (6 * REVIEW_PERIOD, 2e6),
                    (0, false) => (direct_wait, 2e6),
                    (_, true) => (5 * REVIEW_PERIOD, if period == 0 { peak_load } else { 1e6 }),
                    (_, false) => (REVIEW_PERIOD / 10, peak_load),
                };
                peers[peer].load.bytes_per_s = load;
                pace.handle_wait(peer, Wait { time, bytes: 2 << 20, trips: 1, is_shared: is_relayed || peer.0 > 0 });
            }
            pace.review(&mut peers);
            doubted_periods += u32::from(peers[Peer(0)].is_doubted);
        }
        (doubted_periods > 0, slow(&peers))
    }

    #[test]
    fn one_slow_lender_of_three_is_found_although_it_relays_to_both_others() {
        assert_eq!(judge_three(20e6, 6 * REVIEW_PERIOD), (true, vec![0]));
    }

    #[test]
    fn a_lender_that_is_outrun_is_not_slow_if_its_direct_writes_are_punctual() {
        assert_eq!(judge_three(20e6, REVIEW_PERIOD / 10), (true, vec![]));
    }

    #[test]
    fn three_lenders_that_are_late_alike_keep_their_relays() {
        assert_eq!(judge_three(4e6, 6 * REVIEW_PERIOD), (false, vec![]));
    }

    #[test]
    fn slow_lenders_that_are_awaited_in_turns_are_all_found() {
        let (mut peers, mut pace) = (Peers::with_lenders(&[1; 8]), Pace::default());
        let wait = |time| Wait { time, bytes: 1 << 20, trips: 1, is_shared: false };
        for period in 0..12 {
            pace.handle_wait(Peer(period % 3), wait(2 * REVIEW_PERIOD));
            (3..8).for_each(|peer| pace.handle_wait(Peer(peer), wait(REVIEW_PERIOD / 50)));
            pace.review(&mut peers);
        }
        assert_eq!(slow(&peers), [0, 1, 2]);
    }

    #[test]
    fn a_job_that_has_not_waited_follows_the_verdicts_and_leaves_a_rack_that_is_mostly_slow() {
        let (mut peers, mut pace) = (Peers::with_lenders(&[1; 12]), Pace::default());
        for peer in 0..12 {
            peers[Peer(peer)].member.rack = Some(format!("rack{}", peer / 3));
            peers[Peer(peer)].room.is_slow = [0, 1, 3].contains(&peer);
        }
        pace.review(&mut peers);
        assert_eq!(slow(&peers), [0, 1, 2, 3]);

        (0..12).for_each(|peer| peers[Peer(peer)].room.is_slow = true);
        pace.review(&mut peers);
        assert_eq!(slow(&peers).len(), 5);
    }

    fn slow(peers: &Peers) -> Vec<u32> {
        peers.iter().filter(|(_, lender)| lender.is_slow).map(|(peer, _)| peer.0).collect()
    }
}
