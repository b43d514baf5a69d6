//! Leaves to the pager what it serves well, by the [page faults](crate::AccessProfile::page_faults) that the profile has simulated.
//!
//! Sectors cost something at every access, and the pager only at a miss. So they are only for what would miss often.

use super::nests::Nests;
use super::program::Function;
use super::shape::FarAccess;
use crate::scales::NEGLIGIBLE_RATIO;
use crate::{FunctionPlan, Pattern};

/// Whether the page faults of these accesses could cost more than sectors. The real pager is no ideal one, so they must be negligible.
pub fn would_miss<'a>(accesses: impl IntoIterator<Item = &'a FarAccess<'a>>) -> bool {
    let excess = |access: &FarAccess| access.profile.page_faults as f64 * f64::from(NEGLIGIBLE_RATIO) - access.touches;
    accesses.into_iter().map(excess).sum::<f64>() > 0.0
}

/// Drops the nests that have only tiles on small blocks. The runtime gives those no hints, so a frame would only cost time.
pub fn drop_idle_nests(planned: &mut FunctionPlan, function: &Function, accesses: &[FarAccess]) {
    // There a guard would go through sectors.
    if planned.shares {
        return;
    }
    let nests = Nests::new(function, accesses);
    for nest in (0..function.outline.loops.len()).filter(|&nest| nests.is_nest(nest)) {
        let inside = || accesses.iter().filter(|access| function.encloses(nest, access.outline.within));
        let is_idle = |access: &FarAccess| {
            let is_in_arena = access.layout().is_none() && access.outline.width.is_some();
            let mut patterns = planned.accesses.get(&access.outline.ordinal).into_iter().flat_map(|it| it.patterns());
            patterns
                .all(|one| one == Pattern::Guard || is_in_arena && matches!(one, Pattern::Tile { random: false, .. }))
        };
        if inside().all(is_idle) {
            for access in inside() {
                if let Some(entry) = planned.accesses.get_mut(&access.outline.ordinal) {
                    (entry.pattern, entry.source_pattern) = (Pattern::Guard, None);
                }
            }
        }
    }
}
