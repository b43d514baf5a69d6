//! Makes a module do what its machine code does, wherever it is inlined.
//!
//! Clang leaves three choices open in bitcode. `a * b + c` is fused if the function that it *ends up in* has the instruction, or
//! if its operands turn out to be constants. A call of `pow` or `sinf` may be replaced, once something is known of its
//! arguments, by arithmetic that differs in the last bit. And an allocation whose `free` comes into view may be left out,
//! and taken to have succeeded. A second link inlines more than the stock build, so all are settled before it begins.

use crate::analysis::effects::INACCESSIBLE_MEMORY;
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

/// The C library's functions that a full cluster makes fail.
const ALLOCATORS: &[&str] =
    &["aligned_alloc", "calloc", "malloc", "memalign", "realloc", "strdup", "strndup", "valloc"];

/// The function that every module of C++ names if it catches exceptions, or cleans up after them.
const CXX_PERSONALITY: &str = "__gxx_personality_v0";

/// Settles those choices. Returns whether there were any.
pub fn settle(module: &Module) -> bool {
    settle_arithmetic(module) | settle_allocations(module) | let_exceptions_through(module)
}

/// Whether any of a module's arithmetic may assume that no number is infinite or NaN, or that zero has no sign. Inlined beside
/// it, a test for those would be folded.
pub fn assumes_ordinary_numbers(module: &Module) -> bool {
    module.unit().definitions().into_iter().any(|function| {
        function.string_attribute("no-nans-fp-math") == "true"
            || function.instructions().into_iter().any(Value::assumes_ordinary_numbers)
    })
}

fn settle_allocations(module: &Module) -> bool {
    let declared = ALLOCATORS.iter().filter_map(|name| module.unit().function(name));
    let allocators: Vec<_> = declared.filter(|function| !function.is_defined()).collect();
    for allocator in &allocators {
        allocator.add_attribute("nobuiltin");
        allocator.remove_attribute("allockind");
    }
    // What is said of an allocator's effects leaves out `errno`, and so does what was inferred for its callers.
    let may_allocate = |function: &Function| {
        (function.is_defined() || allocators.contains(function))
            && function.attribute("memory").is_some_and(|memory| memory & INACCESSIBLE_MEMORY != 0)
    };
    let callers: Vec<_> = module.unit().functions().into_iter().filter(may_allocate).collect();
    callers.iter().for_each(|function| function.remove_attribute("memory"));
    !allocators.is_empty() || !callers.is_empty()
}

/// Clang says that no exception leaves a function of C. One from a callback does, and the stock build catches it. So a module of
/// C++ forgets that claim about what it has imported. LLVM infers it again where it is true.
fn let_exceptions_through(module: &Module) -> bool {
    let is_c = |function: &Function| !function.is_intrinsic() && !function.name().starts_with("_Z");
    if module.unit().function(CXX_PERSONALITY).is_none() {
        return false;
    }
    let imported: Vec<_> = module.unit().definitions().into_iter().filter(|it| it.is_imported() && is_c(it)).collect();
    for function in &imported {
        function.remove_attribute("nounwind");
        for call in function.instructions().into_iter().filter(|call| call.is_call() && call.assembly().is_none()) {
            call.remove_call_attribute("nounwind");
            call.callee().filter(is_c).inspect(|callee| callee.remove_attribute("nounwind"));
        }
    }
    !imported.is_empty()
}

/// Functions whose author has left rounding to the compiler stay as they are.
fn settle_arithmetic(module: &Module) -> bool {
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
