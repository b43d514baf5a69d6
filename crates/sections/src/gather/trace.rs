//! A trace: the records that a gather's accesses will want, in the order in which they will want them.
//!
//! Compiled code keeps a cursor in the trace, and an access hits if its record is at the cursor or just after it. So a
//! hot loop reads memory in order, where a hash table would cost it a cache miss for each access. This file merges the
//! slice's rounds into that order, and finds the place again when the loop departs from what its slice did.
//!
//! A merge moves the whole trace. So if later rounds have only a few entries, the *stragglers*, those stay behind the first round's
//! and have a cursor of their own. They are merged only if somebody has to search the trace.
//!
//! Until a trace is *sealed* its records may not have arrived, and its cursor is parked where it matches nothing.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

use farside_abi::{GatherEntry, Order, PAGE_BYTES, TRACE_AHEAD, TraceHead};

use crate::buffers::span;

/// How far from the expected entry a record is looked for: two lines of the processor's cache. A loop may skip that
/// many.
pub(super) const NEAR_ENTRIES: usize = 8;
/// How far a record is looked for from the start of its iteration, once the loop is known to have left the cursor
/// behind.
const FAR_ENTRIES: usize = 64;
static PARKING: [GatherEntry; 2] = [GatherEntry::VACANT; 2];

pub(crate) struct Trace {
    head: *mut TraceHead,
    capacity: usize,
    /// The entries that have been requested, and those of the first round that had any.
    requested: usize,
    first_round: usize,
    is_sealed: bool,
    /// The entries of later rounds, in order, from the sealing until they are merged.
    later: Vec<(Order, GatherEntry)>,
}

impl Trace {
    /// The memory that a trace of up to `capacity` records needs.
    pub fn bytes_for(capacity: usize) -> usize {
        (Self::orders_offset(capacity) + capacity * size_of::<Order>()).next_multiple_of(64)
    }

    fn orders_offset(capacity: usize) -> usize {
        size_of::<TraceHead>() + (capacity + TRACE_AHEAD + 1) * size_of::<GatherEntry>()
    }

    /// # Safety
    ///
    /// The trace must own `bytes_for(capacity)` at `address`, which are initialised and aligned to eight.
    pub unsafe fn new(address: usize, capacity: usize) -> Self {
        let head = address as *mut TraceHead;
        let (requested, first_round, is_sealed, later) = Default::default();
        let mut trace = Self { head, capacity, requested, first_round, is_sealed, later };
        trace.head().orders = (address + Self::orders_offset(capacity)) as *mut Order;
        trace.head().before_first = GatherEntry::VACANT.record;
        trace.clear();
        trace
    }

    pub fn as_ptr(&self) -> *mut TraceHead {
        self.head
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
    fn first(&self) -> *mut GatherEntry {
        self.head.wrapping_add(1).cast()
    }

    /// Its entries, with one more for the end, and their orders.
    #[inline]
    fn parts(&mut self) -> (&mut [GatherEntry], &mut [Order]) {
        let (len, orders) = (self.len(), self.head().orders);
        // SAFETY: as above, and `len` is at most the capacity.
        unsafe { (&mut *span(self.first() as usize, len + 1), &mut *span(orders as usize, len)) }
    }

    /// Its entries, in program order if it is sealed.
    pub fn entries(&mut self) -> &[GatherEntry] {
        self.merge_stragglers();
        // SAFETY: as above.
        unsafe { &*span(self.first() as usize, self.len()) }
    }

    pub fn clear(&mut self) {
        let head = self.head();
        (head.cursor, head.stragglers, head.len, head.room) = (PARKING.as_ptr(), std::ptr::null(), 0, 0);
        self.later.clear();
        (self.requested, self.first_round, self.is_sealed) = (0, 0, false);
    }

    pub fn is_sealed(&self) -> bool {
        self.is_sealed
    }

    /// Lets the slice append records in `records` by itself, until there are `room` entries.
    pub fn open(&mut self, records: &std::ops::Range<usize>, room: usize) {
        let (room, head) = (room.min(self.capacity), self.head());
        (head.low, head.span, head.room) = (records.start, records.len(), room);
    }

    /// The entries that have not been requested yet.
    pub fn unrequested(&self) -> usize {
        self.len() - self.requested
    }

    /// Whether its last entry is a want of this record, by the iteration at `order`.
    pub fn has_just_wanted(&mut self, record: usize, order: Order) -> bool {
        let Some(last) = self.len().checked_sub(1) else { return false };
        let (entries, orders) = self.parts();
        entries[last] == GatherEntry { record, place: 0 } && orders[last].iteration() == order.iteration()
    }

    /// There is room, and it is not sealed.
    pub fn push(&mut self, entry: GatherEntry, order: Order) {
        let len = self.len();
        assert!(len < self.capacity && !self.is_sealed, "a gather wants no more than it has room for");
        self.head().len += 1;
        let (entries, orders) = self.parts();
        (entries[len], orders[len]) = (entry, order);
    }

    /// Ends a round, whose entries may be requested with a later one's.
    pub fn end_round(&mut self) {
        if self.first_round == 0 {
            self.first_round = self.len();
        }
    }

    /// Ends a round. The caller gives each of the entries that have not been requested a place, unless it has one.
    pub fn take_round(&mut self) -> &mut [GatherEntry] {
        self.end_round();
        let round = self.requested..self.len();
        self.requested = round.end;
        self.head().room = 0;
        &mut self.parts().0[round]
    }

    /// The entries that have not been requested, with their orders.
    pub fn unrequested_entries(&mut self) -> (&mut [GatherEntry], &[Order]) {
        let round = self.requested..self.len();
        let (entries, orders) = self.parts();
        (&mut entries[round.clone()], &orders[round])
    }

    /// Puts what was requested in program order, and lets the loop use it. It has all arrived.
    pub fn seal(&mut self) {
        if std::mem::replace(&mut self.is_sealed, true) {
            return;
        }
        (self.head().len, self.head().room) = (self.requested, 0);
        self.first_round = self.first_round.min(self.requested);
        let (mut later, rounds) = (std::mem::take(&mut self.later), self.first_round..self.requested);
        let (entries, orders) = self.parts();
        later.extend(rounds.map(|entry| (orders[entry], entries[entry])));
        // Each round is in order already, which this sort notices.
        later.sort_by_key(|&(order, _)| order);
        let first_round = self.first_round;
        let tail = later.iter().map(|&(_, entry)| entry).chain([GatherEntry::VACANT]);
        self.parts().0[first_round..].iter_mut().zip(tail).for_each(|(place, entry)| *place = entry);
        self.later = later;
        self.head().cursor = self.first().wrapping_sub(1);
        self.head().stragglers = self.head().cursor.wrapping_add(first_round);
        // So many would cost the loop more in wrong branches than they cost here.
        if self.later.is_empty() || self.later.len() * NEAR_ENTRIES > first_round {
            self.merge_stragglers();
        }
    }

    /// Puts all entries in one order, under one cursor.
    fn merge_stragglers(&mut self) {
        if self.head().stragglers.is_null() {
            return;
        }
        let (passed, mut later) = (self.passed(), std::mem::take(&mut self.later));
        self.merge(&later);
        later.clear();
        (self.later, self.head().stragglers) = (later, std::ptr::null());
        self.set_passed(passed);
    }

    fn merge(&mut self, later: &[(Order, GatherEntry)]) {
        let mut earlier = self.first_round;
        let (entries, orders) = self.parts();
        for (before, &(order, entry)) in later.iter().enumerate().rev() {
            while let Some(first) = earlier.checked_sub(NEAR_ENTRIES).filter(|&first| orders[first] > order) {
                move_block(entries, first, before + 1);
                move_block(orders, first, before + 1);
                earlier = first;
            }
            while earlier > 0 && orders[earlier - 1] > order {
                (entries[earlier + before], orders[earlier + before]) = (entries[earlier - 1], orders[earlier - 1]);
                earlier -= 1;
            }
            (entries[earlier + before], orders[earlier + before]) = (entry, order);
        }
    }

    /// Asks the processor for these entries, as far as there are any.
    pub fn prefetch(&mut self, entries: std::ops::Range<usize>) {
        for entry in self.entries().iter().take(entries.end).skip(entries.start).step_by(64 / size_of::<GatherEntry>())
        {
            // SAFETY: a prefetch never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(entry).cast()) };
        }
    }

    /// How many entries the loop has passed. It is sealed.
    pub fn passed(&mut self) -> usize {
        let TraceHead { cursor, stragglers, .. } = *self.head();
        let up_to =
            |entry: *const GatherEntry| (entry.wrapping_add(1).addr() - self.first().addr()) / size_of::<GatherEntry>();
        if stragglers.is_null() {
            return up_to(cursor);
        }
        // The first cursor may have run on into the stragglers.
        up_to(cursor).min(self.first_round) + up_to(stragglers) - self.first_round
    }

    pub fn set_passed(&mut self, entries: usize) {
        assert!(self.is_sealed && entries <= self.len());
        self.merge_stragglers();
        self.head().cursor = self.first().wrapping_add(entries).wrapping_sub(1);
    }

    /// Finds the place of a record near the cursor, for a loop that does not count iterations as the trace's slice did.
    pub fn find_near(&mut self, record: usize) -> Option<usize> {
        let passed = self.passed();
        if !self.head().stragglers.is_null() {
            let TraceHead { cursor, stragglers, .. } = self.head();
            for cursor in [cursor, stragglers] {
                let next = cursor.wrapping_add(1);
                // SAFETY: a cursor is at most at the last entry, and there is one more for the end.
                let entry = unsafe { next.read() };
                if entry.record == record {
                    *cursor = next;
                    return Some(entry.place);
                }
            }
            if passed == self.len() {
                return None;
            }
        }
        let mut near = self.entries().iter().enumerate().skip(passed.saturating_sub(1)).take(NEAR_ENTRIES);
        let (found, &GatherEntry { place, .. }) = near.find(|(_, entry)| entry.record == record)?;
        self.set_passed(found + 1);
        Some(place)
    }

    /// Finds the place of a record for the loop, which is in the iteration of `order`.
    pub fn find(&mut self, record: usize, order: Order) -> Option<usize> {
        if !self.is_sealed || self.len() == 0 {
            return None;
        }
        self.merge_stragglers();
        let (len, first) = (self.len(), self.first());
        let cursor = self.head().cursor.addr().saturating_sub(first.addr()) / size_of::<GatherEntry>();
        let (entries, orders) = self.parts();
        let search = |from: usize, reach: usize| {
            let mut near = (from..(from + reach).min(len)).chain((from.saturating_sub(NEAR_ENTRIES)..from).rev());
            near.find(|&entry| entries[entry].record == record)
        };
        let iteration_of = |entry: usize| orders.get(entry).map_or(usize::MAX, |other| other.iteration());
        let iteration = order.iteration();
        let is_in_step = iteration_of(cursor) <= iteration && iteration <= iteration_of(cursor + 1).saturating_add(1);
        let found = match search(cursor, NEAR_ENTRIES) {
            Some(entry) if iteration_of(entry) <= iteration + 1 => Some(entry),
            near => {
                // A slice sees no stores, so the loop may take an iteration's records in another order, as after sorting a list.
                // A search of even the longest iteration costs less than the round trip of a miss.
                let start = orders.partition_point(|&other| other < order);
                let own = orders[start..].partition_point(|other| other.iteration() <= iteration);
                let has_seen_next = near.is_none() && is_in_step && iteration_of(cursor + NEAR_ENTRIES) > iteration;
                search(start, if has_seen_next { own } else { own.max(FAR_ENTRIES) })
            }
        }?;
        let place = entries[found].place;
        self.head().cursor = first.wrapping_add(found);
        Some(place)
    }
}

/// Moves [`NEAR_ENTRIES`] items up. `copy_within` would be a call.
#[inline(always)]
fn move_block<T: Copy>(items: &mut [T], first: usize, distance: usize) {
    let earlier = items.as_ptr().wrapping_add(first).wrapping_byte_sub(PAGE_BYTES / 2);
    for line in (0..size_of::<[T; NEAR_ENTRIES]>()).step_by(64) {
        // SAFETY: a prefetch never faults. The trace has left the processor's cache, and is passed backwards.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(earlier.wrapping_byte_add(line).cast()) };
    }
    let block = *items[first..].first_chunk::<NEAR_ENTRIES>().expect("the block lies among the items");
    *items[first + distance..].first_chunk_mut().expect("so does its new place") = block;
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
        let record = |iteration: u16, round: u16| FAR_BASE + usize::from(10 * iteration + round + 1);
        // Iteration `i` follows a chain of `i % 3 + 1` records, one more in each round.
        for round in 0..3 {
            for iteration in (0..100).filter(|iteration| iteration % 3 >= round) {
                trace.push(GatherEntry { record: record(iteration, round), place: 0 }, Order::of(iteration));
            }
            trace.take_round().iter_mut().for_each(|entry| entry.place = entry.record + 7);
        }
        assert_eq!(trace.find(record(0, 0), Order::of(0)), None);
        trace.seal();
        let chains = (0..100).flat_map(|iteration| (0..=iteration % 3).map(move |round| record(iteration, round)));
        assert!(trace.parts().0.iter().map(|entry| entry.record).eq(chains.chain([GatherEntry::VACANT.record])));
        assert_eq!(trace.find(record(80, 2), Order::of(80)), Some(record(80, 2) + 7));
        assert_eq!(trace.find(record(4, 1), Order::of(4)), Some(record(4, 1) + 7));
        assert_eq!(trace.find(record(4, 2), Order::of(4)), None);
    }

    #[test]
    fn an_iterations_records_are_found_in_any_order() {
        let mut memory = vec![0u64; Trace::bytes_for(400) / 8];
        // SAFETY: `memory` outlives the trace.
        let mut trace = unsafe { Trace::new(memory.as_mut_ptr() as usize, 400) };
        let record = |iteration: u16, element: usize| FAR_BASE + 1000 * usize::from(iteration) + element;
        for iteration in 0..3 {
            for element in 0..101 {
                let record = record(iteration, element);
                trace.push(GatherEntry { record, place: record + 7 }, Order::of(iteration));
            }
        }
        trace.take_round();
        trace.seal();
        for iteration in 0..3 {
            for record in (0..101).map(|step| record(iteration, step * 37 % 101)) {
                assert_eq!(trace.find(record, Order::of(iteration)), Some(record + 7));
            }
        }
    }

    #[test]
    fn a_few_stragglers_are_found_too() {
        let mut memory = vec![0u64; Trace::bytes_for(400) / 8];
        // SAFETY: `memory` outlives the trace.
        let mut trace = unsafe { Trace::new(memory.as_mut_ptr() as usize, 400) };
        for (round, step) in [(1, 1), (1000, 25)] {
            for iteration in (0..300).step_by(step) {
                let record = FAR_BASE + round + usize::from(iteration);
                trace.push(GatherEntry { record, place: record + 7 }, Order::of(iteration));
            }
            trace.take_round();
        }
        trace.seal();
        assert_eq!((trace.len(), trace.unrequested()), (312, 0));
        // The loop has run 60 iterations, with their 3 stragglers.
        let head = trace.head();
        (head.cursor, head.stragglers) = (head.cursor.wrapping_add(60), head.stragglers.wrapping_add(3));
        assert_eq!((trace.passed(), trace.parts().0[303].record), (63, FAR_BASE + 1075));
        for (record, passed, is_merged) in [(61, 64, false), (64, 67, true)] {
            assert_eq!(trace.find_near(FAR_BASE + record), Some(FAR_BASE + record + 7));
            assert_eq!((trace.passed(), trace.later.is_empty()), (passed, is_merged));
        }
        assert_eq!(trace.find(FAR_BASE + 1275, Order::of(275)), Some(FAR_BASE + 1282));
        assert_eq!(trace.find(FAR_BASE + 277, Order::of(276)), Some(FAR_BASE + 284));
    }
}
