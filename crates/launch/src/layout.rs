//! Gives a job's libraries addresses at which no ordinary program has its own, so that the gate can tell their system calls apart.
//!
//! At an `exec` the kernel maps libraries below the stack, at a distance that is the stack's soft limit. So that limit is raised
//! for the `exec` alone, and the new program's runtime restores it before any of the program's code runs.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// It puts the libraries just below the legacy layout's, and even the most random of them above those of a stack without a limit.
const STACK_BYTES_AT_EXEC: u64 = 86 << 40;

/// Whether the hard limit on the stack, and the kernel's layout, let a job that starts from this process have its own addresses.
pub fn allows_own_addresses() -> bool {
    const ADDR_COMPAT_LAYOUT: u32 = 0x0020_0000;
    let flags = |path| u32::from_str_radix(std::fs::read_to_string(path).ok()?.trim(), 16).ok();
    getrlimit(Resource::Stack).maximum.is_none_or(|bytes| bytes >= STACK_BYTES_AT_EXEC)
        && flags("/proc/self/personality").unwrap_or(0) & ADDR_COMPAT_LAYOUT == 0
        && flags("/proc/sys/vm/legacy_va_layout").unwrap_or(0) == 0
}

/// The soft limit, in the kernel's form.
pub(crate) fn stack_limit() -> u64 {
    getrlimit(Resource::Stack).current.unwrap_or(u64::MAX)
}

/// The most that an `exec` may pass, in strings and their pointers. The kernel derives that from the stack's limit, so the limit must not
/// be raised for one that passes more: `xargs` and its like learn from `E2BIG` where to cut their lists.
pub fn most_argument_bytes() -> usize {
    usize::try_from(stack_limit() / 4).unwrap_or(usize::MAX).clamp(128 << 10, 6 << 20)
}

/// A lower hard limit refuses this. The next program then finds itself at the usual addresses, and allows for that.
pub(crate) fn raise_stack_limit() {
    set_stack_limit(STACK_BYTES_AT_EXEC);
}

/// Undoes that. A limit that somebody has set since stays.
pub(crate) fn restore_stack_limit(bytes: u64) {
    if stack_limit() == STACK_BYTES_AT_EXEC {
        set_stack_limit(bytes);
    }
}

fn set_stack_limit(bytes: u64) {
    let _ = setrlimit(Resource::Stack, Rlimit { current: Some(bytes), ..getrlimit(Resource::Stack) });
}

/// Makes a child's `exec` with the raised limit.
pub fn with_own_addresses(exec: impl FnOnce()) {
    let bytes = stack_limit();
    raise_stack_limit();
    exec();
    restore_stack_limit(bytes);
}
