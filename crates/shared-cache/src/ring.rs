//! The ways that hold sectors, each with its own lock. It knows nothing of lines or lenders.
//!
//! Ways are given out in order, a block at a time, by a clock hand. So the sectors of one thread's batch lie side by side,
//! and are filled, used, written back and replaced in sweeps that the processor prefetches.
//!
//! A way is a seqlock whose sequence number is its [`Tag::id`]: a load copies valid bytes, and then checks that the way
//! still holds the same sector. Everything else happens under the lock, which is never held across a wait or a touch of
//! far memory.

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use farside_abi::SECTOR_BYTES;

use crate::primitives::{AtomicU64, Critical, SpinWait, fence, prefetch, prefetch_to_write};
use crate::sector::{Sector, SectorBytes, Tag};

pub(crate) const BLOCK_WAYS: usize = 256;
/// A run that is fetched for a miss, or a batch that is cleaned, takes at most this fraction of the ways.
pub(crate) const RING_DIVISOR: usize = 16;
/// The width of a way's number.
pub(crate) const WAY_BITS: u32 = 21;
pub(crate) const WAY_MASK: u32 = (1 << WAY_BITS) - 1;
/// How far ahead a loop over a list of sectors has the processor prefetch.
pub(crate) const AHEAD_SECTORS: usize = 12;

/// A sector in a way. It stops matching the way's [`Tag::id`] for good once the sector has left.
#[derive(Clone, Copy)]
pub(crate) struct SectorRef {
    pub way: u32,
    pub id: u64,
}

/// Zeros are a vacant way.
#[derive(Default)]
#[repr(C, align(16))]
pub(crate) struct Way {
    tag: AtomicU64,
    /// A bit for each byte. It is published after those bytes.
    valid: AtomicU64,
    pub bytes: SectorBytes,
}

impl Way {
    #[inline]
    pub fn tag(&self) -> Tag {
        Tag(self.tag.load(SeqCst))
    }

    /// The tag, at a moment when the way is not locked.
    #[inline]
    pub fn wait_unlocked(&self) -> Tag {
        let tag = self.tag();
        if tag.has(Tag::LOCKED) { self.wait() } else { tag }
    }

    #[cold]
    fn wait(&self) -> Tag {
        SpinWait::until(|| Some(self.tag()).filter(|tag| !tag.has(Tag::LOCKED)))
    }

    /// Whether all of its bytes are valid. The answer may be about another sector than the caller saw.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.valid.load(Relaxed) == u64::MAX
    }

    /// Whether some bytes within one sector are valid.
    #[inline]
    pub fn is_valid(&self, address: usize, bytes: usize) -> bool {
        let wanted = Sector::bits(address % SECTOR_BYTES, bytes);
        self.valid.load(Acquire) & wanted == wanted
    }

    /// Copies bytes that lie in one sector, if the way holds them and is not locked. An aligned word is copied whole.
    #[inline(always)]
    pub fn read(&self, address: usize, into: &mut [u8]) -> bool {
        let tag = self.tag();
        if !tag.is_for(address) || tag.has(Tag::LOCKED) || !self.is_valid(address, into.len()) {
            return false;
        }
        self.bytes.read(address % SECTOR_BYTES, into);
        // Pairs with the fence in `try_lock`: whoever has seen a later sector's bytes also sees its tag.
        fence(Acquire);
        self.tag().id() == tag.id()
    }

    /// Locks it if it still has this tag, and that is not locked. The order of the lock is sequentially consistent, and
    /// loads wait for it, which makes each store and exchange so.
    #[inline(always)]
    pub fn try_lock<'a>(&'a self, tag: Tag, _: &'a Critical) -> Option<WayGuard<'a>> {
        self.tag.compare_exchange(tag.0 & !Tag::LOCKED, tag.0 | Tag::LOCKED, SeqCst, Relaxed).ok()?;
        fence(Release);
        let sector = Sector { tag: Tag(tag.0 & !Tag::LOCKED), valid: self.valid.load(Relaxed), bytes: &self.bytes };
        Some(WayGuard { way: self, sector })
    }

    /// Locks it, for as long as its tag is `wanted`.
    #[inline(always)]
    pub fn lock_if<'a>(&'a self, critical: &'a Critical, wanted: impl Fn(Tag) -> bool) -> Option<WayGuard<'a>> {
        loop {
            if let Some(guard) = self.try_lock(Some(self.wait_unlocked()).filter(|&tag| wanted(tag))?, critical) {
                return Some(guard);
            }
        }
    }

    /// Sets or clears [`Tag::REFERENCED`], unless the tag has changed.
    #[inline]
    pub fn set_referenced(&self, tag: Tag, is_referenced: bool) {
        let new = tag.0 & !Tag::REFERENCED | if is_referenced { Tag::REFERENCED } else { 0 };
        let _ = self.tag.compare_exchange(tag.0, new, Relaxed, Relaxed);
    }
}

/// A locked way.
pub(crate) struct WayGuard<'a> {
    way: &'a Way,
    sector: Sector<'a>,
}

impl<'a> Deref for WayGuard<'a> {
    type Target = Sector<'a>;

    #[inline]
    fn deref(&self) -> &Sector<'a> {
        &self.sector
    }
}

impl DerefMut for WayGuard<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.sector
    }
}

impl Drop for WayGuard<'_> {
    #[inline]
    fn drop(&mut self) {
        self.way.valid.store(self.sector.valid, Release);
        self.way.tag.store(self.sector.tag.0, Release);
    }
}

/// What is left of the ways that one thread has been given. Nobody else gets them in the same lap.
#[derive(Clone, Copy, Default)]
pub(crate) struct Block {
    pub next: u32,
    pub end: u32,
    pub lap: u64,
}

/// How many blocks have been given out. It is never reset, so no [`Tag::id`] repeats even when the ways' memory is dropped.
/// It keeps changing, so nothing else shares its part of the processor's cache.
#[derive(Default)]
#[repr(align(128))]
struct Hand(AtomicU64);

#[derive(Clone, Copy)]
pub(crate) struct Ring {
    ways: &'static [Way],
    hand: &'static Hand,
}

impl Ring {
    /// The ways are vacant, and fill whole blocks.
    pub fn new(ways: &'static [Way]) -> Self {
        assert!(ways.len() <= 1 << WAY_BITS);
        Self { ways, hand: Box::leak(Box::default()) }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.ways.len()
    }

    pub fn blocks(&self) -> usize {
        self.len() / BLOCK_WAYS
    }

    #[inline]
    pub fn way(&self, number: u32) -> &'static Way {
        &self.ways[number as usize]
    }

    /// The first and the last byte of a way, which need not exist.
    #[inline]
    fn ends(&self, number: u32) -> [*const u8; 2] {
        let start = self.ways.as_ptr().wrapping_add(number as usize).cast::<u8>();
        [start, start.wrapping_add(size_of::<Way>() - 1)]
    }

    #[inline]
    pub fn prefetch(&self, number: u32) {
        self.ends(number).into_iter().for_each(prefetch);
    }

    #[inline]
    pub fn prefetch_to_write(&self, number: u32) {
        self.ends(number).into_iter().for_each(prefetch_to_write);
    }

    /// Moves the hand on. Returns the block that it has passed, and how many it had passed before.
    pub fn take_block(&self) -> (Block, u64) {
        let count = self.hand.0.fetch_add(1, Relaxed);
        let Range { start, end } = self.block(count);
        (Block { next: start, end, lap: count / self.blocks() as u64 }, count)
    }

    /// The ways that the hand gets to after `count` blocks.
    #[expect(clippy::cast_possible_truncation, reason = "a way's number has `WAY_BITS`")]
    pub fn block(&self, count: u64) -> Range<u32> {
        let first = (count % self.blocks() as u64) as u32 * BLOCK_WAYS as u32;
        first..first + BLOCK_WAYS as u32
    }

    /// The next way that the hand will get to.
    pub fn hand(&self) -> u32 {
        self.block(self.hand.0.load(Relaxed)).start
    }

    /// Sees to it that the hand, which is at `hand`, will not replace a way's sector for most of a lap.
    #[inline(always)]
    pub fn reference(&self, number: u32, hand: u32) {
        let way = self.way(number);
        let (tag, number, hand) = (way.tag(), number as usize, hand as usize);
        let is_young = || (if number < hand { hand } else { hand + self.len() }) - number <= self.len() / 4;
        if !tag.has(Tag::REFERENCED) && !is_young() && tag.address() != 0 {
            way.set_referenced(tag, true);
        }
    }
}
