//! One of twelve lenders fails, with 1 GiB of a job's copies on it.
//!
//! The job writes a word to a random slab and reads it back, again and again, so it waits for every slab that it meets
//! while that is being mended. The stall is the longest that any one of those requests took.

use std::time::{Duration, Instant};

use farside_store::{Placement, testing};
use rustix::process::Signal;

use crate::cluster::Cluster;

const LENDERS: usize = 12;
const SLAB_BYTES: u64 = 64 << 20;
const SLABS: usize = 96;
const RUNS: usize = 3;

pub fn run(cores: &[usize], is_chosen: &dyn Fn(&str) -> bool) {
    let faults = [("fault: killed", Signal::KILL), ("fault: paused", Signal::STOP)];
    for (index, (name, signal)) in faults.into_iter().filter(|(name, _)| is_chosen(name)).enumerate() {
        if index == 0 {
            println!("\n| each run | copies lost | longest stall | restored after |\n|---|---|---|---|");
        }
        for _ in 0..RUNS {
            let (lost_bytes, stall, restored) = fail(cores, signal);
            println!("| {name} | {} MiB | {stall:.0?} | {restored:.2?} |", lost_bytes >> 20);
        }
    }
}

fn fail(cores: &[usize], signal: Signal) -> (u64, Duration, Duration) {
    let cluster = Cluster::start(LENDERS, cores);
    let slabs = cluster.store.reserve(&[SLAB_BYTES; SLABS], &mut Placement::new(0)).unwrap();
    let (mut channel, mut rng) = (cluster.store.channel(), fastrand::Rng::with_seed(1));
    let mut visit = || {
        let (slab, word, started_at) = (slabs[rng.usize(..SLABS)], rng.u64(..).to_le_bytes(), Instant::now());
        testing::write(&mut channel, slab, 0, &word).unwrap();
        let written_at = Instant::now();
        assert_eq!(testing::read(&mut channel, slab, 0, word.len()).unwrap(), word);
        written_at.elapsed().max(written_at - started_at)
    };
    for _ in 0..1000 {
        visit();
    }
    let lost_bytes = cluster.counters()[0].used_bytes;
    cluster.signal(0, signal);
    let (failed_at, mut stall) = (Instant::now(), Duration::ZERO);
    while cluster.store.stats().repaired_bytes < lost_bytes {
        stall = stall.max(visit());
    }
    (lost_bytes, stall, failed_at.elapsed())
}
