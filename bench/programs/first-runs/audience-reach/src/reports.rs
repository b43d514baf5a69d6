use crate::index::DayIndex;
use crate::log::{Impression, CAMPAIGNS, CHANNELS, DAYS};
use ndarray::{Array2, Array3};
use rayon::prelude::*;
use roaring::RoaringBitmap;
use std::cmp::Reverse;

const OVERLAP_CAMPAIGNS: usize = 30;

/// Element k holds the viewers who saw a campaign on more than k days.
pub type Reach = [RoaringBitmap; 3];

/// Impressions, clicks and cost, by campaign and channel.
pub fn spend(log: &[Vec<Impression>]) -> Array3<u64> {
    let zeros = || Array3::zeros((CAMPAIGNS, CHANNELS, 3));
    log.par_iter()
        .map(|day| {
            let mut cube = zeros();
            for i in day {
                let (campaign, channel) = (usize::from(i.campaign), usize::from(i.channel));
                cube[[campaign, channel, 0]] += 1;
                cube[[campaign, channel, 1]] += u64::from(i.clicked);
                cube[[campaign, channel, 2]] += u64::from(i.cost_micros);
            }
            cube
        })
        .reduce(zeros, |a, b| a + b)
}

pub fn reach(days: &[DayIndex]) -> Vec<Reach> {
    (0..CAMPAIGNS)
        .into_par_iter()
        .map(|campaign| {
            let [mut once, mut twice, mut thrice] = Reach::default();
            for day in days {
                let today = &day.by_campaign[campaign];
                thrice |= &twice & today;
                twice |= &once & today;
                once |= today;
            }
            [once, twice, thrice]
        })
        .collect()
}

/// How many viewers each pair of the largest campaigns has in common.
pub fn overlaps(reach: &[Reach]) -> Vec<u64> {
    let mut largest: Vec<_> = reach.iter().map(|r| &r[0]).collect();
    largest.sort_by_cached_key(|audience| Reverse(audience.len()));
    largest.truncate(OVERLAP_CAMPAIGNS);
    largest
        .par_iter()
        .enumerate()
        .flat_map_iter(|(i, a)| largest[..i].iter().map(|b| a.intersection_len(b)))
        .collect()
}

/// Of the viewers first seen on each day (row), how many were seen so many days later (column).
pub fn retention(days: &[DayIndex]) -> Array2<u64> {
    let mut table = Array2::zeros((DAYS, DAYS));
    let mut known = RoaringBitmap::new();
    for (first, day) in days.iter().enumerate() {
        let cohort = &day.active - &known;
        for (age, later) in days[first..].iter().enumerate() {
            table[[first, age]] = cohort.intersection_len(&later.active);
        }
        known |= cohort;
    }
    table
}
