//! Starting the processes that serve a job, such that the job's `wait` never sees them.
//!
//! They end only after the job, so a job that waits for all of its children would wait for ever. Each is therefore
//! started by a go-between that leaves at once, and is adopted by `init`.
//!
//! But the first process of a container would itself be the one to adopt it. There the go-between stays.
//! It sends no signal when it ends, and `wait` ignores such a child unless it is given `__WCLONE` or `__WALL`.
//!
//! **Invariant: all of a job's helpers are in one session, the gatekeeper's.** The runtime knows them by that, and keeps them
//! out of the program's way. Only a go-between that stays leads that session in the gatekeeper's place.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::process::{Resource, WaitOptions, child_subreaper, getpid, getrlimit, set_child_subreaper, setsid, wait};

/// Starts one of this program's hidden commands, with `socket` as its standard input. The caller has only one thread.
pub(crate) fn spawn_detached(name: &str, socket: OwnedFd) -> io::Result<()> {
    let mut command = super::tools::ourselves();
    // This job may have been started by another, which they must not join.
    command.env(farside_launch::CHILDREN_VARIABLE, "local");
    // That is meant for the program's threads.
    command.env_remove("RUST_MIN_STACK");
    // glibc would take 64 MiB of addresses for each thread, and leave none for the stack of the next.
    if getrlimit(Resource::As).current.is_some() {
        command.env("MALLOC_ARENA_MAX", "2");
    }
    command.arg(name).current_dir("/").stdin(socket).stdout(Stdio::null()).stderr(Stdio::null());
    if getpid().is_init() {
        return spawn_behind_silent_child(command);
    }
    // A subreaper would adopt it too.
    let subreaper = child_subreaper()?;
    set_child_subreaper(None)?;
    // SAFETY: `detach` makes only system calls that are allowed between `fork` and `exec`.
    let mut go_between = unsafe { command.pre_exec(detach) }.spawn()?;
    // This fails if our caller ignores SIGCHLD, and then there is nothing to reap.
    let _ = go_between.wait();
    Ok(set_child_subreaper(subreaper)?)
}

/// Goes on in a grandchild.
fn detach() -> io::Result<()> {
    // SAFETY: this freshly forked process has one thread. The parent of the second fork leaves at once, running nothing.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => isolate(),
        // SAFETY: as above.
        _ => unsafe { libc::_exit(0) },
    }
}

/// Shields this process, and gives it a session of its own.
fn isolate() -> io::Result<()> {
    shield();
    Ok(setsid().map(drop)?)
}

/// Lets only the standard descriptors of this process pass an `exec`.
///
/// It takes no signal that can be blocked. A scheduler or a service manager signals all of a job's processes together, and the
/// job needs these to its end. They end with it in any case.
pub(crate) fn shield() {
    // SAFETY: the kernel reads one word.
    unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_BLOCK, &u64::MAX, 0_usize, size_of::<u64>()) };
    // SAFETY: marking descriptors close-on-exec closes none that Rust still owns.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
}

/// If the command cannot be started, the other end of its socket finds that closed.
fn spawn_behind_silent_child(mut command: Command) -> io::Result<()> {
    // SAFETY: with no flags this is a `fork` whose child sends no signal. There is one thread, so no lock is held.
    match unsafe { libc::syscall(libc::SYS_clone, 0, 0, 0, 0, 0) } {
        -1 => Err(io::Error::last_os_error()),
        0 => {
            // A helper whose parent is killed must not fall to the job.
            let _ = set_child_subreaper(Some(getpid()));
            let _gatekeeper = isolate().and_then(|()| command.spawn());
            // SAFETY: this process uses no descriptor again, and ends without dropping their owners.
            unsafe {
                libc::syscall(libc::SYS_close_range, 0, u32::MAX, 0);
                while wait(WaitOptions::empty()).is_ok() {}
                libc::_exit(0)
            }
        }
        _ => Ok(()),
    }
}
