//! Whether the program may have a stack that is too small for a signal. The kernel kills a process if a signal's frame, of up to
//! 11 KiB, reaches a guard page.
//!
//! Nobody can ask where a running thread's stack ends. So we note the signs of small ones: the sizes of threads and contexts, and
//! the protection of a few pages, which is how libraries of fibers set either a guard or the stack above it. A large stack has a guard too, and is
//! nearly full only if the pages just above that have been touched.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use farside_abi::PAGE_BYTES;
use farside_gate::{Call, bypass};
use farside_shelter::proc;
use rustix::process::{Resource, getrlimit};

use crate::c_library::glibc::read_text;

const LARGEST_BYTES: usize = 128 << 10;
/// A signal's frame and our handler's fit in this.
const ROOM_BYTES: usize = 32 << 10;
/// Larger mappings are something else, such as the cache's frames.
const LARGEST_GUARD_BYTES: usize = 1 << 20;
const LARGEST_STACK_BYTES: usize = 4 << 30;

static SIGNS: AtomicUsize = AtomicUsize::new(0);

thread_local!(static END_OF_LAST_GUARD: Cell<Option<usize>> = const { Cell::new(None) });

pub(crate) fn may_exist() -> bool {
    SIGNS.load(SeqCst) > 0
}

/// Whether one of the large stacks is nearly full, or has been.
pub(crate) fn is_any_full() -> bool {
    let mut end_of_guard = None;
    proc::mappings(read_text(c"/proc/thread-self/maps").as_bytes()).any(|line| {
        let mapping = &line.addresses;
        let is_guarded = end_of_guard == Some(mapping.start);
        end_of_guard = (line.rights == "---p" && mapping.len() <= LARGEST_GUARD_BYTES).then_some(mapping.end);
        if line.is_main_stack() {
            return getrlimit(Resource::Stack).current.is_some_and(|limit| (mapping.len() + ROOM_BYTES) as u64 > limit);
        }
        let is_anonymous = line.rights == "rw-p" && line.file.is_none();
        let is_large = (LARGEST_BYTES..LARGEST_STACK_BYTES).contains(&mapping.len());
        is_guarded && is_anonymous && is_large && is_room_touched(mapping.start)
    })
}

fn is_room_touched(start: usize) -> bool {
    let mut pages = [0_u8; ROOM_BYTES / PAGE_BYTES];
    // SAFETY: the kernel writes a byte for each page.
    let _ =
        unsafe { bypass(&Call::new(libc::SYS_mincore, &[start, ROOM_BYTES, pages.as_mut_ptr().expose_provenance()])) };
    pages.iter().any(|page| page & 1 == 1)
}

pub(crate) fn note_stack(bytes: usize) {
    if bytes <= LARGEST_BYTES {
        SIGNS.fetch_add(1, SeqCst);
    }
}

pub(crate) fn note_protection(address: usize, bytes: usize) {
    note_stack(bytes);
    END_OF_LAST_GUARD.set((bytes <= LARGEST_BYTES).then(|| address.wrapping_add(bytes)));
}

/// The guard of a stack for signals is no sign. Rust's standard library makes one for each thread.
pub(crate) fn note_stack_for_signals(address: usize) {
    if END_OF_LAST_GUARD.take() == Some(address) {
        SIGNS.fetch_sub(1, SeqCst);
    }
}
