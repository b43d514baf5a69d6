//! A job's figures over all the programs that it has run, for the cluster's history.

use farside_cluster::directory::{EndedJob, JobRecord};
use farside_launch::Stats;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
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

    pub fn of(self, job: &JobRecord, status: Option<u8>, ended_at: u64) -> EndedJob {
        let Self { peak_local_bytes, peak_reserved_bytes, thrashing_seconds } = self;
        EndedJob {
            id: job.id.to_string(),
            name: job.name.clone(),
            owner: job.owner.clone(),
            host: job.host.clone(),
            ended_at,
            seconds: ended_at.saturating_sub(job.submitted_at),
            status,
            local_memory_bytes: job.local_memory_bytes,
            peak_local_bytes,
            peak_reserved_bytes,
            thrashing_seconds,
        }
    }
}
