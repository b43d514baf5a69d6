//! One lender, or a job's machine, is cut off from etcd and from nothing else.

use farside_e2e::{Cluster, Ledger, Program, Proxy, Run, Signal, wait_until};

/// The last lender reaches etcd through the proxy.
fn cluster_of(lenders: usize) -> (Cluster, Proxy) {
    let mut cluster = Cluster::start(lenders - 1, "192MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    cluster.add_lender_with(&["--capacity=192MiB", &through_proxy]);
    (cluster, proxy)
}

fn cut_until_it_is_no_member(cluster: &Cluster, proxy: &Proxy) {
    let directory = cluster.directory();
    let before = directory.members().unwrap();
    let mut members = directory.watch_members(before.clone());
    proxy.set_cut(true);
    while members.next_change().len() == before.len() {}
    // Lenders look five times a second.
    std::thread::sleep(std::time::Duration::from_secs(1));
}

#[test]
fn a_suspended_job_is_repaired_onto_a_lender_without_etcd() {
    let (cluster, proxy) = cluster_of(3);
    let mut ledger = Ledger::filled(&cluster, &[]);
    ledger.process.signal(Signal::STOP);
    cut_until_it_is_no_member(&cluster, &proxy);
    cluster.kill(0);
    cluster.wait_for_repair();
    cluster.kill(1);
    ledger.process.signal(Signal::CONT);
    ledger.run(&["check"]);
}

#[test]
fn a_job_and_an_orphan_hear_of_new_lenders_although_neither_they_nor_their_lenders_reach_etcd() {
    let mut cluster = Cluster::start(0, "256MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let old = [(); 2].map(|()| cluster.add_lender_with(&["--capacity=256MiB", &through_proxy]));
    let mut ledger = Ledger::start(&cluster, &[&through_proxy]);
    ledger.run(&["allocate 16", "write"]);
    let mut orphan = cluster.run(&["--local-memory=64MiB", &through_proxy], Program::compile("orphans.c", &[]).far);
    let mut orphan = orphan.arg("exits").start();
    wait_until("the orphan's first check", || orphan.stdout() == "0 wrong\n");
    proxy.set_cut(true);
    for lender in old {
        cluster.add_lender();
        cluster.farside(&["drain", &cluster.address(lender).to_string()]).success();
    }
    orphan.send_line("check");
    ledger.run(&["write", "check"]);
    wait_until("its second", || orphan.stdout() == "0 wrong\n0 wrong\n");
}

#[test]
fn a_lender_without_etcd_frees_an_ended_job_and_is_drained_and_resized() {
    let (cluster, proxy) = cluster_of(4);
    let (mut staying, mut ending) = (Ledger::filled(&cluster, &[]), Ledger::start(&cluster, &["--reserve=48MiB"]));
    let used_bytes = cluster.status().lenders[3].used_bytes;
    ending.run(&["allocate 32", "write"]);
    let lender = cluster.status().lenders.remove(3);
    assert!((1..lender.used_bytes + lender.held_bytes).contains(&used_bytes));
    cut_until_it_is_no_member(&cluster, &proxy);
    ending.process.signal(Signal::KILL);
    wait_until("its memory and its reservation to come back", || {
        let status = cluster.status();
        matches!(&status.jobs[..], [job] if status.used_bytes() == 2 * job.far_bytes)
            && status.lenders[3].held_bytes == 0
    });
    let address = cluster.address(3).to_string();
    cluster.farside(&["drain", &address]).success();
    cluster.farside(&["drain", "--cancel", &address]).success();
    cluster.farside(&["resize", &address, "16MiB"]).success();
    [0, 3].into_iter().for_each(|lender| cluster.kill(lender));
    staying.run(&["check"]);
}

#[test]
fn a_steps_heap_leaves_a_lender_that_its_agent_has_never_heard_of() {
    const STEP: &str = "import os; kept = b'x' * (80 << 20); print('ready', flush=True); input(); os._exit(0)";
    let mut cluster = Cluster::start(2, "192MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let mut script = cluster.run(&["--local-memory=128MiB", &through_proxy], "sh");
    let mut job = script.args(["-c", r#"/usr/bin/python3 -c "$0"; read line"#, STEP]).start();
    job.wait_for_output("ready");
    proxy.set_cut(true);
    cluster.add_lender();
    assert_eq!(cluster.stop(0), 0);
    job.send_line("");
    wait_until("the step's memory to come back", || cluster.status().used_bytes() < 16 << 20);
    proxy.set_cut(false);
}
