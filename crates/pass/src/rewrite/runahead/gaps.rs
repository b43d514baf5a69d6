//! Tells whether the lists that a short loop reads, one at each entry, may have gaps between them.
//!
//! A runahead slice that runs on from one list into the next is the cheapest that there is. But it counts the loop's iterations, so it
//! is lost at each gap: where a vertex is skipped, where a search ends early, or where a list has a block of its own.

use super::slice::Slice;
use crate::analysis::{address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::{Block, Value};
use std::collections::HashSet;

/// `slice` is what a slice of `inner` would compute.
pub fn may_have(loops: &Loops, inner: &Loop, slice: &Slice) -> bool {
    let Some(outer) = inner.parent.map(|id| loops.get(id)) else { return false };
    let leaves = |block: &&Block| block.successors().into_iter().any(|to| !inner.contains(to) && !to.fails());
    let ends =
        loads_behind(outer, inner.blocks.iter().filter(leaves).filter_map(|block| block.terminator().condition()));
    let unit = inner.header.function().unit();
    let counters = inner.header.phis().into_iter().filter(|&phi| slice.contains(phi));
    let mut starts = counters.filter_map(|phi| phi.incoming_from(inner.preheader?)).chain(slice.inputs.iter().copied());
    let is_own_list = |start: Value| {
        let root = start.ty().is_pointer().then(|| Linear::of(unit, start).root).flatten();
        root.is_some_and(|root| root.is_load() && !induction::is_invariant(outer, root))
    };

    // A branch round the loop is harmless if it only asks whether the list is empty.
    let bypasses = |block: &Block| {
        let leads_in = |to: &Block| loops.cfg.dominates(*to, inner.header) && loops.cfg.predecessors(*to).len() == 1;
        let (ins, others): (Vec<_>, Vec<_>) = block.successors().into_iter().partition(leads_in);
        !ins.is_empty() && others.into_iter().any(|to| outer.contains(to))
    };
    let before = std::iter::successors(inner.preheader, |&block| loops.cfg.immediate_dominator(block));
    let guards = before.take_while(|&block| outer.contains(block)).filter(bypasses);
    let filters = loads_behind(outer, guards.filter_map(|block| block.terminator().condition()));

    starts.any(is_own_list)
        || ends.iter().any(|&load| !induction::is_invariant(inner, load))
        || filters.iter().any(|&load| !ends.iter().any(|&end| induction::are_alike(end, load)))
}

/// The nearest loads that some values come from, apart from those that are the same throughout `outer`.
fn loads_behind(outer: &Loop, values: impl Iterator<Item = Value>) -> Vec<Value> {
    let (mut seen, mut pending, mut loads) = (HashSet::new(), values.collect::<Vec<_>>(), Vec::new());
    while let Some(value) = pending.pop() {
        if induction::is_invariant(outer, value) || !seen.insert(value) {
            continue;
        }
        if value.is_load() { loads.push(value) } else { pending.extend(value.operands()) }
    }
    loads
}
