//! Makes a module do what its machine code does, wherever it is inlined.
//!
//! Clang leaves three choices open in bitcode. `a * b + c` is fused if the function that it *ends up in* has the instruction, or
//! if its operands turn out to be constants. A call of `pow` or `sinf` may be replaced, once something is known of its
//! arguments, by arithmetic that differs in the last bit. And an allocation whose `free` comes into view may be left out,
//! and taken to have succeeded. A second link inlines more than the stock build, so all are settled before it begins.

mod arithmetic;
mod comparisons;
mod extremes;
mod folded;
mod licence;
mod negations;
pub mod notes;
mod operand_order;
mod private;
mod threads;

use crate::analysis::{effects::INACCESSIBLE_MEMORY, known::Known};
use crate::ir::{Function, Value};
use crate::module::Module;
pub use folded::{folded_by_link, has_open_calls, replay, with_folded_calls};
pub use negations::fold_negations;
pub use operand_order::{HAS_VERSIONS, note_negations};
pub use private::{has_floats, make_copies_private};
pub use threads::asks_for_thread;

/// The C library's functions that a full cluster makes fail.
const ALLOCATORS: &[&str] =
    &["aligned_alloc", "calloc", "malloc", "memalign", "realloc", "strdup", "strndup", "valloc"];

/// The function that every module of C++ names if it catches exceptions, or cleans up after them.
const CXX_PERSONALITY: &str = "__gxx_personality_v0";

/// Settles those choices, and returns whether there were any. What the first compilation computed itself must be
/// [in the module](with_folded_calls) already.
pub fn settle(module: &Module) -> bool {
    arithmetic::settle(module.unit())
        | comparisons::settle(module)
        | licence::withhold_from_callees(module)
        | threads::settle(module)
        | settle_allocations(module)
        | let_exceptions_through(module)
        | settle_constant_tests(module)
}

impl Module {
    /// Settles only its arithmetic.
    pub fn settle_arithmetic(&self) {
        arithmetic::settle(self.unit());
    }
}

/// Lets any access alias one of another type, as `-fno-strict-aliasing` does.
///
/// Much code breaks C's rule on that, and is right in the stock build because a call stands between the two accesses. Once the call is
/// inlined, LLVM would reorder them, even if both are the caller's own. What the first compilation has made of the rule stays.
pub fn forget_types(module: &Module) {
    for access in module.unit().definitions().into_iter().flat_map(Function::instructions) {
        access.remove_metadata("tbaa");
        access.remove_metadata("tbaa.struct");
    }
}

/// `__builtin_constant_p` sees no further than its own file.
fn settle_constant_tests(module: &Module) -> bool {
    let has_any = module.unit().functions().into_iter().any(|function| function.name().starts_with("llvm.is.constant"));
    has_any && module.run_passes("function(lower-constant-intrinsics)").is_ok()
}

fn settle_allocations(module: &Module) -> bool {
    let declared = ALLOCATORS.iter().filter_map(|name| module.unit().function(name));
    let allocators: Vec<_> = declared.filter(|function| !function.is_defined()).collect();
    for allocator in &allocators {
        allocator.add_attribute("nobuiltin");
        allocator.remove_attribute("allockind");
    }
    let operators = module.unit().functions().into_iter().filter(|function| function.name().starts_with("_Zn"));
    let news: Vec<_> = operators.flat_map(|new| new.as_value().users()).filter(|user| user.is_call()).collect();
    news.iter().for_each(|call| call.remove_call_attribute("builtin"));
    // What is said of an allocator's effects leaves out `errno`, and so does what was inferred for its callers.
    let may_allocate = |function: &Function| {
        (function.is_defined() || allocators.contains(function))
            && function.attribute("memory").is_some_and(|memory| memory & INACCESSIBLE_MEMORY != 0)
    };
    let callers: Vec<_> = module.unit().functions().into_iter().filter(may_allocate).collect();
    callers.iter().for_each(|function| function.remove_attribute("memory"));
    !allocators.is_empty() || !news.is_empty() || !callers.is_empty()
}

/// Clang says that no exception leaves a function of C, or one built with `-fno-exceptions`. One from a callback or from `new`
/// does, and the stock build catches it. So a module of C++ forgets that claim about what it has imported.
/// LLVM infers it again where it is true.
fn let_exceptions_through(module: &Module) -> bool {
    let is_in_import =
        |user: Value| !user.is_instruction() || user.block().is_some_and(|it| it.function().is_imported());
    // What the module's own code calls, it has declared itself.
    let is_borrowed =
        |callee: &Function| !callee.is_intrinsic() && callee.as_value().users().into_iter().all(is_in_import);
    if module.unit().function(CXX_PERSONALITY).is_none() {
        return false;
    }
    let imported: Vec<_> = module.unit().definitions().into_iter().filter(|it| it.is_imported()).collect();
    for function in &imported {
        function.remove_attribute("nounwind");
        let may_throw =
            |call: &Value| call.is_call() && call.assembly().is_none() && Known::called_by(*call) != Some(Known::Free);
        for call in function.instructions().into_iter().filter(may_throw) {
            call.remove_call_attribute("nounwind");
            call.callee().filter(is_borrowed).inspect(|callee| callee.remove_attribute("nounwind"));
        }
    }
    !imported.is_empty()
}
