//! Simulated nests meet one disturbance, of any size and at any moment. They return, and lose a bounded multiple of it.

use std::time::Duration;

use farside_governor::escape::{Escape, Report, Spent, Way};

/// What an iteration costs in one way.
#[derive(Clone, Copy)]
struct Behaviour {
    running_ns: u64,
    waited_ns: u64,
    iterations_per_wait: u64,
}

const HEALTHY: Behaviour = Behaviour { running_ns: 20, waited_ns: 10, iterations_per_wait: 4000 };
const GENERAL: Behaviour = Behaviour { running_ns: 400, waited_ns: 50, iterations_per_wait: 2000 };
/// Five times as slow as a healthy plan, and no crawl.
const SWEEPING: Behaviour = Behaviour { running_ns: 20, waited_ns: 130, iterations_per_wait: 8000 };
const CRAWLING: Behaviour = Behaviour { running_ns: 3000, waited_ns: 50_000, iterations_per_wait: 1 };
const STALLING: Behaviour = Behaviour { running_ns: 3000, waited_ns: 1_500_000, iterations_per_wait: 1 };

/// How many times as long as a disturbance a nest may be away because of it.
const MAX_MULTIPLE: f64 = 130.0;

/// One thread in one nest.
struct Nest {
    escape: Escape,
    now: Duration,
}

impl Nest {
    fn new(offered: &[Way]) -> Self {
        Self { escape: Escape::new(offered), now: Duration::ZERO }
    }

    /// Runs with a behaviour for each of [`Way::ALL`], and returns the seconds in each.
    fn run(&mut self, seconds: f64, behaviours: [Behaviour; 3]) -> [f64; 3] {
        let (end, mut spent) = (self.now + Duration::from_secs_f64(seconds), [0.0; 3]);
        while self.now < end {
            let way = self.escape.way() as usize;
            let Behaviour { running_ns, waited_ns, iterations_per_wait } = behaviours[way];
            let count = (5_000_000 / (running_ns + waited_ns)).max(iterations_per_wait);
            let [running, waited] = [running_ns, waited_ns].map(|ns| Duration::from_nanos(ns * count));
            let [iterations, waits] = [count, count / iterations_per_wait].map(|count| u32::try_from(count).unwrap());
            spent[way] += (running + waited).as_secs_f64();
            self.report(Report { running, waited, waits, spared_faults: waits, iterations, ..Report::default() });
        }
        spent
    }

    fn report(&mut self, report: Report) {
        self.now += report.running + report.waited;
        self.escape.report(&Report { now: self.now, all_iterations: report.iterations, ..report });
    }

    /// One report of so much work in the runtime, and nothing else.
    fn labour(&mut self, seconds: f64) {
        let running = Duration::from_secs_f64(seconds);
        self.report(Report { running, in_runtime: running, iterations: 100, ..Report::default() });
    }
}

/// `usual` is how a new nest behaves when nothing disturbs it. It is best off in the way that it begins in.
fn assert_returns(new_nest: impl Fn() -> Nest, usual: [Behaviour; 3]) {
    let home = new_nest().escape.way();
    let mut only_at_home = usual;
    only_at_home[home as usize] = STALLING;
    for disturbed in [[CRAWLING; 3], [STALLING; 3], [STALLING, CRAWLING, STALLING], only_at_home] {
        for moment in [0.0, 0.05, 30.0] {
            for length in [0.01, 0.15, 0.4, 1.0, 7.0] {
                let mut nest = new_nest();
                nest.run(moment, usual);
                nest.run(length, disturbed);
                let afterwards = nest.run(2.0 * MAX_MULTIPLE * length, usual);
                let away = afterwards.iter().sum::<f64>() - afterwards[home as usize];
                assert!(away <= MAX_MULTIPLE * length, "{length} s at {moment} s: {afterwards:?}");
            }
        }
    }
}

#[test]
fn a_nest_returns_to_its_plan_after_any_disturbance() {
    for paged in [SWEEPING, CRAWLING] {
        assert_returns(|| Nest::new(&Way::ALL), [HEALTHY, GENERAL, paged]);
        assert_returns(|| Nest::new(&[Way::Planned, Way::Paged]), [HEALTHY, GENERAL, paged]);
    }
}

#[test]
fn a_loop_without_a_plan_returns_from_its_general_version_after_any_disturbance() {
    assert_returns(|| Nest::new(&[Way::Paged, Way::General]), [HEALTHY, GENERAL, HEALTHY]);
}

#[test]
fn a_nest_that_began_on_page_faults_returns_to_them_after_a_disturbance() {
    let mut nest = Nest::new(&Way::ALL);
    nest.escape.page_tables_first(0);
    nest.run(0.5, [SWEEPING, GENERAL, STALLING]);
    assert_eq!(nest.escape.way(), Way::Planned);
    let [.., paged] = nest.run(300.0, [GENERAL, GENERAL, HEALTHY]);
    assert!(paged > 280.0, "{paged}");
}

#[test]
fn a_plan_that_always_crawls_is_tried_for_a_few_percent_of_the_time() {
    for behaviours in [[CRAWLING, GENERAL, CRAWLING], [CRAWLING, CRAWLING, HEALTHY]] {
        for seconds in [30.0, 100.0, 300.0, 1000.0] {
            let [planned, ..] = Nest::new(&Way::ALL).run(seconds, behaviours);
            assert!(planned < 0.035 * seconds, "{planned} s of {seconds}");
        }
    }
}

#[test]
fn no_single_report_moves_a_nest() {
    for seconds in [0.2, 5.0, 1000.0] {
        let mut nest = Nest::new(&Way::ALL);
        nest.labour(seconds);
        assert_eq!(nest.run(10.0, [HEALTHY; 3])[1..], [0.0; 2]);
    }
}

#[test]
fn buffers_that_labour_in_lumps_are_left_after_the_second_lump() {
    let mut nest = Nest::new(&Way::ALL);
    nest.labour(1.0);
    nest.run(0.03, [HEALTHY; 3]);
    nest.labour(1.0);
    assert_eq!(nest.escape.way(), Way::Paged);
}

#[test]
fn a_plan_that_a_short_stay_has_put_on_record_as_dear_is_tried_again() {
    let mut nest = Nest::new(&Way::ALL);
    let planned = Spent { seconds: 0.1, wall_seconds: 0.1, iterations: 10 };
    let paged = Spent { seconds: 60.0, wall_seconds: 60.0, iterations: 400_000_000 };
    nest.escape.learn([planned, Spent::default(), paged]);
    let [planned, ..] = nest.run(60.0, [HEALTHY, GENERAL, SWEEPING]);
    assert!(planned > 55.0, "{planned}");
}

#[test]
fn a_nest_records_only_what_it_has_measured() {
    let mut escape = Escape::new(&Way::ALL);
    escape.learn([Spent { seconds: 1.0, wall_seconds: 1.0, iterations: 10 }; 3]);
    assert_eq!(escape.record(), [Spent::default(); 3]);
}
