//! Turns a profile into a plan.
//!
//! It asks four questions, each in a module that uses only the answers before it:
//!
//! 1. `sites`: which calls allocate a real share of the heap?
//! 2. `shape`: how does each access to those sites move? In a query engine, `batches` sets aside those that page faults serve better.
//! 3. `nests`: which accesses run together, on the same object?
//! 4. `choice`: which section serves them all?
//!
//! Then `growth` serves appends to vectors that grow, `sharing` finds a way for what `paging` says would fault, and `copies` sees to the copies of those loops that did not run.
//! Last, `general` chooses the code that the general tier can take over, should any of this be wrong.
//!
//! The profiled input is small, so every test is of a ratio, or of a length that does not grow with the input.

mod batches;
mod choice;
mod copies;
mod general;
mod growth;
mod layers;
mod nests;
mod paging;
mod program;
mod shape;
mod sharing;
mod sites;
#[cfg(test)]
mod tests;

use crate::scales::{BATCH_ITERATIONS, MIN_SAMPLES};
use crate::{AccessKind, AccessPlan, CallPlan, FunctionPlan, LoopPlan, Outline, Pattern, Plan, Profile, SitePlan};
use batches::far_accesses;
use choice::Choice;
pub use layers::layered;
use nests::Nests;
use program::{Function, Program};
use shape::{FarAccess, Shape};
use sites::{Sites, Tag};

/// The lender pairs for an object that is gathered in short batches, which could not fill a request to each of many lenders.
const NARROW_STRIPE: u32 = 1;
/// The lender pairs for a site that is much gathered from: a lender's core for each of the job's. Every round costs a send to each pair,
/// however small it is.
const GATHER_STRIPE: u32 = 2;

/// Plans the program that `outlines` describe. Whatever in `profile` does not match them is ignored.
pub fn plan(profile: &Profile, outlines: &[Outline]) -> Plan {
    let mut program = Program::new(profile, outlines);
    let pipeline = batches::pipeline(&program);
    program.set_pipeline(pipeline);
    let mut sites = Sites::new(profile, &program);
    let accesses: Vec<_> = program.functions().flat_map(|function| FarAccess::all(function, &sites)).collect();
    accesses.iter().filter(|access| access.fills_many_blocks()).for_each(|access| sites.note_shuffled(access.site));
    let mut uses = vec![SiteUse::default(); sites.all().len()];
    let mut plan = Plan::default();

    for function in program.functions() {
        let accesses = far_accesses(function, &sites);
        let nests = Nests::new(function, &accesses);
        let mut planned = counts(function, &nests, &sites);
        for (number, group) in (0..).zip(nests.groups(&accesses)) {
            let choice = Choice::new(&group, &sites);
            for access in &group.members {
                let pattern = choice.pattern(access);
                let is_gathered = matches!(pattern, Pattern::Gather { .. });
                let short_batches = is_gathered && in_short_batches(function, access, &accesses);
                uses[access.site.index()].add(access, short_batches, is_gathered);
                insert(&mut planned, access, &choice, number);
            }
        }
        growth::log(&mut planned, function, &nests, &accesses, &sites);
        let often = function.profile.accesses.iter().filter(|(_, access)| access.count >= u64::from(MIN_SAMPLES));
        planned.local_accesses = often.map(|(&index, _)| function.outline.accesses[index].ordinal).collect();
        accesses.iter().for_each(|far| _ = planned.local_accesses.remove(&far.outline.ordinal));
        if !planned.accesses.is_empty() || planned.calls.values().any(|call| call.site.is_some() || call.temporary) {
            plan.functions.insert(function.id, planned);
        }
    }

    plan.sites = (sites.all().iter().zip(uses))
        .map(|(site, used)| SitePlan {
            label: site.label.clone(),
            peak_share: share(site.peak_bytes / sites.peak_bytes()),
            lifetime_share: share(site.lifetime_share),
            density: ratio(used.touches / site.peak_bytes),
            stripe_width: used.stripe_width(),
        })
        .collect();
    // The next stage would fault on the lines that one stage has shared, and take them back.
    if pipeline.is_none() {
        sharing::share(&mut plan, &program, &sites);
    }
    copies::adopt(&mut plan, profile, outlines);
    plan.general = general::plan(&program, &sites, outlines);
    program.functions().for_each(|function| note_general_accesses(&mut plan, function));
    plan
}

fn note_general_accesses(plan: &mut Plan, Function { id, outline, .. }: &Function) {
    let (Some(general), Some(planned)) = (plan.general.get(id), plan.functions.get_mut(id)) else { return };
    let is_governed = |index: usize| general.governed_loops.contains(&outline.loops[index].ordinal);
    let covered = outline
        .accesses
        .iter()
        .filter(|access| general.is_called || outline.loops_around(access.within).any(is_governed));
    planned.general_accesses =
        covered.map(|access| access.ordinal).filter(|ordinal| planned.accesses.contains_key(ordinal)).collect();
}

/// The accesses to one site.
#[derive(Clone, Default)]
struct SiteUse {
    touches: f64,
    at_random: f64,
    in_short_batches: f64,
    gathered: f64,
}

impl SiteUse {
    fn add(&mut self, access: &FarAccess, short_batches: bool, is_gathered: bool) {
        self.touches += access.touches;
        self.at_random += if matches!(access.shape, Shape::Random { .. }) { access.touches } else { 0.0 };
        self.in_short_batches += if short_batches { access.touches } else { 0.0 };
        self.gathered += if is_gathered { access.touches } else { 0.0 };
    }

    fn stripe_width(&self) -> u32 {
        if self.in_short_batches * 2.0 > self.at_random {
            NARROW_STRIPE
        } else if self.gathered * 3.0 > self.touches {
            GATHER_STRIPE
        } else {
            0
        }
    }
}

/// Whether the access's addresses come from a short local array, past whose end there is nothing to look ahead to.
fn in_short_batches(function: &Function, access: &FarAccess, far: &[FarAccess]) -> bool {
    let is_far = |feeder: usize| far.iter().any(|other| other.index == feeder);
    let sweeps = |feeder: usize| {
        let motion = function.profile.accesses.get(&feeder).map(|profile| profile.motion);
        motion.is_some_and(|motion| motion.forward * 2.0 > motion.touches)
    };
    let mut drivers = access.outline.feeders.iter().copied().filter(|&feeder| sweeps(feeder)).peekable();
    let short = access
        .outline
        .within
        .is_some_and(|within| function.iterations(within) / BATCH_ITERATIONS <= function.entries(within));
    short && drivers.peek().is_some() && !drivers.any(is_far)
}

/// A function's plan without its accesses.
fn counts(function: &Function, nests: &Nests, sites: &Sites) -> FunctionPlan {
    let loops = function.outline.loops.iter().enumerate().map(|(index, outline)| {
        let (entries, iterations) = (function.entries(index), function.iterations(index));
        (outline.ordinal, LoopPlan { entries, iterations, nest: nests.is_nest(index), is_paged_first: false })
    });
    let calls = function.outline.calls.iter().enumerate().map(|(index, outline)| {
        let tag = sites.tag(function.id, index);
        let (site, temporary) = (tag.and_then(Tag::site), tag == Some(Tag::Temporary));
        (outline.ordinal, CallPlan { count: function.calls(index), site, temporary, shares: false })
    });
    FunctionPlan {
        symbol: function.outline.symbol.clone(),
        entries: function.profile.entries,
        accesses: Default::default(),
        general_accesses: Default::default(),
        local_accesses: Default::default(),
        shares: false,
        loops: loops.filter(|(_, planned)| planned.entries > 0).collect(),
        calls: calls.filter(|(_, planned)| planned.count > 0).collect(),
    }
}

/// Adds an access to a function's plan. The two halves of a copy share an entry.
fn insert(planned: &mut FunctionPlan, access: &FarAccess, choice: &Choice, group: u32) {
    let (pattern, density) = (choice.pattern(access), choice.density());
    let entry = planned.accesses.entry(access.outline.ordinal).or_insert_with(|| AccessPlan {
        pattern: Pattern::Guard,
        source_pattern: None,
        site: access.site,
        group,
        source_group: group,
        count: access.profile.count,
        inferred: false,
        obstacle: None,
        density,
        location: access.outline.location.clone(),
    });
    entry.obstacle = choice.obstacle(access).or(entry.obstacle.take());
    if access.outline.kind == AccessKind::BulkRead {
        (entry.source_pattern, entry.source_group) = (Some(pattern), group);
    } else {
        (entry.pattern, entry.site, entry.group, entry.density) = (pattern, access.site, group, density);
    }
}

/// Narrows a ratio for the plan, which holds only finite ones.
#[expect(clippy::cast_possible_truncation, reason = "a plan needs no more precision")]
fn ratio(value: f64) -> f32 {
    if value.is_nan() { 0.0 } else { value.clamp(0.0, 1e30) as f32 }
}

fn share(value: f64) -> f32 {
    ratio(value).min(1.0)
}

/// Rounds an estimate to a count of at least one.
#[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "the cast saturates")]
fn whole(value: f64) -> u32 {
    (value.round() as u32).max(1)
}
