//! What a cache needs in order to start.

use std::io;

use farside_store::{StoredLine, Unreachable};

use crate::sys::Userfault;

/// A split line's write-back takes a whole slot for a few pages. Eviction has at most half this many in flight.
pub(crate) const SPARSE_SLOTS: usize = 8192;

/// The least budget in which a process, its sockets and a few lines fit.
pub const MIN_BUDGET_BYTES: usize = 48 << 20;

/// How a job's cache behaves.
#[derive(Clone, Debug)]
pub struct Config {
    /// The bound on the whole process's resident size, with its page tables and socket buffers.
    pub budget_bytes: usize,
    /// The most to which that can be raised later.
    pub max_budget_bytes: usize,
    /// The frames' addresses have room for this many beyond the budget, of which each holds only a few pages.
    pub sparse_slots: usize,
    /// Its part of the far range. A forked child has inherited the addresses below.
    pub addresses: std::ops::Range<usize>,
    /// Whether `prefetch` and the fallback's read-ahead fetch anything.
    pub prefetch: bool,
    /// Whether `hold`, `retire` and `pin` are heeded.
    pub hints: bool,
    /// Whether there are sections at all. Without, `is_roomy` is always true, so every loop runs its original code.
    pub sections: bool,
    /// Whether dirty bytes are bounded and cleaned continuously.
    pub pacing: bool,
    /// Whether lines may be huge pages. Without, no move has to split one, and lines arrive by a copy.
    pub huge_pages: bool,
    /// Whether pages may leave by `UFFDIO_MOVE`. Without, they are copied, and there are no huge pages either.
    pub moves: bool,
    /// Called once, just before the cache ends the job with this status, 69 or 78. It may call `stats` and `usage`, and nothing else.
    pub before_exit: fn(i32),
    /// Called before each write to the lenders, before a line begins to take writes in sectors, and now and then while
    /// any does. Locks are held: it may end the job, and call nothing of the cache's.
    pub before_write: fn(),
    /// How to reach whoever reads the snapshots of forks.
    pub forks: ForkHooks,
    /// Is told of each measure, and may name a new share. Eviction begins at once.
    pub share: fn(Standing) -> Option<Share>,
    /// Is called when an eighth of the budget has been evicted since the last call, but at most eight times a second. Whoever has kept memory
    /// all that time without using it should give it back. No lock is held.
    pub after_turnover: fn(),
}

/// A measure of the process.
#[derive(Clone, Copy, Debug)]
pub struct Standing {
    /// What the budget bounds.
    pub local_bytes: usize,
    /// The part of that which is mapped from files, as code is.
    pub file_bytes: usize,
    /// The part of its bound that is not for lines and buffers.
    pub fixed_bytes: usize,
    /// What those are charged.
    pub cached_bytes: usize,
    /// The part of that which could not be evicted when that was last tried.
    pub stuck_bytes: usize,
    /// The size of the far heap.
    pub heap_bytes: usize,
    /// Most of its recent faults were on pages that it had only just evicted.
    pub is_starved: bool,
    /// Some lines are on their way to the lenders.
    pub is_evicting: bool,
}

/// What a process may have.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    /// It evicts what it has beyond this, or beyond [`Config::max_budget_bytes`].
    pub bytes: usize,
    /// It warns if it has more than this.
    pub bound_bytes: usize,
}

/// See [`Config::forks`].
#[derive(Clone, Copy, Debug)]
pub struct ForkHooks {
    /// Called when the snapshots that read a line at the first place must read it at the second. The first changes after the
    /// return. Locks are held: it may end the job, and call nothing of the cache's.
    pub redirect_snapshots: fn(StoredLine, StoredLine),
    /// Called when the lenders have no room for a line's old bytes. It says whether it has had all snapshots released.
    pub rescue_snapshots: fn() -> bool,
    /// Called when it has not, so that the changed lines stay in local memory.
    pub warn_of_local_changes: fn(&farside_store::Refused),
    /// Whether other heaps of the job's are kept only for forked children.
    pub has_orphaned_heaps: fn() -> bool,
    /// Waits until those of them are freed whose children have gone.
    pub await_room_of_orphaned_heaps: fn(),
}

impl Config {
    /// Everything switched on.
    pub fn new(budget_bytes: usize) -> Self {
        Self {
            budget_bytes,
            max_budget_bytes: budget_bytes,
            sparse_slots: SPARSE_SLOTS,
            addresses: farside_abi::FAR_RANGE,
            prefetch: true,
            hints: true,
            sections: true,
            pacing: true,
            huge_pages: true,
            moves: true,
            before_exit: |_| (),
            before_write: || (),
            forks: ForkHooks {
                redirect_snapshots: |_, _| (),
                rescue_snapshots: || false,
                warn_of_local_changes: |_| (),
                has_orphaned_heaps: || false,
                await_room_of_orphaned_heaps: || (),
            },
            share: |_| None,
            after_turnover: || (),
        }
    }

    /// Ends the job, since bytes that it needs are out of reach.
    pub(crate) fn end_job(&self, error: &Unreachable) -> ! {
        self.end_with(farside_abi::EXIT_UNREACHABLE, error)
    }

    pub(crate) fn end_with(&self, status: i32, error: impl std::fmt::Display) -> ! {
        farside_shelter::end_job_after(status, error, self.before_exit)
    }
}

/// Why the cache could not start. Each message names the cure.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The process may not handle kernel-mode faults.
    #[error(
        "this user has no right to userfaultfd; grant it with `sudo sysctl vm.unprivileged_userfaultfd=1`, or with \
         access to /dev/userfaultfd (in a container, with --cap-add SYS_PTRACE and a seccomp profile that allows it)"
    )]
    NoUserfaultfd,
    /// The kernel cannot move or write-protect pages through userfaultfd.
    #[error("this kernel's userfaultfd cannot move pages; Farside needs Linux 6.8 or later")]
    OldKernel,
    /// The budget is below [`MIN_BUDGET_BYTES`].
    #[error("a local memory of {} MiB is too small; give --local-memory at least {} MiB", .0 >> 20, MIN_BUDGET_BYTES >> 20)]
    BudgetTooSmall(usize),
    /// The far range could not be mapped.
    #[error(
        "cannot reserve the far address range: {0}; lift any limit on address space (`ulimit -v unlimited`), and do \
         not set vm.overcommit_memory to 2"
    )]
    NoAddresses(io::Error),
    /// The hard limit on memory leaves no room for the runtime's addresses.
    #[error(
        "the hard `ulimit -v` or `-d` is {} MiB, and a job needs at least {} MiB. Raise it",
        .limit_bytes >> 20, .least_bytes >> 20
    )]
    LowLimit {
        /// What it is.
        limit_bytes: u64,
        /// What would do.
        least_bytes: usize,
    },
    /// The sockets that must always be there could not be set aside.
    #[error(transparent)]
    TooFewDescriptors(#[from] farside_store::TooFewDescriptors),
    /// A thread, a descriptor or a table could not be had.
    #[error("cannot start the cache: {0}")]
    Os(#[from] io::Error),
}

/// Checks that this process could start a cache with this budget.
pub fn check(budget_bytes: usize) -> Result<(), StartError> {
    open_userfault(budget_bytes).map(drop)
}

pub(crate) fn open_userfault(budget_bytes: usize) -> Result<Userfault, StartError> {
    if budget_bytes < MIN_BUDGET_BYTES {
        return Err(StartError::BudgetTooSmall(budget_bytes));
    }
    Userfault::open().map_err(|error| match error.kind() {
        io::ErrorKind::PermissionDenied => StartError::NoUserfaultfd,
        io::ErrorKind::Unsupported => StartError::OldKernel,
        _ => StartError::Os(error),
    })
}
