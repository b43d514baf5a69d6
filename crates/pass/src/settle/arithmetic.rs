//! Settles whether `a * b + c` is fused, and that `pow` and its like are the C library's.
//!
//! The first compilation went on after it had saved its bitcode. If it then unrolled a loop, it may have computed such calls
//! itself, in its own way. Those are left open, and so come out as they did.

use std::collections::{HashMap, HashSet};

use crate::ir::{Builder, Function, Linkage, Opcode, Value};
use crate::module::{LlvmError, Module};
use crate::rewrite::has_licence;

const MULTIPLY_ADD: &str = "llvm.fmuladd.";

/// A function's name, and a place among its open calls.
pub type Call = (String, usize);

/// A function with more blocks to try is tried as a whole.
const MAX_TRIALS: usize = 8;
const IS_COMPUTED: &str = "farside-computed";

/// The C library's functions whose last bit is its own choice, and LLVM's names for them.
#[rustfmt::skip]
const INEXACT: &[&str] = &[
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cabs", "cbrt", "cos", "cosh", "erf", "exp", "exp10", "exp2",
    "expm1", "hypot", "log", "log10", "log1p", "log2", "pow", "powi", "sin", "sincos", "sinh", "tan", "tanh",
];

/// Returns whether there was anything to settle. `is_computed` says which calls are among their file's [`computed`] ones.
pub fn settle(module: &Module, is_computed: &dyn Fn(&Call, bool) -> bool) -> bool {
    let mut is_changed = false;
    for function in strict_functions(module) {
        // ThinLTO adds that to a local function which another module calls.
        let name = function.name().split(".llvm.").next().unwrap_or_default().to_owned();
        for (place, call) in open_calls(function).into_iter().enumerate() {
            is_changed = true;
            if may_fold(call) && is_computed(&(name.clone(), place), function.is_imported()) {
                // Its caller might be optimised otherwise.
                function.remove_attribute("alwaysinline");
                function.add_attribute("noinline");
                function.set_string_attribute(IS_COMPUTED, "yes");
            } else {
                settle_call(call);
            }
        }
    }
    is_changed
}

/// The calls that the first compilation computed itself. It finds out by optimising `module` likewise, which must be one file's
/// bitcode as that was saved, before any link has told it more. Each block's calls are tried in a copy of their function.
pub fn computed(module: Module, was_o3: bool) -> Result<HashSet<Call>, LlvmError> {
    let mut trials = HashMap::<String, Vec<Call>>::new();
    for function in strict_functions(&module).into_iter().filter(|function| !function.is_imported()) {
        let candidates: Vec<_> =
            open_calls(function).into_iter().enumerate().filter(|&(_, call)| may_fold(call)).collect();
        let blocks: Vec<_> = candidates.chunk_by(|(_, one), (_, next)| one.block() == next.block()).collect();
        let can_copy =
            blocks.len() <= MAX_TRIALS && function.blocks().into_iter().all(|block| block.address().is_none());
        let is_alone = blocks.len() == 1;
        for block in if can_copy { blocks } else { candidates.chunks(usize::MAX).collect() } {
            let trial = if can_copy && !is_alone { function.copy(&format!("trial{}", block[0].0)) } else { function };
            let is_other = |(place, _): &(usize, Value)| block.iter().all(|(tried, _)| tried != place);
            open_calls(trial).into_iter().enumerate().filter(is_other).for_each(|(_, call)| settle_call(call));
            trials.insert(trial.name(), block.iter().map(|&(place, _)| (function.name(), place)).collect());
        }
    }
    if trials.is_empty() {
        return Ok(HashSet::new());
    }
    for function in module.unit().definitions() {
        function.remove_attribute("alwaysinline");
        function.add_attribute("noinline");
        if trials.contains_key(&function.name()) {
            function.symbol().set_linkage(Linkage::LLVMExternalLinkage);
        } else {
            function.add_attribute("optnone");
        }
    }
    if was_o3 { module.optimise() } else { module.optimise_less() }?;
    trials.retain(|name, _| module.unit().function(name).is_some_and(|function| open_calls(function).is_empty()));
    Ok(trials.into_values().flatten().collect())
}

/// Whether the first compilation might have computed any call of a module itself, under whatever flags.
pub fn may_have_computed(module: &Module) -> bool {
    strict_functions(module).into_iter().flat_map(open_calls).any(may_fold)
}

/// Whether [`settle`] has left calls open in a function. It must be compiled in sight of its file's constants.
pub fn is_computed(function: Function) -> bool {
    !function.string_attribute(IS_COMPUTED).is_empty()
}

/// Those whose author has not left rounding to the compiler.
fn strict_functions(module: &Module) -> Vec<Function> {
    module.unit().definitions().into_iter().filter(|function| !has_licence(&function.blocks())).collect()
}

fn open_calls(function: Function) -> Vec<Value> {
    let is_open = |call: &Value| {
        let name = call.callee().map(Function::name).unwrap_or_default();
        name.starts_with(MULTIPLY_ADD) || is_inexact(&name) && call.call_attribute("nobuiltin").is_none()
    };
    function.instructions().into_iter().filter(is_open).collect()
}

/// Whether unrolling could make constants of a call's factors, or of another of its arguments.
fn may_fold(call: Value) -> bool {
    let arguments = call.arguments();
    if call.callee().is_some_and(|callee| callee.name().starts_with(MULTIPLY_ADD)) {
        arguments[..2].iter().all(|&factor| is_self_made(factor))
    } else {
        arguments.into_iter().any(|argument| !argument.is_constant() && is_self_made(argument))
    }
}

/// Whether a value is computed from constants and local variables alone.
fn is_self_made(value: Value) -> bool {
    let (mut seen, mut pending) = (HashSet::from([value]), vec![value]);
    while let Some(value) = pending.pop() {
        let is_computed = |callee: Function| callee.is_intrinsic() || is_inexact(&callee.name());
        let is_variable = value.is_global() && value.as_function().is_none() && !value.is_constant_variable();
        if value.is_argument() || is_variable || value.is_call() && !value.callee().is_some_and(is_computed) {
            return false;
        }
        if value.is_instruction() {
            pending.extend(value.operands().into_iter().filter(|&operand| seen.insert(operand)));
        }
    }
    true
}

fn settle_call(call: Value) {
    let (function, callee) = (call.block().expect("an instruction").function(), call.callee().expect("a direct call"));
    match callee.name().strip_prefix(MULTIPLY_ADD) {
        Some(type_name) => settle_multiply_add(call, callee, type_name, fuses(function, type_name)),
        None => as_library_call(call, callee).add_call_attribute("nobuiltin"),
    }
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

/// The vectoriser would widen `llvm.pow` or its like, and forget its attributes. So that becomes the call that the code generator makes of it.
fn as_library_call(call: Value, callee: Function) -> Value {
    let name = match callee.name().split('.').collect::<Vec<_>>()[..] {
        ["llvm", stem, "f32"] if stem != "sincos" => format!("{stem}f"),
        ["llvm", stem, "f64"] if stem != "sincos" => stem.to_owned(),
        _ => return call,
    };
    let builder = Builder::before(call);
    let plain = builder.call(builder.unit().declare(&name, callee.ty()), &call.arguments());
    ["memory", "nounwind", "willreturn"].into_iter().for_each(|promise| plain.add_call_attribute(promise));
    call.replace_uses_with(plain);
    call.erase();
    plain
}

fn is_inexact(name: &str) -> bool {
    let stem = name.strip_prefix("llvm.").and_then(|rest| rest.split('.').next()).unwrap_or(name);
    INEXACT.contains(&stem) || stem.strip_suffix(['f', 'l']).is_some_and(|stem| INEXACT.contains(&stem))
}
