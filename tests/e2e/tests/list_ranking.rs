//! Long linked lists are walked, rehashed and freed without a round trip for each node.

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

#[test]
fn lists_that_do_not_fit_are_foreseen() {
    const ROWS: u64 = 1_500_000;
    let (program, rows, folder) = (Program::compile("lists.cpp", &[]), ROWS.to_string(), scratch());
    let (tuned, stats) = (program.tune(&["400000"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "256MiB");
    let options = ["--local-memory", "48MiB", "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &tuned).arg(&rows).finish().success_within(48);
    assert_eq!(output, program.stock_output(&[&rows]));

    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.sections.iter().any(|section| section.kind == "ranking" && section.fetched_bytes > 0));
    // The lists have several times as many steps as there are rows.
    let waits: u64 = stats.sections.iter().map(|section| section.misses).sum();
    assert!(waits < ROWS / 8, "{:#?}", stats.sections);
}
