//! How the room for repair returns with a lost lender's replacement, where no [single step](super::rearranging) leads there.
//!
//! In a full cluster all free memory is promised, so no copy can move. So the jobs give back the promises that are in the way of
//! the [moves that are needed](super::layout), and ask for others at once. That is done only while some slab lacks a standby anyway.

use std::collections::BTreeMap;
use std::time::Duration;

use farside_wire::control::{Claim, Command, Help};

use super::Coordinator;
use super::layout::{Layout, Rule};
use super::survey::Survey;
use crate::protocol::view::{Peer, Slab};

/// Room that was vacated for a copy is not promised again for this long.
const VACATED_FOR: Duration = Duration::from_millis(300);
/// A lender is told of so many others, which fit in one command.
const MAX_SHARERS: usize = 512;

/// The size of the copies that are to come to each lender, and for which promises are in the way.
pub(super) type Wanted = BTreeMap<Peer, u64>;

impl Coordinator {
    /// Takes a round for the job's own slabs.
    pub(super) fn regain(&mut self, survey: &Survey, fruitless_rounds: u32) {
        let wanted = self.move_between_hosts(survey, fruitless_rounds);
        if wanted.is_none() {
            self.make_way(survey, &Wanted::new());
        }
        let fruitless_rounds = wanted.is_none().then_some(fruitless_rounds);
        self.ask_for_way(survey, &wanted.unwrap_or_default(), fruitless_rounds);
    }

    /// Takes one for another job's. Helpers that all moved at once would overshoot, so each does that only by chance.
    pub(super) fn help_to_regain(&mut self, survey: &Survey) {
        let (mut others, mut rounds) = (Wanted::new(), None);
        for peer in self.appealing_lenders() {
            if let Some(Help::MakeWay { bytes, fruitless_rounds }) = self.peers[peer].room.appeal {
                others.extend((bytes > 0).then_some((peer, bytes)));
                rounds = rounds.max(fruitless_rounds);
            }
        }
        let rounds = rounds.filter(|_| others.is_empty() && self.rng.u8(..4) > 0);
        match rounds.and_then(|rounds| self.move_between_hosts(survey, rounds)) {
            Some(wanted) if wanted.is_empty() => {}
            Some(wanted) => self.ask_for_way(survey, &wanted, None),
            None => self.make_way(survey, &others),
        }
    }

    pub(super) fn ask_for_way(&mut self, survey: &Survey, wanted: &Wanted, fruitless_rounds: Option<u32>) {
        self.appeal(|peer| Help::MakeWay { bytes: wanted.get(&peer).copied().unwrap_or(0), fruitless_rounds }, survey);
    }

    /// Starts the moves that fit, or else makes way for them and returns what they need. `None` if no move would help.
    /// Whole slabs may need room to spare, so more is sought as the `fruitless_rounds` grow.
    fn move_between_hosts(&mut self, survey: &Survey, fruitless_rounds: u32) -> Option<Wanted> {
        let (handles, slabs) = self.movable();
        let peer_of = BTreeMap::from_iter(survey.books.keys().map(|&peer| (self.peers[peer].member.id, peer)));
        let shared = survey.books.iter().flat_map(|(&peer, books)| books.shared.iter().map(move |it| (peer, it)));
        let shared = shared.filter_map(|(peer, (other, bytes))| Some(([peer, *peer_of.get(other)?], *bytes)));
        let spare_bytes = slabs.iter().map(|it| it.0).max().unwrap_or(0) * u64::from(fruitless_rounds / 4);
        let layout = Layout::new(&survey.books, Rule::Standbys, |_| false, &self.peers);
        let (mut moves, mut coming) = (layout.moves_between_hosts(&slabs, shared, spare_bytes), BTreeMap::new());
        let mut wanted = BTreeMap::new();
        moves.retain(|&(index, goal)| {
            let (target, bytes) = (goal.copies[1], slabs[index].0);
            let (books, coming_bytes) = (&survey.books[&target], coming.entry(target).or_insert(0));
            *coming_bytes += bytes;
            let fits = books.kept.iter().all(|(_, kept_bytes)| kept_bytes + *coming_bytes <= books.free_bytes);
            wanted.extend((!fits).then_some((target, *coming_bytes)));
            fits
        });
        if !moves.is_empty() {
            self.take_steps(&handles, &moves, Claim::Unpromised);
            return Some(Wanted::new());
        }
        Some(wanted).filter(|wanted| !wanted.is_empty()).inspect(|wanted| self.make_way(survey, wanted))
    }

    /// Vacates what is wanted, and deals the job's promises out anew.
    fn make_way(&mut self, survey: &Survey, wanted: &Wanted) {
        for (&lender, books) in survey.books.iter().filter(|(peer, _)| wanted.contains_key(peer)) {
            self.peers[lender].vacated_until = self.peers.now + VACATED_FOR;
            for &(against, kept_bytes) in &books.kept {
                let mut excess_bytes = (kept_bytes + wanted[&lender]).saturating_sub(books.free_bytes);
                for replicas in self.slabs.iter_mut().flatten() {
                    if excess_bytes > 0
                        && !replicas.lacks_a_copy(&self.peers)
                        && replicas.standbys.release_at(lender, against, &mut self.peers)
                    {
                        excess_bytes = excess_bytes.saturating_sub(replicas.bytes);
                        self.unsettled.insert(Slab::of(replicas.id));
                    }
                }
            }
        }
        let ((handles, slabs), peers) = (self.movable(), &self.peers);
        let layout = Layout::new(&survey.books, Rule::Standbys, |peer| peers.now < peers[peer].vacated_until, peers);
        let used_bytes = |peer| survey.books.get(&peer).map_or(0, |books| books.used_bytes);
        let steps = layout.deal_promises(&slabs, used_bytes, &mut self.rng);
        self.take_steps(&handles, &steps, Claim::Unpromised);
    }

    /// Tells each lender that is up with which others it shares the job's slabs, if that is news.
    pub(super) fn tell_shares(&mut self) {
        let mut shares = BTreeMap::<Peer, BTreeMap<_, u64>>::new();
        for replicas in self.slabs.iter().flatten() {
            let standbys = replicas.copies.iter().filter_map(|&copy| replicas.standbys.lender_for(copy));
            let pair = &replicas.copies[..replicas.copies.len().min(2)];
            for other in replicas.copies.iter().copied().chain(standbys) {
                for &peer in replicas.copies.iter().filter(|&&peer| peer != other) {
                    let bytes = if pair.contains(&peer) && pair.contains(&other) { replicas.bytes } else { 0 };
                    *shares.entry(peer).or_default().entry(self.peers[other].member.id).or_default() += bytes;
                }
            }
        }
        for (bytes, [one, other]) in self.reservations.iter().flat_map(|reservation| reservation.pairs()) {
            for (peer, other) in [(one, other), (other, one)] {
                *shares.entry(peer).or_default().entry(self.peers[other].member.id).or_default() += bytes;
            }
        }
        for peer in (0..).map(Peer).take(self.peers.iter().count()) {
            let shares = Vec::from_iter(shares.remove(&peer).into_iter().flatten().take(MAX_SHARERS));
            let lender = &mut self.peers[peer];
            if lender.is_up() && lender.told_shares.as_ref() != Some(&shares) {
                lender.told_shares = Some(shares.clone());
                self.peers.send(peer, Command::Shares(shares));
            }
        }
    }
}
