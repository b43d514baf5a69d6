//! The rounds of one batch. The first runs every iteration as far as it can; each later one resumes the iterations that
//! the last has suspended. Any round may be taken in several *steps*.

use std::ops::Range;

use farside_abi::{FanOut, PAGE_BYTES, Runahead, SliceDescriptor, Start};
use farside_governor::batch::{Batch, Outcome};

use super::group_prefetch::GroupPrefetch;
use crate::buffers::{BufferMemory, copy};
use crate::job::Job;

/// The most rounds in a batch, and so the longest chain of dependent loads that a slice follows.
const MAX_ROUNDS: usize = 64;
/// The most suspended iterations. No gather has more records for them to wait for.
const MAX_CONTEXTS: usize = 64 << 10;
/// The room for the contexts of a batch's stragglers is one part in this many of that for all.
const SMALL_ROOM_DIVISOR: usize = 16;

/// What a batch does next.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    Running,
    /// It waits for what its last round wanted, and then runs another.
    Fetching,
    /// It has wanted everything, though that may not have arrived.
    #[default]
    Done,
}

/// A call of `farside_look_ahead`.
#[derive(Clone, Copy)]
pub(crate) struct Launch<'a> {
    pub descriptor: &'static SliceDescriptor,
    pub arguments: &'a [u64],
}

#[derive(Default)]
pub(crate) struct Rounds {
    pub phase: Phase,
    pub outcome: Outcome,
    pub group_prefetch: GroupPrefetch,
    descriptor: Option<&'static SliceDescriptor>,
    /// The slice's arguments for iteration `at` of the first round.
    state: Vec<u64>,
    at: usize,
    past_end: bool,
    fuel: i64,
    round: usize,
    /// The end of the step that is running: an iteration in the first round, a context in later ones.
    limit: usize,
    memory: Option<BufferMemory>,
    /// The contexts that this round has yet to resume, and those that it has left.
    waiting: Range<usize>,
    suspended: Range<usize>,
    /// The most that a round of this batch has left, or twice that if they did not fit.
    needed_bytes: usize,
}

impl Rounds {
    /// The next batch starts where the loop is.
    pub fn launch(&mut self, launch: Launch) {
        self.descriptor = Some(launch.descriptor);
        self.state.clear();
        self.state.extend_from_slice(launch.arguments);
    }

    /// The next batch starts where `earlier` ends, and is likely to need as much room.
    pub fn follow(&mut self, earlier: &Self) {
        self.descriptor = earlier.descriptor;
        self.state.clone_from(&earlier.state);
        (self.needed_bytes, self.outcome) = (earlier.needed_bytes, earlier.outcome);
    }

    /// Takes the room for contexts from another batch, if that has more and is over or down to its stragglers. So a large room is
    /// needed only for each batch that is in its long rounds. This batch must then begin.
    pub fn inherit_memory(&mut self, job: &Job, other: &mut Self) {
        if other.memory_bytes() <= self.memory_bytes() || other.phase == Phase::Running {
            return;
        }
        if other.phase != Phase::Done {
            let small_bytes = other.memory_bytes() / SMALL_ROOM_DIVISOR;
            // The stragglers must not come to the end of their room, and so must not multiply.
            let least_bytes = other.suspended.len() + other.descriptor().context_bytes as usize;
            if other.descriptor().fan_out != FanOut::One || least_bytes > small_bytes {
                return;
            }
            if self.memory_bytes() < least_bytes {
                self.memory = BufferMemory::new(job, small_bytes);
            }
            let Some(start) = self.memory.as_ref().map(BufferMemory::address) else { return };
            // SAFETY: the contexts lie in the other's memory, and this one has room for them.
            unsafe { copy(other.suspended.start, start, other.suspended.len()) };
            other.suspended = start..start + other.suspended.len();
        }
        std::mem::swap(&mut self.memory, &mut other.memory);
    }

    fn memory_bytes(&self) -> usize {
        self.memory.as_ref().map_or(0, BufferMemory::bytes)
    }

    /// Whether its loads have depended on each other for more than two rounds.
    pub fn is_chain(&self) -> bool {
        self.round >= 2
    }

    fn descriptor(&self) -> &'static SliceDescriptor {
        self.descriptor.expect("a rounds is launched before it begins")
    }

    /// The iterations of its batch, or those of inner loops if more of them have waited at once.
    pub fn breadth(&self) -> usize {
        self.outcome.visited.max(self.needed_bytes.checked_div(self.descriptor().context_bytes as usize).unwrap_or(0))
    }

    /// Whether a batch can start where this one ends, without waiting for the loop to get there.
    pub fn can_go_on(&self) -> bool {
        self.descriptor().start == Start::AtLoopOrLimit
            && self.at == self.outcome.visited
            && (self.past_end || self.outcome.end.is_none())
    }

    /// Begins a batch, for which room has been made.
    pub fn begin(&mut self, Batch { iterations, past_end, fuel, .. }: Batch) {
        self.group_prefetch.begin(iterations);
        (self.past_end, self.fuel, self.round, self.needed_bytes) = (past_end, fuel.cast_signed() as i64, 0, 0);
        self.outcome = Outcome { visited: iterations, ..Outcome::default() };
        let start = self.memory.as_ref().map_or(0, BufferMemory::address);
        (self.phase, self.at, self.waiting, self.suspended) = (Phase::Running, 0, 0..0, start..start);
    }

    /// Makes room for a batch's contexts, which may take `room_bytes`. Returns how many iterations that is likely to do for.
    pub fn make_room(&mut self, job: &Job, iterations: usize, room_bytes: usize) -> usize {
        let context_bytes = self.descriptor().context_bytes as usize;
        let expected_bytes = self.needed_bytes * iterations / self.outcome.visited.max(1);
        let wanted_bytes = if self.descriptor().fan_out == FanOut::One { 0 } else { expected_bytes };
        let most_bytes = (room_bytes / self.parts()).min(MAX_CONTEXTS * context_bytes);
        let wanted_bytes = wanted_bytes.max(iterations * context_bytes).min(most_bytes);
        if wanted_bytes > self.part_bytes() || self.part_bytes() > PAGE_BYTES + most_bytes / 2 * 3 {
            self.memory = None;
            let bytes = wanted_bytes.next_multiple_of(wanted_bytes.next_power_of_two().div_ceil(8));
            // With no room for contexts, every access of the loop would wait for its own round trip.
            let mut sizes = std::iter::successors(Some(bytes), |&bytes| (bytes > PAGE_BYTES).then_some(bytes / 2));
            self.memory = sizes.find_map(|bytes| BufferMemory::new(job, self.parts() * bytes));
        }
        // Inner loops differ too much in length for the last batch to tell.
        let room_iterations = (self.part_bytes() * iterations).checked_div(expected_bytes);
        room_iterations.filter(|_| self.descriptor().fan_out == FanOut::One).unwrap_or(usize::MAX)
    }

    /// A round writes its contexts over those that it has resumed, which are still in the processor's cache. If it may
    /// write more than it reads, two halves take turns.
    fn parts(&self) -> usize {
        if self.descriptor().fan_out == FanOut::One { 1 } else { 2 }
    }

    fn part_bytes(&self) -> usize {
        self.memory_bytes() / self.parts()
    }

    pub fn next_round(&mut self) {
        self.round += 1;
        let start =
            self.memory.as_ref().map_or(0, BufferMemory::address) + self.round % self.parts() * self.part_bytes();
        self.waiting = std::mem::replace(&mut self.suspended, start..start);
        self.group_prefetch.begin_round(self.waiting.len() / (self.descriptor().context_bytes as usize).max(1));
        self.phase = Phase::Running;
    }

    /// Prepares a step of about `iterations`, and returns the slice and its arguments.
    pub fn prepare(&mut self, slot: &mut Runahead, iterations: usize) -> (&'static SliceDescriptor, *mut u8) {
        let descriptor = self.descriptor();
        let context_bytes = descriptor.context_bytes as usize;
        if self.round == 0 {
            let iterations = if descriptor.start == Start::AtLoop { usize::MAX } else { iterations };
            self.limit = self.at.saturating_add(iterations).min(self.outcome.visited);
            (slot.at, slot.limit, slot.waiting) = (self.at, self.limit, 0);
        } else {
            self.limit = self.waiting.start + iterations.saturating_mul(context_bytes).min(self.waiting.len());
            (slot.at, slot.waiting, slot.waiting_end) = (0, self.waiting.start, self.limit);
        }
        slot.contexts = self.suspended.end;
        slot.contexts_end = (self.suspended.start + self.part_bytes() + 1).saturating_sub(context_bytes.max(1));
        (slot.paused, slot.end, slot.past_end, slot.fuel) = (0, usize::MAX, self.past_end.into(), self.fuel);
        (descriptor, self.state.as_mut_ptr().cast())
    }

    /// Takes in the results of a step. True if that ends the round.
    pub fn absorb(&mut self, slot: &Runahead, traces_are_full: bool) -> bool {
        let is_crowded = slot.paused == 0 && self.descriptor().context_bytes > 0 && slot.contexts >= slot.contexts_end;
        let (full, outcome) = (traces_are_full || is_crowded, &mut self.outcome);
        self.suspended.end = slot.contexts;
        self.needed_bytes = self.needed_bytes.max(self.suspended.len() << u32::from(is_crowded));
        outcome.end = outcome.end.or((slot.end != usize::MAX).then_some(slot.end));
        outcome.full |= full;
        outcome.is_dry |= slot.fuel <= 0 && !full;
        let has_paused = slot.paused != 0 && !full;
        if self.round == 0 {
            self.at = if has_paused { slot.at + 1 } else { usize::MAX };
            let has_ended = outcome.end.is_some_and(|end| end <= self.at) && !self.past_end;
            if self.at == self.limit && self.limit < outcome.visited && !has_ended {
                return false;
            }
        } else if has_paused {
            self.waiting.start = self.limit;
            return self.waiting.is_empty();
        }
        outcome.visited = outcome.visited.min(slot.at + usize::from(!full)).max(1);
        outcome.end = outcome.end.filter(|&end| end <= outcome.visited);
        true
    }

    /// Whether no round can follow the one that has just ended.
    pub fn is_last(&self) -> bool {
        self.suspended.is_empty() || self.round >= MAX_ROUNDS
    }

    /// The round's wants have been requested, if it had any.
    pub fn sent(&mut self, any: bool) {
        self.outcome.gathered |= any;
        let goes_on = (self.group_prefetch.end_round() || any) && !self.is_last();
        self.phase = if goes_on { Phase::Fetching } else { Phase::Done };
    }
}
