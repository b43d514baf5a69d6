//! Card fraud back-test: collects authorisations per card, replays sliding-window
//! rules, and finds the merchants where the alerted cards were used.
#[path = "../../common/job.rs"]
mod job;

use dashmap::DashMap;
use job::{mix, Options, PhaseTimer, Rng};
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

const BATCH: usize = 2000;
const MEAN_TRIP: usize = 5;
const HOUR: u32 = 3600;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Authorisation {
    time: u32,
    merchant: u32,
    cents: u64,
    retrieval_reference: u64,
    acquirer: u32,
    terminal: u32,
    country: u16,
    card_present: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rule {
    Burst,
    HourlySpend,
    ImpossibleTravel,
    ProbeThenSpend,
}

fn authorisation(rng: &mut Rng, token: u64, trip_start: u32, merchants: usize) -> Authorisation {
    let merchant = rng.skewed(merchants, 10) as u32;
    Authorisation {
        time: trip_start + rng.below(10 * HOUR as usize) as u32,
        merchant,
        cents: 50 + rng.skewed(150_000, 10) as u64,
        retrieval_reference: rng.below(1_000_000_000_000) as u64,
        acquirer: merchant % 97,
        terminal: rng.below(16) as u32,
        country: if rng.below(50) == 0 { rng.below(60) as u16 } else { (token % 5) as u16 },
        card_present: merchant % 3 != 0,
    }
}

fn replay(history: &[Authorisation]) -> Vec<Rule> {
    let mut alerts = Vec::new();
    let mut window: VecDeque<&Authorisation> = VecDeque::new();
    let mut spend = 0;
    for auth in history {
        while let Some(old) = window.front().filter(|old| old.time + HOUR < auth.time) {
            spend -= old.cents;
            window.pop_front();
        }
        if window.len() >= 4 {
            alerts.push(Rule::Burst);
        }
        if spend + auth.cents > 250_000 {
            alerts.push(Rule::HourlySpend);
        }
        if auth.card_present && window.iter().any(|w| w.card_present && w.country != auth.country) {
            alerts.push(Rule::ImpossibleTravel);
        }
        if auth.cents > 80_000 && window.iter().any(|w| w.cents < 150 && !w.card_present) {
            alerts.push(Rule::ProbeThenSpend);
        }
        spend += auth.cents;
        window.push_back(auth);
    }
    alerts
}

fn main() {
    let opt = Options::from_args();
    rayon::ThreadPoolBuilder::new().num_threads(opt.threads).build_global().expect("thread pool");
    let mut timer = PhaseTimer::start();
    let batches = opt.mb * 3500 / BATCH;
    let cards = batches * BATCH * MEAN_TRIP / 30;
    let merchants = cards / 20;

    let histories: DashMap<u64, Vec<Authorisation>> = DashMap::with_capacity_and_shard_amount(cards, 1024);
    (0..batches).into_par_iter().for_each(|batch| {
        let mut rng = Rng::new(opt.seed, batch);
        for _ in 0..BATCH {
            // The feed delivers a card's day out as one message.
            let token = mix(rng.skewed(cards, 4) as u64 + 1);
            let start = rng.below(90 * 24 * HOUR as usize) as u32;
            let purchases = 1 + rng.below(2 * MEAN_TRIP - 1);
            let trip = (0..purchases).map(|_| authorisation(&mut rng, token, start, merchants));
            histories.entry(token).or_default().extend(trip);
        }
    });
    timer.done("ingest");

    let alerted: Vec<(u64, Vec<Rule>)> = histories
        .par_iter_mut()
        .filter_map(|mut card| {
            card.sort_unstable();
            let alerts = replay(&card);
            (!alerts.is_empty()).then(|| (*card.key(), alerts))
        })
        .collect();
    timer.done("replay");

    let exposure: DashMap<u32, u32> = DashMap::new();
    alerted.par_iter().for_each(|(token, _)| {
        let mut visited: Vec<u32> = histories.get(token).expect("known card").iter().map(|a| a.merchant).collect();
        visited.sort_unstable();
        visited.dedup();
        for merchant in visited {
            *exposure.entry(merchant).or_default() += 1;
        }
    });
    let mut top = BinaryHeap::new();
    for (merchant, count) in exposure {
        top.push((Reverse(count), merchant));
        if top.len() > 5 {
            top.pop();
        }
    }
    timer.done("common_merchants");

    let mut by_rule = BTreeMap::new();
    for rule in alerted.iter().flat_map(|(_, alerts)| alerts) {
        *by_rule.entry(rule).or_insert(0u64) += 1;
    }
    println!("cards {} alerted {}", histories.len(), alerted.len());
    for (rule, count) in by_rule {
        println!("rule {rule:?} {count}");
    }
    for (Reverse(count), merchant) in top.into_sorted_vec() {
        println!("merchant {merchant} alerted_cards {count}");
    }
}
