//! The far address space: objects, the homes of lines, the local budget and the safety net.
//!
//! Far memory is one fixed address range, cut into 2 MiB *lines*. An [`Object`] is a run of lines, striped over
//! slabs. Each line is in one state of the machine in [`protocol`], which says where its bytes are. A line is
//! mapped whole, by moving a huge *frame* into place, or is split into the pages that faults asked for, or is
//! *shared*: not mapped at all, and reached through the small *sectors* that rewritten code asks for.
//!
//! This file has the [`Cache`], its start, and the look-ups that take no lock. Each module adds a part, with its methods.
//! Addresses are `usize`. Wherever a line is asked for, any address inside it will do.
//!
//! # Invariants
//!
//! - The cache knows nothing of loops, and never calls the far allocator.
//! - Only `transition` changes a line's state or mapping, under that line's lock, as [`protocol`] tells it to.
//! - Locks are taken in the order: space, sectors, lane, strays, line, attributes, budget, set, way. Nobody holds two lanes, and nobody waits for
//!   the network or touches an unmapped far address while holding a line.
//! - Signals are blocked under every lock that a fault may need, since a signal handler may touch far memory. A
//!   set or a way of sectors is locked too briefly for that, so there they are [postponed](farside_critical::Critical).
//! - Nobody depends on a sleeping thread: whoever waits for a request pumps the lane that it is on.
//! - The thread that wants a line does the work. Other threads only serve faults and tidy up.

mod address;
mod allocation;
mod attributes;
mod budget;
mod buffer;
mod config;
mod eviction;
mod extent;
mod fault;
mod footprint;
mod forks;
mod hints;
mod janitor;
mod lane;
mod mapping;
mod object;
mod parcel;
mod patience;
mod prefetch_window;
pub mod protocol;
mod queue;
mod readahead;
mod recalls;
mod references;
mod sectors;
mod stats;
mod sync;
mod sys;
mod table;
mod transition;
mod unwatched;

pub use farside_store::{Class, Op, Refused, Slab, Store, Unreachable};

pub use address::{PAGE_BYTES, PageSet};
pub use allocation::AllocError;
pub use attributes::{Attributes, Change};
pub use buffer::Buffer;
pub use config::{Config, MIN_BUDGET_BYTES, StartError, check};
pub use forks::{Fork, set_inherited};
pub use hints::{Booking, Hold};
pub use lane::{Lane, LaneGuard, Ticket, most_lanes};
pub use object::{Object, ObjectSpec};
pub use protocol::Intent;
pub use references::Wire;
pub use sectors::{BlockAround, Outlook, Want, own_sector_misses};
pub use stats::{Peaks, Stats, Usage};
pub use sys::{Fault, FaultListener, SignalMask, Userfault};
pub use table::{Home, Homes};

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Once, OnceLock};

use crate::address::{FAR_BYTES, FAR_LINES, addresses};
use crate::allocation::Space;
use crate::budget::Budget;
use crate::buffer::Returned;
use crate::config::open_userfault;
use crate::fault::Strays;
use crate::footprint::Footprint;
use crate::forks::Forks;
use crate::lane::Lanes;
use crate::object::Objects;
use crate::prefetch_window::PrefetchWindow;
use crate::sectors::Sectors;
use crate::stats::Counters;
use crate::sync::Syncs;
use crate::sys::{Lock, Region};
use crate::table::Table;
use crate::transition::Records;

/// There is one far range, so there is one cache.
static CACHE: OnceLock<Cache> = OnceLock::new();

/// One job's local memory.
pub struct Cache {
    config: Config,
    cores: usize,
    store: Arc<Store>,
    userfault: Userfault,
    table: Table,
    objects: Objects,
    records: Records,
    attributes: attributes::Directory,
    lanes: Lanes,
    sectors: Sectors,
    watching: AtomicBool,
    /// A line has had to give up its memory.
    was_short: AtomicBool,
    /// A device may have pinned pages only to read them.
    has_devices: AtomicBool,
    committed_bytes: AtomicUsize,
    // Boxed, to keep what is written all the time off the cache lines that every look-up reads.
    space: Box<Lock<Space>>,
    strays: Box<Lock<Strays>>,
    syncs: Box<Lock<Syncs>>,
    returned: Box<Lock<Returned>>,
    forks: Box<Forks>,
    budget: Box<Budget>,
    footprint: Box<Footprint>,
    prefetch_window: Box<PrefetchWindow>,
    counters: Box<Counters>,
    /// Faults that were served with less than a line.
    page_faults: Box<AtomicU64>,
    _far: Region,
}

impl Cache {
    /// Reserves the far range and starts the background threads. A process can do this once.
    pub fn start(config: Config, store: Arc<Store>) -> Result<&'static Cache, StartError> {
        let userfault = open_userfault(config.budget_bytes)?;
        let far =
            Region::at(addresses(&(0..FAR_LINES))).and_then(Region::for_frames).map_err(StartError::NoAddresses)?;
        let budget = Budget::new(config.budget_bytes.min(FAR_BYTES)).map_err(StartError::NoAddresses)?;
        userfault.register(&far.range())?;
        userfault.register(&budget.frames())?;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        store.expect_channels(most_lanes(cores))?;
        // What the process holds already, such as large globals, is no part of what sectors may have a share of.
        let free_bytes = config.budget_bytes.saturating_sub(sys::StatusFile::open()?.size()?.resident_bytes);
        let cache = Cache {
            sectors: Sectors::new(free_bytes, cores)?,
            prefetch_window: Box::new(PrefetchWindow::new(footprint::socket_share_bytes(config.budget_bytes))),
            config,
            cores,
            store,
            userfault,
            table: Table::new()?,
            objects: Objects::new()?,
            records: Records::new()?,
            attributes: attributes::Directory::new()?,
            lanes: Lanes::new()?,
            watching: AtomicBool::new(false),
            was_short: AtomicBool::new(false),
            has_devices: AtomicBool::new(false),
            committed_bytes: AtomicUsize::new(0),
            footprint: Box::default(),
            space: Box::new(Lock::new(Space::new())),
            strays: Box::default(),
            syncs: Box::default(),
            returned: Box::default(),
            forks: Box::default(),
            budget: Box::new(budget),
            counters: Box::new(Counters::new()),
            page_faults: Box::default(),
            _far: far,
        };
        // A second start has failed by now, as the far range is taken.
        let cache = CACHE.get_or_init(|| cache);
        fault::start_handlers(cache)?;
        janitor::start(cache)?;
        sectors::start(cache)?;
        Ok(cache)
    }

    /// The descriptor by which faults arrive. Far memory reads as zeros once no copy of it is open.
    pub fn userfault(&self) -> std::os::fd::BorrowedFd<'_> {
        std::os::fd::AsFd::as_fd(&self.userfault)
    }

    /// The running cache, for handles that could not exist without it.
    fn get() -> &'static Cache {
        CACHE.get().expect("the cache has started")
    }

    /// The object that holds a committed address. Any address may be asked about, far or not.
    #[inline]
    pub fn object_at(&self, address: usize) -> Option<Object> {
        self.table.summary(address).place().map(|place| self.objects.get(place.object))
    }

    /// Where the current value of a far address is.
    #[inline]
    pub fn home(&self, address: usize) -> Home {
        self.table.summary(address).home(address)
    }

    /// The same, in a form that suits a loop over many addresses.
    #[inline]
    pub fn homes(&self) -> Homes<'_> {
        self.table.homes()
    }

    /// The slab and offset of a committed address, wherever its home is.
    #[inline]
    pub fn place(&self, address: usize) -> Option<(Slab, u32)> {
        self.table.summary(address).place().map(|place| (place.slab, place.offset_of(address)))
    }

    /// Moves on after the line's home has stopped being `Lenders` or `Zero` and before any thread can write to it, at
    /// the completion of each drain, and when it is freed or moved. Sample it before asking for the home.
    #[inline]
    pub fn line_version(&self, address: usize) -> u64 {
        self.table.version(address)
    }

    /// What is left of the budget for lines and buffers, once the rest of the process is counted.
    #[inline]
    pub fn budget_bytes(&self) -> usize {
        self.budget.capacity_bytes()
    }

    /// Whether compiled loops should run their original code, because all that is allocated fits locally.
    #[inline]
    pub fn is_roomy(&self) -> bool {
        self.fits_locally() || !self.config.sections
    }

    /// Programs allocate more than they touch, so until memory has once run short a half more is taken to fit.
    #[inline]
    fn fits_locally(&self) -> bool {
        let capacity_bytes = self.budget.capacity_bytes();
        let hope_bytes = if self.was_short.load(Relaxed) { 0 } else { capacity_bytes / 2 };
        self.committed_bytes.load(Relaxed) <= capacity_bytes + hope_bytes
    }

    /// What the cache has done so far.
    pub fn stats(&self) -> Stats {
        self.counters.snapshot(&self.store.stats())
    }

    /// How the budget is divided now.
    pub fn usage(&self) -> Usage {
        let Footprint { other, page_tables, sockets, .. } = &*self.footprint;
        let (other_bytes, page_table_bytes, socket_bytes) = (other.bytes(), page_tables.bytes(), sockets.bytes());
        Usage { other_bytes, page_table_bytes, socket_bytes, ..self.budget.usage() }
    }

    /// The highest measures so far.
    pub fn peaks(&self) -> Peaks {
        let Footprint { total, page_tables, sockets, .. } = &*self.footprint;
        let (page_table_bytes, socket_bytes) = (page_tables.peak_bytes(), sockets.peak_bytes());
        Peaks { total_bytes: total.peak_bytes(), page_table_bytes, socket_bytes }
    }

    /// Ends the job, since bytes that it needs are out of reach.
    fn end_job(&self, error: &Unreachable) -> ! {
        self.end_with(farside_abi::EXIT_UNREACHABLE, error)
    }

    fn end_with(&self, status: i32, error: impl std::fmt::Display) -> ! {
        static ONCE: Once = Once::new();
        ONCE.call_once(|| {
            sys::say(error);
            (self.config.before_exit)();
        });
        sys::exit(status)
    }
}
