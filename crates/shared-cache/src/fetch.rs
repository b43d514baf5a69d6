//! The sectors of one round, sorted by slab, with the memory for their reply. That memory serves many rounds.

use std::sync::{Mutex, MutexGuard, PoisonError};

use farside_abi::SECTOR_BYTES;
use farside_critical::Critical;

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
        spare.unwrap_or_else(|| {
            let (wanted, slabs, ends, offsets, reply) = Default::default();
            Fetch { ring, spares: self, wanted, slabs, ends, offsets, reply }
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
    slabs: Vec<u32>,
    /// By slab: how many sectors it has; after the sort, where they end.
    ends: Vec<u32>,
    offsets: Vec<u32>,
    reply: Vec<[u8; SECTOR_BYTES]>,
}

impl Fetch {
    #[inline]
    pub(crate) fn add(&mut self, sector: SectorRef, (slab, offset): (u32, u32)) {
        if self.ends.get(slab as usize).is_none_or(|&count| count == 0) {
            self.ends.resize(self.ends.len().max(slab as usize + 1), 0);
            self.slabs.push(slab);
        }
        self.ends[slab as usize] += 1;
        self.wanted.push(Wanted { sector, slab, place: offset });
    }

    /// A counting sort. Returns how many sectors there are.
    pub(crate) fn sort(&mut self) -> usize {
        self.slabs.iter().fold(0, |start, &slab| start + std::mem::replace(&mut self.ends[slab as usize], start));
        let count = self.wanted.len();
        self.offsets.resize(self.offsets.len().max(count), 0);
        self.reply.resize(self.offsets.len(), [0; SECTOR_BYTES]);
        for Wanted { slab, place, .. } in &mut self.wanted {
            let next = &mut self.ends[*slab as usize];
            self.offsets[*next as usize] = std::mem::replace(place, *next);
            *next += 1;
        }
        count
    }

    /// Each slab, with the offsets of its sectors and the room for them. Neither moves when the fetch does.
    pub fn gathers(&mut self) -> impl Iterator<Item = (u32, &[u32], &mut [u8])> {
        let (mut offsets, mut reply, ends, mut done) = (&self.offsets[..], &mut self.reply[..], &self.ends, 0);
        self.slabs.iter().map(move |&slab| {
            let count = (ends[slab as usize] - std::mem::replace(&mut done, ends[slab as usize])) as usize;
            let both = offsets.split_off(..count).zip(reply.split_off_mut(..count));
            both.map(|(offsets, room)| (slab, offsets, room.as_flattened_mut())).expect("it has been sorted")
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
        self.slabs.drain(..).for_each(|slab| self.ends[slab as usize] = 0);
        self.spares.lock().push(self);
    }
}
