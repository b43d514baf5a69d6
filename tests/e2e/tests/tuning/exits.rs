//! However control leaves a rewritten loop or interrupts it, the loop's stores are all there.
//!
//! Each way is a row of the table in `journal/exits-from-rewritten-code.md`, and is tried on three kinds of store buffer.

use std::path::PathBuf;

use farside_e2e::{Cluster, Outcome, Program, Run, command, scratch, tools};
use farside_launch::Stats;

/// In the order of the program's patterns.
const BUFFERS: [&str; 3] = ["combining", "scatter", "gather"];

struct Exits {
    program: Program,
    tuned: PathBuf,
    cluster: Cluster,
    /// Tuned code also runs on the stacks that the program provides.
    tunes_fibers: bool,
}

impl Exits {
    fn new() -> Self {
        // The dynamic linker's lazy binding would need more than the small stacks have, in the stock build too.
        let program = Program::compile("exits/exits.cpp", &["-std=c++20", "-Wl,-z,now"]);
        Self { tuned: program.tune(&[]), program, cluster: Cluster::start(4, "256MiB"), tunes_fibers: false }
    }

    /// Returns what the stock build prints, how the tuned one ends, and whether the loop's stores went through its buffer.
    fn run(&self, way: &str, pattern: usize) -> (String, Outcome, bool) {
        let (folder, arguments) = (scratch(), [way, &pattern.to_string()].map(str::to_owned));
        let stats = folder.path().join("stats.json");
        let options = ["--local-memory", "48MiB", "--stats", stats.to_str().unwrap()];
        let mut job = self.cluster.run(&options, &self.tuned);
        let outcome = job.args(&arguments).env("FARSIDE_TUNED_FIBERS", self.tunes_fibers.to_string()).finish();
        let stats = std::fs::read(stats).ok().and_then(|text| serde_json::from_slice::<Stats>(&text).ok());
        let mut sections = stats.iter().flat_map(|stats| &stats.sections);
        let was_buffered = sections.any(|section| section.kind == BUFFERS[pattern] && section.written_bytes > 0);
        (self.program.stock_output(&[way, &arguments[1]]), outcome, was_buffered)
    }

    fn work(&self, ways: &[&str], is_buffered: bool) {
        for (way, pattern) in ways.iter().flat_map(|way| (0..BUFFERS.len()).map(move |pattern| (way, pattern))) {
            println!("{way}, with a {}", BUFFERS[pattern]);
            let (expected, outcome, was_buffered) = self.run(way, pattern);
            assert_eq!(outcome.success(), expected);
            assert!(was_buffered || !is_buffered, "no store was buffered, so this proves nothing");
        }
    }
}

fn work_with_buffers(ways: &[&str]) {
    Exits::new().work(ways, true);
}

/// By default such loops run as plain copies, which have no buffers.
fn work_on_provided_stacks(ways: &[&str], is_buffered: bool) {
    let exits = Exits::new();
    exits.work(ways, false);
    Exits { tunes_fibers: true, ..exits }.work(ways, is_buffered);
}

#[test]
fn a_loop_may_return_or_be_left_by_a_callee() {
    work_with_buffers(&["return", "callee-throws", "callee-jumps", "callee-ends-thread", "callee-exits"]);
}

#[test]
fn a_handler_may_jump_out_of_a_loop() {
    work_with_buffers(&["handler-siglongjmp", "handler-longjmp", "handler-_longjmp", "handler-__longjmp_chk"]);
    work_with_buffers(&["handler-setcontext", "handler-throws", "handler-redirects", "handler-nested"]);
}

#[test]
fn a_handler_sees_the_stores_of_the_loop_that_it_interrupts() {
    work_with_buffers(&["handler-reads", "handler-syncs", "handler-forks", "handler-blocks"]);
}

#[test]
fn a_handler_may_end_its_thread_or_the_process() {
    work_with_buffers(&["handler-exits", "handler-_exits", "handler-ends-thread"]);
}

#[test]
fn a_handler_may_be_set_by_any_route() {
    work_with_buffers(&["handler-by-sigset", "handler-by-sysv_signal", "handler-by-syscall", "handler-by-instruction"]);
    work_with_buffers(&[
        "handler-by-library",
        "handler-by-private-name",
        "handler-by-old-name",
        "handler-by-second-library",
    ]);
}

#[test]
fn signals_that_find_the_thread_in_the_runtime_come_whole_and_in_order() {
    work_with_buffers(&["handler-jumps-often", "signals-queued", "signals-tick", "signals-meet-the-allocator"]);
}

#[test]
fn a_fiber_may_be_preempted_and_resumed_on_another_thread() {
    work_on_provided_stacks(&["callee-switches", "handler-swapcontext", "handler-switches-by-hand"], true);
}

#[test]
fn a_thread_is_cancelled_only_where_the_program_allows_it() {
    work_with_buffers(&["cancel-deferred", "cancel-asynchronous"]);
}

#[test]
fn a_loop_runs_on_any_stack() {
    work_with_buffers(&["stack-least-thread", "stack-c11-thread"]);
    work_on_provided_stacks(&["stack-small-fiber", "handler-on-least-stack"], true);
    work_on_provided_stacks(&["stack-far-fiber"], false);
}

#[test]
fn a_program_may_recover_from_a_fault_in_a_loop() {
    Exits::new().work(&["sigsegv-returns", "sigbus-jumps", "sigsegv-jumps", "sigfpe-jumps"], false);
    Exits::new().work(&["sigsegv-throws", "sigsegv-redirects", "sigsegv-jumps-unseen"], false);
}

#[test]
fn the_handler_of_a_fault_sees_the_stores_of_its_loop() {
    Exits::new().work(&["sigsegv-reads", "sigsegv-syncs"], false);
}

#[test]
fn code_to_which_a_faults_handler_hands_on_sees_the_stores_of_its_loop() {
    Exits::new().work(&["sigfpe-hands-on"], false);
}

#[test]
fn a_handler_that_is_set_while_the_loop_runs_loses_no_store() {
    work_with_buffers(&["sigsegv-jumps-late"]);
}

#[test]
fn a_signal_that_cannot_be_queued_again_still_comes() {
    let exits = Exits::new();
    for way in ["signals-overflow", "signals-queued-overflow"] {
        let (expected, outcome, _) = exits.run(way, 0);
        assert_eq!(outcome.success(), expected);
    }
}

#[test]
fn a_new_handler_may_jump_out_of_a_loop() {
    let (program, cluster) = (Program::compile("exits/new_handler.cpp", &[]), Cluster::start(3, "256MiB"));
    let output = cluster.run(&["--local-memory", "48MiB"], program.tune(&[])).arg("fail").finish().success();
    assert_eq!(output, program.stock_output(&["fail"]));
}

#[test]
fn a_handler_may_be_set_by_an_instruction_at_the_c_librarys_offset() {
    work_with_buffers(&["handler-by-a-double"]);
}

#[test]
fn the_runtime_imports_no_cancellation_point() {
    // glibc's. The runtime passes the program's own `close` on as `__close`, and joins no thread on the program's.
    const POINTS: &str = "accept accept4 aio_suspend clock_nanosleep close connect copy_file_range creat epoll_pwait \
        epoll_wait fallocate fallocate64 fdatasync fsync getaddrinfo getrandom lockf mq_receive mq_send msgrcv msgsnd msync \
        nanosleep open open64 openat openat64 pause poll ppoll pread pread64 preadv preadv64 pselect pthread_cond_timedwait \
        pthread_cond_wait pthread_testcancel pwrite pwrite64 pwritev pwritev64 read readv recv recvfrom recvmmsg recvmsg \
        select sem_timedwait sem_wait send sendmmsg sendmsg sendto sigsuspend sigtimedwait sigwait sigwaitinfo sleep splice \
        system tee usleep vmsplice wait wait4 waitid waitpid write writev";
    let library = tools().join("libfarside_runtime.so");
    let imports = command("nm").args(["-D", "--undefined-only", "--format=just-symbols"]).arg(library).success();
    let names = imports.lines().filter_map(|line| line.split('@').next());
    let points: Vec<_> = names.filter(|name| POINTS.split_whitespace().any(|point| point == *name)).collect();
    assert!(imports.contains("memcpy") && points.is_empty(), "add {points:?} to the runtime's uncancellable.rs");
}

#[test]
fn only_a_librarys_crash_reporter_leaves_the_buffers() {
    let (cluster, folder) = (Cluster::start(3, "64MiB"), scratch());
    let source = farside_e2e::root().join("tests/programs/exits/handler_in_a_library.c");
    let library = folder.path().join("libucsc.so");
    command("clang-22").args(["-shared", "-fPIC", "-Wl,-soname,libucsc.so", "-o"]).args([&library, &source]).success();
    for (setting, has_buffers) in [
        ("faulthandler.enable()", "1\n"),
        ("ctypes.CDLL('libgfortran.so.5')._gfortran_set_options(7, (ctypes.c_int * 7)(0, 0, 0, 1, 1, 0, 0))", "1\n"),
        ("signal.signal(signal.SIGFPE, print)", "0\n"),
        ("libc.signal(signal.SIGFPE, libc.abort)", "0\n"),
        (&format!("ctypes.CDLL('{}')", library.display()), "0\n"),
    ] {
        let script = format!(
            "import ctypes, faulthandler, signal; libc = ctypes.CDLL(None); {setting}
print(libc.farside_may_reorder(ctypes.c_size_t(4 << 44)))"
        );
        let found = cluster.run(&["--local-memory=64MiB"], "python3").args(["-c", &script]).success();
        assert_eq!(found, has_buffers, "{setting}");
    }
}
