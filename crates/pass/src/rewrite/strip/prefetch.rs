//! Processor prefetches for `a[f(b[i])]` where `a` is pinned.
//!
//! Within a strip, the next few dozen values of `b` are known to be in its view. Computing the address once more
//! from one of those takes two or three instructions, where a runahead slice takes twenty.
//!
//! A view in place says nothing of what is readable. So there the copy reads ahead only within the page that it is in.

use super::Quick;
use crate::analysis::address::DEPTH_LIMIT;
use crate::analysis::{access::Access, induction};
use crate::ir::{Builder, Opcode, Value};
use crate::rewrite::fast_paths::call;
use farside_abi::Kind;

/// Enough iterations of a tight loop to cover a miss to main memory.
const AHEAD: u64 = 48;

/// Adds the prefetches to the copy. Returns how many iterations ahead they read, and whether every random access has one.
pub fn insert(quick: &Quick) -> (u64, bool) {
    let layout = quick.nest.layout;
    let (mut seen, mut covers_all) = (Vec::new(), true);
    for &(fast_path, index) in quick.checks {
        let (address, is_random) =
            (fast_path.operand(1), layout.sections[layout.checks[index].section].wants_runahead());
        if is_random && !seen.contains(&address) && depends_on_tracks(quick, address, DEPTH_LIMIT) == Some(true) {
            let builder = Builder::before(quick.twin(fast_path));
            call(&builder, "farside.prefetch", &[later(quick, &builder, address)]);
            seen.push(address);
        }
        covers_all &= !is_random || seen.contains(&address);
    }
    if seen.is_empty() { (0, false) } else { (AHEAD, covers_all) }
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

/// What a value will be, [`AHEAD`] iterations on. It may be poison.
fn later(quick: &Quick, builder: &Builder, value: Value) -> Value {
    if let Some((check, distance)) = tracked(quick, value) {
        let bytes = builder.unit().i64(builder.unit().store_bytes(value.ty()));
        let address = quick.tracks[&check].later(builder, quick.done, AHEAD, distance, bytes);
        return builder.load(value.ty(), address).aligned(1);
    }
    if induction::is_invariant(quick.inner, value) {
        return quick.twin(value);
    }
    let operands: Vec<_> = value.operands().into_iter().map(|operand| later(quick, builder, operand)).collect();
    let copy = builder.copy(value);
    operands.into_iter().enumerate().for_each(|(index, operand)| copy.set_operand(index, operand));
    copy
}
