//! The lines that a gather's accesses will want, in the order in which they will want them.
//!
//! Compiled code keeps a cursor in the trace, and an access hits if its line is at the cursor or just after it. So a
//! hot loop reads memory in order, where a hash table would cost it a cache miss for each access. This file finds the
//! place again when the loop strays from what its scout did.

use farside_abi::{TRACE_AHEAD, Traced};

use super::span;

/// How far from the cursor a line is looked for.
const NEAR_ENTRIES: usize = 8;
/// The same, once the loop is known to have strayed.
const FAR_ENTRIES: usize = 64;

/// A line that the scout has asked for.
#[derive(Clone, Copy)]
pub(super) struct Want {
    pub line: usize,
    /// In the end, where its bytes will be.
    pub place: usize,
    pub iteration: u32,
    /// The entry of the trace that it follows.
    pub after: u32,
}

pub(super) struct Trace {
    /// The cell that compiled code keeps the cursor in.
    cursor: *mut usize,
    /// Entries `1..=len`, with vacant ones before and after.
    entries: *mut [Traced],
    iterations: *mut [u32],
    len: usize,
}

impl Trace {
    fn slots(capacity: usize) -> usize {
        capacity + TRACE_AHEAD + 3
    }

    /// The memory that a trace of up to `capacity` lines needs.
    pub fn bytes_for(capacity: usize) -> usize {
        (size_of::<Traced>() + Self::slots(capacity) * (size_of::<Traced>() + 4)).next_multiple_of(64)
    }

    /// # Safety
    ///
    /// The trace must own `bytes_for(capacity)` at `address`, aligned to sixteen.
    pub unsafe fn new(address: usize, capacity: usize) -> Self {
        let (first, slots) = (address + size_of::<Traced>(), Self::slots(capacity));
        let iterations = span(first + slots * size_of::<Traced>(), slots);
        let mut trace = Self { cursor: address as *mut usize, entries: span(first, slots), iterations, len: 0 };
        trace.clear();
        trace
    }

    #[inline]
    fn parts(&mut self) -> (&mut [Traced], &mut [u32]) {
        // SAFETY: the trace owns both, and compiled code is not running.
        unsafe { (&mut *self.entries, &mut *self.iterations) }
    }

    pub fn cursor_cell(&self) -> usize {
        self.cursor as usize
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn cursor(&self) -> usize {
        // SAFETY: the cell is ours.
        (unsafe { *self.cursor } - self.entries.addr()) / size_of::<Traced>()
    }

    #[inline]
    pub fn set_cursor(&mut self, entry: usize) {
        // SAFETY: as above.
        unsafe { *self.cursor = self.entries.addr() + entry * size_of::<Traced>() };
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
        iterations[len + 1] = u32::MAX;
    }

    /// Finds a line for the scout, which may have skipped iterations. The cursor never moves back.
    #[inline]
    pub fn find_ahead(&mut self, line: usize, iteration: u32) -> Option<usize> {
        if self.len == 0 {
            return None;
        }
        let mut cursor = self.cursor();
        let (entries, iterations) = self.parts();
        while iterations[cursor + 1] < iteration {
            cursor += 1;
        }
        let own = (cursor + 1..cursor + NEAR_ENTRIES).take_while(|&entry| iterations[entry] == iteration);
        let mut near = own.chain((cursor.saturating_sub(2)..=cursor).rev());
        let found = near.find(|&entry| entries[entry].line == line);
        let place = found.map(|entry| entries[entry].bytes);
        self.set_cursor(found.map_or(cursor, |entry| entry.max(cursor)));
        place
    }

    /// Finds a line for the real loop, which is in `iteration` of the window.
    pub fn find(&mut self, line: usize, iteration: u32) -> Option<usize> {
        let (len, cursor) = (self.len, self.cursor());
        let (entries, iterations) = self.parts();
        let search = |from: usize, reach: usize| {
            let mut near = (from..=(from + reach).min(len)).chain((from.saturating_sub(NEAR_ENTRIES)..from).rev());
            near.find(|&entry| entries[entry].line == line)
        };
        let is_in_step = iterations[cursor] <= iteration && iteration <= iterations[cursor + 1].saturating_add(1);
        let found = match search(cursor, NEAR_ENTRIES) {
            Some(entry) if iterations[entry] <= iteration + 1 => Some(entry),
            None if is_in_step && iterations[(cursor + NEAR_ENTRIES).min(len + 1)] > iteration => return None,
            _ => search(iterations[..=len].partition_point(|&other| other < iteration), FAR_ENTRIES),
        }?;
        let place = entries[found].bytes;
        self.set_cursor(found);
        Some(place)
    }

    /// Puts wants in their places. They are in order, and there is room.
    pub fn merge(&mut self, wants: &[Want]) {
        let (mut old, len) = (self.len, self.len + wants.len());
        let (entries, iterations) = self.parts();
        for (earlier, want) in wants.iter().enumerate().rev() {
            while old > want.after as usize {
                (entries[old + earlier + 1], iterations[old + earlier + 1]) = (entries[old], iterations[old]);
                old -= 1;
            }
            entries[old + earlier + 1] = Traced { line: want.line, bytes: want.place };
            iterations[old + earlier + 1] = want.iteration;
        }
        self.end_at(len);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_rounds_fall_into_their_iterations() {
        let mut memory = vec![0u128; Trace::bytes_for(400) / 16];
        // SAFETY: `memory` outlives the trace.
        let mut trace = unsafe { Trace::new(memory.as_mut_ptr() as usize, 400) };
        let line = |iteration: u32, round: u32| (10 * iteration + round + 1) as usize;
        // Iteration `i` follows a chain of `i % 3 + 1` lines, one more in each round.
        for round in 0..3 {
            let mut wants = Vec::new();
            for iteration in (0..100).filter(|iteration| iteration % 3 >= round) {
                (0..round).for_each(|hop| assert!(trace.find_ahead(line(iteration, hop), iteration).is_some()));
                let line = line(iteration, round);
                assert_eq!(trace.find_ahead(line, iteration), None);
                wants.push(Want { line, place: 2 * line, iteration, after: u32::try_from(trace.cursor()).unwrap() });
            }
            trace.merge(&wants);
            trace.set_cursor(0);
        }
        let chains = (0..100).flat_map(|iteration| (0..=iteration % 3).map(move |round| line(iteration, round)));
        assert!(trace.parts().0[1..].iter().zip(chains).all(|(entry, line)| entry.line == line));
        assert_eq!(trace.find(line(80, 2), 80), Some(2 * line(80, 2)));
        assert_eq!(trace.find(line(4, 1), 4), Some(2 * line(4, 1)));
        assert_eq!(trace.find(line(4, 2), 4), None);
    }
}
