//! Whether a relaxed atomic store is worth buffering. This decides only speed.
//!
//! A relaxed store orders nothing, so it may wait in a buffer, and the runtime sends it within some milliseconds whatever
//! the loop does next. But a loop that raises a flag and waits for an answer would lose that long at every exchange. So the
//! store is buffered only in a nest that does not seem to be waiting: what the nest reads from other threads may choose
//! addresses, or make it fail, and nothing else; and each iteration that reads also stores.

use super::access::Access;
use super::loops::{Loop, Loops};
use crate::ir::{Opcode, Ordering, Value};
use std::collections::HashSet;

/// Whether `store` is a relaxed atomic store that no part of `nest` can be waiting for an answer to.
pub fn may_be_delayed(loops: &Loops, nest: &Loop, store: Value) -> bool {
    let is_relaxed =
        matches!(store.ordering(), Ordering::LLVMAtomicOrderingUnordered | Ordering::LLVMAtomicOrderingMonotonic);
    let Some(block) = store.block().filter(|_| store.is_store() && is_relaxed && !store.is_volatile()) else {
        return false;
    };
    let listens = |instruction: &Value| {
        Access::of(*instruction).iter().any(|access| access.reads() && !access.is_plain() && !instruction.is_call())
    };
    let stores_as_often = |read: Value| {
        let around = read.block().and_then(|block| loops.innermost(block));
        around.is_some_and(|around| around.contains(block) && loops.runs_every_iteration(around, block))
    };
    nest.instructions().into_iter().filter(listens).all(|read| stores_as_often(read) && !steers(nest, read))
}

/// Whether a value might decide how the nest goes on.
fn steers(nest: &Loop, value: Value) -> bool {
    let (mut seen, mut pending) = (HashSet::new(), vec![value]);
    while let Some(value) = pending.pop() {
        for user in value.users().into_iter().filter(|&user| nest.defines(user)) {
            let is_harmless = match user.opcode() {
                Some(Opcode::LLVMBr) => user.successors().into_iter().any(|next| !nest.contains(next) && next.fails()),
                Some(Opcode::LLVMStore) => user.operand(0) != value,
                Some(Opcode::LLVMAtomicRMW | Opcode::LLVMAtomicCmpXchg) => false,
                _ => !user.is_call() && !user.is_terminator(),
            };
            if !is_harmless {
                return true;
            }
            pending.extend(seen.insert(user).then_some(user));
        }
    }
    false
}
