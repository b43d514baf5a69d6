//! The runtime's handle on one access: what it is, and the slot that compiled code reads.

use std::ops::Range;
use std::ptr::NonNull;

use farside_abi::{
    Access, AccessSlot, CombiningState, Effect, GatherEntry, GrowthState, HashedState, Kind, LogState, Lookup,
    NO_RUNAHEAD, Section, TraceHead, View,
};

/// What a slot without a buffer points to: a cursor that matches no far address, an empty index, or a full log.
static NO_TABLE: [usize; 8] = [0; 8];
static NO_TRACE: NoTrace = NoTrace(
    TraceHead {
        cursor: (&raw const NO_TRACE.0.before_first).cast(),
        len: 0,
        room: 0,
        low: 0,
        span: 0,
        orders: std::ptr::null_mut(),
        before_first: GatherEntry::VACANT.record,
        stragglers: std::ptr::null(),
    },
    GatherEntry::VACANT,
);

#[repr(C)]
struct NoTrace(TraceHead, GatherEntry);

// SAFETY: nothing writes to a trace that has no room and no entry to move on to.
unsafe impl Sync for NoTrace {}

/// Makes every use of a slot miss.
pub(crate) fn close(slot: &mut AccessSlot, section: &Section) {
    (slot.view.span, slot.slice_view.span, slot.shared) = (0, 0, std::ptr::null_mut());
    let (buffer, zeros) = (&mut slot.buffer, NO_TABLE.as_ptr().cast_mut());
    match (section.kind, section.lookup) {
        (Kind::Combining | Kind::Partition, _) => {
            buffer.combining = CombiningState { cursors: zeros.cast(), block_shift: 0, mask: 0, key: 0 };
        }
        (Kind::Scatter, _) => buffer.log = LogState { head: zeros.cast(), low: 0, span: 0 },
        (Kind::Growth, _) => buffer.growth = GrowthState { head: zeros.cast(), claimed: zeros.cast(), lines: 0 },
        (Kind::Gather, Lookup::Hashed) => {
            buffer.hashed = HashedState { index: zeros.cast(), shift: 0, mask: 0, marks_distance: 0 };
        }
        (Kind::Gather, Lookup::InOrder) => {
            buffer.ordered.trace = (&raw const NO_TRACE).cast_mut().cast();
            (buffer.ordered.claimed_lines, buffer.ordered.mask) = (zeros.cast(), 0);
        }
        (Kind::Guard | Kind::Tile | Kind::Stream | Kind::Fields | Kind::Shared | Kind::ListRanking, _) => {}
    }
}

/// One access of one frame. It lives no longer than the frame.
#[derive(Clone, Copy)]
pub(crate) struct AccessHandle {
    slot: NonNull<AccessSlot>,
    pub access: Access,
    section: &'static Section,
}

/// Who is asking: the loop, or its runahead slice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    Loop,
    Runahead,
}

impl AccessHandle {
    /// # Safety
    ///
    /// `slot` must outlive every copy of the handle, and be used by one thread at a time.
    pub unsafe fn new(slot: NonNull<AccessSlot>, access: Access, section: &'static Section) -> Self {
        Self { slot, access, section }
    }

    pub fn has_slot_of(self, other: Self) -> bool {
        self.slot == other.slot
    }

    pub fn width(self) -> usize {
        self.access.width as usize
    }

    /// The same handle, for one access of a range whose length varies.
    pub fn with_width(self, width: u32) -> Self {
        Self { access: Access { width, ..self.access }, ..self }
    }

    pub fn stores(self) -> bool {
        self.access.effect != Effect::Load
    }

    /// The slice whose forecasts it is for, if it is.
    pub fn forecaster(self) -> Option<usize> {
        (self.access.forecaster != NO_RUNAHEAD).then_some(self.access.forecaster as usize)
    }

    pub fn edit<R>(self, change: impl FnOnce(&mut AccessSlot) -> R) -> R {
        // SAFETY: compiled code is not running while the runtime is, and no `change` uses another handle.
        change(unsafe { &mut *self.slot.as_ptr() })
    }

    pub fn set_view(self, side: Side, view: View) {
        self.edit(|slot| *(if side == Side::Loop { &mut slot.view } else { &mut slot.slice_view }) = view);
    }

    /// Makes the next use of either view miss.
    pub fn close_views(self) {
        self.edit(|slot| (slot.view.span, slot.slice_view.span) = (0, 0));
    }

    /// Makes the slot point to no buffer at all.
    pub fn close(self) {
        self.edit(|slot| close(slot, self.section));
    }

    /// The view in which the bytes of `range` are found from `first_byte` on.
    pub fn view_of(self, range: &Range<usize>, first_byte: usize) -> View {
        let span = range.len().checked_sub(self.width()).map_or(0, |slack| slack.saturating_add(1));
        View { low: range.start, span, base: first_byte.wrapping_sub(range.start), pitch: 0 }
    }

    /// The view of a fields section that holds the rows of `range` around `address`, found from `first_byte` on.
    pub fn rows_of(self, range: &Range<usize>, first_byte: usize, address: usize, rows: RowLimit) -> View {
        let Some(after) = range.end.checked_sub(address.saturating_add(self.width())) else { return View::default() };
        let before = ((address - range.start) / rows.stride).min(rows.most / 2);
        let low = address - before * rows.stride;
        let span = before + 1 + (after / rows.stride).min(rows.most / 2 - 1);
        View { low, span, base: first_byte + (low - range.start), pitch: rows.stride }
    }
}

/// The rows that a view in place may cover.
#[derive(Clone, Copy)]
pub(crate) struct RowLimit {
    pub stride: usize,
    pub most: usize,
}
