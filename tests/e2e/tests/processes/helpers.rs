//! A job that ends all of its descendants, or all processes, does not end those that serve it.

use farside_e2e::{Cluster, Program, Run, command, root, skip};

const CONTAINER: [&str; 3] = ["-pf", "--kill-child", "--mount-proc"];

/// Runs `clean_up.py` in a container of its own, so that it can harm no other process. The container's `script` starts the job.
fn assert_cleans_up(script: &str, ways: &[&str]) {
    if command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return skip("there are no namespaces of processes");
    }
    let (cluster, launcher) = (Cluster::start(3, "256MiB"), Program::compile("process/subreaper.c", &[]).stock);
    for way in ways {
        let mut container = cluster.command("unshare");
        container.args(CONTAINER).args(["sh", "-c", script]).arg(&launcher);
        container.args(["farside", "run", "--local-memory=80MiB", "python3"]);
        assert_eq!(
            container.arg(root().join("tests/programs/process/clean_up.py")).arg(way).success(),
            "120\n",
            "{way}"
        );
    }
}

#[test]
fn a_containers_first_process_may_end_all_its_descendants() {
    assert_cleans_up(r#"exec "$@""#, &["listing", "files", "all", "step"]);
}

#[test]
fn a_containers_first_process_may_signal_every_child_that_it_is_shown() {
    assert_cleans_up(r#"exec "$@""#, &["children"]);
}

#[test]
fn a_subreaper_may_end_all_its_descendants() {
    assert_cleans_up(r#""$0" "$@"; exit"#, &["listing", "files"]);
}

#[test]
fn a_job_may_kill_all_other_processes() {
    assert_cleans_up(r#""$@"; exit"#, &["all"]);
}

#[test]
fn a_signal_to_all_processes_misses_those_that_its_handlers_start() {
    if command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return skip("there are no namespaces of processes");
    }
    let (cluster, program) = (Cluster::start(3, "64MiB"), Program::compile("process/cleans_up_at_a_signal.c", &[]));
    let mut container = cluster.command("unshare");
    container.args(CONTAINER).args(["farside", "run", "--local-memory=128MiB"]).arg(program.stock);
    assert_eq!(container.success(), "0 were signalled\n");
}
