//! A mapped file that has been read gives way to the heap, and keeps what was written to it in private.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::io::Write;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::PAGE_BYTES;
use farside_cache::Cache;
use support::Far;

const BUDGET_BYTES: usize = 128 << 20;
const FILE_BYTES: usize = 96 << 20;

/// Ones, in a private mapping.
fn map_new_file(bytes: usize) -> &'static mut [u8] {
    // The temporary folder may be in memory.
    let mut file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    (0..bytes >> 20).for_each(|_| file.write_all(&vec![1; 1 << 20]).unwrap());
    file.sync_all().unwrap();
    let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE);
    // SAFETY: the mapping is new, and is never unmapped.
    unsafe {
        let start = libc::mmap(std::ptr::null_mut(), bytes, protection, flags, file.as_raw_fd(), 0);
        assert_ne!(start, libc::MAP_FAILED);
        std::slice::from_raw_parts_mut(start.cast(), bytes)
    }
}

#[test]
fn files_give_way() {
    let cache = support::start(BUDGET_BYTES);
    a_file_that_was_read_once_gives_its_room_to_the_heap(cache);
    a_file_that_does_not_fit_goes_although_the_heap_is_idle();
}

fn a_file_that_does_not_fit_goes_although_the_heap_is_idle() {
    assert!(map_new_file(BUDGET_BYTES / 2 * 3).iter().step_by(PAGE_BYTES).all(|&byte| byte == 1));
    let fits_after_pause = |_| {
        std::thread::sleep(Duration::from_millis(10));
        support::status_bytes("VmRSS:") <= BUDGET_BYTES
    };
    assert!((0..3000).any(fits_after_pause));
}

fn a_file_that_was_read_once_gives_its_room_to_the_heap(cache: &'static Cache) {
    let bytes = map_new_file(FILE_BYTES);
    bytes[0] = 2;
    let sum = || std::hint::black_box(&*bytes).iter().step_by(PAGE_BYTES).map(|&byte| usize::from(byte)).sum::<usize>();
    assert_eq!(sum(), FILE_BYTES / PAGE_BYTES + 1);
    while cache.budget_bytes() > BUDGET_BYTES - FILE_BYTES {
        std::thread::yield_now();
    }

    let far = Far::new(cache, 64);
    let has_room_after_sweep = |_| {
        far.words().iter().step_by(PAGE_BYTES / 8).for_each(|word| _ = word.fetch_add(1, Relaxed));
        cache.budget_bytes() > BUDGET_BYTES / 2
    };
    assert!((0..100).any(has_room_after_sweep));
    assert_eq!(sum(), FILE_BYTES / PAGE_BYTES + 1);
}
