//! What the guardian and the agent tell each other of the *windows* through which forked children read their parent's far memory.

use std::sync::atomic::AtomicU64;

/// Each fork may have this much in its window, whatever the budget is.
pub const LEAST_WINDOW_BYTES: u64 = 24 << 20;

/// The large windows of children that have no heap of their own. Together they take part in the division of the budget, like one process.
#[repr(C)]
pub struct Windows {
    /// How many processes the guardian serves, with a window of any size. It writes this and the next five.
    pub served: AtomicU64,
    /// How many forks have read much through theirs. Siblings may share one.
    pub count: AtomicU64,
    /// What they hold together.
    pub held_bytes: AtomicU64,
    /// The most that they would hold together, if the budget had no other use.
    pub most_bytes: AtomicU64,
    /// The most anonymous memory that one of their readers has. It stays when their parent evicts those pages.
    pub inherited_bytes: AtomicU64,
    /// Changes while any window is being filled.
    pub activity: AtomicU64,
    /// What the agent allows each of those forks, or 0.
    pub share_bytes: AtomicU64,
}
