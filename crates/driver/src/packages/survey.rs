//! Finds the files whose code would wait for far memory, by sampling a local run of stock code.
//!
//! Far memory is paid for by the page. So each sample counts for the pages that its process has touched since the last one:
//! a random pass weighs most, then a sweep, and a computation on little data next to nothing.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::process::{ClearRefs, MMPermissions, MMapPath, Process, Task};

use crate::toolchain;

/// The least time between samples.
const PERIOD: Duration = Duration::from_millis(5);
/// The most is this fraction of the run so far, so that one slow sample does not hide a short command.
const LONGEST_PAUSE_DIVISOR: u32 = 8;

/// A file of code that the run has loaded.
#[derive(Default)]
pub struct Use {
    /// Its share of all samples, by their weights.
    pub share: f64,
    /// The program that loaded it, as that was named: a virtual environment's Python is a link.
    pub program: PathBuf,
}

/// Runs `command` to its end, and samples it and all that it starts. Adds to the `files` of earlier runs.
pub fn survey(command: &mut Command, files: &mut BTreeMap<PathBuf, Use>) -> Result<ExitStatus> {
    // This passes a request to end on to the command.
    let _held = toolchain::HeldInterrupts::begin();
    let mut samples = Samples::default();
    let status = std::thread::scope(|scope| {
        let run = scope.spawn(|| toolchain::run(command));
        let (mut stopped, mut ran) = (Duration::ZERO, Duration::ZERO);
        while !run.is_finished() {
            // A sample takes longer with more memory and threads. The command then gets as long to run.
            let pause = stopped.min(ran / LONGEST_PAUSE_DIVISOR).max(PERIOD);
            std::thread::sleep(pause);
            ran += pause;
            let start = Instant::now();
            samples.take_below(&Process::myself()?);
            stopped = start.elapsed();
        }
        run.join().expect("waiting does not panic")
    })?;
    for (path, Use { share, program }) in samples.files {
        files.entry(path).or_insert(Use { share: 0.0, program }).share += share / samples.total_bytes.max(1.0);
    }
    Ok(status)
}

#[derive(Default)]
struct Samples {
    /// With bytes for shares.
    files: BTreeMap<PathBuf, Use>,
    total_bytes: f64,
}

impl Samples {
    /// A process may end at any moment, and then yields no sample.
    fn take_below(&mut self, parent: &Process) {
        let tasks = parent.tasks().into_iter().flatten().flatten();
        for child in tasks.flat_map(|task| task.children().unwrap_or_default()).map(u32::cast_signed) {
            let Ok(process) = Process::new(child) else { continue };
            let running: Vec<_> = process.tasks().into_iter().flatten().flatten().filter(is_running).collect();
            if !running.is_empty() {
                let _ = self.take(&process, &Vec::from_iter(running.iter().filter_map(program_counter)));
            }
            self.take_below(&process);
        }
    }

    fn take(&mut self, process: &Process, places: &[u64]) -> Result<()> {
        let rollup = process.smaps_rollup()?.memory_map_rollup;
        let touched_bytes = rollup.iter().filter_map(|map| map.extension.map.get("Referenced")).sum::<u64>() as f64;
        process.clear_refs(ClearRefs::PGReferencedAll)?;
        self.total_bytes += touched_bytes;
        for map in process.maps()?.into_iter().filter(|map| map.perms.contains(MMPermissions::EXECUTE)) {
            let MMapPath::Path(path) = map.pathname else { continue };
            if !self.files.contains_key(&path) {
                self.files.insert(path.clone(), Use { share: 0.0, program: program_of(process)? });
            }
            let hits = places.iter().filter(|place| (map.address.0..map.address.1).contains(place)).count();
            self.files.entry(path).or_default().share += touched_bytes * hits as f64 / places.len().max(1) as f64;
        }
        Ok(())
    }
}

fn is_running(task: &Task) -> bool {
    task.stat().is_ok_and(|stat| stat.state == 'R')
}

/// The kernel shows where a thread is only while it stands still. No parent sees a tracer's stop, and it ends with the tracer's thread.
fn program_counter(task: &Task) -> Option<u64> {
    let trace = || {
        // SAFETY: neither request takes a pointer.
        let ask = |request| unsafe { libc::ptrace(request, task.tid, 0_usize, 0_usize) } == 0;
        ask(libc::PTRACE_SEIZE).then_some(())?;
        while is_running(task) && ask(libc::PTRACE_INTERRUPT) {
            std::thread::yield_now();
        }
        // `Task::syscall` cannot read the short form that a thread has outside system calls.
        std::fs::read_to_string(format!("/proc/{}/task/{}/syscall", task.pid, task.tid)).ok()
    };
    let registers = std::thread::scope(|scope| scope.spawn(trace).join()).ok()??;
    u64::from_str_radix(registers.trim_end().rsplit_once(" 0x")?.1, 16).ok()
}

fn program_of(process: &Process) -> Result<PathBuf> {
    let (name, real) = (process.cmdline()?.into_iter().next().unwrap_or_default(), process.exe()?);
    let named = which::which_in(name, process.environ()?.get(std::ffi::OsStr::new("PATH")), process.cwd()?);
    Ok(named.ok().filter(|named| named.canonicalize().is_ok_and(|it| it == real)).unwrap_or(real))
}
