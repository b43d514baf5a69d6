//! The runtime's half of the general tier: whole-program runahead, for code that fits no pattern.
//!
//! General code sends every access through the shared cache. Now and then it hands its live values to an [`episode`],
//! which runs the speculative twin of that code a few thousand steps ahead. The twin sees [`memory`] through a private
//! [`overlay`]. Each iteration that lacks a sector is [suspended](pass) until a round has fetched that, so the real run finds them all.
//!
//! **Invariant:** an episode writes only its own memory, and reads only what a runahead slice may read.

mod addresses;
mod blocks;
mod boundaries;
mod calls;
mod episode;
mod far;
mod input;
mod library;
mod memory;
mod overlay;
mod pass;
mod pointers;
mod registry;
mod room;
mod scanning;
mod sites;
mod stacks;
mod sweeps;
mod tables;
mod windows;

pub(crate) use episode::{note_landmark, note_miss};
