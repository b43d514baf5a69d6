//! A job that has been replaced, cancelled or forgotten does not run on, and one that lives stays listed.

use std::net::{SocketAddr, TcpStream};

use farside_e2e::{Cluster, Run, Running, Signal, listening, signal, wait_until};

const NIGHTLY: [&str; 3] = ["--local-memory=48MiB", "--name=nightly", "--replaces=nightly"];

/// It has no far memory.
fn script(cluster: &Cluster, options: &[&str]) -> Running {
    let job = cluster.run(options, "sh").args(["-c", "echo ready; read _; echo published"]).start();
    job.wait_for_output("ready");
    job
}

/// Stops the only job and its agent, until its lease has lapsed. The result continues them.
fn suspend(cluster: &Cluster, job: &Running) -> impl FnOnce() + use<> {
    let (processes, directory) = ([job.pid(), cluster.agents()[0]], cluster.directory());
    processes.into_iter().for_each(|pid| signal(pid, Signal::STOP));
    wait_until("its lease to lapse", || directory.jobs().is_ok_and(|jobs| jobs.leased.is_empty()));
    move || processes.into_iter().for_each(|pid| signal(pid, Signal::CONT))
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
    let rerun = script(&cluster, &NIGHTLY);
    resume();
    assert_eq!((before, after), (1, 1));
    assert_ends(old, "has cancelled this job");
    rerun.finish().success();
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
    std::thread::sleep(std::time::Duration::from_secs(2));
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
