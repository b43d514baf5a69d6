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
/// How many they are, for callers that may take no lock.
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
        let _ = (&*IDS, &*COUNT, EXPECTED.fetch_add(1, SeqCst));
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

/// Ends all but the caller, each where it waits, and returns how many they were. What they hold stays held, as after a fork.
/// `None` if no signal can be sent. The handler of `signal` must call [`end_if_told`].
pub(crate) fn end_others(signal: i32) -> Option<usize> {
    // SAFETY: the thread has a handler for the signal, and 0 is not sent.
    let send = |id: usize, signal: i32| unsafe {
        bypass(&Call::new(libc::SYS_tgkill, &[std::process::id() as usize, id, signal.cast_unsigned() as usize]))
    };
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
