//! The client that keeps every byte on two lenders.
//!
//! A [`Store`] reserves slabs, and has one thread that watches the lenders and repairs what they lose. Data moves
//! through [`Channel`]s, on the threads that use them, over connections from one bounded pool. A job's threads reach their
//! channels through [`lanes`]. What it promises:
//!
//! - A write completes when two lenders hold it, each in a complete copy.
//! - One channel's writes to one slab apply in the order of their submission, through retries and failover too. Two channels
//!   must not have writes to one byte in flight together: the copies could apply them in different orders.
//! - A read that is submitted after a write completed, on any channel, sees it. Where a read overlaps a write in
//!   flight, each byte has a value that it held or that such a write gives it.
//! - The only failure is [`Unreachable`], after the timeout.
//!
//! All decisions are taken in `protocol`, which has no sockets and no clock, and where the argument for these promises
//! is written down. The other modules move its bytes and tell it the time.
//!
//! Invariant: the store knows nothing of addresses, sections or the directory.

mod channel;
mod clock;
mod control;
mod in_flight;
pub mod lanes;
mod link;
mod packer;
mod pool;
mod protocol;
mod request;
#[cfg(test)]
mod simulator;
mod socket;
#[cfg(feature = "testing")]
pub mod testing;
mod transfer;

use std::hash::BuildHasher;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

pub use channel::Channel;
pub use control::waking;
use control::{Control, Order};
use farside_wire::Whereabouts;
pub use farside_wire::{
    Class, Field, Fields, JobId, MAX_ELEMENTS, MAX_FIELDS, MAX_PAYLOAD_BYTES, MAX_SLAB_BYTES, MAX_SMALL_SLABS, Member,
    Outlook, SLAB_UNIT_BYTES, Secret, StoredLine, Whole,
};
pub use in_flight::{LANE_WRITE_BYTES, SocketShare};
pub use pool::{MAX_SOCKETS, TooFewDescriptors, most_descriptors_at_a_lender};
pub use protocol::{Completion, Config, Placement, Refused, Reserved, Slab, Traffic, Unreachable};
pub use request::{Gather, Op, Request};
use rustc_hash::FxBuildHasher;

/// What a store has moved and mended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Payload of completed reads.
    pub fetched_bytes: u64,
    /// Payload of completed writes, counting both copies.
    pub written_bytes: u64,
    /// System calls that sent reads or writes to a lender. One may hold many.
    pub sends: u64,
    /// Bytes copied from lender to lender.
    pub repaired_bytes: u64,
    /// The most that its slabs have added up to.
    pub peak_reserved_bytes: u64,
    /// The size of the slabs that are known to have fewer than two reachable copies now.
    pub under_replicated_bytes: u64,
    /// Likewise, of the slabs for whose repair no lender kept room.
    pub no_standby_bytes: u64,
}

/// A digest of the lenders that hold a slab. Writes to slabs with equal holders can share a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holders(pub u64);

/// A job's slabs. Those that are not released stay with the lenders until they reclaim the job.
pub struct Store {
    control: Arc<Control>,
}

impl Store {
    /// Starts the control thread, with every signal blocked. It ends when the store and all its channels are dropped.
    pub fn new(config: Config) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self { control: Arc::new(Control::start(config)?) }))
    }

    /// Replaces the list of lenders. One that is left out is still used for as long as it answers, since the list may be
    /// older than the lender. It is no longer waited for when it is silent.
    ///
    /// The store also asks one of its lenders for the list every second, so it does not depend on these calls.
    pub fn set_members(&self, members: Vec<Member>) {
        self.control.shared.admit(members.clone());
        self.control.shared.post(Order::Members(members));
    }

    /// What it has learnt of the cluster. That is the same allocation until it changes.
    pub fn outlook(&self) -> Arc<Outlook> {
        Arc::clone(&self.control.shared.view.read().outlook)
    }

    /// Lets this heap have what its job was due before the latest losses, by another heap's [outlook](Self::outlook). Set the members first.
    pub fn inherit(&self, whole: Whole) {
        self.control.shared.post(Order::Whole(whole));
    }

    /// Reserves two copies of each slab, and room for its repair if there is a third lender: all or nothing. They read as zeros.
    ///
    /// It takes one round trip if the chosen lenders have room. If not, this job and the others move their copies to
    /// make some. If only silent lenders might have room, it waits for them for up to the unreachable timeout.
    ///
    /// # Panics
    /// Unless every size is a multiple of [`SLAB_UNIT_BYTES`], from that up to [`MAX_SLAB_BYTES`].
    pub fn reserve(&self, sizes: &[u64], placement: &mut Placement) -> Result<Vec<Slab>, Refused> {
        self.ask_for(sizes, placement, false)
    }

    /// Like [`Self::reserve`], for slabs that the job can do without: it makes no room, and waits for no lender's return.
    pub fn reserve_spare(&self, sizes: &[u64], placement: &mut Placement) -> Result<Vec<Slab>, Refused> {
        self.ask_for(sizes, placement, true)
    }

    fn ask_for(&self, sizes: &[u64], placement: &mut Placement, is_spare: bool) -> Result<Vec<Slab>, Refused> {
        assert!(sizes.iter().all(|&bytes| farside_wire::is_slab_size(bytes)), "not the sizes of slabs: {sizes:?}");
        let (slabs, advanced) = self.control.shared.reserve(sizes.to_vec(), placement.clone(), is_spare)?;
        *placement = advanced;
        Ok(slabs)
    }

    /// Gives slabs back, without blocking. Requests to them that are still in flight complete, reads with garbage.
    pub fn release(&self, slabs: &[Slab]) {
        self.control.shared.post(Order::Release(slabs.to_vec()));
    }

    /// Waits until the lenders that answer have freed all that has been released.
    pub fn flush(&self) {
        self.control.shared.await_lenders(Order::Flush);
    }

    /// Takes over a heap of an earlier [generation](Config::generation), whose owner has gone, and frees all but these of its slabs.
    ///
    /// Call it once, when the members have been set. The slabs then have their [handles](Slab::of), and are looked after like any others.
    /// Only those of their bytes can be read which have not changed since the whereabouts were taken. Nothing can be written or reserved.
    pub fn adopt(&self, slabs: Vec<Whereabouts>) {
        self.control.shared.await_lenders(|ticket| Order::Adopt(ticket, slabs));
    }

    /// Waits until the writes that have completed would outlive the loss of any one lender.
    ///
    /// Each was on two lenders when it completed, but one of those may have been lost since, noticed or not. So this waits for
    /// all repairs, and then for an answer from every lender that holds a copy. Without a repair it takes one round trip.
    pub fn sync(&self) -> Result<(), Unreachable> {
        self.control.shared.sync()
    }

    /// Tells the lenders that the job is about to exit. Each takes its memory back once the job's connections have closed.
    /// `may_wait` is asked if they do not answer promptly.
    pub fn say_goodbye(&self, may_wait: fn() -> bool) {
        self.control.shared.say_goodbye(may_wait);
    }

    /// How many pairs a placement of this width stripes over, in the cluster as it is now.
    pub fn stripe_width(&self, width: usize) -> usize {
        Placement::pairs_for(width, self.control.shared.lenders.load(Ordering::Relaxed))
    }

    /// The largest slab that the cluster packs well, and the largest to fall back on when that is refused.
    pub fn slab_limits(&self) -> [u64; 2] {
        self.control.shared.slab_limits.each_ref().map(|bytes| bytes.load(Ordering::Relaxed))
    }

    /// What all lenders together had left for copies, at the latest reservation. It is zero before the first.
    pub fn room_bytes(&self) -> u64 {
        self.control.shared.view.read().room_bytes
    }

    /// Sets sockets aside, so that this many channels can go on even if the process has no descriptor left. Call it
    /// once the members are known.
    pub fn expect_channels(&self, channels: usize) -> Result<(), TooFewDescriptors> {
        self.control.shared.pool().expect_channels(channels)
    }

    /// Who holds the slab now.
    pub fn holders(&self, slab: Slab) -> Holders {
        let tables = self.control.shared.view.read();
        let route = tables.routes.get(slab.index()).and_then(Option::as_ref);
        let mut copies = route.map(|route| route.copies.clone()).unwrap_or_default();
        copies.sort_unstable();
        Holders(FxBuildHasher.hash_one(copies))
    }

    /// How another process can read what the slab holds now. `None` if it has been released.
    pub fn whereabouts(&self, slab: Slab) -> Option<Whereabouts> {
        self.control.shared.view.read().whereabouts(slab)
    }

    /// Whether no lender that holds the slab answered when it was last asked.
    pub fn is_out_of_reach(&self, slab: Slab) -> bool {
        let tables = self.control.shared.view.read();
        let route = tables.routes.get(slab.index()).and_then(Option::as_ref);
        route.is_some_and(|route| !route.copies.iter().any(|copy| tables.contacts[copy.index()].is_up))
    }

    /// Whether any [expendable](Placement::expendable) slab should be replaced.
    pub fn has_replaceable_slabs(&self) -> bool {
        let tables = self.control.shared.view.read();
        tables.routes.iter().flatten().any(|route| route.writing == protocol::Writing::Replaceable)
    }

    /// See [`Config::unreachable_timeout`].
    pub fn unreachable_timeout(&self) -> std::time::Duration {
        self.control.shared.config.unreachable_timeout
    }

    /// See [`Config::awaits_second_host`].
    pub fn awaits_second_host(&self) -> bool {
        self.control.shared.config.awaits_second_host
    }

    /// A new channel. It connects to a lender when it first needs to.
    pub fn channel(&self) -> Channel {
        Channel::new(Arc::clone(&self.control))
    }

    /// The lanes of a process with so many `cores`, and so much local memory. It has only one set.
    pub fn lanes(&self, cores: usize, budget_bytes: usize, job: impl lanes::Job + 'static) -> lanes::Lanes {
        lanes::Lanes::new(Arc::clone(&self.control), cores, budget_bytes, Box::new(job))
    }

    /// The traffic with each lender that has had any.
    pub fn traffic(&self) -> Vec<(SocketAddr, Traffic)> {
        let shared = &self.control.shared;
        let (tables, traffic) = (shared.view.read(), shared.traffic());
        let lenders = tables.contacts.iter().map(|contact| contact.address).zip(traffic.iter().copied());
        lenders.filter(|(_, traffic)| *traffic != Traffic::default()).collect()
    }

    /// The counters now.
    pub fn stats(&self) -> Stats {
        let shared = &self.control.shared;
        let (tables, traffic) = (shared.view.read(), shared.traffic());
        Stats {
            fetched_bytes: traffic.iter().map(|lender| lender.fetched_bytes).sum(),
            written_bytes: traffic.iter().map(|lender| lender.written_bytes).sum(),
            sends: shared.sends.load(Ordering::Relaxed),
            repaired_bytes: tables.repaired_bytes,
            peak_reserved_bytes: tables.peak_reserved_bytes,
            under_replicated_bytes: tables.under_replicated_bytes(),
            no_standby_bytes: tables.risks.no_standby_bytes,
        }
    }
}
