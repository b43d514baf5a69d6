//! The agent's watch over its job: it collects the job's samples, charges them to source lines, and notices thrashing.
//!
//! This is done here, and not in the job, because line tables are large and the job's memory is bounded.

mod image;
mod outcome;
mod python;
mod stacks;
mod thrashing;
mod threads;

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use farside_launch::{Event, Findings, Link, Report, Stats};

use outcome::Outcome;
use stacks::Program;
use thrashing::{Detector, Period};
use threads::Threads;

const REPORT_PERIOD: Duration = Duration::from_millis(500);
/// How long a scrape waits for the job's figures.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const MOST_WAITING_SCRAPES: usize = 8;

enum Message {
    Report(Box<Report>),
    /// Someone is reading the job's metrics.
    Scrape(Sender<Stats>),
}

/// Watches whichever program the job is running now.
#[derive(Default)]
pub struct Watch {
    current: Arc<Mutex<Option<Sender<Message>>>>,
    max_thrashing: Option<Duration>,
    /// The present program's link, and the thread that reads it.
    reader: Option<(Arc<Link>, JoinHandle<Box<Report>>)>,
    /// Of the programs before.
    outcome: Outcome,
}

impl Watch {
    pub fn new(max_thrashing: Option<Duration>) -> Self {
        Self { max_thrashing, ..Self::default() }
    }

    /// What all of the job's programs have reported. Call it only when the last of them has ended.
    pub fn outcome(&mut self) -> Outcome {
        if let Some((link, reader)) = self.reader.take() {
            // A child may hold the other end. What has been sent can still be read.
            let _ = rustix::net::shutdown(&link, rustix::net::Shutdown::Read);
            self.outcome.add(&reader.join().unwrap_or_default());
        }
        self.outcome
    }

    /// A function that gets fresh figures from the job, or `None` if the job does not answer.
    pub fn scraper(&self) -> impl Fn() -> Option<Stats> + use<> {
        let current = Arc::clone(&self.current);
        move || {
            let (sender, answer) = mpsc::channel();
            current.lock().ok()?.as_ref()?.send(Message::Scrape(sender)).ok()?;
            answer.recv_timeout(SCRAPE_TIMEOUT).ok()
        }
    }

    /// Call it once a program's settings have been sent, for nothing may precede those on the socket.
    pub fn begin(&mut self, link: &Arc<Link>, pid: u32, keeps_lines: bool) {
        let earlier_seconds = self.outcome().thrashing_seconds;
        let patience_seconds = self.max_thrashing.map(|most| most.as_secs_f64() - earlier_seconds);
        let ((sender, messages), [reader, writer]) = (mpsc::channel(), [link; 2].map(Arc::clone));
        *self.current.lock().unwrap_or_else(PoisonError::into_inner) = Some(sender.clone());
        let reading = thread::spawn(move || {
            let reports = std::iter::from_fn(|| reader.receive::<Box<Report>>().ok());
            let reports = reports.inspect(|report| _ = sender.send(Message::Report(Box::clone(report))));
            // An answer to a question can follow the report of the exit.
            reports.max_by_key(|report| report.exit_status.is_some()).unwrap_or_default()
        });
        self.reader = Some((Arc::clone(link), reading));
        thread::spawn(move || serve(&writer, &messages, Analyst::new(pid, keeps_lines, patience_seconds)));
    }
}

fn serve(link: &Link, messages: &Receiver<Message>, mut analyst: Analyst) -> std::io::Result<()> {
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
                analyst.study(&report);
                if let Some(notice) = analyst.detector.notice().filter(|_| report.exit_status.is_none()) {
                    link.send(&Event::Notice(notice))?;
                }
                link.send(&Event::Findings(analyst.findings.clone()))?;
                if let Some(why) = analyst.reason_to_give_up() {
                    link.send(&Event::GiveUp(why))?;
                }
                continue;
            }
            Ok(Message::Scrape(sender)) => {
                // Those that a stopped job left unanswered have given up.
                scrapes.drain(..scrapes.len().saturating_sub(MOST_WAITING_SCRAPES));
                scrapes.push(sender);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        if !std::mem::replace(&mut has_asked, true) {
            link.send(&Event::ReportWanted)?;
        }
    }
}

struct Analyst {
    program: Program,
    threads: Threads,
    detector: Detector,
    findings: Findings,
    /// The job writes statistics. Otherwise lines matter only while it may be thrashing.
    keeps_lines: bool,
    elapsed_seconds: f64,
    /// How long this program may thrash.
    patience_seconds: Option<f64>,
}

impl Analyst {
    fn new(pid: u32, keeps_lines: bool, patience_seconds: Option<f64>) -> Self {
        let (detector, findings, elapsed_seconds) = Default::default();
        let mut program = Program::new(pid);
        if keeps_lines {
            program.expect_changes();
        }
        Self { program, threads: Threads::new(pid), detector, findings, keeps_lines, elapsed_seconds, patience_seconds }
    }

    /// It is given once.
    fn reason_to_give_up(&mut self) -> Option<String> {
        let seconds = self.findings.thrashing_seconds;
        self.patience_seconds.take_if(|patience| seconds > *patience && !self.findings.are_final)?;
        Some(
            "this job has thrashed for longer than --max-thrashing, and ends here. Try it with more --local-memory"
                .into(),
        )
    }

    fn study(&mut self, Report { stats, samples, exit_status }: &Report) {
        let seconds = |ns| Duration::from_nanos(ns).as_secs_f64();
        let mut period = Period {
            wall_seconds: (stats.elapsed_seconds - self.elapsed_seconds).max(0.0),
            program_seconds: seconds(self.threads.program_ns(&samples.threads)),
            costs: samples.costs,
            ..Period::default()
        };
        self.elapsed_seconds += period.wall_seconds;
        if self.keeps_lines || period.is_bad() {
            self.program.expect_changes();
            for sample in &samples.stacks {
                let Some(site) = self.program.site(sample) else { continue };
                if self.keeps_lines {
                    *self.findings.lines.entry(site.clone()).or_default() += sample.costs;
                }
                *period.lines.entry(site).or_default() += sample.costs;
            }
        }
        let wall_seconds = period.wall_seconds;
        self.findings.program_seconds += period.program_seconds;
        self.findings.are_final |= exit_status.is_some();
        self.detector.add(period);
        if self.detector.is_thrashing() {
            self.findings.thrashing_seconds += wall_seconds;
        }
    }
}
