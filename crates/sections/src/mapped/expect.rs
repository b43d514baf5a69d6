//! The hint for a sweep that has no section, such as a long copy.

use std::ops::Range;

use farside_abi::LINE_BYTES;
use farside_cache::Intent;

use super::prefetch::LINES_AHEAD;
use crate::job::Job;

/// Starts to fetch a range that is about to be swept by page faults.
#[inline]
pub(crate) fn start_sweep(bytes: Range<usize>, intent: Intent) {
    if bytes.len() < LINE_BYTES / 8 {
        return;
    }
    let wanted = |job: &&Job| job.config.prefetch && !job.cache.is_roomy();
    let Some(job) = Job::current().filter(wanted) else { return };
    let Some(object) = job.cache.object_at(bytes.start) else { return };
    farside_critical::run(|| {
        let Some(job) = Job::current() else { return };
        let lines = bytes.start & !(LINE_BYTES - 1)..bytes.end.min(object.range().end);
        for line in lines.step_by(LINE_BYTES).take(LINES_AHEAD) {
            job.cache.pager.prefetch(line, intent);
        }
        job.cache.pager.require(bytes.start, intent);
    });
}
