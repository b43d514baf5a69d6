//! Room for data that is kept because it saves time: sectors, hot records, or fields that are swept again.
//!
//! Its user [asks](Room::ask) again every 100 ms or so while it has a reason, and gives back what it holds beyond the answer. A want
//! that is not renewed lapses. The cache cannot take memory back by itself, but it never lends the least that lines need.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use farside_abi::LINE_BYTES;
use farside_governor::grants::Want;

use super::Evictor;
use super::returned::Charge;
use crate::budget::Budget;
use crate::budget::grants::Account;

/// One user's claim on the budget. Threads may share it.
pub struct Room {
    account: Arc<Account>,
    evictor: &'static Evictor,
}

/// A part of a grant that is in use.
pub(crate) struct Share {
    account: Arc<Account>,
    budget: &'static Budget,
    bytes: usize,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.account.used_bytes.fetch_sub(self.bytes, Relaxed);
        self.budget.end_granted_loan(self.bytes);
    }
}

/// The right to touch some memory of one's own. Free that memory before dropping this.
#[must_use]
pub struct Loan {
    _charge: Charge,
    _share: Share,
}

impl Room {
    pub(crate) fn new(evictor: &'static Evictor) -> Self {
        Self { account: Arc::default(), evictor }
    }

    /// Replaces the last want, and returns the grant. It takes locks of the whole job.
    pub fn ask(&self, want: Want) -> usize {
        self.evictor.budget.grants.state(&self.account, want);
        self.evictor.budget.divide();
        self.granted_bytes()
    }

    /// The grant as it is now: one load. It moves a little every few milliseconds.
    #[inline]
    pub fn granted_bytes(&self) -> usize {
        self.account.granted_bytes.load(Relaxed)
    }

    /// What its loans and [buffers](crate::Buffers::borrow_in) take.
    #[inline]
    pub fn used_bytes(&self) -> usize {
        self.account.used_bytes.load(Relaxed)
    }

    /// Evicts lines for `bytes` that the caller is about to touch, if the grant covers them. The caller holds no lane or line.
    pub fn lend(&self, bytes: usize) -> Option<Loan> {
        let (share, mut charge) = (self.share(bytes)?, Charge { budget: self.evictor.budget, bytes: 0 });
        while charge.bytes < bytes {
            let step_bytes = LINE_BYTES.min(bytes - charge.bytes);
            self.evictor.charge(step_bytes);
            charge.bytes += step_bytes;
        }
        Some(Loan { _charge: charge, _share: share })
    }

    pub(crate) fn share(&self, bytes: usize) -> Option<Share> {
        let (budget, used_bytes) = (self.evictor.budget, &self.account.used_bytes);
        let more = |used: usize| used.checked_add(bytes).filter(|&total| total <= self.granted_bytes());
        used_bytes.fetch_update(Relaxed, Relaxed, more).ok()?;
        if !budget.begin_granted_loan(bytes) {
            used_bytes.fetch_sub(bytes, Relaxed);
            return None;
        }
        Some(Share { account: Arc::clone(&self.account), budget, bytes })
    }
}
