//! The copies of a growth log, which are made a batch at a time.
//!
//! Each sector that a copy reads or writes gets a local *image*, and those that are read are fetched. The batch's stores and copies
//! are then replayed on the images, in program order. What the copies have written is sent from there.
//!
//! The stores are sent separately, and may arrive before or after the images. So a store that has an image is first given the
//! image's final bytes: wherever two writes of one batch overlap, they then agree.

use std::ops::Range;

use farside_abi::{GatherEntry, INDEX_FACTOR, SECTOR_BYTES};
use farside_cache::Cache;

use super::stores::Stores;
use crate::buffers::memory::{Array, BufferMemory};
use crate::buffers::outbox::{Element, Outbox};
use crate::buffers::{copy, narrow};
use crate::counters::Counters;
use crate::gather::records::Records;
use crate::job::Job;

/// The most images of a batch. More would not stay in the processor's cache.
const MAX_IMAGES: usize = 8 << 10;
/// The index is sparse, since most stores look for an image in vain.
const BUCKETS_PER_IMAGE: usize = 8;

/// A sector's bytes, and a mark for each that a copy has written.
type Image = [[u8; SECTOR_BYTES]; 2];

struct Copy {
    /// How many of the batch's stores came before it.
    stores: usize,
    from: Range<usize>,
    to: usize,
}

/// The part of a store that lies in one image.
struct Hit {
    store: u32,
    bytes: u32,
    in_log: usize,
    in_image: usize,
}

pub(super) struct Copies {
    cache: &'static Cache,
    logged: Vec<Copy>,
    /// No more images than this are needed for them.
    reserved: usize,
    /// For each image, its sector.
    sectors: Vec<GatherEntry>,
    images: Array<Image>,
    /// With linear probing. Each is one more than an image's position, or zero.
    buckets: Array<u16>,
    hits: Vec<Hit>,
    outbox: Outbox,
    records: Records,
    /// Last, so that it outlives the requests.
    _records_memory: BufferMemory,
}

fn sectors_of(range: Range<usize>) -> impl Iterator<Item = usize> {
    (range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES)).map(|number| number * SECTOR_BYTES)
}

/// How many of these bytes lie in the sector that they start in.
fn first_bytes(address: usize, bytes: usize) -> usize {
    bytes.min(SECTOR_BYTES - address % SECTOR_BYTES)
}

impl Copies {
    pub fn new(job: &Job, bytes: usize, counters: &'static Counters) -> Option<Self> {
        // The reply and the outbox take about twice as much as an image. A copy needs at least four.
        let capacity: usize = 1 << (bytes / (3 * size_of::<Image>())).clamp(4, MAX_IMAGES).ilog2();
        let memory = BufferMemory::new(job, Records::bytes_for(capacity, SECTOR_BYTES, false))?;
        Some(Self {
            cache: job.cache,
            logged: Vec::new(),
            reserved: 0,
            sectors: Vec::new(),
            images: Array::new(job, capacity)?,
            buckets: Array::new(job, BUCKETS_PER_IMAGE * capacity)?,
            hits: Vec::new(),
            outbox: Outbox::new(job, capacity, SECTOR_BYTES, Some(SECTOR_BYTES), counters)?,
            // SAFETY: the memory is dropped after the records.
            records: unsafe { Records::new(job, memory.address(), capacity, SECTOR_BYTES, false, counters) }?,
            _records_memory: memory,
        })
    }

    pub fn capacity_bytes(&self) -> usize {
        self.images.len() * SECTOR_BYTES
    }

    /// Logs as much of a copy as there is room for, after so many stores. Returns that length.
    pub fn push(&mut self, stores: usize, from: Range<usize>, to: usize) -> usize {
        let bytes = from.len().min(((self.images.len() - self.reserved) / 2).saturating_sub(1) * SECTOR_BYTES);
        if bytes > 0 {
            let from = from.start..from.start + bytes;
            self.reserved += sectors_of(from.clone()).count() + sectors_of(to..to + bytes).count();
            self.logged.push(Copy { stores, from, to });
        }
        bytes
    }

    /// Makes the logged copies in the images. All earlier batches have reached their home.
    pub fn make(&mut self, stores: &Stores) {
        if self.logged.is_empty() {
            return;
        }
        let mut logged = std::mem::take(&mut self.logged);
        logged.iter().flat_map(|copy| sectors_of(copy.from.clone())).for_each(|sector| self.add_image(sector));
        let sources = self.sectors.len();
        self.records.request(&mut self.sectors, drop);
        self.cache.lane().flush();
        let targets = logged.iter().flat_map(|copy| sectors_of(copy.to..copy.to + copy.from.len()));
        targets.for_each(|sector| self.add_image(sector));
        self.find_hits(stores);
        self.receive(sources);

        let mut hits = self.hits.iter().peekable();
        // SAFETY: a hit's bytes lie in one entry of the log and in one image, and every sector of a copy has an image.
        unsafe {
            let store = |hit: &Hit| copy(hit.in_log, hit.in_image, hit.bytes as usize);
            for logged in logged.drain(..) {
                std::iter::from_fn(|| hits.next_if(|hit| (hit.store as usize) < logged.stores)).for_each(store);
                self.replay(logged);
            }
            hits.for_each(store);
            self.hits.drain(..).for_each(|hit| copy(hit.in_image, hit.in_log, hit.bytes as usize));
        }
        self.logged = logged;
    }

    /// Sends what `make` has made, and forgets the images.
    pub fn send(&mut self) {
        if self.sectors.is_empty() {
            return;
        }
        let images = self.sectors.iter().zip(self.images.iter());
        let elements = images.map(|(sector, image)| Element { address: sector.record, data: image.as_ptr() as usize });
        // SAFETY: there is room for every image, and the program has copied the marked bytes.
        unsafe { self.outbox.send(elements) };
        self.sectors.clear();
        self.buckets.fill(0);
        self.reserved = 0;
    }

    /// Returns once everything sent has reached its home.
    pub fn wait(&mut self) {
        self.outbox.wait();
    }

    /// The position of a sector's image, or else the bucket for it.
    #[inline]
    fn find(&self, sector: usize) -> Result<usize, usize> {
        let mut bucket = sector.wrapping_mul(INDEX_FACTOR) >> (usize::BITS - self.buckets.len().ilog2());
        while let Some(position) = usize::from(self.buckets[bucket]).checked_sub(1) {
            if self.sectors[position].record == sector {
                return Ok(position);
            }
            bucket = (bucket + 1) & (self.buckets.len() - 1);
        }
        Err(bucket)
    }

    /// Where an address's byte is in its image, if it has one.
    #[inline]
    fn in_image(&self, address: usize) -> Option<usize> {
        let position = self.find(address - address % SECTOR_BYTES).ok()?;
        Some(self.images.as_ptr() as usize + position * size_of::<Image>() + address % SECTOR_BYTES)
    }

    #[inline]
    fn add_image(&mut self, sector: usize) {
        if let Err(bucket) = self.find(sector) {
            self.images[self.sectors.len()][1].fill(0);
            self.sectors.push(GatherEntry { record: sector, place: 0 });
            self.buckets[bucket] = u16::try_from(self.sectors.len()).expect("images are few");
        }
    }

    fn find_hits(&mut self, stores: &Stores) {
        for (store, logged) in (0..).zip(stores.iter()) {
            let mut address = logged.far.start;
            while address < logged.far.end {
                let bytes = first_bytes(address, logged.far.end - address);
                if let Some(in_image) = self.in_image(address) {
                    let in_log = logged.data + (address - logged.far.start);
                    self.hits.push(Hit { store, bytes: narrow(bytes), in_log, in_image });
                }
                address += bytes;
            }
        }
    }

    /// Fills the first images. If a read has failed, page faults try again, and end the job if the bytes are out of reach.
    fn receive(&mut self, count: usize) {
        self.records.wait();
        let has_failed = self.records.has_failed();
        for (sector, image) in self.sectors[..count].iter().zip(self.images.iter_mut()) {
            let from = if has_failed { sector.record } else { sector.place };
            // SAFETY: a sector's bytes are at its place, and any far address that is claimed may be read.
            unsafe { copy(from, image.as_mut_ptr() as usize, SECTOR_BYTES) };
        }
        self.records.clear();
    }

    /// # Safety
    ///
    /// Nothing borrows the images.
    #[inline]
    unsafe fn replay(&self, Copy { mut from, mut to, .. }: Copy) {
        while !from.is_empty() {
            let bytes = first_bytes(to, first_bytes(from.start, from.len()));
            let [source, target] = [from.start, to].map(|at| self.in_image(at).expect("`make` has added it"));
            // SAFETY: both ranges lie within an image, and are apart as the far ones are.
            unsafe {
                copy(source, target, bytes);
                ((target + SECTOR_BYTES) as *mut u8).write_bytes(u8::MAX, bytes);
            }
            (from.start, to) = (from.start + bytes, to + bytes);
        }
    }
}
