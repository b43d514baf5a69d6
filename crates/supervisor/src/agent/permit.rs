//! Drives the job's [permit](farside_cluster::reruns::permit): it has the clock, makes the calls, and publishes the terms.
//!
//! **Invariant:** a job without a permit [stands still](super::standstill), and a rerun [outwaits](super::fencing) the last one that
//! can have been given. So the two never run side by side, unless the old job was frozen while it was out of reach.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use farside_cluster::admission::listing::Listing;
use farside_cluster::cluster::QUERY_TIMEOUT;
use farside_cluster::directory::{Cancellation, JobRecord, printable};
use farside_cluster::host;
use farside_cluster::reruns::Plea;
use farside_cluster::reruns::permit::{self, ASKING_PAUSE, Terms};
use farside_lender::reruns::{Fate, Question};
use farside_wire::{JobId, Member, Secret};

use super::Request;
use super::tree::Audience;
use crate::os::checkpoint::{Checkpoint, Key};

pub struct Permit {
    machine: Mutex<permit::Permit>,
    /// Tells of each answer.
    answered: Condvar,
    /// The lenders that hold their leases, once the agent watches those.
    members: Mutex<Vec<Member>>,
    own_hosts: Vec<String>,
    earlier_reruns: Vec<JobId>,
    secret: Secret,
    listing: Listing,
    audience: Audience,
    checkpoint: Checkpoint,
    /// The job has no process left.
    is_surrendered: AtomicBool,
}

/// The names under which a lender on this machine may be listed.
pub fn own_hosts() -> Vec<String> {
    std::iter::once(host::name()).chain(host::boot_name()).collect()
}

impl Permit {
    /// It is not valid until it is renewed.
    pub fn new(
        terms: Terms,
        request: &Request,
        listing: Listing,
        audience: Audience,
        checkpoint: Checkpoint,
    ) -> Arc<Self> {
        Arc::new(Self {
            machine: Mutex::new(permit::Permit::new(terms, fastrand::Rng::new())),
            answered: Condvar::new(),
            members: Mutex::default(),
            own_hosts: own_hosts(),
            earlier_reruns: request.earlier_reruns.clone(),
            secret: request.settings.secret.clone(),
            listing,
            audience,
            checkpoint,
            is_surrendered: AtomicBool::new(false),
        })
    }

    fn machine(&self) -> MutexGuard<'_, permit::Permit> {
        self.machine.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads or changes the state, and publishes any new terms. The caller must not hold the listing.
    pub fn with<T>(&self, action: impl FnOnce(&mut permit::Permit) -> T) -> T {
        let mut machine = self.machine();
        let before = machine.terms().clone();
        let outcome = action(&mut machine);
        if *machine.terms() != before {
            // The next agent must know of any list that a rerun can read.
            self.checkpoint.write(Key::Permit, machine.terms(), &[]);
            self.listing.edit(|record| machine.terms().write_into(record));
        }
        outcome
    }

    pub fn is_valid(&self) -> bool {
        !self.rest().is_zero()
    }

    /// For how much longer it is valid.
    pub fn rest(&self) -> Duration {
        self.machine().rest(Instant::now())
    }

    pub fn fate(&self) -> Option<Fate> {
        self.machine().fate().cloned()
    }

    /// The order of the job's rerun, once that has been heard of.
    pub fn revocation(&self) -> Option<Cancellation> {
        let Fate::Replaced(by) = self.fate()? else { return None };
        Some(Cancellation { by: printable(&by), grace: Duration::ZERO })
    }

    /// Call it when the job has ended. Its agent may stay for long, to report that.
    pub fn surrender(&self) {
        self.is_surrendered.store(true, SeqCst);
    }

    pub fn is_surrendered(&self) -> bool {
        self.is_surrendered.load(SeqCst)
    }

    pub fn set_members(&self, members: Vec<Member>) {
        *self.members.lock().unwrap_or_else(PoisonError::into_inner) = members;
    }

    /// Has the witnesses follow those members.
    pub fn follow_members(&self) {
        let answering = self.audience.answering();
        let members = self.members.lock().unwrap_or_else(PoisonError::into_inner);
        self.with(|permit| permit.follow(&members, &answering, &self.own_hosts, Instant::now()));
    }

    /// Has the witnesses follow the lenders that answer, while the agent's own watch of etcd may be out of date.
    pub fn follow_answering_lenders(&self) {
        let known = self.audience.members();
        self.with(|permit| permit.follow_answering(&known, &self.own_hosts, Instant::now()));
    }

    /// What to ask etcd, with the job's entry as it is now.
    pub fn plea(&self) -> Plea {
        let record = JobRecord { activity: None, step: None, budget_answers: Vec::new(), ..self.listing.record() };
        Plea { record, earlier_reruns: self.earlier_reruns.clone() }
    }

    /// Starts the thread that asks the lenders whenever etcd is late.
    pub fn renew_at_lenders(self: Arc<Self>) {
        thread::spawn(move || {
            while !self.is_surrendered() {
                if self.machine().is_due(Instant::now()) {
                    self.ask_lenders(Duration::ZERO);
                }
                thread::sleep(ASKING_PAUSE);
            }
        });
    }

    /// Asks some lenders, each on a thread of its own. It waits no longer than `patience` for their answers, and later ones count too.
    pub fn ask_lenders(self: &Arc<Self>, patience: Duration) {
        let (known, plea) = (self.audience.members(), self.plea());
        let (job, plea) = (plea.record.id, serde_json::to_string(&plea).ok());
        let calls = self.machine().calls(&known, Instant::now());
        for call in calls {
            let question = Question::MayRun { job, claim: call.claim, plea: plea.clone().filter(|_| call.has_plea) };
            let permit = Arc::clone(self);
            let ask = move || {
                let answer = farside_lender::ask(call.lender, call.address, &permit.secret, question, QUERY_TIMEOUT);
                permit.with(|permit| permit.hear(call, answer.ok()));
                permit.answered.notify_all();
            };
            if thread::Builder::new().spawn(ask).is_err() {
                self.machine().hear(call, None);
            }
        }
        drop(self.answered.wait_timeout_while(self.machine(), patience, |machine| machine.is_calling()));
    }
}
