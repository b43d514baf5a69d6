//! Replays recorded and made-up runs through the governor, on a simulated clock.
//!
//! A recording has real reports of one nest in several modes; `recordings/trim` says how to make one. The replay draws each
//! next report from those that were recorded in the governor's present modes, so the governor's choices have their
//! recorded effect, noise included.

use std::collections::BTreeMap;
use std::time::Duration;

use farside_governor::trials::{Choice, Curiosity, Excuse, Governor, Report};

const THREADS: u32 = 4;
const RUN: Duration = Duration::from_secs(30);
const SEEDS: u64 = 20;

/// The reports that a nest gives in each combination of modes.
struct Behaviour {
    choices: Vec<Choice>,
    reports: BTreeMap<Vec<u8>, Vec<Report>>,
}

/// In iterations for each second of one thread.
fn speed<'a>(reports: impl IntoIterator<Item = &'a Report>) -> f64 {
    let (work, time) = reports.into_iter().fold((0, Duration::ZERO), |sum, one| (sum.0 + one.work, sum.1 + one.time));
    work as f64 / time.as_secs_f64()
}

impl Behaviour {
    fn recorded(text: &str) -> Self {
        let mut behaviour = Self { choices: Vec::new(), reports: BTreeMap::new() };
        for line in text.lines() {
            let (_, choices, modes, report): (String, _, Vec<u8>, _) = serde_json::from_str(line).unwrap();
            behaviour.choices = choices;
            behaviour.reports.entry(modes).or_default().push(report);
        }
        behaviour
    }

    /// Sections of one family. `cost` gives each one's overhead for an iteration, as a multiple of the program's own time.
    fn made_up(sections: usize, modes: u8, cost: impl Fn(&[u8], usize) -> f64) -> Self {
        let combination =
            |number: u32| (0..sections).map(move |place| number / u32::from(modes).pow(place.try_into().unwrap()));
        let reports = (0..u32::from(modes).pow(sections.try_into().unwrap())).map(|number| {
            let chosen: Vec<u8> =
                combination(number).map(|digit| (digit % u32::from(modes)).try_into().unwrap()).collect();
            let report = |own_time: Duration| {
                let overheads: Vec<_> =
                    (0..sections).map(|section| Some(own_time.mul_f64(cost(&chosen, section)))).collect();
                let time = own_time + overheads.iter().flatten().sum::<Duration>();
                // A meter reports about once a millisecond, however slow the loop is.
                let repeats = u32::try_from(1_000_000 / time.as_nanos()).unwrap().max(1);
                let overheads = overheads.into_iter().map(|overhead| overhead.map(|time| time * repeats)).collect();
                Report {
                    now: Duration::ZERO,
                    time: time * repeats,
                    work: repeats.into(),
                    own_time: own_time * repeats,
                    overheads,
                }
            };
            let reports = [80, 100, 120].map(|nanoseconds| report(Duration::from_nanos(nanoseconds))).to_vec();
            (chosen, reports)
        });
        Self {
            choices: vec![Choice { modes, curiosity: Curiosity::None, family: 0 }; sections],
            reports: reports.collect(),
        }
    }

    /// A combination that was never recorded is taken to be as bad as the worst that was.
    fn in_modes(&self, modes: &[u8]) -> &[Report] {
        let worst = || self.reports.values().min_by(|a, b| speed(*a).total_cmp(&speed(*b))).unwrap();
        self.reports.get(modes).unwrap_or_else(worst)
    }

    fn best_speed(&self) -> f64 {
        self.reports.values().map(speed).fold(0.0, f64::max)
    }

    fn planned_speed(&self) -> f64 {
        speed(self.in_modes(&vec![0; self.choices.len()]))
    }

    /// Lets the governor run the nest from `now` on, and returns the speed that it got.
    fn run(&self, governor: &mut Governor, now: &mut Duration, rng: &mut fastrand::Rng) -> f64 {
        let (began, mut work) = (*now, 0.0);
        while *now < began + RUN {
            let reports = self.in_modes(governor.modes());
            let report = rng.choice(reports).unwrap();
            // The governor is misled by the luck of the draw, but is not judged by it.
            work += speed(reports) * (report.time / THREADS).as_secs_f64();
            *now += report.time / THREADS;
            // A choice that has left the plan always makes a difference, even in a report that stands in for another.
            let pairs = report.overheads.iter().zip(governor.modes());
            let overheads = pairs.map(|(overhead, &mode)| overhead.or((mode > 0).then_some(Duration::ZERO))).collect();
            governor.report(&Report { now: *now, overheads, ..report.clone() });
        }
        work / (*now - began).as_secs_f64()
    }
}

/// Runs the phases one after another, and returns the last one's speed in the worst of several runs.
fn worst_speed(phases: &[&Behaviour]) -> f64 {
    let run = |seed| {
        let mut governor = Governor::new(phases[0].choices.clone(), Duration::ZERO);
        let (mut now, mut rng) = (Duration::ZERO, fastrand::Rng::with_seed(seed));
        phases.iter().fold(0.0, |_, phase| phase.run(&mut governor, &mut now, &mut rng))
    };
    (0..SEEDS).map(run).fold(f64::INFINITY, f64::min)
}

#[track_caller]
fn assert_within(slowdown: f64, ideal_speed: f64, phases: &[&Behaviour]) {
    let found = ideal_speed / worst_speed(phases);
    assert!(found <= slowdown, "it took {found:.3} times as long as the ideal, and may take {slowdown}");
}

#[test]
fn a_good_plan_loses_little_to_trials() {
    for recording in [include_str!("recordings/join.jsonl"), include_str!("recordings/rollup.jsonl")] {
        let nest = Behaviour::recorded(recording);
        assert_within(1.05, nest.planned_speed(), &[&nest]);
    }
}

#[test]
fn a_slice_that_only_costs_time_is_switched_off() {
    let nest = Behaviour::recorded(include_str!("recordings/pagerank.jsonl"));
    assert!(nest.best_speed() > 1.3 * nest.planned_speed());
    assert_within(1.15, nest.best_speed(), &[&nest]);
}

#[test]
fn hopeless_rivals_take_a_small_share_of_the_time() {
    let nest = Behaviour::made_up(3, 3, |modes, section| if modes[section] == 0 { 3.0 } else { 5000.0 });
    assert_within(1.04, nest.planned_speed(), &[&nest]);
}

#[test]
fn a_hopeless_plan_is_left_even_past_a_hopeless_second_choice() {
    let nest = Behaviour::made_up(1, 3, |modes, _| [500.0, 2000.0, 1.0][usize::from(modes[0])]);
    assert_within(1.15, nest.best_speed(), &[&nest]);
}

/// Each iteration of the plan takes a round trip of 5 ms. Page faults take ten times as long, but only a hundred are needed.
#[test]
fn a_plan_that_crawls_is_left_although_one_miss_of_its_rival_outlasts_a_period() {
    let mut governor = Governor::new(vec![Choice { modes: 3, curiosity: Curiosity::None, family: 0 }], Duration::ZERO);
    let (mut now, mut work, mut faults) = (Duration::ZERO, 0, 0);
    while work < 1_000_000 {
        faults = if governor.modes() == [2] { faults + 1 } else { 0 };
        let (millis, iterations) =
            if faults > 100 { (1, 10_000) } else { ([5, 200, 50][usize::from(governor.modes()[0])], 1) };
        let (time, own_time) = (Duration::from_millis(millis), Duration::from_nanos(100 * iterations));
        (now, work) = (now + time, work + iterations);
        governor.report(&Report { now, time, work: iterations, own_time, overheads: vec![Some(time - own_time)] });
    }
    assert!(now < 2 * RUN, "it took {now:?}");
}

#[test]
fn a_crawl_that_no_mode_can_end_loses_little_to_trials() {
    let nest = Behaviour::made_up(1, 3, |modes, _| [300.0, 5000.0, 1000.0][usize::from(modes[0])]);
    assert_within(1.15, nest.planned_speed(), &[&nest]);
}

#[test]
fn sections_that_thrash_together_are_mended_together() {
    let nest = Behaviour::made_up(6, 2, |modes, _| if modes.contains(&0) { 100.0 } else { 0.1 });
    assert_within(1.25, nest.best_speed(), &[&nest]);
}

#[test]
fn the_plan_comes_back_when_the_program_changes_its_behaviour() {
    let early = Behaviour::made_up(1, 2, |modes, _| if modes[0] == 0 { 50.0 } else { 0.0 });
    let late = Behaviour::made_up(1, 2, |modes, _| if modes[0] == 0 { 1.0 } else { 1000.0 });
    assert_within(1.1, late.best_speed(), &[&early, &late]);
    assert_within(1.1, early.best_speed(), &[&late, &early]);
}

/// Runs a nest until `is_due`, and then gives every report an excuse for a second. Returns the modes that it is left in.
fn modes_after_excuses(nest: &Behaviour, excuse: Excuse, is_due: impl Fn(&Governor) -> bool) -> Vec<u8> {
    let (mut governor, mut now) = (Governor::new(nest.choices.clone(), Duration::ZERO), Duration::ZERO);
    let (mut rng, mut excused_since) = (fastrand::Rng::with_seed(0), None);
    while excused_since.is_none_or(|since| now < since + Duration::from_secs(1)) {
        assert!(now < RUN, "the moment never came");
        let report = rng.choice(nest.in_modes(governor.modes())).unwrap();
        now += report.time / THREADS;
        let report = Report { now, ..report.clone() };
        excused_since = excused_since.or(is_due(&governor).then_some(now));
        if excused_since.is_none() || !governor.passes_over(&report, excuse) {
            governor.report(&report);
        }
    }
    governor.modes().to_vec()
}

#[test]
fn no_excuse_keeps_a_nest_in_a_losing_trial() {
    for curiosity in [Curiosity::None, Curiosity::Idle, Curiosity::Keen, Curiosity::Patient] {
        let mut nest = Behaviour::made_up(1, 2, |modes, _| if modes[0] == 0 { 8.0 } else { 16.0 });
        nest.choices[0].curiosity = curiosity;
        for excuse in [Excuse::Loading, Excuse::Congestion] {
            let modes = modes_after_excuses(&nest, excuse, |governor| governor.modes() == [1]);
            assert_eq!(modes, [0], "{curiosity:?}, {excuse:?}");
        }
    }
}

#[test]
fn congestion_keeps_no_nest_from_returning_to_its_plan() {
    let nest = Behaviour::made_up(1, 2, |modes, _| if modes[0] == 0 { 1.0 } else { 4.0 });
    let (mut governor, mut now) = (Governor::new(nest.choices.clone(), Duration::ZERO), Duration::ZERO);
    governor.set([(0, 1)]);
    while now < Duration::from_secs(1) {
        let report = &nest.in_modes(governor.modes())[1];
        now += report.time / THREADS;
        let report = Report { now, ..report.clone() };
        if !governor.passes_over(&report, Excuse::Congestion) {
            governor.report(&report);
        }
    }
    assert_eq!(governor.modes(), [0]);
}

/// The share of ten seconds that a nest spends in its last resort. `behave` takes the mode and the time since that was chosen. It gives
/// the microseconds of an iteration, of which one is the program's own, and an excuse.
fn share_of_last_resort(behave: impl Fn(u8, Duration) -> (u32, Option<Excuse>)) -> f64 {
    let choice = Choice { modes: 2, curiosity: Curiosity::Patient, family: 0 };
    let (mut governor, time, mut chosen) =
        (Governor::new(vec![choice], Duration::ZERO), Duration::from_millis(1), (0, 0));
    let in_last_resort = (1..=10_000).map(|tick| {
        if governor.generation() != chosen.0 {
            chosen = (governor.generation(), tick);
        }
        let (cost, excuse) = behave(governor.modes()[0], (tick - chosen.1) * time);
        let (own_time, overheads) = (time / cost, vec![Some(time - time / cost)]);
        let report = Report { now: tick * time, time, work: (1000 / cost).into(), own_time, overheads };
        if !excuse.is_some_and(|excuse| governor.passes_over(&report, excuse)) {
            governor.report(&report);
        }
        f64::from(governor.modes()[0])
    });
    in_last_resort.sum::<f64>() / 10_000.0
}

#[test]
fn a_failed_plan_does_not_return_just_because_it_pins_an_object() {
    let pins = |age| (age < Duration::from_millis(100)).then_some(Excuse::Loading);
    let share = share_of_last_resort(|mode, age| if mode == 0 { (100, pins(age)) } else { (4, None) });
    assert!(share > 0.9, "{share}");
}

#[test]
fn a_last_resort_gets_time_to_take_over_from_a_hopeless_plan() {
    let share = share_of_last_resort(|mode, age| match mode {
        0 => (100, None),
        _ => (if age < Duration::from_millis(160) { 200 } else { 4 }, None),
    });
    assert!(share > 0.8, "{share}");
}

#[test]
fn a_thrifty_plan_comes_back_from_a_last_resort_during_congestion() {
    let has_left = std::cell::Cell::new(false);
    let share = share_of_last_resort(|mode, _| match (mode, has_left.replace(has_left.get() || mode == 1)) {
        (0, false) => (100, None),
        (0, true) => (2, Some(Excuse::Congestion)),
        _ => (4, None),
    });
    assert!(has_left.get() && share < 0.1, "{share}");
}
