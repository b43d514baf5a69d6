//! Finds the lenders that answer, but far more slowly than the others. Every write waits for both copies, so one sets a job's pace.
//!
//! A lender *lags* in a period if the job has waited far longer for it than for the median lender, in all and for each byte. So in a
//! cluster that is merely busy none does, and one that serves far more than the others is left to [`super::heat`].
//! A relayed write does not tell which of its lenders was slow, so one that lags gets its writes directly. If it goes on
//! lagging it is *slow*: it gets no new slabs, is read last, and the job's copies move off it where there is room.

use std::collections::BTreeMap;
use std::time::Duration;

use farside_wire::control::Command;

use super::peers::Peers;
use crate::protocol::view::{Peer, Wait};

/// A lender lags if a byte takes it this many times as long as the median. See journal/store-slow-lenders.md.
const LAG_FACTOR: f64 = 3.0;
/// It is slow once it has lagged in this many more periods than not.
const LAGS_TO_LEAVE: u32 = 3;
/// It gets another chance after this long without a lag.
const SLOW_FOR: Duration = Duration::from_secs(300);
/// At most one lender in this many is slow at a time, rounded up.
const LENDERS_PER_SLOW: usize = 32;

#[derive(Default)]
pub(super) struct Pace {
    /// In this period.
    waits: BTreeMap<Peer, Wait>,
    /// By [`Peer`], what each had served to all jobs when that began.
    served_bytes: Vec<u64>,
    /// When each slow lender last lagged.
    slow: BTreeMap<Peer, Duration>,
    /// The lenders that lag again, and are still in a relay. A steady stream of writes keeps one until its slab's epoch ends.
    pub still_relayed: Vec<Peer>,
}

impl Pace {
    pub fn handle_wait(&mut self, peer: Peer, Wait { time, bytes, is_shared }: Wait) {
        let sum = self.waits.entry(peer).or_default();
        *sum = Wait { time: sum.time + time, bytes: sum.bytes + bytes, is_shared: sum.is_shared || is_shared };
    }

    /// Ends a period, and returns the lenders that have become slow.
    pub fn review(&mut self, peers: &mut Peers) -> Vec<Peer> {
        let (lagging, mut found) = (self.lagging(peers), Vec::new());
        let most_slow = peers.iter().filter(|(_, lender)| lender.is_up()).count().div_ceil(LENDERS_PER_SLOW);
        self.slow.retain(|&peer, &mut at| peers.now < at + SLOW_FOR && !peers[peer].seems_dead());
        self.served_bytes = peers.iter().map(|(_, lender)| lender.served_bytes.unwrap_or(0)).collect();
        let waits = std::mem::take(&mut self.waits);
        for peer in (0..).map(Peer).take(self.served_bytes.len()) {
            let (lags, before) = (lagging.contains(&peer), peers[peer].lags);
            let is_own_lag = before == 0 || waits.get(&peer).is_some_and(|wait| !wait.is_shared);
            self.still_relayed.extend((lags && !is_own_lag).then_some(peer));
            peers[peer].lags =
                if lags { LAGS_TO_LEAVE.min(before + u32::from(is_own_lag)) } else { before.saturating_sub(1) };
            if peers[peer].lags == LAGS_TO_LEAVE && (self.slow.len() < most_slow || self.slow.contains_key(&peer)) {
                found.extend(self.slow.insert(peer, peers.now).is_none().then_some(peer));
            }
            let is_slow = self.slow.contains_key(&peer);
            if std::mem::replace(&mut peers[peer].is_slow, is_slow) != is_slow && peers[peer].has_session {
                peers.send(peer, Command::FindSlow(is_slow));
            }
        }
        found
    }

    fn lagging(&self, peers: &Peers) -> Vec<Peer> {
        let figures = |(&peer, wait): (&Peer, &Wait)| {
            let served_bytes = peers[peer].served_bytes?.saturating_sub(*self.served_bytes.get(peer.index())?);
            let seconds = wait.time.as_secs_f64();
            // A copy that is being made fills the links of its lenders.
            let is_fair = peers[peer].is_up() && peers[peer].pulls_in + peers[peer].pulls_out == 0;
            is_fair.then(|| (peer, [seconds, seconds / wait.bytes.max(1) as f64, served_bytes.max(wait.bytes) as f64]))
        };
        let lenders: Vec<(Peer, [f64; 3])> = self.waits.iter().filter_map(figures).collect();
        let [usual_seconds, usual_pace, usual_load] = [0, 1, 2].map(|figure| {
            let mut all: Vec<f64> = lenders.iter().map(|(_, figures)| figures[figure]).collect();
            all.sort_unstable_by(f64::total_cmp);
            all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
        });
        let lags = |&(_, [seconds, pace, load]): &(Peer, [f64; 3])| {
            pace > LAG_FACTOR * usual_pace && seconds > 2.0 * usual_seconds && load <= 2.0 * usual_load
        };
        lenders.into_iter().filter(lags).map(|(peer, _)| peer).collect()
    }
}
