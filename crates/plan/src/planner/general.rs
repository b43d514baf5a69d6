//! Chooses the code that gets a general version: the loops that a governor may move there, and whatever they can call.
//!
//! No pattern matters here, since a pattern may be what the profile got wrong. A loop is chosen if a real share of the
//! accesses to far memory happen during it, in its own body or in any function that it calls.

use super::batches::far_accesses;
use super::program::{Function, Program};
use super::sites::Sites;
use crate::scales::{BATCH_ITERATIONS, BRIEF_ITERATIONS, NEGLIGIBLE_RATIO, PHASE_ITERATIONS};
use crate::{FunctionId, FunctionOutline, GeneralPlan, Outline};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
/// A function is a likely target of a call through a pointer if it ran at least this fraction as often as the call.
const LIKELY_TARGET: f64 = 1.0 / 256.0;
/// A function is hot if it does this fraction of the busiest one's work.
const HOT_DIVISOR: u64 = 1 << 14;
/// A loop is long from this many iterations for each entry. No binary search is.
const LONG_TRIPS: u64 = 32;
/// Tuning time grows with the accesses and calls of the functions that are copied. These are the most for those that ran,
/// and for those that did not.
const MAX_HOT_SIZE: usize = 12_000;
const MAX_COLD_SIZE: usize = 1_500;

pub fn plan(program: &Program, sites: &Sites, outlines: &[Outline]) -> BTreeMap<FunctionId, GeneralPlan> {
    let mut traffic = Traffic::new(program, sites);
    let all_touches: f64 = traffic.own.values().flatten().map(|&(_, touches)| touches).sum();
    let least = all_touches / f64::from(NEGLIGIBLE_RATIO);
    let mut governed: Vec<_> = program
        .functions()
        .flat_map(|function| traffic.governed_loops(function, least).into_iter().map(move |found| (function, found)))
        .collect();
    governed.sort_by(|(_, (_, left)), (_, (_, right))| right.total_cmp(left));

    let outlines: BTreeMap<_, _> = outlines.iter().flat_map(|one| &one.functions).map(|one| (one.id(), one)).collect();
    let mut plans = BTreeMap::<_, GeneralPlan>::new();
    let (mut hot_room, mut cold_room) = (MAX_HOT_SIZE, MAX_COLD_SIZE);
    let mut cold = VecDeque::new();
    let least_work = program.functions().map(work).max().unwrap_or(0) / HOT_DIVISOR;
    let hot_plan = |function| profiled_plan(function, least_work);
    for &(function, (index, _)) in &governed {
        if !plans.contains_key(&function.id) && !take(&mut hot_room, Some(function.outline)) {
            continue;
        }
        let plan = plans.entry(function.id).or_insert_with(|| hot_plan(function));
        plan.governed_loops.insert(function.outline.loops[index].ordinal);
        let mut pending: VecDeque<_> = traffic.callees(function, Some(index)).into();
        while let Some((id, has_run)) = pending.pop_front() {
            let Some(callee) = program.function(id).filter(|_| has_run) else {
                cold.push_back(id);
                continue;
            };
            if (plans.contains_key(&id) || take(&mut hot_room, Some(callee.outline)))
                && !std::mem::replace(&mut plans.entry(id).or_insert_with(|| hot_plan(callee)).is_called, true)
            {
                pending.extend(traffic.callees(callee, None));
            }
        }
    }
    while let Some(id) = cold.pop_front() {
        let outline = outlines.get(&id).copied();
        let loops = outline.iter().flat_map(|outline| &outline.loops).map(|found| found.ordinal);
        let cold_plan = || GeneralPlan { long_loops: loops.collect(), ..GeneralPlan::default() };
        if (plans.contains_key(&id) || take(&mut cold_room, outline))
            && !std::mem::replace(&mut plans.entry(id).or_insert_with(cold_plan).is_called, true)
        {
            cold.extend(outline.iter().flat_map(|outline| &outline.calls).filter_map(|call| call.callee));
        }
    }
    // A larger input may take a hot function's other branch: libstdc++ merges backwards if the first half is the longer.
    for (function, _) in governed {
        let Some(plan) = plans.get_mut(&function.id) else { continue };
        for (index, found) in function.outline.loops.iter().enumerate() {
            let size = function.outline.accesses.iter().filter(|one| function.encloses(index, one.within)).count();
            let is_new = found.parent.is_none() && function.entries(index) == 0 && (1..=cold_room).contains(&size);
            if is_new && plan.governed_loops.insert(found.ordinal) {
                cold_room -= size;
            }
        }
    }
    plans
}

/// Takes a function's size out of `room`, if it fits. One that has no outline only computes, or is not ours.
fn take(room: &mut usize, outline: Option<&FunctionOutline>) -> bool {
    let size = outline.map_or(0, |outline| outline.accesses.len() + outline.calls.len());
    room.checked_sub(size).map(|left| *room = left).is_some()
}

/// Its calls, or the iterations of its busiest loop.
fn work(function: &Function) -> u64 {
    (0..function.outline.loops.len()).map(|index| function.iterations(index)).fold(function.profile.entries, u64::max)
}

fn profiled_plan(function: &Function, least_work: u64) -> GeneralPlan {
    // A loop that only a larger input reaches, such as the last merge of Rust's stable sort, may well be long.
    let is_long = |&index: &usize| function.iterations(index) / LONG_TRIPS >= function.entries(index);
    let long = (0..function.outline.loops.len()).filter(is_long);
    let long_loops = long.map(|index| function.outline.loops[index].ordinal).collect();
    GeneralPlan { is_hot: work(function) >= least_work, long_loops, ..GeneralPlan::default() }
}

/// Counts accesses to far memory, including those of callees.
struct Traffic<'a> {
    program: &'a Program<'a>,
    /// Each function's own, with the innermost loop of each.
    own: BTreeMap<FunctionId, Vec<(Option<usize>, f64)>>,
    /// The functions that ran more often than direct calls account for, with the difference.
    called_indirectly: Vec<(FunctionId, f64)>,
    per_call: BTreeMap<FunctionId, f64>,
}

impl<'a> Traffic<'a> {
    fn new(program: &'a Program<'a>, sites: &Sites) -> Self {
        let own = |function: &Function| {
            let accesses = far_accesses(function, sites).into_iter().filter(|access| !access.is_harmless);
            accesses.map(|access| (access.outline.within, access.touches)).collect()
        };
        let mut entries: BTreeMap<_, _> = program.functions().map(|one| (one.id, one.profile.entries)).collect();
        for function in program.functions() {
            for (index, call) in function.outline.calls.iter().enumerate() {
                if let Some(left) = call.callee.and_then(|callee| entries.get_mut(&callee)) {
                    *left = left.saturating_sub(function.calls(index));
                }
            }
        }
        let mut traffic = Self {
            program,
            own: program.functions().map(|function| (function.id, own(function))).collect(),
            called_indirectly: entries.into_iter().filter(|one| one.1 > 0).map(|(id, n)| (id, n as f64)).collect(),
            per_call: BTreeMap::new(),
        };
        // What does a whole batch in each call is a task that some scheduler has called, and governs its own loops.
        let mut callbacks = traffic.called_indirectly.clone();
        callbacks.retain(|&(id, _)| traffic.per_call(id) < BATCH_ITERATIONS as f64);
        Self { called_indirectly: callbacks, per_call: BTreeMap::new(), ..traffic }
    }

    /// What one call may reach, each with a weight.
    fn targets(&self, function: &Function, call: usize) -> Vec<(FunctionId, f64)> {
        let (outline, count) = (&function.outline.calls[call], function.calls(call) as f64);
        match outline.callee {
            Some(callee) => vec![(callee, 1.0)],
            None if outline.is_call && count > 0.0 => self
                .called_indirectly
                .iter()
                .copied()
                .filter(|&(_, entries)| entries >= LIKELY_TARGET * count)
                .collect(),
            None => Vec::new(),
        }
    }

    fn calls_in(function: &Function, within: Option<usize>) -> Vec<usize> {
        let is_inside =
            |&call: &usize| within.is_none_or(|at| function.encloses(at, function.outline.calls[call].within));
        (0..function.outline.calls.len()).filter(is_inside).collect()
    }

    /// What a loop or a whole function may call, and whether that call ran. The most frequent come first.
    fn callees(&self, function: &Function, within: Option<usize>) -> Vec<(FunctionId, bool)> {
        let mut calls = Self::calls_in(function, within);
        calls.sort_by_key(|&call| std::cmp::Reverse(function.calls(call)));
        let targets =
            |call| self.targets(function, call).into_iter().map(move |(id, _)| (id, function.calls(call) > 0));
        calls.into_iter().flat_map(targets).collect()
    }

    /// All that happen during a loop, or during all calls of a function.
    fn during(&mut self, function: &Function, within: Option<usize>) -> f64 {
        let own =
            self.own[&function.id].iter().filter(|(at, _)| within.is_none_or(|outer| function.encloses(outer, *at)));
        let mut sum: f64 = own.map(|(_, touches)| touches).sum();
        for call in Self::calls_in(function, within).into_iter().filter(|&call| function.calls(call) > 0) {
            let targets = self.targets(function, call);
            let weights: f64 = targets.iter().map(|(_, weight)| weight).sum();
            for (id, weight) in targets {
                sum += function.calls(call) as f64 * weight / weights * self.per_call(id);
            }
        }
        sum
    }

    /// A recursive call counts for nothing, as its accesses are already among the function's own.
    fn per_call(&mut self, id: FunctionId) -> f64 {
        if let Some(function) = self.program.function(id).filter(|_| !self.per_call.contains_key(&id)) {
            self.per_call.insert(id, 0.0);
            let mean = self.during(function, None) / function.profile.entries.max(1) as f64;
            self.per_call.insert(id, mean);
        }
        self.per_call.get(&id).copied().unwrap_or(0.0)
    }

    /// How often a loop has called its own function. A walk through a tree enters such a loop at each node, but is one phase.
    fn recursive_calls(function: &Function, within: usize) -> u64 {
        let calls = Self::calls_in(function, Some(within)).into_iter();
        calls
            .filter(|&call| function.outline.calls[call].callee == Some(function.id))
            .map(|call| function.calls(call))
            .sum()
    }

    /// The loops to govern, each with the accesses that happen during it.
    fn governed_loops(&mut self, function: &Function, least: f64) -> Vec<(usize, f64)> {
        let loops = &function.outline.loops;
        let during: Vec<_> = (0..loops.len()).map(|index| self.during(function, Some(index))).collect();
        // A loop with a phase in each entry needs no help from the loop around it. One with a phase in each iteration could
        // not change its version in time.
        let is_phase = |index: usize, times: u64| during[index] >= PHASE_ITERATIONS as f64 * times as f64;
        // The pass lengthens the chunks of a dynamic schedule, so it is the loop over one chunk that runs long.
        let entries = |index: usize| {
            let all = function.entries(loops[index].parent.filter(|&at| loops[at].takes_chunks).unwrap_or(index));
            all.saturating_sub(Self::recursive_calls(function, index)).max(1)
        };
        let is_fit = |index: usize| {
            during[index] > least
                && during[index] >= BRIEF_ITERATIONS as f64 * entries(index) as f64
                && !is_phase(index, function.iterations(index))
                && !loops[index].takes_chunks
        };
        let fit: BTreeSet<_> = (0..loops.len()).filter(|&index| is_fit(index)).collect();
        let is_outermost = |&index: &usize| {
            is_phase(index, entries(index))
                || !function.outline.loops_around(loops[index].parent).any(|around| fit.contains(&around))
        };
        fit.iter().copied().filter(is_outermost).map(|index| (index, during[index])).collect()
    }
}
