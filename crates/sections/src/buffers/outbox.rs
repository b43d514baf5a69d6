//! Scattered stores that are draining: sorted by slab, and sent as one request for each slab.

use std::ops::Range;

use farside_abi::LINE_BYTES;
use farside_cache::{Op, SignalMask, Slab};

use super::by_slab::{BySlab, MAX_ELEMENTS};
use super::memory::{Array, BufferMemory};
use super::transfer::{MAX_TRIES, Settled, Transfer, settled_for_writing};
use super::{copy, marks, narrow, span};
use crate::counters::Counters;
use crate::job::Job;

/// In `places`: the element is not allocated, or has nothing to store.
const NOWHERE: [u32; 2] = [u32::MAX; 2];

/// How many lines a sort remembers. They take half of a processor's first cache.
const RECENT_LINES: usize = 1024;

/// A line and its place.
#[derive(Clone, Copy)]
struct Line {
    start: usize,
    slab: Slab,
    offset: u32,
}

impl Line {
    /// No line starts here.
    const NONE: Self = Self { start: 1, slab: Slab(0), offset: 0 };
}

/// One element to store. It lies within one line.
#[derive(Clone, Copy)]
pub(crate) struct Element {
    pub address: usize,
    /// Where its bytes are.
    pub data: usize,
}

pub(crate) struct Outbox {
    transfer: Transfer,
    /// A send may begin while earlier ones wait for a repair.
    overflows: bool,
    width: usize,
    /// From an element's bytes to their marks, if only marked bytes are stored.
    marks_distance: Option<usize>,
    by_slab: BySlab,
    /// Each element's key and offset, between the two passes of the sort.
    places: Array<[u32; 2]>,
    offsets: usize,
    data: usize,
    marks: usize,
    bits: usize,
    /// By slab and then by line in it: the line's address.
    lines: Vec<Vec<usize>>,
    /// Some that this sort has entered there, by their numbers.
    recent: Box<[Line; RECENT_LINES]>,
    /// Last, so that it outlives the requests.
    _memory: BufferMemory,
}

impl Outbox {
    pub fn new(
        job: &Job,
        capacity: usize,
        width: usize,
        marks_distance: Option<usize>,
        counters: &'static Counters,
    ) -> Option<Self> {
        assert!(capacity < MAX_ELEMENTS, "an outbox is sorted all at once");
        let marks_bytes = if marks_distance.is_some() { capacity * width } else { 0 };
        let memory = BufferMemory::new(job, capacity * (4 + width) + 2 * marks_bytes)?;
        let offsets = memory.address();
        let data = offsets + 4 * capacity;
        let marks = data + capacity * width;
        Some(Self {
            transfer: Transfer::new(job.cache, counters),
            overflows: false,
            width,
            marks_distance,
            by_slab: BySlab::default(),
            places: Array::new(job, capacity)?,
            offsets,
            data,
            marks,
            bits: marks + marks_bytes,
            lines: Vec::new(),
            recent: Box::new([Line::NONE; RECENT_LINES]),
            _memory: memory,
        })
    }

    /// For a user that reads nothing back. Otherwise each send returns only when all earlier ones have reached their homes.
    pub fn overflowing(self) -> Self {
        Self { overflows: true, ..self }
    }

    /// Copies the elements, and sends them after all earlier ones. Of two with one address, the later wins. False if none
    /// had anything to store.
    ///
    /// # Safety
    ///
    /// There must be no more than `capacity`, and the program must have stored them, or else their marked bytes.
    pub unsafe fn send(&mut self, elements: impl Iterator<Item = Element> + Clone) -> bool {
        // SAFETY: the caller's.
        let any = unsafe {
            match self.width {
                4 => self.sort(elements, 4),
                8 => self.sort(elements, 8),
                16 => self.sort(elements, 16),
                32 => self.sort(elements, 32),
                64 => self.sort(elements, 64),
                width => self.sort(elements, width),
            }
        };
        if !any {
            return false;
        }
        let _signals = SignalMask::block();
        for (slab, positions) in self.by_slab.finish().collect::<Vec<_>>() {
            let lines = std::mem::take(&mut self.lines[slab.0 as usize]);
            // SAFETY: these positions were just filled.
            unsafe { self.send_to(slab, positions, lines) };
        }
        self.transfer.lane().flush();
        true
    }

    /// Gives each element its position. With a constant `width`, each copy is one move.
    #[inline(always)]
    unsafe fn sort(&mut self, elements: impl Iterator<Item = Element> + Clone, width: usize) -> bool {
        // The loops store through raw pointers, so they would load each field of `self` again for each element.
        let Self { marks_distance, offsets, data, marks, .. } = *self;
        let (cache, places, recent) = (self.transfer.cache, &mut self.places[..], &mut *self.recent);
        recent.fill(Line::NONE);
        let mut any = false;
        for (element, place) in elements.clone().zip(places.iter_mut()) {
            // SAFETY: the element has its marks.
            let is_marked = |distance| marks::any(unsafe { &*span(element.data + distance, width) });
            *place = NOWHERE;
            if !marks_distance.is_none_or(is_marked) {
                continue;
            }
            any = true;
            let (start, line) =
                (element.address & !(LINE_BYTES - 1), &mut recent[element.address / LINE_BYTES % RECENT_LINES]);
            if line.start != start {
                let Some((slab, offset)) = cache.place(start) else { continue };
                note_line(&mut self.lines, slab, offset, start);
                *line = Line { start, slab, offset };
            }
            *place = [self.by_slab.count(line.slab), line.offset + narrow(element.address % LINE_BYTES)];
        }
        if !any {
            return false;
        }
        if self.overflows {
            self.transfer.wait_for_memory();
        } else {
            self.transfer.wait();
        }
        self.by_slab.assign(0);
        let position_of = self.by_slab.positions();
        for (element, &place @ [key, offset]) in elements.zip(places.iter()) {
            if place == NOWHERE {
                continue;
            }
            let position = position_of(key);
            // SAFETY: the position is below the capacity.
            unsafe {
                (offsets as *mut u32).add(position).write(offset);
                copy(element.data, data + position * width, width);
                if let Some(distance) = marks_distance {
                    copy(element.data + distance, marks + position * width, width);
                }
            }
        }
        true
    }

    /// Returns once everything sent has reached its home.
    pub fn wait(&mut self) {
        self.transfer.wait();
    }

    /// Like [`Self::wait`], but leaves what waits for a repair.
    pub fn wait_for_memory(&mut self) {
        self.transfer.wait_for_memory();
    }

    /// Sends one slab's elements. Each line's home is looked up once for all of its elements, so that they stay in
    /// order.
    unsafe fn send_to(&mut self, slab: Slab, mut positions: Range<usize>, mut lines: Vec<usize>) {
        let cache = self.transfer.cache;
        let mut tries = 0;
        while !positions.is_empty() {
            let is_mapped = |&line: &usize| {
                line != 0 && (tries == MAX_TRIES || settled_for_writing(cache, line) == Settled::Mapped)
            };
            let mapped: Vec<bool> = lines.iter().map(is_mapped).collect();
            if mapped.contains(&true) {
                // SAFETY: the caller's.
                positions.end = unsafe { self.store_in_place(positions.clone(), &lines, &mapped) };
                lines.iter_mut().zip(mapped).filter(|(_, mapped)| *mapped).for_each(|(line, _)| *line = 0);
                continue;
            }
            let (skip, bytes) = (positions.start * self.width, positions.len() * self.width);
            let mask = self.marks_distance.map(|_| {
                let bits = span(self.bits + skip, bytes.div_ceil(8));
                // SAFETY: both lie in our memory, apart.
                unsafe { marks::pack(&*span(self.marks + skip, bytes), &mut *bits) };
                bits.cast_const()
            });
            let offsets = span(self.offsets + 4 * positions.start, positions.len());
            let op = Op::Scatter { width: narrow(self.width), offsets, from: span(self.data + skip, bytes), mask };
            let touched: Vec<usize> = lines.iter().copied().filter(|&line| line != 0).collect();
            // SAFETY: `send` waits before it uses the memory again.
            if unsafe { self.transfer.write(slab, &touched, op, bytes) } {
                return;
            }
            tries += 1;
        }
    }

    /// Stores the elements of mapped lines, and moves the others down. Returns the end of those.
    unsafe fn store_in_place(&mut self, positions: Range<usize>, lines: &[usize], mapped: &[bool]) -> usize {
        let (width, offsets, mut kept) = (self.width, self.offsets as *mut u32, positions.start);
        for position in positions {
            // SAFETY: the position was filled; and the program stored these bytes to this address.
            unsafe {
                let offset = offsets.add(position).read();
                let (data, marks) = (self.data + position * width, self.marks + position * width);
                let line = offset as usize / LINE_BYTES;
                if mapped[line] {
                    let address = lines[line] + offset as usize % LINE_BYTES;
                    if self.marks_distance.is_none() {
                        copy(data, address, width);
                        continue;
                    }
                    let marked = (0..width).filter(|byte| ((marks + byte) as *const u8).read() != 0);
                    marked.for_each(|byte| {
                        ((address + byte) as *mut u8).write_volatile(((data + byte) as *const u8).read())
                    });
                    continue;
                }
                if kept < position {
                    offsets.add(kept).write(offset);
                    copy(data, self.data + kept * width, width);
                    if self.marks_distance.is_some() {
                        copy(marks, self.marks + kept * width, width);
                    }
                }
                kept += 1;
            }
        }
        kept
    }
}

/// Enters a line in [`Outbox::lines`].
fn note_line(lines: &mut Vec<Vec<usize>>, slab: Slab, offset: u32, start: usize) {
    let (slab, line) = (slab.0 as usize, offset as usize / LINE_BYTES);
    if slab >= lines.len() {
        lines.resize(slab + 1, Vec::new());
    }
    if line >= lines[slab].len() {
        lines[slab].resize(line + 1, 0);
    }
    lines[slab][line] = start;
}
