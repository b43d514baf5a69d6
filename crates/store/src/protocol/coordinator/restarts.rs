//! What a job does while several lenders are restarted at once.
//!
//! Such lenders take no copies, and all stay, as none counts on another that is stopping. A job that needs nothing keeps both its copies so.
//! One whose allocation, write or sync needs their room asks them to leave in turns, and waits for their successors.

use std::time::Duration;

use farside_wire::control::Command;

use super::Coordinator;
use super::peers::{Lender, Peers};

/// A lender that has stopped is expected back for this long. A machine's reboot takes less.
const LONGEST_RESTART: Duration = Duration::from_secs(120);
/// A lender forgets the request at each of its looks, which come about as often.
const ASKING_PERIOD: Duration = Duration::from_millis(200);

/// How many lenders have been told to stop, and still run or have yet to be replaced.
fn restarting_lenders(peers: &Peers) -> usize {
    let has_successor = |old: &Lender| {
        peers
            .iter()
            .any(|(_, new)| new.member.address == old.member.address && new.is_up() && new.served_bytes.is_some())
    };
    let is_expected = |lender: &Lender| peers.now < lender.suspected_at + LONGEST_RESTART && !has_successor(lender);
    peers.iter().filter(|(_, lender)| lender.room.is_stopping && (lender.is_up() || is_expected(lender))).count()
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
