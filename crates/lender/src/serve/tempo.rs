//! How long a worker's turns are, and how long it polls, on a link of a given speed.
//!
//! A turn is not interrupted, so it is what a demand read may have to wait for. Long turns save system calls. On a slow
//! link those are cheap beside the bytes, and turns are cut by the time that they take on it. A prefetch's turn is then
//! only a part of the usual demand read, so that prefetches add less to a demand read's wait than its like do.
//!
//! But each turn costs a wake-up. A worker that has to queue for a core makes its turns as long as that wait, which a demand read
//! suffers anyway. Otherwise it would need the most of the processor just when there is least.

use std::time::{Duration, Instant};

use farside_wire::Class;

use crate::serve::scheduler::Queue;

/// The work in one turn, in bytes copied.
const TURN_BYTES: usize = 128 << 10;
/// A write's turn while nobody is likely to wait for it. It takes in a whole send of its job, and passes that on with one call.
const BULK_TURN_BYTES: usize = 4 * TURN_BYTES;
/// That is so once no demand read has come for this long.
const BULK_AFTER: Duration = Duration::from_millis(100);
const TURN_ON_LINK: Duration = Duration::from_micros(250);
/// A few pages, so that a fault's read is served in one turn.
const MIN_TURN_BYTES: usize = 16 << 10;
const PREFETCH_TURNS_PER_DEMAND_READ: usize = 4;
const MIN_PREFETCH_TURN_BYTES: usize = 512;
/// A pull's turn is as long as this many. The job's own reads would otherwise take half the link that it is to relieve.
const TURNS_PER_PULL_TURN: usize = 4;
/// Longer than the gaps between a busy job's rounds, and short enough that a lender with little to do mostly sleeps.
const POLL_AFTER_REQUEST: Duration = Duration::from_micros(400);
/// Below this a page takes longer on the link than a thread does to wake, so polling gains little.
const MIN_POLLED_BYTES_PER_S: u64 = 64 << 20;

pub(crate) struct Tempo {
    link_bytes_per_s: u64,
    /// Moving averages.
    demand_read_bytes: usize,
    overslept: Duration,
    demand_read_at: Option<Instant>,
    pub poll_after_request: Duration,
}

impl Tempo {
    pub fn new(link_bytes_per_s: Option<u64>) -> Self {
        let bytes_per_s = link_bytes_per_s.unwrap_or(u64::MAX);
        Self {
            link_bytes_per_s: bytes_per_s,
            overslept: Duration::ZERO,
            demand_read_at: None,
            demand_read_bytes: MIN_TURN_BYTES,
            poll_after_request: if bytes_per_s < MIN_POLLED_BYTES_PER_S { Duration::ZERO } else { POLL_AFTER_REQUEST },
        }
    }

    pub fn handle_demand_read(&mut self, bytes: usize, now: Instant) {
        self.demand_read_at = Some(now);
        self.demand_read_bytes = (7 * self.demand_read_bytes + bytes) / 8;
    }

    /// The worker has woken this much later than it meant to.
    pub fn handle_oversleep(&mut self, time: Duration) {
        self.overslept = (7 * self.overslept + time) / 8;
    }

    /// The length of a write's turn, if it may be a long one. The caller sees to it that no other job is being served.
    pub fn bulk_turn_bytes(&self, now: Instant) -> Option<usize> {
        let is_quiet = self.demand_read_at.is_none_or(|at| now >= at + BULK_AFTER);
        (is_quiet && self.bytes_on_link(TURN_ON_LINK) >= BULK_TURN_BYTES).then_some(BULK_TURN_BYTES)
    }

    fn bytes_on_link(&self, time: Duration) -> usize {
        usize::try_from(u128::from(self.link_bytes_per_s) * time.as_micros()).unwrap_or(usize::MAX) / 1_000_000
    }

    pub fn turn_bytes(&self, queue: Queue) -> usize {
        let least_bytes = match queue {
            Queue::Data(_, Class::Prefetch) => self.demand_read_bytes / PREFETCH_TURNS_PER_DEMAND_READ,
            _ => MIN_TURN_BYTES,
        };
        let least_bytes =
            least_bytes.max(self.bytes_on_link(self.overslept)).clamp(MIN_PREFETCH_TURN_BYTES, MIN_TURN_BYTES);
        let bytes = self.bytes_on_link(TURN_ON_LINK).clamp(least_bytes, TURN_BYTES);
        if matches!(queue, Queue::Pull(_)) { TURN_BYTES.min(TURNS_PER_PULL_TURN * bytes) } else { bytes }
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::JobId;

    use super::*;

    #[test]
    fn a_worker_that_queues_for_its_core_takes_longer_turns_while_that_lasts() {
        let mut tempo = Tempo::new(Some(1_000_000));
        (0..100).for_each(|_| tempo.handle_demand_read(2048, Instant::now()));
        let turn_after = |micros| {
            (0..100).for_each(|_| tempo.handle_oversleep(Duration::from_micros(micros)));
            tempo.turn_bytes(Queue::Data(JobId(1), Class::Prefetch))
        };
        assert_eq!([60, 50_000, 60].map(turn_after), [512, MIN_TURN_BYTES, 512]);
    }

    #[test]
    fn writes_get_long_turns_only_on_a_fast_link_and_between_demand_reads() {
        let (mut tempo, now) = (Tempo::new(None), Instant::now());
        tempo.handle_demand_read(4096, now);
        assert_eq!([now, now + BULK_AFTER].map(|now| tempo.bulk_turn_bytes(now)), [None, Some(BULK_TURN_BYTES)]);
        assert_eq!(Tempo::new(Some(1 << 30)).bulk_turn_bytes(now), None);
    }

    #[test]
    fn only_a_slow_link_shortens_turns() {
        let turns = |link| {
            let mut tempo = Tempo::new(link);
            (0..100).for_each(|_| tempo.handle_demand_read(4096, Instant::now()));
            Class::ALL.map(|class| tempo.turn_bytes(Queue::Data(JobId(1), class)))
        };
        assert_eq!(turns(None), [TURN_BYTES; 3]);
        assert_eq!(turns(Some(1 << 30)), [TURN_BYTES; 3]);
        assert_eq!(turns(Some(1 << 20)), [MIN_TURN_BYTES, MIN_TURN_BYTES, 1024]);
    }
}
