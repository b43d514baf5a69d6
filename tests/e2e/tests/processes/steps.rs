//! A process sees its own limits, and one that has no far memory yet may do all that a stock one may.

use farside_e2e::{Cluster, Program, Run, command, scratch};
use farside_launch::Stats;

const FIRST: &str = "exec $0";
const STEP: &str = "$0";
const WORKER: &str = "exec $0 fork";

/// Compares `steps.c` with its plain run, after the script's `prelude`. Returns the least far memory that any of the jobs had.
fn as_in_a_plain_run(prelude: &str, positions: &[&str], deeds: &str) -> u64 {
    let program = Program::compile("steps.c", &["-pthread"]).stock;
    let (cluster, folder) = (Cluster::start(3, "256MiB"), scratch());
    let far_bytes = |position| {
        let script = format!("{prelude}\n{position} {deeds}; exit");
        let plain = command("bash").args(["-ec", &script]).arg(&program).success();
        let mut job = cluster.run(&["--local-memory=96MiB", "--stats=stats.json"], "bash");
        assert_eq!(job.args(["-ec", &script]).arg(&program).current_dir(&folder).success(), plain, "{script}");
        let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
        stats.peak_reserved_bytes
    };
    positions.iter().map(far_bytes).min().unwrap()
}

/// The same, for deeds after which the process is still far.
fn and_then_far(prelude: &str, positions: &[&str], deeds: &str) {
    assert!(as_in_a_plain_run(prelude, positions, &format!("{deeds} fill=120")) >= 120 << 20, "{deeds}");
}

#[test]
fn a_process_has_its_own_soft_limit_on_files_and_can_open_that_many() {
    and_then_far("ulimit -Sn 1024", &[FIRST, STEP, WORKER], "files open_all fill=120 files open_all local");
    let (cluster, script) =
        (Cluster::start(3, "64MiB"), "ulimit -Sn 1000; farside run --local-memory 64MiB sh -c 'ulimit -Sn'");
    assert_eq!(cluster.command("sh").args(["-c", script]).success(), "1000\n");
}

#[test]
fn it_may_set_any_usual_limit_on_files() {
    for deeds in ["soft_files=4096", "files=2048", "files=1024 exec files"] {
        and_then_far("ulimit -Sn 1024", &[FIRST, STEP, WORKER], deeds);
    }
}

#[test]
fn a_small_child_has_all_the_numbers_under_a_hard_limit() {
    and_then_far("ulimit -n 1024", &[STEP], "files open_all");
    as_in_a_plain_run("", &[STEP], "files=10 open_all fill=120");
}

#[test]
fn a_small_last_command_may_do_what_a_small_step_may() {
    for deeds in ["bare_fork", "no_network", "own_files", "files=10 open_all"] {
        as_in_a_plain_run("/bin/true", &[FIRST], deeds);
    }
}

#[test]
fn limits_on_memory_count_the_programs_own() {
    for limit in ["addresses", "data"] {
        let deeds = format!("{limit}=300 share=20 thread fill=301 map=301 local exec {limit} fill=301");
        and_then_far("", &[FIRST, STEP, WORKER], &deeds);
    }
    and_then_far("ulimit -v 300000", &[FIRST, STEP], "addresses share=2000 local");
    and_then_far("ulimit -v 300000", &[WORKER], "addresses fill=301 local");
}

#[test]
fn another_of_the_jobs_processes_may_set_them() {
    as_in_a_plain_run("", &[STEP, WORKER], "limited_by_child=300 stock_exec addresses fill=301");
    and_then_far(
        "",
        &[FIRST, STEP, WORKER],
        "limited_by_child=300 addresses share=20 fill=301 exec addresses fill=301",
    );
    and_then_far("prlimit --pid $$ --as=4000000000; lines=$(seq 200000)", &[STEP], "addresses");
}

fn run_limit_at_exec(case: &str) -> String {
    let (cluster, program) = (Cluster::start(4, "128MiB"), Program::compile("limit_at_exec.c", &[]));
    let folder = scratch();
    cluster.run(&["--local-memory=96MiB"], program.stock).arg(case).current_dir(folder.path()).success()
}

#[test]
fn a_supervisors_limit_on_memory_holds_if_its_child_is_starting_a_local_program() {
    assert_eq!(run_limit_at_exec("race"), "0 of 1000 limits were lost\n");
}

#[test]
fn a_supervisors_limit_on_memory_holds_during_an_exec_through_syscall() {
    assert_eq!(run_limit_at_exec("race_raw"), "0 of 1000 limits were lost\n");
}

#[test]
fn a_supervisors_limit_on_memory_holds_during_an_exec_without_a_free_descriptor() {
    assert_eq!(run_limit_at_exec("race_full"), "0 of 1000 limits were lost\n");
}

#[test]
fn a_supervisors_limit_on_memory_holds_during_an_exec_by_a_bare_instruction() {
    assert_eq!(run_limit_at_exec("race_bare"), "0 of 1000 limits were lost\n");
}

#[test]
fn a_small_childs_bare_exec_is_refused_if_it_would_lose_a_limit_on_memory() {
    assert_eq!(run_limit_at_exec("bare"), "EPERM\n");
}

#[test]
fn a_supervisors_limit_on_memory_holds_if_its_childs_runtime_has_yet_to_start() {
    assert_eq!(run_limit_at_exec("early"), "0 of 1 limits were lost\n");
}

#[test]
fn a_supervisors_limit_on_memory_holds_while_its_childs_runtime_starts() {
    assert_eq!(run_limit_at_exec("spawn"), "0 of 300 limits were lost\n");
}

#[test]
fn a_limit_on_memory_outlasts_an_exec_through_syscall() {
    assert_eq!(run_limit_at_exec("raw"), "0 of 1 limits were lost\n");
}

#[test]
fn a_process_with_a_limit_on_memory_can_map_after_a_failed_exec() {
    for case in ["too_long", "busy_file"] {
        assert_eq!(run_limit_at_exec(case), "mapped\n", "{case}");
    }
}

#[test]
fn a_sigsegv_that_is_sent_waits_while_it_is_blocked() {
    and_then_far("", &[FIRST, STEP, WORKER], "hold_sigsegv fill=120 map=1 take_sigsegv");
}

#[test]
fn no_timer_makes_a_bare_read_of_a_large_file_fail() {
    as_in_a_plain_run("", &[FIRST], "large_file");
}

#[test]
fn a_small_child_may_enter_namespaces() {
    and_then_far("", &[STEP, WORKER], "mounts thread");
    and_then_far("", &[STEP, WORKER], "thread mounts own_files exec");
    for deeds in ["users thread fill=120", "users=1 exec fork fill=120"] {
        as_in_a_plain_run("", &[STEP, WORKER], deeds);
    }
}

#[test]
fn a_small_child_may_map_where_it_likes() {
    for first in ["fixed", "fixed=1", "unless_taken"] {
        let positions = if first == "fixed=1" { &[STEP][..] } else { &[STEP, WORKER] };
        as_in_a_plain_run("", positions, &format!("{first} touch unless_taken fill=120 touch fork fill=20 touch"));
    }
}

#[test]
fn a_small_child_may_confine_itself_or_fork_by_a_bare_instruction() {
    for deeds in ["no_network thread fill=120", "bare_fork fill=120"] {
        as_in_a_plain_run("", &[STEP, WORKER], deeds);
    }
}

#[test]
fn a_small_step_may_do_so_beside_other_threads() {
    as_in_a_plain_run("", &[STEP], "lasting_thread bare_fork no_network");
}

#[test]
fn it_is_still_small_with_a_break_or_a_reservation() {
    for deeds in
        ["sbrk=1 users touch fork touch sbrk=20", "reserve=999 touch bare_fork touch", "sbrk=1 no_network touch"]
    {
        as_in_a_plain_run("", &[STEP, WORKER], deeds);
    }
    for deeds in ["sbrk=1 own_files touch sbrk=120 touch", "reserve=999 touch own_files touch commit=120 fork touch"] {
        assert!(as_in_a_plain_run("", &[STEP, WORKER], deeds) >= 100 << 20, "{deeds}");
    }
}

#[test]
fn a_step_with_far_memory_is_told_why_it_cannot_enter_a_namespace() {
    let (program, cluster) = (Program::compile("steps.c", &["-pthread"]).stock, Cluster::start(3, "64MiB"));
    if command(&program).arg("users").success() != "users: 0\n" {
        return farside_e2e::skip("user namespaces are forbidden");
    }
    let outcome =
        cluster.run(&["--local-memory=96MiB"], "sh").args(["-c", "$0 fill=20 users; exit"]).arg(program).finish();
    assert!(outcome.stdout.ends_with("users: 22\n") && outcome.stderr.contains("several threads"), "{outcome:?}");
}

#[test]
fn a_script_that_names_no_interpreter_runs_under_a_limit() {
    let folder = scratch();
    let script = folder.path().join("script").display().to_string();
    let prelude =
        format!("echo 'lines=$(seq 200000); echo ${{#lines}}' > {script}; chmod +x {script}; ulimit -v 4000000");
    as_in_a_plain_run(&prelude, &[&script], "");
}

#[test]
fn a_step_with_openmp_may_fork_after_its_script_has_limited_the_stack() {
    and_then_far("ulimit -s 8192; export LD_PRELOAD=libgomp.so.1", &[FIRST, STEP], "fill=120 fork");
}

#[test]
fn an_exec_has_as_much_room_for_arguments_as_a_stock_one() {
    for limit in ["ulimit -Ss 2048", "ulimit -s 2048"] {
        as_in_a_plain_run(limit, &[FIRST, STEP], "most_words words=50000 words=40000");
    }
}

#[test]
fn large_thread_local_variables_leave_our_threads_their_stacks() {
    let folder = scratch();
    let build = "echo '__thread char scratch[1 << 20];' | clang-22 -xc - -shared -fPIC -o locals.so";
    command("sh").args(["-ec", build]).current_dir(&folder).success();
    and_then_far(&format!("export LD_PRELOAD={}/locals.so", folder.path().display()), &[FIRST, STEP], "");
}

#[test]
#[ignore = "it starts 300 programs beside a thread that thrashes"]
fn the_next_program_keeps_huge_pages_switched_off() {
    let (cluster, program) =
        (Cluster::start(3, "256MiB"), Program::compile("workers/huge_pages.c", &["-pthread", "-DSPAWNS"]));
    cluster.run(&["--local-memory=48MiB"], program.stock).arg("filter").success();
}

#[test]
fn a_process_that_counts_its_threads_finds_only_its_own() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("thread_count.c", &["-pthread"]).stock);
    for (position, arguments) in [(FIRST, "0 0"), (FIRST, "12 120"), (STEP, "0 0"), (STEP, "0 120"), (STEP, "2 20")] {
        let script = format!("{position} {arguments}; exit");
        let plain = command("sh").args(["-c", &script]).arg(&program).success();
        let mut job = cluster.run(&["--local-memory=96MiB"], "sh");
        assert_eq!(job.args(["-c", &script]).arg(&program).success(), plain, "{script}");
    }
}
