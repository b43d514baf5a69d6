//! Jobs' names and figures, ending a job, reservations and their queue, and quotas.

use std::time::{Duration, Instant};

use farside_e2e::{
    Cluster, Ledger, ONLY_ONE_AGENT, Program, Run, Running, Signal, command, root, scratch, signal, skip, tools,
    wait_until,
};

fn states(cluster: &Cluster) -> String {
    let jobs: Vec<_> = cluster.status().jobs.iter().map(|job| format!("{} {}", job.name, job.state)).collect();
    jobs.join(", ")
}

/// Starts a job, and returns once it has said why it waits.
fn queued(cluster: &Cluster, options: &[&str], reason: &str) -> Ledger {
    let ledger = Ledger::start(cluster, options);
    ledger.process.wait_for_output(reason);
    ledger
}

/// Starts a job without a reservation, which takes all that it can get.
fn hoarder(cluster: &Cluster) -> Ledger {
    let mut ledger = Ledger::start(cluster, &["--name=hoarder"]);
    while ledger.ask("allocate 8") == "ok" {}
    ledger
}

#[test]
fn status_shows_what_a_job_does_and_an_operator_can_end_it() {
    let cluster = Cluster::start(3, "256MiB");
    let mut ledger = Ledger::filled(&cluster, &["--name=nightly", "--owner=alice"]);
    ledger.begin("churn");
    wait_until("the job's figures", || {
        let job = &cluster.status().jobs[0];
        assert!(job.name == "nightly" && job.owner == "alice" && job.far_bytes >= 96 << 20, "{job:?}");
        job.age_seconds > 0 && job.bytes_per_second > Some(0.0) && job.stalled_share > Some(0.0)
    });
    let text = cluster.farside(&["status"]).success();
    assert!(["nightly", "alice", "MB/s", "%"].iter().all(|word| text.contains(word)), "{text}");

    let mut twin = Ledger::start(&cluster, &["--name=nightly"]);
    twin.run(&["check"]);
    cluster.farside(&["cancel", "nightly"]).finish().failure(1, &["several jobs"]);
    cluster.farside(&["cancel", "daily"]).finish().failure(1, &["no job"]);
    twin.process.signal(Signal::STOP);
    cluster.farside(&["cancel", &cluster.status().jobs[1].id]).success();
    assert_eq!(twin.process.finish().status, 143);
    cluster.farside(&["cancel", "nightly"]).success();
    assert_eq!(ledger.process.finish().status, 143);
    wait_until("the memory to come back", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_job_that_ignores_the_order_is_told_why_and_killed() {
    let cluster = Cluster::start(2, "64MiB");
    let mut shell = cluster.run(&["--local-memory=48MiB", "--name=deaf"], "sh");
    let job = shell.args(["-c", "trap '' TERM; echo ready; read line"]).start();
    job.wait_for_output("ready");
    let patient = cluster.farside(&["cancel", "--grace=1h", "deaf"]).start();
    job.wait_for_output("has cancelled this job");
    cluster.farside(&["cancel", "--grace=0", "deaf"]).success();
    assert_eq!(job.finish().status, 137);
    patient.finish().success();
}

#[test]
fn reserved_memory_is_there_after_an_exec_a_hoarder_and_the_end_of_etcd() {
    let mut cluster = Cluster::start(5, "128MiB");
    let mut wrapper = cluster.run(&["--local-memory=48MiB", "--reserve=128MiB"], "env");
    let mut job = wrapper.arg(Program::compile("cluster/ledger.c", &[]).far).start();
    job.send_line("check");
    job.wait_for_output("#1 ok");
    let mut hoarder = hoarder(&cluster);
    cluster.etcd.kill();
    for _ in 0..2 {
        job.send_line("allocate 96\nallocate 24\nwrite\nfree\nfree");
    }
    job.send_line("allocate 120\nwrite");
    job.wait_for_output("#13 ");
    assert_eq!(hoarder.ask("allocate 32"), "refused");
    cluster.kill(0);
    job.send_line("check\nwrite\ncheck");
    let answers = job.finish().success();
    assert!(answers.lines().all(|line| line.ends_with(" ok")), "{answers}");
}

#[test]
fn a_reservation_on_two_lenders_outlasts_an_exec_after_a_small_third_has_joined() {
    let mut cluster = Cluster::start(2, "192MiB");
    let mut job = Ledger::start(&cluster, &["--reserve=128MiB"]);
    job.run(&["check"]);
    cluster.add_lender_on("third", "32MiB");
    job.run(&["exec", "allocate 120", "write", "check"]);
    job.finish().success();
}

#[test]
fn a_reservation_that_is_spread_thinly_still_holds_one_large_block() {
    let cluster = Cluster::start(24, "40MiB");
    let mut ledger = Ledger::start(&cluster, &["--reserve=200MiB"]);
    ledger.run(&["check"]);
    let mut hoarder = Ledger::start(&cluster, &[]);
    while hoarder.ask("allocate 2") == "ok" {}
    ledger.run(&["allocate 196"]);
}

#[test]
fn jobs_wait_in_order_through_an_outage_and_one_that_dies_leaves_the_queue() {
    let mut cluster = Cluster::start(4, "128MiB");
    let hoarder = hoarder(&cluster);
    let doomed = queued(&cluster, &["--name=doomed", "--reserve=128MiB"], "no room yet");
    let mut large = queued(&cluster, &["--name=large", "--reserve=128MiB"], "number 2");
    let mut second = queued(&cluster, &["--name=second", "--reserve=128MiB"], "number 3");
    let _small = queued(&cluster, &["--name=small", "--reserve=8MiB"], "number 4");
    doomed.process.signal(Signal::KILL);
    large.process.wait_for_output("no room yet");

    cluster.etcd.kill();
    large.process.wait_for_output("etcd does not answer");
    cluster.etcd.restart().unwrap();
    hoarder.finish().success();
    large.run(&["allocate 96", "write"]);
    second.process.wait_for_output("no room yet");
    assert_eq!(states(&cluster), "large running, second waiting, small waiting");
    cluster.farside(&["cancel", "small"]).success();
    large.finish().success();
    second.run(&["allocate 96", "write", "check"]);
    second.finish().success();
    wait_until("the holds to end", || cluster.status().lenders.iter().all(|lender| lender.held_bytes == 0));
    Ledger::start(&cluster, &["--reserve=192MiB"]).process.finish().failure(78, &["even the empty cluster"]);
}

#[test]
fn a_quota_bounds_its_owner_and_holds_up_nobody_else() {
    let cluster = Cluster::start(3, "256MiB");
    assert!(cluster.farside(&["quota", "alice", "100MiB"]).success().contains("100.0 MiB"));
    Ledger::start(&cluster, &["--owner=alice"]).process.finish().failure(78, &["Add --reserve"]);
    Ledger::start(&cluster, &["--owner=alice", "--reserve=101MiB"]).process.finish().failure(78, &["quota of 100"]);

    let mut first = Ledger::start(&cluster, &["--owner=alice", "--reserve=64MiB"]);
    first.run(&["allocate 56"]);
    assert_eq!(first.ask("allocate 16"), "refused");
    let mut second = queued(&cluster, &["--owner=alice", "--reserve=64MiB"], "quota");
    Ledger::start(&cluster, &["--owner=bob", "--reserve=64MiB"]).run(&["allocate 96"]);
    assert!(first.finish().stderr.contains("--reserve"));
    second.run(&["allocate 56"]);
    cluster.farside(&["quota", "alice", "--remove"]).success();
    Ledger::start(&cluster, &["--owner=alice"]).run(&["allocate 16"]);
}

const CONTAINER: [&str; 4] = ["--pid", "--fork", "--kill-child", "--mount-proc"];

/// Stops a job with its agent, and replaces it while another waits in the queue. `end` gets the old job, its agent and the rerun.
fn replace_a_silent_job(end: impl FnOnce(&Running, u32, &Running)) {
    let cluster = Cluster::start(2, "160MiB");
    let options = ["--name=nightly", "--replaces=nightly", "--reserve=100MiB", ONLY_ONE_AGENT];
    let old = Ledger::filled(&cluster, &options);
    let (agent, id) = (cluster.agents()[0], cluster.status().jobs.remove(0).id);
    [agent, old.process.pid()].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    let _later = queued(&cluster, &["--name=later", "--reserve=100MiB"], "Silent jobs hold some of the room: nightly");
    let mut stranger = Ledger::start(&cluster, &["--owner=stranger", "--replaces=nightly"]);
    assert_ne!(stranger.ask("allocate 96"), "ok");
    stranger.process.wait_for_output(&id);
    stranger.finish().success();

    let mut rerun = queued(&cluster, &options, "suspended");
    end(&old.process, agent, &rerun.process);
    rerun.run(&["allocate 96", "write"]);
    assert!(!old.process.is_running());
    wait_until("the others to leave", || states(&cluster) == "nightly running, later waiting");
    rerun.begin("churn");
    rerun.run(&["check", "write", "check"]);
    rerun.finish().success();
}

#[test]
fn a_rerun_takes_the_memory_and_the_place_of_a_silent_job_which_ends_when_it_wakes() {
    replace_a_silent_job(|old, agent, _| {
        [old.pid(), agent].into_iter().for_each(|pid| signal(pid, Signal::CONT));
        old.wait_for_output("replace");
    });
}

#[test]
fn a_rerun_takes_the_memory_and_the_place_of_a_silent_job_which_dies_with_its_agent() {
    replace_a_silent_job(|old, agent, rerun| {
        [agent, old.pid()].into_iter().for_each(|pid| signal(pid, Signal::KILL));
        rerun.wait_for_output("is presumed dead");
    });
}

#[test]
fn a_job_that_is_replaced_while_it_is_stopped_leaves_the_reason() {
    let cluster = Cluster::start(2, "160MiB");
    let options = ["--name=nightly", "--replaces=nightly"];
    let old = Ledger::filled(&cluster, &options);
    old.process.signal(Signal::STOP);
    Ledger::filled(&cluster, &options).finish().success();
    assert!(old.finish().stderr.contains("--replaces"));
}

#[test]
fn a_rerun_finds_its_job_from_a_machine_that_has_no_name_for_the_account() {
    if command("unshare").args(["--mount", "true"]).finish().status != 0 {
        return skip("this machine forbids `unshare --mount`");
    }
    let cluster = Cluster::start(2, "64MiB");
    let mut old = cluster.run(&["--local-memory=48MiB", "--name=nightly"], "sh");
    let old = old.args(["-c", "echo ready; exec cat"]).env("USER", "pipeline").start();
    old.wait_for_output("ready");
    let rerun = "mount --bind /dev/null /etc/passwd && exec farside run --local-memory=48MiB --replaces=nightly true";
    cluster.command("unshare").args(["--mount", "sh", "-c", rerun]).env("USER", "pipeline").success();
    old.wait_for_output("has cancelled this job");
}

#[test]
fn a_rerun_never_ends_another_users_job() {
    if command("unshare").args(["--map-user=1", "true"]).finish().status != 0 {
        return skip("this machine forbids `unshare --user`");
    }
    let cluster = Cluster::start(2, "64MiB");
    let start = |uid: u32, user: &str, replaces: &str| {
        let mut job = cluster.command("unshare");
        job.args([
            &format!("--map-user={uid}"),
            "farside",
            "run",
            "--local-memory=48MiB",
            "--name=nightly",
            "--replaces",
            replaces,
        ]);
        let job = job.args(["sh", "-c", "echo ready; exec cat"]).env("USER", user).env_remove("LOGNAME").start();
        job.wait_for_output("ready");
        job
    };
    for user in ["", "root", "pipeline"] {
        let first = start(1, user, "nightly");
        let id = cluster.status().jobs.remove(0).id;
        for job in [start(2, user, "nightly"), start(3, user, &id), first] {
            job.finish().success();
        }
        wait_until("all to leave", || cluster.status().jobs.is_empty());
    }
    assert_ne!(cluster.run(&["--local-memory=48MiB", "--owner="], "true").finish().status, 0);
}

#[test]
fn a_rerun_ends_a_job_that_was_suspended_in_the_queue_for_longer_than_its_lease() {
    let cluster = Cluster::start(2, "160MiB");
    let _first = Ledger::filled(&cluster, &["--name=first", "--reserve=100MiB"]);
    let (options, others) = (["--name=nightly", "--replaces=nightly", "--reserve=100MiB"], cluster.agents());
    let old = queued(&cluster, &options, "no room yet");
    let agent = cluster.agents().into_iter().find(|agent| !others.contains(agent)).unwrap();
    signal(agent, Signal::STOP);
    wait_until("its lease to lapse", || states(&cluster) == "first running");
    let _rerun = queued(&cluster, &options, "no room yet");
    signal(agent, Signal::CONT);
    old.process.wait_for_output("has cancelled this job");
    wait_until("it to leave", || !old.process.is_running() && states(&cluster) == "first running, nightly waiting");
}

fn has_containers() -> bool {
    let has_them = command("unshare").args(CONTAINER).arg("true").finish().status == 0;
    if !has_them {
        skip("this machine forbids `unshare --pid`");
    }
    has_them
}

/// Runs a script as the first process of a container.
fn contained(cluster: &Cluster, script: &str) -> Running {
    cluster.command("unshare").args(CONTAINER).args(["sh", "-c", script]).start()
}

/// The agent is stopped, or it might win its race against the end of the container.
#[test]
fn a_program_that_crashes_in_a_container_frees_its_memory_at_once() {
    if !has_containers() {
        return;
    }
    let (wild, abort) = ("ctypes.string_at(8)", "os.abort()");
    for (start, crash) in [("exec", wild), ("exec", abort), ("", wild), ("", abort)] {
        let cluster = Cluster::start(2, "160MiB");
        let program = format!("import ctypes, os; kept = bytearray(64 << 20); input(\"ready\"); {crash}");
        let job = format!("farside run --local-memory=48MiB -- /usr/bin/python3 -c '{program}'");
        let mut container = contained(&cluster, &format!("ulimit -c 0; {start} {job}; exit $?"));
        container.wait_for_output("ready");
        assert!(cluster.status().lenders.iter().all(|lender| lender.used_bytes > 0));
        signal(cluster.agents()[0], Signal::STOP);
        container.send_line("");
        assert_ne!(container.finish().status, 0);
        wait_until("its memory to be free", || cluster.status().lenders.iter().all(|lender| lender.used_bytes == 0));
    }
}

/// Both have the same host and pid, and most likely start in the same second.
#[test]
fn cancelling_a_job_spares_its_twin_in_another_container() {
    if !has_containers() {
        return;
    }
    let cluster = Cluster::start(2, "64MiB");
    let script = |name| format!("farside run --local-memory=48MiB --name={name} -- env cat; echo status $?; read _");
    let [mut alice, mut bob] = ["alice", "bob"].map(|name| contained(&cluster, &script(name)));
    for job in [&mut alice, &mut bob] {
        job.send_line("ready");
        job.wait_for_output("ready");
    }
    cluster.farside(&["cancel", "alice"]).success();
    alice.wait_for_output("status 143");
    assert!(cluster.status().jobs.iter().any(|job| job.name == "bob"));
    assert_eq!(bob.finish().stdout, "ready\nstatus 0\n");
}

#[test]
fn the_first_process_of_a_container_is_cancelled_while_it_waits_or_runs() {
    if !has_containers() {
        return;
    }
    let cluster = Cluster::start(2, "128MiB");
    let script = |name| format!("exec farside run --local-memory=48MiB --reserve=64MiB --name={name} -- cat");
    let mut running = contained(&cluster, &script("running"));
    running.send_line("ready");
    running.wait_for_output("ready");
    let waiting = contained(&cluster, &script("waiting"));
    waiting.wait_for_output("no room yet");
    cluster.farside(&["cancel", "waiting"]).success();
    waiting.finish().failure(78, &["has cancelled this job"]);
    cluster.farside(&["cancel", "--grace=1s", "running"]).success();
    wait_until("the job's end", || !running.is_running());
    assert_eq!(running.finish().status, 137);
}

#[test]
fn a_containers_first_process_is_cancelled_by_its_outer_jobs_name_if_it_has_become_another() {
    if !has_containers() {
        return;
    }
    let (cluster, run) = (Cluster::start(2, "64MiB"), "farside run --local-memory=48MiB --name");
    let job = contained(&cluster, &format!("exec {run} outer -- {run} inner -- sh -c 'echo ready; exec cat'"));
    job.wait_for_output("ready");
    cluster.farside(&["cancel", "--grace=1s", "outer"]).success();
    assert_eq!(job.finish().status, 137);
}

#[test]
fn a_cancelled_job_is_gone_although_its_agent_dies_with_the_container() {
    if !has_containers() {
        return;
    }
    let cluster = Cluster::start(2, "128MiB");
    let job = r#"sh -c 'trap "echo term" TERM; echo ready; read _; read _'"#;
    let container =
        contained(&cluster, &format!("farside run --local-memory=48MiB --reserve=8MiB --name=it {job}; true"));
    container.wait_for_output("ready");
    let cancel = cluster.farside(&["cancel", "--grace=3s", "it"]).start();
    wait_until("the signal", || container.stdout().contains("term") || !container.is_running());
    drop(container);
    cancel.finish().success();
    wait_until("its holds to end", || cluster.status().lenders.iter().all(|lender| lender.held_bytes == 0));
}

#[test]
fn the_queue_keeps_its_order_when_everyone_has_to_register_again() {
    let mut cluster = Cluster::start(2, "128MiB");
    let mut first = Ledger::start(&cluster, &["--name=0", "--reserve=64MiB"]);
    first.run(&["check"]);
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let _slow = queued(&cluster, &["--name=1", "--reserve=64MiB", &through_proxy], "no room yet");
    let _quick = queued(&cluster, &["--name=2", "--reserve=64MiB"], "number 2");
    proxy.set_cut(true);
    cluster.wipe_etcd();
    let directory = cluster.directory();
    wait_until("the lenders", || directory.members().unwrap().len() == 2);
    wait_until("the other jobs", || directory.jobs().unwrap().leased.len() == 2);
    proxy.set_cut(false);
    wait_until("the slow job", || directory.jobs().unwrap().leased.len() == 3);
    let _newcomer = queued(&cluster, &["--name=3", "--reserve=64MiB"], "waiting");
    assert_eq!(states(&cluster), "0 running, 1 waiting, 2 waiting, 3 waiting");
}

#[test]
fn a_reservation_that_comes_just_as_etcd_returns_gives_the_queue_time_to_register_again() {
    let mut cluster = Cluster::start(2, "128MiB");
    let directory = cluster.directory();
    let before = Instant::now();
    cluster.wipe_etcd();
    wait_until("the lenders", || directory.members().is_ok_and(|members| members.len() == 2));
    Ledger::start(&cluster, &["--reserve=2MiB"]).run(&["check"]);
    assert!(before.elapsed() >= Duration::from_secs(3), "it started after {:?}", before.elapsed());
}

#[test]
fn a_reservation_outlasts_execs_while_its_lenders_are_out_of_reach() {
    let cluster = Cluster::proxied(3, "192MiB");
    let mut job = Ledger::start(&cluster, &["--reserve=96MiB"]);
    job.run(&["check"]);
    let mut hoarder = hoarder(&cluster);
    (0..3).for_each(|lender| cluster.partition(lender));
    job.run(&["exec", "exec"]);
    assert_eq!(cluster.status().jobs.len(), 2);
    (0..3).for_each(|lender| cluster.proxy(lender).hang_up());
    (0..3).for_each(|lender| cluster.heal(lender));
    let listed = || cluster.directory().jobs().map(|jobs| jobs.leased.len() + jobs.lapsed.len()).unwrap();
    wait_until("the ends of the first two heaps to be reported", || listed() == 2);
    while hoarder.ask("allocate 8") == "ok" {}
    job.run(&["allocate 88", "write", "check"]);
}

#[test]
fn a_handover_does_not_wait_for_etcd_to_hear_of_an_earlier_exec() {
    let mut cluster = Cluster::proxied(3, "192MiB");
    let mut job = Ledger::start(&cluster, &["--reserve=96MiB"]);
    job.run(&["check"]);
    let _hoarder = hoarder(&cluster);
    cluster.etcd.kill();
    job.run(&["exec"]);
    (0..3).for_each(|lender| cluster.partition(lender));
    job.run(&["exec"]);
    (0..3).for_each(|lender| cluster.proxy(lender).hang_up());
    (0..3).for_each(|lender| cluster.heal(lender));
    wait_until("the reserved room", || job.ask("allocate 88") == "ok");
}

#[test]
fn a_handover_that_cannot_end_does_not_outlive_its_job() {
    let cluster = Cluster::proxied(3, "128MiB");
    let mut job = Ledger::start(&cluster, &["--reserve=16MiB", "--unreachable-timeout=1h"]);
    job.run(&["check"]);
    cluster.partition(0);
    job.run(&["exec"]);
    drop(job);
    let listed = || cluster.directory().jobs().map(|jobs| jobs.leased.len() + jobs.lapsed.len()).unwrap();
    wait_until("the ends of both heaps to be reported", || listed() == 0);
}

#[test]
fn a_reservation_that_is_too_large_for_a_drained_third_lender_lets_others_pass() {
    let cluster = Cluster::start(3, "256MiB");
    let address = cluster.address(2).to_string();
    cluster.farside(&["resize", &address, "32MiB"]).success();
    cluster.farside(&["drain", &address]).success();
    let _large = queued(&cluster, &["--reserve=128MiB", "--unreachable-timeout=2s"], "later jobs may pass it");
    Ledger::start(&cluster, &["--reserve=2MiB"]).run(&["check"]);
}

/// Two lenders need no room for repair, but the third will be back.
#[test]
fn a_reservation_is_not_granted_because_the_smallest_of_three_lenders_is_away() {
    for is_drained in [false, true] {
        let mut cluster = Cluster::proxied(2, "256MiB");
        let small = cluster.add_lender_with(&["--capacity=128MiB"]);
        let mut first = Ledger::start(&cluster, &[]);
        first.run(&["allocate 64"]);
        if is_drained {
            cluster.farside(&["drain", &cluster.address(small).to_string()]).success();
            queued(&cluster, &["--reserve=64MiB"], "no room yet");
        } else {
            let waiter = queued(&cluster, &["--reserve=64MiB", "--unreachable-timeout=5s"], "no room yet");
            cluster.partition(small);
            waiter.process.wait_for_output("later jobs may pass it");
        }
    }
}

#[test]
fn a_drain_is_not_accepted_because_the_smallest_lender_is_away() {
    let mut cluster = Cluster::proxied(3, "256MiB");
    let small = cluster.add_lender_with(&["--capacity=32MiB"]);
    let mut job = Ledger::start(&cluster, &[]);
    job.run(&["allocate 64"]);
    cluster.partition(small);
    cluster.farside(&["drain", &cluster.address(0).to_string()]).finish().failure(1, &["Add a lender first"]);
}

#[test]
fn a_reservation_does_not_take_the_room_that_a_stopped_job_needs_for_its_copies() {
    let cluster = Cluster::start(4, "256MiB");
    let mut first = Ledger::start(&cluster, &[]);
    first.run(&["allocate 32"; 8]);
    first.process.signal(Signal::STOP);
    cluster.kill(0);
    // Three lenders can repair no more than the job has.
    queued(&cluster, &["--reserve=4MiB"], "no room yet");
}

#[test]
fn a_waiting_job_is_refused_once_the_cluster_has_another_secret() {
    let mut cluster = Cluster::start(2, "64MiB");
    let mut first = Ledger::start(&cluster, &["--reserve=32MiB"]);
    first.run(&["check"]);
    let waiter = queued(&cluster, &["--reserve=32MiB", "--unreachable-timeout=2s"], "no room yet");
    std::fs::write(cluster.secret_file(), "a new secret, as long as the old one was").unwrap();
    (0..2).for_each(|lender| cluster.kill(lender));
    (0..2).for_each(|lender| cluster.restart(lender));
    waiter.finish().failure(78, &["has another secret"]);
}

#[test]
fn a_reservation_that_needs_a_lender_which_only_etcd_hears_lets_others_pass() {
    let cluster = Cluster::proxied(4, "128MiB");
    cluster.partition(0);
    let mut large = queued(&cluster, &["--reserve=128MiB", "--unreachable-timeout=5s"], "later jobs may pass it");
    Ledger::start(&cluster, &["--reserve=2MiB"]).run(&["check"]);
    cluster.heal(0);
    large.run(&["check"]);
}

#[test]
fn a_lender_that_keeps_losing_its_connection_to_etcd_does_not_stop_the_queue() {
    let mut cluster = Cluster::start(2, "64MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let flaky = cluster.add_lender_with(&["--capacity=64MiB", &through_proxy]);
    proxy.hang_up();
    cluster.process(flaky).wait_for_output("registered with the directory again");
    let job = cluster.run(&["--local-memory=48MiB", "--reserve=2MiB"], "true").start();
    wait_until("the job to have run", || {
        proxy.hang_up();
        std::thread::sleep(Duration::from_millis(700));
        !job.is_running()
    });
    job.finish().success();
}

/// Slurm sends SIGTERM to the script, and kills all its processes as soon as the script has ended. So does this container.
#[test]
fn the_batch_script_of_the_slurm_guide_frees_a_job_that_is_cancelled_or_crashes() {
    if !has_containers() {
        return;
    }
    let (cluster, folder) = (Cluster::start(2, "128MiB"), scratch());
    let guide = std::fs::read_to_string(root().join("docs/operating/slurm.md")).unwrap();
    let script = guide.split("```").find_map(|block| block.strip_prefix("bash file=nightly.sbatch\n")).unwrap();
    std::fs::write(folder.path().join("nightly.sbatch"), script).unwrap();
    for end in ["os.kill(os.getppid(), 15); os.read(os.pipe()[0], 1)", "os.kill(os.getpid(), 9)"] {
        let program =
            format!("#!/usr/bin/python3\nimport os\nkept = bytearray(96 << 20)\nprint('held', flush=True)\n{end}\n");
        std::fs::write(folder.path().join("readings.tuned"), program).unwrap();
        let batch = "chmod +x readings.tuned; SLURM_MEM_PER_NODE=200 SLURMD_NODENAME=one SLURM_JOB_ID=1 bash nightly.sbatch; cat answer.1.1";
        let printed =
            cluster.command("unshare").args(CONTAINER).args(["sh", "-c", batch]).current_dir(&folder).success();
        assert!(printed.contains("held"), "{printed}");
        wait_until("the memory to come back", || cluster.status().used_bytes() == 0);
    }
}

/// A cluster whose first lender is drained, a job that waits for that lender, and one that has passed that job.
fn stand_aside_for_a_drained_lender() -> (Cluster, Ledger, Ledger) {
    let cluster = Cluster::start(4, "128MiB");
    let mut first = Ledger::start(&cluster, &["--reserve=128MiB"]);
    first.run(&["check"]);
    let large = queued(&cluster, &["--reserve=128MiB", "--unreachable-timeout=1s"], "no room yet");
    let mut small = queued(&cluster, &["--reserve=2MiB"], "number 2");
    cluster.farside(&["drain", &cluster.address(0).to_string()]).success();
    large.process.wait_for_output("later jobs may pass it");
    first.finish().success();
    small.run(&["check"]);
    (cluster, large, small)
}

#[test]
fn a_reservation_for_which_lenders_are_missing_lets_others_pass_and_is_refused_once_they_have_left() {
    let (cluster, large, _small) = stand_aside_for_a_drained_lender();
    cluster.process(0).signal(Signal::TERM);
    large.process.finish().failure(75, &["have just stopped"]);
}

#[test]
fn a_waiting_reservation_is_refused_for_good_once_a_lender_that_it_needs_is_forgotten() {
    let (cluster, large, _small) = stand_aside_for_a_drained_lender();
    cluster.kill(0);
    let directory = cluster.directory();
    let dead = directory.roster().unwrap().into_iter().find(|record| record.member.address == cluster.address(0));
    directory.forget_lender(&dead.unwrap().member).unwrap();
    large.process.finish().failure(78, &["even the empty cluster"]);
}

#[test]
fn a_waiting_job_gets_the_quota_of_the_time_when_it_starts() {
    let cluster = Cluster::start(2, "256MiB");
    cluster.farside(&["quota", "alice", "1GiB"]).success();
    let mut first = Ledger::start(&cluster, &["--reserve=200MiB"]);
    first.run(&["check"]);
    // When this one leaves, the others show that they have looked again.
    let ahead = queued(&cluster, &["--reserve=200MiB"], "no room yet");
    let [mut alice, mut bob] =
        ["--owner=alice", "--owner=bob"].map(|it| queued(&cluster, &[it, "--reserve=32MiB"], "waiting"));
    cluster.farside(&["quota", "bob", "1GiB"]).success();
    cluster.farside(&["quota", "alice", "--remove"]).success();
    drop(ahead);
    alice.process.wait_for_output("no room yet");
    bob.process.wait_for_output("number 2");
    first.finish().success();
    assert_eq!(bob.ask("allocate 64"), "refused");
    alice.run(&["allocate 64"]);
}

#[test]
fn a_waiting_job_outlasts_a_new_installation() {
    let (cluster, folder) = (Cluster::start(2, "128MiB"), tempfile::tempdir_in(tools()).unwrap());
    let install = || {
        for name in ["farside", "libfarside_runtime.so"] {
            let _ = std::fs::remove_file(folder.path().join(name));
            std::fs::hard_link(tools().join(name), folder.path().join(name)).unwrap();
        }
    };
    install();
    let mut first = Ledger::start(&cluster, &["--reserve=64MiB"]);
    first.run(&["check"]);
    let mut run = cluster.command(folder.path().join("farside"));
    let job = run.args(["run", "--local-memory=48MiB", "--reserve=64MiB", "true"]).start();
    job.wait_for_output("no room yet");
    install();
    first.finish().success();
    job.finish().success();
}

/// Debuggers open the runtime by the name that it was loaded by.
#[test]
fn the_name_of_a_replaced_runtime_still_leads_to_it() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), tempfile::tempdir_in(tools()).unwrap());
    let program = r#"#include <dlfcn.h>
        int main(void) { Dl_info it; dladdr(dlsym(0, "farside_sync"), &it); char to[999] = ""; readlink(it.dli_fname, to, 998);
                         printf("%s %s", it.dli_fname, to); }"#;
    std::fs::write(folder.path().join("p.c"), program).unwrap();
    let build = "gcc -D_GNU_SOURCE -include stdio.h -include unistd.h p.c -o p";
    command("sh").args(["-c", build]).current_dir(&folder).success();
    std::fs::hard_link(tools().join("farside"), folder.path().join("farside")).unwrap();
    for (change, name) in [("true", "/libfarside_runtime.so "), ("echo >> new.so", "/libfarside_runtime.so (deleted)")]
    {
        let runtime = folder.path().join("libfarside_runtime.so");
        let _ = std::fs::remove_file(&runtime);
        std::fs::hard_link(tools().join("libfarside_runtime.so"), runtime).unwrap();
        let script =
            format!("cp libfarside_runtime.so new.so; {change}; mv new.so libfarside_runtime.so; exec env ./p");
        let mut run = cluster.command(folder.path().join("farside"));
        let said = run.args(["run", "--local-memory=48MiB", "sh", "-c", &script]).current_dir(&folder).success();
        assert!(said.ends_with(name), "{said}");
    }
}

/// The new runtime ends whatever loads it, as one of another version would. The last program is linked with a runtime too.
#[test]
fn a_job_keeps_its_runtime_when_another_is_installed() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), tempfile::tempdir_in(tools()).unwrap());
    for name in ["farside", "libfarside_runtime.so"] {
        std::fs::hard_link(tools().join(name), folder.path().join(name)).unwrap();
    }
    let build = r#"echo 'void _exit(int); __attribute__((constructor)) void end(void) { _exit(7); }' | clang-22 -shared -xc - -o new.so
        echo 'void *malloc(unsigned long); int main(void) { return (long)malloc(1 << 20) >> 44 != 4; }' | farside-cc -xc - -o is-far"#;
    command("sh").args(["-ec", build]).current_dir(&folder).success();
    let script =
        "ls /proc/self/fd; mv new.so libfarside_runtime.so; exec env sh -c 'ls /proc/self/fd; exec env -i ./is-far'";
    let mut run = cluster.command(folder.path().join("farside"));
    let lists = run.args(["run", "--local-memory=48MiB", "sh", "-c", script]).current_dir(&folder).success();
    let (before, after) = lists.split_at(lists.len() / 2);
    assert_eq!(before, after, "a child has inherited the runtime's descriptor");
}

#[test]
fn of_reruns_that_start_together_one_is_left() {
    let cluster = Cluster::start(2, "160MiB");
    let start = |_| cluster.run(&["--local-memory=48MiB", "--name=nightly", "--replaces=nightly"], "cat").start();
    for _ in 0..12 {
        let reruns = [0, 1].map(start);
        let living = || Vec::from_iter(reruns.iter().filter(|rerun| rerun.is_running()).map(Running::pid));
        wait_until("the other's end", || living().len() < 2);
        let [last] = living()[..] else { panic!("each has replaced the other") };
        wait_until("one to be listed alone", || cluster.status().jobs.iter().map(|job| job.pid).eq([last]));
    }
}
