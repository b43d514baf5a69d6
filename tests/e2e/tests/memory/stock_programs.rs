//! Programs that Farside's compilers have never seen: Python, scripts and wrappers.

use farside_e2e::{Cluster, Program, Run, command, root, scratch, tools, wait_until};

const PYTHON: &str = "/usr/bin/python3";
const BUDGET: [&str; 2] = ["--local-memory", "64MiB"];

#[test]
fn python_behind_wrappers_keeps_its_budget_and_its_data_when_a_lender_dies() {
    let (cluster, script) = (Cluster::start(4, "384MiB"), root().join("tests/programs/python/job.py"));
    let wrapper = "path=$(echo /usr/bin:/bin); exec env -i PATH=$path nice \"$0\"";
    let mut job = cluster.run(&BUDGET, "bash").args(["-c", wrapper]).arg(&script).start();
    job.wait_for_output("loaded");
    cluster.kill(cluster.wait_for_busiest());
    job.send_line("");
    let outcome = job.finish_measured();
    // Its workers say whether they have the runtime.
    assert_eq!(outcome.success_within(64), command(PYTHON).arg(&script).success().replace("False", "True"));
}

#[test]
fn every_kind_of_exec_keeps_the_job_and_gives_the_old_heap_back() {
    let (cluster, program) = (Cluster::start(2, "192MiB"), Program::compile("cluster/execs.c", &[]));
    for program in [program.stock, program.far] {
        let outcome = cluster.run(&["--local-memory=48MiB"], program).start().finish_measured();
        assert!(outcome.stderr.contains("bare system call"), "{outcome:#?}");
        assert_eq!(outcome.success_within(48), "0:1 1:7 2:2 3:4 4:2 5:2 6:2 7:2 ");
        wait_until("the last heap's end", || cluster.status().used_bytes() == 0);
    }
}

#[test]
fn a_job_sees_the_environment_that_it_was_given() {
    let cluster = Cluster::start(2, "64MiB");
    for preload in [None, Some(("LD_PRELOAD", "libm.so.6"))] {
        let lines = |text: String| text.lines().map(String::from).collect::<std::collections::BTreeSet<_>>();
        let far = cluster.run(&BUDGET, "env").arg("env").envs(preload).success();
        assert_eq!(lines(far), lines(cluster.command("env").envs(preload).success()));
    }
}

#[test]
fn a_job_may_become_another_farside_run() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let inner = ["farside", "run", "--local-memory=50MiB", "--stats=inner.json", "true"];
    cluster.run(&BUDGET, "env").args(inner).current_dir(&folder).success();
    assert!(std::fs::read_to_string(folder.path().join("inner.json")).unwrap().contains("\"cut_short\": false"));
}

#[test]
fn a_built_program_starts_where_farside_lies_elsewhere() {
    let (cluster, folder) = (Cluster::start(2, "64MiB"), scratch());
    let build = "mkdir old; cp -L $0/farside-cc $0/farside-ld $0/*runtime.so old; \
                 echo 'int main() { return 7; }' > job.c; old/farside-cc job.c -o job; rm -r old";
    command("sh").args(["-ec", build]).arg(tools()).current_dir(&folder).success();
    assert_eq!(cluster.run(&BUDGET, "./job").current_dir(&folder).finish().status, 7);
}
