//! A partitioned join and group-by: deals baskets and products out by key, and joins each partition in a `HashMap`.

use std::collections::HashMap;

use common::{Options, Random, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const PARTITIONS: usize = 256;
const SALES_PER_PRODUCT: usize = 8;
const CHUNK_ROWS: usize = 1 << 20;
/// Each row is there twice, and the vectors that it is pushed to have room to spare.
const BYTES_PER_PRODUCT: usize = (size_of::<Product>() + SALES_PER_PRODUCT * size_of::<Sale>()) * 9 / 4;

#[derive(Clone, Copy)]
struct Product {
    id: u64,
    price: u32,
    category: u32,
}

#[derive(Clone, Copy)]
struct Sale {
    product: u64,
    quantity: u32,
    store: u32,
}

/// By chunk of the input, and then by partition.
fn partition<T: Copy + Send + Sync>(rows: &[T], key: impl Fn(&T) -> u64 + Sync) -> Vec<Vec<Vec<T>>> {
    let deal = |chunk: &[T]| {
        let mut parts = vec![Vec::new(); PARTITIONS];
        for row in chunk {
            parts[(key(row) >> 40) as usize % PARTITIONS].push(*row);
        }
        parts
    };
    rows.par_chunks(CHUNK_ROWS).map(deal).collect()
}

fn main() {
    let options = Options::init("top_items");
    let product_count = options.bytes / BYTES_PER_PRODUCT;
    let [ids, details, picks, amounts] = [0, 1, 2, 3].map(|stream| Random::new(options.seed, stream));
    let (products, sales): (Vec<Product>, Vec<Sale>) = phase("generate", || {
        let product = |i| Product {
            id: ids.at(i),
            price: details.at(i) as u32 % 5000,
            category: (details.at(i) >> 32) as u32 % 40,
        };
        let sale = |i| Sale {
            product: ids.at(skewed(picks.at(i), product_count)),
            quantity: 1 + amounts.at(i) as u32 % 9,
            store: (amounts.at(i) >> 32) as u32 % 500,
        };
        (
            (0..product_count).into_par_iter().map(product).collect(),
            (0..product_count * SALES_PER_PRODUCT).into_par_iter().map(sale).collect(),
        )
    });

    let (products, sales) =
        phase("partition", || (partition(&products, |product| product.id), partition(&sales, |sale| sale.product)));

    let mut best: Vec<(u64, u64, u32)> = phase("join", || {
        let join = |part: usize| {
            let catalogue: HashMap<u64, Product> =
                products.iter().flat_map(|chunk| &chunk[part]).map(|product| (product.id, *product)).collect();
            let mut revenue: HashMap<u64, u64> = HashMap::new();
            for sale in sales.iter().flat_map(|chunk| &chunk[part]).filter(|sale| sale.store < 400) {
                *revenue.entry(sale.product).or_default() += u64::from(sale.quantity * catalogue[&sale.product].price);
            }
            let mut ranked: Vec<_> =
                revenue.into_iter().map(|(id, revenue)| (revenue, id, catalogue[&id].category)).collect();
            ranked.sort_unstable_by(|a, b| b.cmp(a));
            ranked.into_iter().take(100).collect::<Vec<_>>()
        };
        (0..PARTITIONS).into_par_iter().flat_map_iter(join).collect()
    });

    best.sort_unstable_by(|a, b| b.cmp(a));
    best.iter().take(5).for_each(|(revenue, id, category)| println!("{id:016x} category {category} revenue {revenue}"));
    println!(
        "digest {:016x}",
        best.iter().fold(0u64, |sum, &(revenue, id, _)| sum.wrapping_add(digest_pair(id, revenue)))
    );
}
