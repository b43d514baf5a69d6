//! A small columnar dataframe: filter, order by store and revenue, gather every column, then rank within each store.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::cmp::Reverse;

const COLUMNS: [&str; 6] = ["store", "product", "day", "quantity", "price", "discount"];
const ROWS_PER_STORE: usize = 200;
const TOP: usize = 3;
/// The table with its derived column, and the three quarters that pass the filter, with their row numbers.
const BYTES_PER_ROW: usize = 7 * 8 + (7 * 8 + 8) * 3 / 4;

struct Frame {
    columns: Vec<(&'static str, Vec<u64>)>,
}

type Predicate = (&'static str, Box<dyn Fn(u64) -> bool + Sync>);

impl Frame {
    fn len(&self) -> usize {
        self.columns[0].1.len()
    }

    fn column(&self, name: &str) -> &[u64] {
        let found = self.columns.iter().find(|(each, _)| *each == name);
        &found.unwrap_or_else(|| panic!("no column {name}")).1
    }

    fn derive(&mut self, name: &'static str, inputs: [&str; 3], formula: fn(u64, u64, u64) -> u64) {
        let [a, b, c] = inputs.map(|input| self.column(input));
        let values = (a, b, c).into_par_iter().map(|(&a, &b, &c)| formula(a, b, c)).collect();
        self.columns.push((name, values));
    }

    fn rows_where(&self, predicates: &[Predicate]) -> Vec<usize> {
        let tests: Vec<_> = predicates.iter().map(|(name, test)| (self.column(name), test)).collect();
        (0..self.len()).into_par_iter().filter(|&row| tests.iter().all(|(column, test)| test(column[row]))).collect()
    }

    /// Ascending by the first column, then descending by the second.
    fn order(&self, rows: &mut [usize], ascending: &str, descending: &str) {
        let (first, second) = (self.column(ascending), self.column(descending));
        let mut keyed: Vec<_> = rows.par_iter().map(|&row| (first[row], Reverse(second[row]), row)).collect();
        keyed.par_sort_unstable();
        rows.par_iter_mut().zip(keyed).for_each(|(slot, (_, _, row))| *slot = row);
    }

    fn take(&self, rows: &[usize]) -> Self {
        let gather = |values: &[u64]| rows.par_iter().map(|&row| values[row]).collect();
        Self { columns: self.columns.iter().map(|(name, values)| (*name, gather(values))).collect() }
    }
}

fn generate(count: usize, seed: u64) -> Frame {
    let bounds = [count / ROWS_PER_STORE, 1_000_000, 360, 20, 10_000, 30];
    let columns = COLUMNS.into_iter().zip(bounds).zip(0..).map(|((name, bound), stream)| {
        let random = Random::new(seed, stream);
        let draw = if matches!(name, "store" | "product") { skewed } else { below };
        (name, (0..count).into_par_iter().map(|i| draw(random.at(i), bound) as u64).collect())
    });
    Frame { columns: columns.collect() }
}

/// Prints how much of the revenue comes from each store's best sales.
fn report(sorted: &Frame) {
    let [store, product, day, revenue] = ["store", "product", "day", "revenue"].map(|name| sorted.column(name));
    let (mut rank, mut running, mut top, mut total, mut digest) = (0, 0, 0, 0, 0u64);
    for row in 0..sorted.len() {
        if row > 0 && store[row] != store[row - 1] {
            (rank, running) = (0, 0);
        }
        rank += 1;
        running += revenue[row];
        total += revenue[row];
        if rank <= TOP {
            top += revenue[row];
        }
        digest = digest.wrapping_add(digest_pair(product[row] * 360 + day[row], running));
    }
    println!("rows {}\nrevenue {total}\ntop {TOP} revenue {top}\ndigest {digest:016x}", sorted.len());
}

fn main() {
    let options = Options::init("window_rank");
    let mut sales = phase("generate", || generate(options.bytes / BYTES_PER_ROW, options.seed));
    phase("derive", || {
        sales.derive("revenue", ["quantity", "price", "discount"], |quantity, price, discount| {
            quantity * price * (100 - discount) / 100
        })
    });
    let predicates: [Predicate; 2] = [("day", Box::new(|day| day >= 75)), ("quantity", Box::new(|count| count > 0))];
    let mut rows = phase("filter", || sales.rows_where(&predicates));
    phase("sort", || sales.order(&mut rows, "store", "revenue"));
    let sorted = phase("take", || sales.take(&rows));
    phase("window", || report(&sorted));
}
