//! The far address space: objects, the homes of lines, the local budget and the safety net.
//!
//! Addresses are `usize`. Wherever a line is asked for, any address inside it will do.
#![allow(unused_variables, clippy::todo, clippy::missing_safety_doc)]

use std::ops::Range;
use std::sync::Arc;

pub use farside_store::{Class, Op, Refused, Slab, Store};

/// How a job's cache behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// The bound on the whole process's resident size.
    pub budget_bytes: usize,
    /// Whether `prefetch` and the fallback's read-ahead fetch anything.
    pub prefetch: bool,
    /// Whether `hold`, `retire` and `keep` are heeded.
    pub hints: bool,
    /// Whether there are sections at all. Without, `is_roomy` is always true, so every loop runs its original code.
    pub sections: bool,
    /// Whether dirty bytes are bounded and cleaned continuously.
    pub pacing: bool,
    /// Called once, just before the cache ends the job (status 69). It may call `stats`, and nothing else.
    pub before_exit: fn(),
}

impl Config {
    /// Everything switched on.
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, prefetch: true, hints: true, sections: true, pacing: true, before_exit: || () }
    }
}

/// Why the cache could not start. Each message names the cure.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The process may not handle kernel-mode faults.
    #[error("no right to userfaultfd")]
    NoUserfaultfd,
}

/// Checks that this process could start a cache with this budget.
pub fn check(budget_bytes: usize) -> Result<(), StartError> {
    todo!()
}

/// Why an allocation failed.
#[derive(Debug, thiserror::Error)]
pub enum AllocError {
    /// The lenders are full.
    #[error(transparent)]
    Refused(#[from] Refused),
    /// The far range has no gap that large.
    #[error("the far address range has no room for {0} more bytes")]
    NoAddresses(usize),
}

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

/// A contiguous range of whole lines: one large allocation, or one arena.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Object(u32);

impl Object {
    /// A small number, never 0, that is reused after the object is destroyed.
    pub fn id(self) -> u32 {
        self.0
    }
    /// Its addresses; empty once it is destroyed.
    pub fn range(self) -> Range<usize> {
        todo!()
    }
    /// How much of it is committed.
    pub fn committed_bytes(self) -> usize {
        todo!()
    }
    /// Where it was allocated.
    pub fn site(self) -> &'static str {
        todo!()
    }
    /// Accesses per byte, from the plan.
    pub fn density(self) -> f32 {
        todo!()
    }
    /// Moves on whenever the version of any of its lines does.
    pub fn version(self) -> u64 {
        todo!()
    }
    /// Whether `keep` has made it resident.
    pub fn is_kept(self) -> bool {
        todo!()
    }
}

/// Where the current value of a line's bytes is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    /// Whole and in place: use the address.
    Mapped,
    /// On the lenders.
    Lenders {
        /// The slab that holds the line.
        slab: Slab,
        /// The offset in the slab of the very byte that was asked about.
        offset: u32,
    },
    /// Never written, or unallocated.
    Zero,
    /// In dirty pages, or in a write-back in flight.
    Unsettled,
}

/// What a loop is about to do to a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// Read it.
    Read,
    /// Write it, and perhaps read it.
    Write,
}

/// What the cache has done so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// Every byte read from lenders, through any lane.
    pub fetched_bytes: u64,
    /// The part that faults and their read-ahead fetched.
    pub fault_bytes: u64,
    /// The part that `prefetch` and `require` fetched.
    pub line_bytes: u64,
    /// Every byte written, counting both copies.
    pub written_bytes: u64,
    /// The time that threads waited, summed.
    pub stall_seconds: f64,
    /// The longest single wait.
    pub stall_max_seconds: f64,
}

/// One job's local memory.
pub struct Cache;

impl Cache {
    /// Reserves the far range and starts the background threads. A process can do this once.
    pub fn start(config: Config, store: Arc<Store>) -> Result<&'static Cache, StartError> {
        todo!()
    }

    /// Makes an object with nothing committed: an arena.
    pub fn create(&self, spec: ObjectSpec) -> Result<Object, AllocError> {
        todo!()
    }
    /// Makes an object and commits all of it: a large allocation. It reads as zeros.
    pub fn allocate(&self, spec: ObjectSpec) -> Result<Object, AllocError> {
        todo!()
    }
    /// Gives lenders' memory to every line that `range` touches and that has none. New lines read as zeros.
    pub fn commit(&self, object: Object, range: Range<usize>) -> Result<(), AllocError> {
        todo!()
    }
    /// Discards the lines wholly inside `range`, and gives up their lenders' memory.
    pub fn decommit(&self, object: Object, range: Range<usize>) {
        todo!()
    }
    /// The lines wholly inside `range` read as zeros from now on, and what they held is never written back.
    pub fn discard(&self, range: Range<usize>) {
        todo!()
    }
    /// Frees an object.
    pub fn destroy(&self, object: Object) {
        todo!()
    }
    /// Changes the size of a wholly committed object, in place if it can, else (if `may_move`) by moving it to new
    /// addresses: see its `range` afterwards. Nothing is copied. New lines read as zeros. On failure nothing changes.
    pub fn resize(&self, object: Object, new_bytes: usize, may_move: bool) -> Result<(), AllocError> {
        todo!()
    }
    /// Returns once every write that happened before the call is on two lenders.
    pub fn sync(&self) -> Result<(), farside_store::Unreachable> {
        todo!()
    }
    /// What the cache has done so far.
    pub fn stats(&self) -> Stats {
        todo!()
    }

    /// The object that holds an address. Any address may be asked about, far or not.
    pub fn object_at(&self, address: usize) -> Option<Object> {
        todo!()
    }
    /// Where the current value of a far address is.
    pub fn home(&self, address: usize) -> Home {
        todo!()
    }
    /// The slab and offset of a committed address, wherever its home is.
    pub fn place(&self, address: usize) -> Option<(Slab, u32)> {
        todo!()
    }
    /// Like an object's version, for one line.
    pub fn line_version(&self, address: usize) -> u64 {
        todo!()
    }
    /// Blocks until the line was not `Unsettled` for a moment.
    pub fn settle(&self, address: usize) {
        todo!()
    }
    /// This thread's lane.
    pub fn lane(&self) -> &'static Lane {
        todo!()
    }
    /// Starts to fetch a line on this thread's lane. Returns false if it declined for want of room.
    pub fn prefetch(&self, line: usize, intent: Intent) -> bool {
        todo!()
    }
    /// Maps a line whole.
    pub fn require(&self, line: usize, intent: Intent) {
        todo!()
    }
    /// Marks a line as in use, mapped or not. Take the hold first, then `require`.
    pub fn hold(&self, line: usize) -> Hold {
        todo!()
    }
    /// If nobody holds the line, unmaps it and starts its write-back.
    pub fn retire(&self, line: usize) {
        todo!()
    }
    /// Makes an object resident, or ends that.
    pub fn keep(&self, object: Object, keep: bool) {
        todo!()
    }
    /// Private memory, page-aligned and of unspecified content, charged to the budget.
    pub fn borrow(&self, bytes: usize) -> Option<Buffer> {
        todo!()
    }
    /// What is left of the budget for lines and buffers, once the rest of the process is counted.
    pub fn budget_bytes(&self) -> usize {
        todo!()
    }
    /// Whether all that is allocated fits locally.
    pub fn is_roomy(&self) -> bool {
        todo!()
    }
}

/// A line is in use while this lives.
pub struct Hold;

/// Borrowed memory, given back on drop.
pub struct Buffer;

impl Buffer {
    /// Its first byte.
    pub fn as_ptr(&self) -> *mut u8 {
        todo!()
    }
    /// Its size, at least what was asked for.
    pub fn bytes(&self) -> usize {
        todo!()
    }
}

/// One thread's way to the lenders.
pub struct Lane;

impl Lane {
    /// Locks the lane and blocks signals, for a batch of calls. Touch no far address, wait for no ticket and call
    /// nothing of `Cache` but its look-ups while the guard lives.
    pub fn lock(&'static self) -> LaneGuard {
        todo!()
    }
    /// Queues a read.
    pub unsafe fn read(&'static self, slab: Slab, class: Class, op: Op) -> Ticket {
        todo!()
    }
    /// Queues a write to `lines`, which are all in `slab`. `None` if one of them is mapped or unsettled.
    pub unsafe fn drain(&'static self, slab: Slab, lines: &[usize], op: Op) -> Option<Ticket> {
        todo!()
    }
    /// Sends what is queued.
    pub fn flush(&'static self) {
        todo!()
    }
    /// Takes in the replies that have come.
    pub fn poll(&'static self) {
        todo!()
    }
}

/// A locked lane.
pub struct LaneGuard;

impl LaneGuard {
    /// Queues a read.
    pub unsafe fn read(&mut self, slab: Slab, class: Class, op: Op) -> Ticket {
        todo!()
    }
    /// Sends what is queued.
    pub fn flush(&mut self) {
        todo!()
    }
    /// Takes in the replies that have come.
    pub fn poll(&mut self) {
        todo!()
    }
}

/// A request in flight.
#[derive(Clone, Copy, Debug)]
pub struct Ticket;

impl Ticket {
    /// A ticket that is done from the start.
    pub const DONE: Ticket = Ticket;
    /// Whether it has completed: one load. It does not poll.
    pub fn is_done(self) -> bool {
        todo!()
    }
    /// Flushes and pumps its lane until it has completed.
    pub fn wait(self) {
        todo!()
    }
}

/// Blocks this thread's signals while it lives. Nested ones, and the cache's own calls under it, cost nothing.
pub struct SignalMask;

impl SignalMask {
    /// Blocks all signals.
    pub fn block() -> Self {
        todo!()
    }
}
