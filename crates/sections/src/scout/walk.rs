//! One window's scouting: its rounds, each of which may be taken a slice at a time.

use farside_abi::{Scout, ScoutFunction};

use super::pace::Outcome;

/// The longest chain of dependent gathers that is followed.
const MOST_ROUNDS: usize = 24;

/// What a walk does next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Scouting,
    /// It waits for what its last round wanted, and then scouts again.
    Fetching,
    /// It has wanted everything, though that may not have arrived.
    Done,
}

/// A call of `farside_look_ahead`.
#[derive(Clone, Copy)]
pub(crate) struct Launch<'a> {
    pub function: ScoutFunction,
    pub arguments: &'a [u64],
    /// The function leaves its state in its arguments when it stops.
    pub resumes: bool,
}

pub(crate) struct Walk {
    pub phase: Phase,
    pub outcome: Outcome,
    function: Option<ScoutFunction>,
    resumes: bool,
    /// The scout's arguments for the window's first iteration, and for iteration `at`.
    first: Vec<u64>,
    state: Vec<u64>,
    at: usize,
    done: Vec<u8>,
    past_end: bool,
    fuel: i64,
    rounds: usize,
    unfinished: bool,
    /// The end of the slice that is running.
    limit: usize,
}

impl Walk {
    pub fn new() -> Self {
        let (outcome, function, resumes, first, state, at, done, past_end, fuel) = Default::default();
        let (rounds, unfinished, limit) = Default::default();
        Self {
            phase: Phase::Done,
            outcome,
            function,
            resumes,
            first,
            state,
            at,
            done,
            past_end,
            fuel,
            rounds,
            unfinished,
            limit,
        }
    }

    /// The next window starts where the real loop is.
    pub fn launch(&mut self, launch: Launch) {
        (self.function, self.resumes) = (Some(launch.function), launch.resumes);
        self.state.clear();
        self.state.extend_from_slice(launch.arguments);
    }

    /// Whether a window can start where this one ends, without waiting for the real loop to get there.
    pub fn can_go_on(&self) -> bool {
        self.resumes && self.at == self.outcome.visited && (self.past_end || self.outcome.end.is_none())
    }

    pub fn begin(&mut self, iterations: usize, past_end: bool, fuel: i64) {
        self.first.clone_from(&self.state);
        self.done.clear();
        self.done.resize(iterations, 0);
        (self.past_end, self.fuel, self.rounds) = (past_end, fuel, 0);
        self.outcome = Outcome { visited: iterations, ..Outcome::default() };
        (self.phase, self.at, self.unfinished) = (Phase::Scouting, 0, false);
    }

    pub fn next_round(&mut self) {
        self.state.clone_from(&self.first);
        (self.phase, self.at, self.unfinished) = (Phase::Scouting, 0, false);
    }

    /// Prepares a slice of about `iterations`, and returns the call that runs it.
    pub fn prepare(&mut self, slot: &mut Scout, iterations: usize) -> (ScoutFunction, *mut u8) {
        // Rounds after the third mostly skip.
        let iterations = if self.resumes && self.rounds < 3 { iterations } else { usize::MAX };
        self.limit = self.at.saturating_add(iterations).min(self.outcome.visited);
        (slot.limit, slot.at, slot.stopped, slot.end) = (self.limit, self.at, usize::MAX, usize::MAX);
        (slot.done, slot.past_end) = (self.done.as_mut_ptr() as usize, self.past_end.into());
        (slot.fuel, slot.unfinished) = (self.fuel, 0);
        (self.function.expect("a walk is launched before it begins"), self.state.as_mut_ptr().cast())
    }

    /// Takes in what the slice found. True if that ends the round.
    pub fn absorb(&mut self, slot: &Scout, full: bool) -> bool {
        let outcome = &mut self.outcome;
        self.unfinished |= slot.unfinished != 0;
        outcome.end = outcome.end.or((slot.end != usize::MAX).then_some(slot.end));
        outcome.full |= full;
        self.at = if full { usize::MAX } else { slot.stopped };
        let has_ended = outcome.end.is_some_and(|end| end <= self.at) && !self.past_end;
        if self.at == self.limit && self.limit < outcome.visited && !has_ended {
            return false;
        }
        outcome.visited = outcome.visited.min(slot.at + usize::from(!full)).max(1);
        outcome.end = outcome.end.filter(|&end| end <= outcome.visited);
        true
    }

    /// The round's wants have been requested, if it had any.
    pub fn sent(&mut self, any: bool) {
        self.outcome.gathered |= any;
        self.rounds += 1;
        self.phase = if any && self.unfinished && self.rounds < MOST_ROUNDS { Phase::Fetching } else { Phase::Done };
    }
}
