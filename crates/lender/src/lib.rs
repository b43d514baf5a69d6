//! A daemon that lends committed memory to jobs.
//!
//! While a job speaks, a lender is passive: it keeps copies of slabs, checks each request against its copy's epoch, and copies a slab
//! from another lender when the slab's job tells it to. It only passes on what it is told of the directory, and knows of a slab's
//! other copies only what a job tells it for a pull, a relayed connection or a promise of room for repair.
//! For a job that has fallen silent, the lenders' [`caretaker`]s repair and move the copies.
//!
//! The decisions have no sockets and no clock in them: the [`ledger`] (capacity, ownership, fencing), the caretaker, the
//! [`credits`] and the scheduler. The caretaker has a thread of its own. Each worker thread drives the others from an event loop over its share of the connections.
//!
//! Invariant: whatever a peer sends, or fails to read, it gets an error or a closed connection, and the lender's
//! memory stays bounded.

pub mod caretaker;
mod dial;
mod emulation;
pub mod fill;
pub mod ledger;
mod mailbox;
mod pull_queue;
mod reader;
mod repair;
mod repair_requests;
mod report;
pub mod reruns;
mod serve;
mod slack;
mod slowest;
mod state;
mod storage;
mod ways;

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;

use farside_transport::tcp;
use farside_wire::{JobId, LenderId, Member, Orders, SLAB_UNIT_BYTES, Secret};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

pub use dial::{BRIDGE_PASS_BYTES, ask_all, bridge_pass};
pub use emulation::job_link::JobBandwidth;
pub use reader::{Reader, list_members, visit};
pub use repair::gossip::ask;
pub use repair::reach::unreached;
use repair::{gossip, rounds};
pub use report::{AccountReport, CopyReport, Counters, Report, appeal, forfeit, hold, hold_instead, query, reclaim};
pub use serve::buffers::{LEAST_BUFFER_BYTES, USUAL_BUFFER_BYTES};
pub use serve::credits;
use serve::worker;
pub use slack::Promise;
pub use state::Config;
use state::{Absentee, State};

/// After this much silence the kernel asks whether a peer's machine is still there. A paused job's kernel says yes.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Committing memory for a large copy may outlast its job's patience. So a drained lender keeps that memory this long, for the next try.
const RECOMMITTED_TIME: Duration = Duration::from_secs(10);
/// Enough for several large jobs.
const EXPECTED_DESCRIPTORS: i32 = 4095;

impl Config {
    /// One worker on a free loopback port, with no TLS, no added latency and no bandwidth limit.
    pub fn new(capacity_bytes: u64, secret: Secret) -> Self {
        let listen = SocketAddr::from(([127, 0, 0, 1], 0));
        Self {
            listen,
            capacity_bytes,
            deferred_bytes: 0,
            secret,
            // TLS, the delay and the limits are off, as in `farside lend`, whose options say what each gains and when
            // to turn it on. See journal/transport-tls.md and journal/scale-sixteen-threads.md.
            tls: false,
            latency: Duration::ZERO,
            bandwidth_bytes_per_s: None,
            job_bandwidth: None,
            workers: 1,
            buffer_bytes: USUAL_BUFFER_BYTES,
            job_silence: caretaker::SILENCE,
            #[cfg(feature = "regenerating")]
            regenerates: false,
        }
    }
}

/// A worker for each core that this process may use, up to eight.
pub fn default_workers() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}

/// Commits the memory, listens, and starts the threads.
///
/// It also raises the process's limit on open files as far as allowed: each job may open hundreds of connections.
pub fn start(config: Config) -> io::Result<Lender> {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;

    let listener = listen(config.listen)?;
    // Each time that the table of descriptors doubles, the kernel stops the worker for tens of milliseconds. So it grows now, if it may.
    let _ = rustix::io::fcntl_dupfd_cloexec(&listener, EXPECTED_DESCRIPTORS);
    let address = listener.local_addr()?;
    let mut lender = Lender { state: Arc::new(State::new(config)?), address, threads: Vec::new() };
    let mut listener = Some(listener);
    for index in 0..lender.state.mailboxes.len() {
        lender.threads.push(worker::spawn(Arc::clone(&lender.state), index, listener.take())?);
    }
    lender.threads.push(rounds::spawn(Arc::clone(&lender.state))?);
    gossip::spawn(&lender.state)?;
    Ok(lender)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    tcp::tune(SockRef::from(&socket))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_INTERVAL))?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(i32::MAX)?;
    Ok(socket.into())
}

/// A running lender. Dropping it closes every connection and frees its memory, as a crash would.
pub struct Lender {
    state: Arc<State>,
    address: SocketAddr,
    threads: Vec<JoinHandle<()>>,
}

impl Lender {
    /// The id that it drew at start.
    pub fn id(&self) -> LenderId {
        self.state.id
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Its entry for a list of members, at the address where it listens.
    pub fn member(&self, host: &str) -> Member {
        let capacity_bytes = self.state.ledger.read().capacity_bytes();
        Member::new(self.id(), self.address, host, capacity_bytes)
    }

    /// Its counters now.
    pub fn counters(&self) -> Counters {
        self.state.counters()
    }

    /// Takes memory from the machine until it has `bytes`, or all that it started with. Says whether it took any.
    pub fn commit_up_to(&self, bytes: u64) -> bool {
        let (pool, before_bytes) = (&self.state.pool, self.state.pool.committed_bytes());
        let bytes = bytes.min(self.state.config.capacity_bytes.saturating_sub(self.state.config.deferred_bytes));
        pool.grow_to(bytes / SLAB_UNIT_BYTES * SLAB_UNIT_BYTES);
        pool.committed_bytes() > before_bytes
    }

    /// Moves its capacity towards `target_bytes`, but not above what it started with. It drops no copy and breaks no
    /// promise, so call this again as jobs move theirs away.
    ///
    /// A lender that `is_draining` also releases the free part of its capacity. It commits some again only if a job
    /// still sends it a copy, as a repair does that has nowhere else to go.
    ///
    /// Returns the capacity that it is heading for.
    pub fn resize(&self, target_bytes: u64, is_draining: bool) -> u64 {
        let State { pool, ledger, config, .. } = &*self.state;
        let mut target_bytes = target_bytes.min(config.capacity_bytes) / SLAB_UNIT_BYTES * SLAB_UNIT_BYTES;
        if !is_draining {
            pool.grow_to(target_bytes.saturating_sub(config.deferred_bytes));
            target_bytes = target_bytes.min(pool.committed_bytes().saturating_add(config.deferred_bytes));
        }
        let mut ledger = ledger.write();
        ledger.resize(target_bytes);
        ledger.is_draining = is_draining;
        let capacity_bytes = ledger.capacity_bytes();
        let kept_bytes = if is_draining { ledger.needed_bytes() } else { capacity_bytes };
        drop(ledger);
        pool.grow_to(kept_bytes.saturating_sub(config.deferred_bytes));
        pool.shrink_to(if pool.ran_out_within(RECOMMITTED_TIME) { capacity_bytes } else { kept_bytes });
        target_bytes
    }

    /// What to tell a job that asks for the cluster's lenders: none, unless the list is known to be current.
    /// The caretaker goes by the last list that had any.
    pub fn set_members(&self, members: Vec<Member>) {
        self.state.ledger.write().members = members;
    }

    /// The lenders that the directory knows, and does not hear from. They are told of the members, and each of its orders.
    /// Call this before [`Self::set_members`], or one that has just lost its lease would be missed for a moment.
    pub fn set_absentees(&self, absentees: impl Iterator<Item = (Member, Option<Orders>)>) {
        let mut known = self.state.absentees.lock();
        let entry = |(member, orders): (Member, _)| {
            (member.id, Absentee { is_mute: known.get(&member.id).is_some_and(|it| it.is_mute), member, orders })
        };
        *known = absentees.map(entry).collect();
    }

    /// Its own orders, if another lender has passed them on since the last call.
    pub fn heard_orders(&self) -> Option<Orders> {
        self.state.heard_orders.lock().take()
    }

    /// The ports of jobs' agents, through which it may reach lenders that it cannot call.
    pub fn set_agents(&self, agents: Vec<SocketAddr>) {
        *self.state.ways.agents.lock() = agents;
    }

    /// Tells its jobs that it has been told to stop, so that they can wait for its successor.
    pub fn announce_stop(&self) {
        self.state.ledger.write().is_stopping = true;
    }

    /// Tells its jobs that it [is overdue](farside_wire::control::Room::is_overdue), so that they wait no longer.
    pub fn announce_overdue(&self) {
        self.state.ledger.write().is_overdue = true;
    }

    /// Lets the next [`Self::last_copy_bytes`] count on lenders that are stopping too, as if a job waited for this one's successor.
    pub fn expect_successor(&self) {
        self.state.ledger.write().is_successor_awaited = true;
    }

    /// A count that grows every second while jobs move its copies away, also if those come from other lenders.
    pub fn notes_of_moves(&self) -> u64 {
        self.state.ledger.read().notes_of_moves
    }

    /// The size of its copies of which it finds no other on those `members` that stay. It asks them, which may take seconds.
    ///
    /// Before it stops on the strength of that, [resize](Self::resize) it to nothing, so that no other counts on it.
    pub fn last_copy_bytes(&self, members: &[Member]) -> u64 {
        rounds::last_copy_bytes(&self.state, members)
    }

    /// Reads or changes what jobs and their reruns have left here. Every worker may wait for that, so `action` must not block.
    pub fn with_book<T>(&self, action: impl FnOnce(&mut reruns::Book) -> T) -> T {
        action(&mut self.state.book.lock())
    }

    /// The jobs that hold slabs here, or did, and have not been reclaimed.
    pub fn jobs(&self) -> Vec<JobId> {
        self.state.ledger.read().jobs().collect()
    }

    /// The jobs for which it keeps anything.
    pub fn holders(&self) -> BTreeSet<JobId> {
        self.state.ledger.read().holders().collect()
    }

    /// Whether the job has a connection open. One to a machine that has vanished closes within three minutes.
    pub fn is_connected(&self, job: JobId) -> bool {
        self.state.connected.lock().contains_key(&job)
    }

    /// Whether the job has said that it is about to exit.
    pub fn has_said_goodbye(&self, job: JobId) -> bool {
        self.state.ledger.read().has_said_goodbye(job)
    }

    /// Names the jobs whose memory may be taken when its room is needed, in place of those named before.
    pub fn set_abandoned(&self, jobs: BTreeSet<JobId>) {
        self.state.ledger.write().set_abandoned(jobs);
    }

    /// Like [`Self::reclaim`], for a job that has ended. Other lenders' caretakers then learn of that.
    pub fn end(&self, job: JobId) -> u64 {
        let bytes = self.state.ledger.write().end(job);
        self.state.mailboxes[0].ring();
        bytes
    }

    /// Frees all of a job's slabs, and returns their size in bytes. If it had any, the job is refused from then on.
    pub fn reclaim(&self, job: JobId) -> u64 {
        let bytes = self.state.ledger.write().reclaim(job);
        // An idle worker zeroes what was freed.
        self.state.mailboxes[0].ring();
        bytes
    }
}

impl Drop for Lender {
    fn drop(&mut self) {
        self.state.is_stopping.store(true, Ordering::Release);
        self.state.mailboxes.iter().for_each(mailbox::Mailbox::ring);
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            // A thread that panicked has said why already.
            let _ = thread.join();
        }
    }
}
