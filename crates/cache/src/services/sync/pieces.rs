//! Sending copies of memory that the cache does not manage, and whose changes it therefore finds by hashing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_store::lanes::{Purpose, Ticket};
use farside_store::{Class, Op, Slab};
use rangemap::RangeSet;
use twox_hash::XxHash3_128;

use crate::address::overlap;
use crate::eviction::Evictor;
use crate::sys;

/// The unit in which changes are found, and sent.
pub(super) const PIECE_BYTES: usize = 64 << 10;
/// This many are in flight at once.
const BATCH_PIECES: usize = 4;

/// Of what the lenders hold of a piece. `None` if that is unknown, as after a write has failed.
pub(super) type Fingerprint = Option<u128>;

pub(super) fn fingerprint_of(bytes: &[u8]) -> Fingerprint {
    Some(XxHash3_128::oneshot(bytes))
}

/// Something to be read, and where its copy lies.
pub(super) struct Piece<'a, Source> {
    pub source: Source,
    pub place: (Slab, u32),
    pub fingerprint: &'a mut Fingerprint,
}

/// The runs of `pages` that each piece is to hold, by the address of the first one's block. An aligned block of a piece's size is never split,
/// so a full one keeps its piece whatever its neighbours do. Sparse ones of a line share pieces.
pub(super) fn pack(pages: &RangeSet<usize>) -> BTreeMap<usize, Vec<Range<usize>>> {
    let mut blocks = BTreeMap::<usize, Vec<_>>::new();
    for run in pages.iter() {
        for start in (run.start - run.start % PIECE_BYTES..run.end).step_by(PIECE_BYTES) {
            blocks.entry(start).or_default().push(overlap(run, &(start..start + PIECE_BYTES)));
        }
    }
    let bytes_of = |runs: &[Range<usize>]| runs.iter().map(Range::len).sum::<usize>();
    let mut pieces = BTreeMap::<usize, Vec<_>>::new();
    for (start, runs) in blocks {
        if let Some(mut last) = pieces.last_entry()
            && last.key() / LINE_BYTES == start / LINE_BYTES
            && bytes_of(last.get()) + bytes_of(&runs) <= PIECE_BYTES
        {
            last.get_mut().extend(runs);
        } else {
            pieces.insert(start, runs);
        }
    }
    pieces
}

/// Sends the pieces that have changed, and waits for them. `read` is given zeros to fill in. It gives up at the first failure since `since_ns`.
pub(super) fn send_changed<'a, Source>(
    evictor: &'static Evictor,
    pieces: impl Iterator<Item = Piece<'a, Source>>,
    read: impl Fn(&Source, &mut [u8]),
    since_ns: u64,
) {
    let (mut pieces, mut buffers) = (pieces.peekable(), Vec::new());
    while pieces.peek().is_some() && !evictor.failures.any_since(since_ns) {
        buffers.resize(BATCH_PIECES * PIECE_BYTES, 0);
        let (has_failed, mut sent) = (Arc::new(AtomicBool::new(false)), Vec::new());
        for buffer in buffers.chunks_mut(PIECE_BYTES) {
            let changed = pieces.find_map(|piece| {
                buffer.fill(0);
                read(&piece.source, buffer);
                let now = fingerprint_of(buffer);
                (std::mem::replace(piece.fingerprint, now) != now).then_some(piece)
            });
            let Some(Piece { place: (slab, offset), fingerprint, .. }) = changed else { break };
            let op = Op::Write { offset, from: ptr::from_ref(buffer) };
            // SAFETY: the buffer is left alone until the ticket is done.
            sent.push((unsafe { send(evictor, slab, op, &has_failed) }, fingerprint));
        }
        sent.iter().for_each(|(ticket, _)| ticket.finish());
        if has_failed.load(Relaxed) {
            sent.into_iter().for_each(|(_, fingerprint)| *fingerprint = None);
        }
    }
}

/// # Safety
/// The operation's memory stays valid and untouched until the ticket is done.
unsafe fn send(evictor: &'static Evictor, slab: Slab, op: Op, has_failed: &Arc<AtomicBool>) -> Ticket {
    let (has_failed, sent_ns) = (Arc::clone(has_failed), sys::now_ns());
    let purpose = Purpose::fallible_write(move |result| {
        if let Err(error) = result {
            has_failed.store(true, Relaxed);
            evictor.failures.report(&error, sent_ns);
        }
    });
    // SAFETY: passed on to the caller.
    unsafe { evictor.lanes.own().lock().submit(slab, Class::WriteBack, op, purpose) }
}

#[cfg(test)]
mod tests {
    use farside_abi::PAGE_BYTES;

    use super::*;

    #[test]
    fn sparse_blocks_of_a_line_share_pieces_and_no_page_is_left_out() {
        let mut pages = RangeSet::from_iter((0..2 * LINE_BYTES).step_by(2 * PIECE_BYTES).map(|at| at..at + PAGE_BYTES));
        pages.insert(LINE_BYTES / 2..LINE_BYTES / 2 + PIECE_BYTES);
        let pieces = pack(&pages);
        let after_the_full_one = LINE_BYTES / 2 + 2 * PIECE_BYTES;
        assert_eq!(Vec::from_iter(pieces.keys().copied()), [0, LINE_BYTES / 2, after_the_full_one, LINE_BYTES]);
        assert_eq!(RangeSet::from_iter(pieces.into_values().flatten()), pages);
    }
}
