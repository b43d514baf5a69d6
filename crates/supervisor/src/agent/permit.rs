//! A job's permit to run: it lasts for [`TERM`] from each question to which etcd or a lender has answered that the job was not replaced.
//!
//! **Invariant:** a job without a permit [stands still](super::standstill), and a rerun [outwaits](super::fencing) the last one that
//! can have been given. So the two never run side by side, unless the old job was frozen while it was out of reach.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use farside_cluster::directory::{Cancellation, LEASE_TIME};
use farside_lender::Fate;
use farside_wire::{JobId, LenderId, Secret};

use super::tree::Audience;
use farside_cluster::cluster::{self, QUERY_TIMEOUT};
use farside_cluster::host;

/// A renewal of the lease counts as an answer. So a job whose lease has lapsed has no permit from etcd.
pub const TERM: Duration = LEASE_TIME;
/// Lenders are asked once a permit is this old. While etcd answers, the lease is renewed sooner.
const RENEWAL_AGE: Duration = Duration::from_secs(3);
const RENEWAL_PAUSE: Duration = Duration::from_millis(500);
// A silent lender draws each round out. Two rounds still fit in a term.
const _: () = assert!(RENEWAL_AGE.as_secs() + 2 * QUERY_TIMEOUT.as_secs() < TERM.as_secs());
/// One round asks so many lenders, however large the cluster is.
const MAX_ASKED_LENDERS: usize = 8;

pub struct Permit {
    job: JobId,
    secret: Secret,
    audience: Audience,
    /// When the question was asked whose answer has renewed it last.
    renewed_at: Mutex<Option<Instant>>,
    /// The lender that has renewed it last. Each round includes it, as most of the others may have gone.
    last_issuer: Mutex<Option<LenderId>>,
    /// The order of the job's rerun, once that has been heard of.
    revocation: OnceLock<Cancellation>,
    /// The job has no process left.
    is_surrendered: AtomicBool,
}

impl Permit {
    /// It is not valid until it is renewed.
    pub fn new(job: JobId, secret: Secret, audience: Audience) -> Arc<Self> {
        Arc::new(Self {
            job,
            secret,
            audience,
            renewed_at: Mutex::new(None),
            last_issuer: Mutex::new(None),
            revocation: OnceLock::new(),
            is_surrendered: AtomicBool::new(false),
        })
    }

    pub fn is_valid(&self) -> bool {
        self.age() < TERM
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
        let last_issuer = *self.last_issuer.lock().unwrap_or_else(PoisonError::into_inner);
        let mut lenders = self.audience.members();
        fastrand::shuffle(&mut lenders);
        lenders.sort_by_key(|lender| Some(lender.id) != last_issuer);
        lenders.truncate(MAX_ASKED_LENDERS);

        let (asked_at, was_valid) = (Instant::now(), self.is_valid());
        let ask = |lender: &_| farside_lender::exchange_fate(lender, &self.secret, self.job, None, timeout);
        let own_hosts = [host::name(), host::boot_name().unwrap_or_default()];
        let mut issuer = None;
        for (lender, answer) in lenders.iter().zip(cluster::ask_all(lenders.iter(), ask)) {
            match answer {
                Ok(Fate::Replaced(by)) => self.revoke(farside_cluster::directory::printable(&by)),
                // It is cut off whenever this machine is, so a rerun could not have told it.
                _ if own_hosts.contains(&lender.host) => {}
                // While the job was away it may have been struck off the list, and then its rerun has told nobody.
                Ok(Fate::Unknown) if !was_valid => {}
                Ok(Fate::Kept | Fate::Unknown) => issuer = Some(lender.id),
                Err(_) => {}
            }
        }
        if issuer.is_some() {
            *self.last_issuer.lock().unwrap_or_else(PoisonError::into_inner) = issuer;
            self.renew(asked_at);
        }
    }
}
