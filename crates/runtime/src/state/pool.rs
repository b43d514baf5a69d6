//! Protections and locks in the local pool. The kernel applies them, and they must not outlast the block that had them.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use farside_abi::{FAR_BASE, LINE_BYTES};
use farside_cache::MAX_POOL_BYTES;
use farside_gate::{Call, MADV_GUARD_INSTALL, bypass};

/// The pool ends where far memory begins.
const POOL: Range<usize> = FAR_BASE - MAX_POOL_BYTES..FAR_BASE;

/// For each 2 MiB, whether a page there has ever been changed. Freeing a block elsewhere makes no system call.
static IS_SUSPECT: [AtomicBool; MAX_POOL_BYTES / LINE_BYTES] = [const { AtomicBool::new(false) }; _];

fn flags(range: &Range<usize>) -> &'static [AtomicBool] {
    let [start, end] = [range.start, range.end].map(|address| address.clamp(POOL.start, POOL.end) - POOL.start);
    &IS_SUSPECT[start / LINE_BYTES..end.div_ceil(LINE_BYTES)]
}

/// The filter stops these calls too, as it takes the gigabytes below far memory for far.
pub(crate) fn is_changed_by(call: &Call) -> bool {
    POOL.contains(&call.arguments[0])
        && match call.number {
            libc::SYS_mprotect | libc::SYS_pkey_mprotect | libc::SYS_mlock | libc::SYS_mlock2 => true,
            libc::SYS_mmap => call.int(3) & libc::MAP_FIXED != 0,
            libc::SYS_madvise => {
                [MADV_GUARD_INSTALL, libc::MADV_DONTFORK, libc::MADV_WIPEONFORK].contains(&call.int(2))
            }
            _ => false,
        }
}

pub(crate) fn note(call: &Call) {
    if is_changed_by(call) {
        let [start, bytes, ..] = call.arguments;
        flags(&(start..start.saturating_add(bytes))).iter().for_each(|flag| flag.store(true, SeqCst));
    }
}

/// Whether a page of the pool around `address` may have been changed. False outside the pool.
pub(crate) fn may_be_changed(address: usize) -> bool {
    flags(&(address..address + 1)).iter().any(|flag| flag.load(SeqCst))
}

/// Makes whole pages that have been freed plain again, if they are in the pool.
pub(crate) fn reset(range: &Range<usize>) {
    if flags(range).iter().any(|flag| flag.load(SeqCst)) {
        let (access, anew) =
            (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED);
        let call = |number, rest: &[i32]| {
            let rest = rest.iter().map(|word| word.cast_unsigned() as usize);
            // SAFETY: the pages are the heap's, and hold nothing.
            unsafe {
                bypass(&Call::new(number, &[range.start, range.len()].into_iter().chain(rest).collect::<Vec<_>>()))
            }
        };
        // It fails only if the process has too many mappings, and then leaves the old ones.
        let _ = call(libc::SYS_mmap, &[access, anew, -1]);
        let _ = call(libc::SYS_madvise, &[libc::MADV_NOHUGEPAGE]);
    }
}
