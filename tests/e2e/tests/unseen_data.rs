//! Data that no answering lender knows of is never called safe.

use farside_e2e::{Cluster, Ledger, Run, Signal, wait_until};
use serde_json::Value;

const HEAP_BYTES: u64 = 96 << 20;

fn sums(cluster: &Cluster) -> [Value; 3] {
    let status: Value = serde_json::from_str(&cluster.farside(&["status", "--json"]).success()).unwrap();
    ["under_replicated_bytes", "no_standby_bytes", "same_host_bytes"].map(|key| status.get(key).unwrap().clone())
}

/// A job with [`HEAP_BYTES`] on the lenders, whose agent has listed that.
fn listed_job(cluster: &Cluster) -> Ledger {
    let job = Ledger::filled(cluster, &[]);
    wait_until("its size to be listed", || {
        cluster.directory().jobs().unwrap().leased.iter().any(|job| job.far_bytes >= Some(HEAP_BYTES))
    });
    job
}

#[test]
fn the_status_has_null_for_its_sums_while_no_lender_answers() {
    let cluster = Cluster::start(2, "128MiB");
    let _job = Ledger::filled(&cluster, &[]);
    cluster.kill(0);
    cluster.pause(1);
    assert_eq!(sums(&cluster), [Value::Null, Value::Null, Value::Null]);
}

#[test]
fn last_copies_on_a_paused_lender_count_although_its_restarted_partner_answers() {
    let mut cluster = Cluster::start(2, "128MiB");
    let _job = listed_job(&cluster);
    cluster.pause(1);
    cluster.restart(0);
    assert!(sums(&cluster)[0].as_u64() >= Some(HEAP_BYTES));
}

#[test]
fn data_on_two_silent_hosts_counts_although_two_new_hosts_answer() {
    let mut cluster = Cluster::start(2, "128MiB");
    let job = listed_job(&cluster);
    job.process.signal(Signal::STOP);
    for lender in 0..2 {
        cluster.pause(lender);
    }
    for _ in 0..2 {
        cluster.add_lender();
    }
    assert!(sums(&cluster)[0].as_u64() >= Some(HEAP_BYTES));
    let findings = cluster.farside(&["doctor"]).finish().stdout;
    assert!(findings.contains("has only one copy in reach, or none"), "{findings}");
}

#[test]
fn nothing_awaits_repair_once_two_deaths_in_turn_have_been_repaired() {
    let cluster = Cluster::start(4, "192MiB");
    let mut job = listed_job(&cluster);
    for lender in 0..2 {
        cluster.kill(lender);
        cluster.wait_for_repair();
    }
    assert_eq!(sums(&cluster)[0], 0);
    job.run(&["check"]);
}
