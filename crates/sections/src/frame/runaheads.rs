//! The state of a frame's runahead slices.

use std::ptr::NonNull;

use farside_abi::{Order, Runahead};
use farside_governor::backoff::Backoff;
use farside_governor::batch::{Batches, FEW, Outcome};

use crate::buffers::pipeline::{LOOP_STAGE, Pipeline};
use crate::job::Job;
use crate::readable::Snapshot;
use crate::runahead::{GroupPrefetch, Phase, Rounds};

/// A slice's first access to a stream tells the stream where the loop is, if it comes this early in a batch. It need
/// not come in the first iteration, as a stream may be read only for rows that pass a filter.
const ANCHOR_ITERATIONS: usize = 64;
/// The countdown of a slice that stands by: longer than any batch.
const STANDBY_ITERATIONS: i64 = 1 << 50;
/// The page faults that a slice may cause in one step. One usually just spares the loop the same fault, and read-ahead
/// keeps a sweep below this number. A slice that causes more is probably following garbage.
const MAX_FAULTS: u64 = 16;

/// One slice, and how far the loop has got in its batch.
pub(super) struct SliceState {
    slot: NonNull<Runahead>,
    pub batches: Batches,
    /// How many sectors the thread had missed when its last batch began, and how many bytes it had fetched.
    pub sector_misses: usize,
    pub fetched_bytes: usize,
    pub rounds: Pipeline<Rounds>,
    /// How many batches after the loop's it has begun, and how many it is to.
    pub ahead: usize,
    pub depth: usize,
    /// The guess that the budget has room for more than one.
    pub deepening: Backoff,
    /// It has taken a step since the loop last called.
    pub has_moved: bool,
    /// Iterations of the loop's batch that have not been put on its countdown yet.
    pub uncounted: i64,
    /// The iterations between two rounds of the next batch.
    pub interval: i64,
    /// Iterations of the current interval that have not been put on the countdown yet.
    interval_left: i64,
    /// The iterations between two calls for group prefetches, if there are any to make.
    prefetch_gap: Option<i64>,
    /// How many iterations in a row have missed, and what was left of the batch at the last.
    streak: (usize, i64),
    /// How many accesses have missed since it last began to stand by.
    standby_misses: usize,
    /// It only takes over from an outer slice, and has not done so at the moment.
    pub is_in_reserve: bool,
}

pub(super) struct Runaheads {
    pub slices: Vec<SliceState>,
    /// The job's count of faults when the running slice first turned to memory that may not be mapped.
    first_faults: Option<u64>,
    /// The slice that is running, and whether it has run out of room.
    running: usize,
    full: bool,
    /// By section: whether the stream knows where the loop is. The slice's first access in a batch tells it.
    anchored: Vec<bool>,
    /// By access.
    snapshots: Vec<Option<Snapshot>>,
    /// The epoch of the stacks that slices' views cover; `None` if one covers a snapshot, which goes stale.
    epoch: Option<u64>,
}

impl SliceState {
    #[inline]
    pub fn slot(&mut self) -> &mut Runahead {
        // SAFETY: compiled code is not running while the runtime is.
        unsafe { self.slot.as_mut() }
    }

    /// The iterations that are left of the loop's batch.
    #[inline]
    fn left(&mut self) -> i64 {
        self.slot().countdown + self.slot().set_aside + self.uncounted
    }

    /// Starts the loop on a batch, which is cut into this many intervals. Its first iteration has begun already.
    pub fn open(&mut self, outcome: Outcome, intervals: i64) {
        self.batches.finish(outcome);
        self.uncounted = outcome.visited.cast_signed() as i64;
        self.interval = (self.uncounted / intervals).max(1);
        self.prefetch_gap =
            self.rounds.group_prefetch.hand_over(outcome.visited).and_then(|gap| i64::try_from(gap).ok());
        self.begin_interval();
    }

    /// Selects the rounds of a stage.
    pub fn select(&mut self, stage: usize) {
        self.rounds.select(stage, |_| Some(Rounds::default()), |_| {});
    }

    /// Prepares the selected rounds for a new batch, which follows that of the stage before, if there is one.
    pub fn prepare_rounds(&mut self, job: &Job) {
        let stage = self.rounds.selected();
        let (earlier, rest) = self.rounds.stages_mut().split_at_mut(stage);
        let (rounds, later) = rest.split_first_mut().expect("it is selected");
        if let Some(last) = earlier.last() {
            rounds.follow(last);
        }
        // What was begun at a later stage has been given up.
        later.iter_mut().for_each(|given_up| given_up.phase = Phase::Done);
        later.iter_mut().chain(earlier).for_each(|other| rounds.inherit_memory(job, other));
    }

    /// Lets the loop run its next interval.
    pub fn begin_interval(&mut self) {
        self.interval_left = self.interval;
        self.extend_countdown();
    }

    /// Puts more of the current interval on the countdown. False if none of it is left.
    #[inline]
    pub fn extend_countdown(&mut self) -> bool {
        let iterations = self.interval_left.min(self.uncounted).min(self.prefetch_gap.unwrap_or(i64::MAX));
        if iterations == 0 {
            return false;
        }
        (self.interval_left, self.uncounted) = (self.interval_left - iterations, self.uncounted - iterations);
        self.slot().countdown = iterations - 1;
        if let Some(prefetch_gap) = self.prefetch_gap {
            let unprefetched = usize::try_from(self.uncounted - prefetch_gap).unwrap_or(0);
            self.rounds.group_prefetch.prefetch_up_to(self.batches.iterations().saturating_sub(unprefetched));
        }
        true
    }

    /// Which iteration of its batch the loop is in.
    #[inline]
    pub fn iteration(&mut self) -> u16 {
        let left = usize::try_from(self.left()).unwrap_or(0);
        u16::try_from(self.batches.iterations().saturating_sub(left + 1)).unwrap_or(0)
    }

    /// An access was not foreseen.
    pub fn missed(&mut self) {
        let left = self.left();
        if self.batches.is_lost(left) {
            self.give_up();
        }
    }

    /// Lets its loop run on without it, until accesses miss or the loop is entered again.
    pub fn stand_by(&mut self) {
        (self.slot().countdown, self.uncounted, self.ahead, self.standby_misses) = (STANDBY_ITERATIONS, 0, 0, 0);
    }

    /// Notes a miss of any gather in the frame. A slice that stands by is called after a few. So is one whose loop has not run
    /// long yet, if they come in a row: the outer slice's batch has then overflowed before this loop's records.
    pub fn hear_of_miss(&mut self) {
        let countdown = self.slot().countdown;
        if countdown <= STANDBY_ITERATIONS / 2 && self.is_in_reserve {
            if countdown != self.streak.1 && self.extends_streak(countdown) {
                (self.slot().countdown, self.standby_misses) = (0, FEW + 1);
            }
        } else if countdown > STANDBY_ITERATIONS / 2 {
            self.standby_misses += 1;
            if self.standby_misses > FEW {
                self.slot().countdown = 0;
            }
        }
    }

    /// Whether it has stopped standing by because of misses. It says so once.
    pub fn has_stopped_standing_by(&mut self) -> bool {
        std::mem::take(&mut self.standby_misses) > FEW
    }

    /// Puts back the iterations that an alarm has set aside. False if there were none, or if so many sectors in a row
    /// have missed that the rest of the batch is given up.
    pub fn resume(&mut self) -> bool {
        let (left, slot) = (self.left(), self.slot());
        let (set_aside, has_missed) = (std::mem::take(&mut slot.set_aside), std::mem::take(&mut slot.has_missed));
        slot.countdown += set_aside;
        if set_aside == 0 || !has_missed {
            return set_aside > 0;
        }
        let is_lost = self.extends_streak(left);
        if is_lost {
            self.give_up();
        }
        !is_lost
    }

    /// Notes a miss with so many iterations `left`. True if so many have come in a row that no slice has been there.
    fn extends_streak(&mut self, left: i64) -> bool {
        let is_close = usize::try_from(self.streak.1 - left).is_ok_and(|gap| gap <= FEW + 1);
        self.streak = (if is_close { self.streak.0 + 1 } else { 1 }, left);
        self.streak.0 > FEW
    }

    /// The slot in which a miss of a sector cuts the countdown short.
    pub fn alarm(&self) -> NonNull<Runahead> {
        self.slot
    }

    /// Gives back its memory. Its sections' buffers have gone.
    pub fn rest(&mut self) {
        self.batches.start_again();
        (self.rounds, self.ahead, self.depth) = (Pipeline::default(), 0, 0);
    }

    /// Makes the loop look ahead afresh at its next iteration.
    pub fn give_up(&mut self) {
        let left = self.left();
        self.batches.give_up(left);
        (self.slot().countdown, self.uncounted, self.ahead, self.depth) = (0, 0, 0, 0);
        self.slot().set_aside = 0;
    }

    /// Gives up the batch and forgets its length, after its sections have changed their modes.
    pub fn start_over(&mut self) {
        self.give_up();
        self.batches.start_again();
    }
}

impl Runaheads {
    /// # Safety
    ///
    /// The slots must outlive this, and be used by one thread at a time.
    pub unsafe fn new(slots: impl Iterator<Item = NonNull<Runahead>>, accesses: usize, sections: usize) -> Self {
        let slice = |slot| SliceState {
            slot,
            batches: Batches::default(),
            sector_misses: 0,
            fetched_bytes: 0,
            rounds: Pipeline::default(),
            ahead: 0,
            depth: 0,
            deepening: Backoff::default(),
            has_moved: false,
            uncounted: 0,
            interval: 0,
            interval_left: 0,
            prefetch_gap: None,
            streak: (0, 0),
            standby_misses: 0,
            is_in_reserve: false,
        };
        let snapshots = std::iter::repeat_with(|| None).take(accesses).collect();
        Self {
            slices: slots.map(slice).collect(),
            first_faults: None,
            running: 0,
            full: false,
            anchored: vec![false; sections],
            snapshots,
            epoch: None,
        }
    }

    pub fn forget_pinned_objects(&mut self) {
        self.slices.iter_mut().for_each(|slice| {
            slice.rounds.stages_mut().iter_mut().for_each(|rounds| rounds.group_prefetch.forget_pinned_objects())
        });
    }

    pub fn adopt(&mut self, frame: usize) {
        self.slices
            .iter_mut()
            .enumerate()
            .for_each(|(index, slice)| *slice.slot() = Runahead { frame, index, ..Runahead::default() });
    }

    #[inline]
    pub fn entered(&mut self) {
        for slice in &mut self.slices {
            let left = slice.left();
            slice.batches.entered(left);
        }
    }

    /// A slice is about to run, from where the loop is if `from_loop`. True if its views are out of date.
    pub fn start(&mut self, runahead: usize, from_loop: bool, epoch: u64) -> bool {
        (self.running, self.full) = (runahead, false);
        self.first_faults = None;
        if from_loop {
            self.anchored.fill(false);
        }
        self.epoch.replace(epoch) != Some(epoch)
    }

    /// Whether the loop will soon make the access to `section` that the running slice makes at `order`, and none before it.
    #[inline]
    pub fn is_in_step(&mut self, section: usize, order: Order) -> bool {
        order.iteration() < ANCHOR_ITERATIONS
            && self.slices[self.running].rounds.selected() == LOOP_STAGE
            && !std::mem::replace(&mut self.anchored[section], true)
    }

    /// Whether the running slice may read memory that is not mapped, given the job's count of faults.
    pub fn may_fault(&mut self, faults: u64) -> bool {
        faults - *self.first_faults.get_or_insert(faults) < MAX_FAULTS
    }

    /// The group prefetch of the running slice.
    #[inline]
    pub fn group_prefetch(&mut self) -> &mut GroupPrefetch {
        &mut self.slices[self.running].rounds.group_prefetch
    }

    /// Makes the running slice return, as there is no room for what it wants.
    pub fn stop(&mut self) {
        self.full = true;
        let slot = self.slices[self.running].slot();
        (slot.limit, slot.waiting_end, slot.fuel) = (0, 0, 0);
    }

    /// The running slice has returned. True if its round is over.
    pub fn returned(&mut self) -> bool {
        let slice = &mut self.slices[self.running];
        let slot = *slice.slot();
        slice.rounds.absorb(&slot, self.full)
    }

    /// Charges the running slice for a *wild* read: one of memory that is not the job's data.
    pub fn spend(&mut self, trips: usize) {
        self.slices[self.running].slot().fuel -= trips.cast_signed() as i64;
    }

    pub fn snapshot(&mut self, access: usize) -> &mut Snapshot {
        self.epoch = None;
        self.snapshots[access].get_or_insert_with(Snapshot::new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether an inner slice is called to take over, once its loop has missed at each of these countdowns.
    fn is_called_after(countdowns: &[i64]) -> bool {
        let mut slot = Runahead::default();
        // SAFETY: the slot outlives the state.
        let mut runaheads = unsafe { Runaheads::new([NonNull::from(&mut slot)].into_iter(), 0, 0) };
        let slice = &mut runaheads.slices[0];
        slice.is_in_reserve = true;
        for &countdown in countdowns {
            slice.slot().countdown = countdown;
            slice.hear_of_miss();
        }
        slice.slot().countdown == 0 && slice.has_stopped_standing_by()
    }

    #[test]
    fn a_short_inner_loop_takes_over_only_if_it_misses_in_a_row() {
        assert!(is_called_after(&[250, 249, 247, 246]));
        assert!(!is_called_after(&[250, 250, 250, 250]), "one iteration");
        assert!(!is_called_after(&[250, 200, 150, 100]), "far apart");
        assert!(!is_called_after(&[250, 249, 255, 254]), "two entries");
    }
}
