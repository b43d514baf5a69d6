//! Writes that go on while a repair stands still, and what they outlive.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use farside_store::testing::{self, LocalCluster};
use farside_store::{SLAB_UNIT_BYTES, Store};

use crate::proxy::{self, Mischief};
use crate::{Heap, SLAB_BYTES, eventually, heap_whose_repair_will_stand_still, patient};

/// The first of three lenders has missed writes, because another lender answers at its address. The third has those writes, and
/// little else: its pulls from the second stand still.
fn patched_heap(slabs: usize) -> (LocalCluster, Arc<Store>, Heap, [Arc<Mischief>; 2]) {
    let cluster = LocalCluster::start(3, 64 << 20);
    let (store, mut members) = (Store::new(patient(&cluster)).unwrap(), cluster.members());
    let [lost, source] = [0, 1].map(|index| {
        let mischief;
        (members[index].address, mischief) = proxy::start(members[index].address, 0);
        mischief
    });
    store.set_members(members[..2].to_vec());
    let mut heap = Heap::new(&store, slabs).with_noise();
    store.set_members(members.clone());
    source.holds_replies_after_bytes.store(400_000, Ordering::Relaxed);
    *lost.detour.lock().unwrap() = Some(members[2].address);
    (0..3).for_each(|_| heap.write(|| ()));
    assert_eq!(store.stats().repaired_bytes, 0);
    (cluster, store, heap, [lost, source])
}

pub fn check_every_byte(heap: &mut Heap) {
    for (slab, contents) in &heap.slabs {
        assert!(testing::read(&mut heap.channel, *slab, 0, SLAB_BYTES).unwrap() == *contents);
    }
}

#[test]
fn writes_during_a_repair_outlive_its_source_or_its_target_if_the_lost_lender_returns() {
    for (slabs, victims) in [(1, [1, 2]), (6, [1, 2]), (6, [2, 1])] {
        let (mut cluster, store, mut heap, [lost, source]) = patched_heap(slabs);
        cluster.kill(victims[0]);
        source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
        *lost.detour.lock().unwrap() = None;
        check_every_byte(&mut heap);
        store.sync().unwrap();
        eventually(|| cluster.lender(0).counters().used_bytes == slabs as u64 * SLAB_UNIT_BYTES);
        cluster.kill(victims[1]);
        check_every_byte(&mut heap);
    }
}

#[test]
fn a_write_during_a_repair_can_be_read_from_the_new_copy_alone() {
    let (mut cluster, store, mut heap, source) = heap_whose_repair_will_stand_still(6);
    cluster.kill(0);
    heap.slabs.iter().for_each(|(slab, old)| testing::write(&mut heap.channel, *slab, 0, &old[..100_000]).unwrap());
    heap.write(|| ());
    assert_eq!(store.stats().repaired_bytes, 0);
    cluster.kill(1);
    source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    heap.check();
}

#[test]
fn a_new_copy_never_answers_for_bytes_that_it_lacks() {
    let (mut cluster, _store, mut heap, [lost, source]) = patched_heap(1);
    cluster.kill(1);
    source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    let requests = cluster.lender(2).counters().requests;
    std::thread::scope(|scope| {
        scope.spawn(|| check_every_byte(&mut heap));
        eventually(|| cluster.lender(2).counters().requests > requests);
        *lost.detour.lock().unwrap() = None;
    });
}

#[test]
fn a_new_copy_that_is_scanned_into_columns_is_finished_in_them() {
    let (mut cluster, store, mut heap, [lost, source]) = patched_heap(1);
    heap.write_column(0, 20);
    cluster.kill(1);
    source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    heap.check_column(0, 20);
    *lost.detour.lock().unwrap() = None;
    heap.check_column(0, 24);
    store.sync().unwrap();
    cluster.kill(2);
    check_every_byte(&mut heap);
}

#[test]
fn a_repair_hardly_sends_what_was_never_written() {
    let mut cluster = LocalCluster::start(3, 64 << 20);
    let (store, mut members, source);
    (store, members) = (Store::new(patient(&cluster)).unwrap(), cluster.members());
    (members[1].address, source) = proxy::start(members[1].address, 0);
    store.set_members(members[..2].to_vec());
    let mut heap = Heap::new(&store, 12);
    heap.write(|| ());
    store.set_members(members);
    cluster.kill(0);
    store.sync().unwrap();
    assert!(
        source.replied_bytes.load(Ordering::Relaxed) < 12 * SLAB_UNIT_BYTES / 3
            || !farside_wire::packing::is_supported()
    );
    cluster.kill(1);
    check_every_byte(&mut heap);
}
