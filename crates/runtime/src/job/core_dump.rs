//! Support for core dumps and debuggers.
//!
//! Before a job dumps core, it unmaps the far pages that are not local, which would be dumped as zeros. For that, `signals`
//! has a stand-in for `SIG_DFL`, if the job starts with core dumps enabled. It also has one for the crashes of a container's
//! first process, or of a child of that. The job's agent dies with the container, so the job itself must tell the lenders.
//!
//! Where the kernel kills the job without running a handler, as after a stack overflow, the core holds no far
//! memory at all. The job's agent then mends the file, and where it cannot, the gdb script says so.

use std::ffi::{c_int, c_void};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use farside_cache::Object;
use rustix::process::{Pid, Resource, getpid, getppid, getrlimit};

use crate::job::Job;
use crate::state::withheld::Withheld;

/// The signals whose default action is to dump core.
pub(crate) const SIGNALS: [c_int; 10] = [
    libc::SIGQUIT,
    libc::SIGILL,
    libc::SIGTRAP,
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGSEGV,
    libc::SIGXCPU,
    libc::SIGXFSZ,
    libc::SIGSYS,
];

/// An entry of the kind that holds a Python script's name and text.
const GDB_ENTRY: &str = concat!("\x04farside-gdb.py\n", include_str!("../../../../deploy/farside-gdb.py"), "\0");

/// gdb runs this when it meets the library, or else says how to allow that.
#[used]
#[unsafe(link_section = ".debug_gdb_scripts")]
static GDB_SCRIPT: [u8; GDB_ENTRY.len()] = *GDB_ENTRY.as_bytes().first_chunk().unwrap();

/// Those that the kernel sends again when their handler returns, and then delivers even to a container's first process.
const REPEATED: [c_int; 4] = [libc::SIGILL, libc::SIGBUS, libc::SIGFPE, libc::SIGSEGV];

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static MAY_END_A_CONTAINER: AtomicBool = AtomicBool::new(false);

/// Finds out whether the kernel would write a core. It ignores the limit if cores go to a program or a socket.
pub(crate) fn prepare() {
    let is_sent_on =
        || std::fs::read("/proc/sys/kernel/core_pattern").is_ok_and(|to| matches!(to[..], [b'|' | b'@', ..]));
    IS_ENABLED.store(getrlimit(Resource::Core).current != Some(0) || is_sent_on(), Relaxed);
    MAY_END_A_CONTAINER.store(getppid().is_none_or(Pid::is_init), Relaxed);
}

/// For the default actions that the program restores from now on.
pub(crate) fn do_without_stand_ins() {
    [&IS_ENABLED, &MAY_END_A_CONTAINER].iter().for_each(|flag| flag.store(false, Relaxed));
}

pub(crate) fn is_enabled() -> bool {
    IS_ENABLED.load(Relaxed)
}

/// Whether the default action of a signal with this `si_code` is sure to end the process, and may end its container.
pub(crate) fn takes_the_agent_along(signal: c_int, code: c_int) -> bool {
    MAY_END_A_CONTAINER.load(Relaxed) && (!getpid().is_init() || REPEATED.contains(&signal) && code > 0)
}

/// A debugger can stop a loop between any two instructions. So a job that has one makes each store at once.
pub(crate) fn allow_for_a_debugger() {
    if is_debugged() {
        farside_sections::stop_buffering();
    }
    farside_sections::watch_for_debugger(|| farside_shelter::privately(is_debugged));
}

fn is_debugged() -> bool {
    let tracer = || {
        let status = std::fs::read("/proc/self/status").ok()?;
        let status = String::from_utf8_lossy(&status);
        let id = status.lines().find_map(|line| line.strip_prefix("TracerPid:"))?.trim();
        std::fs::read_to_string(format!("/proc/{id}/comm")).ok()
    };
    // Other tracers, such as strace, show no variables, and must not change the job's speed.
    tracer().is_some_and(|name| name.contains("gdb") || name.contains("lldb"))
}

/// Whether the default action of `signal` needs a stand-in.
pub(crate) fn applies_to(signal: c_int) -> bool {
    let is_crash = REPEATED.contains(&signal) || signal == libc::SIGABRT;
    is_enabled() && SIGNALS.contains(&signal) || is_crash && MAY_END_A_CONTAINER.load(Relaxed)
}

/// Unmaps the far pages that the core must not have.
///
/// # Safety
/// The process ends next.
pub(crate) unsafe fn trim(job: &Job) {
    let withheld = Withheld::try_hold();
    // SAFETY: the caller's.
    unsafe {
        farside_cache::trim_for_core_dump(|pages, keep| {
            if let Some(withheld) = withheld.as_ref().filter(|_| !may_lack_stores(job, pages.start)) {
                withheld.dumped(&pages).for_each(keep);
            }
        });
    }
}

/// Whether a tuned loop may hold newer values for this line in its buffers. A crash can come between any two of the loop's
/// instructions, where they cannot be drained.
fn may_lack_stores(job: &Job, line: usize) -> bool {
    job.cache.object_at(line).is_some_and(Object::has_store_buffers) && farside_sections::is_any_thread_in_a_nest()
}

/// For debuggers, which cannot cause a page fault themselves: makes the page of `address` local, and returns `address`.
#[unsafe(no_mangle)]
unsafe extern "C" fn farside_fetch(address: *const c_void) -> *const c_void {
    // SAFETY: whoever types the call vouches for the address.
    unsafe { address.cast::<u8>().read_volatile() };
    address
}
