//! `farside run --replaces`: a rerun ends the job that it stands for, and takes its memory and its place in the queue.
//!
//! Only the caller can know that a job is dead, since a lease outlasts its machine. So a job that lives is ended all the same,
//! and the rerun [waits for that](super::fencing).

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farside_abi::EXIT_UNREACHABLE;
use farside_cluster::directory::{Cancellation, Directory, Error, JobRecord, Jobs, LEASE_TIME, printable};
use farside_launch::SharedJobState;
use farside_wire::{JobId, Member, Secret};

use super::fencing::Fence;
use super::permit::Permit;
use super::reach;
use crate::os::processes::has_ended;
use farside_cluster::admission::listing::Listing;
use farside_cluster::{cluster, jobs};

const VIGIL_PERIOD: Duration = Duration::from_millis(250);
/// The longest that a silent lender delays a rerun.
const WITNESS_TIME: Duration = Duration::from_secs(1);
/// The longest that a silent lender delays a permit from etcd. A job that has just woken then need not be stopped.
const SECOND_OPINION_TIME: Duration = Duration::from_millis(500);
/// The pause between two looks for an unlisted job doubles, up to this.
const LONGEST_PAUSE: Duration = VIGIL_PERIOD.saturating_mul(8);

pub const GONE: &str = "the job ended while it waited";

/// Waits for etcd to list the jobs that lenders know, since any of those may be the one to replace. `process` is the rerun's.
///
/// One that is connected may be running, and is awaited without a limit. Any other is dead, or cut off and standing still.
pub fn await_entries(
    members: &[Member],
    directory: &Directory,
    secret: &Secret,
    process: &OwnedFd,
    say: impl Fn(String),
) -> anyhow::Result<()> {
    // A job knows only some of the lenders, and those may have lost their leases.
    let roster = directory.roster().map_err(cluster::with_cure)?;
    let (began, mut pause) = (Instant::now(), VIGIL_PERIOD);
    loop {
        let answers = cluster::ask_all(roster.iter(), |it| cluster::query(&it.member, secret, WITNESS_TIME));
        let mut reports = reach::check(members, secret)?;
        reports.extend(answers.into_iter().flatten());
        let holders = reports.iter().filter(|_| began.elapsed() < jobs::RELISTING_TIME).flat_map(|it| &it.holders);
        let known = reports.iter().flat_map(|it| &it.connected).chain(holders).copied();
        let is_behind = directory.jobs().and_then(|listed| jobs::is_any_unlisted(known, &jobs::all(listed), directory));
        if !is_behind.map_err(cluster::with_cure)? {
            return Ok(());
        } else if pause == LONGEST_PAUSE / 2 {
            say("waiting for etcd to list a job that lenders know, as --replaces may mean that one".to_owned());
        }
        anyhow::ensure!(!has_ended(process, Some(pause)), GONE);
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// The jobs that `new` is to replace. It gets the best of their places. `say` is told of any that it names in vain.
///
/// It leaves word for any that is not listed. That comes before `new` registers, so it ends no job that registers later.
pub fn find(new: &mut JobRecord, directory: &Directory, say: impl Fn(String)) -> Result<Vec<JobRecord>, Error> {
    if new.replaces.is_none() {
        return Ok(Vec::new());
    }
    let mut old = jobs::all(directory.jobs()?);
    for job in old.extract_if(.., |job| !is_meant(job, new)).filter(|job| is_named(job, new)) {
        say(format!("--replaces leaves the job {} alone, as it has another owner or account ({})", job.id, job.owner));
    }
    new.place = old.iter().filter_map(|job| job.place).min();
    directory.note_rerun(new)?;
    Ok(old)
}

/// Adds those that have registered since then, but before `new`. So of reruns that start together, only the last is left.
pub fn add_rivals(old: &mut Vec<JobRecord>, new: &JobRecord, directory: &Directory) -> Result<(), Error> {
    if new.replaces.is_none() {
        return Ok(());
    }
    let Jobs { mut leased, mut registered, .. } = directory.jobs()?;
    // If it is missing, a later one has replaced it already, and sees to those too.
    registered.truncate(registered.iter().position(|&id| id == new.id).unwrap_or(0));
    registered.retain(|&id| old.iter().all(|job| job.id != id));
    leased.retain(|job| registered.contains(&job.id) && is_meant(job, new));
    old.extend(leased);
    Ok(())
}

/// Whether `new` names the `job`, by its id or its name, and has the same owner.
pub fn is_meant(job: &JobRecord, new: &JobRecord) -> bool {
    is_named(job, new)
        && printable(&job.owner) == printable(&new.owner)
        && job
            .account
            .as_ref()
            .zip(new.account.as_ref())
            .is_none_or(|(old, new)| farside_cluster::host::is_same_account(old, new))
}

fn is_named(job: &JobRecord, new: &JobRecord) -> bool {
    new.replaces
        .as_deref()
        .is_some_and(|wanted| job.id.to_string() == wanted || printable(&job.name) == printable(wanted))
}

fn canceller(new: &JobRecord) -> String {
    format!("`farside run --replaces` on {}", new.host)
}

/// Ends the `old` jobs, and [waits](Fence::wait) until none of them can run any more.
pub fn fence(
    old: &[JobRecord],
    new: &JobRecord,
    (directory, secret): (&Directory, &Secret),
    mut pause: impl FnMut(Duration) -> anyhow::Result<()>,
    say: impl Fn(String),
) -> anyhow::Result<()> {
    let order = Cancellation { by: canceller(new), grace: Duration::ZERO };
    let fences = old.iter().map(|job| Fence::raise(job, new.id, &order, directory, secret));
    for fence in fences.collect::<Result<Vec<_>, _>>().map_err(cluster::with_cure)? {
        fence.wait(&mut pause, &say)?;
    }
    Ok(())
}

/// The reruns that name a job which has just registered. They came before it.
pub fn earlier_reruns(job: &JobRecord, directory: &Directory) -> Result<Vec<JobId>, Error> {
    Ok(directory.reruns(&job.name)?.iter().map(|rerun| rerun.id).collect())
}

/// A job that has been suspended or cut off may have been missing from the list, or have slept through an order. So it finds out
/// for itself what has become of it, and renews its [`Permit`] while that is nothing.
pub struct Vigil {
    listing: Listing,
    directory: Arc<Directory>,
    permit: Arc<Permit>,
    earlier_reruns: Vec<JobId>,
    checked_at: Instant,
    is_in_doubt: bool,
}

enum Fate {
    /// By whom.
    Replaced(String),
    /// It has been taken for dead, so the lenders have dropped its heaps.
    Forgotten,
}

const FORGOTTEN: &str =
    "this job was given up for dead while it was silent, and the lenders have taken its memory back";

impl Vigil {
    pub fn new(
        listing: Listing,
        directory: Arc<Directory>,
        permit: Arc<Permit>,
        earlier_reruns: Vec<JobId>,
        is_in_doubt: bool,
    ) -> Self {
        let vigil = Self { listing, directory, permit, earlier_reruns, checked_at: Instant::now(), is_in_doubt };
        vigil.renew_by_lease();
        vigil
    }

    /// Whether the job has been out of touch, and etcd has not answered since.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// For a job that waits: fails if it is not to start.
    pub fn check(&mut self) -> anyhow::Result<()> {
        match self.look() {
            Some(Fate::Replaced(by)) => anyhow::bail!("{by} has cancelled this job"),
            Some(Fate::Forgotten) => anyhow::bail!(FORGOTTEN),
            None => Ok(()),
        }
    }

    /// For a job that runs: starts a thread that ends it, if it is not to go on.
    pub fn keep(mut self, job_state: &'static SharedJobState) {
        std::thread::spawn(move || {
            while !self.permit.is_surrendered() {
                match self.look() {
                    Some(Fate::Replaced(by)) => return self.permit.revoke(by),
                    // A job that has ended posts the notice of its exit itself.
                    Some(Fate::Forgotten) if job_state.is_closed() => {}
                    Some(Fate::Forgotten) => _ = job_state.ending.decide(EXIT_UNREACHABLE, FORGOTTEN),
                    None => {}
                }
                std::thread::sleep(VIGIL_PERIOD);
            }
        });
    }

    fn look(&mut self) -> Option<Fate> {
        let has_slept = std::mem::replace(&mut self.checked_at, Instant::now()).elapsed() >= LEASE_TIME / 2;
        self.is_in_doubt |= has_slept || !self.listing.lock().is_settled();
        if !self.is_in_doubt {
            self.renew_by_lease();
            return None;
        }
        if let Some(fate) = self.fate().ok()? {
            return Some(fate);
        }
        // A rerun may have come and gone meanwhile, and etcd may have lost its data since.
        if !self.permit.is_valid() {
            self.permit.ask_lenders(SECOND_OPINION_TIME);
        }
        self.permit.renew(self.checked_at);
        self.is_in_doubt = false;
        self.permit.revocation().map(|order| Fate::Replaced(order.by.clone()))
    }

    /// No rerun starts while the job holds its lease. But one may have, before a new lease or a new agent.
    fn renew_by_lease(&self) {
        let listing = self.listing.lock();
        if let Some(renewed_at) = listing.renewed_at().filter(|_| listing.is_settled() && !self.is_in_doubt) {
            self.permit.renew(renewed_at);
        }
    }

    fn fate(&self) -> Result<Option<Fate>, Error> {
        let own = self.listing.record();
        // An etcd that has been restored or emptied lacks this job's own word.
        if let Some(name) = &own.replaces
            && !self
                .directory
                .reruns(name)?
                .iter()
                .any(|it| it.owner == own.owner && it.submitted_at >= own.submitted_at)
        {
            // A full etcd must not keep the job from its fate.
            let _ = self.directory.note_rerun(&own);
        }
        // A rival that started at the same time has left no note that counts.
        if let Some(order) = self.directory.cancellation(own.id)?.filter(|order| order.grace.is_zero()) {
            return Ok(Some(Fate::Replaced(order.by)));
        }
        let reruns = [self.directory.reruns(&own.name)?, self.directory.reruns(&own.id.to_string())?].concat();
        // An etcd that is restored from a backup brings old reruns back. Only the clocks tell those.
        let is_later = |new: &JobRecord| !self.earlier_reruns.contains(&new.id) && new.submitted_at >= own.submitted_at;
        Ok(match reruns.iter().find(|new| new.id != own.id && is_later(new) && is_meant(&own, new)) {
            Some(new) => Some(Fate::Replaced(canceller(new))),
            None => self.directory.has_exited(own.id)?.then_some(Fate::Forgotten),
        })
    }
}
