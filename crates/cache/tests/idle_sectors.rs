//! Sectors outlast a pause of their loop, and give way to another phase.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::time::Duration;

use farside_cache::Intent;
use support::Far;

#[test]
fn sectors_are_recalled_by_other_traffic_and_not_by_time() {
    let cache = support::start(96 << 20);
    let (far, other) = (Far::new(cache, 1), Far::new(cache, 96));
    let line = far.range().start;
    cache.pager.require(line, Intent::Write);
    let sweep = || other.lines().for_each(|line| _ = cache.pager.require(line, Intent::Write));
    // While the line is mapped, a store is made in place.
    while !cache.shared.is_shared(line) {
        sweep();
        cache.sync().unwrap();
        // SAFETY: the bytes are this test's.
        unsafe { cache.shared.store(line, &[7; 8]) };
    }
    std::thread::sleep(Duration::from_millis(300));
    assert!(cache.shared.is_shared(line));

    let sweeps = (0..1000).take_while(|_| cache.sharing.has_sectors()).inspect(|_| sweep());
    assert!(sweeps.count() < 1000);
}
