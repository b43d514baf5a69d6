//! A job ends as a whole, whichever of its processes Farside has to end.

use farside_e2e::{Cluster, Outcome, Program, Run, Running, Signal, processes_with, root, scratch, signal, wait_until};

const LOST: &str = "unreachable";
const SUM: &str = r#"awk '{ sum += $1 } END { print "total", sum + 0 }'"#;

struct Night {
    cluster: Cluster,
    folder: tempfile::TempDir,
}

impl Night {
    /// In the script, `$JOB` is `endings.py`.
    fn start(script: &str) -> (Self, Running) {
        Self::with_options(script, &[])
    }

    fn with_options(script: &str, options: &[&str]) -> (Self, Running) {
        let night = Self { cluster: Cluster::start(2, "256MiB"), folder: scratch() };
        let mut job = night
            .cluster
            .run(&[&["--local-memory=96MiB", "--unreachable-timeout=3s", "--name=night"], options].concat(), "bash");
        job.env("JOB", format!("/usr/bin/python3 {}", root().join("tests/programs/endings.py").display()));
        let job = job.args(["-c", script]).env("NIGHT", night.folder.path()).current_dir(&night.folder).start();
        wait_until("the job to be ready", || night.folder.path().join("ready").exists() || !job.is_running());
        (night, job)
    }

    fn lose_data(&self, job: Running) -> Outcome {
        (0..2).for_each(|lender| self.cluster.kill(lender));
        self.let_go(job)
    }

    fn let_go(&self, job: Running) -> Outcome {
        std::fs::write(self.folder.path().join("go"), "").unwrap();
        wait_until("every process to end", || self.processes().is_empty());
        job.finish()
    }

    fn processes(&self) -> Vec<u32> {
        processes_with(&format!("NIGHT={}", self.folder.path().display()))
    }
}

#[track_caller]
fn ends_as_a_whole(script: &str) {
    let (night, job) = Night::start(script);
    let outcome = night.lose_data(job);
    outcome.failure(69, &[]);
    assert!(outcome.stdout.is_empty() && outcome.stderr.matches(LOST).count() == 1, "{outcome:#?}");
}

#[test]
fn a_pipeline_prints_no_total_once_a_step_has_lost_its_data() {
    ends_as_a_whole(&format!("$JOB alone | {SUM}; echo next"));
}

#[test]
fn local_steps_and_orphans_end_with_the_job() {
    ends_as_a_whole(&format!(
        "mkfifo pipe; (FARSIDE_CHILDREN=local setsid {SUM} < pipe &); ($JOB alone > pipe; echo next)"
    ));
}

#[test]
fn a_pool_ends_when_a_forked_worker_loses_its_data() {
    ends_as_a_whole("exec $JOB fork");
}

#[test]
fn a_script_ends_when_a_steps_spawned_worker_loses_its_data() {
    ends_as_a_whole("$JOB spawn || echo next");
}

#[test]
fn the_reason_reaches_the_jobs_standard_error_although_a_steps_own_is_captured() {
    ends_as_a_whole("exec $JOB captured");
}

#[test]
fn no_subshell_goes_on_although_the_agent_has_died_or_is_stopped_with_the_first_process() {
    for which in [Signal::KILL, Signal::STOP] {
        let (night, job) = Night::start(r#"(count=$($JOB alone); echo "total $count"); true"#);
        signal(night.cluster.agents()[0], which);
        job.signal(if which == Signal::STOP { which } else { Signal::CONT });
        let outcome = night.lose_data(job);
        outcome.failure(69, &[LOST]);
        assert_eq!(outcome.stdout, "");
    }
}

#[test]
fn no_subshell_goes_on_if_the_gatekeeper_has_died_with_the_agent() {
    let (night, job) = Night::start(r#"(count=$($JOB alone); echo "total $count"); true"#);
    let is_gatekeeper =
        |pid: &u32| std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.ends_with(b"gatekeeper\0"));
    let gatekeeper = night.processes().into_iter().find(is_gatekeeper).unwrap();
    signal(gatekeeper, Signal::STOP);
    night.cluster.agents().into_iter().chain([gatekeeper]).for_each(|pid| signal(pid, Signal::KILL));
    wait_until("every process to end", || night.processes().is_empty());
    let outcome = job.finish();
    outcome.failure(75, &["gatekeeper"]);
    assert_eq!(outcome.stdout, "");
}

#[test]
fn a_job_ends_as_a_whole_without_its_agent() {
    let (night, job) = Night::with_options(&format!("$JOB alone | {SUM}; echo next"), &[farside_e2e::ONLY_ONE_AGENT]);
    night.cluster.agents().into_iter().for_each(|agent| signal(agent, Signal::KILL));
    let outcome = night.lose_data(job);
    outcome.failure(69, &[LOST]);
    assert!(!outcome.stdout.contains("next"), "{outcome:#?}");
}

#[test]
fn a_job_that_loses_its_data_while_it_prints_ends_and_says_why() {
    for script in ["exec $JOB print >&2", "$JOB print >&2; echo next"] {
        ends_as_a_whole(script);
    }
}

/// In the machine's /proc, process 3 is a child of process 2.
#[test]
fn no_stranger_is_signalled_under_another_namespaces_proc() {
    if farside_e2e::command("unshare").args(["-pf", "true"]).finish().status != 0 {
        return farside_e2e::skip("it needs a namespace of processes");
    }
    let script = "{ read go; exec farside run --local-memory=48MiB --name=night sh -c 'echo ready; exec cat'; } <&0 &
        sleep 900 & echo started; wait %1; sleep 1; kill -KILL $!; wait $!";
    let cluster = Cluster::start(2, "64MiB");
    let mut all = cluster.command("unshare").args(["-pf", "--kill-child", "bash", "-c", script]).start();
    all.wait_for_output("started");
    all.send_line("");
    all.wait_for_output("ready");
    let _cancel = cluster.farside(&["cancel", "night"]).start();
    assert_eq!(all.wait(), 128 + Signal::KILL.as_raw());
}

#[test]
fn a_script_goes_on_when_a_step_that_has_a_forked_child_is_killed() {
    let (night, job) = Night::start(&format!("$JOB orphan | {SUM}; echo next"));
    assert_eq!(night.let_go(job).success(), "total 150\nnext\n");
}

#[test]
fn an_exit_by_code_in_a_low_mapping_leaves_a_child_its_snapshot() {
    let program = Program::compile("exits/generated.c", &[]);
    let cluster = Cluster::start(3, "256MiB");
    for arguments in [&[][..], &["dictated"]] {
        let output = cluster.run(&["--local-memory=64MiB"], &program.stock).args(arguments).output().unwrap();
        assert!(output.status.success() && output.stdout == b"131072\n", "{output:?}");
    }
}

#[test]
fn no_thread_runs_on_during_an_exit_beside_a_small_stack() {
    let (program, cluster) = (Program::compile("exits/small_stack.c", &[]), Cluster::start(3, "256MiB"));
    assert_eq!(cluster.run(&["--local-memory=48MiB"], program.stock).success(), "");
}

#[test]
fn the_logger_of_a_jobs_caller_outlives_the_job() {
    let (cluster, folder) = (Cluster::start(2, "256MiB"), scratch());
    let script = "exec farside run --local-memory=96MiB --unreachable-timeout=3s /usr/bin/python3 \"$0\" alone 2> >(sort; echo sorted)";
    let mut caller = cluster.command("bash");
    caller.args(["-c", script]).arg(root().join("tests/programs/endings.py")).env("NIGHT", folder.path());
    let job = caller.current_dir(&folder).start();
    wait_until("the job to be ready", || folder.path().join("ready").exists() || !job.is_running());
    let outcome = Night { cluster, folder }.lose_data(job);
    assert!(outcome.status == 69 && outcome.stdout.contains(LOST) && outcome.stdout.contains("sorted"), "{outcome:#?}");
}

#[test]
fn cancelling_reaches_another_users_orphan() {
    if !rustix::process::geteuid().is_root() {
        return farside_e2e::skip("only root can become another user");
    }
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.command("setpriv");
    job.args(["--bounding-set=-sys_resource", "farside", "run", "--local-memory=48MiB", "--name=night", "sh", "-c"]);
    let job = job.arg("setpriv --reuid=65534 sh -c 'sleep 900 & echo $!'; echo ready >&2; exec cat").start();
    job.wait_for_output("ready");
    cluster.farside(&["cancel", "--grace=1s", "night"]).success();
    let left = job.stdout().trim().parse().ok().filter(|&pid| farside_e2e::is_alive(pid));
    assert_eq!(left.inspect(|&pid| signal(pid, Signal::KILL)), None);
}

/// `su` does the same to the limit.
#[test]
fn cancelling_reaches_an_orphan_whose_limits_were_reset() {
    let (night, job) =
        Night::start("(ulimit -Sx unlimited; FARSIDE_CHILDREN=local exec sh -c 'sleep 900 &'); touch ready; exec cat");
    night.cluster.farside(&["cancel", "--grace=1s", "night"]).success();
    assert_eq!(night.processes().into_iter().inspect(|&pid| signal(pid, Signal::KILL)).count(), 0);
    job.finish();
}

/// Root lacks `CAP_SYS_RESOURCE`, as in Docker. The second orphan starts no program.
#[test]
fn cancelling_reaches_an_orphan_that_has_become_another_user_as_by_su() {
    let confine = ["--bounding-set=-sys_resource", "--inh-caps=-sys_resource"];
    let su = "setpriv --reuid=65534 --regid=65534 --clear-groups";
    if farside_e2e::command("setpriv").args(confine).args(su.split(' ')).arg("true").finish().status != 0 {
        return farside_e2e::skip("it needs root");
    }
    let (cluster, orphans) = (Cluster::start(2, "64MiB"), "sleep 900 & echo $!; read _ <&3 & echo $!");
    let script = format!(
        r#"exec 3<&0; (FARSIDE_CHILDREN=local exec {su} bash -c 'ulimit -Sx unlimited; exec sh -c "$0"' "$0"); echo ready >&2; exec sleep 900"#
    );
    let mut job = cluster.command("setpriv");
    job.args(confine).args(["farside", "run", "--local-memory=48MiB", "--name=it", "bash", "-c", &script, orphans]);
    let job = job.start();
    job.wait_for_output("ready");
    let mut left = Vec::from_iter(job.stdout().lines().map(|pid| pid.parse::<u32>().unwrap()));
    assert_eq!(left.iter().filter(|&&pid| farside_e2e::is_alive(pid)).count(), 2);
    cluster.farside(&["cancel", "--grace=1s", "it"]).success();
    left.retain(|&pid| farside_e2e::is_alive(pid));
    left.iter().for_each(|&pid| signal(pid, Signal::KILL));
    assert!(left.is_empty(), "{left:?}");
}

#[test]
fn cancelling_succeeds_only_once_local_steps_orphans_and_subshells_have_gone() {
    let (night, _job) = Night::start(
        "stubborn() { trap '' TERM; echo $BASHPID >> pids; \"$@\"; }; export FARSIDE_CHILDREN=local; mkfifo never; touch pids
        stubborn exec sleep 900 &
        (stubborn exec setsid sleep 900 &)
        stubborn read <> never &
        until [ $(wc -l < pids) = 3 ]; do sleep 0.02; done; touch ready; wait",
    );
    night.cluster.farside(&["cancel", "--grace=1s", "night"]).success();
    let pids = std::fs::read_to_string(night.folder.path().join("pids")).unwrap();
    let left: Vec<u32> =
        pids.lines().map(|pid| pid.parse().unwrap()).filter(|&pid| farside_e2e::is_alive(pid)).collect();
    left.iter().for_each(|&pid| signal(pid, Signal::KILL));
    assert!(left.is_empty(), "{left:?} of {pids}");
}
