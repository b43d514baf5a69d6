//! The figures of a job's child processes.

use std::collections::HashMap;
use std::thread::ThreadId;

use farside_launch::Stats;

#[derive(Default)]
pub struct Children {
    /// By the thread that watches each.
    living: HashMap<ThreadId, Stats>,
    /// The sum of the others. Its peaks are those of the whole job.
    pub ended: Stats,
}

impl Children {
    pub fn update(&mut self, watcher: ThreadId, stats: Stats) {
        self.living.insert(watcher, stats);
    }

    pub fn end(&mut self, watcher: ThreadId) {
        if let Some(last) = self.living.remove(&watcher) {
            self.ended.add(&Stats { under_replicated_bytes: 0, no_standby_bytes: 0, ..last });
        }
    }

    pub fn note_peaks(&mut self, local_bytes: u64, far_bytes: u64, reserved_bytes: u64) {
        let Stats { peak_local_bytes, peak_far_bytes, peak_reserved_bytes, .. } = &mut self.ended;
        for (peak, bytes) in
            [(peak_local_bytes, local_bytes), (peak_far_bytes, far_bytes), (peak_reserved_bytes, reserved_bytes)]
        {
            *peak = bytes.max(*peak);
        }
    }

    pub fn sum(&self) -> Stats {
        let mut sum = self.ended.clone();
        self.living.values().for_each(|stats| sum.add(stats));
        sum
    }
}
