//! Seeded stories of a job and its rerun, in a simulated [world](world). Each step of each also checks that the two never overlap.
//!
//! `RERUNS_FIRST_SEED` and `RERUNS_SEEDS` choose the seeds of the long run.

mod world;

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use world::{Cuts, Data, TICK, World};

const QUICK_SEEDS: Range<u64> = 0..1000;
const SECOND: Duration = Duration::from_secs(1);

/// Two to twelve hosts, without racks or in unequal ones.
fn some_world(seed: u64) -> World {
    let mut random = Rng::with_seed(seed);
    let (hosts, racks) = (random.usize(2..=12), random.usize(0..=3));
    World::new(&Vec::from_iter((0..hosts).map(|_| (racks > 0).then(|| random.usize(..racks)))), random)
}

fn some_host(world: &mut World) -> usize {
    let hosts = Vec::from_iter((0..world.hosts.len()).filter(|&host| !world.hosts[host].is_retired));
    world.random.choice(hosts).expect("each retired host is replaced")
}

/// Stops a lender in good order, and starts another on its host or on a new one in its rack.
fn maintain(world: &mut World, host: usize) {
    if world.stop_lender(host) && world.random.bool() {
        world.hosts[host].is_retired = true;
        world.add_host(world.hosts[host].member.rack.clone());
    }
    world.start_lender(host);
}

/// Cuts the job off from etcd and from its rerun, together with some of the hosts.
fn partition(world: &mut World) {
    world.job.is_cut_from_etcd = true;
    for host in &mut world.hosts {
        let is_far = world.random.bool();
        host.cuts = Cuts { from_job: !is_far, to_job: !is_far, from_rerun: is_far, to_rerun: is_far, etcd: is_far };
    }
}

fn do_some_harm(world: &mut World, backup: &mut Data) {
    let host = some_host(world);
    match world.random.u32(..24) {
        0..=1 => world.crash(host),
        2..=3 => world.start_lender(host),
        4 => {
            world.crash(host);
            world.start_lender(host);
        }
        5..=8 => maintain(world, host),
        9 => world.hosts[host].is_paused ^= true,
        10..=11 => {
            let [from_job, to_job, from_rerun, to_rerun, etcd] = [(); 5].map(|()| world.random.bool());
            world.hosts[host].cuts = Cuts { from_job, to_job, from_rerun, to_rerun, etcd };
        }
        12..=14 => partition(world),
        15 => world.job.is_cut_from_etcd ^= true,
        16 => world.is_etcd_up = !world.is_etcd_up || world.random.bool(),
        17 => *backup = world.backup(),
        18 => {
            let data = if world.random.bool() { backup.clone() } else { Data::default() };
            world.restore_etcd(data);
        }
        19 => world.replace_agent(),
        20 => world.job.is_suspended = !world.job.is_suspended && world.random.bool(),
        21..=22 => world.toggle_static_step(),
        _ => world.heal(),
    }
}

#[track_caller]
fn run_without_a_break(world: &mut World, time: Duration) {
    let end = world.now + time;
    while world.now < end {
        world.pass(TICK);
        assert!(world.is_job_running(), "a healthy job stands still");
    }
}

fn any_faults_and_their_end(seed: u64) {
    let mut world = some_world(seed);
    let (mut backup, faults) = (world.backup(), world.random.u32(1..40));
    let [rerun_after, death_after] = [faults + 4, 4 * faults].map(|bound| world.random.u32(..bound));
    world.hesitation = world.random.choice([0, 2, 8]).unwrap();
    for fault in 0..faults {
        do_some_harm(&mut world, &mut backup);
        world.job.is_alive &= fault != death_after;
        if fault >= rerun_after {
            world.start_rerun(&backup);
        }
        let longest_ticks = world.random.choice([1, 4, 20, 120]).unwrap();
        let time = TICK * world.random.u32(..=longest_ticks);
        world.pass(time);
    }
    world.pass(30 * SECOND);
    world.heal();
    world.pass(45 * SECOND);
    match &world.rerun {
        Some(rerun) => assert!(rerun.outcome.is_some(), "the rerun waits although all faults have healed"),
        None => assert_eq!(
            world.is_job_running(),
            world.job.is_alive,
            "the job stands still although all faults have healed"
        ),
    }
}

/// The partition comes before, between or after the steps by which the job replaces its witnesses.
fn a_partition_during_a_change_of_witnesses(seed: u64) {
    let mut world = some_world(seed);
    let found = world.backup();
    for _ in 0..world.random.u32(1..20) {
        let host = some_host(&mut world);
        maintain(&mut world, host);
    }
    let time = TICK * world.random.u32(..5);
    world.pass(time);
    partition(&mut world);
    world.start_rerun(&found);
    world.pass(40 * SECOND);
}

/// The job reaches etcd, or only the lenders do.
fn maintenance_and_then_an_outage_of_etcd(seed: u64) {
    let mut world = some_world(seed);
    world.job.is_cut_from_etcd = world.random.bool();
    for _ in 0..world.random.u32(..30) {
        let host = some_host(&mut world);
        maintain(&mut world, host);
        run_without_a_break(&mut world, 2 * SECOND);
    }
    world.job.is_cut_from_etcd = false;
    run_without_a_break(&mut world, 12 * SECOND);

    world.is_etcd_up = false;
    let host = some_host(&mut world);
    let rack = world.hosts[host].member.rack().to_owned();
    let has_other_racks = world.hosts.iter().any(|it| !it.is_retired && it.member.rack() != rack);
    match world.random.u32(..3) {
        0 => world.hosts[host].delay = 9 * SECOND,
        1 if has_other_racks => {
            for host in 0..world.hosts.len() {
                if world.hosts[host].member.rack() == rack {
                    world.crash(host);
                }
            }
        }
        _ => {
            world.replace_agent();
            world.pass(SECOND);
        }
    }
    run_without_a_break(&mut world, 60 * SECOND);
}

fn a_death_during_maintenance(seed: u64) {
    let mut world = some_world(seed);
    let [death_after, delay] = [(); 2].map(|()| world.random.u32(..20));
    // The rerun has a term and a half, and the rest of the job's lease.
    for second in 0..death_after + delay + 20 {
        let host = some_host(&mut world);
        maintain(&mut world, host);
        world.pass(SECOND);
        world.job.is_alive &= second < death_after;
        if second == death_after + delay {
            world.start_rerun(&world.backup());
        }
    }
    let outcome = world.rerun.and_then(|rerun| rerun.outcome);
    assert_eq!(outcome, Some(false), "maintenance holds up a dead job's rerun");
}

/// Each lender hears only the command, or only etcd.
fn a_forgotten_job_wakes_without_etcd(seed: u64) {
    let mut world = some_world(seed);
    world.job.is_suspended = true;
    world.pass(12 * SECOND);
    for host in &mut world.hosts {
        let hears_etcd = world.random.bool();
        host.cuts = Cuts { from_rerun: hears_etcd, etcd: !hears_etcd, ..Cuts::default() };
    }
    world.forget();
    world.pass(SECOND);
    (world.is_etcd_up, world.job.is_suspended) = (false, false);
    for _ in 0..40 {
        world.pass(TICK);
        assert!(!world.is_job_running(), "a forgotten job has a permit");
    }
}

/// With two hosts, the one that crashes may have been the only one to hear of a static step.
fn a_death_and_one_crash(seed: u64) {
    let mut world = some_world(seed);
    world.job.is_alive = false;
    let host = some_host(&mut world);
    world.crash(host);
    world.start_lender(host);
    world.start_rerun(&world.backup());
    world.pass(20 * SECOND);
    let outcome = world.rerun.and_then(|rerun| rerun.outcome);
    assert_eq!(outcome, Some(world.hosts.len() == 2), "one crash holds up a dead job's rerun");
}

fn a_death_and_lenders_that_never_return(seed: u64) {
    let mut world = some_world(seed);
    world.job.is_alive = false;
    for host in 0..world.random.usize(1..=world.hosts.len()) {
        world.crash(host);
        world.forget_lender(host);
    }
    world.start_rerun(&world.backup());
    world.pass(20 * SECOND);
    assert!(world.rerun.is_some_and(|rerun| rerun.outcome.is_some()), "a forgotten lender holds up a dead job's rerun");
}

/// The lenders were only out of reach, and so was the job. Both return, and are then cut off again.
fn an_operators_mistake_and_a_partition(seed: u64) {
    let mut world = some_world(seed);
    world.job.is_cut_from_etcd = true;
    (0..world.hosts.len()).for_each(|host| world.forget_lender(host));
    world.heal();
    world.pass(2 * SECOND);
    partition(&mut world);
    world.start_rerun(&world.backup());
    world.pass(40 * SECOND);
}

/// The lenders live, and are cut off together with the job. To etcd and the rerun, that is the same as [their death](a_death_and_lenders_that_never_return).
fn an_operators_mistake_during_a_partition(seed: u64) {
    let mut world = some_world(seed);
    world.job.is_cut_from_etcd = true;
    for host in 0..world.hosts.len() {
        world.hosts[host].cuts = Cuts { from_rerun: true, to_rerun: true, etcd: true, ..Cuts::default() };
        world.forget_lender(host);
    }
    world.start_rerun(&world.backup());
    world.pass(40 * SECOND);
}

/// The job does not reach etcd at any time.
fn missed_restarts_and_then_an_outage_of_etcd(seed: u64) {
    let mut world = some_world(seed);
    world.job.is_cut_from_etcd = true;
    for host in 0..world.hosts.len() {
        maintain(&mut world, host);
        run_without_a_break(&mut world, 2 * SECOND);
    }
    run_without_a_break(&mut world, 12 * SECOND);
    world.is_etcd_up = false;
    run_without_a_break(&mut world, 30 * SECOND);
}

/// The job does not reach etcd at any time. One of three racks is retired, and the other lenders are restarted.
fn a_retired_rack_and_missed_restarts(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let hosts = random.usize(6..=12);
    let mut world = World::new(&Vec::from_iter((0..hosts).map(|host| Some(host % 3))), random);
    world.job.is_cut_from_etcd = true;
    let (retired, staying): (Vec<_>, Vec<_>) = (0..hosts).partition(|host| host % 3 == 0);
    for host in retired {
        world.hosts[host].is_retired = world.stop_lender(host);
    }
    for host in staying {
        maintain(&mut world, host);
        run_without_a_break(&mut world, 2 * SECOND);
    }
    run_without_a_break(&mut world, 12 * SECOND);
    world.is_etcd_up = false;
    run_without_a_break(&mut world, 30 * SECOND);
}

/// The job does not reach etcd. Some racks are silent for less than a lease, and then one that has answered is lost with the job.
fn silent_racks_and_then_the_loss_of_another(seed: u64) {
    let mut world = World::new(&Vec::from_iter((0..9).map(|host| Some(host % 3))), Rng::with_seed(seed));
    world.job.is_cut_from_etcd = true;
    let time = TICK * world.random.u32(..40);
    world.pass(time);
    for host in (0..9).filter(|host| host % 3 != 0) {
        world.hosts[host].cuts.from_job = true;
    }
    world.pass(8 * SECOND);
    world.job.is_alive = false;
    (0..9).step_by(3).for_each(|host| world.crash(host));
    world.start_rerun(&world.backup());
    world.pass(40 * SECOND);
    assert!(world.rerun.is_some_and(|rerun| rerun.outcome.is_some()), "one rack's loss holds up a dead job's rerun");
}

/// The outage begins while the crashed lenders still have their leases.
fn replaced_crashes_and_then_an_outage_of_etcd(seed: u64) {
    let mut world = some_world(seed);
    for host in 0..world.random.usize(1..=world.hosts.len()) {
        world.crash(host);
        world.start_lender(host);
        run_without_a_break(&mut world, SECOND);
    }
    world.is_etcd_up = false;
    run_without_a_break(&mut world, 30 * SECOND);
}

fn tell(story: fn(u64), seeds: Range<u64>) {
    for seed in seeds {
        assert!(std::panic::catch_unwind(|| story(seed)).is_ok(), "seed {seed} has failed");
    }
}

#[test]
fn no_faults_let_a_job_run_beside_its_rerun_or_hold_either_up_once_they_have_healed() {
    tell(any_faults_and_their_end, QUICK_SEEDS);
    // A witness crashes and its successor leaves, both before the entry that names it is written.
    tell(any_faults_and_their_end, 56_537..56_538);
}

#[test]
fn a_change_of_witnesses_lets_no_job_run_beside_its_rerun() {
    tell(a_partition_during_a_change_of_witnesses, QUICK_SEEDS);
}

#[test]
fn a_job_runs_through_an_outage_of_etcd_whatever_has_become_of_its_first_lenders() {
    tell(maintenance_and_then_an_outage_of_etcd, QUICK_SEEDS);
}

#[test]
fn no_maintenance_holds_up_a_dead_jobs_rerun() {
    tell(a_death_during_maintenance, QUICK_SEEDS);
}

#[test]
fn no_witness_says_yes_to_a_job_that_has_been_forgotten() {
    tell(a_forgotten_job_wakes_without_etcd, QUICK_SEEDS);
}

#[test]
fn one_restarted_lender_holds_up_no_dead_jobs_rerun_however_unequal_the_racks_are() {
    tell(a_death_and_one_crash, QUICK_SEEDS);
}

#[test]
#[should_panic = "crashed witnesses hold up a dead job's rerun"]
fn a_dead_jobs_rerun_starts_although_half_of_its_witnesses_have_crashed_for_good() {
    let mut world = World::new(&[None; 4], Rng::with_seed(0));
    world.job.is_alive = false;
    (0..2).for_each(|host| world.crash(host));
    world.start_rerun(&world.backup());
    world.pass(600 * SECOND);
    assert!(world.rerun.is_some_and(|rerun| rerun.outcome.is_some()), "crashed witnesses hold up a dead job's rerun");
}

#[test]
fn no_forgotten_lender_holds_up_a_dead_jobs_rerun() {
    tell(a_death_and_lenders_that_never_return, QUICK_SEEDS);
}

#[test]
fn a_lender_that_was_forgotten_by_mistake_counts_again_once_its_job_is_back() {
    tell(an_operators_mistake_and_a_partition, QUICK_SEEDS);
}

/// An open bug: see journal/bugs/forgotten-lenders-keep-a-replaced-job-running.md.
#[test]
#[should_panic(expected = "the job has a permit beside its rerun")]
fn a_job_whose_living_witnesses_are_forgotten_never_runs_beside_its_rerun() {
    an_operators_mistake_during_a_partition(0);
}

#[test]
fn a_job_that_was_cut_off_from_etcd_during_a_rolling_restart_runs_through_its_outage() {
    tell(missed_restarts_and_then_an_outage_of_etcd, QUICK_SEEDS);
}

#[test]
fn a_job_that_is_cut_off_from_etcd_replaces_its_witnesses_after_a_rack_was_retired() {
    tell(a_retired_rack_and_missed_restarts, QUICK_SEEDS);
}

#[test]
fn a_job_that_is_cut_off_from_etcd_keeps_its_witnesses_in_several_racks() {
    tell(silent_racks_and_then_the_loss_of_another, QUICK_SEEDS);
}

#[test]
fn a_crashed_witness_gives_way_to_its_successor_before_its_lease_lapses() {
    tell(replaced_crashes_and_then_an_outage_of_etcd, QUICK_SEEDS);
}

#[test]
#[ignore = "it takes minutes"]
fn many_seeds_keep_jobs_and_reruns_apart() {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first = number("RERUNS_FIRST_SEED", 0);
    for story in [
        any_faults_and_their_end,
        a_partition_during_a_change_of_witnesses,
        maintenance_and_then_an_outage_of_etcd,
        a_death_during_maintenance,
        a_forgotten_job_wakes_without_etcd,
        a_death_and_one_crash,
        a_death_and_lenders_that_never_return,
        an_operators_mistake_and_a_partition,
        missed_restarts_and_then_an_outage_of_etcd,
        silent_racks_and_then_the_loss_of_another,
        a_retired_rack_and_missed_restarts,
        replaced_crashes_and_then_an_outage_of_etcd,
    ] {
        tell(story, first..first + number("RERUNS_SEEDS", 100_000));
    }
}
