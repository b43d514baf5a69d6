//! Read-ahead for the misses that no runahead slice predicted: a miss that continues a sequential run fetches more.

use std::ops::Range;

/// Runs that are followed at once: a merge reads two, and a rehash reads one and writes two.
const RUNS: usize = 6;
/// Each miss in a run fetches this many times as much as the last, so 64 bytes grow to 64 KiB in five round trips.
const GROWTH: usize = 4;
/// A run may skip this many bytes, or its own length, as over the empty slots of a table.
const GAP_BYTES: usize = 512;

/// What the latest miss of one run fetched.
#[derive(Clone, Copy)]
struct Run {
    start: usize,
    end: usize,
    descends: bool,
}

/// The runs of one thread or one buffer, the newest first.
#[derive(Clone, Copy)]
pub struct Runs([Run; RUNS]);

impl Runs {
    /// No run has been seen.
    pub const NONE: Self = Self([Run { start: 0, end: 0, descends: false }; RUNS]);

    fn position(&self, at: usize) -> Option<usize> {
        self.0.iter().position(|run| {
            let margin = (run.end - run.start).max(GAP_BYTES);
            (run.start.saturating_sub(margin)..run.end + margin).contains(&at)
        })
    }

    /// What was last fetched for the run that a miss at `at` would continue.
    pub fn continued_by(&self, at: usize) -> Option<Range<usize>> {
        self.position(at).map(|place| self.0[place].start..self.0[place].end)
    }

    /// What to fetch for `missed`: itself and, if it continues a run, a multiple of its length in the run's direction.
    /// That addition is at most `most_bytes`, and stays within `bounds`.
    pub fn missed(&mut self, missed: &Range<usize>, bounds: &Range<usize>, most_bytes: usize) -> Range<usize> {
        let followed = self.position(missed.start);
        let (more_bytes, descends) = followed.map(|place| self.0[place]).map_or((0, false), |run| {
            let is_inside = (run.start..run.end).contains(&missed.start);
            let descends = if is_inside { run.descends } else { missed.start < run.start };
            let room = if descends { missed.start - bounds.start } else { bounds.end - missed.end };
            ((GROWTH * (run.end - run.start)).min(most_bytes).min(room) / missed.len() * missed.len(), descends)
        });
        let run = if descends { missed.start - more_bytes..missed.end } else { missed.start..missed.end + more_bytes };
        self.0[..=followed.unwrap_or(RUNS - 1)].rotate_right(1);
        self.0[0] = Run { start: run.start, end: run.end, descends };
        run
    }

    /// Notes that the caller fetched another range for the latest miss than [`missed`](Self::missed) proposed.
    pub fn fetched_instead(&mut self, range: &Range<usize>) {
        (self.0[0].start, self.0[0].end) = (range.start, range.end);
    }
}

/// Learns whether a thread's misses come in clusters, as those of a search through a grid do. Fetching a miss's whole
/// neighbourhood adds about an eighth to its cost, so each miss that this would have saved pays for trying that eight times.
#[derive(Clone, Copy)]
pub struct Clusters {
    /// The low bits of the numbers of the neighbourhoods that have lately had a miss.
    recent: [u16; NEIGHBOURHOODS],
    credit: u16,
}

/// The size of a neighbourhood, how many are remembered, and what a second miss in one earns.
pub const NEIGHBOURHOOD_BYTES: usize = 8 << 10;
const NEIGHBOURHOODS: usize = 251;
const EARNED: u16 = 8;
const MAX_CREDIT: u16 = 256;

impl Clusters {
    /// No miss has been seen.
    pub const NONE: Self = Self { recent: [0; NEIGHBOURHOODS], credit: 0 };

    /// Notes a miss, and says whether to fetch its whole neighbourhood.
    pub fn missed(&mut self, address: usize) -> bool {
        let number = address / NEIGHBOURHOOD_BYTES;
        let [low, high, ..] = (number / NEIGHBOURHOODS).to_le_bytes();
        let (mark, recent) = (u16::from_le_bytes([low, high]) | 1 << 15, &mut self.recent[number % NEIGHBOURHOODS]);
        if *recent == mark {
            self.credit = (self.credit + EARNED).min(MAX_CREDIT);
        }
        let is_whole = self.credit > 0;
        (*recent, self.credit) = (if is_whole { 0 } else { mark }, self.credit.saturating_sub(1));
        is_whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_misses_that_cluster_fetch_their_neighbourhoods() {
        let (mut clusters, place) = (Clusters::NONE, |turn: usize| turn * 100 * NEIGHBOURHOOD_BYTES);
        assert!((0..1000).all(|turn| !clusters.missed(place(turn))));
        let second_misses =
            (1000..2000).filter(|&turn| !clusters.missed(place(turn)) && clusters.missed(place(turn) + 600));
        assert_eq!(second_misses.count(), 1000 / usize::from(EARNED));
    }

    #[test]
    fn runs_that_take_turns_each_grow() {
        let (mut runs, object) = (Runs::NONE, 1 << 30..2 << 30);
        let mut cursors = [object.start, object.start + (1 << 28)];
        for turn in 0..20 {
            let at = &mut cursors[turn % 2];
            *at = runs.missed(&(*at..*at + 64), &object, 1 << 16).end;
        }
        assert!(cursors[0] - object.start > 4 << 16);
        let mut at = object.start + (1 << 29);
        (0..10).for_each(|_| at = runs.missed(&(at - 64..at), &object, 1 << 16).start);
        assert!(object.start + (1 << 29) - at > 4 << 16);
        assert_eq!(runs.missed(&(object.end - 64..object.end), &object, 1 << 16).len(), 64);
    }
}
