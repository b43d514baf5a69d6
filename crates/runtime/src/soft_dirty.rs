//! Ends a job that finds its written pages by the kernel's soft-dirty bits, as some collectors do.
//!
//! A page that is not mapped has no such bit, so a collector would miss the pointers in it, and free what is still in use. Tracking
//! begins with a write to `/proc/PID/clear_refs`, which clears the bits of the whole process. That shows on any page.

use std::fs::File;
use std::os::unix::fs::FileExt;

use farside_abi::PAGE_BYTES;
use farside_shelter::PerProcess;

use crate::glibc::end_job;

/// It is kept only if the kernel has those bits.
static PAGE_MAP: PerProcess<File> = PerProcess::empty();

/// Call it before the program runs.
pub(crate) fn prepare() {
    if let Some(page_map) =
        File::open("/proc/self/pagemap").ok().filter(|page_map| is_code_dirty(page_map) == Some(true))
    {
        PAGE_MAP.get_or_init(|| farside_shelter::shelter(page_map));
    }
}

/// All of a new mapping counts as dirty, and nothing ever writes to this one.
fn is_code_dirty(page_map: &File) -> Option<bool> {
    const SOFT_DIRTY: u64 = 1 << 55;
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
