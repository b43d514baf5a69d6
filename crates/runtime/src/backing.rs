//! The heap's view of the cache.

use std::collections::HashMap;
use std::ops::Range;
use std::ptr;

use farside_abi::LINE_BYTES;
use farside_cache::{AllocError, Cache, Home, Intent, Object, ObjectSpec};
use farside_heap::{Backing, Exhausted, ObjectRequest, Purpose};
use parking_lot::Mutex;

pub(crate) struct FarMemory {
    pub(crate) cache: &'static Cache,
    /// By their start. The cache can find only an object that has a committed line.
    objects: Mutex<HashMap<usize, Entry>>,
}

#[derive(Clone, Copy)]
struct Entry {
    object: Object,
    /// Its lines are read-only while they are not committed, for a write there would be lost without a word.
    is_sealed: bool,
}

impl FarMemory {
    pub(crate) fn new(cache: &'static Cache) -> Self {
        Self { cache, objects: Mutex::default() }
    }

    /// Call it before the object's addresses can become another's.
    fn forget(&self, start: usize) -> Entry {
        self.objects.lock().remove(&start).expect("the heap names only objects that it made")
    }

    fn remember(&self, entry: Entry) -> usize {
        let start = entry.object.range().start;
        self.objects.lock().insert(start, entry);
        start
    }

    /// Zeroes part of one line, unless it was never written.
    fn zero_part(&self, part: Range<usize>) {
        self.cache.replace_referenced_pages(&part);
        if self.cache.is_shared(part.start) {
            // SAFETY: as below.
            unsafe { self.cache.fill(part.start, 0, part.len()) };
        } else if !part.is_empty() && (!is_far(part.start) || self.cache.home(part.start) != Home::Zero) {
            // SAFETY: the heap zeroes only memory that it owns or is handing out.
            unsafe { ptr::write_bytes(ptr::with_exposed_provenance_mut::<u8>(part.start), 0, part.len()) };
        }
    }
}

/// It fails only if the process has too many mappings. The lines then keep the protection that they had.
fn set_writable(lines: Range<usize>, is_writable: bool) -> Result<(), Exhausted> {
    let protection = if is_writable { libc::PROT_READ | libc::PROT_WRITE } else { libc::PROT_READ };
    // SAFETY: only lines that are not committed are made read-only, and the cache never writes to those.
    (unsafe { libc::mprotect(ptr::without_provenance_mut(lines.start), lines.len(), protection) } == 0)
        .then_some(())
        .ok_or_else(|| Exhausted("the process has more mappings than `sysctl vm.max_map_count` allows".into()))
}

fn line_start(address: usize) -> usize {
    address / LINE_BYTES * LINE_BYTES
}

fn exhausted(error: AllocError) -> Exhausted {
    Exhausted(match error {
        AllocError::Refused(_) => format!("{error}. `farside status` shows the cluster's capacity"),
        _ => error.to_string(),
    })
}

impl Backing for FarMemory {
    fn create(&self, ObjectRequest { bytes, align_bytes, purpose, site }: ObjectRequest) -> Result<usize, Exhausted> {
        let spec = ObjectSpec {
            address_bytes: bytes,
            align_bytes,
            site: site.label,
            stripe_width: site.stripe_width,
            density: site.density,
        };
        let object = if purpose == Purpose::Block { self.cache.allocate(spec) } else { self.cache.create(spec) };
        let object = object.map_err(exhausted)?;
        let is_sealed = purpose == Purpose::Reservation;
        if is_sealed {
            set_writable(object.range(), false).inspect_err(|_| self.cache.destroy(object))?;
        }
        Ok(self.remember(Entry { object, is_sealed }))
    }

    fn destroy(&self, object: usize) {
        let Entry { object, is_sealed } = self.forget(object);
        if is_sealed && set_writable(object.range(), true).is_err() {
            // Its addresses are of no use to another object.
            return self.cache.decommit(object, object.range());
        }
        self.cache.destroy(object);
    }

    fn resize(&self, object: usize, bytes: usize, may_move: bool) -> Result<usize, Exhausted> {
        let entry = self.forget(object);
        let resized = self.cache.resize(entry.object, bytes, may_move);
        let start = self.remember(entry);
        resized.map(|()| start).map_err(exhausted)
    }

    fn commit(&self, object: usize, range: Range<usize>) -> Result<(), Exhausted> {
        let Entry { object, is_sealed } = self.objects.lock()[&object];
        if !is_sealed {
            return self.cache.commit(object, range).map_err(exhausted);
        }
        // Lines that are committed already may have guard pages, which must stay.
        let lines = (line_start(range.start)..range.end).step_by(LINE_BYTES);
        let is_vacant = |line: &usize| self.cache.object_at(*line).is_none();
        let (first, last) = (lines.clone().find(is_vacant), lines.rev().find(is_vacant));
        let Some((first, last)) = first.zip(last) else { return Ok(()) };
        self.cache.commit(object, range).map_err(exhausted)?;
        set_writable(first..last + LINE_BYTES, true)
    }

    fn decommit(&self, object: usize, range: Range<usize>) {
        let Entry { object, is_sealed } = self.objects.lock()[&object];
        self.cache.decommit(object, range.clone());
        let lines = range.start.next_multiple_of(LINE_BYTES)..line_start(range.end);
        if is_sealed && !lines.is_empty() {
            // Without the seal a stray write is lost, but a correct program makes none.
            let _ = set_writable(lines, false);
        }
    }

    fn discard(&self, range: Range<usize>) {
        self.cache.discard(range);
    }

    fn zero(&self, range: Range<usize>) {
        if range.is_empty() || !is_far(range.start) {
            return self.zero_part(range);
        }
        let head_end = range.start.next_multiple_of(LINE_BYTES).min(range.end);
        let tail_start = line_start(range.end).max(head_end);
        self.zero_part(range.start..head_end);
        if head_end < tail_start {
            self.cache.discard(head_end..tail_start);
        }
        self.zero_part(tail_start..range.end);
    }

    fn copy(&self, from: Range<usize>, to: usize) {
        if self.cache.is_shared(from.start) || self.cache.is_shared(to) {
            // SAFETY: as below.
            return unsafe { self.cache.copy(from.start, to, from.len()) };
        }
        farside_sections::expect(from.clone(), Intent::Read);
        let (source, target) = (ptr::with_exposed_provenance::<u8>(from.start), ptr::with_exposed_provenance_mut(to));
        // SAFETY: the heap copies only between two distinct blocks, both at least that long.
        unsafe { ptr::copy_nonoverlapping(source, target, from.len()) };
    }

    fn with_words<T>(&self, range: Range<usize>, work: impl FnOnce(&mut [u64]) -> T) -> T {
        let first = ptr::with_exposed_provenance_mut::<u64>(range.start);
        // SAFETY: the words are committed and aligned, the program does not know them, and the heap has one user of them.
        work(unsafe { std::slice::from_raw_parts_mut(first, range.len() / size_of::<u64>()) })
    }

    fn expect_metadata(&self, bytes: usize) {
        self.cache.expect_metadata(bytes);
    }
}

pub(crate) fn is_far(address: usize) -> bool {
    farside_abi::FAR_RANGE.contains(&address)
}
