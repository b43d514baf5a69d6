//! Chooses the loops to rewrite.
//!
//! Entering a nest costs a call, and leaving it drains its stores, so a nest should be large. But each of its
//! accesses must be checked against all of its buffers, and whether memory is short is decided only on entry, so it
//! should be no larger than it takes to pay for that.

use super::advice::{Advice, Wish};
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::{access::Access, loops::Loop, loops::Loops};
use crate::ir::{Block, Opcode, Value};
use farside_plan::{Obstacle, Pattern};

/// Iterations for each entry from which a loop pays for entering it.
const LONG_RUN: u64 = 512;
/// The same for a loop that buffers stores: leaving it waits for the lenders.
const LONG_STORING_RUN: u64 = 1 << 16;
/// With fewer iterations for each entry than this, faults are cheaper than frames.
const SHORT_RUN: u64 = 4;

/// The headers of disjoint loops that hold every planned access that is in a loop.
pub fn choose(loops: &Loops, advice: &Advice, defines: Defines) -> Vec<Block> {
    let mut chosen = Vec::new();
    let mut pending: Vec<_> = loops.outermost().collect();
    while let Some(found) = pending.pop() {
        let wishes = advice.wishes_in(&found.blocks);
        if wishes.is_empty() {
            continue;
        }
        let children: Vec<_> = found.children.iter().map(|&child| loops.get(child)).collect();
        let is_in_child = |(access, _): &(Access, Wish)| children.iter().any(|child| child.defines(access.instruction));
        let interruptions = interruptions(found, &children, advice, defines);
        let stands_alone = |child: &&Loop| {
            let wishes = advice.wishes_in(&child.blocks);
            let long = if wishes.iter().any(buffers_store) { LONG_STORING_RUN } else { LONG_RUN };
            // A frame that is left this often anyway loses nothing.
            wishes.is_empty()
                || advice.work_per_entry(loops, child) >= long
                || interruptions >= advice.runs(child).entries.max(1)
                    && advice.work_per_entry(loops, child) >= advice.runs(found).trip_count().min(LONG_RUN)
        };
        let only_children_can = unsupported(found).is_some() && !children.is_empty();
        if only_children_can || wishes.iter().all(is_in_child) && children.iter().all(stands_alone) {
            pending.extend(children);
        } else {
            chosen.push(found);
        }
    }
    chosen.sort_by_key(|found| found.id);
    chosen.into_iter().map(|found| found.header).collect()
}

fn buffers_store((access, wish): &(Access, Wish)) -> bool {
    access.writes() && !matches!(wish.pattern, Pattern::Tile { .. })
}

/// How often the loop's own level made its most frequent opaque call.
fn interruptions(found: &Loop, children: &[&Loop], advice: &Advice, defines: Defines) -> u64 {
    let own = found.instructions().into_iter().filter(|&call| !children.iter().any(|child| child.defines(call)));
    own.filter(|&call| Effect::of(call, defines) == Effect::Opaque).map(|call| advice.call_count(call)).max().unwrap_or(0)
}

/// Why a chosen loop must be left alone, if it must.
pub fn obstacle(loops: &Loops, nest: &Loop, advice: &Advice) -> Option<Obstacle> {
    if let Some(what) = unsupported(nest) {
        return Some(Obstacle::Unsupported { what: what.into() });
    }
    let moves_ranges = advice.wishes_in(&nest.blocks).iter().any(|(access, _)| access.bytes().is_none());
    let is_short = advice.runs(nest).entries > 0 && advice.work_per_entry(loops, nest) < SHORT_RUN;
    (is_short && !moves_ranges).then_some(Obstacle::ShortLoop)
}

fn unsupported(nest: &Loop) -> Option<&'static str> {
    if nest.preheader.is_none_or(|preheader| preheader.terminator().opcode() != Some(Opcode::LLVMBr)) {
        return Some("a computed jump into the loop");
    }
    let forbids = |call: Value, attributes: &[&str]| attributes.iter().any(|name| call.call_attribute(name).is_some());
    nest.instructions().into_iter().find_map(|instruction| match instruction.opcode()? {
        Opcode::LLVMIndirectBr | Opcode::LLVMCallBr => Some("a computed jump"),
        Opcode::LLVMCatchSwitch | Opcode::LLVMCatchPad | Opcode::LLVMCleanupPad => Some("a funclet"),
        _ if !instruction.ty().is_void() && !instruction.ty().is_sized() => Some("a value that cannot be copied"),
        _ if !instruction.is_call() => None,
        _ if forbids(instruction, &["returns_twice"]) => Some("a call that returns twice"),
        _ if forbids(instruction, &["noduplicate"]) => Some("a call that must not be copied"),
        _ => None,
    })
}
