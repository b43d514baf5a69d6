//! The processes of one run.
//!
//! Its orphans are known by their [`Mark`], like any job's. To adopt them would change their `getppid`, which some wait to see become 1.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use rustix::process::Signal;

use farside_supervisor::os::family::{self, family_of};
use farside_supervisor::os::mark::Mark;
use farside_supervisor::os::processes::{handle_of, has_ended};

static RUNS: Mutex<Vec<Arc<Kin>>> = Mutex::new(Vec::new());

pub struct Kin {
    /// The id of the first process.
    pub pid: u32,
    seen: Mutex<Seen>,
}

struct Seen {
    /// A far run soon wears its job's.
    marks: Vec<Mark>,
    /// These belong even if they have lost their marks, as by `su`.
    processes: BTreeMap<u32, OwnedFd>,
}

impl Kin {
    pub fn spawn(command: &mut Command) -> io::Result<Arc<Self>> {
        let mark = Mark::of(farside_cluster::directory::new_job_id()?);
        let mut runs = RUNS.lock().unwrap_or_else(PoisonError::into_inner);
        // SAFETY: the hook makes two system calls, and neither allocates nor locks.
        let pid = unsafe { command.pre_exec(move || (mark.wear(), Ok(())).1) }.spawn()?.id();
        let seen = Seen { marks: vec![mark], processes: [(pid, handle_of(pid)?)].into() };
        let kin = Arc::new(Self { pid, seen: Mutex::new(seen) });
        runs.push(Arc::clone(&kin));
        Ok(kin)
    }

    /// Call it until the first process is reaped, and once just before.
    pub fn note_mark(&self) {
        let marks = &mut self.seen.lock().unwrap_or_else(PoisonError::into_inner).marks;
        // The rehearsal may itself be a step of some job.
        let is_new = |mark: &Mark| !marks.contains(mark) && !mark.is_on(std::process::id());
        marks.extend(Mark::on(self.pid).filter(is_new));
    }

    /// Those that have not ended, less Farside's own.
    pub fn living(&self) -> Vec<u32> {
        let Seen { marks, processes } = &mut *self.seen.lock().unwrap_or_else(PoisonError::into_inner);
        let lives = |process: &OwnedFd| !has_ended(process, Some(Duration::ZERO));
        let belongs = |pid| pid == self.pid || !family::runs_farside(pid);
        processes.retain(|_, process| lives(process));
        let marked = Vec::from_iter(family::all().filter(|&pid| Mark::on(pid).is_some_and(|it| marks.contains(&it))));
        let roots = processes.keys().filter(|pid| !marked.contains(pid)).chain(&marked);
        let mut all = family_of(roots.copied().filter(|&pid| belongs(pid)).collect(), belongs);
        all.retain(|&pid| {
            let Some(process) = handle_of(pid).ok().filter(lives) else { return false };
            processes.extend((!marked.contains(&pid)).then_some((pid, process)));
            true
        });
        all
    }
}

/// Kills what is left of every run.
pub fn kill_all() {
    for run in RUNS.lock().unwrap_or_else(PoisonError::into_inner).iter() {
        family::signal(&run.living(), Signal::KILL);
    }
}
