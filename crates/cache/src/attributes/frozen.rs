//! Reading and unmapping pages that the program has protected against writing.
//!
//! Writable pages leave only by a move, which tells us that no device has them pinned. A page is tested for pins as it is
//! frozen, and cannot be pinned for writing afterwards. So if it had none, it is safe to copy, and then to drop.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use libc::{PROT_READ, PROT_WRITE};

use super::{Attributes, Ranges};
use crate::Cache;
use crate::address::{LineId, PAGE_BYTES, PageSet, page_range};
use crate::mapping::Cause;
use crate::patience::Patience;
use crate::protocol::{Event, Intent, State};
use crate::sys::{self, SharedGuard};
use crate::transition::LineGuard;

/// Unreadable pages are copied by way of a buffer of this many.
const BOUNCE_PAGES: usize = 16;

/// The frozen pages of a locked line. While this lives, no page's protection changes.
pub(crate) struct Frozen<'a> {
    cache: &'a Cache,
    id: LineId,
    pub pages: PageSet,
    /// Those of them that cannot be read either.
    pub hidden: PageSet,
    /// Whether one of them was pinned. The line then stays.
    pub is_pinned: bool,
    _ranges: Option<SharedGuard<'a, Ranges>>,
}

impl Cache {
    /// The caller has locked the line. A change that begins later waits for that lock.
    pub(crate) fn frozen(&self, id: LineId) -> Frozen<'_> {
        let ranges = (!self.is_plain(&id.range())).then(|| self.attributes.ranges.read());
        let (mut pages, mut hidden, mut is_pinned) = (PageSet::default(), PageSet::default(), false);
        for (piece, attributes) in ranges.iter().flat_map(|ranges| ranges.pieces(&id.range())) {
            is_pinned |= attributes.is_pinned;
            for (set, access) in [(&mut pages, PROT_WRITE), (&mut hidden, PROT_READ)] {
                if !attributes.allows(access) {
                    set.insert(pages_of(id, &piece));
                }
            }
        }
        Frozen { cache: self, id, pages, hidden, is_pinned, _ranges: ranges }
    }

    /// Whether a device has pinned a page in this part of a line.
    pub(super) fn is_pinned(&self, part: &Range<usize>) -> bool {
        // The test takes pages away for a moment, and the kernel must not fill the gap with zeros.
        if !self.is_watching() {
            self.watch(&self.space.lock());
        }
        let _no_fork = self.forks.exclude();
        self.line_at(part.start).is_some_and(|mut line| {
            let clean = PageSet::ALL.without(&line.pages().dirty);
            let pages = PageSet::from(pages_of(line.id, part)).without(&clean);
            matches!(line.state(), State::Dirty | State::DirtyPages) && !line.is_ceded() && !line.would_move(pages)
        })
    }

    /// Zeroes whole pages within one line, if any of them is not plain. Otherwise it returns false, and the caller may
    /// simply write to them.
    pub fn zero_unless_plain(&self, part: &Range<usize>) -> bool {
        let is_whole_pages = (part.start | part.end).is_multiple_of(PAGE_BYTES);
        if !is_whole_pages
            || self.is_plain(part)
            || self.attributes(part).iter().all(|(_, attributes)| *attributes == Attributes::PLAIN)
        {
            return false;
        }
        let id = LineId::of(part.start).expect("only far pages have attributes");
        let mut patience = Patience::default();
        loop {
            // A line with a page that the kernel is using may have to stay split.
            let is_whole = self.map_whole(id, Intent::Write, Cause::Fault);
            let charged_bytes = if is_whole { 0 } else { part.len() };
            if !is_whole {
                self.charge(charged_bytes);
            }
            let no_fork = self.forks.exclude();
            let Some(mut line) = self.line_at(part.start) else {
                self.budget.refund(charged_bytes);
                return true;
            };
            let is_split = !is_whole && line.state() == State::DirtyPages && line.machine().may_fetch_pages();
            if is_split || line.state() == State::Dirty {
                let added_bytes = self.zero_in_dirty_line(&mut line, part);
                self.budget.refund(charged_bytes - added_bytes);
                return true;
            }
            drop((line, no_fork));
            self.budget.refund(charged_bytes);
            self.help_writes(&mut patience);
        }
    }

    /// Returns how many bytes of `part` had not been mapped before.
    fn zero_in_dirty_line(&self, line: &mut LineGuard, part: &Range<usize>) -> usize {
        let pages = PageSet::from(pages_of(line.id, part));
        // SAFETY: the caller has given up these bytes, and the line is dirty, so its zeros will be written back.
        unsafe { sys::drop_pages(part) };
        if line.is_ceded() {
            return 0;
        }
        let absent = pages.without(&line.pages().mapped);
        line.mend(pages.without(&absent));
        for run in absent.runs() {
            let (event, zeros) =
                (Event::MapPages(Intent::Write, line.machine().epoch), vec![0; run.len() * PAGE_BYTES]);
            assert!(line.fire_on(event, run, &zeros), "a split line takes pages of its own epoch");
        }
        absent.bytes()
    }
}

impl Frozen<'_> {
    /// Copies the frozen ones among `pages` to the same offsets in the frame at `to`, and unmaps them.
    ///
    /// # Safety
    /// The frozen pages count as mapped, the others have moved, and the frame is the caller's.
    pub unsafe fn move_to_frame(&self, all_pages: PageSet, to: usize) {
        let pages = all_pages.without(&all_pages.without(&self.pages));
        if pages == PageSet::default() {
            return;
        }
        let (userfault, start) = (&self.cache.userfault, self.id.start());
        // SAFETY: the source is readable, and the frame is the caller's.
        let copy = |from: usize, to: Range<usize>| unsafe {
            // Even a stray read of the empty frame maps zeros there, which the kernel's copy would leave as they are.
            while !userfault.copy(from, &to, true) {
                sys::drop_pages(&to);
            }
        };
        // SAFETY: passed on to the caller. Once the holes are filled, reading the pages cannot fault.
        unsafe {
            for hole in pages.without(&sys::resident_pages(self.id)).runs() {
                page_range(start, &hole).step_by(PAGE_BYTES).for_each(|page| userfault.map_zeros(page));
            }
            for run in pages.without(&self.hidden).runs() {
                copy(page_range(start, &run).start, page_range(to, &run));
            }
            let mut bounce = vec![0; BOUNCE_PAGES * PAGE_BYTES];
            for run in pages.without(&pages.without(&self.hidden)).runs() {
                for run in run.clone().step_by(BOUNCE_PAGES).map(|first| first..run.end.min(first + BOUNCE_PAGES)) {
                    self.read(&run, &mut bounce[..run.len() * PAGE_BYTES]);
                    copy(bounce.as_ptr().expose_provenance(), page_range(to, &run));
                }
            }
            all_pages.runs().for_each(|run| sys::drop_pages(&page_range(start, &run)));
        }
    }

    /// Copies some of the line's pages, whatever their protection.
    ///
    /// # Safety
    /// They are mapped, without holes.
    pub unsafe fn read(&self, pages: &Range<usize>, into: &mut [u8]) {
        let from = page_range(self.id.start(), pages).start;
        if pages.clone().any(|page| self.hidden.contains(page)) {
            let read = self.cache.attributes.memory.read_exact_at(into, from as u64);
            read.unwrap_or_else(|error| sys::broken("read memory under mprotect through /proc/self/mem", &error));
        } else {
            // SAFETY: passed on to the caller.
            unsafe { libc::memcpy(into.as_mut_ptr().cast(), from as *const _, into.len()) };
        }
    }
}

/// The pages of a part of a line.
fn pages_of(id: LineId, part: &Range<usize>) -> Range<usize> {
    (part.start - id.start()) / PAGE_BYTES..(part.end - id.start()).div_ceil(PAGE_BYTES)
}
