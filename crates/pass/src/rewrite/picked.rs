//! Corrects the plan where the code says more than a small profile can.
//!
//! An address is *picked* if it is computed from what a random access has read, as in `out[cursors[key]++]` or
//! `edges[starts[node] + i]`. It then jumps about as often as that access runs, and over more places in a larger input. But a small
//! input has few cursors, and the lists of its hubs lie close together, so its profile shows appends and sweeps. Their buffers would
//! miss at every jump. So a picked access that soon jumps again is random, whatever it looked like (journal/pass-picked-addresses.md).

use super::advice::{Advice, PlannedAccess};
use super::sections::MANY_CURSORS;
use crate::analysis::{access::Access, address::Linear, induction, loops::Loops};
use crate::ir::Opcode;
use farside_abi::{MAX_WIDTH, PAGE_BYTES};
use farside_plan::Pattern;
use std::collections::HashSet;

/// Gives the picked accesses of a function the patterns of random ones.
pub fn correct(loops: &Loops, advice: &mut Advice) {
    // An access that has become random picks others in its turn.
    while let Some((object, pattern)) = next_correction(loops, advice) {
        for (access, planned) in advice.planned_in(loops.cfg.blocks()) {
            if planned.object == object && !planned.pattern.is_random() {
                advice.replace(&access, PlannedAccess { pattern, ..planned });
            }
        }
    }
}

/// An object whose accesses are planned as orderly although its busiest is picked, and the pattern that they should have.
fn next_correction(loops: &Loops, advice: &Advice) -> Option<(u64, Pattern)> {
    let all = advice.planned_in(loops.cfg.blocks());
    all.iter().find_map(|(access, planned)| {
        let mut group = all.iter().filter(|(_, other)| other.object == planned.object);
        if group.clone().any(|(_, other)| other.count > planned.count) {
            return None;
        }
        let jumps = jumps(loops, advice, access)?;
        let run_bytes = planned.count.div_ceil(jumps).saturating_mul(step_bytes(loops, access)?);
        let pattern = match planned.pattern {
            // A few cursors in a large table cost less as they are.
            Pattern::Combining { count } if count >= MANY_CURSORS && run_bytes <= MAX_WIDTH as u64 => Pattern::Scatter,
            Pattern::Stream { .. } | Pattern::Fields { .. } | Pattern::Tile { random: false, .. }
                if run_bytes <= PAGE_BYTES as u64 && group.all(|(other, _)| !other.writes()) =>
            {
                let line_bytes = run_bytes.min(MAX_WIDTH as u64).next_power_of_two();
                Pattern::Gather { writes: false, line_bytes: line_bytes.try_into().ok()? }
            }
            _ => return None,
        };
        Some((planned.object, pattern))
    })
}

/// How far an access moves on while it does not jump.
fn step_bytes(loops: &Loops, access: &Access) -> Option<u64> {
    let block = access.instruction.block()?;
    let unit = block.function().unit();
    let stride = induction::stride(unit, loops.innermost(block)?, &Linear::of(unit, access.address()));
    Some(access.bytes()?.max(stride.map_or(0, i64::unsigned_abs)))
}

/// How often the busiest of the random accesses ran that pick an address. What a loop carries round is a position that moves on,
/// so only its first value counts.
fn jumps(loops: &Loops, advice: &Advice, access: &Access) -> Option<u64> {
    let (mut seen, mut pending, mut most) = (HashSet::new(), vec![access.address()], 0);
    while let Some(value) = pending.pop() {
        let Some(block) = value.block().filter(|_| seen.insert(value)) else { continue };
        if let Some(picker) = Access::of(value).first() {
            let planned = advice.planned(picker).filter(|planned| planned.pattern.is_random());
            most = most.max(planned.map_or(0, |planned| planned.count));
        } else if let Some(around) = loops.headed_by(block).filter(|_| value.is_phi()) {
            pending.extend(around.preheader.and_then(|preheader| value.incoming_from(preheader)));
        } else if value.opcode() == Some(Opcode::LLVMSelect) {
            pending.extend(&value.operands()[1..]);
        } else if !value.is_call() {
            pending.extend(value.operands());
        }
    }
    (most > 0).then_some(most)
}
