//! Reading and unmapping pages that the program has protected against writing.
//!
//! Writable pages leave only by a move, which tells us that no device holds them. A page is tested for that as it is
//! *frozen*, that is, stops being writable, and no device can take it for writing afterwards. So if none held it then, it is
//! safe to copy, and then to drop.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use libc::{PROT_EXEC, PROT_READ, PROT_WRITE};

use super::{Ranges, Restrictions};
use crate::address::{LineId, PAGE_BYTES, PageSet, page_range, pages_of};
use crate::sys::{self, SharedGuard, Userfault};

/// Unreadable pages are copied by way of a buffer of this many.
const BOUNCE_PAGES: usize = 16;

/// The frozen pages of a locked line. While this lives, no page's protection changes.
pub(crate) struct Frozen<'a> {
    /// The process's own memory.
    memory: &'a File,
    id: LineId,
    pub pages: PageSet,
    /// Those of them that cannot be read either.
    pub hidden: PageSet,
    /// Those hidden ones that are [kept missing](super::Fence::Missing). They count as zeros.
    pub kept_missing: PageSet,
    /// The pages that are not frozen, and are executable.
    pub executable: PageSet,
    /// The pages in whose place there is another mapping.
    pub overlaid: PageSet,
    /// Whether a device holds a frozen page. The line then stays.
    pub is_device_held: bool,
    _ranges: Option<SharedGuard<'a, Ranges>>,
}

fn read_through(memory: &File, address: usize, into: &mut [u8]) {
    let read = |address: usize, into: &mut [u8]| memory.read_exact_at(into, address as u64).is_ok();
    if !read(address, into) {
        for (address, page) in (address..).step_by(PAGE_BYTES).zip(into.chunks_mut(PAGE_BYTES)) {
            if !read(address, page) {
                page.fill(0);
            }
        }
    }
}

impl Restrictions {
    /// Copies whole pages of ordinary local memory, whatever their protection or key. Those that the kernel will not give
    /// read as zeros.
    pub fn read_local(&self, address: usize, into: &mut [u8]) {
        read_through(&self.memory, address, into);
    }

    /// The caller has locked the line. A change that begins later waits for that lock.
    pub(crate) fn frozen(&self, id: LineId) -> Frozen<'_> {
        let ranges = (!self.is_plain(&id.range())).then(|| self.ranges.read());
        let (mut pages, mut hidden, mut is_device_held) = (PageSet::default(), PageSet::default(), false);
        let [mut executable, mut overlaid, mut kept_missing] = [PageSet::default(); 3];
        for (piece, attributes) in ranges.iter().flat_map(|ranges| ranges.pieces(&id.range())) {
            is_device_held |= attributes.is_device_held;
            if attributes.allows(PROT_WRITE | PROT_EXEC) {
                executable.insert(pages_of(id, &piece));
            }
            if attributes.is_kept_missing() {
                kept_missing.insert(pages_of(id, &piece));
            }
            if attributes.is_overlaid {
                overlaid.insert(pages_of(id, &piece));
            }
            for (set, access) in [(&mut pages, PROT_WRITE), (&mut hidden, PROT_READ)] {
                if !attributes.allows(access) {
                    set.insert(pages_of(id, &piece));
                }
            }
        }
        Frozen {
            memory: &self.memory,
            id,
            pages,
            hidden,
            kept_missing,
            executable,
            overlaid,
            is_device_held,
            _ranges: ranges,
        }
    }
}

impl Frozen<'_> {
    /// Whether the line's pages have different protections.
    pub fn is_divided(&self) -> bool {
        [self.pages, self.hidden, self.executable].iter().any(|&set| set != PageSet::default() && set != PageSet::ALL)
    }

    /// Calls `move_pages` while the frame at `to` has the protection of each of the line's writable pages.
    pub fn with_matching_frame<T>(&self, to: usize, move_pages: impl FnOnce() -> T) -> T {
        // SAFETY: the frame stays readable and writable.
        let protect = |pages, protection| unsafe { sys::protect(&page_range(to, &pages), protection, None) };
        // If the kernel refuses, the move fails, and the line stays.
        self.executable.runs().for_each(|run| _ = protect(run, PROT_READ | PROT_WRITE | PROT_EXEC));
        let result = move_pages();
        for run in self.executable.runs() {
            protect(run, PROT_READ | PROT_WRITE)
                .unwrap_or_else(|error| sys::broken("protect a frame", &std::io::Error::from_raw_os_error(error)));
        }
        result
    }

    /// Copies the frozen ones among `pages` to the same offsets in the frame at `to`, and unmaps them.
    ///
    /// # Safety
    /// The frozen pages are mapped, without holes, the others have moved, and the frame is the caller's.
    pub unsafe fn move_to_frame(&self, userfault: &Userfault, all_pages: PageSet, to: usize) {
        let pages = all_pages.without(&all_pages.without(&self.pages));
        if pages == PageSet::default() {
            return;
        }
        let start = self.id.start();
        // SAFETY: the source is readable, and the frame is the caller's.
        let copy = |from: usize, to: Range<usize>| unsafe { userfault.copy_to_frame(from, &to) };
        // SAFETY: passed on to the caller.
        unsafe {
            for run in pages.without(&self.hidden).runs() {
                copy(page_range(start, &run).start, page_range(to, &run));
            }
            let mut bounce = vec![0; BOUNCE_PAGES * PAGE_BYTES];
            for page in pages.within(&self.kept_missing).runs().flatten() {
                copy(bounce.as_ptr().expose_provenance(), page_range(to, &(page..page + 1)));
            }
            for run in pages.within(&self.hidden).without(&self.kept_missing).runs() {
                for run in run.clone().step_by(BOUNCE_PAGES).map(|first| first..run.end.min(first + BOUNCE_PAGES)) {
                    let (from, into) = (page_range(start, &run).start, &mut bounce[..run.len() * PAGE_BYTES]);
                    // A kernel with `proc_mem.force_override=never` refuses.
                    if self.memory.read_exact_at(into, from as u64).is_err() {
                        let pages = (from..).step_by(PAGE_BYTES).zip(into.chunks_mut(PAGE_BYTES));
                        pages.for_each(|(page, into)| sys::take_page(page, into));
                    }
                    copy(bounce.as_ptr().expose_provenance(), page_range(to, &run));
                }
            }
            all_pages.runs().for_each(|run| sys::drop_pages(&page_range(start, &run)));
        }
    }

    /// Copies some of the pages of a line that stays dirty, whatever their protection. Those that the kernel will not give read
    /// as zeros.
    ///
    /// # Safety
    /// They are mapped, without holes.
    pub unsafe fn read(&self, pages: &Range<usize>, into: &mut [u8]) {
        let from = page_range(self.id.start(), pages).start;
        if pages.clone().any(|page| self.hidden.contains(page)) {
            read_through(self.memory, from, into);
        } else {
            // SAFETY: passed on to the caller.
            unsafe { libc::memcpy(into.as_mut_ptr().cast(), from as *const _, into.len()) };
        }
    }
}
