//! The calls that compiled loops make, and the sections behind them.
//!
//! A thread that runs a rewritten nest has a [`frame`] for it, with an access slot for each access. An access that
//! misses its slot [calls] the frame, which hands it to its [section]. The section serves it from a private
//! [buffer](buffers), or prepares for it to run in place.
//!
//! | Folder | What it serves |
//! |---|---|
//! | [`mapped`] | Any access, in place, with hints about whole lines |
//! | [`stream`] | Loads and updates that follow one cursor |
//! | [`mod@write`] | Stores that are not read back |
//! | [`gather`] | Records at random addresses |
//! | [`kept`] | What streams fetch again and again, from spare budget |
//! | [`shared`] | Random accesses among locks, atomics and calls, through the shared cache |
//! | [`runahead`] | The slices that compute addresses ahead of a loop |
//! | [`general`] | Loops that fit no pattern, whose twins run ahead of them |
//! | [`governing`] | The measurements by which the governor gets a nest out of a crawl |
//!
//! # Why buffers never change an answer
//!
//! Buffers are a thread's load and store buffers, like a processor's, and three rules keep them invisible.
//!
//! 1. **Other threads.** Stores *drain* (are written home and acknowledged) whenever the thread leaves the nest, which it
//!    does before every release. Its return is an acquire, and buffered loads survive that only if their object's version
//!    is unchanged. Stores to mapped or shared lines change no version, so copies from those are *unversioned*, and never
//!    survive. Appends to an object that no buffer has read yet are only sent; whoever next uses them waits for the rest.
//! 2. **This thread.** A section buffers only objects that it has [claimed](claims), and no access slot of the frame ever
//!    covers an address that conflicts with a claim. So a conflicting access misses, and the claim is given up first.
//!    When the allocator frees or fills a block, that is a store to all of the block's object. Where claims would
//!    end at every iteration, the frame tells conflicts by the sector instead.
//! 3. **Runahead.** Every buffered byte is found by its address, so a wrong prediction is only a miss.
//!
//! A nest runs as a critical section, so a signal handler never finds a buffer half written: the loop [`polls`], and
//! leaves before the handler runs. Only [`faults`] cannot wait for that.
//!
//! This crate knows nothing of profiles or plans, and nothing of how lines are mapped.

mod boundaries;
mod buffer_policy;
mod buffers;
mod calls;
mod claims;
mod counters;
mod faults;
mod frame;
mod gather;
mod general;
mod governing;
mod handle;
mod job;
mod kept;
mod mapped;
mod nests;
mod polls;
mod readable;
mod restrictions;
mod runahead;
mod section;
mod shared;
mod stack;
mod stream;
mod thread;
mod write;

pub use buffer_policy::{stop_buffering, watch_for_debugger};
pub use calls::expect;
pub use calls::shared::{IMITATED, slowly};
pub use counters::{prefetch_stats, stats};
pub use faults::{end_fault_handler, leave_by_jump, run_fault_handler};
pub use job::{Blocks, Config, earlier_loop_stats, note_forked};
pub use nests::{forbid_nests, has_entered_a_nest, loop_stats};
pub use restrictions::{avoid, avoid_hole, quiesce};
pub use thread::{empty_buffers, give_back_unused, is_any_thread_in_a_nest};

/// Makes rewritten loops run. Until it is called, they all run their original code. Call it on the main thread.
pub fn start(cache: &'static farside_cache::Cache, config: Config) {
    cache.shared.set_block_finder(config.block_around);
    job::start(cache, config, thread::rest_other_frames);
    calls::shared::start(cache);
    write::overdue::start();
    kept::start(cache);
}
