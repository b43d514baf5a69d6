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
/// The system calls in which a thread waits for something other than a thread.
const SLEEPS: [libc::c_long; 18] = {
    use libc::*;
    [
        SYS_nanosleep,
        SYS_clock_nanosleep,
        SYS_pause,
        SYS_rt_sigtimedwait,
        SYS_rt_sigsuspend,
        SYS_wait4,
        SYS_waitid,
        SYS_select,
        SYS_pselect6,
        SYS_poll,
        SYS_ppoll,
        SYS_epoll_wait,
        SYS_epoll_pwait,
        SYS_accept,
        SYS_accept4,
        SYS_read,
        SYS_recvfrom,
        SYS_recvmsg,
    ]
};

/// A thread's place in the script.
#[derive(Clone, Debug, PartialEq)]
pub struct Place {
    /// The innermost `file:line` outside the installed packages, or else the innermost of all.
    pub line: String,
    /// What that line has called, if it is written in Python: `merge in pandas`.
    pub callee: Option<String>,
}

/// One of the interpreter's threads, at one look.
struct Seen {
    /// Python knows it since 3.11.
    id: Option<u64>,
    place: Place,
    /// The installed package that its innermost frame is in.
    package: Option<String>,
    occupation: Occupation,
}

/// What a thread is doing. The earlier that is listed, the likelier it is that a library's threads are working for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Occupation {
    /// It runs, or waits for memory or a disk, in the script or in a package.
    Calling,
    /// It waits there on a lock, which may be a library's or one of Python's.
    Blocked,
    /// It is in the standard library, as a pool's idle thread is.
    InStandardLibrary,
    /// It waits for a time, a descriptor, a signal or a child.
    Asleep,
    /// It waits for another of Python's threads.
    Joining,
}

struct Look {
    at_ns: u64,
    /// By their occupations, and then the oldest first.
    threads: Vec<Seen>,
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
        let is_own = |seen: &&Seen| seen.id == Some(thread.into()) && seen.occupation != Occupation::Joining;
        Some(look.threads.iter().find(is_own).or(look.threads.first())?.place.clone())
    }

    /// A library's own threads have no frames, and work for whoever has called it. The sampled code is of that `package`.
    pub fn place(&self, sample: &Sample, package: Option<&str>) -> Option<Place> {
        let (record, distance) =
            (self.record(), |look: &&Look| Duration::from_nanos(look.at_ns.abs_diff(sample.at_ns)));
        let threads = &record.looks.iter().min_by_key(distance).filter(|look| distance(look) < MEMORY)?.threads;
        let own = threads.iter().find(|seen| seen.id == Some(sample.thread.into()));
        let caller = || threads.iter().find(|seen| package.is_some() && seen.package.as_deref() == package);
        Some(own.or_else(caller).or(threads.first())?.place.clone())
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
    let traces = spy.get_stack_traces().ok()?;
    let see = |trace: &StackTrace| {
        let (file, id) = (&trace.frames.first()?.filename, trace.os_thread_id);
        let package = package_of(file).map(str::to_owned);
        let call = id.filter(|_| traces.len() > 1).and_then(|id| system_call(trace.pid, id));
        let occupation = if file.ends_with("/threading.py") {
            Occupation::Joining
        } else if call.is_some_and(|call| SLEEPS.contains(&call)) {
            Occupation::Asleep
        } else if package.is_none() && is_installed(file) {
            Occupation::InStandardLibrary
        } else if call == Some(libc::SYS_futex) {
            Occupation::Blocked
        } else {
            Occupation::Calling
        };
        Some(Seen { id, place: place_of(&trace.frames)?, package, occupation })
    };
    // The interpreter lists its newest thread first.
    let mut threads = Vec::from_iter(traces.iter().rev().filter_map(see));
    threads.sort_by_key(|seen| seen.occupation);
    Some(Look { at_ns: Sample::now_ns(), threads })
}

/// The one that a thread waits in.
fn system_call(pid: i32, thread: u64) -> Option<libc::c_long> {
    let line = std::fs::read_to_string(format!("/proc/{pid}/task/{thread}/syscall")).ok()?;
    line.split(' ').next()?.parse().ok()
}

/// The package that a module or a library was installed with. A wheel may bundle libraries in `NAME.libs`.
pub fn package_of(path: &str) -> Option<&str> {
    path.rsplit_once("-packages/")?.1.split(['/', '.']).next()
}

fn is_installed(path: &str) -> bool {
    ["-packages/", "/lib/python", "/lib64/python", "<frozen "].iter().any(|it| path.contains(it))
}

/// The frames come innermost first.
fn place_of(frames: &[Frame]) -> Option<Place> {
    let own = frames.iter().position(|frame| !is_installed(&frame.filename)).unwrap_or(0);
    let Frame { filename, line, .. } = frames.get(own)?;
    let callee = frames[..own].iter().rfind(|frame| !frame.filename.starts_with('<')).map(|frame| {
        let path = frame.short_filename.as_ref().unwrap_or(&frame.filename);
        format!("{} in {}", frame.name, path.split('/').next().unwrap_or(path).trim_end_matches(".py"))
    });
    Some(Place { line: format!("{}:{line}", filename.rsplit('/').next()?), callee })
}
