//! A many-to-many join of columns through a table of heads and links, which yields pairs of rows; then a `take` of each.

use common::{Options, Random, below, mix, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const NONE: u32 = u32::MAX;
const OFFERS_PER_PRODUCT: usize = 2;
const SEARCHES_PER_PRODUCT: usize = 2;
/// Measured: both tables, the index, the pairs of rows and the joined columns.
const BYTES_PER_PRODUCT: usize = 150;

struct Index<'a> {
    keys: &'a [u64],
    heads: Vec<u32>,
    links: Vec<u32>,
}

impl<'a> Index<'a> {
    fn new(keys: &'a [u64]) -> Self {
        let (mut heads, mut links) = (vec![NONE; keys.len().next_power_of_two()], Vec::with_capacity(keys.len()));
        let mask = heads.len() - 1;
        for (row, &key) in (0..).zip(keys) {
            links.push(std::mem::replace(&mut heads[mix(key) as usize & mask], row));
        }
        Self { keys, heads, links }
    }

    fn rows_of(&self, key: u64) -> impl Iterator<Item = u32> {
        let valid = |row: u32| (row != NONE).then_some(row);
        let head = self.heads[mix(key) as usize & (self.heads.len() - 1)];
        std::iter::successors(valid(head), move |&row| valid(self.links[row as usize]))
            .filter(move |&row| self.keys[row as usize] == key)
    }
}

fn column<T: Send>(rows: usize, value: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    (0..rows).into_par_iter().map(value).collect()
}

fn take<T: Copy + Send + Sync>(column: &[T], rows: &[u32]) -> Vec<T> {
    rows.par_iter().map(|&row| column[row as usize]).collect()
}

fn main() {
    let options = Options::init("multi_join");
    let products = options.bytes / BYTES_PER_PRODUCT;
    let [id, offered, price, sought, budget] = std::array::from_fn(|stream| Random::new(options.seed, stream as u64));
    let (offers, searches) = (products * OFFERS_PER_PRODUCT, products * SEARCHES_PER_PRODUCT);
    let (offer_product, offer_price, search_product, search_budget) = phase("generate", || {
        (
            column(offers, |i| id.at(below(offered.at(i), products))),
            column(offers, |i| below(price.at(i), 10_000) as u32),
            column(searches, |i| id.at(skewed(sought.at(i), products))),
            column(searches, |i| below(budget.at(i), 10_000) as u32),
        )
    });
    let index = phase("build", || Index::new(&offer_product));
    let (search_rows, offer_rows): (Vec<u32>, Vec<u32>) = phase("probe", || {
        let matches = |(search, &key)| index.rows_of(key).map(move |offer| (search as u32, offer));
        search_product.par_iter().enumerate().flat_map_iter(matches).unzip()
    });
    let (budgets, prices) = phase("take", || (take(&search_budget, &search_rows), take(&offer_price, &offer_rows)));

    let pairs = || budgets.par_iter().zip(&prices);
    let affordable = pairs().filter(|(budget, price)| price <= budget).count();
    let digest =
        pairs().map(|(&budget, &price)| digest_pair(budget.into(), price.into())).reduce(|| 0, u64::wrapping_add);
    println!("pairs {}\naffordable {affordable}\ndigest {digest:016x}", prices.len());
}
