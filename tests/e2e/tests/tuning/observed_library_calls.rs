//! A program that watches what a library call does, beyond its result on a clean input, sees the same with Farside as without.

use std::collections::HashSet;
use std::path::Path;

use farside_e2e::{Cluster, Program, Run, command, scratch, skip};

fn compile(name: &str) -> Program {
    Program::compile(&format!("onlookers/{name}"), &["-w"])
}

fn job(options: &[&str], program: &Path, arguments: &[&str]) -> String {
    Cluster::start(4, "384MiB").run(options, program).args(arguments).success()
}

fn check_tuned(program: &Program, small: &[&str], options: &[&str], large: &[&str]) {
    assert_eq!(job(options, &program.tune(small), large), program.stock_output(large));
}

#[test]
fn qsort_compares_wide_rows_where_they_lie() {
    let program = compile("rows_with_pointers.c");
    assert_eq!(job(&["--local-memory=48MiB"], &program.stock, &["pointer"]), program.stock_output(&["pointer"]));
}

#[test]
fn qsort_keeps_the_pages_that_io_uring_holds() {
    let (program, folder) = (compile("registered_buffer.c").stock, scratch());
    let file = folder.path().join("run");
    let arguments = [file.to_str().unwrap(), "128"];
    let local = command(&program).args(arguments).finish();
    if local.status == 2 {
        return skip("io_uring cannot register 48 MiB");
    }
    assert_eq!(job(&["--local-memory=128MiB"], &program, &arguments), local.success());
}

#[test]
fn qsort_changes_no_protected_page_before_its_fault() {
    let output = job(&["--local-memory=64MiB"], &compile("snapshots.c").stock, &["8388608"]);
    assert!(output.starts_with("0 of") && output.ends_with("; 0 rows read as zero\n"), "{output}");
}

#[test]
fn a_stable_sort_compares_in_the_librarys_order() {
    check_tuned(&compile("remembering.cpp"), &["500000", "1"], &["--local-memory=64MiB"], &["6000000", "1"]);
}

#[test]
fn a_stable_sort_leaves_nans_where_the_library_does() {
    check_tuned(&compile("missing_values.cpp"), &["3000000", "0"], &["--local-memory=64MiB"], &["16000000", "1000"]);
}

#[test]
fn a_stable_sort_meets_a_write_barrier_that_is_set_meanwhile() {
    check_tuned(&compile("write_barrier.cpp"), &["524288", "10"], &["--local-memory=64MiB"], &["6291456", "50"]);
}

#[test]
fn a_wrapper_gets_the_programs_calls_and_no_others() {
    for symbol in ["malloc", "strncpy", "strlen", "_Znwm", "_ZSt18_Rb_tree_incrementPSt18_Rb_tree_node_base"] {
        let flags = [&*format!("-DWRAPPED={symbol}"), &format!("-Wl,--wrap={symbol}")];
        let program = Program::compile("onlookers/wrapped.cpp", &flags);
        let output = job(&["--local-memory=48MiB"], &program.tune(&["50000"]), &["500000"]);
        assert_eq!(output, program.stock_output(&["500000"]), "{symbol}");
    }
}

#[test]
fn a_streams_buffer_is_given_the_text_itself() {
    let options = ["--local-memory=64MiB", "--governor=general"];
    check_tuned(&compile("gathering_stream.cpp"), &["400000", "0"], &options, &["1500000", "0"]);
}

#[test]
fn fprintf_reads_its_text_under_the_streams_lock() {
    let tuned = compile("stream_lock.c").tune(&["400000", "0", "/dev/null"]);
    let output = job(&["--local-memory=64MiB"], &tuned, &["2000000", "0", "/dev/stdout"]);
    let mut renamed = HashSet::new();
    for (row, word) in output.lines().map(|line| line.split_once(' ').unwrap()) {
        assert!(!(word.starts_with("old") && renamed.contains(row)), "row {row} has its old name again");
        renamed.extend((word == "renamed").then_some(row));
    }
    assert!(!renamed.is_empty());
}

#[test]
fn a_locked_mutex_names_its_owner() {
    check_tuned(&compile("mutex_owner.c"), &["600000"], &["--local-memory=64MiB"], &["1400000"]);
}

#[test]
fn a_threads_first_loop_keeps_errno() {
    let tuned = compile("errno.c").tune(&["100000", "1", "0"]);
    let output = job(&["--local-memory=48MiB"], &tuned, &["20000000", "6", "0"]);
    assert!(output.starts_with("errno 0 "), "{output}");
}
