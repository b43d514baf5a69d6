//! A child may give up its rights, so it holds nothing that opens more than its own memory.

use farside_e2e::{Cluster, Program, Run, skip};
use farside_wire::Secret;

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
fn no_child_has_the_clusters_key() {
    let cluster = Cluster::with_options(3, &["--capacity=256MiB", "--tls"], false);
    let secret = Secret::from_bytes(&std::fs::read(cluster.secret_file()).unwrap());
    let key: Vec<u8> = serde_json::from_value(serde_json::to_value(secret).unwrap()).unwrap();
    let has_key = |steps| {
        let memory = memory_after(&cluster, steps);
        // SAFETY: both are as long as it is told.
        !unsafe { libc::memmem(memory.as_ptr().cast(), memory.len(), key.as_ptr().cast(), key.len()) }.is_null()
    };
    assert!(has_key("grow"));
    for steps in ["fork thread", "fork grow check", "fork exec", "fork exec grow check"] {
        assert!(!has_key(steps), "{steps}");
    }
}

#[test]
fn a_forked_child_has_no_key_of_its_parents_connections() {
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
}

#[test]
fn a_forked_child_that_has_become_another_user_cannot_end_the_job() {
    if !rustix::process::geteuid().is_root() {
        return skip("only root can become another user");
    }
    let cluster = Cluster::start(3, "256MiB");
    for steps in ["overwrite", "complain", "fork complain"] {
        let mut job = cluster.run(&["--local-memory=64MiB"], Program::compile("confined.c", &[]).stock);
        job.args(["grow", "fork", "nobody"]).args(steps.split(' ')).success();
    }
}
