//! Which of a runahead slice's loads are served by a section, and may have to wait for a round.

use super::slice::Slice;
use crate::analysis::access::{Access, is_hash};
use crate::ir::{Opcode, Value};
use crate::rewrite::{checks::Layout, sections::Section};
use farside_abi::Kind;

/// Whether the slice's version of an instruction is a load.
pub fn reads(instruction: Value) -> bool {
    matches!(instruction.opcode(), Some(Opcode::LLVMLoad | Opcode::LLVMAtomicRMW | Opcode::LLVMAtomicCmpXchg))
        || is_hash(instruction)
}

/// Whether a slice has to wait for a gathered value.
pub fn waits(layout: &Layout, slice: &Slice) -> bool {
    slice.iter().any(|value| is_gathered(layout, value))
}

/// Whether an instruction loads from a gather or from sectors, and so may have to wait for a round. The link of a
/// long list never has to.
pub fn is_gathered(layout: &Layout, load: Value) -> bool {
    section_of(layout, load).is_some_and(|section| matches!(section.kind, Kind::Gather | Kind::Shared))
        && layout.ranked_list_of(load).is_none()
}

/// The section that serves a load.
pub fn section_of(layout: &Layout, load: Value) -> Option<&Section> {
    let access = Access::of(load).pop().filter(|_| reads(load))?;
    Some(&layout.sections[layout.section_of(&access)?])
}
