//! A job that has met a cliff can be found, and given more memory while it runs.

use farside_e2e::{Cluster, Ledger, Program, Run, Running, Signal, root, signal, wait_for, wait_until};
use serde_json::Value;

const MIB: u64 = 1 << 20;

fn resident_mib(pid: u32) -> u64 {
    farside_launch::memory::process_bytes(pid, "status", "VmRSS:").unwrap() / MIB
}

/// The only job, as `farside status --json` has it.
fn listed(cluster: &Cluster) -> Value {
    serde_json::from_str::<Value>(&cluster.farside(&["status", "--json"]).success()).unwrap()["jobs"][0].clone()
}

fn budget_mib(cluster: &Cluster) -> u64 {
    listed(cluster)["local_memory_bytes"].as_u64().unwrap_or(0) / MIB
}

/// The `file:line` of the line of a test's program that ends so.
fn line_of(file: &str, ending: &str) -> String {
    let source = std::fs::read_to_string(root().join("tests/programs").join(file)).unwrap();
    format!("{file}:{}", 1 + source.lines().position(|line| line.ends_with(ending)).unwrap())
}

/// A script whose first step thrashes on 192 MiB until a line comes. Then it waits for another.
fn thrashing_script(cluster: &Cluster, options: &[&str]) -> Running {
    let script = r#""$0" 192 0 & echo $!; read _; kill $!; wait; exec 2>&-; cat"#;
    cluster.run(options, "sh").args(["-c", script]).arg(Program::compile("thrasher.cpp", &[]).far).start()
}

#[test]
fn a_running_jobs_budget_is_raised_and_lowered_and_outlasts_its_agent() {
    let cluster = Cluster::start(2, "384MiB");
    let mut job = Ledger::start(&cluster, &["--name=nightly"]);
    job.run(&["allocate 256", "write"]);
    let pid = job.process.pid();
    assert!(resident_mib(pid) <= 48);

    cluster.farside(&["budget", "nightly", "+352MiB"]).success();
    signal(cluster.agents()[0], Signal::KILL);
    job.process.wait_for_output("another has taken its place");
    wait_until("the heap to be local", || {
        job.run(&["write", "check"]);
        resident_mib(pid) > 256
    });
    assert_eq!(budget_mib(&cluster), 400);

    job.begin("write");
    cluster.farside(&["budget", "nightly", "96MiB"]).success();
    assert_eq!(job.answer(), "ok");
    wait_until("the evictions", || resident_mib(pid) <= 96);
    job.run(&["check", "write", "check"]);
    assert!(resident_mib(pid) <= 96);
    let outcome = job.finish();
    assert!(outcome.stderr.contains("to 96.0 MiB") && !outcome.stderr.contains("exceeded"), "{outcome:?}");
}

#[test]
fn budget_orders_that_are_given_at_once_all_count() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.run(&["--local-memory=64MiB", "--name=nightly"], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    let orders = [(); 6].map(|()| cluster.farside(&["budget", "nightly", "+100MiB"]).start());
    for order in orders {
        order.finish().success();
    }
    assert_eq!(budget_mib(&cluster), 664);
    job.finish().success();
}

#[test]
fn lowering_a_budget_removes_its_ceiling_and_raising_keeps_it() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.run(&["--local-memory=128MiB", "--local-memory-max=1GiB", "--name=nightly"], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    let answer = |arguments: &[&str]| cluster.farside(&["budget", "nightly"]).args(arguments).finish().stderr;
    assert!(answer(&["256MiB"]).contains("may grow to 1.0 GiB"));
    assert!(answer(&["192MiB", "--max=512MiB"]).contains("may grow to 512.0 MiB"));
    assert!(answer(&["96MiB"]).contains("no longer grows by itself"));
    assert!(!answer(&["+32MiB"]).contains("grow"));
    job.finish().success();
}

#[test]
fn a_budget_that_a_job_cannot_have_is_refused_with_the_reason() {
    let cluster = Cluster::start(2, "64MiB");
    let mut job = cluster.run(&["--local-memory=64MiB", "--name=nightly"], "cat").start();
    job.send_line("ready");
    job.wait_for_output("ready");
    let refuse = |arguments: &[&str], words| cluster.farside(&["budget"]).args(arguments).finish().failure(1, &[words]);
    refuse(&["weekly", "1GiB"], "no running job is called weekly");
    refuse(&["nightly", "1MiB"], "at least 48");
    refuse(&["nightly", "2GiB", "--max=1GiB"], "--max must not be below");
    assert_eq!(budget_mib(&cluster), 64);
    refuse(&["nightly", "1000TiB"], "allows no more");
    let upside_down = ["--local-memory=96MiB", "--local-memory-max=64MiB"];
    cluster.run(&upside_down, "true").finish().failure(78, &["must not be below"]);
    job.finish().success();
}

#[test]
fn the_warning_says_how_much_a_job_lacks_and_only_a_command_gives_it_that() {
    let cluster = Cluster::start(2, "512MiB");
    let job = thrashing_script(&cluster, &["--local-memory=96MiB"]);
    // On crowded cores, filling the table can earn a warning too.
    let blame = format!("at {},", line_of("thrasher.cpp", "to blame inline"));
    let command = wait_for("the advice", || {
        Some(job.stderr().split_once(&blame)?.1.split_once("`farside budget ")?.1.split_once('`')?.0.to_owned())
    });
    let (id, more) = command.split_once(' ').unwrap();
    let more_mib: u64 = more.trim_matches(|it: char| !it.is_ascii_digit()).parse().unwrap();
    // The table takes 192 MiB, and all else about 40.
    assert!((96..=192).contains(&more_mib), "{}", job.stderr());
    assert_eq!(budget_mib(&cluster), 96);

    cluster.farside(&["budget", id, "320MiB"]).success();
    let step = job.stdout().trim().parse().unwrap();
    wait_until("the table to be local", || resident_mib(step) > 192);
}

#[test]
fn a_thrashing_job_grows_below_its_ceiling_and_gives_that_back_afterwards() {
    let cluster = Cluster::start(2, "512MiB");
    let mut job = thrashing_script(&cluster, &["--local-memory=96MiB", "--local-memory-max=2GiB"]);
    job.wait_for_output("grows to");
    let step = job.stdout().trim().parse().unwrap();
    wait_until("the table to be local", || resident_mib(step) > 192);
    assert!(budget_mib(&cluster) < 512);
    job.send_line("");
    wait_until("its first budget", || budget_mib(&cluster) == 96);
    job.finish().success();
}

#[test]
fn status_shows_a_scripts_step_with_its_process_and_line() {
    let cluster = Cluster::start(2, "512MiB");
    let mut job = thrashing_script(&cluster, &["--local-memory=96MiB"]);
    let line = line_of("thrasher.cpp", "to blame inline");
    let step = wait_for("the line", || Some(listed(&cluster)["step"].clone()).filter(|step| step["line"] == *line));
    assert_eq!((step["program"].as_str(), step["pid"].to_string().as_str()), (Some("thrasher"), job.stdout().trim()));
    wait_until("the table to show it", || cluster.farside(&["status"]).success().contains(&line));
    job.send_line("");
    wait_until("the next step", || listed(&cluster)["step"]["program"] == "cat");
    job.finish().success();
}

#[test]
fn status_shows_the_line_of_a_python_script_that_does_not_wait_for_far_memory() {
    let cluster = Cluster::start(2, "512MiB");
    let script = root().join("tests/programs/thrasher.py");
    let _job = cluster.run(&["--local-memory=512MiB"], "/usr/bin/python3").arg(script).start();
    let line = line_of("thrasher.py", "to blame");
    wait_until("the line", || listed(&cluster)["step"]["line"].as_str().is_some_and(|it| it.starts_with(&line)));
}
