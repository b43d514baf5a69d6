//! What each of the job's programs has lately been doing, for `farside status` and for the budget.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use farside_cluster::directory::Step;
use farside_launch::SharedJobState;

/// A program that has not reported for this long is stopped.
const MAX_AGE: Duration = Duration::from_secs(2);
/// A program that keeps less than this part of a thread busy only waits, as a shell does.
const MIN_BUSY_THREADS: f64 = 0.05;

/// One program's latest report.
pub struct Pulse {
    pub pid: u32,
    pub at: Instant,
    /// How many of its threads were working or waiting for far memory, on average.
    pub busy_threads: f64,
    pub is_thrashing: bool,
    /// What its pager lacks, if it is thrashing or has begun to. It is 0 if the pager does not know.
    pub shortfall_bytes: u64,
    pub line: Option<String>,
}

/// By the thread that watches each program.
#[derive(Default)]
pub struct Pulses(pub HashMap<ThreadId, Pulse>);

impl Pulses {
    fn fresh(&self) -> impl Iterator<Item = &Pulse> {
        self.0.values().filter(|pulse| pulse.at.elapsed() < MAX_AGE)
    }

    /// `None` if no program is thrashing.
    pub fn shortfall_bytes(&self) -> Option<u64> {
        // Workers that have begun together get their verdicts one after the other. The first must speak for all.
        let all_bytes = self.fresh().map(|pulse| pulse.shortfall_bytes).fold(0, u64::saturating_add);
        self.fresh().any(|pulse| pulse.is_thrashing).then_some(all_bytes)
    }

    /// The busiest program. Those that have not come to use far memory send no reports, so if none is busy it is the newest of all.
    pub fn step(&self, job_state: &SharedJobState) -> Option<Step> {
        let busy = self.fresh().filter(|pulse| pulse.busy_threads >= MIN_BUSY_THREADS);
        let busiest = busy.max_by(|one, other| one.busy_threads.total_cmp(&other.busy_threads));
        let newest = || job_state.newest_program.load(SeqCst);
        let pid = busiest.map_or_else(newest, |pulse| pulse.pid);
        // Its arguments may hold secrets.
        let name = std::fs::read(format!("/proc/{pid}/comm")).ok()?;
        let line = self.fresh().find(|pulse| pulse.pid == pid).and_then(|pulse| pulse.line.clone());
        Some(Step { program: String::from_utf8_lossy(&name).trim_end().to_owned(), pid, line })
    }
}
