//! Where a line's extents end, guessed from what its pages look like.
//!
//! A column of small integers leaves the upper bytes of its words zero, text leaves none, and a column of pointers has a
//! pattern of its own. So a change in which of a word's bytes are in use marks a boundary, with no help from the program.

use std::ops::Range;

use farside_abi::PAGE_BYTES;

use super::LINE_PAGES;

/// The words in a page.
pub const PAGE_WORDS: usize = PAGE_BYTES / size_of::<u64>();
/// The words of a page that are looked at. Its start is often a header.
const SAMPLE: Range<usize> = PAGE_WORDS / 2..PAGE_WORDS / 2 + 16;

/// A bit for each byte of a word that is not always zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Look(pub u8);

impl Look {
    /// From a sample of the page.
    pub fn of(page: &[u64; PAGE_WORDS]) -> Self {
        let bytes = page[SAMPLE].iter().fold(0, |bits, word| bits | word).to_le_bytes();
        Self(bytes.iter().fold(0, |look, &byte| look << 1 | u8::from(byte != 0)))
    }
}

/// What each page of a line looked like when it was last written back. Until one has been, all look alike.
#[derive(Debug, Default)]
pub struct Extents(Option<Box<[Look; LINE_PAGES]>>);

/// The extent that goes on from some page.
#[derive(Debug, PartialEq, Eq)]
pub struct Extent {
    /// How many pages are left of it, as far as it lies in the line.
    pub pages: usize,
    /// It begins at that page.
    pub begins: bool,
}

impl Extents {
    /// Notes a page that is being written back.
    pub fn note(&mut self, page: usize, look: Look) {
        self.0.get_or_insert_with(|| Box::new([Look::default(); LINE_PAGES]))[page] = look;
    }

    /// What a page looked like.
    pub fn look(&self, page: usize) -> Look {
        self.0.as_ref().map_or(Look::default(), |looks| looks[page.min(LINE_PAGES - 1)])
    }

    /// An extent's first and last pages are shared with its neighbours, or hold a header or a trailer, and so may look like
    /// anything. One odd page does not end it.
    pub fn from(&self, page: usize) -> Extent {
        let [second, third, fourth] = [1, 2, 3].map(|step| self.look(page + step));
        let model = if second == fourth { second } else { third };
        let is_other = |first: usize| self.look(first) != model && self.look(first + 1) != model;
        let end = (page + 2..LINE_PAGES).find(|&first| is_other(first)).map_or(LINE_PAGES, |first| first + 2);
        Extent { pages: end.min(LINE_PAGES) - page, begins: page.checked_sub(2).is_some_and(is_other) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extent_ends_where_other_bytes_are_in_use() {
        let mut extents = Extents::default();
        let columns = [(30, 7), (1, 0), (9, 200), (30, u64::MAX), (5, 1 << 40)];
        let words = columns.into_iter().flat_map(|(pages, word)| std::iter::repeat_n(word, pages));
        words.enumerate().for_each(|(page, word)| extents.note(page, Look::of(&[word; PAGE_WORDS])));
        let from = |page| (page + extents.from(page).pages, extents.from(page).begins);
        assert_eq!([10, 39, 40, 50, 100].map(from), [(42, false), (72, true), (72, true), (72, false), (512, false)]);
    }
}
