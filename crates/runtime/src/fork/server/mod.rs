//! The job's thread that serves the faults of its forked descendants.
//!
//! It has a descriptor table of its own, so no child inherits another's files. It never waits for the lenders: a few
//! *readers* do that for it. A descendant is known by its connection and its userfaultfd, and can ask only for its own snapshot.

mod memory;
mod parting;
mod snapshot;
mod syncs;
mod userfault;

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use farside_shelter::{Kept, Poller, shelter};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{Pid, Resource, Signal};

use self::memory::{Ending, Memory};
pub(super) use self::parting::Parting;
use self::parting::{Grace, Leaver, TICK};
use self::snapshot::Snapshot;
use self::syncs::Syncs;
use self::userfault::{Event, Userfault};
use super::messages::{self, Message};
use crate::job::Job;

/// Each window may hold half of the budget, and all of them together [what is for forks](Job::bytes_for_forks). But none is smaller than this.
const LEAST_WINDOW_BYTES: usize = 24 << 20;
/// One descendant has this many of its messages or events heard at a time.
const TURN: usize = 64;
/// A user can have only as many files waiting in sockets as the limit on open files. Ours stay within this fraction of that.
const PARKED_DIVISOR: u64 = 16;
/// The keys of what is polled. Those of a descendant's connection and userfaultfd are its number, and that plus one.
const BELL: u64 = 0;
const BIRTHS: u64 = 1;

/// The job's end of the server.
pub(super) struct Handle {
    /// Where the job announces its forks.
    pub births: OwnedFd,
    /// Only the job has this end. The gatekeeper takes over the descendants when it closes, and kills them if it was written to.
    pub lifeline: OwnedFd,
    inbox: Inbox,
}

#[derive(Clone)]
struct Inbox {
    notices: SyncSender<Notice>,
    bell: Arc<OwnedFd>,
}

enum Notice {
    Read {
        number: u64,
        range: Range<usize>,
        bytes: Vec<u8>,
    },
    /// Whether the snapshots are saved.
    Synced(bool),
    /// The job wants to end, and waits for the answer.
    Leaving(Leaver),
    /// The job is about to end, and no gatekeeper will kill its descendants. It waits until the sender is dropped.
    Forsaken(Sender<()>),
}

/// What the readers do for the server. They have the job's descriptors.
enum Errand {
    Read { number: u64, time: u64, range: Range<usize> },
    Sync,
    Say(String),
    End(Ending),
}

struct Descendant {
    /// `None` once it has closed its end, as `exec` and `exit` do.
    socket: Option<Kept>,
    userfault: Option<Userfault>,
    is_served: bool,
    /// It has become another user, or descends from one that has.
    is_estranged: bool,
    process_id: Option<i32>,
    death_signal: Option<i32>,
    memory: Memory,
    snapshot: Rc<RefCell<Snapshot>>,
    /// How many reads are under way for it.
    reads: usize,
    grace: Grace,
    /// Those reads cover all that it lacks.
    is_endowed: bool,
}

impl Descendant {
    fn kill(&self) {
        let id = self.process_id.filter(|_| self.userfault.as_ref().is_some_and(Userfault::has_memory));
        let _ = id.and_then(Pid::from_raw).map(|id| rustix::process::kill_process(id, Signal::KILL));
    }

    /// Others have its userfaultfd open too, so closing that would not do.
    fn stop_polling(self, poller: &Poller) {
        self.userfault.into_iter().for_each(|userfault| poller.remove(&userfault.0));
    }
}

struct Server {
    job: &'static Job,
    poller: Poller,
    device: Option<OwnedFd>,
    lifeline: OwnedFd,
    errands: Sender<Errand>,
    descendants: HashMap<u64, Descendant>,
    next_number: u64,
    syncs: Syncs,
    leaving: Vec<Leaver>,
    parting_since: Option<Instant>,
    is_ending: bool,
}

impl Inbox {
    fn post(&self, notice: Notice) {
        // The server lasts as long as the process.
        let _ = self.notices.send(notice);
        let _ = rustix::io::write(&*self.bell, &1_u64.to_ne_bytes());
    }
}

impl Handle {
    pub fn start(job: &'static Job) -> io::Result<Self> {
        let ((births, servers_births), (lifeline, childrens_lifeline)) = (messages::pair()?, messages::pair()?);
        let bell = Arc::new(shelter(rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?));
        let ((notices, to_notice), (errands, to_do)) = (mpsc::sync_channel(2), mpsc::channel());
        let (inbox, to_do) = (Inbox { notices, bell: Arc::clone(&bell) }, Arc::new(Mutex::new(to_do)));
        let readers_inbox = inbox.clone();
        job.cache.forks.start_readers(move || run_errands(job, &to_do, &readers_inbox))?;

        let ((started, has_started), jobs_lifeline) = (mpsc::channel(), lifeline.as_raw_fd());
        std::thread::Builder::new().name("farside-forks".into()).spawn(move || {
            match Server::new(job, [&servers_births, &bell], jobs_lifeline, childrens_lifeline, errands) {
                Ok(server) => {
                    let _ = started.send(Ok(()));
                    server.run(&servers_births, &bell, &to_notice)
                }
                Err(error) => drop(started.send(Err(error))),
            }
        })?;
        has_started.recv().map_err(io::Error::other)??;
        Ok(Self { births, lifeline, inbox })
    }

    /// Kills the descendants that depend on the job, which must end next.
    pub fn kill_descendants(&self) {
        let (sender, killed) = mpsc::channel();
        self.inbox.post(Notice::Forsaken(sender));
        let _ = killed.recv();
    }

    /// Returns when the job has [parted](parting) from its descendants, or has given up.
    pub fn await_descendants(&self, is_patient: bool, while_waiting: fn() -> bool) -> Parting {
        let (answer, answered) = mpsc::channel();
        self.inbox.post(Notice::Leaving(Leaver { answer, is_patient }));
        loop {
            match answered.recv().expect("the server lasts as long as the process") {
                Some(parting) => return parting,
                None => _ = while_waiting(),
            }
        }
    }
}

fn run_errands(job: &Job, to_do: &Mutex<Receiver<Errand>>, inbox: &Inbox) {
    let next = || to_do.lock().unwrap_or_else(PoisonError::into_inner).recv().ok();
    while let Some(errand) = next() {
        match errand {
            Errand::Say(line) => crate::glibc::post(line),
            Errand::End(ending) => job.cache.forks.end_job(&ending.of_job()),
            Errand::Sync => {
                inbox.post(Notice::Synced(job.cache.sync_snapshots().is_ok() && !job.has_left.load(SeqCst)))
            }
            Errand::Read { number, time, range } => {
                let mut bytes = vec![0; range.len()];
                job.cache.forks.read(time, range.start, &mut bytes);
                if !job.has_left.load(SeqCst) {
                    inbox.post(Notice::Read { number, range, bytes });
                }
            }
        }
    }
}

/// A file is missing if there was no room to receive it.
fn keep(file: Option<OwnedFd>) -> Result<Kept, Ending> {
    Ok(Kept::new(file.ok_or_else(|| Ending::unserved(libc::EMFILE))?)?)
}

fn answer(socket: &Kept, message: &Message, file: Option<BorrowedFd>) -> Result<(), Ending> {
    match socket.with(|socket| message.send(socket, file))? {
        Err(error) if error.raw_os_error() == Some(libc::ETOOMANYREFS) => Err(error.into()),
        // Otherwise the process has gone, or does not listen.
        _ => Ok(()),
    }
}

impl Server {
    fn new(
        job: &'static Job,
        [births, bell]: [&OwnedFd; 2],
        jobs_lifeline: RawFd,
        lifeline: OwnedFd,
        errands: Sender<Errand>,
    ) -> io::Result<Self> {
        // The lifeline must not close, and the gatekeeper take over, while this thread can still take a fault from it.
        let kept = [births.as_raw_fd(), bell.as_raw_fd(), lifeline.as_raw_fd(), jobs_lifeline];
        // SAFETY: this thread uses no other descriptor of the job's.
        unsafe { farside_shelter::use_private_descriptors(&kept) }?;
        let poller = Poller::new()?;
        rustix::io::ioctl_fionbio(births, true)?;
        epoll::add(&poller, births, EventData::new_u64(BIRTHS), EventFlags::IN)?;
        epoll::add(&poller, bell, EventData::new_u64(BELL), EventFlags::IN)?;
        // Now, while the job has all of its rights.
        let device = farside_cache::Userfault::device();
        let (descendants, leaving, parting_since, is_ending) = Default::default();
        Ok(Self {
            job,
            poller,
            device,
            lifeline,
            errands,
            descendants,
            next_number: 2,
            syncs: Syncs::default(),
            leaving,
            parting_since,
            is_ending,
        })
    }

    fn run(mut self, births: &OwnedFd, bell: &OwnedFd, notices: &Receiver<Notice>) -> ! {
        let (mut events, mut last_tick) = (Vec::with_capacity(TURN), Instant::now());
        loop {
            let is_ticking = !self.leaving.is_empty() || self.descendants.values().any(|one| one.socket.is_none());
            let timeout = Timespec::try_from(TICK).ok().filter(|_| is_ticking);
            let _ = epoll::wait(&self.poller, rustix::buffer::spare_capacity(&mut events), timeout.as_ref());
            for key in events.drain(..).map(|event: epoll::Event| event.data.u64()) {
                let result = match key {
                    BELL => {
                        let _ = rustix::io::read(bell, &mut [0; 8]);
                        notices.try_iter().try_for_each(|notice| self.notice(notice, births))
                    }
                    BIRTHS => self.hear_births(births),
                    _ if key % 2 == 0 => self.hear_messages(key).or_else(|why| self.blame(key, why)),
                    _ => self.hear_events(key - 1).or_else(|why| self.blame(key - 1, why)),
                };
                if let Err(ending) = result {
                    self.is_ending = true;
                    let _ = self.errands.send(Errand::End(ending));
                }
            }
            if self.syncs.begin() {
                let _ = self.errands.send(Errand::Sync);
            }
            if self.descendants.is_empty() || last_tick.elapsed() >= TICK {
                last_tick = Instant::now();
                self.tick();
            }
        }
    }

    /// A descendant cannot go on. Another user's has no power over the job, so it alone ends, as if it had crashed.
    fn blame(&mut self, number: u64, why: Ending) -> Result<(), Ending> {
        let Some(one) = self.descendants.get_mut(&number).filter(|one| one.is_estranged) else { return Err(why) };
        one.kill();
        one.socket.take().inspect(|socket| self.poller.remove(socket));
        let _ = self.errands.send(Errand::Say(format!("{}. It is killed", why.0)));
        Ok(())
    }

    fn tick(&mut self) {
        let unconnected = self.descendants.iter().filter(|(_, one)| one.socket.is_none()).map(|(&number, _)| number);
        unconnected.collect::<Vec<_>>().into_iter().for_each(|number| self.remove_if_gone(number));
        if !self.leaving.is_empty() && !self.is_ending {
            self.part();
        }
    }

    /// A process may close its connection and go on, so only its userfaultfd can tell. Its reads still need its snapshot.
    fn remove_if_gone(&mut self, number: u64) {
        let Some(one) = self.descendants.get(&number).filter(|one| one.reads == 0) else { return };
        if !one.is_served || !one.userfault.as_ref().is_some_and(Userfault::has_memory) {
            self.descendants.remove(&number).into_iter().for_each(|one| one.stop_polling(&self.poller));
        }
    }

    fn notice(&mut self, notice: Notice, births: &OwnedFd) -> Result<(), Ending> {
        match notice {
            Notice::Synced(is_saved) => {
                self.syncs.end(is_saved);
                Ok(())
            }
            Notice::Leaving(leaver) => {
                self.leaving.push(leaver);
                self.hear_births(births)
            }
            Notice::Forsaken(_sender) => {
                self.is_ending = true;
                self.descendants.values().for_each(Descendant::kill);
                Ok(())
            }
            Notice::Read { number, range, bytes } => {
                let even_bytes = self.job.bytes_for_forks() / self.descendants.len().max(1);
                let window_bytes = even_bytes.min(self.job.budget_bytes / 2).max(LEAST_WINDOW_BYTES);
                let Some(one) = self.descendants.get_mut(&number) else { return Ok(()) };
                let mut snapshot = one.snapshot.borrow_mut();
                let (Some(userfault), Some(time)) = (&one.userfault, snapshot.time()) else { return Ok(()) };
                let is_complete =
                    one.memory.deliver((range.clone(), &bytes), userfault, &mut snapshot, window_bytes)?;
                if one.is_endowed && !is_complete && userfault.has_memory() {
                    let _ = self.errands.send(Errand::Read { number, time, range });
                } else {
                    one.reads -= 1;
                }
                Ok(())
            }
        }
    }

    fn hear_births(&mut self, births: &OwnedFd) -> Result<(), Ending> {
        while let Ok((Message::Birth(fork), socket)) = Message::receive(births) {
            let snapshot = Rc::new(RefCell::new(Snapshot::new(self.job.cache, fork)));
            // A child takes a closed connection for its parent's death, so the true reason must be on record first.
            let _still_open = socket.as_ref().map(|socket| rustix::io::fcntl_dupfd_cloexec(socket, 0));
            self.admit(socket, Memory::new(self.job.cache.addresses().start), snapshot)
                .inspect_err(|ending| farside_shelter::decide_ending(farside_abi::EXIT_REFUSED, ending.of_job()))?;
        }
        Ok(())
    }

    fn admit(
        &mut self,
        socket: Option<OwnedFd>,
        memory: Memory,
        snapshot: Rc<RefCell<Snapshot>>,
    ) -> Result<u64, Ending> {
        let (socket, number) =
            (keep(socket.filter(|socket| rustix::io::ioctl_fionbio(socket, true).is_ok()))?, self.next_number);
        self.poller.add(&socket, number, EventFlags::IN)?;
        let (userfault, is_served, process_id, death_signal, reads, grace, is_endowed) = Default::default();
        let socket = Some(socket);
        self.descendants.insert(
            number,
            Descendant {
                socket,
                userfault,
                is_served,
                is_estranged: false,
                process_id,
                death_signal,
                memory,
                snapshot,
                reads,
                grace,
                is_endowed,
            },
        );
        self.next_number += 2;
        Ok(number)
    }

    fn hear_messages(&mut self, number: u64) -> Result<(), Ending> {
        let limit = rustix::process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let may_park = self.descendants.len() as u64 <= limit / PARKED_DIVISOR;
        for _ in 0..TURN {
            let Some(one) = self.descendants.get_mut(&number) else { break };
            let Some(socket) = &one.socket else { break };
            let is_first = one.snapshot.borrow().time().is_none();
            match socket.with(|socket| Message::receive(socket))? {
                Err(Errno::AGAIN) => break,
                Err(_) => {
                    self.poller.remove(socket);
                    one.socket = None;
                    self.remove_if_gone(number);
                }
                Ok((Message::Birth(_), socket)) if one.is_served => {
                    let (memory, snapshot) = (one.memory.clone(), Rc::clone(&one.snapshot));
                    let (is_estranged, child) = (one.is_estranged, self.admit(socket, memory, snapshot)?);
                    self.descendants.entry(child).and_modify(|child| child.is_estranged = is_estranged);
                    self.descendants[&child]
                        .socket
                        .iter()
                        .try_for_each(|socket| answer(socket, &Message::Done, None))?;
                }
                Ok((Message::Failed(error), _)) => return Err(Ending::unserved(error)),
                Ok((Message::Estranged, _)) => one.is_estranged = true,
                Ok((Message::DeathSignal(signal), _)) => one.death_signal = Some(signal),
                Ok((Message::Sync, socket)) => keep(socket).into_iter().for_each(|socket| self.syncs.ask(socket)),
                Ok(_) if one.is_served => {}
                Ok((Message::DeviceWanted, _)) => {
                    answer(socket, &Message::Done, self.device.as_ref().map(AsFd::as_fd))?
                }
                Ok((Message::Userfault, file)) => one.userfault = Some(Userfault(keep(file)?)),
                Ok((Message::Window, file)) if is_first => one.snapshot.borrow_mut().window = keep(file).ok(),
                Ok((Message::Mapped(mapping, range), _)) if is_first => one.memory.describe(mapping, range),
                Ok((Message::Ready(time, process_id), _)) => {
                    let userfault = one.userfault.as_ref().ok_or_else(|| Ending::unserved(libc::EMFILE))?;
                    one.snapshot.borrow_mut().set_time(time);
                    one.memory.watch(userfault)?;
                    self.poller.add(&userfault.0, number + 1, EventFlags::IN)?;
                    (one.is_served, one.process_id) = (true, process_id.map(Pid::as_raw_pid));
                    let lifeline = Some(self.lifeline.as_fd());
                    if may_park {
                        answer(socket, &Message::Done, lifeline)?;
                        // This is never read. It keeps the child from reading zeros if the job and the gatekeeper are both killed.
                        userfault.0.with(|userfault| answer(socket, &Message::Userfault, Some(userfault)))??;
                    } else {
                        answer(socket, &Message::KeepUserfault, lifeline)?;
                    }
                }
                Ok(_) => {}
            }
        }
        Ok(())
    }

    fn hear_events(&mut self, number: u64) -> Result<(), Ending> {
        let Some(Descendant { userfault: Some(userfault), memory, snapshot, reads, grace, .. }) =
            self.descendants.get_mut(&number)
        else {
            return Ok(());
        };
        let snapshot = snapshot.borrow();
        for event in std::iter::from_fn(|| userfault.next_event()).take(TURN) {
            if matches!(event, Event::Fault(_)) {
                *grace = Grace::default();
            }
            if let (Some(range), Some(time)) = (memory.on(event, userfault, &snapshot)?, snapshot.time()) {
                *reads += 1;
                let _ = self.errands.send(Errand::Read { number, time, range });
            }
        }
        Ok(())
    }
}
