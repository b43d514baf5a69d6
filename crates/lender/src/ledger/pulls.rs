//! How a pull begins and ends.
//!
//! Invariant: **an incomplete copy is never needed.** Two complete ones have every write that it has, so it may be dropped at any time.
//!
//! A caretaker may also *refresh* a frozen copy from a later one. It gains only later bytes, so it stays complete in its own epoch
//! throughout, and enters the later one at the end. That is needed, as only the job knows whether it has missed a write at all.
//! The same goes for a copy that [lags](crate::caretaker::Held::lags_behind) within its epoch.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use farside_wire::control::{Answer, Outcome, Place, Pull};
use farside_wire::data::Status;
use farside_wire::{Epoch, JobId, SlabId, Version};

use super::{Ledger, Replica, Step};
use crate::fill::Fill;

impl<M> Replica<M> {
    /// Whether this pull is the one to fill it. Any other is pointless.
    pub fn awaits(&self, pull: &Pull) -> bool {
        self.pull.lock().as_ref() == Some(pull)
    }

    /// Lands a piece of a pull of `epoch`, as [`Fill::land`] does, unless a later pull has taken over.
    pub fn land(&self, epoch: Epoch, piece: Range<usize>, store: impl FnMut(Range<usize>)) {
        let mut fill = self.fill();
        let awaited = if self.is_complete() { self.pull.lock().map(|it| it.epoch) } else { Some(self.epoch()) };
        if awaited == Some(epoch) {
            fill.land(piece, store);
        }
    }

    pub(super) fn end_pull(&self) {
        *self.pull.lock() = None;
    }
}

impl<M> Ledger<M> {
    /// Carries out a job's order.
    pub(super) fn begin_pull(&mut self, job: JobId, pull: Pull, allocate: impl FnOnce(u64) -> Option<M>) -> Step<M> {
        let Pull { slab, epoch, floor, .. } = pull;
        let answer = |ledger: &Self, outcome: fn(_, _) -> _| Step::Answer(ledger.answer(job, outcome(slab, epoch)));
        // A caretaker may have made one, of which the job has not heard yet.
        if let Ok(old) = self.copy(job, slab) {
            if old.epoch() >= epoch || old.bytes != pull.bytes {
                return answer(self, Outcome::NotPulled);
            } else if old.writers.load(Ordering::Acquire) > 0 {
                return Step::Retry;
            } else if old.is_good(floor) && !old.is_behind(pull.version) {
                old.epoch.store(epoch.0, Ordering::Relaxed);
                old.thaw();
                return answer(self, Outcome::Pulled);
            }
            self.discard(job, slab);
            self.recount_hold(job);
        }
        if pull.bytes > self.room_for_copy(job, slab, pull.claim) {
            return answer(self, Outcome::NoRoomToPull);
        }
        // The source has been fenced, and so has every write of earlier epochs that can still complete.
        match self.create_for(job, pull, allocate).inspect(|copy| copy.version.raise_to(Version::start_of(epoch))) {
            None => answer(self, Outcome::NotPulled),
            Some(_) if pull.is_carried => answer(self, Outcome::Pulling),
            Some(copy) => Step::Pull(pull, copy),
        }
    }

    /// Carries out a caretaker's order. A copy that is older, or lags, is refreshed.
    pub(super) fn begin_clone(
        &mut self,
        job: JobId,
        pull: Pull,
        allocate: impl FnOnce(u64) -> Option<M>,
    ) -> Option<Arc<Replica<M>>> {
        let Ok(old) = self.copy(job, pull.slab).cloned() else {
            let clone = self.create_for(job, pull, allocate)?;
            clone.freeze();
            *clone.cloned_into.lock() = Some(pull.claim);
            return Some(clone);
        };
        if !old.is_complete() || (old.epoch(), old.version.get()) >= (pull.epoch, pull.version) {
            return None;
        }
        old.freeze();
        self.note(job, pull.slab);
        let (mut fill, mut awaited) = (old.fill(), old.pull.lock());
        if awaited.is_some() || old.bytes != pull.bytes || old.writers.load(Ordering::Acquire) > 0 {
            return None;
        }
        (*fill, *awaited) = (Fill::new(Arc::clone(&self.notes_bytes)), Some(pull));
        Some(Arc::clone(&old))
    }

    fn create_for(
        &mut self,
        job: JobId,
        pull: Pull,
        allocate: impl FnOnce(u64) -> Option<M>,
    ) -> Option<Arc<Replica<M>>> {
        let room_bytes = self.room_for_copy(job, pull.slab, pull.claim);
        let copy = self.create(job, pull.slab, pull.bytes, pull.epoch, room_bytes, allocate)?;
        *copy.pull.lock() = Some(pull);
        self.recount_hold(job);
        Some(copy)
    }

    /// Tells the job that a pull's copy exists, and takes writes.
    pub fn announce_pull(&self, job: JobId, pull: &Pull) -> Answer {
        self.answer(job, Outcome::Pulling(pull.slab, pull.epoch))
    }

    /// Counts bytes that have come for a copy. Others wait for as long as that goes on.
    pub fn count_arrival(&self, copy: &Replica<M>, bytes: usize) {
        if copy.pull.lock().is_some() {
            copy.arrived_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
            self.arrived_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        }
    }

    /// Ends a pull. The copy is complete if it was filled, and nobody has freed it or ordered another pull meanwhile.
    pub fn finish_pull(&mut self, job: JobId, pull: &Pull, copy: &Replica<M>, is_filled: bool) -> Answer {
        let mut outcome = Outcome::NotPulled(pull.slab, pull.epoch);
        if copy.awaits(pull) {
            copy.end_pull();
            if is_filled {
                copy.fill().finish(copy.bytes.try_into().expect("it is in memory"));
                copy.epoch.store(pull.epoch.0, Ordering::Relaxed);
                copy.version.raise_to(pull.version);
                copy.is_complete.store(true, Ordering::Release);
                outcome = Outcome::Pulled(pull.slab, pull.epoch);
                if copy.is_frozen() {
                    self.note(job, pull.slab);
                }
            } else if !copy.is_complete() {
                self.discard(job, pull.slab);
                self.recount_hold(job);
            }
        }
        self.answer(job, outcome)
    }

    /// A carried piece has landed. With the last, the copy is complete.
    pub fn finish_piece(&mut self, job: JobId, place: Place, copy: &Replica<M>) -> Answer {
        self.count_arrival(copy, place.range().len());
        let pull = copy.pull.lock().filter(|pull| pull.epoch == place.epoch && !place.ahead(1).is_within(copy.bytes));
        if let Some(pull) = pull {
            self.finish_pull(job, &pull, copy, true);
        }
        self.answer(job, Outcome::Delivered(place))
    }

    /// The copy to fill another from, if it has all that was written up to the epoch `floor`, and to `version`.
    pub fn admit_pull(
        &self,
        job: JobId,
        slab: SlabId,
        floor: Epoch,
        version: Version,
    ) -> Result<Arc<Replica<M>>, Status> {
        let copy = self.copy(job, slab)?;
        if copy.is_good(floor) && !copy.is_behind(version) { Ok(Arc::clone(copy)) } else { Err(Status::WrongEpoch) }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use farside_wire::control::{Claim, Command};
    use farside_wire::{LenderId, SLAB_UNIT_BYTES};

    use super::*;

    fn order(slab: SlabId, epoch: Epoch) -> Pull {
        Pull {
            slab,
            epoch,
            floor: epoch,
            version: Version(0),
            bytes: SLAB_UNIT_BYTES,
            source: LenderId(0),
            address: ([127, 0, 0, 1], 1).into(),
            claim: Claim::Unpromised,
            patience: Duration::ZERO,
            longest_silence: Duration::ZERO,
            is_carried: false,
        }
    }

    #[test]
    fn a_copy_that_the_job_has_carried_can_be_refreshed() {
        let (mut ledger, job, slab, epoch) = (Ledger::new(SLAB_UNIT_BYTES), JobId(1), SlabId(1), Epoch(1));
        ledger.open_session(job, 1);
        ledger.begin_pull(job, Pull { is_carried: true, ..order(slab, epoch) }, |_| Some(()));
        let copy = Arc::clone(ledger.copy(job, slab).unwrap());
        for place in (0..).map(|index| Place { slab, epoch, index }).take_while(|it| it.is_within(copy.bytes)) {
            ledger.finish_piece(job, place, &copy);
        }
        assert!(ledger.begin_clone(job, order(slab, epoch.next()), |_| None).is_some());
    }

    #[test]
    fn a_refresh_waits_for_old_writes_and_ends_at_a_fence() {
        let (mut ledger, job, slab, bytes) = (Ledger::new(SLAB_UNIT_BYTES), JobId(1), SlabId(1), SLAB_UNIT_BYTES);
        ledger.open_session(job, 1);
        ledger.handle_command(job, 1, Command::Reserve { slab, bytes, replaces: None }, |_| Some(()));
        let (old, epoch) = (Epoch(0), Epoch(1));
        let pull = order(slab, epoch);
        let permit = ledger.admit_write(job, slab, old, Version(0)).unwrap();
        assert!(ledger.begin_clone(job, pull, |_| None).is_none());
        drop(permit);
        let (copy, mut landed) = (ledger.begin_clone(job, pull, |_| None).unwrap(), 0);
        copy.land(epoch, 0..8, |run| landed += run.len());
        assert_eq!((landed, copy.is_complete(), copy.epoch()), (8, true, old));

        ledger.handle_command(job, 1, Command::Fence { slab, epoch, floor: old, version: Version(0) }, |_| None);
        assert!(ledger.admit_write(job, slab, epoch, Version(0)).is_ok());
        copy.land(epoch, 8..16, |_| panic!("a piece has landed on a copy that takes writes"));
    }
}
