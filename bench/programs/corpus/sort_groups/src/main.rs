//! A dataframe's window function: sorts a columnar frame by account and time, and finds each row's running balance.

use common::{Options, Random, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;

const ROWS_PER_ACCOUNT: usize = 40;
/// Four columns, a sort key with its row, two sorted columns and the result twice.
const BYTES_PER_ROW: usize = (4 + 4 + 8 + 2) + 16 + (4 + 8) + 2 * 8;

struct Frame {
    account: Vec<u32>,
    time: Vec<u32>,
    amount: Vec<i64>,
    branch: Vec<u16>,
}

fn column<T: Send>(rows: usize, random: Random, value: impl Fn(u64) -> T + Sync) -> Vec<T> {
    (0..rows).into_par_iter().map(|row| value(random.at(row))).collect()
}

fn take<T: Copy + Send + Sync>(column: &[T], order: &[(u64, usize)]) -> Vec<T> {
    order.par_iter().map(|&(_, row)| column[row]).collect()
}

fn main() {
    let options = Options::init("sort_groups");
    let rows = options.bytes / BYTES_PER_ROW;
    let random = |stream| Random::new(options.seed, stream);
    let frame = phase("generate", || Frame {
        account: column(rows, random(0), |bits| skewed(bits, rows / ROWS_PER_ACCOUNT) as u32),
        time: column(rows, random(1), |bits| (bits % 31_536_000) as u32),
        amount: column(rows, random(2), |bits| (bits % 20_001) as i64 - 10_000),
        branch: column(rows, random(3), |bits| (bits % 300) as u16),
    });

    let order = phase("sort", || {
        let keys = frame
            .account
            .par_iter()
            .zip(&frame.time)
            .map(|(&account, &time)| u64::from(account) << 32 | u64::from(time));
        let mut order: Vec<(u64, usize)> = keys.enumerate().map(|(row, key)| (key, row)).collect();
        order.par_sort_unstable();
        order
    });
    let (account, amount) = phase("take", || (take(&frame.account, &order), take(&frame.amount, &order)));

    let balance = phase("window", || {
        let mut sorted = Vec::with_capacity(rows);
        for group in account.chunk_by(|a, b| a == b) {
            let (first, mut sum) = (sorted.len(), 0);
            for amount in &amount[first..first + group.len()] {
                sum += amount;
                sorted.push(sum);
            }
        }
        let mut balance = vec![0; rows];
        for (&(_, row), &sum) in order.iter().zip(&sorted) {
            balance[row] = sum;
        }
        balance
    });

    let mut overdrawn = [0usize; 300];
    let mut digest = 0u64;
    for (row, (&balance, &branch)) in balance.iter().zip(&frame.branch).enumerate() {
        overdrawn[usize::from(branch)] += usize::from(balance < -50_000);
        digest = digest.wrapping_add(digest_pair(row as u64, balance as u64));
    }
    println!("most overdrawn {:?}\ndigest {digest:016x}", overdrawn.iter().max());
}
