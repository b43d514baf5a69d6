//! A job's permit to run: it lasts for [`TERM`] from each question to which etcd or enough of its [`witnesses`] have answered that the job was not replaced.
//!
//! **Invariant:** a job without a permit [stands still](super::standstill), and a rerun [outwaits](super::fencing) the last one that
//! can have been given. So the two never run side by side, unless the old job was frozen while it was out of reach.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use farside_cluster::directory::{Cancellation, LEASE_TIME, Witness};
use farside_lender::Fate;
use farside_wire::{JobId, Secret};

use super::tree::Audience;
use farside_cluster::cluster::{self, QUERY_TIMEOUT};
use farside_cluster::witnesses;

/// A renewal of the lease counts as an answer. So a job whose lease has lapsed has no permit from etcd.
pub const TERM: Duration = LEASE_TIME;
/// Lenders are asked once a permit is this old. While etcd answers, the lease is renewed sooner.
const RENEWAL_AGE: Duration = Duration::from_secs(3);
const RENEWAL_PAUSE: Duration = Duration::from_millis(500);
// A silent lender draws each round out. Two rounds still fit in a term.
const _: () = assert!(RENEWAL_AGE.as_secs() + 2 * QUERY_TIMEOUT.as_secs() < TERM.as_secs());
/// One round asks so many lenders beside the witnesses, however large the cluster is.
const MAX_OTHER_LENDERS: usize = 4;

pub struct Permit {
    job: JobId,
    secret: Secret,
    audience: Audience,
    /// When the question was asked whose answer has renewed it last.
    renewed_at: Mutex<Option<Instant>>,
    /// As the job's entry names them.
    witnesses: Vec<Witness>,
    /// The order of the job's rerun, once that has been heard of.
    revocation: OnceLock<Cancellation>,
    /// The job has no process left.
    is_surrendered: AtomicBool,
}

impl Permit {
    /// It is not valid until it is renewed.
    pub fn new(job: JobId, witnesses: Vec<Witness>, secret: Secret, audience: Audience) -> Arc<Self> {
        Arc::new(Self {
            job,
            secret,
            audience,
            renewed_at: Mutex::new(None),
            witnesses,
            revocation: OnceLock::new(),
            is_surrendered: AtomicBool::new(false),
        })
    }

    pub fn is_valid(&self) -> bool {
        self.age() < TERM
    }

    /// For how much longer it is valid.
    pub fn rest(&self) -> Duration {
        TERM.saturating_sub(self.age())
    }

    fn age(&self) -> Duration {
        self.renewed_at.lock().unwrap_or_else(PoisonError::into_inner).map_or(Duration::MAX, |at| at.elapsed())
    }

    /// Call it when a question that was asked at `asked_at` has shown that the job was not replaced.
    pub fn renew(&self, asked_at: Instant) {
        if self.revocation().is_none() {
            let mut renewed_at = self.renewed_at.lock().unwrap_or_else(PoisonError::into_inner);
            *renewed_at = renewed_at.max(Some(asked_at));
        }
    }

    /// Call it when the job is found to have been replaced. The permit is never renewed again.
    pub fn revoke(&self, by: String) {
        let _ = self.revocation.set(Cancellation { by, grace: Duration::ZERO });
    }

    pub fn revocation(&self) -> Option<&Cancellation> {
        self.revocation.get()
    }

    /// Call it when the job has ended. Its agent may stay for long, to report that.
    pub fn surrender(&self) {
        self.is_surrendered.store(true, SeqCst);
    }

    pub fn is_surrendered(&self) -> bool {
        self.is_surrendered.load(SeqCst)
    }

    /// Starts the thread that asks the lenders whenever etcd is late.
    pub fn renew_at_lenders(self: Arc<Self>) {
        thread::spawn(move || {
            while self.revocation().is_none() && !self.is_surrendered() {
                if self.age() >= RENEWAL_AGE {
                    self.ask_lenders(QUERY_TIMEOUT);
                }
                thread::sleep(RENEWAL_PAUSE);
            }
        });
    }

    /// Asks some lenders, and revokes or renews the permit by their answers. One that knows of a rerun outweighs all others.
    pub fn ask_lenders(&self, timeout: Duration) {
        let (mut lenders, mut others): (Vec<_>, Vec<_>) =
            self.audience.members().into_iter().partition(|lender| witnesses::of(lender, &self.witnesses).is_some());
        fastrand::shuffle(&mut others);
        lenders.extend(others.into_iter().take(MAX_OTHER_LENDERS));

        // While the job was away it may have been struck off the list, and then its rerun has told nobody.
        let (asked_at, mut has_stayed_listed) = (Instant::now(), self.is_valid());
        let ask = |lender: &_| farside_lender::exchange_fate(lender, &self.secret, self.job, None, timeout);
        let mut answering = Vec::new();
        for (lender, answer) in lenders.iter().zip(cluster::ask_all(lenders.iter(), ask)) {
            match answer {
                Ok(Fate::Replaced(by)) => self.revoke(farside_cluster::directory::printable(&by)),
                Ok(fate) => {
                    has_stayed_listed |= fate == Fate::Kept;
                    answering.push(lender);
                }
                Err(_) => {}
            }
        }
        if has_stayed_listed && witnesses::are_enough(answering, &self.witnesses) {
            self.renew(asked_at);
        }
    }
}
