//! Completes a stop that waits for the runtime.
//!
//! A thread that faults on far memory inside a system call cannot stop until that is served, and the threads that serve it have
//! stopped with the rest. A tracer may let those run. The kernel stops them again as it lets go, unless the process has been continued.

use std::ffi::c_int;
use std::time::{Duration, Instant};

use farside_shelter::proc::Stat;

use super::tracing::{is_runtimes, next_stop, thread_file, threads, trace};

const PAUSE: Duration = Duration::from_millis(2);
/// The thread may be waiting for something else, or for one of the program's that has stopped inside the runtime.
const PATIENCE: Duration = Duration::from_secs(10);
/// After a try that has failed.
const REST: Duration = Duration::from_secs(60);

pub struct Stops {
    pid: u32,
    /// One of the runtime's threads.
    witness: Option<c_int>,
    /// It was stopped at the last look.
    was_stopped: bool,
    next_try: Instant,
}

impl Stops {
    pub fn new(pid: u32) -> Self {
        Self { pid, witness: None, was_stopped: false, next_try: Instant::now() }
    }

    /// One of the runtime's threads, as of the last look.
    pub fn witness(&self) -> Option<c_int> {
        self.witness
    }

    /// Call it a few times a second.
    pub fn look(&mut self) {
        let pid = self.pid;
        let state = self.witness.and_then(|id| state(pid, id));
        if state.is_none() {
            self.witness = threads(pid).find(|&id| is_runtimes(pid, id));
        }
        let (is_stopped, start) = (state == Some(b'T'), Instant::now());
        if std::mem::replace(&mut self.was_stopped, is_stopped) && is_stopped && start >= self.next_try {
            // A tracer lets go as it ends.
            let _ = std::thread::spawn(move || complete(pid)).join();
            if start.elapsed() >= PATIENCE {
                self.next_try = Instant::now() + REST;
            }
        }
    }
}

pub fn is_stopped(pid: u32) -> bool {
    state(pid, pid.cast_signed()) == Some(b'T')
}

/// Whether some of a process's threads have stopped, and others have not.
pub fn is_incomplete(pid: u32) -> bool {
    threads(pid).any(|id| state(pid, id) == Some(b'T')) && threads(pid).any(|id| has_yet_to_stop(pid, id))
}

fn has_yet_to_stop(pid: u32, id: c_int) -> bool {
    matches!(state(pid, id), Some(b'R' | b'S' | b'D'))
}

fn complete(pid: u32) {
    let (mut own, programs): (Vec<_>, Vec<_>) = threads(pid).partition(|&id| is_runtimes(pid, id));
    let (is_awaited, start) = (|| programs.iter().any(|&id| has_yet_to_stop(pid, id)), Instant::now());
    if !is_awaited() {
        return;
    }
    own.retain(|&id| trace(libc::PTRACE_SEIZE, id, 0, 0) == 0);
    while !own.is_empty() && is_awaited() && start.elapsed() < PATIENCE {
        for (id, stop) in own.iter().filter_map(|&id| Some((id, next_stop(id).ok()??))) {
            trace(libc::PTRACE_CONT, id, 0, stop.signal);
            if !stop.is_with_process && stop.signal == 0 {
                return;
            }
        }
        std::thread::sleep(PAUSE);
    }
}

/// A thread's state, as `ps` shows it.
pub fn state(pid: u32, id: c_int) -> Option<u8> {
    Stat::State.in_text::<char>(&thread_file(pid, id, "stat"))?.try_into().ok()
}
