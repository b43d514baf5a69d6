//! Content-directed prefetching: fetches what the blocks that a twin has lacked point to, without another pass.
//!
//! No type is known: a pointer is a word that leads to a small heap block. A *walk* begins when the twin gets only a few loads further in each pass,
//! as along a tree's iterator. Pointers are followed from its first miss, depth first and hundreds at a time. From a tree's node that
//! gives its subtree in order, with the keys and lists that hang there; then come the later subtrees of its ancestors. These guesses
//! are paid for by those that twins use. A destructor goes from right to left, which shows in the side on which the ancestors' subtrees are missing.

use std::collections::VecDeque;
use std::ops::Range;

use farside_abi::SECTOR_BYTES;
use farside_cache::{Home, Intent, Want};
use farside_governor::backoff::Backoff;

use super::addresses::{AddressSet, WORD, is_node};
use crate::job::Job;

type Block = Range<usize>;

/// A pass that lacks this many sectors makes good use of its round trip.
pub(super) const BUSY_SECTORS: usize = 64;
/// This many guesses cost about as much as a round trip.
const ROUND_SECTORS: usize = 512;
/// A B-tree's node fits in this.
const MAX_BLOCK_BYTES: usize = 1024;
/// In sectors: what any pass may guess, what a round costs, and what a guess that is used earns.
const FREE_CREDIT: usize = 128;
const ROUND_CREDIT: usize = 16;
pub(super) const EARNED_CREDIT: usize = 8;
/// No balanced tree is deeper.
const MAX_ANCESTORS: usize = 48;
/// A walk starts afresh when it has looked into this many blocks.
const MAX_SCANNED: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Pointers {
    /// The first address that this pass has lacked; how many it has lacked, and how many its spine has.
    first_miss: Option<usize>,
    misses: usize,
    spine_misses: usize,
    /// Blocks that are pointed to, the most urgent first; and those that are being fetched.
    pending: VecDeque<Block>,
    requested: Vec<Block>,
    /// How many more sectors may follow this pass, if any may.
    credit: usize,
    may_guess: bool,
    /// The last of a block's pointers is followed first.
    is_mirrored: bool,
    walk: Option<Walk>,
    backoff: Backoff,
}

#[derive(Default)]
struct Walk {
    /// The miss at which it was last stuck.
    seed: usize,
    /// The blocks that it has looked into; and the sectors that it has guessed, and no twin has used yet.
    scanned: AddressSet,
    guessed: AddressSet,
    /// Since the last pass: its rounds, and how many guesses have been used.
    rounds: usize,
    used: usize,
    /// The misses that it has lately saved, less the rounds that it has taken.
    rounds_earned: usize,
}

impl Pointers {
    pub fn begin_pass(&mut self) {
        (self.first_miss, self.misses) = (None, 0);
    }

    pub fn end_spine(&mut self) {
        self.spine_misses = self.misses;
    }

    #[inline]
    pub fn note_miss(&mut self, address: usize) {
        (self.first_miss, self.misses) = (self.first_miss.or(Some(address)), self.misses + 1);
    }

    #[inline]
    pub fn note_hit(&mut self, sector: usize) {
        if let Some(walk) = &mut self.walk {
            walk.used += usize::from(walk.guessed.remove(&sector));
        }
    }

    /// Ends a pass. It may guess up to `most_sectors`.
    pub fn end_pass(&mut self, job: &Job, most_sectors: usize) {
        self.may_guess = false;
        if self.spine_misses >= BUSY_SECTORS {
            self.pending.clear();
            (self.credit, self.walk) = (0, None);
        } else if let Some(seed) = self.first_miss {
            self.walk_from(job, seed, most_sectors);
        }
    }

    fn walk_from(&mut self, job: &Job, seed: usize, most_sectors: usize) {
        if self.walk.as_ref().is_none_or(|walk| walk.scanned.len() > MAX_SCANNED) {
            self.pending.clear();
            self.walk = None;
        }
        let walk = self.walk.get_or_insert_default();
        let [rounds, used] = [&mut walk.rounds, &mut walk.used].map(std::mem::take);
        match rounds {
            // The first is the pass's own.
            0..=2 => {}
            _ if rounds > walk.rounds_earned + 2 * used + 1 => self.backoff.fail(),
            _ => self.backoff.succeed(),
        }
        walk.rounds_earned = (walk.rounds_earned + used).saturating_sub(rounds).min(ROUND_SECTORS);
        self.credit = (self.credit + EARNED_CREDIT * used + FREE_CREDIT).min(most_sectors);
        if let Some(block) = small_block(job, seed).filter(|_| self.backoff.take_chance()) {
            self.pending.push_front(block);
            (walk.seed, self.may_guess) = (seed, true);
        }
    }

    /// Whether a walk has made guesses since the last pass.
    pub fn has_walked(&self) -> bool {
        self.may_guess && self.walk.as_ref().is_some_and(|walk| walk.rounds > 1)
    }

    /// Whether a walk has lately saved more round trips than it has taken.
    pub fn is_walk_paying(&self) -> bool {
        self.walk.as_ref().is_some_and(|walk| walk.rounds_earned > 0)
    }

    /// What to fetch in another round, if one is worth its time.
    pub fn guess(&mut self, job: &Job) -> Option<Vec<Want>> {
        if !self.may_guess || self.credit < ROUND_CREDIT {
            return None;
        }
        let mut wants = Vec::new();
        while wants.len() < ROUND_SECTORS.min(self.credit)
            && let Some(block) = self.pending.pop_front()
        {
            if is_missing(job, block.start) || is_missing(job, block.end - WORD) || self.is_seed(&block) {
                let sectors = (block.start - block.start % SECTOR_BYTES..block.end).step_by(SECTOR_BYTES);
                wants.extend(sectors.map(Want::fetch));
                self.requested.push(block);
            } else if self.walk.as_ref().is_none_or(|walk| !walk.scanned.contains(&block.start)) {
                self.credit -= 1;
                self.follow(job, block);
            }
        }
        self.credit = self.credit.saturating_sub(wants.len() + ROUND_CREDIT);
        if let Some(walk) = self.walk.as_mut().filter(|_| !wants.is_empty()) {
            let guesses = wants.iter().filter(|&&want| want != Want::fetch(walk.seed));
            walk.guessed.extend(guesses.map(|want| want.address()));
            walk.rounds += 1;
        }
        Some(wants).filter(|wants| !wants.is_empty())
    }

    fn is_seed(&self, block: &Block) -> bool {
        self.walk.as_ref().is_some_and(|walk| walk.rounds == 0 && block.contains(&walk.seed))
    }

    /// Looks for pointers in the blocks that have just arrived.
    pub fn scan(&mut self, job: &Job) {
        let requested = std::mem::take(&mut self.requested);
        if let Some(walk) = self.walk.as_mut().filter(|walk| walk.rounds == 1)
            && let Some(seed) = requested.first().filter(|seed| seed.contains(&walk.seed))
        {
            let count_missing = |words| targets(job, words).filter(|target| is_missing(job, target.start)).count();
            let (left, right) = ancestors(job, seed.clone()).fold((0, 0), |(left, right), (ancestor, link)| {
                (left + count_missing(ancestor.start..link), right + count_missing(link + WORD..ancestor.end))
            });
            if left.abs_diff(right) > 1 && (left > right) != self.is_mirrored {
                self.is_mirrored ^= true;
                self.pending.clear();
                walk.scanned.clear();
            }
            // An ancestor that it has not looked into is on a new path, so its later subtrees come before all that is pending.
            let is_new = |(ancestor, _): &(Block, usize)| walk.scanned.insert(ancestor.start);
            let new: Vec<_> = ancestors(job, seed.clone()).take_while(is_new).collect();
            for (ancestor, link) in new.into_iter().rev() {
                let later = if self.is_mirrored { ancestor.start..link } else { link + WORD..ancestor.end };
                put_first(&mut self.pending, targets(job, later), self.is_mirrored);
            }
        }
        requested.into_iter().rev().for_each(|block| self.follow(job, block));
    }

    fn follow(&mut self, job: &Job, block: Block) {
        if let Some(walk) = &mut self.walk {
            walk.scanned.insert(block.start);
        }
        let is_new = |target: &Block| self.walk.as_ref().is_some_and(|walk| !walk.scanned.contains(&target.start));
        put_first(&mut self.pending, targets(job, block).filter(is_new), self.is_mirrored);
    }
}

fn put_first(pending: &mut VecDeque<Block>, mut blocks: impl DoubleEndedIterator<Item = Block>, is_mirrored: bool) {
    while let Some(block) = if is_mirrored { blocks.next() } else { blocks.next_back() } {
        pending.push_front(block);
    }
}

/// A word that may point to a node, if it is here.
fn pointer_at(job: &Job, address: usize) -> Option<usize> {
    let cache = job.cache;
    let is_mapped = || cache.home(address) == Home::Mapped || cache.table.is_in_split_page(address);
    let is_in_place = || is_mapped() && !cache.restrictions.is_restricted(address, Intent::Read);
    // SAFETY: the address is aligned, and any far one that is not restricted may be read during an episode.
    let in_place = || (is_node(address) && is_in_place()).then(|| unsafe { (address as *const usize).read_volatile() });
    cache.shared.peek_word(address).or_else(in_place).filter(|&word| is_node(word))
}

fn is_missing(job: &Job, address: usize) -> bool {
    job.cache.shared.wants_sector(address)
        && !job.cache.table.is_in_split_page(address)
        && job.cache.shared.peek_word(address).is_none()
}

fn small_block(job: &Job, address: usize) -> Option<Block> {
    (job.config.block_around)(address, 0).filter(|block| block.len() <= MAX_BLOCK_BYTES)
}

/// The small blocks that some words point to.
fn targets(job: &Job, words: Range<usize>) -> impl DoubleEndedIterator<Item = Block> {
    words.step_by(WORD).filter_map(|word| small_block(job, pointer_at(job, word)?))
}

/// The blocks by which a walk has come to this one, each with the address of its link to the last. A block's parent is the
/// first that it points to, if that points back.
fn ancestors(job: &Job, block: Block) -> impl Iterator<Item = (Block, usize)> {
    let parent = |(child, _): &(Block, usize)| {
        let parent = targets(job, child.clone()).next()?;
        let leads_back = |&word: &usize| pointer_at(job, word).is_some_and(|to| child.contains(&to));
        Some((parent.clone(), parent.step_by(WORD).find(leads_back)?))
    };
    std::iter::successors(parent(&(block, 0)), parent).take(MAX_ANCESTORS)
}
