//! Whatever allocator a program has, and however it reaches it, its heap is far and each block returns to where it came from.

use std::process::Command;

use farside_e2e::{Cluster, Program, Run, command};

const SOURCE: &str = "allocators/allocators.cpp";
const BUDGET_MIB: u64 = 64;
const OPTIONS: [&str; 2] = ["--local-memory", "64MiB"];

fn expect_done(job: &mut Command) {
    assert_eq!(job.finish().success_within(BUDGET_MIB), "done\n");
}

fn with_allocator(library: &str) {
    let (plain, linked) =
        (Program::compile(SOURCE, &[]), Program::compile(SOURCE, &["-Wl,--no-as-needed", &format!("-l:{library}")]));
    assert_eq!(command(&linked.far).arg("mix_interfaces").success(), "done\n");
    for (case, capacity) in
        [("fill_rows", "384MiB"), ("mix_interfaces", "384MiB"), ("allocate_until_refused", "128MiB")]
    {
        let cluster = Cluster::start(3, capacity);
        expect_done(cluster.run(&OPTIONS, &linked.stock).arg(case));
        let cluster = Cluster::start(3, capacity);
        expect_done(cluster.run(&OPTIONS, "env").arg(format!("LD_PRELOAD={library}")).arg(&plain.stock).arg(case));
    }
}

#[test]
fn jemalloc() {
    with_allocator("libjemalloc.so.2");
}

#[test]
fn mimalloc() {
    with_allocator("libmimalloc.so.2");
}

#[test]
fn tcmalloc() {
    with_allocator("libtcmalloc_minimal.so.4");
}

#[test]
fn the_proxy_of_tbb() {
    with_allocator("libtbbmalloc_proxy.so.2");
}

#[test]
fn jemalloc_in_the_executable() {
    let program = Program::compile(SOURCE, &["-Wl,--whole-archive,-l:libjemalloc_pic.a,--no-whole-archive", "-lm"]);
    for case in ["mix_interfaces", "allocate_until_refused"] {
        expect_done(Cluster::start(3, "128MiB").run(&OPTIONS, &program.stock).arg(case));
    }
}

#[test]
fn a_child_gives_no_block_of_our_threads_to_the_programs_allocator() {
    let (program, cluster) = (Program::compile(SOURCE, &[]), Cluster::start(3, "384MiB"));
    for library in ["libjemalloc.so.2", "libtcmalloc_minimal.so.4"] {
        let mut job = cluster.run(&OPTIONS, "env");
        expect_done(job.arg(format!("LD_PRELOAD={library}")).arg(&program.stock).arg("end_threads_in_a_child"));
    }
}

#[test]
fn the_break_is_far() {
    let program = Program::compile(SOURCE, &[]);
    assert_eq!(program.stock_output(&["move_the_break"]), "done\n");
    expect_done(Cluster::start(3, "256MiB").run(&OPTIONS, &program.stock).arg("move_the_break"));
}

#[test]
fn a_handle_on_the_c_library_and_a_deep_binding_reach_the_runtime() {
    let (program, plugin) =
        (Program::compile(SOURCE, &[]), Program::compile("allocators/plugin.c", &["-shared", "-fPIC"]));
    expect_done(Cluster::start(3, "256MiB").run(&OPTIONS, &program.stock).arg("use_a_handle").arg(&plugin.stock));
}

#[test]
fn a_job_leaves_the_allocator_of_glibc_alone() {
    let (program, cluster) = (Program::compile(SOURCE, &["-Wl,-z,now"]), Cluster::start(3, "256MiB"));
    let mut job = cluster.run(&OPTIONS, &program.stock);
    expect_done(job.arg("open_streams_on_fibers").env("MALLOC_ARENA_MAX", "1").env("EXPECT_A_JOB", "1"));
}

/// It is loaded late, as pyarrow's is. By itself it would open an arena of 1 GiB.
#[test]
fn mimalloc_takes_no_more_from_the_lenders_than_it_uses() {
    const SCRIPT: &str = "import ctypes, sys
assert ctypes.CDLL('libmimalloc.so.2').mi_malloc(1 << 20)
print('allocated', flush=True)
sys.stdin.read()";
    let cluster = Cluster::start(2, "1200MiB");
    let job = cluster.run(&OPTIONS, "/usr/bin/python3").args(["-c", SCRIPT]).start();
    job.wait_for_output("allocated");
    assert!(cluster.status().used_bytes() < 512 << 20);
}
