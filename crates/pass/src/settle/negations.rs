//! Takes the negations out of products where the stock build's code generator does.
//!
//! A negation changes the sign of a NaN, and a subtraction does not. LLVM's passes make `sum + k * -a * b` of `sum - k * a * b`, and its code
//! generator undoes that, through any chain of products and quotients. It cannot once a rewritten function's products are
//! [assembly](super::operand_order), or lie in other blocks. So the same is done here beforehand, by the rules of its `getNegatedExpression`.

use super::notes::may_be_folded;
use super::operand_order::is_fused;
use crate::ir::{Builder, Function, Opcode, Unit, Value};

/// How far the code generator looks.
const MAX_DEPTH: u32 = 6;

/// Call it after the last pass that precedes the rewriting, as those put the negations back.
pub fn fold_negations(unit: Unit) {
    fold_in(unit.definitions().into_iter().flat_map(Function::instructions).collect());
}

/// Does so for some operations, which are given in their order.
pub(super) fn fold_in(mut operations: Vec<Value>) {
    let is_optimised = |one: &Value| one.block().is_some_and(|block| block.function().attribute("optnone").is_none());
    operations.retain(|one| one.is_instruction() && one.opcode() != Some(Opcode::LLVMFNeg) && is_optimised(one));
    // The code generator too comes to an operation before its operands.
    while let Some(operation) = operations.pop() {
        operations.extend(fold(operation));
    }
}

/// Returns what has become of the operation, if that may have more to fold.
fn fold(operation: Value) -> Option<Value> {
    use Opcode::*;
    let find = |at| Negated::find(operation, at, 0);
    match operation.opcode()? {
        LLVMFAdd => {
            let (kept, negated) = find(1).map(|it| (0, it)).or_else(|| Some((1, find(0)?)))?;
            negated.drop_negation();
            Some(replace(operation, LLVMFSub, kept))
        }
        LLVMFSub => {
            find(1)?.drop_negation();
            Some(replace(operation, LLVMFAdd, 0))
        }
        LLVMFMul | LLVMFDiv => {
            [find(0)?, find(1)?].into_iter().for_each(Negated::drop_negation);
            Some(operation)
        }
        // A fused instruction [takes in](super::note_negations) the negations of its own operands.
        LLVMCall if is_fused(operation) => {
            for at in 0..3 {
                if let Some(negated) = find(at).filter(|negated| negated.user != operation) {
                    negated.drop_negation();
                    operation.set_operand(at, Builder::before(operation).negate(operation.operand(at)));
                }
            }
            None
        }
        _ => None,
    }
}

/// Makes a difference of a sum, or the reverse. The operand `first` comes first.
fn replace(operation: Value, opcode: Opcode, first: usize) -> Value {
    let new = Builder::before(operation).binary(opcode, operation.operand(first), operation.operand(1 - first));
    operation.replace_uses_with(new);
    operation.erase();
    new
}

/// An operand that is a negation.
struct Negated {
    user: Value,
    at: usize,
}

impl Negated {
    /// The one without which the operand `at` of `user` would be its opposite, and nothing else would change.
    fn find(user: Value, at: usize, depth: u32) -> Option<Self> {
        let operand = user.operand(at);
        if !operand.is_instruction() || operand.block() != user.block() {
            return None;
        }
        if may_be_folded(operand) {
            return Some(Self { user, at });
        }
        let factors = match operand.opcode()? {
            _ if depth > MAX_DEPTH || operand.users().len() > 1 => 0,
            Opcode::LLVMFMul | Opcode::LLVMFDiv => 2,
            Opcode::LLVMFPExt | Opcode::LLVMFPTrunc => 1,
            _ => 0,
        };
        (0..factors).find_map(|at| Self::find(operand, at, depth + 1))
    }

    fn drop_negation(self) {
        let negation = self.user.operand(self.at);
        self.user.set_operand(self.at, negation.operand(0));
        if negation.users().is_empty() {
            negation.erase();
        }
    }
}
