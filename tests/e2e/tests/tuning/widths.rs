//! A loop serves rows and types of other widths than its profile had.

use farside_e2e::{Cluster, Program, Run, scratch};
use farside_launch::Stats;

/// The statistics of a far run, which must print what the stock build does.
fn run(source: &str, training: &[&str], arguments: &[&str]) -> Stats {
    let (program, cluster, folder) = (Program::compile(source, &[]), Cluster::start(4, "256MiB"), scratch());
    let mut far =
        cluster.run(&["--local-memory=48MiB", "--stats=stats.json", "--without=governor"], program.tune(training));
    assert_eq!(far.args(arguments).current_dir(&folder).success(), program.stock_output(arguments));
    serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap()
}

#[test]
fn rows_of_any_length_are_gathered_and_scattered() {
    let stats = run("rewrites/rows.c", &["32", "320"], &["128", "3", "12", "100", "320", "5000"]);
    assert!(stats.sections.iter().any(|section| section.kind == "scatter" && section.written_bytes > 0));
    // There are six million copies.
    assert!(stats.fetch_rounds < 100_000, "{} rounds", stats.fetch_rounds);
}

#[test]
fn rows_that_the_profile_moved_between_two_matrices_move_within_one() {
    let stats = run("rewrites/tangles.c", &["32", "apart", "320"], &["96", "within", "3", "12", "100", "320", "4097"]);
    // There are 1.3 million copies, in five million pieces.
    assert!(stats.fetch_rounds < 100_000, "{} rounds", stats.fetch_rounds);
}

#[test]
fn words_and_structs_that_the_profile_appended_from_another_array_come_from_the_same() {
    let stats = run("rewrites/tangled_appends.c", &["32", "apart"], &["96", "within"]);
    // There are 800,000 copies.
    assert!(stats.fetch_rounds < 20_000, "{} rounds", stats.fetch_rounds);
}

#[test]
fn a_loop_for_another_type_has_its_siblings_plan() {
    let stats = run("rewrites/siblings.cpp", &["64", "long"], &["96", "short"]);
    assert!(stats.sections.iter().any(|section| section.kind == "gather" && section.fetched_bytes > 0));
}
