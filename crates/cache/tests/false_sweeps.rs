//! A thread that uses only the edges of lines soon stops getting them whole, and gets them whole again once it really sweeps.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use support::Far;

const LINES: usize = 256;
const LINE_WORDS: usize = LINE_BYTES / 8;
const PAGE_WORDS: usize = PAGE_BYTES / 8;

#[test]
fn reading_only_the_first_page_of_each_line_is_not_taken_for_a_sweep() {
    let cache = support::start(96 << 20);
    let far = Far::new(cache, LINES);
    let pages = || far.words().iter().step_by(PAGE_WORDS);
    pages().for_each(|word| word.store(1, Relaxed));
    // A real sweep leaves whole lines, from which the walk goes on.
    pages().take(8 * LINE_WORDS / PAGE_WORDS).for_each(|word| assert_eq!(word.load(Relaxed), 1));

    let before = cache.stats();
    far.words().iter().step_by(LINE_WORDS).for_each(|header| assert_eq!(header.load(Relaxed), 1));
    let fetched_lines = (cache.stats().fetched_bytes - before.fetched_bytes) / LINE_BYTES as u64;
    assert!(fetched_lines < LINES as u64 / 2, "{fetched_lines} lines were fetched for their headers");

    pages().for_each(|word| assert_eq!(word.load(Relaxed), 1));
    let before = cache.stats();
    pages().for_each(|word| assert_eq!(word.load(Relaxed), 1));
    let faults = cache.stats().faults - before.faults;
    assert!(faults < 2 * LINES as u64, "a sweep took {faults} faults");
}
