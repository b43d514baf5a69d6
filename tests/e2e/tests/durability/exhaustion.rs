//! What a program sees when the lenders are full, or gone.

use std::time::Duration;

use farside_abi::EXIT_UNREACHABLE;
use farside_e2e::{Cluster, Ledger, Program, Run, Running, command, wait_until};

const BUDGET: [&str; 2] = ["--local-memory", "48MiB"];
const READING_LATER: [&str; 2] = ["reading_later", "96"];

#[test]
fn c_and_cpp_allocations_are_refused_and_the_program_goes_on() {
    let (program, cluster) = (Program::compile("refused.cpp", &[]), Cluster::start(3, "128MiB"));
    let outcome = cluster.run(&BUDGET, &program.far).finish();
    assert!(outcome.stderr.lines().count() == 1 && outcome.stderr.contains("lenders"), "{outcome:?}");
    let refusals = ["malloc", "calloc", "realloc", "mmap", "new", "new", "new"].map(|way| format!("{way} refused\n"));
    assert_eq!(outcome.success(), refusals.concat() + "went on with 7 and 3\n");
}

#[test]
fn a_rust_allocation_is_refused_and_the_program_goes_on_to_sync() {
    let (program, cluster) = (Program::make("tests/programs/rust_api", "rust_api"), Cluster::start(3, "128MiB"));
    assert_eq!(cluster.run(&BUDGET, &program.far).success(), "refused: true\nsynced 8388608\n");
    // Without `farside run`, and even without Farside's compiler, `sync` has nothing to do.
    for local in [&program.far, &program.stock] {
        assert!(command(local).success().ends_with("synced 8388608\n"));
    }
}

/// Starts a job that has synced all its data to the cluster's two lenders, and will read it back after a line of input.
fn job_with_data(program: &Program, cluster: &Cluster, timeout: &str) -> Running {
    let options = [BUDGET, ["--unreachable-timeout", timeout]].concat();
    let job = cluster.run(&options, &program.far).args(READING_LATER).start();
    job.wait_for_output("written");
    job
}

#[test]
fn a_read_blocks_while_both_copies_are_away_and_goes_on_when_one_returns() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(2, "256MiB"));
    let mut job = job_with_data(&program, &cluster, "10min");
    cluster.pause(0);
    cluster.pause(1);
    job.send_line("");
    std::thread::sleep(Duration::from_secs(3));
    assert!(job.is_running() && job.stdout().is_empty());
    cluster.resume(1);
    assert_eq!(job.finish().success(), program.stock_output(&READING_LATER));
}

#[test]
fn a_job_whose_both_copies_are_gone_ends_and_names_the_lenders() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(2, "256MiB"));
    let mut job = job_with_data(&program, &cluster, "3s");
    cluster.kill(0);
    cluster.pause(1);
    job.send_line("");
    let outcome = job.finish();
    outcome.failure(EXIT_UNREACHABLE, &[&cluster.address(1).to_string()]);
    assert_eq!(outcome.stdout, "");
}

#[test]
fn a_sync_that_cannot_save_fails_and_loses_nothing() {
    let cluster = Cluster::start(2, "256MiB");
    let mut ledger = Ledger::start(&cluster, &["--unreachable-timeout", "2s"]);
    ledger.run(&["allocate 16"]);
    (0..2).for_each(|lender| cluster.pause(lender));
    assert_eq!(ledger.ask("write"), "sync failed");
    ledger.run(&["check"]);
    (0..2).for_each(|lender| cluster.resume(lender));
    wait_until("a sync succeeds", || ledger.ask("write") == "ok");
    // This pushes the first block out.
    ledger.run(&["allocate 96", "write", "check"]);
}
