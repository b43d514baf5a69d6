//! A job's sockets are bounded whatever its threads, and a shortage of descriptors costs it only time.

use std::process::Command;

use farside_e2e::{Cluster, Ledger, Program, Run, command, wait_until};

/// 256 threads on 96 MiB.
const CROWD: [&str; 2] = ["96", "256"];

/// A tuned job under a limit on open files, and what it has to print.
fn crowd(cluster: &Cluster, file_limit: u32) -> (Command, String) {
    let program = Program::compile("crowd.c", &[]);
    let mut job = cluster.command("sh");
    job.args(["-c", &format!("ulimit -n {file_limit} && exec \"$@\""), "sh"]);
    job.args(["farside", "run", "--local-memory", "64MiB", "--"]).arg(program.tune(&["32", "4"])).args(CROWD);
    (job, program.stock_output(&CROWD))
}

#[test]
fn many_threads_go_on_under_a_low_limit_and_survive_a_lender() {
    let cluster = Cluster::start(24, "32MiB");
    let (mut job, expected) = crowd(&cluster, 1024);
    let job = job.start();
    job.wait_for_output("ready");
    cluster.kill(cluster.wait_for_busiest());
    assert_eq!(job.finish().success(), expected);
}

#[test]
fn a_program_that_has_used_up_its_descriptors_survives_a_lender() {
    let cluster = Cluster::start(24, "32MiB");
    let (mut job, expected) = crowd(&cluster, 1024);
    let job = job.arg("hog").start();
    job.wait_for_output("ready");
    cluster.kill(cluster.wait_for_busiest());
    assert_eq!(job.finish().success(), expected);
}

#[test]
fn a_limit_that_is_too_low_for_any_job_is_named_at_the_start() {
    let cluster = Cluster::start(2, "32MiB");
    crowd(&cluster, 64).0.finish().failure(78, &["limit on open files", "ulimit"]);
}

#[test]
fn a_lender_that_is_out_of_descriptors_still_answers() {
    let cluster = Cluster::start(3, "256MiB");
    let mut ledgers = vec![Ledger::filled(&cluster, &[])];
    for lender in cluster.status().lenders {
        let open = std::fs::read_dir(format!("/proc/{}/fd", lender.pid)).unwrap().count();
        command("prlimit").arg(format!("--pid={}", lender.pid)).arg(format!("--nofile={}", open + 2)).success();
    }
    ledgers.push(Ledger::filled(&cluster, &[]));
    ledgers.iter_mut().for_each(|ledger| ledger.run(&["check"]));
}

#[test]
fn lenders_that_join_while_the_program_holds_every_descriptor_are_used_later() {
    let mut cluster = Cluster::start(2, "8MiB");
    let mut job = cluster.command("sh");
    job.args(["-c", "ulimit -n 512 && exec \"$@\"", "sh", "farside", "run", "--local-memory", "48MiB", "--"]);
    // The 34 lenders for which there are sockets cannot hold two copies of that, even with no room for repair.
    let job = job.arg(Program::compile("cluster/hoarder.c", &[]).far).arg("170").start();
    job.wait_for_output("hoarding");
    (0..48).for_each(|_| _ = cluster.add_lender());
    job.wait_for_output("cannot be used until the program closes a file");
    assert_eq!(job.finish().success(), "hoarding\ngranted\n");
}

#[test]
fn lenders_that_have_left_give_their_sockets_to_those_that_join() {
    let mut cluster = Cluster::start(2, "64MiB");
    let mut ledger = Ledger::start(&cluster, &["--unreachable-timeout=30s"]);
    ledger.run(&["allocate 16", "write"]);
    let pid = ledger.process.pid();
    // The job can open hardly any further socket.
    command("prlimit").arg(format!("--pid={pid}")).arg("--nofile=16").success();
    let sockets = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    for _ in 0..sockets + 16 {
        let lender = cluster.add_lender_with(&["--capacity=4MiB", "--stop-timeout=0"]);
        cluster.stop(lender);
    }
    cluster.add_lender();
    cluster.wait_for_repair();
    cluster.kill(0);
    ledger.run(&["write", "check"]);
    cluster.wait_for_repair();
}

#[test]
fn serving_children_takes_none_of_the_programs_numbers() {
    let (program, cluster) = (Program::compile("process/numbers.c", &[]), Cluster::start(3, "256MiB"));
    let outcome = cluster.run(&["--local-memory", "48MiB"], &program.stock).arg("children").finish();
    assert_eq!(outcome.success(), "ready\n0 wrong\n");
}

#[test]
fn new_sockets_take_none_of_the_programs_numbers() {
    let (program, mut cluster) = (Program::compile("process/numbers.c", &[]), Cluster::start(3, "256MiB"));
    let job = cluster.run(&["--local-memory", "48MiB"], &program.stock).arg("waiting").start();
    job.wait_for_output("ready");
    let count_open = || std::fs::read_dir(format!("/proc/{}/fd", job.pid())).unwrap().count();
    let open_before = count_open();
    // The job has sockets to spare for a few dozen lenders.
    (0..48).for_each(|_| _ = cluster.add_lender_with(&["--capacity", "8MiB"]));
    wait_until("the job has opened more sockets", || count_open() > open_before + 4 || !job.is_running());
    assert_eq!(job.finish().success(), "ready\n0 wrong\n");
}
