//! Dirty sectors on their way to the lenders. A *batch* of them is sorted by slab, and sent in one request for each.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use farside_critical::Critical;

use crate::by_slab::BySlab;
use crate::ring::{AHEAD_SECTORS, BLOCK_WAYS, Ring, SectorRef};
use crate::sector::{PART_BYTES, Sector};

/// A look at a way takes a few cycles, so a scan has the processor prefetch further ahead than other loops do.
const SCAN_AHEAD_WAYS: u32 = 32;

#[derive(Default)]
pub(crate) struct Outbox {
    /// The memory of large batches that have ended. A thread takes the lock only while its signals are blocked.
    spares: Mutex<Vec<Parts>>,
    /// Those of all batches that have not wholly ended.
    sectors_in_flight: AtomicUsize,
}

/// A sector that was dirty a moment ago, and its place on the lenders.
struct Dirty {
    sector: SectorRef,
    slab: u32,
    offset: u32,
}

/// The dirty parts of some sectors. A sector's parts lie side by side, at the same positions of the last four vectors.
#[derive(Default)]
struct Parts {
    dirty: Vec<Dirty>,
    by_slab: BySlab,
    ways: Vec<u32>,
    offsets: Vec<u32>,
    bytes: Vec<[u8; PART_BYTES]>,
    masks: Vec<u16>,
}

/// Parts that have been packed. The transfers share them.
struct Batch {
    parts: Parts,
    ring: Ring,
    outbox: &'static Outbox,
}

impl Outbox {
    fn spares(&self) -> MutexGuard<'_, Vec<Parts>> {
        self.spares.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn free(&self) {
        self.spares().clear();
    }

    pub fn sectors_in_flight(&self) -> usize {
        self.sectors_in_flight.load(Relaxed)
    }

    /// Copies out the dirty parts of the sectors in these ways, if they may be sent now. From then on others may be waiting for the requests.
    pub fn pack(
        &'static self,
        ring: Ring,
        ways: impl Iterator<Item = u32>,
        place: impl Fn(usize) -> Option<(u32, u32)>,
    ) -> Vec<Transfer> {
        let mut parts = self.spares().pop().unwrap_or_default();
        parts.find_dirty(ring, ways, place);
        parts.copy_out(ring);
        self.sectors_in_flight.fetch_add(parts.dirty.len(), Relaxed);
        let batch = Arc::new(Batch { parts, ring, outbox: self });
        let transfer = |(slab, positions)| Transfer { slab, positions, batch: Arc::clone(&batch) };
        batch.parts.by_slab.taken().map(transfer).collect()
    }
}

impl Parts {
    /// Lists the sectors that have something to send, and makes room for their parts.
    fn find_dirty(&mut self, ring: Ring, ways: impl Iterator<Item = u32>, place: impl Fn(usize) -> Option<(u32, u32)>) {
        ways.for_each(|way| {
            ring.prefetch(way + SCAN_AHEAD_WAYS);
            let tag = ring.way(way).tag();
            if tag.parts_to_send() > 0
                && let Some((slab, offset)) = place(tag.address())
            {
                self.by_slab.count(slab, tag.parts_to_send());
                self.dirty.push(Dirty { sector: SectorRef { way, id: tag.id() }, slab, offset });
            }
        });
        let count = self.by_slab.lay_out().max(self.ways.len());
        self.ways.resize(count, 0);
        self.offsets.resize(count, 0);
        self.bytes.resize(count, [0; PART_BYTES]);
        self.masks.resize(count, 0);
    }

    /// Begins those sectors' write-backs. One that has meanwhile got more dirty parts than there is room for stays dirty.
    fn copy_out(&mut self, ring: Ring) {
        let critical = Critical::begin();
        for (index, &Dirty { sector, slab, offset: start }) in self.dirty.iter().enumerate() {
            if let Some(later) = self.dirty.get(index + AHEAD_SECTORS) {
                ring.prefetch_to_write(later.sector.way);
            }
            if let Some(mut locked) = ring.way(sector.way).lock_if(&critical, |tag| tag.id() == sector.id)
                && let Some(first) = self.by_slab.take(slab, locked.tag.parts_to_send())
                && let Some(parts) = locked.begin_write_back()
            {
                for (position, (offset, bytes, mask)) in (first as usize..).zip(parts) {
                    self.ways[position] = sector.way;
                    self.offsets[position] = start + u32::try_from(offset).expect("it lies in a sector");
                    self.bytes[position] = bytes;
                    self.masks[position] = mask;
                }
            }
        }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        let mut parts = std::mem::take(&mut self.parts);
        self.outbox.sectors_in_flight.fetch_sub(parts.dirty.len(), Relaxed);
        // A recall's few sectors may have used a large spare. Keeping only one such bounds the spares by what was in flight at once.
        let mut spares = self.outbox.spares();
        if spares.is_empty() || parts.dirty.len() >= BLOCK_WAYS.max(parts.dirty.capacity() / 4) {
            parts.dirty.clear();
            parts.by_slab.clear();
            spares.push(parts);
        }
    }
}

/// One write-back of sectors of one slab. What it shows stays where it is until it has ended, which must be with signals blocked.
pub struct Transfer {
    /// The slab's number.
    pub slab: u32,
    positions: Range<usize>,
    batch: Arc<Batch>,
}

impl Transfer {
    /// The offset of each [part](crate::PART_BYTES).
    pub fn offsets(&self) -> &[u32] {
        &self.batch.parts.offsets[self.positions.clone()]
    }

    /// The parts' bytes, in order.
    pub fn bytes(&self) -> &[u8] {
        self.batch.parts.bytes[self.positions.clone()].as_flattened()
    }

    /// For each part, a bit for each byte that is to be written.
    pub fn masks(&self) -> &[u16] {
        &self.batch.parts.masks[self.positions.clone()]
    }

    /// Lets the sectors be written back again, or replaced.
    pub fn written(self) {
        self.end_write(|sector| sector.end_write_back());
    }

    /// Makes the sectors dirty again, as their write-back has failed.
    pub fn not_written(self) {
        self.end_write(|sector| sector.fail_write_back());
    }

    fn end_write(self, end: impl Fn(&mut Sector)) {
        let (critical, ring) = (Critical::begin(), self.batch.ring);
        let ways = self.batch.parts.ways[self.positions].chunk_by(u32::eq).map(|parts| parts[0]);
        let mut later = ways.clone();
        later.by_ref().take(AHEAD_SECTORS).for_each(|way| ring.prefetch_to_write(way));
        for way in ways {
            if let Some(later) = later.next() {
                ring.prefetch_to_write(later);
            }
            let locked = ring.way(way).lock_if(&critical, |tag| !tag.is_idle());
            end(&mut locked.expect("a sector keeps its way while it is being written back"));
        }
    }
}
