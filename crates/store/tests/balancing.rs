//! A hot slab spreads over more lenders, and gathers again when it is written.

use std::time::{Duration, Instant};

use farside_store::testing::{self, LocalCluster, flood};
use farside_store::{Placement, SLAB_UNIT_BYTES};

const LENDERS: usize = 32;
const READ_BYTES: usize = 256 << 10;

#[test]
fn a_slab_keeps_two_copies_while_its_lenders_keep_up() {
    let cluster = LocalCluster::start(LENDERS, 4 * SLAB_UNIT_BYTES);
    let store = cluster.store();
    let slab = store.reserve(&[SLAB_UNIT_BYTES], &mut Placement::new(1)).unwrap()[0];
    let mut channel = store.channel();
    for _ in 0..100 {
        testing::read(&mut channel, slab, 0, READ_BYTES).unwrap();
        std::thread::sleep(Duration::from_millis(50));
        assert_eq!(cluster.used_bytes(), 2 * SLAB_UNIT_BYTES);
    }
}

#[test]
fn a_hot_slab_gets_more_copies_until_it_is_written() {
    let cluster = LocalCluster::on_slow_links(LENDERS, 4 * SLAB_UNIT_BYTES);
    let store = cluster.store();
    let slab = store.reserve(&[SLAB_UNIT_BYTES], &mut Placement::new(1)).unwrap()[0];
    let mut channel = store.channel();
    let deadline = Instant::now() + Duration::from_secs(120);
    let serving = || (0..LENDERS).filter(|&index| cluster.lender(index).counters().served_bytes > 0).count();

    testing::write(&mut channel, slab, 0, &vec![1; READ_BYTES]).unwrap();
    while serving() < 6 {
        flood(&mut channel, slab, 1);
        assert!(Instant::now() < deadline);
    }
    for value in (2..=u8::MAX).cycle().take_while(|_| cluster.used_bytes() > 2 * SLAB_UNIT_BYTES) {
        testing::write(&mut channel, slab, 0, &vec![value; READ_BYTES]).unwrap();
        assert!(testing::read(&mut channel, slab, 0, READ_BYTES).unwrap() == vec![value; READ_BYTES]);
        assert!(Instant::now() < deadline);
    }
}

#[test]
fn a_slab_moves_off_a_hot_spot_and_keeps_two_copies() {
    const COLD_READ_BYTES: usize = 256;
    let mut cluster = LocalCluster::on_slow_links(LENDERS, 8 * SLAB_UNIT_BYTES);
    let store = cluster.store();
    let hot = store.reserve(&[SLAB_UNIT_BYTES], &mut Placement::new(1)).unwrap()[0];
    let used_bytes = |cluster: &LocalCluster, index| cluster.lender(index).counters().used_bytes;
    let first_holders: Vec<usize> = (0..LENDERS).filter(|&index| used_bytes(&cluster, index) > 0).collect();
    let cold = store.reserve(&[SLAB_UNIT_BYTES; LENDERS / 2], &mut Placement::new(LENDERS / 2)).unwrap();
    let (mut channel, mut other) = (store.channel(), store.channel());
    let deadline = Instant::now() + Duration::from_secs(120);

    testing::write(&mut channel, hot, 0, &vec![1; READ_BYTES]).unwrap();
    // The reads may favour one of the two, and then only that one is hot.
    while first_holders.iter().all(|&index| used_bytes(&cluster, index) > SLAB_UNIT_BYTES) {
        // A hot spot stands out among the lenders in use, so the others must be in use all the while.
        std::thread::scope(|scope| {
            let flooding = scope.spawn(|| flood(&mut channel, hot, 1));
            while !flooding.is_finished() {
                cold.iter().for_each(|&slab| drop(testing::read(&mut other, slab, 0, COLD_READ_BYTES).unwrap()));
                std::thread::sleep(Duration::from_millis(5));
            }
        });
        assert!(Instant::now() < deadline);
    }
    while cluster.used_bytes() > (2 + LENDERS as u64) * SLAB_UNIT_BYTES {
        testing::write(&mut channel, hot, 0, &vec![2; READ_BYTES]).unwrap();
        assert!(Instant::now() < deadline);
    }
    let holder = (0..LENDERS).find(|&index| used_bytes(&cluster, index) > SLAB_UNIT_BYTES).unwrap();
    testing::write(&mut channel, hot, 0, &vec![3; READ_BYTES]).unwrap();
    cluster.kill(holder);
    assert!(testing::read(&mut channel, hot, 0, READ_BYTES).unwrap() == vec![3; READ_BYTES]);
}

#[test]
fn extra_copies_make_way_for_an_allocation() {
    let cluster = LocalCluster::on_slow_links(LENDERS, 3 * SLAB_UNIT_BYTES);
    let store = cluster.store();
    let slab = store.reserve(&[SLAB_UNIT_BYTES], &mut Placement::new(1)).unwrap()[0];
    let (mut channel, deadline) = (store.channel(), Instant::now() + Duration::from_secs(120));
    while cluster.used_bytes() < 10 * SLAB_UNIT_BYTES {
        flood(&mut channel, slab, 0);
        assert!(Instant::now() < deadline);
    }
    store.reserve(&[SLAB_UNIT_BYTES; 42], &mut Placement::new(0)).unwrap();
}

/// Each extra copy leaves its lender more than a quarter free, but too little for one of the other job's slabs.
#[test]
fn extra_copies_make_way_for_another_jobs_allocation() {
    let cluster = LocalCluster::on_slow_links(LENDERS, 4 * SLAB_UNIT_BYTES);
    let (store, other) = (cluster.store(), cluster.store());
    let slab = store.reserve(&[2 * SLAB_UNIT_BYTES], &mut Placement::new(1)).unwrap()[0];
    let (mut channel, deadline) = (store.channel(), Instant::now() + Duration::from_secs(120));
    while cluster.used_bytes() < 24 * SLAB_UNIT_BYTES {
        flood(&mut channel, slab, 0);
        assert!(Instant::now() < deadline);
    }
    other.reserve(&[3 * SLAB_UNIT_BYTES; 11], &mut Placement::new(0)).unwrap();
}
