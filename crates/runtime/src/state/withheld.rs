//! The far pages that the program keeps from forked children, by `MADV_DONTFORK`, or from core dumps, by `MADV_DONTDUMP`.
//!
//! The kernel cannot remember that advice, because the runtime gives and withdraws both kinds for the whole far range.
//! Nor does it know which far pages are guards, as those are merely protected. A forked child has only this list of them.
//! Likewise for the holes that the program has unmapped, of which a child makes real ones.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use farside_gate::{Call, MADV_GUARD_INSTALL, bypass};
use rangemap::RangeSet;
use rustix_futex_sync::{Mutex, MutexGuard};

/// Each kind of advice, with the one that withdraws it.
const KINDS: [(c_int, c_int); 3] = [
    (libc::MADV_DONTFORK, libc::MADV_DOFORK),
    (libc::MADV_DONTDUMP, libc::MADV_DODUMP),
    (MADV_GUARD_INSTALL, MADV_GUARD_INSTALL + 1),
];
const CHILDREN: usize = 0;
const DUMPS: usize = 1;
const GUARDS: usize = 2;
const HOLES: usize = 3;

type Pages = [RangeSet<usize>; HOLES + 1];

/// Its holder takes no other lock but the local heap's.
static PAGES: Mutex<Pages> = Mutex::new([const { RangeSet::new() }; HOLES + 1]);
/// Most programs give no such advice, and pay only for this test.
static IS_IN_USE: AtomicBool = AtomicBool::new(false);

/// False until the program has given any such advice.
#[inline]
pub(crate) fn is_in_use() -> bool {
    IS_IN_USE.load(SeqCst)
}

/// Follows an `madvise` that has succeeded. Other kinds of advice are ignored.
pub(crate) fn advise(range: Range<usize>, advice: c_int) {
    match KINDS.iter().position(|&(on, off)| advice == on || advice == off).filter(|_| !range.is_empty()) {
        Some(kind) if advice == KINDS[kind].0 => {
            IS_IN_USE.store(true, SeqCst);
            PAGES.lock()[kind].insert(range);
        }
        Some(kind) => PAGES.lock()[kind].remove(range),
        None => {}
    }
}

pub(crate) fn set_hole(range: Range<usize>, is_hole: bool) {
    let holes = &mut PAGES.lock()[HOLES];
    if is_hole { holes.insert(range) } else { holes.remove(range) }
}

/// The pieces of `range` that are withheld, each with its advice.
pub(crate) fn within(range: &Range<usize>) -> Vec<(Range<usize>, c_int)> {
    if !IS_IN_USE.load(SeqCst) || range.is_empty() {
        return Vec::new();
    }
    let clip = |piece: &Range<usize>| piece.start.max(range.start)..piece.end.min(range.end);
    let pages = PAGES.lock();
    pages[..GUARDS]
        .iter()
        .zip(KINDS)
        .flat_map(|(set, (on, _))| set.overlapping(range).map(move |it| (clip(it), on)))
        .collect()
}

/// The parts of `range` that are no guards, if any other is one.
pub(crate) fn around_guards(range: Range<usize>) -> Option<Vec<Range<usize>>> {
    let pages = IS_IN_USE.load(SeqCst).then(|| PAGES.lock())?;
    pages[GUARDS].overlaps(&range).then(|| pages[GUARDS].gaps(&range).collect())
}

/// The mapping that had the advice has gone.
pub(crate) fn forget(range: &Range<usize>) {
    if IS_IN_USE.load(SeqCst) {
        KINDS.into_iter().for_each(|(_, off)| advise(range.clone(), off));
    }
}

/// Makes an `mremap` of `old`, after which the mapping has the advice that it had, wherever it is. `remap` itself [forgets](forget) what it unmaps.
pub(crate) fn remap(
    old: &Range<usize>,
    new_bytes: usize,
    remap: impl FnOnce() -> Result<usize, c_int>,
) -> Result<usize, c_int> {
    let (pieces, start) = (within(old), remap()?);
    let new = start..start + new_bytes.next_multiple_of(farside_abi::PAGE_BYTES);
    let tell_kernel = |range: Range<usize>, advice: c_int| {
        let arguments = [range.start, range.len(), advice.cast_unsigned() as usize];
        // SAFETY: the advice changes no byte.
        unsafe { bypass(&Call::new(libc::SYS_madvise, &arguments)) }
    };
    let is_far = farside_abi::FAR_RANGE.contains(&start);
    if !is_far {
        // A file's mapping has brought along the advice that the runtime gives to the whole far range. A device's may refuse.
        let _ = tell_kernel(new.clone(), libc::MADV_DOFORK);
    }
    for (piece, advice) in pieces {
        let end = if piece.end == old.end { new.end } else { new.end.min(start + (piece.end - old.start)) };
        let moved = start + (piece.start - old.start)..end;
        if is_far {
            advise(moved, advice);
        } else {
            tell_kernel(moved, advice)?;
        }
    }
    Ok(start)
}

/// No advice changes while it lives.
pub(crate) struct Withheld(MutexGuard<'static, Pages>);

impl Withheld {
    /// For a fork.
    pub(crate) fn hold() -> Self {
        Self(PAGES.lock())
    }

    /// For a crash, which may have interrupted a change.
    pub(crate) fn try_hold() -> Option<Self> {
        PAGES.try_lock().map(Self)
    }

    /// In a forked child that is served: unmaps what it was not to get. It allocates nothing.
    pub(crate) fn unmap_in_child(&mut self) {
        self.unmap(CHILDREN);
        self.unmap_holes();
    }

    /// Call it once no cache serves them any more.
    pub(crate) fn unmap_holes(&mut self) {
        self.unmap(HOLES);
    }

    fn unmap(&mut self, kind: usize) {
        let unmapped = std::mem::ManuallyDrop::new(std::mem::take(&mut self.0[kind]));
        for range in unmapped.iter() {
            // SAFETY: the program has asked for that.
            let _ = unsafe { bypass(&Call::new(libc::SYS_munmap, &[range.start, range.len()])) };
        }
    }

    /// The parts of `range` that a core dump may have, in order. It allocates nothing.
    pub(crate) fn dumped<'a>(&'a self, range: &'a Range<usize>) -> impl Iterator<Item = Range<usize>> {
        self.0[DUMPS].gaps(range)
    }
}
