//! The state of one sliver. Like a line's, it has no locks and no network, so that a model check can run it.
//!
//! A sliver *knows* some of its bytes, and only ever learns more: a store teaches it those that it writes, with no
//! fetch, and a fetch teaches it the rest. Known bytes are current. Unknown ones are current on the lenders, because
//! only this sliver can write them there. It is dropped only when it is idle: clean, and with nothing in flight. So a
//! reply may be older or newer than a write-back that it crosses, for they differ only in known bytes.

use farside_abi::SLIVER_BYTES;

/// Which sliver a way holds, and what is going on with it. Zero is a vacant way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Tag(pub u32);

impl Tag {
    /// It knows all of its bytes, whatever its mask says.
    pub const WHOLE: u32 = 1;
    /// Its mask counts. With neither this nor `WHOLE`, it knows nothing.
    pub const PARTIAL: u32 = 1 << 1;
    /// It has been written since it was last sent.
    pub const DIRTY: u32 = 1 << 2;
    pub const FETCHING: u32 = 1 << 3;
    pub const SENDING: u32 = 1 << 4;
    /// A scout expects it to be used soon.
    pub const SPARED: u32 = 1 << 5;
    pub const KEY_BITS: u32 = 26;
    pub const KEY_MASK: u32 = u32::MAX << (u32::BITS - Self::KEY_BITS);

    #[inline]
    pub fn new(key: u32) -> Self {
        Self(key << (u32::BITS - Self::KEY_BITS))
    }

    #[inline]
    pub fn key(self) -> u32 {
        self.0 >> (u32::BITS - Self::KEY_BITS)
    }

    /// Whether it has any of these flags.
    #[inline]
    pub fn has(self, flags: u32) -> bool {
        self.0 & flags != 0
    }

    #[inline]
    pub fn is_idle(self) -> bool {
        !self.has(Self::DIRTY | Self::FETCHING | Self::SENDING)
    }
}

/// A sliver in a locked set.
pub(super) struct Sliver<'a> {
    pub tag: Tag,
    pub bytes: &'a mut [u8; SLIVER_BYTES],
    /// A bit for each byte. It lies apart, so it is looked at only if the tag says so.
    pub known: &'a mut u64,
}

impl Sliver<'_> {
    /// The bits of some bytes, of which there is at least one.
    #[inline]
    pub fn bits(offset: usize, bytes: usize) -> u64 {
        u64::MAX >> (SLIVER_BYTES - bytes) << offset
    }

    #[inline]
    fn known(&self) -> u64 {
        match self.tag {
            tag if tag.has(Tag::WHOLE) => u64::MAX,
            tag if tag.has(Tag::PARTIAL) => *self.known,
            _ => 0,
        }
    }

    /// Whether it knows that it holds `bytes` at `offset`.
    #[inline]
    pub fn holds(&self, offset: usize, bytes: &[u8]) -> bool {
        let bits = Self::bits(offset, bytes.len());
        self.known() & bits == bits && self.bytes[offset..][..bytes.len()] == *bytes
    }

    /// Returns whether it was clean.
    #[inline]
    pub fn write(&mut self, offset: usize, bytes: &[u8]) -> bool {
        // SAFETY: the slices are equally long, and one is borrowed exclusively.
        unsafe { super::copy_short(bytes.as_ptr(), self.bytes[offset..][..bytes.len()].as_mut_ptr(), bytes.len()) };
        match self.known() | Self::bits(offset, bytes.len()) {
            u64::MAX => self.tag.0 |= Tag::WHOLE,
            known => (*self.known, self.tag.0) = (known, self.tag.0 | Tag::PARTIAL),
        }
        let was_clean = !self.tag.has(Tag::DIRTY);
        self.tag.0 |= Tag::DIRTY;
        was_clean
    }

    /// Whether the caller is to fetch it.
    #[inline]
    pub fn begin_fetch(&mut self) -> bool {
        let is_needed = !self.tag.has(Tag::WHOLE | Tag::FETCHING);
        self.tag.0 |= if is_needed { Tag::FETCHING } else { Tag::SPARED };
        is_needed
    }

    #[inline]
    pub fn end_fetch(&mut self, reply: &[u8; SLIVER_BYTES]) {
        match self.known() {
            0 => *self.bytes = *reply,
            known => {
                let unknown = (0..SLIVER_BYTES).filter(|byte| known >> byte & 1 == 0);
                unknown.for_each(|byte| self.bytes[byte] = reply[byte]);
            }
        }
        self.tag.0 = self.tag.0 & !Tag::FETCHING | Tag::WHOLE;
    }

    /// The bytes that the caller is to send, with their mask. A second write waits until both copies have the first.
    #[inline]
    pub fn begin_send(&mut self) -> Option<(&[u8; SLIVER_BYTES], u64)> {
        if !self.tag.has(Tag::DIRTY) || self.tag.has(Tag::SENDING) {
            return None;
        }
        self.tag.0 ^= Tag::DIRTY | Tag::SENDING;
        Some((self.bytes, self.known()))
    }

    #[inline]
    pub fn end_send(&mut self) {
        self.tag.0 &= !Tag::SENDING;
    }

    /// Makes its way vacant if it is idle, and says whether it was.
    pub fn vacate(&mut self) -> bool {
        let is_idle = self.tag.is_idle();
        if is_idle {
            self.tag = Tag::default();
        }
        is_idle
    }
}

#[cfg(test)]
mod model;
