//! When a thread runs ahead, how far, and how many times over.
//!
//! An *episode* is a [pass](super::pass) of a twin over a *window* of steps. It takes more passes only where one iteration's misses
//! decide the next one's addresses. The real run then goes through the window, and the next episode starts at its end, or sooner
//! if a burst of misses has cost half as much as a pass would. The end is known by a *landmark*, a sector that one of the last iterations uses; or else by
//! an estimate of the steps.
//!
//! All of this is weighed against the measured cost of a miss, so no latency is built in.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use farside_abi::general::{PATIENCE_STEPS, Pace};
use farside_governor::backoff::Backoff;

use super::pass::{End, Launch, MIN_STEPS, Pass, Reach};
use super::registry::{self, Recent};
use super::windows::{MAX_PASSES, MAX_STEPS, Window};
use crate::governing::meter::Stopwatch;
use crate::job::Job;
use crate::restrictions::{EpochWatch, Reading};
use crate::{faults, thread};

/// The countdown of a thread that waits for misses before it runs ahead again.
const RESTING_STEPS: i64 = 1 << 40;
/// Each episode that does not pay doubles the misses that the next one waits for, up to this many.
const MAX_WAITED_MISSES: i64 = 64;
/// So many misses use up the [patience](PATIENCE_STEPS) with which a thread waits to be in a shallower frame.
const PATIENCE_MISSES: i64 = 4;

/// What a thread's misses do to its countdown. Accesses have no other way to find it.
struct Misses {
    pace: Cell<Option<NonNull<Pace>>>,
    /// What each adds to the debt, which ends the countdown once it is larger; and the countdown at the last.
    toll: Cell<i64>,
    debt: Cell<(i64, i64)>,
    /// What they have taken off since the last episode.
    paid: Cell<i64>,
    /// What one costs, as a moving mean.
    cycles: Cell<u64>,
    /// The last window has ended at its landmark.
    has_arrived: Cell<bool>,
}

thread_local! {
    static MISSES: Misses =
        const { Misses { pace: Cell::new(None), toll: Cell::new(0), debt: Cell::new((0, 0)), paid: Cell::new(0), cycles: Cell::new(0), has_arrived: Cell::new(false) } };
    static SPECULATION: RefCell<Option<Box<Speculation>>> = const { RefCell::new(None) };
}

/// An access has waited so long for a sector that nobody had asked for.
#[inline]
pub(crate) fn note_miss(cycles: u64) {
    MISSES.with(|misses| {
        let mean = Some(misses.cycles.get()).filter(|&mean| mean > 0).unwrap_or(cycles);
        misses.cycles.set(mean - mean / 8 + cycles.min(2 * mean) / 8);
        // SAFETY: it is this thread's own, and the thread is in no other use of it.
        let Some(pace) = misses.pace.get().map(|mut pace| unsafe { pace.as_mut() }) else { return };
        let toll = if pace.countdown < 0 {
            PATIENCE_STEPS / PATIENCE_MISSES
        } else {
            // Another episode would not spare it the few misses that every window has, so the steps between those pay for them.
            let (debt, earlier_countdown) = misses.debt.get();
            let debt = (debt - 2 * (earlier_countdown - pace.countdown).max(0)).max(0) + misses.toll.get();
            misses.debt.set((debt, pace.countdown));
            if debt > pace.countdown { pace.countdown + 1 } else { 1 }
        };
        pace.countdown = pace.countdown.saturating_sub(toll);
        misses.paid.set(misses.paid.get().saturating_add(toll));
    });
}

/// The real run has come to the end of its window.
pub(crate) fn note_landmark() {
    MISSES.with(|misses| {
        misses.has_arrived.set(true);
        // SAFETY: as above.
        misses
            .pace
            .get()
            .into_iter()
            .for_each(|mut pace| unsafe { pace.as_mut().countdown = pace.as_ref().countdown.min(0) });
    });
}

/// One thread's part in the general tier.
struct Speculation {
    pass: Pass,
    /// That of the last pass.
    reach: Reach,
    restrictions: EpochWatch,
    unloadings: u64,
    /// By the address of the twin that an episode starts in; and the last of those.
    windows: BTreeMap<usize, Window>,
    twin: usize,
    /// The countdown that the last episode gave, and whether that episode saved more time than it took.
    granted: i64,
    has_paid: bool,
    /// The steps that its window seemed to have.
    expected_steps: i64,
    /// Whether to wait beyond those for a landmark.
    slack: Backoff,
    waited_misses: i64,
    /// That of the last episode, and its pause if it has not ended.
    progress: Progress,
    pause: Option<Pause>,
}

/// What an episode has done so far.
#[derive(Default)]
struct Progress {
    passes: u32,
    /// The last of those has not finished.
    is_in_pass: bool,
    /// Later passes take more steps for the same iterations, as they know their way.
    first: Option<Reach>,
    window_steps: i64,
    hurries: bool,
    saved_misses: u64,
    fullness: f64,
    /// Of all passes, and of the last.
    cycles: u64,
    pass_cycles: u64,
}

/// An episode has paused, to let signals and restrictions in. It goes on unless another has begun in its thread, or twins have been unloaded.
/// The number is unique in the job, as a handler may move its caller to another thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Pause(u64);

/// What has become of a call to [`run_ahead`].
pub(super) enum Outcome {
    /// The countdown is set.
    Paced,
    Paused(Pause),
}

/// Runs an episode if one is worth running, or goes on with that which has made this `pause`. `None` if the thread cannot run one now.
///
/// # Safety
///
/// `pace` must be this thread's, and the twin one that the pass has built. The thread must be in a critical section.
pub(super) unsafe fn run_ahead(
    job: &'static Job,
    pace: NonNull<Pace>,
    launch: &Launch,
    pause: Option<Pause>,
) -> Option<Outcome> {
    let stack = Some(farside_critical::own_stack())
        .filter(|stack| stack.contains(&faults::stack_pointer()) && job.config.prefetch)?;
    // The frames from here to a twin take less than the room that this leaves them.
    let base = Some(stack.end - stack.len() / 8).filter(|base| faults::stack_pointer() > base.midpoint(stack.end))?;
    let run = |speculation: &RefCell<Option<Box<Speculation>>>| {
        let mut speculation = speculation.try_borrow_mut().ok()?;
        let speculation = speculation.get_or_insert_with(|| Speculation::new(job));
        speculation.pass.memory.overlay.episode.stack_limit = stack.start.midpoint(stack.end);
        speculation.pass.base = base;
        let mut outcome = None;
        // SAFETY: the caller's.
        thread::with_any_reader(job, |reader| outcome = unsafe { speculation.pace(reader, pace, launch, pause) })?;
        outcome
    };
    SPECULATION.try_with(run).ok()?
}

impl Speculation {
    /// It is not inlined, as its frame is large.
    #[inline(never)]
    fn new(job: &'static Job) -> Box<Self> {
        Box::new(Self {
            pass: Pass::new(job),
            reach: Reach::default(),
            restrictions: EpochWatch::new(),
            windows: BTreeMap::new(),
            twin: 0,
            unloadings: 0,
            granted: 0,
            has_paid: false,
            expected_steps: 0,
            slack: Backoff::default(),
            waited_misses: 1,
            progress: Progress::default(),
            pause: None,
        })
    }

    unsafe fn pace(
        &mut self,
        reader: &crate::readable::Reader,
        mut pace: NonNull<Pace>,
        launch: &Launch,
        pause: Option<Pause>,
    ) -> Option<Outcome> {
        if self.pause.take() != pause && pause.is_some() {
            return None;
        }
        // An inner loop may run under one of the program's locks, for which other threads would then wait as long as the episode takes.
        // So the episode waits a few steps for the outer loop, unless there is a miss, which takes more off the countdown.
        let is_inner = || self.windows.get(&(launch.twin as usize)).is_some_and(|window| window.is_inner(launch.entry));
        // SAFETY: it is this thread's.
        if pause.is_none() && unsafe { pace.as_ref() }.countdown > -MIN_STEPS && is_inner() {
            return Some(Outcome::Paced);
        }
        let (paid, miss_cycles) = MISSES.with(|misses| {
            misses.pace.set(Some(pace));
            misses.debt.take();
            (misses.paid.take(), misses.cycles.get())
        });
        // SAFETY: it is this thread's, and no access is made before the last use of the reference.
        let pace = unsafe { pace.as_mut() };
        let real_steps = self.granted.saturating_sub(pace.countdown).saturating_sub(paid).clamp(0, MAX_STEPS);
        let (steps, misses) = if pause.is_none() && paid == 0 && !self.has_paid {
            (RESTING_STEPS, self.waited_misses)
        } else {
            let (_stacks, reading) = (reader.runahead(), self.begin_reading());
            if std::mem::replace(&mut self.unloadings, registry::unloadings()) != self.unloadings {
                self.pass.twins = Recent::new();
                pause.is_none().then_some(())?;
            }
            if pause.is_none() {
                self.begin_episode(launch, real_steps);
            }
            // SAFETY: passed on to the caller. A twin that is unloaded later waits for the reading.
            if unsafe { self.run_passes(launch, miss_cycles, &reading) }.is_none() {
                static PAUSES: AtomicU64 = AtomicU64::new(0);
                // A handler's own general code is not to begin another episode.
                (pace.countdown, self.granted) = (RESTING_STEPS, RESTING_STEPS);
                MISSES.with(|state| state.toll.set(RESTING_STEPS / MAX_WAITED_MISSES));
                self.pause = Some(Pause(PAUSES.fetch_add(1, Relaxed)));
                return self.pause.map(Outcome::Paused);
            }
            self.windows.entry(self.twin).or_default().note_start(launch.entry, self.reach.has_started_at_boundary);
            pace.floor = launch.stack_pointer + usize::from(self.reach.end.is_none());
            self.end_episode(miss_cycles)
        };
        (pace.countdown, self.granted) = (steps, steps);
        MISSES.with(|state| state.toll.set(steps / misses + 1));
        Some(Outcome::Paced)
    }

    fn begin_reading(&mut self) -> Reading {
        self.pass.memory.forget_readable();
        loop {
            if let Some(reading) = self.restrictions.begin() {
                return reading;
            }
        }
    }

    /// The real run has taken so many steps since the last one.
    fn begin_episode(&mut self, launch: &Launch, real_steps: i64) {
        let has_arrived = MISSES.with(|misses| misses.has_arrived.take());
        if self.granted != RESTING_STEPS {
            match has_arrived {
                true => self.slack.succeed(),
                false if self.granted > self.expected_steps => self.slack.fail(),
                false => {}
            }
            self.windows.entry(self.twin).or_default().review(real_steps, self.expected_steps, self.reach.has_hurried);
        }
        self.pass.memory.tables.begin_episode();
        self.twin = launch.twin as usize;
        let window = self.windows.entry(self.twin).or_default();
        self.progress = Progress { hurries: window.choose_hurry(), window_steps: window.steps, ..Progress::default() };
    }

    /// `None` if it has paused.
    unsafe fn run_passes(&mut self, launch: &Launch, miss_cycles: u64, reading: &Reading) -> Option<()> {
        loop {
            let (stopwatch, progress) = (Stopwatch::start(), &mut self.progress);
            if !progress.is_in_pass {
                // Once a window is known to be worth it, later passes go through all of it.
                let idle_misses = if progress.saved_misses > 0 {
                    u64::MAX
                } else if self.has_paid {
                    16
                } else {
                    2
                };
                let idle_cycles = miss_cycles.saturating_mul(idle_misses);
                (progress.passes, progress.pass_cycles) = (progress.passes + 1, 0);
                // SAFETY: passed on to the caller.
                unsafe { self.pass.begin(launch, (progress.window_steps, progress.hurries), idle_cycles, miss_cycles) };
            }
            // SAFETY: passed on to the caller.
            let (reach, cycles) = (unsafe { self.pass.finish(reading) }, stopwatch.cycles());
            (progress.cycles, progress.pass_cycles) = (progress.cycles + cycles, progress.pass_cycles + cycles);
            progress.is_in_pass = reach.is_none();
            self.reach = reach?;
            if !self.needs_another_pass(miss_cycles) {
                return Some(());
            }
            if reading.is_awaited() {
                return None;
            }
        }
    }

    /// Takes in what the last pass has done.
    fn needs_another_pass(&mut self, miss_cycles: u64) -> bool {
        let (window, far) = (self.windows.entry(self.twin).or_default(), &self.pass.memory.far);
        let (progress, reach) = (&mut self.progress, self.reach);
        progress.first.get_or_insert(reach);
        if reach.has_hurried && matches!(reach.end, None | Some(End::Idle | End::Lost)) && reach.fullness < 1.0 / 8.0 {
            window.hurry.fail();
            progress.hurries = false;
        }
        progress.fullness = reach.fullness.max(progress.fullness + far.fullness());
        progress.saved_misses += far.saved_misses();
        if reach.end.is_some_and(|end| end != End::Lost) {
            progress.window_steps = reach.real_steps.min(MAX_STEPS);
        }
        if progress.fullness >= 2.0 || progress.passes >= MAX_PASSES {
            return false;
        }
        // Only another pass can tell whether a walk's guesses were right.
        if far.pointers.has_walked() {
            return true;
        }
        // What a later pass finds beyond the first one's end, the next episode would have fetched anyway.
        let own_share = if progress.passes > 1 { 1.0 - reach.overrun } else { 1.0 };
        if far.saved_misses().saturating_mul(miss_cycles) as f64 * own_share < progress.pass_cycles as f64 {
            window.note_waste(progress.passes);
            return false;
        }
        // A spine that has returned or is lost may have guessed its way there, and get further next time.
        progress.passes < window.passes || matches!(reach.end, None | Some(End::Lost)) || reach.has_widened
    }

    /// Returns the steps until the next episode, and the misses that bring it on sooner.
    fn end_episode(&mut self, miss_cycles: u64) -> (i64, i64) {
        let Progress { first, fullness, saved_misses, cycles, pass_cycles, .. } = self.progress;
        if let Some(Reach { end: Some(End::Window | End::Full), spine_steps, .. }) = first {
            self.windows.entry(self.twin).or_default().fit(spine_steps, fullness);
        }
        self.has_paid = saved_misses.saturating_mul(miss_cycles) > cycles;
        let misses = i64::try_from(pass_cycles / miss_cycles.max(1) / 2).unwrap_or(1).clamp(1, MAX_WAITED_MISSES);
        if self.has_paid
            || self.pass.memory.far.pointers.is_walk_paying()
            || matches!(self.reach.end, None | Some(End::Blocked))
        {
            self.waited_misses = 1;
            let landmark = self.pass.landmark().filter(|_| self.progress.passes == 1 && self.reach.end.is_some());
            self.pass.memory.far.set_landmark(landmark);
            // The steps are only an estimate, and one that is too low has the next spine go over old ground.
            let slack_steps = if landmark.is_some() && self.slack.take_chance() { self.reach.real_steps } else { 0 };
            self.expected_steps = self.reach.real_steps;
            return (self.reach.real_steps + slack_steps, misses);
        }
        self.pass.memory.far.set_landmark(None);
        self.waited_misses = (2 * self.waited_misses).min(MAX_WAITED_MISSES);
        (RESTING_STEPS, self.waited_misses)
    }
}
