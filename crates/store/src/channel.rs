//! A queue of requests to the lenders. The thread that calls does the socket work; there is no other.

use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use farside_transport::Spinner;
use farside_wire::Class;
use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags};

use crate::clock::Clock;
use crate::control::{Control, Order};
use crate::in_flight::SendWindow;
use crate::link::Link;
use crate::packer::Packer;
use crate::pool::{Kept, Lease};
use crate::protocol::{Completion, Contact, Dispatcher, HeldWrite, LinkId, Loss};
use crate::request::{Gather, Request};
use crate::socket::{self, Socket};
use crate::transfer::{Elements, Transfer};

/// How long a wait spins after the last sign of life. Sleeping and waking cost more than most replies take.
const SPIN: Duration = Duration::from_micros(200);
/// Replies that come much later than that are counted, and each quick one halves the count. From here on waits do not spin.
const MAX_LATE_REPLIES: u32 = 16;
/// The most idle connections that a channel keeps for its next round: enough for four objects on the widest stripe.
const MAX_KEPT: usize = 64;

/// How much of what has arrived is received.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Appetite {
    All,
    /// Only as much as it takes to complete a request, the most urgent and oldest first.
    OneCompletion,
    /// Only the answers to writes.
    Writes,
}

/// A queue of requests, which has a connection to itself for as long as it has requests on it.
///
/// One that has had a round keeps its urgent connections between requests, until the pool runs short. Each lease takes a lock of
/// the whole job, and may bring a socket whose state lies in another processor's cache.
///
/// It may be left alone for any time with requests in flight, and be pumped by another thread later. If it is dropped
/// with writes in flight, the bytes that they address are undefined until their slabs are released.
pub struct Channel {
    control: Arc<Control>,
    requests: Dispatcher<Transfer>,
    links: FxHashMap<LinkId, Link>,
    /// `None` before the first round.
    kept: Option<Arc<Kept>>,
    packer: Packer,
    send_window: SendWindow,
    clock: Clock,
    spinner: Spinner,
    late_replies: u32,
    /// Sends that the store's total does not include yet.
    new_sends: u64,
    // Scratch space, kept so that pumping allocates nothing.
    order: Vec<LinkId>,
    sockets: Vec<PollFd<'static>>,
    readable: Vec<(bool, u64, LinkId)>,
}

impl Channel {
    pub(crate) fn new(control: Arc<Control>) -> Self {
        let shared = &control.shared;
        let seed = shared.seed.fetch_add(1, Ordering::Relaxed);
        let requests = Dispatcher::new(Arc::clone(&shared.view), &shared.config, seed);
        let packer = Packer::new(shared.config.packing);
        let send_window = SendWindow::new(Arc::clone(&shared.unanswered_write_bytes));
        let (links, spinner, late_replies, order, sockets, readable) = Default::default();
        Self {
            control,
            requests,
            links,
            kept: None,
            packer,
            send_window,
            clock: Clock::new(),
            spinner,
            new_sends: 0,
            late_replies,
            order,
            sockets,
            readable,
        }
    }

    /// From now on it sends no further write while the store's channels have `window_bytes` of them unanswered. A connection counts
    /// for at most `socket_bytes`, the size of its send buffer.
    pub fn limit_sends(&mut self, window_bytes: usize, socket_bytes: usize) {
        (self.send_window.window_bytes, self.send_window.socket_bytes) = (window_bytes, socket_bytes);
    }

    /// Whether a further write would have to wait for a reply, before it is sent.
    pub fn has_sent_enough(&self) -> bool {
        self.send_window.is_full()
    }

    /// Queues a request. It makes no system call.
    ///
    /// Reads may be speculative: one of a handle that has been released, or past its slab's end, yields garbage.
    ///
    /// # Safety
    /// Until the request's completion is handed out or the channel is dropped, the operation's memory stays valid,
    /// nobody writes to it, and nobody reads `into`.
    ///
    /// # Panics
    /// If the operation breaks the limits or the rules on lengths that [`Op`](crate::Op) states. A write that reaches
    /// past its slab's end makes a later call panic.
    pub unsafe fn submit(&mut self, request: Request) {
        let Request { slab, class, op, token } = request;
        // SAFETY: as the caller promises; the dispatcher drops a transfer before it hands out its completion.
        let mut transfer = unsafe { Transfer::new(slab, op, class) };
        transfer.shape.is_packed = self.packer.wants_packed(slab, &transfer.shape);
        self.requests.handle_request(slab, class, token, transfer);
    }

    /// Queues urgent gathers of elements `width` bytes wide, from any slabs. They cost one request for each lender, and have one
    /// completion, whose token no other round in flight may have. If it is a failure, any of them may have yielded garbage.
    ///
    /// # Safety
    /// As for [`Self::submit`], for each gather. So are the panics.
    pub unsafe fn submit_round(&mut self, width: u32, gathers: &[Gather], token: u64) {
        let parts = gathers.iter().map(|&gather| {
            // SAFETY: as in `submit`.
            let elements = unsafe { Elements::new(width, gather) };
            (gather.slab, elements.bytes(), elements)
        });
        self.kept.get_or_insert_with(|| self.control.shared.pool().allow_keeping());
        self.requests.handle_round(token, parts);
    }

    /// Sends what is queued, as far as credit and the sockets allow. Later calls, of any kind, send the rest.
    pub fn flush(&mut self) {
        self.order.clear();
        for is_demand in [true, false] {
            self.order.extend(self.requests.busy_links().iter().filter(|id| (id.class == Class::Demand) == is_demand));
        }
        // A piece for each link in turn: a write's second copy is then sent from the cache.
        let mut order = std::mem::take(&mut self.order);
        let mut is_refused = [false; Class::ALL.len()];
        order.retain(|&id| {
            let is_refused = &mut is_refused[id.class as usize];
            self.links.contains_key(&id) || self.open(id, is_refused).unwrap_or_else(|_| self.lose(id))
        });
        while !order.is_empty() {
            order.retain(|&id| self.send(id).unwrap_or_else(|_| self.lose(id)));
        }
        self.order = order;
        self.requests.handle_flush();
        self.requests.poll_notices().for_each(|notice| self.control.shared.post(Order::Notice(notice)));
    }

    /// Sends and receives what it can without blocking, and appends the completions.
    pub fn poll(&mut self, completions: &mut Vec<Completion>) {
        self.poll_for(Appetite::All, completions);
    }

    /// Like [`Self::poll`], but leaves the replies to reads in their sockets.
    pub fn poll_writes(&mut self, completions: &mut Vec<Completion>) {
        self.poll_for(Appetite::Writes, completions);
    }

    fn poll_for(&mut self, appetite: Appetite, completions: &mut Vec<Completion>) {
        if self.in_flight() > 0 {
            self.flush();
            self.pump(Duration::ZERO, appetite);
            self.hand_out(completions);
        }
    }

    /// Has the read that was to fill `old` fill as many bytes at `new`, if its reply is the next on its connection and none of
    /// that has been received. Says whether it did; `old` is then free.
    ///
    /// # Safety
    /// As for [`Self::submit`], for that memory.
    pub unsafe fn redirect(&mut self, old: *mut [u8], new: *mut u8) -> bool {
        let mut due = self.links.iter().filter(|(_, link)| link.is_between_replies());
        // SAFETY: as the caller promises; and a read is on one link only.
        due.any(|(&id, _)| unsafe { self.requests.payload(id, 0).redirect(old, new) })
    }

    /// See [`Dispatcher::poll_held`].
    pub(crate) fn poll_held(&mut self) -> Option<(u64, HeldWrite)> {
        self.requests.poll_held()
    }

    /// See [`Dispatcher::held_payload`].
    pub(crate) fn held_transfer(&mut self, token: u64, write: HeldWrite) -> Option<&mut Transfer> {
        self.requests.held_payload(token, write)
    }

    /// Like `poll`, but returns only with a new completion, with nothing in flight, or after `timeout`.
    pub fn wait(&mut self, completions: &mut Vec<Completion>, timeout: Duration) {
        self.flush();
        let started_at = Instant::now();
        let (mut active_at, mut pumped_at, mut sleep) = (started_at, started_at, Duration::ZERO);
        while self.in_flight() > 0 && !self.requests.has_completions() {
            let was_active = self.pump(sleep, Appetite::OneCompletion);
            let now = self.clock.looked_at();
            let round = now - std::mem::replace(&mut pumped_at, now);
            if !was_active || !sleep.is_zero() {
                self.packer.handle_wait(round);
            }
            let Some(left) = timeout.checked_sub(now - started_at) else { break };
            sleep = Duration::ZERO;
            if was_active {
                let is_late = now - std::mem::replace(&mut active_at, now) > 2 * SPIN;
                self.late_replies =
                    if is_late { (self.late_replies + 1).min(4 * MAX_LATE_REPLIES) } else { self.late_replies / 2 };
            } else if now - active_at >= SPIN || self.late_replies >= MAX_LATE_REPLIES || !self.spinner.pause(now) {
                sleep = left.min(self.requests.next_check());
            }
        }
        self.hand_out(completions);
    }

    /// Requests submitted whose completions have not been handed out.
    pub fn in_flight(&self) -> usize {
        self.requests.in_flight()
    }

    /// One round: looks at the busy sockets, receives, lets time pass, sends. True if any socket had news.
    fn pump(&mut self, sleep: Duration, appetite: Appetite) -> bool {
        let has_news = self.look(sleep);
        let awaits_demand = self.requests.busy_links().iter().any(|id| id.class == Class::Demand);
        for index in 0..self.readable.len() {
            let (_, _, id) = self.readable[index];
            if appetite == Appetite::Writes && id.class != Class::WriteBack && self.links[&id].socket.is_open() {
                continue;
            }
            while !(appetite == Appetite::OneCompletion && self.requests.has_completions())
                && self.receive(id).unwrap_or_else(|_| self.lose(id))
            {
                // A large prefetch is taken a piece at a time, with a look for the demanded reply after each.
                if appetite == Appetite::OneCompletion && awaits_demand && id.class != Class::Demand {
                    break;
                }
            }
            self.recount(id);
            if self.requests.admitted(id) == 0
                && let Some(link) = self.links.remove(&id)
            {
                self.set_aside(id, link.socket);
            }
        }
        self.requests.handle_time(self.clock.look(sleep));
        while let Some(id) = self.requests.poll_abandoned() {
            self.close(id);
        }
        self.flush();
        has_news
    }

    /// Lists the readable links, the most urgent first. One system call serves for all.
    fn look(&mut self, mut sleep: Duration) -> bool {
        self.order.clear();
        self.readable.clear();
        for &id in self.requests.busy_links() {
            if let Some(link) = self.links.get(&id) {
                // SAFETY: the list is emptied below, and no link is closed before that.
                let fd = unsafe { BorrowedFd::borrow_raw(link.socket.as_fd().as_raw_fd()) };
                self.sockets.push(socket::interest(fd, link.is_blocked));
                self.order.push(id);
                if link.socket.has_input() {
                    sleep = Duration::ZERO;
                }
            }
        }
        socket::wait(&mut self.sockets, sleep);
        let mut has_news = false;
        for (&id, events) in self.order.iter().zip(self.sockets.drain(..).map(|socket| socket.revents())) {
            let Some(link) = self.links.get_mut(&id) else { continue };
            let is_readable = socket::is_readable(events) || link.socket.has_input();
            has_news |= is_readable || !events.is_empty();
            link.is_blocked &= !events.contains(PollFlags::OUT);
            if is_readable {
                self.requests.handle_progress(id);
                self.readable.push((id.class != Class::Demand, self.requests.seniority(id), id));
            }
        }
        self.readable.sort_unstable();
        has_news
    }

    /// Takes a connection on which every request has had its reply.
    fn set_aside(&mut self, id: LinkId, socket: Socket) {
        let Some(kept) = self.kept.as_ref().filter(|_| id.class == Class::Demand) else {
            return self.control.shared.pool().put_back(id, socket);
        };
        if kept.add(id, socket) > MAX_KEPT {
            self.control.shared.pool().recall(kept);
        }
    }

    fn take_kept(&self, id: LinkId) -> Option<Socket> {
        self.kept.as_ref()?.take(id)
    }

    /// Leases a connection for a link. False if it has to wait for one. Links get theirs in order, so after the first
    /// that `is_refused` the pool is not asked again.
    fn open(&mut self, id: LinkId, is_refused: &mut bool) -> Result<bool, Loss> {
        if let Some(socket) = self.take_kept(id) {
            self.links.insert(id, Link::new(id, socket));
            return Ok(true);
        }
        let shared = &self.control.shared;
        let (&Contact { id: lender, address, .. }, role) = self.requests.destination(id, shared.config.job);
        let lease = if *is_refused { None } else { shared.pool().lease(id, address, self.links.is_empty()) };
        match lease {
            Some(Lease::Connected(socket)) => drop(self.links.insert(id, Link::new(id, socket))),
            Some(Lease::Unconnected(socket)) => {
                let link = Link::new(id, Socket::new(socket, lender, role));
                self.links.entry(id).or_insert(link).socket.connect(address)?;
            }
            None => {
                *is_refused = true;
                self.requests.handle_unasked(id);
            }
        }
        Ok(!*is_refused)
    }

    /// True if there is more to send.
    fn send(&mut self, id: LinkId) -> Result<bool, Loss> {
        let link = self.links.get_mut(&id).expect("the link is open");
        if !link.can_send(&self.requests) {
            return Ok(false);
        }
        let may_begin = id.class != Class::WriteBack || !self.send_window.is_full();
        if !may_begin && link.is_between_requests() {
            if link.unanswered_bytes() == 0 {
                self.requests.handle_unasked(id);
            }
            return Ok(false);
        }
        self.new_sends += 1;
        link.send(&mut self.requests, &mut self.packer, may_begin)?;
        let has_more = link.can_send(&self.requests);
        self.recount(id);
        Ok(has_more)
    }

    /// Tells the window how much of a link's writes may now be in its socket.
    fn recount(&mut self, id: LinkId) {
        if let Some(link) = self.links.get_mut(&id).filter(|_| id.class == Class::WriteBack) {
            let unanswered_bytes = link.unanswered_bytes();
            self.send_window.recount(&mut link.counted_bytes, unanswered_bytes);
        }
    }

    /// True if there may be more to receive.
    fn receive(&mut self, id: LinkId) -> Result<bool, Loss> {
        match self.links.get_mut(&id) {
            Some(link) if link.socket.is_open() => link.receive(&mut self.requests, &mut self.packer),
            Some(link) => link.socket.shake(&self.control.shared.config.secret).map(|()| false),
            None => Ok(false),
        }
    }

    /// Gives up a connection. Always false, as there is nothing more to do on it.
    fn lose(&mut self, id: LinkId) -> bool {
        self.close(id);
        self.requests.handle_loss(id);
        false
    }

    fn close(&mut self, id: LinkId) {
        let mut link = self.links.remove(&id);
        if let Some(link) = &mut link {
            self.send_window.recount(&mut link.counted_bytes, 0);
        }
        let socket = link.map(|link| link.socket).or_else(|| self.take_kept(id));
        self.control.shared.pool().discard(id, socket);
    }

    fn hand_out(&mut self, completions: &mut Vec<Completion>) {
        self.requests.handle_leaving();
        self.control.shared.count_traffic(self.requests.poll_completions(completions));
        if self.new_sends > 0 {
            self.control.shared.sends.fetch_add(std::mem::take(&mut self.new_sends), Ordering::Relaxed);
        }
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.kept.iter().for_each(|kept| self.control.shared.pool().recall(kept));
        self.links.drain().for_each(|(id, link)| self.control.shared.pool().discard(id, Some(link.socket)));
    }
}
