//! The process's limits that bear on stacks.
//!
//! A job refuses a seccomp filter that forbids asking for them. Any other process may have one, so there they are read for the last
//! time just before its first filter. After that, only the limits that it sets itself are known.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use farside_gate::Call;
use rustix::process::{Resource, getrlimit};

use crate::mode::Mode;

static BEFORE_FILTER: OnceLock<Limits> = OnceLock::new();
/// The lowest `ulimit -v` or `-d` that the process has set since.
static LOWEST_ADDRESS_BYTES: AtomicU64 = AtomicU64::new(libc::RLIM_INFINITY);

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) stack_bytes: Option<u64>,
    /// The lower of `ulimit -v` and `-d`.
    pub(super) address_bytes: Option<u64>,
}

impl Limits {
    pub(super) fn get() -> Self {
        if let Some(&before) = BEFORE_FILTER.get() {
            let since = Some(LOWEST_ADDRESS_BYTES.load(Relaxed)).filter(|&bytes| bytes != libc::RLIM_INFINITY);
            return Self { address_bytes: before.address_bytes.into_iter().chain(since).min(), ..before };
        }
        Self {
            stack_bytes: getrlimit(Resource::Stack).current,
            address_bytes: [Resource::As, Resource::Data]
                .map(|one| getrlimit(one).current)
                .into_iter()
                .chain([crate::limits::most_bytes()])
                .flatten()
                .min(),
        }
    }
}

/// Whether a filter may kill the process at a call that the program itself does not make.
pub(super) fn is_filtered() -> bool {
    BEFORE_FILTER.get().is_some()
}

/// Call it before each call that might install a filter.
pub(crate) fn expect_filter(call: &Call) {
    let installs =
        call.number == libc::SYS_seccomp || call.number == libc::SYS_prctl && call.int(0) == libc::PR_SET_SECCOMP;
    if installs && Mode::get() != Mode::Far {
        _ = BEFORE_FILTER.set(Limits::get());
    }
}

/// Notes a limit that `call` has set. One for another process counts too, as telling them apart would take a system call.
///
/// # Safety
/// The call must just have succeeded.
pub(crate) unsafe fn note_limit(call: &Call) {
    let (resource, limit) = match call.number {
        libc::SYS_setrlimit => (call.int(0), call.arguments[1]),
        libc::SYS_prlimit64 => (call.int(1), call.arguments[2]),
        _ => return,
    };
    if is_filtered() && limit != 0 && matches!(resource.cast_unsigned(), libc::RLIMIT_AS | libc::RLIMIT_DATA) {
        // SAFETY: the kernel has read the soft limit there.
        LOWEST_ADDRESS_BYTES.fetch_min(unsafe { (limit as *const u64).read_unaligned() }, Relaxed);
    }
}
