//! Nothing is decided on lists that etcd has lost, cannot take, or has wrong.

use std::io::{ErrorKind, Read};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use farside_cluster::directory::{JobRecord, LenderRecord};
use farside_e2e::{Cluster, Ledger, Proxy, Run, Running, Signal, command, listening, signal, wait_for, wait_until};

fn curl(arguments: &[&str]) -> String {
    command("curl").args(["--silent", "--noproxy", "*", "--write-out", " %{http_code}"]).args(arguments).success()
}

fn set_full(cluster: &Cluster, is_full: bool) {
    let action = if is_full { "ACTIVATE" } else { "DEACTIVATE" };
    let body = format!(r#"{{"action": "{action}", "alarm": "NOSPACE", "memberID": 1}}"#);
    assert!(
        curl(&[&format!("http://{}/v3/maintenance/alarm", cluster.etcd.address()), "--data", &body]).ends_with("200")
    );
}

fn is_ready(cluster: &Cluster, lender: usize) -> bool {
    let metrics = listening(cluster.process(lender).pid()).find(|&port| port != cluster.address(lender)).unwrap();
    curl(&[&format!("http://{metrics}/ready")]).ends_with("200")
}

const PROBED: &[&str] = &["--capacity=8MiB", "--metrics=127.0.0.1:0"];
const ALICES: &[&str] = &["--local-memory=48MiB", "--owner=alice", "--reserve=60MiB"];

fn submit(cluster: &Cluster, options: &[&str]) -> Running {
    cluster.run(&[ALICES, options].concat(), "sh").args(["-c", "echo started; read line"]).start()
}

/// Waits for the job to say `words`, and insists that it has not started.
#[track_caller]
fn waits_because(job: &Running, words: &str) {
    wait_until(words, || job.stderr().contains(words) || !job.stdout().is_empty());
    assert_eq!(job.stdout(), "");
}

fn cluster_with_a_quota() -> Cluster {
    let cluster = Cluster::start(3, "192MiB");
    cluster.farside(&["quota", "alice", "80MiB"]).success();
    cluster
}

#[test]
fn a_lender_with_a_new_secret_is_not_ready_while_one_with_the_old_lives() {
    let mut cluster = Cluster::start(1, "8MiB");
    std::fs::write(cluster.secret_file(), "a new secret").unwrap();
    cluster.add_lender();
    let new = cluster.add_lender_with(PROBED);
    wait_until("a verdict", || is_ready(&cluster, new) || cluster.process(new).stderr().contains("another secret"));
    std::thread::sleep(Duration::from_secs(6));
    assert!(!is_ready(&cluster, new));
    cluster.kill(0);
    wait_until("it to be ready", || is_ready(&cluster, new));
}

#[test]
fn the_first_lender_in_an_emptied_etcd_waits_for_the_others() {
    let mut cluster = Cluster::start(2, "128MiB");
    let _job = Ledger::filled(&cluster, &[]);
    cluster.kill(0);
    cluster.pause(1);
    cluster.wipe_etcd();
    let new = cluster.add_lender_with(PROBED);
    std::thread::sleep(Duration::from_millis(200));
    // Its time must not run out on a busy machine.
    cluster.pause(new);
    cluster.resume(1);
    let is_listed = |address| cluster.directory().members().unwrap().iter().any(|it| it.address == address);
    wait_until("the other to register", || is_listed(cluster.address(1)));
    cluster.resume(new);
    std::thread::sleep(Duration::from_secs(7));
    assert!(!is_ready(&cluster, new));
    cluster.add_lender();
    wait_until("it to be ready", || is_ready(&cluster, new));
}

#[test]
fn a_restarted_lender_in_an_emptied_etcd_is_not_ready_while_a_paused_one_has_a_running_jobs_last_copies() {
    let mut cluster = Cluster::with_options(2, &["--capacity=160MiB", "--metrics=127.0.0.1:0"], false);
    let _job = Ledger::filled(&cluster, &[]);
    cluster.pause(1);
    cluster.kill(0);
    cluster.wipe_etcd();
    cluster.restart(0);
    std::thread::sleep(Duration::from_secs(30));
    assert!(!is_ready(&cluster, 0));
}

#[test]
fn a_lone_lender_in_an_emptied_etcd_is_not_ready_however_long_the_others_stay_away() {
    let mut cluster = Cluster::start(2, "128MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let _job = Ledger::filled(&cluster, &[&through_proxy]);
    proxy.set_cut(true);
    cluster.pause(1);
    cluster.kill(0);
    cluster.wipe_etcd();
    let new = cluster.add_lender_with(PROBED);
    std::thread::sleep(Duration::from_secs(30));
    assert!(!is_ready(&cluster, new));
    proxy.set_cut(false);
    cluster.resume(1);
    cluster.add_lender();
    wait_until("it to be ready", || is_ready(&cluster, new));
}

#[test]
fn a_wrong_secret_forgets_only_a_dead_lender() {
    let cluster = Cluster::start(1, "8MiB");
    let wrong = cluster.secret_file().with_extension("wrong");
    std::fs::write(&wrong, "last year's").unwrap();
    let mut forget = cluster.farside(&["drain", "--forget", &cluster.address(0).to_string()]);
    forget.env("FARSIDE_SECRET_FILE", wrong).finish().failure(1, &["is alive", "FARSIDE_SECRET_FILE"]);
    cluster.kill(0);
    wait_until("its lease to lapse", || cluster.directory().members().unwrap().is_empty());
    forget.success();
    assert!(cluster.status().lenders.is_empty());
}

#[test]
fn an_address_stays_with_the_lender_that_answers_there() {
    let cluster = Cluster::start(1, "8MiB");
    let advertise = format!("--advertise={}", cluster.address(0));
    let usurp =
        || cluster.farside(&["lend", "--capacity=8MiB", "--threads=1", "--listen=127.0.0.1:0", &advertise]).start();
    let is_listed = || cluster.directory().roster().unwrap().iter().any(|it| it.pid == cluster.process(0).pid());
    let usurper = usurp();
    wait_until("a verdict", || usurper.stderr().contains("another lender answers") || !is_listed());
    assert!(is_listed());
    drop(usurper);

    cluster.pause(0);
    let _usurper = usurp();
    wait_until("the entry to be replaced", || !is_listed());
    cluster.resume(0);
    wait_until("the entry to return", is_listed);
}

#[test]
fn deleted_entries_of_lenders_and_of_a_waiting_job_return() {
    let cluster = cluster_with_a_quota();
    let first = submit(&cluster, &[]);
    first.wait_for_output("started");
    let second = submit(&cluster, &[]);
    waits_because(&second, "quota");
    let waiting = cluster.directory().jobs().unwrap().leased[1].id;
    for prefix in ["/farside/1/lenders/", &format!("/farside/1/jobs/running/{waiting}")] {
        command("etcdctl").args(["--endpoints", cluster.etcd.address(), "del", "--prefix", prefix]).success();
    }
    drop(first);
    second.wait_for_output("started");
}

#[test]
fn a_job_stays_in_the_queue_while_etcd_is_full() {
    let cluster = cluster_with_a_quota();
    let first = submit(&cluster, &[]);
    first.wait_for_output("started");
    let [second, third] = [(); 2].map(|()| {
        let job = submit(&cluster, &[]);
        waits_because(&job, "quota");
        job
    });
    set_full(&cluster, true);
    submit(&cluster, &[]).finish().failure(75, &["space exceeded"]);
    drop(first);
    waits_because(&second, "etcd is full");
    set_full(&cluster, false);
    second.wait_for_output("started");
    waits_because(&third, "quota");
}

fn restart_etcd_after(cluster: &mut Cluster, script: &str) {
    cluster.etcd.kill();
    command("sh").args(["-c", script]).current_dir(cluster.secret_file().parent().unwrap()).success();
    cluster.etcd.restart().unwrap();
}

const RESTORE: &str = "rm -r etcd && cp -r backup etcd";

/// A cluster with a quota and a backup, whose lenders reach etcd through a proxy; and the option that sends a job through that.
fn cluster_with_a_backup() -> (Cluster, Proxy, String) {
    let mut cluster = Cluster::start(0, "192MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    for _ in 0..3 {
        cluster.add_lender_with(&["--capacity=192MiB", &through_proxy]);
    }
    cluster.farside(&["quota", "alice", "80MiB"]).success();
    // This etcd does not sync its log.
    std::thread::sleep(Duration::from_secs(1));
    restart_etcd_after(&mut cluster, "cp -r etcd backup");
    (cluster, proxy, through_proxy)
}

#[test]
fn a_restored_etcd_does_not_bring_back_lenders_that_have_left_in_good_order() {
    let (mut cluster, _proxy, _) = cluster_with_a_backup();
    let old = cluster.directory().roster().unwrap();
    let is_gone =
        |record: &&LenderRecord| [0, 1].map(|lender| cluster.address(lender)).contains(&record.member.address);
    let gone = Vec::from_iter(old.iter().filter(is_gone).map(|record| record.member.id));
    let witness = cluster.add_lender_with(&["--capacity=192MiB"]);
    (0..2).for_each(|lender| assert_eq!(cluster.stop(lender), 0));
    cluster.restart(0);
    std::thread::sleep(Duration::from_secs(3));
    restart_etcd_after(&mut cluster, RESTORE);
    let directory = cluster.directory();
    wait_until("the lists to lack them", || {
        directory.lender_lists().is_ok_and(|lists| {
            let mut listed = lists.holders.keys().chain(lists.roster.iter().map(|member| &member.id));
            lists.roster.iter().any(|member| member.address == cluster.address(witness))
                && !listed.any(|id| gone.contains(id))
        })
    });
    // It may only be restarting, so a job that needs it is worth a retry.
    assert!(directory.departed().unwrap().iter().any(|record| record.member.address == cluster.address(1)));
}

#[test]
fn a_cancellation_waits_for_a_job_that_a_restored_etcd_has_yet_to_hear_of() {
    let (mut cluster, proxy, through_proxy) = cluster_with_a_backup();
    let job = Ledger::filled(&cluster, &["--name=nightly", &through_proxy]);
    proxy.set_cut(true);
    restart_etcd_after(&mut cluster, RESTORE);
    let cancel = cluster.farside(&["cancel", "nightly"]).start();
    std::thread::sleep(Duration::from_secs(1));
    proxy.set_cut(false);
    cancel.finish().success();
    wait_until("the job's end", || !job.process.is_running());
}

/// Runs a command just after the restore of a backup that has an earlier job of the same name. Returns the present job.
fn command_beside_a_backups_namesake(arguments: &[&str], restarts_lenders: bool) -> (Cluster, Proxy, Ledger) {
    let (mut cluster, proxy, through_proxy) = cluster_with_a_backup();
    let last_nights = Ledger::filled(&cluster, &["--name=nightly"]);
    // A backup that has the mark of the last outage would make any command wait.
    let directory = cluster.directory();
    wait_until("the lenders to be back", || directory.members().is_ok_and(|members| members.len() == 3));
    std::thread::sleep(farside_cluster::directory::SETTLING_TIME);
    wait_until("the mark to go", || directory.is_settling().is_ok_and(|is_settling| !is_settling));
    // This etcd does not sync its log.
    std::thread::sleep(Duration::from_secs(1));
    restart_etcd_after(&mut cluster, "rm -r backup && cp -r etcd backup");
    cluster.farside(&["cancel", "nightly"]).success();
    wait_until("the first job's end", || !last_nights.process.is_running());
    for lender in (0..3).filter(|_| restarts_lenders) {
        assert_eq!(cluster.stop(lender), 0);
        cluster.restart_with(lender, &["--capacity=192MiB", &through_proxy]);
    }
    let job = Ledger::filled(&cluster, &["--name=nightly", &through_proxy]);
    proxy.set_cut(true);
    restart_etcd_after(&mut cluster, RESTORE);
    let command = cluster.farside(arguments).start();
    std::thread::sleep(Duration::from_secs(1));
    proxy.set_cut(false);
    command.finish().success();
    (cluster, proxy, job)
}

#[test]
fn a_cancellation_passes_over_a_namesake_that_only_the_backup_has() {
    let (_cluster, _proxy, job) = command_beside_a_backups_namesake(&["cancel", "nightly"], false);
    wait_until("the job's end", || !job.process.is_running());
}

#[test]
fn a_cancellation_passes_over_a_backups_namesake_although_the_lenders_were_restarted_since() {
    let (_cluster, _proxy, job) = command_beside_a_backups_namesake(&["cancel", "nightly"], true);
    wait_until("the job's end", || !job.process.is_running());
}

#[test]
fn a_new_budget_passes_over_a_namesake_that_only_the_backup_has() {
    let (_cluster, _proxy, mut job) = command_beside_a_backups_namesake(&["budget", "nightly", "100MiB"], false);
    job.run(&["check"]);
}

#[test]
fn a_backup_from_before_a_rolling_restart_enlarges_no_reservation() {
    let (mut cluster, proxy, through_proxy) = cluster_with_a_backup();
    cluster.add_lender();
    let directory = cluster.directory();
    wait_until("the lenders to be back", || directory.members().is_ok_and(|members| members.len() == 4));
    // This etcd does not sync its log.
    std::thread::sleep(Duration::from_secs(1));
    restart_etcd_after(&mut cluster, "rm -r backup && cp -r etcd backup");
    let old = Vec::from_iter(directory.roster().unwrap().into_iter().map(|record| record.member.id));
    for lender in 0..3 {
        cluster.restart(lender);
    }
    cluster.restart_with(3, &["--capacity=192MiB", &through_proxy]);
    let new_members = || directory.members().map_or(0, |all| all.iter().filter(|it| !old.contains(&it.id)).count());
    wait_until("the successors", || new_members() == 4);
    let mut job = Ledger::start(&cluster, &["--reserve=100MiB"]);
    job.run(&["check"]);
    let largest_hold = |cluster: &Cluster| cluster.status().lenders.iter().map(|lender| lender.held_bytes).max();
    let before = largest_hold(&cluster);

    // One successor is slow to register again.
    proxy.set_cut(true);
    restart_etcd_after(&mut cluster, RESTORE);
    wait_until("the others to register", || new_members() == 3);
    std::thread::sleep(Duration::from_secs(2));
    let after = largest_hold(&cluster);
    // Once the backup's lease has lapsed, that lender does count as lost.
    let is_still_listed = directory.members().unwrap().len() == 4;
    assert!(after == before || !is_still_listed, "{before:?} became {after:?}");
}

#[test]
fn a_quota_counts_a_job_that_a_restored_etcd_has_yet_to_hear_of() {
    let (mut cluster, proxy, through_proxy) = cluster_with_a_backup();
    let first = submit(&cluster, &[&through_proxy]);
    first.wait_for_output("started");
    proxy.set_cut(true);
    restart_etcd_after(&mut cluster, RESTORE);
    cluster.farside(&["quota", "alice", "80MiB"]).success();
    let second = submit(&cluster, &[]);
    waits_because(&second, "waiting");
    proxy.set_cut(false);
    waits_because(&second, "quota");
    drop(first);
    second.wait_for_output("started");
}

#[test]
fn a_quota_waits_as_long_as_it_takes_for_an_unlisted_job_that_could_fill_it() {
    let mut cluster = cluster_with_a_quota();
    let secret = farside_wire::Secret::from_bytes(&std::fs::read(cluster.secret_file()).unwrap());
    cluster.add_lender();
    let hold = |bytes| {
        for member in cluster.directory().roster().unwrap().iter().map(|it| &it.member) {
            let unlisted = farside_wire::JobId(1);
            assert!(farside_lender::hold(member, &secret, unlisted, bytes, farside_e2e::PATIENCE).unwrap());
        }
    };
    hold(32 << 20);
    let job = submit(&cluster, &[]);
    waits_because(&job, "waiting");
    std::thread::sleep(Duration::from_secs(17));
    assert_eq!(job.stdout(), "");
    hold(0);
    job.wait_for_output("started");
}

#[test]
fn a_rerun_and_a_job_in_its_last_try_do_not_both_get_the_quota() {
    let mut cluster = cluster_with_a_quota();
    cluster.add_lender();
    let start = |options: &[&str]| {
        let options = [&["--local-memory=48MiB", "--owner=alice"], options].concat();
        cluster.run(&options, "sh").args(["-c", "echo started; read line"]).start()
    };
    let old = start(&["--reserve=16MiB", "--name=nightly"]);
    old.wait_for_output("started");
    // Each try now takes seconds.
    cluster.pause(3);
    let other = submit(&cluster, &[]);
    wait_until("it to register", || cluster.directory().jobs().unwrap().leased.len() == 2);
    let jobs = [other, start(&["--reserve=32MiB", "--replaces=nightly"])];
    let are_started = || jobs.iter().all(|job| !job.stdout().is_empty());
    wait_until("a verdict", || are_started() || jobs.iter().any(|job| job.stderr().contains("quota")));
    assert!(!are_started());
}

#[test]
fn a_restored_etcd_does_not_bring_back_the_reservation_of_a_job_that_has_ended() {
    let mut cluster = Cluster::start(3, "128MiB");
    let old = submit(&cluster, &[]);
    old.wait_for_output("started");
    // This etcd does not sync its log.
    std::thread::sleep(Duration::from_secs(1));
    restart_etcd_after(&mut cluster, "cp -r etcd backup");
    drop(old);
    wait_until("the agent to end", || cluster.agents().is_empty());
    wait_until("the holds to end", || (0..3).all(|it| cluster.process(it).stderr().contains("took a job's memory")));
    restart_etcd_after(&mut cluster, RESTORE);
    submit(&cluster, &["--reserve-timeout=2min"]).wait_for_output("started");
}

/// Otherwise each whose machine is silent would add its seconds to every try.
#[test]
fn the_agents_of_such_jobs_are_called_together() {
    let cluster = Cluster::start(3, "128MiB");
    let (model, directory) = (submit(&cluster, &[]), cluster.directory());
    model.wait_for_output("started");
    let record = directory.jobs().unwrap().leased.remove(0);
    drop(model);
    let ports = [(); 3].map(|()| TcpListener::bind((cluster.address(0).ip(), 0)).unwrap());
    let _entries = Vec::from_iter(ports.iter().zip(1..).map(|(port, id)| {
        let (id, agent_address) = (farside_wire::JobId(id), port.local_addr().ok());
        directory.register_job(&JobRecord { id, agent_address, ..record.clone() }).unwrap()
    }));
    let _job = cluster.run(ALICES, "true").start();
    // Nobody answers, so a caller that takes them in turn hangs up on each before it calls the next.
    let calls = ports.map(|port| port.accept().unwrap().0);
    for mut call in calls {
        call.set_nonblocking(true).unwrap();
        assert_eq!(call.read_to_end(&mut Vec::new()).map_err(|error| error.kind()), Err(ErrorKind::WouldBlock));
    }
}

#[test]
fn a_rerun_that_is_retried_as_etcd_is_restored_ends_the_old_job() {
    let (mut cluster, _proxy, _) = cluster_with_a_backup();
    let start = |cluster: &Cluster| {
        wait_for("a try that is admitted", || {
            let mut shell = cluster.run(&["--local-memory=48MiB", "--name=nightly", "--replaces=nightly"], "sh");
            let mut job = shell.args(["-c", "echo started; read line"]).start();
            wait_until("a verdict", || !job.stdout().is_empty() || !job.is_running());
            assert!(!job.stdout().is_empty() || job.wait() == 75, "{}", job.stderr());
            (!job.stdout().is_empty()).then_some(job)
        })
    };
    let mut old = start(&cluster);
    for _ in 0..4 {
        restart_etcd_after(&mut cluster, RESTORE);
        let new = start(&cluster);
        wait_until("the old job's end", || !old.is_running());
        assert!(new.is_running());
        old = new;
    }
}

#[test]
fn a_rerun_waits_for_a_job_that_a_restored_etcd_has_yet_to_hear_of() {
    let (mut cluster, proxy, through_proxy) = cluster_with_a_backup();
    let old = Ledger::filled(&cluster, &["--name=nightly", &through_proxy]);
    let id = cluster.directory().jobs().unwrap().leased[0].id;
    proxy.set_cut(true);
    restart_etcd_after(&mut cluster, RESTORE);
    let rerun = cluster.run(&["--local-memory=48MiB", "--replaces=nightly"], "true").start();
    std::thread::sleep(Duration::from_secs(2));
    assert!(rerun.is_running() || cluster.directory().has_exited(id).unwrap());
    proxy.set_cut(false);
    rerun.finish().success();
    wait_until("the old job's end", || !old.process.is_running());
}

/// The lenders that reach etcd know nothing of that job.
#[test]
fn a_rerun_waits_as_long_as_it_takes_for_an_unlisted_job_that_is_running() {
    let (mut cluster, proxy, through_proxy) = cluster_with_a_backup();
    let old = Ledger::filled(&cluster, &["--name=nightly", &through_proxy]);
    let id = cluster.directory().jobs().unwrap().leased[0].id;
    proxy.set_cut(true);
    restart_etcd_after(&mut cluster, RESTORE);
    wait_until("the leases to lapse", || cluster.directory().members().is_ok_and(|it| it.is_empty()));
    (0..2).for_each(|_| _ = cluster.add_lender());
    let options = ["--local-memory=48MiB", "--replaces=nightly", "--reserve=8MiB", "--reserve-timeout=17s"];
    let rerun = cluster.run(&options[..2], "true").start();
    cluster.run(&options, "true").finish().failure(75, &[]);
    assert!(rerun.is_running(), "{}", rerun.stderr());
    rerun.wait_for_output("waiting for etcd to list a job");
    proxy.set_cut(false);
    rerun.finish().success();
    assert!(cluster.directory().has_exited(id).unwrap());
    wait_until("the old job's end", || !old.process.is_running());
}

#[test]
fn a_reserve_timeout_passes_while_etcd_is_dead_paused_or_full() {
    let faults: [fn(&mut Cluster); 3] =
        [|it| it.etcd.kill(), |it| signal(it.etcd.pid(), Signal::STOP), |it| set_full(it, true)];
    let check = |fault: fn(&mut Cluster)| {
        let mut cluster = cluster_with_a_quota();
        let first = submit(&cluster, &[]);
        first.wait_for_output("started");
        // The reader of a pipe would also wait for an agent that kept it open.
        let script = r#"set -o pipefail; farside run --reserve-timeout=8s "$@" true 2>&1 | cat >&2"#;
        let second = cluster.command("bash").args(["-c", script, "bash"]).args(ALICES).start();
        waits_because(&second, "quota");
        fault(&mut cluster);
        second.finish().failure(75, &["--reserve-timeout has passed"]);
    };
    std::thread::scope(|scope| faults.into_iter().for_each(|fault| _ = scope.spawn(move || check(fault))));
}

#[test]
fn a_reserve_timeout_passes_while_the_lenders_or_the_jobs_agent_are_paused() {
    let cluster = cluster_with_a_quota();
    let first = submit(&cluster, &[]);
    first.wait_for_output("started");
    let others = cluster.agents();
    let second = submit(&cluster, &["--reserve-timeout=15s"]);
    waits_because(&second, "quota");
    signal(cluster.agents().into_iter().find(|it| !others.contains(it)).unwrap(), Signal::STOP);
    (0..3).for_each(|lender| cluster.pause(lender));
    let third = submit(&cluster, &["--reserve-timeout=0"]).finish();
    // It has not waited for its calls to fail.
    assert!(third.status == 75 && !third.stderr.contains("lenders answers"), "{third:?}");
    second.finish().failure(75, &["--reserve-timeout has passed"]);
    wait_until("both to leave the queue", || cluster.directory().jobs().unwrap().leased.len() == 1);
}

/// Waiting for each of its calls to fail would take longer than the bound.
#[test]
fn a_reserve_timeout_of_one_second_ends_a_job_within_eight_although_all_lenders_are_paused() {
    let cluster = Cluster::start(3, "64MiB");
    for lender in 0..3 {
        cluster.pause(lender);
    }
    let began = std::time::Instant::now();
    let job = cluster.run(&["--local-memory=64MiB", "--reserve=8MiB", "--reserve-timeout=1s"], "true").finish();
    assert!(job.status == 75 && began.elapsed() <= Duration::from_secs(8), "{:?}: {job:?}", began.elapsed());
}

#[test]
fn a_lenders_stop_timeout_ends_its_last_calls_to_a_paused_etcd() {
    let mut cluster = Cluster::with_options(1, &["--capacity=8MiB", "--stop-timeout=0"], false);
    signal(cluster.etcd.pid(), Signal::STOP);
    // Its other threads serve on until the one that takes the signal has a core.
    wait_until("its silence", || cluster.directory().members().is_err());
    assert_eq!(cluster.stop(0), 0);
    let log = cluster.process(0).stderr();
    assert!(log.contains("until the time was up"), "{log}");
}

#[test]
fn a_member_that_keeps_losing_its_connection_does_not_stop_the_upkeep_of_reservations() {
    let mut cluster = Cluster::start(3, "192MiB");
    let (proxy, through_proxy) = cluster.etcd_proxy();
    let mut job = Ledger::start(&cluster, &["--reserve=100MiB"]);
    job.run(&["check"]);
    let bystander =
        cluster.run(&["--local-memory=48MiB", &through_proxy], "sh").args(["-c", "echo started; read line"]).start();
    wait_until("the bystander", || !bystander.stdout().is_empty());
    let (directory, mut hung_up_at) = (cluster.directory(), Instant::now());
    let mut flap = || {
        if hung_up_at.elapsed() >= Duration::from_secs(1) {
            proxy.hang_up();
            hung_up_at = Instant::now();
        }
    };
    wait_until("the mark", || {
        flap();
        directory.is_settling().unwrap()
    });

    let old = cluster.process(0).pid();
    cluster.restart(0);
    wait_until("the successor to hold a share", || {
        flap();
        cluster.status().lenders.iter().any(|it| it.address == cluster.address(0) && it.pid != old && it.held_bytes > 0)
    });
}
