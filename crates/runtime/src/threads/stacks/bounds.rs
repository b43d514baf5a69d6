//! The bounds of each thread's own stack, which the kernel or the C library has made. Tuned code reads them, and runs plain copies anywhere
//! else: on fibers, on stacks for signals, and on those that the program gives to threads.

use std::ops::Range;
use std::sync::atomic::{AtomicIsize, AtomicPtr, AtomicUsize, Ordering::Relaxed};

use farside_abi::TUNED_FIBERS_VARIABLE;

/// The start and the end, as tuned code [reads them](farside_abi).
type Bounds = [AtomicUsize; 2];

thread_local! {
    /// Empty until the stack is known to be the thread's own.
    static OWN: Bounds = const { [AtomicUsize::new(0), AtomicUsize::new(0)] };
    static ANYWHERE: Bounds = const { [AtomicUsize::new(0), AtomicUsize::new(usize::MAX)] };
}

/// The offset of one of those from the thread pointer. It is the same in every thread, as the runtime is loaded with the program.
#[unsafe(export_name = "farside_own_stack")]
static OFFSET: AtomicIsize = AtomicIsize::new(0);

/// The main thread's, until they are set. Any thread may be the first to load tuned code.
static OF_MAIN_THREAD: AtomicPtr<Bounds> = AtomicPtr::new(std::ptr::null_mut());

#[used]
#[unsafe(link_section = ".init_array")]
static FIND_MAIN_THREAD: extern "C" fn() = {
    extern "C" fn find() {
        OF_MAIN_THREAD.store(OWN.with(std::ptr::from_ref).cast_mut(), Relaxed);
    }
    find
};

/// Call it whenever tuned code has been loaded.
pub(super) fn prepare(main_stack: Range<usize>) {
    // SAFETY: the main thread's variables last as long as the process.
    let Some(main) = (unsafe { OF_MAIN_THREAD.swap(std::ptr::null_mut(), Relaxed).as_ref() }) else { return };
    store(main, main_stack);
    let is_anywhere = crate::c_library::environment::get(TUNED_FIBERS_VARIABLE).is_some_and(|value| value == "true");
    let chosen = if is_anywhere { &ANYWHERE } else { &OWN };
    OFFSET.store(chosen.with(std::ptr::from_ref).addr().wrapping_sub(thread_pointer()).cast_signed(), Relaxed);
}

/// Call it at the start of a thread for which the C library has made a stack of `bytes`.
pub(super) fn note_new_thread(bytes: usize) {
    // The thread's descriptor lies at the top of the stack, within its last page.
    OWN.with(|own| store(own, thread_pointer() + farside_abi::PAGE_BYTES - bytes..thread_pointer()));
}

/// A stack that the program provides may be one of its local variables. The thread's own stack then ends at its `start`.
pub(super) fn exclude(start: usize) {
    OWN.with(|[low, high]| {
        if (low.load(Relaxed)..high.load(Relaxed)).contains(&start) {
            high.store(start, Relaxed);
        }
    });
}

fn store([low, high]: &Bounds, stack: Range<usize>) {
    low.store(stack.start, Relaxed);
    high.store(stack.end, Relaxed);
}

fn thread_pointer() -> usize {
    let pointer;
    // SAFETY: the first word of a thread's descriptor is its own address.
    unsafe { std::arch::asm!("mov {}, fs:[0]", out(reg) pointer, options(readonly, nostack, preserves_flags)) };
    pointer
}
