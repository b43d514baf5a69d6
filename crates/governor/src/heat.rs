//! Chooses the lines that are mapped whole for general code, which has no plan to say what is worth pinning.
//!
//! The shared cache takes a small part of the budget. Another part goes to the lines with the most random accesses, by samples
//! whose counts fade: a small table, the hot end of a skewed one, the top of a heap. Part of a larger object is worth having too.

use std::collections::HashMap;

/// One touch of a sector in this many is a sample.
pub const SAMPLED_TOUCHES: usize = 61;
/// The touches that this many samples stand for cost a few times as much as recalling a line and fetching it whole. An
/// object that is used evenly gets there if half of it fits; mapping less than that gained nothing.
const LEAST_SAMPLES: u32 = 512;
/// Lines are chosen again after this many samples for each that may be mapped. Counts then lose one part in this many.
const PERIOD_SAMPLES: usize = 64;
const FADING: u32 = 16;
/// A line has cooled if a period has brought it this many times fewer samples than usual.
const COOLED: u32 = 4;
/// A line takes another's place only if it is this many times as hot.
const OUTBID: u32 = 2;

/// What hot lines may take. With most of the budget they starved other loops, and chased working sets that did not quite fit.
pub fn room_bytes(budget_bytes: usize, pinned_bytes: usize) -> usize {
    budget_bytes.saturating_sub(pinned_bytes) / 4
}

#[derive(Clone, Copy, Default)]
struct Line {
    /// All its samples, fading; and those of this period.
    samples: u32,
    recent: u32,
    is_chosen: bool,
}

/// One job's samples.
#[derive(Default)]
pub struct Heat {
    lines: HashMap<usize, Line>,
    samples: usize,
}

impl Heat {
    /// Counts samples, each a line's number. At the end of a period, returns the lines to keep, of which there is `room` for this many.
    pub fn note(&mut self, samples: &[usize], room: usize) -> Option<Vec<usize>> {
        samples.iter().for_each(|&line| self.lines.entry(line).or_default().recent += 1);
        self.samples += samples.len();
        if self.samples < PERIOD_SAMPLES * room {
            return None;
        }
        for line in self.lines.values_mut() {
            // A line that the program has left makes room at once.
            let has_cooled = line.samples / FADING > COOLED * (line.recent + 1);
            line.samples =
                if has_cooled { line.samples / COOLED } else { line.samples } + std::mem::take(&mut line.recent);
        }
        let worth = |line: &Line| if line.is_chosen { OUTBID * line.samples } else { line.samples };
        let mut hot: Vec<_> = self.lines.iter_mut().filter(|(_, line)| worth(line) >= LEAST_SAMPLES).collect();
        hot.sort_unstable_by_key(|(_, line)| std::cmp::Reverse(worth(line)));
        hot.iter_mut().enumerate().for_each(|(rank, (_, line))| line.is_chosen = rank < room);
        let chosen = hot.into_iter().take(room).map(|(&number, _)| number).collect();
        self.samples = 0;
        self.lines.retain(|_, line| {
            line.is_chosen &= worth(line) >= LEAST_SAMPLES;
            line.samples -= line.samples.div_ceil(FADING);
            line.samples > 0
        });
        Some(chosen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: usize = 10;

    /// What is chosen in the last of 100 periods in which this many lines take turns.
    fn chosen(heat: &mut Heat, lines: std::ops::Range<usize>) -> Vec<usize> {
        let samples: Vec<_> = lines.cycle().take(100 * PERIOD_SAMPLES * ROOM).collect();
        let mut last = samples.chunks(64).filter_map(|samples| heat.note(samples, ROOM)).last().unwrap();
        last.sort_unstable();
        last
    }

    #[test]
    fn what_fits_is_chosen_and_gives_way_when_it_cools() {
        let mut heat = Heat::default();
        assert_eq!(chosen(&mut heat, 0..8), Vec::from_iter(0..8));
        assert_eq!(chosen(&mut heat, 20..30), Vec::from_iter(20..30));
    }

    #[test]
    fn part_of_a_larger_object_is_chosen_and_stays() {
        let mut heat = Heat::default();
        let first = chosen(&mut heat, 0..ROOM + ROOM / 2);
        assert_eq!((first.len(), &first), (ROOM, &chosen(&mut heat, 0..ROOM + ROOM / 2)));
        assert_eq!(chosen(&mut heat, 100..100 * ROOM), []);
    }
}
