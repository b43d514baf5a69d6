//! The figures of one run: the file of `--stats`, and the source of a job's metrics and report.

use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Build, Cost, Costs, Findings};

/// A job's totals since its start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    /// Payload read from lenders.
    pub fetched_bytes: u64,
    /// The part of `fetched_bytes` that no call inserted by the compiler had asked for, read-ahead included.
    pub fault_bytes: u64,
    /// Payload written to lenders, counting both copies.
    pub written_bytes: u64,
    /// Time that the program's threads waited for far memory, summed over threads.
    pub stall_seconds: f64,
    /// The longest single wait.
    pub stall_max_seconds: f64,
    /// The 99th percentile of the waits.
    pub stall_p99_seconds: f64,
    /// The program's name.
    pub program: String,
    /// Wall time since the job's start.
    pub elapsed_seconds: f64,
    /// The job's `--local-memory`; the highest, if that has been changed.
    pub local_memory_bytes: u64,
    /// The highest sum that was measured of the resident size, page tables and socket buffers: what `--local-memory` bounds.
    pub peak_local_bytes: u64,
    /// The most that page tables took.
    pub peak_page_table_bytes: u64,
    /// The most that the buffers of Farside's sockets took.
    pub peak_socket_bytes: u64,
    /// The most that was allocated in far memory at once.
    pub peak_far_bytes: u64,
    /// The most that it had on lenders at once, counting one copy and its arenas' room to grow: what `--reserve` must cover.
    pub peak_reserved_bytes: u64,
    /// Far memory that has fewer than two copies in reach now.
    pub under_replicated_bytes: u64,
    /// Far memory for whose repair no lender keeps room now.
    pub no_standby_bytes: u64,
    /// Copied from lender to lender.
    pub repaired_bytes: u64,
    /// Page faults served.
    pub faults: u64,
    /// Accesses of tuned loops that had to wait for bytes which nothing had fetched ahead.
    pub misses: u64,
    /// Batches of reads that were sent to lenders together.
    pub fetch_rounds: u64,
    /// System calls that sent reads or writes to a lender. One may hold many.
    pub sends: u64,
    /// The job had not reached its exit when these figures were taken. If it has ended, it was killed or has crashed.
    pub cut_short: bool,
    /// Time that threads ran the program's own code, summed over threads. Time asleep is not counted.
    pub program_seconds: f64,
    /// The rest of their time.
    pub overhead: Overhead,
    /// Wall time for which the job was thrashing.
    pub thrashing_seconds: f64,
    /// What each source line has cost, the costliest first.
    pub lines: Vec<LineStats>,
    /// What became of prefetched bytes.
    pub prefetch: PrefetchStats,
    /// One entry for each section that was used.
    pub sections: Vec<SectionStats>,
    /// What each tuned loop has cost in each way of running it, in this run or in one that it has learnt from.
    pub loops: Vec<LoopStats>,
    /// One entry for each lender that was used.
    pub lenders: Vec<LenderStats>,
    /// How the budget was divided over time, oldest first.
    pub budget: Vec<BudgetSample>,
}

impl Stats {
    /// The text of the file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("statistics are plain data") + "\n"
    }

    /// The same without the long lists.
    #[must_use]
    pub fn totals(self) -> Self {
        Self { lines: Vec::new(), sections: Vec::new(), loops: Vec::new(), budget: Vec::new(), ..self }
    }

    /// Writes the file. A plain file is replaced in one step, so that it is never seen half written. If this fails, the file is as it was.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let json = self.to_json();
        if !Self::can_replace(path) {
            return std::fs::write(path, json);
        }
        let draft = path.with_added_extension("part");
        // The folder may be shared, and the name is easy to guess. Whatever is there already is never written through.
        let _ = std::fs::remove_file(&draft);
        let written = std::fs::File::create_new(&draft).and_then(|mut file| file.write_all(json.as_bytes()));
        written.and_then(|()| std::fs::rename(&draft, path)).or_else(|error| {
            let _ = std::fs::remove_file(&draft);
            // The folder may be read-only, or the file a mount point. The final figures are worth writing in place.
            if self.cut_short { Err(error) } else { self.write_in_place(path) }
        })
    }

    /// Overwrites a plain file, which is emptied at no time. So on a full disk this fails, and the old figures stay.
    pub fn write_in_place(&self, path: &Path) -> io::Result<()> {
        let (json, file) =
            (self.to_json(), std::fs::File::options().write(true).create(true).truncate(false).open(path)?);
        // The room is taken first, by blanks, which leave the old text valid.
        let (old_bytes, new_bytes) = (file.metadata()?.len(), json.len() as u64);
        let lacking_bytes = usize::try_from(new_bytes.saturating_sub(old_bytes)).expect("at most the text's length");
        file.write_all_at(&vec![b' '; lacking_bytes], old_bytes)?;
        file.write_all_at(json.as_bytes(), 0)?;
        file.set_len(new_bytes)
    }

    /// Whether `path` can be written again and again. A pipe or a terminal gets only the final figures.
    pub fn can_replace(path: &Path) -> bool {
        path.symlink_metadata().map_or(true, |found| found.is_file())
    }
}

/// The time that far memory took, summed over threads. It is sampled, and the parts do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Overhead {
    /// Waiting in page faults.
    pub fault_seconds: f64,
    /// Serving misses.
    pub miss_seconds: f64,
    /// Waiting for bytes that were asked for ahead, for write-backs or for room.
    pub wait_seconds: f64,
    /// Looking ahead of loops.
    pub look_ahead_seconds: f64,
    /// Running the runtime.
    pub runtime_seconds: f64,
}

impl Overhead {
    /// The parts, in the order above.
    pub fn parts(&self) -> [f64; 5] {
        [self.fault_seconds, self.miss_seconds, self.wait_seconds, self.look_ahead_seconds, self.runtime_seconds]
    }

    /// Their sum.
    pub fn seconds(&self) -> f64 {
        self.parts().iter().sum()
    }
}

impl From<Costs> for Overhead {
    fn from(costs: Costs) -> Self {
        let seconds = |cost| Duration::from_nanos(costs[cost]).as_secs_f64();
        Self {
            fault_seconds: seconds(Cost::FaultTime),
            miss_seconds: seconds(Cost::MissTime),
            wait_seconds: seconds(Cost::WaitTime),
            look_ahead_seconds: seconds(Cost::LookAheadTime),
            runtime_seconds: seconds(Cost::RuntimeTime),
        }
    }
}

/// One source line's part of the job's totals, estimated from samples.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LineStats {
    /// A `file:line`, or a function and its library where there are no line tables.
    pub site: String,
    /// What tuning can do for its code.
    pub build: Build,
    /// Its time.
    pub overhead: Overhead,
    /// Its page faults.
    pub faults: u64,
    /// Its misses.
    pub misses: u64,
    /// Its fetch rounds.
    pub fetch_rounds: u64,
}

impl LineStats {
    /// For a site with these costs.
    pub fn of(site: &str, costs: Costs, findings: &Findings) -> Self {
        Self {
            site: site.into(),
            build: findings.builds.get(site).copied().unwrap_or_default(),
            overhead: costs.into(),
            faults: costs[Cost::Faults],
            misses: costs[Cost::BufferMisses] + costs[Cost::SharedMisses],
            fetch_rounds: costs[Cost::FetchRounds],
        }
    }
}

/// The fate of prefetched bytes. The three parts do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PrefetchStats {
    /// They had arrived when the program needed them.
    pub used_bytes: u64,
    /// The program needed them, and had to wait. Only mapped lines are told apart so; a stream's wait is a stall.
    pub late_bytes: u64,
    /// They were dropped unused.
    pub wasted_bytes: u64,
}

/// One section of one loop; or one line's faults, or its misses in the shared cache.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SectionStats {
    /// `stream`, `gather`, `tile`, `fallback` and so on.
    pub kind: String,
    /// The `file:line` of its accesses.
    pub site: String,
    /// The unit in which it fetches.
    pub line_bytes: u64,
    /// Payload read for it.
    pub fetched_bytes: u64,
    /// Payload written for it, counting both copies.
    pub written_bytes: u64,
    /// Time that threads waited in it.
    pub stall_seconds: f64,
    /// Accesses whose bytes it had not fetched ahead.
    pub misses: u64,
}

/// One loop nest, in one way of running it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LoopStats {
    /// Its `file:line`, and the kinds of its sections. A plan that serves the loop otherwise gives it another name.
    pub site: String,
    /// `planned`, `general` or `paged`.
    pub way: String,
    /// Running and waiting for far memory, summed over threads.
    #[serde(deserialize_with = "seconds_or_null")]
    pub seconds: f64,
    /// The same by the clock, in the process where that was longest.
    #[serde(deserialize_with = "seconds_or_null")]
    pub wall_seconds: f64,
    /// The iterations in that time.
    pub iterations: u64,
}

/// JSON has no infinity, so a time that has overflowed was written as `null`.
fn seconds_or_null<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or(f64::INFINITY))
}

/// The job's traffic with one lender.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LenderStats {
    /// The lender's address.
    pub address: String,
    /// Payload read from it.
    pub fetched_bytes: u64,
    /// Payload written to it.
    pub written_bytes: u64,
}

/// The division of the local budget at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct BudgetSample {
    /// Time since the job's start.
    pub at_seconds: f64,
    /// Lines of objects that are kept local.
    pub pinned_bytes: u64,
    /// Other lines that are mapped whole or being fetched.
    pub mapped_bytes: u64,
    /// Single pages of the fallback.
    pub fallback_bytes: u64,
    /// Private buffers of stream, cursor, gather and scatter sections.
    pub buffer_bytes: u64,
    /// Code, stacks, metadata and all else outside the cache.
    pub other_bytes: u64,
    /// The process's page tables.
    pub page_table_bytes: u64,
    /// The kernel's buffers for Farside's sockets.
    pub socket_bytes: u64,
}
