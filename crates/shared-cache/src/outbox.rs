//! Dirty sectors on their way to the lenders, in one request for each slab. A request's memory serves many.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use farside_abi::SECTOR_BYTES;
use farside_critical::Critical;

use crate::ring::{AHEAD_SECTORS, BLOCK_WAYS, Ring, SectorRef};
use crate::sector::{PARTS, Sector, Tag};

#[derive(Default)]
pub(crate) struct Outbox {
    /// Transfers that have ended. A thread takes the lock only while its signals are blocked.
    spares: Mutex<Vec<Transfer>>,
    sectors_in_flight: AtomicUsize,
}

impl Outbox {
    fn spares(&self) -> MutexGuard<'_, Vec<Transfer>> {
        self.spares.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn free(&self) {
        self.spares().clear();
    }

    pub fn sectors_in_flight(&self) -> usize {
        self.sectors_in_flight.load(Relaxed)
    }

    /// Copies out the dirty parts of the sectors in these ways, if they may be sent now. From then on others may be waiting for the requests.
    pub fn pack(&'static self, ring: Ring, ways: &[u32], place: impl Fn(usize) -> Option<(u32, u32)>) -> Vec<Transfer> {
        // By slab: one more than the position of its transfer, or zero.
        let (critical, mut positions, mut transfers) = (Critical::begin(), Vec::new(), Vec::new());
        for (index, &way) in ways.iter().enumerate() {
            ways.get(index + AHEAD_SECTORS).inspect(|&&later| ring.prefetch_to_write(later));
            let sector = SectorRef { way, id: ring.way(way).tag().id() };
            let Some((slab, start)) = Some(Tag(sector.id).address()).filter(|&at| at != 0).and_then(&place) else {
                continue;
            };
            positions.resize(positions.len().max(slab as usize + 1), 0);
            if positions[slab as usize] == 0 {
                transfers.push(self.transfer(ring, slab));
                positions[slab as usize] = transfers.len();
            }
            transfers[positions[slab as usize] - 1].add(sector, start, &critical);
        }
        transfers.retain(|transfer| !transfer.sectors.is_empty());
        self.sectors_in_flight.fetch_add(transfers.iter().map(|transfer| transfer.sectors.len()).sum(), Relaxed);
        transfers
    }

    fn transfer(&'static self, ring: Ring, slab: u32) -> Transfer {
        let (offsets, bytes, masks, sectors) = Default::default();
        let spare = self.spares().pop();
        Transfer { slab, ..spare.unwrap_or(Transfer { slab, offsets, bytes, masks, sectors, ring, outbox: self }) }
    }
}

/// One write-back of sectors of one slab, with its memory.
pub struct Transfer {
    /// The slab's number.
    pub slab: u32,
    /// One for each [part](crate::PART_BYTES).
    pub offsets: Vec<u32>,
    /// Those parts, in order.
    pub bytes: Vec<u8>,
    /// For each part, a bit for each byte that is to be written.
    pub masks: Vec<u16>,
    sectors: Vec<SectorRef>,
    ring: Ring,
    outbox: &'static Outbox,
}

impl Transfer {
    #[inline]
    fn add(&mut self, sector: SectorRef, start: u32, critical: &Critical) {
        // Nothing is allocated under a way's lock.
        self.offsets.reserve(PARTS);
        self.masks.reserve(PARTS);
        self.bytes.reserve(SECTOR_BYTES);
        self.sectors.reserve(1);
        if let Some(mut locked) = self.ring.way(sector.way).lock_if(critical, |tag| tag.id() == sector.id)
            && let Some(parts) = locked.begin_write_back()
        {
            self.sectors.push(sector);
            for (offset, bytes, mask) in parts {
                self.offsets.push(start + u32::try_from(offset).expect("it lies in a sector"));
                self.bytes.extend_from_slice(&bytes);
                self.masks.push(mask);
            }
        }
    }

    /// Lets the sectors be written back again, or replaced.
    pub fn written(self) {
        self.end_write(|sector| sector.end_write_back());
    }

    /// Makes the sectors dirty again, as their write-back has failed.
    pub fn not_written(self) {
        self.end_write(|sector| sector.fail_write_back());
    }

    fn end_write(mut self, end: impl Fn(&mut Sector)) {
        let critical = Critical::begin();
        self.sectors.iter().take(AHEAD_SECTORS).for_each(|first| self.ring.prefetch_to_write(first.way));
        for (index, sector) in self.sectors.iter().enumerate() {
            self.sectors.get(index + AHEAD_SECTORS).inspect(|later| self.ring.prefetch_to_write(later.way));
            let locked = self.ring.way(sector.way).lock_if(&critical, |tag| tag.id() == sector.id);
            end(&mut locked.expect("a sector keeps its way while it is being written back"));
        }
        self.outbox.sectors_in_flight.fetch_sub(self.sectors.len(), Relaxed);
        // Otherwise all spares would grow to the size of the largest.
        if self.sectors.capacity() <= (4 * self.sectors.len()).min(BLOCK_WAYS) {
            self.offsets.clear();
            self.bytes.clear();
            self.masks.clear();
            self.sectors.clear();
            self.outbox.spares().push(self);
        }
    }
}
