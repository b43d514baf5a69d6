//! Random allocations, mappings and forks read what a model of every page says, stock and tuned, while a lender is lost.
//!
//! The program is `tests/programs/heap_fuzz`. A seed fixes each thread's dice, but not how the threads interleave.

use std::path::{Path, PathBuf};

use farside_e2e::{Cluster, Program, Run, root};

/// The letters that `fuzz.h` lists.
const ALL_FAMILIES: &str = "abcdfghklmoprstv";
/// What all threads together keep allocated, roughly.
const HEAP_MIB: u64 = 192;

fn compile() -> Program {
    let parts = ["accesses.c", "blocks.c", "mappings.c", "model.c", "processes.c", "small_blocks.c"];
    let parts = parts.map(|part| root().join("tests/programs/heap_fuzz").join(part));
    Program::compile("heap_fuzz/main.c", &parts.each_ref().map(|part| part.to_str().unwrap()))
}

fn tuned() -> PathBuf {
    compile().tune(&["1", "2", "1500", "150", "cmr"])
}

struct Case<'a> {
    seed: u64,
    threads: u64,
    steps: u64,
    budget_mib: u64,
    families: &'a str,
}

fn survives_a_lenders_loss(program: &Path, Case { seed, threads, steps, budget_mib, families }: Case) {
    let cluster = Cluster::start(5, "768MiB");
    let mut run = cluster.run(&["--local-memory", &format!("{budget_mib}MiB")], program);
    run.args([seed, threads, steps / threads, HEAP_MIB / threads].map(|number| number.to_string())).arg(families);
    // Direct I/O needs a folder on a disk.
    let mut job = run.current_dir(program.parent().unwrap()).start();
    cluster.kill(cluster.wait_for_busiest());
    job.send_line("");
    let output = job.finish().success();
    assert!(output.starts_with("right: "), "{output}");
}

#[test]
fn stock() {
    let case = Case { seed: 1, threads: 4, steps: 600, budget_mib: 96, families: ALL_FAMILIES };
    survives_a_lenders_loss(&compile().stock, case);
}

#[test]
fn once_tuned() {
    let case = Case { seed: 2, threads: 4, steps: 600, budget_mib: 96, families: ALL_FAMILIES };
    survives_a_lenders_loss(&tuned(), case);
}

#[test]
#[ignore = "it takes about ten minutes"]
fn many_seeds() {
    let programs = [compile().stock, tuned()];
    for seed in 100..160 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let families: String = ALL_FAMILIES.chars().filter(|_| dice.u8(..4) > 0).collect();
        let threads = 1 << dice.u8(..5);
        let budget_mib = if threads < 8 { dice.u64(48..160) } else { dice.u64(128..160) };
        let case = Case { seed, threads, steps: 1500, budget_mib, families: &families };
        survives_a_lenders_loss(&programs[dice.usize(..programs.len())], case);
    }
}

/// Its forked workers move inherited mappings onto their own.
#[test]
fn seed_7002() {
    let case = Case { seed: 7002, threads: 4, steps: 1500, budget_mib: 96, families: ALL_FAMILIES };
    survives_a_lenders_loss(&compile().stock, case);
}

#[test]
fn with_the_precautions_for_kernels_that_can_crash_in_a_move() {
    let (cluster, program) = (Cluster::start(3, "1GiB"), tuned());
    for mut run in cluster.runs_on_old_kernels(&["--local-memory=96MiB"], &program) {
        let mut job = run.args(["3", "4", "100", "48", ALL_FAMILIES]).current_dir(program.parent().unwrap()).start();
        job.send_line("");
        let output = job.finish().success();
        assert!(output.starts_with("right: "), "{output}");
    }
}
