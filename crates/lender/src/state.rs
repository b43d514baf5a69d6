//! What all of a lender's threads share.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use farside_wire::{JobId, LenderId, Member, Orders, SLAB_UNIT_BYTES, Secret, random_bytes};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use rustix::process::{Resource, getrlimit};

use crate::emulation::job_link::{JobBandwidth, JobLinks};
use crate::emulation::throttle::Throttle;
use crate::ledger::Ledger;
use crate::mailbox::Mailbox;
use crate::pull_queue::PullQueues;
use crate::report::{CopyReport, Counters, Report};
use crate::reruns::Book;
use crate::slowest::Slowest;
use crate::storage::memory::{Pool, Region};
use crate::ways::Ways;

/// The last bucket holds every wait of seven seconds or more.
const WAIT_BUCKETS: usize = 93;

/// How to run a lender.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where to listen. Port 0 takes a free one.
    pub listen: SocketAddr,
    /// The memory to commit at start, rounded down to 2 MiB. It includes the slack for repair.
    pub capacity_bytes: u64,
    /// So much of that is committed only as it is granted. That holds requests up, so it is only for a rehearsal's lenders.
    pub deferred_bytes: u64,
    /// What every connection must prove that it knows.
    pub secret: Secret,
    /// Whether every connection to this lender is encrypted.
    pub tls: bool,
    /// Added to every round trip, pipelined.
    pub latency: Duration,
    /// Stands in for a real link: the most bytes a second, each way.
    pub bandwidth_bytes_per_s: Option<u64>,
    /// Stands in for each job's link, which other lenders on this machine share.
    pub job_bandwidth: Option<JobBandwidth>,
    /// Threads that serve requests. Each is quickest with a core to itself.
    pub workers: usize,
    /// The most that each worker's buffers take, on top of the capacity. Notes of writes to incomplete copies take up to a quarter as much again.
    pub buffer_bytes: usize,
    /// How long a job must have sent no command before the caretaker acts for it.
    pub job_silence: Duration,
    /// For tests only: commit no memory, and regenerate predictable bytes instead of keeping them.
    // It let a heap of 600 GB run on one machine. Off by default because such a lender commits no memory, and has room
    // only for predictable data. Turn it on only in bench/real-size. See journal/scale-the-real-size.md.
    #[cfg(feature = "regenerating")]
    pub regenerates: bool,
}

/// A lender that the directory knows, and does not hear from.
#[derive(Clone)]
pub(crate) struct Absentee {
    pub member: Member,
    pub orders: Option<Orders>,
    /// The latest call to it has failed.
    pub is_mute: bool,
}

pub(crate) struct State {
    pub id: LenderId,
    pub config: Config,
    pub pool: Arc<Pool>,
    pub ledger: RwLock<Ledger<Region>>,
    /// The lenders to give [gossip](crate::repair::gossip) to, and the latest that has come while the directory was out of reach.
    pub absentees: Mutex<BTreeMap<LenderId, Absentee>>,
    pub gossip: Mutex<Vec<Member>>,
    pub heard_orders: Mutex<Option<Orders>>,
    pub book: Mutex<Book>,
    pub ways: Ways,
    /// How many connections each job has open.
    pub connected: Mutex<FxHashMap<JobId, usize>>,
    pub inbound: Throttle,
    pub outbound: Throttle,
    pub job_links: Option<JobLinks>,
    pub slowest: Slowest,
    /// One for each worker.
    pub mailboxes: Vec<Mailbox>,
    /// One for each worker.
    pub tallies: Vec<Tally>,
    pub pulls: PullQueues,
    /// How many threads are probing other lenders.
    pub probes: AtomicU64,
    pub is_stopping: AtomicBool,
    /// It is about to leave, so no other lender may count on its copies.
    pub is_going: AtomicBool,
}

/// One worker's counts, on cache lines of their own.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Tally {
    pub written_bytes: Count,
    /// What has come of the writes that are not applied yet. It wraps, and only the sum of all workers' means anything.
    pub arriving_bytes: Count,
    pub requests: Count,
    pub opened_connections: Count,
    pub closed_connections: Count,
    pub rejected_connections: Count,
    pub busy_ns: Count,
    demand_waits: Waits,
}

struct Waits([Count; WAIT_BUCKETS]);

impl Default for Waits {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Count::default()))
    }
}

#[derive(Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl Tally {
    pub fn record_demand_wait(&self, wait: Duration) {
        let bucket = wait
            .as_micros()
            .saturating_pow(Counters::WAIT_BUCKETS_PER_DOUBLING)
            .checked_ilog2()
            .map_or(0, |log| log as usize + 1);
        self.demand_waits.0[bucket.min(WAIT_BUCKETS - 1)].add(1);
    }
}

impl State {
    pub fn new(config: Config) -> io::Result<Self> {
        let capacity_bytes = config.capacity_bytes / SLAB_UNIT_BYTES * SLAB_UNIT_BYTES;
        let rates = [config.bandwidth_bytes_per_s, config.job_bandwidth.as_ref().map(|limit| limit.bytes_per_s)];
        if capacity_bytes == 0 || config.workers == 0 || rates.contains(&Some(0)) {
            let message = "a lender needs at least 2 MiB, one worker and some bandwidth";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let pool_bytes = capacity_bytes;
        #[cfg(feature = "regenerating")]
        let pool_bytes = if config.regenerates { 0 } else { pool_bytes };
        let deferred_bytes = config.deferred_bytes.min(pool_bytes);
        let mut ledger = Ledger::new(capacity_bytes);
        ledger.max_notes_bytes = config.workers * config.buffer_bytes / 4;
        Ok(Self {
            id: LenderId(u64::from_le_bytes(random_bytes()?)),
            pool: Pool::commit(pool_bytes - deferred_bytes, deferred_bytes)?,
            ledger: RwLock::new(ledger),
            connected: Mutex::default(),
            inbound: Throttle::new(config.bandwidth_bytes_per_s),
            outbound: Throttle::new(config.bandwidth_bytes_per_s),
            job_links: config.job_bandwidth.as_ref().map(JobLinks::open).transpose()?,
            slowest: Slowest::new(Instant::now()),
            mailboxes: (0..config.workers).map(|_| Mailbox::new()).collect::<io::Result<_>>()?,
            tallies: (0..config.workers).map(|_| Tally::default()).collect(),
            pulls: PullQueues::default(),
            probes: AtomicU64::new(0),
            is_stopping: AtomicBool::new(false),
            is_going: AtomicBool::new(false),
            absentees: Mutex::default(),
            gossip: Mutex::default(),
            heard_orders: Mutex::default(),
            book: Mutex::default(),
            ways: Ways::default(),
            config,
        })
    }

    /// The memory for a new copy.
    pub fn allocate(&self, bytes: u64) -> Option<Region> {
        #[cfg(feature = "regenerating")]
        if self.config.regenerates {
            return Some(Region::regenerating(&self.pool, bytes));
        }
        self.pool.allocate(bytes)
    }

    pub fn counters(&self) -> Counters {
        let sum = |count: &dyn Fn(&Tally) -> &Count| self.tallies.iter().map(|tally| count(tally).get()).sum::<u64>();
        let ledger = self.ledger.read();
        Counters {
            capacity_bytes: ledger.capacity_bytes(),
            committed_bytes: self.pool.committed_bytes(),
            excess_bytes: ledger.owed_bytes().unwrap_or(0),
            slack_bytes: ledger.needed_slack_bytes(),
            held_bytes: ledger.held_bytes(),
            used_bytes: ledger.used_bytes(),
            silent_jobs: ledger.silent_holders().len() as u64,
            served_bytes: ledger.served_bytes(),
            written_bytes: sum(&|tally| &tally.written_bytes),
            requests: sum(&|tally| &tally.requests),
            rejected_connections: sum(&|tally| &tally.rejected_connections),
            connections: sum(&|tally| &tally.opened_connections)
                .saturating_sub(sum(&|tally| &tally.closed_connections)),
            busy_ns: sum(&|tally| &tally.busy_ns),
            demand_wait_histogram: (0..WAIT_BUCKETS)
                .map(|bucket| sum(&|tally| &tally.demand_waits.0[bucket]))
                .collect(),
        }
    }

    pub fn report(&self) -> Report {
        let counters = self.counters();
        let mut connected = Vec::from_iter(self.connected.lock().keys().copied());
        let ledger = self.ledger.read();
        // A job that was forgotten while it was suspended keeps its connections for as long as it sleeps.
        connected.retain(|&job| !ledger.has_ended(job));
        let copies = ledger.complete_copies().map(|(job, slab, copy)| CopyReport {
            job,
            slab,
            epoch: copy.epoch(),
            bytes: copy.bytes(),
            is_doomed: copy.is_doomed(),
        });
        let incomplete = ledger.copies().filter(|(.., copy)| !copy.is_complete());
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let standbys = ledger.sound_promises().collect();
        let (holders, copies, promises) = (ledger.holders().collect(), copies.collect(), ledger.promises().collect());
        Report {
            id: self.id,
            tls: self.config.tls,
            descriptor_limit,
            max_capacity_bytes: self.config.capacity_bytes / SLAB_UNIT_BYTES * SLAB_UNIT_BYTES,
            counters,
            holders,
            abandoned: ledger.abandoned(),
            accounts: ledger.account_reports(),
            connected,
            silent: ledger.silent_holders(),
            slowed_jobs: ledger.slowed_jobs(),
            copies,
            incomplete: incomplete.map(|(job, slab, copy)| (job, slab, copy.epoch())).collect(),
            standbys,
            promises,
        }
    }
}
