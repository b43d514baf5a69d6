//! Stops the program's other threads, and its timers, when one of them exits.
//!
//! The kernel would end them at once. But a job's exit may wait for a lender or for its agent, and meanwhile a thread
//! could write a result that its watchdog has just ruled out. So each is then sent into a handler, and stays there.
//!
//! The signal is glibc's own for `setuid`, which no program blocks. It is sent to the process, so that the threads need not be listed.
//! Whichever takes it sends it again and keeps it blocked. In the end it stays pending, for any thread that starts later or leaves
//! the runtime.
//!
//! Where a stack may have no room for the signal, or a filter forbids it, the job's agent holds the threads as their tracer. If it cannot, the
//! exit does not wait.
//!
//! A thread halts only where the program's own handlers may run, and so holds no lock of ours. But it may hold any of the C library's or
//! the program's, as that of `malloc`, so an exit avoids those. It cannot always: starting a thread allocates, and a program may replace
//! any function. So if the exit stalls, the threads go on. One whose call would then fail with `EINTR` stays halted, and a second stall
//! ends the job.
//!
//! **Invariant: to threads that are not halted, an exit is merely slow.** It then leaves the program's signals, timers and pipes alone.
//! Otherwise a thread could outlive its `SIGPIPE` or its alarm, and write a result that no stock run can.

use std::cell::Cell;
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use farside_cache::SignalMask;
use farside_gate::{Call, bypass};
use farside_shelter::PerProcess;
use rustix::thread::futex;
use rustix_futex_sync::ReentrantMutex;

use crate::c_library::glibc::{end_job, read_text};
use crate::c_library::small_stacks;
use crate::signalling::signals::{FIRST_QUEUED_SIGNAL, SIGSETXID};
use crate::threads::pthread::{is_only_thread, is_own_thread};

/// So many signals go round at once, lest all wait for one thread that has no core.
const SIGNALS: usize = 16;
/// So long without a tick is a stall. It is counted second by second, so that a job's suspension is none.
const STALL_SECONDS: u32 = 10;
/// The agent has so many turns of a millisecond to answer.
const ANSWER_TURNS: u32 = 100;

static TURN: PerProcess<ReentrantMutex<ThreadAddress, ()>> = PerProcess::empty();
/// The process whose threads are to halt, or 0.
static EXITING: AtomicU32 = AtomicU32::new(0);
/// How many times the exit has been seen to wait.
static TICKS: AtomicU32 = AtomicU32::new(0);
/// Set by the agent.
static ARE_HELD: AtomicBool = AtomicBool::new(false);
static MAY_SEND: AtomicBool = AtomicBool::new(true);
static MAY_SET_ACTIONS: AtomicBool = AtomicBool::new(true);
static MAY_SET_TIMERS: AtomicBool = AtomicBool::new(true);

thread_local!(static IS_REACHED: Cell<bool> = const { Cell::new(false) });

/// The first thread to exit or to call `exec` decides what becomes of the job. The others wait here, unless that `exec` fails.
#[must_use]
pub(crate) fn take_turn_to_end() -> impl Sized {
    TURN.lock()
}

struct ThreadAddress;

// SAFETY: no two living threads have their state at one address.
unsafe impl rustix_futex_sync::lock_api::GetThreadId for ThreadAddress {
    const INIT: Self = Self;

    fn nonzero_thread_id(&self) -> std::num::NonZeroUsize {
        std::ptr::NonNull::from(crate::state::thread::Thread::current()).addr()
    }
}

/// For a process whose seccomp filter forbids that call.
pub(crate) fn do_without_kill() {
    MAY_SEND.store(false, SeqCst);
}

/// Likewise.
pub(crate) fn do_without_sigaction() {
    MAY_SET_ACTIONS.store(false, SeqCst);
}

/// Likewise.
pub(crate) fn do_without_timer_settime() {
    MAY_SET_TIMERS.store(false, SeqCst);
}

fn has_other_threads() -> bool {
    is_own_thread() || !is_only_thread()
}

fn is_halted() -> bool {
    EXITING.load(SeqCst) != 0 || !has_other_threads()
}

/// Keeps the program's timers, and its children's signals, from ending a job that has exited, unless other threads run on. An operator's
/// signals still do.
pub(crate) fn shut_out_signals() {
    use libc::{SIGALRM, SIGIO, SIGPIPE, SIGPROF, SIGPWR, SIGSTKFLT, SIGUSR1, SIGUSR2, SIGVTALRM, SIGXCPU};
    let named = [SIGALRM, SIGIO, SIGPIPE, SIGPROF, SIGPWR, SIGSTKFLT, SIGUSR1, SIGUSR2, SIGVTALRM, SIGXCPU];
    let signals = named.into_iter().chain(FIRST_QUEUED_SIGNAL..=libc::SIGRTMAX());
    if is_halted() {
        block(signals.map(|signal| 1 << (signal - 1)).sum());
    }
}

fn block(signals: u64) {
    let arguments = [libc::SIG_BLOCK as usize, (&raw const signals).expose_provenance(), 0, size_of::<u64>()];
    // SAFETY: the pointer is to the eight bytes of a kernel signal set.
    let _ = unsafe { bypass(&Call::new(libc::SYS_rt_sigprocmask, &arguments)) };
}

/// Call it whenever the exit has to wait, in a critical section that never ends. `listen` has [`on_signal`] called, or
/// returns false. Says whether the exit may go on waiting.
pub(crate) fn halt_the_program(listen: fn() -> bool) -> bool {
    if TICKS.fetch_add(1, SeqCst) > 0 {
        return is_halted();
    }
    let is_allowed = MAY_SEND.load(SeqCst) && MAY_SET_ACTIONS.load(SeqCst);
    if has_other_threads() && is_allowed && !small_stacks::may_exist() && !small_stacks::is_any_full() && listen() {
        EXITING.store(std::process::id(), SeqCst);
        (0..SIGNALS).for_each(|_| send(std::process::id()));
    }
    if is_halted() {
        shut_out_signals();
        silence_timers();
    }
    is_halted()
}

/// For threads that could not be halted. They run on while the agent's answer is awaited, so ask only if the exit has much to gain.
pub(crate) fn are_held_by_agent() -> bool {
    static ASKED: Once = Once::new();
    ASKED.call_once(ask_agent_to_hold);
    ARE_HELD.load(SeqCst)
}

fn ask_agent_to_hold() {
    // SAFETY: it cannot fail. The C library's handle is the value of the thread register.
    let base = usize::try_from(unsafe { libc::pthread_self() }).unwrap_or(0);
    let hold = farside_launch::Hold {
        exiting_thread: rustix::thread::gettid().as_raw_pid(),
        depth_offsets: [farside_critical::depth_address(), SignalMask::depth_address()].map(|it| it.wrapping_sub(base)),
        ticks_address: TICKS.as_ptr().addr(),
        answer_address: ARE_HELD.as_ptr().expose_provenance(),
    };
    crate::job::JOB.get().into_iter().for_each(|job| job.ask_to_hold(hold.clone()));
    (0..ANSWER_TURNS).take_while(|_| !ARE_HELD.load(SeqCst)).for_each(|_| std::thread::sleep(Duration::from_millis(1)));
}

/// A timer may send any signal, so also one of those that an operator needs. Other threads could tell that it had been disarmed, so
/// beside them its signal is blocked instead, and waits for them to go on.
fn silence_timers() {
    let list = read_text(c"/proc/self/timers");
    let numbers = |key| list.lines().filter_map(move |line| line.strip_prefix(key)?.split('/').next()?.parse().ok());
    if has_other_threads() {
        return numbers("signal: ").filter_map(|signal: usize| signal.checked_sub(1)).for_each(|bit| block(1 << bit));
    }
    for timer in numbers("ID: ").filter(|_| MAY_SET_TIMERS.load(SeqCst)) {
        let never = [0_u64; 4];
        // SAFETY: that is an `itimerspec`.
        let _ = unsafe { bypass(&Call::new(libc::SYS_timer_settime, &[timer, 0, never.as_ptr().expose_provenance()])) };
    }
}

fn refuse_to_go_on() -> ! {
    end_job("the job's exit has stalled, and the threads that it halted cannot safely go on. The whole job ends here.")
}

fn send(process_id: u32) {
    // SAFETY: it takes no pointer.
    let _ = unsafe { bypass(&Call::new(libc::SYS_kill, &[process_id as usize, SIGSETXID as usize])) };
}

/// # Safety
/// The caller is the signal's handler, and `context` is its third argument.
pub(crate) unsafe fn on_signal(context: *mut libc::ucontext_t) {
    let process_id = std::process::id();
    if EXITING.load(SeqCst) != process_id {
        return;
    }
    send(process_id);
    // One more for each thread, so that a signal is still pending however many leave the runtime at once.
    if !is_own_thread() && !farside_critical::is_thread_ending() && !IS_REACHED.replace(true) {
        send(process_id);
    }
    // SAFETY: passed on to the caller. The kernel's mask is the first word of that field, and it restores it when the handler returns.
    unsafe {
        if farside_critical::postpone_signal(context) {
            return;
        }
        if is_own_thread() || SignalMask::is_held() || farside_critical::is_thread_ending() {
            return *(&raw mut (*context).uc_sigmask).cast::<u64>() |= 1 << (SIGSETXID - 1);
        }
    }
    block(u64::MAX);
    await_stall(|| EXITING.load(SeqCst) == 0);
    EXITING.store(0, SeqCst);
    // SAFETY: passed on to the caller.
    if !finish_interrupted_call(unsafe { &mut (*context).uc_mcontext.gregs }) {
        await_stall(|| false);
        refuse_to_go_on();
    }
}

/// Says whether the thread with these registers can go on without an `EINTR` that the halt has caused.
///
/// The kernel does not tell a handler which call was interrupted. But it keeps the rest of a sleep until the handler returns.
/// That record may be stale, so the arguments must also be those of the C library's sleeps.
fn finish_interrupted_call(registers: &mut [libc::greg_t]) -> bool {
    use libc::{REG_RAX, REG_RCX, REG_RDI, REG_RDX, REG_RIP, REG_RSI};
    let [result, next, after_call, clock, flags, time] =
        [REG_RAX, REG_RIP, REG_RCX, REG_RDI, REG_RSI, REG_RDX].map(|name| registers[name.unsigned_abs() as usize]);
    if result != -i64::from(libc::EINTR) || next != after_call {
        return true;
    }
    let is_sleep = clock == i64::from(libc::CLOCK_REALTIME) && flags == 0 && time != 0;
    // SAFETY: it takes no pointer.
    let has_slept = is_sleep && matches!(unsafe { bypass(&Call::new(libc::SYS_restart_syscall, &[])) }, Ok(0));
    if has_slept {
        registers[REG_RAX as usize] = 0;
    }
    has_slept
}

fn await_stall(is_over: fn() -> bool) {
    let (mut last_ticks, mut quiet_seconds) = (TICKS.load(SeqCst), 0);
    while quiet_seconds < STALL_SECONDS && !is_over() {
        let second = futex::Timespec { tv_sec: 1, tv_nsec: 0 };
        let _ = futex::wait(&AtomicU32::new(0), futex::Flags::PRIVATE, 0, Some(&second));
        let ticks = TICKS.load(SeqCst);
        (last_ticks, quiet_seconds) = (ticks, if ticks == last_ticks { quiet_seconds + 1 } else { 0 });
    }
}
