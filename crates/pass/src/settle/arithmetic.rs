//! Settles whether `a * b + c` is fused, and that `pow` and its like are the C library's.
//!
//! A settled call gives the bits that the machine gives at run time, however much LLVM learns about its arguments.

use std::collections::HashSet;

use super::{extremes, negations, notes};
use crate::ir::{Builder, Function, Opcode, Unit, Value};

const MULTIPLY_ADD: &str = "llvm.fmuladd.";

/// The function that [`forbid_folding`] adds.
pub const ANCHOR: &str = "farside.anchor";

/// No vectoriser widens a call further.
const MAX_LANES: u32 = 64;

/// The C library's functions whose last bit is its own choice, and LLVM's names for them.
#[rustfmt::skip]
const INEXACT: &[&str] = &[
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cabs", "cbrt", "cos", "cosh", "erf", "exp", "exp10", "exp2",
    "expm1", "hypot", "log", "log10", "log1p", "log2", "pow", "powi", "sin", "sincos", "sinh", "tan", "tanh",
];

/// Returns whether there was anything to settle.
pub fn settle(unit: Unit) -> bool {
    let had_extremes = extremes::settle(unit);
    let calls: Vec<_> = unit.definitions().into_iter().flat_map(open_calls).collect();
    for &call in &calls {
        let callee = call.callee().expect("a direct call");
        match callee.name().strip_prefix(MULTIPLY_ADD) {
            Some(type_name) => settle_multiply_add(call, callee, type_name),
            None => settle_library_call(call, callee),
        }
    }
    had_extremes || !calls.is_empty()
}

/// Keeps LLVM from computing any open call, or any vector of them, until the module is next written. Unlike [`settle`], it leaves them
/// the same in the eyes of the vectoriser and the unroller. But [`extremes`] are settled, as vectorising changes those.
pub fn forbid_folding(unit: Unit) {
    extremes::settle(unit);
    let calls: Vec<_> = unit.definitions().into_iter().flat_map(open_calls).collect();
    // It calls each vector form, so that no pass drops their declarations before the vectoriser needs them.
    let anchor = unit.add_function(ANCHOR, unit.void().function(&[]));
    anchor.add_attribute("optnone");
    let (builder, mut seen) = (Builder::before(Builder::at_end(anchor.add_block("")).ret(None)), HashSet::new());
    for call in calls {
        let callee = call.callee().expect("a direct call");
        // Two constant factors are multiplied even in a `nobuiltin` call, and that rounds.
        if let Some(type_name) = callee.name().strip_prefix(MULTIPLY_ADD).filter(|name| fuses(call, name)) {
            settle_multiply_add(call, callee, type_name);
        } else {
            call.add_call_attribute("nobuiltin");
            if seen.insert(callee) {
                for form in (1..=MAX_LANES).filter_map(|lanes| callee.vector_form(lanes)) {
                    form.add_attribute("nobuiltin");
                    builder.call(form, &form.parameters().into_iter().map(|it| it.ty().zero()).collect::<Vec<_>>());
                }
            }
        }
    }
}

/// The calls whose last bit or sign depends on what LLVM knows.
pub fn open_calls(function: Function) -> Vec<Value> {
    let is_open = |call: &Value| {
        let name = call.callee().map(Function::name).unwrap_or_default();
        name.starts_with(MULTIPLY_ADD) || is_inexact(&name) || extremes::is_open(*call)
    };
    function.instructions().into_iter().filter(is_open).collect()
}

fn settle_multiply_add(call: Value, callee: Function, type_name: &str) {
    let (builder, terms) = (Builder::before(call), call.arguments());
    let mut steps = Vec::new();
    let result = if fuses(call, type_name) {
        builder.call(builder.unit().declare(&format!("llvm.fma.{type_name}"), callee.ty()), &terms)
    } else {
        let product = builder.binary(Opcode::LLVMFMul, terms[0], terms[1]);
        notes::copy(call, product);
        let sum = builder.binary(Opcode::LLVMFAdd, product, terms[2]);
        steps = vec![product, sum];
        sum
    };
    notes::copy(call, result);
    call.replace_uses_with(result);
    call.erase();
    // Only the code generator sees the two steps in the stock build. LLVM's passes would take in other negations than it does.
    negations::fold_in(steps);
}

/// Whether a call's processor has a fused instruction for a type such as `f64` or `v4f32`.
fn fuses(call: Value, type_name: &str) -> bool {
    let features = call.block().expect("an instruction").function().string_attribute("target-features");
    let has = |wanted: &str| features.split(',').any(|feature| feature == wanted);
    match type_name.trim_start_matches(|it: char| it == 'v' || it.is_ascii_digit()) {
        "f32" | "f64" => has("+fma") || has("+fma4"),
        "f16" => has("+avx512fp16"),
        _ => false,
    }
}

/// The vectoriser would widen `llvm.pow` or its like, and forget its attributes. So that becomes the call that the code generator makes
/// of it, or one for each lane.
fn settle_library_call(call: Value, callee: Function) {
    let name = match callee.name().split('.').collect::<Vec<_>>()[..] {
        ["llvm", stem, ty] if stem != "sincos" && ty.ends_with("f32") => format!("{stem}f"),
        ["llvm", stem, ty] if stem != "sincos" && ty.ends_with("f64") => stem.to_owned(),
        _ => return call.add_call_attribute("nobuiltin"),
    };
    let (builder, arguments, number) =
        (Builder::before(call), call.arguments(), call.ty().element().unwrap_or(call.ty()));
    let function = builder.unit().declare(&name, number.function(&vec![number; arguments.len()]));
    let plain = |arguments: &[Value]| {
        let plain = builder.call(function, arguments);
        ["memory", "nobuiltin", "nounwind", "willreturn"].into_iter().for_each(|one| plain.add_call_attribute(one));
        plain
    };
    let add_lane = |vector, lane| {
        let parts: Vec<_> = arguments.iter().map(|&argument| builder.lane(argument, lane)).collect();
        builder.with_lane(vector, lane, plain(&parts))
    };
    let result =
        call.ty().lanes().map_or_else(|| plain(&arguments), |lanes| (0..lanes).fold(call.ty().zero(), add_lane));
    call.replace_uses_with(result);
    call.erase();
}

fn is_inexact(name: &str) -> bool {
    let stem = name.strip_prefix("llvm.").and_then(|rest| rest.split('.').next()).unwrap_or(name);
    INEXACT.contains(&stem) || stem.strip_suffix(['f', 'l']).is_some_and(|stem| INEXACT.contains(&stem))
}
