//! The C library's own versions of what this library stands in for.

use std::ffi::{c_int, c_void};
use std::fmt::Display;
use std::ops::Range;

use farside_abi::PAGE_BYTES;
use farside_critical::Critical;
use farside_gate::{Call, bypass};
use farside_shelter::proc;

use crate::c_library::symbols::look_up;
use crate::state::mode::Mode;
use crate::state::thread::Thread;

unsafe extern "C" {
    pub(crate) fn __clone(start: Start, stack: *mut c_void, flags: c_int, argument: *mut c_void, ...) -> c_int;
}

/// The size of the kernel's set of signals.
const SET_BYTES: usize = 8;

/// What the child of `clone` runs.
pub(crate) type Start = unsafe extern "C" fn(*mut c_void) -> c_int;

/// The profiler may allocate on behalf of a signal handler, so no handler runs inside the allocator.
/// A hook on glibc's `mmap` or `brk` still can, as UCX's does, so the thread notes where it is.
#[inline]
pub(crate) fn undisturbed<T>(call: impl FnOnce() -> T) -> T {
    if Mode::get() == Mode::Plain {
        return call();
    }
    let _section = Critical::begin();
    let is_in_allocator = &Thread::current().is_in_glibcs_allocator;
    let was_in_allocator = is_in_allocator.replace(Mode::get() == Mode::Profiling);
    let result = call();
    is_in_allocator.set(was_in_allocator);
    result
}

type Block = *mut c_void;

/// Other allocators define these names too, the `__libc_` ones included. So they are looked up in the C library itself.
macro_rules! allocator {
    ($($($unsafe:ident)? [$name:ident] = $symbol:literal($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        #[inline]
        pub(crate) $($unsafe)? fn $name($($argument: $type),*) -> $result {
            // SAFETY: that is its signature, and a block is the caller's to vouch for.
            undisturbed(|| unsafe { look_up!(in_glibc, $symbol as unsafe extern "C" fn($($type),*) -> $result)($($argument),*) })
        }
    )*};
}

allocator! {
    [malloc] = c"malloc"(bytes: usize) -> Block;
    [calloc] = c"calloc"(count: usize, bytes: usize) -> Block;
    [memalign] = c"memalign"(align_bytes: usize, bytes: usize) -> Block;
    unsafe [realloc] = c"realloc"(block: Block, bytes: usize) -> Block;
    unsafe [free] = c"free"(block: Block) -> ();
    unsafe [usable_bytes] = c"malloc_usable_size"(block: Block) -> usize;
}

/// The next definition of a symbol after ours, as a function of the given type. It is the C library's once ours has
/// [yielded](crate::c_library::bindings::yield_to_later_libraries) to another's. Use it inside `unsafe`.
macro_rules! next {
    ($name:literal as $type:ty) => {
        $crate::c_library::symbols::look_up!(next, $name as $type)
    };
}
pub(crate) use next;

pub(crate) fn errno() -> c_int {
    // SAFETY: every thread has one.
    unsafe { *libc::__errno_location() }
}

pub(crate) fn set_errno(error: c_int) {
    // SAFETY: every thread has one.
    unsafe { *libc::__errno_location() = error }
}

/// The first address in `range` that this thread cannot read, or its end. The kernel is asked by a call that the runtime needs
/// anyway, since sandboxes often forbid `process_vm_readv`.
fn end_of_readable(range: Range<usize>) -> usize {
    const NO_SUCH_WAY: usize = usize::MAX;
    let is_bad = |&page: &usize| {
        // SAFETY: the kernel reads the set, and then finds that there is no such way to apply it.
        page == 0
            || unsafe { bypass(&Call::new(libc::SYS_rt_sigprocmask, &[NO_SUCH_WAY, page, 0, SET_BYTES])) }
                == Err(libc::EFAULT)
    };
    let mut pages = (range.start - range.start % PAGE_BYTES..range.end).step_by(PAGE_BYTES);
    pages.find(is_bad).map_or(range.end, |page| page.max(range.start))
}

/// Reads from an address of the program's, which may be bad. Returns how many bytes were readable, if any.
pub(crate) fn read_memory(address: usize, into: &mut [u8]) -> Option<usize> {
    let bytes = end_of_readable(address..address.checked_add(into.len())?) - address;
    // SAFETY: that much is readable, and a program does not unmap the arguments of a call that is under way.
    (bytes > 0).then(|| unsafe { into.as_mut_ptr().copy_from(std::ptr::with_exposed_provenance(address), bytes) })?;
    Some(bytes)
}

/// Writes from one word to a page of bytes to an address of the program's. False if that is bad.
pub(crate) fn write_memory(address: usize, from: &[u8]) -> bool {
    let is_writable = |word: usize| {
        // SAFETY: the kernel only stores the present set there, which is then overwritten.
        word != 0 && unsafe { bypass(&Call::new(libc::SYS_rt_sigprocmask, &[0, 0, word, SET_BYTES])) }.is_ok()
    };
    let is_good = is_writable(address) && is_writable(address.wrapping_add(from.len() - SET_BYTES));
    if is_good {
        // SAFETY: both ends are writable, and the program has asked for it.
        unsafe { std::ptr::with_exposed_provenance_mut::<u8>(address).copy_from(from.as_ptr(), from.len()) };
    }
    is_good
}

/// Writes one line to standard error. It takes no lock, so it is safe in a forked child and beside the program's stdio.
pub(crate) fn say(message: impl Display) {
    farside_shelter::say(&format!("farside: {message}\n"));
}

/// The same for a thread that others depend on, and that must not wait for standard error.
pub(crate) fn post(message: impl Display) {
    farside_shelter::post(format!("farside: {message}\n"));
}

/// Ends the whole job with status 78, from whichever of its processes. It neither locks nor allocates.
pub(crate) fn end_job(why: impl Display) -> ! {
    farside_shelter::end_job(farside_abi::EXIT_REFUSED, why)
}

/// Ends the process at once.
pub(crate) fn exit_now(status: c_int) -> ! {
    // SAFETY: it takes no pointer.
    unsafe { libc::syscall(libc::SYS_exit_group, status) };
    std::process::abort()
}

/// As much of a file as can be read, for an exit. It waits for no other thread, and takes one of the program's descriptors meanwhile.
pub(crate) fn read_text(path: &std::ffi::CStr) -> String {
    use rustix::fs::{Mode, OFlags};
    let Ok(file) = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()) else { return String::new() };
    let (mut text, mut piece) = (Vec::new(), [0; PAGE_BYTES]);
    while let Ok(bytes @ 1..) = rustix::io::retry_on_intr(|| rustix::io::read(&file, &mut piece[..])) {
        text.extend(&piece[..bytes]);
    }
    String::from_utf8_lossy(&text).into_owned()
}

/// The addresses of all code that is private and not writable.
pub(crate) fn plain_code() -> Vec<std::ops::Range<usize>> {
    let list = read_text(c"/proc/self/maps");
    proc::mappings(list.as_bytes()).filter(|it| it.rights == "r-xp").map(|it| it.addresses).collect()
}

/// Whether a block's pages are unmapped when it is freed.
///
/// # Safety
/// `block` is a live one of the C library's, or null.
pub(crate) unsafe fn has_own_mapping(block: *mut c_void) -> bool {
    /// In the word before a block.
    const IS_MMAPPED: usize = 2;
    // SAFETY: passed on to the caller.
    !block.is_null() && unsafe { block.cast::<usize>().sub(1).read() } & IS_MMAPPED != 0
}

/// Whether a block lies in a thread's second heap, or a later one. glibc unmaps those once they are empty, whatever it is told.
///
/// # Safety
/// As for [`has_own_mapping`].
pub(crate) unsafe fn is_in_later_heap(block: *mut c_void) -> bool {
    /// In the word before a block.
    const NON_MAIN_ARENA: usize = 4;
    const HEAP_BYTES: usize = 64 << 20;
    // What is known to belong to a first heap, which is never unmapped.
    thread_local!(static FIRST_HEAP: std::cell::Cell<(usize, usize)> = const { std::cell::Cell::new((0, 0)) });
    // SAFETY: passed on to the caller.
    if block.is_null() || unsafe { block.cast::<usize>().sub(1).read() } & NON_MAIN_ARENA == 0 {
        return false;
    }
    let (start, end) = FIRST_HEAP.get();
    if (start..end).contains(&block.addr()) {
        return false;
    }
    // Under `glibc.malloc.hugetlb=2` heaps have another size. So this may be another heap's header, or no header at all.
    let heap = block.addr() - block.addr() % HEAP_BYTES;
    let mut header = [[0; size_of::<usize>()]; 3];
    if read_memory(heap, header.as_flattened_mut()).is_none() {
        return true;
    }
    // An arena lies in its first heap.
    let [arena, earlier_heap, used_bytes] = header.map(usize::from_ne_bytes);
    let is_first = (heap..heap + farside_abi::PAGE_BYTES).contains(&arena) && earlier_heap == 0;
    if !is_first || used_bytes > HEAP_BYTES || block.addr() >= heap + used_bytes {
        return true;
    }
    FIRST_HEAP.set((heap, heap + used_bytes));
    false
}

/// A new block that [has its own mapping](has_own_mapping), or null.
pub(crate) fn malloc_with_own_mapping(bytes: usize) -> *mut c_void {
    /// glibc's threshold never rises so far. It shrinks such a block by `mremap`.
    const ALWAYS_MAPPED_BYTES: usize = 64 << 20;
    let large = malloc(bytes.max(ALWAYS_MAPPED_BYTES));
    // SAFETY: the block is new, or null.
    unsafe {
        let block = if has_own_mapping(large) { realloc(large, bytes) } else { std::ptr::null_mut() };
        if block.is_null() {
            free(large);
            set_errno(libc::ENOMEM);
        }
        block
    }
}
