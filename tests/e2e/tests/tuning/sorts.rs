//! Sorts of arrays that do not fit give the stock result, the order of equal elements included.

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

/// Compares a job's output with the stock build's.
fn check(cluster: &Cluster, program: &Program, far: &Path, arguments: &[&str]) {
    let output = cluster.run(&["--local-memory=48MiB"], far).args(arguments).finish().success_within(48);
    assert_eq!(output, program.stock_output(arguments), "{arguments:?}");
}

/// Compares a job's output with the stock build's, and returns its statistics.
fn counted(program: &Program, tuned: &Path, budget: &str, arguments: &[&str]) -> Stats {
    let folder = scratch();
    let file = folder.path().join("stats.json");
    let options = ["--local-memory", budget, "--stats", file.to_str().unwrap()];
    assert_eq!(cluster().run(&options, tuned).args(arguments).success(), program.stock_output(arguments));
    serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap()
}

fn merges() -> (Program, PathBuf) {
    let program = Program::compile("sorts/merges.cpp", &["-w"]);
    let tuned = program.tune(&["lengths", "8"]);
    (program, tuned)
}

#[test]
fn a_stable_sort_of_any_length_makes_the_librarys_merges() {
    let (program, tuned) = merges();
    check(&cluster(), &program, &tuned, &["lengths", "8"]);
}

#[test]
fn a_comparator_that_reads_beyond_its_element_finds_the_stock_builds_neighbour() {
    let program = Program::compile("sorts/neighbours.cpp", &["-w"]);
    check(&cluster(), &program, &program.tune(&["20000"]), &["1000000"]);
}

#[test]
fn the_librarys_copy_of_an_element_ends_its_last_text() {
    let program = Program::compile("sorts/full_fields.cpp", &["-w"]);
    let tuned = program.tune(&["2000000"]);
    let expected = command(&program.stock).args(["200000", "by hand"]).success();
    assert_eq!(command(&tuned).arg("200000").success(), expected);
    for version in ["--without=governor", "--governor=general"] {
        assert_eq!(cluster().run(&["--local-memory=48MiB", version], &tuned).arg("200000").success(), expected);
    }
}

#[test]
fn a_stable_sort_sweeps_far_memory_only_for_its_last_levels() {
    let (program, tuned) = merges();
    for case in ["operator", "lambda"] {
        // The library's own order writes the array once for each of its 21 levels. The statistics count both copies.
        let sweeps =
            counted(&program, &tuned, "64MiB", &[case, &(2 * MIB).to_string()]).written_bytes / 2 / ((2 * MIB) << 20);
        assert!(sweeps < 14, "{case}: {sweeps} sweeps");
    }
}

/// Runs each case on two threads.
fn check_each((program, tuned): (Program, PathBuf), cases: &[&str]) {
    let cluster = cluster();
    for case in cases {
        check(&cluster, &program, &tuned, &[case, &MIB.to_string(), "2", KEYS]);
    }
}

#[test]
fn cxx_elements_may_be_plain_bytes() {
    check_each(cxx(), &["stable8", "stable_pairs", "stable_with_state"]);
}

#[test]
fn cxx_elements_and_iterators_may_be_of_other_kinds() {
    check_each(cxx(), &["stable_anchored", "stable_deque", "stable_backwards", "stable_huge"]);
}

#[test]
fn a_cxx_comparator_may_throw_and_the_buffer_may_be_short() {
    check_each(cxx(), &["stable_throwing", "stable_short_of_memory"]);
}

#[test]
fn a_cxx_comparator_may_write_to_a_mutable_member() {
    check_each(cxx(), &["stable_mutable", "stable_mutable_one_way"]);
}

#[test]
fn a_child_that_a_comparator_forks_can_finish_the_sort() {
    let ((program, tuned), cluster, arguments) = (cxx(), cluster(), ["stable_forking", &MIB.to_string(), "1", KEYS]);
    // The peak that `check` bounds would be the child's, whose memory is local.
    assert_eq!(
        cluster.run(&["--local-memory=48MiB"], &tuned).args(arguments).success(),
        program.stock_output(&arguments)
    );
}

#[test]
fn qsort_is_stable_if_the_lenders_have_room_for_only_one_buffer() {
    let (program, arguments) = (cxx().0, ["qsort_short_of_memory", &MIB.to_string(), "1", KEYS]);
    let cluster = Cluster::start(4, "192MiB");
    let output = cluster.run(&["--local-memory", "48MiB"], &program.stock).args(arguments).finish().success();
    assert_eq!(output, program.stock_output(&arguments));
}

#[test]
fn rust_elements_survive_a_panic() {
    check_each(rust(), &["stable8", "stable12", "owning", "panicking"]);
}

/// LLVM then sees all of the sort's callers, and learns that it gets at least 21 elements.
#[test]
fn rust_elements_survive_a_panic_in_a_program_of_one_codegen_unit() {
    check_each(rust_as("rust_sorts_as_one"), &["stable8", "stable12", "owning", "panicking"]);
}

#[test]
fn rust_elements_may_hold_a_cell() {
    check_each(rust(), &["counting"]);
}

fn check_shapes(case: &str) {
    let ((program, tuned), cluster) = (cxx(), cluster());
    for shape in ["rising", "falling", "skewed"] {
        check(&cluster, &program, &tuned, &[case, &MIB.to_string(), "1", KEYS, shape]);
    }
}

#[test]
fn input_may_be_in_order_or_mostly_one_key() {
    check_shapes("stable64");
}

#[test]
fn qsort_takes_input_in_order_or_mostly_of_one_key() {
    check_shapes("qsort64");
}

#[test]
fn qsort_compares_the_pairs_that_glibcs_does_in_a_stock_program() {
    let (program, arguments) =
        (cxx().0, ["qsort_by_no_order,qsort_throwing,qsort_huge,qsort8", &MIB.to_string(), "2", KEYS]);
    check(&cluster(), &program, &program.stock, &arguments);
}

#[test]
fn qsort_of_wide_rows_makes_glibcs_comparisons_without_a_fault_for_each() {
    let (program, rows) = (Program::compile("sorts/watched.c", &[]), (2 * MIB) << 10);
    let stats = counted(&program, &program.stock, "48MiB", &["1023:128", "33:5", "4096:8"]);
    assert!(stats.faults < rows / 4, "{stats:?}");
}

#[test]
fn qsort_sweeps_wide_rows_that_are_in_order() {
    let (program, pages) = (Program::compile("sorts/ordered.c", &[]), (128 << 20) / 4096);
    for width_and_delay in [["40", "0"], ["64", "1000"]] {
        let stats = counted(&program, &program.stock, "64MiB", &width_and_delay);
        assert!(stats.faults + stats.fetch_rounds < pages / 3, "{width_and_delay:?}: {stats:?}");
    }
}

#[test]
fn keys_may_lie_behind_pointers() {
    let (program, case) = (Program::make("tests/programs/sorts", "rust_sorts"), "references");
    let (tuned, arguments) = (program.tune(&[case, "12", "1", KEYS]), [case, &(2 * MIB).to_string(), "1", KEYS]);
    let output = cluster().run(&["--local-memory=56MiB", "--governor=general"], &tuned).args(arguments).success();
    assert_eq!(output, program.stock_output(&arguments));
}

#[test]
fn qsort_fetches_the_names_that_strcmp_will_compare() {
    let (program, rows) = (Program::compile("sorts/names.c", &[]), (MIB << 20) / 256);
    let stats = counted(&program, &program.tune(&["12"]), "56MiB", &[&MIB.to_string()]);
    assert!(stats.faults + stats.misses < rows / 8, "{stats:?}");
}

#[test]
fn qsort_fetches_keys_behind_indices_ahead_of_its_comparisons() {
    let (program, rows) = (Program::compile("sorts/sorts.cpp", &["-std=c++20", "-w"]), ((2 * MIB) << 20) / 256);
    let tuned = program.tune(&["qsort_indices", "12", "1", KEYS]);
    let stats = counted(&program, &tuned, "56MiB", &["qsort_indices", &(2 * MIB).to_string(), "1", KEYS]);
    // Alone, it would wait for each row several times.
    assert!(stats.faults + stats.misses < rows / 8, "{stats:?}");
}

#[test]
fn qsort_compares_the_pairs_that_glibcs_does_in_a_tuned_program() {
    let (program, tuned) = cxx();
    check(&cluster(), &program, &tuned, &["qsort_by_no_order", &MIB.to_string(), "2", KEYS]);
}

fn kill_a_lender_during((program, tuned): (Program, PathBuf), case: &str) {
    let (cluster, arguments) = (cluster(), [case, &(2 * MIB).to_string(), "2", KEYS]);
    let job = cluster.run(&["--local-memory", "48MiB"], &tuned).args(arguments).start();
    job.wait_for_output("sorting\nsorting\n");
    cluster.kill(cluster.wait_for_busiest());
    assert_eq!(job.finish().success(), program.stock_output(&arguments));
}

#[test]
fn a_lender_may_be_killed_during_a_sort() {
    for (program, case) in [(cxx(), "stable64"), (cxx(), "qsort8"), (rust(), "stable64")] {
        kill_a_lender_during(program, case);
    }
}

#[test]
fn qsort_outlives_a_lender() {
    kill_a_lender_during(cxx(), "qsort64");
}

#[test]
fn outside_a_job_the_tuned_sorts_are_the_librarys() {
    for ((program, tuned), cases) in [(cxx(), "stable64,stable_anchored,qsort64"), (rust(), "stable64,owning")] {
        let arguments = [cases, "16", "1", KEYS];
        assert_eq!(command(tuned).args(arguments).success(), program.stock_output(&arguments));
    }
}
