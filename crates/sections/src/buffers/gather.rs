//! Gathers: small lines from anywhere, requested a window at a time and kept where the replies put them.
//!
//! The scout *wants* lines; at the end of its round they are sorted by slab, which gives each its position, and
//! requested. A reply lands at its positions without being looked at. A line is wanted once a window, however hot it is.
//!
//! If the section stores, its lines are aligned, so that a byte is in one line only. Stores change the line and mark
//! their bytes; later loads find the same line. The marked bytes drain when the window ends, and nothing is fetched
//! until they have been acknowledged.

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Section};
use farside_cache::{Buffer, Class, Op, Slab};

use super::by_slab::BySlab;
use super::outbox::{Element, Outbox};
use super::table::{MAPPED, Probe, Table, WANTED};
use super::transfer::{Settled, Transfer, settled, straddles};
use super::{Buffers, Peeked, Served, copy, marks, narrow, span, zero};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

const MOST_LINES: usize = 32 << 10;
const FEWEST_LINES: usize = 4 * MAX_WIDTH;
const MOST_DATA_BYTES: usize = 1 << 20;
const RUN_GROWTH: usize = 4;

/// A line that the scout has wanted, and its entry in the table.
#[derive(Clone, Copy)]
struct Wanted {
    line: usize,
    index: usize,
}

pub(super) struct Gather {
    tally: &'static Tally,
    ports: Vec<Port>,
    line_bytes: usize,
    aligned: bool,
    transfer: Transfer,
    /// Only if the section stores.
    outbox: Option<Outbox>,
    table: Table,
    wanted: Vec<Wanted>,
    located: Vec<(u32, Slab, u32)>,
    by_slab: BySlab,
    capacity: usize,
    next_position: usize,
    /// By position, if the section stores: the line that is there.
    lines: Vec<usize>,
    offsets: usize,
    data: usize,
    /// The iterations of the current window, and whether it ran out of room.
    iterations: usize,
    overflowed: bool,
    fragile: bool,
    /// The lines that the last miss fetched.
    last_miss: Range<usize>,
    joined: Box<[u8; MAX_WIDTH]>,
    /// Last, so that it outlives the requests.
    _memory: Buffer,
}

impl Gather {
    pub fn new(job: &Job, section: &Section, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let (line_bytes, aligned) = (section.line_bytes as usize, section.aligned != 0);
        let stores = ports.iter().any(|port| port.stores());
        if !(1..=MAX_WIDTH).contains(&line_bytes) || (aligned && !line_bytes.is_power_of_two()) || (stores && !aligned)
        {
            return None;
        }
        let bytes_per_line = 64 + line_bytes * if stores { 5 } else { 1 };
        let capacity = (job.thread_share_bytes() / 8 / bytes_per_line).min(MOST_DATA_BYTES / line_bytes);
        let capacity = 1 << capacity.clamp(FEWEST_LINES, MOST_LINES).ilog2();
        let data_bytes = capacity * line_bytes;
        let memory =
            job.cache.borrow(Table::bytes_for(capacity) + 4 * capacity + (data_bytes << usize::from(stores)))?;
        let offsets = memory.as_ptr() as usize + Table::bytes_for(capacity);
        let outbox = if stores { Some(Outbox::new(job, capacity, line_bytes, Some(data_bytes), tally)?) } else { None };
        tally.set_line(line_bytes);
        let mut gather = Self {
            tally,
            ports: ports.to_vec(),
            line_bytes,
            aligned,
            transfer: Transfer::new(job.cache, tally),
            outbox,
            // SAFETY: the table's bytes come first in `memory`.
            table: unsafe { Table::new(memory.as_ptr() as usize, capacity) },
            wanted: Vec::new(),
            located: Vec::new(),
            by_slab: BySlab::default(),
            capacity,
            next_position: MAPPED + 1,
            lines: vec![0; if stores { capacity } else { 0 }],
            offsets,
            data: offsets + 4 * capacity,
            iterations: 0,
            overflowed: false,
            fragile: false,
            last_miss: 0..0,
            joined: Box::new([0; MAX_WIDTH]),
            _memory: memory,
        };
        gather.empty(FEWEST_LINES);
        Some(gather)
    }

    fn marks_distance(&self) -> usize {
        self.capacity * self.line_bytes
    }

    fn data_at(&self, position: usize) -> usize {
        self.data + position * self.line_bytes
    }

    /// The addresses of the lines that an access touches. `None` if they are not all in the object.
    #[inline]
    fn lines_of(&self, port: Port, address: usize, object: &Range<usize>) -> Option<Range<usize>> {
        let lines = if self.aligned {
            let mask = self.line_bytes - 1;
            address & !mask..(address + port.width() + mask) & !mask
        } else {
            let start = address - port.access.offset as usize;
            start..start + self.line_bytes
        };
        (object.start <= lines.start && lines.end <= object.end).then_some(lines)
    }

    /// A line's position, after wanting it if it is new. `None` if there is no room.
    #[inline]
    fn want(&mut self, line: usize) -> Option<usize> {
        match self.table.probe(line) {
            Probe::Found { position, .. } => Some(position),
            Probe::Vacant { index } if self.room() > 0 => {
                self.table.want(index, line);
                self.wanted.push(Wanted { line, index });
                Some(WANTED)
            }
            _ => None,
        }
    }

    #[inline]
    fn room(&self) -> usize {
        self.table.room().min(self.capacity - self.next_position - self.wanted.len())
    }

    /// Wants all of `lines`. Returns whether they have all arrived, or `None` if there is no room.
    fn want_all(&mut self, lines: &Range<usize>) -> Option<bool> {
        let step = self.line_bytes;
        lines.clone().step_by(step).try_fold(true, |arrived, line| Some(arrived & (self.want(line)? != WANTED)))
    }

    /// A miss that follows on from the last is in a run too long for a window, such as a hub's edges. Each such miss
    /// wants more of what comes next, and leaves the room that its own store may need.
    fn read_ahead(&mut self, missed: &Range<usize>, object: &Range<usize>) {
        let wished = if missed.start == self.last_miss.end { RUN_GROWTH * self.last_miss.len() } else { 0 };
        let spare_lines = self.room().saturating_sub(missed.len() / self.line_bytes);
        let lines = (wished.min(object.end - missed.end) / self.line_bytes).min(spare_lines);
        self.last_miss = missed.start..missed.end + lines * self.line_bytes;
        self.want_all(&(missed.end..self.last_miss.end));
    }

    /// Where a line that has arrived is.
    fn bytes_of(&mut self, line: usize) -> usize {
        match self.table.probe(line) {
            Probe::Found { position: MAPPED, .. } => line,
            Probe::Found { position, .. } if position != WANTED => self.data_at(position),
            _ => unreachable!("the line has arrived"),
        }
    }

    /// Where a load finds its bytes, which are in `lines`.
    fn load(&mut self, lines: Range<usize>, bytes: Range<usize>) -> usize {
        if lines.len() == self.line_bytes {
            return self.bytes_of(lines.start) + (bytes.start - lines.start);
        }
        let joined = self.joined.as_mut_ptr() as usize;
        for line in lines.step_by(self.line_bytes) {
            let part = line.max(bytes.start)..(line + self.line_bytes).min(bytes.end);
            let from = self.bytes_of(line) + (part.start - line);
            // SAFETY: the part is in the line, and no access is wider than `joined`.
            unsafe { copy(from, joined + (part.start - bytes.start), part.len()) };
        }
        joined
    }

    /// Where a store puts its bytes. Lines that it straddles move to consecutive positions first.
    fn store(&mut self, lines: Range<usize>, bytes: Range<usize>) -> usize {
        let (line_bytes, distance) = (self.line_bytes, self.marks_distance());
        if lines.len() > line_bytes {
            for line in lines.clone().step_by(line_bytes) {
                let (from, Probe::Found { index, .. }) = (self.bytes_of(line), self.table.probe(line)) else {
                    unreachable!()
                };
                let to = self.take_position(index, line);
                // SAFETY: both are lines of ours, or the first is mapped; ours have their marks at `distance`.
                unsafe {
                    copy(from, to, line_bytes);
                    if from == line {
                        self.fragile = true;
                    } else {
                        copy(from + distance, to + distance, line_bytes);
                        zero(from + distance, line_bytes);
                    }
                }
            }
        }
        let pointer = self.bytes_of(lines.start) + (bytes.start - lines.start);
        if pointer != bytes.start {
            // SAFETY: as above.
            unsafe { ((pointer + distance) as *mut u8).write_bytes(u8::MAX, bytes.len()) };
        }
        pointer
    }

    /// Gives one line the next position, unmarked, and returns its bytes.
    fn take_position(&mut self, index: usize, line: usize) -> usize {
        let position = self.next_position;
        self.next_position += 1;
        self.table.set_position(index, position);
        if self.outbox.is_some() {
            self.lines[position] = line;
            // SAFETY: every position has its marks.
            unsafe { zero(self.data_at(position) + self.marks_distance(), self.line_bytes) };
        }
        self.data_at(position)
    }

    /// Finds the home of each wanted line, and deals with all that are not plainly on the lenders.
    fn locate(&mut self, wanted: &[Wanted]) {
        let (cache, line_bytes) = (self.transfer.cache, self.line_bytes);
        for (place, &Wanted { line, index }) in wanted.iter().enumerate() {
            match settled(cache, line) {
                Settled::Lenders { slab, offset } if !straddles(line, line_bytes) => {
                    self.by_slab.count(slab);
                    self.located.push((narrow(place), slab, offset));
                }
                Settled::Mapped if !straddles(line, line_bytes) => {
                    self.table.set_position(index, MAPPED);
                    crate::scout::prefetch(line);
                }
                _ => {
                    let into = self.take_position(index, line);
                    // SAFETY: the position is this line's until the window ends.
                    self.fragile |= unsafe { self.transfer.fetch(line..line + line_bytes, into, Class::Demand) };
                }
            }
        }
    }

    fn request(&mut self, wanted: &[Wanted]) {
        let first = self.next_position;
        self.next_position = self.by_slab.assign(first);
        assert!(self.next_position <= self.capacity, "`want` leaves a position for each line");
        for (place, slab, offset) in self.located.drain(..) {
            let (position, Wanted { line, index }) = (self.by_slab.position(slab), wanted[place as usize]);
            self.table.set_position(index, position);
            // SAFETY: the position is below the capacity.
            unsafe { (self.offsets as *mut u32).add(position).write(offset) };
            if let Some(cell) = self.lines.get_mut(position) {
                *cell = line;
            }
        }
        if self.outbox.is_some() {
            // SAFETY: every position has its marks.
            unsafe {
                zero(self.data_at(first) + self.marks_distance(), (self.next_position - first) * self.line_bytes)
            };
        }
        for (slab, positions) in self.by_slab.finish() {
            let bytes = positions.len() * self.line_bytes;
            let offsets = span(self.offsets + 4 * positions.start, positions.len());
            let op = Op::Gather {
                width: narrow(self.line_bytes),
                offsets,
                into: span(self.data_at(positions.start), bytes),
            };
            // SAFETY: these positions are not used before `receive`.
            unsafe { self.transfer.read(slab, Class::Demand, op, bytes) };
        }
    }

    /// Starts to write the marked bytes home. False if there are none.
    fn drain(&mut self) -> bool {
        let (data, line_bytes, distance) = (self.data, self.line_bytes, self.marks_distance());
        let Some(outbox) = &mut self.outbox else { return false };
        let lines = self.lines[..self.next_position].iter().enumerate().skip(MAPPED + 1);
        let elements = lines.map(|(position, &address)| Element { address, data: data + position * line_bytes });
        // SAFETY: every position has its marks.
        let marked = elements.filter(|element| marks::any(unsafe { &*span(element.data + distance, line_bytes) }));
        let any = marked.clone().next().is_some();
        if any {
            // SAFETY: there is at most one for each position, and only marked bytes are stored.
            unsafe { outbox.send(marked) };
        }
        any
    }

    /// Forgets every line, and makes room for about `lines`. The marked bytes have been drained.
    fn empty(&mut self, lines: usize) {
        self.table.reset(lines);
        self.wanted.clear();
        (self.next_position, self.fragile) = (MAPPED + 1, false);
        self.open_windows();
    }

    fn open_windows(&self) {
        for port in &self.ports {
            port.edit(|window| {
                (window.table, window.shift) = (self.table.address, self.table.shift());
                (window.extent, window.marks, window.arrived) = (self.data, self.marks_distance(), WANTED);
            });
        }
    }
}

impl Buffers for Gather {
    fn access(&mut self, port: Port, address: usize, object: &Range<usize>) -> Served {
        let Some(lines) = self.lines_of(port, address, object) else { return Served::Refused };
        let mut arrived = if self.room() >= 2 * (lines.len() / self.line_bytes) { self.want_all(&lines) } else { None };
        if arrived.is_none() {
            self.drain();
            self.empty(self.capacity);
            arrived = self.want_all(&lines);
        }
        let Some(foreseen) = arrived else { return Served::Refused };
        if !foreseen {
            self.tally.missed();
            self.read_ahead(&lines, object);
            self.send();
            self.receive();
        }
        let bytes = address..address + port.width();
        let pointer = if port.stores() { self.store(lines, bytes) } else { self.load(lines, bytes) };
        if foreseen { Served::At(pointer) } else { Served::Unforeseen(pointer) }
    }

    fn peek(&mut self, port: Port, address: usize, object: &Range<usize>, _: bool) -> Peeked {
        let Some(lines) = self.lines_of(port, address, object) else { return Peeked::Later };
        let arrived = if lines.len() == self.line_bytes {
            self.want(lines.start).map(|position| position != WANTED)
        } else {
            self.want_all(&lines)
        };
        match arrived {
            Some(true) => Peeked::At(self.load(lines, address..address + port.width())),
            Some(false) => Peeked::Later,
            None => {
                self.overflowed = true;
                Peeked::Full
            }
        }
    }

    fn release(&mut self) {
        if self.drain() {
            self.empty(self.table.len());
        }
        self.outbox.iter_mut().for_each(Outbox::wait);
    }

    fn clear(&mut self) {
        self.release();
        self.empty(self.table.len());
    }

    fn is_fragile(&self) -> bool {
        self.fragile
    }

    fn begin_window(&mut self, iterations: usize) {
        self.drain();
        let growth = if std::mem::take(&mut self.overflowed) { 4 } else { 1 };
        let lines = growth * self.table.len() * iterations / std::mem::replace(&mut self.iterations, iterations).max(1);
        self.empty(lines.max(iterations));
    }

    fn send(&mut self) -> bool {
        if self.wanted.is_empty() {
            return false;
        }
        self.outbox.iter_mut().for_each(Outbox::wait);
        let mut wanted = std::mem::take(&mut self.wanted);
        self.locate(&wanted);
        self.request(&wanted);
        wanted.clear();
        self.wanted = wanted;
        true
    }

    fn receive(&mut self) {
        self.transfer.wait();
    }
}
