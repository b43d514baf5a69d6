//! The general versions of a function's loops, and of its whole body.
//!
//! A general version is the program's own code with three additions, none of which can change a result: its accesses are
//! marked for the shared cache, it counts steps and sometimes lets the twin run ahead, and it asks its callees to run
//! their general versions too.

use super::flow::{self, Flow};
use super::{Twins, library};
use crate::analysis::loops::{Loop, Loops};
use crate::ir::{Block, Builder, Function, Value};
use crate::rewrite::fast_paths::call;
use crate::rewrite::shared;
use crate::rewrite::version::{General, copy_blocks, join_exits};
use std::collections::HashMap;

/// The general versions of one function that are not yet linked.
#[derive(Default)]
pub struct Versions {
    loops: Vec<General>,
    /// Where the copy of the whole body starts.
    body: Option<Block>,
    is_used: bool,
    /// There is so much of them that their checks are not to be inlined.
    pub is_bulky: bool,
}

/// Adds the general tier's code to one copy.
struct Copy<'a> {
    twins: &'a Twins<'a>,
    twin: Function,
    flow: &'a Flow,
    /// The stack slot through which live values are handed over.
    handed: Value,
    blocks: HashMap<Block, Block>,
    values: HashMap<Value, Value>,
}

impl Versions {
    pub(super) fn new(twins: &Twins, twin: Function, flow: &Flow, governed: &[Block], is_called: bool) -> Self {
        if governed.is_empty() && !is_called {
            return Self::default();
        }
        let (function, unit) = (flow.blocks[0].function(), twin.unit());
        let lists = flow.entries.iter().map(|entry| entry.live.clone()).chain([function.parameters()]);
        let most_bytes = lists.map(|values| flow::places(unit, &values).1).max().unwrap_or(0);
        let handed = function.add_stack_slot(unit.int(8).array(most_bytes)).aligned(8).named("live");
        let new_copy = |originals: &[Block], preheader: Option<Block>| {
            let all = preheader.iter().chain(originals);
            let blocks: HashMap<_, _> = all.map(|&block| (block, function.add_block("general"))).collect();
            let values = copy_blocks(originals, &blocks);
            Copy { twins, twin, flow, handed, blocks, values }
        };

        let body = is_called.then(|| {
            function.separate_variables();
            let copy = new_copy(flow.loops.cfg.blocks(), None);
            let start = function.add_block("general");
            let builder = Builder::at_end(start);
            call(&builder, "farside.general.mark_call", &[unit.int(8).zero()]);
            copy.step(builder.jump(copy.blocks[&flow.blocks[0]]), Some((0, &function.parameters())));
            copy.complete(flow.loops.cfg.blocks(), None);
            start_of(start)
        });
        let loops = Loops::new(function);
        let outside = flow.blocks.iter().filter(|&&block| loops.innermost(block).is_none());
        let is_leaf = |&one: &Value| twins.follows(one) && one.callee() != Some(function);
        let mut leaves: Vec<_> = outside.flat_map(|block| block.instructions()).filter(is_leaf).collect();
        let copy_loop = |found: &Loop| {
            let recurses = found.instructions().iter().any(|one| one.callee() == Some(function));
            let preheader = found.preheader.expect("a governed loop has a preheader");
            let copy = new_copy(&found.blocks, Some(preheader));
            Builder::at_end(copy.blocks[&preheader]).jump(copy.blocks[&found.header]);
            join_exits(found, &copy.blocks, &copy.values);
            copy.complete(&found.blocks, Some(function));
            General {
                preheader: copy.blocks[&preheader],
                way_in: preheader.terminator(),
                blocks: copy.blocks,
                values: copy.values,
                leaves: if recurses { std::mem::take(&mut leaves) } else { Vec::new() },
            }
        };
        let loops = governed.iter().filter_map(|&header| loops.headed_by(header)).map(copy_loop).collect();
        Self { loops, body, is_used: true, is_bulky: false }
    }

    /// The general version of a planned nest, which is then the caller's to link.
    pub fn take(&mut self, nest: &Loop) -> Option<General> {
        let index = self.loops.iter().position(|general| general.way_in.successors() == [nest.header])?;
        Some(self.loops.remove(index))
    }

    /// Links all that has not been taken, once the nests have been rewritten. Says whether the function has changed.
    pub fn link(self, function: Function, govern: fn(&Loop, &General)) -> bool {
        for general in &self.loops {
            let loops = Loops::new(function);
            let found = loops.headed_by(general.way_in.successors()[0]);
            if let Some(found) = found.filter(|found| found.preheader.is_some()) {
                govern(found, general);
            }
        }
        if let Some(body) = self.body {
            let jump = function.entry().terminator();
            let builder = Builder::before(jump);
            builder.branch(call(&builder, "farside.general.is_called", &[]), body, jump.successors()[0]);
            jump.erase();
        }
        self.is_used
    }
}

impl General {
    /// Has the [leaves](Self::leaves) run their general versions for as long as the nest with this descriptor does.
    /// They would otherwise fault on the lines that the loop has shared.
    pub fn mark_leaves(&self, descriptor: Value) {
        for &leaf in &self.leaves {
            mark_call(leaf, call(&Builder::before(leaf), "farside.general.is_in_use", &[descriptor]), |_| true);
        }
    }
}

/// Tells a callee whether to run its general version. The mark is cleared afterwards, in those blocks that are the caller's `own`.
fn mark_call(followed: Value, is_general: Value, is_own: impl Fn(Block) -> bool) {
    call(&Builder::before(followed), "farside.general.mark_call", &[is_general]);
    // A callee that has no general version leaves the mark for whichever function is called next.
    let nexts = match followed.next() {
        // It must stay a jump. The general code that called this function clears the mark.
        Some(_) if followed.is_in_tail_position() => Vec::new(),
        Some(next) => vec![next],
        None => followed.successors().into_iter().map(Block::first_insertion_point).collect(),
    };
    for next in nexts.into_iter().filter(|next| next.block().is_some_and(&is_own)) {
        call(&Builder::before(next), "farside.general.mark_call", &[is_general.ty().zero()]);
    }
}

/// The first of the blocks into which a block that nothing jumps to has been split.
fn start_of(block: Block) -> Block {
    block.predecessors().first().map_or(block, |&earlier| start_of(earlier))
}

impl Copy<'_> {
    /// Calls of `unmarked` are left to choose their own version. A governed loop that recurses thus counts all its iterations.
    fn complete(&self, originals: &[Block], unmarked: Option<Function>) {
        let copies: Vec<_> = originals.iter().map(|block| self.blocks[block]).collect();
        shared::mark_all(&copies);
        let loads = originals.iter().flat_map(|block| block.instructions());
        for head in loads.filter(|&one| library::starts_list(one)).map(|one| self.values[&one]) {
            call(&Builder::before(head), "farside.general.note_list", &[head.operand(0)]);
        }
        let instructions = copies.iter().flat_map(|block| block.instructions());
        let is_marked = |&one: &Value| self.twins.follows(one) && (unmarked.is_none() || one.callee() != unmarked);
        for followed in instructions.filter(is_marked).collect::<Vec<_>>() {
            mark_call(followed, self.twin.unit().int(8).constant(1), |block| copies.contains(&block));
        }
        for block in originals.iter().filter(|block| self.flow.steps.contains(block)) {
            let entry = (1..).zip(&self.flow.entries).find(|(_, entry)| entry.header == *block);
            self.step(
                self.blocks[block].first_insertion_point(),
                entry.map(|(number, entry)| (number, &entry.live[..])),
            );
        }
    }

    /// Counts a step before an instruction. If the twin can start there, with these live values, it does so when that is due.
    fn step(&self, before: Value, entry: Option<(u32, &[Value])>) {
        let launch = entry.map(|(entry, live)| {
            let live = live.iter().map(|value| *self.values.get(value).unwrap_or(value)).collect();
            Launch { twin: self.twin, entry, live, handed: self.handed }
        });
        count_step(before, launch);
    }
}

/// How general code starts a twin.
pub struct Launch {
    pub twin: Function,
    /// The number of the place where the twin starts, and the values that are live there.
    pub entry: u32,
    pub live: Vec<Value>,
    /// The stack slot through which those are handed over.
    pub handed: Value,
}

/// Counts a step before an instruction, and makes the `launch` when that is due.
pub fn count_step(before: Value, launch: Option<Launch>) {
    let Some(Launch { twin, entry, live, handed }) = launch else {
        call(&Builder::before(before), "farside.general.step", &[]);
        return;
    };
    let (unit, rest) = (twin.unit(), before.block().expect("an instruction"));
    let builder = Builder::at_end(Block::split_before(before, "step"));
    builder.locate_at(before);
    let due = builder.block().add_after("run_ahead");
    builder.branch(call(&builder, "farside.general.step", &[]), due, rest).set_branch_weights(&[1, 2000]);
    builder.move_to_end(due);
    let (places, bytes) = flow::places(unit, &live);
    for (&value, place) in live.iter().zip(places).filter_map(|(value, place)| Some((value, place?))) {
        builder.store(value, builder.offset(handed, unit.i64(place))).aligned(1);
    }
    call(&builder, "farside.general.run_ahead", &[twin.as_value(), unit.i32(entry), handed, unit.i64(bytes)]);
    builder.jump(rest);
}
