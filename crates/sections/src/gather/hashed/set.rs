//! The lines of an indexed gather, and the index in which compiled code finds them, carved from one loan.

use std::ops::Range;

use farside_abi::{INDEX_FACTOR, IndexHead, LINE_BYTES, TRACE_AHEAD, Traced};
use farside_cache::{Cache, Home};
use rustc_hash::FxHashSet;

use crate::buffers::loan::Loan;
use crate::buffers::span;
use crate::gather::lines::Lines;
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

/// At least so many. Nearly every probe then ends at its first slot, and the table still fits a processor's own cache.
const SLOTS_PER_LINE: usize = 4;
/// Below this share of the slots, emptying those in use one by one is quicker than zeroing all.
const SPARSE_DIVISOR: usize = 128;

pub(crate) struct HashedSet {
    line_bytes: usize,
    pub capacity: usize,
    head: *mut IndexHead,
    slots: *mut [u16],
    /// Its `len` lines in the order in which they were wanted, and then those that the runahead slice has noted in this round.
    list: *mut [Traced],
    len: usize,
    /// The numbers of the whole lines in which it has lines that are used in place.
    in_place: FxHashSet<usize>,
    pub lines: Lines,
    /// Last, so that it outlives the requests.
    _memory: Loan,
}

impl HashedSet {
    /// About the memory that each line needs, with its way out if it has one.
    pub fn bytes_per_line(line_bytes: usize, stores: bool) -> usize {
        let index_bytes = 3 * SLOTS_PER_LINE + size_of::<Traced>();
        index_bytes + Lines::bytes_for(1, line_bytes, stores) + if stores { 12 + 3 * line_bytes } else { 0 }
    }

    pub fn new(job: &Job, line_bytes: usize, stores: bool, capacity: usize, tally: &'static Tally) -> Option<Self> {
        let capacity = capacity.next_multiple_of(64);
        let slot_count = (SLOTS_PER_LINE * capacity).next_power_of_two();
        let list = (size_of::<IndexHead>() + slot_count * size_of::<u16>()).next_multiple_of(64);
        let lines = list + (capacity + TRACE_AHEAD) * size_of::<Traced>();
        let memory = Loan::zeroed(job, lines + Lines::bytes_for(capacity, line_bytes, stores))?;
        let start = memory.address();
        let mut set = Self {
            line_bytes,
            capacity,
            head: start as *mut IndexHead,
            slots: span(start + size_of::<IndexHead>(), slot_count),
            list: span(start + list, capacity),
            len: 0,
            in_place: FxHashSet::default(),
            // SAFETY: each part has its own bytes of `memory`, which is zeroed, and dropped last.
            lines: unsafe { Lines::new(job, start + lines, capacity, line_bytes, stores, tally)? },
            _memory: memory,
        };
        set.begin_round();
        Some(set)
    }

    /// Points an access's window at the index.
    pub fn show_to(&self, port: Port) {
        let index = (self.head as usize, self.shift() as usize, self.slots.len() - 1, self.lines.marks_distance());
        port.close_views();
        port.edit(|window| (window.table, window.shift, window.mask, window.marks) = index);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// How many more lines fit.
    pub fn room(&self) -> usize {
        self.capacity - self.len
    }

    #[inline]
    fn head(&mut self) -> &mut IndexHead {
        // SAFETY: the set owns it, and compiled code is not running.
        unsafe { &mut *self.head }
    }

    #[inline]
    fn slots(&mut self) -> &mut [u16] {
        // SAFETY: as above.
        unsafe { &mut *self.slots }
    }

    #[inline]
    fn list(&mut self) -> &mut [Traced] {
        // SAFETY: as above.
        unsafe { &mut *self.list }
    }

    #[inline]
    fn shift(&self) -> u32 {
        usize::BITS - self.slots.len().trailing_zeros()
    }

    /// The slots that a probe for a line looks at.
    #[inline]
    fn probes(&self, line: usize) -> impl Iterator<Item = usize> + use<> {
        let (hash, mask) =
            ((line >> self.line_bytes.trailing_zeros()).wrapping_mul(INDEX_FACTOR), self.slots.len() - 1);
        (hash >> self.shift()..).map(move |slot| slot & mask)
    }

    /// The line's entry, or else the vacant slot where its number would go.
    #[inline]
    fn probe(&mut self, line: usize) -> Result<Traced, usize> {
        let found = self.probes(line).find_map(|slot| match usize::from(self.slots()[slot]) {
            0 => Some(Err(slot)),
            number => Some(self.list()[number - 1]).filter(|traced| traced.line == line).map(Ok),
        });
        found.expect("most slots are vacant")
    }

    /// Where a line's bytes are.
    #[inline]
    pub fn find(&mut self, line: usize) -> Option<usize> {
        self.probe(line).ok().map(|traced| traced.place).filter(|&place| place != 0)
    }

    /// Whether a line that is used in place has left, so that each use would fault.
    pub fn has_lost_a_line(&self, cache: &Cache) -> bool {
        self.in_place.iter().any(|number| cache.home(number * LINE_BYTES) != Home::Mapped)
    }

    /// Starts to write the marked bytes home. If there are any, it returns true and the set must be emptied.
    pub fn drain(&mut self) -> bool {
        // SAFETY: the set owns it.
        self.lines.drain(unsafe { &(&*self.list)[..self.len] })
    }

    /// Forgets every line. The marked bytes have been drained, and no view may be left on a line.
    pub fn empty(&mut self) {
        self.lines.clear();
        let listed = self.head().len;
        if listed < self.slots.len() / SPARSE_DIVISOR {
            for number in 0..listed {
                let line = self.list()[number].line;
                self.probes(line).find(|&slot| std::mem::take(&mut self.slots()[slot]) == 0);
            }
        } else {
            self.slots().fill(0);
        }
        self.len = 0;
        self.in_place.clear();
        self.begin_round();
    }

    fn begin_round(&mut self) {
        let list = self.list.addr() - size_of::<Traced>();
        *self.head() = IndexHead { list, len: self.len, ..IndexHead::default() };
    }

    /// Notes that the slice wants a line of `object`, and lets it note others by itself. False if that would not leave
    /// room for `spare` lines.
    pub fn note(&mut self, line: usize, object: &Range<usize>, spare: usize) -> bool {
        let Err(slot) = self.probe(line) else { return true };
        let (room, head) = (self.capacity - spare, *self.head());
        if head.len >= room {
            return false;
        }
        self.list()[head.len] = Traced { line, place: 0 };
        self.slots()[slot] = u16::try_from(head.len + 1).expect("a set's lines have short numbers");
        *self.head() = IndexHead { len: head.len + 1, room, low: object.start, span: object.len(), ..head };
        true
    }

    /// How many lines this round has noted.
    pub fn noted(&mut self) -> usize {
        self.head().len - self.len
    }

    /// Notes `bytes` more after each noted line that follows on from one that is here, as in a long run of probes.
    pub fn note_onwards(&mut self, bytes: usize, spare: usize) {
        let (head, line_bytes) = (*self.head(), self.line_bytes);
        let object = head.low..head.low + head.span;
        for number in self.len..head.len {
            let line = self.list()[number].line;
            if object.contains(&line) && self.find(line - line_bytes).is_some() {
                let onwards = line + line_bytes..(line + line_bytes + bytes).min(object.end);
                onwards.step_by(line_bytes).for_each(|next| _ = self.note(next, &object, spare));
            }
        }
    }

    /// Requests the noted lines. False if there are none.
    pub fn request(&mut self) -> bool {
        let round = self.len..self.head().len;
        // SAFETY: the set owns it, and nothing else refers to it.
        let notes = unsafe { &mut (&mut *self.list)[round] };
        if !notes.is_empty() {
            self.lines.request(notes, |line| _ = self.in_place.insert(line / LINE_BYTES));
        }
        self.len += notes.len();
        self.begin_round();
        !notes.is_empty()
    }
}
