//! Scatters: random stores that nothing in the nest reads. They are logged, and nothing is fetched.

use farside_abi::ATOMIC_STORE;

use super::loan::{Array, Loan};
use super::outbox::{Element, Outbox};
use super::transfer::straddles;
use super::{Ask, Buffers, Served};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

/// Enough for a few thousand elements to each lender.
const MOST_ELEMENTS: usize = 32 << 10;
const MOST_LOG_BYTES: usize = 1 << 20;

pub(super) struct Scatter {
    outbox: Outbox,
    width: usize,
    addresses: Array<usize>,
    len: usize,
    log: Loan,
}

impl Scatter {
    pub fn new(job: &Job, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let width = ports.first()?.width();
        if width == 0 || ports.iter().any(|port| port.width() != width) {
            return None;
        }
        let capacity =
            (job.thread_share_bytes() / 8 / (2 * width + 40)).min(MOST_LOG_BYTES / width).clamp(64, MOST_ELEMENTS);
        tally.set_line(width);
        let (mut outbox, log) = (Outbox::new(job, capacity, width, None, tally)?, Loan::new(job, capacity * width)?);
        outbox.takes_turns = ports.iter().any(|port| port.access.stores == ATOMIC_STORE);
        Some(Self { outbox, width, addresses: Array::new(job, capacity)?, len: 0, log })
    }

    fn send(&mut self) {
        let (log, width) = (self.log.address(), self.width);
        let elements = self.addresses[..self.len]
            .iter()
            .enumerate()
            .map(|(place, &address)| Element { address, data: log + place * width });
        // SAFETY: the log holds at most `capacity` of the program's stores.
        unsafe { self.outbox.send(elements) };
        self.len = 0;
    }
}

impl Buffers for Scatter {
    fn access(&mut self, &Ask { address, .. }: &Ask) -> Served {
        if straddles(address, self.width) {
            return Served::Refused;
        }
        if self.len == self.addresses.len() {
            self.send();
        }
        self.addresses[self.len] = address;
        self.len += 1;
        Served::At(self.log.address() + (self.len - 1) * self.width)
    }

    fn release(&mut self) {
        if self.len > 0 {
            self.send();
        }
        self.outbox.wait();
    }

    fn clear(&mut self) {
        self.release();
    }
}
