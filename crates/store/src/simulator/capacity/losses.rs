//! Clusters that are filled until they refuse, and then lose a lender.

use std::time::Duration;

use farside_wire::control::Command;
use farside_wire::{JobId, SLAB_UNIT_BYTES, can_repair_any_loss};

use super::{Cluster, host_count};
use crate::protocol::{Config, Placement, Writing};

/// One seed's story. The invariant holds throughout, except between a loss and the arrival of a replacement.
pub fn run(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let (count, spread) = (rng.usize(3..10), rng.choice([0, 8, 60]).unwrap());
    let drawn = rng.choice([1, 2, 3, count]).unwrap();
    let hosts = host_count(drawn, count);
    let lenders: Vec<_> = (0..count).map(|index| (index % hosts, 12 + rng.u64(..=spread))).collect();
    let mut cluster = Cluster::new(seed, &lenders, rng.u64(1..6), rng.choice([1, 4, 16]).unwrap());
    let check = |cluster: &Cluster| {
        assert!(cluster.has_room_for_any_loss(), "a slab has no room for its repair: {:?}", cluster.books())
    };
    if count > 3 && rng.bool() {
        let dead = rng.usize(..count);
        let others = cluster.lenders.iter().enumerate().filter(|&(index, _)| index != dead);
        let can_repair = can_repair_any_loss(others.map(|(_, lender)| lender.member.host.as_str()));
        cluster.lenders[dead].ledger.take_if(|_| can_repair);
    }
    for _ in 0..2 {
        cluster.fill(check);
        if rng.bool() {
            let host = rng.usize(..drawn);
            cluster.join((if hosts == drawn { host } else { cluster.lenders.len() }).to_string(), rng.u64(2..40));
        }
        let living: Vec<_> = cluster.living().map(|(index, _)| index).collect();
        let drained = *rng.choice(&living).unwrap();
        if living.len() > 3 && rng.bool() {
            cluster.lenders[drained].member.draining = true;
            cluster.announce();
        }
        if rng.bool() {
            cluster.fill(check);
        }
        let lost = *rng.choice(&living).unwrap();
        cluster.lose(lost);

        cluster.lenders[drained].member.draining = false;
        let units = cluster.granted_units() + 1;
        (0..2).for_each(|host| cluster.join(format!("new {host}"), units));
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
        (0..300).for_each(|_| cluster.step());
    }
    for job in &mut cluster.jobs {
        job.slabs.drain(..).for_each(|slab| job.coordinator.handle_release(slab));
    }
    cluster
        .run_until("given back", |it| it.living().all(|(_, ledger)| ledger.used_bytes() + ledger.slack_bytes() == 0));
}

/// No scheme can grant more than all lenders but one hold twice.
#[test]
fn little_more_is_set_aside_than_any_repair_needs() {
    for (lenders, jobs) in [(3, 1), (4, 1), (4, 4), (6, 2), (12, 1), (12, 8), (40, 8)] {
        let mut cluster = Cluster::new(1, &Vec::from_iter((0..lenders).map(|host| (host, 100))), jobs, 4);
        cluster.fill(|_| ());
        let percent = cluster.granted_units() * 2 / (lenders as u64 - 1);
        println!("{lenders} lenders, {jobs} jobs: {percent}% of the most that any scheme could grant");
        assert!((85..=100).contains(&percent));
    }
}

#[test]
fn pulls_that_fail_are_not_taken_for_want_of_room_and_keep_their_promises() {
    let mut cluster = Cluster::new(1, &[(0, 20), (1, 20), (2, 20)], 3, 4);
    cluster.fill(|_| ());
    (cluster.are_pulls_failing, cluster.lenders[0].ledger) = (true, None);
    for _ in 0..1000 {
        cluster.step();
        for job in &cluster.jobs {
            assert!(
                job.view
                    .read()
                    .routes
                    .iter()
                    .flatten()
                    .all(|route| !route.lacks_room && route.writing != Writing::Stuck)
            );
        }
    }
    cluster.are_pulls_failing = false;
    cluster.run_until("repaired", Cluster::is_repaired);
}

/// After a loss, one job asks for so many more slabs. Another must keep the standbys for its six.
fn grow_beside_another_jobs_standbys(slabs: usize) {
    let mut cluster = Cluster::new(1, &[(0, 60), (1, 60), (2, 60), (3, 60)], 2, 1);
    assert!(cluster.take(0, &[1; 20]) && cluster.take(1, &[1; 6]));
    cluster.lose(0);
    (0..100).for_each(|_| cluster.step());
    (0..slabs).for_each(|_| _ = cluster.take(0, &[1]));
    assert!(cluster.granted_units() >= 84, "{}", cluster.granted_units());
    let promises = cluster.living().flat_map(|(_, ledger)| ledger.sound_promises());
    // One for each copy of its six slabs.
    assert_eq!(promises.filter(|&(job, ..)| job == cluster.jobs[1].id).count(), 12);

    cluster.join("0".into(), 100);
    cluster.run_until("safe again", Cluster::has_room_for_any_loss);
}

#[test]
fn another_jobs_standbys_are_not_taken_while_there_is_other_room() {
    grow_beside_another_jobs_standbys(58);
}

/// Both cannot hold. The four lenders would have granted 88 units, which leave 4 free on three, and the standbys need 6.
#[test]
#[should_panic(expected = "right: 12")]
fn a_loss_takes_nothing_from_what_a_job_may_be_granted_and_nothing_from_another_jobs_standbys() {
    grow_beside_another_jobs_standbys(70);
}

#[test]
fn a_loss_takes_nothing_from_what_a_job_may_be_granted_and_nothing_from_another_jobs_repair() {
    let mut cluster = Cluster::new(1, &[(0, 60), (1, 60), (2, 60), (3, 60)], 2, 1);
    let reserve = |cluster: &mut Cluster, job: usize, slabs: usize| {
        cluster.jobs[job].coordinator.handle_reserve(0, &vec![SLAB_UNIT_BYTES; slabs], Placement::new(0));
        cluster.jobs[job].is_reserving = true;
        cluster.run_until("answered", |it| !it.jobs[job].is_reserving);
    };
    reserve(&mut cluster, 0, 20);
    reserve(&mut cluster, 1, 6);
    // The other job is stopped, and begins its repair only when this one has taken all that it can.
    let stopped = cluster.jobs.pop().unwrap();
    cluster.lose(0);
    (0..100).for_each(|_| cluster.step());
    (0..70).for_each(|_| reserve(&mut cluster, 0, 1));
    cluster.jobs.push(stopped);
    cluster.run_until("repaired", Cluster::is_repaired);
    assert!((88..=90).contains(&cluster.granted_units()), "{}", cluster.granted_units());

    cluster.join("0".into(), 100);
    cluster.run_until("safe again", Cluster::has_room_for_any_loss);
}

#[test]
fn the_loss_of_a_small_lender_does_not_release_the_room_for_a_large_ones_repair() {
    let mut cluster = Cluster::new(1, &[(0, 100), (1, 100), (2, 100), (3, 10)], 1, 1);
    cluster.fill(|_| ());
    cluster.lose(3);
    cluster.fill(|_| ());
    assert!(cluster.granted_units() <= 105, "{}", cluster.granted_units());
}

#[test]
fn a_loss_that_leaves_the_other_host_full_takes_nothing_from_what_a_job_may_be_granted() {
    let granted_units = |is_lost: bool| {
        let mut cluster = Cluster::new(1, &[(0, 80), (0, 80), (1, 80), (2, 20)], 1, 1);
        cluster.jobs[0].coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES; 10], Placement::new(0));
        (0..100).for_each(|_| cluster.step());
        if is_lost {
            cluster.lose(2);
        }
        cluster.fill(|_| ());
        cluster.granted_units()
    };
    assert!(granted_units(true) * 100 >= granted_units(false) * 95);
}

#[test]
fn a_loss_that_leaves_all_free_memory_on_one_lender_takes_nothing_from_what_a_job_may_be_granted() {
    let mut cluster = Cluster::new(1, &[(0, 30), (1, 30)], 1, 2);
    cluster.fill(|_| ());
    (2..4).for_each(|host| cluster.join(host.to_string(), 60));
    cluster.jobs[0].coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES], Placement::new(0));
    (0..300).for_each(|_| cluster.step());
    cluster.lose(3);
    cluster.fill(|_| ());
    assert!(cluster.granted_units() >= 56, "{}", cluster.granted_units());
}

#[test]
fn lenders_that_join_full_ones_are_not_left_unused_for_want_of_a_standby() {
    let mut cluster = Cluster::new(1, &[(0, 30), (1, 30)], 2, 2);
    cluster.fill(|_| ());
    (2..4).for_each(|host| cluster.join(host.to_string(), 60));
    cluster.run_until("safe", Cluster::has_room_for_any_loss);
    cluster.fill(|cluster| assert!(cluster.has_room_for_any_loss()));
    assert!(cluster.granted_units() >= 48, "{}", cluster.granted_units());
}

#[test]
fn an_allocation_outwaits_the_first_seconds_of_a_full_lenders_silence() {
    let mut cluster = Cluster::new(1, &[(0, 30), (1, 30), (2, 30)], 1, 1);
    cluster.fill(|_| ());
    cluster.join("3".into(), 30);
    // All four answer a heartbeat, or the fourth would be the first one's replacement.
    (0..150).for_each(|_| cluster.step());
    cluster.lenders[0].is_silent = true;
    cluster.run_until("noticed", |it| !it.jobs[0].news.is_empty());
    (0..100).for_each(|_| cluster.step());
    let job = &mut cluster.jobs[0];
    job.coordinator.handle_reserve(0, &[2 * SLAB_UNIT_BYTES; 2], Placement::new(0));
    (job.is_reserving, job.refusals) = (true, 0);
    cluster.run_until("answered", |it| !it.jobs[0].is_reserving);
    assert_eq!(cluster.jobs[0].refusals, 0);
}

#[test]
fn an_object_on_fixed_pairs_of_lenders_gets_most_of_the_cluster() {
    for (width, least_units) in [(0, 146), (1, 146), (2, 146)] {
        let mut cluster = Cluster::new(1, &[(0, 100), (1, 100), (2, 100), (3, 100)], 1, 1);
        cluster.jobs[0].placement = Placement::new(width);
        while cluster.jobs[0].refusals == 0 {
            let placement = cluster.jobs[0].placement.clone();
            cluster.jobs[0].coordinator.handle_reserve(0, &[SLAB_UNIT_BYTES; 2], placement);
            cluster.jobs[0].is_reserving = true;
            cluster.run_until("answered", |it| !it.jobs[0].is_reserving);
        }
        println!("width {width}: {} of 150", cluster.granted_units());
        assert!(cluster.granted_units() >= least_units);
    }
}

#[test]
fn two_large_slabs_use_all_four_lenders() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, &[(0, 100), (1, 100), (2, 100), (3, 100)], 1, 1);
        (0..100).for_each(|_| cluster.step());
        cluster.jobs[0].coordinator.handle_reserve(0, &[40 * SLAB_UNIT_BYTES; 2], Placement::new(0));
        cluster.jobs[0].is_reserving = true;
        cluster.run_until("answered", |it| !it.jobs[0].is_reserving);
        assert!(cluster.lenders.iter().flat_map(|lender| &lender.ledger).all(|ledger| ledger.used_bytes() > 0));
    }
}

#[test]
fn a_job_tells_of_a_loss_and_its_repair_in_a_line_each() {
    let mut cluster = Cluster::new(1, &[(0, 50), (1, 50), (2, 50)], 1, 1);
    cluster.fill(|_| ());
    cluster.lose(0);
    (0..500).for_each(|_| cluster.step());
    let news = &cluster.jobs[0].news;
    assert!(
        matches!(&news[..], [loss, repair] if loss.contains("127.0.0.1:0") && repair.contains("repaired")),
        "{news:?}"
    );
}

#[test]
fn a_long_outage_that_is_over_does_not_count_towards_the_next() {
    let mut cluster = Cluster::new(1, &[(0, 10), (1, 10)], 1, 1);
    cluster.fill(|_| ());
    let all_are = |cluster: &Cluster, writing| {
        cluster.jobs[0].view.read().routes.iter().flatten().all(|route| route.writing == writing)
    };
    let set_silent =
        |cluster: &mut Cluster, is_silent| cluster.lenders.iter_mut().for_each(|it| it.is_silent = is_silent);
    set_silent(&mut cluster, true);
    (0..1000).for_each(|_| cluster.step());
    cluster.run_until("given up", |it| all_are(it, Writing::Stuck));
    set_silent(&mut cluster, false);
    cluster.run_until("back", |it| all_are(it, Writing::Open));
    set_silent(&mut cluster, true);
    (0..1000).for_each(|_| cluster.step());
    assert!(all_are(&cluster, Writing::Held));
}

#[test]
fn a_third_lender_that_is_away_lets_no_job_take_more_than_the_three_could_repair() {
    for (has_answered, is_dead) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut cluster = Cluster::new(1, &[(0, 128), (1, 128), (2, 48)], 1, 4);
        if has_answered {
            assert!(cluster.take(0, &[4; 6]));
        }
        cluster.lenders[2].is_silent = true;
        cluster.lenders[2].ledger.take_if(|_| is_dead);
        (0..200).for_each(|_| cluster.step());
        while cluster.take(0, &[4]) {}
        assert_eq!(cluster.granted_units(), 48);
        cluster.lenders[2].is_silent = false;
        if is_dead {
            cluster.join("2".into(), 48);
        }
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
        cluster.lose(0);
    }
}

#[test]
fn a_replacement_does_not_count_beside_the_lender_whose_death_has_yet_to_be_noticed() {
    let mut cluster = Cluster::new(1, &[(0, 100), (1, 100), (2, 100), (3, 100)], 1, 4);
    assert!(cluster.take(0, &[4; 8]));
    cluster.lenders[3].is_silent = true;
    cluster.join("4".into(), 100);
    (0..10).for_each(|_| cluster.step());
    cluster.lose(3);
    while cluster.take(0, &[4]) {}
    assert!(cluster.granted_units() <= 150, "{}", cluster.granted_units());
    cluster.run_until("safe again", Cluster::has_room_for_any_loss);
}

#[test]
fn a_job_that_once_needed_a_lost_lenders_share_regains_its_standbys_while_it_goes_on_allocating() {
    let mut cluster = Cluster::new(1, &[(0, 100), (1, 100), (2, 100), (3, 100)], 1, 4);
    assert!(cluster.take(0, &[4; 4]));
    cluster.lose(3);
    assert!(cluster.take(0, &[4; 25]));
    let mut was_safe = false;
    for _ in 0..20 {
        let job = &mut cluster.jobs[0];
        job.slabs.drain(4..).for_each(|slab| job.coordinator.handle_release(slab));
        (0..50).for_each(|_| cluster.step());
        was_safe |= cluster.has_room_for_any_loss();
        assert!(cluster.take(0, &[4]));
    }
    assert!(was_safe);
}

#[test]
fn a_job_that_never_reached_the_third_lender_has_the_other_two_once_that_is_unlisted() {
    for is_dead in [true, false] {
        let mut cluster = Cluster::new(1, &[(0, 100), (1, 100), (2, 32)], 1, 1);
        cluster.lenders[2].is_silent = true;
        cluster.lenders[2].ledger.take_if(|_| is_dead);
        assert!(cluster.take(0, &[2; 10]));
        cluster.jobs[0].coordinator.handle_reserve(0, &[2 * SLAB_UNIT_BYTES; 35], Placement::new(0));
        cluster.jobs[0].is_reserving = true;
        (0..1000).for_each(|_| cluster.step());
        cluster.lenders[2].is_listed = false;
        cluster.announce();
        cluster.run_until("answered", |it| !it.jobs[0].is_reserving);
        assert_eq!(cluster.granted_units(), 90);
    }
}

#[test]
fn a_job_that_only_ever_reached_one_lender_is_refused_after_its_own_timeout() {
    let mut cluster = Cluster::new(1, &[(0, 100), (1, 100), (2, 100)], 1, 1);
    cluster.configure(|config| Config { unreachable_timeout: Duration::from_secs(3), ..config });
    cluster.lenders[1..].iter_mut().for_each(|lender| lender.is_silent = true);
    assert!(!cluster.take(0, &[1]) && (3..5).contains(&cluster.now.as_secs()), "{:?}", cluster.now);
}

#[test]
fn a_job_that_is_cut_off_waits_its_timeout_once_for_each_outage() {
    let mut cluster = Cluster::new(1, &[(0, 100), (1, 100), (2, 100)], 1, 1);
    cluster.configure(|config| Config { unreachable_timeout: Duration::from_secs(30), ..config });
    for _ in 0..2 {
        assert!(cluster.take(0, &[1]));
        cluster.lenders[1..].iter_mut().for_each(|lender| lender.is_silent = true);
        let began = cluster.now;
        assert!(!cluster.take(0, &[1]) && cluster.now - began >= Duration::from_secs(30));
        let refused_at = cluster.now;
        assert!((0..100).all(|_| !cluster.take(0, &[1])));
        assert_eq!(cluster.now - refused_at, 100 * super::STEP, "each is answered in the step in which it is asked");
        cluster.lenders.iter_mut().for_each(|lender| lender.is_silent = false);
        let back = cluster.now + Duration::from_secs(5);
        cluster.run_until("they are back", |it| it.now >= back);
    }
}

#[test]
fn however_a_lender_leaves_the_job_gets_what_it_would_have_after_a_crash() {
    // Of the 144 that four lenders could repair, the margin takes one slab.
    for way in ["not at all", "crash", "drain", "drain and stop"] {
        let mut cluster = Cluster::new(1, &[(0, 96), (1, 96), (2, 96), (3, 96)], 1, 1);
        assert!(cluster.take(0, &[4; 12]));
        if way.contains("drain") {
            cluster.drain(0);
        }
        if way == "crash" || way == "drain and stop" {
            cluster.lose(0);
        }
        while cluster.take(0, &[4]) {}
        assert_eq!(cluster.granted_units(), 140, "{way}");
    }
}

#[test]
fn jobs_that_fill_the_cluster_during_a_drain_let_it_end_and_survive_the_first_crash() {
    for seed in 0..24 {
        // Where hosts are shared, one loss can leave a single lender to hold a copy of everything.
        let (hosts, units) = [([0, 1, 2, 3], 136), ([0, 0, 1, 2], 92), ([0, 1, 0, 1], 92)][seed % 3];
        let mut cluster = Cluster::new(seed as u64, &hosts.map(|host| (host, 96)), 2, 1);
        assert!(cluster.take(0, &[2; 20]) && cluster.take(1, &[2; 20]));
        cluster.lenders[0].member.draining = true;
        cluster.announce();
        while cluster.take(0, &[2; 2]) {}
        assert!(cluster.granted_units() >= units && cluster.has_room_for_any_loss(), "{seed}: {:?}", cluster.books());
        cluster.drain(0);
        assert!(cluster.has_room_for_any_loss(), "seed {seed}: {:?}", cluster.books());
        cluster.lose(seed % 4);
    }
}

/// Such a lender can stand by for nothing, so it is as good as lost.
#[test]
fn a_lender_gives_all_its_memory_back_however_full_the_cluster() {
    for (seed, is_full_before) in [(1, true), (2, true), (3, false), (4, false)] {
        let mut cluster = Cluster::new(seed, &[(0, 96), (1, 96), (2, 96), (3, 96)], 1, 1);
        assert!(cluster.take(0, &[4; 12]));
        while is_full_before && cluster.take(0, &[4]) {}
        cluster.lenders[0].ledger.as_mut().unwrap().resize(0);
        cluster.lenders[0].member.capacity_bytes = 0;
        cluster.drain(0);
        while cluster.take(0, &[4]) {}
        assert_eq!(cluster.granted_units(), 140, "seed {seed}");
    }
}

#[test]
fn a_lender_that_shrinks_is_no_excuse_for_granting_what_could_not_be_repaired() {
    for (seed, units, is_still_shrinking) in [(1, 1, false), (2, 24, false), (3, 24, true), (4, 90, false)] {
        let mut cluster = Cluster::new(seed, &[(0, 96), (1, 96), (2, 96), (3, 96)], 1, 1);
        assert!(cluster.take(0, &[4; 12]));
        cluster.drain(0);
        let lender = &mut cluster.lenders[0];
        lender.ledger.as_mut().unwrap().resize(units * SLAB_UNIT_BYTES);
        (lender.member.capacity_bytes, lender.member.draining) = (units * SLAB_UNIT_BYTES, is_still_shrinking);
        cluster.announce();
        while cluster.take(0, &[4]) {}
        assert!(cluster.granted_units() >= 92 && cluster.has_room_for_any_loss(), "{units}: {:?}", cluster.books());
        cluster.lose(1);
    }
}

#[test]
fn a_lender_that_was_replaced_long_ago_does_not_make_a_shrinking_a_loss() {
    let mut cluster = Cluster::new(1, &[(0, 64), (1, 64), (2, 64)], 1, 1);
    assert!(cluster.take(0, &[2; 2]));
    cluster.lose(0);
    cluster.join("0".into(), 64);
    cluster.run_until("safe again", Cluster::has_room_for_any_loss);
    cluster.lenders[1].ledger.as_mut().unwrap().resize(16 * SLAB_UNIT_BYTES);
    cluster.lenders[1].member.capacity_bytes = 16 * SLAB_UNIT_BYTES;
    cluster.announce();
    while cluster.take(0, &[2]) {}
    assert!(cluster.has_room_for_any_loss(), "{:?}", cluster.books());
}

/// Five slabs of which a lender holds three. Four lenders have room for their copies, and never for their standbys.
#[test]
fn a_drain_ends_although_whole_slabs_leave_no_room_for_standbys() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..5).map(|host| (host, 96))), 1, 1);
        assert!(cluster.take(0, &[27; 5]));
        cluster.drain(0);
    }
}

#[test]
fn a_reservation_is_honoured_beside_a_greedy_job_on_shared_hosts_and_after_a_loss() {
    for seed in 0..40 {
        let (hosts, share_units) = if seed % 2 == 0 { ([0, 1, 2, 0], 159) } else { ([0, 1, 2, 3], 109) };
        let mut cluster = Cluster::new(seed, &hosts.map(|host| (host, 192)), 2, 1);
        // As `farside run --reserve` divides 134 units.
        for ledger in cluster.lenders.iter_mut().filter_map(|lender| lender.ledger.as_mut()) {
            ledger.open_session(JobId(0), 0);
            let hold = Command::Hold { bytes: share_units * SLAB_UNIT_BYTES };
            ledger.handle_command(JobId(0), 0, hold, |_| None);
        }
        assert!(cluster.take(0, &[7; 2]) && cluster.take(1, &[8]));
        if seed % 4 >= 2 {
            cluster.lose(0);
        }
        for _ in 0..2 {
            while cluster.take(1, &[8; 2]) {}
            while cluster.take(1, &[1]) {}
            let is_within =
                |it: &farside_lender::ledger::Ledger<()>| it.used_bytes() + it.held_bytes() <= it.capacity_bytes();
            assert!(cluster.living().all(|(_, ledger)| is_within(ledger)), "seed {seed}: held memory was taken");
            assert!(cluster.take(0, &[10; 6]) || cluster.take(0, &[3; 20]), "seed {seed}: {:?}", cluster.books());
        }
    }
}

#[test]
fn the_room_that_a_lender_brings_back_goes_to_missing_standbys_before_any_allocation() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, &[(0, 128), (1, 128), (2, 48)], 2, 4);
        while cluster.take(0, &[4]) {}
        cluster.lenders[2].is_silent = true;
        (0..200).for_each(|_| cluster.step());
        let job = &mut cluster.jobs[usize::from(seed % 2 == 1)];
        job.coordinator.handle_reserve(0, &[4 * SLAB_UNIT_BYTES], Placement::new(0));
        job.is_reserving = true;
        (0..50).for_each(|_| cluster.step());
        cluster.lenders[2].is_silent = false;
        cluster.run_until("answered", |it| it.jobs.iter().all(|job| !job.is_reserving));
        (0..2).for_each(|job| while cluster.take(job, &[1]) {});
        assert_eq!(cluster.granted_units(), 48, "seed {seed}");
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
    }
}

/// The cluster is too full for the drain, which would go on in the room for repair. A lost lender's slabs need that first.
#[test]
fn a_drain_takes_no_room_from_a_repair_that_has_not_begun() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..5).map(|host| (host, 40))), 2, 1);
        cluster.fill(|_| ());
        let stopped = cluster.jobs.pop().unwrap();
        cluster.lose(0);
        cluster.lenders[1].member.draining = true;
        cluster.announce();
        (0..2000).for_each(|_| cluster.step());
        while cluster.take(0, &[1]) {}
        cluster.jobs.push(stopped);
        assert!(cluster.has_room_for_loss_of(|index| index == 0), "seed {seed}: {:?}", cluster.books());
        cluster.run_until("repaired", Cluster::is_repaired);
    }
}

#[test]
fn a_crash_beside_a_drained_lender_takes_nothing_from_what_a_job_may_be_granted() {
    for (seed, count, units) in [(1, 3, 96), (2, 3, 96), (3, 4, 140), (4, 4, 140)] {
        let mut cluster = Cluster::new(seed, &Vec::from_iter((0..count).map(|host| (host, 96))), 1, 1);
        assert!(cluster.take(0, &[4; 10]));
        cluster.drain(0);
        cluster.lose(1);
        while cluster.take(0, &[4]) {}
        assert_eq!(cluster.granted_units(), units, "seed {seed}");
        (0..2).for_each(|host| cluster.join(host.to_string(), 96));
        cluster.drain(0);
        cluster.run_until("safe again", Cluster::has_room_for_any_loss);
    }
}
