//! Prunes twins while they run, by what has followed each miss lately. A miss is known by its *site*, the address that its call returns to.
//!
//! - In `count[key[i]] += 1`, the real run needs the counter's sector, but the twin need not wait for it. That site is *barren*.
//! - An iteration that has collected its rows and goes on to sort them has nothing more to fetch. A turn that has gone quiet there is barren too.
//! - In a loop over a vertex's neighbours, a tail finds the next misses far more cheaply than turns would. In a chain it finds none.

use farside_abi::INDEX_FACTOR;

use super::blocks::WholeBytes;

const SITES: usize = 256;
/// Suspending a strand and resuming it costs about as much as this many steps.
pub(super) const TURN_STEPS: i64 = 16;
/// A turn may be ended after so many steps, and after so many more: it may have a list to go through before its next miss.
pub(super) const QUIET_STEPS: [i64; 2] = [TURN_STEPS, 8 * TURN_STEPS];
/// A miss of the real run costs about this many turns. So work is barren once so much of it has been fruitless in a row.
const BARREN_TURNS: i64 = 512;
/// One chance in so many is taken even where that has not paid, in case the program has changed its ways.
const SAMPLED: i64 = 16;

/// The fruitless turns in a row that have begun at one point, and their steps from there.
#[derive(Clone, Copy, Default)]
pub(super) struct Streak {
    turns: i64,
    steps: i64,
    chances: i64,
}

impl Streak {
    /// If a turn is not to go on from there, the steps that its iteration has left.
    #[inline]
    pub fn steps_left(&mut self) -> Option<i64> {
        self.chances += 1;
        let is_barren = self.turns >= SAMPLED && self.turns + self.steps / TURN_STEPS >= BARREN_TURNS;
        (is_barren && self.chances % SAMPLED > 0).then(|| (self.steps + self.turns / 2) / self.turns)
    }

    /// Notes a turn, with its steps if it wanted no sector.
    #[inline]
    pub fn note(&mut self, fruitless_steps: Option<i64>) {
        (self.turns, self.steps) = fruitless_steps.map_or((0, 0), |steps| (self.turns + 1, self.steps + steps));
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Site {
    address: usize,
    /// From the miss, and from where a turn has then gone each of the [`QUIET_STEPS`] without a miss.
    pub from_miss: Streak,
    pub from_quiet: [Streak; QUIET_STEPS.len()],
    /// The steps that its tails have lately saved, less those that they have taken.
    tail_gain: i64,
    pub whole: WholeBytes,
}

impl Site {
    /// Whether a strand that has just missed here is to run a tail.
    #[inline]
    pub fn has_tail(&self) -> bool {
        self.tail_gain >= 0 || self.from_miss.chances % (4 * SAMPLED) == 0
    }

    #[inline]
    pub fn note_tail(&mut self, saved_steps: i64) {
        self.tail_gain = (self.tail_gain + saved_steps).clamp(-TURN_STEPS, BARREN_TURNS * TURN_STEPS);
    }
}

pub(super) struct Sites([Site; SITES]);

impl Sites {
    pub fn new() -> Self {
        Self([Site::default(); SITES])
    }

    #[inline]
    pub fn get(&mut self, address: usize) -> &mut Site {
        let site = &mut self.0[address.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - SITES.ilog2())];
        if site.address != address {
            *site = Site { address, ..Site::default() };
        }
        site
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_barren_until_a_sample_finds_a_miss_behind_it() {
        let mut sites = Sites::new();
        (0..BARREN_TURNS).for_each(|_| sites.get(7).from_miss.note(Some(3)));
        assert_eq!([7, 8].map(|site| sites.get(site).from_miss.steps_left()), [Some(3), None]);
        let streak = &mut sites.get(7).from_miss;
        assert_eq!((0..SAMPLED).filter(|_| streak.steps_left().is_none()).count(), 1);
        streak.note(None);
        (1..BARREN_TURNS).for_each(|_| streak.note(Some(0)));
        assert_eq!(streak.steps_left(), None);
    }

    #[test]
    fn long_turns_are_barren_sooner_but_never_by_a_few() {
        let mut streak = Streak::default();
        (1..SAMPLED).for_each(|_| streak.note(Some(1000)));
        assert_eq!(streak.steps_left(), None);
        streak.note(Some(1000));
        assert_eq!(streak.steps_left(), Some(1000));
    }
}
