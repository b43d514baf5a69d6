//! Sorts an array on each thread, or one with all threads, and prints a digest that depends on the order of equal elements too.
//! Usage: rust_sorts CASE,... MIB THREADS KEYS

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Instant;

use rayon::prelude::*;

/// A key, and its first place in the array, as often as fits.
type Row<const WORDS: usize> = (u32, [u32; WORDS]);

#[derive(Clone, Copy)]
struct Input {
    bytes: usize,
    keys: u32,
    seed: u64,
}

impl Input {
    fn make<T>(self, element: impl Fn(u32, u32) -> T) -> Vec<T> {
        let key = |row: u64| {
            let value = (self.seed << 40 | row).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            ((value ^ value >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) as u32 % self.keys
        };
        (0..(self.bytes / size_of::<T>() + 3) as u32).map(|row| element(key(row.into()), row)).collect()
    }

    fn sorted<const WORDS: usize>(self, sort: impl Fn(&mut [Row<WORDS>])) -> u64 {
        let (mut rows, began) = (self.make(|key, row| (key, [row; WORDS])), Instant::now());
        println!("sorting");
        sort(&mut rows);
        eprintln!("sorted in {:.2} s", began.elapsed().as_secs_f64());
        digest(rows.iter().map(|(key, row)| (*key, row[0] + row[WORDS - 1])))
    }
}

fn digest(rows: impl Iterator<Item = (u32, u32)>) -> u64 {
    rows.fold(0, |sum, (key, row)| sum.wrapping_mul(1_099_511_628_211).wrapping_add(u64::from(key) << 32 | u64::from(row)))
}

/// The comparator panics at several stages. Each time the array must still hold every element once.
fn panicking(input: Input) -> u64 {
    let count = input.bytes as u32 / 64;
    let mut digests = Vec::new();
    for gap in [count / 64, count / 4, count / 2, count - count / 8] {
        digests.push(input.sorted::<15>(|rows| {
            let sort = || {
                rows.sort_by(|a, b| {
                    if a.0 > input.keys / 2 && a.1[0].abs_diff(b.1[0]) >= gap {
                        resume_unwind(Box::new(()));
                    }
                    a.0.cmp(&b.0)
                })
            };
            catch_unwind(AssertUnwindSafe(sort)).unwrap_err();
            rows.sort_unstable_by_key(|row| row.1[0]);
        }));
    }
    assert!(digests.iter().all(|digest| *digest == digests[0]));
    digests[0]
}

/// The comparator changes the elements, and no change may be lost.
fn counting(input: Input) -> u64 {
    let (mut rows, mut comparisons) = (input.make(|key, row| (key, [row; 14], Cell::new(0_u32))), 0);
    rows.sort_by(|a, b| {
        comparisons += 2;
        [a, b].iter().for_each(|row| row.2.set(row.2.get() + 1));
        a.0.cmp(&b.0)
    });
    assert_eq!(rows.iter().map(|row| u64::from(row.2.get())).sum::<u64>(), comparisons);
    digest(rows.iter().map(|row| (row.0, row.1[0])))
}

/// The elements have padding, and some own memory.
fn owning(input: Input) -> u64 {
    let mut rows = input.make(|key, row| (key as u8, f64::from(key), (row % 4096 == 0).then(|| row.to_string()), row));
    rows.sort_by(|a, b| a.1.partial_cmp(&b.1).unwrap());
    digest(rows.iter().map(|row| (row.1 as u32, row.2.as_ref().map_or(row.3, |text| text.parse().unwrap()))))
}

/// The keys lie behind pointers. The library merges only an array of over 8 MB, which a small input does not have.
/// The cell leaves the sort to the library.
fn references(input: Input) -> u64 {
    let rows = input.make(|key, row| (key, [key.to_le_bytes(); 62], row));
    let picked = |at: usize| (&rows[at * 7919 % rows.len()], Cell::new([at as u32; 6]));
    let mut order: Vec<_> = (0..rows.len()).map(picked).collect();
    let length = std::hint::black_box(5);
    order.sort_by(|(a, _), (b, _)| a.1.as_flattened()[..length].cmp(&b.1.as_flattened()[..length]));
    digest(order.iter().map(|(row, at)| (row.0, at.get()[5])))
}

fn run(case: &str, input: Input) -> u64 {
    match case {
        "stable8" => input.sorted::<1>(|rows| rows.sort_by_key(|row| row.0)),
        "stable64" => input.sorted::<15>(|rows| rows.sort_by_key(|row| row.0)),
        "stable12" => input.sorted::<2>(|rows| rows.sort()),
        "unstable8" => input.sorted::<1>(|rows| rows.sort_unstable_by_key(|row| row.0)),
        "unstable64" => input.sorted::<15>(|rows| rows.sort_unstable_by_key(|row| row.0)),
        "par_stable8" => input.sorted::<1>(|rows| rows.par_sort_by_key(|row| row.0)),
        "par_stable64" => input.sorted::<15>(|rows| rows.par_sort_by_key(|row| row.0)),
        "par_unstable8" => input.sorted::<1>(|rows| rows.par_sort_unstable_by_key(|row| row.0)),
        "par_unstable64" => input.sorted::<15>(|rows| rows.par_sort_unstable_by_key(|row| row.0)),
        "panicking" => panicking(input),
        "counting" => counting(input),
        "references" => references(input),
        "owning" => owning(input),
        _ => panic!("there is no case {case}"),
    }
}

fn main() {
    let words: Vec<_> = std::env::args().collect();
    let [mib, threads, keys] = [2, 3, 4].map(|at| words[at].parse::<usize>().unwrap());
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().unwrap();
    for case in words[1].split(',') {
        let arrays = if case.starts_with("par_") { 1 } else { threads };
        let input = |seed| Input { bytes: (mib << 20) / arrays, keys: keys as u32, seed: seed as u64 };
        let digests: Vec<_> = (0..arrays).into_par_iter().map(|seed| run(case, input(seed))).collect();
        println!("{case} {digests:016x?}");
    }
}
