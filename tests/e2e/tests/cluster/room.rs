//! The lenders' room that a job takes: no more than its heap needs, and what it gives back can be had again.

use farside_e2e::{Cluster, Ledger, Program, Run, wait_until};

const BUDGET: [&str; 2] = ["--local-memory", "48MiB"];

fn regrower() -> Program {
    Program::compile("cluster/regrower.c", &["-fno-builtin"])
}

/// Three lenders of 128 MiB hold that much heap.
#[test]
fn memory_that_is_given_back_beside_some_in_use_is_granted_again() {
    let (program, cluster) = (regrower(), Cluster::start(3, "128MiB"));
    for how in ["end", "start", "mremap", "sbrk", "scattered"] {
        let mut job = cluster.run(&BUDGET, &program.far).arg(how).start();
        job.wait_for_output("shrunk");
        if how != "scattered" {
            wait_until("other jobs can have it too", || cluster.status().used_bytes() <= 2 * (32 << 20));
        }
        job.send_line("");
        job.finish().success();
        wait_until("the job's memory is back", || cluster.status().used_bytes() == 0);
    }
}

#[test]
fn a_mapping_that_has_lost_its_end_grows_without_room_for_a_copy() {
    Cluster::start(3, "128MiB").run(&BUDGET, &regrower().far).arg("regrow").success();
}

#[test]
fn a_mapping_that_has_lost_its_middle_grows_without_room_for_a_copy() {
    let (program, cluster) = (regrower(), Cluster::start(3, "128MiB"));
    // In the larger budget it is all local.
    for budget in ["48MiB", "256MiB"] {
        cluster.run(&["--local-memory", budget], &program.far).arg("cut").success();
        wait_until("the job's memory is back", || cluster.status().used_bytes() == 0);
    }
}

#[test]
fn places_that_change_hands_keep_all_words_beside_syncs_forks_and_a_crash() {
    let (program, cluster) = (regrower(), Cluster::start(4, "1GiB"));
    let job = cluster.run(&BUDGET, &program.far).args(["random", "1", "200"]).start();
    wait_until("the job has data", || !job.is_running() || cluster.status().used_bytes() > 200 << 20);
    cluster.kill(0);
    job.finish().success();
}

/// By the rule of docs/jobs/sizing.md, five lenders of 256 MiB hold a heap of 487 MiB.
#[test]
fn large_blocks_of_a_power_of_two_and_a_header_fit_by_the_sizing_rule() {
    let (program, cluster) = (regrower(), Cluster::start(5, "256MiB"));
    for bytes in ["8388624", "16777232"] {
        cluster.run(&BUDGET, &program.far).args(["fill", bytes, "460"]).success();
        wait_until("the job's memory is back", || cluster.status().used_bytes() == 0);
    }
}

#[test]
fn a_job_can_end_with_75_when_the_cluster_is_full_but_not_when_it_asks_for_nonsense() {
    let cluster = Cluster::start(3, "64MiB");
    let ask = |bytes: &str| {
        let script = format!("try: bytearray({bytes})\nexcept MemoryError: exit(3)");
        cluster.run(&["--local-memory=96MiB", "--exit-if-full"], "/usr/bin/python3").args(["-c", &script]).finish()
    };
    ask("500 << 20").failure(75, &["refused an allocation of 500"]);
    ask("1 << 60").failure(3, &["refused an allocation"]);
    wait_until("the jobs' memory is back", || cluster.status().used_bytes() == 0);
}

#[test]
fn a_job_that_has_been_granted_nothing_keeps_nothing() {
    let cluster = Cluster::start(3, "64MiB");
    let mut ledger = Ledger::start(&cluster, &[]);
    assert_eq!(ledger.ask("allocate 1000"), "refused");
    wait_until("the room for its pool is back", || cluster.status().used_bytes() == 0);
    ledger.run(&["allocate 16", "write", "check"]);
}

#[test]
fn a_cluster_that_is_sized_by_the_rule_admits_and_honours_its_jobs_reservation() {
    // 2.1 times 400 MiB, and one lender.
    let cluster = Cluster::start(8, "120MiB");
    let mut job = Ledger::start(&cluster, &["--reserve=400MiB"]);
    job.run(&["allocate 32"; 12]);
    job.run(&["write"]);
    cluster.kill(0);
    job.run(&["check", "write"]);
}

#[test]
fn a_reservation_takes_the_last_room_although_that_is_too_little_for_its_margins() {
    let cluster = Cluster::start(3, "256MiB");
    let mut first = Ledger::start(&cluster, &[]);
    first.run(&["allocate 16"; 7]);
    // With its margins it would need more than the 144 MiB that each has left.
    let mut second = Ledger::start(&cluster, &["--reserve=128MiB", "--reserve-timeout=60s"]);
    second.run(&["allocate 16"; 8]);
    second.run(&["write", "check"]);
}

#[test]
fn a_cluster_that_is_sized_by_the_rule_holds_several_large_reservations_at_once() {
    // 2.1 times twice 680 MiB, and one lender.
    let cluster = Cluster::start(5, "716MiB");
    let mut jobs = [(); 2].map(|()| Ledger::start(&cluster, &["--reserve=680MiB", "--reserve-timeout=60s"]));
    for job in &mut jobs {
        job.run(&["allocate 64"; 10]);
        job.run(&["allocate 40"]);
    }
}
