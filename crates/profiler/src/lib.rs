//! Records a profile from inside an instrumented program.
//!
//! The runtime reports allocations through the hooks below, and instrumented code reports accesses through
//! [`farside_abi::profile`]. The program runs locally, on the system's allocator.
//!
//! * `heap` knows what each calling context holds, and `shadow` who owns any address;
//! * `thread` keeps each thread's counts, `probe` samples an access in bursts, and `burst` measures one;
//! * `recency` simulates local caches, for every access.
//!
//! **Invariant:** the profiler measures and never judges. Every threshold that decides a section is in the planner.

mod burst;
mod heap;
mod probe;
mod recency;
mod recording;
mod shadow;
mod thread;
mod timeline;

use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use farside_plan::{Document, PROFILE_VARIABLE, Profile};
use recording::{recording, with_heap};
use thread::Thread;

/// Starts recording if the environment asks for it, and says whether it did. Call it before any thread starts.
pub fn start() -> bool {
    // The variable stays, for the code that is being tuned may run in a program that this one starts.
    let Some(folder) = std::env::var_os(PROFILE_VARIABLE) else { return false };
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    recording::begin(Path::new(&folder).join(format!("{}-{}.json", now.as_nanos(), std::process::id())));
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
        // A child may still be writing when its parent has ended and the profiles are read.
        let partial = recording.path.with_extension("partial");
        let written = std::fs::write(&partial, profile.to_bytes());
        if let Err(error) = written.and_then(|()| std::fs::rename(&partial, &recording.path)) {
            eprintln!("farside: cannot write the profile to {}: {error}", recording.path.display());
        }
    });
}
