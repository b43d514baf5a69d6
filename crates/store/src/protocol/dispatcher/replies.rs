//! When a lender last answered requests of each size. A path may pass small requests, or reads, while it loses all others.

use std::time::Duration;

/// What a request asks of the path to a lender.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub is_write: bool,
    pub bytes: u32,
}

/// For reads and for writes: the size and the time of each reply that no later one has equalled in size, oldest first.
#[derive(Default)]
pub(super) struct Replies([Vec<(u32, Duration)>; 2]);

impl Replies {
    pub fn add(&mut self, load: Load, now: Duration) {
        let replies = &mut self.0[usize::from(load.is_write)];
        while replies.pop_if(|(bytes, _)| *bytes <= load.bytes).is_some() {}
        replies.push((load.bytes, now));
    }

    /// When the last reply came to a request in the same direction, and at least as large.
    pub fn last_like(&self, load: Load) -> Duration {
        let mut replies = self.0[usize::from(load.is_write)].iter().rev();
        replies.find(|(bytes, _)| *bytes >= load.bytes).map_or(Duration::ZERO, |&(_, at)| at)
    }

    pub fn last(&self) -> Duration {
        self.0.iter().filter_map(|replies| replies.last()).map(|&(_, at)| at).max().unwrap_or_default()
    }
}
