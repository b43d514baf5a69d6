//! Pages that the kernel refers to, or touches where it cannot wait for a fault to be served.
//!
//! | The kernel | Example | The cache |
//! |---|---|---|
//! | holds the page for a device (`pin_user_pages`) | `O_DIRECT`, an `io_uring` buffer | finds that the page will not move, so its line stays |
//! | counts a reference for one short copy | `/proc/PID/mem`, `ptrace` | waits for such copies after each move |
//! | counts a reference, and reads | `MSG_ZEROCOPY`, `vmsplice` | reuses no page, once [told](Lines::expect_references) |
//! | counts a reference, and may write | `O_DIRECT` on NFS | tests each page that leaves, once [told](Lines::test_references_if), and treats a reference as a pin |
//! | keeps the address | a robust or priority-inheritance mutex | keeps the page writable while it has a [`Wire`] |

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use farside_abi::LINE_BYTES;

use crate::address::{LineId, PAGE_BYTES, PageSet, page_range};
use crate::budget::Frame;
use crate::budget::slots::Kind;
use crate::lines::{LineGuard, Lines};
use crate::protocol::{Event, State};
use crate::sys;

/// The two ways to test pages for references. Each is given up when the kernel refuses it.
static MAY_MIGRATE: AtomicBool = AtomicBool::new(true);
static MAY_COLLAPSE: AtomicBool = AtomicBool::new(true);

/// A collapse that meets a page which is being migrated fails just as a forbidden one does.
const TEST_ATTEMPTS: u32 = 16;

/// For a process whose seccomp filter forbids that call.
pub fn do_without_mbind() {
    MAY_MIGRATE.store(false, SeqCst);
}

/// False once the kernel has refused `mbind`, which is the only test of pages that stay where they are.
pub(super) fn may_migrate() -> bool {
    MAY_MIGRATE.load(SeqCst)
}

/// False once the kernel has refused both ways to test pages for references.
pub fn may_test_references() -> bool {
    MAY_MIGRATE.load(SeqCst) || MAY_COLLAPSE.load(SeqCst)
}

/// `None` if the kernel refuses this test for references, or has done so before.
fn test_if(is_allowed: &AtomicBool, test: impl Fn() -> io::Result<bool>) -> Option<bool> {
    let answer = |_| match test() {
        Err(error) if error.raw_os_error() == Some(libc::ENOMEM) => Some(true),
        result => result.ok(),
    };
    let answer = is_allowed.load(SeqCst).then(|| (0..TEST_ATTEMPTS).find_map(answer))?;
    is_allowed.fetch_and(answer.is_some(), SeqCst);
    answer
}

/// A page stays mapped and writable while this lives, unless the program frees or protects it.
#[must_use]
pub struct Wire(&'static Lines, LineId);

impl Drop for Wire {
    fn drop(&mut self) {
        let mut line = self.0.line(self.1);
        line.wires -= 1;
        line.unstick_unless_wired();
    }
}

impl LineGuard<'_> {
    /// Has eviction try the line again.
    pub(crate) fn unstick_unless_wired(&mut self) {
        if self.wires == 0 && std::mem::take(&mut self.is_stuck) {
            self.requeue(None);
        }
    }

    /// The clean pages of a split line are normally just dropped, even if a device holds them. With devices about they must prove that
    /// they can move, as dirty ones do.
    pub(crate) fn dirty_pages_that_devices_may_read(&mut self) {
        if matches!(self.state(), State::CleanPages | State::DirtyPages) && self.lines.has_devices.load(SeqCst) {
            for run in self.pages().mapped.without(&self.pages().dirty).runs() {
                self.fire_on(Event::Write, run);
            }
        }
    }
}

impl Lines {
    /// Wires the page of an address, if that is committed. Whatever else of its line is dirty stays local with it.
    pub fn wire(&'static self, address: usize) -> Option<Wire> {
        let mut line = self.line_at(address)?;
        line.wires += 1;
        let (wire, page) = (Wire(self, line.id), address % LINE_BYTES / PAGE_BYTES);
        // A wired line keeps its dirty pages, so it is enough to see the page dirty once.
        while !(line.pages().mapped.contains(page) && line.pages().dirty.contains(page)) {
            drop(line);
            if sys::populate(&page_range(wire.1.start(), &(page..page + 1))).is_err() {
                return Some(wire);
            }
            line = self.line_at(address)?;
        }
        drop(line);
        Some(wire)
    }

    /// From now on the kernel may refer to any page that has been mapped, for as long as it likes. Memory that leaves a
    /// line then goes back to the kernel, which frees it with the last reference, and is not used for the next line.
    pub fn expect_references(&self) {
        self.without_huge_pages.call_once(|| {
            self.budget.stop_recycling();
            self.give_up_huge_pages();
        });
    }

    /// From now on, whenever pages have been moved out, `is_needed` says whether they must be tested for references. It
    /// is called with a line locked, and must say no unless [`may_test_references`]. Only the first call of this counts.
    pub fn test_references_if(&self, is_needed: fn() -> bool) {
        self.needs_reference_test.get_or_init(|| is_needed);
    }

    /// Tries the test, so that [`may_test_references`] knows.
    pub fn try_reference_test(&self) {
        let frame = self.budget.slot(Kind::Emptied);
        self.is_referenced(&frame, PageSet::default());
        self.budget.release(frame, 0);
    }

    /// Whether the kernel has finished writing to the `pages` that have just been moved into `frame`. The move itself has
    /// shown that none is pinned, and no new reference can be taken by their old addresses. The caller must still
    /// [await remote copies](sys::await_remote_copies) before it reads the pages, or uses them again.
    pub(super) fn is_let_go(&self, frame: &Frame, pages: PageSet) -> bool {
        while self.needs_reference_test.get().is_some_and(|is_needed| is_needed()) {
            sys::await_remote_copies();
            if let Some(is_referenced) = self.is_referenced(frame, pages) {
                return !is_referenced;
            }
        }
        true
    }

    /// `None` if the kernel refuses every way to find out.
    fn is_referenced(&self, frame: &Frame, pages: PageSet) -> Option<bool> {
        test_if(&MAY_MIGRATE, || sys::resists_migration(&frame.range()))
            .or_else(|| test_if(&MAY_COLLAPSE, || self.resists_collapse(frame, pages)))
    }

    /// Whether the kernel refers to a page in this `part` of a line just now. `None` if it forbids `mbind`.
    pub(super) fn is_referenced_in_place(&self, part: &Range<usize>) -> Option<bool> {
        test_if(&MAY_MIGRATE, || sys::resists_migration(part)).inspect(|_| sys::reset_placement(part))
    }

    /// Whether the kernel may yet write to a page of a write-protected line. Without `mbind`, the absence of pins proves as much as it does for an eviction.
    pub(crate) fn may_be_written(&self, id: LineId, is_unpinned: fn(&Range<usize>) -> bool) -> bool {
        self.is_referenced_in_place(&id.range()).unwrap_or_else(|| {
            sys::await_remote_copies();
            self.needs_reference_test.get().is_some_and(|is_needed| is_needed()) || !is_unpinned(&id.range())
        })
    }

    /// Whether the kernel is known to be given references that last.
    pub(crate) fn expects_references(&self) -> bool {
        !self.budget.is_recycling()
    }

    /// A frame with a few pages grows to 2 MiB meanwhile.
    fn resists_collapse(&self, frame: &Frame, pages: PageSet) -> io::Result<bool> {
        self.userfault.set_protected(&frame.range(), false);
        if pages == PageSet::ALL {
            return sys::resists_collapse(&frame.range(), &self.page_map);
        }
        let _turn = self.growing_by_a_line.lock();
        let resists = sys::resists_collapse(&frame.range(), &self.page_map);
        let _ = sys::split_huge_page(&frame.range());
        for holes in PageSet::ALL.without(&pages).runs() {
            // SAFETY: the test has put these pages there.
            unsafe { sys::drop_pages(&page_range(frame.start(), &holes)) };
        }
        resists
    }

    /// From now on a pipe or a socket may also refer to pages, which need not stay for that.
    pub fn expect_splices(&self) {
        self.expect_references();
        self.has_spliced.store(true, SeqCst);
    }

    /// From now on a device may also hold clean pages, and expect to read there what the program writes later.
    pub fn expect_devices(&self) {
        self.expect_references();
        self.has_devices.store(true, SeqCst);
    }

    /// Call it before zeroing part of a line in place. If the kernel may refer to the pages wholly inside that part,
    /// they are replaced, so that it keeps their old bytes as it would after `munmap`.
    pub fn replace_referenced_pages(&self, part: &Range<usize>) {
        let Some(mut line) = (!self.budget.is_recycling()).then(|| self.line_at(part.start)).flatten() else { return };
        let start = line.id.start();
        let inside = PageSet::from((part.start - start).div_ceil(PAGE_BYTES)..(part.end - start) / PAGE_BYTES);
        let pages = inside.without(&PageSet::ALL.without(&line.pages().mapped));
        for run in pages.runs() {
            // SAFETY: the caller has given up these bytes.
            unsafe { sys::drop_pages(&page_range(start, &run)) };
        }
        line.fill_holes(pages);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_test_is_given_up_only_if_it_keeps_failing() {
        let (is_allowed, calls) = (AtomicBool::new(true), Cell::new(0));
        let refusal = || Err(io::Error::from_raw_os_error(libc::EINVAL));
        let fails_twice = || if calls.replace(calls.get() + 1) < 2 { refusal() } else { Ok(true) };
        assert_eq!(test_if(&is_allowed, fails_twice), Some(true));
        assert_eq!(test_if(&is_allowed, || Ok(false)), Some(false));
        assert_eq!(test_if(&is_allowed, refusal), None);
        assert_eq!(test_if(&is_allowed, || Ok(false)), None);
    }
}
