//! What does not depend on a job's agent, nor on who can reach etcd just then.

use std::time::{Duration, Instant};

use farside_e2e::{Cluster, Ledger, ONLY_ONE_AGENT, Run, Signal, signal, wait_until};

/// Each of the first three makes way for one at another address.
fn replace_every_lender(cluster: &mut Cluster) {
    for old in 0..3 {
        cluster.add_lender();
        assert_eq!(cluster.stop(old), 0);
        cluster.wait_for_repair();
    }
}

fn wake_without_an_agent(without_etcd: bool) {
    let mut cluster = Cluster::start(3, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[ONLY_ONE_AGENT, "--unreachable-timeout=5s"]);
    signal(cluster.agents()[0], Signal::KILL);
    ledger.process.signal(Signal::STOP);
    std::thread::sleep(Duration::from_secs(2));
    replace_every_lender(&mut cluster);
    if without_etcd {
        cluster.etcd.kill();
    }
    ledger.process.signal(Signal::CONT);
    ledger.begin("check");
    if without_etcd {
        ledger.process.wait_for_output("waits for etcd");
        std::thread::sleep(Duration::from_secs(3));
        cluster.etcd.restart().unwrap();
    }
    assert_eq!(ledger.answer(), "ok");
    ledger.run(&["allocate 8", "write", "check"]);
    ledger.finish().success();
}

#[test]
fn a_job_without_its_agent_finds_a_heap_that_has_moved_to_new_addresses() {
    wake_without_an_agent(false);
}

#[test]
fn a_resumed_job_outwaits_an_outage_of_etcd() {
    wake_without_an_agent(true);
}

#[test]
fn lenders_that_are_cut_off_from_etcd_repair_a_suspended_job_onto_new_ones() {
    let mut cluster = Cluster::start(0, "128MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    (0..2).for_each(|_| _ = cluster.add_lender_with(&["--capacity=128MiB", &through_proxy]));
    let mut ledger = Ledger::filled(&cluster, &[]);
    ledger.process.signal(Signal::STOP);
    proxy.set_cut(true);
    (0..2).for_each(|_| _ = cluster.add_lender());
    cluster.kill(0);
    assert_eq!(cluster.stop(1), 0);
    ledger.process.signal(Signal::CONT);
    ledger.run(&["check", "write", "check"]);
    ledger.finish().success();
}

#[test]
fn an_ended_steps_heap_comes_back_although_the_agent_is_dead_or_stopped() {
    const STEP: &str = "import os; kept = bytes(80 << 20); print('ready', flush=True); input(); os._exit(0)";
    const SCRIPT: &str =
        "import subprocess, sys; subprocess.run([sys.executable, '-c', sys.argv[1]]); input(); bytes(80 << 20)";
    for for_the_agent in [Signal::KILL, Signal::STOP] {
        let cluster = Cluster::start(2, "128MiB");
        let mut job = cluster
            .run(&[ONLY_ONE_AGENT, "--local-memory=128MiB"], "/usr/bin/python3")
            .args(["-c", SCRIPT, STEP])
            .start();
        job.wait_for_output("ready");
        let agent = cluster.agents()[0];
        signal(agent, for_the_agent);
        job.send_line("");
        wait_until("the step's memory to come back", || cluster.status().used_bytes() < 80 << 20);
        if for_the_agent == Signal::STOP {
            signal(agent, Signal::CONT);
        }
        job.send_line("");
        job.finish().success();
    }
}

/// The cluster has room for only one of the two heaps.
#[test]
fn the_script_gets_that_room_and_only_its_end_continues_a_stopped_agent() {
    const STEP: &str = "import os; kept = b'x' * (250 << 20); print('ready', flush=True); input(); os._exit(0)";
    const SCRIPT: &str = "import subprocess, sys, time; subprocess.run([sys.executable, '-c', sys.argv[1]], check=True)
time.sleep(10); print('asking', flush=True); input()
print('granted', len(b'x' * (250 << 20)) >> 20, flush=True); input()";
    for for_the_agent in [Signal::KILL, Signal::STOP] {
        let cluster = Cluster::start(4, "256MiB");
        let mut job = cluster.run(&["--local-memory=128MiB"], "/usr/bin/python3").args(["-c", SCRIPT, STEP]).start();
        job.wait_for_output("ready");
        let agent = cluster.agents()[0];
        signal(agent, for_the_agent);
        job.send_line("");
        job.wait_for_output("asking");
        let asked_at = Instant::now();
        assert!(cluster.status().used_bytes() < 48 << 20, "the step's memory is not back after 10 s");
        job.send_line("");
        job.wait_for_output("granted 250");
        let state = std::fs::read_to_string(format!("/proc/{agent}/stat")).unwrap_or_default();
        assert_eq!(state.contains(") T "), for_the_agent == Signal::STOP);
        job.send_line("");
        job.finish().success();
        assert!(asked_at.elapsed() < Duration::from_secs(30), "it took {:?}", asked_at.elapsed());
        wait_until("the agent's end", || cluster.agents().is_empty());
        assert_eq!(farside_e2e::wait_for("the history", || cluster.directory().history().ok()?.pop()).status, Some(0));
    }
}
