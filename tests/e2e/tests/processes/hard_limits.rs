//! A job runs under a hard limit on its memory, as Slurm and Grid Engine can set.

use std::path::Path;
use std::process::Command;

use farside_e2e::{Cluster, Program, Run, command, root};

/// The last is Grid Engine's `h_vmem`, which limits the stack too.
const LIMITS: [&str; 3] = ["ulimit -v 64000000", "ulimit -d 10000000", "ulimit -v 10000000 -d 10000000 -s 8192"];

fn job(cluster: &Cluster, limit: &str, program: impl AsRef<Path>) -> Command {
    let mut shell = cluster.command("bash");
    shell
        .args(["-c", &format!(r#"{limit}; exec farside run --local-memory=128MiB "$@""#), "bash"])
        .arg(program.as_ref());
    shell
}

#[test]
fn its_first_process_steps_and_workers_have_far_memory_under_a_hard_limit() {
    let (cluster, script) = (Cluster::start(4, "512MiB"), root().join("tests/programs/process/under_a_limit.py"));
    for limit in LIMITS {
        assert_eq!(job(&cluster, limit, "python3").arg(&script).success(), "first\nchild\nworker\nstep\n", "{limit}");
    }
}

#[test]
fn a_forked_child_that_stays_local_under_a_low_limit_has_the_unused_addresses() {
    let script = "import os
heap = bytearray(100 << 20)
if not os.fork():
    blocks = [bytes(100 << 20) for _ in range(5)]
    os._exit(0)
print(os.wait()[1])";
    let cluster = Cluster::start(3, "256MiB");
    assert_eq!(job(&cluster, "ulimit -v 2097152", "python3").args(["-c", script]).success(), "0\n");
}

#[test]
fn a_script_sees_and_lowers_a_hard_limit_as_a_stock_one_does() {
    let script = "ulimit -Sv; ulimit -Hv; ulimit -Sv 3000000; sh -c 'ulimit -Sv; ulimit -Hv'; ulimit -v 200000; ulimit -v; ulimit -Hv
        sh -c 'ulimit -v'; dd if=/dev/zero of=/dev/null bs=300M count=1 2> /dev/null; echo $?; seq 100000 | sort -rn | head -1";
    let limit = "ulimit -v 4000000; ulimit -Sv 3500000";
    let stock = command("bash").args(["-c", &format!("{limit}; {script}")]).success();
    assert_eq!(job(&Cluster::start(3, "512MiB"), limit, "bash").args(["-c", script]).success(), stock);
}

#[test]
fn a_scripts_lower_hard_limits_outlast_each_kind_of_exec() {
    let script = r#"show='ulimit -Sv; ulimit -Hv; ulimit -Sd; ulimit -Hd; env | grep -c FARSIDE_JOB'
        ulimit -v 900000; ulimit -Sv 800000; sh -c "$show"; sh -c 'sh -c "$0"; true' "$show"; FARSIDE_CHILDREN=local sh -c "$show"
        (ulimit -n 200; sh -c "$show"); ulimit -d 700000; sh -c "$show"; exec sh -c "$show; true""#;
    let cluster = Cluster::start(3, "128MiB");
    for limit in ["ulimit -v 4000000", "ulimit -v 4000000 -d 3000000", "ulimit -d 3000000"] {
        let stock = command("bash").args(["-c", &format!("{limit}; {script}")]).success();
        assert_eq!(job(&cluster, limit, "bash").args(["-c", script]).success(), stock, "{limit}");
    }
}

#[test]
fn tuned_loops_are_right_under_a_hard_limit() {
    let program = Program::compile("exits/exits.cpp", &["-std=c++20", "-Wl,-z,now"]);
    let (tuned, cluster) = (program.tune(&[]), Cluster::start(3, "256MiB"));
    for (limit, pattern) in LIMITS.into_iter().chain(["ulimit -v 2097152"]).zip(["0", "1", "2", "1"]) {
        assert_eq!(
            job(&cluster, limit, &tuned).args(["return", pattern]).success(),
            "all stores are there\n",
            "{limit}"
        );
    }
}

#[test]
fn a_tuned_job_keeps_most_of_its_threads_under_a_hard_limit() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("process/counts_threads.c", &[]));
    let count = |program: &Path| -> u32 {
        job(&cluster, "ulimit -Ss 8192; ulimit -v 8000000", program).success().trim().parse().unwrap()
    };
    let (untuned, tuned) = (count(&program.far), count(&program.tune(&[])));
    assert!(tuned * 10 >= untuned * 8, "{tuned} of {untuned}");
}

#[test]
fn a_step_that_starts_its_threads_first_has_far_memory_under_a_hard_limit() {
    let program = Program::compile("process/threads_first.c", &["-fno-builtin"]).stock;
    let (cluster, limit) = (Cluster::start(3, "512MiB"), "ulimit -Ss 8192; ulimit -v 8000000");
    assert_eq!(job(&cluster, limit, "bash").args(["-c", r#""$0"; true"#]).arg(program).success(), "far\n");
}

#[test]
fn mappings_still_work_once_the_threads_that_filled_a_limit_have_ended() {
    let script = "import mmap, threading
heap, stop, threads = bytearray(b'7') * (96 << 20), threading.Event(), []
try:
    while True:
        thread = threading.Thread(target=stop.wait)
        thread.start()
        threads.append(thread)
except RuntimeError: stop.set()
for thread in threads: thread.join()
print(mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE)[-1])";
    let (cluster, limit) = (Cluster::start(3, "384MiB"), "ulimit -Ss 8192; ulimit -v 8000000");
    assert_eq!(job(&cluster, limit, "python3").args(["-c", script]).success(), "0\n");
}

#[test]
fn a_job_that_is_refused_more_threads_or_mappings_goes_on() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("process/fills_a_limit.c", &[]).stock);
    for limit in ["ulimit -Ss 8192; ulimit -d 3000000", "ulimit -Ss 8192; ulimit -v 4000000"] {
        for arguments in [&[][..], &["mappings"]] {
            assert_eq!(job(&cluster, limit, &program).args(arguments).success(), "filled\n", "{limit} {arguments:?}");
        }
    }
}

#[test]
fn a_budget_that_a_hard_limit_cuts_short_is_said_to_be() {
    const WORDS: &str = "keep at most 120.0 MiB local";
    let cluster = Cluster::start(3, "64MiB");
    let mut running = job(&cluster, "ulimit -v 2097152", "--name=nightly").arg("cat").start();
    running.send_line("ready");
    running.wait_for_output("ready");
    let answer = |size| cluster.farside(&["budget", "nightly", size]).finish().stderr;
    assert!(answer("256MiB").contains(WORDS));
    assert!(!answer("96MiB").contains("at most"));
    assert!(running.finish().stderr.contains(WORDS));
}
