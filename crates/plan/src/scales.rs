//! The thresholds on a profile's counts that several decisions share, in the planner and in the pass.
//!
//! Each stands for one idea, so that two decisions cannot disagree about it.

/// With fewer iterations between two drains, a loop has nothing to look ahead in, and a buffer is not worth having.
pub const BRIEF_ITERATIONS: u64 = 64;
/// An inner loop with this many iterations for each entry is long enough to poll, to look ahead and to buffer its stores, for itself.
pub const LONG_ITERATIONS: u64 = 256;
/// This many iterations fill a request to each of many lenders, so runahead gains little from seeing further.
pub const BATCH_ITERATIONS: u64 = 4096;
/// A loop with this many iterations for each entry is a phase of the job: a nest by itself, whatever loop is around it.
pub const PHASE_ITERATIONS: u64 = 1 << 15;

/// Code that ran fewer times than this has had no chance to show a pattern.
pub const MIN_SAMPLES: u32 = 256;
/// What runs this many times less often than the busiest code beside it would not slow the job much at a round trip each.
pub const NEGLIGIBLE_RATIO: u32 = 4096;
/// A fault costs about as much as this many moves of a sweep.
pub const MOVES_PER_FAULT: f64 = 512.0;
/// A loop with more copies or callers than this is a generic that has many unrelated uses.
pub const MAX_COPIES: usize = 16;
/// But the program's own loop may have this many *siblings*: one for each type of number, and each type of index.
pub const MAX_SIBLINGS: usize = 64;

/// Each gathered record has a fixed cost, about that of fetching this many bytes. So a gap of this size is fetched along.
pub const SMALL_RECORD_BYTES: u32 = 64;
/// A site or a range of up to this share of the heap's peak fits in a job's local memory, if it has that to itself.
pub const LOCAL_SHARE: f32 = 1.0 / 16.0;
/// A range of up to this share of the heap's peak is expected to stay mapped. If it does not, the governor notices.
pub const TINY_SHARE: f32 = 0.005;
