//! The messages between jobs and lenders.
//!
//! A connection opens with a [`handshake`], which proves the cluster's secret both ways and fixes the connection's
//! job and role. After that it carries either [`data`] frames, which read and write slabs, or [`control`] messages,
//! which create, fence, copy and free them. Every frame has a [`Checksum`].
//!
//! Invariant: nothing here reads or writes a socket, and no input, however hostile, makes a decoder panic.

#[cfg(target_endian = "big")]
compile_error!("frames are sent straight from memory, and are little-endian");

mod capacity;
mod checksum;
pub mod control;
pub mod data;
mod fields;
pub mod handshake;
mod ids;
mod member;
mod outlook;
pub mod packing;
mod partners;
mod risks;
mod secret;
mod text;
mod version;
mod whereabouts;

pub use capacity::{
    MAX_SMALL_SLAB_BYTES, MAX_SMALL_SLABS, MIN_LARGE_SHARE_BYTES, SLABS_PER_LARGE_SHARE, SilentJobs, are_two_hosts,
    can_place_copies, can_repair_any_loss, grantable_bytes, large_share_bytes, margin_bytes, most_heap_bytes,
    repairable_bytes, sized_heap_bytes, sized_heap_bytes_with, two_copies_bytes,
};
pub use checksum::Checksum;
pub use fields::{Field, Fields, MAX_FIELDS};
pub use ids::{Class, Epoch, JobId, LenderId, Orders, SlabId};
pub use member::{Member, unify_hosts};
pub use outlook::{Departure, LONGEST_RESTART, Outlook, Whole};
pub use partners::partners;
pub use risks::Risks;
pub use secret::{Secret, random_bytes};
pub use text::{decode_text, sets_direction, visible_text};
pub use version::{SharedVersion, Version};
pub use whereabouts::{Holder, StoredLine, Whereabouts};

/// A slab's size is a multiple of this.
pub const SLAB_UNIT_BYTES: u64 = 2 << 20;
/// The largest slab.
pub const MAX_SLAB_BYTES: u64 = 1 << 30;
/// The most data that one request reads or writes.
pub const MAX_PAYLOAD_BYTES: usize = 2 << 20;
/// The most offsets in one gather or scatter.
pub const MAX_ELEMENTS: usize = 1 << 18;

/// Why a frame was not accepted. The stream's framing is then lost, so the receiver closes the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    /// The bytes changed on the way.
    #[error("a frame's checksum is wrong")]
    Corrupt,
    /// It is over one of the protocol's limits.
    #[error("a frame is too large")]
    Oversized,
    /// It means nothing in this protocol.
    #[error("a frame is malformed")]
    Malformed,
}

impl From<FrameError> for std::io::Error {
    fn from(error: FrameError) -> Self {
        Self::new(std::io::ErrorKind::InvalidData, error)
    }
}

/// Whether a slab may have this size.
pub fn is_slab_size(bytes: u64) -> bool {
    bytes > 0 && bytes <= MAX_SLAB_BYTES && bytes.is_multiple_of(SLAB_UNIT_BYTES)
}
