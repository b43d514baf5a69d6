//! The gate and its gatekeeper: what they must not let others do to a job, and what they must not do to it themselves.

use std::time::Duration;

use farside_e2e::{
    Cluster, Program, Run, Signal, command, is_alive, processes_with, root, scratch, signal, wait_until,
};

const OPTIONS: [&str; 2] = ["--local-memory", "48MiB"];

/// The intruder plays a runtime's part towards the gatekeeper, so it must not have one. A static program starts it without.
fn launcher() -> std::path::PathBuf {
    Program::compile("process/intruder.c", &["-static", "-DLAUNCHER"]).stock
}

#[test]
fn a_process_that_asks_to_be_a_job_gains_no_power_over_others() {
    let (program, cluster) = (Program::compile("process/intruder.c", &[]), Cluster::start(3, "64MiB"));
    for attack in ["listener", "forgery", "exec"] {
        let said =
            cluster.run(&OPTIONS, &program.stock).arg(attack).env("FARSIDE_CHILDREN", "local").finish().success();
        assert_eq!(said, "status 0, 0 failures\n", "{attack}");
        let said = cluster.run(&OPTIONS, &program.stock).arg(attack).env("LAUNCHER", launcher()).success();
        assert_eq!(said, "status 0, 0 failures\n", "{attack}, under the default options");
    }
}

#[test]
fn no_crowd_of_descendants_uses_up_the_gatekeepers_descriptors() {
    let (program, cluster) = (Program::compile("process/intruder.c", &[]), Cluster::start(3, "128MiB"));
    let mut job = cluster.command("prlimit");
    // At a job's addresses their exits would be stopped, and would wait for ever at the sockets that they never read.
    job.args(["--nofile=512", "farside", "run", "--children=local"]).args(OPTIONS).arg(&program.stock).arg("hoard");
    assert_eq!(job.success(), "status 0, 0 failures\n");
    let mut job = cluster.command("prlimit");
    job.args(["--nofile=512", "farside", "run"]).args(OPTIONS).arg(&program.stock).arg("hoard");
    assert_eq!(job.env("LAUNCHER", launcher()).success(), "status 0, 0 failures\n");
}

#[test]
fn a_child_in_the_jobs_memory_is_known_without_kcmp() {
    let (program, cluster) = (Program::compile("process/sharer.c", &[]), Cluster::start(3, "128MiB"));
    for (secrecy, discarding) in [("open", "done"), ("secret", "refused")] {
        let mut job = cluster.command(&program.stock);
        job.args(["confine", "farside", "run"]).args(OPTIONS).arg(&program.stock).arg(secrecy);
        assert_eq!(job.success(), format!("fork: done\nclone: {discarding}\nvfork: {discarding}\n"));
    }
}

fn interrupted() -> Program {
    Program::compile("process/interrupted.c", &[])
}

#[test]
fn no_timer_makes_the_c_librarys_calls_fail() {
    // The dynamic linker protects the gaps between its segments.
    let library = Program::compile("allocators/plugin.c", &["-shared", "-fPIC", "-Wl,-z,max-page-size=0x200000"]).stock;
    let (program, cluster) = (interrupted(), Cluster::start(3, "64MiB"));
    for wrapper in ["exec \"$@\"", "\"$@\"; exit"] {
        let mut job = cluster.run(&OPTIONS, "sh");
        job.args(["-c", wrapper, "sh"]).arg(&program.stock).arg("timer").arg(&library);
        assert_eq!(job.success(), "0 failures\n", "{wrapper}");
    }
}

#[test]
fn no_timer_makes_the_c_librarys_rarer_calls_fail_in_a_job() {
    let (program, cluster) = (interrupted(), Cluster::start(3, "64MiB"));
    assert_eq!(program.stock_output(&["rarer"]), "0 failures\n");
    assert_eq!(cluster.run(&OPTIONS, &program.stock).arg("rarer").success(), "0 failures\n");
}

#[test]
fn no_timer_makes_a_change_of_user_fail_with_the_runtime_nor_one_of_the_effective_user_without_it() {
    if !rustix::process::geteuid().is_root() {
        return farside_e2e::skip("only root can become another user");
    }
    let (cluster, folder) = (Cluster::start(3, "128MiB"), scratch());
    let (source, program) = (root().join("tests/programs/process/new_user.c"), folder.path().join("new_user"));
    let with_runtime = ["real", "real-threads", "real-child", "real-child-threads"];
    for (kind, ways) in [("-pie", &with_runtime[..]), ("-static", &["effective", "effective-threads"])] {
        command("clang-22").args(["-w", "-fPIE", "-pthread", kind, "-o"]).args([&program, &source]).success();
        for (way, children) in ways.iter().flat_map(|way| [(way, "--children=far"), (way, "--children=local")]) {
            let mut job = cluster.run(&["--local-memory=64MiB", children], "sh");
            let script = if kind == "-pie" { r#"exec "$0" "$1""# } else { r#""$0" "$1"; exit"# };
            assert_eq!(job.args(["-c", script]).arg(&program).arg(way).success(), "0 failures\n", "{way} {children}");
        }
    }
}

#[test]
fn no_timer_makes_a_local_steps_change_of_user_fail() {
    if !rustix::process::geteuid().is_root() {
        return farside_e2e::skip("only root can become another user");
    }
    let (cluster, folder) = (Cluster::start(3, "128MiB"), scratch());
    let (source, program) = (root().join("tests/programs/process/new_user.c"), folder.path().join("new_user"));
    for kind in ["-pie", "-no-pie", "-static", "-static-pie"] {
        command("clang-22").args(["-w", "-fPIE", "-pthread", kind, "-o"]).args([&program, &source]).success();
        for way in ["real", "real-threads"] {
            let mut job = cluster.run(&["--local-memory=64MiB", "--children=local"], "sh");
            job.args(["-c", r#""$0" "$1"; exit"#]).arg(&program).arg(way);
            assert_eq!(job.success(), "0 failures\n", "{kind} {way}");
        }
    }
}

#[test]
fn no_timer_makes_a_static_childs_mappings_or_its_exit_fail() {
    let (cluster, folder) = (Cluster::start(3, "64MiB"), scratch());
    let (source, program) = (root().join("tests/programs/process/interrupted.c"), folder.path().join("static"));
    for kind in ["-static", "-static-pie"] {
        command("clang-22").args(["-O2", "-w", "-fPIE", kind, "-o"]).args([&program, &source]).success();
        let mut job = cluster.run(&OPTIONS, "sh");
        assert_eq!(job.args(["-c", "\"$0\" static; exit"]).arg(&program).success(), "0 failures\n", "{kind}");
    }
}

#[test]
fn a_job_stops_in_the_middle_of_the_c_librarys_calls() {
    stop_often("locking");
}

#[test]
fn a_job_stops_in_the_middle_of_bare_calls() {
    stop_often("bare");
}

#[test]
fn after_a_stop_a_handler_does_not_get_the_result_of_the_call_that_it_interrupted() {
    let cluster = Cluster::start(3, "64MiB");
    let job = cluster.run(&OPTIONS, interrupted().stock).arg("remapping").start();
    job.wait_for_output("ready");
    for round in 0..150 {
        // The gatekeeper must have time to notice the stop. In the last rounds two signals arrive together.
        let second = (round >= 100).then_some((Signal::USR1, 0));
        for (which, wait_ms) in [(Signal::STOP, 30)].into_iter().chain(second).chain([(Signal::CONT, 5)]) {
            job.signal(which);
            std::thread::sleep(Duration::from_millis(wait_ms));
        }
    }
    assert_eq!(job.finish().success(), "ready\n0 failures\n");
}

fn stop_often(case: &str) {
    let cluster = Cluster::start(3, "64MiB");
    let job = cluster.run(&OPTIONS, interrupted().stock).arg(case).start();
    job.wait_for_output("ready");
    let states = || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", job.pid())).unwrap().flatten();
        threads.map(|thread| std::fs::read_to_string(thread.path().join("status")).unwrap().contains("State:\tT"))
    };
    for _ in 0..30 {
        job.signal(Signal::STOP);
        wait_until("every thread has stopped", || states().all(|is_stopped| is_stopped));
        job.signal(Signal::CONT);
        wait_until("every thread goes on", || states().all(|is_stopped| !is_stopped));
    }
    assert_eq!(job.finish().success(), "ready\n0 failures\n");
}

#[test]
fn signals_to_all_of_a_jobs_processes_reach_only_the_program() {
    let (cluster, folder) = (Cluster::start(3, "64MiB"), scratch());
    let mark = folder.path().to_str().unwrap();
    let job = cluster.run(&OPTIONS, interrupted().stock).arg("warned").env("MARK", mark).start();
    job.wait_for_output("ready");
    let processes = processes_with(mark);
    assert_eq!(processes.len(), 4, "the job, its agent, its gatekeeper and its guardian");
    for which in [Signal::USR1, Signal::USR2, Signal::QUIT, Signal::ALARM, Signal::XCPU, Signal::TERM, Signal::ABORT] {
        processes.iter().for_each(|&process| signal(process, which));
    }
    assert!(processes.iter().all(|&process| is_alive(process)));
    assert_eq!(job.finish().success(), "ready\n0 failures\n");
}
