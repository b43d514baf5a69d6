//! Data that no answering lender knows of is never called safe.

use farside_e2e::{Cluster, Ledger, Run, Signal, signal, wait_until};
use serde_json::Value;

const HEAP_BYTES: u64 = 96 << 20;

/// They are `Null` here if the status says that it does not know them. Even then it must give numbers, and none that passes for safe.
fn sums(cluster: &Cluster) -> [Value; 3] {
    let status: Value = serde_json::from_str(&cluster.farside(&["status", "--json"]).success()).unwrap();
    let sums =
        ["under_replicated_bytes", "no_standby_bytes", "same_host_bytes"].map(|key| status[key].as_u64().unwrap());
    let are_known = status["are_risks_known"].as_bool().unwrap();
    assert!(are_known || sums[0] > 0 && sums[1] > 0, "{status}");
    sums.map(|sum| are_known.then_some(sum).into())
}

/// A job with [`HEAP_BYTES`] on the lenders, whose agent has listed that.
fn listed_job(cluster: &Cluster) -> Ledger {
    listed_job_with(cluster, &[])
}

fn listed_job_with(cluster: &Cluster, options: &[&str]) -> Ledger {
    let job = Ledger::filled(cluster, options);
    wait_until("its size to be listed", || {
        cluster.directory().jobs().unwrap().leased.iter().any(|job| job.far_bytes >= Some(HEAP_BYTES))
    });
    job
}

#[test]
fn the_status_says_that_it_does_not_know_its_sums_while_no_lender_answers() {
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

fn add_two_empty_hosts(cluster: &mut Cluster) {
    for _ in 0..2 {
        cluster.add_lender();
    }
}

#[test]
fn last_copies_on_the_only_silent_host_count_although_two_hosts_answer() {
    let mut cluster = Cluster::start(2, "128MiB");
    let job = listed_job(&cluster);
    job.process.signal(Signal::STOP);
    cluster.pause(1);
    cluster.restart(0);
    cluster.add_lender();
    assert!(sums(&cluster)[0].as_u64() >= Some(HEAP_BYTES));
}

#[test]
fn data_that_is_newer_than_its_jobs_listed_size_counts() {
    let mut cluster = Cluster::start(2, "128MiB");
    // The job's entry stays as it was before the job grew.
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job = Ledger::start(&cluster, &[&through_proxy]);
    job.run(&["check"]);
    wait_until("its size to be listed", || {
        cluster.directory().jobs().unwrap().leased.iter().any(|job| job.far_bytes.is_some())
    });
    etcd.set_cut(true);
    job.run(&["allocate 96", "write"]);
    job.process.signal(Signal::STOP);
    (0..2).for_each(|lender| cluster.kill(lender));
    add_two_empty_hosts(&mut cluster);
    assert!(sums(&cluster)[0].as_u64() >= Some(HEAP_BYTES));
}

#[test]
fn data_on_lenders_that_etcd_has_lost_counts_although_two_new_hosts_answer() {
    let mut cluster = Cluster::start(2, "128MiB");
    let job = listed_job(&cluster);
    job.process.signal(Signal::STOP);
    (0..2).for_each(|lender| cluster.pause(lender));
    cluster.wipe_etcd();
    assert_eq!(sums(&cluster), [Value::Null, Value::Null, Value::Null]);
    add_two_empty_hosts(&mut cluster);
    wait_until("the job to be listed again", || !cluster.directory().jobs().unwrap().leased.is_empty());
    assert!(sums(&cluster)[0].as_u64() >= Some(HEAP_BYTES));
}

#[test]
fn memory_that_a_job_has_freed_since_its_size_was_listed_awaits_no_repair() {
    let cluster = Cluster::start(4, "192MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job = listed_job_with(&cluster, &[&through_proxy]);
    // The job's entry stays as it was before the job shrank.
    etcd.set_cut(true);
    job.run(&["free"]);
    cluster.kill(0);
    wait_until("its memory to be freed", || cluster.status().used_bytes() < HEAP_BYTES);
    cluster.wait_for_repair();
}

#[test]
fn an_allocation_that_a_suspended_job_was_waiting_for_awaits_no_repair() {
    let mut cluster = Cluster::start(2, "256MiB");
    let mut job = listed_job(&cluster);
    cluster.kill(0);
    job.process.send_line("allocate 40");
    std::thread::sleep(std::time::Duration::from_secs(3));
    job.process.signal(Signal::STOP);
    cluster.restart(0);
    cluster.wait_for_repair();
}

/// Suspends a job with its agent, as a scheduler does.
fn suspend(cluster: &Cluster, job: &Ledger) {
    cluster.agents().into_iter().chain([job.process.pid()]).for_each(|pid| signal(pid, Signal::STOP));
}

/// A job that has grown by [`HEAP_BYTES`] since its size was last listed, and is suspended with its agent.
fn job_suspended_after_growing(cluster: &Cluster) -> Ledger {
    job_suspended_after_growing_from(cluster, || {})
}

/// Like [`job_suspended_after_growing`], with a step while the job is still empty.
fn job_suspended_after_growing_from(cluster: &Cluster, prepare: impl FnOnce()) -> Ledger {
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job = Ledger::start(cluster, &[&through_proxy]);
    job.run(&["check"]);
    prepare();
    wait_until("its size to be listed", || {
        cluster.directory().jobs().unwrap().leased.iter().any(|job| job.far_bytes.is_some())
    });
    etcd.set_cut(true);
    job.run(&["allocate 96", "write"]);
    suspend(cluster, &job);
    job
}

fn assert_nothing_is_called_safe(cluster: &Cluster, job: Ledger) {
    let under_replicated_bytes = sums(cluster)[0].clone();
    cluster.agents().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    drop(job);
    assert_ne!(under_replicated_bytes, 0);
}

#[test]
fn newest_data_of_a_suspended_job_is_not_called_safe_after_its_lenders_restart_empty() {
    let mut cluster = Cluster::start(2, "128MiB");
    let job = job_suspended_after_growing(&cluster);
    (0..2).for_each(|lender| cluster.kill(lender));
    (0..2).for_each(|lender| cluster.restart(lender));
    assert_nothing_is_called_safe(&cluster, job);
}

#[test]
fn newest_data_of_a_suspended_job_is_not_called_safe_on_two_silent_hosts() {
    let mut cluster = Cluster::start(2, "128MiB");
    let job = job_suspended_after_growing(&cluster);
    (0..2).for_each(|lender| cluster.kill(lender));
    add_two_empty_hosts(&mut cluster);
    assert_nothing_is_called_safe(&cluster, job);
}

#[test]
fn listed_data_of_a_suspended_job_counts_after_its_lenders_restart_empty() {
    let mut cluster = Cluster::start(2, "128MiB");
    let job = listed_job(&cluster);
    suspend(&cluster, &job);
    (0..2).for_each(|lender| cluster.kill(lender));
    (0..2).for_each(|lender| cluster.restart(lender));
    assert_nothing_is_called_safe(&cluster, job);
}

/// Like [`job_suspended_after_growing`], among three lenders. The last knows the job, and holds no copy.
fn job_suspended_beside_a_bystander(cluster: &Cluster) -> Ledger {
    job_suspended_after_growing_from(cluster, || {
        cluster.farside(&["drain", &cluster.address(2).to_string()]).success();
    })
}

fn assert_nothing_is_called_safe_without_a_trace(cluster: &Cluster, job: Ledger) {
    wait_until("the bystander to drop its promises for the lost slabs", || sums(cluster)[0].as_u64().unwrap_or(0) == 0);
    assert_nothing_is_called_safe(cluster, job);
}

#[test]
fn newest_data_of_a_suspended_job_is_not_called_safe_because_a_bystander_knows_the_job() {
    let mut cluster = Cluster::start(3, "128MiB");
    let job = job_suspended_beside_a_bystander(&cluster);
    (0..2).for_each(|lender| cluster.kill(lender));
    (0..2).for_each(|lender| cluster.restart(lender));
    assert_nothing_is_called_safe_without_a_trace(&cluster, job);
}

#[test]
fn lenders_that_were_lost_beside_a_suspended_job_are_remembered_when_etcd_loses_its_data() {
    let mut cluster = Cluster::start(3, "128MiB");
    let job = job_suspended_beside_a_bystander(&cluster);
    (0..2).for_each(|lender| cluster.kill(lender));
    cluster.wipe_etcd();
    (0..2).for_each(|lender| cluster.restart(lender));
    wait_until("the job and all five lenders to be listed again", || {
        let directory = cluster.directory();
        directory.jobs().is_ok_and(|jobs| jobs.lapsed.len() == 1) && directory.holders().is_ok_and(|it| it.len() == 5)
    });
    assert_nothing_is_called_safe_without_a_trace(&cluster, job);
}

#[test]
fn lenders_that_are_drained_and_killed_in_turn_beside_a_stopped_agent_hide_nothing() {
    let cluster = Cluster::start(4, "192MiB");
    let mut job = listed_job(&cluster);
    cluster.agents().into_iter().for_each(|pid| signal(pid, Signal::STOP));
    for lender in 0..2 {
        cluster.farside(&["drain", &cluster.address(lender).to_string()]).success();
        cluster.kill(lender);
        wait_until("nothing to be at risk", || sums(&cluster)[0] == 0);
    }
    cluster.agents().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    job.run(&["check"]);
}

#[test]
fn a_lender_that_was_struck_off_while_it_was_paused_counts_again() {
    let cluster = Cluster::start(3, "128MiB");
    cluster.pause(0);
    assert_eq!(sums(&cluster)[0], 0);
    assert_eq!(cluster.directory().holders().unwrap().len(), 2);
    cluster.resume(0);
    wait_until("it to be a holder again", || cluster.directory().holders().unwrap().len() == 3);
}
