//! The C library's own versions of what this library stands in for.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_void};
use std::fmt::Display;
use std::io::IoSliceMut;
use std::os::fd::AsFd;

use farside_critical::Critical;
use farside_heap::MIN_ALIGN_BYTES;

use crate::mode::Mode;

unsafe extern "C" {
    #[link_name = "__libc_malloc"]
    pub(crate) safe fn malloc(bytes: usize) -> *mut c_void;
    #[link_name = "__libc_calloc"]
    safe fn real_calloc(count: usize, bytes: usize) -> *mut c_void;
    #[link_name = "__libc_memalign"]
    safe fn real_memalign(align_bytes: usize, bytes: usize) -> *mut c_void;
    #[link_name = "__libc_realloc"]
    fn real_realloc(block: *mut c_void, bytes: usize) -> *mut c_void;
    #[link_name = "__libc_free"]
    fn real_free(block: *mut c_void);
    pub(crate) fn __clone(start: Start, stack: *mut c_void, flags: c_int, argument: *mut c_void, ...) -> c_int;
}

/// What the child of `clone` runs.
pub(crate) type Start = unsafe extern "C" fn(*mut c_void) -> c_int;

/// The runtime may allocate on behalf of a signal handler, so no handler runs inside the allocator.
#[inline]
pub(crate) fn undisturbed<T>(call: impl FnOnce() -> T) -> T {
    if Mode::get() == Mode::Plain {
        return call();
    }
    let _section = Critical::begin();
    call()
}

#[inline]
pub(crate) fn calloc(count: usize, bytes: usize) -> *mut c_void {
    undisturbed(|| real_calloc(count, bytes))
}

#[inline]
pub(crate) fn memalign(align_bytes: usize, bytes: usize) -> *mut c_void {
    undisturbed(|| real_memalign(align_bytes, bytes))
}

#[inline]
pub(crate) unsafe fn realloc(block: *mut c_void, bytes: usize) -> *mut c_void {
    // SAFETY: the caller's.
    undisturbed(|| unsafe { real_realloc(block, bytes) })
}

#[inline]
pub(crate) unsafe fn free(block: *mut c_void) {
    // SAFETY: the caller's.
    undisturbed(|| unsafe { real_free(block) });
}

/// Makes the allocator give large blocks back as they are freed. Otherwise each of the runtime's threads keeps an arena at
/// the largest size that it has ever had. That saves system calls, and takes a megabyte or two in all.
pub(crate) fn keep_no_spare_memory() {
    const LARGE_BYTES: c_int = 128 << 10;
    for (option, value) in [(libc::M_TRIM_THRESHOLD, LARGE_BYTES), (libc::M_TOP_PAD, 0)] {
        // SAFETY: that is its signature.
        unsafe { next!(c"mallopt" as unsafe extern "C" fn(c_int, c_int) -> c_int)(option, value) };
    }
}

/// The next definition of a symbol after ours, as a function of the given type. Use it inside `unsafe`.
macro_rules! next {
    ($name:literal as $type:ty) => {{
        use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};
        static FOUND: AtomicPtr<std::ffi::c_void> = AtomicPtr::new(std::ptr::null_mut());
        if FOUND.load(Relaxed).is_null() {
            FOUND.store(libc::dlsym(libc::RTLD_NEXT, $name.as_ptr()), Relaxed);
        }
        std::mem::transmute::<*mut std::ffi::c_void, Option<$type>>(FOUND.load(Relaxed)).expect("glibc defines it")
    }};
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

/// Reads from an address of the program's, which may be bad. Returns how many bytes were readable.
pub(crate) fn read_memory(address: usize, into: &mut [u8]) -> Option<usize> {
    let from = libc::iovec { iov_base: std::ptr::with_exposed_provenance_mut(address), iov_len: into.len() };
    let (into, process) = (IoSliceMut::new(into), libc::pid_t::try_from(std::process::id()).ok()?);
    // SAFETY: an `IoSliceMut` is an `iovec`, and the kernel checks the other address.
    usize::try_from(unsafe { libc::process_vm_readv(process, (&raw const into).cast(), 1, &raw const from, 1, 0) }).ok()
}

/// Writes one line to standard error. It takes no lock, so it is safe in a forked child and beside the program's stdio.
pub(crate) fn say(message: impl Display) {
    say_to(rustix::stdio::stderr(), message);
}

pub(crate) fn say_to(file: impl AsFd, message: impl Display) {
    // There is nobody to tell if that fails.
    let _ = rustix::io::write(file, format!("farside: {message}\n").as_bytes());
}

/// Ends the process at once.
pub(crate) fn exit_now(status: c_int) -> ! {
    loop {
        // SAFETY: it takes no pointer.
        unsafe { libc::syscall(libc::SYS_exit_group, status) };
    }
}

/// Rust's default allocator calls `malloc`, which is ours.
struct Local;

#[global_allocator]
static LOCAL: Local = Local;

/// The runtime cannot go on without its own memory. Left to itself, Rust would abort and name no cause.
#[inline]
fn granted(block: *mut c_void) -> *mut u8 {
    const COMPLAINT: &str = "farside: the kernel gives the runtime no more local memory. If the program has made very \
                             many mappings, as by protecting single pages, raise `sysctl vm.max_map_count`\n";
    if block.is_null() {
        let _ = rustix::io::write(rustix::stdio::stderr(), COMPLAINT.as_bytes());
        exit_now(farside_abi::EXIT_REFUSED);
    }
    block.cast()
}

// SAFETY: glibc's blocks have the size asked for, and are aligned to `MIN_ALIGN_BYTES` or to what `memalign` is told.
unsafe impl GlobalAlloc for Local {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        granted(memalign(layout.align(), layout.size()))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if layout.align() <= MIN_ALIGN_BYTES {
            return granted(calloc(1, layout.size()));
        }
        let block = granted(memalign(layout.align(), layout.size()));
        // SAFETY: the block is that long.
        unsafe { block.write_bytes(0, layout.size()) };
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        // SAFETY: it came from glibc.
        unsafe { free(block.cast()) }
    }
}
