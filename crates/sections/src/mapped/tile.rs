//! Tiles: the lines of a sweep, mapped in place, fetched ahead of the loop and retired behind it. All of this is hints, so
//! none of it can change an answer.
//!
//! A tile fetches only once its loop has stepped from one line to the next. Wherever the loop jumps, page faults serve it: they
//! bring less than a line, and keep the pages that are wanted again. See journal/page-faults-first.md.

use std::ops::Range;

use farside_abi::{LINE_BYTES, Section};
use farside_cache::{Hold, Intent, Reservation};
use farside_governor::budget::Use;

use super::prefetch::{LINES_AHEAD, prefetch};
use crate::counters::Counters;
use crate::governing::meter;
use crate::job::Job;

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
}

impl Tile {
    pub fn new(spec: &'static Section, intent: Intent) -> Self {
        let counters = Counters::named(spec, "tile");
        counters.set_unit_bytes(LINE_BYTES);
        Self { intent, counters, line: 0, behind: None, held: Vec::new(), booked: Vec::new(), jumps: 0 }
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
        self.visit(job, object, first);
        if bytes.end > first + LINE_BYTES && first + LINE_BYTES < object.end {
            self.visit(job, object, first + LINE_BYTES);
        }
        if self.has_given_up() {
            return object.clone();
        }
        let behind = self.behind.unwrap_or(self.line);
        self.line.min(behind)..self.line.max(behind) + LINE_BYTES
    }

    fn visit(&mut self, job: &Job, object: &Range<usize>, line: usize) {
        if self.has_given_up() || line == self.line || Some(line) == self.behind {
            return;
        }
        let from = std::mem::replace(&mut self.line, line);
        if line.abs_diff(from) == LINE_BYTES && object.contains(&from) {
            let counters = self.counters;
            counters.stalled(meter::map_line(|| self.step(job, object, from)));
        } else {
            (self.behind, self.jumps) = (None, self.jumps + 1);
            self.held.clear();
            self.booked.clear();
        }
    }

    /// The loop has come to its line from the next one.
    fn step(&mut self, job: &Job, object: &Range<usize>, from: usize) {
        let (cache, line) = (job.cache, self.line);
        self.held.retain(|&(held, _)| held == from);
        self.held.push((line, cache.pager.hold(line)));
        if let Some(passed) = self.behind.replace(from) {
            cache.pager.retire(passed);
        }
        self.jumps = 0;

        prefetch(cache, line, self.intent, self.counters);
        // Held lines cannot leave, so many sweeps in a small budget leave no room for more.
        let has_room = cache.pager.held_bytes() <= job.readable.thread_count() * job.most_bytes(Use::MappedLines);
        let depth_lines = (job.most_bytes(Use::LinesAhead) / LINE_BYTES).clamp(1, LINES_AHEAD);
        let ahead = std::iter::successors(Some(line), |at| Some(at.wrapping_add(line.wrapping_sub(from)))).skip(1);
        self.booked.retain(|&(booked, _)| booked != line);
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
