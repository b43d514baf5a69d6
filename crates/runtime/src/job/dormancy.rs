//! A step is *dormant* until it needs far memory: it has the runtime's code, but no thread, descriptor or process slot of ours.
//!
//! Its mode is that of a small forked child, but it has no [`JOB`], as it has inherited no heap. Its forked children are dormant too.
//! Any of the program's threads may [start](start_runtime) the runtime. The others wait only if they need it meanwhile.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use farside_abi::FAR_BASE;
use farside_cache::MAX_POOL_BYTES;
use farside_gate::{Call, bypass};
use farside_launch::{Invitation, SharedJobState, Welcome};
use rustix::thread::{CpuSet, futex, sched_getaffinity, sched_setaffinity};

use super::JOB;
use crate::c_library::glibc::read_text;
use crate::c_library::limits;
use crate::state::mode::Mode;
use crate::state::thread::Thread;

/// Keeps the kernel from putting anything where the local pool is to be.
const POOL: Range<usize> = FAR_BASE - MAX_POOL_BYTES..FAR_BASE;

/// The values of [`START`].
const UNTRIED: u32 = 0;
const UNDER_WAY: u32 = 1;
const OVER: u32 = 2;

struct Step {
    welcome: Welcome,
    /// The processors that it began with.
    processors: Option<CpuSet>,
    start: fn(&'static Invitation),
    is_only_thread: fn() -> bool,
}

static STEP: OnceLock<Step> = OnceLock::new();
/// The id of the process whose memory this is. The child of a `vfork` or of a bare fork has another.
static OWNER: AtomicU32 = AtomicU32::new(0);
static HAS_BEEN_FORKED: AtomicBool = AtomicBool::new(false);
static START: AtomicU32 = AtomicU32::new(OVER);
static HAS_RESERVATION: AtomicBool = AtomicBool::new(false);

/// The first that a new step does. If it fails, [release](release_addresses) what it may have got.
pub(crate) fn reserve_addresses() -> std::io::Result<()> {
    reserve(&limits::plan().far, libc::MADV_DONTDUMP)?;
    HAS_RESERVATION.store(true, SeqCst);
    // The other advice keeps the two mappings apart. The gatekeeper knows a dormant process by this one.
    reserve(&POOL, libc::MADV_RANDOM).map(drop)
}

/// Makes a new step dormant, which has its addresses. `start` tries to give it a heap.
pub(crate) fn begin(welcome: Welcome, start: fn(&'static Invitation), is_only_thread: fn() -> bool) {
    STEP.get_or_init(|| Step { welcome, processors: sched_getaffinity(None).ok(), start, is_only_thread });
    OWNER.store(std::process::id(), SeqCst);
    START.store(UNTRIED, SeqCst);
    Mode::Forked.set();
}

fn reserve(range: &Range<usize>, advice: i32) -> std::io::Result<usize> {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
    let [flags, advice] = [flags, advice].map(|word| word.cast_unsigned() as usize);
    // SAFETY: the mapping replaces nothing, and nobody may access it.
    let reserved = unsafe {
        bypass(&Call::new(libc::SYS_mmap, &[range.start, range.len(), 0, flags, usize::MAX]))
            .and_then(|start| bypass(&Call::new(libc::SYS_madvise, &[start, range.len(), advice])))
    };
    reserved.map_err(std::io::Error::from_raw_os_error)
}

/// Whether nothing but the reservation is at its addresses. A bare instruction can put something there.
pub(crate) fn has_whole_reservation() -> bool {
    let is_whole = |list: &str, range: Range<usize>| {
        let mut mappings = farside_shelter::proc::mappings(list.as_bytes());
        mappings
            .any(|it| it.addresses.start <= range.start && range.end <= it.addresses.end && !it.rights.contains('w'))
    };
    let list = HAS_RESERVATION.load(SeqCst).then(|| read_text(c"/proc/thread-self/maps"));
    list.is_some_and(|list| is_whole(&list, POOL) && is_whole(&list, limits::plan().far.clone()))
}

/// If the reservation is still there, this process stays local. The gatekeeper is told, so that its bare mappings need not be handed back.
fn settle_locally() {
    if HAS_RESERVATION.load(SeqCst) {
        // SAFETY: the program has not been given those addresses.
        let _ = unsafe { bypass(&Call::new(libc::SYS_mprotect, &[POOL.start, POOL.len(), libc::PROT_READ as usize])) };
    }
}

/// Frees the reserved addresses for the program.
pub(crate) fn release_addresses() {
    hand_addresses_to(|| ());
}

/// Frees the far addresses for `map`, and the pool's only after that. So whoever sets this process's limits sees one or the other.
pub(super) fn hand_addresses_to<T>(map: impl FnOnce() -> T) -> T {
    if !HAS_RESERVATION.swap(false, SeqCst) {
        return map();
    }
    // SAFETY: nothing of the program's is there.
    let free = |range: &Range<usize>| _ = unsafe { bypass(&Call::new(libc::SYS_munmap, &[range.start, range.len()])) };
    free(&limits::plan().far);
    let result = map();
    free(&POOL);
    result
}

/// Whether this memory is a dormant process's.
#[inline]
pub(crate) fn is_dormant() -> bool {
    STEP.get().is_some() && JOB.get().is_none()
}

/// Whether the caller is that process, and not a child that shares its memory or has copied it unseen.
pub(crate) fn is_this_process() -> bool {
    is_dormant() && OWNER.load(SeqCst) == std::process::id()
}

/// What the step that this memory began with was told by the agent.
pub(crate) fn welcome() -> Option<&'static Welcome> {
    STEP.get().map(|step| &step.welcome)
}

/// The job's shared state, in any process that has the runtime.
pub(crate) fn job_state() -> Option<&'static SharedJobState> {
    JOB.get().map(|job| job.place.job_state).or_else(|| Some(welcome()?.job_state))
}

/// Call it in each forked child.
pub(crate) fn note_fork() {
    OWNER.store(std::process::id(), SeqCst);
    HAS_BEEN_FORKED.store(true, SeqCst);
    START.store(if is_dormant() { UNTRIED } else { OVER }, SeqCst);
    if is_dormant() {
        farside_shelter::begin_anew();
    }
}

/// Whether this process has been forked since its `exec`. It has then forgotten what its parent had noted for tuned loops.
pub(crate) fn has_been_forked() -> bool {
    HAS_BEEN_FORKED.load(SeqCst)
}

/// Whether this is a dormant process in which the caller is not the only thread.
pub(super) fn has_other_threads() -> bool {
    is_dormant() && STEP.get().is_some_and(|step| !(step.is_only_thread)()) && is_this_process()
}

/// Gives a dormant process its one chance to start a runtime, and returns when that is over.
pub(super) fn start_runtime() {
    let Some(step) = STEP.get().filter(|_| START.load(SeqCst) == UNTRIED && is_this_process()) else {
        return await_start();
    };
    Thread::current().inside(|| {
        if START.compare_exchange(UNTRIED, UNDER_WAY, SeqCst, SeqCst).is_ok() {
            on_processors(step.processors.as_ref(), || (step.start)(&step.welcome.invitation));
            settle_locally();
            START.store(OVER, SeqCst);
            let _ = futex::wake(&START, futex::Flags::PRIVATE, i32::MAX.cast_unsigned());
        }
    });
    await_start();
}

/// Our threads inherit the caller's processors, and are as many as those call for. The program may have bound it to a single one.
fn on_processors(processors: Option<&CpuSet>, work: impl FnOnce()) {
    let before = sched_getaffinity(None).ok();
    let is_moved = processors.is_some_and(|set| before.as_ref() != Some(set) && sched_setaffinity(None, set).is_ok());
    work();
    if let Some(before) = before.filter(|_| is_moved) {
        let _ = sched_setaffinity(None, &before);
    }
}

/// Returns once no other thread is starting the runtime. The mode is [`Mode::Far`] some time before that.
#[inline]
pub(crate) fn await_start() {
    while START.load(SeqCst) == UNDER_WAY && !Thread::current().is_inside() && OWNER.load(SeqCst) == std::process::id()
    {
        let _ = futex::wait(&START, futex::Flags::PRIVATE, UNDER_WAY, None);
    }
}
