//! The process's limits that bear on stacks.
//!
//! A job refuses a seccomp filter that forbids asking for them. Any other process may have one, so there they are read for the last
//! time just before its first filter.

use std::sync::OnceLock;

use farside_gate::Call;
use rustix::process::{Resource, getrlimit};

use crate::mode::Mode;

static BEFORE_FILTER: OnceLock<Limits> = OnceLock::new();

#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub(super) stack_bytes: Option<u64>,
    /// The lower of `ulimit -v` and `-d`.
    pub(super) address_bytes: Option<u64>,
}

impl Limits {
    pub(super) fn get() -> Self {
        BEFORE_FILTER.get().copied().unwrap_or_else(|| Self {
            stack_bytes: getrlimit(Resource::Stack).current,
            address_bytes: [Resource::As, Resource::Data].into_iter().filter_map(|one| getrlimit(one).current).min(),
        })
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
