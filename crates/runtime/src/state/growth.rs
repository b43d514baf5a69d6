//! The heap, as the growth logs of rewritten loops use it.

use farside_sections::Blocks;

use crate::state::mode::HEAP;
use crate::state::thread::Thread;

pub(crate) const BLOCKS: Blocks = Blocks { block_bytes: |block| HEAP.get()?.bytes_in_arena(block), grow, free };

fn grow(block: usize, bytes: usize) -> Option<usize> {
    let (heap, thread) = (HEAP.get()?, Thread::current());
    let cached = thread.quickly(|cache| heap.grow_from_cache(cache, block, bytes));
    cached.or_else(|| thread.with_cache(|cache| heap.grow(cache, block, bytes)))
}

fn free(block: usize) {
    let (heap, thread) = (HEAP.get().expect("the block is its"), Thread::current());
    if thread.quickly(|cache| heap.free_to_cache(cache, block).then_some(())).is_none() {
        thread.with_cache(|cache| heap.free(cache, block));
    }
}
