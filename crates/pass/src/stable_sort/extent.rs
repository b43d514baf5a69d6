//! Proves that a merge touches no byte beyond the elements at its cursors.
//!
//! A comparator that reads on into a neighbour, as a loop does in a field without a terminator, would find another one there if the merges
//! were made in another order. Once it is inlined, its addresses look like the library's own steps. They can be told apart only in the
//! innermost loop of a merge, where the library uses its cursors as they are. Every other place has the same comparator.

use std::collections::{HashMap, HashSet};

use crate::analysis::access::Access;
use crate::analysis::address::{may_be_far, split_offset};
use crate::analysis::known::Known;
use crate::analysis::loops::{Loop, Loops};
use crate::ir::{Function, Opcode, Unit, Value};

/// `__merge_sort_loop` loops over the pairs of runs, and over the elements of each pair.
pub const LOOPS_OF_A_LEVEL: usize = 2;

/// Whether `instructions` of a [confined](crate::analysis::confinement) function keep to elements of `width` bytes, if the loop over the
/// elements is `depth` loops deep. No loop may lie deeper: it would be the comparator's own.
pub fn keeps_to_elements(function: Function, instructions: &[Value], depth: usize, width: u64) -> bool {
    Extent { unit: function.unit(), loops: Loops::new(function), parameters: HashMap::new(), depth, width }
        .holds_for(instructions)
}

/// How far from an element's start a pointer may be. There are none if it points to a variable.
type Offsets = Vec<i64>;

struct Extent {
    unit: Unit,
    loops: Loops,
    /// Those that are known to point to an element or a variable.
    parameters: HashMap<Value, Offsets>,
    depth: usize,
    width: u64,
}

impl Extent {
    fn holds_for(&self, instructions: &[Value]) -> bool {
        instructions.iter().all(|&instruction| self.allows(instruction))
    }

    fn allows(&self, instruction: Value) -> bool {
        let block = instruction.block().expect("an instruction");
        let Some(depth) = self.depth.checked_sub(self.loops.around(block).count()) else { return false };
        let offsets = |pointer| self.offsets(pointer, self.loops.innermost(block), &mut HashSet::new());
        if let Some(callee) = instruction.callee().filter(|callee| callee.is_defined()) {
            let passed = callee.parameters().into_iter().zip(instruction.arguments());
            let pointers = passed.filter(|&(_, argument)| argument.ty().is_pointer());
            let parameters = pointers.filter_map(|(parameter, argument)| Some((parameter, offsets(argument)?)));
            let inner = Self { loops: Loops::new(callee), parameters: parameters.collect(), depth, ..*self };
            return inner.holds_for(&callee.instructions());
        }
        let fits = |(pointer, bytes): (Value, Option<u64>)| {
            let end = |offset: i64| u64::try_from(offset).ok()?.checked_add(bytes?);
            offsets(pointer).is_some_and(|all| all.into_iter().all(|it| end(it).is_some_and(|end| end <= self.width)))
        };
        depth > 0 || touched(instruction).into_iter().all(fits)
    }

    /// `None` unless the pointer is a constant step from a cursor of the loop `around` it, on every path.
    fn offsets(&self, pointer: Value, around: Option<&Loop>, seen: &mut HashSet<Value>) -> Option<Offsets> {
        if !may_be_far(pointer) {
            return Some(Offsets::new());
        }
        let (root, step) = split_offset(self.unit, pointer);
        let from_root = match (self.parameters.get(&root), around) {
            (Some(known), _) => known.clone(),
            (None, Some(around)) if root.block() == Some(around.header) && root.is_phi() => {
                is_cursor(root, around).then(|| vec![0])?
            }
            _ if seen.insert(root) => {
                let each = choices(root)?.into_iter().map(|choice| self.offsets(choice, around, seen));
                let all = each.collect::<Option<Vec<_>>>()?.concat();
                seen.remove(&root);
                all
            }
            _ => return None,
        };
        from_root.into_iter().map(|offset| offset.checked_add(step)).collect()
    }
}

/// The pointers through which an instruction reads or writes, each with the most bytes that it may touch, if that is known.
fn touched(instruction: Value) -> Vec<(Value, Option<u64>)> {
    let accesses = Access::of(instruction);
    if !accesses.is_empty() || !instruction.is_call() || Known::called_by(instruction) == Some(Known::Marker) {
        return accesses.iter().map(|access| (access.address(), access.bytes())).collect();
    }
    let pointers = instruction.arguments().into_iter().filter(|argument| argument.ty().is_pointer());
    pointers.map(|pointer| (pointer, None)).collect()
}

/// The values between which a `phi` or a `select` chooses.
fn choices(value: Value) -> Option<Vec<Value>> {
    match value.opcode()? {
        Opcode::LLVMPHI => Some(value.operands()),
        Opcode::LLVMSelect => Some(value.operands()[1..].to_vec()),
        _ => None,
    }
}

/// Whether a `phi` of a loop's header only steps on from itself. One that LLVM has made for a field's address follows another.
fn is_cursor(phi: Value, around: &Loop) -> bool {
    let repeats = phi.incoming().into_iter().filter(|&(_, from)| around.contains(from));
    let (mut seen, mut pending) = (HashSet::from([phi]), Vec::from_iter(repeats.map(|(value, _)| value)));
    while let Some(value) = pending.pop() {
        if !seen.insert(value) {
            continue;
        }
        let is_other_cursor = value.is_phi() && value.block() == Some(around.header);
        match choices(value) {
            _ if is_other_cursor || !around.defines(value) => return false,
            _ if value.is_gep() => pending.push(value.operand(0)),
            Some(choices) => pending.extend(choices),
            None => return false,
        }
    }
    true
}
