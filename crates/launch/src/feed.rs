//! The job's end of the socket to its agent.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::io::FdFlags;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use serde::{Deserialize, Serialize};

use crate::{Findings, Link, Member, Samples, Settings, Stats};

/// The environment variable that tells a job where its socket is. Its value holds nothing secret.
pub const HANDOVER_VARIABLE: &str = "FARSIDE_JOB";

/// Raise it when the messages between a job and its agent change, or the rules of the gate.
const HANDOVER_VERSION: u32 = 1;

/// An agent that reads nothing for this long has been stopped, and must not hold up the job's exit.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

/// What the agent sends after the [`Settings`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The whole membership, after a change.
    Members(Vec<Member>),
    /// The job answers with a [`Report`].
    ReportWanted,
    /// The answer to a [`Report`].
    Findings(Findings),
    /// Something for the job to say on its standard error, which the agent does not have.
    Notice(String),
}

/// What a job sends to its agent: when asked, and once more as it exits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The totals so far.
    pub stats: Stats,
    /// What has been sampled since the last report.
    pub samples: Samples,
    /// The job is exiting.
    pub is_last: bool,
}

/// The stream of [`Event`]s from the agent.
#[derive(Debug)]
pub struct Feed {
    link: Link,
    /// A report may have been sent in part, so no other can follow it.
    has_failed: AtomicBool,
}

impl Feed {
    fn new(link: Link) -> Self {
        Self { link, has_failed: AtomicBool::new(false) }
    }

    /// Moves its socket out of the program's way.
    pub fn sheltered(self) -> Self {
        Self::new(farside_shelter::shelter(self.link))
    }

    /// The events, until the agent goes away. Give them a thread of their own, which sleeps nearly always.
    ///
    /// The job outlives its agent unharmed: it merely keeps the membership that it last heard.
    pub fn events(&self) -> impl Iterator<Item = Event> {
        std::iter::from_fn(|| self.link.receive().ok())
    }

    /// Says whether the report was sent.
    pub fn report(&self, report: &Report) -> bool {
        let is_sent = !self.has_failed.load(Ordering::Relaxed) && self.link.send(report).is_ok();
        self.has_failed.fetch_or(!is_sent, Ordering::Relaxed);
        is_sent
    }
}

/// The value of [`HANDOVER_VARIABLE`] that hands `link` to the program which this process is about to become.
pub fn handover_value(link: &Link) -> io::Result<String> {
    let inode = rustix::fs::fstat(link)?.st_ino;
    Ok(format!("{}:{}:{inode}", std::process::id(), link.as_fd().as_raw_fd()))
}

/// Takes over what `farside run` left for this process. Only the first call can succeed.
///
/// `None` means an ordinary local program: one started without `farside run`, a child of a job, or a program that a job
/// became by `exec`. An error means that the agent died, or belongs to another version of Farside.
pub fn inherit() -> io::Result<Option<(Settings, Feed)>> {
    static TAKEN: AtomicBool = AtomicBool::new(false);
    let Some(descriptor) = std::env::var(HANDOVER_VARIABLE).ok().as_deref().and_then(our_descriptor) else {
        return Ok(None);
    };
    if TAKEN.swap(true, Ordering::Relaxed) {
        return Ok(None);
    }
    // SAFETY: the descriptor is open and is the very socket that `farside run` left, as its inode shows. Nothing else
    // in the process knows of it, and `TAKEN` lets only one caller own it.
    let link = Link::new(unsafe { UnixStream::from_raw_fd(descriptor) });
    rustix::io::fcntl_setfd(&link, FdFlags::CLOEXEC)?;
    set_socket_timeout(&link, Timeout::Send, Some(SEND_TIMEOUT))?;
    Ok(Some((receive_settings(&link)?, Feed::new(link))))
}

/// Comes before the settings, and must be the same at both ends. It is worded for the user because a runtime that expects
/// no greeting quotes it in its error.
fn greeting() -> String {
    format!(
        "Farside {} with protocols {}.{HANDOVER_VERSION} cannot work with another version. Relink the program, or start it \
         with the `farside run` that it was built with",
        env!("CARGO_PKG_VERSION"),
        farside_wire::handshake::VERSION,
    )
}

/// Sends what [`inherit`] waits for.
pub fn send_settings(link: &Link, settings: &Settings) -> io::Result<()> {
    link.send(&greeting()).and_then(|()| link.send(settings))
}

fn receive_settings(link: &Link) -> io::Result<Settings> {
    if link.receive::<serde_json::Value>()? != greeting() {
        return Err(io::Error::other(greeting()));
    }
    link.receive()
}

/// The descriptor that `value` names, if it was meant for this process and still is the same socket.
fn our_descriptor(value: &str) -> Option<RawFd> {
    let mut parts = value.split(':');
    let pid: u32 = parts.next()?.parse().ok()?;
    let descriptor: RawFd = parts.next()?.parse().ok()?;
    let inode: u64 = parts.next()?.parse().ok()?;
    let found = std::fs::metadata(format!("/proc/self/fd/{descriptor}")).ok()?;
    (pid == std::process::id() && found.ino() == inode).then_some(descriptor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_is_good_only_for_its_own_process_and_socket() {
        let link = Link::new(UnixStream::pair().unwrap().0);
        let value = handover_value(&link).unwrap();
        assert_eq!(our_descriptor(&value), Some(link.as_fd().as_raw_fd()));
        assert_eq!(our_descriptor(&format!("1{value}")), None);
        assert_eq!(our_descriptor(&format!("{value}1")), None);
        assert_eq!(our_descriptor("garbage"), None);
    }

    #[test]
    fn a_runtime_of_another_version_is_told_what_to_do() {
        let (agent, job) = UnixStream::pair().unwrap();
        let (agent, job) = (Link::new(agent), Link::new(job));
        agent.send(&greeting().replace("protocols ", "protocols 9")).unwrap();
        assert!(receive_settings(&job).unwrap_err().to_string().contains("Relink"));
        // So is one that expects the settings first.
        agent.send(&greeting()).unwrap();
        assert!(job.receive::<Settings>().unwrap_err().to_string().contains("Relink"));
    }

    #[test]
    fn the_feed_passes_on_events_and_reports_until_the_agent_goes() {
        let (agent, job) = UnixStream::pair().unwrap();
        let (agent, feed) = (Link::new(agent), Feed::new(Link::new(job)));
        let report = Report { stats: Stats { faults: 7, ..Stats::default() }, ..Report::default() };
        agent.send(&Event::ReportWanted).unwrap();
        assert!(feed.report(&report));
        assert_eq!(agent.receive::<Report>().unwrap(), report);
        drop(agent);
        assert_eq!(feed.events().collect::<Vec<_>>(), [Event::ReportWanted]);
        assert!(!feed.report(&report));
    }
}
