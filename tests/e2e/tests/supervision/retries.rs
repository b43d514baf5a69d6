//! What a scheduler needs to act on a job: its status, limits on its patience, and its history.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use farside_cluster::directory::EndedJob;
use farside_e2e::{Cluster, Ledger, Program, Run, Signal, listening, scratch, wait_for, wait_until};
use farside_launch::{EXIT_THRASHED, EXIT_TRY_AGAIN, Stats};

/// Waits for the entry, which the job's agent writes just after the exit.
fn ended(cluster: &Cluster, name: &str) -> EndedJob {
    wait_for("the job's history", || {
        let jobs = cluster.farside(&["status", "--history", "--json"]).success();
        serde_json::from_str::<Vec<EndedJob>>(&jobs).unwrap().into_iter().find(|job| job.name == name)
    })
}

#[test]
fn a_port_that_is_taken_is_worth_a_retry() {
    let (cluster, port) = (Cluster::start(2, "64MiB"), TcpListener::bind("127.0.0.1:0").unwrap());
    let metrics = format!("--metrics={}", port.local_addr().unwrap());
    cluster
        .run(&["--local-memory=64MiB", &metrics], "true")
        .finish()
        .failure(EXIT_TRY_AGAIN, &["cannot serve metrics"]);
}

#[test]
fn a_job_stops_waiting_for_its_reservation_and_leaves_the_queue() {
    let cluster = Cluster::start(3, "256MiB");
    let mut hoarder = Ledger::start(&cluster, &[]);
    while hoarder.ask("allocate 8") == "ok" {}
    let impatient = || cluster.run(&["--local-memory=64MiB", "--reserve=100MiB", "--reserve-timeout=1s"], "true");
    impatient().finish().failure(EXIT_TRY_AGAIN, &["--reserve-timeout has passed"]);
    assert_eq!(cluster.status().jobs.len(), 1);
}

#[test]
fn a_job_that_thrashes_for_too_long_ends_and_frees_its_memory() {
    let (cluster, folder) = (Cluster::start(3, "512MiB"), scratch());
    let options = ["--local-memory=48MiB", "--max-thrashing=1s", "--stats=stats.json", "--name=hopeless"];
    let outcome = cluster.run(&options, Program::compile("endless_chase.c", &[]).stock).current_dir(&folder).finish();
    outcome.failure(EXIT_THRASHED, &["--max-thrashing"]);
    let stats: Stats = serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap();
    assert!(stats.cut_short && stats.thrashing_seconds >= 1.0, "{stats:#?}");
    assert_eq!(ended(&cluster, "hopeless").status.map(i32::from), Some(EXIT_THRASHED));
    wait_until("the memory to come back", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_job_with_a_new_thread_for_each_batch_thrashes_unless_it_sleeps_between_them() {
    let (cluster, program) = (Cluster::start(3, "512MiB"), Program::compile("batches.c", &["-pthread"]).stock);
    let job =
        |arguments| cluster.run(&["--local-memory=48MiB", "--max-thrashing=1s"], &program).args(arguments).finish();
    job(["1", "200", "0", "600"]).failure(EXIT_THRASHED, &["--max-thrashing"]);
    job(["8", "200", "800", "9"]).success();
}

#[test]
fn sweeps_that_wait_for_a_narrow_link_are_not_ended_for_thrashing() {
    let (cluster, folder) = (Cluster::with_options(2, &["--capacity=384MiB", "--bandwidth=20MiB/s"], false), scratch());
    let program = Program::compile("sweeps.c", &[]);
    let jobs = [program.far.clone(), program.tune(&["32", "1"])].map(|program| {
        let stats = folder.path().join(program.file_name().unwrap()).with_added_extension("json");
        let options = ["--local-memory=48MiB", "--max-thrashing=1s", "--stats", stats.to_str().unwrap()];
        (cluster.run(&options, program).args(["96", "15"]).start(), stats)
    });
    for (job, stats) in jobs {
        let outcome = job.finish();
        let stats: Stats = serde_json::from_slice(&std::fs::read(stats).unwrap()).unwrap();
        assert!(outcome.status == 0 && stats.thrashing_seconds == 0.0, "{outcome:#?}");
    }
}

#[test]
fn steps_that_thrash_side_by_side_count_once() {
    let cluster = Cluster::start(3, "1GiB");
    let mut job = cluster.run(&["--local-memory=160MiB", "--max-thrashing=16s", "--name=crowd"], "sh");
    job.args(["-c", r#""$0" & "$0" & "$0" & wait"#]).arg(Program::compile("endless_chase.c", &[]).stock);
    job.finish().failure(EXIT_THRASHED, &["--max-thrashing"]);
    let entry = ended(&cluster, "crowd");
    assert!(entry.thrashing_seconds <= entry.seconds as f64, "{entry:?}");
}

#[test]
fn waiting_for_lenders_that_are_away_is_not_thrashing() {
    let cluster = Cluster::start(2, "64MiB");
    let mut ledger = Ledger::start(&cluster, &["--max-thrashing=1s"]);
    ledger.run(&["check"]);
    (0..2).for_each(|lender| cluster.pause(lender));
    ledger.begin("allocate 16");
    std::thread::sleep(std::time::Duration::from_secs(9));
    (0..2).for_each(|lender| cluster.resume(lender));
    let outcome = ledger.finish();
    assert!(outcome.status == 0 && !outcome.stderr.contains("thrash"), "{outcome:?}");
}

#[test]
fn a_job_that_reaches_only_one_host_is_worth_a_retry() {
    let cluster = Cluster::proxied(3, "64MiB");
    (1..3).for_each(|lender| cluster.partition(lender));
    cluster.run(&["--local-memory=64MiB"], "true").finish().failure(EXIT_TRY_AGAIN, &["two hosts"]);
}

#[test]
fn a_job_that_never_starts_is_no_part_of_the_history() {
    use std::os::unix::fs::PermissionsExt;
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let script = folder.path().join("job");
    std::fs::write(&script, "#!/no/such/python\n").unwrap();
    std::fs::set_permissions(&script, PermissionsExt::from_mode(0o755)).unwrap();
    cluster.run(&["--local-memory=64MiB"], script).finish().failure(78, &[]);
    wait_until("the agent's end", || cluster.agents().is_empty());
    assert_eq!(cluster.directory().history().unwrap(), []);
}

#[test]
fn one_that_farside_ends_is_there_with_its_status() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.run(&["--local-memory=64MiB", "--exit-if-full"], "sh");
    job.args(["-c", "exec /usr/bin/python3 -c 'b\"x\" * (500 << 20)'"])
        .finish()
        .failure(75, &["refused an allocation"]);
    assert_eq!(ended(&cluster, "sh").status, Some(75));
}

#[test]
fn an_automatic_budget_is_less_than_the_limit() {
    let cluster = Cluster::start(2, "64MiB");
    cluster.run(&["--local-memory=auto"], "true").success();
    let limit_bytes = farside_launch::memory::memory_limit_bytes().unwrap();
    assert!((48 << 20..limit_bytes).contains(&ended(&cluster, "true").local_memory_bytes));
}

#[test]
fn the_history_has_each_jobs_status_and_its_peak_over_all_its_programs() {
    let cluster = Cluster::start(3, "512MiB");
    let job = "import os, time; kept = bytes(1) * (100 << 20); os.execvp('sh', ['sh', '-c', 'exit 3'])";
    let options = ["--local-memory=64MiB", "--name=steps", "--owner=alice"];
    assert_eq!(cluster.run(&options, "/usr/bin/python3").args(["-c", job]).finish().status, 3);
    let steps = ended(&cluster, "steps");
    assert!(steps.status == Some(3) && steps.owner == "alice" && steps.peak_reserved_bytes >= 100 << 20, "{steps:?}");

    let victim = Ledger::filled(&cluster, &["--name=victim"]);
    victim.process.signal(Signal::KILL);
    assert_eq!(ended(&cluster, "victim").status, None);
    let table = cluster.farside(&["status", "--history"]).success();
    assert!(["steps", "alice", "victim", "killed"].iter().all(|word| table.contains(word)), "{table}");
}

#[test]
fn the_statistics_have_a_jobs_peak_over_all_its_programs() {
    let job = "import os; kept = bytes(1) * (100 << 20); os.execvp('true', ['true'])";
    let cluster = Cluster::start(3, "512MiB");
    let text =
        cluster.run(&["--local-memory=64MiB", "--stats=/dev/stdout"], "/usr/bin/python3").args(["-c", job]).success();
    let stats: Stats = serde_json::from_str(&text).unwrap();
    assert!(stats.peak_reserved_bytes.min(stats.peak_far_bytes) >= 100 << 20, "{stats:?}");
}

#[test]
fn statistics_that_go_to_a_stream_overwrite_nothing() {
    let script = r#"run() { farside run --local-memory=48MiB --stats "$@"; }
        for stream in /dev/stdout /dev/fd/3 log; do
            echo before > log; run $stream echo answer >> log 3>&1; grep -v '^[ {}]' log; grep -c '^{' log
        done
        { run /dev/stdout sh -c 'exec > result; exec echo answer'; echo after; } > log; cat result; grep -c '^{\|^after' log
        mkfifo pipe; grep -c '^{' pipe & run pipe true; wait"#;
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let output = cluster.command("timeout").args(["300", "sh", "-c", script]).current_dir(&folder).success();
    assert_eq!(output, "before\nanswer\n1\n".repeat(3) + "answer\n2\n1\n");
}

#[test]
fn a_jobs_metrics_carry_its_name_and_owner() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = Ledger::start(&cluster, &["--metrics=127.0.0.1:0", r#"--name=the "big\one"#, "--owner=alice"]);
    job.run(&["check"]);
    let scrape = |address| {
        let (mut stream, mut page) = (TcpStream::connect(address).ok()?, String::new());
        stream.set_read_timeout(Some(std::time::Duration::from_secs(3))).ok()?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
        stream.read_to_string(&mut page).ok().and(page.contains("farside_job_").then_some(page))
    };
    let page = wait_for("the metrics", || listening(cluster.agents()[0]).find_map(scrape));
    assert!(page.contains(r#"farside_job_info{name="the \"big\\one",owner="alice"} 1"#), "{page}");
}

#[test]
fn the_history_tells_a_full_cluster_from_a_bug_and_gives_what_was_wanted() {
    let cluster = Cluster::start(3, "128MiB");
    for (name, command, answer) in [("modest", "allocate 8", "ok"), ("greedy", "allocate 3000", "refused")] {
        let mut job = Ledger::start(&cluster, &["--name", name]);
        assert_eq!(job.ask(command), answer);
        job.finish();
    }
    assert_eq!(ended(&cluster, "modest").wanted_bytes, None);
    let greedy = ended(&cluster, "greedy");
    assert!(greedy.wanted_bytes >= Some(3000 << 20) && greedy.peak_reserved_bytes < 200 << 20, "{greedy:?}");
}

#[test]
fn the_history_gives_the_time_in_the_queue_apart() {
    let cluster = Cluster::start(3, "256MiB");
    let mut first = Ledger::start(&cluster, &["--reserve=160MiB"]);
    first.run(&["allocate 8"]);
    let second = cluster.run(&["--local-memory=48MiB", "--name=second", "--reserve=160MiB"], "true").start();
    second.wait_for_output("waiting for");
    std::thread::sleep(std::time::Duration::from_secs(2));
    first.finish();
    second.finish().success();
    let second = ended(&cluster, "second");
    assert!((2..=second.seconds).contains(&second.queued_seconds), "{second:?}");
}

#[test]
fn doctor_names_a_silent_job_and_the_history_keeps_it_once_it_is_forgotten() {
    let cluster = Cluster::start(3, "160MiB");
    let job = Ledger::filled(&cluster, &["--name=nightly", farside_e2e::ONLY_ONE_AGENT]);
    let doctor = || cluster.farside(&["doctor"]).finish().stdout;
    assert!(!doctor().contains("nightly"));
    let cure = format!("farside cancel --forget {}", cluster.status().jobs[0].id);
    cluster.agents().into_iter().chain([job.process.pid()]).for_each(|pid| farside_e2e::signal(pid, Signal::STOP));
    wait_until("doctor to name the job", || doctor().contains(&cure));

    cluster.farside(&Vec::from_iter(cure.split(' ').skip(1))).success();
    let entry = ended(&cluster, "nightly");
    assert!(entry.was_given_up && entry.status.is_none(), "{entry:?}");
    cluster.agents().into_iter().for_each(|pid| farside_e2e::signal(pid, Signal::CONT));
}
