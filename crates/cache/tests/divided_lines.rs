//! The kernel may keep a line as two mappings that the program knows as one. A collapse then succeeds, and makes no huge page.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_cache::Change;
use support::Far;

#[test]
fn such_a_line_is_not_taken_for_pinned() {
    let cache = support::start(32 * LINE_BYTES);
    let far = Far::new(cache, 4);
    // SAFETY: the advice changes no byte.
    assert_eq!(unsafe { libc::madvise(far.range().start as *mut _, 3 * LINE_BYTES / 2, libc::MADV_RANDOM) }, 0);
    far.words().iter().for_each(|word| word.store(7, Relaxed));
    cache.protection.change(far.range(), Change::Protect(libc::PROT_READ, None), || ()).unwrap();
    // `mremap` refuses a range whose pages differ.
    assert_eq!(cache.restrictions.attributes(&far.range()).len(), 1);
}
