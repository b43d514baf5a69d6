//! Running a command with its output captured, a deadline, and no way to outlive the test.

use std::fs::File;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::FileExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::sync::Once;

use rustix::io::Errno;
use rustix::process::{Pid, Signal};

use crate::footprint::footprint_bytes;
use crate::{wait_for, wait_until};

/// More ways to run a [`Command`].
pub trait Run {
    /// Starts it in its own process group, with a pipe for its input. It dies with the calling thread.
    fn start(&mut self) -> Running;

    /// Runs it to its end, with no input.
    #[track_caller]
    fn finish(&mut self) -> Outcome {
        self.start().finish()
    }

    /// Runs it, insists on status 0, and returns its standard output.
    #[track_caller]
    fn success(&mut self) -> String {
        self.finish().success()
    }
}

impl Run for Command {
    #[track_caller]
    fn start(&mut self) -> Running {
        do_without_backtraces();
        let words = std::iter::once(self.get_program()).chain(self.get_args()).map(|word| word.to_string_lossy());
        let name = words.collect::<Vec<_>>().join(" ");
        let (stdout, stderr) = (tempfile::tempfile().unwrap(), tempfile::tempfile().unwrap());
        self.stdin(Stdio::piped()).stdout(stdout.try_clone().unwrap()).stderr(stderr.try_clone().unwrap());
        // SAFETY: both make only system calls, and neither allocates nor locks.
        unsafe {
            self.pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
            self.pre_exec(|| {
                restore_default_signal_actions();
                Ok(())
            });
        }
        let child = self.process_group(0).spawn().unwrap_or_else(|error| panic!("cannot start {name}: {error}"));
        Running { name, child, stdout, stderr }
    }
}

/// Ignored signals stay ignored across `exec`. `nohup` ignores `SIGHUP`, and a script's `&` ignores `SIGINT` and `SIGQUIT`;
/// what a test starts must not depend on how the tests were started.
fn restore_default_signal_actions() {
    for signal in 1..=libc::SIGSYS {
        // SAFETY: no handler is set. The call fails harmlessly for `SIGKILL` and `SIGSTOP`.
        unsafe { libc::signal(signal, libc::SIG_DFL) };
    }
}

/// A child's peak size starts at its parent's. One test's backtrace would grow this process by all its debug information,
/// and so put the jobs of the other tests over their caps.
fn do_without_backtraces() {
    static HOOK: Once = Once::new();
    if !std::thread::panicking() {
        HOOK.call_once(|| std::panic::set_hook(Box::new(|panic| eprintln!("{panic}"))));
    }
}

/// A process, which is killed if this is dropped first.
pub struct Running {
    name: String,
    child: Child,
    stdout: File,
    stderr: File,
}

impl Running {
    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Sends it a signal.
    pub fn signal(&self, which: Signal) {
        signal(self.pid(), which);
    }

    /// Whether it has not ended yet.
    pub fn is_running(&self) -> bool {
        is_alive(self.pid())
    }

    /// Writes a line to its input.
    #[track_caller]
    pub fn send_line(&mut self, line: &str) {
        let sent = writeln!(self.child.stdin.as_mut().unwrap(), "{line}");
        assert!(sent.is_ok(), "{} takes no input:\n{}", self.name, self.stderr());
    }

    /// Closes its input, which its descendants may still be reading.
    pub fn close_input(&mut self) {
        drop(self.child.stdin.take());
    }

    /// Its standard output so far.
    pub fn stdout(&self) -> String {
        contents(&self.stdout)
    }

    /// Its standard error so far.
    pub fn stderr(&self) -> String {
        contents(&self.stderr)
    }

    /// Waits until its standard output or error holds `text`.
    #[track_caller]
    pub fn wait_for_output(&self, text: &str) {
        wait_until(&format!("{text:?} from {}", self.name), || {
            let was_running = self.is_running();
            let (stdout, stderr) = (self.stdout(), self.stderr());
            let found = stdout.contains(text) || stderr.contains(text);
            assert!(found || was_running, "{} ended without {text:?}:\n{stdout}\n{stderr}", self.name);
            found
        });
    }

    /// Its peak resident size so far, plus its page tables and socket buffers now.
    #[track_caller]
    pub fn footprint_bytes(&self) -> u64 {
        footprint_bytes(self.pid()).expect("it is running")
    }

    /// The part of that which is in its sockets.
    pub fn socket_bytes(&self) -> u64 {
        crate::footprint::socket_bytes(self.pid()).expect("it is running")
    }

    /// Like `finish`, but the outcome's peak includes page tables and socket buffers, which are sampled meanwhile.
    #[track_caller]
    pub fn finish_measured(mut self) -> Outcome {
        drop(self.child.stdin.take());
        let mut peak_bytes = 0;
        wait_until(&format!("the end of {}", self.name), || {
            peak_bytes = peak_bytes.max(footprint_bytes(self.pid()).unwrap_or(0));
            !self.is_running()
        });
        let outcome = self.finish();
        Outcome { peak_bytes: outcome.peak_bytes.max(peak_bytes), ..outcome }
    }

    /// Waits for its end, and returns its status as a shell would give it.
    #[track_caller]
    pub fn wait(&mut self) -> i32 {
        let status = wait_for(&format!("the end of {}", self.name), || self.child.try_wait().unwrap());
        status.code().or(status.signal().map(|signal| 128 + signal)).unwrap()
    }

    /// Closes its input and waits for its end.
    #[track_caller]
    pub fn finish(mut self) -> Outcome {
        drop(self.child.stdin.take());
        let peak_bytes = wait_for(&format!("the end of {}", self.name), || peak_bytes_once_ended(self.pid()));
        let status = self.wait();
        Outcome { name: self.name.clone(), status, peak_bytes, stdout: self.stdout(), stderr: self.stderr() }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if matches!(self.child.try_wait(), Ok(None)) {
            if std::thread::panicking() {
                eprintln!("--- standard error of {}\n{}", self.name, self.stderr());
            }
            let _ = rustix::process::kill_process_group(Pid::from_child(&self.child), Signal::KILL);
            let _ = self.child.wait();
        }
    }
}

/// How a process ended.
#[derive(Debug)]
pub struct Outcome {
    name: String,
    /// As a shell gives it: 128 and the signal's number, if it was killed.
    pub status: i32,
    /// Its peak resident size, as the kernel reports it.
    pub peak_bytes: u64,
    /// All of its standard output.
    pub stdout: String,
    /// All of its standard error.
    pub stderr: String,
}

impl Outcome {
    /// Insists on status 0, and returns the standard output.
    #[track_caller]
    pub fn success(self) -> String {
        assert!(self.status == 0, "{} ended with {}:\n{}\n{}", self.name, self.status, self.stdout, self.stderr);
        self.stdout
    }

    /// Like `success`, and insists that it was never larger than `cap_mib`.
    #[track_caller]
    pub fn success_within(self, cap_mib: u64) -> String {
        let (name, peak_bytes) = (self.name.clone(), self.peak_bytes);
        let stdout = self.success();
        assert!(peak_bytes <= cap_mib << 20, "{name} grew to {} KiB, over its {cap_mib} MiB", peak_bytes >> 10);
        stdout
    }

    /// Insists on `status`, and on a message that holds each of `words` and is no panic.
    #[track_caller]
    pub fn failure(&self, status: i32, words: &[&str]) {
        let said = words.iter().all(|word| self.stderr.contains(word)) && !self.stderr.contains("panicked");
        assert!(self.status == status && said, "expected status {status} and {words:?}, but got {self:#?}");
    }
}

/// Sends a signal to a process that the test started, itself or through a playground.
#[track_caller]
pub fn signal(pid: u32, which: Signal) {
    rustix::process::kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), which).unwrap();
}

/// Whether the process exists and is no zombie.
pub fn is_alive(pid: u32) -> bool {
    let stat = match std::fs::read_to_string(format!("/proc/{pid}/stat")) {
        Ok(stat) => stat,
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::SRCH)) => return false,
        Err(error) => panic!("cannot tell whether process {pid} lives: {error}"),
    };
    stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with(['Z', 'X']))
}

/// Leaves the child to be reaped. Only the raw `waitid` both does that and reports the usage.
fn peak_bytes_once_ended(pid: u32) -> Option<u64> {
    let options = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
    // SAFETY: both structures are plain data, and the call only fills them.
    unsafe {
        let (mut info, mut usage) = (std::mem::zeroed::<libc::siginfo_t>(), std::mem::zeroed::<libc::rusage>());
        assert_eq!(libc::syscall(libc::SYS_waitid, libc::P_PID, pid, &raw mut info, options, &raw mut usage), 0);
        (info.si_pid() != 0).then(|| usage.ru_maxrss.cast_unsigned() << 10)
    }
}

/// The live processes whose environment holds `mark`, which a test puts there to find all that descends from a command.
pub fn processes_with(mark: &str) -> Vec<u32> {
    let pids =
        std::fs::read_dir("/proc").unwrap().flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let environment = |pid: u32| std::fs::read(format!("/proc/{pid}/environ")).unwrap_or_default();
    pids.filter(|&pid| String::from_utf8_lossy(&environment(pid)).contains(mark) && is_alive(pid)).collect()
}

fn contents(file: &File) -> String {
    let mut bytes = vec![0; usize::try_from(file.metadata().unwrap().len()).unwrap()];
    file.read_exact_at(&mut bytes, 0).unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}

/// The IPv4 ports on which a process listens, as addresses on loopback.
pub fn listening(pid: u32) -> impl Iterator<Item = SocketAddr> {
    let descriptors = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let files: Vec<_> = descriptors.filter_map(|entry| entry.path().read_link().ok()).collect();
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let ports = table.lines().filter_map(|line| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let is_ours = columns[3] == "0A" && files.contains(&format!("socket:[{}]", columns[9]).into());
        let (host, port) = columns[1].split_once(':')?;
        let host = Ipv4Addr::from(u32::from_str_radix(host, 16).ok()?.to_ne_bytes());
        let host = if host.is_unspecified() { Ipv4Addr::LOCALHOST } else { host };
        is_ours.then_some(SocketAddr::from((host, u16::from_str_radix(port, 16).ok()?)))
    });
    ports.collect::<std::collections::BTreeSet<_>>().into_iter()
}
