//! What is reserved ahead of need is bounded for the whole job.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use farside_abi::LINE_BYTES;
use farside_cache::ObjectSpec;

/// The three lenders hold 1 GiB. Each arena used to reserve 32 MiB for its 18.
#[test]
fn many_arenas_together_reserve_little_ahead() {
    let cache = support::start(64 << 20);
    for _ in 0..48 {
        let arena = cache.space.create(ObjectSpec { stripe_width: 1, ..ObjectSpec::new(1 << 30) }).unwrap();
        for line in (arena.range().start..).step_by(LINE_BYTES).take(9) {
            cache.space.commit(arena, line..line + LINE_BYTES).unwrap();
        }
    }
    let spare_bytes = cache.space.spare_bytes();
    assert!(spare_bytes <= 24 << 20, "{spare_bytes}");
}
