//! What the heap needs of the far address space.

use std::ops::Range;

/// An allocation site, as the plan describes it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Site {
    /// Where it is, for people to read.
    pub label: &'static str,
    /// How many pairs of lenders its objects are striped over; 0 is as many as is useful.
    pub stripe_width: usize,
    /// Accesses per byte.
    pub density: f32,
}

impl Site {
    pub(crate) const UNPLANNED: Self = Self { label: "unplanned", stripe_width: 0, density: 0.0 };
}

/// What an object is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// One block. All of it is committed at once.
    Block,
    /// An arena, which commits its lines before it hands them out.
    Arena,
    /// An area of mappings, whose lines are committed as the program opens them.
    Mappings,
}

/// A far object that is to be made.
#[derive(Clone, Copy, Debug)]
pub struct ObjectRequest {
    /// Its size, which is rounded up to whole lines.
    pub bytes: usize,
    /// The alignment of its start, a power of two. It gets at least a line's.
    pub align_bytes: usize,
    /// What it is for.
    pub purpose: Purpose,
    /// Whom it is for.
    pub site: Site,
}

/// There is no memory for a request. The text says why, for people to read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exhausted {
    /// The cluster has no room now, so a later run may succeed.
    #[error("{0}")]
    Lenders(String),
    /// The request exceeds a limit of the job's own.
    #[error("{0}")]
    Other(String),
}

/// How much local memory the heap may keep for each purpose. These follow the budget, so they are asked for at each use.
#[derive(Clone, Copy, Debug)]
pub struct Allowances {
    /// How much of the pool may be in use.
    pub pool_bytes: usize,
    /// How much freed memory the general arena keeps for reuse, before it discards the oldest.
    pub idle_bytes: usize,
    /// How much the lines that threads have to themselves may take in one arena, half filled as they are.
    pub plot_bytes: usize,
    /// How much the bitmaps of partly free spans may take. Further ones are kept in far memory.
    pub bitmap_bytes: usize,
}

/// Objects of whole lines, which are named by their first address. Newly committed lines read as zeros.
pub trait Backing {
    /// Makes an object, and returns its start.
    fn create(&self, request: ObjectRequest) -> Result<usize, Exhausted>;

    /// Makes an object with nothing committed, of exactly these lines. False if they are not free.
    fn create_at(&self, lines: Range<usize>, site: Site) -> bool;

    /// Frees an object.
    fn destroy(&self, object: usize);

    /// Changes the size of an object without copying it, and returns its start. New lines are committed. Even a failure lifts all protections.
    fn resize(&self, object: usize, bytes: usize, may_move: bool) -> Result<usize, Exhausted>;

    /// Moves committed `lines` of one object to the uncommitted ones of another, from `target` on. That takes no room, and no copy.
    fn transfer(&self, from: usize, lines: Range<usize>, to: usize, target: usize) -> Result<(), Exhausted>;

    /// The room that an object keeps on the lenders. Shrinking the object may give none of that back.
    fn reserved_bytes(&self, object: usize) -> usize;

    /// Gives memory to every line that `range` touches and that has none.
    fn commit(&self, object: usize, range: Range<usize>) -> Result<(), Exhausted>;

    /// Takes the memory from the lines wholly inside `range`.
    fn decommit(&self, object: usize, range: Range<usize>);

    /// The size of all committed lines.
    fn committed_bytes(&self) -> usize;

    /// Asks to use `range` of the pool, which begins at `start`. False if there is no room for the copy that a sync makes of it.
    fn cover_pool(&self, _start: usize, _range: Range<usize>) -> bool {
        true
    }

    /// Says which lines of the pool, counted from its start, must keep that room.
    fn trim_pool(&self, _is_needed: &dyn Fn(usize) -> bool) {}

    /// The program has given up these whole pages. Whatever it did to them, such as `mprotect`, must not outlast that.
    fn release(&self, _range: Range<usize>) {}

    /// Makes every access to these pages fault, until they are released again. Their bytes are dead.
    fn forbid(&self, _range: Range<usize>) {}

    /// Makes the lines wholly inside `range` read as zeros, without touching them.
    fn discard(&self, range: Range<usize>);

    /// Makes exactly `range` read as zeros. It may touch memory, and so may fault.
    fn zero(&self, range: Range<usize>);

    /// Copies `from` to the distinct block at `to`. It may fault.
    fn copy(&self, from: Range<usize>, to: usize);

    /// Lends out committed words of an object that holds the heap's metadata, to one caller at a time. It may fault.
    fn with_words<T>(&self, range: Range<usize>, work: impl FnOnce(&mut [u64]) -> T) -> T;

    /// Makes room in local memory for `bytes` more of the heap's metadata.
    fn expect_metadata(&self, bytes: usize);

    /// What the budget allows now.
    fn allowances(&self) -> Allowances;

    /// Whether memory that cannot be evicted has nearly filled the budget.
    fn is_budget_tight(&self) -> bool {
        false
    }
}
