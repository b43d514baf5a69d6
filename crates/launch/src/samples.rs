//! What a job's sampler sends to the agent, and what the agent makes of it.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Index, IndexMut};

use serde::{Deserialize, Serialize};

/// One of the ways in which far memory costs a job: a time in nanoseconds, or a number of events.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cost {
    /// Running the runtime: filling and draining buffers, the shared cache, large allocations.
    RuntimeTime,
    /// Looking ahead of a loop.
    LookAheadTime,
    /// Waiting for bytes that were asked for ahead, for write-backs or for room.
    WaitTime,
    /// Fetching bytes that a tuned loop needs at once, because nothing had asked for them ahead.
    MissTime,
    /// Waiting in a page fault.
    FaultTime,
    /// Page faults.
    Faults,
    /// Accesses whose bytes a loop's buffer did not have.
    BufferMisses,
    /// Accesses whose bytes the shared cache did not have.
    SharedMisses,
    /// Batches of reads that were sent to lenders together.
    FetchRounds,
}

impl Cost {
    /// How many kinds there are.
    pub const COUNT: usize = 9;
    /// The times. A thread spends at most one of them at any moment.
    pub const TIMES: [Self; 5] =
        [Self::RuntimeTime, Self::LookAheadTime, Self::WaitTime, Self::MissTime, Self::FaultTime];
    /// The events.
    pub const EVENTS: [Self; 4] = [Self::Faults, Self::BufferMisses, Self::SharedMisses, Self::FetchRounds];
    /// The times, then the events.
    pub const ALL: [Self; Self::COUNT] = {
        let ([a, b, c, d, e], [f, g, h, i]) = (Self::TIMES, Self::EVENTS);
        [a, b, c, d, e, f, g, h, i]
    };
}

/// An amount of each [`Cost`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Costs(pub [u64; Cost::COUNT]);

impl Costs {
    /// The sum of the times.
    pub fn time_ns(&self) -> u64 {
        Cost::TIMES.into_iter().map(|cost| self[cost]).sum()
    }
}

impl Index<Cost> for Costs {
    type Output = u64;

    fn index(&self, cost: Cost) -> &u64 {
        &self.0[cost as usize]
    }
}

impl IndexMut<Cost> for Costs {
    fn index_mut(&mut self, cost: Cost) -> &mut u64 {
        &mut self.0[cost as usize]
    }
}

impl AddAssign for Costs {
    fn add_assign(&mut self, other: Self) {
        Cost::ALL.into_iter().for_each(|cost| self[cost] += other[cost]);
    }
}

/// The registers from which a stack is unwound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registers {
    /// `rip`.
    pub instruction: usize,
    /// `rsp`.
    pub stack: usize,
    /// `rbp`, or 0 if it is not known.
    pub frame: usize,
}

/// A thread's stack at one moment, and the costs that it stands for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// What is to be charged to it.
    pub costs: Costs,
    /// Where the thread was.
    pub registers: Registers,
    /// The words that look like addresses, in order, each after its distance in words from the stack pointer.
    pub words: Vec<(u16, usize)>,
    /// The thread's id.
    pub thread: u32,
    /// When it was taken, by [`Self::now_ns`].
    pub at_ns: u64,
}

impl Sample {
    /// The clock that a job shares with its agent.
    pub fn now_ns() -> u64 {
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        (now.tv_sec * 1_000_000_000 + now.tv_nsec).cast_unsigned()
    }
}

/// Where the sampler found one of the program's threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadTime {
    /// In the program, running or asleep.
    pub outside_ns: u64,
    /// In the runtime, or looking ahead.
    pub inside_ns: u64,
    /// In page faults.
    pub fault_ns: u64,
    /// When it was first and last found in either of those two, by [`Sample::now_ns`].
    pub far_span_ns: Option<(u64, u64)>,
}

/// What the sampler has seen in a while.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Samples {
    /// In no particular order.
    pub stacks: Vec<Sample>,
    /// The times of all threads. The stacks account for the same, but a little later.
    pub costs: Costs,
    /// By the thread's id.
    pub threads: BTreeMap<u32, ThreadTime>,
}

/// What the agent has made of all samples so far.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// The costs that were sampled at each source line.
    pub lines: BTreeMap<String, Costs>,
    /// How the code at each of those was built.
    pub builds: BTreeMap<String, Build>,
    /// The time that threads ran the program's own code.
    pub program_seconds: f64,
    /// The wall time for which the job has been thrashing.
    pub thrashing_seconds: f64,
    /// They include the job's last report.
    pub are_final: bool,
}

impl Findings {
    /// Divides exact `totals` among the lines, in proportion to their samples. A cost that was never sampled, as a few
    /// milliseconds of waiting may not be, is divided as the fetch rounds are.
    pub fn apportion(&self, totals: Costs) -> Vec<(&str, Costs)> {
        let mut lines: Vec<_> = self.lines.keys().map(|site| (site.as_str(), Costs::default())).collect();
        for cost in Cost::ALL {
            let sampled = |cost: Cost| self.lines.values().map(move |costs| u128::from(costs[cost]));
            let Some(guide) = [cost, Cost::FetchRounds].into_iter().find(|&cost| sampled(cost).sum::<u128>() > 0)
            else {
                continue;
            };
            // Rounding the running sum makes the parts add up.
            let (whole, mut so_far, mut given) = (sampled(guide).sum::<u128>(), 0, 0);
            for ((_, share), weight) in lines.iter_mut().zip(sampled(guide)) {
                so_far += weight;
                let due = u64::try_from(u128::from(totals[cost]) * so_far / whole).unwrap_or(u64::MAX);
                share[cost] = due - std::mem::replace(&mut given, due);
            }
        }
        lines.retain(|(_, costs)| *costs != Costs::default());
        lines.sort_by_key(|(_, costs)| std::cmp::Reverse(costs.time_ns()));
        lines
    }
}

/// How the code at a site was built.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Build {
    /// By other compilers, and from no source that is at hand.
    #[default]
    Stock,
    /// By other compilers, from C, C++ or Rust that is on the job's machine.
    FromSource,
    /// By Farside's compilers, but it has not been tuned.
    Tunable,
    /// It has been tuned; or it is of a Python job that uses tuned packages.
    Tuned,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lines_shares_add_up_to_the_totals() {
        let costs = |faults, rounds| Costs([0, 0, 0, 0, 0, faults, 0, 0, rounds]);
        let lines = [("a.c:1".into(), costs(1, 0)), ("a.c:2".into(), costs(2, 5))].into();
        let findings = Findings { lines, ..Findings::default() };
        let shares = findings.apportion(Costs([0, 0, 9, 0, 0, 100, 0, 0, 7]));
        assert_eq!(shares, [("a.c:2", Costs([0, 0, 9, 0, 0, 67, 0, 0, 7])), ("a.c:1", costs(33, 0))]);
    }
}
