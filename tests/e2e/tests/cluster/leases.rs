//! Whose memory is taken back and whose is kept, and life without etcd.

use std::time::Duration;

use farside_cluster::directory::LEASE_TIME;
use farside_e2e::{Cluster, Ledger, ONLY_ONE_AGENT, Program, Run, Running, Signal, signal, wait_until};

/// Long enough for a lease to lapse and for the grace of [`impatient_cluster`] to pass.
const WELL_PAST_THE_GRACE: Duration = LEASE_TIME.saturating_add(Duration::from_secs(5));

fn impatient_cluster() -> Cluster {
    Cluster::with_options(2, &["--capacity=128MiB", "--job-grace=1s"], false)
}

fn wait_until_empty(cluster: &Cluster) {
    wait_until("the memory to come back", || cluster.status().used_bytes() == 0);
}

/// Starts jobs that each want all the room of two lenders of `lender_mib`, until one gets it.
fn wait_until_another_job_gets_the_room(cluster: &Cluster, lender_mib: u32) {
    wait_until("another job to get the room", || {
        let mut other = Ledger::start(cluster, &[]);
        let is_granted = other.ask(&format!("allocate {}", lender_mib * 3 / 4)) == "ok";
        other.finish().success();
        is_granted
    });
}

fn wait_until_silent(cluster: &Cluster) {
    wait_until("the lease to lapse", || cluster.status().jobs[0].state == "silent");
}

#[test]
fn the_memory_of_a_job_that_exits_or_is_killed_comes_back_without_a_grace() {
    let cluster = Cluster::start(2, "128MiB");
    Ledger::filled(&cluster, &[]).finish().success();
    wait_until_empty(&cluster);

    let ledger = Ledger::filled(&cluster, &[]);
    let jobs = cluster.status().jobs;
    assert!(jobs.len() == 1 && jobs[0].pid == ledger.process.pid() && jobs[0].lent_bytes >= 192 << 20, "{jobs:?}");
    drop(ledger);
    wait_until_empty(&cluster);
    wait_until("the agents to end", || cluster.agents().is_empty());
    assert!(cluster.status().jobs.is_empty());
}

#[test]
fn a_stopped_job_keeps_its_lease_and_its_memory() {
    let cluster = impatient_cluster();
    let mut ledger = Ledger::filled(&cluster, &["--unreachable-timeout=5s"]);
    ledger.begin("churn");
    ledger.process.signal(Signal::STOP);
    std::thread::sleep(WELL_PAST_THE_GRACE);
    assert!(matches!(&cluster.status().jobs[..], [job] if job.state == "running"));
    ledger.process.signal(Signal::CONT);
    ledger.run(&["check"]);
    ledger.finish().success();
}

#[test]
fn a_job_without_a_lease_keeps_its_memory_while_it_is_connected_and_loses_it_after_its_death() {
    let cluster = impatient_cluster();
    let mut ledger = Ledger::filled(&cluster, &[ONLY_ONE_AGENT]);
    signal(cluster.agents()[0], Signal::KILL);
    ledger.process.signal(Signal::STOP);
    wait_until_silent(&cluster);
    std::thread::sleep(WELL_PAST_THE_GRACE - LEASE_TIME);
    ledger.process.signal(Signal::CONT);
    ledger.run(&["check"]);
    drop(ledger);
    wait_until_another_job_gets_the_room(&cluster, 128);
    wait_until_empty(&cluster);
    wait_until("the jobs to be unlisted", || cluster.status().jobs.is_empty());
}

/// The agent's death stands for one that reaches no etcd, and that no lender can call.
#[test]
fn an_idle_orphan_needs_no_lease_to_keep_what_it_has_inherited() {
    let cluster = Cluster::with_options(2, &["--capacity=256MiB", "--job-grace=1s"], false);
    let mut job = cluster.run(&["--local-memory=64MiB", ONLY_ONE_AGENT], Program::compile("orphans.c", &[]).far);
    let mut job = job.arg("exits-after-a-sync").start();
    wait_until("the orphan's first check", || job.stdout() == "0 wrong\n");
    signal(cluster.agents()[0], Signal::KILL);
    wait_until_silent(&cluster);
    let mut other = Ledger::start(&cluster, &[]);
    for _ in 0..16 {
        std::thread::sleep(Duration::from_millis(250));
        assert_ne!(other.ask("allocate 224"), "ok");
    }
    job.send_line("check");
    wait_until("its second", || job.stdout() == "0 wrong\n0 wrong\n");
}

#[test]
fn an_idle_orphan_without_a_lease_reconnects_to_both_lenders_and_keeps_its_heap() {
    let cluster = Cluster::with_options(2, &["--capacity=256MiB", "--job-grace=1s"], true);
    let mut job = cluster.run(&["--local-memory=64MiB", ONLY_ONE_AGENT], Program::compile("orphans.c", &[]).far);
    let mut job = job.arg("exits").start();
    wait_until("the orphan's first check", || job.stdout() == "0 wrong\n");
    signal(cluster.agents()[0], Signal::KILL);
    (0..2).for_each(|lender| cluster.proxy(lender).hang_up());
    wait_until_silent(&cluster);
    // A passing call would keep the heap only if a lender happened to look just then.
    let secret = farside_wire::Secret::from_bytes(&std::fs::read(cluster.secret_file()).unwrap());
    let is_connected = |it: &farside_cluster::directory::LenderRecord| {
        let report = farside_lender::query(it.member.id, it.member.address, &secret, farside_e2e::PATIENCE);
        report.is_ok_and(|report| !report.connected.is_empty())
    };
    let roster = cluster.directory().roster().unwrap();
    let look = |_| (std::thread::sleep(Duration::from_millis(100)), roster.iter().all(is_connected)).1;
    assert!((0..100).any(|_| (0..15).all(look)), "it keeps no connection to both lenders");
    assert_ne!(Ledger::start(&cluster, &[]).ask("allocate 224"), "ok");
    job.send_line("check");
    wait_until("its second", || job.stdout() == "0 wrong\n0 wrong\n");
}

#[test]
fn a_suspended_job_keeps_its_memory_when_its_connections_break_and_loses_it_after_its_death() {
    let cluster = Cluster::with_options(2, &["--capacity=256MiB", "--job-grace=5s"], true);
    let doomed = Ledger::filled(&cluster, &[ONLY_ONE_AGENT]);
    let doomed_agent = cluster.agents()[0];
    let mut resumed = Ledger::filled(&cluster, &[]);
    let processes = [cluster.agents(), vec![resumed.process.pid(), doomed.process.pid()]].concat();
    processes.iter().for_each(|&pid| signal(pid, Signal::STOP));
    (0..2).for_each(|lender| cluster.proxy(lender).hang_up());
    wait_until("the leases to lapse", || cluster.status().jobs.iter().all(|job| job.state == "silent"));
    std::thread::sleep(Duration::from_secs(8));
    let kept_jobs = cluster.status().jobs.iter().filter(|job| job.lent_bytes >= 192 << 20).count();

    for agent in cluster.agents() {
        signal(agent, if agent == doomed_agent { Signal::KILL } else { Signal::CONT });
    }
    drop(doomed);
    resumed.process.signal(Signal::CONT);
    assert_eq!(kept_jobs, 2);
    resumed.run(&["check"]);
    resumed.finish().success();
    wait_until_another_job_gets_the_room(&cluster, 256);
    wait_until_empty(&cluster);
}

#[test]
fn a_suspended_job_that_is_killed_gives_its_memory_back_although_its_agent_is_stopped() {
    let cluster = Cluster::start(2, "128MiB");
    let ledger = Ledger::filled(&cluster, &[]);
    [cluster.agents()[0], ledger.process.pid()].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    drop(ledger);
    wait_until_empty(&cluster);
    wait_until("the agent to end", || cluster.agents().is_empty());
}

/// A suspended job whose agent cannot be called, as behind a firewall, well past its grace.
fn abandoned_job(cluster: &Cluster, lenders: usize, options: &[&str]) -> Ledger {
    let ledger = Ledger::filled(cluster, &[&[ONLY_ONE_AGENT], options].concat());
    signal(cluster.agents()[0], Signal::KILL);
    ledger.process.signal(Signal::STOP);
    (0..lenders).for_each(|lender| cluster.proxy(lender).hang_up());
    wait_until_silent(cluster);
    std::thread::sleep(WELL_PAST_THE_GRACE - LEASE_TIME);
    ledger
}

#[test]
fn an_abandoned_job_keeps_its_memory_while_nobody_needs_the_room() {
    let cluster = Cluster::with_options(2, &["--capacity=160MiB", "--job-grace=1s"], true);
    let ledger = abandoned_job(&cluster, 2, &[]);
    let mut other = Ledger::start(&cluster, &[]);
    assert_ne!(other.ask("allocate 1000"), "ok");
    other.run(&["allocate 16", "write", "check"]);
    other.finish().success();
    assert_is_whole(&cluster, ledger);
}

/// Wakes the job, which must not have lost any copy.
fn assert_is_whole(cluster: &Cluster, mut ledger: Ledger) {
    let jobs = cluster.status().jobs;
    assert!(jobs.iter().any(|it| it.pid == ledger.process.pid() && it.lent_bytes >= 192 << 20), "taken: {jobs:?}");
    ledger.process.signal(Signal::CONT);
    ledger.run(&["check"]);
    ledger.finish().success();
}

/// So it is for a whole grace after a lender's restart.
#[test]
fn a_job_loses_nothing_while_one_lender_still_keeps_its_memory() {
    let mut cluster = Cluster::with_options(2, &["--capacity=128MiB", "--job-grace=1s"], true);
    cluster.add_lender_with(&["--capacity=128MiB", "--job-grace=1h"]);
    let ledger = abandoned_job(&cluster, 3, &[]);
    assert_ne!(Ledger::start(&cluster, &[]).ask("allocate 64"), "ok");
    assert_is_whole(&cluster, ledger);
}

/// Four lenders could hold 480 MiB, and grant 468.
#[test]
fn an_abandoned_job_loses_nothing_to_an_allocation_that_the_empty_cluster_would_refuse() {
    let cluster = Cluster::with_options(4, &["--capacity=320MiB", "--job-grace=1s"], true);
    let ledger = abandoned_job(&cluster, 4, &[]);
    assert_ne!(Ledger::start(&cluster, &[]).ask("allocate 470"), "ok");
    assert_is_whole(&cluster, ledger);
}

/// It would fit if the room for the living job's repair were free too.
#[test]
fn an_abandoned_job_loses_nothing_to_a_reservation_that_would_still_wait() {
    let cluster = Cluster::with_options(3, &["--capacity=256MiB", "--job-grace=1s"], true);
    let ledger = abandoned_job(&cluster, 3, &[]);
    let _living = Ledger::filled(&cluster, &[]);
    let waiting = Ledger::start(&cluster, &["--reserve=162MiB"]);
    waiting.process.wait_for_output("no room yet");
    drop(waiting);
    assert_is_whole(&cluster, ledger);
}

#[test]
fn an_abandoned_job_loses_nothing_to_a_job_that_lacks_a_second_host() {
    let mut cluster = Cluster::with_options(0, &[], true);
    for host in ["--host=a", "--host=a", "--host=b", "--host=b"] {
        cluster.add_lender_with(&["--capacity=256MiB", "--job-grace=1s", host]);
    }
    let ledger = abandoned_job(&cluster, 4, &[]);
    let mut other = Ledger::start(&cluster, &["--unreachable-timeout=3s"]);
    other.run(&["allocate 64", "free"]);
    (2..4).for_each(|lender| cluster.pause(lender));
    assert_ne!(other.ask("allocate 100"), "ok");
    (2..4).for_each(|lender| cluster.resume(lender));
    wait_until("the lenders to answer", || cluster.status().lenders.iter().all(|lender| lender.up));
    assert_is_whole(&cluster, ledger);
}

#[test]
fn an_abandoned_job_makes_way_for_a_reservation_and_for_its_owners_quota() {
    for (capacity, quota) in [("--capacity=160MiB", "1GiB"), ("--capacity=320MiB", "150MiB")] {
        let cluster = Cluster::with_options(2, &[capacity, "--job-grace=1s"], true);
        cluster.farside(&["quota", "alice", quota]).success();
        let options = ["--owner=alice", "--reserve=112MiB", "--unreachable-timeout=2s"];
        let mut ledger = abandoned_job(&cluster, 2, &options);
        Ledger::filled(&cluster, &options).finish().success();

        ledger.process.signal(Signal::CONT);
        ledger.begin("check");
        ledger.finish().failure(69, &[]);
    }
}

#[test]
fn a_reservation_that_takes_a_heap_at_its_last_try_starts() {
    let cluster = Cluster::with_options(2, &["--capacity=160MiB", "--job-grace=1s"], true);
    let _abandoned = abandoned_job(&cluster, 2, &[]);
    wait_until("the reservation", || {
        let outcome = Ledger::start(&cluster, &["--reserve=112MiB", "--reserve-timeout=0"]).finish();
        let is_kept = || cluster.status().used_bytes() >= 192 << 20;
        assert!(outcome.status == 0 || is_kept(), "{outcome:?}");
        outcome.status == 0
    });
}

#[test]
fn an_abandoned_job_makes_way_for_a_drain() {
    let cluster = Cluster::with_options(4, &["--capacity=160MiB", "--job-grace=1s"], true);
    let _abandoned = abandoned_job(&cluster, 4, &[]);
    let mut ledger = Ledger::filled(&cluster, &[]);
    assert_eq!(cluster.status().jobs.len(), 2);
    cluster.farside(&["drain", &cluster.status().lenders[0].address.to_string()]).success();
    ledger.run(&["check"]);
    ledger.finish().success();
}

/// The last lender is slow, which leaves time between a command's steps.
fn cluster_with_a_slow_lender(count: usize) -> Cluster {
    let options = ["--capacity=160MiB", "--job-grace=1s", "--latency=50ms"];
    let mut cluster = Cluster::with_options(count - 1, &options[..2], true);
    cluster.add_lender_with(&options);
    cluster
}

fn has_an_abandoned_job(cluster: &Cluster) -> impl Fn() -> bool + use<> {
    let secret = farside_wire::Secret::from_bytes(&std::fs::read(cluster.secret_file()).unwrap());
    let mut roster = cluster.directory().roster().unwrap().into_iter();
    let it = roster.find(|it| it.pid == cluster.process(0).pid()).unwrap().member;
    move || !farside_lender::query(it.id, it.address, &secret, farside_e2e::PATIENCE).unwrap().abandoned.is_empty()
}

/// Stops the `taker` as soon as the abandoned heap has gone, and lets it go on when the `rival` has all the room that it can get.
fn outrun(cluster: &Cluster, rival: &mut Ledger, taker: impl FnOnce() -> Running) -> Running {
    let (is_kept, agents) = (has_an_abandoned_job(cluster), cluster.agents());
    wait_until("the grace to pass", &is_kept);
    let (taker, began) = (taker(), std::time::Instant::now());
    while is_kept() {
        assert!(began.elapsed() < farside_e2e::PATIENCE, "no heap was taken: {}", taker.stderr());
        std::thread::sleep(Duration::from_millis(5));
    }
    let processes = Vec::from_iter(cluster.agents().into_iter().filter(|it| !agents.contains(it)).chain([taker.pid()]));
    processes.iter().for_each(|&pid| signal(pid, Signal::STOP));
    while rival.ask("allocate 8") == "ok" {}
    processes.iter().for_each(|&pid| signal(pid, Signal::CONT));
    taker
}

#[test]
fn no_rival_gets_the_room_for_which_a_reservation_has_taken_a_heap() {
    let cluster = cluster_with_a_slow_lender(2);
    let (_abandoned, mut rival) = (abandoned_job(&cluster, 2, &[]), Ledger::start(&cluster, &[]));
    rival.run(&["check"]);
    let taker = || Ledger::start(&cluster, &["--reserve=112MiB", "--reserve-timeout=30s"]).process;
    Ledger::from(outrun(&cluster, &mut rival, taker)).run(&["allocate 96"]);
}

#[test]
fn no_rival_gets_the_room_for_which_a_drain_has_taken_a_heap() {
    let cluster = cluster_with_a_slow_lender(4);
    let (_abandoned, mut rival) = (abandoned_job(&cluster, 4, &[]), Ledger::filled(&cluster, &[]));
    let address = cluster.status().lenders[0].address.to_string();
    outrun(&cluster, &mut rival, || cluster.farside(&["drain", &address]).start()).finish().success();
}

/// The lender that has most of its heap has at least a quarter of its copies, and so no room for all of the other job's.
#[test]
fn an_abandoned_job_makes_way_for_a_repair() {
    let cluster = Cluster::with_options(4, &["--capacity=142MiB", "--job-grace=1s"], true);
    let _abandoned = abandoned_job(&cluster, 4, &[]);
    let fullest = cluster.status().lenders.iter().max_by_key(|it| it.used_bytes).unwrap().pid;
    let mut ledger = Ledger::filled(&cluster, &[]);
    for lender in (0..4).filter(|&lender| cluster.process(lender).pid() != fullest).take(2) {
        cluster.kill(lender);
        ledger.run(&["write", "check"]);
    }
    ledger.finish().success();
}

/// Two lenders are full of an abandoned job and of a neighbour, and two more are empty. Returns the cluster and those two jobs.
fn lopsided_cluster() -> (Cluster, Ledger, Ledger) {
    let mut cluster = Cluster::with_options(2, &["--capacity=256MiB", "--job-grace=1s"], true);
    let abandoned = abandoned_job(&cluster, 2, &[]);
    let mut neighbour = Ledger::start(&cluster, &[]);
    neighbour.run(&["allocate 148"]);
    (0..2).for_each(|_| _ = cluster.add_lender());
    (cluster, abandoned, neighbour)
}

/// The allocation fits only if the abandoned job goes, and the neighbour moves its copies too.
#[test]
fn an_abandoned_job_makes_way_for_an_allocation_only_once_that_has_a_place() {
    for is_stopped in [true, false] {
        let (cluster, abandoned, mut neighbour) = lopsided_cluster();
        neighbour.process.signal(if is_stopped { Signal::STOP } else { Signal::CONT });
        let answer = Ledger::start(&cluster, &[]).ask("allocate 216");
        neighbour.process.signal(Signal::CONT);
        assert_eq!(answer != "ok", is_stopped);
        neighbour.run(&["check"]);
        if is_stopped {
            assert_is_whole(&cluster, abandoned);
        }
    }
}

#[test]
fn an_abandoned_job_loses_nothing_to_its_owners_quota_if_the_next_job_would_lack_room() {
    let cluster = Cluster::with_options(2, &["--capacity=256MiB", "--job-grace=1s"], true);
    cluster.farside(&["quota", "alice", "200MiB"]).success();
    let ledger = abandoned_job(&cluster, 2, &["--owner=alice", "--reserve=112MiB"]);
    let _living = Ledger::filled(&cluster, &[]);
    let options = ["--owner=alice", "--reserve=160MiB", "--reserve-timeout=3s"];
    Ledger::start(&cluster, &options).finish().failure(75, &["--reserve-timeout"]);
    assert_is_whole(&cluster, ledger);
}

#[test]
fn a_lender_that_must_shrink_keeps_an_abandoned_jobs_copies() {
    let cluster = Cluster::with_options(2, &["--capacity=128MiB", "--job-grace=1s"], true);
    let (ledger, address) = (abandoned_job(&cluster, 2, &[]), cluster.status().lenders[0].address.to_string());
    let outcome = cluster.farside(&["resize", "--patience=7s", &address, "16MiB"]).finish();
    assert_is_whole(&cluster, ledger);
    outcome.failure(1, &["Silent jobs", "cancel --forget"]);
    cluster.farside(&["resize", &address, "16MiB"]).success();
}

/// That is how every job ends in a container whose first process it is. The lenders' grace is an hour here.
#[test]
fn a_job_that_outlives_its_agent_gives_its_memory_back_at_its_exit() {
    for kills_etcd in [false, true] {
        let mut cluster = Cluster::start(3, "192MiB");
        let ledger = Ledger::filled(&cluster, &[ONLY_ONE_AGENT, "--reserve=96MiB"]);
        signal(cluster.agents()[0], Signal::KILL);
        if kills_etcd {
            cluster.etcd.kill();
        }
        ledger.finish().success();
        if kills_etcd {
            cluster.etcd.restart().unwrap();
        }
        wait_until_empty(&cluster);
        wait_until("the job to be unlisted", || cluster.status().jobs.is_empty());
    }
}

#[test]
fn a_suspended_job_keeps_its_reservation_and_its_part_of_the_quota() {
    let cluster = Cluster::with_options(16, &["--capacity=40MiB", "--job-grace=1s"], false);
    cluster.farside(&["quota", "alice", "150MiB"]).success();
    let mut ledger = Ledger::start(&cluster, &["--owner=alice", "--reserve=128MiB"]);
    ledger.run(&["check"]);
    let processes = [ledger.process.pid(), cluster.agents()[0]];
    let next = Ledger::start(&cluster, &["--owner=alice", "--reserve=32MiB"]);
    next.process.wait_for_output("too little of the quota");

    processes.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    std::thread::sleep(WELL_PAST_THE_GRACE);
    let is_next_waiting = cluster.status().jobs.iter().any(|job| job.state == "waiting");
    processes.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    assert!(is_next_waiting);
    let mut hoarder = Ledger::start(&cluster, &[]);
    while hoarder.ask("allocate 4") == "ok" {}
    ledger.run(&["allocate 120", "write"]);
}

#[test]
fn a_job_without_a_lease_is_not_taken_for_cancelled() {
    let cluster = Cluster::start(2, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[ONLY_ONE_AGENT, "--name=quiet"]);
    cluster.farside(&["cancel", "--forget", "quiet"]).finish().failure(1, &["is alive"]);
    signal(cluster.agents()[0], Signal::KILL);
    cluster.farside(&["cancel", "--grace=0", "quiet"]).finish().failure(1, &["not known to have ended"]);
    wait_until_silent(&cluster);
    cluster.farside(&["cancel", "--forget", "quiet"]).finish().failure(1, &["is alive"]);
    ledger.run(&["check"]);

    drop(ledger);
    cluster.farside(&["cancel", "--forget", "quiet"]).success();
    wait_until_empty(&cluster);
}

#[test]
fn a_suspended_job_is_forgotten_only_by_its_id() {
    let cluster = Cluster::start(2, "128MiB");
    let ledger = Ledger::filled(&cluster, &["--name=quiet"]);
    let (agent, id) = (cluster.agents()[0], cluster.status().jobs.remove(0).id);
    [agent, ledger.process.pid()].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    wait_until_silent(&cluster);
    let [by_name, by_id] = ["quiet", &id].map(|job| cluster.farside(&["cancel", "--forget", job]).finish());
    signal(agent, Signal::CONT);
    by_name.failure(1, &["suspended", &id]);
    by_id.success();
    wait_until_empty(&cluster);
}

#[test]
fn a_connected_job_without_an_agent_is_forgotten_only_by_its_id() {
    let cluster = Cluster::start(2, "128MiB");
    let ledger = Ledger::filled(&cluster, &[ONLY_ONE_AGENT, "--name=quiet"]);
    signal(cluster.agents()[0], Signal::KILL);
    ledger.process.signal(Signal::STOP);
    wait_until_silent(&cluster);
    cluster.farside(&["cancel", "--forget", "quiet"]).finish().failure(1, &["suspended"]);
    assert_is_whole(&cluster, ledger);
}

#[test]
fn a_lender_that_has_lost_only_its_lease_is_not_forgotten() {
    let mut cluster = Cluster::start(2, "8MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let lender = cluster.add_lender_with(&["--capacity=8MiB", &through_proxy]);
    proxy.set_cut(true);
    let directory = cluster.directory();
    wait_until("its lease to lapse", || directory.members().is_ok_and(|members| members.len() == 2));
    cluster.farside(&["drain", "--forget", &cluster.address(lender).to_string()]).finish().failure(1, &["is alive"]);
}

#[test]
fn a_job_whose_agent_is_lost_in_the_grace_is_not_forgotten() {
    let cluster = Cluster::start(2, "64MiB");
    let program = "import signal, sys; kept = bytearray(32 << 20)\nsignal.signal(15, lambda *_: print('term', flush=True))\n\
                   print('ready', flush=True); sys.stdin.read()";
    let job = cluster
        .run(&[ONLY_ONE_AGENT, "--name=it", "--local-memory=48MiB"], "/usr/bin/python3")
        .args(["-c", program])
        .start();
    job.wait_for_output("ready");
    let cancel = cluster.farside(&["cancel", "--grace=20s", "it"]).start();
    job.wait_for_output("term");
    cluster.agents().into_iter().for_each(|agent| signal(agent, Signal::KILL));
    let outcome = cancel.finish();
    assert!(outcome.status != 0 || !job.is_running(), "{outcome:?}");
}

#[test]
fn a_silent_job_is_listed_again_after_etcd_has_lost_its_data() {
    let mut cluster = Cluster::start(2, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[ONLY_ONE_AGENT, "--name=quiet"]);
    signal(cluster.agents()[0], Signal::KILL);
    wait_until_silent(&cluster);
    cluster.etcd.kill();
    std::fs::remove_dir_all(cluster.secret_file().with_file_name("etcd")).unwrap();
    cluster.etcd.restart().unwrap();
    wait_until("it to be listed", || matches!(&cluster.status().jobs[..], [job] if job.state == "silent"));
    ledger.run(&["check"]);
    drop(ledger);
    cluster.farside(&["cancel", "--forget", "quiet"]).success();
    wait_until_empty(&cluster);
    assert!(cluster.status().jobs.is_empty());
}

/// The cluster has no room for both heaps.
#[test]
fn an_exec_needs_no_etcd_and_the_job_is_listed_again_afterwards() {
    let mut cluster = Cluster::start(2, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    cluster.etcd.kill();
    ledger.run(&["exec"]);
    wait_until("the old heap's room", || ledger.ask("allocate 96") == "ok");
    ledger.run(&["write", "check"]);
    cluster.etcd.restart().unwrap();
    wait_until("the new heap alone to be listed", || matches!(&cluster.status().jobs[..], [job] if job.far_bytes > 0));
}

#[test]
fn an_exec_keeps_the_lenders_that_answer_although_they_have_lost_their_leases() {
    let mut cluster = Cluster::start(0, "128MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    (0..2).for_each(|_| _ = cluster.add_lender_with(&["--capacity=128MiB", &through_proxy]));
    let mut ledger = Ledger::filled(&cluster, &[]);
    proxy.set_cut(true);
    let directory = cluster.directory();
    wait_until("the leases to lapse", || directory.members().unwrap().is_empty());
    std::thread::sleep(WELL_PAST_THE_GRACE);
    ledger.run(&["exec"]);
    wait_until("the old heap's room", || ledger.ask("allocate 96") == "ok");
    ledger.run(&["write", "check"]);
}

#[test]
fn an_exec_keeps_the_lenders_without_leases_that_are_silent_meanwhile() {
    let mut cluster = Cluster::start(0, "128MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    (0..2).for_each(|_| _ = cluster.add_lender_with(&["--capacity=128MiB", &through_proxy]));
    let mut ledger = Ledger::start(&cluster, &[]);
    ledger.run(&["check"]);
    proxy.set_cut(true);
    let directory = cluster.directory();
    wait_until("the leases to lapse", || directory.members().unwrap().is_empty());
    std::thread::sleep(WELL_PAST_THE_GRACE);
    (0..2).for_each(|lender| cluster.pause(lender));
    ledger.begin("exec");
    std::thread::sleep(Duration::from_secs(3));
    (0..2).for_each(|lender| cluster.resume(lender));
    assert_eq!(ledger.answer(), "ok");
    wait_until("the lenders' room", || ledger.ask("allocate 96") == "ok");
    ledger.run(&["write", "check"]);
}

/// Each lender is drained before it stops, and the new ones listen at other addresses.
#[test]
fn a_job_whose_agent_was_killed_says_so_and_outlives_the_replacement_of_every_lender() {
    replace_every_lender(Signal::KILL);
}

#[test]
fn a_job_whose_agent_is_stopped_outlives_the_replacement_of_every_lender() {
    replace_every_lender(Signal::STOP);
}

fn replace_every_lender(for_the_agent: Signal) {
    let mut cluster = Cluster::start(3, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[ONLY_ONE_AGENT]);
    let agent = cluster.agents()[0];
    signal(agent, for_the_agent);
    for old in 0..3 {
        cluster.add_lender();
        cluster.farside(&["drain", "--patience", "60s", &cluster.address(old).to_string()]).success();
        cluster.kill(old);
    }
    ledger.run(&["check", "write", "check"]);
    if for_the_agent == Signal::STOP {
        signal(agent, Signal::KILL);
    }
    ledger.process.wait_for_output("agent has ended");
}

#[test]
fn a_job_allocates_and_survives_a_lender_while_etcd_is_down() {
    let mut cluster = Cluster::start(3, "192MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    cluster.etcd.kill();
    ledger.run(&["allocate 32", "write"]);
    cluster.kill(0);
    ledger.run(&["check", "write", "check"]);
    ledger.finish().success();

    cluster.etcd.restart().unwrap();
    wait_until_empty(&cluster);
}

#[test]
fn nothing_is_lost_when_etcd_sleeps_through_every_lease() {
    let cluster = impatient_cluster();
    let mut ledger = Ledger::filled(&cluster, &[]);
    signal(cluster.etcd.pid(), Signal::STOP);
    std::thread::sleep(WELL_PAST_THE_GRACE);
    ledger.run(&["check"]);
    signal(cluster.etcd.pid(), Signal::CONT);
    for _ in 0..20 {
        ledger.run(&["allocate 8", "free"]);
        std::thread::sleep(Duration::from_millis(100));
    }
    ledger.run(&["write", "check"]);
    wait_until("the job to register again", || matches!(&cluster.status().jobs[..], [job] if job.state == "running"));
}

#[test]
fn a_job_that_dies_while_it_is_cut_off_and_etcd_is_down_gives_its_memory_back_afterwards() {
    let mut cluster = Cluster::proxied(2, "128MiB");
    let (first, mut second) = (Ledger::filled(&cluster, &[]), Ledger::start(&cluster, &[]));
    second.run(&["check"]);
    cluster.etcd.kill();
    (0..2).for_each(|lender| cluster.partition(lender));
    drop(first);
    std::thread::sleep(WELL_PAST_THE_GRACE);
    (0..2).for_each(|lender| cluster.proxy(lender).hang_up());
    (0..2).for_each(|lender| cluster.heal(lender));
    wait_until("the dead job's room", || second.ask("allocate 96") == "ok");
}

#[test]
fn an_agent_does_not_outlive_its_cluster() {
    let mut cluster = Cluster::start(2, "128MiB");
    let ledger = Ledger::filled(&cluster, &[]);
    cluster.etcd.kill();
    cluster.kill(0);
    cluster.kill(1);
    drop(ledger);
    wait_until("the agent to end", || cluster.agents().is_empty());
}
