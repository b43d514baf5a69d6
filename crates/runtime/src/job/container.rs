//! A job whose container ends with its first process. The agent ends then too, so that process has to tell the lenders.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_launch::{ReleaseStage, SharedJobState};

use super::{JOB, dormancy};

/// The longest that the first process waits for its job's reservation to be given back.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_PERIOD: Duration = Duration::from_millis(1);

/// Whether this is the process that `farside run` became, even if that has stepped down since.
fn is_first_process(job_state: &SharedJobState) -> bool {
    // A forked child may have the same id in another namespace.
    let has_stepped_down = job_state.has_first_stepped_down.load(SeqCst) && !dormancy::has_been_forked();
    if has_stepped_down {
        job_state.ending.first_pid() == std::process::id()
    } else {
        JOB.get().is_some_and(|job| job.place.is_first() && job.is_this_process())
    }
}

/// Whether this is the job's first process and its only far one, and the child of a container's first, which will probably exit next
/// and so kill all others.
pub(super) fn may_end(job_state: &SharedJobState) -> bool {
    const HOSTS_NAMESPACE: u64 = 0xefff_fffc;
    let is_alone = || {
        job_state
            .slots
            .iter()
            .skip(1)
            .all(|slot| !slot.is_far.load(SeqCst) || slot.pid.load(SeqCst) == std::process::id())
    };
    let is_contained = || rustix::fs::stat(c"/proc/self/ns/pid").is_ok_and(|it| it.st_ino != HOSTS_NAMESPACE);
    is_first_process(job_state)
        && is_alone()
        && rustix::process::getppid().is_some_and(|it| it.is_init())
        && is_contained()
}

/// Call it before a process exits or becomes a local program. If it is the first one, has stepped down, and takes its container along,
/// nobody would be left to give the job's reservation back. So that is done now, unless another process could use it.
/// It waits for that only if `may_wait` agrees.
pub(crate) fn release_reservation(may_wait: impl FnOnce() -> bool) {
    let Some(job_state @ SharedJobState { early_release, ending, unseen, .. }) = dormancy::job_state() else { return };
    let is_due = early_release.is_at(ReleaseStage::Reserved)
        && job_state.has_first_stepped_down.load(SeqCst)
        && !super::are_workers_forbidden()
        && (std::process::id() == 1 && is_first_process(job_state) || may_end(job_state))
        && may_wait()
        && farside_shelter::is_last_process(ending, || true);
    if !is_due {
        return;
    }
    early_release.advance(ReleaseStage::Reserved, ReleaseStage::Wanted);
    // This wakes the agent's thread that keeps the entry.
    unseen.announce(farside_gate::is_behind_gate);
    let start = Instant::now();
    while !early_release.is_at(ReleaseStage::Nothing) && start.elapsed() < RELEASE_TIMEOUT {
        std::thread::sleep(POLL_PERIOD);
    }
}
