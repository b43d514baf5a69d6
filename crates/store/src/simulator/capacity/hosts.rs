//! Clusters that have, or are left with, a single host. That no slab is ever on one is checked at every step of every story.

use std::time::Duration;

use farside_lender::caretaker::{Held, RepairRequest, Task};
use farside_wire::SLAB_UNIT_BYTES;

use super::Cluster;
use crate::protocol::{Config, Loss, Peer, Placement, Writing};
use crate::simulator::world::World;

impl Cluster {
    fn all_are(&self, writing: Writing) -> bool {
        self.jobs.iter().all(|job| job.view.read().routes.iter().flatten().all(|route| route.writing == writing))
    }

    /// Whether the first job's sync succeeds.
    fn sync(&mut self) -> bool {
        self.jobs[0].coordinator.handle_sync(0);
        loop {
            self.step();
            if let Some((_, result)) = self.jobs[0].coordinator.poll_sync() {
                return result.is_ok();
            }
        }
    }

    fn impatient(seed: u64, lenders: &[(usize, u64)]) -> Self {
        let mut cluster = Self::new(seed, lenders, 1, 4);
        cluster.configure(|config| Config { unreachable_timeout: Duration::from_secs(5), ..config });
        cluster
    }
}

#[test]
fn one_host_grants_nothing_even_to_a_reservation_and_two_grant_what_the_second_holds() {
    for (seed, joining_units) in (0..12).zip([16, 32, 100].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, &[(0, 200), (0, 200), (0, 200)], 2, 1);
        cluster.hold(0, 176);
        assert!(!cluster.take(0, &[5; 10]) && !cluster.take(1, &[2]));
        cluster.join("1".into(), joining_units);
        while cluster.take(0, &[2]) {}
        assert_eq!(cluster.granted_units(), joining_units, "seed {seed}");
    }
}

#[test]
fn without_the_second_host_writes_wait_and_syncs_and_allocations_fail_until_it_is_back() {
    for (seed, is_dead) in (0..20).zip([true, false].into_iter().cycle()) {
        let mut cluster = Cluster::impatient(seed, &[(0, 100), (0, 100), (0, 100), (1, 30)]);
        assert!(cluster.take(0, &[2; 10]) && cluster.sync());
        (cluster.lenders[3].is_silent, cluster.lenders[3].is_listed) = (true, false);
        cluster.lenders[3].ledger.take_if(|_| is_dead);
        cluster.announce();
        cluster.run_until("stuck", |it| it.all_are(Writing::Stuck));
        assert!(!cluster.sync() && !cluster.take(0, &[1]));
        cluster.lenders[3].is_silent = false;
        if is_dead {
            cluster.join("1".into(), 30);
        }
        cluster.run_until("open", |it| it.all_are(Writing::Open));
        assert!(cluster.sync() && cluster.take(0, &[1]));
    }
}

#[test]
fn a_job_that_awaits_a_second_host_fails_nothing_however_long_that_takes() {
    for (seed, is_dead) in (0..20).zip([true, false].into_iter().cycle()) {
        let (mut cluster, unreachable_timeout) =
            (Cluster::new(seed, &[(0, 100), (0, 100), (1, 30)], 1, 4), Duration::from_secs(5));
        cluster.configure(|config| Config { unreachable_timeout, awaits_second_host: true, ..config });
        assert!(cluster.take(0, &[2; 10]) && cluster.sync());
        (cluster.lenders[2].is_silent, cluster.lenders[2].is_listed) = (true, false);
        cluster.lenders[2].ledger.take_if(|_| is_dead);
        cluster.announce();
        cluster.run_until("held", |it| it.all_are(Writing::Held));
        cluster.jobs[0].coordinator.handle_sync(0);
        cluster.jobs[0].coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES], Placement::new(0));
        while cluster.now < 20 * unreachable_timeout {
            // A moment without the other copies counts by itself.
            (0..2).for_each(|index| cluster.lenders[index].is_silent = cluster.now.as_secs() == 70);
            cluster.step();
            assert!(cluster.all_are(Writing::Held) && cluster.jobs[0].coordinator.poll_sync().is_none());
        }
        assert_eq!(cluster.jobs[0].news.iter().filter(|line| line.contains("for a second host")).count(), 2);
        cluster.join("2".into(), 30);
        cluster.run_until("granted", |it| it.jobs[0].slabs.len() == 11 && it.all_are(Writing::Open));
        assert!(cluster.sync());
    }
}

#[test]
fn a_sync_fails_if_the_lenders_have_dropped_their_copies_and_then_forgotten_the_job() {
    let mut cluster = Cluster::impatient(0, &[(0, 30), (1, 30)]);
    assert!(cluster.take(0, &[2; 3]) && cluster.sync());
    let job = cluster.jobs[0].id;
    for (peer, ledger) in (0..).map(Peer).zip(cluster.lenders.iter_mut().flat_map(|it| &mut it.ledger)) {
        ledger.silent_jobs(Duration::ZERO, Duration::ZERO);
        for Held { slab, epoch, .. } in ledger.stock(job).copies {
            for task in [Task::Mark(slab, epoch, true), Task::Doom(slab, epoch, true), Task::Drop(slab, epoch)] {
                ledger.run_repair_request(RepairRequest { job, task }, |_| None);
            }
        }
        assert_eq!(ledger.reclaim(job), 0);
        cluster.jobs[0].coordinator.handle_loss(peer, Loss::Broken);
    }
    cluster.jobs[0].coordinator.handle_sync(0);
    (0..1000).for_each(|_| cluster.step_unchecked());
    assert!(matches!(cluster.jobs[0].coordinator.poll_sync(), Some((_, Err(_)))));
}

#[test]
fn a_first_allocation_outlasts_a_pause_in_which_all_lenders_lose_their_leases() {
    for has_heard_of_them in [true, false] {
        let mut cluster = Cluster::new(0, &[(0, 30), (1, 30), (2, 30)], 1, 4);
        let set_away = |cluster: &mut Cluster, is_away: bool| {
            cluster.lenders.iter_mut().for_each(|it| (it.is_silent, it.is_listed) = (is_away, !is_away));
            cluster.announce();
        };
        set_away(&mut cluster, true);
        if !has_heard_of_them {
            cluster.configure(|config| config);
        }
        (0..3000).for_each(|_| cluster.step());
        cluster.jobs[0].coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES], Placement::new(0));
        (0..3000).for_each(|_| cluster.step());
        set_away(&mut cluster, false);
        cluster.run_until("granted", |it| it.jobs[0].slabs.len() == 1);
    }
}

/// The timeout is 5 s.
#[test]
fn a_sync_whose_repairs_move_nothing_fails_within_a_second_of_its_timeout() {
    for seed in 0..20 {
        let mut cluster = Cluster::impatient(seed, &[(0, 100), (1, 100), (2, 100)]);
        assert!(cluster.take(0, &[2; 30]) && cluster.sync());
        (cluster.are_pulls_failing, cluster.lenders[0].ledger) = (true, None);
        let began = cluster.now;
        assert!(!cluster.sync());
        assert_eq!((cluster.now - began).as_secs(), 5, "seed {seed}");
    }
}

#[test]
fn a_full_cluster_of_two_hosts_repairs_any_loss_that_leaves_both() {
    let layouts = [&[(0, 100), (0, 100), (1, 30), (1, 30)][..], &[(1, 100), (0, 40), (0, 30), (0, 20)]];
    for seed in 0..60 {
        let mut cluster = Cluster::new(seed as u64, layouts[seed % 2], 1 + seed as u64 % 5, 4);
        cluster.fill(|_| ());
        assert!(cluster.granted_units() >= [28, 44][seed % 2], "seed {seed}: {:?}", cluster.books());
        cluster.lose(1 + seed % 3);
    }
}

/// The slab has three copies for a moment, and the two that are left count as one.
#[test]
fn a_copy_that_is_moving_within_its_host_is_no_second_copy() {
    for seed in 0..20 {
        let mut cluster = Cluster::impatient(seed, &[(0, 30), (1, 30)]);
        assert!(cluster.take(0, &[2]));
        cluster.lenders[0].member.draining = true;
        cluster.join("0".into(), 30);
        cluster.run_until("copied", |it| it.slabs()[0].holders.len() == 3);
        cluster.lenders[1].ledger = None;
        cluster.run_until("stuck", |it| it.all_are(Writing::Stuck));
        assert!(!cluster.sync());
        cluster.join("2".into(), 30);
        cluster.run_until("repaired", |it| it.slabs()[0].holders == [2, 3]);
        assert!(cluster.sync());
    }
}

#[test]
fn a_lender_that_stops_moves_all_its_copies_however_full_the_shared_hosts() {
    for seed in 0..20 {
        let count = 5 + seed % 4;
        let mut cluster = Cluster::new(seed as u64, &Vec::from_iter((0..count).map(|index| (index % 3, 80))), 2, 2);
        cluster.fill(|_| ());
        cluster.lenders[seed % count].member.capacity_bytes = 0;
        cluster.drain(seed % count);
    }
}

#[test]
fn a_copy_that_has_moved_within_its_host_is_dropped_although_the_other_host_has_no_room_to_stand_by() {
    World::new(1733).run();
}
