//! Keeps on record whether the job has [unseen](Unseen) processes, for its [rerun](super::fencing).
//!
//! The record is in the job's entry, or else with a quorum of its witnesses. An unseen process does not start before.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use farside_cluster::admission::listing::Listing;
use farside_cluster::reruns::permit::ASKING_PAUSE;
use farside_launch::{ReleaseStage, SharedJobState, Unseen};

use super::permit::Permit;
use super::tree::Locals;

/// Between two looks at the job's processes.
const PERIOD: Duration = Duration::from_secs(2);
/// A write to a sound etcd takes a few of these.
const WRITE_PAUSE: Duration = Duration::from_millis(2);

/// Whether this agent's job runs inside another. Only the outer job's gatekeeper hears of a bare `exec` in it, so it is always on record.
pub fn is_in_inner_job() -> bool {
    farside_gate::is_behind_gate()
}

pub struct Recorder {
    pub job_state: &'static SharedJobState,
    pub listing: Listing,
    pub locals: Arc<Locals>,
    pub permit: Arc<Permit>,
}

impl Recorder {
    pub fn start(self) {
        if is_in_inner_job() {
            // With nobody hearing them here, its processes tell the outer job.
            return;
        }
        let unseen: &Unseen = &self.job_state.unseen;
        unseen.begin_hearing();
        // An earlier agent may have died between the two steps of a change.
        self.permit.with(|permit| permit.set_unseen(unseen.is_on_record()));
        if self.listing.record().reserved_bytes > 0 {
            self.job_state.early_release.advance(ReleaseStage::Nothing, ReleaseStage::Reserved);
        }
        thread::spawn(move || {
            let mut before = Vec::new();
            loop {
                self.unlist_reservation_if_wanted();
                let starts = unseen.starts();
                if unseen.is_on_record() {
                    thread::sleep(PERIOD);
                } else {
                    unseen.await_wish(PERIOD);
                }
                if unseen.is_wanted() {
                    self.put_on_record();
                    continue;
                }
                let found = if self.job_state.has_spawned() { self.locals.without_runtime() } else { Vec::new() };
                if unseen.is_on_record() {
                    if found.is_empty() && unseen.withdraw(starts) {
                        self.permit.with(|permit| permit.set_unseen(false));
                    }
                } else if found.iter().any(|pid| before.contains(pid)) {
                    // Nobody has announced it, as if its runtime could not join. But each program lacks one while it is loaded.
                    self.put_on_record();
                }
                before = found;
            }
        });
    }

    fn is_in_etcd(&self) -> bool {
        matches!(self.listing.lock().outcome(), Some(Ok(())))
    }

    /// Takes the first step of an [early release](farside_launch::EarlyRelease), which comes before an unseen process.
    fn unlist_reservation_if_wanted(&self) {
        let (release, began) = (&self.job_state.early_release, Instant::now());
        if release.is_at(ReleaseStage::Wanted) {
            self.listing.edit(|record| record.reserved_bytes = 0);
            while !self.is_in_etcd() && began.elapsed() < PERIOD {
                thread::sleep(WRITE_PAUSE);
            }
            release.advance(ReleaseStage::Wanted, ReleaseStage::Unlisted);
        }
    }

    fn put_on_record(&self) {
        let generation = self.permit.with(|permit| permit.set_unseen(true));
        let mut asked_at = Instant::now();
        while !self.is_in_etcd() && !self.permit.with(|permit| permit.is_on_record(generation)) {
            if asked_at.elapsed() >= ASKING_PAUSE {
                asked_at = Instant::now();
                self.permit.ask_lenders(Duration::ZERO);
            }
            thread::sleep(WRITE_PAUSE);
        }
        self.job_state.unseen.confirm();
    }
}
