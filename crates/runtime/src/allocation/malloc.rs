//! The malloc family. C++'s `new` and Rust's default allocator end up here too.
//!
//! This takes the place of glibc's allocator; [`allocators`](crate::allocation::allocators) exports it. In a job, a new block comes from the
//! far heap if the program itself is asking, and else from the local heap. Other processes use glibc's. An existing block goes
//! back to where its address says it came from.

use std::ffi::{c_int, c_void};
use std::ptr;

use farside_heap::{Exhausted, MIN_ALIGN_BYTES, PAGE_BYTES, Request};

use crate::allocation::{local, perturbation};
use crate::c_library::caller::Caller;
use crate::c_library::glibc::{self, next};
use crate::c_library::hooks;
use crate::job::local_ranges;
use crate::state::backing::is_far;
use crate::state::mode::{HEAP, Mode, heap_of, is_own};
use crate::state::thread::{Thread, profile};
use crate::state::{local_heap, pool, withheld};
use crate::{job, mappings};

type Block = *mut c_void;

/// Whether everything is glibc's.
#[inline]
fn is_plain() -> bool {
    Mode::get() == Mode::Plain && !local_heap::is_started()
}

/// Whether a new block must come from the local heap.
pub(crate) fn is_for_local_heap(caller: Caller) -> bool {
    local_heap::is_started() && (Thread::current().is_inside() || !caller.is_program())
}

/// In a job this is a pop from the thread's cache; outside one, two tests and a jump to glibc.
pub(crate) extern "C" fn malloc(bytes: usize, caller: Caller) -> Block {
    let thread = Thread::current();
    match thread.quickly(|cache| {
        (caller.is_program() && perturbation::is_off()).then(|| cache.allocate(thread.tag.get(), bytes))?
    }) {
        Some(slot) => ptr::with_exposed_provenance_mut(slot),
        None if is_plain() => glibc::malloc(bytes),
        None => allocate(caller, bytes, MIN_ALIGN_BYTES, false),
    }
}

pub(crate) extern "C" fn calloc(count: usize, bytes: usize, caller: Caller) -> Block {
    if is_plain() {
        return glibc::calloc(count, bytes);
    }
    let (thread, bytes) = (Thread::current(), count.saturating_mul(bytes));
    let Some(slot) = thread.quickly(|cache| caller.is_program().then(|| cache.allocate(thread.tag.get(), bytes))?)
    else {
        return allocate(caller, bytes, MIN_ALIGN_BYTES, true);
    };
    let block = ptr::with_exposed_provenance_mut::<u8>(slot);
    // SAFETY: the slot holds `bytes`.
    unsafe { block.write_bytes(0, bytes) };
    block.cast()
}

pub(crate) extern "C" fn memalign(align_bytes: usize, bytes: usize, caller: Caller) -> Block {
    match align_bytes.checked_next_power_of_two() {
        Some(..=MIN_ALIGN_BYTES) => malloc(bytes, caller),
        Some(align_bytes) if !is_plain() => allocate(caller, bytes, align_bytes, false),
        _ => glibc::memalign(align_bytes, bytes),
    }
}

pub(crate) unsafe extern "C" fn posix_memalign(
    out: *mut Block,
    align_bytes: usize,
    bytes: usize,
    caller: Caller,
) -> c_int {
    if !align_bytes.is_power_of_two() || align_bytes < size_of::<Block>() {
        return libc::EINVAL;
    }
    let block = memalign(align_bytes, bytes, caller.never_the_linker());
    if block.is_null() {
        return libc::ENOMEM;
    }
    // SAFETY: the caller gave a place for the result.
    unsafe { out.write(block) };
    0
}

pub(crate) extern "C" fn valloc(bytes: usize, caller: Caller) -> Block {
    memalign(PAGE_BYTES, bytes, caller)
}

pub(crate) extern "C" fn pvalloc(bytes: usize, caller: Caller) -> Block {
    valloc(bytes.checked_next_multiple_of(PAGE_BYTES).unwrap_or(usize::MAX), caller)
}

#[inline(never)]
fn allocate(caller: Caller, bytes: usize, align_bytes: usize, zeroed: bool) -> Block {
    let thread = Thread::current();
    let of_glibc = || if zeroed { glibc::calloc(1, bytes) } else { glibc::memalign(align_bytes, bytes) };
    if is_for_local_heap(caller) {
        return local::allocate(bytes, align_bytes, zeroed);
    }
    if thread.is_inside() || !caller.is_program() {
        return of_glibc();
    }
    match job::is_for_far_memory(bytes).then(|| HEAP.get()).flatten() {
        Some(heap) => {
            let request = Request { bytes, align_bytes, zeroed, tag: thread.tag.get() };
            // SAFETY: the block is new.
            let fill = |&block: &usize| unsafe { perturbation::fill_new(block, if zeroed { 0 } else { bytes }) };
            block_or_null(bytes, thread.with_cache(|cache| heap.allocate(cache, request)).inspect(fill))
        }
        // SAFETY: the block is glibc's, or null.
        None => unsafe { noted(of_glibc(), bytes) },
    }
}

/// Takes note of a block that glibc has given the program, unless it is null.
unsafe fn noted(block: Block, bytes: usize) -> Block {
    // SAFETY: passed on to the caller.
    unsafe { local_ranges::add_block(block) };
    profile(|| farside_profiler::on_alloc(block.addr(), bytes));
    block
}

/// Gives the program what the far heap has answered.
fn block_or_null(bytes: usize, allocated: Result<usize, Exhausted>) -> Block {
    hooks::report_backlog();
    ptr::with_exposed_provenance_mut(allocated.unwrap_or_else(|why| {
        job::report_refusal(bytes, &why);
        // Freeing it may wait for the local heap's lock, which changes `errno`.
        Thread::current().inside(|| drop(why));
        // A rewritten loop keeps its buffers over `operator new`, which is about to run the program's new-handler.
        // SAFETY: only the program's own allocations reach the heap.
        unsafe { farside_sections::empty_buffers() };
        glibc::set_errno(libc::ENOMEM);
        0
    }))
}

/// In a job this is a look-up in the heap's table and a push on the thread's cache.
pub(crate) unsafe extern "C" fn free(block: Block, _: Caller) {
    let to_cache =
        |cache: &mut _| (perturbation::is_off() && HEAP.get()?.free_to_cache(cache, block.addr())).then_some(());
    match Thread::current().quickly(to_cache) {
        Some(()) => {}
        // SAFETY: the caller's contract is passed on.
        None if is_plain() => unsafe {
            hooks::report_glibc_block(block);
            glibc::free(block);
        },
        // SAFETY: likewise.
        None => unsafe { release(block) },
    }
}

#[inline(never)]
unsafe fn release(block: Block) {
    match (Mode::get(), heap_of(block.addr())) {
        (_, Some(heap)) if is_own(block.addr()) => {
            hooks::report_block(block.addr(), || heap.usable_bytes(block.addr()));
            // SAFETY: the program has given the block up.
            unsafe { perturbation::fill_freed(block.addr(), heap.usable_bytes(block.addr())) };
            Thread::current().with_cache(|cache| heap.free(cache, block.addr()));
        }
        (_, Some(_)) => {}
        // SAFETY: the caller's contract is passed on.
        (_, None) if local_heap::contains(block.addr()) => unsafe { local::free(block) },
        (_, None) => {
            profile(|| farside_profiler::on_free(block.addr()));
            // SAFETY: it is not the heap's, so it is glibc's, or null.
            unsafe {
                job::note_local_free(|| glibc::usable_bytes(block));
                local_ranges::remove_block(block);
                hooks::report_glibc_block(block);
                glibc::free(block);
            }
        }
    }
}

pub(crate) unsafe extern "C" fn realloc(block: Block, bytes: usize, caller: Caller) -> Block {
    if block.is_null() {
        return malloc(bytes, caller);
    }
    let thread = Thread::current();
    // SAFETY: the caller says that the block is live; each arm gives it only to its owner.
    unsafe {
        match (Mode::get(), heap_of(block.addr())) {
            _ if is_plain() => realloc_by_glibc(block, bytes),
            _ if bytes == 0 => {
                free(block, caller);
                ptr::null_mut()
            }
            (_, Some(_))
                if (withheld::is_in_use() && is_far(block.addr()) || pool::may_be_changed(block.addr()))
                    && let Some(moved) = move_with_advice(block, bytes, caller) =>
            {
                moved
            }
            (_, Some(heap)) if is_own(block.addr()) => {
                let tag = thread.tag.get();
                hooks::report_block(block.addr(), || heap.usable_bytes(block.addr()));
                block_or_null(bytes, thread.with_cache(|cache| heap.reallocate(cache, block.addr(), tag, bytes)))
            }
            // A forked child has inherited it.
            (_, Some(_)) => move_to(malloc(bytes, caller), block, bytes, caller),
            (_, None) if local_heap::contains(block.addr()) => {
                move_to(local::allocate(bytes, MIN_ALIGN_BYTES, false), block, bytes, caller)
            }
            (Mode::Profiling, None) if caller.is_program() => {
                // Before the call, after which another thread may be given the address.
                profile(|| farside_profiler::on_free(block.addr()));
                let moved = noted(realloc_by_glibc(block, bytes), bytes);
                if moved.is_null() {
                    noted(block, usable_bytes(block, caller));
                }
                moved
            }
            // It dates from when the process was small.
            (_, None)
                if caller.is_program()
                    && !thread.is_inside()
                    && job::is_for_far_memory(bytes.saturating_sub(glibc::usable_bytes(block))) =>
            {
                let moved = glibc::has_own_mapping(block).then(|| move_with_advice(block, bytes, caller)).flatten();
                moved.unwrap_or_else(|| move_to(malloc(bytes, caller), block, bytes, caller))
            }
            (_, None) => {
                local_ranges::remove_block(block);
                let moved = realloc_by_glibc(block, bytes);
                local_ranges::add_block(if moved.is_null() { block } else { moved });
                moved
            }
        }
    }
}

/// `realloc` of a large block that is withheld from children or core dumps. glibc would move it by `mremap`, which keeps that advice.
/// So the new block gets it too, before it gets the bytes. `None` for any other block.
#[cold]
unsafe fn move_with_advice(block: Block, bytes: usize, caller: Caller) -> Option<Block> {
    /// From this size on glibc maps a block by itself. The heap gives it whole pages, and withdraws their advice when it is freed.
    const LARGE_BYTES: usize = 128 << 10;
    // SAFETY: the caller says that the block is live.
    unsafe {
        let old = block.addr()..block.addr() + usable_bytes(block, caller);
        if old.len() < LARGE_BYTES {
            return None;
        }
        let all_advice = Thread::current().inside(|| mappings::withholding_advice(&old));
        if all_advice.is_empty() {
            return None;
        }
        let mut moved = malloc(bytes.max(LARGE_BYTES), caller);
        let is_glibcs = heap_of(moved.addr()).is_none() && !local_heap::contains(moved.addr());
        // It must share no page with another block, and its advice must go with it.
        if is_glibcs && !glibc::has_own_mapping(moved) {
            free(moved, caller);
            moved = noted(glibc::malloc_with_own_mapping(bytes.max(LARGE_BYTES)), bytes);
        }
        if moved.is_null() {
            return Some(moved);
        }
        let new = moved.addr() - moved.addr() % PAGE_BYTES..moved.addr() + usable_bytes(moved, caller);
        let withhold = || all_advice.iter().try_for_each(|&advice| mappings::withhold(&new, advice));
        if !local_heap::contains(moved.addr()) && Thread::current().inside(withhold).is_err() {
            free(moved, caller);
            glibc::set_errno(libc::ENOMEM);
            return Some(ptr::null_mut());
        }
        Some(move_to(moved, block, bytes, caller))
    }
}

unsafe fn realloc_by_glibc(block: Block, bytes: usize) -> Block {
    // SAFETY: the caller says that the block is live, and glibc's.
    unsafe {
        hooks::report_glibc_block(block);
        glibc::realloc(block, bytes)
    }
}

/// `realloc` by copying, to `moved`, which is null or has room for `bytes`.
unsafe fn move_to(moved: Block, block: Block, bytes: usize, caller: Caller) -> Block {
    if !moved.is_null() {
        // SAFETY: both blocks are that long, and the old one is live.
        unsafe {
            ptr::copy_nonoverlapping(block, moved, bytes.min(usable_bytes(block, caller)));
            free(block, caller);
        }
    }
    moved
}

pub(crate) unsafe extern "C" fn usable_bytes(block: Block, _: Caller) -> usize {
    match heap_of(block.addr()) {
        Some(heap) => heap.usable_bytes(block.addr()),
        // SAFETY: the caller's contract is passed on.
        None if local_heap::contains(block.addr()) => unsafe { local::usable_bytes(block) },
        // SAFETY: it is glibc's, or null.
        None => unsafe { glibc::usable_bytes(block) },
    }
}

#[unsafe(no_mangle)]
extern "C" fn malloc_trim(keep_bytes: usize) -> c_int {
    if let (Mode::Far, Some(heap)) = (Mode::get(), HEAP.get()) {
        Thread::current().with_cache(|cache| {
            heap.flush(cache);
            heap.trim();
        });
    }
    // SAFETY: that is its signature.
    let trim = || unsafe { next!(c"malloc_trim" as unsafe extern "C" fn(usize) -> c_int)(keep_bytes) };
    let has_trimmed = glibc::undisturbed(trim);
    if has_trimmed != 0 {
        hooks::report_all_pages();
    }
    has_trimmed
}

#[unsafe(no_mangle)]
extern "C" fn mallopt(option: c_int, value: c_int) -> c_int {
    if option == libc::M_PERTURB {
        perturbation::set(value);
    }
    // SAFETY: that is its signature.
    let set = || unsafe { next!(c"mallopt" as unsafe extern "C" fn(c_int, c_int) -> c_int)(option, value) };
    let is_set = glibc::undisturbed(set);
    hooks::note_new_option();
    is_set
}

/// These add the process's own far heap to glibc's figures. An object counts as a block that has its own mapping.
macro_rules! figures {
    ($($name:ident $symbol:literal $number:ty),*) => {$(
        #[unsafe(no_mangle)]
        #[allow(clippy::cast_possible_truncation, clippy::cast_possible_wrap, reason = "glibc's `int`s wrap too")]
        extern "C" fn $name() -> libc::$name {
            // SAFETY: that is its signature.
            let mut all = glibc::undisturbed(|| unsafe { next!($symbol as unsafe extern "C" fn() -> libc::$name)() });
            let heap = HEAP.get().filter(|_| Mode::get() == Mode::Far);
            let far = heap.map(|heap| Thread::current().inside(|| heap.usage())).unwrap_or_default();
            all.arena = all.arena.wrapping_add(far.arena_bytes as $number);
            all.uordblks = all.uordblks.wrapping_add(far.arena_bytes as $number);
            all.hblks = all.hblks.wrapping_add(far.objects as $number);
            all.hblkhd = all.hblkhd.wrapping_add(far.object_bytes as $number);
            all
        }
    )*};
}

figures!(mallinfo c"mallinfo" c_int, mallinfo2 c"mallinfo2" usize);

/// These take the locks of glibc's allocator too, which the profiler needs if a signal handler calls it.
macro_rules! undisturbed {
    ($($name:ident = $symbol:literal($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            // SAFETY: that is its signature, and the caller's contract is passed on.
            glibc::undisturbed(|| unsafe { next!($symbol as unsafe extern "C" fn($($type),*) -> $result)($($argument),*) })
        }
    )*};
}

undisturbed! {
    malloc_info = c"malloc_info"(options: c_int, stream: *mut libc::FILE) -> c_int;
    malloc_stats = c"malloc_stats"() -> ();
}
