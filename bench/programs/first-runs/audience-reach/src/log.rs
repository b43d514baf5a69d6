//! The advertising server's log, with one partition for each day.

use common::Rng;
use rayon::prelude::*;

pub const DAYS: usize = 28;
pub const CAMPAIGNS: usize = 400;
pub const CHANNELS: usize = 8;

pub struct Impression {
    pub viewer: u32,
    pub cost_micros: u32,
    pub visible_ms: u32,
    pub campaign: u16,
    pub channel: u8,
    pub clicked: bool,
}

impl Impression {
    pub fn viewable(&self) -> bool {
        self.visible_ms >= 1000
    }
}

pub fn generate(seed: u64, count: usize, viewers: usize) -> Vec<Vec<Impression>> {
    (0..DAYS)
        .into_par_iter()
        .map(|day| {
            let mut rng = Rng::new(seed, 1, day);
            (0..count / DAYS)
                .map(|_| impression(&mut rng, viewers))
                .collect()
        })
        .collect()
}

fn impression(rng: &mut Rng, viewers: usize) -> Impression {
    let viewer = if rng.one_in(3) {
        rng.skewed(viewers)
    } else {
        rng.below(viewers)
    };
    Impression {
        viewer: viewer as u32,
        cost_micros: 200 + rng.below(9000) as u32,
        visible_ms: rng.below(5000) as u32,
        campaign: rng.skewed(CAMPAIGNS) as u16,
        channel: rng.below(CHANNELS) as u8,
        clicked: rng.one_in(150),
    }
}
