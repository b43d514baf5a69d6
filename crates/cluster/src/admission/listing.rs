//! A job's entry in the directory, where the agent keeps its figures current.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use crate::directory::{Activity, JobRecord, Registration, Step};
use farside_launch::{SharedJobState, Stats};

/// Each update is a write to etcd. So a job's figures cover a tenth of its age, within these bounds, unless its size changes.
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
const LONGEST_PERIOD: Duration = Duration::from_secs(10);

/// The registration of the job's current heap. An `exec` replaces it.
#[derive(Clone)]
pub struct Listing(Arc<Mutex<Registration<JobRecord>>>);

impl Listing {
    /// Shares a registration among the agent's threads.
    pub fn new(registration: Registration<JobRecord>) -> Self {
        Self(Arc::new(Mutex::new(registration)))
    }

    /// Holds the registration, so that it can be used or replaced.
    pub fn lock(&self) -> MutexGuard<'_, Registration<JobRecord>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The job's entry, as it was last set.
    pub fn record(&self) -> JobRecord {
        self.lock().record()
    }

    /// Changes the job's entry. The change reaches etcd in the background.
    pub fn edit(&self, change: impl FnOnce(&mut JobRecord)) {
        let registration = self.lock();
        let mut record = registration.record();
        change(&mut record);
        registration.update(record);
    }

    /// Starts a thread that publishes the job's size, its `step`, and what it has done between two calls of `scrape`.
    pub fn publish_activity(
        &self,
        job_state: &'static SharedJobState,
        scrape: impl Fn() -> Option<Stats> + Send + 'static,
        step: impl Fn() -> Option<Step> + Send + 'static,
    ) {
        let (listing, began, mut before) = (self.clone(), Instant::now(), Stats::default());
        thread::spawn(move || {
            loop {
                let due = Instant::now() + (began.elapsed() / 10).clamp(SHORTEST_PERIOD, LONGEST_PERIOD);
                let listed_bytes = listing.record().far_bytes;
                thread::sleep(SHORTEST_PERIOD);
                // Once the agent is suspended, the listed size is all that tells freed memory from lost memory.
                while Instant::now() < due && listed_bytes == Some(job_state.granted_bytes()) {
                    thread::sleep(SHORTEST_PERIOD);
                }
                let (now, step) = (scrape(), step());
                listing.edit(|record| {
                    record.step = step;
                    record.far_bytes = Some(job_state.granted_bytes());
                    record.activity = now.as_ref().and_then(|now| activity(&before, now));
                });
                before = now.unwrap_or(before);
            }
        });
    }
}

/// `None` if the figures began again, after an `exec`.
fn activity(before: &Stats, now: &Stats) -> Option<Activity> {
    let growth = |figure: fn(&Stats) -> f64| (figure(now) - figure(before)).max(0.0);
    let seconds = growth(|it| it.elapsed_seconds);
    let stalled = growth(|it| it.overhead.fault_seconds + it.overhead.miss_seconds + it.overhead.wait_seconds);
    let working = growth(|it| it.overhead.seconds() + it.program_seconds);
    (seconds > 0.0).then(|| Activity {
        bytes_per_second: growth(|it| (it.fetched_bytes + it.written_bytes) as f64) / seconds,
        stalled_share: if working > 0.0 { (stalled / working).min(1.0) } else { 0.0 },
    })
}
