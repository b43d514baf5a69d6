//! Getting two copies and their standbys for each of some slabs, or nothing.
//!
//! All lenders are asked at once. Each is the authority on its own room, and answers at once, so jobs that compete for
//! the last of it are each granted or refused, and none waits for another.
//!
//! The first try goes by the object's stripe, and by hints in place of the lenders' books. If that finds no room, all is given back, and
//! the reservation waits for a [rearrangement](super::rearranging) to name its lenders.
//!
//! No lender knows the sum of all heaps, which has a bound too. So such a reservation takes its slabs first, and then counts
//! all heaps again. Of jobs that race, the last to have its slabs sees those of all the others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arrayvec::ArrayVec;
use farside_wire::control::Command;
use farside_wire::{LenderId, SlabId};

use super::draft::Draft;
use super::layout::{Layout, Rule, Spot};
use super::peers::{Lender, Peers};
use super::placement::{Placement, is_crowded};
use super::shortfall::{LONGEST_ABSENCE, Shortfall};
use super::standby::Standbys;
use crate::protocol::view::{Peer, Slab};

/// A lender whose books show room may be short of something else. After so many refusals it is not asked again.
/// A few prove nothing, since jobs that race for the last room read the same books.
const MAX_SURPRISES: u32 = 32;
/// Room is made for at least this long, however short the unreachable timeout.
const LEAST_EFFORT: Duration = Duration::from_secs(60);

/// One slab of a reservation.
pub(super) struct Part {
    pub id: SlabId,
    pub bytes: u64,
    /// The lenders that were asked, and whether each has granted its copy.
    pub holders: ArrayVec<(Peer, bool), 2>,
    pub standbys: Standbys,
}

pub(super) enum Progress {
    Waiting,
    Granted,
    NoRoom,
}

pub(super) struct Reservation {
    pub ticket: u64,
    pub placement: Placement,
    pub parts: Vec<Part>,
    /// Until it asks for its parts. It has one at most, before its first try.
    pub draft: Option<Draft>,
    /// Whether it has had one. `None` before it is first drawn.
    is_weighty: Option<bool>,
    /// It is weighty, and its [pairs](Self::pairs) may have changed since the lenders were told of the job's shares.
    pub has_untold_pairs: bool,
    /// The lenders that have refused something in this try.
    refusals: BTreeSet<Peer>,
    /// How often each lender has refused what its books had room for.
    surprises: BTreeMap<Peer, u32>,
    pub began: Duration,
    timeout: Duration,
    /// It is only for what may be needed later, so no room is made for it.
    pub is_spare: bool,
    /// It has nothing, and asks nobody.
    pub is_waiting_for_room: bool,
    /// The user has been told that it waits for a second host, or for lenders that are being restarted.
    pub was_told_of: bool,
    /// Its lenders were named by [`Self::take`]. True if with standbys.
    planned: Option<bool>,
    /// It is granted only when a recount has shown that all heaps, with it, are no larger.
    pub most_heap_bytes: Option<u64>,
    /// It has all that it asked for, and needs only that.
    pub awaits_recount: bool,
    pub was_recounted: bool,
}

impl Reservation {
    pub fn new(
        ticket: u64,
        slabs: impl Iterator<Item = (SlabId, u64)>,
        placement: Placement,
        is_spare: bool,
        timeout: Duration,
        peers: &Peers,
    ) -> Self {
        let part = |(id, bytes)| Part { id, bytes, holders: ArrayVec::new(), standbys: Standbys::new(id, bytes) };
        Self {
            ticket,
            parts: slabs.map(part).collect(),
            placement,
            draft: None,
            is_weighty: None,
            has_untold_pairs: false,
            refusals: BTreeSet::new(),
            surprises: BTreeMap::new(),
            began: peers.now,
            timeout,
            is_spare,
            is_waiting_for_room: false,
            was_told_of: false,
            planned: None,
            most_heap_bytes: None,
            awaits_recount: false,
            was_recounted: false,
        }
    }

    pub fn handle_answer(&mut self, peer: Peer, id: SlabId, is_granted: bool, peers: &mut Peers) {
        let Some(part) = self.parts.iter_mut().find(|part| part.id == id) else { return };
        let Some(place) = part.holders.iter().position(|&holder| holder == (peer, false)) else { return };
        if is_granted {
            part.holders[place].1 = true;
        } else {
            part.holders.remove(place);
            part.standbys.release(peers);
            peers.forget(peer);
            self.refusals.insert(peer);
        }
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum()
    }

    /// The size of the parts that some lender has been asked for, and has not refused.
    pub fn asked_bytes(&self) -> u64 {
        self.parts.iter().filter(|part| !part.holders.is_empty()).map(|part| part.bytes).sum()
    }

    pub fn sizes(&self) -> Vec<u64> {
        self.parts.iter().map(|part| part.bytes).collect()
    }

    /// The size and the lenders of each slab that it has asked for, or means to.
    pub fn pairs(&self) -> impl Iterator<Item = (u64, [Peer; 2])> {
        let asked = self.parts.iter().filter(|part| part.holders.is_full());
        let asked = asked.map(|part| (part.bytes, [part.holders[0].0, part.holders[1].0]));
        asked.chain(self.draft.iter().flat_map(|draft| draft.pairing.slabs.iter().copied()))
    }

    pub fn is_barred(&self, peer: Peer) -> bool {
        self.surprises.get(&peer) >= Some(&MAX_SURPRISES)
    }

    /// Whether enough time has gone into making room for it.
    pub fn is_overdue(&self, now: Duration) -> bool {
        now - self.began >= self.timeout.max(LEAST_EFFORT)
    }

    /// A pause or a partition should cost a job time, not an allocation. But a full cluster with a dead lender is full.
    ///
    /// A lender that has been silent for the whole timeout is not waited for again by each further allocation.
    pub fn may_wait(&self, peers: &Peers) -> bool {
        let bytes = self.parts.iter().map(|part| part.bytes).min().unwrap_or(0);
        let is_cut_off = peers.is_cut_off();
        let mut absent = peers.iter().filter(|(_, lender)| lender.may_return() && lender.room.bytes >= bytes);
        let is_expected = |lender: &Lender| {
            let time = if lender.has_copies() { self.timeout } else { self.timeout.min(LONGEST_ABSENCE) };
            !lender.seems_dead() && peers.now - lender.suspected_at < time
        };
        let is_in_time = peers.now - self.began < self.timeout;
        // The directory drops the lenders that are paused, so a process may even have heard of none.
        let is_outage = is_cut_off && (peers.iter().any(|(_, it)| it.is_silent()) || peers.iter().next().is_none());
        is_in_time
            && (is_outage
                || Shortfall::is_impending(peers)
                || absent.any(|(_, lender)| is_cut_off || is_expected(lender)))
    }

    /// Asks for each part at its spot. For want of a `lost` lender, the copies may take slack.
    pub fn take(&mut self, spots: &[Spot], lost: Option<Peer>, peers: &mut Peers) {
        let replaces = lost.map(|lost| peers[lost].member.id);
        self.parts.iter_mut().zip(spots).for_each(|(part, &spot)| part.ask_at(spot, replaces, peers));
        (self.planned, self.is_waiting_for_room) = (Some(spots.iter().any(|spot| spot.standbys[0].is_some())), false);
        self.refusals.clear();
        self.has_untold_pairs = self.is_weighty == Some(true);
    }

    pub fn standbys(&mut self, id: SlabId) -> Option<&mut Standbys> {
        self.parts.iter_mut().find(|part| part.id == id).map(|part| &mut part.standbys)
    }

    /// Gives back what the lender has or may have granted. Nothing has been written yet, so nothing is lost.
    pub fn withdraw_from(&mut self, is_left: impl Fn(Peer) -> bool, peers: &mut Peers) {
        for part in &mut self.parts {
            if part.holders.iter().any(|&(peer, _)| is_left(peer)) {
                part.withdraw(peers);
            } else if !part.holders.is_full() || part.standbys.involves(&is_left) {
                part.standbys.release(peers);
            }
        }
    }

    /// Likewise for one slab, if that is among its own.
    pub fn withdraw(&mut self, id: SlabId, peers: &mut Peers) {
        self.parts.iter_mut().filter(|part| part.id == id).for_each(|part| part.withdraw(peers));
    }

    /// Asks for the copies and the standbys that nobody has been asked for. If there is no room, it gives all back.
    pub fn advance(&mut self, shortfall: &Shortfall, peers: &mut Peers, rng: &mut fastrand::Rng) -> Progress {
        let progress = match self.planned {
            _ if self.is_waiting_for_room => return Progress::Waiting,
            Some(has_standbys) => self.follow_plan(has_standbys),
            None if self.is_new() && peers.awaits_holds() => return Progress::Waiting,
            None if peers.are_standbys_waived => Some(Progress::NoRoom),
            None if self.is_new() && !Shortfall::is_repairable(peers.heap_bytes() + self.bytes(), peers) => {
                Some(Progress::NoRoom)
            }
            None => self.follow_stripe(shortfall.expects_standbys(peers), peers, rng),
        };
        let is_granted =
            |part: &Part| !part.standbys.is_asking() && part.holders.iter().all(|&(_, has_granted)| has_granted);
        // The heaps were judged by hints, which may be a heartbeat old. So the last room is granted only after a survey.
        let is_crowded = |peer: Peer| is_crowded(peers[peer].room.bytes, peers[peer].member.capacity_bytes);
        let is_doubtful = || {
            let mut holders = self.parts.iter().flat_map(|part| &part.holders);
            holders.any(|&(peer, _)| is_crowded(peer)) || !Shortfall::is_repairable(peers.heap_bytes(), peers)
        };
        let is_complete = progress.is_none() && self.parts.iter().all(is_granted);
        let progress =
            if is_complete && self.planned.is_none() && is_doubtful() { Some(Progress::NoRoom) } else { progress };
        // Where one host or one large lender bounds the heaps, only the standbys may show that the bound is near.
        if is_complete && self.planned.is_none() && !self.was_recounted {
            let has_crowded_standby = self.parts.iter().any(|part| part.standbys.involves(is_crowded));
            self.most_heap_bytes = has_crowded_standby.then(|| Shortfall::present_bytes(peers));
        }
        self.awaits_recount = is_complete && self.most_heap_bytes.is_some();
        match progress {
            Some(Progress::NoRoom) => {
                self.draft = None;
                self.withdraw_from(|_| true, peers);
                Progress::NoRoom
            }
            None if is_complete && !self.awaits_recount => Progress::Granted,
            _ => Progress::Waiting,
        }
    }

    fn is_new(&self) -> bool {
        self.parts.iter().all(|part| part.holders.is_empty())
    }

    /// `None` if nothing has been refused.
    fn follow_plan(&mut self, has_standbys: bool) -> Option<Progress> {
        if self.parts.iter().all(|part| part.is_asked_for(has_standbys)) {
            return None;
        }
        let declines = self.parts.iter().flat_map(|part| part.standbys.declined());
        for peer in self.refusals.iter().chain(declines).collect::<BTreeSet<_>>() {
            *self.surprises.entry(*peer).or_default() += 1;
        }
        Some(Progress::NoRoom)
    }

    /// `None` if all has been asked for.
    fn follow_stripe(&mut self, needs_standbys: bool, peers: &mut Peers, rng: &mut fastrand::Rng) -> Option<Progress> {
        let mut parts: Vec<_> = self.parts.iter_mut().filter(|part| !part.is_asked_for(needs_standbys)).collect();
        if parts.is_empty() {
            return None;
        }
        if self.draft.as_ref().is_some_and(|draft| !draft.is_answered(peers)) {
            return Some(Progress::Waiting);
        }
        for part in parts.iter_mut().filter(|part| !part.holders.is_empty()) {
            self.refusals.extend(part.standbys.declined());
            part.withdraw(peers);
        }
        let rule = if needs_standbys { Rule::Standbys } else { Rule::CopiesOnly(None) };
        let layout = Layout::from_hints(rule, |peer| self.refusals.contains(&peer), peers);
        let sizes: Vec<u64> = parts.iter().map(|part| part.bytes).collect();
        self.has_untold_pairs = self.is_weighty == Some(true);
        if self.draft.as_mut().is_some_and(|draft| draft.revise(&layout, rng)) {
            return Some(Progress::Waiting);
        }
        let drafted = self.draft.take().and_then(|draft| draft.finish(&layout));
        let draw = || {
            let mut placement = self.placement.clone();
            Some((layout.stripe(&sizes, &mut placement, rng)?, placement))
        };
        let Some((spots, placement)) = drafted.or_else(draw) else { return Some(Progress::NoRoom) };
        if self.is_weighty.is_none() {
            self.draft = layout.pairing(&sizes, &spots, &self.placement, &placement).map(Draft::new);
            (self.is_weighty, self.has_untold_pairs) = (Some(self.draft.is_some()), self.draft.is_some());
            if self.draft.is_some() {
                return Some(Progress::Waiting);
            }
        }
        self.placement = placement;
        parts.into_iter().zip(spots).for_each(|(part, spot)| part.ask_at(spot, None, peers));
        None
    }
}

impl Part {
    fn is_asked_for(&self, with_standbys: bool) -> bool {
        self.holders.is_full() && (!with_standbys || self.standbys.are_asked_for())
    }

    /// Starts again under a new id. A copy that is given back may linger, in the first epoch, and must not pass for a good one.
    fn withdraw(&mut self, peers: &mut Peers) {
        for (peer, _) in self.holders.drain(..) {
            peers.free(peer, self.id, None);
            // A silent lender must not look full, and so not worth waiting for, of what we asked of it ourselves.
            peers[peer].room.bytes = peers[peer].room.bytes.saturating_add(self.bytes);
        }
        self.standbys.release(peers);
        self.id = peers.new_id(Slab::of(self.id));
        self.standbys = Standbys::new(self.id, self.bytes);
    }

    fn ask_at(&mut self, spot: Spot, replaces: Option<LenderId>, peers: &mut Peers) {
        for peer in spot.copies {
            self.holders.push((peer, false));
            peers.charge(peer, self.bytes);
            peers.send(peer, Command::Reserve { slab: self.id, bytes: self.bytes, replaces });
        }
        self.standbys.ask_at(spot, peers);
    }
}
