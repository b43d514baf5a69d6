//! The state of a frame's runahead slices.

use std::ptr::NonNull;

use farside_abi::{Order, Runahead};
use farside_governor::batch::{Batches, Outcome};

use crate::readable::Snapshot;
use crate::runahead::{GroupPrefetch, Rounds};

/// So many misses of sectors, none further from the last than this, mean that the loop is not where the slice went.
const LOST_STREAK: u32 = 4;
const STREAK_GAP_ITERATIONS: i64 = 4;
/// A stream may be read only for rows that pass a filter, or that have matched in a later round. Its first peek in so many
/// iterations tells it where a new chunk begins.
const ANCHOR_ITERATIONS: usize = 64;
/// More than any batch.
const STANDBY_ITERATIONS: i64 = 1 << 50;
/// A relief costs the outer slice its batch, which is worth a few misses.
const MOST_STANDBY_MISSES: u32 = 4;
/// A fault in a slice usually only spares the real loop one, and read-ahead keeps a sweep under this many in a run. A
/// slice that takes more has probably strayed.
const MOST_FAULTS: u64 = 16;
/// What a slice may spend on strays for each iteration that it gets through, and how many it starts with.
const WILD_FUEL_PER_ITERATION: i64 = 2048;
const WILD_HEAD_START_ITERATIONS: i64 = 8;

/// One slice, and the real loop's place behind it.
pub(super) struct SliceState {
    slot: NonNull<Runahead>,
    pub batches: Batches,
    /// The time that it has taken since the frame's last report.
    pub cycles: u64,
    /// Its last batch needed nothing from lenders. Then it runs only if the governor says that it `prefetches`.
    pub is_local: bool,
    pub prefetches: bool,
    /// How many sectors the thread had missed when its last batch began.
    pub sector_misses: usize,
    pub rounds: Rounds,
    /// The walk is for the batch after the real loop's.
    pub is_ahead: bool,
    /// It has got further since the loop last asked for credit.
    pub has_moved: bool,
    /// Iterations of the real loop's batch that it has not been given credit for yet, and how many it gets at a time.
    pub uncounted: i64,
    pub interval: i64,
    /// What is withheld of the current instalment, which is paid in steps if there is something to prefetch between them.
    interval_left: i64,
    step: Option<i64>,
    /// How many iterations close together have missed a sector, and what was left of the batch at the last.
    streak: (u32, i64),
    /// How many accesses have missed since it last began to stand by.
    standby_misses: u32,
}

pub(super) struct Runaheads {
    pub slices: Vec<SliceState>,
    /// The job's count of faults when the running slice first turned to memory that may not be mapped.
    first_faults: Option<u64>,
    /// The slice that is running, and whether it has run out of room.
    running: usize,
    full: bool,
    /// What it has spent on strays in this run.
    wild_fuel: i64,
    /// By section: whether the stream knows where the real loop is. A batch's first peek tells it.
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

    /// The iterations that are left of the real loop's batch.
    #[inline]
    fn left(&mut self) -> i64 {
        self.slot().countdown + self.slot().set_aside + self.uncounted
    }

    /// Starts the real loop on a batch, which it gets in `intervals`. Its first iteration has begun already.
    pub fn open(&mut self, outcome: Outcome, intervals: i64) {
        self.batches.finish(outcome);
        self.uncounted = outcome.visited.cast_signed() as i64;
        self.interval = (self.uncounted / intervals).max(1);
        self.step = self.rounds.group_prefetch.hand_over(outcome.visited).and_then(|step| i64::try_from(step).ok());
        self.begin_interval();
    }

    /// Gives the real loop its next instalment.
    pub fn begin_interval(&mut self) {
        self.interval_left = self.interval;
        self.extend_countdown();
    }

    /// Gives it more of the current one. False if it has had all of that.
    #[inline]
    pub fn extend_countdown(&mut self) -> bool {
        let iterations = self.interval_left.min(self.uncounted).min(self.step.unwrap_or(i64::MAX));
        if iterations == 0 {
            return false;
        }
        (self.interval_left, self.uncounted) = (self.interval_left - iterations, self.uncounted - iterations);
        self.slot().countdown = iterations - 1;
        if let Some(step) = self.step {
            let unprefetched = usize::try_from(self.uncounted - step).unwrap_or(0);
            self.rounds.group_prefetch.prefetch_up_to(self.batches.iterations().saturating_sub(unprefetched));
        }
        true
    }

    /// Which iteration of its batch the real loop is in.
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
        (self.slot().countdown, self.uncounted, self.is_ahead, self.standby_misses) = (STANDBY_ITERATIONS, 0, false, 0);
    }

    /// Some gather has missed. A slice that stands by is called after a few such.
    pub fn hear_of_miss(&mut self) {
        if self.slot().countdown > STANDBY_ITERATIONS / 2 {
            self.standby_misses += 1;
            if self.standby_misses >= MOST_STANDBY_MISSES {
                self.slot().countdown = 0;
            }
        }
    }

    /// Whether it has stopped standing by because of misses. It says so once.
    pub fn has_stopped_standing_by(&mut self) -> bool {
        std::mem::take(&mut self.standby_misses) >= MOST_STANDBY_MISSES
    }

    /// Restores the credit that was set_aside. False if there was none, or if sectors have been missed so thickly that
    /// the rest of the batch is given up.
    pub fn resume(&mut self) -> bool {
        let (left, slot) = (self.left(), self.slot());
        let (set_aside, has_missed) = (std::mem::take(&mut slot.set_aside), std::mem::take(&mut slot.has_missed));
        slot.countdown += set_aside;
        if set_aside == 0 || !has_missed {
            return set_aside > 0;
        }
        let is_close = (0..=STREAK_GAP_ITERATIONS).contains(&(self.streak.1 - left));
        self.streak = (if is_close { self.streak.0 + 1 } else { 1 }, left);
        let is_lost = self.streak.0 >= LOST_STREAK;
        if is_lost {
            self.give_up();
        }
        !is_lost
    }

    /// Where a miss of a sector suspends credit.
    pub fn alarm(&self) -> NonNull<Runahead> {
        self.slot
    }

    /// Gives back its memory. Its sections' buffers have gone.
    pub fn rest(&mut self) {
        self.batches.start_again();
        (self.rounds, self.is_ahead) = (Rounds::default(), false);
    }

    /// Makes the loop look ahead afresh at its next iteration.
    pub fn give_up(&mut self) {
        let left = self.left();
        self.batches.give_up(left);
        (self.slot().countdown, self.uncounted, self.is_ahead) = (0, 0, false);
        self.slot().set_aside = 0;
    }

    /// The same, after its sections have changed their modes.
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
            cycles: 0,
            is_local: false,
            prefetches: true,
            sector_misses: 0,
            rounds: Rounds::default(),
            is_ahead: false,
            has_moved: false,
            uncounted: 0,
            interval: 0,
            interval_left: 0,
            step: None,
            streak: (0, 0),
            standby_misses: 0,
        };
        let snapshots = std::iter::repeat_with(|| None).take(accesses).collect();
        Self {
            slices: slots.map(slice).collect(),
            first_faults: None,
            running: 0,
            full: false,
            wild_fuel: 0,
            anchored: vec![false; sections],
            snapshots,
            epoch: None,
        }
    }

    pub fn forget_pinned_objects(&mut self) {
        self.slices.iter_mut().for_each(|slice| slice.rounds.group_prefetch.forget_pinned_objects());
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

    /// A slice is about to run, from where the real loop is if `from_loop`. True if its views are out of date.
    pub fn start(&mut self, runahead: usize, from_loop: bool, epoch: u64) -> bool {
        (self.running, self.full, self.wild_fuel) = (runahead, false, 0);
        self.first_faults = None;
        if from_loop {
            self.anchored.fill(false);
        }
        self.epoch.replace(epoch) != Some(epoch)
    }

    /// Whether the real loop will soon make the access to `section` that the running slice makes at `order`, and none before it.
    #[inline]
    pub fn is_in_step(&mut self, section: usize, order: Order) -> bool {
        order.iteration() < ANCHOR_ITERATIONS
            && !self.slices[self.running].is_ahead
            && !std::mem::replace(&mut self.anchored[section], true)
    }

    /// Whether the running slice may turn to memory that is not mapped, now that the job has had so many faults.
    pub fn may_fault(&mut self, faults: u64) -> bool {
        faults - *self.first_faults.get_or_insert(faults) < MOST_FAULTS
    }

    /// The running slice's.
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

    /// Counts so many trips against the running slice, for a read of what is not the job's data. If it makes many of those
    /// and gets no further, it is going round in circles.
    pub fn spend(&mut self, fuel: i64, order: Order) {
        self.wild_fuel += fuel;
        let is_lost = self.wild_fuel
            > WILD_FUEL_PER_ITERATION * (WILD_HEAD_START_ITERATIONS + order.iteration().cast_signed() as i64);
        let slot = self.slices[self.running].slot();
        slot.fuel = if is_lost { 0 } else { slot.fuel - fuel };
    }

    pub fn snapshot(&mut self, access: usize) -> &mut Snapshot {
        self.epoch = None;
        self.snapshots[access].get_or_insert_with(Snapshot::new)
    }
}
