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
mod recording;
mod shadow;
mod thread;
mod timeline;

use farside_plan::{Document, PROFILE_VARIABLE, Profile};
use recording::{recording, with_heap};
use thread::Thread;

/// Starts recording if the environment asks for it, and says whether it did. Call it before any thread starts.
pub fn start() -> bool {
    let Some(path) = std::env::var_os(PROFILE_VARIABLE) else { return false };
    let path = std::path::absolute(&path).unwrap_or_else(|_| path.into());
    // SAFETY: no other thread exists yet. Without the variable, programs that this one starts record nothing.
    unsafe { std::env::remove_var(PROFILE_VARIABLE) };
    recording::begin(path);
    true
}

/// Notes a new allocation or anonymous mapping. A null `address` is ignored.
pub fn on_alloc(address: usize, bytes: usize) {
    with_heap(|heap| heap.allocate(address, bytes, Thread::current().context(heap)));
}

/// Notes that the allocation at `address` is about to be freed. A mapping counts in full until its first page goes.
pub fn on_free(address: usize) {
    with_heap(|heap| heap.free(address));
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
