//! A lender's machine: the shipped ledger and credits, with writes and pulls that take their time.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use farside_lender::credits::{Credits, Mark};
use farside_lender::ledger::{Ledger, Replica, Step, WritePermit};
use farside_wire::control::{Answer, Outcome, PIECE_BYTES, Piece, Place, Pull};
use farside_wire::data::{Reply, Status};
use farside_wire::handshake::Role;
use farside_wire::{Class, LenderId, Member, SlabId};

use super::model::{CELLS, Cells, Frame, Value};
use super::network::{JOB, Network, ToJob, ToLender};
use crate::protocol::Loss;

pub type Memory = Cell<Cells>;

const CELLS_IN_FLIGHT: usize = 2;

/// The byte that stands for a cell. The cells begin pieces, from the first to the last.
fn byte_of(cell: usize, copy: &Replica<Memory>) -> Range<usize> {
    let last_piece = usize::try_from(copy.bytes()).unwrap() / PIECE_BYTES - 1;
    let start = last_piece * cell / (CELLS - 1) * PIECE_BYTES;
    start..start + 1
}

fn cell_at(place: Place, copy: &Replica<Memory>) -> Option<&Cell<Value>> {
    let cell = (0..CELLS).find(|&cell| byte_of(cell, copy).start == place.range().start)?;
    Some(&copy.memory().as_array_of_cells()[cell])
}

fn fetch(place: Place, copy: &Replica<Memory>) -> Piece {
    let mut piece = Piece::default();
    piece.0[..Value::BYTES].copy_from_slice(&cell_at(place, copy).map(Cell::get).unwrap_or_default().to_bytes());
    piece
}

fn deliver(place: Place, piece: &Piece, copy: &Replica<Memory>, network: &mut Network) {
    let mut is_stored = false;
    assert!(copy.fill().has(0..place.range().start), "a piece came out of turn");
    copy.land(place.epoch, place.range(), |run| is_stored |= run.start == 0);
    match cell_at(place, copy) {
        Some(cell) if is_stored => cell.set(Value::from_bytes(&*piece.0)),
        Some(cell) if cell.get() != Value::from_bytes(&*piece.0) => network.count("carried piece kept a newer cell"),
        _ => {}
    }
    if !place.ahead(1).is_within(copy.bytes()) {
        network.count("copy carried");
    }
}

struct Relay {
    connection: u64,
    tail: LenderId,
    is_open: bool,
    /// This lender's replies, until the tail's have come.
    own: VecDeque<Reply>,
}

struct Accepted {
    role: Role,
    relay: Option<Relay>,
    mark: Mark,
    /// A write that was admitted, and is not yet applied.
    applying: Option<(WritePermit<Memory>, Frame)>,
    /// Its worker may be kept from running until then, while the lender's other workers go on.
    applied_at: Duration,
}

struct Pulling {
    /// The job's session, unless a caretaker has ordered it.
    connection: Option<u64>,
    order: Pull,
    copy: Arc<Replica<Memory>>,
    next_cell: usize,
    /// The cells before that one which are still on their way, as they were read, and when each arrives.
    coming: VecDeque<(Duration, Value)>,
    heard_at: Duration,
}

impl Pulling {
    fn advance(&mut self, original: &Cells, pull_time: Duration, network: &mut Network) {
        self.heard_at = network.now;
        if self.next_cell < CELLS && self.coming.len() < CELLS_IN_FLIGHT {
            let delay = if pull_time.is_zero() { pull_time } else { pull_time.mul_f64(network.rng.f64()) };
            self.coming.push_back((network.now + delay, original[self.next_cell]));
            self.next_cell += 1;
        }
        if let Some((_, value)) = self.coming.pop_front_if(|(due, _)| *due <= network.now) {
            let index = self.next_cell - self.coming.len() - 1;
            let cell = &self.copy.memory().as_array_of_cells()[index];
            self.copy.land(self.order.epoch, byte_of(index, &self.copy), |_| cell.set(value));
            if cell.get() != value && self.copy.awaits(&self.order) {
                network.count("pull kept a newer cell");
            }
        }
    }
}

/// One run of a lender. Its books outlive it, so that what it acknowledged can still be checked.
pub struct Lender {
    pub member: Member,
    pub machine: usize,
    pub ledger: Ledger<Memory>,
    pub is_alive: bool,
    pub paused_until: Duration,
    /// What each write takes. If it is zero, a few take seconds.
    pub write_time: Duration,
    /// The longest that a cell which it pulls is on its way.
    pub pull_time: Duration,
    /// The tokens of the writes that it has applied.
    pub applied: BTreeSet<u64>,
    credits: Credits,
    accepted: BTreeMap<u64, Accepted>,
    pulls: Vec<Pulling>,
}

impl Lender {
    pub fn new(member: Member, machine: usize) -> Self {
        let (paused_until, write_time, pull_time, applied, credits, accepted, pulls) = Default::default();
        let ledger = Ledger::new(member.capacity_bytes);
        Self {
            member,
            machine,
            ledger,
            is_alive: true,
            paused_until,
            write_time,
            pull_time,
            applied,
            credits,
            accepted,
            pulls,
        }
    }

    /// Takes up the books of an earlier time. The pulls that have begun since are forgotten.
    pub fn go_back_to(&mut self, ledger: Ledger<Memory>) {
        self.ledger = ledger;
        self.pulls.clear();
    }

    pub fn cells(&self, slab: SlabId) -> Option<Cells> {
        let mut copies = self.ledger.complete_copies();
        copies.find(|&(job, id, _)| (job, id) == (JOB, slab)).map(|(_, _, copy)| copy.memory().get())
    }

    pub fn serves_data_on(&self, connection: u64) -> bool {
        self.accepted.get(&connection).is_some_and(|accepted| !matches!(accepted.role, Role::Control(..)))
    }

    pub fn is_applying(&self, connection: u64) -> bool {
        self.is_alive && self.accepted.get(&connection).is_some_and(|accepted| accepted.applying.is_some())
    }

    /// Serves what has arrived on a connection.
    pub fn serve(&mut self, id: u64, network: &mut Network) {
        self.credits.handle_time(network.now);
        loop {
            if self.is_applying(id) && network.now < self.accepted[&id].applied_at {
                return;
            }
            if let Some((permit, frame)) = self.accepted.get_mut(&id).and_then(|accepted| accepted.applying.take()) {
                let (memory, writes) = (permit.replica().memory(), frame.writes.unwrap());
                if let Some(mut fill) = permit.fill() {
                    let written = (0..CELLS).filter(|&cell| writes[cell].is_some());
                    written.for_each(|cell| fill.note(byte_of(cell, permit.replica())));
                    network.count("write to a copy being filled");
                }
                self.applied.insert(frame.token);
                memory.update(|cells| std::array::from_fn(|cell| writes[cell].unwrap_or(cells[cell])));
                self.reply(id, &frame, Ok(Vec::new()), network);
            }
            if !self.hear_tail(id, network) || !network.is_up(id, |outage| outage.from_job) {
                return;
            }
            let connection = &network.connections[&id];
            let is_late = connection.is_abandoned;
            match (connection.to_lender.peek(network.now), self.accepted.get(&id).map(|accepted| accepted.role)) {
                (None, _) => return,
                (Some(&ToLender::Hello(role)), _) => {
                    if let Role::Control(job, session) = role
                        && connection.meant_for == Some(self.member.id)
                    {
                        assert!(self.ledger.open_session(job, session));
                    }
                    let mut relay = None;
                    if let Role::Relay(job, tail, address) = role {
                        let connection = network.connect(address, Role::Data(job, Class::WriteBack));
                        network.connections.get_mut(&connection).unwrap().relay_machine = Some(self.machine);
                        relay = Some(Relay { connection, tail, is_open: false, own: VecDeque::new() });
                    }
                    self.accepted.insert(
                        id,
                        Accepted { role, relay, mark: Mark::default(), applying: None, applied_at: network.now },
                    );
                    network.send_to_job(id, ToJob::Welcome(self.member.id));
                }
                (Some(ToLender::Command(command)), Some(Role::Control(job, session))) => {
                    match self.ledger.handle_command(job, session, command.clone(), |_| Some(Memory::default())) {
                        Step::Answer(answer) => {
                            // It says that it is saturated, so that slabs spread among the faults.
                            let is_saturated = !(network.is_saturation_fickle && network.one_in(3));
                            let slowest_request = Duration::from_nanos(is_saturated.into());
                            let answer = Answer { slowest_request, ..answer };
                            network.send_to_job(id, ToJob::Answer(answer));
                        }
                        Step::Pull(order, copy) => {
                            network.send_to_job(id, ToJob::Answer(self.ledger.announce_pull(job, &order)));
                            self.start_pull(Some(id), order, copy, network.now);
                        }
                        Step::Fetch(place, copy) => {
                            if cell_at(place, &copy).is_some() {
                                // So that writes overtake it.
                                let until = network.now + self.pull_time.mul_f64(network.rng.f64() / 2.0);
                                network.connections.get_mut(&id).unwrap().stalled_until = until;
                            }
                            let outcome = Outcome::Fetched(place, fetch(place, &copy));
                            network.send_to_job(id, ToJob::Answer(self.ledger.answer(job, outcome)));
                        }
                        Step::Deliver(place, piece, copy) => {
                            deliver(place, &piece, &copy, network);
                            network.send_to_job(id, ToJob::Answer(self.ledger.finish_piece(job, place, &copy)));
                        }
                        Step::Retry => return network.count("fence waited for a write"),
                        Step::Close => network.count("late command refused"),
                    }
                    assert!(self.ledger.used_bytes() <= self.member.capacity_bytes, "a lender is overcommitted");
                }
                (Some(ToLender::Request(_)), _) if network.now < network.outages[self.machine].damages_requests => {
                    network.cut(id, Loss::Broken);
                    self.forget(id, network);
                }
                (Some(&ToLender::Request(frame)), Some(Role::Data(..))) => self.begin(id, frame, is_late, network),
                (Some(&ToLender::Request(frame)), Some(Role::Relay(..))) => {
                    let relay = self.accepted[&id].relay.as_ref().unwrap();
                    network.send_to_lender(relay.connection, ToLender::Request(frame));
                    network.count("write relayed");
                    self.begin(id, frame, is_late, network);
                }
                // It was meant for an earlier lender on this machine.
                (Some(_), _) => network.cut(id, Loss::Broken),
            }
            network.connections.get_mut(&id).unwrap().to_lender.receive(network.now);
        }
    }

    pub fn start_pull(&mut self, connection: Option<u64>, order: Pull, copy: Arc<Replica<Memory>>, now: Duration) {
        self.pulls.push(Pulling { connection, order, copy, next_cell: 0, coming: VecDeque::new(), heard_at: now });
    }

    /// Closes what belongs to a connection that has ended.
    pub fn forget(&mut self, id: u64, network: &mut Network) {
        if let Some(relay) = self.accepted.remove(&id).and_then(|accepted| accepted.relay) {
            network.abandon(relay.connection);
        }
    }

    /// Takes what a relay's tail has said. False while requests cannot be passed on.
    fn hear_tail(&mut self, id: u64, network: &mut Network) -> bool {
        let Some(relay) = self.accepted.get_mut(&id).and_then(|accepted| accepted.relay.as_mut()) else { return true };
        while let Some(message) = network.receive_at_job(relay.connection) {
            match message {
                ToJob::Welcome(lender) if lender == relay.tail => relay.is_open = true,
                ToJob::Replies(tail, cells) => {
                    network.send_to_job(id, ToJob::Replies(vec![relay.own.pop_front().unwrap(), tail[0]], cells));
                }
                _ => {
                    network.cut(id, Loss::Broken);
                    self.forget(id, network);
                    return false;
                }
            }
        }
        // Its job has hung up, so a relay that would wait for ever is closed.
        let is_open = relay.is_open;
        if !is_open && network.connections[&id].is_abandoned && network.is_severed(relay.connection) {
            self.forget(id, network);
        }
        is_open
    }

    fn begin(&mut self, id: u64, frame: Frame, is_late: bool, network: &mut Network) {
        self.credits.handle_delay(Class::Demand, Duration::from_micros(network.rng.u64(..8000)));
        if frame.writes.is_none() {
            let read =
                |(_, slab, epoch, version)| Ok(self.ledger.admit_read(JOB, slab, epoch, version)?.memory().get());
            let cells: Result<Vec<_>, _> = frame.each().into_iter().map(read).collect();
            if frame.parts.is_some() {
                network.count(if cells.is_ok() { "bundle read" } else { "bundle refused" });
            }
            self.ledger.count_served(frame.bytes.into());
            return self.reply(id, &frame, cells, network);
        }
        match self.ledger.admit_write(JOB, frame.slab, frame.epoch, frame.version) {
            Ok(permit) => {
                let accepted = self.accepted.get_mut(&id).unwrap();
                accepted.applying = Some((permit, frame));
                accepted.applied_at = if self.write_time.is_zero() && network.one_in(300) {
                    network.later()
                } else {
                    network.now + self.write_time
                };
            }
            Err(status) => {
                network.count(if is_late { "late write refused" } else { "write refused" });
                if self.ledger.complete_copies().any(|(_, id, copy)| (id, copy.epoch()) == (frame.slab, frame.epoch)) {
                    network.count("write refused by a frozen copy");
                }
                self.reply(id, &frame, Err(status), network);
            }
        }
    }

    fn reply(&mut self, id: u64, frame: &Frame, result: Result<Vec<Cells>, Status>, network: &mut Network) {
        let credit_bytes = self.credits.grant(JOB, &mut self.accepted.get_mut(&id).unwrap().mark);
        let (status, delay_us) =
            (result.as_ref().err().copied().unwrap_or(Status::Done), self.credits.delay_us(Class::Demand));
        let reply = Reply { tag: frame.tag, status, credit_bytes, delay_us };
        match &mut self.accepted.get_mut(&id).unwrap().relay {
            Some(relay) => relay.own.push_back(reply),
            None => network.send_to_job(id, ToJob::Replies(vec![reply], result.unwrap_or_default())),
        }
    }
}

/// Lets each pull of lender `index` read one cell, if its source answers, and store those that have arrived.
pub fn pull(lenders: &mut [Lender], index: usize, network: &mut Network) {
    for mut pull in std::mem::take(&mut lenders[index].pulls) {
        let source = lenders.iter().find(|lender| lender.member.id == pull.order.source).unwrap();
        let apart_until =
            if pull.connection.is_some() { Network::apart_until } else { Network::caretakers_apart_until };
        let is_silent =
            network.now < apart_until(network, [source.machine, lenders[index].machine]).max(source.paused_until);
        let mut has_failed = !source.is_alive || network.now - pull.heard_at > pull.order.patience;
        if !has_failed && network.now - pull.heard_at > Duration::from_secs(30) {
            network.count("pull waited for half a minute");
        }
        if !has_failed && !is_silent {
            match source.ledger.admit_pull(JOB, pull.order.slab, pull.order.floor, pull.order.version) {
                Ok(original) => pull.advance(&original.memory().get(), lenders[index].pull_time, network),
                Err(_) => has_failed = true,
            }
        }
        if has_failed || (pull.next_cell == CELLS && pull.coming.is_empty()) {
            let answer = lenders[index].ledger.finish_pull(JOB, &pull.order, &pull.copy, !has_failed);
            network.count(if matches!(answer.outcome, Outcome::Pulled(..)) { "copy pulled" } else { "pull failed" });
            if let Some(connection) = pull.connection {
                network.send_to_job(connection, ToJob::Answer(answer));
            }
        } else {
            lenders[index].pulls.push(pull);
        }
    }
}
