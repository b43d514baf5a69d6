//! Promises 1, 4 and 5 on real processes: what a job sees when lenders die, stop, are cut off, return or fill up.

use std::time::Duration;

use farside_e2e::{Cluster, Ledger, Run, Signal, wait_until};

type Fault = fn(&Cluster, usize);

/// Strikes each lender in turn as the first victim, and after the repair another that the repair has leant on.
fn survives_two_in_a_row(strike: Fault) {
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || {
                let cluster = Cluster::proxied(4, "128MiB");
                let mut ledger = Ledger::filled(&cluster, &[]);
                strike(&cluster, first);
                ledger.run(&["check"]);
                cluster.wait_for_repair();
                strike(&cluster, (first + 1) % 4);
                ledger.run(&["check", "write", "check"]);
                ledger.finish().success();
            });
        }
    });
}

#[test]
fn synced_data_survives_a_kill_and_another_after_repair() {
    survives_two_in_a_row(Cluster::kill);
}

#[test]
fn synced_data_survives_a_pause_and_another_after_repair() {
    survives_two_in_a_row(Cluster::pause);
}

#[test]
fn synced_data_survives_a_partition_and_another_after_repair() {
    survives_two_in_a_row(Cluster::partition);
}

#[test]
fn in_the_clear_synced_data_survives_a_kill_a_pause_and_a_partition() {
    let cluster = Cluster::with_options(5, &["--capacity=128MiB", "--tls=false"], true);
    let mut ledger = Ledger::filled(&cluster, &[]);
    for (victim, strike) in [Cluster::kill, Cluster::pause, Cluster::partition].into_iter().enumerate() {
        ledger.begin("churn");
        strike(&cluster, victim);
        ledger.run(&["check", "write", "check"]);
        cluster.wait_for_repair();
    }
    ledger.finish().success();
}

#[test]
fn an_idle_job_repairs_too() {
    let cluster = Cluster::start(3, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    cluster.kill(0);
    cluster.wait_for_repair();
    cluster.kill(1);
    ledger.run(&["check"]);
}

/// The victim misses writes, some of which reach it late. Then another dies, so that its copies would be tempting.
fn a_returning_lender_serves_nothing_stale(strike: Fault, undo: Fault) {
    let cluster = Cluster::proxied(3, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    ledger.begin("churn");
    strike(&cluster, 0);
    ledger.run(&["write"]);
    cluster.wait_for_repair();
    undo(&cluster, 0);
    ledger.run(&["check", "write"]);
    cluster.wait_for_repair();
    cluster.kill(1);
    ledger.run(&["check", "write", "check"]);
    ledger.finish().success();
}

#[test]
fn a_resumed_lender_serves_nothing_stale() {
    a_returning_lender_serves_nothing_stale(Cluster::pause, Cluster::resume);
}

#[test]
fn a_healed_lender_serves_nothing_stale() {
    a_returning_lender_serves_nothing_stale(Cluster::partition, Cluster::heal);
}

#[test]
fn a_restarted_lender_is_a_new_one_that_takes_part_in_the_repair() {
    let mut cluster = Cluster::start(2, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    for lender in [0, 1] {
        cluster.restart(lender);
        ledger.run(&["check"]);
        cluster.wait_for_repair();
    }
    ledger.run(&["check", "write", "check"]);
    assert_eq!(cluster.status().lenders.len(), 2);
}

/// Insists that a check ends the job with status 69, naming both lenders.
fn loses_both_copies(mut strike: impl FnMut(&mut Cluster, usize)) {
    let mut cluster = Cluster::without_caretakers(2, "128MiB", false);
    let mut ledger = Ledger::filled(&cluster, &["--unreachable-timeout", "2s"]);
    // Stopped, so that it cannot repair between the two blows.
    ledger.process.signal(Signal::STOP);
    strike(&mut cluster, 0);
    strike(&mut cluster, 1);
    ledger.process.signal(Signal::CONT);
    ledger.begin("check");
    ledger.finish().failure(69, &[&cluster.address(0).to_string(), &cluster.address(1).to_string()]);
}

#[test]
fn with_both_copies_dead_a_read_is_an_error_that_names_them() {
    loses_both_copies(|cluster, lender| cluster.kill(lender));
}

#[test]
fn with_both_copies_silent_a_read_is_an_error_that_names_them() {
    loses_both_copies(|cluster, lender| cluster.pause(lender));
}

#[test]
fn restarted_lenders_never_answer_for_old_slabs() {
    loses_both_copies(Cluster::restart);
}

#[test]
fn a_read_blocks_while_both_copies_are_silent_and_goes_on_when_either_returns() {
    for returning in [0, 1] {
        let cluster = Cluster::start(2, "128MiB");
        let mut ledger = Ledger::filled(&cluster, &["--unreachable-timeout", "10min"]);
        cluster.pause(0);
        cluster.pause(1);
        ledger.begin("check");
        std::thread::sleep(Duration::from_secs(3));
        assert!(ledger.process.is_running() && !ledger.process.stdout().contains("#3"));
        cluster.resume(returning);
        ledger.process.wait_for_output("#3 ok");
    }
}

#[test]
fn a_full_cluster_refuses_and_accepts_again_after_a_free() {
    let cluster = Cluster::start(3, "64MiB");
    let mut ledger = Ledger::start(&cluster, &[]);
    let granted = (0..).take_while(|_| ledger.ask("allocate 16") == "ok").count();
    assert!((3..=4).contains(&granted), "{granted} blocks of 16 MiB, twice each, in any two lenders of 64 MiB");
    assert!(ledger.process.stderr().contains("farside"), "a refusal says why");
    assert!(cluster.status().lenders.iter().all(|lender| lender.used_bytes <= lender.capacity_bytes));
    ledger.run(&["write", "check", "free", "allocate 16", "check", "write", "check"]);
}

#[test]
fn a_lender_that_joins_makes_room_for_a_running_job() {
    let mut cluster = Cluster::start(2, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    assert_eq!(ledger.ask("allocate 64"), "refused");
    cluster.add_lender();
    cluster.add_lender();
    wait_until("the job to hear of them", || ledger.ask("allocate 64") == "ok");
    ledger.run(&["check", "write", "check"]);
}

#[test]
fn a_drained_lender_can_be_stopped_together_with_any_other() {
    let cluster = Cluster::start(3, "128MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    ledger.begin("churn");
    cluster.farside(&["drain", &cluster.address(0).to_string()]).success();
    let status = cluster.status();
    assert!(status.lenders[0].draining && status.lenders[0].used_bytes == 0 && status.under_replicated_bytes == 0);

    ledger.run(&["write"]);
    cluster.kill(0);
    cluster.kill(1);
    ledger.run(&["check"]);
    ledger.finish().success();
}

#[test]
fn a_drain_that_would_leave_one_copy_is_refused() {
    let cluster = Cluster::start(2, "128MiB");
    let _ledger = Ledger::filled(&cluster, &[]);
    cluster.farside(&["drain", &cluster.address(0).to_string()]).finish().failure(1, &["Add a lender"]);
    assert!(!cluster.status().lenders[0].draining);
    cluster.farside(&["drain", "127.0.0.1:1"]).finish().failure(1, &["no lender at"]);
}

#[test]
fn a_signal_without_a_handler_ends_a_job_that_waits_for_its_lenders() {
    for command in ["write", "allocate 200"] {
        let cluster = Cluster::start(2, "256MiB");
        let mut ledger = Ledger::start(&cluster, &["--unreachable-timeout", "1h"]);
        ledger.run(&["allocate 4", "write"]);
        (0..2).for_each(|lender| cluster.pause(lender));
        ledger.begin(command);
        std::thread::sleep(Duration::from_secs(1));
        ledger.process.signal(Signal::TERM);
        let outcome = ledger.finish();
        assert!(outcome.status == 143 && !outcome.stdout.contains("#3"), "{outcome:#?}");
    }
}
