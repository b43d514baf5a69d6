//! Makes a module's floating-point arithmetic give what its machine code gives, wherever it is inlined.
//!
//! Clang leaves two choices open in bitcode. `a * b + c` is fused if the function that it *ends up in* has the instruction, or
//! if its operands turn out to be constants. And a call of `pow` or `sinf` may be replaced, once something is known of its
//! arguments, by arithmetic that differs in the last bit. A second link inlines more than the stock build, so both are settled
//! before it begins.

use crate::ir::{Builder, Function, Opcode, Value};
use crate::module::Module;
use crate::rewrite::has_licence;

const MULTIPLY_ADD: &str = "llvm.fmuladd.";

/// The C library's functions whose last bit is its own choice, and LLVM's names for them.
#[rustfmt::skip]
const INEXACT: &[&str] = &[
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cabs", "cbrt", "cos", "cosh", "erf", "exp", "exp10", "exp2",
    "expm1", "hypot", "log", "log10", "log1p", "log2", "pow", "powi", "sin", "sincos", "sinh", "tan", "tanh",
];

/// Settles both choices, except in functions whose author has left rounding to the compiler. Returns whether there were any.
pub fn settle_arithmetic(module: &Module) -> bool {
    let mut is_changed = false;
    for function in module.unit().definitions().into_iter().filter(|function| !has_licence(&function.blocks())) {
        for call in function.instructions() {
            let Some(callee) = call.callee() else { continue };
            if let Some(type_name) = callee.name().strip_prefix(MULTIPLY_ADD) {
                settle_multiply_add(call, callee, type_name, fuses(function, type_name));
                is_changed = true;
            } else if is_inexact(&callee.name()) {
                as_library_call(call, callee).add_call_attribute("nobuiltin");
                is_changed = true;
            }
        }
    }
    is_changed
}

fn settle_multiply_add(call: Value, callee: Function, type_name: &str, is_fused: bool) {
    let (builder, terms) = (Builder::before(call), call.arguments());
    let result = if is_fused {
        builder.call(builder.unit().declare(&format!("llvm.fma.{type_name}"), callee.ty()), &terms)
    } else {
        builder.binary(Opcode::LLVMFAdd, builder.binary(Opcode::LLVMFMul, terms[0], terms[1]), terms[2])
    };
    call.replace_uses_with(result);
    call.erase();
}

/// Whether a function's processor has a fused instruction for a type such as `f64` or `v4f32`.
fn fuses(function: Function, type_name: &str) -> bool {
    let features = function.string_attribute("target-features");
    let has = |wanted: &str| features.split(',').any(|feature| feature == wanted);
    match type_name.trim_start_matches(|it: char| it == 'v' || it.is_ascii_digit()) {
        "f32" | "f64" => has("+fma") || has("+fma4"),
        "f16" => has("+avx512fp16"),
        _ => false,
    }
}

/// The vectoriser would widen `llvm.pow` and forget its attributes. So that becomes the call that the code generator makes of it.
fn as_library_call(call: Value, callee: Function) -> Value {
    let name = match &*callee.name() {
        "llvm.pow.f32" => "powf",
        "llvm.pow.f64" => "pow",
        _ => return call,
    };
    let builder = Builder::before(call);
    let plain = builder.call(builder.unit().declare(name, callee.ty()), &call.arguments());
    ["memory", "nounwind", "willreturn"].into_iter().for_each(|promise| plain.add_call_attribute(promise));
    call.replace_uses_with(plain);
    call.erase();
    plain
}

fn is_inexact(name: &str) -> bool {
    let stem = name.strip_prefix("llvm.").and_then(|rest| rest.split('.').next()).unwrap_or(name);
    INEXACT.contains(&stem) || stem.strip_suffix(['f', 'l']).is_some_and(|stem| INEXACT.contains(&stem))
}
