//! A lender gives memory back to its machine, while a job writes and checks its heap and other lenders die.

use farside_e2e::{Cluster, Ledger, Run, Signal, scratch, wait_until};

/// Waits until the kernel says that a lender has no more than its own code and buffers beside so many lent MiB.
fn wait_for_size(cluster: &Cluster, lender: usize, lent_mib: u64) {
    wait_until("memory to go back", || resident_mib(cluster, lender) < lent_mib + 48);
}

fn resident_mib(cluster: &Cluster, lender: usize) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.process(lender).pid())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

/// A job that keeps rewriting and checking its heap, of which the first lender holds a part.
fn busy_job(cluster: &Cluster) -> Ledger {
    let mut ledger = Ledger::filled(cluster, &[]);
    while cluster.status().lenders[0].used_bytes < 16 << 20 {
        ledger.run(&["allocate 32"]);
    }
    ledger.begin("churn");
    ledger
}

fn finish(mut ledger: Ledger) {
    ledger.run(&["check", "write", "check"]);
    ledger.finish().success();
}

#[test]
fn a_lowered_capacity_is_reached_although_another_lender_dies_and_can_be_raised_again() {
    let cluster = Cluster::start(5, "192MiB");
    let (ledger, address) = (busy_job(&cluster), cluster.address(0).to_string());
    let resize = cluster.farside(&["resize", &address, "8MiB"]).start();
    wait_until("the order to arrive", || cluster.status().lenders[0].capacity_bytes < 192 << 20);
    cluster.kill(1);
    resize.finish().success();
    wait_for_size(&cluster, 0, 8);
    wait_until("it to take data again", || !cluster.status().lenders[0].draining);
    cluster.wait_for_repair();

    cluster.farside(&["resize", &address, "1GiB"]).finish().failure(1, &["started with 192.0 MiB"]);
    cluster.farside(&["resize", &address, "192MiB"]).success();
    assert!(resident_mib(&cluster, 0) >= 192);
    finish(ledger);
}

#[test]
fn a_drained_lender_gives_all_back_and_is_still_a_repairs_last_resort() {
    let cluster = Cluster::start(3, "192MiB");
    let ledger = busy_job(&cluster);
    cluster.farside(&["drain", &cluster.address(0).to_string()]).success();
    wait_for_size(&cluster, 0, 0);
    cluster.kill(1);
    cluster.wait_for_repair();
    finish(ledger);
}

#[test]
fn a_lender_whose_machine_runs_short_keeps_its_data_and_says_so_until_there_is_room() {
    let folder = scratch();
    let meminfo = folder.path().join("meminfo");
    std::fs::write(&meminfo, "MemAvailable: 4000000 kB\n").unwrap();
    let mut cluster = Cluster::start(0, "192MiB");
    cluster.add_lender_with(&["--capacity=256MiB", "--keep-free=256MiB", "--meminfo", meminfo.to_str().unwrap()]);
    cluster.add_lender();
    let ledger = busy_job(&cluster);

    std::fs::write(&meminfo, "MemAvailable: 1000 kB\n").unwrap();
    cluster.process(0).wait_for_output("cannot give");
    wait_for_size(&cluster, 0, 128);
    let status = cluster.status();
    assert!(status.under_replicated_bytes == 0 && status.lenders[0].excess_bytes >= 96 << 20, "{status:#?}");

    cluster.add_lender();
    wait_for_size(&cluster, 0, 0);
    wait_until("the last copy to move", || cluster.status().lenders[0].used_bytes == 0);
    cluster.add_lender();
    cluster.add_lender();
    cluster.kill(0);
    cluster.kill(1);
    finish(ledger);
}

#[test]
fn on_sigterm_a_lender_hands_its_data_over_although_another_dies() {
    let cluster = Cluster::start(5, "192MiB");
    let ledger = busy_job(&cluster);
    cluster.process(0).signal(Signal::TERM);
    cluster.kill(1);
    wait_until("it to stop", || !cluster.process(0).is_running());
    assert!(!cluster.process(0).stderr().contains("before it is empty"));
    assert_eq!(cluster.status().lenders.len(), 4);
    cluster.wait_for_repair();
    finish(ledger);
}

#[test]
fn a_lender_whose_log_nobody_reads_lends_and_stops() {
    const WITH_FULL_PIPE: &str = "import fcntl, os, sys
reader, writer = os.pipe()
os.set_inheritable(reader, True)
os.write(writer, bytes(fcntl.fcntl(writer, 1032)))  # F_GETPIPE_SZ
os.dup2(writer, 2)
os.execvp('farside', ['farside', 'lend', '--capacity=32MiB', '--listen=127.0.0.1:0'])";
    let cluster = Cluster::start(0, "32MiB");
    let lender = cluster.command("python3").args(["-c", WITH_FULL_PIPE]).start();
    wait_until("it lends", || cluster.status().lenders.len() == 1);
    lender.signal(Signal::TERM);
    lender.finish().success();
}

#[test]
fn a_lender_that_cannot_drain_stops_at_its_deadline_or_at_a_second_signal() {
    let mut cluster = Cluster::start(0, "128MiB");
    let lenders = ["1s", "1h"].map(|time| cluster.add_lender_with(&["--capacity=128MiB", "--stop-timeout", time]));
    let _ledger = Ledger::filled(&cluster, &[]);
    let [hasty, patient] = lenders.map(|lender| cluster.process(lender));
    patient.signal(Signal::TERM);
    hasty.signal(Signal::TERM);
    hasty.wait_for_output("before it is empty");
    patient.wait_for_output("draining before it stops");
    assert!(patient.is_running());
    patient.signal(Signal::TERM);
    patient.wait_for_output("before it is empty");
}

#[test]
fn a_resize_and_a_drain_outlast_the_loss_of_etcds_data() {
    let mut cluster = Cluster::start(3, "64MiB");
    let [resized, drained] = [0, 1].map(|lender| cluster.address(lender).to_string());
    cluster.farside(&["resize", &resized, "16MiB"]).success();
    cluster.farside(&["drain", &drained]).success();
    wait_for_size(&cluster, 1, 0);
    cluster.wipe_etcd();
    wait_until(
        "the orders to be back",
        || matches!(&cluster.status().lenders[..], [resized, drained, _] if resized.capacity_bytes == 16 << 20 && drained.draining),
    );
    cluster.farside(&["drain", "--cancel", &drained]).success();
    wait_until("it to lend again", || resident_mib(&cluster, 1) >= 64);
}

#[test]
fn a_drain_that_stands_still_raises_the_alert() {
    let cluster = Cluster::without_caretakers(4, "192MiB", false);
    let ledger = busy_job(&cluster);
    ledger.process.signal(Signal::STOP);
    let _drain = cluster.farside(&["drain", &cluster.address(0).to_string()]).start();
    cluster.process(0).wait_for_output("cannot give");
    assert!(cluster.status().lenders[0].excess_bytes > 0);
    ledger.process.signal(Signal::CONT);
    wait_until("the alert to end", || cluster.status().lenders[0].excess_bytes == 0);
    finish(ledger);
}

#[test]
fn an_allocation_is_refused_while_one_of_two_lenders_has_more_than_it_is_to_lend() {
    let cluster = Cluster::start(2, "256MiB");
    let mut ledger = Ledger::filled(&cluster, &[]);
    let _resize = cluster.farside(&["resize", &cluster.address(1).to_string(), "64MiB"]).start();
    wait_until("it to shrink", || cluster.status().lenders[1].draining);
    ledger.begin("allocate 32");
    wait_until("an answer", || {
        assert!(!ledger.process.stderr().contains("waits for a second host"));
        ledger.process.stdout().contains("#3 ")
    });
    assert_eq!(ledger.answer(), "refused");
    finish(ledger);
}

#[test]
fn a_drain_whose_copies_move_slowly_raises_no_alert() {
    let mut cluster = Cluster::start(2, "256MiB");
    let ledger = Ledger::filled(&cluster, &[]);
    // A slab takes minutes to get there.
    let target = cluster.add_lender_with(&["--capacity=256MiB", "--bandwidth=256KiB/s"]);
    cluster.process(0).signal(Signal::TERM);
    wait_until("a move to begin", || cluster.status().lenders.iter().all(|lender| lender.used_bytes > 0));
    std::thread::sleep(std::time::Duration::from_secs(12));
    let log = cluster.process(0).stderr();
    assert!(cluster.process(0).is_running() && !log.contains("cannot give"), "{log}{}", ledger.process.stderr());
    assert!(cluster.process(target).is_running());
}

/// Pauses a lender for longer than one question waits, while a command watches it give up a stopped job's data.
fn assert_outwaits_a_pause(verb: &str, arguments: &[&str]) {
    let cluster = Cluster::without_caretakers(4, "192MiB", false);
    let ledger = busy_job(&cluster);
    ledger.process.signal(Signal::STOP);
    let watching = cluster.farside(&[verb, &cluster.address(0).to_string()]).args(arguments).start();
    wait_until("the order to arrive", || cluster.status().lenders[0].excess_bytes > 0);
    cluster.pause(0);
    std::thread::sleep(2 * farside_cluster::cluster::QUERY_TIMEOUT);
    cluster.resume(0);
    ledger.process.signal(Signal::CONT);
    watching.finish().success();
    finish(ledger);
}

#[test]
fn a_drain_outwaits_a_pause_of_its_lender() {
    assert_outwaits_a_pause("drain", &[]);
}

#[test]
fn a_resize_outwaits_a_pause_of_its_lender() {
    assert_outwaits_a_pause("resize", &["8MiB"]);
}

#[test]
fn a_drain_that_somebody_calls_off_fails() {
    let cluster = Cluster::without_caretakers(4, "192MiB", false);
    let (ledger, address) = (Ledger::filled(&cluster, &[]), cluster.address(0).to_string());
    ledger.process.signal(Signal::STOP);
    let drain = cluster.farside(&["drain", &address]).start();
    drain.wait_for_output("to move");
    cluster.farside(&["drain", "--cancel", &address]).success();
    drop(ledger);
    drain.finish().failure(1, &["no longer being drained"]);
}

#[test]
fn a_drain_is_not_called_off_in_the_name_of_the_lender_that_had_the_address_before() {
    let cluster = Cluster::start(1, "8MiB");
    let directory = cluster.directory();
    let mut former = directory.roster().unwrap().remove(0);
    former.member.id.0 ^= 1;
    let _old_entry = directory.register_lender(&former).unwrap();
    let cancel = cluster.farside(&["drain", "--cancel", &cluster.address(0).to_string()]).finish();
    cancel.failure(1, &["another lender answers"]);
}

/// The machine's file is a pipe, so that the test sees each look at it.
#[test]
fn a_growing_lender_keeps_looking_whether_the_memory_is_still_spare() {
    let folder = scratch();
    let [meminfo, next] = ["meminfo", "next"].map(|name| folder.path().join(name));
    let plenty = "MemAvailable: 4000000 kB\n";
    std::fs::write(&meminfo, plenty).unwrap();
    let cluster = Cluster::with_options(
        1,
        &["--capacity=256MiB", "--keep-free=64MiB", "--meminfo", meminfo.to_str().unwrap()],
        false,
    );
    cluster.farside(&["resize", &cluster.address(0).to_string(), "8MiB"]).success();
    let renew = || {
        rustix::fs::mkfifoat(rustix::fs::CWD, &next, rustix::fs::Mode::RWXU).unwrap();
        std::fs::rename(&next, &meminfo).unwrap();
    };
    renew();
    let _resize = cluster.farside(&["resize", &cluster.address(0).to_string(), "256MiB"]).start();
    loop {
        let mut look = std::fs::File::options().write(true).open(&meminfo).unwrap();
        if resident_mib(&cluster, 0) >= 64 {
            return assert!(resident_mib(&cluster, 0) < 96, "it grew to {} MiB unawares", resident_mib(&cluster, 0));
        }
        renew();
        std::io::Write::write_all(&mut look, plenty.as_bytes()).unwrap();
    }
}

/// A paused lender makes each check for room last three seconds.
#[test]
fn of_two_drains_that_start_together_only_one_gets_the_room() {
    let mut cluster = Cluster::start(1, "8MiB");
    cluster.farside(&["drain", &cluster.address(0).to_string()]).success();
    let [first, second, _] = [(); 3].map(|()| cluster.add_lender_with(&["--capacity=192MiB"]));
    let _ledger = Ledger::filled(&cluster, &[]);
    cluster.pause(0);
    let drains =
        [first, second].map(|lender| cluster.farside(&["drain", &cluster.address(lender).to_string()]).start());
    let marked = || cluster.directory().roster().unwrap().iter().filter(|it| it.member.draining).count();
    wait_until("a refusal", || {
        assert!(marked() < 3, "both were accepted");
        drains.iter().any(|drain| drain.stderr().contains("Add a lender first"))
    });
    assert_eq!(marked(), 2);
}

#[test]
fn an_empty_lender_is_not_drained_while_another_drain_counts_on_it() {
    let mut cluster = Cluster::without_caretakers(2, "192MiB", false);
    let ledger = Ledger::filled(&cluster, &[]);
    ledger.process.signal(Signal::STOP);
    let empty = cluster.add_lender();
    let first = cluster.farside(&["drain", &cluster.address(0).to_string()]).start();
    first.wait_for_output("to move");
    cluster.farside(&["drain", &cluster.address(empty).to_string()]).finish().failure(1, &["Add a lender first"]);
    ledger.process.signal(Signal::CONT);
    first.finish().success();
    finish(ledger);
}
