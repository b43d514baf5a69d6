//! A store's settings.

use std::time::Duration;

use farside_wire::{JobId, Member, Secret};

/// The size of a heap's slabs, counting one copy.
#[derive(Clone, Copy, Debug)]
pub struct Reserved {
    /// Of all that it has or wants.
    pub bytes: u64,
    /// Of those that a lender may have. A request that waits for room is at none.
    pub asked_bytes: u64,
    /// Of those that have been granted.
    pub granted_bytes: u64,
}

/// How a job uses the cluster.
#[derive(Clone, Debug)]
pub struct Config {
    /// The owner of every slab that this store reserves.
    pub job: JobId,
    /// How many owners the heap has had before. Unless that is 0, the store is only for [adopting](crate::Store::adopt) it.
    pub generation: u16,
    /// The cluster's secret.
    pub secret: Secret,
    /// How long a request waits for a slab that cannot serve it.
    pub unreachable_timeout: Duration,
    /// Whether writes, syncs and allocations wait without a limit while they lack only a second host. The first allocation of a
    /// job's first program is refused all the same, as that job has nothing to lose yet.
    pub awaits_second_host: bool,
    /// Whether the heap is that of a later step, of a forked worker, or of a program after an `exec`.
    pub is_child: bool,
    /// A lender may always take this long to answer before it is suspected. It gets longer where answers are slow.
    pub least_patience: Duration,
    /// The most that the slabs of all the job's heaps may add up to.
    pub limit_bytes: Option<u64>,
    /// Is told what this heap has or wants. It returns the sum of the job's heaps.
    pub count_reserved: fn(Reserved) -> u64,
    /// Is called every second while the job reaches too few lenders. It returns some or all that the directory has just listed, or `None`
    /// if that has not been read. It must not wait.
    pub ask_for_members: fn() -> Option<Vec<Member>>,
    /// Is called when the store finds that its process [has been suspended](crate::waking). It must not wait.
    pub note_waking: fn(),
    /// The job's reservation, or 0. With one, it places no slab before it has heard how much each lender holds.
    pub reserved_bytes: u64,
    /// Whether requests wait for the lenders' credits, and prefetches queue apart from demand reads.
    pub credits: bool,
    /// Whether reads go to the less busy copy, and hot slabs get more copies.
    pub balancing: bool,
    /// Whether a write that is not urgent is sent to one lender, which passes it on, rather than to both.
    pub relays: bool,
    /// Whether writes and long replies may travel packed, while that pays.
    pub packing: bool,
    /// Tells the user of lost lenders and of repairs, a line at a time. It is called on the store's thread.
    pub log: fn(&str),
}

pub(super) const LEAST_PATIENCE: Duration = Duration::from_millis(400);
/// Between pings to a lender. Its load and its room are known no sooner than that.
pub(super) const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);
/// The same for a lender that writes may be waiting for: one that takes part in a pull, or a suspect that holds copies.
pub(super) const QUICK_HEARTBEAT_PERIOD: Duration = Duration::from_millis(100);
/// How often channels tell of their waits, and the coordinator looks for hot slabs.
pub(super) const BALANCING_PERIOD: Duration = Duration::from_millis(250);
/// A job that would wait for ever still gives up on a lender that takes no data.
const LONGEST_FAILING: Duration = Duration::from_secs(30);

impl Config {
    /// How long a lender may reply to nothing before its slabs are moved. Most of the timeout is left for that.
    pub(crate) fn failing_after(&self) -> Duration {
        LONGEST_FAILING.min(self.unreachable_timeout / 4)
    }

    /// Every defence on, no packing, and a minute's patience.
    pub fn new(job: JobId, secret: Secret) -> Self {
        Self {
            job,
            generation: 0,
            secret,
            unreachable_timeout: Duration::from_secs(60),
            awaits_second_host: false,
            is_child: false,
            least_patience: LEAST_PATIENCE,
            limit_bytes: None,
            count_reserved: |reserved| reserved.bytes,
            ask_for_members: || Some(Vec::new()),
            note_waking: || (),
            reserved_bytes: 0,
            credits: true,
            balancing: true,
            relays: true,
            // Packing took `rollup` from 6.6 s to 5.1 s on a link of 25 Gbit/s, and gained no time on an unlimited one.
            // It is off here so that the loads which use the store directly keep their links full. Turn it on for real
            // data, as every job does. See journal/store-packed-replies.md.
            packing: false,
            log: |_| (),
        }
    }
}
