//! The kernel's soft-dirty bits, by which some collectors find their written pages.
//!
//! A page that is not mapped has no such bit, so a collector would miss the pointers in it, and free what is still in use. Tracking
//! begins with a write to `/proc/PID/clear_refs`. The program's own [clears nothing](crate::system_calls::transfers), so every page stays dirty, which
//! Linux allows. If the bits are cleared in another way, as from outside, the job ends. That shows on any page.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use farside_abi::PAGE_BYTES;
use farside_shelter::PerProcess;

use crate::c_library::glibc::{end_job, say};

const SOFT_DIRTY: u64 = 1 << 55;

/// It is kept only if the kernel has those bits.
static PAGE_MAP: PerProcess<File> = PerProcess::empty();
static HAS_BITS: AtomicBool = AtomicBool::new(false);

/// Call it before the program runs.
pub(crate) fn prepare() {
    if let Some(page_map) =
        File::open("/proc/self/pagemap").ok().filter(|page_map| is_code_dirty(page_map) == Some(true))
    {
        HAS_BITS.store(true, Relaxed);
        PAGE_MAP.get_or_init(|| farside_shelter::shelter(page_map));
    }
}

/// The bit in an entry of `pagemap`, if the kernel has it.
pub(crate) fn bit() -> u64 {
    if HAS_BITS.load(Relaxed) { SOFT_DIRTY } else { 0 }
}

pub(crate) fn say_that_bits_stay() {
    static HAS_SAID: AtomicBool = AtomicBool::new(false);
    if !HAS_SAID.swap(true, Relaxed) {
        say("far pages have no soft-dirty bits, so those are not cleared, and every page counts as written");
    }
}

/// All of a new mapping counts as dirty, and nothing ever writes to this one.
fn is_code_dirty(page_map: &File) -> Option<bool> {
    let (page, mut entry) = ((prepare as *const ()).addr() / PAGE_BYTES, [0; size_of::<u64>()]);
    page_map.read_exact_at(&mut entry, (page * size_of::<u64>()) as u64).ok()?;
    Some(u64::from_ne_bytes(entry) & SOFT_DIRTY != 0)
}

/// Call it whenever pages have been moved out, and before each write to the lenders: a tuned loop's stores go there unmapped.
pub(crate) fn refuse_if_tracked() {
    if PAGE_MAP.get().and_then(is_code_dirty) == Some(false) {
        end_job(
            "the job's writes are being tracked by soft-dirty bits, which far pages lack. Have its collector use `mprotect`, \
             or collect without generations",
        );
    }
}
