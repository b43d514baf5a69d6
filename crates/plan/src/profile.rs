//! What a profiling run records.
//!
//! Counts are exact. Everything about addresses comes from bursts of consecutive executions, and is scaled up to
//! stand for the executions between them.

use crate::FunctionId;
use crate::document::{Document, require};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The environment variable that makes an instrumented program record a profile, and names the folder in which each
/// process leaves its own.
pub const PROFILE_VARIABLE: &str = "FARSIDE_PROFILE";

/// The environment variable that tells such a program the share of its heap that the real job will have in local memory.
pub const LOCAL_SHARE_VARIABLE: &str = "FARSIDE_PROFILE_LOCAL_SHARE";

/// A position in [`Profile::contexts`].
pub type ContextId = u32;

/// One run of an instrumented program.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// The most that the heap held.
    pub peak_bytes: u64,
    /// How long the run took.
    pub duration_us: u64,
    /// The call stacks that allocated.
    pub contexts: Vec<Context>,
    /// What they held as time went by.
    pub timeline: Vec<Snapshot>,
    /// The functions that ran.
    pub functions: BTreeMap<FunctionId, FunctionProfile>,
}

/// The top of a call stack that allocated.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Context {
    /// The [keys](crate::FunctionOutline::call_key) of its calls, nearest the allocator first.
    pub calls: Vec<u64>,
    /// How many allocations it made.
    pub allocations: u64,
    /// Their total size.
    pub allocated_bytes: u64,
}

/// What each context held from one moment until the next snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// Since the start of the run.
    pub at_us: u64,
    /// Contexts that held next to nothing are left out.
    pub live_bytes: BTreeMap<ContextId, u64>,
}

/// One function, over all threads. Positions are those of its [outline](crate::FunctionOutline).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FunctionProfile {
    /// How often it was called.
    pub entries: u64,
    /// The counters of its loops and calls.
    pub counters: Vec<u64>,
    /// The accesses that ran.
    pub accesses: BTreeMap<usize, AccessProfile>,
}

/// One access, over all threads.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessProfile {
    /// How often it ran.
    pub count: u64,
    /// In how many threads.
    pub threads: u32,
    /// How many bytes it touched, if it is half of a memory intrinsic.
    pub bulk_bytes: u64,
    /// How often it went to a page that an ideal pager with the job's share of memory did not hold, and that read-ahead would not
    /// have brought. Each would have cost a round trip.
    pub page_faults: u64,
    /// How often it touched what each context had allocated.
    pub contexts: BTreeMap<ContextId, f64>,
    /// How its heap addresses moved.
    pub motion: Motion,
    /// The part of that from bursts which mostly jumped. Shared code may sweep for one caller and jump for another.
    pub jumping: Motion,
    /// The records that its addresses fell on, and how often.
    pub layouts: Vec<(Layout, f64)>,
    /// How often each other access of the function had last touched the same object as this one.
    pub companions: BTreeMap<usize, f64>,
}

/// Addresses that all lie at one offset in an array of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The size of a record in bytes.
    pub stride: u32,
    /// From the start of the object, modulo the stride.
    pub offset: u32,
}

/// Sums over an access's executions that touched the heap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Motion {
    /// All of them.
    pub touches: f64,
    /// Those that repeated the previous address.
    pub repeats: f64,
    /// Those that took a short step up from it.
    pub forward: f64,
    /// The length of those steps.
    pub forward_bytes: f64,
    /// Those that took a short step down.
    pub backward: f64,
    /// The length of those steps.
    pub backward_bytes: f64,
    /// Those that fell just after an address touched earlier in the burst.
    pub appends: f64,
    /// Those that fell on another address of the burst, or just after one touched later.
    pub disorders: f64,
    /// For each, the number of separate places that its burst appended to.
    pub cursors: f64,
    /// For each, the number of separate ranges that its burst covered.
    pub ranges: f64,
    /// For each, the bytes of those ranges.
    pub range_bytes: f64,
    /// Those that had an earlier burst to be compared with.
    pub compared: f64,
    /// Those that fell in the ranges of the previous burst.
    pub revisits: f64,
}

impl Motion {
    fn sums(&mut self) -> [&mut f64; 13] {
        [
            &mut self.touches,
            &mut self.repeats,
            &mut self.forward,
            &mut self.forward_bytes,
            &mut self.backward,
            &mut self.backward_bytes,
            &mut self.appends,
            &mut self.disorders,
            &mut self.cursors,
            &mut self.ranges,
            &mut self.range_bytes,
            &mut self.compared,
            &mut self.revisits,
        ]
    }
}

impl Profile {
    /// Adds another run of the same code, as if it had followed this one.
    pub fn merge(&mut self, other: Self) {
        let mut known: BTreeMap<_, ContextId> = self.contexts.iter().map(|one| one.calls.clone()).zip(0..).collect();
        let mut new_ids = Vec::new();
        for context in other.contexts {
            let next = ContextId::try_from(self.contexts.len()).unwrap_or(ContextId::MAX);
            let id = *known.entry(context.calls.clone()).or_insert(next);
            match self.contexts.get_mut(id as usize) {
                Some(sum) => {
                    sum.allocations += context.allocations;
                    sum.allocated_bytes += context.allocated_bytes;
                }
                None => self.contexts.push(context),
            }
            new_ids.push(id);
        }
        for snapshot in other.timeline {
            let live_bytes = renumbered(snapshot.live_bytes, &new_ids);
            self.timeline.push(Snapshot { at_us: self.duration_us + snapshot.at_us, live_bytes });
        }
        self.duration_us += other.duration_us;
        self.peak_bytes = self.peak_bytes.max(other.peak_bytes);
        for (id, function) in other.functions {
            let sum = self.functions.entry(id).or_default();
            sum.entries += function.entries;
            sum.counters.resize(function.counters.len(), 0);
            sum.counters.iter_mut().zip(function.counters).for_each(|(sum, counter)| *sum += counter);
            for (index, mut access) in function.accesses {
                let sum = sum.accesses.entry(index).or_default();
                sum.count += access.count;
                sum.bulk_bytes += access.bulk_bytes;
                sum.page_faults += access.page_faults;
                sum.threads = sum.threads.max(access.threads);
                access.contexts = renumbered(access.contexts, &new_ids);
                sum.absorb(&access, 1.0);
            }
        }
    }
}

fn renumbered<T>(by_context: BTreeMap<ContextId, T>, new_ids: &[ContextId]) -> BTreeMap<ContextId, T> {
    by_context.into_iter().map(|(id, value)| (new_ids[id as usize], value)).collect()
}

impl AccessProfile {
    /// Adds the sampled part of `other`, `weight` times over.
    pub fn absorb(&mut self, other: &Self, weight: f64) {
        for (own, mut others) in [(&mut self.motion, other.motion), (&mut self.jumping, other.jumping)] {
            for (sum, term) in own.sums().into_iter().zip(others.sums()) {
                *sum += *term * weight;
            }
        }
        for (&context, touches) in &other.contexts {
            *self.contexts.entry(context).or_default() += touches * weight;
        }
        for (&companion, touches) in &other.companions {
            *self.companions.entry(companion).or_default() += touches * weight;
        }
        for &(layout, touches) in &other.layouts {
            match self.layouts.iter_mut().find(|(known, _)| *known == layout) {
                Some((_, sum)) => *sum += touches * weight,
                None => self.layouts.push((layout, touches * weight)),
            }
        }
    }

    fn validate(&self, context_count: usize) -> Result<(), String> {
        let mut motions = [self.motion, self.jumping];
        let mut sums = (motions.iter_mut().flat_map(Motion::sums).map(|sum| *sum))
            .chain(self.contexts.values().chain(self.companions.values()).copied())
            .chain(self.layouts.iter().map(|&(_, touches)| touches));
        // The bound leaves room to add and multiply any of them without reaching infinity.
        require(sums.all(|sum| (0.0..1e100).contains(&sum)), "a sum is out of range")?;
        require(self.layouts.iter().all(|(layout, _)| layout.offset < layout.stride), "a field is outside its record")?;
        require(self.contexts.keys().all(|&id| (id as usize) < context_count), "an access touches an unknown context")
    }
}

impl Document for Profile {
    const KIND: &'static str = "profile";

    fn validate(&self) -> Result<(), String> {
        let mut held = self.timeline.iter().flat_map(|snapshot| snapshot.live_bytes.keys());
        require(held.all(|&id| (id as usize) < self.contexts.len()), "a snapshot holds an unknown context")?;
        require(self.timeline.is_sorted_by_key(|snapshot| snapshot.at_us), "the snapshots are out of order")?;
        let mut accesses = self.functions.values().flat_map(|function| function.accesses.values());
        accesses.try_for_each(|access| access.validate(self.contexts.len()))
    }
}
