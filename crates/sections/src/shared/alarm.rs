//! Tells a nest's runahead slice that an access has missed a sector. Such accesses have no frame through which to find it.

use std::cell::Cell;
use std::ptr::NonNull;

use farside_abi::Runahead;

thread_local! {
    /// The slice that asks for the sectors of the nest that this thread is in.
    static ALARM: Cell<Option<NonNull<Runahead>>> = const { Cell::new(None) };
}

#[inline]
pub(crate) fn set(runahead: Option<NonNull<Runahead>>) {
    ALARM.set(runahead);
}

/// Makes the loop call its slice at the next iteration.
#[inline]
pub(crate) fn raise() {
    let Some(runahead) = ALARM.get().map(NonNull::as_ptr) else { return };
    // SAFETY: the slot lives until the thread leaves its nest, which clears the alarm.
    unsafe {
        let countdown = (*runahead).countdown.max(0);
        ((*runahead).countdown, (*runahead).set_aside) =
            ((*runahead).countdown - countdown, (*runahead).set_aside + countdown);
        (*runahead).has_missed = true;
    }
}
