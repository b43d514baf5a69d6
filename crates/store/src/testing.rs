//! Lenders inside the test's own process, on real loopback sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use farside_lender::Lender;
use farside_wire::{Class, JobId, Member, Secret};

use crate::{Channel, Config, Gather, Op, Request, Slab, Store, Unreachable};

/// Some lenders, each with a host's name of its own, which stop when this is dropped.
pub struct LocalCluster {
    secret: Secret,
    lenders: Vec<Option<Lender>>,
    members: Vec<Member>,
    last_job: AtomicU64,
}

impl LocalCluster {
    /// Starts lenders of `capacity_bytes` each. They use TLS, as those of a real cluster do.
    ///
    /// # Panics
    /// If one cannot start.
    pub fn start(lenders: usize, capacity_bytes: u64) -> Self {
        Self::start_with(lenders, &Self::lender_config(capacity_bytes))
    }

    /// The same without TLS, for a test that reads or damages what passes.
    pub fn in_the_clear(lenders: usize, capacity_bytes: u64) -> Self {
        Self::start_with(lenders, &farside_lender::Config { tls: false, ..Self::lender_config(capacity_bytes) })
    }

    /// The settings that [`Self::start`] gives each lender.
    pub fn lender_config(capacity_bytes: u64) -> farside_lender::Config {
        let secret = Secret::from_bytes(b"only for tests");
        farside_lender::Config { tls: true, ..farside_lender::Config::new(capacity_bytes, secret) }
    }

    /// Starts lenders that are all configured alike.
    ///
    /// # Panics
    /// If one cannot start.
    pub fn start_with(lenders: usize, config: &farside_lender::Config) -> Self {
        let lenders: Vec<_> = (0..lenders).map(|_| farside_lender::start(config.clone()).expect("a lender")).collect();
        let members = lenders.iter().enumerate().map(|(index, it)| it.member(&format!("host{index}"))).collect();
        let lenders = lenders.into_iter().map(Some).collect();
        Self { secret: config.secret.clone(), lenders, members, last_job: AtomicU64::new(0) }
    }

    /// Lenders whose links a [`flood`] fills, so that they are saturated.
    pub fn on_slow_links(lenders: usize, capacity_bytes: u64) -> Self {
        let config = Self::lender_config(capacity_bytes);
        Self::start_with(lenders, &farside_lender::Config { bandwidth_bytes_per_s: Some(4 << 20), ..config })
    }

    /// The cluster's secret.
    pub fn secret(&self) -> Secret {
        self.secret.clone()
    }

    /// All lenders that were started, dead or alive.
    pub fn members(&self) -> Vec<Member> {
        self.members.clone()
    }

    /// The settings of a new job.
    pub fn config(&self) -> Config {
        Config::new(JobId(self.last_job.fetch_add(1, Ordering::Relaxed) + 1), self.secret())
    }

    /// The store of a new job, which knows the members.
    pub fn store(&self) -> Arc<Store> {
        self.store_with(self.config())
    }

    /// A store with these settings, which knows the members.
    ///
    /// # Panics
    /// If its thread cannot start.
    pub fn store_with(&self, config: Config) -> Arc<Store> {
        let store = Store::new(config).expect("a store");
        store.set_members(self.members());
        store
    }

    /// A lender, by its place among the members.
    ///
    /// # Panics
    /// If it was killed.
    pub fn lender(&self, index: usize) -> &Lender {
        self.lenders[index].as_ref().expect("the lender is alive")
    }

    /// Stops a lender, as a crash would.
    pub fn kill(&mut self, index: usize) {
        self.lenders[index] = None;
    }

    /// The size of all copies on the living lenders.
    pub fn used_bytes(&self) -> u64 {
        self.lenders.iter().flatten().map(|lender| lender.counters().used_bytes).sum()
    }
}

/// Carries out one operation on an idle channel, and waits for it.
///
/// # Safety
/// As for [`Channel::submit`], until this returns.
pub unsafe fn perform(channel: &mut Channel, slab: Slab, op: Op) -> Result<(), Unreachable> {
    assert_eq!(channel.in_flight(), 0);
    // SAFETY: as the caller promises.
    unsafe { channel.submit(Request { slab, class: Class::Demand, op, token: 0 }) };
    let mut completions = Vec::new();
    channel.wait(&mut completions, Duration::MAX);
    completions.remove(0).result
}

/// Writes a range through an idle channel, and waits for it.
pub fn write(channel: &mut Channel, slab: Slab, offset: u32, from: &[u8]) -> Result<(), Unreachable> {
    // SAFETY: `from` is borrowed for the whole call.
    unsafe { perform(channel, slab, Op::Write { offset, from }) }
}

/// Reads a range through an idle channel, and waits for it.
pub fn read(channel: &mut Channel, slab: Slab, offset: u32, bytes: usize) -> Result<Vec<u8>, Unreachable> {
    let mut data = vec![0; bytes];
    // SAFETY: `data` outlives the call, and is not touched during it.
    unsafe { perform(channel, slab, Op::Read { offset, into: data.as_mut_slice() }) }.map(|()| data)
}

/// Gathers the elements at each slab's offsets in one round through an idle channel, and waits for them.
pub fn gather(channel: &mut Channel, width: u32, asked: &[(Slab, &[u32])]) -> Result<Vec<Vec<u8>>, Unreachable> {
    let mut found: Vec<_> = asked.iter().map(|(_, offsets)| vec![0xaa; offsets.len() * width as usize]).collect();
    let pairs = asked.iter().zip(&mut found);
    let gathers: Vec<_> =
        pairs.map(|(&(slab, offsets), into)| Gather { slab, offsets, into: &raw mut **into }).collect();
    let mut completions = Vec::new();
    // SAFETY: the vectors outlive the wait, and are not touched during it.
    unsafe { channel.submit_round(width, &gathers, 0) };
    channel.wait(&mut completions, Duration::MAX);
    assert_eq!((completions.len(), channel.in_flight()), (1, 0));
    completions.remove(0).result.map(|()| found)
}

/// Reads the start of a slab so many times at once that the links of all its copies are full, and checks that it holds `value`.
pub fn flood(channel: &mut Channel, slab: Slab, value: u8) {
    const READ_BYTES: usize = 64 << 10;
    let (mut replies, mut completions) = (vec![vec![!value; READ_BYTES]; 128], Vec::new());
    for (token, into) in (0..).zip(&mut replies) {
        let op = Op::Read { offset: (token % 4) * u32::try_from(into.len()).unwrap(), into: into.as_mut_slice() };
        // SAFETY: the replies outlive the waits below, and are not touched before those end.
        unsafe { channel.submit(Request { slab, class: Class::Demand, op, token: token.into() }) };
    }
    while channel.in_flight() > 0 {
        channel.wait(&mut completions, Duration::MAX);
    }
    assert!(completions.iter().all(|completion| completion.result.is_ok()));
    assert!(replies.iter().all(|reply| *reply == vec![value; READ_BYTES]));
}
