//! Finds gathers that an earlier loop's runahead slice can forecast.
//!
//! Code that works a batch at a time passes row numbers from loop to loop in a short array: one loop probes a table and
//! notes the matches, and the next reads columns at those rows. The second loop's slice cannot look past its batch, so
//! each batch would wait for a round trip. But the first loop's slice runs many batches ahead, and knows each row number
//! when it comes to the store. So it asks for those lines too.
//!
//! The second loop keeps its own slice, which only finds its lines already there. A wrong link wastes some bytes.

use super::spec::{Forecast, Origin, SliceSpec};
use super::stages::sources;
use crate::analysis::{access::Access, address::Linear, induction, loops::Loops};
use crate::ir::{Unit, Value};
use crate::rewrite::checks::Layout;
use farside_abi::Kind;

/// Finds the forecasts among a nest's slices, and gives each a slot.
pub fn link(loops: &Loops, specs: &mut [SliceSpec], layout: &mut Layout) {
    let count = specs.iter().take_while(|spec| spec.takes_over_from.is_none()).count();
    for second in 0..count {
        for target in specs[second].targets.clone() {
            let Some((check, _)) = layout.place(&target) else { continue };
            let section = layout.checks[check].section;
            let is_linked = layout.checks.iter().any(|other| other.section == section && other.forecaster.is_some());
            if is_linked || layout.sections[section].kind != Kind::Gather || layout.sections[section].aligned {
                continue;
            }
            let Some((index, scale)) = index_of(&specs[second], &target) else { continue };
            let feeds = |first: usize| Some((first, store_for(loops, &specs[first], &specs[second], index)?));
            let Some((first, store)) = (0..count).find_map(feeds) else { continue };
            let check = layout.add_forecast(check, first);
            specs[first].forecasts.push(Forecast { store, scale, check });
            specs[second].origins.push(Origin { target, index, scale, check });
        }
    }
}

fn unit_of(spec: &SliceSpec) -> Unit {
    spec.region.covered.header.function().unit()
}

/// The one part of a target's address that changes in its loop, if that is a load; and its scale.
fn index_of(spec: &SliceSpec, target: &Access) -> Option<(Value, i64)> {
    let form = Linear::of(unit_of(spec), target.address());
    let mut moving = form.parts().filter(|&(part, _)| !induction::is_invariant(spec.region.covered, part));
    let is_index = |(part, _): &(Value, i64)| part.is_load() && part.ty().int_bits().is_some_and(|bits| bits <= 64);
    moving.next().filter(is_index).filter(|_| moving.next().is_none())
}

/// The store of the first loop that fills the array which the second reads, in order, at `load`.
fn store_for(loops: &Loops, first: &SliceSpec, second: &SliceSpec, load: Value) -> Option<Value> {
    let (unit, earlier, later) = (unit_of(first), first.region.covered, second.region.covered);
    let read = Linear::of(unit, load.operand(0));
    let is_before = loops.cfg.position(earlier.header) < loops.cfg.position(later.header);
    if !is_before || earlier.contains(later.header) || induction::stride(unit, later, &read).is_none_or(|by| by <= 0) {
        return None;
    }
    let arrays = sources(unit, read.root?);
    let fills = |store: &Value| {
        let (value, written) = (store.operand(0), Linear::of(unit, store.operand(1)));
        let is_read = |source| arrays.iter().any(|&array| induction::are_alike(array, source));
        (value.ty(), written.constant) == (load.ty(), read.constant)
            && first.region.is_known(value)
            && written.root.is_some_and(|root| sources(unit, root).into_iter().any(is_read))
    };
    first.region.instructions().into_iter().filter(|one| one.is_store()).find(fills)
}
