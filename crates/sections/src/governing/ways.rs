//! The ways in which one nest can run, and the one that is chosen.

use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use farside_abi::{Kind, Section, Switching};
use farside_cache::{Cache, Usage};
use farside_governor::escape::{Escape, Report, Spent, Way};
use farside_launch::{Governing, LoopStats};
use parking_lot::Mutex;

use super::resizing::BudgetWatch;
use crate::job::Job;

/// One nest's governor, for all threads and the whole job.
pub(crate) struct Governed {
    /// Its name in statistics. Copies of a loop may share one.
    site: String,
    escape: Mutex<Escape>,
    budget: Mutex<BudgetWatch>,
    /// A copy of its way, which threads read without the lock.
    way: AtomicU8,
    pub has_plan: bool,
    /// Its plan does more than give hints to sweeps.
    pub relies_on_plan: bool,
    /// A nest that walks long lists keeps its frame on page faults. If a list has outgrown the budget, each of millions of links
    /// would cost its original version a page fault. So does a sweep that relies on its plan: its original version has no polls,
    /// and so could not come back before its end.
    keeps_frame: bool,
}

impl Governed {
    pub fn new(site: String, sections: &[Section], switching: Switching, governing: &Governing) -> Self {
        let has_plan = switching != Switching::OnlyToGeneral;
        let only_hints = |section: &Section| matches!(section.kind, Kind::Guard | Kind::Tile) && section.density == 0.0;
        let relies_on_plan = !sections.iter().all(only_hints);
        let mut escape = Escape::new(match switching {
            Switching::OnEntry | Switching::BetweenIterations => &[Way::Planned, Way::Paged],
            Switching::WithGeneral | Switching::FromOriginal => &Way::ALL,
            Switching::OnlyToGeneral => &[Way::Paged, Way::General],
        });
        let ranks_lists = sections.iter().any(|section| section.kind == Kind::ListRanking);
        if ranks_lists {
            escape.rank_lists();
        }
        // See journal/page-faults-first.md.
        let local_bytes = Job::current().map_or(0, |job| job.cache.budget_bytes());
        match switching {
            _ if *governing == Governing::Off => {}
            Switching::FromOriginal => escape.page_tables_first(local_bytes),
            _ if !relies_on_plan => escape.move_to(Way::Paged),
            _ => {}
        }
        match governing {
            Governing::General => escape.move_to(Way::General),
            Governing::Learnt(loops) => escape.learn(Way::ALL.map(|way| spent(loops, &site, way))),
            _ => {}
        }
        Self {
            site,
            way: AtomicU8::new(escape.way() as u8),
            escape: Mutex::new(escape),
            budget: Mutex::new(BudgetWatch::new(local_bytes)),
            has_plan,
            relies_on_plan,
            keeps_frame: ranks_lists || switching == Switching::OnEntry && relies_on_plan,
        }
    }

    #[inline]
    pub fn way(&self) -> Way {
        Way::ALL[usize::from(self.way.load(Relaxed))]
    }

    /// Whether a version without a frame is to run: the original, or the general one.
    #[inline]
    pub fn runs_original(&self) -> bool {
        self.way() == Way::General || self.way() == Way::Paged && !self.keeps_frame
    }

    /// Whether the planned version cannot stand in for the one that is to run.
    #[inline]
    pub fn needs_no_frame(&self) -> bool {
        !self.has_plan || self.way() == Way::General
    }

    /// Whether the job is adapting to a new budget, so that a report says nothing of the nest. The governor then starts afresh.
    pub fn is_unsettled(&self, cache: &Cache, now: Duration) -> bool {
        let held_bytes = || {
            let Usage { pinned_bytes, mapped_bytes, fallback_bytes, buffer_bytes, .. } = cache.usage();
            pinned_bytes + mapped_bytes + fallback_bytes + buffer_bytes
        };
        let is_unsettled = self.budget.lock().is_unsettled(now, cache.budget_bytes(), held_bytes);
        if is_unsettled {
            self.escape.lock().start_afresh();
        }
        is_unsettled
    }

    /// Hands in a report that was measured in `way`, unless the nest has left that meanwhile.
    pub fn report(&self, governing: &Governing, way: Way, report: &Report) {
        let mut escape = self.escape.lock();
        match governing {
            _ if escape.way() != way => {}
            Governing::Off => {}
            // A loop that has no general version is governed as usual.
            Governing::General if way == Way::General => {}
            Governing::Restless => escape.move_to(Way::ALL[fastrand::usize(..Way::ALL.len())]),
            Governing::Measured | Governing::General | Governing::Learnt(_) => escape.report(report),
        }
        self.way.store(escape.way() as u8, Relaxed);
    }

    /// What it has cost in each way in which it has run in this process.
    pub fn stats(&self) -> impl Iterator<Item = LoopStats> {
        let ways = Way::ALL.into_iter().zip(self.escape.lock().record()).filter(|(_, spent)| spent.iterations > 0);
        ways.map(|(way, Spent { seconds, wall_seconds, iterations })| LoopStats {
            site: self.site.clone(),
            way: name(way).into(),
            seconds,
            wall_seconds,
            iterations,
        })
    }
}

fn name(way: Way) -> &'static str {
    match way {
        Way::Planned => "planned",
        Way::General => "general",
        Way::Paged => "paged",
    }
}

/// What all copies of a loop have cost in one way.
fn spent(loops: &[LoopStats], site: &str, way: Way) -> Spent {
    let mut sum = Spent::default();
    for &LoopStats { seconds, wall_seconds, iterations, .. } in
        loops.iter().filter(|one| one.site == site && one.way == name(way))
    {
        sum.add(Spent { seconds, wall_seconds: 0.0, iterations });
        // Each copy has a governor of its own, which stakes a share of this.
        sum.wall_seconds = sum.wall_seconds.max(wall_seconds);
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A nest of one section, after a second in which each iteration has waited.
    fn after_a_crawl(kind: Kind, switching: Switching, governing: &Governing) -> Governed {
        // SAFETY: zero is valid for each field.
        let nest =
            Governed::new(String::new(), &[Section { kind, ..unsafe { std::mem::zeroed() } }], switching, governing);
        let waited = Duration::from_millis(1);
        for number in 1..1000 {
            let report = Report { now: number * waited, waited, waits: 20, iterations: 20, ..Report::default() };
            nest.report(governing, Way::Planned, &report);
        }
        nest
    }

    #[test]
    fn a_loop_that_is_not_general_is_governed_as_usual() {
        assert_eq!(after_a_crawl(Kind::Stream, Switching::OnEntry, &Governing::General).way(), Way::Paged);
    }

    #[test]
    fn a_nest_that_walks_long_lists_leaves_its_frame_for_its_general_version() {
        assert!(after_a_crawl(Kind::ListRanking, Switching::WithGeneral, &Governing::General).runs_original());
    }

    #[test]
    fn a_sweep_that_has_left_its_plan_keeps_its_frame_and_so_its_polls() {
        let nest = after_a_crawl(Kind::Fields, Switching::OnEntry, &Governing::Measured);
        assert_eq!((nest.way(), nest.runs_original()), (Way::Paged, false));
    }

    #[test]
    fn a_nest_that_walks_long_lists_is_never_given_its_original_version() {
        let runs_original =
            |kind| after_a_crawl(kind, Switching::BetweenIterations, &Governing::Measured).runs_original();
        assert_eq!([Kind::Shared, Kind::ListRanking].map(runs_original), [true, false]);
    }
}
