//! Sums a month of usage events for each account, joins the sums to the accounts, and ranks those likeliest to leave.

use common::{digest, Job, Rng};
use dashmap::DashMap;
use rayon::prelude::*;
use rustc_hash::FxBuildHasher;

const EVENTS_PER_ACCOUNT: usize = 12;
const BYTES_PER_ACCOUNT: usize = 450;
const PLANS: usize = 24;

struct Account {
    id: u64,
    plan: usize,
    monthly_cents: u64,
    tenure_days: u64,
}

struct Event {
    account: u64,
    seconds: u32,
    day: u8,
    kind: u8,
    device: u64,
}

#[derive(Default)]
struct Usage {
    seconds_by_week: [u64; 4],
    active_days: u32,
    complaints: u32,
    device_sketch: u64,
}

impl Usage {
    fn add(&mut self, event: &Event) {
        self.seconds_by_week[usize::from(event.day / 7)] += u64::from(event.seconds);
        self.active_days |= 1 << event.day;
        self.complaints += u32::from(event.kind == 0);
        self.device_sketch |= 1 << (event.device % 64);
    }

    fn risk(&self, account: &Account) -> u64 {
        let [first, second, third, last] = self.seconds_by_week;
        let decline = 1000 * (first + second + 1) / (first + second + third + last + 2);
        let idle_days = u64::from(28 - self.active_days.count_ones());
        let devices = u64::from(self.device_sketch.count_ones());
        (decline + 20 * idle_days + 90 * u64::from(self.complaints.min(9))) * 400 / (400 + account.tenure_days + 9 * devices)
    }
}

fn main() {
    let mut job = Job::start();
    let (seed, count) = (job.seed, job.bytes / BYTES_PER_ACCOUNT);
    let id_of = |row: usize| digest([seed, row as u64]);
    let account = |row| {
        let mut rng = Rng::new(seed, 1, row);
        Account { id: id_of(row), plan: rng.below(PLANS), monthly_cents: 500 + rng.below(9000) as u64, tenure_days: rng.below(3000) as u64 }
    };
    let event = |row| {
        let mut rng = Rng::new(seed, 2, row);
        let owner = if rng.one_in(3) { rng.skewed(count) } else { rng.below(count) };
        let device = digest([owner as u64, rng.below(3) as u64]);
        Event { account: id_of(owner), seconds: rng.below(3600) as u32, day: rng.below(28) as u8, kind: rng.below(40) as u8, device }
    };
    let accounts: Vec<Account> = (0..count).into_par_iter().map(account).collect();
    let events: Vec<Event> = (0..count * EVENTS_PER_ACCOUNT).into_par_iter().map(event).collect();
    job.phase_done("load");

    let usage: DashMap<u64, Usage, FxBuildHasher> = DashMap::default();
    events.par_iter().for_each(|event| usage.entry(event.account).or_default().add(event));
    job.phase_done("group");

    let score = |(row, account): (usize, &Account)| (usage.get(&account.id).map_or(2000, |it| it.risk(account)), row);
    let mut ranked: Vec<(u64, usize)> = accounts.par_iter().enumerate().map(score).collect();
    job.phase_done("join");

    ranked.par_sort_unstable_by(|a, b| b.cmp(a));
    let mut cents_at_risk = [0; PLANS];
    for &(_, row) in &ranked[..count / 10] {
        cents_at_risk[accounts[row].plan] += accounts[row].monthly_cents;
    }
    job.phase_done("rank");
    println!("{} active of {count} accounts; {} cents at risk", usage.len(), cents_at_risk.iter().sum::<u64>());
    println!("digest {:016x}", digest(ranked.iter().map(|&(risk, row)| risk ^ (row as u64) << 16).chain(cents_at_risk)));
}
