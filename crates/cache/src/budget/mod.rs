//! The local budget: who uses how much of it, and the frames that lines pass through.
//!
//! Memory is *charged* before it is touched and *refunded* after it is gone, so the charge is never below the truth.
//! A whole line's charge travels with its huge page, from the pool into a line and back.

pub mod crowding;
pub mod footprint;
pub mod grants;
pub mod slots;

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use farside_abi::LINE_BYTES;
use farside_governor::paging::victims::{Need, QueueEntry, Queues, Rank, Victim};
use farside_governor::processes::Hunger;

use crate::address::{FAR_BYTES, LineId};
use crate::budget::crowding::Crowding;
use crate::budget::footprint::{Footprint, MIN_LINE_BYTES, Measure, Replies};
use crate::budget::grants::Grants;
use crate::budget::slots::{Kind, Slots};
use crate::config::{Config, Standing};
use crate::stats::{Peaks, Usage};
use crate::sys::{self, Lock, Region};

/// Two aligned MiB of addresses that the program does not know, and the memory that is there.
#[derive(Debug)]
#[must_use = "a frame must go back to the budget"]
pub(crate) struct Frame {
    start: usize,
    /// It has just come from the kernel.
    pub is_zeroed: bool,
    /// As a slot, it had no page table, so a huge page could move in whole.
    pub is_bare: bool,
    /// Its memory has been a line's, so the kernel may refer to it.
    pub was_mapped: bool,
}

impl Frame {
    fn at(start: usize, is_bare: bool) -> Self {
        Self { start, is_zeroed: false, is_bare, was_mapped: false }
    }

    pub fn start(&self) -> usize {
        self.start
    }

    pub fn range(&self) -> Range<usize> {
        self.start..self.start + LINE_BYTES
    }
}

#[derive(Default)]
struct Ledger {
    charged_bytes: usize,
    borrowed_bytes: usize,
    /// The part of that which is held by grants.
    granted_bytes: usize,
    /// What a starving thread is waiting for. All others leave that much free.
    claimed_bytes: usize,
    /// How much may be cleaned ahead, in return for memory that was taken.
    cleaning_credit_bytes: isize,
    /// Frames with a huge page that no line uses. The last one is the warmest.
    pool: Vec<Frame>,
    slots: Slots,
    queues: Queues<LineId>,
    crowding: Crowding,
}

impl Ledger {
    fn lend(&mut self, bytes: usize, most_bytes: usize) -> bool {
        let fits = bytes <= most_bytes.saturating_sub(self.borrowed_bytes);
        self.borrowed_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// Twice what was taken, so that an empty reserve fills again.
    fn earn_cleaning(&mut self, taken_bytes: usize) {
        let credit_bytes = self.cleaning_credit_bytes.saturating_add_unsigned(2 * taken_bytes);
        self.cleaning_credit_bytes = credit_bytes.min(2 * LINE_BYTES.cast_signed());
    }
}

/// What every fault asks of the queues, to be read without their lock.
#[derive(Default)]
#[repr(align(128))]
struct Counts {
    stuck_bytes: AtomicUsize,
    split_lines: AtomicUsize,
    split_writes: AtomicUsize,
}

pub(crate) struct Budget {
    /// Boxed, so that its writes stay off the memory that every loop reads as it starts.
    ledger: Box<Lock<Ledger>>,
    counts: Box<Counts>,
    /// What the whole process may have.
    total_bytes: AtomicUsize,
    /// It warns beyond this, which is no less.
    bound_bytes: AtomicUsize,
    /// The highest that either has been.
    highest_bytes: AtomicUsize,
    /// What the rest of the process leaves of the total.
    left_bytes: AtomicUsize,
    /// The most that may be charged: what is left, but never less than is borrowed, is conceded to stuck lines, and lines need.
    capacity_bytes: AtomicUsize,
    /// How many measures have been applied.
    measures: AtomicUsize,
    is_recycling: AtomicBool,
    region: Region,
    /// The size of the far heap.
    committed_bytes: AtomicUsize,
    /// A line has had to give up its memory.
    was_short: AtomicBool,
    config: &'static Config,
    footprint: Footprint,
    pub grants: Box<Grants>,
    pub hunger: Box<Hunger>,
}

/// A thread's attempts to get memory. After many it claims what it needs, so that small takers cannot starve it.
pub(crate) struct Attempts<'a> {
    budget: &'a Budget,
    failures: u32,
    has_claim: bool,
}

/// A victim that other threads pass over while this lives.
pub(crate) struct Taken<'a> {
    budget: &'a Budget,
    pub victim: Victim<LineId>,
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        self.budget.ledger.lock().queues.put_back(self.victim);
    }
}

impl Budget {
    pub fn new(config: &'static Config) -> io::Result<Self> {
        let budget_bytes = config.max_budget_bytes.min(FAR_BYTES);
        let region = Region::aligned((budget_bytes / LINE_BYTES + config.sparse_slots) * LINE_BYTES)?.for_frames()?;
        Ok(Self {
            ledger: Box::new(Lock::new(Ledger { slots: Slots::new(region.range()), ..Ledger::default() })),
            counts: Box::default(),
            total_bytes: AtomicUsize::new(config.budget_bytes),
            bound_bytes: AtomicUsize::new(config.budget_bytes),
            highest_bytes: AtomicUsize::new(config.budget_bytes),
            left_bytes: AtomicUsize::new(0),
            capacity_bytes: AtomicUsize::new(0),
            measures: AtomicUsize::new(0),
            is_recycling: AtomicBool::new(true),
            region,
            committed_bytes: AtomicUsize::new(0),
            was_short: AtomicBool::new(false),
            config,
            footprint: Footprint::default(),
            grants: Box::default(),
            hunger: Box::default(),
        })
    }

    pub fn far_addresses(&self) -> Range<usize> {
        self.config.addresses.clone()
    }

    /// The addresses of all frames.
    pub fn frames(&self) -> Range<usize> {
        self.region.range()
    }

    pub fn total_bytes(&self) -> usize {
        self.total_bytes.load(Relaxed)
    }

    pub fn highest_bytes(&self) -> usize {
        self.highest_bytes.load(Relaxed)
    }

    /// The frames' addresses set the limit. The sockets stay sized for the first total.
    pub fn set_total_bytes(&self, bytes: usize) {
        let bytes = bytes.min(self.config.max_budget_bytes);
        let bound_bytes = self.bound_bytes.fetch_max(bytes, Relaxed).max(bytes);
        self.highest_bytes.fetch_max(bound_bytes, Relaxed);
        self.total_bytes.store(bytes, Relaxed);
    }

    pub fn has_room_ahead(&self, reservations: usize) -> bool {
        self.ledger.lock().queues.has_room_ahead(self.capacity_bytes(), reservations)
    }

    #[inline]
    pub fn capacity_bytes(&self) -> usize {
        self.capacity_bytes.load(Relaxed)
    }

    /// Whether compiled loops should run their original code, because all that is allocated fits locally.
    #[inline]
    pub fn is_roomy(&self) -> bool {
        self.fits_locally() || !self.config.sections
    }

    /// Programs allocate more than they touch, so until memory has once run short a half more is taken to fit.
    #[inline]
    pub fn fits_locally(&self) -> bool {
        let capacity_bytes = self.capacity_bytes();
        let hope_bytes = if self.was_short.load(Relaxed) { 0 } else { capacity_bytes / 2 };
        self.committed_bytes.load(Relaxed) <= capacity_bytes + hope_bytes
    }

    /// Whether the rest of the process leaves less than lines and buffers must have.
    pub fn overflows(&self) -> bool {
        self.left_bytes.load(Relaxed) < self.ledger.lock().borrowed_bytes + MIN_LINE_BYTES
    }

    pub fn note_shortage(&self) {
        if !self.was_short.load(Relaxed) {
            self.was_short.store(true, Relaxed);
        }
    }

    pub fn committed_bytes(&self) -> usize {
        self.committed_bytes.load(Relaxed)
    }

    /// Only the holder of the address space's lock calls this.
    pub fn set_committed_bytes(&self, bytes: usize) {
        self.committed_bytes.store(bytes, Relaxed);
    }

    /// The highest measures so far.
    pub fn peaks(&self) -> Peaks {
        let Footprint { total, page_tables, sockets, .. } = &self.footprint;
        let (page_table_bytes, socket_bytes) = (page_tables.peak_bytes(), sockets.peak_bytes());
        Peaks { total_bytes: total.peak_bytes(), page_table_bytes, socket_bytes }
    }

    /// Gives lines and buffers what a measure leaves of the budget. `other_bytes` and `socket_bytes` are the highest of
    /// the recent measures: the first is often measured too low, and the second comes in bursts.
    pub fn apply_measure(&self, measure: &Measure, other_bytes: usize, socket_bytes: usize) {
        let (bound_bytes, stuck_bytes) = (self.bound_bytes.load(Relaxed), self.counts.stuck_bytes.load(Relaxed));
        self.footprint.record(measure, other_bytes);
        // The kernel's peak shows what passes between two measures, but it may be from before the bound has fallen.
        let peak_bytes = if bound_bytes == self.highest_bytes() { measure.size.peak_bytes } else { 0 };
        self.footprint.check(measure.local_bytes().max(peak_bytes), bound_bytes, stuck_bytes);

        let fixed_bytes = || self.footprint.set_aside(self.total_bytes(), socket_bytes);
        let standing = Standing {
            local_bytes: measure.local_bytes(),
            file_bytes: measure.size.file_bytes,
            fixed_bytes: fixed_bytes(),
            cached_bytes: measure.charged_bytes,
            stuck_bytes,
            heap_bytes: self.committed_bytes(),
            is_starved: self.hunger.is_starved(),
            is_evicting: self.bytes_in(&[Rank::Writing]) > 0,
        };
        if let Some(share) = (self.config.share)(standing) {
            self.bound_bytes.store(share.bound_bytes, Relaxed);
            self.set_total_bytes(share.bytes);
        }
        let (left_bytes, mut ledger) = (self.total_bytes().saturating_sub(fixed_bytes()), self.ledger.lock());
        let room_bytes = left_bytes.saturating_sub(ledger.borrowed_bytes + MIN_LINE_BYTES);
        ledger.crowding.observe(sys::now_ns(), stuck_bytes, room_bytes);
        drop(ledger);
        self.set_capacity(left_bytes);
        self.measures.fetch_add(1, SeqCst);
    }

    /// Waits for one that begins after the call.
    pub fn await_measure(&self) {
        let before = self.measures.load(SeqCst);
        while self.measures.load(SeqCst) < before + 2 {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
    }

    pub fn replies(&self) -> &Replies {
        &self.footprint.replies
    }

    /// Counts a reply that is about to be asked for. What the sockets' allowance lacks for it comes out of the capacity at once.
    pub fn expect_reply(&self, bytes: usize) {
        let lacking_bytes = self.replies().add(bytes);
        if lacking_bytes > 0 {
            self.lower_capacity(lacking_bytes);
        }
    }

    fn lower_capacity(&self, bytes: usize) {
        self.set_capacity(self.left_bytes.load(Relaxed).saturating_sub(bytes));
    }

    fn set_capacity(&self, bytes: usize) {
        self.left_bytes.store(bytes, Relaxed);
        let ledger = self.ledger.lock();
        let least_bytes = ledger.borrowed_bytes + ledger.crowding.conceded_bytes() + MIN_LINE_BYTES;
        self.capacity_bytes.store(bytes.max(least_bytes), Relaxed);
    }

    /// Gives lines room beside the stuck ones, from the next measure on.
    pub fn concede_to_stuck_lines(&self) {
        self.ledger.lock().crowding.note_starvation();
    }

    /// Turns a charge into a smaller capacity, until the next measure sets that afresh.
    pub fn give_up(&self, bytes: usize) {
        self.lower_capacity(bytes);
        self.refund(bytes);
    }

    pub fn charged_bytes(&self) -> usize {
        self.ledger.lock().charged_bytes
    }

    pub fn attempts(&self) -> Attempts<'_> {
        Attempts { budget: self, failures: 0, has_claim: false }
    }

    /// Charges `bytes`, unless that would exceed the capacity by more than `most_bytes`.
    pub fn overdraw(&self, bytes: usize, most_bytes: usize) -> bool {
        let mut ledger = self.ledger.lock();
        let fits = ledger.charged_bytes + bytes <= self.capacity_bytes() + most_bytes;
        ledger.charged_bytes += if fits { bytes } else { 0 };
        fits
    }

    /// Whether a frame would not fit even if every line that is not stuck were gone.
    pub fn is_full_of_stuck_lines(&self) -> bool {
        let stuck_bytes = self.counts.stuck_bytes.load(Relaxed);
        stuck_bytes > 0 && stuck_bytes + self.ledger.lock().borrowed_bytes + LINE_BYTES > self.capacity_bytes()
    }

    pub fn refund(&self, bytes: usize) {
        self.ledger.lock().charged_bytes -= bytes;
    }

    /// A frame with no memory and no charge.
    pub fn slot(&self, wanted: Kind) -> Frame {
        let (start, is_bare) = self.ledger.lock().slots.take(wanted);
        Frame::at(start, is_bare)
    }

    /// Takes back a frame whose memory has been moved away.
    pub fn return_slot(&self, frame: Frame, kind: Kind) {
        self.ledger.lock().slots.put(frame.start, kind);
    }

    /// Takes back a full frame, with its charge, for the next line to use.
    pub fn recycle(&self, frame: Frame) {
        if self.is_recycling() {
            self.pool(frame);
        } else {
            self.release(frame, LINE_BYTES);
        }
    }

    /// Like [`Self::recycle`], for a frame to which the kernel cannot refer.
    pub fn pool(&self, frame: Frame) {
        self.ledger.lock().pool.push(Frame::at(frame.start, false));
    }

    pub fn is_recycling(&self) -> bool {
        self.is_recycling.load(SeqCst)
    }

    /// Makes `recycle` give memory back to the kernel, for good.
    pub fn stop_recycling(&self) {
        self.is_recycling.store(false, SeqCst);
    }

    /// Gives a frame's memory, for which `bytes` were charged, back to the kernel.
    pub fn release(&self, frame: Frame, bytes: usize) {
        // SAFETY: the frame is ours by value, so nobody needs its bytes.
        unsafe { sys::drop_pages(&frame.range()) };
        self.return_slot(frame, if bytes == LINE_BYTES { Kind::Emptied } else { Kind::Used });
        self.refund(bytes);
    }

    /// Releases a pooled frame if `bytes` more do not fit otherwise, and says whether it did.
    pub fn trim_pool(&self, bytes: usize) -> bool {
        let mut ledger = self.ledger.lock();
        let is_short = ledger.charged_bytes + ledger.claimed_bytes + bytes > self.capacity_bytes();
        let frame = if is_short { ledger.pool.pop() } else { None };
        drop(ledger);
        frame.map(|frame| self.release(frame, LINE_BYTES)).is_some()
    }

    /// Notes that `bytes` more are borrowed, unless that would be more than `most_eighths` of the capacity.
    pub fn begin_loan(&self, bytes: usize, most_eighths: usize) -> bool {
        let mut ledger = self.ledger.lock();
        let capacity_bytes = self.lendable_bytes(&ledger);
        let share_bytes = capacity_bytes / 8 * most_eighths;
        let most_bytes = (share_bytes + ledger.granted_bytes).min(share_bytes.max(capacity_bytes - MIN_LINE_BYTES));
        self.lend(&mut ledger, bytes, most_bytes, share_bytes)
    }

    /// The capacity without what is conceded to stuck lines. Loans of that would raise the capacity, and so allow more loans.
    fn lendable_bytes(&self, ledger: &Ledger) -> usize {
        self.capacity_bytes().saturating_sub(ledger.crowding.conceded_bytes()).max(MIN_LINE_BYTES)
    }

    /// Lends up to `most_bytes` in all. Were nothing granted, that limit would be `ungranted_bytes`.
    fn lend(&self, ledger: &mut Ledger, bytes: usize, most_bytes: usize, ungranted_bytes: usize) -> bool {
        let fits = ledger.lend(bytes, most_bytes);
        if !fits && bytes <= ungranted_bytes.saturating_sub(ledger.borrowed_bytes - ledger.granted_bytes) {
            self.grants.note_refusal(bytes);
        }
        fits
    }

    /// A loan for sectors, which may have all that lines can do without: their loops have no other way to run.
    pub fn begin_vital_loan(&self, bytes: usize) -> bool {
        let mut ledger = self.ledger.lock();
        let most_bytes = self.lendable_bytes(&ledger).saturating_sub(MIN_LINE_BYTES);
        self.lend(&mut ledger, bytes, most_bytes, most_bytes)
    }

    pub fn end_loan(&self, bytes: usize) {
        self.ledger.lock().borrowed_bytes -= bytes;
    }

    pub fn begin_granted_loan(&self, bytes: usize) -> bool {
        let mut ledger = self.ledger.lock();
        let fits = ledger.lend(bytes, self.left_bytes.load(Relaxed).saturating_sub(MIN_LINE_BYTES));
        ledger.granted_bytes += if fits { bytes } else { 0 };
        fits
    }

    pub fn end_granted_loan(&self, bytes: usize) {
        self.ledger.lock().granted_bytes -= bytes;
        self.end_loan(bytes);
    }

    /// Brings the grants up to date. They are not cut from the capacity, as what they hold would keep that up.
    pub fn divide(&self) {
        let Usage { pinned_bytes, buffer_bytes, granted_bytes, .. } = self.usage();
        self.grants.divide(self.left_bytes.load(Relaxed).saturating_sub(pinned_bytes + buffer_bytes - granted_bytes));
    }

    pub fn requeue(&self, line: LineId, old: Option<QueueEntry>, new: Option<QueueEntry>) {
        let queues = &mut self.ledger.lock().queues;
        queues.update(line, old, new);
        self.counts.stuck_bytes.store(queues.bytes(Rank::Stuck), Relaxed);
        self.counts.split_lines.store(queues.split_lines(), Relaxed);
        self.counts.split_writes.store(queues.split_writes(), Relaxed);
    }

    pub fn has_victim(&self, need: Need) -> bool {
        self.ledger.lock().queues.victim(need, self.capacity_bytes(), sys::now_ns()).is_some()
    }

    pub fn victim(&self, need: Need) -> Option<Taken<'_>> {
        self.take(|ledger| ledger.queues.victim(need, self.capacity_bytes(), sys::now_ns()))
    }

    fn take(&self, choose: impl FnOnce(&mut Ledger) -> Option<Victim<LineId>>) -> Option<Taken<'_>> {
        let mut ledger = self.ledger.lock();
        let victim = choose(&mut ledger)?;
        ledger.queues.take(victim);
        Some(Taken { budget: self, victim })
    }

    /// The oldest line that is mapped in part, if there are at least `most_lines` of those.
    pub fn surplus_split_line(&self, most_lines: usize) -> Option<Taken<'_>> {
        (self.counts.split_lines.load(Relaxed) >= most_lines)
            .then(|| self.take(|ledger| ledger.queues.oldest_split_line()))?
    }

    pub fn parking_bytes(&self) -> usize {
        self.ledger.lock().queues.parking_bytes()
    }

    /// How many write-backs of parts of lines are in flight.
    pub fn split_writes(&self) -> usize {
        self.counts.split_writes.load(Relaxed)
    }

    pub fn lines(&self, ranks: &[Rank]) -> Vec<LineId> {
        self.ledger.lock().queues.lines(ranks)
    }

    /// Every line that uses memory.
    pub fn all_lines(&self) -> Vec<LineId> {
        self.lines(&Rank::ALL)
    }

    pub fn bytes_in(&self, ranks: &[Rank]) -> usize {
        let ledger = self.ledger.lock();
        ranks.iter().map(|&rank| ledger.queues.bytes(rank)).sum()
    }

    /// The line to clean ahead of need, if the reserve is low: what is free or spare, or soon will be.
    ///
    /// Only taking memory earns such cleaning. Mapping a spare again also lowers the reserve, but if that unmapped
    /// another line, a working set that just fits would be unmapped and mapped for ever.
    pub fn victim_ahead(&self, parked_bytes: usize) -> Option<Taken<'_>> {
        let capacity_bytes = self.capacity_bytes();
        self.take(|ledger| {
            let free_bytes =
                (capacity_bytes + ledger.pool.len() * LINE_BYTES).wrapping_sub(ledger.charged_bytes + parked_bytes);
            let is_low = ledger.queues.is_reserve_low(capacity_bytes, free_bytes.cast_signed());
            if !is_low || ledger.cleaning_credit_bytes <= 0 {
                return None;
            }
            let victim = ledger.queues.victim(Need::Cleaning, capacity_bytes, sys::now_ns())?;
            ledger.cleaning_credit_bytes -= victim.bytes.cast_signed();
            Some(victim)
        })
    }

    pub fn usage(&self) -> Usage {
        let ledger = self.ledger.lock();
        let sum = |ranks: &[Rank]| ranks.iter().map(|&rank| ledger.queues.bytes(rank)).sum();
        Usage {
            pinned_bytes: sum(&[Rank::Pinned]),
            mapped_bytes: sum(&[
                Rank::Ordinary,
                Rank::Held,
                Rank::Prefetched,
                Rank::Reserved,
                Rank::Fetching,
                Rank::Writing,
                Rank::Spare,
                Rank::Stuck,
            ]),
            fallback_bytes: sum(&[Rank::Split]),
            buffer_bytes: ledger.borrowed_bytes,
            granted_bytes: ledger.granted_bytes,
            other_bytes: self.footprint.other.bytes(),
            page_table_bytes: self.footprint.page_tables.bytes(),
            socket_bytes: self.footprint.sockets.bytes(),
        }
    }
}

impl Attempts<'_> {
    const FAILURES_BEFORE_CLAIM: u32 = 16;

    /// Charges `bytes`, if they fit.
    pub fn charge(&mut self, bytes: usize) -> bool {
        let mut ledger = self.budget.ledger.lock();
        let fits = self.fits(&ledger, bytes);
        if fits {
            ledger.charged_bytes += bytes;
            ledger.earn_cleaning(bytes);
        } else {
            self.failures += 1;
            if self.failures >= Self::FAILURES_BEFORE_CLAIM && ledger.claimed_bytes == 0 {
                (ledger.claimed_bytes, self.has_claim) = (bytes, true);
            }
        }
        fits
    }

    /// A full frame: a pooled one, else a fresh one if it fits.
    pub fn frame(&mut self) -> Option<Frame> {
        let mut ledger = self.budget.ledger.lock();
        let pooled = if self.fits(&ledger, 0) { ledger.pool.pop() } else { None };
        if pooled.is_some() {
            ledger.earn_cleaning(LINE_BYTES);
        }
        drop(ledger);
        pooled.or_else(|| {
            let frame = self.charge(LINE_BYTES).then(|| self.budget.slot(Kind::Emptied))?;
            sys::populate(&frame.range()).unwrap_or_else(|error| sys::broken("get local memory", &error));
            Some(Frame { is_zeroed: true, ..frame })
        })
    }

    fn fits(&self, ledger: &Ledger, bytes: usize) -> bool {
        let others = if self.has_claim { 0 } else { ledger.claimed_bytes };
        ledger.charged_bytes + others + bytes <= self.budget.capacity_bytes()
    }
}

impl Drop for Attempts<'_> {
    fn drop(&mut self) {
        if self.has_claim {
            self.budget.ledger.lock().claimed_bytes = 0;
        }
    }
}
