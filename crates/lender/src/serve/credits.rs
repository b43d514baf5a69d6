//! How many bytes each connection may have in flight. There is no clock here: the caller tells the time.
//!
//! A worker has one budget, split equally between the jobs that are using it, and a job's share equally between its
//! busy connections. The budget shrinks while requests wait longer than a target, and grows back when they do not. So
//! a job that wants ever more prefetches gets no more: they wait in the job, where they delay nobody.

use std::time::Duration;

use farside_wire::{Class, JobId};
use rustc_hash::FxHashMap;

/// How often the budget is adjusted, and the users are counted. A period lasts as long as requests wait, up to a limit:
/// in a shorter one most users would not be served, and so not counted.
const PERIOD: Duration = Duration::from_millis(10);
const LONGEST_PERIOD: Duration = Duration::from_secs(1);
/// The longest wait in the queue that is no reason to shrink.
const TARGET_DELAY: Duration = Duration::from_millis(5);
const MIN_BUDGET_BYTES: u32 = 2 << 20;
const MAX_BUDGET_BYTES: u32 = 64 << 20;
/// What a connection's socket buffers can hold at best.
const MAX_CREDIT_BYTES: u32 = 8 << 20;

/// Remembers, for one connection, the period in which it was last counted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mark(u64);

/// A job's busy connections.
#[derive(Clone, Copy, Debug, Default)]
struct Users {
    this_period: u32,
    last_period: u32,
}

/// One worker's credits.
#[derive(Debug)]
pub struct Credits {
    budget_bytes: u32,
    period: u64,
    period_ends: Duration,
    worst_delay: Duration,
    /// By class.
    recent_delays: [Duration; 3],
    jobs: FxHashMap<JobId, Users>,
}

impl Default for Credits {
    fn default() -> Self {
        let (period_ends, worst_delay, recent_delays, jobs) = Default::default();
        Self { budget_bytes: MAX_BUDGET_BYTES, period: 1, period_ends, worst_delay, recent_delays, jobs }
    }
}

impl Credits {
    /// Notes how long a request waited before its service began.
    pub fn handle_delay(&mut self, class: Class, delay: Duration) {
        self.worst_delay = self.worst_delay.max(delay);
        let recent = &mut self.recent_delays[class as usize];
        *recent = (*recent * 7 + delay) / 8;
    }

    /// Lets time pass. `now` counts from any fixed moment.
    pub fn handle_time(&mut self, now: Duration) {
        if now < self.period_ends {
            return;
        }
        let budget = self.budget_bytes;
        let budget = if self.worst_delay > TARGET_DELAY { budget - budget / 4 } else { budget + budget / 4 };
        self.budget_bytes = budget.clamp(MIN_BUDGET_BYTES, MAX_BUDGET_BYTES);
        self.jobs.retain(|_, users| {
            users.last_period = std::mem::take(&mut users.this_period);
            users.last_period > 0
        });
        let length = std::mem::take(&mut self.worst_delay).clamp(PERIOD, LONGEST_PERIOD);
        (self.period, self.period_ends) = (self.period + 1, now + length);
    }

    /// The credit to send with a reply on the connection that `mark` belongs to.
    pub fn grant(&mut self, job: JobId, mark: &mut Mark) -> u32 {
        let users = self.jobs.entry(job).or_default();
        if std::mem::replace(&mut mark.0, self.period) != self.period {
            users.this_period += 1;
        }
        let connections = users.this_period.max(users.last_period);
        let jobs = u32::try_from(self.jobs.len()).unwrap_or(u32::MAX);
        (self.budget_bytes / jobs / connections).min(MAX_CREDIT_BYTES)
    }

    /// Whether only this job has lately had replies.
    pub fn is_alone(&self, job: JobId) -> bool {
        self.jobs.len() == 1 && self.jobs.contains_key(&job)
    }

    /// How long a class's requests have lately waited, for clients that can choose between lenders.
    pub fn delay_us(&self, class: Class) -> u16 {
        u16::try_from(self.recent_delays[class as usize].as_micros()).unwrap_or(u16::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jobs_get_equal_shares_that_shrink_with_delay_and_recover() {
        let mut credits = Credits::default();
        let (mut modest, mut greedy) = (Mark::default(), [Mark::default(); 16]);
        let mut now = Duration::ZERO;
        let mut run = |delay| {
            let mut shares = (0, 0);
            for _ in 0..30 {
                now += PERIOD;
                credits.handle_time(now);
                credits.handle_delay(Class::Prefetch, delay);
                let greedy = greedy.iter_mut().map(|mark| credits.grant(JobId(2), mark)).sum();
                shares = (credits.grant(JobId(1), &mut modest), greedy);
            }
            shares
        };
        assert_eq!(run(2 * TARGET_DELAY), (MIN_BUDGET_BYTES / 2, MIN_BUDGET_BYTES / 2));
        assert_eq!(run(Duration::ZERO), (MAX_CREDIT_BYTES, MAX_BUDGET_BYTES / 2));
    }
}
