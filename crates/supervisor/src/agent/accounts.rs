//! Empty accounts at the lenders, for a job that has no reservation and has outlived its first process.
//!
//! Its remaining steps may never call a lender. Without an account, none could [vouch](super::permit) that the job has stayed listed.

use std::thread::{self, JoinHandle};

use farside_cluster::cluster::{self, QUERY_TIMEOUT};
use farside_wire::{JobId, Member, Secret};

pub struct Accounts {
    job: JobId,
    secret: Secret,
    /// The lenders that were called last, and the thread that calls them.
    called: Option<(Vec<Member>, JoinHandle<()>)>,
}

impl Accounts {
    pub fn new(job: JobId, secret: Secret) -> Self {
        Self { job, secret, called: None }
    }

    /// Has the `lenders` hold nothing for the job, without waiting for them. If they are the same as before, it calls them again
    /// only if it `may_have_holds`: whoever has read the job's old entry may have restored its reservation.
    pub fn keep_empty(&mut self, lenders: Vec<Member>, may_have_holds: bool) {
        let is_needless = |(before, calls): &(Vec<Member>, JoinHandle<()>)| {
            !calls.is_finished() || *before == lenders && !may_have_holds
        };
        if self.called.as_ref().is_some_and(is_needless) {
            return;
        }
        let (job, secret, called) = (self.job, self.secret.clone(), lenders.clone());
        let calls = thread::spawn(move || {
            cluster::ask_all(lenders.iter(), |lender| farside_lender::hold(lender, &secret, job, 0, QUERY_TIMEOUT));
        });
        self.called = Some((called, calls));
    }
}
