//! The loss of a lender where that is hardest: in a full cluster, and where only one other host is left.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;

use farside_e2e::{Cluster, Ledger, Run, Signal, command, scratch, wait_until};

/// The large blocks make slabs that are far more than a tenth of a lender, and the small ones take what is left.
#[test]
fn a_job_that_has_filled_the_cluster_outlives_any_lender_and_says_what_happened() {
    for (capacities, victim) in
        [(&["64MiB"; 3][..], 0), (&["24MiB", "96MiB", "48MiB", "64MiB"], 1), (&["32MiB"; 12], 5)]
    {
        let mut cluster = Cluster::start(0, "0");
        for (host, capacity) in capacities.iter().enumerate() {
            cluster.add_lender_on(&format!("h{host}"), capacity);
        }
        let mut ledger = Ledger::start(&cluster, &[]);
        for size in ["allocate 48", "allocate 4"] {
            while ledger.ask(size) == "ok" {}
        }
        ledger.run(&["write"]);
        assert_eq!(cluster.status().no_standby_bytes, 0);
        cluster.kill(victim);
        ledger.run(&["check", "write", "check"]);
        cluster.wait_for_repair();
        ledger.process.wait_for_output(&format!("lost lender {}", cluster.address(victim)));
        ledger.process.wait_for_output("repaired: ");
        ledger.finish().success();
    }
}

#[test]
fn a_standard_error_that_takes_nothing_holds_up_no_job_and_no_lender() {
    let (cluster, folder) = (Cluster::start(3, "128MiB"), scratch());
    let path = folder.path().join("pipe");
    command("mkfifo").arg(&path).success();
    let mut pipe = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
    while pipe.write(b".").is_ok() {}
    let start_muted = |inner: Command| {
        let mut shell = cluster.command("sh");
        shell.args(["-c", r#"exec "$@" 2>"$0""#]).arg(&path).arg(inner.get_program()).args(inner.get_args()).start()
    };
    let mut ledger = Ledger::from(start_muted(Ledger::command(&cluster, &[])));
    ledger.run(&["allocate 96", "write"]);
    cluster.kill(0);
    cluster.wait_for_repair();
    let _lender = start_muted(cluster.farside(&["lend", "--capacity=128MiB", "--threads=1", "--listen=127.0.0.1:0"]));
    wait_until("room for the next repair", || cluster.status().no_standby_bytes == 0);
    cluster.kill(1);
    ledger.run(&["check", "write", "check"]);

    let mut log = Vec::new();
    wait_until("the news", || {
        let _ = pipe.read_to_end(&mut log);
        String::from_utf8_lossy(&log).contains(&format!("lost lender {}", cluster.address(1)))
    });
    ledger.finish().success();
}

#[test]
fn a_job_still_gets_the_memory_that_it_would_have_had_without_the_loss() {
    let cluster = Cluster::start(4, "96MiB");
    let mut ledger = Ledger::start(&cluster, &[]);
    ledger.run(&["allocate 64", "write"]);
    cluster.kill(0);
    ledger.run(&["write", "allocate 56", "write", "check"]);
    let no_standby_bytes = cluster.status().no_standby_bytes;
    assert!((1..u64::MAX).contains(&no_standby_bytes), "three such lenders cannot also keep room for a second loss");
}

#[test]
fn without_a_second_host_writes_wait_and_everyone_is_told_why() {
    for is_killed in [true, false] {
        let mut cluster = Cluster::start(0, "0");
        let [first, second, other] = ["a", "a", "b"].map(|host| cluster.add_lender_on(host, "128MiB"));
        let mut ledger = Ledger::filled(&cluster, &[]);
        assert!(cluster.farside(&["status", "--json"]).success().contains(r#""same_host_bytes":0,"#));
        if is_killed {
            cluster.kill(other)
        } else {
            cluster.pause(other)
        }
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| ledger.run(&["write"]));
            for command in ["status", "doctor"] {
                let said = cluster.farside(&[command]).finish().stdout;
                assert!(said.contains("every lender in service is on a,"), "{said}");
            }
            assert!((96 << 20..u64::MAX).contains(&cluster.status().under_replicated_bytes) && !writer.is_finished());
            if is_killed {
                cluster.add_lender_on("b", "128MiB");
            } else {
                cluster.resume(other);
            }
        });
        cluster.wait_for_repair();
        [first, second].into_iter().for_each(|lender| cluster.kill(lender));
        ledger.run(&["check"]);
    }
}

#[test]
fn by_default_an_allocation_waits_for_a_second_host_too() {
    let mut cluster = Cluster::start(0, "0");
    let [lone, ..] = ["a", "b", "b"].map(|host| cluster.add_lender_on(host, "160MiB"));
    let mut ledger = Ledger::filled(&cluster, &[]);
    cluster.kill(lone);
    ledger.begin("allocate 32");
    ledger.process.wait_for_output("MiB waits for a second host");
    cluster.add_lender_on("c", "160MiB");
    assert_eq!(ledger.answer(), "ok");
    ledger.run(&["write", "check"]);
}

#[test]
fn a_job_with_a_forked_child_outlasts_the_orderly_restart_of_one_of_two_hosts() {
    const JOB: &str = "import os, time
kept = bytearray(b'x') * (96 << 20)
child = os.fork() or time.sleep(3600)
print('ready', flush=True); input()
kept[::4096] = b'y' * (96 << 8)
os.kill(child, 9); os.wait()";
    let mut cluster = Cluster::with_options(2, &["--capacity=320MiB", "--stop-timeout=15s"], false);
    let options = ["--local-memory=64MiB", "--unreachable-timeout=10min"];
    let mut job = cluster.run(&options, "/usr/bin/python3").args(["-c", JOB]).start();
    job.wait_for_output("ready");
    cluster.process(0).signal(Signal::TERM);
    wait_until("its drain", || cluster.status().lenders[0].draining);
    job.send_line("");
    wait_until("it to leave", || !cluster.process(0).is_running());
    cluster.restart(0);
    job.finish().success();
}

/// All that the job has is local, and the lenders had only the copy that its first sync made.
#[test]
fn a_sync_that_begins_with_both_copies_of_local_memory_lost_succeeds_once_there_are_new_lenders() {
    let mut cluster = Cluster::start(2, "64MiB");
    let mut ledger = Ledger::start(&cluster, &["--unreachable-timeout=60s"]);
    ledger.run(&["write"]);
    assert!(cluster.status().used_bytes() > 0);
    (0..2).for_each(|lender| cluster.kill(lender));
    ledger.begin("write");
    wait_until("both losses", || ledger.process.stderr().matches("lost lender").count() >= 2);
    (0..2).for_each(|lender| cluster.restart(lender));
    assert_eq!(ledger.answer(), "ok");
    assert!(cluster.status().lenders.iter().all(|lender| lender.written_bytes > 0));
}

#[test]
fn one_host_is_given_nothing_however_long_the_other_is_away() {
    let mut cluster = Cluster::start(0, "0");
    let [first, second, third] = ["a"; 3].map(|host| cluster.add_lender_on(host, "256MiB"));
    Ledger::command(&cluster, &[])
        .finish()
        .failure(farside_launch::EXIT_TRY_AGAIN, &["two copies need two hosts", "--host"]);
    let other = cluster.add_lender_on("b", "128MiB");
    let mut ledger = Ledger::start(&cluster, &[]);
    ledger.run(&["check"]);
    cluster.kill(other);
    assert_ne!(ledger.ask("allocate 64"), "ok");
    ledger.process.wait_for_output("two copies need two hosts");
    cluster.add_lender_on("b", "128MiB");
    wait_until("an allocation", || ledger.ask("allocate 64") == "ok");
    ledger.run(&["write"]);
    [first, second, third].into_iter().for_each(|lender| cluster.kill(lender));
    ledger.run(&["check"]);
}

#[test]
fn a_job_gets_back_what_it_has_freed_although_another_wants_room_for_a_second_repair() {
    for is_steady_first in [true, false] {
        let cluster = Cluster::start(4, "128MiB");
        let [mut steady, mut phased] = [(); 2].map(|()| Ledger::start(&cluster, &[]));
        if !is_steady_first {
            phased.run(&["allocate 104", "write"]);
        }
        steady.run(&["allocate 64", "write"]);
        if is_steady_first {
            phased.run(&["allocate 104", "write"]);
        }
        cluster.kill(0);
        cluster.wait_for_repair();
        phased.run(&["free"]);
        wait_until("room for a second repair", || cluster.status().no_standby_bytes == 0);
        phased.run(&["allocate 104", "write", "check"]);
        steady.run(&["write", "check"]);
    }
}

#[test]
fn status_tells_of_data_that_has_no_copy_left() {
    let cluster = Cluster::without_caretakers(3, "64MiB", false);
    let mut ledger = Ledger::start(&cluster, &[]);
    ledger.run(&["allocate 48", "write"]);
    ledger.process.signal(Signal::STOP);
    let before = cluster.status();
    (0..2).for_each(|lender| cluster.kill(lender));
    assert_eq!(cluster.status().under_replicated_bytes, before.used_bytes() / 2);
}

#[test]
fn a_drain_that_would_leave_no_room_for_repair_is_refused() {
    let cluster = Cluster::start(4, "96MiB");
    let mut ledger = Ledger::start(&cluster, &[]);
    ledger.run(&["allocate 112"]);
    let drain = cluster.farside(&["drain", "--patience", "5s", &cluster.address(0).to_string()]).finish();
    drain.failure(1, &["for repairs without it"]);
    assert!(!cluster.status().lenders[0].draining);
}

/// The job is stopped while the lender comes back, so that it cannot free what it has abandoned there.
#[test]
fn a_drain_just_after_a_partition_does_not_count_abandoned_copies() {
    for is_freed in [false, true] {
        let cluster = Cluster::without_caretakers(4, "96MiB", true);
        let mut ledger = Ledger::start(&cluster, &[]);
        ledger.run(&["allocate 88", "write"]);
        let status = cluster.status();
        let lender = (0..4).max_by_key(|&lender| status.lenders[lender].used_bytes).unwrap();
        cluster.partition(lender);
        ledger.run(if is_freed { &["write", "free", "allocate 88", "write"] } else { &["write"] });
        cluster.wait_for_repair();
        ledger.process.signal(Signal::STOP);
        cluster.heal(lender);
        wait_until("the lender to be back", || cluster.status().lenders[lender].used_bytes > 0);

        let drain = cluster.farside(&["drain", &cluster.address(lender).to_string()]).start();
        drain.wait_for_output(if is_freed { "waiting for the cluster" } else { "to move" });
        ledger.process.signal(Signal::CONT);
        drain.finish().success();
        ledger.run(&["check"]);
    }
}
