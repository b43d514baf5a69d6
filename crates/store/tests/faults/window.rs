//! The window that bounds the writes in a job's sockets.

use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_store::testing::LocalCluster;
use farside_store::{Class, Config, Op, Request};

use crate::{Heap, patient, proxied};

#[test]
fn writes_beyond_the_window_wait_in_their_channel_and_arrive_although_a_lender_dies() {
    for relays in [true, false] {
        let mut cluster = LocalCluster::start(3, 20 << 20);
        let (store, mischief) = proxied(&cluster, Config { relays, ..patient(&cluster) });
        let mut heap = Heap::new(&store, 1);
        heap.write(|| ());
        heap.channel.limit_sends(1, usize::MAX);

        let set_frozen = |is_frozen| mischief.iter().for_each(|it| it.is_frozen.store(is_frozen, Ordering::SeqCst));
        set_frozen(true);
        let (slab, contents) = &mut heap.slabs[0];
        let (data, mut completions, sends_before) = ([7; 100], Vec::new(), store.stats().sends);
        for offset in (0..2000).step_by(data.len()) {
            contents[offset as usize..][..data.len()].copy_from_slice(&data);
            let op = Op::Write { offset, from: &data[..] };
            // SAFETY: `data` outlives the writes.
            unsafe { heap.channel.submit(Request { slab: *slab, class: Class::WriteBack, op, token: 0 }) };
            heap.channel.poll(&mut completions);
        }
        let sends = store.stats().sends - sends_before;
        set_frozen(false);
        while heap.channel.in_flight() > 0 {
            heap.channel.wait(&mut completions, Duration::MAX);
        }
        assert!(sends < 10, "{sends}");
        assert!(!heap.channel.has_sent_enough());

        heap.write(|| cluster.kill(0));
        heap.write(|| ());
        heap.check();
        assert!(!heap.channel.has_sent_enough());
    }
}

/// The socket takes only a part of what TLS has encrypted, and then the window is full.
#[test]
fn a_full_window_breaks_no_connection_on_which_several_writes_are_encrypted() {
    farside_transport::tcp::limit_send_buffers(8 << 10);
    for relays in [true, false] {
        let cluster = LocalCluster::start(2, 20 << 20);
        let (store, mischief) = proxied(&cluster, Config { relays, ..patient(&cluster) });
        let mut heap = Heap::new(&store, 1);
        heap.write(|| ());
        heap.channel.limit_sends(1, usize::MAX);
        let connections = || mischief.iter().map(|it| it.connections.load(Ordering::Relaxed)).sum::<u64>();
        let connections_before = connections();

        (0..40).for_each(|_| heap.write(|| ()));
        // Relays may yet be opened in the other direction.
        assert!(connections() - connections_before < 8, "{connections_before}, then {}", connections());
        heap.check();
    }
}
