//! Which lines that loops use at random are kept mapped, for the sectors that they would cost.
//!
//! A loop that goes through sectors leaves most of the budget idle, and a sector costs several times as much as an access in place. An
//! object is pinned only if it fits whole and a plan has asked. *Residents* need neither: they are the lines that runahead comes to most
//! often, such as a table's buckets, or any part of a table that is used evenly. The clock is the count of such visits. See journal/residents.md.

use std::collections::BTreeMap;

/// One visit in so many is counted. It is prime, so that it keeps in step with no loop.
pub const SAMPLED_VISITS: usize = 31;
/// A *window* has so many samples for each frame. They cost about half as much as filling that frame and writing it back.
const WINDOW_SAMPLES: usize = 64;
/// A line's score spans about so many windows. One window fills at most this fraction of the frames.
const REMEMBERED_WINDOWS: usize = 8;
/// A line takes the place of a resident only with this many times its score.
const DISPLACING: usize = 3;

#[derive(Default)]
struct Account {
    /// In this window, and in the three before. Only the least counts, so a line that a sweep passes through earns nothing.
    samples: [usize; 4],
    score: usize,
    is_resident: bool,
}

/// The job's visits, by line.
#[derive(Default)]
pub struct Residents {
    accounts: BTreeMap<usize, Account>,
    in_window: usize,
    /// By how many frames there has proved to be less room than was offered.
    shortfall: usize,
    /// The lines that are to be mapped, the best last.
    chosen: Vec<usize>,
}

impl Residents {
    /// Counts a sample, and says whether a window for so many `frames` is to be [ended](Self::end_window).
    pub fn note(&mut self, line: usize, frames: usize) -> bool {
        self.accounts.entry(line).or_default().samples[0] += 1;
        self.in_window += 1;
        self.in_window >= WINDOW_SAMPLES * frames
    }

    /// Chooses the next lines to map, so that there are at most `room` residents. `renew` keeps one mapped, or says that it is no longer.
    pub fn end_window(&mut self, room: usize, mut renew: impl FnMut(usize) -> bool) {
        let (mut residents, mut candidates, mut lost) = (Vec::new(), Vec::new(), 0);
        self.accounts.retain(|&line, account| {
            let [now, last, earlier, _] = account.samples;
            let steady = account.samples.into_iter().min().unwrap_or(0);
            account.score = account.score - account.score.div_ceil(REMEMBERED_WINDOWS) + now.min(2 * steady);
            (account.samples, account.is_resident) = ([0, now, last, earlier], account.is_resident && now + last > 0);
            if account.is_resident && !renew(line) {
                (*account, lost) = (Account::default(), lost + 1);
            } else if account.is_resident {
                residents.push((account.score, line));
            } else if steady > 0 && account.score >= WINDOW_SAMPLES / 2 {
                candidates.push((account.score, line));
            }
            account.score + now + last > 0
        });
        self.shortfall = (self.shortfall + lost).saturating_sub((lost == 0).into()).min(room);
        let room = room - self.shortfall;

        residents.sort_unstable_by(|a, b| b.cmp(a));
        candidates.sort_unstable();
        let mut leaving = residents.split_off(room.min(residents.len()));
        let mut free = room - residents.len();
        let finds_place = |&(score, _): &(usize, usize)| {
            let displaced = residents.pop_if(|&mut (coldest, _)| free == 0 && score > DISPLACING * coldest);
            leaving.extend(displaced);
            displaced.is_some() || free.checked_sub(1).map(|left| free = left).is_some()
        };
        let best = candidates.into_iter().rev().take(room.div_ceil(REMEMBERED_WINDOWS)).take_while(finds_place);
        (self.chosen, self.in_window) = (best.map(|(_, line)| line).collect(), 0);
        self.chosen.reverse();
        leaving.into_iter().for_each(|(_, line)| self.accounts.entry(line).or_default().is_resident = false);
    }

    /// A line that the caller is to map now.
    pub fn admit(&mut self) -> Option<usize> {
        self.chosen.pop().inspect(|&line| self.accounts.entry(line).or_default().is_resident = true)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const FRAMES: usize = 100;
    const WINDOWS: usize = 200;

    /// The lines that are mapped, in order, if only the last `kept` of them stay.
    fn admitted(kept: usize, mut visit: impl FnMut(usize, &mut fastrand::Rng) -> usize) -> Vec<usize> {
        let (mut residents, mut random, mut mapped) =
            (Residents::default(), fastrand::Rng::with_seed(1), VecDeque::new());
        let step = |sample| {
            if residents.note(visit(sample / (WINDOW_SAMPLES * FRAMES), &mut random), FRAMES) {
                residents.end_window(FRAMES, |line| mapped.contains(&line));
            }
            residents.admit().inspect(|&line| {
                mapped.push_front(line);
                mapped.truncate(kept);
            })
        };
        (0..WINDOWS * WINDOW_SAMPLES * FRAMES).filter_map(step).collect()
    }

    #[test]
    fn an_even_table_fills_the_frames_once_and_a_huge_one_not_at_all() {
        assert_eq!(admitted(usize::MAX, |_, random| random.usize(..3 * FRAMES)).len(), FRAMES);
        assert_eq!(admitted(usize::MAX, |_, random| random.usize(..40 * FRAMES)).len(), 0);
    }

    #[test]
    fn a_sweep_takes_no_frame() {
        let visit =
            |window, random: &mut fastrand::Rng| if random.bool() { 1000 + window / 3 } else { random.usize(..50) };
        assert_eq!(admitted(usize::MAX, visit).len(), 50);
    }

    #[test]
    fn hotter_lines_displace_residents_that_are_still_in_use() {
        let visit = |window, random: &mut fastrand::Rng| match window > WINDOWS / 2 && random.bool() {
            true => random.usize(1000..1010),
            false => random.usize(..2 * FRAMES),
        };
        assert_eq!(admitted(usize::MAX, visit).into_iter().filter(|&line| line >= 1000).count(), 10);
    }

    #[test]
    fn frames_that_the_cache_takes_back_are_seldom_filled_again() {
        assert!(admitted(FRAMES / 2, |_, random| random.usize(..2 * FRAMES)).len() < FRAMES + WINDOWS);
    }
}
