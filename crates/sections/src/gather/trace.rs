//! The lines that a gather's accesses will want, in the order in which they will want them.
//!
//! Compiled code keeps a cursor in the trace, and an access hits if its line is at the cursor or just after it. So a
//! hot loop reads memory in order, where a hash table would cost it a cache miss for each access. This file merges the
//! runahead slice's rounds into that order, and finds the place again when the loop strays from what its slice did.
//!
//! Until a trace is *sealed* its entries may not have arrived, and its cursor is parked where it matches nothing.

use farside_abi::{Order, TRACE_AHEAD, TraceHead, Traced};

use crate::buffers::span;

/// How far from the cursor a line is looked for.
const NEAR_ENTRIES: usize = 8;
/// The same, once the loop is known to have strayed.
const FAR_ENTRIES: usize = 64;
/// A straggler costs the loop a call, which is as much as moving so many entries.
const STRAGGLER_ENTRIES: usize = 12;
static PARKING: [Traced; 2] = [Traced::VACANT; 2];

pub(crate) struct Trace {
    head: *mut TraceHead,
    capacity: usize,
    /// The entries that have been requested, and those of the first round that had any.
    requested: usize,
    first_round: usize,
    is_sealed: bool,
    /// The entries of later rounds, in order, if they were too few to be worth moving the first round's for; and the
    /// first of them that the loop has not passed.
    stragglers: Vec<(Order, Traced)>,
    next_straggler: usize,
}

impl Trace {
    /// The memory that a trace of up to `capacity` lines needs.
    pub fn bytes_for(capacity: usize) -> usize {
        (Self::orders_offset(capacity) + capacity * size_of::<Order>()).next_multiple_of(64)
    }

    fn orders_offset(capacity: usize) -> usize {
        size_of::<TraceHead>() + (capacity + TRACE_AHEAD + 1) * size_of::<Traced>()
    }

    /// # Safety
    ///
    /// The trace must own `bytes_for(capacity)` at `address`, which are initialised and aligned to eight.
    pub unsafe fn new(address: usize, capacity: usize) -> Self {
        let head = address as *mut TraceHead;
        let (requested, first_round, is_sealed, stragglers, next_straggler) = Default::default();
        let mut trace = Self { head, capacity, requested, first_round, is_sealed, stragglers, next_straggler };
        trace.head().orders = (address + Self::orders_offset(capacity)) as *mut Order;
        trace.head().before_first = Traced::VACANT;
        trace.clear();
        trace
    }

    pub fn address(&self) -> usize {
        self.head as usize
    }

    #[inline]
    fn head(&mut self) -> &mut TraceHead {
        // SAFETY: the trace owns it, and compiled code is not running.
        unsafe { &mut *self.head }
    }

    #[inline]
    pub fn len(&self) -> usize {
        // SAFETY: as above.
        unsafe { (*self.head).len }
    }

    #[inline]
    fn first(&self) -> *mut Traced {
        self.head.wrapping_add(1).cast()
    }

    /// Its entries, with one more for the end, and their orders.
    #[inline]
    fn parts(&mut self) -> (&mut [Traced], &mut [Order]) {
        let (len, orders) = (self.len(), self.head().orders);
        // SAFETY: as above, and `len` is at most the capacity.
        unsafe { (&mut *span(self.first() as usize, len + 1), &mut *span(orders as usize, len)) }
    }

    pub fn entries(&self) -> &[Traced] {
        // SAFETY: as above.
        unsafe { &*span(self.first() as usize, self.len()) }
    }

    pub fn clear(&mut self) {
        let head = self.head();
        (head.cursor, head.len, head.room) = (PARKING.as_ptr(), 0, 0);
        (self.requested, self.first_round, self.is_sealed, self.next_straggler) = (0, 0, false, 0);
        self.stragglers.clear();
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// Lets the slice append lines in `lines` by itself, until there are `room` entries.
    pub fn open(&mut self, lines: &std::ops::Range<usize>, room: usize) {
        let (room, head) = (room.min(self.capacity), self.head());
        (head.low, head.span, head.room) = (lines.start, lines.len(), room);
    }

    /// The entries that have not been requested yet.
    pub fn unrequested(&self) -> usize {
        self.len() - self.requested
    }

    pub fn last(&mut self) -> Option<Traced> {
        self.len().checked_sub(1).map(|last| self.parts().0[last])
    }

    /// There is room, and it is not sealed.
    pub fn push(&mut self, traced: Traced, order: Order) {
        let len = self.len();
        assert!(len < self.capacity && !self.is_sealed, "a gather wants no more than it has room for");
        self.head().len += 1;
        let (entries, orders) = self.parts();
        (entries[len], orders[len]) = (traced, order);
    }

    /// Ends a round. The caller gives each of the entries that it has added a place, unless it has one.
    pub fn take_round(&mut self) -> &mut [Traced] {
        let round = self.requested..self.len();
        self.requested = round.end;
        if round.start == 0 {
            self.first_round = round.end;
        }
        self.head().room = 0;
        &mut self.parts().0[round]
    }

    /// Puts what was requested in program order, and lets the real loop at it. It has all arrived.
    pub fn seal(&mut self) {
        if std::mem::replace(&mut self.is_sealed, true) {
            return;
        }
        (self.head().len, self.head().room) = (self.requested, 0);
        let (mut later, rounds) = (std::mem::take(&mut self.stragglers), self.first_round..self.requested);
        let (entries, orders) = self.parts();
        later.extend(rounds.map(|entry| (orders[entry], entries[entry])));
        // Each round is in order already, which this sort notices.
        later.sort_by_key(|&(order, _)| order);
        if later.len() * STRAGGLER_ENTRIES <= self.first_round {
            (self.head().len, self.requested, self.stragglers) = (self.first_round, self.first_round, later);
        } else {
            self.merge(&later);
        }
        *self.parts().0.last_mut().expect("there is one for the end") = Traced::VACANT;
        self.head().cursor = self.first().wrapping_sub(1);
    }

    fn merge(&mut self, later: &[(Order, Traced)]) {
        let mut earlier = self.first_round;
        let (entries, orders) = self.parts();
        for (before, &(order, traced)) in later.iter().enumerate().rev() {
            while earlier > 0 && orders[earlier - 1] > order {
                (entries[earlier + before], orders[earlier + before]) = (entries[earlier - 1], orders[earlier - 1]);
                earlier -= 1;
            }
            (entries[earlier + before], orders[earlier + before]) = (traced, order);
        }
    }

    /// The start of the iteration that wanted an entry.
    pub fn order_of(&mut self, entry: usize) -> Order {
        self.parts().1.get(entry).map_or(Order::default(), |order| Order(order.0 & !u32::from(u16::MAX)))
    }

    /// The place of a line among the first stragglers from `order` on.
    #[inline]
    pub fn find_straggler(&mut self, line: usize, order: Order) -> Option<usize> {
        let passed = self.stragglers[self.next_straggler..].iter().take_while(|&&(other, _)| other < order).count();
        self.next_straggler += passed;
        let mut near = self.stragglers[self.next_straggler..].iter().take(NEAR_ENTRIES);
        near.find(|(_, traced)| traced.line == line).map(|(_, traced)| traced.place)
    }

    /// Finds the place of a line for the real loop, which is in the iteration of `order`.
    #[inline]
    pub fn find(&mut self, line: usize, order: Order) -> Option<usize> {
        self.find_straggler(line, order).or_else(|| self.search(line, order))
    }

    fn search(&mut self, line: usize, order: Order) -> Option<usize> {
        if !self.is_sealed || self.len() == 0 {
            return None;
        }
        let (len, first) = (self.len(), self.first());
        let cursor = self.head().cursor.addr().saturating_sub(first.addr()) / size_of::<Traced>();
        let (entries, orders) = self.parts();
        let search = |from: usize, reach: usize| {
            let mut near = (from..(from + reach).min(len)).chain((from.saturating_sub(NEAR_ENTRIES)..from).rev());
            near.find(|&entry| entries[entry].line == line)
        };
        let iteration_of = |entry: usize| orders.get(entry).map_or(usize::MAX, |other| other.iteration());
        let iteration = order.iteration();
        let is_in_step = iteration_of(cursor) <= iteration && iteration <= iteration_of(cursor + 1).saturating_add(1);
        let found = match search(cursor, NEAR_ENTRIES) {
            Some(entry) if iteration_of(entry) <= iteration + 1 => Some(entry),
            None if is_in_step && iteration_of(cursor + NEAR_ENTRIES) > iteration => return None,
            _ => search(orders.partition_point(|&other| other < order), FAR_ENTRIES),
        }?;
        let place = entries[found].place;
        self.head().cursor = first.wrapping_add(found);
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use farside_abi::FAR_BASE;

    use super::*;

    #[test]
    fn later_rounds_fall_into_their_iterations() {
        let mut memory = vec![0u64; Trace::bytes_for(400) / 8];
        // SAFETY: `memory` outlives the trace.
        let mut trace = unsafe { Trace::new(memory.as_mut_ptr() as usize, 400) };
        let line = |iteration: u16, round: u16| FAR_BASE + usize::from(10 * iteration + round + 1);
        // Iteration `i` follows a chain of `i % 3 + 1` lines, one more in each round.
        for round in 0..3 {
            for iteration in (0..100).filter(|iteration| iteration % 3 >= round) {
                trace.push(Traced { line: line(iteration, round), place: 0 }, Order::of(iteration));
            }
            trace.take_round().iter_mut().for_each(|traced| traced.place = traced.line + 7);
        }
        assert_eq!(trace.find(line(0, 0), Order::of(0)), None);
        trace.seal();
        let chains = (0..100).flat_map(|iteration| (0..=iteration % 3).map(move |round| line(iteration, round)));
        assert!(trace.parts().0.iter().map(|entry| entry.line).eq(chains.chain([Traced::VACANT.line])));
        assert_eq!(trace.find(line(80, 2), Order::of(80)), Some(line(80, 2) + 7));
        assert_eq!(trace.find(line(4, 1), Order::of(4)), Some(line(4, 1) + 7));
        assert_eq!(trace.find(line(4, 2), Order::of(4)), None);
    }

    #[test]
    fn a_few_stragglers_are_found_beside_the_trace() {
        let mut memory = vec![0u64; Trace::bytes_for(400) / 8];
        // SAFETY: `memory` outlives the trace.
        let mut trace = unsafe { Trace::new(memory.as_mut_ptr() as usize, 400) };
        for (round, step) in [(1, 1), (1000, 25)] {
            for iteration in (0..300).step_by(step) {
                let line = FAR_BASE + round + usize::from(iteration);
                trace.push(Traced { line, place: line + 7 }, Order::of(iteration));
            }
            trace.take_round();
        }
        trace.seal();
        assert_eq!((trace.len(), trace.unrequested()), (300, 0));
        assert_eq!(trace.find(FAR_BASE + 1275, Order::of(275)), Some(FAR_BASE + 1282));
        assert_eq!(trace.find(FAR_BASE + 277, Order::of(276)), Some(FAR_BASE + 284));
    }
}
