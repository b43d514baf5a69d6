//! One seed's cluster, workload and faults, and the checks on them.

mod absence;
mod orphans;
mod pauses;
mod repairs;
mod rounds;
mod slowness;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use farside_wire::control::Command;
use farside_wire::{Class, Epoch, JobId, LenderId, Member, SLAB_UNIT_BYTES, Secret, SlabId, Version};

use super::Tally;
use super::job::{Channel, Control};
use super::lender::{self, Lender, Memory};
use super::model::{CELLS, Frame, Model};
use super::network::{JOB, Network, address_of};
use crate::protocol::{Completion, Config, Loss, Peer, Placement, Unreachable, View};
use absence::Absence;

const FAULTY_TIME: Duration = Duration::from_secs(6);
/// The job's patience may have grown to ten seconds, and a connection is given many times that.
const RECOVERY_LIMIT: Duration = Duration::from_secs(900);
const MAX_IN_FLIGHT: usize = 12;
const MAX_SLABS: usize = 5;
/// Competes for the lenders' memory.
const RIVAL: JobId = JobId(2);

struct Submitted {
    model: usize,
    frame: Frame,
    /// What had been acknowledged when it was submitted.
    floor: [u32; CELLS],
}

/// How things stood when a sync was called.
struct Sync {
    /// By model, what had been acknowledged.
    floors: Vec<[u32; CELLS]>,
    /// By lender.
    were_alive: Vec<bool>,
}

pub struct World {
    network: Network,
    view: Arc<View>,
    control: Control,
    channels: Vec<Channel>,
    /// Every lender that has ever run.
    lenders: Vec<Lender>,
    models: Vec<Model>,
    submitted: BTreeMap<u64, Submitted>,
    last_token: u64,
    reserving: usize,
    sync: Option<Sync>,
    placement: Placement,
    /// Machines take turns among so many hosts' names.
    hosts: usize,
    /// Hosts take turns among so many racks, if there are any.
    racks: Option<usize>,
    /// Lenders crash whenever they like, so data may be lost. Requests may then fail, but never lie.
    is_reckless: bool,
    may_crash: bool,
    /// The slabs of a lender whose memory has gone back. For those it counts as a loss, of which the job hears only when it next asks.
    stale_slabs: BTreeSet<SlabId>,
    /// There are many lenders, and nearly all requests read one slab.
    is_skewed: bool,
    /// A write that is alone in its cells is withdrawn rather than held. Any channel may then write those cells.
    withdraws: bool,
    /// One step in this many brings a fault.
    calm_steps: u32,
    /// Only in the story in which the job is suspended, and the lenders' caretakers run.
    absence: Option<Absence>,
    /// Only in the story with rounds: the first and the last token of each that is in flight.
    rounds: Option<BTreeMap<u64, u64>>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut network = Network::new(seed);
        let (is_reckless, is_skewed) = (network.one_in(5), network.one_in(10));
        let config = Config {
            unreachable_timeout: if is_reckless { Duration::from_secs(1) } else { Duration::MAX },
            credits: !network.one_in(8),
            balancing: !network.one_in(8),
            relays: !network.one_in(4),
            ..Config::new(JOB, Secret::from_bytes(b""))
        };
        let (view, rng) = (Arc::default(), &mut network.rng);
        let (lenders, models, submitted, last_token, reserving) = Default::default();
        let mut world = Self {
            control: Control::new(&view, &config, seed),
            channels: (0..rng.u64(1..=3)).map(|index| Channel::new(&view, &config, seed ^ index)).collect(),
            placement: Placement::new(rng.usize(..3)),
            hosts: [usize::MAX, 2, 3, 4][rng.usize(..4)],
            racks: None,
            calm_steps: rng.choice([15, 60, 250]).unwrap(),
            network,
            view,
            lenders,
            models,
            submitted,
            last_token,
            reserving,
            sync: None,
            is_reckless,
            may_crash: true,
            stale_slabs: BTreeSet::new(),
            withdraws: false,
            is_skewed,
            absence: None,
            rounds: None,
        };
        for _ in 0..if is_skewed { 16 } else { world.network.rng.usize(2..7) } {
            world.add_lender(None, if is_skewed { 20 } else { 3 });
        }
        world.announce();
        world
    }

    /// Puts its hosts in two or three racks, for any story. In the end no slab may be within one while another has room.
    pub fn in_racks(mut self) -> Self {
        self.racks = Some(self.network.rng.usize(2..=3));
        for index in 0..self.lenders.len() {
            self.lenders[index].member.rack = self.rack_of(self.lenders[index].machine);
        }
        self.announce();
        self
    }

    /// Lets writes be withdrawn, in any story.
    pub fn withdrawing(self) -> Self {
        Self { withdraws: true, ..self }
    }

    fn rack_of(&self, machine: usize) -> Option<String> {
        self.racks.map(|racks| format!("rack{}", machine % self.hosts % racks))
    }

    /// No lender fails, but all are slow, and shed connections as a crowded one does. Each write takes a little of the
    /// unreachable timeout, and a queue of them far more than all of it. No request may fail.
    pub fn run_congested(mut self, seed: u64) -> Tally {
        let unreachable_timeout = Duration::from_secs(1);
        let config = Config { unreachable_timeout, credits: false, ..Config::new(JOB, Secret::from_bytes(b"")) };
        self.channels = (0..3).map(|index| Channel::new(&self.view, &config, seed ^ index)).collect();
        (self.is_reckless, self.is_skewed, self.may_crash) = (false, false, false);
        self.lenders.iter_mut().for_each(|lender| lender.write_time = unreachable_timeout / 10);
        while self.network.now < 3 * FAULTY_TIME {
            let connections: Vec<_> = self.channels.iter().flat_map(Channel::answered_connections).collect();
            if let Some(id) = self.network.rng.choice(connections).filter(|_| self.network.one_in(4)) {
                self.network.cut(id, Loss::Broken);
            }
            self.allocate();
            self.step(true);
        }
        self.recover()
    }

    /// For many times the timeout, the lenders shed every data connection before it has answered. No request may fail.
    pub fn run_with_all_shed(mut self, seed: u64) -> Tally {
        let config =
            Config { unreachable_timeout: Duration::from_secs(1), ..Config::new(JOB, Secret::from_bytes(b"")) };
        self.channels = vec![Channel::new(&self.view, &config, seed)];
        (self.is_reckless, self.is_skewed, self.may_crash) = (false, false, false);
        self.lenders.iter_mut().for_each(|lender| lender.write_time = Duration::from_millis(10));
        while self.network.now < 2 * FAULTY_TIME {
            for (id, machine) in Vec::from_iter(self.network.connections.iter().map(|(&id, it)| (id, it.machine))) {
                if self.network.now > FAULTY_TIME / 3 && self.lenders[machine].serves_data_on(id) {
                    *self.lenders[machine].ledger.shed_connections.get_mut() += 1;
                    self.network.cut(id, Loss::Broken);
                }
            }
            self.allocate();
            self.step(true);
        }
        self.recover()
    }

    /// In a world with a hot slab, lenders keep changing their word on whether they are saturated. Other worlds are not played.
    pub fn run_with_fickle_saturation(mut self) -> Tally {
        self.network.is_saturation_fickle = true;
        if self.is_skewed { self.run() } else { Tally::new() }
    }

    pub fn run(mut self) -> Tally {
        while self.network.now < FAULTY_TIME {
            if self.network.one_in(self.calm_steps) {
                self.fault();
            }
            self.allocate();
            self.step(true);
        }
        self.recover()
    }

    /// Pulls take seconds, so that many writes meet them. Besides the usual faults, lenders are often lost: they crash, or if
    /// the seed is odd, they seem to and come back.
    pub fn run_with_slow_pulls(mut self, seed: u64) -> Tally {
        let only_seem_dead = seed % 2 == 1;
        // A crash while a lender seems dead would be a second failure.
        self.may_crash = !only_seem_dead;
        while self.network.now < 2 * FAULTY_TIME {
            self.lenders.iter_mut().for_each(|lender| lender.pull_time = Duration::from_millis(600));
            let index = self.network.rng.usize(..self.lenders.len());
            if self.network.one_in(200) && only_seem_dead {
                self.network.outages[self.lenders[index].machine].refuses = self.network.later();
            } else if self.network.one_in(200) && !only_seem_dead && self.is_repaired() {
                self.lenders[index].is_alive = false;
            } else if self.network.one_in(self.calm_steps) {
                self.fault();
            }
            self.allocate();
            self.step(true);
            self.live_models().into_iter().for_each(|model| self.check_copies(model));
        }
        self.recover()
    }

    /// Besides the usual faults, some or all lenders are cut off from each other for good, also those that have yet to join.
    pub fn run_apart(mut self) -> Tally {
        const MACHINES: usize = 20;
        let (chances, outcast) = (self.network.rng.choice([1, 2, 10]).unwrap(), self.network.rng.usize(..4));
        let pairs = (0..MACHINES).flat_map(|one| (0..one).map(move |other| [one, other]));
        let severed = pairs.filter(|pair| pair.contains(&outcast) || self.network.one_in(chances)).collect();
        while !self.network.one_in(100) {
            self.allocate();
            self.step(true);
        }
        self.network.severed = severed;
        self.run_with_slow_pulls(0)
    }

    fn recover(mut self) -> Tally {
        self.settle();
        self.network.tally
    }

    fn settle(&mut self) {
        // However full the cluster was, there is room for repair now.
        self.add_lender(None, 100);
        self.add_lender(None, 100);
        self.announce();
        while let Some(trouble) = self.trouble() {
            assert!(self.network.now < RECOVERY_LIMIT, "{trouble} long after the last fault: {:#?}", self.view);
            self.step(false);
        }
        (0..self.models.len()).for_each(|model| self.check_route(model));
    }

    fn step(&mut self, submits: bool) {
        let limit_us = self.network.rng.choice([200, 5_000, 20_000]).unwrap();
        let elapsed = Duration::from_micros(self.network.rng.u64(1..limit_us));
        self.network.now += elapsed;
        let now = self.network.now;
        if now >= self.control.thread.away_until && !self.control.is_dead {
            self.control.step(elapsed, &mut self.network);
            self.take_grants();
            self.end_sync(submits);
        }
        if submits && self.sync.is_none() && self.network.one_in(60) {
            self.begin_sync();
        }
        for index in 0..self.channels.len() {
            if now >= self.channels[index].thread.away_until {
                while submits && self.channels[index].dispatcher.in_flight() < MAX_IN_FLIGHT && self.network.one_in(3) {
                    self.submit(index);
                }
                for completion in self.channels[index].step(elapsed, &mut self.control.notices, &mut self.network) {
                    self.each_of(completion).into_iter().for_each(|completion| self.complete(index, completion));
                }
            }
        }
        self.run_lenders();
        if self.absence.is_some() {
            return self.run_caretakers();
        }
        for route in self.view.read().routes.iter().flatten() {
            assert!(
                self.span_two_hosts(route.copies.iter().map(|&peer| self.index_of(peer))),
                "one host has {route:?}"
            );
        }
    }

    fn index_of(&self, peer: Peer) -> usize {
        usize::try_from(self.view.read().contacts[peer.index()].id.0).unwrap()
    }

    fn span_two_hosts(&self, lenders: impl IntoIterator<Item = usize>) -> bool {
        lenders.into_iter().map(|index| &self.lenders[index].member.host).collect::<BTreeSet<_>>().len() >= 2
    }

    fn run_lenders(&mut self) {
        let (network, lenders) = (&mut self.network, &mut self.lenders);
        let mut connections: Vec<_> = network.connections.iter().map(|(&id, c)| (id, c.machine)).collect();
        network.rng.shuffle(&mut connections);
        for (id, machine) in connections {
            let lender = lenders.iter_mut().rfind(|lender| lender.machine == machine).unwrap();
            if !lender.is_alive || network.now < network.outages[machine].refuses {
                network.cut(id, Loss::Refused);
            } else if network.now >= lender.paused_until {
                lender.serve(id, network);
            }
            let connection = &network.connections[&id];
            if connection.is_abandoned
                && (!lender.is_alive || connection.to_lender.is_empty() || network.is_severed(id))
                && !lender.is_applying(id)
            {
                lenders.iter_mut().for_each(|lender| lender.forget(id, network));
                network.connections.remove(&id);
            }
        }
        for index in 0..lenders.len() {
            if lenders[index].is_alive && network.now >= lenders[index].paused_until {
                lender::pull(lenders, index, network);
            }
        }
    }

    fn live_models(&self) -> Vec<usize> {
        (0..self.models.len()).filter(|&model| !self.models[model].is_released).collect()
    }

    fn allocate(&mut self) {
        let live = self.live_models();
        if self.reserving == 0 && live.len() < MAX_SLABS && (live.is_empty() || self.network.one_in(40)) {
            let rng = &mut self.network.rng;
            let sizes: Vec<u64> = (0..rng.u32(1..=2)).map(|_| rng.u64(1..=2) * SLAB_UNIT_BYTES).collect();
            self.control.coordinator.handle_reserve(0, &sizes, self.placement.clone());
            self.reserving += 1;
        } else if !self.is_skewed && !live.is_empty() && self.network.one_in(200) {
            let model = self.network.rng.choice(live).unwrap();
            self.release(model);
        }
    }

    fn release(&mut self, model: usize) {
        let model = &mut self.models[model];
        (model.is_released, model.is_checked) = (true, false);
        self.control.coordinator.handle_release(model.slab);
    }

    fn take_grants(&mut self) {
        while let Some((_, grant)) = self.control.coordinator.poll_grant() {
            self.reserving -= 1;
            let Ok((slabs, placement)) = grant else {
                self.network.count("reservation refused");
                continue;
            };
            self.placement = placement;
            for slab in slabs {
                self.models.push(Model::new(slab, self.models.len() + 1));
                self.check_copies(self.models.len() - 1);
            }
        }
    }

    fn begin_sync(&mut self) {
        let floors = self.models.iter().map(|model| model.completed).collect();
        self.sync = Some(Sync { floors, were_alive: self.lenders.iter().map(|lender| lender.is_alive).collect() });
        self.control.coordinator.handle_sync(0);
    }

    /// Whichever host were lost now, another would have all that a sync has answered for. Now and then one is killed.
    /// A lender that has died since the call counts as living, as no protocol could rule that out.
    fn end_sync(&mut self, may_kill: bool) {
        let Some((_, result)) = self.control.coordinator.poll_sync() else { return };
        let Sync { floors, were_alive } = self.sync.take().expect("it ends once");
        if let Err(error) = result {
            assert!(self.may_fail(&error), "{error}");
            return self.network.count("sync failed");
        }
        self.network.count("sync");
        let was_alive = |index: usize| were_alive.get(index).is_none_or(|&was_alive| was_alive);
        if self.absence.is_some() {
            return floors.iter().enumerate().for_each(|(model, floor)| self.check_hosts(model, floor, 2, was_alive));
        }
        let mut holders = Vec::new();
        for (model, floor) in self.models.iter().zip(&floors).filter(|(model, _)| model.is_checked) {
            let tables = self.view.read();
            let route = tables.routes[model.slab.index()].as_ref().unwrap();
            let living: Vec<usize> =
                route.copies.iter().map(|&it| self.index_of(it)).filter(|&index| was_alive(index)).collect();
            assert!(self.span_two_hosts(living.clone()), "a sync succeeded, and one crash would lose {route:?}");
            for &holder in &living {
                model.check(&self.lenders[holder].cells(route.id).expect("it can be read"), floor, "a synced copy");
            }
            holders.extend(living);
        }
        let is_only_crash = self.lenders.iter().enumerate().all(|(index, it)| it.is_alive == was_alive(index));
        if may_kill && self.may_crash && is_only_crash && self.network.one_in(self.calm_steps) {
            self.network.rng.choice(holders).into_iter().for_each(|holder| self.lenders[holder].is_alive = false);
            self.network.count("crash straight after a sync");
        }
    }

    fn submit(&mut self, channel: usize) {
        let (live, is_hot) = (self.live_models(), self.is_skewed && !self.network.one_in(150));
        let rng = &mut self.network.rng;
        let Some(index) = (if is_hot { live.first().copied() } else { rng.choice(live) }) else { return };
        let model = &mut self.models[index];
        let writes = (!is_hot && rng.bool()).then(|| model.begin_write(channel, rng));
        if writes.is_none() && self.rounds.is_some() {
            return self.submit_round(channel, index);
        }
        self.last_token += 1;
        let is_withdrawable = self.withdraws && writes.is_some_and(|writes| model.is_alone(&writes));
        let token = self.last_token | if is_withdrawable { Completion::WITHDRAWABLE } else { 0 };
        let bytes = rng.choice([8, 100 << 10, 2 << 20]).unwrap();
        let frame =
            Frame { token, slab: SlabId(0), epoch: Epoch(0), version: Version(0), tag: 0, bytes, writes, parts: None };
        self.submitted.insert(token, Submitted { model: index, frame, floor: model.completed });
        self.channels[channel].dispatcher.handle_request(model.slab, rng.choice(Class::ALL).unwrap(), token, frame);
    }

    fn complete(&mut self, channel: usize, Completion { token, result }: Completion) {
        let Submitted { model: index, frame, floor } = self.submitted.remove(&token).expect("it completes once");
        let (model, received) = (&mut self.models[index], self.channels[channel].received.remove(&token));
        match (result, frame.writes) {
            (Err(error), Some(writes)) if error.is_withdrawn => {
                assert!(token & Completion::WITHDRAWABLE != 0, "a write was withdrawn that should have waited");
                model.withdraw_write(&writes);
                self.network.count("write withdrawn");
            }
            (Err(error), writes) => {
                assert!(self.may_fail(&error), "{error}");
                self.models[index].is_checked &= writes.is_none();
                self.network.count("unreachable");
            }
            (Ok(()), None) => {
                assert!(received.is_some() || model.is_released, "a read completed without a reply");
                model.check(&received.unwrap_or_default(), &floor, "a read");
                self.network.count("read");
            }
            (Ok(()), Some(writes)) => {
                let holders = self.lenders.iter().filter(|lender| lender.applied.contains(&token));
                let hosts: BTreeSet<_> = holders.map(|lender| &lender.member.host).collect();
                assert!(hosts.len() >= 2 || model.is_released, "a write completed on fewer than two hosts");
                model.complete_write(&writes);
                self.check_copies(index);
                self.network.count("write");
            }
        }
    }

    /// An error names the lenders at fault, unless they have moved the slab where the job has not found it.
    fn may_fail(&self, error: &Unreachable) -> bool {
        self.is_reckless && (!error.lenders.is_empty() || self.absence.is_some())
    }

    /// Every copy that may be read holds all that was acknowledged, and there are at least two.
    fn check_copies(&mut self, model: usize) {
        // After an absence the route may be out of date until it has settled. All lenders' copies are checked at every step.
        if self.absence.is_none() {
            self.check_route(model);
        }
    }

    fn check_route(&mut self, model: usize) {
        let (model, tables) = (&self.models[model], self.view.read());
        let route = tables.routes.get(model.slab.index()).and_then(Option::as_ref);
        let Some(route) = route.filter(|_| model.is_checked) else { return };
        let lender = |peer: &Peer| self.lenders.iter().find(|it| it.member.id == tables.contacts[peer.index()].id);
        if self.absence.is_some() && route.copies.iter().all(|peer| !lender(peer).unwrap().is_alive) {
            return assert!(self.is_reckless, "a slab was lost");
        }
        assert!(matches!(route.copies[..], [first, second, ..] if first != second), "{route:?}");
        for peer in &route.copies {
            let cells = lender(peer).unwrap().cells(route.id).expect("a copy on the route exists");
            model.check(&cells, &model.completed, "a copy");
        }
        if route.copies.len() > 3 {
            self.network.count("extra copies");
        }
    }

    /// What is not yet as it must be in the end.
    fn trouble(&self) -> Option<&'static str> {
        if !self.submitted.is_empty() || self.reserving > 0 || self.sync.is_some() {
            return Some("a request is in flight");
        }
        if self.network.connections.values().any(|connection| connection.is_abandoned) {
            return Some("a late message is still on its way");
        }
        let tables = self.view.read();
        let lender = |id| self.lenders.iter().find(|lender| lender.member.id == id).unwrap();
        let mut owned_bytes = 0;
        for route in tables.routes.iter().flatten() {
            let holders = route.copies.iter().map(|peer| lender(tables.contacts[peer.index()].id));
            let living = holders.clone().filter(|holder| holder.is_alive).count();
            let is_moved = holders.clone().any(|holder| holder.is_alive && holder.cells(route.id).is_none());
            if self.absence.is_some() && (is_moved || (living == 0 && !self.is_reckless)) {
                return Some("the job has not found where a slab was moved");
            }
            assert!(living > 0 || self.is_reckless, "a slab was lost");
            if living > 0 && (living != 2 || holders.clone().any(|holder| !holder.is_alive || holder.member.draining)) {
                return Some("a slab does not have just two copies, on lenders that stay");
            }
            let racks = BTreeSet::from_iter(holders.map(|holder| holder.member.rack()));
            // The last two lenders have room for everything.
            let mut roomy = self.lenders.iter().rev().take(2);
            if living > 0 && racks.len() == 1 && roomy.any(|lender| !racks.contains(lender.member.rack())) {
                return Some("a slab has both copies in one rack");
            }
            if !self.stale_slabs.contains(&route.id) {
                owned_bytes += living as u64 * route.bytes;
            }
        }
        let copies = self.lenders.iter().filter(|lender| lender.is_alive).map(|lender| {
            // One that has come back from before its move stays until its slab is released.
            let exempt = lender.ledger.copies().filter(|&(job, slab, copy)| {
                if job == RIVAL { copy.is_complete() } else { self.stale_slabs.contains(&slab) }
            });
            lender.ledger.used_bytes() - exempt.map(|(_, _, copy)| copy.bytes()).sum::<u64>()
        });
        (copies.sum::<u64>() != owned_bytes).then_some("a lender holds a copy that nobody owns")
    }

    fn add_lender(&mut self, machine: Option<usize>, least_units: u64) {
        let machine = machine.unwrap_or_else(|| {
            self.network.outages.push(Default::default());
            self.network.outages.len() - 1
        });
        let (id, host) = (LenderId(self.lenders.len() as u64), (machine % self.hosts).to_string());
        let capacity_bytes = (least_units + self.network.rng.u64(..10)) * SLAB_UNIT_BYTES;
        let member =
            Member { rack: self.rack_of(machine), ..Member::new(id, address_of(machine), host, capacity_bytes) };
        self.lenders.push(Lender::new(member, machine));
    }

    /// The directory speaks. It may still list the dead.
    fn announce(&mut self) {
        if self.absence.is_some() {
            return self.list_members();
        }
        let listed = self.lenders.iter().filter(|lender| lender.is_alive || self.network.rng.bool());
        self.control.coordinator.handle_members(listed.map(|lender| lender.member.clone()).collect());
    }

    /// Whether the job knows of every crash so far, and has repaired it.
    fn is_repaired(&self) -> bool {
        let tables = self.view.read();
        let is_dead = |id| self.lenders.iter().any(|lender| lender.member.id == id && !lender.is_alive);
        let was_used = |id| self.lenders.iter().any(|lender| lender.member.id == id && lender.ledger.used_bytes() > 0);
        let mut copies = tables.routes.iter().flatten().flat_map(|route| &route.copies);
        !tables.contacts.iter().any(|contact| contact.is_up && is_dead(contact.id) && was_used(contact.id))
            && !copies.any(|peer| is_dead(tables.contacts[peer.index()].id))
    }

    fn fault(&mut self) {
        let index = self.network.rng.usize(..self.lenders.len());
        let (machine, until) = (self.lenders[index].machine, self.network.later());
        let connection = self.network.rng.choice(self.network.connections.keys()).copied();
        let is_vacant = !self.lenders.iter().any(|lender| lender.machine == machine && lender.is_alive);
        self.network.count("fault");
        match self.network.rng.u32(..21) {
            0 | 1 if self.may_crash && (self.is_reckless || self.is_repaired()) => {
                self.lenders[index].is_alive = false;
                self.network.count("crash");
            }
            2 if is_vacant => {
                let old = self.network.connections.iter().filter(|(_, connection)| connection.machine == machine);
                old.map(|(&id, _)| id)
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|id| self.network.cut(id, Loss::Broken));
                self.add_lender(Some(machine), 3);
            }
            3 if self.lenders.len() < 10 => self.add_lender(None, 3),
            4 | 5 => self.lenders[index].paused_until = until,
            6 => self.network.outages[machine].from_job = until,
            7 => self.network.outages[machine].to_job = until,
            8 => self.network.outages[machine].from_lenders = until,
            9 if self.network.one_in(3) => self.network.outages.iter_mut().for_each(|outage| outage.to_job = until),
            10..=12 => connection.into_iter().for_each(|id| self.network.cut(id, Loss::Broken)),
            13 | 14 => {
                if let Some(connection) = connection.and_then(|id| self.network.connections.get_mut(&id)) {
                    connection.stalled_until = if self.network.rng.bool() { until } else { until * 3 };
                }
            }
            15 => self.network.rng.choice(&mut self.channels).unwrap().thread.away_until = until,
            16 if self.network.one_in(3) => {
                self.control.thread.away_until = until;
                if self.network.rng.bool() {
                    self.channels.iter_mut().for_each(|channel| channel.thread.away_until = until);
                }
            }
            17 => self.lenders[index].member.draining ^= true,
            18 => {
                let (slab, bytes) = (SlabId(self.network.rng.u64(..2)), self.network.rng.u64(1..6) * SLAB_UNIT_BYTES);
                let command = if self.network.one_in(3) {
                    Command::Free { slab, floor: None }
                } else {
                    Command::Reserve { slab, bytes, replaces: None }
                };
                self.lenders[index].ledger.open_session(RIVAL, 1);
                self.lenders[index].ledger.handle_command(RIVAL, 1, command, |_| Some(Memory::default()));
            }
            19 => self.network.outages[machine].damages_requests = until,
            _ => self.announce(),
        }
    }
}
