//! Tells the [simulated pager](farside_governor::footprint) what this thread's sections move.

use std::cell::Cell;
use std::ops::Range;

use farside_cache::{Gather, Op, Slab, Want};
use farside_governor::footprint::{Footprint, Pager, Residents};

use crate::job::Job;

static RESIDENTS: Residents = Residents::empty();

thread_local! {
    static FOOTPRINT: Cell<Footprint> = const { Cell::new(Footprint::EMPTY) };
    /// The faults of all earlier footprints.
    static FAULTS: Cell<usize> = const { Cell::new(0) };
}

fn note(moves: impl FnOnce(&mut Footprint, Pager)) {
    let Some(job) = Job::current() else { return };
    let mut footprint = FOOTPRINT.get();
    moves(&mut footprint, RESIDENTS.within(job.cache.budget_bytes()));
    FOOTPRINT.set(footprint);
}

/// The page faults that would have moved all that this thread's sections have. It wraps around.
pub(crate) fn own_spared_faults() -> usize {
    FAULTS.set(FAULTS.get().wrapping_add(FOOTPRINT.replace(Footprint::EMPTY).faults()));
    FAULTS.get()
}

pub(crate) fn note_range(range: Range<usize>) {
    note(|footprint, pager| footprint.note_range(pager, range));
}

pub(crate) fn note_sectors(wants: &[Want]) {
    note(|footprint, pager| footprint.note_records(pager, wants.iter().map(|want| want.address())));
}

/// A number for a place in a slab, which stands in for its address.
fn place(slab: Slab, offset: u32) -> usize {
    (slab.0 as usize) << u32::BITS | offset as usize
}

/// # Safety
///
/// The offsets can be read.
unsafe fn note_offsets(slab: Slab, offsets: *const [u32]) {
    // SAFETY: the caller vouches for them.
    let offsets = unsafe { &*offsets };
    note(|footprint, pager| footprint.note_records(pager, offsets.iter().map(|&offset| place(slab, offset))));
}

/// # Safety
///
/// The offsets of the gathers can be read.
pub(crate) unsafe fn note_gathers(gathers: &[Gather]) {
    for gather in gathers {
        // SAFETY: the caller vouches for its offsets.
        unsafe { note_offsets(gather.slab, gather.offsets) };
    }
}

/// # Safety
///
/// The offsets of `op`, if it has any, can be read.
pub(crate) unsafe fn note_request(slab: Slab, op: &Op) {
    let (offset, bytes) = match *op {
        Op::Read { offset, into } => (offset, into.len()),
        Op::Write { offset, from } => (offset, from.len()),
        Op::ReadFields { offset, stride, rows, .. } | Op::WriteField { offset, stride, rows, .. } => {
            (offset, stride as usize * rows as usize)
        }
        // SAFETY: the caller vouches for them.
        Op::Gather { offsets, .. } | Op::Scatter { offsets, .. } => return unsafe { note_offsets(slab, offsets) },
    };
    note_range(place(slab, offset)..place(slab, offset) + bytes);
}
