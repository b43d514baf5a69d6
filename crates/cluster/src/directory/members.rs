//! The membership as a job should see it.
//!
//! A lapsed lease is weak evidence: when etcd itself was paused, every lease lapses at once as it wakes. So a lender
//! that loses its lease stays a member for another lease time, in which a live one registers again. Jobs lose nothing by
//! the delay, for they notice a silent lender by themselves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use farside_wire::{LenderId, Member, unify_hosts};
use tokio::runtime::Handle;

use super::LEASE_TIME;
use super::holders::Holder;
use super::mirror::{self, Mirror};
use super::records::{self, LenderRecord, Lenders};

/// Every lender reads the whole list, so the time between two readings grows by this for each member.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(4);

/// What the roster has at a lender's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// That lender, with a lease.
    Listed,
    /// Another with a lease.
    Displaced,
    /// None with a lease, or that lender, struck off the holders.
    Missing,
}

/// The membership, kept current. It must not outlive its directory.
pub struct MemberWatch {
    runtime: Handle,
    mirror: Mirror,
    /// The mirror as it was last parsed.
    lenders: Option<Lenders>,
    view: View,
    due_at: Instant,
}

impl MemberWatch {
    pub(crate) fn new(runtime: Handle, mirror: Mirror, members: Vec<Member>) -> Self {
        Self {
            runtime,
            mirror,
            lenders: None,
            due_at: Instant::now(),
            view: View { members, lapsed_since: BTreeMap::new() },
        }
    }

    /// The membership, if it may have changed since the last call. It is empty while etcd is out of reach.
    pub fn news(&mut self) -> Option<&[Member]> {
        let has_changed = self.mirror.has_changed().unwrap_or(true);
        if Instant::now() < self.due_at || !(has_changed || self.view.has_overdue(Instant::now())) {
            return None;
        }
        self.update();
        let count = self.lenders.as_ref().map_or(0, |lenders| lenders.roster.len());
        self.due_at = Instant::now() + PAUSE_PER_MEMBER.mul_f64(count as f64);
        Some(if self.lenders.is_some() { &self.view.members } else { &[] })
    }

    /// The lenders that have not left in good order, and are no members: dead, or cut off from etcd. It is as of the latest news.
    pub fn absentees(&self) -> Vec<Member> {
        let roster = self.lenders.iter().flat_map(|lenders| &lenders.roster).map(|record| &record.member);
        let members = BTreeSet::from_iter(self.view.members.iter().map(|member| member.id));
        roster.filter(|it| !members.contains(&it.id)).cloned().collect()
    }

    /// It does not wait for the news, and is `None` while etcd is out of reach.
    pub fn standing(&self, member: &Member) -> Option<Standing> {
        let mirror = self.mirror.borrow();
        let entries = mirror.as_ref()?;
        let record = records::decode::<LenderRecord>(entries, &records::roster_key(member.address));
        Some(match record.map(|it| it.member.id).filter(|&id| entries.contains_key(&records::alive_key(id))) {
            Some(id) if id != member.id => Standing::Displaced,
            Some(id) if records::decode::<Holder>(entries, &records::holder_key(id)).flatten().is_some() => {
                Standing::Listed
            }
            _ => Standing::Missing,
        })
    }

    /// Whether a lender has lately left because it was told to stop. It does not wait for the news.
    pub fn has_stopped(&self, lender: LenderId) -> bool {
        self.mirror.borrow().as_ref().is_some_and(|entries| entries.contains_key(&records::stop_key(lender)))
    }

    pub(crate) fn mirror(&self) -> Mirror {
        let mut mirror = self.mirror.clone();
        mirror.mark_changed();
        mirror
    }

    /// True if the members changed.
    fn update(&mut self) -> bool {
        if self.mirror.has_changed().unwrap_or(true) {
            self.lenders = self.mirror.borrow_and_update().as_ref().map(Lenders::parse);
        }
        self.view.update(self.lenders.clone(), Instant::now())
    }

    /// Waits for the membership to change, and returns all of it. Changes that nobody waited for are merged.
    pub fn next_change(&mut self) -> Vec<Member> {
        self.next_change_noting(|_, _| {})
    }

    /// The same, and at each look `note` gets this watch, and the lenders that hold their leases. Those have no grace.
    pub fn next_change_noting(&mut self, note: impl Fn(&Self, Vec<Member>)) -> Vec<Member> {
        loop {
            // A wait takes the mark off.
            self.mirror.mark_changed();
            let has_changed = self.update();
            if let Some(lenders) = &self.lenders {
                note(self, self.view.members.iter().filter(|it| lenders.alive.contains(&it.id)).cloned().collect());
            }
            if has_changed {
                return self.view.members.clone();
            }
            let patience = if self.view.lapsed_since.is_empty() { 3600 } else { 1 };
            mirror::wait(&self.runtime, &mut self.mirror, Duration::from_secs(patience));
        }
    }
}

struct View {
    members: Vec<Member>,
    lapsed_since: BTreeMap<LenderId, Instant>,
}

impl View {
    fn has_overdue(&self, now: Instant) -> bool {
        self.lapsed_since.values().any(|&since| now - since >= LEASE_TIME)
    }

    /// Takes in what the directory says, if anything, and tells whether the members changed.
    fn update(&mut self, lenders: Option<Lenders>, now: Instant) -> bool {
        let lapsed_before = std::mem::take(&mut self.lapsed_since);
        let Some(lenders) = lenders else { return false };
        // A lender that left in good order is gone from the roster. So is everyone, when etcd has lost its data.
        let mut members: Vec<_> = lenders.roster.into_iter().map(|record| record.member).collect();
        let listed: BTreeSet<_> = members.iter().map(|member| member.address).collect();
        let unlisted = self.members.iter().filter(|old| !listed.contains(&old.address));
        members.extend(unlisted.cloned().collect::<Vec<_>>());
        members.retain(|member| {
            lenders.alive.contains(&member.id) || {
                let since = lapsed_before.get(&member.id).copied().unwrap_or(now);
                let stays = now - since < LEASE_TIME && self.members.iter().any(|old| old.id == member.id);
                stays && self.lapsed_since.insert(member.id, since).is_none()
            }
        });
        unify_hosts(&mut members);
        members.sort_by_key(|member| member.address);
        members != std::mem::replace(&mut self.members, members.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::LenderRecord;

    fn member(id: u64, port: u16) -> Member {
        let address = ([127, 0, 0, 1], port).into();
        Member::new(LenderId(id), address, "", 0)
    }

    fn listing(roster: &[Member], alive: &[u64]) -> Option<Lenders> {
        let roster = roster
            .iter()
            .map(|member| LenderRecord { member: member.clone(), pid: 0, max_capacity_bytes: 0 })
            .collect();
        Some(Lenders { roster, alive: alive.iter().copied().map(LenderId).collect() })
    }

    fn view(members: &[Member]) -> View {
        View { members: members.to_vec(), lapsed_since: BTreeMap::new() }
    }

    #[test]
    fn a_lapsed_lender_stays_for_one_more_lease_time() {
        let (all, start) = ([member(1, 1), member(2, 2)], Instant::now());
        let mut view = view(&all);
        assert!(!view.update(listing(&all, &[1]), start));
        assert!(view.update(listing(&all, &[1]), start + LEASE_TIME));
        assert_eq!(view.members, all[..1]);
        assert!(!view.update(listing(&all, &[1]), start + 2 * LEASE_TIME));
        assert!(view.update(listing(&all, &[1, 2]), start + 3 * LEASE_TIME));
    }

    #[test]
    fn time_without_etcd_counts_against_nobody() {
        let (all, start) = ([member(1, 1)], Instant::now());
        let mut view = view(&all);
        assert!(!view.update(listing(&all, &[]), start));
        assert!(!view.update(None, start + LEASE_TIME));
        assert!(!view.update(listing(&[], &[]), start + 9 * LEASE_TIME));
        assert!(!view.update(listing(&all, &[1]), start + 10 * LEASE_TIME));
    }

    #[test]
    fn a_restarted_lender_replaces_the_old_one_at_once() {
        let mut view = view(&[member(1, 1)]);
        assert!(view.update(listing(&[member(2, 1)], &[2]), Instant::now()));
        assert_eq!(view.members, [member(2, 1)]);
    }
}
