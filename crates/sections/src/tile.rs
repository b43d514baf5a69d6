//! Tiles: lines mapped in place, fetched ahead of a loop and retired behind it. All of this is hints, so none of it
//! can change an answer.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use farside_abi::{LINE_BYTES, Section};
use farside_cache::{Booking, Cache, Hold, Intent, PAGE_BYTES};

use crate::job::Job;
use crate::prefetch::prefetch;
use crate::tally::Tally;
use crate::thrift::{Account, Uses};

/// How many retired lines are remembered. A return to one shows that the tile is wider than we thought.
const GHOST_LINES: usize = 16;
/// Threads that share a sweep each see it in jumps of about their number.
const LONGEST_STEP_LINES: usize = 48;
/// How often each access may find its window narrow, between two new lines. A loop that stays in a few pages is then
/// left in peace.
const MOST_ASKS: usize = 256;

thread_local! {
    /// The processor time that this thread has spent on moving the lines of all its tiles.
    static MOVING: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// A clock that stands still while this thread moves any tile's lines, or sleeps on a fault. By the wall's clock, two
/// tiles that thrash would each take the other's waits for work.
fn worked() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).unwrap_or_default().saturating_sub(MOVING.get())
}

/// One thread's place in a tile section.
pub(crate) struct Tile {
    intent: Intent,
    is_random: bool,
    tally: &'static Tally,
    /// The lines in use, the most recent last.
    held: VecDeque<(usize, Hold)>,
    width_lines: usize,
    ghosts: VecDeque<usize>,
    /// The last line that was new, and the step that led to it.
    last: Option<(usize, isize)>,
    /// The furthest line that has been prefetched.
    frontier: usize,
    /// Those that it still expects to reach.
    booked: Vec<(usize, Booking)>,
    /// What [`worked`] said at the last new line.
    worked: Duration,
    account: &'static Account,
    uses: Uses,
    /// The price of what this visit has fetched so far.
    unpaid_pages: i64,
    /// How often windows have been narrow since the last new line, and how often they may be.
    asks: usize,
    most_asks: usize,
    has_given_up: bool,
}

impl Tile {
    pub fn new(spec: &'static Section, accesses: usize, intent: Intent) -> Self {
        let tally = Tally::named(spec, "tile");
        tally.set_line(LINE_BYTES);
        Self {
            intent,
            is_random: spec.density > 0.0,
            tally,
            held: VecDeque::new(),
            width_lines: if spec.range_share > 0.0 { 3 } else { 2 },
            ghosts: VecDeque::new(),
            last: None,
            frontier: 0,
            booked: Vec::new(),
            worked: worked(),
            account: Account::of(spec),
            uses: Uses::default(),
            unpaid_pages: 0,
            asks: 0,
            most_asks: MOST_ASKS * accesses,
            has_given_up: false,
        }
    }

    /// How many lines it may hold.
    pub fn width_lines(&self) -> usize {
        if self.has_given_up { 0 } else { self.width_lines }
    }

    /// Prepares for an access to `bytes` of `object`, in a nest whose tiles hold `nest_lines` together. Returns the addresses
    /// that need no further call.
    pub fn reach(&mut self, job: &Job, object: &Range<usize>, bytes: Range<usize>, nest_lines: usize) -> Range<usize> {
        self.has_given_up = !self.account.is_open(|| job.now());
        if self.has_given_up {
            self.held.clear();
            self.booked.clear();
            return object.clone();
        }
        let first = bytes.start & !(LINE_BYTES - 1);
        self.visit(job, object, first, nest_lines);
        if bytes.end > first + LINE_BYTES && first + LINE_BYTES < object.end {
            self.visit(job, object, first + LINE_BYTES, nest_lines);
        }
        if self.is_watching(first) {
            let end = bytes.end.min(first + 2 * LINE_BYTES).min(object.end.max(first + LINE_BYTES));
            let pages = bytes.start & !(PAGE_BYTES - 1)..end.next_multiple_of(PAGE_BYTES);
            self.account.earn(self.uses.add(pages.clone()));
            self.asks += 1;
            return pages;
        }
        let holds = |line: usize| object.contains(&line) && self.holds(line);
        let mut range = first..first + LINE_BYTES;
        while holds(range.start - LINE_BYTES) {
            range.start -= LINE_BYTES;
        }
        while holds(range.end) {
            range.end += LINE_BYTES;
        }
        range
    }

    /// Whether it wants to see which pages are used of the line around `address`.
    pub fn is_watching(&self, address: usize) -> bool {
        self.asks < self.most_asks && !self.account.is_full() && self.holds(address & !(LINE_BYTES - 1))
    }

    fn holds(&self, line: usize) -> bool {
        self.held.iter().any(|(held, _)| *held == line)
    }

    /// Whether it has stopped hinting.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    /// Whether it has given up, and may now try again.
    pub fn is_due_a_retry(&self, now: Duration) -> bool {
        self.has_given_up && self.account.is_open(|| now)
    }

    /// The line that was retired last. When it changes, earlier ranges may cover a line that has gone.
    pub fn last_retired(&self) -> Option<usize> {
        self.ghosts.back().copied()
    }

    fn visit(&mut self, job: &Job, object: &Range<usize>, line: usize, nest_lines: usize) {
        if let Some(place) = self.held.iter().position(|(held, _)| *held == line) {
            let hold = self.held.remove(place);
            self.held.extend(hold);
            return;
        }
        let (cache, began, returned) = (job.cache, Instant::now(), self.ghosts.contains(&line));
        let share_lines = job.thread_share_bytes() / LINE_BYTES;
        self.width_lines += usize::from(returned && self.width_lines < share_lines / 2);
        let worked_before = worked();
        let work = worked_before.saturating_sub(self.worked);
        // Work on the way back to a recent line may be no more than the faults that our own fetches have caused.
        // And what a thread does between two random accesses has nothing to do with the line of the first.
        if !self.uses.is_recent(line) && !self.is_random {
            self.account.earn_by_work(work);
        }
        self.held.push_back((line, cache.hold(line)));
        while self.held.len() > self.width_lines {
            self.retire_oldest(cache);
        }

        let step = self.last.map_or(0, |(last, _)| line.cast_signed() - last.cast_signed()) / LINE_BYTES.cast_signed();
        let steady = self.last.is_some_and(|(_, before)| before.signum() == step.signum());
        let sweeping = step.abs() == 1 || (steady && step.unsigned_abs() <= LONGEST_STEP_LINES);
        self.last = Some((line, step));
        self.fetch(cache, line);
        // Tiles that take more than their thread's share leave no room for a line ahead, unless threads share their lines.
        let is_crowded = nest_lines >= share_lines && cache.held_bytes() > cache.budget_bytes() / 4;
        if sweeping && !is_crowded && job.config.prefetch {
            self.run_ahead(cache, object, line, step, share_lines);
        } else {
            self.booked.clear();
        }
        if cache.require(line, self.intent) {
            self.tally.fetched(LINE_BYTES);
            self.note_fetch(line);
        }
        self.uses.visit(line);
        // Mapping what has arrived spares the threads that share this sweep a wait.
        cache.lane().poll();
        MOVING.set(MOVING.get() + worked().saturating_sub(worked_before));
        (self.worked, self.asks) = (worked_before, 0);
        let took = began.elapsed();
        self.account.spend(std::mem::take(&mut self.unpaid_pages), took, job.readable.thread_count(), job.now());
        self.tally.stalled(took);
    }

    fn fetch(&mut self, cache: &Cache, line: usize) {
        if prefetch(cache, line, self.intent, self.tally) {
            self.note_fetch(line);
        }
    }

    fn note_fetch(&mut self, line: usize) {
        self.unpaid_pages += self.uses.fetch(line);
    }

    fn run_ahead(&mut self, cache: &Cache, object: &Range<usize>, line: usize, step: isize, share_lines: usize) {
        let depth_lines = (step.unsigned_abs() + 1).min(share_lines / 6).max(1);
        let towards = step.signum() * LINE_BYTES.cast_signed();
        let ahead = std::iter::successors(Some(line), |line| line.checked_add_signed(towards)).skip(1);
        let ahead: Vec<usize> = ahead.take(depth_lines).take_while(|line| object.contains(line)).collect();
        let done = ahead.iter().position(|&line| line == self.frontier).map_or(0, |place| place + 1);
        self.booked.retain(|(line, _)| ahead[..done].contains(line));
        for &line in &ahead[done..] {
            self.booked.push((line, cache.book(line)));
            self.fetch(cache, line);
            self.frontier = line;
        }
    }

    fn retire_oldest(&mut self, cache: &Cache) {
        let Some((line, hold)) = self.held.pop_front() else { return };
        drop(hold);
        // A search leaves lines that a merge is about to use.
        if !self.is_random {
            cache.retire(line);
        }
        // Each counts once, or the frequent would crowd out the rest.
        self.ghosts.retain(|&ghost| ghost != line);
        if self.ghosts.len() == GHOST_LINES {
            self.ghosts.pop_front();
        }
        self.ghosts.push_back(line);
    }
}
