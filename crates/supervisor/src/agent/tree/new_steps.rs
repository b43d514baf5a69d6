//! The steps that have just begun. [`Locals`] takes two of its slow looks to count one, and a crowd of them can fill the budget sooner.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use farside_launch::memory::process_bytes;

use super::locals::Locals;

const MEASURING_PERIOD: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct NewSteps {
    /// By process id.
    bytes: BTreeMap<u32, u64>,
    measured_at: Option<Instant>,
    last_began: Option<Instant>,
}

impl NewSteps {
    pub fn add(&mut self, pid: u32) {
        self.bytes.insert(pid, 0);
        self.last_began = Some(Instant::now());
    }

    /// Call it when a process gets a process slot, where it speaks for itself.
    pub fn remove(&mut self, pid: u32) {
        self.bytes.remove(&pid);
    }

    pub fn has_any_begun_within(&self, time: Duration) -> bool {
        self.last_began.is_some_and(|began| began.elapsed() < time)
    }

    /// What those have that `locals` does not count yet.
    pub fn bytes(&mut self, locals: &Locals) -> u64 {
        if self.measured_at.is_none_or(|at| at.elapsed() >= MEASURING_PERIOD) {
            let uncounted = std::mem::take(&mut self.bytes).into_keys().filter(|&pid| locals.has_yet_to_count(pid));
            self.bytes = uncounted.filter_map(|pid| Some((pid, process_bytes(pid, "status", "RssAnon:")?))).collect();
            self.measured_at = Some(Instant::now());
        }
        self.bytes.values().sum()
    }
}
