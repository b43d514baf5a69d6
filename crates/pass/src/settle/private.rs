//! Gives a file that stands alone private copies of its inline functions, if that cannot change its floating-point results.

use std::collections::HashSet;

use super::licence::is_float;
use crate::ir::{Function, Linkage, Opcode, Value};
use crate::module::Module;

/// Whether any of a module's instructions takes or gives a floating-point number.
pub fn has_floats(module: &Module) -> bool {
    !floats(module).is_empty()
}

/// Makes private the inline functions for whose names `is_own` holds, so that LLVM inlines even a large one into its only caller.
///
/// Even a function of integers then tells LLVM what it returns, stores and calls back, and LLVM computes whatever follows from that in
/// the usual rounding mode. So all stay as they are, unless nothing can be learnt about any of the module's floating-point numbers.
pub fn make_copies_private(module: &Module, is_own: impl Fn(&str) -> bool) {
    if !are_only_readings(floats(module)) {
        return;
    }
    for function in module.unit().definitions() {
        let symbol = function.symbol();
        let is_inline = symbol.linkage() == Linkage::LLVMLinkOnceODRLinkage && function.attribute("noinline").is_none();
        if is_inline && !function.has_its_address_taken() && is_own(&symbol.name()) {
            symbol.leave_comdat();
            function.make_internal();
        }
    }
}

/// The floating-point numbers that instructions take or give.
fn floats(module: &Module) -> Vec<Value> {
    let instructions = module.unit().definitions().into_iter().flat_map(Function::instructions);
    let values = instructions.flat_map(|one| one.operands().into_iter().chain([one]));
    values.filter(|&value| is_float(value)).collect()
}

/// Whether all are computed from constants and from what other files report, as the seconds of a timer are.
fn are_only_readings(mut pending: Vec<Value>) -> bool {
    use Opcode::*;
    let mut seen = HashSet::new();
    while let Some(value) = pending.pop() {
        if value.is_constant() || !seen.insert(value) {
            continue;
        }
        let inputs = match value.opcode() {
            Some(LLVMCall | LLVMInvoke) if calls_another_file(value) && value.arguments().is_empty() => continue,
            Some(LLVMLoad) if is_filled_by_a_clock(value.operand(0)) => continue,
            Some(LLVMCall) if value.callee().is_some_and(Function::is_intrinsic) => value.arguments(),
            // Once LLVM knows the path, the choice of a constant is a constant.
            Some(LLVMPHI) if !value.operands().into_iter().any(Value::is_constant) => value.operands(),
            Some(
                LLVMAdd | LLVMSub | LLVMMul | LLVMSDiv | LLVMFAdd | LLVMFSub | LLVMFMul | LLVMFDiv | LLVMSIToFP
                | LLVMUIToFP | LLVMFPExt | LLVMFPTrunc,
            ) => value.operands(),
            _ => return false,
        };
        pending.extend(inputs);
    }
    true
}

fn calls_another_file(call: Value) -> bool {
    call.is_call() && call.callee().is_some_and(|callee| !callee.is_defined() && !callee.is_intrinsic())
}

/// Whether `address` lies in a local variable that only a clock of the C library writes.
fn is_filled_by_a_clock(mut address: Value) -> bool {
    while address.is_gep() {
        address = address.operand(0);
    }
    address.opcode() == Some(Opcode::LLVMAlloca) && is_only_read(address)
}

fn is_only_read(address: Value) -> bool {
    let is_harmless =
        |name: String| name.starts_with("llvm.lifetime.") || name == "clock_gettime" || name == "gettimeofday";
    address.users().into_iter().all(|user| {
        user.is_load()
            || user.is_gep() && is_only_read(user)
            || user.is_call() && user.callee().is_some_and(|callee| !callee.is_defined() && is_harmless(callee.name()))
    })
}
