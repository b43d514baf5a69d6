//! Groups meter readings by meter, in standard `HashMap`s behind sharded locks. The groups outweigh the rows.

use common::{Options, Random, below, mix, phase};
use keys::{digest_pair, skewed};
use rayon::prelude::*;
use std::{collections::HashMap, sync::Mutex};

/// Measured: a reading, and its share of the tables.
const BYTES_PER_READING: usize = 46;
const READINGS_PER_SHARD: usize = 12_000;

struct Readings {
    meter: Vec<u64>,
    minute: Vec<u32>,
    watts: Vec<u32>,
}

#[derive(Default)]
struct Usage {
    count: u64,
    sum: u64,
    sum_of_squares: u64,
    peak: u32,
    last_minute: u32,
}

impl Usage {
    fn add(&mut self, minute: u32, watts: u32) {
        self.count += 1;
        self.sum += u64::from(watts);
        self.sum_of_squares += u64::from(watts).pow(2);
        self.peak = self.peak.max(watts);
        self.last_minute = self.last_minute.max(minute);
    }
}

fn generate(count: usize, seed: u64) -> Readings {
    let [id, meter, minute, watts] = std::array::from_fn(|stream| Random::new(seed, stream as u64));
    let rows = || (0..count).into_par_iter();
    Readings {
        meter: rows().map(|i| id.at(skewed(meter.at(i), count))).collect(),
        minute: rows().map(|i| below(minute.at(i), 1440) as u32).collect(),
        watts: rows().map(|i| below(watts.at(i), 9000) as u32).collect(),
    }
}

fn group(readings: &Readings) -> Vec<HashMap<u64, Usage>> {
    let shard_count = readings.meter.len().div_ceil(READINGS_PER_SHARD);
    let shards: Vec<Mutex<HashMap<u64, Usage>>> = (0..shard_count).map(|_| Mutex::default()).collect();
    (&readings.meter, &readings.minute, &readings.watts).into_par_iter().for_each(|(&meter, &minute, &watts)| {
        let mut shard = shards[below(mix(meter), shard_count)].lock().unwrap();
        shard.entry(meter).or_default().add(minute, watts);
    });
    shards.into_iter().map(|shard| shard.into_inner().unwrap()).collect()
}

fn main() {
    let options = Options::init("group_by");
    let readings = phase("generate", || generate(options.bytes / BYTES_PER_READING, options.seed));
    let shards = phase("group", || group(&readings));
    phase("report", || {
        let groups = || shards.par_iter().flat_map_iter(|shard| shard.iter());
        let (sum, meter) = groups().map(|(&meter, usage)| (usage.sum, meter)).max().unwrap_or_default();
        let digest = groups()
            .map(|(&meter, usage)| {
                let moments = digest_pair(usage.sum + usage.count, usage.sum_of_squares);
                digest_pair(meter ^ moments, u64::from(usage.peak) << 32 | u64::from(usage.last_minute))
            })
            .reduce(|| 0, u64::wrapping_add);
        println!("meters {}", shards.iter().map(HashMap::len).sum::<usize>());
        println!("busiest {meter:016x} watts {sum}");
        println!("digest {digest:016x}");
    });
}
