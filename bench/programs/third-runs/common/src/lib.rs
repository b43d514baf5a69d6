//! The command line and the random numbers of the Rust jobs.

pub struct Options {
    pub bytes: usize,
    pub seed: u64,
}

/// Reads the command line and starts the threads that it asks for.
pub fn start() -> Options {
    let mut options = Options { bytes: 4096 << 20, seed: 1 };
    let mut threads = 4;
    let mut arguments = std::env::args();
    let program = arguments.next().unwrap_or_default();
    while let Some(flag) = arguments.next() {
        match (flag.as_str(), arguments.next().and_then(|value| value.parse::<u64>().ok())) {
            ("--mb", Some(value @ 1..)) => options.bytes = (value as usize) << 20,
            ("--threads", Some(value @ 1..)) => threads = value as usize,
            ("--seed", Some(value)) => options.seed = value,
            _ => {
                eprintln!("usage: {program} [--mb N] [--threads N] [--seed N]");
                std::process::exit(2);
            }
        }
    }
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global().expect("cannot start the threads");
    options
}

/// One to one, so distinct rows get distinct identifiers.
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d049bb133111eb);
    x ^ (x >> 31)
}

pub struct Rng(u64);

impl Rng {
    pub fn new(seed: u64, table: u64, row: usize) -> Self {
        Self(mix(mix(mix(seed) ^ table) ^ row as u64))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        mix(self.0)
    }

    pub fn below(&mut self, n: usize) -> usize {
        self.bits() as usize % n
    }

    /// A power law: the first 1% of `0..n` gets 32% of the draws, and the first 10% gets 56%.
    pub fn skewed(&mut self, n: usize) -> usize {
        let u = (self.bits() >> 11) as f64 / (1u64 << 53) as f64;
        (u * u * u * u * n as f64) as usize
    }

    /// The same law, with the busy values spread over `0..n`.
    pub fn scattered(&mut self, n: usize) -> usize {
        (self.skewed(n) + 1) * 2654435761 % n
    }
}
