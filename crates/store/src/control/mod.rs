//! The store's one thread, which runs the coordinator over a control connection to each lender in use.
//!
//! It sleeps unless a sync is under way or a slab is being reserved, released or mended, apart from a heartbeat a second.

mod knocks;
pub mod waking;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farside_wire::control::{self, Answer, MAX_ANSWER_BYTES};
use farside_wire::handshake::Role;
use farside_wire::{LenderId, Member, random_bytes};
use knocks::Knocks;
use rustix::event::{EventfdFlags, eventfd};
use rustix::thread::futex;
use waking::Waking;

use crate::clock::Clock;
use crate::pool::Pool;
use crate::protocol::{
    Action, Config, Contact, Coordinator, Grant, Loss, Notice, Peer, Placement, Slab, Traffic, Unreachable, View,
    slab_limits,
};
use crate::socket::{self, Socket};

const STACK_BYTES: usize = 256 << 10;
/// Several pieces of a carried copy, as each turn of the thread costs more than one of them.
const RECEIVE_BYTES: usize = 64 << 10;
/// What a session's empty buffer may keep. A job may carry copies between any of hundreds of lenders.
const IDLE_BUFFER_BYTES: usize = 4 << 10;
/// The longest that a silent lender delays a job's exit.
const GOODBYE_TIME: Duration = Duration::from_secs(1);
const PROMPT_GOODBYE_TIME: Duration = Duration::from_millis(50);

/// What other threads ask of the control thread.
pub(crate) enum Order {
    Members(Vec<Member>),
    Whole(farside_wire::Whole),
    Reserve(u64, Vec<u64>, Placement),
    ReserveSpare(u64, Vec<u64>, Placement),
    Sync(u64),
    Adopt(u64, Vec<farside_wire::Whereabouts>),
    Flush(u64),
    Release(Vec<Slab>),
    Notice(Notice),
    Stop,
}

#[derive(Default)]
struct Desk {
    orders: Vec<Order>,
    /// The last orders told of a quiet connection. More of that can wait for the thread's next turn.
    has_heard_of_quiet: bool,
    last_ticket: u64,
    grants: BTreeMap<u64, Grant>,
    syncs: BTreeMap<u64, Result<(), Unreachable>>,
}

/// What the store, its channels and its thread share.
pub(crate) struct Shared {
    pub config: Config,
    pub view: Arc<View>,
    /// Seeds every random choice.
    pub seed: AtomicU64,
    /// How many members take new slabs.
    pub lenders: AtomicUsize,
    /// See [`slab_limits`].
    pub slab_limits: [AtomicU64; 2],
    /// See [`crate::Stats::sends`].
    pub sends: AtomicU64,
    /// What its channels have taken of the window of writes.
    pub unanswered_write_bytes: Arc<AtomicUsize>,
    /// By [`Peer`].
    traffic: Mutex<Vec<Traffic>>,
    pool: Mutex<Pool>,
    desk: Mutex<Desk>,
    answered: Condvar,
    bell: OwnedFd,
    wants_goodbye: AtomicBool,
    /// A futex, which is 1 once the lenders have heard it.
    has_said_goodbye: AtomicU32,
}

impl Shared {
    /// Each lender's traffic so far, by [`Peer`].
    pub fn traffic(&self) -> MutexGuard<'_, Vec<Traffic>> {
        self.traffic.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn pool(&self) -> MutexGuard<'_, Pool> {
        self.pool.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Sets a socket aside for each member, and returns those for which there was one.
    pub fn admit(&self, mut members: Vec<Member>) -> Vec<Member> {
        self.pool().admit(&mut members);
        self.lenders.store(members.iter().filter(|member| !member.draining).count(), Ordering::Relaxed);
        let limits = slab_limits(&members, self.config.reserved_bytes);
        self.slab_limits.iter().zip(limits).for_each(|(it, bytes)| it.store(bytes, Ordering::Relaxed));
        members
    }

    pub fn count_traffic(&self, answered: impl Iterator<Item = (Peer, Traffic)>) {
        let mut totals = None;
        for (peer, traffic) in answered {
            let totals = totals.get_or_insert_with(|| self.traffic());
            if totals.len() <= peer.index() {
                totals.resize(peer.index() + 1, Traffic::default());
            }
            totals[peer.index()].fetched_bytes += traffic.fetched_bytes;
            totals[peer.index()].written_bytes += traffic.written_bytes;
        }
    }

    pub fn post(&self, order: Order) {
        // Counts of traffic can wait until the thread wakes anyway.
        let mut desk = self.desk();
        let is_urgent = match order {
            Order::Notice(Notice::Read(..) | Notice::Written(_) | Notice::Waited(..)) => false,
            Order::Notice(Notice::Quiet(_)) => !desk.has_heard_of_quiet,
            _ => true,
        };
        desk.orders.push(order);
        drop(desk);
        if is_urgent && let Err(error) = self.ring() {
            let why = format_args!("cannot wake the store's thread: {error}; the job ends here");
            farside_shelter::end_job(farside_abi::EXIT_REFUSED, why);
        }
    }

    fn take_orders(&self) -> Vec<Order> {
        let mut desk = self.desk();
        desk.has_heard_of_quiet = desk.orders.iter().any(|order| matches!(order, Order::Notice(Notice::Quiet(_))));
        std::mem::take(&mut desk.orders)
    }

    pub fn reserve(&self, sizes: Vec<u64>, placement: Placement, is_spare: bool) -> Grant {
        let order = if is_spare { Order::ReserveSpare } else { Order::Reserve };
        self.ask(|ticket| order(ticket, sizes, placement), |desk| &mut desk.grants)
    }

    pub fn sync(&self) -> Result<(), Unreachable> {
        self.ask(Order::Sync, |desk| &mut desk.syncs)
    }

    /// Posts an order that is answered as a sync is, but cannot fail.
    pub fn await_lenders(&self, order: impl FnOnce(u64) -> Order) {
        self.ask(order, |desk| &mut desk.syncs).expect("silent lenders are not waited for");
    }

    /// It takes no lock and allocates nothing: a crash may have interrupted this thread anywhere.
    pub fn say_goodbye(&self, may_wait: fn() -> bool) {
        self.wants_goodbye.store(true, Ordering::SeqCst);
        // If that fails, the thread still wakes for its heartbeat.
        let _ = self.ring();
        if !self.await_goodbye(PROMPT_GOODBYE_TIME) && may_wait() {
            self.await_goodbye(GOODBYE_TIME - PROMPT_GOODBYE_TIME);
        }
    }

    /// False if it has not been heard in this time.
    fn await_goodbye(&self, time: Duration) -> bool {
        let began = Instant::now();
        while self.has_said_goodbye.load(Ordering::SeqCst) == 0 {
            let Some(Ok(left)) = time.checked_sub(began.elapsed()).map(TryInto::try_into) else { return false };
            let _ = futex::wait(&self.has_said_goodbye, futex::Flags::PRIVATE, 0, Some(&left));
        }
        true
    }

    fn ring(&self) -> rustix::io::Result<usize> {
        rustix::io::write(&self.bell, &1_u64.to_ne_bytes())
    }

    /// Posts an order with a new ticket, and waits until that is among the `answers`.
    fn ask<T>(&self, order: impl FnOnce(u64) -> Order, answers: fn(&mut Desk) -> &mut BTreeMap<u64, T>) -> T {
        let ticket = {
            let mut desk = self.desk();
            desk.last_ticket += 1;
            desk.last_ticket
        };
        self.post(order(ticket));
        let mut desk = self.desk();
        loop {
            if let Some(answer) = answers(&mut desk).remove(&ticket) {
                return answer;
            }
            desk = self.answered.wait(desk).unwrap_or_else(PoisonError::into_inner);
        }
    }

    fn desk(&self) -> MutexGuard<'_, Desk> {
        self.desk.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Keeps the thread running.
pub(crate) struct Control {
    pub shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Control {
    pub fn start(config: Config) -> io::Result<Self> {
        let seed = u64::from_le_bytes(random_bytes()?);
        let shared = Arc::new(Shared {
            config,
            view: Arc::default(),
            seed: AtomicU64::new(seed),
            lenders: AtomicUsize::new(0),
            slab_limits: slab_limits(&[], 0).map(AtomicU64::new),
            sends: AtomicU64::new(0),
            unanswered_write_bytes: Arc::default(),
            traffic: Mutex::default(),
            pool: Mutex::default(),
            desk: Mutex::default(),
            answered: Condvar::new(),
            wants_goodbye: AtomicBool::new(false),
            has_said_goodbye: AtomicU32::new(0),
            bell: farside_shelter::shelter(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?),
        });
        let coordinator = Coordinator::new(Arc::clone(&shared.view), &shared.config, !seed);
        let driver = Driver {
            mismatched: BTreeSet::new(),
            shared: Arc::clone(&shared),
            coordinator,
            sessions: BTreeMap::new(),
            knocks: Knocks::default(),
            buffer: vec![0; RECEIVE_BYTES],
            waiting: None,
            waking: Waking::default(),
            members: Vec::new(),
        };
        let builder = std::thread::Builder::new().name("farside-store".into()).stack_size(STACK_BYTES);
        let thread = with_signals_blocked(|| builder.spawn(|| driver.run()))?;
        Ok(Self { shared, thread: Some(thread) })
    }
}

impl Drop for Control {
    fn drop(&mut self) {
        self.shared.post(Order::Stop);
        if let Some(thread) = self.thread.take() {
            // A thread that panicked has said why already.
            let _ = thread.join();
        }
    }
}

/// A thread inherits its creator's mask, so one that is created in here never runs a handler of the program's.
fn with_signals_blocked<T>(action: impl FnOnce() -> T) -> T {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: each set is filled by one call before another reads it.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
    }
    let result = action();
    // SAFETY: `before` was filled above.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), std::ptr::null_mut()) };
    result
}

struct Session {
    socket: Socket,
    unsent: Vec<u8>,
    received: Vec<u8>,
}

fn consume(buffer: &mut Vec<u8>, bytes: usize) {
    buffer.drain(..bytes);
    if buffer.is_empty() {
        buffer.shrink_to(IDLE_BUFFER_BYTES);
    }
}

struct Driver {
    shared: Arc<Shared>,
    coordinator: Coordinator,
    sessions: BTreeMap<Peer, Session>,
    knocks: Knocks,
    buffer: Vec<u8>,
    /// The membership, while some of its lenders have no socket; and how many have one.
    waiting: Option<(Vec<Member>, usize)>,
    /// The latest list, whoever gave it.
    members: Vec<Member>,
    /// The lenders of another protocol version that the job has named.
    mismatched: BTreeSet<LenderId>,
    waking: Waking,
}

impl Driver {
    fn run(mut self) {
        let mut clock = Clock::new();
        let mut sleep = Duration::ZERO;
        loop {
            let asleep_since = std::time::Instant::now();
            let gather = sleep.min(self.coordinator.leisure());
            if !gather.is_zero() {
                socket::wait(&mut [socket::interest(self.shared.bell.as_fd(), false)], gather);
            }
            let readable = self.sleep(sleep - gather);
            let (looked_at, now) = (clock.looked_at(), clock.look(sleep));
            if self.waking.handle_gap(clock.looked_at() - looked_at, now) {
                (self.shared.config.note_waking)();
            }
            self.coordinator.set_time(now);
            self.coordinator.handle_own_delay((clock.looked_at() - asleep_since).saturating_sub(sleep));
            if !self.knocks.is_empty() {
                let answered = self.knocks.listen(&mut self.shared.pool());
                for peer in answered {
                    self.coordinator.handle_knock_answered(peer);
                }
            }
            for peer in readable {
                if let Err(loss) = self.receive(peer) {
                    self.lose(peer, loss);
                }
            }
            // The bell is silenced first, so that an order posted meanwhile rings it again.
            let _ = rustix::io::read(&self.shared.bell, &mut [0; 8]);
            let wants_goodbye = self.shared.wants_goodbye.swap(false, Ordering::SeqCst);
            let mut orders = self.shared.take_orders();
            if let Some(members) = self.look_for_members(now).filter(|members| *members != self.members) {
                orders.insert(0, Order::Members(members));
            }
            if self.shared.view.read().is_unsure != self.waking.is_unsure() {
                self.shared.view.change(|tables| tables.is_unsure = self.waking.is_unsure());
            }
            for order in orders {
                match order {
                    Order::Whole(whole) => {
                        for departure in &whole.departures {
                            self.coordinator.handle_departure(&departure.lender, departure.rest());
                            if let Some(age) = departure.succeeded_at.and_then(|at| at.elapsed().ok()) {
                                self.coordinator.handle_succession(departure.lender.id, age);
                            }
                        }
                        self.coordinator.handle_whole(whole);
                    }
                    Order::Members(members) => {
                        self.members.clone_from(&members);
                        let was_short = self.waiting.take().is_some();
                        self.admit(members);
                        if self.waiting.is_some() && !was_short {
                            (self.shared.config.log)(
                                "new lenders cannot be used until the program closes a file: `socket` finds no \
                                 descriptor free. Raise `ulimit -Hn`",
                            );
                        }
                    }
                    Order::Reserve(ticket, sizes, at) => self.coordinator.handle_reserve(ticket, &sizes, at),
                    Order::ReserveSpare(ticket, sizes, at) => self.coordinator.handle_reserve_spare(ticket, &sizes, at),
                    Order::Sync(ticket) => self.coordinator.handle_sync(ticket),
                    Order::Adopt(ticket, slabs) => self.coordinator.handle_adopt(ticket, slabs),
                    Order::Flush(ticket) => self.coordinator.handle_flush(ticket),
                    Order::Release(slabs) => slabs.into_iter().for_each(|slab| self.coordinator.handle_release(slab)),
                    Order::Notice(notice) => self.coordinator.handle_notice(notice),
                    Order::Stop => return,
                }
            }
            if wants_goodbye {
                self.coordinator.handle_goodbye();
            }
            if let Some((members, _)) = &self.waiting {
                self.admit(members.clone());
            }
            sleep = self.coordinator.advance();
            self.coordinator.poll_news().for_each(|line| (self.shared.config.log)(&line));
            for (peer, loss) in self.act() {
                self.lose(peer, loss);
                sleep = Duration::ZERO;
            }
            while let Some((ticket, grant)) = self.coordinator.poll_grant() {
                self.shared.desk().grants.insert(ticket, grant);
                self.shared.answered.notify_all();
            }
            while let Some((ticket, result)) = self.coordinator.poll_sync() {
                self.shared.desk().syncs.insert(ticket, result);
                self.shared.answered.notify_all();
            }
            if self.coordinator.has_said_goodbye() {
                self.shared.has_said_goodbye.store(1, Ordering::SeqCst);
                let _ = futex::wake(&self.shared.has_said_goodbye, futex::Flags::PRIVATE, i32::MAX.unsigned_abs());
            }
        }
    }

    /// A lender's list, if one has come. Failing that, the directory's are added to those known: any of them will tell of the rest.
    fn look_for_members(&mut self, now: Duration) -> Option<Vec<Member>> {
        if let Some(members) = self.coordinator.poll_members() {
            return Some(members);
        }
        // A store that has been told of none is not in use yet.
        let lacks_lenders = self.coordinator.poll_lack_of_lenders()? && !self.members.is_empty();
        self.waking.handle_review(lacks_lenders, now).into_iter().for_each(self.shared.config.log);
        let mut new = lacks_lenders.then(self.shared.config.ask_for_members)??;
        self.waking.handle_members();
        new.retain(|new| self.members.iter().all(|old| old.id != new.id));
        let old = self.members.iter().filter(|old| new.iter().all(|new| new.address != old.address));
        (!new.is_empty()).then(|| old.chain(&new).cloned().collect())
    }

    /// Tells the coordinator of the lenders that have a socket. The others are tried again at every turn.
    fn admit(&mut self, members: Vec<Member>) {
        let needed: BTreeSet<_> =
            members.iter().map(|it| it.address).chain(self.coordinator.addresses_in_use()).collect();
        self.shared.pool().retain_lenders(|address| needed.contains(&address));
        let admitted = self.shared.admit(members.clone());
        let (count, count_before) = (admitted.len(), self.waiting.take().map(|(_, count)| count));
        if count_before != Some(count) {
            self.coordinator.handle_members(admitted);
        }
        if count < members.len() {
            self.waiting = Some((members, count));
        }
    }

    /// Returns the sessions that have something to read.
    fn sleep(&self, timeout: Duration) -> Vec<Peer> {
        let is_blocked = |session: &Session| session.socket.is_open() && !session.unsent.is_empty();
        let sockets =
            self.sessions.values().map(|session| socket::interest(session.socket.as_fd(), is_blocked(session)));
        let others = self.knocks.sockets().map(AsFd::as_fd).chain([self.shared.bell.as_fd()]);
        let mut sockets: Vec<_> = sockets.chain(others.map(|fd| socket::interest(fd, false))).collect();
        let has_input = |session: &Session| session.socket.has_input();
        socket::wait(&mut sockets, if self.sessions.values().any(has_input) { Duration::ZERO } else { timeout });
        let events = self.sessions.iter().zip(&sockets);
        let readable = events.filter(|((_, session), fd)| socket::is_readable(fd.revents()) || has_input(session));
        readable.map(|((&peer, _), _)| peer).collect()
    }

    fn receive(&mut self, peer: Peer) -> Result<(), Loss> {
        let Some(session) = self.sessions.get_mut(&peer) else { return Ok(()) };
        if !session.socket.is_open() {
            session.socket.shake(&self.shared.config.secret)?;
            self.coordinator.handle_handshake(peer);
            return Ok(());
        }
        let bytes = session.socket.receive(&mut [IoSliceMut::new(&mut self.buffer)])?;
        session.received.extend_from_slice(&self.buffer[..bytes]);
        let mut used_bytes = 0;
        while let Some((answer, bytes)) = control::decode::<Answer>(&session.received[used_bytes..], MAX_ANSWER_BYTES)?
        {
            used_bytes += bytes;
            self.coordinator.handle_answer(peer, &answer);
        }
        consume(&mut session.received, used_bytes);
        if used_bytes > 0 && !self.knocks.is_empty() {
            self.knocks.end(peer, &mut self.shared.pool());
        }
        Ok(())
    }

    fn lose(&mut self, peer: Peer, loss: Loss) {
        if let Some((lender, error)) = self.sessions.get(&peer).and_then(|session| session.socket.mismatch())
            && let Some(Member { address, .. }) = self.members.iter().find(|member| member.id == lender)
            && self.mismatched.insert(lender)
        {
            (self.shared.config.log)(&format!(
                "cannot use lender {address}: {error}. Install the same Farside on every machine, while no job runs"
            ));
        }
        self.disconnect(peer);
        self.coordinator.handle_loss(peer, loss);
    }

    fn connect(&mut self, peer: Peer, contact: &Contact, number: u64) -> Result<(), Loss> {
        // The pool has set a socket aside for each lender.
        let socket = self.shared.pool().take_unconnected(contact.address).ok_or(Loss::Broken)?;
        let socket = Socket::new(socket, contact.id, Role::Control(self.shared.config.job, number));
        let result = socket.connect(contact.address);
        self.sessions.insert(peer, Session { socket, unsent: Vec::new(), received: Vec::new() });
        result
    }

    fn disconnect(&mut self, peer: Peer) {
        self.knocks.end(peer, &mut self.shared.pool());
        if let Some(session) = self.sessions.remove(&peer) {
            self.shared.pool().disconnect(session.socket);
        }
    }

    /// Carries out the coordinator's actions, and returns the sessions that failed meanwhile.
    fn act(&mut self) -> BTreeMap<Peer, Loss> {
        let mut lost = BTreeMap::new();
        while let Some(action) = self.coordinator.poll_action() {
            match action {
                Action::Connect(peer, contact, number) => {
                    if let Err(loss) = self.connect(peer, &contact, number) {
                        lost.insert(peer, loss);
                    }
                }
                Action::Send(peer, command) => {
                    if let Some(session) = self.sessions.get_mut(&peer) {
                        session.unsent.extend(control::encode(&command));
                    }
                }
                Action::Knock(peer, contact) => self.knocks.begin(peer, &contact, &mut self.shared.pool()),
                Action::Disconnect(peer) => {
                    self.disconnect(peer);
                    lost.remove(&peer);
                }
            }
        }
        for (&peer, Session { socket, unsent, .. }) in &mut self.sessions {
            if socket.is_open() && !unsent.is_empty() {
                match socket.send(&[IoSlice::new(unsent)]) {
                    Ok(bytes) => consume(unsent, bytes),
                    Err(loss) => drop(lost.insert(peer, loss)),
                }
            }
        }
        lost
    }
}

#[cfg(test)]
mod tests {
    use farside_wire::{JobId, Secret};

    use super::*;

    #[test]
    fn a_goodbye_returns_although_its_thread_has_crashed_at_the_desk() {
        let (returned, has_returned) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let control = Control::start(Config::new(JobId(1), Secret::from_bytes(b""))).unwrap();
            let _desk = control.shared.desk();
            control.shared.say_goodbye(|| true);
            returned.send(()).unwrap();
        });
        has_returned.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
