//! Tells every lender which slabs are gone for good.
//!
//! A slab's own lenders are told to free it, but one may be away, and the job suspended when it returns. Its caretaker would then take
//! the copy for the last of a living slab, and repair it. So all lenders know all releases, and caretakers ask each other.

use std::collections::BTreeSet;
use std::ops::Range;

use farside_wire::control::Command;

use super::Coordinator;
use crate::protocol::view::Peer;

/// So many fit in a small packet.
const RUNS_PER_COMMAND: usize = 64;

/// Runs of [serial numbers](farside_wire::SlabId::serial), each by its start and its end. There is at most one after each living slab.
pub(super) type Releases = BTreeSet<(u64, u64)>;

impl Coordinator {
    /// Sends each lender that is up what it has not been told in its session.
    pub(super) fn tell_releases(&mut self) {
        let reserving = self.reservations.iter().flat_map(|it| &it.parts).map(|part| part.id);
        let living = self.slabs.iter().flatten().map(|it| it.id).chain(reserving).map(|id| id.serial());
        let mut bounds = Vec::from_iter(living.chain([0, self.peers.serial + 1]));
        bounds.sort_unstable();
        let all: Releases = bounds.windows(2).map(|it| (it[0] + 1, it[1])).filter(|(start, end)| start < end).collect();
        let as_range = |&(start, end): &(u64, u64)| start..end;
        let new: Vec<Range<u64>> = all.difference(&self.releases).map(as_range).collect();
        let whole: Vec<Range<u64>> = all.iter().map(as_range).collect();
        for peer in (0..).map(Peer).take(self.peers.iter().count()) {
            let lender = &mut self.peers[peer];
            let is_listening = lender.is_up() && lender.has_session;
            let runs = if std::mem::replace(&mut lender.knows_releases, is_listening) { &new } else { &whole };
            for runs in runs.chunks(RUNS_PER_COMMAND).filter(|_| is_listening) {
                self.peers.send(peer, Command::Release(runs.to_vec()));
            }
        }
        self.releases = all;
    }
}
