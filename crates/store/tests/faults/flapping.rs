//! Every kind of request, checked against a model, while lenders pause and return and one at a time dies during a repair.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use farside_store::testing::{self, LocalCluster};
use farside_store::{Config, Op, Store};
use farside_wire::{Field, Fields};
use fastrand::Rng;

use crate::{Heap, SLAB_BYTES, eventually, proxied};

const RECORD_BYTES: usize = 128;
const RECORDS: usize = SLAB_BYTES / RECORD_BYTES;

fn narrow(number: usize) -> u32 {
    number.try_into().unwrap()
}

impl Heap {
    fn noise(&mut self, bytes: usize) -> Vec<u8> {
        let mut noise = vec![0; bytes];
        self.rng.fill(&mut noise);
        noise
    }

    /// Writes a word of every record.
    fn write_column(&mut self, index: usize, offset: u16) {
        let data = self.noise(RECORDS * 8);
        let (slab, contents) = &mut self.slabs[index];
        for (record, word) in contents.chunks_mut(RECORD_BYTES).zip(data.chunks(8)) {
            record[offset.into()..][..8].copy_from_slice(word);
        }
        let (stride, rows) = (narrow(RECORD_BYTES), narrow(RECORDS));
        let op = Op::WriteField { offset: offset.into(), stride, rows, width: 8, from: data.as_slice(), mask: None };
        // SAFETY: `data` outlives the call.
        unsafe { testing::perform(&mut self.channel, *slab, op) }.unwrap();
    }

    /// Reads a word of every record, so often that the lender transposes its copy.
    fn check_column(&mut self, index: usize, offset: u16) {
        let ((slab, contents), mut found) = (&self.slabs[index], vec![0; RECORDS * 8]);
        for _ in 0..8 {
            let (stride, rows) = (narrow(RECORD_BYTES), narrow(RECORDS));
            let fields = Fields::new(&[Field { offset, width: 8 }]).unwrap();
            let op = Op::ReadFields { offset: 0, stride, rows, fields, into: found.as_mut_slice() };
            // SAFETY: `found` outlives the call, and is not touched during it.
            unsafe { testing::perform(&mut self.channel, *slab, op) }.unwrap();
            assert!(found.chunks(8).eq(contents.chunks(RECORD_BYTES).map(|record| &record[offset.into()..][..8])));
        }
    }

    fn scatter(&mut self, index: usize) {
        let offsets = Vec::from_iter((0..200).map(|_| self.rng.u32(..narrow(SLAB_BYTES - 12))));
        let (data, mask) = (self.noise(200 * 12), self.noise(200 * 12 / 8));
        let (slab, contents) = &mut self.slabs[index];
        for byte in (0..data.len()).filter(|byte| mask[byte / 8] >> (byte % 8) & 1 != 0) {
            contents[offsets[byte / 12] as usize + byte % 12] = data[byte];
        }
        let op =
            Op::Scatter { width: 12, offsets: offsets.as_slice(), from: data.as_slice(), mask: Some(&raw const *mask) };
        // SAFETY: the vectors outlive the call.
        unsafe { testing::perform(&mut self.channel, *slab, op) }.unwrap();
    }

    fn do_anything(&mut self) {
        let (index, offset) = (self.rng.usize(..self.slabs.len()), self.rng.u16(..=120));
        match self.rng.u8(..8) {
            0 => self.check(),
            1 => self.write(|| ()),
            2 | 3 => self.check_column(index, offset),
            4 | 5 => self.write_column(index, offset),
            _ => self.scatter(index),
        }
    }
}

/// One thread counts in far memory. Another must never read less than has been written.
fn count_and_watch(store: &Store, is_over: &AtomicBool) {
    let (mut heap, written) = (Heap::new(store, 1).with_noise(), AtomicU64::new(0));
    let slab = heap.slabs[0].0;
    testing::write(&mut heap.channel, slab, 0, &[0; 8]).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut channel = store.channel();
            while !is_over.load(Ordering::SeqCst) {
                let least = written.load(Ordering::SeqCst);
                let found = u64::from_le_bytes(testing::read(&mut channel, slab, 0, 8).unwrap().try_into().unwrap());
                assert!(found >= least, "read {found} after {least} was written");
                thread::sleep(Duration::from_millis(1));
            }
        });
        for count in (1_u64..).take_while(|_| !is_over.load(Ordering::SeqCst)) {
            testing::write(&mut heap.channel, slab, 0, &count.to_le_bytes()).unwrap();
            written.store(count, Ordering::SeqCst);
            thread::sleep(Duration::from_millis(1));
        }
    });
}

/// If lenders `seem_dead`, another answers for them while they are away.
fn flap(seed: u64, seem_dead: bool) {
    let config = farside_lender::Config::new(64 << 20, farside_wire::Secret::from_bytes(b"only for tests"));
    let mut cluster =
        LocalCluster::start_with(5, &farside_lender::Config { bandwidth_bytes_per_s: Some(8_000_000), ..config });
    let (least_patience, unreachable_timeout) = (Duration::from_millis(100), Duration::from_secs(120));
    let (store, mischief) = proxied(&cluster, Config { least_patience, unreachable_timeout, ..cluster.config() });
    let heaps = [(); 3].map(|()| Heap::new(&store, 2).with_noise());
    let (mut rng, mut living, is_over) = (Rng::with_seed(seed), Vec::from_iter(0..5), AtomicBool::new(false));
    let stranger = LocalCluster::start(1, 4 << 20);
    let set_away = |index: usize, is_away: bool| {
        mischief[index].is_frozen.store(is_away && !seem_dead, Ordering::Relaxed);
        *mischief[index].detour.lock().unwrap() = (is_away && seem_dead).then(|| stranger.members()[0].address);
    };
    thread::scope(|scope| {
        scope.spawn(|| count_and_watch(&store, &is_over));
        for mut heap in heaps {
            let is_over = &is_over;
            heap.rng = rng.fork();
            scope.spawn(move || {
                while !is_over.load(Ordering::SeqCst) {
                    heap.do_anything();
                }
                crate::repairs::check_every_byte(&mut heap);
            });
        }
        while living.len() > 2 {
            for _ in 0..rng.u8(1..=3) {
                let most = rng.usize(1..=2);
                let paused = Vec::from_iter((0..most).map(|_| living[rng.usize(..living.len())]));
                paused.iter().for_each(|&index| set_away(index, true));
                let are_empty = || paused.iter().all(|&index| cluster.lender(index).counters().used_bytes == 0);
                let began = std::time::Instant::now();
                eventually(|| {
                    store.stats().under_replicated_bytes > 0 || are_empty() || began.elapsed().as_secs() > 10
                });
                thread::sleep(Duration::from_millis(rng.u64(..400)));
                paused.iter().for_each(|&index| set_away(index, false));
                thread::sleep(Duration::from_millis(rng.u64(..200)));
            }
            println!("seed {seed}: a death with {} bytes at risk", store.stats().under_replicated_bytes);
            cluster.kill(living.swap_remove(rng.usize(..living.len())));
            store.sync().unwrap();
        }
        is_over.store(true, Ordering::SeqCst);
    });
}

#[test]
#[ignore = "takes minutes"]
fn nothing_is_lost_or_stale_while_lenders_flap_and_one_at_a_time_dies() {
    flap_with_many_seeds(false);
}

#[test]
#[ignore = "takes minutes"]
fn nor_while_those_that_flap_seem_dead() {
    flap_with_many_seeds(true);
}

fn flap_with_many_seeds(seem_dead: bool) {
    let run = |lane: u64| (lane * 8..lane * 8 + 8).for_each(|seed| flap(seed, seem_dead));
    thread::scope(|scope| (0..3).for_each(|lane| _ = scope.spawn(move || run(lane))));
}
