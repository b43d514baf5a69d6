//! Streams: a ring of lines that runs ahead of one cursor, with whole bytes or selected fields.

pub mod changes;
pub mod lead_time;
pub mod rows;
pub mod run;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use farside_abi::{LINE_BYTES, MAX_WIDTH};
use farside_cache::{Class, Hold, Home, SignalMask};
use farside_governor::budget::Use;

use self::lead_time::LeadTime;
use self::rows::{Rows, Shape};
use self::run::Run;
use crate::buffers::loan::Loan;
use crate::buffers::transfer::Transfer;
use crate::buffers::{Ask, Buffers, Peeked, Served, copy};
use crate::job::Job;
use crate::port::{Port, Side};
use crate::tally::Tally;

/// One line behind the cursor, one under it, and enough ahead to keep several lenders busy.
const SLOTS: usize = 8;
/// Written lines keep their slots until they are acknowledged.
const DRAINING_SLOTS: usize = 8;
const LARGEST_LINE_BYTES: usize = 256 << 10;
const SMALLEST_LINE_BYTES: usize = 16 << 10;
/// A stream starts a little before its first byte, for loops that look at their neighbours.
const START_BYTES: usize = 4096;

struct Line {
    rows: Rows,
    transfer: Transfer,
    used: bool,
    /// Keeps a mapped line in place while the loop is in it.
    hold: Option<Hold>,
}

pub(crate) struct Stream {
    job: &'static Job,
    tally: &'static Tally,
    ports: Vec<Port>,
    shape: Shape,
    run: Run,
    lead_time: LeadTime,
    /// In the order in which the loop will reach them. Those that it has reached come first.
    lines: VecDeque<Line>,
    reached_lines: usize,
    /// Lines that are done with, but whose slots a request may still be using.
    leaving: VecDeque<Line>,
    free_slots: Vec<usize>,
    /// The first row that no line holds yet.
    frontier: usize,
    /// The border that this run began at.
    own_border: usize,
    object: Range<usize>,
    backwards: bool,
    fragile: bool,
    /// For an access that straddles two lines.
    joined: Box<[u8; MAX_WIDTH]>,
    /// Last, so that it outlives the lines' requests.
    _memory: Loan,
}

impl Stream {
    pub fn new(job: &'static Job, shape: Shape, ports: &[Port], tally: &'static Tally) -> Option<Self> {
        let slots = SLOTS + if shape.writes() { DRAINING_SLOTS } else { 0 };
        let line_bytes =
            (job.most_bytes(Use::StreamBuffer) / slots).clamp(SMALLEST_LINE_BYTES, LARGEST_LINE_BYTES) & !63;
        let most_rows = (line_bytes / shape.row_bytes).min(LINE_BYTES.div_ceil(shape.stride));
        let slot_bytes = (most_rows * shape.slot_bytes_per_row()).next_multiple_of(64);
        let fewest_rows = (SMALLEST_LINE_BYTES / shape.row_bytes).min(most_rows);
        if fewest_rows == 0 {
            return None;
        }
        let memory = Loan::new(job, slots * slot_bytes)?;
        tally.set_line(most_rows.min(LINE_BYTES / shape.stride) * shape.row_bytes);
        Some(Self {
            job,
            tally,
            ports: ports.to_vec(),
            run: Run::new(fewest_rows, most_rows),
            lead_time: LeadTime::new(Instant::now()),
            lines: VecDeque::new(),
            reached_lines: 0,
            leaving: VecDeque::new(),
            free_slots: (0..slots).map(|slot| memory.address() + slot * slot_bytes).collect(),
            frontier: 0,
            own_border: 0,
            object: 0..0,
            backwards: shape.backwards,
            fragile: false,
            joined: Box::new([0; MAX_WIDTH]),
            shape,
            _memory: memory,
        })
    }

    fn find(&self, row: usize) -> Option<usize> {
        self.lines.iter().position(|line| self.shape.holds(&line.rows, row))
    }

    /// Moves the cursor to `row`, and returns its line. `None` if the row is not wholly in the object.
    fn move_to(&mut self, row: usize, object: &Range<usize>) -> Option<usize> {
        let found = self.find(row);
        if let Some(place) = found.filter(|&place| place < self.reached_lines) {
            return Some(place);
        }
        let _signals = SignalMask::block();
        if let Some(left) = self.lines.range(..self.reached_lines).next_back() {
            self.lead_time.passed(left.rows.count, Instant::now());
        }
        let still_there = |line: &Line| !line.rows.mapped || self.job.cache.home(line.rows.first) == Home::Mapped;
        let place = match found.filter(|&place| still_there(&self.lines[place])) {
            Some(place) => place,
            None if found.is_none() && self.is_next(row, object) => {
                self.keep_only_last();
                self.tally.borders.remove(self.frontier.max(self.own_border + 1)..=row);
                self.extend(Class::Demand, Some(row)).then(|| self.find(row)).flatten()?
            }
            None => self.restart(row, object)?,
        };
        self.lines.range(self.reached_lines..=place).for_each(|line| self.run.reached(line.rows.count));
        let behind = place.saturating_sub(1);
        (0..behind).for_each(|_| self.retire_first());
        let place = place - behind;
        self.reached_lines = place + 1;
        if self.lines[place].rows.mapped {
            self.lines[place].hold = Some(self.job.cache.hold(self.lines[place].rows.first));
        }

        // Two lines at a time, since a send costs as much as 40 KiB.
        self.reclaim_slots();
        if self.job.config.prefetch && (self.free_slots.len() >= 2 || self.lines.len() <= 3) {
            let lead_rows = self.lead_time.rows();
            while self.run.wants_more(lead_rows) && !self.free_slots.is_empty() && self.extend(Class::Prefetch, None) {}
        }
        self.job.cache.lane().flush();
        Some(place)
    }

    /// Whether the next line would hold `row`.
    fn is_next(&self, row: usize, object: &Range<usize>) -> bool {
        let next = self.shape.cut(self.frontier, self.run.next_rows(), self.backwards, object);
        let holds = |(first, count)| self.shape.holds(&Rows { first, count, slot: 0, mapped: false }, row);
        !self.lines.is_empty() && *object == self.object && next.is_some_and(holds)
    }

    fn keep_only_last(&mut self) {
        self.lines.range(self.reached_lines..).for_each(|line| self.run.reached(line.rows.count));
        (1..self.lines.len()).for_each(|_| self.retire_first());
        self.reached_lines = self.lines.len();
    }

    /// The loop has jumped.
    fn restart(&mut self, row: usize, object: &Range<usize>) -> Option<usize> {
        if let Some(last) = self.reached_lines.checked_sub(1).map(|place| self.lines[place].rows) {
            let (low, high) = (last.first, last.first + last.count * self.shape.stride);
            let step_bytes = START_BYTES.max(2 * self.shape.stride);
            let turned = if self.backwards {
                (high..high + step_bytes).contains(&row)
            } else {
                (low - step_bytes..low).contains(&row)
            };
            self.backwards ^= turned;
            self.tally.missed();
        }
        self.clear();
        self.run.restart();
        self.object = object.clone();
        self.frontier = match (self.shape.is_whole(), self.backwards) {
            (false, _) => row,
            (true, false) => row & !(START_BYTES - 1),
            (true, true) => row | (START_BYTES - 1),
        };
        if !self.backwards {
            self.own_border = if self.shape.is_whole() { self.frontier + START_BYTES } else { row };
            self.tally.borders.add(self.own_border);
        }
        self.extend(Class::Demand, Some(row)).then_some(0)
    }

    /// Leaves a border where a run has ended, if it had looked further. No other run begins at the end of a sweep.
    fn mark_end(&self) {
        let mut ahead = self.lines.range(self.reached_lines..).map(|line| line.rows.first);
        if let Some(end) = ahead.next().filter(|_| !self.backwards && ahead.len() > 0)
            && self.tally.borders.first_from(end).is_none_or(|border| border > self.frontier)
        {
            self.tally.borders.add(end);
        }
    }

    /// How many rows lie between the frontier and the next border after the row that the loop `needs`.
    fn rows_to_border(&self, needs: Option<usize>) -> usize {
        let from = needs.map_or(self.frontier, |row| row + 1).max(self.own_border + 1);
        let border = self.tally.borders.first_from(from).filter(|_| !self.backwards);
        border.map_or(usize::MAX, |border| (border - self.frontier).div_ceil(self.shape.stride))
    }

    /// Requests the line at the frontier. False at a border or the object's end, or if every slot holds a line.
    fn extend(&mut self, class: Class, needs: Option<usize>) -> bool {
        let rows =
            if class == Class::Prefetch { self.run.next_rows_of(self.lead_time.rows()) } else { self.run.next_rows() };
        let most = rows.min(self.rows_to_border(needs));
        let Some((first, count)) =
            (most > 0).then(|| self.shape.cut(self.frontier, most, self.backwards, &self.object)).flatten()
        else {
            return false;
        };
        if self.free_slots.is_empty() {
            self.leaving.front_mut().into_iter().for_each(|line| line.transfer.wait());
            self.reclaim_slots();
        }
        let Some(slot) = self.free_slots.pop() else { return false };
        let mut rows = Rows { first, count, slot, mapped: false };
        let mut transfer = Transfer::new(self.job.cache, self.tally);
        // SAFETY: a line's rows fit a slot, which is its own until its transfer is done.
        self.fragile |= unsafe { self.shape.fill(&mut rows, &mut transfer, class) };
        self.lines.push_back(Line { rows, transfer, used: false, hold: None });
        self.run.planned(count);
        self.frontier = if self.backwards { first - self.shape.stride } else { first + count * self.shape.stride };
        true
    }

    fn retire_first(&mut self) {
        let Some(mut line) = self.lines.pop_front() else { return };
        self.ports.iter().for_each(|port| port.close_views());
        if !line.rows.mapped {
            self.tally.dropped(line.rows.count * self.shape.row_bytes, line.used);
        }
        if line.used {
            // SAFETY: a used line has arrived, and `leaving` keeps its slot.
            unsafe { self.shape.drain(&line.rows, &mut line.transfer) };
        }
        line.hold = None;
        self.leaving.push_back(line);
    }

    fn reclaim_slots(&mut self) {
        while let Some(line) = self.leaving.pop_front_if(|line| line.transfer.is_done()) {
            self.free_slots.push(line.rows.slot);
        }
    }

    /// Points a view at a line, and returns the place of `address` in it.
    fn open(&mut self, place: usize, port: Port, side: Side, address: usize) -> usize {
        let line = &mut self.lines[place];
        self.lead_time.waited(line.transfer.wait_timed());
        if side == Side::Loop && !std::mem::replace(&mut line.used, true) {
            // SAFETY: it has arrived, and the loop has had no view of it.
            unsafe { self.shape.keep_originals(&line.rows) };
        }
        let (view, marks) = self.shape.view(&line.rows, port);
        port.set_view(side, view);
        if self.shape.is_whole() {
            return address.wrapping_add(view.base);
        }
        let row = (address - view.low) / self.shape.stride;
        if port.stores() && side == Side::Loop {
            port.edit(|window| window.marks = marks);
            // SAFETY: the column has a mark for each row.
            unsafe { ((marks + row) as *mut u8).write(u8::MAX) };
        }
        view.base + row * view.pitch
    }

    /// Serves an access from the lines that `locate` finds, piece by piece if it straddles two.
    fn serve(
        &mut self,
        port: Port,
        side: Side,
        address: usize,
        mut locate: impl FnMut(&mut Self, usize) -> Option<usize>,
    ) -> Option<usize> {
        let joined = self.joined.as_mut_ptr() as usize;
        let mut copied = 0;
        while copied < port.width() {
            let place = locate(self, self.shape.row_of(port, address + copied))?;
            let bytes = self.open(place, port, side, address + copied);
            let Rows { first, count, .. } = self.lines[place].rows;
            let here = (first + count).saturating_sub(address + copied).min(port.width() - copied);
            if !self.shape.is_whole() || here == port.width() {
                return Some(bytes);
            }
            // SAFETY: these bytes are in the line, and no access is wider than `joined`.
            unsafe { copy(bytes, joined + copied, here) };
            copied += here;
        }
        Some(joined)
    }
}

impl Buffers for Stream {
    fn access(&mut self, &Ask { port, address, ref object, .. }: &Ask) -> Served {
        self.serve(port, Side::Loop, address, |stream, row| stream.move_to(row, object))
            .map_or(Served::Refused, Served::At)
    }

    fn peek(&mut self, &Ask { port, address, ref object, .. }: &Ask, now: bool) -> Peeked {
        let locate = |stream: &mut Self, row| {
            if now {
                return stream.move_to(row, object);
            }
            if stream.is_next(row, object) {
                stream.extend(Class::Demand, None);
            }
            stream.find(row)
        };
        self.serve(port, Side::Runahead, address, locate).map_or(Peeked::Full, Peeked::At)
    }

    fn release(&mut self) {
        if self.shape.writes() {
            self.clear();
        }
    }

    fn clear(&mut self) {
        self.mark_end();
        while !self.lines.is_empty() {
            self.retire_first();
        }
        // What is fetched next may be what was just written. Unused reads can finish in their own time.
        if self.shape.writes() {
            self.leaving.iter_mut().for_each(|line| line.transfer.wait());
        }
        self.reclaim_slots();
        (self.reached_lines, self.fragile) = (0, false);
    }

    fn is_fragile(&self) -> bool {
        self.fragile
    }
}
