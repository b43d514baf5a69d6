//! Runs a frame's slices: rounds of wanting and fetching, until one round gets through every iteration of its batch.
//!
//! A round ends in a wait for lenders. So, where it can, a slice works on the batch after the loop's, in the next
//! [stage](crate::buffers::pipeline) of its buffers, and never waits. The loop's batch is then cut into *intervals*. After each the
//! loop calls, and the slice takes its next round if the last has arrived. It also takes a *step*, which is a part of a round,
//! whenever a slice of the frame does have to wait.
//!
//! The loop is only a part of a batch's work, and too short to hide a chain of rounds. A slice that follows chains works on two
//! batches, so that the long first rounds of one fill the waits of the other's stragglers (journal/sections-two-batches-ahead.md).

use std::ptr::NonNull;

use farside_cache::SignalMask;
use farside_governor::batch::{Batch, MAX_ITERATIONS, Outcome};
use farside_governor::budget::Use;
use farside_shelter::floats::QuietX87;

use super::Frame;
use crate::buffers::Batched;
use crate::buffers::pipeline::LOOP_STAGE;
use crate::counters::own_fetched_bytes;
use crate::mapped::pinned::PINNED;
use crate::readable::Reader;
use crate::runahead::{GroupPrefetch, Launch, PROCESSOR_CACHE_BYTES, Phase};
use crate::section::Section;

/// How many intervals a batch is cut into: several for each round that a hash probe may need, as replies may miss one.
const INTERVALS: i64 = 48;
/// A slice works on the next batch only if this one is at least a step long: shorter ones are still growing, or their loop ends too
/// often. But in a nest that uses the shared cache one iteration may want many sectors, so this many will do.
const MIN_SHARING_AHEAD_ITERATIONS: usize = 512;
/// How many batches a slice that follows chains is ahead of its loop.
const CHAIN_DEPTH: usize = 2;
/// The length of a step, which takes about as long as a round trip.
const STEP_ITERATIONS: usize = 4096;

/// A frame while its slices run. They call back into it, so it is borrowed only between their runs.
struct RunningFrame<'a> {
    frame: NonNull<Frame>,
    reader: &'a Reader,
}

/// Restarts a loop's countdown, after running its slice if need be.
///
/// # Safety
///
/// `launch` must be of this slice of this frame, and nothing may borrow the frame.
pub(crate) unsafe fn look_ahead(frame: NonNull<Frame>, reader: &Reader, runahead: usize, launch: Launch) {
    let mut running = RunningFrame { frame, reader };
    let _reading = running.frame().begin_reading();
    if !running.frame().take_over(runahead, launch.descriptor) {
        return;
    }
    let slice = &mut running.frame().runaheads.slices[runahead];
    if !slice.resume() && !slice.extend_countdown() {
        running.advance(runahead, launch);
    }
}

impl RunningFrame<'_> {
    #[inline]
    fn frame(&mut self) -> &mut Frame {
        // SAFETY: no slice is running, and no borrow lives across `run`.
        unsafe { self.frame.as_mut() }
    }

    fn advance(&mut self, runahead: usize, launch: Launch) {
        let slice = &mut self.frame().runaheads.slices[runahead];
        if slice.uncounted == 0 {
            return self.begin_next_batch(runahead, launch);
        }
        slice.begin_interval();
        if !std::mem::take(&mut slice.has_moved) {
            self.step_ahead(runahead, usize::MAX);
        }
        self.frame().begin_ahead(runahead);
    }

    fn begin_next_batch(&mut self, runahead: usize, launch: Launch) {
        let frame = self.frame();
        frame
            .sections
            .iter_mut()
            .filter(|section| section.runahead() == Some(runahead))
            .for_each(Section::forget_turns);
        let slice = &mut frame.runaheads.slices[runahead];
        if slice.ahead > 0 {
            slice.ahead -= 1;
            slice.rounds.promote(|_| {});
            frame.fed_by(runahead).for_each(|buffers| buffers.promote());
        } else if frame.follows_forecasts(runahead) {
            return frame.runaheads.slices[runahead].stand_by();
        } else {
            let Some((batch, room_bytes)) = frame.next_batch(runahead) else {
                let slice = &mut frame.runaheads.slices[runahead];
                slice.depth = 0;
                slice.rounds.group_prefetch.begin(0);
                return slice.open(Outcome { visited: MAX_ITERATIONS, ..Outcome::default() }, 1);
            };
            frame.runaheads.slices[runahead].rounds.launch(launch);
            frame.begin_batch(runahead, batch, room_bytes);
            self.run_round(runahead, true);
        }
        self.finish(runahead);

        let frame = self.frame();
        let depth = frame.next_depth(runahead);
        let slice = &mut frame.runaheads.slices[runahead];
        (slice.depth, slice.ahead) = (depth, slice.ahead.min(depth));
        slice.open(slice.rounds.outcome, if depth > 0 { INTERVALS } else { 1 });
        frame.begin_ahead(runahead);
    }

    /// Runs a batch's remaining rounds, and waits for all that they want.
    fn finish(&mut self, runahead: usize) {
        loop {
            let frame = self.frame();
            let phase = frame.runaheads.slices[runahead].rounds.phase;
            if phase == Phase::Running {
                self.run_round(runahead, false);
                continue;
            }
            if frame.fed_by(runahead).any(|buffers| !buffers.has_arrived()) {
                for other in 0..frame.runaheads.slices.len() {
                    self.frame().runaheads.slices[other].has_moved |= self.step_ahead(other, STEP_ITERATIONS);
                }
                while self.frame().fed_by(runahead).any(|buffers| !buffers.has_arrived()) && self.fill_wait(runahead) {
                    self.frame().job.cache.lane().poll();
                }
                self.frame().fed_by(runahead).for_each(|buffers| buffers.receive());
                self.frame().drop_failed_reads(runahead);
            }
            if phase == Phase::Done || self.frame().runaheads.slices[runahead].rounds.phase == Phase::Done {
                return self.frame().fed_by(runahead).for_each(|buffers| buffers.seal());
            }
            self.frame().runaheads.slices[runahead].rounds.next_round();
        }
    }

    /// Does some other work of a slice whose loop waits for its batch. False if there is none.
    fn fill_wait(&mut self, runahead: usize) -> bool {
        let frame = self.frame();
        // The buffers that the loop has just left are free, so the next batch need not wait for this one.
        if frame.may_deepen(runahead) {
            frame.begin_ahead(runahead);
        }
        self.step_ahead(runahead, STEP_ITERATIONS)
    }

    /// Takes a step in each batch that a slice works on ahead of its loop, unless that would have to wait. False if there was
    /// nothing to do.
    fn step_ahead(&mut self, runahead: usize, iterations: usize) -> bool {
        let frame = self.frame();
        let slice = &frame.runaheads.slices[runahead];
        if slice.rounds.stages()[1..=slice.ahead].iter().any(|rounds| rounds.phase == Phase::Fetching) {
            frame.job.cache.lane().poll();
        }
        let (ahead, mut has_moved, mut has_requested) = (slice.ahead, false, false);
        for stage in 1..=ahead {
            let frame = self.frame();
            let slice = &frame.runaheads.slices[runahead];
            // A step may have made it give up.
            if stage > slice.ahead
                || slice.rounds.stages()[stage].phase == Phase::Done
                || !frame.select(runahead, stage)
            {
                continue;
            }
            if frame.runaheads.slices[runahead].rounds.phase == Phase::Fetching
                && frame.fed_by(runahead).all(|buffers| buffers.has_arrived())
            {
                frame.runaheads.slices[runahead].rounds.next_round();
            }
            if frame.runaheads.slices[runahead].rounds.phase == Phase::Running {
                has_moved = true;
                has_requested |= self.run(runahead, iterations, false);
            }
            self.frame().select(runahead, LOOP_STAGE);
        }
        // One batch's stragglers travel with the other's round, if both have ended.
        if has_requested {
            self.frame().job.cache.lane().flush();
        }
        has_moved
    }

    /// Runs a round of the loop's own batch, and sends its requests.
    fn run_round(&mut self, runahead: usize, from_loop: bool) {
        if self.run(runahead, usize::MAX, from_loop) {
            self.frame().job.cache.lane().flush();
        }
    }

    /// Runs a step of about `iterations`. True if that has ended the round, and queued requests for what it wanted.
    fn run(&mut self, runahead: usize, iterations: usize, from_loop: bool) -> bool {
        let reader = self.reader;
        let (stacks, epoch) = reader.runahead();
        let frame = self.frame();
        if frame.runaheads.start(runahead, from_loop, epoch) {
            frame.handles.iter().for_each(|handle| handle.edit(|slot| slot.slice_view.span = 0));
        }
        let slice = &mut frame.runaheads.slices[runahead];
        let (mut slot, stage) = (*slice.slot(), slice.rounds.selected());
        let (descriptor, arguments) = slice.rounds.prepare(&mut slot, iterations);
        *slice.slot() = slot;
        let slots = frame.slots();
        let quiet = QuietX87::begin();
        // SAFETY: the batch was launched with this frame's slice, and the frame is not borrowed.
        unsafe { (descriptor.function)(slots, arguments) };
        drop((quiet, stacks));

        let frame = self.frame();
        if !frame.runaheads.returned() {
            return false;
        }
        // Nobody waits for what a later stage wants. So it must go where the loop cannot see it, also in a section that is new.
        let may_send =
            stage == LOOP_STAGE || stage <= frame.runaheads.slices[runahead].ahead && frame.select(runahead, stage);
        let sent = may_send && frame.send(runahead);
        frame.runaheads.slices[runahead].rounds.stages_mut()[stage].sent(sent);
        sent
    }
}

impl Frame {
    fn fed_by(&mut self, runahead: usize) -> impl Iterator<Item = &mut dyn Batched> {
        self.sections.iter_mut().filter_map(move |section| section.fed_by(runahead))
    }

    /// Clears the buffers in which a read has failed, and ends their slice's rounds. The loop's misses will fetch what it needs.
    fn drop_failed_reads(&mut self, runahead: usize) {
        for index in 0..self.sections.len() {
            if self.sections[index].fed_by(runahead).is_some_and(|buffers| !buffers.has_arrived()) {
                self.clear(index);
                self.runaheads.slices[runahead].rounds.phase = Phase::Done;
            }
        }
    }

    /// Whether a slice may work on more than one batch at a time.
    fn may_deepen(&mut self, runahead: usize) -> bool {
        !self.is_sharing && self.feeds_only_traces(runahead)
    }

    /// How many batches a slice is to be ahead of the one that its loop now begins.
    fn next_depth(&mut self, runahead: usize) -> usize {
        let may_deepen = self.may_deepen(runahead);
        let fewest = if self.is_sharing { MIN_SHARING_AHEAD_ITERATIONS } else { STEP_ITERATIONS };
        let slice = &mut self.runaheads.slices[runahead];
        if !(slice.rounds.outcome.gathered && slice.rounds.breadth() >= fewest && slice.rounds.can_go_on()) {
            return 0;
        }
        if may_deepen && slice.rounds.is_chain() && slice.deepening.take_chance() { CHAIN_DEPTH } else { 1 }
    }

    /// Whether all that a slice would fetch comes from forecasts, which its loop now follows.
    fn follows_forecasts(&mut self, runahead: usize) -> bool {
        let is_fed =
            |section: &&mut Section| section.runahead() == Some(runahead) || section.forecaster == Some(runahead);
        let mut fed = self.sections.iter_mut().filter(is_fed).peekable();
        fed.peek().is_some()
            && fed.all(|section| section.fed_by(runahead).is_some_and(|buffers| buffers.follow_forecast()))
    }

    /// The batch that a slice is to run next and the room for its contexts, or `None` if it is not worth running.
    fn next_batch(&mut self, runahead: usize) -> Option<(Batch, usize)> {
        let slice = &mut self.runaheads.slices[runahead];
        let since = |earlier: &mut usize, now: usize| now.wrapping_sub(std::mem::replace(earlier, now));
        let misses = since(&mut slice.sector_misses, farside_cache::own_sector_misses());
        let batch = slice.batches.next(misses, since(&mut slice.fetched_bytes, own_fetched_bytes()));
        if !self.job.config.prefetch || batch.is_local && self.is_idle(runahead) {
            return None;
        }
        if GroupPrefetch::is_for(batch.iterations) {
            let prefetched = self.sections.iter().filter(|section| section.is_group_prefetched(self.is_sharing));
            prefetched
                .flat_map(|section| &section.handles)
                .for_each(|handle| handle.edit(|slot| slot.slice_view.span = 0));
        }
        let room_bytes = match self.feeds_only_traces(runahead) {
            true => self.job.gather_bytes(self.sections[0].gathers(), PINNED.needed_bytes(self.job.now())),
            false => self.job.most_bytes(Use::Runahead),
        };
        Some((batch, room_bytes))
    }

    /// Whether a slice that has nothing to fetch could only prefetch for the processor what that has, or what the loop prefetches itself.
    fn is_idle(&mut self, runahead: usize) -> bool {
        let own = self.sections.iter().filter(|section| section.runahead() == Some(runahead));
        let is_cached = (1..PROCESSOR_CACHE_BYTES).contains(&own.map(Section::pinned_bytes).sum());
        let forecasts = self.sections.iter().any(|section| section.forecaster == Some(runahead));
        is_cached && !forecasts || self.runaheads.slices[runahead].slot().strips_prefetch
    }

    fn feeds_only_traces(&mut self, runahead: usize) -> bool {
        self.fed_by(runahead).map(|buffers| buffers.has_trace()).min() == Some(true)
    }

    /// Turns a slice and its sections to the batch at a stage. If one cannot hold so many, the slice gives that batch up, and
    /// turns to the loop's.
    fn select(&mut self, runahead: usize, stage: usize) -> bool {
        self.runaheads.slices[runahead].select(stage);
        let sections = self.sections.iter_mut().filter(|section| stage == LOOP_STAGE || !section.claimed.is_empty());
        if sections.filter_map(|section| buffers_for(section, runahead)).all(|buffers| buffers.select(stage)) {
            return true;
        }
        let slice = &mut self.runaheads.slices[runahead];
        (slice.ahead, slice.depth) = (slice.ahead.min(stage - 1), stage - 1);
        slice.deepening.fail();
        self.select(runahead, LOOP_STAGE);
        false
    }

    /// Begins a further batch, if the slice is to have one and knows where that starts.
    fn begin_ahead(&mut self, runahead: usize) {
        let slice = &self.runaheads.slices[runahead];
        let stage = slice.ahead + 1;
        if stage > slice.depth || !slice.rounds.stages()[stage - 1].can_go_on() {
            return;
        }
        if self.select(runahead, stage)
            && let Some((batch, room_bytes)) = self.next_batch(runahead)
        {
            self.begin_batch(runahead, batch, room_bytes);
            self.runaheads.slices[runahead].ahead = stage;
        } else {
            self.runaheads.slices[runahead].depth = stage - 1;
        }
        self.select(runahead, LOOP_STAGE);
    }

    /// Begins the selected batch. It is cut to what its buffers and contexts have room for: one that ran out of room after its
    /// first round would waste all that it had fetched, and end the batches behind it.
    fn begin_batch(&mut self, runahead: usize, mut batch: Batch, context_room_bytes: usize) {
        self.fed_by(runahead).for_each(|buffers| buffers.begin_batch(batch.iterations));
        let slice = &mut self.runaheads.slices[runahead];
        slice.prepare_rounds(self.job);
        let contexts_room = slice.rounds.make_room(self.job, batch.iterations, context_room_bytes);
        let room = self.fed_by(runahead).map(|buffers| buffers.room_iterations()).fold(contexts_room, usize::min);
        if room < batch.iterations && !batch.is_local {
            batch.iterations = self.runaheads.slices[runahead].batches.shorten(room);
            self.fed_by(runahead).for_each(|buffers| buffers.shorten(batch.iterations));
        }
        self.runaheads.slices[runahead].rounds.begin(batch);
    }

    /// Queues requests for what a round wanted. False if it wanted nothing.
    fn send(&mut self, runahead: usize) -> bool {
        let is_gathered = |section: &Section| section.takes_rounds() && !section.claimed.is_empty();
        // A slice that only prefetches comes here every hundred iterations, and must make no system call.
        if self.fed_by(runahead).next().is_none() || !self.sections.iter().any(is_gathered) {
            return false;
        }
        self.fed_by(runahead).for_each(|buffers| buffers.end_round());
        let _signals = SignalMask::block();
        let send = |sent, buffers: &mut dyn Batched| buffers.send() | sent;
        let mut sent = self.fed_by(runahead).filter(|buffers| !buffers.can_wait()).fold(false, send);
        if !sent || self.runaheads.slices[runahead].rounds.is_last() {
            sent = self.fed_by(runahead).filter(|buffers| buffers.can_wait()).fold(sent, send);
        }
        sent
    }
}

/// The buffers of a section that a slice would fill, whether or not it does at present.
fn buffers_for(section: &mut Section, runahead: usize) -> Option<&mut dyn Batched> {
    let (is_own, is_forecast) = (section.runahead() == Some(runahead), section.forecaster == Some(runahead));
    let buffers = section.buffers.as_deref_mut()?;
    if is_own { buffers.batched() } else { buffers.forecast().filter(|_| is_forecast) }
}
