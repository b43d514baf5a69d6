//! What analysis alone can do for a program that has not been tuned: it tells the runtime which range a counted loop
//! is about to sweep. A hint changes no access, so a wrong one costs only time.

use super::fast_paths;
use crate::analysis::{access::Access, address::Linear, induction, loops::Loop, loops::Loops};
use crate::ir::{Builder, Opcode, Unit, Value};
use crate::module::Module;

/// A loop with more arrays than this gets hints for the first ones only.
const MOST_HINTS: usize = 4;

/// An array that an innermost loop walks upwards.
struct Sweep {
    form: Linear,
    stride: i64,
    writes: bool,
}

/// A loop's counter, which runs from its first value until it meets a bound.
struct Count {
    counter: Value,
    bound: Value,
    step: i64,
}

/// Puts a hint before each outermost loop that counts its way through arrays. The module still has to be optimised.
///
/// Returns whether it found one.
pub fn hint_sweeps(module: &Module) -> bool {
    let unit = module.unit();
    let mut is_linked = false;
    for function in unit.definitions() {
        // An inner loop is entered too often, and too briefly, to be worth a test.
        for found in Loops::new(function).outermost().filter(|found| found.children.is_empty()) {
            let (Some(preheader), Some(count)) = (found.preheader, count(unit, found)) else { continue };
            let sweeps = sweeps(unit, found);
            if sweeps.is_empty() || preheader.terminator().opcode() != Some(Opcode::LLVMBr) {
                continue;
            }
            if !std::mem::replace(&mut is_linked, true) {
                fast_paths::link(unit);
            }
            let builder = Builder::before(preheader.terminator());
            let at_entry = |value: Value| {
                let first = if found.defines(value) { value.incoming_from(preheader) } else { Some(value) };
                builder.to_i64(first.expect("a header's phi has a value on entry"))
            };
            let times = |value, factor: i64| builder.binary(Opcode::LLVMMul, value, unit.i64(factor.cast_unsigned()));
            let distance = builder.binary(Opcode::LLVMSub, at_entry(count.bound), at_entry(count.counter));
            let trips = builder.binary(Opcode::LLVMUDiv, distance, unit.i64(count.step.cast_unsigned()));
            for Sweep { form, stride, writes } in sweeps {
                let add = |sum, (value, scale)| builder.binary(Opcode::LLVMAdd, sum, times(at_entry(value), scale));
                let start = form.parts().fold(unit.i64(form.constant.cast_unsigned()), add);
                let start = builder.cast(Opcode::LLVMIntToPtr, start, unit.pointer());
                fast_paths::call(&builder, "farside.expect", &[start, times(trips, stride), unit.i32(writes.into())]);
            }
        }
    }
    is_linked
}

fn count(unit: Unit, found: &Loop) -> Option<Count> {
    let test = found.latch()?.terminator().condition().filter(|test| test.predicate().is_some())?;
    let (moving, bound) = (test.operand(0), test.operand(1));
    let (moving, bound) = if found.defines(bound) { (bound, moving) } else { (moving, bound) };
    let [(counter, 1)] = Linear::of(unit, moving).parts().collect::<Vec<_>>()[..] else { return None };
    let step = induction::step(unit, found, counter).filter(|&step| step > 0)?;
    (!found.defines(bound)).then_some(Count { counter, bound, step })
}

fn sweeps(unit: Unit, found: &Loop) -> Vec<Sweep> {
    let mut sweeps: Vec<Sweep> = Vec::new();
    for access in found.instructions().into_iter().flat_map(Access::of).filter(Access::may_be_far) {
        let form = Linear::of(unit, access.address());
        let is_known_on_entry = form.parts().all(|(value, _)| !found.defines(value) || value.is_phi());
        let stride = induction::stride(unit, found, &form).filter(|&stride| stride > 0 && is_known_on_entry);
        let Some(stride) = stride else { continue };
        match sweeps.iter_mut().find(|sweep| sweep.form.same_record(&form, |left, right| left == right)) {
            Some(sweep) => sweep.writes |= access.writes(),
            None => sweeps.push(Sweep { form, stride, writes: access.writes() }),
        }
    }
    sweeps.truncate(MOST_HINTS);
    sweeps
}
