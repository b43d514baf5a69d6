//! A lender's machine: the shipped ledger and credits, with writes and pulls that take their time.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use farside_lender::credits::{Credits, Mark};
use farside_lender::ledger::{Ledger, Replica, Step, WritePermit};
use farside_wire::control::{Outcome, Pull};
use farside_wire::data::{Reply, Status};
use farside_wire::handshake::Role;
use farside_wire::{Member, SlabId};

use super::model::{CELLS, Cells, Frame};
use super::network::{JOB, Network, ToJob, ToLender};
use crate::protocol::Loss;

pub type Memory = Cell<Cells>;

struct Accepted {
    role: Role,
    mark: Mark,
    /// A write that was admitted, and is not yet applied.
    applying: Option<(WritePermit<Memory>, Frame)>,
}

struct Pulling {
    connection: u64,
    order: Pull,
    copy: Arc<Replica<Memory>>,
    next_cell: usize,
    heard_at: Duration,
}

/// One run of a lender. Its books outlive it, so that what it acknowledged can still be checked.
pub struct Lender {
    pub member: Member,
    pub machine: usize,
    pub ledger: Ledger<Memory>,
    pub is_alive: bool,
    pub paused_until: Duration,
    credits: Credits,
    accepted: BTreeMap<u64, Accepted>,
    pulls: Vec<Pulling>,
}

impl Lender {
    pub fn new(member: Member, machine: usize) -> Self {
        let (paused_until, credits, accepted, pulls) = Default::default();
        let ledger = Ledger::new(member.capacity_bytes);
        Self { member, machine, ledger, is_alive: true, paused_until, credits, accepted, pulls }
    }

    pub fn cells(&self, slab: SlabId) -> Option<Cells> {
        let mut copies = self.ledger.complete_copies();
        copies.find(|&(job, id, _)| (job, id) == (JOB, slab)).map(|(_, _, copy)| copy.memory().get())
    }

    pub fn is_applying(&self, connection: u64) -> bool {
        self.is_alive && self.accepted.get(&connection).is_some_and(|accepted| accepted.applying.is_some())
    }

    /// Serves what has arrived on a connection.
    pub fn serve(&mut self, id: u64, network: &mut Network) {
        self.credits.handle_time(network.now);
        loop {
            if self.is_applying(id) && network.one_in(8) {
                return;
            }
            if let Some((permit, frame)) = self.accepted.get_mut(&id).and_then(|accepted| accepted.applying.take()) {
                let (memory, writes) = (permit.replica().memory(), frame.writes.unwrap());
                memory.update(|cells| std::array::from_fn(|cell| writes[cell].unwrap_or(cells[cell])));
                self.reply(id, &frame, Ok(Cells::default()), network);
            }
            let connection = &network.connections[&id];
            if network.now < connection.stalled_until.max(network.outages[self.machine].from_job) {
                return;
            }
            let is_late = connection.is_abandoned;
            match (connection.to_lender.peek(network.now), self.accepted.get(&id).map(|accepted| accepted.role)) {
                (None, _) => return,
                (Some(&ToLender::Hello(role)), _) => {
                    if let Role::Control(job, session) = role {
                        assert!(self.ledger.open_session(job, session));
                    }
                    self.accepted.insert(id, Accepted { role, mark: Mark::default(), applying: None });
                    network.send_to_job(id, ToJob::Welcome(self.member.id));
                }
                (Some(&ToLender::Command(command)), Some(Role::Control(job, session))) => {
                    match self.ledger.handle_command(job, session, command, |_| Some(Memory::default())) {
                        Step::Answer(answer) => network.send_to_job(id, ToJob::Answer(answer)),
                        Step::Pull(order, copy) => {
                            self.pulls.push(Pulling {
                                connection: id,
                                order,
                                copy,
                                next_cell: 0,
                                heard_at: network.now,
                            });
                        }
                        Step::Retry => return network.count("fence waited for a write"),
                        Step::Close => network.count("late command refused"),
                    }
                    assert!(self.ledger.used_bytes() <= self.member.capacity_bytes, "a lender is overcommitted");
                }
                (Some(&ToLender::Request(frame)), Some(Role::Data(..))) => self.begin(id, frame, is_late, network),
                // It was meant for an earlier lender on this machine.
                (Some(_), _) => network.cut(id, Loss::Broken),
            }
            network.connections.get_mut(&id).unwrap().to_lender.receive(network.now);
        }
    }

    fn begin(&mut self, id: u64, frame: Frame, is_late: bool, network: &mut Network) {
        self.credits.handle_delay(Duration::from_micros(network.rng.u64(..8000)));
        if frame.writes.is_none() {
            let cells = self.ledger.admit_read(JOB, frame.slab, frame.epoch).map(|copy| copy.memory().get());
            self.ledger.count_served(frame.bytes.into());
            return self.reply(id, &frame, cells, network);
        }
        match self.ledger.admit_write(JOB, frame.slab, frame.epoch) {
            Ok(permit) => self.accepted.get_mut(&id).unwrap().applying = Some((permit, frame)),
            Err(_) if is_late => network.count("late write refused"),
            Err(status) => self.reply(id, &frame, Err(status), network),
        }
    }

    fn reply(&mut self, id: u64, frame: &Frame, result: Result<Cells, Status>, network: &mut Network) {
        let credit_bytes = self.credits.grant(JOB, &mut self.accepted.get_mut(&id).unwrap().mark);
        let (status, delay_us) = (result.err().unwrap_or(Status::Done), self.credits.delay_us());
        let reply = Reply { tag: frame.tag, status, credit_bytes, delay_us };
        network.send_to_job(id, ToJob::Reply(reply, result.unwrap_or_default()));
    }
}

/// Lets each pull of lender `index` copy one cell, if its source answers.
pub fn pull(lenders: &mut [Lender], index: usize, network: &mut Network) {
    for mut pull in std::mem::take(&mut lenders[index].pulls) {
        let source = lenders.iter().find(|lender| lender.member.id == pull.order.source).unwrap();
        let outage_ends = [source.machine, lenders[index].machine].map(|machine| network.outages[machine].from_lenders);
        let is_silent = outage_ends.iter().any(|&end| network.now < end) || network.now < source.paused_until;
        let mut has_failed = !source.is_alive || network.now - pull.heard_at > pull.order.patience;
        if !has_failed && !is_silent {
            match source.ledger.admit_read(JOB, pull.order.slab, pull.order.epoch) {
                Ok(original) => {
                    pull.copy.memory().as_array_of_cells()[pull.next_cell].set(original.memory().get()[pull.next_cell]);
                    (pull.next_cell, pull.heard_at) = (pull.next_cell + 1, network.now);
                }
                Err(_) => has_failed = true,
            }
        }
        if has_failed || pull.next_cell == CELLS {
            let answer = lenders[index].ledger.finish_pull(JOB, &pull.order, &pull.copy, !has_failed);
            network.count(if matches!(answer.outcome, Outcome::Pulled(..)) { "copy pulled" } else { "pull failed" });
            network.send_to_job(pull.connection, ToJob::Answer(answer));
        } else {
            lenders[index].pulls.push(pull);
        }
    }
}
