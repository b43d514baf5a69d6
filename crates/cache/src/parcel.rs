//! What a request for slivers carries. Its lane owns that until it has completed.

use farside_abi::SLIVER_BYTES;

/// One way of one set, by its number among all ways.
#[derive(Clone, Copy)]
pub(crate) struct Way(pub usize);

/// The memory of one request.
#[derive(Default)]
pub(crate) struct Parcel {
    pub ways: Vec<Way>,
    pub offsets: Vec<u32>,
    pub bytes: Vec<[u8; SLIVER_BYTES]>,
    pub masks: Vec<u64>,
}
