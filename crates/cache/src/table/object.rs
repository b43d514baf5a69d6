//! Objects, as sections see them: handles that can be read without a lock, even after the object is gone.

use std::fmt;
use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU32, AtomicU64, AtomicUsize};

use super::readers::Readers;
use crate::sys::{Zeroable, ZeroedArray};

/// Object ids are less than this. At a line each, that many objects are 2 TiB.
pub(crate) const MAX_OBJECTS: usize = 1 << 20;

/// What an object is to be.
#[derive(Clone, Copy, Debug)]
pub struct ObjectSpec {
    /// The size of its address range, rounded up to whole lines.
    pub address_bytes: usize,
    /// The alignment of its start, a power of two. It is never less than a line.
    pub align_bytes: usize,
    /// Where it was allocated, for people to read.
    pub site: &'static str,
    /// How many pairs of lenders it is striped over; 0 is as many as is useful.
    pub stripe_width: usize,
    /// Accesses per byte, from the plan. The cache only stores it.
    pub density: f32,
}

impl ObjectSpec {
    /// An object that no plan knows.
    pub fn new(address_bytes: usize) -> Self {
        Self { address_bytes, align_bytes: 1, site: "", stripe_width: 0, density: 0.0 }
    }
}

#[repr(align(64))]
struct Entry {
    /// Never reset, so a version never repeats even when the id is reused.
    version: AtomicU64,
    /// The sum of its lines' drains.
    drains: AtomicU32,
    /// How many sections may buffer stores to it. Only a core dump asks.
    store_buffers: AtomicU32,
    start: AtomicUsize,
    end: AtomicUsize,
    committed_bytes: AtomicUsize,
    spanned_bytes: AtomicUsize,
    /// Null, or a label that lives for ever.
    site: AtomicPtr<&'static str>,
    density: AtomicU32,
    is_pinned: AtomicBool,
    swept_bytes: AtomicUsize,
    readers: Readers,
}

// SAFETY: zero, null and false.
unsafe impl Zeroable for Entry {}

#[derive(Clone, Copy)]
pub(crate) struct Objects(&'static [Entry; MAX_OBJECTS]);

impl Objects {
    pub fn new() -> io::Result<Self> {
        Ok(Self(ZeroedArray::new()?.leak()))
    }

    #[inline]
    pub fn get(&self, id: u32) -> Object {
        Object { entry: &self.0[id as usize % MAX_OBJECTS], id }
    }
}

/// A contiguous range of whole lines: one large allocation, or one arena.
#[derive(Clone, Copy)]
pub struct Object {
    entry: &'static Entry,
    id: u32,
}

impl Object {
    /// A small number, never 0, that is reused after the object is destroyed.
    #[inline]
    pub fn id(self) -> u32 {
        self.id
    }

    /// Its addresses; empty once it is destroyed.
    #[inline]
    pub fn range(self) -> Range<usize> {
        self.entry.start.load(Relaxed)..self.entry.end.load(Relaxed)
    }

    /// How much of it is committed.
    #[inline]
    pub fn committed_bytes(self) -> usize {
        self.entry.committed_bytes.load(Relaxed)
    }

    /// How far from its start lines have ever been committed. That is more than [`Self::committed_bytes`] once an arena has
    /// given back lines in its middle.
    #[inline]
    pub fn spanned_bytes(self) -> usize {
        self.entry.spanned_bytes.load(Relaxed).min(self.range().len())
    }

    /// Whether it has addresses to grow into, which only an arena has.
    pub fn is_arena(self) -> bool {
        self.spanned_bytes() < self.range().len()
    }

    /// Where it was allocated.
    pub fn site(self) -> &'static str {
        // SAFETY: only `describe` stores here, and it stores a `'static` reference.
        unsafe { self.entry.site.load(Acquire).as_ref() }.copied().unwrap_or_default()
    }

    /// Accesses per byte, from the plan.
    #[inline]
    pub fn density(self) -> f32 {
        f32::from_bits(self.entry.density.load(Relaxed))
    }

    /// Moves on whenever the version of any of its lines does.
    #[inline]
    pub fn version(self) -> u64 {
        self.entry.version.load(Acquire)
    }

    /// Whether it has this version, and no drain is under way either. A drain moves the version only as it ends, so until
    /// then two fetches may see its bytes in either order.
    #[inline]
    pub fn has_stood_since(self, version: u64) -> bool {
        self.entry.drains.load(SeqCst) == 0 && self.version() == version
    }

    /// Whether a release must wait for the drains to it that have begun before this call. If not, its readers will.
    #[inline]
    pub fn has_readers(self) -> bool {
        !self.entry.readers.are_none()
    }

    #[inline]
    pub(crate) fn admit_reader(self, finish_writes: impl FnOnce()) {
        self.entry.readers.admit(|| _ = (self.entry.drains.load(SeqCst) > 0).then(finish_writes));
    }

    /// Whether the governor keeps it local.
    #[inline]
    pub fn is_pinned(self) -> bool {
        self.entry.is_pinned.load(SeqCst)
    }

    /// Notes that sweeps have moved this many of its bytes over the network. Returns the sum since it was last pinned.
    pub fn count_swept(self, bytes: usize) -> usize {
        self.entry.swept_bytes.fetch_add(bytes, Relaxed) + bytes
    }

    /// A section may from now on hold stores to it in a buffer, until the matching [`Self::remove_store_buffer`].
    pub fn add_store_buffer(self) {
        self.entry.store_buffers.fetch_add(1, SeqCst);
    }

    /// A section has drained its stores, and buffers no more.
    pub fn remove_store_buffer(self) {
        self.entry.store_buffers.fetch_sub(1, SeqCst);
    }

    /// Whether any section may be buffering stores to it.
    pub fn has_store_buffers(self) -> bool {
        self.entry.store_buffers.load(SeqCst) > 0
    }

    pub(crate) fn describe(self, site: &'static &'static str, density: f32) {
        self.entry.site.store(std::ptr::from_ref(site).cast_mut(), SeqCst);
        self.entry.density.store(density.to_bits(), Relaxed);
        self.entry.swept_bytes.store(0, Relaxed);
        self.entry.spanned_bytes.store(0, Relaxed);
        self.entry.readers.reset();
        self.set_pinned(false);
    }

    pub(crate) fn set_range(self, range: Range<usize>) {
        self.entry.start.store(range.start, Relaxed);
        self.entry.end.store(range.end, Relaxed);
    }

    pub(crate) fn set_committed_bytes(self, bytes: usize) {
        self.entry.committed_bytes.store(bytes, Relaxed);
    }

    pub(crate) fn span_at_least(self, bytes: usize) {
        self.entry.spanned_bytes.fetch_max(bytes, Relaxed);
    }

    /// Returns the old value.
    pub(crate) fn set_pinned(self, is_pinned: bool) -> bool {
        if is_pinned {
            self.entry.swept_bytes.store(0, Relaxed);
        }
        self.entry.is_pinned.swap(is_pinned, SeqCst)
    }

    /// A line's drains have changed, and its version has moved if that is due.
    pub(crate) fn count_drains(self, before: u32, after: u32) {
        self.entry.drains.fetch_add(after.wrapping_sub(before), SeqCst);
    }

    pub(crate) fn bump(self) {
        self.entry.version.fetch_add(1, SeqCst);
    }
}

impl PartialEq for Object {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Object {}

impl fmt::Debug for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "object {} at {:#x?}", self.id, self.range())
    }
}
