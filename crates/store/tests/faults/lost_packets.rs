//! A connection that stands still, as after lost packets, beside a lender that is well.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use farside_store::Config;
use farside_store::testing::LocalCluster;

use crate::{Heap, proxied};

#[test]
fn a_lender_is_not_lost_when_only_its_session_stands_still() {
    static LOSSES: AtomicU32 = AtomicU32::new(0);
    let cluster = LocalCluster::start(3, 64 << 20);
    let (least_patience, config) = (Duration::from_secs(3), cluster.config());
    let log = |line: &str| _ = LOSSES.fetch_add(line.contains("lost lender").into(), Relaxed);
    let (store, mischief) = proxied(&cluster, Config { least_patience, log, ..config });
    let mut heap = Heap::new(&store, 6);
    store.sync().unwrap();
    mischief[0].frozen_connections.store(mischief[0].connections.load(Relaxed), Relaxed);
    // It needs a fresh answer from each lender.
    store.sync().unwrap();
    assert_eq!((LOSSES.load(Relaxed), store.stats().repaired_bytes), (0, 0));
    heap.write(|| ());
    heap.check();
}
