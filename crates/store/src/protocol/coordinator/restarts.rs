//! What a job does while several lenders are restarted at once.
//!
//! Such lenders take no copies, and all stay, as none counts on another that is stopping. A job that needs nothing keeps both its copies so.
//! One whose allocation, write or sync needs their room asks them to leave in turns, and waits for their successors.
//! While two hosts serve, an allocation waits for a limited time, and asks only once a lender has come back.

use std::time::Duration;

use farside_wire::control::Command;

use super::Coordinator;
use super::peers::{Lender, Peers};

/// A lender is expected to leave for this long after it was told to stop, and back for as long after it has left. A machine's reboot takes less.
const LONGEST_RESTART: Duration = Duration::from_secs(120);
/// A lender forgets the request at each of its looks, which come about as often.
const ASKING_PERIOD: Duration = Duration::from_millis(200);

/// Whether a lender that was told to stop has lately been replaced. Nothing else tells a restart from a stop.
fn are_lenders_returning(peers: &Peers) -> bool {
    let newcomers = answering(peers).filter(|new| peers.now < new.known_since + LONGEST_RESTART);
    let replaces = |new: &Lender, old: &Lender| {
        new.member.address == old.member.address
            || (new.member.host == old.member.host && new.known_since > old.stopping_since)
    };
    let mut stopped = peers.iter().filter(|(_, old)| old.room.is_stopping && !old.is_up());
    stopped.any(|(_, old)| newcomers.clone().any(|new| replaces(new, old)))
}

fn answering(peers: &Peers) -> impl Iterator<Item = &Lender> + Clone {
    peers.iter().map(|(_, lender)| lender).filter(|lender| lender.is_up() && lender.served_bytes.is_some())
}

/// How many lenders have been told to stop, and may yet be replaced.
fn restarting_lenders(peers: &Peers) -> usize {
    let are_returning = are_lenders_returning(peers);
    let is_expected = |old: &Lender| {
        if old.is_up() {
            return are_returning || peers.now < old.stopping_since + LONGEST_RESTART;
        }
        peers.now < old.suspected_at + LONGEST_RESTART
            && !answering(peers).any(|new| new.member.address == old.member.address)
    };
    peers.iter().filter(|(_, lender)| lender.room.is_stopping && is_expected(lender)).count()
}

impl Coordinator {
    /// Whether an allocation for which there is no room waits for the lenders' successors. One that `has_waited` does so until the last is there.
    ///
    /// The loss of a single lender is [made up for](super::shortfall), so a rolling restart puts off no refusal.
    pub(super) fn awaits_restarts(&self, bytes: u64, has_waited: bool) -> bool {
        let peers = &self.peers;
        if !peers.awaits_second_host {
            return false;
        }
        if peers.is_cut_off() && peers.iter().any(|(_, lender)| lender.is_stopping()) {
            return true;
        }
        match restarting_lenders(peers) {
            0 => false,
            1 => has_waited,
            _ => has_waited || peers.is_cut_off() || self.granted_bytes + bytes <= self.shortfall.whole_bytes(),
        }
    }

    /// A turn leaves data with one copy until the successor is there. An allocation that can be refused does not take that risk blindly.
    pub(super) fn ask_for_an_allocations_room(&mut self) {
        if self.peers.is_cut_off() || are_lenders_returning(&self.peers) {
            self.ask_for_successors();
        }
    }

    /// Tells the lenders that are stopping that the job waits for their successors. Call it for as long as that is so.
    pub(super) fn ask_for_successors(&mut self) {
        if self.peers.now < self.ask_for_successors_at {
            return;
        }
        self.ask_for_successors_at = self.peers.now + ASKING_PERIOD;
        let stopping = self.peers.iter().filter(|(_, lender)| lender.is_up() && lender.room.is_stopping);
        for peer in Vec::from_iter(stopping.map(|(peer, _)| peer)) {
            self.peers.send(peer, Command::AwaitSuccessor);
        }
    }
}
