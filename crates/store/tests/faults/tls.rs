//! The same faults under TLS, and an eavesdropper.

use std::sync::atomic::Ordering;

use farside_store::testing::LocalCluster;

use crate::{Heap, eventually, patient, proxied, survives_damage, survives_deaths};

fn cluster(lenders: usize, tls: bool) -> LocalCluster {
    LocalCluster::start_with(lenders, &farside_lender::Config { tls, ..LocalCluster::lender_config(20 << 20) })
}

#[test]
fn writes_keep_their_order_while_lenders_die_one_after_another() {
    survives_deaths(cluster(6, true));
}

#[test]
fn damaged_records_and_cut_connections_cost_only_time() {
    [true, false].into_iter().for_each(|relays| survives_damage(&cluster(3, true), relays));
}

/// Lenders know each other by their proxies' addresses too, so those see every byte.
#[test]
fn no_read_write_relay_or_repair_can_be_overheard() {
    for tls in [false, true] {
        let mut cluster = cluster(3, tls);
        let (store, proxies) = proxied(&cluster, patient(&cluster));
        let mut heap = Heap::new(&store, 3);
        heap.write(|| ());
        heap.write(|| cluster.kill(0));
        eventually(|| store.stats().repaired_bytes > 0 && store.stats().under_replicated_bytes == 0);
        heap.check();
        assert_eq!(proxies.iter().any(|proxy| proxy.has_overheard.load(Ordering::Relaxed)), !tls);
    }
}
