//! The account register and a quarter of transfers.

use common::{digest, Rng};
use rayon::prelude::*;

pub struct Account {
    pub number: u64,
    pub reported: bool,
}

pub struct Transfer {
    pub reference: u64,
    pub payer: u64,
    pub payee: u64,
    pub cents: u64,
}

fn account_number(seed: u64, account: usize) -> u64 {
    digest([seed, account as u64])
}

pub fn accounts(seed: u64, count: usize) -> Vec<Account> {
    (0..count)
        .into_par_iter()
        .map(|i| Account {
            number: account_number(seed, i),
            reported: Rng::new(seed, 1, i).one_in(400),
        })
        .collect()
}

pub fn transfers(seed: u64, count: usize, accounts: usize) -> Vec<Transfer> {
    (0..count)
        .into_par_iter()
        .map(|row| {
            // One message in fifty is a retry of a recent one.
            let mut retry = Rng::new(seed, 2, row);
            let back = if retry.one_in(50) {
                retry.below(1000)
            } else {
                0
            };
            transfer(seed, row.saturating_sub(back), accounts)
        })
        .collect()
}

fn transfer(seed: u64, reference: usize, accounts: usize) -> Transfer {
    let mut rng = Rng::new(seed, 3, reference);
    let payer = if rng.one_in(5) {
        rng.skewed(accounts)
    } else {
        rng.below(accounts)
    };
    let mut group = Rng::new(seed, 4, payer / 8);
    let payee = if group.one_in(100) {
        // A few small groups only pass money round among themselves.
        (payer / 8 * 8 + (payer % 8 + 1) % (3 + group.below(6))) % accounts
    } else if rng.one_in(40) {
        rng.below(accounts)
    } else {
        // Most payments go to one of the payer's usual payees.
        Rng::new(seed, 5, payer * 6 + rng.below(6)).skewed(accounts)
    };
    Transfer {
        reference: reference as u64,
        payer: account_number(seed, payer),
        payee: account_number(seed, payee),
        cents: 100 + rng.below(200_000) as u64,
    }
}
