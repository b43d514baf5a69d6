//! Makes one plan of several unrelated runs, such as a library's training and a user's script.
//!
//! The planner judges by shares of a run's heap and of its work, so in a merged profile the largest run would hide the others.
//! Each run is planned alone instead. An outermost loop then takes its plan from the first of the runs that ask most of it.

use crate::scales::PHASE_ITERATIONS;
use crate::{FunctionOutline, FunctionPlan, Ordinal, Outline, Pattern, Plan, SiteId};
use std::collections::BTreeSet;

/// One plan for the program that `outlines` describe, from the plans of its `trainings` and that of the user's `own` runs.
pub fn layered(trainings: Vec<Plan>, own: Plan, outlines: &[Outline]) -> Plan {
    if trainings.is_empty() {
        return own;
    }
    let plans = trainings.into_iter().chain([own]).map(|plan| without_incidentals(plan, outlines));
    plans.reduce(|upper, lower| lay_over(upper, lower, outlines)).unwrap_or_default()
}

/// A library's sweep serves many callers. The next may run it in place, or with other strides, and a wrong plan
/// would then cost far more than the page faults that it is to save. Nor do the loops count that hardly ran, such as a library's dispatch.
fn without_incidentals(mut plan: Plan, outlines: &[Outline]) -> Plan {
    for outline in outlines.iter().flat_map(|module| &module.functions) {
        let Some(function) = plan.functions.get_mut(&outline.id()) else { continue };
        // Its one output may be small, or wanted again at once; and the pager has threads to send it.
        let appends = function.accesses.values_mut().filter(|access| access.pattern == Pattern::Combining { count: 1 });
        appends.for_each(|access| access.pattern = Pattern::Guard);
        for ordinals in outermost_loops(outline).map(|region| ordinals_in(outline, Some(region))) {
            let calls = || ordinals.iter().any(|ordinal| function.calls.contains_key(ordinal));
            let mut loops = ordinals.iter().filter_map(|ordinal| function.loops.get(ordinal));
            if loops.all(|runs| runs.iterations < PHASE_ITERATIONS) || need(function, &ordinals).0 == 0 && !calls() {
                function.accesses.retain(|ordinal, _| !ordinals.contains(ordinal));
                plan.general.entry(outline.id()).and_modify(|it| it.governed_loops = &it.governed_loops - &ordinals);
            }
        }
    }
    plan.general.retain(|_, general| general.is_called || !general.governed_loops.is_empty());
    plan
}

fn outermost_loops(outline: &FunctionOutline) -> impl Iterator<Item = usize> {
    (0..outline.loops.len()).filter(|&index| outline.loops[index].parent.is_none())
}

fn lay_over(mut upper: Plan, mut lower: Plan, outlines: &[Outline]) -> Plan {
    let mut ids = Vec::new();
    for site in lower.sites {
        let index = upper.sites.iter().position(|known| known.label == site.label).unwrap_or(upper.sites.len());
        ids.push(SiteId(u32::try_from(index).expect("sites are few")));
        upper.sites.extend((index == upper.sites.len()).then_some(site));
    }
    for outline in outlines.iter().flat_map(|module| &module.functions) {
        let Some(mut from) = lower.functions.remove(&outline.id()) else { continue };
        let tags = from.calls.values_mut().filter_map(|call| call.site.as_mut());
        tags.chain(from.accesses.values_mut().map(|access| &mut access.site))
            .for_each(|site| *site = ids[site.index()]);
        upper.functions.entry(outline.id()).and_modify(|to| fill_in(to, &from, outline)).or_insert(from);
    }
    for (id, from) in lower.general {
        let to = upper.general.entry(id).or_default();
        to.governed_loops.extend(from.governed_loops);
        to.long_loops.extend(from.long_loops);
        to.is_called |= from.is_called;
        to.is_hot |= from.is_hot;
    }
    upper
}

fn fill_in(to: &mut FunctionPlan, from: &FunctionPlan, outline: &FunctionOutline) {
    for region in outermost_loops(outline).map(Some).chain([None]) {
        let ordinals = ordinals_in(outline, region);
        if need(from, &ordinals) <= need(to, &ordinals) {
            continue;
        }
        let first_group = to.next_group();
        to.shares |= from.shares;
        for &ordinal in &ordinals {
            to.accesses.remove(&ordinal);
            to.accesses.extend(from.accesses.get(&ordinal).map(|access| (ordinal, access.regrouped(first_group))));
            to.loops.remove(&ordinal);
            to.loops.extend(from.loops.get(&ordinal).map(|counts| (ordinal, counts.clone())));
            to.calls.extend(from.calls.get(&ordinal).map(|call| (ordinal, call.clone())));
        }
        to.local_accesses = &(&to.local_accesses - &ordinals) | &(&from.local_accesses & &ordinals);
        to.general_accesses = &(&to.general_accesses - &ordinals) | &(&from.general_accesses & &ordinals);
    }
}

/// Everything in an outermost loop, or else outside all loops.
fn ordinals_in(outline: &FunctionOutline, region: Option<usize>) -> BTreeSet<Ordinal> {
    let accesses = outline.accesses.iter().map(|access| (access.ordinal, access.within));
    let calls = outline.calls.iter().map(|call| (call.ordinal, call.within));
    let loops = outline.loops.iter().enumerate().map(|(index, found)| (found.ordinal, Some(index)));
    let inside =
        accesses.chain(calls).chain(loops).filter(|&(_, within)| outline.loops_around(within).last() == region);
    inside.map(|(ordinal, _)| ordinal).collect()
}

/// How many patterns are not sweeps, and whether there is any at all.
/// A gather serves a sweep at a few times the cost, but a stream would serve random accesses at a thousand.
fn need(plan: &FunctionPlan, ordinals: &BTreeSet<Ordinal>) -> (usize, bool) {
    let patterns =
        || ordinals.iter().filter_map(|ordinal| plan.accesses.get(ordinal)).flat_map(|access| access.patterns());
    let is_no_sweep = |pattern: &Pattern| pattern.is_random() || matches!(pattern, Pattern::Combining { count: 2.. });
    (patterns().filter(is_no_sweep).count(), patterns().any(|pattern| pattern != Pattern::Guard))
}
