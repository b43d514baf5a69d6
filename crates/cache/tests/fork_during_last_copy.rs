//! A line's record lists pages just before they are mapped. A child that is forked between the two, while the line's last missing
//! pages arrive, finds a record that calls the line complete. It must notice if the kernel has filled those pages with zeros.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::ffi::{c_int, c_ulong};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, OnceLock};

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::Cache;
use linux_raw_sys::general::uffdio_copy;
use linux_raw_sys::ioctl::UFFDIO_COPY;
use support::{Far, resident_pages};

const LINES: usize = 64;
const LINE_PAGES: usize = LINE_BYTES / PAGE_BYTES;
const PAGE_WORDS: usize = PAGE_BYTES / 8;

static CACHE: OnceLock<&Cache> = OnceLock::new();
static CHILD_STATUSES: Mutex<Vec<c_int>> = Mutex::new(Vec::new());

/// Replaces the C library's function, to fork just before a copy that completes a line.
#[unsafe(no_mangle)]
extern "C" fn ioctl(descriptor: c_int, request: c_ulong, argument: usize) -> c_int {
    if let Some(cache) = CACHE.get().filter(|_| request == c_ulong::from(UFFDIO_COPY)) {
        // SAFETY: that is this request's argument.
        let copy = unsafe { &*(argument as *const uffdio_copy) };
        let line = usize::try_from(copy.dst).unwrap() / LINE_BYTES * LINE_BYTES;
        if resident_pages(line).count() * PAGE_BYTES + usize::try_from(copy.len).unwrap() == LINE_BYTES {
            CHILD_STATUSES.lock().unwrap().push(status_of_child(|| keeps_zeros(cache, line)));
        }
    }
    // SAFETY: the caller has made the argument for this request.
    unsafe { libc::syscall(libc::SYS_ioctl, descriptor, request, argument) }.try_into().unwrap()
}

/// The child's whole life. Says whether it is left with a page of zeros.
fn keeps_zeros(cache: &Cache, line: usize) -> bool {
    // SAFETY: the advice changes no page that is there.
    unsafe { libc::madvise(line as *mut _, LINE_BYTES, libc::MADV_COLLAPSE) };
    cache.forks.unmap_premature_pages(false, drop);
    // SAFETY: the page is there.
    resident_pages(line).any(|page| unsafe { *(page as *const u64) } == 0)
}

fn status_of_child(child: impl FnOnce() -> bool) -> c_int {
    farside_cache::set_inherited(true);
    let mut status = -1;
    // SAFETY: the child takes no lock, and the parent's call only fills in the status.
    unsafe {
        match libc::fork() {
            0 => libc::_exit(child().into()),
            id => libc::waitpid(id, &raw mut status, 0),
        }
    };
    status
}

#[test]
fn a_newborn_child_keeps_no_zeros_for_the_last_pages_that_its_line_lacked() {
    let cache = support::start(48 << 20);
    let far = Far::new(cache, LINES);
    far.words().iter().step_by(PAGE_WORDS).for_each(|word| word.store(1, Relaxed));
    CACHE.get_or_init(|| cache);
    let word = |line, page| &far.words()[(line * LINE_PAGES + page) * PAGE_WORDS];
    // A sweep that starts in the middle of a line gets it in runs of pages. A line that is all dirty would resist a collapse.
    for line in (0..LINES).step_by(2).take_while(|_| CHILD_STATUSES.lock().unwrap().len() < 3) {
        word(line, LINE_PAGES / 2).store(2, Relaxed);
        for page in (LINE_PAGES / 2..LINE_PAGES).chain((0..LINE_PAGES / 2).rev()) {
            assert_ne!(word(line, page).load(Relaxed), 0);
        }
    }
    let statuses = CHILD_STATUSES.lock().unwrap();
    assert!(!statuses.is_empty(), "no line was completed by a run of pages");
    assert!(statuses.iter().all(|&status| status == 0), "{statuses:?}");
}
