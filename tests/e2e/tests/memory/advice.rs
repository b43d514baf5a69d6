//! What a program says of its memory holds for far memory too: that it is a thread's stack, is protected, or is not for children or core dumps.

use std::process::Command;

use farside_e2e::{Cluster, Program, Run, command, scratch, skip};

const POSITIONS: [&str; 3] = ["first", "child", "worker"];

/// The program as a job's first process, and as a script's step.
fn jobs(cluster: &Cluster, program: &Program, arguments: &[&str]) -> [Command; 2] {
    [r#"exec "$@""#, r#""$@"; exit $?"#].map(|script| {
        let mut job = cluster.run(&["--local-memory=96MiB"], "sh");
        job.args(["-c", script, "sh"]).arg(&program.stock).args(arguments);
        job
    })
}

fn check_everywhere(source: &str, arguments: &[&str]) {
    check_program(&Program::compile(source, &[]), arguments);
}

fn check_program(program: &Program, arguments: &[&str]) {
    let (cluster, folder) = (Cluster::start(4, "768MiB"), scratch());
    for position in POSITIONS {
        let mut local = command(&program.stock);
        local.args(arguments);
        for mut run in [local].into_iter().chain(jobs(&cluster, program, arguments)) {
            assert_eq!(run.env("POSITION", position).current_dir(&folder).success(), "done\n");
        }
    }
}

#[test]
fn threads_run_on_the_stacks_that_they_are_given() {
    check_everywhere("advice/given_stacks.c", &[]);
}

#[test]
fn a_stack_is_far_again_once_its_thread_has_ended() {
    let (program, cluster) = (Program::compile("advice/freed_stacks.c", &[]), Cluster::start(4, "512MiB"));
    cluster.run(&["--local-memory=96MiB"], &program.stock).args(["32", "given"]).finish().success_within(96);
}

#[test]
fn a_stack_may_have_a_hole_or_a_locked_mutex_nearby_or_be_mostly_reserved() {
    let (program, cluster) = (Program::compile("advice/odd_stacks.c", &[]), Cluster::start(4, "256MiB"));
    for case in ["hole", "reserved", "robust"] {
        cluster.run(&["--local-memory=96MiB"], &program.stock).arg(case).success();
    }
}

#[test]
fn a_handler_may_end_in_a_jump_to_mprotect() {
    let (program, cluster) = (Program::compile("advice/tail_calls.c", &[]), Cluster::start(4, "256MiB"));
    let output = cluster.run(&["--local-memory=64MiB"], program.tune(&["16"])).arg("128").success();
    assert_eq!(output, program.stock_output(&["128"]));
}

#[test]
fn advice_applies_on_both_sides_of_a_hole() {
    check_everywhere("advice/holes.c", &[]);
}

#[test]
fn hooks_on_mmap_and_its_kin_hear_of_the_programs_memory_alone() {
    check_everywhere("advice/hooks.c", &[]);
}

#[test]
fn a_hook_on_munmap_hears_of_replaced_pages_before_malloc_reuses_them() {
    let (program, cluster) = (Program::compile("advice/registrations.c", &[]), Cluster::start(4, "256MiB"));
    for arguments in [["64", "12288"], ["4", "12288"], ["4", "262144"]] {
        for mut job in jobs(&cluster, &program, &arguments) {
            assert_eq!(job.success(), "0 stale\n", "{arguments:?}");
        }
    }
}

#[test]
fn a_hook_on_munmap_hears_of_the_heaps_that_glibc_gives_back() {
    let program = Program::compile("advice/registrations.c", &[]);
    for arguments in [["160", "65536", "thread"], ["4", "12288", "trimming"]] {
        assert_eq!(command(&program.far).args(arguments).success(), "0 stale\n", "{arguments:?}");
    }
}

#[test]
fn a_hook_on_munmap_hears_of_a_small_heap_just_behind_a_threads_first() {
    let mut job = command(&Program::compile("advice/registrations.c", &[]).far);
    job.env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=2").args(["20", "65536", "adjacent"]);
    assert_eq!(job.success(), "0 stale\n");
}

#[test]
fn a_hook_on_munmap_may_allocate_and_free() {
    let (program, cluster) = (Program::compile("advice/registrations.c", &[]), Cluster::start(4, "256MiB"));
    for mut job in jobs(&cluster, &program, &["32", "65536", "allocating"]) {
        assert_eq!(job.success(), "0 stale\n");
    }
}

#[test]
fn a_heap_may_go_on_from_the_programs_data() {
    let program = Program::compile("advice/known_break.c", &["-no-pie"]);
    ["brk", "sbrk"].into_iter().for_each(|way| check_program(&program, &[way]));
}

#[test]
fn the_files_in_proc_know_of_evicted_pages() {
    check_everywhere("advice/proc_files.c", &[]);
}

#[test]
fn a_read_of_pagemap_that_the_runtime_cannot_see_fails_or_is_right() {
    check_everywhere("advice/unseen_reads.c", &[]);
}

#[test]
fn the_kernel_may_never_merge_write_protected_far_pages() {
    let program = Program::compile("advice/merging.c", &[]);
    if program.stock_output(&["probe"]) == "unavailable\n" {
        return skip("this kernel has no KSM");
    }
    let cluster = Cluster::start(4, "512MiB");
    for way in ["itself", "vfork", "worker"] {
        assert_eq!(cluster.run(&["--local-memory=96MiB"], &program.stock).arg(way).success(), "0 mergeable\n", "{way}");
    }
    let mut service = cluster.command(&program.stock);
    service.args(["before", "farside", "run", "--local-memory=96MiB", "--"]).arg(&program.stock).arg("not");
    assert_eq!(service.success(), "0 mergeable\n");
}

#[test]
fn mallinfo_and_m_perturb_cover_the_far_heap() {
    check_everywhere("advice/figures.c", &[]);
}

macro_rules! addresses {
    ($($case:ident)*) => {$(#[test] fn $case() { check_everywhere("advice/addresses.c", &[stringify!($case)]) })*};
}

addresses!(holes many_holes freed_addresses file_in_a_reservation small_reservations growth_without_a_start locked_growth);

#[test]
fn each_of_many_holes_faults() {
    let (program, cluster) = (Program::compile("advice/addresses.c", &[]), Cluster::start(4, "256MiB"));
    for (mut job, position) in jobs(&cluster, &program, &["every_hole_faults"]).into_iter().zip(["first", "worker"]) {
        assert_eq!(job.env("POSITION", position).success(), "done\n");
    }
}

#[test]
fn many_holes_fault_on_a_kernel_without_guard_markers() {
    let [old_kernel, program] =
        ["advice/without_markers.c", "advice/touched_holes.c"].map(|source| Program::compile(source, &[]));
    let cluster = Cluster::start(4, "256MiB");
    for holes in ["1000", "3000"] {
        assert_eq!(program.stock_output(&[holes]), "0\n");
        let mut job = cluster.command(&old_kernel.stock);
        job.args(["farside", "run", "--local-memory=64MiB", "--"]).arg(&program.stock).arg(holes);
        assert_eq!(job.success(), "0\n", "of {holes} holes");
    }
}

#[test]
fn tuned_loops_see_such_a_file() {
    let (program, cluster) = (Program::compile("advice/table_in_a_reservation.c", &[]), Cluster::start(4, "256MiB"));
    let output = cluster.run(&["--local-memory=64MiB"], program.tune(&[])).arg("file").success();
    assert_eq!(output, program.stock_output(&["file"]));
}

#[test]
fn no_flag_takes_a_mapping_out_of_the_budget() {
    let (program, cluster) = (Program::compile("advice/flags.c", &[]), Cluster::start(4, "256MiB"));
    for (flags, output, message) in [
        (libc::MAP_DENYWRITE | libc::MAP_EXECUTABLE | libc::MAP_SYNC | libc::MAP_HUGE_2MB, "far\n", ""),
        (0, "far\n", ""),
        (libc::MAP_LOCKED, "Resource temporarily unavailable\n", "refused an mlock"),
        (libc::MAP_32BIT, "Cannot allocate memory\n", "refused an mmap with MAP_32BIT"),
    ] {
        for position in ["first", "worker"] {
            for mut job in jobs(&cluster, &program, &[&flags.to_string()]) {
                let outcome = job.env("POSITION", position).finish();
                assert!(outcome.stderr.contains(message), "{outcome:#?}");
                assert_eq!(outcome.success(), output, "{flags:#x} in {position}");
            }
        }
    }
}

#[test]
fn small_reservations_take_no_more_than_their_size() {
    let (program, cluster) = (Program::compile("advice/small_reservations.c", &[]), Cluster::start(4, "192MiB"));
    assert_eq!(cluster.run(&["--local-memory=96MiB"], &program.stock).success(), "128\n");
}

#[test]
fn children_do_not_get_what_is_withheld_from_them() {
    check_everywhere("advice/withheld.c", &["forks"]);
}

#[test]
fn madv_dontfork_follows_memory_through_mremap_and_realloc() {
    let (program, cluster) = (Program::compile("advice/moved_secrets.c", &[]), Cluster::start(4, "512MiB"));
    let ways = [
        "small_into_large",
        "inherited_file_into_own",
        "file_out_of_large",
        "realloc_of_each_size",
        "realloc_beside_forks",
        "realloc_in_a_small_child",
    ];
    for way in ways {
        assert_eq!(program.stock_output(&[way]), "done\n");
        for mut job in jobs(&cluster, &program, &[way]) {
            assert_eq!(job.success(), "done\n", "{way}");
        }
    }
}

#[test]
fn core_dumps_leave_out_what_the_program_has_excluded() {
    let (program, cluster) = (Program::compile("advice/withheld.c", &[]), Cluster::start(4, "256MiB"));
    let key = |first: u8| String::from_iter((0..20).map(|at| char::from(first + at * 7 % 26)));
    for position in POSITIONS {
        let (folder, mut job) = (scratch(), cluster.command("sh"));
        job.args(["-c", r#"ulimit -c unlimited; exec farside run --local-memory=96MiB -- "$0" core"#]);
        let outcome = job.arg(&program.stock).env("POSITION", position).current_dir(&folder).finish();
        assert_eq!(outcome.status, 128 + libc::SIGABRT, "{outcome:#?}");
        let Some(core) = std::fs::read_dir(&folder).unwrap().flatten().next() else {
            return skip("core dumps do not go to the working folder");
        };
        let holds = |first| command("grep").args(["-qzF", &key(first)]).arg(core.path()).finish().status == 0;
        assert!(!holds(b'a'), "{position}");
        // A child's core has nothing that it has inherited.
        assert!(holds(b'A') || position == "child", "{position}");
    }
}
