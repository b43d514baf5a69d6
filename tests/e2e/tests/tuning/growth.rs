//! Appends to many vectors, which grow meanwhile, take a few rounds and not one for each growth.

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

/// Runs a program on `rows` in 48 MiB, by its plan. Asserts that so many loops have used a growth log, and seldom waited for it.
fn assert_is_logged(program: &Program, rows: u64, loops: usize) {
    let (tuned, argument, folder) = (program.tune(&["400000"]), rows.to_string(), scratch());
    let (cluster, stats) = (Cluster::start(4, "512MiB"), folder.path().join("stats.json"));
    let plan = cluster.farside(&["explain", tuned.to_str().unwrap()]).finish().success();
    assert_eq!(plan.lines().filter(|line| line.starts_with("  growth")).count(), loops, "{plan}");

    let options = ["--local-memory", "48MiB", "--without", "governor", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).arg(&argument).finish().success_within(48);
    assert_eq!(output, program.stock_output(&[&argument]));
    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    let logs: Vec<_> = stats.sections.iter().filter(|section| section.kind == "growth").collect();
    assert!(logs.iter().any(|log| log.fetched_bytes > 0));
    // A vector grows at about one row in five.
    assert!(logs.iter().map(|log| log.misses).sum::<u64>() < rows / 50, "{logs:#?}");
}

fn cxx() -> Program {
    Program::compile("growth/lists.cpp", &["-pthread"])
}

#[test]
fn cxx_vectors_of_numbers_and_of_pairs_grow_in_batches() {
    assert_is_logged(&cxx(), 4_000_000, 3);
}

#[test]
fn rusts_vectors_grow_in_batches_in_a_vector_and_in_a_map() {
    assert_is_logged(&Program::make("tests/programs/growth", "rust_growth"), 2_000_000, 2);
}

#[test]
fn no_append_is_lost_with_a_lender() {
    let (program, cluster) = (cxx(), Cluster::start(4, "512MiB"));
    let job = cluster.run(&["--local-memory", "48MiB"], program.tune(&["400000"])).arg("4000000").start();
    job.wait_for_output("\n");
    cluster.kill(cluster.wait_for_busiest());
    assert_eq!(job.finish().success(), program.stock_output(&["4000000"]));
}

#[test]
fn large_blocks_that_are_freed_do_not_pile_up_behind_small_ones() {
    let (program, cluster) = (Program::compile("growth/small_then_large.c", &[]), Cluster::start(3, "192MiB"));
    let (tuned, arguments) = (program.tune(&["800000", "0"]), ["200000", "1000"]);
    let plan = cluster.farside(&["explain", tuned.to_str().unwrap()]).finish().success();
    assert!(plan.contains("\n  growth"), "{plan}");
    let job = cluster.run(&["--local-memory", "48MiB", "--without", "governor"], tuned).args(arguments).finish();
    assert_eq!(job.success(), program.stock_output(&arguments));
}
