//! What a job tells its user about its lenders: a line for each one lost, and a few for each repair, however many slabs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farside_wire::{Risks, can_repair_any_loss};

use super::peers::{Lender, Peers};
use crate::protocol::view::Peer;

/// A lesser risk is told of only if this many reviews in a row have found it. Most are gone within a round trip.
const LASTING_REVIEWS: u32 = 3;
/// A lender that keeps falling silent and coming back is told of only so often.
const RETELL_AFTER: Duration = Duration::from_secs(60);

struct Repair {
    began: Duration,
    copied_bytes: u64,
    has_told_of_no_room: bool,
}

#[derive(Default)]
pub(super) struct Events {
    /// The lenders whose loss was told of, and not yet their return.
    lost: BTreeSet<Peer>,
    /// When each lender's loss was last told of.
    told_at: BTreeMap<Peer, Duration>,
    /// When it last told of a copy that the job carries.
    carrying_told_at: Option<Duration>,
    repair: Option<Repair>,
    no_standby_reviews: u32,
    has_told_of_reclaim: bool,
    pub lines: Vec<String>,
}

impl Events {
    /// A lender that held this many of the job's bytes is not up.
    pub fn handle_loss(&mut self, peer: Peer, held_bytes: u64, peers: &Peers) {
        if held_bytes == 0 {
            return;
        }
        self.repair.get_or_insert(Repair { began: peers.now, copied_bytes: 0, has_told_of_no_room: false });
        let is_news =
            peers[peer].seems_dead() || self.told_at.get(&peer).is_none_or(|&at| peers.now >= at + RETELL_AFTER);
        if is_news && self.lost.insert(peer) {
            self.told_at.insert(peer, peers.now);
            let (member, held) = (&peers[peer].member, mib(held_bytes));
            self.lines.push(format!(
                "lost lender {} on {}, which held copies of {held}. Making new ones from the other copies",
                member.address, member.host
            ));
        }
    }

    pub fn handle_waiting_allocation(&mut self, bytes: u64, peers: &Peers) {
        let cause = if peers.is_cut_off() {
            "a second host: two copies need two hosts, and the lenders in service are on one. Add a lender"
        } else {
            "room: several lenders are stopping at once. Start them again, or add a lender"
        };
        self.lines.push(format!("an allocation of {} waits for {cause}", mib(bytes)));
    }

    pub fn handle_reclaimed(&mut self) {
        let line =
            "a lender has taken this job's memory back: the job was replaced or forgotten, or was silent for too long";
        self.lines.extend((!std::mem::replace(&mut self.has_told_of_reclaim, true)).then(|| line.into()));
    }

    pub fn handle_slow(&mut self, peer: Peer, peers: &Peers) {
        let member = &peers[peer].member;
        self.lines.push(format!(
            "lender {} on {} is far slower than the others, so this job moves its copies off it. Check its link and its load",
            member.address, member.host
        ));
    }

    pub fn handle_return(&mut self, peer: Peer, peers: &Peers) {
        if self.lost.remove(&peer) {
            self.lines.push(format!("lender {} answers again", peers[peer].member.address));
        }
    }

    pub fn handle_stalled_relay(&mut self, pair: [Peer; 2], peers: &Peers) {
        let [from, to] = pair.map(|peer| peers[peer].member.address);
        self.lines.push(format!(
            "lender {from} passes no writes on to lender {to}, so this job sends both copies itself. Check the network between them"
        ));
    }

    pub fn handle_carrying(&mut self, pair: [Peer; 2], peers: &Peers) {
        if self.carrying_told_at.is_none_or(|at| peers.now >= at + RETELL_AFTER) {
            self.carrying_told_at = Some(peers.now);
            let [from, to] = pair.map(|peer| peers[peer].member.address);
            self.lines.push(format!(
                "copying between lenders has failed, so this job carries data from lender {from} to lender {to} itself. \
                 That is slow: check the network between them"
            ));
        }
    }

    pub fn handle_copied(&mut self, bytes: u64) {
        self.repair.iter_mut().for_each(|repair| repair.copied_bytes += bytes);
    }

    /// This many bytes have fewer than two copies in reach, and for some of them no room may have been found.
    pub fn handle_progress(&mut self, single_bytes: u64, lacks_room: bool, now: Duration) {
        let Some(repair) = &mut self.repair else { return };
        if single_bytes == 0 {
            let (copied, took) = (mib(repair.copied_bytes), now - repair.began);
            let line = format!("repaired: copied {copied} in {took:.1?}, and everything has two copies again");
            self.lines.extend((repair.copied_bytes > 0).then_some(line));
            self.repair = None;
        } else if lacks_room && !std::mem::replace(&mut repair.has_told_of_no_room, true) {
            self.lines.push(format!(
                "{} has one copy, and no other lender that answers has room for a second on another host. Writes to it wait for a second host: add a lender",
                mib(single_bytes)
            ));
        }
    }

    /// A cluster with too few lenders or hosts for standbys is as its operator made it, so nothing is said.
    pub fn handle_review(&mut self, risks: &Risks, peers: &Peers) {
        let can_repair = can_repair_any_loss(peers.hosts(Lender::takes_copies));
        match lasting(&mut self.no_standby_reviews, risks.no_standby_bytes > 0 && can_repair) {
            Some(true) => self.lines.push(format!(
                "no room is set aside to repair {} if another lender is lost. Add a lender",
                mib(risks.no_standby_bytes)
            )),
            Some(false) if can_repair => self.lines.push("room is set aside for every repair again".into()),
            _ => {}
        }
    }
}

/// Counts the reviews in a row that found a risk. `Some(true)` when it has just become lasting, `Some(false)` when that ends.
fn lasting(reviews: &mut u32, is_found: bool) -> Option<bool> {
    let was_lasting = *reviews >= LASTING_REVIEWS;
    *reviews = if is_found { reviews.saturating_add(1) } else { 0 };
    (was_lasting != (*reviews >= LASTING_REVIEWS)).then_some(!was_lasting)
}

fn mib(bytes: u64) -> String {
    format!("{} MiB", bytes >> 20)
}
