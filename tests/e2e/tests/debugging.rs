//! gdb shows far memory's true value or none, in a live job and in a core.

use std::path::Path;
use std::process::Command;

use farside_e2e::{Cluster, Program, Run, command, root, scratch};

/// 96 MiB, which is twice the budget.
const ROWS: &str = "12582912";
const BUDGET: [&str; 2] = ["--local-memory", "48MiB"];

fn tuned() -> std::path::PathBuf {
    Program::compile("crashes/crashes.c", &[]).tune(&["4194304", "none"])
}

fn gdb(program: &Path) -> Command {
    let mut gdb = command("gdb");
    gdb.args(["-batch", "-nx"]).arg(program);
    gdb
}

/// Returns how many of the table's pages gdb could read, and all that it printed. Each of those pages must be right.
fn check(gdb: &mut Command) -> (u64, String) {
    let outcome = gdb.arg("-x").arg(root().join("tests/programs/crashes/check.py")).finish();
    let counts = outcome.stdout.lines().find_map(|line| line.strip_prefix("pages: "));
    let counts: Vec<u64> = counts.unwrap_or_default().split(' ').flat_map(str::parse).collect();
    assert!(matches!(counts[..], [_, 0, absent] if absent > 0), "right, wrong and absent pages: {outcome:#?}");
    eprintln!("{counts:?}");
    (counts[0], outcome.stdout + &outcome.stderr)
}

/// Crashes a job, and checks its core. `None` if this machine does not put cores in the working directory.
fn check_core(how: &str, signal: i32, gdb_options: &[&str]) -> Option<(u64, String)> {
    let pattern = std::fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap();
    if pattern.contains(['|', '@', '/'])
        || !command("sh").args(["-c", "ulimit -c unlimited"]).status().unwrap().success()
    {
        eprintln!("not checked: cores are forbidden here, or go elsewhere ({})", pattern.trim());
        return None;
    }
    let (cluster, folder, program) = (Cluster::start(2, "256MiB"), scratch(), tuned());
    let mut job = cluster.command("sh");
    job.args(["-c", "ulimit -c unlimited; exec farside run \"$@\"", "sh"]).args(BUDGET).arg(&program).args([ROWS, how]);
    job.current_dir(&folder).finish().failure(128 + signal, &[]);
    let core = folder.path().read_dir().unwrap().next().expect("a core").unwrap().path();
    Some(check(gdb(&program).arg(core).args(gdb_options).current_dir(root())))
}

#[test]
fn a_core_has_the_local_pages_and_no_others_though_threads_were_paging() {
    for (how, signal) in [("abort", libc::SIGABRT), ("handler", libc::SIGSEGV)] {
        let Some((readable, said)) = check_core(how, signal, &["-ex", "backtrace"]) else { return };
        assert!(readable > 0 && said.contains(" main "), "{said}");
    }
}

#[test]
fn a_core_from_inside_a_tuned_loop_shows_no_value_that_a_buffered_store_has_replaced() {
    let Some((_, said)) = check_core("store", libc::SIGFPE, &["-ex", "backtrace"]) else { return };
    assert!(said.contains("overwrite"), "{said}");
}

#[test]
fn a_core_that_no_handler_could_prepare_is_known_to_lack_the_heap() {
    let Some((_, said)) = check_core("overflow", libc::SIGSEGV, &["-x", "deploy/farside-gdb.py"]) else { return };
    assert!(said.contains("holds no far memory"), "{said}");
}

#[test]
fn a_live_job_shows_what_is_local_and_fetches_the_rest_on_request() {
    let (cluster, folder, program) = (Cluster::start(2, "256MiB"), scratch(), tuned());
    let job = cluster.run(&BUDGET, &program).args([ROWS, "wait"]).start();
    job.wait_for_output("waiting");
    let attach = || {
        let mut gdb = gdb(&program);
        gdb.arg("-p").arg(job.pid().to_string()).current_dir(&folder);
        gdb
    };
    assert!(check(&mut attach()).0 > 0);

    attach().args(["-ex", "gcore core"]).success();
    check(gdb(&program).arg(folder.path().join("core")));

    let said = attach().args(["-ex", "call (void)farside_fetch(&table[5])", "-ex", "p table[5]"]).success();
    assert!(said.contains("$1 = 22"), "{said}");
    job.finish().success();
}

#[test]
fn without_sections_a_loop_that_gdb_has_stopped_has_made_all_its_stores() {
    let cluster = Cluster::start(2, "256MiB");
    let mut gdb = cluster.command("gdb");
    gdb.args(["-batch", "-nx", "-ex"]);
    gdb.arg(format!("run run --local-memory=48MiB --without=sections {} {ROWS} store", tuned().display()));
    let (readable, said) = check(gdb.arg(farside_e2e::tools().join("farside")));
    assert!(readable > 0 && said.contains("SIGFPE"), "{said}");
}
