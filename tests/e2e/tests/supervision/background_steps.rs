//! A job lasts as long as any of its processes, so no background step outlives it.

use std::path::Path;
use std::time::Duration;

use farside_e2e::{Cluster, ONLY_ONE_AGENT, Run, Running, Signal, command, scratch, signal, skip, wait_until};

const CONTAINER: [&str; 4] = ["--pid", "--fork", "--kill-child", "--mount-proc"];
const NIGHTLY: &str = "farside run --local-memory=96MiB --name=nightly --";

/// Starts `farside run ... bash -c SCRIPT` from a shell that runs `prelude` first.
fn launch(cluster: &Cluster, prelude: &str, script: &str) -> Running {
    cluster.command("bash").args(["-c", &format!(r#"{prelude} exec {NIGHTLY} bash -c "$0""#), script]).start()
}

/// Insists that the job is still listed, and that nothing of it publishes after its rerun. It does so once its input ends.
#[track_caller]
fn assert_rerun_ends_it(cluster: &Cluster, mut job: Running) {
    // A job that had ended would have left the list by now.
    std::thread::sleep(Duration::from_secs(3));
    assert!(cluster.status().jobs.iter().any(|job| job.name == "nightly"), "it has left the list");
    cluster.run(&["--local-memory=48MiB", "--replaces=nightly"], "true").success();
    job.close_input();
    std::thread::sleep(Duration::from_secs(1));
    assert!(!job.stdout().contains("published"), "{}", job.stderr());
}

#[test]
fn every_step_of_a_background_subshell_is_far_and_a_rerun_ends_it() {
    const STEP: &str = "import re, sys, time; kept = b'x' * (200 << 20)
print(sys.argv[1], 'has', int(re.search(r'VmRSS:(.*)kB', open('/proc/self/status').read())[1]) >> 10, flush=True)
open('begun', 'w').close()
time.sleep(4) if sys.argv[1] == 'first' else sys.stdin.read()";
    let steps = r#"/usr/bin/python3 -c "$STEP" first; /usr/bin/python3 -c "$STEP" second; echo published"#;
    for form in [format!("( {steps} )"), format!("bash -c '{steps}'")] {
        let (cluster, folder) = (Cluster::start(3, "256MiB"), scratch());
        let script = format!("exec 3<&0; {form} <&3 & until [ -e begun ]; do sleep .1; done");
        let mut job = cluster.run(&["--local-memory=96MiB", "--name=nightly"], "bash");
        let job = job.args(["-c", &script]).env("STEP", STEP).current_dir(&folder).start();
        let local_mib: u64 = farside_e2e::wait_for("the second step", || {
            job.stdout().split_once("second has ")?.1.strip_suffix('\n')?.parse().ok()
        });
        assert!(local_mib <= 96, "the second step has {local_mib} MiB of local memory");
        assert_rerun_ends_it(&cluster, job);
    }
}

#[test]
fn a_small_orphan_keeps_its_job_whatever_limit_on_file_locks_the_site_or_the_script_sets() {
    let cluster = Cluster::start(2, "64MiB");
    for (site, script) in [("", ""), ("ulimit -x 1000;", ""), ("", "ulimit -x 1000;")] {
        let job = launch(&cluster, site, &format!("exec 3<&0; ( {script} read _ <&3; echo published ) &"));
        wait_until("the script's end", || !job.is_running());
        assert_rerun_ends_it(&cluster, job);
    }
}

#[test]
fn an_inner_jobs_orphan_keeps_the_outer_job_too() {
    let cluster = Cluster::start(2, "64MiB");
    let script = "farside run --local-memory=48MiB bash -c 'exec 3<&0; ( read _ <&3; echo published ) &'; true";
    let job = launch(&cluster, "", script);
    wait_until("the script's end", || !job.is_running());
    assert_rerun_ends_it(&cluster, job);
}

#[test]
fn a_step_that_hands_over_to_a_child_without_a_pause_keeps_its_job_and_a_rerun_ends_it() {
    const SOURCE: &str = r#"#include <poll.h>
#include <unistd.h>
int main(void) {
    while (!poll(&(struct pollfd){0, POLLIN}, 1, 1)) if (fork() > 0) _exit(0);
    write(1, "published\n", 10);
}"#;
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    std::fs::write(folder.path().join("relay.c"), SOURCE).unwrap();
    command("clang-22").args(["-static", "relay.c", "-o", "relay"]).current_dir(&folder).success();
    let job = launch(&cluster, "", &format!("{}/relay; true", folder.path().display()));
    wait_until("the script's end", || !job.is_running());
    assert_rerun_ends_it(&cluster, job);
}

#[test]
fn a_job_ends_with_its_last_background_step() {
    let cluster = Cluster::start(2, "64MiB");
    let job = launch(&cluster, "", "exec 3<&0; ( read _ <&3; sleep 1 & ) &");
    wait_until("the script's end", || !job.is_running());
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(cluster.status().jobs.len(), 1);
    job.finish().success();
    wait_until("the job's end", || cluster.status().jobs.is_empty() && cluster.agents().is_empty());
}

/// The cluster has room for only one of the two reservations.
#[test]
fn a_rerun_that_a_job_has_submitted_itself_outlives_that_job() {
    const RUN: &str = "farside run --local-memory=96MiB --reserve=150MiB --name=nightly --replaces=nightly";
    let rerun = format!("{RUN} bash -c 'sleep 3; echo the rerun has ended'");
    for form in ["( sleep 2; RERUN; echo published ) &", "( sleep 2; exec RERUN ) &", "nohup RERUN & sleep 900"] {
        let script = form.replace("RERUN", &rerun);
        let cluster = Cluster::start(2, "256MiB");
        let job = cluster.command("bash").args(["-c", &format!(r#"exec {RUN} bash -c "$0""#), &script]).start();
        wait_until("the script's end", || !job.is_running());
        wait_until("both jobs' ends", || cluster.agents().is_empty());
        assert_eq!(job.stdout(), "the rerun has ended\n", "{}", job.stderr());
    }
}

/// The script says goodbye to the lenders, as it expects the container to end with it.
#[test]
fn a_background_step_keeps_its_job_in_a_container_that_outlives_the_script() {
    if command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return skip("this machine forbids `unshare --pid`");
    }
    let cluster = Cluster::start(2, "64MiB");
    let script = format!(
        "{NIGHTLY} bash -c 'exec 3<&0; ( read _ <&3; echo published ) & sleep 2; read -t 2 _'; echo done; sleep 900"
    );
    let job = cluster.command("unshare").args(CONTAINER).args(["sh", "-c", &script]).start();
    job.wait_for_output("done");
    assert_rerun_ends_it(&cluster, job);
}

#[test]
fn a_job_whose_processes_cannot_be_marked_is_refused() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.command("prlimit");
    job.args(["--locks=1000", "--rttime=1000000", "farside", "run", "--local-memory=48MiB", "true"]);
    job.finish().failure(78, &["ulimit -Hx"]);
}

/// Kills the only job's agent and gatekeeper, so that neither can act on the other's end.
fn kill_helpers(cluster: &Cluster) {
    let agent = cluster.agents()[0];
    let status = std::fs::read_to_string(format!("/proc/{agent}/status")).unwrap();
    let gatekeeper = status.lines().find_map(|it| it.strip_prefix("PPid:")).unwrap().trim().parse().unwrap();
    signal(gatekeeper, Signal::STOP);
    signal(agent, Signal::KILL);
    signal(gatekeeper, Signal::KILL);
}

/// A rerun in another container stands for one on another machine. `None` if this machine forbids those.
fn distant_rerun(cluster: &Cluster) -> Option<Running> {
    let mut rerun = cluster.command("unshare");
    rerun.args(CONTAINER).args(["farside", "run", "--local-memory=48MiB", "--replaces=nightly", "echo", "begun"]);
    (command("unshare").args(CONTAINER).arg("true").finish().status == 0).then(|| rerun.start())
}

/// Builds a static program that says `ready`, and `published` once it has read a line or its input ends.
fn static_step(folder: &Path) -> String {
    const SOURCE: &str = r#"#include <unistd.h>
int main(void) { char c; write(1, "ready\n", 6); read(0, &c, 1); write(1, "published\n", 10); }"#;
    std::fs::write(folder.join("step.c"), SOURCE).unwrap();
    command("clang-22").args(["-static", "step.c", "-o", "step"]).current_dir(folder).success();
    folder.join("step").display().to_string()
}

#[test]
fn a_static_step_whose_helpers_are_all_killed_holds_up_a_distant_rerun_and_is_killed_by_a_local_one() {
    let folder = scratch();
    let step = static_step(folder.as_ref());
    for has_etcd in [true, false] {
        let mut cluster = Cluster::start(2, "64MiB");
        let script = format!("exec 3<&0; ( until [ -e {step}.{has_etcd} ]; do read -t .1 _; done; exec {step} ) <&3 &");
        let mut job = launch(&cluster, "", &script);
        wait_until("the script's end", || !job.is_running());
        if !has_etcd {
            cluster.etcd.kill();
        }
        std::fs::write(format!("{step}.{has_etcd}"), "").unwrap();
        wait_until("the static step", || job.stdout().contains("ready"));
        kill_helpers(&cluster);
        if !has_etcd {
            cluster.etcd.restart().unwrap();
        }

        if let Some(distant) = distant_rerun(&cluster) {
            wait_until("its verdict", || distant.stderr().contains("static ones") || !distant.stdout().is_empty());
            assert_eq!(distant.stdout(), "", "it has started beside the static step");
        }
        cluster.run(&["--local-memory=48MiB", "--replaces=nightly"], "true").success();
        job.close_input();
        std::thread::sleep(Duration::from_secs(1));
        assert!(!job.stdout().contains("published"));
    }
}

#[test]
fn a_static_step_holds_up_a_distant_rerun_although_all_witnesses_that_knew_of_it_have_restarted() {
    let (mut cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let step = static_step(folder.as_ref());
    let script = format!("exec 3<&0; ( until [ -e {step}.go ]; do read -t .1 _; done; exec {step} ) <&3 &");
    let mut job = launch(&cluster, "", &script);
    wait_until("the script's end", || !job.is_running());
    let id = cluster.status().jobs[0].id.clone();
    cluster.etcd.kill();
    std::fs::write(format!("{step}.go"), "").unwrap();
    wait_until("the static step", || job.stdout().contains("ready"));
    kill_helpers(&cluster);
    (0..2).for_each(|lender| cluster.kill(lender));
    cluster.etcd.restart().unwrap();
    (0..2).for_each(|lender| cluster.restart(lender));
    // Whoever lists the jobs also removes the entries of dead ones.
    wait_until("the end of its lease", || cluster.status().jobs.is_empty());

    if let Some(distant) = distant_rerun(&cluster) {
        wait_until("its verdict", || distant.stderr().contains("static ones") || !distant.stdout().is_empty());
        assert_eq!(distant.stdout(), "", "it has started beside the static step");
        cluster.farside(&["cancel", "--forget", &id]).success();
        distant.wait_for_output("begun");
    }
    job.close_input();
}

#[test]
fn witnesses_that_restarted_while_a_job_ran_hold_up_no_rerun_once_that_is_dead() {
    let mut cluster = Cluster::start(2, "64MiB");
    let mut job = launch(&cluster, "", "read _");
    let witnesses = |cluster: &Cluster| Some(cluster.directory().jobs().unwrap().leased.pop()?.witnesses);
    let first = farside_e2e::wait_for("the job", || witnesses(&cluster));
    for lender in 0..2 {
        cluster.kill(lender);
        cluster.restart(lender);
    }
    wait_until("its entry", || witnesses(&cluster).is_some_and(|now| now.iter().all(|it| !first.contains(it))));
    kill_helpers(&cluster);
    job.close_input();
    if let Some(distant) = distant_rerun(&cluster) {
        distant.wait_for_output("begun");
    }
}

#[test]
fn a_small_step_of_a_job_that_gets_no_further_agent_holds_up_a_distant_rerun_and_is_killed_by_a_local_one() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.run(&["--local-memory=96MiB", "--name=nightly", ONLY_ONE_AGENT], "bash");
    let mut job = job.args(["-c", "exec 3<&0; ( read _ <&3; echo published ) &"]).start();
    wait_until("the script's end", || !job.is_running());
    signal(cluster.agents()[0], Signal::KILL);

    if let Some(distant) = distant_rerun(&cluster) {
        wait_until("its verdict", || distant.stderr().contains("show no life, such") || !distant.stdout().is_empty());
        assert_eq!(distant.stdout(), "", "it has started beside the step");
    }
    cluster.run(&["--local-memory=48MiB", "--replaces=nightly"], "true").success();
    job.close_input();
    std::thread::sleep(Duration::from_secs(1));
    assert!(!job.stdout().contains("published"));
}

#[test]
fn a_step_that_does_not_join_is_on_record_before_it_runs_however_it_is_started() {
    const STARTER: &str = r#"#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char **words) {
    long number = SYS_execve;
    if (words[1][0] == 's') syscall(number, words[2], words + 2, 0);
    else __asm__ volatile("syscall" : "+a"(number) : "D"(words[2]), "S"(words + 2), "d"(0L) : "rcx", "r11", "memory");
}"#;
    let folder = scratch();
    let step = static_step(folder.as_ref());
    std::fs::write(format!("{step}-starter.c"), STARTER).unwrap();
    command("clang-22").args([&format!("{step}-starter.c"), "-o", &format!("{step}-starter")]).success();
    let without_descriptors = "(ulimit -n 64; sh -c 'echo ready; read _')".to_owned();
    for start in [format!("{step}-starter syscall {step}"), format!("{step}-starter bare {step}"), without_descriptors]
    {
        let cluster = Cluster::start(2, "64MiB");
        let job = launch(&cluster, "", &format!("{start}; true"));
        job.wait_for_output("ready");
        assert!(cluster.directory().jobs().unwrap().leased[0].has_unseen_processes, "{start}");
    }

    // The outer job's gatekeeper stops an inner job's calls.
    let cluster = Cluster::start(2, "64MiB");
    let inner = format!("farside run --local-memory=48MiB --name=inner bash -c '{step}-starter bare {step}; true'");
    let job = launch(&cluster, "", &format!("{inner}; true"));
    job.wait_for_output("ready");
    let jobs = cluster.directory().jobs().unwrap().leased;
    let on_record = Vec::from_iter(jobs.iter().filter(|it| it.has_unseen_processes).map(|it| it.name.as_str()));
    assert_eq!(on_record, ["nightly", "inner"]);
}

#[test]
fn a_subshell_whose_helpers_are_all_killed_starts_no_static_step() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let script = format!("exec 3<&0; ( read _; exec {} ) <&3 &", static_step(folder.as_ref()));
    let mut job = launch(&cluster, "", &script);
    wait_until("the script's end", || !job.is_running());
    kill_helpers(&cluster);
    job.close_input();
    wait_until("its outcome", || job.stderr().contains("not implemented") || !job.stdout().is_empty());
    assert_eq!(job.stdout(), "");
}

#[test]
fn a_static_step_that_has_ended_holds_up_no_rerun_of_its_dead_job() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let script = format!("{} < /dev/null; exec 3<&0; ( read _ ) <&3 &", static_step(folder.as_ref()));
    let mut job = launch(&cluster, "", &script);
    wait_until("the script's end", || !job.is_running());
    wait_until("the record's end", || {
        cluster.directory().jobs().unwrap().leased.iter().all(|it| !it.has_unseen_processes)
    });
    kill_helpers(&cluster);
    job.close_input();
    if let Some(distant) = distant_rerun(&cluster) {
        distant.wait_for_output("begun");
    }
}

#[test]
fn a_subshell_whose_helpers_are_all_killed_holds_up_a_distant_rerun_and_is_killed_by_a_local_one() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = launch(&cluster, "", "exec 3<&0; ( read _ <&3; echo published ) &");
    wait_until("the script's end", || !job.is_running());
    kill_helpers(&cluster);

    if let Some(distant) = distant_rerun(&cluster) {
        wait_until("its verdict", || distant.stderr().contains("suspended") || !distant.stdout().is_empty());
        assert_eq!(distant.stdout(), "", "it has started beside the subshell");
    }
    cluster.run(&["--local-memory=48MiB", "--replaces=nightly"], "true").success();
    job.close_input();
    std::thread::sleep(Duration::from_secs(1));
    assert!(!job.stdout().contains("published"));
}

/// The cluster has room for only one of the two reservations.
#[test]
fn a_submitted_job_gets_the_reservation_of_the_job_that_only_it_keeps_alive() {
    const RUN: &str = "farside run --local-memory=96MiB --reserve=150MiB";
    for form in ["SECOND &", "( sleep 2; SECOND; true ) &", "bash -c 'SECOND; true' &"] {
        let script = form.replace("SECOND", &format!("{RUN} --reserve-timeout=60s echo second"));
        let cluster = Cluster::start(2, "256MiB");
        let job = cluster.command("bash").args(["-c", &format!(r#"exec {RUN} bash -c "$0""#), &script]).start();
        wait_until("the script's end", || !job.is_running());
        wait_until("both jobs' ends", || cluster.agents().is_empty());
        assert_eq!(job.stdout(), "second\n", "{}", job.stderr());
    }
}

#[test]
fn a_job_of_only_small_background_steps_runs_on_when_it_wakes_without_etcd() {
    let mut cluster = Cluster::start(2, "64MiB");
    let mut job = launch(&cluster, "", "exec 3<&0; ( read _ <&3; echo published ) &");
    wait_until("the script's end", || !job.is_running());
    std::thread::sleep(Duration::from_secs(3));
    let agent = cluster.agents()[0];
    signal(agent, Signal::STOP);
    cluster.etcd.kill();
    std::thread::sleep(Duration::from_secs(12));
    signal(agent, Signal::CONT);
    std::thread::sleep(Duration::from_secs(5));
    job.close_input();
    wait_until("its result", || job.stdout().contains("published"));
}
