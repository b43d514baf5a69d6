//! One run of a job: its time, its size, and copies of its outputs.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use rustix::time::{ClockId, clock_gettime};

use super::curve::Needs;
use super::kin::Kin;
use super::sizes::Sizes;
use farside_supervisor::os::family::{self, family_of};
use farside_supervisor::os::processes::{handle_of, has_ended};

const SAMPLE_PERIOD: Duration = Duration::from_millis(5);
/// A look is followed by a pause of this many times its processor time. By the clock, a busy job would make looks rare.
const PAUSE_FACTOR: u32 = 10;
/// By default, processes that outlast a run by this much, and by the run's own time, are taken for daemons.
const ORPHANS_TIME: Duration = Duration::from_secs(60);
const ORPHANS_PERIOD: Duration = Duration::from_millis(100);
/// A shorter wait for them goes unsaid.
const QUIET_TIME: Duration = Duration::from_secs(2);

pub struct Take {
    pub status: ExitStatus,
    /// Until its last process ended, unless that was taken for a daemon.
    pub seconds: f64,
    /// It was killed at its time limit.
    pub was_stopped: bool,
    pub sizes: Sizes,
    /// The peak resident size of its largest process, which no look can miss.
    pub peak_bytes: u64,
    /// Whatever it has left behind is awaited until then.
    pub deadline: Instant,
    /// What the user calls each output, and where its copy is.
    outputs: Vec<(String, PathBuf)>,
}

impl Take {
    /// Runs `command`, and keeps its standard output and the `files` that it writes in `folder`.
    pub fn record(
        command: &mut Command,
        limit: Option<Duration>,
        input: Option<&Path>,
        files: &[PathBuf],
        folder: &Path,
    ) -> Result<Self> {
        std::fs::create_dir_all(folder)?;
        let open = |path: &Path| File::open(path).with_context(|| format!("cannot read {}", path.display()));
        command.stdin(input.map(open).transpose()?.map_or_else(Stdio::null, Stdio::from));
        command.stdout(File::create(folder.join("stdout"))?);
        let modified = |file: &PathBuf| file.metadata().and_then(|metadata| metadata.modified()).ok();
        let before: Vec<_> = files.iter().map(modified).collect();

        let take =
            Self::measure(command, limit).with_context(|| format!("cannot run {}", command.get_program().display()))?;

        let mut outputs = vec![("standard output".to_owned(), folder.join("stdout"))];
        for (index, (file, before)) in files.iter().zip(before).enumerate().filter(|_| take.status.success()) {
            // An earlier run's file would always compare equal.
            ensure!(modified(file) != before, "the job did not write {}, which --compare names", file.display());
            let copy = folder.join(format!("{index}-{}", file.file_name().unwrap_or_default().display()));
            std::fs::copy(file, &copy).with_context(|| format!("cannot copy {}", file.display()))?;
            outputs.push((file.display().to_string(), copy));
        }
        Ok(Self { outputs, ..take })
    }

    /// Returns once the processes that the command has left behind have ended too, as they may be writing its outputs.
    fn measure(command: &mut Command, limit: Option<Duration>) -> io::Result<Self> {
        let (start, kin, (running, ended)) = (Instant::now(), Kin::spawn(command)?, mpsc::channel::<()>());
        let (pid, sampled) = (kin.pid, Arc::clone(&kin));
        let sampler = std::thread::spawn(move || {
            let (mut sizes, mut pause) = (Sizes::default(), Duration::ZERO);
            let (mut known, mut search_at) = (vec![pid], Duration::ZERO);
            while ended.recv_timeout(pause.max(SAMPLE_PERIOD)) == Err(RecvTimeoutError::Timeout) {
                let age = start.elapsed();
                sampled.note_mark();
                if limit.is_some_and(|limit| age > limit) {
                    family::signal(&family_of(sampled.living(), |_| true), Signal::KILL);
                    return (sizes, true);
                }
                // A search among all of a crowded machine's processes is slow, and must not make the looks at these few rare.
                if age >= search_at {
                    let before = own_processor_time();
                    known = sampled.living();
                    search_at = age + PAUSE_FACTOR * (own_processor_time() - before);
                }
                let before = own_processor_time();
                sizes.look_at(pid, &known);
                pause = PAUSE_FACTOR * (own_processor_time() - before);
            }
            (sizes, false)
        });
        has_ended(&handle_of(pid)?, None);
        let time = start.elapsed();
        drop(running);
        let (mut sizes, was_stopped) = sampler.join().expect("sampling does not panic");
        kin.note_mark();
        let (status, peak_bytes) = wait(pid.cast_signed())?;
        let (deadline, mut has_said) = (start + time + limit.unwrap_or(time.max(ORPHANS_TIME)), false);
        let mut whole_time = time;
        while status.success() {
            // One look can miss a process whose parent forks and ends meanwhile.
            let left = Some(kin.living()).filter(|left| !left.is_empty()).unwrap_or_else(|| kin.living());
            if left.is_empty() {
                break;
            } else if Instant::now() > deadline {
                eprintln!("farside: warning: the processes {left:?} still run, so the outputs may be unfinished");
                whole_time = time;
                break;
            } else if start.elapsed() > time + QUIET_TIME && !std::mem::replace(&mut has_said, true) {
                eprintln!("farside: waiting for the processes that the job has left behind");
            }
            whole_time = start.elapsed();
            sizes.look_at(pid, &left);
            std::thread::sleep(ORPHANS_PERIOD);
        }
        Ok(Self {
            status,
            seconds: whole_time.as_secs_f64(),
            was_stopped,
            sizes,
            peak_bytes,
            deadline,
            outputs: Vec::new(),
        })
    }

    /// What an all-local run has shown.
    pub fn needs(&self) -> Needs {
        let Sizes { data_bytes, file_bytes, input_bytes, large_processes, .. } = self.sizes;
        Needs {
            code_bytes: file_bytes.saturating_sub(input_bytes),
            input_bytes,
            data_bytes: data_bytes.max(self.peak_bytes.saturating_sub(file_bytes)),
            processes: large_processes.max(1),
        }
    }

    /// Where this run's outputs first differ from the other's, such as `line 3 of standard output`.
    pub fn first_difference(&self, other: &Self) -> Result<Option<String>> {
        for ((name, ours), (_, theirs)) in self.outputs.iter().zip(&other.outputs) {
            if let Some(line) =
                first_different_line(BufReader::new(File::open(ours)?), BufReader::new(File::open(theirs)?))?
            {
                return Ok(Some(format!("line {line} of {name}")));
            }
        }
        Ok(None)
    }
}

fn own_processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn first_different_line(mut one: impl BufRead, mut other: impl BufRead) -> io::Result<Option<u64>> {
    let (mut ours, mut theirs, mut number) = (Vec::new(), Vec::new(), 1);
    while one.read_until(b'\n', &mut ours)? + other.read_until(b'\n', &mut theirs)? > 0 {
        if ours != theirs {
            return Ok(Some(number));
        }
        ours.clear();
        theirs.clear();
        number += 1;
    }
    Ok(None)
}

/// Returns the status and the peak resident size, which only `wait4` reports for one child.
fn wait(pid: i32) -> io::Result<(ExitStatus, u64)> {
    // SAFETY: `rusage` is plain integers.
    let (mut status, mut usage) = (0, unsafe { std::mem::zeroed::<libc::rusage>() });
    // SAFETY: the call only fills those two.
    match unsafe { libc::wait4(pid, &raw mut status, 0, &raw mut usage) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok((ExitStatus::from_raw(status), usage.ru_maxrss.cast_unsigned() << 10)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_line_or_newline_is_a_difference() {
        let compare = |one: &str, other: &str| first_different_line(one.as_bytes(), other.as_bytes()).unwrap();
        assert_eq!([compare("a\nb", "a\nb"), compare("a\n", "a\nb"), compare("a\n", "a")], [None, Some(2), Some(1)]);
    }
}
