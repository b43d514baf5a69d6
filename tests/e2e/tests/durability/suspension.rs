//! Lenders repair and move the data of a job that is suspended, and the job finds it again.

use std::time::Duration;

use farside_e2e::{Cluster, Ledger, Program, Run, Signal, processes_with, scratch, signal, wait_until};

const HEAP_BYTES: u64 = 96 << 20;

/// Signals the job and its agent, as a scheduler does.
fn signal_job(cluster: &Cluster, ledger: &Ledger, which: Signal) {
    cluster.agents().into_iter().chain([ledger.process.pid()]).for_each(|pid| signal(pid, which));
}

fn restart_in_good_order(cluster: &mut Cluster, lender: usize) {
    assert_eq!(cluster.stop(lender), 0);
    cluster.wait_for_repair();
    cluster.restart(lender);
}

fn check_and_finish(cluster: &Cluster, mut ledger: Ledger) {
    ledger.run(&["check", "write", "check"]);
    wait_until("two copies, and no more", || {
        let status = cluster.status();
        status.jobs.iter().any(|job| status.used_bytes() == 2 * job.far_bytes)
    });
    ledger.finish().success();
    wait_until("the memory to come back", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_job_that_is_suspended_in_the_middle_of_its_writes_outlives_two_rolling_restarts() {
    let mut cluster = Cluster::with_options(4, &["--capacity=160MiB", "--stop-timeout=1h", "--tls"], false);
    let mut ledger = Ledger::filled(&cluster, &[]);
    for _ in 0..2 {
        let written_bytes = |cluster: &Cluster| cluster.status().lenders.iter().map(|it| it.written_bytes).sum::<u64>();
        let before_bytes = written_bytes(&cluster);
        ledger.begin("churn");
        wait_until("writes", || written_bytes(&cluster) > before_bytes);
        signal_job(&cluster, &ledger, Signal::STOP);
        (0..4).for_each(|lender| restart_in_good_order(&mut cluster, lender));
        signal_job(&cluster, &ledger, Signal::CONT);
        ledger.run(&["check"]);
    }
    check_and_finish(&cluster, ledger);
}

#[test]
fn a_suspended_job_outlives_a_crash_of_each_lender_and_finds_their_successors_without_its_agent() {
    let mut cluster = Cluster::start(3, "160MiB");
    let ledger = Ledger::filled(&cluster, &[farside_e2e::ONLY_ONE_AGENT]);
    signal(cluster.agents()[0], Signal::KILL);
    ledger.process.signal(Signal::STOP);
    for lender in 0..3 {
        cluster.restart(lender);
        cluster.wait_for_repair();
    }
    wait_until("room for the next repair", || cluster.status().no_standby_bytes == 0);
    ledger.process.signal(Signal::CONT);
    check_and_finish(&cluster, ledger);
}

#[test]
fn lenders_that_cannot_call_each_other_repair_and_drain_a_stopped_jobs_data_through_its_agent() {
    let mut cluster = Cluster::with_options(4, &["--capacity=160MiB", "--stop-timeout=1h", "--tls"], true);
    let mut ledger = Ledger::filled(&cluster, &[]);
    let first = cluster.agents()[0];
    signal(first, Signal::KILL);
    wait_until("a new agent", || cluster.agents().iter().any(|&agent| agent != first));
    ledger.process.signal(Signal::STOP);
    let pids = Vec::from_iter((0..4).map(|lender| cluster.process(lender).pid()));
    (0..4).for_each(|lender| cluster.proxy(lender).refuse(&pids));
    cluster.kill(0);
    // A slab does not count if none of its lenders answers in time.
    wait_until("repair", || {
        let status = cluster.status();
        status.under_replicated_bytes == 0 && status.lenders[1..].iter().all(|it| it.up && it.used_bytes > 0)
    });
    assert_eq!(cluster.stop(1), 0);
    cluster.process(2).wait_for_output("goes through a job's agent");
    cluster.kill(2);
    ledger.process.signal(Signal::CONT);
    ledger.run(&["check"]);
}

#[test]
fn lenders_are_drained_and_resized_beside_a_suspended_job_and_its_moved_copies_end_with_it() {
    let cluster = Cluster::start(4, "160MiB");
    let ledger = Ledger::filled(&cluster, &[]);
    signal_job(&cluster, &ledger, Signal::STOP);
    let drained = cluster.wait_for_busiest();
    cluster.farside(&["drain", &cluster.address(drained).to_string()]).success();
    let fullest = (0..4).max_by_key(|&lender| cluster.status().lenders[lender].used_bytes).unwrap();
    cluster.farside(&["resize", &cluster.address(fullest).to_string(), "16MiB"]).success();
    wait_until("it to shrink", || cluster.status().lenders[fullest].capacity_bytes == 16 << 20);
    cluster.wait_for_repair();
    assert!(cluster.status().used_bytes() >= 2 * HEAP_BYTES);
    drop(ledger);
    wait_until("the memory to come back", || cluster.status().used_bytes() == 0);
}

/// The others have room, but so much of it is promised that no caretaker finds any that is not.
#[test]
fn each_drain_that_is_accepted_ends_beside_a_suspended_job_on_nearly_full_shared_hosts() {
    for drained in 0..6 {
        let mut cluster = Cluster::start(0, "0");
        ["a", "a", "b", "b", "c", "c"].into_iter().for_each(|host| _ = cluster.add_lender_on(host, "64MiB"));
        let mut ledger = Ledger::start(&cluster, &[]);
        ledger.run(&["allocate 124", "write"]);
        signal_job(&cluster, &ledger, Signal::STOP);
        cluster.farside(&["drain", &cluster.address(drained).to_string()]).success();
        [drained, (drained + 2) % 6].into_iter().for_each(|lender| cluster.kill(lender));
        signal_job(&cluster, &ledger, Signal::CONT);
        ledger.run(&["check"]);
    }
}

#[test]
fn a_lender_that_has_nowhere_to_move_its_copies_exits_with_an_error_and_status_counts_them() {
    let mut cluster = Cluster::with_options(2, &["--capacity=160MiB", "--stop-timeout=1s"], false);
    let ledger = Ledger::filled(&cluster, &[]);
    signal_job(&cluster, &ledger, Signal::STOP);
    for lender in 0..2 {
        assert_eq!(cluster.stop(lender), 1);
        cluster.process(lender).wait_for_output("of copies unmoved");
        assert!((HEAP_BYTES..u64::MAX).contains(&cluster.status().under_replicated_bytes));
        cluster.restart(lender);
        cluster.wait_for_repair();
    }
    signal_job(&cluster, &ledger, Signal::CONT);
    check_and_finish(&cluster, ledger);
}

#[test]
fn a_lender_stays_past_its_timeout_with_a_last_copy_and_leaves_once_another_has_one() {
    let mut cluster = Cluster::with_options(2, &["--capacity=160MiB", "--stop-timeout=1s"], false);
    let ledger = Ledger::filled(&cluster, &[]);
    signal_job(&cluster, &ledger, Signal::STOP);
    assert_eq!(cluster.stop(0), 1);
    cluster.process(1).signal(Signal::TERM);
    cluster.process(1).wait_for_output("staying past --stop-timeout");
    cluster.restart(0);
    wait_until("it to leave", || !cluster.process(1).is_running());
    cluster.restart(1);
    cluster.wait_for_repair();
    signal_job(&cluster, &ledger, Signal::CONT);
    check_and_finish(&cluster, ledger);
}

#[test]
fn a_suspended_job_is_repaired_after_each_crash_although_another_job_takes_all_the_room_that_it_can() {
    let mut cluster = Cluster::start(4, "96MiB");
    let mut ledger = Ledger::start(&cluster, &[]);
    ledger.run(&["allocate 64", "write"]);
    signal_job(&cluster, &ledger, Signal::STOP);
    for lender in 0..4 {
        wait_until("room for the next repair", || cluster.status().no_standby_bytes == 0);
        let mut greedy = Ledger::start(&cluster, &[]);
        while greedy.ask("allocate 8") == "ok" {}
        cluster.kill(lender);
        cluster.wait_for_repair();
        greedy.finish().success();
        cluster.restart(lender);
    }
    signal_job(&cluster, &ledger, Signal::CONT);
    check_and_finish(&cluster, ledger);
}

#[test]
fn the_room_for_repair_returns_to_a_full_cluster_while_its_job_is_suspended() {
    let mut cluster = Cluster::start(5, "64MiB");
    let mut ledger = Ledger::start(&cluster, &[]);
    ledger.run(&["allocate 112", "write"]);
    signal_job(&cluster, &ledger, Signal::STOP);
    // The repair takes room that was also promised against other losses. The empty lender has room for all of those.
    let lost = cluster.wait_for_busiest();
    cluster.kill(lost);
    cluster.wait_for_repair();
    cluster.restart(lost);
    wait_until("room for the next repair", || cluster.status().no_standby_bytes == 0);
    cluster.kill(cluster.wait_for_busiest());
    cluster.wait_for_repair();
    signal_job(&cluster, &ledger, Signal::CONT);
    ledger.run(&["check", "write", "check"]);
}

/// All lenders are replaced while the job is suspended. When it wakes, etcd is down for more than twice its timeout, and a child reads.
fn read_in_a_child_after_waking_without_etcd(fork_time: &str) {
    let (mut cluster, mark) = (Cluster::start(3, "192MiB"), scratch());
    let reader = Program::compile("cluster/late_reader.c", &[]).far;
    let mut command = cluster.run(&["--local-memory=48MiB", "--unreachable-timeout=5s"], reader);
    let mut job = command.arg(fork_time).env("MARK", mark.path()).start();
    job.wait_for_output("ready");
    let processes = processes_with(mark.path().to_str().unwrap());
    let signal_all = |which| processes.iter().for_each(|&pid| signal(pid, which));

    signal_all(Signal::STOP);
    std::thread::sleep(Duration::from_secs(2));
    for old in 0..3 {
        cluster.add_lender();
        assert_eq!(cluster.stop(old), 0);
        cluster.wait_for_repair();
    }
    cluster.etcd.kill();
    signal_all(Signal::CONT);

    job.send_line("");
    // A parent may hear of the newcomers from its agent before it forks. Then nothing has to wait.
    if fork_time == "before" {
        job.wait_for_output("waits for etcd");
    }
    std::thread::sleep(Duration::from_secs(12));
    cluster.etcd.restart().unwrap();
    assert_eq!(job.finish().success(), "ready\n0 wrong\n");
}

#[test]
fn a_forked_child_that_wakes_without_etcd_waits_beyond_its_timeout() {
    read_in_a_child_after_waking_without_etcd("before");
}

#[test]
fn a_child_that_is_forked_after_waking_without_etcd_waits_beyond_its_timeout() {
    read_in_a_child_after_waking_without_etcd("after");
}

#[test]
fn caretakers_keep_their_connections_between_rounds() {
    const LENDERS: usize = 4;
    let cluster = Cluster::proxied(LENDERS, "160MiB");
    let ledger = Ledger::filled(&cluster, &[]);
    let connections = || (0..LENDERS).map(|lender| cluster.proxy(lender).connections_made()).sum::<usize>();
    signal_job(&cluster, &ledger, Signal::STOP);
    let before = connections();
    // That is time for eight rounds, in which each lender asks each other.
    std::thread::sleep(Duration::from_secs(10));
    let made = connections() - before;
    assert!(made <= 4 * LENDERS * (LENDERS - 1), "{made}");
    signal_job(&cluster, &ledger, Signal::CONT);
    check_and_finish(&cluster, ledger);
}
