//! What a program costs: in local memory, in bytes moved, and in lenders' memory.

use std::sync::Mutex;
use std::thread::sleep;
use std::time::Duration;

use farside_e2e::{Cluster, Program, Run, Signal, scratch, wait_until};
use farside_launch::Stats;

const MIB: u64 = 1 << 20;

/// Runs a case of `footprint.c`, and checks its output and its peak, with page tables and socket buffers.
fn run(case: &str, amount: u64, budget_mib: u64, capacity: &str) -> Stats {
    let (program, cluster, folder) = (Program::compile("footprint.c", &[]), Cluster::start(4, capacity), scratch());
    let (stats, budget, amount) = (folder.path().join("stats.json"), format!("{budget_mib}MiB"), amount.to_string());
    let options = ["--local-memory", &budget, "--stats", stats.to_str().unwrap()];
    let outcome = cluster.run(&options, &program.far).args([case, &amount]).start().finish_measured();
    assert!(!outcome.stderr.contains("exceeded"), "{outcome:?}");
    let output = outcome.success_within(budget_mib);
    assert_eq!(output, program.stock_output(&[case, &amount]));
    serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap()
}

/// The same for a heap of up to 2 GiB in the least budget. One at a time, for the lenders take up to 6 GiB.
fn run_large(case: &str, amount: u64, capacity: &str) -> Stats {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    run(case, amount, 48, capacity)
}

#[test]
fn a_hundred_million_small_blocks_stay_under_the_cap() {
    run_large("small_blocks", 100_000_000, "1200MiB");
}

#[test]
fn the_bitmaps_of_scattered_frees_stay_under_the_cap() {
    run_large("scattered_frees", 2048, "1600MiB");
}

#[test]
fn the_page_tables_of_scattered_faults_stay_under_the_cap() {
    let stats = run_large("scattered_pages", 2048, "1600MiB");
    // A table for each line would be 4 MiB.
    assert!((MIB..7 * MIB / 2).contains(&stats.peak_page_table_bytes) && stats.peak_socket_bytes > 0, "{stats:?}");
}

/// On a busy machine a thread may get no core for long after it has asked for a line. Stopping the job does that to all.
fn stop_while_scanning(heap_mib: u64, budget_mib: u64, most_socket_mib: u64) {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(4, "768MiB"));
    let mut job = cluster.run(&["--local-memory", &format!("{budget_mib}MiB")], &program.far);
    let job = job.args(["scanning", &heap_mib.to_string()]).start();
    job.wait_for_output("scanning");
    let measure = |_| {
        sleep(Duration::from_millis(30));
        job.signal(Signal::STOP);
        sleep(Duration::from_millis(30));
        let bytes = (job.footprint_bytes(), job.socket_bytes());
        job.signal(Signal::CONT);
        bytes
    };
    let (totals, in_sockets): (Vec<_>, Vec<_>) = (0..50).map(measure).unzip();
    let [peak_bytes, socket_bytes] = [totals, in_sockets].map(|bytes| bytes.into_iter().max().unwrap());
    // The total may fit by luck, as when few threads are waiting.
    assert!(socket_bytes <= most_socket_mib * MIB, "{} KiB in sockets", socket_bytes >> 10);
    assert!(peak_bytes <= budget_mib * MIB, "{} KiB", peak_bytes >> 10);
    job.finish().success_within(budget_mib);
}

#[test]
fn replies_that_four_threads_do_not_take_stay_under_the_least_cap() {
    stop_while_scanning(256, 48, 3);
}

#[test]
fn replies_that_sixteen_threads_do_not_take_stay_under_the_cap() {
    stop_while_scanning(1024, 160, 12);
}

#[test]
fn a_job_whose_globals_do_not_fit_says_so_once() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(2, "64MiB"));
    let job = cluster.run(&["--local-memory", "48MiB"], &program.far).args(["large_globals", "64"]).start();
    job.wait_for_output("exceeded its --local-memory of 48 MiB");
    let outcome = job.finish();
    assert_eq!(outcome.stderr.matches("global variables").count(), 1);
    outcome.success();
}

#[test]
fn a_heap_whose_metadata_would_not_fit_is_refused() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(2, "64MiB"));
    let outcome = cluster.run(&["--local-memory", "48MiB"], &program.far).args(["refused", "17000"]).finish();
    outcome.failure(0, &["can hold the metadata of 16 GiB of heap at most"]);
    assert_eq!((outcome.stdout.as_str(), outcome.stderr.lines().count()), ("2\n", 1));
}

#[test]
fn a_budget_that_is_too_small_or_beyond_the_machine_is_refused() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(2, "64MiB"));
    let run = |budget| cluster.run(&["--local-memory", budget], &program.far).args(["synced", "1"]).finish();
    run("47MiB").failure(78, &["at least 48 MiB"]);
    run("15TiB").failure(78, &["this machine or its cgroup allows only"]);
}

/// The job is told that its machine has 256 MiB. Nothing enforces that, so its peak can be read.
#[test]
fn a_budget_of_all_that_the_machine_has_is_lowered_to_leave_room_for_the_helpers_and_the_kernel() {
    if farside_e2e::command("unshare").args(["--mount", "true"]).finish().status != 0 {
        return farside_e2e::skip("this machine forbids `unshare --mount`");
    }
    let (cluster, meminfo) = (Cluster::start(2, "384MiB"), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&meminfo, "MemTotal: 262144 kB\nMemAvailable: 262144 kB\n").unwrap();
    let script =
        r#"mount --bind "$0" /proc/meminfo && exec farside run --local-memory=256MiB /usr/bin/python3 -c "$1""#;
    let mut job = cluster.command("unshare");
    let outcome = job.args(["--mount", "sh", "-c", script]).arg(meminfo.path()).arg("b'x' * (280 << 20)").finish();
    assert!(outcome.stderr.contains("keeps to 128.0 MiB"), "{outcome:?}");
    outcome.success_within(128);
}

#[test]
fn memory_that_was_never_written_is_neither_fetched_nor_written() {
    let stats = run("never_written", 256, 48, "256MiB");
    assert_eq!((stats.fetched_bytes, stats.written_bytes), (0, 0));
}

#[test]
fn freed_memory_is_not_written_back() {
    let stats = run("short_lived", 1024, 96, "128MiB");
    assert_eq!((stats.fetched_bytes, stats.written_bytes), (0, 0));
}

#[test]
fn realloc_copies_nothing_over_the_network() {
    let stats = run("growing", 256, 48, "256MiB");
    assert!(stats.fetched_bytes <= 8 * MIB && stats.written_bytes <= 2 * 256 * MIB, "{stats:?}");
}

#[test]
fn sync_puts_even_what_fits_locally_on_two_lenders() {
    assert_eq!(run("synced", 16, 128, "64MiB").written_bytes, 2 * 16 * MIB);
}

#[test]
fn sync_sends_the_local_pool_once() {
    let written_bytes = run("synced_small_blocks", 8, 2048, "64MiB").written_bytes;
    assert!((2 * 8 * MIB..2 * 10 * MIB).contains(&written_bytes), "{written_bytes}");
}

#[test]
fn sync_sends_a_small_pool_too() {
    assert!(run("synced_tiny_blocks", 512, 64, "64MiB").written_bytes >= MIB);
}

#[test]
fn sync_sends_the_pool_when_the_job_has_filled_the_lenders() {
    let (program, cluster, folder) = (Program::compile("footprint.c", &[]), Cluster::start(3, "48MiB"), scratch());
    let stats = folder.path().join("stats.json");
    let options = ["--local-memory", "512MiB", "--stats", stats.to_str().unwrap()];
    let heap_mib: u64 =
        cluster.run(&options, &program.far).args(["synced_when_full", "16"]).success().trim().parse().unwrap();
    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    assert!(heap_mib >= 40 && stats.written_bytes >= 2 * heap_mib * MIB, "{heap_mib} MiB: {stats:?}");
}

#[test]
fn a_pool_that_was_freed_gives_its_room_back_and_is_sent_again_when_it_is_used_again() {
    let (program, cluster, folder) = (Program::compile("footprint.c", &[]), Cluster::start(3, "64MiB"), scratch());
    let stats = folder.path().join("stats.json");
    let options = ["--local-memory", "4GiB", "--stats", stats.to_str().unwrap()];
    cluster.run(&options, &program.far).args(["synced_around_a_block", "40"]).success();
    let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
    // Two copies, twice. The first and last lines keep their slabs, as the thread keeps a few of their blocks.
    assert!(stats.written_bytes >= 2 * (40 + 30) * MIB, "{stats:?}");
}

#[test]
fn a_first_sync_fails_if_the_lenders_have_no_room_for_the_pool() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(3, "16MiB"));
    let outcome = cluster.run(&["--local-memory", "2GiB"], &program.far).args(["synced_without_room", "24"]).finish();
    assert!(outcome.stderr.contains("cannot sync"), "{outcome:?}");
    assert_eq!(outcome.success(), "12\n", "ENOMEM");
}

#[test]
fn a_first_sync_fails_with_one_lender_although_the_heap_is_all_local() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(3, "64MiB"));
    let options = ["--local-memory", "2GiB", "--unreachable-timeout", "2s"];
    let job = cluster.run(&options, &program.far).args(["synced_later", "8"]).start();
    job.wait_for_output("started");
    cluster.kill(0);
    cluster.kill(1);
    assert_eq!(job.finish().success(), format!("started\n{}\n", libc::EIO));
}

#[test]
fn a_first_sync_fails_while_one_of_two_lenders_is_drained() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(2, "64MiB"));
    let options = ["--local-memory", "2GiB", "--unreachable-timeout", "2s"];
    let job = cluster.run(&options, &program.far).args(["synced_later", "8"]).start();
    job.wait_for_output("started");
    cluster.farside(&["drain", &cluster.address(0).to_string()]).success();
    assert_eq!(job.finish().success(), format!("started\n{}\n", libc::EIO));
}

#[test]
fn sync_sends_lines_that_must_stay_local() {
    assert_eq!(run("synced_with_locked_pages", 16, 128, "64MiB").written_bytes, 2 * 16 * MIB);
}

#[test]
fn lenders_get_freed_memory_back_while_the_job_runs() {
    let (program, cluster) = (Program::compile("footprint.c", &[]), Cluster::start(4, "256MiB"));
    let mut job = cluster.run(&["--local-memory", "48MiB"], &program.far).args(["giving_back", "256"]).start();
    job.wait_for_output("allocated");
    assert!(cluster.status().used_bytes() >= 2 * 256 * MIB);
    job.send_line("");
    job.wait_for_output("freed");
    wait_until("the lenders have their memory back", || cluster.status().used_bytes() <= 2 * 32 * MIB);
    job.finish().success();
}
