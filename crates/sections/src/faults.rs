//! Handlers of faults: signals such as `SIGSEGV` and `SIGFPE`, which an instruction raises, and which cannot be postponed.
//!
//! The interrupted nest can be neither drained nor left: an entry may lack its bytes, and registers point into its buffers.
//! So it is set aside as it is, and the handler runs without sections. If the handler returns, the nest goes on. If it
//! leaves another way, the thread's next call finds itself outside the handler's stack, and gives the nest up.
//!
//! That loses nothing, the handler sees the loop's stores, and the loop sees the handler's, since a program that has such a
//! handler [buffers nothing](crate::buffer_policy), unless that keeps off the heap and does not leave by a jump.

use std::cell::Cell;
use std::ops::Range;

use farside_critical::Suspension;
use farside_launch::EXIT_REFUSED;
use libc::{REG_RIP, REG_RSP, ucontext_t};

use crate::thread;

/// The limit of x86-64.
const LONGEST_INSTRUCTION_BYTES: u64 = 15;

#[derive(Clone, Default, PartialEq)]
struct Fault {
    /// Where the handler may be running, and where the handlers of other signals may.
    stacks: [Range<usize>; 2],
}

thread_local! {
    /// The latest fault that has interrupted a critical section, unless its handler has returned.
    static FAULT: Cell<Option<Fault>> = const { Cell::new(None) };
}

/// It is not inlined, as a handler may have moved its caller to another thread.
#[inline(never)]
fn replace(fault: Option<Fault>) -> Option<Fault> {
    FAULT.replace(fault)
}

fn current() -> Fault {
    let fault = replace(None);
    replace(fault.clone());
    fault.unwrap_or_default()
}

#[inline(always)]
pub(crate) fn stack_pointer() -> usize {
    let pointer;
    // SAFETY: it reads a register.
    unsafe { std::arch::asm!("mov {}, rsp", out(reg) pointer, options(nomem, nostack, preserves_flags)) };
    pointer
}

/// Calls the program's handler for a fault that came in a critical section.
///
/// # Safety
///
/// The caller is the signal's handler, and `context` is its third argument.
pub unsafe fn run_fault_handler(context: *mut ucontext_t, handler: impl FnOnce()) {
    // SAFETY: the caller's.
    let (registers, alternate) = unsafe {
        (
            || [REG_RIP, REG_RSP].map(|name| (*context).uc_mcontext.gregs[name.unsigned_abs() as usize]),
            (*context).uc_stack,
        )
    };
    let (here, alternate) = (stack_pointer(), alternate.ss_sp.addr()..alternate.ss_sp.addr() + alternate.ss_size);
    let known = [alternate.clone(), farside_critical::own_stack()].into_iter().find(|stack| stack.contains(&here));
    let stacks = [known.map_or(0, |stack| stack.start)..here, alternate];
    let fault = Fault { stacks };

    let (outer, [instruction, stack]) = (replace(Some(fault.clone())), registers());
    let suspension = Suspension::begin();
    handler();
    if current() != fault {
        end_for_coming_back();
    }
    // A handler may step over the instruction. To return anywhere else is to leave the loop.
    let [next_instruction, next_stack] = registers();
    if next_stack == stack && next_instruction.wrapping_sub(instruction).cast_unsigned() <= LONGEST_INSTRUCTION_BYTES {
        suspension.end();
        replace(outer);
    } else {
        replace(Some(Fault::default()));
    }
}

/// Whether the caller is the handler of a fault that interrupted a critical section. If that handler has left without
/// returning, this cleans up after it.
#[inline]
pub(crate) fn is_in_handler() -> bool {
    #[cold]
    fn is_still_in_handler() -> bool {
        let is_inside = current().stacks.iter().any(|stack| stack.contains(&stack_pointer()));
        if !is_inside {
            end_fault_handler();
        }
        is_inside
    }
    farside_critical::is_suspended() && is_still_in_handler()
}

/// Gives up whatever a fault has interrupted on this thread, if anything: its handler has left, or the thread is ending.
pub fn end_fault_handler() {
    let _section = farside_critical::Critical::begin();
    if replace(None).is_none() {
        return;
    }
    // SAFETY: the handler has left, and `run_fault_handler` ends the job if it ever returns.
    unsafe {
        farside_critical::forget_suspension();
        farside_critical::run(|| thread::abandon_nest());
    }
}

/// Gives up the nest that this thread is in, if any. Signals that have been waiting are handled just before this returns.
///
/// # Safety
///
/// No call into the frame is under way, and the loop never goes on.
pub unsafe fn leave_by_jump() {
    let section = farside_critical::Critical::begin();
    if section.end_long_section() {
        // SAFETY: the caller's.
        farside_critical::run(|| unsafe { thread::abandon_nest() });
    }
}

/// A loop goes on after the thread has given it up, or on another thread.
#[cold]
pub(crate) fn end_for_coming_back() -> ! {
    const WHY: &str = "the handler of a SIGSEGV, SIGBUS or SIGFPE switched away from a rewritten loop, which cannot be \
        resumed. Run the program untuned";
    farside_shelter::end_job(EXIT_REFUSED, WHY)
}
