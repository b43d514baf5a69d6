//! Holds a job to its quota from outside.
//!
//! Each process keeps to the job's limit by itself. But it has a key to its heap, and one that has become another user need not run our
//! code. So the agent also asks the lenders what the job has, and ends a job that stays far beyond its limit.

use std::collections::HashMap;
use std::time::Duration;

use farside_abi::EXIT_REFUSED;
use farside_launch::Settings;
use farside_lender::CopyReport;
use farside_shelter::Ending;
use farside_wire::{JobId, SlabId};

use super::audience::Audience;
use farside_cluster::cluster;
use farside_cluster::values::show_size;

const LOOK_PERIOD: Duration = Duration::from_secs(10);
/// So many looks in a row must find an excess. Lenders answer at different moments, and one that has been away has old copies for a while.
const LOOKS: usize = 3;
/// The job may have this many copies' worth of its limit: its two, and one of slack for what it has freed and a lender has yet to drop.
const MAX_COPIES: u64 = 3;

/// Starts the agent's thread, if a quota binds the job.
pub(super) fn watch(settings: &Settings, audience: Audience, ending: &'static Ending) {
    let Some(limit_bytes) = settings.far_limit_bytes else { return };
    let (job, secret) = (settings.job.job(), settings.secret.clone());
    std::thread::spawn(move || {
        let mut excesses = 0;
        while excesses < LOOKS {
            std::thread::sleep(LOOK_PERIOD);
            let reports = cluster::query_all(audience.listed().iter(), &secret);
            let bytes = lent_bytes(job, reports.iter().flatten().flat_map(|report| &report.copies));
            excesses = if bytes > limit_bytes.saturating_mul(MAX_COPIES) { excesses + 1 } else { 0 };
        }
        let limit = show_size(limit_bytes);
        let why = format!(
            "a process has used this job's keys to take far more than its --reserve of {limit}, to which its owner's quota binds it. \
             The whole job ends here"
        );
        ending.decide(EXIT_REFUSED, why);
    });
}

/// The size of the copies of all of a job's heaps, ended ones too. Repairs and moves leave further copies, so at most two of a slab count.
fn lent_bytes<'a>(job: JobId, copies: impl Iterator<Item = &'a CopyReport>) -> u64 {
    let mut counts = HashMap::<(JobId, SlabId), u32>::new();
    let mut bytes = 0;
    for copy in copies.filter(|copy| copy.job.job() == job && !copy.is_doomed) {
        let count = counts.entry((copy.job, copy.slab)).or_default();
        *count += 1;
        if *count <= 2 {
            bytes += copy.bytes;
        }
    }
    bytes
}
