//! Chooses the part of a large program that is worth tuning, from a run that only counted calls and iterations.

use crate::scales::{MAX_COPIES, MAX_SIBLINGS, NEGLIGIBLE_RATIO};
use crate::{FunctionId, Profile};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;

/// A function is idle if it has less than this fraction of all calls and iterations.
const IDLE_DIVISOR: u64 = 1 << 18;
/// What a hot function could have called is taken along up to this size, so that it can be inlined and followed.
const MAX_CALLEE_INSTRUCTIONS: usize = 200;

/// The little that is known of a function before it is canonicalised.
pub struct Sketch {
    /// Its [stem](FunctionId::stem).
    pub id: FunctionId,
    /// Its size.
    pub instructions: usize,
    /// The stems of what it calls directly.
    pub callees: BTreeSet<FunctionId>,
    /// For each of its loops, a number that all copies of the loop share.
    pub loops: BTreeSet<u64>,
}

/// The functions that are profiled and may be rewritten. The others are compiled as they are.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scope {
    /// Those that matter for speed.
    busy: BTreeSet<FunctionId>,
    /// Those that only ran a little, such as an engine's parser. They are profiled because they allocate, and call the others.
    idle: BTreeSet<FunctionId>,
}

impl Scope {
    /// All that ran; the small callees of what is hot; and whatever holds or calls a copy of a hot loop, since which copy
    /// runs may depend on the input or on luck.
    pub fn choose(coverage: &Profile, sketches: &[Sketch]) -> Self {
        let iterations = |id| coverage.functions.get(id).map_or(0, |ran| ran.counters.iter().sum::<u64>());
        let work = |id| iterations(id) + coverage.functions.get(id).map_or(0, |ran| ran.entries);
        let all_work: u64 = coverage.functions.keys().map(work).sum();
        let least = all_work / u64::from(NEGLIGIBLE_RATIO);
        let small: BTreeSet<_> =
            sketches.iter().filter(|one| one.instructions <= MAX_CALLEE_INSTRUCTIONS).map(|one| one.id).collect();
        let (callers, copies) = (holders(sketches, |one| &one.callees), holders(sketches, |one| &one.loops));

        let (mut busy, mut idle) = (BTreeSet::new(), BTreeSet::new());
        for id in coverage.functions.keys() {
            if work(id) < all_work / IDLE_DIVISOR { &mut idle } else { &mut busy }.insert(*id);
        }
        for hot in sketches.iter().filter(|one| work(&one.id) > least) {
            busy.extend(hot.callees.intersection(&small));
            if iterations(&hot.id) > least {
                let groups = hot.loops.iter().map(|found| &copies[found]);
                busy.extend(groups.filter(|group| group.len() <= MAX_SIBLINGS).flatten());
                busy.extend(callers.get(&hot.id).into_iter().filter(|group| group.len() <= MAX_COPIES).flatten());
            }
        }
        Self { idle: &idle - &busy, busy }
    }

    /// What either has.
    pub fn union(self, other: Self) -> Self {
        let busy = &self.busy | &other.busy;
        Self { idle: &(&self.idle | &other.idle) - &busy, busy }
    }

    /// Whether it has the function of this name.
    pub fn contains(&self, symbol: &str) -> bool {
        self.busy.contains(&FunctionId::stem(symbol)) || self.is_idle(symbol)
    }

    /// Whether it has that function, which ran too little for its loops to matter.
    pub fn is_idle(&self, symbol: &str) -> bool {
        self.idle.contains(&FunctionId::stem(symbol))
    }

    /// How many functions it has.
    pub fn size(&self) -> usize {
        self.busy.len() + self.idle.len()
    }
}

/// The functions that have each key.
fn holders<Key: Copy + Eq + Hash>(
    sketches: &[Sketch],
    keys: impl Fn(&Sketch) -> &BTreeSet<Key>,
) -> HashMap<Key, BTreeSet<FunctionId>> {
    let mut holders = HashMap::<_, BTreeSet<_>>::new();
    for sketch in sketches {
        for &key in keys(sketch) {
            holders.entry(key).or_default().insert(sketch.id);
        }
    }
    holders
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FunctionProfile;

    #[test]
    fn what_ran_brings_along_the_neighbours_of_hot_loops_only() {
        let sketch = |name, instructions, callees: &[&str], loops: &[u64]| Sketch {
            id: FunctionId::new(name),
            instructions,
            callees: callees.iter().map(|callee| FunctionId::new(callee)).collect(),
            loops: loops.iter().copied().collect(),
        };
        let sketches = [
            sketch("probe", 50, &["collide", "fail"], &[1]),
            sketch("parse", 50, &["escape"], &[2]),
            sketch("collide", 50, &[], &[]),
            sketch("fail", 5000, &[], &[]),
            sketch("escape", 50, &[], &[2]),
            sketch("stolen", 50, &[], &[1]),
        ];
        let ran = |name, iterations| {
            (FunctionId::new(name), FunctionProfile { entries: 1, counters: vec![iterations], ..Default::default() })
        };
        let coverage = Profile { functions: [ran("probe", 1 << 30), ran("parse", 9)].into(), ..Profile::default() };
        let scope = Scope::choose(&coverage, &sketches);
        assert!(["probe.llvm.7", "parse", "collide", "stolen"].iter().all(|name| scope.contains(name)));
        assert_eq!(scope.size(), 4);
        assert_eq!(["probe", "parse", "stolen"].map(|name| scope.is_idle(name)), [false, true, false]);
    }
}
