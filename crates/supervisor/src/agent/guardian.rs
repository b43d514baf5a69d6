//! Starting the job's [guardian](crate::guardian), and giving each program a socket to it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use farside_launch::forks::{self, Message, WITHOUT_GUARDIAN};
use farside_launch::{EXIT_TRY_AGAIN, Link, Settings, SharedJobState};
use farside_shelter::passing;
use farside_wire::JobId;
use rustix::io::Errno;
use rustix::process::Signal;

use crate::os::detached::shield;
use crate::os::family;
use crate::os::processes::{handle_of, has_ended};

/// The next program waits so long for the room of an orphaned heap. Most forked children soon call `exec`.
const BRIEF_TIME: Duration = Duration::from_millis(500);

/// The agent's end. A guardian outlives its agent, and goes on serving the programs that it knows.
pub struct Guardian {
    job_state: &'static SharedJobState,
    /// The socket to the one that this agent has started, and its process id.
    own: Option<(OwnedFd, u32)>,
    /// The heaps that have outlasted their programs, and since when.
    orphaned_heaps: Vec<(JobId, Instant)>,
}

impl Guardian {
    pub(crate) fn new(job_state: &'static SharedJobState) -> Self {
        Self { job_state, own: None, orphaned_heaps: Vec::new() }
    }

    /// Returns the socket for the program that has this heap, and the guardian's process id. One is started if there is none.
    pub fn introduce(
        &mut self,
        heap: u32,
        settings: &Settings,
        job_state_file: &OwnedFd,
    ) -> io::Result<(OwnedFd, u32)> {
        let (programs_end, guardians_end) = forks::pair()?;
        let tell = |(socket, id): &(OwnedFd, u32)| {
            Message::NewHeap(heap).send(socket, Some(guardians_end.as_fd())).map(|()| *id)
        };
        let id = match self.own.as_ref().map(tell) {
            Some(Ok(id)) => id,
            _ => tell(self.own.insert(start(settings, job_state_file)?))?,
        };
        Ok((programs_end, id))
    }

    /// Takes a heap whose program has ended. It comes out of [`Self::free_heaps`] once no forked child needs it.
    pub fn bequeath(&mut self, heap: JobId) {
        self.orphaned_heaps.push((heap, Instant::now()));
    }

    pub(crate) fn free_heaps(&mut self) -> impl Iterator<Item = JobId> {
        self.orphaned_heaps
            .extract_if(.., |(heap, _)| !self.job_state.orphaned_heaps.has(heap.number()))
            .map(|(heap, _)| heap)
    }

    /// Whether room may be about to come free.
    pub fn is_busy(&self) -> bool {
        self.orphaned_heaps
            .iter()
            .any(|(heap, since)| since.elapsed() < BRIEF_TIME && self.job_state.orphaned_heaps.has(heap.number()))
    }

    /// Ends the job if any guardian has gone that children need. One that alone can free an orphaned heap is continued, in case it has been stopped.
    pub fn end_job_if_killed(&self) {
        let SharedJobState { orphaned_heaps, ending, .. } = self.job_state;
        let has_gone = |guardian| {
            handle_of(guardian).map_or_else(|error| error == Errno::SRCH, |it| has_ended(&it, Some(Duration::ZERO)))
        };
        orphaned_heaps.remove(|heap, guardian| {
            if !self.job_state.has_living_owner(heap) {
                family::signal(&[guardian], Signal::CONT);
            }
            has_gone(guardian).then(|| ending.decide(EXIT_TRY_AGAIN, WITHOUT_GUARDIAN)).is_some()
        });
        let rescuer = orphaned_heaps.rescuer.load(SeqCst);
        if rescuer != 0 && has_gone(rescuer) && orphaned_heaps.rescuer.load(SeqCst) == rescuer {
            ending.decide(EXIT_TRY_AGAIN, WITHOUT_GUARDIAN);
        }
    }
}

/// A scheduler may have suspended the agent's fellows with the job, and then killed only the program. They could not exit.
impl Drop for Guardian {
    fn drop(&mut self) {
        let gatekeeper = Some(std::os::unix::process::parent_id()).filter(|&id| family::runs_farside(id));
        family::signal(&Vec::from_iter(self.own.iter().map(|it| it.1).chain(gatekeeper)), Signal::CONT);
    }
}

fn start(settings: &Settings, job_state_file: &OwnedFd) -> io::Result<(OwnedFd, u32)> {
    let ((link, its_link), (ours, theirs)) = (UnixStream::pair()?, forks::pair()?);
    let (link, mut command) = (Link::new(link), crate::os::tools::ourselves());
    command.arg("guardian").stdin(OwnedFd::from(its_link)).process_group(0);
    let shield = || {
        shield();
        Ok(())
    };
    // SAFETY: `shield` makes only system calls that are allowed between `fork` and `exec`.
    let mut guardian = unsafe { command.pre_exec(shield) }.spawn()?;
    let id = guardian.id();
    let _ = std::thread::Builder::new().spawn(move || guardian.wait());
    link.send(settings)?;
    [job_state_file, &theirs].into_iter().try_for_each(|file| passing::send(&link, file)).map(|()| (ours, id))
}

/// The guardian's whole life. Its standard input is a socket to the agent.
pub fn serve() -> Result<()> {
    let link = Link::from(io::stdin().as_fd().try_clone_to_owned()?);
    let settings = link.receive().context("a guardian is started only by `farside run`")?;
    let receive = || passing::receive(&link)?.ok_or(io::Error::from(Errno::MFILE));
    let (job_state, agent) = (SharedJobState::map(receive()?)?, receive()?);
    Ok(crate::guardian::serve(settings, job_state, agent.as_fd())?)
}
