//! Running scouts: rounds of wanting and fetching, until one gets through every iteration of its window.
//!
//! A round ends in a wait. So, where it can, a scout works on the window after the real loop's, in a second set of
//! buffers, and never waits: it takes a round whenever the loop asks for another instalment of credit, and a slice of one
//! whenever some other scout of the frame does have to wait.

use std::ptr::NonNull;

use farside_cache::SignalMask;
use farside_governor::batch::{Batch, Outcome};
use farside_shelter::floats::QuietX87;

use super::Frame;
use crate::buffers::Buffers;
use crate::meter::Stopwatch;
use crate::readable::Reader;
use crate::scout::{Launch, Phase, Warmth};
use crate::section::Section;

/// Enough for the rounds of a hash probe.
const INSTALMENTS: i64 = 10;
/// Shorter windows are still finding their length, or end too often to be worth running on from.
const FEWEST_AHEAD_ITERATIONS: usize = 4096;
/// An iteration may want many slivers, so their windows can be full sooner.
const FEWEST_SHARING_AHEAD_ITERATIONS: usize = 512;
/// About a round trip's worth.
const SLICE_ITERATIONS: usize = 4096;
/// A scout that rests is given so many iterations at a time. A miss ends its rest early.
const RESTING_ITERATIONS: usize = 1 << 40;

/// A frame while its scouts run. They call back into it, so it is borrowed only between their runs.
struct Scouting<'a> {
    frame: NonNull<Frame>,
    reader: &'a Reader,
}

/// Gives a loop more credit, looking ahead of it if need be.
///
/// # Safety
///
/// `launch` must be of this scout of this frame, and nothing may borrow the frame.
pub(crate) unsafe fn look_ahead(frame: NonNull<Frame>, reader: &Reader, scout: usize, launch: Launch) {
    let mut scouting = Scouting { frame, reader };
    let _reading = scouting.frame().begin_reading();
    if !scouting.frame().take_charge(scout, launch.route) {
        return;
    }
    let lead = &mut scouting.frame().scouts.leads[scout];
    if !lead.resume() && !lead.pay_step() {
        let stopwatch = Stopwatch::start();
        scouting.give_credit(scout, launch);
        scouting.frame().scouts.leads[scout].cycles += stopwatch.overhead_cycles();
    }
}

impl Scouting<'_> {
    #[inline]
    fn frame(&mut self) -> &mut Frame {
        // SAFETY: no scout is running, and no borrow lives across `run`.
        unsafe { self.frame.as_mut() }
    }

    fn give_credit(&mut self, scout: usize, launch: Launch) {
        let lead = &mut self.frame().scouts.leads[scout];
        if lead.withheld == 0 {
            return self.next_window(scout, launch);
        }
        lead.pay();
        if !std::mem::take(&mut lead.has_moved) {
            self.step_ahead(scout, usize::MAX);
        }
    }

    fn next_window(&mut self, scout: usize, launch: Launch) {
        let frame = self.frame();
        frame.sections.iter_mut().filter(|section| section.scout() == Some(scout)).for_each(Section::forget_turns);
        if std::mem::take(&mut frame.scouts.leads[scout].is_ahead) {
            frame.fed_by(scout).for_each(|buffers| buffers.promote());
        } else {
            let Some(batch) = frame.next_batch(scout) else {
                return frame.scouts.leads[scout]
                    .open(Outcome { visited: RESTING_ITERATIONS, ..Outcome::default() }, 1);
            };
            frame.fed_by(scout).for_each(|buffers| buffers.begin_window(batch.iterations));
            let walk = &mut frame.scouts.leads[scout].walk;
            walk.launch(launch);
            walk.begin(frame.job, batch);
            self.run(scout, usize::MAX, true);
        }
        self.finish(scout);

        let frame = self.frame();
        let walk = &frame.scouts.leads[scout].walk;
        let outcome = walk.outcome;
        let fewest = if frame.is_sharing { FEWEST_SHARING_AHEAD_ITERATIONS } else { FEWEST_AHEAD_ITERATIONS };
        let goes_on = outcome.gathered && walk.breadth() >= fewest && walk.can_go_on();
        frame.scouts.leads[scout].open(outcome, if goes_on { INSTALMENTS } else { 1 });
        if goes_on {
            frame.begin_ahead(scout);
        }
    }

    /// Takes a walk to its end, and waits for all that it wants.
    fn finish(&mut self, scout: usize) {
        loop {
            let frame = self.frame();
            let phase = frame.scouts.leads[scout].walk.phase;
            if phase == Phase::Scouting {
                self.run(scout, usize::MAX, false);
                continue;
            }
            if frame.fed_by(scout).any(|buffers| !buffers.has_arrived()) {
                for other in 0..frame.scouts.leads.len() {
                    self.frame().scouts.leads[other].has_moved |= self.step_ahead(other, SLICE_ITERATIONS);
                }
                self.frame().fed_by(scout).for_each(|buffers| buffers.receive());
            }
            if phase == Phase::Done {
                return self.frame().fed_by(scout).for_each(|buffers| buffers.seal());
            }
            self.frame().scouts.leads[scout].walk.next_round();
        }
    }

    /// Takes a scout that is ahead further, unless it would have to wait. False if there was nothing to do.
    fn step_ahead(&mut self, scout: usize, iterations: usize) -> bool {
        let frame = self.frame();
        let lead = &frame.scouts.leads[scout];
        let phase = lead.walk.phase;
        if !lead.is_ahead || phase == Phase::Done || !frame.face_ahead(scout, true) {
            return false;
        }
        if phase == Phase::Fetching {
            frame.job.cache.lane().poll();
            if frame.fed_by(scout).all(|buffers| buffers.has_arrived()) {
                frame.scouts.leads[scout].walk.next_round();
            }
        }
        let moves = frame.scouts.leads[scout].walk.phase == Phase::Scouting;
        if moves {
            self.run(scout, iterations, false);
        }
        self.frame().face_ahead(scout, false);
        moves
    }

    /// Runs a slice of a round. If that ends the round, requests what it wanted.
    fn run(&mut self, scout: usize, iterations: usize, from_loop: bool) {
        let reader = self.reader;
        let (stacks, epoch) = reader.scout();
        let frame = self.frame();
        if frame.scouts.start(scout, from_loop, epoch) {
            frame.ports.iter().for_each(|port| port.edit(|window| window.peek.span = 0));
        }
        let lead = &mut frame.scouts.leads[scout];
        let (mut slot, was_ahead) = (*lead.slot(), lead.is_ahead);
        let (route, arguments) = lead.walk.prepare(&mut slot, iterations);
        *lead.slot() = slot;
        let windows = frame.windows();
        let quiet = QuietX87::begin();
        // SAFETY: the walk was launched with this frame's scout, and the frame is not borrowed.
        unsafe { (route.function)(windows, arguments) };
        drop((quiet, stacks));

        let frame = self.frame();
        if frame.scouts.returned() {
            let sent = if was_ahead { frame.send_ahead(scout) } else { frame.send(scout) };
            frame.scouts.leads[scout].walk.sent(sent);
        }
    }
}

impl Frame {
    fn fed_by(&mut self, scout: usize) -> impl Iterator<Item = &mut dyn Buffers> {
        self.sections.iter_mut().filter_map(move |section| section.fed_by(scout))
    }

    /// What a scout is to do next, unless it is to rest.
    fn next_batch(&mut self, scout: usize) -> Option<Batch> {
        let (lead, misses) = (&mut self.scouts.leads[scout], farside_cache::own_sliver_misses());
        let batch = lead.batches.next(misses.saturating_sub(std::mem::replace(&mut lead.sliver_misses, misses)));
        lead.is_local = batch.is_local;
        if !self.job.config.prefetch || batch.is_local && !lead.prefetches {
            return None;
        }
        if Warmth::is_for(batch.iterations) {
            let warmed = self.sections.iter().filter(|section| section.is_warmed(self.is_sharing));
            warmed.flat_map(|section| &section.ports).for_each(|port| port.edit(|window| window.peek.span = 0));
        }
        Some(batch)
    }

    /// Turns a scout's sections to their second buffers, or back. If one has none, the scout stops running ahead.
    fn face_ahead(&mut self, scout: usize, ahead: bool) -> bool {
        let sections = self.sections.iter_mut().filter(|section| section.scout() == Some(scout));
        let mut faced =
            sections.filter(|section| !ahead || !section.claimed.is_empty()).flat_map(|section| &mut section.buffers);
        if faced.all(|buffers| buffers.face_ahead(ahead)) {
            return true;
        }
        self.scouts.leads[scout].is_ahead = false;
        self.face_ahead(scout, false);
        false
    }

    fn begin_ahead(&mut self, scout: usize) {
        if self.face_ahead(scout, true)
            && let Some(batch) = self.next_batch(scout)
        {
            self.fed_by(scout).for_each(|buffers| buffers.begin_window(batch.iterations));
            let lead = &mut self.scouts.leads[scout];
            lead.walk.begin(self.job, batch);
            lead.is_ahead = true;
        }
        self.face_ahead(scout, false);
    }

    /// Requests what a round wanted, for the real loop to wait for. False if it wanted nothing.
    fn send(&mut self, scout: usize) -> bool {
        let is_gathered = |section: &Section| section.takes_rounds() && !section.claimed.is_empty();
        if !self.sections.iter().any(is_gathered) {
            return false;
        }
        let _signals = SignalMask::block();
        let sent = self.fed_by(scout).fold(false, |sent, buffers| buffers.send() | sent);
        self.job.cache.lane().flush();
        sent
    }

    /// The same ahead of the real loop. Nobody waits for these, so they must go only to buffers that it cannot see.
    fn send_ahead(&mut self, scout: usize) -> bool {
        self.scouts.leads[scout].is_ahead && self.face_ahead(scout, true) && self.send(scout)
    }
}
