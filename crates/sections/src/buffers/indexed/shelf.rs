//! The lines of an indexed gather, and the index in which compiled code finds them, carved from one loan.

use std::ops::Range;

use farside_abi::{INDEX_FACTOR, IndexHead, LINE_BYTES, Traced};
use farside_cache::{Cache, Home};
use rustc_hash::FxHashSet;

use crate::buffers::lines::Lines;
use crate::buffers::loan::Loan;
use crate::buffers::{narrow, prefetch, span};
use crate::job::Job;
use crate::port::Port;
use crate::tally::Tally;

const ENTRIES_PER_LINE: usize = 2;
/// Probes run on past the end instead of wrapping round, and the last entry stays vacant to stop them.
const TAIL_ENTRIES: usize = 256;
const VACANT: Traced = Traced { line: 0, place: 0 };
/// How many notes ahead the index's entries are prefetched.
const PROBES_AHEAD: usize = 12;
/// Below this share of the entries, emptying those in use one by one is quicker than zeroing all.
const SPARSE_DIVISOR: usize = 8;

pub(super) struct Shelf {
    line_bytes: usize,
    pub capacity: usize,
    head: *mut IndexHead,
    entries: *mut [Traced],
    /// Its `len` lines in the order in which they came, and then those that the scout has noted in this round.
    list: *mut [Traced],
    len: usize,
    /// For each of its lines: the entry.
    taken: *mut [u32],
    /// The numbers of the whole lines in which it has lines that are used in place.
    in_place: FxHashSet<usize>,
    pub lines: Lines,
    /// Last, so that it outlives the requests.
    _memory: Loan,
}

impl Shelf {
    /// About the memory that each line needs, with its way out if it has one.
    pub fn bytes_per_line(line_bytes: usize, stores: bool) -> usize {
        let index_bytes = (ENTRIES_PER_LINE + 1) * size_of::<Traced>() + size_of::<u32>();
        index_bytes + Lines::bytes_for(1, line_bytes, stores) + if stores { 12 + 3 * line_bytes } else { 0 }
    }

    pub fn new(job: &Job, line_bytes: usize, stores: bool, capacity: usize, tally: &'static Tally) -> Option<Self> {
        let capacity = capacity.next_multiple_of(64);
        let entry_count = ENTRIES_PER_LINE * capacity + TAIL_ENTRIES;
        let list = (size_of::<IndexHead>() + entry_count * size_of::<Traced>()).next_multiple_of(64);
        let taken = list + capacity * size_of::<Traced>();
        let lines = taken + capacity * size_of::<u32>();
        let memory = Loan::zeroed(job, lines + Lines::bytes_for(capacity, line_bytes, stores))?;
        let start = memory.address();
        let mut shelf = Self {
            line_bytes,
            capacity,
            head: start as *mut IndexHead,
            entries: span(start + size_of::<IndexHead>(), entry_count),
            list: span(start + list, capacity),
            len: 0,
            in_place: FxHashSet::default(),
            taken: span(start + taken, capacity),
            // SAFETY: each part has its own bytes of `memory`, which is zeroed, and dropped last.
            lines: unsafe { Lines::new(job, start + lines, capacity, line_bytes, stores, tally)? },
            _memory: memory,
        };
        shelf.begin_round();
        Some(shelf)
    }

    /// Points an access's window at the index.
    pub fn show_to(&self, port: Port) {
        let (index, marks) = (self.head as usize, self.lines.marks_distance());
        port.close_views();
        port.edit(|window| (window.table, window.mask, window.marks) = (index, self.first_entries(), marks));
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
        // SAFETY: the shelf owns it, and compiled code is not running.
        unsafe { &mut *self.head }
    }

    #[inline]
    fn entries(&mut self) -> &mut [Traced] {
        // SAFETY: as above.
        unsafe { &mut *self.entries }
    }

    /// How many entries a probe may start at.
    #[inline]
    fn first_entries(&self) -> usize {
        ENTRIES_PER_LINE * self.capacity
    }

    #[inline]
    fn first_entry(&self, line: usize) -> usize {
        let hash = (line >> self.line_bytes.trailing_zeros()).wrapping_mul(INDEX_FACTOR);
        ((hash >> 32) * self.first_entries()) >> 32
    }

    /// The line's entry, or the vacant one where it would go.
    #[inline]
    fn probe(&mut self, line: usize) -> usize {
        let (mut entry, entries) = (self.first_entry(line), self.entries());
        while entries[entry].line != VACANT.line && entries[entry].line != line {
            entry += 1;
        }
        entry
    }

    /// Where a line's bytes are.
    #[inline]
    pub fn find(&mut self, line: usize) -> Option<usize> {
        let entry = self.probe(line);
        Some(self.entries()[entry].place).filter(|&place| place != VACANT.place)
    }

    /// Whether a line that is used in place has left, so that each use would fault.
    pub fn has_lost_a_line(&self, cache: &Cache) -> bool {
        self.in_place.iter().any(|number| cache.home(number * LINE_BYTES) != Home::Mapped)
    }

    /// Starts to write the marked bytes home. If there are any, it returns true and the shelf must be emptied.
    pub fn drain(&mut self) -> bool {
        // SAFETY: the shelf owns it.
        self.lines.drain(unsafe { &(&*self.list)[..self.len] })
    }

    /// Forgets every line. The marked bytes have been drained, and no view may be left on a line.
    pub fn empty(&mut self) {
        self.lines.clear();
        // SAFETY: the shelf owns it.
        let (taken, entries) = (unsafe { &(&*self.taken)[..self.len] }, self.entries());
        if taken.len() < entries.len() / SPARSE_DIVISOR {
            taken.iter().for_each(|&entry| entries[entry as usize] = VACANT);
        } else {
            entries.fill(VACANT);
        }
        self.len = 0;
        self.in_place.clear();
        self.begin_round();
    }

    fn note_at(&self, number: usize) -> usize {
        self.list.addr() + number * size_of::<Traced>()
    }

    fn begin_round(&mut self) {
        *self.head() = IndexHead { next_note: self.note_at(self.len), ..IndexHead::default() };
    }

    /// How many notes this round has made.
    pub fn noted(&mut self) -> usize {
        (self.head().next_note - self.note_at(self.len)) / size_of::<Traced>()
    }

    /// Notes that the scout wants a line of `object`, and lets it note others by itself. False if that would not leave
    /// room for `spare` lines.
    pub fn note(&mut self, line: usize, object: &Range<usize>, spare: usize) -> bool {
        let (notes_end, head) = (self.note_at(self.capacity - spare), self.head());
        if head.next_note >= notes_end {
            return false;
        }
        // SAFETY: it is in the list.
        unsafe { (head.next_note as *mut usize).write(line) };
        let next_note = head.next_note + size_of::<Traced>();
        *head = IndexHead { next_note, notes_end, low: object.start, span: object.len() };
        true
    }

    /// Notes the nodes of `object` that the lines from number `first` on point to. A node is as long as a line.
    pub fn note_links(&mut self, first: usize, object: &Range<usize>) {
        let (line_bytes, nodes) = (self.line_bytes, object.start..=object.end - self.line_bytes);
        // SAFETY: the shelf owns it, and notes go after these.
        let lines = unsafe { &*span::<Traced>(self.note_at(first), self.len - first) };
        for traced in lines.iter().filter(|traced| traced.place != traced.line) {
            // SAFETY: the line has arrived, and its place is aligned.
            let words = unsafe { &*span::<usize>(traced.place, line_bytes / size_of::<usize>()) };
            for &node in words.iter().filter(|word| nodes.contains(word)) {
                for line in (node & !(line_bytes - 1)..node + line_bytes).step_by(line_bytes) {
                    if self.find(line).is_none() && !self.note(line, object, 0) {
                        return;
                    }
                }
            }
        }
    }

    /// Requests the noted lines that the index lacks, and enters them there. False if there were no notes.
    pub fn request(&mut self) -> bool {
        let round = self.len..self.len + self.noted();
        // SAFETY: the shelf owns both, and nothing else refers to them.
        let (notes, taken) = unsafe { (&mut (&mut *self.list)[round.clone()], &mut (&mut *self.taken)[round]) };
        let mut count = 0;
        for number in 0..notes.len() {
            if let Some(ahead) = notes.get(number + PROBES_AHEAD) {
                prefetch(self.entries.addr() + self.first_entry(ahead.line) * size_of::<Traced>());
            }
            let want = Traced { line: notes[number].line, place: 0 };
            let entry = self.probe(want.line);
            if self.entries()[entry].line == VACANT.line && entry + 1 < self.entries.len() {
                (self.entries()[entry], notes[count], taken[count]) = (want, want, narrow(entry));
                count += 1;
            }
        }
        if count > 0 {
            self.lines.request(&mut notes[..count]);
        }
        let entries = self.entries();
        notes[..count].iter().zip(taken).for_each(|(want, entry)| entries[*entry as usize] = *want);
        let in_place = notes[..count].iter().filter(|want| want.place == want.line);
        self.in_place.extend(in_place.map(|want| want.line / LINE_BYTES));
        self.len += count;
        self.begin_round();
        !notes.is_empty()
    }
}
