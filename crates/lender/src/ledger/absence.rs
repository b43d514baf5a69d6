//! The books of a job that is away: whether it is, what [caretakers](crate::caretaker) may do meanwhile, and the news that it gets
//! when it is back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use farside_wire::control::{MAX_NEWS, News, Pull};
use farside_wire::{JobId, LenderId, SlabId};
use rangemap::RangeSet;

use super::{Account, Ledger, Replica};
use crate::repair_requests::{Condition, Held, RepairRequest, Stock, Task};

/// So many ends are remembered, for the caretakers of lenders that have missed them.
const REMEMBERED_ENDS: usize = 1 << 14;

/// One job's part.
#[derive(Debug, Default)]
pub(super) struct Absence {
    /// See [`Stock::released`].
    released: RangeSet<u64>,
    /// Its count of commands when that was last seen to change, and when that was.
    heard: Option<(u64, Duration)>,
    /// The count at which it has fallen silent.
    silent_at: Option<u64>,
    /// The slabs that have changed without its knowledge, each with the serial number of the last change.
    news: BTreeMap<SlabId, u64>,
    serial: u64,
}

impl Absence {
    pub fn note_release(&mut self, serials: Range<u64>) {
        if !serials.is_empty() {
            self.released.insert(serials);
        }
    }

    pub fn has_news(&self) -> bool {
        !self.news.is_empty()
    }

    pub fn note(&mut self, slab: SlabId) {
        self.serial += 1;
        self.news.insert(slab, self.serial);
    }
}

impl<M> Replica<M> {
    pub(super) fn is_frozen(&self) -> bool {
        self.is_frozen.load(Ordering::Relaxed)
    }

    /// See [`Held::is_doomed`].
    pub fn is_doomed(&self) -> bool {
        self.is_doomed.load(Ordering::Relaxed)
    }

    /// The job has moved it on to a later epoch. No piece of a refresh lands after this.
    pub(super) fn thaw(&self) {
        let _no_landing = self.fill();
        self.end_pull();
        *self.cloned_into.lock() = None;
        self.is_frozen.store(false, Ordering::Relaxed);
        self.mark(false);
    }

    fn mark(&self, is_marked: bool) {
        self.is_marked.store(is_marked, Ordering::Relaxed);
        self.is_doomed.store(false, Ordering::Relaxed);
    }

    pub(super) fn freeze(&self) {
        self.is_frozen.store(true, Ordering::Relaxed);
    }

    fn is_half_made(&self) -> bool {
        self.condition() == Condition::Filling
    }

    fn condition(&self) -> Condition {
        if !self.is_complete() {
            if self.is_frozen() { Condition::Cloning } else { Condition::Filling }
        } else if !self.is_frozen() || self.writers.load(Ordering::Acquire) > 0 {
            Condition::Open
        } else if self.is_marked.load(Ordering::Relaxed) {
            Condition::Marked
        } else {
            Condition::Frozen
        }
    }
}

impl<M> Account<M> {
    pub(super) fn is_silent(&self) -> bool {
        self.absence.silent_at == Some(self.commands)
    }

    /// Forgets the news up to the serial number `noted`, and returns the oldest of the rest.
    pub(super) fn catch_up(&mut self, noted: u64) -> Vec<News> {
        self.absence.news.retain(|_, serial| *serial > noted);
        let mut changes: Vec<_> = self.absence.news.iter().map(|(&slab, &serial)| (serial, slab)).collect();
        changes.sort_unstable();
        let news = |(serial, slab)| {
            let copy = self.copies.get(&slab).filter(|copy| copy.is_complete()).map(|copy| copy.epoch());
            News { serial, slab, copy, promises: self.promises_for(slab).map(|promise| promise.against).collect() }
        };
        changes.into_iter().take(MAX_NEWS).map(news).collect()
    }
}

impl<M> Ledger<M> {
    /// Tells the time, and returns the jobs that have copies or promises here and have sent no command for the time `silence`.
    /// One that leaves a copy frozen is silent about that slab, and counts too.
    pub fn silent_jobs(&mut self, now: Duration, silence: Duration) -> Vec<JobId> {
        for Account { absence, commands, .. } in self.accounts.values_mut() {
            absence.heard.take_if(|(count, _)| count != commands);
            if now - absence.heard.get_or_insert((*commands, now)).1 >= silence {
                absence.silent_at = Some(*commands);
            }
        }
        let needs_care =
            |it: &Account<M>| (it.is_silent() && it.has_slabs()) || it.copies.values().any(|copy| copy.is_frozen());
        self.accounts.iter().filter(|(_, it)| needs_care(it)).map(|(&job, _)| job).collect()
    }

    /// [Reclaims](Self::reclaim) a heap or a job that has ended.
    pub fn end(&mut self, ended: JobId) -> u64 {
        self.ended.truncate(REMEMBERED_ENDS - 1);
        self.ended.push_front(ended);
        self.reclaim(ended)
    }

    /// Notes that slabs are gone for good, and drops what is left of any such.
    pub(super) fn release(&mut self, job: JobId, runs: impl IntoIterator<Item = Range<u64>>) {
        let Some(Account { absence, copies, promises, .. }) = self.accounts.get_mut(&job) else { return };
        runs.into_iter().for_each(|serials| absence.note_release(serials));
        let is_released = |slab: &SlabId| absence.released.contains(&slab.serial());
        let copies = Vec::from_iter(copies.keys().copied().filter(is_released));
        let promises = Vec::from_iter(promises.keys().copied().filter(|(slab, _)| is_released(slab)));
        copies.into_iter().for_each(|slab| self.discard(job, slab));
        promises.into_iter().for_each(|(slab, against)| self.end_promise(job, slab, against));
        self.recount_hold(job);
    }

    /// The lenders that have a copy of one of the job's slabs here, or stand by for one, as far as the job has said.
    pub fn sharers(&self, job: JobId) -> impl Iterator<Item = LenderId> {
        self.accounts.get(&job).into_iter().flat_map(|account| {
            let pairs = account.promises.values().flat_map(|promise| [promise.against, promise.partner]);
            pairs.chain(account.shares.iter().map(|&(lender, _)| lender))
        })
    }

    /// How much it has to be rid of, if it drains or shrinks.
    pub fn owed_bytes(&self) -> Option<u64> {
        if self.is_draining { Some(self.needed_bytes()) } else { Some(self.excess_bytes()).filter(|&bytes| bytes > 0) }
    }

    /// The answer to [`Task::TakeStock`].
    pub fn stock(&self, job: JobId) -> Stock {
        let account = self.accounts.get(&job);
        let copies = account.into_iter().flat_map(|account| &account.copies);
        let held = |(&slab, copy): (_, &Arc<Replica<M>>)| {
            let (condition, is_doomed) = (copy.condition(), copy.is_doomed());
            let arrived_bytes = copy.arrived_bytes.load(Ordering::Relaxed);
            Held {
                slab,
                bytes: copy.bytes,
                arrived_bytes,
                epoch: copy.epoch(),
                version: copy.version.get(),
                is_refreshing: copy.is_complete() && copy.pull.lock().is_some(),
                cloned_into: *copy.cloned_into.lock(),
                condition,
                is_doomed,
            }
        };
        Stock {
            is_heard: account.is_some_and(|account| !account.is_silent()),
            was_reclaimed: self.was_reclaimed(job),
            has_ended: account.is_none() && self.ended.iter().any(|&it| it == job || it == job.job()),
            owed_bytes: self.owed_bytes(),
            room: self.room(job),
            copies: copies.map(held).collect(),
            released: account.into_iter().flat_map(|it| it.absence.released.iter().cloned()).collect(),
            promises: account
                .into_iter()
                .flat_map(|it| &it.promises)
                .map(|(&(slab, _), &promise)| (slab, promise))
                .collect(),
        }
    }

    /// Carries out an order, unless that would cross a job which is heard from. Fill a clone that it returns, then call [`Ledger::finish_pull`].
    pub fn run_repair_request(
        &mut self,
        RepairRequest { job, task }: RepairRequest,
        allocate: impl FnOnce(u64) -> Option<M>,
    ) -> Option<(Pull, Arc<Replica<M>>)> {
        if matches!(task, Task::Clone(_) | Task::StandBy(..)) && !self.accounts.contains_key(&job) {
            self.open_session(job, 0);
            self.accounts.get_mut(&job)?.absence.silent_at = Some(0);
        }
        let account = self.accounts.get(&job)?;
        let may_touch = |copy: &&Arc<Replica<M>>| account.is_silent() || copy.is_frozen();
        let copy_in = |slab, epoch| account.copies.get(&slab).filter(may_touch).filter(|copy| copy.epoch() == epoch);
        let changed = match task {
            Task::TakeStock => return None,
            Task::Freeze(slab, epoch) | Task::Mark(slab, epoch, _) => {
                let copy = copy_in(slab, epoch).filter(|copy| copy.is_complete())?;
                copy.freeze();
                if let Task::Mark(.., is_marked) = task {
                    copy.mark(is_marked);
                }
                slab
            }
            Task::Doom(slab, epoch, is_doomed) => {
                let copy = copy_in(slab, epoch).filter(|copy| copy.condition() == Condition::Marked)?;
                copy.is_doomed.store(is_doomed, Ordering::Relaxed);
                slab
            }
            Task::Drop(slab, epoch) => {
                copy_in(slab, epoch).filter(|copy| copy.is_doomed() || copy.is_half_made())?;
                self.discard(job, slab);
                slab
            }
            Task::End => {
                self.end(job);
                return None;
            }
            Task::Release(start, end) => {
                self.release(job, std::iter::once(start..end));
                return None;
            }
            Task::Clone(pull) if !account.copies.get(&pull.slab).iter().all(may_touch) => return None,
            Task::StandBy(..) if !account.is_silent() => return None,
            Task::Clone(pull) => return Some((pull, self.begin_clone(job, pull, allocate)?)),
            Task::StandBy(slab, promise) => self.promise(job, slab, promise).map(|()| slab)?,
            Task::StandDown(slab, against) => {
                self.end_promise(job, slab, against);
                slab
            }
        };
        self.note(job, changed);
        self.recount_hold(job);
        None
    }

    /// The heap has a new owner, who has to be told of everything. It would never hear of the end of a pull that the old one ordered.
    pub(super) fn hand_over(&mut self, heap: JobId) {
        let Some(account) = self.accounts.get_mut(&heap) else { return };
        account.finds_slow = false;
        account.shares.clear();
        for &slab in account.copies.keys().chain(account.promises.keys().map(|(slab, _)| slab)) {
            account.absence.note(slab);
        }
        let half_made = account.copies.iter().filter(|(_, copy)| copy.is_half_made());
        for slab in Vec::from_iter(half_made.map(|(&slab, _)| slab)) {
            self.discard(heap, slab);
        }
        self.recount_hold(heap);
    }

    /// The job has to be told what there is of this slab.
    pub(super) fn note(&mut self, job: JobId, slab: SlabId) {
        self.accounts.entry(job).and_modify(|account| account.absence.note(slab));
    }
}
