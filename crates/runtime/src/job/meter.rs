//! Notices that a small forked child has grown by writing over what it has inherited, which takes no call that we could see.
//! Such a child has no thread of ours, so a timer interrupts it now and then.

use std::cell::Cell;
use std::fs::File;
use std::time::Duration;

use farside_abi::{FAR_BASE, PAGE_BYTES};

use super::Job;
use crate::cpu_timer::CpuTimer;

const SHORTEST_PAUSE: Duration = Duration::from_millis(4);
/// A look is followed by a pause of this many times as long.
const PAUSE_FACTOR: u32 = 8;
/// There is none until the child may have grown by this much.
const STEP_BYTES: usize = 4 << 20;
/// A child has grown once it has this fraction of the budget to itself, or this much if that is more.
const BUDGET_DIVISOR: usize = 16;
const LEAST_BYTES: usize = 16 << 20;

thread_local! {
    /// With the mark of the process that has it.
    static TIMER: Cell<Option<(u32, CpuTimer)>> = const { Cell::new(None) };
    /// What [`faulted_bytes`] was at the last look.
    static LAST_BYTES: Cell<usize> = const { Cell::new(0) };
}

fn timer() -> Option<CpuTimer> {
    TIMER.get().filter(|&(owner, _)| owner == farside_shelter::process_mark()).map(|(_, timer)| timer)
}

/// Call it on a new child's only thread, once the timer's signal comes to us.
pub(crate) fn start() {
    let timer = CpuTimer::new(rustix::thread::gettid().as_raw_pid());
    TIMER.set(timer.map(|timer| (farside_shelter::process_mark(), timer)));
    LAST_BYTES.set(0);
    timer.inspect(|timer| timer.set(SHORTEST_PAUSE));
}

pub(crate) fn stop() {
    timer().into_iter().for_each(CpuTimer::delete);
    TIMER.set(None);
}

/// Call it inside the runtime when the signal has come.
pub(super) fn has_grown(parent: &Job) -> bool {
    let Some(timer) = timer().filter(|_| faulted_bytes() >= LAST_BYTES.get() + STEP_BYTES) else { return false };
    LAST_BYTES.set(faulted_bytes());
    let (start, inherited, mut bytes) = (used_time(), FAR_BASE..parent.cache.space.untouched().start, 0);
    timer.set(Duration::ZERO);
    let count = |page_map| farside_cache::visit_unshared(&page_map, &inherited, |_, more| bytes += more);
    let _ = File::open("/proc/self/pagemap").and_then(count);
    timer.set(SHORTEST_PAUSE.max(PAUSE_FACTOR * used_time().saturating_sub(start)));
    bytes > LEAST_BYTES.max(parent.budget_bytes / BUDGET_DIVISOR)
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

fn used_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
