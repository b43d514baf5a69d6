//! The far address space: objects, the homes of lines, the local budget and the safety net.
//!
//! Far memory is one fixed address range, cut into 2 MiB *lines*. An [`Object`] is a run of lines, striped over
//! slabs. Each line is in one state of the machine in [`protocol`], which says where its bytes are. A line is
//! mapped whole, by moving a huge *frame* into place, or is split into the pages that faults asked for, or is
//! *shared*: not mapped at all, and reached through the small *slivers* that rewritten code asks for.
//!
//! Addresses are `usize`. Wherever a line is asked for, any address inside it will do.
//!
//! # Invariants
//!
//! - The cache knows nothing of loops, and never calls the far allocator.
//! - Only `transition` changes a line's state or mapping, under that line's lock, as [`protocol`] tells it to.
//! - Locks are taken in the order: space, slivers, lane, strays, line, budget, set. Nobody holds two lanes, and nobody waits for
//!   the network or touches an unmapped far address while holding a line.
//! - Signals are blocked under every lock that a fault may need, since a signal handler may touch far memory. A
//!   set of slivers is locked too briefly for that, so there they are [postponed](postpone_signal).
//! - Nobody depends on a sleeping thread: whoever waits for a request pumps the lane that it is on.
//! - The thread that wants a line does the work. Other threads only serve faults and tidy up.

mod address;
mod allocation;
mod budget;
mod buffer;
mod cache;
mod config;
mod eviction;
mod extent;
mod fault;
mod guard;
mod hints;
mod janitor;
mod lane;
mod mapping;
mod object;
pub mod protocol;
mod queue;
mod readahead;
mod slivers;
mod stats;
mod sync;
mod sys;
mod table;
mod transition;
mod unwatched;

pub use farside_store::{Class, Op, Refused, Slab, Store, Unreachable};

pub use address::{PAGE_BYTES, PageSet};
pub use allocation::AllocError;
pub use buffer::Buffer;
pub use cache::Cache;
pub use config::{Config, MIN_BUDGET_BYTES, StartError, check};
pub use hints::Hold;
pub use lane::{Lane, LaneGuard, Ticket};
pub use object::{Object, ObjectSpec};
pub use protocol::Intent;
pub use slivers::{Want, own_sliver_misses};
pub use stats::{Stats, Usage};
pub use sys::{Brief, Fault, FaultListener, SignalMask, Userfault, postpone_signal};
pub use table::{Home, Homes};
