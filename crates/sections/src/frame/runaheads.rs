//! The state of a frame's runahead slices.

use std::ptr::NonNull;

use farside_abi::{Order, Runahead};
use farside_governor::batch::{Batches, Outcome};

use crate::readable::Snapshot;
use crate::runahead::{GroupPrefetch, Walk};

/// So many misses of sectors, none further from the last than this, mean that the loop is not where the slice went.
const LOST_STREAK: u32 = 4;
const STREAK_GAP_ITERATIONS: i64 = 4;
/// A stream may be read only for rows that pass a filter, or that have matched in a later round. Its first peek in so many
/// iterations tells it where a new chunk begins.
const ANCHOR_ITERATIONS: usize = 64;
/// More than any window.
const STANDBY_CREDIT: i64 = 1 << 50;
/// A relief costs the outer slice its window, which is worth a few misses.
const MOST_STANDBY_MISSES: u32 = 4;
/// A fault in a slice usually only spares the real loop one, and read-ahead keeps a sweep under this many in a run. A
/// slice that takes more has probably strayed.
const MOST_FAULTS: u64 = 16;
/// What a slice may spend on strays for each iteration that it gets through, and how many it starts with.
const STRAYED_FUEL: i64 = 2048;
const FIRST_STRAYS: i64 = 8;

/// One slice, and the real loop's place behind it.
pub(super) struct Lead {
    slot: NonNull<Runahead>,
    pub batches: Batches,
    /// The time that it has taken since the frame's last report.
    pub cycles: u64,
    /// Its last window needed nothing from lenders. Then it runs only if the governor says that it `prefetches`.
    pub is_local: bool,
    pub prefetches: bool,
    /// How many sectors the thread had missed when its last window began.
    pub sector_misses: usize,
    pub walk: Walk,
    /// The walk is for the window after the real loop's.
    pub is_ahead: bool,
    /// It has got further since the loop last asked for credit.
    pub has_moved: bool,
    /// Iterations of the real loop's window that it has not been given credit for yet, and how many it gets at a time.
    pub withheld: i64,
    pub instalment: i64,
    /// What is withheld of the current instalment, which is paid in steps if there is something to prefetch between them.
    owed: i64,
    step: Option<i64>,
    /// How many iterations close together have missed a sector, and what was left of the window at the last.
    streak: (u32, i64),
    /// How many accesses have missed since it last began to stand by.
    standby_misses: u32,
}

pub(super) struct Runaheads {
    pub leads: Vec<Lead>,
    /// The job's count of faults when the running slice first turned to memory that may not be mapped.
    first_faults: Option<u64>,
    /// The slice that is running, and whether it has run out of room.
    running: usize,
    full: bool,
    /// What it has spent on strays in this run.
    strayed_fuel: i64,
    /// By section: whether the stream knows where the real loop is. A window's first peek tells it.
    anchored: Vec<bool>,
    /// By access.
    snapshots: Vec<Option<Snapshot>>,
    /// The epoch of the stacks that slices' views cover; `None` if one covers a snapshot, which goes stale.
    epoch: Option<u64>,
}

impl Lead {
    #[inline]
    pub fn slot(&mut self) -> &mut Runahead {
        // SAFETY: compiled code is not running while the runtime is.
        unsafe { self.slot.as_mut() }
    }

    /// The iterations that are left of the real loop's window.
    #[inline]
    fn left(&mut self) -> i64 {
        self.slot().credit + self.slot().suspended + self.withheld
    }

    /// Starts the real loop on a window, which it gets in `instalments`. Its first iteration has begun already.
    pub fn open(&mut self, outcome: Outcome, instalments: i64) {
        self.batches.finish(outcome);
        self.withheld = outcome.visited.cast_signed() as i64;
        self.instalment = (self.withheld / instalments).max(1);
        self.step = self.walk.group_prefetch.hand_over(outcome.visited).and_then(|step| i64::try_from(step).ok());
        self.pay();
    }

    /// Gives the real loop its next instalment.
    pub fn pay(&mut self) {
        self.owed = self.instalment;
        self.pay_step();
    }

    /// Gives it more of the current one. False if it has had all of that.
    #[inline]
    pub fn pay_step(&mut self) -> bool {
        let iterations = self.owed.min(self.withheld).min(self.step.unwrap_or(i64::MAX));
        if iterations == 0 {
            return false;
        }
        (self.owed, self.withheld) = (self.owed - iterations, self.withheld - iterations);
        self.slot().credit = iterations - 1;
        if let Some(step) = self.step {
            let unwarmed = usize::try_from(self.withheld - step).unwrap_or(0);
            self.walk.group_prefetch.prefetch_up_to(self.batches.iterations().saturating_sub(unwarmed));
        }
        true
    }

    /// Which iteration of its window the real loop is in.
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
        (self.slot().credit, self.withheld, self.is_ahead, self.standby_misses) = (STANDBY_CREDIT, 0, false, 0);
    }

    /// Some gather has missed. A slice that stands by is called after a few such.
    pub fn hear_of_miss(&mut self) {
        if self.slot().credit > STANDBY_CREDIT / 2 {
            self.standby_misses += 1;
            if self.standby_misses >= MOST_STANDBY_MISSES {
                self.slot().credit = 0;
            }
        }
    }

    /// Whether it has stopped standing by because of misses. It says so once.
    pub fn is_summoned(&mut self) -> bool {
        std::mem::take(&mut self.standby_misses) >= MOST_STANDBY_MISSES
    }

    /// Restores the credit that was suspended. False if there was none, or if sectors have been missed so thickly that
    /// the rest of the window is given up.
    pub fn resume(&mut self) -> bool {
        let (left, slot) = (self.left(), self.slot());
        let (suspended, has_missed) = (std::mem::take(&mut slot.suspended), std::mem::take(&mut slot.has_missed));
        slot.credit += suspended;
        if suspended == 0 || !has_missed {
            return suspended > 0;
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
        (self.walk, self.is_ahead) = (Walk::default(), false);
    }

    /// Makes the loop look ahead afresh at its next iteration.
    pub fn give_up(&mut self) {
        let left = self.left();
        self.batches.give_up(left);
        (self.slot().credit, self.withheld, self.is_ahead) = (0, 0, false);
        self.slot().suspended = 0;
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
        let lead = |slot| Lead {
            slot,
            batches: Batches::default(),
            cycles: 0,
            is_local: false,
            prefetches: true,
            sector_misses: 0,
            walk: Walk::default(),
            is_ahead: false,
            has_moved: false,
            withheld: 0,
            instalment: 0,
            owed: 0,
            step: None,
            streak: (0, 0),
            standby_misses: 0,
        };
        let snapshots = std::iter::repeat_with(|| None).take(accesses).collect();
        Self {
            leads: slots.map(lead).collect(),
            first_faults: None,
            running: 0,
            full: false,
            strayed_fuel: 0,
            anchored: vec![false; sections],
            snapshots,
            epoch: None,
        }
    }

    pub fn forget_residents(&mut self) {
        self.leads.iter_mut().for_each(|lead| lead.walk.group_prefetch.forget_residents());
    }

    pub fn adopt(&mut self, frame: usize) {
        self.leads
            .iter_mut()
            .enumerate()
            .for_each(|(index, lead)| *lead.slot() = Runahead { frame, index, ..Runahead::default() });
    }

    #[inline]
    pub fn entered(&mut self) {
        for lead in &mut self.leads {
            let left = lead.left();
            lead.batches.entered(left);
        }
    }

    /// A slice is about to run, from where the real loop is if `from_loop`. True if its views are out of date.
    pub fn start(&mut self, runahead: usize, from_loop: bool, epoch: u64) -> bool {
        (self.running, self.full, self.strayed_fuel) = (runahead, false, 0);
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
            && !self.leads[self.running].is_ahead
            && !std::mem::replace(&mut self.anchored[section], true)
    }

    /// Whether the running slice may turn to memory that is not mapped, now that the job has had so many faults.
    pub fn may_fault(&mut self, faults: u64) -> bool {
        faults - *self.first_faults.get_or_insert(faults) < MOST_FAULTS
    }

    /// The running slice's.
    #[inline]
    pub fn group_prefetch(&mut self) -> &mut GroupPrefetch {
        &mut self.leads[self.running].walk.group_prefetch
    }

    /// Makes the running slice return, as there is no room for what it wants.
    pub fn stop(&mut self) {
        self.full = true;
        let slot = self.leads[self.running].slot();
        (slot.limit, slot.waiting_end, slot.fuel) = (0, 0, 0);
    }

    /// The running slice has returned. True if its round is over.
    pub fn returned(&mut self) -> bool {
        let lead = &mut self.leads[self.running];
        let slot = *lead.slot();
        lead.walk.absorb(&slot, self.full)
    }

    /// Counts so many trips against the running slice, for a read of what is not the job's data. If it makes many of those
    /// and gets no further, it is going round in circles.
    pub fn spend(&mut self, fuel: i64, order: Order) {
        self.strayed_fuel += fuel;
        let is_lost = self.strayed_fuel > STRAYED_FUEL * (FIRST_STRAYS + i64::from(order.0 >> 16));
        let slot = self.leads[self.running].slot();
        slot.fuel = if is_lost { 0 } else { slot.fuel - fuel };
    }

    pub fn snapshot(&mut self, access: usize) -> &mut Snapshot {
        self.epoch = None;
        self.snapshots[access].get_or_insert_with(Snapshot::new)
    }
}
