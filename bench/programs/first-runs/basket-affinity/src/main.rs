//! Grocery recommendations: "often bought with" lists from the stores' till exports.

mod affinity;
mod baskets;
mod exports;

use common::{digest, Job};
use rayon::prelude::*;

/// Peak bytes for each receipt, as text and as parsed rows.
const BYTES_PER_RECEIPT: usize = 1400;
const RECEIPTS_PER_PRODUCT: usize = 60;

fn main() -> Result<(), baskets::Error> {
    let mut job = Job::start();
    let receipts = job.bytes / BYTES_PER_RECEIPT;

    let exports = exports::generate(job.seed, receipts, receipts / RECEIPTS_PER_PRODUCT);
    job.phase_done("generate");

    let stores = exports
        .par_iter()
        .map(|text| baskets::parse(text))
        .collect::<Result<Vec<_>, _>>()?;
    drop(exports);
    job.phase_done("parse");

    let skus = baskets::distinct_skus(&stores);
    let by_basket = {
        let parts: Vec<_> = stores
            .into_par_iter()
            .map(|sales| baskets::to_matrix(sales, &skus))
            .collect();
        sprs::vstack(&parts.iter().map(|part| part.view()).collect::<Vec<_>>())
    };
    job.phase_done("baskets");

    let by_product = by_basket.to_csc();
    let revenue: Vec<u64> = by_product
        .outer_iterator()
        .map(|column| column.data().iter().copied().map(u64::from).sum())
        .collect();
    job.phase_done("products");

    let lists = affinity::suggest(&by_basket, &by_product);
    job.phase_done("affinity");

    let suggestions: usize = lists.iter().map(Vec::len).sum();
    let rows = lists.iter().enumerate().map(|(product, list)| {
        let list = list
            .iter()
            .flat_map(|s| [skus[s.product].into(), s.similarity]);
        digest([skus[product].into(), revenue[product], digest(list)])
    });
    println!(
        "baskets {} products {} suggestions {suggestions}",
        by_basket.rows(),
        skus.len()
    );
    println!("digest {:016x}", digest(rows));
    Ok(())
}
