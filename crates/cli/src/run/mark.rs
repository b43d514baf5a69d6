//! How an agent knows its job's processes once their parents have gone, whatever programs they run.
//!
//! Every descendant inherits the soft limit on file locks, which Linux has ignored since 2.4.25. So each job sets that to a vast
//! number of its own.

use std::str::FromStr;

use farside_wire::JobId;
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitOptions, geteuid, getrlimit, kill_process, prlimit, setrlimit, waitpid,
};

const LIMIT: &str = "Max file locks";

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Mark(u64);

impl Mark {
    pub fn of(job: JobId) -> Self {
        Self(1 << 62 | job.0 >> 2)
    }

    /// Marks this process. Under a hard limit, descendants are known by their parents alone.
    pub fn wear(self) {
        let _ = setrlimit(Resource::Locks, Rlimit { current: Some(self.0), ..getrlimit(Resource::Locks) });
    }

    /// Marks a descendant again whose limit has been lifted, as `su` does. If it is another user's, only root can.
    pub fn renew_on(self, thread: i32) {
        let (mut limit, Some(pid)) = (libc::rlimit { rlim_cur: 0, rlim_max: 0 }, Pid::from_raw(thread)) else { return };
        let renew = || _ = prlimit(Some(pid), Resource::Locks, Rlimit { current: Some(self.0), maximum: None });
        // SAFETY: the kernel only fills that in.
        let is_refused = unsafe { libc::prlimit(thread, libc::RLIMIT_LOCKS, std::ptr::null(), &raw mut limit) } != 0;
        if limit.rlim_cur == libc::RLIM_INFINITY {
            renew();
        } else if is_refused
            && geteuid().is_root()
            && let Some(folder) = farside_gate::file_of(thread, "")
            && field(&format!("{folder}limits"), LIMIT).is_some_and(|limit: String| limit == "unlimited")
            && let [Some(user), Some(group)] = ["Uid:", "Gid:"].map(|key| field(&format!("{folder}status"), key))
        {
            with_real_ids(user, group, renew);
        }
    }

    /// For a process that serves a job, and is no part of any.
    pub fn shed() {
        let maximum = getrlimit(Resource::Locks).maximum;
        let _ = setrlimit(Resource::Locks, Rlimit { current: maximum, maximum });
    }

    /// The limit.
    pub fn value(self) -> u64 {
        self.0
    }

    /// That which a process wears. `prlimit` would not tell of another user's.
    pub fn on(pid: u32) -> Option<Self> {
        field(&format!("/proc/{pid}/limits"), LIMIT).filter(|limit: &u64| limit >> 62 == 1).map(Self)
    }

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
