//! Gathers: small lines from anywhere, requested a window at a time.
//!
//! The scout *wants* lines, and at the end of its round they are [requested](super::lines) and enter the
//! [trace](super::trace), where compiled code finds them. Stragglers, from a late round or a miss, are not worth
//! rewriting the trace for, and go to a [table](super::table) instead.
//!
//! A gather that stores has aligned lines, all of which pass through the table, so that each byte is buffered only once.
//! Stores change the line and mark their bytes; later loads find the same line. The marked bytes drain when the window
//! ends, and nothing is fetched until they have been acknowledged.

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Section};
use farside_cache::Buffer;

use super::lines::{ELSEWHERE, Lines};
use super::table::{Probe, Table, WANTED};
use super::trace::{Trace, Want};
use super::{Ask, Buffers, Peeked, Served, copy, narrow, span};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

const MOST_LINES: usize = 80 << 10;
const FEWEST_LINES: usize = 5 * MAX_WIDTH;
const MOST_DATA_BYTES: usize = 1280 << 10;
/// A round that wants less than this share of the trace has only stragglers.
const STRAGGLERS_DIVISOR: usize = 8;
/// How many wants ahead the table's entries are prefetched.
const PROBES_AHEAD: usize = 12;

/// Everything whose size depends on the window's.
struct Space {
    capacity: usize,
    trace: Trace,
    table: Table,
    lines: Lines,
    wants: *mut Want,
    /// Last, so that it outlives the requests.
    _memory: Buffer,
}

#[derive(Clone, Copy)]
struct Shape {
    line_bytes: usize,
    aligned: bool,
    stores: bool,
}

pub(super) struct Gather {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    shape: Shape,
    space: Space,
    wanted: usize,
    /// How many lines this round may want.
    room: usize,
    /// The iterations of the current window, and whether it ran out of room.
    iterations: usize,
    overflowed: bool,
    /// For an access that straddles lines.
    joined: Box<[u8; MAX_WIDTH]>,
    /// The bytes that a store has left in `joined`, and the trace's cursor before that. Until they are committed the
    /// trace is parked, so that no access can pass them.
    uncommitted: Option<(Range<usize>, usize)>,
}

impl Shape {
    fn table_lines(self, capacity: usize) -> usize {
        if self.aligned { capacity } else { (capacity / 4).max(FEWEST_LINES) }
    }

    fn most_lines(self, job: &Job) -> usize {
        let bytes_per_line = 56 + if self.aligned { 32 } else { 0 } + self.line_bytes * if self.stores { 5 } else { 1 };
        (job.thread_share_bytes() / 12 / bytes_per_line)
            .min(MOST_DATA_BYTES / self.line_bytes)
            .clamp(FEWEST_LINES, MOST_LINES)
    }
}

impl Space {
    fn new(job: &Job, shape: Shape, capacity: usize, tally: &'static Tally) -> Option<Self> {
        let capacity = capacity.next_multiple_of(16);
        let table = Trace::bytes_for(capacity);
        let wants = table + Table::bytes_for(shape.table_lines(capacity));
        let lines = wants + capacity * size_of::<Want>();
        let memory = job.cache.borrow(lines + Lines::bytes_for(capacity, shape.line_bytes, shape.stores))?;
        let start = memory.as_ptr() as usize;
        // SAFETY: each part has its own bytes of `memory`, which is dropped last.
        unsafe {
            Some(Self {
                capacity,
                trace: Trace::new(start, capacity),
                table: Table::new(start + table, shape.table_lines(capacity)),
                lines: Lines::new(job, start + lines, capacity, shape.line_bytes, shape.stores, tally)?,
                wants: (start + wants) as *mut Want,
                _memory: memory,
            })
        }
    }

    /// Requests the wanted lines that the table lacks, and enters them there.
    fn request_by_table(&mut self, wants: &mut [Want]) {
        for place in 0..wants.len() {
            wants.get(place + PROBES_AHEAD).into_iter().for_each(|ahead| self.table.prefetch(ahead.line));
            match self.table.probe(wants[place].line) {
                Probe::Vacant { index } => {
                    self.table.want(index, wants[place].line);
                    wants[place].place = 0;
                }
                Probe::Found { .. } | Probe::Full => wants[place].place = ELSEWHERE,
            }
        }
        self.lines.request(wants);
        // A line's first want comes before its others.
        for place in 0..wants.len() {
            wants.get(place + PROBES_AHEAD).into_iter().for_each(|ahead| self.table.prefetch(ahead.line));
            let want = &mut wants[place];
            match self.table.probe(want.line) {
                Probe::Found { index, number: WANTED } => {
                    self.table.set(index, self.lines.number_of(want.line, want.place))
                }
                Probe::Found { number, .. } => want.place = self.lines.place_of(want.line, number),
                Probe::Vacant { .. } | Probe::Full => want.line = farside_abi::Traced::VACANT.line,
            }
        }
    }

    #[inline]
    fn look_up(&mut self, line: usize) -> Option<usize> {
        match (self.table.len() > 0).then(|| self.table.probe(line))? {
            Probe::Found { number, .. } => Some(self.lines.place_of(line, number)),
            Probe::Vacant { .. } | Probe::Full => None,
        }
    }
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
        let mut gather = Self {
            job,
            tally,
            ports: ports.to_vec(),
            shape,
            space: Space::new(job, shape, FEWEST_LINES, tally)?,
            wanted: 0,
            room: 0,
            iterations: 0,
            overflowed: false,
            joined: Box::new([0; MAX_WIDTH]),
            uncommitted: None,
        };
        gather.empty(FEWEST_LINES);
        Some(gather)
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

    fn measure_room(&mut self) {
        let Space { capacity, trace, table, lines, .. } = &self.space;
        let room = capacity - lines.used().max(trace.len());
        self.room = if self.shape.aligned { room.min(table.room()) } else { room };
    }

    /// Finds a line for the scout, or wants it. `Err` if there is no room.
    #[inline]
    fn peek_line(&mut self, line: usize, iteration: u32) -> Result<Option<usize>, ()> {
        if let found @ Some(_) = self.space.trace.find_ahead(line, iteration) {
            return Ok(found);
        }
        let found = self.space.look_up(line);
        // SAFETY: the first `wanted` have been written, and `room` is at most the capacity.
        unsafe {
            let last = self.wanted.checked_sub(1).map(|last| (*self.space.wants.add(last)).line);
            if last == Some(line) || (found.is_some() && !self.shape.aligned) {
                return Ok(found);
            }
            if self.wanted >= self.room {
                self.overflowed = true;
                return found.map(Some).ok_or(());
            }
            let after = narrow(self.space.trace.cursor());
            self.space.wants.add(self.wanted).write(Want { line, place: 0, iteration, after });
        }
        self.wanted += 1;
        Ok(found)
    }

    /// Finds a line for the real loop.
    fn find(&mut self, line: usize, iteration: u32) -> Option<usize> {
        self.space.trace.find(line, iteration).or_else(|| self.space.look_up(line))
    }

    /// Fetches lines that nobody foresaw. To make room, it may end the window.
    #[cold]
    fn fetch_now(&mut self, lines: &Range<usize>) {
        self.tally.missed();
        let want = |line| Want { line, place: 0, iteration: 0, after: 0 };
        let mut wants: Vec<Want> = lines.clone().step_by(self.shape.line_bytes).map(want).collect();
        if self.room.min(self.space.table.room()) < wants.len() {
            self.space.lines.drain();
            self.empty(self.space.capacity);
        }
        self.space.request_by_table(&mut wants);
        self.space.lines.wait();
        self.measure_room();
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
        mut find: impl FnMut(&mut Self, usize) -> Option<usize>,
    ) -> Option<usize> {
        if lines.len() == self.shape.line_bytes {
            return Some(find(self, lines.start)? + (ask.address - lines.start));
        }
        let joined = self.joined.as_mut_ptr() as usize;
        let mut whole = true;
        for (line, part) in self.parts(ask.address..ask.address + ask.port.width()) {
            match find(self, line) {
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
        let Some((bytes, cursor)) = self.uncommitted.take() else { return };
        self.space.trace.set_cursor(cursor);
        for (line, part) in self.parts(bytes.clone()) {
            let place = self.space.look_up(line).expect("the store found its lines") + (part.start - line);
            // SAFETY: the part is in the line, and the program has stored it to `joined`.
            unsafe { copy(self.joined.as_ptr() as usize + (part.start - bytes.start), place, part.len()) };
            self.mark(part.start, place, part.len());
        }
    }

    /// Forgets every line, and makes room for about `lines`. The marked bytes have been drained.
    fn empty(&mut self, lines: usize) {
        let space = &mut self.space;
        space.trace.clear();
        space.lines.clear();
        space.table.reset(self.shape.table_lines(lines).max(FEWEST_LINES / 4));
        let (trace, marks) = (space.trace.cursor_cell(), space.lines.marks_distance());
        self.ports.iter().for_each(|port| port.edit(|window| (window.trace, window.marks) = (trace, marks)));
        self.wanted = 0;
        self.measure_room();
    }
}

impl Buffers for Gather {
    fn access(&mut self, ask: &Ask) -> Served {
        self.commit();
        let Some(lines) = self.lines_of(ask) else { return Served::Refused };
        let find = |gather: &mut Self, line| gather.find(line, ask.iteration);
        let foreseen = self.assemble(ask, &lines, find);
        let fetched = foreseen.or_else(|| {
            self.fetch_now(&lines);
            self.assemble(ask, &lines, find)
        });
        let Some(place) = fetched else { return Served::Refused };
        if ask.port.stores() && lines.len() > self.shape.line_bytes {
            self.uncommitted = Some((ask.address..ask.address + ask.port.width(), self.space.trace.cursor()));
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
        let find = |gather: &mut Self, line| {
            gather.peek_line(line, ask.iteration).unwrap_or_else(|()| {
                otherwise = Peeked::Full;
                None
            })
        };
        self.assemble(ask, &lines, find).map_or(otherwise, Peeked::At)
    }

    fn release(&mut self) {
        self.commit();
        if self.space.lines.drain() {
            self.empty(self.space.lines.used());
        }
        self.space.lines.finish_drains();
    }

    fn clear(&mut self) {
        self.release();
        self.empty(self.space.lines.used());
    }

    fn is_fragile(&self) -> bool {
        self.space.lines.fragile
    }

    fn begin_window(&mut self, iterations: usize) {
        self.commit();
        self.space.lines.drain();
        let growth = if std::mem::take(&mut self.overflowed) { 3 } else { 1 };
        let last_lines = self.space.lines.used().max(self.space.trace.len());
        let lines = growth * last_lines * iterations / std::mem::replace(&mut self.iterations, iterations).max(1);
        let capacity = (lines.next_power_of_two() / 4 * 5).min(self.shape.most_lines(self.job));
        if lines > self.space.capacity && capacity > self.space.capacity + self.space.capacity / 8 {
            self.space.lines.finish_drains();
            Space::new(self.job, self.shape, capacity, self.tally).into_iter().for_each(|space| self.space = space);
        }
        self.empty(lines + lines / 4);
    }

    fn send(&mut self, is_own_scout: bool) -> bool {
        let space = &mut self.space;
        // SAFETY: they have been written, and nothing else refers to them.
        let wants = unsafe { &mut *span::<Want>(space.wants as usize, std::mem::take(&mut self.wanted)) };
        let are_stragglers = !is_own_scout || wants.len() * STRAGGLERS_DIVISOR < space.trace.len();
        let fit_table = wants.len() <= space.table.room();
        if self.shape.aligned || (are_stragglers && fit_table) {
            space.request_by_table(wants);
        } else if is_own_scout {
            space.lines.request(wants);
        }
        self.job.cache.lane().flush();
        if is_own_scout {
            if !(are_stragglers && fit_table) {
                space.trace.merge(wants);
            }
            space.trace.set_cursor(0);
        }
        self.measure_room();
        !wants.is_empty()
    }

    fn receive(&mut self) {
        self.space.lines.wait();
    }
}
