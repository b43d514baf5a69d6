//! A sync that returns 0 has put all the heap that its caller can read on two lenders, in every process of a job.
//!
//! The tests look for each page of `syncs/family.c` in the lenders' own memory.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::process::Command;

use farside_e2e::{Cluster, Program, Run, Running, Signal, root, signal, wait_for, wait_until};

const LENDERS: usize = 3;
const PAGE_BYTES: usize = 4096;
const FIRST_PROCESS: &str = "exec";
const STEP: &str = "";
const LOCAL_STEP: &str = "FARSIDE_CHILDREN=local";

fn family(cluster: &Cluster, prefix: &str, arguments: &str) -> Command {
    family_with(cluster, &[], prefix, arguments)
}

fn family_with(cluster: &Cluster, options: &[&str], prefix: &str, arguments: &str) -> Command {
    let mut job = cluster.run(&[&["--local-memory=64MiB"], options].concat(), "sh");
    job.args(["-c", &format!("{prefix} \"$0\" {arguments}; exit")]).arg(Program::compile("syncs/family.c", &[]).far);
    job
}

/// Returns its result, and the number of pages in each region.
fn sync(job: &mut Running) -> (String, Vec<u64>) {
    let before = job.stdout().len();
    job.send_line("");
    let line = wait_for("the sync", || Some(job.stdout()[before..].strip_suffix('\n')?.to_owned()));
    let mut words = line.split(' ');
    (words.next().unwrap().into(), words.map(|pages| pages.parse().unwrap()).collect())
}

/// The first word of each page that the process has written.
fn first_words(pid: u32) -> HashSet<u64> {
    let (memory, mut words, mut piece) =
        (File::open(format!("/proc/{pid}/mem")).unwrap(), HashSet::new(), vec![0; 1 << 20]);
    for line in std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap().lines().filter(|it| it.contains(" rw-")) {
        let (start, end) = line.split(' ').next().unwrap().split_once('-').unwrap();
        let [start, end] = [start, end].map(|edge| u64::from_str_radix(edge, 16).unwrap());
        for address in (start..end).step_by(piece.len()) {
            let bytes = memory.read_at(&mut piece, address).unwrap_or(0);
            words
                .extend(piece[..bytes].chunks(PAGE_BYTES).map(|page| u64::from_ne_bytes(*page.first_chunk().unwrap())));
        }
    }
    words
}

fn assert_sync_saves_all(job: &mut Running, cluster: &Cluster, lenders: std::ops::Range<usize>, case: &str) {
    let (result, regions) = sync(job);
    assert_eq!(result, "saved", "{case}: {}", job.stderr());
    let held: Vec<_> = lenders.map(|lender| first_words(cluster.process(lender).pid())).collect();
    for (region, pages) in (0..).zip(regions) {
        let copies =
            |page: &u64| held.iter().filter(|it| it.contains(&(0xfa_751d << 40 | region << 24 | page))).count();
        let unsaved = (0..pages).filter(|page| copies(page) < 2).count();
        assert_eq!(unsaved, 0, "{case}: of the {pages} pages of region {region}");
    }
}

fn saves_all(prefix: &str, cases: &[&str], environment: &[(&str, &str)]) {
    for arguments in cases {
        let cluster = Cluster::start(LENDERS, "256MiB");
        let mut job = family(&cluster, prefix, arguments).envs(environment.iter().copied()).start();
        // Between the two, the program overwrites a third of its regions.
        (0..2).for_each(|_| assert_sync_saves_all(&mut job, &cluster, 0..LENDERS, arguments));
        job.finish().success();
    }
}

#[test]
fn the_first_process_saves_the_mappings_that_cannot_be_far() {
    saves_all(FIRST_PROCESS, &["0 s", "80 s"], &[("SBRK", "1")]);
}

#[test]
fn a_step_saves_its_first_blocks() {
    saves_all(STEP, &["0 s", "0 g", "0 ss"], &[]);
}

#[test]
fn a_forked_child_saves_a_heap_that_it_has_inherited_whole() {
    saves_all(FIRST_PROCESS, &["4 ss", "4 sg"], &[]);
}

#[test]
fn a_forked_child_saves_a_far_heap_and_what_it_has_written_over_that() {
    saves_all(FIRST_PROCESS, &["80 ss", "80 sg"], &[("SBRK", "1")]);
}

#[test]
fn a_small_forked_child_saves_what_it_has_mapped_by_a_bare_instruction() {
    saves_all(FIRST_PROCESS, &["0 ss", "80 ss"], &[("BARE", "1")]);
    saves_all(STEP, &["0 ss"], &[("BARE", "1")]);
}

#[test]
fn an_untraceable_child_and_its_own_child_save_what_they_have_mapped_by_a_bare_instruction() {
    saves_all(FIRST_PROCESS, &["0 sb", "0 sbs", "0 sf", "0 sk"], &[("BARE", "1")]);
}

#[test]
fn children_that_cannot_start_a_runtime_save_their_heap_through_the_agent() {
    saves_all(FIRST_PROCESS, &["80 sf", "80 sc", "0 ggggg"], &[]);
    saves_all("prlimit --nofile=500", &["0 g", "0 ss"], &[]);
}

#[test]
fn a_grandchild_saves_the_heaps_of_all_its_ancestors() {
    saves_all(STEP, &["80 sss", "80 sgg"], &[]);
}

#[test]
fn a_child_whose_parent_has_exited_saves_what_it_was_left() {
    // The shell keeps the job alive until the orphan has closed its output.
    saves_all("run() { \"$@\" | cat; }; run", &["80 xs", "80 sxg"], &[]);
}

#[test]
fn a_child_whose_parent_exits_during_its_sync_saves_what_it_was_left() {
    let cluster = Cluster::with_options(2, &["--capacity=1GiB", "--latency=6ms"], false);
    let mut job = cluster.run(&["--local-memory=256MiB"], "sh");
    let mut job = job.args(["-c", "\"$0\" | cat"]).arg(Program::compile("syncs/daemon.c", &[]).far).start();
    assert_sync_saves_all(&mut job, &cluster, 0..2, "daemon");
    job.finish().success();
}

#[test]
fn a_sync_makes_no_child_depend_on_a_parent_without_far_memory() {
    let cluster = Cluster::start(LENDERS, "64MiB");
    cluster.run(&["--local-memory=128MiB"], Program::compile("syncs/killed.c", &[]).far).success();
}

#[test]
fn a_forked_child_that_is_kept_local_saves_its_heap_too() {
    let cluster = Cluster::start(LENDERS, "256MiB");
    let mut job = family_with(&cluster, &["--children=local"], FIRST_PROCESS, "80 sg").start();
    (0..2).for_each(|_| assert_sync_saves_all(&mut job, &cluster, 0..LENDERS, "local"));
    job.finish().success();
}

#[test]
fn children_save_the_blocks_of_other_allocators() {
    for library in ["libjemalloc.so.2", "libtcmalloc_minimal.so.4"] {
        saves_all(&format!("LD_PRELOAD={library}"), &["0 s", "80 ss"], &[]);
    }
}

#[test]
fn a_forked_childs_sync_awaits_the_repair_of_its_parents_heap() {
    let cluster = Cluster::with_options(LENDERS, &["--capacity=256MiB", "--bandwidth=200Mbit/s"], false);
    let mut job = family(&cluster, FIRST_PROCESS, "80 sg").env("ONLY_SYNC", "1").start();
    assert_sync_saves_all(&mut job, &cluster, 0..LENDERS, "before the loss");
    cluster.kill(0);
    assert_sync_saves_all(&mut job, &cluster, 1..LENDERS, "after the loss");
    job.finish().success();
}

#[test]
fn a_forked_childs_sync_outlasts_its_timeout_while_a_slow_repair_moves() {
    let mut cluster = Cluster::start(2, "256MiB");
    let program = Program::compile("syncs/noise.c", &[]).far;
    let mut job = cluster.run(&["--local-memory=48MiB", "--unreachable-timeout=5s"], program).start();
    assert_eq!(sync(&mut job).0, "saved");
    let slow = cluster.add_lender_with(&["--capacity=256MiB", "--bandwidth=512KiB/s"]);
    cluster.kill(0);
    job.send_line("");
    // Each slab takes longer than the timeout, and all of them would take minutes.
    std::thread::sleep(std::time::Duration::from_secs(15));
    cluster.add_lender();
    cluster.kill(slow);
    assert_eq!(job.finish().success(), "saved\nsaved\n");
}

#[test]
fn a_small_childs_sync_fails_without_lenders() {
    for (prefix, arguments) in [(STEP, "0 s"), (FIRST_PROCESS, "0 ss")] {
        let cluster = Cluster::start(LENDERS, "64MiB");
        let mut job = family_with(&cluster, &["--unreachable-timeout=5s"], prefix, arguments).start();
        assert_eq!(sync(&mut job).0, "saved");
        (0..LENDERS).for_each(|lender| cluster.kill(lender));
        assert_eq!(sync(&mut job).0, "EIO", "{arguments}");
    }
}

#[test]
fn a_sync_succeeds_once_the_parent_has_been_killed() {
    let cluster = Cluster::start(LENDERS, "256MiB");
    let mut job = family(&cluster, FIRST_PROCESS, "80 sg").env("ONLY_SYNC", "1").start();
    assert_eq!(sync(&mut job).0, "saved");
    job.signal(Signal::KILL);
    wait_until("the parent to end", || !job.is_running());
    assert_eq!(sync(&mut job).0, "saved");
}

#[test]
fn children_that_cannot_reach_the_agent_are_saved_from_outside() {
    saves_all(LOCAL_STEP, &["0 s", "0 ss"], &[]);
    saves_all("prlimit --nofile=500 env", &["0 s"], &[]);
    saves_all(FIRST_PROCESS, &["80 su", "0 sn", "80 sk"], &[]);
    saves_all(STEP, &["0 k"], &[]);
}

#[test]
fn a_script_that_runs_locally_syncs_for_as_long_as_there_are_lenders() {
    const SCRIPT: &str = "import errno, farside, mmap, sys
page = mmap.mmap(-1, 1 << 20, mmap.MAP_PRIVATE)
page[:8] = (0xfa751d << 40).to_bytes(8, 'little')
while sys.stdin.readline():
    try: farside.sync(); print('saved 1', flush=True)
    except OSError as error: print(errno.errorcode[error.errno], flush=True)";
    let cluster = Cluster::start(LENDERS, "256MiB");
    let mut job = cluster.run(&["--local-memory=64MiB", "--children=local", "--unreachable-timeout=5s"], "sh");
    let mut job =
        job.args(["-c", "/usr/bin/python3 -Bc \"$0\"; exit", SCRIPT]).env("PYTHONPATH", root().join("python")).start();
    assert_sync_saves_all(&mut job, &cluster, 0..LENDERS, "python");
    (0..LENDERS).for_each(|lender| cluster.kill(lender));
    assert_eq!(sync(&mut job).0, "EIO");
}

fn fails_in_an_outage_and_the_job_goes_on(obstacle: &str) {
    let (cluster, program) = (Cluster::start(LENDERS, "256MiB"), Program::compile("syncs/outage.c", &[]).far);
    let mut job = cluster.run(&["--local-memory=64MiB", "--unreachable-timeout=5s"], program).arg(obstacle).start();
    assert_eq!(sync(&mut job).0, "saved");
    (1..LENDERS).for_each(|lender| cluster.pause(lender));
    assert_eq!(sync(&mut job).0, "EIO");
    (1..LENDERS).for_each(|lender| cluster.resume(lender));
    wait_until("a sync to succeed", || sync(&mut job).0 == "saved");
    job.finish().success();
}

#[test]
fn the_sync_of_a_line_that_cannot_move_fails_in_an_outage() {
    fails_in_an_outage_and_the_job_goes_on("mutex");
}

#[test]
fn a_sync_beside_a_forked_child_fails_in_an_outage() {
    fails_in_an_outage_and_the_job_goes_on("child");
}

#[test]
fn a_childs_first_sync_fails_in_an_outage_although_its_parent_has_to_make_room_for_it() {
    let (cluster, program) = (Cluster::start(LENDERS, "256MiB"), Program::compile("syncs/first_in_a_child.c", &[]).far);
    let mut job = cluster.run(&["--local-memory=64MiB", "--unreachable-timeout=3s"], program).start();
    job.wait_for_output("ready");
    (1..LENDERS).for_each(|lender| cluster.pause(lender));
    for _ in 0..3 {
        assert_eq!(sync(&mut job).0, "EIO");
        std::thread::sleep(std::time::Duration::from_secs(2));
    }
    assert!(job.is_running(), "{}", job.stderr());
    (1..LENDERS).for_each(|lender| cluster.resume(lender));
    wait_until("a sync to succeed", || sync(&mut job).0 == "saved");
    job.finish().success();
}

#[test]
fn a_copy_of_local_memory_is_made_again_after_both_of_its_lenders_have_died() {
    for prefix in [FIRST_PROCESS, STEP, LOCAL_STEP] {
        let mut cluster = Cluster::start(2, "64MiB");
        let mut job = family_with(&cluster, &["--unreachable-timeout=5s"], prefix, "0 s")
            .env("ONE_BLOCK", "1")
            .env("ONLY_SYNC", "1")
            .start();
        assert_sync_saves_all(&mut job, &cluster, 0..2, "before the loss");
        (0..2).for_each(|_| _ = cluster.add_lender());
        (0..2).for_each(|lender| cluster.process(lender).signal(Signal::KILL));
        wait_until("both deaths", || (0..2).all(|lender| !cluster.process(lender).is_running()));
        // The agent, which has a local step's copy, does not speak of them.
        wait_until("both losses", || prefix == LOCAL_STEP || job.stderr().matches("lost lender").count() >= 2);
        wait_until("a sync to succeed", || sync(&mut job).0 == "saved");
        assert_sync_saves_all(&mut job, &cluster, 2..4, "after the loss");
        job.finish().success();
    }
}

#[test]
fn a_local_childs_copy_does_not_outlast_the_agent_that_has_made_it() {
    let cluster = Cluster::start(2, "160MiB");
    let mut job = family(&cluster, LOCAL_STEP, "90 s").start();
    assert_sync_saves_all(&mut job, &cluster, 0..2, "by the first agent");
    cluster.agents().into_iter().for_each(|agent| signal(agent, Signal::KILL));
    assert_sync_saves_all(&mut job, &cluster, 0..2, "by its successor");
    job.finish().success();
}

#[test]
fn a_child_saves_a_snapshot_that_has_had_to_become_local() {
    let cluster = Cluster::start(2, "112MiB");
    let mut job = cluster.run(&["--local-memory=48MiB"], Program::compile("syncs/rescued.c", &[]).far).start();
    job.wait_for_output("now in local memory");
    wait_until("the parent's room to come back", || sync(&mut job).0 != "ENOMEM");
    assert_sync_saves_all(&mut job, &cluster, 0..2, "rescued");
    job.finish().success();
}

#[test]
#[ignore = "it takes three minutes"]
fn a_snapshot_may_take_minutes_to_become_local() {
    let cluster = Cluster::with_options(2, &["--capacity=112MiB", "--bandwidth=400KiB/s"], false);
    let job = cluster.run(&["--local-memory=48MiB"], Program::compile("syncs/rescued.c", &[]).far).start();
    job.wait_for_output("now in local memory");
    job.finish().success();
}

#[test]
fn a_librarys_sync_succeeds_in_a_child_without_a_runtime() {
    let (cluster, folder) = (Cluster::start(LENDERS, "64MiB"), farside_e2e::scratch());
    let mut build = farside_e2e::command("farside-cc");
    build.args(["-O2", "-fPIC", "-shared", "-o", "saver.so"]).arg(root().join("tests/programs/syncs/library.c"));
    build.current_dir(&folder).success();
    let script = ["-c", "/usr/bin/python3 -c 'import ctypes; print(ctypes.CDLL(\"./saver.so\").save())'; exit"];
    assert_eq!(farside_e2e::command("sh").args(script).current_dir(&folder).success(), "0\n");
    let mut job = cluster.run(&["--local-memory=64MiB", "--children=local"], "sh");
    assert_eq!(job.args(script).current_dir(&folder).success(), "0\n");
}

#[test]
fn a_childs_sync_needs_room_only_for_the_scattered_pages_that_it_has_written() {
    // That holds the table one and a half times.
    let cluster = Cluster::start(3, "152MiB");
    let job = cluster.run(&["--local-memory=64MiB"], Program::compile("syncs/scattered.c", &[]).far).success();
    assert_eq!(job, "saved\n");
}
