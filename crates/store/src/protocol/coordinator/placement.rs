//! How an object is spread: the size of its slabs, and what the [layout](super::layout) remembers of its lenders.

use std::collections::BTreeMap;

use farside_wire::{
    MAX_SLAB_BYTES, MAX_SMALL_SLAB_BYTES, Member, SLAB_UNIT_BYTES, SLABS_PER_LARGE_SHARE, large_share_bytes,
};

use crate::protocol::view::Peer;

/// Wider stripes only make batches smaller.
const MAX_USEFUL_PAIRS: usize = 8;
/// A lender with less than one part in this many left is a sign that the cluster may be full.
const CROWDED_DIVISOR: u64 = 16;

/// Room for repair comes in whole slabs, so a slab takes at most one part in this many of an average lender.
const SLABS_PER_LENDER: u64 = 32;
/// What larger slabs cannot use is tried in ones that are this many times smaller, and at most this large.
const SMALL_SLAB_DIVISOR: u64 = 4;

/// The largest slab that these lenders pack well, and the largest to fall back on when that is refused.
/// The first must also pack well into the shares of a job that has `reserved_bytes`.
pub(crate) fn slab_limits(members: &[Member], reserved_bytes: u64) -> [u64; 2] {
    let sizes: Vec<u64> = members.iter().filter(|it| !it.draining).map(|member| member.capacity_bytes).collect();
    let bytes = sizes.iter().sum::<u64>() / sizes.len().max(1) as u64 / SLABS_PER_LENDER;
    let share_bytes = large_share_bytes(reserved_bytes, sizes.len()).unwrap_or(u64::MAX);
    [bytes.min(share_bytes / SLABS_PER_LARGE_SHARE), MAX_SMALL_SLAB_BYTES.min(bytes / SMALL_SLAB_DIVISOR)]
        .map(|bytes| (bytes / SLAB_UNIT_BYTES * SLAB_UNIT_BYTES).clamp(SLAB_UNIT_BYTES, MAX_SLAB_BYTES))
}

/// Whether a lender has so little room left that hints will not do, and how well slabs pack matters more than stripes.
pub(super) fn is_crowded(room_bytes: u64, capacity_bytes: u64) -> bool {
    room_bytes < capacity_bytes / CROWDED_DIVISOR
}

/// The pairs of lenders that one object is striped over.
#[derive(Clone, Debug)]
pub struct Placement {
    width: usize,
    pub(super) is_expendable: bool,
    band: Vec<[Peer; 2]>,
    /// How many of those have got their slab.
    taken: usize,
    /// How many bytes each two lenders were chosen for together. The lesser comes first.
    shared: BTreeMap<[Peer; 2], u64>,
}

impl Placement {
    /// The object's slabs will go to `width` pairs in turn, while those have room. Width 0 is as wide as is useful.
    pub fn new(width: usize) -> Self {
        Self { width, is_expendable: false, band: Vec::new(), taken: 0, shared: BTreeMap::new() }
    }

    /// For slabs whose contents the caller can write again. While one has no copy in reach and two other hosts answer, its writes
    /// and all syncs fail at once, so that the caller can replace it.
    pub fn expendable() -> Self {
        Self { is_expendable: true, ..Self::new(0) }
    }

    /// How many pairs a width stands for, among this many lenders.
    pub(crate) fn pairs_for(width: usize, lenders: usize) -> usize {
        match width {
            // With an odd few, each lender is in two pairs, so that none is left out.
            0 if lenders % 2 == 1 && lenders < MAX_USEFUL_PAIRS => lenders,
            0 => (lenders / 2).clamp(1, MAX_USEFUL_PAIRS),
            width => width,
        }
    }

    /// Whether a width was asked for.
    pub(super) fn is_narrow(&self) -> bool {
        self.width != 0
    }

    pub(super) fn pairs(&self, lenders: usize) -> usize {
        Self::pairs_for(self.width, lenders)
    }

    pub(super) fn begin_band(&mut self, band: Vec<[Peer; 2]>) {
        (self.band, self.taken) = (band, 0);
    }

    /// `None` if the band is used up.
    pub(super) fn next_pair(&self) -> Option<[Peer; 2]> {
        self.band.get(self.taken).copied()
    }

    pub(super) fn take_pair(&mut self, bytes: u64) -> Option<[Peer; 2]> {
        let [one, other] = self.next_pair()?;
        self.taken += 1;
        *self.shared.entry([one.min(other), one.max(other)]).or_default() += bytes;
        Some([one, other])
    }

    /// Puts all that each pair was chosen for on the one that `renew` names for it.
    pub(super) fn replace_pairs(&mut self, renew: impl Fn([Peer; 2]) -> [Peer; 2]) {
        for pair in &mut self.band {
            *pair = renew(*pair);
        }
        for (pair, bytes) in std::mem::take(&mut self.shared) {
            let [one, other] = renew(pair);
            *self.shared.entry([one.min(other), one.max(other)]).or_default() += bytes;
        }
    }

    pub(super) fn band(&self) -> &[[Peer; 2]] {
        &self.band
    }

    pub(super) fn shared_bytes(&self, [one, other]: [Peer; 2]) -> u64 {
        self.shared.get(&[one.min(other), one.max(other)]).copied().unwrap_or(0)
    }

    /// All that were chosen so far, some more than once.
    pub(super) fn lenders(&self) -> impl Iterator<Item = Peer> {
        self.shared.keys().flatten().copied()
    }
}
