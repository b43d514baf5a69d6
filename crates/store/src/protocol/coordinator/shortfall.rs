//! When a job is granted memory without standbys: a lender has left, and the job needs that lender's share.
//!
//! The room that is set aside is there so that a loss ends no job. If the lenders that are left had to set aside as much
//! again, the loss would end it after all, by a refused allocation. So until the cluster can hold as much as it could before, a
//! job that would be refused gives up its own standbys instead, and takes them again as far as there is room. It may also take
//! what other jobs have set aside against a second loss, but never what their repairs of this one need, nor what is held for their
//! reservations.
//!
//! It makes no difference how the lender left: it died, fell silent, stopped, or gave all its memory back. The job gets no more than the whole cluster
//! could have repaired. So all jobs end up as they would have, had the allocation come just before the loss.
//!
//! One that has only shrunk has not left. Nor has one that is draining, and still has its memory: another lender's crash would be the first.
//! The job gets as much then, but with that lender as a standby. If that crash comes, and the others have no room, the draining lender is
//! *recalled*: it takes the job's copies for as long as standbys are waived, and then drains again as far as there is room.
//!
//! There is one other case. A reservation that was made on two lenders holds no room for repair, and stays good when a third joins.
//!
//! "Two lenders" here stands for any cluster that one lender's loss would leave with a single host, and "the third" for the lender that ends that.

use std::collections::BTreeMap;
use std::time::Duration;

use farside_wire::{
    LenderId, MIN_LARGE_SHARE_BYTES, Member, Outlook, Whole, are_two_hosts, can_repair_any_loss, grantable_bytes,
    margin_bytes, most_heap_bytes,
};

use super::peers::{Lender, Peers};
use super::survey::Survey;
use crate::protocol::view::Peer;

/// A lender that is only silent counts as lost after this long.
const SILENCE: Duration = Duration::from_secs(3);
/// A silent lender without copies is waited for as long as the directory would go on listing it, which may itself be away.
pub(super) const LONGEST_ABSENCE: Duration = Duration::from_secs(20);
/// Allocations come in bursts, so standbys that were given up are not sought again for this long.
const WAIVER: Duration = Duration::from_secs(2);

/// A hold gives at most one part in this many to the cluster's margin. It is that much larger than its reservation, which so stays whole.
const HOLD_MARGIN_DIVISOR: u64 = 10;
/// The same for one in [large shares](farside_wire::large_share_bytes).
const LARGE_HOLD_MARGIN_DIVISOR: u64 = 21;

/// What one lender has lent.
#[derive(Default)]
struct Offer {
    most_bytes: u64,
    /// The latest capacity other than none.
    last_bytes: u64,
    left_at: Option<Duration>,
    /// When it was last not known to take copies.
    came_at: Duration,
}

/// What the sum of all heaps says of an allocation.
pub(super) struct Allowance {
    /// The job's reservation covers it, so no sum bounds it.
    pub is_held: bool,
    /// The whole cluster would have granted it.
    pub is_due: bool,
    /// It may be granted with standbys.
    pub is_repairable: bool,
    /// It may be granted without.
    pub may_waive: bool,
    pub repairable_bytes: u64,
    due_bytes: u64,
}

impl Allowance {
    /// The bound on all heaps, with it.
    pub fn most_heap_bytes(&self, is_waived: bool) -> Option<u64> {
        (!self.is_held).then_some(if is_waived { self.due_bytes } else { self.repairable_bytes })
    }
}

#[derive(Default)]
pub(super) struct Shortfall {
    /// The most heap that the cluster could ever hold with room for repair, less what has shrunk since. Zero if it never had three lenders.
    whole_bytes: u64,
    /// Until it has: what it could hold with a third lender that is listed, and has never answered. If that one is
    /// unlisted first, the job is as one that started a moment later, on two lenders.
    supposed_bytes: u64,
    /// The lenders that made up the larger of those two.
    whole: Vec<Peer>,
    offers: BTreeMap<Peer, Offer>,
    waived_until: Duration,
}

impl Shortfall {
    /// Takes note of the lenders as they are now. One that never answered this job was never its to lose, unless it is the third.
    pub fn observe(&mut self, peers: &Peers) {
        for (peer, lender) in peers.iter() {
            let (offer, bytes) = (self.offers.entry(peer).or_default(), lender.member.capacity_bytes);
            if bytes > 0 {
                // What a lender gives back and stays is no longer the job's to miss. It held at most as much heap.
                self.whole_bytes = self.whole_bytes.saturating_sub(offer.last_bytes.saturating_sub(bytes));
                (offer.most_bytes, offer.last_bytes) = (offer.most_bytes.max(bytes), bytes);
            }
            // A lender drains while it shrinks.
            let stays =
                lender.takes_copies() || lender.lingers() || (lender.is_up() && (1..offer.most_bytes).contains(&bytes));
            offer.left_at = (!stays).then(|| offer.left_at.unwrap_or(peers.now));
            if !lender.takes_copies() || lender.served_bytes.is_none() {
                offer.came_at = peers.now;
            }
        }
        if !peers.iter().any(|(_, lender)| lender.takes_copies() && lender.served_bytes.is_none()) {
            if !self.falls_short(peers, Lender::takes_copies, self.whole_bytes) && self.have_served_together(peers) {
                self.whole_bytes = self.repairable_bytes(peers, Lender::takes_copies);
                self.whole = those(peers, Lender::takes_copies);
            }
            self.supposed_bytes = 0;
            if self.whole_bytes == 0 {
                let is_listed = |lender: &Lender| lender.is_listed && lender.member.capacity_bytes > 0;
                self.whole_bytes = self.repairable_bytes(peers, |it| is_listed(it) && it.served_bytes.is_some());
                self.supposed_bytes = if self.whole_bytes == 0 { self.repairable_bytes(peers, is_listed) } else { 0 };
                self.whole = those(peers, is_listed);
            }
        }
    }

    /// Takes over what an earlier program of the job has seen, if that is more.
    pub fn inherit(&mut self, whole: Whole, peers: &mut Peers) {
        if whole.bytes > self.whole_bytes {
            self.whole.clear();
            for member in whole.lenders {
                let (bytes, peer) = (member.capacity_bytes, peers.remember(member));
                let offer = self.offers.entry(peer).or_default();
                (offer.most_bytes, offer.last_bytes) = (offer.most_bytes.max(bytes), bytes);
                self.whole.push(peer);
            }
            self.whole.sort_unstable();
            (self.whole_bytes, self.supposed_bytes) = (whole.bytes, 0);
        }
    }

    pub fn outlook(&self, peers: &Peers) -> Outlook {
        let answering = peers.iter().filter(|(_, it)| it.is_listed && it.is_up() && it.served_bytes.is_some());
        let offer =
            |peer: &Peer| Member { capacity_bytes: self.offers[peer].last_bytes, ..peers[*peer].member.clone() };
        Outlook {
            lenders: answering.map(|(_, lender)| lender.member.clone()).collect(),
            stopped: super::restarts::lately_stopped(peers).map(|lender| lender.member.id).collect(),
            whole: Whole {
                bytes: self.whole_bytes,
                lenders: self.whole.iter().map(offer).collect(),
                departures: Vec::new(),
            },
        }
    }

    /// A newcomer may be the replacement of a lender whose death has yet to be noticed. So it counts once all have answered after it came.
    fn have_served_together(&self, peers: &Peers) -> bool {
        let serving = those(peers, Lender::takes_copies);
        let newcomers = serving.iter().filter(|peer| self.whole.binary_search(peer).is_err());
        let came_at = newcomers.map(|peer| self.offers[peer].came_at).max().filter(|_| self.whole_bytes > 0);
        came_at.is_none_or(|came_at| serving.iter().all(|&peer| peers[peer].answered_at > came_at))
    }

    pub fn whole_bytes(&self) -> u64 {
        self.whole_bytes.max(self.supposed_bytes)
    }

    /// Whether that counts this lender, or did until another took its place. It lacks those that were told to stop before the job began.
    pub fn counts(&self, lender: LenderId, peers: &Peers) -> bool {
        // One that has left stays listed with its capacity, also for a job that begins afterwards.
        let has_lent = |peer: Peer| peers[peer].served_bytes.is_some() || self.whole.contains(&peer);
        self.offers
            .iter()
            .any(|(&peer, offer)| offer.most_bytes > 0 && peers[peer].member.id == lender && has_lent(peer))
    }

    /// As much of that as other jobs' reservations leave. Their shares are even, so an absent lender held what the others do.
    /// So does one that drains: its books show the whole share as unfilled again, for copies which now lie elsewhere.
    pub fn due_bytes(&self, survey: &Survey, peers: &Peers) -> u64 {
        let held_bytes =
            |peer| survey.books.get(peer).filter(|_| peers[*peer].takes_copies()).map(|books| books.others_held_bytes);
        let usual_bytes = self.whole.iter().filter_map(held_bytes).min().unwrap_or(0);
        let left = |peer| {
            let bytes = self.offers[peer].last_bytes.saturating_sub(held_bytes(peer).unwrap_or(usual_bytes));
            (peers[*peer].member.host.as_str(), bytes)
        };
        self.whole_bytes().min(most_heap_bytes(&self.whole.iter().map(left).collect::<Vec<_>>()))
    }

    pub fn allowance(&self, bytes: u64, survey: &Survey, peers: &Peers) -> Allowance {
        let (heap_bytes, due_bytes) = (survey.heap_bytes(peers) + bytes, self.due_bytes(survey, peers));
        let is_held = bytes <= self.held_bytes(survey, peers);
        let is_due = is_held || heap_bytes <= due_bytes;
        let may_waive = (is_due && self.applies(peers)) || (is_held && Self::is_held_by_two_lenders(peers));
        let has_last_standby = peers.iter().any(|(_, lender)| lender.is_last_standby());
        let drained_bytes = if has_last_standby { due_bytes.min(survey.most_heap_bytes(peers)) } else { 0 };
        let repairable_bytes = Self::present_bytes(peers).max(drained_bytes);
        let is_repairable = is_held || heap_bytes <= repairable_bytes;
        Allowance { is_held, is_due, is_repairable, may_waive, repairable_bytes, due_bytes }
    }

    /// How much more heap the job's reservation covers. While no lender is missed, that leaves its room for repair, and a margin.
    fn held_bytes(&self, survey: &Survey, peers: &Peers) -> u64 {
        let unfilled_bytes: u64 = survey.usable(peers).map(|(_, books)| books.own_held_bytes).sum();
        if self.applies(peers) || peers.iter().any(|(_, it)| it.lingers()) || Self::is_held_by_two_lenders(peers) {
            return unfilled_bytes / 2;
        }
        let holds = || survey.usable(peers).map(|(_, books)| books.own_hold_bytes);
        let repair_bytes = holds().max().unwrap_or(0);
        let is_large = repair_bytes >= MIN_LARGE_SHARE_BYTES;
        let divisor = if is_large { LARGE_HOLD_MARGIN_DIVISOR } else { HOLD_MARGIN_DIVISOR };
        let spare_bytes = (holds().sum::<u64>() - repair_bytes) / 2 / divisor;
        let margin_bytes = margin_bytes(survey.most_heap_bytes(peers), holds().count()).min(spare_bytes);
        (unfilled_bytes.saturating_sub(repair_bytes) / 2).saturating_sub(margin_bytes)
    }

    /// Then its reservation includes no room for repair.
    pub fn is_held_by_two_lenders(peers: &Peers) -> bool {
        let holders = || peers.hosts(|lender| lender.room.held_bytes.is_some());
        are_two_hosts(holders()) && !can_repair_any_loss(holders())
    }

    /// Whether the whole counts on a lender which will soon either answer or be unlisted, and two others would do without it.
    pub fn is_provisional(&self, peers: &Peers) -> bool {
        let is_awaited =
            |it: &Lender| it.is_listed && it.served_bytes.is_none() && peers.now < it.suspected_at + LONGEST_ABSENCE;
        self.supposed_bytes > 0 && !peers.is_cut_off() && peers.iter().any(|(_, lender)| is_awaited(lender))
    }

    /// Whether new slabs need standbys, unless those are waived. A third lender counts even while it is away.
    pub fn expects_standbys(&self, peers: &Peers) -> bool {
        self.whole_bytes() > 0
            || can_repair_any_loss(peers.hosts(|it| it.takes_copies() || (it.may_return() && it.is_listed)))
    }

    /// The lender whose memory the job is short of: the latest to leave.
    pub fn lost(&self, peers: &Peers) -> Option<Peer> {
        let absent = self.offers.iter().filter_map(|(&peer, offer)| Some((peer, offer.left_at?)));
        absent.filter(|&(peer, _)| !has_just_fallen_silent(&peers[peer], peers)).max_by_key(|it| it.1).map(|it| it.0)
    }

    /// Whether all heaps together could be repaired. Standbys for a new slab do not prove that, while older slabs have none.
    pub fn is_repairable(heap_bytes: u64, peers: &Peers) -> bool {
        heap_bytes <= Self::present_bytes(peers)
    }

    /// The most heap that the lenders which take copies are to be given.
    pub fn present_bytes(peers: &Peers) -> u64 {
        let members = peers.iter().filter(|(_, lender)| lender.takes_copies()).map(|(_, lender)| &lender.member);
        let lenders: Vec<_> = members.map(|member| (member.host.as_str(), member.capacity_bytes)).collect();
        grantable_bytes(&lenders)
    }

    /// Whether it offers less than it did, but still something.
    pub fn has_shrunk(&self, peer: Peer, peers: &Peers) -> bool {
        self.offers.get(&peer).is_some_and(|offer| (1..offer.most_bytes).contains(&peers[peer].member.capacity_bytes))
    }

    /// Whether the job may do without standbys.
    pub fn applies(&self, peers: &Peers) -> bool {
        let is_there =
            |lender: &Lender| lender.takes_copies() || lender.lingers() || has_just_fallen_silent(lender, peers);
        self.lost(peers).is_some() && self.falls_short(peers, is_there, self.whole_bytes())
    }

    /// Whether the lenders which count are given less than `whole_bytes` because they can hold less than the whole cluster.
    /// The margin alone may take more than a tiny fourth lender brings, which is no loss.
    fn falls_short(&self, peers: &Peers, counts: impl Fn(&Lender) -> bool, whole_bytes: u64) -> bool {
        let present = self.sizes(&those(peers, counts), peers);
        repairable(&present, grantable_bytes) < whole_bytes
            && repairable(&present, most_heap_bytes) < most_heap_bytes(&self.sizes(&self.whole, peers))
    }

    /// Whether it does so now.
    pub fn is_waived(&self, peers: &Peers) -> bool {
        peers.now < self.waived_until && (self.applies(peers) || Self::is_held_by_two_lenders(peers))
    }

    /// Whether a lender will either answer again or count as lost in a moment. A refusal now would be premature.
    pub fn is_impending(peers: &Peers) -> bool {
        peers.iter().any(|(_, lender)| has_just_fallen_silent(lender, peers))
    }

    /// Begins to do without standbys, or goes on.
    pub fn waive(&mut self, peers: &mut Peers) {
        (self.waived_until, peers.are_standbys_waived) = (peers.now + WAIVER, true);
    }

    /// The most heap that the lenders which count could hold, with room for repair.
    fn repairable_bytes(&self, peers: &Peers, counts: impl Fn(&Lender) -> bool) -> u64 {
        repairable(&self.sizes(&those(peers, counts), peers), grantable_bytes)
    }

    /// Each lender's host, and what it has last lent.
    fn sizes<'a>(&self, lenders: &[Peer], peers: &'a Peers) -> Vec<(&'a str, u64)> {
        let bytes = |peer| self.offers.get(peer).map_or(0, |offer| offer.last_bytes);
        lenders.iter().map(|peer| (peers[*peer].member.host.as_str(), bytes(peer))).collect()
    }
}

/// A `bound` on these lenders' heaps, or 0 if some loss would leave them a single host.
fn repairable(lenders: &[(&str, u64)], bound: fn(&[(&str, u64)]) -> u64) -> u64 {
    if can_repair_any_loss(lenders.iter().map(|&(host, _)| host)) { bound(lenders) } else { 0 }
}

fn those(peers: &Peers, counts: impl Fn(&Lender) -> bool) -> Vec<Peer> {
    peers.iter().filter(|(_, lender)| counts(lender)).map(|(peer, _)| peer).collect()
}

fn has_just_fallen_silent(lender: &Lender, peers: &Peers) -> bool {
    lender.may_return() && !lender.seems_dead() && peers.now < lender.suspected_at + SILENCE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lender_that_joins_is_no_loss_although_the_cluster_can_then_repair_less() {
        let (mut peers, mut shortfall) = (Peers::with_lenders(&[500; 3]), Shortfall::default());
        shortfall.observe(&peers);
        let before_bytes = shortfall.whole_bytes();
        peers.join(2, false);
        shortfall.observe(&peers);
        assert!(shortfall.whole_bytes() < before_bytes);
    }

    #[test]
    fn a_tiny_lender_that_joins_beside_a_long_dead_one_is_no_cause_to_waive_standbys() {
        let (mut peers, mut shortfall) = (Peers::with_lenders(&[500; 4]), Shortfall::default());
        peers.handle_loss(Peer(0), crate::protocol::Loss::Refused);
        shortfall.observe(&peers);
        peers.join(2, false);
        // The others have yet to answer again, so the newcomer is not part of the whole.
        peers[Peer(1)].answered_at = Duration::ZERO;
        shortfall.observe(&peers);
        assert!(shortfall.lost(&peers).is_some() && Shortfall::present_bytes(&peers) < shortfall.whole_bytes());
        assert!(!shortfall.applies(&peers));
    }
}
