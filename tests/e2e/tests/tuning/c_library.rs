//! A loop that hands random far records to the C library's `qsort`, `printf` or `strcpy` gives the stock result.

use farside_e2e::{Cluster, Program, Run, command};

const MIB: u64 = 96;

fn check(case: &str) {
    let (program, arguments) = (Program::compile("c_library.c", &[]), [case, &MIB.to_string()]);
    let (tuned, cluster) = (program.tune(&[case, "8"]), Cluster::start(4, "128MiB"));
    let output = cluster.run(&["--local-memory=48MiB", "--governor=general"], &tuned).args(arguments).success();
    assert_eq!(output, program.stock_output(&arguments));
}

#[test]
fn short_lists_are_sorted() {
    check("sort");
}

#[test]
fn names_are_printed() {
    check("print");
}

#[test]
fn names_are_copied() {
    check("copy");
}

#[test]
fn comparators_that_watch_the_sort_see_what_glibc_shows_them() {
    let program = Program::compile("watchful_comparators.c", &[]);
    let (tuned, cluster) = (program.tune(&["8"]), Cluster::start(4, "128MiB"));
    assert_eq!(cluster.run(&["--local-memory=48MiB"], &tuned).arg("96").success(), program.stock_output(&["96"]));
}

#[test]
fn a_program_that_hooks_the_mappings_of_glibcs_heap_can_be_tuned() {
    let program = Program::compile("hooked_heap.c", &[]);
    for hooks in ["quiet", "logging"] {
        assert_eq!(command(program.tune(&[hooks])).arg(hooks).success(), program.stock_output(&[hooks]));
    }
}
