//! Stops a job's processes for as long as it has no [permit](super::permit), since a rerun may then have taken its place.
//!
//! Each is held in two ways. A tracer's hold outlasts anybody's `SIGCONT`, is hidden from the parent, and works on a container's
//! first process. `SIGSTOP` outlasts the agent, and needs no right to trace.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use farside_abi::EXIT_UNREACHABLE;
use farside_launch::SharedJobState;
use rustix::process::Signal;

use super::permit::Permit;
use super::tree::{Audience, Locals};
use super::watch::Watch;
use super::watch::stopping::state;
use super::watch::tracing::{next_stop, thread_file, threads, trace};
use crate::os::checkpoint::{Checkpoint, Key};
use crate::os::family;

const PERIOD: Duration = Duration::from_millis(250);
/// The job is stopped at so many looks in a row without a permit. An agent that has just woken or taken over needs a moment to get one.
const MAX_LOOKS: u32 = 4;
/// The longest that a job runs on without a permit, if its agent has a core.
pub const MAX_DELAY: Duration = PERIOD.saturating_mul(MAX_LOOKS);

const STANDING: &str = "this job hears neither etcd nor a lender, so a rerun could replace it. It stands still until it hears that none has";
const GOING_ON: &str = "this job has not been replaced, and goes on";

/// Why the job is to end, once it has been told.
pub type Reason = Arc<OnceLock<String>>;

pub struct Standstill {
    pub permit: Arc<Permit>,
    pub job_state: &'static SharedJobState,
    pub first_pid: u32,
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
            let mut looks = 0;
            while !self.is_job_ending() {
                self.job_state.set_permit(self.permit.rest());
                looks = if self.permit.is_valid() { 0 } else { looks + 1 };
                if looks >= MAX_LOOKS || inherited.is_some() {
                    // A tracer lets go as its thread ends.
                    thread::scope(|scope| _ = scope.spawn(|| self.hold(inherited.take())));
                }
                thread::sleep(PERIOD);
            }
        });
    }

    /// Whoever ends the job then stops, continues and kills its processes.
    fn is_job_ending(&self) -> bool {
        self.permit.is_surrendered() || self.job_state.ending.status().is_some()
    }

    /// Keeps the job stopped until it has a permit again, or is to end.
    fn hold(&self, inherited: Option<Vec<u32>>) {
        // A read waits only so long, and a stopped process cannot count that time itself.
        let deadline = self.watch.stalled_since().and_then(|since| since.checked_add(self.unreachable_timeout));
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
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                self.give_up();
            }
        }
        self.audience.print(format!("farside: {GOING_ON}\n"));
        // Children first, so that no parent finds one stopped.
        held.stopped.reverse();
        family::signal(&held.stopped, Signal::CONT);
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
            family::signal(&held.stopped, Signal::STOP);
            if new.is_empty() && held.traced.len() == traced_before {
                return;
            }
        }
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

/// Whether a `SIGINT` or a `SIGTERM` waits for a process, which does not ignore it. Its sender would otherwise wait in vain.
fn is_asked_to_end(pid: u32) -> bool {
    const ENDING: u64 = 1 << (libc::SIGINT - 1) | 1 << (libc::SIGTERM - 1);
    let status = thread_file(pid, pid.cast_signed(), "status");
    let status = String::from_utf8_lossy(&status);
    let [pending, ignored] = ["ShdPnd:", "SigIgn:"].map(|key| {
        let mask = status.lines().find_map(|line| line.strip_prefix(key));
        mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok()).unwrap_or(0)
    });
    pending & !ignored & ENDING != 0
}
