//! From CSV text to a sparse matrix of baskets by products.

use indexmap::IndexSet;
use rayon::prelude::*;
use sprs::CsMatI;
use std::str::{from_utf8, FromStr};

const RECEIPT: usize = 0;
const SKU: usize = 4;
const UNIT_CENTS: usize = 8;
const QUANTITY: usize = 9;

pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// The cents spent on each product (column) in each basket (row).
pub type Matrix = CsMatI<u32, u32, usize>;

pub struct Sale {
    basket: u32,
    sku: u32,
    cents: u32,
}

fn number<T: FromStr>(field: &[u8]) -> Result<T, Error> {
    let text = from_utf8(field)?;
    text.parse()
        .map_err(|_| format!("bad number {text:?}").into())
}

/// Reads one store's sales, leaving out refunds.
pub fn parse(text: &[u8]) -> Result<Vec<Sale>, Error> {
    let mut reader = csv::Reader::from_reader(text);
    let mut record = csv::ByteRecord::new();
    let (mut sales, mut receipt, mut basket) = (Vec::new(), Vec::new(), 0);
    while reader.read_byte_record(&mut record)? {
        if receipt != record[RECEIPT] {
            record[RECEIPT].clone_into(&mut receipt);
            basket += 1;
        }
        let quantity: i32 = number(&record[QUANTITY])?;
        if quantity > 0 {
            let sku = number(record[SKU].strip_prefix(b"SKU-").ok_or("bad sku")?)?;
            let cents = number::<u32>(&record[UNIT_CENTS])? * quantity as u32;
            sales.push(Sale { basket, sku, cents });
        }
    }
    Ok(sales)
}

/// The skus that were sold, in order. A sku's position is its column in the matrix.
pub fn distinct_skus(stores: &[Vec<Sale>]) -> IndexSet<u32> {
    let mut skus = stores
        .par_iter()
        .map(|sales| {
            let mut skus = IndexSet::new();
            for sale in sales {
                skus.insert(sale.sku);
            }
            skus
        })
        .reduce(IndexSet::new, |mut all, more| {
            all.extend(more);
            all
        });
    skus.sort_unstable();
    skus
}

/// One store's baskets, with repeated scans of a product merged.
pub fn to_matrix(mut sales: Vec<Sale>, skus: &IndexSet<u32>) -> Matrix {
    let (mut starts, mut columns, mut cents) = (vec![0], Vec::new(), Vec::new());
    for basket in sales.chunk_by_mut(|a, b| a.basket == b.basket) {
        basket.sort_unstable_by_key(|sale| sale.sku);
        for scans in basket.chunk_by(|a, b| a.sku == b.sku) {
            columns.push(skus.get_index_of(&scans[0].sku).expect("a sold sku") as u32);
            cents.push(scans.iter().map(|sale| sale.cents).sum());
        }
        starts.push(columns.len());
    }
    Matrix::new((starts.len() - 1, skus.len()), starts, columns, cents)
}
