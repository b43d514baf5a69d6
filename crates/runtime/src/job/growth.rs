//! When a child comes to use far memory.
//!
//! Most children are small, so their first blocks are the C library's. One that outgrows that [wakes](Job::wake). It first has to start a
//! runtime of its own. One that has inherited a heap is then a *worker*; any other was [dormant](dormancy).

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use super::{JOB, Job, dormancy, local_ranges, meter, rings};
use crate::c_library::glibc::{errno, say, set_errno};
use crate::state::mode::Mode;
use crate::state::thread::Thread;

/// What a child may allocate and stay small.
const SMALL_BYTES: usize = 8 << 20;
/// A process has at most this many heaps, its own and those that it has inherited.
pub(crate) const MAX_GENERATIONS: usize = 4;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);
/// The id of the forked process that may become a worker.
static CANDIDATE: AtomicU32 = AtomicU32::new(0);
/// This worker allocates nothing far. It uses the lenders only for the copies that its syncs make.
static STAYS_LOCAL: AtomicBool = AtomicBool::new(false);

/// This child has woken [for addresses](wake_for_addresses).
static HAS_WOKEN_EARLY: AtomicBool = AtomicBool::new(false);
/// It may have far blocks, or adopted lines.
static IS_LARGE: AtomicBool = AtomicBool::new(false);

/// It has started a thread since its fork or its `exec`.
static HAS_HAD_THREAD: AtomicBool = AtomicBool::new(false);

thread_local!(static IS_MAIN_THREAD: Cell<bool> = const { Cell::new(false) });

/// Call it in the child of the C library's `fork`. After any other fork, that library's locks may be held for good.
pub(crate) fn allow_worker() {
    ALLOCATED_BYTES.store(0, Relaxed);
    [&HAS_WOKEN_EARLY, &IS_LARGE, &HAS_HAD_THREAD].iter().for_each(|flag| flag.store(false, Relaxed));
    CANDIDATE.store(if CANDIDATE.load(Relaxed) == u32::MAX { u32::MAX } else { std::process::id() }, Relaxed);
    IS_MAIN_THREAD.set(true);
    meter::begin();
}

/// Call it before this process sets a seccomp filter, which might kill at the calls of a start.
pub(crate) fn forbid_workers() {
    CANDIDATE.store(u32::MAX, Relaxed);
}

pub(crate) fn are_workers_forbidden() -> bool {
    CANDIDATE.load(Relaxed) == u32::MAX
}

/// Whether the program's new block of this size is to be far. If so, the mode is [`Mode::Far`] from now on.
#[inline]
pub(crate) fn is_for_far_memory(bytes: usize) -> bool {
    let has_grown = || {
        let add = |before: usize| before.checked_add(bytes).filter(|&sum| sum <= SMALL_BYTES);
        ALLOCATED_BYTES.fetch_update(Relaxed, Relaxed, add).is_err()
    };
    let mode = Mode::get();
    if mode == Mode::Far {
        dormancy::await_start();
    }
    let Some(job) = JOB.get() else { return mode == Mode::Forked && has_grown() && wake_for_far_memory() };
    match mode {
        Mode::Far if STAYS_LOCAL.load(Relaxed) => false,
        Mode::Far if has_only_addresses() => (!is_small(job) || has_grown()) && wake_for_far_memory(),
        Mode::Far => job.place.has_woken().unwrap_or_else(|| has_grown() && wake_for_far_memory()),
        Mode::Forked => {
            (has_grown() || IS_MAIN_THREAD.get() && may_become_worker() && meter::has_grown(job))
                && wake_for_far_memory()
        }
        _ => false,
    }
}

/// Lets this process have far memory, however small it is. False if it has to stay local.
fn wake_for_far_memory() -> bool {
    IS_LARGE.store(true, Relaxed);
    wake()
}

/// The same for a break or a reservation, which must lie in far memory from the start, and may never be used. A small child stays small.
pub(crate) fn wake_for_addresses() -> bool {
    if Mode::get() == Mode::Forked || JOB.get().is_some_and(|job| !job.place.is_far()) {
        HAS_WOKEN_EARLY.store(true, Relaxed);
    }
    wake()
}

/// Like [`is_for_far_memory`], for a new mapping.
pub(crate) fn is_mapping_for_far_memory(bytes: usize, protection: i32) -> bool {
    if protection == libc::PROT_NONE && bytes > SMALL_BYTES { wake_for_addresses() } else { is_for_far_memory(bytes) }
}

/// Whether this child has no far block, and little else in far memory.
pub(crate) fn is_small(job: &Job) -> bool {
    !job.place.is_far() || has_only_addresses() && has_little_far_memory(job)
}

pub(crate) fn has_little_far_memory(job: &Job) -> bool {
    job.cache.space.committed_bytes() <= SMALL_BYTES
}

fn has_only_addresses() -> bool {
    HAS_WOKEN_EARLY.load(Relaxed) && !IS_LARGE.load(Relaxed)
}

fn wake() -> bool {
    let thread = Thread::current();
    if !thread.is_inside() && may_become_worker() {
        become_worker();
    }
    Mode::get() == Mode::Far && !STAYS_LOCAL.load(Relaxed) && thread.inside(|| JOB.get().is_some_and(Job::wake))
}

/// Whether a worker may adopt what it has inherited. One that nobody serves is not woken for that, as its runtime may be retreating.
pub(crate) fn wake_for_adoption(job: &Job, is_served: bool) -> bool {
    let may = !STAYS_LOCAL.load(Relaxed) && (job.place.is_far() || is_served && job.wake());
    IS_LARGE.fetch_or(may, Relaxed);
    may
}

/// Whether a forked child, or one of its own children, could yet have far memory.
pub(crate) fn may_become_worker() -> bool {
    !are_workers_forbidden() && JOB.get().map_or_else(dormancy::is_dormant, |job| job.place.has_far_children)
}

/// Call it before the program starts a thread, after which a child that has inherited a heap could not [become a worker](become_worker).
///
/// Nor could a dormant one that `has_own_allocator`. Its start would come under that allocator's lock, and would wait for the dynamic
/// linker's, whose holder may be waiting for the allocator.
pub(crate) fn expect_thread(has_own_allocator: bool) {
    HAS_HAD_THREAD.store(true, Relaxed);
    if may_become_worker() && (has_own_allocator || !dormancy::is_dormant()) {
        become_worker();
    }
}

/// Call it before a call after which a dormant step might be unable to start a runtime, such as a change of user.
///
/// A forked child that has started no thread is most likely on its way to `exec`, and stays as it is.
pub(crate) fn expect_loss_of_rights() {
    start_early_if(dormancy::is_this_process() && (!dormancy::has_been_forked() || HAS_HAD_THREAD.load(Relaxed)));
}

/// Call it before a call that is harmless to a later start only if the caller is the step's one thread.
pub(crate) fn expect_change_beside_threads() {
    start_early_if(dormancy::has_other_threads());
}

fn start_early_if(is_due: bool) {
    if is_due && !Thread::current().is_inside() {
        // Only by `errno` can the caller of `nice` tell a failure.
        let error = errno();
        become_worker();
        set_errno(error);
    }
    dormancy::await_start();
}

/// Gives a child its one chance to start a runtime. One that has inherited a heap begins much anew, which no other thread may see.
pub(crate) fn become_worker() {
    if dormancy::is_dormant() && CANDIDATE.load(Relaxed) == std::process::id() {
        return dormancy::start_runtime();
    }
    dormancy::await_start();
    let may = IS_MAIN_THREAD.replace(false) && CANDIDATE.load(Relaxed) == std::process::id();
    let parent = JOB.get().filter(|job| may && Mode::get() == Mode::Forked && job.generation() + 1 < MAX_GENERATIONS);
    parent.into_iter().for_each(|parent| Thread::current().inside(|| grow(|| (parent.start_worker)(parent))));
}

/// Calls `start`, which tries to give this child a heap, and settles whether its blocks may go there.
pub(crate) fn grow(start: impl FnOnce()) {
    // A cache needs this file and its like, which are root's in a process that is not dumpable.
    if std::fs::File::open("/proc/self/mem").is_err_and(|error| error.kind() == std::io::ErrorKind::PermissionDenied) {
        return;
    }
    STAYS_LOCAL.store(true, Relaxed);
    local_ranges::complete();
    start();
    let Some(job) = JOB.get().filter(|_| Mode::get() == Mode::Far) else { return };
    // One is the gate's.
    let is_unconfined = job.place.job_state.filters.load(Relaxed) <= 1;
    let is_safe = rings::tell(job.cache, is_unconfined) == Ok(true);
    STAYS_LOCAL.store(!is_safe || !job.place.has_far_children, Relaxed);
    if !is_safe && job.place.has_far_children {
        say(format_args!(
            "a child of the job, {}, stays in local memory, as it has made an io_uring by a bare instruction. Have it call \
             `farside_sync`, or allocate 8 MiB, before that",
            job.program
        ));
    }
}

/// Notes that the program has freed one of the C library's blocks.
pub(crate) fn note_local_free(bytes: impl FnOnce() -> usize) {
    if ALLOCATED_BYTES.load(Relaxed) > 0 {
        let bytes = bytes();
        let _ = ALLOCATED_BYTES.fetch_update(Relaxed, Relaxed, |before| Some(before.saturating_sub(bytes)));
    }
}
