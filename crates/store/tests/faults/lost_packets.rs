//! A connection that stands still, as after lost packets, beside a lender that is well.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farside_store::Config;
use farside_store::testing::LocalCluster;

use crate::{Heap, proxied};

#[test]
fn a_lender_is_not_lost_when_only_its_session_stands_still() {
    let cluster = LocalCluster::start(3, 64 << 20);
    let (store, mischief) = proxied(&cluster, Config { least_patience: Duration::from_secs(3), ..cluster.config() });
    let mut heap = Heap::new(&store, 6);
    store.sync().unwrap();
    mischief[0].frozen_connections.store(mischief[0].connections.load(Relaxed), Relaxed);
    // It needs a fresh answer from each lender.
    store.sync().unwrap();
    assert_eq!(store.stats().repaired_bytes, 0);
    heap.write(|| ());
    heap.check();
}
