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
    assert!(ring_gives_right_bytes("bare").is_none_or(|far_bytes| far_bytes >= 160 << 20));
}

#[test]
fn a_worker_moves_mappings_between_its_own_heap_and_the_inherited_one() {
    let (cluster, program) = (Cluster::start(3, "384MiB"), Program::compile("workers/moves.c", &[]));
    for budget in ["--local-memory=64MiB", "--local-memory=400MiB"] {
        assert_eq!(cluster.run(&[budget], &program.stock).success(), program.stock_output(&[]), "{budget}");
    }
}

#[test]
fn a_step_that_lowers_its_limit_on_open_files_still_gets_far_memory() {
    let cluster = Cluster::start(3, "384MiB");
    for hard in ["hard", "soft"] {
        let script = format!(
            "from resource import *; hard = getrlimit(RLIMIT_NOFILE)[1]; soft = min(hard // 2, 4096)\n\
             setrlimit(RLIMIT_NOFILE, (soft, {hard})); print(len(b'x' * (100 << 20)) >> 20)"
        );
        let mut job = cluster.run(&["--local-memory=96MiB"], "sh");
        assert_eq!(job.args(["-c", "/usr/bin/python3 -c \"$0\"; exit", &script]).success(), "100\n", "{hard}");
    }
}

#[test]
fn children_can_be_given_a_namespace_of_processes() {
    if farside_e2e::command("unshare").args(["-pf", "--mount-proc", "true"]).finish().status != 0 {
        return skip("it needs a namespace of processes");
    }
    let cluster = Cluster::start(3, "64MiB");
    // This step can have no threads.
    assert_eq!(
        cluster.run(&["--local-memory=64MiB"], "sh").args(["-c", "unshare -p echo hello; exit"]).success(),
        "hello\n"
    );
    // This job and its child both have the id 1.
    let job =
        "-s KILL 60 unshare -p --kill-child --mount-proc farside run --local-memory=64MiB -- unshare -pf echo hello";
    assert_eq!(cluster.command("timeout").args(job.split(' ')).success(), "hello\n");
}

#[test]
fn no_pipeline_goes_on_without_a_child_whose_parent_died_at_the_fork() {
    let (cluster, program) = (Cluster::start(3, "512MiB"), Program::compile("workers/sudden_death.c", &[]).stock);
    for _ in 0..3 {
        let outcome =
            cluster.run(&["--local-memory=96MiB"], "sh").args(["-c", "\"$0\" | cat; echo next"]).arg(&program).finish();
        assert_eq!(outcome.success(), "32768\nnext\n");
    }
}

#[test]
fn a_small_child_remaps_what_it_has_inherited_by_a_bare_instruction_or_without_proc() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/remaps.c", &[]));
    for how in ["bare", "_Fork", "chroot"] {
        match &*cluster.run(&["--local-memory=64MiB"], &program.stock).arg(how).success() {
            "unavailable\n" => skip("it needs the right to chroot"),
            output => assert_eq!(output, "4 0 5 6, errno 33\n", "{how}"),
        }
    }
}

#[test]
fn a_child_keeps_its_parents_guards_and_gets_no_withheld_page_that_is_being_moved() {
    let (cluster, program) = (Cluster::start(3, "128MiB"), Program::compile("workers/advice.c", &["-pthread"]));
    assert_eq!(cluster.run(&["--local-memory=128MiB"], program.stock).success(), "0 guards lifted, 0 leaks\n");
}

#[test]
fn the_kernel_fills_no_page_of_a_newborn_childs_to_make_a_huge_one() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/collapsed.c", &[]));
    assert_eq!(cluster.run(&["--local-memory=96MiB"], program.stock).success(), "0 wrong\n");
}

#[test]
fn the_child_of_a_second_c_library_that_a_small_child_has_loaded_is_served() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/second_library.c", &[]));
    assert_eq!(cluster.run(&["--local-memory=96MiB"], program.stock).arg("child").success(), "0 wrong\n");
}

#[test]
fn no_child_of_a_traced_childs_second_c_library_goes_unserved() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/second_library.c", &[]));
    for (how, said, output) in [
        ("traced", "stays in local memory, as it has a second copy", "0 wrong\n"),
        ("traced-heir", "refused a second copy of the C library", "not loaded\n"),
    ] {
        let outcome = cluster.run(&["--local-memory=96MiB"], &program.stock).arg(how).finish();
        assert!(outcome.stderr.contains(said), "{outcome:#?}");
        assert_eq!(outcome.success(), output);
    }
}

#[test]
fn a_second_c_library_whose_forks_would_go_unseen_is_not_loaded() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/second_library.c", &[]));
    let outcome = cluster.run(&["--local-memory=48MiB"], program.stock).arg("fixed").finish();
    assert!(outcome.stderr.contains("refused a second copy of the C library"), "{outcome:#?}");
    assert_eq!(outcome.success(), "not loaded\n");
}

#[test]
fn an_auditors_c_library_is_refused_only_where_no_code_can_be_changed() {
    let (cluster, folder) = (Cluster::start(3, "64MiB"), tempfile::tempdir().unwrap());
    let (source, auditor) =
        (farside_e2e::root().join("tests/programs/workers/auditor.c"), folder.path().join("auditor.so"));
    farside_e2e::command("cc").args(["-shared", "-fPIC", "-o"]).arg(&auditor).arg(source).success();
    let run_under = |launcher: &std::path::Path| {
        let mut job = cluster.command(launcher);
        job.args([
            "farside",
            "run",
            "--local-memory=48MiB",
            "env",
            "GLIBC_TUNABLES=glibc.rtld.optional_static_tls=65536",
        ]);
        job.arg(format!("LD_AUDIT={}", auditor.display())).arg("true").finish()
    };
    run_under("env".as_ref()).success();
    run_under(&Program::compile("workers/fixed_code.c", &[]).stock).failure(78, &["second copy of the C library"]);
}

#[test]
fn a_child_that_loses_its_runtime_or_cannot_have_one_goes_on_and_forks() {
    let (cluster, program) = (Cluster::start(3, "128MiB"), Program::compile("workers/setbacks.c", &[]));
    for how in ["retreats", "undumpable"] {
        assert_eq!(cluster.run(&["--local-memory=256MiB"], &program.stock).arg(how).success(), "inherited\n", "{how}");
    }
}

#[test]
fn a_stray_read_of_a_childs_memory_does_not_end_the_job() {
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("workers/peeked.c", &[]));
    cluster.run(&["--local-memory=64MiB"], program.stock).success();
}

#[test]
fn a_forked_child_keeps_huge_pages_switched_off() {
    let (cluster, program) = (Cluster::start(3, "384MiB"), Program::compile("workers/huge_pages.c", &["-pthread"]));
    cluster.run(&["--local-memory=48MiB"], program.stock).arg("filter").success();
}
