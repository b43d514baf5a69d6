//! A bounded record of what each context held over time.

use farside_plan::Snapshot;

const MAX_SNAPSHOTS: usize = 1024;

#[derive(Default)]
pub struct Timeline {
    snapshots: Vec<Snapshot>,
}

impl Timeline {
    pub fn push(&mut self, snapshot: Snapshot) {
        self.snapshots.push(snapshot);
        if self.snapshots.len() == MAX_SNAPSHOTS {
            self.halve();
        }
    }

    pub fn snapshots(&self) -> &[Snapshot] {
        &self.snapshots
    }

    /// Merges neighbours by their maxima, so that no context's peak is lost.
    fn halve(&mut self) {
        let mut old = std::mem::take(&mut self.snapshots).into_iter();
        while let Some(mut merged) = old.next() {
            for (context, bytes) in old.next().into_iter().flat_map(|later| later.live_bytes) {
                let held = merged.live_bytes.entry(context).or_default();
                *held = bytes.max(*held);
            }
            self.snapshots.push(merged);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_stays_bounded_and_keeps_a_brief_peak() {
        let mut timeline = Timeline::default();
        for at_us in 0..10_000 {
            timeline.push(Snapshot { at_us, live_bytes: [(0, if at_us == 777 { 100 } else { 1 })].into() });
        }
        assert!(timeline.snapshots().len() < MAX_SNAPSHOTS);
        assert_eq!(timeline.snapshots().iter().map(|snapshot| snapshot.live_bytes[&0]).max(), Some(100));
    }
}
