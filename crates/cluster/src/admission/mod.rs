//! A job's reservation: it waits its turn, and then has the lenders hold its memory.
//!
//! The directory only orders the queue. Each lender checks a hold against its own books, so nothing is overcommitted
//! however jobs race, and a hold needs no etcd once it is made. It ends when the lender reclaims the job.
//! One that is lost with its lender is [made again](upkeep).
//! An abandoned job's memory is taken last, when the lenders hold its room for this job and etcd has recorded the start.

pub mod listing;
mod queue;
pub mod reservations;
mod shares;
pub mod upkeep;

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use crate::directory::{Directory, Error, JobRecord, LenderRecord};
use anyhow::{Result, bail, ensure};
use farside_lender::Report;
use farside_wire::{JobId, LenderId, Member, Secret, SilentJobs, most_heap_bytes};

use self::listing::Listing;
use crate::cluster::{self, QUERY_TIMEOUT};
use crate::jobs;
use crate::transient::transient;
use crate::values::show_size;

/// Between two tries of a waiting job.
pub const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a job that waits for something else than room holds up the queue. A lender restarts in that time, and a dead job is fenced.
pub const STANDING_ASIDE_AFTER: Duration = Duration::from_secs(20);
/// Beyond this it is not an outage that has just ended, but a member that keeps losing its connection.
pub const LONGEST_SETTLING: Duration = Duration::from_secs(6);
/// Between two appeals of a job that finds no room. Each costs the running jobs their extra copies for a while.
const APPEAL_INTERVAL: Duration = Duration::from_secs(30);

/// The reason for a wait while etcd is out of reach.
pub const SILENCE: &str = "etcd does not answer";
const OTHERS_REGISTERING: &str = "others are registering with etcd again";

/// What each lender holds for a job.
struct Holds(Vec<(Member, u64)>);

/// The outcome of one try for a reservation.
pub enum Turn {
    /// The lenders hold the reservation.
    Granted {
        /// The limit on the job's far memory, which only a quota imposes.
        limit_bytes: Option<u64>,
        /// What each lender holds for the job.
        held: BTreeMap<LenderId, u64>,
    },
    /// With the reason.
    Wait(String),
}

/// The members with which a job is to start. Just after an outage of etcd, it waits a little for those that are registering again.
pub fn settled_members(directory: &Directory) -> Result<Vec<Member>, Error> {
    const PAUSE: Duration = Duration::from_millis(100);
    let began = Instant::now();
    loop {
        let (members, is_any_missing) = directory.members_and_gaps()?;
        // The first lender to return leaves the mark before it registers.
        let are_more_coming = is_any_missing && (members.is_empty() || directory.is_settling()?);
        if !are_more_coming || began.elapsed() >= LONGEST_SETTLING || directory.is_overdue() {
            return Ok(members);
        }
        std::thread::sleep(PAUSE);
    }
}

/// Refuses a job that would wait for ever.
pub fn check(job: &JobRecord, directory: &Directory) -> Result<()> {
    check_quota(job, directory.quota_entries().map_err(cluster::with_cure)?.remove(&job.owner).transpose()?)?;
    if job.reserved_bytes == 0 {
        return Ok(());
    }
    let roster = directory.roster().map_err(cluster::with_cure)?;
    // While lenders are registering again, the queue decides.
    if check_size(job, &roster).is_ok() || directory.is_settling().map_err(cluster::with_cure)? {
        return Ok(());
    }
    Err(too_large(job, roster, directory.departed().map_err(cluster::with_cure)?))
}

/// Why a job that does not fit the `roster` ends. A retry may help if it fits with the lenders that have lately `departed`.
fn too_large(job: &JobRecord, roster: Vec<LenderRecord>, mut departed: Vec<LenderRecord>) -> anyhow::Error {
    departed.retain(|gone| roster.iter().all(|it| it.member.address != gone.member.address));
    let size = show_size(job.reserved_bytes);
    match check_size(job, &[roster, departed].concat()) {
        Ok(()) => {
            transient(format!("{size} fits only with lenders that have just stopped. Try again when they are back"))
        }
        Err(error) => error,
    }
}

fn check_size(job: &JobRecord, roster: &[LenderRecord]) -> Result<()> {
    let empty: Vec<_> = roster.iter().map(|it| (it.member.host.as_str(), it.max_capacity_bytes)).collect();
    ensure!(
        shares::fits(job.reserved_bytes, &empty),
        "even the empty cluster has no room for two copies of {} and for their repair. Lower --reserve, or add lenders",
        show_size(job.reserved_bytes)
    );
    Ok(())
}

fn check_quota(JobRecord { owner, reserved_bytes, .. }: &JobRecord, quota: Option<u64>) -> Result<()> {
    match quota {
        Some(quota) if *reserved_bytes == 0 => {
            bail!(
                "{owner} has a quota of {}, so each job must say how much it needs. Add --reserve SIZE",
                show_size(quota)
            )
        }
        Some(quota) if *reserved_bytes > quota => {
            bail!("{owner} has a quota of {}. Lower --reserve, or raise that with `farside quota`", show_size(quota))
        }
        _ => Ok(()),
    }
}

/// A job in the queue.
pub struct Waiter {
    /// How long it waits for lenders that have left the cluster.
    patience: Duration,
    /// Since when it has not fitted the lenders that take slabs, even if they were empty.
    too_large_since: Option<Instant>,
    /// Since when it has not even fitted with those that are down, drained or resized.
    impossible_since: Option<Instant>,
    /// Since when others have been registering again, without a break.
    settling_since: Option<Instant>,
    /// Since when the lenders have had another secret, or another protocol.
    rejected_since: Option<Instant>,
    /// The members that did not answer when they were last asked.
    silent: Vec<LenderId>,
    appealed_at: Option<Instant>,
    /// The abandoned jobs whose memory it takes, once nothing else is in its way.
    displaced: Vec<JobId>,
    /// The jobs whose reservations come before its own.
    earlier: Vec<JobRecord>,
    /// What the lenders held for each job at the latest try, unless that is abandoned.
    reserved: BTreeMap<JobId, u64>,
    /// Since when one of those has been missing from etcd.
    unlisted_since: Option<Instant>,
    /// etcd had no room for the news of the job's start.
    is_etcd_full: bool,
}

impl Waiter {
    /// A job that has not tried yet.
    pub fn new(patience: Duration) -> Self {
        Self {
            patience,
            too_large_since: None,
            impossible_since: None,
            settling_since: None,
            rejected_since: None,
            silent: Vec::new(),
            appealed_at: None,
            displaced: Vec::new(),
            earlier: Vec::new(),
            reserved: BTreeMap::new(),
            unlisted_since: None,
            is_etcd_full: false,
        }
    }

    /// Takes the reservation, if it is the job's turn and there is room.
    pub fn try_reserve(&mut self, listing: &Listing, directory: &Directory, secret: &Secret) -> Result<Turn> {
        let (job, before) = (listing.record(), std::mem::replace(self, Self::new(self.patience)));
        self.appealed_at = before.appealed_at;
        let silence = || Ok(Turn::Wait(SILENCE.to_owned()));
        if before.is_etcd_full && matches!(directory.try_writing(), Err(Error::Full)) {
            self.is_etcd_full = true;
            return Ok(Turn::Wait(Error::Full.to_string()));
        }
        let settled_since = listing.lock().settled_since();
        // If the mark has gone before the lists are read, they are complete.
        let (settling, since) = (directory.is_settling(), before.settling_since.unwrap_or_else(Instant::now));
        self.settling_since = settling.as_ref().is_ok_and(|&is| is).then_some(since);
        let is_settling =
            settling.is_err() || self.settling_since.is_some_and(|since| since.elapsed() < LONGEST_SETTLING);
        let lists =
            directory.quotas().and_then(|quotas| Ok((quotas, jobs::list(directory, secret)?, directory.members()?)));
        let (quotas, jobs, members) = match lists {
            Ok(lists) => lists,
            Err(error @ Error::WrongSecret(_)) => {
                return self.bear_rejection(&before, cluster::with_cure(error).to_string());
            }
            Err(_) => return silence(),
        };
        let quota = quotas.get(&job.owner).copied();
        check_quota(&job, quota)?;
        if !is_settling {
            listing.edit(|record| record.place = record.place.or(jobs.places.get(&job.id).copied()));
        }
        if !jobs.registered.contains(&job.id) {
            listing.lock().restore();
        }
        if settled_since.is_none() {
            return Ok(Turn::Wait(queue::REGISTERING.to_owned()));
        } else if is_settling {
            return Ok(Turn::Wait(OTHERS_REGISTERING.to_owned()));
        }

        let (draining, members): (Vec<_>, Vec<_>) = members.into_iter().partition(|member| member.draining);
        let doubtful = members.iter().filter(|it| before.silent.contains(&it.id));
        let answers = doubtful.clone().zip(cluster::query_all(doubtful, secret));
        let failures: Vec<_> = answers.filter_map(|(member, answer)| Some((member, answer.err()?))).collect();
        self.silent = failures.iter().map(|(member, _)| member.id).collect();
        let rejection = failures.iter().find_map(|(member, error)| cluster::rejection(member, error));
        if let Some(reason) = rejection.filter(|_| failures.len() == members.len()) {
            return self.bear_rejection(&before, reason);
        }
        // A silent member has no room, but it counts: without it, three lenders would pass for two, which need none for repair.
        let capacity_bytes = |it: &Member| if self.silent.contains(&it.id) { 0 } else { it.capacity_bytes };
        let empty: Vec<_> = members.iter().map(|it| (it.host.as_str(), capacity_bytes(it))).collect();
        let returning =
            draining.iter().filter(|it| it.capacity_bytes > 0).map(|it| (it.host.as_str(), it.capacity_bytes));
        let whole: Vec<_> = empty.iter().copied().chain(returning).collect();
        if !shares::fits(job.reserved_bytes, &empty) || job.reserved_bytes > most_heap_bytes(&whole) {
            let Ok(roster) = directory.roster() else { return silence() };
            let (now, size) = (Instant::now(), check_size(&job, &roster));
            self.too_large_since = before.too_large_since.or(Some(now));
            self.impossible_since = before.impossible_since.or(Some(now)).filter(|_| size.is_err());
            if self.impossible_since.is_some_and(|since| now - since >= self.patience) {
                let Ok(departed) = directory.departed() else { return silence() };
                return Err(too_large(&job, roster, departed));
            }
        }
        let delay = STANDING_ASIDE_AFTER.min(self.patience);
        let stands_aside = self.too_large_since.is_some_and(|since| job.stands_aside || since.elapsed() >= delay);
        listing.edit(|record| record.stands_aside = stands_aside);
        if stands_aside {
            return Ok(Turn::Wait("too few lenders are in service for that, so later jobs may pass it".to_owned()));
        }
        let has_silent_sibling = jobs.lapsed.iter().any(|it| it.owner == job.owner);
        let silent = SilentJobs(jobs.lapsed.iter().map(|it| format!("{} ({})", it.name, it.id)).collect());
        let mut jobs = jobs::all(jobs);
        if let Some(reason) = queue::obstacle(job.id, &jobs, &quotas) {
            if has_silent_sibling {
                self.displaced =
                    siblings_in_the_way(job.id, &jobs, &quotas, &[&members[..], &draining].concat(), secret);
            }
            if self.displaced.is_empty() {
                return Ok(Turn::Wait(reason));
            }
            jobs.retain(|it| !self.displaced.contains(&it.id));
        }
        self.earlier.clone_from(&jobs);
        let Some(holds) = self.take_room(job.id, job.reserved_bytes, &members, &draining, secret) else {
            return Ok(Turn::Wait(format!("it is next, but the lenders have no room yet{silent}")));
        };
        // An old disk's leases make its lists look current. A reservation that they lack may be this owner's.
        let is_unlisted = |&(&id, _): &(&JobId, _)| jobs::is_any_unlisted([id], &jobs, directory).unwrap_or(true);
        let unlisted = self.reserved.iter().filter(|it| quota.is_some() && is_unlisted(it));
        let unlisted_bytes: u64 = unlisted.map(|(_, held_bytes)| held_bytes / 2).sum();
        self.unlisted_since = before.unlisted_since.or(Some(Instant::now())).filter(|_| unlisted_bytes > 0);
        let may_exceed = quota < Some(queue::started_bytes(&job.owner, &jobs) + job.reserved_bytes + unlisted_bytes);
        let obstacle = match self.unlisted_since.filter(|since| may_exceed || since.elapsed() < jobs::RELISTING_TIME) {
            Some(_) => Some(OTHERS_REGISTERING.to_owned()),
            None => self
                .leave_queue(listing, settled_since)
                .and_then(|()| recount(listing, quota, &self.displaced, directory, secret))
                .err(),
        };
        let answering = members.iter().chain(&draining).filter(|it| !self.silent.contains(&it.id));
        let obstacle = obstacle.or_else(|| {
            (!jobs::forfeit(&self.displaced, job.id, answering, secret)).then(|| {
                listing.edit(|record| record.is_waiting = true);
                "a silent job that has its room is back".to_owned()
            })
        });
        if let Some(reason) = obstacle {
            holds.release(job.id, secret);
            return Ok(Turn::Wait(reason));
        }
        let held = holds.0.into_iter().map(|(member, bytes)| (member.id, bytes)).collect();
        Ok(Turn::Granted { limit_bytes: quota.map(|_| job.reserved_bytes), held })
    }

    /// Has etcd record the job's start, under the lease with which it has read the lists. Otherwise it stays, for the reason given.
    fn leave_queue(&mut self, listing: &Listing, settled_since: Option<Instant>) -> Result<(), String> {
        listing.edit(|record| record.is_waiting = false);
        let reason = loop {
            let outcome = listing.lock().outcome();
            if listing.lock().settled_since() != settled_since {
                break SILENCE.to_owned();
            }
            match outcome {
                Some(Ok(())) => return Ok(()),
                Some(Err(error)) => {
                    self.is_etcd_full = true;
                    break error.to_string();
                }
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        };
        listing.edit(|record| record.is_waiting = true);
        Err(reason)
    }

    /// The lenders may yet be restarted as they were.
    fn bear_rejection(&mut self, before: &Self, reason: String) -> Result<Turn> {
        let since = *self.rejected_since.insert(before.rejected_since.unwrap_or_else(Instant::now));
        ensure!(since.elapsed() < self.patience, "{reason}");
        Ok(Turn::Wait(reason))
    }

    /// If there is none, copies that are only for speed are asked to make way for a later try.
    fn take_room(
        &mut self,
        job: JobId,
        bytes: u64,
        members: &[Member],
        draining: &[Member],
        secret: &Secret,
    ) -> Option<Holds> {
        let holds = take_holds(job, bytes, members, draining, secret, self);
        if holds.is_none() && self.appealed_at.is_none_or(|at| at.elapsed() >= APPEAL_INTERVAL) {
            let answering = members.iter().filter(|member| !self.silent.contains(&member.id));
            cluster::ask_all(answering, |member| farside_lender::appeal(member, secret, job, QUERY_TIMEOUT));
            self.appealed_at = Some(Instant::now());
        }
        holds
    }
}

/// Puts a job back that has just left the queue, if its owner's jobs now exceed the `quota`.
///
/// A rerun takes an earlier place, and so does not wait for a job that is in its last try. Of two such, the later to leave sees the other.
fn recount(
    listing: &Listing,
    quota: Option<u64>,
    displaced: &[JobId],
    directory: &Directory,
    secret: &Secret,
) -> Result<(), String> {
    let (Some(quota), owner) = (quota, listing.record().owner) else { return Ok(()) };
    let staying = |jobs| Vec::from_iter(jobs::all(jobs).into_iter().filter(|it| !displaced.contains(&it.id)));
    let reason = match jobs::list(directory, secret).map(staying) {
        Ok(jobs) if queue::started_bytes(&owner, &jobs) <= quota => return Ok(()),
        Ok(_) => queue::beyond_quota(&owner, quota),
        Err(_) => SILENCE.to_owned(),
    };
    listing.edit(|record| record.is_waiting = true);
    Err(reason)
}

/// The owner's abandoned jobs, if only their part of the quota keeps the job from being next.
fn siblings_in_the_way(
    job: JobId,
    jobs: &[JobRecord],
    quotas: &BTreeMap<String, u64>,
    members: &[Member],
    secret: &Secret,
) -> Vec<JobId> {
    // A job counts towards its quota until all lenders say that it holds nothing.
    let reports: Vec<_> =
        cluster::query_all(members.iter(), secret).into_iter().collect::<Result<_, _>>().unwrap_or_default();
    jobs::in_the_way(jobs::abandoned(&reports), |gone| {
        let others: Vec<_> = jobs.iter().filter(|it| !gone.contains(&it.id)).cloned().collect();
        queue::obstacle(job, &others, quotas).is_none()
    })
}

fn booked_bytes(Report { counters, .. }: &Report) -> u64 {
    counters.used_bytes + counters.slack_bytes + counters.held_bytes
}

fn room_bytes(report: &Report) -> u64 {
    report.counters.capacity_bytes.saturating_sub(booked_bytes(report))
}

/// The shares of those lenders that do not drain, if they have room with some jobs `gone`.
fn divide(bytes: u64, lenders: &[(&Member, Option<&Report>)], gone: &[JobId]) -> Option<Vec<u64>> {
    if !gone.is_empty() {
        let cleared = Vec::from_iter(lenders.iter().map(|(_, report)| report.map(|it| it.without(gone))));
        let cleared = lenders.iter().zip(&cleared).map(|(&(it, _), report)| (it, report.as_ref()));
        return divide(bytes, &Vec::from_iter(cleared), &[]);
    }
    let serving = lenders.iter().filter(|(it, _)| !it.draining);
    let rooms = serving.map(|(it, report)| (*it, report.map_or(0, room_bytes)));
    shares::divide(bytes, &rooms.collect::<Vec<_>>()).filter(|_| leaves_room_for_repair(bytes, lenders))
}

/// Asks none of the `silent`, and adds to them those that do not answer.
fn take_holds(
    job: JobId,
    bytes: u64,
    members: &[Member],
    draining: &[Member],
    secret: &Secret,
    waiter: &mut Waiter,
) -> Option<Holds> {
    let Waiter { silent, displaced, earlier, reserved, .. } = waiter;
    // A lender may have granted a hold of an earlier try too late, and that must not count against this one.
    let reports = cluster::ask_all(members.iter().chain(draining), |member| {
        if silent.contains(&member.id) {
            return None;
        }
        farside_lender::hold(member, secret, job, 0, QUERY_TIMEOUT).ok()?;
        cluster::query(member, secret, QUERY_TIMEOUT).ok()
    });
    let lenders: Vec<_> =
        members.iter().chain(draining).zip(&reports).map(|(it, report)| (it, report.as_ref())).collect();
    let accounts = reports.iter().flatten().flat_map(|report| &report.accounts);
    let abandoned = jobs::abandoned(reports.iter().flatten());
    reserved.clear();
    for account in accounts.filter(|account| account.held_bytes > 0 && !abandoned.contains(&account.job)) {
        *reserved.entry(account.job).or_default() += account.held_bytes;
    }
    let serving = &lenders[..members.len()];
    *silent = serving.iter().filter(|(_, report)| report.is_none()).map(|(it, _)| it.id).collect();
    let earlier = std::mem::take(earlier);
    let existing = upkeep::existing(&earlier, &Vec::from_iter(reports.iter().flatten()));
    if existing.iter().filter(|job| upkeep::restore(job, &lenders, secret)).count() > 0 {
        return take_holds(job, bytes, members, draining, secret, waiter);
    }
    let shares = divide(bytes, &lenders, displaced).or_else(|| {
        let others = Vec::from_iter(abandoned.into_iter().filter(|it| !displaced.contains(it)));
        let more = jobs::in_the_way(others, |gone| divide(bytes, &lenders, &[gone, displaced].concat()).is_some());
        displaced.extend(more);
        divide(bytes, &lenders, displaced)
    })?;
    let shares = Vec::from_iter(serving.iter().zip(shares).filter(|&(_, bytes)| bytes > 0));
    let answers = cluster::ask_all(shares.iter(), |&(&(member, report), bytes)| {
        let report = report.filter(|_| !displaced.is_empty());
        let freed_bytes = report.map_or(0, |it| booked_bytes(it) - booked_bytes(&it.without(displaced)));
        farside_lender::hold_instead(member, secret, job, bytes, freed_bytes, QUERY_TIMEOUT).unwrap_or(false)
    });
    let holds = Holds(shares.into_iter().map(|(&(member, _), bytes)| (member.clone(), bytes)).collect());
    if !answers.contains(&false) {
        return Some(holds);
    }
    holds.release(job, secret);
    None
}

/// The lenders' books show no room for a copy that has yet to be made or moved, nor for a missing standby. So while there is any
/// such, all heaps together must fit: without the lenders that drain, and with them, since they may be back soon.
fn leaves_room_for_repair(bytes: u64, lenders: &[(&Member, Option<&Report>)]) -> bool {
    let reports = || lenders.iter().filter_map(|&(member, report)| Some((member.host.as_str(), report?)));
    let risks = Report::risks(reports(), || None);
    if risks.under_replicated_bytes + risks.no_standby_bytes == 0 && lenders.iter().all(|(it, _)| !it.draining) {
        return true;
    }
    let copies = reports().flat_map(|(_, report)| &report.copies);
    let slabs: HashMap<_, _> = copies.map(|copy| ((copy.job, copy.slab), copy.bytes)).collect();
    let held_bytes = |report: Option<&Report>| report.map_or(u64::MAX, |it| it.counters.held_bytes);
    let usual_bytes = lenders.iter().filter(|(it, _)| !it.draining).map(|it| held_bytes(it.1)).min().unwrap_or(0);
    [false, true].into_iter().all(|with_draining| {
        let counted = lenders.iter().filter(|(it, _)| !it.draining || (with_draining && it.capacity_bytes > 0));
        let sizes = counted.map(|&(it, report)| {
            (
                it.host.as_str(),
                it.capacity_bytes.saturating_sub(if it.draining { usual_bytes } else { held_bytes(report) }),
            )
        });
        slabs.values().sum::<u64>() + bytes <= most_heap_bytes(&sizes.collect::<Vec<_>>())
    })
}

/// Has these `lenders` hold nothing more for a job.
pub fn release(job: JobId, lenders: Vec<Member>, secret: &Secret) {
    Holds(lenders.into_iter().map(|member| (member, 0)).collect()).ask(job, secret);
}

impl Holds {
    fn release(self, job: JobId, secret: &Secret) {
        release(job, self.0.into_iter().map(|(member, _)| member).collect(), secret);
    }

    /// Asks all the lenders at once, and says whether each has granted its share.
    fn ask(&self, job: JobId, secret: &Secret) -> bool {
        let answers = cluster::ask_all(self.0.iter(), |(member, bytes)| {
            farside_lender::hold(member, secret, job, *bytes, QUERY_TIMEOUT)
        });
        answers.into_iter().all(|answer| answer.unwrap_or(false))
    }
}

#[cfg(test)]
mod tests {
    use farside_store::testing::{self, LocalCluster};
    use farside_store::{Placement, SLAB_UNIT_BYTES};

    use super::*;

    #[test]
    fn extra_copies_make_way_for_a_reservation() {
        let cluster = LocalCluster::on_slow_links(32, 12 * SLAB_UNIT_BYTES);
        let (store, members, secret, job) = (cluster.store(), cluster.members(), cluster.secret(), JobId(99));
        let slab = store.reserve(&[2 * SLAB_UNIT_BYTES], &mut Placement::new(1)).unwrap()[0];
        let take = |bytes| take_holds(job, bytes, &members, &[], &secret, &mut Waiter::new(Duration::MAX));
        let most_bytes = (1..64).rev().map(|units| units * SLAB_UNIT_BYTES).find(|&bytes| take(bytes).is_some());
        while !Holds(members.iter().map(|member| (member.clone(), 0)).collect()).ask(job, &secret) {}

        let (mut channel, deadline) = (store.channel(), Instant::now() + Duration::from_secs(120));
        let mut read = || {
            testing::flood(&mut channel, slab, 0);
            assert!(Instant::now() < deadline);
        };
        while cluster.used_bytes() < 24 * SLAB_UNIT_BYTES {
            read();
        }
        let mut waiter = Waiter::new(Duration::MAX);
        while waiter.take_room(job, most_bytes.unwrap() - 2 * SLAB_UNIT_BYTES, &members, &[], &secret).is_none() {
            read();
        }
    }
}
