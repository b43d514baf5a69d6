//! A frame: one thread's state for one nest, in slots of [`SLOT_BYTES`].
//!
//! ```text
//!  Header | AccessSlot 0 | AccessSlot 1 | ... | Runahead 0 | ...
//!         ^ what compiled code knows as the frame
//! ```

use std::sync::atomic::AtomicBool;

use crate::buffers::BufferState;

/// The size of each slot of a frame.
pub const SLOT_BYTES: usize = 128;
/// The allowance of an original version that nobody is timing, in iterations. Any smaller one is timed.
pub const UNTIMED_ALLOWANCE: usize = 1 << 16;

/// Which version of a nest is to run. It is returned in two registers.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    /// The frame of the planned version, or null for the original.
    pub frame: *mut AccessSlot,
    /// The iterations after which an original version that may switch enters again.
    pub allowance: usize,
}

/// The slot before a frame's first access slot.
#[repr(C, align(64))]
#[derive(Debug, Default)]
pub struct Header {
    /// Iterations that may begin before the next poll. Each of the nest's loops counts it down.
    pub countdown: i64,
    /// The runtime's own: a signal is waiting for the thread to leave the nest.
    pub has_signal: AtomicBool,
    /// The runtime's own: its state for the frame, or zero if these slots belong to none.
    pub frame: usize,
}

/// Addresses that an access may use without calling the runtime, and where their bytes are.
///
/// An address hits if `address - low < span`, and its bytes are then at `address + base`. A fields section counts in rows
/// instead: row `(address - low) / |stride|` hits if the division is exact and the row is below `span`, and its bytes are
/// at `base + row * pitch`. A view is *closed* when `span` is zero.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "the fields only make sense together")]
pub struct View {
    pub low: usize,
    pub span: usize,
    pub base: usize,
    pub pitch: usize,
}

/// The state of one access in a frame. All that the loop reads lies in the first 64 bytes.
#[repr(C, align(64))]
#[derive(Clone, Copy, Default)]
pub struct AccessSlot {
    /// What the loop may use.
    pub view: View,
    /// Where its section's buffer is.
    pub buffer: BufferState,
    /// What a runahead slice may use.
    pub slice_view: View,
    /// The runtime's own: its state for the frame, or zero if the slot belongs to none.
    pub frame: usize,
    /// The runtime's own: the index of the access in its nest.
    pub index: usize,
    /// The runtime's own: the shared section that can answer a slice's miss without the frame, or null.
    pub shared: *mut (),
    /// The runtime's own: the bytes that such a miss needs; zero for a store.
    pub shared_bytes: usize,
}

/// The state of one runahead slice in a frame.
///
/// The loop's header decrements `countdown`. When that runs out, the loop spills its live values and calls
/// `farside_look_ahead`, which runs the slice from those values over a *batch* of iterations, starting with the current
/// one. An iteration that needs a record which has not arrived is *suspended*: it leaves its live values in a *context*,
/// and a later *round* resumes it.
#[repr(C, align(64))]
#[derive(Clone, Copy, Debug, Default)]
pub struct Runahead {
    /// Iterations that the loop may begin before it calls again.
    pub countdown: i64,
    /// The slice stops before this iteration.
    pub limit: usize,
    /// The iteration that the slice starts with, and on its return the last that it was in.
    pub at: usize,
    /// Non-zero if the slice returned because it had reached `limit` or `waiting_end`.
    pub paused: usize,
    /// Trips that the slice's inner loops may still make.
    pub fuel: i64,
    /// The number of iterations after which the loop ends, if the slice has seen that; else `usize::MAX`.
    pub end: usize,
    /// Non-zero if the slice is to run on past that end.
    pub past_end: usize,
    /// Where the next context goes.
    pub contexts: usize,
    /// Unless `contexts` is below this, there is no room for another, and the slice returns.
    pub contexts_end: usize,
    /// Unless this is zero, the slice begins no iterations, but resumes the contexts from here on.
    pub waiting: usize,
    /// The slice stops before this context.
    pub waiting_end: usize,
    /// The runtime's own: its state for the frame.
    pub frame: usize,
    /// The runtime's own: the index of the slice in its nest.
    pub index: usize,
    /// The runtime's own: iterations that it has taken out of `countdown`, so as to be called sooner.
    pub set_aside: i64,
    /// The runtime's own: an access has missed in the shared cache since the last call.
    pub has_missed: bool,
    /// Set by the loop: it prefetches all its random accesses by itself, so the slice is of no use while their objects are pinned.
    pub strips_prefetch: bool,
}

const _: () = assert!(size_of::<AccessSlot>() == SLOT_BYTES && size_of::<Runahead>() == SLOT_BYTES);
const _: () = assert!(size_of::<Header>() <= SLOT_BYTES);
// The fast paths take the address of a slot for that of its first field, and so treat any countdown as a slice's.
const _: () = assert!(std::mem::offset_of!(AccessSlot, view) == 0 && std::mem::offset_of!(Runahead, countdown) == 0);
