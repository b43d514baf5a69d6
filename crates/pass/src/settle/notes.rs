//! Notes on sums and products that say which operand wins in the stock build, and their way through LLVM's passes.
//!
//! A note is metadata, which a pass may drop, or leave as it is while it swaps the operands. So while passes run, one operand goes through
//! a *mark* instead: a call that returns its argument, and whose name says what the note said.

use super::extremes::may_be_nan;
use crate::ir::{Builder, Function, Opcode, Unit, Value};

/// How the name of a mark starts. LLVM takes it for an intrinsic, and so counts it as one instruction.
const MARK: &str = "llvm.farside_mark.";
/// What the mark says that stands for an [`UNFOLDED`] negation, so that LLVM does not move or fold that.
const NEGATION: &str = "negation";

/// Says that a negation is an instruction of its own, as all are in unoptimised code. It then changes the sign of a NaN.
pub const UNFOLDED: &str = "farside.unfolded";

/// Says of a negation beside a constant factor that it is an instruction in the stock build's main loop.
pub const KEPT: &str = "farside.kept";
/// Says of one that the constant is negated there instead, so that a NaN keeps its sign.
pub const ABSORBED: &str = "farside.absorbed";

/// Whether a value is a negation that the stock build may have made part of the operation that uses it.
pub fn may_be_folded(value: Value) -> bool {
    value.opcode() == Some(Opcode::LLVMFNeg) && !value.has_metadata(UNFOLDED)
}

/// Whether a value is a negation that is an instruction of its own in the stock build.
pub fn is_unfolded(value: Value) -> bool {
    value.opcode() == Some(Opcode::LLVMFNeg) && value.has_metadata(UNFOLDED)
}

/// A step in which two NaNs may meet. `a * b + c` has both until it is settled.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Kind {
    Sum,
    /// Of a fused operation's three operands, only the factors can change places.
    Product,
}

/// The operand whose NaN is the result.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Winner {
    First,
    Second,
}

impl Winner {
    pub const BOTH: [Self; 2] = [Self::First, Self::Second];
}

impl Kind {
    const BOTH: [Self; 2] = [Self::Sum, Self::Product];

    /// The steps of an operation on `float` or `double` whose operands may both be NaNs.
    pub fn all_of(operation: Value) -> &'static [Self] {
        if !operation.is_instruction() || !operation.ty().element().unwrap_or(operation.ty()).is_float() {
            return &[];
        }
        let name = operation.callee().map(Function::name).unwrap_or_default();
        let intrinsic = name.strip_prefix("llvm.").map(|rest| rest.trim_start_matches("experimental.constrained."));
        let kinds: &[Self] = match (operation.opcode(), intrinsic.and_then(|rest| rest.split('.').next())) {
            (Some(Opcode::LLVMFAdd), _) | (_, Some("fadd")) => &[Self::Sum],
            (Some(Opcode::LLVMFMul), _) | (_, Some("fmul" | "fma")) => &[Self::Product],
            (_, Some("fmuladd")) => return &Self::BOTH,
            _ => return &[],
        };
        let [left, right] = [0, 1].map(|at| operation.operand(at));
        if left != right && may_be_nan(left, operation) && may_be_nan(right, operation) { kinds } else { &[] }
    }

    /// Says which operand wins this step of an operation.
    pub fn note(self, operation: Value, winner: Winner) {
        operation.add_flag(&self.key(winner));
    }

    /// What has been said of that.
    pub fn noted(self, operation: Value) -> Option<Winner> {
        Winner::BOTH.into_iter().find(|&winner| operation.has_metadata(&self.key(winner)))
    }

    fn key(self, winner: Winner) -> String {
        format!("farside.{self:?}.{winner:?}")
    }
}

/// Gives an operation the notes of another, for the steps that it has.
pub fn copy(from: Value, to: Value) {
    for &kind in Kind::all_of(to) {
        if let Some(winner) = kind.noted(from) {
            kind.note(to, winner);
        }
    }
}

/// Whether the second of an operation's first two operands is to win.
pub fn is_swapped(operation: Value) -> bool {
    first_step(operation).and_then(|kind| kind.noted(operation)) == Some(Winner::Second)
}

/// The step that takes the first two operands.
fn first_step(operation: Value) -> Option<Kind> {
    Kind::all_of(operation).last().copied()
}

/// Replaces each note by a mark.
pub fn mark_operands(unit: Unit) {
    // No pass swaps the operands where the rounding mode counts.
    let functions = unit.definitions().into_iter().filter(|function| function.attribute("strictfp").is_none());
    let noted = |operation| first_step(operation).and_then(|kind| Some((operation, kind, kind.noted(operation)?)));
    let operations: Vec<_> = functions.flat_map(Function::instructions).filter_map(noted).collect();
    for (operation, kind, winner) in operations {
        operation.remove_metadata(&kind.key(winner));
        // LLVM must see a negation, to fold it as the stock build does.
        let Some(at) = (0..2).find(|&at| !may_be_folded(operation.operand(at))) else { continue };
        operation.set_operand(at, mark_operand(operation, at, &format!("{at}.{winner:?}")));
    }
    let instructions = unit.definitions().into_iter().flat_map(Function::instructions);
    for negation in instructions.filter(|&one| is_unfolded(one)) {
        negation.replace_uses_with(mark_operand(negation, 0, NEGATION));
        negation.erase();
    }
}

fn mark_operand(operation: Value, at: usize, said: &str) -> Value {
    let (builder, ty) = (Builder::before(operation), operation.ty());
    let name = format!("{MARK}{said}.{}", ty.text().replace(['<', '>', ' '], ""));
    let mark = builder.unit().declare(&name, ty.function(&[ty]));
    for attribute in ["memory", "nocallback", "nofree", "nosync", "speculatable", "willreturn"] {
        mark.add_attribute(attribute);
    }
    builder.call(mark, &[operation.operand(at)])
}

/// Replaces each mark by a note again, and puts the operands back in their old places.
pub fn unmark_operands(unit: Unit) {
    for mark in unit.functions() {
        let name = mark.name();
        let Some(said) = name.strip_prefix(MARK) else { continue };
        let place = usize::from(said.starts_with('1'));
        let winner = if said.contains("First") { Winner::First } else { Winner::Second };
        for call in mark.as_value().users() {
            if said.starts_with(NEGATION) {
                call.replace_uses_with(unfolded_negation(call.operand(0), call));
                call.erase();
                continue;
            }
            for operation in call.users() {
                let Some(kind) = first_step(operation).filter(|kind| kind.noted(operation).is_none()) else { continue };
                if operation.operand(1 - place) == call {
                    operation.set_operand(1 - place, operation.operand(place));
                    operation.set_operand(place, call);
                }
                if operation.operand(place) == call {
                    kind.note(operation, winner);
                }
            }
            call.replace_uses_with(call.operand(0));
            call.erase();
        }
        mark.erase();
    }
}

/// An [`UNFOLDED`] negation of a `number`, before `next`, which is of the same type.
pub fn unfolded_negation(number: Value, next: Value) -> Value {
    // The builder would compute a constant's.
    let negation = Builder::before(next).negate(next);
    negation.set_operand(0, number);
    negation.add_flag(UNFOLDED);
    negation
}
