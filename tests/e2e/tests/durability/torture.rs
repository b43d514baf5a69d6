//! Programs that are hard on far memory are right, and stay under the cap, at the smallest budgets.
//!
//! The cases are in `tests/programs/torture`, and check themselves.

use farside_e2e::{Cluster, Program, Run, root};

/// Links jemalloc into the program, whose `malloc` then takes its memory by `mmap`.
const JEMALLOC: &[&str] = &["-Wl,--whole-archive,-l:libjemalloc_pic.a,--no-whole-archive", "-lm", "-lstdc++"];

fn torture(case: &str, threads: u32, budget_mib: u64, allocator: &[&str]) {
    let folder = root().join("tests/programs/torture");
    let parts = ["allocation.c", "kernel.c", "memory.c", "processes.c", "threads.c"].map(|part| folder.join(part));
    let parts = parts.each_ref().map(|part| part.to_str().unwrap());
    let program = Program::compile("torture/main.c", &[&parts, allocator].concat());

    // `libc_strings` holds over 300 MiB with four threads, and jemalloc maps much more than it uses.
    let lender_mib = if allocator.is_empty() { 128 + 64 * threads } else { 256 * threads };
    let cluster = Cluster::start(3, &format!("{lender_mib}MiB"));
    let mut job = cluster.run(&["--local-memory", &format!("{budget_mib}MiB")], &program.far);
    let outcome = job.args([case, &threads.to_string(), &budget_mib.to_string()]).finish();
    assert_eq!(outcome.success_within(budget_mib), "ok\n");
}

macro_rules! cases {
    (parallel: $($parallel:ident)*, serial: $($serial:ident)*, jemalloc: $($jemalloc:ident)*) => {
        mod four_threads_in_48_mib {
            $(#[test] fn $parallel() { super::torture(stringify!($parallel), 4, 48, &[]) })*
            $(#[test] fn $serial() { super::torture(stringify!($serial), 4, 48, &[]) })*
        }
        mod sixteen_threads_in_128_mib {
            $(#[test] fn $parallel() { super::torture(stringify!($parallel), 16, 128, &[]) })*
        }
        mod with_jemalloc {
            $(#[test] fn $jemalloc() { super::torture(stringify!($jemalloc), 4, 48, super::JEMALLOC) })*
        }
    };
}

cases! {
    parallel:
        overlapping_copies straddling_accesses neighbouring_bytes pointers_in_far_memory locks_and_atomics
        blocks_change_hands growing_vectors remapping purging_parts_of_lines
        files pipes_and_sockets libc_strings
        signals threads_come_and_go far_stacks loading_libraries
        fork_then_exec,
    serial:
        malloc_family own_allocator protections purged_pages_after_fork_and_mremap
        closing_every_descriptor blocked_signals main_thread_exits_first
        spawning child_reads_its_snapshot late_child_is_never_misled,
    jemalloc:
        growing_vectors pointers_in_far_memory threads_come_and_go loading_libraries child_reads_its_snapshot
}
