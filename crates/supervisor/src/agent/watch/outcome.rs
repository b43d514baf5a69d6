//! A job's figures over all the programs that it has run, for the cluster's history.

use farside_cluster::directory::{EndedJob, JobRecord};
use farside_launch::Stats;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// When its first program started, in seconds since 1970.
    pub started_at: Option<u64>,
    peak_local_bytes: u64,
    peak_reserved_bytes: u64,
    /// The wall time in which any of them has thrashed.
    pub thrashing_seconds: f64,
}

impl Outcome {
    pub fn with_peaks(self, stats: &Stats) -> Self {
        Self {
            peak_local_bytes: self.peak_local_bytes.max(stats.peak_local_bytes),
            peak_reserved_bytes: self.peak_reserved_bytes.max(stats.peak_reserved_bytes),
            ..self
        }
    }

    pub fn of(self, job: &JobRecord, status: Option<u8>, refused_peak_bytes: u64, ended_at: u64) -> EndedJob {
        let Self { started_at, peak_local_bytes, peak_reserved_bytes, thrashing_seconds } = self;
        EndedJob {
            queued_seconds: started_at.map_or(0, |at| at.saturating_sub(job.submitted_at)),
            status,
            peak_local_bytes,
            peak_reserved_bytes,
            wanted_bytes: (refused_peak_bytes > 0).then(|| refused_peak_bytes.max(peak_reserved_bytes)),
            thrashing_seconds,
            ..EndedJob::new(job, ended_at)
        }
    }
}
