//! A digest of a function that changes when a plan for it would no longer fit, and not when other code is edited.
//!
//! It covers each instruction's operation, the positions of the instructions that it uses, its integer constants and its
//! callee. It leaves out source lines, the contents of strings, and the constants passed to calls, such as `__LINE__`.

use super::numbering::Numbering;
use crate::ir::Function;
use farside_plan::FunctionId;
use std::fmt::Write;

/// The digest of a function's body.
pub fn fingerprint(function: Function) -> u64 {
    let (numbering, mut text) = (Numbering::new(function), String::new());
    for (_, instruction) in numbering.iter() {
        let _ = write!(text, ";{}", instruction.opcode().map_or(0, |opcode| opcode as u32));
        if let Some(callee) = instruction.callee() {
            let _ = write!(text, "@{}", FunctionId::stem(&callee.name()).0);
        }
        for operand in instruction.operands() {
            let _ = match (numbering.ordinal(operand), operand.as_int()) {
                (Some(ordinal), _) => write!(text, "%{ordinal}"),
                (_, Some(number)) if !instruction.is_call() && !instruction.is_phi() => write!(text, "#{number}"),
                _ => write!(text, "_"),
            };
        }
    }
    // A function's id is a hash that is the same in every release.
    FunctionId::new(&text).0
}
