//! Finds the loops that are seldom entered but then run long, as a table's rehash does inside the loop that fills it.
//!
//! The runahead slice of the loop around such a *detour* does not take it. The detour has a slice of its own, which takes over
//! from the outer slice for as long as the detour lasts.

use crate::analysis::loops::{Loop, Loops};
use crate::ir::Value;
use crate::rewrite::advice::Advice;
use farside_plan::scales::LONG_ITERATIONS;

/// An access or a loop that ran this many times less often than those around it is off the usual path.
pub const DETOUR_RATIO: u64 = 1024;

/// Whether a loop inside `nest` is a detour.
pub fn is_detour(loops: &Loops, advice: &Advice, nest: &Loop, found: &Loop) -> bool {
    let Some(parent) = found.parent.map(|id| loops.get(id)).filter(|parent| nest.contains(parent.header)) else {
        return false;
    };
    let runs = advice.runs(found);
    (1..advice.runs(parent).iterations / DETOUR_RATIO).contains(&runs.entries) && runs.trip_count() >= LONG_ITERATIONS
}

/// Whether an instruction of `nest` is inside a detour.
pub fn is_on_detour(loops: &Loops, advice: &Advice, nest: &Loop, instruction: Value) -> bool {
    let mut around = instruction.block().into_iter().flat_map(|block| loops.around(block));
    around.any(|around| is_detour(loops, advice, nest, around))
}
