//! Where a Python job's script was when a stack was sampled.
//!
//! A native stack shows only the interpreter's loop. So `py-spy` reads the interpreter's own frames from outside, without stopping
//! it. Those may be in far memory, and a read waits for as long as the job is stopped, so it has a thread of its own.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use farside_launch::Sample;
use py_spy::config::LockingStrategy;
use py_spy::{Config, Frame, PythonSpy, StackTrace};

const LOOK_PERIOD: Duration = Duration::from_millis(50);
/// Looks are kept, and go on after they were last wanted, for some of the job's reports.
const MEMORY: Duration = Duration::from_secs(2);

/// A thread's place in the script.
#[derive(Clone, Debug, PartialEq)]
pub struct Place {
    /// The innermost `file:line` outside the installed packages, or else the innermost of all.
    pub line: String,
    /// What that line has called, if it is written in Python: `merge in pandas`.
    pub callee: Option<String>,
}

struct Look {
    at_ns: u64,
    /// Each after its thread's id, which Python knows since 3.11. Those that only wait for another thread come last.
    places: Vec<(Option<u64>, Place)>,
    /// How many come before those.
    working: usize,
}

struct Record {
    looks: VecDeque<Look>,
    /// `None` until a series of looks is wanted.
    wanted_at: Option<Instant>,
    /// One more look is wanted.
    is_glance_due: bool,
}

/// Follows one interpreter until it is dropped.
pub struct Script(Arc<Mutex<Record>>);

impl Script {
    pub fn follow(pid: u32) -> Self {
        let record = Arc::new(Mutex::new(Record { looks: VecDeque::new(), wanted_at: None, is_glance_due: false }));
        let follower = Self(Arc::clone(&record));
        thread::spawn(move || follower.keep_looking(pid));
        Self(record)
    }

    /// Has the next moments recorded too.
    pub fn want(&self) {
        self.record().wanted_at = Some(Instant::now());
    }

    /// Has one look taken soon.
    pub fn glance(&self) {
        self.record().is_glance_due = true;
    }

    /// That of this `thread` at the latest look, unless it only waits for others.
    pub fn latest_place(&self, thread: u32) -> Option<Place> {
        let record = self.record();
        let look = record.looks.back()?;
        let own = look.places[..look.working].iter().find(|(id, _)| *id == Some(thread.into()));
        own.or(look.places.first()).map(|(_, place)| place.clone())
    }

    /// A library's own threads have no frames, and work for whoever has called it.
    pub fn place(&self, sample: &Sample) -> Option<Place> {
        let (record, distance) =
            (self.record(), |look: &&Look| Duration::from_nanos(look.at_ns.abs_diff(sample.at_ns)));
        let places = &record.looks.iter().min_by_key(distance).filter(|look| distance(look) < MEMORY)?.places;
        let own = places.iter().find(|(thread, _)| *thread == Some(sample.thread.into()));
        own.or(places.first()).map(|(_, place)| place.clone())
    }

    fn keep_looking(&self, pid: u32) {
        let config =
            Config { blocking: LockingStrategy::NonBlocking, collect_thread_names: false, ..Config::default() };
        let (mut spy, mut pause) = (None, LOOK_PERIOD);
        while Arc::strong_count(&self.0) > 1 {
            let is_glance_due = std::mem::take(&mut self.record().is_glance_due);
            if is_glance_due || self.record().wanted_at.is_some_and(|at| at.elapsed() < MEMORY) {
                // This fails until the interpreter has started, and for good if its version is unknown.
                spy = spy.or_else(|| PythonSpy::new(pid.cast_signed(), &config).ok());
                pause = if spy.is_some() { LOOK_PERIOD } else { 2 * pause };
                if let Some(look) = spy.as_mut().and_then(look) {
                    let looks = &mut self.record().looks;
                    looks.retain(|old| Duration::from_nanos(look.at_ns - old.at_ns) < MEMORY);
                    looks.push_back(look);
                }
            }
            thread::sleep(pause);
        }
    }

    fn record(&self) -> MutexGuard<'_, Record> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// `None` if the frames changed while they were read.
fn look(spy: &mut PythonSpy) -> Option<Look> {
    let mut traces = spy.get_stack_traces().ok()?;
    let only_waits =
        |trace: &StackTrace| trace.frames.first().is_none_or(|frame| frame.filename.ends_with("/threading.py"));
    traces.sort_by_key(only_waits);
    let working = traces.partition_point(|trace| !only_waits(trace));
    let places = traces.iter().filter_map(|trace| Some((trace.os_thread_id, place_of(&trace.frames)?))).collect();
    Some(Look { at_ns: Sample::now_ns(), places, working })
}

/// The frames come innermost first.
fn place_of(frames: &[Frame]) -> Option<Place> {
    let is_installed = |frame: &Frame| {
        ["-packages/", "/lib/python", "/lib64/python", "<frozen "].iter().any(|it| frame.filename.contains(it))
    };
    let own = frames.iter().position(|frame| !is_installed(frame)).unwrap_or(0);
    let Frame { filename, line, .. } = frames.get(own)?;
    let callee = frames[..own].iter().rfind(|frame| !frame.filename.starts_with('<')).map(|frame| {
        let path = frame.short_filename.as_ref().unwrap_or(&frame.filename);
        format!("{} in {}", frame.name, path.split('/').next().unwrap_or(path).trim_end_matches(".py"))
    });
    Some(Place { line: format!("{}:{line}", filename.rsplit('/').next()?), callee })
}
