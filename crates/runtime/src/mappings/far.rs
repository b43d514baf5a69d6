//! What all the calls on far memory have in common.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::ops::Range;

use farside_abi::FAR_RANGE;
use farside_cache::{Cache, Change};
use farside_heap::{Heap, MappingError, PAGE_BYTES};
use farside_shelter::PerProcess;
use rangemap::RangeSet;
use rustix_futex_sync::Mutex;

use crate::c_library::glibc::{read_memory, say};
use crate::job;
use crate::state::backing::FarMemory;
use crate::state::mode::HEAP;

pub(super) fn heap() -> &'static Heap<FarMemory> {
    HEAP.get().expect("a job has a heap")
}

pub(super) fn cache() -> &'static Cache {
    heap().backing().cache
}

/// The whole far pages that a call names. Nothing is mapped just outside the far range, so it must not reach there.
pub(super) fn pages(start: usize, bytes: usize) -> Result<Range<usize>, c_int> {
    if !start.is_multiple_of(PAGE_BYTES) {
        return Err(libc::EINVAL);
    }
    let end = bytes.checked_next_multiple_of(PAGE_BYTES).and_then(|bytes| start.checked_add(bytes));
    end.filter(|&end| FAR_RANGE.start <= start && end <= FAR_RANGE.end).map(|end| start..end).ok_or(libc::ENOMEM)
}

/// Whether all of `range` is the program's: in its mappings, or in its blocks from `malloc`.
pub(super) fn holds(range: &Range<usize>) -> bool {
    heap().holds(range, |address| cache().object_at(address).map(|object| object.range().start))
}

pub(super) fn change(range: Range<usize>, change: Change) -> Result<(), c_int> {
    cache().protection.change(range, change, farside_sections::quiesce)
}

/// Gives lenders' memory to whatever in `range` is only reserved.
pub(super) fn open(range: &Range<usize>) -> Result<(), c_int> {
    holds(range).then_some(()).ok_or(libc::ENOMEM)?;
    let mut own = RangeSet::new();
    own.extend(
        cache().restrictions.attributes(range).into_iter().filter(|(_, it)| !it.is_overlaid).map(|(piece, _)| piece),
    );
    own.into_iter().try_for_each(|piece| match heap().open(piece) {
        // A block from `malloc` is committed already.
        Err(MappingError::NotMapped) => Ok(()),
        opened => opened.map_err(|error| errno_of(error, range.len())),
    })
}

pub(super) fn open_and_change(range: Range<usize>, wanted: Change) -> Result<(), c_int> {
    open(&range).and_then(|()| change(range, wanted))
}

pub(super) fn errno_of(error: MappingError, bytes: usize) -> c_int {
    if let MappingError::Exhausted(why) = error {
        job::report_refusal(bytes, &why);
    }
    libc::ENOMEM
}

/// Says, the first time, why a call that the kernel would have granted fails with `error`.
pub(super) fn refuse(call: &'static str, why: &str, error: c_int) -> c_int {
    static SAID: PerProcess<Mutex<BTreeSet<&str>>> = PerProcess::empty();
    if SAID.try_lock().is_none_or(|mut said| said.insert(call)) {
        say(format_args!("refused {call}: {why}"));
    }
    error
}

/// Reads one of a call's arguments from the program's memory, as the kernel would.
pub(crate) fn read<T: Copy>(address: usize) -> Result<T, c_int> {
    let mut bytes = vec![0; size_of::<T>()];
    read_memory(address, &mut bytes).filter(|&read_bytes| read_bytes == size_of::<T>()).ok_or(libc::EFAULT)?;
    // SAFETY: the callers' types are plain integers.
    Ok(unsafe { bytes.as_ptr().cast::<T>().read_unaligned() })
}
