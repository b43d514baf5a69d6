//! A child that has no far memory yet may do all that a stock process may. Where the runtime is in its way, that *retreats*.
//!
//! The process is then just as a small forked child is: our threads and descriptors are gone, and it has left the gate. So it can still
//! become a worker, and the programs that it starts can still be far.

use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;

use farside_cache::SignalMask;
use farside_gate::{Call, bypass};

use crate::c_library::own_threads;
use crate::fork;
use crate::job::descriptors;
use crate::job::{self, JOB, dormancy};
use crate::signalling::signals::SIGSETXID;
use crate::spawning::stepping_down;
use crate::state::mode::{self, Mode};
use crate::state::thread::Thread;
use crate::state::withheld::Withheld;
use crate::threads::{ids, pthread};

thread_local!(static IS_LEFT_BEHIND: Cell<bool> = const { Cell::new(false) });

/// Says whether the runtime has retreated. It can if the program has one thread, which is the caller, or waits for the caller's verdict.
pub(crate) fn retreat() -> bool {
    retreat_if(job::is_small)
}

/// Like [`retreat`], but the first process may [step down](stepping_down) for it, if that has little in far memory.
pub(crate) fn retreat_or_step_down() -> bool {
    let Some(job) = JOB.get().filter(|job| job.is_this_process() && job.place.is_first()) else { return retreat() };
    // As a step, the program that the job is for could never be far again.
    if !job.place.has_far_children && !stepping_down::is_last_command() {
        return false;
    }
    // One of our threads that has yet to begin would count as the program's.
    Thread::current().inside(own_threads::await_starts);
    if !job::has_little_far_memory(job) || !Thread::current().inside(pthread::is_only_thread) {
        return false;
    }
    Thread::current().inside(|| stepping_down::begin(job));
    let has_retreated = retreat_if(job::has_little_far_memory);
    if !has_retreated {
        stepping_down::cancel(job);
    }
    has_retreated
}

/// Like [`retreat`], for a call that is otherwise refused. A script's last command may make it, as the steps before it may.
pub(crate) fn retreat_to_allow() -> bool {
    if stepping_down::is_last_command() { retreat_or_step_down() } else { retreat() }
}

fn retreat_if(is_small: fn(&job::Job) -> bool) -> bool {
    let may_retreat = |job: &&job::Job| Mode::get() == Mode::Far && job.is_this_process() && is_small(job);
    let Some(job) = JOB.get().filter(may_retreat) else { return false };
    let _signals = SignalMask::block();
    Thread::current().inside(|| {
        own_threads::await_starts();
        // The C library's own signal is the only one that our threads take.
        let may = pthread::is_only_thread() && !fork::is_served() && ids::wrap_handler();
        let end = || own_threads::end_others(SIGSETXID);
        let end = || match job.place.is_far() {
            true => {
                job.cache.forks.while_wholly_inherited(|| is_small(job).then(|| fork::in_place(end))?).inspect(|_| {
                    farside_cache::set_inherited(true);
                    Withheld::hold().unmap_holes();
                })
            }
            false => fork::in_place(end),
        };
        let Some(ended) = may.then(end).flatten() else { return false };
        pthread::forget_threads(ended);
        job.place.slot.is_leaving.store(true, SeqCst);
        IS_LEFT_BEHIND.set(own_threads::is_own_thread());
        if !IS_LEFT_BEHIND.get() {
            descriptors::close_sheltered(&[]);
        }
        (rustix::thread::gettid() == rustix::process::getpid()).then(job::allow_worker);
        true
    })
}

/// Call it after each verdict. A thread of ours that has made the retreat follows the others.
pub(crate) fn end_if_left_behind() {
    if IS_LEFT_BEHIND.get() {
        descriptors::close_sheltered(&[]);
        pthread::forget_threads(1);
        own_threads::end();
    }
}

/// Call it before each call. If that dictates a far address which nothing has ever had, a small child gives those up, and stays local.
pub(crate) fn make_way_for(call: &Call) {
    let [address, bytes, new_bytes, _, target, _] = call.arguments;
    let (start, bytes) = match (call.number, call.int(3)) {
        (libc::SYS_mmap, flags) if flags & (libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE) != 0 => (address, bytes),
        (libc::SYS_mremap, flags) if flags & libc::MREMAP_FIXED != 0 => (target, new_bytes),
        _ => return,
    };
    let is_reserved = start < farside_abi::FAR_RANGE.end && start.saturating_add(bytes) > farside_abi::FAR_BASE;
    if is_reserved && dormancy::is_this_process() && dormancy::has_whole_reservation() {
        return dormancy::release_addresses();
    }
    let Some(unused) = JOB.get().map(job::Job::untouched_addresses) else { return };
    let is_far = start < unused.end && start.saturating_add(bytes) > farside_abi::FAR_BASE;
    let unused = match JOB.get() {
        Some(job) if is_far && !job.place.is_far() && retreat() => job.cache.addresses(),
        _ if is_far && start.saturating_add(bytes) > unused.start && fork::is_small_child() => unused,
        _ => return,
    };
    give_up(&unused);
}

/// Leaves a small child's `unused` far addresses to its program, and keeps it local.
pub(crate) fn give_up(unused: &std::ops::Range<usize>) {
    if mode::give_up_addresses_from(unused.start) {
        job::forbid_workers();
        // SAFETY: nothing has ever been there.
        let _ = unsafe { bypass(&Call::new(libc::SYS_munmap, &[unused.start, unused.len()])) };
    }
}
