//! How values change from one iteration of a loop to the next.
//!
//! A load from an unchanging address counts as unchanging, whatever the loop stores: compilers reload a vector's base
//! on every iteration because they cannot prove that, and it nearly always holds. So these answers are predictions,
//! fit for choosing sections and hints, and never for leaving out a check.

use super::{address::Linear, loops::Loop};
use crate::ir::{Opcode, Unit, Value};

/// How many instructions deep values are compared and traced.
const DEPTH_LIMIT: u32 = 6;

/// Whether a value is expected to be the same in every iteration.
pub fn is_invariant(around: &Loop, value: Value) -> bool {
    fn within(around: &Loop, value: Value, depth: u32) -> bool {
        !around.defines(value)
            || depth > 0
                && is_expression(value)
                && value.operands().into_iter().all(|operand| within(around, operand, depth - 1))
    }
    within(around, value, DEPTH_LIMIT)
}

/// Whether two values are expected to be equal: they are one value, or the same computation or load made twice.
pub fn are_alike(left: Value, right: Value) -> bool {
    fn within(left: Value, right: Value, depth: u32) -> bool {
        left == right
            || depth > 0
                && is_expression(left)
                && (left.opcode(), left.ty(), left.predicate()) == (right.opcode(), right.ty(), right.predicate())
                && left.operand_count() == right.operand_count()
                && left.operands().into_iter().zip(right.operands()).all(|(left, right)| within(left, right, depth - 1))
    }
    within(left, right, DEPTH_LIMIT)
}

/// Whether a value follows from its operands, and from memory.
fn is_expression(value: Value) -> bool {
    use Opcode::*;
    value.opcode().is_some_and(|opcode| {
        !matches!(
            opcode,
            LLVMPHI | LLVMCall | LLVMInvoke | LLVMAlloca | LLVMAtomicRMW | LLVMAtomicCmpXchg | LLVMLandingPad
        )
    })
}

/// The constant that each iteration adds to one of the header's phis.
pub fn step(unit: Unit, around: &Loop, phi: Value) -> Option<i64> {
    if !phi.is_phi() || phi.block() != Some(around.header) {
        return None;
    }
    let next = Linear::of(unit, phi.incoming_from(around.latch()?)?);
    next.parts().eq([(phi, 1)]).then_some(next.constant)
}

/// The constant that each iteration adds to an address; zero if it does not move.
pub fn stride(unit: Unit, around: &Loop, address: &Linear) -> Option<i64> {
    address.parts().try_fold(0i64, |sum, (value, scale)| {
        let step = if is_invariant(around, value) { 0 } else { step(unit, around, value)? };
        sum.checked_add(step.checked_mul(scale)?)
    })
}
