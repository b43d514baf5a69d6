//! Gathers: small lines from anywhere, requested a window at a time.
//!
//! The scout *wants* lines by appending them to the [trace](super::trace), and at the end of its round they are
//! [requested](super::lines). The real loop then finds them there in order. Lines that nobody foresaw go to a
//! [table](super::table) instead. A gather that only loads may have a second [space](super::space), which its scout
//! fills while the loop uses the first.
//!
//! A gather that stores has aligned lines, all of which pass through the table, so that each byte is buffered only once.
//! Stores change the line and mark their bytes; later loads find the same line. The marked bytes drain when the window
//! ends, and nothing is fetched until they have been acknowledged.

use std::ops::Range;

use farside_abi::{LINE_BYTES, MAX_WIDTH, Section};

use super::space::{FEWEST_LINES, Full, Shape, Space};
use super::{Ask, Buffers, Peeked, Served, copy, narrow};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

const RUN_GROWTH: usize = 4;
/// Misses that keep to a few whole lines cost more than fetching those lines would.
const MISSED_LINES: usize = 8;
const MOST_NEARBY_MISSES: u32 = 256;

pub(super) struct Gather {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    shape: Shape,
    /// The one that the windows point to: the real loop's, unless the gather faces ahead.
    space: Space,
    other: Option<Space>,
    faces_ahead: bool,
    /// The lines that the last miss fetched.
    last_miss: Range<usize>,
    /// The last whole lines that misses fell in, and how many more misses than requests for many have fallen there.
    missed_lines: [usize; MISSED_LINES],
    nearby_misses: u32,
    /// For an access that straddles lines.
    joined: Box<[u8; MAX_WIDTH]>,
    /// The bytes that a store has left in `joined`. Until they are committed the trace is parked, so that no access can
    /// pass them.
    uncommitted: Option<Range<usize>>,
}

impl Gather {
    pub fn new(job: &'static Job, section: &Section, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let (line_bytes, aligned) = (section.line_bytes as usize, section.aligned != 0);
        let shape = Shape { line_bytes, aligned, stores: ports.iter().any(|port| port.stores()) };
        if !(1..=MAX_WIDTH).contains(&line_bytes)
            || (aligned && !line_bytes.is_power_of_two())
            || (shape.stores && !aligned)
        {
            return None;
        }
        tally.set_line(line_bytes);
        let (space, joined) = (Space::new(job, shape, FEWEST_LINES, tally)?, Box::new([0; MAX_WIDTH]));
        let gather = Self {
            job,
            tally,
            ports: ports.to_vec(),
            shape,
            space,
            other: None,
            faces_ahead: false,
            last_miss: 0..0,
            missed_lines: [0; MISSED_LINES],
            nearby_misses: 0,
            joined,
            uncommitted: None,
        };
        gather.open_windows();
        Some(gather)
    }

    fn open_windows(&self) {
        let Space { trace, lines, .. } = &self.space;
        let (trace, marks) = (trace.address(), lines.marks_distance());
        self.ports.iter().for_each(|port| port.edit(|window| (window.trace, window.marks) = (trace, marks)));
    }

    /// The addresses of the lines that an access touches. `None` if they are not all in the object.
    #[inline]
    fn lines_of(&self, ask: &Ask) -> Option<Range<usize>> {
        let lines = if self.shape.aligned {
            let mask = self.shape.line_bytes - 1;
            ask.address & !mask..(ask.address + ask.port.width() + mask) & !mask
        } else {
            let start = ask.address - ask.port.access.offset as usize;
            start..start + self.shape.line_bytes
        };
        (ask.object.start <= lines.start && lines.end <= ask.object.end).then_some(lines)
    }

    /// Fetches lines that nobody foresaw. To make room, it may end the window.
    ///
    /// A miss that follows on from the last is in a run too long for a window, such as a hub's edges. Each such miss
    /// fetches more of what comes next.
    #[cold]
    fn fetch_now(&mut self, missed: &Range<usize>, object: &Range<usize>) {
        self.tally.missed();
        let line = missed.start / LINE_BYTES;
        let is_nearby = self.missed_lines.contains(&line);
        self.missed_lines.rotate_left(usize::from(!is_nearby));
        self.missed_lines[MISSED_LINES - 1] = if is_nearby { self.missed_lines[MISSED_LINES - 1] } else { line };
        self.nearby_misses = if is_nearby { self.nearby_misses + 1 } else { self.nearby_misses.saturating_sub(8) };
        let line_bytes = self.shape.line_bytes;
        if self.space.fetch_room() < missed.len() / line_bytes {
            self.space.drain();
            self.space.empty(self.space.capacity);
        }
        let wished_bytes = if missed.start == self.last_miss.end { RUN_GROWTH * self.last_miss.len() } else { 0 };
        let lines = (missed.len() + wished_bytes).min(object.end - missed.start) / line_bytes;
        self.last_miss = missed.start..missed.start + lines.min(self.space.fetch_room()) * line_bytes;
        self.space.fetch(self.last_miss.clone().step_by(line_bytes));
    }

    /// The parts of `bytes` that lie in each line, with that line.
    fn parts(&self, bytes: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
        let line_bytes = self.shape.line_bytes;
        let lines = (bytes.start & !(line_bytes - 1)..bytes.end).step_by(line_bytes);
        lines.map(move |line| (line, line.max(bytes.start)..(line + line_bytes).min(bytes.end)))
    }

    /// Where the bytes of an access are, given a way to find each line. It asks for every line, even after one is missing.
    #[inline]
    fn assemble(
        &mut self,
        ask: &Ask,
        lines: &Range<usize>,
        mut find: impl FnMut(&mut Space, usize) -> Option<usize>,
    ) -> Option<usize> {
        if lines.len() == self.shape.line_bytes {
            return Some(find(&mut self.space, lines.start)? + (ask.address - lines.start));
        }
        let joined = self.joined.as_mut_ptr() as usize;
        let mut whole = true;
        for (line, part) in self.parts(ask.address..ask.address + ask.port.width()) {
            match find(&mut self.space, line) {
                // SAFETY: the part is in the line, and no access is wider than `joined`.
                Some(place) => unsafe {
                    copy(place + (part.start - line), joined + (part.start - ask.address), part.len())
                },
                None => whole = false,
            }
        }
        whole.then_some(joined)
    }

    fn mark(&self, address: usize, place: usize, bytes: usize) {
        if place != address {
            // SAFETY: every buffered byte has its mark.
            unsafe { ((place + self.space.lines.marks_distance()) as *mut u8).write_bytes(u8::MAX, bytes) };
        }
    }

    /// Moves the bytes of a straddling store into their lines.
    #[inline]
    fn commit(&mut self) {
        let Some(bytes) = self.uncommitted.take() else { return };
        self.space.trace.unpark();
        for (line, part) in self.parts(bytes.clone()) {
            let place = self.space.look_up(line).expect("the store found its lines") + (part.start - line);
            // SAFETY: the part is in the line, and the program has stored it to `joined`.
            unsafe { copy(self.joined.as_ptr() as usize + (part.start - bytes.start), place, part.len()) };
            self.mark(part.start, place, part.len());
        }
    }
}

impl Buffers for Gather {
    fn access(&mut self, ask: &Ask) -> Served {
        self.commit();
        let Some(lines) = self.lines_of(ask) else { return Served::Refused };
        let find = |space: &mut Space, line| space.find(line, ask.order);
        let foreseen = self.assemble(ask, &lines, find);
        let fetched = foreseen.or_else(|| {
            self.fetch_now(&lines, &ask.object);
            self.assemble(ask, &lines, find)
        });
        let Some(place) = fetched else { return Served::Refused };
        if ask.port.stores() && lines.len() > self.shape.line_bytes {
            self.uncommitted = Some(ask.address..ask.address + ask.port.width());
            self.space.trace.park();
        } else if ask.port.stores() {
            self.mark(ask.address, place, ask.port.width());
        }
        if foreseen.is_some() { Served::At(place) } else { Served::Unforeseen(place) }
    }

    fn peek(&mut self, ask: &Ask, _: bool) -> Peeked {
        self.commit();
        let Some(lines) = self.lines_of(ask) else { return Peeked::Later };
        let mut otherwise = Peeked::Later;
        let find = |space: &mut Space, line| {
            space.peek(line, ask.order, &ask.object).unwrap_or_else(|Full| {
                otherwise = Peeked::Full;
                None
            })
        };
        self.assemble(ask, &lines, find).map_or(otherwise, Peeked::At)
    }

    fn release(&mut self) {
        self.commit();
        if self.space.drain() {
            self.space.empty(self.space.used());
        }
        self.space.lines.finish_drains();
    }

    fn clear(&mut self) {
        self.release();
        std::iter::once(&mut self.space).chain(&mut self.other).for_each(|space| space.empty(space.used()));
    }

    fn is_fragile(&self) -> bool {
        self.space.lines.fragile || self.other.as_ref().is_some_and(|other| other.lines.fragile)
    }

    fn prefers_tile(&self) -> bool {
        self.nearby_misses >= MOST_NEARBY_MISSES
    }

    fn begin_window(&mut self, iterations: usize) {
        self.commit();
        self.space.drain();
        let last = self.other.as_ref().filter(|_| self.faces_ahead).unwrap_or(&self.space);
        let lines = if last.overflowed { 3 } else { 1 } * last.used() * iterations / last.iterations.max(1);
        let capacity = (lines.next_power_of_two() / 4 * 5).min(self.shape.most_lines(self.job));
        if lines > self.space.capacity && capacity > self.space.capacity + self.space.capacity / 8 {
            self.space.lines.finish_drains();
            Space::new(self.job, self.shape, capacity, self.tally).into_iter().for_each(|space| self.space = space);
            self.open_windows();
        }
        self.space.empty(lines + lines / 4);
        (self.space.iterations, self.space.overflowed) = (iterations, false);
    }

    fn face_ahead(&mut self, ahead: bool) -> bool {
        if ahead == self.faces_ahead {
            return true;
        }
        if self.other.is_none() && !self.shape.stores {
            self.other = Space::new(self.job, self.shape, self.space.capacity, self.tally);
        }
        let Some(other) = &mut self.other else { return false };
        std::mem::swap(&mut self.space, other);
        self.faces_ahead = ahead;
        self.open_windows();
        true
    }

    fn promote(&mut self) {
        self.face_ahead(true);
        self.faces_ahead = false;
    }

    fn send(&mut self) -> bool {
        self.commit();
        let before = self.space.lines.used();
        let sent = self.space.request();
        self.nearby_misses = self.nearby_misses.saturating_sub(narrow((self.space.lines.used() - before) / 16));
        sent
    }

    fn seal(&mut self) {
        self.commit();
        self.space.seal();
    }

    fn has_arrived(&self) -> bool {
        self.space.lines.has_arrived()
    }

    fn receive(&mut self) {
        self.space.lines.wait();
    }
}
