//! What a request for sectors carries. Its lane owns that until it has completed.

/// The unit in which sectors are written back. Most stores change only one.
pub(crate) const PART_BYTES: usize = 16;

/// One stay of one sector in one way. No other stay has both the same way and the same name.
#[derive(Clone, Copy)]
pub(crate) struct Stay {
    pub way: u32,
    pub name: u64,
}

/// The memory of one request.
#[derive(Default)]
pub(crate) struct Parcel {
    pub stays: Vec<Stay>,
    /// One for each sector that is fetched, or for each part that is sent.
    pub offsets: Vec<u32>,
    pub bytes: Vec<u8>,
    pub masks: Vec<u16>,
}
