//! The records of a hashed gather, and the index in which compiled code finds them, in one piece of memory.

use std::ops::Range;

use farside_abi::{GatherEntry, HashedState, INDEX_FACTOR, IndexHead, LINE_BYTES, TRACE_AHEAD};
use farside_cache::{Cache, Home};
use rustc_hash::FxHashSet;

use crate::buffers::memory::BufferMemory;
use crate::buffers::{copy, span};
use crate::counters::Counters;
use crate::gather::records::Records;
use crate::handle::AccessHandle;
use crate::job::Job;

/// The fewest buckets for each record. Nearly every probe then ends at its first, and the table still fits a
/// processor's own cache.
const BUCKETS_PER_RECORD: usize = 4;
/// Below this share of the buckets, emptying those in use one by one is quicker than zeroing all.
const SPARSE_DIVISOR: usize = 128;

pub(crate) struct HashedSet {
    record_bytes: usize,
    pub capacity: usize,
    head: *mut IndexHead,
    buckets: *mut [u16],
    /// Its `len` records in the order in which they were wanted, and then those that the runahead slice has noted in this round.
    list: *mut [GatherEntry],
    len: usize,
    /// How many of those have been looked for in the former set.
    heirs: usize,
    /// The numbers of the lines in which it has records that are used in place.
    in_place: FxHashSet<usize>,
    pub records: Records,
    /// Last, so that it outlives the requests.
    _memory: BufferMemory,
}

impl HashedSet {
    /// About the memory that each record needs, with its part of the outbox if the gather stores.
    pub fn bytes_per_record(record_bytes: usize, stores: bool) -> usize {
        let index_bytes = 3 * BUCKETS_PER_RECORD + size_of::<GatherEntry>();
        index_bytes + Records::bytes_for(1, record_bytes, stores) + if stores { 12 + 3 * record_bytes } else { 0 }
    }

    pub fn new(
        job: &Job,
        record_bytes: usize,
        stores: bool,
        capacity: usize,
        counters: &'static Counters,
    ) -> Option<Self> {
        let capacity = capacity.next_multiple_of(64);
        let bucket_count = (BUCKETS_PER_RECORD * capacity).next_power_of_two();
        let list = (size_of::<IndexHead>() + bucket_count * size_of::<u16>()).next_multiple_of(64);
        let records = list + (capacity + TRACE_AHEAD) * size_of::<GatherEntry>();
        let memory = BufferMemory::zeroed(job, records + Records::bytes_for(capacity, record_bytes, stores))?;
        let start = memory.address();
        let mut set = Self {
            record_bytes,
            capacity,
            head: start as *mut IndexHead,
            buckets: span(start + size_of::<IndexHead>(), bucket_count),
            list: span(start + list, capacity),
            len: 0,
            heirs: 0,
            in_place: FxHashSet::default(),
            // SAFETY: each part has its own bytes of `memory`, which is zeroed, and dropped last.
            records: unsafe { Records::new(job, start + records, capacity, record_bytes, stores, counters)? },
            _memory: memory,
        };
        set.begin_round();
        Some(set)
    }

    /// Points the access slots at the index.
    pub fn show_to(&self, handles: &[AccessHandle]) {
        let hashed = HashedState {
            index: self.head,
            shift: self.shift() as usize,
            mask: self.buckets.len() - 1,
            marks_distance: self.records.marks_distance(),
        };
        for handle in handles {
            handle.close_views();
            handle.edit(|slot| slot.buffer.hashed = hashed);
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many more records fit.
    pub fn room(&self) -> usize {
        self.capacity - self.len
    }

    #[inline]
    fn head(&mut self) -> &mut IndexHead {
        // SAFETY: the set owns it, and compiled code is not running.
        unsafe { &mut *self.head }
    }

    #[inline]
    fn buckets(&mut self) -> &mut [u16] {
        // SAFETY: as above.
        unsafe { &mut *self.buckets }
    }

    #[inline]
    fn list(&mut self) -> &mut [GatherEntry] {
        // SAFETY: as above.
        unsafe { &mut *self.list }
    }

    #[inline]
    fn shift(&self) -> u32 {
        usize::BITS - self.buckets.len().trailing_zeros()
    }

    /// The buckets that a probe for a record looks at.
    #[inline]
    fn probes(&self, record: usize) -> impl Iterator<Item = usize> + use<> {
        let (hash, mask) =
            ((record >> self.record_bytes.trailing_zeros()).wrapping_mul(INDEX_FACTOR), self.buckets.len() - 1);
        (hash >> self.shift()..).map(move |bucket| bucket & mask)
    }

    /// The record's entry, or else the vacant bucket where its number would go.
    #[inline]
    fn probe(&mut self, record: usize) -> Result<GatherEntry, usize> {
        let found = self.probes(record).find_map(|bucket| match usize::from(self.buckets()[bucket]) {
            0 => Some(Err(bucket)),
            number => Some(self.list()[number - 1]).filter(|entry| entry.record == record).map(Ok),
        });
        found.expect("most buckets are vacant")
    }

    /// Where a record's bytes are.
    #[inline]
    pub fn find(&mut self, record: usize) -> Option<usize> {
        self.probe(record).ok().map(|entry| entry.place).filter(|&place| place != 0)
    }

    /// Whether the line of a record that is used in place has been evicted, so that each use would fault.
    pub fn has_lost_a_record(&self, cache: &Cache) -> bool {
        self.in_place.iter().any(|number| cache.home(number * LINE_BYTES) != Home::Mapped)
    }

    /// Starts to write the marked bytes home. If there are any, it returns true and the set must be emptied.
    pub fn drain(&mut self) -> bool {
        // SAFETY: the set owns it.
        self.records.drain(unsafe { &(&*self.list)[..self.len] })
    }

    /// Overwrites the records that have just arrived with the copies that `former` has of them.
    pub fn inherit(&mut self, former: &mut Self) {
        let first = std::mem::replace(&mut self.heirs, self.len);
        if former.len == 0 {
            return;
        }
        self.records.unversioned |= former.records.unversioned;
        for number in first..self.len {
            let GatherEntry { record, place } = self.list()[number];
            if let Some(from) = former.find(record).filter(|&from| from != record && place != record) {
                // SAFETY: each place has a record's bytes.
                unsafe { copy(from, place, self.record_bytes) };
            }
        }
    }

    pub fn has_inherited(&self) -> bool {
        self.heirs == self.len
    }

    /// Forgets every record. The marked bytes have been drained, and no view may be left on a record.
    pub fn empty(&mut self) {
        self.records.clear();
        let listed = self.head().len;
        if listed < self.buckets.len() / SPARSE_DIVISOR {
            for number in 0..listed {
                let record = self.list()[number].record;
                self.probes(record).find(|&bucket| std::mem::take(&mut self.buckets()[bucket]) == 0);
            }
        } else {
            self.buckets().fill(0);
        }
        (self.len, self.heirs) = (0, 0);
        self.in_place.clear();
        self.begin_round();
    }

    fn begin_round(&mut self) {
        let list = self.list.cast::<GatherEntry>().wrapping_sub(1);
        *self.head() = IndexHead { list, len: self.len, ..IndexHead::default() };
    }

    /// Notes that the slice wants a record of `object`, and lets it note others by itself. False if that would not leave
    /// room for `spare` records.
    pub fn note(&mut self, record: usize, object: &Range<usize>, spare: usize) -> bool {
        let Err(bucket) = self.probe(record) else { return true };
        let (room, head) = (self.capacity - spare, *self.head());
        if head.len >= room {
            return false;
        }
        self.list()[head.len] = GatherEntry { record, place: 0 };
        self.buckets()[bucket] = u16::try_from(head.len + 1).expect("a set's records have short numbers");
        *self.head() = IndexHead { len: head.len + 1, room, low: object.start, span: object.len(), ..head };
        true
    }

    /// How many records this round has noted.
    pub fn noted(&mut self) -> usize {
        self.head().len - self.len
    }

    /// Notes `bytes` more after each noted record that follows on from one that is here, as in a long run of probes.
    pub fn note_onwards(&mut self, bytes: usize, spare: usize) {
        let (head, record_bytes) = (*self.head(), self.record_bytes);
        let object = head.low..head.low + head.span;
        for number in self.len..head.len {
            let record = self.list()[number].record;
            if object.contains(&record) && self.find(record - record_bytes).is_some() {
                let onwards = record + record_bytes..(record + record_bytes + bytes).min(object.end);
                onwards.step_by(record_bytes).for_each(|next| _ = self.note(next, &object, spare));
            }
        }
    }

    /// Requests the noted records. False if there are none.
    pub fn request(&mut self) -> bool {
        let round = self.len..self.head().len;
        // SAFETY: the set owns it, and nothing else refers to it.
        let notes = unsafe { &mut (&mut *self.list)[round] };
        if !notes.is_empty() {
            self.records.request(notes, |record| _ = self.in_place.insert(record / LINE_BYTES));
        }
        self.len += notes.len();
        self.begin_round();
        !notes.is_empty()
    }
}
