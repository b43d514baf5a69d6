//! The directory against a real etcd.

use std::time::{Duration, Instant};

use farside_directory::{Cluster, Directory, JobRecord, JobState, JobWatch, LenderRecord, LocalEtcd};
use farside_wire::{JobId, LenderId, Member};

fn lender(id: u64, port: u16) -> LenderRecord {
    let address = ([127, 0, 0, 1], port).into();
    let member = Member { id: LenderId(id), address, host: "host".into(), capacity_bytes: 1 << 30, draining: false };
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
        activity: None,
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
fn watchers_see_lenders_join_drain_and_restart() {
    let folder = tempfile::tempdir().unwrap();
    let etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster()).unwrap();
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
    let directory = Directory::new(etcd.cluster()).unwrap();
    let mut watch = directory.watch_jobs();
    wait_for_state(&mut watch, JobId(1), JobState::Lapsed);

    let lease = directory.register_job(&job(1)).unwrap();
    wait_for_state(&mut watch, JobId(1), JobState::Running);
    assert_eq!(directory.jobs().unwrap(), [job(1)]);
    drop(lease);
    directory.announce_exit(JobId(1)).unwrap();
    wait_for_state(&mut watch, JobId(1), JobState::Exited);
    assert_eq!(directory.jobs().unwrap(), []);

    etcd.kill();
    wait_for_state(&mut watch, JobId(1), JobState::Unknown);
}

#[test]
fn registrations_come_back_after_etcd_lost_everything() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let directory = Directory::new(etcd.cluster()).unwrap();
    let _lender = directory.register_lender(&lender(1, 7400)).unwrap();
    let _job = directory.register_job(&job(1)).unwrap();

    etcd.kill();
    std::fs::remove_dir_all(folder.path().join("etcd")).unwrap();
    etcd.restart().unwrap();

    wait_for_state(&mut directory.watch_jobs(), JobId(1), JobState::Running);
    assert_eq!(directory.watch_members(Vec::new()).next_change(), [lender(1, 7400).member]);
}

#[test]
fn dead_endpoints_are_passed_over_and_named_when_all_are_dead() {
    let folder = tempfile::tempdir().unwrap();
    let mut etcd = LocalEtcd::start(folder.path()).unwrap();
    let endpoints = vec!["127.0.0.1:1".to_owned(), etcd.address().to_string()];
    let directory = Directory::new(Cluster { endpoints, tls: None }).unwrap();
    for _ in 0..10 {
        assert_eq!(directory.members().unwrap(), []);
    }
    etcd.kill();
    let message = directory.members().unwrap_err().to_string();
    assert!(message.contains("127.0.0.1:1,") && message.contains("refused"), "{message}");
}
