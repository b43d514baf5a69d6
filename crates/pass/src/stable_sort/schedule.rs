//! The order in which a range's chunks are sorted and its runs merged: depth first.
//!
//! ```c
//! for (begin = 0; ; begin = end) {
//!     end = count - begin < 2 * leaf ? count : begin + leaf;
//!     sort_chunks(begin, end);
//!     for (run = 7; run < count; run *= 4) {
//!         group = max(4 * run, leaf);
//!         if (end < count && (end % group || count - end < group)) break;
//!         merge_twice((max(end / group, 1) - 1) * group, end, run);
//!     }
//!     if (end == count) break;
//! }
//! ```
//!
//! Each group starts at a multiple of four runs, so its merges are the library's, between the same addresses. The last group of a
//! level also takes what is left over. So every group is longer than a run, which LLVM may have assumed in compiling the merges.

use crate::ir::{Builder, Linkage, Opcode, Predicate, Value};

/// The length of the library's first runs.
pub const CHUNK_ELEMENTS: u64 = 7;
/// So many elements are sorted level by level. Any such power of four will do, if they fit in the processor's cache.
const LEAF_ELEMENTS: u64 = CHUNK_ELEMENTS << 8;
/// No array has two such leaves, so with this one the order is the library's.
const WHOLE_LEAF_ELEMENTS: u64 = 1 << 61;

/// Some elements of the array, and the same elements of the buffer.
pub struct Part {
    pub first: Value,
    pub last: Value,
    pub buffer: Value,
    pub buffer_last: Value,
}

/// The steps of one instance of the library's sort.
pub trait Steps {
    /// Makes runs of [`CHUNK_ELEMENTS`].
    fn sort_chunks(&self, builder: &Builder, part: &Part);

    /// Merges runs of this length in pairs into the buffer, and those in pairs back into the array.
    fn merge_twice(&self, builder: &Builder, part: &Part, run: Value);
}

/// Asks the runtime, if there is one: a library may be profiled in a process without.
fn may_reorder(builder: &Builder, array: Value) -> Value {
    let (unit, start) = (builder.unit(), builder.block());
    let question = unit.declare("farside_may_reorder", unit.int(64).function(&[unit.pointer()]));
    question.symbol().set_linkage(Linkage::LLVMExternalWeakLinkage);
    let is_set = |value: Value| builder.compare(Predicate::LLVMIntNE, value, value.ty().zero());
    let [answered, ask] = ["answered", "ask"].map(|name| start.add_after(name));
    builder.branch(is_set(question.as_value()), ask, answered);
    builder.move_to_end(ask);
    let answer = is_set(builder.call(question, &[array]));
    builder.jump(answered);
    builder.move_to_end(answered);
    let outcome = builder.phi(answer.ty());
    outcome.add_incoming(answer.ty().zero(), start);
    outcome.add_incoming(answer, ask);
    outcome
}

/// Sorts from `first` to `last`, whose elements take `width` bytes. The builder is at the end of a block, and ends at that of another.
pub fn emit(builder: &Builder, steps: &impl Steps, [first, last, buffer]: [Value; 3], width: u64) {
    use {Opcode::*, Predicate::*};
    let (unit, may_reorder) = (builder.unit(), may_reorder(builder, first));
    let start = builder.block();
    let (word, binary) = (unit.int(64), |opcode, left, right| builder.binary(opcode, left, right));
    let at_least = |value, least| builder.select(builder.compare(LLVMIntUGT, value, least), value, least);
    let part = |begin, end| {
        let [begin, end] = [begin, end].map(|place| binary(LLVMMul, place, unit.i64(width)));
        let [[first, last], [buffer, buffer_last]] =
            [first, buffer].map(|base| [begin, end].map(|bytes| builder.offset(base, bytes)));
        Part { first, last, buffer, buffer_last }
    };
    let [done, next, merge, level, leaf_start] =
        ["sorted", "next_leaf", "merge", "level", "leaf"].map(|name| start.add_after(name));

    let count = binary(LLVMUDiv, binary(LLVMSub, builder.to_i64(last), builder.to_i64(first)), unit.i64(width));
    let leaf = builder.select(may_reorder, unit.i64(LEAF_ELEMENTS), unit.i64(WHOLE_LEAF_ELEMENTS));
    builder.jump(leaf_start);

    builder.move_to_end(leaf_start);
    let begin = builder.phi(word);
    let is_last = builder.compare(LLVMIntULT, binary(LLVMSub, count, begin), binary(LLVMAdd, leaf, leaf));
    let end = builder.select(is_last, count, binary(LLVMAdd, begin, leaf));
    steps.sort_chunks(builder, &part(begin, end));
    builder.jump(level);

    builder.move_to_end(level);
    let run = builder.phi(word);
    let longer_run = binary(LLVMMul, run, unit.i64(4));
    let group = at_least(longer_run, leaf);
    let ends_group = builder.compare(LLVMIntEQ, binary(LLVMURem, end, group), word.zero());
    let has_later_group = builder.compare(LLVMIntUGE, binary(LLVMSub, count, end), group);
    let is_complete = binary(LLVMOr, is_last, binary(LLVMAnd, ends_group, has_later_group));
    builder.branch(binary(LLVMAnd, builder.compare(LLVMIntULT, run, count), is_complete), merge, next);

    builder.move_to_end(merge);
    let earlier_groups = binary(LLVMSub, at_least(binary(LLVMUDiv, end, group), unit.i64(1)), unit.i64(1));
    steps.merge_twice(builder, &part(binary(LLVMMul, earlier_groups, group), end), run);
    builder.jump(level);

    builder.move_to_end(next);
    builder.branch(is_last, done, leaf_start);
    begin.add_incoming(word.zero(), start);
    begin.add_incoming(end, next);
    run.add_incoming(unit.i64(CHUNK_ELEMENTS), leaf_start);
    run.add_incoming(longer_run, merge);
    builder.move_to_end(done);
}
