//! A scale model of a huge object that loses the lender with most of it, while a write waits for each of its slabs.
//!
//! The links are limited, so that they set the pace, as they would at full size. It needs 21 GB of memory.

use std::time::{Duration, Instant};

use farside_store::testing::{self, LocalCluster};
use farside_store::{MAX_PAYLOAD_BYTES, MAX_SLAB_BYTES, Placement, Secret, Slab};

const LENDERS: usize = 16;
const CAPACITY_BYTES: u64 = 1280 << 20;
const LINK_BYTES_PER_S: u64 = 125_000_000;
const PAIRS: usize = 2;
const SLABS: usize = 8;

pub fn run(is_chosen: &dyn Fn(&str) -> bool) {
    if is_chosen("huge") {
        println!("\n| huge: slabs of | copies lost | longest stall |\n|---|---|---|");
        let (lost_bytes, stall) = fail(128 << 20);
        println!("| 128 MiB | {} MiB | {stall:.2?} |", lost_bytes >> 20);
    }
    if is_chosen("largest") {
        println!("\n| largest: each run | longest stall | restored after | written meanwhile |\n|---|---|---|---|");
        [512, 512, 512, 32, 32].into_iter().for_each(write_through_a_repair);
    }
}

/// Three slabs of the largest size on four lenders with links of 25 Gbit/s, and a thread writing lines to each. It needs 12 GB.
fn write_through_a_repair(written_lines: u32) {
    let config = farside_lender::Config::new(3 * MAX_SLAB_BYTES, Secret::from_bytes(b"only for the benchmark"));
    let config = farside_lender::Config { bandwidth_bytes_per_s: Some(25 * LINK_BYTES_PER_S), workers: 1, ..config };
    let mut cluster = LocalCluster::start_with(4, &config);
    let store = cluster.store();
    let slabs = store.reserve(&[MAX_SLAB_BYTES; 3], &mut Placement::new(0)).unwrap();
    let mut noise = vec![0; MAX_PAYLOAD_BYTES];
    fastrand::Rng::with_seed(1).fill(&mut noise);
    for (&slab, line) in slabs.iter().flat_map(|slab| (0..written_lines).map(move |line| (slab, line))) {
        testing::write(&mut store.channel(), slab, line << 21, &noise).unwrap();
    }
    let (lost_bytes, fullest) = (0..4).map(|index| (cluster.lender(index).counters().used_bytes, index)).max().unwrap();
    let write = |slab: Slab| {
        let (mut channel, mut stall) = (store.channel(), Duration::ZERO);
        let mut rng = fastrand::Rng::with_seed(slab.0.into());
        while store.stats().repaired_bytes < lost_bytes {
            let started_at = Instant::now();
            testing::write(&mut channel, slab, rng.u32(..written_lines) << 21, &noise).unwrap();
            stall = stall.max(started_at.elapsed());
        }
        stall
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = slabs.iter().map(|&slab| scope.spawn(move || write(slab))).collect();
        std::thread::sleep(Duration::from_millis(200));
        let (failed_at, written_bytes) = (Instant::now(), store.stats().written_bytes);
        cluster.kill(fullest);
        let stall = threads.into_iter().map(|thread| thread.join().unwrap()).max().unwrap();
        let written_mib = (store.stats().written_bytes - written_bytes) >> 20;
        println!(
            "| {} MiB lost, {written_lines} of 512 lines in use | {stall:.0?} | {:.2?} | {written_mib} MiB |",
            lost_bytes >> 20,
            failed_at.elapsed()
        );
    });
}

fn fail(slab_bytes: u64) -> (u64, Duration) {
    let config = farside_lender::Config::new(CAPACITY_BYTES, Secret::from_bytes(b"only for the benchmark"));
    let config = farside_lender::Config { bandwidth_bytes_per_s: Some(LINK_BYTES_PER_S), workers: 1, ..config };
    let mut cluster = LocalCluster::start_with(LENDERS, &config);
    let store = cluster.store();
    let slabs = store.reserve(&[slab_bytes; SLABS], &mut Placement::new(PAIRS)).unwrap();
    let (lost_bytes, fullest) =
        (0..LENDERS).map(|index| (cluster.lender(index).counters().used_bytes, index)).max().unwrap();
    cluster.kill(fullest);
    let failed_at = Instant::now();
    std::thread::scope(|scope| {
        for &slab in &slabs {
            let mut channel = store.channel();
            scope.spawn(move || testing::write(&mut channel, slab, 0, b"word").unwrap());
        }
    });
    (lost_bytes, failed_at.elapsed())
}
