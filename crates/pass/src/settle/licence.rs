//! Finds the code whose floating-point results its author has left to the compiler.
//!
//! With `-ffast-math`, any of its parts, or `omp simd`, LLVM may reorder, fuse and approximate. What it does depends on all the code
//! around, down to the scheduling of instructions. So nothing can settle such a *loose* module: only its machine code has its results.

use crate::analysis::loops::{Loop, Loops};
use crate::ir::{Function, Opcode, Value};
use crate::module::Module;

/// LLVM also infers the like flags of single instructions, where they change nothing. So the function's attributes count instead.
const ASSUMPTIONS: &[&str] = &["no-infs-fp-math", "no-nans-fp-math", "no-signed-zeros-fp-math"];

impl Module {
    /// Whether LLVM may choose any of its floating-point results.
    pub fn is_loose(&self) -> bool {
        self.unit().definitions().into_iter().any(|function| {
            let assumes = ASSUMPTIONS.iter().any(|name| function.string_attribute(name) == "true");
            function.instructions().into_iter().any(|one| one.may_round_otherwise() || assumes && is_float(one))
                || !requests_to_vectorise(function, is_float).is_empty()
        })
    }

    /// Whether it has a sum into which the code generator could fuse a product.
    pub fn adds_floats(&self) -> bool {
        let mut all = self.unit().definitions().into_iter().flat_map(Function::instructions);
        all.any(|one| matches!(one.opcode(), Some(Opcode::LLVMFAdd | Opcode::LLVMFSub)))
    }

    /// Whether inlining could make it loose.
    pub fn may_become_loose(&self) -> bool {
        !requests_around_calls(self).is_empty()
    }
}

/// Keeps inlining from making a module loose. Returns whether it could have.
pub fn withhold_from_callees(module: &Module) -> bool {
    let requests = requests_around_calls(module);
    requests.iter().for_each(|request| request.remove_metadata("llvm.loop"));
    !requests.is_empty()
}

fn requests_around_calls(module: &Module) -> Vec<Value> {
    let may_be_inlined = |call: Value| call.is_call() && !call.callee().is_some_and(Function::is_intrinsic);
    module.unit().definitions().into_iter().flat_map(|one| requests_to_vectorise(one, may_be_inlined)).collect()
}

/// The back edges that ask to vectorise a loop with an instruction that `is_meant`. That lets LLVM reorder the loop's sums.
fn requests_to_vectorise(function: Function, is_meant: impl Fn(Value) -> bool) -> Vec<Value> {
    if !function.blocks().into_iter().any(|block| block.terminator().asks_to_vectorise()) {
        return Vec::new();
    }
    let loops = Loops::new(function);
    let meant = loops.all().iter().filter(|one: &&Loop| one.instructions().into_iter().any(&is_meant));
    meant.flat_map(|one| &one.latches).map(|latch| latch.terminator()).filter(|end| end.asks_to_vectorise()).collect()
}

pub(super) fn is_float(value: Value) -> bool {
    value.ty().element().unwrap_or(value.ty()).is_any_float()
}
