//! Tiles: the lines of a sweep, mapped in place, fetched ahead of the loop and retired behind it. All of this is hints, so
//! none of it can change an answer.
//!
//! A tile fetches only once its loop has stepped from one line to the next. Wherever the loop jumps, page faults serve it: they
//! bring less than a line, and keep the pages that are wanted again. See journal/page-faults-first.md.
//!
//! A loop over a moving range may sweep that range too, as one does that counts a bucket's rows and then places them. Its tile
//! retires nothing, since the loop comes back. See journal/sweeps-in-the-night.md.

use std::ops::Range;

use farside_abi::{LINE_BYTES, PAGE_BYTES, Section};
use farside_cache::{Hold, Intent, Reservation};
use farside_governor::budget::Use;

use super::prefetch::{LINES_AHEAD, prefetch};
use crate::counters::Counters;
use crate::governing::meter;
use crate::job::Job;

/// A loop that wanders has stepped to the next line only if it enters that so near its edge. Otherwise it is there by chance.
const EDGE_BYTES: usize = PAGE_BYTES;
/// It sweeps its range once it has made this many steps there, and so has gone through a whole line.
const SWEEP_STEPS: usize = 2;

/// One thread's place in a tile section.
pub(crate) struct Tile {
    intent: Intent,
    counters: &'static Counters,
    /// The line that the loop is in, and the one that it stepped there from. Its accesses need not cross over together.
    line: usize,
    behind: Option<usize>,
    /// Of those two, the ones that it has mapped.
    held: Vec<(usize, Hold)>,
    /// The lines that it has prefetched, and still expects to reach.
    booked: Vec<(usize, Reservation)>,
    /// How often the loop has jumped since it last stepped or reported.
    jumps: u32,
    /// Its loop keeps to a moving range, and may come back to any line of that.
    wanders: bool,
    /// How often the loop has stepped since it last jumped, and whether the first of those steps went backwards.
    steps: usize,
    began_backwards: bool,
    /// It swept the range that it has jumped from, and is expected to do the same with this one.
    has_swept: bool,
}

impl Tile {
    pub fn new(spec: &'static Section, intent: Intent) -> Self {
        let counters = Counters::named(spec, "tile");
        counters.set_unit_bytes(LINE_BYTES);
        Self {
            intent,
            counters,
            line: 0,
            behind: None,
            held: Vec::new(),
            booked: Vec::new(),
            jumps: 0,
            wanders: spec.range_share > 0.0,
            steps: 0,
            began_backwards: false,
            has_swept: false,
        }
    }

    /// One jump begins a new sweep. After a second the tile stops watching, as each access might cost a call.
    fn has_given_up(&self) -> bool {
        self.jumps > 1
    }

    /// The loop has reported to its governor. True if the tile had given up until then.
    pub fn renew(&mut self) -> bool {
        let had_given_up = self.has_given_up();
        self.jumps = 0;
        had_given_up
    }

    /// The line that the loop is in. When it changes, earlier ranges may cover a line that has gone.
    pub fn line(&self) -> usize {
        self.line
    }

    /// Prepares for an access to `bytes` of `object`. Returns the addresses that need no further call.
    pub fn reach(&mut self, job: &Job, object: &Range<usize>, bytes: Range<usize>) -> Range<usize> {
        let first = bytes.start & !(LINE_BYTES - 1);
        self.visit(job, object, bytes.start);
        if bytes.end > first + LINE_BYTES && first + LINE_BYTES < object.end {
            self.visit(job, object, first + LINE_BYTES);
        }
        if self.has_given_up() {
            return object.clone();
        }
        let behind = self.behind.unwrap_or(self.line);
        self.line.min(behind)..self.line.max(behind) + LINE_BYTES
    }

    fn visit(&mut self, job: &Job, object: &Range<usize>, address: usize) {
        let line = address & !(LINE_BYTES - 1);
        if self.has_given_up() || line == self.line || Some(line) == self.behind {
            return;
        }
        let from = std::mem::replace(&mut self.line, line);
        let is_at_edge = address.abs_diff(line.max(from)) <= EDGE_BYTES;
        if line.abs_diff(from) == LINE_BYTES && object.contains(&from) && (is_at_edge || !self.wanders) {
            return self.step(job, object, from);
        }
        (self.behind, self.jumps) = (None, self.jumps + 1);
        self.held.clear();
        self.booked.clear();
        self.has_swept = std::mem::take(&mut self.steps) >= SWEEP_STEPS;
        if self.wanders && self.has_swept {
            let (before, counters) =
                (if self.began_backwards { line + LINE_BYTES } else { line - LINE_BYTES }, self.counters);
            counters.stalled(meter::map_line(|| self.map_line(job, object, before)));
        }
    }

    /// The loop has come to its line from the next one.
    fn step(&mut self, job: &Job, object: &Range<usize>, from: usize) {
        if self.steps == 0 {
            self.began_backwards = self.line < from;
        }
        (self.jumps, self.steps) = (0, self.steps + 1);
        let (passed, counters) = (self.behind.replace(from), self.counters);
        if self.wanders && !self.has_swept && self.steps < SWEEP_STEPS {
            return;
        }
        counters.stalled(meter::map_line(|| {
            self.held.retain(|&(held, _)| held == from);
            if let Some(passed) = passed.filter(|_| !self.wanders) {
                job.cache.pager.retire(passed);
            }
            self.map_line(job, object, from);
        }));
    }

    /// Maps the loop's line, and starts to fetch those beyond it, as seen `from` the one before.
    fn map_line(&mut self, job: &Job, object: &Range<usize>, from: usize) {
        let (cache, line) = (job.cache, self.line);
        self.held.push((line, cache.pager.hold(line)));
        prefetch(cache, line, self.intent, self.counters);
        // Held lines cannot leave, so many sweeps in a small budget leave no room for more.
        let has_room = cache.pager.held_bytes() <= job.readable.thread_count() * job.most_bytes(Use::MappedLines);
        let depth_lines = (job.most_bytes(Use::LinesAhead) / LINE_BYTES).clamp(1, LINES_AHEAD);
        let ahead = std::iter::successors(Some(line), |at| Some(at.wrapping_add(line.wrapping_sub(from)))).skip(1);
        // The loop may have turned round, and so will never reach what it had booked.
        self.booked.retain(|&(booked, _)| ahead.clone().take(depth_lines).any(|next| next == booked));
        for next in ahead.take(depth_lines).take_while(|next| has_room && job.config.prefetch && object.contains(next))
        {
            if self.booked.iter().all(|&(booked, _)| booked != next) {
                self.booked.push((next, cache.pager.reserve(next)));
                prefetch(cache, next, self.intent, self.counters);
            }
        }
        if cache.pager.require(line, self.intent) {
            self.counters.fetched(LINE_BYTES);
        }
        // Mapping what has arrived spares the threads that share this sweep a wait.
        cache.lane().poll();
    }
}
