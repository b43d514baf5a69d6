//! Finds the state by which an inner loop looks back at earlier elements, as when it compares each row with the one before.
//!
//! Such state depends on gathered values. A slice that kept it would take a round for each element of a list, and not one for all.
//! But the records that it leads to were fetched for an earlier element, so the slice can do without it.

use super::gathered::waits;
use super::region::Region;
use super::slice::Slice;
use crate::analysis::{access::Access, loops::Loop, loops::Loops};
use crate::ir::Value;
use crate::rewrite::checks::Layout;
use farside_abi::Kind;

/// The phis to leave out of `region`. `without` makes the region that lacks some values.
pub fn find<'a>(
    loops: &Loops,
    layout: &Layout,
    region: &Region,
    sought: &[Value],
    without: impl Fn(&[Value]) -> Option<Region<'a>>,
) -> Vec<Value> {
    let dispensable = |inner: &Loop| {
        let own =
            sought.iter().filter(|&&one| inner.defines(one) && region.holds(one)).flat_map(|&one| Access::of(one));
        let targets: Vec<_> = own.filter(|target| region.is_known(target.address())).collect();
        let is_stuck = |&phi: &Value| {
            let mut slice = Slice::new(region, inner);
            slice.demand(phi, inner.header);
            waits(layout, &slice)
        };
        if must_wait(layout, region, inner, &[]) || !must_wait(layout, region, inner, &targets) {
            return None;
        }
        let stuck: Vec<_> = inner.header.phis().into_iter().filter(is_stuck).collect();
        let rest = without(Some(&stuck).filter(|stuck| !stuck.is_empty())?)?;
        let (kept, lost): (Vec<_>, Vec<_>) =
            targets.into_iter().partition(|target| rest.holds(target.instruction) && rest.is_known(target.address()));
        let is_fetched_anyway = |target: &Access| {
            layout.section_of(target).is_none_or(|index| {
                let section = &layout.sections[index];
                (section.aligned || section.kind == Kind::Shared)
                    && kept.iter().any(|other| layout.section_of(other) == Some(index))
            })
        };
        (lost.iter().all(is_fetched_anyway) && !must_wait(layout, &rest, inner, &kept)).then_some(stuck)
    };
    let inner =
        loops.all().iter().filter(|inner| inner.id != region.covered.id && region.blocks.contains(&inner.header));
    inner.filter_map(dispensable).flatten().collect()
}

/// Whether a slice that seeks `targets` must wait for a round before it can begin the loop's next iteration.
fn must_wait(layout: &Layout, region: &Region, inner: &Loop, targets: &[Access]) -> bool {
    let mut slice = Slice::new(region, region.covered);
    targets
        .iter()
        .for_each(|target| slice.demand(target.address(), target.instruction.block().expect("an instruction")));
    waits(layout, &slice.carried_by(inner))
}
