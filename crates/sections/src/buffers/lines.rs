//! The bytes of a gather's lines. Wants are sorted by slab, which gives each a position, and a reply lands at its
//! positions without being looked at. If the gather stores, each byte has a mark, and marked bytes drain.

use farside_abi::{LINE_BYTES, Traced, Want};
use farside_cache::{Class, Home, Object, Op, SignalMask};
use rustc_hash::FxHashSet;

use super::by_slab::BySlab;
use super::outbox::{Element, Outbox};
use super::transfer::{Settled, Transfer, settled, straddles};
use super::{marks, narrow, span, zero};
use crate::job::Job;
use crate::tally::Tally;

/// As a want's number: the line is not to be fetched for this want.
pub(super) const ELSEWHERE: usize = Traced::MOST_NUMBER;
/// As a want's offset: it is in no slab's request.
const ALONE: u32 = u32::MAX;

pub(super) struct Lines {
    line_bytes: usize,
    capacity: usize,
    used: usize,
    transfer: Transfer,
    by_slab: BySlab,
    offsets: *mut u32,
    data: usize,
    /// If the gather stores: its way out, and the address of the line at each position.
    stores: Option<(Outbox, *mut usize)>,
    /// The whole lines that it has sent home, by their number.
    retired: FxHashSet<usize>,
    /// Some line was copied from a mapped one.
    pub fragile: bool,
}

impl Lines {
    /// The memory that `capacity` lines need, a multiple of sixteen.
    pub fn bytes_for(capacity: usize, line_bytes: usize, stores: bool) -> usize {
        capacity * if stores { 12 + 2 * line_bytes } else { 4 + line_bytes }
    }

    /// # Safety
    ///
    /// It must own `bytes_for` these arguments at `address`, aligned to sixteen, until after it has been dropped.
    pub unsafe fn new(
        job: &Job,
        address: usize,
        capacity: usize,
        line_bytes: usize,
        stores: bool,
        tally: &'static Tally,
    ) -> Option<Self> {
        let (data, data_bytes) = (address + 4 * capacity, capacity * line_bytes);
        let outbox = || Outbox::new(job, capacity, line_bytes, Some(data_bytes), tally);
        Some(Self {
            line_bytes,
            capacity,
            used: 0,
            transfer: Transfer::new(job.cache, tally),
            by_slab: BySlab::default(),
            offsets: address as *mut u32,
            data,
            stores: if stores { Some((outbox()?, (data + 2 * data_bytes) as *mut usize)) } else { None },
            retired: FxHashSet::default(),
            fragile: false,
        })
    }

    pub fn used(&self) -> usize {
        self.used
    }

    /// From a byte to its mark.
    pub fn marks_distance(&self) -> usize {
        self.capacity * self.line_bytes
    }

    /// Where the line with number zero would be, if that number did not mean a line in place.
    pub fn place_zero(&self) -> usize {
        self.data - self.line_bytes
    }

    #[inline]
    pub fn place_of(&self, traced: Traced) -> usize {
        if traced.number() == 0 { traced.line() } else { self.place_zero() + traced.number() * self.line_bytes }
    }

    /// Queues requests for every want that is not `ELSEWHERE`, and gives it its number. There is room for them.
    pub fn request(&mut self, wants: &mut [Want]) {
        assert!(self.used + wants.len() <= self.capacity, "a gather wants no more than it has room for");
        // A line that comes back must have what was stored to it.
        self.finish_drains();
        let (cache, line_bytes, first) = (self.transfer.cache, self.line_bytes, self.used);
        // Until it has its position, a want's number is its slab. The inner loop makes no call, and so stays in registers.
        let mut rest = &mut *wants;
        loop {
            let cells = self.by_slab.cells();
            let stop = rest.iter_mut().position(|want| {
                let line = want.traced.line();
                want.offset = ALONE;
                match cache.home(line) {
                    _ if want.traced.number() == ELSEWHERE => false,
                    Home::Mapped => straddles(line, line_bytes) || !cache.object_at(line).is_some_and(Object::is_kept),
                    Home::Lenders { slab, offset }
                        if !straddles(line, line_bytes) && BySlab::count_again(cells, slab) =>
                    {
                        (want.traced, want.offset) = (Traced::new(line, slab.0 as usize), offset);
                        false
                    }
                    _ => true,
                }
            });
            let Some((want, later)) = stop.and_then(|stop| rest[stop..].split_first_mut()) else { break };
            self.locate(want);
            rest = later;
        }
        self.used = self.by_slab.assign(self.used);
        let (cells, offsets, addresses) =
            (self.by_slab.cells(), self.offsets, self.stores.as_ref().map(|stores| stores.1));
        for want in wants.iter_mut().filter(|want| want.offset != ALONE) {
            let (line, position) = (want.traced.line(), BySlab::take_position(cells, want.traced.number()));
            // SAFETY: the position is below the capacity.
            unsafe {
                offsets.add(position).write(want.offset);
                addresses.into_iter().for_each(|addresses| addresses.add(position).write(line));
            }
            want.traced = Traced::new(line, position + 1);
        }
        if self.stores.is_some() {
            // SAFETY: every position has its marks.
            unsafe { zero(self.data + first * line_bytes + self.marks_distance(), (self.used - first) * line_bytes) };
        }
        let _signals = SignalMask::block();
        for (slab, positions) in self.by_slab.finish() {
            let (offsets, bytes) = (self.offsets.wrapping_add(positions.start), positions.len() * line_bytes);
            let into = span(self.data + positions.start * line_bytes, bytes);
            let op = Op::Gather { width: narrow(line_bytes), offsets: span(offsets as usize, positions.len()), into };
            // SAFETY: these positions are not used before `wait`.
            unsafe { self.transfer.read(slab, Class::Demand, op, bytes) };
        }
    }

    /// Deals with a want that is the first of its slab, or that is not plainly on the lenders.
    #[inline(never)]
    fn locate(&mut self, want: &mut Want) {
        let (cache, line) = (self.transfer.cache, want.traced.line());
        // A line that merely happens to be mapped may be evicted before the loop gets there. Its faults would map it
        // again, and so on for ever. If it comes back all the same, somebody else is using it.
        let is_stray = cache.home(line) == Home::Mapped && !cache.object_at(line).is_some_and(Object::is_kept);
        if is_stray && self.retired.insert(line / LINE_BYTES) {
            cache.retire(line);
        }
        match settled(cache, line) {
            _ if straddles(line, self.line_bytes) => {}
            Settled::Lenders { slab, offset } if (slab.0 as usize) < ELSEWHERE => {
                self.by_slab.count(slab);
                return (want.traced, want.offset) = (Traced::new(line, slab.0 as usize), offset);
            }
            Settled::Mapped => return,
            Settled::Lenders { .. } | Settled::Zero => {}
        }
        if let Some((_, addresses)) = self.stores {
            // SAFETY: the position is below the capacity.
            unsafe { addresses.add(self.used).write(line) };
        }
        self.used += 1;
        want.traced = Traced::new(line, self.used);
        let place = self.place_of(want.traced);
        // SAFETY: the position is this line's until the window ends.
        self.fragile |= unsafe { self.transfer.fetch(line..line + self.line_bytes, place, Class::Demand) };
    }

    pub fn has_arrived(&self) -> bool {
        self.transfer.is_done()
    }

    /// Waits for what was requested.
    pub fn wait(&mut self) {
        self.transfer.wait();
    }

    /// Starts to write the marked bytes home. If there are any, it returns true and the lines must be cleared.
    pub fn drain(&mut self) -> bool {
        let (data, line_bytes, distance) = (self.data, self.line_bytes, self.marks_distance());
        let Some((outbox, addresses)) = &mut self.stores else { return false };
        // SAFETY: every used position has its address and its marks.
        let addresses = unsafe { &*span::<usize>(*addresses as usize, self.used) }.iter().enumerate();
        let elements = addresses.map(|(position, &address)| Element { address, data: data + position * line_bytes });
        // SAFETY: as above.
        let marked = elements.filter(|element| marks::any(unsafe { &*span(element.data + distance, line_bytes) }));
        let any = marked.clone().next().is_some();
        if any {
            // SAFETY: there is at most one for each position, and only marked bytes are stored.
            unsafe { outbox.send(marked) };
        }
        any
    }

    /// Returns once everything drained has reached its home.
    pub fn finish_drains(&mut self) {
        self.stores.iter_mut().for_each(|(outbox, _)| outbox.wait());
    }

    /// Forgets every line. They have been drained.
    pub fn clear(&mut self) {
        self.wait();
        (self.used, self.fragile) = (0, false);
    }
}
