//! The bytes of a gather's records. Wants are sorted by slab, which gives each a position, and a reply lands at its
//! positions without being looked at. If the gather stores, each byte has a mark, and marked bytes drain.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::ops::Range;

use farside_abi::{GatherEntry, LINE_BYTES, PAGE_BYTES};
use farside_cache::{Class, Gather, Home, Homes, Object, Slab};
use rustc_hash::FxHashSet;

use super::shares::Shares;
use crate::buffers::by_slab::{BySlab, MAX_ELEMENTS};
use crate::buffers::outbox::{Element, Outbox};
use crate::buffers::transfer::{Settled, Transfer, settled, straddles};
use crate::buffers::{span, zero};
use crate::counters::Counters;
use crate::job::Job;

/// Between the two passes of the sort, a want's place holds its key above its offset in its slab. No address looks like this.
const KEY_SHIFT: u32 = 32;
/// A request is split once it is this many times the mean of its round, since a round lasts as long as its longest
/// reply.
const MAX_OVER_MEAN: usize = 3;
/// No request is split into pieces smaller than this, which would cost more to ask for than to send.
const SMALLEST_PIECE_BYTES: usize = 8 << 10;
/// A sort in one pass has paid if it leaves at most one want in this many to the other kind.
const MAX_LEFT_DIVISOR: usize = 8;
/// The most records in one buffer. Compiled code numbers them in 16 bits, and capacities are rounded up.
pub(super) const MAX_RECORDS: usize = 60 << 10;

pub(crate) struct Records {
    record_bytes: usize,
    capacity: usize,
    used: usize,
    transfer: Transfer,
    by_slab: BySlab,
    shares: Shares,
    offsets: *mut u32,
    data: usize,
    /// Where marked bytes drain, if the gather stores.
    outbox: Option<Outbox>,
    /// The numbers of the mapped lines that it has asked the cache to evict.
    retired: FxHashSet<usize>,
    /// Some record was copied from a mapped or a shared line.
    pub unversioned: bool,
}

impl Records {
    /// The memory that `capacity` records need, a multiple of sixteen.
    pub fn bytes_for(capacity: usize, record_bytes: usize, stores: bool) -> usize {
        capacity * (4 + record_bytes + if stores { record_bytes } else { 0 })
    }

    /// # Safety
    ///
    /// It must own `bytes_for` these arguments at `address`, aligned to sixteen, until after it has been dropped.
    pub unsafe fn new(
        job: &Job,
        address: usize,
        capacity: usize,
        record_bytes: usize,
        stores: bool,
        counters: &'static Counters,
    ) -> Option<Self> {
        assert!(capacity < MAX_ELEMENTS, "a round is sorted all at once");
        let outbox = || Outbox::new(job, capacity, record_bytes, Some(capacity * record_bytes), counters);
        Some(Self {
            record_bytes,
            capacity,
            used: 0,
            transfer: Transfer::new(job.cache, counters),
            by_slab: BySlab::default(),
            shares: Shares::default(),
            offsets: address as *mut u32,
            data: address + 4 * capacity,
            outbox: if stores { Some(outbox()?) } else { None },
            retired: FxHashSet::default(),
            unversioned: false,
        })
    }

    pub fn used(&self) -> usize {
        self.used
    }

    pub fn record_bytes(&self) -> usize {
        self.record_bytes
    }

    /// From a byte to its mark.
    pub fn marks_distance(&self) -> usize {
        self.capacity * self.record_bytes
    }

    /// Queues requests for the wants, and gives each its place. There is room for them. `in_place` hears of those that
    /// are not copied.
    pub fn request(&mut self, wants: &mut [GatherEntry], in_place: impl FnMut(usize)) {
        let requests = self.sort(wants, in_place);
        let gathers = self.gathers_for(&requests);
        // SAFETY: these positions are not used before `wait`.
        unsafe { self.transfer.gather(self.record_bytes, gathers) };
    }

    /// The same for a gather that does not store, and that can do with some unused positions among its records.
    pub fn request_loosely(&mut self, wants: &mut [GatherEntry]) {
        assert!(self.outbox.is_none(), "marks are cleared only by the sort in two passes");
        let requests = self.sort_by_shares(wants).unwrap_or_else(|| self.sort(wants, drop));
        let gathers = self.gathers_for(&requests);
        self.shares.learn(&gathers, wants.len());
        // SAFETY: these positions are not used before `wait`.
        unsafe { self.transfer.gather(self.record_bytes, gathers) };
    }

    /// Sorts in one pass, but for a few wants. `None` if it has used no position, and left garbage in the wants' places.
    fn sort_by_shares(&mut self, wants: &mut [GatherEntry]) -> Option<Vec<(Slab, Range<usize>)>> {
        assert!(self.used + wants.len() <= self.capacity, "a gather wants no more than it has room for");
        let (homes, layout) = (self.transfer.cache.homes(), (self.offsets, self.data, self.record_bytes));
        let runs = self.shares.plan(self.used, wants.len())?;
        let (mut left, mut next) = (Vec::new(), 0);
        loop {
            // SAFETY: the runs have no more positions than there are wants, and so end within the capacity.
            next += unsafe { deal(&mut wants[next..], runs, homes, layout) };
            if next == wants.len() {
                break;
            }
            if left.len() * MAX_LEFT_DIVISOR > wants.len() {
                self.shares.forget();
                return None;
            }
            left.push(next);
            next += 1;
        }
        self.shares.backoff.succeed();
        self.used = Some(self.shares.end()).filter(|end| end + left.len() <= self.capacity)?;
        let mut rest: Vec<_> = left.iter().map(|&index| wants[index]).collect();
        let mut requests = self.sort(&mut rest, drop);
        left.into_iter().zip(rest).for_each(|(index, entry)| wants[index] = entry);
        requests.extend(self.shares.taken());
        Some(requests)
    }

    /// Gives each want its place, in two passes. Returns the positions that are to be fetched from each slab.
    fn sort(&mut self, wants: &mut [GatherEntry], mut in_place: impl FnMut(usize)) -> Vec<(Slab, Range<usize>)> {
        assert!(self.used + wants.len() <= self.capacity, "a gather wants no more than it has room for");
        // A record that comes back must have what was stored to it.
        self.finish_drains();
        let first = self.used;
        let mut rest = &mut *wants;
        while let Some((want, later)) = self.count_plain_wants(rest).split_first_mut() {
            want.place = self.locate(want.record);
            if want.place == want.record {
                in_place(want.record);
            }
            rest = later;
        }
        self.used = self.by_slab.assign(self.used);
        self.assign_positions(wants);
        if self.outbox.is_some() {
            let marks = self.data + first * self.record_bytes + self.marks_distance();
            // SAFETY: every position has its marks.
            unsafe { zero(marks, (self.used - first) * self.record_bytes) };
        }
        self.by_slab.finish().collect()
    }

    /// The first pass of the sort, for as long as wants lie on lenders, in slabs that it has met. Returns the rest. It
    /// makes no call, and so stays in registers.
    #[inline(never)]
    fn count_plain_wants<'a>(&mut self, wants: &'a mut [GatherEntry]) -> &'a mut [GatherEntry] {
        let (homes, record_bytes, by_slab) = (self.transfer.cache.homes(), self.record_bytes, &mut self.by_slab);
        let mut plainly = |want: &mut GatherEntry| {
            let (slab, offset) = homes.on_lenders(want.record).filter(|_| !straddles(want.record, record_bytes))?;
            want.place = (by_slab.count_in_known(slab)? as usize) << KEY_SHIFT | offset as usize;
            Some(())
        };
        let stop = wants.iter_mut().position(|want| plainly(want).is_none()).unwrap_or(wants.len());
        &mut wants[stop..]
    }

    /// The key or the place of a want that is the first of its slab, or that is not plainly on the lenders.
    fn locate(&mut self, record: usize) -> usize {
        let cache = self.transfer.cache;
        if self.outbox.is_none() && cache.shared.is_shared(record) && !straddles(record, self.record_bytes) {
            return self.locate_in_shared(record);
        }
        // A line that merely happens to be mapped may be evicted before the loop gets there. Its faults would map it
        // again, and so on for ever. If it comes back all the same, somebody else is using it.
        let is_incidental =
            cache.home(record) == Home::Mapped && !cache.object_at(record).is_some_and(Object::is_pinned);
        if is_incidental && self.retired.insert(record / LINE_BYTES) {
            cache.pager.retire(record);
        }
        match settled(cache, record) {
            _ if straddles(record, self.record_bytes) => {}
            Settled::Lenders { slab, offset } => {
                return (self.by_slab.count(slab) as usize) << KEY_SHIFT | offset as usize;
            }
            Settled::Mapped => return record,
            Settled::Zero => {}
        }
        let place = self.take_place();
        // SAFETY: the position is this record's until the batch ends.
        self.unversioned |= unsafe { self.transfer.fetch(record..record + self.record_bytes, place, Class::Demand) };
        place
    }

    /// Reads a record without recalling its line from the shared cache. Other threads may still be sharing the line,
    /// and a recall would leave them to page faults.
    fn locate_in_shared(&mut self, record: usize) -> usize {
        let cache = self.transfer.cache;
        self.unversioned = true;
        if let Some((slab, offset)) =
            cache.place(record).filter(|_| cache.shared.is_between_sectors(record..record + self.record_bytes))
        {
            return (self.by_slab.count(slab) as usize) << KEY_SHIFT | offset as usize;
        }
        let place = self.take_place();
        // SAFETY: the position is this record's until the batch ends, and any far address may be read.
        unsafe { cache.shared.load_in_passing(record, &mut *span(place, self.record_bytes)) };
        place
    }

    fn take_place(&mut self) -> usize {
        self.used += 1;
        self.data + (self.used - 1) * self.record_bytes
    }

    /// The second pass.
    #[inline(never)]
    #[expect(clippy::cast_possible_truncation, reason = "the offset is the low half")]
    fn assign_positions(&self, wants: &mut [GatherEntry]) {
        let (offsets, data, record_bytes) = (self.offsets, self.data, self.record_bytes);
        for GatherEntry { place, .. } in wants {
            let key = (*place >> KEY_SHIFT) as u32;
            if BySlab::is_key(key) {
                let (_, position) = self.by_slab.position(key);
                // SAFETY: the position is below the capacity.
                unsafe { offsets.add(position).write(*place as u32) };
                *place = data + position * record_bytes;
            }
        }
    }

    /// A slab that has far more than its share of the records is asked in pieces, which the store can send to different copies.
    fn gathers_for(&self, requests: &[(Slab, Range<usize>)]) -> Vec<Gather> {
        let records: usize = requests.iter().map(|(_, positions)| positions.len()).sum();
        let mean = records.div_ceil(requests.len().max(1));
        let most = (MAX_OVER_MEAN * mean).max(SMALLEST_PIECE_BYTES / self.record_bytes);
        let pieces = |&(slab, Range { start: first, end }): &(Slab, Range<usize>)| {
            (first..end).step_by(most).map(move |start| {
                let count = most.min(end - start);
                let into = span(self.data + start * self.record_bytes, count * self.record_bytes);
                Gather { slab, offsets: span(self.offsets.wrapping_add(start) as usize, count), into }
            })
        };
        requests.iter().flat_map(pieces).collect()
    }

    /// See [`Transfer::need`].
    pub fn need(&mut self, address: usize) {
        self.transfer.need(address);
    }

    /// Whether some records hold garbage. The loop must not see any until they are cleared.
    pub fn has_failed(&self) -> bool {
        self.transfer.has_failed()
    }

    pub fn has_arrived(&self) -> bool {
        self.transfer.is_done() && !self.has_failed()
    }

    /// Waits for what was requested.
    pub fn wait(&mut self) {
        self.transfer.wait();
    }

    /// Starts to write the marked bytes of `records` home. If there are any, it returns true and they must be cleared.
    pub fn drain(&mut self, records: &[GatherEntry]) -> bool {
        let buffered = records.iter().filter(|entry| entry.place != entry.record);
        let elements = buffered.map(|entry| Element { address: entry.record, data: entry.place });
        // SAFETY: there is at most one for each position, each has its marks, and only marked bytes are stored.
        self.outbox.as_mut().is_some_and(|outbox| !records.is_empty() && unsafe { outbox.send(elements) })
    }

    /// Returns once everything drained has reached its home.
    pub fn finish_drains(&mut self) {
        self.outbox.iter_mut().for_each(Outbox::wait);
    }

    /// Forgets every record. They have been drained.
    pub fn clear(&mut self) {
        self.wait();
        self.transfer.forget_failure();
        (self.used, self.unversioned) = (0, false);
    }
}

/// Gives each want the next position of its slab's run, up to the first that finds none. Returns how many it has served.
/// It makes no call, and so stays in registers.
///
/// # Safety
/// The runs' positions are free among these `offsets` and `data`.
#[inline(never)]
unsafe fn deal(
    wants: &mut [GatherEntry],
    runs: &mut [Range<u32>],
    homes: Homes<'_>,
    (offsets, data, record_bytes): (*mut u32, usize, usize),
) -> usize {
    let mut place = |want: &mut GatherEntry| {
        let record = want.record;
        // SAFETY: a prefetch never faults. A long round's first wants have left the processor's cache by its end.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_mut(want).wrapping_byte_add(PAGE_BYTES / 2).cast()) };
        let (slab, offset) = homes.on_lenders(record).filter(|_| !straddles(record, record_bytes))?;
        let position = runs.get_mut(slab.0 as usize)?.next()? as usize;
        // SAFETY: the caller's.
        unsafe { offsets.add(position).write(offset) };
        // SAFETY: a prefetch never faults. The runs are too many for the processor to follow them by itself.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(offsets.wrapping_add(position).wrapping_byte_add(64).cast()) };
        want.place = data + position * record_bytes;
        Some(())
    };
    wants.iter_mut().position(|want| place(want).is_none()).unwrap_or(wants.len())
}
