//! Runs the shipped ring, index, predictors and table under loom, which tries every interleaving and every stale value
//! that the memory model allows. Only `primitives` is replaced.

#![allow(dead_code, reason = "the shipped modules have more than these checks call")]

#[path = "../src/index.rs"]
mod index;
#[path = "../src/occupancy.rs"]
mod occupancy;
#[path = "../src/predictor.rs"]
mod predictor;
#[path = "../src/ring.rs"]
mod ring;
#[path = "../src/sector.rs"]
mod sector;
#[path = "../src/table.rs"]
mod table;

mod primitives {
    use std::sync::atomic::Ordering::Relaxed;

    pub use loom::sync::atomic::{AtomicU32, AtomicU64, fence};

    pub struct Critical;

    impl Critical {
        pub fn begin() -> Self {
            Self
        }
    }

    pub struct SpinWait;

    impl SpinWait {
        pub fn until<T>(mut look: impl FnMut() -> Option<T>) -> T {
            loop {
                loom::thread::yield_now();
                if let Some(seen) = look() {
                    return seen;
                }
            }
        }
    }

    #[derive(Default)]
    pub struct Quad(pub [AtomicU32; 4]);

    impl Quad {
        pub fn matching(&self, mask: u32, value: u32) -> u32 {
            (0..4).map(|word| u32::from(self.0[word].load(Relaxed) & mask == value) << word).sum()
        }

        pub fn matching_among(quads: &[Self; 4], mask: u32, value: u32) -> u32 {
            quads.iter().rev().fold(0, |bits, quad| bits << 4 | quad.matching(mask, value))
        }

        pub fn push_front(&self, value: u32) {
            let [a, b, c, _] = self.0.each_ref().map(|word| word.load(Relaxed));
            self.0.iter().zip([value, a, b, c]).for_each(|(word, value)| word.store(value, Relaxed));
        }
    }

    pub fn prefetch<T>(_: *const T) {}
    pub fn prefetch_to_write<T>(_: *const T) {}
}

use std::cell::Cell;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use farside_abi::{FAR_BASE, SECTOR_BYTES};
use loom::sync::atomic::{AtomicBool, fence};
use loom::thread;

use index::Index;
use occupancy::Occupancy;
use predictor::{Predictor, Predictors};
use primitives::Critical;
use ring::{Block, Ring, SectorRef};
use table::{Table, edit};

const A: usize = FAR_BASE;
const B: usize = FAR_BASE + SECTOR_BYTES;

fn leak<T: Default>(count: usize) -> &'static [T] {
    (0..count).map(|_| T::default()).collect::<Vec<_>>().leak()
}

/// Two ways, one set and one bucket, so that everything collides.
fn table() -> Table {
    Table { ring: Ring::new(leak(2)), index: Index(leak(1)), predictors: Predictors::new(leak(1), leak(4), 1) }
}

/// Finds a sector, or puts it in `way`.
fn add(table: &Table, address: usize, way: u32, lap: u64, is_shared: impl FnOnce() -> bool) -> Option<SectorRef> {
    table.find_or_add(address, &Cell::new(Block { next: way, end: way + 1, lap }), is_shared).ok()
}

fn fill(table: &Table, sector: SectorRef, byte: u8) {
    let way = table.ring.way(sector.way);
    way.lock_if(&Critical, |_| true).unwrap().fill(sector.id, &[byte; SECTOR_BYTES]);
}

fn load(table: &Table, way: u32, address: usize) -> Option<[u8; 8]> {
    let mut word = [0; 8];
    table.ring.way(way).read(address, &mut word).then_some(word)
}

#[test]
fn a_load_never_returns_the_bytes_of_the_next_sector_in_its_way() {
    loom::model(|| {
        let table = table();
        fill(&table, add(&table, A, 0, 0, || true).unwrap(), 1);
        let reader = thread::spawn(move || load(&table, 0, A));
        fill(&table, add(&table, B, 0, 1, || true).unwrap(), 2);
        assert!(reader.join().unwrap().is_none_or(|word| word == [1; 8]));
    });
}

#[test]
fn a_load_sees_a_store_whole_and_a_fill_never_undoes_it() {
    loom::model(|| {
        let table = table();
        let sector = add(&table, A, 0, 0, || true).unwrap();
        let other = thread::spawn(move || {
            fill(&table, sector, 1);
            load(&table, 0, A)
        });
        edit(table.ring.way(0), A, || true, |sector| sector.write(2, &[2; 4])).unwrap();
        let stored = [1, 1, 2, 2, 2, 2, 1, 1];
        assert!(other.join().unwrap().is_none_or(|word| word == [1; 8] || word == stored));
        assert_eq!(load(&table, 0, A), Some(stored));
    });
}

#[test]
fn bytes_are_not_valid_before_they_are_visible() {
    loom::model(|| {
        let table = table();
        let sector = add(&table, A, 0, 0, || true).unwrap();
        let reader = thread::spawn(move || load(&table, 0, A));
        fill(&table, sector, 1);
        assert!(reader.join().unwrap().is_none_or(|word| word == [1; 8]));
    });
}

#[test]
fn two_threads_give_a_sector_one_way() {
    loom::model(|| {
        let table = table();
        let other = thread::spawn(move || add(&table, A, 1, 0, || true).unwrap().way);
        assert_eq!(add(&table, A, 0, 0, || true).unwrap().way, other.join().unwrap());
    });
}

/// Loom takes sequentially consistent accesses for acquires and releases, so the line's state has fences in their place.
#[test]
fn a_recall_misses_no_store() {
    loom::model(|| {
        let (table, is_recalled) = (table(), &leak::<AtomicBool>(1)[0]);
        let is_shared = move || (fence(SeqCst), !is_recalled.load(Relaxed)).1;
        let occupancy = &leak::<Occupancy>(1)[0];
        occupancy.open();
        let is_admitted = move || (fence(SeqCst), occupancy.admit(A)).1;
        let writer = thread::spawn(move || {
            let way = table.ring.way(add(&table, A, 0, 0, is_admitted)?.way);
            edit(way, A, is_shared, |sector| sector.write(0, &[1]))
        });
        occupancy.close();
        is_recalled.store(true, Relaxed);
        fence(SeqCst);
        let is_empty =
            table.index.ways_of(occupancy.regions(A)).into_iter().all(|way| table.try_to_vacate(way, |_| true));
        let has_stored = writer.join().unwrap().is_some();
        assert!(!is_empty || !has_stored && table.find(A).is_none());
    });
}

#[test]
fn threads_that_share_a_predictor_get_only_ways_that_were_recorded() {
    loom::model(|| {
        let table = table();
        let other = thread::spawn(move || table.predictors.record(Predictor::FIRST, A, 1, true));
        let predicted = table.predictors.find(Predictor::FIRST, A);
        other.join().unwrap();
        assert!(predicted.is_none_or(|prediction| prediction.way() == 1 && prediction.was_requested()));
    });
}
