//! One thread against four lenders, with 1 GiB of slabs.
//!
//! "Client" is the time in `submit`, `flush` and those calls of `poll` that completed something or took long enough
//! to have moved data: what a job that had other work to do meanwhile would pay.

use std::time::{Duration, Instant};

use farside_store::{Channel, Class, Field, Fields, Op, Placement, Request, Slab};
use fastrand::Rng;

use crate::cluster::Cluster;

const SLAB_BYTES: u32 = 64 << 20;
const SLABS: usize = 16;
const RUN_TIME: Duration = Duration::from_millis(400);
const RUNS: usize = 5;
/// A poll that finds nothing is shorter than this.
const IDLE_POLL: Duration = Duration::from_micros(3);
const ROW_BYTES: u32 = 128;

#[derive(Clone, Copy)]
enum Kind {
    Read,
    Write,
    /// Three fields, of 16 bytes together.
    Fields,
    Gather(u32),
    Scatter(u32),
}

struct Load {
    name: &'static str,
    kind: Kind,
    /// Bytes, rows or elements in a request.
    count: u32,
    /// Requests in flight.
    depth: usize,
    /// Demanded writes are sent to both lenders directly, and others are relayed.
    class: Class,
    /// Whether all of those are waited for before any more are submitted.
    is_blocking: bool,
}

const fn load(name: &'static str, kind: Kind, count: u32, depth: usize) -> Load {
    Load { name, kind, count, depth, class: Class::Prefetch, is_blocking: false }
}

const fn round(name: &'static str, kind: Kind, count: u32, depth: usize) -> Load {
    Load { class: Class::Demand, is_blocking: true, ..load(name, kind, count, depth) }
}

const LOADS: [Load; 19] = [
    load("write, 256 KiB", Kind::Write, 256 << 10, 8),
    Load { class: Class::Demand, ..load("write, 256 KiB, direct", Kind::Write, 256 << 10, 8) },
    load("write, 2 MiB", Kind::Write, 2 << 20, 4),
    Load { class: Class::Demand, ..load("write, 2 MiB, direct", Kind::Write, 2 << 20, 4) },
    load("write, 16 KiB", Kind::Write, 16 << 10, 128),
    Load { class: Class::Demand, ..load("write, 16 KiB, direct", Kind::Write, 16 << 10, 128) },
    load("read, 256 KiB", Kind::Read, 256 << 10, 4),
    load("read, 2 MiB", Kind::Read, 2 << 20, 4),
    load("fields, 16 B of 128, 4,096 rows", Kind::Fields, 4096, 8),
    load("gather, 4,096 of 8 B", Kind::Gather(8), 4096, 8),
    load("gather, 4,096 of 64 B", Kind::Gather(64), 4096, 8),
    load("gather, 512 of 8 B", Kind::Gather(8), 512, 16),
    load("scatter, 4,096 of 8 B", Kind::Scatter(8), 4096, 8),
    Load { class: Class::Demand, ..load("scatter, 4,096 of 8 B, direct", Kind::Scatter(8), 4096, 8) },
    Load { class: Class::WriteBack, ..round("round, write of 4 KiB", Kind::Write, 4096, 1) },
    round("round, write of 4 KiB, direct", Kind::Write, 4096, 1),
    round("round, 1 element", Kind::Gather(8), 1, 1),
    round("round, 2 x 500 of 8 B", Kind::Gather(8), 500, 2),
    round("round, 4 x 500 of 8 B", Kind::Gather(8), 500, 4),
];

/// Makes a load's requests, each in its own part of the memory.
struct Source<'a> {
    load: &'a Load,
    slabs: &'a [Slab],
    offsets: Vec<u32>,
    buffers: Vec<Vec<u8>>,
    submitted: u32,
    rng: Rng,
}

impl<'a> Source<'a> {
    fn new(load: &'a Load, slabs: &'a [Slab]) -> Self {
        let width = match load.kind {
            Kind::Read | Kind::Write => 1,
            Kind::Fields => 16,
            Kind::Gather(width) | Kind::Scatter(width) => width,
        };
        let mut rng = Rng::with_seed(1);
        let offsets = (0..4 << 20).map(|_| rng.u32(..SLAB_BYTES / width) * width).collect();
        let buffers = vec![vec![1; (load.count * width) as usize]; load.depth];
        Self { load, slabs, offsets, buffers, submitted: 0, rng }
    }

    fn request(&mut self, token: u64) -> Request {
        let (count, slab) = (self.load.count, self.slabs[self.submitted as usize % SLABS]);
        let lap = self.submitted / u32::try_from(SLABS).unwrap();
        self.submitted += 1;
        let sequential = |bytes: u32| lap % (SLAB_BYTES / bytes) * bytes;
        let mut random = || &raw const self.offsets[self.rng.usize(..2 << 20)..][..count as usize];
        let into = &raw mut *self.buffers[usize::try_from(token).unwrap()];
        let op = match self.load.kind {
            Kind::Read => Op::Read { offset: sequential(count), into },
            Kind::Write => Op::Write { offset: sequential(count), from: into },
            Kind::Fields => {
                let fields = [(8, 4), (24, 4), (96, 8)].map(|(offset, width)| Field { offset, width });
                let (offset, fields) = (sequential(count * ROW_BYTES), Fields::new(&fields).unwrap());
                Op::ReadFields { offset, stride: ROW_BYTES, rows: count, fields, into }
            }
            Kind::Gather(width) => Op::Gather { width, offsets: random(), into },
            Kind::Scatter(width) => Op::Scatter { width, offsets: random(), from: into, mask: None },
        };
        Request { slab, class: self.load.class, op, token }
    }

    /// Returns the client's time.
    fn run(&mut self, channel: &mut Channel) -> Duration {
        let mut free: Vec<u64> = (0..).take(self.load.depth).collect();
        let (mut completions, mut client, started_at) = (Vec::new(), Duration::ZERO, Instant::now());
        let mut now = started_at;
        while now - started_at < RUN_TIME || channel.in_flight() > 0 {
            let submits = now - started_at < RUN_TIME && !(self.load.is_blocking && channel.in_flight() > 0);
            let has_submitted = submits && !free.is_empty();
            while let Some(token) = free.pop_if(|_| submits) {
                // SAFETY: the token's buffer is free, and nothing else is written until all requests have completed.
                unsafe { channel.submit(self.request(token)) };
            }
            channel.poll(&mut completions);
            let took = std::mem::replace(&mut now, Instant::now()).elapsed();
            if has_submitted || !completions.is_empty() || took > IDLE_POLL {
                client += took;
            }
            free.extend(completions.drain(..).map(|done| done.result.map(|()| done.token).unwrap()));
        }
        client
    }
}

pub fn run(cores: &[usize], is_chosen: &dyn Fn(&str) -> bool) {
    if !LOADS.iter().any(|load| is_chosen(load.name)) {
        return;
    }
    let cluster = Cluster::start(4, cores);
    let slabs = cluster.store.reserve(&[SLAB_BYTES.into(); SLABS], &mut Placement::new(0)).unwrap();
    let mut channel = cluster.store.channel();
    let lenders_ns = || cluster.counters().iter().map(|counters| counters.busy_ns).sum::<u64>();
    println!("| medians of {RUNS} | wall | client | lenders | unit |\n|---|---|---|---|---|");
    for load in LOADS.iter().filter(|load| is_chosen(load.name)) {
        let mut source = Source::new(load, &slabs);
        let (unit, units_per_request) = match load.kind {
            _ if load.is_blocking => ("µs a round", 1000.0 / load.depth as f64),
            Kind::Read | Kind::Write => ("s/GB", load.count.into()),
            Kind::Fields => ("ns a row", load.count.into()),
            Kind::Gather(_) | Kind::Scatter(_) => ("ns an element", load.count.into()),
        };
        let measure = |_| {
            let (submitted, lenders_before, started_at) = (source.submitted, lenders_ns(), Instant::now());
            let times =
                [source.run(&mut channel), started_at.elapsed(), Duration::from_nanos(lenders_ns() - lenders_before)];
            times.map(|time| time.as_secs_f64() * 1e9 / (f64::from(source.submitted - submitted) * units_per_request))
        };
        let mut runs: [[f64; 3]; RUNS] = std::array::from_fn(measure);
        let [client, wall, lenders] = [0, 1, 2].map(|column| {
            runs.sort_by(|a, b| a[column].total_cmp(&b[column]));
            runs[RUNS / 2][column]
        });
        println!("| {} | {wall:.3} | {client:.3} | {lenders:.3} | {unit} |", load.name);
    }
}
