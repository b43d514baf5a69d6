//! Keeps the general tier's code for a very large function quick to compile, at some cost in its speed.
//!
//! A twin can start at any of its loops, so nearly every value has a web of phis across the whole function, and LLVM's time
//! grows with the square of that. With every check inlined, the twin of an interpreter's main loop took over ten minutes.

use crate::ir::{Block, Function, Value};

/// The most instructions whose general code is compiled for speed: of a function that does real work, and of any other.
const MAX_HOT_INSTRUCTIONS: usize = 10_000;
const MAX_COLD_INSTRUCTIONS: usize = 1_000;
/// A twin is called with at least twice this much stack left.
const MAX_FRAME_BYTES: u64 = 128 << 10;
/// The checks that are worth a call, as they are the most numerous.
const CHECKS: [&str; 2] = ["farside.check_out", "farside.check_in"];

/// Whether general code for these blocks must be kept small.
pub fn is_bulky(blocks: impl Iterator<Item = Block>, is_hot: bool) -> bool {
    let instructions: usize = blocks.map(|block| block.instructions().len()).sum();
    instructions > if is_hot { MAX_HOT_INSTRUCTIONS } else { MAX_COLD_INSTRUCTIONS }
}

/// Has a twin's values stay in their stack slots, unless its frame would be too large.
pub fn keep_slots(twin: Function) {
    let slots: Vec<_> = twin.entry().instructions().into_iter().filter(|one| one.variable_bytes().is_some()).collect();
    let bytes = slots.iter().filter_map(|slot| slot.variable_bytes()).map(|bytes| bytes.next_multiple_of(8));
    if bytes.sum::<u64>() <= MAX_FRAME_BYTES {
        slots.into_iter().flat_map(Value::users).for_each(Value::make_volatile);
    }
}

/// Leaves a function's checks of the shared cache as calls.
pub fn keep_checks_out_of_line(function: Function) {
    let is_check = |call: &Value| call.callee().is_some_and(|callee| CHECKS.contains(&&*callee.name()));
    function.instructions().into_iter().filter(is_check).for_each(|call| call.add_call_attribute("noinline"));
}
