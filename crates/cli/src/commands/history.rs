//! `farside status --history`: the jobs that have ended.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use farside_cluster::directory::{Directory, EndedJob};

use crate::table;
use farside_cluster::cluster;
use farside_cluster::values::{show_age, show_size};
use farside_cluster::variables::SECRET_FILE;

/// The jobs that have ended under this secret. It says if there are others.
pub fn read(directory: &Directory) -> Result<Vec<EndedJob>> {
    let entries = directory.history_entries().map_err(cluster::with_cure)?;
    let others = entries.iter().filter(|entry| entry.is_none()).count();
    if others > 0 {
        // It is this secret that is wrong, if no lender has it either.
        if others == entries.len() {
            directory.roster().map_err(cluster::with_cure)?;
        }
        eprintln!(
            "farside: {others} of the jobs ended under another secret, and are not shown. To see them, point {SECRET_FILE} at that"
        );
    }
    Ok(entries.into_iter().flatten().collect())
}

/// A table, with the latest job last.
pub fn render(jobs: &[EndedJob]) -> String {
    if jobs.is_empty() {
        return "No job has ended in the last week.\n".to_owned();
    }
    let header = [
        "ENDED",
        "NAME",
        "OWNER",
        "HOST",
        "STATUS",
        "QUEUED",
        "TIME",
        "THRASHED",
        "LOCAL",
        "PEAK LOCAL",
        "PEAK FAR",
        "WANTED",
    ];
    let row = |job: &EndedJob| {
        [
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(job.ended_at)).to_string(),
            job.name.clone(),
            job.owner.clone(),
            job.host.clone(),
            job.status
                .map_or(if job.was_given_up { "silent" } else { "killed" }.to_owned(), |status| status.to_string()),
            show_age(job.queued_seconds),
            show_age(job.seconds.saturating_sub(job.queued_seconds)),
            show_age(Duration::from_secs_f64(job.thrashing_seconds).as_secs()),
            show_size(job.local_memory_bytes),
            show_size(job.peak_local_bytes),
            show_size(job.peak_reserved_bytes),
            job.wanted_bytes.map_or("-".to_owned(), show_size),
        ]
    };
    table::render(header, 4, jobs.iter().rev().map(row))
}
