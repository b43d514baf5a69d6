//! Command line, phase timing, hashing and random numbers for the Rust jobs.

use std::time::Instant;

pub struct Job {
    /// Peak memory to size the data for.
    pub bytes: usize,
    pub seed: u64,
    threads: usize,
    phase_start: Instant,
}

impl Job {
    /// Parses the command line, exiting if it is wrong, and sizes the thread pool.
    pub fn start() -> Self {
        let mut args = std::env::args();
        let program = args.next().unwrap_or_default();
        let Some(job) = Self::parse(args) else {
            eprintln!("usage: {program} --mb N --threads T --seed S  (N >= 16, 1 <= T <= 1024)");
            std::process::exit(2);
        };
        rayon::ThreadPoolBuilder::new()
            .num_threads(job.threads)
            .build_global()
            .expect("cannot start the thread pool");
        job
    }

    fn parse(mut args: impl Iterator<Item = String>) -> Option<Self> {
        let mut job = Job {
            bytes: 1024 << 20,
            seed: 0,
            threads: 4,
            phase_start: Instant::now(),
        };
        while let Some(flag) = args.next() {
            let value: u64 = args.next()?.parse().ok()?;
            match (flag.as_str(), value) {
                ("--mb", 16..) => job.bytes = (value as usize).checked_mul(1 << 20)?,
                ("--threads", 1..=1024) => job.threads = value as usize,
                ("--seed", _) => job.seed = value,
                _ => return None,
            }
        }
        Some(job)
    }

    /// Reports the phase that has just ended and starts the next.
    pub fn phase_done(&mut self, name: &str) {
        let seconds = self.phase_start.elapsed().as_secs_f64();
        eprintln!("phase {name} {seconds:.3}");
        self.phase_start = Instant::now();
    }
}

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// A hash of a sequence of values, which depends on their order.
pub fn digest(values: impl IntoIterator<Item = u64>) -> u64 {
    values
        .into_iter()
        .fold(0, |hash, value| mix(hash.wrapping_add(GOLDEN) ^ value))
}

/// SplitMix64.
pub struct Rng(u64);

impl Rng {
    /// An independent stream for one row, or block of rows, of one table.
    #[inline]
    pub fn new(seed: u64, table: u64, row: usize) -> Self {
        Rng(digest([seed, table, row as u64]))
    }

    #[inline]
    pub fn below(&mut self, n: usize) -> usize {
        self.0 = self.0.wrapping_add(GOLDEN);
        ((u128::from(mix(self.0)) * n as u128) >> 64) as usize
    }

    #[inline]
    pub fn one_in(&mut self, n: usize) -> bool {
        self.below(n) == 0
    }

    /// A Zipf-like key below `n`: the r-th busiest has a weight near 1 / (r + 8).
    /// The busy keys are scattered over the whole range.
    #[inline]
    pub fn skewed(&mut self, n: usize) -> usize {
        let octaves = (n + 7).ilog2() as usize - 2;
        loop {
            let width = 8 << self.below(octaves);
            let rank = width - 8 + self.below(width);
            if rank < n {
                return (rank + 1) * 2_654_435_761 % n;
            }
        }
    }
}
