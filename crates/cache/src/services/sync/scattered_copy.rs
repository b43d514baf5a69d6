//! The copy that a sync makes of heap that is neither in the cache nor in the pool, such as a child's first blocks and the pages
//! that it has inherited. That may lie anywhere, so its pieces are packed into slabs as they come. Nothing reads the copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use farside_abi::LINE_BYTES;
use farside_store::{Placement, Refused, Slab, Store};

use super::pieces::{Fingerprint, PIECE_BYTES, Piece};
use crate::address::narrow;

const SLAB_PIECES: usize = LINE_BYTES / PIECE_BYTES;

/// A `Key` names a piece from one sync to the next.
pub(super) struct ScatteredCopy<Key> {
    pieces: BTreeMap<Key, ((Slab, u32), Fingerprint)>,
    free: BTreeSet<(Slab, u32)>,
    /// The slabs that it has reserved itself. Each goes back with its last piece.
    reserved: BTreeSet<Slab>,
    placement: Placement,
    store: Arc<Store>,
}

fn places_in(slab: Slab) -> impl Iterator<Item = (Slab, u32)> {
    (0..LINE_BYTES).step_by(PIECE_BYTES).map(move |offset| (slab, narrow(offset)))
}

impl<Key: Ord + Copy> ScatteredCopy<Key> {
    pub fn new(store: Arc<Store>) -> Self {
        let (pieces, free, reserved) = Default::default();
        Self { pieces, free, reserved, placement: Placement::expendable(), store }
    }

    /// Takes a slab of one line, for good.
    pub fn add_room(&mut self, slab: Slab) {
        self.free.extend(places_in(slab));
    }

    /// Moves to the slabs that `replace` gives for some of its own. Their pieces are then sent again.
    pub fn replace_slabs(&mut self, mut replace: impl FnMut(Slab) -> Option<Slab>) {
        let mut answers = BTreeMap::new();
        let mut successor = |slab| *answers.entry(slab).or_insert_with(|| replace(slab));
        for ((slab, _), fingerprint) in self.pieces.values_mut() {
            if let Some(new) = successor(*slab) {
                (*slab, *fingerprint) = (new, None);
            }
        }
        self.free = self.free.iter().map(|&(slab, offset)| (successor(slab).unwrap_or(slab), offset)).collect();
        self.reserved = self.reserved.iter().map(|&slab| successor(slab).unwrap_or(slab)).collect();
    }

    /// Drops the pieces with these keys.
    pub fn forget(&mut self, keys: Range<Key>) {
        self.free.extend(self.pieces.extract_if(keys, |_, _| true).map(|(_, (place, _))| place));
        self.release_empty_slabs();
    }

    fn release_empty_slabs(&mut self) {
        let is_empty = |slab: &Slab| places_in(*slab).all(|place| self.free.contains(&place));
        let empty: Vec<_> = self.reserved.extract_if(.., is_empty).collect();
        if !empty.is_empty() {
            empty.iter().copied().flat_map(places_in).for_each(|place| _ = self.free.remove(&place));
            self.store.release(&empty);
        }
    }

    /// Finds a place for each of the `sources`, and forgets all other pieces.
    pub fn arrange<Source>(
        &mut self,
        sources: BTreeMap<Key, Source>,
    ) -> Result<impl Iterator<Item = Piece<'_, (Key, Source)>>, Refused> {
        self.free.extend(self.pieces.extract_if(.., |key, _| !sources.contains_key(key)).map(|(_, (place, _))| place));
        let lacking = (sources.len() - self.pieces.len()).saturating_sub(self.free.len()).div_ceil(SLAB_PIECES);
        if lacking > 0 {
            for slab in self.store.reserve(&vec![LINE_BYTES as u64; lacking], &mut self.placement)? {
                self.reserved.insert(slab);
                self.add_room(slab);
            }
        }
        for &key in sources.keys() {
            self.pieces.entry(key).or_insert_with(|| (self.free.pop_first().expect("there is room for all"), None));
        }
        self.release_empty_slabs();
        let pieces = sources.into_iter().zip(self.pieces.values_mut());
        Ok(pieces.map(|(source, (place, fingerprint))| Piece { source, place: *place, fingerprint }))
    }
}
