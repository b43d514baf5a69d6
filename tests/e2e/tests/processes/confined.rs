//! A process of a job may give up its rights, so it holds nothing that opens more than its own memory.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use farside_e2e::{Cluster, Ledger, Program, Run, Signal, processes_with, skip, wait_until};
use farside_store::{Config, Placement, Store};
use farside_wire::{JobId, Secret};
use rustix::process::Pid;

/// The memory of the last process that these steps of `confined.c` lead to.
fn memory_after(cluster: &Cluster, steps: &str) -> Vec<u8> {
    let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("confined.c", &[]).stock);
    let outcome = job.args(steps.split(' ')).arg("print").output().unwrap();
    let said = String::from_utf8_lossy(&outcome.stderr);
    // That notice depends on how busy the machine is.
    let said = String::from_iter(said.split_inclusive('\n').filter(|line| !line.contains("this job is thrashing")));
    assert!(outcome.status.success() && said == "child: 0\n".repeat(steps.matches("fork").count()), "{steps}: {said}");
    outcome.stdout
}

#[test]
fn a_job_with_room_says_nothing_of_such_children() {
    let cluster = Cluster::with_options(3, &["--capacity=256MiB", "--tls"], false);
    for steps in ["grow fork", "fork thread", "fork grow check", "fork exec", "fork exec grow check"] {
        let mut job = cluster.run(&["--local-memory=512MiB"], Program::compile("confined.c", &[]).stock);
        let outcome = job.args(steps.split(' ')).finish();
        assert!(outcome.status == 0 && outcome.stderr == "child: 0\n", "{steps}: {outcome:#?}");
    }
}

#[test]
fn no_process_of_a_job_has_the_clusters_key() {
    let cluster = Cluster::with_options(3, &["--capacity=256MiB", "--tls"], false);
    let secret = Secret::from_bytes(&std::fs::read(cluster.secret_file()).unwrap());
    let key: Vec<u8> = serde_json::from_value(serde_json::to_value(secret).unwrap()).unwrap();
    let key_file = cluster.secret_file().with_extension("key");
    std::fs::write(&key_file, &key).unwrap();
    let has_key = |steps: &str| {
        let memory = memory_after(&cluster, steps);
        // SAFETY: both are as long as it is told.
        !unsafe { libc::memmem(memory.as_ptr().cast(), memory.len(), key.as_ptr().cast(), key.len()) }.is_null()
    };
    assert!(has_key(&format!("grow read {}", key_file.display())), "the search finds a key that is there");
    for steps in ["grow", "exec grow", "fork thread", "fork grow check", "fork exec", "fork exec grow check"] {
        assert!(!has_key(steps), "{steps}");
    }
}

#[test]
fn neither_a_forked_child_nor_a_core_dump_has_a_key_of_a_jobs_connections() {
    let cluster = Cluster::with_options(3, &["--capacity=256MiB", "--tls"], false);
    let has_key = |steps| {
        let words =
            Vec::from_iter(memory_after(&cluster, steps).as_chunks().0.iter().map(|&word| u32::from_ne_bytes(word)));
        // In AES-128's schedule, three of every four words follow so from earlier ones.
        let follows = |words: &[u32], at: usize| words[at] != 0 && words[at] == words[at - 1] ^ words[at - 4];
        words.windows(44).any(|words| {
            follows(words, 5) && (5..44).all(|at| at % 4 == 0 && words[at] != 0 || follows(words, at)) && words[4] != 0
        })
    };
    assert!(has_key("grow"));
    assert!(!has_key("grow fork"));
    assert!(!has_key("grow as-in-a-core"));
}

#[test]
fn a_forked_child_that_has_become_another_user_cannot_end_the_job() {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can become another user");
    }
    let cluster = Cluster::start(3, "256MiB");
    for steps in ["nobody overwrite", "nobody complain", "nobody-who-may-fork fork complain"] {
        let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("confined.c", &[]).stock);
        job.args(["grow", "fork"]).args(steps.split(' ')).success();
    }
}

#[test]
fn a_forked_child_that_has_become_another_user_gets_no_userfaultfd_of_the_jobs() {
    if !rustix::process::geteuid().is_root() || farside_cache::Userfault::device().is_none() {
        return skip("it takes root, and /dev/userfaultfd");
    }
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("confined.c", &[]).stock);
    let found = |steps: &str| cluster.run(&["--local-memory=64MiB"], &program).args(steps.split(' ')).success();
    assert_eq!(found("grow fork seek"), "device 1, own 1\n");
    assert_eq!(found("grow fork nobody check seek"), "device 0, own 0\n");
    assert_eq!(found("grow fork nobody-by-syscall check seek"), "device 0, own 0\n");
    assert_eq!(found("grow fork nobody-by-instruction check seek"), "device 0, own 0\n");
    let ways = ["nobody-at-glibcs-offset", "nobody-in-two-calls"];
    assert_eq!(ways.map(|way| found(&format!("grow fork {way} check seek"))), ["device 0, own 0\n"; 2]);
}

/// The gate cannot tell such an executable's instructions from those of a static program.
#[test]
fn a_forked_child_without_pie_that_has_become_another_user_gets_no_userfaultfd_and_cannot_end_the_job() {
    if !rustix::process::geteuid().is_root() || farside_cache::Userfault::device().is_none() {
        return skip("it takes root, and /dev/userfaultfd");
    }
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("confined.c", &["-no-pie"]).stock);
    let run = |steps: &str| cluster.run(&["--local-memory=64MiB"], &program).args(steps.split(' ')).success();
    assert_eq!(run("grow fork nobody-by-instruction check seek"), "device 0, own 0\n");
    run("grow fork nobody-by-instruction complain");
    run("grow fork thread nobody fork check");
}

#[test]
fn a_forked_child_that_has_become_another_user_forks_only_by_its_own_right() {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can become another user");
    }
    let (cluster, program) = (Cluster::start(3, "256MiB"), Program::compile("confined.c", &[]).stock);
    for steps in ["nobody try-forks check", "nobody-who-may-fork try-forks fork check"] {
        let mut job = cluster.run(&["--local-memory=64MiB"], &program);
        let outcome = job.args(["grow", "fork"]).args(steps.split(' ')).finish();
        let ends = Vec::from_iter(outcome.stderr.lines().filter(|line| line.starts_with("child:")));
        assert!(outcome.status == 0 && !ends.is_empty() && ends.iter().all(|&end| end == "child: 0"), "{outcome:#?}");
    }
}

#[test]
fn a_forked_child_that_has_become_another_user_reads_no_zeros_once_all_else_of_its_job_is_killed() {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can become another user");
    }
    let cluster = Cluster::start(3, "256MiB");
    let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("confined.c", &[]).stock);
    let mark = format!("child-of-{}-outlives", std::process::id());
    job.args(["grow", "fork", "nobody", "outlive"]).env("MARK", &mark).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut job = job.spawn().unwrap();
    let mut lines = BufReader::new(job.stdout.take().unwrap()).lines().map(Result::unwrap);
    let child: u32 = lines.next().unwrap().parse().unwrap();

    // Whichever saw another one die would end the child.
    let others = Vec::from_iter(processes_with(&mark).into_iter().filter(|&pid| pid != child));
    assert!(others.len() >= 4, "the first process, the agent, the gatekeeper and the guardian: {others:?}");
    for kind in [Signal::STOP, Signal::KILL] {
        for pid in others.iter().filter_map(|pid| Pid::from_raw(pid.cast_signed())) {
            // One may have woken, and ended by itself.
            let _ = rustix::process::kill_process(pid, kind);
        }
    }
    wait_until("their end", || processes_with(&mark).iter().all(|&pid| pid == child));
    // This closes the child's input.
    job.wait().unwrap();
    assert_eq!(lines.next(), None);
}

#[test]
fn a_job_ends_if_its_keys_are_used_far_beyond_its_quota() {
    let cluster = Cluster::start(3, "384MiB");
    cluster.farside(&["quota", "alice", "1GiB"]).success();
    let [mut honest, greedy] = ["--name=honest", "--name=greedy"].map(|name| {
        let mut job = Ledger::start(&cluster, &[name, "--owner=alice", "--reserve=64MiB"]);
        job.run(&["allocate 56"]);
        job
    });

    // This is what a child could do with its heap's key, once it has left our code.
    let id = cluster.status().jobs.into_iter().find(|job| job.name == "greedy").unwrap().id;
    let heap = JobId(u64::from_str_radix(&id, 16).unwrap()).heap(7);
    let key = Secret::from_bytes(&std::fs::read(cluster.secret_file()).unwrap()).for_heap(heap);
    let store = Store::new(Config { is_child: true, ..Config::new(heap, key) }).unwrap();
    store.set_members(cluster.directory().members().unwrap());
    store.reserve(&[16 << 20; 6], &mut Placement::new(0)).unwrap();

    wait_until("the greedy job's end", || !greedy.process.is_running());
    greedy.process.finish().failure(78, &["quota"]);
    honest.run(&["check"]);
    honest.finish().success();
}
