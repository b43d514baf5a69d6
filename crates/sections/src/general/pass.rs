//! One pass of a twin over a window of steps, in which each iteration is suspended at its misses.
//!
//! The *spine* goes through the window without waiting. At the first miss of each iteration it *forks*: it leaves a *strand*
//! behind, which is a copy of its stack and of its stores, and guesses its way to the next iteration. The strands then take turns. Each
//! runs until it misses again, and goes to the back of the queue, or until its iteration ends. So a round has a sector for every
//! strand, and no step is taken twice, however long the chains of dependent loads are.
//!
//! A pass *pauses* between two rounds if a signal or an `mprotect` is waiting, and forgets what was readable.
//!
//! What is run on guesses after a fork is a *tail*. Strands have tails too [where those pay](super::sites). A spine's tail that has stopped finding
//! misses may *hurry*: it leaves every inner loop and skips every call, until it comes to the next iteration.

use std::collections::VecDeque;

use farside_abi::general::Twin;
use farside_shelter::floats::QuietX87;

use super::blocks::Choice;
use super::boundaries::Boundaries;
use super::library::note_table;
use super::memory::Memory;
use super::overlay::Private;
use super::registry::Recent;
use super::room::Share;
use super::sites::{QUIET_STEPS, Sites, TURN_STEPS};
use super::{addresses, stacks};
use crate::faults;
use crate::governing::meter::Stopwatch;
use crate::job::Job;
use crate::restrictions::Reading;

/// The spine calls the runtime after so many steps.
const FUEL_STEPS: i64 = 64;
pub(super) const MIN_STEPS: i64 = 256;
/// How far a tail that is not to hurry may go without a miss.
const PATIENT_STEPS: i64 = MIN_STEPS + 2 * FUEL_STEPS;
/// About what a twin's step takes.
const STEP_CYCLES: u64 = 64;
/// The memory that a window is meant to take for each sector that it may fetch. One that turns out too long may take twice as much.
const BYTES_PER_SECTOR: usize = 512;

/// A place in general code, and the values that are live there.
pub(super) struct Launch<'a> {
    pub twin: Twin,
    pub entry: u32,
    pub values: &'a [u8],
    pub stack_pointer: usize,
    /// See [`Pace::list`](farside_abi::general::Pace::list).
    pub list: usize,
}

/// Why a spine has ended.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(super) enum End {
    /// It has taken as many steps as it was asked to.
    Window,
    /// It has no room for more sectors, stores or strands.
    Full,
    /// It has gone for as long as a few misses take, and has lacked nothing.
    Idle,
    /// A tail has found neither a miss nor the next iteration.
    Lost,
    /// It has read all the input that is buffered, or finished its thread's chunk of a loop.
    Blocked,
}

/// How far a pass has got.
#[derive(Clone, Copy, Default, Debug)]
pub(super) struct Reach {
    /// `None` if it has not ended, or if the twin has returned by itself.
    pub end: Option<End>,
    /// The spine's steps; and those that the real run will take over the same iterations.
    pub spine_steps: i64,
    pub real_steps: i64,
    /// How much of its room it has used, for whatever is scarcest.
    pub fullness: f64,
    /// The share of the spine's misses that came at the very end of its window, where an earlier pass may not have been.
    pub overrun: f64,
    /// The next pass will make strands of a loop further out.
    pub has_widened: bool,
    pub has_hurried: bool,
    /// It has started at the header of the loop whose iterations become strands, and not within one of those.
    pub has_started_at_boundary: bool,
}

#[derive(Default)]
struct Strand {
    stack: Vec<u8>,
    /// The call that is made again, where it returns to, and the sector that it has lacked.
    call: usize,
    site: usize,
    lacked: usize,
    /// Its own stores, and how many of the spine's it sees.
    copies: Vec<Private>,
    visible: usize,
    variables: usize,
}

impl Strand {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.stack.capacity() + self.copies.capacity() * size_of::<Private>()
    }
}

/// The turn of the strand that is running.
#[derive(Default)]
struct Turn {
    /// Where it has begun, and how many sectors had been wanted then.
    site: usize,
    wanted: usize,
    /// The steps that had been taken, and the sectors wanted, each time that it has gone quiet.
    quiet: [Option<(i64, usize)>; QUIET_STEPS.len()],
    /// The site at which its tail began, the steps that had been taken, and the sectors that had been lacked.
    tail: Option<(usize, i64, usize)>,
    /// About what was left of its iteration, if it has been ended.
    skipped_steps: i64,
}

#[repr(C)]
pub(super) struct Pass {
    /// It comes first, as twins pass its address for the whole.
    pub memory: Memory,
    pub twins: Recent,
    /// Where twins' stacks start.
    pub base: usize,
    boundaries: Boundaries,
    sites: Sites,
    reach: Reach,
    window_steps: i64,
    /// When the spine last lacked a sector, how many it had lacked then, and how long it may go without.
    progress: (Stopwatch, usize),
    idle_cycles: u64,
    /// How many it had lacked before the last steps of its window.
    lacked_within: usize,
    /// The steps that take as long as a miss.
    miss_steps: i64,
    /// The most that a strand may take without a miss. Each that runs out halves them, as the others may be lost in the same way.
    turn_steps: i64,
    /// The steps that all have been given fuel for; and how many had been taken when the twin last began to know its way.
    fuelled_steps: i64,
    /// `None` in a tail.
    sure_since: Option<i64>,
    /// How far the spine's tail has gone since it last lacked a sector, and how far it may go before it hurries.
    fruitless_steps: i64,
    patient_steps: i64,
    /// This tail is not to hurry.
    is_patient: bool,
    /// The steps that had been taken when it was last given fuel.
    fuelled_at: i64,
    /// The sectors that had been lacked when a tail was last given fuel, and the steps at which the spine is next checked.
    tail_lacked: usize,
    next_check: i64,
    turn: Turn,
    /// The first miss of each iteration of the spine, and how many strands it had left behind before that.
    first_misses: Vec<(usize, usize)>,
    /// Their memory is used again by later passes. This one has used the first `forks`.
    strands: Vec<Strand>,
    forks: usize,
    /// The memory of those that this pass has used, and of the others.
    strand_bytes: usize,
    spare_bytes: usize,
    /// What all of its window is meant to take.
    window_bytes: usize,
    share: Share,
    /// How many of the strands it can afford to go on with.
    kept: usize,
    /// Positions in `strands`. `None` runs the spine.
    running: Option<usize>,
    /// Each with the part of the fetches that it waits for.
    waiting: VecDeque<(usize, usize)>,
}

impl Pass {
    pub fn new(job: &'static Job) -> Self {
        // Its tables on the heap take about twice as much as its fields.
        job.cache.space.expect_metadata(3 * size_of::<Self>());
        Self {
            memory: Memory::new(job),
            twins: Recent::new(),
            base: 0,
            boundaries: Boundaries::default(),
            sites: Sites::new(),
            reach: Reach::default(),
            window_steps: 0,
            progress: (Stopwatch::start(), 0),
            idle_cycles: 0,
            lacked_within: 0,
            miss_steps: 0,
            turn_steps: 0,
            fruitless_steps: 0,
            patient_steps: 0,
            is_patient: false,
            fuelled_at: 0,
            tail_lacked: 0,
            next_check: 0,
            turn: Turn::default(),
            first_misses: Vec::new(),
            fuelled_steps: 0,
            sure_since: None,
            strands: Vec::new(),
            forks: 0,
            strand_bytes: 0,
            spare_bytes: 0,
            window_bytes: 0,
            share: Share::new(job),
            kept: 0,
            running: None,
            waiting: VecDeque::new(),
        }
    }

    /// Runs the spine.
    ///
    /// # Safety
    /// The twin must be one that the pass has built, and [`Self::base`] fit for [`stacks::start`].
    pub unsafe fn begin(
        &mut self,
        launch: &Launch,
        (window_steps, hurries): (i64, bool),
        idle_cycles: u64,
        miss_cycles: u64,
    ) {
        self.patient_steps = if hurries { TURN_STEPS } else { PATIENT_STEPS };
        (self.fuelled_at, self.tail_lacked, self.next_check) = (0, 0, 0);
        self.fit_memory();
        self.memory.begin_pass((self.window_bytes / BYTES_PER_SECTOR).max(1), launch.stack_pointer);
        if let Some(watched) = self.memory.far.blocks.begin_pass() {
            self.sites.get(watched.site).whole.learn(&watched);
        }
        self.waiting.clear();
        self.first_misses.clear();
        (self.reach, self.window_steps, self.idle_cycles) = (Reach::default(), window_steps, idle_cycles);
        (self.progress, self.fuelled_steps, self.sure_since) = ((Stopwatch::start(), 0), 0, Some(0));
        (self.forks, self.running, self.lacked_within) = (0, None, 0);
        self.miss_steps = (miss_cycles / STEP_CYCLES).cast_signed().clamp(MIN_STEPS, MIN_STEPS * FUEL_STEPS);
        (self.turn_steps, self.fruitless_steps) = (2 * self.miss_steps, 0);
        note_table(&mut self.memory, launch.list);
        let (boundary, episode) = (self.boundaries.begin(launch.twin as usize), &mut self.memory.overlay.episode);
        (episode.fuel, episode.boundary) = (0, boundary);
        episode.values[..launch.values.len()].copy_from_slice(launch.values);
        let (_floats, base) = (QuietX87::begin(), self.base);
        assert!(faults::stack_pointer() > base + farside_abi::PAGE_BYTES);
        // SAFETY: a twin may be given any values. It reaches this pass only through the pointer.
        unsafe { stacks::start(std::ptr::from_mut(self).cast(), 0, launch.entry, launch.twin, base) };
        self.begin_tail();
        self.reach.end = self.reach.end.or(self.memory.is_blocked.then_some(End::Blocked));
        self.reach.end = self.reach.end.or((self.fruitless_steps >= MIN_STEPS).then_some(End::Lost));
        self.reach.spine_steps = self.steps();
        if self.reach.end == Some(End::Window) {
            self.reach.overrun = 1.0 - self.lacked_within as f64 / self.memory.far.lacked.max(1) as f64;
        }
        let is_whole = matches!(self.reach.end, Some(End::Window | End::Full)) || self.forks < 2;
        self.reach.has_widened =
            self.boundaries.end(launch.twin as usize, if is_whole { 0 } else { boundary }) > boundary;
        self.memory.overlay.close_views();
        self.memory.far.pointers.end_spine();
        self.kept = self.forks;
    }

    /// Frees the strands that the last pass had no use for, or all that it has if its grant has shrunk.
    fn fit_memory(&mut self) {
        let most_bytes = 2 * self.memory.far.most_sectors() * BYTES_PER_SECTOR;
        self.window_bytes = self.share.ask(most_bytes).min(most_bytes) / 2;
        self.spare_bytes += std::mem::take(&mut self.strand_bytes);
        let kept = (2 * self.forks.max(self.strands.len() * 7 / 16)).min(self.strands.len());
        self.spare_bytes -= self.strands.drain(kept..).map(|strand| strand.bytes()).sum::<usize>();
        if self.share.is_overdrawn() || !self.has_memory() {
            (self.strands, self.spare_bytes) = (Vec::new(), 0);
            self.memory.free();
            self.share.give_back();
        }
    }

    /// Runs the strands, and waits for all that they have lacked. `None` if it has paused, and is to be called again.
    ///
    /// # Safety
    /// No twin has been unloaded since [`Self::begin`], and [`Self::base`] is the same.
    pub unsafe fn finish(&mut self, reading: &Reading) -> Option<Reach> {
        let _floats = QuietX87::begin();
        assert!(faults::stack_pointer() > self.base + farside_abi::PAGE_BYTES);
        // SAFETY: passed on to the caller.
        unsafe { self.run_strands(reading) }?;
        if self.kept < self.forks {
            self.reach.real_steps = self.reach.real_steps * signed(self.kept) / signed(self.forks);
        }
        if self.forks < 2 && self.reach.end != Some(End::Lost) {
            self.reach.real_steps = self.reach.spine_steps;
        }
        self.reach.fullness = self.fullness();
        self.memory.far.end_pass(reading);
        self.memory.tables.fetch(&mut self.memory.far);
        Some(self.reach)
    }

    unsafe fn run_strands(&mut self, reading: &Reading) -> Option<()> {
        let mut sent = self.memory.far.last_lack().1;
        // One alone would take a round trip for each miss, as the real run does.
        while self.waiting.len() >= 2
            && let Some((position, part)) = self.waiting.pop_front()
        {
            let Memory { far, tables, overlay, .. } = &mut self.memory;
            far.blocks.wanted = 0..0;
            // If the window turns out too long, its start is finished at the cost of its end.
            self.kept = self.kept.min(far.affordable(self.forks));
            if position >= self.kept {
                continue;
            }
            if tables.walkers() > self.waiting.len() {
                tables.fetch(far);
            }
            let later = |turns: usize| self.waiting.get(turns).map(|&(position, _)| &self.strands[position]);
            later(6).inspect(|&strand| prefetch(std::slice::from_ref(strand)));
            later(4).inspect(|strand| far.prefetch_prediction(strand.lacked));
            if let Some(strand) = later(2) {
                prefetch(&strand.stack);
                prefetch(&strand.copies);
                far.prefetch(strand.lacked);
                overlay.prefetch_log(strand.visible);
            }
            let strand = &self.strands[position];
            far.receive_part(part);
            // A fetch may have shared a line that was in place, and a fault on it would undo that.
            if std::mem::replace(&mut sent, far.last_lack().1) != sent {
                overlay.close_views();
                if reading.is_awaited() {
                    self.waiting.push_front((position, part));
                    return None;
                }
            }
            far.awaited = strand.lacked;
            overlay.resume(&strand.copies, strand.visible);
            overlay.episode.variables = strand.variables;
            let (stack, bytes, call, base) = (strand.stack.as_ptr(), strand.stack.len(), strand.call, self.base);
            self.turn = Turn { site: strand.site, wanted: far.wanted, ..Turn::default() };
            let began = self.steps();
            (self.running, self.sure_since) = (Some(position), Some(began));
            self.give_fuel(TURN_STEPS);
            // SAFETY: `fork` has saved that stack in this pass.
            unsafe { stacks::resume(std::ptr::from_mut(self).cast(), stack, bytes, call, base) };
            self.begin_tail();
            self.learn_from_turn(began);
        }
        Some(())
    }

    #[inline]
    fn learn_from_turn(&mut self, began: i64) {
        let (Turn { site, wanted, quiet, tail, skipped_steps }, far, steps) =
            (&self.turn, &self.memory.far, self.steps());
        let site = self.sites.get(*site);
        // A turn that was ended is taken to have been as fruitless as the others that went on.
        let fruitless = |(began, wanted)| (far.wanted == wanted).then_some(steps + skipped_steps - began);
        site.from_miss.note(fruitless((began, *wanted)));
        site.from_quiet
            .iter_mut()
            .zip(quiet.iter().flatten())
            .for_each(|(streak, &quiet)| streak.note(fruitless(quiet)));
        if let &Some((site, began, lacked)) = tail {
            // Each miss that it has found saves a turn, and this strand's part of a round trip.
            let worth = TURN_STEPS / 2 + self.miss_steps / signed(self.waiting.len().max(1));
            self.sites.get(site).note_tail(signed(far.lacked - lacked) * worth - (steps - began) - 1);
        }
    }

    /// A sector that the real run will first use at about the end of the window.
    pub fn landmark(&self) -> Option<usize> {
        let is_covered = |&(_, forks): &(usize, usize)| forks < self.kept || self.kept == self.forks;
        let covered = &self.first_misses[..self.first_misses.partition_point(is_covered)];
        let (most, last) = covered.split_at(covered.len() - covered.len() / 32);
        last.iter().rev().take(4).map(|miss| miss.0).find(|&sector| most.iter().all(|miss| miss.0 != sector))
    }

    fn fullness(&self) -> f64 {
        self.memory.fullness().max((self.strand_bytes + self.memory.bytes()) as f64 / self.window_bytes as f64)
    }

    /// Whether the budget covers all that it has now.
    #[inline]
    fn has_memory(&mut self) -> bool {
        self.share.covers(self.strand_bytes + self.spare_bytes + self.memory.kept_bytes())
    }

    /// All that have been taken in this pass.
    #[inline]
    fn steps(&self) -> i64 {
        self.fuelled_steps - self.memory.overlay.episode.fuel
    }

    #[inline]
    fn give_fuel(&mut self, steps: i64) {
        self.fuelled_at = self.steps();
        (self.fuelled_steps, self.memory.overlay.episode.fuel) = (self.fuelled_at + steps, steps);
    }

    #[inline]
    fn begin_tail(&mut self) {
        self.reach.real_steps += self.sure_since.take().map_or(0, |since| self.steps() - since);
    }

    /// Whether a miss is to leave a strand behind.
    #[inline]
    pub fn may_fork(&self) -> bool {
        self.sure_since.is_some()
    }

    /// Saves the twin as a strand. It returns only if the twin is to go on with a tail.
    ///
    /// # Safety
    /// The caller is [`stacks::suspendable`], under a twin of this pass.
    #[inline]
    pub unsafe fn fork(&mut self, stack_pointer: usize, call: usize) {
        self.begin_tail();
        // SAFETY: the caller's.
        let site = unsafe { stacks::site(stack_pointer) };
        if self.running.is_none() {
            self.first_misses.push((self.memory.far.last_lack().0, self.forks));
        }
        // A twin must get through a block that is watched, however little there has lately been to find.
        let is_watched = self.memory.far.consider_block(site, self.sites.get(site).whole) == Choice::Watch;
        self.is_patient = is_watched;
        match self.sites.get(site).from_miss.steps_left().filter(|_| !is_watched) {
            Some(steps) => self.reach.real_steps += steps,
            None if self.strand_bytes > self.window_bytes * 3 / 2 || !self.has_memory() => {}
            // SAFETY: the caller's.
            None => unsafe { self.suspend(stack_pointer, call, site) },
        }
        let lacked = self.memory.far.lacked;
        if self.running.is_some() {
            self.memory.far.note_turn(self.forks);
            if !self.sites.get(site).has_tail() && !is_watched {
                self.end_turn();
            }
            self.turn.tail = Some((site, self.steps(), lacked));
        } else if self.steps() >= self.next_check {
            self.check_spine();
        }
        self.tail_lacked = lacked;
        self.give_fuel(TURN_STEPS);
    }

    #[inline]
    unsafe fn suspend(&mut self, stack_pointer: usize, call: usize, site: usize) {
        let (lacked, part) = self.memory.far.last_lack();
        let position = match self.running {
            // Its fetch has failed, or its line could not be shared.
            Some(position) if self.strands[position].lacked == lacked => self.end_turn(),
            Some(position) => position,
            None => {
                self.forks += 1;
                match self.strands.get(self.forks - 1) {
                    Some(spare) => self.spare_bytes -= spare.bytes(),
                    None => self.strands.push(Strand::default()),
                }
                self.strand_bytes += self.strands[self.forks - 1].bytes();
                self.strands.get(self.forks + 4..self.forks + 5).inspect(|later| prefetch(later));
                self.strands.get(self.forks + 1).inspect(|later| prefetch(&later.stack));
                self.forks - 1
            }
        };
        let (strand, overlay) = (&mut self.strands[position], &mut self.memory.overlay);
        // SAFETY: that is this thread's stack, from the caller's frame up.
        let stack = unsafe { std::slice::from_raw_parts(stack_pointer as *const u8, self.base - stack_pointer) };
        self.strand_bytes -= strand.bytes();
        strand.stack.clear();
        strand.stack.reserve_exact(stack.len());
        strand.stack.extend_from_slice(stack);
        (strand.visible, strand.variables) = (overlay.fork(&mut strand.copies), overlay.episode.variables);
        (strand.call, strand.site, strand.lacked) = (call, site, lacked);
        self.strand_bytes += strand.bytes();
        self.waiting.push_back((position, part));
    }

    #[inline]
    fn end_turn(&self) -> ! {
        // SAFETY: only twins' calls come here, whose frames have nothing to drop.
        unsafe { stacks::abandon(self.base) }
    }

    /// A twin has come to the end of an iteration.
    #[inline]
    pub fn cross(&mut self, level: usize) {
        // A spine that is blocked has left its loop, and those that follow must not become the boundary.
        if self.running.is_some() || self.memory.is_blocked {
            self.end_turn();
        }
        self.boundaries.cross(level);
        self.reach.has_started_at_boundary |= self.fuelled_steps == 0;
        if self.sure_since.is_none() {
            (self.sure_since, self.fruitless_steps) = (Some(self.steps()), 0);
            self.memory.overlay.close_passing_views();
            self.memory.far.blocks.wanted = 0..0;
        }
    }

    /// Gives the twin more fuel, or ends its turn. False if it is to leave its loop.
    pub fn refuel(&mut self) -> bool {
        let has_lacked = std::mem::replace(&mut self.tail_lacked, self.memory.far.lacked) != self.tail_lacked;
        match (self.running, self.sure_since) {
            (Some(_), Some(_)) => self.prolong_turn(),
            (Some(_), None) if has_lacked => self.give_fuel(TURN_STEPS),
            (Some(_), None) => self.end_turn(),
            (None, sure_since) => return self.refuel_spine(sure_since.is_none() && !has_lacked),
        }
        true
    }

    fn prolong_turn(&mut self) {
        let Some(level) = self.turn.quiet.iter().position(Option::is_none) else {
            // It is probably lost, so those steps say nothing about the real run's.
            self.turn.skipped_steps = -self.turn_steps;
            (self.sure_since, self.turn_steps) = (None, (self.turn_steps / 2).max(TURN_STEPS));
            self.end_turn();
        };
        if let Some(steps) = self.sites.get(self.turn.site).from_quiet[level].steps_left() {
            (self.reach.real_steps, self.turn.skipped_steps) = (self.reach.real_steps + steps, steps);
            self.end_turn();
        }
        self.turn.quiet[level] = Some((self.steps(), self.memory.far.wanted));
        self.give_fuel(QUIET_STEPS.get(level + 1).map_or(self.turn_steps, |&steps| steps.min(self.turn_steps)));
    }

    fn refuel_spine(&mut self, is_fruitless: bool) -> bool {
        self.fruitless_steps = if is_fruitless { self.fruitless_steps + self.steps() - self.fuelled_at } else { 0 };
        let is_due = self.steps() >= self.next_check;
        if is_due {
            self.check_spine();
        }
        let hurries = self.fruitless_steps >= if self.is_patient { PATIENT_STEPS } else { self.patient_steps };
        self.reach.has_hurried |= hurries && self.patient_steps == TURN_STEPS;
        self.give_fuel(if hurries {
            0
        } else if self.sure_since.is_some() {
            FUEL_STEPS
        } else {
            TURN_STEPS
        });
        // Its guesses may have led it into a loop that never ends. If leaving that does not help, it soon hurries in any case.
        !(hurries || is_due && self.fruitless_steps >= MIN_STEPS)
    }

    /// Ends the spine if it has gone far enough.
    fn check_spine(&mut self) {
        let steps = self.steps();
        if self.memory.far.lacked > self.progress.1 {
            self.progress = (Stopwatch::start(), self.memory.far.lacked);
        }
        self.reach.end = match () {
            _ if self.memory.is_blocked => Some(End::Blocked),
            _ if self.fruitless_steps > 4 * MIN_STEPS => Some(End::Lost),
            _ if self.fullness() >= 1.0 || !self.has_memory() => Some(End::Full),
            _ if steps > self.window_steps => Some(End::Window),
            _ if steps > MIN_STEPS && self.progress.0.cycles() > self.idle_cycles => Some(End::Idle),
            _ => None,
        };
        if self.reach.end.is_some() {
            self.end_turn();
        }
        if steps < self.window_steps - self.window_steps / 16 {
            self.lacked_within = self.memory.far.lacked;
        }
        if (self.next_check - FUEL_STEPS..steps).contains(&(self.window_steps / 2)) {
            self.memory.far.send_early();
            self.memory.overlay.close_views();
        }
        self.next_check = steps + FUEL_STEPS;
    }
}

#[inline]
fn prefetch<T>(items: &[T]) {
    let (mut at, end) = (items.as_ptr().addr() & !63, items.as_ptr_range().end.addr());
    while at < end {
        addresses::prefetch(at);
        at += 64;
    }
}

fn signed(count: usize) -> i64 {
    (count as u64).cast_signed()
}
