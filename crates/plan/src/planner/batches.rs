//! Finds the accesses that are better left to page faults, in a [pipeline](Pipeline).
//!
//! A query engine has hundreds of loops that each run over a few thousand rows. Most read and write scratch vectors that
//! never leave local memory, or a short block that read-ahead brings in two faults. A section would have to start afresh for
//! each batch, which costs far more. A few probe a large table, and fault many times in each batch. All these objects may come
//! from one site, so it is the profile's [page faults](crate::AccessProfile::page_faults) that tell them apart.

use super::paging::mostly_wait;
use super::program::{Function, Pipeline, Program};
use super::shape::{FarAccess, Shape};
use super::sites::Sites;
use crate::scales::{BRIEF_ITERATIONS, NEGLIGIBLE_RATIO, PHASE_ITERATIONS, TINY_SHARE};
use std::collections::BTreeSet;

/// With fewer functions that loop over batches, each one's sections can keep their lines and buffers until its next turn.
const PIPELINE_STAGES: usize = 32;
/// A sweep that goes on for so long, from batch to batch, repays a section.
const LONG_RUN_BYTES: f64 = 1024.0 * 1024.0;
/// Starting a section for a batch costs about as much as this many faults.
const FAULTS_PER_START: u64 = 8;

/// Whether the program is a pipeline. A stage is a function whose batch loops make a real share of all accesses to the heap.
pub fn pipeline(program: &Program) -> Option<Pipeline> {
    let accesses = || program.functions().flat_map(|function| function.profile.accesses.values());
    let least_touches = accesses().map(|access| access.motion.touches).sum::<f64>() / f64::from(NEGLIGIBLE_RATIO);
    let is_stage = |function: &&Function| {
        let in_batches = function.profile.accesses.iter().filter(|&(&index, _)| {
            let outermost = function.outline.loops_around(function.outline.accesses[index].within).last();
            matches!(Run::of(function, outermost), Run::Batch { .. })
        });
        in_batches.map(|(_, access)| access.motion.touches).sum::<f64>() > least_touches
    };
    let stages = program.functions().filter(is_stage).count();
    let misses = accesses().fold(0, |sum: u64, access| sum.saturating_add(access.page_faults));
    (stages >= PIPELINE_STAGES).then_some(Pipeline { negligible_misses: misses / u64::from(NEGLIGIBLE_RATIO) })
}

/// A function's far accesses. Those that need no section are made [still](Shape::Still).
pub fn far_accesses<'a>(function: &Function<'a>, sites: &Sites) -> Vec<FarAccess<'a>> {
    let mut all = FarAccess::all(function, sites);
    let Some(pipeline) = function.pipeline else { return all };
    let outermost = |access: &FarAccess| function.outline.loops_around(access.outline.within).last();
    let tiny_bytes = f64::from(TINY_SHARE) * sites.peak_bytes();
    let in_need =
        all.iter().filter(|access| needs_section(pipeline, access, Run::of(function, outermost(access)), tiny_bytes));
    let in_need: BTreeSet<_> = in_need.map(outermost).collect();
    for access in &mut all {
        let run = Run::of(function, outermost(access));
        let (is_needed, has_needy_neighbour) =
            (needs_section(pipeline, access, run, tiny_bytes), in_need.contains(&outermost(access)));
        access.shape = match (run, access.shape) {
            (Run::Phase, _) => continue,
            (Run::Brief, _) if has_needy_neighbour => continue,
            // It may only follow another access to its record, which a gather would not map.
            (Run::Batch { .. }, Shape::Random { .. }) if has_needy_neighbour => continue,
            // A tile would be given up between batches, as the next loop has tiles of its own.
            (Run::Batch { .. }, Shape::Wander { .. }) if is_needed => Shape::Random { run_bytes: access.width() },
            _ if is_needed => continue,
            _ => {
                access.is_harmless = is_harmless(access, run);
                Shape::Still
            }
        };
    }
    all
}

/// How long the outermost loop around an access runs each time.
#[derive(Clone, Copy)]
enum Run {
    /// A few iterations, or there is no loop. A caller's loop drives it.
    Brief,
    /// Too few to spread the cost of a section's start.
    Batch {
        entries: u64,
    },
    Phase,
}

impl Run {
    fn of(function: &Function, outermost: Option<usize>) -> Self {
        let (work, entries) = outermost.map_or((0, 1), |at| (function.work(at), function.entries(at).max(1)));
        match work / entries {
            ..BRIEF_ITERATIONS => Self::Brief,
            BRIEF_ITERATIONS..PHASE_ITERATIONS => Self::Batch { entries },
            _ => Self::Phase,
        }
    }
}

fn needs_section(pipeline: Pipeline, access: &FarAccess, run: Run, tiny_bytes: f64) -> bool {
    let misses = access.profile.page_faults;
    match (access.shape, run) {
        (Shape::Still, _) => false,
        (Shape::Sweep { run_bytes, .. }, _) if run_bytes >= LONG_RUN_BYTES => true,
        (Shape::Wander { range_bytes }, _) if range_bytes <= tiny_bytes => false,
        _ if misses < pipeline.negligible_misses => false,
        (_, Run::Batch { entries }) => misses / FAULTS_PER_START >= entries,
        (Shape::Sweep { .. }, _) => false,
        _ => mostly_wait([access]),
    }
}

/// For an access that needs no section. One that jumps about may yet need the general tier, once its table has grown.
fn is_harmless(access: &FarAccess, run: Run) -> bool {
    match (access.shape, run) {
        (Shape::Sweep { .. } | Shape::Still, _) => true,
        (_, Run::Batch { entries }) => access.profile.page_faults < entries,
        _ => !mostly_wait([access]),
    }
}
