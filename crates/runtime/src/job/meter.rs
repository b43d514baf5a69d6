//! Notices that a small forked child has grown by writing over what it has inherited, which takes no call that we could see.
//! Such a child has no thread of ours, and a signal could overrun its stack. So it looks when it next allocates.

use std::cell::Cell;
use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use farside_abi::{FAR_BASE, PAGE_BYTES};

use super::Job;
use crate::state::thread::Thread;

const SHORTEST_PAUSE: Duration = Duration::from_millis(4);
/// A look is followed by a pause of this many times as long.
const PAUSE_FACTOR: u32 = 8;
/// There is none until the child may have grown by this much.
const STEP_BYTES: usize = 4 << 20;
/// A child has grown once it has this fraction of the budget to itself, or this much if that is more.
const BUDGET_DIVISOR: usize = 16;
const LEAST_BYTES: usize = 16 << 20;
/// It has less if the job's small children would otherwise have more than this fraction together.
const CROWD_DIVISOR: usize = 4;

thread_local! {
    /// The mark of the process that looked last, when the next look is due, and what [`faulted_bytes`] was at the last count.
    static LAST: Cell<Option<(u32, Instant, usize)>> = const { Cell::new(None) };
}

/// Call it in a new child. Most call `exec` before they could have grown.
pub(super) fn begin() {
    LAST.set(Some((farside_shelter::process_mark(), Instant::now() + SHORTEST_PAUSE, 0)));
}

pub(super) fn has_grown(parent: &Job) -> bool {
    let has_far_memory = std::iter::successors(Some(parent), |job| job.older).any(|job| job.place.is_far());
    let (thread, is_due) = (Thread::current(), || LAST.get().is_none_or(|(_, due, _)| Instant::now() >= due));
    has_far_memory && !thread.is_inside() && is_due() && thread.inside(|| look(parent))
}

fn look(parent: &Job) -> bool {
    let (mark, start, mut bytes) = (farside_shelter::process_mark(), Instant::now(), 0);
    let mut counted_at = LAST.get().filter(|last| last.0 == mark).map_or(0, |last| last.2);
    if faulted_bytes() >= counted_at + STEP_BYTES {
        counted_at = faulted_bytes();
        let inherited = FAR_BASE..parent.cache.space.untouched().start;
        let count = |page_map| farside_cache::visit_unshared(&page_map, &inherited, |_, more| bytes += more);
        let _ = File::open("/proc/self/pagemap").and_then(count);
    }
    LAST.set(Some((mark, Instant::now() + SHORTEST_PAUSE.max(PAUSE_FACTOR * start.elapsed()), counted_at)));
    // The guardian knows of a child at once, but only if it serves that. The agent finds all, later.
    let job_state = parent.place.job_state;
    let served = usize::try_from(job_state.windows.served.load(Relaxed)).unwrap_or(0);
    let children = served.max(job_state.small_children.load(Relaxed) as usize);
    bytes > LEAST_BYTES.max(parent.budget_bytes() / BUDGET_DIVISOR.max(CROWD_DIVISOR * children))
}

/// A figure that rises with each page that is copied or filled.
fn faulted_bytes() -> usize {
    // SAFETY: zeros are a valid `rusage`, and the call only fills it in.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &raw mut usage);
        usage
    };
    // A huge page takes only one fault.
    let [faults, peak_kib] =
        [usage.ru_minflt + usage.ru_majflt, usage.ru_maxrss].map(|it| usize::try_from(it).unwrap_or(0));
    faults * PAGE_BYTES + (peak_kib << 10)
}
