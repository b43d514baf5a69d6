//! Lines that an earlier loop's runahead slice has fetched for a gather, in the order in which the gather should want them.
//!
//! Each of that slice's windows fills one [space](super::space). The gather's own wants are matched against those by
//! address, and what is found is not requested. The spaces are under the gather's claims, and are cleared with it.

use std::collections::VecDeque;

use farside_abi::{Traced, View};

use super::space::{FEWEST_LINES, Full, Source, Space};
use crate::buffers::{Ask, Buffers, Peeked, Served};
use crate::job::Job;
use crate::port::{Port, Side};
use crate::tally::Tally;

/// The gather lags the earlier loop by less than a window.
const MOST_READY: usize = 2;
/// The gather may skip so many lines in a row.
const NEAR_ENTRIES: usize = 8;

pub(crate) struct Forecast {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    line_bytes: usize,
    filling: Option<Space>,
    /// Oldest first. The gather's trace may point into any of them.
    ready: VecDeque<Space>,
    spare: Vec<Space>,
    /// The space and the entry that the gather should want next.
    next: (usize, usize),
    /// The lines and the iterations of the last window.
    last: (usize, usize),
}

impl Forecast {
    pub fn new(job: &'static Job, line_bytes: usize, ports: Vec<Port>, tally: &'static Tally) -> Self {
        let (filling, ready, spare, next) = Default::default();
        Self { job, tally, ports, line_bytes, filling, ready, spare, next, last: (1, 1) }
    }

    /// Frees the spaces that the gather has passed. Its trace is empty.
    pub fn reclaim(&mut self) {
        let passed = self.next.0.max(self.ready.len().saturating_sub(MOST_READY));
        self.spare.extend(self.ready.drain(..passed));
        self.next = (0, if passed == self.next.0 { self.next.1 } else { 0 });
    }

    fn find_straggler(&mut self, line: usize) -> Option<usize> {
        let trace = &mut self.ready.get_mut(self.next.0)?.trace;
        let order = trace.order_of(self.next.1.wrapping_sub(1));
        trace.find_straggler(line, order)
    }

    /// Looks for the first of `wants` a little further on, and at the start of each later window.
    fn find_again(&mut self, wants: &[Traced]) -> bool {
        let found = self.ready.iter().enumerate().skip(self.next.0).find_map(|(number, space)| {
            let (entries, from) = (space.trace.entries(), if number == self.next.0 { self.next.1 } else { 0 });
            // A hot line is all over a trace, so leaving a window that has not been used up takes a second match.
            let proof = if number == self.next.0 || self.is_used_up() { 1 } else { 2 };
            let matches = |&entry: &usize| {
                entries[entry..].iter().zip(wants).take(proof).all(|(entry, want)| entry.line == want.line)
            };
            Some((number, (from..entries.len().min(from + NEAR_ENTRIES)).find(matches)?))
        });
        found.map(|next| self.next = next).is_some()
    }

    fn is_used_up(&self) -> bool {
        self.ready.get(self.next.0).is_none_or(|space| self.next.1 == space.trace.len())
    }

    fn spaces(&self) -> impl Iterator<Item = &Space> {
        self.filling.iter().chain(&self.ready)
    }

    fn set_filling(&mut self, space: Option<Space>) -> Option<Space> {
        self.ports.iter().for_each(|port| port.close());
        if let Some(trace) = space.as_ref().map(|space| space.trace.address()) {
            self.ports.iter().for_each(|port| port.edit(|window| window.trace = trace));
        }
        std::mem::replace(&mut self.filling, space)
    }
}

impl Source for Forecast {
    fn serve(&mut self, wants: &mut [Traced]) -> Vec<usize> {
        let (mut unforeseen, mut index) = (Vec::new(), 0);
        while index < wants.len() {
            let entries = self.ready.get(self.next.0).map_or(&[][..], |space| &space.trace.entries()[self.next.1..]);
            let pairs = wants[index..].iter_mut().zip(entries).take_while(|(want, entry)| want.line == entry.line);
            let run = pairs.map(|(want, entry)| want.place = entry.place).count();
            (index, self.next.1) = (index + run, self.next.1 + run);
            let Some(want) = wants.get_mut(index) else { break };
            if let Some(place) = self.find_straggler(want.line) {
                want.place = place;
                index += 1;
            } else if !self.find_again(&wants[index..]) {
                unforeseen.push(index);
                index += 1;
            }
        }
        unforeseen
    }
}

impl Buffers for Forecast {
    fn access(&mut self, _: &Ask) -> Served {
        Served::Refused
    }

    fn peek(&mut self, ask: &Ask, _: bool) -> Peeked {
        let line = ask.address - ask.port.access.offset as usize;
        let Some(space) = &mut self.filling else {
            // The slice takes the object for pinned, and asks no more in this window.
            ask.port
                .set_view(Side::Runahead, View { low: ask.object.start, span: ask.object.len(), ..View::default() });
            return Peeked::Later;
        };

        space
            .peek(line, ask.order, &Space::starts_in(&ask.object, self.line_bytes))
            .map_or_else(|Full| Peeked::Full, |_| Peeked::Later)
    }

    fn release(&mut self) {}

    fn clear(&mut self) {
        let filling = self.set_filling(None);
        self.spare.extend(self.ready.drain(..).chain(filling));
        self.next = (0, 0);
    }

    fn is_fragile(&self) -> bool {
        self.spaces().any(|space| space.lines.fragile)
    }

    fn begin_batch(&mut self, iterations: usize) {
        let old = self.set_filling(None).or_else(|| self.spare.pop());
        if self.ready.len() > MOST_READY {
            return self.spare.extend(old);
        }
        let lines = (self.last.0 * iterations / self.last.1).max(iterations);
        let capacity =
            (lines.next_power_of_two() / 8 * 9).clamp(FEWEST_LINES, Space::most_lines(self.job, self.line_bytes));
        let old = old.filter(|old| old.capacity >= capacity);
        let mut space = old.or_else(|| Space::new(self.job, self.line_bytes, capacity, self.tally));
        if let Some(space) = &mut space {
            space.empty(0);
            (space.iterations, space.overflowed) = (iterations, false);
        }
        self.set_filling(space);
    }

    fn send(&mut self) -> bool {
        self.filling.as_mut().is_some_and(|space| space.request(None))
    }

    fn seal(&mut self) {
        let Some(mut space) = self.set_filling(None) else { return };
        space.seal();
        self.last = (space.used() << u32::from(space.overflowed), space.iterations);
        self.ready.push_back(space);
    }

    fn has_arrived(&self) -> bool {
        self.filling.as_ref().is_none_or(|space| space.lines.has_arrived())
    }

    fn receive(&mut self) {
        self.filling.iter_mut().for_each(|space| space.lines.wait());
    }
}
