//! Records a profile from inside an instrumented program.
//!
//! The runtime reports allocations through the hooks below, and instrumented code reports accesses through
//! [`farside_abi::profile`]. The program runs locally, on the system's allocator.
//!
//! * `heap` knows what each calling context holds, and `shadow` who owns any address;
//! * `thread` keeps each thread's counts, `probe` samples an access in bursts, and `burst` measures one.
//!
//! **Invariant:** the profiler measures and never judges. Every threshold that decides a section is in the planner.

mod burst;
mod heap;
mod probe;
mod shadow;
mod thread;
mod timeline;

use farside_plan::{Document, PROFILE_VARIABLE, Profile};
use heap::Heap;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use thread::Thread;

/// The run that is being recorded.
struct Recording {
    heap: Heap,
    path: PathBuf,
}

static RECORDING: OnceLock<Recording> = OnceLock::new();
/// A forked child records nothing: the profile is its parent's, and threads that it lacks may hold the locks.
static FORKED: AtomicBool = AtomicBool::new(false);

extern "C" fn in_forked_child() {
    FORKED.store(true, Relaxed);
}

fn recording() -> Option<&'static Recording> {
    RECORDING.get().filter(|_| !FORKED.load(Relaxed))
}

/// Starts recording if the environment asks for it, and says whether it did. Call it before any thread starts.
pub fn start() -> bool {
    let Some(path) = std::env::var_os(PROFILE_VARIABLE) else { return false };
    let path = std::path::absolute(&path).unwrap_or_else(|_| path.into());
    // SAFETY: no other thread exists yet. Without the variable, programs that this one starts record nothing.
    unsafe { std::env::remove_var(PROFILE_VARIABLE) };
    RECORDING.get_or_init(|| Recording { heap: Heap::new(), path });
    // SAFETY: the handler only stores to an atomic.
    unsafe { libc::pthread_atfork(None, None, Some(in_forked_child)) };
    true
}

/// Notes a new allocation. A null `address` is ignored.
pub fn on_alloc(address: usize, bytes: usize) {
    with_heap(|heap| heap.allocate(address, bytes, Thread::current().context(heap)));
}

/// Notes that the allocation at `address` is about to be freed.
pub fn on_free(address: usize) {
    with_heap(|heap| heap.free(address));
}

/// Notes a new anonymous mapping.
pub fn on_map(address: usize, bytes: usize) {
    on_alloc(address, bytes);
}

/// Notes that a range is about to be unmapped. A mapping counts in full until its first page goes.
pub fn on_unmap(address: usize, _bytes: usize) {
    on_free(address);
}

/// Writes the profile. Other threads may still be running; what they do from now on is left out.
pub fn finish() {
    let Some(recording) = recording() else { return };
    with_heap(|heap| {
        let profile = Profile { functions: thread::collect(heap), ..heap.profile() };
        if let Err(error) = std::fs::write(&recording.path, profile.to_bytes()) {
            eprintln!("farside: cannot write the profile to {}: {error}", recording.path.display());
        }
    });
}

/// Runs `work` if a profile is being recorded, unless the profiler's own work has led here.
fn with_heap(work: impl FnOnce(&'static Heap)) {
    if let Some(recording) = recording()
        && let Some(_inside) = thread::Inside::enter()
    {
        work(&recording.heap);
    }
}
