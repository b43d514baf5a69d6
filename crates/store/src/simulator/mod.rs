//! A deterministic simulator: the shipped coordinator, dispatchers, ledgers and credits on a fake network and clock.
//!
//! A seed decides everything: the cluster's shape, the workload, every delay and every fault. Each read and each
//! acknowledgement is checked as it happens, and at every step every slab must be on two hosts. When the faults have stopped, every request must complete, every slab must
//! be back to two equal copies, and no lender may be left with a copy that nobody owns.
//!
//! Each seed also plays a story of several jobs in a full cluster (see [`capacity`]), and one of a job that is suspended while
//! lenders restart (see `world/absence.rs`).
//!
//! ```sh
//! SIMULATOR_SEEDS=100000 cargo test -p farside-store --lib -- --ignored many_seeds --nocapture   # the long form
//! SIMULATOR_FIRST_SEED=7 SIMULATOR_SEEDS=1 cargo test -p farside-store --lib -- --ignored many_seeds   # replays seed 7
//! SIMULATOR_STORY=suspended cargo test -p farside-store --lib -- --ignored many_seeds   # only the stories with that in their names
//! ```

mod capacity;
mod caretaker;
mod job;
mod lender;
mod model;
mod network;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};

use world::World;

/// A thread plays no further seed after so many have failed.
const MAX_FAILURES: usize = 3;

/// How often each kind of event happened.
type Tally = BTreeMap<&'static str, u64>;

fn run(seeds: Range<u64>) -> Tally {
    run_each(seeds, |seed| World::new(seed).run())
}

fn run_with_slow_pulls(seeds: Range<u64>) -> Tally {
    run_each(seeds, |seed| World::new(seed).run_with_slow_pulls(seed))
}

fn run_in_clusters(seeds: Range<u64>, play: fn(u64)) {
    run_each(seeds, |seed| untallied(seed, play));
}

/// Plays a story that counts no events.
fn untallied(seed: u64, play: fn(u64)) -> Tally {
    play(seed);
    Tally::new()
}

fn run_each(seeds: Range<u64>, play: impl Fn(u64) -> Tally + Sync + RefUnwindSafe) -> Tally {
    let (tally, failed) = sweep(seeds, MAX_FAILURES, play);
    assert!(failed.is_empty(), "seed {} failed, of {failed:?}", failed.first().unwrap());
    tally
}

/// Plays the seeds on all cores, and returns those that failed. A thread stops after `max_failures`.
fn sweep(
    seeds: Range<u64>,
    max_failures: usize,
    play: impl Fn(u64) -> Tally + Sync + RefUnwindSafe,
) -> (Tally, BTreeSet<u64>) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let share = |thread| {
        let (mut tally, mut failed) = (Tally::new(), Vec::new());
        for seed in seeds.clone().skip(thread).step_by(threads) {
            match catch_unwind(|| play(seed)) {
                Ok(part) => add(&mut tally, part),
                Err(_) => failed.push(seed),
            }
            if failed.len() == max_failures {
                break;
            }
        }
        (tally, failed)
    };
    let (mut tally, mut failed) = (Tally::new(), BTreeSet::new());
    std::thread::scope(|scope| {
        for thread in (0..threads).map(|thread| scope.spawn(move || share(thread))).collect::<Vec<_>>() {
            let (part, seeds) = thread.join().unwrap();
            add(&mut tally, part);
            failed.extend(seeds);
        }
    });
    (tally, failed)
}

fn add(total: &mut Tally, part: Tally) {
    part.into_iter().for_each(|(event, count)| *total.entry(event).or_default() += count);
}

#[test]
fn a_thousand_seeds_lose_nothing() {
    let tally = run(0..1000);
    let rare_events = [
        "copy pulled",
        "crash straight after a sync",
        "extra copies",
        "fence waited for a write",
        "late command refused",
        "late write refused",
        "pull failed",
        "reservation refused",
        "sync failed",
        "unreachable",
        "write relayed",
    ];
    for event in rare_events {
        assert!(tally.contains_key(event), "the seeds never got to \"{event}\": {tally:#?}");
    }
}

#[test]
fn rounds_of_gathers_read_nothing_stale() {
    let tally = run_each(0..300, |seed| World::new(seed).run_with_rounds());
    for event in ["bundle read", "bundle refused", "unreachable"] {
        assert!(tally.contains_key(event), "the seeds never got to \"{event}\": {tally:#?}");
    }
}

#[test]
fn a_lender_that_is_resumed_from_a_snapshot_is_never_believed() {
    let tally = run_each(0..150, |seed| World::new(seed).run_with_a_resumed_lender());
    assert!(tally.contains_key("writes were lost") && tally.contains_key("crash under load"), "{tally:#?}");
}

#[test]
fn an_orphaned_heap_is_repaired_parted_and_given_standbys_by_its_new_owner() {
    let tally = run_each(0..150, |seed| World::new(seed).run_orphaned(seed));
    assert!(tally.contains_key("adopted a copy that had moved"), "{tally:#?}");
    run_each(150..200, |seed| World::new(seed).in_racks().run_orphaned(seed));
}

#[test]
fn caretakers_refresh_lagging_copies_and_no_lender_may_stop_on_the_strength_of_one() {
    let tally = run_each(0..100, |seed| World::new(seed).run_suspended_beside_lagging_copies());
    assert!(tally.contains_key("writes were lost") && tally.contains_key("a lender could not stop"), "{tally:#?}");
}

#[test]
fn a_suspended_jobs_copies_are_where_it_placed_them_once_paused_lenders_are_back() {
    let tally = run_each(0..60, |seed| World::new(seed).run_suspended_beside_pauses());
    assert!(tally.contains_key("paused lender replaced"), "{tally:#?}");
}

#[test]
fn a_lender_that_is_resumed_amid_the_writes_of_one_channel_is_never_believed() {
    let tally = run_each(0..600, |seed| World::new(seed).run_with_a_lender_resumed_in_an_instant(1));
    assert!(tally.contains_key("writes were lost"), "{tally:#?}");
}

/// See journal/bugs/lender-resumed-from-a-snapshot-is-believed.md. Any other failure, or many such, is a new bug.
#[test]
#[should_panic(expected = "a few seeds had old values")]
fn a_lender_that_is_resumed_before_its_first_lost_write_has_completed_is_never_believed() {
    let play = |seed| World::new(seed).run_with_a_lender_resumed_in_an_instant(usize::MAX);
    let (_, failed) = sweep(0..600, usize::MAX, play);
    for &seed in &failed {
        let message = catch_unwind(|| play(seed)).unwrap_err().downcast::<String>().unwrap_or_default();
        assert!(message.contains("acknowledged"), "seed {seed} failed otherwise");
    }
    assert!(failed.len() <= 16, "the race has widened: {failed:?}");
    assert!(failed.is_empty(), "a few seeds had old values: {failed:?}");
}

#[test]
fn writes_go_on_during_slow_pulls_and_none_is_undone() {
    let tally = run_with_slow_pulls(0..300);
    assert!(tally.contains_key("pull kept a newer cell"), "{tally:#?}");
}

#[test]
fn a_lender_that_only_seemed_dead_outlives_both_ends_of_its_repair() {
    let mut tally = run_each(0..300, |seed| World::new(seed).run_with_broken_repairs());
    add(&mut tally, run_each(0..100, |seed| World::new(seed).run_suspended_in_a_repair()));
    assert!(tally.contains_key("both ends of a repair crashed"), "{tally:#?}");
}

#[test]
fn held_writes_keep_their_order_and_withdrawn_ones_never_land_on_later_ones() {
    let mut tally = run_each(0..150, |seed| World::new(seed).withdrawing().run_with_slow_pulls(seed));
    add(&mut tally, run_each(0..100, |seed| World::new(seed).withdrawing().run_with_needless_repairs()));
    add(&mut tally, run_each(0..150, |seed| World::new(seed).withdrawing().run()));
    assert!(tally.contains_key("write held") && tally.contains_key("write withdrawn"), "{tally:#?}");
}

#[test]
fn a_lender_that_was_only_silent_outlives_both_ends_of_its_repair() {
    let tally = run_each(0..200, |seed| World::new(seed).run_with_needless_repairs());
    assert!(tally.contains_key("crash in a needless repair"), "{tally:#?}");
}

#[test]
fn caretakers_refresh_a_stale_copy_if_no_other_lender_takes_one() {
    let tally = run_each(0..200, |seed| World::new(seed).run_suspended_with_a_stale_copy());
    assert!(tally.contains_key("stale copy refreshed"), "{tally:#?}");
}

#[test]
fn repairs_and_drains_end_although_lenders_never_reach_each_other_again() {
    let tally = run_each(0..300, |seed| World::new(seed).run_apart());
    assert!(tally.contains_key("copy carried") && tally.contains_key("carried piece kept a newer cell"), "{tally:#?}");
}

#[test]
fn lenders_in_racks_lose_nothing_and_end_with_their_copies_apart() {
    run_each(0..200, |seed| World::new(seed).in_racks().run());
    run_each(0..100, |seed| World::new(seed).in_racks().run_suspended());
}

#[test]
fn caretakers_part_the_copies_of_a_job_that_is_away_when_a_second_rack_joins() {
    let tally = run_each(0..100, |seed| World::new(seed).run_away_while_a_rack_joins());
    assert!(tally.contains_key("woke while its copies were parted") && tally.contains_key("rack lost"), "{tally:#?}");
    run_each(0..5, |seed| World::new(seed).in_a_fleet(24).run_away_while_a_rack_joins());
}

#[test]
fn caretakers_in_a_fleet_ask_only_their_circles_until_something_fails() {
    let tally = run_each(0..10, |seed| World::new(seed).in_a_fleet(60).run_suspended_in_peace());
    assert!(tally.contains_key("circle asked") && !tally.contains_key("most lenders asked"), "{tally:?}");
}

#[test]
fn caretakers_return_to_their_circles_after_a_lost_answer_or_a_job_that_was_suspended_in_mid_move() {
    let tally = run_each(0..10, |seed| World::new(seed).in_a_fleet(60).run_suspended_abruptly());
    let full_rounds = tally.get("most lenders asked").copied().unwrap_or(0);
    assert!(full_rounds <= tally["round lacked an answer"] && 20 * full_rounds < tally["circle asked"], "{tally:?}");
}

#[test]
fn slabs_spread_and_lose_nothing_while_lenders_are_saturated_only_at_times() {
    let tally = run_each(0..300, |seed| World::new(seed).run_with_fickle_saturation());
    assert!(tally.contains_key("extra copies"), "{tally:?}");
}

#[test]
fn a_suspended_job_outlives_any_number_of_restarts_in_a_fleet() {
    let tally = run_each(0..20, |seed| World::new(seed).in_a_fleet(24).run_suspended());
    assert!(tally["circle asked"] > 0);
}

#[test]
fn a_job_that_is_suspended_at_any_moment_outlives_any_number_of_restarts() {
    let mut tally = run_each(0..300, |seed| World::new(seed).run_suspended());
    add(&mut tally, run_each(0..100, |seed| World::new(seed).run_suspended_while_carrying()));
    let rare_events = [
        "clone ordered",
        "copy dropped by its lender",
        "crash in the job's absence",
        "drain ended in the job's absence",
        "half-made copy dropped",
        "large lender restarted early",
        "late write refused",
        "standby found by a caretaker",
        "woke with no lender that it knew",
        "write refused by a frozen copy",
    ];
    for event in rare_events {
        assert!(tally.contains_key(event), "the seeds never got to \"{event}\": {tally:#?}");
    }
}

#[test]
fn a_job_that_reaches_only_a_few_lenders_outlives_a_restart_of_all() {
    let tally = run_each(0..150, |seed| World::new(seed).run_partly_cut_off());
    assert!(tally.contains_key("clone ordered") && tally.contains_key("copy dropped by its lender"), "{tally:#?}");
}

#[test]
fn a_repair_that_is_refused_again_and_again_lets_the_lenders_clone_finish() {
    run_each(0..10, |seed| World::new(seed).run_with_a_refusing_target());
}

#[test]
fn writes_go_on_after_a_repair_that_was_refused_at_first() {
    run_each(0..50, |seed| World::new(seed).run_with_a_relenting_target());
}

#[test]
fn a_crash_is_repaired_while_the_job_is_suspended_and_the_lenders_are_apart() {
    let tally = run_each(0..100, |seed| World::new(seed).run_suspended_and_apart(true));
    assert!(tally.contains_key("crash in the job's absence"), "{tally:#?}");
}

/// No repair is possible then: nothing that runs reaches two lenders.
#[test]
#[should_panic = "waited in vain for a repair"]
fn so_it_is_if_every_agent_is_suspended_too() {
    World::new(1).run_suspended_and_apart(false);
}

/// The store alone cannot, as nobody that it knows answers. Its job must tell it of the members.
#[test]
#[should_panic = "waited in vain for the job to find its heap"]
fn a_job_that_is_told_of_no_members_finds_lenders_that_have_all_moved() {
    World::new(1).run_suspended_without_successors();
}

#[test]
fn a_lender_that_a_running_job_cannot_reach_is_drained() {
    let tally = run_each(0..100, |seed| World::new(seed).run_draining_a_hidden_lender());
    assert!(tally.contains_key("copy dropped by its lender"), "{tally:#?}");
}

#[test]
fn slabs_that_were_freed_while_their_lender_was_away_do_not_come_back() {
    let tally = run_each(0..50, |seed| World::new(seed).run_suspended_after_frees());
    assert!(tally.contains_key("release missed"), "{tally:#?}");
}

#[test]
fn slabs_that_were_freed_while_all_lenders_moved_go_once_the_job_has_found_the_newcomers() {
    let tally = run_each(0..4, |seed| World::new(seed).run_freeing_while_all_lenders_move());
    assert!(tally.contains_key("release missed") && tally.contains_key("fallback read the directory"), "{tally:#?}");
}

#[test]
fn the_room_for_repair_returns_although_the_job_is_suspended() {
    let tally = run_each(0..300, |seed| World::new(seed).run_suspended_and_full());
    assert!(tally.contains_key("repair took promised room"), "{tally:#?}");
}

#[test]
fn a_slow_lender_is_left_but_never_half_and_none_of_a_cluster_that_is_slow_all_over() {
    for (slow, write_ms) in [(0, 200), (1, 200), (3, 200), (16, 200), (1, 1000), (6, 1000), (10, 1000)] {
        run_each(0..30, |seed| World::new(seed).run_beside_slow_lenders(seed, slow, write_ms));
    }
}

#[test]
fn a_slow_lender_that_was_left_takes_copies_again_when_it_is_one_of_the_last_two() {
    run_each(0..10, |seed| World::new(seed).run_down_to_a_slow_lender(seed));
}

#[test]
fn a_lone_slow_lender_is_always_left() {
    World::new(720_377).run_beside_slow_lenders(720_377, 1, 1000);
}

#[test]
fn whatever_is_granted_leaves_room_for_its_repair() {
    run_in_clusters(0..200, capacity::run);
}

#[test]
fn a_cluster_that_is_sized_by_the_rule_grants_all_ends_every_drain_and_regains_its_room() {
    run_in_clusters(0..200, capacity::run_sized);
}

#[test]
fn so_does_one_whose_shared_hosts_lack_the_further_lender() {
    run_in_clusters(0..200, capacity::run_tight);
    [2111, 2571, 4464, 9766, 10547, 23636, 43123, 83669].into_iter().for_each(capacity::run_tight);
}

#[test]
fn five_lenders_on_three_hosts_regain_their_room_without_the_further_lender() {
    capacity::run_tight(2635);
}

/// An open bug: see tests/bugs/README.md.
#[test]
#[should_panic = "never drained"]
fn a_plain_drain_ends_on_shared_hosts_without_the_further_lender() {
    (0..200).for_each(capacity::run_tight_with_plain_drains);
}

#[test]
fn an_accepted_drain_ends_on_shared_hosts_without_the_further_lender() {
    run_in_clusters(0..200, capacity::run_tight_with_accepted_drains);
}

#[test]
fn the_room_for_repair_returns_on_shared_hosts_that_are_full_to_the_brim() {
    run_in_clusters(0..200, capacity::run_brim_full_on_shared_hosts);
}

/// An open bug: see tests/bugs/README.md.
#[test]
#[should_panic = "were refused"]
fn five_lenders_on_three_hosts_grant_a_large_last_array_without_the_further_lender() {
    [234, 515].into_iter().for_each(capacity::run_tight);
}

#[test]
fn the_room_for_repair_returns_where_it_once_did_not() {
    [2111, 2571, 2635, 4464, 9766, 10547].into_iter().for_each(capacity::run_sized);
}

#[test]
fn the_room_for_repair_returns_however_full_the_cluster() {
    run_in_clusters(0..200, capacity::run_brim_full);
}

#[test]
fn the_room_for_repair_returns_on_two_hosts_that_are_full_to_the_brim() {
    capacity::run_brim_full(5358);
}

/// Each has shown a bug, but plays another story since the protocol changed. Scripted tests hold those bugs.
#[test]
fn seeds_that_once_failed_pass() {
    [23636, 43123, 83669].into_iter().for_each(capacity::run_sized);
    capacity::run(42261);
    [47100, 60649, 92684].into_iter().for_each(|seed| _ = World::new(seed).run_apart());
    [22331, 84841].into_iter().for_each(|seed| _ = World::new(seed).run_congested(seed));
    [400_298, 400_468, 400_586, 720_493, 720_755]
        .into_iter()
        .for_each(|seed| _ = World::new(seed).run_beside_slow_lenders(seed, 1, 1000));
    [1306, 3725, 919_691].into_iter().for_each(|seed| _ = World::new(seed).run_suspended());
}

#[test]
fn no_pull_waits_for_minutes_for_a_source_that_it_cannot_reach() {
    for seed in [343, 500, 680] {
        assert!(!World::new(seed).run_apart().contains_key("pull waited for half a minute"), "seed {seed}");
    }
}

#[test]
fn nothing_is_refused_while_lenders_restart() {
    run_in_clusters(0..200, capacity::run_with_restarts);
}

#[test]
fn jobs_that_race_after_a_loss_get_what_they_would_have_got_in_turn() {
    run_in_clusters(0..60, capacity::run_racing);
}

#[test]
fn lenders_that_shrink_keep_the_room_for_repair() {
    run_in_clusters(0..60, capacity::run_shrinking);
}

#[test]
fn two_hosts_that_are_sized_by_the_rule_grant_all_and_regain_their_room() {
    run_in_clusters(0..200, capacity::run_on_two_hosts);
}

#[test]
fn slow_lenders_that_shed_connections_are_never_unreachable() {
    for seed in 0..100 {
        let tally = catch_unwind(|| World::new(seed).run_congested(seed));
        assert!(tally.is_ok_and(|tally| tally.contains_key("write")), "seed {seed} failed");
    }
}

#[test]
fn nor_are_those_that_shed_every_connection_for_longer_than_the_timeout() {
    run_each(0..50, |seed| World::new(seed).run_with_all_shed(seed));
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(0..10), run(0..10));
}

fn many_seeds() -> Range<u64> {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().expect("a number"));
    let first = number("SIMULATOR_FIRST_SEED", 0);
    first..first + number("SIMULATOR_SEEDS", 100_000)
}

/// A story's name, and the function that plays it for a seed.
type Story = (&'static str, fn(u64) -> Tally);

const STORIES: &[Story] = &[
    ("data: faults", |seed| World::new(seed).run()),
    ("data: slow pulls", |seed| World::new(seed).run_with_slow_pulls(seed)),
    ("data: withdrawn writes", |seed| World::new(seed).withdrawing().run_with_slow_pulls(seed)),
    ("data: apart", |seed| World::new(seed).run_apart()),
    ("data: congested", |seed| World::new(seed).run_congested(seed)),
    ("data: rounds", |seed| World::new(seed).run_with_rounds()),
    ("data: broken repairs", |seed| World::new(seed).run_with_broken_repairs()),
    ("data: in racks", |seed| World::new(seed).in_racks().run()),
    ("data: suspended in racks", |seed| World::new(seed).in_racks().run_suspended()),
    ("data: parted while away", |seed| World::new(seed).run_away_while_a_rack_joins()),
    ("data: suspended in a fleet", |seed| World::new(seed).in_a_fleet(24).run_suspended()),
    ("data: suspended", |seed| World::new(seed).run_suspended()),
    ("data: hidden lender", |seed| World::new(seed).run_draining_a_hidden_lender()),
    ("data: partly cut off", |seed| World::new(seed).run_partly_cut_off()),
    ("data: refused repair", |seed| World::new(seed).run_with_a_relenting_target()),
    ("data: suspended after frees", |seed| World::new(seed).run_suspended_after_frees()),
    ("data: suspended and full", |seed| World::new(seed).run_suspended_and_full()),
    ("data: suspended while carrying", |seed| World::new(seed).run_suspended_while_carrying()),
    ("data: suspended in a repair", |seed| World::new(seed).run_suspended_in_a_repair()),
    ("data: suspended with a stale copy", |seed| World::new(seed).run_suspended_with_a_stale_copy()),
    ("data: resumed lender", |seed| World::new(seed).run_with_a_resumed_lender()),
    ("data: resumed amid one channel's writes", |seed| World::new(seed).run_with_a_lender_resumed_in_an_instant(1)),
    ("data: orphaned", |seed| World::new(seed).run_orphaned(seed)),
    ("data: lagging copies", |seed| World::new(seed).run_suspended_beside_lagging_copies()),
    ("data: needless repairs", |seed| World::new(seed).run_with_needless_repairs()),
    ("data: slow lender", |seed| World::new(seed).run_beside_slow_lenders(seed, 1, 1000)),
    ("capacity: plain", |seed| untallied(seed, capacity::run)),
    ("capacity: sized", |seed| untallied(seed, capacity::run_sized)),
    ("capacity: shared hosts", |seed| untallied(seed, capacity::run_brim_full_on_shared_hosts)),
    ("capacity: brim-full", |seed| untallied(seed, capacity::run_brim_full)),
    ("capacity: sized in racks", |seed| untallied(seed, capacity::run_sized_in_racks)),
    ("capacity: a rack lost at the brim", |seed| untallied(seed, capacity::run_lost_at_the_brim)),
    ("capacity: a silent rack", |seed| untallied(seed, capacity::run_with_a_silent_rack)),
    ("capacity: restarts", |seed| untallied(seed, capacity::run_with_restarts)),
    ("capacity: reserved", |seed| untallied(seed, capacity::run_reserved)),
    ("capacity: racing", |seed| untallied(seed, capacity::run_racing)),
    ("capacity: shrinking", |seed| untallied(seed, capacity::run_shrinking)),
];

/// Each failed one story of a long sweep, and may play it otherwise since the protocol changed. Scripted tests hold their bugs.
#[test]
fn rare_seeds_that_once_failed_pass_every_story() {
    const SEEDS: [u64; 18] = [
        14028, 22695, 33209, 37110, 38492, 41342, 42956, 44230, 46052, 48988, 52764, 54638, 60096, 62216, 70240, 77552,
        82087, 87943,
    ];
    let mut failures = Vec::new();
    for (name, play) in STORIES {
        let (_, failed) =
            sweep(0..SEEDS.len() as u64, usize::MAX, |index| play(SEEDS[usize::try_from(index).unwrap()]));
        failures.extend(failed.into_iter().map(|index| (name, SEEDS[usize::try_from(index).unwrap()])));
    }
    assert!(failures.is_empty(), "these seeds failed: {failures:?}");
}

/// Plays every seed of every chosen story, whatever fails, and then lists all failures.
#[test]
#[ignore = "takes minutes"]
fn many_seeds_lose_nothing() {
    let seeds = many_seeds();
    let chosen = std::env::var("SIMULATOR_STORY").unwrap_or_default();
    let mut failures = Vec::new();
    for (name, play) in STORIES.iter().filter(|(name, _)| name.contains(&chosen)) {
        let (tally, failed) = sweep(seeds.clone(), usize::MAX, play);
        println!("{name}: {tally:#?}");
        if !failed.is_empty() {
            failures.push(format!("{name}: {failed:?}"));
        }
    }
    assert!(failures.is_empty(), "these seeds failed:\n{}", failures.join("\n"));
}
