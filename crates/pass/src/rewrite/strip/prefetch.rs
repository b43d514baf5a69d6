//! Processor prefetches for `a[f(b[i])]` where `a` is pinned.
//!
//! Within a strip, the next few hundred values of `b` are known to be in its view. Computing the address once more
//! from one of those takes two or three instructions, where a runahead slice takes twenty.
//!
//! A view in place says nothing of what is readable. So there the copy reads ahead only within the page that it is in.

use super::Quick;
use crate::analysis::address::DEPTH_LIMIT;
use crate::analysis::{access::Access, induction};
use crate::ir::{Builder, Opcode, Value};
use crate::rewrite::fast_paths::call;
use farside_abi::Kind;

/// How far ahead to prefetch, in instructions of the loop. A processor runs some 500 ahead by itself, and a miss of its caches and
/// its TLB lasts for a few thousand (journal/sections-prefetch-distance.md).
const AHEAD_INSTRUCTIONS: usize = 4096;
/// The fewest iterations ahead, however short the views or long the loop.
const FEWEST_AHEAD: u64 = 48;

/// Adds the prefetches to the copy. Returns how many iterations ahead they read, which is worked out at the strip's `start`, and
/// whether every random access has one.
pub fn insert(quick: &Quick, start: &Builder) -> (Value, bool) {
    let layout = quick.nest.layout;
    let (mut seen, mut covers_all, mut ahead) = (Vec::new(), true, None);
    for &(fast_path, index) in quick.checks {
        let (address, is_random) =
            (fast_path.operand(1), layout.sections[layout.checks[index].section].wants_runahead());
        if is_random && !seen.contains(&address) && depends_on_tracks(quick, address, DEPTH_LIMIT) == Some(true) {
            let builder = Builder::before(quick.twin(fast_path));
            let ahead = *ahead.get_or_insert_with(|| distance(quick, start));
            call(&builder, "farside.prefetch", &[later(quick, &builder, address, ahead)]);
            seen.push(address);
        }
        covers_all &= !is_random || seen.contains(&address);
    }
    ahead.map_or((start.unit().i64(0), false), |ahead| (ahead, covers_all))
}

/// How many iterations ahead a strip prefetches.
fn distance(quick: &Quick, start: &Builder) -> Value {
    let wanted = start.unit().i64((AHEAD_INSTRUCTIONS / quick.inner.instructions().len()) as u64);
    let reaches = quick.checks.iter().filter_map(|(_, index)| quick.tracks.get(index)?.reach(start));
    let least = reaches.fold(wanted, |least, reach| call(start, "farside.least", &[least, reach]));
    call(start, "farside.greatest", &[least, start.unit().i64(FEWEST_AHEAD)])
}

/// The check whose track a load follows, and the load's distance from it.
fn tracked(quick: &Quick, load: Value) -> Option<(usize, u32)> {
    let place = quick.nest.layout.place(Access::of(load).first().filter(|access| access.is_plain())?)?;
    quick.tracks.get(&place.0).is_some_and(|track| track.kind != Kind::Guard).then_some(place)
}

/// Whether a value depends on a load that follows a track; none if it cannot be computed ahead of time.
fn depends_on_tracks(quick: &Quick, value: Value, depth: u32) -> Option<bool> {
    use Opcode::*;
    match value.opcode() {
        _ if tracked(quick, value).is_some() => Some(true),
        _ if induction::is_invariant(quick.inner, value) => Some(false),
        Some(LLVMAdd | LLVMSub | LLVMMul | LLVMShl | LLVMLShr | LLVMAShr | LLVMAnd | LLVMOr | LLVMXor)
        | Some(LLVMZExt | LLVMSExt | LLVMTrunc | LLVMFreeze | LLVMGetElementPtr | LLVMICmp | LLVMSelect) => {
            let depth = depth.checked_sub(1)?;
            let mut operands = value.operands().into_iter();
            operands.try_fold(false, |any, operand| Some(any | depends_on_tracks(quick, operand, depth)?))
        }
        _ => None,
    }
}

/// What a value will be, `ahead` iterations on. It may be poison.
fn later(quick: &Quick, builder: &Builder, value: Value, ahead: Value) -> Value {
    if let Some((check, distance)) = tracked(quick, value) {
        let bytes = builder.unit().i64(builder.unit().store_bytes(value.ty()));
        let address = quick.tracks[&check].later(builder, quick.done, ahead, distance, bytes);
        return builder.load(value.ty(), address).aligned(1);
    }
    if induction::is_invariant(quick.inner, value) {
        return quick.twin(value);
    }
    let operands: Vec<_> = value.operands().into_iter().map(|operand| later(quick, builder, operand, ahead)).collect();
    let copy = builder.copy(value);
    operands.into_iter().enumerate().for_each(|(index, operand)| copy.set_operand(index, operand));
    copy
}
