//! Lengthens the chunks of OpenMP's dynamic schedule around a rewritten nest.
//!
//! A thread cannot know its next chunk, so each costs it a round trip for every dependent gather, and another to drain
//! its stores. Any thread may get any chunk, so one that gets several neighbours at once follows a schedule that the
//! program has allowed, unless a chunk may wait for the next, which an idle thread must then be free to take.
//! A team's threads must agree on the length, which therefore depends only on what they all pass in;
//! and they must all run the same copy of the loop. A team's first thread may be on a fiber, so the region's plain copy gets the same length.

use crate::analysis::effects::{Defines, Effect};
use crate::analysis::known::{Known, TEAM_SIZE};
use crate::analysis::{loops::Loop, loops::Loops};
use crate::frames::plain;
use crate::ir::{Builder, Function, Opcode, Ordering, Predicate, Value};
use crate::rewrite::advice::Advice;
use crate::rewrite::fast_paths::call;

/// The operands of the call that each thread makes before such a loop.
const PLACE: usize = 0;
const SCHEDULE: usize = 2;
const FIRST: usize = 3;
const LAST: usize = 4;
const STEP: usize = 5;
const CHUNK: usize = 6;
/// Without its modifiers. An `ordered` loop has another number.
const DYNAMIC: i64 = 35;
const MODIFIERS: i64 = 3 << 29;

/// Chunks grow until they have about this many iterations of their busiest loop.
const ENOUGH_ITERATIONS: u64 = 1 << 20;
/// Chunks stop growing sooner if a thread would get fewer than this many, so that the load stays balanced.
const CHUNKS_PER_THREAD: u64 = 32;

/// The call that begins the dynamic loop that a nest is, or is the body of, and by how much its chunks should grow.
pub fn find(loops: &Loops, nest: &Loop, advice: &Advice, defines: Defines) -> Option<(Value, u64)> {
    let chunks = loops.around(nest.header).find(|around| around.takes_chunks())?;
    let dominators = std::iter::successors(chunks.preheader, |&block| loops.cfg.immediate_dominator(block));
    let begin = dominators.flat_map(|block| block.instructions().into_iter().rev()).find(is_begin)?;
    if defines(&begin.callee()?.name()) || !is_only_copy(begin, nest.header.function()) {
        return None;
    }
    if chunks.instructions().into_iter().any(|one| may_wait(one, defines)) {
        return None;
    }
    let number = |operand: usize| begin.arguments().get(operand).and_then(|value| value.as_int());
    let is_plain = number(SCHEDULE)? & !MODIFIERS == DYNAMIC && number(FIRST)? == 0 && number(STEP)? == 1;
    let iterations = advice.work_per_entry(loops, chunks) / advice.runs(chunks).trip_count().max(1);
    // A fixed number of chunks, such as a table's partitions, grow with the input by themselves.
    (is_plain && begin.arguments().len() > CHUNK && number(LAST).is_none())
        .then_some((begin, ENOUGH_ITERATIONS / iterations.max(1)))
}

/// Whether an instruction could be part of a wait for another thread.
fn may_wait(one: Value, defines: Defines) -> bool {
    if matches!(Effect::of(one, defines), Effect::Opaque | Effect::Synchronises | Effect::Acquires) {
        return Known::called_by(one) != Some(Known::NextChunk);
    }
    let reads = one.is_load() || matches!(one.opcode(), Some(Opcode::LLVMAtomicRMW | Opcode::LLVMAtomicCmpXchg));
    let sees_others = || one.is_volatile() || one.ordering() != Ordering::LLVMAtomicOrderingNotAtomic;
    reads && !one.users().is_empty() && sees_others()
}

fn is_begin(call: &Value) -> bool {
    Known::called_by(*call) == Some(Known::BeginChunks)
}

/// Whether a whole team runs this function, as the body of a parallel region.
fn is_region(function: Function) -> bool {
    function
        .as_value()
        .users()
        .into_iter()
        .any(|user| user.is_instruction() && Known::called_by(user) == Some(Known::ForkTeam))
}

/// Whether no thread of the team can get to this loop in another copy, which would have chunks of another length. A loop
/// from another file may have one in a module that we cannot see.
fn is_only_copy(begin: Value, function: Function) -> bool {
    let frames = begin.source_frames();
    let regions: Vec<_> = function.unit().definitions().into_iter().filter(|&other| is_region(other)).collect();
    let copies: Vec<_> = regions.iter().filter_map(|&region| plain::copy_of_entry(region)).collect();
    let mut reachable = function.unit().definitions();
    reachable.retain(|other| *other == function || !regions.contains(other) && !copies.contains(other));
    is_region(function)
        && frames.iter().all(|frame| frame.file == frames[0].file)
        && reachable.into_iter().all(|other| twins(begin, other).is_empty())
        && plain::copy_of_entry(function).is_none_or(|copy| twins(begin, copy).len() == 1)
}

/// The other calls in `function` that begin the same loop of the source.
fn twins(begin: Value, function: Function) -> Vec<Value> {
    let frames = begin.source_frames();
    let is_twin = |call: &Value| *call != begin && is_begin(call) && call.source_frames().first() == frames.first();
    function.instructions().into_iter().filter(is_twin).collect()
}

/// Multiplies the length of the chunks by at most `factor`.
pub fn lengthen(begin: Value, factor: u64) {
    let copy = begin.block().and_then(|block| plain::copy_of_entry(block.function()));
    for call in copy.into_iter().flat_map(|copy| twins(begin, copy)).chain([begin]) {
        lengthen_at(call, factor);
    }
}

fn lengthen_at(begin: Value, factor: u64) {
    let (builder, chunk) = (Builder::before(begin), begin.operand(CHUNK));
    let unit = builder.unit();
    let least = |left, right| call(&builder, "farside.least", &[left, right]);
    let team = unit.declare(TEAM_SIZE, unit.int(32).function(&[unit.pointer()]));
    let threads = builder.to_i64(builder.call(team, &[begin.operand(PLACE)]));
    let [last, length] = [begin.operand(LAST), chunk].map(|value| builder.resize(value, unit.int(64), false));
    let is_valid = builder.compare(Predicate::LLVMIntSGT, chunk, chunk.ty().zero());
    let divisors = [builder.select(is_valid, length, unit.i64(u64::MAX)), threads, unit.i64(CHUNKS_PER_THREAD)];
    let affordable = divisors.into_iter().fold(last, |rest, by| builder.binary(Opcode::LLVMUDiv, rest, by));
    let factor = least(affordable, unit.i64(factor));
    let longer = builder.resize(builder.binary(Opcode::LLVMMul, length, factor), chunk.ty(), false);
    begin.set_operand(CHUNK, builder.select(builder.compare(Predicate::LLVMIntEQ, factor, unit.i64(0)), chunk, longer));
}
