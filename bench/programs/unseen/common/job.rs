//! Command line, phase timing and random numbers for the Rust jobs.
use std::time::Instant;

pub struct Options {
    pub mb: usize,
    pub threads: usize,
    pub seed: u64,
}

impl Options {
    pub fn from_args() -> Self {
        Self::parse().unwrap_or_else(|| {
            eprintln!("usage: {} --mb N --threads T --seed S", env!("CARGO_PKG_NAME"));
            std::process::exit(2)
        })
    }

    fn parse() -> Option<Self> {
        let mut opt = Options { mb: 256, threads: 1, seed: 1 };
        let mut args = std::env::args().skip(1);
        while let Some(flag) = args.next() {
            let value = args.next()?;
            match flag.as_str() {
                "--mb" => opt.mb = value.parse().ok()?,
                "--threads" => opt.threads = value.parse().ok()?,
                "--seed" => opt.seed = value.parse().ok()?,
                _ => return None,
            }
        }
        (opt.mb > 0 && opt.threads > 0).then_some(opt)
    }
}

pub struct PhaseTimer(Instant);

impl PhaseTimer {
    pub fn start() -> Self {
        PhaseTimer(Instant::now())
    }

    pub fn done(&mut self, name: &str) {
        eprintln!("phase {name} {:.3}", self.0.elapsed().as_secs_f64());
        self.0 = Instant::now();
    }
}

pub fn mix(mut z: u64) -> u64 {
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d049bb133111eb);
    z ^ (z >> 31)
}

/// SplitMix64, with an independent stream for each row or batch.
pub struct Rng(u64);

impl Rng {
    pub fn new(seed: u64, stream: usize) -> Self {
        Rng(mix(mix(seed).wrapping_add(stream as u64)))
    }

    pub fn below(&mut self, n: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        (mix(self.0) % n as u64) as usize
    }

    /// Favours small values; more octaves give a heavier head.
    pub fn skewed(&mut self, n: usize, octaves: usize) -> usize {
        let range = ((n - 1) >> self.below(octaves)) + 1;
        self.below(range)
    }
}
