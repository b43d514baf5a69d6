//! Ranks a frame's rows by sorting their numbers on a column, takes the others in that order, and finds medians.

use common::{Options, Random, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const SHOPS: usize = 5000;
/// Five columns, the order, and two columns in that order.
const BYTES_PER_ROW: usize = (8 + 4 + 8 + 8 + 4) + 4 + (4 + 8);

fn main() {
    let options = Options::init("arg_sort");
    let rows = options.bytes / BYTES_PER_ROW;
    let bits = |stream| (0..rows).into_par_iter().map(move |row| Random::new(options.seed, stream).at(row));
    let (key, shop, price, weight, day) = phase("generate", || {
        let key: Vec<u64> = bits(0).collect();
        let shop: Vec<u32> = bits(1).map(|bits| skewed(bits, SHOPS) as u32).collect();
        let price: Vec<f64> = bits(2).map(|bits| (bits % 100_000) as f64).collect();
        let weight: Vec<f64> = bits(3).map(|bits| (bits % 50) as f64).collect();
        let day: Vec<u32> = bits(4).map(|bits| (bits % 365) as u32).collect();
        (key, shop, price, weight, day)
    });

    let order = phase("sort", || {
        let is_wanted = |&row: &u32| day[row as usize] < 180 && weight[row as usize] > 4.0;
        let mut order: Vec<u32> = (0..rows as u32).into_par_iter().filter(is_wanted).collect();
        order.par_sort_unstable_by_key(|&row| key[row as usize]);
        order
    });
    let (shop, mut price): (Vec<u32>, Vec<f64>) =
        phase("take", || order.par_iter().map(|&row| (shop[row as usize], price[row as usize])).unzip());
    let digest = shop.iter().zip(0..).fold(0u64, |sum, (&shop, rank)| sum.wrapping_add(digest_pair(rank, shop.into())));
    let medians: Vec<f64> = phase("medians", || {
        let median = |decile: &mut [f64]| *decile.select_nth_unstable_by(decile.len() / 2, f64::total_cmp).1;
        price.par_chunks_mut(order.len().div_ceil(10)).map(median).collect()
    });
    println!("medians {medians:?}\ndigest {digest:016x}");
}
