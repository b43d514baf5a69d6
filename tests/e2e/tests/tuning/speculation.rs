//! What runs ahead of a loop has no effect that the program can see, and what waits in a buffer does not wait for ever.
//! `journal/effects-of-speculation.md` lists the effects.

use std::path::Path;

use farside_e2e::{Cluster, Program, Run, command, scratch};
use farside_launch::Stats;

fn assert_far_run_agrees(program: &Program, tuned: &Path, arguments: &[&str]) {
    let cluster = Cluster::start(4, "256MiB");
    let output = cluster.run(&["--local-memory", "48MiB"], tuned).args(arguments).success();
    assert_eq!(output, program.stock_output(arguments));
}

/// Runs every hot loop in the general tier.
fn assert_general_run_agrees(program: &Program, tuned: &Path) {
    let cluster = Cluster::start(4, "256MiB");
    let output = cluster.run(&["--local-memory", "48MiB", "--governor", "general"], tuned).success();
    assert_eq!(output, program.stock_output(&[]));
}

/// Counts the sections of one kind, without which a test would prove nothing.
fn count_sections(tuned: &Path, kind: &str) -> usize {
    let explanation = command("farside").arg("explain").arg(tuned).success();
    explanation.lines().filter(|line| line.trim_start().starts_with(kind)).count()
}

#[test]
fn runaheads_that_run_on_harmful_values_have_no_effect() {
    const COVERED: &str = "sse x87 rounding maths_library strict division undefined_behaviour endless_loop no_return \
                           store atomic thread_local call allocation stack_array aligned_vector indirection";
    let program = Program::compile("speculation/effects.c", &["-lm"]);
    let tuned = program.tune(&[]);
    let symbols = command("nm").arg(&tuned).success();
    for name in COVERED.split_whitespace() {
        assert!(symbols.contains(&format!(" {name}.runahead")), "`{name}` has no runahead, so it would prove nothing");
    }
    assert_far_run_agrees(&program, &tuned, &[]);
    for name in COVERED.split_whitespace().chain(["strict", "assembly", "volatile_load"]) {
        assert!(symbols.contains(&format!(" {name}.twin")), "`{name}` has no twin, so it would prove nothing");
    }
    assert_general_run_agrees(&program, &tuned);
}

#[test]
fn twins_erase_no_store_and_survive_memory_that_vanishes() {
    let program = Program::compile("speculation/twins.c", &[]);
    assert_general_run_agrees(&program, &program.tune(&[]));
}

#[test]
fn twins_run_no_instruction_that_the_processor_lacks() {
    let program = Program::compile("speculation/dispatch.c", &[]);
    assert_general_run_agrees(&program, &program.tune(&[]));
}

#[test]
fn twins_take_no_other_librarys_function_for_the_maths_librarys() {
    let library = Program::compile("speculation/namesake.c", &["-fno-builtin", "-DLIBRARY", "-shared", "-fPIC"]).stock;
    let program = Program::compile("speculation/namesake.c", &["-fno-builtin", library.to_str().unwrap()]);
    assert_general_run_agrees(&program, &program.tune(&[]));
}

#[test]
fn general_code_survives_exceptions_jumps_handlers_forks_and_the_unloading_of_twins() {
    let folder = farside_e2e::scratch();
    let library = folder.path().join("plugin.so");
    std::fs::copy(Program::compile("speculation/plugin.c", &["-shared", "-fPIC"]).far, &library).unwrap();
    let host = folder.path().join("host");
    let source = farside_e2e::root().join("tests/programs/speculation/plugin.c");
    command("clang-22").arg("-DHOST").args([&source, &library]).arg("-o").arg(&host).success();
    command("farside").args(["tune", "--library"]).arg(&library).arg("--").arg(&host).success();
    assert!(command("nm").arg(&library).success().contains("plugin.twin"));

    let (program, cluster) = (Program::compile("speculation/turmoil.cpp", &[]), Cluster::start(4, "256MiB"));
    let mut job = cluster.run(&["--local-memory", "48MiB", "--governor", "general"], program.tune(&["4"]));
    assert_eq!(job.arg("8").arg(&library).success(), program.stock_output(&["8"]));
}

#[test]
fn a_child_that_a_handler_has_forked_finishes_the_access_that_it_was_in() {
    let (program, cluster) = (Program::compile("speculation/forking_handler.c", &[]), Cluster::start(4, "256MiB"));
    let mut job = cluster.run(&["--local-memory", "48MiB", "--governor", "general"], program.tune(&["4", "0"]));
    assert_eq!(job.args(["128", "50"]).success(), "0 children failed\n");
}

#[test]
fn stand_ins_for_libstdcxx_behave_as_the_library_does() {
    let program = Program::compile("speculation/containers.cpp", &["-std=c++17"]);
    let tuned = program.tune(&[]);
    let imports = command("nm").arg("--undefined-only").arg(&tuned).success();
    assert!(
        !["_Rb_tree_", "_M_hook", "_M_assign", "_M_mutate", "4swap"].iter().any(|name| imports.contains(name)),
        "{imports}"
    );
    assert_general_run_agrees(&program, &tuned);
}

/// Any one of the six ways would wait for over half of the rows, were it not followed.
#[test]
fn general_code_is_foreseen_through_the_usual_ways_of_splitting_a_row() {
    assert_is_foreseen("fields", 200_000, 4);
}

#[test]
fn general_code_is_foreseen_through_texts_files_and_tables() {
    ["texts", "files", "tables"].into_iter().for_each(|kind| assert_is_foreseen(kind, 300_000, 4));
}

#[test]
fn general_code_is_foreseen_as_it_fills_and_walks_a_tree() {
    assert_is_foreseen("tree", 300_000, 8);
}

/// The destructor goes from right to left. Without guesses half of the nodes miss, and as many in the walk.
#[test]
fn general_code_is_foreseen_as_it_frees_a_tree() {
    assert_is_foreseen("freed_tree", 300_000, 4);
}

#[test]
#[ignore = "takes minutes"]
fn general_code_is_foreseen_through_a_million_rows_of_each() {
    ["texts", "files", "tables", "freed_tree"].into_iter().for_each(|kind| assert_is_foreseen(kind, 1_000_000, 4));
}

/// Each kind has at least one random access for each row. It must wait less than once in `rows_per_wait`.
fn assert_is_foreseen(kind: &str, rows: u64, rows_per_wait: u64) {
    let (program, folder) = (Program::compile("speculation/libraries.cpp", &["-std=c++17"]), scratch());
    let (tuned, path) = (program.tune(&["all", "60000"]), folder.path().join("stats.json"));
    let cluster = Cluster::start(4, "256MiB");
    let options = ["--local-memory", "48MiB", "--governor", "general", "--stats", path.to_str().unwrap()];
    let arguments = [kind, &rows.to_string()];
    assert_eq!(cluster.run(&options, &tuned).args(arguments).success(), program.stock_output(&arguments));
    let Stats { faults, misses, lines, .. } = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let by_line = Vec::from_iter(lines.iter().map(|line| (&line.site, line.faults, line.misses)));
    assert!(faults + misses < rows / rows_per_wait, "{kind}: {faults} faults, {misses} misses; by line {by_line:?}");
}

#[test]
fn sscanf_stores_numbers_into_far_records_without_a_fault() {
    const ROWS: u64 = 30_000;
    let (program, rows, folder) = (Program::compile("speculation/scanned.c", &[]), ROWS.to_string(), scratch());
    let (cluster, path) = (Cluster::start(4, "256MiB"), folder.path().join("stats.json"));
    let options = ["--local-memory", "48MiB", "--governor", "general", "--stats", path.to_str().unwrap()];
    let (tuned, arguments) = (program.tune(&["16", "200000"]), ["128", &rows]);
    assert_eq!(cluster.run(&options, tuned).args(arguments).success(), program.stock_output(&arguments));
    let stats: Stats = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(stats.faults + stats.misses < ROWS / 4, "{} faults, {} misses", stats.faults, stats.misses);
}

#[test]
fn twins_read_a_page_that_a_fault_has_mapped() {
    const ROWS: u64 = 100_000;
    let (program, rows, folder) = (Program::compile("speculation/faulted_page.c", &[]), ROWS.to_string(), scratch());
    let (cluster, path) = (Cluster::start(4, "256MiB"), folder.path().join("stats.json"));
    let options = ["--local-memory", "48MiB", "--governor", "general", "--stats", path.to_str().unwrap()];
    assert_eq!(cluster.run(&options, program.tune(&["4000000"])).arg(&rows).success(), program.stock_output(&[&rows]));
    let stats: Stats = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(stats.faults + stats.misses < ROWS / 4, "{} faults, {} misses", stats.faults, stats.misses);
}

#[test]
fn relaxed_and_volatile_stores_become_visible_while_their_loops_run_for_ever() {
    let program = Program::compile("speculation/flags.c", &[]);
    let tuned = program.tune(&[]);
    assert_eq!(count_sections(&tuned, "scatter"), 2);
    assert_far_run_agrees(&program, &tuned, &["for ever"]);
}

#[test]
fn cpp_coroutines_are_tuned_at_any_level_of_optimisation() {
    for level in ["-O0", "-O2"] {
        let program = Program::compile("coroutines.cpp", &["-std=c++20", level]);
        let tuned = program.tune(&[]);
        assert!(count_sections(&tuned, "gather") > 0 && count_sections(&tuned, "combining") > 0, "at {level}");
        assert_far_run_agrees(&program, &tuned, &[]);
    }
}

#[test]
fn rust_futures_are_tuned() {
    let program = Program::make("tests/programs/rust_async", "rust_async");
    let tuned = program.tune(&[]);
    assert!(count_sections(&tuned, "gather") > 0);
    assert_far_run_agrees(&program, &tuned, &[]);
}

#[test]
fn a_program_whose_threads_are_ended_inside_the_profiler_can_be_tuned() {
    let program = Program::compile("speculation/interrupted.c", &[]);
    assert_far_run_agrees(&program, &program.tune(&[]), &[]);
}
