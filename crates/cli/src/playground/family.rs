//! The playground's processes and its folder, none of which outlive it.
//!
//! When it ends in good order, it kills and reaps every descendant; orphans are its children, for it is their subreaper.
//! When it is killed, the kernel kills its children, and a janitor that was waiting on a pipe removes the folder.

use std::io;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{self, Pid, Signal, WaitOptions};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::backend::SignalDelivery;
use signal_hook::iterator::exfiltrator::SignalOnly;
use tempfile::TempDir;

/// The second attempt is for files that a dying etcd created meanwhile.
const JANITOR_SCRIPT: &str = r#"read -r _; rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }"#;

pub enum Event {
    /// The playground was told to stop.
    Signalled(i32),
    /// A child ended, with this status as a shell would give it.
    Ended(Pid, i32),
}

pub struct Family {
    signals: SignalDelivery<UnixStream, SignalOnly>,
    folder: TempDir,
    _janitor: Child,
}

impl Family {
    /// Makes this process the head of a family.
    pub fn found() -> Result<Self> {
        let (read, write) = UnixStream::pair()?;
        let signals = SignalDelivery::with_pipe(read, write, SignalOnly, [SIGINT, SIGTERM, SIGHUP, SIGCHLD])?;
        process::set_child_subreaper(Some(process::getpid()))?;
        let folder = TempDir::with_prefix("farside-playground-").context("cannot make a temporary folder")?;
        let mut janitor = Command::new("/bin/sh");
        janitor.args(["-c", JANITOR_SCRIPT, "janitor"]).arg(folder.path()).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { signals, folder, _janitor: janitor })
    }

    /// A private folder.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Waits for the next event, for at most `patience` between wake-ups.
    pub fn next_event(&mut self, patience: Option<Duration>) -> Result<Option<Event>> {
        let timeout = patience.map(Timespec::try_from).transpose()?;
        loop {
            if let Some(signal) = self.signals.pending().find(|&signal| signal != SIGCHLD) {
                return Ok(Some(Event::Signalled(signal)));
            }
            if let Ok(Some((pid, status))) = process::wait(WaitOptions::NOHANG) {
                let status = status.exit_status().or(status.terminating_signal().map(|signal| 128 + signal));
                return Ok(Some(Event::Ended(pid, status.unwrap_or(1))));
            }
            match rustix::event::poll(&mut [PollFd::new(self.signals.get_read(), PollFlags::IN)], timeout.as_ref()) {
                Ok(0) => return Ok(None),
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        // Each death may hand us orphans, so go on until there are none. A child's number is ours until we reap it.
        loop {
            let killed: Vec<_> =
                children().into_iter().filter(|&pid| process::kill_process(pid, Signal::KILL).is_ok()).collect();
            if killed.is_empty() {
                return;
            }
            for pid in killed {
                let _ = rustix::io::retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()));
            }
        }
    }
}

/// Starts a child that dies with the calling thread.
pub fn spawn(command: &mut Command) -> io::Result<Pid> {
    let parent = process::getpid();
    let bind = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if process::getppid() == Some(parent) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor locks.
    Ok(Pid::from_child(&unsafe { command.pre_exec(bind) }.spawn()?))
}

/// Passes a signal on to a child that has not been reaped.
pub fn signal(child: Pid, signal: i32) {
    // It fails only for a child that has changed its user, and that one is left to itself.
    let _ = process::kill_process(child, Signal::from_named_raw(signal).unwrap_or(Signal::TERM));
}

/// Those whose `/proc/PID/stat` names this process as their parent.
fn children() -> Vec<Pid> {
    let us = std::process::id().to_string();
    let child = |entry: std::fs::DirEntry| {
        let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
        let stat = std::fs::read(entry.path().join("stat")).ok()?;
        let stat = String::from_utf8_lossy(&stat);
        (stat.rsplit_once(')')?.1.split_whitespace().nth(1)? == us).then_some(pid)
    };
    std::fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(child).collect()
}
