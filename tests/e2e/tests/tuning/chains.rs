//! A chained table of strings is filled, rehashed and walked without a round trip for each node. Nor does a chain through a few lines take one.

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

#[test]
fn a_table_that_does_not_fit_is_foreseen_through_its_rehashes() {
    const ROWS: u64 = 3_000_000;
    let (program, rows, folder) = (Program::compile("chains.c", &["-pthread"]), ROWS.to_string(), scratch());
    let (tuned, stats) = (program.tune(&["600000"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "256MiB");
    let options = ["--local-memory", "64MiB", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).arg(&rows).finish().success_within(64);
    assert_eq!(output, program.stock_output(&[&rows]));

    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.sections.iter().any(|section| section.kind == "shared" && section.fetched_bytes > 0));
    let waits: u64 = stats.sections.iter().map(|section| section.misses).sum();
    assert!(waits < ROWS / 16, "{:#?}", stats.sections);
}

#[test]
fn the_lines_of_a_chain_that_keeps_to_a_few_are_mapped() {
    const HOPS: u64 = 32 * 20_000;
    let (program, folder) = (Program::compile("regions.c", &[]), scratch());
    let (tuned, stats) = (program.tune(&["32"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "320MiB");
    let options = ["--local-memory", "96MiB", "--governor", "general", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).arg("256").finish().success_within(96);
    assert_eq!(output, program.stock_output(&["256"]));

    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    let waits: u64 = stats.sections.iter().map(|section| section.misses).sum();
    assert!(waits < HOPS / 16, "{:#?}", stats.sections);
}

#[test]
fn independent_chains_are_followed_side_by_side_however_long() {
    const HOPS: u64 = 80 * 20_000;
    let (program, folder) = (Program::compile("speculation/walks.c", &[]), scratch());
    let (tuned, stats) = (program.tune(&["32", "20000"]), folder.path().join("stats.json"));
    let (cluster, arguments) = (Cluster::start(4, "320MiB"), ["256", "20000"]);
    let options = ["--local-memory", "48MiB", "--governor", "general", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).args(arguments).finish().success_within(48);
    assert_eq!(output, program.stock_output(&arguments));

    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.faults + stats.fetch_rounds < HOPS / 16, "{} faults, {} rounds", stats.faults, stats.fetch_rounds);
}

/// One that went on would have the real run begin each chunk with a miss.
#[test]
fn a_twin_stops_at_the_end_of_its_threads_chunk() {
    const CHUNKS: u64 = 100_000 / 128;
    let (program, folder) = (Program::compile("speculation/chunks.c", &["-fopenmp"]), scratch());
    let (tuned, stats) = (program.tune(&["32", "100000"]), folder.path().join("stats.json"));
    let (cluster, arguments) = (Cluster::start(4, "320MiB"), ["256", "100000"]);
    let options = ["--local-memory", "48MiB", "--governor", "general", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).args(arguments).finish().success_within(48);
    assert_eq!(output, program.stock_output(&arguments));

    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.fetch_rounds > 0 && stats.misses < CHUNKS / 2, "{:#?}", stats.sections);
}

fn crowd() -> (Program, std::path::PathBuf) {
    let program = Program::compile("speculation/crowd.c", &[]);
    let tuned = program.tune(&["32", "2", "20000", "16", "0"]);
    (program, tuned)
}

#[test]
fn the_strands_of_many_threads_stay_within_the_budget() {
    let ((program, tuned), cluster) = (crowd(), Cluster::start(4, "320MiB"));
    let arguments = ["256", "64", "30000", "1", "0"];
    let mut job = cluster.run(&["--local-memory", "128MiB", "--governor", "general"], &tuned);
    assert_eq!(job.args(arguments).finish().success_within(128), program.stock_output(&arguments));
}

/// A tick is due many times over in each round trip, and a trip carries two rounds at most.
#[test]
fn a_signal_waits_for_one_round_of_a_long_chain() {
    let ((program, tuned), folder) = (crowd(), scratch());
    let cluster = Cluster::with_options(4, &["--capacity", "320MiB", "--latency", "4ms"], false);
    let (arguments, stats) = (["256", "1", "200", "60", "500"], folder.path().join("stats.json"));
    let options = ["--local-memory", "48MiB", "--governor", "general", "--stats", stats.to_str().unwrap()];
    let run = cluster.run(&options, &tuned).args(arguments).finish();
    let ticks: u64 = run.stderr.lines().find_map(|line| line.strip_prefix("ticks ")?.parse().ok()).unwrap();
    assert_eq!(run.success(), program.stock_output(&arguments));

    let Stats { fetch_rounds, .. } = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(3 * ticks > fetch_rounds, "{ticks} ticks in {fetch_rounds} rounds");
}

#[test]
fn a_paused_episode_survives_protections_jumps_forks_and_fibers() {
    let program = Program::compile("speculation/pauses.c", &[]);
    let tuned = program.tune(&["32", "4000", "nnnnnnnn"]);
    let cluster = Cluster::with_options(4, &["--capacity", "320MiB", "--latency", "1ms"], false);
    let arguments = ["128", "1000", "ptjsf"];
    for setting in [None, Some(("FARSIDE_TUNED_FIBERS", "true"))] {
        let mut job = cluster.run(&["--local-memory", "48MiB", "--governor", "general"], &tuned);
        assert_eq!(job.envs(setting).args(arguments).success(), program.stock_output(&arguments), "{setting:?}");
    }
}
