//! Moving a job's slabs back into its reservation.
//!
//! After a repair, a job may have more than its hold on one lender, and less on another. No other job can use what is unfilled, so
//! it then takes more of the cluster than it did. It mends that whenever another job appeals for room.

use std::collections::BTreeMap;

use farside_wire::control::{Books, Claim};

use super::Coordinator;
use super::layout::{COPIES_PER_ROUND, Spot};
use super::peers::Peers;
use super::survey::Survey;
use crate::protocol::view::Peer;

/// What the job has on one lender.
struct Share<'a> {
    books: &'a Books,
    copies_bytes: u64,
    /// Against the loss of each other lender.
    promised: BTreeMap<Peer, u64>,
    /// What this round's steps bring.
    coming_bytes: u64,
}

impl Share<'_> {
    /// How much of its hold the job needs now, or if a lender were `lost`.
    fn needed_bytes(&self, lost: Option<Peer>) -> u64 {
        self.copies_bytes + lost.and_then(|lost| self.promised.get(&lost)).unwrap_or(&0)
    }

    /// The size of the copies, or else of the promises against that loss.
    fn part(&mut self, lost: Option<Peer>) -> &mut u64 {
        lost.map_or(&mut self.copies_bytes, |lost| self.promised.entry(lost).or_default())
    }

    /// Whether a copy, or else a promise against that loss, would be granted and would lie within the hold.
    fn takes(&self, bytes: u64, lost: Option<Peer>, peers: &Peers) -> bool {
        let kept = self.books.kept.iter().filter(|it| lost.is_none_or(|lost| peers[lost].member.id == it.0));
        self.needed_bytes(lost) + bytes <= self.books.own_hold_bytes
            && kept.map(|it| it.1).max().unwrap_or(0) + self.coming_bytes + bytes <= self.books.free_bytes
    }
}

struct Shares<'a>(BTreeMap<Peer, Share<'a>>);

impl Shares<'_> {
    /// If a copy, or else a promise against a loss, lies beyond the hold, this books it within one that is not on its `partner`'s host.
    /// It goes to that one's rack only if it was there already, or is a promise that no other rack's holds can take.
    fn shift(&mut self, bytes: u64, lost: Option<Peer>, [from, partner]: [Peer; 2], peers: &Peers) -> Option<Peer> {
        self.0.get(&from).filter(|share| share.needed_bytes(lost) > share.books.own_hold_bytes)?;
        let may_share_a_rack = lost.is_some() || peers.share_a_rack(from, partner);
        let fitting = self.0.iter_mut().filter(|&(&to, ref share)| {
            let is_apart = !peers.share_a_host(to, partner) && (may_share_a_rack || !peers.share_a_rack(to, partner));
            Some(to) != lost && is_apart && share.takes(bytes, lost, peers)
        });
        let (&to, share) = fitting.min_by_key(|&(&to, _)| peers.share_a_rack(to, partner))?;
        share.coming_bytes += bytes;
        *share.part(lost) += bytes;
        *self.0.get_mut(&from)?.part(lost) -= bytes;
        Some(to)
    }
}

impl Coordinator {
    /// Takes a round of such steps: of copies while there are any, and then of promises. False if there are none.
    pub(super) fn move_into_holds(&mut self, survey: &Survey) -> bool {
        if survey.books.values().all(|books| books.own_held_bytes == 0) {
            return false;
        }
        let ((handles, slabs), peers) = (self.movable(), &self.peers);
        let share =
            |(&peer, books)| (peer, Share { books, copies_bytes: 0, promised: BTreeMap::new(), coming_bytes: 0 });
        let mut shares = Shares(survey.books.iter().map(share).collect());
        for (&(bytes, Spot { copies, standbys }), side) in slabs.iter().flat_map(|slab| [(slab, 0), (slab, 1)]) {
            for (peer, lost) in [(Some(copies[side]), None), (standbys[side], Some(copies[side]))] {
                if let Some(share) = peer.and_then(|peer| shares.0.get_mut(&peer)) {
                    *share.part(lost) += bytes;
                }
            }
        }
        let mut goal = |&(bytes, Spot { copies, mut standbys }): &(u64, Spot), side: usize, moves_copy| {
            let (copy, partner) = (copies[side], copies[1 - side]);
            if moves_copy {
                let to = shares.shift(bytes, None, [copy, partner], peers)?;
                return Some(Spot { copies: [partner, to], standbys: [None; 2] });
            }
            standbys[side] = Some(shares.shift(bytes, Some(copy), [standbys[side]?, partner], peers)?);
            Some(Spot { copies, standbys })
        };
        let round = |moves_copies| {
            let step = |(index, slab)| Some((index, (0..2).find_map(|side| goal(slab, side, moves_copies))?));
            Vec::from_iter(slabs.iter().enumerate().filter_map(step).take(COPIES_PER_ROUND))
        };
        let steps = [true, false].into_iter().map(round).find(|steps| !steps.is_empty());
        steps.inspect(|steps| self.take_steps(&handles, steps, Claim::Unpromised)).is_some()
    }
}
