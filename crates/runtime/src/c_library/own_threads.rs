//! The list of the runtime's own threads, and how they are all ended.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use rustix::thread::gettid;
use rustix_futex_sync::Mutex;

use crate::c_library::caller::Caller;

const POLL_PERIOD: Duration = Duration::from_micros(500);

/// The ids of those that are running their routine.
static IDS: PerProcess<Mutex<Vec<usize>>> = PerProcess::empty();
/// The ids of those that have finished it, and that the kernel may still list.
static FINISHED: PerProcess<Mutex<Vec<usize>>> = PerProcess::empty();
/// How many are running their routine, for callers that may take no lock.
static COUNT: PerProcess<AtomicUsize> = PerProcess::empty();
/// How many more are being started.
static EXPECTED: PerProcess<AtomicUsize> = PerProcess::empty();
static ARE_ENDING: AtomicBool = AtomicBool::new(false);

thread_local!(static IS_OWN: Cell<bool> = const { Cell::new(false) });

/// Whether the runtime started this thread.
pub(crate) fn is_own_thread() -> bool {
    IS_OWN.get()
}

pub(crate) fn count() -> usize {
    COUNT.load(SeqCst)
}

/// A thread that is being started.
pub(crate) struct Expected(());

impl Expected {
    pub(crate) fn new() -> Self {
        // The first use of each allocates.
        let _ = (&*IDS, &*FINISHED, &*COUNT, EXPECTED.fetch_add(1, SeqCst));
        Self(())
    }

    /// Call it on that thread.
    pub(crate) fn run<T>(self, routine: impl FnOnce() -> T) -> T {
        IS_OWN.set(true);
        IDS.lock().push(own_id());
        COUNT.fetch_add(1, SeqCst);
        drop(self);
        let (result, mut ids) = (routine(), IDS.lock());
        ids.retain(|&id| id != own_id());
        FINISHED.lock().push(own_id());
        COUNT.fetch_sub(1, SeqCst);
        result
    }
}

impl Drop for Expected {
    fn drop(&mut self) {
        EXPECTED.fetch_sub(1, SeqCst);
    }
}

fn own_id() -> usize {
    gettid().as_raw_pid().cast_unsigned() as usize
}

/// Returns once the [`count`] includes all that have been started.
pub(crate) fn await_starts() {
    while EXPECTED.load(SeqCst) > 0 {
        std::thread::sleep(POLL_PERIOD);
    }
}

/// Sends one of this process's threads a signal for which it has a handler, or only looks for it with 0.
fn send(id: usize, signal: i32) -> Result<usize, i32> {
    // SAFETY: it takes no pointer.
    unsafe { bypass(&Call::new(libc::SYS_tgkill, &[std::process::id() as usize, id, signal.cast_unsigned() as usize])) }
}

/// Forgets the threads that have gone, whose ids the program's may get.
pub(crate) fn sweep() {
    FINISHED.lock().retain(|&id| send(id, 0).is_ok());
}

/// Whether a thread that the kernel has just listed is the runtime's. One that has gone since counts too.
pub(crate) fn is_or_was_own(id: usize) -> bool {
    await_starts();
    let ids = IDS.lock();
    ids.contains(&id) || FINISHED.lock().contains(&id) || send(id, 0) == Err(libc::ESRCH)
}

/// Calls `look` until the kernel has had the same threads of ours before and after. Returns the last result, and their ids.
pub(crate) fn while_unchanged<T>(look: impl Fn() -> T) -> (T, Vec<usize>) {
    let in_kernel = || {
        await_starts();
        sweep();
        let ids = IDS.lock();
        [&ids[..], &FINISHED.lock()[..]].concat()
    };
    loop {
        let (before, result) = (in_kernel(), look());
        if in_kernel() == before {
            return (result, before);
        }
    }
}

/// Ends all but the caller, each where it waits, and returns how many they were. What they hold stays held, as after a fork.
/// `None` if no signal can be sent. The handler of `signal` must call [`end_if_told`].
pub(crate) fn end_others(signal: i32) -> Option<usize> {
    let ids = IDS.lock();
    let mut others: Vec<_> = ids.iter().copied().filter(|&id| id != own_id()).collect();
    let ended = others.len();
    ARE_ENDING.store(true, SeqCst);
    let can_signal = others.first().is_none_or(|&id| send(id, signal).is_ok());
    while can_signal && !others.is_empty() {
        others.retain(|&id| send(id, signal) != Err(libc::ESRCH));
        std::thread::sleep(POLL_PERIOD);
    }
    ARE_ENDING.store(false, SeqCst);
    can_signal.then(|| (crate::state::local_heap::forget_other_threads(), COUNT.fetch_sub(ended, SeqCst), ended).2)
}

/// Call it in that handler. Says whether the signal was of that kind. A thread goes on if it might hold one of the C library's locks.
pub(crate) fn end_if_told(context: &libc::ucontext_t) -> bool {
    const SYSCALL: [u8; 2] = [0x0f, 0x05];
    let is_told = is_own_thread() && ARE_ENDING.load(SeqCst);
    let at = usize::try_from(context.uc_mcontext.gregs[libc::REG_RIP as usize]).unwrap_or(0);
    // SAFETY: those bytes are in this library's code. A call that will be restarted has been moved back by one instruction.
    let is_in_a_call = || unsafe { ((at - SYSCALL.len()) as *const [[u8; 2]; 2]).read() }.contains(&SYSCALL);
    if is_told && Caller(at).is_runtime() && is_in_a_call() {
        end();
    }
    is_told
}

/// Ends the calling thread, behind the C library's back.
pub(crate) fn end() -> ! {
    loop {
        // SAFETY: it takes no pointer.
        let _ = unsafe { bypass(&Call::new(libc::SYS_exit, &[])) };
    }
}
