//! Checks that a strip makes once: where a strided access starts, and for how long it stays in its view.

use super::Checked;
use crate::analysis::{address::Linear, induction, loops::Loop};
use crate::ir::{Builder, Opcode, Predicate, Value};
use crate::rewrite::fast_paths::{call, shift};
use farside_abi::Kind;

/// An access that runs in fewer than one in this many iterations might find its view empty, and so would keep
/// strips from starting.
const UNUSUAL_RATIO: u64 = 4;
/// The words of an access's slot that the real loop reads: its view, and what goes with that. The rest is the slice's.
const VIEW_WORDS: u64 = 8;

/// An address that moves by exactly `stride` in each iteration, for as long as its steady parts do not change.
pub struct Motion {
    /// Without those parts.
    form: Linear,
    /// What the loop computes afresh each time, but is not expected to change: mostly an array's base, which it reloads
    /// because a store might have changed it. Each has its scale.
    steady: Vec<(Value, i64)>,
    pub stride: i64,
}

/// How the address of a check moves, if the check can be made for a whole strip. `fast_path` is its call.
pub fn motion(nest: &Checked, inner: &Loop, fast_path: Value, index: usize) -> Option<Motion> {
    let check = &nest.layout.checks[index];
    let section = &nest.layout.sections[check.section];
    let count = nest.advice.planned(&check.parts[0].0).map_or(0, |planned| planned.count);
    let is_certain = nest.loops.runs_every_iteration(inner, fast_path.block()?);
    let is_usual = is_certain || count >= nest.advice.runs(inner).iterations / UNUSUAL_RATIO;
    let unit = inner.header.function().unit();
    let mut form = Linear::exactly(unit, fast_path.operand(1));
    let is_steady = |part: Value| {
        let is_word = part.ty().is_pointer() || part.ty().int_bits() == Some(64);
        is_word && inner.defines(part) && induction::is_invariant(inner, part)
    };
    let steady = form.parts().filter(|&(part, _)| is_steady(part)).collect();
    form.root.take_if(|root| is_steady(*root));
    form.terms.retain(|&(term, _)| !is_steady(term));
    let stride = induction::exact_stride(unit, inner, &form)?;
    let fits = match section.kind {
        Kind::Guard | Kind::Tile | Kind::Shared | Kind::Stream => true,
        Kind::Fields => stride == i64::from(section.stride),
        // The entry is moved on when the strip ends, so it must be plain how many appends there were by then.
        Kind::Combining => stride == i64::from(check.width) && is_certain,
        Kind::Gather | Kind::Scatter | Kind::Growth | Kind::Partition | Kind::ListRanking => false,
    };
    (is_usual && fits).then_some(Motion { form, steady, stride })
}

/// The value of a form in the current iteration, as an integer.
pub fn evaluate(builder: &Builder, form: &Linear) -> Value {
    let constant = |number: i64| builder.unit().i64(number.cast_unsigned());
    let term = |(value, scale)| builder.binary(Opcode::LLVMMul, builder.to_i64(value), constant(scale));
    builder.freeze(
        form.parts().map(term).fold(constant(form.constant), |sum, term| builder.binary(Opcode::LLVMAdd, sum, term)),
    )
}

/// A copy of the real loop's half of a slot, which the optimiser keeps in registers. It could not hoist the slot's
/// own loads past the loop's stores, and behind stores that miss the processor's cache such loads are slow.
pub fn copy_view(start: &Builder, slot: Value) -> Value {
    let unit = start.unit();
    let copy = start.block().function().add_stack_slot(unit.int(64).array(VIEW_WORDS));
    for offset in (0..VIEW_WORDS).map(|word| unit.i64(8 * word)) {
        start.store(start.load(unit.int(64), start.offset(slot, offset)), start.offset(copy, offset));
    }
    copy
}

/// Whether a call of a fast path would do without the runtime, and, for a gather, stay in place.
pub fn hits(builder: &Builder, kind: Kind, slot: Value, fast_path: Value) -> Value {
    let arguments = [&[slot], &fast_path.arguments()[1..]].concat();
    match kind {
        Kind::Fields => call(builder, "farside.in_rows", &arguments[..4]),
        Kind::Combining => call(builder, "farside.is_next", &arguments),
        Kind::Partition => call(builder, "farside.is_next_of", &arguments),
        Kind::Scatter => call(builder, "farside.may_scatter", &arguments),
        _ => {
            let inside = call(builder, "farside.in_view", &arguments[..2]);
            exemption(builder, kind, fast_path).map_or(inside, |exempt| builder.select(exempt, exempt, inside))
        }
    }
}

/// What such a call then does. The result is an instruction, so that it can be shared like any other of the copy.
pub fn after_hit(builder: &Builder, kind: Kind, slot: Value, fast_path: Value) -> Value {
    let address = fast_path.operand(1);
    match kind {
        Kind::Stream => call(builder, "farside.buffered", &[slot, address]),
        Kind::Combining => call(builder, "farside.append_next", &[slot, address, fast_path.operand(2)]),
        Kind::Partition => {
            call(builder, "farside.append_next_of", &[slot, address, fast_path.operand(2), fast_path.operand(3)])
        }
        Kind::Scatter => call(builder, "farside.scatter_next", &[slot, address, fast_path.operand(2)]),
        _ => builder.freeze(address),
    }
}

/// For a guard of a fixed address, whether that is far.
pub fn needed_only_if(kind: Kind, fast_path: Value) -> Option<Value> {
    fast_path.arguments().get(3).copied().filter(|_| kind == Kind::Guard)
}

/// Whether a guard of a fixed address need not be made at all.
fn exemption(builder: &Builder, kind: Kind, fast_path: Value) -> Option<Value> {
    let far = needed_only_if(kind, fast_path)?;
    Some(builder.binary(Opcode::LLVMXor, far, far.ty().constant(1)))
}

/// The values that steady parts and addresses last had in the checked loop, each in a stack slot.
#[derive(Default)]
pub struct LastSeen(Vec<(Value, Value, Value)>);

impl LastSeen {
    pub fn value(&mut self, start: &Builder, part: Value) -> Value {
        if let Some(&(_, _, value)) = self.0.iter().find(|seen| seen.0 == part) {
            return value;
        }
        let slot = start.block().function().add_stack_slot(part.ty());
        Builder::after(slot).store(part.ty().zero(), slot);
        let value = start.freeze(start.load(part.ty(), slot));
        self.0.push((part, slot, value));
        value
    }

    /// Makes the checked loop fill the slots, at each check whose track has those parts, or that has such an address.
    pub fn record(&self, fast_path: Value, track: Option<&Track>) {
        let has = |part| {
            track.map_or(part == fast_path.operand(1), |track| track.steady.iter().any(|steady| steady.0 == part))
        };
        for &(part, slot, _) in self.0.iter().filter(|seen| has(seen.0)) {
            Builder::after(fast_path).store(part, slot);
        }
    }
}

/// The places of one access over a strip.
pub struct Track {
    pub kind: Kind,
    slot: Value,
    /// How much of its view's span an iteration takes.
    step: u64,
    /// Where its bytes are in the first iteration, and how far they move in each.
    first: Value,
    pitch: Value,
    /// For a field that is stored: where its first dirty mark is, and how far the marks move in each iteration.
    marks: Option<(Value, Value)>,
    /// For appends: their entry in the table, their first address, and whether they are made in place instead.
    cursor: Option<(Value, Value, Value)>,
    /// The iterations for which it stays in its view.
    inside: Value,
    /// Whether its view is of a buffer, all of which may be read.
    is_buffered: Value,
    /// The steady parts of its address, each with the value that the strip relies on.
    pub steady: Vec<(Value, Value)>,
}

impl Track {
    /// Reads the view at the start of a strip. Steady parts are expected to be as the checked loop `last_saw` them.
    pub fn new(builder: &Builder, nest: &Checked, fast_path: Value, motion: &Motion, last_saw: &mut LastSeen) -> Self {
        let index = nest.calls[&fast_path];
        let steady: Vec<_> = motion.steady.iter().map(|&(part, _)| (part, last_saw.value(builder, part))).collect();
        let mut form = motion.form.clone();
        form.terms.extend(steady.iter().zip(&motion.steady).map(|(&(_, seen), &(_, scale))| (seen, scale)));
        let (unit, check) = (builder.unit(), &nest.layout.checks[index]);
        let kind = nest.layout.sections[check.section].kind;
        let slot = nest.frame.slot(builder, index);
        let address = builder.cast(Opcode::LLVMIntToPtr, evaluate(builder, &form), unit.pointer());
        let stride = unit.i64(motion.stride.cast_unsigned());
        let is_buffered = |first| builder.compare(Predicate::LLVMIntNE, first, address);
        if kind == Kind::Fields {
            let direction = unit.i64(motion.stride.signum().cast_unsigned());
            let row = call(builder, "farside.row", &[slot, address, fast_path.operand(2), fast_path.operand(3)]);
            let first = call(builder, "farside.cell", &[slot, row]);
            return Self {
                kind,
                slot,
                step: 1,
                first,
                pitch: builder.binary(Opcode::LLVMMul, call(builder, "farside.pitch", &[slot]), direction),
                marks: check.stores.then(|| (call(builder, "farside.mark", &[slot, row]), direction)),
                cursor: None,
                inside: call(builder, "farside.rows_inside", &[slot, row, direction]),
                is_buffered: is_buffered(first),
                steady,
            };
        }
        let step = motion.stride.unsigned_abs();
        let inside = call(builder, "farside.steps_inside", &[slot, address, stride]);
        if kind == Kind::Combining {
            let in_place = call(builder, "farside.in_view", &[slot, address]);
            let entry = call(builder, "farside.cursor", &[slot, address, stride]);
            let buffered = call(builder, "farside.appends_inside", &[slot, entry, address, stride]);
            let first = builder.select(in_place, address, call(builder, "farside.appended", &[entry, address]));
            let (inside, cursor) = (builder.select(in_place, inside, buffered), Some((entry, address, in_place)));
            return Self {
                kind,
                slot,
                step,
                first,
                pitch: stride,
                marks: None,
                cursor,
                inside,
                is_buffered: is_buffered(first),
                steady,
            };
        }
        let inside = exemption(builder, kind, fast_path)
            .map_or(inside, |exempt| builder.select(exempt, unit.i64(u64::MAX), inside));
        let first = if kind == Kind::Stream { call(builder, "farside.buffered", &[slot, address]) } else { address };
        Self {
            kind,
            slot,
            step,
            first,
            pitch: stride,
            marks: None,
            cursor: None,
            inside,
            is_buffered: is_buffered(first),
            steady,
        }
    }

    fn is_read_ahead(&self) -> bool {
        !matches!(self.kind, Kind::Guard | Kind::Combining)
    }

    /// How many iterations it is worth reading ahead. A view's first and last so many run slowly, so they must be a small part of
    /// it. In place there are none to spare, since reading ahead stops at each page's end.
    pub fn reach(&self, builder: &Builder) -> Option<Value> {
        let arguments = [self.slot, builder.unit().i64(self.step.next_power_of_two()), self.is_buffered];
        (self.is_read_ahead() && self.step > 0).then(|| call(builder, "farside.reach", &arguments))
    }

    /// The longest strip that leaves room to read `margin` iterations ahead.
    pub fn iterations(&self, builder: &Builder, margin: Value) -> Value {
        let margin = if self.is_read_ahead() { margin } else { builder.unit().i64(0) };
        call(builder, "farside.less", &[self.inside, margin])
    }

    /// Does what the fast path would in iteration `done`, and returns the pointer that a buffered access must use.
    pub fn access(&self, builder: &Builder, done: Value) -> Value {
        if let Some((first, direction)) = self.marks {
            builder.store(builder.unit().int(8).constant(u64::MAX), step(builder, first, direction, done));
        }
        step(builder, self.first, self.pitch, done)
    }

    /// Tells a cursor how many `appends` the strip has made.
    pub fn finish(&self, builder: &Builder, appends: impl FnOnce() -> Value) {
        if let Some((entry, address, in_place)) = self.cursor {
            call(builder, "farside.advance", &[entry, step(builder, address, self.pitch, appends()), in_place]);
        }
    }

    /// Where a load of `bytes` at `distance` into the access will be, `ahead` iterations after iteration `done`. That
    /// iteration may never come, so in place it must be in the page that this one has just read, or else stay where it is.
    pub fn later(&self, builder: &Builder, done: Value, ahead: Value, distance: u32, bytes: Value) -> Value {
        let now = shift(builder, step(builder, self.first, self.pitch, done), distance.into());
        let later = step(builder, now, self.pitch, ahead);
        call(builder, "farside.readable_ahead", &[now, later, bytes, self.is_buffered])
    }
}

fn step(builder: &Builder, first: Value, pitch: Value, steps: Value) -> Value {
    builder.offset(first, builder.binary(Opcode::LLVMMul, pitch, steps))
}
