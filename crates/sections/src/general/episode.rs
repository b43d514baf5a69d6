//! When a thread runs ahead, how far, and how many times over.
//!
//! An *episode* is a few *passes* of a twin over the same *window* of steps, each followed by a fetch. Each pass gets one
//! dependent load further: the first finds a hash table's buckets, the second their nodes. The real run then goes through
//! the window, and the next episode starts at its end, or sooner if misses have cost half as much as a pass would.
//!
//! All of this is weighed against the measured cost of a miss, so no latency is built in.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;

use farside_abi::general::{PATIENCE_STEPS, Pace, Twin};
use farside_shelter::floats::QuietX87;

use super::library::note_table;
use super::memory::Memory;
use super::registry::Recent;
use crate::governing::meter::Stopwatch;
use crate::job::Job;
use crate::restrictions::EpochWatch;
use crate::thread;

/// A twin calls the runtime after so many steps.
const FUEL_STEPS: i64 = 64;
const FEWEST_STEPS: i64 = 256;
const MOST_STEPS: i64 = 1 << 20;
const MOST_PASSES: u32 = 32;
/// A pass that has saved this many times its own cost is followed by another, even if that is expected to find nothing.
const TRIFLING_PASS: u64 = 256;
/// The countdown of a thread that waits for misses before it runs ahead again.
const RESTING_STEPS: i64 = 1 << 40;
/// Each episode that does not pay doubles the misses that the next one waits for, up to this many.
const MOST_WAITED_MISSES: i64 = 64;
/// So many misses use up the [patience](PATIENCE_STEPS) with which a thread waits to be in a shallower frame.
const PATIENCE_MISSES: i64 = 4;

/// A place in general code, and the values that are live there.
pub(super) struct Launch<'a> {
    pub twin: Twin,
    pub entry: u32,
    pub values: &'a [u8],
    pub stack_pointer: usize,
    /// See [`Pace::list`].
    pub list: usize,
}

/// What a thread's misses do to its countdown. Accesses have no other way to find it.
struct Misses {
    pace: Cell<Option<NonNull<Pace>>>,
    /// What each takes off, and what they have taken since the last episode.
    toll: Cell<i64>,
    paid: Cell<i64>,
    /// What one costs, as a moving mean.
    cycles: Cell<u64>,
}

thread_local! {
    static MISSES: Misses =
        const { Misses { pace: Cell::new(None), toll: Cell::new(0), paid: Cell::new(0), cycles: Cell::new(0) } };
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
            misses.toll.get().min(pace.countdown + 1)
        };
        pace.countdown = pace.countdown.saturating_sub(toll);
        misses.paid.set(misses.paid.get().saturating_add(toll));
    });
}

/// Why a pass has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    /// It has taken as many steps as it was asked to.
    Window,
    /// It has no room for more sectors.
    Full,
    /// It has gone for as long as a few misses take, and has lacked nothing.
    Idle,
    /// It has read all the input that is buffered.
    Blocked,
}

/// The pass that is under way.
struct Pass {
    /// Those that it has been given fuel for, and the most that it may be.
    steps: i64,
    window_steps: i64,
    /// `None` if it has not ended, or if the twin has returned by itself.
    end: Option<End>,
    /// When it last lacked a sector, how many it had lacked then, and how long it may go without.
    progress: (Stopwatch, usize),
    idle_cycles: u64,
}

/// One thread's part in the general tier.
#[repr(C)]
pub(super) struct Speculation {
    /// It comes first, as twins pass its address for the whole.
    pub memory: Memory,
    pub twins: Recent,
    restrictions: EpochWatch,
    pass: Pass,
    window_steps: i64,
    passes: u32,
    /// The countdown that the last episode gave, and whether that episode saved more time than it took.
    granted: i64,
    has_paid: bool,
    waited_misses: i64,
}

/// Runs an episode if one is worth running, and sets the countdown. `None` if the thread cannot run one now.
///
/// # Safety
///
/// `pace` must be this thread's, and the twin one that the pass has built. The thread must be in a critical section.
pub(super) unsafe fn run_ahead(job: &'static Job, pace: NonNull<Pace>, launch: &Launch) -> Option<()> {
    let stack = Some(farside_critical::own_stack()).filter(|stack| !stack.is_empty() && job.config.prefetch)?;
    let run = |speculation: &RefCell<Option<Box<Speculation>>>| {
        let mut speculation = speculation.try_borrow_mut().ok()?;
        let speculation = speculation.get_or_insert_with(|| Box::new(Speculation::new(job)));
        speculation.memory.episode.stack_limit = stack.start.midpoint(stack.end);
        let stopwatch = Stopwatch::start();
        // SAFETY: the caller's.
        thread::with_any_reader(job, |reader| unsafe { speculation.pace(reader, pace, launch) })?;
        stopwatch.charge_shared_cache();
        Some(())
    };
    SPECULATION.try_with(run).ok()?
}

impl Speculation {
    fn new(job: &'static Job) -> Self {
        Self {
            memory: Memory::new(job),
            twins: Recent::new(),
            restrictions: EpochWatch::new(),
            pass: Pass { steps: 0, window_steps: 0, end: None, progress: (Stopwatch::start(), 0), idle_cycles: 0 },
            window_steps: FEWEST_STEPS,
            passes: 2,
            granted: 0,
            has_paid: false,
            waited_misses: 1,
        }
    }

    unsafe fn pace(&mut self, reader: &crate::readable::Reader, mut pace: NonNull<Pace>, launch: &Launch) {
        let (paid, miss_cycles) = MISSES.with(|misses| {
            misses.pace.set(Some(pace));
            (misses.paid.take(), misses.cycles.get())
        });
        // SAFETY: it is this thread's, and no access is made before the last use of the reference.
        let pace = unsafe { pace.as_mut() };
        let real_steps = self.granted.saturating_sub(pace.countdown).saturating_sub(paid).clamp(0, MOST_STEPS);
        let (steps, misses) = if paid == 0 && !self.has_paid {
            (RESTING_STEPS, self.waited_misses)
        } else {
            if self.granted != RESTING_STEPS && real_steps < self.granted / 2 {
                // The last window was cut short by misses, so its passes did not get deep enough, or went astray.
                self.passes = (self.passes + 1).min(MOST_PASSES);
                self.window_steps =
                    self.window_steps.min((4 * real_steps).max(self.window_steps / 2)).max(FEWEST_STEPS);
            }
            let _stacks = reader.runahead();
            // SAFETY: passed on to the caller.
            let (steps, misses) = unsafe { self.episode(launch, miss_cycles) };
            pace.floor = launch.stack_pointer + usize::from(self.pass.end.is_none());
            (steps, misses)
        };
        (pace.countdown, self.granted) = (steps, steps);
        MISSES.with(|state| state.toll.set(steps / misses + 1));
    }

    /// Returns the steps until the next episode, and the misses that bring it on sooner.
    unsafe fn episode(&mut self, launch: &Launch, miss_cycles: u64) -> (i64, i64) {
        let _reading = loop {
            match self.restrictions.begin() {
                Some(reading) => break reading,
                None => self.twins = Recent::new(),
            }
        };
        self.memory.begin_episode();
        let (stopwatch, mut fetched, mut passes) = (Stopwatch::start(), 0, 0);
        let (mut window_steps, mut pass_cycles) = (self.window_steps, 0);
        while passes < MOST_PASSES {
            let pass_stopwatch = Stopwatch::start();
            self.memory.far.begin_pass(miss_cycles);
            // Once a window is known to be worth it, later passes go through all of it.
            let idle_cycles =
                if fetched > 0 { u64::MAX } else { miss_cycles.saturating_mul(if self.has_paid { 16 } else { 2 }) };
            // SAFETY: passed on to the caller.
            unsafe { self.run_pass(launch, window_steps, idle_cycles) };
            pass_cycles = pass_stopwatch.cycles();
            self.memory.far.end_pass(pass_cycles, miss_cycles);
            self.memory.tables.fetch(&mut self.memory.far);
            (fetched, passes) = (fetched + self.memory.far.saved_misses(), passes + 1);
            if self.pass.end.is_some() {
                window_steps = self.pass.steps;
            }
            let saved_cycles = self.memory.far.saved_misses().saturating_mul(miss_cycles);
            // Only another pass can tell whether a walk's guesses were right.
            if self.memory.far.pointers.has_walked() {
                continue;
            }
            if saved_cycles < pass_stopwatch.cycles() {
                self.passes = self.passes.min(passes.max(2) - 1).max(self.passes - 1);
                break;
            }
            if passes >= self.passes && saved_cycles / TRIFLING_PASS < pass_cycles {
                break;
            }
        }
        match self.pass.end {
            Some(End::Window) if window_steps == self.window_steps => {
                self.window_steps = (window_steps + window_steps / 2).min(MOST_STEPS)
            }
            Some(End::Window | End::Full) => self.window_steps = window_steps.max(FEWEST_STEPS),
            Some(End::Idle | End::Blocked) | None => {}
        }
        self.has_paid = fetched.saturating_mul(miss_cycles) > stopwatch.cycles();
        let misses = i64::try_from(pass_cycles / miss_cycles.max(1) / 2).unwrap_or(1).clamp(1, MOST_WAITED_MISSES);
        if self.has_paid
            || self.memory.far.pointers.is_walk_paying()
            || matches!(self.pass.end, None | Some(End::Blocked))
        {
            self.waited_misses = 1;
            return (self.pass.steps, misses);
        }
        self.waited_misses = (2 * self.waited_misses).min(MOST_WAITED_MISSES);
        (RESTING_STEPS, self.waited_misses)
    }

    unsafe fn run_pass(&mut self, launch: &Launch, window_steps: i64, idle_cycles: u64) {
        self.memory.begin_pass();
        self.pass = Pass { steps: 0, window_steps, end: None, progress: (Stopwatch::start(), 0), idle_cycles };
        note_table(&mut self.memory, launch.list);
        self.memory.episode.fuel = 0;
        self.memory.episode.values[..launch.values.len()].copy_from_slice(launch.values);
        let _floats = QuietX87::begin();
        // SAFETY: a twin may be given any values. It reaches this speculation only through the pointer.
        unsafe { (launch.twin)(std::ptr::from_mut(self).cast(), 0, launch.entry) };
        if self.pass.end.is_none() && self.memory.is_blocked {
            self.pass.end = Some(End::Blocked);
        } else if self.pass.end.is_none() {
            self.pass.steps -= self.memory.episode.fuel;
        }
    }

    /// Gives the twin more fuel, unless its pass is over.
    pub fn refuel(&mut self) -> bool {
        let (pass, lacked) = (&mut self.pass, self.memory.far.lacked);
        if lacked > pass.progress.1 {
            pass.progress = (Stopwatch::start(), lacked);
        }
        pass.end = pass.end.or(match () {
            _ if self.memory.is_blocked => Some(End::Blocked),
            _ if self.memory.is_full() => Some(End::Full),
            _ if pass.steps >= pass.window_steps => Some(End::Window),
            _ if pass.steps >= FEWEST_STEPS && pass.progress.0.cycles() > pass.idle_cycles => Some(End::Idle),
            _ => None,
        });
        if pass.end.is_none() {
            pass.steps += FUEL_STEPS;
            self.memory.episode.fuel = FUEL_STEPS - 1;
            self.memory.far.send_part();
        }
        pass.end.is_none()
    }
}
