//! Which runs of pages leave first.
//!
//! The kernel does not say which mapped pages are in use, so a run's age is the time since it was mapped, or first written.
//! A run that was wanted straight back is [hotter](super::ghosts), and its age counts for less. A scan's runs never come back,
//! so they push out each other, and not the table that the scan probes.

use std::ops::Range;

use super::{LINE_PAGES, PageSet};

/// How many degrees of heat there are.
pub const HEATS: usize = 3;
/// Each degree makes a run stay this many times as long.
const HEAT_FACTOR: u64 = 8;

/// How many times in a row a run has been wanted straight back, up to a limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heat(u8);

impl Heat {
    /// From the coldest to the hottest.
    pub const ALL: [Self; HEATS] = [Self(0), Self(1), Self(2)];

    /// Its place in [`Self::ALL`].
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// What an age counts for at this heat. The greatest leaves first.
    pub fn weigh(self, age: u64) -> u64 {
        age / HEAT_FACTOR.pow(self.0.into())
    }

    /// Whether the run has come straight back so often that keeping it longer has not helped.
    pub fn is_highest(self) -> bool {
        self.index() == HEATS - 1
    }
}

/// Pages that were mapped together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// When, on any clock.
    pub since: u64,
    start: u16,
    end: u16,
    heat: Heat,
}

impl Run {
    /// What [`Runs::oldest`] is for a line that is mapped whole.
    pub fn whole(heat: Heat, since: u64) -> [Option<Self>; HEATS] {
        Heat::ALL.map(|each| (each == heat).then_some(Self { since, start: 0, end: narrow(LINE_PAGES), heat }))
    }

    /// Its pages.
    pub fn pages(self) -> Range<usize> {
        self.start.into()..self.end.into()
    }
}

fn narrow(page: usize) -> u16 {
    u16::try_from(page).expect("a line has few pages")
}

/// The mapped pages of one line, oldest first.
#[derive(Debug, Default)]
pub struct Runs(Vec<Run>);

impl Runs {
    /// Notes that pages have been mapped.
    pub fn push(&mut self, pages: Range<usize>, heat: Heat, now: u64) {
        self.0.push(Run { since: now, start: narrow(pages.start), end: narrow(pages.end), heat });
    }

    /// Makes the runs that have any of these pages the newest.
    pub fn renew(&mut self, pages: &PageSet, now: u64) {
        let renewed: Vec<_> = self.0.extract_if(.., |run| run.pages().any(|page| pages.contains(page))).collect();
        self.0.extend(renewed.into_iter().map(|run| Run { since: now, ..run }));
    }

    /// Forgets the runs that are not `mapped` any more. Runs leave whole.
    pub fn keep(&mut self, mapped: &PageSet) {
        self.0.retain(|run| mapped.contains(run.start.into()));
        self.0.shrink_to(2 * self.0.len());
    }

    /// The oldest run of each heat.
    pub fn oldest(&self) -> [Option<Run>; HEATS] {
        Heat::ALL.map(|heat| self.0.iter().copied().find(|run| run.heat == heat))
    }

    /// What leaves when the oldest run of this `heat` is chosen: every run that is at least half as old, and whose turn is at least
    /// half as near. Each eviction interrupts the job's cores, and a line has one write-back at a time, so neighbours go together.
    pub fn due(&self, heat: Heat, now: u64) -> PageSet {
        let age = |run: &Run| now.saturating_sub(run.since);
        let least = self.oldest()[heat.index()].map_or(u64::MAX, |oldest| age(&oldest) / 2);
        let is_due = |run: &&Run| age(run) >= least && run.heat.weigh(age(run)) >= heat.weigh(least);
        self.0.iter().filter(is_due).fold(PageSet::default(), |due, run| due.with(&run.pages().into()))
    }

    /// Each run's pages and heat.
    pub fn iter(&self) -> impl Iterator<Item = (Range<usize>, Heat)> {
        self.0.iter().map(|run| (run.pages(), run.heat))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_leave_with_those_whose_turn_is_near() {
        let ([cold, warm, _], mut runs) = (Heat::ALL, Runs::default());
        for (pages, heat, since) in [(0..4, warm, 0), (4..8, cold, 200), (20..21, cold, 300), (8..12, cold, 900)] {
            runs.push(pages, heat, since);
        }
        assert_eq!(runs.due(cold, 1000).runs().collect::<Vec<_>>(), [4..8, 20..21]);
        runs.renew(&(5..6).into(), 950);
        assert!(runs.due(cold, 1000).runs().eq(std::iter::once(20..21)));
        runs.keep(&(0..4).into());
        assert_eq!(runs.oldest().map(|run| run.map(Run::pages)), [None, Some(0..4), None]);
    }
}
