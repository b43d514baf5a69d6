//! What a gather makes of the accesses that its runahead slice did not foresee. This is pure policy.

use std::ops::Range;

/// Runs that are followed at once: a merge reads two, and a rehash reads one and writes two.
const RUNS: usize = 6;
const RUN_GROWTH: usize = 4;
/// A run may skip this much, or its own length, as over the empty slots of a table.
const SKIPPED_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct Strays {
    /// What the last few misses fetched, the newest first, and whether their runs descend.
    runs: [(Range<usize>, bool); RUNS],
}

impl Strays {
    /// What to fetch for `missed`, which lies in `object`: itself, and a multiple of its length on one side.
    ///
    /// A miss that follows on from an earlier one is in a run too long for a window, such as a hub's edges. Each such
    /// miss fetches more of what comes next, up to `most_bytes`.
    pub fn missed(&mut self, missed: &Range<usize>, object: &Range<usize>, most_bytes: usize) -> Range<usize> {
        let margin = |run: &Range<usize>| run.len().max(SKIPPED_BYTES);
        let is_near = |(run, _): &(Range<usize>, bool)| {
            (run.start.saturating_sub(margin(run))..run.end + margin(run)).contains(&missed.start)
        };
        let followed = self.runs.iter().position(is_near);
        let (more_bytes, descends) = followed.map(|place| &self.runs[place]).map_or((0, false), |(run, descends)| {
            let descends = if run.contains(&missed.start) { *descends } else { missed.start < run.start };
            let room = if descends { missed.start - object.start } else { object.end - missed.end };
            ((RUN_GROWTH * run.len()).min(most_bytes).min(room) / missed.len() * missed.len(), descends)
        });
        let run = if descends { missed.start - more_bytes..missed.end } else { missed.start..missed.end + more_bytes };
        self.runs[..=followed.unwrap_or(RUNS - 1)].rotate_right(1);
        self.runs[0] = (run.clone(), descends);
        run
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_that_take_turns_each_grow() {
        let (mut strays, object) = (Strays::default(), 1 << 30..2 << 30);
        let mut cursors = [object.start, object.start + (1 << 28)];
        for turn in 0..20 {
            let at = &mut cursors[turn % 2];
            *at = strays.missed(&(*at..*at + 64), &object, 1 << 16).end;
        }
        assert!(cursors[0] - object.start > 4 << 16);
        let mut at = object.start + (1 << 29);
        (0..10).for_each(|_| at = strays.missed(&(at - 64..at), &object, 1 << 16).start);
        assert!(object.start + (1 << 29) - at > 4 << 16);
        assert_eq!(strays.missed(&(object.end - 64..object.end), &object, 1 << 16).len(), 64);
    }
}
