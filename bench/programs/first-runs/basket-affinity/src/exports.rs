//! The stores' till exports, as CSV text. The lines of a receipt are adjacent.

use common::{digest, Rng};
use rayon::prelude::*;
use std::io::Write;

const STORES: usize = 96;
const HEADER: &str =
    "receipt,time,card,tender,sku,barcode,department,description,unit_cents,quantity\n";
const STYLES: [&str; 5] = ["Organic", "Value", "Finest", "Frozen", "Smoked"];
const GOODS: [&str; 7] = [
    "beans", "salmon", "cheddar", "oat bars", "peppers", "noodles", "almonds",
];

/// The fields from sku to price for one product.
fn product_fields(seed: u64, product: usize) -> String {
    let mut rng = Rng::new(seed, 1, product);
    let style = STYLES[rng.below(STYLES.len())];
    let good = GOODS[rng.below(GOODS.len())];
    let (grams, cents) = (50 + 25 * rng.below(30), 49 + rng.below(1500));
    let barcode = 5_000_000_000_000 + product;
    let department = format!("Grocery > Food and drink > Aisle {}", 1 + rng.below(40));
    format!("SKU-{product:08},{barcode},{department},\"{style} {good}, {grams} g\",{cents}")
}

pub fn generate(seed: u64, receipts: usize, products: usize) -> Vec<Vec<u8>> {
    let catalogue: Vec<_> = (0..products).map(|p| product_fields(seed, p)).collect();
    (0..STORES)
        .into_par_iter()
        .map(|store| export(seed, store, receipts / STORES, &catalogue))
        .collect()
}

fn export(seed: u64, store: usize, receipts: usize, catalogue: &[String]) -> Vec<u8> {
    let mut rng = Rng::new(seed, 2, store);
    let mut text = Vec::with_capacity(receipts * crate::BYTES_PER_RECEIPT);
    text.extend_from_slice(HEADER.as_bytes());
    for receipt in 0..receipts {
        let minute = 7 * 60 + receipt * 15 * 60 / receipts;
        let card = 6_340_000_000_000_000 + rng.skewed(receipts * STORES / 4);
        let tender = ["cash", "debit card", "credit card", "contactless"][rng.below(4)];
        let prefix = format!(
            "{store:03}-{receipt:08},2024-03-15T{:02}:{:02}:00+00:00,{card},{tender},",
            minute / 60,
            minute % 60
        );
        let mut product = rng.skewed(catalogue.len());
        for _ in 0..=rng.below(15) {
            let quantity = if rng.one_in(60) {
                -1
            } else {
                1 + rng.below(4) as i32
            };
            text.extend_from_slice(prefix.as_bytes());
            text.extend_from_slice(catalogue[product].as_bytes());
            writeln!(text, ",{quantity}").expect("writing to memory");
            // Next comes the same product again, one that goes with it, or any other.
            product = match rng.below(10) {
                0 => product,
                1..=3 => {
                    digest([seed, product as u64, rng.below(3) as u64]) as usize % catalogue.len()
                }
                _ => rng.skewed(catalogue.len()),
            };
        }
    }
    text.shrink_to_fit();
    text
}
