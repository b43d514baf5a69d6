//! Finds out which of two NaNs each sum and product gives in the stock build.
//!
//! That is the instruction's first operand, and the code generator chooses it, in the end by which registers are free. So the stock
//! compiler's remaining passes and its code generator are run on a copy of the module, in which each instruction has a line number of its
//! own. [The assembly](assembly) then shows which lines each operand comes from. Where the stock build has several instructions for one
//! operation, as in a vector loop and its tail, those of the main loop decide.
//!
//! The answer is [noted](notes) on the operation, and [the versions of a loop](Module::optimise_versions) then all follow it.

mod assembly;
mod negations;
mod steps;

use llvm_sys::LLVMRealPredicate::LLVMRealOLT;

use self::assembly::Listing;
use self::negations::OpenNegation;
use self::steps::Step;
use crate::frames::frozen::freeze;
use crate::ir::{Builder, Function, Opcode, Value};
use crate::module::{LlvmError, Module};
use crate::settle::notes::{self, Kind};
use crate::settle::replay;

/// Clang leaves coroutines whole in bitcode, and the code generator cannot take them so.
const SPLIT_COROUTINES: &str = "coro-cond(coro-early,cgscc(coro-split),coro-cleanup)";

/// What the stock compiler does with a module after it has saved the bitcode.
pub struct StockBuild {
    /// Its remaining passes.
    pub passes: String,
    /// Whether those inline.
    pub inlines: bool,
    /// Whether it optimises at all.
    pub optimises: bool,
}

/// Whether two NaNs may meet in any of a module's sums and products, or it has a negation that only the stock build can settle.
pub fn has_open_orders(module: &Module) -> bool {
    let keeps_negation = |function: Function| {
        function.attribute("optnone").is_some()
            && function.instructions().into_iter().any(|one| one.opcode() == Some(Opcode::LLVMFNeg))
    };
    module.unit().definitions().into_iter().any(|function| has_open_order(function) || keeps_negation(function))
}

fn has_open_order(function: Function) -> bool {
    function.instructions().into_iter().any(|operation| !Kind::all_of(operation).is_empty())
        || !OpenNegation::all_in(function).is_empty()
}

/// Notes the stock build's choice on each operation for which the `assembly` of the module's [`numbered_copy`] shows one.
pub fn note_stock_orders(module: &Module, stock: &StockBuild, assembly: &str) {
    let (listing, steps) = (Listing::parse(assembly), Step::all_in(module.unit()));
    for block in steps.chunk_by(|one, next| one.operation.block() == next.operation.block()) {
        let (shown, merged): (Vec<_>, Vec<_>) = block.iter().partition(|step| listing.has_line(step.line));
        for step in &shown {
            if let Some(winner) = step.winner(listing.main_operands(step.line, step.kind)) {
                step.kind.note(step.operation, winner);
            }
        }
        // Like operations on neighbouring fields become one vector instruction, which has the line of one of them.
        for step in merged {
            let alike = shown.iter().filter(|other| are_alike(step.operation, other.operation));
            if let Some(model) = alike.min_by_key(|other| other.line.abs_diff(step.line)) {
                notes::copy(model.operation, step.operation);
            }
        }
    }
    if stock.optimises {
        negations::note_fates(module.unit(), &listing);
    } else {
        module.unit().definitions().into_iter().flat_map(Function::instructions).for_each(keep_signs);
    }
}

/// Unoptimised code neither folds a negation, nor makes one of a product with -1.
fn keep_signs(operation: Value) {
    if operation.opcode() == Some(Opcode::LLVMFNeg) {
        operation.add_flag(notes::UNFOLDED);
    }
    let is_product = matches!(operation.opcode(), Some(Opcode::LLVMFMul | Opcode::LLVMFDiv))
        || Kind::all_of(operation) == [Kind::Sum, Kind::Product];
    for at in (0..2).filter(|_| is_product && operation.ty().is_float()) {
        let (builder, factor) = (Builder::before(operation), operation.operand(at));
        if factor.is_constant() && !builder.compare_floats(LLVMRealOLT, factor, factor.ty().zero()).is_zero() {
            operation.set_operand(at, notes::unfolded_negation(builder.negate(factor), operation));
        }
    }
}

/// The bitcode that the stock code generator is given, but with a line for each of the module's instructions.
pub fn numbered_copy(module: &Module, stock: &StockBuild) -> Result<Vec<u8>, LlvmError> {
    let copy = Module::parse(&module.to_bitcode())?;
    copy.strip_debug_information();
    copy.unit().number_lines(&steps::numbered(copy.unit()));
    // The other functions are compiled as quickly as can be.
    for function in copy.unit().definitions().into_iter().filter(|&one| !stock.inlines && !has_open_order(one)) {
        freeze(function);
    }
    Ok(replay(copy, &format!("{SPLIT_COROUTINES},{}", stock.passes), |_| true)?.to_bitcode())
}

fn are_alike(one: Value, other: Value) -> bool {
    let shape = |it: Value| (it.opcode(), it.ty(), Vec::from_iter(it.operands().into_iter().map(Value::opcode)));
    shape(one) == shape(other) && one.callee() == other.callee()
}
