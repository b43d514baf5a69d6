//! System calls that keep a reference to memory, and `fork`, give the stock build's result or are refused aloud.
//!
//! There is a case for each row of `journal/system-calls-that-keep-references.md`, in `tests/programs/torture`.

use farside_e2e::{Cluster, Outcome, Program, Run, command, root, skip};

const BUDGET_MIB: u64 = 48;

fn compile(allocator: &[&str]) -> Program {
    let parts =
        ["forks.c", "futexes.c", "references.c", "swap.c"].map(|part| root().join("tests/programs/torture").join(part));
    let parts = parts.each_ref().map(|part| part.to_str().unwrap());
    Program::compile("torture/main.c", &[&parts, allocator].concat())
}

/// What a case prints if the machine forbids its system call.
const UNAVAILABLE: &str = "unavailable\n";

/// What the stock build prints, and how the job ends.
fn run(case: &str, allocator: &[&str]) -> (String, Outcome) {
    let program = compile(allocator);
    // Direct I/O needs a folder on a disk.
    let (arguments, folder) = ([case, "4", &BUDGET_MIB.to_string()], program.far.parent().unwrap());
    let stock = command(&program.stock).args(arguments).current_dir(folder).success();
    if stock == UNAVAILABLE {
        skip("this machine forbids its system call");
    }
    let cluster = Cluster::start(3, "256MiB");
    let mut job = cluster.run(&["--local-memory", &format!("{BUDGET_MIB}MiB")], &program.far);
    (stock, job.args(arguments).current_dir(folder).finish())
}

fn is_as_stock(case: &str) {
    let (stock, job) = run(case, &[]);
    assert_eq!(job.success_within(BUDGET_MIB), stock);
}

fn is_refused(case: &str, message: &str) {
    let (stock, job) = run(case, &[]);
    if stock != UNAVAILABLE {
        assert!(job.status == 78 && job.stderr.contains(message), "status {}: {}", job.status, job.stderr);
    }
}

/// The answer comes from a process that outlives the job, so this reads until the last writer has gone.
#[test]
fn orphans() {
    let (program, cluster) = (compile(&[]), Cluster::start(3, "256MiB"));
    for case in ["orphaned_grandchild", "robust_list_of_a_dying_process"] {
        for mut run in [command(&program.stock), cluster.run(&["--local-memory", "48MiB"], &program.far)] {
            let output = run.args([case, "4", "48"]).output().unwrap();
            assert!(output.status.success() && output.stdout == b"ok\n", "{case}: {output:?}");
        }
    }
}

#[test]
#[ignore = "it shows something only on a machine that swaps, best to zram, and a test may not switch that on"]
fn swap_changes_no_result() {
    if std::fs::read_to_string("/proc/swaps").unwrap().lines().count() < 2 {
        return skip("this machine has no swap");
    }
    ["swapped_while_the_heap_fits", "swapped_while_clean", "swapped_while_protected", "swapped_at_a_fork"]
        .into_iter()
        .for_each(is_as_stock);
}

#[test]
fn pages_that_the_kernel_holds_stay_with_the_precautions_for_kernels_that_can_crash_in_a_move() {
    let (program, cluster) = (compile(&[]), Cluster::start(3, "256MiB"));
    for case in ["direct_io", "io_uring_registered_buffers", "robust_mutexes"] {
        let (arguments, folder) = ([case, "4", "48"], program.far.parent().unwrap());
        let stock = command(&program.stock).args(arguments).current_dir(folder).success();
        for mut run in cluster.runs_on_old_kernels(&["--local-memory=48MiB"], &program.far) {
            assert_eq!(run.args(arguments).current_dir(folder).finish().success_within(BUDGET_MIB), stock, "{case}");
        }
    }
}

#[test]
fn pages_in_a_pipe_keep_no_line_local_in_a_job_without_moves() {
    let (program, cluster) = (Program::compile("splices.c", &[]), Cluster::start(3, "256MiB"));
    let job = cluster.run(&["--local-memory=64MiB", "--without=moves"], &program.stock).arg("64").finish();
    assert_eq!(job.success_within(64), program.stock_output(&["64"]));
}

#[test]
fn direct_io_elsewhere_without_mbind() {
    let (stock, job) = run("direct_io_elsewhere_without_mbind", &[]);
    assert!(job.stdout == stock && job.stderr.matches("That is refused").count() == 3, "{}", job.stderr);
}

/// Runs a case in a mount namespace of its own, after a shell's command. `None` if the machine does not allow that.
fn run_with_mounts(case: &str, prelude: &str, variables: &[(&str, &str)]) -> Option<Outcome> {
    let (program, cluster, folder) = (compile(&[]), Cluster::start(3, "256MiB"), farside_e2e::scratch());
    let mut shell = cluster.command("unshare");
    shell.args(["-m", "sh", "-c", &format!("{prelude} \"$@\""), "sh", "farside", "run", "--local-memory=48MiB", "--"]);
    shell.arg(&program.far).args([case, "4", "48"]).env("FOLDER", folder.path()).envs(variables.iter().copied());
    let job = shell.finish();
    if job.stderr.starts_with("unshare") || job.stdout == UNAVAILABLE {
        skip(&format!("this machine forbids `unshare -m`, or a system call of {case} with {variables:?}"));
        return None;
    }
    Some(job)
}

const IS_TESTING: &str = "Each page is now tested";

/// A named pipe on ramfs stands in for a file on NFS, as it takes `O_DIRECT` on any file system. The kernel seems to have
/// the file systems in `$KINDS`.
#[test]
fn direct_io_by_any_route() {
    let send = "import fcntl, os, socket, sys; os.mkfifo(p := os.environ[\"FOLDER\"] + \"/p\"); f = os.open(p, os.O_RDWR); \
        fcntl.fcntl(f, fcntl.F_SETFL, os.O_DIRECT); ours, its = socket.socketpair(); socket.send_fds(ours, [b\"x\"], [f]); \
        os.dup2(f if os.environ[\"ROUTE\"] in (\"inherited\", \"closed\") \
        else its.fileno(), 9); os.execvp(sys.argv[1], sys.argv[1:])";
    let prelude = format!(
        "mount -t ramfs none $FOLDER && printf \"$KINDS\" > $FOLDER/kinds && mount --bind $FOLDER/kinds /proc/filesystems \
         && python3 -c '{send}'"
    );
    let run = |route, kinds, switch| {
        run_with_mounts("descriptor_by_a_route", &prelude, &[("ROUTE", route), ("KINDS", kinds), (switch, "1")])
    };
    let (local, remote) = ("nodev\tproc\n\text4\n", "nodev\tproc\n\text4\nnodev\tnfs\n");
    let routes =
        "inherited recvmsg syscall instruction library recvmmsg pidfd_getfd io_uring another_process".split(' ');
    for route in routes.clone() {
        let Some(job) = run(route, remote, "EXPECT_TESTS") else { continue };
        assert!(job.status == 0 && job.stderr.contains(IS_TESTING), "{route}: {}", job.stderr);
    }
    // By the last two, the job holds no such descriptor when it evicts.
    for job in routes.chain(["closed", "none"]).filter_map(|route| run(route, remote, "WITHOUT_MBIND")) {
        job.failure(78, &["direct I/O", "`mbind`"]);
    }
    if let Some(job) = run("none", local, "WITHOUT_MBIND") {
        assert_eq!((job.status, job.stderr.as_str()), (0, ""));
    }
    if let Some(job) = run("io_uring", local, "UNUSED") {
        assert!(job.status == 0 && !job.stderr.contains(IS_TESTING), "{}", job.stderr);
    }
}

/// The job serves a file system itself. Where FUSE pins pages that costs nothing. A kernel that calls itself 2.6 stands in
/// for 6.8, where it does not.
#[test]
fn direct_io_that_a_fuse_server_chooses() {
    let old = "setarch --uname-2.6";
    let with_list = format!("mount -t fusectl none /sys/fs/fuse/connections; {old}");
    for prelude in ["", old, &with_list] {
        let Some(job) = run_with_mounts("fuse_direct_io", prelude, &[]) else { return };
        assert!(job.status == 0 && (prelude.is_empty() || job.stderr.contains(IS_TESTING)), "{}", job.stderr);
    }
}

#[test]
fn late_keys_on_the_heap_of_jemalloc() {
    let jemalloc = ["-Wl,--whole-archive,-l:libjemalloc_pic.a,--no-whole-archive", "-lm", "-lstdc++"];
    let (stock, job) = run("late_keys_on_the_heap", &jemalloc);
    assert_eq!(job.success_within(BUDGET_MIB), stock);
}

#[test]
fn rewritten_loops_see_what_the_kernel_sees() {
    let program = Program::compile("pinned_loops.c", &[]);
    let (tuned, cluster) = (program.tune(&["32"]), Cluster::start(3, "256MiB"));
    let job = cluster.run(&["--local-memory", "96MiB"], &tuned).arg("192").finish();
    assert_eq!(job.success_within(96), program.stock_output(&["192"]));
}

#[test]
fn a_job_that_tracks_its_writes_by_soft_dirty_bits_misses_none() {
    let program = Program::compile("soft_dirty.c", &[]);
    match program.stock_output(&["128", "1000"]).as_str() {
        UNAVAILABLE => return skip("this kernel has no soft-dirty bits"),
        stock => assert_eq!(stock, "missed 0\n"),
    }
    let cluster = Cluster::start(3, "256MiB");
    for (build, stores) in [(&program.stock, "8000"), (&program.tune(&["128", "200000"]), "200000")] {
        assert_eq!(
            cluster.run(&["--local-memory", "64MiB"], build).args(["128", stores]).success(),
            "missed 0
"
        );
        let raw = cluster.run(&["--local-memory", "64MiB"], build).args(["128", stores, "raw"]).finish();
        raw.failure(78, &["soft-dirty bits"]);
    }
}

#[test]
fn since_it_cannot_clear_them() {
    let (cluster, script) = (Cluster::start(3, "64MiB"), "open('/proc/self/clear_refs', 'wb', 0).write(b'4')");
    let outcome = cluster.run(&["--local-memory", "96MiB"], "python3").args(["-c", script]).finish();
    assert!(outcome.stderr.contains("every page counts as written"), "{outcome:#?}");
    outcome.success();
}

macro_rules! cases {
    (as_stock: $($same:ident)*, refused: $($refused:ident $message:literal)*) => {
        $(#[test] fn $same() { is_as_stock(stringify!($same)) })*
        $(#[test] fn $refused() { is_refused(stringify!($refused), $message) })*
    };
}

cases! {
    as_stock:
        zero_copy_send zero_copy_receive vmsplice_into_a_pipe vmsplice_of_a_gift vmsplice_out_of_a_pipe
        direct_io direct_io_elsewhere direct_io_elsewhere_with_only_huge_pages direct_io_into_scattered_pages
        direct_io_elsewhere_with_huge_pages_switched_off
        linux_aio io_uring_reads io_uring_registered_buffers io_uring_buffer_ring io_uring_zero_copy_send
        forks_while_a_pinned_line_fails_to_move xdp_memory device_mappings process_vm_calls proc_self_mem ptrace_peeks

        futex_waits futex_wake_op futex_by_a_bare_instruction futex_priority_inheritance priority_inheritance_mutexes
        robust_mutexes robust_mutexes_are_let_go
        cleared_thread_ids restartable_sequences far_signal_stack

        snapshot_is_of_one_instant snapshot_of_a_heap_that_fits late_child_of_a_heap_that_fits
        late_child_reads_what_has_not_changed late_child_reads_what_has_changed every_way_to_fork child_discards_memory
        child_in_the_same_memory_discards_it libc_state_on_the_heap remains_of_huge_pages_after_a_fork,
    refused:
        own_robust_list "`set_robust_list`"
        fork_by_a_bare_instruction "`fork`"
        clone3_by_a_bare_instruction "`clone3`"
        bare_fork_after_a_vfork "`fork`"
}
