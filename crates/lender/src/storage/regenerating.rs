//! For tests only: slab contents that are regenerated instead of kept, so that one machine can lend terabytes.
//!
//! A page is *predictable* if each of its words is the one before plus [`STEP`]. Every written page is checked for that,
//! and only its first word is kept. Any other page is kept whole, so reads always return what was written. The process
//! aborts if those pages outgrow [`MAX_KEPT_BYTES`], since the capacity that it has promised does not exist.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use farside_wire::SLAB_UNIT_BYTES;
use farside_wire::data::{Body, Pattern, Shape};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Odd and large, so that predictable pages do not shrink when they are packed.
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;
const WORD_BYTES: usize = 8;
const PAGE_BYTES: usize = 4096;
#[expect(clippy::cast_possible_truncation, reason = "2 MiB")]
const UNIT_PAGES: usize = SLAB_UNIT_BYTES as usize / PAGE_BYTES;
const MAX_KEPT_BYTES: usize = 1 << 30;

static KEPT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// A page that is not predictable.
#[derive(Debug)]
struct Kept(Box<[u8; PAGE_BYTES]>);

impl Kept {
    fn new(bytes: &[u8; PAGE_BYTES]) -> Self {
        if KEPT_BYTES.fetch_add(PAGE_BYTES, Ordering::Relaxed) >= MAX_KEPT_BYTES {
            eprintln!("this test lender was sent more than {MAX_KEPT_BYTES} bytes that are not predictable");
            std::process::abort();
        }
        Self(Box::new(*bytes))
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        KEPT_BYTES.fetch_sub(PAGE_BYTES, Ordering::Relaxed);
    }
}

/// 2 MiB of a slab. A page that has neither a first word nor kept bytes is all zeros.
#[derive(Debug, Default)]
struct Unit {
    first_words: Vec<Option<NonZeroU64>>,
    kept: FxHashMap<usize, Kept>,
}

impl Unit {
    fn load(&self, page: usize, offset: usize, out: &mut [u8]) {
        let Some(first) = self.first_words.get(page).copied().flatten() else {
            return match self.kept.get(&page) {
                Some(kept) => out.copy_from_slice(&kept.0[offset..][..out.len()]),
                None => out.fill(0),
            };
        };
        let word_at = |offset: usize| first.get().wrapping_add(STEP.wrapping_mul((offset / WORD_BYTES) as u64));
        if (offset | out.len()).is_multiple_of(WORD_BYTES) {
            let mut word = word_at(offset);
            for bytes in out.as_chunks_mut().0 {
                (*bytes, word) = (word.to_le_bytes(), word.wrapping_add(STEP));
            }
        } else {
            (offset..).zip(out).for_each(|(at, byte)| *byte = word_at(at).to_le_bytes()[at % WORD_BYTES]);
        }
    }

    fn store(&mut self, page: usize, offset: usize, data: &[u8]) {
        let mut merged;
        let whole: &[u8; PAGE_BYTES] = if let Ok(whole) = data.try_into() {
            whole
        } else {
            merged = [0; PAGE_BYTES];
            self.load(page, 0, &mut merged);
            merged[offset..][..data.len()].copy_from_slice(data);
            &merged
        };
        let words = whole.as_chunks().0;
        let first = u64::from_le_bytes(words[0]);
        let (mut expected, mut differences) = (first, 0);
        for &word in words {
            differences |= u64::from_le_bytes(word) ^ expected;
            expected = expected.wrapping_add(STEP);
        }
        self.first_words.resize(UNIT_PAGES, None);
        self.first_words[page] = NonZeroU64::new(first).filter(|_| differences == 0);
        if self.first_words[page].is_some() || whole == &[0; PAGE_BYTES] {
            self.kept.remove(&page);
        } else {
            self.kept.insert(page, Kept::new(whole));
        }
    }
}

/// The contents of one copy of a slab.
#[derive(Debug)]
pub(crate) struct Regenerated {
    units: Vec<Mutex<Unit>>,
}

impl Regenerated {
    pub fn new(bytes: u64) -> Self {
        Self { units: (0..bytes / SLAB_UNIT_BYTES).map(|_| Mutex::default()).collect() }
    }

    pub fn bytes(&self) -> usize {
        self.units.len() * UNIT_PAGES * PAGE_BYTES
    }

    /// As `Access::read`.
    pub fn read(&self, shape: &Shape, body: &Body<'_>, items: Range<usize>, out: &mut [u8]) {
        let (offset, width) = (shape.offset as usize, shape.width as usize);
        match shape.pattern {
            Pattern::Range => self.load(offset + items.start, out),
            Pattern::Elements => {
                let elements = body.offsets[items].iter().zip(out.chunks_exact_mut(width));
                elements.for_each(|(offset, element)| self.load(offset.get() as usize, element));
            }
            Pattern::Rows => {
                let mut column = 0;
                for field in body.fields.iter().flat_map(|fields| fields.as_slice()) {
                    let (first, width) = (offset + usize::from(field.offset), usize::from(field.width));
                    for row in items.clone() {
                        self.load(first + row * shape.stride as usize, &mut out[column + row * width..][..width]);
                    }
                    column += shape.count as usize * width;
                }
            }
        }
    }

    /// As `Access::write`.
    pub fn write(&self, shape: &Shape, body: &Body<'_>, items: Range<usize>) {
        let (offset, width) = (shape.offset as usize, shape.width as usize);
        let is_selected = |bit: usize| body.mask.is_none_or(|mask| mask[bit / 8] >> (bit % 8) & 1 != 0);
        match shape.pattern {
            Pattern::Range => self.store(offset + items.start, &body.data[items]),
            Pattern::Rows => {
                for row in items.filter(|&row| is_selected(row)) {
                    self.store(offset + row * shape.stride as usize, &body.data[row * width..][..width]);
                }
            }
            Pattern::Elements => {
                for byte in (items.start * width..items.end * width).filter(|&byte| is_selected(byte)) {
                    self.store(body.offsets[byte / width].get() as usize + byte % width, &body.data[byte..=byte]);
                }
            }
        }
    }

    pub fn store(&self, offset: usize, data: &[u8]) {
        self.each_page(offset, data.len(), |unit, page, offset, part| unit.store(page, offset, &data[part]));
    }

    fn load(&self, offset: usize, out: &mut [u8]) {
        self.each_page(offset, out.len(), |unit, page, offset, part| unit.load(page, offset, &mut out[part]));
    }

    /// Visits a page's unit, its index there, an offset in it, and the part of `0..bytes` that lies at that offset.
    fn each_page(&self, start: usize, bytes: usize, mut visit: impl FnMut(&mut Unit, usize, usize, Range<usize>)) {
        let mut done = 0;
        while done < bytes {
            let (page, offset) = ((start + done) / PAGE_BYTES, (start + done) % PAGE_BYTES);
            let end = bytes.min(done + PAGE_BYTES - offset);
            visit(&mut self.units[page / UNIT_PAGES].lock(), page % UNIT_PAGES, offset, done..end);
            done = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_return_what_was_written_and_only_unpredictable_pages_are_kept() {
        let predictable = Vec::from_iter((1..=2048).flat_map(|index| STEP.wrapping_mul(index).to_le_bytes()));
        let (slab, mut model) = (Regenerated::new(SLAB_UNIT_BYTES), vec![0; predictable.len()]);
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let [written, read] = [(); 2].map(|()| rng.usize(..model.len())).map(|at| at..rng.usize(at..=model.len()));
            model[written.clone()].copy_from_slice(&predictable[written.clone()]);
            model[written.clone()].iter_mut().take(rng.usize(..2)).for_each(|byte| *byte ^= 1);
            slab.store(written.start, &model[written]);
            let mut out = vec![0xee; read.len()];
            slab.load(read.start, &mut out);
            assert!(out == model[read]);
        }
        slab.store(0, &predictable);
        assert!(slab.units[0].lock().kept.is_empty());
    }
}
