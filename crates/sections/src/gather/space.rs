//! The buffers of one window of a gather, carved from one loan.

use std::ops::Range;

use farside_abi::{MAX_WIDTH, Order, Traced};
use farside_governor::budget::Use;

use super::lines::Lines;
use super::table::Table;
use super::trace::Trace;
use crate::buffers::loan::Loan;
use crate::job::Job;
use crate::tally::Tally;

pub(crate) const FEWEST_LINES: usize = 5 * MAX_WIDTH;
/// A runahead slice remembers entries by 16 bits.
const MOST_LINES: usize = 60 << 10;
const MOST_DATA_BYTES: usize = 1280 << 10;

pub(crate) struct Space {
    pub capacity: usize,
    pub trace: Trace,
    /// The lines that nobody foresaw.
    table: Table,
    pub lines: Lines,
    /// The iterations of its window, and whether that ran out of room.
    pub iterations: usize,
    pub overflowed: bool,
    /// Last, so that it outlives the requests.
    _memory: Loan,
}

/// Lines that are local already, and stay where they are until the space is emptied.
pub(crate) trait Source {
    /// Gives their places to the wants that it has. Returns the indices of the others.
    fn serve(&mut self, wants: &mut [Traced]) -> Vec<usize>;
}

/// There is no room to want another line.
pub(crate) struct Full;

impl Space {
    fn table_lines(capacity: usize) -> usize {
        (capacity / 16).max(FEWEST_LINES / 4)
    }

    /// The largest window that the budget allows. A gather may have two.
    pub fn most_lines(job: &Job, line_bytes: usize) -> usize {
        const BOOKKEEPING_BYTES: usize = 26;
        let lines = job.most_bytes(Use::OrderedGather) / (2 * (BOOKKEEPING_BYTES + line_bytes));
        lines.min(MOST_DATA_BYTES / line_bytes).clamp(FEWEST_LINES, MOST_LINES)
    }

    pub fn new(job: &Job, line_bytes: usize, capacity: usize, tally: &'static Tally) -> Option<Self> {
        let capacity = capacity.next_multiple_of(16);
        let table = Trace::bytes_for(capacity);
        let lines = table + Table::bytes_for(Self::table_lines(capacity));
        let memory = Loan::new(job, lines + Lines::bytes_for(capacity, line_bytes, false))?;
        let start = memory.address();
        // SAFETY: each part has its own bytes of `memory`, which is dropped last.
        let mut space = unsafe {
            Self {
                capacity,
                trace: Trace::new(start, capacity),
                table: Table::new(start + table, Self::table_lines(capacity)),
                lines: Lines::new(job, start + lines, capacity, line_bytes, false, tally)?,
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

    /// Forgets every line, and makes room for about `lines`.
    pub fn empty(&mut self, lines: usize) {
        self.lines.clear();
        self.trace.clear();
        self.table.reset(Self::table_lines(lines));
    }

    /// How many lines `fetch` has room for.
    pub fn fetch_room(&self) -> usize {
        (self.capacity - self.lines.used()).min(self.table.room()).saturating_sub(self.trace.unrequested())
    }

    /// How many more lines the slice may want in this round.
    fn room(&self) -> usize {
        let unfetched = (self.capacity - self.lines.used()).saturating_sub(self.trace.unrequested());
        (self.capacity - self.trace.len()).min(unfetched)
    }

    #[inline]
    pub fn look_up(&mut self, line: usize) -> Option<usize> {
        (self.table.len() > 0).then(|| self.table.get(line))?
    }

    /// Finds a line for the real loop.
    #[inline]
    pub fn find(&mut self, line: usize, order: Order) -> Option<usize> {
        self.trace.find(line, order).or_else(|| self.look_up(line))
    }

    /// Where a line may start, to lie in an object.
    pub fn starts_in(object: &Range<usize>, line_bytes: usize) -> Range<usize> {
        object.start..object.end - line_bytes + 1
    }

    /// Finds a line for the slice, or wants it. Either way it is then the trace's last. It may want those that start
    /// in `lines` by itself.
    pub fn peek(&mut self, line: usize, order: Order, lines: &Range<usize>) -> Result<Option<usize>, Full> {
        let found = self.look_up(line);
        if self.trace.is_sealed() || self.trace.last().is_some_and(|last| last.line == line && last.place == 0) {
            return Ok(found);
        }
        let room = self.room();
        if room == 0 {
            self.overflowed = true;
            return Err(Full);
        }
        self.trace.open(lines, self.trace.len() + room);
        self.trace.push(Traced { line, place: found.unwrap_or(0) }, order);
        Ok(found)
    }

    /// Queues requests for what the round wanted. False if that was nothing.
    pub fn request(&mut self, source: Option<&mut dyn Source>) -> bool {
        let wants = self.trace.take_round();
        if let Some(source) = source {
            let unforeseen = source.serve(wants);
            let mut rest: Vec<_> = unforeseen.iter().map(|&index| wants[index]).collect();
            self.lines.request(&mut rest, drop);
            unforeseen.into_iter().zip(rest).for_each(|(index, traced)| wants[index] = traced);
        } else {
            self.lines.request(wants, drop);
        }
        !wants.is_empty()
    }

    /// Fetches lines that nobody foresaw. A walk that has not sealed the trace by now never will.
    pub fn fetch(&mut self, lines: impl Iterator<Item = usize>) {
        let known = self.table.len();
        lines.for_each(|line| _ = self.table.add(line));
        self.lines.request(&mut self.table.lines()[known..], drop);
        self.lines.wait();
        self.trace.seal();
    }

    /// Lets the real loop at what the slice has requested.
    pub fn seal(&mut self) {
        self.lines.wait();
        self.trace.seal();
    }
}
