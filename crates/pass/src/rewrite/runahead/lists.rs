//! Finds the inner loops that scan a list: a range whose two ends are known before the loop begins.
//!
//! Replaying such a loop would cost its runahead slice as much as the real loop, and a round for each line. So the slice asks for
//! the whole range on its way in, and enters the loop only if some other address depends on what is there. A merge
//! scans two lists, each at its own uneven pace. Like all of a slice this is a guess, and costs at worst a miss.

use super::gathered::is_gathered;
use super::region::Region;
use super::slice::Slice;
use crate::analysis::address::DEPTH_LIMIT;
use crate::analysis::{access::Access, address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::{Block, Opcode, Value};
use crate::rewrite::checks::Layout;

/// The bytes that one access scans, from its first address on: `(bound - counter + beyond) * scale`, where each value
/// is that of the loop's first iteration.
pub struct List<'a> {
    pub access: Access,
    /// The accesses to all the fields of its records.
    pub readers: Vec<Value>,
    pub scanning: &'a Loop,
    pub preheader: Block,
    pub counter: Value,
    pub bound: Value,
    pub beyond: i64,
    pub scale: i64,
    /// The values from before the loop that all these come from, and the loop's own loads on the way.
    pub inputs: Vec<Value>,
    pub loads: Vec<Value>,
}

impl<'a> List<'a> {
    /// The list that `access` scans in its innermost loop, if that lies within the covered one.
    pub fn scanned_by(loops: &'a Loops, region: &Region, access: Access) -> Option<Self> {
        let scanning = loops.innermost(access.instruction.block()?).filter(|inner| inner.id != region.covered.id)?;
        let preheader = scanning.preheader.filter(|preheader| region.holds(preheader.terminator()))?;
        let unit = preheader.function().unit();
        let form = Linear::of(unit, access.address());
        exit_tests(scanning).into_iter().find_map(|(tested, bound, is_last)| {
            let counter =
                scanning.header.phis().into_iter().find(|&phi| follows(scanning, tested, phi, DEPTH_LIMIT))?;
            let step = induction::step(unit, scanning, counter);
            let scale = match step.zip(induction::stride(unit, scanning, &form)) {
                Some((step, stride)) => stride.checked_div(step).filter(|_| stride > 0)?,
                None => form.parts().find(|&(part, scale)| part == counter && scale > 0)?.1,
            };
            // A loop that tests its counter before it steps it runs once more.
            let beyond = step.filter(|_| is_last && tested == counter).unwrap_or(0);
            let (readers, inputs, loads) = (vec![access.instruction], Vec::new(), Vec::new());
            let mut list = Self { access, readers, scanning, preheader, counter, bound, beyond, scale, inputs, loads };
            let is_known =
                [access.address(), counter, bound].into_iter().all(|end| list.trace(region, end, DEPTH_LIMIT));
            // A scan towards the end of a whole array ends for some other reason, long before.
            let is_own = !induction::is_invariant(region.covered, region.resolve(bound));
            let is_counted = scanning.latch().and_then(|latch| counter.incoming_from(latch));
            let is_counted =
                is_counted.is_some_and(|next| next != counter && follows(scanning, next, counter, DEPTH_LIMIT));
            (is_known && is_counted && (is_own || scanning.exits().iter().filter(|exit| !exit.fails()).count() == 1))
                .then_some(list)
        })
    }

    /// Whether a slice that computes `slice` needs what the list holds.
    pub fn is_read_by(&self, slice: &Slice) -> bool {
        self.readers.iter().any(|&reader| slice.contains(reader))
    }

    /// Whether it may have to wait for that, or for one of the list's ends.
    pub fn may_wait(&self, layout: &Layout, slice: &Slice) -> bool {
        self.is_read_by(slice) || self.loads.iter().any(|&load| is_gathered(layout, load))
    }

    /// Whether the slice has a value by the time that it reaches the loop.
    pub fn is_input(&self, region: &Region, value: Value) -> bool {
        !self.scanning.defines(value) || region.fixed.contains(value)
    }

    /// What one of the loop's phis is taken to be in the first iteration.
    pub fn first_of(&self, region: &Region, phi: Value) -> Option<Value> {
        phi.incoming_from(self.preheader).or_else(|| Some(region.incoming(phi).first()?.0))
    }

    /// Notes what a value's first instance comes from. False if the slice cannot compute that.
    fn trace(&mut self, region: &Region, value: Value, depth: u32) -> bool {
        let value = region.resolve(value);
        if !region.is_known(value) || depth == 0 {
            return false;
        }
        if self.is_input(region, value) {
            self.inputs.push(value);
            return true;
        }
        if value.is_phi() {
            return self.first_of(region, value).is_some_and(|first| self.trace(region, first, depth - 1));
        }
        if value.is_load() {
            self.loads.push(value);
        } else if !Access::of(value).is_empty() {
            return false;
        }
        region.holds(value) && value.operands().into_iter().all(|operand| self.trace(region, operand, depth - 1))
    }
}

/// The comparisons that end a loop without failing, each way round, and whether each is the last thing that it does.
fn exit_tests(scanning: &Loop) -> Vec<(Value, Value, bool)> {
    let mut tests = Vec::new();
    for &block in &scanning.blocks {
        let exits = block.successors().into_iter().any(|target| !scanning.contains(target) && !target.fails());
        let mut pending: Vec<_> = block.terminator().condition().filter(|_| exits).into_iter().collect();
        while let Some(condition) = pending.pop() {
            match condition.opcode() {
                Some(Opcode::LLVMAnd | Opcode::LLVMOr | Opcode::LLVMSelect) => pending.extend(condition.operands()),
                Some(Opcode::LLVMICmp) => {
                    let (left, right, is_last) =
                        (condition.operand(0), condition.operand(1), scanning.latch() == Some(block));
                    tests.extend([(left, right, is_last), (right, left, is_last)]);
                }
                _ => {}
            }
        }
    }
    tests.retain(|&(_, bound, _)| is_steady(scanning, bound));
    tests
}

/// Whether a bound stays the same, though the loop may load it again after its stores.
fn is_steady(scanning: &Loop, bound: Value) -> bool {
    let (mut seen, mut pending) = (Vec::new(), vec![bound]);
    while let Some(value) = pending.pop() {
        if seen.contains(&value) || induction::is_invariant(scanning, value) {
            continue;
        }
        if !value.is_phi() {
            return false;
        }
        seen.push(value);
        pending.extend(value.operands());
    }
    true
}

/// Whether a value is `counter`, moved on by constants or by the outcomes of comparisons.
fn follows(scanning: &Loop, value: Value, counter: Value, depth: u32) -> bool {
    use Opcode::*;
    let is_step =
        |by: Value| by.as_int().is_some() || by.opcode() == Some(LLVMZExt) && by.operand(0).ty().int_bits() == Some(1);
    let all = |values: &[Value]| depth > 0 && values.iter().all(|&one| follows(scanning, one, counter, depth - 1));
    match value.opcode() {
        _ if value == counter => true,
        _ if !scanning.defines(value) || value.block() == Some(scanning.header) && value.is_phi() => false,
        Some(LLVMAdd | LLVMGetElementPtr) => {
            let operands = value.operands();
            all(&operands[..1]) && operands[1..].iter().copied().all(is_step)
        }
        Some(LLVMPHI | LLVMZExt | LLVMSExt | LLVMTrunc | LLVMFreeze) => all(&value.operands()),
        Some(LLVMSelect) => all(&value.operands()[1..]),
        _ => false,
    }
}
