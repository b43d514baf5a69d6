//! One accepted connection: its handshake, and then the role that the handshake gave it.

use std::io;
use std::net::TcpStream;
use std::rc::Rc;
use std::time::{Duration, Instant};

use farside_transport::Stream;
use farside_wire::control::{self, Answer, Command, MAX_MESSAGE_BYTES, Outcome, PIECE_BYTES};
use farside_wire::data::Pattern;
use farside_wire::handshake::{Challenge, Hello, Role, Verdict, Welcome};
use farside_wire::{Class, FrameError, JobId, Member};
use zerocopy::{FromBytes, IntoBytes};

use crate::caretaker::Stock;
use crate::emulation::job_link::{Direction, JobLink};
use crate::ledger::Step;
use crate::mailbox::{ConnectionId, Letter};
use crate::repair::gossip::Word;
use crate::serve::buffers::Buffers;
use crate::serve::inbox::Inbox;
use crate::serve::intake::Writer;
use crate::serve::outbox::Outbox;
use crate::serve::relay::Relay;
use crate::serve::scheduler::Queue;
use crate::serve::service::{SHORT_BATCH_BYTES, Service, Turn, WriteRoom};
use crate::state::{State, Tally};
use crate::{repair::pull, repair::reach, repair::rounds};

/// How long a connection that belongs to no job may stay; or be idle, if it is a caretaker's.
const VISIT_LIMIT: Duration = Duration::from_secs(30);
/// A connection that has had nothing to do for this long is not moving.
pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(1);
/// The same for a relay whose tail takes no more. That may have postponed the write, and if it is lost, the job hangs up sooner.
const RELAY_STALLED_AFTER: Duration = Duration::from_secs(10);
/// A command takes about as long as copying this many bytes.
const COMMAND_WORK_BYTES: usize = 4 << 10;
/// Of [gossip](crate::repair::gossip).
const MAX_LENDERS: usize = 4096;
const SCRAP_BYTES: usize = 4 << 10;
const COMMAND_BATCH_BYTES: usize = 4 << 10;

enum Phase {
    Greeting(Challenge),
    Control {
        job: JobId,
        session: u64,
    },
    Data(Service),
    /// Another lender's repair requests, with the lenders that it has named so far.
    RepairRequests(Vec<Member>),
    /// All has been said. The connection closes when that is sent.
    Leaving,
}

pub(crate) struct Connection {
    pub id: ConnectionId,
    pub socket: Stream,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// It is waiting in the scheduler.
    pub is_queued: bool,
    /// Its last turn has ended because its replies must leave first.
    pub is_held_up: bool,
    /// When bytes last came or went.
    pub moved_at: Instant,
    /// When all that it has received will have crossed a limited link. No later reply may leave before that.
    pub crossed_at: Instant,
    /// The limited link of the job at its other end.
    job_link: Option<JobLink>,
    opened_at: Instant,
    /// Its part of [`Tally::arriving_bytes`].
    arriving_bytes: u64,
    /// Its next command is a fence that has had to wait, and the workers have been told.
    is_fencing: bool,
    phase: Phase,
}

impl Connection {
    pub fn new(id: ConnectionId, socket: TcpStream, state: &State, buffers: &Rc<Buffers>) -> io::Result<Self> {
        let now = Instant::now();
        let challenge = Challenge::new(state.id, state.config.tls)?;
        let (inbox, mut outbox) = (Inbox::new(now), Outbox::new(state.config.latency));
        let mut socket = Stream::new(socket);
        if state.config.tls {
            socket.demand_tls(&challenge, &state.config.secret)?;
        } else {
            outbox.push(buffers.copy(challenge.as_bytes()));
        }
        let phase = Phase::Greeting(challenge);
        Ok(Self {
            id,
            socket,
            inbox,
            outbox,
            is_queued: false,
            is_held_up: false,
            moved_at: now,
            crossed_at: now,
            job_link: None,
            opened_at: now,
            arriving_bytes: 0,
            is_fencing: false,
            phase,
        })
    }

    pub fn job(&self) -> Option<JobId> {
        match &self.phase {
            Phase::Control { job, .. } | Phase::Data(Service { job, .. }) => Some(*job),
            Phase::Greeting(_) | Phase::RepairRequests(_) | Phase::Leaving => None,
        }
    }

    pub fn queue(&self) -> Queue {
        match &self.phase {
            Phase::Data(service) => service.queue,
            _ => Queue::Control,
        }
    }

    pub fn relay(&mut self) -> Option<&mut Relay> {
        match &mut self.phase {
            Phase::Data(service) => service.relay.as_deref_mut(),
            _ => None,
        }
    }

    pub fn is_relay(&self) -> bool {
        matches!(&self.phase, Phase::Data(service) if service.relay.is_some())
    }

    pub fn holds_buffers(&self) -> bool {
        !self.inbox.bytes().is_empty() || !self.outbox.is_empty()
    }

    /// Whether it is waiting for a turn, or for its relay's tail, and not for its client.
    fn waits_for_lenders(&self) -> bool {
        let is_behind = |relay: &Relay| !relay.releases(self.inbox.bytes().len());
        self.is_queued || matches!(&self.phase, Phase::Data(service) if service.relay.as_deref().is_some_and(is_behind))
    }

    pub fn is_for_writes(&self) -> bool {
        matches!(self.queue(), Queue::Data(_, Class::WriteBack))
    }

    /// `None` unless it is for writes.
    pub fn writer(&self) -> Option<Writer> {
        let Queue::Data(job, Class::WriteBack) = self.queue() else { return None };
        Some(Writer { id: self.id, job, is_relay: self.is_relay() })
    }

    /// Whether it holds a buffer for a large write.
    pub fn is_receiving_a_write(&self) -> bool {
        self.is_for_writes() && self.inbox.is_large()
    }

    /// Whether it has stood still for so long that it may be closed for its buffers.
    pub fn is_stalled(&self, now: Instant) -> bool {
        let patience = if self.waits_for_lenders() { RELAY_STALLED_AFTER } else { STALLED_AFTER };
        !self.is_queued && now > self.moved_at + patience
    }

    /// Whether its output is a scrap of a reply that its next turn will add to, and so is not worth a system call.
    ///
    /// A gather's turn makes only an eighth as much reply as a range's, if its elements have four bytes, and nobody can use a part
    /// of it. So its scraps add up to half of what a range would send in a turn of `turn_bytes`.
    pub fn has_only_a_scrap(&self, turn_bytes: usize) -> bool {
        let Phase::Data(service) = &self.phase else { return false };
        let scrap_bytes = match service.partial_reply() {
            Some((Pattern::Range, read_bytes)) => read_bytes.min(SCRAP_BYTES),
            Some((Pattern::Elements, read_bytes)) => read_bytes.min(turn_bytes / 2),
            Some((Pattern::Rows, _)) | None => 0,
        };
        self.is_queued && self.outbox.unsent_bytes() <= scrap_bytes
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Leaving) && self.outbox.is_empty()
    }

    /// Whether it has had `patience` to prove the secret, and has not.
    pub fn is_stranger_after(&self, now: Instant, patience: Duration) -> bool {
        matches!(self.phase, Phase::Greeting(_)) && now > self.opened_at + patience
    }

    pub fn has_overstayed(&self, now: Instant) -> bool {
        let since = if matches!(self.phase, Phase::RepairRequests(_)) { self.moved_at } else { self.opened_at };
        self.job().is_none() && now > since + VISIT_LIMIT
    }

    /// Works until the turn is spent. False if the connection has to wait for its socket before it can do more.
    pub fn take_turn(&mut self, turn: &mut Turn<'_>) -> io::Result<bool> {
        let result = self.work(turn);
        // The rest of a write that has hardly begun may be postponed at the lender that relays it. It must take no room meanwhile.
        let has_hardly_begun = self.inbox.bytes().len() <= 2 * SHORT_BATCH_BYTES && !self.inbox.is_readable();
        if turn.write_room != WriteRoom::Plenty && self.is_receiving_a_write() && has_hardly_begun {
            self.inbox.shrink(turn.buffers);
        }
        // On a full link many writes arrive side by side for seconds. Without them the lender would seem to move nothing meanwhile.
        self.count_arriving(if self.is_for_writes() { self.inbox.bytes().len() as u64 } else { 0 }, turn.tally());
        result
    }

    fn count_arriving(&mut self, bytes: u64, tally: &Tally) {
        if bytes != self.arriving_bytes {
            tally.arriving_bytes.add(bytes.wrapping_sub(std::mem::replace(&mut self.arriving_bytes, bytes)));
        }
    }

    fn work(&mut self, turn: &mut Turn<'_>) -> io::Result<bool> {
        while turn.work_bytes > 0 {
            let is_applying = matches!(&self.phase, Phase::Data(service) if service.is_applying());
            self.is_held_up = self.outbox.is_full() || (self.outbox.is_blocked() && turn.buffers.are_short());
            if self.is_held_up && !is_applying {
                return Ok(false);
            }
            let has_worked = match &mut self.phase {
                Phase::Data(service) => service.step(&mut self.socket, &mut self.inbox, &mut self.outbox, turn)?,
                &mut Phase::Greeting(challenge) => self.greet(&challenge, turn)?,
                &mut Phase::Control { job, session } => self.obey(job, session, turn)?,
                Phase::RepairRequests(_) => self.run_repair_request(turn)?,
                Phase::Leaving => false,
            };
            if !has_worked {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Counts bytes that have come in against the limited links on their way.
    pub fn handle_received(&mut self, bytes: usize, state: &State, now: Instant) {
        let left_job_at = self.job_link.map_or(now, |link| link.carry(Direction::FromJob, bytes, now));
        (self.moved_at, self.crossed_at) = (now, state.inbound.carry(bytes, now).max(left_job_at));
    }

    /// Sets the time at which new output leaves: when it would have reached the other end. `None` if there is none.
    pub fn schedule_output(&mut self, state: &State, now: Instant) -> Option<Instant> {
        self.outbox.schedule(|bytes| {
            let reached_job_at = self.job_link.map_or(now, |link| link.carry(Direction::ToJob, bytes, now));
            state.outbound.carry(bytes, now).max(reached_job_at).max(self.crossed_at) + state.config.latency
        })
    }

    pub fn answer(&mut self, answer: Answer, state: &State, buffers: &Rc<Buffers>) {
        let counts = state.tallies.iter().flat_map(|tally| [tally.written_bytes.get(), tally.arriving_bytes.get()]);
        let written_bytes = counts.fold(0, u64::wrapping_add);
        let answer = Answer { written_bytes, slowest_request: state.slowest.get(Instant::now()), ..answer };
        self.outbox.push(buffers.copy(&control::encode(&answer)));
    }

    pub fn finish_write(&mut self, buffers: &Rc<Buffers>) {
        if let Phase::Data(service) = &mut self.phase {
            service.finish_write(&self.inbox, buffers);
        }
    }

    /// A write that was begun is completed first.
    pub fn close(mut self, state: &State, buffers: &Rc<Buffers>) {
        self.finish_write(buffers);
        self.count_arriving(0, &state.tallies[0]);
        if let Some(job) = self.job().map(JobId::job) {
            let mut connected = state.connected.lock();
            let count = connected.get_mut(&job).expect("counted at its handshake");
            *count -= 1;
            if *count == 0 {
                connected.remove(&job);
            }
        }
    }

    fn greet(&mut self, challenge: &Challenge, turn: &mut Turn<'_>) -> io::Result<bool> {
        const HELLO_BYTES: usize = size_of::<Hello>();
        let Ok((hello, _)) = Hello::read_from_prefix(self.inbox.bytes()) else {
            return Ok(self.inbox.fill(&mut self.socket, turn.buffers, HELLO_BYTES, 0, usize::MAX)? > 0);
        };
        self.inbox.consume(HELLO_BYTES);
        let (state, secret) = (turn.state, &turn.state.config.secret);
        let Ok(role) = challenge.check(secret, &hello) else {
            turn.tally().rejected_connections.add(1);
            self.outbox.push(turn.buffers.copy(Welcome::REJECTED.as_bytes()));
            self.phase = Phase::Leaving;
            return Ok(false);
        };
        let (verdict, phase) = match role {
            Role::Data(job, class) => {
                (Verdict::Accepted, Phase::Data(Service::new(job, Queue::Data(job, class), None)))
            }
            Role::Relayed(job) => {
                (Verdict::Accepted, Phase::Data(Service::new(job, Queue::Data(job, Class::WriteBack), None)))
            }
            Role::Pull(job) => (Verdict::Accepted, Phase::Data(Service::new(job, Queue::Pull(job), None))),
            Role::Relay(job, tail, address) => {
                let relay = Relay::connect(job, tail, address)?;
                (Verdict::Accepted, Phase::Data(Service::new(job, Queue::Data(job, Class::WriteBack), Some(relay))))
            }
            Role::Control(job, session) if state.ledger.write().open_session(job, session) => {
                (Verdict::Accepted, Phase::Control { job, session })
            }
            Role::Control(..) => (Verdict::Reclaimed, Phase::Leaving),
            Role::Caretaker => (Verdict::Accepted, Phase::RepairRequests(Vec::new())),
            Role::Observer | Role::Misdirected => (Verdict::Accepted, Phase::Leaving),
        };
        self.phase = phase;
        if let Role::Data(job, _) | Role::Relay(job, ..) = role {
            self.job_link = state.job_links.as_ref().map(|links| links.link_of(job));
        }
        self.outbox.push(turn.buffers.copy(challenge.welcome(secret, &hello, verdict).as_bytes()));
        if role == Role::Observer {
            self.outbox.push(turn.buffers.copy(&control::encode(&state.report())));
        }
        if let Some(job) = self.job() {
            *state.connected.lock().entry(job.job()).or_default() += 1;
        }
        // What follows belongs in the queue of its own class.
        turn.work_bytes = 0;
        Ok(true)
    }

    /// False if nothing more has arrived.
    fn receive_messages(&mut self, turn: &Turn<'_>) -> io::Result<bool> {
        let is_large = self.inbox.bytes().len() > COMMAND_BATCH_BYTES / 2;
        let frame_bytes = COMMAND_BATCH_BYTES / 2 + if is_large { MAX_MESSAGE_BYTES } else { self.inbox.bytes().len() };
        Ok(self.inbox.fill(&mut self.socket, turn.buffers, frame_bytes, COMMAND_BATCH_BYTES, usize::MAX)? > 0)
    }

    fn run_repair_request(&mut self, turn: &mut Turn<'_>) -> io::Result<bool> {
        let Some((word, frame_bytes)) = control::decode(self.inbox.bytes(), MAX_MESSAGE_BYTES)? else {
            return self.receive_messages(turn);
        };
        let answer = match word {
            Word::RepairRequest(repair_request) => control::encode(&rounds::run_here(turn.state, repair_request)),
            Word::Orders(orders) => {
                *turn.state.heard_orders.lock() = Some(orders);
                control::encode(&None::<Stock>)
            }
            Word::Lenders(some, is_last) => {
                if let Phase::RepairRequests(lenders) = &mut self.phase {
                    lenders.extend(some);
                    lenders.truncate(MAX_LENDERS);
                    if is_last {
                        *turn.state.gossip.lock() = std::mem::take(lenders);
                    }
                }
                control::encode(&None::<Stock>)
            }
            Word::Probe(padding) => control::encode(&padding),
            Word::Question(question) => {
                control::encode(&turn.state.book.lock().answer(question, std::time::Instant::now()))
            }
        };
        self.outbox.push(turn.buffers.copy(&answer));
        self.inbox.consume(frame_bytes);
        turn.spend(COMMAND_WORK_BYTES + answer.len());
        Ok(true)
    }

    fn obey(&mut self, job: JobId, session: u64, turn: &mut Turn<'_>) -> io::Result<bool> {
        let Some((command, frame_bytes)) = control::decode::<Command>(self.inbox.bytes(), MAX_MESSAGE_BYTES)? else {
            return self.receive_messages(turn);
        };
        let state = turn.state;
        let probed = if let Command::Reach(lender, address) = command { Some((lender, address)) } else { None };
        let step = state.ledger.write().handle_command(job, session, command, |bytes| state.allocate(bytes));
        match step {
            Step::Answer(mut answer) => {
                if answer.outcome == Outcome::Members(Vec::new()) {
                    answer.outcome = Outcome::Gossip(state.gossip.lock().clone());
                }
                self.answer(answer, state, turn.buffers);
                if let Some((lender, address)) = probed {
                    reach::start(state, turn.worker, self.id, job, lender, address);
                }
            }
            Step::Pull(order, copy) => {
                let answer = state.ledger.read().announce_pull(job, &order);
                self.answer(answer, state, turn.buffers);
                pull::start(state, turn.worker, Some(self.id), job, order, copy);
            }
            Step::Fetch(place, copy) => {
                let piece = pull::fetch(&copy, place).ok_or(FrameError::Malformed)?;
                state.ledger.read().count_served(PIECE_BYTES as u64);
                let answer = state.ledger.read().answer(job, Outcome::Fetched(place, piece));
                self.answer(answer, state, turn.buffers);
                turn.spend(PIECE_BYTES);
            }
            Step::Deliver(place, piece, copy) => {
                if !pull::deliver(&copy, place, &piece) {
                    return Err(FrameError::Malformed.into());
                }
                let answer = state.ledger.write().finish_piece(job, place, &copy);
                self.answer(answer, state, turn.buffers);
                turn.tally().written_bytes.add(PIECE_BYTES as u64);
                turn.spend(PIECE_BYTES);
            }
            Step::Close => return Err(io::ErrorKind::ConnectionAborted.into()),
            Step::Retry => {
                // In their own turns those writes could take many seconds on a crowded link. This session would be
                // silent for that long, and its job would take the lender for dead.
                if !std::mem::replace(&mut self.is_fencing, true) {
                    state.mailboxes.iter().for_each(|mailbox| mailbox.post(Letter::Fencing(job)));
                }
                turn.work_bytes = 0;
                return Ok(true);
            }
        }
        self.is_fencing = false;
        self.inbox.consume(frame_bytes);
        turn.spend(COMMAND_WORK_BYTES);
        Ok(true)
    }
}
