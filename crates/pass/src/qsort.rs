//! Offers `qsort` to a stand-in that is part of the module.
//!
//! A sort of indices by their scores, or of pointers by their names, reads a random place in each comparison. Called from the
//! library, the comparator takes a page fault for each. In the stand-in, `library/qsort.rs`, it is part of a loop like any other.
//! Likewise a loop that sorts each vertex's short list would take a fault for each list. Longer arrays that hold their own keys stay
//! with the runtime's `qsort`, which sweeps them less often.
//!
//! ```c
//! if (!stand_in(array, count, width, compare, ..., qsort)) qsort(array, count, width, compare);
//! ```

use std::collections::HashSet;

use farside_abi::PAGE_BYTES;
use farside_plan::FunctionId;

use crate::analysis::{access::Access, address::Linear, effects::only_reads, known::Known};
use crate::ir::{Block, Builder, Function, Opcode, Unit, Value};

const NAME: &str = "stand_in.qsort";

/// A function's calls of `qsort` and `qsort_r` whose comparators are the module's and keep no state, each with its comparator.
fn calls(caller: Function) -> Vec<(Value, Function)> {
    let (unit, pointer) = (caller.unit(), caller.unit().pointer());
    let parameters = [pointer, unit.int(64), unit.int(64), pointer, pointer];
    let is_sort = |call: &Value| {
        let Some(callee) = call.callee().filter(|callee| !callee.is_defined()) else { return false };
        let expected = match callee.name().as_str() {
            "qsort" => &parameters[..4],
            "qsort_r" => &parameters[..],
            _ => return false,
        };
        callee.ty() == unit.void().function(expected)
            && call.ty().is_void()
            && call.arguments().iter().map(|argument| argument.ty()).eq(expected.iter().copied())
            && !call.is_must_tail()
    };
    let with_comparator = |call: Value| {
        let signature = unit.int(32).function(&vec![pointer; call.arguments().len() - 2]);
        let comparator = call.operand(3).as_function().filter(|one| one.is_defined() && one.ty() == signature)?;
        keeps_no_state(comparator, &mut HashSet::new()).then_some((call, comparator))
    };
    caller.instructions().into_iter().filter(is_sort).filter_map(with_comparator).collect()
}

/// Whether a function and its callees store only to their own variables. One that draws random numbers, or numbers its keys as it
/// meets them, could tell that the stand-in compares in another order than glibc.
fn keeps_no_state(function: Function, seen: &mut HashSet<Function>) -> bool {
    let is_own = |access: &Access| {
        Linear::of(function.unit(), access.address()).root.and_then(Value::opcode) == Some(Opcode::LLVMAlloca)
    };
    !seen.insert(function)
        || function.instructions().into_iter().all(|one| {
            Access::of(one).iter().filter(|access| access.writes()).all(is_own)
                && (!one.is_call()
                    || only_reads(one)
                    || one.call_attribute("noreturn").is_some()
                    || matches!(Known::imported_by(one), Some(Known::ParseInteger | Known::ParseFloat))
                    || one.callee().is_some_and(|to| to.is_intrinsic() || to.is_defined() && keeps_no_state(to, seen)))
        })
}

/// Whether a function or its callees load a pointer from anywhere but a variable of their own, or an index.
fn follows_pointers(function: Function, seen: &mut HashSet<Function>) -> bool {
    seen.insert(function)
        && function.instructions().into_iter().any(|one| match one.callee() {
            Some(callee) => callee.is_defined() && follows_pointers(callee, seen),
            None if one.is_load() => one.ty().is_pointer() && one.operand(0).opcode() != Some(Opcode::LLVMAlloca),
            None => one.is_gep() && !one.operands()[1..].iter().all(|index| index.is_constant()),
        })
}

/// Gives each such call of the module its own stand-in, in which LLVM finds the width and the comparator to be constant.
pub fn stand_in(unit: Unit) {
    for caller in unit.definitions().into_iter().filter(|caller| !caller.is_imported()) {
        for (number, (call, comparator)) in calls(caller).into_iter().enumerate() {
            let is_indirect = follows_pointers(comparator, &mut HashSet::new());
            let most_bytes = if is_indirect { u64::MAX } else { PAGE_BYTES as u64 };
            let name = format!("{NAME}_{:x}_{number}", FunctionId::new(&caller.name()).0);
            unit.link_text(
                &crate::library::untied(include_str!(concat!(env!("OUT_DIR"), "/qsort.ll"))).replace(NAME, &name),
            );
            let parts = unit.definitions().into_iter().filter(|part| part.name().starts_with(&name));
            parts.for_each(|part| part.copy_target_from(caller));
            offer(call, unit.function(&name).expect("it has been linked in"), most_bytes);
        }
    }
}

/// Makes a call go to the stand-in, and then to the library if that declines.
fn offer(call: Value, stand_in: Function, most_bytes: u64) {
    let (unit, library) = (stand_in.unit(), call.callee().expect("a direct call"));
    let both = unit.add_function(&format!("{}.or_library", stand_in.name()), library.ty());
    let [entry, declined, done]: [Block; 3] = ["entry", "declined", "done"].map(|name| both.add_block(name));
    let (builder, given) = (Builder::at_end(entry), both.parameters());
    let data = [given.get(4).copied().unwrap_or(unit.pointer().zero()), unit.i64((given.len() > 4).into())];
    let is_sorted = builder.call(stand_in, &[&given[..4], &data, &[library.as_value(), unit.i64(most_bytes)]].concat());
    builder.branch(is_sorted, done, declined);
    builder.move_to_end(declined);
    builder.call(library, &given);
    builder.jump(done);
    builder.move_to_end(done);
    builder.ret(None);
    both.make_internal();
    both.add_attribute("alwaysinline");
    call.set_operand(call.operand_count() - 1, both.as_value());
}
