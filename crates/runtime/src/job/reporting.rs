//! Talking to the job's agent, and keeping the file of `--stats` up to date.
//!
//! Nothing can be done when a job is killed, so the file is rewritten every second and says that the run was cut short.
//! Only the version that is written at the exit does not.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed, Ordering::SeqCst};
use std::time::{Duration, Instant};

use farside_launch::{EXIT_THRASHED, Event, Feed, Findings, Hold, Report, SharedJobState, Stats};
use farside_store::Outlook;
use rustix_futex_sync::{Condvar, Mutex};

use super::{JOB, Job};
use crate::c_library::glibc::{exit_now, post, say};

const WRITE_PERIOD: Duration = Duration::from_secs(1);
/// How long an exit waits for the agent to find the lines of the last samples.
const FINDINGS_TIMEOUT: Duration = Duration::from_secs(5);
/// A longer wait is slow.
const USUAL_FINDINGS_TIME: Duration = Duration::from_millis(50);
/// An exit without a permit waits for 3 s at most, as the agent may be stopped. A running one acts within a second.
const PERMIT_PAUSE: Duration = Duration::from_millis(20);
const MAX_PERMIT_PAUSES: usize = 150;

pub(super) struct Reporter {
    feed: Feed,
    stats_path: Option<PathBuf>,
    findings: Mutex<Findings>,
    /// The figures of the job's other processes.
    others: Mutex<Box<Stats>>,
    /// As it was last reported.
    outlook: Mutex<Arc<Outlook>>,
    new_findings: Condvar,
    has_finished: AtomicBool,
    /// Held while the file is written, so that the final version is the last.
    writing: Mutex<()>,
}

impl Reporter {
    pub(super) fn new(feed: Feed, stats_path: Option<PathBuf>) -> Self {
        let (findings, others, outlook, new_findings, has_finished, writing) = Default::default();
        Self { feed, stats_path, findings, others, outlook, new_findings, has_finished, writing }
    }

    pub(super) fn findings(&self) -> Findings {
        self.findings.lock().clone()
    }
}

impl Job {
    pub(super) fn start_reporting(&'static self, before_exit: fn(i32)) -> io::Result<()> {
        farside_sampler::start()?;
        if let Some(path) = self.reporter.stats_path.as_ref().filter(|_| self.place.is_first()) {
            std::thread::Builder::new().name("farside-stats".into()).spawn(|| self.keep_stats(path))?;
        }
        std::thread::Builder::new().name("farside-feed".into()).spawn(move || self.follow_agent(before_exit)).map(drop)
    }

    fn follow_agent(&self, before_exit: fn(i32)) {
        let reporter = &self.reporter;
        for event in reporter.feed.events() {
            match event {
                Event::Members(members) => self.set_members(members),
                Event::Whole(whole) => self.store.inherit(whole),
                Event::Others(others) => *reporter.others.lock() = others,
                Event::ReportWanted => _ = self.report(None),
                Event::Findings(findings) => {
                    *reporter.findings.lock() = findings;
                    reporter.new_findings.notify_all();
                }
                Event::Notice(text) => post(text),
                Event::GiveUp(why) => {
                    // No more can come, as this thread would have to receive them.
                    reporter.findings.lock().are_final = true;
                    farside_shelter::end_job_after(EXIT_THRASHED, why, before_exit)
                }
                Event::Kill => {
                    say_goodbye(|| true);
                    exit_now(128 + libc::SIGKILL)
                }
            }
        }
        // An agent also hangs up on a program whose `exec` has begun, and on all when the job has ended.
        let is_usual = self.place.job_state.is_closed() || self.place.slot.is_leaving.load(SeqCst);
        if !is_usual || self.place.job_state.ending.status().is_some() {
            self.place.job_state.ending.take(farside_shelter::Step::AgentIsGone);
        }
        if self.place.is_first() && !reporter.has_finished.load(Relaxed) {
            post(
                "this job's agent has ended, and no other could be started. The job goes on, and learns of drains and new \
                 lenders from its lenders. `farside status`, `farside cancel` and its metrics no longer reach it, \
                 and new child processes are local",
            );
        }
        reporter.findings.lock().are_final = true;
        reporter.new_findings.notify_all();
    }

    /// Sends the agent the figures so far, and says whether it could.
    pub(crate) fn report(&self, exit_status: Option<u8>) -> bool {
        // Only the agent can keep a child's sections.
        let is_whole = exit_status.is_some() && !self.place.is_first();
        if !self.place.is_far() {
            return false;
        }
        let (stats, mut sector_bytes, mut buffered_bytes) = (self.stats(), 0, 0);
        for section in &stats.sections {
            match section.kind.as_str() {
                "shared" => sector_bytes += section.fetched_bytes,
                "tile" | "fallback" => {}
                _ => buffered_bytes += section.fetched_bytes + section.written_bytes / 2,
            }
        }
        self.reporter.feed.report(&Report {
            stats: if is_whole { stats } else { stats.totals() },
            sector_bytes,
            buffered_bytes,
            samples: farside_sampler::take_samples(),
            shortfall_bytes: self.cache.lines.shortfall_bytes() as u64,
            exit_status,
            outlook: self.new_outlook(),
            hold: None,
        })
    }

    fn new_outlook(&self) -> Option<Outlook> {
        let outlook = self.store.outlook();
        let reported = std::mem::replace(&mut *self.reporter.outlook.lock(), Arc::clone(&outlook));
        (!Arc::ptr_eq(&reported, &outlook)).then(|| Outlook::clone(&outlook))
    }

    pub(crate) fn ask_to_hold(&self, hold: Hold) {
        self.reporter.feed.report(&Report { hold: Some(hold), ..Report::default() });
    }

    /// With those of the job's other processes, and the loops' costs from earlier runs.
    fn whole_stats(&self, cut_short: bool) -> Stats {
        let mut stats = Stats { cut_short, ..self.stats() };
        stats.add(&self.reporter.others.lock());
        stats.carry_loops(farside_sections::earlier_loop_stats());
        stats
    }

    fn keep_stats(&self, path: &Path) {
        // SAFETY: this thread only reads counters, and writes a file that it opens itself.
        let _ = unsafe { farside_shelter::use_private_descriptors(&[]) };
        let mut written_at = Instant::now();
        loop {
            std::thread::sleep(self.timeline.record(self).min(WRITE_PERIOD));
            if written_at.elapsed() >= WRITE_PERIOD && stats_stream().is_none() && Stats::can_replace(path) {
                written_at = Instant::now();
                let (stats, _writing) = (self.whole_stats(true), self.reporter.writing.lock());
                if !self.reporter.has_finished.load(Relaxed) {
                    // If the trouble lasts, the write at the exit reports it.
                    let _ = stats.write(path);
                }
            }
        }
    }
}

/// Tells the agent the status, and writes the final statistics if they were asked for. Nothing is written back: the heap dies with the job.
pub(crate) fn finish(status: i32, may_wait: fn() -> bool) {
    if let Some(job) = JOB.get().filter(|job| job.is_this_process() && job.place.is_first()) {
        await_permit(job.place.job_state, may_wait);
    }
    write_last_stats(Some(status), false, may_wait);
}

/// Writes the final statistics of a first process that goes on as a step.
pub(crate) fn finish_early() {
    write_last_stats(None, false, || true);
}

/// Undoes [`finish_early`].
pub(crate) fn resume_reports() {
    if let Some(job) = JOB.get() {
        job.reporter.has_finished.store(false, Relaxed);
    }
}

/// A job that has just woken may have been replaced, and must not report success then. Its agent soon renews the permit, stops
/// the job or kills it. The pauses are counted, so that a stop uses up none of them.
fn await_permit(job_state: &SharedJobState, may_wait: fn() -> bool) {
    let is_in_doubt = || job_state.has_permit_lapsed() && !job_state.ending.has(farside_shelter::Step::AgentIsGone);
    if !is_in_doubt() || !may_wait() {
        return;
    }
    for _ in (0..MAX_PERMIT_PAUSES).take_while(|_| is_in_doubt()) {
        farside_shelter::yield_to_ending();
        std::thread::sleep(PERMIT_PAUSE);
    }
}

/// Likewise for a job that the runtime has to end.
pub(crate) fn abandon(status: i32) {
    write_last_stats(Some(status), true, || true);
    say_goodbye(|| true);
}

/// A process's last act, if it is the job's last. Its agent may die with it, as in a container, and then nobody else would tell the lenders.
pub(crate) fn say_goodbye(may_wait: fn() -> bool) {
    if let Some(job) = JOB.get().filter(|job| job.is_this_process() && job.place.end_job(may_wait)) {
        job.store.say_goodbye(may_wait);
    }
}

fn stats_stream() -> Option<&'static std::fs::File> {
    crate::c_library::environment::HANDOVER.get()?.stats_stream()
}

/// There is no `status` if the process goes on.
fn write_last_stats(status: Option<i32>, cut_short: bool, may_wait: fn() -> bool) {
    let Some(job) = JOB.get().filter(|job| job.is_this_process()) else { return };
    let reporter = &job.reporter;
    if reporter.has_finished.swap(true, Relaxed) {
        return;
    }
    let status = status.map(|status| status.to_le_bytes()[0]);
    if let Some(status) = status.filter(|_| job.place.is_first()) {
        job.place.job_state.set_exit_status(status);
    }
    let is_heard = job.report(status.or(Some(0)));
    let Some(path) = &reporter.stats_path else { return };
    if is_heard {
        let is_awaited = |findings: &mut Findings| !findings.are_final;
        let come_within =
            |time| reporter.new_findings.wait_timeout_while(reporter.findings.lock(), time, is_awaited).0.are_final;
        if !come_within(USUAL_FINDINGS_TIME) && may_wait() {
            come_within(FINDINGS_TIMEOUT);
        }
    }
    if !job.place.is_first() {
        return;
    }
    let (stats, _writing) = (job.whole_stats(cut_short), reporter.writing.lock());
    let written = match stats_stream() {
        Some(mut stream) => stream.write_all(stats.to_json().as_bytes()),
        None => farside_shelter::privately(|| stats.write(path)),
    };
    if let Err(error) = written {
        say(format_args!("cannot write the statistics to {}: {error}", path.display()));
    }
}
