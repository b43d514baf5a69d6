//! The job's processes that have no process slot: small children, static programs and the like. They are measured from outside, and count against its budget.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use farside_launch::SharedJobState;
use farside_launch::memory::{process_bytes, process_sizes};
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process};
use serde::{Deserialize, Serialize};

use super::audience::Audience;
use crate::agent::watch::stopping::is_stopped;
use crate::os::checkpoint::{Checkpoint, Key, Pages};
use crate::os::family::{self, family_of};
use crate::os::mark::Mark;
use crate::os::processes::{handle_of, has_ended, is_alive};
use farside_cluster::values::show_size;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A look is followed by a pause of this many times as long.
const PAUSE_FACTOR: u32 = 20;
/// One that has this fraction of the budget is named, unless it is small anyway.
const LARGE_DIVISOR: u64 = 16;
const SMALL_BYTES: u64 = 32 << 20;
/// A process's other threads run on until one has taken the signal. But some never stop, as the parent of a `vfork`.
const STOPPING_TIME: Duration = Duration::from_millis(500);

/// Why a descendant is outside the job's budget.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outsider {
    /// A shell may start a logger before it becomes `farside run`.
    TheCallers,
    /// It has become a job of its own. If this job is cancelled or has to end, so does that.
    InnerJob,
}

pub struct Locals {
    audience: Audience,
    mark: Mark,
    seceded: Mutex<Vec<(u32, Arc<OwnedFd>, Outsider)>>,
    /// The marks of the job's own reruns, if steps of it have started any.
    reruns: Mutex<Vec<Mark>>,
    /// The processes whose programs have called the agent, the newest last. They count even once their parents have gone.
    programs: Mutex<Vec<u32>>,
    /// Those that [`bytes`](Self::bytes) includes.
    counted: Mutex<BTreeSet<u32>>,
    /// The first process, while it runs as a step without a process slot. Otherwise 0.
    local_first: AtomicU32,
    bytes: AtomicU64,
    further_bytes: AtomicU64,
    unwindowed_bytes: AtomicU64,
    checkpoint: Checkpoint,
}

impl Locals {
    pub fn new(audience: Audience, mark: Mark, pages: &mut Pages, checkpoint: Checkpoint) -> Arc<Self> {
        let seceded = pages.keys().into_iter().filter_map(|key| match key {
            Key::Seceded(pid) => pages.take(key).and_then(|(why, mut files)| Some((pid, Arc::new(files.next()?), why))),
            _ => None,
        });
        let (reruns, bytes, further_bytes) = Default::default();
        Arc::new(Self {
            audience,
            mark,
            seceded: Mutex::new(seceded.collect()),
            reruns,
            programs: Mutex::default(),
            counted: Mutex::default(),
            local_first: AtomicU32::new(0),
            bytes,
            further_bytes,
            unwindowed_bytes: AtomicU64::new(0),
            checkpoint,
        })
    }

    /// Call it before the program starts.
    pub fn leave_out_the_callers(&self) {
        for pid in family_of(self.audience.pids(), |_| true).split_off(self.audience.pids().len()) {
            handle_of(pid).into_iter().for_each(|process| self.leave_out(pid, Arc::new(process), Outsider::TheCallers));
        }
    }

    /// Leaves a process and its descendants out of the job.
    pub(super) fn leave_out(&self, pid: u32, process: Arc<OwnedFd>, why: Outsider) {
        self.checkpoint.write(Key::Seceded(pid), &why, &[process.as_fd()]);
        self.seceded().push((pid, process, why));
    }

    /// Leaves out a job that replaces this one. A script may submit its own next run, which must outlive it.
    pub fn leave_out_rerun(&self, mark: Mark) {
        self.reruns.lock().unwrap_or_else(PoisonError::into_inner).push(mark);
    }

    /// Whether a process belongs to such a job.
    pub(super) fn is_in_rerun(&self, pid: u32) -> bool {
        self.reruns.lock().unwrap_or_else(PoisonError::into_inner).iter().any(|mark| mark.is_on(pid))
    }

    /// Notes a program that has just called the agent.
    pub(super) fn add_program(&self, pid: u32) {
        let mut programs = self.programs.lock().unwrap_or_else(PoisonError::into_inner);
        programs.retain(|&other| other != pid);
        programs.push(pid);
    }

    pub(super) fn set_local_first(&self, pid: Option<u32>) {
        self.local_first.store(pid.unwrap_or(0), Relaxed);
    }

    fn local_first(&self) -> Option<u32> {
        Some(self.local_first.load(Relaxed)).filter(|&pid| pid != 0)
    }

    /// Those of them that still run, and have not become jobs of their own.
    fn living_programs(&self) -> Vec<u32> {
        let programs = || self.programs.lock().unwrap_or_else(PoisonError::into_inner);
        let before = programs().clone();
        // The next step must not wait for these looks.
        let gone = BTreeSet::from_iter(before.into_iter().filter(|&pid| !(is_alive(pid) && self.mark.is_on(pid))));
        let mut programs = programs();
        programs.retain(|pid| !gone.contains(pid));
        programs.clone()
    }

    /// Whether a program that has called the agent is still the job's, and is not in [`bytes`](Self::bytes).
    pub(super) fn has_yet_to_count(&self, pid: u32) -> bool {
        self.programs.lock().unwrap_or_else(PoisonError::into_inner).contains(&pid)
            && !self.counted.lock().unwrap_or_else(PoisonError::into_inner).contains(&pid)
    }

    /// What they had at the last look.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The part of that which is in no seated process's resident size.
    pub(super) fn further_bytes(&self) -> u64 {
        self.further_bytes.load(Relaxed)
    }

    /// The part of their size that is not in [large windows](farside_launch::Windows).
    pub(super) fn unwindowed_bytes(&self) -> u64 {
        self.unwindowed_bytes.load(Relaxed)
    }

    /// Of the seated processes' resident data, the part that is ascribed to those who share it.
    fn lent_bytes(&self) -> u64 {
        let sizes = |pid| process_sizes(pid, "smaps_rollup", ["Anonymous:", "Pss_Anon:"]);
        self.audience.pids().into_iter().filter_map(sizes).map(|[all, part]| all.saturating_sub(part)).sum()
    }

    fn seceded(&self) -> MutexGuard<'_, Vec<(u32, Arc<OwnedFd>, Outsider)>> {
        self.seceded.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Signals all the job's processes as if at one instant: none may take another's end for the end of its input.
    ///
    /// So they are stopped meanwhile. But a caller such as `su` would stop with the `first`, so that is spared if it can be.
    pub fn signal_with_the_others(&self, first: u32, signal: Signal) {
        let (group, all) = (family::group_of(first), self.all());
        // The end of a group's leader would bring SIGHUP on a group that has stopped members.
        let is_ours = !group.is_empty() && group.iter().all(|&pid| all.contains(&pid) || !can_be_ended(pid));
        let leader = Pid::from_raw(first.cast_signed()).filter(|leader| is_ours && !leader.is_init());
        let spared = || match leader {
            Some(_) => family::group_of(first),
            None => Vec::from_iter((group.is_empty() || first == 1).then_some(first)),
        };
        let (mut stopped, began) = (Vec::new(), Instant::now());
        self.stop_all_but(spared, &mut stopped);
        while began.elapsed() < STOPPING_TIME && stopped.iter().any(|&pid| !is_stopped(pid) && can_be_ended(pid)) {
            std::thread::sleep(STOPPING_TIME / 100);
        }
        stopped.reverse();
        // Any other signal waits until its process is continued.
        let (early, late) = if signal == Signal::KILL { (Signal::STOP, signal) } else { (signal, Signal::CONT) };
        family::signal(&stopped, early);
        let signal_the_spared = |signal| match leader {
            Some(leader) => _ = kill_process_group(leader, signal),
            None if stopped.contains(&first) => {}
            None => self.audience.signal(first, signal),
        };
        signal_the_spared(signal);
        family::signal(&stopped, late);
        signal_the_spared(Signal::CONT);
    }

    /// Stops all the job's processes but the `spared`, however fast they fork, and adds them to those that are `stopped`, parents first.
    pub(super) fn stop_all_but(&self, spared: impl Fn() -> Vec<u32>, stopped: &mut Vec<u32>) {
        loop {
            let (mut running, spared) = (self.all(), spared());
            let is_running = |pid: &u32| !spared.contains(pid) && !stopped.contains(pid) && can_be_ended(*pid);
            running.retain(is_running);
            family::sort_by_descent(&mut running);
            if running.is_empty() {
                running.extend(self.marked().filter(is_running).inspect(|&pid| family::signal(&[pid], Signal::STOP)));
            }
            if running.is_empty() {
                // One may have ended before it could be stopped, and a stranger may soon have its id.
                return stopped.retain(|&pid| can_be_ended(pid));
            }
            family::signal(&running, Signal::STOP);
            stopped.extend(running);
        }
    }

    /// All the job's processes that a signal of ours could end.
    pub fn living(&self) -> Vec<u32> {
        self.all().into_iter().filter(|&pid| can_be_ended(pid)).collect()
    }

    /// The job's processes that show no life of their own, since they have not joined it.
    pub fn without_runtime(&self) -> Vec<u32> {
        let is_unseen = |pid: &u32| !SharedJobState::is_mapped_by(*pid) && is_alive(*pid);
        let mut pids = Vec::from_iter(self.find_with_orphans().into_iter().chain(self.local_first()).filter(is_unseen));
        if pids.is_empty() {
            let seated = self.audience.pids();
            pids.extend(self.marked().filter(|pid| !seated.contains(pid)).find(is_unseen));
        }
        pids
    }

    /// One that is left, and that a signal of ours could end.
    pub(super) fn any_left(&self) -> Option<(u32, OwnedFd)> {
        let all = self.find_with_orphans().into_iter().chain(std::iter::once_with(|| self.marked()).flatten());
        all.filter(|&pid| can_be_ended(pid)).find_map(|pid| Some((pid, handle_of(pid).ok()?)))
    }

    /// With those that have process slots, and those of inner jobs.
    fn all(&self) -> Vec<u32> {
        let seated = self.audience.pids().into_iter().filter(|&pid| !self.is_in_rerun(pid));
        seated.chain(self.find_with_orphans()).collect()
    }

    /// Anybody could wear the job's mark. That earns it the job's signals, but no part of the budget.
    fn find_with_orphans(&self) -> Vec<u32> {
        self.find(BTreeSet::from_iter(self.marked()), true)
    }

    /// The job's processes that wear its mark, each as it is found. A list of them can lose all that hand over to a child meanwhile.
    fn marked(&self) -> impl Iterator<Item = u32> {
        let mut marks = vec![self.mark];
        marks.extend(
            self.seceded()
                .iter()
                .filter(|it| it.2 == Outsider::InnerJob)
                .filter_map(|(pid, process, _)| Mark::on(*pid).filter(|_| !has_ended(process, Some(Duration::ZERO)))),
        );
        let is_marked = move |&pid: &u32| Mark::all_on(pid).any(|it| marks.contains(&it));
        family::all_and_newcomers().filter(is_marked).filter(|&pid| self.belongs(pid, true))
    }

    fn belongs(&self, pid: u32, with_inner_jobs: bool) -> bool {
        let is_outside =
            self.seceded().iter().any(|it| it.0 == pid && !(with_inner_jobs && it.2 == Outsider::InnerJob));
        // The first process of a container adopts its own agent.
        pid != std::process::id() && !is_outside && !family::runs_farside(pid) && !self.is_in_rerun(pid)
    }

    /// Those of `known` that belong here, and all that descend from them or from a process with a process slot.
    fn find(&self, known: impl IntoIterator<Item = u32>, with_inner_jobs: bool) -> Vec<u32> {
        for (pid, ..) in self.seceded().extract_if(.., |(_, process, _)| has_ended(process, Some(Duration::ZERO))) {
            self.checkpoint.erase(Key::Seceded(pid));
        }
        let belongs = |pid| self.belongs(pid, with_inner_jobs);
        let seated = self.audience.pids();
        let unseated = known.into_iter().filter(|&pid| !seated.contains(&pid) && belongs(pid));
        family_of(seated.iter().copied().chain(unseated).collect(), belongs).split_off(seated.len())
    }

    /// By process id, the proportional sizes of each one's anonymous and of its shared memory.
    fn sizes(&self, job_state: &SharedJobState, programs: &[u32]) -> BTreeMap<u32, [u64; 2]> {
        let pids = if job_state.has_spawned() {
            self.find(BTreeSet::from_iter(programs.iter().copied()), false)
        } else {
            Vec::new()
        };
        let size = |pid| {
            let parts = process_sizes(pid, "smaps_rollup", ["Pss_Anon:", "Pss_Shmem:"]);
            Some((pid, parts.or_else(|| Some([process_bytes(pid, "status", "RssAnon:")?, 0]))?))
        };
        pids.into_iter().chain(self.local_first()).filter_map(size).collect()
    }

    /// What they have at this moment, the newest included. A child that is on its way to `exec` may count its parent's memory again.
    pub(super) fn measure_bytes(&self, job_state: &SharedJobState) -> u64 {
        self.sizes(job_state, &self.living_programs()).values().flatten().sum()
    }

    /// Starts the thread that measures them.
    pub fn watch(self: Arc<Self>, job_state: &'static SharedJobState) {
        let (mut before, mut named, mut pause) = (BTreeMap::<_, [_; 2]>::new(), BTreeSet::new(), SHORTEST_PAUSE);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(pause);
                let (start, programs) = (Instant::now(), self.living_programs());
                job_state.newest_program.store(programs.last().copied().unwrap_or(0), Relaxed);
                let lent_bytes = if before.is_empty() { 0 } else { self.lent_bytes() };
                let windowed_bytes = job_state.windows.held_bytes.load(Relaxed);
                let now = self.sizes(job_state, &programs);
                job_state.small_children.store(now.len().try_into().unwrap_or(u32::MAX), Relaxed);
                // Until its `exec`, a new child seems to have its parent's memory.
                let lasting_bytes = |pid, old: u64, new: u64| if programs.contains(pid) { new } else { new.min(old) };
                let lasting = || {
                    before.iter().filter_map(|(pid, &[old, _])| Some((pid, lasting_bytes(pid, old, now.get(pid)?[0]))))
                };
                // What a forked child reads of its parent's heap is in shared memory.
                self.bytes.store(lasting().map(|(pid, bytes)| bytes + now[pid][1]).sum(), Relaxed);
                let shared_bytes: u64 = lasting().map(|(pid, _)| now[pid][1]).sum();
                let unwindowed_bytes =
                    self.bytes() - shared_bytes.min(windowed_bytes.max(job_state.windows.held_bytes.load(Relaxed)));
                self.unwindowed_bytes.store(unwindowed_bytes, Relaxed);
                *self.counted.lock().unwrap_or_else(PoisonError::into_inner) = lasting().map(|(&pid, _)| pid).collect();
                self.further_bytes.store(self.bytes().saturating_sub(lent_bytes), Relaxed);
                let large_bytes = SMALL_BYTES.max(job_state.budget_bytes() / LARGE_DIVISOR);
                for (pid, bytes) in lasting().filter(|it| it.1 > large_bytes) {
                    let name = std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
                    if named.insert(name.clone()) {
                        self.audience.say_or_print(format!(
                            "the child process {} ({pid}) has {} of local memory, and none of that can go to the \
                             lenders. See docs/reference/limits/processes.md",
                            name.trim_end(),
                            show_size(bytes)
                        ));
                    }
                }
                (before, pause) = (now, SHORTEST_PAUSE.max(PAUSE_FACTOR * start.elapsed()));
            }
        });
    }
}

fn can_be_ended(pid: u32) -> bool {
    Pid::from_raw(pid.cast_signed()).is_some_and(|pid| test_kill_process(pid).is_ok()) && is_alive(pid)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Those that are stopped are killed later, by their ids.
    #[test]
    fn a_process_that_has_ended_does_not_stay_among_the_stopped() {
        let mut children = [(); 2].map(|()| std::process::Command::new("sleep").arg("600").spawn().unwrap());
        let mut stopped = Vec::from_iter(children.iter().map(std::process::Child::id));
        children[0].kill().unwrap();
        has_ended(&handle_of(stopped[0]).unwrap(), None);
        let (mut pages, mark) = (Pages::default(), Mark::of(farside_cluster::directory::new_job_id().unwrap()));
        let audience = Audience::new(&pages, Checkpoint::default());
        Locals::new(audience, mark, &mut pages, Checkpoint::default()).stop_all_but(Vec::new, &mut stopped);
        children[1].kill().unwrap();
        assert_eq!(stopped, [children[1].id()]);
        children.iter_mut().for_each(|child| _ = child.wait());
    }
}
