//! Measures one thread's progress through one version of one nest, and reports it to the nest's governor.
//!
//! Compiled code counts iterations, and calls the runtime when it has used up its *allowance*. The meter sizes the
//! allowance so that those calls come a few times a millisecond. Time between them counts even if the thread spent it
//! outside the nest, since a way of running the nest may well slow down the code around it.

use std::cell::Cell;
use std::time::{Duration, Instant};

use farside_abi::UNTIMED_ALLOWANCE;
use farside_governor::escape::{CarriedSamples, Report, Way};
use farside_sampler::Cost;
use rustix::time::{ClockId, clock_gettime};

use super::footprint::own_spared_faults;
use super::ways::Governed;
use crate::job::Job;

/// The time between reports. It is also the longest that a signal or a change of way should wait.
const REPORT_GAP: Duration = Duration::from_millis(1);
/// What a thread asks for or declines at a report holds for this long, unless a later report renews it.
pub(crate) const RENEWAL: Duration = REPORT_GAP.saturating_mul(4);
/// Nests that take turns more quickly than this are parts of one phase.
pub(crate) const TURN: Duration = Duration::from_millis(100);
/// A poll then costs under 1% of the quickest loops. More would delay the news that a loop has begun to fault.
const MAX_ALLOWANCE: usize = UNTIMED_ALLOWANCE / 4;
/// Reading the clock at so many entries costs a thousandth of the [`TURN`] that has asked for it.
const TIMED_ENTRIES: u32 = 2048;

/// A reading of the processor's time-stamp counter, which takes half as long as reading a clock.
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch(u64);

impl Stopwatch {
    #[inline]
    pub fn start() -> Self {
        // SAFETY: every x86-64 has the instruction.
        Self(unsafe { std::arch::x86_64::_rdtsc() })
    }

    #[inline]
    pub fn cycles(self) -> u64 {
        Self::start().0.saturating_sub(self.0)
    }
}

thread_local! {
    /// Those of all nests.
    static ITERATIONS: Cell<usize> = const { Cell::new(0) };
    /// How often it has [mapped a line](map_line), and the time that took besides its stalls.
    static MAPPED: Cell<(u32, Duration)> = const { Cell::new((0, Duration::ZERO)) };
    /// Until when the thread does without the shared cache. That lapses by itself, as nobody says when a nest is over for good.
    static DECLINES_SHARING_UNTIL: Cell<Option<Duration>> = const { Cell::new(None) };
    /// It wraps around.
    static DECLINED_CALLS: Cell<u8> = const { Cell::new(0) };
}

/// Does the work of mapping a line, and returns its time. That counts as one wait, as it would in a page fault.
pub(crate) fn map_line(work: impl FnOnce()) -> Duration {
    let (began, stall_time) = (Instant::now(), farside_cache::own_stall_time());
    work();
    let (took, (lines, time)) = (began.elapsed(), MAPPED.get());
    MAPPED.set((lines.wrapping_add(1), time + took.saturating_sub(farside_cache::own_stall_time() - stall_time)));
    took
}

/// Whether the nest that this thread ran last has left its plan for page faults. That covers the code which it calls.
#[inline]
pub(crate) fn declines_sharing(job: &Job) -> bool {
    let Some(until) = DECLINES_SHARING_UNTIL.get() else { return false };
    // Reading the clock takes longer than the access.
    if DECLINED_CALLS.replace(DECLINED_CALLS.get().wrapping_add(1)) == 0 && farside_critical::run(|| job.now()) >= until
    {
        DECLINES_SHARING_UNTIL.set(None);
    }
    true
}

/// The thread's running totals.
#[derive(Clone, Copy)]
struct Totals {
    now: Duration,
    processor_time: Duration,
    fault_time: Duration,
    stall_time: Duration,
    runtime_time: Duration,
    look_ahead_time: Duration,
    waits: u32,
    faults: u32,
    spared_faults: usize,
    iterations: usize,
}

impl Totals {
    fn read(now: Duration) -> Self {
        let ((lines, mapping_time), (stalls, faults)) = (MAPPED.get(), farside_sampler::own_waits());
        Self {
            now,
            processor_time: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
            fault_time: farside_sampler::own_fault_time(),
            stall_time: farside_cache::own_stall_time() + mapping_time,
            runtime_time: farside_sampler::own_time_in(Cost::RuntimeTime),
            look_ahead_time: farside_sampler::own_time_in(Cost::LookAheadTime),
            waits: stalls.wrapping_add(faults).wrapping_add(lines),
            faults,
            spared_faults: own_spared_faults(),
            iterations: ITERATIONS.get(),
        }
    }

    fn report_since(self, began: Self, iterations: usize) -> Report {
        let (stall_time, narrow) =
            (self.stall_time - began.stall_time, |count| u32::try_from(count).unwrap_or(u32::MAX));
        let processor_time = self.processor_time.saturating_sub(began.processor_time);
        // The sampler also sees a thread that is waiting for a core.
        let wall_time = (self.now - began.now).max(processor_time).max(Duration::from_nanos(1));
        let sampled =
            |ended: Duration, began| ended.saturating_sub(began).mul_f64(processor_time.div_duration_f64(wall_time));
        Report {
            now: self.now,
            // A thread that stalls mostly spins, or does its own socket work.
            running: processor_time.saturating_sub(stall_time),
            in_runtime: sampled(self.runtime_time, began.runtime_time),
            looking_ahead: sampled(self.look_ahead_time, began.look_ahead_time),
            waited: stall_time + self.fault_time.saturating_sub(began.fault_time),
            waits: self.waits.wrapping_sub(began.waits),
            faults: self.faults.wrapping_sub(began.faults),
            spared_faults: narrow(self.spared_faults.wrapping_sub(began.spared_faults)),
            iterations: narrow(iterations),
            all_iterations: narrow(self.iterations.wrapping_sub(began.iterations)),
        }
    }
}

/// What is known of the time that a report covers.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stretch {
    /// It ended at the first poll that was due. If it was long, the thread has been elsewhere.
    Polled,
    /// It was long because the nest had no chance to poll, as in the original version of a sweep.
    Unbroken,
}

pub(crate) struct Meter {
    job: &'static Job,
    pub governed: &'static Governed,
    /// The way that the thread is running in.
    pub way: Way,
    pub allowance: usize,
    polled_at: Duration,
    began: Totals,
    /// Since the last report.
    pub iterations: usize,
    /// This is its first report in this way. It is not handed in, as it mostly shows the cost of the change.
    is_first: bool,
    carried: CarriedSamples,
}

impl Meter {
    pub fn new(job: &'static Job, governed: &'static Governed) -> Self {
        let (now, way) = (job.now(), governed.way());
        let began = Totals::read(now);
        // Iterations in a new way may each take a round trip, so the allowance starts small.
        let carried = CarriedSamples::default();
        Self { job, governed, way, allowance: 1, polled_at: now, began, iterations: 0, is_first: true, carried }
    }

    /// Whether the governor has moved the nest since its way was adopted.
    #[inline]
    pub fn is_outdated(&self) -> bool {
        self.governed.way() != self.way
    }

    /// Starts afresh in the governor's way. The caller puts that into effect.
    pub fn adopt(&mut self) {
        // Other versions would recall the general one's lines one at a time, which takes hundreds of times as long.
        if self.way == Way::General && self.is_outdated() {
            self.job.cache.sharing.recall_all();
        }
        *self = Self::new(self.job, self.governed);
        self.apply_sharing();
    }

    /// The thread has used up its allowance, after so many iterations. True if a report is due.
    pub fn count(&mut self, iterations: usize) -> bool {
        let now = self.job.now();
        let gap = now - std::mem::replace(&mut self.polled_at, now);
        self.iterations += iterations;
        ITERATIONS.set(ITERATIONS.get().wrapping_add(iterations));
        let fitting = iterations as u128 * (REPORT_GAP / 2).as_nanos() / gap.as_nanos().max(1);
        self.allowance = usize::try_from(fitting).unwrap_or(usize::MAX).min(2 * self.allowance).clamp(1, MAX_ALLOWANCE);
        now - self.began.now >= REPORT_GAP
    }

    /// Reports, and starts on the next report.
    pub fn report(&mut self) {
        self.report_stretch(Stretch::Polled);
    }

    fn report_stretch(&mut self, stretch: Stretch) {
        let ended = Totals::read(self.polled_at);
        let report = self.carried.fit(ended.report_since(self.began, self.iterations));
        // A report that has taken long, and not in Farside, shows that the thread was busy with another phase.
        let has_run_others = report.all_iterations.saturating_sub(report.iterations) as usize > MAX_ALLOWANCE;
        let has_run_long = report.running > TURN + report.in_runtime + report.looking_ahead && report.iterations > 1;
        let was_absent = has_run_long || has_run_others && ended.now - self.began.now > TURN;
        let counts = stretch == Stretch::Unbroken || !self.is_first && !was_absent;
        if counts && !self.governed.is_unsettled(self.job.cache, ended.now) {
            self.governed.report(&self.job.config.governing, self.way, &report);
        }
        self.apply_sharing();
        (self.began, self.iterations, self.is_first) = (ended, 0, false);
    }

    fn apply_sharing(&self) {
        // Without its runahead slice, a nest's own use of the shared cache would cost a round trip for each sector.
        if self.governed.relies_on_plan || self.way == Way::General {
            DECLINES_SHARING_UNTIL.set((self.way == Way::Paged).then(|| self.polled_at + 2 * RENEWAL));
        }
    }
}

/// A thread's meter for the original version of a nest, which has no frame.
pub(crate) struct OriginalMeter {
    meter: Meter,
    iterations: usize,
    /// At how many more entries it reads the clock, because it has lately run for long without a poll.
    entries_to_time: u32,
    /// The thread was not absent between the start of this report and its last entry.
    has_timed_entry: bool,
}

impl OriginalMeter {
    pub fn new(job: &'static Job, governed: &'static Governed) -> Self {
        Self { meter: Meter::new(job, governed), iterations: 0, entries_to_time: 0, has_timed_entry: true }
    }

    pub fn is_general(&self) -> bool {
        self.meter.way == Way::General
    }

    /// What is left of its allowance, unless it must [start afresh](Self::adopt).
    #[inline]
    pub fn allowance(&mut self) -> Option<usize> {
        self.has_timed_entry = self.entries_to_time > 0;
        let was_absent = self.has_timed_entry && self.time_entry() > TURN;
        (!self.meter.is_outdated() && !was_absent).then(|| self.meter.allowance - self.iterations)
    }

    /// How long ago the present report began.
    #[cold]
    fn time_entry(&mut self) -> Duration {
        self.entries_to_time -= 1;
        farside_critical::run(|| self.meter.job.now()) - self.meter.began.now
    }

    /// Starts afresh in the governor's way, and returns the first allowance.
    pub fn adopt(&mut self) -> usize {
        self.meter.adopt();
        (self.iterations, self.has_timed_entry) = (0, true);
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
        let has_overrun = self.iterations > self.meter.allowance + MAX_ALLOWANCE;
        let is_due = self.meter.count(std::mem::take(&mut self.iterations));
        if is_due {
            let is_long = has_overrun && self.meter.polled_at - self.meter.began.now > TURN;
            if is_long {
                self.entries_to_time = TIMED_ENTRIES;
            }
            self.meter.report_stretch(if is_long && self.has_timed_entry {
                Stretch::Unbroken
            } else {
                Stretch::Polled
            });
        }
        is_due
    }
}
