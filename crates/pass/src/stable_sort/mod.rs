//! Has libstdc++'s `std::stable_sort` make its merges depth first, so that only its last few levels sweep far memory.
//!
//! ```c++
//! __merge_sort_with_buffer(first, last, buffer, less) {
//!     __chunk_insertion_sort(first, last, 7, less);
//!     for (run = 7; run < last - first; run *= 4) {
//!         __merge_sort_loop(first, last, buffer, run, less);
//!         __merge_sort_loop(buffer, buffer + (last - first), first, 2 * run, less);
//!     }
//! }
//! ```
//!
//! That sweeps the whole range at each level. Its own code is given parts of the range instead, by a [`schedule`]. So each merge has the
//! same elements at the same addresses, and only the order of merges that share no byte changes. Nobody can see that order if they
//! are [confined](is_confined) to their ranges and [read no neighbour](extent), and the runtime says that the array is far and that the program handles no faults.
//!
//! Clang has optimised the template already. Either it is [a function](WholeFunction), or it has been inlined and [its three
//! calls](Calls) are left. Any other shape is left alone. The parts run as plain copies: they work in place, on pages that are local or
//! are swept.

mod extent;
mod schedule;
mod terminators;

use std::collections::HashMap;

use crate::analysis::confinement::is_confined;
use crate::analysis::known::Known;
use crate::analysis::loops::{Loop, Loops};
use crate::frames::{frozen::is_frozen, plain};
use crate::ir::{Block, Builder, Function, Opcode, Predicate, Unit, Value};
use extent::{LOOPS_OF_A_LEVEL, keeps_to_elements};
use schedule::{CHUNK_ELEMENTS, Part, Steps};

/// The symbols of the templates, up to their arguments.
const SORT_WITH_BUFFER: &str = "_ZSt24__merge_sort_with_bufferI";
const SORT_BOTH_HALVES: &str = "_ZSt22__stable_sort_adaptiveI";
const SORT_CHUNKS: &str = "_ZSt22__chunk_insertion_sortI";
const MERGE_RUNS: &str = "_ZSt17__merge_sort_loopI";
/// The first argument, if it is a pointer, or the iterator of a vector, a span or a string.
const CONTIGUOUS: [&str; 2] = ["P", "N9__gnu_cxx17__normal_iteratorIP"];

/// Reorders each of the module's stable sorts that allows it.
pub fn go_depth_first(unit: Unit) {
    let is_tuned = |&one: &Function| !one.is_imported() && !is_frozen(one) && !plain::is_copy(one);
    for function in unit.definitions().into_iter().filter(is_tuned) {
        let name = function.name();
        let is_instance =
            |template: &str| CONTIGUOUS.iter().any(|first| name.starts_with(&format!("{template}{first}")));
        terminators::terminate_copies(function);
        if is_instance(SORT_WITH_BUFFER) {
            if let Some((_, width)) = element_count(function)
                && let Some(steps) = WholeFunction::split(function, width)
            {
                steps.replace(function, width);
            }
        } else if is_instance(SORT_BOTH_HALVES)
            && let Some((_, width)) = element_count(function)
        {
            while let Some(calls) = Calls::find(function, width) {
                calls.replace(width);
            }
        }
    }
}

/// The value `last - first` of a function that takes those and a buffer first, and the bytes by which it divides.
fn element_count(function: Function) -> Option<(Value, u64)> {
    let [first, last, _] =
        *function.parameters().first_chunk().filter(|all| all.iter().all(|it| it.ty().is_pointer()))?;
    let is_address = |value: Value, of| value.opcode() == Some(Opcode::LLVMPtrToInt) && value.operand(0) == of;
    let is_bytes = |value: Value| {
        value.opcode() == Some(Opcode::LLVMSub)
            && is_address(value.operand(0), last)
            && is_address(value.operand(1), first)
    };
    let width = |count: Value| {
        let right = || u64::try_from(count.operand(1).as_int().filter(|_| is_bytes(count.operand(0)))?).ok();
        match count.opcode()? {
            Opcode::LLVMAShr => Some(1 << right()?),
            Opcode::LLVMSDiv => right(),
            _ => None,
        }
    };
    only(function.instructions().into_iter().filter_map(|count| Some((count, width(count)?))))
}

fn only<T>(mut all: impl Iterator<Item = T>) -> Option<T> {
    all.next().filter(|_| all.next().is_none())
}

/// The length of the runs, and its next value, if this is the loop over the levels.
fn run_of(levels: &Loop) -> Option<(Value, Value)> {
    let ([run], latch) = (levels.header.phis().try_into().ok()?, levels.latch()?);
    let next = Value::incoming_from(run, latch)?;
    let starts_at_chunk = |(value, from): (Value, Block)| from == latch || value == run.ty().constant(CHUNK_ELEMENTS);
    let quadruples = next.opcode() == Some(Opcode::LLVMShl) && next.operands() == [run, run.ty().constant(2)];
    (run.ty().int_bits() == Some(64) && quadruples && run.incoming().into_iter().all(starts_at_chunk))
        .then_some((run, next))
}

/// Makes a new function a plain copy, and gives it such copies of all that it calls. It does not recurse.
fn make_plain(function: Function) -> Function {
    for call in function.instructions() {
        if let Some(callee) = call.callee().filter(|callee| callee.is_defined()) {
            call.set_operand(call.operand_count() - 1, make_plain(callee.copy("sort")).as_value());
        }
    }
    plain::keep_part_plain(function);
    function
}

/// Two copies of `__merge_sort_with_buffer`: one ends before the loop over the levels, and one is only the body of that.
struct WholeFunction {
    chunks: Function,
    /// It also takes the length of the runs.
    level: Function,
}

impl WholeFunction {
    fn split(function: Function, width: u64) -> Option<Self> {
        let merges = Self::levels(function, &Loops::new(function))?.instructions();
        if !is_confined(function, &function.parameters()[..3])
            || !keeps_to_elements(function, &merges, 1 + LOOPS_OF_A_LEVEL, width)
        {
            return None;
        }
        let unit = function.unit();
        let (chunks, level) = (function.copy("chunks"), function.copy_with_more("level", &[unit.int(64)]));

        let loops = Loops::new(chunks);
        let body = Self::levels(chunks, &loops).expect("it is a copy");
        Self::run_once(body, unit.i64(CHUNK_ELEMENTS));
        Builder::at_end(Block::split_before(body.header.first_insertion_point(), "chunked")).ret(None);

        level.separate_variables();
        let loops = Loops::new(level);
        let body = Self::levels(level, &loops).expect("it is a copy");
        Self::run_once(body, *level.parameters().last().expect("it has been added"));
        let (jump, mut copies) = (level.entry().terminator(), HashMap::new());
        for user in body.instructions() {
            for (place, used) in user.operands().into_iter().enumerate().filter(|&(_, used)| !body.defines(used)) {
                user.set_operand(place, compute_again(&Builder::before(jump), used, &mut copies));
            }
        }
        jump.set_successor(0, body.header);
        Some(Self { chunks: make_plain(chunks), level: make_plain(level) })
    }

    /// The loop over the levels, if nothing follows it, and it needs nothing of the code before it but arithmetic on the parameters.
    fn levels(function: Function, loops: &Loops) -> Option<&Loop> {
        let (levels, (_, next)) = only(loops.outermost().filter_map(|found| Some((found, run_of(found)?))))?;
        let (latch, (count, _)) = (levels.latch()?, element_count(function)?);
        let test = latch.terminator().condition()?;
        let goes_on_to_count = test.predicate() == Some(Predicate::LLVMIntSLT)
            && test.operands() == [next, count]
            && latch.successors()[0] == levels.header;
        let stays = |block: &Block| *block == latch || block.successors().into_iter().all(|to| levels.contains(to));
        let is_idle =
            |one: Value| one.opcode() == Some(Opcode::LLVMRet) || Known::called_by(one) == Some(Known::Marker);
        let is_last = levels.exits().into_iter().flat_map(Block::instructions).all(is_idle);
        let is_at_hand = |used: Value| match used.variable_bytes() {
            Some(_) => used.users().into_iter().all(|user| levels.defines(user)),
            None => levels.defines(used) || is_arithmetic(used),
        };
        let stands_alone = levels.instructions().into_iter().flat_map(Value::operands).all(is_at_hand);
        (goes_on_to_count && levels.blocks.iter().all(stays) && is_last && stands_alone).then_some(levels)
    }

    /// Has the loop merge only runs of this length, and then return.
    fn run_once(levels: &Loop, length: Value) {
        let ((run, _), latch) = run_of(levels).zip(levels.latch()).expect("it is the loop over the levels");
        run.replace_uses_with(length);
        run.erase();
        latch.terminator().erase();
        Builder::at_end(latch).ret(None);
    }

    fn replace(&self, function: Function, width: u64) {
        function.separate_variables();
        function.entry().terminator().erase();
        let builder = Builder::at_end(function.entry());
        // A call in a function with debug information must have a line.
        if let Some(located) = function.instructions().into_iter().find(|one| !one.source_frames().is_empty()) {
            builder.locate_at(located);
        }
        schedule::emit(&builder, self, *function.parameters().first_chunk().expect("it takes a range"), width);
        builder.ret(None);
        function.forget_promises();
    }
}

impl Steps for WholeFunction {
    fn sort_chunks(&self, builder: &Builder, part: &Part) {
        set_arguments(builder.pass_on(self.chunks), &[part.first, part.last, part.buffer]);
    }

    fn merge_twice(&self, builder: &Builder, part: &Part, run: Value) {
        set_arguments(builder.pass_on_with_more(self.level, &[run]), &[part.first, part.last, part.buffer]);
    }
}

fn set_arguments(call: Value, first_ones: &[Value]) {
    for (place, &argument) in first_ones.iter().enumerate() {
        call.set_operand(place, argument);
    }
}

/// Whether a value can be computed from constants and parameters alone.
fn is_arithmetic(value: Value) -> bool {
    use Opcode::*;
    !value.is_instruction()
        || matches!(
            value.opcode(),
            Some(LLVMPtrToInt | LLVMGetElementPtr | LLVMAdd | LLVMSub | LLVMMul | LLVMSDiv | LLVMShl | LLVMAShr)
                | Some(
                    LLVMLShr | LLVMAnd | LLVMOr | LLVMXor | LLVMICmp | LLVMTrunc | LLVMZExt | LLVMSExt | LLVMBitCast
                )
        ) && value.operands().into_iter().all(is_arithmetic)
}

/// Repeats such [arithmetic](is_arithmetic) at the builder. A variable is itself.
fn compute_again(builder: &Builder, value: Value, copies: &mut HashMap<Value, Value>) -> Value {
    if !value.is_instruction() || value.variable_bytes().is_some() {
        return value;
    }
    if let Some(&copy) = copies.get(&value) {
        return copy;
    }
    let operands: Vec<_> = value.operands().into_iter().map(|used| compute_again(builder, used, copies)).collect();
    let copy = builder.copy(value);
    set_arguments(copy, &operands);
    copies.insert(value, copy);
    copy
}

/// The calls that are left of an inlined `__merge_sort_with_buffer`.
struct Calls {
    chunks: Value,
    /// Each takes the start and the end of its source, its destination, and the length of the runs.
    to_buffer: Value,
    to_array: Value,
}

impl Calls {
    fn find(function: Function, width: u64) -> Option<Self> {
        let loops = Loops::new(function);
        loops.outermost().find_map(|levels| Self::of(&loops, levels).filter(|calls| calls.keep_to_elements(width)))
    }

    fn of(loops: &Loops, levels: &Loop) -> Option<Self> {
        let is_call_of = |template, call: Value| call.callee().is_some_and(|it| it.name().starts_with(template));
        let (run, _) = run_of(levels)?;
        let effects: Vec<_> = levels.instructions().into_iter().filter(|one| one.is_call() || one.is_store()).collect();
        let [to_buffer, to_array] = effects.try_into().ok()?;
        let merges = |call: Value| is_call_of(MERGE_RUNS, call) && call.arguments().len() >= 4;
        if !merges(to_buffer) || !merges(to_array) || to_buffer.operand(3) != run {
            return None;
        }
        let [first, last, buffer] = *to_buffer.arguments().first_chunk()?;
        let earlier = loops.cfg.blocks().iter().filter(|&&block| loops.cfg.dominates(block, levels.header));
        let is_chunks = |&call: &Value| is_call_of(SORT_CHUNKS, call) && call.arguments().starts_with(&[first, last]);
        let chunks = only(earlier.flat_map(|block| block.instructions()).filter(is_chunks))?;

        // The comparator's state follows the other arguments, and must be at hand where the chunks are sorted.
        let is_fit = |call: Value, ranges: usize, others: usize| {
            let callee = call.callee().expect("a direct call");
            call.opcode() == Some(Opcode::LLVMCall)
                && call.arguments()[others..].iter().all(|state| !state.is_instruction())
                && is_confined(callee, &callee.parameters()[..ranges])
        };
        let comes_back = buffer.is_argument() && [to_array.operand(0), to_array.operand(2)] == [buffer, first];
        (comes_back && is_fit(chunks, 2, 2) && is_fit(to_buffer, 3, 4) && is_fit(to_array, 3, 4)).then_some(Self {
            chunks,
            to_buffer,
            to_array,
        })
    }

    fn keep_to_elements(&self, width: u64) -> bool {
        let merges = [self.to_buffer, self.to_array].map(|call| call.callee().expect("a direct call"));
        merges.into_iter().all(|merge| keeps_to_elements(merge, &merge.instructions(), LOOPS_OF_A_LEVEL, width))
    }

    /// The loop over the levels is left empty.
    fn replace(self, width: u64) {
        let calls = [self.chunks, self.to_buffer, self.to_array];
        for call in calls {
            let copy = make_plain(call.callee().expect("a direct call").copy("sort"));
            call.set_operand(call.operand_count() - 1, copy.as_value());
        }
        let rest = self.chunks.block().expect("an instruction");
        let builder = Builder::at_end(Block::split_before(self.chunks, "unsorted"));
        builder.locate_at(self.chunks);
        schedule::emit(&builder, &self, *self.to_buffer.arguments().first_chunk().expect("it takes a range"), width);
        builder.jump(rest);
        calls.into_iter().for_each(Value::erase);
        rest.function().forget_promises();
    }
}

impl Steps for Calls {
    fn sort_chunks(&self, builder: &Builder, part: &Part) {
        set_arguments(builder.copy(self.chunks), &[part.first, part.last]);
    }

    fn merge_twice(&self, builder: &Builder, part: &Part, run: Value) {
        set_arguments(builder.copy(self.to_buffer), &[part.first, part.last, part.buffer, run]);
        let longer_run = builder.binary(Opcode::LLVMAdd, run, run);
        set_arguments(builder.copy(self.to_array), &[part.buffer, part.buffer_last, part.first, longer_run]);
    }
}
