//! Finds a program's own guards on the depth of its stack, as interpreters and databases have.
//!
//! Any larger frame makes such a guard trip earlier. So the functions that can be on the stack above one are not tuned.

use std::collections::HashSet;

use crate::ir::{Opcode, Predicate, Unit, Value};

const GIVE_THE_PLACE: &[&str] = &["llvm.addressofreturnaddress", "llvm.frameaddress", "llvm.stackaddress"];

/// The symbols of the functions that ask whether their place on the stack is beyond some bound.
pub fn guards(unit: Unit) -> HashSet<String> {
    let instructions = unit.definitions().into_iter().flat_map(|function| function.instructions());
    let mut pending: Vec<_> = instructions.filter(|&one| is_place_on_stack(one)).collect();
    let (mut seen, mut found) = (HashSet::new(), HashSet::new());
    while let Some(value) = pending.pop() {
        for user in value.users().into_iter().filter(|&user| seen.insert((value, user))) {
            let Some(function) = user.block().map(|block| block.function()) else { continue };
            use Opcode::*;
            match user.opcode() {
                // A backtrace compares a frame with the one that it points to. What goes round a loop is not followed either.
                Some(LLVMICmp)
                    if [0, 1].map(|at| user.operand(at)).iter().any(|it| it.is_load() && it.operand(0) == value) => {}
                Some(LLVMICmp) if !matches!(user.predicate(), Some(Predicate::LLVMIntEQ | Predicate::LLVMIntNE)) => {
                    found.insert(function.name());
                }
                Some(
                    LLVMPtrToInt | LLVMIntToPtr | LLVMGetElementPtr | LLVMAdd | LLVMSub | LLVMAShr | LLVMLShr
                    | LLVMSDiv | LLVMMul | LLVMTrunc | LLVMSExt | LLVMSelect,
                ) => pending.push(user),
                Some(LLVMCall) if calls(user, "llvm.abs") => pending.push(user),
                Some(LLVMRet) => {
                    pending
                        .extend(function.as_value().users().into_iter().filter(|call| call.callee() == Some(function)));
                }
                // Unoptimised code keeps each value in a variable.
                Some(LLVMStore) if user.operand(0) == value && function.attribute("optnone").is_some() => {
                    pending.extend(user.operand(1).users().into_iter().filter(|other| other.is_load()));
                }
                _ => {}
            }
        }
    }
    found
}

/// A variable counts if only its address is used.
fn is_place_on_stack(one: Value) -> bool {
    let wants_address = |user: Value| match user.opcode() {
        Some(Opcode::LLVMPtrToInt | Opcode::LLVMICmp) => true,
        Some(Opcode::LLVMStore) => user.operand(1) == one || user.operand(1).is_global(),
        _ => calls(user, "llvm.lifetime"),
    };
    match one.opcode() {
        Some(Opcode::LLVMAlloca) => one.users().into_iter().all(wants_address),
        _ => {
            GIVE_THE_PLACE.iter().any(|name| calls(one, name))
                || one.assembly().is_some_and(|text| reads_stack_pointer(&text))
        }
    }
}

fn reads_stack_pointer(assembly: &str) -> bool {
    let words: Vec<_> =
        assembly.split(|it: char| it.is_whitespace() || ",;".contains(it)).filter(|it| !it.is_empty()).collect();
    matches!(words[..], ["mov" | "movq", "%rsp", _] | ["mov", _, "rsp"])
}

fn calls(one: Value, start: &str) -> bool {
    one.callee().is_some_and(|callee| callee.is_intrinsic() && callee.name().starts_with(start))
}
