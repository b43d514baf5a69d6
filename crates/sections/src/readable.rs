//! The local memory that a runahead slice may read. Its addresses can be garbage, and it must not trap.
//!
//! The program's image and the allocator's pool are there for good. A thread's stack is there until the thread ends,
//! which waits for every runahead that may know of it; so does the end of a sort, for its area. Anything else is copied by the kernel, which reports a bad
//! address instead of raising a signal. That goes for any part of these which the program has ever made unreadable.

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

use farside_abi::{MAX_WIDTH, PAGE_BYTES};
use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeSet;

/// How much of the main thread's stack may be read. It has no fixed end, and a read below it would make it grow.
const MAIN_STACK_BYTES: usize = 1 << 20;

pub(crate) struct Readable {
    lasting: Vec<Range<usize>>,
    avoided: Mutex<RangeSet<usize>>,
    threads: Mutex<Vec<Arc<Member>>>,
    thread_count: AtomicUsize,
    /// Moves on when a stack goes.
    epoch: AtomicU64,
}

struct Member {
    stack: Range<usize>,
    running: Mutex<()>,
}

/// One thread's membership.
pub(crate) struct Reader(Shown);

/// A range is readable while this lives.
pub(crate) struct Shown {
    readable: &'static Readable,
    member: Arc<Member>,
}

impl Readable {
    pub fn new(local_pool: Range<usize>) -> Self {
        let main_stack = farside_shelter::privately(main_stack).unwrap_or_default();
        let mut lasting =
            vec![local_pool, main_stack.start.max(main_stack.end.saturating_sub(MAIN_STACK_BYTES))..main_stack.end];
        // SAFETY: the callback is given a pointer to `lasting`.
        unsafe { libc::dl_iterate_phdr(Some(add_program), (&raw mut lasting).cast()) };
        Self {
            lasting,
            avoided: Mutex::default(),
            threads: Mutex::default(),
            thread_count: AtomicUsize::new(0),
            epoch: AtomicU64::new(0),
        }
    }

    /// Makes the calling thread's stack readable, and lets the thread run slices.
    pub fn join(&'static self) -> Reader {
        // SAFETY: neither call has preconditions.
        let is_main = unsafe { libc::gettid() == libc::getpid() };
        self.thread_count.fetch_add(1, Relaxed);
        Reader(self.show(if is_main { 0..0 } else { own_stack() }))
    }

    /// Makes a range readable as a stack is. It must stay mapped until the result has been dropped, outside any runahead.
    pub fn show(&'static self, range: Range<usize>) -> Shown {
        let member = Arc::new(Member { stack: range, running: Mutex::new(()) });
        self.threads.lock().push(Arc::clone(&member));
        Shown { readable: self, member }
    }

    /// The living threads that have run a rewritten loop.
    pub fn thread_count(&self) -> usize {
        self.thread_count.load(Relaxed)
    }

    /// The range around `address` that stays readable while the caller runs a slice, and after that while the epoch is
    /// unchanged.
    pub fn around(&self, address: usize) -> Option<Range<usize>> {
        let lasting = self.lasting.iter().find(|range| range.contains(&address)).cloned();
        let range = lasting.or_else(|| {
            self.threads.lock().iter().map(|member| member.stack.clone()).find(|stack| stack.contains(&address))
        })?;
        self.avoided.lock().gaps(&range).find(|gap| gap.contains(&address))
    }

    /// Takes pages out of every range from now on. Returns whether a slice may know a range that has them.
    pub fn avoid(&self, range: Range<usize>) -> bool {
        let pages = range.start..range.end.checked_next_multiple_of(PAGE_BYTES).unwrap_or(usize::MAX);
        let mut avoided = self.avoided.lock();
        if pages.is_empty() || avoided.gaps(&pages).next().is_none() {
            return false;
        }
        avoided.insert(pages.clone());
        drop(avoided);
        self.overlaps(&pages)
    }

    /// Whether any of `pages` is in the program's image, in the pool or in a known stack.
    pub fn overlaps(&self, pages: &Range<usize>) -> bool {
        let overlaps = |other: &Range<usize>| other.start < pages.end && pages.start < other.end;
        self.lasting.iter().any(overlaps) || self.threads.lock().iter().any(|member| overlaps(&member.stack))
    }
}

impl Reader {
    /// Keeps every known stack in place while the guard lives. Ranges from another epoch must be forgotten.
    pub fn runahead(&self) -> (MutexGuard<'_, ()>, u64) {
        let guard = self.0.member.running.lock();
        (guard, self.0.readable.epoch.load(SeqCst))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.0.readable.thread_count.fetch_sub(1, Relaxed);
    }
}

impl Drop for Shown {
    fn drop(&mut self) {
        let others = {
            let mut threads = self.readable.threads.lock();
            threads.retain(|member| !Arc::ptr_eq(member, &self.member));
            threads.clone()
        };
        self.readable.epoch.fetch_add(1, SeqCst);
        others.iter().for_each(|member| drop(member.running.lock()));
    }
}

/// A copy of one page, and of as much of the next as an access can reach.
pub(crate) struct Snapshot(Box<[u8; PAGE_BYTES + MAX_WIDTH]>);

impl Snapshot {
    pub fn new() -> Self {
        Self(Box::new([0; PAGE_BYTES + MAX_WIDTH]))
    }

    /// Copies the page of `address`. Returns the addresses that could be read, and where their copy is.
    ///
    /// `None` if that would bring the page in, which may allocate it, wait for a file, or reach the program's own
    /// userfaultfd. That is left to the loop itself.
    pub fn take(&mut self, address: usize) -> Option<(Range<usize>, usize)> {
        let page = address & !(PAGE_BYTES - 1);
        if is_absent(page) {
            return None;
        }
        let next = page.wrapping_add(PAGE_BYTES);
        let copied = farside_shelter::peek(
            page..next.saturating_add(if is_absent(next) { 0 } else { MAX_WIDTH }),
            &mut self.0[..],
        );
        Some((page..page + copied, self.0.as_mut_ptr() as usize))
    }
}

/// Whether a page belongs to a mapping, but is not in memory.
fn is_absent(page: usize) -> bool {
    let mut residence = 0u8;
    // SAFETY: it writes one byte for the one page.
    unsafe { libc::syscall(libc::SYS_mincore, page, PAGE_BYTES, &raw mut residence) == 0 && residence & 1 == 0 }
}

fn own_stack() -> Range<usize> {
    // SAFETY: these only ask who the caller is.
    let (thread, is_main) = unsafe { (libc::pthread_self(), libc::gettid() == libc::getpid()) };
    if is_main {
        // glibc would open a file, and call the program's allocator.
        return farside_shelter::privately(main_stack).unwrap_or_default();
    }
    let (mut attributes, mut low, mut bytes) = (MaybeUninit::uninit(), std::ptr::null_mut(), 0);
    // SAFETY: the attributes are read only once the first call has filled them.
    unsafe {
        if libc::pthread_getattr_np(thread, attributes.as_mut_ptr()) == 0 {
            libc::pthread_attr_getstack(attributes.as_ptr(), &raw mut low, &raw mut bytes);
            libc::pthread_attr_destroy(attributes.as_mut_ptr());
        }
    }
    low as usize..low as usize + bytes
}

/// As far down as it may grow.
fn main_stack() -> Option<Range<usize>> {
    let (maps, mut limit) = (std::fs::read("/proc/self/maps").ok()?, libc::rlimit { rlim_cur: 0, rlim_max: 0 });
    // SAFETY: it only fills in the limit.
    unsafe { libc::getrlimit(libc::RLIMIT_STACK, &raw mut limit) };
    let all = farside_shelter::proc::mappings(&maps);
    let (below, stack) = all.clone().zip(all.skip(1)).find(|(_, it)| it.is_main_stack())?;
    let top = stack.addresses.end;
    Some(top.saturating_sub(limit.rlim_cur.try_into().ok()?).max(below.addresses.end)..top)
}

/// Adds the readable segments of the first image, which is the program's.
#[expect(clippy::cast_possible_truncation, reason = "addresses have 64 bits")]
unsafe extern "C" fn add_program(image: *mut libc::dl_phdr_info, _: usize, ranges: *mut c_void) -> c_int {
    // SAFETY: the loader passes a valid description, and `Readable::new` its ranges.
    let (image, ranges) = unsafe { (&*image, &mut *ranges.cast::<Vec<Range<usize>>>()) };
    // SAFETY: as above.
    let headers = unsafe { std::slice::from_raw_parts(image.dlpi_phdr, image.dlpi_phnum.into()) };
    for header in headers.iter().filter(|header| header.p_type == libc::PT_LOAD && header.p_flags & libc::PF_R != 0) {
        let start = (image.dlpi_addr + header.p_vaddr) as usize;
        ranges.push(start..start + header.p_memsz as usize);
    }
    1
}
