//! The malloc family. C++'s `new` and Rust's default allocator end up here too.
//!
//! A new block comes from the far heap if the process is a job and the program itself is asking, else from glibc. An
//! existing block goes back to where its address says it came from.

use std::ffi::{c_int, c_void};
use std::ptr;

use farside_heap::{Exhausted, Heap, MIN_ALIGN_BYTES, PAGE_BYTES, Request};

use crate::backing::FarMemory;
use crate::caller::{Caller, export_with_caller};
use crate::glibc::{self, next};
use crate::job;
use crate::mode::{HEAP, Mode, heap_of};
use crate::thread::{Thread, profile};

type Block = *mut c_void;

export_with_caller!(malloc(bytes: usize) -> Block, "rsi" => malloc_for);
export_with_caller!(calloc(count: usize, bytes: usize) -> Block, "rdx" => calloc_for);
export_with_caller!(realloc(block: Block, bytes: usize) -> Block, "rdx" => realloc_for);
export_with_caller!(reallocarray(block: Block, count: usize, bytes: usize) -> Block, "rcx" => reallocarray_for);
export_with_caller!(memalign(align_bytes: usize, bytes: usize) -> Block, "rdx" => memalign_for);
export_with_caller!(aligned_alloc(align_bytes: usize, bytes: usize) -> Block, "rdx" => memalign_for);
export_with_caller!(posix_memalign(out: *mut Block, align_bytes: usize, bytes: usize) -> c_int, "rcx" => posix_memalign_for);
export_with_caller!(valloc(bytes: usize) -> Block, "rsi" => valloc_for);
export_with_caller!(pvalloc(bytes: usize) -> Block, "rsi" => pvalloc_for);

/// In a job this is a pop from the thread's cache; outside one, two tests and a jump to glibc.
extern "C" fn malloc_for(bytes: usize, caller: Caller) -> Block {
    let thread = Thread::current();
    match thread.quickly(|cache| caller.is_program().then(|| cache.allocate(thread.tag.get(), bytes))?) {
        Some(slot) => ptr::with_exposed_provenance_mut(slot),
        None if Mode::get() == Mode::Plain => glibc::malloc(bytes),
        None => allocate(caller, bytes, MIN_ALIGN_BYTES, false),
    }
}

extern "C" fn calloc_for(count: usize, bytes: usize, caller: Caller) -> Block {
    if Mode::get() == Mode::Plain {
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

extern "C" fn memalign_for(align_bytes: usize, bytes: usize, caller: Caller) -> Block {
    match align_bytes.checked_next_power_of_two() {
        Some(..=MIN_ALIGN_BYTES) => malloc_for(bytes, caller),
        Some(align_bytes) if Mode::get() != Mode::Plain => allocate(caller, bytes, align_bytes, false),
        _ => glibc::memalign(align_bytes, bytes),
    }
}

unsafe extern "C" fn posix_memalign_for(out: *mut Block, align_bytes: usize, bytes: usize, caller: Caller) -> c_int {
    if !align_bytes.is_power_of_two() || align_bytes < size_of::<Block>() {
        return libc::EINVAL;
    }
    let block = memalign_for(align_bytes, bytes, caller);
    if block.is_null() {
        return libc::ENOMEM;
    }
    // SAFETY: the caller gave a place for the result.
    unsafe { out.write(block) };
    0
}

extern "C" fn valloc_for(bytes: usize, caller: Caller) -> Block {
    memalign_for(PAGE_BYTES, bytes, caller)
}

extern "C" fn pvalloc_for(bytes: usize, caller: Caller) -> Block {
    valloc_for(bytes.checked_next_multiple_of(PAGE_BYTES).unwrap_or(usize::MAX), caller)
}

#[inline(never)]
fn allocate(caller: Caller, bytes: usize, align_bytes: usize, zeroed: bool) -> Block {
    let thread = Thread::current();
    let local = || if zeroed { glibc::calloc(1, bytes) } else { glibc::memalign(align_bytes, bytes) };
    if thread.is_inside() || !caller.is_program() {
        return local();
    }
    match (Mode::get(), HEAP.get()) {
        (Mode::Far, Some(heap)) => {
            let request = Request { bytes, align_bytes, zeroed, tag: thread.tag.get() };
            block_or_null(bytes, thread.with_cache(|cache| heap.allocate(cache, request)))
        }
        _ => noted(local(), bytes),
    }
}

fn noted(block: Block, bytes: usize) -> Block {
    profile(|| farside_profiler::on_alloc(block.addr(), bytes));
    block
}

fn block_or_null(bytes: usize, allocated: Result<usize, Exhausted>) -> Block {
    ptr::with_exposed_provenance_mut(allocated.unwrap_or_else(|why| {
        job::report_refusal(bytes, &why);
        // A rewritten loop keeps its buffers over `operator new`, which is about to run the program's new-handler.
        // SAFETY: only the program's own allocations reach the heap.
        unsafe { farside_sections::empty_buffers() };
        glibc::set_errno(libc::ENOMEM);
        0
    }))
}

/// In a job this is a look-up in the heap's table and a push on the thread's cache.
#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: Block) {
    let to_cache = |cache: &mut _| HEAP.get()?.free_to_cache(cache, block.addr()).then_some(());
    match Thread::current().quickly(to_cache) {
        Some(()) => {}
        // SAFETY: the caller's contract is passed on.
        None if Mode::get() == Mode::Plain => unsafe { glibc::free(block) },
        // SAFETY: likewise.
        None => unsafe { release(block) },
    }
}

#[inline(never)]
unsafe fn release(block: Block) {
    match (Mode::get(), heap_of(block.addr())) {
        (Mode::Far, Some(heap)) => Thread::current().with_cache(|cache| heap.free(cache, block.addr())),
        (_, Some(_)) => {}
        (_, None) => {
            profile(|| farside_profiler::on_free(block.addr()));
            // SAFETY: it is not the heap's, so it is glibc's, or null.
            unsafe { glibc::free(block) }
        }
    }
}

unsafe extern "C" fn realloc_for(block: Block, bytes: usize, caller: Caller) -> Block {
    if block.is_null() {
        return malloc_for(bytes, caller);
    }
    let thread = Thread::current();
    // SAFETY: the caller says that the block is live; each arm gives it only to its owner.
    unsafe {
        match (Mode::get(), heap_of(block.addr())) {
            (Mode::Plain, _) => glibc::realloc(block, bytes),
            _ if bytes == 0 => {
                free(block);
                ptr::null_mut()
            }
            (Mode::Far, Some(heap)) => {
                let tag = thread.tag.get();
                block_or_null(bytes, thread.with_cache(|cache| heap.reallocate(cache, block.addr(), tag, bytes)))
            }
            (_, Some(heap)) => copy_out(heap, block, bytes),
            (Mode::Profiling, None) if caller.is_program() => {
                // Before the call, after which another thread may be given the address.
                profile(|| farside_profiler::on_free(block.addr()));
                let moved = noted(glibc::realloc(block, bytes), bytes);
                if moved.is_null() {
                    noted(block, malloc_usable_size(block));
                }
                moved
            }
            (_, None) => glibc::realloc(block, bytes),
        }
    }
}

/// `realloc` in a forked child, of a block that it inherited.
unsafe fn copy_out(heap: &Heap<FarMemory>, block: Block, bytes: usize) -> Block {
    let moved = glibc::malloc(bytes);
    if !moved.is_null() {
        // SAFETY: both blocks are that long.
        unsafe { ptr::copy_nonoverlapping(block, moved, bytes.min(heap.usable_bytes(block.addr()))) };
    }
    moved
}

unsafe extern "C" fn reallocarray_for(block: Block, count: usize, bytes: usize, caller: Caller) -> Block {
    // SAFETY: the caller's contract is passed on. No allocator has `usize::MAX` bytes.
    unsafe { realloc_for(block, count.saturating_mul(bytes), caller) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn malloc_usable_size(block: Block) -> usize {
    match heap_of(block.addr()) {
        Some(heap) => heap.usable_bytes(block.addr()),
        // SAFETY: it is glibc's, or null.
        None => unsafe { next!(c"malloc_usable_size" as unsafe extern "C" fn(Block) -> usize)(block) },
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
    glibc::undisturbed(|| unsafe { next!(c"malloc_trim" as unsafe extern "C" fn(usize) -> c_int)(keep_bytes) })
}

/// These take the locks of glibc's allocator too, which the runtime needs if a signal handler touches far memory.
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
    mallinfo = c"mallinfo"() -> libc::mallinfo;
    mallinfo2 = c"mallinfo2"() -> libc::mallinfo2;
    malloc_info = c"malloc_info"(options: c_int, stream: *mut libc::FILE) -> c_int;
    malloc_stats = c"malloc_stats"() -> ();
    mallopt = c"mallopt"(option: c_int, value: c_int) -> c_int;
}
