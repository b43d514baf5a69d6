//! `farside run --replaces`: a rerun ends the job that it stands for, and takes its memory and its place in the queue.
//!
//! Only the caller can know that a job is dead, since a lease outlasts its machine. So a job that lives is ended all the same,
//! and the rerun [waits for that](super::fencing).

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farside_abi::EXIT_UNREACHABLE;
use farside_cluster::directory::{Cancellation, Directory, Error, JobRecord, Jobs, LEASE_TIME};
use farside_cluster::reruns::{canceller, is_meant, is_named};
use farside_launch::SharedJobState;
use farside_lender::reruns::Fate;
use farside_wire::{JobId, Member, Secret};

use super::fencing::Fencing;
use super::permit::Permit;
use super::reach;
use crate::os::processes::has_ended;
use farside_cluster::admission::{LONGEST_SETTLING, listing::Listing};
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
        // Lenders also write back the entries of jobs that have no account, as soon as etcd has returned.
        let is_settling = began.elapsed() < LONGEST_SETTLING && directory.is_settling().map_err(cluster::with_cure)?;
        if !is_behind.map_err(cluster::with_cure)? && !is_settling {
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
    let mut old = jobs::all(jobs::with_dormant(directory)?);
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

/// Ends the `old` jobs, and [waits](Fencing::wait) until none of them can run any more.
pub fn fence(
    old: &[JobRecord],
    new: &JobRecord,
    (directory, secret): (&Directory, &Secret),
    mut pause: impl FnMut(Duration) -> anyhow::Result<()>,
    say: impl Fn(String),
) -> anyhow::Result<()> {
    let order = Cancellation { by: canceller(new), grace: Duration::ZERO };
    let fences = old.iter().map(|job| Fencing::begin(job, new.id, &order, directory, secret));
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
    checked_at: Instant,
    is_in_doubt: bool,
}

const FORGOTTEN: &str =
    "this job was given up for dead while it was silent, and the lenders have taken its memory back";

impl Vigil {
    pub fn new(listing: Listing, directory: Arc<Directory>, permit: Arc<Permit>, is_in_doubt: bool) -> Self {
        let vigil = Self { listing, directory, permit, checked_at: Instant::now(), is_in_doubt };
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
                    Some(Fate::Replaced(_)) => return,
                    // A job that has ended posts the notice of its exit itself.
                    Some(Fate::Forgotten) if job_state.is_closed() => {}
                    Some(Fate::Forgotten) => _ = job_state.ending.decide(EXIT_UNREACHABLE, FORGOTTEN),
                    // Just after an outage, lenders that live may still be missing.
                    None if self.listing.lock().is_settled() => self.permit.follow_members(),
                    None => self.permit.follow_answering_lenders(),
                }
                std::thread::sleep(VIGIL_PERIOD);
            }
        });
    }

    fn look(&mut self) -> Option<Fate> {
        let has_slept = std::mem::replace(&mut self.checked_at, Instant::now()).elapsed() >= LEASE_TIME / 2;
        self.is_in_doubt |= has_slept || !self.listing.lock().is_settled();
        self.renew_by_lease();
        if self.is_in_doubt || self.permit.with(|permit| permit.is_changing()) {
            // It is tried again at the next look.
            let _ = self.ask_directory();
        }
        self.permit.fate()
    }

    /// No rerun starts while the job holds its lease. But one may have, before a new lease or a new agent.
    fn renew_by_lease(&self) {
        let listing = self.listing.lock();
        let renewed_at = listing.renewed_at().filter(|_| listing.is_settled() && !self.is_in_doubt);
        drop(listing);
        if let Some(renewed_at) = renewed_at {
            self.permit.with(|permit| permit.hear_directory(renewed_at, None));
        }
    }

    fn ask_directory(&mut self) -> Result<(), Error> {
        // The entry comes first: a rerun whose order is not found below will read this one, or a later.
        let listing = self.listing.lock();
        let generation = matches!(listing.outcome(), Some(Ok(()))).then(|| listing.record().generation);
        drop(listing);
        if let Some(fate) = self.permit.plea().fate(&self.directory)? {
            self.permit.with(|permit| permit.revoke(fate));
            return Ok(());
        }
        // A rerun may have come and gone meanwhile, and etcd may have lost its data since.
        if !self.permit.is_valid() {
            self.permit.ask_lenders(SECOND_OPINION_TIME);
        }
        self.permit.with(|permit| permit.hear_directory(self.checked_at, generation));
        self.is_in_doubt = false;
        Ok(())
    }
}
