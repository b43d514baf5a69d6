//! A pool of forked workers neither starves nor leaves its job's budget in silence.

use std::time::{Duration, Instant};

use farside_e2e::{Cluster, Program, Run, Running, wait_until};

fn pool(cluster: &Cluster, budget: &str, arguments: [&str; 3]) -> Running {
    cluster.run(&[budget], Program::compile("workers/pool.c", &[]).stock).args(arguments).start()
}

#[test]
fn workers_get_the_room_of_their_parents_idle_data_although_that_fitted() {
    let cluster = Cluster::start(3, "512MiB");
    let job = pool(&cluster, "--local-memory=300MiB", ["210", "1", "130"]);
    job.wait_for_output("fits\n");
    job.finish().success();
}

#[test]
fn starved_workers_get_a_least_cache_and_the_job_says_that_it_is_over_its_budget() {
    let cluster = Cluster::start(3, "256MiB");
    let job = pool(&cluster, "--local-memory=72MiB", ["1", "4", "22"]);
    job.wait_for_output(&"fits\n".repeat(4));
    job.wait_for_output("Its processes together cannot evict more");
    job.finish().success();
}

#[test]
fn siblings_read_their_own_snapshots_whether_or_not_those_agree() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/siblings.c", &[]));
    assert_eq!(cluster.run(&["--local-memory=64MiB"], program.stock).success(), "right\n");
}

fn overwrites(how: &str, last_words: &str) {
    let (cluster, program) = (Cluster::start(4, "512MiB"), Program::compile("workers/overwrites.c", &["-pthread"]));
    let output = cluster.run(&["--local-memory=96MiB"], program.stock).arg(how).success();
    assert_eq!(output, format!("small\nsmall\ngrandchild: 0 wrong\nchild: 0 wrong\ngrandchild: 0 wrong\n{last_words}"));
}

#[test]
fn what_a_child_writes_over_its_parents_heap_is_evicted() {
    overwrites("plain", "parent: 0 wrong\n");
}

#[test]
fn no_store_is_lost_while_a_worker_adopts_its_line() {
    overwrites("threads", "parent: 0 wrong\n");
}

#[test]
fn what_a_child_adds_to_its_parents_break_is_far() {
    overwrites("break", "");
}

#[test]
fn what_a_child_opens_of_its_parents_reservation_is_evicted() {
    overwrites("reserved", "");
}

#[test]
fn a_full_cluster_refuses_a_childs_break() {
    let (cluster, program) = (Cluster::start(3, "64MiB"), Program::compile("workers/overwrites.c", &["-pthread"]));
    let outcome = cluster.run(&["--local-memory=96MiB"], program.stock).arg("break").finish();
    outcome.failure(1, &["refused an allocation", "sbrk: Cannot allocate memory"]);
}

#[test]
fn a_mapping_that_a_full_cluster_refuses_a_child_leaves_the_old_bytes() {
    let (cluster, program) = (Cluster::start(3, "128MiB"), Program::compile("workers/refused_renewal.c", &[]));
    assert_eq!(cluster.run(&["--local-memory=96MiB"], program.stock).success(), "0 wrong\n");
}

#[test]
fn no_signal_of_ours_lands_on_a_childs_small_or_alternate_stack() {
    let cluster = Cluster::start(3, "128MiB");
    let cases = [("small_fibers", "8192"), ("alternate_stack", "used"), ("alternate_stack", "small")];
    for (name, argument) in cases {
        let program = Program::compile(&format!("workers/{name}.c"), &[]);
        let output = cluster.run(&["--local-memory=1GiB"], &program.stock).arg(argument).success();
        assert_eq!(output, program.stock_output(&[argument]));
    }
}

#[test]
fn no_thread_of_ours_runs_on_a_stack_that_a_child_has_inherited() {
    let (cluster, program) =
        (Cluster::start(3, "256MiB"), Program::compile("workers/inherited_stacks.c", &["-pthread"]));
    assert_eq!(cluster.run(&["--local-memory=64MiB"], &program.stock).success(), program.stock_output(&[]));
}

#[test]
fn a_small_childs_bare_mmap_needs_no_room_on_its_stack() {
    let (cluster, program) = (Cluster::start(3, "64MiB"), Program::compile("workers/full_fiber.c", &[]));
    for how in ["none", "alternate"] {
        let output = cluster.run(&["--local-memory=64MiB"], &program.stock).arg(how).success();
        assert_eq!(output, program.stock_output(&[how]), "{how}");
    }
}

#[test]
fn a_small_childs_bare_calls_on_far_memory_change_neither_its_stack_nor_its_registers() {
    let (cluster, program) = (Cluster::start(3, "128MiB"), Program::compile("workers/handed_back.c", &[]));
    for how in ["plain", "blocked", "interrupted"] {
        let output = cluster.run(&["--local-memory=64MiB"], &program.stock).arg(how).success();
        assert_eq!(output, program.stock_output(&[how]), "{how}");
    }
}

#[test]
fn a_traced_childs_bare_mremap_of_far_memory_fails_and_the_job_goes_on() {
    let (cluster, program) = (Cluster::start(3, "128MiB"), Program::compile("workers/handed_back.c", &[]));
    let output = cluster.run(&["--local-memory=64MiB"], &program.stock).arg("traced").success();
    let refused = format!("{} {}", -libc::ENOMEM, -libc::ENOMEM);
    assert_eq!(output, program.stock_output(&["traced"]).replace("grown moved", &refused));
}

#[test]
fn what_a_worker_discards_is_zeros_although_its_lines_could_not_be_adopted() {
    let (cluster, program) = (Cluster::start(3, "512MiB"), Program::compile("workers/discards.c", &[]).stock);
    let mut job = cluster.command(&program).args(["farside", "run", "--local-memory=96MiB"]).arg(&program).start();
    job.wait_for_output("written\n");
    // Each line gets its room before it is tried.
    wait_until("most lines to be tried", || cluster.status().used_bytes() >= 2 * (290 << 20));
    job.send_line("");
    assert_eq!(job.finish().success(), "written\n0 wrong\n0 wrong\n");
}

fn start_without_mbind(cluster: &Cluster, source: &str, arguments: &[&str]) -> Running {
    let confine = Program::compile("workers/discards.c", &[]).stock;
    let program = Program::compile(source, &["-pthread"]).stock;
    cluster.command(confine).args(["farside", "run", "--local-memory=96MiB"]).arg(program).args(arguments).start()
}

fn without_mbind(source: &str, arguments: &[&str]) -> String {
    let cluster = Cluster::start(4, "512MiB");
    start_without_mbind(&cluster, source, arguments).finish().success()
}

#[test]
fn a_worker_adopts_its_lines_where_mbind_is_forbidden() {
    let output = without_mbind("workers/overwrites.c", &["threads"]);
    assert_eq!(output, "small\nsmall\ngrandchild: 0 wrong\nchild: 0 wrong\ngrandchild: 0 wrong\nparent: 0 wrong\n");
}

#[test]
fn a_worker_without_threads_becomes_small_within_30_seconds_where_mbind_is_forbidden() {
    let cluster = Cluster::start(4, "512MiB");
    let (job, start) = (start_without_mbind(&cluster, "workers/overwrites.c", &["plain"]), Instant::now());
    job.wait_for_output("small\n");
    assert!(start.elapsed() <= Duration::from_secs(30), "{:?}", start.elapsed());
    let output = job.finish().success();
    assert_eq!(output, "small\nsmall\ngrandchild: 0 wrong\nchild: 0 wrong\ngrandchild: 0 wrong\nparent: 0 wrong\n");
}

#[test]
fn a_worker_keeps_memory_that_the_kernel_has_pinned() {
    match without_mbind("workers/pinned.c", &[]).as_str() {
        "unavailable\n" => farside_e2e::skip("io_uring is forbidden"),
        output => assert_eq!(output, "read\n"),
    }
}

#[test]
fn a_childs_advice_on_huge_pages_makes_no_other_call() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/filtered_advice.c", &[]));
    cluster.run(&["--local-memory=96MiB"], program.stock).arg(libc::MADV_HUGEPAGE.to_string()).success();
}

#[test]
fn a_worker_can_discard_a_page_beside_a_locked_robust_mutex() {
    let (cluster, program) = (Cluster::start(4, "256MiB"), Program::compile("workers/beside_a_mutex.c", &["-pthread"]));
    let output = cluster.run(&["--local-memory=96MiB"], program.stock).args(["1", "1"]).success();
    assert_eq!(output, "madvise 0, then reads 0; munmap 0\n");
}

#[test]
fn a_page_that_a_worker_unmaps_beside_a_locked_robust_mutex_faults() {
    let (cluster, program) = (Cluster::start(4, "256MiB"), Program::compile("workers/beside_a_mutex.c", &["-pthread"]));
    let (arguments, mut job) = (["1", "1", "touch"], cluster.run(&["--local-memory=96MiB"], &program.stock));
    assert_eq!(job.args(arguments).success(), program.stock_output(&arguments));
}

#[test]
fn a_forked_child_gets_far_memory_when_all_keys_of_threads_are_taken() {
    let script = "import ctypes, os
while ctypes.CDLL(None).pthread_key_create(ctypes.byref(ctypes.c_uint()), None) == 0: pass
if os.fork(): os.wait()
else: print((b'x' * (150 << 20)).count(b'x'), flush=True)";
    let cluster = Cluster::start(3, "256MiB");
    let mut job = cluster.run(&["--local-memory=96MiB"], "/usr/bin/python3");
    assert_eq!(job.args(["-c", script]).success(), "157286400\n");
    assert_eq!(
        cluster.run(&["--local-memory=96MiB"], "sh").args(["-c", "/usr/bin/python3 -c \"$0\"; exit", script]).success(),
        "157286400\n"
    );
}
