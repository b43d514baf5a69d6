//! The far address space: objects, the homes of lines, the local budget and the safety net.
//!
//! Far memory is one fixed address range, cut into 2 MiB *lines*. An [`Object`] is a run of lines, striped over
//! slabs. Each line is in one state of the machine in [`protocol`], which says where its bytes are. A line is
//! mapped whole, by moving a huge *frame* into place, or is split into the pages that faults asked for, or is
//! *shared*: not mapped at all, and reached through the small *sectors* that rewritten code asks for.
//!
//! Addresses are `usize`. Wherever a line is asked for, any address inside it will do.
//!
//! # The stack
//!
//! Each part owns its state, and holds references only to parts that are listed before it. A completed request reaches the
//! part that sent it by a callback. [`Cache`] builds the parts, and holds those that other crates use.
//!
//! | Folder | Part | Owns |
//! |---|---|---|
//! | `sys`, `address`, `config`, `stats`, [`protocol`] | | System calls, plain types, counters, and a line's pure state machine |
//! | `table` | [`Table`] | What may be read without a lock: each line's home and version, and the objects |
//! | `budget` | `Budget` | The charges, the frames, the eviction queues, and the measure of the rest of the process |
//! | `restrictions` | [`Restrictions`] | A copy of each page's protection |
//! | `lane_job` | | What the store's lanes, each thread's way to the lenders, need of the parts above |
//! | `lines` | [`Lines`] | Each line's state and mapping, and its history for forked children |
//! | `eviction` | `Evictor` | Making room, and write-back |
//! | `sharing` | [`Sharing`] | Which lines belong to the [`SharedCache`], and its memory |
//! | `pager` | [`Pager`] | Fetches of whole lines, hints and drains |
//! | `space` | [`AddressSpace`] | Which object has which addresses and slabs |
//! | `services` | [`Buffers`], [`Protection`], [`Forks`] | Those, and the fault handlers, the janitor, the keeper and syncs |
//!
//! # Invariants
//!
//! - The cache knows nothing of loops, and never calls the far allocator.
//! - Only `lines` changes a line's state or mapping, under that line's lock, as [`protocol`] tells it to.
//! - Locks are taken in the order: layout, space, sharing, lane, strays, line, restrictions, budget, set, way. Nobody holds two
//!   lanes, and nobody waits for the network or touches an unmapped far address while holding a line.
//! - Signals are blocked under every lock that a fault may need, since a signal handler may touch far memory. A
//!   set or a way of sectors is locked too briefly for that, so there they are [postponed](farside_critical::Critical).
//! - Nobody depends on a sleeping thread: whoever waits for a request pumps the lane that it is on.
//! - The thread that wants a line does the work. Other threads only serve faults and tidy up.

mod address;
mod address_plan;
mod budget;
mod config;
mod eviction;
mod lane_job;
mod lines;
mod pager;
pub mod protocol;
mod restrictions;
mod services;
mod sharing;
mod space;
mod stats;
mod sys;
mod table;

pub use crate::eviction::failures::is_outage;
pub use farside_shared_cache::{
    BlockAround, PeekContext, SectorBytes, Want, bytes_in_first_sector, move_short, own_sector_misses, take_small_trip,
    try_load_again,
};
pub use farside_store::lanes::{Lane, LaneGuard, Ticket, most_lanes};
pub use farside_store::{Class, Gather, Holders, LANE_WRITE_BYTES, Op, Refused, Slab, Store, Unreachable};

pub use address::{PAGE_BYTES, PageSet};
pub use address_plan::AddressPlan;
pub use budget::footprint::{least_budget_beside, socket_share};
pub use config::{Config, ForkHooks, MIN_BUDGET_BYTES, Share, Standing, StartError, check};
pub use eviction::failures::SyncError;
pub use eviction::room::{Loan, Room};
pub use lines::Lines;
pub use lines::fork_clock::Fork;
pub use lines::references::{Wire, do_without_mbind, may_test_references};
pub use pager::Pager;
pub use pager::hints::{Hold, Reservation};
pub use protocol::Intent;
pub use restrictions::{Attributes, Restrictions};
pub use services::buffers::{Buffer, Buffers};
pub use services::forks::{Forks, set_inherited};
pub use services::protection::adoption::Adoption;
pub use services::protection::{Change, Protection};
pub use services::sync::copy_bytes;
pub use sharing::Sharing;
pub use space::pool_room::{MAX_POOL_BYTES, PoolRoom};
pub use space::{AddressSpace, AllocError};
pub use stats::{Peaks, Stats, Usage, own_stall_time};
pub use sys::{
    Fault, FaultListener, SignalMask, Userfault, do_without_huge_page_switch, may_borrow_huge_page_switch,
    passing_on_huge_page_switch, restore_huge_page_switch, trim_for_core_dump, visit_private, visit_unshared,
    with_huge_page_switch,
};
pub use table::object::{Object, ObjectSpec};
pub use table::{Home, Homes, Table};

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use farside_store::lanes::Lanes;

use crate::budget::Budget;
use crate::config::open_userfault;
use crate::eviction::Evictor;
use crate::lane_job::LaneJob;
use crate::services::faults::{self, Faults};
use crate::services::sync::Saver;
use crate::services::{janitor, keeper};
use crate::sharing::lenders::SectorLanes;
use crate::stats::{Counter, Counters};
use crate::sys::Region;

/// Loads and stores through sectors, on this crate's lines and lanes.
pub type SharedCache = farside_shared_cache::SharedCache<&'static Sharing, SectorLanes>;

/// One job's local memory: its parts, and shorthands for the calls that nearly everyone makes.
pub struct Cache {
    /// Look-ups that take no lock.
    pub table: Table,
    /// The protection of pages.
    pub restrictions: &'static Restrictions,
    /// What is mapped, and what has to stay so for the kernel's sake.
    pub lines: &'static Lines,
    /// Recalls of shared lines.
    pub sharing: &'static Sharing,
    /// Accesses through sectors.
    pub shared: SharedCache,
    /// Hints about whole lines, and drains.
    pub pager: &'static Pager,
    /// Allocation.
    pub space: &'static AddressSpace,
    /// Private memory for sections.
    pub buffers: Buffers,
    /// Changes of protection.
    pub protection: Protection,
    /// Support for `fork`.
    pub forks: Forks,
    saver: Saver,
    budget: &'static Budget,
    lanes: &'static Lanes,
    counters: &'static Counters,
    store: Arc<Store>,
}

/// The parts last as long as the process, as its threads and its requests in flight refer to them. Each is aligned, so that
/// what one writes all the time is not next to what every look-up reads in another.
fn leak<T>(part: T) -> &'static T {
    #[repr(align(128))]
    struct Aligned<T>(T);
    &Box::leak(Box::new(Aligned(part))).0
}

impl Cache {
    /// Reserves its addresses and starts the background threads. A process can do this once.
    pub fn start(config: Config, store: Arc<Store>) -> Result<&'static Cache, StartError> {
        let (config, counters) = (leak(config), leak(Counters::new()));
        let userfault = leak(open_userfault(config.budget_bytes)?);
        let far = Region::at(config.addresses.clone()).and_then(Region::for_frames).map_err(StartError::NoAddresses)?;
        let budget = leak(Budget::new(config).map_err(StartError::NoAddresses)?);
        userfault.register(&far.range())?;
        userfault.register(&budget.frames())?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        store.expect_channels(most_lanes(cores))?;
        // What the process holds already, such as large globals, is no part of what sectors may have a share of.
        let free_bytes = config.budget_bytes.saturating_sub(sys::StatusFile::open()?.size()?.resident_bytes);

        let (table, restrictions) = (Table::new()?, leak(Restrictions::new()?));
        let lanes = leak(store.lanes(cores, config.budget_bytes, LaneJob { config, counters, budget }));
        let lines = leak(Lines::new(counters, table, budget, restrictions, userfault, config.moves)?);
        if !(config.huge_pages && config.moves) {
            lines.expect_references();
        }
        let evictor = leak(Evictor::new(config, lines, lanes));
        lanes.send_held_write.get_or_init(|| Box::new(move || _ = evictor.send_oldest_parked(|| 0)));
        let sharing = leak(Sharing::new(evictor, free_bytes, cores)?);
        let pager = leak(Pager::new(evictor, sharing));
        let space = leak(AddressSpace::new(store.clone(), cores, evictor, sharing));
        far.leak();
        faults::start_handlers(leak(Faults::new(pager, space, cores)?))?;
        janitor::start(evictor)?;
        keeper::start(evictor, store.clone(), cores)?;
        sharing.start()?;
        Ok(leak(Cache {
            table,
            restrictions,
            lines,
            sharing,
            shared: SharedCache::new(sharing, sharing.sectors),
            pager,
            space,
            buffers: Buffers::new(evictor),
            protection: Protection::new(pager),
            forks: Forks::new(pager, store.clone()),
            saver: Saver::new(pager, &space.pool_room, &store),
            budget,
            lanes,
            counters,
            store,
        }))
    }

    /// See [`Table::object_at`].
    #[inline]
    pub fn object_at(&self, address: usize) -> Option<Object> {
        self.table.object_at(address)
    }

    /// See [`Table::home`].
    #[inline]
    pub fn home(&self, address: usize) -> Home {
        self.table.home(address)
    }

    /// See [`Table::homes`].
    #[inline]
    pub fn homes(&self) -> Homes<'_> {
        self.table.homes()
    }

    /// See [`Table::place`].
    #[inline]
    pub fn place(&self, address: usize) -> Option<(Slab, u32)> {
        self.table.place(address)
    }

    /// Must come before a buffer samples the object's version or reads it from the lenders. The first call waits for the drains
    /// that earlier releases have left in flight: see [`Object::has_readers`].
    #[inline]
    pub fn admit_reader(&self, object: Object) {
        object.admit_reader(|| {
            let _stall = self.counters.stall();
            self.lanes.finish_writes();
        });
    }

    /// Maps the pages that hold these `addresses` in one round trip, as far as they are on the lenders. It is only a hint.
    pub fn require_pages(&self, addresses: impl Iterator<Item = usize>) {
        self.pager.require_pages(addresses, |bytes| self.buffers.borrow(bytes));
    }

    /// See [`Store::holders`].
    pub fn holders(&self, slab: Slab) -> Holders {
        self.store.holders(slab)
    }

    /// See [`Config::addresses`].
    pub fn addresses(&self) -> std::ops::Range<usize> {
        self.budget.far_addresses()
    }

    /// This thread's lane.
    #[inline]
    pub fn lane(&self) -> &'static Lane {
        self.lanes.own()
    }

    /// What is left of the budget for lines and buffers, once the rest of the process is counted.
    #[inline]
    pub fn budget_bytes(&self) -> usize {
        self.budget.capacity_bytes()
    }

    /// Moves the bound on the whole process, to at most [`Config::max_budget_bytes`]. Eviction begins within milliseconds.
    pub fn set_total_budget_bytes(&self, bytes: usize) {
        self.budget.set_total_bytes(bytes);
    }

    /// Returns once the next answer of [`Config::share`] is in force.
    pub fn await_measure(&self) {
        self.budget.await_measure();
    }

    /// Whether compiled loops should run their original code, because all that is allocated fits locally.
    #[inline]
    pub fn is_roomy(&self) -> bool {
        self.budget.is_roomy()
    }

    /// Returns once every write that happened before the call is on two lenders. If it fails, the lines and sectors that it
    /// could not save are dirty again, and the job may go on until it needs their room.
    pub fn sync(&self) -> Result<(), SyncError> {
        self.sync_with(Vec::new)
    }

    /// Like [`Self::sync`], and also saves the private pages in the ranges that `local` lists. Their copies last until a sync lists them no more.
    pub fn sync_with(&self, local: impl Fn() -> Vec<std::ops::Range<usize>>) -> Result<(), SyncError> {
        self.saver.sync(local)
    }

    /// Says whether the lenders have all of the [adopted](Adoption) line at `start`. If so, it drops what syncs had copied of that.
    /// Do not call it during a sync.
    pub fn settle_adopted_line(&self, start: usize) -> bool {
        self.saver.settle_adopted_line(start)
    }

    /// The descriptor by which faults arrive. Far memory reads as zeros once no copy of it is open.
    pub fn userfault(&self) -> BorrowedFd<'_> {
        self.lines.userfault.as_fd()
    }

    /// How many faults there have been.
    #[inline]
    pub fn fault_count(&self) -> u64 {
        self.counters.get(Counter::Faults)
    }

    /// Rises while the program uses memory that is not local, by faults or by requests of its own. What is evicted only to keep to
    /// the budget does not count.
    pub fn demand_count(&self) -> u64 {
        self.fault_count() + self.lanes.program_requests()
    }

    /// What the cache has done so far.
    pub fn stats(&self) -> Stats {
        self.counters.snapshot(&self.store.stats())
    }

    /// How the budget is divided now.
    pub fn usage(&self) -> Usage {
        self.budget.usage()
    }

    /// The highest measures so far.
    pub fn peaks(&self) -> Peaks {
        self.budget.peaks()
    }
}
