//! A stack for the handshake, which is deep. It runs on whichever of the program's threads first needs a connection.

use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr;

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};

/// Five times what an unoptimised build needs.
const STACK_BYTES: usize = 256 << 10;
const GUARD_BYTES: usize = 4 << 10;

thread_local!(static IS_HANDLING_KEYS: Cell<bool> = const { Cell::new(false) });

/// Whether this thread is in a caller's handshake, or renews its keys. An allocator should keep what it gives then from forked children.
#[inline]
pub fn is_handling_keys() -> bool {
    IS_HANDLING_KEYS.get()
}

/// Runs `work` on a fresh stack. It makes its own system calls: in a job, the C library's would reach the far heap.
/// The gate stops none of them, as its thread may be waiting for this one.
pub(super) fn on_own_stack<T>(work: impl FnOnce() -> T) -> io::Result<T> {
    let (bytes, access) = (GUARD_BYTES + STACK_BYTES, MprotectFlags::READ | MprotectFlags::WRITE);
    // SAFETY: the mapping is new, aligned, and ours until it is unmapped; and no panic unwinds out of it.
    let outcome = unsafe {
        let guard = mmap_anonymous(ptr::null_mut(), bytes, ProtFlags::empty(), MapFlags::PRIVATE | MapFlags::STACK)?;
        let outcome = mprotect(guard.byte_add(GUARD_BYTES), STACK_BYTES, access).map(|()| {
            IS_HANDLING_KEYS.set(true);
            psm::on_stack(guard.cast::<u8>().add(GUARD_BYTES), STACK_BYTES, || catch_unwind(AssertUnwindSafe(work)))
        });
        IS_HANDLING_KEYS.set(false);
        libc::syscall(libc::SYS_munmap, guard, bytes);
        outcome?
    };
    Ok(outcome.unwrap_or_else(|panic| resume_unwind(panic)))
}
