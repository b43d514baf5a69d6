//! Gets a loop nest out of a crawl. It is the only choice among a nest's versions that is made while the job runs.
//!
//! A nest begins in the [`Way`] that its plan or an earlier run has chosen, and stays there unless it *crawls*: it waits for a
//! round trip every few hundred iterations, and that takes most of its time. Round trips are counted, not timed. So a loop
//! that waits for a busy link, a slow lender or a core does not crawl, however long it waits.
//!
//! A nest also leaves for page faults if its buffers and look-ahead cost more than [the faults that they spare it](crate::footprint),
//! by as much as its own work. So tuning cannot make a loop several times slower, however short its iterations are.
//!
//! Each other way keeps a *debt*: what the nest would have saved there. That goes by the way's cost when it was last
//! left, or by hope if it has never run. The nest moves once a debt reaches the *price*, and each move doubles the price.
//! So all its mistakes together cost about as much as the last, and a stay soon outlasts the change of home that it begins with.
//!
//! For example, a stream that meets random addresses waits in each iteration. After a tenth of a second its nest moves to the
//! general version. Had that cost more than the stream, the nest would have left it after losing a fifth of a second.
//!
//! **Every verdict expires,** as it may rest on one bad moment. A nest that has spent 32 times the price away from its
//! plan tries that again, whatever was recorded. The price is at most about twice what the nest has lost, so a false verdict
//! lasts some 64 times as long as its cause, and a true one costs about 3%. No single report moves a nest.
//!
//! A nest may also [begin on page faults](Escape::page_tables_first), and keep its plan for the case that those take too long.
//!
//! A job that repeats can [learn](Escape::learn) from its last run. That is how a nest leaves a way which is slow without crawling.
//!
//! See journal/escape-from-a-crawl.md and journal/every-verdict-expires.md.

use std::time::Duration;

use farside_abi::PAGE_BYTES;

use crate::paging::fetch::FIRST_RUN_PAGES;

/// What a nest must have lost before its first move. A healthy one loses less while its batches grow.
const FIRST_PRICE: Duration = Duration::from_millis(100);
/// One report may include other code's waits, so it takes at least this many to move a nest.
const REPORTS_PER_MOVE: u32 = 4;
/// A verdict against a way lasts for this many times the price, of the nest's own time.
const TERM_PRICES: f64 = 32.0;
/// No wait counts for more than this towards a crawl: a slow round trip for a page.
pub(crate) const ROUND_TRIP: Duration = Duration::from_micros(100);
/// What a wait counts for against the faults that it spares. A stream's smallest chunks then break even, however slow the link.
const QUICK_ROUND_TRIP: Duration = Duration::from_micros(50);
/// A page fault may bring a run of pages, and write another back.
const FAULT: Duration = ROUND_TRIP.saturating_mul(4);
/// The most that either counts towards a way's cost, where a wait may be for whole lines. Any longer one is an outage.
const LONGEST_WAIT: Duration = Duration::from_millis(2);
/// What the general version adds to an iteration that misses, and how many times over it does the program's own work.
pub(crate) const GENERAL_ITERATION: Duration = Duration::from_nanos(200);
const GENERAL_FACTOR: f64 = 2.0;
/// A way that has lost may have been unlucky, or the program may have changed its behaviour. So hope still counts, by this share.
const RENEWED_HOPE: f64 = 1.0 / 16.0;
/// A nest that has run before may lose this share of that time in a way that it begins in.
const LEARNING_SHARE: f64 = 1.0 / TERM_PRICES;
/// What checking each address adds to a nest's own work. See journal/page-faults-first.md.
const CHECKS_SHARE: f64 = 1.0 / 3.0;

/// Four of the sampler's periods. It is under half the first price, so what is carried cannot by itself move a nest.
const MAX_CARRIED: Duration = Duration::from_millis(40);
/// They would take as long as the first price.
const MAX_CARRIED_FAULTS: u32 = 1000;

/// How a nest runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// With the sections of its plan.
    Planned,
    /// In its general version.
    General,
    /// In place, by page faults.
    Paged,
}

impl Way {
    /// In the order in which a nest that crawls turns to them.
    pub const ALL: [Self; 3] = [Self::Planned, Self::General, Self::Paged];
}

/// What one thread has done in a nest since its last report.
#[derive(Clone, Copy, Debug, Default)]
pub struct Report {
    /// When it ended, on a clock that all threads share.
    pub now: Duration,
    /// How long the thread ran, without waiting for far memory or for a core.
    pub running: Duration,
    /// The part of that in the runtime. It is sampled, so it is right only on average.
    pub in_runtime: Duration,
    /// The part in looking ahead; likewise.
    pub looking_ahead: Duration,
    /// How long it waited for far memory.
    pub waited: Duration,
    /// How often.
    pub waits: u32,
    /// How many of those were page faults.
    pub faults: u32,
    /// How many more it would have had on page faults, [by estimate](crate::footprint).
    pub spared_faults: u32,
    /// The nest's iterations.
    pub iterations: u32,
    /// Those of all nests, such as the ones that it calls.
    pub all_iterations: u32,
}

/// One thread's sampled time in the runtime and in looking ahead, as far as its reports have had no room for that.
///
/// A sample is ten times as long as a report, and a thread that sleeps in its waits seems to have run less than it has. The nest's
/// own work would then come out below zero, and that would count as a crawl without any wait (journal/samples-that-looked-like-a-crawl.md).
#[derive(Default)]
pub struct CarriedSamples {
    sampled: [Duration; 2],
    /// Spared faults come in lumps too, as when a log drains. They are to weigh against the work of all the reports around.
    spared_faults: u32,
}

impl CarriedSamples {
    /// Cuts the sampled parts of a report down to its running time, and keeps the rest for the next reports.
    pub fn fit(&mut self, mut report: Report) -> Report {
        let mut room = report.running;
        for (sampled, carried) in [&mut report.in_runtime, &mut report.looking_ahead].into_iter().zip(&mut self.sampled)
        {
            let total = *sampled + *carried;
            *sampled = total.min(room);
            *carried = (total - *sampled).min(MAX_CARRIED);
            room -= *sampled;
        }
        let spared_faults = report.spared_faults.saturating_add(self.spared_faults);
        let most_faults = (report.running + report.waited).as_nanos().div_ceil(ROUND_TRIP.as_nanos());
        report.spared_faults = spared_faults.min(u32::try_from(most_faults).unwrap_or(u32::MAX));
        self.spared_faults = (spared_faults - report.spared_faults).min(MAX_CARRIED_FAULTS);
        report
    }
}

/// Reports, summed over threads.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Spent {
    /// Running and waiting.
    pub seconds: f64,
    /// The same by the clock, where threads overlap.
    pub wall_seconds: f64,
    /// The nest's iterations in that time.
    pub iterations: u64,
}

impl Spent {
    /// Adds later work.
    pub fn add(&mut self, other: Self) {
        self.seconds += other.seconds;
        self.wall_seconds += other.wall_seconds;
        self.iterations = self.iterations.saturating_add(other.iterations);
    }

    /// The seconds of an iteration.
    fn cost(self) -> Option<f64> {
        (self.iterations > 0).then(|| self.seconds / self.iterations as f64)
    }
}

#[derive(Clone, Copy, Default)]
struct Account {
    is_offered: bool,
    /// In the end of its last stay: the part that made the nest leave. A table may have outgrown the budget since its start.
    stay: Spent,
    /// In all stays of this run.
    total: Spent,
    /// In seconds.
    debt: f64,
    /// The largest part of that which one report has added.
    largest_saving: f64,
    /// What the present way has spent while that built up.
    while_in_debt: Spent,
}

impl Account {
    fn clear_debt(&mut self) {
        (self.debt, self.largest_saving, self.while_in_debt) = (0.0, 0.0, Spent::default());
    }

    /// Whether the nest is to move to this way. Half of the price must be owed even without the worst report.
    fn is_due(&self, price: f64) -> bool {
        self.is_offered && self.debt >= price && self.debt - self.largest_saving >= price / 2.0
    }
}

/// The policy of one nest, for all its threads.
pub struct Escape {
    way: Way,
    accounts: [Account; 3],
    /// In seconds.
    price: f64,
    /// The price before the first move.
    first_price: f64,
    /// What the nest has spent since its last move.
    since_move: Spent,
    /// It has left its plan because of what that cost, in this run or an earlier one.
    has_left_plan: bool,
    /// How long it has been away from [the way that it will try again](Self::way_to_retry).
    away_seconds: f64,
    reported_at: Duration,
    /// How many more faults are taken to be filling local memory, and so say nothing of those to come.
    filling_faults: u32,
    /// Its plan does more than fetch ahead of sweeps, and so adds more to its own work.
    pages_tables: bool,
    /// Its slice ranks lists on page faults too, so those would not save it that time.
    ranks_lists: bool,
}

impl Escape {
    /// For a nest that can run in these ways, and begins in the first.
    pub fn new(offered: &[Way]) -> Self {
        let accounts = Way::ALL.map(|way| Account { is_offered: offered.contains(&way), ..Account::default() });
        Self {
            way: offered[0],
            accounts,
            price: FIRST_PRICE.as_secs_f64(),
            first_price: FIRST_PRICE.as_secs_f64(),
            since_move: Spent::default(),
            has_left_plan: false,
            away_seconds: 0.0,
            reported_at: Duration::ZERO,
            filling_faults: 0,
            pages_tables: false,
            ranks_lists: false,
        }
    }

    /// Begins on page faults, which should serve the nest once they have brought its tables into `local_bytes`.
    pub fn page_tables_first(&mut self, local_bytes: usize) {
        (self.way, self.pages_tables) = (Way::Paged, true);
        self.filling_faults = u32::try_from(local_bytes / (FIRST_RUN_PAGES * PAGE_BYTES)).unwrap_or(u32::MAX);
    }

    /// Says that the nest's slice ranks long lists, in whichever way it runs.
    pub fn rank_lists(&mut self) {
        self.ranks_lists = true;
    }

    /// Begins from what each way has cost in earlier runs: in the cheapest, or in page faults or the plan if one is untried and the
    /// nest is long enough to repay a try. It falls back on the cheapest once it has lost the price.
    pub fn learn(&mut self, earlier: [Spent; 3]) {
        for (account, spent) in self.accounts.iter_mut().zip(earlier).filter(|(account, _)| account.is_offered) {
            account.stay = spent;
        }
        let costs = Way::ALL.into_iter().filter_map(|way| Some((way, self.accounts[way as usize].stay.cost()?)));
        let Some((cheapest, _)) = costs.min_by(|one, other| one.1.total_cmp(&other.1)) else { return };
        let stake = LEARNING_SHARE * earlier[cheapest as usize].wall_seconds;
        let is_untried = |&way: &Way| self.accounts[way as usize].is_offered && earlier[way as usize].cost().is_none();
        let untried = [Way::Paged, Way::Planned].into_iter().find(is_untried);
        let planned = self.accounts[Way::Planned as usize].stay;
        self.has_left_plan = self.way == Way::Planned || planned.cost().is_some();
        self.way = untried.filter(|_| stake > self.price / 4.0).unwrap_or(cheapest);
        self.price = self.price.max(stake);
        self.first_price = self.price;
        // A brief stay on the plan may have been a bad moment, so it keeps the nest away for less than a whole term.
        let evidence_seconds = planned.wall_seconds.clamp(FIRST_PRICE.as_secs_f64(), self.price);
        self.away_seconds = TERM_PRICES * (self.price - evidence_seconds);
    }

    /// What each way has cost in this run.
    pub fn record(&self) -> [Spent; 3] {
        self.accounts.map(|account| account.total)
    }

    /// The budget has changed, so what the nest has lost so far says little of what is to come.
    pub fn start_afresh(&mut self) {
        self.price = self.first_price;
        self.accounts.iter_mut().for_each(Account::clear_debt);
    }

    /// How the nest is to run.
    pub fn way(&self) -> Way {
        self.way
    }

    /// Moves the nest, if it can run in that way.
    pub fn move_to(&mut self, way: Way) {
        if self.accounts[way as usize].is_offered && way != self.way {
            self.change_way(way, self.accounts[way as usize].while_in_debt);
        }
    }

    /// Moves the nest. The way that it leaves will be judged by `stay`.
    fn change_way(&mut self, way: Way, stay: Spent) {
        if self.way == Way::Planned || self.way_to_retry() == Some(way) {
            self.away_seconds = 0.0;
        }
        self.accounts[self.way as usize].stay = stay;
        self.accounts.iter_mut().for_each(Account::clear_debt);
        (self.way, self.since_move) = (way, Spent::default());
    }

    /// The way against which a verdict stands: the plan, or page faults if the nest was meant to run on those.
    fn way_to_retry(&self) -> Option<Way> {
        match self.way {
            Way::Planned => self.pages_tables.then_some(Way::Paged),
            _ if self.has_left_plan => Some(Way::Planned),
            Way::General => Some(Way::Paged),
            Way::Paged => None,
        }
    }

    /// Takes in a report that was measured in the present way, and may move the nest.
    pub fn report(&mut self, report: &Report) {
        let seconds = (report.running + report.waited.min(LONGEST_WAIT * report.waits)).as_secs_f64();
        // Threads lose their time side by side.
        let elapsed = report.now.saturating_sub(self.reported_at).as_secs_f64();
        let share = (elapsed / seconds).min(1.0);
        self.reported_at = self.reported_at.max(report.now);

        let spent = Spent { seconds, wall_seconds: share * seconds, iterations: report.iterations.into() };
        self.accounts[self.way as usize].total.add(spent);
        self.since_move.add(spent);

        if let Some(way) = self.way_to_retry() {
            self.away_seconds += spent.wall_seconds;
            if self.away_seconds >= TERM_PRICES * self.price {
                return self.change_way(way, self.since_move);
            }
        }

        if self.way == Way::Paged && self.filling_faults > 0 {
            self.filling_faults = self.filling_faults.saturating_sub(report.faults);
            return;
        }

        let (present, crawl, idleness) = (self.way, Self::crawl_seconds(report), self.idle_seconds(report));
        let (paging, labour) = (self.paging_seconds(report), self.labour_seconds(report));
        for way in Way::ALL.into_iter().filter(|&way| way != present) {
            let account = &mut self.accounts[way as usize];
            let saving = match account.stay.cost() {
                // General code never crawls, so it cannot show that the plan's trouble has passed. If that was mild, the plan is
                // tried again before the verdict expires.
                Some(cost) if (present, way) == (Way::General, Way::Planned) => {
                    let planned_seconds = cost * f64::from(report.iterations);
                    let hope = seconds * (seconds / planned_seconds).min(RENEWED_HOPE);
                    (seconds - planned_seconds).max(hope).max(RENEWED_HOPE * crawl.max(idleness))
                }
                Some(cost) => (seconds - cost * f64::from(report.iterations)).max(RENEWED_HOPE * crawl.max(idleness)),
                None if (present, way) == (Way::Paged, Way::Planned) => paging,
                None => crawl,
            };
            let mut counted = (share * saving).min(self.price / f64::from(REPORTS_PER_MOVE));
            // A buffer's work comes in lumps, so it counts in full, or the reports between two lumps would outweigh it. That of the
            // nests which this one calls counts too, as do the faults that they are spared.
            if way == Way::Paged {
                counted = counted.max(share * if account.stay.cost().is_some() { labour.min(saving) } else { labour });
            }
            account.debt += counted;
            account.largest_saving = account.largest_saving.max(counted);
            account.while_in_debt.add(spent);
            if account.debt <= 0.0 {
                account.clear_debt();
            }
        }

        if let Some(way) = self.due_way() {
            self.price *= 2.0;
            self.has_left_plan |= present == Way::Planned;
            self.move_to(way);
        }
    }

    /// The way to move to, if any is owed the price.
    fn due_way(&self) -> Option<Way> {
        let due = Way::ALL.into_iter().find(|&way| self.accounts[way as usize].is_due(self.price))?;
        // A plan that crawls also looks ahead in vain, which counts in full. But page faults would crawl too.
        let general = &self.accounts[Way::General as usize];
        let crawls = general.is_offered && general.debt >= self.price / f64::from(REPORTS_PER_MOVE);
        Some(if self.way == Way::Planned && crawls { Way::General } else { due })
    }

    /// What a way without lone round trips would save. It is negative unless the nest crawls.
    fn crawl_seconds(report: &Report) -> f64 {
        report.waited.min(ROUND_TRIP * report.waits.saturating_sub(report.faults) + FAULT * report.faults).as_secs_f64()
            - Self::added_seconds(report)
    }

    /// What a plan that has never run would save. It is negative while page faults take less time than it would add.
    fn paging_seconds(&self, report: &Report) -> f64 {
        let running = report.running.as_secs_f64();
        if self.pages_tables {
            report.waited.min(FAULT * report.waits).as_secs_f64() - GENERAL_FACTOR * running
        } else {
            // A fault in a sweep waits for whole lines, and for room for them.
            report.waited.as_secs_f64() - CHECKS_SHARE * running
        }
    }

    /// What page faults would save. It is negative unless buffers are used against their grain, or look-ahead is in vain.
    /// The nest's own work is the margin, as look-ahead also prefetches for the processor.
    fn labour_seconds(&self, report: &Report) -> f64 {
        let round_trips = report.waited.min(QUICK_ROUND_TRIP * report.waits.saturating_sub(report.faults));
        let labour = report.in_runtime + if self.ranks_lists { Duration::ZERO } else { report.looking_ahead };
        let own_seconds = report.running.as_secs_f64() - labour.as_secs_f64();
        (labour + round_trips).as_secs_f64() - own_seconds - (ROUND_TRIP * report.spared_faults).as_secs_f64()
    }

    /// What another way must be expected to add.
    fn added_seconds(report: &Report) -> f64 {
        let own_seconds = report.running.as_secs_f64() - (report.in_runtime + report.looking_ahead).as_secs_f64();
        GENERAL_FACTOR * own_seconds + (GENERAL_ITERATION * report.all_iterations).as_secs_f64()
    }

    /// What any other way would save, if general code finds all its data at hand. It is negative otherwise.
    fn idle_seconds(&self, report: &Report) -> f64 {
        let is_idle = self.way == Way::General && report.waits == 0;
        report.running.as_secs_f64() * if is_idle { 1.0 } else { -1.0 }
    }
}

/// What page faults have cost a thread in an original version that nobody governs, beyond what the general version would.
#[derive(Clone, Copy)]
pub struct Overstay(Duration);

impl Overstay {
    /// Nothing has been lost.
    pub const NONE: Self = Self(Duration::ZERO);

    /// Takes in some iterations and their time in faults. True if the loop is to leave, as a governed one would.
    pub fn is_crawling(&mut self, iterations: u32, fault_time: Duration) -> bool {
        let loss =
            (self.0 + fault_time.min(FIRST_PRICE / REPORTS_PER_MOVE)).saturating_sub(GENERAL_ITERATION * iterations);
        self.0 = if loss < FIRST_PRICE { loss } else { Duration::ZERO };
        loss >= FIRST_PRICE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An iteration's nanoseconds of running and of waiting, and the iterations between two waits.
    type Behaviour = (u64, u64, u64);

    const HEALTHY: Behaviour = (20, 10, 4000);
    const CRAWLING: Behaviour = (3000, 50_000, 1);
    const GENERAL: Behaviour = (400, 50, 2000);

    /// Runs four threads for some seconds, with a behaviour for each of [`Way::ALL`]. Returns the share of that time in each way.
    fn run(escape: &mut Escape, seconds: u64, behaviours: [Behaviour; 3]) -> [f64; 3] {
        let (began, mut spent) = (escape.reported_at, [0.0; 3]);
        let (mut now, end) = (began, began + Duration::from_secs(seconds));
        while now < end {
            let way = escape.way();
            let (running_ns, waited_ns, gap) = behaviours[way as usize];
            let count = (1_000_000 / (running_ns + waited_ns)).max(gap);
            let [running, waited] = [running_ns, waited_ns].map(|ns| Duration::from_nanos(ns * count));
            let [iterations, waits] = [count, count / gap].map(|count| u32::try_from(count).unwrap());
            now += (running + waited) / 4;
            spent[way as usize] += (running + waited).as_secs_f64() / 4.0;
            escape.report(&Report {
                now,
                running,
                waited,
                waits,
                // Each wait brings something that page faults would not have kept.
                spared_faults: waits,
                iterations,
                all_iterations: iterations,
                ..Report::default()
            });
        }
        spent.map(|part| part / spent.iter().sum::<f64>())
    }

    #[test]
    fn a_plan_that_waits_in_bulk_is_never_left_however_slow_the_link() {
        for waited_ns in [10, 1000, 100_000] {
            let shares = run(&mut Escape::new(&Way::ALL), 100, [(20, waited_ns, 4000), GENERAL, HEALTHY]);
            assert_eq!(shares[1..], [0.0; 2]);
        }
    }

    #[test]
    fn a_plan_that_looks_ahead_and_sleeps_in_long_waits_is_never_left() {
        let (mut escape, mut carried) = (Escape::new(&Way::ALL), CarriedSamples::default());
        let [running, waited] = [100, 1900].map(Duration::from_micros);
        for number in 1..1000 {
            escape.report(&carried.fit(Report {
                now: number * (running + waited),
                running,
                looking_ahead: Duration::from_millis(if number % 10 == 0 { 5 } else { 0 }),
                waited,
                waits: 1,
                spared_faults: 2000,
                iterations: 2000,
                all_iterations: 2000,
                ..Report::default()
            }));
            assert_eq!(escape.way(), Way::Planned, "after {number} reports");
        }
    }

    #[test]
    fn a_sweep_by_page_faults_is_not_taken_for_a_crawl() {
        let mut escape = Escape::new(&[Way::Paged, Way::General]);
        assert_eq!(run(&mut escape, 100, [HEALTHY, GENERAL, (5, 130, 8000)])[1], 0.0);
    }

    #[test]
    fn a_nest_that_begins_on_page_faults_tries_its_plan_only_if_they_go_on_after_filling_local_memory() {
        let way_after = |faults| {
            let (mut escape, waited) = (Escape::new(&Way::ALL), Duration::from_micros(300));
            escape.page_tables_first(1000 * FIRST_RUN_PAGES * PAGE_BYTES);
            for number in 1..=faults {
                // So many iterations for each fault are no crawl.
                let (iterations, all_iterations) = (10_000, 10_000);
                let now = number * waited;
                escape.report(&Report {
                    now,
                    waited,
                    waits: 1,
                    faults: 1,
                    iterations,
                    all_iterations,
                    ..Report::default()
                });
            }
            escape.way()
        };
        assert_eq!([1000, 1400].map(way_after), [Way::Paged, Way::Planned]);
    }

    #[test]
    fn a_sweep_on_page_faults_takes_its_plan_if_few_long_faults_outweigh_the_checks() {
        let share_on_plan = |waited_ns| {
            let mut escape = Escape::new(&[Way::Paged, Way::Planned]);
            run(&mut escape, 10, [(10, 0, 400_000), GENERAL, (8, waited_ns, 400_000)])[0]
        };
        assert!(share_on_plan(2) == 0.0 && share_on_plan(8) > 0.9);
    }

    #[test]
    fn a_crawl_ends_in_the_general_version() {
        // The first verdict lasts for 6.4 s.
        assert!(run(&mut Escape::new(&Way::ALL), 6, [CRAWLING, GENERAL, CRAWLING])[1] > 1.0 - 0.2 / 6.0);
    }

    #[test]
    fn a_crawl_ends_in_page_faults_if_the_general_version_crawls_too_or_there_is_none() {
        for offered in [&Way::ALL[..], &[Way::Planned, Way::Paged]] {
            assert!(run(&mut Escape::new(offered), 10, [CRAWLING, CRAWLING, HEALTHY])[2] > 0.95);
        }
    }

    /// The way of a nest with very short iterations after a second. Its tenth reports hold all the samples and spared faults.
    fn way_after_labour(in_runtime_ms: u64, looking_ahead_ms: u64, spared_faults: u32) -> Way {
        way_after_labour_of(Escape::new(&Way::ALL), [in_runtime_ms, looking_ahead_ms], spared_faults)
    }

    fn way_after_labour_of(mut escape: Escape, [in_runtime_ms, looking_ahead_ms]: [u64; 2], spared_faults: u32) -> Way {
        let running = Duration::from_millis(1);
        let mut carried = CarriedSamples::default();
        for number in 1..1000 {
            let mut report = Report {
                now: number * running,
                running,
                iterations: 20_000,
                all_iterations: 30_000,
                ..Report::default()
            };
            match number % 10 {
                0 => {
                    [report.in_runtime, report.looking_ahead] =
                        [in_runtime_ms, looking_ahead_ms].map(Duration::from_millis)
                }
                9 => report.spared_faults = spared_faults,
                _ => {}
            }
            if escape.way() == Way::Planned {
                escape.report(&carried.fit(report));
            }
        }
        escape.way()
    }

    #[test]
    fn a_plan_is_left_for_page_faults_if_its_buffers_or_its_look_ahead_labour_for_nothing() {
        assert_eq!([way_after_labour(9, 0, 10), way_after_labour(0, 9, 10)], [Way::Paged; 2]);
    }

    #[test]
    fn a_plan_is_kept_if_its_labour_is_less_than_its_own_work_or_than_the_faults_that_it_spares() {
        assert_eq!([way_after_labour(2, 2, 0), way_after_labour(5, 4, 100)], [Way::Planned; 2]);
    }

    #[test]
    fn a_plan_is_not_left_for_the_time_that_it_takes_to_rank_lists() {
        let mut escape = Escape::new(&Way::ALL);
        escape.rank_lists();
        assert_eq!(way_after_labour_of(escape, [0, 9], 10), Way::Planned);
    }

    #[test]
    fn a_plan_that_crawls_and_looks_ahead_in_vain_turns_to_its_general_version_first() {
        let mut escape = Escape::new(&Way::ALL);
        let [running, waited] = [800, 200].map(Duration::from_micros);
        let crawl = Report { running, looking_ahead: running, waited, waits: 4, spared_faults: 4, ..Report::default() };
        for number in 1..1000 {
            if escape.way() == Way::Planned {
                escape.report(&Report { now: number * (running + waited), iterations: 4, all_iterations: 4, ..crawl });
            }
        }
        assert_eq!(escape.way(), Way::General);
    }

    #[test]
    fn a_plan_that_begins_to_crawl_late_is_not_judged_by_its_healthy_start() {
        let mut escape = Escape::new(&Way::ALL);
        run(&mut escape, 100, [HEALTHY, GENERAL, CRAWLING]);
        let began = escape.price;
        assert!(run(&mut escape, 6, [CRAWLING, GENERAL, CRAWLING])[1] > 1.0 - 0.2 / 6.0);
        assert_eq!(escape.price, 2.0 * began, "it has moved more than once");
    }

    #[test]
    fn a_plan_comes_back_after_a_mild_crawl_that_has_passed() {
        let mut escape = Escape::new(&Way::ALL);
        run(&mut escape, 1, [(100, 2000, 20), GENERAL, CRAWLING]);
        assert_eq!(escape.way(), Way::General);
        assert!(run(&mut escape, 20, [HEALTHY, GENERAL, CRAWLING])[0] > 0.8);
    }

    #[test]
    fn a_crawl_that_no_way_can_end_loses_little_to_worse_ones() {
        let worse = (3000, 500_000, 1);
        assert!(run(&mut Escape::new(&Way::ALL), 100, [CRAWLING, worse, worse])[0] > 1.0 / 1.15);
    }

    #[test]
    fn a_general_version_that_costs_more_than_the_crawl_is_left() {
        let mut escape = Escape::new(&[Way::Paged, Way::General]);
        assert!(run(&mut escape, 100, [HEALTHY, (3000, 0, 1000), (100, 500, 100)])[2] > 0.9);
    }

    #[test]
    fn the_plan_comes_back_once_general_code_has_nothing_to_fetch() {
        let mut escape = Escape::new(&Way::ALL);
        run(&mut escape, 10, [CRAWLING, GENERAL, CRAWLING]);
        let idle = Report { running: Duration::from_millis(1), iterations: 5000, ..Report::default() };
        for _ in 0..10_000 {
            let now = escape.reported_at + idle.running;
            escape.report(&Report { now, ..idle });
        }
        assert_eq!(escape.way(), Way::Planned);
    }

    /// The share of each of three nights that a nest spends on its plan.
    fn nights_on_plan(behaviours: [Behaviour; 3]) -> [f64; 3] {
        let mut record = [Spent::default(); 3];
        [(); 3].map(|()| {
            let mut escape = Escape::new(&Way::ALL);
            escape.learn(record);
            let shares = run(&mut escape, 20, behaviours);
            for (kept, measured) in record.iter_mut().zip(escape.record()) {
                if measured.iterations > 0 {
                    *kept = measured;
                }
            }
            shares[0]
        })
    }

    #[test]
    fn one_recorded_run_ends_a_plan_that_is_slower_than_page_faults() {
        assert_eq!(nights_on_plan([GENERAL, GENERAL, HEALTHY]), [1.0, 0.0, 0.0]);
    }

    #[test]
    fn a_good_plan_loses_a_little_of_its_second_night_and_nothing_later() {
        let [first, second, third] = nights_on_plan([HEALTHY, GENERAL, CRAWLING]);
        assert!(first == 1.0 && second > 0.95 && third == 1.0, "{first} {second} {third}");
    }

    #[test]
    fn an_outage_moves_no_nest_back_into_a_crawl() {
        let mut escape = Escape::new(&Way::ALL);
        run(&mut escape, 10, [CRAWLING, GENERAL, CRAWLING]);
        for _ in 0..16 {
            let waited = Duration::from_secs(60);
            escape.report(&Report {
                now: escape.reported_at + waited,
                waited,
                waits: 1,
                iterations: 1,
                ..Report::default()
            });
        }
        assert_eq!(escape.way(), Way::General);
    }
}
