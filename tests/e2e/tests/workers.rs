//! A forked child has the first process's protections from its first instruction, and whatever it did before it had far memory.

use farside_e2e::{Cluster, Program, Run, scratch, skip};
use farside_launch::Stats;

#[test]
fn a_child_is_served_although_the_list_of_fork_handlers_is_far() {
    let cluster = Cluster::start(3, "384MiB");
    for allocator in [&["-u", "malloc", "-l:libjemalloc_pic.a", "-lm"][..], &[]] {
        let program = Program::compile("workers/handlers.c", allocator).stock;
        assert_eq!(cluster.run(&["--local-memory=48MiB"], program).success(), "0 wrong\n", "{allocator:?}");
    }
}

/// Returns the job's peak of far memory.
fn ring_gives_right_bytes(how: &str) -> Option<u64> {
    let (cluster, program, folder) = (Cluster::start(3, "384MiB"), Program::compile("workers/ring.c", &[]), scratch());
    let mut job = cluster.run(&["--local-memory=96MiB", "--stats=stats.json"], program.stock);
    let output = job.arg(how).current_dir(&folder).success();
    if output == "unavailable\n" {
        skip("this machine forbids io_uring");
        return None;
    }
    assert_eq!(output, "0 stale, 0 wrong\n");
    let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
    Some(stats.peak_reserved_bytes)
}

#[test]
fn a_ring_that_is_older_than_the_workers_heap_gives_right_bytes() {
    assert!(ring_gives_right_bytes("wrapper").is_none_or(|far_bytes| far_bytes >= 160 << 20));
}

#[test]
fn an_inherited_ring_gives_right_bytes() {
    assert!(ring_gives_right_bytes("inherited").is_none_or(|far_bytes| far_bytes >= 160 << 20));
}

#[test]
fn a_ring_from_a_bare_instruction_gives_right_bytes() {
    ring_gives_right_bytes("bare");
}
