//! Lenders that answer, but late.

use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_store::testing::{self, LocalCluster};
use farside_store::{Config, Store};

use crate::{Heap, eventually, patient, proxied};

#[test]
fn a_lender_with_a_slow_link_is_left_and_told_so() {
    let cluster = LocalCluster::start(7, 32 << 20);
    let config = farside_lender::Config::new(32 << 20, cluster.secret());
    let slow =
        farside_lender::start(farside_lender::Config { bandwidth_bytes_per_s: Some(500_000), ..config }).unwrap();
    let (store, member) = (Store::new(patient(&cluster)).unwrap(), slow.member("slow"));
    store.set_members([cluster.members(), vec![member.clone()]].concat());
    let mut heap = Heap::new(&store, 8);
    while slow.counters().used_bytes == 0 {
        heap = Heap::new(&store, 8);
    }
    eventually(|| {
        heap.write(|| ());
        slow.counters().used_bytes == 0
    });
    heap.check();
    let report = farside_lender::query(member.id, member.address, &cluster.secret(), Duration::from_secs(60)).unwrap();
    assert_eq!((report.slowed_jobs, store.stats().under_replicated_bytes), (1, 0));
}

#[test]
fn no_lender_is_called_slow_for_getting_the_small_requests_where_all_round_trips_are_slow() {
    let cluster = LocalCluster::start(0, 0);
    let latency = Duration::from_millis(100);
    let config = || farside_lender::Config { latency, ..farside_lender::Config::new(32 << 20, cluster.secret()) };
    let lenders = [(); 4].map(|()| farside_lender::start(config()).unwrap());
    let members = Vec::from_iter(lenders.iter().zip(["a", "b", "c", "d"]).map(|(lender, host)| lender.member(host)));
    let store = Store::new(patient(&cluster)).unwrap();
    store.set_members(members.clone());
    let mut heap = Heap::new(&store, 8).with_noise();
    let (slab, contents) = &heap.slabs[0];
    (0..80).for_each(|_| assert_eq!(testing::read(&mut heap.channel, *slab, 0, 64).unwrap(), contents[..64]));
    for member in members {
        let report = farside_lender::query(member.id, member.address, &cluster.secret(), Duration::from_secs(60));
        assert_eq!(report.unwrap().slowed_jobs, 0);
    }
}

#[test]
fn a_read_that_is_late_goes_to_the_other_copy_before_its_lender_is_suspected() {
    let cluster = LocalCluster::start(2, 4 << 20);
    let (store, mischief) = proxied(&cluster, Config { least_patience: Duration::from_secs(32), ..cluster.config() });
    let mut heap = Heap::new(&store, 1).with_noise();
    mischief[0].holds_replies_after_bytes.store(400_000, Ordering::Relaxed);
    while cluster.lender(0).counters().served_bytes == 0 {
        let (slab, contents) = &heap.slabs[0];
        let read = std::thread::scope(|scope| {
            let read = scope.spawn(|| testing::read(&mut heap.channel, *slab, 0, contents.len()));
            // Its connection would be given up only after longer than this waits.
            eventually(|| read.is_finished());
            read.join().unwrap()
        });
        assert!(read.unwrap() == *contents);
    }
    assert_eq!(store.stats().under_replicated_bytes, 0);
}

#[test]
fn a_later_job_keeps_off_a_lender_that_an_earlier_one_has_found_slow() {
    let cluster = LocalCluster::start(7, 64 << 20);
    let config = farside_lender::Config::new(64 << 20, cluster.secret());
    let slow =
        farside_lender::start(farside_lender::Config { bandwidth_bytes_per_s: Some(500_000), ..config }).unwrap();
    let members = [cluster.members(), vec![slow.member("slow")]].concat();
    let [first, later] = [1, 2].map(|number| {
        let config = patient(&cluster);
        Store::new(Config { job: farside_wire::JobId(config.job.0 + number), ..config }).unwrap()
    });
    [&first, &later].into_iter().for_each(|store| store.set_members(members.clone()));
    let heap_with_a_slow_copy = |store| {
        let before_bytes = slow.counters().used_bytes;
        std::iter::repeat_with(|| Heap::new(store, 8)).find(|_| slow.counters().used_bytes > before_bytes).unwrap()
    };
    // The later job never writes, and so never waits.
    let (mut heap, _idle) = (heap_with_a_slow_copy(&first), heap_with_a_slow_copy(&later));
    eventually(|| {
        heap.write(|| ());
        slow.counters().used_bytes == 0
    });
    heap.check();
}
