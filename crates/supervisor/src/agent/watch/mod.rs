//! The agent's watch over its job: it collects the job's samples, charges them to source lines, and notices thrashing.
//!
//! This is done here, and not in the job, because line tables are large and the job's memory is bounded.

mod children;
mod holding;
mod image;
mod outcome;
mod period;
mod pulses;
mod python;
mod stacks;
pub mod stopping;
mod stuck_tracers;
mod thrashing;
mod threads;
pub mod tracing;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farside_cluster::directory::Step;
use farside_launch::{Cost, Event, Findings, Hold, LineStats, Link, Report, SharedJobState, Stats};
use farside_wire::{JobId, Outlook};

use crate::os::checkpoint::{Checkpoint, Key, Pages};
use crate::remedy::more_memory;
use children::Children;
use outcome::Outcome;
use period::{Period, Traffic};
use pulses::{Pulse, Pulses};
use stacks::Program;
use thrashing::Detector;
use threads::Threads;

const REPORT_PERIOD: Duration = Duration::from_millis(500);
const NOTING_PERIOD: Duration = Duration::from_secs(1);
const STOP_PERIOD: Duration = Duration::from_millis(200);
/// How long a scrape waits for the job's figures.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
/// A stall counts once it has lasted this long, and is over when no report has shown it for as long.
const STALL_TIME: Duration = REPORT_PERIOD.saturating_mul(4);
/// How often a program's line is looked up for `farside status`. One that ends sooner costs no reading of its line tables.
const LOCATING_SECONDS: f64 = 2.0;
const MAX_WAITING_SCRAPES: usize = 8;
const GIVING_UP: &str =
    "this job has thrashed for longer than --max-thrashing, and ends here. Try it with more --local-memory";

enum Message {
    Report(Box<Report>),
    /// Someone is reading the job's metrics.
    Scrape(Sender<Stats>),
}

/// Watches each of the job's programs that uses the lenders. They are known by their process slots, and the first process has process slot 0.
#[derive(Clone)]
pub struct Watch {
    state: Arc<Mutex<State>>,
    job: JobId,
    max_thrashing: Option<Duration>,
    /// The job writes statistics. Otherwise lines matter only while it may be thrashing.
    keeps_lines: bool,
    tell_all: Arc<dyn Fn(&Event) + Send + Sync>,
    /// Is given each new outlook, after its process slot.
    hear: Arc<dyn Fn(usize, Outlook) + Send + Sync>,
}

#[derive(Default)]
struct State {
    watched: BTreeMap<usize, Watched>,
    children: Children,
    pulses: Pulses,
    /// Of the programs that have ended.
    outcome: Outcome,
    /// The latest about the first process's program, if the job writes statistics.
    findings: Findings,
    /// The lines that a notice has named. A pool's workers all thrash at the same one.
    blamed: BTreeSet<String>,
    /// Thrashing has been counted up to here.
    thrashed_until: Option<Instant>,
    /// The first and the last of the latest run of reports in which a program has waited for far memory and moved none.
    stall: Option<(Instant, Instant)>,
}

impl State {
    /// Keeps those of the first process, unless the program at `link` has ended. Its threads' times are read anew by each agent.
    fn keep_findings(&mut self, link: &Link, findings: &Findings) {
        if self.watched.get(&0).is_some_and(|first| std::ptr::eq(&*first.link, link)) {
            self.findings.lines.clone_from(&findings.lines);
            self.findings.builds.clone_from(&findings.builds);
        }
    }

    fn note_stall(&mut self) {
        let current = self.stall.filter(|(_, last)| last.elapsed() < STALL_TIME);
        self.stall = Some((current.map_or_else(Instant::now, |(first, _)| first), Instant::now()));
    }

    /// Notes that a program has thrashed for the last `seconds`. Time in which several have counts once.
    fn count_thrashing(&mut self, seconds: f64) {
        let uncounted = self.thrashed_until.replace(Instant::now()).map(|until| until.elapsed().as_secs_f64());
        self.outcome.thrashing_seconds += seconds.min(uncounted.unwrap_or(seconds));
    }
}

struct Watched {
    link: Arc<Link>,
    messages: Sender<Message>,
    /// Reads the link, and returns the last report.
    reader: JoinHandle<Box<Report>>,
}

impl Watch {
    pub fn new(
        job: JobId,
        max_thrashing: Option<Duration>,
        keeps_lines: bool,
        tell_all: impl Fn(&Event) + Send + Sync + 'static,
        hear: impl Fn(usize, Outlook) + Send + Sync + 'static,
    ) -> Self {
        Self {
            state: Arc::default(),
            job,
            max_thrashing,
            keeps_lines,
            tell_all: Arc::new(tell_all),
            hear: Arc::new(hear),
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Only the first call of all the job's agents counts.
    pub fn note_start(&self) {
        self.state().outcome.started_at.get_or_insert_with(farside_cluster::host::unix_seconds);
    }

    /// Takes over the figures of an earlier agent, and starts a thread that notes them for the next.
    pub fn keep_figures(&self, pages: &Pages, checkpoint: Checkpoint) {
        let (mut noted, watch): ((Outcome, Stats, Findings), _) =
            (pages.read(Key::Figures).unwrap_or_default(), self.clone());
        let state = &mut *self.state();
        (state.outcome, state.children.ended, state.findings) = noted.clone();
        thread::spawn(move || {
            loop {
                thread::sleep(NOTING_PERIOD);
                let state = watch.state();
                if (state.outcome, &state.children.ended, &state.findings) != (noted.0, &noted.1, &noted.2) {
                    noted = (state.outcome, state.children.ended.clone(), state.findings.clone());
                    drop(state);
                    checkpoint.write(Key::Figures, &noted, &[]);
                }
            }
        });
    }

    /// What the programs that have [ended](Self::end) have reported.
    pub fn outcome(&self) -> Outcome {
        let state = self.state();
        state.outcome.with_peaks(&state.children.sum())
    }

    /// Since when a program has been waiting for lenders that are away, if one is.
    pub fn stalled_since(&self) -> Option<Instant> {
        let (first, last) = self.state().stall?;
        (last.elapsed() < STALL_TIME && last - first >= STALL_TIME).then_some(first)
    }

    /// If any program is thrashing, how much more memory the job lacks. It is 0 if their pagers do not know.
    pub fn thrashers_shortfall_bytes(&self) -> Option<u64> {
        self.state().pulses.shortfall_bytes()
    }

    /// Where the job is working.
    pub fn step(&self, job_state: &SharedJobState) -> Option<Step> {
        self.state().pulses.step(job_state)
    }

    /// Notes what all the job's processes have together.
    pub fn note_sums(&self, local_bytes: u64, far_bytes: u64, reserved_bytes: u64) {
        self.state().children.note_peaks(local_bytes, far_bytes, reserved_bytes);
    }

    /// A function that gets fresh figures from the job, or `None` if its first process does not answer. The children's may be a moment old.
    pub fn scraper(&self) -> impl Fn() -> Option<Stats> + use<> {
        let (watch, began) = (self.clone(), Instant::now());
        move || {
            let (sender, answer) = mpsc::channel();
            let is_asked = watch.state().watched.get(&0).map(|first| first.messages.send(Message::Scrape(sender)));
            let mut stats = match is_asked {
                Some(_) => answer.recv_timeout(SCRAPE_TIMEOUT).ok()?,
                None if watch.state().watched.is_empty() => return None,
                None => Stats { elapsed_seconds: began.elapsed().as_secs_f64(), ..Stats::default() },
            };
            let state = watch.state();
            stats.add(&state.children.sum());
            Some(Stats { thrashing_seconds: state.outcome.thrashing_seconds, ..stats })
        }
    }

    /// Call it once a program's settings have been sent, for nothing may precede those on the socket.
    pub fn begin(&self, slot: usize, link: &Arc<Link>, pid: u32) {
        let ((messages, inbox), [reader, writer, link]) = (mpsc::channel(), [link; 3].map(Arc::clone));
        let (sender, watch) = (messages.clone(), self.clone());
        let ((holds, hold), hear) = (mpsc::channel(), Arc::clone(&self.hear));
        thread::spawn(move || trace_when_needed(pid, &hold));
        let reader = thread::spawn(move || {
            let reports = std::iter::from_fn(|| reader.receive::<Box<Report>>().ok());
            let reports = reports.filter(|report| report.hold.clone().map(|hold| holds.send(hold)).is_none());
            let reports = reports.inspect(|report| report.outlook.iter().for_each(|it| hear(slot, it.clone())));
            let reports = reports.inspect(|report| _ = sender.send(Message::Report(Box::clone(report))));
            // An answer to a question can follow the report of the exit.
            reports.max_by_key(|report| report.exit_status.is_some()).unwrap_or_default()
        });
        self.state().watched.insert(slot, Watched { link, messages, reader });
        let findings = if slot == 0 { self.state().findings.clone() } else { Findings::default() };
        thread::spawn(move || {
            serve(&watch, slot == 0, &writer, &inbox, Analyst { findings, ..Analyst::new(pid, watch.keeps_lines) });
            let state = &mut *watch.state();
            state.children.end(thread::current().id());
            state.pulses.0.remove(&thread::current().id());
        });
    }

    /// Call it when a program has ended.
    pub fn end(&self, slot: usize) {
        let Some(Watched { link, reader, .. }) = self.state().watched.remove(&slot) else { return };
        // A child may hold the other end. What has been sent can still be read.
        let _ = rustix::net::shutdown(&link, rustix::net::Shutdown::Both);
        let last = reader.join().unwrap_or_default();
        let state = &mut *self.state();
        state.outcome = state.outcome.with_peaks(&last.stats);
        if slot == 0 {
            state.findings = Findings::default();
            let Stats { peak_local_bytes, peak_far_bytes, peak_reserved_bytes, .. } = last.stats;
            state.children.note_peaks(peak_local_bytes, peak_far_bytes, peak_reserved_bytes);
        }
    }
}

/// Helps a process to stop, and frees it from a tracer that is stuck, until it has exited.
fn trace_when_needed(pid: u32, hold: &Receiver<Hold>) {
    let mut stops = stopping::Stops::new(pid);
    let mut tracers = stuck_tracers::StuckTracers::default();
    loop {
        match hold.recv_timeout(STOP_PERIOD) {
            Ok(hold) => return holding::hold(pid, &hold),
            Err(RecvTimeoutError::Timeout) => {
                stops.look();
                if let Some(witness) = stops.witness() {
                    tracers.look(pid, witness);
                }
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

/// A send fails only once the program has ended, and its last reports may still be waiting then.
fn serve(watch: &Watch, is_first: bool, link: &Link, messages: &Receiver<Message>, mut analyst: Analyst) {
    let tell = |event| _ = link.send(&event);
    // At most one question is open, so that a stopped job's socket does not fill up.
    let (mut has_asked, mut scrapes) = (false, Vec::new());
    loop {
        match messages.recv_timeout(REPORT_PERIOD) {
            Ok(Message::Report(report)) => {
                has_asked = false;
                for scrape in scrapes.drain(..) {
                    // A scraper that has given up no longer listens.
                    let _ = Sender::send(&scrape, report.stats.clone());
                }
                let was_final = analyst.findings.are_final;
                let thrashed = analyst.study(&report).inspect(|&seconds| watch.state().count_thrashing(seconds));
                if analyst.is_stalled {
                    watch.state().note_stall();
                }
                let thrashing_seconds = watch.state().outcome.thrashing_seconds;
                analyst.findings.thrashing_seconds = thrashing_seconds;
                let pulse = analyst.pulse(report.shortfall_bytes);
                watch.state().pulses.0.insert(thread::current().id(), pulse);
                let notice = analyst.detector.notice(&analyst.findings).filter(|_| report.exit_status.is_none());
                if let Some(notice) = notice.filter(|notice| watch.state().blamed.insert(notice.site.clone())) {
                    let shortfall_bytes = watch.thrashers_shortfall_bytes().unwrap_or(0);
                    tell(Event::Notice(notice.text + &more_memory(watch.job, shortfall_bytes)));
                }
                if is_first && watch.keeps_lines {
                    watch.state().keep_findings(link, &analyst.findings);
                    let others = watch.state().children.sum();
                    tell(Event::Others(others.into()));
                } else if !is_first && !was_final {
                    watch.state().children.update(thread::current().id(), analyst.complete(report.stats));
                }
                tell(Event::Findings(analyst.findings.clone()));
                let is_too_long = watch.max_thrashing.is_some_and(|most| thrashing_seconds > most.as_secs_f64());
                if thrashed.is_some() && is_too_long && !analyst.findings.are_final {
                    (watch.tell_all)(&Event::GiveUp(GIVING_UP.into()));
                }
                continue;
            }
            Ok(Message::Scrape(sender)) => {
                // Those that a stopped job left unanswered have given up.
                scrapes.drain(..scrapes.len().saturating_sub(MAX_WAITING_SCRAPES));
                scrapes.push(sender);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if !std::mem::replace(&mut has_asked, true) {
            tell(Event::ReportWanted);
        }
    }
}

struct Analyst {
    pid: u32,
    program: Program,
    threads: Threads,
    detector: Detector,
    findings: Findings,
    keeps_lines: bool,
    elapsed_seconds: f64,
    /// Up to the last report.
    traffic: Traffic,
    /// Since the report before the last it has mostly waited for far memory, and moved none.
    is_stalled: bool,
    /// See [`Pulse::busy_threads`].
    busy_threads: f64,
    /// Where it was at the last look, and its age then.
    line: Option<String>,
    located_seconds: f64,
}

impl Analyst {
    fn new(pid: u32, keeps_lines: bool) -> Self {
        let mut program = Program::new(pid);
        if keeps_lines {
            program.expect_changes();
        }
        Self {
            pid,
            program,
            threads: Threads::new(pid),
            detector: Detector::default(),
            findings: Findings::default(),
            keeps_lines,
            elapsed_seconds: 0.0,
            traffic: Traffic::default(),
            is_stalled: false,
            busy_threads: 0.0,
            line: None,
            located_seconds: 0.0,
        }
    }

    fn pulse(&self, shortfall_bytes: u64) -> Pulse {
        let is_thrashing = self.detector.is_thrashing();
        let shortfall_bytes = if self.detector.is_in_trouble() { shortfall_bytes } else { 0 };
        let line = self.program.script_line().or_else(|| self.line.clone());
        Pulse {
            pid: self.pid,
            at: Instant::now(),
            busy_threads: self.busy_threads,
            is_thrashing,
            shortfall_bytes,
            line,
        }
    }

    /// Adds its findings to a child's own figures. Thrashing is counted for the whole job.
    fn complete(&self, stats: Stats) -> Stats {
        let lines =
            self.findings.lines.iter().map(|(site, &costs)| LineStats::of(site, costs, &self.findings)).collect();
        Stats { program_seconds: self.findings.program_seconds, thrashing_seconds: 0.0, lines, ..stats }
    }

    /// Returns the seconds since the last report, if the program has thrashed in them.
    fn study(&mut self, report: &Report) -> Option<f64> {
        let Report { stats, samples, exit_status, .. } = report;
        let seconds = |ns| Duration::from_nanos(ns).as_secs_f64();
        let traffic = Traffic::of(report);
        let used = self.threads.look(&samples.threads);
        let mut period = Period {
            wall_seconds: (stats.elapsed_seconds - self.elapsed_seconds).max(0.0),
            program_seconds: seconds(used.program_ns),
            costs: samples.costs,
            far_threads: used.far_threads,
            traffic: traffic.since(std::mem::replace(&mut self.traffic, traffic)),
            ..Period::default()
        };
        self.elapsed_seconds += period.wall_seconds;
        let has_moved_data = !period.traffic.is_empty();
        if self.keeps_lines || thrashing::is_bad(&period) {
            self.program.expect_changes();
            for sample in &samples.stacks {
                let Some((site, build)) = self.program.site(sample) else { continue };
                let known_build = self.findings.builds.entry(site.clone()).or_default();
                *known_build = build.max(*known_build);
                if self.keeps_lines {
                    *self.findings.lines.entry(site.clone()).or_default() += sample.costs;
                }
                *period.lines.entry(site).or_default() += sample.costs;
            }
        }
        let wall_seconds = period.wall_seconds;
        // A scrape can cut a period too short to tell.
        if wall_seconds >= REPORT_PERIOD.as_secs_f64() / 2.0 {
            self.busy_threads = (period.program_seconds + period.overhead_seconds()) / wall_seconds;
            if self.elapsed_seconds - self.located_seconds >= LOCATING_SECONDS && exit_status.is_none() {
                self.located_seconds = self.elapsed_seconds;
                self.line = self.program.locate(samples.stacks.iter().max_by_key(|sample| sample.costs.time_ns()));
            }
        }
        let waited_ns = [Cost::FaultTime, Cost::MissTime, Cost::WaitTime].map(|cost| period.costs[cost]).iter().sum();
        self.is_stalled = !has_moved_data && seconds(waited_ns) > wall_seconds / 2.0;
        self.findings.program_seconds += period.program_seconds;
        self.findings.are_final |= exit_status.is_some();
        // One that waits and moves nothing waits for lenders that are away, and more local memory would not help it.
        self.detector.add(if has_moved_data { period } else { Period { wall_seconds, ..Period::default() } });
        self.detector.is_thrashing().then_some(wall_seconds)
    }
}
