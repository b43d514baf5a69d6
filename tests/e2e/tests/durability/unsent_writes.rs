//! What a job's sockets hold while its lenders take nothing.
//!
//! This is apart from `footprint.rs`, because the proxies grow the test's own process, and a child's peak starts at its parent's.

use std::thread::sleep;
use std::time::Duration;

use farside_e2e::{Cluster, Program, Run};

const MIB: u64 = 1 << 20;

#[test]
fn writes_that_sixteen_threads_cannot_send_stay_under_the_cap() {
    const BUDGET_MIB: u64 = 512;
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::proxied(4, "768MiB"));
    (0..4).for_each(|lender| cluster.proxy(lender).absorb_little());
    let mut job = cluster.run(&["--local-memory", &format!("{BUDGET_MIB}MiB")], &program.far);
    let job = job.args(["writing", "1024"]).start();
    job.wait_for_output("scanning");
    let measure = |_| {
        sleep(Duration::from_millis(100));
        (0..4).for_each(|lender| cluster.partition(lender));
        sleep(Duration::from_millis(100));
        let bytes = job.footprint_bytes();
        (0..4).for_each(|lender| cluster.heal(lender));
        bytes
    };
    let peak_bytes = (0..20).map(measure).max().unwrap();
    assert!(peak_bytes <= BUDGET_MIB * MIB, "{} KiB", peak_bytes >> 10);
    job.finish().success_within(BUDGET_MIB);
}

/// The lenders go just as all threads begin to write, so that nothing which is then in flight has left.
#[test]
fn drains_of_tuned_loops_that_cannot_be_sent_stay_under_the_cap() {
    const BUDGET_MIB: u64 = 512;
    const LENDERS: usize = 24;
    let program = Program::compile("partitioning.c", &[]).tune(&["128"]);
    let cluster = Cluster::proxied(LENDERS, "192MiB");
    let mut job = cluster.run(&["--local-memory", &format!("{BUDGET_MIB}MiB")], program).arg("1024").start();
    let set_cut = |is_cut| {
        for proxy in (0..LENDERS).map(|lender| cluster.proxy(lender)) {
            proxy.set_cut(is_cut);
            proxy.set_deaf(is_cut);
        }
    };
    for round in 0..3 {
        job.wait_for_output(&format!("rests after round {round}"));
        set_cut(true);
        job.send_line("");
        let measure = |_| {
            sleep(Duration::from_millis(30));
            job.footprint_bytes()
        };
        let peak_bytes = (0..8).map(measure).max().unwrap();
        assert!(peak_bytes <= BUDGET_MIB * MIB, "{} KiB", peak_bytes >> 10);
        set_cut(false);
    }
    job.finish().success_within(BUDGET_MIB);
}
