//! A test lender for `bench/real-size/run`, which regenerates predictable bytes instead of keeping them.
//!
//! `regenerating_lender GIB` joins the playground in its environment, and stops when its input ends. All but its memory
//! is the shipped lender's code. It refuses any cluster that is not on loopback, since its capacity does not exist.

use std::io::{Read, stdin};
use std::net::SocketAddr;
use std::time::Duration;

use farside_cluster::directory::{Cluster, Directory, JobState, LenderRecord};
use farside_lender::Config;
use farside_wire::Secret;

/// As the playground's lenders add by default.
const LATENCY: Duration = Duration::from_micros(20);
const SWEEP_INTERVAL: Duration = Duration::from_millis(200);

fn main() {
    let gib: u64 = std::env::args().nth(1).and_then(|gib| gib.parse().ok()).expect("the capacity in GiB");
    let etcd = std::env::var("FARSIDE_CLUSTER").unwrap();
    assert!(
        etcd.starts_with("unix:") || etcd.parse().is_ok_and(|at: SocketAddr| at.ip().is_loopback()),
        "a test lender joins only a playground"
    );
    let secret = Secret::from_bytes(&std::fs::read(std::env::var_os("FARSIDE_SECRET_FILE").unwrap()).unwrap());
    let config = Config { regenerates: true, latency: LATENCY, ..Config::new(gib << 30, secret.clone()) };
    let lender = farside_lender::start(config).unwrap();

    let directory = Directory::new(Cluster { endpoints: vec![etcd], tls: None }, secret).unwrap();
    let member = lender.member(&lender.id().to_string());
    let record = LenderRecord { pid: std::process::id(), max_capacity_bytes: member.capacity_bytes, member };
    let _registration = directory.register_lender(&record).unwrap();
    println!("ready");

    let input = std::thread::spawn(|| stdin().read_to_end(&mut Vec::new()));
    let mut watch = directory.watch_jobs();
    while !input.is_finished() {
        for (job, _) in watch.states(lender.jobs()).into_iter().filter(|(_, state)| *state == JobState::Exited) {
            lender.reclaim(job);
        }
        watch.wait(SWEEP_INTERVAL);
    }
}
