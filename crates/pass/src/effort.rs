//! Counts the work that goes into one function, so that no function can make tuning stand still.
//!
//! A step is a call of LLVM's C API, or a visit to a block in a graph of our own. Steps do not depend on the machine, so a
//! program is tuned alike everywhere. The costly analyses give up once the budget is spent, and their caller then discards
//! what has been made of the function.

use std::cell::Cell;

/// The steps that one function may take: some tens of seconds.
pub const BUDGET_STEPS: u64 = 1 << 30;

thread_local! {
    static STEPS_LEFT: Cell<u64> = const { Cell::new(u64::MAX) };
}

/// Runs `work` on a budget. `None` if that has been spent.
pub fn within<T>(steps: u64, work: impl FnOnce() -> T) -> Option<T> {
    STEPS_LEFT.set(steps);
    let result = work();
    (STEPS_LEFT.replace(u64::MAX) > 0).then_some(result)
}

/// Counts some steps.
pub fn spend(steps: usize) {
    STEPS_LEFT.set(STEPS_LEFT.get().saturating_sub(steps as u64));
}

/// Counts what LLVM will take to compile a function of so many blocks. Several of its passes take the square of that,
/// or more: 16,000 blocks took it ten seconds, and 48,000 did not end in minutes.
pub fn spend_on_compiling(blocks: usize) {
    spend(3 * blocks * blocks);
}

/// Whether the function's budget has been spent.
pub fn is_spent() -> bool {
    steps_left() == 0
}

/// What remains of it.
pub fn steps_left() -> u64 {
    STEPS_LEFT.get()
}
