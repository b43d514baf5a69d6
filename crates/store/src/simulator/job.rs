//! The job's side: the shipped coordinator and dispatchers, driven as the real thread and channels drive them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use farside_wire::LenderId;
use farside_wire::control::Command;
use farside_wire::handshake::Role;

use super::model::{Cells, Frame};
use super::network::{JOB, Network, ToJob, ToLender};
use crate::protocol::{
    Action, Completion, Config, Coordinator, Dispatcher, FIRST_CREDIT_BYTES, LinkId, Loss, Notice, Peer, View,
};

/// A thread that may be kept from running, and the time that it has been attentive for.
#[derive(Default)]
pub struct Thread {
    pub away_until: Duration,
    attended: Duration,
}

struct Session {
    connection: u64,
    lender: LenderId,
    is_open: bool,
    unsent: Vec<Command>,
}

pub struct Control {
    pub coordinator: Coordinator,
    pub thread: Thread,
    pub notices: Vec<Notice>,
    pub is_dead: bool,
    sessions: BTreeMap<Peer, Session>,
    /// The connections of the knocks that are under way.
    knocks: Vec<(Peer, u64)>,
}

impl Control {
    pub fn new(view: &Arc<View>, config: &Config, seed: u64) -> Self {
        let (thread, notices, sessions) = Default::default();
        Self {
            coordinator: Coordinator::new(Arc::clone(view), config, seed),
            thread,
            notices,
            is_dead: false,
            sessions,
            knocks: Vec::new(),
        }
    }

    /// Its process has gone. What it has sent may still arrive.
    pub fn die(&mut self, network: &mut Network) {
        self.is_dead = true;
        let sessions = std::mem::take(&mut self.sessions).into_values().map(|session| session.connection);
        for connection in sessions.chain(self.knocks.drain(..).map(|(_, connection)| connection)) {
            network.abandon(connection);
        }
    }

    pub fn step(&mut self, elapsed: Duration, network: &mut Network) {
        self.thread.attended += elapsed;
        self.coordinator.set_time(self.thread.attended);
        self.knocks.retain(|&(peer, connection)| {
            let message = network.receive_at_job(connection);
            if matches!(message, Some(ToJob::Welcome(_))) {
                self.coordinator.handle_knock_answered(peer);
                network.count("knock answered");
            }
            let goes_on = message.is_none() && self.sessions.contains_key(&peer);
            if !goes_on {
                network.abandon(connection);
            }
            goes_on
        });
        for (&peer, session) in &mut self.sessions {
            while let Some(message) = network.receive_at_job(session.connection) {
                let loss = match message {
                    ToJob::Welcome(lender) if lender == session.lender => {
                        session.is_open = true;
                        self.coordinator.handle_handshake(peer);
                        continue;
                    }
                    ToJob::Answer(answer) => {
                        self.coordinator.handle_answer(peer, &answer);
                        continue;
                    }
                    ToJob::Welcome(other) => Loss::Displaced(other),
                    ToJob::End(loss) => loss,
                    ToJob::Replies(..) => unreachable!("a reply on a control connection"),
                };
                self.coordinator.handle_loss(peer, loss);
                break;
            }
        }
        self.notices.drain(..).for_each(|notice| self.coordinator.handle_notice(notice));
        self.coordinator.advance();
        while let Some(action) = self.coordinator.poll_action() {
            match action {
                Action::Connect(peer, contact, number) => {
                    let connection = network.connect(contact.address, Role::Control(JOB, number));
                    network.connections.get_mut(&connection).unwrap().meant_for = Some(contact.id);
                    let session = Session { connection, lender: contact.id, is_open: false, unsent: Vec::new() };
                    assert!(self.sessions.insert(peer, session).is_none(), "two sessions with one lender");
                }
                Action::Send(peer, command) => self.sessions.get_mut(&peer).unwrap().unsent.push(command),
                Action::Knock(peer, contact) => {
                    self.knocks.push((peer, network.connect(contact.address, Role::Misdirected)));
                }
                Action::Disconnect(peer) => network.abandon(self.sessions.remove(&peer).unwrap().connection),
            }
        }
        for Session { connection, unsent, .. } in self.sessions.values_mut().filter(|session| session.is_open) {
            unsent.drain(..).for_each(|command| network.send_to_lender(*connection, ToLender::Command(command)));
        }
    }
}

struct Link {
    connection: u64,
    is_open: bool,
    sent: usize,
    sent_bytes: u64,
    most_credit_bytes: u64,
    has_replied: bool,
}

pub struct Channel {
    pub dispatcher: Dispatcher<Frame>,
    pub thread: Thread,
    /// What each read last received, by token.
    pub received: BTreeMap<u64, Cells>,
    links: BTreeMap<LinkId, Link>,
    obeys_credit: bool,
}

impl Channel {
    pub fn new(view: &Arc<View>, config: &Config, seed: u64) -> Self {
        let (thread, received, links) = Default::default();
        let dispatcher = Dispatcher::new(Arc::clone(view), config, seed);
        Self { dispatcher, thread, received, links, obeys_credit: config.credits }
    }

    pub fn step(&mut self, elapsed: Duration, notices: &mut Vec<Notice>, network: &mut Network) -> Vec<Completion> {
        for id in self.dispatcher.busy_links().to_vec() {
            if !self.receive(id, network) {
                network.abandon(self.links.remove(&id).unwrap().connection);
                self.dispatcher.handle_loss(id);
            }
        }
        self.thread.attended += elapsed;
        self.dispatcher.handle_time(self.thread.attended);
        while let Some(id) = self.dispatcher.poll_abandoned() {
            self.links.remove(&id).inspect(|link| network.abandon(link.connection));
        }
        for id in self.dispatcher.busy_links().to_vec() {
            self.send(id, network);
        }
        self.dispatcher.handle_flush();
        notices.extend(self.dispatcher.poll_notices());
        while let Some((token, write)) = self.dispatcher.poll_held() {
            assert!(self.dispatcher.held_payload(token, write).is_some_and(|frame| frame.token == token));
            network.count("write held");
        }
        let mut completions = Vec::new();
        self.dispatcher.poll_completions(&mut completions);
        completions
    }

    /// The connections on which a reply has come.
    pub fn answered_connections(&self) -> impl Iterator<Item = u64> {
        self.links.values().filter(|link| link.has_replied).map(|link| link.connection)
    }

    /// False if the connection has ended.
    fn receive(&mut self, id: LinkId, network: &mut Network) -> bool {
        let Some(link) = self.links.get_mut(&id) else { return true };
        while self.dispatcher.admitted(id) > 0
            && let Some(message) = network.receive_at_job(link.connection)
        {
            match message {
                ToJob::Welcome(lender) if lender == self.dispatcher.destination(id, JOB).0.id => {
                    link.is_open = true;
                    self.dispatcher.handle_progress(id);
                }
                ToJob::Replies(replies, cells) => {
                    let frame = *self.dispatcher.payload(id, 0);
                    assert!(
                        replies.iter().all(|reply| reply.tag == frame.tag),
                        "a request was changed or reordered while on a link"
                    );
                    let cells = cells.into_iter().chain(std::iter::repeat(Cells::default()));
                    self.received.extend(frame.each().into_iter().map(|(token, ..)| token).zip(cells));
                    (link.sent, link.sent_bytes) = (link.sent - 1, link.sent_bytes - u64::from(frame.bytes));
                    link.most_credit_bytes = link.most_credit_bytes.max(replies[0].credit_bytes.into());
                    link.has_replied = true;
                    self.dispatcher.handle_replies(id, &replies);
                }
                ToJob::Welcome(_) | ToJob::End(_) => return false,
                ToJob::Answer(_) => unreachable!("an answer on a data connection"),
            }
        }
        true
    }

    fn send(&mut self, id: LinkId, network: &mut Network) {
        let link = self.links.entry(id).or_insert_with(|| {
            let (contact, role) = self.dispatcher.destination(id, JOB);
            let connection = network.connect(contact.address, role);
            Link {
                connection,
                is_open: false,
                sent: 0,
                sent_bytes: 0,
                most_credit_bytes: FIRST_CREDIT_BYTES,
                has_replied: false,
            }
        });
        while link.is_open && link.sent < self.dispatcher.admitted(id) {
            let frame = *self.dispatcher.payload(id, link.sent);
            (link.sent, link.sent_bytes) = (link.sent + 1, link.sent_bytes + u64::from(frame.bytes));
            let is_covered = link.sent == 1 || link.sent_bytes <= link.most_credit_bytes;
            assert!(is_covered || !self.obeys_credit, "a link sent more than its credit");
            network.send_to_lender(link.connection, ToLender::Request(frame));
        }
    }
}
