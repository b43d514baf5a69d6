//! Tiles: lines mapped in place, fetched ahead of a loop and retired behind it. All of this is hints, so none of it
//! can change an answer.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use farside_abi::LINE_BYTES;
use farside_cache::{Cache, Hold, Home, Intent};

use crate::job::Job;
use crate::tally::Tally;

/// How many retired lines are remembered. A return to one shows that the tile is wider than we thought.
const GHOST_LINES: usize = 16;
/// Threads that share a sweep each see it in jumps of about their number.
const LONGEST_STEP_LINES: usize = 48;
/// A line that is left after less work than this was not worth fetching whole.
const WORTHWHILE: Duration = Duration::from_micros(15);
/// After so many such lines in a row, faults and their small lines are the better way.
const MOST_WASTED_LINES: u32 = 12;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Where lines are slow to come, the pause before a retry is this many times as long as the wasted ones took.
const BACK_OFF: u32 = 16;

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
    tally: &'static Tally,
    /// The lines in use, the most recent last.
    held: VecDeque<(usize, Hold)>,
    width_lines: usize,
    ghosts: VecDeque<usize>,
    /// The last line that was new, and the step that led to it.
    last: Option<(usize, isize)>,
    /// The furthest line that has been prefetched.
    frontier: usize,
    arrived_at: Instant,
    /// What [`worked`] said then.
    worked: Duration,
    wasted_lines: u32,
    /// When the first of them was asked for.
    wasting_since: Instant,
}

impl Tile {
    pub fn new(intent: Intent, wanders: bool, tally: &'static Tally) -> Self {
        tally.set_line(LINE_BYTES);
        Self {
            intent,
            tally,
            held: VecDeque::new(),
            width_lines: if wanders { 3 } else { 2 },
            ghosts: VecDeque::new(),
            last: None,
            frontier: 0,
            arrived_at: Instant::now(),
            worked: Duration::ZERO,
            wasted_lines: 0,
            wasting_since: Instant::now(),
        }
    }

    /// Prepares for an access to `bytes` of `object`. Returns the addresses that need no further call.
    pub fn reach(&mut self, job: &Job, object: &Range<usize>, bytes: Range<usize>) -> Range<usize> {
        if self.has_given_up() {
            self.held.clear();
            return object.clone();
        }
        let first = bytes.start & !(LINE_BYTES - 1);
        self.visit(job, object, first);
        if bytes.end > first + LINE_BYTES && first + LINE_BYTES < object.end {
            self.visit(job, object, first + LINE_BYTES);
        }
        let holds = |line: usize| object.contains(&line) && self.held.iter().any(|(held, _)| *held == line);
        let mut range = first..first + LINE_BYTES;
        while holds(range.start - LINE_BYTES) {
            range.start -= LINE_BYTES;
        }
        while holds(range.end) {
            range.end += LINE_BYTES;
        }
        range
    }

    /// Whether it has stopped hinting.
    pub fn has_given_up(&self) -> bool {
        self.wasted_lines >= MOST_WASTED_LINES
    }

    /// Whether it gave up hinting long enough ago to try again.
    pub fn is_due_a_retry(&self) -> bool {
        self.has_given_up()
            && self.arrived_at.elapsed() > RETRY_AFTER.max((self.arrived_at - self.wasting_since) * BACK_OFF)
    }

    /// The line that was retired last. When it changes, earlier ranges may cover a line that has gone.
    pub fn last_retired(&self) -> Option<usize> {
        self.ghosts.back().copied()
    }

    fn visit(&mut self, job: &Job, object: &Range<usize>, line: usize) {
        if let Some(place) = self.held.iter().position(|(held, _)| *held == line) {
            let hold = self.held.remove(place);
            self.held.extend(hold);
            return;
        }
        let (cache, began, returned) = (job.cache, Instant::now(), self.ghosts.contains(&line));
        let share_lines = job.thread_share_bytes() / LINE_BYTES;
        let is_too_wide = returned && self.width_lines >= share_lines / 2;
        self.width_lines += usize::from(returned && !is_too_wide);
        let worked_before = worked();
        let was_brief = worked_before.saturating_sub(std::mem::replace(&mut self.worked, worked_before)) <= WORTHWHILE;
        self.held.push_back((line, cache.hold(line)));
        while self.held.len() > self.width_lines {
            self.retire_oldest(cache);
        }

        let step = self.last.map_or(0, |(last, _)| line.cast_signed() - last.cast_signed()) / LINE_BYTES.cast_signed();
        let steady = self.last.is_some_and(|(_, before)| before.signum() == step.signum());
        let sweeping = step.abs() == 1 || (steady && step.unsigned_abs() <= LONGEST_STEP_LINES);
        // Random jumps often look like a sweep for one step, but seldom repeat it.
        let repeats = self.last.replace((line, step)).is_some_and(|(_, before)| before == step);

        if (sweeping && repeats) || !(was_brief || is_too_wide) {
            self.wasted_lines = 0;
        } else if !matches!(cache.home(line), Home::Mapped) {
            if self.wasted_lines == 0 {
                self.wasting_since = began;
            }
            self.wasted_lines += 1;
        }
        prefetch(cache, line, self.intent, self.tally);
        if sweeping && job.config.prefetch {
            self.run_ahead(cache, object, line, step, share_lines);
        }
        cache.require(line, self.intent);
        // Mapping what has arrived spares the threads that share this sweep a wait.
        cache.lane().poll();
        MOVING.set(MOVING.get() + worked().saturating_sub(worked_before));
        self.arrived_at = Instant::now();
        self.tally.stalled(self.arrived_at - began);
    }

    fn run_ahead(&mut self, cache: &Cache, object: &Range<usize>, line: usize, step: isize, share_lines: usize) {
        let depth_lines = (step.unsigned_abs() + 1).min(share_lines / 6).max(1);
        let towards = step.signum() * LINE_BYTES.cast_signed();
        let ahead = std::iter::successors(Some(line), |line| line.checked_add_signed(towards)).skip(1);
        let ahead: Vec<usize> = ahead.take(depth_lines).take_while(|line| object.contains(line)).collect();
        let done = ahead.iter().position(|&line| line == self.frontier).map_or(0, |place| place + 1);
        for &line in &ahead[done..] {
            prefetch(cache, line, self.intent, self.tally);
            self.frontier = line;
        }
    }

    fn retire_oldest(&mut self, cache: &Cache) {
        let Some((line, hold)) = self.held.pop_front() else { return };
        drop(hold);
        cache.retire(line);
        // Each counts once, or the frequent would crowd out the rest, whose return would then pass for progress.
        self.ghosts.retain(|&ghost| ghost != line);
        if self.ghosts.len() == GHOST_LINES {
            self.ghosts.pop_front();
        }
        self.ghosts.push_back(line);
    }
}

/// Starts to fetch a line that is on the lenders. True if this call started it.
pub(crate) fn prefetch(cache: &Cache, line: usize, intent: Intent, tally: &Tally) -> bool {
    let started = matches!(cache.home(line), Home::Lenders { .. }) && cache.prefetch(line, intent);
    if started {
        tally.fetched(LINE_BYTES);
    }
    started
}
