//! The sectors of one round, sorted by slab, with the memory for their reply. That memory serves many rounds.

use std::sync::{Mutex, MutexGuard, PoisonError};

use farside_abi::SECTOR_BYTES;
use farside_critical::Critical;

use crate::by_slab::BySlab;
use crate::ring::{AHEAD_SECTORS, Ring, SectorRef};

/// Fetches that have ended. A thread takes the lock only while its signals are blocked.
#[derive(Default)]
pub(crate) struct Spares(Mutex<Vec<Fetch>>);

impl Spares {
    fn lock(&self) -> MutexGuard<'_, Vec<Fetch>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// A fetch of no sectors yet.
    pub fn take(&'static self, ring: Ring) -> Fetch {
        let spare = self.lock().pop();
        spare.unwrap_or_else(|| Fetch {
            ring,
            spares: self,
            wanted: Vec::new(),
            by_slab: BySlab::default(),
            offsets: Vec::new(),
            reply: Vec::new(),
        })
    }

    pub fn free(&self) {
        self.lock().clear();
    }
}

struct Wanted {
    sector: SectorRef,
    slab: u32,
    /// Its offset in the slab; after the sort, its position in the reply.
    place: u32,
}

/// A round of gathers, one for each slab.
pub struct Fetch {
    ring: Ring,
    spares: &'static Spares,
    /// In the order of their ways.
    wanted: Vec<Wanted>,
    by_slab: BySlab,
    offsets: Vec<u32>,
    reply: Vec<[u8; SECTOR_BYTES]>,
}

impl Fetch {
    #[inline]
    pub(crate) fn add(&mut self, sector: SectorRef, (slab, offset): (u32, u32)) {
        self.by_slab.count(slab, 1);
        self.wanted.push(Wanted { sector, slab, place: offset });
    }

    /// Sorts the sectors by slab, and returns how many there are.
    pub(crate) fn sort(&mut self) -> usize {
        let count = self.by_slab.lay_out();
        self.offsets.resize(self.offsets.len().max(count), 0);
        self.reply.resize(self.offsets.len(), [0; SECTOR_BYTES]);
        for Wanted { slab, place, .. } in &mut self.wanted {
            let position = self.by_slab.take(*slab, 1).expect("it has been counted");
            self.offsets[position as usize] = std::mem::replace(place, position);
        }
        count
    }

    /// Each slab, with the offsets of its sectors and the room for them. Neither moves when the fetch does.
    pub fn gathers(&mut self) -> impl Iterator<Item = (u32, &[u32], &mut [u8])> {
        let (offsets, mut reply) = (&self.offsets, &mut self.reply[..]);
        self.by_slab.taken().map(move |(slab, positions)| {
            let room = reply.split_off_mut(..positions.len()).expect("it has been sorted");
            (slab, &offsets[positions], room.as_flattened_mut())
        })
    }

    /// Fills the sectors if the reply has come.
    pub fn end(mut self, has_come: bool) {
        let critical = Critical::begin();
        for (index, &Wanted { sector, place, .. }) in self.wanted.iter().enumerate().filter(|_| has_come) {
            self.wanted.get(index + AHEAD_SECTORS).inspect(|later| self.ring.prefetch_to_write(later.sector.way));
            if let Some(mut locked) = self.ring.way(sector.way).lock_if(&critical, |tag| tag.address() != 0) {
                locked.fill(sector.id, &self.reply[place as usize]);
            }
        }
        self.wanted.clear();
        self.by_slab.clear();
        self.spares.lock().push(self);
    }
}
