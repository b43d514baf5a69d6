//! What the heaps of one job have in common: its hold, and its fate.

use std::collections::BTreeSet;

use farside_wire::JobId;
use farside_wire::control::Abandoned;

use super::{Account, Ledger};
use crate::report::AccountReport;
use crate::slack::Slack;

/// How many reclaimed jobs and heaps are remembered. One that is forgotten still finds none of its slabs.
const REMEMBERED_JOBS: usize = 1 << 16;

impl<M> Ledger<M> {
    /// The jobs that have opened a session and were not reclaimed.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.jobs_with(|_| true).into_iter()
    }

    /// The jobs for which anything is kept here.
    pub fn holders(&self) -> impl Iterator<Item = JobId> {
        self.jobs_with(|account| account.has_slabs() || account.held_bytes > 0).into_iter()
    }

    /// Those of them that have sent no command lately.
    pub fn silent_holders(&self) -> Vec<JobId> {
        let heard = self.jobs_with(|account| !account.is_silent());
        self.holders().filter(|job| !heard.contains(job)).collect()
    }

    /// Names the jobs that may be [forfeited](Self::forfeit), in place of those named before.
    pub fn set_abandoned(&mut self, jobs: BTreeSet<JobId>) {
        self.abandoned = jobs;
    }

    /// What is kept for those.
    pub fn abandoned(&self) -> Vec<Abandoned> {
        let known = self.abandoned.iter().filter(|&&job| self.heaps_of(job).next().is_some());
        let entry = |&job| {
            let (held_bytes, mut promised) = (self.unfilled_bytes_of(job).unwrap_or(0), Slack::default());
            self.heaps_of(job).flat_map(|(_, it)| it.open_promises()).for_each(|promise| promised.add(promise));
            let kept = promised.iter().map(|(against, bytes)| (against, bytes.saturating_sub(held_bytes))).collect();
            Abandoned { job, used_bytes: self.used_bytes_of(job), held_bytes, kept }
        };
        known.map(entry).collect()
    }

    /// Whether a heap has lost its memory, by itself or with its whole job.
    pub(super) fn was_reclaimed(&self, heap: JobId) -> bool {
        self.reclaimed.contains(&heap) || self.reclaimed.contains(&heap.job())
    }

    /// Whether the job is among the latest to have ended, or has lost its memory.
    pub fn has_ended(&self, job: JobId) -> bool {
        self.was_reclaimed(job) || self.ended.contains(&job)
    }

    /// Whether the job has said that it is about to end.
    pub fn has_said_goodbye(&self, job: JobId) -> bool {
        self.heaps_of(job).any(|(_, account)| account.has_said_goodbye)
    }

    /// Drops all that is kept for a heap, or for all of a job's, and returns the size of its copies.
    ///
    /// One that loses a copy or a promise gets no session afterwards, which is how it would learn of that. Any other may
    /// come back.
    pub fn reclaim(&mut self, ended: JobId) -> u64 {
        self.set_hold(ended, 0);
        let heaps: Vec<_> = self.accounts.keys().copied().filter(|&it| it == ended || it.job() == ended).collect();
        if heaps.iter().any(|heap| self.accounts[heap].has_slabs()) && self.reclaimed.insert(ended) {
            self.reclaimed_in_order.push_back(ended);
        }
        if self.reclaimed.len() > REMEMBERED_JOBS
            && let Some(oldest) = self.reclaimed_in_order.pop_front()
        {
            self.reclaimed.remove(&oldest);
        }
        let bytes = heaps.into_iter().map(|heap| self.close_account(heap)).sum();
        self.recount_hold(ended);
        bytes
    }

    fn close_account(&mut self, heap: JobId) -> u64 {
        let promised: Vec<_> = self.accounts[&heap].promises.keys().copied().collect();
        promised.into_iter().for_each(|(slab, against)| self.end_promise(heap, slab, against));
        let mut bytes = 0;
        for copy in self.accounts.remove(&heap).into_iter().flat_map(|account| account.copies.into_values()) {
            copy.end_pull();
            bytes += copy.bytes;
        }
        self.used_bytes -= bytes;
        bytes
    }

    /// Reclaims a job if it is abandoned.
    pub fn forfeit(&mut self, job: JobId) {
        if self.abandoned.remove(&job) {
            let bytes = self.reclaim(job);
            tracing::warn!(%job, bytes, "took a silent job's memory, as the room is needed");
        }
    }

    /// If the heap's job has a hold, the part that no copy has taken.
    pub(super) fn unfilled_bytes_of(&self, heap: JobId) -> Option<u64> {
        self.accounts.get(&heap.job()).filter(|it| it.held_bytes > 0).map(|it| it.unfilled_bytes)
    }

    pub(super) fn hold(&mut self, job: JobId, bytes: u64) -> bool {
        let fits = job == job.job() && bytes <= self.most_held_bytes(job);
        if fits {
            self.set_hold(job, bytes);
        }
        fits
    }

    /// For a job that has nothing here yet.
    pub(super) fn hold_instead(&mut self, job: JobId, bytes: u64, freed_bytes: u64) -> bool {
        let booked_bytes =
            (self.used_bytes + self.needed_slack_bytes() + self.held_bytes()).saturating_sub(freed_bytes);
        let fits = job == job.job() && bytes <= self.capacity_bytes.saturating_sub(booked_bytes);
        let is_granted = fits && !self.abandoned.is_empty();
        if is_granted {
            self.set_hold(job, bytes);
        }
        is_granted
    }

    fn most_held_bytes(&self, job: JobId) -> u64 {
        self.room(job).bytes + self.used_bytes_of(job)
    }

    /// What is held for each job, and could be.
    pub fn account_reports(&self) -> Vec<AccountReport> {
        let held_bytes = |job| self.accounts.get(&job).map_or(0, |account| account.held_bytes);
        self.jobs()
            .map(|job| AccountReport { job, held_bytes: held_bytes(job), most_held_bytes: self.most_held_bytes(job) })
            .collect()
    }

    fn set_hold(&mut self, job: JobId, bytes: u64) {
        if let Some(account) = self.accounts.get_mut(&job) {
            account.held_bytes = bytes;
            self.recount_hold(job);
        }
    }

    /// Call it after each change to a heap's copies or promises.
    pub(super) fn recount_hold(&mut self, heap: JobId) {
        let (job, mut unfilled_bytes, mut promised) = (heap.job(), 0, Slack::default());
        if let Some(held_bytes @ 1..) = self.accounts.get(&job).map(|account| account.held_bytes) {
            unfilled_bytes = held_bytes.saturating_sub(self.used_bytes_of(job));
            self.heaps_of(job).flat_map(|(_, it)| it.open_promises()).for_each(|promise| promised.add(promise));
        }
        let Some(account) = self.accounts.get_mut(&job) else { return };
        self.unfilled_bytes = self.unfilled_bytes - account.unfilled_bytes + unfilled_bytes;
        let covered = promised.capped(unfilled_bytes);
        self.covered.exchange(&account.covered, &covered);
        (account.unfilled_bytes, account.covered) = (unfilled_bytes, covered);
    }

    fn jobs_with(&self, counts: impl Fn(&Account<M>) -> bool) -> BTreeSet<JobId> {
        self.accounts.iter().filter(|(_, account)| counts(account)).map(|(heap, _)| heap.job()).collect()
    }

    fn heaps_of(&self, job: JobId) -> impl Iterator<Item = (&JobId, &Account<M>)> {
        self.accounts.iter().filter(move |(heap, _)| heap.job() == job)
    }

    fn used_bytes_of(&self, job: JobId) -> u64 {
        self.heaps_of(job).flat_map(|(_, account)| account.copies.values()).map(|copy| copy.bytes).sum()
    }
}
