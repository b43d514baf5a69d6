//! A job that hears neither etcd nor a lender stands still, as a rerun could replace it.

use std::time::Duration;

use farside_e2e::{Cluster, Ledger, Proxy, Run, Running, Signal, command, signal, skip, wait_until};

const CONTAINER: [&str; 4] = ["--pid", "--fork", "--kill-child", "--mount-proc"];

fn set_cut(cluster: &Cluster, etcd: &Proxy, is_cut: bool) {
    etcd.set_cut(is_cut);
    (0..2).for_each(|lender| cluster.proxy(lender).set_cut(is_cut));
}

fn is_stopped(pid: u32) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    stat.contains(") T ") || stat.contains(") t ")
}

/// Sends a line to a job that echoes it, and insists that nothing comes back.
#[track_caller]
fn assert_is_mute(job: &mut Running) {
    job.send_line("published");
    std::thread::sleep(Duration::from_secs(1));
    assert!(!job.stdout().contains("published"));
}

/// The job has an orphan, and a child that its user has stopped. Its agent dies meanwhile.
#[test]
fn a_job_that_hears_nobody_stands_still_until_etcd_or_a_lender_says_that_it_was_not_replaced() {
    const SCRIPT: &str = "sh -c 'sleep 900 & echo $!'; sleep 900 & kill -STOP $!; echo $!; echo ready >&2; exec cat";
    let cluster = Cluster::proxied(2, "64MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job =
        cluster.run(&["--local-memory=96MiB", "--reserve=8MiB", &through_proxy], "sh").args(["-c", SCRIPT]).start();
    job.wait_for_output("ready");
    let children = Vec::from_iter(job.stdout().lines().map(|pid| pid.parse::<u32>().unwrap()));
    let ([orphan, stopped], first) = (children.try_into().unwrap(), job.pid());
    let await_standstill = || wait_until("the standstill", || is_stopped(first) && is_stopped(orphan));

    set_cut(&cluster, &etcd, true);
    await_standstill();
    job.wait_for_output("stands still");
    signal(cluster.agents()[0], Signal::KILL);
    assert_is_mute(&mut job);
    etcd.set_cut(false);
    job.wait_for_output("published");
    wait_until("the orphan to go on", || !is_stopped(orphan));

    etcd.set_cut(true);
    await_standstill();
    job.send_line("again");
    signal(first, Signal::CONT);
    std::thread::sleep(Duration::from_secs(1));
    assert!(!job.stdout().contains("again"), "a scheduler's SIGCONT has let it run");
    cluster.heal(1);
    job.wait_for_output("again");
    job.wait_for_output("goes on");
    wait_until("the orphan to go on", || !is_stopped(orphan));
    wait_until("the child to be left stopped", || is_stopped(stopped));
}

#[test]
fn a_lender_on_the_jobs_own_machine_does_not_keep_it_running() {
    let mut cluster = Cluster::proxied(2, "64MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let host = command("uname").arg("-n").success();
    cluster.add_lender_with(&["--host", host.trim(), "--capacity=64MiB", &through_proxy]);
    let mut job = cluster.run(&["--local-memory=48MiB", &through_proxy], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    set_cut(&cluster, &etcd, true);
    wait_until("the standstill", || is_stopped(job.pid()));
}

/// Its rerun could start beside the other two.
#[test]
fn a_job_that_is_cut_off_together_with_one_of_three_lenders_stands_still() {
    let mut cluster = Cluster::proxied(2, "64MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    cluster.add_lender_with(&["--capacity=64MiB", &through_proxy]);
    let mut job = cluster.run(&["--local-memory=48MiB", &through_proxy], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    set_cut(&cluster, &etcd, true);
    wait_until("the standstill", || is_stopped(job.pid()));
    assert_is_mute(&mut job);
    cluster.heal(0);
    job.wait_for_output("published");
}

/// As in a rolling update of pods.
#[test]
fn a_job_runs_on_without_etcd_after_all_lenders_have_moved_to_new_addresses() {
    let mut cluster = Cluster::start(4, "64MiB");
    let mut job = cluster.run(&["--local-memory=48MiB"], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    for old in 0..4 {
        assert_eq!(cluster.stop(old), 0);
        cluster.add_lender_on(&format!("host{old}"), "64MiB");
    }
    std::thread::sleep(Duration::from_secs(3));
    cluster.etcd.kill();
    std::thread::sleep(Duration::from_secs(15));
    job.send_line("published");
    job.wait_for_output("published");
}

/// As in an update of a pool of machines. The job's agent dies meanwhile.
#[test]
fn a_job_runs_on_without_etcd_after_all_lenders_have_been_replaced_by_ones_on_other_hosts() {
    let mut cluster = Cluster::start(3, "64MiB");
    let mut job = cluster.run(&["--local-memory=48MiB"], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    for old in 0..3 {
        cluster.add_lender();
        assert_eq!(cluster.stop(old), 0);
    }
    let directory = cluster.directory();
    wait_until("its new witnesses", || {
        let witnesses = directory.jobs().unwrap().leased.pop().map(|job| job.witnesses).unwrap_or_default();
        witnesses.iter().filter(|it| it.host.as_str() >= "host3").count() == 3
    });
    std::thread::sleep(Duration::from_secs(3));
    cluster.etcd.kill();
    signal(cluster.agents()[0], Signal::KILL);
    std::thread::sleep(Duration::from_secs(15));
    job.send_line("published");
    job.wait_for_output("published");
}

#[test]
fn a_job_that_is_suspended_while_it_stands_still_stays_suspended() {
    let cluster = Cluster::proxied(2, "64MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job = cluster.run(&["--local-memory=48MiB", &through_proxy], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    set_cut(&cluster, &etcd, true);
    wait_until("the standstill", || is_stopped(job.pid()));
    job.signal(Signal::STOP);
    set_cut(&cluster, &etcd, false);
    job.wait_for_output("goes on");
    assert_is_mute(&mut job);
    job.signal(Signal::CONT);
    job.wait_for_output("published");
}

#[test]
fn a_job_that_computes_as_it_loses_etcd_and_its_data_ends_at_its_timeout() {
    const PROGRAM: &str =
        "kept = b'x' * (96 << 20)\nprint('ready', flush=True)\nwhile True: __import__('time').sleep(0.1)";
    let mut cluster = Cluster::start(2, "256MiB");
    let job = cluster
        .run(&["--local-memory=64MiB", "--unreachable-timeout=15s"], "/usr/bin/python3")
        .args(["-c", PROGRAM])
        .start();
    job.wait_for_output("ready");
    cluster.etcd.kill();
    (0..2).for_each(|lender| cluster.kill(lender));
    wait_until("its end", || !job.is_running());
    job.finish().failure(69, &["unreachable"]);
}

/// As behind a full queue, the lenders' answers take longer than a command would wait. The program has lacked nothing until then.
#[test]
fn a_job_that_stands_still_is_not_ended_by_one_slow_look_at_its_lenders() {
    const PROGRAM: &str =
        "kept = b'x' * (96 << 20)\nprint('ready', flush=True)\nwhile True: __import__('time').sleep(0.1)";
    let cluster = Cluster::proxied(2, "256MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job =
        cluster.run(&["--local-memory=64MiB", "--unreachable-timeout=10s", &through_proxy], "/usr/bin/python3");
    let job = job.args(["-c", PROGRAM]).start();
    job.wait_for_output("ready");
    std::thread::sleep(Duration::from_secs(2));
    set_cut(&cluster, &etcd, true);
    job.wait_for_output("stands still");
    std::thread::sleep(Duration::from_secs(4));
    set_cut(&cluster, &etcd, false);
    job.wait_for_output("has not been replaced");
    assert!(job.is_running(), "{}", job.stderr());
}

/// Its data may have moved meanwhile.
#[test]
fn a_job_that_wakes_without_etcd_and_its_lenders_outwaits_its_timeout() {
    const PROGRAM: &str =
        "kept = b'x' * (96 << 20)\nprint('ready', flush=True)\nwhile True: __import__('time').sleep(0.1)";
    let cluster = Cluster::proxied(2, "256MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job =
        cluster.run(&["--local-memory=64MiB", "--unreachable-timeout=15s", &through_proxy], "/usr/bin/python3");
    let job = job.args(["-c", PROGRAM]).start();
    job.wait_for_output("ready");
    std::thread::sleep(Duration::from_secs(2));
    let processes = [job.pid(), cluster.agents()[0]];
    processes.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    set_cut(&cluster, &etcd, true);
    std::thread::sleep(Duration::from_secs(11));
    processes.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    job.wait_for_output("stands still");
    std::thread::sleep(Duration::from_secs(20));
    set_cut(&cluster, &etcd, false);
    job.wait_for_output("has not been replaced");
}

#[test]
fn a_job_that_stands_still_can_be_interrupted_or_killed() {
    let cluster = Cluster::proxied(2, "64MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let jobs = [Signal::INT, Signal::TERM, Signal::KILL].map(|signal| {
        let mut job = cluster.run(&["--local-memory=48MiB", &through_proxy], "cat").start();
        job.send_line("ready");
        job.wait_for_output("ready");
        (job, signal)
    });
    set_cut(&cluster, &etcd, true);
    for (mut job, signal) in jobs {
        wait_until("the standstill", || is_stopped(job.pid()));
        job.signal(signal);
        assert!(job.wait() > 128);
    }
}

#[test]
fn only_a_job_that_waits_for_far_memory_ends_at_its_timeout_while_it_stands_still() {
    let cluster = Cluster::proxied(2, "384MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let [mut idle, mut reading] =
        [(); 2].map(|()| Ledger::filled(&cluster, &[&through_proxy, "--unreachable-timeout=20s"]));
    set_cut(&cluster, &etcd, true);
    reading.begin("check");
    reading.process.wait_for_output("stands still");
    wait_until("its end", || !reading.process.is_running());
    reading.finish().failure(69, &["unreachable", &cluster.address(0).to_string()]);
    // By now the other would have ended too, had it counted from its standstill.
    std::thread::sleep(Duration::from_secs(12));
    set_cut(&cluster, &etcd, false);
    idle.run(&["check"]);
}

/// Only an explicit timeout bounds the wait for a second host, and the default bounds a standstill.
#[test]
#[ignore = "it takes three minutes"]
fn a_wait_for_a_second_host_does_not_count_towards_a_standstills_timeout() {
    let cluster = Cluster::proxied(2, "384MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let mut job = Ledger::filled(&cluster, &[&through_proxy]);
    cluster.partition(0);
    job.begin("write");
    std::thread::sleep(Duration::from_secs(125));
    set_cut(&cluster, &etcd, true);
    job.process.wait_for_output("stands still");
    std::thread::sleep(Duration::from_secs(5));
    set_cut(&cluster, &etcd, false);
    job.process.wait_for_output("has not been replaced");
    assert!(job.process.is_running(), "{}", job.process.stderr());
}

/// Signals from inside a container do not reach its first process.
#[test]
fn a_containers_first_process_stands_still_and_is_killed_there_if_it_was_replaced() {
    if command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return skip("this machine forbids `unshare --pid`");
    }
    let cluster = Cluster::proxied(2, "64MiB");
    let (etcd, through_proxy) = cluster.etcd_proxy();
    let contained = |name: &str| {
        let mut job = cluster.command("unshare");
        job.args(CONTAINER).args(["farside", "run", "--local-memory=48MiB", name, &through_proxy, "cat"]);
        let mut job = job.start();
        job.send_line("ready");
        job.wait_for_output("ready");
        job
    };
    let [mut kept, mut replaced] = ["--name=kept", "--name=nightly"].map(contained);
    set_cut(&cluster, &etcd, true);
    for job in [&mut kept, &mut replaced] {
        let first = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", job.pid())).unwrap();
        wait_until("the standstill", || is_stopped(first.trim().parse().unwrap()));
        assert_is_mute(job);
    }
    let directory = cluster.directory();
    let jobs = directory.jobs().unwrap();
    let id = jobs.leased.iter().chain(&jobs.lapsed).find(|job| job.name == "nightly").unwrap().id;
    directory
        .cancel_job(id, &farside_cluster::directory::Cancellation { by: "a rerun".into(), grace: Duration::ZERO })
        .unwrap();
    etcd.set_cut(false);
    kept.wait_for_output("published");
    wait_until("the other's end", || !replaced.is_running());
    assert!(!replaced.stdout().contains("published"), "{}", replaced.stderr());
}
