//! The story of repairs that lose their source, or their target, after writes have gone on beside them.
//!
//! The lender that was lost first has only seemed dead, so each crash is a single failure, and nothing may be lost.

use std::sync::Arc;
use std::time::Duration;

use farside_wire::{Secret, SlabId};

use super::{FAULTY_TIME, World};
use crate::protocol::{Config, Peer, Route};
use crate::simulator::Tally;
use crate::simulator::job::{Channel, Control};
use crate::simulator::lender::Lender;
use crate::simulator::model::Cells;
use crate::simulator::network::JOB;

/// The incomplete copy that has the writes which a lost lender has missed.
pub(super) fn patch_of(route: &Route) -> Option<&Peer> {
    route.filling.as_ref().filter(|_| !route.stale.is_empty())
}

/// The copy that would come of finishing the one lender's from the other's.
pub(super) fn patched(patch: &Lender, stale: &Lender, slab: SlabId) -> Option<Cells> {
    let (known, rest) = (patch.known_cells(slab)?, stale.source_cells(slab)?);
    Some(std::array::from_fn(|cell| known[cell].unwrap_or(rest[cell])))
}

impl World {
    pub fn run_with_broken_repairs(mut self) -> Tally {
        self.wait_for_ever();
        while self.network.now < 3 * FAULTY_TIME {
            self.lose_lenders_for_a_while();
            let patch = self.view.read().routes.iter().flatten().find_map(patch_of).copied();
            let victim =
                if self.network.rng.bool() { self.source_of_a_patch() } else { patch.map(|it| self.index_of(it)) };
            let is_safe = self.is_repaired() && !self.has_lost_a_patch();
            if let Some(victim) = victim.filter(|_| self.network.one_in(60) && is_safe) {
                self.lenders[victim].is_alive = false;
                if self.network.rng.bool() {
                    self.add_lender(None, 3);
                    self.announce();
                }
            } else if self.network.one_in(self.calm_steps) {
                self.fault();
            } else if self.network.one_in(100) {
                let max_notes_bytes = if self.network.one_in(4) { 0 } else { usize::MAX };
                self.network.rng.choice(&mut self.lenders).unwrap().ledger.max_notes_bytes = max_notes_bytes;
            }
        }
        self.recover()
    }

    /// Lenders fall silent and return. The repairs that this begins lose their targets and their sources, one straight after the other.
    pub fn run_with_needless_repairs(mut self) -> Tally {
        self.wait_for_ever();
        while self.network.now < 3 * FAULTY_TIME {
            self.lenders.iter_mut().for_each(|lender| lender.pull_time = Duration::from_millis(600));
            let (index, until) = (self.network.rng.usize(..self.lenders.len()), self.network.later());
            let id = self.lenders[index].member.id;
            let is_copying = self.view.read().contacts.iter().any(|it| it.id == id && it.is_copying);
            if is_copying && self.network.one_in(15) && self.is_repaired() {
                self.lenders[index].is_alive = false;
                self.network.count("crash in a needless repair");
                self.add_lender(None, 3);
                self.announce();
            } else if self.network.one_in(200) {
                self.lenders[index].paused_until = until;
            } else if self.network.one_in(200) {
                self.network.outages[self.lenders[index].machine].from_job = until;
            }
            self.allocate();
            self.step(true);
            self.live_models().into_iter().for_each(|model| self.check_copies(model));
        }
        self.recover()
    }

    /// Whether a crash has left completed writes with one holder.
    fn has_lost_a_patch(&self) -> bool {
        let patches = Vec::from_iter(self.view.read().routes.iter().flatten().filter_map(patch_of).copied());
        patches.into_iter().any(|patch| !self.lenders[self.index_of(patch)].is_alive)
    }

    /// No request may fail, and only the story itself crashes lenders.
    pub(super) fn wait_for_ever(&mut self) {
        let (seed, relays) = (self.network.rng.u64(..), self.network.rng.bool());
        let config = Config { unreachable_timeout: Duration::MAX, relays, ..Config::new(JOB, Secret::from_bytes(b"")) };
        self.view = Arc::default();
        self.control = Control::new(&self.view, &config, seed);
        self.channels = (0..3).map(|index| Channel::new(&self.view, &config, seed ^ index)).collect();
        (self.is_reckless, self.is_skewed, self.may_crash) = (false, false, false);
        self.announce();
    }

    /// A step, with slow pulls, in which a lender may begin to seem dead.
    pub(super) fn lose_lenders_for_a_while(&mut self) {
        self.lenders.iter_mut().for_each(|lender| lender.pull_time = Duration::from_millis(600));
        if self.network.one_in(150) {
            let machine = self.network.rng.usize(..self.network.outages.len());
            self.network.outages[machine].refuses = self.network.later();
        }
        self.allocate();
        self.step(true);
        self.live_models().into_iter().for_each(|model| self.check_copies(model));
    }

    /// A lender that has the only complete copy of a slab.
    pub(super) fn source_of_a_patch(&self) -> Option<usize> {
        let source = self.view.read().routes.iter().flatten().find(|route| !route.stale.is_empty())?.copies[0];
        Some(self.index_of(source))
    }
}
