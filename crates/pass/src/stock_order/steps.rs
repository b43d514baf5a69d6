//! A module's sums and products, each with what its operands may come from in the machine code.

use std::collections::{HashMap, HashSet};

use super::assembly::{Maker, Source};
use crate::analysis::cfg::Cfg;
use crate::analysis::loops::{Loop, Loops};
use crate::ir::{Block, Opcode, Unit, Value};
use crate::settle::notes::{Kind, Winner};

/// The sources of two operands.
pub type Operands = [HashSet<Source>; 2];

/// A step in which two NaNs may meet.
pub struct Step {
    pub operation: Value,
    pub kind: Kind,
    /// The operation's place in [`numbered`], from 1.
    pub line: u32,
    operands: Operands,
}

impl Step {
    /// Those of a module, in their order.
    pub fn all_in(unit: Unit) -> Vec<Self> {
        let lines: Lines = numbered(unit).into_iter().zip(1..).collect();
        let mut steps = Vec::new();
        for function in unit.definitions().into_iter().filter(|&function| super::has_open_order(function)) {
            let loops = Loops::new(function);
            for operation in function.instructions() {
                let (line, kinds) = (lines[&operation], Kind::all_of(operation));
                let of = |at| sources(&lines, &loops, operation.operand(at), operation);
                for &kind in kinds {
                    let operands = if kind == Kind::Sum && kinds.contains(&Kind::Product) {
                        [HashSet::from([Source::Line { line, maker: Maker::Product }]), of(2)]
                    } else {
                        [of(0), of(1)]
                    };
                    steps.push(Self { operation, kind, line, operands });
                }
            }
        }
        steps
    }

    /// How like each operand is to that of an instruction, if the instruction has this one first.
    fn likeness(&self, [first, second]: &Operands, winner: Winner) -> [i32; 2] {
        let theirs = if winner == Winner::First { [first, second] } else { [second, first] };
        [0, 1].map(|at| self.operands[at].intersection(theirs[at]).map(|it| it.weight()).max().unwrap_or(0))
    }

    /// The operand that most of these instructions have first.
    pub fn winner(&self, instructions: impl Iterator<Item = Operands>) -> Option<Winner> {
        let vote = |operands: Operands| {
            let [straight, crossed]: [i32; 2] =
                Winner::BOTH.map(|winner| self.likeness(&operands, winner).iter().sum());
            (straight - crossed).signum()
        };
        let votes: Vec<_> = instructions.map(vote).filter(|&vote| vote != 0).collect();
        (!votes.is_empty()).then(|| if votes.iter().sum::<i32>() >= 0 { Winner::First } else { Winner::Second })
    }
}

/// A module's instructions, each before those that it leads to. One that the code generator sinks keeps the lower of two lines.
pub fn numbered(unit: Unit) -> Vec<Value> {
    let mut blocks = Vec::new();
    for function in unit.definitions() {
        let (cfg, mut seen) = (Cfg::new(function), HashSet::new());
        blocks.extend(cfg.blocks().iter().copied().chain(function.blocks()).filter(|&block| seen.insert(block)));
    }
    blocks.into_iter().flat_map(Block::instructions).collect()
}

type Lines = HashMap<Value, u32>;

/// All that may make an `operand` of an `operation`. The machine code has no instruction for a `phi`, and only moves for some others.
fn sources(lines: &Lines, loops: &Loops, operand: Value, operation: Value) -> HashSet<Source> {
    use Opcode::*;
    let (mut sources, block) = (HashSet::new(), operation.block().expect("an instruction"));
    sources.extend((operand.is_load() && operand.block() == Some(block)).then_some(Source::FoldedLoad));
    sources.extend(loops.innermost(block).filter(|around| may_be_hoisted(operand, around)).map(|_| Source::Invariant));
    let (mut seen, mut pending) = (HashSet::new(), vec![(operand, operation)]);
    while let Some((value, user)) = pending.pop() {
        if !seen.insert(value) {
            continue;
        }
        if let Some(&line) = lines.get(&value) {
            let maker = match value.opcode() {
                Some(LLVMFMul) => Maker::Product,
                Some(LLVMLoad) => Maker::Load,
                _ => Maker::Other,
            };
            sources.insert(Source::Line { line, maker });
            sources.extend((value.opcode() == Some(LLVMFNeg)).then_some(Source::Line { line, maker: Maker::Negation }));
        }
        let made_of = match value.opcode() {
            Some(LLVMPHI | LLVMFNeg | LLVMFreeze | LLVMBitCast | LLVMShuffleVector) => value.operands(),
            Some(LLVMSelect) => value.operands()[1..].to_vec(),
            Some(LLVMInsertElement) => value.operands()[..2].to_vec(),
            Some(LLVMExtractElement | LLVMExtractValue) => vec![value.operand(0)],
            _ => Vec::new(),
        };
        pending.extend(made_of.into_iter().map(|part| (part, value)));
        if value.is_argument() {
            // It comes in a register, unless its function has been inlined.
            let function = user.block().expect("an instruction").function();
            let parameters = function.parameters();
            let place = parameters.iter().position(|&one| one == value).expect("it is the function's own");
            let in_register = |one: &&Value| one.ty().element().unwrap_or(one.ty()).is_float();
            sources.insert(Source::Parameter(parameters[..place].iter().filter(in_register).count()));
            let calls = function.as_value().users().into_iter().filter(|call| call.callee() == Some(function));
            pending.extend(calls.filter_map(|call| Some((*call.arguments().get(place)?, call))));
        }
    }
    sources
}

/// Whether a value is the same all through a loop, or is loaded from an address that is.
fn may_be_hoisted(value: Value, around: &Loop) -> bool {
    !around.defines(value)
        || (value.is_load() || value.is_gep()) && value.operands().into_iter().all(|part| may_be_hoisted(part, around))
}
