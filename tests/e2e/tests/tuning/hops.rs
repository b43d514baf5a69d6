//! Loops that go from lists to the rows or lists that those name fetch for thousands of elements at a time.

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

/// Runs a program on `rows` in 48 MiB, by its plan, and returns how many round trips it has waited for.
fn rounds(source: &str, rows: u64, most_bytes_a_row: u64) -> u64 {
    let (program, argument, folder) = (Program::compile(source, &[]), rows.to_string(), scratch());
    let (tuned, stats) = (program.tune(&["400000"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "256MiB");
    let options = ["--local-memory", "48MiB", "--without", "governor", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).arg(&argument).finish().success_within(48);
    assert_eq!(output, program.stock_output(&[&argument]));
    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.fetched_bytes < most_bytes_a_row * rows, "{}", stats.fetched_bytes);
    stats.fetch_rounds + stats.faults
}

#[test]
fn a_walk_of_two_hops_is_foreseen() {
    // It visits 640,000 short lists.
    let rounds = rounds("two_hops.cpp", 1_000_000, 2000);
    assert!(rounds < 20_000, "{rounds}");
}

#[test]
fn the_sorts_of_a_hash_tables_lists_find_their_rows_fetched() {
    let rounds = rounds("sorted_groups.cpp", 2_000_000, 2000);
    assert!(rounds < 30_000, "{rounds}");
}

#[test]
fn searches_of_one_list_do_not_hide_the_jumps_to_others() {
    // It visits a million lists.
    let rounds = rounds("suggestions.cpp", 1_000_000, 5000);
    assert!(rounds < 100_000, "{rounds}");
}

#[test]
fn a_join_on_strings_is_foreseen_though_it_skips_most_rows() {
    let rounds = rounds("share_of_a_join.cpp", 1_500_000, 5000);
    assert!(rounds < 150_000, "{rounds}");
}
