//! Many jobs on one cluster. `bench/fleet` has the loads that need a large machine.

use farside_e2e::{Cluster, Ledger, Program, Run, wait_until};

const JOBS: usize = 40;
const MIB: u64 = 1 << 20;

#[test]
fn forty_jobs_that_allocate_at_once_in_a_nearly_full_cluster_are_each_granted_or_refused() {
    let cluster = Cluster::start(6, "128MiB");
    let mut first = Ledger::start(&cluster, &[]);
    first.run(&["allocate 240", "write"]);
    let mut jobs: Vec<_> = (0..JOBS).map(|_| Ledger::start(&cluster, &[])).collect();
    jobs.iter_mut().for_each(|job| job.run(&["check"]));

    jobs.iter_mut().for_each(|job| job.begin("allocate 16"));
    let answers: Vec<_> = jobs.iter().map(Ledger::answer).collect();
    let granted = answers.iter().filter(|&answer| answer == "ok").count() as u64;
    assert!(answers.iter().any(|answer| answer == "refused"), "{answers:?}");

    // Forty-one local pools and the first job's heap are more than the lenders hold. So a job with no far memory may find no room to sync.
    let (mut saved, mut unsaved) = (Vec::new(), Vec::new());
    for (mut job, granted) in jobs.into_iter().zip(&answers) {
        let synced = job.ask("write");
        if synced == "ok" {
            saved.push(job);
        } else {
            assert!(synced == "refused" && granted == "refused", "{synced} after {granted}");
            assert!(cluster.status().used_bytes() >= 600 * MIB, "a sync was refused although there is room");
            unsaved.push(job);
        }
    }
    let status = cluster.status();
    let pools = 1 + saved.len() as u64;
    assert!(
        status.used_bytes() >= 2 * (240 + 16 * granted + 2 * pools) * MIB,
        "all that was granted or synced has two copies"
    );
    assert!(status.lenders.iter().all(|lender| lender.used_bytes + lender.slack_bytes <= lender.capacity_bytes));
    assert!(status.no_standby_bytes == 0 && status.used_bytes() <= 5 * 128 * MIB, "any five could hold it all");
    first.run(&["check"]);
    for mut job in saved.into_iter().chain(unsaved) {
        wait_until("room for its pool", || job.ask("write") == "ok");
        job.run(&["check"]);
        job.finish().success();
    }
    // Those who were refused have kept nothing.
    wait_until("the memory to come back", || first.ask("allocate 64") == "ok");
}

#[test]
fn lenders_join_and_all_the_old_ones_are_drained_under_several_busy_jobs() {
    // Of three lenders, each must be able to hold all three heaps.
    let mut cluster = Cluster::start(3, "320MiB");
    let mut jobs: Vec<_> = (0..3).map(|_| Ledger::filled(&cluster, &[])).collect();
    jobs.iter_mut().for_each(|job| job.begin("churn"));
    for old in 0..3 {
        cluster.add_lender();
        cluster.farside(&["drain", &cluster.address(old).to_string()]).success();
        assert_eq!(cluster.status().under_replicated_bytes, 0);
    }
    (0..3).for_each(|old| cluster.kill(old));
    for mut job in jobs {
        job.run(&["check", "write", "check"]);
        job.finish().success();
    }
}

/// Most of each window is for one slab, so it is asked for in pieces. The program checks every row.
#[test]
fn a_join_with_skewed_keys_finds_the_right_rows() {
    let tuned = Program::compile("../../bench/fleet/skewed_join.c", &["-fopenmp"]).tune(&["4", "even", "2"]);
    let cluster = Cluster::start(6, "256MiB");
    let mut job = cluster.run(&["--local-memory=64MiB"], &tuned);
    job.env("OMP_NUM_THREADS", "2").args(["16", "key", "2", "range", "2"]).finish().success_within(64);
}
