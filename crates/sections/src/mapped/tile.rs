//! Tiles: lines mapped in place, fetched ahead of a loop and retired behind it. All of this is hints, so none of it
//! can change an answer.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use farside_abi::{LINE_BYTES, Section};
use farside_cache::{Cache, Hold, Intent, Reservation};
use farside_governor::budget::Use;

use super::prefetch::prefetch;
use crate::counters::Counters;
use crate::governing::meter;
use crate::job::Job;

/// How many retired lines are remembered. A return to one shows that the tile is too narrow.
const REMEMBERED_LINES: usize = 16;
/// The longest jump that still counts as a sweep. Threads that share one each see it in jumps of about their number.
const LONGEST_STEP_LINES: usize = 48;
/// A loop that was quick at its last poll has thousands of iterations until the next. Should each now take a line, the tile
/// leaves the rest to page faults after this long.
const LONGEST_JUMPING: Duration = Duration::from_millis(250);

/// One thread's place in a tile section.
pub(crate) struct Tile {
    intent: Intent,
    is_random: bool,
    counters: &'static Counters,
    /// The lines in use, the most recent last.
    held: VecDeque<(usize, Hold)>,
    width_lines: usize,
    /// The lines that it retired last, the most recent last.
    retired: VecDeque<usize>,
    /// The last line that was new, and the step that led to it.
    last: Option<(usize, isize)>,
    /// The furthest line that has been prefetched.
    frontier: usize,
    /// Those that it still expects to reach.
    booked: Vec<(usize, Reservation)>,
    /// The time that lines outside any sweep have taken since the loop last reported.
    jumping: Duration,
}

impl Tile {
    pub fn new(spec: &'static Section, intent: Intent) -> Self {
        let counters = Counters::named(spec, "tile");
        counters.set_unit_bytes(LINE_BYTES);
        Self {
            intent,
            is_random: spec.density > 0.0,
            counters,
            held: VecDeque::new(),
            width_lines: if spec.range_share > 0.0 { 3 } else { 2 },
            retired: VecDeque::new(),
            last: None,
            frontier: 0,
            booked: Vec::new(),
            jumping: Duration::ZERO,
        }
    }

    /// How many lines it may hold.
    pub fn width_lines(&self) -> usize {
        self.width_lines
    }

    /// The loop has reported to its governor. True if the tile had given up until then.
    pub fn renew(&mut self) -> bool {
        std::mem::take(&mut self.jumping) > LONGEST_JUMPING
    }

    /// Prepares for an access to `bytes` of `object`, in a nest whose tiles hold `nest_lines` together. Returns the addresses
    /// that need no further call.
    pub fn reach(&mut self, job: &Job, object: &Range<usize>, bytes: Range<usize>, nest_lines: usize) -> Range<usize> {
        if self.jumping > LONGEST_JUMPING {
            return object.clone();
        }
        let first = bytes.start & !(LINE_BYTES - 1);
        self.visit(job, object, first, nest_lines);
        if bytes.end > first + LINE_BYTES && first + LINE_BYTES < object.end {
            self.visit(job, object, first + LINE_BYTES, nest_lines);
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

    fn holds(&self, line: usize) -> bool {
        self.held.iter().any(|(held, _)| *held == line)
    }

    /// The line that was retired last. When it changes, earlier ranges may cover a line that has gone.
    pub fn last_retired(&self) -> Option<usize> {
        self.retired.back().copied()
    }

    fn visit(&mut self, job: &Job, object: &Range<usize>, line: usize, nest_lines: usize) {
        if let Some(place) = self.held.iter().position(|(held, _)| *held == line) {
            let hold = self.held.remove(place);
            self.held.extend(hold);
            return;
        }
        let (cache, returned) = (job.cache, self.retired.contains(&line));
        let share_lines = job.thread_share_bytes() / LINE_BYTES;
        self.width_lines += usize::from(returned && self.width_lines < job.most_bytes(Use::MappedLines) / LINE_BYTES);
        self.held.push_back((line, cache.pager.hold(line)));
        while self.held.len() > self.width_lines {
            self.retire_oldest(cache);
        }

        let step = self.last.map_or(0, |(last, _)| line.cast_signed() - last.cast_signed()) / LINE_BYTES.cast_signed();
        let steady = self.last.is_some_and(|(_, before)| before.signum() == step.signum());
        let sweeping = step.abs() == 1 || (steady && step.unsigned_abs() <= LONGEST_STEP_LINES);
        self.last = Some((line, step));
        let took = meter::map_line(|| {
            prefetch(cache, line, self.intent, self.counters);
            // Tiles that take more than their thread's share leave no room for a line ahead, unless threads share their lines.
            let is_crowded = nest_lines >= share_lines && cache.pager.held_bytes() > cache.budget_bytes() / 4;
            if sweeping && !is_crowded && job.config.prefetch {
                self.run_ahead(job, object, line, step);
            } else {
                self.booked.clear();
            }
            if cache.pager.require(line, self.intent) {
                self.counters.fetched(LINE_BYTES);
            }
            // Mapping what has arrived spares the threads that share this sweep a wait.
            cache.lane().poll();
        });
        self.counters.stalled(took);
        self.jumping += if sweeping && !returned { Duration::ZERO } else { took };
    }

    fn run_ahead(&mut self, job: &Job, object: &Range<usize>, line: usize, step: isize) {
        let cache = job.cache;
        let depth_lines = (step.unsigned_abs() + 1).min(job.most_bytes(Use::LinesAhead) / LINE_BYTES).max(1);
        let towards = step.signum() * LINE_BYTES.cast_signed();
        let ahead = std::iter::successors(Some(line), |line| line.checked_add_signed(towards)).skip(1);
        let ahead: Vec<usize> = ahead.take(depth_lines).take_while(|line| object.contains(line)).collect();
        let done = ahead.iter().position(|&line| line == self.frontier).map_or(0, |place| place + 1);
        self.booked.retain(|(line, _)| ahead[..done].contains(line));
        for &line in &ahead[done..] {
            self.booked.push((line, cache.pager.reserve(line)));
            prefetch(cache, line, self.intent, self.counters);
            self.frontier = line;
        }
    }

    fn retire_oldest(&mut self, cache: &Cache) {
        let Some((line, hold)) = self.held.pop_front() else { return };
        drop(hold);
        // A search leaves lines that a merge is about to use.
        if !self.is_random {
            cache.pager.retire(line);
        }
        // Each counts once, or the frequent would crowd out the rest.
        self.retired.retain(|&other| other != line);
        if self.retired.len() == REMEMBERED_LINES {
            self.retired.pop_front();
        }
        self.retired.push_back(line);
    }
}
