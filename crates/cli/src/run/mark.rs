//! How an agent knows its job's processes once their parents have gone, whatever programs they run.
//!
//! Every descendant inherits the soft limit on file locks, which Linux has ignored since 2.4.25. So each job sets that to a vast
//! number of its own.

use farside_wire::JobId;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};

#[derive(Clone, Copy)]
pub struct Mark(u64);

impl Mark {
    pub fn of(job: JobId) -> Self {
        Self(1 << 62 | job.0 >> 2)
    }

    /// Marks this process. Under a hard limit, descendants are known by their parents alone.
    pub fn wear(self) {
        let _ = setrlimit(Resource::Locks, Rlimit { current: Some(self.0), ..getrlimit(Resource::Locks) });
    }

    /// Marks a descendant again whose limit has been lifted, as `su` does. If it is another user's, that takes `CAP_SYS_RESOURCE`.
    pub fn renew_on(self, thread: i32) {
        let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
        // SAFETY: the kernel only fills that in.
        unsafe { libc::prlimit(thread, libc::RLIMIT_LOCKS, std::ptr::null(), &raw mut limit) };
        if let (libc::RLIM_INFINITY, Some(pid)) = (limit.rlim_cur, Pid::from_raw(thread)) {
            let _ = prlimit(Some(pid), Resource::Locks, Rlimit { current: Some(self.0), maximum: None });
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

    /// `prlimit` would not tell of another user's process.
    pub fn is_on(self, pid: u32) -> bool {
        std::fs::read_to_string(format!("/proc/{pid}/limits"))
            .is_ok_and(|limits| limits.contains(&format!(" {} ", self.0)))
    }
}
