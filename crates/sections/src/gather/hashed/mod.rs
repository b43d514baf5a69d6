//! Indexed gathers: aligned lines, found by their addresses.
//!
//! A trace suits a loop that uses each line once, in the order in which its runahead slice did. A merge of two lists, a walk
//! along a chain and an update of a table do not, so their lines go on a [set](set), whose index compiled code
//! probes. A hit points the access's view at the line, so the rest of a list costs what a stream does. Lines stay
//! until the set is full, so a hot one is seldom fetched. A gather that only loads may have a second set, which its
//! slice fills while the loop uses the first.
//!
//! Each byte is buffered only once. Stores change the line and mark their bytes; later loads find the same line. The
//! marked bytes drain when the set is emptied, and nothing is fetched until they have been acknowledged.

pub mod set;

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Section};
use farside_governor::budget::Use;

use self::set::HashedSet;
use super::strays::Strays;
use crate::buffers::{Ask, Buffers, Peeked, Served, copy};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

const FEWEST_LINES: usize = 4 * MAX_WIDTH;
/// Slices leave room for a few misses, each of which would otherwise empty the set.
const SPARE_LINES: usize = 128;
/// A round with this part of its window's lines costs little more than its round trip, so runs get so much more at once.
const STRAGGLER_DIVISOR: usize = 4;
const ONWARD_BYTES: usize = 256;
const MOST_LINES: usize = 60 << 10;
/// Lines that are stored to have their marks and their way out beside them in the processor's cache.
const MOST_STORED_LINES: usize = 16 << 10;
/// More would not stay in the processor's cache between its arrival and its use.
const MOST_DATA_BYTES: usize = 2 << 20;

pub(crate) struct HashedGather {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    line_bytes: usize,
    stores: bool,
    /// The one that the windows point to: the real loop's, unless the gather faces ahead.
    set: HashedSet,
    other: Option<HashedSet>,
    faces_ahead: bool,
    window: Demand,
    strays: Strays,
    /// For an access that straddles lines.
    joined: Box<[u8; MAX_WIDTH]>,
    /// The bytes that a store has left in `joined`. Until they are committed the windows are closed, so that no access
    /// can pass them.
    uncommitted: Option<Range<usize>>,
}

/// What a window has asked of its set.
#[derive(Clone, Copy, Default)]
struct Demand {
    iterations: usize,
    /// The lines that it has added.
    lines: usize,
    overflowed: bool,
}

impl HashedGather {
    pub fn new(job: &'static Job, section: &Section, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let (line_bytes, stores) = (section.line_bytes as usize, ports.iter().any(|port| port.stores()));
        if !line_bytes.is_power_of_two() || line_bytes > MAX_WIDTH {
            return None;
        }
        tally.set_line(line_bytes);
        let gather = Self {
            job,
            tally,
            ports: ports.to_vec(),
            line_bytes,
            stores,
            set: HashedSet::new(job, line_bytes, stores, FEWEST_LINES, tally)?,
            other: None,
            faces_ahead: false,
            window: Demand::default(),
            strays: Strays::default(),
            joined: Box::new([0; MAX_WIDTH]),
            uncommitted: None,
        };
        gather.open_windows();
        Some(gather)
    }

    fn open_windows(&self) {
        self.ports.iter().for_each(|&port| self.set.show_to(port));
    }

    /// The largest set that the budget allows.
    fn most_lines(&self) -> usize {
        let (usage, budget_bytes) = (self.job.cache.usage(), self.job.cache.budget_bytes());
        let is_ample = usage.pinned_bytes + usage.buffer_bytes < Use::AmpleHashedGather.most_bytes(budget_bytes);
        let purpose = if is_ample { Use::AmpleHashedGather } else { Use::HashedGather };
        let bytes = self.job.most_bytes(purpose) / if self.stores { 1 } else { 2 };
        let lines = bytes / HashedSet::bytes_per_line(self.line_bytes, self.stores);
        lines
            .min(MOST_DATA_BYTES / self.line_bytes)
            .clamp(FEWEST_LINES, if self.stores { MOST_STORED_LINES } else { MOST_LINES })
    }

    /// Empties a set that has too little room for `lines`. Each time that it does, the set grows if it may.
    fn make_room(&mut self, lines: usize) {
        if self.set.room() >= lines {
            return;
        }
        self.set.drain();
        let capacity = (2 * self.set.capacity.max(lines)).min(self.most_lines());
        if capacity > self.set.capacity + self.set.capacity / 8 {
            self.set.lines.finish_drains();
            let larger = HashedSet::new(self.job, self.line_bytes, self.stores, capacity, self.tally);
            larger.into_iter().for_each(|larger| self.set = larger);
        }
        self.set.empty();
        self.open_windows();
    }

    /// The addresses of the lines that an access touches. `None` if they are not all in the object.
    #[inline]
    fn lines_of(&self, ask: &Ask) -> Option<Range<usize>> {
        let mask = self.line_bytes - 1;
        let lines = ask.address & !mask..(ask.address + ask.port.width().max(1) + mask) & !mask;
        (ask.object.start <= lines.start && lines.end <= ask.object.end).then_some(lines)
    }

    /// Fetches lines that nobody foresaw, and those that are likely to be missed next.
    #[cold]
    fn fetch_now(&mut self, missed: &Range<usize>, object: &Range<usize>) {
        let _miss = self.tally.serve_miss();
        let wished = self.strays.missed(missed, object, self.set.capacity / 3 * self.line_bytes);
        self.set.request();
        self.make_room((missed.len() + wished.len()) / self.line_bytes);
        for line in missed.clone().step_by(self.line_bytes).chain(wished.clone().step_by(self.line_bytes)) {
            self.set.note(line, object, 0);
        }
        self.set.request();
        self.set.lines.wait();
    }

    /// The parts of `bytes` that lie in each line, with that line.
    fn parts(&self, bytes: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
        let line_bytes = self.line_bytes;
        let lines = (bytes.start & !(line_bytes - 1)..bytes.end).step_by(line_bytes);
        lines.map(move |line| (line, line.max(bytes.start)..(line + line_bytes).min(bytes.end)))
    }

    /// Where the bytes of an access are, if all its `lines` are on the set.
    #[inline]
    fn assemble(&mut self, ask: &Ask, lines: &Range<usize>) -> Option<usize> {
        if lines.len() == self.line_bytes {
            return Some(self.set.find(lines.start)? + (ask.address - lines.start));
        }
        let joined = self.joined.as_mut_ptr() as usize;
        for (line, part) in self.parts(ask.address..ask.address + ask.port.width()) {
            let place = self.set.find(line)? + (part.start - line);
            // SAFETY: the part is in the line, and no access is wider than `joined`.
            unsafe { copy(place, joined + (part.start - ask.address), part.len()) };
        }
        Some(joined)
    }

    fn mark(&self, address: usize, place: usize, bytes: usize) {
        if place != address {
            // SAFETY: every buffered byte has its mark.
            unsafe { ((place + self.set.lines.marks_distance()) as *mut u8).write_bytes(u8::MAX, bytes) };
        }
    }

    /// Moves the bytes of a straddling store into their lines.
    #[inline]
    fn commit(&mut self) {
        let Some(bytes) = self.uncommitted.take() else { return };
        for (line, part) in self.parts(bytes.clone()) {
            let place = self.set.find(line).expect("the store found its lines") + (part.start - line);
            // SAFETY: the part is in the line, and the program has stored it to `joined`.
            unsafe { copy(self.joined.as_ptr() as usize + (part.start - bytes.start), place, part.len()) };
            self.mark(part.start, place, part.len());
        }
        self.open_windows();
    }
}

impl Buffers for HashedGather {
    fn access(&mut self, ask: &Ask) -> Served {
        self.commit();
        let Some(lines) = self.lines_of(ask) else { return Served::Refused };
        let foreseen = self.assemble(ask, &lines);
        let fetched = foreseen.or_else(|| {
            self.fetch_now(&lines, &ask.object);
            self.assemble(ask, &lines)
        });
        let Some(place) = fetched else { return Served::Refused };
        if ask.port.stores() && lines.len() > self.line_bytes {
            self.uncommitted = Some(ask.address..ask.address + ask.port.width());
            self.ports.iter().for_each(|port| port.close());
        } else if ask.port.stores() {
            self.mark(ask.address, place, ask.port.width());
        }
        if foreseen.is_some() { Served::At(place) } else { Served::Unforeseen(place) }
    }

    fn peek(&mut self, ask: &Ask, _: bool) -> Peeked {
        self.commit();
        let Some(lines) = self.lines_of(ask) else { return Peeked::Later };
        if let Some(place) = self.assemble(ask, &lines) {
            return Peeked::At(place);
        }
        if lines.step_by(self.line_bytes).all(|line| self.set.note(line, &ask.object, SPARE_LINES)) {
            return Peeked::Later;
        }
        self.window.overflowed = true;
        Peeked::Full
    }

    fn release(&mut self) {
        self.commit();
        if self.set.drain() {
            self.set.empty();
            self.open_windows();
        }
        self.set.lines.finish_drains();
    }

    fn clear(&mut self) {
        self.release();
        std::iter::once(&mut self.set).chain(&mut self.other).for_each(HashedSet::empty);
    }

    fn is_fragile(&self) -> bool {
        std::iter::once(&self.set).chain(&self.other).any(|set| set.lines.fragile)
    }

    fn begin_batch(&mut self, iterations: usize) {
        self.commit();
        let last = std::mem::replace(&mut self.window, Demand { iterations, ..Demand::default() });
        if self.set.has_lost_a_line(self.job.cache) {
            self.set.drain();
            self.set.empty();
            self.open_windows();
        }
        let expected = last.lines * iterations / last.iterations.max(1);
        self.make_room(if last.overflowed { self.set.capacity + 1 } else { expected * 3 / 2 + 2 * SPARE_LINES });
    }

    fn face_ahead(&mut self, ahead: bool) -> bool {
        if ahead == self.faces_ahead {
            return true;
        }
        if self.other.is_none() && !self.stores {
            self.other = HashedSet::new(self.job, self.line_bytes, false, self.set.capacity, self.tally);
        }
        let Some(other) = &mut self.other else { return false };
        std::mem::swap(&mut self.set, other);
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
        let before = self.set.len();
        if self.set.noted() <= self.window.lines / STRAGGLER_DIVISOR {
            self.set.note_onwards(ONWARD_BYTES, SPARE_LINES);
        }
        let sent = self.set.request();
        self.window.lines += self.set.len() - before;
        sent
    }

    fn has_arrived(&self) -> bool {
        self.set.lines.has_arrived()
    }

    fn receive(&mut self) {
        self.set.lines.wait();
    }
}
