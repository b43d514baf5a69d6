//! How long a worker's turns are, and how long it polls, on a link of a given speed.
//!
//! A turn is not interrupted, so it is what a demand read may have to wait for. Long turns save system calls. On a slow
//! link those are cheap beside the bytes, and turns are cut by the time that they take on it. A prefetch's turn is then
//! only a part of the usual demand read, so that prefetches add less to a demand read's wait than its like do.

use std::time::Duration;

use farside_wire::Class;

use crate::scheduler::Queue;

/// The work in one turn, in bytes copied.
const TURN_BYTES: usize = 128 << 10;
const TURNS_PER_SECOND_ON_LINK: u64 = 4000;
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
    link_turn_bytes: usize,
    /// A moving average.
    demand_read_bytes: usize,
    pub poll_after_request: Duration,
}

impl Tempo {
    pub fn new(link_bytes_per_s: Option<u64>) -> Self {
        let bytes_per_s = link_bytes_per_s.unwrap_or(u64::MAX);
        Self {
            link_turn_bytes: usize::try_from(bytes_per_s / TURNS_PER_SECOND_ON_LINK).unwrap_or(TURN_BYTES),
            demand_read_bytes: MIN_TURN_BYTES,
            poll_after_request: if bytes_per_s < MIN_POLLED_BYTES_PER_S { Duration::ZERO } else { Duration::from_micros(farside_wire::knob!("L_POLL", 400) as u64) },
        }
    }

    pub fn handle_demand_read(&mut self, bytes: usize) {
        self.demand_read_bytes = (7 * self.demand_read_bytes + bytes) / 8;
    }

    pub fn turn_bytes(&self, queue: Queue) -> usize {
        if matches!(queue, Queue::Data(_, Class::WriteBack | Class::Prefetch)) && self.link_turn_bytes >= TURN_BYTES { return farside_wire::knob!("L_TURN", 128) << 10; }
        let least_bytes = match queue {
            Queue::Data(_, Class::Prefetch) => self.demand_read_bytes / PREFETCH_TURNS_PER_DEMAND_READ,
            _ => MIN_TURN_BYTES,
        };
        let bytes = self.link_turn_bytes.clamp(least_bytes.clamp(MIN_PREFETCH_TURN_BYTES, MIN_TURN_BYTES), TURN_BYTES);
        if matches!(queue, Queue::Pull(_)) { TURN_BYTES.min(TURNS_PER_PULL_TURN * bytes) } else { bytes }
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::JobId;

    use super::*;

    #[test]
    fn only_a_slow_link_shortens_turns() {
        let turns = |link| {
            let mut tempo = Tempo::new(link);
            (0..100).for_each(|_| tempo.handle_demand_read(4096));
            Class::ALL.map(|class| tempo.turn_bytes(Queue::Data(JobId(1), class)))
        };
        assert_eq!(turns(None), [TURN_BYTES; 3]);
        assert_eq!(turns(Some(1 << 30)), [TURN_BYTES; 3]);
        assert_eq!(turns(Some(1 << 20)), [MIN_TURN_BYTES, MIN_TURN_BYTES, 1024]);
    }
}
