//! More copies for the slabs that make a lender hot.
//!
//! A lender is *hot* if it says that it is saturated, and serves far more than the other lenders do, counting every job. One that
//! keeps up is left alone however much it serves, since each further copy costs a round of gathers another request. Each job then
//! spreads its own busiest slabs, if on it; reads already go to the least busy copy. An extra copy costs a pull, memory,
//! and a send for every write. The pull also takes the link that it is to relieve. So a slab gets one only if its lender is still
//! hot after the slab was read for its whole size there, without being written. It loses that copy when it is written, when it has
//! cooled, or when any job needs the memory.
//!
//! A lender that is far busier even than the others in use is a *hot spot*: many jobs are waiting for it. Its slabs get
//! at once the copies that would even that out, and move off it, since every copy of a slab gets some of its reads.
//! A slab that has all the copies that it may have stays put: it would only carry its own heat from lender to lender.
//!
//! What each lender has served comes with its heartbeat. But a fleet all but stands still until that move, so it must begin soon. When one slab comes to take most of a job's reads,
//! the job asks the lenders in every period for a while. On a hot spot that slab moves before it was read for its whole size.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farside_wire::SlabId;
use farside_wire::control::Answer;

use super::peers::Peers;
use super::replicas::{Replicas, find};
use crate::protocol::config::BALANCING_PERIOD;
use crate::protocol::view::{MAX_COPIES, Peer, Slab};

/// A saturated lender is hot if it serves over this many times the mean. Below that, the others have too little to spare.
const HOT_FACTOR: u64 = 2;
/// A hot lender that serves this many times the mean of those that serve anything is a hot spot.
const HOT_SPOT_FACTOR: usize = 3;
/// Lenders are compared only when one has served this much since they last were, and slabs when the job has read as much.
const MIN_HOT_BYTES: u64 = 1 << 20;
/// A slab spreads only if it was read within this many periods, and one that comes to take most reads is news for as long.
const LULL_PERIODS: u32 = 8;
/// A slab that is not read for this many periods has cooled.
const COOL_PERIODS: u32 = 40;
/// Extra copies go when the lender of one has less than one part in this many free.
const SHORT_OF_ROOM_DIVISOR: u64 = 8;

/// A slab's reads since it was last written.
#[derive(Default)]
struct Reads {
    /// Since a comparison last found none of its lenders hot.
    bytes: u64,
    /// That came to its whole size at the last comparison. Reads count when they are asked for, so one comparison proves little.
    has_earned_copies: bool,
    period_bytes: u64,
    /// Since the slabs were last compared.
    new_bytes: u64,
    /// A sum that fades. Reads are told in lumps, so one period alone says little.
    recent_bytes: u64,
    idle_periods: u32,
    was_written: bool,
}

#[derive(Default)]
pub(super) struct Heat {
    reads: BTreeMap<SlabId, Reads>,
    /// The lenders whose last answer said so.
    saturated: BTreeSet<Peer>,
    /// What each lender had served when they were last compared.
    served_bytes: BTreeMap<Peer, u64>,
    /// The lenders that seemed hot then. It takes twice in a row, as one late answer makes any lender seem so.
    seemed_hot: BTreeMap<Peer, usize>,
    /// The last slab to take most of a period's reads, and for how many more periods that counts as news.
    dominant: Option<SlabId>,
    alert_periods: u32,
    /// When they were last asked out of turn, and when the question was put by whose answers they were last compared.
    asked_at: Duration,
    compared_as_of: Duration,
    period_ends: Duration,
}

impl Heat {
    pub fn handle_read(&mut self, id: SlabId, bytes: u32) {
        let reads = self.reads.entry(id).or_default();
        reads.bytes += u64::from(bytes);
        reads.period_bytes += u64::from(bytes);
        reads.new_bytes += u64::from(bytes);
    }

    pub fn handle_answer(&mut self, peer: Peer, answer: &Answer) {
        if answer.slowest_request.is_zero() {
            self.saturated.remove(&peer);
        } else {
            self.saturated.insert(peer);
        }
    }

    pub fn handle_written(&mut self, id: SlabId) {
        self.reads.entry(id).and_modify(|reads| reads.was_written = true);
    }

    /// The slab must earn its extra copies anew.
    pub fn forget(&mut self, id: SlabId) {
        self.reads.remove(&id);
    }

    /// Once a period, sets how many copies each slab should have. Returns the slabs for which that changed.
    pub fn balance(&mut self, slabs: &mut [Option<Replicas>], peers: &mut Peers, may_spread: bool) -> Vec<Slab> {
        if peers.now < self.period_ends {
            return Vec::new();
        }
        self.period_ends = peers.now + BALANCING_PERIOD;
        let beat = Some(peers.last_beat()).filter(|&at| at + BALANCING_PERIOD <= peers.now);
        let as_of = self.compared_as_of.max(self.asked_at).max(beat.unwrap_or_default());
        let has_answers = std::mem::replace(&mut self.compared_as_of, as_of) < as_of;
        let hot = if has_answers { self.hot_lenders(peers) } else { None };
        let (has_compared, hot) = (hot.is_some(), hot.unwrap_or_default());
        let dominant = self.note_dominant();
        let (mut changed, mut eligible, mut busiest_bytes) = (Vec::new(), Vec::new(), 0);
        self.reads.retain(|&id, reads| {
            let Some(slab) = find(slabs, id) else { return false };
            let period_bytes = std::mem::take(&mut reads.period_bytes);
            reads.recent_bytes = reads.recent_bytes * 7 / 8 + period_bytes;
            reads.idle_periods = if period_bytes > 0 { 0 } else { reads.idle_periods + 1 };
            let is_short =
                |&peer: &Peer| peers[peer].room.bytes < peers[peer].member.capacity_bytes / SHORT_OF_ROOM_DIVISOR;
            if reads.was_written || reads.idle_periods >= COOL_PERIODS || slab.copies.iter().skip(2).any(is_short) {
                changed.extend((slab.wanted != 2).then_some(Slab::of(id)));
                slab.cool(peers);
                return false;
            }
            let is_on_hot_lender = slab.copies.iter().any(|peer| hot.contains_key(peer));
            let copy_bytes = reads.recent_bytes / slab.copies.len().max(1) as u64;
            busiest_bytes = busiest_bytes.max(copy_bytes);
            let is_on_hot_spot = slab.copies.iter().any(|peer| hot.get(peer) >= Some(&HOT_SPOT_FACTOR));
            let is_due = reads.has_earned_copies || (dominant == Some(id) && is_on_hot_spot);
            if has_compared {
                if !slab.copies.iter().any(|peer| self.seemed_hot.contains_key(peer)) {
                    reads.bytes = 0;
                }
                reads.has_earned_copies = reads.bytes >= slab.bytes;
            }
            if reads.idle_periods < LULL_PERIODS && (is_due || reads.bytes >= slab.bytes) && may_spread {
                eligible.push((id, if is_due && is_on_hot_lender { copy_bytes } else { 0 }));
            }
            true
        });

        for &(id, _) in eligible.iter().filter(|&&(_, bytes)| bytes > busiest_bytes / 2) {
            if let Some(slab) = find(slabs, id).filter(|slab| slab.has_its_copies(peers) && slab.wanted < MAX_COPIES) {
                let factor = |peer: &Peer| hot.get(peer).copied().unwrap_or(0);
                slab.wanted = MAX_COPIES.min(slab.wanted * slab.copies.iter().map(factor).fold(2, usize::max));
                slab.leaving = slab.copies.iter().copied().filter(|peer| factor(peer) >= HOT_SPOT_FACTOR).collect();
                changed.push(Slab::of(id));
            }
        }

        if self.alert_periods > 0 || !(eligible.is_empty() || self.seemed_hot.is_empty()) {
            self.asked_at = peers.now;
            let listed: Vec<Peer> = peers.iter().filter(|(_, l)| l.takes_copies()).map(|(peer, _)| peer).collect();
            listed.into_iter().for_each(|peer| peers.probe(peer));
        }
        changed
    }

    /// The slab that has lately come to take most of the reads, if any has.
    fn note_dominant(&mut self) -> Option<SlabId> {
        let total_bytes: u64 = self.reads.values().map(|reads| reads.new_bytes).sum();
        self.alert_periods = self.alert_periods.saturating_sub(1);
        // A slow job tells of only a lump or two in a period, and so would find another slab dominant in each.
        if total_bytes >= MIN_HOT_BYTES {
            for (&id, reads) in &mut self.reads {
                let is_dominant = std::mem::take(&mut reads.new_bytes) > total_bytes / 2 && !reads.was_written;
                if is_dominant && self.dominant.replace(id) != Some(id) {
                    self.alert_periods = LULL_PERIODS;
                }
            }
        }
        self.dominant.filter(|_| self.alert_periods > 0)
    }

    /// Each with how many times the mean it serves, among the lenders that serve anything. `None` if too little has been served to tell.
    fn hot_lenders(&mut self, peers: &Peers) -> Option<BTreeMap<Peer, usize>> {
        let asked = peers.iter().filter(|(_, lender)| lender.takes_copies());
        let served: BTreeMap<_, _> = asked.filter_map(|(peer, lender)| Some((peer, lender.served_bytes?))).collect();
        self.served_bytes.retain(|peer, _| served.contains_key(peer));
        let gain = |(&peer, &bytes): (&Peer, &u64)| {
            (peer, bytes.saturating_sub(*self.served_bytes.entry(peer).or_insert(bytes)))
        };
        let gains: Vec<(Peer, u64)> = served.iter().map(gain).collect();
        if gains.iter().all(|&(_, bytes)| bytes < MIN_HOT_BYTES) {
            return None;
        }
        self.served_bytes = served;
        let total_bytes: u64 = gains.iter().map(|&(_, bytes)| bytes).sum();
        let (mean_bytes, in_use) =
            (total_bytes / gains.len() as u64, gains.iter().filter(|&&(_, bytes)| bytes > 0).count());
        let factor = |bytes: u64| usize::try_from(bytes * in_use as u64 / total_bytes).expect("at most the lenders");
        let hot = gains
            .into_iter()
            .filter(|&(peer, bytes)| bytes > HOT_FACTOR * mean_bytes && self.saturated.contains(&peer));
        let mut confirmed =
            std::mem::replace(&mut self.seemed_hot, hot.map(|(peer, bytes)| (peer, factor(bytes))).collect());
        confirmed.retain(|peer, _| self.seemed_hot.contains_key(peer));
        Some(confirmed)
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::SLAB_UNIT_BYTES;

    use super::*;
    use crate::protocol::coordinator::standby::Standbys;

    /// Whether a slab spreads, of four that are read alike. Each second has the units read of each, and whether its lender is hot then.
    fn spreads(seconds: &[(u32, bool)]) -> bool {
        let mut peers = Peers::with_lenders(&[64; 8]);
        let ids = [0, 1, 2, 3].map(|index| Slab(index).id(1));
        let slab = |id| Replicas::new(id, SLAB_UNIT_BYTES, (0..2).map(Peer).collect(), Standbys::new(id, 0));
        let mut slabs = ids.map(|id| Some(slab(id)));
        let mut heat = Heat { saturated: (0..8).map(Peer).collect(), ..Heat::default() };
        for &(units, is_hot) in seconds {
            for peer in (0..8).map(Peer) {
                let gain_bytes = if is_hot && peer == Peer(0) { 8 * MIN_HOT_BYTES } else { MIN_HOT_BYTES };
                *peers[peer].served_bytes.get_or_insert(0) += gain_bytes;
            }
            for id in ids {
                heat.handle_read(id, 1 + units * u32::try_from(SLAB_UNIT_BYTES).unwrap());
            }
            heat.asked_at = peers.now;
            peers.now += Duration::from_secs(1);
            if !heat.balance(&mut slabs, &mut peers, true).is_empty() {
                return true;
            }
        }
        false
    }

    #[test]
    fn only_reads_while_its_lender_is_hot_earn_a_slab_copies() {
        assert!(spreads(&[(0, false), (0, false), (1, true), (0, true)]));
        assert!(!spreads(&[(9, false), (9, false), (0, true), (0, true), (0, true)]));
    }

    #[test]
    fn a_burst_of_requests_as_the_heat_ends_earns_no_copies() {
        assert!(!spreads(&[(0, false), (0, false), (0, true), (9, true), (0, false), (0, false)]));
    }
}
