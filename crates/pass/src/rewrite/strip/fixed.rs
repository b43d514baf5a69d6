//! Loads from fixed addresses, which a strip makes only once.
//!
//! In `counts[keys[i] >> shift]++` within a parallel region, `counts`, `keys` and `shift` are captured variables. The program's
//! own loop loads all three again after each store, in case the store has changed them.
//!
//! The quick copy tests each such store against its view anyway. So the strip cuts the variables out of its copy of that view,
//! and keeps the side on which the checked loop last stored. A store that would change a variable then misses, and ends the strip
//! before it is made. Appends go only to buffers, and a loop with any other kind of store is left as it is.

use super::Quick;
use super::track::LastSeen;
use crate::analysis::access::Access;
use crate::analysis::effects::Effect;
use crate::ir::{Block, Builder, Value};
use crate::rewrite::fast_paths::call;
use farside_abi::Kind;

/// The loop's loads that its strips may make in advance.
pub fn loads(quick: &Quick) -> Vec<Value> {
    let instructions = quick.inner.instructions();
    let is_harmless = |&one: &Value| {
        quick.nest.calls.contains_key(&one)
            || match Effect::of(one, &|_| true) {
                Effect::None => true,
                Effect::Accesses => Access::of(one).iter().all(|access| !access.writes() || is_tested(quick, access)),
                _ => false,
            }
    };
    let has_stores = instructions.iter().any(|&one| Access::of(one).iter().any(Access::writes));
    if !has_stores || !instructions.iter().all(is_harmless) {
        return Vec::new();
    }
    instructions.into_iter().filter(|&one| one.is_load() && is_fixed(quick, &Access::of(one)[0])).collect()
}

/// The call and the index of the check that the loop makes for an access.
fn check_of(quick: &Quick, access: &Access) -> Option<(Value, usize)> {
    let (index, _) = quick.nest.layout.place(access)?;
    quick.checks.iter().copied().find(|check| check.1 == index)
}

/// Whether the quick copy makes a store only into a buffer, or after a test that [`cut_out`] can narrow.
fn is_tested(quick: &Quick, store: &Access) -> bool {
    check_of(quick, store).is_some_and(|(fast_path, index)| {
        let is_append = matches!(quick.kind(index), Kind::Combining | Kind::Partition);
        !quick.tracks.contains_key(&index) && (is_append || stores_in_view(quick, fast_path, index))
    })
}

/// Whether a check that has no track lets a store go on exactly if its address is in the view.
pub fn stores_in_view(quick: &Quick, fast_path: Value, index: usize) -> bool {
    let check = &quick.nest.layout.checks[index];
    let is_in_place = match quick.kind(index) {
        Kind::Guard => super::track::needed_only_if(Kind::Guard, fast_path).is_none(),
        kind => matches!(kind, Kind::Tile | Kind::Gather | Kind::Scatter | Kind::Shared),
    };
    is_in_place && check.stores && check.width > 0
}

/// Whether a load has one address, and a strip that begins is certain to make it and needs no test for it.
fn is_fixed(quick: &Quick, load: &Access) -> bool {
    let (inner, cfg) = (quick.inner, &quick.nest.loops.cfg);
    let ends_iteration =
        |block: &&Block| block.successors().into_iter().any(|next| next == inner.header || !inner.contains(next));
    let is_certain = |own| inner.blocks.iter().filter(ends_iteration).all(|&last| cfg.dominates(own, last));
    let is_tracked = |(_, index)| quick.tracks.get(&index).is_some_and(|track| track.steady.is_empty());
    load.is_plain()
        && !inner.defines(load.address())
        && load.instruction.block().is_some_and(is_certain)
        && check_of(quick, load).is_none_or(is_tracked)
}

/// Narrows `view`, the strip's copy for a store's check, so that the store cannot change what the fixed loads read.
pub fn cut_out(quick: &Quick, start: &Builder, (fast_path, index): (Value, usize), view: Value, seen: &mut LastSeen) {
    let width = start.unit().i64(quick.nest.layout.checks[index].width.into());
    for load in quick.fixed.iter().flat_map(|&load| Access::of(load)) {
        let last = seen.value(start, fast_path.operand(1));
        call(start, "farside.cut_out", &[view, last, width, load.address(), load.length]);
    }
}

/// Moves the fixed loads of the quick copy to the end of `entry`.
pub fn hoist(quick: &mut Quick, entry: Block) {
    for &load in &quick.fixed {
        let twin = quick.twins[&load];
        // The checked loop may take the value over from here, so an instruction has to stay.
        let stand_in = Builder::before(twin).freeze(Builder::at_end(entry).copy(load));
        twin.replace_uses_with(stand_in);
        twin.erase();
        quick.twins.insert(load, stand_in);
    }
}
