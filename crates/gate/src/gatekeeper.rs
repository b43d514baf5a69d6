//! The process that holds the filter's listener. It hands each stopped call to the job that made it, and lets those of
//! all other processes proceed.
//!
//! Any process behind the gate can ask to be a job, whatever its user. So being one gives it no power over others:
//!
//! - The listener never leaves this process. A job sees only calls that are made in its own memory, and only its verdicts on those count.
//! - A process is a job only while its *witness* lives: one of its threads, other than the main one. So the privilege
//!   ends at an `exec`, which may be of a set-user-id program, and does not pass to whoever gets the process id next.
//! - The gatekeeper never waits for a job's socket, and keeps a bounded number of its files. Those of all jobs and children
//!   together [may exceed](Kept) its limit on open files.

use std::ffi::{c_int, c_long};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use farside_abi::FAR_RANGE;
use farside_shelter::proc::Stat;
use farside_shelter::{Kept, Poller, passing};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType};
use rustix::process::{Pid, PidfdFlags, Resource, Rlimit};
use zerocopy::IntoBytes;

use crate::calls::{Calls, MAX_GIVEN};
use crate::children::{Children, is_fork};
use crate::handing_back::hand_back;
use crate::limits::{make_true_at_start, would_lose_a_limit};
use crate::listener::{Listener, Stopped};
use crate::messages::{Message, Request};
use crate::same_memory::{self, Sameness};
use crate::sources::Source;
use crate::syncs::{Syncer, Syncs};
use crate::threads::{Status, file_of};
use crate::unseen::Unseen;
use crate::{Call, Verdict};

/// So many sources are heard in one round.
const MAX_EVENTS: usize = 64;
/// While a job has calls to decide, the gatekeeper looks this often whether it has been stopped.
const STOP_POLL: Duration = Duration::from_millis(20);
/// A job's messages are read this many at a time: its verdicts, and its two files.
const MAX_MESSAGES: usize = MAX_GIVEN + 2;
/// These are a job's to decide, whoever makes them in its memory.
const MAPPING_CALLS: [c_long; 6] = [
    libc::SYS_mmap,
    libc::SYS_munmap,
    libc::SYS_mremap,
    libc::SYS_mprotect,
    libc::SYS_pkey_mprotect,
    libc::SYS_madvise,
];

/// A process that has asked for its calls.
struct Job {
    number: u64,
    process: i32,
    witness: Option<Witness>,
    /// `None` once the job has closed its end, or has said what no job says.
    socket: Option<Kept>,
    calls: Calls,
    kept: Option<Kept>,
    parcel: Option<Kept>,
}

struct Gatekeeper {
    listener: Arc<Listener>,
    poller: Poller,
    jobs: Vec<Job>,
    next_number: u64,
    children: Children,
    unseen: Unseen,
    syncs: Syncs,
    announce: Box<dyn Fn()>,
}

struct Witness {
    thread: i32,
    /// Tells it from a later thread with the same id. On Linux 6.8 it tells only the process from a later one.
    handle: Option<Kept>,
}

/// Sends the listener from [`install`](crate::install) to the gatekeeper at the other end of `socket`.
pub fn hand_over(listener: OwnedFd, socket: impl AsFd) -> io::Result<()> {
    passing::send(socket, listener)
}

/// Takes the listener from `socket`, and serves it until no process is behind the gate any more.
///
/// `greet` is given the thread of each `mmap` that is no job's, while that waits. Every dynamically linked program makes one as it starts.
/// `announce` is called before a program may run that does not join the job. All calls wait meanwhile.
/// `save` makes a sync from outside, on another thread; its error is an `errno`.
pub fn serve(
    socket: impl AsFd,
    greet: impl Fn(i32),
    announce: impl Fn() + 'static,
    save: impl Fn(Syncer) -> Result<(), c_int> + Send + Sync + 'static,
) -> io::Result<()> {
    let Some(listener) = passing::receive(socket)?.map(Listener).map(Arc::new) else { return Ok(()) };
    // Each job takes a few descriptors.
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let (poller, (jobs, next_number, children, unseen)) = (Poller::new()?, Default::default());
    epoll::add(&poller, &listener.0, EventData::new_u64(Source::Listener.key()), EventFlags::IN)?;
    let syncs = Syncs::new(Arc::clone(&listener), Arc::new(save));
    Gatekeeper { listener, poller, jobs, next_number, children, unseen, syncs, announce: Box::new(announce) }
        .run(&greet)
}

impl Gatekeeper {
    fn run(&mut self, greet: &dyn Fn(i32)) -> io::Result<()> {
        let mut events = Vec::with_capacity(MAX_EVENTS);
        let mut last_look = Instant::now();
        loop {
            if last_look.elapsed() >= STOP_POLL {
                self.jobs.iter_mut().for_each(|job| job.withdraw_calls_if_stopped(&self.listener));
                last_look = Instant::now();
            }
            let timeout = STOP_POLL.try_into().ok().filter(|_| self.jobs.iter().any(|job| job.calls.has_callers()));
            let _ = epoll::wait(&self.poller, rustix::buffer::spare_capacity(&mut events), timeout.as_ref());
            for epoll::Event { flags, data, .. } in events.drain(..) {
                match Source::with_key(data.u64()) {
                    Source::Listener if flags.contains(EventFlags::HUP) => return Ok(()),
                    Source::Listener => self.listener.take().into_iter().for_each(|stopped| self.route(stopped, greet)),
                    Source::JobsSocket(number) => {
                        self.jobs
                            .iter_mut()
                            .filter(|job| job.number == number)
                            .for_each(|job| job.hear(&self.listener));
                    }
                    Source::ChildsSocket(number) => self.children.hear_socket(&self.poller, number),
                    Source::ChildsEnd(number) => self.children.remove(&self.poller, number),
                    Source::ChildsFault(number) => self.children.hear_userfault(&self.poller, number),
                    Source::Lifeline(cookie) => self.children.hear_lifeline(&self.poller, cookie),
                }
            }
        }
    }

    fn route(&mut self, stopped: Stopped, greet: &dyn Fn(i32)) {
        let Self { listener, poller, jobs, next_number, children, unseen, syncs, announce } = self;
        let (call, mut may_be_in_a_job) = (stopped.call(), false);
        if call.number == libc::SYS_arch_prctl {
            make_true_at_start(stopped.thread);
            return listener.answer(stopped.id, Verdict::Proceed);
        }
        // Only a bare `exec` is stopped, and that brings no invitation.
        if call.is_exec() || matches!(Request::of(&call), Some(Request::StayLocal)) {
            announce();
        }
        let job = jobs.iter().position(|job| job.has_thread(stopped.thread) && job.is_alive()).or_else(|| {
            jobs.iter().position(|job| {
                let sameness = job.compare_memory(&stopped);
                may_be_in_a_job |= sameness == Sameness::Likely && job.is_alive();
                sameness == Sameness::Same && job.is_alive()
            })
        });
        // The C library repeats such a call in every thread, so a job would have none left to decide it.
        // Where there are several threads, one that changes its user alone gives up nothing.
        let has_threads = || Status::of(stopped.thread).and_then(|status| status.number("Threads:")) > Some(1_u32);
        if crate::sets_user(call.number) && (job.is_some() || has_threads()) {
            return listener.answer(stopped.id, Verdict::Proceed);
        }
        if job.is_none() && call.number == libc::SYS_mmap {
            greet(stopped.thread);
        }
        let result = match (Request::of(&call), job.map(|index| &mut jobs[index])) {
            (None, Some(job)) if job.witness.is_some() => {
                job.calls.add(stopped);
                return job.give_calls(listener);
            }
            // To give a job a stranger's call would let the stranger change its memory.
            (None, _) if may_be_in_a_job && changes_far_memory(&call) => Err(Errno::PERM.into()),
            (None, None) if hand_back(listener, &stopped, unseen) => return,
            (None, _) if would_lose_a_limit(&stopped) => Err(Errno::PERM.into()),
            (None, _) => match children.objection(&call, |process| {
                has_thread(process, stopped.thread) || same_memory::by_kernel(process, stopped.thread) == Some(true)
            }) {
                Some(error) => Err(error.into()),
                None => return listener.answer(stopped.id, Verdict::Proceed),
            },
            (Some(Request::Join), _) => {
                let process = Status::of(stopped.thread).and_then(|status| status.process()).unwrap_or(stopped.thread);
                jobs.retain_mut(|job| {
                    let stays = job.process != process && job.is_alive();
                    if !stays {
                        job.disconnect(listener);
                    }
                    stays
                });
                unseen.forget(process);
                *next_number += 1;
                give_socket(listener, &stopped, |socket| {
                    Job::new(poller, *next_number, process, socket).map(|job| jobs.push(job))
                })
            }
            (Some(Request::Entrust), _) => {
                give_socket(listener, &stopped, |socket| children.admit(poller, stopped.thread, socket))
            }
            (Some(Request::Witness), Some(job)) if stopped.thread != job.process => {
                job.witness = Some(Witness::new(job.process, stopped.thread));
                Ok(0)
            }
            (Some(Request::Deliver(number)), Some(job)) => {
                job.hear(listener);
                let parcel = job.parcel.take().ok_or(Errno::MFILE.into());
                parcel.and_then(|parcel| parcel.with(|parcel| listener.give(&stopped, parcel, Some(number)))?)
            }
            (Some(Request::Greet | Request::StayLocal), _) => Ok(1),
            (Some(Request::Sync(list)), _) => return syncs.begin(stopped, list),
            (Some(Request::Unseen(index)), _) => unseen.edge(stopped.thread, index),
            (Some(Request::Mappings), _) => {
                let list = std::fs::File::open(file_of(stopped.thread, "maps").unwrap_or_default());
                list.and_then(|list| listener.give(&stopped, list.as_fd(), None))
            }
            (Some(_), _) => Err(Errno::INVAL.into()),
        };
        let result = result.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO));
        listener.answer(stopped.id, Verdict::Return(result));
    }
}

fn changes_far_memory(call: &Call) -> bool {
    let touches = |address: usize, bytes| address < FAR_RANGE.end && address.saturating_add(bytes) > FAR_RANGE.start;
    let [address, bytes, new_bytes, _, target, _] = call.arguments;
    let has_target = call.number == libc::SYS_mremap && call.int(3) & libc::MREMAP_FIXED != 0;
    MAPPING_CALLS.contains(&call.number) && (touches(address, bytes) || has_target && touches(target, new_bytes))
}

/// Gives the thread of a stopped call one end of a new socket, and `take` the other. Returns the number that the thread has got.
fn give_socket(
    listener: &Listener,
    stopped: &Stopped,
    take: impl FnOnce(OwnedFd) -> io::Result<()>,
) -> io::Result<usize> {
    let (ours, theirs) =
        rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    take(ours)?;
    listener.give(stopped, theirs.as_fd(), None)
}

fn has_thread(process: i32, thread: i32) -> bool {
    // SAFETY: signal 0 is not sent. The kernel only looks for the thread, and then for our right to signal it.
    let found = unsafe { libc::syscall(libc::SYS_tgkill, process, thread, 0) } == 0;
    found || io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}

impl Job {
    fn new(poller: &Poller, number: u64, process: i32, socket: OwnedFd) -> io::Result<Self> {
        let socket = Kept::new(socket)?;
        poller.add(&socket, Source::JobsSocket(number).key(), EventFlags::IN)?;
        let (witness, calls, kept, parcel) = Default::default();
        Ok(Self { number, process, socket: Some(socket), witness, calls, kept, parcel })
    }

    fn has_thread(&self, thread: i32) -> bool {
        has_thread(self.process, thread)
    }

    /// Whether a call changes or copies this job's memory, as one by the child of a `vfork` does.
    fn compare_memory(&self, stopped: &Stopped) -> Sameness {
        let call = stopped.call();
        let concerns_memory = (MAPPING_CALLS.contains(&call.number) || is_fork(&call)) && Request::of(&call).is_none();
        let witness = self.witness.as_ref().filter(|_| concerns_memory);
        witness.map_or(Sameness::Different, |witness| same_memory::compare(witness.thread, stopped.thread))
    }

    fn is_alive(&self) -> bool {
        let Some(Witness { thread, handle }) = &self.witness else { return self.has_thread(self.process) };
        let has_gone = |handle: BorrowedFd| {
            // SAFETY: as in `has_thread`.
            let found = unsafe { libc::syscall(libc::SYS_pidfd_send_signal, handle.as_raw_fd(), 0, 0_usize, 0) } == 0;
            !found && io::Error::last_os_error().raw_os_error() == Some(libc::ESRCH)
        };
        self.has_thread(*thread) && !handle.as_ref().is_some_and(|handle| handle.with(has_gone).unwrap_or(false))
    }

    /// Acts on the messages that have come.
    fn hear(&mut self, listener: &Listener) {
        for _ in 0..MAX_MESSAGES {
            match self.socket.as_ref().map_or(Ok(None), Message::receive) {
                Ok(None) => break,
                Ok(Some(Message::Keep(file))) => self.kept = file,
                Ok(Some(Message::Parcel(file))) => self.parcel = file,
                Ok(Some(Message::Verdict(id, verdict))) => self.calls.decide(listener, id, verdict),
                Err(_) => self.disconnect(listener),
            }
        }
        self.give_calls(listener);
    }

    fn give_calls(&mut self, listener: &Listener) {
        while let Some(stopped) = self.calls.give(listener) {
            let send = |socket: BorrowedFd| {
                rustix::net::send(socket, stopped.as_bytes(), SendFlags::NOSIGNAL | SendFlags::DONTWAIT)
            };
            if !self.socket.as_ref().is_some_and(|socket| matches!(socket.with(send), Ok(Ok(_)))) {
                self.disconnect(listener);
            }
        }
    }

    /// One thread stops only after all the others have been told to. A debugger stops them one by one, and that shows as another state.
    fn withdraw_calls_if_stopped(&mut self, listener: &Listener) {
        let (process, Some(witness)) = (self.process, self.witness.as_ref().filter(|_| self.calls.has_callers()))
        else {
            return;
        };
        let state = file_of(witness.thread, "stat").and_then(|path| std::fs::read(path).ok()).unwrap_or_default();
        if Stat::State.in_text(&state) == Some('T') {
            self.calls.withdraw(listener, |thread| has_thread(process, thread));
        }
    }

    /// From now on its calls proceed, like those of any other process.
    fn disconnect(&mut self, listener: &Listener) {
        (self.socket, self.parcel) = (None, None);
        self.calls.release(listener);
    }
}

impl Witness {
    fn new(process: i32, thread: i32) -> Self {
        const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL.cast_unsigned());
        let open = |id, flags| Kept::new(rustix::process::pidfd_open(Pid::from_raw(id)?, flags).ok()?).ok();
        Self { thread, handle: open(thread, PIDFD_THREAD).or_else(|| open(process, PidfdFlags::empty())) }
    }
}
