//! Turns `strcmp`, `strncmp` and `strlen` into loops of loads, where the plan wants one of their texts fetched ahead.
//!
//! No buffer can serve a call whose length is unknown, and no slice can tell its result. As plain loads, a text key is part of its row
//! like any other field: the slice finds the row that matches, and the loop may go on to update it in its buffer.
//!
//! ```c
//! for (size_t at = 0; at < MAX_WIDTH; at++)
//!     if (left[at] != right[at] || left[at] == 0) return left[at] - right[at];
//! return strcmp(left, right);
//! ```
//!
//! A text in sectors would cost a call into the runtime for each byte. So there only the slice has the loop, and the nest keeps the call.
//!
//! The loop reads no byte that the C standard does not have the call read, and [`Text::of`] takes only calls whose use it fixes.

use super::advice::{Advice, PlannedAccess};
use crate::analysis::access::Text;
use crate::analysis::effects::Defines;
use crate::ir::{Builder, Function, Opcode, Predicate, Value};
use farside_abi::MAX_WIDTH;
use farside_plan::scales::SMALL_RECORD_BYTES;
use farside_plan::{LoopPlan, Pattern};

/// The conditions on which the loops run. They are false at first, so general versions keep the call, which copies whole sectors.
#[must_use]
pub struct Switches(Vec<Switch>);

struct Switch {
    condition: Value,
    is_only_for_slices: bool,
}

impl Switch {
    fn set(&self, is_on: bool) {
        self.condition.set_operand(0, self.condition.ty().constant(is_on.into()));
    }
}

impl Switches {
    /// Call it once the general versions have been copied.
    pub fn turn_on(&self) {
        self.0.iter().filter(|switch| !switch.is_only_for_slices).for_each(|switch| switch.set(true));
    }

    /// Writes slices, in which every loop runs.
    pub fn for_slices<T>(&self, write: impl FnOnce() -> T) -> T {
        let switches = || self.0.iter().filter(|switch| switch.is_only_for_slices);
        switches().for_each(|switch| switch.set(true));
        let slices = write();
        switches().for_each(|switch| switch.set(false));
        slices
    }
}

/// Adds such a loop before each call that has a text in a gather or in sectors.
pub fn lower(function: Function, advice: &mut Advice, defines: Defines) -> Switches {
    let mut switches = Vec::new();
    for text in function.instructions().into_iter().filter_map(Text::of) {
        let patterns: Vec<_> = text.sides.iter().filter_map(|side| Some(advice.planned(side)?.pattern)).collect();
        let is_shared = patterns.contains(&Pattern::Shared);
        let is_gathered = patterns.iter().any(|pattern| matches!(pattern, Pattern::Gather { .. }));
        if (is_shared || is_gathered) && text.call.callee().is_some_and(|callee| !defines(&callee.name())) {
            switches.push(Switch { condition: lower_one(&text, advice, is_shared), is_only_for_slices: is_shared });
        }
    }
    Switches(switches)
}

fn lower_one(Text { call, sides, limit }: &Text, advice: &mut Advice, is_shared: bool) -> Value {
    let (head, tail) = (advice.split_before(*call, "text"), call.block().expect("an instruction"));
    let [whole, long, end, more, body, entry] =
        ["whole", "long", "end", "more", "byte", "entry"].map(|name| head.add_after(&format!("text.{name}")));
    let builder = Builder::at_end(head);
    let unit = builder.unit();
    builder.locate_at(*call);
    let switch = builder.freeze(unit.int(1).zero());
    // With a limit of zero the pointers may be anything.
    let has_bytes = limit.map(|limit| builder.compare(Predicate::LLVMIntNE, limit, unit.i64(0)));
    builder.branch(has_bytes.map_or(switch, |has| builder.binary(Opcode::LLVMAnd, switch, has)), entry, whole);
    builder.move_to_end(entry);
    builder.jump(body);

    builder.move_to_end(body);
    let at = builder.phi(unit.int(64));
    let load = |address| builder.load(unit.int(8), builder.offset(address, at)).aligned(1);
    let bytes: Vec<_> = sides.iter().map(|side| load(side.address())).collect();
    let next = builder.binary(Opcode::LLVMAdd, at, unit.i64(1));
    let mut ends = builder.compare(Predicate::LLVMIntEQ, bytes[0], unit.int(8).zero());
    let mut result = at;
    if let [left, right] = bytes[..] {
        ends = builder.binary(Opcode::LLVMOr, ends, builder.compare(Predicate::LLVMIntNE, left, right));
        let [left, right] = [left, right].map(|byte| builder.resize(byte, call.ty(), false));
        result = builder.binary(Opcode::LLVMSub, left, right);
    }
    if let Some(limit) = *limit {
        ends = builder.binary(Opcode::LLVMOr, ends, builder.compare(Predicate::LLVMIntEQ, next, limit));
    }
    builder.branch(ends, end, more);
    builder.move_to_end(more);
    builder.branch(builder.compare(Predicate::LLVMIntULT, next, unit.i64(MAX_WIDTH as u64)), body, long);
    at.add_incoming(unit.i64(0), entry);
    at.add_incoming(next, more);
    builder.move_to_end(long);
    builder.jump(whole);
    builder.move_to_end(end);
    let found = builder.phi(call.ty());
    found.add_incoming(result, body);
    builder.jump(tail);

    builder.move_to_end(whole);
    builder.adopt(*call);
    builder.jump(tail);
    let merged = Builder::among_phis(tail.first_insertion_point()).phi(call.ty());
    call.replace_uses_with(merged);
    merged.add_incoming(found, end);
    merged.add_incoming(*call, whole);

    advice.forget_call(*call);
    for (side, byte) in sides.iter().zip(bytes) {
        let Some(planned) = advice.withdraw(side) else { continue };
        let count = planned.count.saturating_mul(Text::USUAL_BYTES);
        advice.assign(byte, PlannedAccess { pattern: for_bytes(planned.pattern, is_shared), count, ..planned });
        advice.add_loop(
            body,
            planned.ordinal,
            LoopPlan { entries: planned.count, iterations: count, ..LoopPlan::default() },
        );
    }
    switch
}

fn for_bytes(pattern: Pattern, is_shared: bool) -> Pattern {
    match pattern {
        Pattern::Guard | Pattern::Tile { .. } => pattern,
        // The call that the nest keeps reads no buffer.
        _ if is_shared => Pattern::Shared,
        // Each further line of a text costs the slice a round.
        Pattern::Gather { writes, line_bytes } => {
            Pattern::Gather { writes, line_bytes: line_bytes.max(SMALL_RECORD_BYTES) }
        }
        Pattern::Fields { .. } => Pattern::Stream { backward: false },
        other => other,
    }
}
