//! Chooses where a nest asks whether a signal is waiting.
//!
//! Between a check and its access, a buffer holds an entry without its bytes, and a stretch keeps its cursors in
//! registers. A handler that came then could neither see the loop's stores nor leave the loop. So the runtime postpones
//! signals while a thread is in a nest, and the nest polls at the top of an iteration, where nothing is half done. If
//! it finds a signal waiting, it leaves its frame and resumes it, just as it does around a call.
//!
//! Every cycle has a poll, except an inner loop that is sure to end by its own count and would feel the cost.

use super::advice::Advice;
use super::checks::Layout;
use crate::analysis::{access::Access, induction::Countdown, loops::Loop, loops::Loops};
use crate::ir::{Block, Value};
use std::collections::HashMap;

/// A loop with fewer iterations for each entry is soon back at the poll of the loop around it.
const SHORT_RUN: u64 = 256;

/// The blocks that must begin with a poll. Ask before the checks are inserted.
pub fn places(loops: &Loops, nest: &Loop, layout: &Layout, advice: &Advice) -> Vec<Block> {
    let blocks = loops.cfg.blocks().iter().copied().filter(|&block| nest.contains(block));
    let ranks: HashMap<_, _> = blocks.clone().zip(0..).collect();
    // Each cycle has an edge that goes back in this order, even one that is no natural loop.
    let goes_back = |from: Block, to: Block| ranks.get(&to).is_some_and(|rank| *rank <= ranks[&from]);
    let mut targets: Vec<_> =
        blocks.flat_map(|from| from.successors().into_iter().filter(move |&to| goes_back(from, to))).collect();
    targets.sort_by_key(|block| ranks[block]);
    targets.dedup();
    let is_spared = |inner: &Loop| inner.header != nest.header && needs_no_poll(inner, layout, advice);
    targets.retain(|&block| !loops.headed_by(block).is_some_and(is_spared));
    targets
}

fn needs_no_poll(inner: &Loop, layout: &Layout, advice: &Advice) -> bool {
    let instructions = inner.instructions();
    let may_hear_a_handler = |one: &Value| one.is_load() && Access::of(*one).iter().any(|access| !access.is_plain());
    let is_checked = |one: &Value| Access::of(*one).iter().any(|access| layout.place(access).is_some());
    // A loop without checks may be vectorised, unless it polls.
    inner.children.is_empty()
        && Countdown::of(inner.header.function().unit(), inner).is_some()
        && !instructions.iter().any(may_hear_a_handler)
        && (advice.runs(inner).trip_count() < SHORT_RUN || !instructions.iter().any(is_checked))
}
