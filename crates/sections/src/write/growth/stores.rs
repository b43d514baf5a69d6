//! The stores of a growth log. Compiled code logs those to claimed lines by itself, whatever objects they are in.

use std::ops::Range;

use farside_abi::{FAR_BASE, FAR_BITS, GrowthHead, GrowthState, LINE_BYTES};

use crate::buffers::by_slab::MAX_ELEMENTS;
use crate::buffers::memory::{Array, BufferMemory};
use crate::buffers::outbox::{Element, Outbox};
use crate::buffers::span;
use crate::counters::Counters;
use crate::handle::AccessHandle;
use crate::job::Job;

const FAR_LINES: usize = (1 << FAR_BITS) / LINE_BYTES;

pub(super) struct Stores {
    widest: usize,
    entry_bytes: usize,
    /// If the stores differ in width, each is sent as wide as the widest, with marks at this distance from its bytes.
    marks_distance: Option<usize>,
    outbox: Outbox,
    /// A [`GrowthHead`], the entries, and their marks.
    memory: BufferMemory,
    /// See [`GrowthState::claimed`]; and the words of it that are not zero.
    claimed: Array<u64>,
    used_words: Vec<usize>,
}

/// One entry of the log.
pub(super) struct Store {
    pub far: Range<usize>,
    /// Where its bytes are.
    pub data: usize,
}

impl Stores {
    pub fn new(job: &Job, handles: &[AccessHandle], bytes: usize, counters: &'static Counters) -> Option<Self> {
        let widest = handles.iter().map(|handle| handle.width()).max()?;
        let entry_bytes = GrowthHead::entry_bytes(widest);
        // The outbox has about as much for each store as the log, and marks double both.
        let capacity = (bytes / (4 * entry_bytes)).clamp(1, MAX_ELEMENTS / 2);
        let log_bytes = capacity * entry_bytes;
        let marks_distance = handles.iter().any(|handle| handle.width() < widest).then_some(log_bytes);
        let mut stores = Self {
            widest,
            entry_bytes,
            marks_distance,
            outbox: Outbox::new(job, capacity, widest, marks_distance, counters)?,
            memory: BufferMemory::new(job, size_of::<GrowthHead>() + log_bytes + marks_distance.unwrap_or(0))?,
            claimed: Array::new(job, FAR_LINES / u64::BITS as usize)?,
            used_words: Vec::new(),
        };
        *stores.head_mut() = GrowthHead { next: stores.first(), end: stores.first() + log_bytes };
        let head = stores.memory.address() as *mut GrowthHead;
        let growth = GrowthState { head, claimed: stores.claimed.as_ptr(), lines: FAR_LINES };
        handles.iter().for_each(|handle| handle.edit(|slot| slot.buffer.growth = growth));
        counters.set_unit_bytes(widest);
        Some(stores)
    }

    fn first(&self) -> usize {
        self.memory.address() + size_of::<GrowthHead>()
    }

    fn head(&self) -> &GrowthHead {
        // SAFETY: the log owns it, and compiled code is not running.
        unsafe { &*(self.memory.address() as *const GrowthHead) }
    }

    fn head_mut(&mut self) -> &mut GrowthHead {
        // SAFETY: as above.
        unsafe { &mut *(self.memory.address() as *mut GrowthHead) }
    }

    pub fn len(&self) -> usize {
        (self.head().next - self.first()) / self.entry_bytes
    }

    pub fn is_full(&self) -> bool {
        self.head().next == self.head().end
    }

    /// Lets compiled code log stores to the line of an address, if all of it is in the claimed range.
    pub fn claim_line(&mut self, address: usize, claimed: &Range<usize>) {
        let start = address - address % LINE_BYTES;
        if claimed.start <= start && start + LINE_BYTES <= claimed.end {
            let line = (start - FAR_BASE) / LINE_BYTES;
            let (word, bit) = (line / u64::BITS as usize, line % u64::BITS as usize);
            self.used_words.extend((self.claimed[word] == 0).then_some(word));
            self.claimed[word] |= 1 << bit;
        }
    }

    pub fn forget_claims(&mut self) {
        self.used_words.drain(..).for_each(|word| self.claimed[word] = 0);
    }

    /// Logs a store that lies in one line, and returns where its bytes go. There is room.
    pub fn push(&mut self, address: usize, width: usize) -> usize {
        let entry = self.head().next;
        self.head_mut().next += self.entry_bytes;
        // SAFETY: the entry is below the end.
        unsafe { (entry as *mut usize).write(address | width << GrowthHead::WIDTH_SHIFT) };
        entry + size_of::<usize>()
    }

    /// In program order.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Store> + Clone + use<> {
        let (first, entry_bytes) = (self.first(), self.entry_bytes);
        (0..self.len()).map(move |index| {
            let entry = first + index * entry_bytes;
            // SAFETY: these entries have been written.
            let word = unsafe { (entry as *const usize).read() };
            let (address, width) = (word % (1 << GrowthHead::WIDTH_SHIFT), word >> GrowthHead::WIDTH_SHIFT);
            Store { far: address..address + width, data: entry + size_of::<usize>() }
        })
    }

    /// Sends all stores, and empties the log.
    pub fn send(&mut self) {
        if let Some(distance) = self.marks_distance {
            self.iter().for_each(|store| self.widen(&store, distance));
        }
        let elements = self.iter().map(|store| Element { address: store.far.start, data: store.data });
        // SAFETY: the log holds no more than the outbox does. The program has stored these bytes, or else the marked ones.
        unsafe { self.outbox.send(elements) };
        self.head_mut().next = self.first();
    }

    /// Marks a store's bytes. At the end of a line the entry is made to start earlier, so that all of it lies in that line.
    #[inline]
    fn widen(&self, Store { far, data }: &Store, marks_distance: usize) {
        let early_bytes = (far.start % LINE_BYTES + self.widest).saturating_sub(LINE_BYTES);
        // SAFETY: each entry has its word, room for the widest store, and as many marks.
        unsafe {
            if early_bytes > 0 {
                (*data as *mut usize).sub(1).write(far.start - early_bytes);
                (*span::<u8>(*data, self.widest)).rotate_right(early_bytes);
            }
            for (at, mark) in (*span::<u8>(data + marks_distance, self.widest)).iter_mut().enumerate() {
                *mark = if at.wrapping_sub(early_bytes) < far.len() { u8::MAX } else { 0 };
            }
        }
    }

    /// Returns once everything sent has reached its home.
    pub fn wait(&mut self) {
        self.outbox.wait();
    }
}
