//! The allocator over far objects.
//!
//! | A request of | is a | and comes from |
//! |---|---|---|
//! | up to 32 KiB | *slot* in a *span* of one size class | the thread's cache, refilled from an arena |
//! | up to 8 MiB (4 MiB at a planned site) | *run* of pages | an arena |
//! | more | *object* of its own | the [`Backing`] |
//!
//! Lenders hold what rounding wastes. So once many objects fill their last lines badly, further such blocks are runs.
//! So are a planned site's, once there are thousands of objects.
//!
//! There is one arena for each planned allocation site and a general one; each is a single far object. Before the
//! general arena comes the *pool*, a little ordinary memory, so that locks, queues and short-lived temporaries are
//! never evicted. A thread that allocates a lot at one site gets lines of its own there, its *plots*. A small heap has
//! only a few of either: see `permits`.
//!
//! **Invariant:** no metadata lives in the memory that is handed out, and this crate never dereferences it. So an
//! evicted block costs nothing to free. Zeroing and copying are the [`Backing`]'s, and are asked for with no lock held.
//! `malloc` and `free` fault only on `bitmaps` that did not fit in local memory. They then hold a size class's lock,
//! which is safe because serving a fault never calls the heap.
//!
//! **Lock order:** the areas of mappings, then a size class, then an arena's pages or the far bitmaps.

mod areas;
mod arena;
mod backing;
mod bitmaps;
mod class;
mod extents;
#[cfg(test)]
mod fake;
mod heap;
mod pages;
mod permits;
mod plot;
mod spans;
mod table;
mod thread_cache;

pub use backing::{Allowances, Backing, Exhausted, ObjectRequest, Purpose, Site};
pub use class::MIN_ALIGN_BYTES;
pub use farside_abi::PAGE_BYTES;
pub use heap::{Access, Claim, Config, Heap, MappingError, Request, Usage};
pub use thread_cache::ThreadCache;

/// The unit of spans, and of the table that says what an address is.
const GRANULE_BYTES: usize = 16 << 10;
/// A block or a span may waste this fraction of itself, which docs/jobs/sizing.md allows for. Gaps between runs take as much.
const OWN_WASTE_DIVISOR: usize = 20;

/// A planned allocation site: one more than its index in the table of sites, or 0 for none.
pub type Tag = u32;
