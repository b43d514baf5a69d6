//! Bytes on their way between a buffer and their home.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Class, Gather, Home, Lane, Op, Slab, Ticket};

use super::{copy, narrow, overflow, span, zero};
use crate::counters::Counters;
use crate::governing::footprint;

/// Requests in flight. Dropping it waits for them, so it must be dropped before the memory that they use.
///
/// Its reads are for bytes that the program may never need, so they may fail. **Whoever has waited for one must ask
/// [`Self::has_failed`] before the loop may see the bytes.**
pub(crate) struct Transfer {
    pub cache: &'static Cache,
    counters: &'static Counters,
    tickets: Vec<Ticket>,
    /// Drains that wait for a repair, and no longer use its memory. The oldest comes first.
    held: VecDeque<Ticket>,
    /// It is set before the ticket is done.
    has_failed: Arc<AtomicBool>,
    needed: Option<Slab>,
}

/// A line's home, once it has stopped moving.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Settled {
    /// It is to be used in place.
    Mapped,
    Lenders {
        slab: Slab,
        offset: u32,
    },
    Zero,
}

/// How often to look again for the home of a line that is moving. Other threads can keep it moving for ever, so after
/// that it is used in place, which is always right.
pub(crate) const MAX_TRIES: usize = 3;

#[inline]
pub(crate) fn settled(cache: &Cache, address: usize) -> Settled {
    cache.object_at(address).into_iter().for_each(|object| cache.admit_reader(object));
    settled_for_writing(cache, address)
}

#[inline]
pub(crate) fn settled_for_writing(cache: &Cache, address: usize) -> Settled {
    for _ in 0..MAX_TRIES {
        match cache.home(address) {
            Home::Mapped => break,
            Home::Lenders { slab, offset } => return Settled::Lenders { slab, offset },
            Home::Zero => return Settled::Zero,
            Home::Unsettled => cache.pager.settle(address),
        }
    }
    Settled::Mapped
}

/// Whether `bytes` from `address` on lie in two lines, and so perhaps in two homes.
pub(crate) fn straddles(address: usize, bytes: usize) -> bool {
    address % LINE_BYTES + bytes > LINE_BYTES
}

fn by_line(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let starts = std::iter::successors(Some(range.start), |start| Some((start + 1).next_multiple_of(LINE_BYTES)));
    starts
        .take_while(move |&start| start < range.end)
        .map(move |start| start..(start + 1).next_multiple_of(LINE_BYTES).min(range.end))
}

impl Transfer {
    pub fn new(cache: &'static Cache, counters: &'static Counters) -> Self {
        Self { cache, counters, tickets: Vec::new(), held: VecDeque::new(), has_failed: Arc::default(), needed: None }
    }

    /// The loop is at an access to `address`. So until the next wait, a failed read from its slab ends the job.
    pub fn need(&mut self, address: usize) {
        self.needed = self.cache.place(address).map(|(slab, _)| slab);
    }

    /// Whether a read has left garbage in its memory, since the last call of `forget_failure`.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    pub fn forget_failure(&mut self) {
        self.has_failed.store(false, Relaxed);
    }

    /// Queues a read of `bytes`.
    ///
    /// # Safety
    ///
    /// The memory of `op` must be left alone until `wait`.
    pub unsafe fn read(&mut self, slab: Slab, class: Class, op: Op, bytes: usize) {
        self.counters.fetched(bytes);
        // SAFETY: the caller vouches for the memory of `op`.
        unsafe { footprint::note_request(slab, &op) };
        let lane = self.cache.lane();
        // SAFETY: the caller's.
        self.tickets.push(unsafe {
            if self.needed == Some(slab) {
                lane.read(slab, class, op)
            } else {
                lane.read_ahead(slab, class, op, &self.has_failed)
            }
        });
    }

    /// Queues a round of gathers, of elements `width` bytes wide.
    ///
    /// # Safety
    ///
    /// Their memory must be left alone until `wait`.
    pub unsafe fn gather(&mut self, width: usize, mut gathers: Vec<Gather>) {
        self.counters.fetched(gathers.iter().map(|gather| gather.into.len()).sum());
        // SAFETY: the caller vouches for their memory.
        unsafe { footprint::note_gathers(&gathers) };
        let needed: Vec<_> = gathers.extract_if(.., |gather| Some(gather.slab) == self.needed).collect();
        for (gathers, has_failed) in [(needed, None), (gathers, Some(&self.has_failed))] {
            if !gathers.is_empty() {
                // SAFETY: the caller's.
                self.tickets.push(unsafe { self.cache.lane().gather(narrow(width), &gathers, has_failed) });
            }
        }
    }

    /// Queues a write of `bytes` to `lines`. False if one of them is no longer at home on the lenders.
    ///
    /// # Safety
    ///
    /// The memory of `op` must be left alone until `wait`.
    #[must_use]
    pub unsafe fn write(&mut self, slab: Slab, lines: &[usize], op: Op, bytes: usize) -> bool {
        // SAFETY: the caller vouches for the memory of `op`.
        unsafe { footprint::note_request(slab, &op) };
        // SAFETY: the caller's.
        let Some(ticket) = (unsafe { self.cache.pager.drain(self.lane(), slab, lines, op) }) else { return false };
        self.counters.wrote(bytes);
        self.tickets.push(ticket);
        true
    }

    /// Fills `into` with far bytes, from whichever homes they have. True if some came from a mapped line: that can be
    /// written without its version moving.
    ///
    /// # Safety
    ///
    /// `into` must have room for them, and be left alone until `wait`.
    #[must_use]
    pub unsafe fn fetch(&mut self, far: Range<usize>, into: usize, class: Class) -> bool {
        let mut unversioned = false;
        for part in by_line(far.clone()) {
            let (into, bytes) = (into + (part.start - far.start), part.len());
            // SAFETY: the caller's; and any far address may be read.
            unsafe {
                match settled(self.cache, part.start) {
                    Settled::Zero => zero(into, bytes),
                    Settled::Lenders { slab, offset } => {
                        self.read(slab, class, Op::Read { offset, into: span(into, bytes) }, bytes);
                    }
                    Settled::Mapped => {
                        copy(part.start, into, bytes);
                        unversioned = true;
                    }
                }
            }
        }
        unversioned
    }

    /// Stores the bytes at `from` to their far addresses, in whichever homes they have.
    ///
    /// # Safety
    ///
    /// The program must have stored them, and `from` be left alone until `wait`.
    pub unsafe fn drain(&mut self, far: Range<usize>, from: usize) {
        for part in by_line(far.clone()) {
            let (from, bytes) = (from + (part.start - far.start), part.len());
            let op = |offset| Op::Write { offset, from: span(from, bytes) };
            // SAFETY: the caller's.
            unsafe {
                if !self.drain_to_lenders(part.start, bytes, op) {
                    copy(from, part.start, bytes);
                }
            }
        }
    }

    /// Queues a write that starts at `address` and stays in its line. False if the line is mapped: the caller then
    /// stores in place.
    ///
    /// # Safety
    ///
    /// As for `write`.
    #[must_use]
    pub unsafe fn drain_to_lenders(&mut self, address: usize, bytes: usize, op: impl Fn(u32) -> Op) -> bool {
        let cache = self.cache;
        for _ in (0..MAX_TRIES).take_while(|_| settled_for_writing(cache, address) != Settled::Mapped) {
            // Memory that nobody has allocated has no home, and nothing to remember.
            let Some((slab, offset)) = self.cache.place(address) else { return true };
            // SAFETY: the caller's.
            if unsafe { self.write(slab, &[address], op(offset), bytes) } {
                return true;
            }
        }
        false
    }

    /// The lane for its drains. That is this thread's, unless they have to follow held ones: those of another lane would be waited for.
    pub fn lane(&self) -> &'static Lane {
        self.held.back().and_then(|ticket| ticket.lane()).unwrap_or_else(|| self.cache.lane())
    }

    /// How many reads and drains it has begun since it last waited.
    pub fn requests(&self) -> usize {
        self.tickets.len()
    }

    pub fn is_done(&self) -> bool {
        self.tickets.iter().chain(&self.held).all(|ticket| ticket.is_done())
    }

    /// Waits until its memory may be used again. Drains that wait for a repair are [moved](overflow), and may outlast this call.
    pub fn wait_for_memory(&mut self) {
        while self.held.pop_front_if(|ticket| ticket.is_done()).is_some() {}
        if !self.tickets.iter().all(|ticket| ticket.is_done()) {
            let (began, cache) = (Instant::now(), self.cache);
            for &ticket in &self.tickets {
                if !ticket.wait_unless(|| overflow::take_in(cache, ticket)) {
                    self.held.push_back(ticket);
                }
            }
            self.counters.stalled(began.elapsed());
        }
        self.tickets.clear();
        self.needed = None;
    }

    /// Leaves the drains that have outlasted [`Self::wait_for_memory`] to `other`, whose waits then cover them.
    pub fn leave_held_to(&mut self, other: &mut Self) {
        while other.held.pop_front_if(|ticket| ticket.is_done()).is_some() {}
        other.held.append(&mut self.held);
    }

    pub fn wait(&mut self) {
        self.wait_timed();
    }

    /// Waits, and says how long that took.
    pub fn wait_timed(&mut self) -> Duration {
        let mut took = Duration::ZERO;
        if !self.is_done() {
            let began = Instant::now();
            self.tickets.iter().chain(&self.held).for_each(|ticket| ticket.wait());
            took = began.elapsed();
            self.counters.stalled(took);
        }
        self.tickets.clear();
        self.held.clear();
        self.needed = None;
        took
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_split_at_lines() {
        let parts: Vec<_> = by_line(LINE_BYTES - 3..2 * LINE_BYTES + 1).collect();
        assert_eq!(parts, [LINE_BYTES - 3..LINE_BYTES, LINE_BYTES..2 * LINE_BYTES, 2 * LINE_BYTES..2 * LINE_BYTES + 1]);
        assert_eq!(by_line(0..LINE_BYTES).count(), 1);
        assert_eq!(by_line(5..5).count(), 0);
    }
}
