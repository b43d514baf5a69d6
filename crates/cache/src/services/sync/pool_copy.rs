//! The copy that a sync makes of the heap's local pool. Nothing reads it, as the pool never leaves the job.

use std::ops::Range;

use farside_abi::LINE_BYTES;

use super::pieces::{Fingerprint, PIECE_BYTES, Piece, fingerprint_of, send_changed};
use crate::address::{PAGE_BYTES, PageSet, narrow, page_range};
use crate::eviction::Evictor;
use crate::space::pool_room::Room;
use crate::sys::Lock;

pub(super) struct PoolCopy {
    fingerprints: Lock<Vec<Fingerprint>>,
    evictor: &'static Evictor,
}

impl PoolCopy {
    pub fn new(evictor: &'static Evictor) -> Self {
        Self { fingerprints: Lock::default(), evictor }
    }

    /// Sends the pieces of `pool` that have changed, and waits for them. It gives up at the first failure since `since_ns`.
    ///
    /// The pool starts at a multiple of a piece, and is made of whole ones.
    pub fn update(&self, pool: &Range<usize>, rooms: &[Option<Room>], since_ns: u64) {
        let mut fingerprints = self.fingerprints.lock();
        let count = pool.len().div_ceil(PIECE_BYTES).max(fingerprints.len());
        let of_zeros = fingerprint_of(&vec![0; PIECE_BYTES]);
        fingerprints.resize(count, of_zeros);
        let lines = fingerprints.chunks_mut(LINE_BYTES / PIECE_BYTES).zip(rooms);
        lines.filter(|(_, room)| room.is_some_and(|room| room.is_new)).for_each(|(line, _)| line.fill(of_zeros));
        let pieces =
            (0..pool.len()).step_by(PIECE_BYTES).zip(fingerprints.iter_mut()).filter_map(|(offset, fingerprint)| {
                let place = (rooms[offset / LINE_BYTES]?.slab, narrow(offset % LINE_BYTES));
                Some(Piece { source: pool.start + offset, place, fingerprint })
            });
        send_changed(self.evictor, pieces, |&start, piece| self.read(start, piece), since_ns);
    }

    /// Reads a piece without touching its missing pages, whatever its protection.
    fn read(&self, start: usize, piece: &mut [u8]) {
        let (lines, line) = (self.evictor.lines, start - start % LINE_BYTES);
        let pages = PageSet::from((start - line) / PAGE_BYTES..(start - line + PIECE_BYTES) / PAGE_BYTES);
        for run in lines.present_pages(line).within(&pages).runs() {
            let run = page_range(line, &run);
            lines.restrictions.read_local(run.start, &mut piece[run.start - start..run.end - start]);
        }
    }
}
