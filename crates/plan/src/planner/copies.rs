//! Passes a nest's plan on to copies of it that happened not to run.
//!
//! Inlining copies a loop into each of its callers. Which copy runs may depend on the input's size, or, under a
//! work-stealing scheduler, on luck. A copy without a plan would fault on every access, so a loop that did not run
//! takes the plan of a nest that has much the same accesses, from the same lines of source. So does a call that
//! allocates.

use crate::scales::{FEWEST_SAMPLES, MOST_COPIES};
use crate::{
    AccessKind, AccessPlan, CallPlan, FunctionId, FunctionOutline, FunctionPlan, Location, LoopPlan, Outline, Plan,
    Profile, SourceLine,
};
use std::collections::{BTreeMap, HashMap};

/// The share of their accesses that copies have in common.
const LIKENESS: f64 = 0.7;
/// How many frames of inlining identify an instruction that has none in the user's code.
const LIBRARY_FRAMES: usize = 4;

/// What all copies of an access have in common; the last is a count of those before it that have the same rest.
type Likeness<'a> = (&'a [SourceLine], AccessKind, Option<u32>, usize);

/// A loop, with all that is inside it, as positions in its function's outline.
struct Body<'a> {
    function: &'a FunctionOutline,
    loops: Vec<usize>,
    accesses: HashMap<Likeness<'a>, usize>,
}

impl<'a> Body<'a> {
    fn new(function: &'a FunctionOutline, outer: usize) -> Self {
        let inside = |within| function.loops_around(within).any(|around| around == outer);
        let mut accesses = HashMap::new();
        let mut seen = HashMap::new();
        for (index, access) in function.accesses.iter().enumerate().filter(|(_, access)| inside(access.within)) {
            let (lines, kind, width) = (origin(&access.location), access.kind, access.width);
            let earlier = seen.entry((lines, kind, width)).and_modify(|earlier| *earlier += 1).or_insert(0);
            accesses.insert((lines, kind, width, *earlier), index);
        }
        Self { function, loops: (outer..function.loops.len()).filter(|&inner| inside(Some(inner))).collect(), accesses }
    }

    fn likeness(&self, other: &Self) -> f64 {
        let shared = self.accesses.keys().filter(|key| !key.0.is_empty() && other.accesses.contains_key(*key)).count();
        shared as f64 / self.accesses.len().max(other.accesses.len()).max(1) as f64
    }
}

/// The frames of an inlining chain that do not depend on where its code was inlined.
fn origin(location: &Location) -> &[SourceLine] {
    let frames =
        location.0.iter().position(|line| line.line != 0 && line.is_users()).map_or(LIBRARY_FRAMES, |user| user + 1);
    &location.0[..frames.min(location.0.len())]
}

pub fn adopt(plan: &mut Plan, profile: &Profile, outlines: &[Outline]) {
    let functions: Vec<_> = outlines.iter().flat_map(|module| &module.functions).collect();
    let original = plan.functions.clone();
    adopt_nests(plan, &original, profile, &functions);
    adopt_tags(plan, &original, profile, &functions);
}

fn counter(profile: &Profile, function: &FunctionOutline, counter: usize) -> u64 {
    profile.functions.get(&function.id()).and_then(|ran| ran.counters.get(counter)).copied().unwrap_or(0)
}

fn entry<'a>(plan: &'a mut Plan, function: &FunctionOutline) -> &'a mut FunctionPlan {
    let new = || FunctionPlan { symbol: function.symbol.clone(), ..FunctionPlan::default() };
    plan.functions.entry(function.id()).or_insert_with(new)
}

fn adopt_nests(
    plan: &mut Plan,
    original: &BTreeMap<FunctionId, FunctionPlan>,
    profile: &Profile,
    functions: &[&FunctionOutline],
) {
    // By the number of their loops, which copies must share so that they can be paired.
    let mut donors = BTreeMap::<usize, Vec<(Body, Vec<Body>)>>::new();
    for &function in functions {
        let Some(planned) = original.get(&function.id()) else { continue };
        let is_nest =
            |&index: &usize| planned.loops.get(&function.loops[index].ordinal).is_some_and(|found| found.nest);
        for body in (0..function.loops.len()).filter(is_nest).map(|index| Body::new(function, index)) {
            donors.entry(body.loops.len()).or_default().push((body, Vec::new()));
        }
    }
    for &function in functions {
        let mut taken = Vec::new();
        for outer in 0..function.loops.len() {
            let iterations = |&index: &usize| counter(profile, function, function.iteration_counter(index));
            if iterations(&outer) >= u64::from(FEWEST_SAMPLES) || taken.contains(&outer) {
                continue;
            }
            let body = Body::new(function, outer);
            let candidates = donors.get_mut(&body.loops.len()).into_iter().flatten();
            let alike = candidates
                .map(|(donor, copies)| (donor.likeness(&body), copies))
                .filter(|(likeness, _)| *likeness >= LIKENESS);
            if body.loops.iter().all(|inner| iterations(inner) < u64::from(FEWEST_SAMPLES))
                && let Some((_, copies)) = alike.max_by(|a, b| a.0.total_cmp(&b.0))
            {
                taken.extend(&body.loops);
                copies.push(body);
            }
        }
    }
    for (donor, copies) in donors.values().flatten().filter(|(_, copies)| copies.len() <= MOST_COPIES) {
        for copy in copies {
            copy_nest(donor, &original[&donor.function.id()], copy, entry(plan, copy.function));
        }
    }
}

fn copy_nest(donor: &Body, from: &FunctionPlan, copy: &Body, to: &mut FunctionPlan) {
    let first_group = to.accesses.values().map(|access| access.group.max(access.source_group) + 1).max().unwrap_or(0);
    for (likeness, &index) in &copy.accesses {
        let ordinal = |&model: &usize| donor.function.accesses[model].ordinal;
        if donor.accesses.get(likeness).is_some_and(|model| from.local_accesses.contains(&ordinal(model))) {
            to.local_accesses.insert(copy.function.accesses[index].ordinal);
        }
        let model = donor.accesses.get(likeness).and_then(|model| from.accesses.get(&ordinal(model)));
        if let Some(model) = model {
            let access = &copy.function.accesses[index];
            let [group, source_group] = [model.group, model.source_group].map(|group| first_group + group);
            let location = access.location.clone();
            to.accesses.entry(access.ordinal).or_insert(AccessPlan {
                group,
                source_group,
                location,
                inferred: true,
                ..model.clone()
            });
        }
    }
    for (&model, &index) in donor.loops.iter().zip(&copy.loops) {
        let model: Option<&LoopPlan> = from.loops.get(&donor.function.loops[model].ordinal);
        to.loops.extend(model.map(|model| (copy.function.loops[index].ordinal, model.clone())));
    }
    let calls = |body: &Body<'_>| -> Vec<usize> {
        let calls = body.function.calls.iter().enumerate();
        calls
            .filter(|(_, call)| call.within.is_some_and(|within| body.loops.contains(&within)))
            .map(|(index, _)| index)
            .collect()
    };
    let models = calls(donor);
    for call in calls(copy).into_iter().map(|index| &copy.function.calls[index]) {
        let mut models = models.iter().map(|&index| &donor.function.calls[index]);
        let model = models.find(|model| origin(&model.location) == origin(&call.location));
        if let Some(model) = model.and_then(|model| from.calls.get(&model.ordinal)) {
            to.calls.insert(call.ordinal, CallPlan { count: model.count, shares: model.shares, ..CallPlan::default() });
        }
    }
}

/// Only the user's own lines are specific enough to say that two calls allocate the same thing.
fn adopt_tags(
    plan: &mut Plan,
    original: &BTreeMap<FunctionId, FunctionPlan>,
    profile: &Profile,
    functions: &[&FunctionOutline],
) {
    let mut sites = HashMap::new();
    for &function in functions {
        let Some(planned) = original.get(&function.id()) else { continue };
        for call in function.calls.iter().filter(|call| call.location.users_lines().next().is_some()) {
            if let Some(site) = planned.calls.get(&call.ordinal).and_then(|planned| planned.site) {
                sites.insert(
                    (call.location.users_lines().collect::<Vec<_>>(), origin(&call.location), call.callee),
                    site,
                );
            }
        }
    }
    for &function in functions {
        for (index, call) in function.calls.iter().enumerate() {
            if let Some(&site) =
                sites.get(&(call.location.users_lines().collect(), origin(&call.location), call.callee))
                && counter(profile, function, function.call_counter(index)) == 0
            {
                entry(plan, function).calls.entry(call.ordinal).or_default().site = Some(site);
            }
        }
    }
}
