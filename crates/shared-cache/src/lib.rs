//! A coherent software cache of 64-byte *sectors*, which all of a job's threads share.
//!
//! It serves random accesses that can be neither pinned nor privately buffered, such as those among locks and atomics.
//! While a 2 MiB line is *shared*, none of it is mapped, and the home of each of its bytes is its sector if the byte is
//! valid there, else the lenders. Rewritten code reaches those bytes through [`SharedCache`] instead of by their address.
//! As sectors are a home and not a buffer, nothing drains at a release, and atomics and locks work on them.
//!
//! # The interface to the lines
//!
//! This crate maps no memory and opens no socket. It asks its owner for two things, and offers one:
//!
//! - [`Lines`] says whether a line is shared, and makes it so.
//! - [`Lenders`] carries [`Transfer`]s from and to the lenders.
//! - [`Sectors::flush_line`] empties a line, so that the owner can *recall* it for a fault, a hint, a drain or a free.
//!
//! | Module, from the bottom up | What it is |
//! |---|---|
//! | `primitives` | Atomics, SIMD and waiting. `tests/loom.rs` replaces this module alone, and checks the next six |
//! | `sector` | The state of one sector, which `tests::model` checks against two copies and a reordering network |
//! | `ring`, `index`, `predictor` | The *ways* that hold sectors; the set-associative index of those; each thread's guesses |
//! | `table` | Those three together: look-up and replacement |
//! | `occupancy` | Which regions of each line have had sectors |
//! | `recent` | The ways that each thread has just used |
//! | `memory`, `by_slab`, `fetch`, `outbox`, `owner` | The sizes of those parts, a sort by slab, a round of sectors, their write-backs, and the interface above |
//! | `traffic` | Fetches, write-backs and flushes |
//! | `misses`, `runahead`, `access` | What programs and their runahead slices call |
//!
//! # Why an access always sees the latest write
//!
//! - The owner shares a line only when all of it is on the lenders, and after telling other readers to keep out.
//! - A sector is given a way only under its set's lock, by a thread that its line's [`Occupancy`] has then admitted. It is written
//!   only under that way's lock, by a thread that has then seen its line to be shared, and to take stores.
//! - A recall first closes the occupancy and publishes that the line is not shared, and then visits every set of the regions that were
//!   admitted. So no sector is added or written behind it, and it ends only when all are gone, which they are only once they are clean.
//! - An access in place is always right: if its line is shared, it faults, and the fault recalls the line.

mod access;
mod by_slab;
mod fetch;
mod index;
mod memory;
mod misses;
mod occupancy;
mod outbox;
mod owner;
mod predictor;
mod primitives;
mod recent;
mod ring;
mod runahead;
mod sector;
mod table;
#[cfg(test)]
mod tests;
mod traffic;

pub use access::{bytes_in_first_sector, move_short, try_load_again};
pub use fetch::Fetch;
pub use memory::Layout;
pub use misses::{BlockAround, own_sector_misses};
pub use occupancy::Occupancy;
pub use outbox::Transfer;
pub use owner::{Lenders, Lines};
pub use runahead::{PeekContext, Want, take_small_trip};
pub use sector::{PART_BYTES, SectorBytes};
pub use traffic::Sectors;

use std::sync::OnceLock;

/// Loads and stores through sectors. It holds no state but the [`Sectors`] and a hint.
pub struct SharedCache<L, B> {
    lines: L,
    sectors: Sectors<B>,
    block_around: OnceLock<BlockAround>,
}

impl<L: Lines, B: Lenders> SharedCache<L, B> {
    /// Serves accesses from `sectors`, wherever `lines` agrees to share.
    pub fn new(lines: L, sectors: Sectors<B>) -> Self {
        Self { lines, sectors, block_around: OnceLock::new() }
    }

    /// Whether an address is in a shared line.
    #[inline]
    pub fn is_shared(&self, address: usize) -> bool {
        self.lines.is_shared(address)
    }
}
