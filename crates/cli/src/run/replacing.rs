//! `farside run --replaces`: a rerun ends the job that it stands for, and takes its memory and its place in the queue.
//!
//! Only the caller can know that a job is dead, since a lease outlasts its machine. So a job that lives is ended all the same.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farside_abi::EXIT_UNREACHABLE;
use farside_directory::{Cancellation, Directory, Error, JobRecord, Jobs, LEASE_TIME, printable};
use farside_launch::Commons;
use farside_wire::{JobId, Member, Secret};

use super::listing::Listing;
use super::processes::has_ended;
use super::reach;
use crate::{cluster, jobs};

/// How long a rerun waits for a job that may be alive to end, before it takes its memory.
const ENDING_TIME: Duration = Duration::from_secs(2);
const VIGIL_PERIOD: Duration = Duration::from_millis(250);
/// The longest that a silent lender delays a rerun.
const WITNESS_TIME: Duration = Duration::from_secs(1);
/// The pause between two looks for an unlisted job doubles, up to this.
const LONGEST_PAUSE: Duration = VIGIL_PERIOD.saturating_mul(8);

pub const GONE: &str = "the job ended while it waited";

/// Waits for etcd to list the jobs that lenders know, since any of those may be the one to replace. `process` is the rerun's.
///
/// One that is connected may be running, and is awaited without a limit. Any other is dead or cut off, and ends by its [`Vigil`].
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
fn is_meant(job: &JobRecord, new: &JobRecord) -> bool {
    is_named(job, new)
        && printable(&job.owner) == printable(&new.owner)
        && job
            .account
            .as_ref()
            .zip(new.account.as_ref())
            .is_none_or(|(old, new)| crate::host::is_same_account(old, new))
}

fn is_named(job: &JobRecord, new: &JobRecord) -> bool {
    new.replaces
        .as_deref()
        .is_some_and(|wanted| job.id.to_string() == wanted || printable(&job.name) == printable(wanted))
}

fn canceller(new: &JobRecord) -> String {
    format!("`farside run --replaces` on {}", new.host)
}

/// Has their agents end the `old` jobs, now or whenever they run again, and then has the lenders refuse them.
pub fn fence(old: &[JobRecord], new: &JobRecord, directory: &Directory) -> Result<(), Error> {
    let order = Cancellation { by: canceller(new), grace: Duration::ZERO };
    old.iter().try_for_each(|job| directory.cancel_job(job.id, &order))?;
    let deadline = Instant::now() + ENDING_TIME;
    for job in old {
        while Instant::now() < deadline && directory.jobs()?.leased.iter().any(|it| it.id == job.id) {
            std::thread::sleep(ENDING_TIME / 20);
        }
        directory.announce_exit(job.id)?;
    }
    Ok(())
}

/// The reruns that name a job which has just registered. They came before it.
pub fn earlier_reruns(job: &JobRecord, directory: &Directory) -> Result<Vec<JobId>, Error> {
    Ok(directory.reruns(&job.name)?.iter().map(|rerun| rerun.id).collect())
}

/// A job that has been suspended or cut off may have been missing from the list, or have slept through an order. So it finds out
/// for itself what has become of it.
pub struct Vigil {
    listing: Listing,
    directory: Arc<Directory>,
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
    pub fn new(listing: Listing, directory: Arc<Directory>, earlier_reruns: Vec<JobId>, is_in_doubt: bool) -> Self {
        Self { listing, directory, earlier_reruns, checked_at: Instant::now(), is_in_doubt }
    }

    /// Whether the job has been out of touch, and etcd has not answered since.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// For a job in the queue: fails if it is not to start.
    pub fn check(&mut self) -> anyhow::Result<()> {
        match self.look() {
            Some(Fate::Replaced(by)) => anyhow::bail!("{by} has cancelled this job"),
            Some(Fate::Forgotten) => anyhow::bail!(FORGOTTEN),
            None => Ok(()),
        }
    }

    /// For a job that runs: starts a thread that ends it, if it is not to go on.
    pub fn keep(mut self, commons: &'static Commons) {
        let job = self.listing.record().id;
        std::thread::spawn(move || {
            loop {
                // A job that has ended posts the notice of its exit itself.
                match self.look().filter(|_| !commons.is_closed()) {
                    Some(Fate::Replaced(by)) => {
                        let order = Cancellation { by, grace: Duration::ZERO };
                        self.is_in_doubt = self.directory.cancel_job(job, &order).is_err();
                    }
                    Some(Fate::Forgotten) => _ = commons.ending.decide(EXIT_UNREACHABLE, FORGOTTEN),
                    None => {}
                }
                std::thread::sleep(VIGIL_PERIOD);
            }
        });
    }

    fn look(&mut self) -> Option<Fate> {
        let has_slept = std::mem::replace(&mut self.checked_at, Instant::now()).elapsed() >= LEASE_TIME / 2;
        self.is_in_doubt |= has_slept || !self.listing.lock().is_settled();
        let fate = self.is_in_doubt.then(|| self.fate())?;
        self.is_in_doubt = fate.is_err();
        fate.ok()?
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
        let reruns = [self.directory.reruns(&own.name)?, self.directory.reruns(&own.id.to_string())?].concat();
        // An etcd that is restored from a backup brings old reruns back. Only the clocks tell those.
        let is_later = |new: &JobRecord| !self.earlier_reruns.contains(&new.id) && new.submitted_at >= own.submitted_at;
        Ok(match reruns.iter().find(|new| new.id != own.id && is_later(new) && is_meant(&own, new)) {
            Some(new) => Some(Fate::Replaced(canceller(new))),
            None => self.directory.has_exited(own.id)?.then_some(Fate::Forgotten),
        })
    }
}
