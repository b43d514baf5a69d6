//! Groups row structs that own their strings by name, and then gives each row its share of its group's total.

use common::{Options, Random, below, mix, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::collections::HashMap;

const SALES_PER_PRODUCT: usize = 40;
/// Measured: a row with its strings, and its share of the maps.
const BYTES_PER_SALE: usize = 124;
const REGIONS: [&str; 5] = ["north", "south", "east", "west", "overseas"];

struct Sale {
    product: String,
    region: String,
    units: u32,
    cents: u32,
}

type Totals = HashMap<String, u64>;

fn generate(rows: usize, seed: u64) -> Vec<Sale> {
    let (popularity, details) = (Random::new(seed, 0), Random::new(seed, 1));
    let sale = |row| {
        let (product, bits) = (skewed(popularity.at(row), rows / SALES_PER_PRODUCT), details.at(row));
        Sale {
            product: format!("sku-{:x}", mix(product as u64) >> 8),
            region: REGIONS[below(bits, REGIONS.len())].to_owned(),
            units: 1 + bits as u32 % 9,
            cents: (bits >> 16) as u32 % 20_000,
        }
    };
    (0..rows).into_par_iter().map(sale).collect()
}

fn revenue(sale: &Sale) -> u64 {
    u64::from(sale.units) * u64::from(sale.cents)
}

fn group(sales: &[Sale]) -> Totals {
    let mut totals = Totals::new();
    for sale in sales.iter().filter(|sale| sale.region != "overseas") {
        match totals.get_mut(&sale.product) {
            Some(total) => *total += revenue(sale),
            None => _ = totals.insert(sale.product.clone(), revenue(sale)),
        }
    }
    totals
}

fn merge(mut all: Totals, part: Totals) -> Totals {
    for (product, total) in part {
        *all.entry(product).or_default() += total;
    }
    all
}

fn main() {
    let options = Options::init("name_totals");
    let rows = options.bytes / BYTES_PER_SALE;
    let sales = phase("generate", || generate(rows, options.seed));
    let totals = phase("group", || {
        sales.par_chunks(rows.div_ceil(options.threads)).map(group).reduce_with(merge).unwrap_or_default()
    });
    let shares: Vec<u32> = phase("transform", || {
        let share = |sale: &Sale| totals.get(&sale.product).map_or(0, |total| revenue(sale) * 1000 / (total + 1));
        sales.par_iter().map(|sale| share(sale) as u32).collect()
    });
    let each = shares.iter().enumerate().map(|(row, &share)| digest_pair(row as u64, share.into()));
    println!("products {}\ndigest {:016x}", totals.len(), each.fold(0, u64::wrapping_add));
}
