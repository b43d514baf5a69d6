//! The state of one sector. Like a line's, it has no locks and no network, so that a model check can run it.
//!
//! During its *stay* in a way, a sector *knows* some of its bytes, and only ever learns more: a store teaches it those
//! that it writes, with no fetch, and a fetch teaches it the rest. Known bytes are current. Unknown ones are current on
//! the lenders, because only this sector can write them there, and a stay ends only when it is idle: clean, and with no
//! write in flight. So any number of fetches may cross its write-backs, for their replies differ only in known bytes.
//! Nobody waits for another's fetch, and a reply that outlives the stay for which it was asked is dropped.

use farside_abi::{FAR_BITS, SECTOR_BYTES};

use crate::parcel::PART_BYTES;

const PARTS: usize = SECTOR_BYTES / PART_BYTES;

/// Which sector a way holds, since which lap of the ring, and what is going on with it. Zero is a vacant way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Tag(pub u64);

impl Tag {
    pub const LOCKED: u64 = 1;
    pub const SENDING: u64 = 1 << 1;
    /// A runahead slice expects it to be used soon.
    pub const SPARED: u64 = 1 << 2;
    /// A bit for each part that has been written since it was last sent.
    pub const DIRTY: u64 = ((1 << PARTS) - 1) << Self::DIRTY_SHIFT;
    const DIRTY_SHIFT: usize = 3;
    const FLAGS: u64 = (1 << (Self::DIRTY_SHIFT + PARTS)) - 1;
    /// Twice the address leaves room for those.
    const ADDRESS: u64 = ((1 << Self::LAP_SHIFT) - 1) & !Self::FLAGS;
    const LAP_SHIFT: u32 = FAR_BITS + 2;

    #[inline]
    pub fn new(address: usize, lap: u64) -> Self {
        Self((2 * address as u64) & Self::ADDRESS | lap << Self::LAP_SHIFT)
    }

    /// That of its first byte; zero if the way is vacant.
    #[inline]
    pub fn address(self) -> usize {
        (self.0 & Self::ADDRESS) as usize / 2
    }

    /// Whether it is for the sector that an address is in.
    #[inline]
    pub fn is_for(self, address: usize) -> bool {
        self.address() == address - address % SECTOR_BYTES
    }

    /// What tells this stay from the way's others.
    #[inline]
    pub fn name(self) -> u64 {
        self.0 & !Self::FLAGS
    }

    /// Whether it has any of these flags.
    #[inline]
    pub fn has(self, flags: u64) -> bool {
        self.0 & flags != 0
    }

    #[inline]
    pub fn is_idle(self) -> bool {
        !self.has(Self::DIRTY | Self::SENDING)
    }
}

/// A sector in a locked way.
pub(super) struct Sector<'a> {
    pub tag: Tag,
    /// A bit for each byte.
    pub known: u64,
    pub bytes: &'a mut [u8; SECTOR_BYTES],
}

impl Sector<'_> {
    /// The bits of some bytes, of which there is at least one.
    #[inline]
    pub fn bits(offset: usize, bytes: usize) -> u64 {
        u64::MAX >> (SECTOR_BYTES - bytes) << offset
    }

    /// Whether it knows that it holds `bytes` at `offset`.
    #[inline]
    pub fn holds(&self, offset: usize, bytes: &[u8]) -> bool {
        let bits = Self::bits(offset, bytes.len());
        self.known & bits == bits && self.bytes[offset..].iter().zip(bytes).all(|(own, other)| own == other)
    }

    #[inline(always)]
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        // SAFETY: the slices are equally long, and one is borrowed exclusively.
        unsafe { copy_short(bytes.as_ptr(), self.bytes[offset..][..bytes.len()].as_mut_ptr(), bytes.len()) };
        self.known |= Self::bits(offset, bytes.len());
        let (first, last) = (offset / PART_BYTES, (offset + bytes.len() - 1) / PART_BYTES);
        self.tag.0 |= ((2 << last) - (1 << first)) << Tag::DIRTY_SHIFT;
    }

    /// Takes in the reply to a fetch that was asked for during the stay with this name.
    #[inline]
    pub fn learn(&mut self, name: u64, reply: &[u8; SECTOR_BYTES]) {
        if self.tag.name() != name {
            return;
        }
        if self.known == 0 {
            *self.bytes = *reply;
        } else {
            let words = self.bytes.as_chunks_mut().0.iter_mut().zip(reply.as_chunks().0);
            for ((own, fetched), known) in words.zip(self.known.to_le_bytes()).filter(|&(_, known)| known != u8::MAX) {
                let mask = spread(known);
                *own = (u64::from_le_bytes(*own) & mask | u64::from_le_bytes(*fetched) & !mask).to_le_bytes();
            }
        }
        self.known = u64::MAX;
    }

    /// The parts that the caller is to send: each one's offset, bytes and mask. A second write waits until both copies have
    /// the first.
    #[inline]
    pub fn begin_send(&mut self) -> Option<impl Iterator<Item = (usize, &[u8; PART_BYTES], u16)>> {
        if !self.tag.has(Tag::DIRTY) || self.tag.has(Tag::SENDING) {
            return None;
        }
        let mut dirty = (self.tag.0 & Tag::DIRTY) >> Tag::DIRTY_SHIFT;
        self.tag.0 = self.tag.0 & !Tag::DIRTY | Tag::SENDING;
        let (parts, known) = (self.bytes.as_chunks().0, self.known);
        Some(std::iter::from_fn(move || {
            let number = dirty.trailing_zeros() as usize;
            let (part, offset) = (parts.get(number)?, number * PART_BYTES);
            dirty &= dirty - 1;
            let [low, high, ..] = (known >> offset).to_le_bytes();
            Some((offset, part, u16::from_le_bytes([low, high])))
        }))
    }

    #[inline]
    pub fn end_send(&mut self) {
        self.tag.0 &= !Tag::SENDING;
    }

    /// Ends its stay if it is idle, and says whether it was.
    #[inline]
    pub fn vacate(&mut self) -> bool {
        let is_idle = self.tag.is_idle();
        if is_idle {
            (self.tag, self.known) = (Tag::default(), 0);
        }
        is_idle
    }
}

/// A byte of ones for each bit that is set.
#[inline]
fn spread(bits: u8) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|byte| (bits >> byte & 1).wrapping_neg()))
}

/// Copies at most a sector's bytes, by two moves that may overlap. A word takes one.
///
/// # Safety
/// Both ranges must be valid and apart.
#[inline(always)]
pub(super) unsafe fn copy_short(from: *const u8, to: *mut u8, bytes: usize) {
    // SAFETY: passed on to the caller; no move is wider than the range.
    let ends = |width: usize| unsafe {
        from.copy_to_nonoverlapping(to, width);
        if bytes > width {
            from.add(bytes - width).copy_to_nonoverlapping(to.add(bytes - width), width);
        }
    };
    match bytes {
        8..16 => ends(8),
        16..32 => ends(16),
        32.. => ends(32),
        4..8 => ends(4),
        2..4 => ends(2),
        1 => ends(1),
        0 => {}
    }
}

#[cfg(test)]
mod model;
