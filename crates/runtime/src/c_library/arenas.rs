//! A small step's blocks are glibc's, which reserves an arena for each thread. Under a hard `ulimit -v`, those would take the
//! addresses that the step needs for its cache.

use std::ffi::c_int;

use crate::c_library::glibc::next;
use crate::c_library::{environment, limits};

const ARENA_BYTES: u64 = 64 << 20;
/// The arenas get one part in this many of the ceiling: about a quarter of what the plan leaves for threads and local mappings.
const CEILING_DIVISOR: u64 = 32;
/// glibc's own limit on eight cores.
const MAX_ARENAS: u64 = 64;

/// Call it before any thread starts. The user's own choice stands.
pub(crate) fn limit_under_a_ceiling() {
    let Some(ceiling_bytes) = limits::ceiling_bytes(libc::RLIMIT_AS) else { return };
    if environment::get("MALLOC_ARENA_MAX").is_none() {
        let arenas = (ceiling_bytes / CEILING_DIVISOR / ARENA_BYTES).clamp(1, MAX_ARENAS) as c_int;
        // SAFETY: that is its signature.
        unsafe { next!(c"mallopt" as unsafe extern "C" fn(c_int, c_int) -> c_int)(libc::M_ARENA_MAX, arenas) };
    }
}
