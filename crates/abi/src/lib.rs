//! What compiled loops and the runtime agree on: the far address range, a few `repr(C)` layouts, and these calls.
//!
//! | Call | When |
//! |---|---|
//! | `farside_enter(*Nest) -> Entry` | Before a nest. The [`Entry`] says which version to run. It is an acquire. |
//! | `farside_ran(*Nest, iterations)` | The original version has stopped, and its entry asked for it to be timed. |
//! | `farside_leave(frame)` | On every exit, and before every call or atomic that may synchronise. It is a release. |
//! | `farside_resume(*Nest) -> frame` | After such a call, on its unwind edge too. Never null, but maybe another frame. |
//! | `farside_poll(frame, *Nest, may_switch) -> frame` | Between iterations, when [`Header::countdown`] has run out. It may leave, let a signal in, and resume. Null, which only a loop that may switch gets, means that it has left and must enter again. |
//! | `farside_acquire(frame)` | After such an atomic, instead of both, if the nest buffers no store. |
//! | `farside_reach(*AccessSlot, address, bytes)` | A guard or a tile missed its window. The access then runs unchanged. |
//! | `farside_miss(*AccessSlot, address) -> pointer` | A buffered access missed. It must use the pointer before any other call. |
//! | `farside_validate(*AccessSlot, address) -> int` | An atomic load was served from a buffer. Zero means: use the address instead. |
//! | `farside_copy_out(*AccessSlot, address, bytes, copy) -> pointer` | A call is about to read a range of an aligned gather. `copy` has room for [`MAX_WIDTH`]. |
//! | `farside_look_ahead(*Runahead, *Route, arguments)` | A runahead slice's credit ran out: see [`Runahead`]. |
//! | `farside_peek(*AccessSlot, address, order) -> pointer` | A slice's access missed. Null means: not here yet. |
//! | `farside_expect(address, bytes, writes)` | An untuned loop is about to sweep this range. |
//!
//! Accesses that may go through sectors need no frame. They look their line up in `farside_reaches`, which is a count
//! and the address of so many [`Reach`]es, and call these unless it is mapped. `scratch` is on the stack.
//!
//! | Call | What it does |
//! |---|---|
//! | `farside_load(address, bytes, scratch)`, `farside_store(address, bytes, scratch)` | A plain access. |
//! | `farside_load_string(address, scratch) -> pointer` | Copies a string of up to [`MAX_WIDTH`] bytes, or declines. |
//! | `farside_load_atomic(address, width, scratch) -> int` | Loads into two words of `scratch`, or declines with zero. |
//! | `farside_exchange(address, width, scratch) -> int` | Stores the first word if memory still holds the second. |
//! | `farside_copy(to, from, bytes)`, `farside_fill(to, byte, bytes)` | `memmove` and `memset`. |
//! | `farside_lock(mutex) -> int`, `farside_unlock(mutex) -> int` | `pthread_mutex_lock` and `pthread_mutex_unlock`. |
//!
//! A frame belongs to one thread and one nest. It is an array of [`SLOT_BYTES`] slots: a [`AccessSlot`] for each of the
//! nest's accesses, then a [`Runahead`] for each of its slices. The inline halves of these calls are in the pass's
//! `fast_paths.ll`, which knows the offsets below.
//!
//! Nothing in a [`Nest`] can make a program wrong, as long as each [`Access`] tells the truth about its width and
//! about whether it stores, and obeys the rules of its section's [`Kind`].

pub mod profile;

use std::ffi::c_char;
use std::sync::atomic::{AtomicBool, AtomicPtr};

/// The file name and soname of the library that every program built with Farside's compilers depends on.
pub const RUNTIME_LIBRARY: &str = "libfarside_runtime.so";
/// The status of a job whose data stayed unreachable for the whole timeout (`EX_UNAVAILABLE`).
pub const EXIT_UNREACHABLE: i32 = 69;

/// The status of a job that needs what cannot be made right on far memory, or that cannot start (`EX_CONFIG`).
pub const EXIT_REFUSED: i32 = 78;
/// The LLVM that the pass links. It cannot read the bitcode of a later one.
pub const LLVM_MAJOR: u32 = 22;

/// The first far address. It is fixed, so that compiled code can treat it as a constant.
pub const FAR_BASE: usize = 1 << FAR_BITS;
/// The width of an offset in [`FAR_RANGE`].
pub const FAR_BITS: u32 = 44;
/// All far addresses.
pub const FAR_RANGE: std::ops::Range<usize> = FAR_BASE..FAR_BASE + (1 << FAR_BITS);
/// The smallest unit in which memory is mapped.
pub const PAGE_BYTES: usize = 4096;
/// The largest line, a huge page. It is also the unit in which objects are striped over lenders.
pub const LINE_BYTES: usize = 2 << 20;

/// The size of a [`AccessSlot`] and of a [`Runahead`].
pub const SLOT_BYTES: usize = 128;
/// The allowance of an original version that nobody is timing. Any smaller one is timed.
pub const UNTIMED_ALLOWANCE: usize = 1 << 16;
/// The widest access that a section may buffer, and the widest gathered line.
pub const MAX_WIDTH: usize = 256;
/// The most columns that a fields section may select.
pub const MAX_COLUMNS: usize = 16;
/// In [`Section::runahead`]: no slice feeds this section.
pub const NO_RUNAHEAD: u32 = u32::MAX;
/// In [`Access::stores`]: other threads may store to the same address at the same time, without a race.
pub const ATOMIC_STORE: u32 = 2;
/// In [`Access::stores`] of a shared section: it needs the bytes that it is going to change. Of a fields section: the nest
/// is given no memory while it runs, so what it has fetched is current, and a store that changes nothing need not be sent.
pub const UPDATE: u32 = 3;
/// In [`Access::stores`] of a shared section: it stands for a pointer that is handed to a call, or to several loops.
pub const ARGUMENT: u32 = 4;

/// How many entries ahead of its cursor a trace's bytes are prefetched. So many more than it holds must be readable.
pub const TRACE_AHEAD: usize = 16;

/// What an [`IndexHead`]'s lines are hashed with.
pub const INDEX_FACTOR: usize = 0x9e37_79b9_7f4a_7c15;

/// The unit in which the bytes of a shared line are held and moved.
pub const SECTOR_BYTES: usize = 64;

/// How a far line is best reached. Using the address itself is right in any case.
#[repr(u8)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// The runtime knows.
    Elsewhere = 0,
    /// By its address.
    Mapped = 1,
    /// Through sectors.
    Shared = 2,
}

/// How a section serves its accesses.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// Mapped, without hints: the access is only checked against the frame's buffers. Any access.
    Guard = 0,
    /// Mapped, fetched ahead and retired behind. Any access.
    Tile = 1,
    /// A ring of whole lines. Plain loads that follow one cursor.
    Stream = 2,
    /// A ring of columns. Plain loads and stores of records at a constant stride, which may be negative. An access
    /// lies within one column, a store covers its whole column, and columns neither overlap nor exceed the stride.
    Fields = 3,
    /// Append buffers. Plain stores.
    Combining = 4,
    /// Positional buffers that a slice fills. Plain loads and stores, or else plain and atomic loads. Unless it is
    /// [`Section::aligned`], a section only loads, and is one record: its line starts at `address - offset` and holds every
    /// access.
    Gather = 5,
    /// A log of stores. Plain or relaxed atomic stores of one width.
    Scatter = 6,
    /// Sectors that a slice asks for. Any access; it is checked as a tile's is.
    Shared = 7,
    /// Append buffers whose cursors are found by a key: see [`AccessSlot::marks`]. Plain stores.
    Partition = 8,
    /// The order of a long linked list. Only a slice's load of a link, which gets its value without a round.
    ListRanking = 9,
}

/// One rewritten loop nest. The pass emits it as a writable global.
#[repr(C)]
#[derive(Debug)]
pub struct Nest {
    /// Null at first. The runtime keeps its own record of the nest here.
    pub state: AtomicPtr<()>,
    /// Non-zero if either version can hand over to the other between two iterations of the outermost loop. If not, the
    /// version is chosen only when the nest is entered.
    pub may_switch: u32,
    /// The length of `sections`.
    pub section_count: u32,
    /// The length of `accesses`.
    pub access_count: u32,
    /// How many slices follow the windows in a frame.
    pub runahead_count: u32,
    /// The nest's sections.
    pub sections: *const Section,
    /// The nest's accesses, in the order of their windows. A slice's loads are among them.
    pub accesses: *const Access,
}

/// Which version of a nest is to run. It is returned in two registers.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// The frame of the planned version, or null for the original.
    pub frame: *mut AccessSlot,
    /// After so many iterations, an original version that may switch enters again.
    pub allowance: usize,
}

/// The slot before a frame's first window.
#[repr(C, align(64))]
#[derive(Debug, Default)]
pub struct Header {
    /// 0: iterations that may begin before the next poll. Each of the nest's loops counts it down.
    pub countdown: i64,
    /// 8: the runtime's own: a signal is waiting for the thread to leave the nest.
    pub has_signal: AtomicBool,
    /// 16: the runtime's own: the frame, or zero if these slots belong to none.
    pub frame: usize,
}

/// Accesses that share buffers and a policy.
#[repr(C)]
#[derive(Debug)]
pub struct Section {
    /// How it serves them.
    pub kind: Kind,
    /// The slice that runs ahead of it, or [`NO_RUNAHEAD`]. Random tiles and scatters may have one too.
    pub runahead: u32,
    /// Fields: from one record to the next, in bytes. Trail: from where a link points to the next link.
    pub stride: i32,
    /// Gather: the bytes fetched for each address.
    pub line_bytes: u32,
    /// Gather: non-zero if lines are aligned powers of two, found through an index, and each `offset` is zero. A section that stores must be
    /// aligned, and hold every access to its object.
    pub aligned: u32,
    /// Tile: the share of the heap over which accesses wander at any one time; zero for a sweep.
    pub range_share: f32,
    /// Accesses for each byte of the object, if they are random; else zero. The densest objects become pinned.
    pub density: f32,
    /// `file:line`, ending in a zero byte.
    pub site: *const c_char,
}

/// One load, store, atomic or range of a rewritten nest.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    /// Its index in [`Nest::sections`].
    pub section: u32,
    /// Non-zero if it may write. In a scatter, [`ATOMIC_STORE`] if it is atomic.
    pub stores: u32,
    /// Its bytes; zero for a range whose length is known only at run time.
    pub width: u32,
    /// Fields and read-only gathers: its distance from the record's first selected byte.
    pub offset: u32,
    /// Fields: the distance of its column from the record's first selected byte.
    pub column_offset: u32,
    /// Fields: the bytes of its column.
    pub column_width: u32,
    /// Gather: if not [`NO_RUNAHEAD`], the real loop never makes this access. It is an earlier loop's slice that asks, through
    /// it, for lines that the section's own slice is likely to want later.
    pub forecaster: u32,
}

/// Addresses that an access may use without calling the runtime, and where their bytes are.
///
/// Mostly, `address - low < span` hits, and the bytes are at `address + base`. In a fields section, row
/// `(address - low) / |stride|` hits if the division is exact and the row is below `span`; its bytes are at
/// `base + row * pitch`.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the fields only make sense together")]
pub struct View {
    pub low: usize,
    pub span: usize,
    pub base: usize,
    pub pitch: usize,
}

/// The state of one access in a frame.
#[repr(C, align(64))]
#[derive(Clone, Copy, Debug, Default)]
pub struct AccessSlot {
    /// 0: for the real loop.
    pub view: View,
    /// 32: where stores are marked. Fields: a byte for each row. Gather: the distance from a byte to its mark.
    /// Partition: the key of the store that has missed. Any number will do, but each cursor should have its own.
    pub marks: usize,
    /// 40: cursor and partition: an array of [`Append`]. Aligned gather: its [`IndexHead`]. Scatter: a [`LogHead`].
    /// Traced gather: `mask + 1` entries of 32 bits. Whole line `n` is claimed if entry `n & mask` holds `n + 1`.
    pub table: usize,
    /// 48: cursor: a store uses entry `((address + width - 1) >> shift) & mask`. Partition: it uses entry `key & mask`,
    /// unless it holds the first byte of a line of `1 << shift` bytes. Scatter: a store may be logged if
    /// `address - shift < mask`, and if it is all in one line.
    /// Aligned gather: see [`IndexHead`].
    pub shift: usize,
    /// 56: cursor: the mask above. Aligned gather: see [`IndexHead`].
    pub mask: usize,
    /// 64: for the slice.
    pub peek: View,
    /// 96: gather: the [`TraceHead`] that the section's windows share.
    pub trace: usize,
    /// 104: the runtime's own: the frame that the window is in.
    pub frame: usize,
    /// 112: the runtime's own: the window's index there.
    pub index: usize,
    /// 120: the slices' own, in a forecast's window: the address from which row numbers count.
    pub origin: usize,
}

/// One gathered line.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Traced {
    /// 0: its far address.
    pub line: usize,
    /// 8: where its bytes are, which is `line` itself if they are used in place. Zero while it is only wanted.
    pub place: usize,
}

impl Traced {
    /// It matches no access.
    pub const VACANT: Self = Self { line: usize::MAX, place: 0 };
}

/// A place in program order: an iteration of a slice's window in the high half, and in the low half the number of
/// inner iterations that it has suspended so far.
#[repr(transparent)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order(pub u32);

impl Order {
    /// The start of an iteration.
    #[inline]
    pub fn of(iteration: u16) -> Self {
        Self(u32::from(iteration) << 16)
    }

    /// Its iteration.
    #[inline]
    pub fn iteration(self) -> usize {
        (self.0 >> 16) as usize
    }
}

/// The head of a gather's trace. Its entries, which are [`Traced`], follow it directly.
///
/// First a slice appends the lines that it wants, round by round. Then the runtime puts them in the order of their use,
/// and the real loop walks along them.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TraceHead {
    /// 0: the real loop's entry. An access hits if its line is there or in the next one, and then moves the cursor to it.
    pub cursor: *const Traced,
    /// 8: the number of entries.
    pub len: usize,
    /// 16: while `len` is below this, a slice may append a line by itself, if `line - low < span` or if its window's
    /// table says that it is claimed.
    pub room: usize,
    /// 24: see above.
    pub low: usize,
    /// 32: see above.
    pub span: usize,
    /// 40: an [`Order`] for each entry.
    pub orders: *mut Order,
    /// 48: vacant. The cursor starts here.
    pub before_first: Traced,
}

/// The index of an aligned gather's lines. It is followed by a table with linear probing, of `AccessSlot::mask + 1` slots.
/// Each is a `u16`: the number of a line in `list`, or zero.
///
/// A line's first slot is `(line / line_bytes) * INDEX_FACTOR >> AccessSlot::shift & AccessSlot::mask`. An access that finds its
/// line may point its view there.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexHead {
    /// 0: the line that was found last, or zero.
    pub last_line: usize,
    /// 8: from that line to its bytes.
    pub last_base: usize,
    /// 16: an array of [`Traced`], which starts at number one. [`TRACE_AHEAD`] more than it holds are readable.
    pub list: usize,
    /// 24: the number of its last line.
    pub len: usize,
    /// 32: while `len` is below this, a slice adds a line that it lacks, without a place, if `line - low < span`.
    pub room: usize,
    /// 40: see above.
    pub low: usize,
    /// 48: see above.
    pub span: usize,
}

/// The head of a log of stores. Each entry is an address, and then the bytes stored there.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct LogHead {
    /// 0: the next entry, if this is not `end`.
    pub next: usize,
    /// 8: see above.
    pub end: usize,
    /// 16: the end of the last atomic store's entry, written with release ordering once the entry has its bytes. Another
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

/// One cursor of a cursor section: a store to `next` goes to `next + base`, and moves `next` on.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the fields only make sense together")]
pub struct Append {
    pub next: usize,
    pub base: usize,
}

/// The state of one slice in a frame.
///
/// The covered loop's header counts `credit` down. When it runs out, the loop spills its live values and calls
/// `farside_look_ahead`, which runs the slice from that state, starting with the current iteration. An iteration that
/// needs a line that has not arrived is *suspended*: it leaves a record of its live values, and a later round resumes it.
#[repr(C, align(64))]
#[derive(Clone, Copy, Debug, Default)]
pub struct Runahead {
    /// 0: iterations that may begin before the next look-ahead.
    pub credit: i64,
    /// 8: the slice stops before this iteration.
    pub limit: usize,
    /// 16: the iteration that it starts with, and on its return the last that it was in.
    pub at: usize,
    /// 24: non-zero if it returned because it had reached `limit` or `waiting_end`.
    pub paused: usize,
    /// 32: trips that the slice's inner loops may still make.
    pub fuel: i64,
    /// 40: the number of iterations after which the real loop ends, if the slice has seen that; else `usize::MAX`.
    pub end: usize,
    /// 48: non-zero if the slice runs on past that end.
    pub past_end: usize,
    /// 56: where the next record goes, if this is below `records_end`. If not, the slice returns.
    pub records: usize,
    /// 64: see above.
    pub records_end: usize,
    /// 72: unless it is zero, the slice begins no iterations, but resumes the records from here on.
    pub waiting: usize,
    /// 80: it stops before this one.
    pub waiting_end: usize,
    /// 88: the runtime's own: the frame that the slice is in.
    pub frame: usize,
    /// 96: the runtime's own: the slice's index there.
    pub index: usize,
    /// 104: the runtime's own: credit that it has suspended, so as to be called sooner.
    pub suspended: i64,
    /// 112: the runtime's own: an access has missed a sector since the last call.
    pub has_missed: bool,
}

/// What the pass knows of a slice. It emits it as a constant.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// Runs a round, or a slice of one.
    pub function: unsafe extern "C" fn(frame: *mut AccessSlot, arguments: *mut u8),
    /// The length of its arguments.
    pub argument_words: u32,
    /// The length of a suspended iteration's record; zero if it suspends none.
    pub record_bytes: u32,
    /// Non-zero if it leaves the loop's state in its arguments when it reaches its limit, and can go on from there.
    pub goes_on: u32,
    /// Non-zero if one iteration can leave several records, for its inner loops.
    pub branches: u32,
    /// The slice of an outer loop whose gathers this one takes over while its own loop runs long, or [`NO_RUNAHEAD`].
    pub relieves: u32,
    /// Non-zero if that slice never looks into its loop. It then takes over at once, and sectors too.
    pub is_apart: u32,
}

const _: () = assert!(size_of::<AccessSlot>() == SLOT_BYTES && size_of::<Runahead>() == SLOT_BYTES);
const _: () = assert!(size_of::<TraceHead>() == 64 && size_of::<Header>() <= SLOT_BYTES);
