//! All lenders are told to stop at once, as by a package's upgrade on every machine.

use farside_e2e::{Cluster, Ledger, Program, Run, Signal, wait_for, wait_until};

fn stop_all_beside_a_job(lenders: usize) -> (Cluster, Ledger) {
    let cluster = Cluster::with_options(lenders, &["--capacity=256MiB", "--stop-timeout=2s"], false);
    let mut job = Ledger::start(&cluster, &["--reserve=160MiB"]);
    job.run(&["allocate 64", "write"]);
    // None may leave while it can still count on another.
    (0..lenders).for_each(|lender| cluster.pause(lender));
    (0..lenders).for_each(|lender| cluster.process(lender).signal(Signal::TERM));
    (0..lenders).for_each(|lender| cluster.resume(lender));
    (cluster, job)
}

#[test]
fn an_allocation_waits_while_all_lenders_restart_and_they_take_turns_for_it() {
    for lenders in [2, 4] {
        let (mut cluster, mut job) = stop_all_beside_a_job(lenders);
        wait_until("all to be out of service", || cluster.status().lenders.iter().all(|lender| lender.draining));
        job.begin("allocate 64");
        let mut old = Vec::from_iter(0..lenders);
        wait_until("all to be restarted", || {
            assert!(!job.process.stdout().contains("refused"));
            if let Some(place) = old.iter().position(|&lender| !cluster.process(lender).is_running()) {
                cluster.restart(old.remove(place));
            }
            old.is_empty()
        });
        assert_eq!(job.answer(), "ok", "{}", job.process.stderr());
        job.run(&["check", "write", "check"]);
    }
}

#[test]
fn lenders_that_all_stop_keep_both_copies_for_a_job_that_allocates_nothing() {
    let (cluster, mut job) = stop_all_beside_a_job(2);
    (0..2).for_each(|lender| cluster.process(lender).wait_for_output("staying past --stop-timeout"));
    std::thread::sleep(std::time::Duration::from_secs(3));
    job.run(&["check", "write", "check"]);
    assert!((0..2).all(|lender| cluster.process(lender).is_running()));
}

#[test]
fn a_step_that_begins_while_lenders_are_away_waits_for_their_successors() {
    for stopped in [2, 4] {
        let mut cluster = Cluster::start(4, "128MiB");
        let mut script = cluster.run(&["--local-memory=48MiB", "--reserve=160MiB"], "sh");
        script
            .args(["-c", "echo ready; read line; \"$0\"; exit $?"])
            .arg(Program::compile("cluster/ledger.c", &[]).far);
        let mut job = Ledger::from(script.start());
        job.process.wait_for_output("ready");
        (0..stopped).for_each(|lender| assert_eq!(cluster.stop(lender), 0));
        job.process.send_line("go");
        job.begin("allocate 140");
        wait_until("a wait or an answer", || {
            job.process.stderr().contains("wait") || job.process.stdout().contains('#')
        });
        (0..stopped).for_each(|lender| cluster.restart(lender));
        assert_eq!(job.answer(), "ok", "{stopped} stopped: {}", job.process.stderr());
    }
}

#[test]
fn a_job_without_a_reservation_that_begins_while_lenders_are_away_waits_for_their_successors() {
    let mut cluster = Cluster::start(4, "128MiB");
    (0..2).for_each(|lender| assert_eq!(cluster.stop(lender), 0));
    let mut job = Ledger::start(&cluster, &[]);
    job.begin("allocate 140");
    wait_until("a wait or an answer", || job.process.stderr().contains("wait") || job.process.stdout().contains('#'));
    (0..2).for_each(|lender| cluster.restart(lender));
    assert_eq!(job.answer(), "ok", "{}", job.process.stderr());
    job.run(&["write", "check"]);
}

#[test]
fn a_new_step_does_not_take_a_finished_restart_for_one_that_is_under_way() {
    let mut cluster = Cluster::start(5, "128MiB");
    let mut script = cluster.run(&["--local-memory=48MiB"], "sh");
    script.args(["-c", "echo ready; read line; \"$0\"; exit $?"]).arg(Program::compile("cluster/ledger.c", &[]).far);
    let mut job = Ledger::from(script.start());
    job.process.wait_for_output("ready");
    assert_eq!(cluster.stop(0), 0);
    cluster.restart(0);
    // A successor counts once the job has known it for five seconds.
    std::thread::sleep(std::time::Duration::from_secs(12));
    assert_eq!(cluster.stop(4), 0);
    job.process.send_line("go");
    job.begin("allocate 400");
    wait_until("an answer", || {
        assert!(!job.process.stderr().contains("several lenders are stopping"));
        job.process.stdout().contains('#')
    });
    assert_eq!(job.answer(), "refused");
}

#[test]
fn an_allocation_that_waits_in_a_suspended_job_awaits_no_repair() {
    let mut cluster = Cluster::start(4, "128MiB");
    let mut job = Ledger::start(&cluster, &[]);
    job.run(&["check"]);
    (0..2).for_each(|lender| assert_eq!(cluster.stop(lender), 0));
    job.begin("allocate 140");
    job.process.wait_for_output("waits for");
    job.process.signal(Signal::STOP);
    // The first successors crash, empty. With two hosts lost, the job's size is compared with what the lenders show.
    [0, 1, 0, 1].into_iter().for_each(|lender| cluster.restart(lender));
    let status = wait_for("the risks to be known", || Some(cluster.status()).filter(|it| it.are_risks_known));
    assert_eq!(status.under_replicated_bytes, 0);
}

#[test]
fn a_queued_job_that_fits_only_with_stopped_lenders_may_be_retried() {
    let mut cluster = Cluster::start(4, "100MiB");
    let mut first = Ledger::start(&cluster, &["--reserve=40MiB"]);
    first.run(&["check"]);
    let queued = Ledger::start(&cluster, &["--reserve=120MiB", "--unreachable-timeout=2s"]);
    queued.process.wait_for_output("no room yet");
    for lender in 0..2 {
        cluster.stop(lender);
    }
    queued.finish().failure(75, &["have just stopped"]);
}
