//! Lanes: each thread's way to the lenders, and the waiting that goes with it.
//!
//! A lane is a store channel behind a lock. Its thread does the socket work, but anyone who needs one of its requests
//! to complete may *pump* it, so a thread that sleeps with requests in flight holds nobody up. Whoever pumps also
//! runs the callbacks of the completed requests. Lanes know nothing of lines.
//!
//! Lanes are bounded, and with them a job's connections and its records of requests. The program's threads have one
//! each while there are cores for them, and share them beyond that. Our own threads never share: no fault waits behind
//! the program's requests.

mod held;
mod rounds;

use std::cell::Cell;
use std::collections::VecDeque;
use std::fmt;
use std::ptr;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use farside_critical::{Guard, Lock, SpinWait};
use farside_wire::Class;

use crate::channel::Channel;
use crate::control::Control;
use crate::in_flight::{PrefetchWindow, SocketShare, max_lane_requests, window_bytes};
use crate::protocol::{Completion, HeldWrite, Slab, Unreachable};
use crate::request::{Op, Request};

/// The longest that a lane's thread sleeps with the lane locked and its signals blocked.
const SLEEP: Duration = Duration::from_millis(1);

/// After a read ahead has failed, further ones fail at once for this long. A loop would otherwise wait
/// in each round of its look-ahead, before it came to the read that ends the job.
const NO_READS_AHEAD_FOR: Duration = Duration::from_secs(5);

/// The most threads that serve faults.
pub const MAX_HANDLERS: usize = 24;
/// The most that copy old lines for forked children.
pub const MAX_COPIERS: usize = 4;
/// Those, the janitor and the thread that tidies sectors.
const MAX_OWN_THREADS: usize = MAX_HANDLERS + MAX_COPIERS + 2;

/// The most lanes that a job has on a machine with this many cores.
pub const fn most_lanes(cores: usize) -> usize {
    program_lanes(cores) + MAX_OWN_THREADS
}

/// A thread for each core, and the one that started them.
const fn program_lanes(cores: usize) -> usize {
    cores + 1
}

thread_local! {
    static OWN: Cell<Option<&'static Lane>> = const { Cell::new(None) };
}

/// What lanes need of the process that they serve.
pub trait Job: Send + Sync {
    /// What its budget sets aside for sockets now.
    fn socket_share(&self) -> SocketShare;
    /// What it set aside when its sockets were given their sizes.
    fn first_socket_share(&self) -> SocketShare;
    /// Counts a reply that is about to be asked for, by what it may take in a socket.
    fn expect_reply(&self, bytes: usize);
    /// That reply has come, or will not.
    fn forget_reply(&self, bytes: usize);
    /// Runs `wait`, and counts its time as lost to far memory.
    fn stall(&self, wait: &mut dyn FnMut());
    /// A write is about to be submitted.
    fn before_write(&self);
    /// A request that may not fail has failed.
    fn end(&self, error: &Unreachable) -> !;
}

type Callback = Box<dyn FnOnce(Ticket, Result<(), Unreachable>) + Send>;

/// What a request is, and what is to be done when it completes. Callbacks run with the lane locked, before the ticket is done.
#[derive(Default)]
pub struct Purpose {
    is_write: bool,
    /// Its callback decides what a failure means. Otherwise that ends the job.
    may_fail: bool,
    /// See [`Completion::IMPATIENT`].
    is_impatient: bool,
    /// See [`Completion::WITHDRAWABLE`].
    is_withdrawable: bool,
    /// What it takes of its lane's window of write-backs.
    write_back_bytes: usize,
    callback: Option<Callback>,
}

impl Purpose {
    /// A read whose failure ends the job.
    pub fn read(then: impl FnOnce(Ticket) + Send + 'static) -> Self {
        Self { callback: Some(Box::new(|ticket, _| then(ticket))), ..Self::default() }
    }

    /// A read that may fail.
    pub fn fallible_read(then: impl FnOnce(Ticket, Result<(), Unreachable>) + Send + 'static) -> Self {
        Self { may_fail: true, callback: Some(Box::new(then)), ..Self::default() }
    }

    /// A write whose failure ends the job.
    pub fn write(then: impl FnOnce() + Send + 'static) -> Self {
        Self { is_write: true, ..Self::read(|_| then()) }
    }

    /// A write that may fail.
    pub fn fallible_write(then: impl FnOnce(Result<(), Unreachable>) + Send + 'static) -> Self {
        Self { is_write: true, ..Self::fallible_read(|_, result| then(result)) }
    }

    /// Part of an evicted line, which is not empty.
    pub fn write_back(bytes: usize, then: impl FnOnce(Result<(), Unreachable>) + Send + 'static) -> Self {
        Self { write_back_bytes: bytes, ..Self::fallible_write(then) }
    }

    /// Has a write that may fail be [withdrawn](Unreachable::is_withdrawn), rather than wait for a repair.
    #[must_use]
    pub fn withdrawable(self, is_withdrawable: bool) -> Self {
        debug_assert!(self.is_write && self.may_fail);
        Self { is_withdrawable, ..self }
    }
}

/// Counts the requests that have completed under one token.
struct Slot {
    completed: AtomicU64,
    token: u64,
    /// If its request is a [held] write that still uses its caller's memory, the room that a copy needs. Otherwise zero.
    held_bytes: AtomicUsize,
    lane: &'static Lane,
}

/// A request in flight.
#[derive(Clone, Copy, Default)]
pub struct Ticket {
    slot: Option<&'static Slot>,
    completed_before: u64,
}

impl Ticket {
    /// A ticket that is done from the start.
    pub const DONE: Ticket = Ticket { slot: None, completed_before: 0 };

    /// Whether it has completed: one load. It does not poll.
    #[inline]
    pub fn is_done(self) -> bool {
        self.slot.is_none_or(|slot| slot.completed.load(Acquire) != self.completed_before)
    }

    /// Flushes and pumps its lane until it has completed. The time counts as a stall.
    #[inline]
    pub fn wait(self) {
        if let Some(slot) = self.slot.filter(|_| !self.is_done()) {
            slot.lane.lanes.job.stall(&mut || self.finish());
        }
    }

    /// Like `wait`, but it gives up once `may_stop` says so, and then returns false.
    pub fn wait_unless(self, mut may_stop: impl FnMut() -> bool) -> bool {
        let mut has_stopped = false;
        if let Some(slot) = self.slot.filter(|_| !self.is_done()) {
            slot.lane.lanes.job.stall(&mut || {
                let mut wait = SpinWait::default();
                while !self.is_done() && !has_stopped {
                    has_stopped = may_stop();
                    if !has_stopped {
                        self.pump(&mut wait);
                    }
                }
            });
        }
        !has_stopped
    }

    /// Like `wait`, for callers that count their own stalls.
    pub fn finish(self) {
        let mut wait = SpinWait::default();
        while !self.is_done() {
            self.pump(&mut wait);
        }
    }

    /// Pumps its lane for a moment.
    pub fn pump(self, wait: &mut SpinWait) {
        let Some(&Slot { lane, token, .. }) = self.slot else { return };
        // Whoever sleeps on a lane keeps it locked, so only a thread that has it to itself does.
        if lane.is_own() && lane.threads.load(Relaxed) == 1 {
            let mut guard = lane.lock();
            if !self.is_done() {
                guard.hurry(token);
                guard.wait();
            }
        } else {
            if let Some(mut guard) = lane.try_lock() {
                guard.hurry(token);
                guard.flush();
                guard.poll();
            }
            if !self.is_done() {
                wait.pause();
            }
        }
    }
}

impl PartialEq for Ticket {
    fn eq(&self, other: &Self) -> bool {
        let slot = |ticket: &Self| ticket.slot.map(ptr::from_ref);
        slot(self) == slot(other) && self.completed_before == other.completed_before
    }
}

impl fmt::Debug for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Ticket").field("is_done", &self.is_done()).finish()
    }
}

struct Token {
    slot: &'static Slot,
    purpose: Option<Purpose>,
    /// The room that it takes in the window of prefetches.
    window_bytes: usize,
    /// What its reply may take in a socket.
    reply_bytes: usize,
    held: Option<HeldWrite>,
    /// The owner of the memory that such a write has been moved to.
    keeper: Option<Arc<dyn Send + Sync>>,
}

struct Inner {
    channel: Channel,
    /// Prefetches that await the next flush, or room in the window. The oldest comes first.
    waiting: VecDeque<Request>,
    tokens: Vec<Token>,
    free_tokens: Vec<usize>,
    completions: Vec<Completion>,
    /// Reads are queued, and the next ones will be sent in the same round.
    has_open_round: bool,
}

/// A thread's way to the lenders.
pub struct Lane {
    inner: Lock<Inner>,
    lanes: &'static Lanes,
    /// It is for the program's threads, not for one of ours.
    is_for_program: bool,
    threads: AtomicUsize,
    /// How many requests it has ever taken. Only the holder of its lock writes this.
    all_requests: AtomicU64,
    requests: AtomicUsize,
    /// Those of them that are [held]. They leave room for others.
    held_writes: AtomicUsize,
    writes: AtomicUsize,
    write_back_bytes: AtomicUsize,
    /// How many lines its threads have reserved.
    pub reservations: AtomicUsize,
    /// How many drains its threads have begun.
    pub drains: AtomicU64,
    /// Set by every poll, and cleared by the janitor to find lanes that nobody tends.
    was_polled: AtomicBool,
    next: OnceLock<&'static Lane>,
}

impl Lane {
    /// Locks the lane and blocks signals, for a batch of calls. Touch no far address, wait for no ticket and call
    /// nothing of `Cache` but its look-ups while the guard lives.
    pub fn lock(&'static self) -> LaneGuard {
        LaneGuard { lane: self, inner: self.inner.lock() }
    }

    /// Queues a read, once the lane has room for another request.
    ///
    /// # Safety
    /// The operation's memory is not far, and stays valid and untouched until the ticket is done.
    pub unsafe fn read(&'static self, slab: Slab, class: Class, op: Op) -> Ticket {
        self.wait_for_room();
        // SAFETY: passed on to the caller.
        unsafe { self.lock().read(slab, class, op) }
    }

    /// Like [`Self::read`], for bytes that the program may never need. If it fails, it sets `has_failed` and the job goes on.
    ///
    /// # Safety
    /// As for `read`.
    pub unsafe fn read_ahead(&'static self, slab: Slab, class: Class, op: Op, has_failed: &Arc<AtomicBool>) -> Ticket {
        let has_failed = Arc::clone(has_failed);
        self.wait_for_room();
        // SAFETY: passed on to the caller.
        unsafe {
            self.lock()
                .read_ahead(slab, class, op, move |has_come| _ = (!has_come).then(|| has_failed.store(true, Relaxed)))
        }
    }

    /// Sends what is queued.
    pub fn flush(&'static self) {
        self.lock().flush();
    }

    /// Takes in the replies that have come.
    pub fn poll(&'static self) {
        if self.is_busy() {
            self.lock().poll();
        }
    }

    /// Sends what is queued, and takes in the answers to writes.
    pub fn poll_writes(&'static self) {
        if self.is_busy() {
            let mut guard = self.lock();
            let Inner { channel, completions, .. } = &mut *guard.inner;
            channel.poll_writes(completions);
            guard.complete_all();
        }
    }

    /// A drain of scattered stores is a request for each, and nothing else bounds their number.
    pub fn wait_for_room(&'static self) {
        let is_full = || self.requests.load(Relaxed) >= self.lanes.max_requests + self.held_writes.load(Relaxed);
        if !is_full() {
            return;
        }
        self.lanes.job.stall(&mut || {
            while is_full() {
                let mut guard = self.lock();
                if let Some(oldest) = guard.inner.waiting.front().filter(|_| guard.inner.channel.in_flight() == 0) {
                    let token = oldest.token;
                    guard.hurry(token);
                }
                guard.wait();
            }
        });
    }

    /// Whether it has as many writes in flight as the job's sockets may hold for it.
    pub fn has_sent_enough(&'static self) -> bool {
        self.is_writing() && self.lock().inner.channel.has_sent_enough()
    }

    fn is_own(&self) -> bool {
        OWN.get().is_some_and(|own| ptr::eq(own, self))
    }

    /// Whether it has a request in flight.
    pub fn is_busy(&self) -> bool {
        self.requests.load(Relaxed) > 0
    }

    /// Whether it has a write in flight.
    pub fn is_writing(&self) -> bool {
        self.writes.load(Relaxed) > 0
    }

    /// The size of its [write-backs](Purpose::write_back) in flight.
    pub fn write_back_bytes(&self) -> usize {
        self.write_back_bytes.load(Relaxed)
    }

    /// Whether it has been polled since the last call.
    pub fn take_was_polled(&self) -> bool {
        self.was_polled.swap(false, Relaxed)
    }

    /// Sends and receives what it can, unless someone else is at it.
    pub fn tend(&'static self) {
        if let Some(mut guard) = self.try_lock() {
            guard.flush();
            guard.poll();
        }
    }

    fn try_lock(&'static self) -> Option<LaneGuard> {
        Some(LaneGuard { lane: self, inner: self.inner.try_lock()? })
    }
}

/// A locked lane.
pub struct LaneGuard {
    lane: &'static Lane,
    inner: Guard<'static, Inner>,
}

impl LaneGuard {
    /// Queues a read.
    ///
    /// # Safety
    /// The operation's memory is not far, and stays valid and untouched until the ticket is done.
    pub unsafe fn read(&mut self, slab: Slab, class: Class, op: Op) -> Ticket {
        // SAFETY: passed on to the caller.
        unsafe { self.submit(slab, class, op, Purpose::default()) }
    }

    /// Queues a read that may fail. `then` is told whether the bytes have come.
    ///
    /// # Safety
    /// As for `read`.
    pub unsafe fn read_ahead(
        &mut self,
        slab: Slab,
        class: Class,
        op: Op,
        then: impl FnOnce(bool) + Send + 'static,
    ) -> Ticket {
        // SAFETY: passed on to the caller.
        self.purpose_ahead(then).map_or(Ticket::DONE, |purpose| unsafe { self.submit(slab, class, op, purpose) })
    }

    /// The purpose of a read that may fail. `None` if it has failed at once.
    fn purpose_ahead(&self, then: impl FnOnce(bool) + Send + 'static) -> Option<Purpose> {
        let lanes = self.lane.lanes;
        let until_ms = &lanes.no_reads_ahead_until_ms;
        if until_ms.load(Relaxed) != 0 && lanes.uptime_ms(Duration::ZERO) < until_ms.load(Relaxed) {
            then(false);
            return None;
        }
        let purpose = Purpose::fallible_read(move |_, result| {
            if result.is_err() {
                until_ms.store(lanes.uptime_ms(NO_READS_AHEAD_FOR), Relaxed);
            }
            then(result.is_ok());
        });
        Some(Purpose { is_impatient: true, ..purpose })
    }

    /// Sends what is queued.
    pub fn flush(&mut self) {
        self.inner.has_open_round = false;
        self.admit_waiting();
        self.inner.channel.flush();
    }

    /// Takes in the replies that have come.
    pub fn poll(&mut self) {
        let Inner { channel, completions, .. } = &mut *self.inner;
        channel.poll(completions);
        self.complete_all();
    }

    /// See [`Channel::redirect`].
    ///
    /// # Safety
    /// As for [`Self::read`], for the memory at `new`.
    pub unsafe fn redirect(&mut self, old: *mut [u8], new: *mut u8) -> bool {
        // SAFETY: passed on to the caller.
        unsafe { self.inner.channel.redirect(old, new) }
    }

    /// Sends what is queued, and waits a moment for a completion.
    pub fn wait(&mut self) {
        self.admit_waiting();
        let Inner { channel, completions, .. } = &mut *self.inner;
        channel.wait(completions, SLEEP);
        self.complete_all();
    }

    /// Counts a new request, and returns its token.
    fn take_token(&mut self, purpose: Purpose) -> usize {
        let (lane, inner) = (self.lane, &mut *self.inner);
        let index = inner.free_tokens.pop().unwrap_or_else(|| {
            let (completed, token) = (AtomicU64::new(0), inner.tokens.len() as u64);
            let slot = Box::leak(Box::new(Slot { completed, token, held_bytes: AtomicUsize::new(0), lane }));
            inner.tokens.push(Token { slot, purpose: None, window_bytes: 0, reply_bytes: 0, held: None, keeper: None });
            inner.tokens.len() - 1
        });
        lane.all_requests.store(lane.all_requests.load(Relaxed) + 1, Relaxed);
        lane.requests.fetch_add(1, Relaxed);
        if purpose.is_write {
            lane.lanes.job.before_write();
            lane.writes.fetch_add(1, Relaxed);
        } else if !std::mem::replace(&mut inner.has_open_round, true) {
            farside_sampler::count(farside_sampler::Cost::FetchRounds);
        }
        if purpose.write_back_bytes > 0 {
            lane.write_back_bytes.fetch_add(purpose.write_back_bytes, Relaxed);
        }
        inner.tokens[index].purpose = Some(purpose);
        index
    }

    /// Queues any request.
    ///
    /// # Safety
    /// As for `read`.
    pub unsafe fn submit(&mut self, slab: Slab, class: Class, op: Op, purpose: Purpose) -> Ticket {
        let index = self.take_token(purpose);
        let (lane, inner) = (self.lane, &mut *self.inner);
        let request = Request { slab, class, op, token: inner.tokens[index].for_store() };
        inner.tokens[index].window_bytes = window_bytes(&request);
        inner.tokens[index].reply_bytes = lane.lanes.reply_bytes(&request);
        if inner.tokens[index].window_bytes == 0 {
            // SAFETY: passed on to the caller.
            unsafe { lane.lanes.send(&mut inner.channel, request) };
        } else {
            inner.waiting.push_back(request);
        }
        inner.tokens[index].ticket()
    }

    /// The writes that are in flight now.
    pub fn writes(&self) -> impl Iterator<Item = Ticket> {
        let is_write = |token: &&Token| token.purpose.as_ref().is_some_and(|purpose| purpose.is_write);
        self.inner.tokens.iter().filter(is_write).map(Token::ticket)
    }

    fn complete_all(&mut self) {
        self.lane.was_polled.store(true, Relaxed);
        self.inner.has_open_round = false;
        self.note_held_writes();
        let mut completions = std::mem::take(&mut self.inner.completions);
        completions.drain(..).for_each(|completion| self.complete(completion));
        self.inner.completions = completions;
        if self.admit_waiting() {
            self.inner.channel.flush();
        }
    }

    /// Queues the waiting prefetches that now fit in the window, and says whether there were any.
    fn admit_waiting(&mut self) -> bool {
        let Inner { channel, waiting, .. } = &mut *self.inner;
        let count = waiting.len();
        if count > 0 {
            let lanes = self.lane.lanes;
            // SAFETY: its submitter has validated its memory until it is done.
            let send = |request| unsafe { lanes.send(channel, request) };
            lanes.prefetch_window.admit(waiting, lanes.job.socket_share().prefetch_bytes(), send);
        }
        waiting.len() < count
    }

    /// Queues a request that somebody needs now, if it is waiting for the window.
    fn hurry(&mut self, token: u64) {
        let Inner { channel, waiting, .. } = &mut *self.inner;
        let lanes = self.lane.lanes;
        // SAFETY: its submitter has validated its memory until it is done.
        lanes.prefetch_window.hurry(waiting, token, |request| unsafe { lanes.send(channel, request) });
    }

    fn complete(&mut self, Completion { token, result }: Completion) {
        let (lane, inner) = (self.lane, &mut *self.inner);
        let index = index_of(token);
        let token = &mut inner.tokens[index];
        let purpose = token.purpose.take().expect("a request completes once");
        if let (Err(error), false) = (&result, purpose.may_fail) {
            lane.lanes.job.end(error);
        }
        if purpose.is_write {
            lane.writes.fetch_sub(1, Relaxed);
        }
        lane.lanes.prefetch_window.release(token.window_bytes);
        lane.lanes.job.forget_reply(token.reply_bytes);
        if let Some(callback) = purpose.callback {
            callback(token.ticket(), result);
        }
        if purpose.write_back_bytes > 0 {
            lane.write_back_bytes.fetch_sub(purpose.write_back_bytes, Relaxed);
        }
        if token.held.take().is_some() {
            token.slot.held_bytes.store(0, Relaxed);
            token.keeper = None;
            lane.held_writes.fetch_sub(1, Relaxed);
        }
        token.slot.completed.fetch_add(1, Release);
        lane.requests.fetch_sub(1, Relaxed);
        inner.free_tokens.push(index);
    }
}

/// The place among its lane's tokens of one that the store has been given.
fn index_of(token: u64) -> usize {
    usize::try_from(token & !(Completion::IMPATIENT | Completion::WITHDRAWABLE)).expect("a token is an index")
}

impl Token {
    fn for_store(&self) -> u64 {
        let Some(purpose) = &self.purpose else { return self.slot.token };
        let impatient = if purpose.is_impatient { Completion::IMPATIENT } else { 0 };
        let withdrawable = if purpose.is_withdrawable { Completion::WITHDRAWABLE } else { 0 };
        self.slot.token | impatient | withdrawable
    }

    fn ticket(&self) -> Ticket {
        Ticket { slot: Some(self.slot), completed_before: self.slot.completed.load(Relaxed) }
    }
}

/// All lanes, in a list that only grows.
pub struct Lanes {
    first: OnceLock<&'static Lane>,
    /// Held while a thread chooses its lane.
    choosing: Lock<()>,
    /// Frees a lane when its thread ends. A Rust thread-local's destructor would call the far allocator.
    /// `None` if the program has used up its keys. Lanes are then shared as if no thread had ended.
    exit_key: Option<libc::pthread_key_t>,
    prefetch_window: PrefetchWindow,
    started_at: Instant,
    no_reads_ahead_until_ms: AtomicU64,
    /// Submits a write that is being held back, if there is one.
    pub send_held_write: OnceLock<Box<dyn Fn() + Send + Sync>>,
    control: Arc<Control>,
    cores: usize,
    max_requests: usize,
    first_share: SocketShare,
    job: Box<dyn Job>,
}

impl Lanes {
    pub(crate) fn new(control: Arc<Control>, cores: usize, budget_bytes: usize, job: Box<dyn Job>) -> Self {
        extern "C" fn at_thread_exit(_: *mut libc::c_void) {
            if let Some(lane) = OWN.take() {
                lane.threads.fetch_sub(1, Relaxed);
            }
        }
        // In a forked child this is one of its parent's.
        OWN.set(None);
        let mut exit_key = 0;
        // SAFETY: `exit_key` outlives the call.
        let has_key = unsafe { libc::pthread_key_create(&mut exit_key, Some(at_thread_exit)) } == 0;
        Self {
            first: OnceLock::new(),
            choosing: Lock::new(()),
            exit_key: has_key.then_some(exit_key),
            prefetch_window: PrefetchWindow::default(),
            started_at: Instant::now(),
            no_reads_ahead_until_ms: AtomicU64::new(0),
            send_held_write: OnceLock::new(),
            control,
            cores,
            max_requests: max_lane_requests(budget_bytes, cores),
            first_share: job.first_socket_share(),
            job,
        }
    }

    /// All that any lane has read from the lenders.
    pub fn fetched_bytes(&self) -> u64 {
        self.control.shared.traffic().iter().map(|lender| lender.fetched_bytes).sum()
    }

    /// Whether a write to the slab would wait for a repair. While none would, this is one load.
    pub fn awaits_repair(&self, slab: Slab) -> bool {
        self.control.shared.view.awaits_repair(slab)
    }

    /// The milliseconds from the start until `later` from now.
    fn uptime_ms(&self, later: Duration) -> u64 {
        (self.started_at.elapsed() + later).as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// What a request's reply may take in a socket.
    fn reply_bytes(&self, request: &Request) -> usize {
        match request.op {
            Op::Read { into, .. } | Op::ReadFields { into, .. } | Op::Gather { into, .. } => {
                self.socket_bytes(into.len())
            }
            _ => 0,
        }
    }

    fn socket_bytes(&self, reply_bytes: usize) -> usize {
        reply_bytes.min(self.first_share.receive_buffer_bytes().unwrap_or(usize::MAX))
    }

    /// Gives a request to its lane's channel, once the budget has counted its reply.
    ///
    /// # Safety
    /// As for [`Lane::read`].
    unsafe fn send(&self, channel: &mut Channel, request: Request) {
        self.job.expect_reply(self.reply_bytes(&request));
        channel.limit_sends(self.job.socket_share().write_bytes(), self.first_share.send_buffer_bytes());
        // SAFETY: passed on to the caller.
        unsafe { channel.submit(request) };
    }

    /// How many requests the program's own threads have made.
    pub fn program_requests(&self) -> u64 {
        self.iter().filter(|lane| lane.is_for_program).map(|lane| lane.all_requests.load(Relaxed)).sum()
    }

    /// Every lane that has been made.
    pub fn iter(&self) -> impl Iterator<Item = &'static Lane> {
        std::iter::successors(self.first.get().copied(), |lane| lane.next.get().copied())
    }

    /// This thread's lane.
    #[inline]
    pub fn own(&'static self) -> &'static Lane {
        OWN.get().unwrap_or_else(|| self.take_lane())
    }

    #[cold]
    fn take_lane(&'static self) -> &'static Lane {
        let _choosing = self.choosing.lock();
        // A signal handler may have taken one for this thread in the meantime.
        if let Some(lane) = OWN.get() {
            return lane;
        }
        let is_for_program = !farside_critical::is_own_thread();
        let kind = || self.iter().filter(|lane| lane.is_for_program == is_for_program);
        let must_share = is_for_program && kind().count() >= program_lanes(self.cores);
        let emptiest = kind().min_by_key(|lane| lane.threads.load(Relaxed));
        let lane = emptiest.filter(|lane| must_share || lane.threads.load(Relaxed) == 0).unwrap_or_else(|| {
            let end = self.iter().last().map_or(&self.first, |last| &last.next);
            end.get_or_init(|| Box::leak(Box::new(self.new_lane(is_for_program))))
        });
        lane.threads.fetch_add(1, Relaxed);
        OWN.set(Some(lane));
        if let Some(key) = self.exit_key {
            // SAFETY: the key is valid, and its value is never read; it only has to be other than null.
            unsafe { libc::pthread_setspecific(key, ptr::from_ref(lane).cast()) };
        }
        lane
    }

    fn new_lane(&'static self, is_for_program: bool) -> Lane {
        let channel = Channel::new(Arc::clone(&self.control));
        let inner = Inner {
            channel,
            waiting: VecDeque::new(),
            tokens: vec![],
            free_tokens: vec![],
            completions: vec![],
            has_open_round: false,
        };
        Lane {
            inner: Lock::new(inner),
            lanes: self,
            is_for_program,
            threads: AtomicUsize::new(0),
            all_requests: AtomicU64::new(0),
            requests: AtomicUsize::new(0),
            held_writes: AtomicUsize::new(0),
            writes: AtomicUsize::new(0),
            write_back_bytes: AtomicUsize::new(0),
            reservations: AtomicUsize::new(0),
            drains: AtomicU64::new(0),
            was_polled: AtomicBool::new(false),
            next: OnceLock::new(),
        }
    }

    /// Waits for everyone's writes that are in flight now.
    pub fn finish_writes(&self) {
        let writes: Vec<_> = self.iter().flat_map(|lane| lane.lock().writes().collect::<Vec<_>>()).collect();
        writes.into_iter().for_each(Ticket::finish);
    }

    /// Moves everyone's writes along, for a thread that needs one of them to complete and does not know which.
    pub fn help_writes(&self, wait: &mut SpinWait) {
        self.send_held_write.get().inspect(|send| send());
        self.help_sent_writes(wait);
    }

    /// Polls every lane that has a write in flight.
    pub fn help_sent_writes(&self, wait: &mut SpinWait) {
        self.iter().filter(|lane| lane.is_writing()).for_each(Lane::tend);
        wait.pause();
    }
}
