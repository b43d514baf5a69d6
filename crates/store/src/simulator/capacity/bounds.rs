//! Without standbys the lenders check only their free memory. The jobs must then keep to what the whole cluster could repair.

use std::time::Duration;

use farside_wire::control::Command;
use farside_wire::{JobId, SLAB_UNIT_BYTES};

use super::{Cluster, Job};
use crate::protocol::{Config, Placement};

const UNEQUAL: [(usize, u64); 5] = [(0, 128), (1, 128), (2, 48), (3, 48), (4, 48)];

impl Cluster {
    /// Every lender holds so much for a job, as after `farside run --reserve`.
    pub(super) fn hold(&mut self, job: u64, units: u64) {
        for ledger in self.lenders.iter_mut().filter_map(|lender| lender.ledger.as_mut()) {
            ledger.open_session(JobId(job), 0);
            let hold = Command::Hold { bytes: units * SLAB_UNIT_BYTES };
            ledger.handle_command(JobId(job), 0, hold, |_| None);
        }
    }
}

/// After a loss all jobs ask at once, each for a sixth of what the whole cluster holds, until all have been refused.
pub fn run(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let count = rng.usize(4..8);
    let lenders: Vec<_> = (0..count).map(|host| (host, rng.choice([48, 48, 128]).unwrap())).collect();
    let mut cluster = Cluster::new(seed, &lenders, rng.u64(2..5), 1);
    let whole_units = cluster.most_heap_units(lenders.iter().map(|&(_, units)| units));
    let (share_units, lost) = (whole_units / 6, rng.usize(..count));
    (0..50).for_each(|_| cluster.step());
    assert!((0..cluster.jobs.len()).all(|job| cluster.take(job, &[1])));
    cluster.lose(lost);
    while cluster.jobs.iter().any(|job| job.refusals == 0) {
        for job in cluster.jobs.iter_mut().filter(|job| job.refusals == 0) {
            let sizes = vec![SLAB_UNIT_BYTES; usize::try_from(share_units).unwrap()];
            job.coordinator.handle_reserve(0, &sizes, Placement::new(0));
            job.is_reserving = true;
        }
        cluster.run_until("answered", |it| it.jobs.iter().all(|job| !job.is_reserving));
    }
    let (granted_units, grantable_units) = (cluster.granted_units(), whole_units - whole_units / 40);
    assert!(granted_units <= grantable_units, "{granted_units} of {whole_units} units were granted");
    assert!(granted_units + share_units > grantable_units, "only {granted_units} of {whole_units} units were granted");
    cluster.join(lost.to_string(), lenders[lost].1);
    cluster.run_until("safe again", Cluster::has_room_for_any_loss);
}

#[test]
fn a_loss_gives_no_job_the_room_that_another_has_reserved() {
    let greedy_units = |seed, lost: Option<usize>| {
        let mut cluster = Cluster::new(seed, &UNEQUAL, 2, 1);
        cluster.hold(0, 36);
        (0..50).for_each(|_| cluster.step());
        assert!(cluster.take(1, &[1]));
        lost.into_iter().for_each(|lost| cluster.lose(lost));
        while cluster.take(1, &[1]) {}
        let greedy_units = cluster.granted_units();
        lost.into_iter().for_each(|lost| cluster.join(lost.to_string(), UNEQUAL[lost].1));
        assert!(cluster.take(0, &[2; 25]));
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
        greedy_units
    };
    for seed in 0..5 {
        assert_eq!(greedy_units(seed, Some(usize::try_from(seed).unwrap())), greedy_units(seed, None), "seed {seed}");
    }
}

#[test]
fn a_third_lender_takes_nothing_from_a_reservation_that_was_made_on_two() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, &[(0, 200), (1, 200)], 2, 1);
        cluster.hold(0, 176);
        assert!(cluster.take(0, &[5; 10]) && cluster.take(1, &[2]));
        cluster.join("2".into(), 64);
        cluster.run_until("safe", Cluster::has_room_for_any_loss);
        assert!(cluster.take(0, &[5; 10]) && cluster.take(0, &[5; 10]), "seed {seed}: {:?}", cluster.books());
        assert!(!cluster.take(1, &[2]), "a job without a reservation was given what cannot be repaired");
        cluster.join("3".into(), 200);
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
    }
}

/// As after an `exec`, the job has never seen the cluster without the third.
#[test]
fn nor_does_one_that_joined_before_the_jobs_program_began() {
    let mut cluster = Cluster::new(1, &[(0, 200), (1, 200), (2, 64)], 1, 1);
    let third = cluster.lenders.pop().unwrap();
    cluster.hold(0, 176);
    cluster.lenders.push(third);
    assert!((0..3).all(|_| cluster.take(0, &[5; 10])), "{:?}", cluster.books());
}

/// One object is striped over fewer lenders than hold its reservation.
#[test]
fn a_job_that_uses_its_reservation_takes_nothing_more_from_another() {
    let greedy_units = |used_units| {
        let mut cluster = Cluster::new(1, &Vec::from_iter((0..40).map(|host| (host, 48))), 2, 1);
        cluster.hold(0, 14);
        cluster.configure(|config| Config { reserved_bytes: 200 * SLAB_UNIT_BYTES, ..config });
        assert!(cluster.take(0, &vec![1; used_units]));
        for slabs in [64, 8] {
            while cluster.take(1, &vec![1; slabs]) {}
        }
        cluster.granted_units() - used_units as u64
    };
    assert_eq!(greedy_units(200), greedy_units(1));
}

fn check_a_drain_beside_a_used_reservation(seed: u64, count: usize, used_units: usize) {
    let greedy_units = |is_drained: bool| {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..count).map(|host| (host, 128))), 2, 1);
        cluster.hold(0, 58);
        assert!(cluster.take(1, &[1]) && cluster.take(0, &vec![1; used_units]));
        if is_drained {
            cluster.drain(1);
        }
        while cluster.take(1, &[2]) {}
        let greedy_units = cluster.granted_units() - used_units as u64;
        let reserved_units = 26 * (count - 1);
        assert!(cluster.take(0, &vec![1; reserved_units - used_units]), "seed {seed}: {:?}", cluster.books());
        assert!(cluster.has_room_for_any_loss(), "seed {seed}: {:?}", cluster.books());
        greedy_units
    };
    assert_eq!(greedy_units(true), greedy_units(false), "the drain took room, with seed {seed}");
}

#[test]
fn a_drain_beside_a_used_reservation_takes_nothing_from_another_job() {
    for (seed, count, used_units) in [(0, 4, 60), (1, 4, 76), (2, 5, 50), (3, 6, 120), (4, 4, 1), (5, 3, 40)] {
        check_a_drain_beside_a_used_reservation(seed, count, used_units);
    }
}

/// An open bug: see tests/bugs/README.md.
#[test]
#[should_panic = "the drain took room"]
fn a_drain_beside_a_nearly_used_reservation_takes_nothing_with_any_seed() {
    (0..300).for_each(|seed| check_a_drain_beside_a_used_reservation(seed, 4, 76));
}

/// Five lenders have 70 units each beside the reservation, which is room for a heap of 140.
#[test]
fn slabs_make_way_for_the_last_allocation_beside_a_used_reservation() {
    for seed in 0..60 {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..5).map(|host| (host, 128))), 2, 1);
        cluster.hold(0, 58);
        assert!(cluster.take(1, &[1]) && cluster.take(0, &[1; 50]));
        while cluster.take(1, &[2]) {}
        assert_eq!(cluster.granted_units() - 50, 139, "seed {seed}");
        assert!(cluster.take(0, &[1; 54]) && cluster.has_room_for_any_loss(), "seed {seed}: {:?}", cluster.books());
    }
}

#[test]
fn the_room_for_repair_returns_although_a_job_has_used_up_its_hold_in_a_full_cluster() {
    crate::simulator::run_in_clusters(0..200, |seed| {
        let mut cluster = Cluster::new(seed, &[(0, 80), (1, 80), (2, 64), (3, 48), (4, 48)], 2, 1);
        cluster.hold(0, 20);
        [1, 0].into_iter().for_each(|job| while cluster.take(job, &[5]) {});
        (3..5).for_each(|index| cluster.replace(index));
    });
}

/// The job's copies lie unevenly, so parts of its hold are unfilled, and keep the other job's promises out.
#[test]
fn and_although_the_new_lender_takes_over_its_part_of_that_hold() {
    crate::simulator::run_in_clusters(0..300, |seed| {
        let mut cluster = Cluster::new(seed, &[(0, 80), (1, 80), (2, 64), (3, 48), (4, 48)], 2, 1);
        cluster.hold(0, 20);
        [1, 0].into_iter().for_each(|job| while cluster.take_array(job, 5) {});
        cluster.lose(3);
        cluster.join("3".to_owned(), 48);
        cluster.hold(0, 20);
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
    });
}

/// The lenders could repair 120 units, of which 3 are the margin.
#[test]
fn a_job_that_outgrows_its_reservation_leaves_the_margin() {
    let mut cluster = Cluster::new(0, &[(0, 80), (1, 80), (2, 64), (3, 48), (4, 48)], 2, 1);
    cluster.hold(0, 20);
    [1, 0].into_iter().for_each(|job| while cluster.take(job, &[1]) {});
    assert_eq!(cluster.granted_units(), 117);
}

/// The rival fits beside the abandoned job, and the other request only without that and without the rival.
#[test]
fn an_abandoned_heap_is_taken_only_for_a_request_that_is_granted_whenever_a_rival_comes() {
    let mut takings = 0;
    for seed in 0..2000 {
        let mut cluster = Cluster::new(seed, &[(0, 60), (1, 60), (2, 60)], 3, 1);
        assert!(cluster.take(2, &[4; 5]));
        let abandoned = cluster.jobs.pop().unwrap().id;
        cluster.lenders.iter_mut().for_each(|it| it.ledger.as_mut().unwrap().set_abandoned([abandoned].into()));
        cluster.jobs[0].coordinator.handle_reserve(0, &[5 * SLAB_UNIT_BYTES; 10], Placement::new(0));
        cluster.jobs[0].is_reserving = true;
        (0..seed % 500).for_each(|_| cluster.step());
        let has_rival_won = cluster.take(1, &[5; 4]);
        cluster.run_until("answered", |it| !it.jobs[0].is_reserving);
        let was_taken = cluster.living().any(|(_, ledger)| ledger.stock(abandoned).was_reclaimed);
        assert_eq!([was_taken, !has_rival_won], [cluster.jobs[0].refusals == 0; 2], "seed {seed}");
        takings += u32::from(was_taken);
    }
    assert!((1..2000).contains(&takings), "{takings}");
}

/// An abandoned job has 20 units, and the first job asks for `slabs` of five.
fn cluster_with_a_taker(seed: u64, lenders: usize, slabs: usize) -> (Cluster, impl Fn(&Cluster) -> bool) {
    let mut cluster = Cluster::new(seed, &Vec::from_iter((0..lenders).map(|host| (host, 60))), 3, 1);
    cluster.configure(|config| Config { unreachable_timeout: Duration::from_secs(5), ..config });
    assert!(cluster.take(2, &[4; 5]));
    let abandoned = cluster.jobs.pop().unwrap().id;
    cluster.lenders.iter_mut().for_each(|it| it.ledger.as_mut().unwrap().set_abandoned([abandoned].into()));
    cluster.jobs[0].coordinator.handle_reserve(0, &vec![5 * SLAB_UNIT_BYTES; slabs], Placement::new(0));
    cluster.jobs[0].is_reserving = true;
    (cluster, move |it: &Cluster| it.living().any(|(_, ledger)| ledger.stock(abandoned).was_reclaimed))
}

fn lose_a_lender_during_a_forfeit(lenders: usize, slabs: usize) {
    for seed in 0..50 {
        let (mut cluster, was_taken) = cluster_with_a_taker(seed, lenders, slabs);
        cluster.run_until("taken", was_taken);
        cluster.lenders[0].ledger = None;
        cluster.run_until("answered", |it| !it.jobs[0].is_reserving);
        assert_eq!(cluster.jobs[0].refusals, 0, "taken in vain on {lenders} lenders, seed {seed}");
    }
}

#[test]
fn an_allocation_that_has_taken_a_heap_is_granted_although_a_lender_dies_just_then() {
    for (lenders, slabs) in [(3, 10), (4, 16), (5, 22)] {
        lose_a_lender_during_a_forfeit(lenders, slabs);
    }
}

#[test]
#[should_panic = "taken in vain"]
fn so_it_is_if_that_leaves_a_single_host() {
    lose_a_lender_during_a_forfeit(2, 10);
}

#[test]
fn a_job_that_is_paused_until_its_lock_lapses_takes_no_heap_in_vain() {
    for seed in 0..50 {
        let (mut cluster, was_taken) = cluster_with_a_taker(seed, 3, 10);
        let is_about_to =
            |job: &Job| job.sessions.values().flat_map(|it| &it.commands).any(|it| matches!(it, Command::Forfeit(_)));
        while !is_about_to(&cluster.jobs[0]) {
            cluster.step();
            cluster.jobs[0].step(cluster.now, &cluster.lenders);
            assert!(!was_taken(&cluster));
        }
        let paused = cluster.jobs.remove(0);
        cluster
            .lenders
            .iter_mut()
            .flat_map(|it| &mut it.ledger)
            .for_each(|it| _ = it.silent_jobs(Duration::ZERO, Duration::ZERO));
        assert!(cluster.take(0, &[5; 4]));
        cluster.jobs.insert(0, paused);
        cluster.run_until("answered", |it| !it.jobs[0].is_reserving);
        assert!(!was_taken(&cluster), "seed {seed}");
    }
}

/// The request would fit only if the abandoned job went, and the suspended one moved its copies too.
#[test]
fn rounds_that_wait_in_vain_for_a_suspended_job_end_before_the_request_is_overdue() {
    const TIMEOUT: Duration = Duration::from_secs(120);
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, &[(0, 128), (1, 128)], 3, 1);
        cluster.configure(|config| Config { unreachable_timeout: TIMEOUT, ..config });
        assert!(cluster.take(2, &[4; 12]) && cluster.take(1, &[4; 18]));
        let abandoned = cluster.jobs.pop().unwrap().id;
        let _suspended = cluster.jobs.pop();
        cluster.lenders.iter_mut().for_each(|it| it.ledger.as_mut().unwrap().set_abandoned([abandoned].into()));
        (2..4).for_each(|host| cluster.join(host.to_string(), 128));
        let began = cluster.now;
        assert!(!cluster.take(0, &[4; 29]));
        assert!(cluster.now - began < TIMEOUT, "seed {seed}: {:?}", cluster.now - began);
    }
}
