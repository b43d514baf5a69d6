//! A reservation, what a job is due after a loss, and its lenders belong to the whole job.

use std::time::Duration;

use farside_e2e::{Cluster, Ledger, Program, Run, Running, Signal, processes_with, signal, wait_for, wait_until};

fn held(cluster: &Cluster) -> Vec<u64> {
    cluster.status().lenders.iter().filter(|it| it.up).map(|it| it.held_bytes).collect()
}

#[test]
fn a_reservation_outlasts_a_rolling_restart() {
    let mut cluster = Cluster::start(5, "192MiB");
    let mut ledger = Ledger::start(&cluster, &["--reserve=214MiB"]);
    ledger.run(&["check"]);
    let before = held(&cluster);
    for lender in 0..5 {
        assert_eq!(cluster.stop(lender), 0);
        cluster.restart(lender);
        wait_until("the hold to be made again", || held(&cluster) == before);
    }
    let mut hoarder = Ledger::start(&cluster, &[]);
    while hoarder.ask("allocate 8") == "ok" {}
    ledger.run(&["allocate 192", "write", "check"]);
}

#[test]
fn shares_that_have_grown_while_half_the_lenders_were_away_shrink_when_those_return() {
    let mut cluster = Cluster::start(6, "256MiB");
    let mut ledger = Ledger::start(&cluster, &["--reserve=214MiB"]);
    ledger.run(&["check"]);
    let before = held(&cluster);
    for lender in 0..3 {
        assert_eq!(cluster.stop(lender), 0);
    }
    wait_until("the others' shares to grow", || held(&cluster).iter().all(|&bytes| bytes > before[0]));
    for lender in 0..3 {
        cluster.restart(lender);
    }
    wait_until("the first shares to return", || held(&cluster) == before);
    cluster.run(&["--local-memory=48MiB", "--reserve=214MiB", "--reserve-timeout=30s"], "true").success();
    let mut rival = Ledger::start(&cluster, &[]);
    hoard(&mut rival);
    ledger.run(&["allocate 192", "write", "check"]);
}

#[test]
fn a_suspended_jobs_reservation_outlasts_a_rolling_restart_and_the_next_job_waits() {
    let mut cluster = Cluster::start(3, "192MiB");
    let mut ledger = Ledger::start(&cluster, &["--reserve=112MiB"]);
    ledger.run(&["allocate 32", "write"]);
    let processes = [ledger.process.pid(), cluster.agents()[0]];
    processes.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    for lender in 0..3 {
        cluster.add_lender();
        assert_eq!(cluster.stop(lender), 0);
        cluster.wait_for_repair();
    }
    let next = cluster.run(&["--local-memory=48MiB", "--reserve=112MiB", "--reserve-timeout=1s"], "true").finish();
    processes.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    next.failure(75, &["--reserve-timeout"]);
    ledger.run(&["allocate 64", "write", "check"]);
}

#[test]
fn a_suspended_job_that_still_has_its_lease_keeps_its_reservation_through_restarts() {
    let mut cluster = Cluster::start(3, "192MiB");
    let mut ledger = Ledger::start(&cluster, &["--reserve=112MiB"]);
    ledger.run(&["check"]);
    let before = held(&cluster);
    signal(cluster.agents()[0], Signal::STOP);
    cluster.restart(0);
    wait_until("the hold to be made again", || held(&cluster) == before);
}

#[test]
fn neither_a_drain_nor_a_resize_takes_what_a_job_has_reserved_and_not_yet_allocated() {
    let mut cluster = Cluster::start(4, "128MiB");
    let mut ledger = Ledger::start(&cluster, &["--reserve=144MiB"]);
    ledger.run(&["check"]);
    let [first, second] = [0, 1].map(|lender| cluster.address(lender).to_string());
    cluster.farside(&["resize", &first, "16MiB"]).finish().failure(1, &["have reserved"]);
    cluster.farside(&["drain", &first]).success();
    assert_eq!(cluster.stop(0), 0);
    cluster.farside(&["drain", &second]).finish().failure(1, &["have reserved"]);
    ledger.run(&["allocate 132", "write", "check"]);
}

fn resize(cluster: &Cluster, lender: usize, size: &str) -> Running {
    cluster.farside(&["resize", &cluster.address(lender).to_string(), size]).start()
}

fn hoard(ledger: &mut Ledger) {
    while ledger.ask("allocate 8") == "ok" {}
}

/// Gives the `order` to the first `lenders` of five while a job is suspended, and insists that a rival gets none of its reservation.
fn check_suspended_jobs_reservation(lenders: usize, order: fn(&Cluster, usize) -> Running) {
    let cluster = Cluster::start(5, "256MiB");
    let mut rival = Ledger::start(&cluster, &[]);
    let mark = format!("{}.suspended", cluster.secret_file().display());
    let mut ledger = Ledger::from(Ledger::command(&cluster, &["--reserve=240MiB"]).env("MARK", &mark).start());
    rival.run(&["check"]);
    ledger.run(&["check"]);
    let processes = processes_with(&mark);
    assert!(processes.len() >= 2, "the job and its agent");
    processes.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let orders = Vec::from_iter((0..lenders).map(|lender| order(&cluster, lender).finish()));
    std::thread::sleep(Duration::from_secs(20));
    hoard(&mut rival);
    processes.iter().for_each(|&pid| signal(pid, Signal::CONT));
    assert!(orders.iter().all(|order| order.status == 0), "{orders:#?}");
    ledger.run(&["allocate 8"; 27]);
}

#[test]
fn what_a_resized_lender_held_is_held_by_the_others_even_for_a_suspended_job() {
    check_suspended_jobs_reservation(1, |cluster, lender| resize(cluster, lender, "16MiB"));
}

#[test]
fn what_two_resized_lenders_held_is_held_by_the_others_even_for_a_suspended_job() {
    check_suspended_jobs_reservation(2, |cluster, lender| resize(cluster, lender, "16MiB"));
}

#[test]
fn what_two_lenders_resized_to_nothing_held_is_held_by_the_others_even_for_a_suspended_job() {
    check_suspended_jobs_reservation(2, |cluster, lender| resize(cluster, lender, "0"));
}

#[test]
fn what_two_drained_lenders_held_is_held_by_the_others_even_for_a_suspended_job() {
    check_suspended_jobs_reservation(2, |cluster, lender| {
        cluster.farside(&["drain", &cluster.address(lender).to_string()]).start()
    });
}

#[test]
fn resizes_that_begin_together_do_not_count_on_each_other() {
    for _trial in 0..3 {
        let cluster = Cluster::start(5, "256MiB");
        let mut ledger = Ledger::start(&cluster, &["--reserve=400MiB"]);
        ledger.run(&["check"]);
        let orders = Vec::from_iter((0..5).map(|lender| resize(&cluster, lender, "128MiB")));
        assert_eq!(orders.into_iter().map(Running::finish).filter(|it| it.status == 0).count(), 1);
        ledger.run(&["allocate 384"]);
    }
}

/// Neither share is larger than a resized lender, but both together are.
#[test]
fn resizes_leave_two_reservations_whole() {
    let cluster = Cluster::start(5, "256MiB");
    let mut ledgers = [(); 2].map(|()| Ledger::start(&cluster, &["--reserve=112MiB"]));
    ledgers.iter_mut().for_each(|ledger| ledger.run(&["check"]));
    let accepted = (0..5).filter(|&lender| resize(&cluster, lender, "116MiB").finish().status == 0).count();
    assert!(accepted >= 2, "only {accepted}");
    let mut rival = Ledger::start(&cluster, &[]);
    hoard(&mut rival);
    ledgers.iter_mut().for_each(|ledger| ledger.run(&["allocate 8"; 12]));
}

#[test]
fn a_job_that_has_had_far_memory_waits_for_a_second_host_after_an_exec_or_a_free() {
    for command in ["exec", "free"] {
        let mut cluster = Cluster::start(2, "256MiB");
        let mut ledger = Ledger::start(&cluster, &[]);
        ledger.run(&["allocate 96", command]);
        wait_until("its memory to come back", || cluster.status().used_bytes() < 96 << 20);
        cluster.kill(0);
        ledger.begin("allocate 32");
        let has_answered = || ledger.process.stdout().contains("#3 ");
        wait_until("it to wait", || ledger.process.stderr().contains("waits for a second host") || has_answered());
        cluster.add_lender();
        assert_eq!(ledger.answer(), "ok");
    }
}

/// A script that reads a line, and then starts a ledger with that before its name.
fn script(cluster: &Cluster, options: &[&str]) -> Ledger {
    let mut job = cluster.run(&[&["--local-memory=96MiB"], options].concat(), "sh");
    let job = job.args(["-c", r#"echo '#0 ok'; read how; $how "$0"; exit $?"#]);
    let job = job.arg(Program::compile("cluster/ledger.c", &[]).far).start();
    job.wait_for_output("#0");
    Ledger::from(job)
}

/// `how` is `exec`, or nothing for a child.
fn next_step_gets(mib: usize, how: &str, options: &[&str], event: impl Fn(&Cluster)) {
    let cluster = Cluster::start(4, "256MiB");
    let mut ledger = script(&cluster, options);
    wait_until("the job's first figures", || cluster.status().jobs[0].bytes_per_second.is_some());
    event(&cluster);
    ledger.process.send_line(how);
    ledger.run(&vec!["allocate 8"; mib / 8]);
    ledger.run(&["write", "check"]);
}

#[test]
fn the_next_step_gets_what_the_job_was_due_before_a_loss() {
    for how in ["", "exec"] {
        next_step_gets(296, how, &["--reserve=304MiB"], |cluster| cluster.kill(0));
    }
}

#[test]
fn the_next_step_gets_what_the_job_was_due_before_a_drain_or_a_departure() {
    next_step_gets(328, "", &[], |cluster| _ = cluster.farside(&["drain", &cluster.address(0).to_string()]).success());
    next_step_gets(328, "", &[], |cluster| {
        cluster.process(0).signal(Signal::TERM);
        wait_until("it to leave", || cluster.status().lenders.len() == 3);
    });
}

#[test]
fn a_reservation_is_good_although_one_of_its_lenders_dies_before_the_program_starts() {
    let cluster = Cluster::start(4, "256MiB");
    let mut ahead = Ledger::start(&cluster, &["--reserve=304MiB"]);
    ahead.run(&["check"]);
    let mut ledger = Ledger::start(&cluster, &["--reserve=304MiB"]);
    wait_until("it to queue", || ledger.process.stderr().contains("waiting for"));
    ledger.process.signal(Signal::STOP);
    ahead.finish().success();
    wait_until("its turn", || matches!(&cluster.status().jobs[..], [job] if job.state != "waiting"));
    cluster.kill(0);
    ledger.process.signal(Signal::CONT);
    ledger.run(&["allocate 8"; 296 / 8]);
    ledger.run(&["write", "check"]);
}

#[test]
fn the_next_step_knows_the_lenders_that_have_come_while_the_job_was_cut_off_from_etcd() {
    let mut cluster = Cluster::start(2, "384MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let options = [&through_proxy, "--unreachable-timeout=5s"];
    let (mut child, mut ledger) = (script(&cluster, &options), Ledger::filled(&cluster, &options));
    proxy.set_cut(true);
    for old in 0..2 {
        cluster.add_lender();
        std::thread::sleep(Duration::from_secs(2));
        assert_eq!(cluster.stop(old), 0);
    }
    // By then no word of the old lenders' keeps the jobs running.
    std::thread::sleep(Duration::from_secs(12));
    ledger.run(&["check", "exec", "allocate 96", "write", "check"]);
    child.process.send_line("");
    child.run(&["allocate 96", "write", "check"]);
}

#[test]
fn a_silent_lender_is_called_once_and_not_for_each_ended_step() {
    let cluster = Cluster::start(4, "256MiB");
    let later = "/usr/bin/python3 -c 'import os; kept = bytes(9 << 20); input(f\"{os.getpid()} waits\\n\")'";
    let step = "/usr/bin/python3 -c 'bytes(9 << 20)'";
    let script = format!("echo ready; read _; seq 64 | xargs -P16 -n1 {step}; echo done; while {later}; do :; done");
    let mut job = cluster.run(&["--local-memory=1GiB"], "sh").args(["-c", &script]).start();
    job.wait_for_output("ready");
    cluster.pause(0);
    job.send_line("");
    let (sockets, mut most) = (format!("pid={},", cluster.agents()[0]), 0);
    wait_until("the steps", || {
        let calls = farside_e2e::command("ss").args(["-tnpH", "dst", &cluster.address(0).to_string()]).success();
        most = most.max(calls.matches(&sockets).count());
        job.stdout().contains("done") && most > 0
    });
    assert!(most <= 2, "{most} calls at once");
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.agents()[0])).unwrap().count();
    assert!(threads < 48, "{threads} threads");

    let mut steps = 0;
    wait_until("a step that does not call it, once it is unlisted", || {
        let line = wait_for("a step", || {
            job.stdout().lines().filter(|it| it.ends_with(" waits")).nth(steps).map(String::from)
        });
        let calls = farside_e2e::command("ss").args(["-tnpH", "dst", &cluster.address(0).to_string()]).success();
        steps += 1;
        job.send_line("");
        !calls.contains(&format!("pid={},", line.trim_end_matches(" waits")))
    });
}
