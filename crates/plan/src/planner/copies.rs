//! Passes a nest's plan on to copies of it that happened not to run.
//!
//! Inlining copies a loop into each of its callers. Which copy runs may depend on the input's size, or, under a
//! work-stealing scheduler, on luck. A copy without a plan would fault on every access, so a loop that did not run
//! takes the plan of a nest that has much the same accesses, from the same lines of source. So does a call that
//! allocates.
//!
//! A template has a loop for each type, and the types may depend on the input too. Such *siblings* differ in the widths of
//! their accesses. They take only a plan that has random accesses, since page faults serve a sweep tolerably.

use super::choice::line_bytes;
use crate::scales::{MAX_COPIES, MAX_SIBLINGS, MIN_SAMPLES};
use crate::{
    AccessKind, AccessPlan, CallPlan, FunctionId, FunctionOutline, FunctionPlan, Location, LoopPlan, Outline, Pattern,
    Plan, Profile, SourceLine,
};
use std::collections::{BTreeMap, HashMap};

/// The share of their accesses that copies have in common.
const LIKENESS: f64 = 0.7;
/// How many frames of inlining identify an instruction that has none in the user's code.
const LIBRARY_FRAMES: usize = 4;

/// What all copies of an access have in common; the last is a count of those before it that have the same rest.
type Likeness<'a> = (&'a [SourceLine], AccessKind, usize);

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
            let (lines, kind) = (origin(&access.location), access.kind);
            let earlier = seen.entry((lines, kind)).and_modify(|earlier| *earlier += 1).or_insert(0);
            accesses.insert((lines, kind, *earlier), index);
        }
        Self { function, loops: (outer..function.loops.len()).filter(|&inner| inside(Some(inner))).collect(), accesses }
    }

    /// The share of their accesses that both have, and the share that also have the same width.
    fn likeness(&self, other: &Self) -> [f64; 2] {
        let shared = self.accesses.iter().filter(|(key, _)| !key.0.is_empty()).filter_map(|(key, &index)| {
            Some(self.function.accesses[index].width == other.function.accesses[*other.accesses.get(key)?].width)
        });
        let all = self.accesses.len().max(other.accesses.len()).max(1);
        [shared.clone().count(), shared.filter(|&is_as_wide| is_as_wide).count()].map(|count| count as f64 / all as f64)
    }

    /// Whether it jumps about in the program's own code. A library's generic loop has many unrelated uses.
    fn serves_siblings(&self, planned: &FunctionPlan) -> bool {
        self.accesses.values().map(|&index| &self.function.accesses[index]).any(|access| {
            access.location.0.first().is_some_and(SourceLine::is_users)
                && planned.accesses.get(&access.ordinal).is_some_and(|it| it.patterns().any(Pattern::is_random))
        })
    }
}

/// A planned nest, and the loops that are to take its plan.
struct Donor<'a> {
    body: Body<'a>,
    serves_siblings: bool,
    copies: Vec<Body<'a>>,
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
    let mut donors = BTreeMap::<usize, Vec<Donor>>::new();
    for &function in functions {
        let Some(planned) = original.get(&function.id()) else { continue };
        let is_nest =
            |&index: &usize| planned.loops.get(&function.loops[index].ordinal).is_some_and(|found| found.nest);
        for body in (0..function.loops.len()).filter(is_nest).map(|index| Body::new(function, index)) {
            let serves_siblings = body.serves_siblings(planned);
            donors.entry(body.loops.len()).or_default().push(Donor { body, serves_siblings, copies: Vec::new() });
        }
    }
    for &function in functions {
        let mut taken = Vec::new();
        for outer in 0..function.loops.len() {
            let iterations = |&index: &usize| counter(profile, function, function.iteration_counter(index));
            if iterations(&outer) >= u64::from(MIN_SAMPLES) || taken.contains(&outer) {
                continue;
            }
            let body = Body::new(function, outer);
            let candidates = donors.get_mut(&body.loops.len()).into_iter().flatten();
            let alike = candidates.filter_map(|donor| {
                let [as_sibling, as_copy] = donor.body.likeness(&body);
                let likeness = if donor.serves_siblings { as_sibling } else { as_copy };
                (likeness >= LIKENESS).then_some((likeness + as_copy, &mut donor.copies))
            });
            if body.loops.iter().all(|inner| iterations(inner) < u64::from(MIN_SAMPLES))
                && let Some((_, copies)) = alike.max_by(|a, b| a.0.total_cmp(&b.0))
            {
                taken.extend(&body.loops);
                copies.push(body);
            }
        }
    }
    let is_specific = |it: &&Donor| it.copies.len() <= if it.serves_siblings { MAX_SIBLINGS } else { MAX_COPIES };
    for Donor { body: donor, copies, .. } in donors.values().flatten().filter(is_specific) {
        for copy in copies {
            copy_nest(donor, &original[&donor.function.id()], copy, entry(plan, copy.function));
        }
    }
}

fn copy_nest(donor: &Body, from: &FunctionPlan, copy: &Body, to: &mut FunctionPlan) {
    let first_group = to.next_group();
    for (likeness, &index) in &copy.accesses {
        let ordinal = |&model: &usize| donor.function.accesses[model].ordinal;
        if donor.accesses.get(likeness).is_some_and(|model| from.local_accesses.contains(&ordinal(model))) {
            to.local_accesses.insert(copy.function.accesses[index].ordinal);
        }
        let model = donor.accesses.get(likeness).and_then(|model| from.accesses.get(&ordinal(model)));
        if let Some(model) = model {
            let access = &copy.function.accesses[index];
            let widths = donor.function.accesses[donor.accesses[likeness]].width.zip(access.width);
            let scale = |pattern| widths.map_or(pattern, |(from, to)| scaled(pattern, from, to));
            let location = access.location.clone();
            to.accesses.entry(access.ordinal).or_insert(AccessPlan {
                pattern: scale(model.pattern),
                source_pattern: model.source_pattern.map(scale),
                location,
                inferred: true,
                ..model.regrouped(first_group)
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

/// The pattern of an access that is `to` bytes wide, whose sibling is `from` bytes wide.
fn scaled(pattern: Pattern, from: u32, to: u32) -> Pattern {
    match pattern {
        _ if from == to => pattern,
        Pattern::Gather { writes, line_bytes: bytes } => {
            Pattern::Gather { writes, line_bytes: line_bytes(f64::from(bytes) * f64::from(to) / f64::from(from)) }
        }
        // Its records have another size.
        Pattern::Fields { .. } => Pattern::SWEEP,
        _ => pattern,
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
