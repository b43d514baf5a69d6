//! The parts of each kind of buffer that compiled code reads and writes by itself.

/// How many entries ahead of the one in use a gather's records are prefetched: about the misses that a processor
/// overlaps. That many entries past the last must be readable.
pub const TRACE_AHEAD: usize = 16;
/// The multiplier of Fibonacci hashing: 2^64 divided by the golden ratio.
pub const INDEX_FACTOR: usize = 0x9e37_79b9_7f4a_7c15;

/// The part of an access slot that depends on its section's [`Kind`](crate::Kind). Other kinds need only their views.
#[repr(C)]
#[derive(Clone, Copy)]
pub union BufferState {
    /// Of a fields section.
    pub fields: FieldsState,
    /// Of a combining section or a partition.
    pub combining: CombiningState,
    /// Of a growth log.
    pub growth: GrowthState,
    /// Of a scatter.
    pub log: LogState,
    /// Of an [in-order](crate::Lookup::InOrder) gather.
    pub ordered: OrderedState,
    /// Of a [hashed](crate::Lookup::Hashed) gather.
    pub hashed: HashedState,
}

impl Default for BufferState {
    /// All zeros.
    fn default() -> Self {
        Self { combining: CombiningState { cursors: std::ptr::null_mut(), block_shift: 0, mask: 0, key: 0 } }
    }
}

/// See [`BufferState::fields`].
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct FieldsState {
    /// A byte for each row of the view. A store sets its row's to all ones.
    pub marks: *mut u8,
}

/// See [`BufferState::combining`].
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct CombiningState {
    /// A direct-mapped table of `mask + 1` cursors. A store uses the one at `(its last byte >> block_shift) & mask`. In a
    /// partition it uses the one at `key & mask`, and misses if it holds the first byte of a block.
    pub cursors: *mut Append,
    /// A block has `1 << block_shift` bytes.
    pub block_shift: usize,
    /// One less than a power of two.
    pub mask: usize,
    /// Set by a partition's store before it calls the runtime. Any number will do, but each cursor should have its own.
    pub key: usize,
}

/// One cursor of a write-combining buffer: a store to `next` goes to `next + base`, and moves `next` on.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the fields only make sense together")]
pub struct Append {
    pub next: usize,
    pub base: usize,
}

/// See [`BufferState::growth`]. A store may be logged if it lies within one line, and that is claimed.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct GrowthState {
    /// The log.
    pub head: *mut GrowthHead,
    /// A bit for each far line, which is set if the line is claimed.
    pub claimed: *const u64,
    /// The number of those bits.
    pub lines: usize,
}

/// The head of a growth log. Each entry is a word with a store's width above its address, and then the bytes stored there.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct GrowthHead {
    /// Where the next entry goes.
    pub next: usize,
    /// The log is full when `next` equals this.
    pub end: usize,
}

impl GrowthHead {
    /// No far address reaches this bit.
    pub const WIDTH_SHIFT: u32 = crate::FAR_RANGE.end.ilog2() + 1;

    /// The length of every entry, in a log whose widest store has this width.
    #[inline]
    pub const fn entry_bytes(widest: usize) -> usize {
        size_of::<usize>() + widest.next_multiple_of(size_of::<usize>())
    }
}

/// See [`BufferState::log`]. A store may be logged if `address - low < span`, and it lies within one line.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct LogState {
    /// The log.
    pub head: *mut LogHead,
    /// The start of the claimed range.
    pub low: usize,
    /// Its length.
    pub span: usize,
}

/// The head of a log of stores. Each entry is an address, and then the bytes stored there.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct LogHead {
    /// Where the next entry goes.
    pub next: usize,
    /// The log is full when `next` equals this.
    pub end: usize,
    /// The end of the last atomic store's entry, written with release ordering once the entry has its bytes. Another
    /// thread may read the entries before it while the loop runs.
    pub published: usize,
}

impl LogHead {
    /// The length of an entry, for stores of `width`.
    #[inline]
    pub const fn entry_bytes(width: usize) -> usize {
        size_of::<usize>() + width.next_multiple_of(size_of::<usize>())
    }
}

/// One gathered record.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GatherEntry {
    /// Its far address.
    pub record: usize,
    /// Where its bytes are: in a buffer, or at `record` itself if they are used in place. Zero while it is only wanted.
    pub place: usize,
}

impl GatherEntry {
    /// It matches no access.
    pub const VACANT: Self = Self { record: usize::MAX, place: 0 };
}

/// A place in program order: an iteration of a batch in the high half, and in the low half the number of inner
/// iterations that the slice has suspended in it so far.
#[repr(transparent)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order(pub u32);

impl Order {
    /// The width of the low half.
    pub const INNER_BITS: u32 = 16;

    /// The start of an iteration.
    #[inline]
    pub fn of(iteration: u16) -> Self {
        Self(u32::from(iteration) << Self::INNER_BITS)
    }

    /// Its iteration.
    #[inline]
    pub fn iteration(self) -> usize {
        (self.0 >> Self::INNER_BITS) as usize
    }
}

/// See [`BufferState::ordered`].
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct OrderedState {
    /// The trace that all of the section's accesses share.
    pub trace: *mut TraceHead,
    /// A direct-mapped table of `mask + 1` entries. Line number `n` is claimed if entry `n & mask` holds `n + 1`.
    pub claimed_lines: *const u32,
    /// One less than a power of two.
    pub mask: usize,
    /// In the slot of a forecast, and used only by slices: the address from which row numbers count.
    pub origin: usize,
}

/// The head of a gather's *trace*: its records in the order of their use. Its [`GatherEntry`]s follow it directly.
///
/// First a slice appends the records that it wants, round by round. Then the runtime puts them in program order, and the
/// loop steps along them.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TraceHead {
    /// The loop's entry. An access hits if its record is there or in the next one, and then moves the cursor to it.
    pub cursor: *const GatherEntry,
    /// The number of entries.
    pub len: usize,
    /// While `len` is below this, a slice may append a claimed record by itself. A record is claimed if
    /// `record - low < span`, or if [`OrderedState::claimed_lines`] lists its line.
    pub room: usize,
    /// The start of the claimed range.
    pub low: usize,
    /// Its length.
    pub span: usize,
    /// An [`Order`] for each entry.
    pub orders: *mut Order,
    /// The record of a vacant entry. The cursor starts here.
    pub before_first: usize,
    /// Null, or a second cursor, among the few entries of later rounds. An access that misses the first tries this one.
    pub stragglers: *const GatherEntry,
}

/// See [`BufferState::hashed`].
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct HashedState {
    /// The index that all of the section's accesses share.
    pub index: *mut IndexHead,
    /// A record's first bucket is `((record / record_bytes) * INDEX_FACTOR >> shift) & mask`.
    pub shift: usize,
    /// One less than the number of buckets, which is a power of two.
    pub mask: usize,
    /// From a buffered byte to its mark, which a store sets to all ones.
    pub marks_distance: usize,
}

/// The head of a hashed gather's index. The buckets of a table with linear probing follow it directly. Each is a `u16`:
/// the number of a record in `list`, or zero. An access that finds its record may point its view there.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexHead {
    /// The record that was found last, or zero.
    pub last_record: usize,
    /// From that record to its bytes.
    pub last_base: usize,
    /// The entries, which start at number one.
    pub list: *mut GatherEntry,
    /// The number of the last entry.
    pub len: usize,
    /// While `len` is below this, a slice may add a record by itself, without a place, if `record - low < span`.
    pub room: usize,
    /// The start of the claimed range.
    pub low: usize,
    /// Its length.
    pub span: usize,
}
