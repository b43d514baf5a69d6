//! Finds the accesses that must be planned together: those that run in one nest, on one object.
//!
//! A nest is the smallest loop that runs long enough for each entry to pay for its sections. A larger one would join
//! phases that are better apart, such as the loop that fills an array and the loop that gathers from it.
//!
//! Sharing a site does not make two accesses companions. A pass from one buffer to another that then swap roles
//! touches both sites with both accesses, but never the same object at the same time.

use super::program::Function;
use super::shape::FarAccess;
use crate::scales::{LONG_ITERATIONS, PHASE_ITERATIONS};
use std::collections::{BTreeMap, BTreeSet};
/// Two accesses are companions if one found the other in its object this often.
const COMPANION_SHARE: f64 = 0.25;

/// Accesses of one nest to one object.
pub struct Group<'a> {
    pub members: Vec<&'a FarAccess<'a>>,
    /// The nest synchronises too often for stores to be buffered.
    pub drains_often: bool,
}

pub struct Nests<'a> {
    function: &'a Function<'a>,
    /// Loops that some access has chosen. The outermost of them are the nests.
    chosen: BTreeSet<usize>,
}

impl<'a> Nests<'a> {
    pub fn new(function: &'a Function<'a>, accesses: &[FarAccess]) -> Self {
        let busiest = accesses.iter().map(FarAccess::moves).fold(0.0, f64::max);
        let innermost = accesses.iter().filter(|access| access.is_hot()).filter_map(|access| {
            // An access in an outer loop that seldom turns must not pull the phases inside it together.
            let within = access.outline.within?;
            let is_outer = function.work(within) / PHASE_ITERATIONS > function.iterations(within);
            (!is_outer || access.moves() >= busiest).then_some(within)
        });
        let innermost: BTreeSet<_> = innermost.collect();
        Self { function, chosen: innermost.into_iter().map(|within| widen(function, within)).collect() }
    }

    pub fn is_nest(&self, loop_index: usize) -> bool {
        self.around(Some(loop_index)) == Some(loop_index)
    }

    /// The groups that have a hot member.
    pub fn groups<'b>(&self, accesses: &'b [FarAccess<'b>]) -> Vec<Group<'b>> {
        let mut by_nest = BTreeMap::<_, Vec<_>>::new();
        for access in accesses {
            by_nest.entry(self.around(access.outline.within)).or_default().push(access);
        }
        let mut groups = Vec::new();
        for (nest, mut ungrouped) in by_nest {
            let drains = nest.map_or(self.function.profile.entries, |nest| {
                self.function.synchronisations(nest).saturating_add(long_entries(self.function, nest))
            });
            while let Some(first) = ungrouped.iter().position(|access| access.is_hot()) {
                let mut members = vec![ungrouped.remove(first)];
                let mut searched = 0;
                while let Some(&member) = members.get(searched) {
                    members.extend(ungrouped.extract_if(.., |other| sees(member, other) || sees(other, member)));
                    searched += 1;
                }
                let busiest = members.iter().map(|access| access.profile.count).max().unwrap_or(0);
                groups.push(Group { members, drains_often: drains > busiest / LONG_ITERATIONS });
            }
        }
        groups
    }

    /// The nest that a loop is part of.
    pub fn around(&self, innermost: Option<usize>) -> Option<usize> {
        self.function.outline.loops_around(innermost).filter(|around| self.chosen.contains(around)).last()
    }
}

/// How often a nest will be entered, once its chunks have been lengthened.
fn long_entries(function: &Function, nest: usize) -> u64 {
    let is_chunk =
        function.outline.loops[nest].parent.is_some_and(|parent| function.outline.loops[parent].takes_chunks);
    function.entries(nest).min(if is_chunk { function.work(nest) / PHASE_ITERATIONS } else { u64::MAX })
}

/// Moves outwards from a loop for as long as it is short, and the next one would be interrupted less often.
fn widen(function: &Function, mut nest: usize) -> usize {
    while let Some(parent) = function.outline.loops[nest].parent
        && function.work(nest) / PHASE_ITERATIONS < function.entries(nest)
        && function.synchronisations(parent) - function.synchronisations(nest) < function.entries(nest)
    {
        nest = parent;
    }
    nest
}

fn sees(access: &FarAccess, other: &FarAccess) -> bool {
    let together = access.profile.companions.get(&other.index);
    together.is_some_and(|&together| together >= COMPANION_SHARE * access.profile.motion.touches)
}
