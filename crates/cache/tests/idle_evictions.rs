//! A process that only obeys a lower share makes no demand. Its job would otherwise take it for busy, and leave it the budget.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use farside_cache::{Cache, Config, Share, Standing};
use support::Far;

const MIB: usize = 1 << 20;
const BUDGET_BYTES: usize = 256 * MIB;
const PATIENCE: Duration = Duration::from_secs(300);

static SHARE_BYTES: AtomicUsize = AtomicUsize::new(BUDGET_BYTES);
static CACHED_BYTES: AtomicUsize = AtomicUsize::new(0);

#[expect(clippy::unnecessary_wraps, reason = "the hook's type")]
fn share(standing: Standing) -> Option<Share> {
    CACHED_BYTES.store(standing.cached_bytes, Relaxed);
    let bytes = SHARE_BYTES.load(Relaxed).saturating_add(standing.fixed_bytes).min(BUDGET_BYTES);
    Some(Share { bytes, bound_bytes: usize::MAX })
}

fn await_cache(is_as_wanted: impl Fn(usize) -> bool) {
    let start = Instant::now();
    while !is_as_wanted(CACHED_BYTES.load(Relaxed)) {
        assert!(start.elapsed() < PATIENCE, "the cache stays at {CACHED_BYTES:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn write_backs_for_a_lower_share_are_no_demand_but_the_programs_requests_are() {
    let cache = Cache::start(Config { share, ..Config::new(BUDGET_BYTES) }, support::store(|_| ())).unwrap();
    let far = Far::new(cache, 80);
    far.words().iter().step_by(512).for_each(|word| word.store(1, Relaxed));
    await_cache(|bytes| bytes > 96 * MIB);

    let (demand, written_bytes) = (cache.demand_count(), cache.stats().written_bytes);
    SHARE_BYTES.store(32 * MIB, Relaxed);
    await_cache(|bytes| bytes < 48 * MIB);
    assert!(cache.stats().written_bytes > written_bytes);
    assert_eq!(cache.demand_count(), demand);

    // The program's own requests count, although they take no faults.
    far.words()[0].store(2, Relaxed);
    let demand = cache.demand_count();
    cache.sync().unwrap();
    assert!(cache.demand_count() > demand);
}
