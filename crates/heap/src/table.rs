//! From a block's address to what it is: one word for each 16 KiB of the heap, which is 0.05%.
//!
//! A span fills whole granules and has an entry in each. A run or an object has one only where it starts, and is at
//! least a granule long, so no two start in the same one.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memmap2::{MmapOptions, MmapRaw};

use crate::class::Class;
use crate::{GRANULE_BYTES, PAGE_BYTES};

/// Names an arena: the pool, the general one, then one for each site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ArenaId(pub(crate) u16);

impl ArenaId {
    pub(crate) const POOL: Self = Self(0);
    pub(crate) const GENERAL: Self = Self(1);

    /// The tag of the allocations that it serves.
    #[inline]
    pub(crate) fn tag(self) -> crate::Tag {
        self.0.saturating_sub(1).into()
    }
}

/// What is in a granule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entry {
    Empty,
    /// Slots, in the span that starts `granule` granules earlier.
    Span {
        arena: ArenaId,
        class: Class,
        granule: u8,
    },
    Run {
        arena: ArenaId,
        bytes: usize,
    },
    /// `bytes` are the pages that were asked for. The rest of the last line may be used too.
    Object {
        bytes: usize,
    },
}

impl Entry {
    fn pack(self) -> usize {
        let (kind, arena, detail) = match self {
            Self::Empty => (0, 0, 0),
            Self::Span { arena, class, granule } => (1, arena.0, class.index() | usize::from(granule) << 8),
            Self::Run { arena, bytes } => (2, arena.0, bytes / PAGE_BYTES),
            Self::Object { bytes } => (3, 0, bytes / PAGE_BYTES),
        };
        kind | usize::from(arena) << 8 | detail << 24
    }

    #[inline]
    fn unpack(word: usize) -> Self {
        let [kind, arena_low, arena_high, class, granule, ..] = word.to_le_bytes();
        let arena = ArenaId(u16::from_le_bytes([arena_low, arena_high]));
        match kind {
            1 => Self::Span { arena, class: Class(class), granule },
            2 => Self::Run { arena, bytes: (word >> 24) * PAGE_BYTES },
            3 => Self::Object { bytes: (word >> 24) * PAGE_BYTES },
            _ => Self::Empty,
        }
    }
}

/// The entries of an address range, in memory that the kernel provides as it is first written.
///
/// Relaxed accesses are enough: an entry is written before its block is handed out, and a program that passes a block to
/// another thread orders that itself.
pub(crate) struct Table {
    start: usize,
    words: MmapRaw,
}

impl Table {
    pub(crate) fn new(addresses: Range<usize>) -> io::Result<Self> {
        let bytes = addresses.len().div_ceil(GRANULE_BYTES) * size_of::<usize>();
        let words = MmapOptions::new().len(bytes).no_reserve_swap().map_anon()?;
        // Where huge pages are the default, each object's one word would cost 2 MiB. A kernel without them refuses.
        let _ = words.advise(memmap2::Advice::NoHugePage);
        // It is gigabytes of untouched pages, all of which gdb's `gcore` would write.
        words.advise(memmap2::Advice::DontDump)?;
        Ok(Self { start: addresses.start, words: words.into() })
    }

    #[inline]
    fn word(&self, address: usize) -> Option<&AtomicUsize> {
        let first = self.words.as_ptr().cast::<AtomicUsize>();
        // SAFETY: the mapping is that long, starts as zeros, lives as long as `self`, and is only used as atomics.
        let words = unsafe { std::slice::from_raw_parts(first, self.words.len() / size_of::<usize>()) };
        words.get(address.wrapping_sub(self.start) / GRANULE_BYTES)
    }

    /// `None` if the address is outside the heap.
    #[inline]
    pub(crate) fn get(&self, address: usize) -> Option<Entry> {
        self.word(address).map(|word| Entry::unpack(word.load(Relaxed)))
    }

    pub(crate) fn set(&self, address: usize, entry: Entry) {
        self.word(address).expect("the heap's blocks are inside its table").store(entry.pack(), Relaxed);
    }
}

/// The program has corrupted its heap, so nothing that it goes on to do can be trusted.
#[cold]
pub(crate) fn invalid_block(address: usize) -> ! {
    farside_shelter::say(&format!(
        "farside: the program freed memory twice, or memory that it had not allocated, near {address:#x}\n"
    ));
    std::process::abort()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_survive_packing() {
        let arena = ArenaId(300);
        let span = Entry::Span { arena, class: Class(39), granule: 200 };
        for entry in [Entry::Empty, span, Entry::Run { arena, bytes: 36 << 10 }, Entry::Object { bytes: 1 << 44 }] {
            assert_eq!(Entry::unpack(entry.pack()), entry);
        }
    }
}
