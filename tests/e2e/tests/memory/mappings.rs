//! Every system call that changes a mapping does in a job what it does in the stock build, however it is made.
//!
//! `journal/system-calls-that-change-mappings.md` has the table that these tests stand for.

use farside_e2e::{Cluster, Program, Run, command, scratch, tools};
use farside_launch::Stats;

const BUDGET_MIB: u64 = 48;
const OPTIONS: [&str; 2] = ["--local-memory", "48MiB"];
const LOCAL_CHILDREN: [&str; 3] = ["--local-memory", "48MiB", "--children=local"];
const ROUTES: [&str; 3] = ["wrapper", "syscall", "inline"];

fn calls() -> (Program, Cluster) {
    (Program::compile("mappings/calls.c", &["-pthread"]), Cluster::start(3, "512MiB"))
}

macro_rules! as_in_the_stock_build {
    ($($case:ident)*) => {$(
        #[test]
        fn $case() {
            let (program, cluster) = calls();
            for route in ROUTES {
                let arguments = [stringify!($case), route];
                let output = cluster.run(&OPTIONS, &program.far).args(arguments).finish().success_within(BUDGET_MIB);
                assert_eq!(output, program.stock_output(&arguments), "by {route}");
            }
        }
    )*};
}

as_in_the_stock_build! {
    protection_outlasts_eviction write_barrier reserve_then_commit protection_while_others_read generated_code
    guards_of_fiber_stacks guard_advice protection_keys protection_of_pinned_pages every_advice advice_by_process locking
    files_at_fixed_addresses shared_memory_segments moving placement_and_queries children_stay_ordinary
    attributes_in_a_forked_child protection_under_stray_reads file_mapped_while_others_read
    large_writable_code opened_later grown_from_a_small_mapping
}

#[test]
fn forked_descendants_change_their_mappings_as_in_the_stock_build() {
    descendants_are_as_stock(&OPTIONS);
}

#[test]
fn forked_descendants_that_are_kept_local_change_their_mappings_as_in_the_stock_build() {
    descendants_are_as_stock(&LOCAL_CHILDREN);
}

fn descendants_are_as_stock(options: &[&str]) {
    let (program, cluster) = calls();
    for case in ["moving", "every_advice", "locking", "protection_outlasts_eviction", "files_at_fixed_addresses"] {
        for (route, generations) in [("wrapper", "1"), ("syscall", "2")] {
            let [stock, far] = [command(&program.stock), cluster.run(options, &program.far)]
                .map(|mut run| run.args([case, route]).env("GENERATIONS", generations).success());
            assert_eq!(far, stock, "{case} by {route}");
        }
    }
}

#[test]
fn vast_reservations_are_granted_without_a_word() {
    let (program, cluster) = calls();
    for arguments in ROUTES.map(|route| ["mapped_in_whole_gigabytes", route]) {
        let job = cluster.run(&OPTIONS, &program.far).args(arguments).finish();
        // That notice depends on how busy the machine is.
        assert!(job.stderr.lines().all(|line| line.starts_with("farside: this job is thrashing")), "{}", job.stderr);
        assert_eq!(job.success_within(BUDGET_MIB), program.stock_output(&arguments));
    }
}

#[test]
fn little_of_a_vast_local_reservation_can_be_made_writable() {
    let (program, cluster) = calls();
    let job = cluster.run(&OPTIONS, &program.far).args(["opening_a_vast_reservation", "wrapper"]).finish();
    assert!(job.stderr.contains("Reserve addresses with PROT_NONE"), "{job:#?}");
    assert_eq!(job.success_within(BUDGET_MIB), "done\n");
}

/// With `proc_mem.force_override=never`, `/proc/self/mem` does not give protected pages. Here it gives none.
#[test]
fn protected_pages_are_evicted_without_the_help_of_proc() {
    let (program, cluster) = calls();
    if !command("unshare").args(["-m", "true"]).output().unwrap().status.success() {
        return farside_e2e::skip("it needs a mount namespace");
    }
    for case in
        ["protection_outlasts_eviction", "protection_of_pinned_pages", "guards_of_fiber_stacks", "generated_code"]
    {
        let (mut shell, arguments) = (cluster.command("unshare"), [case, "wrapper"]);
        shell.args(["-m", "sh", "-c", "mount --bind /dev/null /proc/$$/mem && exec farside run \"$@\"", "sh"]);
        let job = shell.args(OPTIONS).arg(&program.far).args(arguments).finish();
        assert_eq!(job.success_within(BUDGET_MIB), program.stock_output(&arguments));
    }
}

/// This reads until the last writer has gone.
#[test]
fn a_child_that_outlives_the_job_stays_ordinary() {
    let (program, cluster) = calls();
    for route in ROUTES {
        let [stock, far] = [command(&program.stock), cluster.run(&OPTIONS, &program.far)]
            .map(|mut run| String::from_utf8(run.args(["leave_an_orphan", route]).output().unwrap().stdout).unwrap());
        assert_eq!((far.matches("done").count(), &far), (2, &stock), "{route}");
    }
}

#[test]
fn what_cannot_be_granted_fails_and_says_why() {
    let (program, cluster) = calls();
    for route in ROUTES {
        let outcome = cluster.run(&OPTIONS, &program.far).args(["refused_calls", route]).finish();
        for call in ["mlockall", "an mlock", "mseal", "madvise", "a mapping at a fixed address"] {
            assert!(outcome.stderr.contains(&format!("refused {call}")), "{}\n{}", outcome.stdout, outcome.stderr);
        }
        assert_eq!(outcome.success(), "done\n");
    }
}

#[test]
fn a_job_may_start_another() {
    let ((program, cluster), inner) = (calls(), ["every_advice", "inline"]);
    let mut outer = cluster.run(&OPTIONS, &program.far);
    outer
        .args(["parent_of", "inline"])
        .arg(tools().join("farside"))
        .arg("run")
        .args(OPTIONS)
        .arg(&program.far)
        .args(inner);
    assert_eq!(outer.finish().success(), program.stock_output(&inner) + "done\n");
}

#[test]
fn rewritten_loops_neither_touch_protected_pages_nor_go_round_them() {
    let program = Program::compile("mappings/loops.c", &["-pthread"]);
    let tuned = program.tune(&["32", "all"]);
    let explanation = command("farside").arg("explain").arg(&tuned).success();
    for kind in ["gather", "shared"] {
        let is_there = explanation.lines().any(|line| line.trim_start().starts_with(kind));
        assert!(is_there, "no section is {kind}, so this test would prove nothing:\n{explanation}");
    }
    let (cluster, folder) = (Cluster::start(3, "512MiB"), scratch());
    let stats = folder.path().join("stats.json");
    for case in
        ["guards", "holes", "bare_holes", "library_holes", "by_libc_handle", "racing_guards", "barriers", "frozen"]
    {
        let mut job = cluster.run(&["--local-memory", "64MiB", "--stats", stats.to_str().unwrap()], &tuned);
        assert_eq!(job.args(["128", case]).finish().success_within(64), program.stock_output(&["128", case]), "{case}");
    }
    // The last case makes 300,000 reads of a read-only table, which are still gathered.
    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(stats.faults < 30_000, "{} faults", stats.faults);
}

#[test]
fn rewritten_loops_read_zeros_from_pages_that_were_purged_beside_other_threads() {
    let (program, cluster) = (Program::compile("mappings/purges.c", &[]), Cluster::start(4, "256MiB"));
    let (tuned, expected) = (program.tune(&["10"]), program.stock_output(&["10"]));
    for governor in [&[][..], &["--governor", "general"]] {
        assert_eq!(cluster.run(&[&OPTIONS, governor].concat(), &tuned).arg("10").success(), expected);
    }
}
