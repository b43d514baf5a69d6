//! Makes all versions of a piece of code round alike.
//!
//! With `-ffast-math` or `omp simd`, LLVM may reorder and fuse floating-point operations, and would do so differently in each
//! version. Which version runs depends on the budget and on timing. So code that has several versions loses that licence,
//! and computes in the order of its IR. Code with one version keeps it.

use super::advice::Advice;
use super::sections::is_random;
use crate::analysis::loops::Loop;
use crate::ir::{Block, Function, Unit, Value};

/// Whether LLVM may choose how any of a module's code rounds.
pub fn is_loose(unit: Unit) -> bool {
    unit.definitions().into_iter().any(|function| has_licence(&function.blocks()))
}

/// The same for some blocks.
pub fn has_licence(blocks: &[Block]) -> bool {
    let instructions = || blocks.iter().flat_map(|block| block.instructions());
    let is_float = |value: Value| value.ty().element().unwrap_or(value.ty()).is_float();
    // A request to vectorise a loop lets LLVM reorder its sums.
    instructions().any(Value::may_round_otherwise)
        || blocks.iter().any(|block| block.terminator().asks_to_vectorise()) && instructions().any(is_float)
}

/// Whether a loop had better keep its one version. A long sum in another order may differ by percents from the stock build's,
/// and page faults serve a sweep tolerably.
pub fn keeps_one_version(found: &Loop, advice: &Advice) -> bool {
    let carries_a_float = found.blocks.iter().flat_map(|block| block.phis()).any(|phi| phi.ty().is_float());
    let instructions = found.instructions();
    carries_a_float
        && (instructions.iter().any(|one| one.may_be_reordered() || one.asks_to_vectorise()))
        && !advice.planned_in(&found.blocks).iter().any(|(_, planned)| is_random(planned.pattern))
}

/// Takes the licence from blocks that are about to be copied. In a loose module their callees are not inlined any more, so
/// that each keeps one body.
pub fn fix(blocks: &[Block], module_is_loose: bool) {
    for instruction in blocks.iter().flat_map(|block| block.instructions()) {
        instruction.forget_fast_math();
        if instruction.asks_to_vectorise() {
            instruction.remove_metadata("llvm.loop");
        }
        if module_is_loose && instruction.is_call() && instruction.callee().is_none_or(Function::is_defined) {
            instruction.remove_call_attribute("alwaysinline");
            instruction.add_call_attribute("noinline");
        }
    }
}
