//! What scouts may ask about slivers. Every answer is a hint: it may be out of date by the time that it is given.

use farside_abi::{Reach, SLIVER_BYTES};

use crate::Cache;
use crate::address::narrow;
use crate::parcel::Way;
use crate::protocol::Intent;

/// A sliver that is going to be used.
#[derive(Clone, Copy, Debug)]
pub struct Want {
    /// Its first byte.
    pub address: usize,
    /// Its bytes are needed, and not just a way to store to.
    pub fetches: bool,
    /// Set by [`Cache::fetch_slivers`], for [`Cache::sliver_at`]. Zero if it has no way.
    pub place: u32,
}

impl Want {
    /// The sliver of an address that will be read.
    #[inline]
    pub fn fetch(address: usize) -> Self {
        Self { address: address - address % SLIVER_BYTES, fetches: true, place: 0 }
    }

    /// The sliver of an address that will only be written.
    #[inline]
    pub fn room(address: usize) -> Self {
        Self { fetches: false, ..Self::fetch(address) }
    }
}

impl Cache {
    /// How many slivers all scouts together may ask for ahead of their use.
    pub fn slivers_ahead(&self) -> usize {
        2 * self.slivers.sets.count()
    }

    /// Whether an address would be reached through a sliver, and not in place.
    #[inline]
    pub fn wants_sliver(&self, address: usize) -> bool {
        match self.table.reach(address) {
            Reach::Shared => true,
            Reach::Mapped => false,
            Reach::Elsewhere => self.may_share(address),
        }
    }

    /// The place of an address's sliver if all of that is here, else zero.
    #[inline]
    pub fn glimpse(&self, address: usize) -> u32 {
        self.is_shared(address).then(|| self.slivers.sets.glimpse(address)).flatten().map_or(0, Way::place)
    }

    /// Where the bytes of a place are. They can be read for ever, but may change at any time.
    #[inline]
    pub fn sliver_at(&self, place: u32) -> usize {
        self.slivers.sets.bytes_at(place)
    }

    /// The set that the sliver of a far address is looked up in.
    #[inline]
    pub fn set_of(&self, address: usize) -> u32 {
        narrow(self.slivers.sets.set_of(address))
    }

    /// Has the processor prefetch a set.
    #[inline]
    pub fn prefetch_set(&self, set: u32, intent: Intent) {
        self.slivers.sets.prefetch_set(set as usize, intent);
    }
}
