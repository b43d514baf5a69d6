//! A long stream of faults gets whole lines.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_abi::{LINE_BYTES, PAGE_BYTES};
use farside_cache::Home;
use support::Far;

const LINES: usize = 64;
const PAGES: usize = LINE_BYTES / PAGE_BYTES;

#[test]
fn a_stream_that_begins_in_runs_becomes_a_sweep_of_whole_lines() {
    let cache = support::start_with(96 << 20, |_| {});
    let far = Far::new(cache, LINES);
    far.words().iter().for_each(|word| word.store(1, Relaxed));
    cache.sync().unwrap();

    let mut whole_lines = 0;
    for page in PAGES / 2..LINES / 4 * PAGES {
        let word = &far.words()[page * PAGE_BYTES / 8];
        assert_eq!(word.load(Relaxed), 1);
        if page % PAGES == PAGES - 1 {
            whole_lines += usize::from(cache.home(word.as_ptr().addr()) == Home::Mapped);
            // A handler that would go on into the next line by runs has time to.
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    assert!(whole_lines >= LINES / 8, "{whole_lines}");
}
