//! When a job is thrashing, and what to tell its user. It has no clock and does no I/O.
//!
//! **Invariant: an estimate of the job's time in local memory can only bring a notice.** It is never printed, and it neither ends nor
//! grows a job: see journal/thrashing-is-measured.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use farside_launch::{Costs, Findings, LineStats};

use super::period::Period;
use crate::remedy::{cause, remedy};

/// The verdict is on the last this many seconds.
const WINDOW_SECONDS: f64 = 5.0;
/// A job that has taken this many times as long as in local memory says so, however that came about, once it has run for two windows.
const SLOW: f64 = 3.0;
/// Each line is named once, and two notices are at least this far apart.
const QUIET_SECONDS: f64 = 10.0;

/// What to tell the user.
pub struct Notice {
    /// The line that it blames. It is empty if none was sampled.
    pub site: String,
    pub text: String,
}

#[derive(Default)]
pub struct Detector {
    window: VecDeque<Period>,
    blamed: BTreeSet<String>,
    quiet_seconds: f64,
    /// Since the job's start.
    wall_seconds: f64,
    far_seconds: f64,
    local_seconds: f64,
    /// The wall time that each line has cost in bad periods, and in which ways.
    delays: BTreeMap<String, (f64, Costs)>,
}

impl Detector {
    pub fn add(&mut self, period: Period) {
        self.quiet_seconds -= period.wall_seconds;
        self.wall_seconds += period.wall_seconds;
        self.far_seconds += period.far_seconds();
        self.local_seconds += period.local_seconds();
        if is_bad(&period) && self.blamed.is_empty() {
            let all_ns = period.lines.values().map(Costs::time_ns).sum::<u64>().max(1);
            for (site, &costs) in &period.lines {
                let (seconds, sum) = self.delays.entry(site.clone()).or_default();
                *seconds += (period.wall_seconds - period.local_seconds()) * costs.time_ns() as f64 / all_ns as f64;
                *sum += costs;
            }
        }
        self.window.push_back(period);
        while self.sum(|period| period.wall_seconds) - self.window[0].wall_seconds >= WINDOW_SECONDS {
            self.window.pop_front();
        }
    }

    pub fn is_thrashing(&self) -> bool {
        let wall_seconds = self.sum(|period| period.wall_seconds);
        wall_seconds >= WINDOW_SECONDS
            && self.sum(Period::due_seconds) > self.sum(Period::healthy_seconds)
            // A short, sharp stall in a healthy job is not enough.
            && self.sum(|period| if period.is_severe() { period.wall_seconds } else { 0.0 }) > wall_seconds / 2.0
    }

    /// Whether the last period, if it went on, would count as thrashing.
    pub fn is_in_trouble(&self) -> bool {
        self.is_thrashing() || self.window.back().is_some_and(Period::is_severe)
    }

    /// What to say now, if anything.
    pub fn notice(&mut self, findings: &Findings) -> Option<Notice> {
        if !self.is_thrashing() {
            return self.notice_of_whole_run(findings);
        }
        if self.quiet_seconds > 0.0 {
            return None;
        }
        let mut lines = BTreeMap::<&str, Costs>::new();
        // The window may begin in an earlier, healthy phase, whose lines are not to blame.
        for (site, &costs) in self.window.iter().filter(|period| period.is_severe()).flat_map(|period| &period.lines) {
            *lines.entry(site).or_default() += costs;
        }
        let all_ns: u64 = lines.values().map(Costs::time_ns).sum();
        let worst = lines.into_iter().max_by_key(|(_, costs)| costs.time_ns()).filter(|_| all_ns > 0);
        let blame = worst.map_or(String::new(), |(site, costs)| {
            blame(&LineStats::of(site, costs, findings), costs.time_ns() as f64 / all_ns as f64)
        });
        let percent = self.far_percent();
        let site = worst.map_or("", |(site, _)| site).to_owned();
        self.blamed.insert(site.clone()).then(|| {
            self.quiet_seconds = QUIET_SECONDS;
            let text = format!("this job is thrashing: {percent:.0}% of its time now goes to far memory{blame}");
            Notice { site, text }
        })
    }

    /// For a job that is slow, but has had no other notice.
    fn notice_of_whole_run(&mut self, findings: &Findings) -> Option<Notice> {
        let slowdown = self.wall_seconds / self.local_seconds;
        if !self.blamed.is_empty() || self.wall_seconds < 2.0 * WINDOW_SECONDS || slowdown <= SLOW {
            return None;
        }
        let all_seconds: f64 = self.delays.values().map(|(seconds, _)| seconds).sum();
        let (site, &(seconds, costs)) = self.delays.iter().max_by(|one, other| one.1.0.total_cmp(&other.1.0))?;
        self.blamed.insert(site.clone());
        let blame = blame(&LineStats::of(site, costs, findings), seconds / all_seconds);
        let percent = (100.0 * self.far_seconds / self.wall_seconds).floor();
        let text = format!("this job is thrashing: {percent:.0}% of its time so far has gone to far memory{blame}");
        Some(Notice { site: site.clone(), text })
    }

    /// Of the window's severe periods.
    fn far_percent(&self) -> f64 {
        let sum = |figure: fn(&Period) -> f64| self.sum(|period| if period.is_severe() { figure(period) } else { 0.0 });
        (100.0 * sum(Period::far_seconds) / sum(|period| period.wall_seconds)).floor()
    }

    fn sum(&self, figure: impl Fn(&Period) -> f64) -> f64 {
        self.window.iter().map(figure).sum()
    }
}

/// Whether the period's lines may have to be named.
pub fn is_bad(period: &Period) -> bool {
    period.is_severe() || period.wall_seconds > SLOW * period.local_seconds()
}

/// Names the line that has this `share` of the delay.
fn blame(line: &LineStats, share: f64) -> String {
    let (percent, site) = (100.0 * share, &line.site);
    format!(". {percent:.0}% of the delay is at {site}, mostly {}. {}", cause(&line.overhead), remedy(line))
}

#[cfg(test)]
mod tests {
    use farside_launch::Cost;

    use super::super::period::Traffic;
    use super::*;

    /// A second of a healthy join, and of four kinds of trouble: the percentages of its threads' time in the
    /// program, and then in each of [`Cost::TIMES`].
    const JOIN: [u64; 6] = [12, 3, 60, 24, 1, 0];
    const FAULTS: [u64; 6] = [1, 0, 0, 0, 0, 99];
    const MISSES: [u64; 6] = [5, 2, 10, 15, 68, 0];
    const LOOKS_AHEAD: [u64; 6] = [4, 4, 88, 4, 0, 0];
    const WAITS: [u64; 6] = [1, 4, 0, 95, 0, 0];

    fn trips() -> Traffic {
        Traffic { faults: 1000, fetch_rounds: 1000, ..Traffic::default() }
    }

    /// A second in which every trip to the lenders moves little.
    fn second(threads: u64, percentages: [u64; 6], site: &str) -> Period {
        let [program_ns, times @ ..] = percentages.map(|percent| threads * percent * 10_000_000);
        let mut costs = Costs::default();
        Cost::TIMES.into_iter().zip(times).for_each(|(cost, ns)| costs[cost] = ns);
        let (program_seconds, lines) = (program_ns as f64 / 1e9, [(site.to_owned(), costs)].into());
        Period { wall_seconds: 1.0, program_seconds, costs, lines, traffic: trips(), far_threads: 0 }
    }

    /// After a minute of such seconds: whether the job is thrashing, and what it says.
    fn verdict(period: &Period) -> (bool, Option<String>) {
        let mut detector = Detector::default();
        (0..60).for_each(|_| detector.add(period.clone()));
        (detector.is_thrashing(), detector.notice(&Findings::default()).map(|notice| notice.text))
    }

    /// Replays phases of `(seconds, busy threads, percentages, line)`. Returns each notice, after its time.
    fn notices(phases: &[(usize, u64, [u64; 6], &str)]) -> Vec<(u32, String)> {
        let periods =
            phases.iter().flat_map(|&(seconds, threads, shares, site)| vec![second(threads, shares, site); seconds]);
        let mut detector = Detector::default();
        let step = |(second, period)| {
            detector.add(period);
            Some((second, detector.notice(&Findings::default())?.text))
        };
        (1..).zip(periods).filter_map(step).collect()
    }

    #[test]
    fn one_thread_in_trouble_after_sixteen_have_worked_is_named_within_ten_seconds_and_once() {
        let troubles =
            [(FAULTS, "page faults"), (MISSES, "not fetched"), (LOOKS_AHEAD, "looking ahead"), (WAITS, "for lenders")];
        for (trouble, words) in troubles {
            let said = notices(&[(100, 16, JOIN, "a.c:2"), (500, 1, trouble, "a.c:3")]);
            let [(101..=110, text)] = &said[..] else { panic!("{said:?}") };
            assert!(text.contains("at a.c:3") && text.contains(words), "{text}");
        }
    }

    #[test]
    fn the_notice_tells_a_slow_job_from_a_hopeless_one() {
        for (percentages, words) in
            [([25, 0, 0, 0, 0, 75], "75% of its time"), (MISSES, "95% of its time"), (FAULTS, "99% of its time")]
        {
            let said = notices(&[(10, 1, percentages, "a.c:2")]);
            assert!(said[0].1.contains(words), "{said:?}");
        }
    }

    #[test]
    fn a_job_at_over_three_times_its_local_time_says_so_although_no_moment_is_severe() {
        let (slow, slower) = ([30, 30, 0, 40, 0, 0], [15, 35, 0, 50, 0, 0]);
        let said = notices(&[(8, 16, JOIN, "a.c:2"), (5, 16, slow, "a.c:3"), (100, 1, slower, "a.c:4")]);
        assert!(matches!(&said[..], [(_, text)] if text.contains("so far") && text.contains("at a.c:4")), "{said:?}");
        assert_eq!(notices(&[(100, 16, [35, 25, 0, 40, 0, 0], "a.c:2")]), []);
    }

    #[test]
    fn the_look_ahead_of_general_code_is_not_taken_for_the_programs_own_work() {
        let mut period = Period { wall_seconds: 1.0, program_seconds: 0.4, ..Period::default() };
        period.costs[Cost::LookAheadTime] = 600_000_000;
        assert!(!is_bad(&period));
        assert!(is_bad(&Period { traffic: Traffic { sector_bytes: 64, ..trips() }, ..period }));
    }

    #[test]
    fn a_scan_of_packed_fields_that_waits_for_its_link_is_left_in_peace() {
        let bytes = 100 << 20;
        let traffic = Traffic { fetched_bytes: bytes, buffered_bytes: bytes, ..trips() };
        assert_eq!(verdict(&Period { traffic, ..second(1, WAITS, "a.c:2") }), (false, None));
    }

    #[test]
    fn a_job_that_moves_its_data_in_bulk_never_counts_as_thrashing_however_slow_it_is() {
        let gathers = Traffic { fetched_bytes: 20 << 20, buffered_bytes: 20 << 20, ..trips() };
        let sweeps = Traffic { fetched_bytes: 200 << 20, fault_bytes: 200 << 20, ..trips() };
        let fills = Traffic { written_bytes: 400 << 20, ..trips() };
        for (traffic, percentages) in [(gathers, WAITS), (gathers, LOOKS_AHEAD), (sweeps, FAULTS), (fills, FAULTS)] {
            assert!(!verdict(&Period { traffic, ..second(1, percentages, "a.c:2") }).0, "{traffic:?}");
        }
        let (_, said) = verdict(&Period { traffic: sweeps, ..second(1, FAULTS, "a.c:2") });
        assert!(said.is_some_and(|text| text.contains("so far") && text.contains("at a.c:2")));
    }

    #[test]
    fn time_asleep_counts_as_healthy() {
        assert_eq!(verdict(&second(1, [3, 0, 0, 0, 0, 55], "a.c:2")), (false, None));
        assert!(verdict(&second(1, [3, 0, 0, 0, 0, 80], "a.c:2")).0);
        assert_eq!(verdict(&Period { far_threads: 100, ..second(4, FAULTS, "a.c:2") }), (false, None));
        assert!(verdict(&Period { far_threads: 4, ..second(4, FAULTS, "a.c:2") }).0);
    }

    #[test]
    fn a_second_line_is_named_after_a_pause() {
        let said = notices(&[(10, 4, FAULTS, "a.c:2"), (100, 4, FAULTS, "a.c:3")]);
        assert!(matches!(&said[..], [(5, _), (15, text)] if text.contains("a.c:3")), "{said:?}");
    }

    #[test]
    fn healthy_jobs_short_stalls_and_idle_jobs_are_left_in_peace() {
        assert_eq!(notices(&[(100, 16, JOIN, "a.c:2"), (2, 16, FAULTS, "a.c:2"), (100, 16, JOIN, "a.c:2")]), []);
        assert_eq!(notices(&[(100, 1, [0, 0, 0, 0, 0, 5], "a.c:2")]), []);
    }
}
