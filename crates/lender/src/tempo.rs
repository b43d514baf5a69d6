//! How long a worker's turns are, and how long it polls, on a link of a given speed.
//!
//! A turn is not interrupted, so it is what a demand read may have to wait for. Long turns save system calls. On a slow
//! link those are cheap beside the bytes, and turns are cut by the time that they take on it.

use std::time::Duration;

use farside_wire::Class;

use crate::scheduler::Queue;

/// The work in one turn, in bytes copied.
const TURN_BYTES: usize = 128 << 10;
const TURNS_PER_SECOND_ON_LINK: u64 = 4000;
/// A few pages, so that a fault's read is served in one turn.
const MIN_TURN_BYTES: usize = 16 << 10;
/// Less than a packet: nobody is waiting for a prefetch, and a demand read must not wait for one either.
const MIN_PREFETCH_TURN_BYTES: usize = 1 << 10;
const POLL_AFTER_REQUEST: Duration = Duration::from_millis(4);
/// Below this a page takes longer on the link than a thread does to wake, so polling gains little.
const MIN_POLLED_BYTES_PER_S: u64 = 64 << 20;

pub(crate) struct Tempo {
    link_turn_bytes: usize,
    pub poll_after_request: Duration,
}

impl Tempo {
    pub fn new(link_bytes_per_s: Option<u64>) -> Self {
        let bytes_per_s = link_bytes_per_s.unwrap_or(u64::MAX);
        Self {
            link_turn_bytes: usize::try_from(bytes_per_s / TURNS_PER_SECOND_ON_LINK).unwrap_or(TURN_BYTES),
            poll_after_request: if bytes_per_s < MIN_POLLED_BYTES_PER_S { Duration::ZERO } else { POLL_AFTER_REQUEST },
        }
    }

    pub fn turn_bytes(&self, queue: Queue) -> usize {
        let is_prefetch = matches!(queue, Queue::Data(_, Class::Prefetch));
        self.link_turn_bytes.clamp(if is_prefetch { MIN_PREFETCH_TURN_BYTES } else { MIN_TURN_BYTES }, TURN_BYTES)
    }
}
