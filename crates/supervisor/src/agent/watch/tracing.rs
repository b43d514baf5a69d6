//! The agent as the tracer of a process's threads.

use std::ffi::{c_int, c_long, c_uint};

/// Why a traced thread has stopped.
pub struct Stop {
    /// The signal that it was about to take, or 0.
    pub signal: usize,
    /// Its whole process is being stopped.
    pub is_with_process: bool,
}

pub struct Ended;

/// It never waits. A process's parent learns of its end only after this has.
pub fn next_stop(id: c_int) -> Result<Option<Stop>, Ended> {
    const AT_A_CALL: c_int = libc::SIGTRAP | 0x80;
    let mut status = 0;
    // SAFETY: it only fills that in.
    match unsafe { libc::waitpid(id, &raw mut status, libc::WNOHANG | libc::__WALL) } {
        0 => Ok(None),
        1.. if libc::WIFSTOPPED(status) => {
            let (is_event, signal) = (status >> 16 != 0, libc::WSTOPSIG(status));
            let is_with_process = is_event && signal != libc::SIGTRAP;
            let signal = if is_event || signal == AT_A_CALL { 0 } else { signal.unsigned_abs() as usize };
            Ok(Some(Stop { signal, is_with_process }))
        }
        _ => Err(Ended),
    }
}

/// For requests that touch none of our own memory.
pub fn trace(request: c_uint, id: c_int, address: usize, data: usize) -> c_long {
    // SAFETY: this module's users make no others.
    unsafe { libc::ptrace(request, id, address, data) }
}

pub fn threads(pid: u32) -> impl Iterator<Item = c_int> {
    let all = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    // Another namespace's /proc would list strangers.
    // SAFETY: signal 0 is not sent.
    let is_its = move |&id: &c_int| unsafe { libc::syscall(libc::SYS_tgkill, pid, id, 0) } == 0;
    all.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).filter(is_its)
}

pub fn is_runtimes(pid: u32, id: c_int) -> bool {
    // The program's threads inherit its own name, which may begin so too.
    let name = thread_file(pid, id, "comm");
    name.starts_with(b"farside-") && name != thread_file(pid, pid.cast_signed(), "comm")
}

/// Empty if the thread has gone.
pub fn thread_file(pid: u32, id: c_int, name: &str) -> Vec<u8> {
    std::fs::read(format!("/proc/{pid}/task/{id}/{name}")).unwrap_or_default()
}
