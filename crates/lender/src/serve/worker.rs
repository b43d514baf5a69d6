//! A worker's event loop: look at the sockets, send what is due, give one connection a turn.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farside_transport::tcp;
use farside_wire::Class;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use slab::Slab;

use crate::mailbox::{ConnectionId, Letter};
use crate::serve::buffers::Buffers;
use crate::serve::connection::{Connection, STALLED_AFTER};
use crate::serve::credits::Credits;
use crate::serve::inbox::BATCH_BYTES;
use crate::serve::intake::Intake;
use crate::serve::packer::Packer;
use crate::serve::polling::{Polling, preemptions};
use crate::serve::scheduler::{Queue, Scheduler};
use crate::serve::service::{Turn, WriteRoom};
use crate::serve::tempo::Tempo;
use crate::slowest::{Saturation, Usage};
use crate::state::State;
use crate::{KEEPALIVE_IDLE, KEEPALIVE_INTERVAL};

/// Waits shorter than this are spun, as a sleep would overshoot them by much. Not so on a link too slow to poll for, or on
/// a crowded core, where each yield forfeits a time slice. One reply's injected latency is spun there too, without a yield.
const SHORTEST_SLEEP: Duration = Duration::from_micros(60);
/// A reply that has not left the machine after this long is waiting for a full link, and not for the card's next interrupt.
const LEAVING_TIME: Duration = Duration::from_micros(500);
const SWEEP_PERIOD: Duration = Duration::from_secs(1);
/// A peer's machine that has sent nothing for this long has vanished. It is when keepalive gives up, after Linux's nine probes.
///
/// Keepalive covers only idle connections: one with unacknowledged data would last for `tcp_retries2`, some 15 minutes.
/// `TCP_USER_TIMEOUT` would also end one whose window stays closed, as a stopped job's does. That job's kernel answers the
/// probes of its window. See journal/bugs/dead-machines-connection-lingers.md.
const MAX_SILENCE: Duration = KEEPALIVE_IDLE.saturating_add(KEEPALIVE_INTERVAL.saturating_mul(9));
/// The longest pause between two such probes: `TCP_RTO_MAX`, and the eighth by which a timer may be late.
const MAX_WINDOW_PROBE_PAUSE: Duration = Duration::from_secs(120 + 120 / 8);
const _: () = assert!(MAX_SILENCE.as_secs() > MAX_WINDOW_PROBE_PAUSE.as_secs());
/// Measuring a connection's silence is a system call, so each sweep does that for one connection in this many.
const SWEEPS_PER_SILENCE_CHECK: usize = 16;
/// How often a worker that has postponed writes looks for stalled ones, and tells jobs how long those wait.
const INTAKE_PERIOD: Duration = Duration::from_millis(50);
/// A connection that has been idle for this long may be closed when descriptors are short.
const IDLE_AFTER: Duration = Duration::from_millis(10);
/// While buffers are short, a reply is made in pieces of this size. One that a full socket does not take stays in a buffer.
const SHORT_REPLY_BYTES: usize = 32 << 10;
const WARNING_PERIOD: Duration = Duration::from_secs(60);
/// Only this many of the lender's newest connections may still be without a job. The workers get equal shares.
const MAX_STRANGERS: usize = 4096;

const LISTENER: u64 = u64::MAX;
const BELL: u64 = u64::MAX - 1;
/// Any other token is a connection's slot, with this bit set for the socket of its relay.
const RELAY: u64 = 1 << 32;

/// Starts worker `index`. The one that is given the listener deals new connections to all.
pub(crate) fn spawn(state: Arc<State>, index: usize, listener: Option<TcpListener>) -> io::Result<JoinHandle<()>> {
    let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    let flags = EventFlags::IN | EventFlags::ET;
    epoll::add(&epoll, state.mailboxes[index].bell(), EventData::new_u64(BELL), flags)?;
    if let Some(listener) = &listener {
        epoll::add(&epoll, listener, EventData::new_u64(LISTENER), flags)?;
    }
    let thread = std::thread::Builder::new().name(format!("lender-{index}"));
    thread.spawn(move || Worker::new(state, index, epoll, listener).run())
}

struct Worker {
    state: Arc<State>,
    index: usize,
    epoll: OwnedFd,
    listener: Option<TcpListener>,
    accepted: usize,
    serial: u64,
    connections: Slab<Connection>,
    newest: VecDeque<ConnectionId>,
    scheduler: Scheduler<ConnectionId>,
    intake: Intake,
    review_intake_at: Instant,
    /// Some write has moved since the intake's last review.
    has_written: bool,
    /// When connections have output to send.
    departures: BinaryHeap<Reverse<(Instant, ConnectionId)>>,
    credits: Credits,
    buffers: Rc<Buffers>,
    tempo: Tempo,
    packer: Packer,
    started_at: Instant,
    now: Instant,
    polling: Polling,
    saturation: Saturation,
    /// The one connection at a time whose reply is watched for leaving the machine, and when that was sent.
    watched: Option<(ConnectionId, Instant)>,
    /// How long those replies were watched that had not left.
    link_wait: Duration,
    sweep_at: Instant,
    sweeps: usize,
    /// When it last logged a shortage of descriptors.
    warned_at: Option<Instant>,
}

impl Worker {
    fn new(state: Arc<State>, index: usize, epoll: OwnedFd, listener: Option<TcpListener>) -> Self {
        let now = Instant::now();
        let tempo = Tempo::new(state.config.bandwidth_bytes_per_s);
        let buffers = Rc::new(Buffers::new(state.config.buffer_bytes));
        Self {
            polling: Polling::new(tempo.poll_after_request, now),
            saturation: Saturation::new(now),
            watched: None,
            link_wait: Duration::ZERO,
            tempo,
            intake: Intake::new(buffers.limits.write_bytes),
            review_intake_at: now,
            has_written: false,
            buffers,
            state,
            index,
            epoll,
            listener,
            accepted: 0,
            serial: 0,
            connections: Slab::new(),
            newest: VecDeque::new(),
            scheduler: Scheduler::new(),
            departures: BinaryHeap::new(),
            credits: Credits::default(),
            packer: Packer::default(),
            started_at: now,
            now,
            sweep_at: now,
            sweeps: 0,
            warned_at: None,
        }
    }

    fn run(mut self) {
        let mut events = Vec::with_capacity(256);
        let mut sleep = Duration::ZERO;
        let mut looked_at = self.now;
        while !self.state.is_stopping.load(Ordering::Acquire) {
            match epoll::wait(&self.epoll, spare_capacity(&mut events), Timespec::try_from(sleep).ok().as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => panic!("epoll failed: {error}"),
            }
            self.now = Instant::now();
            // What did not wake the worker came at any time since its last look. Waits are counted from then.
            let since = std::mem::replace(&mut looked_at, self.now);
            if let Some(late) = (self.now - since).checked_sub(sleep).filter(|_| !sleep.is_zero()) {
                self.tempo.handle_oversleep(late);
            }
            let since = if sleep.is_zero() { since } else { self.now };
            self.watch_for_saturation();
            for event in events.drain(..) {
                self.handle_event(event.data.u64(), event.flags, since);
            }
            self.send_due();
            if self.intake.has_postponed() && self.now >= self.review_intake_at {
                self.review_intake();
            }
            sleep = if self.give_turn() { Duration::ZERO } else { self.idle() };
            if self.now >= self.sweep_at {
                self.sweep();
            }
        }
    }

    fn watch_for_saturation(&mut self) {
        if let Some((id, sent_at)) = self.watched.take_if(|(_, sent_at)| self.now >= *sent_at + LEAVING_TIME)
            && find(&mut self.connections, id).is_some_and(|connection| tcp::waits_for_link(&connection.socket))
        {
            self.link_wait += self.now - sent_at;
            self.watched = Some((id, self.now));
        }
        let usage = || Usage {
            core: Duration::from_nanos(self.state.tallies[self.index].busy_ns.get()),
            limited_link: self.state.outbound.time_in_use(),
            real_link: self.link_wait,
        };
        if self.saturation.judge(self.now, usage) {
            self.state.slowest.note_saturation(self.now);
        }
    }

    fn handle_event(&mut self, token: u64, flags: EventFlags, since: Instant) {
        match token {
            LISTENER => self.accept(),
            BELL => self.state.mailboxes[self.index].collect().into_iter().for_each(|letter| self.read(letter)),
            _ => {
                let slot = usize::try_from(token & !RELAY).expect("a slot");
                let Some(connection) = self.connections.get_mut(slot) else { return };
                let id = connection.id;
                let has_hung_up = flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR);
                let is_readable = flags.contains(EventFlags::IN) || has_hung_up;
                let is_writable = flags.contains(EventFlags::OUT) || has_hung_up;
                if let Some(relay) = connection.relay().filter(|_| token & RELAY != 0) {
                    relay.handle_ready(is_readable, is_writable);
                    return self.enqueue(id);
                }
                // A relay that is waiting for its tail reads no further, and so would never find the end.
                if has_hung_up && connection.relay().is_some() {
                    return self.close(id);
                }
                if is_writable {
                    connection.outbox.handle_writable();
                }
                if is_readable {
                    connection.inbox.handle_readable(since, has_hung_up);
                    self.enqueue(id);
                }
                self.send(id);
            }
        }
    }

    fn accept(&mut self) {
        while let Some(accepted) = self.listener.as_ref().map(TcpListener::accept) {
            match accepted {
                Ok((socket, _)) => {
                    self.accepted += 1;
                    self.state.mailboxes[self.accepted % self.state.mailboxes.len()].post(Letter::Accepted(socket));
                }
                Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) => {
                    return self.ask_for_descriptors();
                }
                // After any other error, the next sweep tries again.
                Err(_) => return,
            }
        }
    }

    /// A connection that is left in the kernel's queue hears nothing, and its job would take this lender for dead.
    fn ask_for_descriptors(&mut self) {
        // The kernel reports the shortage even if nobody is waiting.
        let mut listener = self.listener.iter().map(|it| PollFd::new(it, PollFlags::IN)).collect::<Vec<_>>();
        if rustix::event::poll(&mut listener, Some(&Timespec::default())) == Ok(0) {
            return;
        }
        if self.warned_at.is_none_or(|at| self.now >= at + WARNING_PERIOD) {
            self.warned_at = Some(self.now);
            tracing::warn!(
                "out of descriptors: idle connections make way for new ones, which is slow. Raise `ulimit -Hn`; \
                 `farside doctor` says how far"
            );
        }
        self.state.mailboxes.iter().for_each(|mailbox| mailbox.post(Letter::OutOfDescriptors));
    }

    /// Closes the connections that have had their time for a handshake. Failing that it closes an eighth of the idle
    /// data connections, the oldest first. A job connects again when it needs to.
    fn free_descriptors(&mut self) {
        let strangers = self.connections.iter().filter(|(_, it)| it.is_stranger_after(self.now, STALLED_AFTER));
        let strangers: Vec<_> = strangers.map(|(_, it)| it.id).collect();
        if !strangers.is_empty() {
            strangers.into_iter().for_each(|id| self.reject(id, &"it has proved nothing, and descriptors are short"));
            return self.state.mailboxes.iter().for_each(|mailbox| mailbox.post(Letter::DescriptorsFreed));
        }
        let is_idle = |it: &&Connection| {
            it.queue() != Queue::Control && !it.is_queued && !it.holds_buffers() && self.now >= it.moved_at + IDLE_AFTER
        };
        let connections = self.connections.iter().map(|(_, connection)| connection);
        let mut idle: Vec<_> = connections.filter(is_idle).map(|it| (it.moved_at, it.id)).collect();
        idle.sort_unstable();
        idle.iter().take(idle.len().div_ceil(8)).for_each(|&(_, id)| self.shed_one(id, "descriptors are short"));
        if idle.is_empty() {
            self.sweep_at = self.sweep_at.min(self.now + IDLE_AFTER);
        } else {
            self.state.mailboxes.iter().for_each(|mailbox| mailbox.post(Letter::DescriptorsFreed));
        }
    }

    fn read(&mut self, letter: Letter) {
        match letter {
            Letter::Accepted(socket) => {
                // A job that has only knocked may have hung up already.
                let has_hung_up = |kind| {
                    matches!(
                        kind,
                        io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset | io::ErrorKind::NotConnected
                    )
                };
                if let Err(error) = self.adopt(socket)
                    && !has_hung_up(error.kind())
                {
                    tracing::warn!(%error, "could not take a connection");
                }
            }
            Letter::OutOfDescriptors => self.free_descriptors(),
            Letter::DescriptorsFreed => self.accept(),
            Letter::Fencing(job) => {
                let of_job = self.connections.iter_mut().filter(|(_, connection)| connection.job() == Some(job));
                of_job.for_each(|(_, connection)| connection.finish_write(&self.buffers));
            }
            Letter::Answer(id, answer) => {
                if let Some(connection) = find(&mut self.connections, id) {
                    connection.answer(answer, &self.state, &self.buffers);
                    self.schedule_output(id);
                }
            }
        }
    }

    fn adopt(&mut self, socket: TcpStream) -> io::Result<()> {
        self.serial += 1;
        let id = ConnectionId { slot: self.connections.vacant_key(), serial: self.serial };
        socket.set_nonblocking(true)?;
        watch(&self.epoll, &socket, id.slot as u64)?;
        self.connections.insert(Connection::new(id, socket, &self.state, &self.buffers)?);
        self.state.tallies[self.index].opened_connections.add(1);
        self.schedule_output(id);

        self.newest.push_back(id);
        if self.newest.len() > MAX_STRANGERS.div_ceil(self.state.mailboxes.len())
            && let Some(oldest) = self.newest.pop_front()
            && find(&mut self.connections, oldest).is_some_and(|connection| connection.job().is_none())
        {
            self.reject(oldest, &"too many strangers");
        }
        Ok(())
    }

    fn enqueue(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.connections, id).filter(|connection| !connection.is_queued) {
            connection.is_queued = true;
            self.scheduler.push(connection.queue(), id);
        }
    }

    /// When the limited link has room again for this class's bytes, if it has none now.
    fn closed_until(state: &State, class: Class, now: Instant) -> Option<Instant> {
        // Writes come in, and those that are relayed go out too.
        state.inbound.closed_until(now).filter(|_| class == Class::WriteBack).max(state.outbound.closed_until(now))
    }

    /// False if no connection could use a turn.
    fn give_turn(&mut self) -> bool {
        let started_at = self.now;
        let is_open = |class| Self::closed_until(&self.state, class, started_at).is_none();
        let resumed = if is_open(Class::WriteBack) { self.intake.resume() } else { None };
        let popped = || self.scheduler.pop(is_open).map(|(id, queue)| (id, Some(queue)));
        let Some((id, queue)) = resumed.map(|id| (id, None)).or_else(popped) else { return false };
        let Some(connection) = find(&mut self.connections, id) else { return true };
        // One that is resumed may be in the scheduler as well.
        connection.is_queued &= resumed.is_some();
        let write_room = match connection.writer() {
            Some(_) if resumed.is_some() => WriteRoom::ForOne,
            Some(writer) if !self.intake.is_open_to(writer) => WriteRoom::Lacking,
            _ => WriteRoom::Plenty,
        };
        self.credits.handle_time(started_at - self.started_at);
        let queue = queue.unwrap_or(connection.queue());
        let is_lone_writer =
            matches!(connection.queue(), Queue::Data(job, Class::WriteBack) if self.credits.is_alone(job));
        let has_buffers = self.buffers.held_bytes() < self.buffers.limits.write_bytes / 4;
        let bulk_bytes = self.tempo.bulk_turn_bytes(started_at).filter(|_| is_lone_writer && has_buffers);
        let mut work_bytes = bulk_bytes.unwrap_or_else(|| self.tempo.turn_bytes(queue));
        if self.buffers.are_short() && !connection.is_for_writes() {
            work_bytes = work_bytes.min(SHORT_REPLY_BYTES);
        }
        let mut turn = Turn {
            state: &self.state,
            worker: self.index,
            buffers: &self.buffers,
            credits: &mut self.credits,
            packer: &mut self.packer,
            uptime: started_at - self.started_at,
            started_at,
            work_bytes,
            is_bulk: bulk_bytes.is_some(),
            tempo: &mut self.tempo,
            write_room,
            received_bytes: 0,
            relayed_bytes: 0,
        };
        let had_relay = connection.relay().is_some();
        let mut result = connection.take_turn(&mut turn);
        if let Some(relay) = connection.relay().filter(|_| !had_relay) {
            result = watch(&self.epoll, &relay.socket, id.slot as u64 | RELAY).and(result);
        }
        let Turn { received_bytes, relayed_bytes, write_room, .. } = turn;
        self.now = Instant::now();
        self.count_busy(started_at);
        let Some(connection) = find(&mut self.connections, id) else { return true };
        if received_bytes > 0 {
            connection.handle_received(received_bytes, &self.state, self.now);
        }
        if relayed_bytes > 0 {
            connection.moved_at = self.now;
        }
        connection.crossed_at = connection.crossed_at.max(self.state.outbound.carry(relayed_bytes, self.now));
        let has_written = received_bytes > 0 && connection.is_for_writes();
        // Whoever writes in bulk has more in flight, and is not waiting for this.
        if !(has_written && received_bytes >= BATCH_BYTES / 2) {
            self.polling.handle_turn(connection.queue(), self.now, preemptions);
        }
        self.has_written |= has_written;
        if let Some(writer) = connection.writer() {
            self.intake.set_held(writer, if connection.inbox.is_large() { connection.inbox.held_bytes() } else { 0 });
            if write_room == WriteRoom::Wanted {
                self.intake.postpone(writer, self.now);
            }
        }
        match result {
            Ok(true) => self.enqueue(id),
            Ok(false) => {}
            Err(error) if error.kind() == io::ErrorKind::InvalidData => self.reject(id, &error),
            Err(_) => self.close(id),
        }
        self.schedule_output(id);
        self.send_due();
        self.shed();
        true
    }

    /// Sees to it that postponed writes get room in the end, and that their jobs wait for that.
    fn review_intake(&mut self) {
        self.review_intake_at = self.now + INTAKE_PERIOD;
        // While the writes that hold the buffers move, so do those behind them.
        if std::mem::take(&mut self.has_written)
            && let Some(since) = self.intake.postponed_since()
        {
            self.state.slowest.note(since, self.now);
        }
        let stalled_since = |id: ConnectionId| {
            let holder = &self.connections[id.slot];
            holder.is_stalled(self.now).then_some(holder.moved_at)
        };
        if let Some(id) = self.intake.in_the_way(stalled_since) {
            self.shed_one(id, "its write has stalled like most others, and buffers are short");
            self.review_intake_at = self.now;
        }
    }

    /// Sets the time at which a connection's new output leaves.
    fn schedule_output(&mut self, id: ConnectionId) {
        let Some(connection) = find(&mut self.connections, id) else { return };
        if let Some(due) = connection.schedule_output(&self.state, self.now)
            && !connection.has_only_a_scrap(self.tempo.turn_bytes(connection.queue()))
        {
            self.departures.push(Reverse((due, id)));
        }
    }

    fn send_due(&mut self) {
        while let Some(&Reverse((due, id))) = self.departures.peek()
            && due <= self.now
        {
            self.departures.pop();
            self.send(id);
        }
    }

    fn send(&mut self, id: ConnectionId) {
        let Some(connection) = find(&mut self.connections, id) else { return };
        let was_held_up = connection.is_held_up;
        match connection.outbox.send(&mut connection.socket, self.now) {
            Ok(false) => {}
            Ok(true) if !connection.is_finished() => {
                let started_at = std::mem::replace(&mut self.now, Instant::now());
                connection.moved_at = self.now;
                self.watched.get_or_insert((id, self.now));
                self.count_busy(started_at);
                if was_held_up {
                    self.enqueue(id);
                }
            }
            Ok(true) | Err(_) => self.close(id),
        }
    }

    fn count_busy(&self, since: Instant) {
        let busy_ns = u64::try_from((self.now - since).as_nanos()).unwrap_or(u64::MAX);
        self.state.tallies[self.index].busy_ns.add(busy_ns);
    }

    /// Uses a moment without work, and returns how long the worker may sleep.
    fn idle(&mut self) -> Duration {
        let waiting = Class::ALL.into_iter().filter(|&class| {
            self.scheduler.is_waiting(class) || (class == Class::WriteBack && self.intake.can_resume())
        });
        let openings = waiting.map(|class| Self::closed_until(&self.state, class, self.now).unwrap_or(self.now));
        let departure = self.departures.peek().map(|Reverse((due, _))| *due);
        let review = self.intake.has_postponed().then_some(self.review_intake_at);
        let sleep = openings
            .chain(departure)
            .chain(review)
            .fold(self.sweep_at, Instant::min)
            .saturating_duration_since(self.now);
        if sleep.is_zero() || sleep < SHORTEST_SLEEP.min(self.tempo.poll_after_request) {
            // Only an injected latency or a limited link makes such waits. Another lender on this core may have real work. But to
            // yield for each reply's latency would double the switches, and hold the reply for that lender's whole turn.
            let is_for_one_reply = sleep <= 2 * self.state.config.latency;
            return if is_for_one_reply || self.polling.pass_a_moment(self.now) { Duration::ZERO } else { sleep };
        }
        if self.state.pool.scrub_one() {
            return Duration::ZERO;
        }
        if self.polling.pause(self.now) { Duration::ZERO } else { sleep }
    }

    fn holders(&self) -> impl Iterator<Item = &Connection> {
        self.connections.iter().map(|(_, connection)| connection).filter(|connection| connection.holds_buffers())
    }

    /// Keeps the buffers bounded. A client that is cut off only has to connect again and repeat its requests.
    fn shed(&mut self) {
        while self.buffers.held_bytes() > self.buffers.limits.held_bytes {
            // A session goes last: it holds little, and its job would come to suspect this lender.
            let is_session = |it: &Connection| it.queue() == Queue::Control && it.job().is_some();
            // A write is dearer to repeat than a read. The intake bounds the large ones, but not thousands of small ones.
            let writers = self.holders().filter(|it| it.is_for_writes());
            let writes_bytes: usize = writers.map(|it| it.inbox.held_bytes() + it.outbox.unsent_bytes()).sum();
            let spares_writes = writes_bytes <= self.buffers.limits.held_bytes / 8 * 7;
            let is_spared = |it: &Connection| spares_writes && it.is_for_writes();
            let stalled = self.holders().min_by_key(|it| (is_session(it), is_spared(it), it.is_queued, it.moved_at));
            let Some(stalled) = stalled else { return };
            self.shed_one(stalled.id, "it has stood still the longest, and buffers are short");
        }
    }

    fn sweep(&mut self) {
        self.sweep_at = self.now + SWEEP_PERIOD;
        self.scheduler.prune();
        self.accept();
        self.sweeps += 1;
        let has_vanished = |connection: &Connection| {
            (connection.id.slot + self.sweeps).is_multiple_of(SWEEPS_PER_SILENCE_CHECK)
                && tcp::silence(&connection.socket).is_ok_and(|silence| silence >= MAX_SILENCE)
        };
        let expired = self.connections.iter().filter(|(_, it)| it.has_overstayed(self.now) || has_vanished(it));
        for id in expired.map(|(_, connection)| connection.id).collect::<Vec<_>>() {
            self.close(id);
        }
    }

    fn shed_one(&mut self, id: ConnectionId, reason: &str) {
        self.state.ledger.read().shed_connections.fetch_add(1, Ordering::Relaxed);
        self.reject(id, &reason);
    }

    fn reject(&mut self, id: ConnectionId, reason: &dyn std::fmt::Display) {
        if let Some(connection) = find(&mut self.connections, id) {
            tracing::debug!(peer = ?connection.socket.peer(), %reason, "closing a connection");
            self.state.tallies[self.index].rejected_connections.add(1);
            self.close(id);
        }
    }

    fn close(&mut self, id: ConnectionId) {
        if let Some(connection) = find(&mut self.connections, id) {
            if let Some(writer) = connection.writer() {
                self.intake.forget(writer);
            }
            self.connections.remove(id.slot).close(&self.state, &self.buffers);
            self.state.tallies[self.index].closed_connections.add(1);
        }
    }
}

fn watch(epoll: &OwnedFd, socket: impl AsFd, token: u64) -> io::Result<()> {
    let flags = EventFlags::IN | EventFlags::OUT | EventFlags::RDHUP | EventFlags::ET;
    Ok(epoll::add(epoll, socket, EventData::new_u64(token), flags)?)
}

fn find(connections: &mut Slab<Connection>, id: ConnectionId) -> Option<&mut Connection> {
    connections.get_mut(id.slot).filter(|connection| connection.id == id)
}
