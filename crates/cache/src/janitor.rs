//! The one thread that looks after what nobody else does: the size of the process, and lanes whose threads are busy or
//! asleep.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use crate::Cache;
use crate::queue::Need;
use crate::sys::{self, ResidentSize};

const TICK: Duration = Duration::from_millis(5);
/// A measure of the rest of the process stands for at least this long, unless a higher one comes.
const PERIOD: Duration = Duration::from_secs(1);
/// Ticks before a lane that is only reading counts as untended. Its own thread would rather receive the bytes itself,
/// into its own processor cache.
const READ_TICKS: u32 = 8;

/// What is kept free of the budget: for socket buffers, which are the kernel's memory, and for what the rest of the
/// process may grow by between two measures.
fn slack_bytes(budget_bytes: usize) -> usize {
    ((4 << 20) + budget_bytes / 20).min((32 << 20) + budget_bytes / 200)
}

pub(crate) fn start(cache: &'static Cache) -> io::Result<()> {
    let mut janitor = Janitor {
        cache,
        resident: ResidentSize::open()?,
        period_start: Instant::now(),
        other_bytes: [0; 2],
        quiet_ticks: Vec::new(),
    };
    janitor.measure();
    sys::spawn("farside-janitor", move || {
        loop {
            std::thread::sleep(TICK);
            janitor.tick();
        }
    })
}

struct Janitor {
    cache: &'static Cache,
    resident: ResidentSize,
    period_start: Instant,
    /// The highest measure of the rest of the process, in this period and in the last.
    other_bytes: [usize; 2],
    /// For each lane, how long it has had requests in flight without being polled.
    quiet_ticks: Vec<u32>,
}

impl Janitor {
    fn tick(&mut self) {
        self.measure();
        while self.cache.free_returned(|| false) {}
        self.shrink();
        self.tend_lanes();
        if self.period_start.elapsed() >= PERIOD {
            self.period_start = Instant::now();
            // Before the watch, untouched lines make every measure too low.
            if self.cache.is_watching() {
                self.other_bytes = [0, self.other_bytes[0]];
            }
        }
    }

    /// Takes what is not ours from the budget. A measure is too low while memory is charged but not yet touched, which
    /// is why the highest recent one counts.
    fn measure(&mut self) {
        let cache = self.cache;
        let charged_before = cache.budget.charged_bytes();
        let resident_bytes = self.resident.bytes().unwrap_or_else(|error| sys::broken("measure the process", &error));
        let charged_bytes = charged_before.max(cache.budget.charged_bytes());
        self.other_bytes[0] = self.other_bytes[0].max(resident_bytes.saturating_sub(charged_bytes));
        let (other_bytes, budget_bytes) = (self.other_bytes[0].max(self.other_bytes[1]), cache.config.budget_bytes);
        cache.other_bytes.store(other_bytes, Relaxed);
        cache.budget.set_capacity(budget_bytes.saturating_sub(other_bytes + slack_bytes(budget_bytes)));
    }

    /// Evicts until the charge fits again, after the rest of the process has grown.
    fn shrink(&self) {
        let cache = self.cache;
        while cache.budget.charged_bytes() > cache.budget.capacity_bytes() && cache.free_some(Need::Demand, 0) {}
    }

    fn tend_lanes(&mut self) {
        for (index, lane) in self.cache.lanes.iter().enumerate() {
            if index == self.quiet_ticks.len() {
                self.quiet_ticks.push(0);
            }
            let quiet_ticks = &mut self.quiet_ticks[index];
            *quiet_ticks = if lane.take_was_polled() || !lane.is_busy() { 0 } else { *quiet_ticks + 1 };
            if *quiet_ticks >= if lane.is_writing() { 1 } else { READ_TICKS } {
                lane.tend();
                lane.take_was_polled();
            }
        }
    }
}
