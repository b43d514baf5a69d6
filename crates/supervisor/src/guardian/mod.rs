//! A job's *guardian*: the process that serves the faults of forked children on the heaps that they have inherited.
//!
//! Before a process forks, it tells the guardian where the lenders hold each line of its heap. The guardian reads those places
//! itself. So a child does not need its parent, which may be stopped, killed or replaced at any moment, even during the fork.
//! The heap of a parent that has gone stays on the lenders, with a new [owner], until its last snapshot has been released.
//!
//! One thread does all this, and waits for nobody: neither for a process of the job, nor for a lender.
//!
//! **Invariant: a child gets no key, and can ask only for its own snapshot.**

mod alarm;
mod allowances;
pub(crate) mod bundle;
mod copies;
mod descendants;
mod heap;
mod memory;
mod notes;
pub(crate) mod occupation;
mod owner;
mod parents;
mod readers;
mod reads;
mod rereads;
mod rescue;
mod snapshot;
mod userfault;
mod window;

use std::cell::RefCell;
use std::collections::HashMap;
use std::fmt::Display;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use farside_abi::EXIT_REFUSED;
use farside_launch::{Settings, SharedJobState, forks};
use farside_shelter::{Kept, Poller, Step, WINDING_UP_TIME};
use farside_store::Unreachable;
use farside_store::waking::LEAST_ABSENCE;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{Pid, Resource, Rlimit, Signal};

use self::alarm::Alarm;
use self::copies::Place;
use self::heap::Heap;
use self::memory::{Ending, Memory};
use self::notes::Outbox;
use self::occupation::Occupation;
use self::readers::{Effort, Readers};
use self::reads::{Read, Sync};
use self::snapshot::Snapshot;
use self::userfault::Userfault;

/// The time between looks at what brings no event: while something is about to end, and while there are descendants.
const TICK: Duration = Duration::from_millis(10);
const IDLE_TICK: Duration = Duration::from_millis(250);
/// To narrow snapshots takes a look at all their lines. So it is followed by a pause of this many times as long.
const PAUSE_FACTOR: u32 = 20;
/// One descendant has this many of its messages or events heard at a time.
const TURN: usize = 64;
/// The most that is read for one fault.
const MAX_READ_BYTES: usize = 256 << 10;
/// A user can have only as many files waiting in sockets as the limit on open files. The children that have two each stay within this
/// fraction of that, and so do the notes.
const PARKED_DIVISOR: u64 = 16;

struct Guardian {
    settings: Settings,
    job_state: &'static SharedJobState,
    poller: Poller,
    readers: Readers<Outcome>,
    has_agent: bool,
    occupation: &'static Occupation,
    outbox: Outbox,
    device: Option<File>,
    /// Each descendant gives the second end to the gatekeeper, who thereby knows if the guardian has been killed.
    lifeline: (OwnedFd, OwnedFd),
    alarm: Alarm,
    /// By their numbers; each with the snapshot that is being listed.
    heaps: HashMap<u32, (Shared<Heap>, Option<Shared<Snapshot>>)>,
    descendants: HashMap<u64, Descendant>,
    syncs: HashMap<u64, Sync>,
    /// The heaps whose processes wait for the others to be trimmed.
    lacking_room: Vec<Shared<Heap>>,
    /// Snapshots are not narrowed again before this.
    narrowing_due: Instant,
    next_number: u64,
    buffer: Vec<u8>,
    /// Since when Farside has been seen to end the job.
    ending_since: Option<Instant>,
    /// It has said that reads wait for a list of the members, and none has succeeded since.
    has_told_of_waiting: bool,
}

type Shared<T> = Rc<RefCell<T>>;

struct Descendant {
    /// `None` once it has closed its end, as `exec` and `exit` do.
    socket: Option<Kept>,
    userfault: Option<Userfault>,
    is_served: bool,
    /// It has become another user, or descends from one that has.
    is_estranged: bool,
    /// The user that it was born as, until it becomes a worker.
    first_user: Option<rustix::process::Uid>,
    process_id: Option<Pid>,
    /// Its memory may outlast it, as while another process reads that. So only this handle tells it from a stranger with its id.
    process: Option<Kept>,
    memory: Memory,
    snapshot: Shared<Snapshot>,
}

/// What a reader or an owner has done.
enum Outcome {
    Read(Read, Place, Result<Vec<u8>, Unreachable>),
    Rescued(rescue::Rescue, Result<Vec<u8>, Unreachable>),
    Counted {
        sync: u64,
        unsaved: usize,
        effort: Effort,
    },
    Saved {
        sync: u64,
        is_saved: bool,
    },
    Copied {
        sync: u64,
        result: Result<(), i32>,
    },
    /// It has asked for the members, for the heap with this number.
    Followed(u32),
    /// It has freed what was not needed of the heap with this number.
    Trimmed(u32),
}

/// What is polled.
#[derive(Clone, Copy)]
enum Source {
    Agent,
    Readers,
    Parent(u32),
    Messages(u64),
    Faults(u64),
}

impl Source {
    const KINDS: u64 = 5;

    fn key(self) -> u64 {
        let (kind, number) = match self {
            Self::Agent => (0, 0),
            Self::Readers => (1, 0),
            Self::Parent(heap) => (2, heap.into()),
            Self::Messages(descendant) => (3, descendant),
            Self::Faults(descendant) => (4, descendant),
        };
        number * Self::KINDS + kind
    }

    fn with_key(key: u64) -> Self {
        match (key % Self::KINDS, key / Self::KINDS) {
            (0, _) => Self::Agent,
            (1, _) => Self::Readers,
            (2, heap) => Self::Parent(heap.try_into().expect("it was such a number")),
            (3, descendant) => Self::Messages(descendant),
            (_, descendant) => Self::Faults(descendant),
        }
    }
}

impl Descendant {
    fn has_memory(&self) -> bool {
        self.userfault.as_ref().is_some_and(Userfault::has_memory)
    }

    /// Runs `work` with its handle, unless it has called `exec`.
    fn with_process(&self, work: impl FnOnce(BorrowedFd) -> bool) -> bool {
        let work = |process: BorrowedFd| !farside_gate::has_called_exec(process) && work(process);
        self.process.as_ref().is_some_and(|process| self.has_memory() && process.with(work).unwrap_or(false))
    }

    fn has_left_its_memory_behind(&self) -> bool {
        let at_once = Some(&Timespec::default());
        let has_ended =
            |process: BorrowedFd| rustix::event::poll(&mut [PollFd::new(&process, PollFlags::IN)], at_once) == Ok(1);
        self.has_memory() && self.process.as_ref().is_some_and(|process| process.with(has_ended).unwrap_or(false))
    }

    fn kill(&self) {
        self.with_process(|process| rustix::process::pidfd_send_signal(process, Signal::KILL).is_ok());
    }

    /// Writes to its standard error, and says whether that worked.
    fn tell(&self, text: &str) -> bool {
        self.with_process(|process| farside_gate::tell_process(process, text))
    }
}

/// A file is missing if there was no room to receive it.
fn keep(file: Option<OwnedFd>) -> Result<Kept, Ending> {
    Ok(Kept::new(file.ok_or_else(|| Ending::unserved(libc::EMFILE))?)?)
}

fn keep_socket(socket: Option<OwnedFd>) -> Result<Kept, Ending> {
    keep(socket.filter(|socket| rustix::io::ioctl_fionbio(socket, true).is_ok()))
}

/// The guardian's whole life. The `agent` sends it a socket for each heap. It returns when all of those are done with.
///
/// Its [notes] go to the `outbox`. The `bundle` has those of its predecessor, and is empty if it needs none.
pub fn serve(
    settings: Settings,
    job_state: &'static SharedJobState,
    agent: BorrowedFd,
    (occupation, outbox): (&'static Occupation, OwnedFd),
    mut bundle: impl Iterator<Item = io::Result<OwnedFd>>,
) -> io::Result<()> {
    // Each descendant takes a few descriptors.
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let (heaps, descendants, syncs, lacking_room, next_number, ending_since) = Default::default();
    let mut guardian = Guardian {
        settings,
        job_state,
        poller: Poller::new()?,
        readers: Readers::new()?,
        has_agent: true,
        occupation,
        outbox: Outbox::new(outbox)?,
        device: File::options().read(true).write(true).open("/dev/userfaultfd").ok(),
        lifeline: forks::pair()?,
        alarm: Alarm::new()?,
        heaps,
        descendants,
        syncs,
        lacking_room,
        narrowing_due: Instant::now(),
        next_number,
        buffer: vec![0; forks::MAX_REPORT_BYTES],
        ending_since,
        has_told_of_waiting: false,
    };
    rustix::io::ioctl_fionbio(agent, true)?;
    for (file, source) in [(agent, Source::Agent), (guardian.readers.bell.as_fd(), Source::Readers)] {
        epoll::add(&guardian.poller, file, EventData::new_u64(source.key()), EventFlags::IN)?;
    }
    occupation.generation.fetch_add(1, SeqCst);
    // This one counts those heaps anew.
    let unsettled = occupation.unsettle();
    job_state.orphaned_heaps.left_bytes.fetch_sub(occupation.left_bytes.swap(0, SeqCst), SeqCst);
    drop(unsettled);
    guardian.take_over(&mut bundle)?;
    // Only a few numbers are left free for the files that pass through.
    drop(bundle);
    guardian.run(agent);
    guardian.note_end_of_rescues();
    guardian.alarm.await_readers_end();
    Ok(())
}

impl Guardian {
    fn run(&mut self, agent: BorrowedFd) {
        let (mut events, mut last_tick, mut pause) = (Vec::with_capacity(TURN), Instant::now(), Some(TICK));
        let mut woke_at = Instant::now();
        while self.has_agent || !self.heaps.is_empty() {
            let timeout = pause.and_then(|pause| pause.try_into().ok());
            let _ = epoll::wait(&self.poller, rustix::buffer::spare_capacity(&mut events), timeout.as_ref());
            // Without a pause it has no descendants. Then a parent's store tells of the waking.
            let gap = std::mem::replace(&mut woke_at, Instant::now()).elapsed();
            if pause.is_some() && gap >= LEAST_ABSENCE {
                self.job_state.enquiry.note_waking();
            }
            for key in events.drain(..).map(|event: epoll::Event| event.data.u64()) {
                self.hear(Source::with_key(key), agent);
            }
            if !self.lacking_room.is_empty() {
                self.make_room().unwrap_or_else(|ending| self.refuse(&ending));
            }
            pause = Some(TICK);
            if last_tick.elapsed() >= TICK {
                (last_tick, pause) = (Instant::now(), self.tick());
            }
            if self.leave_notes(None) {
                pause = Some(TICK);
            }
        }
    }

    fn hear(&mut self, source: Source, agent: BorrowedFd) {
        let result = match source {
            Source::Agent => return self.hear_agent(agent),
            Source::Readers => return self.readers.finished().into_iter().for_each(|outcome| self.take(outcome)),
            Source::Parent(heap) => self.hear_parent(heap),
            Source::Messages(number) => self.hear_messages(number).or_else(|why| self.blame(number, why)),
            Source::Faults(number) => self.hear_events(number).or_else(|why| self.blame(number, why)),
        };
        result.unwrap_or_else(|ending| self.refuse(&ending));
    }

    fn take(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Read(read @ Read { descendant, .. }, place, result) => {
                let ended = self.end_read(read, place, result).or_else(|why| self.blame(descendant, why));
                ended.unwrap_or_else(|ending| self.refuse(&ending));
            }
            Outcome::Counted { sync, unsaved, effort } => self.end_sync(sync, unsaved, effort),
            Outcome::Saved { sync, is_saved } => self.end_owners_sync(sync, is_saved),
            Outcome::Copied { sync, result } => self.syncs.remove(&sync).into_iter().for_each(|it| it.answer(result)),
            Outcome::Rescued(rescue, result) => match self.hear_parent(rescue.heap) {
                Ok(()) => self.take_rescued(rescue, result),
                Err(ending) => self.refuse(&ending),
            },
            Outcome::Followed(heap) => {
                _ = self.heaps.get(&heap).map(|(heap, _)| heap.borrow_mut().followed_at.replace(Instant::now()))
            }
            Outcome::Trimmed(number) => {
                self.heaps[&number].0.borrow_mut().is_being_trimmed = false;
                self.tend_heaps();
            }
        }
    }

    /// Returns how soon the next is due.
    fn tick(&mut self) -> Option<Duration> {
        let unconnected = self.descendants.iter().filter(|(_, one)| one.socket.is_none()).map(|(&number, _)| number);
        let unconnected = Vec::from_iter(unconnected);
        unconnected.iter().for_each(|&number| self.remove_if_gone(number));
        let began = Instant::now();
        if began >= self.narrowing_due {
            self.narrow_snapshots();
            self.fit_windows();
            self.narrowing_due = began + PAUSE_FACTOR * began.elapsed();
        }
        self.follow_ending();
        self.note_end_of_rescues();
        let is_unsettled = self.tend_heaps() || !unconnected.is_empty();
        if self.is_idle() {
            self.occupation.note_idleness();
        }
        is_unsettled.then_some(TICK).or((!self.descendants.is_empty()).then_some(IDLE_TICK))
    }

    /// Whether a successor would need only the processes' sockets: no snapshot is kept, and no answer is owed.
    fn is_idle(&self) -> bool {
        self.readers.are_idle() && self.heaps.values().all(|(heap, _)| heap.borrow().is_idle())
    }

    fn note_end_of_rescues(&self) {
        if !self.heaps.values().any(|(heap, _)| heap.borrow().has_rescued()) {
            let _ = self.job_state.orphaned_heaps.rescuer.compare_exchange(std::process::id(), 0, SeqCst, SeqCst);
        }
    }

    /// When Farside ends the job, orphans end with it, even those that its agent cannot find. No other process may see that.
    fn follow_ending(&mut self) {
        let ending = &self.job_state.ending;
        let mut is_overdue = || self.ending_since.get_or_insert_with(Instant::now).elapsed() > WINDING_UP_TIME;
        if ending.has(Step::Decided) && (is_overdue() || ending.has(Step::OthersAreStopped)) {
            let is_orphan = |one: &&Descendant| one.snapshot.borrow().origin().0.borrow().socket.is_none();
            self.descendants.values().filter(is_orphan).for_each(Descendant::kill);
            let dead = self.descendants.extract_if(|_, one| one.socket.is_none() && one.has_left_its_memory_behind());
            dead.filter_map(|(_, one)| one.userfault).for_each(|userfault| self.poller.remove(&userfault.0));
        }
    }

    fn refuse(&self, ending: &Ending) {
        self.end_job(EXIT_REFUSED, ending.of_job());
    }

    fn end_job(&self, status: i32, why: impl Display) {
        let ending = &self.job_state.ending;
        if ending.decide(status, why) {
            if self.descendants.values().any(|one| one.tell(ending.message())) {
                ending.take(Step::Printed);
            }
            ending.take(Step::Offered);
        }
    }
}
