//! How an agent knows its job's processes once their parents have gone, whatever programs they run.
//!
//! Every descendant inherits the soft limit on file locks, which Linux has ignored since 2.4.25. So each job sets that to a vast
//! number of its own.

use farside_wire::JobId;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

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

    /// `prlimit` would not tell of another user's process.
    pub fn is_on(self, pid: u32) -> bool {
        std::fs::read_to_string(format!("/proc/{pid}/limits"))
            .is_ok_and(|limits| limits.contains(&format!(" {} ", self.0)))
    }
}
