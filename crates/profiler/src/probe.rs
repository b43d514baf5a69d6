//! Counts every execution of one access in one thread, and samples its addresses in bursts.
//!
//! Bursts begin close together, so that a rare access is still seen, and thin out to a fixed part of the executions.
//! Each stands for all the executions up to the next.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_plan::AccessProfile;

use crate::burst::{self, Sample};
use crate::heap::Heap;
use crate::recency::PAGER;

/// Long enough to see several appends to each of a few thousand cursors.
const BURST_LENGTH: u32 = 16_384;
/// A burst that has not met the heap after this many executions is given up.
const PATIENCE: u32 = 64;
/// The longest gap is `1 << MAX_GAP_LOG` bursts long.
const MAX_GAP_LOG: u32 = 5;
/// How often in a burst the function's other accesses are compared with this one.
const COMPARISON_PERIOD: u32 = 1024;

/// Adds to a counter that only this thread writes, without the cost of an atomic update.
#[inline]
pub fn bump(counter: &AtomicU64, amount: u64) -> u64 {
    let sum = counter.load(Relaxed).wrapping_add(amount);
    counter.store(sum, Relaxed);
    sum
}

/// The part of a probe that every execution touches.
#[derive(Default)]
pub struct Probe {
    pub count: AtomicU64,
    pub bulk_bytes: AtomicU64,
    pub page_faults: AtomicU64,
    /// Executions up to this count are not sampled.
    quiet_until: AtomicU64,
    last_address: AtomicUsize,
}

impl Probe {
    /// Counts an execution, and says whether to sample it.
    #[inline]
    pub fn hit(&self, address: usize) -> bool {
        let (from, to) = (self.last_address.load(Relaxed) / PAGE_BYTES, address / PAGE_BYTES);
        if from != to {
            let is_step = from.abs_diff(to) == 1;
            bump(&self.page_faults, PAGER.is_lone_fault(to, is_step).into());
        }
        self.last_address.store(address, Relaxed);
        bump(&self.count, 1) > self.quiet_until.load(Relaxed)
    }
}

/// The part that only sampled executions touch.
#[derive(Default)]
pub struct Sampler {
    total: AccessProfile,
    bursts: u32,
    /// The probe's count before the latest burst.
    began_after: u64,
    /// The executions in that burst, on the heap or not.
    length: u32,
    ended: bool,
    samples: Vec<Sample>,
    comparisons: u32,
    companions: BTreeMap<usize, u32>,
    previous_ranges: Vec<Range<usize>>,
}

impl Sampler {
    /// Samples the execution that `probes[index]` has just counted.
    pub fn sample(&mut self, probes: &[Probe], index: usize, heap: &Heap) {
        let probe = &probes[index];
        let (count, address) = (probe.count.load(Relaxed), probe.last_address.load(Relaxed));
        if self.ended {
            self.settle(count - 1, heap);
        }
        if let Some(owner) = heap.owner(address) {
            self.samples.push(Sample { address, owner, time: self.length });
            // At the very first sample the others may not have run yet, or may still point into an earlier phase.
            if self.samples.len() % COMPARISON_PERIOD as usize == 8 {
                self.compare(probes, index, heap);
            }
        }
        self.length += 1;
        if self.length == BURST_LENGTH || (self.length == PATIENCE && self.samples.is_empty()) {
            // The odd few keep the bursts from falling into step with a loop.
            let gap = (u64::from(self.length) << self.bursts.min(MAX_GAP_LOG)) + u64::from(self.bursts) * 13 % 251;
            probe.quiet_until.store(count + gap, Relaxed);
            self.bursts += 1;
            self.ended = true;
        }
    }

    /// Everything sampled so far.
    pub fn profile(&mut self, probe: &Probe, heap: &Heap) -> &AccessProfile {
        self.settle(probe.count.load(Relaxed), heap);
        &self.total
    }

    fn compare(&mut self, probes: &[Probe], index: usize, heap: &Heap) {
        let owner = |probe: &Probe| heap.owner(probe.last_address.load(Relaxed));
        let own = owner(&probes[index]);
        for other in (0..probes.len()).filter(|&other| other != index && owner(&probes[other]) == own) {
            *self.companions.entry(other).or_default() += 1;
        }
        self.comparisons += 1;
    }

    /// Adds the latest burst to the total, standing for the executions up to `count`.
    fn settle(&mut self, count: u64, heap: &Heap) {
        if !self.samples.is_empty() {
            let mut burst = burst::measure(&mut self.samples, &mut self.previous_ranges, heap);
            let touches_each = burst.motion.touches / f64::from(self.comparisons.max(1));
            burst.companions =
                self.companions.iter().map(|(&other, &n)| (other, f64::from(n) * touches_each)).collect();
            self.total.absorb(&burst, count.saturating_sub(self.began_after) as f64 / f64::from(self.length));
        }
        self.samples.clear();
        self.companions.clear();
        (self.began_after, self.length, self.comparisons, self.ended) = (count, 0, 0, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OBJECTS: [usize; 2] = [1 << 32, 2 << 32];
    const ROWS: usize = 2_000_000;

    /// Runs `ROWS` iterations of a loop whose three accesses touch the given objects, for each phase.
    fn profiles(phases: &[[usize; 3]]) -> [AccessProfile; 3] {
        let heap = Heap::new();
        heap.allocate(OBJECTS[0], ROWS * 8, 0);
        heap.allocate(OBJECTS[1], ROWS * 8, 1);
        let (probes, mut samplers) = <([Probe; 3], [Sampler; 3])>::default();
        for (bases, row) in phases.iter().flat_map(|bases| (0..ROWS).map(move |row| (bases, row))) {
            for index in (0..3).filter(|&index| probes[index].hit(bases[index] + row * 8)) {
                samplers[index].sample(&probes, index, &heap);
            }
        }
        std::array::from_fn(|index| samplers[index].profile(&probes[index], &heap).clone())
    }

    #[test]
    fn samples_stand_for_all_executions() {
        let [a, b] = OBJECTS;
        let [swapping, _, local] = profiles(&[[a, a, 4096], [b, a, 4096]]);
        assert!((swapping.motion.touches / (2 * ROWS) as f64 - 1.0).abs() < 1e-6);
        assert!((0.35..0.65).contains(&(swapping.contexts[&0] / swapping.motion.touches)));
        assert_eq!(local, AccessProfile::default());
    }

    #[test]
    fn buffers_that_swap_roles_are_not_companions() {
        let [a, b] = OBJECTS;
        let [input, ..] = profiles(&[[a, b, a], [b, a, b]]);
        assert_eq!(input.companions.keys().collect::<Vec<_>>(), [&2]);
    }
}
