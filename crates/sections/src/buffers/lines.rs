//! The bytes of a gather's lines. Wants are sorted by slab, which gives each a position, and a reply lands at its
//! positions without being looked at. If the gather stores, each byte has a mark, and marked bytes drain.

use farside_abi::LINE_BYTES;
use farside_cache::{Class, Home, Op, Slab};

use super::by_slab::BySlab;
use super::outbox::{Element, Outbox};
use super::trace::Want;
use super::transfer::{Settled, Transfer, settled, straddles};
use super::{marks, narrow, span, zero};
use crate::job::Job;
use crate::tally::Tally;

/// In [`Want::place`]: the line is not to be fetched for this want.
pub(super) const ELSEWHERE: usize = 1;
/// In [`Want::place`], for a moment: the rest is a slab and an offset.
const LOCATED: usize = 1 << 63;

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

    /// A small number, never zero unless the line is used in place, that `place_of` turns back into `place`.
    #[inline]
    pub fn number_of(&self, line: usize, place: usize) -> usize {
        if place == line { 0 } else { (narrow(place - self.data) / narrow(self.line_bytes)) as usize + 1 }
    }

    #[inline]
    pub fn place_of(&self, line: usize, number: usize) -> usize {
        if number == 0 { line } else { self.data + (number - 1) * self.line_bytes }
    }

    /// Queues requests for every want that is not `ELSEWHERE`, and sets its place. There is room for them.
    pub fn request(&mut self, wants: &mut [Want]) {
        assert!(self.used + wants.len() <= self.capacity, "a gather wants no more than it has room for");
        // A line that comes back must have what was stored to it.
        self.stores.iter_mut().for_each(|(outbox, _)| outbox.wait());
        let (cache, line_bytes, first) = (self.transfer.cache, self.line_bytes, self.used);
        for want in wants.iter_mut().filter(|want| want.place != ELSEWHERE) {
            want.place = match cache.home(want.line) {
                Home::Lenders { slab, offset } if want.line % LINE_BYTES + line_bytes <= LINE_BYTES => {
                    self.by_slab.count(slab);
                    LOCATED | (slab.0 as usize) << 32 | offset as usize
                }
                _ => self.request_alone(want.line),
            };
        }
        self.used = self.by_slab.assign(self.used);
        for want in wants.iter_mut().filter(|want| want.place >= LOCATED) {
            let (slab, offset) = (Slab(narrow((want.place - LOCATED) >> 32)), narrow(want.place & 0xffff_ffff));
            let position = self.by_slab.position(slab);
            // SAFETY: the position is below the capacity.
            unsafe { self.offsets.add(position).write(offset) };
            want.place = self.occupy(position, want.line);
        }
        if self.stores.is_some() {
            // SAFETY: every position has its marks.
            unsafe { zero(self.data + first * line_bytes + self.marks_distance(), (self.used - first) * line_bytes) };
        }
        for (slab, positions) in self.by_slab.finish() {
            let (offsets, bytes) = (self.offsets.wrapping_add(positions.start), positions.len() * line_bytes);
            let into = span(self.data + positions.start * line_bytes, bytes);
            let op = Op::Gather { width: narrow(line_bytes), offsets: span(offsets as usize, positions.len()), into };
            // SAFETY: these positions are not used before `wait`.
            unsafe { self.transfer.read(slab, Class::Demand, op, bytes) };
        }
    }

    /// Deals with a line that is not plainly on the lenders, and returns its place.
    #[inline(never)]
    fn request_alone(&mut self, line: usize) -> usize {
        if !straddles(line, self.line_bytes) && settled(self.transfer.cache, line) == Settled::Mapped {
            return line;
        }
        self.used += 1;
        let place = self.occupy(self.used - 1, line);
        // SAFETY: the position is this line's until the window ends.
        self.fragile |= unsafe { self.transfer.fetch(line..line + self.line_bytes, place, Class::Demand) };
        place
    }

    #[inline]
    fn occupy(&mut self, position: usize, line: usize) -> usize {
        if let Some((_, addresses)) = self.stores {
            // SAFETY: the position is below the capacity.
            unsafe { addresses.add(position).write(line) };
        }
        self.data + position * self.line_bytes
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

    /// Forgets every line. They have arrived, and have been drained.
    pub fn clear(&mut self) {
        (self.used, self.fragile) = (0, false);
    }
}
