//! Lets a copy take writes while it is being filled from another, without an older byte ever landing on a newer one.
//!
//! The job sends a write to this copy only after the source has acknowledged it. So a piece that is asked for after the
//! write has come here already contains it, and a piece that has landed is simply written to. That leaves the few pieces
//! that are on their way: they may have been read before the write. For those, the bytes written are noted, and kept when
//! the piece lands. So a write never waits, and the notes take an eighth of what is on its way, however large the slab.

use std::collections::VecDeque;
use std::ops::Range;

use farside_wire::data::{Body, Pattern, Shape};

#[derive(Debug)]
struct Piece {
    range: Range<usize>,
    /// A bit for each byte that has been written since the piece was first asked for. Empty if none has.
    written: Vec<u8>,
}

/// The pieces of a copy that have been asked for and have not landed, in order.
#[derive(Debug, Default)]
pub struct Fill {
    pieces: VecDeque<Piece>,
}

impl Fill {
    /// Call this before the source is asked for `range`. It follows the last piece, or is one that is asked for again.
    pub fn expect(&mut self, range: Range<usize>) {
        if self.pieces.back().is_none_or(|last| last.range.end <= range.start) {
            self.pieces.push_back(Piece { range, written: Vec::new() });
        }
    }

    /// Whether this piece is the one to land next.
    pub(crate) fn is_next(&self, range: &Range<usize>) -> bool {
        self.pieces.front().is_some_and(|piece| piece.range == *range)
    }

    /// Notes bytes that a write sets. No piece may land between this call and the write.
    pub fn note_bytes(&mut self, bytes: Range<usize>) {
        let (Some(first), Some(last)) = (self.pieces.front(), self.pieces.back()) else { return };
        if bytes.end <= first.range.start || last.range.end <= bytes.start {
            return;
        }
        for Piece { range, written } in &mut self.pieces {
            let overlap = bytes.start.max(range.start)..bytes.end.min(range.end);
            if !overlap.is_empty() {
                written.resize(range.len().div_ceil(8), 0);
                set_bits(written, overlap.start - range.start..overlap.end - range.start);
            }
        }
    }

    /// Likewise, for some of a write's bytes, rows or elements.
    pub(crate) fn note_write(&mut self, shape: &Shape, body: &Body<'_>, items: Range<usize>) {
        let (offset, width) = (shape.offset as usize, shape.width as usize);
        match (shape.pattern, body.mask) {
            (Pattern::Range, _) => self.note_bytes(offset + items.start..offset + items.end),
            (Pattern::Rows, mask) => {
                for row in items.filter(|&row| mask.is_none_or(|mask| is_set(mask, row))) {
                    let start = offset + row * shape.stride as usize;
                    self.note_bytes(start..start + width);
                }
            }
            (Pattern::Elements, None) => {
                let starts = body.offsets[items].iter().map(|offset| offset.get() as usize);
                starts.for_each(|start| self.note_bytes(start..start + width));
            }
            (Pattern::Elements, Some(mask)) => {
                for element in items {
                    let start = body.offsets[element].get() as usize;
                    let selected = (0..width).filter(|byte| is_set(mask, element * width + byte));
                    selected.for_each(|byte| self.note_bytes(start + byte..start + byte + 1));
                }
            }
        }
    }

    /// The oldest piece has arrived. Calls `store` for each run of its bytes, counted from its start, that no write has set.
    ///
    /// # Panics
    /// If no piece is expected.
    pub fn land(&mut self, mut store: impl FnMut(Range<usize>)) {
        let Piece { range, written } = self.pieces.pop_front().expect("a piece lands only after it was asked for");
        let mut start = 0;
        for (index, _) in written.iter().enumerate().filter(|(_, bits)| **bits != 0) {
            for byte in (index * 8..index * 8 + 8).filter(|&byte| is_set(&written, byte)) {
                if start < byte {
                    store(start..byte);
                }
                start = byte + 1;
            }
        }
        if start < range.len() {
            store(start..range.len());
        }
    }
}

fn is_set(bits: &[u8], bit: usize) -> bool {
    bits[bit / 8] >> (bit % 8) & 1 != 0
}

fn set_bits(bits: &mut [u8], range: Range<usize>) {
    let head = range.start..range.end.min(range.start.next_multiple_of(8));
    let tail = head.end.max(range.end / 8 * 8)..range.end;
    bits[head.end / 8..tail.start / 8].fill(u8::MAX);
    head.chain(tail).for_each(|bit| bits[bit / 8] |= 1 << (bit % 8));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_lands_on_exactly_the_bytes_that_were_not_written_while_it_was_on_its_way() {
        for (start, end) in (0..70).flat_map(|start| (start..70).map(move |end| (start, end))) {
            let (mut fill, mut landed) = (Fill::default(), Vec::new());
            [3..30, 30..60, 3..30].into_iter().for_each(|piece| fill.expect(piece));
            fill.note_bytes(start..end);
            fill.expect(60..70);
            for piece_start in [3, 30, 60] {
                fill.land(|run| landed.extend(run.map(|byte| piece_start + byte)));
            }
            assert_eq!(landed, Vec::from_iter((3..70).filter(|byte| !(start..end.min(60)).contains(byte))));
        }
    }
}
