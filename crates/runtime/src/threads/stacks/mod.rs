//! Larger stacks for tuned programs.
//!
//! A tuned function's frame also holds what its planned and general versions need. So a recursion that fits its stack in
//! the stock build could overflow it once tuned. Addresses are free, and only the pages that are touched take memory, so a
//! process that has loaded tuned code gets stacks [`GROWTH`] times the size that it asked for. What is added leaves [`room`]
//! for tuned frames. A stack that the program provides cannot grow, and lies outside the [`bounds`] of tuned code.

mod bounds;
mod limits;
mod room;

use std::ffi::{CStr, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_cache::AddressPlan;
use libc::{pthread_attr_t, pthread_t};

use crate::c_library::glibc::next;
use crate::state::mode::Mode;
use crate::threads::headroom;
use limits::Limits;
pub(crate) use limits::{expect_filter, note_limit};
pub(crate) use room::{Routine, ThreadCall, before_routine};

/// The pass adds a few hundred bytes at most to the smallest frames that may recurse, which have 16 or 32.
const GROWTH: usize = 32;
/// The kernel keeps other mappings this far below a stack.
const GUARD_BYTES: usize = 1 << 20;
/// Addresses are not free under `ulimit -v` or `-d`. All that is ever added to stacks may take this fraction of such a limit.
const LIMIT_DIVISOR: u64 = 16;
/// The room for tuned frames on a main stack that has no limit.
const UNLIMITED_ROOM_BYTES: usize = 256 << 20;

static IS_TUNED: AtomicBool = AtomicBool::new(false);
static ADDED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The addresses that were added below the main thread's stack.
static EXTENSION: OnceLock<Option<std::ops::Range<usize>>> = OnceLock::new();

unsafe extern "C" {
    fn pthread_getattr_default_np(attributes: *mut pthread_attr_t) -> c_int;
    fn pthread_setattr_default_np(attributes: *const pthread_attr_t) -> c_int;
}

/// glibc has taken the size of threads' stacks from the limit that the `exec` had, which was not the program's own.
pub(crate) fn restore_default_size() {
    /// What glibc takes if there is no limit.
    const WITHOUT_LIMIT_BYTES: usize = 2 << 20;
    let bytes = Limits::get().stack_bytes.and_then(|bytes| usize::try_from(bytes).ok()).unwrap_or(WITHOUT_LIMIT_BYTES);
    let bytes = bytes.max(libc::PTHREAD_STACK_MIN).next_multiple_of(PAGE_BYTES);
    // SAFETY: the attributes are ours, and are filled before they are used.
    unsafe {
        let mut attributes = std::mem::zeroed();
        pthread_getattr_default_np(&raw mut attributes);
        libc::pthread_attr_setstacksize(&raw mut attributes, bytes);
        pthread_setattr_default_np(&raw const attributes);
    }
}

/// A constructor of every tuned executable and library.
#[unsafe(no_mangle)]
extern "C" fn farside_load_3() {
    IS_TUNED.store(true, Relaxed);
    let errno = crate::c_library::glibc::errno();
    // Look-ahead cannot read the C library's blocks, which a small child gets.
    crate::job::is_for_far_memory(usize::MAX);
    crate::c_library::usual_addresses::explain_to_tuned_code();
    if let Some(top) = top_of_main_stack() {
        // The room ends where the extension begins. That is as large as the limit, and grows with it if the program raises it.
        let start = match EXTENSION.get_or_init(extend_main_stack) {
            Some(extension) => extension.end,
            None if Limits::get().stack_bytes.is_none() => top.saturating_sub(UNLIMITED_ROOM_BYTES),
            None => top,
        };
        room::prepare(start..top);
        let limit = Limits::get().stack_bytes.and_then(|bytes| usize::try_from(bytes).ok());
        let unextended = top.saturating_sub(limit.unwrap_or(UNLIMITED_ROOM_BYTES));
        bounds::prepare(EXTENSION.get().cloned().flatten().map_or(unextended, |extension| extension.start)..top);
    }
    // A profiled program has no plain copies, and needs all that is added.
    if !matches!(Mode::get(), Mode::Far | Mode::Profiling) {
        limits::read_for_the_last_time();
    }
    crate::c_library::glibc::set_errno(errno);
}

/// From the largest down, for a process that has too few addresses, or may not overcommit.
fn larger_sizes(bytes: usize) -> impl Iterator<Item = usize> {
    let sizes = (1..=GROWTH.ilog2()).rev().filter_map(move |doublings| bytes.checked_mul(1 << doublings));
    // A limit may have been lowered unseen.
    let most_bytes = if limits::may_ask() { usize::MAX } else { bytes.saturating_mul(2).max(2 << 20) };
    sizes.filter(move |&larger| larger <= most_bytes && allow_addition(larger - bytes))
}

/// Counts bytes that are about to be added to a stack, unless the program may need them for its other threads or its heap.
fn allow_addition(bytes: usize) -> bool {
    Limits::get().address_bytes.is_none_or(|limit| {
        let has_ceiling = crate::c_library::limits::has_ceiling();
        let programs_bytes = if has_ceiling { limit / AddressPlan::FREE_DIVISOR } else { limit };
        let add = |added: usize| added.checked_add(bytes).filter(|&it| it as u64 <= programs_bytes / LIMIT_DIVISOR);
        ADDED_BYTES.fetch_update(Relaxed, Relaxed, add).is_ok()
    })
}

/// Maps more stack where the main thread's reaches its limit. Raising `RLIMIT_STACK` instead would fail under a hard limit,
/// and would be inherited by every child.
fn extend_main_stack() -> Option<std::ops::Range<usize>> {
    let limit = usize::try_from(Limits::get().stack_bytes?).ok()? & !(PAGE_BYTES - 1);
    let end = top_of_main_stack()?.checked_sub(limit)?;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
    // Without `MAP_GROWSDOWN` the kernel would stop the stack above short of this mapping.
    let (flags, access) = (flags | libc::MAP_STACK | libc::MAP_GROWSDOWN, libc::PROT_READ | libc::PROT_WRITE);
    larger_sizes(limit).find_map(|bytes| {
        let guard = end.checked_sub(bytes - limit + GUARD_BYTES)?;
        // SAFETY: it replaces nothing, and unmaps only what it has mapped.
        unsafe {
            let is_mapped = libc::syscall(libc::SYS_mmap, guard, end - guard, access, flags, -1, 0_usize) != -1;
            (is_mapped && libc::syscall(libc::SYS_munmap, guard, GUARD_BYTES) == 0).then_some(guard + GUARD_BYTES..end)
        }
    })
}

/// The kernel puts the executable's name there first.
fn top_of_main_stack() -> Option<usize> {
    // SAFETY: it has no preconditions.
    let name = usize::try_from(unsafe { libc::getauxval(libc::AT_EXECFN) }).ok().filter(|&name| name != 0)?;
    // SAFETY: the kernel has put a C string there.
    let name_bytes = unsafe { CStr::from_ptr(ptr::with_exposed_provenance(name)) }.count_bytes();
    Some((name + name_bytes + 1).next_multiple_of(PAGE_BYTES))
}

/// Calls `create_with` so that the thread learns the bounds of its stack, which is larger if tuned code has been loaded. Neither
/// happens if the program brings a stack of its own.
///
/// # Safety
/// `attributes` is null or initialised.
pub(crate) unsafe fn create_thread(
    attributes: *const pthread_attr_t,
    routine: Routine,
    argument: *mut c_void,
    create_with: impl Fn(*const pthread_attr_t, Routine, *mut c_void) -> c_int,
) -> c_int {
    let create = |attributes| create_with(attributes, routine, argument);
    // SAFETY: the caller's. A copy shares what the original has allocated, and so is not destroyed.
    unsafe {
        let mut larger = attributes.as_ref().copied().unwrap_or(std::mem::zeroed());
        if attributes.is_null() && pthread_getattr_default_np(&raw mut larger) != 0 {
            return create(attributes);
        }
        let (mut low, mut bytes) = (ptr::null_mut(), 0);
        libc::pthread_attr_getstack(&raw const larger, &raw mut low, &raw mut bytes);
        // glibc keeps a stack's top, which is null until the program sets one.
        let is_given = low.addr().wrapping_add(bytes) != 0;
        libc::pthread_attr_getstacksize(&raw const larger, &raw mut bytes);
        let larger_sizes = (IS_TUNED.load(Relaxed) && !is_given).then(|| larger_sizes(bytes));
        let larger_sizes = larger_sizes.into_iter().flatten().filter(|&bytes| headroom::allows(bytes, true));
        let results = larger_sizes.map(|larger_bytes| {
            libc::pthread_attr_setstacksize(&raw mut larger, larger_bytes);
            room::start_thread(larger_bytes, larger_bytes - bytes, routine, argument, |routine, argument| {
                create_with(&raw const larger, routine, argument)
            })
        });
        let result = results.into_iter().find(|&error| error != libc::EAGAIN);
        if attributes.is_null() {
            libc::pthread_attr_destroy(&raw mut larger);
        }
        match result {
            Some(error) => error,
            None if !headroom::allows(if is_given { 0 } else { bytes }, true) => libc::EAGAIN,
            None if is_given => create(attributes),
            None => room::start_thread(bytes, 0, routine, argument, |routine, argument| {
                create_with(attributes, routine, argument)
            }),
        }
    }
}

/// C's own threads do not pass through `pthread_create`. Their stacks have the default size.
#[unsafe(no_mangle)]
unsafe extern "C" fn thrd_create(thread: *mut pthread_t, routine: Routine, argument: *mut c_void) -> c_int {
    /// `thrd_error`, which glibc gives for `EAGAIN`.
    const REFUSED: c_int = 2;
    type Create = unsafe extern "C" fn(*mut pthread_t, Routine, *mut c_void) -> c_int;
    // SAFETY: the attributes are ours, and the caller's contract is passed on. Only a jump leads to `routine`, so its result is its own.
    unsafe {
        let (mut attributes, mut bytes) = (std::mem::zeroed(), 0);
        libc::pthread_attr_init(&raw mut attributes);
        libc::pthread_attr_getstacksize(&raw const attributes, &raw mut bytes);
        if !headroom::allows(bytes, true) {
            return REFUSED;
        }
        room::start_thread(bytes, 0, routine, argument, |routine, argument| {
            next!(c"thrd_create" as Create)(thread, routine, argument)
        })
    }
}

/// Counts the extension as part of the main thread's stack. Rust's handler of overflows looks for the guard below it.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_getattr_np(thread: pthread_t, attributes: *mut pthread_attr_t) -> c_int {
    type GetAttributes = unsafe extern "C" fn(pthread_t, *mut pthread_attr_t) -> c_int;
    let (mut low, mut bytes) = (ptr::null_mut(), 0);
    // SAFETY: the caller's contract is passed on, and the attributes are read only once they have been filled.
    unsafe {
        let error = next!(c"pthread_getattr_np" as GetAttributes)(thread, attributes);
        if error == 0
            && let Some(Some(extension)) = EXTENSION.get()
            && libc::pthread_attr_getstack(attributes, &raw mut low, &raw mut bytes) == 0
            && low.addr() == extension.end
        {
            libc::pthread_attr_setstack(attributes, low.with_addr(extension.start), bytes + extension.len());
        }
        error
    }
}
