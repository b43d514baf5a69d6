//! The story of a lender whose machine crashes, and is resumed from a snapshot that lacks the job's latest writes.
//!
//! No read may return an old value, and no sync may count on an old copy, even if caretakers have cloned it meanwhile.

use std::time::Duration;

use farside_lender::caretaker::{Held, last_copy_bytes};
use farside_lender::ledger::Ledger;
use farside_wire::control::Command;
use farside_wire::{Epoch, Version};

use super::World;
use crate::protocol::Loss;
use crate::simulator::Tally;
use crate::simulator::lender::{Lender, Memory};
use crate::simulator::network::JOB;

/// A ledger with the same copies of the job, in the same epochs and versions, under the same account number.
fn snapshot_of(lender: &Lender) -> Ledger<Memory> {
    let (mut ledger, stock) = (Ledger::new(lender.member.capacity_bytes), lender.ledger.stock(JOB));
    ledger.open_session(JOB, 0);
    assert_eq!(ledger.stock(JOB).room.account, stock.room.account);
    for Held { slab, bytes, epoch, version, .. } in stock.copies {
        let Some(cells) = lender.cells(slab) else { continue };
        let fence = |epoch| Command::Fence { slab, epoch, floor: Epoch(0), version: Version(0) };
        let written_in = Epoch(u32::try_from(version.0 >> u32::BITS).unwrap());
        ledger.handle_command(JOB, 0, Command::Reserve { slab, bytes, replaces: None }, |_| Some(Memory::new(cells)));
        ledger.handle_command(JOB, 0, fence(written_in), |_| None);
        for _ in Version::start_of(written_in).0..version.0 {
            ledger.admit_write(JOB, slab, written_in, Version(0)).unwrap();
        }
        ledger.handle_command(JOB, 0, fence(epoch), |_| None);
    }
    ledger
}

impl World {
    /// The job runs on meanwhile, or is suspended until the caretakers have repaired for it, and perhaps drained that lender.
    pub fn run_with_a_resumed_lender(self) -> Tally {
        self.run_with_a_snapshot(false, usize::MAX)
    }

    /// The machine is resumed while the first writes that it has lost are still in flight, so that others could make up their count.
    pub fn run_with_a_lender_resumed_in_an_instant(self, max_channels: usize) -> Tally {
        self.run_with_a_snapshot(true, max_channels)
    }

    /// The job is suspended in the middle of its writes, and in some seeds a lender is resumed from a snapshot that lacks the last.
    /// Each lender in turn must soon be free to stop, and only when the others have all that has completed.
    pub fn run_suspended_beside_lagging_copies(mut self) -> Tally {
        self.wait_for_ever();
        self.fill();
        self.settle();
        let holders = Vec::from_iter(self.newest_copies().into_values().flatten());
        let Some(index) = self.network.rng.choice(holders) else { return self.network.tally };
        let snapshot = self.network.rng.bool().then(|| snapshot_of(&self.lenders[index]));
        let time = Duration::from_millis(self.network.rng.choice([10, 30, 300]).unwrap());
        self.work_for(time);
        if snapshot.is_some() {
            self.wait_until("the job to have had its replies", |world| world.submitted.is_empty());
        }
        self.suspend(Duration::MAX);
        if let Some(snapshot) = snapshot {
            self.resume(index, snapshot);
        }
        self.wait_until_all_are_free_to_stop();
        self.suspend(self.network.now);
        self.work_for(Duration::from_secs(1));
        self.recover()
    }

    /// Waits until no living lender has a last copy of the absent job's. Whenever one has none, the others must have all that has completed.
    pub(super) fn wait_until_all_are_free_to_stop(&mut self) {
        self.wait_until("all lenders to be free to stop", |world| {
            let living = world.living();
            let stocks = Vec::from_iter(world.lenders.iter().map(|lender| lender.ledger.stock(JOB)));
            let mut are_all_free = living.iter().all(|&lender| !stocks[lender].is_heard);
            for &own in living.iter().filter(|&&own| !stocks[own].is_heard) {
                let others = Vec::from_iter(living.iter().filter(|&&it| it != own).map(|&it| &stocks[it]));
                if last_copy_bytes(&stocks[own], &others, |_| true) > 0 {
                    world.network.count("a lender could not stop");
                    are_all_free = false;
                    continue;
                }
                for model in world.live_models() {
                    let is_another = |lender| lender != own && living.contains(&lender);
                    world.check_hosts(model, &world.models[model].completed, 1, is_another);
                }
            }
            are_all_free
        });
    }

    fn run_with_a_snapshot(mut self, is_instant: bool, max_channels: usize) -> Tally {
        self.rounds = self.network.rng.bool().then(Default::default);
        self.wait_for_ever();
        self.channels.truncate(max_channels);
        self.fill();
        self.settle();
        let holders = Vec::from_iter(self.newest_copies().into_values().flatten());
        let Some(index) = self.network.rng.choice(holders) else { return self.network.tally };
        let snapshot = snapshot_of(&self.lenders[index]);
        let completed = Vec::from_iter(self.models.iter().map(|model| model.completed));
        let time = Duration::from_millis(self.network.rng.choice([30, 300, 1000]).unwrap());
        self.work_for(time);
        if is_instant {
            self.resume(index, snapshot);
            self.work_for(time);
            // No copy is judged before the job has had the time for a new session.
            let until = self.network.now + Duration::from_secs(2);
            self.wait_until("a new session", |world| world.network.now >= until);
            return self.recover();
        }
        self.wait_until("the job to have had its replies", |world| world.submitted.is_empty());
        // Once each slab has a completed write that the snapshot lacks, the crash may come under load.
        if self.live_models().into_iter().all(|model| self.models[model].completed != completed[model]) {
            self.work_for(time);
            self.network.count("crash under load");
        }

        let is_suspended = self.network.rng.bool();
        if is_suspended {
            self.suspend(Duration::MAX);
        }
        let away_until = self.network.now + Duration::from_millis(self.network.rng.choice([0, 300, 8000]).unwrap());
        self.lenders[index].paused_until = away_until;
        self.wait_until("the machine", |world| world.network.now >= away_until);
        self.resume(index, snapshot);

        if is_suspended {
            self.lenders[index].member.draining = self.network.rng.bool();
            self.announce();
            let until = self.network.now + Duration::from_secs(8);
            self.wait_until("some rounds", |world| world.network.now >= until);
            self.suspend(self.network.now);
        }
        self.work_for(Duration::from_secs(1));
        self.recover()
    }

    pub(super) fn has_stale_copy(&self, model: usize) -> bool {
        let tables = self.view.read();
        let route = tables.routes.get(self.models[model].slab.index()).and_then(Option::as_ref);
        route.is_some_and(|route| self.stale_slabs.contains(&route.id))
    }

    /// Idle data connections live on, as they would if nothing had crossed them since the snapshot.
    fn resume(&mut self, index: usize, snapshot: Ledger<Memory>) {
        let old = &self.lenders[index];
        let connections = self.network.connections.iter().filter(|(_, connection)| connection.machine == old.machine);
        let busy = connections.filter(|&(&id, connection)| {
            !old.serves_data_on(id) || old.is_applying(id) || !connection.to_lender.is_empty()
        });
        for id in Vec::from_iter(busy.map(|(&id, _)| id)) {
            self.network.cut(id, Loss::Broken);
            self.lenders[index].forget(id, &mut self.network);
        }
        let lender = &mut self.lenders[index];
        let mut copies = snapshot.complete_copies();
        if copies.any(|(_, slab, copy)| lender.cells(slab).is_some_and(|cells| cells != copy.memory().get())) {
            self.network.count("writes were lost");
        }
        drop(copies);
        self.stale_slabs.extend(lender.ledger.copies().chain(snapshot.copies()).map(|(_, slab, _)| slab));
        lender.go_back_to(snapshot);
        if let Some(sync) = &mut self.sync {
            // It may have had its answers already.
            sync.floors.clear();
        }
    }
}
