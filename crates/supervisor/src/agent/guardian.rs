//! Starting the job's [guardian](crate::guardian), and giving each program a socket to it.
//!
//! The agent keeps a copy of the guardian's end of each. It also keeps the guardian's latest notes of the children that it serves.
//! So if a guardian dies that has left none out, no program notices: what it sends meanwhile waits for the successor.

use std::collections::BTreeMap;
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
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::process::Signal;

use crate::guardian::bundle::Bundle;
use crate::guardian::occupation::{Need, Occupation};
use crate::os::detached::shield;
use crate::os::family;
use crate::os::processes::{await_any, handle_of, has_ended};

/// The next program waits so long for the room of an orphaned heap. Most forked children soon call `exec`.
const BRIEF_TIME: Duration = Duration::from_millis(500);
/// A guardian that dies whenever it starts must not keep a fork waiting for ever.
const MAX_SUCCESSORS: usize = 100;

/// The agent's end. A guardian outlives its agent, and goes on serving the programs that it knows.
pub struct Guardian {
    job_state: &'static SharedJobState,
    own: Option<Started>,
    /// The process ids of its predecessors. A program may have read one just before the change.
    replaced: Vec<u32>,
    /// Its ends of the programs' sockets, by the numbers of their heaps.
    ends: BTreeMap<u32, OwnedFd>,
    /// The heaps that have outlasted their programs, and since when.
    orphaned_heaps: Vec<(JobId, Instant)>,
}

/// A guardian that this agent has started.
struct Started {
    socket: OwnedFd,
    id: u32,
    /// Where its notes come.
    inbox: OwnedFd,
    legacy: Legacy,
}

/// What passes from a guardian to its successor.
struct Legacy {
    occupation: &'static Occupation,
    occupation_file: OwnedFd,
    notes: Bundle,
}

impl Legacy {
    fn new() -> io::Result<Self> {
        let occupation_file = Occupation::new_file()?.into();
        Ok(Self { occupation: Occupation::map(&occupation_file)?, occupation_file, notes: Bundle::default() })
    }

    /// The files that a successor needs. `None` if some are missing.
    fn files(&self) -> Option<&[OwnedFd]> {
        match self.occupation.need() {
            Need::Nothing => Some(&[]),
            Need::Notes(version) => self.notes.files().filter(|_| self.notes.version() == version),
        }
    }
}

impl Started {
    fn tell(&self, heap: u32, end: &OwnedFd) -> io::Result<()> {
        Message::NewHeap(heap).send(&self.socket, Some(end.as_fd()))
    }

    /// Notes that are out of date are dropped, as their files would hold on to the memory of children that have gone.
    fn take_notes(&mut self) {
        let Legacy { occupation, notes, .. } = &mut self.legacy;
        notes.receive(&self.inbox);
        if occupation.need() != Need::Notes(notes.version()) {
            *notes = Bundle::default();
        }
    }
}

impl Guardian {
    pub(crate) fn new(job_state: &'static SharedJobState) -> Self {
        Self { job_state, own: None, replaced: Vec::new(), ends: BTreeMap::new(), orphaned_heaps: Vec::new() }
    }

    /// Returns the socket for the program that has this heap, and the guardian's process id. One is started if there is none.
    pub fn introduce(
        &mut self,
        heap: u32,
        settings: &Settings,
        job_state_file: &OwnedFd,
    ) -> io::Result<(OwnedFd, u32)> {
        let (programs_end, guardians_end) = forks::pair()?;
        if self.own.as_ref().is_some_and(|own| own.tell(heap, &guardians_end).is_err()) {
            self.replace(settings, job_state_file);
            self.own.iter().try_for_each(|successor| successor.tell(heap, &guardians_end))?;
        }
        let own = match &mut self.own {
            Some(own) => own,
            none => {
                let new = none.insert(start(settings, job_state_file, Legacy::new()?)?);
                new.tell(heap, &guardians_end)?;
                new
            }
        };
        self.ends.insert(heap, guardians_end);
        Ok((programs_end, own.id))
    }

    /// It is ready when the guardian has left notes, or has died.
    pub fn news(&self) -> Option<PollFd<'_>> {
        self.own.as_ref().map(|own| PollFd::new(&own.inbox, PollFlags::IN))
    }

    /// Hears from the guardian, and replaces it if it has died. If that fails and children needed it, the job ends.
    pub fn look_after(&mut self, settings: &Settings, job_state_file: &OwnedFd) {
        if let Some(own) = &mut self.own {
            own.take_notes();
        }
        while let Some(own) = &self.own
            && await_any(&mut [PollFd::new(&own.socket, PollFlags::IN)], Some(Duration::ZERO))
        {
            match Message::receive(&own.socket) {
                Ok((Message::NewHeap(refused), _)) => _ = self.ends.remove(&refused),
                _ => self.replace(settings, job_state_file),
            }
        }
        let job_state = self.job_state;
        self.ends.retain(|&heap, _| {
            job_state.slots.iter().any(|slot| slot.heap.load(SeqCst) == heap) || job_state.orphaned_heaps.has(heap)
        });
        self.end_job_if_killed();
    }

    /// Without a successor, the programs find their sockets closed.
    fn replace(&mut self, settings: &Settings, job_state_file: &OwnedFd) {
        let (Some(mut dead), ends) = (self.own.take(), std::mem::take(&mut self.ends)) else { return };
        // A message may also have failed for want of descriptors. One that lives goes on with the programs that it knows.
        let has_hung_up = await_any(&mut [PollFd::new(&dead.socket, PollFlags::RDHUP)], Some(Duration::ZERO));
        if !has_hung_up || !dead.legacy.occupation.was_settled() || self.replaced.len() >= MAX_SUCCESSORS {
            return;
        }
        dead.take_notes();
        let Ok(successor) = start(settings, job_state_file, dead.legacy) else { return };
        if ends.iter().try_for_each(|(&heap, end)| successor.tell(heap, end)).is_ok() {
            for slot in &self.job_state.slots {
                let _ = slot.guardian.compare_exchange(dead.id, successor.id, SeqCst, SeqCst);
            }
            self.replaced.push(dead.id);
            (self.own, self.ends) = (Some(successor), ends);
        }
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
    fn end_job_if_killed(&self) {
        let SharedJobState { orphaned_heaps, ending, .. } = self.job_state;
        if let Some(own) = &self.own {
            for &old in &self.replaced {
                orphaned_heaps.pass_on(old, own.id);
            }
        }
        // If this agent's own has just died, the next look finds out whether it can be replaced.
        let is_own =
            |guardian| self.own.as_ref().is_some_and(|own| own.id == guardian || self.replaced.contains(&guardian));
        let has_gone = |guardian| {
            !is_own(guardian)
                && handle_of(guardian)
                    .map_or_else(|error| error == Errno::SRCH, |it| has_ended(&it, Some(Duration::ZERO)))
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
        family::signal(&Vec::from_iter(self.own.iter().map(|it| it.id).chain(gatekeeper)), Signal::CONT);
    }
}

fn start(settings: &Settings, job_state_file: &OwnedFd, legacy: Legacy) -> io::Result<Started> {
    let notes = legacy.files().ok_or(io::ErrorKind::NotFound)?;
    let (inbox, outbox) = forks::pair()?;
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
    link.send(&(settings, notes.len()))?;
    for file in [job_state_file, &theirs, &legacy.occupation_file, &outbox].into_iter().chain(notes) {
        passing::send(&link, file)?;
    }
    Ok(Started { socket: ours, id, inbox, legacy })
}

/// The guardian's whole life. Its standard input is a socket to the agent.
pub fn serve() -> Result<()> {
    let link = Link::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (settings, notes): (_, usize) = link.receive().context("a guardian is started only by `farside run`")?;
    let receive = move || passing::receive(&link)?.ok_or(io::Error::from(Errno::MFILE));
    let (job_state, agent) = (SharedJobState::map(receive()?)?, receive()?);
    let occupation = Occupation::map(&receive()?)?;
    let (outbox, bundle) = (receive()?, std::iter::repeat_with(receive).take(notes));
    Ok(crate::guardian::serve(settings, job_state, agent.as_fd(), (occupation, outbox), bundle)?)
}
