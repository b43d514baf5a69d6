//! Measures one thread's progress through one version of one nest, and reports it to the nest's governor.
//!
//! Compiled code counts iterations, and calls the runtime when it has used up its *allowance*. The meter sizes the
//! allowance so that those calls come a few times a millisecond. Time between them counts even if the thread spent it
//! outside the nest, since a way of running the nest may well slow down the code around it.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use farside_abi::UNTIMED_ALLOWANCE;
use farside_governor::congestion::{LASTS_FOR_WAITS, LONG_WAIT, Thrift, Transfers};
use farside_governor::trials::{Excuse, PATIENT_COST, PERIOD, Report};

use super::modes::{GENERAL, Governed, Modes, SHARING, VERSION};
use crate::job::Job;

/// The time between reports. It is also the longest that a signal or a change of mode should wait.
const REPORT_GAP: Duration = Duration::from_millis(1);
/// Iterations in a new mode may each take a round trip, so it starts with few.
const FIRST_ALLOWANCE: usize = 8;
/// A poll then costs under 1% of the quickest loops. More would delay the news that a loop has begun to fault.
const MAX_ALLOWANCE: usize = UNTIMED_ALLOWANCE / 4;

/// The general version beats a plan only if misses take this fraction of the time, or the overhead is this many times the
/// program's own time.
const GENERAL_MISS_DIVISOR: u32 = 4;
const GENERAL_OVERHEAD: u32 = 12;
/// An unplanned loop with longer iterations only drives other loops, which have governors of their own. After one such
/// iteration, a loop is taken for a driver for so many times as long.
const LONGEST_GENERAL_ITERATION: Duration = Duration::from_millis(50);
const DRIVING_FACTOR: u32 = 2;

/// A reading of the processor's time-stamp counter, which takes half as long as reading a clock. It stands still during
/// an [investment](invest).
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch(u64);

impl Stopwatch {
    #[inline]
    pub fn start() -> Self {
        Self(time_stamp().wrapping_sub(THREAD.with(|thread| thread.invested_cycles.get())))
    }

    #[inline]
    pub fn cycles(self) -> u64 {
        Self::start().0.saturating_sub(self.0)
    }

    /// The same for a call into the runtime, whose time counts as this thread's overhead.
    #[inline]
    pub fn overhead_cycles(self) -> u64 {
        let cycles = self.cycles();
        add_overhead(cycles);
        cycles
    }

    /// Ends a wait for a buffer.
    pub fn end_wait(self) {
        THREAD.with(|thread| {
            thread.waits.set(thread.waits.get() + 1);
            thread.wait_cycles.set(thread.wait_cycles.get() + self.cycles());
        });
    }

    /// Ends a call into the shared cache. Such calls belong to no frame.
    #[inline]
    pub fn charge_shared_cache(self) {
        let cycles = self.overhead_cycles();
        THREAD.with(|thread| thread.sharing_cycles.set(thread.sharing_cycles.get() + cycles));
    }
}

/// The time stamp until which the job is taken to suffer [congestion](farside_governor::congestion).
static CONGESTED_UNTIL: AtomicU64 = AtomicU64::new(0);

/// How often this thread has waited for a buffer since it last asked.
pub(crate) fn take_waits() -> u64 {
    THREAD.with(|thread| thread.waits.take())
}

/// The thread is waiting for something that nobody had asked for, until this is dropped.
pub(crate) struct MissWatch(pub Stopwatch);

impl Drop for MissWatch {
    fn drop(&mut self) {
        THREAD.with(|thread| thread.miss_cycles.set(thread.miss_cycles.get() + self.0.cycles()));
    }
}

/// Counts time that this thread has spent in the runtime.
#[inline]
pub(crate) fn add_overhead(cycles: u64) {
    THREAD.with(|thread| thread.overhead_cycles.set(thread.overhead_cycles.get() + cycles));
}

#[inline]
fn time_stamp() -> u64 {
    // SAFETY: every x86-64 has the instruction.
    unsafe { std::arch::x86_64::_rdtsc() }
}

/// Runs work that is paid for once and serves for long, such as pinning an object. It is left out of all reports, since
/// it says nothing about the cost of the next iteration.
pub(crate) fn invest(work: impl FnOnce()) {
    let stopwatch = Stopwatch::start();
    work();
    THREAD.with(|thread| thread.invested_cycles.set(thread.invested_cycles.get() + stopwatch.cycles()));
}

/// How many threads are loading objects that are pinned, and the time stamp at which the last one finished.
static LOADING_THREADS: AtomicUsize = AtomicUsize::new(0);
static LOADED_AT: AtomicU64 = AtomicU64::new(0);

/// While this lives, an [investment](invest) is filling the job's links. The other threads wait behind it, so their reports
/// are left out too.
pub(crate) struct Loading(());

impl Loading {
    pub fn begin() -> Self {
        LOADING_THREADS.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for Loading {
    fn drop(&mut self) {
        LOADED_AT.store(time_stamp(), Relaxed);
        LOADING_THREADS.fetch_sub(1, Relaxed);
    }
}

fn was_loading_since(time_stamp: u64) -> bool {
    LOADING_THREADS.load(Relaxed) > 0 || LOADED_AT.load(Relaxed) > time_stamp
}

struct Thread {
    invested_cycles: Cell<u64>,
    /// All that the thread has spent in calls from compiled code, and the part that the shared cache took.
    overhead_cycles: Cell<u64>,
    sharing_cycles: Cell<u64>,
    /// The part that misses took, of either kind.
    miss_cycles: Cell<u64>,
    /// Its waits for buffers: how many since its last report, and all the time that they have taken.
    waits: Cell<u64>,
    wait_cycles: Cell<u64>,
    /// The iterations that it has run of nests that have a plan.
    planned_iterations: Cell<usize>,
    /// Until when it does without the shared cache. That lapses by itself, as nobody says when a nest is over for good.
    declines_sharing_until: Cell<Option<Duration>>,
}

thread_local! {
    static THREAD: Thread = const {
        Thread { invested_cycles: Cell::new(0), overhead_cycles: Cell::new(0), sharing_cycles: Cell::new(0), miss_cycles: Cell::new(0), waits: Cell::new(0), wait_cycles: Cell::new(0), planned_iterations: Cell::new(0), declines_sharing_until: Cell::new(None) }
    };
}

/// Whether the nest that this thread ran last is being served without the shared cache.
#[inline]
pub(crate) fn declines_sharing() -> bool {
    THREAD.with(|thread| thread.declines_sharing_until.get().is_some())
}

/// Lets [`declines_sharing`] lapse, if no nest has renewed it lately.
pub(crate) fn expire_declining(now: Duration) {
    THREAD
        .with(|thread| thread.declines_sharing_until.set(thread.declines_sharing_until.get().filter(|&end| now < end)));
}

/// The running totals at the start of a report.
#[derive(Clone, Copy)]
struct Totals {
    now: Duration,
    time_stamp: u64,
    stopwatch: Stopwatch,
    overhead_cycles: u64,
    sharing_cycles: u64,
    miss_cycles: u64,
    wait_cycles: u64,
    planned_iterations: usize,
    fault_time: Duration,
    stall_time: Duration,
}

impl Totals {
    fn read(now: Duration) -> Self {
        let (overhead_cycles, sharing_cycles) =
            THREAD.with(|thread| (thread.overhead_cycles.get(), thread.sharing_cycles.get()));
        Self {
            now,
            time_stamp: time_stamp(),
            stopwatch: Stopwatch::start(),
            overhead_cycles,
            sharing_cycles,
            miss_cycles: THREAD.with(|thread| thread.miss_cycles.get()),
            wait_cycles: THREAD.with(|thread| thread.wait_cycles.get()),
            planned_iterations: THREAD.with(|thread| thread.planned_iterations.get()),
            fault_time: farside_sampler::own_fault_time(),
            stall_time: farside_cache::own_stall_time(),
        }
    }
}

pub(crate) struct Meter {
    job: &'static Job,
    pub governed: &'static Governed,
    /// The modes that the thread is running in.
    pub modes: Modes,
    pub allowance: usize,
    polled_at: Duration,
    began: Totals,
    /// Since the last report.
    pub iterations: usize,
    /// The thread has been outside the nest since the report began.
    pub has_left: bool,
    /// This is its first report in these modes. It is not handed in, as it mostly shows the cost of changing them.
    is_first: bool,
    /// See [`LONGEST_GENERAL_ITERATION`].
    drives_until: Duration,
    thrift: Thrift,
}

impl Meter {
    pub fn new(job: &'static Job, governed: &'static Governed) -> Self {
        let (now, modes) = (job.now(), governed.modes());
        let began = Totals::read(now);
        Self {
            job,
            governed,
            modes,
            allowance: FIRST_ALLOWANCE,
            polled_at: now,
            began,
            iterations: 0,
            has_left: false,
            is_first: true,
            drives_until: Duration::ZERO,
            thrift: Thrift::default(),
        }
    }

    /// Whether the governor has changed the modes since they were adopted.
    #[inline]
    pub fn is_outdated(&self) -> bool {
        self.governed.generation() != self.modes.generation
    }

    /// Takes the governor's modes. The caller puts them into effect, and then [restarts](Self::restart).
    pub fn adopt(&mut self) {
        // Other versions would recall the general one's lines one at a time, which takes hundreds of times as long.
        if self.modes.is_general() && !self.governed.modes().is_general() {
            invest(|| self.job.cache.sharing.recall_all());
        }
        (self.modes, self.allowance, self.is_first) = (self.governed.modes(), FIRST_ALLOWANCE, true);
        self.apply_sharing(self.job.now());
    }

    /// Forgets what has been measured since the last report.
    pub fn restart(&mut self) {
        self.polled_at = self.job.now();
        (self.began, self.iterations, self.has_left) = (Totals::read(self.polled_at), 0, false);
    }

    /// The thread has used up its allowance, after so many iterations. True if a report is due.
    pub fn count(&mut self, iterations: usize) -> bool {
        let now = self.job.now();
        let gap = now - std::mem::replace(&mut self.polled_at, now);
        self.iterations += iterations;
        if self.governed.has_plan {
            THREAD.with(|thread| thread.planned_iterations.set(thread.planned_iterations.get() + iterations));
        }
        let fitting = iterations as u128 * (REPORT_GAP / 2).as_nanos() / gap.as_nanos().max(1);
        self.allowance = usize::try_from(fitting).unwrap_or(usize::MAX).min(2 * self.allowance).clamp(1, MAX_ALLOWANCE);
        now - self.began.now >= REPORT_GAP
    }

    /// For how long the thread has waited since the last report.
    pub fn stalled_cycles(&self) -> u64 {
        let (began, ended) = (self.began, Totals::read(self.polled_at));
        let cycles = u128::from(ended.time_stamp.saturating_sub(began.time_stamp));
        let stalled =
            cycles * (ended.stall_time - began.stall_time).as_nanos() / (ended.now - began.now).as_nanos().max(1);
        stalled.try_into().unwrap_or(u64::MAX)
    }

    /// Reports, and starts on the next report. `cycles` has each choice's overhead, as far as the frame knows it.
    pub fn report(&mut self, mut cycles: Vec<Option<u64>>, transfers: Transfers) {
        let (began, ended) = (self.began, Totals::read(self.polled_at));
        let all_cycles = ended.time_stamp.saturating_sub(began.time_stamp).max(1);
        let to_time = |cycles: u64| (ended.now - began.now).mul_f64(cycles.min(all_cycles) as f64 / all_cycles as f64);
        let time = to_time(began.stopwatch.cycles());
        let fault_time = ended.fault_time.saturating_sub(began.fault_time);
        let overhead = to_time(ended.overhead_cycles - began.overhead_cycles) + fault_time;
        let own_time = time.saturating_sub(overhead);

        if own_time > LONGEST_GENERAL_ITERATION && !self.governed.has_plan {
            self.drives_until = ended.now + DRIVING_FACTOR * own_time;
        }
        if !self.governed.has_plan {
            let iterations = ended.planned_iterations - began.planned_iterations;
            self.drives_until = driving_after(self.drives_until, began.now..ended.now, iterations);
        }
        // A thread that has been busy elsewhere for long, if only in other nests' sections, says nothing about this nest.
        let sharing_cycles = ended.sharing_cycles - began.sharing_cycles;
        let blamed = match self.governed.has_plan {
            true => to_time(cycles[VERSION].unwrap_or(0) + sharing_cycles) + fault_time,
            false => overhead,
        };
        let was_present = !self.has_left || time.saturating_sub(blamed) < blamed.max(2 * PERIOD);
        let misses = to_time(ended.miss_cycles - began.miss_cycles) + fault_time;
        let wait_cycles = ended.wait_cycles - began.wait_cycles;
        // A thread that has left may have added up many short waits in other nests.
        if to_time(wait_cycles) >= LONG_WAIT && was_present {
            CONGESTED_UNTIL.fetch_max(ended.time_stamp + LASTS_FOR_WAITS * wait_cycles, Relaxed);
        }
        self.thrift.add(transfers, time, misses);
        let is_congested = began.time_stamp < CONGESTED_UNTIL.load(Relaxed) && self.thrift.is_thrifty();
        let excuse = was_loading_since(began.time_stamp).then_some(Excuse::Loading);
        let excuse = excuse.or(is_congested.then_some(Excuse::Congestion));
        if !std::mem::take(&mut self.is_first) && was_present {
            cycles[SHARING] = Some(cycles[SHARING].unwrap_or(0) + sharing_cycles);
            let mut overheads: Vec<_> = cycles.into_iter().map(|cycles| cycles.map(to_time)).collect();
            overheads[VERSION] = Some(blamed);
            if self.modes.is_general() {
                overheads.fill(None);
            }
            let may_gain = (misses > time / GENERAL_MISS_DIVISOR || overhead > GENERAL_OVERHEAD * own_time)
                && ended.now > self.drives_until;
            overheads[GENERAL] = (self.modes.is_general() || may_gain).then_some(overhead);
            let report = Report { now: ended.now, time, work: self.iterations as u64, own_time, overheads };
            self.governed.report(&self.job.config.governing, &self.modes, &report, excuse);
        }
        self.apply_sharing(ended.now);
        (self.began, self.iterations, self.has_left) = (ended, 0, false);
    }

    fn apply_sharing(&self, now: Duration) {
        // Without its runahead slice, a nest's own use of the shared cache would cost a round trip for each sector.
        let needs_slice = self.governed.has_shared_sections;
        let declines = !self.modes.shares() || needs_slice && self.modes.is_original() && !self.modes.is_general();
        if declines || needs_slice || self.modes.is_general() {
            THREAD.with(|thread| thread.declines_sharing_until.set(declines.then_some(now + 2 * PERIOD)));
        }
    }
}

/// Until when a loop is taken for a driver, once planned nests have run so many `iterations` in `span`. Its general version would take
/// those over at [`PATIENT_COST`] each, and could not be left before its own iteration ends. In a recursion that may be the job's end.
fn driving_after(until: Duration, span: std::ops::Range<Duration>, iterations: usize) -> Duration {
    let cost = PATIENT_COST * iterations.try_into().unwrap_or(u32::MAX);
    until.max((until.max(span.start) + cost).min(span.end + DRIVING_FACTOR * LONGEST_GENERAL_ITERATION))
}

/// A thread's meter for the original version of a nest, which has no frame.
pub(crate) struct OriginalMeter {
    meter: Meter,
    iterations: usize,
}

impl OriginalMeter {
    pub fn new(job: &'static Job, governed: &'static Governed) -> Self {
        Self { meter: Meter::new(job, governed), iterations: 0 }
    }

    pub fn is_general(&self) -> bool {
        self.meter.modes.is_general()
    }

    /// What is left of its allowance, unless the modes have changed.
    #[inline]
    pub fn allowance(&self) -> Option<usize> {
        (!self.meter.is_outdated()).then(|| self.meter.allowance - self.iterations)
    }

    /// Starts afresh in the governor's modes, and returns the first allowance.
    pub fn adopt(&mut self) -> usize {
        self.meter.adopt();
        self.meter.restart();
        self.iterations = 0;
        self.meter.allowance
    }

    /// The original version has run so many iterations. True if the caller must [poll](Self::poll).
    #[inline]
    pub fn ran(&mut self, iterations: usize) -> bool {
        self.iterations += iterations;
        self.iterations >= self.meter.allowance
    }

    /// True if a report was due.
    pub fn poll(&mut self) -> bool {
        self.meter.has_left = true;
        let is_due = self.meter.count(std::mem::take(&mut self.iterations));
        if is_due {
            self.meter.report(vec![None; self.meter.modes.choices()], Transfers::default());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loop_drives_while_its_planned_nests_are_quicker_than_general_code() {
        let ms = Duration::from_millis;
        let after = |each| (0..1000).fold(ms(0), |until, at| driving_after(until, ms(at)..ms(at + 1), each));
        assert!(after(1000) < ms(1000));
        // A long wait does not end it, but its lead is bounded.
        assert_eq!(driving_after(after(30_000), ms(1000)..ms(1040), 0), ms(1100));
    }
}
