//! A daemon that lends committed memory to jobs.
#![allow(unused_variables, clippy::todo)]

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use farside_wire::{JobId, LenderId, Member, Secret, SlabId};

/// How to run a lender.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where to listen. Port 0 takes a free one.
    pub listen: SocketAddr,
    /// The memory to commit at start, rounded down to 2 MiB. A tenth of it is slack, granted only for repair.
    pub capacity_bytes: u64,
    /// What every connection must prove that it knows.
    pub secret: Secret,
    /// Added to every round trip, pipelined.
    pub latency: Duration,
    /// Stands in for a real link: the most bytes a second, each way.
    pub bandwidth_bytes_per_s: Option<u64>,
    /// Threads that serve requests. See [`default_workers`].
    pub workers: usize,
}

impl Config {
    /// One worker on a free loopback port, with no added latency and no bandwidth limit.
    pub fn new(capacity_bytes: u64, secret: Secret) -> Self {
        let listen = SocketAddr::from(([127, 0, 0, 1], 0));
        Self { listen, capacity_bytes, secret, latency: Duration::ZERO, bandwidth_bytes_per_s: None, workers: 1 }
    }
}

/// A worker for each core that this process may use, up to eight.
pub fn default_workers() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

/// Commits the memory, listens, and starts the threads.
pub fn start(config: Config) -> io::Result<Lender> {
    todo!()
}

/// A running lender. Dropping it closes every connection and frees its memory, as a crash would.
pub struct Lender;

impl Lender {
    /// The id that it drew at start.
    pub fn id(&self) -> LenderId {
        todo!()
    }
    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        todo!()
    }
    /// Its entry for a list of members, at the address where it listens.
    pub fn member(&self, host: &str) -> Member {
        todo!()
    }
    /// Its counters now.
    pub fn counters(&self) -> Counters {
        todo!()
    }
    /// The jobs that hold slabs here.
    pub fn jobs(&self) -> Vec<JobId> {
        todo!()
    }
    /// Frees all of a job's slabs, and returns their size in bytes.
    pub fn reclaim(&self, job: JobId) -> u64 {
        todo!()
    }
}

/// What a lender has done since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Counters {
    /// All that it lends, slack included.
    pub capacity_bytes: u64,
    /// The part of the capacity that only repair may use.
    pub slack_bytes: u64,
    /// The size of all slabs here.
    pub used_bytes: u64,
    /// Payload read by jobs and by other lenders.
    pub served_bytes: u64,
    /// Payload written by jobs and by repair.
    pub written_bytes: u64,
    /// Requests answered.
    pub requests: u64,
    /// Connections closed for a bad proof or a bad frame.
    pub rejected_connections: u64,
    /// Connections open now.
    pub connections: u64,
    /// Time that the workers spent on requests, not on polling.
    pub busy_ns: u64,
    /// Demand reads by their wait in the queue: entry `i` counts those under `2^i` µs and not under `2^(i-1)`.
    pub demand_wait_histogram: Vec<u64>,
}

/// A lender's answer to [`query`].
#[derive(Clone, Debug)]
pub struct Report {
    /// Who answered.
    pub id: LenderId,
    /// Its counters.
    pub counters: Counters,
    /// Its copies.
    pub copies: Vec<CopyReport>,
}

/// One complete copy of a slab.
#[derive(Clone, Debug)]
pub struct CopyReport {
    /// The slab's owner.
    pub job: JobId,
    /// The slab.
    pub slab: SlabId,
    /// Its size.
    pub bytes: u64,
}

/// Asks a lender for its counters and copies. Blocks for about `timeout` at most.
pub fn query(address: SocketAddr, secret: &Secret, timeout: Duration) -> io::Result<Report> {
    todo!()
}

/// The size of the slabs that have only one current copy among the lenders that answered.
pub fn under_replicated_bytes(reports: &[Report]) -> u64 {
    todo!()
}
