//! No move out of far memory leaves it to the kernel to split a huge page.
//!
//! That would hang some kernels if the page had another reference, so no page has one here. The test stands between the cache
//! and the kernel, and looks at the physical pages before and after each move.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::ffi::{c_int, c_long, c_ulong};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{FAR_RANGE, LINE_BYTES, PAGE_BYTES};
use farside_cache::{Cache, Change};
use libc::{PROT_READ, PROT_WRITE};
use support::Far;

const UFFDIO_MOVE: c_ulong = 0xc028_aa05;
const BUDGET_LINES: usize = 32;
const PAGE_WORDS: usize = PAGE_BYTES / 8;

/// The address of a line whose next move as a huge page is to meet a stray read.
static STRAYS_VICTIM: AtomicUsize = AtomicUsize::new(0);
static WHOLE_MOVES: AtomicUsize = AtomicUsize::new(0);
static SPLITTING_MOVES: AtomicUsize = AtomicUsize::new(0);

/// Whether a page is part of a larger one. It is always false without the right to see physical pages.
fn is_compound(address: usize) -> bool {
    const PRESENT: u64 = 1 << 63;
    const FRAME_NUMBER: u64 = (1 << 55) - 1;
    const HEAD_OR_TAIL: u64 = 1 << 15 | 1 << 16;
    static TABLES: LazyLock<[io::Result<File>; 2]> =
        LazyLock::new(|| ["/proc/self/pagemap", "/proc/kpageflags"].map(File::open));
    let entry = |table: &io::Result<File>, index: u64| {
        let mut bytes = [0; 8];
        let _ = table.as_ref().map(|table| table.read_exact_at(&mut bytes, index * 8));
        u64::from_ne_bytes(bytes)
    };
    let mapping = entry(&TABLES[0], (address / PAGE_BYTES) as u64);
    mapping & PRESENT != 0 && entry(&TABLES[1], mapping & FRAME_NUMBER) & HEAD_OR_TAIL != 0
}

/// Maps a small page of zeros in the middle of an empty frame, as a read may when the kernel has no huge one.
fn read_astray(frame: usize) {
    // SAFETY: the frame is readable, and the advice changes no byte.
    unsafe {
        libc::madvise(frame as *mut _, LINE_BYTES, libc::MADV_NOHUGEPAGE);
        ((frame + LINE_BYTES / 2) as *const u8).read_volatile();
        libc::madvise(frame as *mut _, LINE_BYTES, libc::MADV_HUGEPAGE);
    }
}

/// Takes the C library's place in this program.
#[unsafe(no_mangle)]
unsafe extern "C" fn ioctl(descriptor: c_int, request: c_ulong, argument: *mut [usize; 3]) -> c_int {
    // SAFETY: a move's argument begins with these three.
    let [to, from, bytes] = if request == UFFDIO_MOVE { unsafe { *argument } } else { [0; 3] };
    let mut offsets = (0..bytes).step_by(PAGE_BYTES).filter(|_| FAR_RANGE.contains(&from));
    let compound = offsets.find(|offset| is_compound(from + offset));
    if compound.is_some() && bytes == LINE_BYTES && STRAYS_VICTIM.compare_exchange(from, 0, Relaxed, Relaxed).is_ok() {
        read_astray(to);
    }
    // SAFETY: the caller's.
    let result = unsafe { libc::syscall(libc::SYS_ioctl, c_long::from(descriptor), request, argument) };
    if let Some(offset) = compound.filter(|_| result == 0) {
        if is_compound(to + offset) { &WHOLE_MOVES } else { &SPLITTING_MOVES }.fetch_add(1, Relaxed);
    }
    c_int::try_from(result).unwrap()
}

fn fill(far: &Far) {
    (0..).zip(far.words().iter().step_by(PAGE_WORDS)).for_each(|(page, word)| word.store(page, Relaxed));
}

/// A line that is one huge page, unless the kernel has none to give.
fn huge_line(cache: &'static Cache) -> Option<Far> {
    let far = Far::new(cache, 1);
    fill(&far);
    // SAFETY: the advice changes no byte.
    unsafe { libc::madvise(far.range().start as *mut _, LINE_BYTES, libc::MADV_COLLAPSE) };
    is_compound(far.range().start).then_some(far)
}

fn protect_a_page(cache: &'static Cache, far: &Far, protection: c_int) {
    let page = far.range().start + PAGE_BYTES;
    cache.protection.change(page..page + PAGE_BYTES, Change::Protect(protection, None), || ()).unwrap();
}

/// The first page holds only zeros anyway.
fn drop_a_page(_: &'static Cache, far: &Far) {
    // SAFETY: the page is the test's.
    assert_eq!(unsafe { libc::madvise(far.range().start as *mut _, PAGE_BYTES, libc::MADV_DONTNEED) }, 0);
    far.words()[0].store(0, Relaxed);
}

fn write_beside_a_child(cache: &'static Cache, far: &Far) {
    cache.forks.begin_fork();
    // SAFETY: the child only waits.
    let child = unsafe { libc::fork() };
    if child == 0 {
        loop {
            // SAFETY: it takes no pointer.
            unsafe { libc::pause() };
        }
    }
    cache.forks.end_fork();
    far.words()[7 * PAGE_WORDS].store(7, Relaxed);
    // SAFETY: no status is asked for.
    unsafe { (libc::kill(child, libc::SIGKILL), libc::waitpid(child, std::ptr::null_mut(), 0)) };
}

type Step = fn(&'static Cache, &Far);

const CASES: [(&str, Step); 8] = [
    ("left alone", |_, _| ()),
    ("a page is protected", |cache, far| protect_a_page(cache, far, PROT_READ)),
    ("a page is made executable", |cache, far| protect_a_page(cache, far, PROT_READ | PROT_WRITE | libc::PROT_EXEC)),
    ("a page is dropped", drop_a_page),
    ("written beside a child", write_beside_a_child),
    ("a page is dropped, and another protected", |cache, far| {
        drop_a_page(cache, far);
        protect_a_page(cache, far, PROT_READ);
    }),
    ("a page is dropped, and the line moves", |cache, far| {
        drop_a_page(cache, far);
        move_away(cache, far);
    }),
    ("the line moves", move_away),
];

fn move_away(cache: &'static Cache, far: &Far) {
    let start = far.range().start;
    while far.range().start == start {
        std::mem::forget(Far::new(cache, 1));
        cache.space.resize(far.object, far.range().len() + LINE_BYTES, true).unwrap();
    }
}

fn evict_and_check(cache: &Cache, far: &Far, others: &Far, name: &str) {
    while cache.lines.present_pages(far.range().start) != Default::default() {
        fill(others);
    }
    let values = far.words().iter().step_by(PAGE_WORDS).map(|word| word.load(Relaxed));
    assert!(values.take(LINE_BYTES / PAGE_BYTES).eq(0..(LINE_BYTES / PAGE_BYTES) as u64), "{name}");
}

#[test]
fn the_kernel_splits_no_huge_page_in_a_move() {
    let cache = support::start(BUDGET_LINES * LINE_BYTES);
    let (others, mut splitting) = (Far::new(cache, 2 * BUDGET_LINES), Vec::new());
    for (name, step) in CASES {
        for is_freed in [false, true] {
            let Some(far) = huge_line(cache) else {
                return eprintln!("skipped: {name}: this process gets no huge page, or may not see physical pages");
            };
            step(cache, &far);
            if !is_freed {
                evict_and_check(cache, &far, &others, name);
            }
            cache.protection.free_attributes(far.range());
        }
        splitting.extend((SPLITTING_MOVES.swap(0, Relaxed) > 0).then_some(name));
    }
    assert_eq!(splitting, [""; 0]);
    assert!(WHOLE_MOVES.load(Relaxed) > 0);

    // A stray read can still make a move stop halfway, and that must lose nothing.
    for step in [|_, _: &Far| (), move_away] as [Step; 2] {
        loop {
            let Some(far) = huge_line(cache) else { return };
            STRAYS_VICTIM.store(far.range().start, Relaxed);
            step(cache, &far);
            evict_and_check(cache, &far, &others, "a stray read");
            if STRAYS_VICTIM.load(Relaxed) == 0 {
                break;
            }
        }
    }

    // Once references may last, far memory has no huge page at all: not one from before, nor a new or a fetched one.
    let Some(old) = huge_line(cache) else { return };
    cache.lines.expect_references();
    let is_small = |far: &Far| !far.range().step_by(PAGE_BYTES).any(is_compound);
    assert!(is_small(&old) && huge_line(cache).is_none());
    evict_and_check(cache, &old, &others, "with references");
    assert!(is_small(&old) && is_small(&others));
}
