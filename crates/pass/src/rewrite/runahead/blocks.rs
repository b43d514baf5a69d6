//! Finds the small blocks that an iteration works on in several loops, as when it sorts a list and then scans it.
//!
//! To replay such loops would cost a runahead slice more than they cost the real loop, and it would not see their stores. Between
//! them they use most of the block, so the slice asks for all of it as soon as it has the pointer, and enters none.

use super::region::Region;
use crate::analysis::{access::Access, loops::Loops};
use crate::ir::{Opcode, Value};
use crate::rewrite::{advice::Advice, checks::Layout};
use std::collections::{BTreeSet, HashSet};

/// A shorter loop is a probe of a hash table, which uses very little of its block.
const MIN_TRIPS: u64 = 3;
const MIN_LOOPS: usize = 2;

/// A block that a slice asks for whole.
pub struct Whole {
    /// The load of its address.
    pub pointer: Value,
    /// One of the accesses to it.
    pub access: Access,
    /// The slot through which it is asked for, once that has been reserved.
    pub check: usize,
}

/// Finds such blocks, and removes the accesses to them from `targets`. Only accesses that `may_go` accepts are considered.
pub fn take(
    loops: &Loops,
    advice: &Advice,
    region: &Region,
    targets: &mut Vec<Access>,
    may_go: impl Fn(&Access) -> bool,
) -> Vec<Whole> {
    let innermost = |instruction: Value| loops.innermost(instruction.block()?);
    let pointer_of = |target: &Access| {
        let pointer = origin(target.address()).filter(|pointer| pointer.is_load() && may_go(target))?;
        let is_own = innermost(pointer).is_some_and(|around| around.id == region.covered.id);
        (is_own && region.holds(pointer) && region.is_known(pointer) && !region.fixed.contains(pointer))
            .then_some(pointer)
    };
    let mut blocks: Vec<Whole> = Vec::new();
    for access in targets.iter().copied() {
        let Some(pointer) = pointer_of(&access).filter(|&own| blocks.iter().all(|block| block.pointer != own)) else {
            continue;
        };
        let companions = targets.iter().filter(|target| pointer_of(target) == Some(pointer));
        let inner = companions.filter_map(|target| innermost(target.instruction));
        let long = inner.filter(|inner| inner.id != region.covered.id && advice.runs(inner).trip_count() >= MIN_TRIPS);
        if long.map(|inner| inner.id).collect::<BTreeSet<_>>().len() >= MIN_LOOPS {
            blocks.push(Whole { pointer, access, check: usize::MAX });
        }
    }
    let is_in_block = |target: &Access| blocks.iter().any(|block| Some(block.pointer) == pointer_of(target));
    // A sort of row numbers reads the rows that the scan after it does, but in an order that the slice cannot follow.
    let stage = |target: &Access| region.covered.children.iter().find(|&&id| loops.get(id).defines(target.instruction));
    let shuffles: Vec<_> = targets.iter().filter(|target| target.writes() && is_in_block(target)).map(stage).collect();
    targets.retain(|target| !is_in_block(target));
    if targets.iter().any(|target| may_go(target) && stage(target).is_some() && !shuffles.contains(&stage(target))) {
        targets.retain(|target| !may_go(target) || stage(target).is_none() || !shuffles.contains(&stage(target)));
    }
    blocks
}

/// The nodes that a walk along a list only moves pointers to, if it also has `lost` reads among such nodes. A rehash that
/// keeps equal keys together looks at what it has linked in one iteration later, by way of state that no slice can have.
pub fn moved<'a>(
    loops: &Loops,
    layout: &Layout,
    region: &Region,
    unused: impl Iterator<Item = &'a Access>,
    lost: &[Access],
) -> Vec<Whole> {
    let reads_here = |access: &Access| {
        let around = access.instruction.block().and_then(|block| loops.innermost(block));
        access.instruction.is_load() && around.is_some_and(|around| around.id == region.covered.id)
    };
    let is_followed = |&&access: &&Access| {
        let (pointer, section) = (access.instruction, layout.section_of(&access));
        reads_here(&access)
            && pointer.ty().is_pointer()
            && layout.ranked_list_of(pointer).is_none()
            && region.is_known(pointer)
            && lost.iter().any(|other| reads_here(other) && layout.section_of(other) == section)
    };
    unused.filter(is_followed).map(|&access| Whole { pointer: access.instruction, access, check: usize::MAX }).collect()
}

/// The one pointer that an address is derived from on every path, if there is one.
fn origin(address: Value) -> Option<Value> {
    let (mut seen, mut pending, mut found) = (HashSet::new(), vec![address], None);
    while let Some(value) = pending.pop() {
        match value.opcode() {
            _ if !seen.insert(value) => {}
            _ if value.is_gep() => pending.push(value.operand(0)),
            Some(Opcode::LLVMPHI | Opcode::LLVMFreeze) => pending.extend(value.operands()),
            Some(Opcode::LLVMSelect) => pending.extend(&value.operands()[1..]),
            _ if found.replace(value).is_some() => return None,
            _ => {}
        }
    }
    found
}
