//! A stack for the handshake, which is deep. It runs on whichever of the program's threads first needs a connection.

use std::cell::Cell;
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr;

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};

use super::registers::{clear_further_registers, leaving_no_key};

/// Five times what an unoptimised build needs.
const STACK_BYTES: usize = 256 << 10;
const GUARD_BYTES: usize = 4 << 10;

thread_local!(static IS_HANDLING_KEYS: Cell<bool> = const { Cell::new(false) });

/// Whether this thread is in a caller's handshake, or renews its keys. An allocator should keep what it gives then from forked children.
#[inline]
pub fn is_handling_keys() -> bool {
    IS_HANDLING_KEYS.get()
}

/// Runs `work` on a fresh stack.
pub(super) fn on_own_stack<T>(work: impl FnOnce() -> T) -> T {
    IS_HANDLING_KEYS.set(true);
    let stack = Stack::new();
    // SAFETY: the stack is aligned, and nobody else's until it is dropped; and no panic unwinds out of it.
    let outcome = unsafe {
        psm::on_stack(stack.bottom(), STACK_BYTES, || leaving_no_key(|| catch_unwind(AssertUnwindSafe(work))))
    };
    clear_further_registers();
    drop(stack);
    IS_HANDLING_KEYS.set(false);
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}

enum Stack {
    /// A mapping of its own, which begins with this guard page.
    Mapped(*mut c_void),
    /// The program has used up its mappings, and its page faults must still be served.
    Allocated(*mut [MaybeUninit<u128>]),
}

impl Stack {
    fn new() -> Self {
        Self::map()
            .unwrap_or_else(|| Self::Allocated(Box::into_raw(Box::new_uninit_slice(STACK_BYTES / size_of::<u128>()))))
    }

    /// It makes its own system calls: in a job, the C library's would reach the far heap. The gate stops none of them, as its thread
    /// may be waiting for this one.
    fn map() -> Option<Self> {
        let (flags, access) = (MapFlags::PRIVATE | MapFlags::STACK, MprotectFlags::READ | MprotectFlags::WRITE);
        // SAFETY: the mapping is new, and ours.
        unsafe {
            let guard = mmap_anonymous(ptr::null_mut(), GUARD_BYTES + STACK_BYTES, ProtFlags::empty(), flags).ok()?;
            let stack = Self::Mapped(guard);
            mprotect(stack.bottom().cast(), STACK_BYTES, access).ok().map(|()| stack)
        }
    }

    fn bottom(&self) -> *mut u8 {
        match *self {
            Self::Mapped(guard) => guard.cast::<u8>().wrapping_add(GUARD_BYTES),
            Self::Allocated(block) => block.cast(),
        }
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        // SAFETY: `new` has made it so, and nothing runs on it any more.
        unsafe {
            match *self {
                Self::Mapped(guard) => _ = libc::syscall(libc::SYS_munmap, guard, GUARD_BYTES + STACK_BYTES),
                Self::Allocated(block) => drop(Box::from_raw(block)),
            }
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::hint::black_box;

    use super::*;

    const KEY: [u8; 16] = *b"sixteen byte key";

    #[test]
    fn a_key_that_was_moved_stays_in_no_register() {
        #[repr(align(64))]
        struct Saved([u8; 4096]);
        /// The parts of the state that SSE, AVX and AVX-512 have.
        const VECTOR_PARTS: u32 = 0xe6;
        let (keys, mut moved, mut saved) = ([KEY; 32], [[0; 16]; 32], Saved([0; 4096]));
        on_own_stack(|| black_box(&mut moved[..]).copy_from_slice(black_box(&keys[..])));
        // SAFETY: the area has the size and the alignment that the instruction needs for those parts.
        unsafe {
            std::arch::asm!("xsave [{}]", in(reg) &raw mut saved, in("eax") VECTOR_PARTS, in("edx") 0, options(nostack));
        }
        assert_eq!(moved, keys);
        assert!(!saved.0.chunks(KEY.len()).any(|register| register == KEY));
    }
}
