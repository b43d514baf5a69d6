//! Keeps tuned frames off the stacks that a program provides itself, such as those of fibers. They cannot grow, and may have no guard.
//!
//! Such a stack starts with a function whose address was taken or exported, and can hold only what that may call. An *entry* is one of
//! those functions that is reached other than by a direct call from tuned code in its module. It has an [early plain copy](super::plain::copy_early),
//! and its symbol only compares the stack pointer with the bounds of the thread's own stack, and jumps:
//!
//! ```text
//! f ──► f.tuned    on the thread's own stack; tuned code in the same module calls this directly
//!   └─► f.plain    on any other
//! ```

use std::collections::HashMap;

use crate::ir::{Builder, Function};

/// Marks a function that may run on any stack.
pub(super) const ON_ANY_STACK: &str = "farside-on-any-stack";
/// An entry has the name of its plain copy in this attribute.
const FALLS_BACK_TO: &str = "farside-falls-back-to";

/// The code of an `entry`. It is assembly so that it takes no stack at all.
fn choice(entry: Function) -> String {
    // Only `preserve_none` passes an argument in `r11`, and it has none in `r10`. No convention preserves `r11`.
    let spare = if entry.preserves_no_register() { "%r10" } else { "%r11" };
    format!(
        "
        .weak farside_own_stack
        movq farside_own_stack@GOTPCREL(%rip), {spare}
        testq {spare}, {spare}
        jz ${{1:c}}
        movq ({spare}), {spare}
        cmpq %fs:({spare}), %rsp
        jb ${{1:c}}
        cmpq %fs:8({spare}), %rsp
        jb ${{0:c}}
        jmp ${{1:c}}"
    )
}

/// Whether a function may run on a stack that the program provides.
pub(super) fn may_run_on_any_stack(function: Function) -> bool {
    !function.string_attribute(ON_ANY_STACK).is_empty()
}

/// Whether a definition is an entry if code that has passed no choice can call it.
pub(super) fn can_be_entry(function: Function) -> bool {
    may_run_on_any_stack(function)
        && !function.is_imported()
        && !function.has_string_attribute("no_caller_saved_registers")
}

/// Has [`add_choices`] choose between an entry and this copy of it.
pub(super) fn pair(entry: Function, copy: Function) {
    entry.set_string_attribute(FALLS_BACK_TO, &copy.name());
}

/// Undoes [`pair`] for a function that has inherited an entry's attributes.
pub(super) fn unpair(function: Function) {
    function.remove_string_attribute(FALLS_BACK_TO);
}

/// The first name of an entry's copy.
pub(super) fn name_of_copy(entry: Function) -> Option<String> {
    Some(entry.string_attribute(FALLS_BACK_TO)).filter(|name| !name.is_empty())
}

/// Makes each entry among the `functions` choose. `copies` are by their first names. A caller that `is_tuned` has passed a choice already.
pub(super) fn add_choices(
    functions: &[Function],
    copies: &HashMap<String, Function>,
    is_tuned: impl Fn(Function) -> bool,
) {
    // One that only tuned code calls by now may have another signature.
    for &entry in functions.iter().filter(|function| function.may_escape() || !function.callers().all(&is_tuned)) {
        let copy = name_of_copy(entry);
        let Some(&plain) = copy.and_then(|name| copies.get(&name)).filter(|plain| plain.ty() == entry.ty()) else {
            continue;
        };
        let tuned = entry.move_body("tuned");
        for call in entry.as_value().users().into_iter().filter(|user| user.callee() == Some(entry)) {
            if !entry.is_interposable() && call.block().is_some_and(|block| is_tuned(block.function())) {
                call.set_operand(call.operand_count() - 1, tuned.as_value());
            }
        }

        entry.remove_function_attributes();
        entry.forget_promises();
        entry.add_attribute("naked");
        let builder = Builder::at_end(entry.add_block("entry"));
        builder.assembly(&choice(entry), "s,s", entry.unit().void(), &[tuned.as_value(), plain.as_value()]);
        builder.unreachable();
    }
}
