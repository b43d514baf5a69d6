//! The agent's fallback: it does what a job cannot do without, while its agent is dead or stopped.
//!
//! It reads the directory for a process that has lost its lenders, and frees the heaps of processes that have ended. Neither does harm beside
//! a working agent, so it need not know how that is. For what only an agent can do, it continues one that is stopped.
//! It is a thread of the gatekeeper's, which a job cannot outlive.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farside_cluster::cluster::{self, QUERY_TIMEOUT};
use farside_cluster::directory::{Cluster, Directory, JobRecord};
use farside_launch::{ProcessSlot, SharedJobState};
use farside_lender::reruns::{Claim, Question};
use farside_wire::{JobId, Member, Secret};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::process::{Signal, pidfd_send_signal};

use crate::agent::freeing::Freer;
use crate::agent::watch::stopping;
use crate::os::checkpoint::Checkpoint;
use crate::os::processes::{await_any, handle_of, has_ended};

const PERIOD: Duration = Duration::from_millis(250);
/// A working agent has mostly seen to a process's end within this time.
const HEAD_START: Duration = Duration::from_millis(50);
/// Between two looks for a rerun's order, while the agent is stopped.
const ORDERS_PERIOD: Duration = Duration::from_secs(3);
/// An answer is withdrawn after this long, lest a later question get it.
const ANSWER_LIFE: Duration = Duration::from_secs(5);

pub struct Fallback {
    cluster: Cluster,
    secret: Secret,
    job: JobId,
    /// The id of the job's first process.
    pid: u32,
    job_state: &'static SharedJobState,
    agent: Mutex<Option<(u32, OwnedFd)>>,
    /// No further agent will be started.
    is_alone: AtomicBool,
}

impl Fallback {
    pub fn new(cluster: Cluster, secret: Secret, job: &JobRecord, job_state: &'static SharedJobState) -> Self {
        Self {
            cluster,
            secret,
            job: job.id,
            pid: job.pid,
            job_state,
            agent: Mutex::default(),
            is_alone: AtomicBool::new(false),
        }
    }

    /// The thread ends with the job.
    pub fn start(self: Arc<Self>) -> std::io::Result<JoinHandle<()>> {
        thread::Builder::new().name("fallback".into()).spawn(move || serve(&self, self.job_state))
    }

    /// `agent` is a child of this process.
    pub fn stand_in_for(&self, agent: u32) {
        *self.agent.lock().unwrap_or_else(PoisonError::into_inner) = handle_of(agent).ok().map(|it| (agent, it));
    }

    /// Call it when the last agent has ended. It returns with the job's end. `duties` is from [`Self::start`].
    pub fn go_on_alone(&self, duties: JoinHandle<()>) {
        self.is_alone.store(true, SeqCst);
        self.job_state.unseen.end_hearing();
        duties.thread().unpark();
        let _ = duties.join();
    }

    /// Tells the lenders that the job may run on and show no life.
    pub fn warn_of_unseen_processes(&self) {
        let lenders = self.lenders().unwrap_or_default();
        // No agent is left to take it back.
        let claim = Claim { generation: u64::MAX, has_unseen_processes: true };
        let question = Question::MayRun { job: self.job, claim, plea: None };
        let tell = |it: &Member| farside_lender::ask(it.id, it.address, &self.secret, question.clone(), QUERY_TIMEOUT);
        cluster::ask_all(lenders.iter(), tell);
    }

    fn lenders(&self) -> Option<Vec<Member>> {
        self.directory()?.members().ok()
    }

    fn directory(&self) -> Option<Directory> {
        Directory::new(self.cluster.clone(), self.secret.clone()).ok()
    }

    /// Continues the agent if it is stopped by itself, and a rerun waits for the job's end. A job that is suspended with it stays so.
    fn rouse_agent_for_a_rerun(&self, is_first_alive: bool) {
        let agent = || self.agent.lock().unwrap_or_else(PoisonError::into_inner);
        let slots = self.job_state.slots.iter().map(|slot| slot.pid.load(SeqCst));
        let mut processes = slots.chain(is_first_alive.then_some(self.pid));
        let is_stopped = agent().as_ref().is_some_and(|(pid, _)| stopping::is_stopped(*pid));
        let runs = |pid: u32| matches!(stopping::state(pid, pid.cast_signed()), Some(b'R' | b'S' | b'D'));
        if !is_stopped || !processes.any(runs) {
            return;
        }
        let order = self.directory().and_then(|directory| directory.cancellation(self.job).ok()?);
        if order.is_some_and(|order| order.grace.is_zero())
            && let Some((_, agent)) = &*agent()
        {
            let _ = pidfd_send_signal(agent, Signal::CONT);
        }
    }

    /// Continues the agent if the job is to end, or if a process cannot stop or start a program without it. `was_stuck` says the latter of the last look.
    fn rouse_agent(&self, was_stuck: &mut bool) {
        let Some((pid, agent)) = &*self.agent.lock().unwrap_or_else(PoisonError::into_inner) else { return };
        let is_stuck = |slot: &ProcessSlot| slot.is_far.load(SeqCst) && stopping::is_incomplete(slot.pid.load(SeqCst));
        let is_stuck = stopping::is_stopped(*pid)
            && (self.job_state.unseen.is_wanted() || self.job_state.slots.iter().any(is_stuck));
        if std::mem::replace(was_stuck, is_stuck) && is_stuck || self.job_state.ending.status().is_some() {
            let _ = pidfd_send_signal(agent, Signal::CONT);
        }
    }
}

fn serve(fallback: &Fallback, job_state: &SharedJobState) {
    let freer = Freer::new(fallback.secret.clone(), Checkpoint::default());
    let (mut freed, mut answered_at, mut was_stuck) = (BTreeSet::new(), None, false);
    let (mut first, mut orders_read_at) = (handle_of(fallback.pid).ok(), Instant::now());
    loop {
        first.take_if(|first| has_ended(first, Some(Duration::ZERO)));
        let (living, ended) = heaps(fallback.job, job_state);
        // While there is an agent, a script without a process slot may start further steps.
        let is_idle = first.is_none() && living.is_empty() && job_state.orphaned_heaps.is_empty();
        let is_over = job_state.is_closed() || is_idle && fallback.is_alone.load(SeqCst);
        fallback.rouse_agent(&mut was_stuck);
        if is_over {
            return;
        }
        if orders_read_at.elapsed() >= ORDERS_PERIOD {
            fallback.rouse_agent_for_a_rerun(first.is_some());
            orders_read_at = Instant::now();
        }
        if job_state.enquiry.take_question()
            && let Some(mut lenders) = fallback.lenders()
        {
            fastrand::shuffle(&mut lenders);
            job_state.enquiry.answer(&lenders);
            answered_at = Some(Instant::now());
        } else if answered_at.take_if(|at| at.elapsed() > ANSWER_LIFE).is_some() {
            job_state.enquiry.withdraw_answer();
        }
        if !ended.is_subset(&freed) {
            thread::sleep(HEAD_START);
            let left = &(&ended & &heaps(fallback.job, job_state).1) - &freed;
            if let Some(lenders) = left.first().and_then(|_| fallback.lenders()) {
                left.iter().for_each(|&heap| freer.free_heap(heap, &lenders));
                freed = ended;
            }
        }
        let mut ends = Vec::from_iter(living.iter().chain(&first).map(|process| PollFd::new(process, PollFlags::IN)));
        if ends.is_empty() {
            // The last agent's end cuts this short.
            thread::park_timeout(PERIOD);
        } else {
            await_any(&mut ends, Some(PERIOD));
        }
    }
}

/// Of the processes that have process slots: the living, and the far heaps of the ended. Those cease to count towards the job's limit.
fn heaps(job: JobId, job_state: &SharedJobState) -> (Vec<OwnedFd>, BTreeSet<JobId>) {
    let (mut living, mut ended) = (Vec::new(), BTreeSet::new());
    for ProcessSlot { heap, pid, is_far, reserved_bytes, .. } in &job_state.slots {
        let number = heap.load(SeqCst);
        match handle_of(pid.load(SeqCst)) {
            Ok(process) if !has_ended(&process, Some(Duration::ZERO)) => living.push(process),
            // No number is used twice, so the process slot has not changed hands meanwhile.
            Ok(_) | Err(Errno::SRCH) if is_far.load(SeqCst) && number != 0 && heap.load(SeqCst) == number => {
                reserved_bytes.store(0, SeqCst);
                ended.extend((!job_state.orphaned_heaps.has(number)).then(|| job.heap(number)));
            }
            _ => {}
        }
    }
    (living, ended)
}
