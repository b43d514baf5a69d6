//! The pages of one arena, and the life of its lines.
//!
//! A line is committed when a run first needs it, in a large arena along with some after it, so that lenders are asked seldom. When its
//! last page is freed it is *idle*: a few idle lines are kept as they are, since a program that frees tends to allocate
//! again. Older ones are discarded, so that their dead bytes are never written back, and become *spare*. When spare
//! lines are many they are decommitted, and the lenders have their memory back.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use farside_abi::LINE_BYTES;

use crate::backing::{Backing, Exhausted};
use crate::extents::Extents;

/// An arena commits this fraction of what it uses at a time, from one line up to the limit.
const COMMIT_DIVISOR: usize = 128;
const MAX_COMMIT_LINES: usize = 256;
/// So few spare lines wait for the next trim.
const FEW_SPARE_LINES: usize = 8;

#[derive(Clone, Copy, Default)]
struct Line {
    committed: bool,
    live_bytes: usize,
    /// The bytes from here to the line's end have not been handed out since they were zeros.
    fresh_offset: usize,
}

/// Pages that were just handed out.
pub(crate) struct Run {
    pub(crate) range: Range<usize>,
    /// The part that may hold anything but zeros.
    pub(crate) stale: Range<usize>,
}

/// What is behind an arena's addresses.
#[derive(Clone, Copy)]
pub(crate) enum Memory {
    /// Ordinary memory, which is always there.
    Local,
    /// A far object, which keeps one idle line, or as many as the budget allows.
    Far { keeps_idle_lines: bool },
}

pub(crate) struct Pages {
    start: usize,
    memory: Memory,
    free: Extents,
    live_bytes: usize,
    live_lines: usize,
    lines: Vec<Line>,
    idle: VecDeque<usize>,
    spare: BTreeSet<usize>,
}

impl Pages {
    pub(crate) fn new(range: Range<usize>, memory: Memory) -> Self {
        let (start, free) = (range.start, Extents::new(range));
        let (lines, idle, spare) = Default::default();
        Self { start, memory, free, live_bytes: 0, live_lines: 0, lines, idle, spare }
    }

    pub(crate) fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    /// Whether the lines in use have so few gaps that a fresh line may be begun instead of filling those.
    pub(crate) fn is_dense(&self) -> bool {
        self.live_lines * LINE_BYTES - self.live_bytes <= 2 * LINE_BYTES + self.live_bytes / 16
    }

    /// The gap where `bytes` would fit best.
    pub(crate) fn find(&self, bytes: usize, align_bytes: usize) -> Option<Range<usize>> {
        self.free.find(bytes, align_bytes)
    }

    pub(crate) fn is_free(&self, range: &Range<usize>) -> bool {
        self.free.is_free(range)
    }

    pub(crate) fn release(&mut self, backing: &impl Backing, range: Range<usize>) {
        self.live_bytes -= range.len();
        for (index, part) in parts(self.start, &range) {
            let line = &mut self.lines[index];
            line.live_bytes -= part.len();
            if line.live_bytes == 0 {
                self.idle.push_back(index);
                self.live_lines -= 1;
            }
        }
        self.free.give(range);
        if let Memory::Far { keeps_idle_lines } = self.memory {
            let idle_bytes = if keeps_idle_lines { backing.allowances().idle_bytes } else { 0 };
            self.discard_idle(backing, (idle_bytes / LINE_BYTES).max(1));
            if self.spare.len() > FEW_SPARE_LINES.max(2 * self.commit_lines()) {
                self.decommit_spare(backing);
            }
        }
    }

    /// Gives back every line that holds nothing.
    pub(crate) fn trim(&mut self, backing: &impl Backing) {
        if let Memory::Far { .. } = self.memory {
            self.discard_idle(backing, 0);
            self.decommit_spare(backing);
        } else {
            // The line after a live one may hold the pool's margin.
            let is_live = |index: usize| self.lines.get(index).is_some_and(|line| line.live_bytes > 0);
            backing.trim_pool(&|index| is_live(index) || index.checked_sub(1).is_none_or(is_live));
        }
    }

    /// Takes a range that is free.
    pub(crate) fn take(&mut self, backing: &impl Backing, range: Range<usize>) -> Result<Run, Exhausted> {
        self.commit(backing, &range)?;
        self.free.take(range.clone());
        self.live_bytes += range.len();
        let mut stale: Option<Range<usize>> = None;
        for (index, part) in parts(self.start, &range) {
            let line_start = self.start + index * LINE_BYTES;
            let line = &mut self.lines[index];
            self.live_lines += usize::from(line.live_bytes == 0);
            if line.live_bytes == 0 && !self.spare.remove(&index) {
                self.idle.retain(|&idle| idle != index);
            }
            if part.start < line.fresh_offset {
                let end = line_start + part.end.min(line.fresh_offset);
                stale.get_or_insert(line_start + part.start..end).end = end;
            }
            line.live_bytes += part.len();
            line.fresh_offset = line.fresh_offset.max(part.end);
        }
        Ok(Run { range, stale: stale.unwrap_or_default() })
    }

    fn commit(&mut self, backing: &impl Backing, range: &Range<usize>) -> Result<(), Exhausted> {
        let needed = (range.start - self.start) / LINE_BYTES..(range.end - self.start).div_ceil(LINE_BYTES);
        self.grow_to(needed.end);
        if matches!(self.memory, Memory::Local) || self.lines[needed.clone()].iter().all(|line| line.committed) {
            return Ok(());
        }
        let ample = needed.start..needed.end + self.commit_lines() - 1;
        let has_room = self.free.is_free(&(range.end..self.addresses(&ample).end));
        let lines = if ample != needed && has_room && backing.commit(self.start, self.addresses(&ample)).is_ok() {
            ample
        } else {
            backing.commit(self.start, self.addresses(&needed))?;
            needed
        };
        self.grow_to(lines.end);
        for index in lines {
            if !std::mem::replace(&mut self.lines[index].committed, true) {
                self.spare.insert(index);
            }
        }
        Ok(())
    }

    fn grow_to(&mut self, line_count: usize) {
        if self.lines.len() < line_count {
            self.lines.resize(line_count, Line::default());
        }
    }

    fn commit_lines(&self) -> usize {
        (self.live_bytes / LINE_BYTES / COMMIT_DIVISOR).clamp(1, MAX_COMMIT_LINES)
    }

    fn discard_idle(&mut self, backing: &impl Backing, keep_lines: usize) {
        while self.idle.len() > keep_lines
            && let Some(index) = self.idle.pop_front()
        {
            backing.discard(self.addresses(&(index..index + 1)));
            self.lines[index].fresh_offset = 0;
            self.spare.insert(index);
        }
    }

    fn decommit_spare(&mut self, backing: &impl Backing) {
        let spare: Vec<_> = std::mem::take(&mut self.spare).into_iter().collect();
        for adjacent in spare.chunk_by(|before, after| before + 1 == *after) {
            let lines = adjacent[0]..adjacent[0] + adjacent.len();
            backing.decommit(self.start, self.addresses(&lines));
            self.lines[lines].fill(Line::default());
        }
    }

    fn addresses(&self, lines: &Range<usize>) -> Range<usize> {
        self.start + lines.start * LINE_BYTES..self.start + lines.end * LINE_BYTES
    }
}

/// Each line that `range` touches, with the offsets that it covers there.
fn parts(arena_start: usize, range: &Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
    let (start, end) = (range.start - arena_start, range.end - arena_start);
    (start / LINE_BYTES..end.div_ceil(LINE_BYTES)).map(move |index| {
        let line_start = index * LINE_BYTES;
        (index, start.saturating_sub(line_start)..(end - line_start).min(LINE_BYTES))
    })
}
