//! A record batch grouped by symbol.

use crate::feed::SYMBOLS;
use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, UInt32Type};
use arrow_array::{RecordBatch, UInt32Array};
use arrow_schema::ArrowError;
use arrow_select::take::take;
use rayon::prelude::*;
use std::ops::Range;

pub struct Table {
    pub batch: RecordBatch,
    starts: Vec<usize>,
}

impl Table {
    /// A counting sort, so each symbol's rows stay in order of time.
    pub fn group(batch: RecordBatch) -> Result<Self, ArrowError> {
        let symbols = batch["symbol"].as_primitive::<UInt32Type>().values();
        let mut starts = vec![0; SYMBOLS + 1];
        for &symbol in symbols {
            starts[symbol as usize + 1] += 1;
        }
        for symbol in 0..SYMBOLS {
            starts[symbol + 1] += starts[symbol];
        }
        let mut next = starts.clone();
        let mut order = vec![0; symbols.len()];
        for (row, &symbol) in symbols.iter().enumerate() {
            order[next[symbol as usize]] = row as u32;
            next[symbol as usize] += 1;
        }
        let order = UInt32Array::from(order);
        let columns = batch
            .columns()
            .par_iter()
            .map(|column| take(column, &order, None))
            .collect::<Result<_, _>>()?;
        let batch = RecordBatch::try_new(batch.schema(), columns)?;
        Ok(Table { batch, starts })
    }

    pub fn rows(&self, symbol: usize) -> Range<usize> {
        self.starts[symbol]..self.starts[symbol + 1]
    }

    pub fn numbers(&self, column: &str) -> &[i64] {
        self.batch[column].as_primitive::<Int64Type>().values()
    }

    pub fn ids(&self, column: &str) -> &[u32] {
        self.batch[column].as_primitive::<UInt32Type>().values()
    }
}
