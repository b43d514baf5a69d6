//! Whether a worker without work polls or sleeps.
//!
//! Waking a sleeping thread costs more than a small request does, and the client pays part of it. So on a core of its own
//! a worker polls for a moment after each request that somebody is waiting for. A prefetch is long and has time to spare, and
//! a stream of them would keep the worker polling for ever. On a shared core it never polls, even with yields: the kernel
//! would take the core for busy, and make a lender that has real work queue for another.

use std::time::{Duration, Instant};

use farside_transport::Spinner;
use farside_wire::Class;

use crate::serve::scheduler::Queue;

/// How often a busy worker asks how many times it has been preempted.
const CHECK_PERIOD: Duration = Duration::from_millis(10);
/// Its core is shared if that happens this often. The kernel's own threads come far more rarely.
const SHARED_PREEMPTION_GAP: Duration = Duration::from_millis(2);
/// It then sleeps whenever it is idle, for this long. Lenders that sleep preempt each other less, so one quiet period
/// proves nothing.
const SHARED_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Polling {
    after_request: Duration,
    until: Instant,
    /// It notices a neighbour that runs seldom, but for a whole time slice.
    spinner: Spinner,
    checked_at: Instant,
    preemptions: u32,
    shared_until: Instant,
}

impl Polling {
    pub fn new(after_request: Duration, now: Instant) -> Self {
        Self {
            after_request,
            until: now,
            spinner: Spinner::default(),
            checked_at: now,
            preemptions: 0,
            shared_until: now,
        }
    }

    /// A connection of this queue has had a turn. `preemptions` gives the thread's count so far.
    pub fn handle_turn(&mut self, queue: Queue, now: Instant, preemptions: impl FnOnce() -> u32) {
        if matches!(queue, Queue::Control | Queue::Data(_, Class::Prefetch)) {
            return;
        }
        if now >= self.checked_at + CHECK_PERIOD {
            let count_before = std::mem::replace(&mut self.preemptions, preemptions());
            let period = now - std::mem::replace(&mut self.checked_at, now);
            if SHARED_PREEMPTION_GAP * self.preemptions.wrapping_sub(count_before) >= period {
                self.shared_until = now + SHARED_FOR;
            }
        }
        if now >= self.shared_until {
            self.until = now + self.after_request;
        }
    }

    /// Yields between two polls. False, without a yield, if the worker is to sleep.
    pub fn pause(&mut self, now: Instant) -> bool {
        now < self.until && self.pass_a_moment(now)
    }

    /// The same, for a wait that is shorter than a sleep would be.
    pub fn pass_a_moment(&mut self, now: Instant) -> bool {
        self.spinner.pause(now)
    }
}

/// How often this thread has left its core to another while it could have run. The count wraps.
#[expect(clippy::cast_possible_truncation, reason = "it wraps")]
pub(crate) fn preemptions() -> u32 {
    // SAFETY: all zeros are a valid `rusage`, which the call fills.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nivcsw.cast_unsigned() as u32
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::JobId;

    use super::*;

    #[test]
    fn a_worker_polls_only_while_its_core_is_its_own() {
        let (start, moment) = (Instant::now(), Duration::from_micros(100));
        let mut polling = Polling::new(moment, start);
        let mut polls_after = |ms, preemptions| {
            let now = start + Duration::from_millis(ms);
            polling.handle_turn(Queue::Data(JobId(1), Class::Demand), now, || preemptions);
            polling.until == now + moment
        };
        assert!(polls_after(10, 1));
        assert!(!polls_after(20, 50));
        assert!(!polls_after(500, 50));
        assert!(polls_after(1020, 60));
    }

    #[test]
    fn a_prefetch_neither_begins_nor_ends_a_time_of_polling() {
        let (now, moment) = (Instant::now(), Duration::from_micros(100));
        let mut polling = Polling::new(moment, now);
        let mut polls_after = |class| {
            polling.handle_turn(Queue::Data(JobId(1), class), now, || 0);
            polling.until > now
        };
        assert_eq!([Class::Prefetch, Class::Demand, Class::Prefetch].map(&mut polls_after), [false, true, true]);
    }
}
