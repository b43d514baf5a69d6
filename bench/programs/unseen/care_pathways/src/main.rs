//! Readmission study: builds each patient's timeline from the encounter feed, joins
//! pharmacy fills by date, and ranks the pathways that lead to a readmission.
#[path = "../../common/job.rs"]
mod job;

use itertools::Itertools;
use job::{mix, Options, PhaseTimer, Rng};
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc;
use std::thread;

const BATCH: usize = 1024;
const SETTINGS: [&str; 5] = ["gp", "clinic", "emergency", "inpatient", "rehab"];
const INPATIENT: usize = 3;

enum Event {
    Encounter { setting: usize, diagnosis: String, cents: u32 },
    Fill { days_supply: u16 },
}

struct Message {
    patient: u64,
    day: u16,
    sequence: usize,
    event: Event,
}

/// Keyed by day, then by position in the feed.
type Timeline = BTreeMap<(u16, usize), Event>;
type Registry = HashMap<u64, Timeline>;

#[derive(Default)]
struct Outcomes {
    stays: u64,
    readmitted: u64,
    medicated: u64,
    cents: u64,
}

fn message(seed: u64, sequence: usize, patients: usize) -> Message {
    let mut rng = Rng::new(seed, sequence);
    let patient = mix(rng.skewed(patients, 4) as u64 + 1);
    let event = if rng.below(3) == 0 {
        Event::Fill { days_supply: [7, 30, 90][rng.below(3)] }
    } else {
        let setting = rng.skewed(SETTINGS.len(), 2);
        let diagnosis = format!("{}{:02}.{}", ['I', 'J', 'E', 'K', 'M', 'N'][rng.skewed(6, 2)], rng.skewed(40, 4), rng.below(10));
        Event::Encounter { setting, diagnosis, cents: (4000 + rng.below(30_000 << setting)) as u32 }
    };
    Message { patient, day: rng.below(730) as u16, sequence, event }
}

/// One reader deals the feed out by patient to the workers that hold the timelines.
fn ingest(opt: &Options, events: usize) -> Vec<Registry> {
    thread::scope(|scope| {
        let (senders, workers): (Vec<_>, Vec<_>) = (0..opt.threads)
            .map(|_| {
                let (tx, rx) = mpsc::sync_channel::<Vec<Message>>(4);
                let worker = scope.spawn(move || {
                    let mut registry = Registry::new();
                    for m in rx.into_iter().flatten() {
                        registry.entry(m.patient).or_default().insert((m.day, m.sequence), m.event);
                    }
                    registry
                });
                (tx, worker)
            })
            .unzip();
        let mut pending = senders.iter().map(|_| Vec::with_capacity(BATCH)).collect_vec();
        for sequence in 0..events {
            let m = message(opt.seed, sequence, events / 24);
            let w = (m.patient % opt.threads as u64) as usize;
            pending[w].push(m);
            if pending[w].len() == BATCH {
                senders[w].send(std::mem::replace(&mut pending[w], Vec::with_capacity(BATCH))).expect("worker alive");
            }
        }
        for (tx, rest) in senders.into_iter().zip(pending) {
            tx.send(rest).expect("worker alive");
        }
        workers.into_iter().map(|w| w.join().expect("worker")).collect()
    })
}

fn study(registry: Registry) -> HashMap<String, Outcomes> {
    let mut pathways: HashMap<String, Outcomes> = HashMap::new();
    for timeline in registry.into_values() {
        let encounters = timeline.iter().filter_map(|(&(day, _), event)| match event {
            Event::Encounter { setting, diagnosis, cents } => Some((day, *setting, diagnosis, *cents)),
            Event::Fill { .. } => None,
        });
        for (a, b, (day, setting, diagnosis, cents)) in encounters.tuple_windows() {
            if setting != INPATIENT {
                continue;
            }
            let key = format!("{}>{}>{}", SETTINGS[a.1], SETTINGS[b.1], &diagnosis[..3]);
            let outcomes = pathways.entry(key).or_default();
            let follow_up = || timeline.range((day + 1, 0)..(day + 31, 0)).map(|(_, event)| event);
            outcomes.stays += 1;
            outcomes.cents += cents as u64;
            outcomes.readmitted += follow_up().any(|e| matches!(e, Event::Encounter { setting: INPATIENT, .. })) as u64;
            outcomes.medicated += follow_up().any(|e| matches!(e, Event::Fill { days_supply: 30.. })) as u64;
        }
    }
    pathways
}

fn main() {
    let opt = Options::from_args();
    let mut timer = PhaseTimer::start();
    let registries = ingest(&opt, opt.mb * 8000);
    let patients: usize = registries.iter().map(HashMap::len).sum();
    timer.done("ingest");

    let workers = registries.into_iter().map(|r| thread::spawn(move || study(r))).collect_vec();
    let mut pathways: BTreeMap<String, Outcomes> = BTreeMap::new();
    for (key, part) in workers.into_iter().flat_map(|w| w.join().expect("worker")) {
        let sum = pathways.entry(key).or_default();
        sum.stays += part.stays;
        sum.readmitted += part.readmitted;
        sum.medicated += part.medicated;
        sum.cents += part.cents;
    }
    timer.done("study");

    println!("patients {patients} pathways {} stays {}", pathways.len(), pathways.values().map(|o| o.stays).sum::<u64>());
    for (key, o) in pathways.iter().sorted_by_key(|(_, o)| Reverse(o.readmitted)).take(6) {
        println!("{key} stays {} readmitted {} medicated {} mean_cents {}", o.stays, o.readmitted, o.medicated, o.cents / o.stays);
    }
}
