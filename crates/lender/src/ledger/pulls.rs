//! Copies that are incomplete: how a pull begins, goes on from where another has failed, and ends.
//!
//! Invariant: **an incomplete copy, laid over any copy that was complete in its *base* epoch or later, is complete in its own epoch.**
//! The base is the job's floor when the copy was begun, and every write since has come here. So the copy is never dropped for the
//! failure of a pull: it may be the only second holder of those writes.
//!
//! A caretaker may also *refresh* a frozen copy from a later one. It gains only later bytes, so it stays complete in its own epoch
//! throughout, and enters the later one at the end. That is needed, as only the job knows whether it has missed a write at all.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use farside_wire::control::{Answer, Outcome, Place, Pull};
use farside_wire::data::Status;
use farside_wire::{Epoch, JobId, SlabId};

use super::{Ledger, Replica, Step};
use crate::fill::Fill;

/// How an incomplete copy is to be finished.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Making {
    pub base: Epoch,
    /// The one pull whose pieces may land.
    pub pull: Option<Pull>,
    /// If it is made in the memory of a stale copy, that one's epoch. It can still stand in for that, as a source.
    pub overwrites: Option<Epoch>,
}

impl<M> Replica<M> {
    /// Whether this pull is the one to fill it. Any other is pointless.
    pub fn awaits(&self, pull: &Pull) -> bool {
        self.making.lock().pull.as_ref() == Some(pull)
    }

    /// Lands a piece of a pull of `epoch`, as [`Fill::land`] does, unless a later pull has taken over.
    pub fn land(&self, epoch: Epoch, piece: Range<usize>, store: impl FnMut(Range<usize>)) {
        let mut fill = self.fill();
        let awaited = if self.is_complete() { self.making.lock().pull.map(|it| it.epoch) } else { Some(self.epoch()) };
        if awaited == Some(epoch) {
            fill.land(piece, store);
        }
    }

    /// The latest epoch of which it has all that was written.
    pub fn whole_in(&self) -> Option<Epoch> {
        if self.is_complete() { Some(self.epoch()) } else { self.making.lock().overwrites }
    }

    pub(super) fn end_pull(&self) {
        self.making.lock().pull = None;
    }
}

impl<M> Ledger<M> {
    /// Carries out a job's order.
    pub(super) fn begin_pull(&mut self, job: JobId, pull: Pull, allocate: impl FnOnce(u64) -> Option<M>) -> Step<M> {
        let Pull { slab, epoch, floor, source_floor, .. } = pull;
        let answer = |ledger: &Self, outcome: fn(_, _) -> _| Step::Answer(ledger.answer(job, outcome(slab, epoch)));
        let old = self.copy(job, slab).ok().cloned();
        let current = old.as_ref().filter(|old| old.epoch() >= floor);
        let base = current.map_or(floor, |current| current.making.lock().base);
        if source_floor < base || old.as_ref().is_some_and(|old| old.epoch() >= epoch || old.bytes != pull.bytes) {
            return answer(self, Outcome::NotPulled);
        }
        let copy = if let Some(old) = old {
            if old.writers.load(Ordering::Acquire) > 0 {
                return Step::Retry;
            }
            let mut fill = old.fill();
            if old.epoch() < floor {
                let overwrites = old.whole_in();
                *old.making.lock() = Making { base, pull: None, overwrites };
                *fill = Fill::new(Arc::clone(&self.notes_bytes));
                old.is_complete.store(false, Ordering::Relaxed);
            }
            old.epoch.store(epoch.0, Ordering::Relaxed);
            drop(fill);
            old.thaw();
            if old.is_complete() {
                return answer(self, Outcome::Pulled);
            }
            old.making.lock().pull = Some(pull);
            old
        } else if pull.bytes > self.room_for_copy(job, slab, pull.claim) {
            return answer(self, Outcome::NoRoomToPull);
        } else if let Some(copy) = self.create_for(job, pull, allocate) {
            copy
        } else {
            return answer(self, Outcome::NotPulled);
        };
        if pull.is_carried { answer(self, Outcome::Pulling) } else { Step::Pull(pull, copy) }
    }

    /// Carries out a caretaker's order. A copy that the job has left half-made is frozen and finished, and an older one refreshed.
    pub(super) fn begin_clone(
        &mut self,
        job: JobId,
        pull: Pull,
        allocate: impl FnOnce(u64) -> Option<M>,
    ) -> Option<Arc<Replica<M>>> {
        let copy = match self.copy(job, pull.slab).ok().cloned() {
            None if pull.source_floor == pull.epoch => self.create_for(job, pull, allocate)?,
            Some(old) if old.is_half_made() && old.epoch() == pull.epoch => {
                let mut making = Some(old.making.lock()).filter(|making| making.base <= pull.source_floor)?;
                making.pull = Some(pull);
                self.note(job, pull.slab);
                Arc::clone(&old)
            }
            Some(old) if old.is_complete() && old.epoch() < pull.epoch && pull.source_floor == pull.epoch => {
                old.freeze();
                self.note(job, pull.slab);
                let (mut fill, mut making) = (old.fill(), old.making.lock());
                if making.pull.is_some() || old.bytes != pull.bytes || old.writers.load(Ordering::Acquire) > 0 {
                    return None;
                }
                *fill = Fill::new(Arc::clone(&self.notes_bytes));
                making.pull = Some(pull);
                Arc::clone(&old)
            }
            _ => return None,
        };
        copy.freeze();
        Some(copy)
    }

    fn create_for(
        &mut self,
        job: JobId,
        pull: Pull,
        allocate: impl FnOnce(u64) -> Option<M>,
    ) -> Option<Arc<Replica<M>>> {
        let room_bytes = self.room_for_copy(job, pull.slab, pull.claim);
        let copy = self.create(job, pull.slab, pull.bytes, pull.epoch, room_bytes, allocate)?;
        *copy.making.lock() = Making { base: pull.floor, pull: Some(pull), overwrites: None };
        self.recount_hold(job);
        Some(copy)
    }

    /// Tells the job that a pull's copy exists, and takes writes.
    pub fn announce_pull(&self, job: JobId, pull: &Pull) -> Answer {
        self.answer(job, Outcome::Pulling(pull.slab, pull.epoch))
    }

    /// Ends a pull. The copy is complete if it was filled, and nobody has freed it or ordered another pull meanwhile.
    pub fn finish_pull(&mut self, job: JobId, pull: &Pull, copy: &Replica<M>, is_filled: bool) -> Answer {
        let mut outcome = Outcome::NotPulled(pull.slab, pull.epoch);
        if copy.awaits(pull) {
            copy.end_pull();
            if is_filled {
                copy.fill().finish(copy.bytes.try_into().expect("it is in memory"));
                copy.epoch.store(pull.epoch.0, Ordering::Relaxed);
                copy.is_complete.store(true, Ordering::Release);
                outcome = Outcome::Pulled(pull.slab, pull.epoch);
                if copy.is_frozen() {
                    self.note(job, pull.slab);
                }
            } else if copy.making.lock().base == pull.epoch {
                // It is a caretaker's clone, of which the job knows nothing.
                self.discard(job, pull.slab);
                self.recount_hold(job);
            }
        }
        self.answer(job, outcome)
    }

    /// A carried piece has landed. With the last, the copy is complete.
    pub fn finish_piece(&mut self, job: JobId, place: Place, copy: &Replica<M>) -> Answer {
        if !place.ahead(1).is_within(copy.bytes) && place.epoch == copy.epoch() {
            copy.is_complete.store(true, Ordering::Release);
        }
        self.answer(job, Outcome::Delivered(place))
    }

    /// The copy to fill another from, if it has all that was written up to the epoch `floor`.
    pub fn admit_pull(&self, job: JobId, slab: SlabId, floor: Epoch) -> Result<Arc<Replica<M>>, Status> {
        let copy = self.copy(job, slab)?;
        if copy.whole_in() >= Some(floor) { Ok(Arc::clone(copy)) } else { Err(Status::WrongEpoch) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use farside_wire::control::{Claim, Command};
    use farside_wire::{LenderId, SLAB_UNIT_BYTES};

    use super::*;

    #[test]
    fn a_refresh_waits_for_old_writes_and_ends_at_a_fence() {
        let (mut ledger, job, slab, bytes) = (Ledger::new(SLAB_UNIT_BYTES), JobId(1), SlabId(1), SLAB_UNIT_BYTES);
        ledger.open_session(job, 1);
        ledger.handle_command(job, 1, Command::Reserve { slab, bytes, replaces: None }, |_| Some(()));
        let (old, epoch) = (Epoch(0), Epoch(1));
        let pull = Pull {
            slab,
            epoch,
            floor: epoch,
            source_floor: epoch,
            bytes,
            source: LenderId(0),
            address: ([127, 0, 0, 1], 1).into(),
            claim: Claim::Unpromised,
            patience: Duration::ZERO,
            longest_silence: Duration::ZERO,
            is_carried: false,
        };
        let permit = ledger.admit_write(job, slab, old).unwrap();
        assert!(ledger.begin_clone(job, pull, |_| None).is_none());
        drop(permit);
        let (copy, mut landed) = (ledger.begin_clone(job, pull, |_| None).unwrap(), 0);
        copy.land(epoch, 0..8, |run| landed += run.len());
        assert_eq!((landed, copy.whole_in()), (8, Some(old)));

        ledger.handle_command(job, 1, Command::Fence { slab, epoch, floor: old }, |_| None);
        assert!(ledger.admit_write(job, slab, epoch).is_ok());
        copy.land(epoch, 8..16, |_| panic!("a piece has landed on a copy that takes writes"));
    }
}
