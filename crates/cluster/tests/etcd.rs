//! The directory against a real etcd.

use std::time::{Duration, Instant};

use farside_cluster::directory::{
    Cancellation, Cluster, Directory, EndedJob, Error, JobRecord, JobState, JobWatch, LenderRecord, LocalEtcd,
};
use farside_wire::{JobId, LenderId, Member, Secret};

fn secret() -> Secret {
    Secret::from_bytes(b"only for tests")
}

fn lender(id: u64, port: u16) -> LenderRecord {
    let address = ([127, 0, 0, 1], port).into();
    let member = Member::new(LenderId(id), address, "host", 1 << 30);
    LenderRecord { member, pid: 1, max_capacity_bytes: 1 << 30 }
}

fn job(id: u64) -> JobRecord {
    JobRecord {
        id: JobId(id),
        name: "job".into(),
        owner: "alice".into(),
        program: "job".into(),
        host: "host".into(),
        pid: 1,
        local_memory_bytes: 0,
        reserved_bytes: 0,
        submitted_at: 0,
        is_waiting: false,
        awaits_predecessor: false,
        unused_lenders: std::collections::BTreeSet::new(),
        place: None,
        stands_aside: false,
        far_bytes: None,
        activity: None,
        max_local_memory_bytes: None,
        budget_answers: Vec::new(),
        step: None,
        agent_address: None,
        witnesses: Vec::new(),
        process_space: None,
        has_unseen_processes: false,
        generation: 0,
        replaces: None,
        account: None,
    }
}

fn wait_for_state(watch: &mut JobWatch, job: JobId, state: JobState) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while watch.states([job])[&job] != state {
        assert!(Instant::now() < deadline, "{job} never became {state:?}");
        watch.wait(Duration::from_millis(100));
    }
}

#[test]
fn a_job_that_starts_as_etcd_returns_waits_for_the_lenders_to_register_again() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    drop(directory.register_lender(&lender(1, 7400)).unwrap());
    while !directory.members().unwrap().is_empty() {
        std::thread::sleep(Duration::from_millis(100));
    }
    std::thread::scope(|scope| {
        let members = scope.spawn(|| farside_cluster::admission::settled_members(&directory).unwrap());
        std::thread::sleep(Duration::from_millis(300));
        let _back = directory.register_lender(&lender(1, 7400)).unwrap();
        assert_eq!(members.join().unwrap(), [lender(1, 7400).member]);
    });
}

#[test]
fn a_job_is_of_an_earlier_boot_only_under_this_machines_name_and_address() {
    use farside_cluster::host;
    use farside_cluster::liveness_probe::is_of_an_earlier_boot;

    let (agent_address, process_space) = ("127.0.0.1:1".parse().ok(), Some("boot-earlier pid:[1]".to_owned()));
    let old = JobRecord { host: host::name(), agent_address, process_space, ..job(1) };
    assert!(is_of_an_earlier_boot(&old));
    assert!(!is_of_an_earlier_boot(&JobRecord { process_space: host::process_space(), ..old.clone() }));
    assert!(!is_of_an_earlier_boot(&JobRecord { host: "another".to_owned(), ..old.clone() }));
    assert!(!is_of_an_earlier_boot(&JobRecord { agent_address: None, ..old }));
}

#[test]
fn watchers_see_lenders_join_drain_and_restart() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let mut watch = directory.watch_members(Vec::new());

    let _first = directory.register_lender(&lender(1, 7400)).unwrap();
    assert_eq!(watch.next_change(), [lender(1, 7400).member]);
    directory.set_draining(LenderId(1), true).unwrap();
    assert!(watch.next_change()[0].draining);
    let second = directory.register_lender(&lender(2, 7400)).unwrap();
    assert_eq!(watch.next_change(), [lender(2, 7400).member]);

    drop(second);
    directory.forget_lender(&lender(2, 7400).member).unwrap();
    assert_eq!(directory.roster().unwrap(), []);
}

#[test]
fn a_job_is_running_then_exited_and_unknown_without_etcd() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let mut watch = directory.watch_jobs();
    wait_for_state(&mut watch, JobId(1), JobState::Lapsed);

    let lease = directory.register_job(&job(1)).unwrap();
    wait_for_state(&mut watch, JobId(1), JobState::Running);
    assert_eq!(directory.jobs().unwrap().leased, [job(1)]);
    drop(lease);
    directory.announce_exit(JobId(1)).unwrap();
    wait_for_state(&mut watch, JobId(1), JobState::Exited);
    assert_eq!(directory.jobs().unwrap().leased, []);

    etcd.kill();
    wait_for_state(&mut watch, JobId(1), JobState::Unknown);
}

#[test]
fn a_lender_that_has_missed_the_notice_of_an_exit_finds_the_job_in_the_history() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let (mut watch, both) = (directory.watch_jobs(), [JobId(1), JobId(2)].into());
    let leases = [1, 2].map(|id| directory.register_job(&job(id)).unwrap());
    wait_for_state(&mut watch, JobId(2), JobState::Running);
    watch.keep_listed(&both);
    drop(leases);
    let ended = EndedJob::new(&job(1), 0);
    directory.remember(&ended).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut client = etcd_client::Client::connect([etcd.address()], None).await.unwrap();
        client.delete("/farside/1/jobs/", Some(etcd_client::DeleteOptions::new().with_prefix())).await.unwrap();
    });
    wait_for_state(&mut watch, JobId(2), JobState::Lapsed);

    let deadline = Instant::now() + Duration::from_secs(60);
    // The two are mended in either order.
    loop {
        let lapsed = directory.jobs().unwrap().lapsed;
        assert!(!lapsed.contains(&job(1)), "the job that has ended is listed again");
        if lapsed.contains(&job(2)) && directory.has_exited(JobId(1)).unwrap() {
            break;
        }
        assert!(Instant::now() < deadline);
        watch.keep_listed(&both);
        watch.wait(Duration::from_millis(100));
    }
}

#[test]
fn a_cancellation_comes_back_after_etcd_lost_everything() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let (mut watch, jobs) = (directory.watch_jobs(), [JobId(1)].into());
    let await_order = |watch: &mut JobWatch| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while watch.cancellation(JobId(1)).is_none() {
            assert!(Instant::now() < deadline);
            watch.keep_listed(&jobs);
            watch.wait(Duration::from_millis(100));
        }
        watch.keep_listed(&jobs);
    };
    // Only the lender is left to write anything back.
    drop(directory.register_job(&job(1)).unwrap());
    directory.cancel_job(JobId(1), &Cancellation { by: String::new(), grace: Duration::MAX }).unwrap();
    await_order(&mut watch);
    etcd.kill();
    wait_for_state(&mut watch, JobId(1), JobState::Unknown);
    std::fs::remove_dir_all(folder.path().join("etcd")).unwrap();
    etcd.restart().unwrap();
    await_order(&mut watch);
}

#[test]
fn registrations_come_back_after_etcd_lost_everything() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let _lender = directory.register_lender(&lender(1, 7400)).unwrap();
    let _job = directory.register_job(&job(1)).unwrap();

    etcd.kill();
    std::fs::remove_dir_all(folder.path().join("etcd")).unwrap();
    etcd.restart().unwrap();

    wait_for_state(&mut directory.watch_jobs(), JobId(1), JobState::Running);
    assert_eq!(directory.watch_members(Vec::new()).next_change(), [lender(1, 7400).member]);
}

/// Every lender watches each write, and an overloaded etcd fails all renewals at once.
#[test]
fn a_failed_renewal_changes_no_entry_that_is_still_there() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let registration = directory.register_lender(&lender(1, 7400)).unwrap();
    let pairs = |etcd: &LocalEtcd| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut client = etcd_client::Client::connect([etcd.address()], None).await.unwrap();
            let all = etcd_client::GetOptions::new().with_prefix();
            let answer = client.get("/farside/1/lenders/", Some(all)).await.unwrap();
            Vec::from_iter(answer.kvs().iter().map(|pair| (pair.mod_revision(), pair.lease())))
        })
    };
    let (before, settled_since) = (pairs(&etcd), registration.settled_since());
    assert!(before.len() == 3 && settled_since.is_some());
    etcd.kill();
    etcd.restart().unwrap();
    let restarted_at = std::time::Instant::now();
    while registration.settled_since() <= settled_since {
        assert!(restarted_at.elapsed() < Duration::from_secs(60), "it has not registered again");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(pairs(&etcd), before);
}

#[test]
fn dead_endpoints_are_passed_over_and_named_when_all_are_dead() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let endpoints = vec!["127.0.0.1:1".to_owned(), etcd.address().to_string()];
    let directory = Directory::new(Cluster { endpoints, tls: None }, secret()).unwrap();
    for _ in 0..10 {
        assert_eq!(directory.members().unwrap(), []);
    }
    etcd.kill();
    let message = directory.members().unwrap_err().to_string();
    assert!(message.contains("127.0.0.1:1,") && message.contains("refused"), "{message}");
}

#[test]
fn nothing_that_is_written_without_the_secret_is_believed() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let stranger = Directory::new(etcd.cluster(), Secret::from_bytes(b"a guess")).unwrap();
    let (_lender, _job) =
        (directory.register_lender(&lender(1, 7400)).unwrap(), directory.register_job(&job(1)).unwrap());
    let (mut members, mut jobs) = (directory.watch_members(Vec::new()), directory.watch_jobs());
    let orders = directory.watch_orders(LenderId(1));
    assert_eq!(members.next_change(), [lender(1, 7400).member]);
    assert!(matches!(stranger.members(), Err(Error::WrongSecret(_))));

    let _forged = (stranger.register_lender(&lender(2, 9400)).unwrap(), stranger.register_job(&job(2)).unwrap());
    stranger.set_draining(LenderId(1), true).unwrap();
    stranger.set_capacity(LenderId(1), 0).unwrap();
    stranger.cancel_job(JobId(1), &Cancellation { by: String::new(), grace: Duration::MAX }).unwrap();
    stranger.announce_exit(JobId(3)).unwrap();
    // A signed value under another key.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut client = etcd_client::Client::connect([etcd.address()], None).await.unwrap();
        let alive = client.get(format!("/farside/1/lenders/alive/{}", LenderId(1)), None).await.unwrap();
        client.put(format!("/farside/1/jobs/exited/{}", JobId(1)), alive.kvs()[0].value(), None).await.unwrap();
    });

    // Whoever has seen these has seen all that went before.
    let (_later, _later_job) =
        (directory.register_lender(&lender(4, 7401)).unwrap(), directory.register_job(&job(4)).unwrap());
    wait_for_state(&mut jobs, JobId(4), JobState::Running);
    let states = Vec::from_iter(jobs.states([1, 2, 3].map(JobId)).into_values());
    assert_eq!(states, [JobState::Running, JobState::Lapsed, JobState::Lapsed]);
    assert_eq!((jobs.cancellation(JobId(1)), orders.orders().unwrap_or_default()), (None, Default::default()));
    let honest = [lender(1, 7400).member, lender(4, 7401).member];
    assert_eq!((members.next_change(), directory.members().unwrap()), (honest.to_vec(), honest.to_vec()));
    assert_eq!(directory.jobs().unwrap().leased, [job(1), job(4)]);
    assert_eq!(directory.strangers().unwrap(), [lender(2, 9400).member.address]);
}

#[test]
fn no_text_comes_out_that_could_steer_a_terminal() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start_private(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let (text, shown) = (|| "\x1b[8m".to_owned(), r"\u{1b}[8m");
    let _job =
        directory.register_job(&JobRecord { name: text(), owner: text(), program: text(), host: text(), ..job(1) });
    let member = Member { host: text(), ..lender(1, 7400).member };
    let _lender = directory.register_lender(&LenderRecord { member, ..lender(1, 7400) });
    directory.set_quota(&text(), Some(1)).unwrap();
    directory.cancel_job(JobId(1), &Cancellation { by: text(), grace: Duration::ZERO }).unwrap();

    let mut watch = directory.watch_jobs();
    wait_for_state(&mut watch, JobId(1), JobState::Running);
    let JobRecord { name, owner, program, host, .. } = directory.jobs().unwrap().leased.remove(0);
    assert_eq!([name, owner, program, host], [shown; 4]);
    assert_eq!([&directory.members().unwrap()[0].host, &watch.cancellation(JobId(1)).unwrap().by], [shown; 2]);
    assert_eq!(directory.quotas().unwrap()[shown], 1);
}

#[test]
fn forgetting_a_lender_leaves_its_successor_listed() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    drop(directory.register_lender(&lender(1, 7400)).unwrap());
    let _successor = directory.register_lender(&lender(2, 7400)).unwrap();
    directory.forget_lender(&lender(1, 7400).member).unwrap();
    assert_eq!(directory.roster().unwrap(), [lender(2, 7400)]);
}

#[test]
fn more_is_read_than_fits_into_one_message() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut client = etcd_client::Client::connect([etcd.address()], None).await.unwrap();
        for first in (1000..6000).step_by(100) {
            let key = |id| format!("/farside/1/jobs/exited/{}", JobId(id));
            let puts = (first..first + 100).map(|id| etcd_client::TxnOp::put(key(id), [0; 1000], None));
            client.txn(etcd_client::Txn::new().and_then(Vec::from_iter(puts))).await.unwrap();
        }
    });
    let register = |id| directory.register_job(&JobRecord { name: "n".repeat(20_000), ..job(id) }).unwrap();
    directory.announce_exit(JobId(120)).unwrap();
    let _leases: Vec<_> = (1..=120).map(register).collect();
    assert_eq!(Vec::from_iter(directory.jobs().unwrap().leased.iter().map(|job| job.id.0)), Vec::from_iter(1..120));
    let mut watch = directory.watch_jobs();
    wait_for_state(&mut watch, JobId(119), JobState::Running);
    wait_for_state(&mut watch, JobId(120), JobState::Exited);
}

#[test]
fn an_old_disk_does_not_bring_back_a_withdrawn_order() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let _lender = directory.register_lender(&lender(1, 7400)).unwrap();
    let watch = directory.watch_orders(LenderId(1));
    let wait_until = |holds: &dyn Fn() -> bool| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !holds() {
            assert!(Instant::now() < deadline, "the order is {:?}", watch.orders());
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    let order = |is_draining| {
        directory.set_draining(LenderId(1), is_draining).unwrap();
        wait_until(&|| watch.orders().is_some_and(|orders| orders.is_draining == is_draining));
    };
    let shell = |script| std::process::Command::new("sh").args(["-c", script]).current_dir(&folder).status().unwrap();
    order(true);
    etcd.kill();
    assert!(shell("cp -r etcd backup").success());
    etcd.restart().unwrap();
    order(false);
    etcd.kill();
    assert!(shell("rm -r etcd && mv backup etcd").success());
    etcd.restart().unwrap();
    wait_until(&|| directory.roster().is_ok_and(|roster| matches!(&roster[..], [it] if !it.member.draining)));
    order(true);
}

#[test]
fn newcomers_queue_behind_a_job_that_brings_its_place_from_before_etcd_lost_its_data() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster(), secret()).unwrap();
    let _registrations = [(2, 20, None), (3, 20, None), (1, 10, Some(1000))].map(|(id, submitted_at, place)| {
        directory.register_job(&JobRecord { submitted_at, place, is_waiting: true, ..job(id) }).unwrap()
    });
    assert_eq!(Vec::from_iter(directory.jobs().unwrap().leased.iter().map(|job| job.id.0)), [1, 2, 3]);
}
