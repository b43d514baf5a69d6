//! Reads whose replies are sent to other memory than they named.

use farside_store::testing::LocalCluster;
use farside_store::{Class, Op, Request};

use crate::{Heap, SLAB_BYTES, patient, proxied};

#[test]
fn a_reply_lands_whole_where_it_was_last_redirected_although_a_lender_dies() {
    let mut cluster = LocalCluster::start(3, 20 << 20);
    let (store, _mischief) = proxied(&cluster, patient(&cluster));
    let Heap { mut channel, slabs, .. } = Heap::new(&store, 3).with_noise();
    let (mut redirects, mut completions) = (0, Vec::new());
    for (round, (slab, contents)) in slabs.iter().cycle().take(12).enumerate() {
        let mut buffers = [vec![0; SLAB_BYTES], vec![0; SLAB_BYTES]];
        let [mut into, mut spare] = buffers.each_mut().map(|buffer| &raw mut buffer[..]);
        let op = Op::Read { offset: 0, into };
        // SAFETY: both buffers outlive the read.
        unsafe { channel.submit(Request { slab: *slab, class: Class::Prefetch, op, token: 0 }) };
        if round == 6 {
            channel.flush();
            cluster.kill(0);
        }
        while channel.in_flight() > 0 {
            channel.flush();
            // SAFETY: as above.
            if unsafe { channel.redirect(into, spare.cast()) } {
                std::mem::swap(&mut into, &mut spare);
                redirects += 1;
            }
            channel.poll(&mut completions);
        }
        completions.drain(..).for_each(|completion| completion.result.unwrap());
        // SAFETY: the read has completed.
        assert!(unsafe { &*into } == contents);
    }
    assert!(redirects > 0);
}
