//! Tells a nest's scout that an access has missed a sliver. Such accesses have no frame through which to find it.

use std::cell::Cell;
use std::ptr::NonNull;

use farside_abi::Scout;

thread_local! {
    /// The scout that asks for the slivers of the nest that this thread is in.
    static ALARM: Cell<Option<NonNull<Scout>>> = const { Cell::new(None) };
}

#[inline]
pub(crate) fn set(scout: Option<NonNull<Scout>>) {
    ALARM.set(scout);
}

/// Makes the loop call for credit at its next iteration.
#[inline]
pub(crate) fn raise() {
    let Some(scout) = ALARM.get().map(NonNull::as_ptr) else { return };
    // SAFETY: the slot outlives the thread's stay in its nest.
    unsafe {
        let credit = (*scout).credit.max(0);
        ((*scout).credit, (*scout).suspended) = ((*scout).credit - credit, (*scout).suspended + credit);
        (*scout).has_missed = true;
    }
}
