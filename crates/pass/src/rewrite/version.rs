//! Gives a loop a second, untouched version, for when memory is not short.
//!
//! The copy is the one that stays untouched, so that everything known about the loop's instructions still holds for
//! the version that is rewritten. Both leave through the same exits.

use crate::analysis::loops::Loop;
use crate::ir::{Block, Builder, Value};
use std::collections::HashMap;

/// Copies the loop. `choose` adds code to the end of the old preheader, and returns whether to run the copy.
pub fn duplicate(nest: &Loop, choose: impl FnOnce(&Builder) -> Value) {
    let preheader = nest.preheader.expect("a nest has a preheader");
    let exits = nest.exits();
    spill_escaping_values(nest);

    let function = preheader.function();
    let blocks: HashMap<_, _> =
        [preheader].iter().chain(&nest.blocks).map(|&block| (block, function.add_block("plain"))).collect();
    let chooser = Builder::at_end(Block::split_before(preheader.terminator(), "choose"));
    chooser.locate_at(preheader.terminator());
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
