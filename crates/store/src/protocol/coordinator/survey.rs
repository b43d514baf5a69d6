//! What all lenders' books say at about one moment.

use std::collections::{BTreeMap, BTreeSet};

use farside_wire::control::{Abandoned, Books, Command};
use farside_wire::{JobId, SilentJobs, most_heap_bytes};

use super::peers::Peers;
use crate::protocol::view::Peer;

#[derive(Default)]
pub(super) struct Survey {
    awaited: BTreeSet<Peer>,
    pub books: BTreeMap<Peer, Books>,
    /// The books without the abandoned jobs, if room need be made only there.
    pub prospect: Option<BTreeMap<Peer, Books>>,
    /// The reservation that was waiting for room when it began. The books show nothing of what that had given back.
    pub ticket: Option<u64>,
    /// The reservations that had all their slabs by then, and were waiting to hear that all heaps are still within bounds.
    pub recounts: Vec<u64>,
    /// It has asked each lender for a [`Command::Lock`].
    pub has_locked: bool,
}

impl Survey {
    /// Asks every lender that is up.
    pub fn begin(ticket: Option<u64>, recounts: Vec<u64>, peers: &mut Peers) -> Self {
        let awaited: BTreeSet<Peer> = peers.iter().filter(|(_, it)| it.is_up()).map(|(peer, _)| peer).collect();
        awaited.iter().for_each(|&peer| peers.send(peer, Command::Survey));
        Self { awaited, ticket, recounts, ..Self::default() }
    }

    /// The books stay as it finds them, until [`Self::unlock`].
    pub fn begin_locked(ticket: Option<u64>, recounts: Vec<u64>, peers: &mut Peers) -> Self {
        let up = Vec::from_iter(peers.iter().filter(|(_, it)| it.is_up()).map(|(peer, _)| peer));
        up.into_iter().for_each(|peer| peers.send(peer, Command::Lock(true)));
        Self { has_locked: true, ..Self::begin(ticket, recounts, peers) }
    }

    pub fn unlock(&self, peers: &mut Peers) {
        self.books.keys().filter(|_| self.has_locked).for_each(|&peer| peers.send(peer, Command::Lock(false)));
    }

    /// Whether another heap than this is about to change the books.
    pub fn is_locked_against(&self, heap: JobId) -> bool {
        self.books.values().any(|books| books.locked_by.is_some_and(|locker| locker != heap))
    }

    pub fn handle_books(&mut self, peer: Peer, books: &Books) {
        if self.awaited.remove(&peer) {
            self.books.insert(peer, books.clone());
        }
    }

    pub fn handle_loss(&mut self, peer: Peer) {
        self.awaited.remove(&peer);
        self.books.remove(&peer);
    }

    pub fn has_ended(&self) -> bool {
        self.awaited.is_empty()
    }

    /// False if a lender has come, or come back, since it began. Even one that drains may be a standby.
    pub fn is_complete(&self, peers: &Peers) -> bool {
        peers.iter().all(|(peer, lender)| !lender.is_up() || self.books.contains_key(&peer))
    }

    /// All jobs' heaps. A copy that is lost counts by the room that is kept for its repair.
    pub fn heap_bytes(&self, peers: &Peers) -> u64 {
        (self.books.values().map(|books| books.used_bytes).sum::<u64>() + self.unrepaired_bytes(peers)) / 2
    }

    /// The room that is kept against the loss of lenders which are lost already.
    pub fn unrepaired_bytes(&self, peers: &Peers) -> u64 {
        let present: BTreeSet<_> = self.books.keys().map(|&peer| peers[peer].member.id).collect();
        let lost = self.books.values().flat_map(|books| &books.kept).filter(|(against, _)| !present.contains(against));
        lost.map(|(_, bytes)| bytes).sum()
    }

    /// The most heap that any layout could give the lenders that take promises, beside what they hold for other jobs.
    pub fn most_heap_bytes(&self, peers: &Peers) -> u64 {
        self.most_heap_bytes_with(|_| 0, peers)
    }

    /// Whether moving slabs might make room for that much heap. A job's reservation may have the room for repairing its own part of it.
    pub fn might_fit(&self, heap_bytes: u64, peers: &Peers) -> bool {
        heap_bytes <= self.most_heap_bytes_with(|books| books.others_covered_bytes, peers)
    }

    fn most_heap_bytes_with(&self, more_bytes: impl Fn(&Books) -> u64, peers: &Peers) -> u64 {
        let usual_bytes = self.usable(peers).map(|(_, books)| books.others_held_bytes).min().unwrap_or(0);
        let size = |(&peer, books): (&Peer, &Books)| {
            // A lender that drains holds room for copies that have moved off it, and that count in the heaps.
            let moved_bytes =
                if peers[peer].takes_copies() { 0 } else { books.others_held_bytes.saturating_sub(usual_bytes) };
            let bytes = books.used_bytes + books.free_bytes + moved_bytes + more_bytes(books);
            (peers.host(peer), bytes)
        };
        let lenders = self.books.iter().filter(|&(&peer, _)| peers[peer].takes_promises());
        most_heap_bytes(&lenders.map(size).collect::<Vec<_>>())
    }

    /// The books as they would be with all abandoned jobs gone, if there are any.
    pub fn without_abandoned(&self) -> Option<Self> {
        let jobs = self.abandoned();
        (!jobs.is_empty()).then(|| self.without(&jobs))
    }

    /// See [`Abandoned::fewest`].
    pub fn fewest_to_forfeit<T>(&self, mut place: impl FnMut(&Self) -> Option<T>) -> Option<(Vec<JobId>, T)> {
        Abandoned::fewest(self.abandoned(), |jobs| place(&self.without(jobs)))
    }

    pub fn with_prospect(&self, prospect: Self) -> Self {
        Self { books: self.books.clone(), prospect: Some(prospect.books), ..Self::default() }
    }

    fn abandoned(&self) -> Vec<JobId> {
        Abandoned::agreed(self.books.values().map(|books| (&books.abandoned[..], &books.holders[..])))
    }

    fn without(&self, jobs: &[JobId]) -> Self {
        let mut all = self.books.clone();
        for books in all.values_mut() {
            for gone in books.abandoned.extract_if(.., |it| jobs.contains(&it.job)) {
                books.used_bytes = books.used_bytes.saturating_sub(gone.used_bytes);
                books.others_held_bytes = books.others_held_bytes.saturating_sub(gone.held_bytes);
                let freed_bytes = gone.used_bytes + gone.held_bytes;
                books.free_bytes += freed_bytes.saturating_sub(books.overbooked_bytes);
                books.overbooked_bytes = books.overbooked_bytes.saturating_sub(freed_bytes);
                for (against, bytes) in &mut books.kept {
                    *bytes = bytes.saturating_sub(gone.kept.get(against).copied().unwrap_or(0));
                }
            }
        }
        Self { books: all, ..Self::default() }
    }

    /// The jobs that hold memory, and are silent wherever they do.
    pub fn silent_jobs(&self) -> SilentJobs {
        let is_heard = |job| self.books.values().any(|it| it.holders.contains(job) && !it.silent.contains(job));
        let silent: BTreeSet<_> = self.books.values().flat_map(|books| &books.silent).collect();
        SilentJobs(silent.into_iter().filter(|job| !is_heard(job)).map(ToString::to_string).collect())
    }

    /// The lenders that take copies.
    pub fn usable<'a>(&'a self, peers: &'a Peers) -> impl Iterator<Item = (Peer, &'a Books)> {
        self.books.iter().map(|(&peer, books)| (peer, books)).filter(|&(peer, _)| peers[peer].takes_copies())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_survey_is_incomplete_without_a_lender_that_has_joined_and_begun_to_drain_meanwhile() {
        let mut peers = Peers::with_lenders(&[]);
        let survey = Survey::begin(None, Vec::new(), &mut peers);
        assert!(survey.is_complete(&peers));
        peers.join(1, true);
        assert!(!survey.is_complete(&peers));
    }
}
