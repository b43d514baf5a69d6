//! The figures of one run: the file of `--stats`, and the source of a job's metrics and report.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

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
    /// The job's `--local-memory`.
    pub local_memory_bytes: u64,
    /// The most that was allocated in far memory at once.
    pub peak_far_bytes: u64,
    /// Page faults served.
    pub faults: u64,
    /// What became of prefetched bytes.
    pub prefetch: PrefetchStats,
    /// One entry for each section that was used.
    pub sections: Vec<SectionStats>,
    /// One entry for each lender that was used.
    pub lenders: Vec<LenderStats>,
    /// How the budget was divided over time, oldest first.
    pub budget: Vec<BudgetSample>,
}

impl Stats {
    /// Writes the statistics as JSON.
    pub fn write(&self, path: &Path) -> io::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        serde_json::to_writer_pretty(&mut file, self)?;
        file.write_all(b"\n")?;
        file.flush()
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

/// One section of one loop, or the fallback.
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
    /// Accesses that its look-ahead had not foreseen.
    pub misses: u64,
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
    pub resident_bytes: u64,
    /// Other lines that are mapped whole or being fetched.
    pub mapped_bytes: u64,
    /// Single pages of the fallback.
    pub fallback_bytes: u64,
    /// Private buffers of stream, cursor, gather and scatter sections.
    pub buffer_bytes: u64,
    /// Code, stacks, metadata and all else outside the cache.
    pub other_bytes: u64,
}
