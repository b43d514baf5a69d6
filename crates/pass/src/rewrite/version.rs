//! Gives a loop a second, untouched version, for when memory is not short.
//!
//! The copy is the one that stays untouched, so that everything known about the loop's instructions still holds for
//! the version that is rewritten. Both leave through the same exits.

use crate::analysis::loops::Loop;
use crate::ir::{Block, Builder, Opcode, Predicate, Value};
use std::collections::HashMap;

/// The copy of a loop that may outgrow memory goes back to choose again after so many iterations.
const ITERATIONS_BETWEEN_CHOICES: u64 = 4096;

/// Copies the loop. `choose` adds code to the end of the old preheader, and returns whether to run the copy. If the loop
/// `grows`, that code also runs now and then between two iterations of the copy.
pub fn duplicate(nest: &Loop, grows: bool, choose: impl FnOnce(&Builder) -> Value) {
    let preheader = nest.preheader.expect("a nest has a preheader");
    let exits = nest.exits();
    spill_escaping_values(nest);

    let function = preheader.function();
    let blocks: HashMap<_, _> =
        [preheader].iter().chain(&nest.blocks).map(|&block| (block, function.add_block("plain"))).collect();
    let before = grows.then(|| Block::split_before(preheader.terminator(), "before"));
    before.into_iter().for_each(|before| _ = Builder::at_end(before).jump(preheader));
    let choice = Block::split_before(preheader.terminator(), "choose");
    let chooser = Builder::at_end(choice);
    chooser.locate_at(preheader.terminator());
    let starts = before.map(|before| add_starts(nest, &chooser, before));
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
    if let Some(starts) = starts {
        let header = return_now_and_then(blocks[&preheader], blocks[&nest.header], choice);
        starts.into_iter().for_each(|(phi, start)| start.add_incoming(copy_of(phi), header));
    }
}

/// Has each of the loop's phis start from a new phi of the builder's block, which gets its old start from `before`.
fn add_starts(nest: &Loop, builder: &Builder, before: Block) -> Vec<(Value, Value)> {
    let add = |phi: Value| {
        let index = phi.incoming().iter().position(|&(_, from)| Some(from) == nest.preheader);
        let (index, start) = (index.expect("a nest is entered from its preheader"), builder.phi(phi.ty()));
        start.add_incoming(phi.operand(index), before);
        phi.set_operand(index, start);
        (phi, start)
    };
    nest.header.phis().into_iter().map(add).collect()
}

/// Makes a loop count its iterations, and leave for `choice` before one of them. Returns the block from which it does.
fn return_now_and_then(preheader: Block, header: Block, choice: Block) -> Block {
    let unit = header.function().unit();
    let count = header.function().add_stack_slot(unit.int(64));
    Builder::before(preheader.terminator()).store(unit.i64(0), count);
    let builder = Builder::at_end(Block::split_before(header.first_insertion_point(), "count"));
    let done = builder.load(unit.int(64), count);
    builder.store(builder.binary(Opcode::LLVMAdd, done, unit.i64(1)), count);
    let is_due = builder.compare(Predicate::LLVMIntEQ, done, unit.i64(ITERATIONS_BETWEEN_CHOICES));
    builder.branch(is_due, choice, header).set_branch_weights(&[1, 2000]);
    builder.block()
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
