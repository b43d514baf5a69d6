//! Repairs that stand still, and what their slabs outlive.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_store::testing::{self, LocalCluster};
use farside_store::{Config, SLAB_UNIT_BYTES, Store};

use crate::proxy::{self, Mischief};
use crate::{Heap, SLAB_BYTES, eventually, patient};

/// The first of three lenders seems dead, because another answers at its address. The third's pulls from the second stand still.
fn heap_in_repair(slabs: usize) -> (LocalCluster, Arc<Store>, Heap, [Arc<Mischief>; 2]) {
    let (cluster, store, heap, [lost, source]) = heap_behind_proxies(slabs, patient);
    *lost.detour.lock().unwrap() = Some(cluster.members()[2].address);
    eventually(|| cluster.lender(2).counters().used_bytes > 0);
    (cluster, store, heap, [lost, source])
}

/// The first two of three lenders have it. Pulls from the second stand still.
fn heap_behind_proxies(
    slabs: usize,
    config: fn(&LocalCluster) -> Config,
) -> (LocalCluster, Arc<Store>, Heap, [Arc<Mischief>; 2]) {
    let cluster = LocalCluster::start(3, 64 << 20);
    let (store, mut members) = (Store::new(config(&cluster)).unwrap(), cluster.members());
    let [lost, source] = [0, 1].map(|index| put_behind_proxy(&mut members[index]));
    store.set_members(members[..2].to_vec());
    let heap = Heap::new(&store, slabs).with_noise();
    store.set_members(members);
    source.holds_replies_after_bytes.store(400_000, Ordering::Relaxed);
    (cluster, store, heap, [lost, source])
}

fn put_behind_proxy(member: &mut farside_wire::Member) -> Arc<Mischief> {
    let mischief;
    (member.address, mischief) = proxy::start(member.address, 0);
    mischief
}

pub fn check_every_byte(heap: &mut Heap) {
    for (slab, contents) in &heap.slabs {
        assert!(testing::read(&mut heap.channel, *slab, 0, SLAB_BYTES).unwrap() == *contents);
    }
}

#[test]
fn writes_during_a_repair_outlive_its_source_or_its_target_if_the_lost_lender_returns() {
    for (slabs, victims) in [(1, [1, 2]), (6, [1, 2]), (6, [2, 1])] {
        let (mut cluster, store, mut heap, [lost, source]) = heap_in_repair(slabs);
        heap.write(|| {
            cluster.kill(victims[0]);
            source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
            *lost.detour.lock().unwrap() = None;
        });
        check_every_byte(&mut heap);
        store.sync().unwrap();
        eventually(|| cluster.lender(0).counters().used_bytes == slabs as u64 * SLAB_UNIT_BYTES);
        cluster.kill(victims[1]);
        check_every_byte(&mut heap);
    }
}

#[test]
fn a_paused_lender_that_returns_outlives_both_ends_of_its_repair() {
    let (mut cluster, store, mut heap, [paused, source]) = heap_behind_proxies(1, LocalCluster::config);
    // On a busy machine the second may be suspected first.
    paused.holds_replies_after_bytes.store(400_000, Ordering::Relaxed);
    store.sync().unwrap();
    paused.is_frozen.store(true, Ordering::Relaxed);
    let (slab, mut channel) = (heap.slabs[0].0, store.channel());
    let write = std::thread::spawn(move || testing::write(&mut channel, slab, 0, &[1]));
    eventually(|| cluster.lender(2).counters().used_bytes > 0);
    std::thread::sleep(Duration::from_millis(500));
    assert!(!write.is_finished(), "the paused lender's copy has missed a write");
    paused.is_frozen.store(false, Ordering::Relaxed);
    [2, 1].into_iter().for_each(|lender| cluster.kill(lender));
    [paused, source].iter().for_each(|proxy| proxy.holds_replies_after_bytes.store(0, Ordering::Relaxed));
    assert!(testing::read(&mut heap.channel, slab, 1, SLAB_BYTES - 1).unwrap() == heap.slabs[0].1[1..]);
}

#[test]
fn so_does_one_that_has_seemed_dead() {
    let (mut cluster, store, mut heap, [lost, source]) = heap_in_repair(1);
    let (slab, mut channel) = (heap.slabs[0].0, store.channel());
    let write = std::thread::spawn(move || testing::write(&mut channel, slab, 0, &[1]));
    std::thread::sleep(Duration::from_millis(500));
    assert!(!write.is_finished(), "the lost lender's copy has missed a write");
    [2, 1].into_iter().for_each(|lender| cluster.kill(lender));
    source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    *lost.detour.lock().unwrap() = None;
    assert!(testing::read(&mut heap.channel, slab, 1, SLAB_BYTES - 1).unwrap() == heap.slabs[0].1[1..]);
}

#[test]
fn a_stranger_at_a_lost_lenders_address_does_not_replace_its_copy() {
    let (mut cluster, stranger) = (LocalCluster::start(2, 4 << 20), LocalCluster::start(1, 4 << 20));
    let (store, mischief) = crate::proxied(&cluster, patient(&cluster));
    let mut heap = Heap::new(&store, 1).with_noise();
    *mischief[0].detour.lock().unwrap() = Some(stranger.members()[0].address);
    eventually(|| !stranger.lender(0).jobs().is_empty());
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(stranger.used_bytes(), 0);
    cluster.kill(1);
    *mischief[0].detour.lock().unwrap() = None;
    check_every_byte(&mut heap);
}

#[test]
fn lenders_refresh_an_older_copy_if_the_repairs_target_has_died_while_the_job_is_cut_off() {
    let (mut cluster, _store, mut heap, [lost, source]) = heap_in_repair(1);
    let written_bytes = cluster.lender(0).counters().written_bytes;
    source.is_frozen.store(true, Ordering::Relaxed);
    cluster.kill(2);
    (0..2).for_each(|index| cluster.lender(index).set_members(cluster.members()[..2].to_vec()));
    eventually(|| cluster.lender(0).counters().written_bytes >= written_bytes + SLAB_UNIT_BYTES);
    cluster.kill(1);
    source.is_frozen.store(false, Ordering::Relaxed);
    source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    *lost.detour.lock().unwrap() = None;
    check_every_byte(&mut heap);
}

#[test]
fn lenders_repair_for_a_job_that_reaches_only_one_of_them() {
    for reached in [1, 2] {
        let mut cluster = LocalCluster::in_the_clear(3, 8 << 20);
        let (store, mut members) = (Store::new(cluster.config()).unwrap(), cluster.members());
        let mischief = [0, 1, 2].map(|index| put_behind_proxy(&mut members[index]));
        store.set_members(members.clone());
        let mut heap = Heap::new(&store, 1).with_noise();
        eventually(|| store.sync().is_ok() && cluster.used_bytes() == 2 * SLAB_UNIT_BYTES);
        let mut lenders = [0, 1, 2];
        lenders.sort_by_key(|&index| cluster.lender(index).counters().used_bytes == 0);
        let spare = cluster.members()[lenders[2]].clone();
        for index in lenders {
            cluster.lender(index).set_members(members.clone());
            mischief[index].is_hidden_from_job.store(index != lenders[reached], Ordering::Relaxed);
        }
        cluster.kill(lenders[0]);
        eventually(|| {
            let report = farside_lender::query(spare.id, spare.address, &cluster.secret(), Duration::from_secs(60));
            !report.unwrap().copies.is_empty()
        });
        cluster.kill(lenders[1]);
        mischief.iter().for_each(|proxy| proxy.is_hidden_from_job.store(false, Ordering::Relaxed));
        check_every_byte(&mut heap);
    }
}

#[test]
fn a_new_copy_never_answers_for_bytes_that_it_lacks() {
    let (mut cluster, _store, mut heap, [lost, source]) = heap_in_repair(1);
    cluster.kill(1);
    source.holds_replies_after_bytes.store(0, Ordering::Relaxed);
    std::thread::scope(|scope| {
        let reading = scope.spawn(|| check_every_byte(&mut heap));
        std::thread::sleep(Duration::from_millis(500));
        assert!(!reading.is_finished());
        *lost.detour.lock().unwrap() = None;
    });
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
