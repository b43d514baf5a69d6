//! The buffers of one window of a gather, carved from one loan.

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Traced, Want};

use super::lines::{ELSEWHERE, Lines};
use super::loan::Loan;
use super::span;
use super::table::Table;
use super::trace::Trace;
use crate::job::Job;
use crate::tally::Tally;

pub(super) const FEWEST_LINES: usize = 5 * MAX_WIDTH;
const MOST_LINES: usize = 60 << 10;
const MOST_DATA_BYTES: usize = 1280 << 10;
/// A round that wants less than this share of the trace has only stragglers.
const STRAGGLERS_DIVISOR: usize = 8;
/// How many wants ahead the table's entries are prefetched.
const PROBES_AHEAD: usize = 12;

/// What a gather's lines are like.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub line_bytes: usize,
    pub aligned: bool,
    pub stores: bool,
}

pub(super) struct Space {
    shape: Shape,
    pub capacity: usize,
    pub trace: Trace,
    table: Table,
    pub lines: Lines,
    wants: usize,
    /// How many lines this round may want.
    room: usize,
    /// The iterations of its window, and whether that ran out of room.
    pub iterations: usize,
    pub overflowed: bool,
    /// Last, so that it outlives the requests.
    _memory: Loan,
}

/// There is no room to want another line.
pub(super) struct Full;

impl Shape {
    fn table_lines(self, capacity: usize) -> usize {
        if self.aligned { capacity } else { (capacity / 8).max(FEWEST_LINES / 4) }
    }

    /// The largest window that the budget allows. One that only loads may have two.
    pub fn most_lines(self, job: &Job) -> usize {
        let bytes_per_line = if self.stores { 64 + 5 * self.line_bytes } else { 2 * (34 + self.line_bytes) };
        let lines = job.thread_share_bytes() / 16 / bytes_per_line;
        lines.min(MOST_DATA_BYTES / self.line_bytes).clamp(FEWEST_LINES, MOST_LINES)
    }
}

impl Space {
    pub fn new(job: &Job, shape: Shape, capacity: usize, tally: &'static Tally) -> Option<Self> {
        let capacity = capacity.next_multiple_of(16);
        let table = Trace::bytes_for(capacity);
        let wants = table + Table::bytes_for(shape.table_lines(capacity));
        let lines = wants + capacity * size_of::<Want>();
        let memory = Loan::new(job, lines + Lines::bytes_for(capacity, shape.line_bytes, shape.stores))?;
        let start = memory.address();
        // SAFETY: each part has its own bytes of `memory`, which is dropped last.
        let mut space = unsafe {
            Self {
                shape,
                capacity,
                trace: Trace::new(start, capacity),
                table: Table::new(start + table, shape.table_lines(capacity)),
                lines: Lines::new(job, start + lines, capacity, shape.line_bytes, shape.stores, tally)?,
                wants: start + wants,
                room: 0,
                iterations: 0,
                overflowed: false,
                _memory: memory,
            }
        };
        space.empty(capacity);
        Some(space)
    }

    /// The lines that its window needed.
    pub fn used(&self) -> usize {
        self.lines.used().max(self.trace.len())
    }

    /// Forgets every line, and makes room for about `lines`. The marked bytes have been drained.
    pub fn empty(&mut self, lines: usize) {
        self.lines.clear();
        self.trace.clear();
        self.table.reset(self.shape.table_lines(lines).max(FEWEST_LINES / 4));
        self.begin_round();
    }

    fn begin_round(&mut self) {
        let room = self.capacity - self.used();
        self.room = if self.shape.aligned { room.min(self.table.room()) } else { room };
        let (wants, head) = (self.wants, self.trace.head());
        (head.next_want, head.wants_end) = (wants, 0);
    }

    #[inline]
    fn wanted(&mut self) -> usize {
        (self.trace.head().next_want - self.wants) / size_of::<Want>()
    }

    #[inline]
    pub fn look_up(&mut self, line: usize) -> Option<usize> {
        let traced = *(self.table.len() > 0).then(|| self.table.get(line))??;
        Some(self.lines.place_of(traced))
    }

    /// Finds a line for the real loop.
    #[inline]
    pub fn find(&mut self, line: usize, iteration: u16) -> Option<usize> {
        self.trace.find(line, iteration).map(|traced| self.lines.place_of(traced)).or_else(|| self.look_up(line))
    }

    /// Finds a line for the scout, or wants it.
    #[inline]
    pub fn peek(&mut self, line: usize, iteration: u16, object: &Range<usize>) -> Result<Option<usize>, Full> {
        if self.trace.len() > 0 {
            if let Some(traced) = self.trace.find_ahead(line, iteration) {
                return Ok(Some(self.lines.place_of(traced)));
            }
        } else if self.table.len() == 0 && !self.shape.aligned {
            // Nothing can be found, so the scout may as well note its wants by itself.
            let (wants_end, span) = (self.wants + self.room * size_of::<Want>(), object.len() - self.shape.line_bytes);
            let head = self.trace.head();
            (head.wants_end, head.low, head.span) = (wants_end, object.start, span);
        }
        let (found, wanted, next) = (self.look_up(line), self.wanted(), self.trace.head().next_want as *mut Want);
        // SAFETY: the wants before `next` have been written.
        let is_repeat = wanted > 0 && unsafe { next.sub(1).read() }.traced.line() == line;
        if is_repeat || (found.is_some() && !self.shape.aligned) {
            return Ok(found);
        }
        if wanted >= self.room {
            self.overflowed = true;
            return found.map(Some).ok_or(Full);
        }
        let after = u16::try_from(self.trace.cursor()).expect("a trace has fewer than 65,536 lines");
        // SAFETY: `room` is at most the capacity.
        unsafe { next.write(Want { traced: Traced::new(line, 0), offset: 0, iteration, after }) };
        self.trace.head().next_want += size_of::<Want>();
        Ok(found)
    }

    /// Queues requests for what the round wanted. Only its own scout's wants can enter the trace. False if there were none.
    pub fn request(&mut self, is_own_scout: bool) -> bool {
        // SAFETY: they have been written, and nothing else refers to them.
        let wants = unsafe { &mut *span::<Want>(self.wants, self.wanted().min(self.room)) };
        let are_few = !is_own_scout || wants.len() * STRAGGLERS_DIVISOR < self.trace.len();
        let are_stragglers = are_few && wants.len() <= self.table.room();
        if self.shape.aligned || are_stragglers {
            self.request_by_table(wants);
        } else if is_own_scout {
            self.lines.request(wants);
        }
        if is_own_scout {
            if !are_stragglers {
                self.trace.merge(wants);
            }
            self.trace.set_cursor(0);
        }
        self.begin_round();
        !wants.is_empty()
    }

    /// How many lines `fetch` has room for.
    pub fn fetch_room(&self) -> usize {
        self.room.min(self.table.room())
    }

    /// Fetches lines that nobody foresaw.
    pub fn fetch(&mut self, lines: impl Iterator<Item = usize>) {
        let want = |line| Want { traced: Traced::new(line, 0), offset: 0, iteration: 0, after: 0 };
        self.request_by_table(&mut lines.map(want).collect::<Vec<_>>());
        self.lines.wait();
        self.begin_round();
    }

    /// Requests the wanted lines that the table lacks, and enters them there.
    fn request_by_table(&mut self, wants: &mut [Want]) {
        for place in 0..wants.len() {
            wants.get(place + PROBES_AHEAD).into_iter().for_each(|ahead| self.table.prefetch(ahead.traced.line()));
            let elsewhere = Traced::new(wants[place].traced.line(), ELSEWHERE);
            if !self.table.add(elsewhere) {
                wants[place].traced = elsewhere;
            }
        }
        self.lines.request(wants);
        // A line's first want comes before its others.
        for place in 0..wants.len() {
            wants.get(place + PROBES_AHEAD).into_iter().for_each(|ahead| self.table.prefetch(ahead.traced.line()));
            let traced = &mut wants[place].traced;
            match self.table.get(traced.line()) {
                Some(entry) if entry.number() == ELSEWHERE => *entry = *traced,
                entry => *traced = entry.copied().unwrap_or(Traced::VACANT),
            }
        }
    }
}
