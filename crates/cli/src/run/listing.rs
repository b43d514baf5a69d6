//! A job's entry in the directory: the agent keeps its figures current there, and obeys an order to end the job.

use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use farside_directory::{Activity, JobRecord, JobWatch, Registration};
use farside_launch::Stats;
use rustix::process::{Signal, pidfd_send_signal};

/// Each update is a write to etcd. So a job's figures cover a tenth of its age, within these bounds.
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
const LONGEST_PERIOD: Duration = Duration::from_secs(10);
/// For the job to say why it ends, before the signal comes.
const NOTICE_TIME: Duration = Duration::from_millis(200);

/// The registration of the job's current heap. An `exec` replaces it.
#[derive(Clone)]
pub struct Listing(Arc<Mutex<Registration<JobRecord>>>);

impl Listing {
    pub fn new(registration: Registration<JobRecord>) -> Self {
        Self(Arc::new(Mutex::new(registration)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Registration<JobRecord>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn record(&self) -> JobRecord {
        self.lock().record()
    }

    pub fn edit(&self, change: impl FnOnce(&mut JobRecord)) {
        let registration = self.lock();
        let mut record = registration.record();
        change(&mut record);
        registration.update(record);
    }

    /// Starts a thread that publishes what the job has done between two calls of `scrape`.
    pub fn publish_activity(&self, scrape: impl Fn() -> Option<Stats> + Send + 'static) {
        let (listing, began, mut before) = (self.clone(), Instant::now(), Stats::default());
        thread::spawn(move || {
            loop {
                thread::sleep((began.elapsed() / 10).clamp(SHORTEST_PERIOD, LONGEST_PERIOD));
                let now = scrape();
                listing.edit(|record| record.activity = now.as_ref().and_then(|now| activity(&before, now)));
                before = now.unwrap_or(before);
            }
        });
    }

    /// Starts a thread that ends the job's `process` when an operator asks for that. It can `say` a line on the job's behalf.
    pub fn obey_cancellation(
        &self,
        mut watch: JobWatch,
        process: OwnedFd,
        say: impl Fn(String) + Clone + Send + 'static,
    ) {
        let listing = self.clone();
        thread::spawn(move || {
            let mut kill_at = None::<Instant>;
            // The signals fail only if the job has ended already.
            while kill_at.is_none_or(|at| Instant::now() < at) {
                watch.wait(SHORTEST_PERIOD);
                let Some(order) = watch.cancellation(listing.record().id) else { continue };
                if kill_at.is_none() {
                    // A stopped job reads nothing, so saying it may block.
                    let say = say.clone();
                    thread::spawn(move || say(format!("{} has cancelled this job", order.by)));
                    thread::sleep(NOTICE_TIME);
                    let _ = [Signal::TERM, Signal::CONT].map(|signal| pidfd_send_signal(&process, signal));
                }
                // A later order may be more urgent.
                kill_at = kill_at.into_iter().chain([Instant::now() + order.grace]).min();
            }
            let _ = pidfd_send_signal(&process, Signal::KILL);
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
