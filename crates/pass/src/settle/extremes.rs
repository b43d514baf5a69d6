//! Settles which of 0.0 and -0.0 the greater or the lesser of two numbers is.
//!
//! LLVM may give either. Its code for x86 gives the second operand if it can see that this is no NaN, and otherwise the first. So the
//! result changes with inlining, and with the order in which a vectorised loop meets the numbers.

use std::collections::HashSet;

use llvm_sys::LLVMRealPredicate::{LLVMRealOEQ, LLVMRealOGT, LLVMRealOLT, LLVMRealUNO};

use crate::ir::{Builder, Function, Opcode, Unit, Value};

/// How far the code generator looks.
const MAX_DEPTH: u32 = 6;

/// These give a NaN only for a NaN as their first argument.
const KEEP_NUMBERS: &[&str] =
    &["ceil", "copysign", "fabs", "floor", "nearbyint", "rint", "round", "roundeven", "trunc"];

/// Whether a call may have to choose between the two zeros.
pub fn is_open(call: Value) -> bool {
    let is_usual = |callee: Function| callee.name().ends_with("f32") || callee.name().ends_with("f64");
    let is_no_zero =
        |it: Value| it.is_constant() && Builder::before(call).compare_floats(LLVMRealOEQ, it, it.ty().zero()).is_zero();
    matches!(intrinsic(call).as_deref(), Some("maxnum" | "minnum"))
        && call.callee().is_some_and(is_usual)
        && !call.arguments().into_iter().any(is_no_zero)
        && may_be_minus_zero(call)
}

/// Spells out the code generator's choice for each open call. Returns whether there were any.
pub fn settle(unit: Unit) -> bool {
    let calls = unit.definitions().into_iter().flat_map(Function::instructions).filter(|&call| is_open(call));
    let choices: Vec<_> = calls.map(|call| (call, prefers_second(call))).collect();
    for &(call, prefers_second) in &choices {
        let builder = Builder::before(call);
        let [kept, other] = [prefers_second, !prefers_second].map(|at| call.operand(at.into()));
        let beats = if intrinsic(call).as_deref() == Some("maxnum") { LLVMRealOGT } else { LLVMRealOLT };
        let better = builder.select(builder.compare_floats(beats, other, kept), other, kept);
        call.replace_uses_with(builder.select(
            builder.compare_floats(LLVMRealUNO, kept, kept.ty().zero()),
            other,
            better,
        ));
        call.erase();
    }
    !choices.is_empty()
}

fn prefers_second(call: Value) -> bool {
    let has = |name| call.block().is_some_and(|block| block.function().attribute(name).is_some());
    // Small code calls the C library. Unoptimised code is generated one call at a time.
    has("minsize") && call.ty().lanes().is_none()
        || is_seen_as_number(call.operand(1), call, if has("optnone") { 1 } else { MAX_DEPTH })
}

/// Whether an operand of the `user` may be a NaN, for all that the code generator can see.
pub fn may_be_nan(operand: Value, user: Value) -> bool {
    !is_seen_as_number(operand, user, MAX_DEPTH)
}

/// The code generator sees only the block of the `call`.
fn is_seen_as_number(value: Value, call: Value, depth: u32) -> bool {
    if value.is_constant() {
        return Builder::before(call).compare_floats(LLVMRealUNO, value, value).is_zero();
    }
    if depth <= 1 || !value.is_instruction() || value.block() != call.block() {
        return false;
    }
    let is_number = |at| is_seen_as_number(value.operand(at), call, depth - 1);
    match (value.opcode(), intrinsic(value).as_deref()) {
        (Some(Opcode::LLVMSIToFP | Opcode::LLVMUIToFP), _) => true,
        (Some(Opcode::LLVMFNeg | Opcode::LLVMFPExt | Opcode::LLVMFPTrunc), _) => is_number(0),
        (Some(Opcode::LLVMSelect), _) => is_number(1) && is_number(2),
        (_, Some("maxnum" | "minnum")) => is_number(0) || is_number(1),
        (_, name) => name.is_some_and(|name| KEEP_NUMBERS.contains(&name)) && is_number(0),
    }
}

fn may_be_minus_zero(value: Value) -> bool {
    let (mut pending, mut seen) = (vec![value], HashSet::new());
    while let Some(value) = pending.pop() {
        let sources = match (value.opcode(), intrinsic(value).as_deref()) {
            (Some(Opcode::LLVMSIToFP | Opcode::LLVMUIToFP), _) | (_, Some("fabs")) => continue,
            (Some(Opcode::LLVMPHI), _) => value.operands(),
            (_, Some("maxnum" | "minnum")) => value.arguments(),
            _ if value.is_zero() => continue,
            _ => return true,
        };
        pending.extend(sources.into_iter().filter(|&source| seen.insert(source)));
    }
    false
}

/// `fabs` for a call of `llvm.fabs.f64`.
fn intrinsic(call: Value) -> Option<String> {
    Some(call.callee().filter(|callee| callee.is_intrinsic())?.name().split('.').nth(1)?.to_owned())
}
