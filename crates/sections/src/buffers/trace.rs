//! The lines that a gather's accesses will want, in the order in which they will want them.
//!
//! Compiled code keeps a cursor in the trace, and an access hits if its line is at the cursor or just after it. So a
//! hot loop reads memory in order, where a hash table would cost it a cache miss for each access. This file finds the
//! place again when the loop strays from what its scout did.

use farside_abi::{TRACE_AHEAD, TraceHead, Traced, Want};

use super::span;

/// How far from the cursor a line is looked for.
const NEAR_ENTRIES: usize = 8;
/// The same, once the loop is known to have strayed.
const FAR_ENTRIES: usize = 64;
/// A scout that has skipped iterations catches up in leaps of this many entries.
const LEAP_ENTRIES: usize = 16;
const HEAD_BYTES: usize = 64;

pub(super) struct Trace {
    pub head: *mut TraceHead,
    /// Entries `1..=len`, with vacant ones before and after.
    entries: *mut [Traced],
    iterations: *mut [u16],
    len: usize,
}

impl Trace {
    fn slots(capacity: usize) -> usize {
        capacity + TRACE_AHEAD + 3
    }

    /// The memory that a trace of up to `capacity` lines needs.
    pub fn bytes_for(capacity: usize) -> usize {
        (HEAD_BYTES + Self::slots(capacity) * (size_of::<Traced>() + 2)).next_multiple_of(64)
    }

    /// # Safety
    ///
    /// The trace must own `bytes_for(capacity)` at `address`, aligned to eight.
    pub unsafe fn new(address: usize, capacity: usize) -> Self {
        let (first, slots) = (address + HEAD_BYTES, Self::slots(capacity));
        let iterations = span(first + slots * size_of::<Traced>(), slots);
        let mut trace = Self { head: address as *mut TraceHead, entries: span(first, slots), iterations, len: 0 };
        *trace.head() = TraceHead::default();
        trace.clear();
        trace
    }

    #[inline]
    pub fn head(&mut self) -> &mut TraceHead {
        // SAFETY: the trace owns it, and compiled code is not running.
        unsafe { &mut *self.head }
    }

    #[inline]
    fn parts(&mut self) -> (&mut [Traced], &mut [u16]) {
        // SAFETY: as above.
        unsafe { (&mut *self.entries, &mut *self.iterations) }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn cursor(&mut self) -> usize {
        ((self.head().cursor - self.entries.addr()) / size_of::<Traced>()).min(self.len)
    }

    #[inline]
    pub fn set_cursor(&mut self, entry: usize) {
        self.head().cursor = self.entries.addr() + entry * size_of::<Traced>();
    }

    /// Makes every access miss until the cursor is set again.
    pub fn park(&mut self) {
        self.set_cursor(self.len + 1);
    }

    pub fn clear(&mut self) {
        self.end_at(0);
        let (entries, iterations) = self.parts();
        (entries[0], iterations[0]) = (Traced::VACANT, 0);
        self.set_cursor(0);
    }

    fn end_at(&mut self, len: usize) {
        self.len = len;
        let (entries, iterations) = self.parts();
        entries[len + 1..len + 3].fill(Traced::VACANT);
        iterations[len + 1..=len + LEAP_ENTRIES].fill(u16::MAX);
    }

    /// Finds a line for the scout, which may have skipped iterations. The cursor never moves back.
    #[inline]
    pub fn find_ahead(&mut self, line: usize, iteration: u16) -> Option<Traced> {
        let (len, mut cursor) = (self.len, self.cursor());
        let (entries, iterations) = self.parts();
        while iterations[cursor + LEAP_ENTRIES] < iteration {
            cursor += LEAP_ENTRIES;
        }
        cursor += iterations[cursor + 1..][..LEAP_ENTRIES].iter().filter(|&&other| other < iteration).count();
        let own = (cursor + 1..=len.min(cursor + NEAR_ENTRIES)).take_while(|&entry| iterations[entry] <= iteration);
        let mut near = own.chain((cursor.saturating_sub(2).max(1)..=cursor).rev());
        let found = near.find(|&entry| entries[entry].line() == line);
        let traced = found.map(|entry| entries[entry]);
        self.set_cursor(found.map_or(cursor, |entry| entry.max(cursor)));
        traced
    }

    /// Finds a line for the real loop, which is in `iteration` of the window.
    pub fn find(&mut self, line: usize, iteration: u16) -> Option<Traced> {
        let (len, cursor) = (self.len, self.cursor());
        let (entries, iterations) = self.parts();
        let search = |from: usize, reach: usize| {
            let mut near = (from..=(from + reach).min(len)).chain((from.saturating_sub(NEAR_ENTRIES)..from).rev());
            near.find(|&entry| entries[entry].line() == line)
        };
        let is_in_step = iterations[cursor] <= iteration && iteration <= iterations[cursor + 1].saturating_add(1);
        let found = match search(cursor, NEAR_ENTRIES) {
            Some(entry) if iterations[entry] <= iteration.saturating_add(1) => Some(entry),
            None if is_in_step && iterations[cursor + NEAR_ENTRIES] > iteration => return None,
            _ => search(iterations[..=len].partition_point(|&other| other < iteration), FAR_ENTRIES),
        }?;
        let traced = entries[found];
        self.set_cursor(found);
        Some(traced)
    }

    /// Puts wants in their places. There is room.
    pub fn merge(&mut self, wants: &[Want]) {
        let (mut old, len) = (self.len, self.len + wants.len());
        let (entries, iterations) = self.parts();
        if old == 0 {
            entries[1..].iter_mut().zip(wants).for_each(|(entry, want)| *entry = want.traced);
            iterations[1..].iter_mut().zip(wants).for_each(|(iteration, want)| *iteration = want.iteration);
            return self.end_at(len);
        }
        for (earlier, want) in wants.iter().enumerate().rev() {
            while old > want.after.into() {
                (entries[old + earlier + 1], iterations[old + earlier + 1]) = (entries[old], iterations[old]);
                old -= 1;
            }
            (entries[old + earlier + 1], iterations[old + earlier + 1]) = (want.traced, want.iteration);
        }
        self.end_at(len);
    }
}

const _: () = assert!(size_of::<TraceHead>() <= HEAD_BYTES && LEAP_ENTRIES <= TRACE_AHEAD);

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
            let mut wants = Vec::new();
            for iteration in (0..100).filter(|iteration| iteration % 3 >= round) {
                (0..round).for_each(|hop| assert!(trace.find_ahead(line(iteration, hop), iteration).is_some()));
                assert_eq!(trace.find_ahead(line(iteration, round), iteration), None);
                let (traced, after) = (Traced::new(line(iteration, round), 7), u16::try_from(trace.cursor()).unwrap());
                wants.push(Want { traced, offset: 0, iteration, after });
            }
            trace.merge(&wants);
            trace.set_cursor(0);
        }
        let chains = (0..100).flat_map(|iteration| (0..=iteration % 3).map(move |round| line(iteration, round)));
        assert!(trace.parts().0[1..].iter().zip(chains).all(|(entry, line)| entry.line() == line));
        assert_eq!(trace.find(line(80, 2), 80), Some(Traced::new(line(80, 2), 7)));
        assert_eq!(trace.find(line(4, 1), 4), Some(Traced::new(line(4, 1), 7)));
        assert_eq!(trace.find(line(4, 2), 4), None);
    }
}
