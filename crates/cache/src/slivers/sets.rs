//! The table that holds slivers: sets of fifteen ways, each set behind a sequence lock. It knows nothing of lines or
//! lenders.
//!
//! No pointer into a way ever reaches a real access. A load copies its bytes and then checks that the set's sequence
//! has stood; everything else happens under the lock, which is never held across a wait or a touch of far memory.

use std::arch::asm;
use std::arch::x86_64::{
    __m128i, _MM_HINT_T0, _mm_and_si128, _mm_cmpeq_epi32, _mm_movemask_epi8, _mm_packs_epi16, _mm_packs_epi32,
    _mm_prefetch, _mm_set1_epi32,
};
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, compiler_fence, fence};

use farside_abi::{FAR_BASE, LINE_BYTES, SLIVER_BYTES};

use super::way::{Sliver, Tag};
use crate::address::narrow;
use crate::parcel::Way;
use crate::patience::Patience;
use crate::protocol::Intent;
use crate::sys::{Brief, Region};

const WAYS: usize = 15;
/// With fewer sets, a key would not fit its tag.
pub(super) const FEWEST_SETS: usize = 1 << 12;
/// Keys count from one, so the last few far addresses have none.
pub(super) const KEYED_END: usize = FAR_BASE + ((1 << Tag::KEY_BITS) - 1) * FEWEST_SETS * SLIVER_BYTES;
pub(super) const SET_BYTES: usize = size_of::<Head>() + WAYS * (SLIVER_BYTES + size_of::<u64>());
const SPINS: u32 = 256;

/// The low bit of a head's word is the lock, the next four are the way that is to be replaced next, and the rest count.
const LOCKED: u32 = 1;
const HAND_SHIFT: u32 = 1;
const HAND_MASK: u32 = 0xf << HAND_SHIFT;
const STEP: u32 = 1 << 5;

#[repr(C, align(64))]
struct Head {
    tags: [AtomicU32; WAYS],
    word: AtomicU32,
}

impl Head {
    /// A bit for each way whose tag has `value` in the bits of `mask`.
    #[inline]
    fn matching(&self, mask: u32, value: u32) -> u32 {
        // SAFETY: every x86-64 has SSE2, the head is four aligned vectors, and each tag is read whole.
        unsafe {
            let (mask, value) = (_mm_set1_epi32(mask.cast_signed()), _mm_set1_epi32(value.cast_signed()));
            let part = |index| std::ptr::from_ref(self).cast::<__m128i>().add(index).read_volatile();
            let [a, b, c, d] = [0, 1, 2, 3].map(|index| _mm_cmpeq_epi32(_mm_and_si128(part(index), mask), value));
            let bytes = _mm_packs_epi16(_mm_packs_epi32(a, b), _mm_packs_epi32(c, d));
            _mm_movemask_epi8(bytes).cast_unsigned() & ((1 << WAYS) - 1)
        }
    }

    #[inline]
    fn find(&self, key: u32) -> Option<usize> {
        let ways = self.matching(Tag::KEY_MASK, Tag::new(key).0);
        (ways != 0).then(|| ways.trailing_zeros() as usize)
    }

    /// The word, at a moment when the set is not locked.
    #[inline]
    fn quiet(&self) -> u32 {
        let word = self.word.load(SeqCst);
        if word & LOCKED == 0 { word } else { self.wait() }
    }

    #[cold]
    fn wait(&self) -> u32 {
        let (mut spins, mut patience) = (0..SPINS, Patience::default());
        loop {
            let word = self.word.load(SeqCst);
            if word & LOCKED == 0 {
                return word;
            }
            if spins.next().is_some() { std::hint::spin_loop() } else { patience.pause() }
        }
    }
}

impl Way {
    #[inline]
    pub fn set(self) -> usize {
        self.0 / WAYS
    }

    /// Its name outside the cache, which is never zero.
    #[inline]
    pub fn place(self) -> u32 {
        narrow(self.0 + 1)
    }
}

pub(super) struct Sets {
    heads: Region,
    /// Each way's bytes, and then the masks that say which of them are known.
    bodies: Region,
    count: usize,
}

impl Sets {
    /// `count` is a power of two. No memory is touched.
    pub fn new(count: usize) -> io::Result<Self> {
        let heads = Region::aligned(count * size_of::<Head>())?.for_frames()?;
        let bodies = Region::aligned(count * (SET_BYTES - size_of::<Head>()))?.for_frames()?;
        Ok(Self { heads, bodies, count })
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// The memory that must never be dropped, or a sequence could repeat.
    #[inline]
    pub fn heads(&self) -> Range<usize> {
        self.heads.range()
    }

    /// The memory that may be dropped while every way is vacant.
    #[inline]
    pub fn bodies(&self) -> Range<usize> {
        self.bodies.range()
    }

    /// An address's set and key. Neighbours fall in neighbouring sets, so that a line is recalled by one sweep.
    #[inline]
    fn split(&self, address: usize) -> (usize, u32) {
        let number = (address - FAR_BASE) / SLIVER_BYTES;
        #[expect(clippy::cast_possible_truncation, reason = "see `KEYED_END`")]
        let key = (number >> self.count.trailing_zeros()) as u32 + 1;
        (number.wrapping_add(skew(key)) & (self.count - 1), key)
    }

    #[inline]
    fn address(&self, set: usize, key: u32) -> usize {
        let number = (key as usize - 1) * self.count + (set.wrapping_sub(skew(key)) & (self.count - 1));
        FAR_BASE + number * SLIVER_BYTES
    }

    #[inline]
    pub fn set_of(&self, address: usize) -> usize {
        self.split(address).0
    }

    #[inline]
    fn head(&self, set: usize) -> &Head {
        // SAFETY: the region holds `count` heads, for which zeros are a value.
        unsafe { &*(self.heads().start as *const Head).add(set & (self.count - 1)) }
    }

    #[inline]
    fn bytes(&self, way: Way) -> *mut [u8; SLIVER_BYTES] {
        (self.bodies().start + way.0 * SLIVER_BYTES) as *mut _
    }

    #[inline]
    fn mask(&self, way: Way) -> *mut u64 {
        (self.bodies().start + self.count * WAYS * SLIVER_BYTES + way.0 * size_of::<u64>()) as *mut _
    }

    /// Starts to bring a set into the processor's cache.
    #[inline]
    pub fn prefetch_set(&self, set: usize, intent: Intent) {
        prefetch(std::ptr::from_ref(self.head(set)), intent);
    }

    /// The same for a way's bytes.
    #[inline]
    pub fn prefetch_bytes(&self, way: Way, intent: Intent) {
        prefetch(self.bytes(way), intent);
    }

    /// The same for its mask, to write to.
    #[inline]
    pub fn prefetch_mask(&self, way: Way) {
        prefetch(self.mask(way), Intent::Write);
    }

    /// The same for a set's dirty ways.
    #[inline]
    pub fn prefetch_dirty(&self, set: usize) {
        let dirty = self.head(set).matching(Tag::DIRTY, Tag::DIRTY);
        ones(dirty).for_each(|index| self.prefetch_bytes(Way(set * WAYS + index), Intent::Read));
    }

    /// Looks without any lock, so what it says holds only if the set's word stands.
    #[inline]
    fn look(&self, set: usize, key: u32, wanted: u64) -> Option<(usize, bool)> {
        let head = self.head(set);
        let index = head.find(key)?;
        let tag = Tag(head.tags[index].load(Relaxed));
        // SAFETY: the mask lies in our region.
        let known = || unsafe { self.mask(Way(set * WAYS + index)).read_volatile() };
        Some((index, tag.has(Tag::WHOLE) || tag.has(Tag::PARTIAL) && known() & wanted == wanted))
    }

    /// Copies bytes that lie in one sliver, as they all were at one moment. False if any of them is not here.
    ///
    /// # Safety
    /// `into` has room for them.
    #[inline(always)]
    pub unsafe fn read(&self, address: usize, into: *mut u8, bytes: usize) -> bool {
        let ((set, key), offset) = (self.split(address), address % SLIVER_BYTES);
        loop {
            let word = self.head(set).quiet();
            let Some((index, true)) = self.look(set, key, Sliver::bits(offset, bytes)) else { return false };
            compiler_fence(SeqCst);
            // SAFETY: the way's memory stays mapped. A copy that raced with a writer is thrown away.
            unsafe { super::copy_short(self.bytes(Way(set * WAYS + index)).cast::<u8>().add(offset), into, bytes) };
            fence(Acquire);
            if self.head(set).word.load(Relaxed) == word {
                return true;
            }
        }
    }

    /// The way that has all of a sliver, for someone who does not mind a wrong answer.
    #[inline]
    pub fn glimpse(&self, address: usize) -> Option<Way> {
        let (set, key) = self.split(address);
        let (index, is_known) = self.look(set, key, u64::MAX)?;
        is_known.then_some(Way(set * WAYS + index))
    }

    /// The address of the bytes of the way with this [`Way::place`].
    #[inline]
    pub fn bytes_at(&self, place: u32) -> usize {
        assert!((1..=self.count * WAYS).contains(&(place as usize)));
        self.bytes(Way(place as usize - 1)) as usize
    }

    /// The sets that may hold slivers of the line at `start`. Whoever locks one that was left out, after this has looked
    /// at it, sees all that the caller had published.
    pub fn holding(&self, start: usize) -> Vec<usize> {
        let ((first, first_key), (_, last_key)) = (self.split(start), self.split(start + LINE_BYTES - 1));
        let sets = (first..first + self.count.min(LINE_BYTES / SLIVER_BYTES)).map(|set| set & (self.count - 1));
        let holds = |&set: &usize| {
            let head = self.head(set);
            head.quiet();
            (first_key..=last_key).any(|key| head.find(key).is_some())
        };
        sets.filter(holds).collect()
    }

    /// The order of the lock is sequentially consistent, which makes each store and exchange so.
    #[inline(always)]
    pub fn lock(&self, set: usize) -> SetGuard<'_> {
        let (head, brief) = (self.head(set), Brief::begin());
        loop {
            let word = head.quiet();
            if head.word.compare_exchange_weak(word, word | LOCKED, SeqCst, Relaxed).is_ok() {
                return SetGuard { sets: self, head, set, word, _brief: brief };
            }
        }
    }

    /// Changes a way that is busy, and so has kept its sliver.
    #[inline]
    pub fn edit(&self, way: Way, change: impl FnOnce(&mut Sliver)) {
        self.lock(way.set()).edit(way, change);
    }
}

/// A locked set.
pub(super) struct SetGuard<'a> {
    sets: &'a Sets,
    head: &'a Head,
    set: usize,
    word: u32,
    _brief: Brief,
}

impl SetGuard<'_> {
    #[inline]
    fn tag(&self, way: Way) -> &AtomicU32 {
        &self.head.tags[way.0 - self.set * WAYS]
    }

    /// The way of an address in this set.
    #[inline]
    pub fn find(&self, address: usize) -> Option<Way> {
        self.head.find(self.sets.split(address).1).map(|index| Way(self.set * WAYS + index))
    }

    /// The same, if need be by giving it the way that has been idle for longest. `None` if all are dirty or busy.
    #[inline]
    pub fn find_or_add(&mut self, address: usize) -> Option<Way> {
        self.find(address).or_else(|| self.add(address))
    }

    #[inline(never)]
    fn add(&mut self, address: usize) -> Option<Way> {
        let hand = ((self.word & HAND_MASK) >> HAND_SHIFT) as usize;
        let mut ways = (hand..hand + 2 * WAYS).map(|index| index % WAYS);
        let index = ways.find(|&index| {
            let tag = Tag(self.head.tags[index].load(Relaxed));
            self.head.tags[index].store(tag.0 & !Tag::SPARED, Relaxed);
            tag.is_idle() && !tag.has(Tag::SPARED)
        })?;
        #[expect(clippy::cast_possible_truncation, reason = "it is less than `WAYS`")]
        let hand = ((index + 1) % WAYS) as u32;
        self.word = self.word & !HAND_MASK | hand << HAND_SHIFT;
        self.head.tags[index].store(Tag::new(self.sets.split(address).1).0, Relaxed);
        Some(Way(self.set * WAYS + index))
    }

    /// Each way that has all of `flags`, with its address.
    #[inline]
    pub fn ways(&self, flags: u32) -> impl Iterator<Item = (Way, usize)> + use<'_> {
        let occupied = !self.head.matching(Tag::KEY_MASK, 0);
        ones(self.head.matching(flags, flags) & occupied).map(|index| {
            let key = Tag(self.head.tags[index].load(Relaxed)).key();
            (Way(self.set * WAYS + index), self.sets.address(self.set, key))
        })
    }

    #[inline]
    pub fn edit<R>(&self, way: Way, change: impl FnOnce(&mut Sliver) -> R) -> R {
        let tag = Tag(self.tag(way).load(Relaxed));
        // SAFETY: the way is this set's, which is locked; readers without the lock discard what they copied.
        let (bytes, known) = unsafe { (&mut *self.sets.bytes(way), &mut *self.sets.mask(way)) };
        let mut sliver = Sliver { tag, bytes, known };
        let result = change(&mut sliver);
        self.tag(way).store(sliver.tag.0, Relaxed);
        result
    }
}

impl Drop for SetGuard<'_> {
    #[inline]
    fn drop(&mut self) {
        self.head.word.store(self.word.wrapping_add(STEP), Release);
    }
}

/// Keeps addresses that are a large power of two apart out of each other's sets.
#[inline]
fn skew(key: u32) -> usize {
    (key as usize).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
}

#[inline]
fn ones(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(index)
    })
}

/// A line that is prefetched to be read has to come a second time to be written.
#[inline]
fn prefetch<T>(pointer: *const T, intent: Intent) {
    // SAFETY: a prefetch accesses nothing, and a processor that lacks the second takes it for no operation.
    unsafe {
        match intent {
            Intent::Read => _mm_prefetch(pointer.cast(), _MM_HINT_T0),
            Intent::Write => asm!("prefetchw [{}]", in(reg) pointer, options(readonly, nostack, preserves_flags)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_and_a_key_name_their_address() {
        let sets = Sets::new(FEWEST_SETS).unwrap();
        for address in [FAR_BASE, FAR_BASE + 12_345 * SLIVER_BYTES, KEYED_END - SLIVER_BYTES] {
            let (set, key) = sets.split(address);
            assert_eq!(sets.address(set, Tag::new(key).key()), address);
        }
    }

    #[test]
    fn only_idle_ways_are_replaced() {
        let sets = Sets::new(FEWEST_SETS).unwrap();
        let mut set = sets.lock(7);
        for key in (1..).take(WAYS) {
            let way = set.find_or_add(sets.address(7, key)).unwrap();
            set.edit(way, |sliver| sliver.write(0, &[1]));
        }
        assert!(set.find_or_add(sets.address(7, 99)).is_none());
        let way = set.find(sets.address(7, 3)).unwrap();
        set.edit(way, |sliver| sliver.begin_send().map(drop));
        assert!(set.find_or_add(sets.address(7, 99)).is_none());
        set.edit(way, |sliver| sliver.end_send());
        assert!(set.find_or_add(sets.address(7, 99)).is_some() && set.find(sets.address(7, 3)).is_none());
    }
}
