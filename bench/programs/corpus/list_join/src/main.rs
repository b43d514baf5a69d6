//! Joins refunds to payments by account: a map from each key to the list of its rows, one map for each thread's keys.

use common::{Options, Random, below, mix, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::collections::HashMap;

const PAYMENTS_PER_ACCOUNT: usize = 6;
const PAYMENTS_PER_REFUND: usize = 2;
/// Measured: a payment, and its share of the refunds and of the maps.
const BYTES_PER_PAYMENT: usize = 35;

struct Table {
    account: Vec<u64>,
    cents: Vec<u32>,
}

fn generate(rows: usize, seed: u64, stream: u64, pick: impl Fn(u64) -> usize + Sync) -> Table {
    let (account, cents) = (Random::new(seed, stream), Random::new(seed, stream + 1));
    Table {
        account: (0..rows).into_par_iter().map(|row| mix(pick(account.at(row)) as u64)).collect(),
        cents: (0..rows).into_par_iter().map(|row| below(cents.at(row), 50_000) as u32).collect(),
    }
}

fn main() {
    let options = Options::init("list_join");
    let rows = options.bytes / BYTES_PER_PAYMENT;
    let accounts = rows / PAYMENTS_PER_ACCOUNT;
    let (payments, refunds) = phase("generate", || {
        let payments = generate(rows, options.seed, 0, |bits| below(bits, accounts));
        (payments, generate(rows / PAYMENTS_PER_REFUND, options.seed, 2, |bits| skewed(bits, accounts)))
    });

    let shard_of = |account: u64| below(account, options.threads);
    let index: Vec<_> = phase("build", || {
        let build = |shard: usize| {
            let mut rows_of: HashMap<u64, Vec<u32>> = HashMap::new();
            for (row, &account) in payments.account.iter().enumerate() {
                if shard_of(account) == shard {
                    rows_of.entry(account).or_default().push(row as u32);
                }
            }
            rows_of
        };
        (0..options.threads).into_par_iter().map(build).collect()
    });

    let (covered, digest) = phase("probe", || {
        let join = |(&account, &cents): (&u64, &u32)| {
            let rows = index[shard_of(account)].get(&account).map_or(&[][..], Vec::as_slice);
            let paid: u64 = rows.iter().map(|&row| u64::from(payments.cents[row as usize])).sum();
            (u64::from(paid >= cents.into()), digest_pair(account, paid))
        };
        let pairs = refunds.account.par_iter().zip(&refunds.cents);
        pairs.map(join).reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1.wrapping_add(b.1)))
    });
    println!("covered {covered}\ndigest {digest:016x}");
}
