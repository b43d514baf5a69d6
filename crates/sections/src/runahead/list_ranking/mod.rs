//! List ranking: the order of a long linked list, found before the loop that walks it gets there.
//!
//! Each link is a round trip away from the last, so no slice could run ahead by itself. But a list can be walked from
//! many nodes at once, if one knows which of those *splitters* comes after which, and an [`index`] says so. For the
//! list `A b c D e F`, with splitters in capitals, one round trip follows `A`, `D` and `F`, the next `b` and `e`, and
//! the last `c`. The sublists are then put end to end. In practice there are thousands. The slice is told each link's
//! value at once, and requests the nodes as it would in a loop over an array.
//!
//! Making an index costs a look at every slot of the arena. So links are followed one at a time until that has cost a
//! fair part of an index, and again when the lists have changed. Nothing here is claimed: it only predicts.

pub mod index;
pub mod links;

use std::sync::Arc;

use farside_abi::Section;
use farside_governor::batch::MAX_ITERATIONS;
use farside_governor::budget::Use;

use self::index::{MIN_CELL_SLOTS, NodeLayout, Onward, SplitterIndex, WALKERS};
use self::links::{Links, is_link};
use crate::buffers::memory::Array;
use crate::buffers::{Ahead, Buffer, Miss, Served, narrow};
use crate::counters::Counters;
use crate::job::Job;
/// This many links that were found without waste cancel one wasted round trip, so that rare changes never add up to a
/// new index.
const FORGIVING_LINKS: usize = 256;
/// While the index is right, the sublists that are walked at once grow by this factor. That bounds the waste when it is
/// wrong.
const GROWTH: usize = 8;
/// They start from this many, which cost no more than one.
const MIN_SUBLISTS: usize = 32;
/// How many links are found at once, as far as the budget allows: from 128 KiB to 2 MiB of addresses.
const BATCH_LINKS: std::ops::Range<usize> = 16 << 10..256 << 10;
/// The links that are kept behind the slice. It starts again from where the loop is, which is at most a batch back.
const REMEMBERED_LINKS: usize = MAX_ITERATIONS;
/// The links from whose distances the size of an array's elements is found. With this many, their common divisor is
/// rarely a multiple of it.
const SAMPLED_LINKS: usize = 24;
/// In the log, a link's address is below its sublist's number.
const SUBLIST_SHIFT: u32 = 48;
const ADDRESS_MASK: usize = (1 << SUBLIST_SHIFT) - 1;

pub(crate) struct ListRanking {
    job: &'static Job,
    counters: &'static Counters,
    links: Links,
    index: Option<Arc<SplitterIndex>>,
    /// Since the last index.
    wasted_rounds: usize,
    sublists: usize,
    /// The addresses of consecutive links, how many there are, and which was asked about last.
    order: Array<usize>,
    len: usize,
    at: usize,
    /// What the walkers have found, round by round.
    log: Array<usize>,
    /// What the slice reads.
    answer: usize,
}

impl ListRanking {
    pub fn new(job: &'static Job, section: &Section, counters: &'static Counters) -> Option<Self> {
        let batch = job.most_bytes(Use::Runahead) / size_of::<usize>();
        let batch = batch.clamp(BATCH_LINKS.start, BATCH_LINKS.end);
        counters.set_unit_bytes(size_of::<usize>());
        Some(Self {
            job,
            counters,
            links: Links::new(job, section.stride as isize, counters),
            index: None,
            wasted_rounds: 0,
            sublists: MIN_SUBLISTS,
            order: Array::new(job, REMEMBERED_LINKS + batch)?,
            len: 0,
            at: 0,
            log: Array::new(job, batch)?,
            answer: 0,
        })
    }

    /// The link after this one.
    #[inline]
    fn after(&mut self, link: usize) -> usize {
        if self.at + 1 < self.len && self.order[self.at + 1] == link {
            self.at += 1;
        } else if self.len == 0 || self.order[self.at] != link {
            self.seek(link);
        }
        if self.at + 1 == self.len {
            self.extend();
        }
        self.order[self.at + 1]
    }

    /// Goes back to a link, or else starts afresh from it.
    #[cold]
    fn seek(&mut self, link: usize) {
        let (behind, ahead) = self.order[..self.len].split_at(self.at);
        let is_it = |&known: &usize| known == link;
        match behind.iter().rposition(is_it).or_else(|| Some(self.at + ahead.iter().position(is_it)?)) {
            Some(at) => self.at = at,
            None => (self.order[0], self.len, self.at) = (link, 1, 0),
        }
    }

    /// Finds at least one more link.
    #[cold]
    fn extend(&mut self) {
        if self.len > REMEMBERED_LINKS {
            let forgotten = self.len - REMEMBERED_LINKS / 2;
            self.order.copy_within(forgotten..self.len, 0);
            (self.len, self.at) = (self.len - forgotten, self.at - forgotten);
        }
        let (last, before) = (self.order[self.at], self.len);
        let walked = self.index.clone().and_then(|index| self.walk_sublists(&index, last));
        let rounds = walked.unwrap_or_else(|| self.step(last));
        // A round trip that brings less than a sublist counts as wasted.
        let wasted_rounds = rounds.saturating_sub((self.len - before) / MIN_CELL_SLOTS);
        if wasted_rounds > 0 {
            self.counters.missed();
            self.wasted_rounds += wasted_rounds;
            self.consider_index();
        } else {
            self.wasted_rounds = self.wasted_rounds.saturating_sub((self.len - before) / FORGIVING_LINKS);
        }
    }

    /// Returns how many round trips it took.
    fn step(&mut self, last: usize) -> usize {
        let mut walker = [last];
        let rounds = usize::from(self.links.follow(&mut walker));
        self.order[self.len] = walker[0];
        self.len += 1;
        rounds
    }

    /// Walks on from a splitter, and from those after it. What is found counts as far as the first walker that has not
    /// arrived where it should. Returns how many round trips it took, or `None` if the index knows no way on.
    fn walk_sublists(&mut self, index: &SplitterIndex, first: usize) -> Option<usize> {
        let fitting = self.log.len() / index.usual_steps() * 3 / 4;
        let goals: Vec<_> = index.onward(first).take(self.sublists.min(fitting).max(1)).collect();
        let splitters = goals.split_last()?.1.iter().filter_map(|goal| goal.link());
        let mut walkers: Vec<_> = std::iter::once(first).chain(splitters).collect();
        let mut numbers: Vec<_> = (0..walkers.len()).collect();
        let (mut lengths, mut last) = (vec![0; goals.len()], goals.len() - 1);
        let (mut rounds, mut logged) = (0, 0);
        for _ in 0..index.most_steps() {
            if walkers.is_empty() || logged + walkers.len() > self.log.len() {
                break;
            }
            rounds += usize::from(self.links.follow(&mut walkers));
            let mut kept = 0;
            for index in 0..walkers.len() {
                let (link, number) = (walkers[index] & ADDRESS_MASK, numbers[index]);
                if number > last {
                    break;
                }
                self.log[logged] = number << SUBLIST_SHIFT | link;
                (logged, lengths[number]) = (logged + 1, lengths[number] + 1);
                last = if is_link(link) { last } else { number };
                (walkers[kept], numbers[kept]) = (link, number);
                kept += usize::from(is_link(link) && goals[number].link() != Some(link));
            }
            walkers.truncate(kept);
            numbers.truncate(kept);
        }
        let last = numbers.first().copied().unwrap_or(last);
        self.sublists = (GROWTH * (last + 1)).clamp(MIN_SUBLISTS, WALKERS);
        if matches!(goals[last], Onward::End) {
            self.sublists = WALKERS;
        }
        self.join(logged, &mut lengths[..=last]);
        Some(rounds)
    }

    /// Puts the first sublists of the log end to end.
    fn join(&mut self, logged: usize, lengths: &mut [u32]) {
        for length in lengths.iter_mut() {
            self.len += std::mem::replace(length, narrow(self.len)) as usize;
        }
        for entry in &self.log[..logged] {
            if let Some(position) = lengths.get_mut(entry >> SUBLIST_SHIFT) {
                self.order[*position as usize] = entry & ADDRESS_MASK;
                *position += 1;
            }
        }
    }

    /// Turns to another thread's index if that is newer, or begins one if it is time.
    fn consider_index(&mut self) {
        let Some(first) = self.at.checked_sub(SAMPLED_LINKS) else { return };
        let Some((layout, bytes)) = NodeLayout::of(self.job, &self.order[first..=self.at]) else { return };
        let is_own = |other: &Arc<SplitterIndex>| self.index.as_ref().is_some_and(|own| Arc::ptr_eq(own, other));
        let newer = SplitterIndex::newest(layout).filter(|newest| !is_own(newest));
        let is_due = self.wasted_rounds >= layout.rounds_to_index(bytes);
        if newer.is_some() || is_due {
            (self.index, self.wasted_rounds) = (None, 0);
            self.index = newer.or_else(|| SplitterIndex::begin(self.job, layout, bytes));
            if let Some(index) = &self.index {
                index.complete(&mut self.links);
            }
        }
    }
}

impl Buffer for ListRanking {
    fn access(&mut self, _: &Miss) -> Served {
        Served::Refused
    }

    #[inline]
    fn access_ahead(&mut self, miss: &Miss, _: bool) -> Ahead {
        let next = self.after(miss.address);
        self.answer = self.links.pointer_to(next);
        Ahead::At(&raw const self.answer as usize)
    }

    fn release(&mut self) {}

    fn clear(&mut self) {}
}
