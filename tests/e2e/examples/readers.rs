//! One job's worth of reading threads, for `bench/fleet`. Every word that they read is checked.
//!
//! `readers NUMBER THREADS SLABS credits|balancing|nothing` switches off the defence named. Its first line of input is
//! `farside status --json`, and each further line a [`Load`]. It answers each with a line of JSON.

mod cluster;

use std::io::stdin;
use std::time::{Duration, Instant};

use farside_store::{Channel, Class, Op, Placement, Request, SLAB_UNIT_BYTES, Slab, Store, testing};
use farside_wire::random_bytes;
use fastrand::Rng;
use serde::Deserialize;
use serde_json::json;
use zerocopy::IntoBytes;

const WORD_BYTES: u32 = 8;
/// Between one demand read and the next.
const DEMAND_GAP: Duration = Duration::from_millis(50);
/// What is still in flight this long after a load's end is dropped, with its connections.
const DRAIN_TIME: Duration = Duration::from_secs(12);

#[derive(Default, Deserialize)]
#[serde(default)]
struct Load {
    seconds: u64,
    /// The prefetches that each thread wants in flight, beside one demand read.
    depth: usize,
    read_bytes: u32,
    /// The share of reads that go to the hot slab. The others are spread evenly. With none, that slab is released.
    hot_share: f64,
    /// Those all read the same bytes.
    is_one_key: bool,
}

struct Table {
    number: u64,
    slabs: Vec<Slab>,
    /// Every job has this one on the same two lenders.
    hot: Option<Slab>,
}

impl Table {
    fn words(&self, slab: Slab, offset: u32) -> impl Iterator<Item = u64> {
        let first = self.number << 48 | u64::from(slab.0) << 32 | u64::from(offset / WORD_BYTES);
        (first..).map(|word| word.wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    fn fill(&self, channel: &mut Channel, slab: Slab) {
        let count = u32::try_from(SLAB_UNIT_BYTES).unwrap() / WORD_BYTES;
        let words: Vec<u64> = self.words(slab, 0).take(count as usize).collect();
        testing::write(channel, slab, 0, words.as_bytes()).unwrap();
    }

    fn pick(&self, load: &Load, rng: &mut Rng) -> (Slab, u32) {
        let hot = self.hot.filter(|_| rng.f64() < load.hot_share);
        let reads = u32::try_from(SLAB_UNIT_BYTES).unwrap() / load.read_bytes;
        let read = if hot.is_some() && load.is_one_key { 0 } else { rng.u32(..reads) };
        (hot.unwrap_or_else(|| self.slabs[rng.usize(..self.slabs.len())]), read * load.read_bytes)
    }
}

/// One thread. Its buffers only grow, so that a load need not spend its time on page faults.
struct Reader {
    channel: Channel,
    buffers: Vec<u64>,
}

/// What one thread saw before the load's time was up.
struct Tally {
    bytes_by_second: Vec<u64>,
    demand_seconds: Vec<f64>,
}

/// Token 0 is the demand read, and the others are the prefetches.
fn read(
    Reader { channel, buffers }: &mut Reader,
    store: &Store,
    table: &Table,
    load: &Load,
    started_at: Instant,
) -> Tally {
    let mut rng = Rng::with_seed(u64::from_le_bytes(random_bytes().unwrap()));
    let mut tally = Tally { bytes_by_second: (0..load.seconds).map(|_| 0).collect(), demand_seconds: Vec::new() };
    let words = (load.read_bytes / WORD_BYTES) as usize;
    buffers.resize(buffers.len().max(words * (load.depth + 1)), u64::MAX);
    let mut buffers: Vec<&mut [u64]> = buffers.chunks_mut(words).take(load.depth + 1).collect();
    let mut places = vec![(table.slabs[0], 0); buffers.len()];
    let (mut idle, mut completions) = ((1..buffers.len()).collect::<Vec<_>>(), Vec::new());
    let (mut demand_due, mut demanded_at) = (Some(started_at + DEMAND_GAP.mul_f64(rng.f64())), started_at);
    let ends_at = started_at + Duration::from_secs(load.seconds);

    while Instant::now() < ends_at || channel.in_flight() > 0 {
        let now = Instant::now();
        if now > ends_at + DRAIN_TIME {
            *channel = store.channel();
            tally
                .demand_seconds
                .extend((demand_due.is_none() && demanded_at < ends_at).then(|| (now - demanded_at).as_secs_f64()));
            break;
        }
        if demand_due.take_if(|due| *due <= now).is_some() {
            demanded_at = now;
            idle.push(0);
        }
        for index in idle.drain(..).filter(|_| now < ends_at) {
            let (slab, offset) = table.pick(load, &mut rng);
            places[index] = (slab, offset);
            let class = if index == 0 { Class::Demand } else { Class::Prefetch };
            let op = Op::Read { offset, into: buffers[index].as_mut_bytes() };
            // SAFETY: the buffer is left alone until its completion, and the loop ends only when all have or are dropped.
            unsafe { channel.submit(Request { slab, class, op, token: index as u64 }) };
        }
        let pause = demand_due.map_or(DEMAND_GAP, |due| due.saturating_duration_since(now));
        if channel.in_flight() == 0 {
            std::thread::sleep(pause);
            continue;
        }
        channel.wait(&mut completions, pause);
        let second = usize::try_from(started_at.elapsed().as_secs()).unwrap();
        for completion in completions.drain(..) {
            completion.result.unwrap();
            let index = usize::try_from(completion.token).unwrap();
            let (slab, offset) = places[index];
            assert!(buffers[index].iter().zip(table.words(slab, offset)).all(|(&a, b)| a == b), "WRONG DATA");
            if let Some(bytes) = tally.bytes_by_second.get_mut(second) {
                *bytes += u64::from(load.read_bytes);
            }
            if index == 0 {
                tally.demand_seconds.push(demanded_at.elapsed().as_secs_f64());
                demand_due = Some(Instant::now() + DEMAND_GAP);
            } else {
                idle.push(index);
            }
        }
    }
    tally
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [number, threads, slabs, without] = arguments.try_into().expect("NUMBER THREADS SLABS DEFENCE");
    let (number, threads, slabs): (u64, usize, usize) =
        (number.parse().unwrap(), threads.parse().unwrap(), slabs.parse().unwrap());
    let store = cluster::store(number, &without);

    let mut lines = stdin().lines().map(Result::unwrap);
    let members = cluster::members(&lines.next().unwrap());
    let reserve = |count, placement: &mut Placement| store.reserve(&vec![SLAB_UNIT_BYTES; count], placement).unwrap();
    // An object keeps to its pair of lenders. So the hot one begins while the job knows of only two.
    let mut hot_pair = Placement::new(1);
    store.set_members(members[..2].to_vec());
    store.release(&reserve(1, &mut hot_pair));
    store.set_members(members);
    let mut table = Table { number, slabs: reserve(slabs, &mut Placement::new(slabs)), hot: None };
    let mut readers: Vec<_> = (0..threads).map(|_| Reader { channel: store.channel(), buffers: Vec::new() }).collect();
    std::thread::scope(|scope| {
        for (Reader { channel, .. }, slabs) in readers.iter_mut().zip(table.slabs.chunks(slabs.div_ceil(threads))) {
            scope.spawn(|| slabs.iter().for_each(|&slab| table.fill(channel, slab)));
        }
    });
    println!("{{}}");

    for line in lines {
        let load: Load = serde_json::from_str(&line).unwrap();
        if load.hot_share == 0.0 {
            store.release(table.hot.take().as_slice());
        } else if table.hot.is_none() {
            let slab = reserve(1, &mut hot_pair.clone())[0];
            table.fill(&mut readers[0].channel, slab);
            table.hot = Some(slab);
        }
        let (store, table, load, started_at) = (&*store, &table, &load, Instant::now());
        let tallies: Vec<Tally> = std::thread::scope(|scope| {
            let threads =
                readers.iter_mut().map(|reader| scope.spawn(move || read(reader, store, table, load, started_at)));
            threads.collect::<Vec<_>>().into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let bytes: Vec<_> = tallies.iter().map(|tally| &tally.bytes_by_second).collect();
        let demands: Vec<_> = tallies.iter().flat_map(|tally| &tally.demand_seconds).collect();
        println!("{}", json!({ "bytes_by_second": bytes, "demand_seconds": demands }));
    }
}
