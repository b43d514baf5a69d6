//! Values a broker's tax lots at the closing prices, and finds the households with most of their money in one sector.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringBuilder, UInt32Array, UInt64Array};
use arrow::compute::kernels::numeric::{mul, sub};
use arrow::compute::{and, filter_record_batch, is_not_null, take};
use arrow::datatypes::{Int64Type, UInt32Type, UInt64Type};
use arrow::error::Result;
use common::{Rng, mix};
use hashbrown::HashMap;
use rayon::prelude::*;

const BYTES_PER_LOT: usize = 76;
const LOTS_PER_ACCOUNT: usize = 12;
const LOTS_PER_INSTRUMENT: usize = 100;
const BATCH_ROWS: usize = 65536;
const SECTORS: usize = 11;
const PARTITIONS: usize = 16;

#[derive(Default)]
struct Holdings {
    by_sector: [i64; SECTORS],
    gain: i64,
}

struct Summary {
    household: u32,
    value: i64,
    gain: i64,
    largest_sector: i64,
}

fn account_number(seed: u64, row: usize) -> u64 {
    mix(mix(seed) ^ row as u64)
}

fn isin(row: usize) -> String {
    format!("{}{:010}", ["US", "GB", "DE", "JP", "FR"][row % 5], row * 7919 % 10_000_000_000)
}

fn make_accounts(seed: u64, count: usize) -> Result<RecordBatch> {
    let numbers = UInt64Array::from_iter_values((0..count).map(|row| account_number(seed, row)));
    let households =
        UInt32Array::from_iter_values((0..count).map(|row| Rng::new(seed, 1, row).below(count / 2) as u32));
    RecordBatch::try_from_iter([("account", Arc::new(numbers) as ArrayRef), ("household", Arc::new(households))])
}

fn make_instruments(seed: u64, count: usize) -> Result<RecordBatch> {
    let mut isins = StringBuilder::new();
    let (mut sectors, mut prices) = (Vec::new(), Vec::new());
    for row in 0..count {
        let mut rng = Rng::new(seed, 2, row);
        isins.append_value(isin(row));
        sectors.push(rng.below(SECTORS) as u32);
        prices.push(100 + rng.skewed(100_000) as i64);
    }
    RecordBatch::try_from_iter([
        ("isin", Arc::new(isins.finish()) as ArrayRef),
        ("sector", Arc::new(UInt32Array::from(sectors))),
        ("price", Arc::new(Int64Array::from(prices))),
    ])
}

/// A few lots are of delisted instruments, which have no price.
fn make_lots(seed: u64, batch: usize, rows: usize, accounts: usize, instruments: usize) -> Result<RecordBatch> {
    let mut rng = Rng::new(seed, 3, batch);
    let numbers = UInt64Array::from_iter_values((0..rows).map(|_| account_number(seed, rng.scattered(accounts))));
    let mut isins = StringBuilder::with_capacity(rows, rows * 12);
    for _ in 0..rows {
        isins.append_value(isin(rng.scattered(instruments + instruments / 100)));
    }
    let quantities = Int64Array::from_iter_values((0..rows).map(|_| 1 + rng.skewed(2000) as i64));
    let costs: Int64Array = quantities.unary(|quantity| quantity * (100 + mix(quantity as u64) % 40_000) as i64);
    RecordBatch::try_from_iter([
        ("account", Arc::new(numbers) as ArrayRef),
        ("isin", Arc::new(isins.finish())),
        ("quantity", Arc::new(quantities)),
        ("cost", Arc::new(costs)),
    ])
}

fn join_and_value(lots: &[RecordBatch], accounts: &RecordBatch, instruments: &RecordBatch) -> Result<Vec<RecordBatch>> {
    let account_rows: HashMap<u64, u32> =
        accounts["account"].as_primitive::<UInt64Type>().values().iter().copied().zip(0..).collect();
    let instrument_rows: HashMap<&str, u32> =
        instruments["isin"].as_string::<i32>().iter().flatten().zip(0..).collect();
    lots.par_iter()
        .map(|batch| {
            let numbers = batch["account"].as_primitive::<UInt64Type>().values();
            let account: UInt32Array = numbers.iter().map(|number| account_rows.get(number).copied()).collect();
            let isins = batch["isin"].as_string::<i32>();
            let instrument: UInt32Array = isins.iter().map(|isin| instrument_rows.get(isin?).copied()).collect();
            let value = mul(&take(&instruments["price"], &instrument, None)?, &batch["quantity"])?;
            let joined = RecordBatch::try_from_iter([
                ("household", take(&accounts["household"], &account, None)?),
                ("sector", take(&instruments["sector"], &instrument, None)?),
                ("gain", sub(&value, &batch["cost"])?),
                ("value", value),
            ])?;
            filter_record_batch(&joined, &and(&is_not_null(&account)?, &is_not_null(&instrument)?)?)
        })
        .collect()
}

fn summarize(valued: &[RecordBatch], partition: usize) -> Vec<Summary> {
    let mut groups: HashMap<u32, Holdings> = HashMap::new();
    for batch in valued {
        let households = batch["household"].as_primitive::<UInt32Type>().values();
        let sectors = batch["sector"].as_primitive::<UInt32Type>().values();
        let values = batch["value"].as_primitive::<Int64Type>().values();
        let gains = batch["gain"].as_primitive::<Int64Type>().values();
        for (row, &household) in households.iter().enumerate() {
            if household as usize % PARTITIONS == partition {
                let holdings = groups.entry(household).or_default();
                holdings.by_sector[sectors[row] as usize] += values[row];
                holdings.gain += gains[row];
            }
        }
    }
    groups
        .into_iter()
        .map(|(household, holdings)| Summary {
            household,
            value: holdings.by_sector.iter().sum(),
            gain: holdings.gain,
            largest_sector: holdings.by_sector.into_iter().fold(0, i64::max),
        })
        .collect()
}

fn main() -> Result<()> {
    let options = common::start();
    let count = options.bytes / BYTES_PER_LOT;
    let accounts = make_accounts(options.seed, count / LOTS_PER_ACCOUNT)?;
    let instruments = make_instruments(options.seed, count / LOTS_PER_INSTRUMENT)?;
    let lots = (0..count.div_ceil(BATCH_ROWS))
        .into_par_iter()
        .map(|batch| {
            let rows = BATCH_ROWS.min(count - batch * BATCH_ROWS);
            make_lots(options.seed, batch, rows, accounts.num_rows(), instruments.num_rows())
        })
        .collect::<Result<Vec<_>>>()?;

    let valued = join_and_value(&lots, &accounts, &instruments)?;
    let mut households: Vec<Summary> =
        (0..PARTITIONS).into_par_iter().flat_map_iter(|partition| summarize(&valued, partition)).collect();
    households.par_sort_unstable_by_key(|summary| (Reverse(summary.value), summary.household));

    let concentrated = |summary: &&Summary| 2 * summary.largest_sector > summary.value;
    for summary in households.iter().filter(concentrated).take(10) {
        let percent = 100 * summary.largest_sector / summary.value;
        println!(
            "household {}: value {}, gain {}, {percent}% in one sector",
            summary.household, summary.value, summary.gain
        );
    }
    let checksum = households
        .iter()
        .flat_map(|summary| [summary.household.into(), summary.value, summary.gain, summary.largest_sector])
        .fold(0, |checksum, field| mix(checksum ^ field as u64));
    println!(
        "{} of {count} lots priced, {} of {} households concentrated, checksum {checksum:016x}",
        valued.iter().map(RecordBatch::num_rows).sum::<usize>(),
        households.iter().filter(concentrated).count(),
        households.len(),
    );
    Ok(())
}
