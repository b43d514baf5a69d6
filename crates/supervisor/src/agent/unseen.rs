//! Keeps on record whether the job has [unseen](Unseen) processes, for its [rerun](super::fencing).
//!
//! The record is in the job's entry, or else with a quorum of its witnesses. A job that reaches neither stands still anyway.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use farside_cluster::admission::listing::Listing;
use farside_cluster::cluster::{self, QUERY_TIMEOUT};
use farside_launch::{SharedJobState, Unseen};
use farside_wire::Secret;

use super::tree::{Audience, Locals};
use super::witnesses;

/// Between two looks at the job's processes.
const PERIOD: Duration = Duration::from_secs(2);
/// A write to a sound etcd takes a few of these.
const WRITE_PAUSE: Duration = Duration::from_millis(2);

pub struct Recorder {
    pub job_state: &'static SharedJobState,
    pub listing: Listing,
    pub locals: Arc<Locals>,
    pub audience: Audience,
    pub secret: Secret,
}

impl Recorder {
    pub fn start(self) {
        let unseen: &Unseen = &self.job_state.unseen;
        unseen.begin_hearing();
        thread::spawn(move || {
            let mut before = Vec::new();
            loop {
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
                        self.listing.edit(|record| record.has_unseen_processes = false);
                    }
                } else if found.iter().any(|pid| before.contains(pid)) {
                    // Nobody has announced it, as if its runtime could not join. But each program lacks one while it is loaded.
                    self.put_on_record();
                }
                before = found;
            }
        });
    }

    fn put_on_record(&self) {
        self.listing.edit(|record| record.has_unseen_processes = true);
        while !self.is_in_etcd() && !self.tell_witnesses() {}
        self.job_state.unseen.confirm();
    }

    /// Waits a while for the entry to be written.
    fn is_in_etcd(&self) -> bool {
        let began = Instant::now();
        while !matches!(self.listing.lock().outcome(), Some(Ok(()))) {
            if began.elapsed() > QUERY_TIMEOUT {
                return false;
            }
            thread::sleep(WRITE_PAUSE);
        }
        true
    }

    /// Says whether a quorum has heard it. They remember it for the rest of the job.
    fn tell_witnesses(&self) -> bool {
        let (job, mut lenders) = (self.listing.record(), self.audience.members());
        lenders.retain(|lender| witnesses::of(lender, &job.witnesses).is_some());
        let answers = cluster::ask_all(lenders.iter(), |lender| {
            farside_lender::exchange_unseen(lender, &self.secret, job.id, true, QUERY_TIMEOUT)
        });
        witnesses::are_enough(lenders.iter().zip(answers).filter(|it| it.1.is_ok()).map(|it| it.0), &job.witnesses)
    }
}
