//! The client that keeps every byte on two lenders.
#![allow(unused_variables, dead_code, clippy::todo)]

mod request;

use std::io;
use std::sync::Arc;
use std::time::Duration;

pub use farside_wire::{
    Class, Field, Fields, JobId, MAX_ELEMENTS, MAX_FIELDS, MAX_PAYLOAD_BYTES, MAX_SLAB_BYTES, Member, SLAB_UNIT_BYTES,
    Secret,
};
pub use request::{Completion, Op, Request, Unreachable};

/// How a job uses the cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// The owner of every slab that this store reserves.
    pub job: JobId,
    /// The cluster's secret.
    pub secret: Secret,
    /// How long a request waits for a slab that cannot serve it.
    pub unreachable_timeout: Duration,
    /// Whether requests wait for the lenders' credits.
    pub credits: bool,
    /// Whether reads go to the less busy copy, and hot slabs get more copies.
    pub balancing: bool,
}

impl Config {
    /// Every defence on, and a minute's patience.
    pub fn new(job: JobId, secret: Secret) -> Self {
        Self { job, secret, unreachable_timeout: Duration::from_secs(60), credits: true, balancing: true }
    }
}

/// A handle to a reserved slab. Handles are dense, and reused after a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slab(pub u32);

/// The pairs of lenders that one object is striped over.
#[derive(Clone, Debug)]
pub struct Placement(usize);

impl Placement {
    /// Slab `i` of the object will go to pair `i % width`. Width 0 is as wide as is useful.
    pub fn new(width: usize) -> Self {
        Self(width)
    }
}

/// The cluster has no room for two copies of the slabs.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the lenders have no room for two copies of {bytes} more bytes")]
pub struct Refused {
    /// What was asked for.
    pub bytes: u64,
}

/// What a store has moved and mended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Payload of completed reads.
    pub fetched_bytes: u64,
    /// Payload of completed writes, counting both copies.
    pub written_bytes: u64,
    /// Bytes copied from lender to lender.
    pub repaired_bytes: u64,
    /// The size of the slabs that have fewer than two good copies now.
    pub under_replicated_bytes: u64,
}

/// A job's slabs.
pub struct Store;

impl Store {
    /// Starts the control thread.
    pub fn new(config: Config) -> io::Result<Arc<Self>> {
        todo!()
    }
    /// Replaces the list of lenders.
    pub fn set_members(&self, members: Vec<Member>) {
        todo!()
    }
    /// Reserves two copies of each slab, all or nothing.
    pub fn reserve(&self, sizes: &[u64], placement: &mut Placement) -> Result<Vec<Slab>, Refused> {
        todo!()
    }
    /// Gives slabs back, without blocking.
    pub fn release(&self, slabs: &[Slab]) {
        todo!()
    }
    /// How many pairs a placement of this width stripes over, in the cluster as it is now.
    pub fn stripe_width(&self, width: usize) -> usize {
        todo!()
    }
    /// A new channel.
    pub fn channel(&self) -> Channel {
        todo!()
    }
    /// The counters now.
    pub fn stats(&self) -> Stats {
        todo!()
    }
}

/// One thread's connections to the lenders.
pub struct Channel;

impl Channel {
    /// Queues a request.
    ///
    /// # Safety
    /// The operation's memory stays valid, and untouched by the caller, until its completion or the channel's drop.
    pub unsafe fn submit(&mut self, request: Request) {
        todo!()
    }
    /// Sends what is queued.
    pub fn flush(&mut self) {
        todo!()
    }
    /// Sends and receives what it can without blocking, and appends the completions.
    pub fn poll(&mut self, completions: &mut Vec<Completion>) {
        todo!()
    }
    /// Like `poll`, but returns only with a new completion, with nothing in flight, or after `timeout`.
    pub fn wait(&mut self, completions: &mut Vec<Completion>, timeout: Duration) {
        todo!()
    }
    /// Requests submitted whose completions have not been handed out.
    pub fn in_flight(&self) -> usize {
        todo!()
    }
}
