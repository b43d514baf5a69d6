//! Whatever may run as a step may also take the place of the job's first process, as a shell's last command does.

use std::process::Command;
use std::time::Duration;

use farside_cluster::directory::EndedJob;
use farside_e2e::{Cluster, Run, Signal, command, scratch, skip, wait_for, wait_until};
use tempfile::TempDir;

const WORK: &str = "/usr/bin/python3 -c 'print(len(b\"x\" * (150 << 20)))'";
const WORKS_OUTPUT: &str = "157286400\n";
/// It takes so many MiB, prints its process id, waits for the end of its input, and exits with 7.
const TOOL: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
    size_t bytes = (count > 1 ? atol(words[1]) : 0) << 20;
    static char *volatile kept;
    memset(kept = malloc(bytes), 1, bytes);
    printf("tool %d\n", getpid()), fflush(stdout);
    while (getchar() != EOF) {}
    return 7;
}"#;

/// A folder in which `build` has run, with the source `tool.c`.
fn built(build: &str) -> TempDir {
    let folder = scratch();
    std::fs::write(folder.path().join("tool.c"), TOOL).unwrap();
    command("sh").args(["-ec", build]).current_dir(&folder).success();
    folder
}

fn static_tool() -> TempDir {
    built("clang-22 -static tool.c -o tool")
}

fn job(cluster: &Cluster, folder: &TempDir, script: &str) -> Command {
    let mut job = cluster.run(&["--local-memory=96MiB", "--name=nightly", "--stats=stats.json"], "bash");
    job.args(["-c", script]).current_dir(folder).env("ASAN_OPTIONS", "detect_leaks=0");
    job
}

fn cluster() -> Cluster {
    Cluster::start(3, "256MiB")
}

fn stats_in(folder: &TempDir) -> serde_json::Value {
    serde_json::from_slice(&std::fs::read(folder.path().join("stats.json")).unwrap()).unwrap()
}

/// Insists that the tool has run in the job's first process, after the work, and that the statistics have the work's figures.
#[track_caller]
fn assert_runs_last(cluster: &Cluster, folder: &TempDir, last_command: &str) {
    let job = job(cluster, folder, &format!("{WORK} && {last_command}")).start();
    let expected = format!("{WORKS_OUTPUT}tool {}\n", job.pid());
    let outcome = job.finish();
    assert_eq!((outcome.status, &outcome.stdout), (7, &expected), "{last_command}: {outcome:#?}");
    let stats = stats_in(folder);
    assert!(stats["cut_short"] == false && stats["written_bytes"].as_u64() > Some(0), "{last_command}: {stats:#}");
    wait_until("the job's end", || cluster.status().jobs.is_empty() && cluster.status().used_bytes() == 0);
}

#[test]
fn a_program_that_cannot_be_far_runs_as_the_last_command() {
    let folder = built(
        "clang-22 -static tool.c -o static; clang-22 tool.c -o setuid; chmod u+s setuid
        gcc -fsanitize=address tool.c -o sanitized; gcc -static-libasan -fsanitize=address tool.c -o linked",
    );
    let cluster = cluster();
    for last_command in ["./static", "exec ./setuid", "env A=1 ./sanitized", "PATH=/none:. /usr/bin/env linked"] {
        assert_runs_last(&cluster, &folder, last_command);
    }
}

#[test]
fn a_step_or_a_last_command_may_preload_a_sanitizer() {
    let (cluster, folder) = (cluster(), built("gcc tool.c -o tool"));
    let tool = "LD_PRELOAD=$(gcc -print-file-name=libasan.so) ./tool";
    assert!(job(&cluster, &folder, &format!("{tool}; echo status $?")).success().ends_with("status 7\n"));
    assert_runs_last(&cluster, &folder, &tool.replace("./tool", "exec ./tool"));
}

#[test]
fn the_last_command_may_enter_namespaces_and_become_another_user() {
    let (cluster, folder) = (cluster(), built("clang-22 tool.c -o tool; chmod 777 ."));
    for wrapper in ["unshare -r", "unshare -n", "unshare -rn", "unshare -p", "setpriv --reuid=65534"] {
        if command("sh").args(["-c", &format!("{wrapper} ./tool")]).current_dir(&folder).finish().status != 7 {
            skip(&format!("this machine forbids `{wrapper}`"));
            continue;
        }
        assert_runs_last(&cluster, &folder, &format!("{wrapper} ./tool"));
    }
}

#[test]
fn a_local_last_command_frees_the_shells_heap_and_stays_the_jobs() {
    let (cluster, folder) = (cluster(), static_tool());
    let mut job = job(&cluster, &folder, "printf -v kept %20000000s; echo filled; read _; exec ./tool 64").start();
    job.wait_for_output("filled");
    assert!(cluster.status().used_bytes() > 0);
    job.send_line("");
    job.wait_for_output("tool");
    wait_until("the heap's release", || cluster.status().used_bytes() == 0);
    wait_until("the word of its size", || job.stderr().contains("MiB of local memory"));
    // The agent takes what has ended off the record within two of its looks.
    std::thread::sleep(Duration::from_secs(5));
    assert!(cluster.directory().jobs().unwrap().leased[0].has_unseen_processes);
    cluster.run(&["--local-memory=48MiB", "--replaces=nightly"], "true").success();
    assert!(!job.is_running());
}

#[test]
fn a_local_last_command_takes_the_jobs_signals() {
    let (cluster, folder) = (cluster(), static_tool());
    for is_cancelled in [false, true] {
        let mut job = job(&cluster, &folder, "exec ./tool").start();
        job.wait_for_output("tool");
        if is_cancelled {
            cluster.farside(&["cancel", "nightly"]).success();
        } else {
            job.signal(Signal::TERM);
        }
        assert_eq!(job.wait(), 143);
        wait_until("the job's end", || cluster.status().jobs.is_empty());
    }
}

#[test]
fn the_history_has_a_local_last_commands_status() {
    let release = command("uname").arg("-r").success();
    if Vec::from_iter(release.split('.').take(2).map(|number| number.parse::<u32>().unwrap())) < vec![6, 15] {
        return skip("only its parent can learn a process's status before Linux 6.15");
    }
    let (cluster, folder) = (cluster(), static_tool());
    assert_eq!(job(&cluster, &folder, "exec ./tool").finish().status, 7);
    let ended: EndedJob = wait_for("the job's history", || cluster.directory().history().unwrap().pop());
    assert_eq!(ended.status, Some(7));
}

#[test]
fn a_first_process_whose_exec_of_a_local_program_fails_stays_far() {
    let (cluster, folder) = (cluster(), static_tool());
    let script = "import os
kept, busy = b'x' * (150 << 20), open('tool', 'a')
try: os.execv('tool', ['tool'])
except OSError as error: print(error.strerror, kept.count(b'x'), len(b'y' * (50 << 20)))";
    let mut job = cluster.run(&["--local-memory=64MiB"], "/usr/bin/python3");
    let outcome = job.args(["-c", script]).current_dir(&folder).start().finish_measured();
    assert_eq!(outcome.success_within(64), "Text file busy 157286400 52428800\n");
}

#[test]
fn a_step_that_gains_no_privileges_is_named() {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can make a program of another group");
    }
    let (cluster, folder) = (cluster(), built("cp /usr/bin/id id; chgrp 4321 id; chmod 2755 id"));
    for (script, is_named) in [("./id -g; true", true), ("exec ./id -g", true), ("id -g; true", false)] {
        let mut job = cluster.command("setpriv");
        job.args(["--bounding-set=-sys_admin", "farside", "run", "--local-memory=96MiB", "sh", "-c", script]);
        let outcome = job.current_dir(&folder).finish();
        assert_eq!(outcome.stderr.contains("./id is setuid or setgid"), is_named, "{script}: {outcome:#?}");
        assert_eq!(outcome.success(), "0\n");
    }
}

#[test]
fn a_job_that_farside_has_to_end_takes_its_local_last_command_along() {
    let (cluster, folder) = (Cluster::start(3, "64MiB"), static_tool());
    let script = "(until [ -e begun ]; do sleep .1; done; /usr/bin/python3 -c 'bytearray(500 << 20)') & exec ./tool";
    let mut job = cluster.run(&["--local-memory=96MiB", "--exit-if-full"], "bash");
    let mut job = job.args(["-c", script]).current_dir(&folder).start();
    job.wait_for_output("tool");
    std::fs::write(folder.path().join("begun"), "").unwrap();
    assert_eq!(job.wait(), 137);
    assert!(job.stderr().contains("refused an allocation"), "{}", job.stderr());
    assert_eq!(wait_for("the job's history", || cluster.directory().history().unwrap().pop()).status, Some(75));
}

#[test]
fn a_container_that_ends_with_a_local_last_command_leaves_no_reservation() {
    const CONTAINER: [&str; 3] = ["-pf", "--kill-child", "--mount-proc"];
    if command("unshare").args(CONTAINER).arg("true").finish().status != 0 {
        return skip("there are no namespaces of processes");
    }
    let (cluster, folder) = (Cluster::start(3, "256MiB"), static_tool());
    let run = "farside run --local-memory=96MiB --reserve=100MiB --reserve-timeout=60s bash -c '/bin/true && ./tool'";
    for script in [format!("exec {run}"), format!("{run}; exit")] {
        let mut container = cluster.command("unshare");
        let mut job = container.args(CONTAINER).args(["sh", "-c", &script]).current_dir(&folder).start();
        job.wait_for_output("tool");
        wait_until("the reservation's end", || !cluster.farside(&["status"]).success().contains("held for reserv"));
        job.close_input();
        assert_eq!(job.wait(), 7);
    }
}

#[test]
fn a_container_that_ends_with_a_last_command_in_a_namespace_leaves_nothing() {
    const CONTAINER: [&str; 3] = ["-pf", "--kill-child", "--mount-proc"];
    if command("unshare").args(CONTAINER).args(["unshare", "-r", "true"]).finish().status != 0 {
        return skip("there are no namespaces");
    }
    let (cluster, folder) = (Cluster::start(3, "256MiB"), static_tool());
    for tool in ["true", "./tool", "dd if=/dev/zero of=/dev/null bs=120M count=1"] {
        let run = format!("farside run --local-memory=96MiB --reserve=20MiB bash -c '/bin/true && unshare -r {tool}'");
        for script in [format!("exec {run}"), format!("{run}; exit")] {
            let mut container = cluster.command("unshare");
            let outcome = container.args(CONTAINER).args(["sh", "-c", &script]).current_dir(&folder).finish();
            assert_eq!(outcome.status, if tool == "./tool" { 7 } else { 0 }, "{outcome:#?}");
            wait_until(&format!("the memory of `{script}` to go"), || {
                let status = cluster.farside(&["status"]).success();
                !status.contains("held for reserv") && status.contains("with 0 B of")
            });
        }
    }
}

/// Whether a new block of the last command's is far. `build` makes the program `where` from `where.c`.
fn is_last_command_far(build: &str, script: &str) -> bool {
    let source = "void *malloc(unsigned long); int main(void) { return (long)malloc(20 << 20) >> 44 == 4 ? 7 : 8; }";
    let (cluster, folder) = (cluster(), built(&format!("echo '{source}' > where.c; {build}")));
    let outcome = job(&cluster, &folder, script).finish();
    assert!([7, 8].contains(&outcome.status), "{outcome:#?}");
    outcome.status == 7
}

#[test]
fn a_dynamically_linked_go_program_stays_far_behind_a_wrapper_script() {
    let build =
        r#"echo '__attribute__((section(".go.buildinfo"))) char mark = 1;' >> where.c; clang-22 where.c -o where"#;
    assert!(is_last_command_far(build, r#"cd "$(dirname ./where)"; exec ./where"#));
}

#[test]
fn a_name_that_only_ends_like_a_sanitizers_keeps_no_program_local() {
    let build = "echo 'void artisan_init(void) {}' > artisan.c; clang-22 -shared artisan.c -o libartisan.so
        clang-22 -rdynamic where.c artisan.c -Wl,--no-as-needed,-rpath,$PWD -L. -lartisan -o where";
    for script in ["env ./where", "./where; exit", "LD_PRELOAD=./libartisan.so exec ./where"] {
        assert!(is_last_command_far(build, script), "{script}");
    }
}

#[test]
fn the_last_command_is_local_if_the_script_says_so() {
    let build = "clang-22 where.c -o where";
    assert!(!is_last_command_far(build, "/bin/true && FARSIDE_CHILDREN=local ./where"));
    assert!(is_last_command_far(build, "FARSIDE_CHILDREN=local exec ./where"));
}

#[test]
fn a_namespace_that_is_out_of_reach_leaves_the_jobs_own_program_as_it_is() {
    let (cluster, folder) = (cluster(), scratch());
    for (children, call) in [("far", "setns(0, 0)"), ("local", "unshare(0x10000000)")] {
        let script = format!("import ctypes; print(ctypes.CDLL(None).{call}, len(b'x' * (150 << 20)))");
        let options = ["--local-memory=96MiB", "--stats=stats.json", "--children", children];
        let output = cluster.run(&options, "/usr/bin/python3").args(["-c", &script]).current_dir(&folder).success();
        assert_eq!(output, format!("-1 {WORKS_OUTPUT}"));
        assert_ne!(stats_in(&folder)["written_bytes"], 0, "{call}");
    }
}
