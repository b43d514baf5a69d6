//! The story of a heap whose process dies at any moment, and which a new owner takes over from whereabouts that are out of date.
//!
//! It ends as any other heap does: two copies of each slab that was adopted, with their standbys, and nothing of the others.

use std::time::Duration;

use farside_wire::{Secret, Whereabouts};

use super::World;
use crate::protocol::Config;
use crate::simulator::Tally;
use crate::simulator::job::{Channel, Control};
use crate::simulator::network::JOB;

impl World {
    pub fn run_orphaned(mut self, seed: u64) -> Tally {
        self.wait_for_ever();
        self.fill();
        self.wait_until("the last writes", |world| {
            world.submitted.is_empty() && world.reserving == 0 && world.sync.is_none()
        });
        let mut slabs = Vec::new();
        for model in self.live_models() {
            if self.network.one_in(4) {
                (self.models[model].is_released, self.models[model].is_checked) = (true, false);
            } else {
                slabs.extend(self.view.read().whereabouts(self.models[model].slab));
            }
        }
        let pull_time = Duration::from_millis(self.network.rng.choice([0, 600]).unwrap());
        self.lenders.iter_mut().for_each(|lender| lender.pull_time = pull_time);

        // The old owner moves copies, and then the caretakers may.
        self.suffer_for_a_while();
        self.control.die(&mut self.network);
        self.suffer_for_a_while();
        for generation in 1..=self.network.rng.u16(1..=2) {
            self.control.die(&mut self.network);
            self.adopt(generation, &slabs, seed);
            self.suffer_for_a_while();
        }

        self.settle();
        self.wait_for_standbys();
        self.wait_until("the old owner's promises to end", |world| {
            let living = world.lenders.iter().filter(|lender| lender.is_alive);
            living.flat_map(|lender| lender.ledger.promises()).count() <= 2 * slabs.len()
        });
        self.network.tally
    }

    fn adopt(&mut self, generation: u16, slabs: &[Whereabouts], seed: u64) {
        let config =
            Config { generation, unreachable_timeout: Duration::MAX, ..Config::new(JOB, Secret::from_bytes(b"")) };
        self.view = Default::default();
        self.control = Control::new(&self.view, &config, seed);
        self.channels = vec![Channel::new(&self.view, &config, seed)];
        self.announce();
        self.control.coordinator.handle_adopt(0, slabs.to_vec());
        // Its end is told as that of a sync is, but vouches for nothing.
        self.sync = Some(super::Sync { floors: Vec::new(), were_alive: Vec::new() });
        self.wait_until("the adoption", |world| {
            world.perhaps_fail();
            world.sync.is_none()
        });
        let has_moved = |old: &Whereabouts| {
            let new = self.view.read().whereabouts(crate::Slab::of(old.id)).unwrap();
            new.copies.iter().any(|new| old.copies.iter().all(|old| old.lender != new.lender))
        };
        if slabs.iter().any(has_moved) {
            self.network.count("adopted a copy that had moved");
        }
        self.begin_sync();
    }

    fn suffer_for_a_while(&mut self) {
        let until = self.network.now + Duration::from_millis(self.network.rng.choice([0, 100, 1000, 5000]).unwrap());
        self.wait_until("some faults", |world| {
            world.perhaps_fail();
            world.network.now >= until
        });
    }

    fn perhaps_fail(&mut self) {
        if self.network.one_in(self.calm_steps) {
            self.fault();
        }
    }
}
