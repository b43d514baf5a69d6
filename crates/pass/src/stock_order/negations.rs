//! Negations that share a product with a constant, as in `-3 / a * -b`.
//!
//! The code generator may negate the constant instead, and a NaN then keeps its sign. It does so only if nothing else in the block uses that
//! constant, which depends on how the loop has been vectorised and unrolled. So the stock build's assembly is asked.

use std::collections::HashMap;

use super::assembly::Listing;
use super::steps;
use crate::analysis::loops::Loops;
use crate::ir::{Function, Opcode, Unit, Value};
use crate::settle::notes;

/// A negation in a loop, with all steps of the product that it is a part of.
pub struct OpenNegation {
    negation: Value,
    product: Vec<Value>,
}

impl OpenNegation {
    pub fn all_in(function: Function) -> Vec<Self> {
        let mut found = Vec::from_iter(function.instructions().into_iter().filter_map(Self::of));
        if !found.is_empty() {
            let loops = Loops::new(function);
            found.retain(|open| open.negation.block().and_then(|block| loops.innermost(block)).is_some());
        }
        found
    }

    fn of(negation: Value) -> Option<Self> {
        if !is_negation(negation) || !negation.ty().element().unwrap_or(negation.ty()).is_float() {
            return None;
        }
        let is_part = |value: Value| is_step(value) && value.block() == negation.block();
        let mut last = negation;
        while let [user] = last.users()[..]
            && is_part(user)
        {
            last = user;
        }
        let (mut product, mut pending, mut has_constant) = (Vec::new(), vec![last], false);
        while let Some(step) = pending.pop() {
            has_constant |= step.operands().into_iter().any(Value::is_constant);
            pending.extend(step.operands().into_iter().filter(|&part| is_part(part) && part.users().len() == 1));
            product.push(step);
        }
        // The assembly would not tell two apart.
        let is_alone = product.iter().filter(|&&step| is_negation(step)).count() == 1;
        (has_constant && is_alone).then_some(Self { negation, product })
    }
}

/// Notes on each open negation what the stock build's main loop has made of it.
pub fn note_fates(unit: Unit, listing: &Listing) {
    let lines: HashMap<_, _> = steps::numbered(unit).into_iter().zip(1..).collect();
    for OpenNegation { negation, product } in unit.definitions().into_iter().flat_map(OpenNegation::all_in) {
        if let Some(is_kept) = listing.main_loop_negates(&Vec::from_iter(product.iter().map(|step| lines[step]))) {
            negation.add_flag(if is_kept { notes::KEPT } else { notes::ABSORBED });
        }
    }
}

fn is_negation(value: Value) -> bool {
    value.opcode() == Some(Opcode::LLVMFNeg)
}

/// Whether the code generator can move a negation through this.
fn is_step(value: Value) -> bool {
    use Opcode::*;
    value.is_instruction() && matches!(value.opcode(), Some(LLVMFMul | LLVMFDiv | LLVMFNeg | LLVMFPExt | LLVMFPTrunc))
}
