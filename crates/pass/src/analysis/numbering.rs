//! Numbers for a function's instructions, by which a profile and a plan name accesses, calls and loops.
//!
//! An ordinal is a position in the function, so it is the same whenever the canonical IR is. A loop goes by the
//! ordinal of its header's first instruction.

use super::loops::Loop;
use crate::ir::{Function, Value};
use farside_plan::{Location, Ordinal, SourceLine};
use std::collections::HashMap;
use std::path::Path;

/// A snapshot of a function's instructions, taken before it is instrumented or rewritten.
pub struct Numbering {
    instructions: Vec<Value>,
    ordinals: HashMap<Value, Ordinal>,
}

impl Numbering {
    /// Numbers a function.
    pub fn new(function: Function) -> Self {
        let instructions = function.instructions();
        let ordinals = instructions.iter().copied().zip(0..).collect();
        Self { instructions, ordinals }
    }

    /// Every instruction with its ordinal, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Ordinal, Value)> {
        (0..).zip(self.instructions.iter().copied())
    }

    /// The instruction with this ordinal.
    pub fn instruction(&self, ordinal: Ordinal) -> Option<Value> {
        self.instructions.get(ordinal as usize).copied()
    }

    /// The ordinal of an instruction, unless it was added later.
    pub fn ordinal(&self, instruction: Value) -> Option<Ordinal> {
        self.ordinals.get(&instruction).copied()
    }

    /// The ordinal of a loop whose header has not been changed.
    pub fn loop_ordinal(&self, numbered: &Loop) -> Ordinal {
        self.ordinals[&numbered.header.instructions()[0]]
    }
}

/// Where an instruction is in the source.
pub fn location(instruction: Value) -> Location {
    let lines = instruction.source_frames().into_iter().map(|frame| SourceLine {
        file: Path::new(&frame.directory).join(&frame.file).to_string_lossy().into(),
        line: frame.line,
    });
    Location(lines.collect())
}
