//! Keeps each question for the current thread where the stock build asks it.
//!
//! LLVM assumes that a function ends on the thread on which it began. So it computes the address of a thread-local variable once, even if
//! a fiber moves to another thread between two uses. Programs prevent that by a call which their compiler does not inline.

use crate::ir::{Builder, Function, Opcode, Value};
use crate::module::Module;

/// Their results depend on the thread, although LLVM is told that they depend on nothing.
#[rustfmt::skip]
const QUESTIONS: &[&str] = &[
    "__cxa_get_globals", "__errno_location", "__h_errno_location", "__res_state", "llvm.thread.pointer",
    "llvm.threadlocal.address", "pthread_self",
];

/// Whether a function itself asks on which thread it runs.
pub fn asks_for_thread(function: Function) -> bool {
    let asks = |call: Value| {
        call.callee().map(Function::name).is_some_and(|name| QUESTIONS.iter().any(|start| name.starts_with(start)))
            || call.assembly().is_some_and(|text| text.contains("fs:") || text.contains("rdfsbase"))
    };
    function.instructions().into_iter().any(asks)
}

impl Module {
    /// Whether another module that imported one of those functions would learn that its calls can be moved.
    pub fn has_movable_question_for_thread(&self) -> bool {
        self.unit().definitions().into_iter().any(|one| one.attribute("memory").is_some() && asks_for_thread(one))
    }
}

/// Keeps those functions from being inlined. Returns whether there are any.
pub fn settle(module: &Module) -> bool {
    let is_meant = |&function: &Function| function.attribute("alwaysinline").is_none() && asks_for_thread(function);
    let functions: Vec<_> = module.unit().definitions().into_iter().filter(is_meant).collect();
    functions.iter().for_each(|function| function.add_attribute("noinline"));
    functions.iter().copied().filter(|function| function.attribute("memory").is_none()).for_each(keep_calls_in_place);
    !functions.is_empty()
}

/// Clang infers nothing about a function that may be replaced, such as a weak one. A second link knows that it is not, and would find
/// that its calls can be moved. So it gets an effect, which takes no instruction.
fn keep_calls_in_place(function: Function) {
    let unit = function.unit();
    let first = function.entry().instructions().into_iter().find(|one| one.opcode() != Some(Opcode::LLVMAlloca));
    let effect = unit.declare("llvm.sideeffect", unit.void().function(&[]));
    Builder::before(first.expect("a block has an end")).call(effect, &[]);
}
