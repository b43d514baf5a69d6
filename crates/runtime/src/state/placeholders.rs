//! Threads that only hold places for the runtime's own, under a limit such as `ulimit -u` or `pids.max`.
//!
//! A start cannot be undone half way, and no call tells how many threads may yet be started. So a child first starts these, and stays
//! local if it cannot. One of them ends whenever a real thread finds no place.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use farside_gate::{Call, bypass};
use rustix::thread::futex;

/// The runtime has some 40 threads. The rest are for the places that other processes snatch, and then for the program.
const COUNT: u32 = 64;
const POLL_PERIOD: Duration = Duration::from_micros(50);

/// Those with a lower index stay.
static WANTED: AtomicU32 = AtomicU32::new(0);
static IDS: [AtomicUsize; COUNT as usize] = [const { AtomicUsize::new(0) }; _];

/// Says whether there is room for all. If so, [`end_all`] must follow before the program goes on.
pub(crate) fn start() -> bool {
    let set_mask = |mask: u64| {
        let mut old = 0_u64;
        let [mask, old_mask] = [(&raw const mask).expose_provenance(), (&raw mut old).expose_provenance()];
        // SAFETY: both point to the eight bytes of a kernel signal set.
        let _ =
            unsafe { bypass(&Call::new(libc::SYS_rt_sigprocmask, &[libc::SIG_SETMASK as usize, mask, old_mask, 8])) };
        old
    };
    let start_one = |id: &AtomicUsize| {
        // SAFETY: every signal is blocked.
        let started = usize::try_from(unsafe { hold_a_place(&WANTED, WANTED.fetch_add(1, SeqCst)) });
        id.store(started.unwrap_or(0), SeqCst);
        started.is_ok()
    };
    let mask = set_mask(u64::MAX);
    let has_room = IDS.iter().all(start_one);
    set_mask(mask);
    if !has_room {
        end_all();
    }
    has_room
}

/// False if there is none.
pub(crate) fn end_one() -> bool {
    WANTED.load(SeqCst).checked_sub(1).map(keep_only).is_some()
}

pub(crate) fn end_all() {
    keep_only(0);
}

/// Returns when the others have gone.
fn keep_only(count: u32) {
    let before = WANTED.swap(count, SeqCst);
    let _ = futex::wake(&WANTED, futex::Flags::PRIVATE, COUNT);
    for id in &IDS[count as usize..before as usize] {
        // SAFETY: signal 0 is not sent.
        while unsafe { bypass(&Call::new(libc::SYS_tgkill, &[std::process::id() as usize, id.load(SeqCst), 0])) }
            .is_ok()
        {
            std::thread::sleep(POLL_PERIOD);
        }
    }
}

/// Starts a thread that sleeps while `wanted` exceeds `index`. Returns its id, or a negated `errno`.
///
/// # Safety
/// Every signal is blocked: the thread has no stack and no thread-local storage of its own.
#[unsafe(naked)]
unsafe extern "C" fn hold_a_place(wanted: &'static AtomicU32, index: u32) -> isize {
    std::arch::naked_asm!(
        "mov r8, rdi; mov r9d, esi; mov edi, {flags}; xor esi, esi; mov eax, {clone}; syscall",
        "test rax, rax; jz 2f; ret",
        "2: mov edx, [r8]; cmp edx, r9d; jbe 3f",
        "mov rdi, r8; mov esi, {wait}; xor r10d, r10d; mov eax, {futex}; syscall; jmp 2b",
        "3: xor edi, edi; mov eax, {exit}; syscall; jmp 3b",
        flags = const libc::CLONE_VM | libc::CLONE_SIGHAND | libc::CLONE_THREAD | libc::CLONE_FS | libc::CLONE_FILES,
        wait = const libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG,
        clone = const libc::SYS_clone,
        futex = const libc::SYS_futex,
        exit = const libc::SYS_exit,
    )
}
