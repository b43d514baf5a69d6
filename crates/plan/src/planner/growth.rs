//! Finds the nests that append to many vectors, which grow meanwhile, and gives them a growth log.
//!
//! How many vectors the profile saw does not matter, as a log costs the same for any number. What matters is how often they grow:
//! any other write buffer must drain each time.

use super::nests::Nests;
use super::program::Function;
use super::shape::{FarAccess, Shape};
use super::sites::{Sites, Tag};
use crate::scales::{BATCH_ITERATIONS, LONG_ITERATIONS, NEGLIGIBLE_RATIO};
use crate::{AccessKind, FunctionPlan, Pattern, SiteId};
use std::collections::BTreeSet;

pub fn log(planned: &mut FunctionPlan, function: &Function, nests: &Nests, accesses: &[FarAccess], sites: &Sites) {
    for nest in (0..function.outline.loops.len()).filter(|&nest| nests.is_nest(nest)) {
        let inside = accesses.iter().filter(|access| function.encloses(nest, access.outline.within)).collect();
        for access in (Nest { function, nest, inside, sites }).logged() {
            let Some(entry) = planned.accesses.get_mut(&access.outline.ordinal) else { continue };
            entry.obstacle = None;
            match access.outline.kind {
                AccessKind::BulkRead => entry.source_pattern = Some(Pattern::Growth),
                _ => entry.pattern = Pattern::Growth,
            }
        }
    }
}

struct Nest<'a> {
    function: &'a Function<'a>,
    nest: usize,
    inside: Vec<&'a FarAccess<'a>>,
    sites: &'a Sites,
}

impl<'a> Nest<'a> {
    /// The stores and the copies of the sites that it only appends to.
    fn logged(&self) -> Vec<&'a FarAccess<'a>> {
        let mut grown: BTreeSet<_> = self.allocations().map(|(site, _)| site).collect();
        grown.retain(|&site| self.moves_blocks(site) && self.is_only_written(site));
        let logged = self.inside.iter().copied().filter(|access| grown.contains(&access.site) && self.can_log(access));
        let logged: Vec<_> = logged.collect();
        let is_scattered = |access: &&&FarAccess| {
            !self.is_move(access)
                && !matches!(access.shape, Shape::Still | Shape::Sweep { .. } | Shape::Cursors { count: 1 })
        };
        let appends = logged.iter().filter(is_scattered).map(|access| access.profile.count).max().unwrap_or(0);
        let growths = self.allocations().filter(|(site, _)| grown.contains(site));
        let growths: u64 = growths.map(|(_, call)| self.function.calls(call)).sum();
        let pays = growths > appends / BATCH_ITERATIONS
            && logged.iter().all(|access| access.profile.count <= appends)
            && self.function.synchronisations(self.nest) + self.function.entries(self.nest) < appends / LONG_ITERATIONS;
        if pays { logged } else { Vec::new() }
    }

    /// Its own calls of the allocator that have a site.
    fn allocations(&self) -> impl Iterator<Item = (SiteId, usize)> {
        let calls = self.function.outline.calls.iter().enumerate();
        let own = calls.filter(|(_, call)| !call.synchronises && self.function.encloses(self.nest, call.within));
        own.filter_map(|(index, _)| Some((self.sites.tag(self.function.id, index).and_then(Tag::site)?, index)))
    }

    fn moves_blocks(&self, site: SiteId) -> bool {
        self.inside.iter().any(|access| access.site == site && self.is_move(access))
            || self.allocations().any(|(own, call)| own == site && self.function.outline.calls[call].resizes)
    }

    /// Any other access would drain the log.
    fn is_only_written(&self, site: SiteId) -> bool {
        let touches = |logged: bool| -> f64 {
            let own = self.inside.iter().filter(|access| access.site == site && self.can_log(access) == logged);
            own.map(|access| access.touches).sum()
        };
        touches(false) <= touches(true) / f64::from(NEGLIGIBLE_RATIO)
    }

    fn can_log(&self, access: &FarAccess) -> bool {
        let is_store = matches!(access.outline.kind, AccessKind::Store | AccessKind::BulkWrite);
        is_store && super::choice::can_buffer(access) && !access.outline.is_row || self.is_move(access)
    }

    /// Whether it is half of a copy, of varying length, between blocks that the nest has allocated.
    fn is_move(&self, access: &FarAccess) -> bool {
        let has_half = |kind| {
            let is_half =
                |other: &&&FarAccess| (other.outline.ordinal, other.outline.kind) == (access.outline.ordinal, kind);
            self.inside.iter().filter(is_half).any(|half| self.allocations().any(|(site, _)| site == half.site))
        };
        access.outline.width.is_none() && has_half(AccessKind::BulkRead) && has_half(AccessKind::BulkWrite)
    }
}
