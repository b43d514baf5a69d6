//! What a request for slivers carries. Its lane owns that until it has completed.

use farside_abi::SLIVER_BYTES;

/// One stay of one sliver in one way. No other stay has both the same way and the same name.
#[derive(Clone, Copy)]
pub(crate) struct Stay {
    pub way: u32,
    pub name: u64,
}

/// The memory of one request.
#[derive(Default)]
pub(crate) struct Parcel {
    pub stays: Vec<Stay>,
    pub offsets: Vec<u32>,
    pub bytes: Vec<[u8; SLIVER_BYTES]>,
    pub masks: Vec<u64>,
}
