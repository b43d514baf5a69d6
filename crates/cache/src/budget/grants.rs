//! Who has asked for room, and what [the governor](farside_governor::grants) grants each of them now.
//!
//! A want or a refusal stands for [`LASTING_NS`], and paged memory's stake is its average over about as long.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use farside_governor::grants::{Want, divide};
use farside_governor::paging::victims::LASTING_NS;

use super::footprint::MIN_LINE_BYTES;
use crate::sys::{self, Lock};

/// One asker's standing.
#[derive(Default)]
pub(crate) struct Account {
    pub granted_bytes: AtomicUsize,
    pub used_bytes: AtomicUsize,
}

#[derive(Default)]
struct Book {
    /// Each with the time at which it was stated.
    wants: Vec<(Weak<Account>, Want, u64)>,
    paging_stake: f64,
    divided_ns: u64,
    /// The largest loan that has lately been refused, and when.
    refusal: (usize, u64),
}

#[derive(Default)]
pub(crate) struct Grants {
    book: Lock<Book>,
    /// The time since the last division for which threads have waited for what had just been evicted.
    regret_ns: AtomicU64,
    /// The largest loan that has been refused since then.
    refused_bytes: AtomicUsize,
}

impl Grants {
    pub fn note_regret(&self, ns: u64) {
        self.regret_ns.fetch_add(ns, Relaxed);
    }

    /// A loan would have fitted but for the grants. They make room for its next attempt.
    pub fn note_refusal(&self, bytes: usize) {
        self.refused_bytes.fetch_max(bytes, Relaxed);
    }

    pub fn state(&self, account: &Arc<Account>, want: Want) {
        let (mut book, account) = (self.book.lock(), Arc::downgrade(account));
        book.wants.retain(|(other, ..)| !other.ptr_eq(&account));
        book.wants.push((account, want, sys::now_ns()));
    }

    pub fn divide(&self, room_bytes: usize) {
        let mut book = self.book.lock();
        let now_ns = sys::now_ns();
        let elapsed_ns = now_ns - std::mem::replace(&mut book.divided_ns, now_ns);
        let [elapsed, regret] = [elapsed_ns, self.regret_ns.swap(0, Relaxed)].map(|ns| ns as f64 / LASTING_NS as f64);
        book.paging_stake = book.paging_stake * (-elapsed).exp() + regret;
        let refused_bytes = self.refused_bytes.swap(0, Relaxed);
        if refused_bytes >= book.refusal.0 || now_ns - book.refusal.1 >= LASTING_NS {
            book.refusal = (refused_bytes, now_ns);
        }

        let stands =
            |(account, _, since_ns): &(Weak<_>, _, u64)| account.strong_count() > 0 && now_ns - since_ns < LASTING_NS;
        let wants: Vec<_> = book.wants.iter().map(|one| if stands(one) { one.1 } else { Want::default() }).collect();
        let grants = divide(room_bytes, MIN_LINE_BYTES + book.refusal.0, book.paging_stake, &wants);
        for ((account, ..), bytes) in book.wants.iter().zip(grants) {
            account.upgrade().inspect(|account| account.granted_bytes.store(bytes, Relaxed));
        }
        book.wants.retain(stands);
    }
}
