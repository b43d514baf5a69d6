//! The slowdown against the budget: which budgets to try, and what their runs show. It does no I/O.

use farside_cache::MIN_BUDGET_BYTES;

/// The slowdowns for which a user wants the least budget.
pub const TARGETS: [f64; 2] = [1.5, 3.0];
/// The parts of the data that are tried as local.
const PERCENTAGES: [u64; 5] = [50, 25, 15, 8, 4];
/// Farside's own code, tables and buffers in a small job.
const OWN_BYTES: u64 = 16 << 20;
/// What the manual allows for each further process: half for Farside, and half for what an interpreter uses all the time.
const WORKER_BYTES: u64 = 60 << 20;
/// A smaller run shows mostly what any job costs at its start, and much of it stays in the processor's caches.
const TELLING_BYTES: u64 = 256 << 20;
/// Two runs of one job can differ by this factor.
const NOISE: f64 = 1.15;

/// A job's memory when all of it is local.
#[derive(Clone, Copy)]
pub struct Needs {
    /// It can never be far.
    pub code_bytes: u64,
    /// Files that it maps and reads. They cannot be far either, but grow with the input.
    pub input_bytes: u64,
    pub data_bytes: u64,
    /// How many of its processes have far memory at one time.
    pub processes: u64,
}

/// One far run.
#[derive(Clone, Copy, Default)]
pub struct Point {
    pub budget_bytes: u64,
    /// If it was stopped, the figure that it had reached.
    pub slowdown: f64,
    pub was_stopped: bool,
    /// The most that its processes held beside their files.
    pub resident_data_bytes: u64,
    /// What it has read, and one copy of what it has written.
    pub moved_bytes: u64,
}

/// What is known of the least budget for some slowdown.
#[derive(Debug, PartialEq)]
pub struct Bounds {
    /// The largest that was clearly too slow.
    pub too_little_bytes: Option<u64>,
    /// The smallest that was fast enough, as all larger ones were.
    pub enough_bytes: Option<u64>,
}

impl Needs {
    /// The part of any budget that holds no data.
    pub fn fixed_bytes(self) -> u64 {
        self.code_bytes + self.input_bytes + OWN_BYTES + (self.processes - 1) * WORKER_BYTES
    }

    /// The part of a run's budget that has to grow with the input. The data may have had more than was meant for it, as code
    /// is given back while it is cold, and workers seldom need all of their allowance.
    pub fn growing_bytes(self, point: &Point) -> u64 {
        let meant_bytes = (point.budget_bytes + self.input_bytes).saturating_sub(self.fixed_bytes());
        let held_bytes = point.resident_data_bytes.saturating_sub(self.processes * OWN_BYTES);
        meant_bytes.max(held_bytes).min(point.budget_bytes)
    }

    /// Whether the job is large enough to stand for a larger one. Data that fits in the workers' allowance may stay local in every budget.
    pub fn is_telling(self) -> bool {
        self.data_bytes + self.input_bytes
            >= TELLING_BYTES.max(4 * self.code_bytes).max((self.processes - 1) * WORKER_BYTES)
    }

    pub fn local_percent(self, budget_bytes: u64) -> f64 {
        (100.0 * budget_bytes.saturating_sub(self.fixed_bytes()) as f64 / self.data_bytes.max(1) as f64).min(100.0)
    }

    /// Falling, and in whole MiB. Each leaves the data as much room as the least budget does a job without code.
    pub fn budgets(self) -> Vec<u64> {
        let room_bytes = |percent: u64| (self.data_bytes * percent / 100).max(MIN_BUDGET_BYTES as u64 - OWN_BYTES);
        let mut budgets =
            PERCENTAGES.map(|it| (self.fixed_bytes() + room_bytes(it)).next_multiple_of(1 << 20)).to_vec();
        budgets.dedup();
        budgets
    }
}

impl Point {
    /// Whether it was slower than `target` by more than chance explains.
    pub fn clearly_misses(&self, target: f64) -> bool {
        self.slowdown > target * NOISE
    }
}

/// The `points` have falling budgets.
pub fn least_budget(points: &[Point], target: f64) -> Bounds {
    let enough = points.iter().take_while(|point| !point.was_stopped && point.slowdown <= target).last();
    let too_little = points.iter().find(|point| point.clearly_misses(target));
    Bounds { too_little_bytes: too_little.map(|it| it.budget_bytes), enough_bytes: enough.map(|it| it.budget_bytes) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_budget_holds_the_code_and_some_data() {
        let needs = Needs { code_bytes: 60 << 20, input_bytes: 40 << 20, data_bytes: 0, processes: 1 };
        let budgets = |data_mib: u64| Needs { data_bytes: data_mib << 20, ..needs }.budgets();
        assert_eq!(Needs { processes: 5, ..needs }.budgets(), [388 << 20]);
        assert_eq!(budgets(1000), [616, 366, 266, 196, 156].map(|mib| mib << 20));
        assert_eq!(budgets(100), [166 << 20, 148 << 20]);
    }

    #[test]
    fn a_near_miss_or_a_stopped_run_proves_nothing() {
        let points = [(80, 1.2, false), (40, 1.6, false), (20, 1.4, false), (10, 2.0, true)].map(
            |(budget_bytes, slowdown, was_stopped)| Point { budget_bytes, slowdown, was_stopped, ..Point::default() },
        );
        assert_eq!(least_budget(&points, 1.5), Bounds { too_little_bytes: Some(10), enough_bytes: Some(80) });
        assert_eq!(least_budget(&points, 3.0), Bounds { too_little_bytes: None, enough_bytes: Some(20) });
        assert_eq!(least_budget(&points, 1.0), Bounds { too_little_bytes: Some(80), enough_bytes: None });
    }
}
