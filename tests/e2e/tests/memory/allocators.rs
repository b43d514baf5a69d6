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
fn a_program_that_counts_from_the_end_of_its_data_keeps_its_break() {
    let (cluster, folder) = (Cluster::start(3, "256MiB"), farside_e2e::scratch());
    let source = farside_e2e::root().join("tests/programs/allocators/beside_the_data.c");
    let program = folder.path().join("program");
    for (flag, expected) in [("-fpie", "42, local\n"), ("-fno-pie", "42, local\n"), ("-DFROM_THE_BREAK", "42, far\n")] {
        farside_e2e::command("clang-22").args(["-O1", "-no-pie", flag, "-o"]).args([&program, &source]).success();
        assert_eq!(cluster.run(&OPTIONS, &program).success(), expected, "{flag}");
    }
}

#[test]
fn a_loop_over_the_last_global_array_leaves_the_break_far() {
    let (cluster, folder) = (Cluster::start(3, "256MiB"), farside_e2e::scratch());
    let source = farside_e2e::root().join("tests/programs/allocators/beside_the_data.c");
    let (program, flags) = (folder.path().join("program"), ["-no-pie", "-fno-pie", "-DFROM_THE_BREAK", "-DLAST_ARRAY"]);
    farside_e2e::command("clang-22").args(flags).args(["-O1", "-o"]).args([&program, &source]).success();
    assert_eq!(cluster.run(&OPTIONS, &program).success(), "42, far\n");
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

/// Told otherwise, mimalloc from 2.1 on opens an arena of 1 GiB. Debian's is older, so the script asks as that does.
#[test]
fn mimalloc_is_told_that_memory_is_not_overcommitted_and_jemalloc_is_not() {
    const SCRIPT: &str = "import ctypes, os
for flags in os.O_RDONLY, os.O_RDONLY | os.O_CLOEXEC:
    print(os.read(ctypes.CDLL(None).syscall(2, b'/proc/sys/vm/overcommit_memory', flags), 32).decode(), end='')";
    let machines = std::fs::read_to_string("/proc/sys/vm/overcommit_memory").unwrap();
    let cluster = Cluster::start(2, "128MiB");
    assert_eq!(cluster.run(&OPTIONS, "/usr/bin/python3").args(["-c", SCRIPT]).success(), format!("2\n{machines}"));
}
