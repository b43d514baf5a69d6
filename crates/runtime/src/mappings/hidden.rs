//! Local memory that the program makes unreadable. Look-ahead reads global variables and stacks too, so it must hear of that.

use std::ops::Range;

use farside_gate::{Call, MADV_GUARD_INSTALL};
use farside_shelter::PerProcess;
use rangemap::RangeSet;
use rustix_futex_sync::Mutex;

use crate::job::dormancy;
use crate::state::backing::is_far;

/// What a dormant process has hidden. It has no look-ahead yet.
#[derive(Default)]
struct Untold {
    protected: RangeSet<usize>,
    unmapped: RangeSet<usize>,
}

static UNTOLD: PerProcess<Mutex<Untold>> = PerProcess::empty();

/// Call it before each call that may hide memory.
pub(super) fn note(call: &Call) {
    let [address, bytes, ..] = call.arguments;
    let unmaps = matches!(call.number, libc::SYS_munmap | libc::SYS_mremap);
    let protects = match call.number {
        libc::SYS_mmap | libc::SYS_mprotect => call.int(2) & libc::PROT_READ == 0,
        libc::SYS_madvise => call.int(2) == MADV_GUARD_INSTALL,
        number => number == libc::SYS_pkey_mprotect,
    };
    let range = address..address.saturating_add(bytes);
    if range.is_empty() || !(unmaps || protects && !is_far(address)) {
        return;
    }
    if dormancy::is_this_process() {
        let untold = &mut *UNTOLD.lock();
        if unmaps { &mut untold.unmapped } else { &mut untold.protected }.insert(range.clone());
    }
    tell(range, unmaps);
}

fn tell(range: Range<usize>, is_unmapped: bool) {
    if is_unmapped { farside_sections::avoid_hole(range) } else { farside_sections::avoid(range) }
}

/// Call it once a step's runtime has started.
pub(crate) fn tell_what_was_noted() {
    let Untold { protected, unmapped } = std::mem::take(&mut *UNTOLD.lock());
    protected.into_iter().for_each(|range| tell(range, false));
    unmapped.into_iter().for_each(|range| tell(range, true));
}
