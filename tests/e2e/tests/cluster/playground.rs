//! `farside playground` and `farside status`, and that the playground leaves nothing behind.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use farside_e2e::{Run, Signal, Status, command, listening, processes_with, scratch, wait_until};

/// `folder` holds the playground's files, and its name in their environment marks its processes.
fn playground(folder: &Path, lenders: usize, script: Option<&str>) -> Command {
    let mut playground = command("farside");
    playground.env("TMPDIR", folder).args(["playground", "--capacity=8MiB"]).arg(format!("--lenders={lenders}"));
    playground.args(script.iter().flat_map(|script| ["--", "sh", "-c", script]));
    playground
}

fn is_clean(folder: &Path) -> bool {
    processes_with(folder.to_str().unwrap()).is_empty() && folder.read_dir().unwrap().next().is_none()
}

#[test]
fn it_runs_a_command_passes_on_its_status_and_stops_what_that_left() {
    let folder = scratch();
    let outcome = playground(folder.path(), 3, Some("farside status --json; sleep 1000 & exit 7")).finish();
    assert_eq!((outcome.status, &*outcome.stderr), (7, ""));
    assert!(is_clean(folder.path()));

    let status: Status = serde_json::from_str(&outcome.stdout).unwrap();
    assert_eq!((status.lenders.len(), status.under_replicated_bytes), (3, 0));
    assert!(status.lenders.iter().all(|lender| lender.up && lender.address.ip().is_loopback()));
    assert!(status.lenders.iter().all(|lender| (lender.capacity_bytes, lender.used_bytes) == (8 << 20, 0)));
}

#[test]
fn no_signal_leaves_anything_behind() {
    for signal in [Signal::INT, Signal::TERM, Signal::HUP, Signal::KILL] {
        for script in [None, Some("setsid sleep 1000 & echo is ready; exec sleep 1000")] {
            let folder = scratch();
            let running = playground(folder.path(), 2, script).start();
            running.wait_for_output("is ready");
            running.signal(signal);
            running.finish();
            assert!(signal == Signal::KILL || is_clean(folder.path()), "{signal:?}");
            wait_until("a killed playground's processes and files to go", || is_clean(folder.path()));
        }
    }
}

#[test]
fn under_nohup_it_outlives_a_hangup() {
    let mut nohup = command("nohup");
    nohup.args([
        "farside",
        "playground",
        "--capacity=8MiB",
        "--",
        "sh",
        "-c",
        "echo is ready; read line; farside status",
    ]);
    let running = nohup.start();
    running.wait_for_output("is ready");
    running.signal(Signal::HUP);
    assert!(running.finish().success().contains("4 of 4 lenders are up"));
}

#[test]
fn a_kill_of_its_whole_process_group_leaves_nothing_behind() {
    let folder = scratch();
    let running = playground(folder.path(), 2, Some("sleep 1000 & echo is ready; wait")).start();
    running.wait_for_output("is ready");
    drop(running);
    wait_until("its processes and files to go", || is_clean(folder.path()));
}

#[test]
fn a_command_that_ignores_the_signal_is_stopped_all_the_same() {
    let folder = scratch();
    let running = playground(folder.path(), 2, Some("trap '' TERM; echo is ready; sleep 1000")).start();
    running.wait_for_output("is ready");
    running.signal(Signal::TERM);
    assert_eq!(running.finish().status, 143);
    assert!(is_clean(folder.path()));
}

#[test]
fn ctrl_c_reaches_the_command_once_and_leaves_it_time_to_clean_up() {
    let folder = scratch();
    let mut terminal = command("python3");
    terminal.env("TMPDIR", folder.path()).arg(farside_e2e::root().join("tests/programs/process/ctrl_c.py"));
    let output = terminal.args(["farside", "playground", "--capacity=8MiB", "--lenders=2", "--"]).success();
    assert!(output.ends_with("interrupted 1 times\nstatus 7\n"), "{output}");
    assert!(is_clean(folder.path()));
}

#[test]
fn a_dead_lender_stays_dead_and_is_shown_as_down() {
    let folder = scratch();
    let script = "kill -9 $(farside status | awk 'NR == 2 { print $4 }'); sleep 1; farside status";
    let table = playground(folder.path(), 3, Some(script)).success();
    assert!(table.contains("DOWN") && table.contains("2 of 3 lenders are up"), "{table}");
}

#[test]
fn it_starts_120_lenders() {
    let folder = scratch();
    let status: Status =
        serde_json::from_str(&playground(folder.path(), 120, Some("farside status --json")).success()).unwrap();
    assert_eq!(status.lenders.len(), 120);
    assert!(is_clean(folder.path()));
}

#[test]
fn what_cannot_start_is_explained() {
    let start = |arguments: &[&str]| command("farside").arg("playground").args(arguments).finish();
    start(&["--capacity=1PiB"]).failure(1, &["only", "available", "--capacity"]);
    start(&["--capacity=100"]).failure(1, &["too small"]);
    start(&["--lenders=0"]).failure(2, &["--lenders"]);
    start(&["--latency=20"]).failure(2, &["20us"]);
    start(&["--capacity=8MiB", "--", "no-such-program"]).failure(127, &["no-such-program"]);
    let without_etcd = command(farside_e2e::tools().join("farside"))
        .env("PATH", "/nowhere")
        .args(["playground", "--capacity=8MiB"])
        .finish();
    without_etcd.failure(1, &["apt-get install etcd-server"]);
}

#[test]
fn only_its_lenders_listen_on_ports_and_all_else_lies_in_a_private_folder() {
    let folder = scratch();
    let running = playground(folder.path(), 2, Some("farside status --json; echo is ready; read line")).start();
    running.wait_for_output("is ready");
    let status: Status = serde_json::from_str(running.stdout().lines().next().unwrap()).unwrap();
    let ports: BTreeSet<_> = processes_with(folder.path().to_str().unwrap()).into_iter().flat_map(listening).collect();
    assert_eq!(ports, status.lenders.iter().map(|lender| lender.address).collect());
    assert!(folder.path().read_dir().unwrap().all(|entry| entry.unwrap().metadata().unwrap().mode() & 0o077 == 0));
}

#[test]
fn it_starts_wherever_temporary_files_are_meant_to_go() {
    let folder = scratch();
    for name in ["a,b".to_owned(), "a b".to_owned(), "long".repeat(30)] {
        std::fs::create_dir(folder.path().join(&name)).unwrap();
        assert!(playground(&folder.path().join(name), 2, Some("farside status")).success().contains("2 of 2"));
    }
}
