//! How an agent knows its job's processes once their parents have gone, whatever programs they run.
//!
//! Every descendant inherits [two soft limits](MARKED_LIMITS) that have no effect. So each job sets those to a vast number of its own.

use std::str::FromStr;

use farside_shelter::{MARKED_LIMITS, is_mark, marked_limits};
use farside_wire::JobId;
use rustix::process::{
    Pid, Rlimit, Signal, WaitOptions, geteuid, getrlimit, kill_process, prlimit, setrlimit, waitpid,
};

/// A value of a resource limit, which all of a job's descendants inherit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(u64);

impl Mark {
    /// The mark of a job's processes.
    pub fn of(job: JobId) -> Self {
        Self(1 << 62 | job.0 >> 2)
    }

    /// Marks this process. False if hard limits forbid that. If there is room, an outer job's mark stays on beneath this one.
    pub fn wear(self) -> bool {
        let mut is_worn = false;
        for (resource, _) in MARKED_LIMITS {
            let limit = getrlimit(resource);
            if !(is_worn && limit.current.is_some_and(is_mark)) {
                is_worn |= setrlimit(resource, Rlimit { current: Some(self.0), ..limit }).is_ok();
            }
        }
        is_worn
    }

    /// Marks a descendant again whose limits have been lifted, as `su` does. If it is another user's, only root can.
    pub fn renew_on(self, thread: i32) {
        let Some(pid) = Pid::from_raw(thread) else { return };
        let (mut own, mut is_refused) = ([0; MARKED_LIMITS.len()], false);
        for ((resource, _), soft) in MARKED_LIMITS.into_iter().zip(&mut own) {
            let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
            // SAFETY: the kernel only fills that in.
            is_refused |= unsafe { libc::prlimit(thread, resource as _, std::ptr::null(), &raw mut limit) } != 0;
            *soft = limit.rlim_cur;
        }
        let folder = || farside_gate::file_of(thread, "").filter(|_| geteuid().is_root());
        let limits = if is_refused { folder().and_then(|_| marked_limits(thread.cast_unsigned())) } else { Some(own) };
        let Some(limits) = limits.filter(|limits| !limits.iter().copied().any(is_mark)) else { return };
        let renew = || {
            for ((resource, _), _) in MARKED_LIMITS.into_iter().zip(limits).filter(|it| it.1 == libc::RLIM_INFINITY) {
                let _ = prlimit(Some(pid), resource, Rlimit { current: Some(self.0), maximum: None });
            }
        };
        if !is_refused {
            renew();
        } else if let Some(folder) = folder()
            && let [Some(user), Some(group)] = ["Uid:", "Gid:"].map(|key| field(&format!("{folder}status"), key))
        {
            with_real_ids(user, group, renew);
        }
    }

    /// For a process that serves a job, and is no part of any.
    pub fn shed() {
        for (resource, _) in MARKED_LIMITS {
            let maximum = getrlimit(resource).maximum;
            let _ = setrlimit(resource, Rlimit { current: maximum, maximum });
        }
    }

    /// The limit.
    pub fn value(self) -> u64 {
        self.0
    }

    /// Those that a process wears, with its innermost job's first.
    pub fn all_on(pid: u32) -> impl Iterator<Item = Self> {
        marked_limits(pid).into_iter().flatten().filter(|&limit| is_mark(limit)).map(Self)
    }

    /// That of a process's innermost job.
    pub fn on(pid: u32) -> Option<Self> {
        Self::all_on(pid).next()
    }

    /// Whether the process wears this mark.
    pub fn is_on(self, pid: u32) -> bool {
        Self::on(pid) == Some(self)
    }
}

/// The first word after `key`, in a file of `/proc`.
fn field<T: FromStr>(path: &str, key: &str) -> Option<T> {
    let text = std::fs::read(path).ok()?;
    String::from_utf8_lossy(&text)
        .lines()
        .find_map(|line| line.strip_prefix(key)?.split_whitespace().next()?.parse().ok())
}

/// Makes a system `call` in a child with these real ids. The limits of that user's processes then need no `CAP_SYS_RESOURCE`, which root lacks in Docker.
///
/// The user cannot trace the child, whose other ids stay root's, but could signal it. So a thread would not do.
fn with_real_ids(user: libc::uid_t, group: libc::gid_t, call: impl Fn()) {
    // SAFETY: the child makes only system calls, and leaves without running anything else.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::syscall(libc::SYS_setresgid, group, -1, -1);
            libc::syscall(libc::SYS_setresuid, user, -1, -1);
            call();
            libc::_exit(0);
        }
        child
    };
    let Some(child) = Pid::from_raw(child.max(0)) else { return };
    while matches!(waitpid(Some(child), WaitOptions::UNTRACED), Ok(Some((_, status))) if status.stopped()) {
        let _ = kill_process(child, Signal::KILL);
    }
}
