//! Seeded stories of faults in a simulated [world](world), in which each judgement of the risks is compared with the truth.
//!
//! `RISKS_FIRST_SEED` and `RISKS_SEEDS` choose the seeds of the long run.

mod world;

use std::ops::Range;

use farside_wire::are_two_hosts;
use world::{Job, State, World};

const QUICK_SEEDS: Range<u64> = 0..2000;
const STEPS: usize = 100;
const MAX_JOBS: usize = 3;

fn some_lender(world: &mut World) -> usize {
    world.random.usize(..world.lenders.len())
}

fn change_a_lender(world: &mut World) {
    let lender = some_lender(world);
    match (world.random.u8(..12), world.lenders[lender].state) {
        (0..=1, _) => world.crash(lender),
        (2, State::Running) => world.lenders[lender].state = State::Stopped,
        (3, _) => world.lenders[lender].is_cut_off = true,
        (4, _) => world.retire(lender),
        (5, _) => world.add_lender(format!("host-{lender}")),
        (_, State::Dead) => world.restart(lender),
        _ => (world.lenders[lender].state, world.lenders[lender].is_cut_off) = (State::Running, false),
    }
    world.register();
}

fn change_a_job(world: &mut World) {
    if world.jobs.is_empty() || (world.jobs.len() < MAX_JOBS && world.random.u8(..12) == 0) {
        return world.start_job();
    }
    let job = world.random.usize(..world.jobs.len());
    match (world.random.u8(..32), world.jobs[job].state) {
        (0..=10, _) => world.allocate(job),
        (11..=18, _) => world.free(job),
        (19..=21, State::Running) => world.jobs[job].state = State::Stopped,
        (22..=23, _) => world.jobs[job].is_cut_off = true,
        (24, _) => world.jobs[job].state = State::Dead,
        (_, State::Dead) => {}
        _ => (world.jobs[job].state, world.jobs[job].is_cut_off) = (State::Running, false),
    }
    world.register();
}

fn change_anything(world: &mut World) {
    match world.random.u8(..8) {
        0..=1 => change_a_lender(world),
        2..=5 => change_a_job(world),
        6 => world.repair(),
        _ => world.let_leases_lapse(),
    }
}

fn retire_an_empty_lender(world: &mut World) {
    let lender = some_lender(world);
    if world.lenders.iter().filter(|lender| lender.answers()).count() > 1 {
        world.retire(lender);
    }
}

/// Whether the manual allows any doubt about a job's data.
fn may_be_doubted(job: &Job, world: &World) -> bool {
    let answers = |id| world.lenders.iter().any(|lender| lender.member.id == id && lender.answers());
    let lately_lost = world.met_since_clean_look.iter().filter(|&(&id, _)| !answers(id)).map(|(_, host)| host);
    let may_live = world.lenders.iter().filter(|lender| {
        !lender.answers()
            && (lender.state != State::Dead || lender.is_cut_off)
            && !job.never_met.contains(&lender.member.id)
    });
    let lost_hosts = lately_lost.chain(may_live.map(|lender| &lender.member.host));
    let does_agent_answer = job.hears_etcd() && !job.is_behind_a_firewall;
    !does_agent_answer && (are_two_hosts(lost_hosts.map(String::as_str)) || world.has_no_trace(job))
}

fn look_at_a_changing_cluster(world: &mut World) {
    let figure = world.look(change_anything);
    assert!(figure != Some(0) || world.at_risk_throughout.is_empty(), "data at risk is called safe");
}

fn look_at_resting_data(world: &mut World) {
    let meanwhile: fn(&mut World) = if world.random.bool() { retire_an_empty_lender } else { |_| {} };
    let (figure, truth) = (world.look(meanwhile), world.bytes_at_risk());
    assert!(figure != Some(0) || truth == 0, "data at risk is called safe");
    let may_doubt = world.jobs.iter().any(|job| may_be_doubted(job, world));
    if !may_doubt && world.lenders.iter().any(|lender| lender.answers()) {
        assert_eq!(figure, Some(truth), "the figure is wrong, although no data can be out of sight");
    }
    if figure == Some(0) {
        world.met_since_clean_look.clear();
        world.register();
    }
}

/// Every job runs again, and repairs what it can. The lenders stay as they are.
fn end_with_running_jobs(world: &mut World) {
    for job in &mut world.jobs {
        (job.state, job.is_cut_off) = (State::Running, false);
    }
    world.add_lender("newest".to_owned());
    world.let_leases_lapse();
    world.repair();
    for job in 0..world.jobs.len() {
        world.publish(job);
    }
    if world.bytes_at_risk() == 0 {
        assert_eq!(world.look(|_| {}), Some(0), "running jobs whose data is safe stay in doubt");
    }
}

fn story(seed: u64) {
    let mut world = World::new(seed);
    let steps_per_look = world.random.choice([3, 10, 40]).unwrap();
    for _ in 0..STEPS {
        change_anything(&mut world);
        if !world.jobs.is_empty() && world.random.u8(..4) == 0 {
            let job = world.random.usize(..world.jobs.len());
            world.publish(job);
        }
        match world.random.u32(..2 * steps_per_look) {
            0 => look_at_a_changing_cluster(&mut world),
            1..=2 => look_at_resting_data(&mut world),
            _ => {}
        }
    }
    end_with_running_jobs(&mut world);
}

fn tell_stories(seeds: Range<u64>) {
    for seed in seeds {
        assert!(std::panic::catch_unwind(|| story(seed)).is_ok(), "seed {seed} has failed");
    }
}

#[test]
fn data_at_risk_is_never_called_safe_and_the_figure_is_exact_below_two_lost_hosts() {
    tell_stories(QUICK_SEEDS);
}

#[test]
#[ignore = "it takes minutes"]
fn many_seeds_judge_the_risks_rightly() {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first = number("RISKS_FIRST_SEED", 0);
    tell_stories(first..first + number("RISKS_SEEDS", 100_000));
}
