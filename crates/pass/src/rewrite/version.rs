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

/// Copies the loop. `choose` adds code to the end of the old preheader, and returns whether to run the copy. If the nest
/// `may_switch`, that code also runs whenever the copy has used up its allowance.
pub fn duplicate(
    nest: &Loop,
    progress: &Progress,
    may_switch: bool,
    choose: impl FnOnce(&Builder) -> Value,
) -> Option<Switch> {
    let preheader = nest.preheader.expect("a nest has a preheader");
    let exits = nest.exits();
    spill_escaping_values(nest);

    let function = preheader.function();
    let blocks: HashMap<_, _> =
        [preheader].iter().chain(&nest.blocks).map(|&block| (block, function.add_block("plain"))).collect();
    let before = may_switch.then(|| Block::split_before(preheader.terminator(), "before"));
    before.into_iter().for_each(|before| _ = Builder::at_end(before).jump(preheader));
    let choice = Block::split_before(preheader.terminator(), "choose");
    let chooser = Builder::at_end(choice);
    chooser.locate_at(preheader.terminator());
    before.into_iter().for_each(|before| add_starts(nest, &chooser, before));
    chooser.branch(choose(&chooser), blocks[&preheader], preheader);
    Builder::at_end(blocks[&preheader]).jump(blocks[&nest.header]);

    let mut values: HashMap<_, _> =
        nest.blocks.iter().map(|block| (block.as_value(), blocks[block].as_value())).collect();
    copy_instructions(nest, &blocks, &mut values, None);
    let copy_of = |value| values.get(&value).copied().unwrap_or(value);
    for phi in exits.into_iter().flat_map(Block::phis) {
        for (value, from) in phi.incoming().into_iter().filter(|&(_, from)| nest.contains(from)) {
            phi.add_incoming(copy_of(value), blocks[&from]);
        }
    }
    progress.counted.iter().for_each(|block| progress.count(blocks[block]));
    may_switch.then(|| {
        let copy = Switch { choice, preheader: blocks[&preheader] };
        copy.leave_if(blocks[&nest.header], |builder| progress.is_used_up(builder));
        Switch { choice, preheader }
    })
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

/// Fills the loop's counterparts in `blocks`, and adds each instruction's copy to `values`, through which operands are
/// mapped. The phis of the block that is left `open` get no edges.
pub fn copy_instructions(
    copied: &Loop,
    blocks: &HashMap<Block, Block>,
    values: &mut HashMap<Value, Value>,
    open: Option<Block>,
) {
    for block in &copied.blocks {
        let builder = Builder::at_end(blocks[block]);
        for original in block.instructions() {
            builder.locate_at(original);
            let copy = if original.is_phi() { builder.phi(original.ty()) } else { builder.copy(original) };
            values.insert(original, copy);
        }
    }
    let copy_of = |value| values.get(&value).copied().unwrap_or(value);
    for original in copied.instructions() {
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
fn spill_escaping_values(nest: &Loop) {
    for value in nest.instructions() {
        let mut slot = None;
        for user in value.users().into_iter().filter(|&user| !nest.defines(user)) {
            for index in (0..user.operand_count()).filter(|&index| user.operand(index) == value) {
                let at = if user.is_phi() { user.incoming()[index].1.terminator() } else { user };
                if !nest.defines(at) {
                    let slot = *slot.get_or_insert_with(|| spill(value));
                    user.set_operand(index, Builder::before(at).load(value.ty(), slot));
                }
            }
        }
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
