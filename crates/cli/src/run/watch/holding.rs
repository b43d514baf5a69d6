//! Holds the program's other threads still while its exit waits, where a signal cannot: that needs room on each thread's stack.
//!
//! The agent does it as their tracer. A thread that is inside the runtime may hold a lock that the exit needs, so it goes on, from one
//! system call to the next, until it is found outside. If the exit stalls, all are let go.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_long, c_uint};
use std::mem::offset_of;
use std::time::{Duration, Instant};

use farside_launch::Hold;

/// The pauses between looks, while some thread runs and once none does.
const SHORT_PAUSE: Duration = Duration::from_micros(200);
const LONG_PAUSE: Duration = Duration::from_millis(10);
const STALL_TIME: Duration = Duration::from_secs(10);
const AT_A_CALL: c_int = libc::SIGTRAP | 0x80;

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
    while may_be_more || !traced.is_empty() {
        let new = if may_be_more { program_threads(pid, &mut seen) } else { Vec::new() };
        let seize = |&id: &c_int| trace(libc::PTRACE_SEIZE, id, 0, libc::PTRACE_O_TRACESYSGOOD as usize) == 0;
        traced.extend(new.into_iter().filter(seize).map(|id| (id, Thread::Running)));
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

/// Those that have not been `seen` yet.
fn program_threads(pid: u32, seen: &mut BTreeSet<c_int>) -> Vec<c_int> {
    let all = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let is_programs =
        |id| std::fs::read(format!("/proc/{pid}/task/{id}/comm")).is_ok_and(|it| !it.starts_with(b"farside-"));
    // Another namespace's /proc would list strangers.
    // SAFETY: signal 0 is not sent.
    let is_its = |id: c_int| unsafe { libc::syscall(libc::SYS_tgkill, pid, id, 0) } == 0;
    let ids = all.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    ids.filter(|&id| seen.insert(id) && is_programs(id) && is_its(id)).collect()
}

/// False once the thread has ended. Its parent learns of the process's end only after we have.
fn follow(id: c_int, thread: &mut Thread, hold: &Hold) -> bool {
    let mut status = 0;
    // SAFETY: it only fills that in.
    match unsafe { libc::waitpid(id, &raw mut status, libc::WNOHANG | libc::__WALL) } {
        0 if *thread == Thread::Running => _ = trace(libc::PTRACE_INTERRUPT, id, 0, 0),
        0 => {}
        1.. if libc::WIFSTOPPED(status) => {
            let is_for_a_signal = status >> 16 == 0 && libc::WSTOPSIG(status) != AT_A_CALL;
            let signal = if is_for_a_signal { libc::WSTOPSIG(status).unsigned_abs() as usize } else { 0 };
            let base = trace(libc::PTRACE_PEEKUSER, id, offset_of!(libc::user_regs_struct, fs_base), 0);
            let base = usize::try_from(base).unwrap_or(0);
            if hold.depth_offsets.iter().any(|&offset| counter(id, base.wrapping_add(offset)) != 0) {
                trace(libc::PTRACE_SYSCALL, id, 0, signal);
            } else {
                *thread = Thread::Held(signal);
            }
        }
        _ => return false,
    }
    true
}

/// The `u32` at that address of a stopped thread's.
fn counter(id: c_int, address: usize) -> c_long {
    trace(libc::PTRACE_PEEKDATA, id, address, 0) & c_long::from(u32::MAX)
}

fn trace(request: c_uint, id: c_int, address: usize, data: usize) -> c_long {
    // SAFETY: none of this module's requests touches our own memory.
    unsafe { libc::ptrace(request, id, address, data) }
}
