//! Chooses how one loop nest runs, by trying the alternatives and timing them.
//!
//! A nest has a few [`Choice`]s: its version, and a way of serving each section. Each choice has numbered *modes*, of
//! which mode 0 is the plan's. The nest's threads [`Report`] how many iterations they ran in how much time, and how much
//! of that time each choice was to blame for. The *cost* of the current modes is time for each iteration.
//!
//! Every mode that is not in use earns *credit* as time passes, and earns it faster the more its choice is to blame.
//! When its credit reaches its price, it gets a *trial*: a period to warm up, and one or two that are timed. It stays if it
//! is cheaper. Each trial makes the next four times as dear, and twice as long.
//!
//! For example, a stream buffer that meets random addresses takes 99% of its loop's time. After 32 ms its section is
//! tried with mapped lines, which cost no less. Next it is tried with page faults, which cost a third, and stay. The
//! stream buffer is tried again after a quarter of a second, then after one second, four, and so on.
//!
//! # What a wrong guess can cost
//!
//! - A trial that loses is followed by a pause of [`PAUSE_FACTOR`] times the loss. So trials of the plan's rivals take
//!   a bounded share of the time, even when all of them are hopeless.
//! - A nest that [crawls](TELLING_ITERATIONS) has far more to gain than to lose. Its trials are longer, the plan is no
//!   longer favoured, and the loss of a trial holds back only the mode that lost.
//! - A trial that wins by chance is undone by the next trial of the plan's own mode, which never waits for that pause.
//! - A trial whose reports are [passed over](Governor::passes_over) cannot be judged. It ends after a period, on the side of the plan;
//!   but a plan that has lost to its [last resort](Curiosity::Patient) is waited for while it pins an object, and then has to win.
//! - When a mode that lost once would now be far cheaper, the program has changed its behaviour. That mode's price starts
//!   again from the lowest.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The shortest time over which a cost is measured. It spans several batches of a runahead slice, and several lines.
pub const PERIOD: Duration = Duration::from_millis(4);
/// The credit that a mode needs for its first trial, in periods. A loop's first periods are slow in any mode.
const FIRST_PRICE_PERIODS: f64 = 8.0;
/// A nest that begins late in a job waits this share of the job's age instead, if that is longer. The plan's modes
/// may have to invest before they pay, by pinning an object or sampling a list, and such work grows with the job's data.
const FIRST_PRICE_OF_AGE: f64 = 1.0 / 256.0;
/// For the same reason, each period of a trial that leads back towards the plan lasts this share of the overhead
/// that the nest has suffered since the last one, at least.
const RETURN_SHARE: f64 = 1.0 / 16.0;
/// No price is above this share of the time that the nest has run. So however often a mode has lost, a nest that comes to
/// need it urgently waits no longer than that.
const MAX_PRICE_OF_AGE: f64 = 1.0 / 16.0;
/// A choice whose overhead is this many times the program's own time earns its rivals credit as fast as time passes.
/// Below that, credit falls with the square: a loop that waits for a busy link half of the time is first disturbed after
/// two seconds.
const URGENT_OVERHEAD: f64 = 8.0;
/// The credit for each second of a mode that is likely to be good: one that is nearer the plan's, or of a keen choice.
const KEEN_RATE: f64 = 1.0 / 4.0;
/// The same for another version of the loop. Inline checks and lost optimisations do not show up as overhead.
const IDLE_RATE: f64 = 1.0 / 32.0;
/// They matter only in a nest that spends at least this share of its time in its own code. Any other is moving data, which
/// its other version would have to fault on.
const IDLE_OWN_SHARE: f64 = 0.875;
/// A mode that costs this many times as much as another is clearly worse, whatever the noise. At the square of this it is
/// hopeless: its trial ends after a quarter of a period, and counts twice.
const CLEARLY: f64 = 4.0;
/// How many times its loss a lost trial makes the nest wait. It holds such losses to 3% of the nest's time.
pub const PAUSE_FACTOR: f64 = 32.0;
/// A mode that leads away from the plan must save this part of the overhead that it replaces, and this much of the time
/// at least. One that leads back may cost half as much more: timings are noisy, and the plan is the better guess.
const MARGIN_OF_OVERHEAD: f64 = 0.25;
const LEAST_MARGIN: f64 = 0.05;
/// Each period of a [patient](Curiosity::Patient) trial is at least so many usual ones. It goes on while each costs less than
/// this share of the one before.
const SLOW_START_PERIODS: f64 = 5.0;
const FALLING: f64 = 0.85;
/// A patient choice adds at least this much to an iteration, so less overhead is no reason to try it. That is judged by the
/// usual cost: waits come in lumps, and any loop has a slow millisecond now and then.
pub const PATIENT_COST: Duration = Duration::from_nanos(200);
/// A nest *crawls* if the overhead of so many iterations is clearly longer than a period, as when each takes a round trip.
/// A usual trial would see only the first few misses of the new mode, so its trials grow until they last as long as these iterations.
/// The program's own time is no guide here: it includes waits for a core, and for other threads that crawl.
const TELLING_ITERATIONS: f64 = 1024.0;
/// The weight that earlier periods keep in the usual cost, each time that a period ends.
pub(crate) const MEMORY: f64 = 0.875;

/// See [`Choice::curiosity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Curiosity {
    /// Never: whatever it costs shows up as its overhead.
    None,
    /// Now and then: it may cost more than its overhead shows.
    Idle,
    /// Often, and the cheaper mode wins by any margin: neither can be much slower than the other.
    Keen,
    /// The choice of a last resort, which is never hopeless but slow to take up and to leave. It is tried in proportion to
    /// the overhead, whatever other trials have lost; and each trial goes on for as long as its cost keeps falling.
    Patient,
}

/// One thing that can be done in several ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// How many modes it has. Mode 0 is the plan's, and higher ones rely less and less on the plan.
    pub modes: u8,
    /// How often its modes are tried when it is not to blame for anything.
    pub curiosity: Curiosity,
    /// Choices of one family tend to fail together, as when eight sections thrash the same lines. Mending one alone
    /// would then show no gain, so every other trial moves all of them that are about equally to blame.
    pub family: u8,
}

/// What one thread did since its last report, in the modes of one [generation](Governor::generation).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// When it ended, on any clock that all threads share.
    pub now: Duration,
    /// How long it took.
    pub time: Duration,
    /// The iterations that it ran.
    pub work: u64,
    /// The part of the time in which the thread ran the program's own code, and did not wait.
    pub own_time: Duration,
    /// For each choice, the part of the time that it was to blame for. `None` if it made no difference.
    pub overheads: Vec<Option<Duration>>,
}

/// Why a report may say nothing about the modes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excuse {
    /// The thread has waited behind the loading of an object that is being pinned.
    Loading,
    /// A thrifty nest has met [congestion](crate::congestion). That excuses only the plan, or a nest that has left it could never return.
    Congestion,
}

/// Reports, summed. Times are in seconds.
#[derive(Clone, Default)]
struct Period {
    began: Option<Duration>,
    /// By the clock, but without the gaps in which no thread ran the nest.
    elapsed: f64,
    time: f64,
    work: f64,
    own_time: f64,
    overheads: Vec<Option<f64>>,
}

impl Period {
    fn add(&mut self, report: &Report) {
        let began = *self.began.get_or_insert(report.now.saturating_sub(report.time));
        self.time += report.time.as_secs_f64();
        self.elapsed = report.now.saturating_sub(began).as_secs_f64().min(self.time);
        self.work += report.work as f64;
        self.own_time += report.own_time.as_secs_f64();
        self.overheads.resize(report.overheads.len(), None);
        for (sum, overhead) in self.overheads.iter_mut().zip(&report.overheads) {
            *sum = overhead.map(|overhead| sum.unwrap_or(0.0) + overhead.as_secs_f64()).or(*sum);
        }
    }

    /// Adds a later period, and lets what was there fade.
    fn follow(&mut self, later: &Period, memory: f64) {
        let fade = |sum: &mut f64, more: f64| *sum = memory * *sum + more;
        fade(&mut self.time, later.time);
        fade(&mut self.work, later.work);
        fade(&mut self.own_time, later.own_time);
        self.overheads.resize(later.overheads.len(), None);
        for (sum, overhead) in self.overheads.iter_mut().zip(&later.overheads) {
            fade(sum.get_or_insert(0.0), overhead.unwrap_or(0.0));
        }
    }

    fn cost(&self) -> f64 {
        self.time / self.work.max(1.0)
    }

    /// The overhead of [`TELLING_ITERATIONS`], if the nest crawls.
    fn crawl(&self) -> Option<f64> {
        let seconds = TELLING_ITERATIONS * (self.time - self.own_time) / self.work.max(1.0);
        (seconds > CLEARLY * PERIOD.as_secs_f64()).then_some(seconds)
    }
}

/// One mode of one choice, as a candidate for a trial.
struct Candidate {
    choice: usize,
    mode: u8,
    /// In seconds.
    credit: f64,
    trials: u32,
    /// The nest's overhead since this mode was last in use, in seconds.
    suffered: f64,
    /// The nest's cost when this mode was last in use.
    last_cost: Option<f64>,
}

/// The credit that a mode needs after so many trials, in a nest that has run for `age` seconds.
fn price(trials: u32, age: f64) -> f64 {
    let first = FIRST_PRICE_PERIODS * PERIOD.as_secs_f64();
    (first * 4f64.powf(trials.into())).min(first.max(MAX_PRICE_OF_AGE * age))
}

/// The same for a [patient](Curiosity::Patient) choice, whose trials are dearer. A loop's first tenth of a second, in which
/// the plan's buffers are still growing, earns none.
fn patient_price(trials: u32, age: f64) -> f64 {
    let first = price(1, f64::INFINITY);
    price(trials + 1, f64::INFINITY).min(first.max(age / 2.0))
}

struct Trial {
    /// The choices that it has changed, each with its earlier mode.
    changed: Vec<(usize, u8)>,
    /// The length of each of its periods, in seconds.
    length: f64,
    /// How long it goes on even if it looks hopeless.
    least_length: f64,
    is_warm: bool,
    /// The earlier modes [crawled](TELLING_ITERATIONS).
    ends_a_crawl: bool,
    /// For how much longer it may do without a falling cost.
    grace: f64,
    /// The cost of its last period, if it goes on for as long as that falls.
    earlier_cost: Option<f64>,
    /// How many more timed periods it must win. A mode that leads away from the plan needs two, so that luck seldom does it.
    periods_left: u32,
    /// The cost of the earlier modes, and the cost that it must beat.
    baseline: f64,
    mark: f64,
    /// The seconds that it has lost against the baseline so far.
    loss: f64,
    /// The reports that have been passed over since the last that counted.
    unjudged: Period,
}

/// The policy of one nest, for all its threads.
pub struct Governor {
    choices: Vec<Choice>,
    modes: Vec<u8>,
    generation: u32,
    /// In seconds.
    first_price: f64,
    /// The seconds that the nest has run outside trials.
    age: f64,
    candidates: Vec<Candidate>,
    period: Period,
    /// The recent periods in the current modes, with the older ones fading. One long stall then blames nobody much.
    usual: Period,
    /// The same, fading so slowly that it spans about a second.
    lasting: Period,
    trial: Option<Trial>,
    /// The seconds that must pass before a mode further from the plan is tried.
    pause: f64,
}

impl Governor {
    /// Starts with the plan's modes, in a job that has run for `age`.
    pub fn new(choices: Vec<Choice>, age: Duration) -> Self {
        let modes = choices.iter().enumerate().flat_map(|(choice, of)| (0..of.modes).map(move |mode| (choice, mode)));
        let candidate =
            |(choice, mode)| Candidate { choice, mode, credit: 0.0, trials: 0, suffered: 0.0, last_cost: None };
        Self {
            candidates: modes.map(candidate).collect(),
            modes: vec![0; choices.len()],
            choices,
            generation: 0,
            first_price: FIRST_PRICE_OF_AGE * age.as_secs_f64(),
            age: 0.0,
            period: Period::default(),
            usual: Period::default(),
            lasting: Period::default(),
            trial: None,
            pause: 0.0,
        }
    }

    /// What there is to choose.
    pub fn choices(&self) -> &[Choice] {
        &self.choices
    }

    /// The mode that each choice should be in.
    pub fn modes(&self) -> &[u8] {
        &self.modes
    }

    /// Moves on whenever the modes change. A report of an earlier generation must not be handed in.
    pub fn generation(&self) -> u32 {
        self.generation
    }

    /// Takes in a report. It may change the modes.
    pub fn report(&mut self, report: &Report) {
        self.period.add(report);
        self.trial.iter_mut().for_each(|trial| trial.unjudged = Period::default());
        let length = |trial: &Trial| match self.period.cost() > CLEARLY * CLEARLY * trial.baseline {
            true => (trial.length / CLEARLY).max(trial.least_length),
            false => trial.length,
        };
        if self.period.elapsed >= self.trial.as_ref().map_or(PERIOD.as_secs_f64(), length) {
            let period = std::mem::take(&mut self.period);
            match self.trial.take() {
                Some(trial) => self.judge(trial, &period),
                None => self.observe(&period),
            }
        }
    }

    /// Whether a report with this excuse is left out. If so it has been taken in, and may have ended a trial. If not, [report](Self::report) it.
    pub fn passes_over(&mut self, report: &Report, excuse: Excuse) -> bool {
        // Neither mode of a keen choice can cost much.
        let has_left_plan = |(choice, &mode): (&Choice, &u8)| mode != 0 && choice.curiosity != Curiosity::Keen;
        if excuse == Excuse::Congestion && self.choices.iter().zip(&self.modes).any(has_left_plan) {
            return false;
        }
        let is_patient = |&(choice, _): &(usize, u8)| {
            self.choices[choice].curiosity == Curiosity::Patient && excuse == Excuse::Loading
        };
        let is_over = |trial: &mut Trial| {
            trial.unjudged.add(report);
            let periods = if trial.changed.iter().any(is_patient) { SLOW_START_PERIODS.powi(2) } else { 1.0 };
            trial.unjudged.elapsed >= periods * trial.length
        };
        let is_undone = |change @ &(choice, earlier): &(usize, u8)| earlier < self.modes[choice] || is_patient(change);
        match self.trial.take_if(is_over) {
            Some(Trial { changed, .. }) if changed.iter().any(is_undone) => {
                self.set(changed);
            }
            // The usual cost was that of the modes that it has left.
            Some(_) => (self.usual, self.lasting) = Default::default(),
            None => {}
        }
        true
    }

    /// Says that a thread cannot safely run a choice in its current mode. The choice goes back to the plan's.
    pub fn refuse(&mut self, choice: usize) {
        let is_changed = |trial: &mut Trial| trial.changed.iter().any(|&(changed, _)| changed == choice);
        match self.trial.take_if(is_changed) {
            Some(trial) => self.set(trial.changed),
            None if self.trial.is_none() => self.set([(choice, 0)]),
            None => {}
        }
    }

    /// Puts choices into modes. Besides the governor itself, tests use this to change modes at awkward moments.
    pub fn set(&mut self, modes: impl IntoIterator<Item = (usize, u8)>) {
        modes.into_iter().for_each(|(choice, mode)| self.modes[choice] = mode % self.choices[choice].modes);
        self.generation = self.generation.wrapping_add(1);
        self.period = Period::default();
    }

    /// A crawl counts only if it lasts. On a crowded cluster any nest has a few periods in which it only waits for a batch.
    fn crawl(&self) -> Option<f64> {
        Some(self.usual.crawl()?.min(self.lasting.crawl()?))
    }

    /// Ends a period outside any trial.
    fn observe(&mut self, period: &Period) {
        self.usual.follow(period, MEMORY);
        self.lasting.follow(period, (-period.elapsed).exp());
        let (usual, usual_cost) = (&self.usual, self.usual.cost());
        (self.age, self.pause) = (self.age + period.elapsed, self.pause - period.elapsed);

        let suffers = usual.time - usual.own_time > PATIENT_COST.as_secs_f64() * usual.work;

        let is_paused = self.pause > 0.0 && self.crawl().is_none();
        let mut due: Option<(usize, f64, f64)> = None;
        for (index, candidate) in self.candidates.iter_mut().enumerate() {
            let current = self.modes[candidate.choice];
            let Some(overhead) = period.overheads[candidate.choice].filter(|_| candidate.mode != current) else {
                continue;
            };
            let is_nearer = candidate.mode < current;
            let is_keen = self.choices[candidate.choice].curiosity == Curiosity::Keen;
            let curiosity = match self.choices[candidate.choice].curiosity {
                Curiosity::Patient if !is_nearer && !suffers => continue,
                Curiosity::Patient => overhead / period.time,
                _ if is_nearer || is_keen => KEEN_RATE,
                Curiosity::Idle if usual.own_time >= IDLE_OWN_SHARE * usual.time => IDLE_RATE,
                _ => 0.0,
            };
            let usual_overhead = usual.overheads[candidate.choice].unwrap_or(0.0);
            let blame = (usual_overhead / (URGENT_OVERHEAD * usual.own_time).max(f64::MIN_POSITIVE)).powi(2);
            let regret = candidate.last_cost.map_or(0.0, |last_cost| (1.0 - last_cost / usual_cost).max(0.0));
            if candidate.last_cost.is_some_and(|last_cost| CLEARLY * last_cost < usual_cost) {
                candidate.trials = 0;
            }
            // The way back from a last resort costs more than its trial shows, so a plan that keeps losing by much is in no hurry.
            let lost_cost = candidate.last_cost.filter(|_| {
                is_nearer && candidate.trials > 1 && self.choices[candidate.choice].curiosity == Curiosity::Patient
            });
            let hope = lost_cost.map_or(1.0, |cost| (usual_cost / cost).clamp(1.0 / CLEARLY, 1.0).powi(2));
            candidate.credit += period.elapsed * hope * (curiosity + blame + regret).min(1.0);
            candidate.suffered += period.elapsed * hope * (1.0 - period.own_time / period.time);
            let is_patient = is_nearer && !is_keen || !is_paused && (is_keen || candidate.credit >= self.first_price);
            let is_due = match self.choices[candidate.choice].curiosity {
                Curiosity::Patient => candidate.credit >= patient_price(candidate.trials, self.age),
                _ => candidate.credit >= price(candidate.trials, self.age) && is_patient,
            };
            // Credit counts too, or a mode that keeps losing could keep another from ever being tried.
            let claim = candidate.credit * (overhead + period.own_time);
            if is_due && due.is_none_or(|(.., most)| claim > most) {
                due = Some((index, overhead, claim));
            }
        }
        if let Some((index, overhead, _)) = due {
            self.begin_trial(index, overhead, period, usual_cost);
        }
    }

    fn begin_trial(&mut self, index: usize, overhead: f64, period: &Period, usual_cost: f64) {
        let Candidate { choice, mode, trials, suffered, .. } = self.candidates[index];
        let current = self.modes[choice];
        let is_companion = |other: usize| {
            trials % 2 == 0
                && self.choices[choice].curiosity == Curiosity::None
                && self.choices[other] == self.choices[choice]
                && self.modes[other] == current
                && mode > current
                && period.overheads[other].is_some_and(|others| 2.0 * others > overhead)
        };
        let (crawl, last_mode) = (self.crawl(), |choice: usize| self.choices[choice].modes - 1);
        // One section that goes on crawling, of whatever family, would hide all that another gains.
        let crawls_too = |other: usize| {
            crawl.is_some()
                && mode == last_mode(choice)
                && [choice, other].iter().all(|&one| self.choices[one].curiosity == Curiosity::None)
                && self.usual.overheads[other].is_some_and(|others| URGENT_OVERHEAD * others > self.usual.own_time)
        };
        let new_mode = |other: usize| match other == choice || is_companion(other) {
            true => Some((other, mode)),
            false => (crawls_too(other) && self.modes[other] < last_mode(other)).then(|| (other, last_mode(other))),
        };
        let moved: Vec<_> = (0..self.modes.len()).filter_map(new_mode).collect();
        for candidate in self.candidates.iter_mut().filter(|one| moved.contains(&(one.choice, one.mode))) {
            (candidate.credit, candidate.trials) = (0.0, candidate.trials + 1);
        }

        // One slow period, such as the one that pins an object, must not make any rival look good.
        let baseline = match self.choices[choice].curiosity {
            _ if mode >= current => usual_cost.min(period.cost()),
            // Nor must a few, if the way back here takes seconds.
            Curiosity::Patient => usual_cost.min(self.lasting.cost()),
            _ => usual_cost,
        };
        let margin = match (mode < current, self.choices[choice].curiosity == Curiosity::Keen) {
            (_, true) => 0.0,
            (true, false) if crawl.is_some() => MARGIN_OF_OVERHEAD,
            (true, false) => -LEAST_MARGIN / 2.0,
            (false, false) => LEAST_MARGIN.max(MARGIN_OF_OVERHEAD * (overhead / period.time).min(1.0)),
        };
        // Where a period holds only a few iterations, timing tells little. Page faults at least keep what they have fetched.
        let doubt =
            (CLEARLY * CLEARLY * crawl.unwrap_or(0.0) / TELLING_ITERATIONS / PERIOD.as_secs_f64()).clamp(1.0, CLEARLY);
        let favour = match self.choices[choice].curiosity {
            Curiosity::Keen | Curiosity::Patient => 1.0,
            _ if mode == last_mode(choice) => doubt,
            _ => 1.0 / doubt,
        };
        let starts_slowly = self.choices[choice].curiosity == Curiosity::Patient;
        let least_length = match (starts_slowly, mode < current) {
            (true, _) => (RETURN_SHARE / CLEARLY * suffered).max(SLOW_START_PERIODS * PERIOD.as_secs_f64()),
            (false, true) => RETURN_SHARE * suffered,
            (false, false) => crawl.map_or(0.0, |seconds| seconds.min(suffered / 2.0)),
        };
        self.trial = Some(Trial {
            changed: moved.iter().map(|&(choice, _)| (choice, self.modes[choice])).collect(),
            length: (PERIOD.as_secs_f64() * (price(trials, self.age) / price(0, 0.0)).sqrt()).max(least_length),
            least_length,
            is_warm: false,
            ends_a_crawl: crawl.is_some(),
            grace: if mode > current { suffered / 2.0 } else { 0.0 },
            earlier_cost: starts_slowly.then_some(f64::INFINITY),
            periods_left: if mode < current { 1 } else { 2 },
            baseline,
            mark: baseline * (1.0 - margin) * favour,
            loss: 0.0,
            unjudged: Period::default(),
        });
        self.set(moved);
    }

    /// Ends a period of a trial.
    fn judge(&mut self, mut trial: Trial, period: &Period) {
        let cost = period.cost();
        trial.loss += period.elapsed * (1.0 - trial.baseline / cost);
        // A last resort that hardly gets to run the program is still taking its data over. Waiting for it costs little, if the plan is as bad.
        let is_starting = period.time > CLEARLY * URGENT_OVERHEAD * period.own_time && cost < CLEARLY * trial.baseline;
        trial.grace -= period.elapsed;
        let is_warming = |earlier| cost < FALLING * earlier || is_starting && trial.grace > 0.0;
        if cost >= trial.mark && trial.earlier_cost.is_some_and(is_warming) {
            self.trial = Some(Trial { is_warm: true, earlier_cost: Some(cost), ..trial });
            return;
        }
        if !trial.is_warm && cost < CLEARLY * trial.baseline {
            self.trial = Some(Trial { is_warm: true, ..trial });
            return;
        }
        let has_won = cost < trial.mark;
        if has_won && trial.periods_left > 1 {
            self.trial = Some(Trial { periods_left: trial.periods_left - 1, ..trial });
            return;
        }
        let debt = if trial.ends_a_crawl && !has_won {
            PAUSE_FACTOR / CLEARLY * std::mem::take(&mut trial.loss).max(0.0)
        } else {
            0.0
        };
        for &(choice, earlier) in &trial.changed {
            let (loser, cost) = if has_won { (earlier, trial.baseline) } else { (self.modes[choice], cost) };
            for loser in self.candidates.iter_mut().filter(|one| (one.choice, one.mode) == (choice, loser)) {
                (loser.last_cost, loser.credit, loser.suffered) = (Some(cost), -debt, 0.0);
                loser.trials += u32::from(!has_won && cost > CLEARLY * CLEARLY * trial.baseline);
            }
        }
        if has_won {
            (self.usual, self.lasting) = (period.clone(), period.clone());
        } else {
            self.pause = self.pause.max(0.0) + PAUSE_FACTOR * trial.loss.max(0.0);
            self.set(trial.changed);
        }
    }
}
