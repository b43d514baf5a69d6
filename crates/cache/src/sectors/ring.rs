//! The ways that hold sectors, each with its own lock. It knows nothing of lines or lenders.
//!
//! Ways are given out in order, a block at a time, by a hand that goes round. So the sectors of one thread's window lie
//! side by side, and are filled, used, sent and replaced in sweeps that the processor prefetches.
//!
//! No pointer into a way ever reaches a real access. A load copies known bytes, and then checks that the stay has not
//! ended; everything else happens under the lock, which is never held across a wait or a touch of far memory.

use std::arch::asm;
use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::cell::UnsafeCell;
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, compiler_fence, fence};

use farside_abi::SECTOR_BYTES;
use farside_critical::Critical;

use super::way::{Sector, Tag, copy_short};
use crate::address::narrow;
use crate::patience::Patience;
use crate::protocol::Intent;

pub(super) const BLOCK_WAYS: usize = 256;
/// The width of a way's number.
pub(super) const WAY_BITS: u32 = 21;
pub(super) const WAY_MASK: u32 = (1 << WAY_BITS) - 1;

#[repr(C, align(16))]
pub(super) struct Way {
    tag: AtomicU64,
    /// It is published after the bytes that it speaks of.
    known: AtomicU64,
    bytes: UnsafeCell<[u8; SECTOR_BYTES]>,
}

impl Way {
    #[inline]
    pub fn tag(&self) -> Tag {
        Tag(self.tag.load(SeqCst))
    }

    /// The tag, at a moment when the way is not locked.
    #[inline]
    pub fn quiet(&self) -> Tag {
        let tag = self.tag();
        if tag.has(Tag::LOCKED) { self.wait() } else { tag }
    }

    #[cold]
    fn wait(&self) -> Tag {
        Patience::spin(|| Some(self.tag()).filter(|tag| !tag.has(Tag::LOCKED)))
    }

    /// Whether it knows all of its bytes. The answer may be another stay's.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.known.load(Relaxed) == u64::MAX
    }

    /// The same for some bytes of a sector.
    #[inline]
    pub fn knows(&self, address: usize, bytes: usize) -> bool {
        let wanted = Sector::bits(address % SECTOR_BYTES, bytes);
        self.known.load(Acquire) & wanted == wanted
    }

    /// Where its bytes are. They can be read for ever, but may change at any time.
    #[inline]
    pub fn place(&self) -> usize {
        self.bytes.get() as usize
    }

    /// Copies bytes that lie in one sector, if the way holds them and is not locked. An aligned word is copied whole.
    ///
    /// # Safety
    /// `into` has room for them.
    #[inline(always)]
    pub unsafe fn read(&self, address: usize, into: *mut u8, bytes: usize) -> bool {
        let (tag, offset) = (self.tag(), address % SECTOR_BYTES);
        if !tag.is_for(address) || tag.has(Tag::LOCKED) || !self.knows(address, bytes) {
            return false;
        }
        compiler_fence(SeqCst);
        // SAFETY: the way's memory stays mapped. A copy that raced with the end of its stay is thrown away.
        unsafe { copy_short(self.bytes.get().cast::<u8>().add(offset), into, bytes) };
        fence(Acquire);
        self.tag().name() == tag.name()
    }

    /// Locks it if it still has this tag, and that is not locked. The order of the lock is sequentially consistent, and
    /// loads wait for it, which makes each store and exchange so.
    #[inline(always)]
    pub fn try_lock<'a>(&'a self, tag: Tag, _: &'a Critical) -> Option<WayGuard<'a>> {
        self.tag.compare_exchange(tag.0 & !Tag::LOCKED, tag.0 | Tag::LOCKED, SeqCst, Relaxed).ok()?;
        // SAFETY: the way is locked, and readers without the lock use only bytes that no holder of it takes back.
        let bytes = unsafe { &mut *self.bytes.get() };
        let sector = Sector { tag: Tag(tag.0 & !Tag::LOCKED), known: self.known.load(Relaxed), bytes };
        Some(WayGuard { way: self, sector })
    }

    /// Locks it, for as long as its tag is `wanted`.
    #[inline(always)]
    pub fn lock_if<'a>(&'a self, critical: &'a Critical, wanted: impl Fn(Tag) -> bool) -> Option<WayGuard<'a>> {
        loop {
            if let Some(guard) = self.try_lock(Some(self.quiet()).filter(|&tag| wanted(tag))?, critical) {
                return Some(guard);
            }
        }
    }

    /// Sets or clears [`Tag::SPARED`], unless the tag has changed.
    #[inline]
    pub fn set_spared(&self, tag: Tag, is_spared: bool) {
        let new = tag.0 & !Tag::SPARED | if is_spared { Tag::SPARED } else { 0 };
        let _ = self.tag.compare_exchange(tag.0, new, Relaxed, Relaxed);
    }
}

/// A locked way.
pub(super) struct WayGuard<'a> {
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
        self.way.known.store(self.sector.known, Release);
        self.way.tag.store(self.sector.tag.0, Release);
    }
}

/// What is left of the ways that one thread has been given. Nobody else gets them in the same lap.
#[derive(Clone, Copy)]
pub(super) struct Block {
    pub next: u32,
    pub end: u32,
    pub lap: u64,
}

/// Alone in its line of the processor's cache, as it keeps changing.
#[derive(Default)]
#[repr(align(128))]
struct Hand(AtomicU64);

pub(super) struct Ring {
    start: usize,
    blocks: usize,
    /// How many blocks have been given out. It is never reset, so a stay's name outlives the ways' memory.
    hand: Box<Hand>,
}

impl Ring {
    /// # Safety
    /// So many blocks of zeros lie at `start` for as long as the ring lives.
    pub unsafe fn new(start: usize, blocks: usize) -> Self {
        assert!(blocks * BLOCK_WAYS <= 1 << WAY_BITS);
        Self { start, blocks, hand: Box::default() }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.blocks * BLOCK_WAYS
    }

    #[inline]
    pub fn way(&self, number: u32) -> &Way {
        assert!((number as usize) < self.len());
        // SAFETY: it is one of ours, and zeros are a vacant way.
        unsafe { &*(self.start as *const Way).add(number as usize) }
    }

    /// Starts to bring a way into the processor's cache. There need be no such way.
    #[inline]
    pub fn prefetch(&self, number: u32, intent: Intent) {
        let start = self.start + number as usize * size_of::<Way>();
        [start, start + size_of::<Way>() - 1].into_iter().for_each(|byte| prefetch(byte, intent));
    }

    /// Moves the hand on. Returns the block that it has passed, and how many it had passed before.
    pub fn take_block(&self) -> (Block, u64) {
        let count = self.hand.0.fetch_add(1, Relaxed);
        let Range { start, end } = self.block(count);
        (Block { next: start, end, lap: count / self.blocks as u64 }, count)
    }

    /// The ways that the hand gets to after so many blocks.
    pub fn block(&self, count: u64) -> Range<u32> {
        let first = usize::try_from(count % self.blocks as u64).expect("it is less than a `usize`") * BLOCK_WAYS;
        narrow(first)..narrow(first + BLOCK_WAYS)
    }

    /// The next way that the hand will get to.
    pub fn hand(&self) -> u32 {
        self.block(self.hand.0.load(Relaxed)).start
    }

    /// Whether a hand that is at one way has gone less than a quarter of a lap since it passed another.
    #[inline]
    pub fn is_young(&self, number: u32, hand: u32) -> bool {
        let (number, hand) = (number as usize, hand as usize);
        (if number < hand { hand } else { hand + self.len() }) - number <= self.len() / 4
    }
}

/// A line that is prefetched to be read has to come a second time to be written.
#[inline]
pub(super) fn prefetch(address: usize, intent: Intent) {
    // SAFETY: a prefetch accesses nothing, and a processor that lacks the second takes it for no operation.
    unsafe {
        match intent {
            Intent::Read => _mm_prefetch(address as *const _, _MM_HINT_T0),
            Intent::Write => asm!("prefetchw [{}]", in(reg) address, options(readonly, nostack, preserves_flags)),
        }
    }
}
