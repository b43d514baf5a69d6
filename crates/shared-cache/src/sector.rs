//! The state of one sector. It has no locks and no network, so that a model check can run it.
//!
//! While a sector has a way, its set of *valid* bytes only grows: a store validates those that it writes, with no fetch,
//! and a fetch fills the rest. Valid bytes are current. The others are current on the lenders, because only this sector
//! can write them there, and it leaves its way only when it is idle: clean, and with no write in flight. So any number of
//! fetches may cross its write-backs, for their replies differ only in valid bytes. Nobody waits for another's fetch, and
//! a reply that arrives after its sector has left is dropped, even if the same address has come back since.

use std::sync::atomic::Ordering::Relaxed;

use farside_abi::{FAR_BASE, FAR_BITS, SECTOR_BYTES};

use crate::primitives::AtomicU64;

/// The unit in which sectors are written back. Most stores change only one.
pub const PART_BYTES: usize = 16;
pub(crate) const PARTS: usize = SECTOR_BYTES / PART_BYTES;
const WORD_BYTES: usize = size_of::<u64>();

/// Which sector a way holds, since which lap of the ring, and its flags. Zero is a vacant way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tag(pub u64);

impl Tag {
    pub const LOCKED: u64 = 1;
    pub const WRITING: u64 = 1 << 1;
    /// The clock's reference bit: a runahead slice expects the sector to be used soon.
    pub const REFERENCED: u64 = 1 << 2;
    /// A bit for each part that has been written since it was last written back.
    pub const DIRTY: u64 = ((1 << PARTS) - 1) << Self::DIRTY_SHIFT;
    const DIRTY_SHIFT: usize = 3;
    const FLAGS: u64 = (1 << (Self::DIRTY_SHIFT + PARTS)) - 1;
    /// The address is stored doubled, which leaves room for the flags.
    const ADDRESS: u64 = ((1 << Self::LAP_SHIFT) - 1) & !Self::FLAGS;
    const LAP_SHIFT: u32 = FAR_BITS + 2;
    /// It is also stored this much lower, which leaves room for the lap, and is still never zero.
    const LOWERING: usize = FAR_BASE - (1 << FAR_BITS);

    #[inline]
    pub fn new(address: usize, lap: u64) -> Self {
        Self((2 * (address - Self::LOWERING) as u64) & Self::ADDRESS | lap << Self::LAP_SHIFT)
    }

    /// The address of the sector's first byte; zero if the way is vacant.
    #[inline]
    pub fn address(self) -> usize {
        match (self.0 & Self::ADDRESS) as usize / 2 {
            0 => 0,
            lowered => lowered + Self::LOWERING,
        }
    }

    /// Whether it is for the sector that a far address is in.
    #[inline]
    pub fn is_for(self, address: usize) -> bool {
        self.0 & Self::ADDRESS == (address - address % SECTOR_BYTES).wrapping_sub(Self::LOWERING).wrapping_mul(2) as u64
    }

    /// The address and the lap, which tell this sector from every other that the way has held or will hold.
    #[inline]
    pub fn id(self) -> u64 {
        self.0 & !Self::FLAGS
    }

    /// Whether it has any of these flags.
    #[inline]
    pub fn has(self, flags: u64) -> bool {
        self.0 & flags != 0
    }

    /// How many parts a write-back would send now. A second write-back waits until both copies have the first.
    #[inline]
    pub fn parts_to_send(self) -> u32 {
        if self.has(Self::WRITING) { 0 } else { (self.0 & Self::DIRTY).count_ones() }
    }

    #[inline]
    pub fn is_idle(self) -> bool {
        !self.has(Self::DIRTY | Self::WRITING)
    }
}

/// A sector's bytes. Loads take no lock and may race with a store, so they are kept in atomic words.
#[derive(Default)]
#[repr(transparent)]
pub struct SectorBytes([AtomicU64; SECTOR_BYTES / WORD_BYTES]);

impl SectorBytes {
    /// Copies bytes out. Each aligned word is read at one moment.
    #[inline(always)]
    pub fn read(&self, offset: usize, into: &mut [u8]) {
        let bytes = into.len();
        if (offset | bytes).is_multiple_of(WORD_BYTES) {
            let words = into.as_chunks_mut().0.iter_mut().zip(&self.0[offset / WORD_BYTES..]);
            return words.for_each(|(into, word)| *into = word.load(Relaxed).to_le_bytes());
        }
        if bytes <= WORD_BYTES {
            return copy_short(&self.load(offset, bytes).to_le_bytes()[..bytes], into);
        }
        for at in word_starts(bytes) {
            into[at..at + WORD_BYTES].copy_from_slice(&self.load(offset + at, WORD_BYTES).to_le_bytes());
        }
    }

    /// Copies bytes in. The caller holds the way's lock, so no other store races with this one.
    #[inline(always)]
    pub(crate) fn write(&self, offset: usize, from: &[u8]) {
        if (offset | from.len()).is_multiple_of(WORD_BYTES) {
            let words = from.as_chunks().0.iter().zip(&self.0[offset / WORD_BYTES..]);
            return words.for_each(|(&from, word)| word.store(u64::from_le_bytes(from), Relaxed));
        }
        let mut word = [0; WORD_BYTES];
        if from.len() <= WORD_BYTES {
            copy_short(from, &mut word[..from.len()]);
            return self.store(offset, from.len(), u64::from_le_bytes(word));
        }
        for at in word_starts(from.len()) {
            word.copy_from_slice(&from[at..at + WORD_BYTES]);
            self.store(offset + at, WORD_BYTES, u64::from_le_bytes(word));
        }
    }

    /// A word whose low `bytes` are those at `offset`.
    #[inline(always)]
    fn load(&self, offset: usize, bytes: usize) -> u64 {
        let (index, skipped) = (offset / WORD_BYTES, offset % WORD_BYTES);
        let low = self.0[index].load(Relaxed) >> (8 * skipped);
        if skipped + bytes <= WORD_BYTES { low } else { low | self.0[index + 1].load(Relaxed) << (64 - 8 * skipped) }
    }

    /// Stores the low `bytes` of `value`, of which there is at least one, at `offset`.
    #[inline(always)]
    fn store(&self, offset: usize, bytes: usize, value: u64) {
        let (index, skipped, mask) = (offset / WORD_BYTES, offset % WORD_BYTES, u64::MAX >> (64 - 8 * bytes));
        self.merge(index, mask << (8 * skipped), value << (8 * skipped));
        if skipped + bytes > WORD_BYTES {
            self.merge(index + 1, mask >> (64 - 8 * skipped), value >> (64 - 8 * skipped));
        }
    }

    #[inline(always)]
    fn merge(&self, index: usize, mask: u64, value: u64) {
        let kept = if mask == u64::MAX { 0 } else { self.0[index].load(Relaxed) & !mask };
        self.0[index].store(kept | value & mask, Relaxed);
    }
}

/// Where the words start that cover more than a word's `bytes`. The last may overlap the one before.
#[inline(always)]
fn word_starts(bytes: usize) -> impl Iterator<Item = usize> {
    (0..bytes.div_ceil(WORD_BYTES)).map(move |word| (word * WORD_BYTES).min(bytes - WORD_BYTES))
}

/// Copies at most a word, without a call of `memcpy`.
#[inline(always)]
fn copy_short(from: &[u8], to: &mut [u8]) {
    match from.len() {
        8.. => copy_ends::<8>(from, to),
        4.. => copy_ends::<4>(from, to),
        2.. => copy_ends::<2>(from, to),
        1 => copy_ends::<1>(from, to),
        0 => {}
    }
}

#[inline(always)]
fn copy_ends<const WIDTH: usize>(from: &[u8], to: &mut [u8]) {
    let bytes = from.len();
    to[..WIDTH].copy_from_slice(&from[..WIDTH]);
    to[bytes - WIDTH..bytes].copy_from_slice(&from[bytes - WIDTH..]);
}

/// A sector in a locked way.
pub(crate) struct Sector<'a> {
    pub tag: Tag,
    /// A bit for each byte.
    pub valid: u64,
    pub bytes: &'a SectorBytes,
}

impl Sector<'_> {
    /// The bits of some bytes, of which there is at least one.
    #[inline]
    pub fn bits(offset: usize, bytes: usize) -> u64 {
        u64::MAX >> (SECTOR_BYTES - bytes) << offset
    }

    /// Whether the bytes at `offset` are valid, and equal to `bytes`.
    #[inline(always)]
    pub fn holds(&self, offset: usize, bytes: &[u8]) -> bool {
        let (bits, mut own) = (Self::bits(offset, bytes.len()), [0; SECTOR_BYTES]);
        self.bytes.read(offset, &mut own[..bytes.len()]);
        self.valid & bits == bits && own.iter().zip(bytes).all(|(own, other)| own == other)
    }

    #[inline(always)]
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.bytes.write(offset, bytes);
        self.valid |= Self::bits(offset, bytes.len());
        let (first, last) = (offset / PART_BYTES, (offset + bytes.len() - 1) / PART_BYTES);
        self.tag.0 |= ((2 << last) - (1 << first)) << Tag::DIRTY_SHIFT;
    }

    /// Fills the invalid bytes from the reply to a fetch, if that was for this [`Tag::id`].
    #[inline]
    pub fn fill(&mut self, id: u64, reply: &[u8; SECTOR_BYTES]) {
        if self.tag.id() != id {
            return;
        }
        let words = reply.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).enumerate();
        if self.valid == 0 {
            words.for_each(|(index, word)| self.bytes.merge(index, u64::MAX, word));
        } else {
            let invalid = words.zip(self.valid.to_le_bytes()).filter(|&(_, valid)| valid != u8::MAX);
            invalid.for_each(|((index, word), valid)| self.bytes.merge(index, !spread(valid), word));
        }
        self.valid = u64::MAX;
    }

    /// The [parts](Tag::parts_to_send) which the caller is to send, if there are any: each one's offset, bytes and mask.
    #[inline]
    pub fn begin_write_back(&mut self) -> Option<impl Iterator<Item = (usize, [u8; PART_BYTES], u16)>> {
        if self.tag.parts_to_send() == 0 {
            return None;
        }
        let mut dirty = (self.tag.0 & Tag::DIRTY) >> Tag::DIRTY_SHIFT;
        self.tag.0 = self.tag.0 & !Tag::DIRTY | Tag::WRITING;
        let (bytes, valid) = (self.bytes, self.valid);
        Some(std::iter::from_fn(move || {
            let offset = Some(dirty.trailing_zeros() as usize).filter(|&number| number < PARTS)? * PART_BYTES;
            dirty &= dirty - 1;
            let (mut part, [low, high, ..]) = ([0; PART_BYTES], (valid >> offset).to_le_bytes());
            bytes.read(offset, &mut part);
            Some((offset, part, u16::from_le_bytes([low, high])))
        }))
    }

    #[inline]
    pub fn end_write_back(&mut self) {
        self.tag.0 &= !Tag::WRITING;
    }

    /// The write-back has failed, so every part that has a valid byte is to be sent again.
    pub fn fail_write_back(&mut self) {
        let parts = (0..PARTS).filter(|part| self.valid & Self::bits(part * PART_BYTES, PART_BYTES) != 0);
        self.tag.0 |= parts.map(|part| 1 << (Tag::DIRTY_SHIFT + part)).sum::<u64>();
        self.end_write_back();
    }

    /// Leaves the way if the sector is idle, and says whether it was.
    #[inline]
    pub fn vacate(&mut self) -> bool {
        let is_idle = self.tag.is_idle();
        if is_idle {
            (self.tag, self.valid) = (Tag::default(), 0);
        }
        is_idle
    }
}

/// A byte of ones for each bit that is set.
#[inline]
fn spread(bits: u8) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|byte| (bits >> byte & 1).wrapping_neg()))
}
