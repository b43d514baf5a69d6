//! Sectors on their way from and to the lenders, in one request for each slab.

use std::ptr::{slice_from_raw_parts, slice_from_raw_parts_mut};

use farside_abi::SECTOR_BYTES;
use farside_critical::Critical;
use farside_store::{Class, Op, Slab};

use super::foresight::Want;
use super::ring::BLOCK_WAYS;
use super::table::Refusal;
use super::way::Tag;
use crate::Cache;
use crate::address::narrow;
use crate::lane::{Purpose, Ticket};
use crate::parcel::{PART_BYTES, Parcel, Stay};
use crate::patience::Patience;
use crate::protocol::Intent;
use crate::sys::SignalMask;

/// How many sectors ahead the processor is asked to prefetch.
const AHEAD: usize = 12;
/// A thread cleans at most so many blocks at a time, and at most this fraction of the ring.
const MOST_BATCH_BLOCKS: usize = 32;
const BATCH_DIVISOR: usize = 16;
/// Ways are cleaned so many eighths of a lap ahead of the hand: after their windows, and in time for the answer.
const CLEANING_EIGHTHS: usize = 3;

/// Stays, sorted by the slabs of their sectors.
#[derive(Default)]
struct Parcels {
    /// By slab: one more than the position of its parcel, or zero.
    positions: Vec<u32>,
    parcels: Vec<(Slab, Parcel)>,
    count: usize,
}

impl Parcels {
    /// The place is right if the stay lasts: a line that has sectors keeps its place.
    #[inline]
    fn add(&mut self, cache: &Cache, stay: Stay) {
        let Some((slab, offset)) = cache.place(Tag(stay.name).address()) else { return };
        let position = match self.positions.get(slab.0 as usize) {
            Some(&position @ 1..) => position,
            _ => self.begin(slab),
        };
        let parcel = &mut self.parcels[position as usize - 1].1;
        parcel.stays.push(stay);
        parcel.offsets.push(offset);
        self.count += 1;
    }

    #[cold]
    fn begin(&mut self, slab: Slab) -> u32 {
        const FIRST_CAPACITY: usize = 256;
        let (stays, offsets) = (Vec::with_capacity(FIRST_CAPACITY), Vec::with_capacity(FIRST_CAPACITY));
        self.parcels.push((slab, Parcel { stays, offsets, ..Parcel::default() }));
        self.positions.resize(self.positions.len().max(slab.0 as usize + 1), 0);
        self.positions[slab.0 as usize] = narrow(self.parcels.len());
        narrow(self.parcels.len())
    }
}

impl Cache {
    /// Gives each sector a way, sharing its line if need be, and starts to fetch those that need it; the others are spared
    /// for a while. Adds a ticket for each request, and returns how many sectors it has asked for.
    pub fn fetch_sectors(&self, wants: &[Want], tickets: &mut Vec<Ticket>) -> usize {
        let (_signals, table, mut parcels) = (SignalMask::block(), &self.sectors.table, Parcels::default());
        table.adopt_memo();
        let (memo, hand) = (table.memo(), table.ring.hand());
        for (index, &want) in wants.iter().enumerate() {
            if let Some(later) = wants.get(index + AHEAD) {
                table.index.prefetch(later.address());
                table.memos.prefetch(memo, later.address());
            }
            let address = want.address();
            if let Some((way, note)) = table.guess(memo, address)
                && way.tag().is_for(address)
                && (!want.fetches() || way.is_whole() || note.was_asked_for() && !want.insists())
            {
                self.spare(note.way(), hand);
                continue;
            }
            let Some(stay) = self.stay_of(address) else { continue };
            let is_needed = want.fetches() && !table.ring.way(stay.way).is_whole();
            table.memos.note(memo, address, stay.way, is_needed);
            if is_needed {
                parcels.add(self, stay);
            }
        }
        self.note_use();

        let mut lane = self.lane().lock();
        for (slab, mut parcel) in parcels.parcels {
            parcel.bytes.reserve_exact(parcel.stays.len() * SECTOR_BYTES);
            let into = slice_from_raw_parts_mut(parcel.bytes.as_mut_ptr(), parcel.stays.len() * SECTOR_BYTES);
            let op = Op::Gather { width: narrow(SECTOR_BYTES), offsets: &raw const parcel.offsets[..], into };
            // SAFETY: the request owns the parcel, whose vectors stay where they are.
            tickets.push(unsafe { lane.submit(slab, Class::Demand, op, Purpose::FetchSectors(Box::new(parcel))) });
        }
        lane.flush();
        parcels.count
    }

    /// The stay of an address's sector, which begins now if need be. `None` if the address is to be used in place.
    #[inline]
    pub(super) fn stay_of(&self, address: usize) -> Option<Stay> {
        let mut refusals = (0, Patience::default());
        loop {
            match self.share(address).then(|| self.sectors.table.find_or_add(address, || self.is_shared(address)))? {
                Ok(stay) => return Some(stay),
                Err(refusal) => self.make_way(address, refusal, &mut refusals),
            }
        }
    }

    /// Takes a step towards a way for an address, which has been refused one so often already.
    #[cold]
    fn make_way(&self, address: usize, refusal: Refusal, (count, patience): &mut (usize, Patience)) {
        let table = &self.sectors.table;
        *count += 1;
        match refusal {
            Refusal::Unshared => {}
            Refusal::NoBlock => self.take_block(),
            Refusal::NoEntry => {
                let mut ways: Vec<_> = table.index.set_of(address).ways().collect();
                let hand = table.ring.hand();
                ways.sort_unstable_by_key(|&way| way.wrapping_sub(hand));
                if !ways.iter().any(|&way| self.try_to_vacate(way, |_| true)) {
                    self.send_sectors(ways);
                    self.help_writes(patience);
                }
            }
        }
        if count.is_multiple_of(self.batch_blocks()) {
            self.help_writes(patience);
        }
    }

    fn batch_blocks(&self) -> usize {
        (self.sectors.table.ring.len() / BLOCK_WAYS / BATCH_DIVISOR).min(MOST_BATCH_BLOCKS)
    }

    /// Whoever moves the hand into a new batch of blocks cleans the batch that lies some way ahead.
    fn take_block(&self) {
        let (table, batch) = (&self.sectors.table, self.batch_blocks() as u64);
        let count = table.take_block();
        if count.is_multiple_of(batch) {
            let first = count + (table.ring.len() / BLOCK_WAYS * CLEANING_EIGHTHS / 8) as u64;
            self.send_sectors((first..first + batch).flat_map(|count| table.ring.block(count)));
        }
    }

    /// Sends the dirty sectors among those in some ways, once this thread's earlier writes have completed.
    fn send_sectors(&self, ways: impl IntoIterator<Item = u32>) {
        let (_signals, ring, mut parcels) = (SignalMask::block(), &self.sectors.table.ring, Parcels::default());
        for way in ways {
            ring.prefetch(way + narrow(2 * AHEAD), Intent::Read);
            let tag = ring.way(way).tag();
            if tag.has(Tag::DIRTY) {
                parcels.add(self, Stay { way, name: tag.name() });
            }
        }
        if parcels.count == 0 {
            return;
        }
        self.finish_own_writes();
        parcels.parcels.iter_mut().for_each(|(_, parcel)| self.pack(parcel));

        let mut lane = self.lane().lock();
        for (slab, parcel) in parcels.parcels.into_iter().filter(|(_, parcel)| !parcel.stays.is_empty()) {
            let from = &raw const parcel.bytes[..];
            let is_partial = parcel.masks.iter().any(|&mask| mask != u16::MAX);
            let mask = is_partial.then(|| slice_from_raw_parts(parcel.masks.as_ptr().cast(), from.len() / 8));
            let op = Op::Scatter { width: narrow(PART_BYTES), offsets: &raw const parcel.offsets[..], from, mask };
            // SAFETY: the request owns the parcel, whose vectors stay where they are.
            unsafe { lane.submit(slab, Class::WriteBack, op, Purpose::SendSectors(Box::new(parcel))) };
        }
        lane.flush();
    }

    /// Copies in the sectors that may be sent, and leaves out the others. From now on others may be waiting for them.
    fn pack(&self, parcel: &mut Parcel) {
        /// Room is made for so many parts of each sector at first.
        const USUAL_PARTS: usize = 2;
        let (ring, critical) = (&self.sectors.table.ring, Critical::begin());
        let Parcel { stays, offsets, .. } = std::mem::take(parcel);
        parcel.stays.reserve_exact(stays.len());
        parcel.offsets.reserve_exact(USUAL_PARTS * stays.len());
        parcel.bytes.reserve_exact(USUAL_PARTS * stays.len() * PART_BYTES);
        parcel.masks.reserve_exact(USUAL_PARTS * stays.len());
        for (index, (&stay, start)) in stays.iter().zip(offsets).enumerate() {
            stays.get(index + AHEAD).inspect(|later| ring.prefetch(later.way, Intent::Write));
            if let Some(mut sector) = ring.way(stay.way).lock_if(&critical, |tag| tag.name() == stay.name)
                && let Some(parts) = sector.begin_send()
            {
                parcel.stays.push(stay);
                for (offset, bytes, mask) in parts {
                    parcel.offsets.push(start + narrow(offset));
                    parcel.bytes.extend_from_slice(bytes);
                    parcel.masks.push(mask);
                }
            }
        }
    }

    /// Takes in a completed fetch.
    pub(crate) fn sectors_fetched(&self, mut parcel: Parcel) {
        let (ring, critical) = (&self.sectors.table.ring, Critical::begin());
        // SAFETY: the reply has filled the room that was reserved for it.
        unsafe { parcel.bytes.set_len(parcel.stays.len() * SECTOR_BYTES) };
        for (index, (stay, reply)) in parcel.stays.iter().zip(parcel.bytes.as_chunks().0).enumerate() {
            parcel.stays.get(index + AHEAD).inspect(|later| ring.prefetch(later.way, Intent::Write));
            if let Some(mut sector) = ring.way(stay.way).lock_if(&critical, |tag| tag.address() != 0) {
                sector.learn(stay.name, reply);
            }
        }
    }

    /// Takes in a completed write-back.
    pub(crate) fn sectors_sent(&self, parcel: &Parcel) {
        let (ring, critical) = (&self.sectors.table.ring, Critical::begin());
        for (index, stay) in parcel.stays.iter().enumerate() {
            parcel.stays.get(index + AHEAD).inspect(|later| ring.prefetch(later.way, Intent::Write));
            let sector = ring.way(stay.way).lock_if(&critical, |tag| tag.name() == stay.name);
            sector.expect("a sector stays while it is being sent").end_send();
        }
    }

    /// Vacates a way whose sector's address `is_meant`, if it is idle. False if that sector stays.
    fn try_to_vacate(&self, way: u32, is_meant: impl Fn(usize) -> bool) -> bool {
        let (table, critical) = (&self.sectors.table, Critical::begin());
        let guard = table.ring.way(way).lock_if(&critical, |tag| tag.address() != 0 && is_meant(tag.address()));
        guard.is_none_or(|mut guard| table.vacate(way, &mut guard))
    }

    /// Takes every sector whose address `is_meant` out of `ways`, by way of the lenders if it is dirty. The caller has
    /// stopped new ones from coming, and gives up as soon as that no longer `holds`.
    pub(super) fn empty_ways(&self, mut ways: Vec<u32>, is_meant: impl Fn(usize) -> bool, holds: impl Fn() -> bool) {
        let mut patience = Patience::default();
        loop {
            let before = ways.len();
            ways.retain(|&way| !self.try_to_vacate(way, &is_meant));
            if ways.is_empty() || !holds() {
                return;
            }
            ways.chunks(self.batch_blocks() * BLOCK_WAYS).for_each(|batch| self.send_sectors(batch.iter().copied()));
            self.finish_own_writes();
            if ways.len() == before {
                self.help_writes(&mut patience);
            }
        }
    }

    fn finish_own_writes(&self) {
        // Only those in flight now: another thread on this lane may keep adding more.
        let writes: Vec<_> = self.lane().lock().writes().collect();
        writes.into_iter().for_each(Ticket::finish);
    }
}
