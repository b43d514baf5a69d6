//! Processor prefetches for `a[f(b[i])]` where `a` is pinned.
//!
//! Computing the address once more, from a later value of `b`, takes a few instructions, where a runahead slice takes twenty.
//! A [strip](super::prefetch) knows that its later values are in view. A loop that has none, such as one over a local batch, reads
//! ahead only within the page that it has just read. What it finds there feeds nothing but a prefetch.

use super::Checked;
use crate::analysis::address::{DEPTH_LIMIT, Linear, may_be_far};
use crate::analysis::{access::Access, induction, loops::Loop};
use crate::ir::{Builder, Function, Opcode, Value};
use crate::rewrite::{fast_paths::call, shared};
use farside_abi::{Kind, PAGE_BYTES};

/// The fewest iterations ahead, however short the views or long the loop.
pub const MIN_AHEAD: u64 = 48;

/// Whether a value depends on a load that `is_swept`; none if it cannot be computed ahead of time.
pub fn follows_sweeps(inner: &Loop, value: Value, is_swept: &dyn Fn(Value) -> bool, depth: u32) -> Option<bool> {
    use Opcode::*;
    match value.opcode() {
        _ if is_swept(value) => Some(true),
        _ if induction::is_invariant(inner, value) => Some(false),
        Some(LLVMAdd | LLVMSub | LLVMMul | LLVMShl | LLVMLShr | LLVMAShr | LLVMAnd | LLVMOr | LLVMXor)
        | Some(LLVMZExt | LLVMSExt | LLVMTrunc | LLVMFreeze | LLVMGetElementPtr | LLVMICmp | LLVMSelect) => {
            let depth = depth.checked_sub(1)?;
            let mut operands = value.operands().into_iter();
            operands.try_fold(false, |any, operand| Some(any | follows_sweeps(inner, operand, is_swept, depth)?))
        }
        _ => None,
    }
}

/// Computes such a value again, from what `input` gives for its loads and its invariants. It may be poison.
pub fn recompute(builder: &Builder, value: Value, input: &dyn Fn(Value) -> Option<Value>) -> Value {
    input(value).unwrap_or_else(|| {
        let operands: Vec<_> = value.operands().into_iter().map(|one| recompute(builder, one, input)).collect();
        let copy = builder.copy(value);
        operands.into_iter().enumerate().for_each(|(index, operand)| copy.set_operand(index, operand));
        copy
    })
}

/// Gives a loop without strips a prefetch for every random access, or else for none. Says which.
pub fn prefetch_without_strips(nest: &Checked, inner: &Loop) -> bool {
    let is_random = |index: usize| nest.layout.sections[nest.layout.checks[index].section].wants_runahead();
    let mut random: Vec<Value> = Vec::new();
    for call in inner.instructions().into_iter().filter(|one| one.is_call()) {
        match nest.calls.get(&call) {
            Some(&index) if !is_random(index) => {}
            // Where a buffer may serve the access, the prefetch would often be wasted.
            Some(&index) if !matches!(nest.kind(index), Kind::Shared | Kind::Tile) => return false,
            Some(_) if random.iter().all(|seen| seen.operand(1) != call.operand(1)) => random.push(call),
            // The slice may know what a callee will touch.
            None if !call.callee().is_some_and(Function::is_intrinsic) => return false,
            _ => {}
        }
    }
    let is_swept = |value| Sweep::of(nest, inner, value).is_some();
    let is_foreseen = |call: &Value| {
        call.block().is_some_and(|block| nest.loops.runs_every_iteration(inner, block))
            && follows_sweeps(inner, call.operand(1), &is_swept, DEPTH_LIMIT) == Some(true)
    };
    if random.is_empty() || !random.iter().all(is_foreseen) {
        return false;
    }
    let input = |value| match Sweep::of(nest, inner, value) {
        Some(sweep) => Some(sweep.load_later(nest, value)),
        None => induction::is_invariant(inner, value).then_some(value),
    };
    for check in random {
        let builder = Builder::before(check);
        call(&builder, "farside.prefetch", &[recompute(&builder, check.operand(1), &input)]);
    }
    true
}

/// How a load steps through memory.
struct Sweep {
    stride: i64,
    /// Its check, if that packs fields closer together.
    fields: Option<usize>,
}

impl Sweep {
    fn of(nest: &Checked, inner: &Loop, load: Value) -> Option<Self> {
        // A load through sectors does not show that its page is mapped.
        let is_direct = load.is_load() && inner.defines(load) && !shared::is_marked(load);
        let access = is_direct.then(|| Access::of(load))?.into_iter().find(Access::is_plain)?;
        let index = nest.layout.place(&access).map(|(index, _)| index);
        let check =
            inner.instructions().into_iter().find(|one| index.is_some() && nest.calls.get(one) == index.as_ref());
        let address = check.map_or(access.address(), |check| check.operand(1));
        let unit = inner.header.function().unit();
        let stride = induction::stride(unit, inner, &Linear::of(unit, address))?;
        let kind = index.map_or(Kind::Guard, |index| nest.kind(index));
        // The first iterations of each page go without, as do those of each run if the next need not go on from there.
        let is_long = |iterations: u64| iterations >= 4 * MIN_AHEAD;
        let suits = is_long((PAGE_BYTES as u64).checked_div(stride.unsigned_abs())?)
            && (matches!(kind, Kind::Stream | Kind::Fields) || is_long(nest.advice.runs(inner).trip_count()))
            && matches!(kind, Kind::Guard | Kind::Tile | Kind::Stream | Kind::Fields)
            && may_be_far(address);
        suits.then_some(Self { stride, fields: index.filter(|_| kind == Kind::Fields) })
    }

    /// Loads a later iteration's value, before any call can take the page away.
    fn load_later(&self, nest: &Checked, load: Value) -> Value {
        let builder = Builder::after(load);
        let (unit, now) = (builder.unit(), load.operand(0));
        let steps = |bytes: i64| unit.i64(MIN_AHEAD.wrapping_mul(bytes.cast_unsigned()));
        let distance = self.fields.map_or(steps(self.stride), |index| {
            let pitch = call(&builder, "farside.pitch", &[nest.frame.slot(&builder, index)]);
            builder.binary(Opcode::LLVMMul, pitch, steps(self.stride.signum()))
        });
        let arguments = [now, builder.offset(now, distance), unit.i64(unit.store_bytes(load.ty())), unit.int(1).zero()];
        builder.load(load.ty(), call(&builder, "farside.readable_ahead", &arguments)).aligned(1)
    }
}
