//! A day's quotes and trades, each in order of time. Prices are in hundredths of a cent.

use arrow_array::types::{Int64Type, UInt32Type};
use arrow_array::{ArrayRef, ArrowPrimitiveType, PrimitiveArray, RecordBatch};
use arrow_schema::ArrowError;
use common::Rng;
use rayon::prelude::*;
use std::sync::Arc;

pub const SYMBOLS: usize = 8000;
pub const BROKERS: usize = 300;
pub const MINUTE: i64 = 60_000_000;
const SESSION: i64 = 390 * MINUTE;

fn column<T: ArrowPrimitiveType>(
    rows: usize,
    value: impl Fn(usize) -> T::Native + Send + Sync,
) -> Arc<PrimitiveArray<T>> {
    let values: Vec<_> = (0..rows).into_par_iter().map(value).collect();
    Arc::new(PrimitiveArray::new(values.into(), None))
}

fn clock(row: usize, rows: usize) -> i64 {
    (row as u128 * SESSION as u128 / rows as u128) as i64
}

/// Each symbol drifts from its opening price by up to 3% over the day.
fn fair_price(seed: u64, symbol: u32, time: i64) -> i64 {
    let mut rng = Rng::new(seed, 1, symbol as usize);
    let open = 50_000 + rng.below(3_000_000) as i64;
    let drift = open * (rng.below(601) as i64 - 300) / 10_000;
    open + drift * time / SESSION
}

pub fn quotes(seed: u64, rows: usize) -> Result<RecordBatch, ArrowError> {
    let symbol = column::<UInt32Type>(rows, |i| Rng::new(seed, 2, i).skewed(SYMBOLS) as u32);
    let time = column::<Int64Type>(rows, |i| clock(i, rows));
    let bid = column::<Int64Type>(rows, |i| {
        fair_price(seed, symbol.value(i), time.value(i)) - Rng::new(seed, 3, i).below(300) as i64
    });
    let ask = column::<Int64Type>(rows, |i| {
        bid.value(i) + 100 + Rng::new(seed, 4, i).below(400) as i64
    });
    RecordBatch::try_from_iter([
        ("symbol", symbol as ArrayRef),
        ("time", time),
        ("bid", bid),
        ("ask", ask),
    ])
}

/// A sale has a negative number of shares.
pub fn trades(seed: u64, rows: usize) -> Result<RecordBatch, ArrowError> {
    let symbol = column::<UInt32Type>(rows, |i| Rng::new(seed, 5, i).skewed(SYMBOLS) as u32);
    let time = column::<Int64Type>(rows, |i| clock(i, rows));
    let broker = column::<UInt32Type>(rows, |i| Rng::new(seed, 6, i).skewed(BROKERS) as u32);
    let shares = column::<Int64Type>(rows, |i| {
        let mut rng = Rng::new(seed, 7, i);
        let side = if rng.one_in(2) { 1 } else { -1 };
        side * (1 + rng.below(1000) as i64)
    });
    let price = column::<Int64Type>(rows, |i| {
        let premium = shares.value(i).signum() * Rng::new(seed, 8, i).below(200) as i64;
        fair_price(seed, symbol.value(i), time.value(i)) + premium
    });
    RecordBatch::try_from_iter([
        ("symbol", symbol as ArrayRef),
        ("time", time),
        ("broker", broker),
        ("shares", shares),
        ("price", price),
    ])
}
