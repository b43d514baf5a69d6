//! What a job does when it finds that the lenders' caretakers have acted for it, because it was suspended or cut off.
//!
//! The job need not know that it was away. Every answer of a lender says whether it has [`News`], and until the job has acted on all of
//! that, the lender's answers prove nothing to a sync. A copy that is no older than its slab's floor joins the route, an older one
//! is freed, and one that has been moved away leaves the route. Then the slab gets a new epoch, as after any other trouble.

use farside_wire::control::{Command, News};
use farside_wire::{LenderId, Member};

use super::Coordinator;
use super::replicas::find;
use crate::protocol::view::{Peer, Slab};

impl Coordinator {
    pub(super) fn handle_news(&mut self, peer: Peer, news: &[News]) {
        for entry in news {
            match &mut self.adoption {
                Some(adoption) => adoption.note(peer, entry),
                None => self.act_on_news(peer, entry),
            }
        }
        self.peers.catch_up(peer, news.last().map(|last| last.serial));
    }

    pub(super) fn act_on_news(&mut self, peer: Peer, News { slab: id, copy, promises, .. }: &News) {
        // Nothing has been written to a slab that is being reserved, so it starts again under another id.
        self.reservations.iter_mut().for_each(|reservation| reservation.withdraw(*id, &mut self.peers));
        if let Some(replicas) = find(&mut self.slabs, *id) {
            match *copy {
                None => replicas.handle_missing(peer, &mut self.peers),
                Some(epoch) => replicas.adopt(peer, epoch, &mut self.peers),
            }
            if replicas.standbys.involves(|standby| standby == peer) {
                replicas.standbys.release(&mut self.peers);
            }
            self.unsettled.insert(Slab::of(*id));
        } else if copy.is_some() {
            self.peers.send_surely(peer, Command::Free { slab: *id, floor: None });
        }
        // The job chooses its standbys anew.
        for &against in promises {
            self.peers.send_surely(peer, Command::StandDown { slab: *id, against });
        }
    }

    /// The lender has nothing that the job gave it, and has forgotten that it had. Whatever has come there since is in its news.
    pub(super) fn handle_closed_account(&mut self, peer: Peer) {
        self.unsettle(|replicas| replicas.copies.contains(&peer) || replicas.standbys.involves(|it| it == peer));
        for replicas in self.slabs.iter_mut().flatten() {
            replicas.handle_missing(peer, &mut self.peers);
            if replicas.standbys.involves(|standby| standby == peer) {
                replicas.standbys.release(&mut self.peers);
            }
        }
    }

    /// A lender has answered in a new session. Its memory may have gone back since the last, so no sync counts on it until it has answered this.
    pub(super) fn verify_copies(&mut self, peer: Peer) {
        if self.peers[peer].has_copies() {
            for replicas in self.slabs.iter().flatten().filter(|replicas| replicas.copies.contains(&peer)) {
                replicas.verify(peer, &mut self.peers);
            }
            self.syncs.forget_answers();
        }
    }

    /// Another lender has proved that it answers at this one's address. If all were restarted while the job was away, and nobody
    /// tells it of the members, that is its only way to its copies. It takes no new ones until it is listed.
    pub(super) fn handle_successor(&mut self, peer: Peer, id: LenderId) {
        let is_alone = !self.peers.iter().any(|(_, lender)| lender.is_up());
        if is_alone || self.slabs.iter().flatten().any(|replicas| replicas.is_hopeless(&self.peers)) {
            self.peers.introduce(Member { id, draining: true, ..self.peers[peer].member.clone() });
        }
    }
}
