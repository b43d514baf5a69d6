//! A program that gives up rights of its own process must leave the runtime those that it works with.
//!
//! A seccomp filter that forbids `connect` would make every lender look dead, and one that kills a thread at its first
//! `ioctl` would leave faults unserved for ever. So a filter is first run on the calls that the runtime makes, on the
//! program's threads as well as its own. One that would stop any of them is refused, and so are limits that leave it no room.

use std::ffi::{c_int, c_long};

use farside_gate::{Call, Verdict, bypass, run_filter};
use libc::{SECCOMP_RET_ALLOW, SECCOMP_RET_LOG, sock_filter};

use crate::c_library::glibc::{exit_now, read_memory, say};
use crate::c_library::limits;
use crate::job::{JOB, Job};
use crate::signalling::signals::SIGSETXID;
use crate::spawning::retreat::{retreat, retreat_to_allow};
use crate::state::mode::Mode;
use crate::state::thread::Thread;

const READ_WRITE: c_int = libc::PROT_READ | libc::PROT_WRITE;
const UFFDIO_MOVE: c_int = farside_shelter::userfault::UFFDIO_MOVE.cast_signed();
const PAGEMAP_SCAN: c_int = 0xc060_6610_u32.cast_signed();

/// The calls that far memory cannot do without, with typical values of the arguments that filters look at.
const NEEDED: &[(&str, c_long, &[c_int])] = &[
    ("ioctl", libc::SYS_ioctl, &[farside_shelter::USUAL_FLOOR, UFFDIO_MOVE]),
    ("ioctl", libc::SYS_ioctl, &[farside_shelter::USUAL_FLOOR, PAGEMAP_SCAN]),
    ("madvise", libc::SYS_madvise, &[0, 0, libc::MADV_DONTNEED]),
    ("madvise", libc::SYS_madvise, &[0, 0, farside_gate::REQUEST_ADVICE]),
    ("fcntl", libc::SYS_fcntl, &[farside_shelter::USUAL_FLOOR, libc::F_DUPFD_CLOEXEC]),
    ("mmap", libc::SYS_mmap, &[0, 0, READ_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1]),
    ("mprotect", libc::SYS_mprotect, &[0, 0, READ_WRITE]),
    ("munmap", libc::SYS_munmap, &[]),
    ("brk", libc::SYS_brk, &[]),
    ("mincore", libc::SYS_mincore, &[]),
    ("socket", libc::SYS_socket, &[libc::AF_INET, libc::SOCK_STREAM | libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC]),
    ("setsockopt", libc::SYS_setsockopt, &[farside_shelter::USUAL_FLOOR, libc::IPPROTO_TCP, libc::TCP_NODELAY]),
    ("getsockopt", libc::SYS_getsockopt, &[farside_shelter::USUAL_FLOOR, libc::SOL_SOCKET, libc::SO_DOMAIN]),
    ("connect", libc::SYS_connect, &[farside_shelter::USUAL_FLOOR]),
    ("sendmsg", libc::SYS_sendmsg, &[farside_shelter::USUAL_FLOOR, 0, libc::MSG_NOSIGNAL]),
    ("recvmsg", libc::SYS_recvmsg, &[farside_shelter::USUAL_FLOOR]),
    ("sendto", libc::SYS_sendto, &[farside_shelter::USUAL_FLOOR, 0, 0, libc::MSG_NOSIGNAL]),
    ("recvfrom", libc::SYS_recvfrom, &[farside_shelter::USUAL_FLOOR]),
    ("read", libc::SYS_read, &[farside_shelter::USUAL_FLOOR]),
    ("pread64", libc::SYS_pread64, &[farside_shelter::USUAL_FLOOR]),
    ("write", libc::SYS_write, &[farside_shelter::USUAL_FLOOR]),
    ("ppoll", libc::SYS_ppoll, &[]),
    ("epoll_wait", libc::SYS_epoll_wait, &[farside_shelter::USUAL_FLOOR]),
    ("futex", libc::SYS_futex, &[0, libc::FUTEX_WAKE | libc::FUTEX_PRIVATE_FLAG]),
    ("clock_nanosleep", libc::SYS_clock_nanosleep, &[libc::CLOCK_MONOTONIC]),
    ("rt_sigprocmask", libc::SYS_rt_sigprocmask, &[]),
    ("getrandom", libc::SYS_getrandom, &[]),
    ("mremap", libc::SYS_mremap, &[0, 0, 0, libc::MREMAP_MAYMOVE]),
    ("close", libc::SYS_close, &[farside_shelter::USUAL_FLOOR]),
    ("fstat", libc::SYS_fstat, &[farside_shelter::USUAL_FLOOR]),
    ("getpid", libc::SYS_getpid, &[]),
    ("gettid", libc::SYS_gettid, &[]),
    ("tgkill", libc::SYS_tgkill, &[]),
    ("sched_yield", libc::SYS_sched_yield, &[]),
];

/// The calls that may fail, but must not kill their caller.
const MAY_FAIL: &[(&str, c_long, &[c_int])] = &[
    ("open", libc::SYS_open, &[0, libc::O_RDONLY | libc::O_CLOEXEC]),
    ("lseek", libc::SYS_lseek, &[]),
    ("newfstatat", libc::SYS_newfstatat, &[]),
    ("statx", libc::SYS_statx, &[]),
    ("waitid", libc::SYS_waitid, &[]),
    ("prlimit64", libc::SYS_prlimit64, &[0, libc::RLIMIT_NOFILE.cast_signed()]),
];

type DoWithout = fn();

/// The calls that filters often forbid, with arguments that do nothing but look like ours, and how the runtime does without each.
const DISPENSABLE: [(c_long, &[c_int], DoWithout); 12] = [
    (libc::SYS_process_vm_readv, &[], farside_shelter::stop_peeking),
    (libc::SYS_mbind, &[], farside_cache::do_without_mbind),
    (libc::SYS_kill, &[c_int::MAX, SIGSETXID], crate::threads::halting::do_without_kill),
    (libc::SYS_timer_settime, &[-1], crate::threads::halting::do_without_timer_settime),
    (libc::SYS_rt_sigaction, &[SIGSETXID, 1], || {
        _ = (crate::threads::halting::do_without_sigaction(), crate::threads::ids::stop_following())
    }),
    (libc::SYS_io_setup, &[], crate::fork::do_without_aio),
    (libc::SYS_capget, &[], crate::threads::ids::stop_following),
    (libc::SYS_capset, &[], crate::threads::ids::stop_following),
    (libc::SYS_prctl, &[], crate::threads::ids::stop_following),
    (libc::SYS_prctl, &[libc::PR_SET_PTRACER], crate::fork::do_without_ptracer),
    (libc::SYS_prctl, &[libc::PR_GET_THP_DISABLE], farside_cache::do_without_huge_page_switch),
    (libc::SYS_prctl, &[libc::PR_SET_THP_DISABLE, 0, 0, 1], farside_cache::do_without_huge_page_switch),
];

/// Decides a `seccomp`, `prctl`, `setrlimit`, `prlimit64` or `unshare` that has matched a rule.
pub(crate) fn serve(call: &Call) -> Verdict {
    if call.number == libc::SYS_prctl && matches!(call.int(0), libc::PR_GET_THP_DISABLE | libc::PR_SET_THP_DISABLE) {
        // SAFETY: the program has asked for it, and the switch is the whole process's.
        let make = || Verdict::Return(unsafe { bypass(call) });
        // A filter that traps the call must find the program's signals unblocked.
        let must_wait = Mode::get() == Mode::Far && farside_cache::may_borrow_huge_page_switch();
        return if must_wait { farside_cache::with_huge_page_switch(make) } else { Verdict::Proceed };
    }
    let (new_filter, new_limit) = (filter_set_by(call), limits::Change::of(call));
    let proceed = || {
        // The child of a `vfork` would note its filter in the job's memory.
        if let Some(filter) =
            new_filter.as_ref().filter(|_| Mode::get() == Mode::Forked || JOB.get().is_some_and(Job::is_this_process))
        {
            crate::job::forbid_workers();
            crate::fork::expect_filter(|number, arguments| kills(filter, number, arguments));
        }
        let Some(change) = &new_limit else { return Verdict::Proceed };
        if change.resource == libc::RLIMIT_NOFILE {
            crate::fork::expect_file_limit(change.new[1]);
        }
        Verdict::Return(change.make(crate::fork::is_small_child() || JOB.get().is_some_and(Job::is_this_process)))
    };
    // A child has rights of its own to give up.
    if !JOB.get().is_some_and(Job::is_this_process) {
        return proceed();
    }
    let objection = match (call.number, call.int(0).cast_unsigned(), call.int(1).cast_unsigned()) {
        _ if let Some(filter) = &new_filter => object_to_filter(filter),
        (libc::SYS_seccomp, libc::SECCOMP_SET_MODE_STRICT, 0) | (libc::SYS_prctl, _, libc::SECCOMP_MODE_STRICT) => {
            Some("seccomp's strict mode: far memory needs other system calls".into())
        }
        (libc::SYS_unshare, ..) if call.int(0) & libc::CLONE_FILES != 0 => {
            Some("`unshare` with CLONE_FILES: all of a job's threads use the same connections to lenders".into())
        }
        _ => new_limit.as_ref().and_then(object_to_limit),
    };
    // Its sockets would be too few, and would take the program's numbers.
    if new_limit.as_ref().is_some_and(|it| it.resource == libc::RLIMIT_NOFILE && it.new[1] < libc::FD_SETSIZE as u64) {
        retreat();
    }
    objection.filter(|_| Mode::get() == Mode::Far && !retreat_to_allow()).map_or_else(proceed, |objection| {
        say(format_args!("refused {objection}"));
        Verdict::Return(Err(libc::EPERM))
    })
}

fn filter_set_by(call: &Call) -> Option<Vec<u8>> {
    match (call.number, call.int(0).cast_unsigned(), call.int(1).cast_unsigned()) {
        // The kernel refuses a second listener by itself. That is how a nested `farside run` learns of the gate.
        (libc::SYS_seccomp, _, flags) if u64::from(flags) & libc::SECCOMP_FILTER_FLAG_NEW_LISTENER != 0 => None,
        (libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, _) => read_filter(call.arguments[2]),
        (libc::SYS_prctl, _, libc::SECCOMP_MODE_FILTER) if call.int(0) == libc::PR_SET_SECCOMP => {
            read_filter(call.arguments[2])
        }
        _ => None,
    }
}

/// Whether a runtime could not start after this call, although one that has started before it goes on working.
pub(crate) fn may_prevent_a_start(call: &Call) -> bool {
    let bounds_threads = |resource: c_int| resource.cast_unsigned() == libc::RLIMIT_NPROC;
    match call.number {
        libc::SYS_chroot | libc::SYS_pivot_root | libc::SYS_capset | libc::SYS_landlock_restrict_self => true,
        libc::SYS_setns => true,
        libc::SYS_unshare => call.int(0) & super::namespaces::FOR_ONE_THREAD == 0,
        libc::SYS_setrlimit => bounds_threads(call.int(0)),
        libc::SYS_prlimit64 => bounds_threads(call.int(1)) && call.arguments[2] != 0,
        libc::SYS_prctl if call.int(0) == libc::PR_SET_DUMPABLE => call.int(1) == 0,
        libc::SYS_prctl | libc::SYS_seccomp => {
            Thread::current().inside(|| filter_set_by(call).is_some_and(|filter| object_to_filter(&filter).is_none()))
        }
        _ => false,
    }
}

/// Does without the [`DISPENSABLE`] calls that have a bit in `forbidden`.
pub(crate) fn do_without_calls(forbidden: u32) {
    let calls = DISPENSABLE.into_iter().enumerate().filter(|(index, _)| forbidden >> index & 1 == 1);
    calls.for_each(|(_, (.., do_without))| do_without());
}

/// A filter that the job has inherited cannot be read. So children try the [`DISPENSABLE`] calls, in case it kills whoever makes
/// one. Returns a bit for each that it does. Call it before any thread starts.
pub(crate) fn try_inherited_filters() -> u32 {
    let mut forbidden = 0;
    for (index, (number, arguments, _)) in DISPENSABLE.into_iter().enumerate() {
        let mut status: c_int = 0;
        // SAFETY: with no flags this is a `fork` whose child sends no signal. That only makes a call on no bytes.
        let has_survived = unsafe {
            let Ok(child) = bypass(&Call::new(libc::SYS_clone, &[])) else { break };
            if child == 0 {
                libc::prctl(libc::PR_SET_DUMPABLE, 0);
                let _ = bypass(&call_of(number, arguments));
                exit_now(0);
            }
            let waiting = [child, (&raw mut status).expose_provenance(), libc::__WALL as usize];
            bypass(&Call::new(libc::SYS_wait4, &waiting)).is_ok() && status == 0
        };
        forbidden |= u32::from(!has_survived) << index;
    }
    forbidden
}

pub(crate) fn count_filters(status: &str) -> u32 {
    status.lines().find_map(|line| line.strip_prefix("Seccomp_filters:\t")?.parse().ok()).unwrap_or(0)
}

/// `address` is that of a `sock_fprog`. The kernel says what is wrong with one that is unreadable or invalid.
fn read_filter(address: usize) -> Option<Vec<u8>> {
    let [length, instructions] = read_words(address)?;
    let mut bytes = vec![0; (length & usize::from(u16::MAX)) * size_of::<sock_filter>()];
    read_memory(instructions, &mut bytes).filter(|&read_bytes| read_bytes == bytes.len())?;
    Some(bytes)
}

fn call_of(number: c_long, arguments: &[c_int]) -> Call {
    let word = |index| arguments.get(index).map_or(0, |&argument: &c_int| (argument as isize).cast_unsigned());
    Call::new(number, &[0, 1, 2, 3, 4, 5].map(word))
}

/// What a filter does to a call, unless it lets that pass.
fn hindrance(filter: &[u8], number: c_long, arguments: &[c_int]) -> Option<u32> {
    run_filter(filter, &call_of(number, arguments))
        .filter(|&action| !matches!(action, SECCOMP_RET_ALLOW | SECCOMP_RET_LOG))
}

/// A trap kills too, as the runtime blocks signals.
fn kills(filter: &[u8], number: c_long, arguments: &[c_int]) -> bool {
    matches!(
        hindrance(filter, number, arguments),
        Some(libc::SECCOMP_RET_KILL_PROCESS | libc::SECCOMP_RET_KILL_THREAD | libc::SECCOMP_RET_TRAP)
    )
}

fn object_to_filter(filter: &[u8]) -> Option<String> {
    let forbidden = DISPENSABLE.iter().filter(|(number, arguments, _)| hindrance(filter, *number, arguments).is_some());
    forbidden.for_each(|(.., do_without)| do_without());
    let failing = NEEDED.iter().filter(|(_, number, arguments)| hindrance(filter, *number, arguments).is_some());
    let killing = MAY_FAIL.iter().filter(|(_, number, arguments)| kills(filter, *number, arguments));
    let mut stopped: Vec<_> = failing.chain(killing).map(|(name, ..)| *name).collect();
    stopped.dedup();
    (!stopped.is_empty())
        .then(|| format!("a seccomp filter that forbids what far memory needs. Let it allow {}", stopped.join(", ")))
}

fn object_to_limit(&limits::Change { resource, new: [soft, hard], .. }: &limits::Change) -> Option<String> {
    // The kernel will not `poll` more descriptors than the limit, even if they are open. Only a tiny soft one is in our way.
    let needed = farside_shelter::all().count() as u64;
    let limit = if soft < libc::FD_SETSIZE as u64 / 8 { soft } else { hard };
    (resource == libc::RLIMIT_NOFILE && limit < needed)
        .then(|| format!("a limit of {limit} open files: far memory has {needed} open, and waits on them"))
}

fn read_words(address: usize) -> Option<[usize; 2]> {
    let mut bytes = [[0; size_of::<usize>()]; 2];
    read_memory(address, bytes.as_flattened_mut()).filter(|&read_bytes| read_bytes == 2 * size_of::<usize>())?;
    Some(bytes.map(usize::from_ne_bytes))
}
