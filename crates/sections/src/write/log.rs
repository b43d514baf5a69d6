//! A log of stores of one width, which compiled code appends to by itself: each is its address, and then its bytes.
//!
//! It has two halves that take turns, so that one can be sent while the loop fills the other.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Acquire};

use farside_abi::{LogHead, LogState};

use crate::buffers::memory::BufferMemory;
use crate::buffers::outbox::Element;
use crate::buffers::transfer::straddles;
use crate::handle::AccessHandle;
use crate::job::Job;

pub(crate) struct Log {
    handles: Vec<AccessHandle>,
    pub width: usize,
    memory: BufferMemory,
    /// The half that is being filled, and the other.
    halves: [Range<usize>; 2],
    /// The entries before this one have been taken.
    taken: usize,
}

impl Log {
    /// The width of all the handles' stores, if they have one.
    pub fn width_of(handles: &[AccessHandle]) -> Option<usize> {
        handles
            .first()
            .map(|handle| handle.width())
            .filter(|&width| width > 0 && handles.iter().all(|it| it.width() == width))
    }

    pub fn new(job: &Job, handles: &[AccessHandle], width: usize, capacity: usize) -> Option<Self> {
        let half_bytes = capacity * LogHead::entry_bytes(width);
        let memory = BufferMemory::new(job, size_of::<LogHead>() + 2 * half_bytes)?;
        let middle = memory.address() + size_of::<LogHead>() + half_bytes;
        let halves = [middle - half_bytes..middle, middle..middle + half_bytes];
        let mut log = Self { handles: handles.to_vec(), width, memory, halves, taken: 0 };
        log.begin_half();
        Some(log)
    }

    fn begin_half(&mut self) {
        let Range { start, end } = self.halves[0];
        self.taken = start;
        *self.head() = LogHead { next: start, end, published: start };
    }

    fn head(&mut self) -> &mut LogHead {
        // SAFETY: the log owns it, and compiled code is not running: only `take_published` may be called while it is.
        unsafe { &mut *(self.memory.address() as *mut LogHead) }
    }

    pub fn is_full(&mut self) -> bool {
        self.head().next == self.head().end
    }

    /// Logs a store to a claimed `object`, and lets compiled code log further ones. Returns where its bytes go, or `None`
    /// if it is not all in one line. There is room.
    pub fn push(&mut self, address: usize, object: &Range<usize>) -> Option<usize> {
        if straddles(address, self.width) {
            return None;
        }
        self.open(object);
        let entry = self.head().next;
        self.head().next += LogHead::entry_bytes(self.width);
        // SAFETY: the entry is below the end.
        unsafe { (entry as *mut usize).write(address) };
        Some(entry + size_of::<usize>())
    }

    /// Makes compiled code ask again, as the claims have ended.
    pub fn close(&self) {
        self.open(&(0..0));
    }

    fn open(&self, range: &Range<usize>) {
        let log = LogState { head: self.memory.address() as *mut LogHead, low: range.start, span: range.len() };
        self.handles.iter().for_each(|handle| handle.edit(|slot| slot.buffer.log = log));
    }

    /// Empties the log. Returns where its entries are, which stay readable until the next call.
    pub fn take(&mut self) -> Range<usize> {
        let written = self.taken..self.head().next;
        self.halves.swap(0, 1);
        self.begin_half();
        written
    }

    /// The stores up to the last atomic one that have not been taken yet. Compiled code may be appending meanwhile.
    pub fn take_published(&mut self) -> Range<usize> {
        let published = self.memory.address() + std::mem::offset_of!(LogHead, published);
        // SAFETY: the word is the log's own, and compiled code stores to it atomically.
        let end = unsafe { AtomicUsize::from_ptr(published as *mut usize) }.load(Acquire);
        std::mem::replace(&mut self.taken, end)..end
    }

    /// The stores of a range that has been taken.
    #[inline]
    pub fn entries(&self, written: Range<usize>) -> impl ExactSizeIterator<Item = Element> + Clone + use<> {
        let (first, entry_bytes) = (written.start, LogHead::entry_bytes(self.width));
        (0..written.len() / entry_bytes).map(move |index| {
            let entry = first + index * entry_bytes;
            // SAFETY: these entries have been written.
            Element { address: unsafe { (entry as *const usize).read() }, data: entry + size_of::<usize>() }
        })
    }
}
