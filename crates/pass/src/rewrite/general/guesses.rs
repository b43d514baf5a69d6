//! How a twin decides what depends on memory that has not arrived. A wrong guess costs only a useless fetch.

use crate::analysis::loops::{Loop, Loops};
use crate::ir::{Block, Value};
use std::collections::HashSet;

/// What a branch does when its condition is unknown. Each is stated for a condition that may have been negated.
pub enum Policy {
    /// What it has mostly done. Until it has a history, it takes the condition to be false.
    Majority,
    /// It chooses which of two cursors moves, as in a merge, and goes either way at random.
    Toss,
    /// It may leave a loop, and stays if the condition is true. It does so for as long as known iterations have earned.
    StayAWhile,
    /// It is an early exit from a long loop that also ends by its count, and is never taken.
    Stay,
}

pub struct Guesses<'a> {
    pub loops: &'a Loops,
    /// The headers of the loops that ran long in the profile, or not at all.
    pub long_loops: HashSet<Block>,
}

impl Guesses<'_> {
    /// The policy of a block's two-way branch, and whether it is about the negated condition.
    pub fn of_branch(&self, block: Block) -> (Policy, bool) {
        let successors = block.successors();
        let left_by = |to: Block| self.loops.around(block).take_while(|around| !around.contains(to)).count();
        let [by_yes, by_no] = [successors[0], successors[1]].map(left_by);
        let Some(left) = self.loops.around(block).nth(by_yes.min(by_no)).filter(|_| by_yes != by_no) else {
            if self.chooses_cursor(block) {
                return (Policy::Toss, false);
            }
            // The body of an `if` has fewer predecessors than the block after it, and more to fetch.
            let joins = |to: Block| self.loops.cfg.predecessors(to).len();
            return (Policy::Majority, joins(successors[0]) < joins(successors[1]));
        };
        let leaves = |from: &&Block| from.successors().iter().any(|&to| !left.contains(to) && !to.fails());
        let counts = |from: &Block| from.terminator().condition().is_some_and(|test| !depends_on_memory(test, left));
        let is_early = !counts(&block) && left.blocks.iter().filter(leaves).any(counts);
        let stays = is_early && self.long_loops.contains(&left.header);
        (if stays { Policy::Stay } else { Policy::StayAWhile }, by_yes > by_no)
    }

    /// Whether the sides of a block's branch meet again with two cursors, of which each may have moved without the other.
    /// The ends of a vector that one side appends to are no such pair, and a coin would fill it with guesses.
    fn chooses_cursor(&self, block: Block) -> bool {
        let Some(around) = self.loops.innermost(block) else { return false };
        let rests = |phi: Value| -> HashSet<Block> {
            let edges = phi.incoming().into_iter();
            edges.filter(|(old, _)| old.is_phi() && old.block() == Some(around.header)).map(|edge| edge.1).collect()
        };
        let mut joins = around.blocks.iter().filter(|&&join| self.loops.cfg.immediate_dominator(join) == Some(block));
        joins.any(|join| {
            let cursors = join.phis().into_iter().filter(|&phi| !rests(phi).is_empty() && self.moves_cursor(phi));
            let all: Vec<_> = cursors.map(rests).collect();
            all.iter().any(|one| all.iter().any(|other| !one.is_subset(other) && !other.is_subset(one)))
        })
    }

    /// Whether a selection, or a condition that is used as a number, is carried to the next iteration of a long loop. Left
    /// unknown, it would hide every later address of a merge or a partition.
    pub fn moves_cursor(&self, instruction: Value) -> bool {
        let is_long = |around: &&Loop| self.long_loops.contains(&around.header) || !around.children.is_empty();
        let Some(around) = instruction.block().and_then(|block| self.loops.innermost(block)).filter(is_long) else {
            return false;
        };
        let (mut seen, mut pending) = (HashSet::new(), vec![instruction]);
        let (mut is_carried, mut is_address) = (false, false);
        while let Some(value) = pending.pop() {
            is_address |= value.is_load();
            if around.defines(value) && value.predicate().is_none() && !reads_memory(value) && seen.insert(value) {
                is_carried |= value.is_phi() && value.block() == Some(around.header);
                pending.extend(value.users());
            }
        }
        is_carried && is_address
    }
}

fn reads_memory(value: Value) -> bool {
    value.is_load() || value.is_call() && !value.callee().is_some_and(|callee| callee.is_intrinsic())
}

/// Whether a value depends on anything that the loop itself loads.
fn depends_on_memory(value: Value, around: &Loop) -> bool {
    let (mut seen, mut pending) = (HashSet::new(), vec![value]);
    while let Some(value) = pending.pop() {
        if around.defines(value) && seen.insert(value) {
            pending.extend(value.operands());
        }
    }
    seen.into_iter().any(reads_memory)
}
