//! A rewritten loop may free and allocate, hears signals, minds protections, and gets out of a wrong plan, whatever its profile said.

use std::path::Path;

use farside_e2e::{Cluster, Program, Run, scratch};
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
