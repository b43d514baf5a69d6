//! The job's first process *steps down* where it could not go on as the first: it is a step like any other from then on.
//!
//! A shell runs its last command by `exec`, unasked. So whatever may run as a step must be able to take the first process's place.

use std::net::TcpStream;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use farside_launch::SharedJobState;
use rustix::fs::Access;
use rustix::process::{Uid, getegid, geteuid, getgid, getuid};
use rustix::thread::{CapabilitySet, capability_is_in_ambient_set};

use crate::c_library::environment::{self, Strings};
use crate::job::{self, Job};
use crate::spawning::children;

/// How long a lender may take to accept a call from another namespace, and how many are tried.
const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CALLS: usize = 4;

/// The user and the namespace of networks that this program began with.
static BEGINNING: OnceLock<(Uid, Option<u64>)> = OnceLock::new();

/// The job had started others before this program.
static IS_LATE: AtomicBool = AtomicBool::new(false);

/// Call it in the first process, before the program runs.
pub(crate) fn prepare(job_state: &SharedJobState) {
    IS_LATE.store(job_state.has_spawned(), SeqCst);
    BEGINNING.get_or_init(|| (geteuid(), network_namespace()));
}

/// Whether the first process's program is a script's last command, and not what the job began with, or what a wrapper has started.
pub(super) fn is_last_command() -> bool {
    IS_LATE.load(SeqCst)
}

fn network_namespace() -> Option<u64> {
    rustix::fs::stat(c"/proc/thread-self/ns/net").ok().map(|status| status.st_ino)
}

/// Whether an `exec` of `program` by the calling thread would leave the first process without far memory.
///
/// # Safety
/// `given` is the environment for the `exec`, and is readable.
pub(super) unsafe fn is_needed_for(job: &Job, program: &Path, given: Strings) -> bool {
    let Some(&(user, network)) = BEGINNING.get() else { return false };
    let is_unfit = || !farside_launch::can_be_far(program);
    // If nothing else has run, or the job began with that setting, it is meant for this program's own children.
    let may_be_told = job.place.has_far_children && job.place.job_state.has_spawned();
    // SAFETY: passed on to the caller.
    let is_told = may_be_told && unsafe { environment::entries(given) }.any(children::asks_for_local);
    // SAFETY: passed on to the caller.
    let preloads_sanitizer = unsafe { children::preloads_sanitizer(given) };
    is_told
        || preloads_sanitizer
        || farside_shelter::privately(is_unfit)
        || rustix::fs::stat(c"/proc/self/fd").is_err()
        || !children::can_have_threads()
        || !can_load_runtime()
        || geteuid() != user && !has_userfaultfd_after_exec()
        || network_namespace() != network && !reaches_a_lender(job)
}

/// The dynamic linker preloads nothing by its path into a process whose real and effective ids differ.
fn can_load_runtime() -> bool {
    (getuid(), getgid()) == (geteuid(), getegid())
        && children::invitation().is_none_or(|invitation| invitation.runtime_path().is_some())
}

/// A wrapper such as `setpriv` keeps its capabilities until the `exec`. `access` leaves them out, as the `exec` will.
fn has_userfaultfd_after_exec() -> bool {
    rustix::fs::access(c"/dev/userfaultfd", Access::READ_OK | Access::WRITE_OK).is_ok()
        || crate::c_library::glibc::read_text(c"/proc/sys/vm/unprivileged_userfaultfd").trim() == "1"
        || capability_is_in_ambient_set(CapabilitySet::SYS_PTRACE) == Ok(true)
}

fn reaches_a_lender(job: &Job) -> bool {
    let mut addresses = job.lender_addresses().into_iter().take(MAX_CALLS);
    addresses.any(|address| TcpStream::connect_timeout(&address, CALL_TIMEOUT).is_ok())
}

/// Does what the first process would do at its exit, but for freeing the heap. The agent does that once the program has hung up.
pub(super) fn begin(job: &Job) {
    job::finish_early();
    job.place.slot.is_leaving.store(true, SeqCst);
    job.place.job_state.has_first_stepped_down.store(true, SeqCst);
    // The agent looks for a job's steps only once it has had any.
    job.place.job_state.note_spawn();
}

/// Undoes that, if the program has to go on after all.
pub(super) fn cancel(job: &Job) {
    job.place.slot.is_leaving.store(false, SeqCst);
    job.place.job_state.has_first_stepped_down.store(false, SeqCst);
    job::resume_reports();
}
