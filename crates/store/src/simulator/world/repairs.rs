//! The stories of repairs that lose their source, their target or both, while writes are waiting.
//!
//! The lender that was lost first has only seemed dead, so nothing may be lost.

use std::sync::Arc;
use std::time::Duration;

use farside_wire::{Secret, SlabId};

use super::{FAULTY_TIME, World};
use crate::protocol::Config;
use crate::simulator::Tally;
use crate::simulator::job::{Channel, Control};
use crate::simulator::lender::Lender;
use crate::simulator::network::JOB;

/// One that is under way, with its lenders.
pub(super) struct Repair {
    pub slab: SlabId,
    pub lost: usize,
    pub source: usize,
    pub target: usize,
}

impl World {
    pub fn run_with_broken_repairs(mut self) -> Tally {
        self.wait_for_ever();
        while self.network.now < 3 * FAULTY_TIME {
            self.lose_lenders_for_a_while();
            let victim = self.repair().and_then(|it| self.network.rng.choice([it.source, it.target]));
            if let Some(victim) = victim.filter(|_| self.network.one_in(60) && self.is_repaired()) {
                if self.repair().is_some_and(|it| victim == it.source && !self.lenders[it.target].is_alive) {
                    self.network.count("both ends of a repair crashed");
                }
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

    /// A repair of the loss of a lender that lives. Its target may have died.
    pub(super) fn repair(&self) -> Option<Repair> {
        let tables = self.view.read();
        tables.routes.iter().flatten().find_map(|route| {
            let holder = |is_up| route.copies.iter().find(|peer| tables.contacts[peer.index()].is_up == is_up);
            let [lost, source] = [holder(false)?, holder(true)?].map(|&peer| self.index_of(peer));
            let is_target = |it: &Lender| it.ledger.holds(JOB, route.id) && it.cells(route.id).is_none();
            let repair = Repair { slab: route.id, lost, source, target: self.lenders.iter().rposition(is_target)? };
            (route.copies.len() == 2 && self.lenders[lost].is_alive).then_some(repair)
        })
    }
}
