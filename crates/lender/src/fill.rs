//! Lets a copy take writes while it is being filled from another, and says which of its bytes it has.
//!
//! It *has* a byte once that has been written or has landed, and a piece lands only on bytes that it lacks. So a write never waits
//! for a piece, and the source need not have the write yet.
//!
//! Runs of bytes merge, so sweeps and pages need few notes. Scattered elements need one each. All of a lender's copies share
//! an allowance for notes, beyond which writes are refused until their copy is complete.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use farside_wire::data::{Body, Pattern, Shape};
use rangemap::RangeSet;
use rustc_hash::FxHashMap;

/// Shorter runs are noted by a bit for each byte, in blocks of this size.
const BLOCK_BYTES: usize = u128::BITS as usize;

/// The bytes that an incomplete copy has.
#[derive(Debug, Default)]
pub struct Fill {
    runs: RangeSet<usize>,
    /// By their index.
    blocks: FxHashMap<usize, u128>,
    /// The memory that the notes of all the lender's copies take, and this one's part of that.
    all_notes_bytes: Arc<AtomicUsize>,
    notes_bytes: usize,
}

impl Fill {
    pub(crate) fn new(all_notes_bytes: Arc<AtomicUsize>) -> Self {
        Self { runs: RangeSet::new(), blocks: FxHashMap::default(), all_notes_bytes, notes_bytes: 0 }
    }

    /// Notes bytes that a write sets. No piece may land between this call and the write.
    pub fn note(&mut self, bytes: Range<usize>) {
        if bytes.len() >= BLOCK_BYTES {
            self.runs.insert(bytes);
        } else if !self.is_in_a_run(&bytes) {
            blocks_of(bytes).for_each(|(index, bits)| *self.blocks.entry(index).or_default() |= bits);
        }
        self.recount();
    }

    /// Likewise, for some of a write's bytes, rows or elements.
    pub(crate) fn note_write(&mut self, shape: &Shape, body: &Body<'_>, items: Range<usize>) {
        each_run(shape, body, items, |run| self.note(run));
    }

    /// Whether all of these bytes have been written or have landed.
    pub fn has(&self, bytes: Range<usize>) -> bool {
        let is_noted = |(index, bits)| self.blocks.get(&index).is_some_and(|noted| noted & bits == bits);
        self.is_in_a_run(&bytes) || self.runs.gaps(&bytes).flat_map(blocks_of).all(is_noted)
    }

    /// A piece has arrived. Calls `store` for each run of its bytes that the copy lacks, counted from the piece's start.
    pub fn land(&mut self, piece: Range<usize>, mut store: impl FnMut(Range<usize>)) {
        let mut store = |run: Range<usize>| {
            if !run.is_empty() {
                store(run.start - piece.start..run.end - piece.start);
            }
        };
        for gap in self.runs.gaps(&piece) {
            let mut start = gap.start;
            for (index, bits) in blocks_of(gap.clone()).take_while(|_| !self.blocks.is_empty()) {
                let mut written = self.blocks.get(&index).map_or(0, |noted| noted & bits);
                while written != 0 {
                    let first = written.trailing_zeros() as usize;
                    let end = first + (written >> first).trailing_ones() as usize;
                    store(start..index * BLOCK_BYTES + first);
                    (start, written) = (index * BLOCK_BYTES + end, written & !bits_of(first..end));
                }
            }
            store(start..gap.end);
        }
        if !self.blocks.is_empty() {
            (piece.start.div_ceil(BLOCK_BYTES)..piece.end / BLOCK_BYTES).for_each(|it| _ = self.blocks.remove(&it));
            self.blocks.shrink_to(2 * self.blocks.len());
        }
        self.runs.insert(piece);
        self.recount();
    }

    /// The copy has all its `bytes`. Those of pieces that were written whole, and never landed, are still noted one by one.
    pub(crate) fn finish(&mut self, bytes: usize) {
        self.blocks = FxHashMap::default();
        self.runs.insert(0..bytes);
        self.recount();
    }

    fn is_in_a_run(&self, bytes: &Range<usize>) -> bool {
        bytes.is_empty() || self.runs.get(&bytes.start).is_some_and(|run| bytes.end <= run.end)
    }

    fn recount(&mut self) {
        let bytes = (self.runs.len() + self.blocks.capacity()) * size_of::<(usize, u128)>();
        if bytes != self.notes_bytes {
            self.all_notes_bytes.fetch_add(bytes.wrapping_sub(self.notes_bytes), Ordering::Relaxed);
            self.notes_bytes = bytes;
        }
    }
}

impl Drop for Fill {
    fn drop(&mut self) {
        self.all_notes_bytes.fetch_sub(self.notes_bytes, Ordering::Relaxed);
    }
}

/// The blocks that these bytes lie in, each with the bits that stand for them. There is at least one byte.
fn blocks_of(bytes: Range<usize>) -> impl Iterator<Item = (usize, u128)> {
    (bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)).map(move |index| {
        let first = index * BLOCK_BYTES;
        (index, bits_of(bytes.start.saturating_sub(first)..BLOCK_BYTES.min(bytes.end - first)))
    })
}

fn bits_of(bytes: Range<usize>) -> u128 {
    u128::MAX >> (BLOCK_BYTES - bytes.len()) << bytes.start
}

/// Visits the bytes of the slab that some of a write's items set.
fn each_run(shape: &Shape, body: &Body<'_>, items: Range<usize>, mut visit: impl FnMut(Range<usize>)) {
    let (offset, width) = (shape.offset as usize, shape.width as usize);
    let is_selected = |bit: usize| body.mask.is_none_or(|mask| mask[bit / 8] >> (bit % 8) & 1 != 0);
    let mut visit = |start: usize, bytes: usize| visit(start..start + bytes);
    match shape.pattern {
        Pattern::Range => visit(offset + items.start, items.len()),
        Pattern::Rows => {
            items.filter(|&row| is_selected(row)).for_each(|row| visit(offset + row * shape.stride as usize, width));
        }
        Pattern::Elements if body.mask.is_none() => {
            body.offsets[items].iter().for_each(|start| visit(start.get() as usize, width));
        }
        Pattern::Elements => {
            let selected = (items.start * width..items.end * width).filter(|&byte| is_selected(byte));
            selected.for_each(|byte| visit(body.offsets[byte / width].get() as usize + byte % width, 1));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_lands_on_exactly_the_bytes_that_were_neither_written_nor_landed_on() {
        const BYTES: usize = 3000;
        for mut rng in (0..300).map(fastrand::Rng::with_seed) {
            let notes_bytes = Arc::<AtomicUsize>::default();
            let (mut fill, mut has) = (Fill::new(Arc::clone(&notes_bytes)), [false; BYTES]);
            for _ in 0..60 {
                let [changed, asked] = [(); 2].map(|()| {
                    let (start, most) = (rng.usize(..BYTES), rng.choice([3, 40, 400]).unwrap());
                    start..BYTES.min(start + rng.usize(1..most))
                });
                if rng.u8(..4) == 0 {
                    let mut landed = Vec::new();
                    fill.land(changed.clone(), |run| landed.extend(run.map(|byte| changed.start + byte)));
                    assert_eq!(landed, Vec::from_iter(changed.clone().filter(|&byte| !has[byte])));
                } else {
                    fill.note(changed.clone());
                }
                has[changed].fill(true);
                assert_eq!(fill.has(asked.clone()), !has[asked].contains(&false));
            }
            drop(fill);
            assert_eq!(notes_bytes.load(Ordering::Relaxed), 0);
        }
    }
}
