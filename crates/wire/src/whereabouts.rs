//! What a reader needs to find a heap's bytes without the process that owns them.

use std::net::SocketAddr;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Epoch, LenderId, SlabId, Version};

/// Where a slab was at some moment. It stays good for the bytes that are not written after that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// The slab.
    pub id: SlabId,
    /// Its size.
    pub bytes: u64,
    /// Any complete copy of this epoch or a later one holds every write that had completed, whoever has made the copy.
    pub floor: Epoch,
    /// Unless it is behind this.
    pub version: Version,
    /// Some such copies.
    pub copies: Vec<Holder>,
}

/// A lender with a complete copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Who it is.
    pub lender: LenderId,
    /// Where it listens.
    pub address: SocketAddr,
    /// The epoch in which to read the copy.
    pub epoch: Epoch,
}

/// Where the lenders hold one line of a heap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredLine {
    /// Its address in the heap's process.
    pub start: usize,
    /// Its slab.
    pub slab: Whereabouts,
    /// Where it begins in that slab.
    pub offset: u32,
    /// The addresses that read as zeros, whatever the lenders hold there.
    pub holes: Vec<Range<usize>>,
}
