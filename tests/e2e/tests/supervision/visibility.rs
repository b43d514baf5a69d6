//! What a slow job tells its user: the line to blame, and statistics that outlive it.
//!
//! These jobs run until they have shown what is looked for, so no test depends on the machine's speed.

use std::path::{Path, PathBuf};

use farside_e2e::{Cluster, Program, Run, Running, Signal, command, processes_with, root, scratch, wait_for};
use farside_launch::{Build, Stats};

const FOR_EVER: [&str; 2] = ["192", "0"];

fn thrasher(flags: &[&str]) -> Program {
    Program::compile("thrasher.cpp", flags)
}

/// The `file:line` of the line with this comment.
fn line_of(comment: &str) -> String {
    let source = std::fs::read_to_string(root().join("tests/programs/thrasher.cpp")).unwrap();
    format!("thrasher.cpp:{}", 1 + source.lines().position(|line| line.ends_with(comment)).unwrap())
}

fn start(cluster: &Cluster, program: &Path, file: &Path, arguments: &[&str]) -> Running {
    cluster.run(&["--local-memory=48MiB", "--stats", file.to_str().unwrap()], program).args(arguments).start()
}

/// Every version of the file must be whole.
fn read(file: &Path) -> Stats {
    serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap()
}

fn wait_for_stats(job: &Running, file: &Path, are_awaited: impl Fn(&Stats) -> bool) -> Stats {
    wait_for("the statistics", || {
        assert!(job.is_running(), "the job ended: {}", job.stderr());
        // The file is empty for a moment before the job starts.
        file.metadata().is_ok_and(|found| found.len() > 0).then(|| read(file)).filter(&are_awaited)
    })
}

/// Runs a job until it has thrashed, and checks that both its notice and its statistics name `site`.
fn blames(program: &Path, site: &str) -> Stats {
    let (cluster, folder) = (Cluster::start(2, "320MiB"), scratch());
    let file = folder.path().join("run.json");
    let job = start(&cluster, program, &file, &FOR_EVER);
    let is_blamed = |stats: &Stats| stats.lines.first().is_some_and(|line| line.site == site);
    let stats = wait_for_stats(&job, &file, |stats| stats.thrashing_seconds > 0.0 && is_blamed(stats));
    let is_notice = |line: &str| line.contains("thrashing") && line.contains(&format!("at {site},"));
    wait_for("the notice", || job.stderr().lines().any(is_notice).then_some(()));
    assert_eq!(stats.lines.iter().map(|line| line.faults).sum::<u64>(), stats.faults);
    assert_eq!(stats.lines.iter().map(|line| line.fetch_rounds).sum::<u64>(), stats.fetch_rounds);
    assert!(stats.fetch_rounds > 0 && stats.lines[0].faults + stats.lines[0].misses > 0, "{stats:#?}");
    stats
}

#[test]
fn faults_in_the_c_library_are_charged_to_the_line_that_called_it() {
    let site = line_of("the line to blame in libc");
    let stats = blames(&thrasher(&["-DTHROUGH_LIBC", "-fno-omit-frame-pointer"]).far, &site);
    assert!(stats.sections.iter().any(|section| section.kind == "fallback" && section.site == site), "{stats:#?}");
}

#[test]
fn a_tuned_loop_that_cannot_look_ahead_is_named_by_explain_and_by_the_job() {
    let (tuned, site) = (thrasher(&[]).tune(&["32", "2000000"]), line_of("the line to blame inline"));
    let explanation = command("farside").arg("explain").arg(&tuned).success();
    assert!(explanation.split_once("Left alone").unwrap().1.contains(&site), "{explanation}");
    assert_eq!(blames(&tuned, &site).lines[0].build, Build::Tuned);
}

#[test]
fn code_without_line_tables_is_named_by_its_function() {
    let stats = blames(&thrasher(&["-DTHROUGH_LIBC", "-g0"]).far, "main in thrasher");
    assert_eq!(stats.lines[0].build, Build::Tunable);
}

#[test]
fn python_is_named_by_the_line_of_the_script_and_the_function_that_it_calls() {
    let (cluster, script) = (Cluster::start(2, "512MiB"), root().join("tests/programs/thrasher.py"));
    let line = 1 + std::fs::read_to_string(&script).unwrap().lines().position(|it| it.ends_with("to blame")).unwrap();
    let job = cluster.run(&["--local-memory=64MiB"], "/usr/bin/python3").arg(script).start();
    job.wait_for_output(&format!("at thrasher.py:{line} ("));
    assert!(["% of its time", "choices in random),"].iter().all(|it| job.stderr().contains(it)), "{}", job.stderr());
}

#[test]
fn a_librarys_threads_are_charged_to_the_python_thread_that_called_it_and_not_to_a_sleeping_one() {
    blames_the_caller_in("delegating.py");
}

#[test]
fn a_librarys_threads_are_charged_to_a_python_thread_that_runs_and_not_to_an_older_one_that_waits_on_a_lock() {
    blames_the_caller_in("delegating_busily.py");
}

fn blames_the_caller_in(name: &str) {
    let (cluster, folder) = (Cluster::start(2, "512MiB"), scratch());
    let (script, file) = (root().join("tests/programs").join(name), folder.path().join("run.json"));
    let line = 1 + std::fs::read_to_string(&script).unwrap().lines().position(|it| it.ends_with("to blame")).unwrap();
    let job = start(&cluster, Path::new("/usr/bin/python3"), &file, &[script.to_str().unwrap()]);
    wait_for_stats(&job, &file, |stats| {
        let is_blamed = |worst: &farside_launch::LineStats| worst.site == format!("{name}:{line}");
        stats.fetched_bytes > 512 << 20 && stats.lines.first().is_some_and(is_blamed)
    });
}

/// Some languages' runtimes come with line tables.
#[test]
fn a_stock_program_is_told_to_tune_only_if_its_source_is_at_hand() {
    let blame = format!("at {},", line_of("the line to blame inline"));
    let elsewhere = format!("-fdebug-prefix-map={}=/elsewhere", root().display());
    for (flag, advice) in [("-g", "rebuild this code"), (&elsewhere, "Nothing prefetches")] {
        let cluster = Cluster::start(2, "320MiB");
        let job = cluster.run(&["--local-memory=48MiB"], thrasher(&["-g", flag]).stock).args(FOR_EVER).start();
        let notice = wait_for("the notice", || Some(job.stderr().split_once(&blame)?.1.split_once('\n')?.0.to_owned()));
        assert!(notice.contains(advice), "{notice}");
    }
}

#[test]
fn workers_that_thrash_at_one_line_give_one_warning() {
    let cluster = Cluster::start(2, "512MiB");
    let mut job = cluster.run(&["--local-memory=144MiB", "--max-thrashing=10s"], "sh");
    let said = job.args(["-c", "for worker in 1 2 3; do $0 128 0 & done; wait"]).arg(thrasher(&[]).far).finish().stderr;
    assert_eq!(said.matches(&format!("at {},", line_of("the line to blame inline"))).count(), 1, "{said}");
}

fn report(file: &Path) -> String {
    command("farside").arg("report").arg(file).success();
    std::fs::read_to_string(file.with_extension("html")).unwrap()
}

#[test]
fn statistics_survive_signals_and_a_crash_and_the_report_says_so() {
    let (cluster, folder, program) = (Cluster::start(2, "768MiB"), scratch(), thrasher(&[]));
    let endings = [(Some(Signal::TERM), 143), (Some(Signal::KILL), 137), (None, 139)].map(|(signal, status)| {
        let file: PathBuf = folder.path().join(format!("{status}.json"));
        (start(&cluster, &program.far, &file, &["96", "0", "crash"]), file, signal, status)
    });
    for (mut job, file, signal, status) in endings {
        let seen = wait_for_stats(&job, &file, |stats| stats.fetched_bytes > 0 && !stats.lines.is_empty());
        match signal {
            Some(signal) => job.signal(signal),
            None => job.send_line("now"),
        }
        assert_eq!(job.finish().status, status);
        let last = read(&file);
        assert!(last.cut_short && last.fetched_bytes >= seen.fetched_bytes, "{last:#?}");
        let page = report(&file);
        assert!(page.contains("cut short") && page.contains("thrasher.cpp:"), "{page}");
    }
}

#[test]
fn a_run_that_ends_has_a_source_line_for_every_fault_and_is_not_cut_short() {
    let (cluster, folder) = (Cluster::start(2, "320MiB"), scratch());
    let file = folder.path().join("run.json");
    assert_eq!(start(&cluster, &thrasher(&[]).far, &file, &["96", "2000"]).finish().status, 0);
    let stats = read(&file);
    assert!(!stats.cut_short && !report(&file).contains("cut short"));
    assert!(stats.faults > 0 && stats.lines.iter().map(|line| line.faults).sum::<u64>() == stats.faults, "{stats:#?}");
    assert!(stats.sections.iter().all(|section| section.site.starts_with("thrasher.cpp:")), "{stats:#?}");
}

#[test]
fn the_statistics_stay_fresh_after_the_agent_is_killed() {
    let (cluster, folder) = (Cluster::start(2, "320MiB"), scratch());
    let file = folder.path().join("run.json");
    let mark = file.to_str().unwrap();
    let mut run = cluster.run(&["--local-memory=48MiB", "--stats", mark], thrasher(&[]).far);
    let job = run.args(FOR_EVER).env("MARK", mark).start();
    let before = wait_for_stats(&job, &file, |stats| !stats.lines.is_empty());
    let is_agent =
        |pid: &u32| std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.ends_with(b"agent\0"));
    farside_e2e::signal(processes_with(mark).into_iter().find(is_agent).unwrap(), Signal::KILL);
    let after = wait_for_stats(&job, &file, |stats| stats.elapsed_seconds > before.elapsed_seconds + 1.5);
    assert!(after.faults > before.faults && !after.lines.is_empty(), "{after:#?}");
}
