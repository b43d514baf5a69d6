//! Advertising: spend, distinct reach, audience overlap and retention over four weeks.

mod index;
mod log;
mod reports;

use common::{digest, Job};
use rayon::prelude::*;
use roaring::RoaringBitmap;

/// Peak bytes for each impression, with its share of the bitmaps.
const BYTES_PER_IMPRESSION: usize = 20;
const IMPRESSIONS_PER_VIEWER: usize = 32;

fn main() {
    let mut job = Job::start();
    let count = job.bytes / BYTES_PER_IMPRESSION;
    let viewers = count / IMPRESSIONS_PER_VIEWER;

    let log = log::generate(job.seed, count, viewers);
    job.phase_done("generate");
    let spend = reports::spend(&log);
    job.phase_done("spend");
    let robots = log
        .par_iter()
        .map(|day| index::find_robots(day, viewers))
        .reduce(RoaringBitmap::new, |a, b| a | b);
    job.phase_done("robots");
    let days: Vec<_> = log
        .par_iter()
        .map(|day| index::build(day, &robots))
        .collect();
    job.phase_done("index");
    let reach = reports::reach(&days);
    job.phase_done("reach");
    let overlaps = reports::overlaps(&reach);
    job.phase_done("overlap");
    let retention = reports::retention(&days);
    job.phase_done("retention");

    let impressions: usize = log.iter().map(Vec::len).sum();
    let reached = retention.column(0).sum();
    println!(
        "impressions {impressions} reached {reached} robots {}",
        robots.len()
    );
    let reach = reach.iter().flatten().map(RoaringBitmap::len);
    let parts = [
        digest(spend),
        digest(reach),
        digest(overlaps),
        digest(retention),
    ];
    println!("digest {:016x}", digest(parts));
}
