//! The job's processes that have no seat: static programs and the like. They are measured from outside, and count against its budget.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use farside_launch::Commons;
use farside_launch::memory::{process_bytes, process_sizes};
use rustix::process::{Pid, Signal, test_kill_process};

use super::audience::Audience;
use crate::family::{self, family_of};
use crate::run::mark::Mark;
use crate::run::notebook::{Key, Notebook, Pages};
use crate::run::processes::{handle_of, has_ended};
use crate::values::show_size;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A look is followed by a pause of this many times as long.
const PAUSE_FACTOR: u32 = 20;
/// One that has this fraction of the budget is named, unless it is small anyway.
const LARGE_DIVISOR: u64 = 16;
const SMALL_BYTES: u64 = 32 << 20;

pub struct Locals {
    audience: Audience,
    mark: Mark,
    /// Those that have become jobs of their own, and the caller's: a shell may start a logger before it becomes `farside run`.
    seceded: Mutex<Vec<(u32, Arc<OwnedFd>)>>,
    bytes: AtomicU64,
    further_bytes: AtomicU64,
    notebook: Notebook,
}

impl Locals {
    pub fn new(audience: Audience, mark: Mark, pages: &mut Pages, notebook: Notebook) -> Arc<Self> {
        let seceded = pages.keys().into_iter().filter_map(|key| match key {
            Key::Seceded(pid) => Some((pid, Arc::new(pages.take::<()>(key)?.1.next()?))),
            _ => None,
        });
        let (bytes, further_bytes) = Default::default();
        Arc::new(Self { audience, mark, seceded: Mutex::new(seceded.collect()), bytes, further_bytes, notebook })
    }

    /// Call it before the program starts.
    pub fn leave_out_the_callers(&self) {
        for pid in family_of(self.audience.pids(), |_| true).split_off(self.audience.pids().len()) {
            handle_of(pid).into_iter().for_each(|process| self.leave_out(pid, Arc::new(process)));
        }
    }

    /// Leaves a process and its descendants out of the job.
    pub(super) fn leave_out(&self, pid: u32, process: Arc<OwnedFd>) {
        self.notebook.write(Key::Seceded(pid), &(), &[process.as_fd()]);
        self.seceded().push((pid, process));
    }

    /// What they had at the last look.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The part of that which is in no seated process's resident size.
    pub(super) fn further_bytes(&self) -> u64 {
        self.further_bytes.load(Relaxed)
    }

    /// Of the seated processes' resident data, the part that is ascribed to those who share it.
    fn lent_bytes(&self) -> u64 {
        let sizes = |pid| process_sizes(pid, "smaps_rollup", ["Anonymous:", "Pss_Anon:"]);
        self.audience.pids().into_iter().filter_map(sizes).map(|[all, part]| all.saturating_sub(part)).sum()
    }

    fn seceded(&self) -> MutexGuard<'_, Vec<(u32, Arc<OwnedFd>)>> {
        self.seceded.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Signals them and all the job's other processes.
    pub fn signal_with_the_others(&self, signal: Signal) {
        // They are found first, while their parents live.
        let pids = self.find_with_orphans();
        for signal in [signal, Signal::CONT] {
            self.audience.signal(signal);
            family::signal(&pids, signal);
        }
    }

    /// Stops all the job's processes but one, however fast they fork, and adds them to those that are `stopped`.
    pub(super) fn stop_all_but(&self, spared: u32, stopped: &mut Vec<u32>) {
        loop {
            let mut running = [self.audience.pids(), self.find_with_orphans()].concat();
            running.retain(|&pid| pid != spared && !stopped.contains(&pid) && can_be_ended(pid));
            if running.is_empty() {
                // One may have ended before it could be stopped, and a stranger may soon have its id.
                return stopped.retain(|&pid| can_be_ended(pid));
            }
            family::signal(&running, Signal::STOP);
            stopped.extend(running);
        }
    }

    /// Whether any is left that a signal of ours could end.
    pub(super) fn are_left(&self) -> bool {
        self.find_with_orphans().into_iter().any(can_be_ended)
    }

    /// Anybody could wear the job's mark. That earns it the job's signals, but no part of the budget.
    fn find_with_orphans(&self) -> Vec<u32> {
        self.find(family::all().filter(|&pid| self.mark.is_on(pid)))
    }

    /// Those of `known` that belong here, and all that descend from them or from a process with a seat.
    fn find(&self, known: impl IntoIterator<Item = u32>) -> Vec<u32> {
        for (pid, _) in self.seceded().extract_if(.., |(_, process)| has_ended(process, Some(Duration::ZERO))) {
            self.notebook.erase(Key::Seceded(pid));
        }
        // The first process of a container adopts its own agent.
        let belongs = |pid| {
            pid != std::process::id() && self.seceded().iter().all(|it| it.0 != pid) && !family::runs_farside(pid)
        };
        let seated = self.audience.pids();
        let unseated = known.into_iter().filter(|&pid| !seated.contains(&pid) && belongs(pid));
        family_of(seated.iter().copied().chain(unseated).collect(), belongs).split_off(seated.len())
    }

    /// Starts the thread that measures them.
    pub fn watch(self: Arc<Self>, commons: &'static Commons, budget_bytes: u64) {
        let (mut before, mut named, mut pause) = (BTreeMap::<_, [_; 2]>::new(), BTreeSet::new(), SHORTEST_PAUSE);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(pause);
                let (start, pids) = (Instant::now(), if commons.has_spawned() { self.find([]) } else { Vec::new() });
                let size = |pid| {
                    let parts = process_sizes(pid, "smaps_rollup", ["Pss_Anon:", "Pss_Shmem:"]);
                    Some((pid, parts.or_else(|| Some([process_bytes(pid, "status", "RssAnon:")?, 0]))?))
                };
                let lent_bytes = if before.is_empty() { 0 } else { self.lent_bytes() };
                let now: BTreeMap<_, _> = pids.into_iter().filter_map(size).collect();
                // Until its `exec`, a new child seems to have its parent's memory.
                let lasting = || before.iter().filter_map(|(pid, &[old, _])| Some((pid, now.get(pid)?[0].min(old))));
                // What a forked child reads of its parent's heap is in shared memory.
                self.bytes.store(lasting().map(|(pid, bytes)| bytes + now[pid][1]).sum(), Relaxed);
                self.further_bytes.store(self.bytes().saturating_sub(lent_bytes), Relaxed);
                for (pid, bytes) in lasting().filter(|it| it.1 > SMALL_BYTES.max(budget_bytes / LARGE_DIVISOR)) {
                    let name = std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
                    if named.insert(name.clone()) {
                        self.audience.say(format!(
                            "the child process {} ({pid}) has {} of local memory, and none of that can go to the \
                             lenders. See docs/limits/processes.md",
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
    Pid::from_raw(pid.cast_signed()).is_some_and(|pid| test_kill_process(pid).is_ok())
        && handle_of(pid).is_ok_and(|process| !has_ended(&process, Some(Duration::ZERO)))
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
        let (mut pages, mark) = (Pages::default(), Mark::of(farside_directory::new_job_id().unwrap()));
        let audience = Audience::new(&pages, Notebook::default());
        Locals::new(audience, mark, &mut pages, Notebook::default()).stop_all_but(0, &mut stopped);
        children[1].kill().unwrap();
        assert_eq!(stopped, [children[1].id()]);
        children.iter_mut().for_each(|child| _ = child.wait());
    }
}
