//! Settles the value of `memcmp` and its like, where a program may use more than its sign.
//!
//! glibc returns the difference of two bytes. LLVM's own code, for a length or a text that it knows, may return -1 or 1.

use std::collections::HashSet;

use crate::ir::{Function, Opcode, Predicate, Unit, Value};
use crate::module::Module;

/// Whether LLVM could change a call's value once it knows more of the arguments.
pub fn is_open(call: Value) -> bool {
    is_observed(call) && !has_fixed_length(call)
}

/// Leaves each open call to the C library.
pub fn forbid_folding(unit: Unit) {
    let calls = unit.definitions().into_iter().flat_map(Function::instructions).filter(|&call| is_open(call));
    calls.for_each(|call| call.add_call_attribute("nobuiltin"));
}

/// Expands what the code generator would, and leaves the other calls to the C library. Returns whether there were any.
pub fn settle(module: &Module) -> bool {
    let observed = || {
        let all = module.unit().definitions().into_iter().flat_map(Function::instructions);
        all.filter(|&call| is_observed(call)).collect::<Vec<_>>()
    };
    let expands = observed().into_iter().any(has_fixed_length) && module.run_passes("function(expand-memcmp)").is_ok();
    let calls = observed();
    calls.iter().for_each(|call| call.add_call_attribute("nobuiltin"));
    expands || !calls.is_empty()
}

fn has_fixed_length(call: Value) -> bool {
    call.callee().is_some_and(|callee| callee.name() == "memcmp")
        && call.arguments().get(2).is_some_and(|length| length.is_constant())
}

fn is_observed(call: Value) -> bool {
    let compares =
        |callee: Function| !callee.is_defined() && matches!(&*callee.name(), "memcmp" | "strcmp" | "strncmp");
    // Rust's library gives only the sign. The attribute is clang's.
    let is_in_c =
        || call.block().is_some_and(|it| !it.function().string_attribute("stack-protector-buffer-size").is_empty());
    if !call.callee().is_some_and(compares) || !is_in_c() {
        return false;
    }
    let (mut pending, mut seen) = (call.users(), HashSet::new());
    while let Some(user) = pending.pop() {
        match user.opcode() {
            Some(Opcode::LLVMPHI | Opcode::LLVMSelect | Opcode::LLVMSExt | Opcode::LLVMFreeze) => {
                pending.extend(user.users().into_iter().filter(|&next| seen.insert(next)));
            }
            Some(Opcode::LLVMICmp) if tests_the_sign(user) => {}
            _ => return true,
        }
    }
    false
}

fn tests_the_sign(test: Value) -> bool {
    use Predicate::{LLVMIntSGT, LLVMIntSLT};
    matches!(
        (test.predicate(), test.operand(1).as_int()),
        (_, Some(0)) | (Some(LLVMIntSGT), Some(-1)) | (Some(LLVMIntSLT), Some(1))
    )
}
