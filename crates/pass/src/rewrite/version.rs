//! Gives a loop two versions: the original, and the one that is rewritten as planned.
//!
//! The copy is the one that stays untouched, so that everything known about the loop's instructions still holds for
//! the version that is rewritten. Both leave through the same exits.
//!
//! ```text
//! before ──► choose ──► planned version ──► exits
//!              ▲  └───► original version ──► exits
//!              └── either version, between two iterations of the outermost loop, if the nest may switch
//! ```
//!
//! A [general](super::general) version is a third, which is chosen and left as the original is. A loop with no plan has
//! only those two.

use crate::analysis::loops::Loop;
use crate::ir::{Block, Builder, Opcode, Predicate, Value};
use std::collections::HashMap;

/// How the original version measures its progress.
pub struct Progress<'a> {
    /// The blocks at whose tops an iteration is counted. The planned version counts at the same ones.
    pub counted: &'a [Block],
    /// Stack slots: the iterations so far, and after how many the version is chosen again.
    pub done: Value,
    pub allowance: Value,
}

/// The block that chooses between the versions of a nest that may switch.
#[derive(Clone, Copy)]
pub struct Switch {
    choice: Block,
    preheader: Block,
}

/// The general version of one loop, to which nothing jumps yet.
pub struct General {
    pub preheader: Block,
    /// Each block of the loop, with its copy.
    pub blocks: HashMap<Block, Block>,
    /// Each of its instructions, with its copy.
    pub values: HashMap<Value, Value>,
    /// The jump into the loop itself. Rewriting may split the blocks at either end of it.
    pub way_in: Value,
    /// If the loop recurses, the function's calls that lie in no loop. A quicksort sorts its short ranges by one of those.
    pub leaves: Vec<Value>,
}

/// A loop's general version, and code that says whether to run it instead of the original.
pub type Rival<'a> = (&'a General, &'a dyn Fn(&Builder) -> Value);

/// Copies the loop. `choose` adds code to the end of the old preheader, and returns whether to run the copy. If the nest
/// `may_switch`, that code also runs whenever the copy has used up its allowance. Also returns the copy of each block and
/// instruction.
pub fn duplicate(
    nest: &Loop,
    progress: &Progress,
    may_switch: bool,
    rival: Option<Rival>,
    choose: impl FnOnce(&Builder) -> Value,
) -> (Option<Switch>, HashMap<Value, Value>) {
    let preheader = nest.preheader.expect("a nest has a preheader");
    spill_escaping_values(nest);

    let function = preheader.function();
    let blocks: HashMap<_, _> =
        [preheader].iter().chain(&nest.blocks).map(|&block| (block, function.add_block("plain"))).collect();
    let chooser = add_choice(nest, may_switch);
    let switch = Switch { choice: chooser.block(), preheader };
    let is_unplanned = choose(&chooser);
    let unplanned =
        rival.map_or(blocks[&preheader], |rival| switch.add_rival(nest, progress, rival, blocks[&preheader]));
    chooser.branch(is_unplanned, unplanned, preheader);
    Builder::at_end(blocks[&preheader]).jump(blocks[&nest.header]);

    let copies = copy_blocks(&nest.blocks, &blocks);
    join_exits(nest, &blocks, &copies);
    progress.counted.iter().for_each(|block| progress.count(blocks[block]));
    if may_switch {
        let copy = Switch { preheader: blocks[&preheader], ..switch };
        copy.leave_if(blocks[&nest.header], |builder| progress.is_used_up(builder));
    }
    (may_switch.then_some(switch), copies)
}

/// Lets a loop that has no planned version switch between itself and its general version. `ask` adds code that runs
/// before each choice.
pub fn pair(found: &Loop, progress: &Progress, rival: Rival, ask: impl FnOnce(&Builder)) {
    let preheader = found.preheader.expect("a governed loop has a preheader");
    let chooser = add_choice(found, true);
    let switch = Switch { choice: chooser.block(), preheader };
    ask(&chooser);
    chooser.jump(switch.add_rival(found, progress, rival, preheader));
    progress.counted.iter().for_each(|&block| progress.count(block));
    switch.leave_if(found.header, |builder| progress.is_used_up(builder));
}

/// Puts a block without a terminator before the loop's preheader. If versions `may_switch`, they come back to it.
fn add_choice(nest: &Loop, may_switch: bool) -> Builder {
    let preheader = nest.preheader.expect("a nest has a preheader");
    let before = may_switch.then(|| Block::split_before(preheader.terminator(), "before"));
    before.into_iter().for_each(|before| _ = Builder::at_end(before).jump(preheader));
    let chooser = Builder::at_end(Block::split_before(preheader.terminator(), "choose"));
    chooser.locate_at(preheader.terminator());
    before.into_iter().for_each(|before| add_starts(nest, &chooser, before));
    chooser
}

/// Fills the counterparts of some blocks, and returns each instruction's copy.
pub fn copy_blocks(originals: &[Block], blocks: &HashMap<Block, Block>) -> HashMap<Value, Value> {
    let mut values = originals.iter().map(|block| (block.as_value(), blocks[block].as_value())).collect();
    copy_instructions(originals, blocks, &mut values, None);
    values
}

/// Gives the phis of a loop's exits their values from a copy of the loop.
pub fn join_exits(nest: &Loop, blocks: &HashMap<Block, Block>, values: &HashMap<Value, Value>) {
    for phi in nest.exits().into_iter().flat_map(Block::phis) {
        for (value, from) in phi.incoming().into_iter().filter(|&(_, from)| nest.contains(from)) {
            phi.add_incoming(values.get(&value).copied().unwrap_or(value), blocks[&from]);
        }
    }
}

impl Progress<'_> {
    fn count(&self, block: Block) {
        let builder = Builder::before(block.first_insertion_point());
        let unit = builder.unit();
        builder.store(builder.binary(Opcode::LLVMAdd, builder.load(unit.int(64), self.done), unit.i64(1)), self.done);
    }

    fn is_used_up(&self, builder: &Builder) -> Value {
        let [done, allowance] = [self.done, self.allowance].map(|slot| builder.load(builder.unit().int(64), slot));
        builder.compare(Predicate::LLVMIntUGE, done, allowance)
    }
}

impl Switch {
    /// Returns a block that goes on to the general version if that is chosen, and else to `original`.
    fn add_rival(self, nest: &Loop, progress: &Progress, (general, is_chosen): Rival, original: Block) -> Block {
        let builder = Builder::at_end(self.choice.add_after("choose"));
        builder.locate_at(self.preheader.terminator());
        builder.branch(is_chosen(&builder), general.preheader, original);
        let header = general.preheader.successors()[0];
        let (own_phis, phis) = (header.phis(), nest.header.phis());
        assert_eq!(own_phis.len(), phis.len(), "rewriting adds no phi to the header of a loop around it");
        for (own, phi) in own_phis.into_iter().zip(phis) {
            let index = own.incoming().iter().position(|&(_, from)| from == general.preheader);
            let start = phi.incoming_from(self.preheader).expect("a nest is entered from its preheader");
            own.set_operand(index.expect("so is its copy"), start);
        }
        let copy_of =
            |block: &Block| if *block == nest.header { Some(header) } else { general.blocks.get(block).copied() };
        progress.counted.iter().filter_map(copy_of).for_each(|block| progress.count(block));
        Self { preheader: general.preheader, ..self }.leave_if(header, |builder| progress.is_used_up(builder));
        builder.block()
    }

    /// Makes a version go back to choose again, before an iteration of its outermost loop, if `test` says so. `header`
    /// has that loop's phis, which are all of its state.
    pub fn leave_if(self, header: Block, test: impl FnOnce(&Builder) -> Value) {
        let first = header.first_insertion_point();
        let builder = Builder::at_end(Block::split_before(first, "switch"));
        builder.locate_at(first);
        builder.branch(test(&builder), self.choice, header).set_branch_weights(&[1, 2000]);
        for phi in builder.block().phis() {
            let start = phi.incoming_from(self.preheader).expect("a nest is entered from its preheader");
            start.add_incoming(phi, builder.block());
        }
    }
}

/// Has each of the loop's phis start from a new phi of the builder's block, which gets its old start from `before`.
fn add_starts(nest: &Loop, builder: &Builder, before: Block) {
    for phi in nest.header.phis() {
        let index = phi.incoming().iter().position(|&(_, from)| Some(from) == nest.preheader);
        let (index, start) = (index.expect("a nest is entered from its preheader"), builder.phi(phi.ty()));
        start.add_incoming(phi.operand(index), before);
        phi.set_operand(index, start);
    }
}

/// Fills the counterparts in `blocks`, and adds each instruction's copy to `values`, through which operands are
/// mapped. The phis of the block that is left `open` get no edges.
pub fn copy_instructions(
    copied: &[Block],
    blocks: &HashMap<Block, Block>,
    values: &mut HashMap<Value, Value>,
    open: Option<Block>,
) {
    for block in copied {
        let builder = Builder::at_end(blocks[block]);
        for original in block.instructions() {
            builder.locate_at(original);
            let copy = if original.is_phi() { builder.phi(original.ty()) } else { builder.copy(original) };
            values.insert(original, copy);
        }
    }
    let copy_of = |value| values.get(&value).copied().unwrap_or(value);
    for original in copied.iter().flat_map(|block| block.instructions()) {
        let copy = values[&original];
        if !original.is_phi() {
            for (index, used) in original.operands().into_iter().enumerate() {
                copy.set_operand(index, copy_of(used));
            }
        } else if original.block() != open {
            // An edge from a block that nothing reaches has no counterpart.
            let edges = original.incoming().into_iter().filter_map(|(value, from)| Some((value, *blocks.get(&from)?)));
            edges.for_each(|(value, from)| copy.add_incoming(copy_of(value), from));
        }
    }
}

/// In canonical form a value leaves its loop only through a phi of an exit. Any other use would see only one version,
/// so it goes through a stack slot, which the optimiser turns back into phis.
pub fn spill_escaping_values(nest: &Loop) {
    for value in nest.instructions() {
        let mut slot = None;
        value.load_in_uses(|at| !nest.defines(at), || *slot.get_or_insert_with(|| spill(value)));
    }
}

fn spill(value: Value) -> Value {
    let slot = value.block().expect("an instruction").function().add_stack_slot(value.ty());
    let builder = if value.is_terminator() {
        Builder::before(value.successors()[0].first_insertion_point())
    } else {
        Builder::after(value)
    };
    builder.store(value, slot);
    slot
}
