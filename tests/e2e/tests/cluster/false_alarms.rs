//! Data that is safe is not called at risk, or rolling restarts would wait for good.

use farside_e2e::{Cluster, Ledger, Run, Signal, signal, wait_until};

fn suspend(cluster: &Cluster, job: &Ledger) -> Vec<u32> {
    let processes = Vec::from_iter(cluster.agents().into_iter().chain([job.process.pid()]));
    processes.iter().for_each(|&pid| signal(pid, Signal::STOP));
    processes
}

fn assert_all_is_safe_and_resume(cluster: &Cluster, suspended: Vec<u32>) {
    let under_replicated_bytes = cluster.status().under_replicated_bytes;
    suspended.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    assert_eq!(under_replicated_bytes, 0);
}

#[test]
fn memory_that_a_job_has_freed_just_before_its_suspension_awaits_no_repair() {
    let cluster = Cluster::start(3, "128MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job = Ledger::filled(&cluster, &[&through_proxy]);
    wait_until("its size to be listed", || {
        cluster.directory().jobs().unwrap().leased.iter().any(|job| job.far_bytes >= Some(96 << 20))
    });
    etcd.set_cut(true);
    job.run(&["free"]);
    wait_until("its memory to be freed", || cluster.status().used_bytes() < 96 << 20);
    let suspended = suspend(&cluster, &job);
    wait_until("it to be silent", || cluster.directory().jobs().unwrap().leased.is_empty());
    assert_all_is_safe_and_resume(&cluster, suspended);
}

#[test]
fn lenders_that_hung_before_a_job_began_put_none_of_its_data_in_doubt() {
    let cluster = Cluster::start(4, "128MiB");
    (0..2).for_each(|lender| cluster.pause(lender));
    wait_until("their leases to lapse", || cluster.directory().members().unwrap().len() == 2);
    cluster.wait_for_repair();
    let job = Ledger::filled(&cluster, &[]);
    let suspended = suspend(&cluster, &job);
    wait_until("it to be silent", || cluster.directory().jobs().unwrap().leased.is_empty());
    assert_all_is_safe_and_resume(&cluster, suspended);
}

#[test]
fn lenders_that_die_in_turn_beside_a_suspended_job_put_none_of_its_data_in_doubt() {
    let cluster = Cluster::start(4, "192MiB");
    let job = Ledger::filled(&cluster, &[]);
    let suspended = suspend(&cluster, &job);
    for lender in 0..2 {
        cluster.kill(lender);
        cluster.wait_for_repair();
    }
    assert_all_is_safe_and_resume(&cluster, suspended);
}

/// A status that cannot call the job's agent goes by that word.
#[test]
fn a_job_lists_the_lost_lenders_that_it_does_without_until_they_return() {
    let mut cluster = Cluster::start(2, "128MiB");
    let mut job = Ledger::filled(&cluster, &[]);
    let directory = cluster.directory();
    let unused = || directory.jobs().unwrap().leased.pop().map(|job| job.unused_lenders.len());
    cluster.pause(0);
    wait_until("its lease to lapse", || directory.members().unwrap().len() == 1);
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert!(unused() < Some(1), "it has no second copy yet");
    cluster.add_lender();
    wait_until("the job to do without it", || unused() == Some(1));
    cluster.resume(0);
    wait_until("the job to take that back", || unused() == Some(0));
    job.run(&["check"]);
}

#[test]
fn a_rerun_is_listed_as_waiting_and_puts_no_data_in_doubt() {
    let mut cluster = Cluster::start(3, "128MiB");
    let mut old = Ledger::start(&cluster, &["--name=nightly"]);
    old.run(&["check"]);
    let suspended = suspend(&cluster, &old);
    let mut rerun = Ledger::start(&cluster, &["--name=nightly", "--replaces=nightly"]);
    wait_until("it to wait", || cluster.farside(&["status", "--json"]).success().contains(r#""state":"waiting""#));
    cluster.kill(0);
    cluster.restart(0);
    assert_all_is_safe_and_resume(&cluster, suspended);
    rerun.run(&["check"]);
    wait_until("it to run", || cluster.farside(&["status", "--json"]).success().contains(r#""state":"running""#));
}
