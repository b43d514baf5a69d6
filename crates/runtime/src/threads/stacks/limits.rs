//! The process's limits that bear on stacks.
//!
//! A job refuses a seccomp filter that forbids asking for them. Any other process may get one unseen, so there they are read for the last
//! time when tuned code is loaded, or just before an earlier filter. After that, only the limits that it sets itself are known.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use farside_gate::Call;
use rustix::process::{Resource, getrlimit};

use crate::state::mode::Mode;

static IS_FILTERED: AtomicBool = AtomicBool::new(false);
static LAST_READ: OnceLock<Limits> = OnceLock::new();
/// The lowest that the process has set since.
static LOWEST_STACK_BYTES: AtomicU64 = AtomicU64::new(libc::RLIM_INFINITY);
static LOWEST_ADDRESS_BYTES: AtomicU64 = AtomicU64::new(libc::RLIM_INFINITY);

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) stack_bytes: Option<u64>,
    /// The lower of `ulimit -v` and `-d`.
    pub(super) address_bytes: Option<u64>,
}

impl Limits {
    pub(super) fn get() -> Self {
        if let Some(before) = LAST_READ.get().filter(|_| !may_ask()) {
            let lower = |before: Option<u64>, since: &AtomicU64| {
                before.into_iter().chain(Some(since.load(Relaxed)).filter(|&bytes| bytes != libc::RLIM_INFINITY)).min()
            };
            return Self {
                stack_bytes: lower(before.stack_bytes, &LOWEST_STACK_BYTES),
                address_bytes: lower(before.address_bytes, &LOWEST_ADDRESS_BYTES),
            };
        }
        Self {
            stack_bytes: getrlimit(Resource::Stack).current,
            address_bytes: [Resource::As, Resource::Data]
                .map(|one| getrlimit(one).current)
                .into_iter()
                .chain([crate::c_library::limits::most_bytes()])
                .flatten()
                .min(),
        }
    }
}

/// Whether a filter may kill the process at a call that the program itself does not make.
pub(super) fn is_filtered() -> bool {
    IS_FILTERED.load(Relaxed)
}

/// Whether [`Limits::get`] asks the kernel.
pub(super) fn may_ask() -> bool {
    LAST_READ.get().is_none() || Mode::get() == Mode::Far && !is_filtered()
}

pub(super) fn read_for_the_last_time() {
    _ = LAST_READ.set(Limits::get());
}

/// Call it before each call that might install a filter.
pub(crate) fn expect_filter(call: &Call) {
    let installs =
        call.number == libc::SYS_seccomp || call.number == libc::SYS_prctl && call.int(0) == libc::PR_SET_SECCOMP;
    if installs && Mode::get() != Mode::Far {
        read_for_the_last_time();
        IS_FILTERED.store(true, Relaxed);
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
    let lowest = match resource.cast_unsigned() {
        libc::RLIMIT_STACK => &LOWEST_STACK_BYTES,
        libc::RLIMIT_AS | libc::RLIMIT_DATA => &LOWEST_ADDRESS_BYTES,
        _ => return,
    };
    if LAST_READ.get().is_some() && limit != 0 {
        // SAFETY: the kernel has read the soft limit there.
        lowest.fetch_min(unsafe { (limit as *const u64).read_unaligned() }, Relaxed);
    }
}
