//! Traced gathers: the records that a loop only reads, from anywhere, requested a window at a time.
//!
//! The runahead slice *wants* lines by appending them to the [trace](super::trace), and at the end of its round they are
//! [requested](super::lines). The real loop then finds them there in order. Lines that nobody foresaw go to a
//! [table](super::table) instead. A gather may have a second [space](super::space), which its slice
//! fills while the loop uses the first.

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Section};

use super::claimed::ClaimedLines;
use super::forecast::Forecast;
use super::space::{FEWEST_LINES, Full, Source, Space};
use super::strays::Strays;
use crate::buffers::{Ask, Buffers, Peeked, Served};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

pub(crate) struct OrderedGather {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    line_bytes: usize,
    /// The one that the windows point to: the real loop's, unless the gather faces ahead.
    space: Space,
    other: Option<Space>,
    faces_ahead: bool,
    forecast: Option<Forecast>,
    strays: Strays,
    /// Once its accesses are known to pick among several objects.
    claimed: Option<ClaimedLines>,
}

impl OrderedGather {
    pub fn new(job: &'static Job, section: &Section, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let line_bytes = section.line_bytes as usize;
        if !(1..=MAX_WIDTH).contains(&line_bytes) || ports.iter().any(|port| port.stores()) {
            return None;
        }
        tally.set_line(line_bytes);
        let (space, strays) = (Space::new(job, line_bytes, FEWEST_LINES, tally)?, Strays::default());
        let (forecasts, ports): (Vec<Port>, _) = ports.iter().partition(|port| port.forecaster().is_some());
        let forecast = (!forecasts.is_empty()).then(|| Forecast::new(job, line_bytes, forecasts, tally));
        let gather = Self {
            job,
            tally,
            ports,
            line_bytes,
            space,
            other: None,
            faces_ahead: false,
            forecast,
            strays,
            claimed: None,
        };
        gather.open_windows();
        Some(gather)
    }

    fn open_windows(&self) {
        self.ports.iter().for_each(|port| port.edit(|window| window.trace = self.space.trace.address()));
    }

    /// The line that holds an access. `None` if it is not all in the object.
    #[inline]
    fn line_of(&self, ask: &Ask) -> Option<usize> {
        let line = ask.address - ask.port.access.offset as usize;
        (ask.object.start <= line && line + self.line_bytes <= ask.object.end).then_some(line)
    }

    /// Fetches a line that nobody foresaw, and those that are likely to be missed next. To make room, it may end the
    /// window.
    #[cold]
    fn fetch_now(&mut self, line: usize, object: &Range<usize>) {
        let _miss = self.tally.serve_miss();
        if self.space.fetch_room() == 0 {
            self.space.empty(self.space.capacity);
        }
        let most_bytes = (self.space.fetch_room() - 1) * self.line_bytes;
        let wished = self.strays.missed(&(line..line + self.line_bytes), object, most_bytes);
        self.space.fetch(wished.clone().step_by(self.line_bytes).take(wished.len() / self.line_bytes));
    }
}

impl Buffers for OrderedGather {
    fn access(&mut self, ask: &Ask) -> Served {
        let Some(line) = self.line_of(ask) else { return Served::Refused };
        if let Some(place) = self.space.find(line, ask.order) {
            return Served::At(place + (ask.address - line));
        }
        self.fetch_now(line, &ask.object);
        self.space
            .find(line, ask.order)
            .map_or(Served::Refused, |place| Served::Unforeseen(place + (ask.address - line)))
    }

    fn peek(&mut self, ask: &Ask, now: bool) -> Peeked {
        let Some(line) = self.line_of(ask) else { return Peeked::Later };
        if let Some(forecast) = self.forecast.as_mut().filter(|_| ask.port.forecaster().is_some()) {
            return forecast.peek(ask, now);
        }
        self.claimed.iter_mut().for_each(|claimed| claimed.add(line, &ask.object, &self.ports));
        // With the table, a test of one object's range would only be a branch that no processor predicts.
        let lines = if self.claimed.is_some() { 0..0 } else { Space::starts_in(&ask.object, self.line_bytes) };
        match self.space.peek(line, ask.order, &lines) {
            Ok(place) => place.map_or(Peeked::Later, |place| Peeked::At(place + (ask.address - line))),
            Err(Full) => Peeked::Full,
        }
    }

    fn release(&mut self) {}

    fn clear(&mut self) {
        std::iter::once(&mut self.space).chain(&mut self.other).for_each(|space| space.empty(space.used()));
        self.forecast.iter_mut().for_each(Forecast::clear);
        self.claimed.iter_mut().for_each(ClaimedLines::clear);
    }

    fn interleave(&mut self) -> bool {
        self.claimed.get_or_insert_default();
        true
    }

    fn is_fragile(&self) -> bool {
        self.space.lines.fragile
            || self.other.as_ref().is_some_and(|other| other.lines.fragile)
            || self.forecast.as_ref().is_some_and(Forecast::is_fragile)
    }

    fn begin_batch(&mut self, iterations: usize) {
        let last = self.other.as_ref().filter(|_| self.faces_ahead).unwrap_or(&self.space);
        let lines = if last.overflowed { 3 } else { 1 } * last.used() * iterations / last.iterations.max(1);
        let capacity = (lines.next_power_of_two() / 4 * 5).min(Space::most_lines(self.job, self.line_bytes));
        if lines > self.space.capacity && capacity > self.space.capacity + self.space.capacity / 8 {
            Space::new(self.job, self.line_bytes, capacity, self.tally)
                .into_iter()
                .for_each(|space| self.space = space);
            self.open_windows();
        }
        self.space.empty(lines + lines / 4);
        (self.space.iterations, self.space.overflowed) = (iterations, false);
        self.forecast.iter_mut().for_each(Forecast::reclaim);
    }

    fn face_ahead(&mut self, ahead: bool) -> bool {
        if ahead == self.faces_ahead {
            return true;
        }
        // A forecast's lines are reclaimed when a window begins, so no other window may be using them.
        if self.other.is_none() && self.forecast.is_none() {
            self.other = Space::new(self.job, self.line_bytes, self.space.capacity, self.tally);
        }
        let Some(other) = &mut self.other else { return false };
        std::mem::swap(&mut self.space, other);
        self.faces_ahead = ahead;
        self.open_windows();
        true
    }

    fn forecast(&mut self) -> Option<&mut dyn Buffers> {
        Some(self.forecast.as_mut()?)
    }

    fn promote(&mut self) {
        self.face_ahead(true);
        self.faces_ahead = false;
    }

    fn send(&mut self) -> bool {
        self.space.request(self.forecast.as_mut().map(|forecast| forecast as &mut dyn Source))
    }

    fn seal(&mut self) {
        self.space.seal();
    }

    fn has_arrived(&self) -> bool {
        self.space.lines.has_arrived()
    }

    fn receive(&mut self) {
        self.space.lines.wait();
    }
}
