//! Vast read-only mappings that have stayed local, because the lenders had no room for them.
//!
//! They cost nothing while they can only be read, and they cannot become far where they are. So the program may make only as much
//! of them writable as a small part of its budget.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use farside_gate::Call;
use farside_heap::PAGE_BYTES;
use farside_shelter::PerProcess;
use rangemap::RangeMap;
use rustix_futex_sync::Mutex;

use super::far::refuse;
use crate::job::{JOB, Job};

/// This fraction of the budget may be writable.
const BUDGET_DIVISOR: usize = 8;

static HAS_ANY: AtomicBool = AtomicBool::new(false);
/// Whether each part has been writable.
static PARTS: PerProcess<Mutex<RangeMap<usize, bool>>> = PerProcess::empty();

fn pages_of(start: usize, bytes: usize) -> Option<Range<usize>> {
    Some(start..start.checked_add(bytes.checked_next_multiple_of(PAGE_BYTES)?)?).filter(|pages| !pages.is_empty())
}

pub(crate) fn add(start: usize, bytes: usize) {
    HAS_ANY.store(true, Relaxed);
    pages_of(start, bytes).into_iter().for_each(|pages| PARTS.lock().insert(pages, false));
}

/// Whether a call may make part of one writable.
pub(crate) fn may_be_opened_by(call: &Call) -> bool {
    let replaces = || call.int(3) & libc::MAP_FIXED != 0 && call.int(3) & libc::MAP_ANONYMOUS != 0;
    HAS_ANY.load(Relaxed)
        && (matches!(call.number, libc::SYS_mprotect | libc::SYS_pkey_mprotect)
            || call.number == libc::SYS_mmap && replaces())
        && call.int(2) & libc::PROT_WRITE != 0
}

/// Takes note of a call on local memory that is about to be made, unless it opens too much.
pub(super) fn admit(call: &Call) -> Result<(), c_int> {
    let Some(pages) = pages_of(call.arguments[0], call.arguments[1]).filter(|_| HAS_ANY.load(Relaxed)) else {
        return Ok(());
    };
    let mut parts = PARTS.lock();
    if call.number == libc::SYS_munmap {
        parts.remove(pages);
    } else if may_be_opened_by(call) {
        let closed = parts.overlapping(&pages).filter(|(_, was_open)| !**was_open);
        let opened: Vec<_> = closed.map(|(part, _)| part.start.max(pages.start)..part.end.min(pages.end)).collect();
        let open = parts.iter().filter(|(_, was_open)| **was_open).map(|(part, _)| part).chain(&opened);
        if open.map(Range::len).sum::<usize>() > JOB.get().map_or(0, Job::highest_budget_bytes) / BUDGET_DIVISOR {
            let why = "it is local, as the lenders had no room for all of it. Reserve addresses with PROT_NONE instead";
            return Err(refuse("to make more of a vast read-only mapping writable", why, libc::ENOMEM));
        }
        opened.into_iter().for_each(|part| parts.insert(part, true));
    }
    Ok(())
}
