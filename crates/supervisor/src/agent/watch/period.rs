//! Where a job's time went between two of its reports. journal/thrashing-is-measured.md has the measurements behind the numbers.

use std::collections::BTreeMap;

use farside_launch::{Cost, Costs, Report, Stats};

/// How many seconds of each kind a job may spend for each healthy second, unless they move data in bulk. It thrashes if together they
/// take more than this allows. A tuned loop's cache misses move into its look-ahead, so a join that is as fast as in local
/// memory spends five times as long there as in its own code. Faults and misses it hardly has.
const TOLERATED: [(Cost, f64); 5] = [
    (Cost::FaultTime, 2.0),
    (Cost::MissTime, 2.0),
    (Cost::LookAheadTime, 10.0),
    (Cost::RuntimeTime, 10.0),
    (Cost::WaitTime, 20.0),
];
/// Faults that move so much each are a sweep's. A random one moves a page or a few.
const BULK_FAULT_BYTES: u64 = 128 << 10;
/// Rounds that move so much each have hundreds of addresses. One along a chain of pointers has a few.
const BULK_ROUND_BYTES: u64 = 2 << 10;
/// Farside's code is moving data if each second in it moves this much: a quarter of a microsecond for an element of four bytes.
const BULK_BYTES_PER_SECOND: f64 = 16e6;

/// So much look-ahead, for each second in the program, is work that it would do in local memory too.
const OWN_LOOK_AHEAD: f64 = 5.0;
/// Code that uses sectors takes so many times as long for its own work, since its checks and hits are not sampled. Its look-ahead
/// spares it nothing. See journal/warning-of-a-slow-job.md.
const SECTORS_FACTOR: f64 = 2.0;
/// The most that a buffered byte would cost in local memory, where each narrow field can be a miss of the processor's cache.
const BUFFERED_SECONDS_PER_BYTE: f64 = 8e-9;
/// The most that a written byte would cost there, as the first touch of its page.
const WRITTEN_SECONDS_PER_BYTE: f64 = 0.5e-9;

/// What a job has moved. The names are those of its [`Report`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub fetched_bytes: u64,
    pub fault_bytes: u64,
    pub written_bytes: u64,
    pub faults: u64,
    pub fetch_rounds: u64,
    /// Code may be using these without a miss.
    pub sector_bytes: u64,
    pub buffered_bytes: u64,
}

impl Traffic {
    /// Since the job's start.
    pub fn of(report: &Report) -> Self {
        let Stats { fetched_bytes, fault_bytes, written_bytes, faults, fetch_rounds, .. } = report.stats;
        let &Report { sector_bytes, buffered_bytes, .. } = report;
        Self { fetched_bytes, fault_bytes, written_bytes, faults, fetch_rounds, sector_bytes, buffered_bytes }
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            fetched_bytes: self.fetched_bytes.saturating_sub(earlier.fetched_bytes),
            fault_bytes: self.fault_bytes.saturating_sub(earlier.fault_bytes),
            written_bytes: self.written_bytes.saturating_sub(earlier.written_bytes),
            faults: self.faults.saturating_sub(earlier.faults),
            fetch_rounds: self.fetch_rounds.saturating_sub(earlier.fetch_rounds),
            sector_bytes: self.sector_bytes.saturating_sub(earlier.sector_bytes),
            buffered_bytes: self.buffered_bytes.saturating_sub(earlier.buffered_bytes),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fetched_bytes + self.written_bytes == 0
    }
}

/// The time between two of the job's reports.
#[derive(Clone, Default)]
pub struct Period {
    pub wall_seconds: f64,
    /// In the program's own code, summed over threads.
    pub program_seconds: f64,
    /// Waiting for far memory or running Farside's code, summed over threads.
    pub costs: Costs,
    /// Of the threads that have had a part in those, the most that lived at one time.
    pub far_threads: usize,
    pub traffic: Traffic,
    pub lines: BTreeMap<String, Costs>,
}

impl Period {
    /// The time of its `costs`.
    pub fn overhead_seconds(&self) -> f64 {
        self.costs.time_ns() as f64 / 1e9
    }

    /// The part of its wall time that went to far memory.
    pub fn far_seconds(&self) -> f64 {
        self.overhead_seconds() / self.threads()
    }

    /// Whether it lost more to small trips than is tolerated.
    pub fn is_severe(&self) -> bool {
        self.due_seconds() > self.healthy_seconds()
    }

    /// The part of its wall time in which it ran its own code, slept, or moved data in bulk.
    pub fn healthy_seconds(&self) -> f64 {
        (self.wall_seconds - self.piecemeal().map(|(seconds, _)| seconds).sum::<f64>()).max(0.0)
    }

    /// The healthy time that it would need to make up for the rest.
    pub fn due_seconds(&self) -> f64 {
        self.piecemeal().map(|(seconds, tolerated)| seconds / tolerated).sum()
    }

    /// An estimate, on the long side, of how long it would have lasted in local memory. Time in which all threads slept stays as it is.
    pub fn local_seconds(&self) -> f64 {
        let lost_seconds = self.program_seconds + self.overhead_seconds() - self.own_seconds();
        self.wall_seconds - lost_seconds.max(0.0) / self.threads()
    }

    /// How many share its time: all that used far memory side by side, as each may have slept between its waits, and any others that were busy.
    fn threads(&self) -> f64 {
        ((self.program_seconds + self.overhead_seconds()) / self.wall_seconds).max(self.far_threads.max(1) as f64)
    }

    fn seconds(&self, cost: Cost) -> f64 {
        self.costs[cost] as f64 / 1e9
    }

    /// The wall time of each kind of cost that has not moved data in bulk, with how much of it is tolerated.
    fn piecemeal(&self) -> impl Iterator<Item = (f64, f64)> {
        let piecemeal = TOLERATED.into_iter().filter(|&(cost, _)| !self.is_bulk(cost));
        piecemeal.map(|(cost, tolerated)| (self.seconds(cost) / self.threads(), tolerated))
    }

    fn is_bulk(&self, cost: Cost) -> bool {
        let Traffic { fetched_bytes, fault_bytes, written_bytes, faults, fetch_rounds, .. } = self.traffic;
        let asked_bytes = fetched_bytes.saturating_sub(fault_bytes) + written_bytes / 2;
        let are_rounds_large = asked_bytes > fetch_rounds * BULK_ROUND_BYTES;
        match cost {
            Cost::FaultTime => fault_bytes + written_bytes / 2 > faults * BULK_FAULT_BYTES,
            Cost::WaitTime => are_rounds_large,
            Cost::LookAheadTime | Cost::RuntimeTime => {
                are_rounds_large && asked_bytes as f64 > self.seconds(cost) * BULK_BYTES_PER_SECOND
            }
            _ => false,
        }
    }

    /// The time, summed over threads, that its work would take in local memory too.
    fn own_seconds(&self) -> f64 {
        let spared_seconds = self.traffic.buffered_bytes as f64 * BUFFERED_SECONDS_PER_BYTE
            + (self.traffic.written_bytes / 2) as f64 * WRITTEN_SECONDS_PER_BYTE;
        if self.traffic.sector_bytes > 0 {
            return spared_seconds + self.program_seconds / SECTORS_FACTOR;
        }
        spared_seconds
            + self.program_seconds
            + self.seconds(Cost::LookAheadTime).min(OWN_LOOK_AHEAD * self.program_seconds)
    }
}
