//! gdb shows far memory's true value or none, in a live job and in a core.

use std::mem::offset_of;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use farside_e2e::{Cluster, Program, Run, command, processes_with, root, scratch, skip, tools, wait_until};
use libc::{Elf64_Ehdr, Elf64_Phdr};

/// 96 MiB, which is twice the budget.
const ROWS: &str = "12582912";
const BUDGET: [&str; 2] = ["--local-memory", "48MiB"];

fn tuned(flags: &[&str]) -> PathBuf {
    Program::compile("crashes/crashes.c", flags).tune(&["4194304", "none"])
}

fn gdb(program: &Path) -> Command {
    let mut gdb = command("gdb");
    gdb.args(["-batch", "-nx"]).arg(program);
    gdb
}

/// Lets gdb run the script that the runtime carries, as the Debian package does.
fn trust_runtime(gdb: &mut Command) -> &mut Command {
    gdb.arg("-iex").arg(format!("add-auto-load-safe-path {}", tools().join("libfarside_runtime.so").display()))
}

/// Returns how many of the table's pages gdb could read, and all that it printed. Each of those pages must be right.
fn check(gdb: &mut Command) -> (u64, String) {
    let outcome = gdb.arg("-x").arg(root().join("tests/programs/crashes/check.py")).finish();
    let counts = outcome.stdout.lines().find_map(|line| line.strip_prefix("pages: "));
    let counts: Vec<u64> = counts.unwrap_or_default().split(' ').flat_map(str::parse).collect();
    assert!(matches!(counts[..], [_, 0, absent] if absent > 0), "right, wrong and absent pages: {outcome:#?}");
    (counts[0], outcome.stdout + &outcome.stderr)
}

/// Crashes a job, and returns its program and its core, in `folder`. `None` if this machine does not put cores in the working directory.
fn crash(flags: &[&str], how: &str, signal: i32, folder: &Path) -> Option<[PathBuf; 2]> {
    let pattern = std::fs::read_to_string("/proc/sys/kernel/core_pattern").unwrap();
    if pattern.contains(['|', '@', '/'])
        || !command("sh").args(["-c", "ulimit -c unlimited"]).status().unwrap().success()
    {
        skip(&format!("cores are forbidden here, or go elsewhere ({})", pattern.trim()));
        return None;
    }
    let (cluster, program) = (Cluster::start(2, "256MiB"), tuned(flags));
    let mut job = cluster.command("sh");
    // A tuned program gets 32 times its limit, so an overflow fills the usual 8 MiB.
    let limits = if how == "overflow" { "-c unlimited; ulimit -s 256" } else { "-c unlimited" };
    job.args(["-c", &format!("ulimit {limits}; exec farside run \"$@\""), "sh"])
        .args(BUDGET)
        .arg(&program)
        .args([ROWS, how]);
    job.env("CRASHES_IN", folder).current_dir(folder).finish().failure(128 + signal, &[]);
    let core = folder.read_dir().unwrap().next().expect("a core").unwrap().path();
    // The job's agent ends when it has mended the core.
    wait_until("the agent's end", || processes_with(&format!("CRASHES_IN={}", folder.display())).is_empty());
    Some([program, core])
}

/// Crashes a job, and checks its core in gdb, without our script and with it.
fn check_core(flags: &[&str], how: &str, signal: i32) -> Option<(u64, String)> {
    let folder = scratch();
    let [program, core] = crash(flags, how, signal, folder.path())?;
    let [without, with] = [false, true].map(|has_script| {
        let mut gdb = gdb(&program);
        gdb.arg(&core).args(["-ex", "backtrace 20"]);
        check(if has_script { trust_runtime(&mut gdb) } else { &mut gdb })
    });
    assert_eq!(without.0, with.0);
    assert!(without.1.contains("add-auto-load-safe-path"), "gdb must say how to load the script: {}", without.1);
    Some(with)
}

/// Makes a core as it would be if the kernel had piped it to a program, where the agent cannot reach it.
fn undo_mending(core: &Path) {
    let file = std::fs::File::options().read(true).write(true).open(core).unwrap();
    let field = |offset: usize, bytes: usize| {
        let mut value = [0; 8];
        file.read_exact_at(&mut value[..bytes], offset as u64).unwrap();
        usize::from_le_bytes(value)
    };
    let (first, count) = (field(offset_of!(Elf64_Ehdr, e_phoff), 8), field(offset_of!(Elf64_Ehdr, e_phnum), 2));
    for header in (first..).step_by(size_of::<Elf64_Phdr>()).take(count).filter(|&header| field(header, 4) == 0) {
        file.write_all_at(&libc::PT_LOAD.to_le_bytes(), header as u64).unwrap();
    }
}

#[test]
fn a_core_has_the_local_pages_and_no_others_though_threads_were_paging() {
    for (how, signal) in [("abort", libc::SIGABRT), ("handler", libc::SIGSEGV)] {
        let Some((readable, said)) = check_core(&[], how, signal) else { return };
        assert!(readable > 0 && said.contains(" main ") && !said.contains("farside: "), "{said}");
    }
}

#[test]
fn a_core_from_inside_a_tuned_loop_shows_no_value_that_a_buffer_or_the_shared_cache_has_replaced() {
    for flags in [&[][..], &["-DATOMIC"]] {
        let Some((_, said)) = check_core(flags, "store", libc::SIGFPE) else { return };
        assert!(said.contains("overwrite") && !said.contains("farside: "), "{said}");
    }
}

#[test]
fn a_core_that_no_handler_could_prepare_is_mended_for_any_debugger() {
    for how in ["overflow", "blocked"] {
        let Some((readable, said)) = check_core(&[], how, libc::SIGSEGV) else { return };
        assert!(readable == 0 && said.contains("crashes.c"), "{said}");
    }
}

#[test]
fn a_core_that_no_handler_could_prepare_is_known_to_lack_the_heap() {
    let folder = scratch();
    let Some([program, core]) = crash(&[], "overflow", libc::SIGSEGV, folder.path()) else { return };
    undo_mending(&core);
    let (_, said) = check(trust_runtime(gdb(&program).arg(core)));
    assert!(said.contains("holds no far memory"), "{said}");
}

#[test]
fn a_live_job_shows_what_is_local_and_fetches_the_rest_on_request() {
    let (cluster, folder, program) = (Cluster::start(2, "256MiB"), scratch(), tuned(&[]));
    let job = cluster.run(&BUDGET, &program).args([ROWS, "wait"]).start();
    job.wait_for_output("waiting");
    let attach = || {
        let mut gdb = gdb(&program);
        gdb.arg("-p").arg(job.pid().to_string()).current_dir(&folder);
        trust_runtime(&mut gdb);
        gdb
    };
    assert!(check(&mut attach()).0 > 0);

    attach().args(["-ex", "gcore core"]).success();
    check(gdb(&program).arg(folder.path().join("core")));
    // Each thread's arena in the C library still takes 64 MiB of it, but the heap's table of 8 GiB is left out.
    assert!(folder.path().join("core").metadata().unwrap().len() < 8 << 30);

    let said = attach().args(["-ex", "call (void)farside_fetch(&table[5])", "-ex", "p table[5]"]).success();
    assert!(said.contains("$1 = 22"), "{said}");
    job.finish().success();
}

/// Runs a job under gdb until it stops inside a loop, and [checks](check) it there.
fn stop_in_loop(option: &str) -> (u64, String) {
    let cluster = Cluster::start(2, "512MiB");
    let mut gdb = cluster.command("gdb");
    let run = format!("run run --local-memory=48MiB {option} {} {ROWS} store", tuned(&[]).display());
    gdb.args(["-batch", "-nx", "-ex", &run]).arg(tools().join("farside"));
    check(trust_runtime(&mut gdb))
}

#[test]
fn a_live_job_that_is_stopped_inside_a_loop_hides_its_heap() {
    // The governor might choose the loop's original code.
    let (readable, said) = stop_in_loop("--without=governor");
    assert!(readable == 0 && said.contains("inside a tuned loop"), "{said}");
}

#[test]
fn a_live_job_that_is_stopped_inside_a_loop_shows_its_heap_if_it_runs_without_sections() {
    let (readable, said) = stop_in_loop("--without=sections");
    assert!(readable > 0 && said.contains("SIGFPE"), "{said}");
}

#[test]
fn a_loop_that_runs_after_gdb_has_attached_shows_true_values_even_without_the_script() {
    let tuned = Program::compile("crashes/attached.c", &[]).tune(&["4194304"]);
    let (cluster, folder) = (Cluster::start(2, "256MiB"), scratch());
    let ready = folder.path().join("ready");
    let job = cluster.run(&["--local-memory=48MiB", "--without=governor"], &tuned).arg(ROWS).arg(&ready).start();
    wait_until("the full table", || ready.exists());
    let (readable, said) = check(gdb(&tuned).args(["-p", &job.pid().to_string(), "-ex", "continue"]));
    assert!(readable > 0 && said.contains("SIGFPE"), "{said}");
}

#[test]
fn a_job_that_starts_under_gdb_shows_true_values_inside_a_loop_even_without_the_script() {
    let cluster = Cluster::start(2, "512MiB");
    let mut gdb = cluster.command("gdb");
    let run = format!("run run --local-memory=48MiB --without=governor {} {ROWS} store", tuned(&[]).display());
    let (readable, said) = check(gdb.args(["-batch", "-nx", "-ex", &run]).arg(tools().join("farside")));
    assert!(readable > 0 && said.contains("SIGFPE"), "{said}");
}
