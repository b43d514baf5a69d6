//! The stacks on which the runtime cannot run. There every access is made in place, and other threads serve its faults.
//!
//! - A coroutine's stack may be on the heap, and the runtime holds locks that a fault needs.
//! - A signal handler's may be small, and the handler may have interrupted the runtime's own allocator.

use std::cell::Cell;

use farside_abi::FAR_RANGE;

thread_local! {
    /// The start and the end of the stack that the running signal handler may use.
    static HANDLER: Cell<(usize, usize)> = const { Cell::new((0, 0)) };
}

#[inline]
fn here() -> usize {
    let local = 0u8;
    (&raw const local).addr()
}

/// Calls one of the program's signal handlers. `alternate` is the thread's stack for signals, as the kernel reported it.
pub fn run_handler(alternate: libc::stack_t, handler: impl FnOnce()) {
    let top = 0u8;
    let (end, start) = ((&raw const top).addr(), alternate.ss_sp.addr());
    let outer = HANDLER.replace((if end.wrapping_sub(start) < alternate.ss_size { start } else { 0 }, end));
    handler();
    HANDLER.set(outer);
}

#[inline]
pub(crate) fn is_unfit() -> bool {
    let (here, (start, end)) = (here(), HANDLER.get());
    let is_in_handler = (start..end).contains(&here);
    if end != 0 && !is_in_handler {
        // The handler has left by a jump.
        HANDLER.set((0, 0));
    }
    is_in_handler || FAR_RANGE.contains(&here)
}
