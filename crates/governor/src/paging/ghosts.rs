//! Which pages were evicted lately, and how hot they were.
//!
//! Each line keeps its own, so that none is forgotten early. A job that thrashes is known by nothing else.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use super::PageSet;
use super::ages::Heat;

/// The clock ticks this often while one budget's worth of pages is evicted.
const TICKS: usize = 4;
const FRACTION_BITS: u32 = 32;

/// A job's clock of evictions. It counts in budgets, so it stays true when the budget moves.
#[derive(Debug, Default)]
pub struct Turnover(AtomicUsize);

impl Turnover {
    /// Counts evicted pages.
    pub fn advance(&self, pages: usize, budget_pages: usize) {
        self.0.fetch_add(((pages * TICKS) << FRACTION_BITS) / (budget_pages.max(1) * knob!("HOR", 2) / 2), Relaxed);
    }

    fn tick(&self) -> usize {
        self.0.load(Relaxed) >> FRACTION_BITS
    }
}

/// The pages of one line that have been evicted within about one budget's worth of evictions.
#[derive(Debug, Default)]
pub struct Ghosts(Option<Box<Recent>>);

#[derive(Debug, Default)]
struct Recent {
    /// When the latest left.
    tick: usize,
    /// Those that left then, and in each tick before.
    by_age: [PageSet; TICKS],
    /// Those that had some heat.
    warm: PageSet,
}

impl Ghosts {
    /// Notes that some pages have been evicted to make room.
    pub fn note(&mut self, pages: Range<usize>, heat: Heat, clock: &Turnover) {
        let (recent, pages, now) = (self.0.get_or_insert_default(), PageSet::from(pages), clock.tick());
        let elapsed = now.wrapping_sub(std::mem::replace(&mut recent.tick, now)).min(TICKS);
        recent.by_age.rotate_right(elapsed);
        recent.by_age[..elapsed].fill(PageSet::default());
        recent.by_age[0] = recent.by_age[0].with(&pages);
        recent.warm = if heat > Heat::default() { recent.warm.with(&pages) } else { recent.warm.without(&pages) };
    }

    /// The heat of a page that is wanted again: more than before if twice the budget would have kept it, and otherwise none.
    pub fn heat(&self, page: usize, clock: &Turnover) -> Heat {
        let [_, cold, warm, hot] = Heat::ALL;
        let Some(recent) = &self.0 else { return cold };
        let ticks = TICKS.saturating_sub(clock.tick().wrapping_sub(recent.tick));
        match recent.by_age[..ticks].iter().any(|pages| pages.contains(page)) {
            true if recent.warm.contains(page) => hot,
            true => warm,
            false => cold,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_gains_heat_only_if_it_is_wanted_back_soon() {
        let ([_, cold, warm, hot], mut ghosts, clock) = (Heat::ALL, Ghosts::default(), Turnover::default());
        for (before, after) in [(cold, warm), (warm, hot), (hot, hot), (cold, warm)] {
            ghosts.note(3..5, before, &clock);
            clock.advance(32, 64);
            assert_eq!([2, 3, 4, 5].map(|page| ghosts.heat(page, &clock)), [cold, after, after, cold]);
        }
        ghosts.note(9..10, cold, &clock);
        clock.advance(512, 1024);
        assert_eq!([3, 9].map(|page| ghosts.heat(page, &clock)), [cold, warm]);
    }
}
