//! The job's end of the socket to its agent.

use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::io::FdFlags;
use serde::{Deserialize, Serialize};

use crate::{Link, Member, Settings, Stats};

/// The environment variable that tells a job where its socket is. Its value holds nothing secret.
pub const HANDOVER_VARIABLE: &str = "FARSIDE_JOB";

/// What the agent sends after the [`Settings`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The whole membership, after a change.
    Members(Vec<Member>),
    /// Someone is reading the job's metrics; the job answers with its [`Stats`].
    StatsWanted,
}

/// The stream of [`Event`]s from the agent.
#[derive(Debug)]
pub struct Feed(Link);

impl Feed {
    /// Moves its socket out of the program's way.
    pub fn sheltered(self) -> Self {
        Self(farside_shelter::shelter(self.0))
    }

    /// Serves the agent until it goes away. Give it a thread of its own, which sleeps nearly always.
    ///
    /// The job outlives its agent unharmed: it merely keeps the membership that it last heard.
    pub fn follow(self, mut set_members: impl FnMut(Vec<Member>), mut stats: impl FnMut() -> Stats) {
        while let Ok(event) = self.0.receive() {
            match event {
                Event::Members(members) => set_members(members),
                Event::StatsWanted if self.0.send(&stats()).is_err() => return,
                Event::StatsWanted => {}
            }
        }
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
    Ok(Some((link.receive()?, Feed(link))))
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
    fn the_feed_passes_on_members_and_answers_with_stats() {
        let (agent, job) = UnixStream::pair().unwrap();
        let job = std::thread::spawn(|| {
            let mut updates = 0;
            Feed(Link::new(job)).follow(|_| updates += 1, || Stats { faults: 7, ..Stats::default() });
            updates
        });
        let agent = Link::new(agent);
        agent.send(&Event::Members(Vec::new())).unwrap();
        agent.send(&Event::StatsWanted).unwrap();
        assert_eq!(agent.receive::<Stats>().unwrap().faults, 7);
        drop(agent);
        assert_eq!(job.join().unwrap(), 1);
    }
}
