//! Turns small copies and fills into one load and one store, so that a section can buffer them.
//!
//! The value is a vector of bytes, because a vector keeps undefined padding apart from the bytes next to it. The
//! whole source is read before anything is written, so overlapping moves stay right.

mod rows;

use super::advice::Advice;
use crate::analysis::access::Access;
use crate::ir::{Builder, Function, Value};
use farside_abi::MAX_WIDTH;
use farside_plan::Pattern;

/// Lowers each small copy or fill of which the plan wants a side buffered, and each copy of such [`rows`].
pub fn lower(function: Function, advice: &mut Advice) {
    rows::cut(function, advice);
    for call in function.instructions() {
        let accesses = Access::of(call);
        let wants_buffer = |access| {
            advice
                .planned(access)
                .is_some_and(|planned| !matches!(planned.pattern, Pattern::Guard | Pattern::Tile { .. }))
        };
        if !is_plain_intrinsic(call) || !accesses.iter().any(wants_buffer) {
            continue;
        }
        let small = accesses[0].bytes().filter(|bytes| (1..=MAX_WIDTH as u64).contains(bytes));
        let Some(bytes) = small.and_then(|bytes| u32::try_from(bytes).ok()) else { continue };
        let builder = Builder::before(call);
        let ty = function.unit().int(8).vector(bytes);
        let (value, destination) = match &accesses[..] {
            [source, destination] => {
                let load = builder.load(ty, source.address()).aligned(1);
                advice.transfer(source, load);
                (load, destination)
            }
            [destination] if call.operand(1).is_zero() => (ty.zero(), destination),
            _ => continue,
        };
        advice.transfer(destination, builder.store(value, destination.address()).aligned(1));
        call.erase();
    }
}

/// The fourth argument of LLVM's copies and fills says whether they are volatile.
pub fn is_plain_intrinsic(call: Value) -> bool {
    call.callee().is_some_and(Function::is_intrinsic)
        && !call.is_terminator()
        && call.arguments().get(3).is_some_and(|volatile| volatile.is_zero())
}
