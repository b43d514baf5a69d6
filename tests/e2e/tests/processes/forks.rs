//! A forked child keeps its snapshot for as long as it lives. If Farside has to end a child, the whole job ends.
//!
//! Most cases are in `tests/programs/torture/snapshots.c`, and check themselves.

use std::path::Path;
use std::process::Command;

use farside_e2e::{
    Cluster, Outcome, Program, Run, Signal, command, processes_with, root, scratch, signal, skip, wait_until,
};

const PYTHON: &str = "/usr/bin/python3";

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn compile() -> Program {
    Program::compile("torture/main.c", &[root().join("tests/programs/torture/snapshots.c").to_str().unwrap()])
}

fn job(cluster: &Cluster, case: &str) -> Command {
    let mut job = cluster.run(&["--local-memory", "48MiB"], compile().far);
    job.args([case, "4", "48"]);
    job
}

/// Also waits for all that the job has left behind, and reads what that has written.
fn run(case: &str, lender_mib: u32) -> Outcome {
    let (cluster, folder) = (Cluster::start(3, &format!("{lender_mib}MiB")), scratch());
    let running = job(&cluster, case).env("MARK", folder.path()).start();
    wait_until("the job's processes to go", || {
        !running.is_running() && processes_with(folder.path().to_str().unwrap()).is_empty()
    });
    running.finish()
}

macro_rules! as_on_local_memory {
    ($($case:ident $lender_mib:literal)*) => {$(
        #[test]
        fn $case() {
            let case = stringify!($case);
            assert_eq!(command(compile().stock).args([case, "4", "48"]).success(), "ok\n");
            assert_eq!(run(case, $lender_mib).success(), "ok\n");
        }
    )*};
}

as_on_local_memory! {
    child_sees_no_later_write_to_untouched_pages 256
    child_keeps_what_its_parent_changes_in_any_way 384
    children_of_several_generations 384
    child_reads_ten_budgets 640
    child_keeps_protections 256
    grandchild_has_a_snapshot_of_its_own 384
    child_with_threads 256
    late_children_of_busy_threads 768
    old_bytes_go_with_their_children 256
    allocation_waits_for_a_brief_child 192
    child_has_no_thread_or_file_of_ours 256
    child_that_ends_only_its_thread 256
    child_closes_all_by_a_bare_call 256
    child_under_a_limit_on_file_sizes 256
    bare_fork_in_a_child 256
    fork_on_a_far_stack 256
    child_resizes_its_mappings 768
    child_resizes_a_mapping_with_no_descriptor_to_spare 256
    fork_under_filters_that_kill 256
    child_empties_pages_by_bare_advice 256
    worker_needs_no_old_bytes_of_what_it_has_overwritten 352
    workers_child_keeps_what_the_worker_has_overwritten 352
    children_move_a_page_by_a_bare_call 256
}

#[test]
fn a_child_that_cannot_be_served_ends_the_whole_job_with_one_message() {
    for (case, words) in [
        ("workers_that_cannot_be_served", "cannot fork"),
        ("worker_that_cannot_fork", "cannot fork"),
        ("fork_under_a_filter_against_its_needs", "forbids `socketpair`"),
    ] {
        let outcome = run(case, 256);
        outcome.failure(78, &[words]);
        let endings = outcome.stderr.lines().filter(|line| line.contains("`fork`"));
        assert!(outcome.stdout.is_empty() && endings.count() == 1, "{outcome:#?}");
    }
}

#[test]
fn snapshots_become_local_if_the_lenders_have_no_room_for_them() {
    let outcome = run("no_room_for_old_bytes", 256);
    assert!(outcome.stderr.contains("now in local memory"), "{outcome:#?}");
    assert_eq!(outcome.success(), "ok\n");
}

#[test]
fn a_parents_changes_stay_local_if_a_synced_childs_old_bytes_have_no_room() {
    let outcome = run("no_room_for_synced_bytes", 192);
    assert!(outcome.stderr.contains("The changes stay in local memory"), "{outcome:#?}");
    assert_eq!(outcome.success(), "ok\n");
}

#[test]
fn an_idle_parent_evicts_its_local_changes_once_the_room_has_returned() {
    assert_eq!(run("room_returns_to_an_idle_parent", 192).success(), "ok\n");
}

#[test]
fn a_parent_goes_on_without_room_if_only_one_child_of_several_has_synced() {
    assert_eq!(run("no_room_beside_one_synced_child_of_four", 256).success(), "ok\n");
}

#[test]
fn forks_need_no_descriptors_of_the_programs() {
    let (cluster, folder) = (Cluster::start(3, "256MiB"), scratch());
    for case in [
        "more_children_than_descriptors",
        "more_children_than_descriptors_without_threads",
        "fork_with_no_descriptor_to_spare",
    ] {
        let mut job = cluster.command("prlimit");
        job.arg("--nofile=512");
        // Without these rights, the limit also bounds the files that wait in sockets.
        if is_root() {
            job.args(["setpriv", "--bounding-set=-sys_resource,-sys_admin"]);
        }
        job.args(["farside", "run", "--local-memory", "48MiB", "--"]);
        job.arg(compile().far).args([case, "4", "48"]).env("MARK", folder.path());
        assert_eq!(job.success(), "ok\n", "{case}");
        wait_until("the job's processes to go", || processes_with(folder.path().to_str().unwrap()).is_empty());
    }
}

/// Each child takes several of their descriptors, so each of these limits has them lack another. Below 16 they keep none in their own tables.
fn no_child_is_left_waiting_without_files(name: &str) {
    let (cluster, folder) = (Cluster::start(3, "256MiB"), scratch());
    for spare in 0..4 {
        let running = job(&cluster, "children_when_the_input_ends").env("MARK", folder.path()).start();
        running.wait_for_output("ready");
        let process = named(name, folder.path());
        let is_free = |number: &u32| std::fs::read_link(format!("/proc/{process}/fd/{number}")).is_err();
        let limit = (0..).filter(is_free).nth(spare).unwrap();
        command("prlimit").args([format!("--pid={process}"), format!("--nofile={limit}")]).success();
        running.finish().failure(78, &["Too many open files"]);
        wait_until("the job's processes to go", || processes_with(folder.path().to_str().unwrap()).is_empty());
    }
}

#[test]
fn no_child_is_left_waiting_when_the_guardian_cannot_keep_its_files() {
    no_child_is_left_waiting_without_files("guardian");
}

#[test]
fn no_child_is_left_waiting_when_the_gatekeeper_cannot_keep_its_files() {
    no_child_is_left_waiting_without_files("gatekeeper");
}

fn named(name: &str, mark: &Path) -> u32 {
    let is_it = |id: &u32| {
        std::fs::read_to_string(format!("/proc/{id}/cmdline")).is_ok_and(|it| it.ends_with(&format!("\0{name}\0")))
    };
    processes_with(mark.to_str().unwrap()).into_iter().find(is_it).unwrap()
}

#[test]
fn a_fork_loses_no_descriptor_to_another_thread() {
    let cluster = Cluster::start(3, "256MiB");
    for (limits, way) in [("1024", None), ("256:2048", None), ("256:2048", Some("closes"))] {
        let mut job = cluster.command("prlimit");
        job.arg(format!("--nofile={limits}")).args(["farside", "run", "--local-memory=64MiB"]);
        assert_eq!(job.arg(Program::compile("workers/greedy_thread.c", &[]).stock).args(way).success(), "20\n");
    }
}

#[test]
fn a_program_that_a_forked_child_becomes_is_refused_nothing_while_the_childs_memory_lingers() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/lingering_memory.c", &[]).stock);
    let static_tool = Program::compile("workers/lingering_memory.c", &["-static"]).stock;
    for tool in [&program, &static_tool] {
        assert_eq!(cluster.run(&["--local-memory=64MiB"], &program).arg(tool).success(), "0 failed\n");
    }
}

#[test]
fn the_child_of_a_second_c_library_is_served() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/second_library.c", &[]));
    assert_eq!(cluster.run(&["--local-memory=48MiB"], program.stock).success(), "0 wrong\n");
}

#[test]
fn the_child_of_a_second_c_library_is_served_where_no_code_can_be_changed() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/second_library.c", &[]).stock);
    let mut job = cluster.command(Program::compile("workers/fixed_code.c", &[]).stock);
    assert_eq!(job.args(["farside", "run", "--local-memory=48MiB"]).arg(program).success(), "0 wrong\n");
}

#[test]
fn a_child_finds_its_handlers_where_no_code_can_be_changed() {
    let program = Program::compile("workers/handlers.c", &["-u", "malloc", "-l:libjemalloc_pic.a", "-lm"]).stock;
    let cluster = Cluster::start(3, "384MiB");
    let mut job = cluster.command(Program::compile("workers/fixed_code.c", &[]).stock);
    assert_eq!(job.args(["farside", "run", "--local-memory=48MiB"]).arg(program).success(), "0 wrong\n");
}

#[test]
fn a_child_that_has_no_room_for_our_threads_stays_local() {
    if !is_root() {
        return skip("only root can become a user of the test's own");
    }
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/few_threads.c", &[]).stock);
    for (index, spare) in (1..).zip(["30", "100", "250"]) {
        let (mut job, rights) = (cluster.command("setpriv"), "+sys_ptrace,+dac_override");
        job.arg(format!("--reuid={}", (index << 24) + std::process::id()));
        job.args(["--inh-caps", rights, "--ambient-caps", rights, "farside", "run", "--local-memory=256MiB"]);
        assert_eq!(job.arg(&program).arg(spare).success(), "8 right\n", "{spare}");
    }
}

#[test]
fn a_fork_waits_while_its_user_briefly_has_too_many_files_in_sockets() {
    if !is_root() {
        return skip("only root can become a user of the test's own");
    }
    let script = "import errno, os, socket, subprocess
table, (near, far) = bytearray(b'7') * (96 << 20), socket.socketpair()
holding = f'import os, time; os.write(1, b\".\"); os.read(0, 1); time.sleep(0.2); os.close({far.fileno()})'
holder = subprocess.Popen(['python3', '-c', holding], stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=[far.fileno()])
holder.stdout.read(1)
far.close()
try:
    while True: socket.send_fds(near, [b'x'], [1] * 200)
except OSError as error: assert error.errno == errno.ETOOMANYREFS
holder.stdin.close()
child = os.fork()
if not child: os._exit(table.count(b'7') != len(table))
print(os.waitpid(child, 0)[1])";
    let cluster = Cluster::start(3, "256MiB");
    let (mut job, rights) = (cluster.command("prlimit"), "+sys_ptrace,+dac_override");
    job.args(["--nofile=1024", "setpriv"]).arg(format!("--reuid={}", (9 << 24) + std::process::id()));
    job.args(["--inh-caps", rights, "--ambient-caps", rights, "farside", "run", "--local-memory=64MiB"]);
    assert_eq!(job.args(["python3", "-c", script]).success(), "0\n");
}

#[test]
fn a_fork_may_write_its_childs_id_to_far_memory() {
    let (cluster, program) = (Cluster::start(3, "384MiB"), Program::compile("workers/far_child_id.c", &[]));
    assert_eq!(cluster.run(&["--local-memory=48MiB"], program.stock).success(), "0 wrong\n");
}

#[test]
fn a_rehearsal_fails_if_a_child_is_ended() {
    let mut rehearsal = command("farside");
    rehearsal.args(["rehearse", "--"]).arg(compile().far).args(["worker_that_cannot_fork", "4", "128"]);
    rehearsal.finish().failure(1, &["cannot fork", "failed on far memory"]);
}

#[test]
fn a_child_that_outlives_the_job_keeps_its_snapshot() {
    for case in [
        "worker_outlasts_main",
        "child_outlives_an_exit",
        "child_outlives_an_exit_without_proc",
        "child_of_daemon",
        "child_outlives_a_raw_exit",
        "child_outlives_a_bare_exit",
        "child_outlives_a_bare_exit_of_the_last_thread",
        "child_outlives_a_quick_exit",
        "child_outlives_the_last_thread",
    ] {
        assert_eq!(run(case, 256).success(), "ok\n", "{case}");
    }
}

#[test]
fn no_thread_runs_on_while_an_exit_waits_for_the_guardian() {
    std::thread::scope(|scope| {
        for case in ["watchdog_exits", "watchdog_exits_at_once", "watchdog_exits_quickly", "watchdog_exits_by_syscall"]
        {
            scope.spawn(move || {
                let outcome = run(case, 256);
                assert!(outcome.status == 3 && outcome.stdout.is_empty(), "{outcome:#?}");
            });
        }
    });
}

#[test]
fn no_thread_runs_on_while_an_exit_waits_for_a_lender() {
    let (program, cluster) = (Program::compile("exits/exits.c", &[]).far, Cluster::start(3, "256MiB"));
    let job = cluster.run(&["--local-memory", "48MiB"], program).arg("late_commit").start();
    job.wait_for_output("ready");
    cluster.pause(cluster.wait_for_busiest());
    assert_eq!(job.finish().success(), "ready\n");
}

#[test]
fn an_exit_does_not_wait_beside_threads_that_nobody_can_halt() {
    let secretive = root().join("tests/programs/exits/secretive.c");
    let program = Program::compile("exits/small_stack.c", &[secretive.to_str().unwrap()]).stock;
    let cluster = Cluster::start(3, "256MiB");
    let mut job = cluster.command("setpriv");
    job.args(is_root().then_some("--bounding-set=-sys_ptrace")).args(["farside", "run", "--local-memory=48MiB"]);
    assert_eq!(job.arg(program).success(), "");
}

/// Runs these cases of `exits.c` side by side. Each must end with status 0, and with this output.
fn exit_cleanly(flags: &[&str], cases: &[&str], output: &str) {
    let program = Program::compile("exits/exits.c", flags).far;
    let (cluster, folder) = (Cluster::start(3, "512MiB"), scratch());
    let start = |case: &&str| {
        // Writing those is what needs the lock.
        let stats =
            flags.contains(&"-DLOCKED_FILES").then(|| format!("--stats={}", folder.path().join(case).display()));
        let options = Vec::from_iter(stats.as_deref().into_iter().chain(["--local-memory=48MiB"]));
        cluster.run(&options, &program).arg(case).env("MARK", folder.path()).start()
    };
    let jobs: Vec<_> = cases.iter().map(start).collect();
    wait_until("the jobs' processes to go", || {
        jobs.iter().all(|job| !job.is_running()) && processes_with(folder.path().to_str().unwrap()).is_empty()
    });
    for (case, job) in cases.iter().zip(jobs) {
        let outcome = job.finish();
        let mut lines: Vec<_> = outcome.stdout.lines().collect();
        lines.sort_unstable();
        assert!(outcome.status == 0 && lines.join(", ") == output, "{case}: {outcome:#?}");
    }
}

#[test]
fn an_exit_does_not_need_the_programs_allocator() {
    exit_cleanly(&["-DLOCKED_MALLOC", "-fno-builtin"], &["lock"], "child 1");
}

#[test]
fn an_exit_that_needs_a_halted_threads_lock_lets_it_go_on() {
    exit_cleanly(&["-DLOCKED_FILES"], &["lock"], "child 1, went on");
}

#[test]
fn a_thread_that_goes_on_finds_its_timer_armed() {
    exit_cleanly(&["-DLOCKED_FILES"], &["lock_and_timer"], "armed, child 1, went on");
}

#[test]
fn a_thread_that_goes_on_does_not_wake_early() {
    exit_cleanly(&["-DLOCKED_FILES"], &["lock_and_sleep", "lock_and_select"], "child 1, went on");
}

#[test]
fn an_exit_that_needs_the_lock_of_a_thread_that_cannot_go_on_ends_the_job() {
    let program = Program::compile("exits/exits.c", &["-DLOCKED_FILES"]).far;
    let (cluster, folder) = (Cluster::start(3, "256MiB"), scratch());
    let mut job = cluster.run(&["--local-memory=48MiB", "--stats=stats.json"], program);
    job.arg("lock_in_select").current_dir(&folder).env("MARK", folder.path());
    let outcome = job.finish();
    // The child that had stopped the guardian has been killed.
    processes_with(folder.path().to_str().unwrap()).into_iter().for_each(|id| {
        command("kill").args(["-CONT", &id.to_string()]).finish();
    });
    outcome.failure(78, &["exit has stalled"]);
    assert!(!outcome.stdout.contains("woke early"), "{outcome:#?}");
}

#[test]
fn an_exit_overflows_no_other_threads_stack() {
    exit_cleanly(&[], &["full_stack_and_no_child"], "");
    exit_cleanly(&[], &["context", "fiber", "small_thread", "full_stack", "full_main_stack"], "child 1");
}

#[test]
fn an_exit_sends_no_signal_that_a_filter_forbids() {
    exit_cleanly(&[], &["filter"], "child 1");
}

#[test]
fn an_exit_is_not_cut_short_by_the_programs_alarm() {
    exit_cleanly(
        &[],
        &["alarm", "alarm_and_thread", "alarm_by_sigterm", "thread_and_alarm_by_sigterm", "timer_in_use"],
        "child 1",
    );
}

#[test]
fn a_thread_that_runs_on_during_an_exit_outlives_no_fatal_signal() {
    let (program, cluster) = (Program::compile("exits/exits.c", &[]).far, Cluster::start(3, "512MiB"));
    let cases = [
        ("runs_on_raise", Signal::USR1),
        ("runs_on_pipe", Signal::PIPE),
        ("runs_on_alarm", Signal::ALARM),
        ("runs_on_alarm_by_sigterm", Signal::TERM),
    ];
    let start = |(case, signal)| (case, signal, cluster.run(&["--local-memory", "48MiB"], &program).arg(case).start());
    for (case, signal, job) in cases.map(start) {
        let outcome = job.finish();
        assert!([0, 128 + signal.as_raw()].contains(&outcome.status), "{case}: {outcome:#?}");
        assert!(!outcome.stdout.contains("survived"), "{case}: {outcome:#?}");
    }
}

#[test]
fn children_that_outlive_a_killed_job_finish_their_work() {
    for (case, output) in [
        ("child_outlives_a_kill", "outlived\nok\n"),
        ("child_reads_while_its_job_is_killed", "ok\n"),
        ("family_outlives_a_kill", "ok\n"),
    ] {
        let outcome = run(case, 256);
        assert!(outcome.stdout == output && outcome.status == 128 + Signal::KILL.as_raw(), "{outcome:#?}");
    }
}

#[test]
fn a_job_whose_gatekeeper_is_killed_ends_with_its_children_and_one_message() {
    let (cluster, folder) = (Cluster::start(3, "256MiB"), scratch());
    let running = job(&cluster, "child_reads_for_ever").env("MARK", folder.path()).start();
    running.wait_for_output("ready");
    let processes = || processes_with(folder.path().to_str().unwrap());
    signal(named("gatekeeper", folder.path()), Signal::KILL);
    wait_until("the job's processes to go", || !running.is_running() && processes().is_empty());
    let outcome = running.finish();
    outcome.failure(75, &[]);
    assert_eq!(outcome.stderr.matches("gatekeeper").count(), 1, "{outcome:#?}");
}

#[test]
fn a_child_may_wait_for_the_jobs_end() {
    assert_eq!(run("children_wait_for_the_job", 256).success(), "ok\n");
    assert_eq!(run("logger_waits_for_the_jobs_output", 256).success(), "ok\n");
}

#[test]
fn a_tuned_parent_changes_nothing_that_its_children_see() {
    let program = Program::compile("forked_loops.c", &[]);
    let (tuned, cluster) = (program.tune(&["32"]), Cluster::start(3, "768MiB"));
    assert_eq!(cluster.run(&["--local-memory", "64MiB"], &tuned).arg("96").success(), program.stock_output(&["96"]));
}

#[test]
fn pythons_pools_give_their_local_results_when_a_lender_dies() {
    let (cluster, script) = (Cluster::start(4, "512MiB"), root().join("tests/programs/python/pool.py"));
    let running = cluster.run(&["--local-memory", "64MiB"], PYTHON).arg(&script).start();
    running.wait_for_output("overwritten");
    cluster.kill(cluster.wait_for_busiest());
    assert_eq!(running.finish().success(), command(PYTHON).arg(script).success());
}

#[test]
fn a_child_does_not_have_the_secret() {
    let cluster = Cluster::start(3, "256MiB");
    let secret = farside_wire::Secret::from_bytes(&std::fs::read(cluster.secret_file()).unwrap());
    let text = serde_json::to_string(&secret).unwrap();
    let bytes: Vec<u8> = serde_json::from_str(&text).unwrap();
    let dump = job(&cluster, "child_prints_its_local_memory").output().unwrap();
    assert!(dump.status.success() && dump.stdout.len() > 100 << 10);
    // Half of it would be bad enough.
    for part in [&bytes[..16], &bytes[16..], &text.as_bytes()[text.len() / 2..]] {
        assert!(!dump.stdout.windows(part.len()).any(|window| window == part));
    }
}
