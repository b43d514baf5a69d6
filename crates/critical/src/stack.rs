//! The stack that the runtime keeps for each of the program's threads.
//!
//! A miss that ends in a send needs 14 KiB. The program's own stack may be a fiber's or a signal handler's, with far less
//! to spare and no guard page, or it may be far memory, which must not be touched under the runtime's locks.

use std::ffi::c_void;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::kept::Kept;
use crate::section::Critical;
use crate::state::State;

/// Only the pages that are touched take memory.
const STACK_BYTES: usize = 512 << 10;
const GUARD_BYTES: usize = 16 << 10;
/// In [`State::stack`]: the thread is the runtime's own, and needs no second stack.
const NOT_NEEDED: usize = usize::MAX;
/// `EX_CONFIG`, with which a job ends whenever it cannot go on.
const EXIT_REFUSED: i32 = 78;
/// `PTHREAD_DESTRUCTOR_ITERATIONS`.
const DESTRUCTOR_ROUNDS: u8 = 4;

static SHIELDS_THREAD_ENDS: AtomicBool = AtomicBool::new(false);

/// From now on a thread takes no signal after its last round of destructors. glibc then enters its allocator, whose locks
/// the runtime needs if a handler touches far memory. The process's signals go to its other threads.
pub fn shield_thread_ends() {
    SHIELDS_THREAD_ENDS.store(true, Relaxed);
}

/// Whether this thread has had that round.
pub fn is_thread_ending() -> bool {
    State::current().ending_rounds.get() >= DESTRUCTOR_ROUNDS
}

/// Runs `work` on the runtime's stack, or where it is if that is in use: the caller is then on it already. It takes about
/// a hundred bytes of the caller's stack, and leaves `errno` and the floating-point flags alone. A panic in `work` aborts.
///
/// # Safety
///
/// The thread must be in a critical section.
#[inline(always)]
pub unsafe fn on_own_stack<T, F: FnOnce() -> T>(work: F) -> T {
    struct Call<F, T>(ManuallyDrop<F>, MaybeUninit<T>);

    unsafe extern "C" fn make<T, F: FnOnce() -> T>(call: *mut c_void) {
        let _kept = Kept::new();
        // SAFETY: it is the call below, which is made once.
        unsafe {
            let Call(work, result) = &mut *call.cast::<Call<F, T>>();
            result.write(ManuallyDrop::take(work)());
        }
    }

    let (state, mut call) = (State::current(), Call::<F, T>(ManuallyDrop::new(work), MaybeUninit::uninit()));
    // SAFETY: the stack is this thread's, and nobody else finds it free. `make` fills in the result.
    unsafe {
        match state.free_stack.replace(0) {
            0 => call_without_free_stack((&raw mut call).cast(), make::<T, F>),
            top => {
                call_on((&raw mut call).cast(), make::<T, F>, top);
                state.free_stack.set(top);
            }
        }
        call.1.assume_init()
    }
}

#[inline(never)]
unsafe fn call_without_free_stack(argument: *mut c_void, function: unsafe extern "C" fn(*mut c_void)) {
    let state = State::current();
    if state.stack.get() != 0 {
        // SAFETY: the caller's.
        return unsafe { function(argument) };
    }
    // Whatever the mapping itself calls stays where it is.
    state.stack.set(NOT_NEEDED);
    let top = map();
    state.stack.set(top);
    // SAFETY: the caller's, and the stack is new.
    unsafe {
        call_on(std::ptr::null_mut(), free_when_thread_ends, top);
        call_on(argument, function, top);
    }
    state.free_stack.set(top);
    if state.ending_rounds.get() > 0 {
        unmap();
    }
}

/// Calls `function(argument)` on the stack that ends at `top`. A debugger finds its way back through `rbp`, and a sampler
/// through the two words at the top: see [`way_back`].
#[unsafe(naked)]
unsafe extern "C" fn call_on(argument: *mut c_void, function: unsafe extern "C" fn(*mut c_void), top: usize) {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rbp",
        ".cfi_def_cfa_offset 16",
        ".cfi_offset rbp, -16",
        "mov rbp, rsp",
        ".cfi_def_cfa_register rbp",
        "lea rsp, [rdx - 16]",
        "mov [rsp], rbp",
        "call rsi",
        "leave",
        ".cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
    )
}

/// Returns the top of a new stack. These are system calls, as the C library's `mmap` would give far memory in a job.
fn map() -> usize {
    const COMPLAINT: &str = "cannot map a stack for the runtime; raise vm.max_map_count or `ulimit -v`";
    let (flags, access) = (
        libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_STACK,
        libc::PROT_READ | libc::PROT_WRITE,
    );
    // SAFETY: the mapping is new.
    unsafe {
        // The stack is opened, and not the guard closed, as the gate would stop that call of each new program.
        let guard =
            libc::syscall(libc::SYS_mmap, 0_usize, GUARD_BYTES + STACK_BYTES, libc::PROT_NONE, flags, -1, 0_usize);
        if let Ok(guard) = usize::try_from(guard)
            && libc::syscall(libc::SYS_mprotect, guard + GUARD_BYTES, STACK_BYTES, access) == 0
        {
            let top = guard + GUARD_BYTES + STACK_BYTES;
            let last_word = top - size_of::<usize>();
            (last_word as *mut usize).write(!last_word);
            return top;
        }
        farside_shelter::end_job(EXIT_REFUSED, COMPLAINT)
    }
}

/// Frees the thread's stack, if that is not in use.
fn unmap() {
    let state = State::current();
    if let top @ 1.. = state.free_stack.replace(0) {
        state.stack.set(NOT_NEEDED);
        // SAFETY: nothing is on it.
        unsafe { libc::syscall(libc::SYS_munmap, top - STACK_BYTES - GUARD_BYTES, GUARD_BYTES + STACK_BYTES) };
        state.stack.set(0);
    }
}

/// The runtime's start makes the key, so it is one of the first few, which glibc sets without allocating.
unsafe extern "C" fn free_when_thread_ends(_: *mut c_void) {
    static KEY: OnceLock<Option<libc::pthread_key_t>> = OnceLock::new();

    extern "C" fn thread_ends(_: *mut c_void) {
        let _section = Critical::begin();
        let state = State::current();
        state.ending_rounds.set(state.ending_rounds.get() + 1);
        unmap();
        if !SHIELDS_THREAD_ENDS.load(Relaxed) {
            return;
        }
        match KEY.get() {
            // SAFETY: the key exists.
            Some(&Some(key)) if state.ending_rounds.get() < DESTRUCTOR_ROUNDS => unsafe {
                libc::pthread_setspecific(key, std::ptr::dangling());
            },
            _ => crate::section::block_signals_for_good(),
        }
    }

    let mut key = 0;
    // SAFETY: the first call writes one key, which is never deleted.
    unsafe {
        let create = || (libc::pthread_key_create(&raw mut key, Some(thread_ends)) == 0).then_some(key);
        if let Some(key) = *KEY.get_or_init(create) {
            libc::pthread_setspecific(key, std::ptr::dangling());
        }
    }
}

/// Says that the calling thread is one of the runtime's own, whose stack is fit for it.
pub fn stay_on_this_stack() {
    unmap();
    State::current().stack.set(NOT_NEEDED);
}

/// The addresses of the stack that the runtime keeps for this thread. It may be empty.
pub fn own_stack() -> Range<usize> {
    match State::current().stack.get() {
        0 | NOT_NEEDED => 0..0,
        top => top - STACK_BYTES..top,
    }
}

/// Given a copy of a stack from `start` upwards: if that is one of the runtime's, the address of the saved frame pointer
/// and return address on the stack that the thread came from. The last word of ours is the complement of its address.
pub fn way_back(start: usize, words: &[usize]) -> Option<usize> {
    let addresses = (start..).step_by(size_of::<usize>()).skip(1);
    words.windows(2).zip(addresses).find(|(pair, address)| pair[1] == !address).map(|(pair, _)| pair[0])
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::own_stack;
    use crate::run;

    #[test]
    fn deep_work_takes_nothing_from_a_small_stack() {
        let deep = || own_stack().contains(&black_box(&[black_box(1_u8); 100 << 10]).as_ptr().addr());
        let thread = std::thread::Builder::new().stack_size(32 << 10).spawn(move || run(|| run(deep)) && run(deep));
        assert!(thread.unwrap().join().unwrap());
    }
}
