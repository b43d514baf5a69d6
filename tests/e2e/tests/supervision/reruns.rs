//! A job that has been replaced, cancelled or forgotten does not run on, and one that lives stays listed.

use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use farside_cluster::directory::JobRecord;
use farside_e2e::{Cluster, Ledger, ONLY_ONE_AGENT, Run, Running, Signal, listening, signal, wait_for, wait_until};

/// By then a rerun has presumed a job dead that shows no life.
const PRESUMING_TIME: Duration = Duration::from_secs(20);
const NIGHTLY: [&str; 3] = ["--local-memory=48MiB", "--name=nightly", "--replaces=nightly"];

/// It has no far memory.
fn script(cluster: &Cluster, options: &[&str]) -> Running {
    let job = cluster.run(options, "sh").args(["-c", "echo ready; read _; echo published"]).start();
    job.wait_for_output("ready");
    job
}

/// One that has outlived its agent calls the lenders as it ends, so any that has joined by then may know the job.
fn await_the_gatekeepers_end(cluster: &Cluster) {
    wait_until("the gatekeeper's end", || cluster.gatekeepers().is_empty());
}

/// Stops the only job and its agent, until its lease has lapsed. The result continues them.
fn suspend(cluster: &Cluster, job: &Running) -> impl FnOnce() + use<> {
    let (processes, directory) = ([job.pid(), cluster.agents()[0]], cluster.directory());
    processes.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    wait_until("its lease to lapse", || directory.jobs().is_ok_and(|jobs| jobs.leased.is_empty()));
    move || processes.into_iter().for_each(|pid| signal(pid, Signal::CONT))
}

/// Starts a rerun, and returns once it waits for a suspended job.
#[track_caller]
fn waiting_rerun(cluster: &Cluster) -> Running {
    let rerun = cluster.run(&NIGHTLY, "sh").args(["-c", "echo ready; read _; echo published"]).start();
    wait_until("the rerun's verdict", || rerun.stderr().contains("suspended") || !rerun.stdout().is_empty());
    assert_eq!(rerun.stdout(), "", "it has started beside the old job");
    rerun
}

/// Puts the port of the only job's agent out of everybody's reach, as a firewall would. That agent must not reach etcd.
fn hide_port(cluster: &Cluster) {
    let directory = cluster.directory();
    let job = wait_for("its lease to lapse", || directory.jobs().ok()?.lapsed.pop());
    drop(directory.register_job(&JobRecord { agent_address: None, ..job }).unwrap());
    wait_until("that lease to lapse too", || directory.jobs().is_ok_and(|jobs| jobs.leased.is_empty()));
}

/// Has the port of an agent refuse all calls, as a firewall may.
fn close_port(agent: u32) {
    const SCRIPT: &str = "import ctypes, os, socket, sys
PIDFD_GETFD, process = 438, os.pidfd_open(int(sys.argv[1]))
for number in os.listdir(f'/proc/{sys.argv[1]}/fd'):
    try:
        port = socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, process, int(number), 0))
    except (OSError, ValueError):
        continue
    if port.family == socket.AF_INET and port.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
        port.shutdown(socket.SHUT_RD)
        print('closed')";
    assert_eq!(farside_e2e::command("python3").args(["-c", SCRIPT, &agent.to_string()]).success(), "closed\n");
}

/// Cuts just these processes off from both lenders.
fn turn_away(cluster: &Cluster, processes: &[u32]) {
    for lender in 0..2 {
        cluster.proxy(lender).refuse(processes);
        cluster.proxy(lender).hang_up();
    }
}

/// How many calls wait to be accepted at that port.
fn queued_calls(port: SocketAddr) -> usize {
    let line = farside_e2e::command("ss").args(["-ltnH", "src", &port.to_string()]).success();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

#[track_caller]
fn assert_ends(job: Running, words: &str) {
    wait_until("the old job's end", || !job.is_running());
    let outcome = job.finish();
    assert!(outcome.stderr.contains(words) && !outcome.stdout.contains("published"), "{outcome:?}");
}

#[test]
fn a_suspended_script_stays_listed_even_beyond_its_lenders_and_its_rerun_ends_it() {
    let mut cluster = Cluster::start(2, "64MiB");
    let old = script(&cluster, &NIGHTLY);
    let resume = suspend(&cluster, &old);
    let before = cluster.status().jobs.len();
    (0..2).for_each(|lender| cluster.restart(lender));
    let after = cluster.status().jobs.len();
    let rerun = waiting_rerun(&cluster);
    resume();
    assert_eq!((before, after), (1, 1));
    assert_ends(old, "has cancelled this job");
    rerun.finish().success();
}

#[test]
fn a_rerun_waits_for_a_suspended_job_although_etcd_and_all_lenders_lose_their_data() {
    let mut cluster = Cluster::start(2, "64MiB");
    let old = script(&cluster, &NIGHTLY);
    let (port, resume) =
        (cluster.directory().jobs().unwrap().leased[0].agent_address.unwrap(), suspend(&cluster, &old));
    let rerun = waiting_rerun(&cluster);
    (0..2).for_each(|lender| cluster.kill(lender));
    cluster.wipe_etcd();
    (0..2).for_each(|lender| cluster.restart(lender));
    let calls_before = queued_calls(port);
    std::thread::sleep(PRESUMING_TIME);
    let (output, calls) = (rerun.stdout(), queued_calls(port));
    resume();
    assert_eq!(output, "", "{}", rerun.stderr());
    // A new lender may call once. The rerun holds on to its call.
    assert!(calls <= calls_before + 2, "{calls_before} calls have become {calls}");
    assert_ends(old, "has cancelled this job");
    rerun.finish().success();
}

#[test]
fn a_rerun_waits_for_a_suspended_job_that_only_its_connections_show_until_that_is_forgotten() {
    let cluster = Cluster::start(2, "128MiB");
    let old = Ledger::filled(&cluster, &NIGHTLY[1..]);
    let (id, resume) = (cluster.status().jobs.remove(0).id, suspend(&cluster, &old.process));
    hide_port(&cluster);
    let rerun = waiting_rerun(&cluster);
    cluster.farside(&["cancel", "--forget", &id]).success();
    rerun.wait_for_output("ready");
    resume();
    assert_ends(old.process, "this job");
    rerun.finish().success();
}

/// A lender searches for a bridge to one that it cannot call. The queue of a stopped agent would fill up, and its job pass for dead.
#[test]
fn lenders_leave_no_more_calls_at_a_stopped_agent_while_another_lender_is_dead() {
    let cluster = Cluster::start(3, "192MiB");
    let job = Ledger::filled(&cluster, &[]);
    let (port, resume) =
        (cluster.directory().jobs().unwrap().leased[0].agent_address.unwrap(), suspend(&cluster, &job.process));
    std::thread::sleep(Duration::from_secs(2));
    cluster.kill(0);
    std::thread::sleep(Duration::from_secs(10));
    let calls = queued_calls(port);
    resume();
    assert!(calls <= 3, "three lenders have left {calls} calls");
}

#[test]
fn the_rerun_of_a_dead_job_starts_and_says_that_it_presumes_that() {
    let cluster = Cluster::start(2, "64MiB");
    let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], ONLY_ONE_AGENT]);
    signal(cluster.agents()[0], Signal::KILL);
    drop(old);
    let outcome = script(&cluster, &NIGHTLY).finish();
    assert!(outcome.stderr.contains("is presumed dead"), "{outcome:?}");
    outcome.success();
}

#[test]
fn a_rerun_waits_while_the_old_job_could_be_running_beside_lenders_that_are_cut_off() {
    let mut cluster = Cluster::proxied(3, "64MiB");
    let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], ONLY_ONE_AGENT]);
    signal(cluster.agents()[0], Signal::KILL);
    drop(old);
    cluster.add_lender();
    (0..2).for_each(|lender| cluster.partition(lender));
    let rerun = cluster.run(&NIGHTLY, "echo").arg("ready").start();
    wait_until("its verdict", || rerun.stderr().contains("cut off together") || !rerun.stdout().is_empty());
    std::thread::sleep(PRESUMING_TIME);
    assert_eq!(rerun.stdout(), "", "{}", rerun.stderr());
    cluster.heal(0);
    rerun.finish().success();
}

/// A firewall can refuse calls just as a dead lender's machine does.
#[test]
fn a_rerun_takes_no_refusal_of_calls_for_a_witnesss_death() {
    let mut cluster = Cluster::start(4, "64MiB");
    let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], ONLY_ONE_AGENT]);
    signal(cluster.agents()[0], Signal::KILL);
    drop(old);
    (0..2).for_each(|lender| cluster.kill(lender));
    let rerun = cluster.run(&NIGHTLY, "echo").arg("ready").start();
    wait_until("its verdict", || rerun.stderr().contains("cut off together") || !rerun.stdout().is_empty());
    std::thread::sleep(PRESUMING_TIME);
    assert_eq!(rerun.stdout(), "", "{}", rerun.stderr());
    cluster.add_lender_on("host0", "64MiB");
    rerun.finish().success();
}

#[test]
fn a_dead_jobs_rerun_does_not_wait_for_witnesses_that_an_operator_has_forgotten() {
    let cluster = Cluster::start(4, "64MiB");
    let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], ONLY_ONE_AGENT]);
    signal(cluster.agents()[0], Signal::KILL);
    drop(old);
    (0..2).for_each(|lender| cluster.kill(lender));
    let forget = |lender| {
        let address = cluster.address(lender).to_string();
        wait_until("its lease to lapse", || cluster.farside(&["drain", "--forget", &address]).finish().status == 0);
    };
    // Two witnesses of four could keep the job running.
    (0..2).for_each(forget);
    script(&cluster, &NIGHTLY).finish().success();
}

#[test]
fn a_job_that_is_cut_off_from_etcd_names_new_witnesses_through_the_lenders() {
    let mut cluster = Cluster::start(2, "384MiB");
    let ((proxy, through_proxy), directory) = (cluster.etcd_proxy(), cluster.directory());
    let mut ledger = Ledger::filled(&cluster, &[&through_proxy]);
    let job = wait_for("its entry", || directory.jobs().ok()?.leased.pop()).id;
    proxy.set_cut(true);
    let mut new = Vec::new();
    for old in 0..2 {
        new.push(cluster.add_lender());
        assert_eq!(cluster.stop(old), 0);
    }
    wait_until("the new lenders to be its witnesses", || {
        let witnesses = directory.entry(job).ok().flatten().map(|entry| entry.witnesses).unwrap_or_default();
        new.iter().all(|&lender| witnesses.iter().any(|witness| witness.address == cluster.address(lender)))
    });
    ledger.run(&["check"]);
}

/// The job wakes before its agent does, and has only to exit.
#[test]
fn a_job_that_was_replaced_while_it_was_frozen_and_out_of_reach_does_not_report_success() {
    let cluster = Cluster::proxied(2, "64MiB");
    let mut old = script(&cluster, &NIGHTLY);
    let resume = suspend(&cluster, &old);
    hide_port(&cluster);
    turn_away(&cluster, &[]);
    script(&cluster, &NIGHTLY).finish().success();
    old.close_input();
    old.signal(Signal::CONT);
    old.wait_for_output("published");
    resume();
    assert_ne!(old.wait(), 0);
}

#[test]
fn a_job_without_etcd_runs_on_until_the_lenders_tell_it_of_its_rerun() {
    let cluster = Cluster::start(2, "64MiB");
    let ((proxy, through_proxy), directory) = (cluster.etcd_proxy(), cluster.directory());
    let mut old = cluster.run(&[NIGHTLY[0], NIGHTLY[1], &through_proxy], "cat").start();
    old.send_line("ready");
    old.wait_for_output("ready");
    proxy.set_cut(true);
    wait_until("its lease to lapse", || directory.jobs().is_ok_and(|jobs| jobs.leased.is_empty()));
    std::thread::sleep(Duration::from_secs(3));
    old.send_line("still running");
    old.wait_for_output("still running");
    let rerun = script(&cluster, &NIGHTLY);
    assert!(!old.is_running());
    assert_ends(old, "has cancelled this job");
    rerun.finish().success();
}

/// It ignores `SIGTERM`, so it would publish if that continued it.
#[test]
fn a_job_that_was_replaced_while_it_was_cut_off_never_runs_again() {
    let cluster = Cluster::proxied(2, "64MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let mut old = cluster.run(&[NIGHTLY[0], NIGHTLY[1], &through_proxy], "sh");
    let mut old = old.args(["-c", "trap '' TERM; echo ready; read _; echo published"]).start();
    old.wait_for_output("ready");
    proxy.set_cut(true);
    turn_away(&cluster, &[old.pid(), cluster.agents()[0]]);
    hide_port(&cluster);
    let rerun = script(&cluster, &NIGHTLY).finish();
    assert!(rerun.stderr.contains("is presumed dead"), "{rerun:?}");
    old.send_line("");
    std::thread::sleep(Duration::from_secs(1));
    turn_away(&cluster, &[]);
    assert_ends(old, "has cancelled this job");
}

#[test]
fn the_agents_of_several_such_scripts_are_called_together() {
    let mut cluster = Cluster::start(2, "64MiB");
    let (jobs, directory) = ([(); 2].map(|()| script(&cluster, &NIGHTLY[..1])), cluster.directory());
    let ports =
        Vec::from_iter(directory.jobs().unwrap().leased.iter().map(|it| format!("{} ", it.agent_address.unwrap())));
    cluster.agents().into_iter().chain(jobs.iter().map(Running::pid)).for_each(|pid| signal(pid, Signal::STOP));
    wait_until("their leases to lapse", || directory.jobs().is_ok_and(|jobs| jobs.leased.is_empty()));
    (0..2).for_each(|lender| cluster.restart(lender));
    let mut status = cluster.farside(&["status"]).start();
    wait_until("two calls at once", || {
        if !status.is_running() {
            status = cluster.farside(&["status"]).start();
        }
        let calls = farside_e2e::command("ss").args(["-tnH", "state", "established"]).success();
        ports.iter().all(|port| calls.contains(port))
    });
}

#[test]
fn a_job_that_its_rerun_could_not_find_ends_although_that_is_over() {
    let mut cluster = Cluster::start(2, "64MiB");
    cluster.run(&NIGHTLY, "true").success();
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], &through_proxy]);
    let other = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], &through_proxy, "--owner=other"]);
    proxy.set_cut(true);
    (0..2).for_each(|lender| cluster.kill(lender));
    cluster.wipe_etcd();
    (0..2).for_each(|lender| cluster.restart(lender));
    cluster.run(&NIGHTLY, "true").success();
    let later = script(&cluster, &NIGHTLY[..2]);
    proxy.set_cut(false);
    assert_ends(old, "has cancelled this job");
    // A new agent is in doubt too.
    wait_until("the others to be listed", || cluster.status().jobs.len() == 2 && cluster.agents().len() == 2);
    cluster.agents().into_iter().for_each(|agent| signal(agent, Signal::KILL));
    std::thread::sleep(Duration::from_secs(2));
    [other, later].into_iter().for_each(|job| _ = job.finish().success());
}

#[test]
fn a_job_in_the_queue_says_that_it_is_replaced_whether_or_not_it_has_slept() {
    for sleeps in [false, true] {
        let cluster = Cluster::start(2, "160MiB");
        let first = script(&cluster, &[NIGHTLY[0], "--reserve=100MiB"]);
        let others = cluster.agents();
        let old = cluster.run(&[NIGHTLY[0], NIGHTLY[1], "--reserve=100MiB"], "echo").arg("published").start();
        old.wait_for_output("no room yet");
        let agent = cluster.agents().into_iter().find(|agent| !others.contains(agent)).unwrap();
        if sleeps {
            signal(agent, Signal::STOP);
            wait_until("its lease to lapse", || cluster.status().jobs.len() == 1);
        }
        cluster.run(&NIGHTLY, "true").success();
        if sleeps {
            first.finish().success();
            signal(agent, Signal::CONT);
        }
        assert_ends(old, "has cancelled this job");
    }
}

#[test]
fn a_forgotten_job_ends_when_it_wakes_although_it_has_no_far_memory() {
    let cluster = Cluster::start(2, "64MiB");
    let job = script(&cluster, &NIGHTLY);
    let (id, resume) = (cluster.status().jobs.remove(0).id, suspend(&cluster, &job));
    let forgetting = cluster.farside(&["cancel", "--forget", &id]).finish();
    resume();
    forgetting.success();
    assert_ends(job, "given up for dead");
}

#[test]
fn a_forgotten_job_ends_when_it_wakes_although_etcd_is_down() {
    let mut cluster = Cluster::start(2, "64MiB");
    let job = script(&cluster, &NIGHTLY);
    let (id, resume) = (cluster.status().jobs.remove(0).id, suspend(&cluster, &job));
    let forgetting = cluster.farside(&["cancel", "--forget", &id]).finish();
    cluster.etcd.kill();
    resume();
    forgetting.success();
    assert_ends(job, "given up for dead");
}

#[test]
fn a_job_that_lenders_hear_is_not_forgotten_although_its_agent_is_stopped() {
    let cluster = Cluster::start(2, "128MiB");
    let mut job = Ledger::filled(&cluster, &NIGHTLY[1..2]);
    let (id, agent, directory) = (cluster.status().jobs.remove(0).id, cluster.agents()[0], cluster.directory());
    signal(agent, Signal::STOP);
    wait_until("its lease to lapse", || directory.jobs().is_ok_and(|jobs| jobs.leased.is_empty()));
    let forgetting = cluster.farside(&["cancel", "--forget", &id]).finish();
    signal(agent, Signal::CONT);
    forgetting.failure(1, &["is alive"]);
    job.run(&["check"]);
}

#[test]
fn a_rerun_ends_a_running_job_whose_agent_is_stopped() {
    let cluster = Cluster::start(2, "64MiB");
    let old = script(&cluster, &NIGHTLY);
    signal(cluster.agents()[0], Signal::STOP);
    let rerun = script(&cluster, &NIGHTLY);
    assert_ends(old, "has cancelled this job");
    rerun.finish().success();
}

/// For all that anybody can see, the job runs on behind a partition. `status` used to delete its entry, and an emptied etcd its witnesses.
#[test]
fn a_rerun_waits_for_the_silent_witnesses_of_an_unlisted_job_although_etcd_has_lost_its_data() {
    let mut cluster = Cluster::start(2, "64MiB");
    let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], ONLY_ONE_AGENT]);
    let (id, directory) = (cluster.status().jobs.remove(0).id, cluster.directory());
    old.signal(Signal::STOP);
    let agent = cluster.agents()[0];
    signal(agent, Signal::STOP);
    (0..2).for_each(|lender| cluster.kill(lender));
    signal(agent, Signal::KILL);
    drop(old);
    await_the_gatekeepers_end(&cluster);
    (0..2).for_each(|_| _ = cluster.add_lender());
    wait_until("status to drop it", || cluster.status().jobs.is_empty());
    cluster.wipe_etcd();
    wait_until("the lenders", || directory.members().is_ok_and(|members| members.len() == 2));
    wait_until("its entry", || farside_cluster::jobs::with_dormant(&directory).is_ok_and(|it| it.lapsed.len() == 1));
    wait_until("status to drop it again", || cluster.status().jobs.is_empty());
    let rerun = cluster.run(&NIGHTLY, "echo").arg("ready").start();
    wait_until("its verdict", || rerun.stderr().contains("cut off together") || !rerun.stdout().is_empty());
    assert_eq!(rerun.stdout(), "", "{}", rerun.stderr());
    cluster.farside(&["cancel", "--forget", &id]).success();
    rerun.finish().success();
}

#[test]
fn a_dead_jobs_rerun_starts_although_all_its_witnesses_have_left_since() {
    let mut cluster = Cluster::start(2, "64MiB");
    let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], ONLY_ONE_AGENT]);
    signal(cluster.agents()[0], Signal::KILL);
    drop(old);
    for lender in 0..2 {
        cluster.add_lender();
        assert_eq!(cluster.stop(lender), 0);
    }
    script(&cluster, &NIGHTLY).finish().success();
}

/// The job is the child of its container's first process, so it says goodbye to the lenders whatever it leaves.
#[test]
fn lenders_do_not_announce_the_exit_of_a_job_that_holds_its_lease_although_its_port_is_hidden() {
    const CONTAINER: [&str; 4] = ["--pid", "--fork", "--kill-child", "--mount-proc"];
    if farside_e2e::command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return farside_e2e::skip("this machine forbids `unshare --pid`");
    }
    let cluster = Cluster::start(2, "128MiB");
    let launcher = "farside run --local-memory=64MiB --reserve=8MiB bash -c 'sleep 900 & echo ready; read _; exit'; echo ended; sleep 900";
    let mut container = cluster.command("unshare").args(CONTAINER).args(["bash", "-c", launcher]).start();
    container.wait_for_output("ready");
    let directory = cluster.directory();
    let job = directory.jobs().unwrap().leased.remove(0);
    close_port(cluster.agents()[0]);
    // A job says no goodbye while it has a child that has only just started.
    std::thread::sleep(Duration::from_secs(4));
    container.send_line("");
    container.wait_for_output("ended");
    std::thread::sleep(Duration::from_secs(8));
    assert!(!directory.has_exited(job.id).unwrap());
}

#[test]
fn a_dead_job_that_no_lender_knows_leaves_its_owners_quota() {
    let mut cluster = Cluster::start(2, "128MiB");
    cluster.farside(&["quota", "alice", "48MiB"]).success();
    let options = [NIGHTLY[0], "--owner=alice", "--reserve=32MiB", ONLY_ONE_AGENT];
    let old = script(&cluster, &options);
    // As if it ran a static step.
    let job = cluster.directory().jobs().unwrap().leased.remove(0);
    cluster.directory().list_again(&JobRecord { has_unseen_processes: true, generation: 1 << 32, ..job }).unwrap();
    (0..2).for_each(|lender| cluster.kill(lender));
    signal(cluster.agents()[0], Signal::KILL);
    drop(old);
    await_the_gatekeepers_end(&cluster);
    (0..2).for_each(|lender| cluster.restart(lender));
    script(&cluster, &options).finish().success();
}

#[test]
fn a_rerun_that_waits_for_a_suspended_job_lets_the_queue_pass() {
    let cluster = Cluster::start(2, "128MiB");
    let options = [&NIGHTLY[..], &["--reserve=8MiB"]].concat();
    let old = script(&cluster, &options);
    let resume = suspend(&cluster, &old);
    let rerun = cluster.run(&options, "true").start();
    rerun.wait_for_output("suspended");
    let other = cluster.run(&[NIGHTLY[0], "--reserve=8MiB", "--reserve-timeout=90s"], "true").finish();
    resume();
    other.success();
    rerun.finish().success();
}

/// Once the notice of its exit has run out, a rerun would wait for etcd to list any job that is connected.
#[test]
fn a_forgotten_job_that_sleeps_on_holds_up_no_rerun() {
    let cluster = Cluster::start(2, "128MiB");
    let old = Ledger::filled(&cluster, &[]);
    let (id, resume) = (cluster.status().jobs.remove(0).id, suspend(&cluster, &old.process));
    cluster.farside(&["cancel", "--forget", &id]).success();
    wait_until("its memory", || cluster.status().used_bytes() == 0);
    let mut etcdctl = farside_e2e::command("etcdctl");
    etcdctl.env("ETCDCTL_API", "3").arg(format!("--endpoints={}", cluster.etcd.address()));
    assert_eq!(etcdctl.args(["del", "--prefix", "/farside/1/jobs/exited/"]).success().trim(), "1");
    let rerun = cluster.run(&NIGHTLY, "echo").arg("ready").start();
    rerun.wait_for_output("ready");
    resume();
}

#[test]
fn a_rerun_takes_over_the_port_of_its_metrics() {
    let cluster = Cluster::start(2, "64MiB");
    let address = SocketAddr::new(cluster.address(0).ip(), 9100);
    let metrics = format!("--metrics={address}");
    let [old, rerun] = [(); 2].map(|()| script(&cluster, &["--local-memory=auto", NIGHTLY[1], NIGHTLY[2], &metrics]));
    assert_ends(old, "has cancelled this job");
    wait_until(
        "the new agent to listen",
        || matches!(cluster.agents()[..], [it] if listening(it).any(|it| it == address)),
    );
    TcpStream::connect(address).unwrap();
    rerun.finish().success();
}

/// With so many pipelines, the first feed has ended long before the last has had its signal.
#[test]
fn no_process_of_a_cancelled_job_takes_anothers_end_for_the_end_of_its_input() {
    let script =
        "for part in $(seq 32); do sh -c 'echo ready >&2; exec sleep 900' | { read _; echo published; } & done; wait";
    let cluster = Cluster::start(2, "64MiB");
    for grace in ["--grace=0", "--grace=30s"].repeat(3) {
        let job = cluster.run(&["--local-memory=512MiB", NIGHTLY[1]], "bash").args(["-c", script]).start();
        wait_until("all feeds", || job.stderr().matches("ready").count() >= 32);
        cluster.farside(&["cancel", grace, "nightly"]).success();
        assert_ends(job, "has cancelled this job");
    }
}

#[test]
fn a_step_with_a_farside_run_of_its_own_is_cancelled_too() {
    let cluster = Cluster::start(2, "64MiB");
    let script = "farside run --local-memory=48MiB sh -c 'echo $$; echo ready >&2; exec sleep 900'; echo published";
    let job = cluster.run(&["--local-memory=96MiB", NIGHTLY[1]], "bash").args(["-c", script]).start();
    job.wait_for_output("ready");
    cluster.farside(&["cancel", "nightly"]).success();
    let left = Some(job.stdout().trim().parse().unwrap()).filter(|&pid| farside_e2e::is_alive(pid));
    assert_eq!(left.inspect(|&pid| signal(pid, Signal::KILL)), None);
}

/// First the lenders remember it, and then only the rerun does.
#[test]
#[ignore = "it takes two minutes"]
fn a_replaced_job_ends_when_it_wakes_although_etcd_has_lost_its_data_meanwhile() {
    for is_rerun_over in [true, false] {
        let mut cluster = Cluster::proxied(2, "64MiB");
        let old = script(&cluster, &[NIGHTLY[0], NIGHTLY[1], "--reserve=8MiB"]);
        let resume = suspend(&cluster, &old);
        // The rerun would wait for a job that shows any life.
        hide_port(&cluster);
        turn_away(&cluster, &[]);
        // Otherwise the order would wait in the agent's socket.
        cluster.etcd.kill();
        cluster.etcd.restart().unwrap();
        let mut rerun = Some(script(&cluster, &NIGHTLY));
        // Nothing shows when the lenders' watches are back.
        std::thread::sleep(Duration::from_secs(10));
        match rerun.take_if(|_| is_rerun_over) {
            Some(rerun) => _ = rerun.finish().success(),
            None => (0..2).for_each(|lender| cluster.restart(lender)),
        }
        cluster.wipe_etcd();
        wait_until("the others to register", || {
            let has_note = rerun.is_none() || cluster.directory().reruns("nightly").is_ok_and(|it| !it.is_empty());
            has_note && cluster.directory().members().is_ok_and(|it| it.len() == 2)
        });
        resume();
        assert_ends(old, "this job");
    }
}
