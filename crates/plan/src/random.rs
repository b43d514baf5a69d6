//! Plans without rhyme or reason. A program must compute the same answer under every one of them.

use crate::{
    AccessKind, AccessOutline, AccessPlan, CallPlan, FunctionId, FunctionOutline, FunctionPlan, GeneralPlan, LoopPlan,
    Outline, Pattern, Plan, SiteId, SitePlan,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SITE_COUNT: u32 = 4;
/// Enough for the pass to take any loop seriously.
const HOT_COUNT: u64 = 1 << 30;

/// A valid plan for the program that `outlines` describe, which depends only on them and on `seed`.
///
/// Most accesses get a pattern that their kind allows, and many the same as their neighbours, or else the pass would
/// turn nearly everything into tiles.
pub fn random_plan(outlines: &[Outline], seed: u64) -> Plan {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let sites = (0..SITE_COUNT).map(|site| SitePlan {
        label: format!("random:{site}"),
        peak_share: rng.random(),
        lifetime_share: rng.random(),
        density: rng.random_range(0.0..8.0),
        stripe_width: rng.random_range(0..3),
    });
    let sites = sites.collect();
    let functions = outlines.iter().flat_map(|module| &module.functions);
    let planned = functions.clone().map(|outline| (outline.id(), function(outline, rng))).collect();
    Plan { sites, functions: planned, general: functions.filter_map(|outline| general(outline, rng)).collect() }
}

fn general(outline: &FunctionOutline, rng: &mut SmallRng) -> Option<(FunctionId, GeneralPlan)> {
    let mut some_loops = || outline.loops.iter().map(|found| found.ordinal).filter(|_| rng.random::<bool>()).collect();
    let (governed_loops, long_loops) = (some_loops(), some_loops());
    let plan =
        GeneralPlan { governed_loops, long_loops, is_called: rng.random::<bool>(), is_hot: rng.random_bool(0.25) };
    rng.random::<bool>().then_some((outline.id(), plan))
}

fn function(outline: &FunctionOutline, rng: &mut SmallRng) -> FunctionPlan {
    let mut planned = FunctionPlan { symbol: outline.symbol.clone(), entries: 1, ..FunctionPlan::default() };
    for found in &outline.loops {
        let entries = if found.parent.is_some() && rng.random() { HOT_COUNT / 16 } else { 1 };
        let runs = LoopPlan { entries, iterations: HOT_COUNT, nest: rng.random(), is_paged_first: false };
        planned.loops.insert(found.ordinal, runs);
    }
    for call in &outline.calls {
        let site = rng.random_bool(0.5).then(|| SiteId(rng.random_range(0..SITE_COUNT)));
        let temporary = site.is_none() && rng.random_bool(0.1);
        planned.calls.insert(call.ordinal, CallPlan { count: 1, site, temporary, shares: rng.random() });
    }

    // Sectors take over all that a function's nests leave unplanned, so most functions do without.
    let shared_share = *[0.0, 0.0, 0.1, 0.9].choose(rng).expect("it is not empty");
    planned.shares = rng.random_bool(shared_share);

    // A growth log takes a copy only if it has the stores around that too.
    let growth_share = *[0.0, 0.0, 0.3, 0.8].choose(rng).expect("it is not empty");

    let mut previous = None;
    for access in outline.accesses.iter().filter(|access| access.kind != AccessKind::BulkRead) {
        if rng.random_bool(0.1) {
            continue;
        }
        let (pattern, group) =
            previous.filter(|_| rng.random_bool(0.4)).unwrap_or_else(|| (pattern(access, rng), access.ordinal));
        let pattern = if rng.random_bool(shared_share) { Pattern::Shared } else { pattern };
        previous = Some((pattern, group));
        let is_store = matches!(access.kind, AccessKind::Store | AccessKind::BulkWrite);
        let pattern = if is_store && rng.random_bool(growth_share) { Pattern::Growth } else { pattern };
        let planned_access = AccessPlan {
            pattern,
            source_pattern: access
                .kind
                .is_bulk()
                .then(|| if pattern == Pattern::Shared { pattern } else { self::pattern(access, rng) }),
            site: SiteId(rng.random_range(0..SITE_COUNT)),
            group,
            source_group: if rng.random() { group } else { access.ordinal },
            count: HOT_COUNT,
            inferred: false,
            obstacle: None,
            density: if rng.random() { 0.0 } else { rng.random_range(0.0..8.0) },
            location: access.location.clone(),
        };
        planned.accesses.insert(access.ordinal, planned_access);
    }
    planned
}

fn pattern(access: &AccessOutline, rng: &mut SmallRng) -> Pattern {
    let width = access.width.unwrap_or(8).clamp(1, 64);
    let range_share = if rng.random() { 0.0 } else { rng.random_range(0.0..0.1) };
    let tile = Pattern::Tile { range_share, random: rng.random_bool(0.2), backward: rng.random_bool(0.2) };
    let stream = Pattern::Stream { backward: rng.random_bool(0.2) };
    let fields = Pattern::Fields { stride: width << rng.random_range(0..5) };
    let cursor = Pattern::Combining { count: 1 << rng.random_range(0..12) };
    let gather = Pattern::Gather {
        writes: access.kind.writes() || rng.random_bool(0.3),
        line_bytes: width.next_power_of_two() << rng.random_range(0..3),
    };
    let choices: &[Pattern] = match access.kind {
        _ if rng.random_bool(0.1) => &[Pattern::Guard, tile, stream, fields, cursor, gather, Pattern::Scatter],
        AccessKind::Load => &[tile, stream, stream, fields, gather, gather],
        AccessKind::Store => &[tile, fields, cursor, cursor, gather, Pattern::Scatter],
        AccessKind::RelaxedStore => &[tile, Pattern::Scatter, Pattern::Scatter],
        AccessKind::AtomicLoad | AccessKind::BulkCompare | AccessKind::BulkWrite => &[Pattern::Guard, tile, gather],
        _ => &[Pattern::Guard, tile, tile],
    };
    *choices.choose(rng).expect("no list is empty")
}
