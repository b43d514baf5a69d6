//! Replays a trace of touches through the policy that chooses which runs leave.

use farside_governor::paging::ages::{Heat, Runs};
use farside_governor::paging::ghosts::{Ghosts, Turnover};
use farside_governor::paging::{LINE_PAGES, PageSet};

const RUN_PAGES: usize = 32;
const LINES: usize = 128;
const BUDGET_PAGES: usize = 16 * LINE_PAGES;

struct Memory {
    lines: Vec<(PageSet, Runs)>,
    ghosts: [Ghosts; LINES],
    turnover: Turnover,
    /// The faults so far.
    now: u64,
}

impl Memory {
    /// Says whether the touch has faulted.
    fn touch(&mut self, line: usize, page: usize) -> bool {
        let (mapped, runs) = &mut self.lines[line];
        if mapped.contains(page) {
            return false;
        }
        self.now += 1;
        mapped.insert(page..page + RUN_PAGES);
        runs.push(page..page + RUN_PAGES, self.ghosts[line].heat(page, &self.turnover), self.now);
        while self.lines.iter().map(|(mapped, _)| mapped.bytes() / 4096).sum::<usize>() > BUDGET_PAGES {
            self.evict();
        }
        true
    }

    fn evict(&mut self) {
        let turn = |(line, heat): (usize, Heat)| {
            Some((heat.weigh(self.now - self.lines[line].1.oldest()[heat.index()]?.since), line, heat))
        };
        let all = (0..LINES).flat_map(|line| Heat::ALL.map(|heat| (line, heat)));
        let (_, line, heat) = all.filter_map(turn).max().unwrap();
        let (mapped, runs) = &mut self.lines[line];
        let due = runs.due(heat, self.now);
        runs.iter()
            .filter(|(run, _)| due.contains(run.start))
            .for_each(|(run, heat)| self.ghosts[line].note(run, heat, &self.turnover));
        self.turnover.advance(due.bytes() / 4096, BUDGET_PAGES);
        *mapped = mapped.without(&due);
        runs.keep(mapped);
    }
}

/// A table of a quarter of the budget has one run in every other line. A scan of eight budgets goes through the rest, and probes it.
#[test]
fn a_scan_soon_stops_pushing_out_the_table_among_its_pages() {
    let lines = std::iter::repeat_with(Default::default).take(LINES).collect();
    let mut memory =
        Memory { lines, ghosts: std::array::from_fn(|_| Ghosts::default()), turnover: Turnover::default(), now: 0 };
    let mut random = fastrand::Rng::with_seed(1);
    let table_faults = [(); 3].map(|()| {
        let scan = (0..LINES).flat_map(|line| (RUN_PAGES..LINE_PAGES).step_by(RUN_PAGES).map(move |page| (line, page)));
        let probes = |(line, page)| {
            memory.touch(line, page);
            (0..8).filter(|_| memory.touch(2 * random.usize(..LINES / 2), 0)).count()
        };
        scan.map(probes).sum::<usize>()
    });
    // First in, first out would fetch the table eight times in each scan.
    assert!(table_faults[2] <= LINES / 2, "{table_faults:?}");
}
