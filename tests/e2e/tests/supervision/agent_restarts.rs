//! An agent that dies is replaced, and one that is stopped is continued when its job needs it.

use std::net::TcpStream;

use farside_e2e::{Cluster, Ledger, Program, Run, Signal, signal, wait_for, wait_until};

fn kill_agent(cluster: &Cluster) {
    signal(wait_for("an agent", || cluster.agents().pop()), Signal::KILL);
}

#[test]
fn a_job_whose_agent_dies_can_exec_and_be_cancelled() {
    let mut cluster = Cluster::start(2, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &["--name=it"]);
    cluster.etcd.kill();
    for _ in 0..3 {
        kill_agent(&cluster);
        ledger.run(&["exec"]);
        wait_until("the old heap's room", || ledger.ask("allocate 96") == "ok");
    }
    kill_agent(&cluster);
    ledger.process.wait_for_output("another has taken its place");
    ledger.run(&["write", "check"]);
    cluster.etcd.restart().unwrap();
    cluster.farside(&["cancel", "it"]).success();
    assert_eq!(ledger.finish().status, 128 + Signal::TERM.as_raw());
    wait_until("all to be gone", || cluster.status().used_bytes() == 0 && cluster.agents().is_empty());
}

/// The cluster has room for only one of the steps.
#[test]
fn steps_and_workers_are_far_before_and_after_the_death_of_an_agent() {
    const STEP: &str = "import os, sys\nif sys.argv[2] == 'worker' and os.fork(): os.wait(); os._exit(0)\n\
                        while True:\n try: kept = bytes([1]) * (80 << 20); break\n except MemoryError: pass\n\
                        input(sys.argv[1]); assert kept.count(1) == 80 << 20; print('right', flush=True); os._exit(0)";
    let cluster = Cluster::start(2, "128MiB");
    let script = r#"for it in 'a: step' 'b: worker' 'c: step'; do /usr/bin/python3 -c "$0" $it; done; exit 7"#;
    let mut job = cluster.run(&["--local-memory=160MiB"], "sh").args(["-c", script, STEP]).start();
    for prompt in ["a:", "b:", "c:"] {
        wait_until(prompt, || job.stdout().contains(prompt));
        assert!(cluster.status().used_bytes() >= 160 << 20);
        kill_agent(&cluster);
        job.send_line("");
    }
    let outcome = job.finish();
    assert_eq!((outcome.status, outcome.stdout.matches("right").count()), (7, 3), "{outcome:?}");
    assert_eq!(wait_for("the history", || cluster.directory().history().ok()?.pop()).status, Some(7));
}

#[test]
fn a_successor_carries_a_cancellation_out() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.run(&["--local-memory=48MiB", "--name=it", "--children=local"], "sh");
    let job = job.args(["-c", r#"sh -c 'trap "" TERM; echo $$ ready; exec sleep 900'; true"#]).start();
    job.wait_for_output("ready");
    let cancel = cluster.farside(&["cancel", "--grace=5s", "it"]).start();
    wait_until("the shell's end", || !job.is_running());
    cluster.agents().into_iter().for_each(|agent| signal(agent, Signal::KILL));
    cancel.finish().success();
    let left = job.stdout().split(' ').next().unwrap().parse().ok().filter(|&pid| farside_e2e::is_alive(pid));
    assert_eq!(left.inspect(|&pid| signal(pid, Signal::KILL)), None);
}

#[test]
fn a_new_agent_keeps_a_script_that_has_outlived_the_first_process() {
    const STEP: &str = "kept = bytes(80 << 20); print('far', flush=True); open('grown', 'w'); input()";
    let script = r#"mkfifo grown; exec 3<&0
        sh -c '/usr/bin/python3 -c "$0"; echo light; read _; /usr/bin/python3 -c "kept = bytes(80 << 20); input(7 * 11111)"; true' "$0" <&3 &
        cat grown"#;
    let (cluster, folder) = (Cluster::start(2, "128MiB"), farside_e2e::scratch());
    let mut job = cluster.run(&["--local-memory=96MiB"], "sh").args(["-c", script, STEP]).current_dir(&folder).start();
    wait_until("the first process's end", || !job.is_running());
    // The agent closes the job's standard error, and then sees who is left.
    let standard_error = || {
        let files = std::fs::read_dir(format!("/proc/{}/fd", cluster.agents()[0])).unwrap().flatten();
        files.filter_map(|it| it.path().read_link().ok()).any(|it| it.starts_with(std::env::temp_dir()))
    };
    wait_until("the agent to notice", || !standard_error());
    job.send_line("");
    wait_until("the step's end", || job.stdout().contains("light") && cluster.status().used_bytes() == 0);
    std::thread::sleep(std::time::Duration::from_secs(1));
    kill_agent(&cluster);
    std::thread::sleep(std::time::Duration::from_secs(1));
    job.send_line("");
    wait_until("the next step", || job.stdout().contains("77777"));
    assert!(cluster.status().used_bytes() >= 160 << 20);
    job.send_line("");
    wait_until("the job's end", || cluster.status().jobs.is_empty());
}

/// The job outlasts its first process, whose last report dies with the agent that has read it.
#[test]
fn the_history_has_the_status_although_agents_are_killed_again_and_again() {
    const STEP: &str = "kept = bytes(80 << 20); open('grown', 'w'); input()";
    let script = r#"mkfifo grown; exec 3<&0; /usr/bin/python3 -c "$0" <&3 & cat grown; exit 7"#;
    let (cluster, folder) = (Cluster::start(2, "128MiB"), farside_e2e::scratch());
    let mut job = cluster.run(&["--local-memory=96MiB"], "sh").args(["-c", script, STEP]).current_dir(&folder).start();
    wait_until("the first process's end", || !job.is_running());
    for _ in 0..3 {
        std::thread::sleep(std::time::Duration::from_millis(50));
        let agent = wait_for("an agent", || cluster.agents().pop());
        signal(agent, Signal::KILL);
        wait_until("its end", || !farside_e2e::is_alive(agent));
    }
    job.send_line("");
    assert_eq!(wait_for("the history", || cluster.directory().history().ok()?.pop()).status, Some(7));
}

#[test]
fn a_job_that_is_killed_together_with_its_agent_gives_its_memory_back() {
    let cluster = Cluster::start(2, "128MiB");
    let ledger = Ledger::filled(&cluster, &[]);
    kill_agent(&cluster);
    drop(ledger);
    wait_until("its memory to come back", || cluster.status().used_bytes() == 0 && cluster.status().jobs.is_empty());
}

#[test]
fn a_job_keeps_its_place_in_the_queue() {
    let cluster = Cluster::start(4, "128MiB");
    let start = |name: &str| cluster.run(&["--local-memory=48MiB", "--reserve=120MiB", "--name", name], "cat").start();
    let mut first = start("first");
    first.send_line("begun");
    first.wait_for_output("begun");
    let others = cluster.agents();
    let second = start("second");
    second.wait_for_output("waiting for");
    let agent = cluster.agents().into_iter().find(|it| !others.contains(it)).unwrap();
    let third = start("third");
    third.wait_for_output("waiting for");
    signal(agent, Signal::KILL);
    wait_until("the successor's report", || second.stderr().matches("waiting for").count() > 1 || !second.is_running());
    first.finish().success();
    second.wait_for_output("is reserved; starting");
    second.finish().success();
    third.finish().success();
}

/// Lenders take a job whose port refuses them for dead.
#[test]
fn a_jobs_port_outlasts_its_agent() {
    let cluster = Cluster::start(2, "128MiB");
    let ledger = Ledger::filled(&cluster, &[]);
    let port = cluster.directory().jobs().unwrap().leased[0].agent_address.unwrap();
    let agent = cluster.agents()[0];
    let status = std::fs::read_to_string(format!("/proc/{agent}/status")).unwrap();
    let gatekeeper = status.lines().find_map(|it| it.strip_prefix("PPid:")).unwrap().trim().parse().unwrap();
    signal(gatekeeper, Signal::STOP);
    signal(agent, Signal::KILL);
    wait_until("the agent's end", || !farside_e2e::is_alive(agent));
    let while_suspended = TcpStream::connect(port);
    signal(gatekeeper, Signal::CONT);
    while_suspended.unwrap();
    ledger.process.wait_for_output("another has taken its place");
    TcpStream::connect(port).unwrap();
    ledger.finish().success();
}

#[test]
fn a_process_stops_although_the_agent_is_stopped() {
    let (cluster, program) =
        (Cluster::start(3, "256MiB"), Program::compile("process/stops.c", &["-DSTOPS=30", "-DWAITS"]));
    let mut job = cluster.run(&["--local-memory=64MiB"], program.stock).start();
    wait_until("the job to be ready", || !job.stdout().is_empty());
    signal(cluster.agents()[0], Signal::STOP);
    job.send_line("");
    job.finish().success();
}
