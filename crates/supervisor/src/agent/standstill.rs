//! Stops a job's processes for as long as it has no [permit](super::permit), since a rerun may then have taken its place.
//!
//! Each is held in two ways. A tracer's hold outlasts anybody's `SIGCONT`, is hidden from the parent, and works on a container's
//! first process. `SIGSTOP` outlasts the agent, and needs no right to trace. It goes to a thread, so that anybody else's, which goes to
//! the process, can be told from it.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use farside_abi::EXIT_UNREACHABLE;
use farside_cluster::cluster;
use farside_cluster::reruns::permit::TERM;
use farside_launch::SharedJobState;
use farside_wire::{JobId, Secret};
use rustix::process::Signal;

use super::permit::Permit;
use super::tree::{Audience, Locals};
use super::watch::Watch;
use super::watch::stopping::state;
use super::watch::tracing::{is_runtimes, next_stop, thread_file, threads, trace};
use crate::os::checkpoint::{Checkpoint, Key};
use crate::os::family;

const PERIOD: Duration = Duration::from_millis(250);
/// The job is stopped at so many looks in a row without a permit. An agent that has just woken or taken over needs a moment to get one.
const MAX_LOOKS: u32 = 4;
/// The longest that a job runs on without a permit, if its agent has a core.
pub const MAX_DELAY: Duration = PERIOD.saturating_mul(MAX_LOOKS);

/// Between two looks at whether the data of a job that stands still is in reach.
const REACH_PERIOD: Duration = Duration::from_secs(5);
/// A look gives a lender up once no byte has come from it for so long. The store gives one as long, if its link is congested.
const REACH_PATIENCE: Duration = Duration::from_secs(10);

const STANDING: &str = "this job hears neither etcd nor enough lenders, so a rerun could replace it. It stands still until it hears that none has";
const GOING_ON: &str = "this job has not been replaced, and goes on";

/// Why the job is to end, once it has been told.
pub type Reason = Arc<OnceLock<String>>;

#[derive(Clone)]
pub struct Standstill {
    pub permit: Arc<Permit>,
    pub job_state: &'static SharedJobState,
    pub job: JobId,
    pub first_pid: u32,
    pub secret: Secret,
    pub unreachable_timeout: Duration,
    pub cancelled: Reason,
    pub locals: Arc<Locals>,
    pub audience: Audience,
    pub watch: Watch,
    pub checkpoint: Checkpoint,
}

/// What one standstill holds.
struct Held {
    /// The processes to continue afterwards, parents first. One that somebody else had stopped is not among them.
    stopped: Vec<u32>,
    /// Each thread, after its process.
    traced: BTreeSet<(u32, c_int)>,
}

impl Standstill {
    /// Starts the thread. `inherited` has the processes that an earlier agent has left stopped.
    pub fn enforce(self, mut inherited: Option<Vec<u32>>) {
        thread::spawn(move || {
            let (mut looks, mut earlier_work, mut was_suspended) = (0, None, false);
            while !self.is_job_ending() {
                self.job_state.set_permit(self.permit.rest());
                looks = if self.permit.is_valid() { 0 } else { looks + 1 };
                if self.permit.rest() > TERM / 2 {
                    (earlier_work, was_suspended) = (None, false);
                } else if earlier_work.is_none() {
                    earlier_work = Some(self.work());
                }
                if looks >= MAX_LOOKS || inherited.is_some() {
                    // A program that sleeps needs no data, and outlives any outage. What an earlier agent has seen of it is lost.
                    let has_worked = earlier_work.take().is_some_and(|work| work != self.work());
                    // The data of a job that was suspended may have moved, and only etcd can say where to.
                    if !was_suspended && (has_worked || self.watch.stalled_since().is_some()) {
                        self.bound_by_the_timeout();
                    }
                    // A tracer lets go as its thread ends.
                    thread::scope(|scope| _ = scope.spawn(|| self.hold(inherited.take())));
                }
                was_suspended |= oversleeps();
            }
        });
    }

    /// Whoever ends the job then stops, continues and kills its processes.
    fn is_job_ending(&self) -> bool {
        self.permit.is_surrendered() || self.job_state.ending.status().is_some()
    }

    /// Keeps the job stopped until it has a permit again, or is to end.
    fn hold(&self, inherited: Option<Vec<u32>>) {
        if inherited.is_none() && self.permit.revocation().is_none() {
            self.audience.print(format!("farside: {STANDING}\n"));
        }
        let mut held = Held { stopped: inherited.unwrap_or_default(), traced: BTreeSet::new() };
        while !self.permit.is_valid() {
            if self.is_job_ending() {
                // The first process has to exit by itself, with the job's status.
                return self.audience.signal(self.first_pid, Signal::CONT);
            }
            self.stop_all(&mut held);
            thread::sleep(PERIOD);
            let is_to_die = match self.cancelled.get() {
                Some(_) => self.permit.revocation().is_some(),
                // Once the first process has ended, its id may be a stranger's.
                None => held.stopped.contains(&self.first_pid) && is_asked_to_end(self.first_pid),
            };
            if is_to_die {
                return held.kill();
            }
        }
        self.audience.print(format!("farside: {GOING_ON}\n"));
        // Children first, so that no parent finds one stopped.
        for &pid in held.stopped.iter().rev() {
            go_on(pid);
        }
        self.checkpoint.erase(Key::Standstill);
    }

    /// Holds every process, however fast they fork. It is repeated, as one that cannot be traced may be continued by anybody.
    fn stop_all(&self, held: &mut Held) {
        held.reap();
        loop {
            let mut all = self.locals.living();
            family::sort_by_descent(&mut all);
            held.stopped.retain(|pid| all.contains(pid));
            let runs = |&pid: &u32| !matches!(state(pid, pid.cast_signed()), Some(b'T' | b't'));
            let new = Vec::from_iter(all.iter().copied().filter(|pid| runs(pid) && !held.stopped.contains(pid)));
            if !new.is_empty() {
                held.stopped.extend(&new);
                self.checkpoint.write(Key::Standstill, &held.stopped, &[]);
            }
            let traced_before = held.traced.len();
            for &pid in &all {
                held.trace(pid);
            }
            for &pid in &held.stopped {
                stop(pid);
            }
            if new.is_empty() && held.traced.len() == traced_before {
                return;
            }
        }
    }

    /// How often the programs' own threads have had a core, and for how long.
    fn work(&self) -> Vec<Vec<u8>> {
        let of_process = |pid| {
            let own = threads(pid).filter(move |&id| !is_runtimes(pid, id));
            own.map(move |id| thread_file(pid, id, "schedstat"))
        };
        self.locals.living().into_iter().flat_map(of_process).collect()
    }

    /// Starts a thread that ends the job once some of its data has been out of reach for `--unreachable-timeout`. A stopped process cannot count that time itself.
    fn bound_by_the_timeout(&self) {
        let (this, now) = (self.clone(), Instant::now());
        // The agent was last answered a term ago. A wait from before that may have been one without a limit.
        // But a program that is not stalled has lacked nothing so far.
        let mut in_reach_at = self.watch.stalled_since().map_or(now, |since| since.max(now - TERM));
        thread::spawn(move || {
            let mut looked_at = None::<Instant>;
            while !this.permit.is_valid() && !this.is_job_ending() {
                let is_overdue = in_reach_at.elapsed() >= this.unreachable_timeout;
                if looked_at.is_none_or(|at| is_overdue || at.elapsed() >= REACH_PERIOD) {
                    if this.is_data_in_reach() {
                        in_reach_at = Instant::now();
                    } else if in_reach_at.elapsed() >= this.unreachable_timeout && !this.permit.is_valid() {
                        return this.give_up();
                    }
                    looked_at = Some(Instant::now());
                }
                if oversleeps() {
                    return;
                }
            }
        });
    }

    /// Whether the lenders that answer have a copy of each of the job's slabs.
    fn is_data_in_reach(&self) -> bool {
        let granted_bytes = self.job_state.granted_bytes();
        let lenders = if granted_bytes > 0 { self.audience.members() } else { Vec::new() };
        let reports = cluster::ask_all(lenders.iter(), |lender| cluster::query(lender, &self.secret, REACH_PATIENCE));
        let copies =
            reports.into_iter().flatten().flat_map(|report| report.copies).filter(|copy| copy.job.job() == self.job);
        let slabs = BTreeMap::from_iter(copies.map(|copy| ((copy.job, copy.slab), copy.bytes)));
        slabs.values().sum::<u64>() >= granted_bytes
    }

    fn give_up(&self) {
        let lenders = Vec::from_iter(self.audience.members().iter().map(|lender| lender.address.to_string()));
        let why = format!(
            "far memory has been unreachable for longer than --unreachable-timeout, and so has etcd. The lenders are {}",
            lenders.join(", ")
        );
        self.job_state.ending.decide(EXIT_UNREACHABLE, why);
    }
}

impl Held {
    fn trace(&mut self, pid: u32) {
        for id in threads(pid) {
            if trace(libc::PTRACE_SEIZE, id, 0, 0) == 0 {
                trace(libc::PTRACE_INTERRUPT, id, 0, 0);
                self.traced.insert((pid, id));
            }
        }
    }

    /// The parent of a process that has been killed hears of that only after its tracer. Waiting for a living one could swallow a signal.
    fn reap(&mut self) {
        self.traced.retain(|&(pid, id)| !matches!(state(pid, id), Some(b'Z') | None) || next_stop(id).is_ok());
    }

    /// Lets none run another instruction. Only a tracer's end can kill a container's first process from inside.
    fn kill(self) {
        for &(_, id) in &self.traced {
            trace(libc::PTRACE_SETOPTIONS, id, 0, libc::PTRACE_O_EXITKILL as usize);
        }
        family::signal(&self.stopped, Signal::KILL);
    }
}

/// Sleeps for a period, and says whether this agent was suspended meanwhile.
fn oversleeps() -> bool {
    let began = Instant::now();
    thread::sleep(PERIOD);
    began.elapsed() >= TERM / 2
}

fn stop(pid: u32) {
    if let Some(id) = threads(pid).find(|&id| state(pid, id) != Some(b'Z')) {
        // SAFETY: it takes only integers.
        unsafe { libc::syscall(libc::SYS_tgkill, pid, id, libc::SIGSTOP) };
    }
}

/// Continues a process, unless somebody has stopped it meanwhile. `SIGCONT` discards the signals that ask it to stop, so those are sent again.
fn go_on(pid: u32) {
    let asked = [Signal::STOP, Signal::TSTP, Signal::TTIN, Signal::TTOU].map(|it| is_pending(pid, it).then_some(it));
    if asked[0].is_none() {
        for signal in std::iter::once(Signal::CONT).chain(asked.into_iter().flatten()) {
            family::signal(&[pid], signal);
        }
    }
}

/// Whether a `SIGINT` or a `SIGTERM` waits for a process. Its sender would otherwise wait in vain.
fn is_asked_to_end(pid: u32) -> bool {
    is_pending(pid, Signal::INT) || is_pending(pid, Signal::TERM)
}

/// Whether a signal that was sent to the whole process waits there, and is not ignored.
fn is_pending(pid: u32, signal: Signal) -> bool {
    let status = thread_file(pid, pid.cast_signed(), "status");
    let status = String::from_utf8_lossy(&status);
    let [pending, ignored] = ["ShdPnd:", "SigIgn:"].map(|key| {
        let mask = status.lines().find_map(|line| line.strip_prefix(key));
        mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0)
    });
    pending & !ignored & 1 << (signal.as_raw() - 1) != 0
}
