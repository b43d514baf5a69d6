//! What a program costs: in local memory, in bytes moved, and in lenders' memory.

use farside_e2e::{Cluster, Program, Run, scratch, wait_until};
use farside_launch::Stats;

const MIB: u64 = 1 << 20;

/// Runs a case of `footprint.c`, and checks its output and its peak.
fn run(case: &str, amount: u64, budget_mib: u64, capacity: &str) -> Stats {
    let (program, cluster, folder) = (Program::compile("footprint.c", &[]), Cluster::start(4, capacity), scratch());
    let (stats, budget, amount) = (folder.path().join("stats.json"), format!("{budget_mib}MiB"), amount.to_string());
    let options = ["--local-memory", &budget, "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, &program.far).args([case, &amount]).finish().success_within(budget_mib);
    assert_eq!(output, program.stock_output(&[case, &amount]));
    serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap()
}

#[test]
fn a_hundred_million_small_blocks_stay_under_the_cap() {
    run("small_blocks", 100_000_000, 48, "1200MiB");
}

#[test]
fn memory_that_was_never_written_is_neither_fetched_nor_written() {
    let stats = run("never_written", 256, 48, "256MiB");
    assert_eq!((stats.fetched_bytes, stats.written_bytes), (0, 0));
}

#[test]
fn freed_memory_is_not_written_back() {
    let stats = run("short_lived", 1024, 96, "128MiB");
    assert_eq!((stats.fetched_bytes, stats.written_bytes), (0, 0));
}

#[test]
fn realloc_copies_nothing_over_the_network() {
    let stats = run("growing", 256, 48, "256MiB");
    assert!(stats.fetched_bytes <= 8 * MIB && stats.written_bytes <= 2 * 256 * MIB, "{stats:?}");
}

#[test]
fn sync_puts_even_what_fits_locally_on_two_lenders() {
    assert_eq!(run("synced", 16, 128, "64MiB").written_bytes, 2 * 16 * MIB);
}

#[test]
fn lenders_get_freed_memory_back_while_the_job_runs() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(4, "256MiB"));
    let mut job = cluster.run(&["--local-memory", "48MiB"], &program.far).args(["giving_back", "256"]).start();
    job.wait_for_output("allocated");
    assert!(cluster.status().used_bytes() >= 2 * 256 * MIB);
    job.send_line("");
    job.wait_for_output("freed");
    wait_until("the lenders have their memory back", || cluster.status().used_bytes() <= 2 * 32 * MIB);
    job.finish().success();
}
