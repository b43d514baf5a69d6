//! Splits a click stream into visits: pushes each event onto its user's list, then sorts and scans every list.

use common::{Options, Random, below, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::thread;

const EVENTS_PER_USER: usize = 10;
/// Measured: an event in the log, and its copy in a list with spare capacity.
const BYTES_PER_EVENT: usize = 58;
const DAY_SECONDS: usize = 86_400;
const GAP_SECONDS: u32 = 1800;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Event {
    second: u32,
    page: u32,
    cents: u64,
}

struct Logged {
    user: usize,
    referrer: u64,
    event: Event,
}

#[derive(Default)]
struct Summary {
    visits: u64,
    bounces: u64,
    purchases: u64,
    digest: u64,
}

impl Summary {
    fn merge(self, other: Self) -> Self {
        Self {
            visits: self.visits + other.visits,
            bounces: self.bounces + other.bounces,
            purchases: self.purchases + other.purchases,
            digest: self.digest.wrapping_add(other.digest),
        }
    }
}

fn generate(count: usize, seed: u64) -> Vec<Logged> {
    let [user, second, page, extra] = std::array::from_fn(|stream| Random::new(seed, stream as u64));
    let logged = |i| {
        let bits = extra.at(i);
        let event = Event {
            second: below(second.at(i), DAY_SECONDS) as u32,
            page: skewed(page.at(i), 100_000) as u32,
            cents: if bits % 40 == 0 { bits >> 50 } else { 0 },
        };
        Logged { user: skewed(user.at(i), count / EVENTS_PER_USER), referrer: (bits >> 8) % 100, event }
    };
    (0..count).into_par_iter().map(logged).collect()
}

/// Each thread owns a range of users, and picks their events out of the log. Referrer 0 is a crawler.
fn by_user(log: &[Logged], user_count: usize, threads: usize) -> Vec<Vec<Event>> {
    let mut users = vec![Vec::new(); user_count];
    let share = user_count.div_ceil(threads);
    thread::scope(|scope| {
        for (part, lists) in users.chunks_mut(share).enumerate() {
            scope.spawn(move || {
                let mine = part * share..part * share + lists.len();
                for logged in log.iter().filter(|logged| mine.contains(&logged.user) && logged.referrer != 0) {
                    lists[logged.user - mine.start].push(logged.event);
                }
            });
        }
    });
    users
}

fn summarise(user: usize, events: &mut [Event]) -> Summary {
    events.sort_unstable();
    events
        .chunk_by(|earlier, later| later.second - earlier.second <= GAP_SECONDS)
        .map(|visit| {
            let cents: u64 = visit.iter().map(|event| event.cents).sum();
            Summary {
                visits: 1,
                bounces: u64::from(visit.len() == 1),
                purchases: u64::from(cents > 0),
                digest: digest_pair(user as u64, cents << 20 | u64::from(visit[0].page)),
            }
        })
        .fold(Summary::default(), Summary::merge)
}

fn main() {
    let options = Options::init("user_visits");
    let count = options.bytes / BYTES_PER_EVENT;
    let log = phase("generate", || generate(count, options.seed));
    let mut users = phase("group", || by_user(&log, count / EVENTS_PER_USER, options.threads));
    drop(log);
    let summary = phase("visits", || {
        let summaries = users.par_iter_mut().enumerate().map(|(user, events)| summarise(user, events));
        summaries.reduce(Summary::default, Summary::merge)
    });
    println!("visits {}\nbounces {}\npurchases {}", summary.visits, summary.bounces, summary.purchases);
    println!("digest {:016x}", summary.digest);
}
