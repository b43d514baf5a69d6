//! `farside status --history`: the jobs that have ended.

use std::time::{Duration, UNIX_EPOCH};

use farside_directory::EndedJob;

use crate::table;
use crate::values::{show_age, show_size};

/// A table, with the latest job last.
pub fn render(jobs: &[EndedJob]) -> String {
    if jobs.is_empty() {
        return "No job has ended in the last week.\n".to_owned();
    }
    let header = ["ENDED", "NAME", "OWNER", "HOST", "STATUS", "TIME", "THRASHED", "LOCAL", "PEAK LOCAL", "PEAK FAR"];
    let row = |job: &EndedJob| {
        [
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(job.ended_at)).to_string(),
            job.name.clone(),
            job.owner.clone(),
            job.host.clone(),
            job.status.map_or("killed".to_owned(), |status| status.to_string()),
            show_age(job.seconds),
            show_age(Duration::from_secs_f64(job.thrashing_seconds).as_secs()),
            show_size(job.local_memory_bytes),
            show_size(job.peak_local_bytes),
            show_size(job.peak_reserved_bytes),
        ]
    };
    table::render(header, 4, jobs.iter().rev().map(row))
}
