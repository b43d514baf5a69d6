//! Keeps far words writable that the kernel uses on a thread's behalf where it cannot wait for a fault to be served:
//! while the thread exits, and in the futex operations that write.
//!
//! Nothing tells us when the kernel has finished with a dead thread. So a wire belongs to a thread and a purpose, and
//! a sweep takes away those of threads that have gone.

use std::collections::BTreeMap;

use farside_abi::PAGE_BYTES;
use farside_cache::{Cache, SignalMask, Wire};
use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use libc::pid_t;
use rustix_futex_sync::Mutex;

use crate::job::JOB;
use crate::state::backing::is_far;
use crate::state::mode::{Mode, is_own};
use crate::state::thread::Thread;

/// Why the kernel may use a word.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    /// The thread holds or awaits the mutex at this address, or is in a futex operation on it. These nest.
    Futex(usize),
    /// The kernel clears the word when a thread exits: this thread if the number is 0, else the one whose word is there.
    ThreadId(usize),
    /// The kernel updates it whenever the thread has been preempted, which may be under a lock that a fault needs.
    RestartableSequences,
    /// It is in the thread's slots for keys, which a forked child clears before it is served.
    Slots(usize),
}

struct Entry {
    _wire: Wire,
    /// How many more times it has been set.
    depth: usize,
}

static WIRES: PerProcess<Mutex<BTreeMap<(pid_t, Purpose), Entry>>> = PerProcess::empty();

pub(crate) fn this_thread() -> pid_t {
    rustix::thread::gettid().as_raw_pid()
}

/// Keeps the page of `address` mapped and writable, if it is far, while the result lives. In an inherited line that a worker has not
/// adopted, that lasts for good.
pub(crate) fn keep_writable(address: usize) -> Option<Wire> {
    let job = JOB.get().filter(|_| is_far(address))?;
    if is_own(address) {
        return job.cache.lines.wire(address);
    }
    crate::state::spared::add(address, 1);
    let wire = (Mode::get() == Mode::Far).then(|| job.cache.lines.wire(address)).flatten();
    let page = [address / PAGE_BYTES * PAGE_BYTES, PAGE_BYTES, libc::MADV_POPULATE_WRITE as usize];
    // SAFETY: the advice changes no byte.
    let _ = unsafe { bypass(&Call::new(libc::SYS_madvise, &page)) };
    wire
}

/// Enters the runtime to set or clear the calling thread's wires. A forked child has none.
pub(crate) fn on_this_thread(work: impl FnOnce(&Cache, pid_t)) {
    if let Some(job) = JOB.get().filter(|_| Mode::get() == Mode::Far) {
        let _signals = SignalMask::block();
        Thread::current().inside(|| work(job.cache, this_thread()));
    }
}

/// Wires the word at `address`, if it is far, in place of the thread's last for that purpose.
pub(crate) fn set(cache: &Cache, thread: pid_t, purpose: Purpose, address: usize) {
    let wire = if is_own(address) { cache.lines.wire(address) } else { keep_writable(address) };
    let mut wires = WIRES.lock();
    let old = wires.remove(&(thread, purpose));
    let depth = old.filter(|_| matches!(purpose, Purpose::Futex(_))).map_or(0, |old| old.depth + 1);
    wires.extend(wire.map(|wire| ((thread, purpose), Entry { _wire: wire, depth })));
}

/// Undoes one `set`.
pub(crate) fn clear(thread: pid_t, purpose: Purpose) {
    let mut wires = WIRES.lock();
    match wires.get_mut(&(thread, purpose)) {
        Some(entry) if entry.depth > 0 => entry.depth -= 1,
        _ => drop(wires.remove(&(thread, purpose))),
    }
}

/// Takes away the wires of threads that have gone.
pub(crate) fn sweep() {
    WIRES.lock().retain(|&(thread, _), _| is_alive(thread));
}

pub(crate) fn is_alive(thread: pid_t) -> bool {
    // SAFETY: signal 0 is not sent. The kernel only looks for the thread.
    unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), thread, 0) == 0 }
}
