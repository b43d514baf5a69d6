//! Finds the nests whose random accesses can be neither buffered nor resident, and gives them slivers.
//!
//! A byte that is in a sliver is dear to reach in any other way. So such a nest takes with it all its other random
//! accesses to those sites, and every function that it calls and that touches them.

use super::nests::{ACCESSES_PER_DRAIN, Nests};
use super::program::{Function, Program};
use super::shape::FarAccess;
use super::sites::Sites;
use crate::{AccessPlan, FunctionId, FunctionPlan, Pattern, Plan, SiteId};
use std::collections::BTreeSet;

/// Sites with at most this share of the heap's peak are expected to be resident, where they need no translation.
const RESIDENT_SHARE: f32 = 0.06;
/// An access that runs this many times less often than its nest's busiest is left to fault.
const SELDOM: u64 = 4096;
/// The lender pairs for a site that is fetched by the sliver. Each round makes a request of every slab.
const STRIPE_WIDTH: u32 = 2;

pub fn share(plan: &mut Plan, program: &Program, sites: &Sites) {
    for function in program.functions() {
        let nests = Nests::new(function, &FarAccess::all(function, sites));
        for nest in (0..function.outline.loops.len()).filter(|&nest| nests.is_nest(nest)) {
            let shared = share_nest(plan, function, nest);
            if !shared.is_empty() {
                share_callees(plan, program, sites, (function, nest), &shared);
            }
            for site in shared {
                plan.sites[site.index()].stripe_width = STRIPE_WIDTH;
            }
        }
    }
}

fn patterns(access: &mut AccessPlan) -> impl Iterator<Item = &mut Pattern> {
    [&mut access.pattern].into_iter().chain(&mut access.source_pattern)
}

/// Returns the sites that the nest now shares.
fn share_nest(plan: &mut Plan, function: &Function, nest: usize) -> BTreeSet<SiteId> {
    let Some(planned) = plan.functions.get_mut(&function.id) else { return BTreeSet::new() };
    let inside = function.outline.accesses.iter().filter(|access| function.encloses(nest, access.within));
    let inside: BTreeSet<_> = inside.map(|access| access.ordinal).collect();
    let calls = function.outline.calls.iter().filter(|call| function.encloses(nest, call.within));
    let calls: Vec<_> = calls.filter_map(|call| planned.calls.get(&call.ordinal)).collect();
    let mut accesses: Vec<_> =
        planned.accesses.iter_mut().filter(|(ordinal, _)| inside.contains(ordinal)).map(|(_, one)| one).collect();

    let busiest = accesses.iter().map(|access| access.count).max().unwrap_or(0);
    let is_stuck = |access: &AccessPlan| {
        // The allocator moves and clears blocks behind the buffers' backs.
        let allocations: u64 = calls.iter().filter(|call| call.site == Some(access.site)).map(|call| call.count).sum();
        [Some(access.pattern), access.source_pattern].into_iter().flatten().any(|pattern| match pattern {
            Pattern::Tile { random, .. } => random,
            Pattern::Gather { writes: true, .. } | Pattern::Scatter => allocations > access.count / ACCESSES_PER_DRAIN,
            _ => false,
        })
    };
    let stuck = accesses.iter().filter(|access| access.count >= busiest / SELDOM && is_stuck(access));
    let mut shared: BTreeSet<_> = stuck.map(|access| access.site).collect();
    if shared.iter().map(|site| plan.sites[site.index()].peak_share).sum::<f32>() <= RESIDENT_SHARE {
        return BTreeSet::new();
    }

    let drains = function.synchronisations(nest);
    for access in &mut accesses {
        let (site, count) = (access.site, access.count);
        let mut is_shared = false;
        for pattern in patterns(access) {
            let joins = match *pattern {
                Pattern::Tile { random, range_share, .. } => random || range_share > 0.0 && shared.contains(&site),
                Pattern::Gather { .. } | Pattern::Scatter => {
                    shared.contains(&site) || drains > count / ACCESSES_PER_DRAIN
                }
                _ => false,
            };
            if joins {
                (*pattern, is_shared) = (Pattern::Shared, true);
            }
        }
        if is_shared {
            access.obstacle = None;
            shared.insert(site);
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
                share_function(plan, function, shared);
            }
        }
        let planned = plan.functions.get_mut(&owner.id).expect("it has a nest");
        planned.calls.entry(owner.outline.calls[call].ordinal).and_modify(|call| call.shares |= helps);
    }
}

/// Its own sections would take the lines from under its caller.
fn share_function(plan: &mut Plan, function: &Function, shared: &BTreeSet<SiteId>) {
    let new = || FunctionPlan { symbol: function.outline.symbol.clone(), ..FunctionPlan::default() };
    let planned = plan.functions.entry(function.id).or_insert_with(new);
    planned.shares = true;
    for access in planned.accesses.values_mut().filter(|access| shared.contains(&access.site)) {
        access.obstacle = None;
        patterns(access).filter(|pattern| **pattern != Pattern::Shared).for_each(|pattern| *pattern = Pattern::Guard);
    }
}
