//! Sets of the pages of one line.

use std::ops::Range;

use farside_abi::{LINE_BYTES, PAGE_BYTES};

/// The pages in a line.
pub const LINE_PAGES: usize = LINE_BYTES / PAGE_BYTES;

/// A set of the pages of one line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageSet([u64; LINE_PAGES / 64]);

impl PageSet {
    /// The whole line.
    pub const ALL: Self = Self([u64::MAX; LINE_PAGES / 64]);

    /// Whether a page, by its number in the line, is in the set.
    pub fn contains(&self, page: usize) -> bool {
        self.0[page / 64] >> (page % 64) & 1 == 1
    }

    /// Whether it has no page.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// A bit for each page.
    pub fn words(&self) -> &[u64] {
        &self.0
    }

    /// Adds some pages.
    pub fn insert(&mut self, pages: Range<usize>) {
        *self = self.with(&pages.into());
    }

    /// The size of its pages together.
    pub fn bytes(&self) -> usize {
        self.len() * PAGE_BYTES
    }

    /// How many pages it has.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// The pages of both sets.
    pub fn with(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }

    /// The pages of this set that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & !other.0[word]))
    }

    /// The pages of this set that are in `other` too.
    pub fn within(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }

    /// The first page of the set from `page` on.
    pub fn first_from(&self, page: usize) -> Option<usize> {
        let rest = self.within(&(page..LINE_PAGES).into());
        let word = rest.0.iter().position(|&bits| bits != 0)?;
        Some(64 * word + rest.0[word].trailing_zeros() as usize)
    }

    /// The last page of the set before `page`.
    pub fn last_before(&self, page: usize) -> Option<usize> {
        let rest = self.within(&(0..page).into());
        let word = rest.0.iter().rposition(|&bits| bits != 0)?;
        Some(64 * word + rest.0[word].ilog2() as usize)
    }

    /// How many pages in a row are in the set, going up from `page`.
    pub fn run_from(&self, page: usize) -> usize {
        Self::ALL.without(self).first_from(page).unwrap_or(LINE_PAGES).saturating_sub(page)
    }

    /// How many pages in a row are in the set, going down from the one before `page`.
    pub fn run_before(&self, page: usize) -> usize {
        page - Self::ALL.without(self).last_before(page).map_or(0, |last| last + 1)
    }

    /// The longest runs of pages in the set, in order.
    pub fn runs(self) -> impl Iterator<Item = Range<usize>> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let start = self.first_from(next)?;
            next = start + self.run_from(start);
            Some(start..next)
        })
    }
}

impl From<Range<usize>> for PageSet {
    fn from(pages: Range<usize>) -> Self {
        assert!(pages.is_empty() || pages.end <= LINE_PAGES);
        let from = |page: usize, word: usize| match page.saturating_sub(64 * word) {
            skipped @ ..64 => u64::MAX << skipped,
            _ => 0,
        };
        Self(std::array::from_fn(|word| from(pages.start, word) & !from(pages.end, word)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_cross_words() {
        let mut set = PageSet::from(60..70);
        set.insert(511..512);
        assert_eq!(set.runs().collect::<Vec<_>>(), [60..70, 511..512]);
        assert_eq!((set.run_from(62), set.run_before(62), set.run_before(512)), (8, 2, 1));
        assert_eq!(PageSet::ALL.without(&set).bytes(), 501 * PAGE_BYTES);
    }

    #[test]
    fn every_range_is_one_run() {
        for (start, end) in
            (0..LINE_PAGES).step_by(7).flat_map(|start| (start + 1..=LINE_PAGES).map(move |end| (start, end)))
        {
            let set = PageSet::from(start..end);
            assert!(set.runs().eq(std::iter::once(start..end)));
            assert_eq!(
                (set.bytes() / PAGE_BYTES, set.run_before(end), set.run_from(end)),
                (end - start, end - start, 0)
            );
        }
    }
}
