//! Turns small copies and fills into one load and one store, so that a section can buffer them.
//!
//! The value is a vector of bytes, because a vector keeps undefined padding apart from the bytes next to it. The
//! whole source is read before anything is written, so overlapping moves stay right.

mod rows;

use super::advice::Advice;
use super::fast_paths::shift;
use crate::analysis::access::Access;
use crate::ir::{Builder, Function, Value};
use farside_abi::MAX_WIDTH;
use farside_plan::Pattern;

/// Lowers each small copy or fill of which the plan wants a side buffered, and each copy of such [`rows`].
pub fn lower(function: Function, advice: &mut Advice) {
    rows::cut(function, advice);
    for call in function.instructions() {
        let accesses = Access::of(call);
        let wants_buffer = |access| {
            advice
                .planned(access)
                .is_some_and(|planned| !matches!(planned.pattern, Pattern::Guard | Pattern::Tile { .. }))
        };
        if !is_plain_intrinsic(call) || !accesses.iter().any(wants_buffer) {
            continue;
        }
        let small = accesses[0].bytes().filter(|bytes| (1..=MAX_WIDTH as u64).contains(bytes));
        let Some(bytes) = small.and_then(|bytes| u32::try_from(bytes).ok()) else { continue };
        let builder = Builder::before(call);
        let ty = function.unit().int(8).vector(bytes);
        let (value, destination) = match &accesses[..] {
            [source, destination] => {
                let load = builder.load(ty, source.address()).aligned(1);
                advice.transfer(source, load);
                (load, destination)
            }
            [destination] if call.operand(1).is_zero() => (ty.zero(), destination),
            _ => continue,
        };
        advice.transfer(destination, builder.store(value, destination.address()).aligned(1));
        call.erase();
    }
}

/// Cuts each move of an uneven number of bytes into pieces that fit registers. Once a check has come between its load and its store,
/// LLVM would give each byte a register of its own, and take a hundred instructions for 24 bytes. Call it after all other rewrites.
pub fn cut_uneven_moves(function: Function) {
    let byte = function.unit().int(8);
    let is_plain = |one: Value| Access::of(one).first().is_some_and(Access::is_plain);
    for load in function.instructions().into_iter().filter(|&one| one.is_load() && is_plain(one)).collect::<Vec<_>>() {
        let bytes = load.ty().lanes().filter(|_| load.ty().element() == Some(byte)).unwrap_or(0);
        let stores = load.users();
        if bytes.count_ones() < 2 || !stores.iter().all(|&user| user.is_store() && is_plain(user)) {
            continue;
        }
        for width in (0..u32::BITS).rev().map(|bit| 1 << bit).filter(|width| bytes & width != 0) {
            let offset = i64::from(bytes & !(2 * width - 1));
            let builder = Builder::before(load);
            let piece = builder.load(byte.vector(width), shift(&builder, load.operand(0), offset)).aligned(1);
            piece.copy_scopes_from(load);
            for &store in &stores {
                let builder = Builder::before(store);
                builder.store(piece, shift(&builder, store.operand(1), offset)).aligned(1).copy_scopes_from(store);
            }
        }
        for replaced in stores.into_iter().chain([load]) {
            replaced.erase();
        }
    }
}

/// The fourth argument of LLVM's copies and fills says whether they are volatile.
pub fn is_plain_intrinsic(call: Value) -> bool {
    call.callee().is_some_and(Function::is_intrinsic)
        && !call.is_terminator()
        && call.arguments().get(3).is_some_and(|volatile| volatile.is_zero())
}
