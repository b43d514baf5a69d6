//! The playground's processes, none of which outlive it.
//!
//! The head of a family adopts all orphans below it, and kills and reaps every descendant as it ends. A head that is
//! killed can do nothing, so the playground is two of them: the process that the user started, and below it a *keeper*,
//! which starts everything else. Whichever survives the other clears up. If both are killed at once, the kernel kills
//! the keeper's children.

use std::io;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use farside_supervisor::os::family;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{self, Pid, Signal, WaitOptions};
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::backend::SignalDelivery;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

/// What a keeper gets from the kernel when the process above it has been killed.
const ORPHANED: Signal = Signal::USR1;
const ORPHANS_TIME: Duration = Duration::from_secs(10);

pub enum Event {
    /// The playground was told to stop.
    Signalled(i32),
    /// Ctrl-C was typed, which the terminal sends to our whole process group.
    Interrupted,
    /// A child ended, with this status as a shell would give it.
    Ended(Pid, i32),
}

pub struct Family {
    signals: SignalDelivery<UnixStream, WithRawSiginfo>,
    /// It has been told to.
    is_stopping: bool,
}

impl Family {
    /// Makes this process the head of a family.
    pub fn found() -> Result<Self> {
        let (read, write) = UnixStream::pair()?;
        let heeded =
            [SIGINT, SIGTERM, SIGCHLD, ORPHANED.as_raw()].into_iter().chain((!ignores_hangups()).then_some(SIGHUP));
        let signals = SignalDelivery::with_pipe(read, write, WithRawSiginfo, heeded)?;
        process::set_child_subreaper(Some(process::getpid()))?;
        Ok(Self { signals, is_stopping: false })
    }

    /// Passes signals on to `child` until it ends, or has outstayed the first of them by `patience`. Returns a status.
    ///
    /// What to make of a Ctrl-C is left to a child that has had it from the terminal, as under a shell.
    pub fn attend(&mut self, child: Pid, patience: Duration) -> Result<i32> {
        let mut stopping: Option<(i32, Instant)> = None;
        loop {
            let rest = stopping.map(|(_, since)| patience.saturating_sub(since.elapsed()));
            let event = match self.next_event(rest)? {
                Some(Event::Interrupted) if process::getpgid(Some(child)) == Ok(process::getpgrp()) => continue,
                Some(Event::Interrupted) => Some(Event::Signalled(SIGINT)),
                event => event,
            };
            match (event, stopping) {
                (Some(Event::Ended(pid, status)), _) if pid == child => return Ok(status),
                (Some(Event::Signalled(signal)), _) if signal == ORPHANED.as_raw() => return Ok(128 + signal),
                (Some(Event::Signalled(signal)), None) => {
                    // It fails only for a child that has changed its user, and that one is left to itself.
                    let _ = process::kill_process(child, Signal::from_named_raw(signal).unwrap_or(Signal::TERM));
                    stopping = Some((signal, Instant::now()));
                }
                (None, Some((signal, _))) => return Ok(128 + signal),
                _ => {}
            }
        }
    }

    /// Gives the processes that jobs have left behind some time to finish, unless the playground is told to stop.
    pub fn await_orphans(&mut self) -> Result<()> {
        let is_a_jobs = |pid: u32| {
            farside_launch::SharedJobState::is_mapped_by(pid) && !farside_supervisor::os::family::runs_farside(pid)
        };
        let began = Instant::now();
        while !self.is_stopping && children().iter().any(|pid| is_a_jobs(pid.as_raw_pid().cast_unsigned())) {
            if began.elapsed() >= ORPHANS_TIME {
                eprintln!("farside: the playground stops, and with it the processes that its command has left behind");
                break;
            }
            self.next_event(Some(ORPHANS_TIME / 100))?;
        }
        Ok(())
    }

    /// Waits for the next event, for at most `patience` between wake-ups.
    pub fn next_event(&mut self, patience: Option<Duration>) -> Result<Option<Event>> {
        let timeout = patience.map(Timespec::try_from).transpose()?;
        loop {
            if let Some(signal) = self.signals.pending().find(|signal| signal.si_signo != SIGCHLD) {
                self.is_stopping = true;
                let is_typed = signal.si_signo == SIGINT && signal.si_code == libc::SI_KERNEL;
                return Ok(Some(if is_typed { Event::Interrupted } else { Event::Signalled(signal.si_signo) }));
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
    spawn_bound(command, Signal::KILL)
}

/// Starts a keeper, which outlives the calling thread only to clear up.
pub fn spawn_keeper(command: &mut Command) -> io::Result<Pid> {
    spawn_bound(command, ORPHANED)
}

fn spawn_bound(command: &mut Command, at_our_death: Signal) -> io::Result<Pid> {
    let parent = process::getpid();
    let bind = move || {
        process::set_parent_process_death_signal(Some(at_our_death))?;
        if process::getppid() == Some(parent) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor locks.
    Ok(Pid::from_child(&unsafe { command.pre_exec(bind) }.spawn()?))
}

/// Whether this process was started by `nohup`.
fn ignores_hangups() -> bool {
    // SAFETY: all zeros are a valid `sigaction`, and with no new action the call only reads the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(SIGHUP, std::ptr::null(), &raw mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

fn children() -> Vec<Pid> {
    let ours = family::all().filter(|&pid| family::parent_of(pid) == Some(std::process::id()));
    ours.filter_map(|pid| Pid::from_raw(pid.cast_signed())).collect()
}
