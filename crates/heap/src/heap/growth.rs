//! The first step of a `realloc`, for a caller that will make the copy and the free itself.

use super::{Heap, Request};
use crate::backing::Backing;
use crate::table::Entry;
use crate::thread_cache::ThreadCache;

impl<B: Backing> Heap<B> {
    /// The usable bytes of a block, if it is in an arena. It takes no lock.
    #[inline]
    pub fn bytes_in_arena(&self, block: usize) -> Option<usize> {
        match self.entry(block) {
            Entry::Span { class, .. } => Some(class.slot_bytes()),
            Entry::Run { bytes, .. } => Some(bytes),
            Entry::Object { .. } | Entry::Empty => None,
        }
    }

    /// The fast path of [`Self::grow`].
    #[inline]
    pub fn grow_from_cache(&self, cache: &mut ThreadCache, block: usize, bytes: usize) -> Option<usize> {
        match self.entry(block) {
            Entry::Span { arena, class, .. } if bytes > class.slot_bytes() => cache.allocate(arena.tag(), bytes),
            Entry::Span { class, .. } => (bytes >= class.slot_bytes() / 2).then_some(block),
            _ => None,
        }
    }

    /// Finds room for a block of an arena to grow to `bytes`: the block itself, or a larger one of the same site. `None` if
    /// there is no room, or if the block would shrink.
    pub fn grow(&self, cache: &mut ThreadCache, block: usize, bytes: usize) -> Option<usize> {
        self.check_size(bytes).ok()?;
        let arena = match self.entry(block) {
            Entry::Span { arena, class, .. } if bytes > class.slot_bytes() => arena,
            Entry::Run { arena, bytes: old_bytes } if bytes.next_multiple_of(crate::PAGE_BYTES) >= old_bytes => {
                if bytes <= old_bytes || self.resize_run(arena, block..block + old_bytes, bytes) {
                    return Some(block);
                }
                arena
            }
            _ => return None,
        };
        self.allocate_by_size(cache, Request::new(arena.tag(), bytes)).ok()
    }
}
