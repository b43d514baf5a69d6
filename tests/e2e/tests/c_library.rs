//! A loop that hands random far records to the C library's `qsort`, `printf` or `strcpy` takes no page fault for each.

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

const MIB: u64 = 96;
const TURNS: u64 = (MIB << 20) / 256 / 2;

fn check(case: &str) {
    let (program, arguments) = (Program::compile("c_library.c", &[]), [case, &MIB.to_string()]);
    let (tuned, cluster) = (program.tune(&[case, "8"]), Cluster::start(4, "128MiB"));
    let (folder, options) = (scratch(), ["--local-memory=48MiB", "--governor=general", "--stats=stats.json"]);
    let output = cluster.run(&options, &tuned).args(arguments).current_dir(&folder).success();
    assert_eq!(output, program.stock_output(&arguments));
    let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
    assert!(stats.faults + stats.misses < TURNS / 4, "{stats:#?}");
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
