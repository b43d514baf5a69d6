//! A strip's [processor prefetches](super::foresight) for `a[f(b[i])]`. The next few hundred values of `b` are known to be in its view.
//!
//! A view in place says nothing of what is readable. So there the copy reads ahead only within the page that it is in.

use super::Quick;
use super::foresight::{MIN_AHEAD, follows_sweeps, recompute};
use crate::analysis::address::DEPTH_LIMIT;
use crate::analysis::{access::Access, induction};
use crate::ir::{Builder, Value};
use crate::rewrite::fast_paths::call;
use farside_abi::Kind;

/// How far ahead to prefetch, in instructions of the loop. A processor runs some 500 ahead by itself, and a miss of its caches and
/// its TLB lasts for a few thousand (journal/sections-prefetch-distance.md).
const AHEAD_INSTRUCTIONS: usize = 4096;

/// Adds the prefetches to the copy. Returns how many iterations ahead they read, which is worked out at the strip's `start`, and
/// whether they leave a slice nothing to prefetch.
pub fn insert(quick: &Quick, start: &Builder) -> (Value, bool) {
    let (layout, is_swept) = (quick.nest.layout, |value| tracked(quick, value).is_some());
    let (mut seen, mut covers_all, mut ahead) = (Vec::new(), true, None);
    for &(fast_path, index) in quick.checks {
        let (check, address) = (&layout.checks[index], fast_path.operand(1));
        let section = &layout.sections[check.section];
        // A range that is small beside the heap may still be large beside the processor's cache.
        if (section.wants_runahead() || section.range_share > 0.0)
            && !seen.contains(&address)
            && follows_sweeps(quick.inner, address, &is_swept, DEPTH_LIMIT) == Some(true)
        {
            let builder = Builder::before(quick.twin(fast_path));
            let ahead = *ahead.get_or_insert_with(|| distance(quick, start));
            call(
                &builder,
                "farside.prefetch",
                &[recompute(&builder, address, &|value| later(quick, &builder, value, ahead))],
            );
            seen.push(address);
        }
        let is_left_to_slice = section.runahead.is_some() && !section.unpredicted.contains(&check.parts[0].0);
        covers_all &= !is_left_to_slice || seen.contains(&address);
    }
    ahead.map_or((start.unit().i64(0), false), |ahead| (ahead, covers_all))
}

/// How many iterations ahead a strip prefetches. If it stores at random, other threads would take back lines that came early.
fn distance(quick: &Quick, start: &Builder) -> Value {
    let layout = quick.nest.layout;
    let mut checks = quick.checks.iter().map(|&(_, index)| &layout.checks[index]);
    if checks.any(|check| check.stores && layout.sections[check.section].wants_runahead()) {
        return start.unit().i64(MIN_AHEAD);
    }
    let wanted = start.unit().i64((AHEAD_INSTRUCTIONS / quick.inner.instructions().len()) as u64);
    let reaches = quick.checks.iter().filter_map(|(_, index)| quick.tracks.get(index)?.reach(start));
    let least = reaches.fold(wanted, |least, reach| call(start, "farside.least", &[least, reach]));
    call(start, "farside.greatest", &[least, start.unit().i64(MIN_AHEAD)])
}

/// The check whose track a load follows, and the load's distance from it.
fn tracked(quick: &Quick, load: Value) -> Option<(usize, u32)> {
    let place = quick.nest.layout.place(Access::of(load).first().filter(|access| access.is_plain())?)?;
    quick.tracks.get(&place.0).is_some_and(|track| track.kind != Kind::Guard).then_some(place)
}

/// What a tracked load or an invariant will be, `ahead` iterations on.
fn later(quick: &Quick, builder: &Builder, value: Value, ahead: Value) -> Option<Value> {
    let Some((check, distance)) = tracked(quick, value) else {
        return induction::is_invariant(quick.inner, value).then(|| quick.twin(value));
    };
    let bytes = builder.unit().i64(builder.unit().store_bytes(value.ty()));
    let address = quick.tracks[&check].later(builder, quick.done, ahead, distance, bytes);
    Some(builder.load(value.ty(), address).aligned(1))
}
