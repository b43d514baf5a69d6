//! Bitmaps of the distinct viewers of one day.

use crate::log::{Impression, CAMPAIGNS};
use roaring::RoaringBitmap;

/// No person sees this many advertisements in a day.
const ROBOT_IMPRESSIONS: u8 = 250;

pub struct DayIndex {
    pub by_campaign: Vec<RoaringBitmap>,
    pub active: RoaringBitmap,
}

pub fn find_robots(day: &[Impression], viewers: usize) -> RoaringBitmap {
    let mut seen = vec![0u8; viewers];
    for impression in day {
        let count = &mut seen[impression.viewer as usize];
        *count = count.saturating_add(1);
    }
    (0..viewers as u32)
        .filter(|&viewer| seen[viewer as usize] >= ROBOT_IMPRESSIONS)
        .collect()
}

pub fn build(day: &[Impression], robots: &RoaringBitmap) -> DayIndex {
    let mut lists = vec![Vec::new(); CAMPAIGNS];
    let mut active = RoaringBitmap::new();
    for impression in day.iter().filter(|i| i.viewable()) {
        lists[usize::from(impression.campaign)].push(impression.viewer);
    }
    let by_campaign = lists
        .into_iter()
        .map(|mut viewers| {
            viewers.sort_unstable();
            viewers.dedup();
            let audience = RoaringBitmap::from_sorted_iter(viewers).expect("sorted above") - robots;
            active |= &audience;
            audience
        })
        .collect();
    DayIndex {
        by_campaign,
        active,
    }
}
