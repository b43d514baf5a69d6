//! A rerun starts only once the job that it replaces cannot run any more.
//!
//! Mostly that job's agent ends it at once, and says so. Otherwise this drives a [`Fence`]: it gives the order to etcd and to every
//! lender, and looks for signs of life.

use std::time::{Duration, Instant};

use anyhow::Result;
use farside_cluster::directory::{Cancellation, Directory, Error, JobRecord, Witness};
use farside_cluster::liveness_probe::{self, Caller, Presence};
use farside_cluster::reruns::fence::{Fence, STOPPING_TIME, Verdict};
use farside_cluster::{cluster, host, jobs};
use farside_lender::reruns::Question;
use farside_shelter::proc;
use farside_wire::{JobId, Secret};
use rustix::process::Signal;

use super::standstill;
use crate::os::mark::Mark;
use crate::os::processes::is_alive;
use crate::os::{beacon, family};

/// A job that hears of the order has ended within this time. Until then the rerun asks only etcd, and says nothing.
pub const ENDING_TIME: Duration = Duration::from_secs(2);
const QUICK_PAUSE: Duration = Duration::from_millis(100);
const SLOW_PAUSE: Duration = Duration::from_millis(500);
const _: () = assert!(5 * standstill::MAX_DELAY.as_millis() <= STOPPING_TIME.as_millis());

/// The end of one old job.
pub struct Fencing<'a> {
    fence: Fence,
    rerun: JobId,
    order: &'a Cancellation,
    /// Tells whether etcd has had that without a break.
    order_stamp: Option<i64>,
    directory: &'a Directory,
    secret: &'a Secret,
    caller: Caller,
    began: Instant,
    /// The last line for the user.
    said: Option<String>,
}

impl<'a> Fencing<'a> {
    /// Posts the order.
    pub fn begin(
        job: &JobRecord,
        rerun: JobId,
        order: &'a Cancellation,
        directory: &'a Directory,
        secret: &'a Secret,
    ) -> Result<Self, Error> {
        directory.cancel_job(job.id, order)?;
        let (order_stamp, began) = (directory.killing_order_stamp(job.id)?, Instant::now());
        let fence = Fence::new(job.clone(), began);
        Ok(Self { fence, rerun, order, order_stamp, directory, secret, caller: Caller::default(), began, said: None })
    }

    /// Waits until the job has ended or is taken for dead. `pause` sleeps for so long, and fails if the rerun is to give up.
    pub fn wait(mut self, mut pause: impl FnMut(Duration) -> Result<()>, say: impl Fn(String)) -> Result<()> {
        loop {
            let is_early = self.began.elapsed() < ENDING_TIME;
            let is_over = match self.directory.has_exited(self.fence.job().id) {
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

    /// Looks at the job once. If it is fenced, this has the lenders refuse it.
    fn is_taken_for_dead(&mut self, say: impl Fn(String)) -> Result<bool, Error> {
        if beacon::is_out(self.fence.job().id) {
            self.kill_leftovers();
        }
        let looked_at = Instant::now();
        // A job warns of unseen processes before it ceases to show life, so that is asked first.
        let presence = self.look_for_life()?;
        self.spread_order()?;
        let verdict = self.fence.verdict(looked_at);

        let JobRecord { id, name, pid, host, .. } = self.fence.job();
        let job = format!("the job {name} ({id}, process {pid} on {host})");
        let line = match (verdict, presence) {
            (Verdict::Fenced { may_run_unseen: true }, _) if self.may_have_leftovers() => format!(
                "waiting for {job}, which has lost its agent. It may have programs that show no life, such as \
                 static ones. Rerun it on that machine, or see that they are dead and end this wait \
                 with `farside cancel --forget {id}`"
            ),
            (Verdict::Fenced { .. }, _) => {
                self.directory.give_up(self.fence.job())?;
                say(format!(
                    "{job} shows no life, and is presumed dead. If it is only frozen and out of reach, it runs for a \
                     moment when it wakes"
                ));
                return Ok(true);
            }
            (_, Some(Presence::Running)) => format!("waiting for {job} to end, as it still runs"),
            (_, Some(Presence::Stopped)) => format!(
                "waiting for {job} to end, as it seems to be suspended. Continue it or kill it. If it is dead, \
                 `farside cancel --forget {id}` ends this wait"
            ),
            (Verdict::AwaitWitnesses(addresses), _) => format!(
                "waiting for {job}, which may be cut off together with the lenders at {}, and run on. If it \
                 is dead, `farside cancel --forget {id}` ends this wait",
                Vec::from_iter(addresses.iter().map(ToString::to_string)).join(", ")
            ),
            (Verdict::AwaitSilence, _) => format!("waiting for {job} to end, or to show no more life"),
        };
        if self.said.as_ref() != Some(&line) {
            say(self.said.insert(line).clone());
        }
        Ok(false)
    }

    /// `None` if nobody answers, or if the job has only its lease to show.
    fn look_for_life(&mut self) -> Result<Option<Presence>, Error> {
        let job = self.fence.job();
        let presence = match jobs::presence(job, &mut self.caller, self.directory, self.secret)? {
            Some(Presence::Unknown) if self.directory.has_lease(job.id)? => None,
            presence => presence,
        };
        if presence != Some(Presence::Unknown) {
            self.fence.see_life(Instant::now());
        }
        Ok(presence)
    }

    /// Gives the order to whoever lacks it, and reads what the job has left with etcd and with them.
    fn spread_order(&mut self) -> Result<(), Error> {
        let job = self.fence.job().id;
        let roster = Vec::from_iter(self.directory.roster()?.into_iter().map(|lender| lender.member));
        let callees = self.fence.callees(&roster);
        let answers = cluster::ask_all(callees.iter(), |Witness { lender, address, .. }| {
            let question = Question::Replace { job, by: self.order.by.clone() };
            let answer =
                farside_lender::ask((*lender)?, *address, self.secret, question, cluster::QUERY_TIMEOUT).ok()?;
            Some((answer.claim, Instant::now()))
        });
        for (callee, answer) in callees.iter().zip(answers) {
            if let Some((claim, heard_at)) = answer {
                self.fence.hear(callee, claim, heard_at);
            } else if self.fence.job().witnesses.contains(callee)
                && let Some(farewell) = self.directory.farewell(callee)?
            {
                self.fence.hear_farewell(callee, farewell.as_ref(), Instant::now());
            }
        }

        // The order may have run out, or have been lost with etcd's data. Another rerun's is as good.
        let stamp = self.directory.killing_order_stamp(job)?;
        if std::mem::replace(&mut self.order_stamp, stamp) != stamp || stamp.is_none() {
            self.fence.order_again(Instant::now());
        }
        if stamp.is_none() {
            self.directory.cancel_job(job, self.order)?;
        }
        if let Some(entry) = self.directory.entry(job)? {
            self.fence.read_entry(entry, Instant::now());
        }
        Ok(())
    }

    /// Whether any process of the job may be left on its machine. If that is this one, it kills them.
    fn may_have_leftovers(&self) -> bool {
        let job = self.fence.job();
        if proc::is_of_this_namespace() && job.process_space.as_deref().is_some_and(host::sees_into) {
            self.kill_leftovers();
            return self.leftovers().any(is_alive);
        }
        !liveness_probe::is_of_an_earlier_boot(job) && liveness_probe::may_machine_be_up(job)
    }

    /// The job's processes on this machine.
    fn leftovers(&self) -> impl Iterator<Item = u32> {
        let (old, own) = (Mark::of(self.fence.job().id), Mark::of(self.rerun));
        family::all_and_newcomers().filter(move |&pid| Mark::all_on(pid).any(|mark| mark == old) && !own.is_on(pid))
    }

    /// Kills the job's processes on this machine. Call it if no helper of its own may be left to do that.
    fn kill_leftovers(&self) {
        // All are stopped first, so that none takes another's end for the end of its input.
        let stopped = Vec::from_iter(self.leftovers().inspect(|&pid| family::signal(&[pid], Signal::STOP)));
        family::signal(&stopped, Signal::KILL);
    }
}
