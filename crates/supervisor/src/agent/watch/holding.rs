//! Holds the program's other threads still while its exit waits, where a signal cannot: that needs room on each thread's stack.
//!
//! The agent does it as their tracer. A thread that is inside the runtime may hold a lock that the exit needs, so it goes on, from one
//! system call to the next, until it is found outside. If the exit stalls, all are let go.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_long};
use std::fs::File;
use std::mem::offset_of;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use farside_launch::Hold;

use super::tracing::{Ended, Stop, is_runtimes, next_stop, threads, trace};

/// The pauses between looks, while some thread runs and once none does.
const SHORT_PAUSE: Duration = Duration::from_micros(200);
const LONG_PAUSE: Duration = Duration::from_millis(10);
const STALL_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Thread {
    Running,
    /// With the signal that it was about to take, or 0.
    Held(usize),
}

/// Returns when the process has ended, or its exit has stalled. A thread that may not be traced runs on.
pub fn hold(pid: u32, hold: &Hold) {
    let (mut seen, mut traced) = (BTreeSet::from([hold.exiting_thread]), BTreeMap::new());
    let (mut may_be_more, mut ticks, mut ticked_at) = (true, None, Instant::now());
    let mut has_answered = false;
    while may_be_more || !traced.is_empty() {
        let new = may_be_more.then(|| threads(pid).filter(|&id| seen.insert(id) && !is_runtimes(pid, id)));
        let seize = |&id: &c_int| trace(libc::PTRACE_SEIZE, id, 0, libc::PTRACE_O_TRACESYSGOOD as usize) == 0;
        traced.extend(new.into_iter().flatten().filter(seize).map(|id| (id, Thread::Running)));
        if !traced.is_empty() && !std::mem::replace(&mut has_answered, true) {
            let memory = File::options().write(true).open(format!("/proc/{pid}/task/{}/mem", hold.exiting_thread));
            let _ = memory.and_then(|memory| memory.write_at(&[1], hold.answer_address as u64));
        }
        // One that runs may start another.
        may_be_more = traced.values().any(|&thread| thread == Thread::Running);
        traced.retain(|&id, thread| follow(id, thread, hold));

        let held = || {
            traced
                .iter()
                .filter_map(|(&id, thread)| if let Thread::Held(signal) = *thread { Some((id, signal)) } else { None })
        };
        let now = held().next().map(|(id, _)| counter(id, hold.ticks_address));
        if now.is_none() || now != ticks {
            (ticks, ticked_at) = (now, Instant::now());
        } else if ticked_at.elapsed() >= STALL_TIME {
            // The kernel lets the others go as this thread ends.
            return held().for_each(|(id, signal)| _ = trace(libc::PTRACE_DETACH, id, 0, signal));
        }
        std::thread::sleep(if may_be_more { SHORT_PAUSE } else { LONG_PAUSE });
    }
}

/// False once the thread has ended.
fn follow(id: c_int, thread: &mut Thread, hold: &Hold) -> bool {
    match next_stop(id) {
        Ok(None) if *thread == Thread::Running => _ = trace(libc::PTRACE_INTERRUPT, id, 0, 0),
        Ok(None) => {}
        Ok(Some(Stop { signal, .. })) => {
            let base = trace(libc::PTRACE_PEEKUSER, id, offset_of!(libc::user_regs_struct, fs_base), 0);
            let base = usize::try_from(base).unwrap_or(0);
            if hold.depth_offsets.iter().any(|&offset| counter(id, base.wrapping_add(offset)) != 0) {
                trace(libc::PTRACE_SYSCALL, id, 0, signal);
            } else {
                *thread = Thread::Held(signal);
            }
        }
        Err(Ended) => return false,
    }
    true
}

/// The `u32` at that address of a stopped thread's.
fn counter(id: c_int, address: usize) -> c_long {
    trace(libc::PTRACE_PEEKDATA, id, address, 0) & c_long::from(u32::MAX)
}
