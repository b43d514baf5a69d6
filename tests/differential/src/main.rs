//! A differential fuzzer for the compiler and the sections.
//!
//! Each seed names a race-free program. Its stock build says what is right. Its far builds, under a tiny budget, must
//! print the same, whether they follow a true profile, a misleading one, a random plan or none.
//!
//! ```sh
//! target/release/farside playground --lenders 4 --capacity 1GiB -- target/release/farside-differential --count 100
//! ```

mod coverage;
mod generate;
mod patience;
mod trial;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;

use coverage::Coverage;
use generate::Family;
use trial::Bench;

/// Compares the stock and the far builds of generated programs. Needs a cluster, such as `farside playground` gives.
#[derive(Parser)]
struct Options {
    /// Which kind of program
    #[arg(long, value_enum, default_value_t = Family::Loops)]
    family: Family,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many programs to try. Fewer than 16 need not use every kind of section
    #[arg(long, default_value_t = 100)]
    count: u64,
    /// Start no more programs after this long
    #[arg(long, value_parser = humantime::parse_duration)]
    time_limit: Option<Duration>,
    /// How many to try at once; each may take 512 MiB of the lenders
    #[arg(long, default_value_t = 4)]
    workers: usize,
    /// First run every Nth program under ThreadSanitizer, to show that it has no race
    #[arg(long, value_name = "N")]
    sanitize_every: Option<NonZeroU64>,
    /// Where each failure's source, builds and outputs are kept
    #[arg(long, default_value = "target/differential")]
    folder: PathBuf,
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    std::env::var_os("FARSIDE_CLUSTER").context("there is no cluster; run this under `farside playground --`")?;
    let bench = Bench::new(options.family, &options.folder)?;
    let (start, tried, failures) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let try_seed = |seed: u64| {
        tried.fetch_add(1, Ordering::Relaxed);
        let seeks_races = options.sanitize_every.is_some_and(|every| seed % every == 0);
        bench.try_seed(seed, seeks_races).unwrap_or_else(|error| {
            println!("seed {seed}: {error:#}");
            failures.fetch_add(1, Ordering::Relaxed);
            Coverage::default()
        })
    };

    let has_time = |_: &u64| options.time_limit.is_none_or(|limit| start.elapsed() < limit);
    let seeds = (options.first..options.first + options.count).take_while(has_time);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.workers).build()?;
    let coverage = pool.install(|| seeds.par_bridge().map(try_seed).reduce(Coverage::default, Coverage::merge));

    let (tried, failures) = (tried.into_inner(), failures.into_inner());
    println!("{coverage}\n{tried} programs, {failures} failures");
    let gaps = coverage.gaps(options.family, tried);
    gaps.iter().for_each(|kind| println!("the rewrite `{kind}` never ran"));
    Ok(if failures == 0 && gaps.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
