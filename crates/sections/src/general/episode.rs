//! When a thread runs ahead, how far, and how many times over.
//!
//! An *episode* is a [pass](super::pass) of a twin over a *window* of steps. It takes more passes only where one iteration's misses
//! decide the next one's addresses. The real run then goes through the window, and the next episode starts at its end, or sooner
//! if misses have cost half as much as a pass would.
//!
//! All of this is weighed against the measured cost of a miss, so no latency is built in.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ptr::NonNull;

use farside_abi::general::{PATIENCE_STEPS, Pace};

use super::pass::{End, Launch, Pass, Reach};
use super::registry::Recent;
use super::windows::{MOST_PASSES, MOST_STEPS, Window};
use crate::governing::meter::Stopwatch;
use crate::job::Job;
use crate::restrictions::EpochWatch;
use crate::{faults, thread};

/// The countdown of a thread that waits for misses before it runs ahead again.
const RESTING_STEPS: i64 = 1 << 40;
/// Each episode that does not pay doubles the misses that the next one waits for, up to this many.
const MOST_WAITED_MISSES: i64 = 64;
/// So many misses use up the [patience](PATIENCE_STEPS) with which a thread waits to be in a shallower frame.
const PATIENCE_MISSES: i64 = 4;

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

/// One thread's part in the general tier.
struct Speculation {
    pass: Pass,
    /// That of the last pass.
    reach: Reach,
    restrictions: EpochWatch,
    /// By the address of the twin that an episode starts in; and the last of those.
    windows: BTreeMap<usize, Window>,
    twin: usize,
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
    let stack = Some(farside_critical::own_stack())
        .filter(|stack| stack.contains(&faults::stack_pointer()) && job.config.prefetch)?;
    // The frames from here to a twin take less than the room that this leaves them.
    let base = Some(stack.end - stack.len() / 8).filter(|base| faults::stack_pointer() > base.midpoint(stack.end))?;
    let run = |speculation: &RefCell<Option<Box<Speculation>>>| {
        let mut speculation = speculation.try_borrow_mut().ok()?;
        let speculation = speculation.get_or_insert_with(|| Speculation::new(job));
        speculation.pass.memory.overlay.episode.stack_limit = stack.start.midpoint(stack.end);
        speculation.pass.base = base;
        let stopwatch = Stopwatch::start();
        // SAFETY: the caller's.
        thread::with_any_reader(job, |reader| unsafe { speculation.pace(reader, pace, launch) })?;
        stopwatch.charge_shared_cache();
        Some(())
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
            granted: 0,
            has_paid: false,
            waited_misses: 1,
        })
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
            if self.granted != RESTING_STEPS {
                self.windows.entry(self.twin).or_default().review(real_steps, self.granted);
            }
            let _stacks = reader.runahead();
            // SAFETY: passed on to the caller.
            let (steps, misses) = unsafe { self.episode(launch, miss_cycles) };
            pace.floor = launch.stack_pointer + usize::from(self.reach.end.is_none());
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
                None => self.pass.twins = Recent::new(),
            }
        };
        self.pass.memory.begin_episode();
        let (stopwatch, mut fetched, mut passes, mut fullness) = (Stopwatch::start(), 0, 0, 0.0_f64);
        self.twin = launch.twin as usize;
        let window = self.windows.entry(self.twin).or_default();
        let (mut window_steps, mut pass_cycles) = (window.steps, 0);
        // Later passes take more steps for the same iterations, as they know their way.
        let mut first = None;
        while passes < MOST_PASSES {
            let pass_stopwatch = Stopwatch::start();
            // Once a window is known to be worth it, later passes go through all of it.
            let idle_cycles =
                if fetched > 0 { u64::MAX } else { miss_cycles.saturating_mul(if self.has_paid { 16 } else { 2 }) };
            // SAFETY: passed on to the caller.
            self.reach = unsafe { self.pass.run(launch, window_steps, idle_cycles, miss_cycles) };
            first.get_or_insert(self.reach);
            let far = &self.pass.memory.far;
            (pass_cycles, fullness) = (pass_stopwatch.cycles(), self.reach.fullness.max(fullness + far.fullness()));
            (fetched, passes) = (fetched + far.saved_misses(), passes + 1);
            if self.reach.end.is_some_and(|end| end != End::Lost) {
                window_steps = self.reach.real_steps.min(MOST_STEPS);
            }
            if fullness >= 2.0 {
                break;
            }
            // Only another pass can tell whether a walk's guesses were right.
            if far.pointers.has_walked() {
                continue;
            }
            // What a later pass finds beyond the first one's end, the next episode would have fetched anyway.
            let own_share = if passes > 1 { 1.0 - self.reach.overrun } else { 1.0 };
            if far.saved_misses().saturating_mul(miss_cycles) as f64 * own_share < pass_cycles as f64 {
                window.note_waste(passes);
                break;
            }
            // A spine that has returned or is lost may have guessed its way there, and get further next time.
            let is_whole = !matches!(self.reach.end, None | Some(End::Lost));
            if passes >= window.passes && is_whole && !self.reach.has_widened {
                break;
            }
        }
        if let Some(Reach { end: Some(End::Window | End::Full), spine_steps, .. }) = first {
            window.fit(spine_steps, fullness);
        }
        self.has_paid = fetched.saturating_mul(miss_cycles) > stopwatch.cycles();
        let misses = i64::try_from(pass_cycles / miss_cycles.max(1) / 2).unwrap_or(1).clamp(1, MOST_WAITED_MISSES);
        if self.has_paid
            || self.pass.memory.far.pointers.is_walk_paying()
            || matches!(self.reach.end, None | Some(End::Blocked))
        {
            self.waited_misses = 1;
            return (self.reach.real_steps, misses);
        }
        self.waited_misses = (2 * self.waited_misses).min(MOST_WAITED_MISSES);
        (RESTING_STEPS, self.waited_misses)
    }
}
