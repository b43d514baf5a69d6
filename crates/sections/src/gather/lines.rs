//! The bytes of a gather's lines. Wants are sorted by slab, which gives each a position, and a reply lands at its
//! positions without being looked at. If the gather stores, each byte has a mark, and marked bytes drain.

use farside_abi::{LINE_BYTES, Traced};
use farside_cache::{Class, Home, Object, Op, SignalMask, Slab};
use rustc_hash::FxHashSet;

use crate::buffers::outbox::{Element, Outbox};
use crate::buffers::transfer::{Settled, Transfer, settled, straddles};
use crate::buffers::{narrow, span, zero};
use crate::job::Job;
use crate::tally::Tally;

/// Between the two passes of the sort a want's place holds its *ticket*, and below that its offset in its slab. A ticket
/// is the number of the slab's request, from one on, and below that the want's rank there. No address looks like this.
const TICKET_SHIFT: u32 = 32;
const RANK_BITS: u32 = 16;
/// A request is cut at this many times the mean of its round, but not into pieces that would cost more to ask for than to send.
const MOST_OVER_MEAN: usize = 3;
const SMALLEST_PIECE_BYTES: usize = 8 << 10;

pub(crate) struct Lines {
    line_bytes: usize,
    capacity: usize,
    used: usize,
    transfer: Transfer,
    /// By slab: its next ticket, or zero.
    tickets: Vec<u32>,
    /// By request, after one that is not used: its slab, and then its first position.
    requests: Vec<(Slab, usize)>,
    offsets: *mut u32,
    data: usize,
    /// The way out, if the gather stores.
    outbox: Option<Outbox>,
    /// The whole lines that it has sent home, by their number.
    retired: FxHashSet<usize>,
    /// Some line was copied from a mapped or a shared one.
    pub fragile: bool,
}

impl Lines {
    /// The memory that `capacity` lines need, a multiple of sixteen.
    pub fn bytes_for(capacity: usize, line_bytes: usize, stores: bool) -> usize {
        capacity * (4 + line_bytes + if stores { line_bytes } else { 0 })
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
        assert!(capacity < 1 << RANK_BITS, "a rank must fit its ticket");
        let outbox = || Outbox::new(job, capacity, line_bytes, Some(capacity * line_bytes), tally);
        Some(Self {
            line_bytes,
            capacity,
            used: 0,
            transfer: Transfer::new(job.cache, tally),
            tickets: Vec::new(),
            requests: vec![(Slab(0), 0)],
            offsets: address as *mut u32,
            data: address + 4 * capacity,
            outbox: if stores { Some(outbox()?) } else { None },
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

    /// Queues requests for the wants, and gives each its place. There is room for them. `in_place` hears of those that
    /// are not copied.
    pub fn request(&mut self, wants: &mut [Traced], mut in_place: impl FnMut(usize)) {
        assert!(self.used + wants.len() <= self.capacity, "a gather wants no more than it has room for");
        // A line that comes back must have what was stored to it.
        self.finish_drains();
        let first = self.used;
        let mut rest = &mut *wants;
        while let Some((want, later)) = self.hand_out_tickets(rest).split_first_mut() {
            want.place = self.locate(want.line);
            if want.place == want.line {
                in_place(want.line);
            }
            rest = later;
        }
        for (slab, start) in &mut self.requests[1..] {
            *start = self.used;
            self.used += self.tickets[slab.0 as usize] as usize % (1 << RANK_BITS);
        }
        self.assign_positions(wants);
        if self.outbox.is_some() {
            let marks = self.data + first * self.line_bytes + self.marks_distance();
            // SAFETY: every position has its marks.
            unsafe { zero(marks, (self.used - first) * self.line_bytes) };
        }
        self.submit(self.used - first);
    }

    /// The first pass, as far as it is plain. Returns the rest. It makes no call, and so stays in registers.
    #[inline(never)]
    fn hand_out_tickets<'a>(&mut self, wants: &'a mut [Traced]) -> &'a mut [Traced] {
        let (homes, line_bytes, tickets) = (self.transfer.cache.homes(), self.line_bytes, &mut self.tickets[..]);
        let mut plainly = |want: &mut Traced| {
            let (slab, offset) = homes.on_lenders(want.line).filter(|_| !straddles(want.line, line_bytes))?;
            let ticket = tickets.get_mut(slab.0 as usize).filter(|ticket| **ticket != 0)?;
            want.place = (*ticket as usize) << TICKET_SHIFT | offset as usize;
            *ticket += 1;
            Some(())
        };
        let stop = wants.iter_mut().position(|want| plainly(want).is_none()).unwrap_or(wants.len());
        &mut wants[stop..]
    }

    /// The ticket or the place of a want that is the first of its slab, or that is not plainly on the lenders.
    fn locate(&mut self, line: usize) -> usize {
        let cache = self.transfer.cache;
        if self.outbox.is_none() && cache.is_shared(line) && !straddles(line, self.line_bytes) {
            return self.locate_in_shared(line);
        }
        // A line that merely happens to be mapped may be evicted before the loop gets there. Its faults would map it
        // again, and so on for ever. If it comes back all the same, somebody else is using it.
        let is_stray = cache.home(line) == Home::Mapped && !cache.object_at(line).is_some_and(Object::is_pinned);
        if is_stray && self.retired.insert(line / LINE_BYTES) {
            cache.retire(line);
        }
        match settled(cache, line) {
            _ if straddles(line, self.line_bytes) => {}
            Settled::Lenders { slab, offset } => {
                return (self.take_ticket(slab) as usize) << TICKET_SHIFT | offset as usize;
            }
            Settled::Mapped => return line,
            Settled::Zero => {}
        }
        let place = self.take_place();
        // SAFETY: the position is this line's until the window ends.
        self.fragile |= unsafe { self.transfer.fetch(line..line + self.line_bytes, place, Class::Demand) };
        place
    }

    /// Other threads may still be in the phase that shares the line, and a recall would leave them to faults.
    fn locate_in_shared(&mut self, line: usize) -> usize {
        let cache = self.transfer.cache;
        self.fragile = true;
        if let Some((slab, offset)) =
            cache.place(line).filter(|_| cache.is_between_sectors(line..line + self.line_bytes))
        {
            return (self.take_ticket(slab) as usize) << TICKET_SHIFT | offset as usize;
        }
        let place = self.take_place();
        // SAFETY: the position is this line's until the window ends, and any far address may be read.
        unsafe { cache.load_in_passing(line, &mut *span(place, self.line_bytes)) };
        place
    }

    fn take_place(&mut self) -> usize {
        self.used += 1;
        self.data + (self.used - 1) * self.line_bytes
    }

    fn take_ticket(&mut self, slab: Slab) -> u32 {
        let index = slab.0 as usize;
        if index >= self.tickets.len() {
            self.tickets.resize(index + 1, 0);
        }
        if self.tickets[index] == 0 {
            self.tickets[index] = narrow(self.requests.len()) << RANK_BITS;
            self.requests.push((slab, 0));
        }
        self.tickets[index] += 1;
        self.tickets[index] - 1
    }

    /// The second pass.
    #[inline(never)]
    #[expect(clippy::cast_possible_truncation, reason = "the offset is the low half")]
    fn assign_positions(&self, wants: &mut [Traced]) {
        let (requests, offsets, data, line_bytes) = (&self.requests[..], self.offsets, self.data, self.line_bytes);
        for Traced { place, .. } in wants {
            let (request, ticket) = (*place >> (TICKET_SHIFT + RANK_BITS), *place >> TICKET_SHIFT);
            if request != 0 {
                let position = requests[request].1 + ticket % (1 << RANK_BITS);
                // SAFETY: the position is below the capacity.
                unsafe { offsets.add(position).write(*place as u32) };
                *place = data + position * line_bytes;
            }
        }
    }

    /// Requests so many `lines`. A round lasts as long as its longest reply, so a slab that has far more than its share
    /// of them is asked in pieces, which the store can send to different copies.
    fn submit(&mut self, lines: usize) {
        let _signals = SignalMask::block();
        let mean = lines.div_ceil((self.requests.len() - 1).max(1));
        let most = (MOST_OVER_MEAN * mean).max(SMALLEST_PIECE_BYTES / self.line_bytes);
        for (slab, first) in self.requests.drain(1..) {
            let end = first + std::mem::take(&mut self.tickets[slab.0 as usize]) as usize % (1 << RANK_BITS);
            for start in (first..end).step_by(most) {
                let count = most.min(end - start);
                let (offsets, bytes) =
                    (span(self.offsets.wrapping_add(start) as usize, count), count * self.line_bytes);
                let into = span(self.data + start * self.line_bytes, bytes);
                let op = Op::Gather { width: narrow(self.line_bytes), offsets, into };
                // SAFETY: these positions are not used before `wait`.
                unsafe { self.transfer.read(slab, Class::Demand, op, bytes) };
            }
        }
    }

    pub fn has_arrived(&self) -> bool {
        self.transfer.is_done()
    }

    /// Waits for what was requested.
    pub fn wait(&mut self) {
        self.transfer.wait();
    }

    /// Starts to write the marked bytes of `lines` home. If there are any, it returns true and they must be cleared.
    pub fn drain(&mut self, lines: &[Traced]) -> bool {
        let buffered = lines.iter().filter(|traced| traced.place != traced.line);
        let elements = buffered.map(|traced| Element { address: traced.line, data: traced.place });
        // SAFETY: there is at most one for each position, each has its marks, and only marked bytes are stored.
        self.outbox.as_mut().is_some_and(|outbox| !lines.is_empty() && unsafe { outbox.send(elements) })
    }

    /// Returns once everything drained has reached its home.
    pub fn finish_drains(&mut self) {
        self.outbox.iter_mut().for_each(Outbox::wait);
    }

    /// Forgets every line. They have been drained.
    pub fn clear(&mut self) {
        self.wait();
        (self.used, self.fragile) = (0, false);
    }
}
