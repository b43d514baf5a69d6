//! How much a fault fetches: one page, or a run of pages.
//!
//! There is no table of streams. What is mapped next to a fault *is* the history of whatever stream led there, so any
//! number of streams are followed, in either direction. It also sets their limit: when there are too many for the
//! budget, their history is evicted, and they fall back to smaller fetches.
//!
//! | A fault | Takes |
//! |---|---|
//! | on a page that has come straight back, while most of what the job fetches keeps doing so | that page: the job is thrashing, and more would push out what is in use |
//! | alone, in a line that draws many faults, or whose bytes are still local | what is missing of the aligned run around it; or the whole line, once most of that has come so, unless the job's pages keep coming back |
//! | of a thread that mostly reads on from where it faults | the rest of its extent, with margins, and on into the next line; all but the first piece is mapped after the thread has woken |
//! | any other | twice as many pages as lead up to it |

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::ages::Heat;
use super::extents::Extent;
use super::{LINE_PAGES, PageSet};

/// The longest run of pages that is fetched without the rest of its line.
pub const MAX_RUN_PAGES: usize = 64;
/// A run, with the pages that come because they lie beside it.
pub const MAX_PIECE_PAGES: usize = MAX_RUN_PAGES + FIRST_RUN_PAGES;
/// The run for a thread that mostly reads on, if nothing leads up to its fault. This many pages cost about as much as a fault.
pub(crate) const FIRST_RUN_PAGES: usize = 32;
/// A fault next to this many mapped pages continues a stream. Fewer are often there by chance.
const STREAM_PAGES: usize = 4;
/// What a thread's [`Habits`] go by.
const RECENT_FAULTS: usize = 16;

/// The way that a stream goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// To higher addresses.
    Up = 1,
    /// To lower ones.
    Down = -1,
}

impl Direction {
    /// The way that a stream would be going if it entered a line at `page`, give or take `slack` pages.
    pub fn entering_at(page: usize, slack: usize) -> Option<Self> {
        if page <= slack { Some(Self::Up) } else { (page + slack >= LINE_PAGES - 1).then_some(Self::Down) }
    }

    /// How far a stream that goes this way has come without a gap, if that is less than `enough`. It looks at the mapped pages
    /// of the lines `behind` it, nearest first.
    pub fn history(self, behind: impl Iterator<Item = PageSet>, enough: usize) -> usize {
        let mut pages = 0;
        for mapped in behind {
            let run = if self == Self::Up { mapped.run_before(LINE_PAGES) } else { mapped.run_from(0) };
            pages += run;
            if run < LINE_PAGES || pages >= enough {
                break;
            }
        }
        pages
    }
}

/// How far a stream must have come to be a *sweep*, which gets whole lines. A column store's extents reach a line's length, and what
/// follows them is unrelated. But a small budget cannot keep a long history for each of its streams.
pub fn sweep_pages(capacity_pages: usize) -> usize {
    (capacity_pages / 64).clamp(LINE_PAGES / 2, 2 * LINE_PAGES)
}

/// The pages that are taken to be in use with one that is used at random.
pub fn block_around(page: usize) -> Range<usize> {
    let first = page / MAX_RUN_PAGES * MAX_RUN_PAGES;
    first..first + MAX_RUN_PAGES
}

/// Those runs of `zeros` that are longer than a request is costly.
pub fn worth_skipping(zeros: PageSet) -> PageSet {
    zeros.runs().filter(|run| run.len() >= STREAM_PAGES).fold(PageSet::default(), |all, run| all.with(&run.into()))
}

/// How many pages in a row are `done` just below `page`, and just above.
fn history(page: usize, done: &PageSet, outside: usize) -> [usize; 2] {
    let below = if page == 0 { outside } else { done.run_before(page) };
    [below, if page == LINE_PAGES - 1 { outside } else { done.run_from(page + 1) }]
}

/// The pages to take with `page`, out of those `available`: twice as many as the run of pages `done` that leads to
/// it, which is `outside` long if it comes from another line. A single neighbour is taken for chance. `least` are
/// taken even without such a run.
fn run(page: usize, done: &PageSet, available: &PageSet, outside: usize, least: usize) -> Range<usize> {
    let [below, above] = history(page, done, outside);
    let (up, down) = (available.run_from(page), available.run_before(page + 1));
    let earned = |history: usize| if history < 2 { 1 } else { (2 * history).min(MAX_RUN_PAGES) };
    let is_down = earned(above).min(down) > earned(below).min(up) || up <= 1;
    let length = |history: usize, room: usize| earned(history).max(least).min(room).max(1);
    if is_down { page + 1 - length(above, down)..page + 1 } else { page..page + length(below, up) }
}

/// The clean pages that a first store to `page` makes writable: those that were `fetched` with it, and more if it continues a
/// stream of stores.
pub fn to_unprotect(page: usize, fetched: Range<usize>, dirty: &PageSet, clean: &PageSet) -> Range<usize> {
    let run = run(page, dirty, clean, 0, 1);
    run.start.min(fetched.start)..run.end.max(fetched.end)
}

/// Those of `pages` that are fetched and mapped next, if `page` is wanted first.
pub fn next_piece(pages: &PageSet, page: usize) -> PageSet {
    if pages.len() <= MAX_PIECE_PAGES {
        return *pages;
    }
    let start = (page + 1).saturating_sub(MAX_RUN_PAGES);
    let near = pages.within(&(start..LINE_PAGES).into());
    let pages = if near.is_empty() { *pages } else { near };
    pages.within(&(0..pages.runs().flatten().nth(MAX_RUN_PAGES).unwrap_or(LINE_PAGES)).into())
}

/// A fault on a page that is not mapped.
#[derive(Debug)]
pub struct Miss {
    /// Its number in its line.
    pub page: usize,
    /// The line's mapped pages.
    pub mapped: PageSet,
    /// The pages that may come with it, and it.
    pub available: PageSet,
    /// The [history](Direction::history) behind it, if it is at the line's edge.
    pub outside: usize,
    /// By what the line looked like when it was written back.
    pub extent: Extent,
    /// The heat that the page will have.
    pub heat: Heat,
    /// Its bytes have not left the machine yet.
    pub is_local: bool,
    /// The room for all paged memory.
    pub capacity_pages: usize,
}

/// The pages to map for a [`Miss`].
#[derive(Debug, PartialEq, Eq)]
pub struct Fetch {
    /// Its thread waits only for their [first piece](next_piece).
    pub pages: PageSet,
    /// They end with the line, and the thread is likely to read on in the next.
    pub goes_on: bool,
    /// The line is part of a table that is used at random, and would be better as one huge page.
    pub is_table: bool,
}

impl Fetch {
    /// Just these pages.
    pub fn only(pages: impl Into<PageSet>) -> Self {
        Self { pages: pages.into(), goes_on: false, is_table: false }
    }
}

impl Miss {
    /// Chooses, and updates the `habits` of the thread that has faulted. If the fault stands alone, `is_dense` is called to
    /// [count it](crate::line::LinePolicy::is_dense_after).
    pub fn fetch(&self, habits: &Habits, job: &Repeats, is_dense: impl FnOnce(usize) -> bool) -> Fetch {
        let fetch = self.choose(habits, job, is_dense);
        job.0.note(self.heat.is_highest(), fetch.pages.len(), self.capacity_pages);
        fetch
    }

    /// From its page on. A small budget takes less at once.
    pub fn rest_of_extent(&self) -> Range<usize> {
        let most_pages = (self.capacity_pages / 128).max(MAX_RUN_PAGES);
        self.page..self.page + self.extent.pages.min(most_pages).min(self.available.run_from(self.page))
    }

    fn choose(&self, habits: &Habits, job: &Repeats, is_dense: impl FnOnce(usize) -> bool) -> Fetch {
        let Self { page, mapped, available, outside, ref extent, .. } = *self;
        let [below, above] = history(page, &mapped, outside);
        let continues = below.max(above) >= STREAM_PAGES;
        let starts = extent.begins && extent.pages > 2 * STREAM_PAGES;
        habits.reads_on.note(continues || starts, 1, RECENT_FAULTS);
        habits.reads_far.note(below > MAX_PIECE_PAGES || starts && extent.pages > MAX_PIECE_PAGES, 1, RECENT_FAULTS);
        let (reads_on, reads_far) = (habits.reads_on.is_above(4), habits.reads_far.is_above(4));
        let is_thrashing = self.heat > Heat::default() && job.0.is_above(2);

        // A small table that is in use now must not suffer for what has thrashed before it, unless that goes on.
        let is_dense = !continues && !starts && is_dense(if is_thrashing { RECENT_FAULTS } else { 1 });
        if is_thrashing && !continues && (!is_dense || job.0.of(4) >= 3) {
            return Fetch::only(page..page + 1);
        }
        let is_scan = reads_on && self.heat == Heat::default();
        if !continues && (self.is_local || is_dense && !is_scan) {
            // A thread that also reads extents is an engine's, whose lines hold a mixture.
            let is_random = !habits.reads_on.is_above(2 * RECENT_FAULTS);
            // Many cursors half fill their lines too, and would have all of each written again and again.
            let fits = !job.0.is_above(2 * RECENT_FAULTS);
            let block = Fetch::only(available.within(&block_around(page).into()));
            // Any thread's lone faults prove a table by filling most of a line. In small pages its probes take twice as long.
            // It is then fetched again, which pays only for a table that outlasts its evictions.
            let is_filled = 4 * mapped.len() >= 3 * LINE_PAGES && self.heat > Heat::default() && !job.0.is_above(4);
            return Fetch { is_table: is_filled || is_random && fits && 2 * mapped.len() >= LINE_PAGES, ..block };
        }
        if self.is_local || !reads_on {
            return Fetch::only(run(page, &mapped, &available, outside, if self.is_local { MAX_RUN_PAGES } else { 1 }));
        }
        let run = match (run(page, &mapped, &available, outside, FIRST_RUN_PAGES), self.rest_of_extent()) {
            (down, _) if down.start != page && !starts => down,
            (_, rest) if starts || continues || reads_far => rest,
            (_, rest) => page..rest.end.min(page + FIRST_RUN_PAGES),
        };
        if is_thrashing {
            return Fetch::only(run);
        }
        Fetch { goes_on: run == (page..LINE_PAGES), ..Fetch::only(self.with_margins(run, below)) }
    }

    /// An extent's header lies a little before it, the guess of its end may be short, and a gap that is left would cost a fault
    /// for a few pages. A stream that has come `below` pages is given half as many again.
    fn with_margins(&self, run: Range<usize>, below: usize) -> PageSet {
        let Self { page, available, .. } = *self;
        let start = run.start.min(page.saturating_sub(STREAM_PAGES));
        let end = run.end.max(page + (below / 2).clamp(FIRST_RUN_PAGES / 2, MAX_RUN_PAGES)).min(LINE_PAGES);
        let gap = |pages: usize| if pages < FIRST_RUN_PAGES / 4 * 3 { pages } else { 0 };
        available.within(&(start - gap(available.run_before(start))..end + gap(available.run_from(end))).into())
    }
}

/// What a thread's recent faults were like.
///
/// A column store reads many short streams, and starting each from one page would take six faults for 256 KiB. Whether
/// a lone fault starts a stream cannot be seen in the line, but a thread tends to go on as it has.
#[derive(Debug, Default)]
pub struct Habits {
    /// Faults that continued a stream, or began an extent.
    reads_on: Share,
    /// Those that continued a stream that is longer than a piece, or that looks it.
    reads_far: Share,
    /// Faults of sweeps that had to wait for their line.
    outruns: Share,
    /// Faults by which a sweep entered a line.
    sweeps: Share,
}

impl Habits {
    /// Notes a fault on a missing page.
    pub fn note_miss(&self, is_sweep: bool) {
        self.sweeps.note(is_sweep, 1, 4 * RECENT_FAULTS);
    }

    /// How far a stream may go on by runs, before it must fault at a line's edge and so become a sweep. The long streams of a thread
    /// that seldom sweeps are a column store's, and end before whole lines would have paid. See journal/paging-what-got-slower.md.
    pub fn max_stream_pages(&self, sweep_pages: usize) -> usize {
        if self.sweeps.is_above(8) { sweep_pages } else { 4 * sweep_pages }
    }

    /// How many lines to bring in ahead of a sweep, whose latest line `was_ready` or not. They take room and grow old before they
    /// are used, so a slow thread gets only one.
    pub fn lines_ahead(&self, was_ready: bool, capacity_lines: usize) -> usize {
        self.outruns.note(!was_ready, 1, 4 * RECENT_FAULTS);
        (1 + self.outruns.of(4 * RECENT_FAULTS)).min(RECENT_FAULTS / 2).min(capacity_lines / 12)
    }
}

/// How much of the last budget's worth of a job's fetches was for pages that keep coming straight back. If it counted faults, the
/// single pages that the guard against thrashing fetches would keep it on.
#[derive(Debug, Default)]
pub struct Repeats(Share);

impl Repeats {
    /// Notes a whole line that a sweep has entered. Otherwise the few runs with which sweeps begin would stand for all of them.
    pub fn note_swept_line(&self, capacity_pages: usize) {
        self.0.note(false, LINE_PAGES, capacity_pages);
    }
}

/// A moving average of how much of something has counted.
#[derive(Debug, Default)]
struct Share(AtomicUsize);

impl Share {
    const WHOLE: usize = 1 << 32;

    /// Notes an `amount`, which is at most the amount that is still `recent`.
    fn note(&self, counts: bool, amount: usize, recent: usize) {
        let old = self.0.load(Relaxed);
        self.0.store(old - old / recent * amount + usize::from(counts) * (Self::WHOLE / recent * amount), Relaxed);
    }

    fn of(&self, amount: usize) -> usize {
        self.0.load(Relaxed) * amount / Self::WHOLE
    }

    fn is_above(&self, one_in: usize) -> bool {
        self.0.load(Relaxed) > Self::WHOLE / one_in
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::paging::extents::{Extents, Look};

    fn next_run(page: usize, done: &PageSet, outside: usize) -> Range<usize> {
        run(page, done, &PageSet::ALL.without(done), outside, 1)
    }

    fn miss(page: usize, mapped: PageSet) -> Miss {
        let (available, extent, heat) =
            (PageSet::ALL.without(&mapped), Extent { pages: LINE_PAGES - page, begins: false }, Heat::default());
        Miss { page, mapped, available, outside: 0, extent, heat, is_local: false, capacity_pages: 32 * LINE_PAGES }
    }

    #[test]
    fn a_job_whose_pages_keep_coming_back_makes_no_tables() {
        let (habits, job) = Default::default();
        let is_table =
            |heat| Miss { heat, ..miss(400, (0..LINE_PAGES / 2).into()) }.fetch(&habits, &job, |_| true).is_table;
        assert!(is_table(Heat::default()));
        (0..RECENT_FAULTS).for_each(|_| _ = is_table(Heat::ALL[2]));
        assert!(!is_table(Heat::default()));
    }

    #[test]
    fn a_thread_that_also_reads_on_makes_a_table_only_of_a_line_that_has_come_back_and_is_nearly_full() {
        let (habits, job): (Habits, _) = Default::default();
        let is_table = |pages, heat| {
            habits.reads_on.note(true, 1, RECENT_FAULTS);
            Miss { heat, ..miss(500, (0..pages).into()) }.fetch(&habits, &job, |_| true).is_table
        };
        let [cold, warm, _] = Heat::ALL;
        assert!(!is_table(LINE_PAGES / 4 * 3, cold));
        assert!(!is_table(LINE_PAGES / 2, warm));
        assert!(is_table(LINE_PAGES / 4 * 3, warm));
    }

    #[test]
    fn a_thread_that_seldom_sweeps_keeps_its_streams_in_runs_for_longer() {
        let habits = Habits::default();
        let most_pages_after = |one_in: usize| {
            for fault in 0..256 {
                habits.note_miss(fault % one_in == 0);
            }
            habits.max_stream_pages(LINE_PAGES)
        };
        assert_eq!([3, 50].map(most_pages_after), [LINE_PAGES, 4 * LINE_PAGES]);
    }

    #[test]
    fn thrashing_ends_within_a_budget_however_many_threads_share_in_it() {
        let (threads, job): ([Habits; 8], _) = Default::default();
        let miss = |heat| Miss { heat, capacity_pages: 8 * LINE_PAGES, ..miss(70, PageSet::default()) };
        let runs =
            threads.iter().cycle().map(|habits| miss(Heat::ALL[2]).fetch(habits, &job, |lead| lead == 1).pages.len());
        assert!(runs.take_while(|&pages| pages > 1).sum::<usize>() <= 8 * LINE_PAGES);
        assert_eq!(
            Heat::ALL.map(|heat| miss(heat).choose(&threads[0], &job, |lead| lead == 1).pages.len()),
            [64, 1, 1]
        );
    }

    #[test]
    fn a_scan_takes_each_extent_and_little_more() {
        let ((habits, job), mut extents) = (Default::default(), Extents::default());
        (0..LINE_PAGES)
            .for_each(|page| extents.note(page, Look([40, 60, 160].map(|end| u8::from(page >= end)).iter().sum())));
        let fetch = |page| {
            Miss { extent: extents.from(page), ..miss(page, PageSet::default()) }.fetch(&habits, &job, |_| false)
        };
        (0..16).for_each(|_| _ = fetch(40));
        assert_eq!(fetch(40), Fetch::only(36..62));
        assert_eq!(fetch(59), Fetch::only(55..162));
        assert_eq!(next_piece(&fetch(59).pages, 59), (55..119).into());
        assert_eq!(fetch(500), Fetch { goes_on: true, ..Fetch::only(496..512) });
    }

    #[test]
    fn a_dense_line_comes_in_long_runs_unless_they_keep_coming_back() {
        let (habits, job) = Default::default();
        let fetch = |heat| Miss { heat, ..miss(70, (100..101).into()) }.fetch(&habits, &job, |lead| lead == 1).pages;
        let block = PageSet::from(64..100).with(&(101..128).into());
        assert_eq!(Heat::ALL.map(fetch), [block; 3]);
        assert_eq!([Heat::ALL[2]; 512].map(fetch)[511], (70..71).into());
        assert_eq!(fetch(Heat::default()), block);
        let in_small_table = Miss { heat: Heat::ALL[2], ..miss(70, (100..101).into()) };
        let fetches = [(); 512].map(|()| in_small_table.fetch(&habits, &job, |_| true).pages);
        assert_eq!([fetches[0], fetches[511]], [block, (70..71).into()]);
    }

    #[test]
    fn a_lone_fault_takes_one_page() {
        assert_eq!(next_run(7, &PageSet::default(), 0), 7..8);
        assert_eq!(next_run(7, &PageSet::from(6..7), 0), 7..8);
    }

    #[test]
    fn runs_grow_in_both_directions_and_stop_at_what_is_there() {
        assert_eq!(next_run(10, &PageSet::from(7..10), 0), 10..16);
        assert_eq!(next_run(99, &PageSet::from(100..200), 0), 36..100);
        assert_eq!(next_run(510, &PageSet::from(0..510), 0), 510..512);
        let mut done = PageSet::from(0..10);
        done.insert(13..14);
        assert_eq!(next_run(10, &done, 0), 10..13);
    }

    #[test]
    fn a_thread_that_reads_blocks_takes_two_faults_for_each_until_it_turns_to_random_reads() {
        let (habits, job) = Default::default();
        let faults_for = |pages: Range<usize>| {
            let mut mapped = PageSet::default();
            let faults = pages.filter(|&page| {
                let is_missing = !mapped.contains(page);
                if is_missing {
                    mapped = mapped.with(&miss(page, mapped).fetch(&habits, &job, |_| false).pages);
                }
                is_missing
            });
            (faults.count(), mapped.bytes() / farside_abi::PAGE_BYTES)
        };
        assert_eq!(faults_for(64..128).0, 6);
        assert_eq!([(); 10].map(|()| faults_for(64..128).0)[9], 2);
        assert_eq!([(); 20].map(|()| faults_for(7..8))[19], (1, 1));
    }

    #[test]
    fn a_run_carries_on_into_the_next_line() {
        assert_eq!(next_run(0, &PageSet::default(), 5), 0..10);
        assert_eq!(next_run(511, &PageSet::default(), 5), 502..512);
    }
}
