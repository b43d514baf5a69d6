//! A rewritten loop may free and allocate, hears signals, minds protections, and gets out of a wrong plan, whatever its profile said.

use std::path::Path;

use farside_e2e::{Cluster, Program, Run, scratch, wait_until};
use farside_launch::{LoopStats, Stats};

/// Runs a tuned program far, checks that it prints what the stock build does, and returns its statistics.
fn run(program: &Program, tuned: &Path, governor: &[&str], arguments: &[&str]) -> Stats {
    run_on_lenders_of("256MiB", program, tuned, governor, arguments)
}

fn run_on_lenders_of(capacity: &str, program: &Program, tuned: &Path, governor: &[&str], arguments: &[&str]) -> Stats {
    let (cluster, folder) = (Cluster::start(4, capacity), scratch());
    let stats = folder.path().join("stats.json");
    let options = [&["--local-memory", "48MiB", "--stats", stats.to_str().unwrap()], governor].concat();
    assert_eq!(cluster.run(&options, tuned).args(arguments).success(), program.stock_output(arguments));
    serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap()
}

#[test]
fn stores_do_not_outlive_a_block_that_begins_with_a_locked_page() {
    let program = Program::compile("rewrites/renewal.c", &[]);
    let stats = run(&program, &program.tune(&["32"]), &["--without", "governor"], &["128", "locked"]);
    assert!(stats.sections.iter().any(|section| section.kind == "scatter" && section.written_bytes > 0));
}

#[test]
fn a_zeroed_block_does_not_read_as_one_that_another_thread_has_freed() {
    let program = Program::compile("rewrites/renewal.c", &[]);
    let stats = run(&program, &program.tune(&["32"]), &["--without", "governor"], &["100", "handed"]);
    assert!(stats.sections.iter().any(|section| section.kind == "gather" && section.fetched_bytes > 0));
}

#[test]
fn a_handler_runs_during_an_endless_inner_loop_or_call() {
    let program = Program::compile("rewrites/time_limit.c", &[]);
    let (tuned, cluster) = (program.tune(&["16"]), Cluster::start(4, "256MiB"));
    for way in ["unchecked", "checked", "pure_call", "tangled"] {
        let options = ["--local-memory", "48MiB", "--without", "governor"];
        assert_eq!(cluster.run(&options, &tuned).args(["96", way]).success(), "time is up\n", "{way}");
    }
}

#[test]
fn a_protection_waits_for_the_stores_that_other_threads_have_buffered() {
    let program = Program::compile("rewrites/snapshot.c", &[]);
    let stats = run(&program, &program.tune(&["32"]), &["--without", "governor"], &["96", "protects"]);
    assert!(stats.sections.iter().any(|section| section.kind == "scatter" && section.written_bytes > 0));
}

#[test]
fn a_loop_sees_what_the_handler_of_its_fault_has_changed() {
    let program = Program::compile("rewrites/changing_handler.c", &[]);
    let tuned = program.tune(&["32"]);
    run(&program, &tuned, &["--without", "governor"], &["96", "early"]);
    let stats = run(&program, &tuned, &["--without", "governor"], &["96", "late"]);
    assert!(stats.sections.iter().any(|section| section.kind == "gather" && section.fetched_bytes > 0));
}

#[test]
fn a_partition_sees_its_own_stores_to_the_variables_that_it_reloads() {
    let program = Program::compile("rewrites/changing_partition.c", &["-fno-strict-aliasing"]);
    let tuned = program.tune(&["16"]);
    for side in ["below", "above"] {
        let stats = run(&program, &tuned, &["--without", "governor"], &["64", side]);
        assert!(stats.sections.iter().any(|section| section.kind == "combining" && section.site.ends_with(":23")));
    }
}

#[test]
fn a_strip_reads_no_key_from_a_guard_page() {
    let program = Program::compile("rewrites/guarded_keys.c", &[]);
    let stats = run(&program, &program.tune(&["12"]), &["--without", "governor"], &["96"]);
    assert!(stats.sections.iter().any(|section| section.kind == "pinned"));
}

/// A loop that keeps to its plan, or to page faults, waits for most of its picks.
fn assert_leaves_wrong_plan(way: &str, governor: &[&str]) {
    const PICKS: u64 = 1_000_000;
    let program = Program::compile("rewrites/wrong_plan.c", &[]);
    let stats = run(&program, &program.tune(&["16", "2000000"]), governor, &["160", &PICKS.to_string(), way]);
    assert!(stats.fetch_rounds < PICKS / 4, "{} rounds", stats.fetch_rounds);
}

/// The restless governor asks for the general version by chance, so nothing depends on its timings.
#[test]
fn a_strip_of_an_inner_loop_hands_over_to_the_general_version() {
    assert_leaves_wrong_plan("grouped", &["--governor", "restless"]);
}

#[test]
fn a_loop_that_the_profile_took_for_a_sweep_has_a_general_version() {
    assert_leaves_wrong_plan("flat", &["--governor", "general"]);
}

#[test]
fn a_callee_whose_loop_was_short_in_the_profile_has_a_general_version() {
    assert_leaves_wrong_plan("calling", &[]);
}

#[test]
fn an_original_version_is_relieved_in_an_inner_loop() {
    assert_leaves_wrong_plan("outgrowing", &[]);
}

#[test]
fn a_plan_is_left_if_page_faults_would_keep_all_that_it_fetches() {
    let program = Program::compile("rewrites/narrow_picks.c", &[]);
    let stats = run(&program, &program.tune(&["16", "2000000"]), &[], &["128", "400000000", "262144"]);
    let iterations = |way: &str| -> u64 {
        let gathers = stats.loops.iter().filter(|one| one.site.contains("Gather") && one.way == way);
        gathers.map(|one| one.iterations).sum()
    };
    assert!(iterations("planned") > 0 && iterations("paged") > iterations("planned"), "{:#?}", stats.loops);
}

#[test]
fn loops_that_take_quick_turns_keep_their_buffers() {
    const GROUPS: u64 = 8000;
    let program = Program::compile("rewrites/taking_turns.c", &[]);
    let stats = run(&program, &program.tune(&["1000"]), &["--without", "governor"], &[&GROUPS.to_string()]);
    assert!(stats.sections.iter().any(|section| section.kind == "stream" && section.fetched_bytes > 0));
    assert!(stats.fetch_rounds < GROUPS, "{} rounds", stats.fetch_rounds);
}

#[test]
fn a_job_runs_its_loops_in_the_ways_that_were_cheapest_in_a_recorded_run() {
    let (program, folder) = (Program::compile("rewrites/wrong_plan.c", &[]), scratch());
    let (tuned, record) = (program.tune(&["16", "2000000"]), folder.path().join("record.json"));
    let options = ["--learn-from", record.to_str().unwrap()];
    let night = || run_on_lenders_of("384MiB", &program, &tuned, &options, &["96", "4000000"]);
    let buffered_bytes = |stats: &Stats| -> u64 {
        let buffers = stats.sections.iter().filter(|section| section.kind == "combining");
        buffers.map(|section| section.written_bytes).sum()
    };

    let mut first = night();
    assert!(buffered_bytes(&first) > 96 << 20, "{first:#?}");
    // Page faults are to be far cheaper than the plan, and than they really are, so that no clock decides.
    let paged = |one: &LoopStats| LoopStats { way: "paged".into(), seconds: 1.0, iterations: 1 << 40, ..one.clone() };
    first.loops.retain(|one| one.way == "planned");
    first.loops.iter_mut().for_each(|one| (one.seconds, one.iterations) = (1e6, 1));
    first.loops.extend(Vec::from_iter(first.loops.iter().map(paged)));
    first.write(&record).unwrap();
    assert!(buffered_bytes(&night()) < buffered_bytes(&first) / 2);
}

#[test]
fn a_long_sweep_gives_up_its_try_of_page_faults_half_way_and_records_it() {
    let (program, folder) = (Program::compile("rewrites/long_sweeps.c", &[]), scratch());
    let (tuned, record) = (program.tune(&["32"]), folder.path().join("record.json"));
    let night = || run(&program, &tuned, &["--learn-from", record.to_str().unwrap()], &["320"]);
    let ways_of = |stats: &Stats, kind: &str| -> Vec<LoopStats> {
        stats.loops.iter().filter(|one| one.site.contains(kind)).cloned().collect()
    };

    let first = night();
    // A sweep that only has hints runs its original version, which has no polls.
    assert!(ways_of(&first, "Tile").iter().any(|one| one.way == "paged"), "{:#?}", first.loops);
    // The plan is to be far cheaper than it really is, and long enough for a try, so that no clock decides.
    let sweep = ways_of(&first, "Fields").remove(0);
    let planned = LoopStats { way: "planned".into(), seconds: 3.0, wall_seconds: 3.0, iterations: 1 << 40, ..sweep };
    Stats { loops: vec![planned], ..first }.write(&record).unwrap();

    let second = ways_of(&night(), "Fields");
    let measured = second.iter().filter(|one| one.iterations < 1 << 30).map(|one| one.way.as_str());
    assert_eq!(Vec::from_iter(measured), ["planned", "paged"], "{second:#?}");
}

#[test]
fn the_steps_of_a_job_do_not_multiply_the_costs_that_they_have_learnt() {
    let (program, folder) = (Program::compile("rewrites/long_sweeps.c", &[]), scratch());
    let (tuned, record) = (program.tune(&["32"]), folder.path().join("record.json"));
    let mut first = run(&program, &tuned, &[], &["96"]);
    first.loops.retain(|one| one.site.contains("Fields") && one.way == "planned");
    let paged =
        LoopStats { way: "paged".into(), seconds: 2.0, wall_seconds: 2.0, iterations: 1, ..first.loops[0].clone() };
    first.loops.push(paged.clone());
    first.write(&record).unwrap();

    let path = record.to_str().unwrap();
    let options = ["--local-memory", "96MiB", "--learn-from", path, "--stats", path];
    let cluster = Cluster::start(4, "256MiB");
    cluster.run(&options, "sh").args(["-c", "$0 160 && $0 160 && true"]).arg(&tuned).success();
    let second: Stats = serde_json::from_slice(&std::fs::read(&record).unwrap()).unwrap();
    assert!(second.loops.contains(&paged), "{:#?}", second.loops);
}

#[test]
fn a_running_loops_buffers_shrink_with_the_budget() {
    const LOWERED_BYTES: u64 = 80 << 20;
    let (program, folder) = (Program::compile("rewrites/endless_partition.c", &[]), scratch());
    let (tuned, path) = (program.tune(&["2000000", "256", "1"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "512MiB");
    let options = ["--name=deal", "--local-memory=384MiB", "--without=governor", "--stats", path.to_str().unwrap()];
    let _job = cluster.run(&options, &tuned).args(["40000000", "2000", "1000000"]).start();
    let buffer_bytes = || {
        let stats: Stats = serde_json::from_slice(&std::fs::read(&path).ok()?).ok()?;
        Some(stats.budget.last()?.buffer_bytes)
    };

    wait_until("the buffers to grow", || buffer_bytes().is_some_and(|bytes| bytes > 2 * LOWERED_BYTES));
    cluster.farside(&["budget", "deal", &LOWERED_BYTES.to_string()]).success();
    wait_until("the buffers to shrink", || buffer_bytes().is_some_and(|bytes| bytes < LOWERED_BYTES));
}

#[test]
fn a_record_that_is_no_file_of_statistics_is_refused() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let record = folder.path().join("record.json");
    std::fs::write(&record, "readings: 5").unwrap();
    let options =
        ["--local-memory", "48MiB", "--learn-from", record.to_str().unwrap(), "--stats", record.to_str().unwrap()];
    let outcome = cluster.run(&options, "true").finish();
    assert!(outcome.status != 0 && outcome.stderr.contains("is not a file that --stats has written"), "{outcome:#?}");
    assert_eq!(std::fs::read_to_string(record).unwrap(), "readings: 5");
}
