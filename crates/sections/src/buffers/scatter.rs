//! Scatters: random stores that nothing in the nest reads. They are [logged](super::log), and nothing is fetched.

use farside_abi::ATOMIC_STORE;

use super::log::Log;
use super::outbox::Outbox;
use super::{Ask, Buffers, Served};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

/// Enough for a few thousand elements to each lender.
const MOST_ELEMENTS: usize = 32 << 10;
const MOST_LOG_BYTES: usize = 1 << 20;

pub(super) struct Scatter {
    outbox: Outbox,
    log: Log,
}

impl Scatter {
    pub fn new(job: &Job, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let width = Log::width_of(ports)?;
        let capacity =
            (job.thread_share_bytes() / 8 / (2 * width + 40)).min(MOST_LOG_BYTES / width).clamp(64, MOST_ELEMENTS);
        tally.set_line(width);
        let mut outbox = Outbox::new(job, capacity, width, None, tally)?;
        outbox.takes_turns = ports.iter().any(|port| port.access.stores == ATOMIC_STORE);
        Some(Self { outbox, log: Log::new(job, ports, capacity)? })
    }

    fn send(&mut self) {
        let stores = self.log.take();
        if stores.len() > 0 {
            // SAFETY: the log holds at most `capacity` of the program's stores.
            unsafe { self.outbox.send(stores) };
        }
    }
}

impl Buffers for Scatter {
    fn access(&mut self, ask: &Ask) -> Served {
        if self.log.is_full() {
            self.send();
        }
        self.log.push(ask.address, &ask.object).map_or(Served::Refused, Served::At)
    }

    fn release(&mut self) {
        self.send();
        self.outbox.wait();
    }

    fn clear(&mut self) {
        self.release();
        self.log.close();
    }
}
