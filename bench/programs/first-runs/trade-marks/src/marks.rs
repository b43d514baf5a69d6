//! Reference prices, with one row for each trade.

use crate::feed::SYMBOLS;
use crate::table::Table;
use arrow_array::cast::AsArray;
use arrow_array::{Array, Int64Array};
use arrow_schema::ArrowError;
use arrow_select::concat::concat;
use rayon::prelude::*;

fn by_symbol(
    compute: impl Fn(usize) -> Int64Array + Send + Sync,
) -> Result<Int64Array, ArrowError> {
    let parts: Vec<_> = (0..SYMBOLS).into_par_iter().map(compute).collect();
    let parts: Vec<_> = parts.iter().map(|part| part as &dyn Array).collect();
    Ok(concat(&parts)?.as_primitive().clone())
}

/// An as-of join: the middle of the quote in force `delay` after each trade, or null if none.
pub fn mid_price(trades: &Table, quotes: &Table, delay: i64) -> Result<Int64Array, ArrowError> {
    let (traded, quoted) = (trades.numbers("time"), quotes.numbers("time"));
    let (bid, ask) = (quotes.numbers("bid"), quotes.numbers("ask"));
    by_symbol(|symbol| {
        let mut pending = quotes.rows(symbol).peekable();
        let mut latest = None;
        trades
            .rows(symbol)
            .map(|trade| {
                while let Some(quote) = pending.next_if(|&q| quoted[q] <= traded[trade] + delay) {
                    latest = Some(quote);
                }
                latest.map(|quote| (bid[quote] + ask[quote]) / 2)
            })
            .collect()
    })
}

/// The volume-weighted average price over the `window` that ends with each trade.
pub fn rolling_vwap(trades: &Table, window: i64) -> Result<Int64Array, ArrowError> {
    let time = trades.numbers("time");
    let (price, shares) = (trades.numbers("price"), trades.numbers("shares"));
    by_symbol(|symbol| {
        let rows = trades.rows(symbol);
        let (mut oldest, mut value, mut volume) = (rows.start, 0, 0);
        Int64Array::from_iter_values(rows.map(|row| {
            value += price[row] * shares[row].abs();
            volume += shares[row].abs();
            while time[oldest] < time[row] - window {
                value -= price[oldest] * shares[oldest].abs();
                volume -= shares[oldest].abs();
                oldest += 1;
            }
            value / volume
        }))
    })
}
