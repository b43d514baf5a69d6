//! Long linked lists are walked, rehashed and freed without a round trip for each node.

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

/// Runs a program on `size` in 48 MiB, and asserts that it has ranked lists and has waited fewer than `size / 8` times.
fn assert_is_foreseen(source: &str, size: u64) {
    let (program, argument, folder) = (Program::compile(source, &[]), size.to_string(), scratch());
    let (tuned, stats) = (program.tune(&["400000"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "256MiB");
    let options = ["--local-memory", "48MiB", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).arg(&argument).finish().success_within(48);
    assert_eq!(output, program.stock_output(&[&argument]));

    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.sections.iter().any(|section| section.kind == "ranking" && section.fetched_bytes > 0));
    let waits: u64 = stats.sections.iter().map(|section| section.misses).sum();
    assert!(waits < size / 8, "{:#?}", stats.sections);
}

#[test]
fn lists_that_do_not_fit_are_foreseen() {
    // The lists have several times as many steps as there are rows.
    assert_is_foreseen("lists.cpp", 1_500_000);
}

#[test]
fn a_list_is_foreseen_beyond_the_lines_that_its_arena_has_given_back() {
    assert_is_foreseen("list_after_a_gap.c", 600_000);
}
