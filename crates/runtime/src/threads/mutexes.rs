//! Robust and priority-inheritance mutexes in far memory.
//!
//! When a thread dies, the kernel walks the list of the robust mutexes that it holds, and marks each. By then its faults
//! are no longer served, and the walk stops without a word at the first mutex that is not mapped and writable. A mutex
//! with priority inheritance is written by the kernel whenever it is contended, and glibc aborts if that fails. So both
//! kinds are [wired](crate::job::wires) for as long as a thread holds them or waits for them, on a condition variable too.

use std::ffi::c_int;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use libc::{clockid_t, pthread_mutex_t, timespec};

use crate::c_library::glibc::next;
use crate::job::wires::{self, Purpose};
use crate::state::backing::is_far;

/// The place of a mutex's kind, and the bits for those two. Static initialisers and mutexes that processes share have
/// made them part of glibc's ABI.
const KIND_OFFSET: usize = 16;
const ROBUST: i32 = 16;
const PRIORITY_INHERITANCE: i32 = 32;

/// The fast path of every other mutex: one comparison, and for a far one a load that glibc is about to make too.
#[inline]
unsafe fn needs_wire(mutex: *mut pthread_mutex_t) -> bool {
    // SAFETY: the caller has a mutex there.
    is_far(mutex.addr())
        && unsafe { AtomicI32::from_ptr(mutex.byte_add(KIND_OFFSET).cast()) }.load(Relaxed)
            & (ROBUST | PRIORITY_INHERITANCE)
            != 0
}

/// The word and the links, which may lie in two pages.
fn ends_of(mutex: *mut pthread_mutex_t) -> [usize; 2] {
    [mutex.addr(), mutex.addr() + size_of::<pthread_mutex_t>() - 1]
}

fn unwire(mutex: *mut pthread_mutex_t) {
    wires::on_this_thread(|_, thread| {
        ends_of(mutex).into_iter().for_each(|end| wires::clear(thread, Purpose::Futex(end)))
    });
}

#[cold]
fn lock_wired(mutex: *mut pthread_mutex_t, lock: impl FnOnce() -> c_int) -> c_int {
    wires::on_this_thread(|cache, thread| {
        ends_of(mutex).into_iter().for_each(|end| wires::set(cache, thread, Purpose::Futex(end), end));
    });
    let error = lock();
    if !matches!(error, 0 | libc::EOWNERDEAD) {
        unwire(mutex);
    }
    error
}

// A cancelled thread unwinds through these. Under `panic = "abort"`, saying so by "C-unwind" would make the compiler stop it.
macro_rules! locks {
    ($($name:ident = $symbol:literal($($argument:ident: $type:ty),*);)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(mutex: *mut pthread_mutex_t, $($argument: $type),*) -> c_int {
            // SAFETY: that is its signature, and the caller's contract is passed on.
            unsafe {
                let lock = next!($symbol as unsafe extern "C" fn(*mut pthread_mutex_t, $($type),*) -> c_int);
                if needs_wire(mutex) { lock_wired(mutex, move || lock(mutex, $($argument),*)) } else { lock(mutex, $($argument),*) }
            }
        }
    )*};
}

locks! {
    pthread_mutex_lock = c"pthread_mutex_lock"();
    pthread_mutex_trylock = c"pthread_mutex_trylock"();
    pthread_mutex_timedlock = c"pthread_mutex_timedlock"(deadline: *const timespec);
    pthread_mutex_clocklock = c"pthread_mutex_clocklock"(clock: clockid_t, deadline: *const timespec);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_mutex_unlock(mutex: *mut pthread_mutex_t) -> c_int {
    // SAFETY: that is its signature, and the caller's contract is passed on.
    unsafe {
        let unlock = next!(c"pthread_mutex_unlock" as unsafe extern "C" fn(*mut pthread_mutex_t) -> c_int);
        if !needs_wire(mutex) {
            return unlock(mutex);
        }
        let error = unlock(mutex);
        // Whatever it says, the thread now holds the mutex once less, or never held it and has no wire.
        unwire(mutex);
        error
    }
}
