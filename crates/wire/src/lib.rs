//! The messages between jobs and lenders.
#![allow(dead_code)]

mod fields;
mod ids;
mod secret;

pub use fields::{Field, Fields, MAX_FIELDS};
pub use ids::{Class, Epoch, JobId, LenderId, Member, SlabId};
pub use secret::{Secret, random_bytes};

/// A slab's size is a multiple of this.
pub const SLAB_UNIT_BYTES: u64 = 2 << 20;
/// The largest slab.
pub const MAX_SLAB_BYTES: u64 = 1 << 30;
/// The most data that one request reads or writes.
pub const MAX_PAYLOAD_BYTES: usize = 2 << 20;
/// The most offsets in one gather or scatter.
pub const MAX_ELEMENTS: usize = 1 << 18;
