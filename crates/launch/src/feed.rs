//! The job's end of the socket to its agent.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use farside_wire::{Outlook, Whole};
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use serde::{Deserialize, Serialize};

use crate::{Findings, Link, Member, Samples, Stats};

/// An agent that reads nothing for this long has been stopped, and must not hold up the job's exit.
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

/// What the agent sends after the [`Settings`](crate::Settings).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// The whole membership, after a change.
    Members(Vec<Member>),
    /// What the job is due, if that has changed between the start of a child and its first use of the lenders.
    Whole(Whole),
    /// The job answers with a [`Report`].
    ReportWanted,
    /// The answer to a [`Report`].
    Findings(Findings),
    /// The figures of the job's other processes, for the one that writes the statistics. It comes before each answer.
    Others(Box<Stats>),
    /// Something for the job to say on its standard error, which the agent does not have.
    Notice(String),
    /// The job is to end as if by SIGKILL, which the agent cannot send to the first process of its container.
    Kill,
    /// The job is to say this, and end with [`EXIT_THRASHED`](crate::EXIT_THRASHED).
    GiveUp(String),
}

/// What a job sends to its agent: when asked, and once more as it exits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The totals so far.
    pub stats: Stats,
    /// How much of those has come as sectors of the shared cache.
    pub sector_bytes: u64,
    /// How much has been fetched into tuned loops' buffers, or written from them, counting one copy.
    pub buffered_bytes: u64,
    /// What has been sampled since the last report.
    pub samples: Samples,
    /// About how much more local memory would spare it its repeated faults.
    pub shortfall_bytes: u64,
    /// Its status, if the job is exiting.
    pub exit_status: Option<u8>,
    /// If it has changed since the last report.
    pub outlook: Option<Outlook>,
    /// If this is there, the rest means nothing.
    pub hold: Option<Hold>,
}

/// Asks the agent to hold the program's other threads still, as one of them has exited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    /// The id of that one.
    pub exiting_thread: i32,
    /// Where each thread has a `u32` that is 0 unless it is inside the runtime, counted from its thread register.
    pub depth_offsets: [usize; 2],
    /// That of a `u32` which changes for as long as the exit gets on.
    pub ticks_address: usize,
    /// That of a `bool` which the agent sets if it may trace the threads.
    pub answer_address: usize,
}

/// The stream of [`Event`]s from the agent.
#[derive(Debug)]
pub struct Feed {
    link: Link,
    /// A report may have been sent in part, so no other can follow it.
    has_failed: AtomicBool,
}

impl Feed {
    pub(crate) fn new(link: Link) -> io::Result<Self> {
        set_socket_timeout(&link, Timeout::Send, Some(SEND_TIMEOUT))?;
        Ok(Self { link, has_failed: AtomicBool::new(false) })
    }

    /// The events, until the agent goes away. Give them a thread of their own, which sleeps nearly always.
    ///
    /// The job outlives its agent, since its lenders tell it of the membership too.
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

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn the_feed_passes_on_events_and_reports_until_the_agent_goes() {
        let (agent, job) = UnixStream::pair().unwrap();
        let (agent, feed) = (Link::new(agent), Feed::new(Link::new(job)).unwrap());
        let report = Report { stats: Stats { faults: 7, ..Stats::default() }, ..Report::default() };
        agent.send(&Event::ReportWanted).unwrap();
        assert!(feed.report(&report));
        assert_eq!(agent.receive::<Report>().unwrap(), report);
        drop(agent);
        assert_eq!(feed.events().collect::<Vec<_>>(), [Event::ReportWanted]);
        assert!(!feed.report(&report));
    }
}
