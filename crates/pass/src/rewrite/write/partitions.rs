//! Finds the *key* of an append such as `out[ends[key]++] = row`: the number that tells its cursor from the others.
//!
//! Cursors that are found by their addresses are strewn over a large table, where some collide. Keys are dense, so their
//! table stays in the processor's first cache. A key only chooses the entry to try, and so a wrong one costs only time.

use crate::analysis::access::Access;
use crate::analysis::address::DEPTH_LIMIT;
use crate::analysis::{address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::Value;

/// The index of a counter that the loop moves on, if nothing else that changes decides where `append` goes.
pub fn key(loops: &Loops, append: &Access) -> Option<Value> {
    let block = append.instruction.block()?;
    let around = loops.around(block).next()?;
    let stores: Vec<_> = around.instructions().into_iter().filter(|one| one.is_store()).collect();
    let is_counter = |load: &Value| {
        load.is_load() && stores.iter().any(|store| induction::are_alike(store.operand(1), load.operand(0)))
    };
    let mut sources = Vec::new();
    list_sources(around, append.address(), DEPTH_LIMIT, &mut sources);
    let is_known = |key: &Value| key.block().is_some_and(|at| loops.cfg.dominates(at, block));
    let indices = sources.into_iter().filter(is_counter).filter_map(|counter| only_index(around, counter.operand(0)));
    indices.filter(is_known).find(|&key| follows_from(around, append.address(), key, DEPTH_LIMIT))
}

/// Whether a value follows from its operands, and so from nothing that an earlier iteration has left.
fn is_derived(around: &Loop, value: Value) -> bool {
    induction::is_expression(value) || value.is_phi() && value.block() != Some(around.header)
}

/// Lists the values of this iteration that `value` is computed from.
fn list_sources(around: &Loop, value: Value, depth: u32, sources: &mut Vec<Value>) {
    if depth > 0 && around.defines(value) && is_derived(around, value) && !sources.contains(&value) {
        sources.push(value);
        value.operands().into_iter().for_each(|operand| list_sources(around, operand, depth - 1, sources));
    }
}

/// The one part of an address that changes, if that is an integer.
fn only_index(around: &Loop, address: Value) -> Option<Value> {
    let form = Linear::of(around.header.function().unit(), address);
    let mut changing = form.parts().map(|(part, _)| part).filter(|&part| !induction::is_invariant(around, part));
    changing.next().filter(|index| index.ty().int_bits().is_some_and(|bits| bits <= 64) && changing.next().is_none())
}

fn follows_from(around: &Loop, value: Value, key: Value, depth: u32) -> bool {
    value == key
        || induction::is_invariant(around, value)
        || depth > 0
            && is_derived(around, value)
            && value.operands().into_iter().all(|operand| follows_from(around, operand, key, depth - 1))
}
