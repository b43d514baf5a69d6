//! A job as a tree of processes, under one budget, name, quota and reservation.

use std::process::Command;

use farside_e2e::{Cluster, Program, Run, Running, Signal, is_alive, scratch, signal, wait_for, wait_until};
use farside_launch::Stats;

const MIB: u64 = 1 << 20;

struct Night {
    cluster: Cluster,
    folder: tempfile::TempDir,
}

impl Night {
    fn new() -> Self {
        Self { cluster: Cluster::start(4, "512MiB"), folder: scratch() }
    }

    /// A job of 200 MiB that runs this script, in which `$TREE` is `tree.c`.
    fn script(&self, options: &[&str], script: &str) -> Command {
        let options = [&["--local-memory=200MiB", "--stats=stats.json", "--name=night"], options].concat();
        let mut job = self.cluster.run(&options, "sh");
        job.args(["-c", script]).env("TREE", Program::compile("tree.c", &[]).stock).current_dir(&self.folder);
        job
    }

    fn stats(&self) -> Stats {
        serde_json::from_slice(&std::fs::read(self.folder.path().join("stats.json")).unwrap()).unwrap()
    }

    fn let_go(&self) {
        std::fs::write(self.folder.path().join("go"), "").unwrap();
    }

    fn await_empty_cluster(&self) {
        wait_until("the job to leave", || {
            self.cluster.status().used_bytes() == 0 && self.cluster.status().jobs.is_empty()
        });
    }
}

fn holders<const N: usize>(job: &Running) -> [u32; N] {
    let pids = || job.stdout().lines().filter_map(|it| it.strip_prefix("holding ")?.parse().ok()).collect::<Vec<_>>();
    wait_for("the steps to fill their heaps", || pids().try_into().ok())
}

fn resident_bytes(pid: u32) -> u64 {
    farside_launch::memory::process_bytes(pid, "status", "VmRSS:").unwrap()
}

/// `tree.c` starts no thread of its own.
fn has_runtime(pid: u32) -> bool {
    std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().count() > 1
}

#[test]
fn a_child_is_far_however_it_is_started() {
    let night = Night::new();
    for how in ["system", "popen", "spawn", "vfork", "fork", "fexecve"] {
        assert_eq!(night.script(&[], &format!("exec $TREE {how} 256")).success(), "ok\nok\n", "{how}");
        assert!(night.stats().peak_far_bytes >= 512 * MIB, "{how}: {:?}", night.stats().peak_far_bytes);
        night.await_empty_cluster();
    }
}

#[test]
fn steps_side_by_side_share_the_budget_and_outlive_a_lender() {
    let night = Night::new();
    let job = night.script(&[], "$TREE hold 200 go & $TREE hold 200 go & $TREE hold 200 go; wait").start();
    let steps: [_; 3] = holders(&job);
    assert!(steps.map(resident_bytes).iter().sum::<u64>() <= 200 * MIB);
    let status = night.cluster.status();
    assert!(status.jobs.len() == 1 && status.jobs[0].far_bytes >= 600 * MIB);
    night.cluster.kill(night.cluster.wait_for_busiest());
    night.let_go();
    assert!(job.finish().success().ends_with("ok\nok\nok\n"));
    let stats = night.stats();
    assert!(
        stats.peak_local_bytes <= 200 * MIB
            && stats.fetched_bytes >= 400 * MIB
            && stats.peak_reserved_bytes >= 600 * MIB,
        "{stats:?}"
    );
}

#[test]
fn a_step_starts_only_once_its_parent_has_made_room() {
    let (night, program) = (Night::new(), Program::compile("workers/beside_a_full_parent.c", &[]).stock);
    let parents_kib: u64 = night.script(&[], "exec $0").arg(&program).success().trim().parse().unwrap();
    assert!(parents_kib << 10 <= 176 * MIB, "{parents_kib} KiB");
}

#[test]
fn a_step_waits_for_room_that_takes_seconds_to_make() {
    let (night, program) = (Night::new(), Program::compile("workers/beside_a_full_parent.c", &[]).stock);
    let mut job = night.script(&[], "exec $0 --wait").arg(&program).start();
    job.wait_for_output("full\n");
    (0..4).for_each(|lender| night.cluster.process(lender).signal(Signal::STOP));
    job.send_line("");
    std::thread::sleep(std::time::Duration::from_secs(2));
    (0..4).for_each(|lender| night.cluster.process(lender).signal(Signal::CONT));
    let parents_kib: u64 = job.finish().success().lines().last().unwrap().parse().unwrap();
    assert!(parents_kib << 10 <= 176 * MIB, "{parents_kib} KiB");
}

#[test]
fn tiny_children_push_out_no_heap_that_fits() {
    let night = Night::new();
    let script =
        r#"exec /usr/bin/python3 -c 'import os; kept = b"x" * (100 << 20); os.system("sleep 2" + " | cat" * 5)'"#;
    night.script(&[], script).success();
    assert_eq!(night.stats().written_bytes, 0);
}

#[test]
fn fifteen_tiny_children_push_out_no_heap_that_fits() {
    let night = Night::new();
    let script = "import os; kept = b'x' * (280 << 20); os.system('sleep 2' + ' | cat' * 14)";
    let mut job = night.cluster.run(&["--local-memory=560MiB", "--stats=stats.json"], "/usr/bin/python3");
    job.args(["-c", script]).current_dir(&night.folder).success();
    assert_eq!(night.stats().written_bytes, 0);
}

#[test]
fn the_peak_counts_once_what_forked_children_share_with_their_parent() {
    let (night, program) = (Night::new(), Program::compile("workers/beside_a_full_parent.c", &[]).stock);
    let job = night.script(&[], "exec $0 go").arg(program).start();
    job.wait_for_output("of local memory, and none of that can go");
    night.let_go();
    job.finish().success();
    let peak_mib = night.stats().peak_local_bytes / MIB;
    assert!((140..200).contains(&peak_mib), "{peak_mib}");
}

#[test]
fn a_killed_step_gives_back_its_far_memory_and_its_share() {
    let night = Night::new();
    let job = night.script(&[], "$TREE hold 300 never; $TREE use 120 go; true").start();
    let [first] = holders(&job);
    signal(first, Signal::KILL);
    let [_, second] = holders(&job);
    wait_until("the second heap to be wholly local", || resident_bytes(second) > 120 * MIB);
    wait_until("the first heap to go", || night.cluster.status().jobs[0].far_bytes < 200 * MIB);
    night.let_go();
    job.finish().success();
}

#[test]
fn a_quota_bounds_the_sum_of_the_heaps() {
    let night = Night::new();
    night.cluster.directory().set_quota("team", Some(300 * MIB)).unwrap();
    let script = "$TREE work 250; $TREE grow 100; $TREE spawn 200; $TREE work 250; true";
    assert_eq!(night.script(&["--owner=team", "--reserve=300MiB"], script).success(), "ok\nok\nrefused\nok\n");
}

#[test]
fn small_children_call_no_lender_and_see_their_usual_environment() {
    let night = Night::new();
    let script = "echo ready; read line; env -i A=1 LD_PRELOAD=libm.so.6 env | cat; sh -c 'ulimit -s'; ulimit -s";
    let mut job = night.script(&[], script).start();
    job.wait_for_output("ready");
    (0..4).for_each(|lender| night.cluster.kill(lender));
    job.send_line("");
    let output = job.finish().success();
    let ["ready", "A=1", "LD_PRELOAD=libm.so.6", inner, outer] = output.lines().collect::<Vec<_>>()[..] else {
        panic!("{output}")
    };
    assert_eq!(inner, outer);
}

#[test]
fn children_can_be_kept_local_and_a_large_local_one_is_named() {
    let night = Night::new();
    let fixed = Program::compile("tree.c", &["-static"]).stock;
    for (options, step) in [
        (&["--children=local"][..], "$TREE"),
        (&[], "FARSIDE_CHILDREN=local $TREE"),
        (&[], "prlimit --nofile=500 $TREE"),
        (&[], fixed.to_str().unwrap()),
    ] {
        let job = night.script(options, &format!("{step} hold 250 go; rm go")).start();
        let [pid] = holders(&job);
        assert!(resident_bytes(pid) > 250 * MIB);
        wait_until("its name", || job.stderr().contains(&format!("({pid}) has")));
        night.let_go();
        assert!(job.finish().success().ends_with("ok\n"));
    }
}

#[test]
fn a_job_lasts_as_long_as_a_child_that_has_far_memory() {
    let night = Night::new();
    let mut job = night.script(&[], "sh -c '$TREE hold 300 go; $TREE hold 300 again; true' & wait").start();
    let [_] = holders(&job);
    job.signal(Signal::KILL);
    wait_until("the script to end", || !job.is_running());
    night.let_go();
    let [_, second] = holders(&job);
    assert!(resident_bytes(second) < 200 * MIB && job.stdout().contains("ok"));
    night.cluster.farside(&["cancel", "night"]).success();
    assert!(!is_alive(second));
    night.await_empty_cluster();
    job.wait();
}

#[test]
fn cancelling_ends_every_process() {
    let night = Night::new();
    let script = "trap '' TERM; $TREE hold 250 no & $TREE hold 1 no & FARSIDE_CHILDREN=local $TREE hold 1 no & wait";
    let job = night.script(&[], script).start();
    let steps: [_; 3] = holders(&job);
    night.cluster.farside(&["cancel", "--grace=100ms", "night"]).success();
    wait_until("the steps to end", || !steps.into_iter().any(is_alive));
    night.await_empty_cluster();
}

#[test]
#[ignore = "it starts ten thousand threads"]
fn a_crowd_of_far_steps_ends_and_leaves_nothing_behind() {
    // More than a job has process slots for, so the last ones are local.
    const STEPS: usize = 270;
    let night = Night::new();
    let script = format!("for step in $(seq {STEPS}); do $TREE hold 1 go & done; read line; $TREE work 256; wait");
    let mut job = night.script(&[], &script).start();
    let steps: [_; STEPS] = holders(&job);
    assert!(steps.into_iter().filter(|&pid| has_runtime(pid)).count() > 200);
    night.let_go();
    wait_until("the steps to end", || job.stdout().matches("ok").count() == STEPS);
    job.send_line("");
    assert_eq!(job.finish().success().matches("ok").count(), STEPS + 1);
    assert!(!steps.into_iter().any(is_alive));
    night.await_empty_cluster();
}

#[test]
fn a_job_that_a_job_starts_is_its_own() {
    let night = Night::new();
    let job = night.script(&[], "farside run --local-memory=64MiB --name=inner -- $TREE hold 200 go; true").start();
    let [inner] = holders(&job);
    let status = night.cluster.status();
    let sizes: Vec<_> = status.jobs.iter().map(|job| (&*job.name, job.far_bytes >= 200 * MIB)).collect();
    assert!(sizes == [("night", false), ("inner", true)] && resident_bytes(inner) <= 64 * MIB, "{sizes:?}");
    night.let_go();
    assert!(job.finish().success().ends_with("ok\n"));
}

#[test]
fn forked_workers_have_far_heaps_beside_those_that_they_inherit() {
    // Three heaps and two snapshots take up to 850 MiB, in two copies.
    let night = Night { cluster: Cluster::start(4, "700MiB"), folder: scratch() };
    let workers = Program::compile("workers.c", &["-pthread"]).stock;
    // The first heap is wholly local at its fork in one case, and mostly far in the other. The fifth generation stays local.
    for (mib, generations, heaps) in [(16, 5, 4), (150, 3, 3)] {
        let output = night.script(&[], &format!("exec {} {mib} {generations}", workers.display())).success();
        assert_eq!(output, (0..generations).rev().map(|it| format!("ok {it}\n")).collect::<String>());
        assert!(night.stats().peak_reserved_bytes >= heaps * mib * MIB, "{:?}", night.stats().peak_reserved_bytes);
        night.await_empty_cluster();
    }
}

#[test]
fn forked_workers_outlive_a_lender() {
    let cluster = Cluster::start(4, "512MiB");
    let job = cluster
        .run(&["--local-memory=64MiB"], Program::compile("workers.c", &["-pthread"]).stock)
        .args(["80", "3"])
        .start();
    wait_until("a worker's heap", || !job.is_running() || cluster.status().used_bytes() > 330 * MIB);
    cluster.kill(0);
    assert_eq!(job.finish().success(), "ok 2\nok 1\nok 0\n");
}

#[test]
fn a_worker_starts_its_runtime_before_its_first_thread() {
    let program =
        Program::compile("worker_starts.c", &["-pthread", "-u", "malloc", "-l:libjemalloc_pic.a", "-lm"]).stock;
    let night = Night::new();
    for case in ["loading", "idle_main_thread"] {
        assert_eq!(night.script(&[], &format!("exec {} {case}", program.display())).success(), "ok\n", "{case}");
        assert!(night.stats().peak_reserved_bytes >= 32 * MIB, "{case}");
        night.await_empty_cluster();
    }
}

#[test]
fn a_forked_child_that_cannot_start_a_runtime_stays_local() {
    let (night, program) = (Night::new(), Program::compile("worker_starts.c", &["-pthread"]).stock);
    for case in ["namespace", "descriptors"] {
        assert_eq!(night.script(&[], &format!("exec {} {case}", program.display())).success(), "ok\n", "{case}");
    }
}
