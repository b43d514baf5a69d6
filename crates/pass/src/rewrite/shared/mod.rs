//! Sends accesses through sectors, whenever their line is not mapped.
//!
//! Sectors are a home of far bytes, as good as their address. So this is sound for any access, in any function, with
//! or without a frame; and an access that is left out only faults. It takes two steps, around the rewriting of loops:
//! accesses are first marked, so that their copies inherit the mark, and are changed last.
//!
//! - Plain accesses to one record, with nothing between them that could touch memory, work on a
//!   copy of it on the stack. What they read is loaded before the first, and exactly what they wrote is stored after
//!   the last. A compiler could have moved them so anyway.
//! - An atomic works on such a copy too, and then exchanges it for the value that it started from, or starts again.
//! - A pthread mutex is locked and unlocked by the runtime.
//! - Library functions that only read a text are [given a copy](readers).
//! - The numbers that `sscanf` reads are [stored after the call](scans).

mod readers;
mod scans;

use super::advice::{Advice, PlannedAccess};
use super::fast_paths::{call, shift};
use super::sections::{Member, Section, is_random};
use crate::analysis::access::{Access, Direction, MutexCall, strings_read};
use crate::analysis::address::{Linear, may_be_far, split_offset};
use crate::analysis::effects::{Defines, Effect};
use crate::analysis::known::Known;
use crate::analysis::{induction, loops::Loop};
use crate::frames;
use crate::ir::{Block, Builder, Function, Opcode, Value};
use farside_abi::{Kind, MAX_WIDTH, SECTOR_BYTES};
use farside_plan::Pattern;
use readers::Reader;
use scans::Scan;
use std::ops::Range;

const MARK: &str = "farside.shared";
/// A call that is this many times rarer than the nest's hottest access is left to miss.
const RARE_CALL_RATIO: u64 = 256;
/// The bytes at the start of a pthread mutex that locking it touches.
const MUTEX_BYTES: u64 = 20;

/// Marks the instructions of these blocks that are neither local nor planned to be served in another way.
pub fn mark(blocks: &[Block], advice: &Advice) {
    let is_free = |access: &Access| {
        access.may_be_far()
            && !advice.is_local(access)
            && advice.planned(access).is_none_or(|planned| matches!(planned.pattern, Pattern::Guard | Pattern::Shared))
    };
    mark_where(blocks, &is_free);
}

/// Marks every instruction of these blocks that may touch far memory.
pub fn mark_all(blocks: &[Block]) {
    mark_where(blocks, &Access::may_be_far);
}

fn mark_where(blocks: &[Block], is_free: &dyn Fn(&Access) -> bool) {
    for instruction in blocks.iter().flat_map(|block| block.instructions()) {
        let is_known_call = Reader::of(instruction).is_some()
            || MutexCall::of(instruction).is_some()
            || Scan::of(instruction).is_some();
        if Access::of(instruction).iter().any(is_free) || is_known_call {
            instruction.add_flag(MARK);
        }
    }
}

/// Whether an instruction is to go through sectors.
pub fn is_marked(instruction: Value) -> bool {
    instruction.has_metadata(MARK)
}

/// Whether the plan wants sectors for any access of these blocks.
pub fn is_wanted(blocks: &[Block], advice: &Advice) -> bool {
    advice.planned_in(blocks).iter().any(|(_, planned)| planned.pattern == Pattern::Shared)
}

/// Whether a call reads a C string that a random access has found, or that lies in the record of one. No profile sees such
/// reads, and no buffer can serve them, as their length is not known.
fn reads_picked_string(call: Value, nest: &Loop, advice: &Advice) -> bool {
    let unit = nest.header.function().unit();
    strings_read(call).iter().map(|&operand| Linear::of(unit, call.operand(operand))).any(|string| {
        let leads_there = |access: &Access| {
            string.parts().any(|(part, _)| part == access.instruction)
                || Linear::of(unit, access.address()).same_record(&string, induction::are_alike)
        };
        advice
            .planned_in(&nest.blocks)
            .iter()
            .any(|(access, planned)| is_random(planned.pattern) && leads_there(access))
    })
}

/// Marks such calls. They use sectors even in a nest that otherwise does not.
pub fn mark_picked_strings(nest: &Loop, advice: &Advice) {
    let calls = nest.instructions().into_iter().filter(|&call| reads_picked_string(call, nest, advice));
    calls.for_each(|call| call.add_flag(MARK));
}

/// A section for the pointers that a nest hands to calls that use sectors. A runahead slice cannot follow it into them, so the
/// runtime guesses what they will touch. And one for the mutexes that it locks, which may be few enough to be pinned.
/// Their members stand for no real access, and are never checked.
pub fn arguments(nest: &Loop, advice: &Advice, defines: Defines) -> Vec<Section> {
    let unit = nest.header.function().unit();
    let planned = advice.planned_in(&nest.blocks).into_iter().map(|(_, planned)| planned);
    let random = planned.filter(|planned| is_random(planned.pattern));
    let Some(hottest) = random.max_by_key(|planned| (planned.pattern == Pattern::Shared, planned.count)) else {
        return Vec::new();
    };
    let (shares, hottest) = (hottest.pattern == Pattern::Shared, PlannedAccess { pattern: Pattern::Shared, ..hottest });
    let logs_growth = advice.planned_in(&nest.blocks).iter().any(|(_, planned)| planned.pattern == Pattern::Growth);
    let locks = |call: Value| MutexCall::of(call) == Some(MutexCall::Lock);
    let follows = |&call: &Value| {
        if !shares && !reads_picked_string(call, nest, advice) {
            return false;
        }
        let moves_block = !logs_growth && Effect::of(call, defines) == Effect::Allocator { frees: true, fills: true };
        let is_followed = moves_block || advice.call_shares(call) || !strings_read(call).is_empty();
        (is_followed || locks(call)) && advice.call_count(call) > hottest.count / RARE_CALL_RATIO
    };
    let (mut guessed, mut mutexes) = (Vec::new(), Vec::new());
    for call in nest.instructions().into_iter().filter(|call| call.is_call()).filter(follows) {
        for (operand, argument) in call.arguments().into_iter().enumerate() {
            if argument.ty().is_pointer() && may_be_far(argument) && nest.defines(argument) {
                let (members, bytes, density) =
                    if locks(call) { (&mut mutexes, MUTEX_BYTES, hottest.density) } else { (&mut guessed, 1, 0.0) };
                let access = Access { instruction: call, operand, length: unit.i64(bytes), direction: Direction::Read };
                let planned = PlannedAccess { count: advice.call_count(call), density, ..hottest };
                members.push(Member { access, planned, form: Linear::of(unit, argument), offset: 0 });
            }
        }
    }
    let section = |members| Section { holds_arguments: true, ..Section::new(Kind::Shared, members) };
    [guessed, mutexes].into_iter().filter(|members| !members.is_empty()).map(section).collect()
}

/// Changes the marked instructions of a function. Says whether there were any.
pub fn translate(function: Function, defines: Defines) -> bool {
    for instruction in function.instructions().into_iter().filter(|&one| is_marked(one)) {
        if let Some(scan) =
            Scan::of(instruction).filter(|_| instruction.callee().is_some_and(|it| !defines(&it.name())))
        {
            instruction.remove_metadata(MARK);
            scan.put_off_stores();
        }
    }
    let marked: Vec<_> = function.instructions().into_iter().filter(|one| one.has_metadata(MARK)).collect();
    if marked.is_empty() {
        return false;
    }
    let (unit, room_bytes) = (function.unit(), frames::room_bytes(function));
    let is_too_large = |&one: &Value| one.is_call() && 2 * scratch_bytes(one) > room_bytes.max(2 * SECTOR_BYTES as u64);
    let (large, marked): (Vec<_>, Vec<_>) = marked.into_iter().partition(is_too_large);
    large.into_iter().filter_map(move_out).for_each(|helper| _ = translate(helper, defines));
    let records: Vec<_> = function.blocks().into_iter().flat_map(|block| records(block, defines)).collect();
    // They take room in every call of the function, which may run on a fiber's small stack.
    let record_bytes = records
        .iter()
        .map(|record| hull(record.parts.iter().map(|part| &part.1)))
        .map(|all| all.end.abs_diff(all.start));
    let bytes = record_bytes.chain(marked.iter().map(|&one| scratch_bytes(one))).max().unwrap_or(0);
    let scratch = || function.add_stack_slot(unit.int(8).array(bytes)).aligned(16).named("sector");
    let scratch = [scratch(), scratch()];
    records.iter().for_each(|record| record.translate(scratch[0]));
    for instruction in marked {
        instruction.remove_metadata(MARK);
        match &Access::of(instruction)[..] {
            _ if instruction.is_call() => translate_call(instruction, scratch, defines),
            [access] if access.is_atomic() && !instruction.is_volatile() => translate_atomic(access, scratch[0]),
            _ => {}
        }
    }
    true
}

/// Moves a marked call to a function of its own, whose frame has the copies only while the call lasts. One that may unwind
/// loses its mark instead.
fn move_out(marked: Value) -> Option<Function> {
    marked.remove_metadata(MARK);
    let caller = marked.block().filter(|_| !marked.is_terminator() && !marked.is_must_tail())?.function();
    marked.call_attribute("nounwind")?;
    let (places, arguments): (Vec<_>, Vec<_>) =
        marked.arguments().into_iter().enumerate().filter(|(_, argument)| !argument.is_constant()).unzip();
    let types: Vec<_> = arguments.iter().map(|argument| argument.ty()).collect();
    let helper = caller.unit().add_function(&format!("{}.copies", caller.name()), marked.ty().function(&types));
    helper.copy_target_from(caller);
    ["noinline", "nounwind"].into_iter().for_each(|name| helper.add_attribute(name));
    let builder = Builder::at_end(helper.add_block("entry"));
    let copy = builder.copy_bare(marked);
    places.into_iter().zip(helper.parameters()).for_each(|(place, parameter)| copy.set_operand(place, parameter));
    copy.add_flag(MARK);
    builder.ret((!copy.ty().is_void()).then_some(copy));
    helper.make_internal();
    marked.replace_uses_with(Builder::before(marked).call(helper, &arguments));
    marked.erase();
    Some(helper)
}

/// Whether a call compares ranges that get no copies on our stack. Long ones mostly differ in their first sector. And where the program
/// uses more than the sign, as `nobuiltin` says, glibc's value would depend on where that stack lies in its page.
fn is_compared_by_runtime(call: Value) -> bool {
    let is_long = |access: &Access| !access.writes() && access.bytes().is_none_or(|bytes| bytes > SECTOR_BYTES as u64);
    matches!(&Access::of(call)[..], [left, right] if is_long(left) && is_long(right))
        || Known::called_by(call) == Some(Known::Compare) && call.call_attribute("nobuiltin").is_some()
}

/// The room that a call or an atomic needs for a copy of an operand.
fn scratch_bytes(instruction: Value) -> u64 {
    let needed = |access: &Access| match access.bytes() {
        _ if access.is_atomic() => 2 * size_of::<u64>() as u64,
        Some(bytes) if access.is_narrow() => bytes,
        _ if super::copies::is_plain_intrinsic(instruction) || is_compared_by_runtime(instruction) => 0,
        _ => MAX_WIDTH as u64,
    };
    let for_strings = if Reader::of(instruction).is_none() { 0 } else { MAX_WIDTH as u64 };
    Access::of(instruction).iter().map(needed).fold(for_strings, u64::max)
}

/// Plain accesses, each with the bytes that it touches, counted from one pointer.
struct Record {
    base: Value,
    parts: Vec<(Access, Range<i64>)>,
}

fn records(block: Block, defines: Defines) -> Vec<Record> {
    let (mut records, mut is_open) = (Vec::<Record>::new(), false);
    for instruction in block.instructions() {
        let accesses = Access::of(instruction);
        let is_marked = |access: &&Access| access.is_plain() && access.is_narrow() && instruction.has_metadata(MARK);
        let Some(&access) = accesses.first().filter(is_marked) else {
            is_open &= Effect::of(instruction, defines) == Effect::None;
            continue;
        };
        let (base, start) = split_offset(block.function().unit(), access.address());
        let bytes = start..start.saturating_add_unsigned(access.bytes().unwrap_or(0));
        let joins = |record: &&mut Record| {
            let hull = hull(record.parts.iter().map(|part| &part.1).chain([&bytes]));
            is_open && record.base == base && hull.end.abs_diff(hull.start) <= SECTOR_BYTES as u64
        };
        match records.last_mut().filter(joins) {
            Some(record) => record.parts.push((access, bytes)),
            None => records.push(Record { base, parts: vec![(access, bytes)] }),
        }
        is_open = true;
    }
    records
}

/// The least range that holds them all.
fn hull<'a>(ranges: impl Iterator<Item = &'a Range<i64>>) -> Range<i64> {
    ranges.cloned().reduce(|hull, one| hull.start.min(one.start)..hull.end.max(one.end)).unwrap_or_default()
}

impl Record {
    fn translate(&self, scratch: Value) {
        let ranges = |writes: bool| self.parts.iter().filter(move |part| part.0.writes() == writes).map(|part| &part.1);
        let first = hull(self.parts.iter().map(|part| &part.1)).start;
        let (leader, leader_bytes) = &self.parts[0];
        let builder = Builder::before(leader.instruction);
        let unit = builder.unit();
        let place =
            |range: &Range<i64>| [range.start.abs_diff(first), range.end.abs_diff(range.start)].map(|n| unit.i64(n));
        let start = shift(&builder, leader.address(), first.wrapping_sub(leader_bytes.start));
        let [offset, bytes] = place(&hull(ranges(false)));
        let used = call(&builder, "farside.check_out", &[start, offset, bytes, scratch]);
        for (access, bytes) in &self.parts {
            redirect(access, shift(&builder, used, bytes.start.wrapping_sub(first)));
        }

        let mut written: Vec<_> = ranges(true).cloned().collect();
        written.sort_by_key(|range| range.start);
        written.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            earlier.end = if touches { earlier.end.max(later.end) } else { earlier.end };
            touches
        });
        let builder = Builder::after(self.parts[self.parts.len() - 1].0.instruction);
        for [offset, bytes] in written.iter().map(place) {
            call(&builder, "farside.check_in", &[start, offset, bytes, scratch, used]);
        }
    }
}

fn redirect(&Access { instruction, operand, .. }: &Access, pointer: Value) {
    instruction.set_operand(operand, pointer);
    if instruction.is_call() {
        ["align", "dereferenceable"].into_iter().for_each(|promise| instruction.remove_call_attribute(promise));
    } else if instruction.ordering() == crate::ir::Ordering::LLVMAtomicOrderingNotAtomic {
        instruction.aligned(1);
    }
    // Accesses that could never alias in the program may both be to the one copy on the stack.
    for promise in ["invariant.load", "invariant.group", "nontemporal", "tbaa", "tbaa.struct", "alias.scope", "noalias"]
    {
        instruction.remove_metadata(promise);
    }
}

fn translate_atomic(access: &Access, scratch: Value) {
    if !matches!(access.bytes(), Some(1 | 2 | 4 | 8)) {
        return;
    }
    let (instruction, address) = (access.instruction, access.address());
    let rest = instruction.block().expect("an instruction");
    if access.writes() {
        Builder::at_end(Block::split_before(instruction, "before")).jump(rest);
    }
    let used = call(&Builder::before(instruction), "farside.attempt", &[address, access.length, scratch]);
    redirect(access, used);
    if access.writes() {
        let attempt = Block::split_before(instruction.next().expect("not a terminator"), "attempt");
        let builder = Builder::at_end(attempt);
        builder.locate_at(instruction);
        let has_happened = call(&builder, "farside.commit", &[address, access.length, scratch, used]);
        builder.branch(has_happened, rest, attempt).set_branch_weights(&[2000, 1]);
    }
}

/// A function that only reads gets copies of its operands. A copy or a fill is left to the runtime, unless it is short.
fn translate_call(instruction: Value, scratch: [Value; 2], defines: Defines) {
    let (accesses, builder) = (Access::of(instruction), Builder::before(instruction));
    let unit = builder.unit();
    let callee = instruction.callee().expect("a known call");
    if !callee.is_intrinsic() && defines(&callee.name()) || instruction.is_must_tail() {
        return;
    }
    if let Some(kind) = MutexCall::of(instruction) {
        let name = if kind == MutexCall::Lock { "farside.locker" } else { "farside.unlocker" };
        let chosen = call(&builder, name, &[instruction.operand(0), callee.as_value()]);
        return instruction.set_operand(instruction.operands().len() - 1, chosen);
    }
    if is_compared_by_runtime(instruction) {
        let chosen =
            call(&builder, "farside.comparer", &[instruction.operand(0), instruction.operand(1), callee.as_value()]);
        ["memory", "nosync"].into_iter().for_each(|promise| instruction.remove_call_attribute(promise));
        return instruction.set_operand(instruction.operands().len() - 1, chosen);
    }
    if let Some(reader) = Reader::of(instruction) {
        return reader.translate(scratch);
    }
    instruction.forget_tail();
    let writes = accesses.iter().any(Access::writes);
    if writes && !super::copies::is_plain_intrinsic(instruction) {
        return;
    }
    if writes && !accesses[0].is_narrow() {
        return hand_over(instruction, &accesses);
    }
    for (access, scratch) in accesses.iter().zip(scratch).filter(|(access, _)| access.may_be_far()) {
        let (address, zero, bytes) = (access.address(), unit.i64(0), builder.to_i64(access.length));
        let read_bytes = if access.writes() { zero } else { bytes };
        let used = call(&builder, "farside.check_out", &[address, zero, read_bytes, scratch]);
        redirect(access, used);
        if access.writes() {
            call(&Builder::after(instruction), "farside.check_in", &[address, zero, bytes, scratch, used]);
        }
    }
}

/// Has the runtime make a copy or a fill, if either side starts in a line that is not mapped.
fn hand_over(intrinsic: Value, accesses: &[Access]) {
    let rest = intrinsic.block().expect("an instruction");
    let builder = Builder::at_end(Block::split_before(intrinsic, "before"));
    builder.locate_at(intrinsic);
    let [handed, direct] = ["handed", "direct"].map(|name| builder.block().add_after(name));
    let are_away = accesses.iter().map(|access| call(&builder, "farside.is_away", &[access.address()]));
    let is_away = are_away.reduce(|left, right| builder.binary(Opcode::LLVMOr, left, right));
    builder.branch(is_away.expect("it has an access"), handed, direct);
    builder.move_to_end(handed);
    let arguments = [intrinsic.operand(0), intrinsic.operand(1), builder.to_i64(intrinsic.operand(2))];
    call(&builder, if accesses.len() == 2 { "farside.copy" } else { "farside.fill" }, &arguments);
    builder.jump(rest);
    builder.move_to_end(direct);
    builder.adopt(intrinsic);
    builder.jump(rest);
}
