//! Where a small forked child may have mapped memory by a call that could not be [handed back](crate::handing_back).
//!
//! The gatekeeper cannot learn such a call's result. But that lies at addresses which were free when the call was stopped. So those are
//! noted, and before a sync or a fork the child asks what is mapped there.

use std::collections::BTreeMap;
use std::io;

use farside_shelter::proc::Stat;
use rangemap::RangeSet;
use rustix::io::Errno;

use crate::threads::{self, Mappings, Status};

#[derive(Default)]
pub(crate) struct Unseen {
    processes: BTreeMap<Process, Doubt>,
    /// Those that have ended are forgotten when there are this many.
    most: usize,
}

/// An id, and when that process started.
type Process = (i32, Option<u64>);

#[derive(Default)]
struct Doubt {
    free: RangeSet<usize>,
    /// Its mappings could not be read at one of those calls.
    is_boundless: bool,
    /// The starts and the ends of what was mapped there when it last asked.
    edges: Vec<usize>,
}

fn process_of(thread: i32) -> Process {
    let id = Status::of(thread).and_then(|status| status.process()).unwrap_or(thread);
    let start = || Stat::StartTicks.in_text(threads::read(id, "stat")?.as_bytes());
    (id, start())
}

impl Unseen {
    /// Call it while the thread's call is still stopped.
    pub fn note(&mut self, thread: i32, mappings: Option<&Mappings>) {
        if self.processes.len() > self.most {
            self.processes.retain(|&process, _| process_of(process.0) == process);
            self.most = 2 * self.processes.len();
        }
        let doubt = self.processes.entry(process_of(thread)).or_default();
        match mappings {
            Some(mappings) => doubt.free.extend(RangeSet::from_iter(mappings.all()).gaps(&(1..usize::MAX))),
            None => doubt.is_boundless = true,
        }
    }

    /// The process has become a job, and so has either asked or called `exec`.
    pub fn forget(&mut self, process: i32) {
        self.processes.retain(|it, _| it.0 != process);
    }

    /// The edge with this index, or 0 after the last. They are found anew for the first.
    pub fn edge(&mut self, thread: i32, index: usize) -> io::Result<usize> {
        let process = (!self.processes.is_empty()).then(|| process_of(thread));
        let Some(Doubt { free, is_boundless, edges }) = process.and_then(|it| self.processes.get_mut(&it)) else {
            return Ok(0);
        };
        if index == 0 {
            let mappings = Mappings::of(thread).filter(|_| !*is_boundless).ok_or(Errno::NODATA)?;
            let mapped = RangeSet::from_iter(mappings.private_and_anonymous());
            *edges = mapped.intersection(free).flat_map(|range| [range.start, range.end]).collect();
        }
        Ok(edges.get(index).copied().unwrap_or(0))
    }
}
