//! Connections like TCP's: in order and without gaps, but as late as can be, and liable to end at any message.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use farside_wire::control::{Answer, Command};
use farside_wire::data::Reply;
use farside_wire::handshake::Role;
use farside_wire::{JobId, LenderId};
use fastrand::Rng;

use super::Tally;
use super::model::{Cells, Frame};
use crate::protocol::Loss;

pub const JOB: JobId = JobId(1);

#[expect(clippy::large_enum_variant, reason = "most messages are requests")]
pub enum ToLender {
    Hello(Role),
    Command(Command),
    Request(Frame),
}

pub enum ToJob {
    Welcome(LenderId),
    Answer(Answer),
    /// With the cells of each slab that was read.
    Replies(Vec<Reply>, Vec<Cells>),
    End(Loss),
}

pub struct Pipe<T>(VecDeque<(Duration, T)>);

impl<T> Pipe<T> {
    pub fn send(&mut self, due: Duration, message: T) {
        self.0.push_back((due, message));
    }

    pub fn peek(&self, now: Duration) -> Option<&T> {
        self.0.front().filter(|(due, _)| *due <= now).map(|(_, message)| message)
    }

    pub fn receive(&mut self, now: Duration) -> Option<T> {
        self.0.pop_front_if(|(due, _)| *due <= now).map(|(_, message)| message)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Loses everything from a random message on.
    fn cut(&mut self, rng: &mut Rng) {
        self.0.truncate(rng.usize(..=self.0.len()));
    }
}

pub struct Connection {
    /// The lender's machine, which is also its port.
    pub machine: usize,
    pub to_lender: Pipe<ToLender>,
    pub to_job: Pipe<ToJob>,
    /// Nothing moves until then, though both ends and all other connections are well.
    pub stalled_until: Duration,
    /// What is sent from now on is lost.
    pub is_cut: bool,
    /// The caller is no job but a lender that relays, on this machine.
    pub relay_machine: Option<usize>,
    /// If another lender is at the address, it says who it is and hears nothing, as in the real handshake.
    pub meant_for: Option<LenderId>,
    /// The caller has closed its end.
    pub is_abandoned: bool,
}

/// Until when each direction between a machine and the rest is down.
#[derive(Clone, Default)]
pub struct Outage {
    pub from_job: Duration,
    pub to_job: Duration,
    pub from_lenders: Duration,
    /// Commands get through, but every request arrives damaged.
    pub damages_requests: Duration,
    /// A firewall refuses every connection, so that a living lender seems dead.
    pub refuses: Duration,
}

/// The network, with the clock and the dice that everything shares.
pub struct Network {
    pub now: Duration,
    pub rng: Rng,
    pub tally: Tally,
    pub connections: BTreeMap<u64, Connection>,
    /// By machine.
    pub outages: Vec<Outage>,
    /// Pairs of machines that never reach each other again. The job reaches both.
    pub severed: BTreeSet<[usize; 2]>,
    /// An agent runs, through which the caretakers of such machines reach each other.
    pub has_bridge: bool,
    /// No caretaker's question comes later than its patience allows.
    pub are_caretakers_prompt: bool,
    /// Lenders say only now and then that they are saturated. Otherwise they always do.
    pub is_saturation_fickle: bool,
    max_delay_us: u64,
    last_connection: u64,
}

pub fn address_of(machine: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], u16::try_from(machine).unwrap()))
}

impl Network {
    pub fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let max_delay_us = rng.choice([20, 2_000, 30_000]).unwrap();
        let (now, tally, connections, outages, severed, last_connection) = Default::default();
        Self {
            now,
            rng,
            tally,
            connections,
            outages,
            severed,
            has_bridge: false,
            are_caretakers_prompt: false,
            is_saturation_fickle: false,
            max_delay_us,
            last_connection,
        }
    }

    pub fn count(&mut self, event: &'static str) {
        *self.tally.entry(event).or_default() += 1;
    }

    pub fn one_in(&mut self, chances: u32) -> bool {
        self.rng.u32(..chances) == 0
    }

    /// A time up to a few seconds from now, as likely to be shorter than the job's patience as longer.
    pub fn later(&mut self) -> Duration {
        let limit_ms = self.rng.choice([100, 600, 4000]).unwrap();
        self.now + Duration::from_millis(self.rng.u64(..limit_ms))
    }

    pub fn connect(&mut self, address: SocketAddr, role: Role) -> u64 {
        let (to_lender, to_job, machine) = (Pipe(VecDeque::new()), Pipe(VecDeque::new()), address.port().into());
        let connection = Connection {
            machine,
            to_lender,
            to_job,
            stalled_until: self.now,
            is_cut: false,
            relay_machine: None,
            meant_for: None,
            is_abandoned: false,
        };
        self.last_connection += 1;
        self.connections.insert(self.last_connection, connection);
        self.send_to_lender(self.last_connection, ToLender::Hello(role));
        self.last_connection
    }

    pub fn send_to_lender(&mut self, id: u64, message: ToLender) {
        let due = self.due();
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| !connection.is_cut) {
            connection.to_lender.send(due, message);
        }
    }

    pub fn send_to_job(&mut self, id: u64, message: ToJob) {
        let due = self.due();
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| !connection.is_cut) {
            connection.to_job.send(due, message);
        }
    }

    pub fn receive_at_job(&mut self, id: u64) -> Option<ToJob> {
        if self.is_up(id, |outage| outage.to_job) {
            self.connections.get_mut(&id)?.to_job.receive(self.now)
        } else {
            None
        }
    }

    /// Whether messages get through on a connection, in the direction whose outages `direction` picks.
    pub fn is_up(&self, id: u64, direction: fn(&Outage) -> Duration) -> bool {
        let Connection { machine, relay_machine, stalled_until, .. } = self.connections[&id];
        let between = |other| self.apart_until([machine, other]);
        self.now >= stalled_until.max(relay_machine.map_or(direction(&self.outages[machine]), between))
    }

    /// Until when nothing passes between the lenders on two machines.
    pub fn apart_until(&self, [one, other]: [usize; 2]) -> Duration {
        if self.severed.contains(&[one, other]) || self.severed.contains(&[other, one]) {
            return Duration::MAX;
        }
        self.outages[one].from_lenders.max(self.outages[other].from_lenders)
    }

    /// The same for caretakers, and for the clones that they order.
    pub fn caretakers_apart_until(&self, pair: [usize; 2]) -> Duration {
        let by_bridge = pair.iter().map(|&it| self.outages[it].from_job.max(self.outages[it].to_job)).max();
        self.apart_until(pair).min(by_bridge.filter(|_| self.has_bridge).unwrap_or(Duration::MAX))
    }

    /// Whether nothing will ever pass on a connection.
    pub fn is_severed(&self, id: u64) -> bool {
        let Connection { machine, relay_machine, .. } = self.connections[&id];
        relay_machine.is_some_and(|other| self.apart_until([machine, other]) == Duration::MAX)
    }

    /// Breaks a connection. The job hears of that at once, while the lender may still get some of what was sent.
    pub fn cut(&mut self, id: u64, loss: Loss) {
        if let Some(connection) = self.connections.get_mut(&id).filter(|connection| !connection.is_cut) {
            connection.to_lender.cut(&mut self.rng);
            connection.to_job.cut(&mut self.rng);
            connection.to_job.send(self.now, ToJob::End(loss));
            connection.is_cut = true;
        }
    }

    /// The job closes a connection. What it had sent may still arrive, long afterwards.
    pub fn abandon(&mut self, id: u64) {
        let late = if self.rng.bool() { self.later() } else { self.now };
        let connection = self.connections.get_mut(&id).expect("only the job's end forgets a connection");
        connection.is_abandoned = true;
        connection.to_lender.0.iter_mut().for_each(|(due, _)| *due = late.max(*due));
    }

    fn due(&mut self) -> Duration {
        self.now + Duration::from_micros(self.rng.u64(..=self.max_delay_us))
    }
}
