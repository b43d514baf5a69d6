//! Trading costs: marks each trade against quotes and a rolling average, and totals by broker.

mod feed;
mod marks;
mod table;

use arrow_array::{Array, Int64Array};
use arrow_schema::ArrowError;
use common::{digest, Job};
use feed::{BROKERS, MINUTE, SYMBOLS};
use rayon::prelude::*;
use table::Table;

/// Peak bytes for each trade and its quotes, reached while the quotes are grouped.
const BYTES_PER_TRADE: usize = 212;
const QUOTES_PER_TRADE: usize = 3;

/// What each broker paid beyond the reference prices.
fn cost_by_broker(trades: &Table, reference: &Int64Array) -> Vec<i64> {
    let (price, shares) = (trades.numbers("price"), trades.numbers("shares"));
    let broker = trades.ids("broker");
    let zeros = || vec![0; BROKERS];
    (0..SYMBOLS)
        .into_par_iter()
        .fold(zeros, |mut costs, symbol| {
            for row in trades.rows(symbol).filter(|&row| reference.is_valid(row)) {
                costs[broker[row] as usize] += (price[row] - reference.value(row)) * shares[row];
            }
            costs
        })
        .reduce(zeros, |a, b| a.iter().zip(b).map(|(a, b)| a + b).collect())
}

fn main() -> Result<(), ArrowError> {
    let mut job = Job::start();
    let count = job.bytes / BYTES_PER_TRADE;

    let trades = feed::trades(job.seed, count)?;
    let quotes = feed::quotes(job.seed, count * QUOTES_PER_TRADE)?;
    job.phase_done("generate");
    let trades = Table::group(trades)?;
    let quotes = Table::group(quotes)?;
    job.phase_done("group");
    let arrival = marks::mid_price(&trades, &quotes, 0)?;
    let markout = marks::mid_price(&trades, &quotes, MINUTE)?;
    job.phase_done("join");
    let vwap = marks::rolling_vwap(&trades, 5 * MINUTE)?;
    job.phase_done("window");
    let costs = [&arrival, &markout, &vwap].map(|prices| cost_by_broker(&trades, prices));
    job.phase_done("brokers");

    println!("trades {count} unquoted {}", arrival.null_count());
    let [arrival, markout, vwap] = costs.each_ref().map(|c| c.iter().sum::<i64>() / 100);
    println!("cost_cents arrival {arrival} markout {markout} vwap {vwap}");
    println!(
        "digest {:016x}",
        digest(costs.iter().flatten().map(|&c| c as u64))
    );
    Ok(())
}
