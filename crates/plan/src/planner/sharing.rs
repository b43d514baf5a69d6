//! Finds the nests whose random accesses can be neither buffered nor pinned, and gives them sectors.
//!
//! A byte that is in a sector is dear to reach in any other way. So such a nest takes with it all its other random
//! accesses to those sites, and every function that it calls and that touches them. A large site that the pager would serve is used in place.

use super::GATHER_STRIPE;
use super::choice::RANDOM_TILE;
use super::nests::Nests;
use super::paging::{mostly_wait, would_miss};
use super::program::{Function, Program};
use super::shape::{FarAccess, Shape};
use super::sites::Sites;
use crate::scales::{BATCH_ITERATIONS, LOCAL_SHARE, LONG_ITERATIONS, MIN_SAMPLES, NEGLIGIBLE_RATIO, TINY_SHARE};
use crate::{AccessKind, AccessPlan, FunctionId, FunctionPlan, Pattern, Plan, SiteId};
use std::collections::{BTreeMap, BTreeSet};

pub fn share(plan: &mut Plan, program: &Program, sites: &Sites) {
    for function in program.functions() {
        let accesses = FarAccess::all(function, sites);
        let nests = Nests::new(function, &accesses);
        for nest in (0..function.outline.loops.len()).filter(|&nest| nests.is_nest(nest)) {
            let picked = picked_by_callees(program, sites, function, nest);
            let shared = share_nest(plan, function, &accesses, nest, &picked);
            if picked.is_empty() {
                page_first_if_served(plan, function, &accesses, nest);
            }
            if !shared.is_empty() {
                share_callees(plan, program, sites, (function, nest), &shared);
            }
            for site in shared {
                plan.sites[site.index()].stripe_width = GATHER_STRIPE;
            }
        }
    }
}

type Planned = BTreeMap<u32, AccessPlan>;

/// An access's pattern, if it has one. The two halves of a copy share an entry, but each has its own site.
fn pattern(planned: &Planned, access: &FarAccess) -> Option<Pattern> {
    let entry = planned.get(&access.outline.ordinal)?;
    if access.outline.kind == AccessKind::BulkRead { entry.source_pattern } else { Some(entry.pattern) }
}

/// Changes that pattern to one that nothing stands in the way of.
fn set_pattern(planned: &mut Planned, access: &FarAccess, pattern: Pattern) {
    let Some(entry) = planned.get_mut(&access.outline.ordinal) else { return };
    entry.obstacle = None;
    if access.outline.kind == AccessKind::BulkRead {
        entry.source_pattern = Some(pattern);
    } else {
        entry.pattern = pattern;
    }
}

/// Sectors, many cursors and chains of gathers through an arena cost something at every access. So a nest that has any of those
/// begins on page faults if the simulated pager has served all of it. But a buffer on a large array moves less than pages would.
fn page_first_if_served(plan: &mut Plan, function: &Function, accesses: &[FarAccess], nest: usize) {
    let Some(planned) = plan.functions.get_mut(&function.id) else { return };
    let (mut jumping, mut is_dear) = (Vec::new(), false);
    for access in accesses.iter().filter(|access| function.encloses(nest, access.outline.within)) {
        let is_small = plan.sites[access.site.index()].peak_share <= LOCAL_SHARE;
        match pattern(&planned.accesses, access) {
            None | Some(Pattern::Stream { .. } | Pattern::Combining { count: 1 } | Pattern::SWEEP) => continue,
            Some(Pattern::Guard | Pattern::Tile { .. }) => {}
            Some(Pattern::Shared | Pattern::Combining { .. }) if is_small => is_dear = true,
            Some(Pattern::Gather { .. }) if access.layout().is_none() => is_dear = true,
            Some(_) if is_small => {}
            Some(_) => return,
        }
        jumping.push(access);
    }
    if let Some(runs) = planned.loops.get_mut(&function.outline.loops[nest].ordinal) {
        runs.is_paged_first = is_dear && !mostly_wait(jumping);
    }
}

/// How often the short functions that a nest calls touch each site at random, as the sort of a list of row numbers does. Those
/// can neither run ahead nor see the nest's buffers, but they can use the sectors that the nest's slice has fetched.
fn picked_by_callees(program: &Program, sites: &Sites, owner: &Function, nest: usize) -> BTreeMap<SiteId, f64> {
    let mut picked = BTreeMap::new();
    let inside = (0..owner.outline.calls.len()).filter(|&call| owner.encloses(nest, owner.outline.calls[call].within));
    // Each call has the share of its runs that happen during the nest.
    let mut pending: Vec<_> = inside.map(|call| (owner, call, 1.0)).collect();
    let mut reached = BTreeSet::from([owner.id]);
    while let Some((caller, call, share)) = pending.pop() {
        let callee = caller.outline.calls[call].callee.filter(|&id| caller.calls(call) > 0 && reached.insert(id));
        let Some(callee) = callee.and_then(|id| program.function(id)) else { continue };
        let (accesses, entries) = (FarAccess::all(callee, sites), callee.profile.entries.max(1) as f64);
        let share = share * (caller.calls(call) as f64 / entries).min(1.0);
        if caller.calls(call) >= owner.iterations(nest) / BATCH_ITERATIONS && caller.calls(call) >= MIN_SAMPLES.into() {
            for access in
                accesses.iter().filter(|&access| matches!(access.shape, Shape::Random { .. }) && would_miss([access]))
            {
                *picked.entry(access.site).or_default() += share * access.touches;
            }
            pending.extend((0..callee.outline.calls.len()).map(|call| (callee, call, share)));
        }
    }
    picked
}

/// Returns the sites that the nest now shares.
fn share_nest(
    plan: &mut Plan,
    function: &Function,
    accesses: &[FarAccess],
    nest: usize,
    picked: &BTreeMap<SiteId, f64>,
) -> BTreeSet<SiteId> {
    let Some(planned) = plan.functions.get_mut(&function.id) else { return BTreeSet::new() };
    let inside: Vec<_> = accesses.iter().filter(|access| function.encloses(nest, access.outline.within)).collect();
    let calls = function.outline.calls.iter().filter(|call| function.encloses(nest, call.within));
    let calls: Vec<_> = calls.filter_map(|call| planned.calls.get(&call.ordinal)).collect();

    let busiest = inside.iter().map(|access| access.profile.count).max().unwrap_or(0);
    let is_stuck = |access: &FarAccess| {
        // New blocks are moved, cleared and filled behind the buffers' backs.
        let allocations: u64 = calls.iter().filter(|call| call.site == Some(access.site)).map(|call| call.count).sum();
        match pattern(&planned.accesses, access) {
            Some(Pattern::Tile { random, .. }) => random,
            Some(Pattern::Gather { .. } | Pattern::Scatter) => {
                let most = access.profile.count / LONG_ITERATIONS;
                allocations > most || picked.get(&access.site).is_some_and(|&touches| touches > most as f64)
            }
            _ => false,
        }
    };
    let stuck: Vec<_> = inside
        .iter()
        .filter(|access| access.profile.count >= busiest / u64::from(NEGLIGIBLE_RATIO) && is_stuck(access))
        .collect();
    // A site that fits keeps its section although it would not miss. It is then pinned, so it uses no sectors, and its slice
    // prefetches for the processor. See journal/plan-from-misses.md.
    let is_shared = |site: SiteId| {
        plan.sites[site.index()].peak_share <= LOCAL_SHARE
            || picked.contains_key(&site)
            || would_miss(inside.iter().copied().filter(|access| access.site == site))
    };
    let (mut shared, served): (BTreeSet<_>, BTreeSet<_>) =
        stuck.iter().map(|access| access.site).partition(|&site| is_shared(site));
    for access in inside.iter().filter(|access| served.contains(&access.site)) {
        if matches!(pattern(&planned.accesses, access), Some(Pattern::Gather { .. } | Pattern::Scatter)) {
            set_pattern(&mut planned.accesses, access, RANDOM_TILE);
        }
    }
    if shared.is_empty() {
        return BTreeSet::new();
    }

    // A buffer for stores that stray into a shared site would claim that, and lose its claim at each access to a sector.
    for access in &inside {
        let buffers_stores =
            matches!(pattern(&planned.accesses, access), Some(Pattern::Gather { writes: true, .. } | Pattern::Scatter));
        if buffers_stores && access.touched_sites.iter().any(|site| shared.contains(site)) && is_shared(access.site) {
            shared.insert(access.site);
        }
    }

    // A table that grows in the nest was small for most of the profile, and so passed for a range that moves on.
    let growing: BTreeSet<_> = calls.iter().filter(|call| call.count > 0).filter_map(|call| call.site).collect();
    let drains = function.synchronisations(nest);
    for &access in &inside {
        let joins = match pattern(&planned.accesses, access) {
            Some(Pattern::Tile { random, range_share, .. }) => {
                random
                    || range_share > 0.0 && shared.contains(&access.site)
                    || range_share > TINY_SHARE && growing.contains(&access.site)
            }
            // What is only read stays valid through a synchronisation, as long as nobody writes its object.
            Some(Pattern::Gather { writes: false, .. }) => shared.contains(&access.site),
            Some(Pattern::Gather { .. } | Pattern::Scatter) => {
                shared.contains(&access.site) || drains > access.profile.count / LONG_ITERATIONS
            }
            _ => false,
        };
        if joins && is_shared(access.site) {
            set_pattern(&mut planned.accesses, access, Pattern::Shared);
            shared.insert(access.site);
        }
    }
    shared
}

/// The functions that one of `caller`'s calls may have reached. A call through a pointer may reach any of `indirect`.
fn callees(caller: &Function, call: usize, indirect: &BTreeSet<FunctionId>) -> Vec<FunctionId> {
    match caller.outline.calls[call].callee {
        _ if caller.calls(call) == 0 => Vec::new(),
        Some(callee) => vec![callee],
        None if caller.outline.calls[call].is_call => indirect.iter().copied().collect(),
        None => Vec::new(),
    }
}

fn share_callees(
    plan: &mut Plan,
    program: &Program,
    sites: &Sites,
    (owner, nest): (&Function, usize),
    shared: &BTreeSet<SiteId>,
) {
    let touches = |function: &Function| FarAccess::all(function, sites).iter().any(|one| shared.contains(&one.site));
    let named: BTreeSet<_> =
        program.functions().flat_map(|one| &one.outline.calls).filter_map(|call| call.callee).collect();
    // What has a nest of its own is a phase, which some scheduler has called.
    let is_phase = |function: &Function| {
        plan.functions.get(&function.id).is_some_and(|planned| planned.loops.values().any(|found| found.nest))
    };
    let indirect = program.functions().filter(|one| !named.contains(&one.id) && !is_phase(one) && touches(one));
    let indirect: BTreeSet<_> = indirect.map(|function| function.id).collect();

    let inside = |&call: &usize| owner.encloses(nest, owner.outline.calls[call].within);
    for call in (0..owner.outline.calls.len()).filter(inside) {
        let (mut pending, mut reached) = (callees(owner, call, &indirect), BTreeSet::from([owner.id]));
        let mut helps = false;
        while let Some(id) = pending.pop() {
            let Some(function) = program.function(id).filter(|_| reached.insert(id)) else { continue };
            pending.extend((0..function.outline.calls.len()).flat_map(|call| callees(function, call, &indirect)));
            if touches(function) {
                helps = true;
                share_function(plan, function, &FarAccess::all(function, sites), shared);
            }
        }
        let planned = plan.functions.get_mut(&owner.id).expect("it has a nest");
        planned.calls.entry(owner.outline.calls[call].ordinal).and_modify(|call| call.shares |= helps);
    }
}

/// Its own sections would take the lines from under its caller. But a long nest with random accesses needs a runahead slice, and
/// so its sweeps must be served as well.
fn share_function(plan: &mut Plan, function: &Function, accesses: &[FarAccess], shared: &BTreeSet<SiteId>) {
    let new = || FunctionPlan { symbol: function.outline.symbol.clone(), ..FunctionPlan::default() };
    let planned = plan.functions.entry(function.id).or_insert_with(new);
    planned.shares = true;
    let nests = Nests::new(function, accesses);
    // A nest that fills a batch at each entry is a phase of its own, such as a rehash.
    let long_nest = |access: &FarAccess| {
        nests
            .around(access.outline.within)
            .filter(|&nest| function.work(nest) / BATCH_ITERATIONS >= function.entries(nest))
    };
    let accesses: Vec<_> = accesses.iter().filter(|access| shared.contains(&access.site)).collect();
    let random = accesses.iter().filter(|access| pattern(&planned.accesses, access).is_some_and(Pattern::is_random));
    let covered: BTreeSet<_> = random.filter_map(|access| long_nest(access)).collect();
    for access in accesses {
        let has_runahead = long_nest(access).is_some_and(|nest| covered.contains(&nest));
        match pattern(&planned.accesses, access) {
            None | Some(Pattern::Shared) => {}
            Some(own) if has_runahead && own.is_random() => set_pattern(&mut planned.accesses, access, Pattern::Shared),
            Some(_) if has_runahead => {}
            Some(_) => set_pattern(&mut planned.accesses, access, Pattern::Guard),
        }
    }
}
