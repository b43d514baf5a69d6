//! Lenders with a `--rack`: where copies go, what a rack's loss costs, and what operators are told.

use farside_e2e::{Cluster, Ledger, Run, Signal, wait_until};
use serde_json::Value;

/// Starts lenders on hosts of their own, and returns their numbers.
fn add_rack(cluster: &mut Cluster, rack: &str, lenders: usize) -> Vec<usize> {
    (0..lenders).map(|_| cluster.add_lender_with(&["--capacity=192MiB", "--rack", rack])).collect()
}

fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.farside(&["status", "--json"]).success()).unwrap()
}

fn doctors_verdict(cluster: &Cluster) -> String {
    let output = cluster.farside(&["doctor"]).finish().stdout;
    output.lines().find(|line| line.contains(" failures ")).expect(&output).to_owned()
}

fn lose(cluster: &Cluster, rack: &[usize]) {
    rack.iter().for_each(|&lender| cluster.process(lender).signal(Signal::KILL));
    rack.iter().for_each(|&lender| cluster.kill(lender));
    cluster.wait_for_repair();
}

#[test]
fn a_job_outlives_one_rack_after_another_whether_it_runs_or_is_suspended() {
    for is_suspended in [false, true] {
        let mut cluster = Cluster::start(0, "8MiB");
        let racks = ["a", "b", "c"].map(|rack| add_rack(&mut cluster, rack, 3));
        let mut job = Ledger::filled(&cluster, &[]);
        wait_until("room for every repair", || status(&cluster)["survives"] == "rack");
        let verdict = doctors_verdict(&cluster);
        assert!(verdict.starts_with("ok") && verdict.contains("any one rack"), "{verdict}");

        if is_suspended {
            job.process.signal(Signal::STOP);
        }
        lose(&cluster, &racks[0]);
        assert_eq!(status(&cluster)["same_rack_bytes"], 0);
        lose(&cluster, &racks[1]);
        job.process.signal(Signal::CONT);
        job.run(&["check", "write", "check"]);
    }
}

#[test]
fn copies_leave_a_shared_rack_when_a_second_one_joins() {
    let mut cluster = Cluster::start(0, "8MiB");
    let first = add_rack(&mut cluster, "first", 3);
    let mut job = Ledger::filled(&cluster, &[]);
    let before = status(&cluster);
    assert!(before["same_rack_bytes"].as_u64().unwrap() >= 96 << 20 && before["survives"] != "rack", "{before}");

    add_rack(&mut cluster, "second", 3);
    wait_until("the copies to part", || status(&cluster)["survives"] == "rack");
    lose(&cluster, &first);
    job.run(&["check", "write", "check"]);
}

#[test]
fn a_suspended_jobs_copies_leave_a_shared_rack_too() {
    let mut cluster = Cluster::start(0, "8MiB");
    let first = add_rack(&mut cluster, "first", 3);
    let mut job = Ledger::filled(&cluster, &[]);
    job.process.signal(Signal::STOP);

    add_rack(&mut cluster, "second", 3);
    wait_until("the copies to part", || status(&cluster)["survives"] == "rack");
    lose(&cluster, &first);
    job.process.signal(Signal::CONT);
    job.run(&["check", "write", "check"]);
}

#[test]
fn a_reservation_keeps_its_copies_in_unequal_racks_while_another_job_waits() {
    let mut cluster = Cluster::start(0, "8MiB");
    let large = add_rack(&mut cluster, "large", 7);
    let small = add_rack(&mut cluster, "small", 2);
    let mut job = Ledger::start(&cluster, &["--reserve=160MiB"]);
    job.run(&["check"]);
    let is_small = |address| small.iter().any(|&lender| cluster.address(lender) == address);
    let lenders = cluster.status().lenders;
    let held_bytes: u64 =
        lenders.iter().filter(|it| is_small(it.address)).map(|it| it.held_bytes + it.used_bytes + it.slack_bytes).sum();
    assert!(held_bytes >= 160 << 20, "{lenders:#?}");
    job.run(&["allocate 144", "write"]);

    let waiter = Ledger::start(&cluster, &["--reserve=560MiB"]);
    waiter.process.wait_for_output("no room yet");
    job.run(&["write", "check", "write"]);
    assert_eq!(status(&cluster)["same_rack_bytes"], 0);
    lose(&cluster, &large);
    job.run(&["check", "write", "check"]);
}

#[test]
fn doctor_warns_if_a_hosts_loss_would_stop_all_writes() {
    let mut cluster = Cluster::start(0, "8MiB");
    ["a", "a", "b", "b"].into_iter().for_each(|host| _ = cluster.add_lender_on(host, "8MiB"));
    let verdict = doctors_verdict(&cluster);
    assert!(verdict.starts_with("warn") && verdict.contains("stop all writes"), "{verdict}");
    assert_eq!(status(&cluster)["survives"], "lender");

    cluster.add_lender_on("c", "8MiB");
    let verdict = doctors_verdict(&cluster);
    assert!(verdict.starts_with("ok") && verdict.contains("any one host") && verdict.contains("--rack"), "{verdict}");
}
