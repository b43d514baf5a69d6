//! A rerun starts only once the job that it replaces cannot run any more.
//!
//! Mostly that job's agent ends it at once, and says so. Otherwise the rerun waits for as long as the job shows any life. It also
//! gives its order to etcd and to every lender, and outwaits the last [permit] that those can have given. That needs
//! enough of the job's [`witnesses`] to have the order.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use farside_cluster::directory::{Cancellation, Directory, Error, JobRecord};
use farside_shelter::proc;
use farside_wire::{JobId, LenderId, Member, Secret};
use rustix::process::Signal;

use super::{permit, standstill};
use crate::os::mark::Mark;
use crate::os::processes::is_alive;
use crate::os::{beacon, family};
use farside_cluster::liveness_probe::{self, Caller, Presence};
use farside_cluster::{cluster, host, jobs, witnesses};

/// A job that hears of the order has ended within this time. Until then the rerun asks only etcd, and says nothing.
pub const ENDING_TIME: Duration = Duration::from_secs(2);
const QUICK_PAUSE: Duration = Duration::from_millis(100);
const SLOW_PAUSE: Duration = Duration::from_millis(500);
/// For the agent of a busy machine to stop a job whose permit has run out.
const STOPPING_TIME: Duration = standstill::MAX_DELAY.saturating_mul(5);

/// The end of one old job.
pub struct Fence<'a> {
    job: &'a JobRecord,
    rerun: JobId,
    order: &'a Cancellation,
    directory: &'a Directory,
    secret: &'a Secret,
    caller: Caller,
    ordered_at: Instant,
    /// The lenders that have the order.
    told: BTreeSet<LenderId>,
    /// If the job shows no life after this, it is dead, frozen, or standing still.
    safe_at: Instant,
    /// The last line for the user.
    said: Option<String>,
}

impl<'a> Fence<'a> {
    /// Posts the order.
    pub fn raise(
        job: &'a JobRecord,
        rerun: JobId,
        order: &'a Cancellation,
        directory: &'a Directory,
        secret: &'a Secret,
    ) -> Result<Self, Error> {
        directory.cancel_job(job.id, order)?;
        let ordered_at = Instant::now();
        let safe_at = ordered_at + permit::TERM + STOPPING_TIME;
        Ok(Self {
            job,
            rerun,
            order,
            directory,
            secret,
            caller: Caller::default(),
            ordered_at,
            told: BTreeSet::new(),
            safe_at,
            said: None,
        })
    }

    /// Waits until the job has ended or is taken for dead. `pause` sleeps for so long, and fails if the rerun is to give up.
    pub fn wait(mut self, mut pause: impl FnMut(Duration) -> Result<()>, say: impl Fn(String)) -> Result<()> {
        loop {
            let is_early = self.ordered_at.elapsed() < ENDING_TIME;
            let is_over = match self.directory.has_exited(self.job.id) {
                Ok(false) if !is_early => self.is_taken_for_dead(&say),
                has_exited => has_exited,
            };
            // An outage of etcd is outwaited. If that loses its data, only this rerun may still know of the job.
            if matches!(is_over, Ok(true)) {
                return Ok(());
            }
            pause(if is_early { QUICK_PAUSE } else { SLOW_PAUSE })?;
        }
    }

    /// Looks for signs of life once. If there has been none for long enough, it has the lenders refuse the job.
    fn is_taken_for_dead(&mut self, say: impl Fn(String)) -> Result<bool, Error> {
        let roster = Vec::from_iter(self.directory.roster()?.into_iter().map(|lender| lender.member));
        self.spread_order(&roster)?;
        if beacon::is_out(self.job.id) {
            self.kill_leftovers();
        }
        let companions = self.possible_companions(&roster);
        let looked_at = Instant::now();
        let presence = match jobs::presence(self.job, &mut self.caller, self.directory, self.secret)? {
            Some(Presence::Unknown) if self.has_lease()? => None,
            presence => presence,
        };
        if presence != Some(Presence::Unknown) {
            self.safe_at = self.safe_at.max(Instant::now() + STOPPING_TIME);
        }

        if companions.is_some() {
            self.safe_at = Instant::now() + permit::TERM + STOPPING_TIME;
        }

        let JobRecord { id, name, pid, host, .. } = self.job;
        let job = format!("the job {name} ({id}, process {pid} on {host})");
        let is_silent = looked_at >= self.safe_at;
        if is_silent && !self.may_run_unseen(&roster)? {
            self.directory.give_up(self.job)?;
            say(format!(
                "{job} shows no life, and is presumed dead. If it is only frozen and out of reach, it runs for a moment \
                 when it wakes"
            ));
            return Ok(true);
        }
        let line = match presence {
            _ if is_silent => format!(
                "waiting for {job}, which has lost its agent. It may have programs that show no life, such as \
                 static ones. Rerun it on that machine, or see that they are dead and end this wait \
                 with `farside cancel --forget {id}`"
            ),
            Some(Presence::Running) => format!("waiting for {job} to end, as it still runs"),
            Some(Presence::Stopped) => format!(
                "waiting for {job} to end, as it seems to be suspended. Continue it or kill it. If it is dead, \
                 `farside cancel --forget {id}` ends this wait"
            ),
            Some(Presence::Unknown) | None => match companions {
                Some(lenders) => format!(
                    "waiting for {job}, which may be cut off together with the lenders at {lenders}, and run on. If it \
                     is dead, `farside cancel --forget {id}` ends this wait"
                ),
                None => format!("waiting for {job} to end, or to show no more life"),
            },
        };
        if self.said.as_ref() != Some(&line) {
            say(self.said.insert(line).clone());
        }
        Ok(false)
    }

    /// Names the lenders of witnesses that lack the order, if they are enough to renew the job's permit.
    ///
    /// Those that have left in good order are not in the `roster`. One that refuses calls may be dead, or behind a firewall.
    fn possible_companions(&self, roster: &[Member]) -> Option<String> {
        let told_hosts = BTreeSet::from_iter(roster.iter().filter(|it| self.told.contains(&it.id)).map(|it| &it.host));
        let is_companion =
            |it: &&Member| !told_hosts.contains(&it.host) && witnesses::of(it, &self.job.witnesses).is_some();
        let companions = roster.iter().filter(is_companion);
        witnesses::are_enough(companions.clone(), &self.job.witnesses)
            .then(|| Vec::from_iter(companions.map(|it| it.address.to_string())).join(", "))
    }

    /// Whether the job may have [processes](super::unseen) that would show no life, on a machine that is up.
    fn may_run_unseen(&self, roster: &[Member]) -> Result<bool, Error> {
        let latest = jobs::all(self.directory.jobs()?).into_iter().find(|it| it.id == self.job.id);
        let job = latest.as_ref().unwrap_or(self.job);
        if !job.has_unseen_processes && !witnesses::may_have_heard_of_unseen_processes(job, roster, self.secret) {
            return Ok(false);
        }
        if proc::is_of_this_namespace() && self.job.process_space.as_deref().is_some_and(host::sees_into) {
            self.kill_leftovers();
            return Ok(self.leftovers().any(is_alive));
        }
        Ok(liveness_probe::may_machine_be_up(self.job))
    }

    /// The job's processes on this machine.
    fn leftovers(&self) -> impl Iterator<Item = u32> {
        let (old, own) = (Mark::of(self.job.id), Mark::of(self.rerun));
        family::all_and_newcomers().filter(move |&pid| Mark::all_on(pid).any(|mark| mark == old) && !own.is_on(pid))
    }

    /// Kills the job's processes on this machine. Call it if no helper of its own may be left to do that.
    fn kill_leftovers(&self) {
        // All are stopped first, so that none takes another's end for the end of its input.
        let stopped = Vec::from_iter(self.leftovers().inspect(|&pid| family::signal(&[pid], Signal::STOP)));
        family::signal(&stopped, Signal::KILL);
    }

    fn has_lease(&self) -> Result<bool, Error> {
        Ok(self.directory.jobs()?.leased.iter().any(|it| it.id == self.job.id))
    }

    /// Gives the order to whoever lacks it. Until then that one may have renewed the job's permit.
    fn spread_order(&mut self, roster: &[Member]) -> Result<(), Error> {
        // The order may have run out, or have been lost with etcd's data. Another rerun's is as good.
        let is_lost = self.directory.cancellation(self.job.id)?.is_none_or(|order| !order.grace.is_zero());
        if is_lost {
            self.safe_at = Instant::now() + permit::TERM + STOPPING_TIME;
            self.directory.cancel_job(self.job.id, self.order)?;
            self.safe_at = Instant::now() + permit::TERM + STOPPING_TIME;
        }
        let answers = cluster::ask_all(roster.iter().filter(|lender| !self.told.contains(&lender.id)), |lender| {
            farside_lender::exchange_fate(
                lender,
                self.secret,
                self.job.id,
                Some(&self.order.by),
                cluster::QUERY_TIMEOUT,
            )
            .map(|_| lender.id)
        });
        for lender in answers.into_iter().flatten() {
            self.safe_at = Instant::now() + permit::TERM + STOPPING_TIME;
            self.told.insert(lender);
        }
        Ok(())
    }
}
