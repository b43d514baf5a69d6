//! Frees a process from a tool that has stopped the runtime's threads, and then waits for them.
//!
//! `process_vm_readv` waits for its fault on an evicted page, where a read of `/proc/PID/mem` fails. Only `SIGKILL` ends that wait,
//! and only its tracer can let a thread go. So the tool is told why, and is killed.

use std::ffi::{c_int, c_long};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use rustix::process::{Signal, pidfd_send_signal};

use super::stopping::state;
use super::tracing::{is_runtimes, thread_file, threads};
use crate::os::processes::handle_of;

/// For so long the tool must not have run at all.
const PATIENCE: Duration = Duration::from_secs(2);
const WHY: &str = "farside: this tool has stopped the threads that fetch the job's far memory, and then read some of it. Both would \
    wait for ever, so the tool is killed. Give py-spy its --nonblocking, or use `farside status` or gdb\n";

/// A thread of a tracer that is in a transfer with its tracee's memory.
#[derive(PartialEq)]
struct Reader {
    process: u32,
    thread: c_int,
    /// How often it has gone to sleep.
    switches: u32,
}

#[derive(Default)]
pub struct StuckTracers {
    suspect: Option<(Reader, Instant)>,
}

impl StuckTracers {
    /// Call it a few times a second. `witness` is one of the runtime's threads in the process `pid`.
    pub fn look(&mut self, pid: u32, witness: c_int) {
        let earlier = self.suspect.take();
        let Some(reader) = find_reader(pid, witness) else { return };
        let since = earlier.filter(|(earlier, _)| *earlier == reader).map_or_else(Instant::now, |(_, since)| since);
        if since.elapsed() < PATIENCE {
            self.suspect = Some((reader, since));
        } else if let Ok(tool) = handle_of(reader.process)
            // The handle may be of a stranger that has been given its id since.
            && find_reader(pid, witness) == Some(reader)
        {
            farside_gate::tell_process(tool.as_fd(), WHY);
            let _ = pidfd_send_signal(&tool, Signal::KILL);
        }
    }
}

/// `None` unless the tracer also holds one of the runtime's threads.
fn find_reader(pid: u32, witness: c_int) -> Option<Reader> {
    let tracer = status_field(pid, witness, "TracerPid:").filter(|&tracer| tracer != 0)?;
    let process = status_field(tracer, tracer.cast_signed(), "Tgid:").filter(|&it| it != std::process::id())?;
    let thread = threads(process).find(|&thread| {
        // One that has been stopped on its way out of the call still names it.
        matches!(state(process, thread), Some(b'S' | b'D'))
            && target_of_transfer(process, thread).is_some_and(|target| threads(pid).any(|id| id == target))
    })?;
    threads(pid).find(|&id| state(pid, id) == Some(b't') && is_runtimes(pid, id))?;
    Some(Reader { process, thread, switches: status_field(process, thread, "voluntary_ctxt_switches:")? })
}

/// Whose memory a thread that is asleep in `process_vm_readv` or `process_vm_writev` has named.
fn target_of_transfer(process: u32, thread: c_int) -> Option<c_int> {
    let call = String::from_utf8(thread_file(process, thread, "syscall")).ok()?;
    let mut words = call.split_whitespace();
    let number: c_long = words.next()?.parse().ok()?;
    let target = c_int::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
    matches!(number, libc::SYS_process_vm_readv | libc::SYS_process_vm_writev).then_some(target)
}

fn status_field(process: u32, thread: c_int, key: &str) -> Option<u32> {
    let status = thread_file(process, thread, "status");
    String::from_utf8_lossy(&status).lines().find_map(|line| line.strip_prefix(key)?.trim().parse().ok())
}
