//! Sorts of arrays that do not fit give the stock result, the order of equal elements included, in a few sweeps.

use std::path::{Path, PathBuf};

use farside_e2e::{Cluster, Program, Run, command, scratch};
use farside_launch::Stats;

const MIB: u64 = 64;
/// Each key comes dozens of times at least.
const KEYS: &str = "1000";

fn cxx() -> (Program, PathBuf) {
    let program = Program::compile("sorts/sorts.cpp", &["-std=c++20", "-w"]);
    let tuned = program.tune(&["stable64,stable_anchored", "8", "2", KEYS]);
    (program, tuned)
}

fn rust() -> (Program, PathBuf) {
    rust_as("rust_sorts")
}

fn rust_as(name: &str) -> (Program, PathBuf) {
    let program = Program::make("tests/programs/sorts", name);
    let tuned = program.tune(&["stable64", "8", "2", KEYS]);
    (program, tuned)
}

fn cluster() -> Cluster {
    Cluster::start(4, "256MiB")
}

fn check(cluster: &Cluster, program: &Program, far: &Path, arguments: &[&str]) -> Stats {
    check_within(cluster, 48, program, far, arguments)
}

/// Compares a job's output with the stock build's.
fn check_within(cluster: &Cluster, local_mib: u64, program: &Program, far: &Path, arguments: &[&str]) -> Stats {
    let (folder, budget) = (scratch(), format!("{local_mib}MiB"));
    let stats = folder.path().join("stats.json");
    let options = ["--local-memory", &budget, "--stats", stats.to_str().unwrap()];
    let output = cluster.run(&options, far).args(arguments).finish().success_within(local_mib);
    assert_eq!(output, program.stock_output(arguments), "{arguments:?}");
    serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap()
}

/// Runs each case on two threads, and checks whether the runtime took its sorts over.
fn check_each((program, tuned): (Program, PathBuf), cases: &[&str], is_taken_over: bool) {
    let cluster = cluster();
    for case in cases {
        let stats = check(&cluster, &program, &tuned, &[case, &MIB.to_string(), "2", KEYS]);
        let moved = stats.sections.iter().any(|section| section.kind == "sort" && section.fetched_bytes > 0);
        assert_eq!(moved, is_taken_over, "{case}");
    }
}

#[test]
fn cxx_elements_that_are_only_bytes_are_moved_by_the_runtime() {
    check_each(cxx(), &["stable8", "stable_pairs", "stable_with_state"], true);
}

#[test]
fn other_cxx_elements_and_iterators_are_left_to_the_library() {
    check_each(cxx(), &["stable_anchored", "stable_deque", "stable_backwards", "stable_huge"], false);
}

#[test]
fn a_cxx_comparator_may_throw_and_the_buffer_may_be_short() {
    check_each(cxx(), &["stable_throwing", "stable_short_of_memory"], true);
}

#[test]
fn a_cxx_comparator_may_write_to_a_mutable_member() {
    check_each(cxx(), &["stable_mutable", "stable_mutable_one_way"], true);
}

#[test]
fn a_child_that_a_comparator_forks_can_finish_the_sort() {
    let ((program, tuned), cluster, arguments) = (cxx(), cluster(), ["stable_forking", &MIB.to_string(), "1", KEYS]);
    // The peak that `check` bounds would be the child's, whose memory is local.
    let (folder, mut job) = (scratch(), cluster.run(&["--local-memory=48MiB", "--stats=stats.json"], &tuned));
    assert_eq!(job.args(arguments).current_dir(&folder).success(), program.stock_output(&arguments));
    assert!(std::fs::read_to_string(folder.path().join("stats.json")).unwrap().contains("\"sort\""));
}

#[test]
fn qsort_is_stable_if_the_lenders_have_room_for_only_one_buffer() {
    let (program, arguments) = (cxx().0, ["qsort_short_of_memory", &MIB.to_string(), "1", KEYS]);
    let cluster = Cluster::start(4, "192MiB");
    let output = cluster.run(&["--local-memory", "48MiB"], &program.stock).args(arguments).finish().success();
    assert_eq!(output, program.stock_output(&arguments));
}

#[test]
fn rust_elements_are_moved_by_the_runtime_and_survive_a_panic() {
    check_each(rust(), &["stable8", "stable12", "owning", "panicking"], true);
}

/// LLVM then sees all of the sort's callers, and learns that it gets at least 21 elements.
#[test]
fn also_in_a_program_of_one_codegen_unit() {
    check_each(rust_as("rust_sorts_as_one"), &["stable8", "stable12", "owning", "panicking"], true);
}

#[test]
fn rust_elements_that_hold_a_cell_are_left_to_the_library() {
    check_each(rust(), &["counting"], false);
}

#[test]
fn input_may_be_in_order_or_mostly_one_key() {
    let ((program, tuned), cluster) = (cxx(), cluster());
    for shape in ["rising", "falling", "skewed"] {
        check(&cluster, &program, &tuned, &["stable64,qsort64", &MIB.to_string(), "1", KEYS, shape]);
    }
}

#[test]
fn qsort_compares_the_pairs_that_glibcs_does_in_a_stock_program() {
    let (program, arguments) =
        (cxx().0, ["qsort_by_no_order,qsort_throwing,qsort_huge,qsort8", &MIB.to_string(), "2", KEYS]);
    check(&cluster(), &program, &program.stock, &arguments);
}

#[test]
fn a_stable_sort_writes_its_array_only_a_few_times() {
    const BYTES: u64 = 192 << 20;
    let cluster = Cluster::start(4, "384MiB");
    // Making the array writes it once. The stock sorts write it far more often, and `qsort` takes a fault for most elements.
    for ((program, tuned), case, most_sweeps) in
        [(cxx(), "stable64", 4), (rust(), "stable64", 4), (cxx(), "qsort64", 7)]
    {
        let stats = check_within(&cluster, 80, &program, &tuned, &[case, &(BYTES >> 20).to_string(), "1", KEYS]);
        assert!(stats.written_bytes <= 2 * most_sweeps * BYTES, "{case}: {stats:#?}");
        assert!(stats.faults < BYTES / 64 / 20, "{case}: {stats:#?}");
    }
}

#[test]
fn keys_behind_pointers_are_fetched_ahead_of_the_comparisons() {
    const ROWS: u64 = ((2 * MIB) << 20) / 256;
    let cxx = Program::compile("sorts/sorts.cpp", &["-std=c++20", "-w"]);
    let (rust, cluster) = (Program::make("tests/programs/sorts", "rust_sorts"), cluster());
    for (program, case) in [(cxx, "qsort_indices"), (rust, "references")] {
        let (tuned, arguments) = (program.tune(&[case, "12", "1", KEYS]), [case, &(2 * MIB).to_string(), "1", KEYS]);
        let (folder, options) = (scratch(), ["--local-memory=56MiB", "--governor=general", "--stats=stats.json"]);
        let output = cluster.run(&options, &tuned).args(arguments).current_dir(&folder).success();
        assert_eq!(output, program.stock_output(&arguments));
        let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
        assert!(stats.faults + stats.misses < ROWS / 8, "{case}: {stats:#?}");
    }
}

#[test]
fn a_programs_own_copy_of_qsort_compares_the_pairs_that_glibcs_does() {
    let (program, tuned) = cxx();
    check(&cluster(), &program, &tuned, &["qsort_by_no_order", &MIB.to_string(), "2", KEYS]);
}

#[test]
fn a_lender_may_be_killed_during_a_sort() {
    for ((program, tuned), case) in [(cxx(), "stable64"), (cxx(), "qsort64"), (rust(), "stable64")] {
        let (cluster, arguments) = (cluster(), [case, &(2 * MIB).to_string(), "2", KEYS]);
        let job = cluster.run(&["--local-memory", "48MiB"], &tuned).args(arguments).start();
        job.wait_for_output("sorting\nsorting\n");
        cluster.kill(cluster.wait_for_busiest());
        assert_eq!(job.finish().success(), program.stock_output(&arguments));
    }
}

#[test]
fn outside_a_job_the_tuned_sorts_are_the_librarys() {
    for ((program, tuned), cases) in [(cxx(), "stable64,stable_anchored,qsort64"), (rust(), "stable64,owning")] {
        let arguments = [cases, "16", "1", KEYS];
        assert_eq!(command(tuned).args(arguments).success(), program.stock_output(&arguments));
    }
}
