//! Taking over a heap whose process has gone, and to which nobody writes any more. See journal/orphaned-heaps-have-an-owner.md.
//!
//! The new owner knows only where the slabs were at some earlier time. But its sessions are of a later generation, so each lender
//! fences the old owner off, and tells all that it has of the heap as [`News`]. A lender that is away does so when it returns.
//! From there on the owner is like a job that [has woken](super::catching_up), and frees every slab that it has not been given.
//!
//! It changes nothing until each lender has told all, or is a suspect. Otherwise it would repair the copies that it had yet to hear of.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use farside_wire::control::News;
use farside_wire::{Member, SlabId, Whereabouts};

use super::Coordinator;
use super::layout::Spot;
use super::replicas::Replicas;
use crate::protocol::view::{MAX_COPIES, Peer, Slab};

/// A heap that is being taken over.
#[derive(Default)]
pub(super) struct Adoption {
    /// Those that are to stay.
    slabs: Vec<Whereabouts>,
    /// What each lender has last said of each slab.
    news: BTreeMap<SlabId, BTreeMap<Peer, News>>,
}

impl Adoption {
    pub fn note(&mut self, peer: Peer, news: &News) {
        self.news.entry(news.slab).or_default().insert(peer, news.clone());
    }
}

/// A wait until every lender that is up has answered all commands so far.
pub(super) struct Flush {
    ticket: u64,
    liveness_probe: u64,
}

impl Coordinator {
    /// Names the slabs that the heap is to keep. Set the members first. [`Self::poll_sync`] has the ticket once all others have been freed.
    pub fn handle_adopt(&mut self, ticket: u64, slabs: Vec<Whereabouts>) {
        // A lender may have lost its lease and kept its copies. Those move off it unless it is listed again, as its host is unknown.
        for holder in slabs.iter().flat_map(|slab| &slab.copies) {
            let member = Member::new(holder.lender, holder.address, holder.lender.to_string(), 0);
            self.peers.introduce(Member { draining: true, ..member });
        }
        self.adoption.as_mut().expect("only a later generation adopts, and only once").slabs = slabs;
        self.handle_flush(ticket);
    }

    /// [`Self::poll_sync`] has the ticket once the lenders that are up have heard of all releases so far.
    pub fn handle_flush(&mut self, ticket: u64) {
        self.tell_releases();
        self.flushes.push(Flush { ticket, liveness_probe: self.peers.next_liveness_probe() });
    }

    pub(super) fn pursue_flushes(&mut self) {
        for flush in std::mem::take(&mut self.flushes) {
            if !self.peers.have_answered(flush.liveness_probe, |_| true) {
                self.flushes.push(flush);
            } else if let Some(adoption) = self.adoption.take() {
                self.complete_adoption(adoption);
                self.handle_flush(flush.ticket);
            } else {
                self.syncs.ended.push((flush.ticket, Ok(())));
            }
        }
    }

    fn complete_adoption(&mut self, Adoption { slabs, mut news }: Adoption) {
        // The old owner may have used any serial number, so all count as released that are not adopted.
        self.peers.serial = SlabId(u64::MAX).serial();
        for slab in slabs {
            let its_news = news.remove(&slab.id).unwrap_or_default();
            self.adopt_slab(&slab, Vec::from_iter(its_news));
        }
    }

    fn adopt_slab(&mut self, slab: &Whereabouts, mut news: Vec<(Peer, News)>) {
        // A holder that has not answered counts as lost, so that the repair gets the room which was promised against it.
        let silent = self.peers.iter().filter(|(_, lender)| {
            !lender.is_up() && slab.copies.iter().any(|holder| holder.lender == lender.member.id)
        });
        let silent = silent.map(|(peer, _)| peer).take(MAX_COPIES).collect();
        let epochs = news.iter().filter_map(|(_, news)| news.copy).chain(slab.copies.iter().map(|it| it.epoch));
        let epoch = epochs.fold(slab.floor, Ord::max);
        let handle = Slab::of(slab.id);
        if self.slabs.len() <= handle.index() {
            self.slabs.resize_with(handle.index() + 1, || None);
        }
        self.slabs[handle.index()] = Some(Replicas::orphaned(slab, epoch, silent, &mut self.peers));
        self.granted_bytes += slab.bytes;
        self.unsettled.insert(handle);

        // The newest copies come first, and so are the ones to stay.
        news.sort_by_key(|(_, news)| Reverse(news.copy));
        for (peer, news) in &news {
            self.act_on_news(*peer, news);
        }
        self.renew_promises(handle, &news);
    }

    /// Asks the same standbys again that have just been told to stand down. In a full cluster no others may have room.
    fn renew_promises(&mut self, handle: Slab, news: &[(Peer, News)]) {
        let (replicas, peers) = (self.slabs[handle.index()].as_mut().expect("it has been adopted"), &mut self.peers);
        let Ok([one, other]) = <[Peer; 2]>::try_from(&replicas.copies[..]) else { return };
        if replicas.lacks_a_copy(peers) {
            return;
        }
        let standby = |against: Peer, partner: Peer| {
            let promisers = news.iter().filter(|(_, news)| news.promises.contains(&peers[against].member.id));
            let is_fit = |&peer: &Peer| peers[peer].is_up() && peer != against && !peers.share_a_host(peer, partner);
            promisers.map(|&(peer, _)| peer).find(is_fit)
        };
        let spot = Spot { copies: [one, other], standbys: [standby(one, other), standby(other, one)] };
        replicas.standbys.ask_at(spot, peers);
    }
}
