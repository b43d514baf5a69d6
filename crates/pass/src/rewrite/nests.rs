//! Chooses the loops to rewrite.
//!
//! Entering a nest costs a call, and leaving it drains its stores, so a nest should be large. But each of its
//! accesses must be checked against all of its buffers, so it should be no larger than it takes to pay for that. The
//! planner has weighed this already; its nests are changed only where they could not be rewritten, or covered.

use super::advice::Advice;
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::loops::{Loop, Loops};
use crate::ir::{Block, Function, Opcode, Value};
use farside_plan::scales::{BRIEF_ITERATIONS, PHASE_ITERATIONS};
use farside_plan::{Obstacle, Pattern};

/// With fewer iterations for each entry than this, faults are cheaper than frames.
const SHORT_RUN: u64 = 4;
/// A nest that would only hint which lines it uses needs this many iterations. A shorter run nearly always stays in lines that its
/// caller has brought in, and its own tiles would retire them from under that caller.
const SHORT_HINTING_RUN: u64 = 128;

/// The headers of disjoint loops that hold the planned accesses.
pub fn choose(loops: &Loops, advice: &Advice) -> Vec<Block> {
    let mut chosen = Vec::new();
    let mut pending: Vec<_> = loops.outermost().collect();
    while let Some(found) = pending.pop() {
        if advice.planned_in(&found.blocks).is_empty() {
            continue;
        }
        let children = found.children.iter().map(|&child| loops.get(child));
        let holds_nest =
            |around: &Loop| loops.all().iter().any(|inner| around.contains(inner.header) && advice.runs(inner).nest);
        let is_brief_nest = |child: &Loop| holds_nest(child) && advice.work_per_entry(loops, child) < BRIEF_ITERATIONS;
        let drives_phases = advice.work_per_entry(loops, found) / PHASE_ITERATIONS > advice.runs(found).trip_count();
        let is_planned_inside =
            !advice.runs(found).nest && holds_nest(found) && (drives_phases || !children.clone().any(is_brief_nest));
        if is_planned_inside || unsupported(found).is_some() && !found.children.is_empty() {
            pending.extend(children);
        } else {
            chosen.push(found);
        }
    }
    chosen.sort_by_key(|found| found.id);
    chosen.into_iter().map(|found| found.header).collect()
}

/// Why a chosen loop must be left alone, if it must.
pub fn obstacle(loops: &Loops, nest: &Loop, advice: &Advice, defines: Defines) -> Option<Obstacle> {
    if let Some(what) = unsupported(nest) {
        return Some(Obstacle::Unsupported { what: what.into() });
    }
    let planned = advice.planned_in(&nest.blocks);
    let moves_ranges = planned.iter().any(|(access, _)| access.bytes().is_none());
    let only_hints = planned.iter().all(|(_, planned)| matches!(planned.pattern, Pattern::Tile { random: false, .. }));
    let least = if only_hints { SHORT_HINTING_RUN } else { SHORT_RUN };
    let is_short = advice.runs(nest).entries > 0 && advice.work_per_entry(loops, nest) < least;
    if is_short && !moves_ranges {
        return Some(Obstacle::ShortLoop);
    }
    // Leaving the frame for a call and resuming it costs as much as an entry, and the pager follows a sweep by itself.
    let only_sweeps = planned.iter().all(|(_, planned)| planned.pattern == Pattern::SWEEP);
    let calls = nest.instructions().into_iter().filter(|&one| Effect::of(one, defines) == Effect::Opaque);
    let busiest = calls.max_by_key(|&call| advice.call_count(call)).filter(|_| only_sweeps)?;
    let accesses = planned.iter().map(|(_, planned)| planned.count).max()?;
    let callee = busiest.callee().map(Function::name).unwrap_or_default();
    (accesses / SHORT_HINTING_RUN < advice.call_count(busiest)).then_some(Obstacle::OpaqueCall { callee })
}

/// What keeps a loop from being copied, if anything does.
pub fn unsupported(nest: &Loop) -> Option<&'static str> {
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
