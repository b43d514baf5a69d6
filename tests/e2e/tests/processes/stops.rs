//! A process stops although one of its threads waits for the runtime's.

use farside_e2e::{Cluster, Program, Run};

fn run(source: &str) -> String {
    Cluster::start(3, "256MiB").run(&["--local-memory=64MiB"], Program::compile(source, &[]).stock).success()
}

#[test]
fn a_process_stops_while_a_thread_writes_far_memory_to_a_file() {
    run("process/stops.c");
}

#[test]
fn a_tool_that_stops_every_thread_and_reads_evicted_memory_does_not_freeze_the_job() {
    if !rustix::process::geteuid().is_root() {
        return farside_e2e::skip("only root is sure to be let trace a stranger");
    }
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("process/stopping_reader.c", &[]).stock);
    for script in [r#"exec "$0""#, r#""$0"; exit"#] {
        let job = cluster.run(&["--local-memory=80MiB"], "sh").args(["-c", script]).arg(&program).start();
        job.wait_for_output("ready");
        let tool = farside_e2e::command(&program).args(job.stdout().split(' ').take(2)).finish();
        assert!(tool.stderr.contains("--nonblocking"), "{tool:#?}");
        job.finish().success();
    }
}

#[test]
fn a_tool_that_is_suspended_just_after_a_read_is_left_alive() {
    if !rustix::process::geteuid().is_root() {
        return farside_e2e::skip("only root is sure to be let trace a stranger");
    }
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("process/stopping_reader.c", &[]).stock);
    let job = cluster.run(&["--local-memory=512MiB"], &program).start();
    job.wait_for_output("ready");
    farside_e2e::command(&program).args(job.stdout().split(' ').take(2)).arg("suspended").success();
    job.finish().success();
}
