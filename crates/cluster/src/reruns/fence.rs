//! A rerun's wait for the last [permit](super::permit) that the job which it replaces can have got.
//!
//! **Invariant: it ends one term after etcd has had the order, and after so many witnesses have said no that no quorum is left.**
//! A no is an answer, a farewell, or an operator's word that the witness is down for good.
//! A gap in the roster is none: etcd may have lost its data, and the witness be cut off with the job.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use farside_lender::reruns::{Claim, Farewell};
use farside_wire::{JobId, LenderId, Member};

use super::permit::TERM;
use super::witnesses;
use crate::directory::{JobRecord, Witness};

/// For the agent of a busy machine to stop a job whose permit has run out.
pub const STOPPING_TIME: Duration = Duration::from_secs(5);

/// What a rerun is to do.
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Wait: the witnesses at these addresses could keep the job running.
    AwaitWitnesses(Vec<SocketAddr>),
    /// Wait for the last permit to run out, or for the job to show no more life.
    AwaitSilence,
    /// The job is dead, frozen or standing still, and gets no permit again.
    Fenced {
        /// But it may have processes that show no life, and that no agent has stopped.
        may_run_unseen: bool,
    },
}

/// The end of one old job.
pub struct Fence {
    /// The latest of the job's entries that has been read.
    job: JobRecord,
    /// The latest that the job is known to have made.
    claim: Claim,
    ordered_at: Instant,
    alive_at: Instant,
    /// Each lender that has said no, with the time by which it had.
    noes: BTreeMap<LenderId, (Witness, Instant)>,
    /// Likewise each witness that has left a farewell, or has been forgotten. It speaks for no other lender of its host.
    departed: BTreeMap<LenderId, Instant>,
    /// The lenders that have passed on what the job has told them.
    spoken: BTreeSet<LenderId>,
}

impl Fence {
    /// Call it once etcd has the order. Read the entry [again](Self::read_entry) before each verdict.
    pub fn new(job: JobRecord, now: Instant) -> Self {
        Self {
            claim: job.claim(),
            job,
            ordered_at: now,
            alive_at: now,
            noes: BTreeMap::new(),
            departed: BTreeMap::new(),
            spoken: BTreeSet::new(),
        }
    }

    /// The job's entry.
    pub fn job(&self) -> &JobRecord {
        &self.job
    }

    /// The order was lost, or somebody has posted it again. Meanwhile etcd may have said yes to the job.
    pub fn order_again(&mut self, now: Instant) {
        self.ordered_at = now;
    }

    /// The job has a lease, a connection, or an agent at its port.
    pub fn see_life(&mut self, now: Instant) {
        self.alive_at = now;
    }

    /// Takes the entry that etcd has `now`. One from a backup may be older than one that was read before.
    pub fn read_entry(&mut self, job: JobRecord, now: Instant) {
        self.claim = self.claim.max(job.claim());
        if job.generation >= self.job.generation {
            self.job = job;
        }
        for lender in self.job.witnesses.iter().filter(|it| it.is_forgotten).filter_map(|it| it.lender) {
            self.departed.entry(lender).or_insert(now);
        }
    }

    /// Whom to give the order now: the lenders of the `roster` that lack it, and the witnesses, which may have heard more of the job since.
    pub fn callees(&self, roster: &[Member]) -> Vec<Witness> {
        let named = BTreeSet::from_iter(self.job.witnesses.iter().filter_map(|witness| witness.lender));
        let others = roster.iter().filter(|it| !named.contains(&it.id) && !self.noes.contains_key(&it.id));
        let present =
            self.job.witnesses.iter().filter(|it| it.lender.is_some_and(|id| !self.departed.contains_key(&id)));
        others.map(Witness::from).chain(present.cloned()).collect()
    }

    /// One of the [callees](Self::callees) has taken the order, and has passed on the job's `claim`.
    pub fn hear(&mut self, callee: &Witness, claim: Claim, now: Instant) {
        self.claim = self.claim.max(claim);
        if let Some(lender) = callee.lender {
            self.noes.entry(lender).or_insert_with(|| (callee.clone(), now));
            self.spoken.insert(lender);
        }
    }

    /// One of the witnesses has left in good order. Without a `farewell` it has crashed, and a successor has said so.
    pub fn hear_farewell(&mut self, witness: &Witness, farewell: Option<&Farewell>, now: Instant) {
        let is_of_this_job = |&&(job, _): &&(JobId, Claim)| job == self.job.id;
        let claim = farewell.into_iter().flatten().find(is_of_this_job).map(|&(_, claim)| claim);
        self.claim = self.claim.max(claim.unwrap_or_default());
        if let Some(lender) = witness.lender {
            self.departed.entry(lender).or_insert(now);
            self.spoken.extend(farewell.map(|_| lender));
        }
    }

    /// `looked_at` is when the latest look at etcd, the lenders and the job began.
    pub fn verdict(&self, looked_at: Instant) -> Verdict {
        let witnesses = witnesses::voters(&self.job.witnesses);
        let quorum = witnesses::quorum(witnesses.len());
        let mut times = Vec::from_iter(witnesses.iter().filter_map(|witness| self.no_since(witness)));
        let needed = witnesses.len() + 1 - quorum;
        if times.len() < needed {
            let silent = witnesses.iter().filter(|witness| self.no_since(witness).is_none());
            return Verdict::AwaitWitnesses(silent.map(|witness| witness.address).collect());
        }
        // Any quorum has one of the first so many, so later noes change nothing.
        times.sort_unstable();
        let decided_at = times.into_iter().take(needed).fold(self.ordered_at, Instant::max);
        if looked_at < (decided_at + TERM).max(self.alive_at) + STOPPING_TIME {
            return Verdict::AwaitSilence;
        }
        // What a witness was told has ended with it, unless it has left a farewell.
        let all = &self.job.witnesses;
        let mute = all.iter().filter(|witness| !witness.lender.is_some_and(|it| self.spoken.contains(&it)));
        let may_be_lost = mute.count() >= witnesses::quorum(all.len());
        Verdict::Fenced { may_run_unseen: self.claim.has_unseen_processes || may_be_lost }
    }

    /// Since when a witness has said no. Another lender at its address has succeeded it. One on its host has, or is asked by the job whenever it is.
    fn no_since(&self, witness: &Witness) -> Option<Instant> {
        let answers = self.noes.values().filter(|(lender, _)| lender.is_near(witness)).map(|&(_, at)| at);
        answers.chain(witness.lender.and_then(|lender| self.departed.get(&lender).copied())).min()
    }
}
