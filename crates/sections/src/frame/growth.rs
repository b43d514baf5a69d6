//! The copies and frees of a nest that has a [growth log](crate::write::growth).
//!
//! Each is logged if the log's section can claim all that it touches. Otherwise it is guarded, and the program makes it.

use std::ops::Range;

use farside_abi::{BRIEF_RANGE_BYTES, Kind};

use super::Frame;
use crate::buffers::{Growing, copy};

impl Frame {
    fn growth_section(&self) -> Option<usize> {
        self.sections.iter().position(|section| section.spec.kind == Kind::Growth)
    }

    fn growth_log(&mut self) -> Option<&mut dyn Growing> {
        let section = self.growth_section()?;
        self.sections[section].buffers.as_mut()?.growth_log()
    }

    /// The program is about to copy a range. False if it is to do so itself.
    pub fn log_copy(&mut self, from: usize, to: usize, bytes: usize) -> bool {
        let [source, target] = [from, to].map(|start| start..start.saturating_add(bytes));
        let are_apart = source.end <= to || target.end <= from;
        let _reading = self.begin_reading();
        let is_logged = are_apart
            && bytes as u64 <= BRIEF_RANGE_BYTES
            && self.claim_for_growth(&source)
            && self.claim_for_growth(&target)
            && self.growth_log().map(|log| log.copy(from, to, bytes)).is_some();
        if !is_logged {
            self.make_way(&source, false, None);
            self.make_way(&target, true, None);
        }
        is_logged
    }

    fn claim_for_growth(&mut self, range: &Range<usize>) -> bool {
        let claimed = self.growth_section().and_then(|section| self.claim(section, range.start));
        claimed.is_some_and(|claimed| range.end <= claimed.end)
    }

    /// The program is about to free a block. False if it is to do so itself.
    pub fn log_free(&mut self, block: usize) -> bool {
        let claimed = self.growth_section().and_then(|section| self.claims.of(section, block));
        let bytes = claimed
            .and_then(|claimed| (self.job.config.heap.block_bytes)(block).filter(|bytes| block + bytes <= claimed.end));
        let Some((bytes, log)) = bytes.filter(|&bytes| bytes as u64 <= BRIEF_RANGE_BYTES).zip(self.growth_log()) else {
            self.guard_block(block);
            return false;
        };
        log.note_free(bytes);
        self.freed.push_back(block..block + bytes);
        // A few at a time stay in the thread's cache of free blocks, for the next vectors that grow. More bytes go than come, so
        // the queue never outgrows what the log itself may hold.
        self.return_freed(2 * bytes);
        true
    }

    /// The program is about to resize a block. Returns the new one, unless the program is to do that itself.
    pub fn log_realloc(&mut self, block: usize, bytes: usize) -> Option<usize> {
        let heap = self.job.config.heap;
        let old_bytes = (heap.block_bytes)(block).filter(|&old_bytes| {
            let _reading = self.begin_reading();
            self.claim_for_growth(&(block..block + old_bytes))
        });
        let Some((moved, old_bytes)) = old_bytes.and_then(|_| (heap.grow)(block, bytes)).zip(old_bytes) else {
            self.guard_block(block);
            return None;
        };
        if moved != block {
            if !self.log_copy(block, moved, old_bytes) {
                // SAFETY: the blocks are distinct, and the new one is the larger.
                unsafe { copy(block, moved, old_bytes) };
            }
            if !self.log_free(block) {
                (heap.free)(block);
            }
        }
        Some(moved)
    }

    fn guard_block(&mut self, block: usize) {
        self.claimed_around_block(block).inspect(|object| self.make_way(object, true, None));
    }

    /// Gives the heap freed blocks that the log has done with, until they come to so many bytes.
    pub(super) fn return_freed(&mut self, mut bytes: usize) {
        let held = self.growth_log().map_or(0, |log| log.held_frees());
        while bytes > 0
            && self.freed.len() > held
            && let Some(block) = self.freed.pop_front()
        {
            bytes = bytes.saturating_sub(block.len());
            (self.job.config.heap.free)(block.start);
        }
    }
}
