//! A write that arrives packed.
//!
//! It is unpacked a chunk at a time, and no chunk is kept between turns: a short frame must not tie up a long buffer. So a write
//! of one chunk is checked and applied in one turn. A longer one is unpacked twice: for its checksum as it arrives, then into the slab.

use farside_wire::FrameError;
use farside_wire::packing::{self, PAGE_BYTES};

/// What loops write at a time. It stays in the second-level cache.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;

/// How far a write's blocks have been unpacked.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Unpacked {
    pub block_bytes: usize,
    pub data_bytes: usize,
}

impl Unpacked {
    /// Goes on until it has reached `end_bytes` of data, or no whole block is left. `take` gets each chunk and where it starts.
    /// `end_bytes` and the length of `chunk` are each whole pages, or the length of all the data.
    pub fn advance(
        &mut self,
        blocks: &[u8],
        end_bytes: usize,
        chunk: &mut [u8],
        mut take: impl FnMut(usize, &[u8]),
    ) -> Result<(), FrameError> {
        loop {
            let start = self.data_bytes;
            while self.data_bytes < end_bytes
                && self.data_bytes - start < chunk.len()
                && let Some((taken_bytes, made_bytes)) =
                    packing::unpack_block(&blocks[self.block_bytes..], &mut chunk[self.data_bytes - start..])?
            {
                // Only the last block may be short, so chunks end where blocks do.
                if made_bytes != PAGE_BYTES.min(end_bytes - self.data_bytes) {
                    return Err(FrameError::Malformed);
                }
                self.block_bytes += taken_bytes;
                self.data_bytes += made_bytes;
            }
            if self.data_bytes == start {
                return Ok(());
            }
            take(start, &chunk[..self.data_bytes - start]);
        }
    }
}
