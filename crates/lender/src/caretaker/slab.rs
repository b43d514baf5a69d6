//! What one caretaker does about one slab of a silent job, given what all lenders in reach have of it.
//!
//! It sees to its own copy and its own promises. If its copy is the slab's *leader*, it also orders clones and standbys. The newest
//! copies are the ones that count: an older one may be as good, but only the job knows.
//!
//! Two copies in one rack are parted by a clone in another. One of the two is then surplus, and goes as any such copy does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use farside_wire::control::{Claim, Pull, Room};
use farside_wire::{JobId, LenderId, Member, SlabId};

use super::PATIENCE;
use crate::repair_requests::{Condition, Held, Stock, Task};
use crate::slack::Promise;

/// The most clones that one leader has under way for one job. Their lenders fill a few at a time.
const MAX_CLONES: usize = 64;
/// A source that still shakes hands may be silent for this many times the patience.
const SILENCE_FACTOR: u32 = 8;

/// A lender that has answered.
pub(super) struct Site<'a> {
    pub member: &'a Member,
    pub stock: &'a Stock,
    /// Less what this round has asked it for.
    room: Room,
    /// Of the caretaker's own lender.
    is_partner: bool,
}

impl<'a> Site<'a> {
    pub fn new(member: &'a Member, stock: &'a Stock, is_partner: bool) -> Self {
        Self { member, stock, room: stock.room, is_partner }
    }

    fn is_leaving(&self) -> bool {
        self.stock.owed_bytes.is_some()
    }

    /// Whether a promise of its can be counted on. Repairs may have taken the room that it had promised against other losses.
    fn keeps_promises(&self) -> bool {
        !self.is_leaving() && !self.room.is_overpromised
    }
}

/// A copy, and the index of its site.
type Holder = (usize, Held);

/// All that was seen of one slab.
pub(super) struct Sighting {
    pub slab: SlabId,
    copies: Vec<Holder>,
    promises: Vec<(usize, Promise)>,
}

impl Sighting {
    /// Of each slab that the site `own` has a copy of, or a promise for. Marked copies come first, as they are owed already.
    pub fn of_slabs_at(own: usize, sites: &[Site<'_>]) -> Vec<Self> {
        let Stock { copies, promises, .. } = sites[own].stock;
        let slabs = copies.iter().map(|copy| copy.slab).chain(promises.iter().map(|&(slab, _)| slab));
        let mut all: BTreeMap<_, _> =
            slabs.map(|slab| (slab, Self { slab, copies: Vec::new(), promises: Vec::new() })).collect();
        for (index, site) in sites.iter().enumerate() {
            for &copy in &site.stock.copies {
                all.entry(copy.slab).and_modify(|seen| seen.copies.push((index, copy)));
            }
            for &(slab, promise) in &site.stock.promises {
                all.entry(slab).and_modify(|seen| seen.promises.push((index, promise)));
            }
        }
        let mut all: Vec<Self> = all.into_values().collect();
        all.sort_by_key(|seen| seen.copy_at(own).is_none_or(|copy| copy.condition != Condition::Marked));
        all
    }

    /// Those that have a copy, or have made a promise.
    pub fn sites(&self) -> impl Iterator<Item = usize> {
        self.copies.iter().map(|&(site, _)| site).chain(self.promises.iter().map(|&(site, _)| site))
    }

    fn copy_at(&self, site: usize) -> Option<Held> {
        self.copies.iter().find(|&&(index, _)| index == site).map(|&(_, copy)| copy)
    }

    /// The copies that may have lost writes.
    fn lagging(&self) -> impl Iterator<Item = Holder> {
        self.copies.iter().copied().filter(|(_, copy)| self.is_lagging(copy))
    }

    /// All other copies.
    fn sound(&self) -> impl Iterator<Item = Holder> + Clone {
        self.copies.iter().copied().filter(|(_, copy)| !self.is_lagging(copy))
    }

    fn is_lagging(&self, copy: &Held) -> bool {
        self.copies.iter().any(|(_, other)| copy.lags_behind(other))
    }

    fn complete(&self) -> impl Iterator<Item = Holder> + Clone {
        self.sound().filter(|(_, copy)| copy.condition.is_complete())
    }

    /// The copies of the latest epoch that has a complete one, with the clones that are being made of them.
    fn newest(&self) -> impl Iterator<Item = Holder> + Clone {
        let epoch = self.complete().map(|(_, copy)| copy.epoch).max();
        let counts = move |(_, copy): &Holder| Some(copy.epoch) == epoch && copy.condition != Condition::Filling;
        self.sound().filter(counts)
    }
}

/// One round's plan for one job.
pub(super) struct Planner<'a> {
    job: JobId,
    own: usize,
    sites: Vec<Site<'a>>,
    tried: &'a mut BTreeSet<(JobId, SlabId, LenderId)>,
    rng: &'a mut fastrand::Rng,
    clones: usize,
    /// What this lender has to be rid of, beyond the copies that it has marked.
    pub owed_bytes: u64,
    pub tasks: Vec<(LenderId, Task)>,
    /// Whether somebody is waiting for the next round.
    pub is_busy: bool,
    /// Whether a slab lacks a copy, a standby or a second rack that a lender which was not asked might have, or have room for.
    pub is_lacking: bool,
}

impl<'a> Planner<'a> {
    pub fn new(
        job: JobId,
        own: usize,
        sites: Vec<Site<'a>>,
        owed_bytes: u64,
        tried: &'a mut BTreeSet<(JobId, SlabId, LenderId)>,
        rng: &'a mut fastrand::Rng,
    ) -> Self {
        Self {
            job,
            own,
            sites,
            tried,
            rng,
            clones: 0,
            owed_bytes,
            tasks: Vec::new(),
            is_busy: false,
            is_lacking: false,
        }
    }

    pub fn plan(&mut self, seen: &Sighting) {
        if seen.copies.iter().any(|holder| self.is_tended_by_job(holder)) {
            return self.tidy_up(seen);
        }
        self.is_busy |= seen.copies.iter().any(|(_, copy)| copy.condition == Condition::Cloning || copy.is_refreshing);
        if let Some(copy) = seen.copy_at(self.own)
            && self.tend_own_copy(copy, seen)
        {
            return;
        }
        let newest = seen.newest().filter(|(_, copy)| copy.condition.is_complete());
        // A lender that is waiting to leave leads, for it does not rest.
        let leader = newest
            .clone()
            .min_by_key(|&(site, copy)| (copy.condition != Condition::Marked, Reverse(copy.version), self.id(site)));
        // A job that one lender has given up for dead must not spread to others, or its memory would never come free.
        let is_forfeit = self.sites.iter().any(|site| site.stock.was_reclaimed);
        let led =
            leader.filter(|&(site, copy)| site == self.own && (!is_forfeit || copy.condition == Condition::Marked));
        if let Some((_, copy)) = led {
            self.order_clones(copy, seen);
        }
        let keepers = self.keepers(newest);
        self.is_lacking |= keepers.len() < 2;
        if let Some((_, copy)) = led.filter(|_| !is_forfeit) {
            self.part_copies(copy, seen);
        }
        match keepers[..] {
            [one, other] => [[one, other], [other, one]].into_iter().for_each(|pair| {
                self.tend_standby(pair, led.is_some() && !is_forfeit, seen);
            }),
            // The promises are about to be called on, unless there is nothing to copy from.
            _ if self.site().stock.is_out_of_time() || (self.site().is_leaving() && leader.is_none()) => {
                self.stand_down(seen, |_| true);
            }
            _ => {}
        }
    }

    fn is_tended_by_job(&self, &(site, copy): &Holder) -> bool {
        self.sites[site].stock.is_heard && matches!(copy.condition, Condition::Open | Condition::Filling)
    }

    fn is_outdated(&self, copy: Held, seen: &Sighting) -> bool {
        self.hosts(seen.complete().filter(|(_, it)| it.epoch > copy.epoch)).len() >= 2
    }

    /// The job sees to the slab. If it does not reach this lender, it cannot take back what it has left here.
    fn tidy_up(&mut self, seen: &Sighting) {
        if self.site().stock.is_heard {
            return;
        }
        // Its replacement has to be found before it can go.
        let is_older = |own: Held| seen.complete().any(|(_, copy)| copy.epoch > own.epoch);
        self.is_lacking |= seen.copy_at(self.own).is_some_and(is_older);
        let is_left = |&copy: &Held| copy.condition != Condition::Open || self.is_outdated(copy, seen);
        if let Some(copy) = seen.copy_at(self.own).filter(is_left) {
            self.tend_own_copy(copy, seen);
        }
        if self.site().is_leaving() {
            self.stand_down(seen, |_| true);
        }
    }

    /// True if that changes it.
    fn tend_own_copy(&mut self, own: Held, seen: &Sighting) -> bool {
        let Held { slab, bytes, epoch, condition, is_doomed, .. } = own;
        match condition {
            // One that the job was carrying would never be complete.
            Condition::Filling => return self.hurry(self.own, Task::Drop(slab, epoch)),
            Condition::Cloning => return false,
            Condition::Open | Condition::Frozen | Condition::Marked => {}
        }
        let may_replace = |&(site, it): &Holder| {
            site != self.own && (it.epoch > epoch || (it.epoch == epoch && it.condition != Condition::Marked))
        };
        let must_freeze = |holder @ (_, it): &Holder| {
            it.condition == Condition::Open && !(it.epoch > epoch && self.is_tended_by_job(holder))
        };
        let (mut open, frozen): (Vec<Holder>, Vec<Holder>) = seen.complete().filter(may_replace).partition(must_freeze);
        open.retain(|holder| !self.is_tended_by_job(holder));
        let keepers = self.keepers(seen.complete().filter(|(_, it)| it.epoch >= epoch));
        let is_surplus = match keepers[..] {
            [(one, _), (other, _)] if one != self.own && other != self.own => {
                // The keepers leave out a marked copy, which may since have become the last outside their rack.
                self.rack(one) != self.rack(other) || self.rack(one) == self.rack(self.own)
            }
            _ => false,
        } || self.is_outdated(own, seen);
        let is_unwanted = is_surplus || self.owed_bytes > 0;
        if is_unwanted {
            self.owed_bytes = self.owed_bytes.saturating_sub(bytes);
        }
        if is_unwanted != (condition == Condition::Marked) {
            return self.hurry(self.own, Task::Mark(slab, epoch, is_unwanted));
        }
        let is_replaced = is_unwanted && self.hosts(frozen).len() >= 2;
        if is_replaced != is_doomed {
            return self.hurry(self.own, Task::Doom(slab, epoch, is_replaced));
        }
        if is_replaced {
            return self.hurry(self.own, Task::Drop(slab, epoch));
        }
        for (site, other) in open.into_iter().filter(|_| is_unwanted) {
            self.hurry(site, Task::Freeze(slab, other.epoch));
        }
        false
    }

    /// Has the leader's copy cloned until two hosts have one that stays.
    fn order_clones(&mut self, own: Held, seen: &Sighting) {
        self.clones += seen.newest().filter(|(_, copy)| copy.condition == Condition::Cloning).count();
        let mut hosts = self.hosts(seen.newest().filter(|(_, copy)| copy.condition != Condition::Marked));
        // A job that is suspended while it writes leaves copies that lag. Refreshing those takes no room.
        for (site, copy) in seen.lagging().filter(|(_, copy)| copy.epoch == own.epoch) {
            let is_needed = hosts.len() < 2 && !hosts.contains(self.host(site));
            let stays = copy.condition != Condition::Marked && !self.sites[site].is_leaving();
            if !(is_needed && stays && (copy.is_refreshing || self.may_ask(site, seen))) {
                continue;
            }
            if !copy.is_refreshing && !self.order_clone(own, site, Claim::Unpromised) {
                return;
            }
            hosts.insert(self.host(site));
        }
        let mut is_repair = hosts.union(&self.hosts(seen.newest())).count() < 2;
        while hosts.len() < 2 && self.clones < MAX_CLONES {
            let Some((target, claim)) = self.choose_target(own.bytes, &hosts, is_repair, seen) else { return };
            if !self.order_clone(own, target, claim) {
                return;
            }
            hosts.insert(self.host(target));
            is_repair &= self.host(target) == self.host(self.own);
        }
    }

    /// Has the leader's copy cloned to another rack, if the slab has just two, both in this one. As a job does, it takes only room
    /// that is not promised.
    fn part_copies(&mut self, own: Held, seen: &Sighting) {
        let is_at_rest_here = |(site, copy): Holder| {
            let is_staying = copy.condition.is_complete() && copy.condition != Condition::Marked;
            is_staying && self.rack(site) == self.rack(self.own)
        };
        if seen.newest().count() != 2 || self.hosts(seen.newest()).len() < 2 || !seen.newest().all(is_at_rest_here) {
            return;
        }
        let is_elsewhere = |site: &usize| self.rack(*site) != self.rack(self.own);
        let mut targets = Vec::from_iter(self.candidates(own.bytes, seen).filter(is_elsewhere));
        targets.retain(|&site| !self.sites[site].is_leaving() && self.sites[site].room.bytes >= own.bytes);
        // Partners are in other racks if there are any. So the circle tells whether asking all lenders could help.
        self.is_lacking |= (0..self.sites.len()).any(|site| is_elsewhere(&site));
        let target = targets.into_iter().min_by_key(|&site| {
            let Site { room, is_partner, .. } = self.sites[site];
            (room.is_slow, !is_partner, Reverse(room.bytes), self.rng.u32(..))
        });
        if let Some(target) = target.filter(|_| self.clones < MAX_CLONES) {
            self.order_clone(own, target, Claim::Unpromised);
        }
    }

    /// False if the leader's copy has to be frozen first, so that the clone waits for the next round.
    fn order_clone(&mut self, own: Held, target: usize, claim: Claim) -> bool {
        let Held { slab, bytes, epoch, version, condition, .. } = own;
        if condition == Condition::Open {
            self.hurry(self.own, Task::Freeze(slab, epoch));
            return false;
        }
        let Member { id: source, address, .. } = *self.site().member;
        let (floor, patience, longest_silence, is_carried) = (epoch, PATIENCE, PATIENCE * SILENCE_FACTOR, false);
        let pull =
            Pull { slab, epoch, floor, version, bytes, source, address, claim, patience, longest_silence, is_carried };
        self.hurry(target, Task::Clone(pull));
        self.tried.insert((self.job, slab, self.id(target)));
        let room = &mut self.sites[target].room;
        (room.bytes, room.free_bytes) = (room.bytes.saturating_sub(bytes), room.free_bytes.saturating_sub(bytes));
        self.clones += 1;
        true
    }

    /// Takes room as the job would: its standby's, or any that is not promised, or as a last resort what is promised to others.
    /// If there is none, an older copy is refreshed.
    fn choose_target(
        &mut self,
        bytes: u64,
        hosts: &BTreeSet<&str>,
        is_repair: bool,
        seen: &Sighting,
    ) -> Option<(usize, Claim)> {
        let is_staying = |lender| {
            let stays =
                |(site, copy): Holder| copy.condition != Condition::Marked || !self.sites[site].stock.is_out_of_time();
            seen.newest().any(|holder| self.id(holder.0) == lender && stays(holder))
        };
        let called_on = seen.promises.iter().filter(|(_, promise)| !is_staying(promise.against));
        let lost = called_on.clone().next().map_or(self.id(self.own), |(_, promise)| promise.against);
        let offer = |site: usize| {
            if let Some((_, promise)) = called_on.clone().find(|&&(index, _)| index == site) {
                Some((0, Claim::Repair(promise.against)))
            } else if self.sites[site].room.bytes >= bytes {
                Some((1, Claim::Unpromised))
            } else if is_repair || self.site().stock.is_out_of_time() {
                Some((2, Claim::Repair(lost)))
            } else if self.site().room.is_draining {
                // Nobody moves other slabs out of the way. The room that was promised against this lender's loss is there for certain.
                let own = self.id(self.own);
                let is_standby = seen.promises.iter().any(|&(index, promise)| index == site && promise.against == own);
                Some(if is_standby { (2, Claim::Repair(own)) } else { (3, Claim::Shortfall(own)) })
            } else {
                // Its promise to this slab is not in the way.
                seen.promises.iter().any(|&(index, _)| index == site).then_some((2, Claim::Unpromised))
            }
        };
        // A copy on a lender that is leaving must move again, but is better than none.
        let is_eligible = |&site: &usize| {
            !hosts.contains(self.host(site))
                && (!self.sites[site].is_leaving() || (is_repair && self.host(site) != self.host(self.own)))
        };
        let offers = self.candidates(bytes, seen).filter(is_eligible).filter_map(|site| Some((site, offer(site)?)));
        let is_older = |&site: &usize| seen.newest().all(|(newest, _)| newest != site) && self.may_ask(site, seen);
        let older = seen.complete().chain(seen.lagging()).map(|(site, _)| site).filter(is_older).filter(is_eligible);
        let offers: Vec<_> = offers.chain(older.map(|site| (site, (4, Claim::Unpromised)))).collect();
        let staying = self.sites.iter().map(|site| site.member).filter(|member| hosts.contains(member.host.as_str()));
        let racks = BTreeSet::from_iter(staying.map(Member::rack));
        let best = offers.into_iter().min_by_key(|&(site, (rank, _))| {
            let site = &self.sites[site];
            // Another rack counts for more than a promise, but is no reason to take room that is promised to others.
            let (last_resort, joins_rack) = (rank.max(1), racks.contains(site.member.rack()));
            (
                site.is_leaving(),
                last_resort,
                joins_rack,
                rank,
                !site.is_partner,
                Reverse(site.room.bytes),
                self.rng.u32(..),
            )
        });
        best.map(|(site, (_, claim))| (site, claim))
    }

    /// Sees to it that one lender that stays has promised room against the loss of the first of the `pair`.
    fn tend_standby(&mut self, pair: [Holder; 2], leads: bool, seen: &Sighting) {
        let ([against, partner], bytes) = (pair.map(|(site, _)| self.id(site)), pair[0].1.bytes);
        let partners_host = self.host(pair[1].0);
        let is_fit = |site: usize| self.host(site) != partners_host && seen.copy_at(site).is_none();
        let promisers = seen.promises.iter().filter(|(_, it)| it.against == against).map(|&(site, _)| site);
        let lasting = promisers.clone().filter(|&site| is_fit(site) && self.sites[site].keeps_promises());
        let lasting = lasting.min_by_key(|&site| self.id(site));
        // A promise that may not be kept is better than none.
        let is_useless = self.site().is_leaving() || !is_fit(self.own);
        let must_hand_over = self.site().is_leaving() && promisers.clone().any(|site| site == self.own);
        let needs_successor = lasting.is_none() && (leads || must_hand_over);
        let successor = if needs_successor {
            let candidates =
                self.candidates(bytes, seen).filter(|&site| is_fit(site) && self.sites[site].keeps_promises());
            let candidates: Vec<usize> = candidates.filter(|&site| !self.sites[site].stock.is_heard).collect();
            candidates.into_iter().min_by_key(|&site| {
                let [shares_rack, joins_rack] = pair.map(|(copy, _)| self.rack(copy) == self.rack(site));
                (self.sites[site].room.bytes < bytes, joins_rack, shares_rack, self.rng.u32(..))
            })
        } else {
            None
        };
        self.is_lacking |= needs_successor;
        if let Some(site) = successor {
            self.tasks.push((self.id(site), Task::StandBy(seen.slab, Promise { bytes, against, partner })));
            self.is_busy |= must_hand_over;
        }
        let is_relieved = lasting.map_or(is_useless && successor.is_none(), |site| site != self.own);
        // The other order of the pair would find the same strays.
        let is_stray = |lost| lost != against && lost != partner && against < partner;
        self.stand_down(seen, |lost| (lost == against && is_relieved) || is_stray(lost));
        self.tried.extend(successor.map(|site| (self.job, seen.slab, self.sites[site].member.id)));
    }

    fn stand_down(&mut self, seen: &Sighting, is_meant: impl Fn(LenderId) -> bool) {
        for &(site, Promise { against, .. }) in &seen.promises {
            if site == self.own && is_meant(against) {
                self.hurry(site, Task::StandDown(seen.slab, against));
            }
        }
    }

    /// The sites that could be asked for a copy or a promise.
    fn candidates(&self, bytes: u64, seen: &Sighting) -> impl Iterator<Item = usize> {
        (0..self.sites.len()).filter(move |&site| {
            self.sites[site].room.free_bytes >= bytes && seen.copy_at(site).is_none() && self.may_ask(site, seen)
        })
    }

    fn may_ask(&self, site: usize, seen: &Sighting) -> bool {
        !self.sites[site].stock.was_reclaimed && !self.tried.contains(&(self.job, seen.slab, self.id(site)))
    }

    /// The two of these copies that should stay, or fewer if the unmarked ones are not on two hosts.
    fn keepers(&self, copies: impl Iterator<Item = Holder>) -> Vec<Holder> {
        let mut copies: Vec<Holder> = copies.filter(|(_, copy)| copy.condition != Condition::Marked).collect();
        let worth = |&(site, copy): &Holder| {
            (Reverse(copy.epoch), self.sites[site].is_leaving(), !self.sites[site].stock.is_heard)
        };
        // The job has placed its copies so that all have room for repair. So they stay, and what stood in for them goes.
        let present = BTreeSet::from_iter(copies.iter().map(|&(site, _)| self.id(site)));
        copies.sort_by_key(|holder @ &(site, copy)| {
            let stands_in = matches!(copy.cloned_into, Some(Claim::Repair(lost)) if present.contains(&lost));
            // All caretakers draw the same lot. An order that held for every slab would fill the first lenders.
            let lot = fastrand::Rng::with_seed(copy.slab.0 ^ self.id(site).0.rotate_left(u32::BITS)).u64(..);
            (worth(holder), stands_in, copy.cloned_into.is_some(), lot)
        });
        let mut hosts = BTreeSet::new();
        copies.retain(|&(site, _)| hosts.insert(self.host(site)));
        // Among those that are as good as the second, one in another rack is better.
        let is_apart =
            |holder: &Holder| worth(holder) == worth(&copies[1]) && self.rack(holder.0) != self.rack(copies[0].0);
        if let Some(place) = copies.iter().skip(1).position(is_apart) {
            copies.swap(1, place + 1);
        }
        copies.truncate(2);
        copies
    }

    /// Orders something that the next round is waiting for. Always true.
    fn hurry(&mut self, site: usize, task: Task) -> bool {
        self.tasks.push((self.id(site), task));
        self.is_busy = true;
        true
    }

    fn hosts(&self, copies: impl IntoIterator<Item = Holder>) -> BTreeSet<&'a str> {
        copies.into_iter().map(|(site, _)| self.host(site)).collect()
    }

    fn host(&self, site: usize) -> &'a str {
        &self.sites[site].member.host
    }

    fn rack(&self, site: usize) -> &'a str {
        self.sites[site].member.rack()
    }

    fn id(&self, site: usize) -> LenderId {
        self.sites[site].member.id
    }

    fn site(&self) -> &Site<'a> {
        &self.sites[self.own]
    }
}
