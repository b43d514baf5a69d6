//! The constants in which the pass describes a nest to the runtime.

use std::ffi::c_char;
use std::sync::atomic::AtomicPtr;

use crate::frame::AccessSlot;

/// The most columns that a fields section may select.
pub const MAX_COLUMNS: usize = 16;
/// In place of the index of a runahead slice: there is none.
pub const NO_RUNAHEAD: u32 = u32::MAX;

/// One rewritten loop nest. The pass emits it as a writable global.
#[repr(C)]
#[derive(Debug)]
pub struct Nest {
    /// Null at first. The runtime keeps its own state for the nest here.
    pub state: AtomicPtr<()>,
    /// When a thread can change between the original version and the planned one.
    pub switching: Switching,
    /// The length of `sections`.
    pub section_count: u32,
    /// The length of `accesses`.
    pub access_count: u32,
    /// How many runahead slices it has.
    pub runahead_count: u32,
    /// Its sections.
    pub sections: *const Section,
    /// Its accesses, in the order of their slots. The loads of its slices are among them.
    pub accesses: *const Access,
}

/// When a thread can change between the versions of a nest.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Switching {
    /// Only when it enters the nest.
    OnEntry = 0,
    /// Also between two iterations of the outermost loop.
    BetweenIterations = 1,
    /// The same, and it has a [general](crate::general) version too.
    WithGeneral,
    /// It has no planned version, and so no frame: only the original and the general one.
    OnlyToGeneral,
    /// As [`Self::WithGeneral`], but it begins in its original version, as the profile found that page faults would serve it.
    FromOriginal,
}

/// Accesses that share a buffer and a policy.
#[repr(C)]
#[derive(Debug)]
pub struct Section {
    /// How it serves them.
    pub kind: Kind,
    /// The slice that runs ahead of it, or [`NO_RUNAHEAD`]. Random tiles and scatters may have one too.
    pub runahead: u32,
    /// Fields: from one row to the next, in bytes. List ranking: from where a link points to the next link.
    pub stride: i32,
    /// Gather: the bytes that are fetched for each address. Combining and partition: the size of the records, if other loops will
    /// scan those by field; else zero.
    pub record_bytes: u32,
    /// Gather: how the loop finds a record again.
    pub lookup: Lookup,
    /// Tile: the share of the heap over which accesses wander at any one time; zero for a sweep.
    pub range_share: f32,
    /// Accesses for each byte of the object, if they are random; else zero. The densest objects become pinned.
    pub density: f32,
    /// `file:line`, ending in a zero byte.
    pub site: *const c_char,
}

/// How a section serves its accesses, and which accesses it may have.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// In place, without hints: the access is only checked against the frame's buffers. Any access.
    Guard = 0,
    /// In place, in lines that are fetched ahead and retired behind. Any access.
    Tile = 1,
    /// From a ring of chunks. Plain loads that follow one cursor.
    Stream = 2,
    /// From a ring of chunks that hold only some columns. Plain loads and stores of rows at a constant stride, which may
    /// be negative. An access lies within one column, a store covers its whole column, and columns neither overlap nor
    /// exceed the stride.
    Fields = 3,
    /// Into write-combining blocks. Plain stores.
    Combining = 4,
    /// From records that a slice has requested. Plain loads and stores, or else plain and atomic loads. See [`Lookup`].
    Gather = 5,
    /// Into a log. Plain or relaxed atomic stores of one width.
    Scatter = 6,
    /// From the shared cache, whose sectors a slice requests. Any access; it is checked as a tile's is.
    Shared = 7,
    /// Into write-combining blocks that are found by a [key](crate::CombiningState::key). Plain stores.
    Partition = 8,
    /// From the known order of a long linked list. Only a slice's load of a link, which gets its value without a round.
    ListRanking = 9,
    /// Into a log that also takes copies and frees. Plain stores of any widths. A nest has at most one such section.
    Growth = 10,
}

/// How a gather's loop finds a record again.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// In the order in which the slice wanted them. The section only loads. A record starts at an access's address less
    /// its [offset](Access::offset), and holds every access of the section.
    InOrder = 0,
    /// By a hash of its address. Records are aligned powers of two, and each offset is zero. If the section stores, it
    /// must hold every access to its object.
    Hashed = 1,
}

/// One load, store, atomic or range of a rewritten nest.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    /// Its index in [`Nest::sections`].
    pub section: u32,
    /// What it does to memory.
    pub effect: Effect,
    /// Its bytes; zero for a range whose length is known only at run time.
    pub width: u32,
    /// Fields and in-order gathers: its distance from the first selected byte of its row or record.
    pub offset: u32,
    /// Fields: the distance of its column from the row's first selected byte.
    pub column_offset: u32,
    /// Fields: the bytes of its column.
    pub column_width: u32,
    /// Gather: unless this is [`NO_RUNAHEAD`], the loop never makes the access. This slice of an earlier loop makes it,
    /// to *forecast* the records that the section's own slice is likely to want later.
    pub forecaster: u32,
}

/// What an access does to memory. All but a load may write.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// It only reads.
    Load = 0,
    /// It writes, and none of the cases below applies.
    Store = 1,
    /// In a scatter: other threads may store to the same address at the same time, without a race.
    AtomicStore = 2,
    /// In a shared section: it needs the bytes that it is going to change.
    ReadModifyWrite = 3,
    /// In a shared section: it stands for a pointer that is handed to a call, or to several loops.
    Argument = 4,
    /// In a fields section: a store that need not be sent if it changes nothing. The nest is given no memory while it
    /// runs, so what it has fetched is current.
    ElidableStore = 5,
}

/// What the pass knows of a runahead slice.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct SliceDescriptor {
    /// Runs a round, or a step of one, as the slice's [`Runahead`](crate::Runahead) says.
    pub function: unsafe extern "C" fn(frame: *mut AccessSlot, arguments: *mut u8),
    /// The length of its arguments.
    pub argument_words: u32,
    /// The length of a suspended iteration's context; zero if it suspends none.
    pub context_bytes: u32,
    /// Where it can start.
    pub start: Start,
    /// How many contexts one iteration can leave in one round.
    pub fan_out: FanOut,
    /// The slice of an outer loop whose sections this one may take over, or [`NO_RUNAHEAD`].
    pub outer: u32,
    /// When it takes them over.
    pub takeover: Takeover,
}

/// Where a slice can start.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Only at the iteration that its loop is in.
    AtLoop = 0,
    /// Also where it last reached its limit, since it leaves the loop's state in its arguments there.
    AtLoopOrLimit = 1,
}

/// How many contexts one iteration of a slice can leave in one round.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FanOut {
    /// At most one.
    One = 0,
    /// One for each iteration of an inner loop.
    Many = 1,
}

/// When the slice of an inner loop takes sections over from the slice of an outer one.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Takeover {
    /// There is no outer slice.
    Never = 0,
    /// The outer slice runs through the inner loop too, so this one takes its gathers only once they keep missing.
    AfterMisses = 1,
    /// The outer slice skips the inner loop, so this one takes its gathers and its shared sections at once.
    AtOnce = 2,
}
