//! A pool of forked workers neither starves nor leaves its job's budget in silence.

use farside_e2e::{Cluster, Program, Run, Running};

fn pool(cluster: &Cluster, budget: &str, arguments: [&str; 3]) -> Running {
    cluster.run(&[budget], Program::compile("workers/pool.c", &[]).stock).args(arguments).start()
}

#[test]
fn workers_get_the_room_of_their_parents_idle_data_although_that_fitted() {
    let cluster = Cluster::start(3, "512MiB");
    let job = pool(&cluster, "--local-memory=300MiB", ["210", "1", "130"]);
    job.wait_for_output("fits\n");
    job.finish().success();
}

#[test]
fn starved_workers_get_a_least_cache_and_the_job_says_that_it_is_over_its_budget() {
    let cluster = Cluster::start(3, "256MiB");
    let job = pool(&cluster, "--local-memory=72MiB", ["1", "4", "22"]);
    job.wait_for_output(&"fits\n".repeat(4));
    job.wait_for_output("Its processes together cannot evict more");
    job.finish().success();
}
