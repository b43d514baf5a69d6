//! What a program may do to its own process: close descriptors, give up rights, fork and protect from several threads.
//!
//! `journal/attack-on-the-process.md` says which of these once went wrong.

use std::path::PathBuf;

use farside_e2e::{Cluster, Program, Run, tools, wait_until};

const BUDGET_MIB: u64 = 48;
const OPTIONS: [&str; 2] = ["--local-memory", "48MiB"];

fn prepare() -> (Program, PathBuf, Cluster) {
    let program = Program::compile("process/process.c", &[]);
    let tuned = program.tune(&["go_on", "16"]);
    (program, tuned, Cluster::start(3, "512MiB"))
}

/// Runs a case tuned, compares it with the stock build, and returns what it said on standard error.
fn run(case: &str) -> String {
    let (program, tuned, cluster) = prepare();
    let outcome = cluster.run(&OPTIONS, &tuned).arg(case).finish();
    let stderr = outcome.stderr.clone();
    assert_eq!(outcome.success_within(BUDGET_MIB), program.stock_output(&[case]));
    stderr
}

macro_rules! as_in_the_stock_build {
    ($($case:ident)*) => {$(
        #[test]
        fn $case() {
            let stderr = run(stringify!($case));
            assert!(!stderr.contains("refused"), "{stderr}");
        }
    )*};
}

as_in_the_stock_build! {
    closing_all_by_syscall closing_all_inline closing_each_by_syscall closing_each_inline replacing_each_by_syscall
    replacing_each_inline lowering_the_file_limit changing_user changing_root filter_against_exec handler_set_after_vfork
    children_that_allocate protecting_while_a_child_lives barrier_with_forks neighbours_and_forks huge_reservations
    forks_in_a_handler setting_ids_meanwhile forking_during_zero_copy exec_among_busy_threads
    exit_among_busy_threads changing_root_and_ending_by_threads
    ending_by_threads_beside_a_ring filter_against_debugging
    changing_user_with_capabilities changing_user_without_capabilities closing_all_from_generated_code
    changing_ids_in_two_threads changing_user_after_a_thread_without_capabilities changing_user_under_a_filter
}

#[test]
fn daemonising() {
    let (program, tuned, cluster) = prepare();
    let outcome = cluster.run(&OPTIONS, &tuned).arg("daemonising").finish();
    assert!(!outcome.stderr.contains("refused"), "{outcome:#?}");
    assert_eq!(outcome.success_within(BUDGET_MIB), program.stock_output(&["daemonising"]));
    // Without its cluster, the daemon would stand still for good.
    wait_until("the daemon's end", || cluster.status().jobs.is_empty());
}

#[test]
fn what_would_cut_the_job_off_from_its_memory_is_refused() {
    for (case, words) in [
        ("filter_against_sockets", "allow socket, connect"),
        ("filter_that_kills_threads", "allow ioctl"),
        ("forbidding_new_files", "refused a limit of 0 open files"),
        ("leaving_the_file_table", "refused `unshare`"),
    ] {
        let stderr = run(case);
        assert!(stderr.contains(words), "{case}: {stderr}");
    }
}

#[test]
fn a_job_may_limit_its_address_space_and_its_data() {
    for case in ["limiting_the_address_space", "limiting_the_data"] {
        assert!(!run(case).contains("refused"), "{case}");
    }
}

#[test]
fn changing_pages_next_to_a_held_mutex() {
    run("changing_pages_next_to_a_held_mutex");
}

#[test]
fn a_job_that_runs_out_of_mappings_goes_on() {
    run("running_out_of_mappings");
}

#[test]
fn a_job_whose_descriptors_are_closed_unseen_says_so_and_reads_no_zeros() {
    let ((program, tuned, cluster), case) = (prepare(), "closing_each_from_generated_code");
    let outcome = cluster.run(&OPTIONS, &tuned).arg(case).finish();
    // The first line is printed before the descriptors are closed.
    assert!(!outcome.stdout.is_empty() && program.stock_output(&[case]).starts_with(&outcome.stdout), "{outcome:#?}");
    outcome.failure(78, &["Bad file descriptor"]);
}

#[test]
fn an_allocation_that_cannot_wake_the_store_ends_the_job_with_a_message() {
    let (_, tuned, cluster) = prepare();
    let outcome = cluster.run(&OPTIONS, &tuned).arg("closing_eventfds_from_generated_code").finish();
    outcome.failure(78, &["Bad file descriptor"]);
}

/// The first process of a container adopts orphans in the same way.
#[test]
fn a_subreaper_does_not_wait_for_the_processes_that_serve_it() {
    let ((program, _, cluster), case) = (prepare(), "waiting_for_all_children");
    let mut job = cluster.command(program.stock.to_str().unwrap());
    job.arg("as_a_subreaper").arg(tools().join("farside")).arg("run").args(OPTIONS).arg(&program.far).arg(case);
    assert_eq!(job.finish().success(), program.stock_output(&[case]));
}

#[test]
fn a_job_may_inherit_a_filter_against_debugging() {
    let (program, tuned, cluster) = prepare();
    let mut job = cluster.command(&program.stock);
    job.arg("without_debugging").arg(tools().join("farside")).arg("run").args(OPTIONS).arg(tuned).arg("go_on");
    assert_eq!(job.finish().success(), program.stock_output(&["go_on"]));
}

/// Each of these moves the libraries, and what `mmap` returns.
#[test]
fn a_job_runs_in_each_of_the_kernels_layouts() {
    let (program, tuned, cluster) = prepare();
    for layout in
        ["ulimit -s \"$(ulimit -Hs)\" && exec", "exec setarch -L", "ulimit -s \"$(ulimit -Hs)\" && exec setarch -R"]
    {
        let mut job = cluster.command("sh");
        job.args(["-c", &format!("{layout} \"$@\""), "sh", "farside", "run"]).args(OPTIONS).arg(&tuned).arg("go_on");
        assert_eq!(job.finish().success(), program.stock_output(&["go_on"]), "{layout}");
    }
}
