//! The soft limit on open files is the program's. Our descriptors lie above it, so it is raised only while one is being made.

use std::cell::Cell;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use crate::LIMIT;

const UNKNOWN: u64 = u64::MAX;

/// The id of the process in which a thread is looking at the limit. A fork may leave its parent's here.
static TURN: AtomicU32 = AtomicU32::new(0);
/// How many [`Raised`] there are.
static RAISERS: AtomicU32 = AtomicU32::new(0);
/// The soft limit before it was last raised.
static PROGRAMS: AtomicU64 = AtomicU64::new(UNKNOWN);

thread_local!(static OWN_RAISERS: Cell<u32> = const { Cell::new(0) });

/// While it lives, the soft limit is out of the way. It allocates nothing. No handler may run on its thread as it is made or dropped.
pub struct Raised(PhantomData<*const ()>);

impl Raised {
    /// Also returns the program's own soft limit, and the hard one.
    pub fn with_limits() -> (Self, [u64; 2]) {
        let limits = in_turn(|| {
            OWN_RAISERS.set(OWN_RAISERS.get() + 1);
            RAISERS.fetch_add(1, SeqCst);
            let [soft, hard] = file_limits();
            if soft < raised(hard) {
                PROGRAMS.store(soft, SeqCst);
                set([raised(hard), hard]);
            }
            [soft, hard]
        });
        (Self(PhantomData), limits)
    }
}

impl Default for Raised {
    fn default() -> Self {
        Self::with_limits().0
    }
}

impl Drop for Raised {
    fn drop(&mut self) {
        OWN_RAISERS.set(OWN_RAISERS.get() - 1);
        in_turn(|| (RAISERS.fetch_sub(1, SeqCst) == 1).then(restore_file_limit));
    }
}

/// The soft and the hard limit, as the program has set them.
pub fn file_limits() -> [u64; 2] {
    as_the_programs(get())
}

/// The program's limits, given the kernel's.
pub fn as_the_programs([soft, hard]: [u64; 2]) -> [u64; 2] {
    [if soft == raised(hard) { soft.min(PROGRAMS.load(SeqCst)) } else { soft }, hard]
}

/// Lets the program `change` its limits, at a moment when they are not raised.
pub fn change_file_limit<T>(change: impl Fn() -> T) -> T {
    loop {
        let attempt = || (RAISERS.load(SeqCst) == 0).then(|| (PROGRAMS.store(UNKNOWN, SeqCst), change()).1);
        match in_turn(attempt) {
            Some(result) => return result,
            None => std::thread::yield_now(),
        }
    }
}

/// Call it before an `exec`: a child may have been started while the limit was raised.
pub fn restore_file_limit() {
    if PROGRAMS.load(SeqCst) != UNKNOWN {
        let limits = get();
        (as_the_programs(limits) != limits).then(|| set(as_the_programs(limits)));
    }
}

/// A forked child has only the thread that forked.
pub(crate) fn note_fork() {
    TURN.store(0, SeqCst);
    RAISERS.store(OWN_RAISERS.get(), SeqCst);
    (OWN_RAISERS.get() == 0).then(restore_file_limit);
}

/// One less than what a program would choose, so that it can be told from the program's.
fn raised(hard: u64) -> u64 {
    hard.min(LIMIT as u64 - 1).saturating_sub(1)
}

fn in_turn<T>(work: impl FnOnce() -> T) -> T {
    let mark = std::process::id();
    while TURN.swap(mark, SeqCst) == mark {
        std::thread::yield_now();
    }
    (work(), TURN.store(0, SeqCst)).0
}

/// There seem to be none if a filter forbids asking.
fn get() -> [u64; 2] {
    let mut limits = [u64::MAX; 2];
    // SAFETY: that is an `rlimit`.
    unsafe { libc::syscall(libc::SYS_prlimit64, 0, libc::RLIMIT_NOFILE, 0_usize, &raw mut limits) };
    limits
}

fn set([soft, hard]: [u64; 2]) {
    // SAFETY: as above. If it fails, so does the making of the descriptor.
    unsafe { libc::syscall(libc::SYS_prlimit64, 0, libc::RLIMIT_NOFILE, &[soft, hard], 0_usize) };
}
