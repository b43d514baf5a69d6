//! The two kinds of hash table by which the dynamic linker finds a loaded library's symbols.

use std::ffi::CStr;
use std::ptr;

use object::elf;

/// The kind of a hash table, which a library's linker chose by `--hash-style`.
#[derive(Clone, Copy)]
pub(super) enum Style {
    /// `DT_GNU_HASH`.
    Gnu,
    /// `DT_HASH`, which is all that an old library has.
    SystemV,
}

/// A loaded library's hash table. It gives indices into that library's table of symbols.
#[derive(Clone, Copy)]
pub(super) struct HashTable {
    address: usize,
    style: Style,
}

impl HashTable {
    /// # Safety
    ///
    /// A table of this style lies at `address`, and stays there.
    pub(super) unsafe fn at(address: usize, style: Style) -> Self {
        Self { address, style }
    }

    /// The symbols in the bucket where `name` belongs.
    pub(super) fn candidates(self, name: &CStr) -> impl Iterator<Item = usize> + use<> {
        let hash = match self.style {
            Style::Gnu => elf::gnu_hash(name.to_bytes()),
            Style::SystemV => elf::hash(name.to_bytes()),
        };
        let bucket = (hash as usize).checked_rem(self.bucket_count());
        // GNU's words for the symbols are their hashes, but for the lowest bit.
        let may_match = move |&index: &usize| match self.style {
            Style::Gnu => self.word(self.chains_start() + index - self.word(1)) | 1 == hash as usize | 1,
            Style::SystemV => true,
        };
        bucket.into_iter().flat_map(move |bucket| self.chain(bucket)).filter(may_match)
    }

    /// The symbols in all buckets.
    pub(super) fn all(self) -> impl Iterator<Item = usize> {
        (0..self.bucket_count()).flat_map(move |bucket| self.chain(bucket))
    }

    fn bucket_count(self) -> usize {
        self.word(0)
    }

    /// The symbols in one bucket. Both styles have a header, the first symbol of each bucket, and then a word for each symbol.
    fn chain(self, bucket: usize) -> impl Iterator<Item = usize> {
        let (buckets_start, chains_start) = (self.buckets_start(), self.chains_start());
        // Symbol 0 is no symbol.
        let unless_none = |index: usize| (index != 0).then_some(index);
        std::iter::successors(unless_none(self.word(buckets_start + bucket)), move |&index| match self.style {
            // A bucket's symbols are neighbours, and the last one's word is odd. The header says which is the first to have a word.
            Style::Gnu => (self.word(chains_start + index - self.word(1)) & 1 == 0).then_some(index + 1),
            Style::SystemV => unless_none(self.word(chains_start + index)),
        })
    }

    fn buckets_start(self) -> usize {
        match self.style {
            // After the header of four words comes a Bloom filter, whose entries have two words each.
            Style::Gnu => 4 + 2 * self.word(2),
            Style::SystemV => 2,
        }
    }

    fn chains_start(self) -> usize {
        self.buckets_start() + self.bucket_count()
    }

    fn word(self, index: usize) -> usize {
        // SAFETY: the table is loaded, and every index is one of its header's or comes from the table itself.
        unsafe { ptr::with_exposed_provenance::<u32>(self.address).add(index).read() as usize }
    }
}
