//! What a job does while several lenders are restarted at once.
//!
//! Such lenders take no copies, and all stay, as none counts on another that is stopping. A job that needs nothing keeps both its copies so.
//! One whose allocation, write or sync needs their room asks them to leave in turns, and waits for their successors.
//! While two hosts serve, an allocation waits for a limited time, and asks only once a lender has come back.
//!
//! **The rule:** a lender that was told to stop is expected back until [`LONGEST_RESTART`] after it has left, or else after its
//! `--stop-timeout`. No process counts that from its own start. A lender that stays says itself when it is overdue, and the agent
//! tells every process when one has left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farside_wire::control::Command;
use farside_wire::{LONGEST_RESTART, LenderId, Member, are_two_hosts};

use super::Coordinator;
use super::peers::{Lender, Peers};

/// A lender forgets the request at each of its looks, which come about as often.
const ASKING_PERIOD: Duration = Duration::from_millis(200);
/// So long after a successor has come, the agent has had it hold the job's reservation, and the job counts on its room.
const SETTLING_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Restarts {
    /// The lenders that have left by the agent's word, each with the time until which it is expected back.
    departures: BTreeMap<LenderId, (Member, Duration)>,
    /// Those of them whose successors the agent has known for the [`SETTLING_TIME`], although this process may not have.
    succeeded: BTreeSet<LenderId>,
    ask_at: Duration,
    /// An allocation has waited for the whole of an explicit timeout, so further ones do not wait for the same restart.
    /// Python answers a refusal with thousands more.
    was_awaited_in_vain: bool,
}

impl Restarts {
    /// Once no lender is expected any more, the next restart is waited for again.
    pub fn review(&mut self, peers: &Peers) {
        self.was_awaited_in_vain = self.was_awaited_in_vain && !self.expected_lenders(peers).is_empty();
    }

    /// The lenders that were told to stop, and have lately left. Some may come twice.
    fn departed<'a>(&'a self, peers: &'a Peers) -> impl Iterator<Item = &'a Member> {
        let told = self.departures.values().filter(|(_, until)| peers.now < *until);
        told.map(|(old, _)| old).chain(lately_stopped(peers).map(|old| &old.member))
    }

    /// Whether a lender has left, and its host or its address lends again. A successor need not have both.
    fn seems_replaced(&self, lender: LenderId, peers: &Peers) -> bool {
        let lending = answering(peers).filter(|new| new.member.capacity_bytes > 0);
        let is_near = |new: &Member, old: &Member| new.host == old.host || new.address == old.address;
        self.departed(peers).any(|old| old.id == lender && lending.clone().any(|new| is_near(&new.member, old)))
    }

    /// Whether a lender that was told to stop has lately been replaced. Nothing else tells a restart from a stop.
    fn are_lenders_returning(&self, peers: &Peers) -> bool {
        let newcomers = answering(peers).filter(|new| peers.now < new.known_since + LONGEST_RESTART);
        let replaces = |new: &Lender, old: &Lender| {
            new.member.address == old.member.address
                || (new.member.host == old.member.host && new.known_since > old.stopping_since)
        };
        stopped(peers).any(|old| newcomers.clone().any(|new| replaces(new, old)))
            || self.departed(peers).any(|old| successor(old, peers).is_some())
    }

    /// The lenders that have been told to stop, and may yet be replaced.
    fn expected_lenders(&self, peers: &Peers) -> BTreeSet<LenderId> {
        let are_returning = self.are_lenders_returning(peers);
        let leaving = answering(peers).filter(|it| it.room.is_stopping && (are_returning || !it.room.is_overdue));
        let has_settled = |old, new: &Lender| {
            !new.is_stranger && (peers.now >= new.known_since + SETTLING_TIME || self.succeeded.contains(&old))
        };
        let absent =
            self.departed(peers).filter(|&old| !successor(old, peers).is_some_and(|new| has_settled(old.id, new)));
        BTreeSet::from_iter(leaving.map(|lender| lender.member.id).chain(absent.map(|old| old.id)))
    }
}

/// The lenders that have told this process that they are stopping, and have gone.
fn stopped(peers: &Peers) -> impl Iterator<Item = &Lender> {
    peers.iter().map(|(_, lender)| lender).filter(|lender| lender.room.is_stopping && !lender.is_up())
}

/// Those of the [`stopped`] lenders whose time to return has not run out.
pub(super) fn lately_stopped(peers: &Peers) -> impl Iterator<Item = &Lender> {
    stopped(peers).filter(|lender| peers.now < lender.suspected_at + LONGEST_RESTART)
}

fn successor<'a>(old: &Member, peers: &'a Peers) -> Option<&'a Lender> {
    answering(peers).find(|new| new.member.address == old.address && new.member.id != old.id)
}

fn answering(peers: &Peers) -> impl Iterator<Item = &Lender> + Clone {
    peers.iter().map(|(_, lender)| lender).filter(|lender| lender.is_up() && lender.served_bytes.is_some())
}

impl Coordinator {
    /// Takes the agent's word that a lender has stopped, and is expected back for the `rest` of its time.
    pub fn handle_departure(&mut self, lender: &Member, rest: Duration) {
        let (now, departures) = (self.peers.now, &mut self.restarts.departures);
        departures.insert(lender.id, (lender.clone(), now + rest));
        departures.retain(|_, (_, until)| now < *until);
    }

    /// Takes its word that the successor of such a lender has been listed for so long.
    pub fn handle_succession(&mut self, lender: LenderId, age: Duration) {
        let Restarts { departures, succeeded, .. } = &mut self.restarts;
        if age >= SETTLING_TIME {
            succeeded.insert(lender);
        }
        succeeded.retain(|lender| departures.contains_key(lender));
    }

    /// Whether fewer than two hosts serve a job that has had far memory, or may have. It then waits for any that may come.
    pub(super) fn awaits_any_host(&self) -> bool {
        self.peers.awaits_second_host && self.has_lost_its_hosts()
    }

    fn has_lost_its_hosts(&self) -> bool {
        // A lender that shrinks is there, and is full. It may be waiting for this very job to free memory.
        !are_two_hosts(self.peers.hosts(Lender::is_in_service))
            && (self.is_child || self.view.read().peak_reserved_bytes > 0)
    }

    /// Whether an allocation that `began` then may go on waiting for lenders. Only an explicit timeout ends its wait.
    pub(super) fn prolong_wait(&mut self, began: &mut Duration) -> bool {
        if self.peers.awaits_second_host {
            *began = self.peers.now;
        } else if self.peers.now - *began >= self.unreachable_timeout {
            self.restarts.was_awaited_in_vain = true;
        }
        !self.restarts.was_awaited_in_vain
    }

    /// Whether an allocation for which there is no room waits for the lenders' successors. One that `has_waited` does so until the last is there.
    ///
    /// The loss of a single lender is [made up for](super::shortfall), so a rolling restart puts off no refusal.
    pub(super) fn awaits_restarts(&self, bytes: u64, has_waited: bool) -> bool {
        let peers = &self.peers;
        if self.restarts.was_awaited_in_vain {
            return false;
        }
        if self.has_lost_its_hosts() && peers.iter().any(|(_, lender)| lender.is_stopping()) {
            return true;
        }
        let expected = self.restarts.expected_lenders(peers);
        // A job that began while several were away does not know how much the whole cluster holds.
        let may_fit = || {
            let away = Vec::from_iter(expected.iter().filter(|&&lender| !self.restarts.seems_replaced(lender, peers)));
            self.granted_bytes + bytes <= self.shortfall.whole_bytes()
                || (away.len() > 1 && away.iter().any(|&&lender| !self.shortfall.counts(lender, peers)))
        };
        match expected.len() {
            0 => false,
            1 => has_waited || self.has_lost_its_hosts(),
            _ => has_waited || peers.is_cut_off() || may_fit(),
        }
    }

    /// A turn leaves data with one copy until the successor is there. An allocation that can be refused does not take that risk blindly.
    pub(super) fn ask_for_an_allocations_room(&mut self) {
        if self.peers.is_cut_off() || self.restarts.are_lenders_returning(&self.peers) {
            self.ask_for_successors();
        }
    }

    /// Tells the lenders that are stopping that the job waits for their successors. Call it for as long as that is so.
    pub(super) fn ask_for_successors(&mut self) {
        if self.peers.now < self.restarts.ask_at {
            return;
        }
        self.restarts.ask_at = self.peers.now + ASKING_PERIOD;
        let stopping = self.peers.iter().filter(|(_, lender)| lender.is_up() && lender.room.is_stopping);
        for peer in Vec::from_iter(stopping.map(|(peer, _)| peer)) {
            self.peers.send(peer, Command::AwaitSuccessor);
        }
    }
}
