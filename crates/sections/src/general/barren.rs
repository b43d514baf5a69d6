//! Prunes twins while they run: finds the misses after which an iteration has nothing more to fetch.
//!
//! In `count[key[i]] += 1`, the real run needs the counter's sector, but the twin need not wait for it. A miss is known by its *site*,
//! the address that its call returns to.

use farside_abi::INDEX_FACTOR;

const SITES: usize = 256;
/// A miss of the real run costs about this many turns of a strand. So a site is barren after so many fruitless turns in a row.
const BARREN_TURNS: i64 = 512;
/// One miss in so many is followed even there, in case the program has changed its ways.
const SAMPLED_MISSES: i64 = 16;

/// The fruitless turns in a row that have begun at a site, and their steps.
#[derive(Clone, Copy, Default)]
struct Streak {
    site: usize,
    turns: i64,
    steps: i64,
    /// The misses since one was last followed.
    skipped: i64,
}

pub(super) struct Barren([Streak; SITES]);

impl Barren {
    pub fn new() -> Self {
        Self([Streak::default(); SITES])
    }

    #[inline]
    fn streak(&mut self, site: usize) -> &mut Streak {
        &mut self.0[site.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - SITES.ilog2())]
    }

    /// If a miss is not to be followed, the steps from there to the end of the iteration.
    #[inline]
    pub fn steps_left(&mut self, site: usize) -> Option<i64> {
        let streak = self.streak(site);
        streak.skipped = (streak.skipped + 1) % SAMPLED_MISSES;
        let is_skipped = streak.site == site && streak.turns >= BARREN_TURNS && streak.skipped > 0;
        is_skipped.then(|| (streak.steps + streak.turns / 2) / streak.turns)
    }

    /// Notes a turn that began at a site, with its steps if it wanted no sector.
    #[inline]
    pub fn note(&mut self, site: usize, fruitless_steps: Option<i64>) {
        let streak = self.streak(site);
        *streak = match fruitless_steps.filter(|_| streak.site == site) {
            Some(steps) => Streak { turns: streak.turns + 1, steps: streak.steps + steps, ..*streak },
            None => Streak { site, ..Streak::default() },
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_barren_until_a_sample_finds_a_miss_behind_it() {
        let mut barren = Barren::new();
        (0..=BARREN_TURNS).for_each(|_| barren.note(7, Some(3)));
        assert_eq!([barren.steps_left(7), barren.steps_left(8)], [Some(3), None]);
        assert_eq!((0..SAMPLED_MISSES).filter(|_| barren.steps_left(7).is_none()).count(), 1);
        barren.note(7, None);
        (1..BARREN_TURNS).for_each(|_| barren.note(7, Some(3)));
        assert_eq!(barren.steps_left(7), None);
    }
}
